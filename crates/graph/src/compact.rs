//! Compacts the solid k-mers of one partition into pieces of unitigs.
//!
//! The k-mers come as [`Paths`].
//! Two ends of those are [`partners`] if a unitig passes from one to the other. A piece is found by walking from an
//! end without a partner to the next such end. Any k-mer that no such walk reaches lies on a cycle.
//!
//! A walk also stops at a *foreign* junction, which is one that another partition owns. The piece is then *open* at
//! that end. Its last k-mer is also the open end of exactly one piece in the other partition, and the two are glued
//! later. The count of that k-mer is added only to the piece of the partition that owns the k-mer.

use thresh_dna::{Instructions, Solid, Solids};

use crate::fragments::Fragments;
use crate::partners::{self, NONE, Partners};
use crate::paths::{Paths, Stretched};
use crate::piece::{self, Counts};
use crate::sequence::SequenceBuf;

/// One thread's working memory for compacting partitions. It keeps a few megabytes between partitions. An unusually
/// large partition takes 19 bytes for each k-mer, which are freed as soon as it is done.
pub struct Compactor<const W: usize> {
    k: usize,
    partners: Partners<W>,
    walked: Vec<bool>,
    bases: SequenceBuf,
}

impl<const W: usize> Compactor<W> {
    /// Makes a compactor for k-mers of length `k`. It allocates nothing until it is used.
    pub fn new(k: usize) -> Self {
        Self { k, partners: Partners::default(), walked: Vec::new(), bases: SequenceBuf::default() }
    }

    /// Appends the pieces of one partition, given every solid k-mer that touches one of its junctions.
    pub fn compact(&mut self, solids: &[Solid<W>], out: &mut Fragments) -> std::io::Result<()> {
        self.compact_paths(solids, out)
    }

    /// Does the same for those k-mers in either form.
    pub fn compact_any(&mut self, solids: Solids<W>, out: &mut Fragments) -> std::io::Result<()> {
        match solids {
            Solids::Kmers(kmers) => self.compact_paths(kmers, out),
            Solids::Stretches(stretches, bases) => self.compact_paths(Stretched(stretches, bases), out),
        }
    }

    fn compact_paths(&mut self, solids: impl Paths<W>, out: &mut Fragments) -> std::io::Result<()> {
        assert!(solids.len() < 1 << 29, "a partition is far smaller than 2^29 k-mers");
        let Self { k, ref mut partners, ref mut walked, ref mut bases } = *self;
        if solids.len() > partners::QUICK_PATHS_MAX {
            let partners = &mut Instructions::best().run(
                #[inline(always)]
                || partners::find_in_little_memory(solids, k),
            );
            let mut walker = Walker { k, partners, walked: &mut vec![false; solids.len()], bases };
            for end in 0..2 * solids.len() {
                if walker.partners[end] == NONE {
                    walker.write_path(solids, end, out);
                }
            }
            walker.write_cycles(solids, out);
        } else {
            Instructions::best().run(
                #[inline(always)]
                || partners.find_quickly(solids, k),
            );
            walked.clear();
            walked.resize(solids.len(), false);
            let mut walker = Walker { k, partners: &mut partners.partners, walked, bases };
            partners.starts.iter().for_each(|&start| walker.write_path(solids, start as usize, out));
            walker.write_cycles(solids, out);
        }
        out.store_if_large()
    }
}

/// Writes each piece of a partition once.
struct Walker<'a> {
    k: usize,
    /// The partner of each end. The ends of path `i` are numbered `2i` and `2i + 1`.
    partners: &'a mut [u32],
    /// For each path, whether it has been written as part of a piece.
    walked: &'a mut [bool],
    bases: &'a mut SequenceBuf,
}

impl Walker<'_> {
    /// Writes the piece that begins at the end `start`, unless it has already been written from its other end.
    #[inline]
    fn write_path<const W: usize>(&mut self, solids: impl Paths<W>, start: usize, out: &mut Fragments) {
        if self.walked[start / 2] {
            return;
        }
        let (stop, counts) = self.walk(solids, start);
        let open = [start, stop].map(|end| solids.is_foreign(end));
        let sequence = self.bases.sequence();
        if open == [false; 2] {
            piece::write_linear::<W>(&mut out.whole.recent, sequence, counts, self.k);
        } else {
            piece::write(&mut out.open.recent, open, counts, sequence.len(), sequence.words());
        }
    }

    /// Writes the k-mers that are left after all paths have been written. These form cycles.
    fn write_cycles<const W: usize>(&mut self, solids: impl Paths<W>, out: &mut Fragments) {
        for kmer in 0..solids.len() {
            if !self.walked[kmer] {
                self.write_cycle(solids, kmer, out);
            }
        }
    }

    #[cold]
    fn write_cycle<const W: usize>(&mut self, solids: impl Paths<W>, kmer: usize, out: &mut Fragments) {
        let before = self.partners[2 * kmer];
        self.partners[before as usize] = NONE;
        let (_, counts) = self.walk(solids, 2 * kmer);
        let sequence = self.bases.sequence();
        piece::write_cycle::<W>(&mut out.whole.recent, sequence, sequence.len() + 1 - self.k, counts, self.k);
    }

    /// Collects the bases from the end `start` to the next end without a partner. Returns that end, and the
    /// counts on the way.
    #[inline]
    fn walk<const W: usize>(&mut self, solids: impl Paths<W>, start: usize) -> (usize, Counts) {
        solids.spell(start, self.k, self.bases);
        let (mut entry, mut counts) = (start, Counts::default());
        loop {
            counts = counts + solids.counts(entry / 2);
            self.walked[entry / 2] = true;
            entry = match self.partners[entry ^ 1] {
                NONE => return (entry ^ 1, counts),
                partner => partner as usize,
            };
            solids.spell_on(entry, self.k, self.bases);
        }
    }
}
