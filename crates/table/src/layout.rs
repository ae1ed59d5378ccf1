//! The dimensions of the table, and the hash functions that assign each junction, or (k-1)-mer, to a partition.
//!
//! The *home* of a junction is the number of the partition that its minimizer hashes to. The high bits of a home are
//! the shard, and the low bits are the partition within that shard. A *slot* is a group of homes that share their high
//! bits. Hot minimizers are detected slot by slot, so that the sample stays small however many partitions there are.

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, all_ks, reverse_complement_word};

use thresh_dna::Instructions;

/// The number of k-mer occurrences in a partition whose hash table, at the usual coverage, stays in a core's own cache.
const PARTITION_KMERS: u64 = 200_000;
/// Partitions of this size are counted a little faster. They are used if that needs neither longer minimizers nor more
/// shards.
const SMALL_PARTITION_KMERS: u64 = PARTITION_KMERS / 4;
/// A small job on many nodes gets about this many slots for each node, so that a hot minimizer stands out from the
/// others in its slot.
const SLOTS_PER_NODE: u64 = 256;
const LEAST_PARTITION_KMERS: u64 = 4000;
/// The logarithm of the number of slots, unless there are fewer partitions than that or very many shards.
const SLOT_BITS: u32 = 14;
/// The preferred size of a shard's records. Shards are larger if a sender's cache could not hold a buffer for each.
const SHARD_BYTES: u64 = 8 << 20;
const CACHED_SHARD_BITS: u32 = 10;
const SHARDS_PER_NODE: u64 = 16;
/// More shards than this would balance the nodes better, but each costs every sender a buffer, which outweighs the
/// gain.
const BALANCING_SHARD_BITS_MAX: u32 = 12;
/// A route names a group of shards in two bytes.
const SHARD_BITS_MAX: u32 = 16;
/// With more shards than this, a sender's buffers would not stay in the cache, and each would get only a few records from
/// a batch. They are then sent in groups of [`GROUP_SHARDS`].
const UNGROUPED_SHARDS_MAX: usize = 4096;
const GROUP_SHARDS: usize = 64;
/// A record names its partition in one byte, and half of the numbers are kept for the junctions of split minimizers.
const PARTITION_BITS_MAX: u32 = 7;

/// M-mers are graded, as [`Layout::mmer_hash`] describes, only up to this k. Longer k-mers gain nothing from it, and
/// would lose because grading needs an even minimizer length.
const GRADED_K_MAX: usize = 31;
/// Above that k, two more bases of a minimizer cost under 2% more bytes. So there are this many common ones for each partition,
/// which makes the partitions even enough to stay in the cache.
const MINIMIZERS_PER_PARTITION: u64 = 8;

/// The number of m-mers that are hashed at a time. Their first bases fill 32 bits.
pub const LANES: usize = 16;

pub const MMER_HASH_SALT: u32 = 0x5bd1_e995;
pub const MMER_HASH_FACTOR: u32 = 0x2c1b_3c6d << 1;
/// The number of high bits of an m-mer's hash that hold its grade.
const GRADE_BITS: u32 = 6;
pub const HOME_FACTOR: u32 = 0x9e37_79b1;

/// The dimensions of the table, which follow from k, the size of the input and the number of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub k: usize,
    /// The length of a minimizer, from 8 to 16. It is even if m-mers are graded.
    pub m: usize,
    pub shard_bits: u32,
    pub partition_bits: u32,
    /// The number of low bits that are dropped from a home to give its slot.
    pub slot_shift: u32,
    /// The number of shards whose records travel together in a message.
    pub group_shards: usize,
}

