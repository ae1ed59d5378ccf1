//! Looks up the counts around a junction in one partition's distinct super-k-mers, without a table of their k-mers.
//!
//! A junction is a (k-1)-mer, and a *seed* is a substring that is seven bases shorter. Every junction thus contains
//! eight seeds. The index holds every eighth seed of each record, so whichever junction of a record is sought, exactly
//! one of its seeds is in the index. An index by minimizer would be smaller, but all copies of a repeat share their
//! minimizers, while few share a seed. K-mers of three words or more can spare fifteen bases, which halves the index.
//!
//! A walk looks up one junction after another, and each has only one seed that the one before had not. So a
//! [`JunctionFinder`] remembers what the index has given for the others.
//!
//! In a satellite, however, thousands of records differ only by errors elsewhere and do share a seed. Such a seed is
//! *crowded*. Its records are scanned only once for all the lookups of a [`JunctionFinder`], and are reduced to a few
//! [`Variant`]s. The lookups therefore never cost more than counting the partition's k-mers would.

use std::io;
use std::ops::Range;

use thresh_dna::Kmer;
use thresh_rules::JunctionCounts;

use crate::hash_table::hash;
use crate::record::{HEADER_BASES, RecordSlice, bases_at, keep_bases, word_at};
use crate::weight::Weight;
use thresh_dna::{Instructions, prefetch};

/// The number of seeds in a junction, of which the index holds one.
const fn stride<const W: usize>() -> usize {
    if W > 2 { STRIDE_MAX } else { STRIDE_MAX / 2 }
}

const STRIDE_MAX: usize = 16;
/// No record has more indexed seeds than this.
const SEEDS_PER_RECORD: usize = 8;
/// A seed is crowded if its bucket of the index has at least this many entries.
const CROWD: usize = 64;

type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// A value together with the high half of its hash, which is the only part of the hash that a [`HashIndex`] uses.
pub struct IndexEntry(u64);

impl IndexEntry {
    pub fn new(hash: u64, value: u32) -> Self {
        Self(hash >> 32 << 32 | u64::from(value))
    }

    fn unpack(&self) -> (u64, u32) {
        (self.0, self.0 as u32)
    }
}

/// A read-only map from hashes to numbers. The numbers are grouped in buckets that lie end to end in one array.
pub struct HashIndex {
    starts: Vec<u32>,
    values: Vec<u32>,
    /// One byte of each value's hash, which rules out most wrong candidates without following them. The array has eight
    /// further bytes at its end, since it is read a word at a time.
    tags: Vec<u8>,
}

impl HashIndex {
    pub fn new(entries: &[IndexEntry]) -> Self {
        let starts = vec![0; entries.len() / 4 + 2];
        let mut buckets = Self { starts, values: vec![0; entries.len()], tags: vec![0; entries.len() + 8] };
        for (hash, _) in entries.iter().map(IndexEntry::unpack) {
            let bucket = buckets.bucket(hash);
            buckets.starts[bucket] += 1;
        }
        (1..buckets.starts.len()).for_each(|bucket| buckets.starts[bucket] += buckets.starts[bucket - 1]);
        for (hash, value) in entries.iter().map(IndexEntry::unpack) {
            let bucket = buckets.bucket(hash);
            buckets.starts[bucket] -= 1;
            let at = buckets.starts[bucket] as usize;
            (buckets.values[at], buckets.tags[at]) = (value, tag(hash));
        }
        buckets
    }

    pub fn bytes(&self) -> usize {
        4 * self.starts.len() + 5 * self.values.len()
    }

    /// Prefetches what [`HashIndex::candidates`] will read for these hashes, so that the cache misses overlap.
    #[inline(always)]
    fn prefetch(&self, hashes: &[u64]) {
        hashes.iter().for_each(|&hash| prefetch(&self.starts[self.bucket(hash)]));
        for &hash in hashes {
            prefetch(self.tags.as_ptr().wrapping_add(self.starts[self.bucket(hash)] as usize));
        }
    }

    /// Gives every value that was entered with this hash, and possibly a few others.
    #[inline(always)]
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = usize> {
        let bucket = self.bucket(hash);
        let (mut first, end) = (self.starts[bucket] as usize, self.starts[bucket + 1] as usize);
        let matches_from = move |first: usize| {
            let within = !u64::MAX.unbounded_shl(8 * (end - first).min(8) as u32);
            bytes_equal_to(tag(hash), word_at(&self.tags, first)) & within
        };
        let mut matches = matches_from(first);
        std::iter::from_fn(
            #[inline(always)]
            move || {
                while matches == 0 {
                    first = Some(first + 8).filter(|&next| next < end)?;
                    matches = matches_from(first);
                }
                let at = first + matches.trailing_zeros() as usize / 8;
                matches &= matches - 1;
                Some(self.values[at] as usize)
            },
        )
    }

    #[inline]
    fn bucket_len(&self, hash: u64) -> usize {
        let bucket = self.bucket(hash);
        (self.starts[bucket + 1] - self.starts[bucket]) as usize
    }

    #[inline]
    fn bucket(&self, hash: u64) -> usize {
        (((hash >> 32) * (self.starts.len() as u64 - 1)) >> 32) as usize
    }
}

