//! Counts the k-mers of one partition for k above 32, without storing any k-mer and without hashing most occurrences.
//!
//! A *run* is a stretch of consecutive k-mers in one record that had all not been seen before. Each distinct k-mer
//! therefore lies in exactly one run, and the hash table only has to say where. Records from the same place in the
//! genome overlap, nearly always on the same strand. So once one k-mer has been found in a run, a comparison of the
//! bases that follow tells how many of the next k-mers follow it there. Counts are stored as differences between
//! neighbours, so one addition and one subtraction count the whole overlap.
//!
//! Looking up one k-mer reads a bucket, then a run, and then a record, and ends in branches that cannot be predicted. So
//! records are added in groups, and in *rounds*. In each round every unfinished record looks up its next k-mer, one step
//! at a time for the whole group and without branches, so that the waits for memory overlap. Those that find nothing then
//! begin a run, one after another.

mod bases;
mod bucket;
mod sift;

use thresh_dna::{Instructions, prefetch};
use thresh_pool::Pages;

use self::bases::{LANES, hash, hashes, shared_kmers};
use self::bucket::{Bucket, NO_NUMBER};
use crate::hash_table::STAGE;
use crate::record::{CARRIED, HEADER_BASES, READ_AHEAD, RecordSlice};

/// The most records that are added together.
const GROUP: usize = 64;
/// A run has at most as many k-mers as a word has bases, so that comparing one word tells how far two sequences agree.
const RUN_KMERS: usize = 32;
/// With no more k-mers than this, the 32 bits of a slot can name any run and a position in it.
const KMERS_MAX: usize = 1 << 25;
/// The most k-mers in a group of records, each of which could begin a run.
const GROUP_KMERS_MAX: usize = GROUP * 63;
/// Slots have bits for one run to every so many k-mers of the capacity, until more are needed. The fewer bits that takes,
/// the longer are the tags, which matters with millions of k-mers.
const KMERS_PER_RUN: usize = 8;
/// More buckets than this are unlikely to be in the cache.
const CACHED_BUCKETS: usize = 1 << 14;
/// There is one bucket for every so many k-mers of the capacity.
const KMERS_PER_BUCKET: usize = 2;
/// The memory for each k-mer of the capacity: its slots, its count, and its share of a run.
pub const BYTES_PER_KMER: usize = size_of::<Bucket>() / KMERS_PER_BUCKET + 8 + 8;

/// Consecutive k-mers of one record.
#[derive(Clone, Copy)]
struct KmerRun {
    /// The position of the run's first base in the slice of records.
    first_base: u32,
    /// The number of the run's first k-mer among the k-mers of all runs.
    first_kmer: u32,
    /// One bit for each k-mer, which is set if the k-mer was carried over from the previous round.
    carried: u32,
    kmers: u8,
    /// Whether the first and the last junction of the run belong to another partition.
    foreign: [bool; 2],
}

/// The k-mers of a record that have yet to be counted.
#[derive(Clone, Copy, Default)]
struct Rest {
    weight: u64,
    /// The positions of their first bases in the slice of records are `at..end`.
    at: u32,
    end: u32,
    /// Whether the first and the last junction of these k-mers belong to another partition.
    foreign: [bool; 2],
    /// The bucket and the tag of the first of them.
    bucket: u32,
    tag: u32,
    /// The run and the position there at which that k-mer seems to lie.
    filed: u32,
}

/// The records of a group that are at one step of a round, by their positions in the group.
struct Waiting {
    records: [u8; GROUP],
    len: usize,
}

impl Waiting {
    /// Adds a record if the condition holds, without a branch. There must be room for it either way.
    #[inline(always)]
    fn push_if(&mut self, condition: bool, record: u8) {
        self.records[self.len % GROUP] = record;
        self.len += usize::from(condition);
    }

    #[inline(always)]
    fn take(&mut self) -> &[u8] {
        &self.records[..std::mem::take(&mut self.len)]
    }
}

/// The counts are read in blocks of as many k-mers as a word has bits.
const BLOCK: usize = 64;

/// A bit for each k-mer of a block.
#[derive(Clone, Copy, Default)]
struct Marks {
    /// Whether it was seen often enough to be solid.
    frequent: u64,
    /// Whether its count differs from that of the k-mer before it.
    changed: u64,
}