impl Layout {
    pub fn new(k: usize, total_kmers: u64, nodes: usize) -> Self {
        assert!(all_ks().any(|it| it == k), "{k} is no valid k");
        let bits_for = |count: u64| count.next_power_of_two().ilog2();
        // K-mers of several words take more room in a hash table, so fewer of them fit in a partition.
        let load = total_kmers.saturating_mul(k.div_ceil(32) as u64);
        let telling_partitions = (SLOTS_PER_NODE * nodes as u64).min(load / LEAST_PARTITION_KMERS).min(1 << SLOT_BITS);
        let home_bits = bits_for((load / PARTITION_KMERS).max(telling_partitions));
        let shard_bits = bits_for(SHARDS_PER_NODE * nodes.max(1) as u64)
            .min(BALANCING_SHARD_BITS_MAX)
            .max(bits_for(wire_bytes(k, total_kmers) / SHARD_BYTES).min(CACHED_SHARD_BITS))
            .max(home_bits.saturating_sub(PARTITION_BITS_MAX + 1))
            .min(SHARD_BITS_MAX);
        let partition_bits = home_bits.saturating_sub(shard_bits).min(PARTITION_BITS_MAX);
        let home_bits = shard_bits + partition_bits;
        // Short minimizers make long super-k-mers, so m is the least length that gives enough different minimizers. Of
        // the 4^m / 2 canonical m-mers only about one in k - m is often chosen, and if those were much fewer than the
        // partitions, some partitions would outgrow the cache.
        let longest = (k - 3).min(16);
        let minimizers = if k <= GRADED_K_MAX { 1 << (home_bits - 1) } else { MINIMIZERS_PER_PARTITION << home_bits };
        let suffices = |&m: &usize| (1u64 << (2 * m - 1)) / (k - m) as u64 >= minimizers;
        let m = (8..longest).step_by(if k <= GRADED_K_MAX { 2 } else { 1 }).find(suffices).unwrap_or(longest);
        let slot_shift = home_bits.saturating_sub((shard_bits + 2).max(SLOT_BITS));
        let finer =
            bits_for(load / SMALL_PARTITION_KMERS).saturating_sub(home_bits).min(PARTITION_BITS_MAX - partition_bits);
        let group_shards = if 1 << shard_bits > UNGROUPED_SHARDS_MAX { GROUP_SHARDS } else { 1 };
        Self { k, m, shard_bits, partition_bits: partition_bits + finer, slot_shift: slot_shift + finer, group_shards }
    }

    pub fn shards(&self) -> usize {
        1 << self.shard_bits
    }

    pub fn home_bits(&self) -> u32 {
        self.shard_bits + self.partition_bits
    }

    /// The home that is given to positions at which no junction starts. It is one more than the greatest real home, so
    /// it has a slot to itself.
    pub fn nowhere(&self) -> u32 {
        1 << self.home_bits()
    }

    pub fn slots(&self) -> usize {
        self.slot_of(self.nowhere())
    }

    pub fn slot_of(&self, home: u32) -> usize {
        (home >> self.slot_shift) as usize
    }

    pub fn shard_of_slot(&self, slot: usize) -> usize {
        slot >> (self.partition_bits - self.slot_shift)
    }

    pub fn shard_of(&self, home: u32) -> u32 {
        home >> self.partition_bits
    }

    pub fn partition_of(&self, home: u32) -> u32 {
        home & ((1 << self.partition_bits) - 1)
    }

    /// The number of m-mers in a junction.
    pub fn window(&self) -> usize {
        self.k - self.m
    }

    pub fn mmer_mask(&self) -> u32 {
        u32::MAX >> (32 - 2 * self.m)
    }

    /// The home of a junction, on either strand.
    pub fn home<const W: usize>(&self, junction: Kmer<W>) -> u32 {
        self.home_of_hash(Instructions::best().run(
            #[inline(always)]
            || self.least_hash(junction),
        ))
    }

    /// The least hash among the m-mers of a junction. Bridging gaps in coverage calls this at every step.
    #[inline(always)]
    fn least_hash<const W: usize>(&self, junction: Kmer<W>) -> u32 {
        let mut least = [u32::MAX; LANES];
        for first in (0..self.window()).step_by(LANES) {
            let (hashes, left) = (self.mmer_hashes(&junction.0, first), (self.window() - first) as u32);
            for lane in 0..LANES {
                least[lane] = least[lane].min(if (lane as u32) < left { hashes[lane] } else { u32::MAX });
            }
        }
        least_of(least)
    }

