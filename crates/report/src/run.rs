//! The content of an assembly's `run.json`.

use serde::{Deserialize, Serialize};
use thresh_rules::Options;
use thresh_rules::warning::Code;

use crate::{Chromosomes, Estimate, HifiUse, Job, Library, LongReadUse, MatePairs, Trimming};

/// The options and results of a finished assembly. The k-mer totals are those of the first round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// How the job ran.
    #[serde(flatten)]
    pub job: Job,
    /// The assembly options, as given.
    pub options: Options,
    /// What was trimmed from the reads, unless trimming was off.
    pub trimming: Option<Trimming>,
    /// K-mer occurrences.
    pub kmers_total: u64,
    /// Distinct k-mers.
    pub kmers_distinct: u64,
    /// Distinct k-mers that reach the threshold.
    pub kmers_solid: u64,
    /// The figures of each round. A round is the whole assembly at one k.
    pub rounds: Vec<Round>,
    /// The k of lookups, in a job that serves them. It is that of the first round, unless the pairs have proved unusable since.
    pub lookup_k: Option<usize>,
    /// The libraries of reads. Plain unitigs are made without measuring any.
    pub libraries: Vec<Library>,
    /// What the pairs have shown and done, if they were used.
    pub pairing: Option<Pairing>,
    /// The libraries of mate pairs that were used.
    pub mate_pairs: Vec<MatePairs>,
    /// The long reads, if there were any. The other totals of the reads leave them out.
    pub long_reads: Option<LongReadUse>,
    /// The long reads, if they were assembled alone. There are then no rounds, and no k-mers were counted.
    pub hifi: Option<HifiUse>,
    /// What the user should know about the input or the result. A healthy run has none.
    pub warnings: Vec<String>,
    /// The code of each of those.
    #[serde(default)]
    pub warning_codes: Vec<Code>,
    /// Contigs written.
    pub contigs: u64,
    /// Their total length.
    pub contig_bases: u64,
    /// Contigs of this length or more hold half of `contig_bases`.
    pub n50: u64,
    /// The length of the longest contig.
    pub longest_contig: u64,
    /// Sequences in `alternates.fa`, which only the other haplotype has.
    pub alternates: u64,
    /// Their total length.
    pub alternate_bases: u64,
    /// Sequences in `scaffolds.fa`, if pairs were used.
    pub scaffolds: Option<u64>,
    /// Their N50, with the gaps.
    pub scaffold_n50: Option<u64>,
    /// What Hi-C or a relative has done, if the job has either.
    pub chromosomes: Option<Chromosomes>,
    /// The genome's size and heterozygosity, the coverage and the error rate, if the coverage is high enough to tell.
    #[serde(flatten, serialize_with = "Estimate::serialize")]
    pub estimate: Option<Estimate>,
    /// The share of the genome's distinct 31-mers that are in the contigs, from a sample.
    pub kmer_completeness: Option<f64>,
    /// A checksum of `contigs.fa`, or of the concatenation of its parts: its CRC-32.
    pub contigs_crc32: u32,
    /// N0, N1, ... N100: contigs of this length or more hold that percentage of `contig_bases`.
    pub nx: Vec<u64>,
    /// L0, L1, ... L100: the fewest contigs that hold that percentage of `contig_bases`.
    pub lx: Vec<u64>,
    /// The most frequent k-mers with their counts, most frequent first.
    pub hottest: Vec<(String, u64)>,
}

/// The assembly at one k.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Round {
    /// The k-mer length.
    pub k: usize,
    /// The threshold that was given or chosen.
    pub min_count: u64,
    /// Distinct k-mers that reach it.
    pub kmers_solid: u64,
    /// K-mers below it that bridged a gap.
    pub kmers_rescued: u64,
    /// K-mers that were removed as errors or, in the last round, left out with contigs too short or doubtful to write.
    pub kmers_removed: u64,
    /// The number of exchanges between nodes that the longest joining of fragments needed.
    pub join_rounds: u32,
    /// The number of contigs that the round produced.
    pub contigs: u64,
}

/// The ordinary pairs of all libraries together, and what was done with them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pairing {
    /// The least insert with which mates were placed. The mates face each other.
    pub shortest_insert: u64,
    /// The median insert.
    pub median_insert: u64,
    /// The greatest insert with which mates were placed.
    pub longest_insert: u64,
    /// The inserts with which mates were placed. Each library whose inserts stand apart has a range of its own.
    pub insert_ranges: Vec<[u64; 2]>,
    /// The share of the measured reads that face their mate at a short distance, in percent.
    pub inward_percent: u64,
    /// Each size of insert, with the number of measured reads that have it. Inserts shorter than k are not seen.
    pub insert_sizes: Vec<(u64, u64)>,
    /// The mean count of the k-mers of single-copy sequence.
    pub single_copy_depth: f64,
    /// Unitigs made by one substitution that have about half of that depth, as alleles do.
    pub half_depth_substitutions: u64,
    /// Such unitigs that have about all of it, as the variants that tell subgenomes or repeats apart do.
    pub full_depth_substitutions: u64,
    /// Whether alleles were collapsed throughout, and not only in some stretches of an inbred sample.
    pub collapsed_alleles: bool,
    /// Bubbles of the graph whose two arms were merged as alleles.
    pub merged_bubbles: u64,
    /// Unitigs in which reads were anchored.
    pub anchors: u64,
    /// Anchors that turned out to be repeats.
    pub repeats: u64,
    /// Anchors that were left out of the contigs as the other allele.
    pub alleles: u64,
    /// Joins between anchors.
    pub joins: u64,
}
