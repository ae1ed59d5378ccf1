//! Counts the k-mers of one partition for k above 32, without storing any k-mer and without hashing most occurrences.
//!
//! A *run* is a stretch of consecutive k-mers in one record that had all not been seen before. Each distinct k-mer
//! therefore lies in exactly one run, and the hash table only has to say where. Records from the same place in the
//! genome overlap, nearly always on the same strand. So once one k-mer has been found in a run, a comparison of the
//! bases that follow tells how many of the next k-mers follow it there. Counts are stored as differences between
//! neighbours, so one addition and one subtraction count the whole overlap.

use std::ops::Range;

use thresh_dna::{Kmer, Solid, reverse_complement_word};
use thresh_pool::Pages;

use crate::hash_table::STAGE;
use crate::record::{CARRIED, Entry, HEADER_BASES, Header, Record, RecordSlice, bases_at, kmers_max};
use crate::tally::Tallier;

/// A run has at most as many k-mers as a word has bases, so that comparing one word tells how far two sequences agree.
const RUN_KMERS: usize = 32;
/// With no more k-mers than this, the 32 bits of a slot can name any run and a position in it.
const KMERS_MAX: usize = 1 << 25;
const SLOTS_PER_KMER: usize = 3;
/// The memory for each k-mer of the capacity: its slots, its count, and its share of a run.
pub const BYTES_PER_KMER: usize = 4 * SLOTS_PER_KMER + 8 + 4;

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

/// The k-mers that a record has in common with a run, given by their first position in the run and their number.
#[derive(Clone, Copy)]
struct Overlap {
    run: usize,
    place: usize,
    kmers: usize,
}

/// The distinct k-mers of one slice of records, with their counts.
pub struct KmerRuns<const W: usize> {
    /// The hash table. An empty slot is zero. The low bits of a filled slot give a k-mer's run and position, plus one,
    /// and its other bits are taken from the k-mer's hash. Only [`SLOTS_PER_KMER`] times the capacity are in use.
    slots: Pages<u32>,
    pub capacity: usize,
    runs: Vec<KmerRun>,
    /// The amount by which each k-mer's count exceeds that of the k-mer before it, modulo 2^64. One further entry
    /// follows the last k-mer.
    rises: Vec<u64>,
    /// The number of k-mers.
    pub len: usize,
}

impl<const W: usize> Default for KmerRuns<W> {
    fn default() -> Self {
        Self { slots: Pages::zeroed(0), capacity: 0, runs: Vec::new(), rises: Vec::new(), len: 0 }
    }
}

impl<const W: usize> KmerRuns<W> {
    /// Makes room for so many k-mers. All slots must be empty.
    pub fn expect(&mut self, kmers: usize) {
        self.capacity = kmers.max(STAGE);
        if self.slots.len() < SLOTS_PER_KMER * self.capacity {
            self.slots = Pages::touched(SLOTS_PER_KMER * self.capacity);
        }
        self.rises.resize(self.rises.len().max(self.capacity + 1), 0);
    }

    /// Whether the 32-bit numbers in slots and runs are still large enough to take this record.
    #[inline(always)]
    pub fn can_take(&self, entry: Entry) -> bool {
        self.len < KMERS_MAX && entry.end < u32::MAX as usize / 4
    }

    /// Counts the k-mers of a record, which must fit within the capacity even if all are new.
    #[inline(always)]
    pub fn add(&mut self, records: RecordSlice, entry: Entry) {
        let (first, foreign) = (4 * entry.start + HEADER_BASES, entry.header.foreign());
        assert!(self.len + entry.header.kmers() <= self.capacity, "the caller has made room");
        let (mut at, end) = (first, first + entry.header.kmers());
        while at < end {
            let (laid, known) = self.lay(records, at, end - at);
            if laid > 0 {
                let foreign = [foreign[0] & (at == first), foreign[1] & (at + laid == end)];
                let (first_base, first_kmer) = (at as u32, self.len as u32);
                self.runs.push(KmerRun { first_base, first_kmer, carried: 0, kmers: laid as u8, foreign });
                self.count(Overlap { run: self.runs.len() - 1, place: 0, kmers: laid }, entry.weight);
                (self.len, at) = (self.len + laid, at + laid);
            }
            if let Some(known) = known {
                self.count(known, entry.weight);
                at += known.kmers;
            }
        }
    }

