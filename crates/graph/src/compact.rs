//! Compaction inside one partition: from its solid k-mers to the pieces of unitigs that its junctions hold together.
//!
//! Once the [`partners`] are known, a piece is a walk from an end without a partner to the next such end, and any k-mer that no
//! walk reaches lies on a cycle.
//!
//! A piece is open where it stops at a foreign junction. The k-mer there is an open end of exactly one other piece,
//! in the junction's partition. Its count goes only into the piece of the partition that owns it.

use thresh_dna::Solid;

use crate::fragments::Fragments;
use crate::partners::{self, NONE, Partners};
use crate::piece;
use crate::sequence::Packer;

/// One thread's working memory for compacting partitions. It keeps a few megabytes, and a large partition takes 19 bytes
/// a k-mer while it is compacted.
pub struct Compactor<const W: usize> {
    k: usize,
    usual: Partners<W>,
    packer: Packer,
}

impl<const W: usize> Compactor<W> {
    /// Allocates nothing until it is used.
    pub fn new(k: usize) -> Self {
        Self { k, usual: Partners::default(), packer: Packer::default() }
    }

    /// Appends the pieces of one partition, given every solid k-mer that touches one of its junctions.
    pub fn compact(&mut self, solids: &[Solid<W>], out: &mut Fragments) {
        assert!(solids.len() < 1 << 29, "a partition is far smaller than 2^29 k-mers");
        let Self { k, ref mut usual, ref mut packer } = *self;
        if partners::is_large(solids) {
            let partners = &mut partners::find_frugally(solids, k);
            let mut walker = Walker { k, partners, walked: &mut vec![false; solids.len()], packer };
            for end in 0..2 * solids.len() {
                if walker.partners[end] == NONE {
                    walker.write_path(solids, end, out);
                }
            }
            walker.write_cycles(solids, out);
        } else {
            usual.find_quickly(solids, k);
            let mut walker =
                Walker { k, partners: &mut usual.partners, walked: &mut vec![false; solids.len()], packer };
            usual.starts.iter().for_each(|&start| walker.write_path(solids, start as usize, out));
            walker.write_cycles(solids, out);
        }
    }
}

/// Writes each piece of a partition once.
struct Walker<'a> {
    k: usize,
    /// By end.
    partners: &'a mut [u32],
    /// By k-mer.
    walked: &'a mut [bool],
    packer: &'a mut Packer,
}

impl Walker<'_> {
    #[inline]
    fn write_path<const W: usize>(&mut self, solids: &[Solid<W>], start: usize, out: &mut Fragments) {
        if self.walked[start / 2] {
            return;
        }
        let (stop, total_count) = self.walk(solids, start);
        let open = [start, stop].map(|end| solids[end / 2].foreign[end % 2]);
        let sequence = self.packer.sequence();
        if open == [false; 2] {
            piece::write_linear::<W>(&mut out.whole, sequence, total_count, self.k);
        } else {
            piece::write(&mut out.open, open, total_count, sequence.len(), sequence.words());
        }
    }

    /// Comes after all paths.
    fn write_cycles<const W: usize>(&mut self, solids: &[Solid<W>], out: &mut Fragments) {
        for kmer in 0..solids.len() {
            if !self.walked[kmer] {
                self.write_cycle(solids, kmer, out);
            }
        }
    }

    #[cold]
    fn write_cycle<const W: usize>(&mut self, solids: &[Solid<W>], kmer: usize, out: &mut Fragments) {
        let before = self.partners[2 * kmer];
        self.partners[before as usize] = NONE;
        let (_, total_count) = self.walk(solids, 2 * kmer);
        let sequence = self.packer.sequence();
        piece::write_cycle::<W>(&mut out.whole, sequence, sequence.len() + 1 - self.k, total_count, self.k);
    }

    /// Packs the bases from the end `start` to the next end without a partner. Gives that end, and the total count.
    #[inline]
    fn walk<const W: usize>(&mut self, solids: &[Solid<W>], start: usize) -> (usize, u64) {
        let first = solids[start / 2].kmer;
        let first = first.replaced_if(start % 2 == 1, first.reverse_complement(self.k));
        self.packer.restart(first, self.k);
        let (mut entry, mut total_count) = (start, 0);
        loop {
            let solid = &solids[entry / 2];
            total_count += solid.count * u64::from(solid.owned);
            self.walked[entry / 2] = true;
            entry = match self.partners[entry ^ 1] {
                NONE => return (entry ^ 1, total_count),
                partner => partner as usize,
            };
            let kmer = solids[entry / 2].kmer;
            let last = (kmer.0[W - 1] >> ((self.k - 1) % 32 * 2)) as u8;
            self.packer.push(std::hint::select_unpredictable(entry % 2 == 1, kmer.base(0) ^ 3, last));
        }
    }
}
