//! Samples short k-mers by a hash, so that two sequences which share some bases also share their samples.

use thresh_dna::mix;

/// The bases of an anchor.
pub const ANCHOR_BASES: usize = 31;
/// One 31-mer in so many is sampled.
pub const ANCHOR_SPACING: usize = 12;
/// A read is searched for repeats among about so many of its latest seeds.
const REMEMBERED_SEEDS: usize = 256;

/// A sampled k-mer, and its place in a sequence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seed {
    /// Its bases on the strand that makes the lesser number.
    pub key: u64,
    /// The position of its middle base.
    pub centre: u32,
    /// Whether the sequence has the other strand.
    pub is_reversed: bool,
}

/// The seeds of a contig that are anchors if no others equal them.
pub fn anchors(bases: &[u8]) -> Vec<Seed> {
    sampled::<ANCHOR_BASES>(bases, ANCHOR_SPACING)
}

/// The seeds of a read that are looked up. Most later copies of a seed are left out, or a satellite would send one node a great many.
pub fn of_read(bases: &[u8]) -> Vec<Seed> {
    let (mut seeds, mut latest) = (anchors(bases), [u64::MAX; REMEMBERED_SEEDS]);
    seeds
        .retain(|seed| std::mem::replace(&mut latest[mix(seed.key) as usize % REMEMBERED_SEEDS], seed.key) != seed.key);
    seeds
}

/// One in `spacing` of the k-mers of an odd length, in order.
pub(super) fn sampled<const LEN: usize>(bases: &[u8], spacing: usize) -> Vec<Seed> {
    const BLOCK: usize = 64;
    let (least_hash, mut seeds) = (u64::MAX - u64::MAX / spacing as u64, Vec::new());
    let (mut forward, mut backward, mut found) = (0_u64, 0_u64, [(0, 0, 0); BLOCK]);
    for (first, block) in (0..).step_by(BLOCK).zip(bases.chunks(BLOCK)) {
        let mut count = 0;
        for (last, &base) in (first..).zip(block) {
            forward = forward >> 2 | u64::from(base) << (2 * LEN - 2);
            backward = (backward << 2 | u64::from(base ^ 3)) & ((1 << (2 * LEN)) - 1);
            // Writing every k-mer costs less than a branch that cannot be foreseen.
            found[count % BLOCK] = (forward, backward, last);
            count += usize::from(forward.min(backward).wrapping_mul(0x9e37_79b9_7f4a_7c15) > least_hash);
        }
        seeds.extend(found[..count].iter().filter(|it| it.2 + 1 >= LEN).map(|&(forward, backward, last)| Seed {
            key: forward.min(backward),
            centre: (last - LEN / 2) as u32,
            is_reversed: backward < forward,
        }));
    }
    seeds
}
