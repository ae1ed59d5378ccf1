//! Explains an assembly without a single contig. That is always a failure, since no user wants an empty file.

use crate::Options;

/// Short reads stay below this mean length, even with merged mates.
const LONG_READ: u64 = 600;

/// The figures that show at which step nothing was left.
#[derive(Clone, Copy, Debug)]
pub struct NoContigs {
    /// Reads in the input.
    pub reads: u64,
    /// Letters in those reads.
    pub bases: u64,
    /// The k of the first round.
    pub k: usize,
    /// K-mer occurrences at that k.
    pub kmers: u64,
    /// The least count of a solid k-mer in that round.
    pub min_count: u64,
    /// Distinct k-mers that reach it.
    pub solid: u64,
    /// The k of the last round.
    pub last_k: usize,
}

impl NoContigs {
    /// The likely reason, and what to do about it.
    pub fn explain(&self, options: &Options) -> String {
        let Self { reads, bases, k, kmers, min_count, solid, last_k } = *self;
        let reason = if reads == 0 {
            "the input holds no reads; check the files, and that any program that writes to a pipe has succeeded".into()
        } else if kmers == 0 {
            format!(
                "no read has {k} letters of ACGT in a row (the mean length is {}); give a smaller -k",
                bases / reads
            )
        } else if bases / reads >= LONG_READ {
            format!(
                "these are long reads, of {} bases on average, and they have too many errors or too little depth for exact \
                 k-mers; thresh is made for short reads, so try an assembler for long reads, such as Flye or hifiasm",
                bases / reads
            )
        } else if solid == 0 {
            format!("no {k}-mer occurs {min_count} times or more; give more reads, a lower --min-count or a smaller -k")
        } else if options.unitigs {
            format!("nothing is left at k = {last_k}; end the series of -k at a smaller value")
        } else {
            let length = options.min_contig_len;
            format!(
                "none that survives cleaning at k = {last_k} has {length} bases or more; the coverage may be too low, \
                 so give more reads, a smaller -k or a lower --min-contig-len"
            )
        };
        format!("the assembly has no contigs: {reason}")
    }
}
