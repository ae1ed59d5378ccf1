//! Finds the reads that have super-k-mers for some shards, so that those of a lost node can be cut again from these alone.
//!
//! The shards are put in 32 *classes*, with all shards of one owner in the same. While a batch is cut, the class of each
//! super-k-mer is noted, and so is each gap between reads. A read has only a few super-k-mers if k is large, so it touches
//! few classes. One that has a split minimizer may touch any shard, and is always cut again.

use std::ops::Range;

use thresh_dna::Stretches;

use super::routes::{CLASS_SHIFT, GAP, Routes, SPLIT};
use crate::scan::pieces;

/// One thread's room for the sequences that it cuts again.
#[derive(Default)]
pub struct Sieve {
    are_wanted: Vec<bool>,
    packed: Vec<u8>,
    spans: Vec<Range<u32>>,
}

impl Sieve {
    /// Gives all sequences of a batch that have anything for these routes, and some others. The [notes](super::Cutter::notes)
    /// were made when it was cut with routes of the same classes.
    ///
    /// The sequences are copied side by side, since a scan takes long runs of bases at a time.
    pub fn sift(&mut self, batch: Stretches, k: usize, notes: &[u8], routes: &Routes) -> Stretches<'_> {
        self.packed.clear();
        self.spans.clear();
        self.judge(notes, routes);
        let mut are_wanted = self.are_wanted.iter();
        for span in batch.spans {
            for piece in pieces(span, k) {
                if *are_wanted.next().expect("each sequence has its notes") {
                    let start = 4 * self.packed.len() + piece.start % 4;
                    self.packed.extend_from_slice(&batch.packed[piece.start / 4..piece.end.div_ceil(4)]);
                    self.spans.push(start as u32..(start + piece.len()) as u32);
                }
            }
        }
        assert_eq!(are_wanted.len(), 0, "the notes are those of this batch");
        self.packed.extend_from_slice(&[0; Stretches::PADDING]);
        Stretches { packed: &self.packed, spans: &self.spans }
    }

    /// Works out whether each sequence is wanted. The loop has no branches, since their lengths cannot be predicted.
    fn judge(&mut self, notes: &[u8], routes: &Routes) {
        let is_wanted = |note: u8| note & SPLIT != 0 || routes.classes >> (note >> CLASS_SHIFT) & 1 == 1;
        let by_note: [bool; 256] = std::array::from_fn(|note| is_wanted(note as u8));
        self.are_wanted.resize(notes.len(), false);
        let (are_wanted, mut sequences, mut is_wanted, mut is_within) = (&mut self.are_wanted[..], 0, false, false);
        for &note in notes {
            are_wanted[sequences] = is_wanted;
            sequences += usize::from(is_within & (note == GAP));
            is_within = note != GAP;
            is_wanted = is_within & (is_wanted | by_note[usize::from(note)]);
        }
        self.are_wanted.truncate(sequences);
    }
}