    /// Enters the k-mers from the base `first` on as those of a new run, until one is already known or `most` have been
    /// entered. Returns how many were new, and the overlap that begins with the known one.
    #[inline(always)]
    fn lay(&mut self, records: RecordSlice, first: usize, most: usize) -> (usize, Option<Overlap>) {
        let (mut halves, tag_bits) = (Halves::<W>::at(records, first), self.tag_bits());
        let (slots, runs) = (&mut self.slots[..SLOTS_PER_KMER * self.capacity], &self.runs[..]);
        for laid in 0..most.min(RUN_KMERS) {
            let hash = halves.hash();
            let (mut slot, tag) = (slot_of(hash, slots), hash as u32 & tag_bits);
            while slots[slot] != 0 {
                if slots[slot] & tag_bits == tag {
                    let filed = (slots[slot] - tag - 1) as usize;
                    let (run, place) = (filed / RUN_KMERS, filed % RUN_KMERS);
                    // In a tandem repeat, the k-mer may lie in the very run that is being entered, which is not listed
                    // yet.
                    let extent = |run: &KmerRun| (run.first_base as usize, run.kmers.into());
                    let (start, len) = runs.get(run).map_or((first, laid), extent);
                    let shared = shared_kmers::<W>(records, first + laid, start + place);
                    if shared > 0 {
                        return (laid, Some(Overlap { run, place, kmers: shared.min(most - laid).min(len - place) }));
                    }
                }
                slot = slot_after(slot, slots);
            }
            slots[slot] = tag + (runs.len() * RUN_KMERS + laid) as u32 + 1;
            halves.advance();
        }
        (most.min(RUN_KMERS), None)
    }

    #[inline(always)]
    fn count(&mut self, Overlap { run, place, kmers }: Overlap, weight: u64) {
        let run = &mut self.runs[run];
        if weight == CARRIED {
            run.carried |= u32::MAX >> (RUN_KMERS - kmers) << place;
        }
        let first = run.first_kmer as usize + place;
        self.rises[first] = self.rises[first].wrapping_add(weight);
        self.rises[first + kmers] = self.rises[first + kmers].wrapping_sub(weight);
    }

    /// The mask of the high bits of a slot, which no run number reaches and which therefore hold part of the hash.
    #[inline(always)]
    fn tag_bits(&self) -> u32 {
        u32::MAX.unbounded_shl((self.capacity * RUN_KMERS).ilog2() + 1)
    }

    /// Raises the capacity, which takes hashing every k-mer again.
    #[cold]
    pub fn grow(&mut self, records: RecordSlice, capacity: usize) {
        self.slots[..SLOTS_PER_KMER * self.capacity].fill(0);
        self.expect(capacity);
        let (tag_bits, slots) = (self.tag_bits(), &mut self.slots[..SLOTS_PER_KMER * self.capacity]);
        for (number, run) in self.runs.iter().enumerate() {
            let mut halves = Halves::<W>::at(records, run.first_base as usize);
            for place in 0..usize::from(run.kmers) {
                let mut slot = slot_of(halves.hash(), slots);
                while slots[slot] != 0 {
                    slot = slot_after(slot, slots);
                }
                slots[slot] = (halves.hash() as u32 & tag_bits) + (number * RUN_KMERS + place) as u32 + 1;
                halves.advance();
            }
        }
    }

    /// At least the number of k-mers that [`KmerRuns::sift`] would give.
    pub fn solids_bound(&self, min_count: u64) -> usize {
        let counts = self.rises[..self.len].iter().scan(0u64, |count, rise| {
            *count = count.wrapping_add(*rise);
            Some(*count)
        });
        let carried: usize = self.runs.iter().map(|run| run.carried.count_ones() as usize).sum();
        self.len.min(carried + counts.filter(|&count| count >= min_count).count())
    }

