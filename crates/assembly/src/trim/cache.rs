//! Remembers what is trimmed from each batch, and what remains of it.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_reads::{Batch, Summary};
use thresh_report::Trimming;
use thresh_rules::library::{GivenAs, ReadLengths};

use super::kernel::Tails;
use crate::reads::lengths_of;

/// What is remembered takes at most one part in this many of a node's memory. Any other tails are found again in each pass.
const MEMORY_DIVISOR: u64 = 128;

/// The tails that a node has found so far. It keeps them when the team changes.
#[derive(Default)]
pub struct TailCache(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    /// The key is the digest of the batch, and what it was given as.
    batches: HashMap<(u64, GivenAs), Arc<Encoded>>,
    bytes: u64,
}

struct Encoded {
    /// Each tail's distance from the one before and its length, which mostly take three bytes together.
    tails: Box<[u8]>,
    totals: Box<[u8]>,
}

/// The totals of one batch after trimming.
#[derive(Serialize, Deserialize)]
pub(super) struct BatchTotals {
    pub remaining: Summary,
    pub trimmed: Trimming,
    pub lengths: ReadLengths,
}

impl BatchTotals {
    fn of(remaining: &Batch, trimmed: Trimming) -> Self {
        Self { remaining: remaining.summary(), trimmed, lengths: lengths_of(remaining) }
    }
}

impl TailCache {
    /// Finds the tails of a batch ahead of time, if a node with this much memory has room to remember them.
    pub fn prepare(&self, batch: &Batch, given_as: GivenAs, memory: u64) {
        if given_as.is_counted() && self.has_room(memory) && self.known(batch.digest(), given_as).is_none() {
            self.find(batch, given_as, memory);
        }
    }

    /// Gives the batch without its tails.
    pub(crate) fn trim(&self, batch: &Batch, given_as: GivenAs, memory: u64) -> Batch {
        let Some(known) = self.known(batch.digest(), given_as) else { return self.find(batch, given_as, memory).0 };
        let (tails, mut end): (Vec<(u32, u32)>, _) =
            (postcard::from_bytes(&known.tails).expect("it was encoded here"), 0);
        let span = |(distance, length)| {
            end += distance + length;
            end - length..end
        };
        batch.without_tails(tails.into_iter().map(span).collect())
    }

    pub(super) fn totals(&self, batch: &Batch, given_as: GivenAs, memory: u64) -> BatchTotals {
        self.known_totals(batch.digest(), given_as).unwrap_or_else(|| {
            let (remaining, trimmed) = self.find(batch, given_as, memory);
            self.known_totals(batch.digest(), given_as).unwrap_or_else(|| BatchTotals::of(&remaining, trimmed))
        })
    }

    /// The totals of the batch with this digest, if they are remembered.
    pub(super) fn known_totals(&self, digest: u64, given_as: GivenAs) -> Option<BatchTotals> {
        Some(postcard::from_bytes(&self.known(digest, given_as)?.totals).expect("they were encoded here"))
    }

    fn known(&self, digest: u64, given_as: GivenAs) -> Option<Arc<Encoded>> {
        self.0.lock().batches.get(&(digest, given_as)).cloned()
    }

    fn has_room(&self, memory: u64) -> bool {
        self.0.lock().bytes < memory / MEMORY_DIVISOR
    }

    /// Gives the batch without its tails, and their totals. It remembers both if there is room.
    fn find(&self, batch: &Batch, given_as: GivenAs, memory: u64) -> (Batch, Trimming) {
        let Tails { spans, totals } = match given_as {
            GivenAs::MatePairs => Tails::of_mate_pairs(batch),
            _ => Tails::of(batch),
        };
        let remaining = batch.without_tails(spans[..].into());
        if self.has_room(memory) {
            let relative =
                |end: &mut u32, it: Range<u32>| Some((it.start - std::mem::replace(end, it.end), it.end - it.start));
            let tails = encode(&Vec::from_iter(spans.into_iter().scan(0, relative)));
            let encoded = Encoded { tails, totals: encode(&BatchTotals::of(&remaining, totals)) };
            let (bytes, mut cache) = (encoded.tails.len() + encoded.totals.len(), self.0.lock());
            if cache.batches.insert((batch.digest(), given_as), Arc::new(encoded)).is_none() {
                cache.bytes += bytes as u64;
            }
        }
        (remaining, totals)
    }
}

fn encode(value: &impl Serialize) -> Box<[u8]> {
    postcard::to_stdvec(value).expect("plain data can be encoded")[..].into()
}
