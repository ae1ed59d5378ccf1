//! The options on which the result depends.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// Everything that the result depends on, besides the reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    /// The k of each round, in ascending order. If the list is empty, they are chosen from the reads.
    pub ks: Vec<usize>,
    /// The least count of a solid k-mer. `None` means that it is chosen from the spectrum.
    pub min_count: Option<u64>,
    /// Whether to write every maximal unitig, with no cleaning and no length filter.
    pub unitigs: bool,
    /// The least length of a contig that is written, unless `unitigs` is set.
    pub min_contig_len: usize,
    /// Whether to write `graph.gfa` as well.
    pub gfa: bool,
    /// Whether adapters, low-quality tails and poly-G tails are [trimmed](crate::trim) from the reads before all else.
    pub trim: bool,
    /// Whether all reads are taken as single reads, even those that came as pairs.
    pub single: bool,
    /// What is done with the alleles of a heterozygous sample. It needs pairs.
    pub haplotypes: Haplotypes,
    /// The bases in one haplotype of the genome, if the user knows them. This decides which peak is that of one copy.
    pub genome_size: Option<u64>,
    /// How many times the reads cover one copy of the genome, in tenths, if the user has stated that. It replaces the guess.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_depth_tenths: Option<u64>,
    /// What the names of the contigs begin with, unless `unitigs` is set.
    pub prefix: Cow<'static, str>,
}

impl Options {
    /// The options of a command that gives none.
    pub const DEFAULT: Self = Self {
        ks: Vec::new(),
        min_count: None,
        unitigs: false,
        min_contig_len: 200,
        gfa: false,
        trim: true,
        single: false,
        haplotypes: Haplotypes::Auto,
        genome_size: None,
        copy_depth_tenths: None,
        prefix: Cow::Borrowed("ctg"),
    };
}

/// What to do with the two alleles of a heterozygous site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Haplotypes {
    /// Collapse them wherever the graph shows the sample to be heterozygous.
    #[default]
    Auto,
    /// Write one of them, and carry the contig on through the site.
    Collapse,
    /// Write both, as if they were copies of a repeat.
    Keep,
}
