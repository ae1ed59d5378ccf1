//! The tags in a client's first message, which show that a holder of the secret has made that message.
//!
//! A server has to do a key exchange and sign before it learns the client's key, and without the tags it does neither. They admit
//! nobody by themselves. The first is the job's, and is the same in every build, so that two builds can tell each other that they
//! differ. It travels in the clear, so the second is the connection's own, and is spent unless its handshake succeeds.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, MutexGuard};

use ring::hmac;
use rustls::server::ClientHello;

use crate::Secret;

/// How many handshakes with the job's tag alone may be under way or have failed.
const MOST_WITH_ONE_TAG: usize = 1000;

/// A connection's tag is such a random number, followed by its signature. `None` stands for all hellos without a sound one.
pub(crate) type Number = Option<[u8; 8]>;

pub(crate) struct Tags {
    key: hmac::Key,
    of_job: [u8; 16],
    /// The handshakes that are under way or have failed.
    unproven: Mutex<BTreeMap<Number, usize>>,
}

impl Tags {
    pub fn new(secret: &Secret) -> Self {
        let key = secret.key_of_tags();
        let of_job = *hmac::sign(&key, b"tag").as_ref().first_chunk().expect("a digest has 32 bytes");
        Self { key, of_job, unproven: Mutex::default() }
    }

    pub fn for_new_connection(&self) -> Vec<Vec<u8>> {
        let number = thresh_files::unique_number().to_le_bytes();
        vec![self.of_job.into(), [&number, hmac::sign(&self.key, &number).as_ref()].concat()]
    }

    /// Gives `None` unless the hello has the job's tag.
    pub fn number_in(&self, hello: &ClientHello) -> Option<Number> {
        let mut tags = hello.alpn()?;
        // Two numbers are compared in a time that does not tell how many of their bytes agree.
        let is_of_job = u128::from_le_bytes(tags.next()?.try_into().ok()?) == u128::from_le_bytes(self.of_job);
        is_of_job.then(|| {
            let (number, signature) = tags.next()?.split_first_chunk()?;
            hmac::verify(&self.key, number, signature).ok().map(|()| *number)
        })
    }

    /// Counts a handshake, and gives whether it may begin.
    pub fn spend(&self, number: Number) -> bool {
        let (mut unproven, most) = (self.unproven(), if number.is_some() { 1 } else { MOST_WITH_ONE_TAG });
        let begun = unproven.entry(number).or_default();
        (*begun < most).then(|| *begun += 1).is_some()
    }

    /// Notes that a handshake has succeeded, so that the job's own connections take no memory here.
    pub fn forget(&self, number: Number) {
        self.unproven().remove(&number);
    }

    fn unproven(&self) -> MutexGuard<'_, BTreeMap<Number, usize>> {
        self.unproven.lock().expect("nothing panics under this lock")
    }
}

impl fmt::Debug for Tags {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Tags(..)")
    }
}
