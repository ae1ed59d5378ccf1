//! The text of `contigs.tsv`, and the rules by which it flags contigs.
//!
//! No database is asked, so a flag is only a guess from a contig's length, depth and GC content. Depths are compared
//! with that of one copy of the genome, and GC contents with that of the contigs that have about this depth.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::format::{Names, SequenceHeader, write_number};

/// The first line of `contigs.tsv`.
pub const TABLE_HEADER: &[u8] = b"name\tlength\tdepth\tgc_percent\tcircular\tflags\n";

/// The least depth, in percent of one copy's, and the least length of an organelle's contig that is no circle. The copies
/// of a repeat differ, so the more of them there are, the more seldom they give a long contig.
const ORGANELLE_DEPTHS_AND_LENGTHS: [(u64, u64); 2] = [(DEEP_PERCENT, 10_000), (400, 2000)];
/// A contig of this depth has more than one copy.
const DEEP_PERCENT: u64 = 175;
/// With HiFi reads, that can be a chromosome whose four haplotypes are equal. A linear contig then needs this depth to be an organelle's.
const DEEPER_THAN_TETRAPLOID_PERCENT: u64 = 500;
/// Nearly all organelles have less GC than this, in thousandths. Ribosomal DNA, which is as deep, often has more.
const MOST_ORGANELLE_GC: u64 = 560;
/// The depth of a shorter contig is too uncertain to call it a contaminant.
const SHORTEST_THIN_CONTAMINANT: u64 = 800;
/// The GC content of a shorter contig may be that of a single gene or transposon.
const SHORTEST_ODD_GC: u64 = 10_000;
/// A GC content is odd if it differs from the genome's by more than this, in thousandths.
const ODD_GC: u64 = 150;

/// How the mean count of the last round's k-mers converts to a depth in reads and in copies of the genome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepthScale {
    /// The mean count, in tenths, of the k-mers of single-copy sequence, or 0 if that is not known.
    pub copy_tenths: u64,
    /// The bases in the trimmed reads.
    pub read_bases: u64,
    /// The occurrences of solid k-mers in those reads. They are fewer than the bases, because of the ends of the reads
    /// and their errors, and the depth in reads exceeds the mean count by the same factor.
    pub solid_occurrences: u64,
    /// Whether several haplotypes, or copies of a repeat, can make one long contig, as they do with HiFi reads.
    pub are_repeats_long: bool,
}

/// All that the table says about a contig.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    /// Its position, length and counts.
    pub header: SequenceHeader,
    /// The number of its bases that are C or G.
    pub gc_bases: u64,
    /// Whether it is a whole circle. Its last bases may then repeat its first.
    pub is_circular: bool,
}

impl Row {
    fn gc_permille(&self) -> u64 {
        (1000 * self.gc_bases + self.header.len / 2) / self.header.len
    }
}

impl DepthScale {
    /// The depth of a contig in percent of one copy's, which is 100 if nothing is known.
    fn percent(&self, row: &Row) -> u64 {
        (100 * row.header.mean_count_tenths()).checked_div(self.copy_tenths).unwrap_or(100)
    }

    /// Adds a contig to a histogram of the genome's bases by GC content, unless its depth is not that of the genome.
    pub fn survey(&self, row: &Row, gc_contents: &mut Spectrum) {
        if (40..=160).contains(&self.percent(row)) {
            gc_contents.add(row.gc_permille(), row.header.len);
        }
    }

    /// The table of the contigs that have all been [surveyed](Self::survey) in this histogram.
    pub fn table(self, gc_contents: &Spectrum) -> Table {
        let (all, mut passed) = (gc_contents.rows().map(|(_, bases)| bases).sum::<u64>(), 0);
        let median = gc_contents.rows().find(|&(_, bases)| {
            passed += bases;
            2 * passed > all
        });
        Table { scale: self, genome_gc: median.map(|(permille, _)| permille) }
    }
}

/// The depth, in percent of one copy's, from which a contig is flagged as an organelle's, if any depth is enough.
pub fn least_organelle_depth(len: u64, gc_permille: u64, is_circular: bool) -> Option<u64> {
    let fitting = ORGANELLE_DEPTHS_AND_LENGTHS.into_iter().find(|least| is_circular || len >= least.1);
    fitting.filter(|_| gc_permille < MOST_ORGANELLE_GC).map(|(depth, _)| depth)
}

/// Writes the lines of `contigs.tsv`.
#[derive(Clone, Copy, Debug)]
pub struct Table {
    scale: DepthScale,
    /// The GC content of the genome's median base, in thousandths.
    genome_gc: Option<u64>,
}

impl Table {
    /// What a contig is likely to be, unless it looks like any other part of the genome.
    pub fn flag(&self, row: &Row) -> Option<&'static str> {
        let (len, depth, gc) = (row.header.len, self.scale.percent(row), row.gc_permille());
        let has_odd_gc = len >= SHORTEST_ODD_GC && self.genome_gc.is_some_and(|usual| gc.abs_diff(usual) > ODD_GC);
        let may_be_nuclear = self.scale.are_repeats_long && !row.is_circular && depth < DEEPER_THAN_TETRAPLOID_PERCENT;
        if !may_be_nuclear && least_organelle_depth(len, gc, row.is_circular).is_some_and(|least| depth >= least) {
            Some("organelle")
        } else if has_odd_gc || depth < 30 && len >= SHORTEST_THIN_CONTAMINANT {
            Some("contaminant")
        } else {
            (depth >= DEEP_PERCENT).then_some("repeat")
        }
    }

    /// Appends the line of one contig.
    pub fn write(&self, out: &mut Vec<u8>, names: &Names, row: &Row) {
        let SequenceHeader { name, len, total_count, k } = row.header;
        let per_kmer = u128::from(self.scale.solid_occurrences.max(1)) * u128::from(len + 1 - k as u64);
        let depth_tenths = (10 * u128::from(total_count) * u128::from(self.scale.read_bases) + per_kmer / 2) / per_kmer;
        names.write(out, b"", name);
        write_number(out, b"\t", len);
        for tenths in [depth_tenths as u64, row.gc_permille()] {
            write_number(out, b"\t", tenths / 10);
            write_number(out, b".", tenths % 10);
        }
        out.extend_from_slice(if row.is_circular { b"\tyes\t" } else { b"\tno\t" });
        out.extend_from_slice(self.flag(row).unwrap_or(".").as_bytes());
        out.push(b'\n');
    }
}