    /// Empties the table. It adds every k-mer to the tally, and appends to `solids` those that are carried or were seen
    /// at least `min_count` times. If `each_once` is given, it gets the records of [`Keep::RareCounts`](crate::Keep).
    #[inline(always)]
    pub fn sift(
        &mut self,
        records: RecordSlice,
        min_count: u64,
        tallier: &mut Tallier<W>,
        solids: &mut Vec<Solid<W>>,
        each_once: Option<&mut Vec<u8>>,
    ) {
        let mut each_once = each_once.map(|out| StretchWriter::<W> { records, out, bases: 0..0, weight: 0 });
        let (counts, mut count) = (&mut self.rises[..=std::mem::take(&mut self.len)], 0u64);
        for run in self.runs.drain(..) {
            let counts = &mut counts[run.first_kmer as usize..][..run.kmers.into()];
            let (mut solid, mut changed) = (run.carried, 0);
            for (place, rise) in counts.iter_mut().enumerate() {
                changed |= u32::from(*rise != 0) << place;
                count = count.wrapping_add(*rise);
                *rise = count;
                solid |= u32::from(count >= min_count) << place;
            }
            if let Some(writer) = &mut each_once {
                writer.add_run(run, counts, solid, changed);
            }
            let disowned = run.disowned::<W>(records);
            while solid != 0 {
                let place = solid.trailing_zeros() as usize;
                solids.push(run.spell(records, place, counts[place]));
                solid &= solid - 1;
            }
            counts[0] *= u64::from(!disowned[0]);
            counts[counts.len() - 1] *= u64::from(!disowned[1]);
        }
        each_once.iter_mut().for_each(StretchWriter::flush);
        *counts.last_mut().expect("there is one more") = 0;
        counts.iter_mut().map(std::mem::take).for_each(|count| tallier.add_count(count, count > 0));
        self.slots[..SLOTS_PER_KMER * self.capacity].fill(0);
    }
}

/// Writes a record for each stretch of consecutive k-mers that are all solid, or that are rare and have the same count.
struct StretchWriter<'a, const W: usize> {
    records: RecordSlice<'a>,
    out: &'a mut Vec<u8>,
    /// Where the k-mers of the latest stretch begin. The next run may continue it.
    bases: Range<usize>,
    weight: u64,
}

impl<const W: usize> StretchWriter<'_, W> {
    /// Takes a run, with a bit for each k-mer that is solid, and one for each whose count is not that of the one before.
    #[inline(always)]
    fn add_run(&mut self, run: KmerRun, counts: &[u64], solid: u32, changed: u32) {
        let (first, end) = (run.first_base as usize, 1_u64 << run.kmers);
        let (mut place, mut stops) = (0, u64::from((solid ^ solid << 1 | changed & !solid) & !1) | end);
        while place < counts.len() {
            let stop = stops.trailing_zeros() as usize;
            let weight = if solid >> place & 1 == 1 { CARRIED } else { counts[place] };
            let fits = first + stop <= self.bases.start + kmers_max(self.records.k);
            if !((self.bases.end == first + place) & (self.weight == weight) & fits) {
                self.flush();
                (self.bases.start, self.weight) = (first + place, weight);
            }
            (self.bases.end, place, stops) = (first + stop, stop, stops & (stops - 1));
        }
    }

    #[inline(always)]
    fn flush(&mut self) {
        if !self.bases.is_empty() {
            let header = Header::new(self.bases.len(), [false; 2], 0);
            let record = Record::<W>::untrimmed(self.records.padded, self.bases.start, header);
            record.encode(self.weight, self.records.k, self.out);
        }
    }
}

impl KmerRun {
    /// Whether the first and the last k-mer of the run are owned by another partition. That is so if the canonical form
    /// of the k-mer begins with a foreign junction.
    #[inline(always)]
    fn disowned<const W: usize>(&self, records: RecordSlice) -> [bool; 2] {
        let (first, last) = (self.first_base as usize, self.first_base as usize + usize::from(self.kmers) - 1);
        [self.foreign[0] & !is_flipped::<W>(records, first), self.foreign[1] & is_flipped::<W>(records, last)]
    }

    #[inline(always)]
    fn spell<const W: usize>(&self, records: RecordSlice, place: usize, count: u64) -> Solid<W> {
        let forward = bases_at::<W>(records.padded, self.first_base as usize + place, records.k);
        let flipped = is_flipped::<W>(records, self.first_base as usize + place);
        let kmer = forward.replaced_if(flipped, forward.reverse_complement(records.k));
        let ends = [self.foreign[0] & (place == 0), self.foreign[1] & (place + 1 == usize::from(self.kmers))];
        let foreign = [ends[usize::from(flipped)], ends[usize::from(!flipped)]];
        Solid { kmer, count, foreign, owned: !foreign[0], carried: self.carried >> place & 1 == 1 }
    }
}

#[inline(always)]
fn slot_of(hash: u64, slots: &[u32]) -> usize {
    (((hash >> 32) * slots.len() as u64) >> 32) as usize
}

