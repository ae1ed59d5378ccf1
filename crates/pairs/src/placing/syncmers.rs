//! Finds the [indexed](is_indexed) k-mers of a sequence by a table, which has a bit for every possible middle of a k-mer.

use std::sync::LazyLock;

use thresh_graph::Sequence;
use thresh_rules::pairs::{MIDDLE_BASES, is_indexed, middle_start};

const MIDDLES: usize = 1 << (2 * MIDDLE_BASES);
/// The number of consecutive k-mers whose middles one word of bases holds.
pub(super) const KMERS_PER_WORD: usize = 33 - MIDDLE_BASES;

/// The table. It takes 2 KiB, and so stays in the cache.
#[derive(Clone, Copy)]
pub(crate) struct Syncmers(&'static [u32; MIDDLES / 32]);

impl Syncmers {
    pub fn get() -> Self {
        static TABLE: LazyLock<[u32; MIDDLES / 32]> = LazyLock::new(|| {
            std::array::from_fn(|word| (0..32).map(|bit| u32::from(is_indexed(32 * word as u32 + bit)) << bit).sum())
        });
        Self(&TABLE)
    }

    /// Sets bit `i` if k-mer `i` of `N` is indexed, given a word of bases that begins with the middle of the first.
    #[inline(always)]
    pub(super) fn among<const N: usize>(self, bases: u64) -> u32 {
        const { assert!(N <= KMERS_PER_WORD) };
        (0..N).fold(0, |found, kmer| {
            let middle = (bases >> (2 * kmer)) as usize % MIDDLES;
            found | (self.0[middle / 32] >> (middle % 32) & 1) << kmer
        })
    }

    /// Appends to `starts` where the indexed k-mers of a sequence start.
    pub fn find(self, sequence: Sequence, k: usize, starts: &mut Vec<usize>) {
        let kmers = (sequence.len() + 1).saturating_sub(k);
        for first in (0..kmers).step_by(KMERS_PER_WORD) {
            let bases = sequence.window((first + middle_start(k)) as isize);
            let mut found = self.among::<KMERS_PER_WORD>(bases) & ((1 << KMERS_PER_WORD.min(kmers - first)) - 1);
            while found != 0 {
                starts.push(first + found.trailing_zeros() as usize);
                found &= found - 1;
            }
        }
    }
}
