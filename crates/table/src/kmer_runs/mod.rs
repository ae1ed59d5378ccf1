//! Counts the k-mers of one partition for k above 32, without storing any k-mer and without hashing most occurrences.
//!
//! A *run* is a stretch of consecutive k-mers in one record that had all not been seen before, and nor had the junctions
//! between them. Each distinct k-mer therefore lies in exactly one run, and the hash table only has to say where the runs
//! have each junction. Records from the same place in the genome overlap, nearly always on the same strand. So once a record's
//! first junction has been found in a run, a comparison of the bases that follow tells how many of its k-mers lie there. Counts
//! are stored as differences between neighbours, so one addition and one subtraction count the whole overlap.
//!
//! Two runs can share a junction only where the later one ends. Those [`Meeting`]s are noted, and show every place at which
//! the graph may fork. So the solid k-mers are handed over in whole stretches (`sift`), and most errors are seen to be of no
//! use to anyone (`for_walks`).

mod bases;
mod bits;
mod bucket;
mod for_walks;
mod group;
mod hash;
mod queue;
mod sift;
mod table;

use thresh_dna::Instructions;
use thresh_pool::Pages;

use self::bases::LANES;
use self::bits::{Bits, RankedBits};
use self::bucket::Bucket;
use self::for_walks::Choice;
use self::group::Group;
use self::queue::Queue;
use self::sift::Sums;
use self::table::{Filed, Following, Table};
use crate::hash_table::STAGE;
use crate::record::{HEADER_KMERS_MAX, RecordSlice};
use crate::weight::Weight;

/// With more junctions than this, the 32 bits of a slot would leave too short a tag.
pub const JUNCTIONS_MAX: usize = 1 << 25;
const RUN_JUNCTIONS_MAX: usize = HEADER_KMERS_MAX + 1;
/// With less free capacity than this, few records can begin a run in each round.
pub const ROUND_JUNCTIONS: usize = group::GROUP / 2 * RUN_JUNCTIONS_MAX;
/// There is one bucket for every so many junctions of the capacity.
const JUNCTIONS_PER_BUCKET: usize = 2;
/// The memory for each junction of the capacity: its slots, its count, and its share of a run and of all that is listed.
pub const BYTES_PER_JUNCTION: usize = size_of::<Bucket>() / JUNCTIONS_PER_BUCKET + 8 + 12;

/// Consecutive k-mers of one record.
#[derive(Clone, Copy)]
struct KmerRun {
    /// The position of the run's first base in the slice of records.
    first_base: u32,
    /// The number of its first junction among those of all runs. A k-mer has the number of the junction that it leaves. Each
    /// run has one junction more than k-mers, and none has the number 0, so no two runs' k-mers have consecutive numbers.
    first_junction: u32,
    kmers: u8,
    /// Whether the first and the last junction of the run belong to another partition.
    foreign: [bool; 2],
}

/// The numbers of two junctions that may be the same, of which the first is an end of a run. A palindrome meets itself.
#[derive(Clone, Copy)]
struct Meeting {
    end: u32,
    other: u32,
}

/// The distinct k-mers of one slice of records, with their counts.
pub struct KmerRuns<const W: usize> {
    instructions: Instructions,
    /// The hash table, which has a slot for each junction of each run. Only as many buckets are in use as the capacity needs.
    buckets: Pages<Bucket>,
    /// The most junctions for which there is room.
    pub capacity: usize,
    /// The mask of the high bits of a slot, which no [`Filed`] reaches and which therefore hold the tag.
    tag_bits: u32,
    runs: Vec<KmerRun>,
    /// The first junction of each.
    run_starts: RankedBits,
    meetings: Vec<Meeting>,
    /// The amount by which each k-mer's weight exceeds that of the k-mer before it, on the strand of its run.
    rises: Vec<Weight>,
    /// The k-mers that were carried over from the previous round.
    carried: Bits,
    /// The number of the next junction.
    pub len: usize,
    queue: Box<Queue>,
    group: Box<Group>,
    sums: Sums,
    choice: Choice,
}

impl<const W: usize> Default for KmerRuns<W> {
    fn default() -> Self {
        let (capacity, tag_bits, runs, run_starts, meetings, rises, carried, sums, choice) = Default::default();
        let (instructions, buckets, group) = (Instructions::best(), Pages::zeroed(0), Group::new());
        Self {
            instructions,
            buckets,
            capacity,
            tag_bits,
            runs,
            run_starts,
            meetings,
            rises,
            carried,
            len: 1,
            queue: Queue::new(),
            group,
            sums,
            choice,
        }
    }
}