#[inline(always)]
fn slot_after(slot: usize, slots: &[u32]) -> usize {
    if slot + 1 == slots.len() { 0 } else { slot + 1 }
}

/// The 32 bases that start at the position `first`.
#[inline(always)]
fn word_from(records: RecordSlice, first: usize) -> u64 {
    bases_at::<1>(records.padded, first, 32).0[0]
}

/// Whether the k-mer at the position `first` is greater than its reverse complement. The last 32 bases of each strand
/// nearly always decide that.
#[inline(always)]
fn is_flipped<const W: usize>(records: RecordSlice, first: usize) -> bool {
    let forward = word_from(records, first + records.k - 32);
    let reverse = reverse_complement_word(word_from(records, first));
    if forward == reverse {
        std::hint::cold_path();
        let kmer = bases_at::<W>(records.padded, first, records.k);
        return kmer.reverse_complement(records.k) < kmer;
    }
    reverse < forward
}

/// How many consecutive k-mers, up to 33, are equal at two positions. It ignores where the records end, which the
/// caller must allow for. If the first k-mers match on opposite strands, the answer is 1.
#[inline(always)]
fn shared_kmers<const W: usize>(records: RecordSlice, one: usize, other: usize) -> usize {
    let RecordSlice { padded, k } = records;
    let (own, others) = (bases_at::<W>(padded, one, k), bases_at::<W>(padded, other, k));
    if (0..W).fold(0, |bits, at| bits | own.0[at] ^ others.0[at]) != 0 {
        std::hint::cold_path();
        return usize::from(own == others.reverse_complement(k));
    }
    1 + (word_from(records, one + k) ^ word_from(records, other + k)).trailing_zeros() as usize / 2
}

/// The state of a rolling hash. It holds the first 32 or 64 bases of each strand of a k-mer, which together cover the
/// whole k-mer. It can be advanced to the next k-mer 32 times.
struct Halves<const W: usize> {
    /// The first bases of the forward strand, followed by those that advancing will shift in.
    forward: [u64; 3],
    /// The first bases of the reverse strand, preceded by those that advancing will shift in.
    reverse: [u64; 3],
}

impl<const W: usize> Halves<W> {
    #[inline(always)]
    fn at(RecordSlice { padded, k }: RecordSlice, first: usize) -> Self {
        let Kmer([a, b, c]) = bases_at(padded, first + k - if W > 2 { 64 } else { 32 }, 96);
        let [a, b, c] = [reverse_complement_word(a), reverse_complement_word(b), reverse_complement_word(c)];
        Self { forward: bases_at(padded, first, 96).0, reverse: if W > 2 { [c, b, a] } else { [b, a, 0] } }
    }

    /// The hash of the k-mer, which is the same for both strands.
    #[inline(always)]
    fn hash(&self) -> u64 {
        const SALT: u64 = 0x9e37_79b9_7f4a_7c15;
        let fold = |word: usize| {
            let product = u128::from(self.forward[word] ^ SALT) * u128::from(self.reverse[word + 1] ^ SALT);
            product as u64 ^ (product >> 64) as u64
        };
        if W > 2 { fold(0) ^ fold(1).rotate_left(32) } else { fold(0) }
    }

    #[inline(always)]
    fn advance(&mut self) {
        let ([a, b, c], [d, e, f]) = (self.forward, self.reverse);
        self.forward = [a >> 2 | b << 62, b >> 2 | if W > 2 { c << 62 } else { 0 }, c >> 2];
        self.reverse = [d << 2, e << 2 | d >> 62, f << 2 | e >> 62];
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::SLACK;

    /// The ends of a hairpin are the same on both strands, so only its loop tells which is the lesser.
    #[test]
    fn the_strand_of_a_hairpin_is_the_canonical_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for k in (65..=95).step_by(2).cycle().take(200) {
            let mut words = [0; SLACK / 8].map(|_| rng.u64(..));
            words[0] =
                reverse_complement_word(bases_at::<1>(words.map(u64::to_le_bytes).as_flattened(), k - 32, 32).0[0]);
            let bytes = words.map(u64::to_le_bytes);
            let kmer = bases_at::<3>(bytes.as_flattened(), 0, k);
            assert_eq!(is_flipped::<3>(RecordSlice { padded: bytes.as_flattened(), k }, 0), kmer.canonical(k) != kmer);
        }
    }
}
