//! Makes pairs of the two ends of single reads.

use thresh_dna::reverse_complement_word;

use crate::{Batch, BatchBuilder};

impl Batch {
    /// Makes a pair of each read whose length `is_wanted`: the two ends of the first of its longest runs of ACGT, as they would have been
    /// sequenced. `end_lengths` gives their lengths from that of the run, which they must not exceed.
    pub fn ends_as_pairs(&self, is_wanted: impl Fn(usize) -> bool, end_lengths: impl Fn(usize) -> [usize; 2]) -> Self {
        let (mut builder, mut turned) = (BatchBuilder::default(), Vec::new());
        for read in self.packed_reads().filter(|read| is_wanted(read.len())) {
            let run = read.longest_stretch();
            let (start, [first_len, len]) = (read.span().start as usize + run.start, end_lengths(run.len()));
            builder.push_packed(read.packed(), start..start + first_len);
            // The turned words begin with the bases that fill up the last word of the end.
            let words = (run.end - len..run.end).step_by(32).rev().map(|at| read.unmasked_word(at));
            turned.clear();
            turned.extend(words.flat_map(|word| reverse_complement_word(word).to_le_bytes()));
            builder.push_packed(&turned, 4 * turned.len() - len..4 * turned.len());
        }
        builder.finish_pairs(self.is_last())
    }
}