fn tag(hash: u64) -> u8 {
    (hash >> 32) as u8
}

/// Sets the top bit of each byte of `word` that equals `byte`. Testing the bytes one by one would cause a mispredicted
/// branch at the end of every bucket.
#[inline(always)]
fn bytes_equal_to(byte: u8, word: u64) -> u64 {
    const LOW_BITS: u64 = u64::from_le_bytes([0x7f; 8]);
    let difference = word ^ u64::from_le_bytes([byte; 8]);
    !(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS)
}

#[inline(always)]
fn seed_hash<const W: usize>(packed: &[u8], first: usize, k: usize) -> u64 {
    hash(&bases_at::<W>(packed, first, k - stride::<W>()))
}

/// Indexes one seed in every [`stride`] of each record. The value of an entry is eight times the record's offset, plus the number
/// of the seed among the indexed ones of that record.
pub fn index<const W: usize>(records: RecordSlice) -> io::Result<HashIndex> {
    if records.len() > u32::MAX as usize / SEEDS_PER_RECORD {
        return Err(io::Error::other("a partition of the k-mer table is too large to be indexed; please report this"));
    }
    // This capacity is enough for nearly any partition. Growing the list would need half as much memory again.
    let mut entries = Vec::with_capacity(2 * records.len() / stride::<W>());
    Instructions::best().run(
        #[inline(always)]
        || {
            for (offset, entry) in records.entries() {
                for number in 0..=entry.header.kmers() / stride::<W>() {
                    let first = 4 * entry.start + HEADER_BASES + (number + 1) * stride::<W>() - 1;
                    entries.push(IndexEntry::new(
                        seed_hash::<W>(records.padded, first, records.k),
                        (offset * SEEDS_PER_RECORD + number) as u32,
                    ));
                }
            }
        },
    );
    Ok(HashIndex::new(&entries))
}

/// Looks up junctions in one partition.
pub struct JunctionFinder<'a, const W: usize> {
    records: RecordSlice<'a>,
    index: &'a HashIndex,
    /// The junction that was looked up last.
    last: Option<Kmer<W>>,
    /// For each of its strands, what the index has for its seeds, each with the offset of the seed in the junction.
    hits: [Vec<(Hit, usize)>; 2],
    crowds: Crowds<W>,
}

/// Where the junctions that contain a seed may be.
#[derive(Clone, Copy)]
enum Hit {
    /// In the record of this entry of the index.
    Filed(usize),
    /// Among the variants of the crowded seed with this hash.
    Crowded(u64),
}

impl<'a, const W: usize> JunctionFinder<'a, W> {
    pub fn new(records: RecordSlice<'a>, index: &'a HashIndex) -> Self {
        Self { records, index, last: None, hits: Default::default(), crowds: Crowds::default() }
    }

    /// The counts of the eight k-mers that touch a junction, on the strand given.
    pub fn around(&mut self, junction: Kmer<W>) -> JunctionCounts {
        Instructions::best().run(
            #[inline(always)]
            || self.around_both_strands(junction),
        )
    }

    #[inline(always)]
    fn around_both_strands(&mut self, junction: Kmer<W>) -> JunctionCounts {
        let (k, other) = (self.records.k, junction.reverse_complement(self.records.k - 1));
        let (seeds, is_next) = (stride::<W>(), self.last.is_some_and(|last| last.suffix() == junction.prefix(k - 2)));
        self.last = Some(junction);
        // One step on, the seeds have moved back on this strand and forward on the other.
        for (hits, step) in self.hits.iter_mut().zip([-1, 1]) {
            hits.retain_mut(|(_, skipped)| {
                *skipped = skipped.wrapping_add_signed(step);
                is_next && *skipped < seeds
            });
        }
        let new_seeds = if is_next { [seeds - 1..seeds, 0..1] } else { [0..seeds, 0..seeds] };
        self.find_hits(0, junction, new_seeds[0].clone());
        self.find_hits(1, other, new_seeds[1].clone());

        let mut around = JunctionCounts::default();
        self.add_strand(0, junction, &mut around);
        self.add_strand(1, other, &mut around);
        around
    }

    /// Looks up the seeds at some offsets of one strand.
    #[inline(always)]
    fn find_hits(&mut self, strand: usize, junction: Kmer<W>, offsets: Range<usize>) {
        let seeds = &mut [0; STRIDE_MAX][..offsets.len()];
        for (seed, skipped) in seeds.iter_mut().zip(offsets.clone()) {
            let next = |at: usize| junction.0.get(at + 1).map_or(0, |word| word << 1 << (63 - 2 * skipped));
            let mut words: [u64; W] = std::array::from_fn(|at| junction.0[at] >> (2 * skipped) | next(at));
            keep_bases(&mut words, self.records.k - stride::<W>());
            *seed = hash(&Kmer(words));
        }
        self.index.prefetch(seeds);
        for (&seed, skipped) in seeds.iter().zip(offsets) {
            if self.index.bucket_len(seed) >= CROWD {
                self.hits[strand].push((Hit::Crowded(seed), skipped));
                continue;
            }
            for filed in self.index.candidates(seed) {
                self.hits[strand].push((Hit::Filed(filed), skipped));
            }
        }
    }

