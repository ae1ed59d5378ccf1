//! What compaction needs to know of a partition's solid k-mers, in either of the forms in which the table hands them over.

use thresh_dna::{Kmer, Solid, SolidStretch, reverse_complement_word};
use thresh_rules::trusted::balanced_count;

use crate::junction::JunctionSide;
use crate::piece::Counts;
use crate::sequence::SequenceBuf;

/// Paths of one or more k-mers, which can meet only at their ends. The ends of path `i` are numbered `2i` and `2i + 1`.
pub(crate) trait Paths<const W: usize>: Copy {
    fn len(self) -> usize;
    fn is_foreign(self, end: usize) -> bool;
    /// The junctions at both ends of a path.
    fn sides(self, path: usize, k: usize) -> [JunctionSide<W>; 2];
    fn counts(self, path: usize) -> Counts;
    /// Replaces `bases` by those of a path, as it is read from this end.
    fn spell(self, end: usize, k: usize, bases: &mut SequenceBuf);
    /// Appends those of them that follow the junction at this end.
    fn spell_on(self, end: usize, k: usize, bases: &mut SequenceBuf);
}

impl<const W: usize> Paths<W> for &[Solid<W>] {
    #[inline(always)]
    fn len(self) -> usize {
        <[_]>::len(self)
    }

    #[inline(always)]
    fn is_foreign(self, end: usize) -> bool {
        self[end / 2].foreign[end % 2]
    }

    #[inline(always)]
    fn sides(self, path: usize, k: usize) -> [JunctionSide<W>; 2] {
        let (kmer, reverse) = (self[path].kmer, self[path].kmer.reverse_complement(k));
        [JunctionSide::before(kmer, reverse, k), JunctionSide::before(reverse, kmer, k)]
    }

    #[inline(always)]
    fn counts(self, path: usize) -> Counts {
        let solid = &self[path];
        Counts {
            total: solid.count * u64::from(solid.owned),
            rarer: solid.rarer_strand() * u64::from(solid.owned),
            balanced: balanced_count(solid.count, solid.rarer_strand()),
            is_carried: solid.carried,
        }
    }

    #[inline(always)]
    fn spell(self, end: usize, k: usize, bases: &mut SequenceBuf) {
        let kmer = self[end / 2].kmer;
        bases.restart(kmer.replaced_if(end % 2 == 1, kmer.reverse_complement(k)), k);
    }

    #[inline(always)]
    fn spell_on(self, end: usize, k: usize, bases: &mut SequenceBuf) {
        let kmer = self[end / 2].kmer;
        let last = (kmer.0[W - 1] >> ((k - 1) % 32 * 2)) as u8;
        bases.push(std::hint::select_unpredictable(end % 2 == 1, kmer.base(0) ^ 3, last));
    }
}

/// Stretches, with their packed bases.
#[derive(Clone, Copy)]
pub(crate) struct Stretched<'a>(pub &'a [SolidStretch], pub &'a [u8]);

impl Stretched<'_> {
    /// The 32 bases from a position on.
    #[inline(always)]
    fn window(self, at: usize) -> u64 {
        (u128::from_le_bytes(*self.1[at / 4..].first_chunk().expect("the bases are padded")) >> (at % 4 * 2)) as u64
    }

    /// Appends the bases of a stretch as it is read from this end, but for the first `skipped`.
    #[inline(always)]
    fn append(self, end: usize, k: usize, skipped: usize, bases: &mut SequenceBuf) {
        let (first, len) = (self.0[end / 2].first_base as usize, usize::from(self.0[end / 2].kmers) + k - 1);
        for done in (skipped..len).step_by(32) {
            let count = (len - done).min(32);
            let word = match end % 2 {
                0 => self.window(first + done),
                _ => reverse_complement_word(self.window(first + len - done - count)) >> (64 - 2 * count),
            };
            bases.push_word(word, count);
        }
    }
}

impl<const W: usize> Paths<W> for Stretched<'_> {
    #[inline(always)]
    fn len(self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn is_foreign(self, end: usize) -> bool {
        self.0[end / 2].foreign[end % 2]
    }

    #[inline(always)]
    fn sides(self, path: usize, k: usize) -> [JunctionSide<W>; 2] {
        let (first, [mut front, mut back]) = (self.0[path].first_base as usize, [[0; W]; 2]);
        for word in 0..W {
            front[word] = self.window(first + 32 * word);
            back[word] = self.window(first + usize::from(self.0[path].kmers) - 1 + 32 * word);
        }
        let (first, last) = (Kmer(front).prefix(k), Kmer(back).prefix(k));
        [
            JunctionSide::before(first, first.reverse_complement(k), k),
            JunctionSide::before(last.reverse_complement(k), last, k),
        ]
    }

    #[inline(always)]
    fn counts(self, path: usize) -> Counts {
        let SolidStretch { total, rarer, balanced, carried, .. } = self.0[path];
        Counts { total, rarer, balanced, is_carried: carried }
    }

    #[inline(always)]
    fn spell(self, end: usize, k: usize, bases: &mut SequenceBuf) {
        bases.clear();
        self.append(end, k, 0, bases);
    }

    #[inline(always)]
    fn spell_on(self, end: usize, k: usize, bases: &mut SequenceBuf) {
        self.append(end, k, k - 1, bases);
    }
}