/// The distinct k-mers of one slice of records, with their counts.
pub struct KmerRuns<const W: usize> {
    /// The hash table, whose numbers give a k-mer's run and its position there. Only as many buckets are in use as the
    /// capacity needs.
    buckets: Pages<Bucket>,
    pub capacity: usize,
    /// The mask of the high bits of a slot, which no number reaches and which therefore hold the tag.
    tag_bits: u32,
    runs: Vec<KmerRun>,
    /// The amount by which each k-mer's count exceeds that of the k-mer before it, modulo 2^64. At least one further
    /// entry follows the last k-mer, and the last [`BLOCK`] is whole.
    rises: Vec<u64>,
    marks: Vec<Marks>,
    /// The number of k-mers.
    pub len: usize,
    group: Box<[Rest; GROUP]>,
    /// For each record that may begin a run, the hashes of the k-mers after its next one.
    following: Box<[[u64; LANES]; GROUP]>,
}

impl<const W: usize> Default for KmerRuns<W> {
    fn default() -> Self {
        let (capacity, tag_bits, runs, rises, marks, len) = Default::default();
        let group = Box::new([Rest::default(); GROUP]);
        Self {
            buckets: Pages::zeroed(0),
            capacity,
            tag_bits,
            runs,
            rises,
            marks,
            len,
            group,
            following: Box::new([[0; LANES]; GROUP]),
        }
    }
}

impl<const W: usize> KmerRuns<W> {
    /// Makes room for so many k-mers. All slots must be empty.
    pub fn expect(&mut self, kmers: usize) {
        self.capacity = kmers.max(STAGE);
        let runs = (self.capacity / KMERS_PER_RUN).max(2 * (self.runs.len() + GROUP_KMERS_MAX));
        self.tag_bits = u32::MAX.unbounded_shl((runs * RUN_KMERS).ilog2() + 1);
        if self.buckets.len() < self.capacity / KMERS_PER_BUCKET {
            self.buckets = Pages::touched(self.capacity / KMERS_PER_BUCKET);
        }
        self.rises.resize(self.rises.len().max(self.capacity + BLOCK), 0);
    }

    /// Whether the 32-bit numbers in slots and runs are large enough to take another group of these records.
    #[inline(always)]
    pub fn can_take(&self, records: RecordSlice) -> bool {
        self.len < KMERS_MAX && records.len() < u32::MAX as usize / 4
    }

    /// Counts the k-mers of up to [`GROUP`] records from an offset on, as far as they would fit within the capacity even
    /// if all were new. Returns the offset of the next record, and the number of those k-mers.
    #[inline(always)]
    pub fn add(&mut self, records: RecordSlice, mut offset: usize) -> (usize, usize) {
        if (self.runs.len() + GROUP_KMERS_MAX) * RUN_KMERS > !self.tag_bits as usize {
            self.grow(records, self.capacity);
        }
        let (room, mut kmers) = (self.capacity - self.len, 0);
        let Self { tag_bits, ref mut runs, ref mut rises, ref mut len, .. } = *self;
        let buckets = &mut self.buckets[..self.capacity / KMERS_PER_BUCKET];
        let mut table = Table::<W> { records, buckets, tag_bits, runs, rises, len };
        let [mut asking, mut found, mut unknown] = [(); 3].map(|()| Waiting { records: [0; GROUP], len: 0 });
        let (group, following) = (&mut *self.group, &mut *self.following);
        for (rest, record) in group.iter_mut().zip(0..) {
            let Some(entry) = (offset < records.len()).then(|| records.entry(offset)) else { break };
            if kmers + entry.header.kmers() > room {
                break;
            }
            (rest.weight, rest.foreign) = (entry.weight, entry.header.foreign());
            rest.at = (4 * entry.start + HEADER_BASES) as u32;
            rest.end = rest.at + entry.header.kmers() as u32;
            asking.push_if(true, record);
            prefetch(records.padded.as_ptr().wrapping_add(offset + READ_AHEAD));
            (offset, kmers) = (entry.end, kmers + entry.header.kmers());
        }
        while asking.len > 0 {
            let asked = asking.take();
            for &record in asked {
                let rest = &mut group[usize::from(record) % GROUP];
                (rest.bucket, rest.tag) = table.address(hash::<W>(records, rest.at as usize));
                prefetch(table.buckets.as_ptr().wrapping_add(rest.bucket as usize));
            }
            for &record in asked {
                let rest = &mut group[usize::from(record) % GROUP];
                rest.filed = table.buckets[rest.bucket as usize].first_number(rest.tag, tag_bits);
                prefetch(table.runs.as_ptr().wrapping_add(rest.filed as usize / RUN_KMERS));
                found.push_if(rest.filed != NO_NUMBER, record);
                unknown.push_if(rest.filed == NO_NUMBER, record);
            }
            let found = found.take();
            for &record in found {
                table.prefetch_overlap(group[usize::from(record) % GROUP].filed as usize);
            }
            for &record in found {
                let rest = &mut group[usize::from(record) % GROUP];
                if table.count_overlap(rest, rest.filed as usize) {
                    asking.push_if(rest.at < rest.end, record);
                } else {
                    std::hint::cold_path();
                    unknown.push_if(true, record);
                }
            }
            let unknown = unknown.take();
            for (&record, following) in unknown.iter().zip(&mut *following) {
                *following = hashes::<W>(records, group[usize::from(record) % GROUP].at as usize + 1);
            }
            for (at, &record) in unknown.iter().enumerate() {
                if table.buckets.len() > CACHED_BUCKETS && at + 1 < unknown.len() {
                    for hash in following[at + 1] {
                        prefetch(table.buckets.as_ptr().wrapping_add(table.address(hash).0 as usize));
                    }
                }
                let rest = &mut group[usize::from(record) % GROUP];
                table.count_or_lay(rest, &mut following[at]);
                asking.push_if(rest.at < rest.end, record);
            }
        }
        (offset, kmers)
    }

