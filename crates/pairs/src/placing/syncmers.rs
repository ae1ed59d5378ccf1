//! Finds [indexed](is_indexed) k-mers by a table, which has a bit for every possible middle of a k-mer.

use std::sync::LazyLock;

use thresh_dna::Instructions;
use thresh_rules::pairs::{MIDDLE_BASES, is_indexed};

/// The number of consecutive k-mers that are tested together.
pub(super) const GROUP_KMERS: usize = 8;
/// The table is for two consecutive middles at a time, which halves the lookups.
const TWO_MIDDLES: usize = 1 << (2 * (MIDDLE_BASES + 1));
const _: () = assert!(GROUP_KMERS + MIDDLE_BASES - 1 <= 16);

/// Two bits for each two middles. It takes 16 KiB, and so stays in the cache.
static TABLE: LazyLock<[u32; TWO_MIDDLES / 16]> = LazyLock::new(|| {
    let single = Vec::from_iter((0..TWO_MIDDLES / 4).map(|middle| u32::from(is_indexed(middle as u32))));
    let both = |bases: usize| single[bases % single.len()] | single[bases >> 2] << 1;
    std::array::from_fn(|word| (0..16).map(|at| both(16 * word + at) << (2 * at)).sum())
});

/// Takes groups of k-mers, each given as the bases from the middle of its first k-mer on. Replaces each with a bit for each
/// of its k-mers, which is set if that one is indexed.
pub(super) fn mark_indexed(groups: &mut [u32]) {
    mark_with(Instructions::best(), groups);
}

fn mark_with(instructions: Instructions, groups: &mut [u32]) {
    let table = &*TABLE;
    instructions.run(
        #[inline(always)]
        || {
            for group in groups {
                let mut marks = 0;
                for kmer in (0..GROUP_KMERS as u32 / 2).map(|pair| 2 * pair) {
                    let bases = (*group >> (2 * kmer)) % TWO_MIDDLES as u32;
                    marks |= (table[(bases / 16) as usize] >> (bases % 16 * 2) & 3) << kmer;
                }
                *group = marks;
            }
        },
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_marks_are_those_of_the_rules() {
        let mut rng = fastrand::Rng::with_seed(1);
        for instructions in Instructions::available() {
            let groups = Vec::from_iter((0..100_003).map(|_| rng.u32(..)));
            let plain = |group: u32, kmer| is_indexed((group >> (2 * kmer)) % (1 << (2 * MIDDLE_BASES)));
            let plain = |&group: &u32| (0..GROUP_KMERS).map(|at| u32::from(plain(group, at)) << at).sum::<u32>();
            let mut marks = groups.clone();
            mark_with(instructions, &mut marks);
            assert!(groups.iter().map(plain).eq(marks));
        }
    }
}