    #[inline(always)]
    fn add_strand(&mut self, strand: usize, junction: Kmer<W>, around: &mut JunctionCounts) {
        // A k-mer that enters the junction on one strand leaves it on the other, with the complementary base.
        let turned = |kmer: usize| kmer ^ (7 * strand);
        for &(hit, skipped) in &self.hits[strand] {
            match hit {
                Hit::Filed(filed) => {
                    if let Some(seen) =
                        Occurrence::at(self.records, filed, skipped).filter(|seen| seen.junction == junction)
                    {
                        Occurrence { touching: seen.touching.map(|kmer| kmer.map(turned)), ..seen }.add_to(around);
                    }
                }
                Hit::Crowded(seed) => {
                    if let Some(found) = self.crowds.at(self.records, self.index, seed, skipped).get(&junction) {
                        around.counts = std::array::from_fn(|at| around.counts[at] + found.counts[turned(at)]);
                        around.carried = std::array::from_fn(|at| around.carried[at] | found.carried[turned(at)]);
                    }
                }
            }
        }
    }
}

/// What is known of the crowded seeds that have been met.
#[derive(Default)]
struct Crowds<const W: usize> {
    /// The variants of each, by the hash of the seed.
    variants: HashMap<u64, Vec<Variant>>,
    /// The junctions found at each, by the hash of the seed and its offset within the junction.
    junctions: HashMap<(u64, usize), HashMap<Kmer<W>, JunctionCounts>>,
}

impl<const W: usize> Crowds<W> {
    fn at(
        &mut self,
        records: RecordSlice,
        index: &HashIndex,
        seed: u64,
        skipped: usize,
    ) -> &HashMap<Kmer<W>, JunctionCounts> {
        let Self { variants, junctions } = self;
        junctions.entry((seed, skipped)).or_insert_with(|| {
            let mut crowd = HashMap::<_, JunctionCounts>::default();
            for &Variant { filed, weight } in
                &*variants.entry(seed).or_insert_with(|| Variant::all::<W>(records, index, seed))
            {
                if let Some(seen) = Occurrence::at(records, filed, skipped) {
                    Occurrence { weight, ..seen }.add_to(crowd.entry(seen.junction).or_default());
                }
            }
            crowd
        })
    }
}

/// A group of records that share a seed, and also agree in all the junctions that contain it and in the k-mers that
/// touch those.
struct Variant {
    /// The index value of the seed in one record of the group.
    filed: usize,
    /// The total weight of the records in the group.
    weight: Weight,
}

impl Variant {
    fn all<const W: usize>(records: RecordSlice, index: &HashIndex, seed: u64) -> Vec<Self> {
        let mut variants = HashMap::default();
        for filed in index.candidates(seed) {
            let first =
                Occurrence::<W>::at(records, filed, stride::<W>() - 1).expect("an indexed seed has a first junction");
            let (entry, at) = (records.entry(filed / SEEDS_PER_RECORD), filed % SEEDS_PER_RECORD * stride::<W>());
            let further = (entry.header.kmers() - at).min(stride::<W>());
            let after = bases_at::<1>(records.padded, 4 * entry.start + HEADER_BASES + at + records.k - 1, further);
            let key = (first.touching[0], first.junction, after, further, entry.weight == Weight::CARRIED);
            variants.entry(key).or_insert(Self { filed, weight: Weight::default() }).weight += entry.weight;
        }
        variants.into_values().collect()
    }
}

/// One occurrence of a junction in a record.
struct Occurrence<const W: usize> {
    junction: Kmer<W>,
    /// The k-mers of the record that enter and leave the junction, as indices into [`JunctionCounts`].
    touching: [Option<usize>; 2],
    weight: Weight,
}

impl<const W: usize> Occurrence<W> {
    /// The junction that starts `skipped` bases before an indexed seed, or `None` if the record ends before the
    /// junction does.
    #[inline(always)]
    fn at(records: RecordSlice, filed: usize, skipped: usize) -> Option<Self> {
        let base = |at: usize| usize::from(records.padded[at / 4] >> (at % 4 * 2) & 3);
        let (entry, at) = (
            records.entry(filed / SEEDS_PER_RECORD),
            filed % SEEDS_PER_RECORD * stride::<W>() + stride::<W>() - 1 - skipped,
        );
        let (first, kmers) = (4 * entry.start + HEADER_BASES + at, entry.header.kmers());
        (at <= kmers).then(
            #[inline(always)]
            || Self {
                junction: bases_at(records.padded, first, records.k - 1),
                touching: [(at > 0).then(|| base(first - 1)), (at < kmers).then(|| 4 + base(first + records.k - 1))],
                weight: entry.weight,
            },
        )
    }

    #[inline]
    fn add_to(&self, around: &mut JunctionCounts) {
        for kmer in self.touching.into_iter().flatten() {
            around.counts[kmer] += self.weight.count();
            around.carried[kmer] |= self.weight == Weight::CARRIED;
        }
    }
}
