//! Adds many records to the runs side by side.
//!
//! Looking up one junction reads a bucket, then a run, and then a record, and ends in branches that cannot be predicted. So
//! records are added in groups, and in *rounds*. In each round every unfinished record looks up its next junction, one step
//! at a time for the whole group and without branches, so that the waits for memory overlap. Those that find nothing then
//! begin a run, one after another.

use super::hash::hash;
use super::queue::Queue;
use super::table::{Address, Following, Rest, Table, Tail};
use crate::record::RecordSlice;

/// The most records that are added together.
pub const GROUP: usize = 64;

/// The unfinished records, and room for what each step of a round finds out about them.
pub struct Group {
    len: usize,
    rests: [Rest; GROUP],
    addresses: [Address; GROUP],
    tails: [Tail; GROUP],
    overlaps: [u32; GROUP],
    unknown: [(Rest, Address); GROUP],
    following: [Following; GROUP],
}

impl Group {
    pub fn new() -> Box<Self> {
        fn defaults<T: Copy + Default>() -> [T; GROUP] {
            [T::default(); GROUP]
        }
        let (rests, addresses, tails) = (defaults(), defaults(), defaults());
        Box::new(Self {
            len: 0,
            rests,
            addresses,
            tails,
            overlaps: defaults(),
            unknown: defaults(),
            following: defaults(),
        })
    }

    /// Takes further records in place of the finished ones, and says whether it then has any.
    #[inline(always)]
    pub fn fill<const W: usize>(&mut self, queue: &mut Queue, records: RecordSlice) -> bool {
        let more = queue.take::<W>(records, GROUP - self.len);
        self.rests[self.len..][..more.len()].copy_from_slice(more);
        self.len += more.len();
        self.len > 0
    }

    /// Counts at least one k-mer of each record, unless that takes more new runs than so many.
    #[inline(always)]
    pub fn take_a_round<const W: usize>(&mut self, table: &mut Table<W>, most_runs: usize) {
        let Self { rests, addresses, tails, overlaps, unknown, following, .. } = self;
        let (all, mut left, mut unknowns) = (0..self.len.min(GROUP), 0, 0);
        for at in all.clone() {
            addresses[at] = table.address(hash::<W>(table.instructions, table.records, rests[at].at as usize));
            table.prefetch(addresses[at].0);
        }
        for at in all.clone() {
            tails[at] = table.guess(&rests[at], addresses[at]);
        }
        for at in all.clone() {
            overlaps[at] = table.overlap(&rests[at], tails[at]);
        }
        for at in all {
            let mut rest = rests[at];
            unknown[unknowns % GROUP] = (rest, addresses[at]);
            unknowns += usize::from(overlaps[at] == 0);
            table.count_overlap(&mut rest, tails[at], overlaps[at]);
            rests[left % GROUP] = rest;
            left += usize::from((overlaps[at] > 0) & (rest.kmers > 0));
        }
        for ((rest, _), following) in unknown[..unknowns].iter().zip(&mut *following) {
            table.find_following(rest.at as usize + 1, following);
        }
        for (at, &(mut rest, address)) in unknown[..unknowns].iter().enumerate() {
            following[(at + 1) % GROUP].buckets.iter().for_each(|&bucket| table.prefetch(bucket));
            if at < most_runs {
                table.count_or_lay(&mut rest, address, &mut following[at]);
            }
            rests[left % GROUP] = rest;
            left += usize::from(rest.kmers > 0);
        }
        self.len = left;
    }
}
