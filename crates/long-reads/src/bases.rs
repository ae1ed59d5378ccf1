//! Converts between packed sequences and the bases of the rules, which take a byte each, and writes plain values as records.

use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;
use thresh_exchange::{Result, Team};
use thresh_graph::Sequence;
use thresh_shuffle::{Bucket, Compact, Record, RecordList};

/// A long sequence is unpacked in windows of so many bases.
const WINDOW_BASES: usize = 1 << 16;

/// Some bases of a sequence.
pub(crate) fn unpack(sequence: Sequence, range: Range<usize>) -> Vec<u8> {
    let spread = |eight: u16| {
        let word = u64::from(eight);
        let word = (word | word << 24) & 0x0000_00ff_0000_00ff;
        let word = (word | word << 12) & 0x000f_000f_000f_000f;
        ((word | word << 6) & 0x0303_0303_0303_0303).to_le_bytes()
    };
    let mut bases = Vec::with_capacity(range.len() + 32);
    for word in range.clone().step_by(32).map(|at| sequence.window(at as isize)) {
        bases.extend_from_slice([0, 16, 32, 48].map(|shift| spread((word >> shift) as u16)).as_flattened());
    }
    bases.truncate(range.len());
    bases
}

/// The windows of a sequence, each with its start. Every k-mer of this length is in exactly one.
pub(crate) fn windows(sequence: Sequence, k: usize) -> impl Iterator<Item = (usize, Vec<u8>)> {
    let starts = (0..(sequence.len() + 1).saturating_sub(k)).step_by(WINDOW_BASES);
    starts.map(move |start| (start, unpack(sequence, start..sequence.len().min(start + WINDOW_BASES + k - 1))))
}

/// Puts some values into the pool.
pub(crate) fn store<T: Serialize>(team: &Team, values: impl IntoIterator<Item = T>) -> Result<RecordList> {
    let mut records = Vec::new();
    values.into_iter().for_each(|value| Compact(value).append_to(&mut records));
    Ok(RecordList::new(records, team.pool())?)
}

/// Reads them back.
pub(crate) fn load<T: Serialize + DeserializeOwned>(list: &RecordList) -> Result<Vec<T>> {
    Ok(Compact::read_all(&list.read()?).map(|it| it.0).collect())
}

/// The values that were sent to a bucket as [`Compact`] records.
pub(crate) fn received<T: Serialize + DeserializeOwned>(bucket: Bucket) -> Vec<T> {
    bucket.records().map(|Compact(value)| value).collect()
}