    /// Makes room for so many k-mers and for more runs, which takes hashing every k-mer again.
    #[cold]
    pub fn grow(&mut self, records: RecordSlice, capacity: usize) {
        self.clear_buckets();
        self.expect(capacity);
        Instructions::best().run(
            #[inline(always)]
            || self.enter_runs(records),
        );
    }

    #[inline(always)]
    fn enter_runs(&mut self, records: RecordSlice) {
        let (tag_bits, buckets) = (self.tag_bits, &mut self.buckets[..self.capacity / KMERS_PER_BUCKET]);
        for (number, run) in self.runs.iter().enumerate() {
            for first in (0..usize::from(run.kmers)).step_by(LANES) {
                let hashes = hashes::<W>(records, run.first_base as usize + first);
                for (place, hash) in (first..usize::from(run.kmers)).zip(hashes) {
                    let (mut at, tag) = address(hash, buckets, tag_bits);
                    while buckets[at].is_full() {
                        at = bucket_after(at, buckets);
                    }
                    buckets[at].push(tag, (number * RUN_KMERS + place) as u32);
                }
            }
        }
    }

    fn clear_buckets(&mut self) {
        bytemuck::fill_zeroes(&mut self.buckets[..self.capacity / KMERS_PER_BUCKET]);
    }
}

/// The parts of [`KmerRuns`] that change while a group of records is added.
struct Table<'a, const W: usize> {
    records: RecordSlice<'a>,
    buckets: &'a mut [Bucket],
    tag_bits: u32,
    runs: &'a mut Vec<KmerRun>,
    rises: &'a mut [u64],
    len: &'a mut usize,
}