impl<const W: usize> KmerRuns<W> {
    /// Makes room for so many junctions. All slots must be empty.
    pub fn expect(&mut self, junctions: usize) {
        self.capacity = junctions.max(STAGE);
        self.tag_bits = !(Filed::new(self.capacity, false).0.next_power_of_two() - 1);
        if self.buckets.len() < self.capacity / JUNCTIONS_PER_BUCKET {
            self.buckets = Pages::touched(self.capacity / JUNCTIONS_PER_BUCKET);
        }
        let rises = self.rises.len().max(self.capacity.next_multiple_of(64));
        self.rises.reserve_exact(rises - self.rises.len());
        self.rises.resize(rises, Weight::default());
        self.carried.resize(self.capacity);
        self.run_starts.resize(self.capacity);
    }

    /// Whether the positions in these records fit in 32 bits.
    pub fn can_take(records: RecordSlice) -> bool {
        records.padded.len() < u32::MAX as usize / 4
    }

    /// The capacity that is needed to go on.
    pub fn needed(&self) -> usize {
        self.len + RUN_JUNCTIONS_MAX
    }

    /// The size of the records that have been begun, and the [inserts](crate::Tally::inserts) that they take.
    pub fn progress(&self) -> (usize, usize) {
        (self.queue.offset, self.queue.inserts)
    }

    /// Counts the k-mers of the records until the capacity is used up, and says whether all are done. The next call goes on.
    #[inline(always)]
    pub fn add(&mut self, records: RecordSlice) -> bool {
        while self.needed() <= self.capacity {
            if !self.group.fill::<W>(&mut self.queue, records) {
                return true;
            }
            let most_runs = (self.capacity - self.len) / RUN_JUNCTIONS_MAX;
            let (mut table, group) = self.table(records);
            group.take_a_round(&mut table, most_runs);
        }
        false
    }

    /// Makes room for so many junctions, which takes hashing every junction again.
    #[cold]
    pub fn grow(&mut self, records: RecordSlice, capacity: usize) {
        self.clear_buckets();
        self.expect(capacity);
        self.instructions.run(
            #[inline(always)]
            || {
                let (mut table, _) = self.table(records);
                let (mut following, mut entries) = (Following::default(), Vec::new());
                for number in 0..table.runs.len() {
                    let run = table.runs[number];
                    let (first_base, last) = (run.first_base as usize, usize::from(run.kmers));
                    for first in (0..=last).step_by(LANES) {
                        table.find_following(first_base + first, &mut following);
                        entries.extend((0..LANES.min(last + 1 - first)).map(|lane| {
                            table.prefetch(following.buckets[lane]);
                            let filed = Filed::new(run.first_junction as usize + first + lane, first + lane < last);
                            ((following.buckets[lane], following.tags[lane]), filed)
                        }));
                    }
                    if entries.len() >= STAGE || number + 1 == table.runs.len() {
                        entries.drain(..).for_each(|(address, filed)| table.enter(address, filed));
                    }
                }
            },
        );
    }

    /// Empties the table, once it has been [added up](Self::add_up).
    pub fn clear(&mut self) {
        self.clear_buckets();
        self.runs.clear();
        self.run_starts.bits.0.clear();
        self.meetings.clear();
        self.carried.0.clear();
        self.len = 1;
        self.queue.restart();
    }

    fn clear_buckets(&mut self) {
        bytemuck::fill_zeroes(&mut self.buckets[..self.capacity / JUNCTIONS_PER_BUCKET]);
    }

    #[inline(always)]
    fn table<'a>(&'a mut self, records: RecordSlice<'a>) -> (Table<'a, W>, &'a mut Group) {
        let Self { instructions, tag_bits, .. } = *self;
        let Self { runs, run_starts, meetings, rises, carried, len, .. } = self;
        let buckets = &mut self.buckets[..self.capacity / JUNCTIONS_PER_BUCKET];
        (
            Table { instructions, records, buckets, tag_bits, runs, run_starts, meetings, rises, carried, len },
            &mut self.group,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Header, Record, SLACK};
    use crate::tally::Tallier;

    /// A table that grows needs more bits for the numbers of its junctions.
    #[test]
    fn k_mers_are_found_again_after_the_tags_have_been_shortened() {
        const KMERS: usize = 60_000;
        let (mut rng, k, mut bytes) = (fastrand::Rng::with_seed(1), 83, Vec::new());
        for _ in 0..KMERS {
            let record = Record::<3>::load(&[0; SLACK].map(|_| rng.u8(..)));
            record.with_header(Header::new(1, [false; 2], 0)).encode(Weight::new(1, 0), k, &mut bytes);
        }
        let padded = [&bytes[..], &bytes, &[0; SLACK]].concat();
        let (records, mut runs) = (RecordSlice { padded: &padded, k }, KmerRuns::<3>::default());
        runs.expect(1000);
        let first_tag_bits = runs.tag_bits;
        while !runs.add(records) {
            runs.grow(records, 2 * runs.capacity);
        }
        assert_ne!(runs.tag_bits, first_tag_bits);
        let mut tallier = Tallier::new();
        runs.add_up(records, 3);
        runs.tally_counts(&mut tallier);
        assert_eq!(Vec::from_iter(tallier.finish(k).spectrum.rows()), [(2, KMERS as u64)]);
    }
}
