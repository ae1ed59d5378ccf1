//! Lets nodes inflate gzip files that only a few others can see.
//!
//! Those few would otherwise do all the inflating and parsing. So before each superstep they *lend* the others their slices.
//! A slice of gzip is about twice as large as its chunks, so that pays only if their links are fast for their cores. The team
//! begins by lending, and stops for good when it finds that it would be faster without. Uncompressed text is never lent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thresh_exchange::{Interrupted, Message, Post, Result};
use thresh_reads::slices::{Codec, Loan};

use crate::lane::LaneState;
use crate::plan::Slice;

/// A slice that has been lent, with its body.
pub(crate) type Lent = (Loan, Vec<u8>);

/// Files are lent if the team has so many times the threads of all the nodes that see any.
const LEAST_GAIN: usize = 3;
/// The part of a reader's time that goes into its slices. The rest is for saving batches, which is shared in any case.
const READING_SHARE: f64 = 0.75;

/// Whether lending pays. Every node keeps the same.
pub(crate) struct Lending {
    /// The threads of the nodes that see any file.
    seeing_threads: usize,
    /// How much longer those would have taken by themselves so far.
    seconds_gained: f64,
}

impl Lending {
    /// Makes the ranks that are `fit` the readers of each lane that may be worth lending. One that is unfit may have a slow link.
    pub fn begin(lanes: &mut [LaneState], threads: &[usize], fit: &[usize]) -> Option<Self> {
        let seeing = BTreeSet::from_iter(lanes.iter().filter(|it| it.is_active()).flat_map(|it| &it.task.readers));
        let seeing_threads = seeing.iter().map(|&&rank| threads[rank]).sum();
        let all_threads: usize = fit.iter().map(|&rank| threads[rank]).sum();
        if !(1..=all_threads / LEAST_GAIN).contains(&seeing_threads) || !seeing.iter().all(|rank| fit.contains(rank)) {
            return None;
        }
        let of_gzip = lanes.iter_mut().filter(|lane| lane.files.iter().all(|it| it.codec == Codec::Gzip));
        of_gzip.for_each(|lane| lane.readers = fit.to_vec());
        Some(Self { seeing_threads, seconds_gained: 0.0 })
    }

    /// Takes the time that a superstep's slices took to `lend`, and that for which each rank was `busy` with them.
    pub fn pays_after(&mut self, lend: Duration, busy: &[Option<Duration>], threads: &[usize]) -> bool {
        let work = busy.iter().zip(threads).map(|(busy, &threads)| busy.unwrap_or_default() * threads as u32);
        let alone = READING_SHARE * work.sum::<Duration>().as_secs_f64() / self.seeing_threads as f64;
        self.seconds_gained += alone - (lend + busy.iter().flatten().max().copied().unwrap_or_default()).as_secs_f64();
        self.seconds_gained >= 0.0
    }
}

/// The rank that lends a slice to its reader, unless that sees the file.
pub(crate) fn lender(lanes: &[LaneState], slice: &Slice) -> Option<usize> {
    let seeing = &lanes[slice.lane].task.readers;
    seeing.binary_search(&slice.rank).is_err().then(|| seeing[slice.rank % seeing.len()])
}

/// The two messages of a slice have twice its `index` among those of the superstep as their tag, and one more.
pub(crate) fn send(post: &Post, (index, slice): (usize, &Slice), (loan, body): (Loan, &[u8])) -> Result<()> {
    post.send(slice.rank, 2 * index as u64, &postcard::to_stdvec(&loan).expect("a loan can be encoded"))?;
    post.send(slice.rank, 2 * index as u64 + 1, body)
}

/// Gives each slice that has come, by its index.
pub(crate) fn receive(mut messages: Vec<Message>) -> Result<BTreeMap<usize, Lent>> {
    messages.sort_unstable_by_key(|it| it.tag);
    let (mut messages, mut loans) = (messages.into_iter(), BTreeMap::new());
    while let Some((head, body)) = messages.next().zip(messages.next()) {
        let malformed = |_| Interrupted::Link { peer: head.from, cause: "a malformed slice of a file".into() };
        loans.insert(head.tag as usize / 2, (postcard::from_bytes(&head.bytes).map_err(malformed)?, body.bytes));
    }
    Ok(loans)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lending_pays_until_the_link_has_lost_what_it_had_gained() {
        let mut lending = Lending { seeing_threads: 4, seconds_gained: 0.0 };
        let busy = [Some(Duration::from_secs(1)); 16];
        let pays = [3, 14, 14, 14].map(|seconds| lending.pays_after(Duration::from_secs(seconds), &busy, &[4; 16]));
        assert_eq!(pays, [true, true, true, false]);
    }
}