impl<const W: usize> Table<'_, W> {
    /// The bucket and the tag of a hash.
    #[inline(always)]
    fn address(&self, hash: u64) -> (u32, u32) {
        let (bucket, tag) = address(hash, self.buckets, self.tag_bits);
        (bucket as u32, tag)
    }

    /// Asks for the bases and the count of the k-mer with this number.
    #[inline(always)]
    fn prefetch_overlap(&self, number: usize) {
        let (run, place) = (&self.runs[number / RUN_KMERS], number % RUN_KMERS);
        let bases = self.records.padded.as_ptr().wrapping_add((run.first_base as usize + place) / 4);
        prefetch(bases);
        prefetch(bases.wrapping_add(8 * W + 8));
        prefetch(self.rises.as_ptr().wrapping_add(run.first_kmer as usize + place));
    }

    /// If a record's next k-mer is the one with this number, counts all that follow it in that run. Says whether it is.
    #[inline(always)]
    fn count_overlap(&mut self, rest: &mut Rest, number: usize) -> bool {
        let (run, place) = (self.runs[number / RUN_KMERS], number % RUN_KMERS);
        let shared = shared_kmers::<W>(self.records, rest.at as usize, run.first_base as usize + place);
        if shared > 0 {
            let kmers = shared.min((rest.end - rest.at) as usize).min(usize::from(run.kmers) - place);
            self.count(rest, number, run.first_kmer as usize + place, kmers);
        }
        shared > 0
    }

    /// Counts a record's next k-mers as those that begin with this number, which is the k-mer `first` of all runs.
    #[inline(always)]
    fn count(&mut self, rest: &mut Rest, number: usize, first: usize, kmers: usize) {
        if rest.weight == CARRIED {
            self.runs[number / RUN_KMERS].carried |= u32::MAX >> (RUN_KMERS - kmers) << (number % RUN_KMERS);
        }
        self.rises[first] = self.rises[first].wrapping_add(rest.weight);
        self.rises[first + kmers] = self.rises[first + kmers].wrapping_sub(rest.weight);
        (rest.at, rest.foreign[0]) = (rest.at + kmers as u32, false);
    }

    /// Searches thoroughly for a record's next k-mer, which another record of the group may just have entered. If it is
    /// new, it begins a run, which goes on for as long as the k-mers are plainly new too. `following` holds the
    /// hashes of the k-mers after it, and is overwritten.
    #[inline(always)]
    fn count_or_lay(&mut self, rest: &mut Rest, following: &mut [u64; LANES]) {
        let mut at = rest.bucket as usize;
        loop {
            let bucket = self.buckets[at];
            for number in bucket.numbers(rest.tag, self.tag_bits) {
                if self.count_overlap(rest, number as usize) {
                    return;
                }
            }
            if !bucket.is_full() {
                break;
            }
            at = bucket_after(at, self.buckets);
        }
        let first = (self.runs.len() * RUN_KMERS) as u32;
        let (buckets, most) = (&mut *self.buckets, (rest.end - rest.at).min(RUN_KMERS as u32));
        buckets[at].push(rest.tag, first);
        let mut kmers = 1;
        'run: while kmers < most {
            if kmers > 1 {
                *following = hashes::<W>(self.records, (rest.at + kmers) as usize);
            }
            for &hash in &following[..LANES.min((most - kmers) as usize)] {
                let (at, tag) = address(hash, buckets, self.tag_bits);
                if buckets[at].has_tag(tag, self.tag_bits) || buckets[at].is_full() {
                    break 'run;
                }
                buckets[at].push(tag, first + kmers);
                kmers += 1;
            }
        }
        let first_kmer = *self.len;
        let foreign = [rest.foreign[0], rest.foreign[1] & (rest.at + kmers == rest.end)];
        self.runs.push(KmerRun {
            first_base: rest.at,
            first_kmer: first_kmer as u32,
            carried: 0,
            kmers: kmers as u8,
            foreign,
        });
        *self.len += kmers as usize;
        self.count(rest, first as usize, first_kmer, kmers as usize);
    }
}

/// The bucket and the tag of a hash. They take different bits of it, as far as it has enough.
#[inline(always)]
fn address(hash: u64, buckets: &[Bucket], tag_bits: u32) -> (usize, u32) {
    (((u64::from(hash as u32) * buckets.len() as u64) >> 32) as usize, (hash >> 12) as u32 & tag_bits)
}

#[inline(always)]
fn bucket_after(at: usize, buckets: &[Bucket]) -> usize {
    if at + 1 == buckets.len() { 0 } else { at + 1 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Header, Record, SLACK};
    use crate::tally::Tallier;

    /// Each k-mer is a run of its own, so there are more runs than the slots first have bits for.
    #[test]
    fn k_mers_are_found_again_after_the_tags_have_been_shortened() {
        const KMERS: usize = 60_000;
        let (mut rng, k, mut bytes) = (fastrand::Rng::with_seed(1), 83, Vec::new());
        for _ in 0..KMERS {
            let record = Record::<3>::load(&[0; SLACK].map(|_| rng.u8(..)));
            record.with_header(Header::new(1, [false; 2], 0)).encode(1, k, &mut bytes);
        }
        let padded = [&bytes[..], &bytes, &[0; SLACK]].concat();
        let (records, mut runs, mut offset) = (RecordSlice { padded: &padded, k }, KmerRuns::<3>::default(), 0);
        runs.expect(KMERS + 1);
        let first_tag_bits = runs.tag_bits;
        while offset < records.len() {
            offset = runs.add(records, offset).0;
        }
        assert_ne!(runs.tag_bits, first_tag_bits);
        let mut tallier = Tallier::new();
        runs.sift(records, 3, &mut tallier, &mut Vec::new(), None);
        assert_eq!(Vec::from_iter(tallier.finish(k).spectrum.rows()), [(2, KMERS as u64)]);
    }
}
