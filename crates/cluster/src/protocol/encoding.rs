//! Encodes messages.
//!
//! A leader answers all nodes at the same moment. The parts of those answers that grow with the job are the same for all, so
//! they are encoded once, and the answers share those bytes.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use thresh_report::Fault;

use super::Response;
use super::job_state::Arguments;
use crate::source::Source;

/// Encodes a message. Its size is computed first, because growing the buffer would copy a batch once more.
pub(crate) fn encode(message: &impl Serialize) -> Vec<u8> {
    let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
    let encoded = size.and_then(|size| postcard::to_io(message, Vec::with_capacity(size)));
    encoded.expect("messages can be encoded")
}

#[derive(Default)]
pub(crate) struct ResponseEncoder {
    sources: Latest<Option<Arc<Vec<Source>>>>,
    arguments: Latest<Option<Arc<Arguments>>>,
    faults: Latest<Vec<Fault>>,
}

impl ResponseEncoder {
    /// Gives the parts that together are the encoding of a call's number and its response.
    pub fn encode(&self, number: u64, mut response: Response) -> [Bytes; 4] {
        let Response::JobUpdate(update) = &mut response else {
            return [encode(&(number, response)).into(), Bytes::new(), Bytes::new(), Bytes::new()];
        };
        let sources = self.sources.take(&mut update.sources);
        let arguments = self.arguments.take(&mut update.arguments);
        let faults = self.faults.take(&mut update.faults);
        // Fields are encoded one after another. These three are the last, and each is one byte now that it is empty.
        let mut start = encode(&(number, response));
        start.truncate(start.len() - 3);
        [start.into(), sources, arguments, faults]
    }
}

/// The latest value of a field that was not empty, and its encoding.
#[derive(Default)]
struct Latest<T>(Mutex<(T, Bytes)>);

impl<T: Default + PartialEq + Serialize> Latest<T> {
    /// Empties a field, and gives the encoding of what it held.
    fn take(&self, field: &mut T) -> Bytes {
        let (value, mut latest) = (std::mem::take(field), self.0.lock());
        if value == T::default() {
            return encode(&value).into();
        }
        if value != latest.0 {
            latest.1 = encode(&value).into();
        }
        latest.0 = value;
        latest.1.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::messages::JobUpdate;

    #[test]
    fn answers_share_their_large_parts_and_are_encoded_as_any_message_is() {
        let fault = Fault { at_seconds: 1.0, phase: "count".into(), node: Some(3), what: "it is gone".into() };
        let (sources, arguments) = (Some(Arc::default()), Some(Arc::default()));
        let full = JobUpdate {
            sources,
            arguments,
            faults: vec![fault],
            stop: Some(crate::protocol::job_state::Stop::WithContigs),
            ..JobUpdate::default()
        };
        let encoder = ResponseEncoder::default();
        let [first, _, last] = [full.clone(), JobUpdate::default(), full].map(|update| {
            let response = Response::JobUpdate(Box::new(update));
            let parts = encoder.encode(7, response.clone());
            assert_eq!(parts.concat(), encode(&(7_u64, response)));
            parts
        });
        assert!((1..4).all(|part| first[part].as_ptr() == last[part].as_ptr()));
    }
}
