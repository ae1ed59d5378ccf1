//! Counts a partition's long k-mers without storing one, and without looking at most of their occurrences.
//!
//! A *run* is a stretch of a record whose k-mers were all new when it was read, so each distinct k-mer lies on exactly
//! one, and the hash table says only where. Records of one place in the genome overlap, nearly always on the same strand.
//! So once a k-mer is found, comparing bases tells how many of the next ones follow it on its run, and one addition
//! and one subtraction count them all.

use thresh_dna::{Kmer, Solid, reverse_complement_word};
use thresh_pool::Pages;

use crate::hash_table::STAGE;
use crate::record::{CARRIED, Entry, HEADER_BASES, RecordSlice, bases_at};
use crate::tally::Tallier;

/// A run has at most as many k-mers as a word has bases, so that one word of each says how far two stretches agree.
const RUN_KMERS: usize = 32;
/// With no more k-mers than this, a slot can name any run and a place on it.
const KMERS_MAX: usize = 1 << 25;
const SLOTS_PER_KMER: usize = 3;
/// Growing hashes every k-mer again, so it is done seldom. Even just afterwards, a k-mer takes no more than it would in
/// a table of k-mers.
const GROWTH: usize = 4;

/// Consecutive k-mers of one record.
#[derive(Clone, Copy)]
struct KmerRun {
    /// In the stream.
    first_base: u32,
    /// The number of its first k-mer.
    first_kmer: u32,
    /// A bit for each k-mer.
    carried: u32,
    kmers: u8,
    /// Whether its first and its last junction are another partition's.
    foreign: [bool; 2],
}

/// Consecutive k-mers of one run.
#[derive(Clone, Copy)]
struct Overlap {
    run: usize,
    place: usize,
    kmers: usize,
}

/// The distinct k-mers of one stream of records, for a k above 32.
pub struct KmerRuns<const W: usize> {
    /// Each is zero, or one more than a k-mer's run and place, below as many bits of its hash as fit. Only
    /// [`SLOTS_PER_KMER`] times the capacity are in use; the rest are zero.
    slots: Pages<u32>,
    capacity: usize,
    runs: Vec<KmerRun>,
    /// By how much each k-mer's count exceeds that of the one before, modulo 2^64. There is one more than k-mers.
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
    /// Makes room for so many k-mers. No slot may be filled. The table still grows if it must.
    pub fn expect(&mut self, kmers: usize) {
        self.capacity = kmers.max(STAGE);
        if self.slots.len() < SLOTS_PER_KMER * self.capacity {
            self.slots = Pages::touched(SLOTS_PER_KMER * self.capacity);
        }
        self.rises.resize(self.rises.len().max(self.capacity + 1), 0);
    }

    /// Whether the numbers in slots and runs suffice for a record.
    #[inline(always)]
    pub fn can_take(&self, entry: Entry) -> bool {
        self.len < KMERS_MAX && entry.end < u32::MAX as usize / 4
    }

    /// Counts the k-mers of a record.
    #[inline(always)]
    pub fn add(&mut self, records: RecordSlice, entry: Entry) {
        let (first, foreign) = (4 * entry.start + HEADER_BASES, entry.header.foreign());
        if self.len + entry.header.kmers() > self.capacity {
            self.grow(records);
        }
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

    /// Files k-mers from the base `first` on as those of the next run, until one is known or `most` are filed. Gives
    /// how many were new, and where the next ones lie.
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
                    // In a tandem repeat, it can be the run that is being laid.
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

    /// The bits of a slot that no run's number reaches.
    #[inline(always)]
    fn tag_bits(&self) -> u32 {
        u32::MAX.unbounded_shl((self.capacity * RUN_KMERS).ilog2() + 1)
    }

    #[cold]
    fn grow(&mut self, records: RecordSlice) {
        self.slots[..SLOTS_PER_KMER * self.capacity].fill(0);
        self.expect(GROWTH * self.capacity);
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

    /// Empties the table. Appends the k-mers that are carried or seen `min_count` times, and tallies the counts of all.
    #[inline(always)]
    pub fn sift(&mut self, records: RecordSlice, min_count: u64, tallier: &mut Tallier<W>, solids: &mut Vec<Solid<W>>) {
        let (counts, mut count) = (&mut self.rises[..=std::mem::take(&mut self.len)], 0u64);
        for run in self.runs.drain(..) {
            let counts = &mut counts[run.first_kmer as usize..][..run.kmers.into()];
            let mut solid = run.carried;
            for (place, rise) in counts.iter_mut().enumerate() {
                count = count.wrapping_add(*rise);
                *rise = count;
                solid |= u32::from(count >= min_count) << place;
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
        *counts.last_mut().expect("there is one more") = 0;
        counts.iter_mut().map(std::mem::take).for_each(|count| tallier.add_count(count, count > 0));
        self.slots[..SLOTS_PER_KMER * self.capacity].fill(0);
    }
}

impl KmerRun {
    /// Whether its first and its last k-mer are another partition's, which they are if they begin, in canonical form,
    /// with a foreign junction.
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
        let ends = [self.foreign[0] & (place == 0), self.foreign[1] & (place + 1 == self.kmers.into())];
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

/// The 32 bases from one on.
#[inline(always)]
fn word_from(records: RecordSlice, first: usize) -> u64 {
    bases_at::<1>(records.padded, first, 32).0[0]
}

/// Whether the other strand of the k-mer at a base is the lesser. Their last 32 bases nearly always decide.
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

/// How many k-mers in a row, up to 33, are the same from two bases on, whether or not their records go so far. On
/// opposite strands only the first is looked at.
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

/// The first 32 or 64 bases of each strand of a k-mer, which between them hold all of its bases. It can advance 32 times.
struct Halves<const W: usize> {
    /// With the bases that come next.
    forward: [u64; 3],
    /// After the bases that come next.
    reverse: [u64; 3],
}

impl<const W: usize> Halves<W> {
    #[inline(always)]
    fn at(RecordSlice { padded, k }: RecordSlice, first: usize) -> Self {
        let Kmer([a, b, c]) = bases_at(padded, first + k - if W > 2 { 64 } else { 32 }, 96);
        let [a, b, c] = [reverse_complement_word(a), reverse_complement_word(b), reverse_complement_word(c)];
        Self { forward: bases_at(padded, first, 96).0, reverse: if W > 2 { [c, b, a] } else { [b, a, 0] } }
    }

    /// The same for both strands.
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