    /// The hashes of the m-mers at [`LANES`] consecutive positions of some packed bases, with the bit that depends on
    /// the strand always set. `first` is a multiple of [`LANES`]. The compiler vectorises this.
    #[inline(always)]
    pub fn mmer_hashes(&self, words: &[u64], first: usize) -> [u32; LANES] {
        let half = |at: usize| words.get(at / 2).map_or(0, |word| (word >> (at % 2 * 32)) as u32);
        let (low, high) = (half(first / LANES), half(first / LANES + 1));
        let other = reverse_complement_word(u64::from(low) | u64::from(high) << 32);
        let (other_low, other_high) = (other as u32, (other >> 32) as u32);
        let mut hashes = [0; LANES];
        for (at, hash) in hashes.iter_mut().enumerate() {
            let forward = (low >> (2 * at) | high << 1 << (31 - 2 * at)) & self.mmer_mask();
            let reverse = (other_high << (2 * at) | other_low >> 1 >> (31 - 2 * at)) >> (32 - 2 * self.m);
            *hash = self.mmer_hash(forward, reverse) | 1;
        }
        hashes
    }

    /// The hash by which m-mers are ordered, given both strands of one. The m-mer with the least hash in a junction is
    /// its minimizer.
    ///
    /// The highest bits are the *grade*. It counts the G and T among the three bases before the middle of the m-mer on
    /// each strand, giving more weight to the nearer ones. M-mers of a low grade can hardly overlap, so minimizers are
    /// spaced more evenly than under a random order, and there are fewer super-k-mers. A multiplicative hash orders the
    /// m-mers of one grade. The lowest bit says which strand is the lesser, and is the only bit that depends on the
    /// strand given.
    #[inline(always)]
    pub fn mmer_hash(&self, forward: u32, reverse: u32) -> u32 {
        self.mmer_hash_with(self.graded_bits(), forward, reverse)
    }

    /// The same, for a caller that may know the [graded bits](Self::graded_bits) at compile time.
    #[inline(always)]
    pub fn mmer_hash_with(&self, graded_bits: u32, forward: u32, reverse: u32) -> u32 {
        let grade = ((forward & graded_bits) + (reverse & graded_bits)) << self.grade_shift();
        let hash = (forward.min(reverse) ^ MMER_HASH_SALT).wrapping_mul(MMER_HASH_FACTOR) >> self.hash_shift();
        (grade | hash | 1) - u32::from(forward <= reverse)
    }

    /// The mask of the bits that make up the grade: the high bits of the last three bases in the first half of an
    /// m-mer. It is zero if m-mers are not graded.
    #[inline(always)]
    pub fn graded_bits(&self) -> u32 {
        if self.k <= GRADED_K_MAX { 0b10_1010 << (self.m - 6) } else { 0 }
    }

    /// The number of high bits of an m-mer's hash that the multiplicative hash leaves free: those of the grade, or else
    /// one, so that no m-mer has the greatest hash.
    ///
    /// A minimizer is the least of its window, so its hash has some six bits fewer than an m-mer's. Without a grade to
    /// take those, all others are needed to tell the millions of partitions of a large job apart.
    #[inline(always)]
    pub fn hash_shift(&self) -> u32 {
        if self.k <= GRADED_K_MAX { GRADE_BITS } else { 1 }
    }

    /// The shift that moves the sum of both strands' graded bits to the top of a word.
    #[inline(always)]
    pub fn grade_shift(&self) -> u32 {
        31 - self.m as u32
    }

    /// The home of a minimizer. Its hash is the least of a window and hence a small number, so it is hashed again.
    #[inline(always)]
    pub fn home_of_hash(&self, hash: u32) -> u32 {
        (hash | 1).wrapping_mul(HOME_FACTOR) >> (32 - self.home_bits())
    }
}

/// The least of some numbers. It is a plain loop that is sure to be inlined, so that it is compiled with the vector
/// instructions of its caller.
#[inline(always)]
pub fn least_of(lanes: [u32; LANES]) -> u32 {
    let mut least = u32::MAX;
    for lane in lanes {
        least = least.min(lane);
    }
    least
}

/// An estimate of the size of all records. It only sizes shards and buffers, so no count depends on it.
///
/// It takes reads to have the usual length. At k = 31, reads of 100 to 300 bases would change it by less than a
/// twentieth. At k = 127 it is twice too high for reads of 250 bases, and it is too low for reads hardly longer than k.
pub fn wire_bytes(k: usize, total_kmers: u64) -> u64 {
    const USUAL_READ_BASES: f64 = 150.0;
    const USUAL_MINIMIZER_BASES: f64 = 11.0;
    /// The room that a record's header and padding take, in bases, beyond the k - 1 that it shares with the next.
    const RECORD_OVERHEAD_BASES: f64 = 12.0;
    const BASES_PER_BYTE: f64 = 4.0;
    let k = k as f64;
    let read_kmers = USUAL_READ_BASES - k + 1.0;
    // A minimizer lasts for about half of its window.
    let run_junctions = (k - USUAL_MINIMIZER_BASES + 1.0) / 2.0;
    let records_per_read = 1.0 + read_kmers / run_junctions;
    let bases_per_read = records_per_read * (k - 1.0 + RECORD_OVERHEAD_BASES) + read_kmers;
    (total_kmers as f64 / read_kmers * bases_per_read / BASES_PER_BYTE) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes and clients of different builds must agree on where a junction lives.
    #[test]
    fn the_layout_and_the_home_are_pinned() {
        let layout = Layout::new(31, 500_000_000_000, 400);
        assert_eq!(layout, Layout { k: 31, m: 14, shard_bits: 14, partition_bits: 7, slot_shift: 5, group_shards: 64 });
        assert_eq!(layout.home(Kmer::<1>::from_letters(b"AGATCGGAAGAGCACACGTCTGAACTCCAG").unwrap()), 1_041_410);
    }

    /// Of n random junctions, about n^2 / 2p pairs share a partition if p partitions are equally likely. With a hash of 25
    /// bits, five times as many did at k = 83.
    #[test]
    fn the_junctions_of_a_sixteen_gigabase_genome_use_all_partitions() {
        const JUNCTIONS: usize = 100_000;
        let mut rng = fastrand::Rng::with_seed(1);
        for k in [31, 63, 83, 101, 127] {
            let layout = Layout::new(k, 640_000_000_000 / 150 * (151 - k as u64), 240);
            let mut homes: Vec<u32> = thresh_dna::with_width!(k, W => (0..JUNCTIONS)
                .map(|_| layout.home(Kmer([0; W].map(|_| rng.u64(..))).prefix(k - 1)))
                .collect());
            homes.sort_unstable();
            let pairs: usize = homes.chunk_by(|a, b| a == b).map(|same| same.len() * (same.len() - 1) / 2).sum();
            let crowding = pairs as f64 * 2.0 * f64::from(layout.nowhere()) / (JUNCTIONS * JUNCTIONS) as f64;
            assert!(crowding < 2.0, "a junction's partition has {crowding:.1} times the mean at {layout:?}");
        }
    }

    /// The scan uses the greatest hash to mark the end of a read, so no real m-mer may have it.
    #[test]
    fn no_mmer_has_the_greatest_hash() {
        for (k, scale) in all_ks().flat_map(|k| (10..44).map(move |scale| (k, scale))) {
            let layout = Layout::new(k, 1 << scale, 8);
            let top_grade = layout.mmer_hash(u32::MAX, u32::MAX) | u32::MAX >> layout.hash_shift();
            assert!(top_grade < u32::MAX, "{layout:?}");
        }
    }
}
