//! What `thresh evaluate` computes. QV and completeness are defined as in Merqury (Rhie et al. 2020).
//!
//! The k-mers of one or two assemblies are compared with those of the reads as they were given, without trimming. A k-mer
//! of an assembly is k consecutive letters of ACGT in one sequence, in either case and on either strand.
//!
//! - Its *count* is the number of times that it occurs in the reads. It is *unsupported* if that is zero.
//! - Its *copies* are the number of times that it occurs in an assembly.
//! - Its *depth* is its count divided by its copies in all assemblies together. That is the same for a repeat as for unique
//!   sequence if the assembly has the right number of copies, less if it has too many, and more if it has too few.
//!
//! | File | One line for each |
//! |---|---|
//! | `sequences.tsv` | Sequence, in the order of the assemblies and of their files: see [`SequenceRow`] |
//! | `errors.bed` | Stretch that unsupported k-mers cover, in the same order. Those that overlap or touch make one stretch |
//! | `copies.tsv` | Combination of a count and of copies: see [`CopySpectrum`] |
//! | `spectrum.tsv` | Count in the reads, as for an assembly |

mod errors;
mod genome;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::Write;
use std::iter::successors;
use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};
use thresh_dna::{STRANDED_COUNTS, Spectrum};

pub use self::errors::{Verdict, Verdicts, is_of_dimers, least_telling_count};
pub use self::genome::{Genome, LEAST_BELIEVED_DIVERGENCE, ORGANELLE_DEPTH};
use crate::peak::{Window, first_valley};
use crate::trusted::LEAST_TRUSTED_COUNT;
use crate::{LEAST_MIN_COUNT, Options};

/// One job compares at most this many assemblies with the reads.
pub const MOST_ASSEMBLIES: usize = 2;
/// In a [`CopySpectrum`], this number of copies stands for all greater ones too.
pub const MANY_COPIES: u8 = 5;
/// The QV of a sequence without an unsupported k-mer, which by the formula would be infinite.
pub const BEST_QV: f64 = 99.0;
/// Depths are added up as whole numbers of this fraction, so that the order of adding makes no difference.
pub const DEPTH_UNITS: u64 = 256;
/// The first line of `sequences.tsv`.
pub const SEQUENCES_HEADER: &[u8] = b"name\tassembly\tlength\tkmers\tunsupported_kmers\tqv\tdepth\n";

/// Reads seldom cover a genome more often than this.
const GREATEST_USUAL_COVERAGE: u64 = 100;
/// A random k-mer should be in the genome by chance once in so many times. It is Merqury's default.
const KMERS_PER_COLLISION: u64 = 1000;
/// Fewer than one in so many of the solid k-mers make no difference to the completeness that is worth telling.
const MOST_SOLID_PER_TELLING_KMER: u64 = 33;
/// The length of each list in a [`Totals`].
const LISTED_SEQUENCES: usize = 10;

/// The least odd k for which a wrong k-mer is seldom in the genome by chance. The genome is taken to be as large as the
/// largest assembly, or larger if the reads are too many for that, since an assembly may be of one chromosome.
pub fn choose_k(assembly_bases: u64, read_bases: u64) -> usize {
    let genome = u128::from(assembly_bases.max(read_bases / GREATEST_USUAL_COVERAGE));
    let suffices = |k: &usize| 1 << (2 * k) >= genome * u128::from(KMERS_PER_COLLISION - 1);
    (15..).step_by(2).find(suffices).expect("the series has no end")
}

/// The least count of the k-mers that completeness is about. They lie beyond the lowest point between the errors and a genome
/// of this depth. That is the first valley, unless a contaminant or the errors of a deep molecule make peaks of their own.
pub fn choose_min_count(reads: &Spectrum, errors: &Spectrum, depth: f64) -> u64 {
    // The genome's alleles have half of its depth.
    let last = (0.4 * depth) as u64;
    let valley = first_valley(reads).unwrap_or(u64::MAX).min((0.6 * depth) as u64);
    // The spectrum may be just as low before a peak of errors as after it.
    let usual_error = errors.rows().max_by_key(|row| row.1).map(|row| row.0).filter(|&count| 2 * count <= last);
    let first = valley.max(usual_error.unwrap_or(0));
    let counts = successors(Some(first), |count| Some(count + 1 + count / 16).filter(|&next| next <= last));
    let height = |&count: &u64| Window::of(reads, count..count + count / 2 + 1).kmers / (count / 2 + 1);
    1 + counts.min_by_key(height).expect("there is a first count")
}

/// The depth of a k-mer in [`DEPTH_UNITS`], rounded down.
pub fn depth_of(count: u64, copies: u64) -> u64 {
    count * DEPTH_UNITS / copies
}

/// What the reads say of the k-mers at some positions. A k-mer counts at each position that has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Support {
    /// The positions that have a k-mer.
    pub kmers: u64,
    /// Those whose k-mer is in no read.
    pub unsupported_kmers: u64,
    /// The sum of [`depth_of`] over all positions.
    pub total_depth: u64,
}

impl Support {
    /// The consensus quality on the Phred scale, if there is any k-mer. A k-mer is right only if all of its bases are.
    pub fn qv(&self, k: usize) -> Option<f64> {
        let unsupported = self.unsupported_kmers as f64 / self.kmers as f64;
        let error_rate = -((-unsupported).ln_1p() / k as f64).exp_m1();
        (self.kmers > 0).then(|| (-10.0 * error_rate.log10()).abs().min(BEST_QV))
    }

    /// The mean depth, if there is any k-mer.
    pub fn depth(&self) -> Option<f64> {
        (self.kmers > 0).then(|| self.total_depth as f64 / DEPTH_UNITS as f64 / self.kmers as f64)
    }
}

impl AddAssign for Support {
    fn add_assign(&mut self, other: Self) {
        self.kmers += other.kmers;
        self.unsupported_kmers += other.unsupported_kmers;
        self.total_depth += other.total_depth;
    }
}

/// One line of `sequences.tsv`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceRow {
    /// The first word of the sequence's header.
    pub name: String,
    /// Which assembly it is in, from 0. The files number them from 1.
    pub assembly: usize,
    /// Its letters, N included.
    pub length: u64,
    /// What the reads say of it.
    pub support: Support,
}

impl SequenceRow {
    /// Appends the line. A sequence without a k-mer has `NA` for its QV and its depth.
    pub fn write(&self, k: usize, out: &mut Vec<u8>) {
        let Self { name, assembly, length, support: support @ Support { kmers, unsupported_kmers, .. } } = self;
        let [qv, depth] = [support.qv(k), support.depth()].map(|it| it.map_or("NA".into(), |it| format!("{it:.2}")));
        writeln!(out, "{name}\t{}\t{length}\t{kmers}\t{unsupported_kmers}\t{qv}\t{depth}", assembly + 1)
            .expect("a list can grow");
    }
}

/// Appends a line of `errors.bed`. Its fourth column is the number of the assembly, since two may use the same names.
pub fn write_stretch(name: &str, assembly: usize, stretch: &Range<u64>, out: &mut Vec<u8>) {
    writeln!(out, "{name}\t{}\t{}\t{}", stretch.start, stretch.end, assembly + 1).expect("a list can grow");
}

/// The totals of some sequences of one assembly. They can be merged in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The lines of `sequences.tsv`.
    pub sequences: u64,
    /// Their letters, N included.
    pub bases: u64,
    /// What the reads say of them.
    pub support: Support,
    /// The lines of `errors.bed`.
    pub stretches: u64,
    /// The longest few sequences, longest first.
    pub longest: Vec<SequenceRow>,
    /// The few that have the most unsupported k-mers, most first. None without any is listed.
    pub least_supported: Vec<SequenceRow>,
}

impl Totals {
    /// Adds a sequence, but not its stretches.
    pub fn add(&mut self, row: &SequenceRow) {
        self.sequences += 1;
        self.bases += row.length;
        self.support += row.support;
        self.list(row);
    }

    /// Adds the totals of other sequences.
    pub fn merge(&mut self, other: &Self) {
        self.sequences += other.sequences;
        self.bases += other.bases;
        self.support += other.support;
        self.stretches += other.stretches;
        other.longest.iter().chain(&other.least_supported).for_each(|row| self.list(row));
    }

    fn list(&mut self, row: &SequenceRow) {
        let offer = |list: &mut Vec<SequenceRow>, size: fn(&SequenceRow) -> u64| {
            let place = list.binary_search_by_key(&(Reverse(size(row)), &row.name), |it| (Reverse(size(it)), &it.name));
            if let Some(place) = place.err().filter(|&place| place < LISTED_SEQUENCES && size(row) > 0) {
                list.insert(place, row.clone());
                list.truncate(LISTED_SEQUENCES);
            }
        };
        offer(&mut self.longest, |row| row.length);
        offer(&mut self.least_supported, |row| row.support.unsupported_kmers);
    }
}

/// A k-mer's copies in each assembly, up to [`MANY_COPIES`]. An assembly that was not given has none.
pub type Copies = [u8; MOST_ASSEMBLIES];

/// The number of distinct k-mers that have each count in the reads together with each number of copies in the assemblies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopySpectrum(BTreeMap<(u64, Copies), u64>);

impl CopySpectrum {
    /// Records so many more distinct k-mers.
    pub fn add(&mut self, count: u64, copies: Copies, kmers: u64) {
        if kmers > 0 {
            *self.0.entry((count, copies)).or_default() += kmers;
        }
    }

    /// Each count and copies that occur together, in ascending order, with their number of distinct k-mers.
    pub fn rows(&self) -> impl Iterator<Item = (u64, Copies, u64)> {
        self.0.iter().map(|(&(count, copies), &kmers)| (count, copies, kmers))
    }

    /// What is left without some k-mers that no assembly has, and without all such that are too rare to be trusted.
    fn without(&self, errors: &Spectrum) -> Self {
        let mut rest = Self::default();
        for (count, copies, kmers) in self.rows() {
            let wrong = if count < LEAST_TRUSTED_COUNT { kmers } else { errors.at(count) };
            rest.add(count, copies, if copies == [0; _] { kmers - wrong } else { kmers });
        }
        rest
    }

    /// The spectrum in the reads of the k-mers whose copies are wanted.
    pub fn spectrum(&self, is_wanted: impl Fn(Copies) -> bool) -> Spectrum {
        let mut spectrum = Spectrum::default();
        self.rows().filter(|row| is_wanted(row.1)).for_each(|(count, _, kmers)| spectrum.add(count, kmers));
        spectrum
    }

    /// The text of `copies.tsv`, which has a column of copies for each of so many assemblies.
    pub fn tsv(&self, assemblies: usize) -> String {
        let columns = |column: &dyn Fn(usize) -> String| (0..assemblies).map(column).collect::<Vec<_>>().join("\t");
        let line = |(count, copies, kmers): (u64, Copies, u64)| {
            format!("{count}\t{}\t{kmers}\n", columns(&|assembly| copies[assembly].to_string()))
        };
        let header = format!("count\t{}\tkmers\n", columns(&|assembly| format!("copies_{}", assembly + 1)));
        std::iter::once(header).chain(self.rows().map(line)).collect()
    }
}

/// All counts behind the figures of an evaluation.
#[derive(Clone, Debug, PartialEq)]
pub struct Comparison {
    /// The length of a k-mer.
    pub k: usize,
    /// The least count of a solid k-mer.
    pub min_count: u64,
    /// The size of the genome, if the user has given it.
    pub genome_size: Option<u64>,
    /// It has every k-mer of the reads and of the assemblies.
    pub copies: CopySpectrum,
    /// The totals of each assembly.
    pub assemblies: Vec<Totals>,
    /// What the test for errors says of the k-mers.
    pub verdicts: Verdicts,
    /// The genome, if the k-mers have a peak.
    pub genome: Option<Genome>,
}

impl Comparison {
    /// Measures the genome, and chooses the threshold unless the options give one.
    pub fn new(options: &Options, k: usize, copies: CopySpectrum, verdicts: Verdicts, assemblies: Vec<Totals>) -> Self {
        let largest = (0..assemblies.len()).rev().max_by_key(|&it| assemblies[it].support.kmers).unwrap_or(0);
        let mut clear = copies.without(&verdicts.errors).without(&verdicts.narrow);
        // The count of poly-G says nothing of the genome, even if that has it.
        clear.0.retain(|&(count, _), _| count < STRANDED_COUNTS || verdicts.unbalanced.at(count) == 0);
        let genome = Genome::of(k, &clear, largest, options.genome_size);
        let chosen = genome.map(|it| choose_min_count(&copies.spectrum(|_| true), &verdicts.errors, it.depth));
        let min_count = options.min_count.or(chosen).unwrap_or(LEAST_MIN_COUNT);
        Self { k, min_count, genome_size: options.genome_size, copies, assemblies, verdicts, genome }
    }

    /// The same without the errors, and with this threshold.
    pub fn without_errors(&self, min_count: u64) -> Self {
        let verdicts = Verdicts { errors: Spectrum::default(), ..self.verdicts.clone() };
        Self { copies: self.copies.without(&self.verdicts.errors), min_count, verdicts, ..self.clone() }
    }

    /// Whether so many solid k-mers are errors that they lower the completeness.
    pub fn has_solid_errors(&self) -> bool {
        self.are_many(&[&self.verdicts.errors])
    }

    /// The comparison without those errors, if the test has told them clearly from sequence.
    pub fn corrected(&self) -> Option<Self> {
        let corrected = self.has_solid_errors().then(|| self.without_errors(self.min_count));
        corrected.filter(|it| !it.are_many(&[&self.verdicts.unbalanced, &self.verdicts.narrow]))
    }

    fn are_many(&self, kmers: &[&Spectrum]) -> bool {
        let kmers: u64 = kmers.iter().map(|it| it.at_least(self.min_count)).sum();
        MOST_SOLID_PER_TELLING_KMER * kmers > self.solid_kmers(|_| true)
    }

    /// The share of the solid k-mers whose copies are wanted, if there are any. It is the completeness if any copy is wanted.
    pub fn solid_share(&self, is_wanted: impl Fn(Copies) -> bool) -> Option<f64> {
        let all = self.solid_kmers(|_| true);
        (all > 0).then(|| self.solid_kmers(is_wanted) as f64 / all as f64)
    }

    /// The number of distinct solid k-mers whose copies are wanted.
    pub fn solid_kmers(&self, is_wanted: impl Fn(Copies) -> bool) -> u64 {
        self.copies.spectrum(is_wanted).at_least(self.min_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn k_grows_with_the_genome() {
        let sizes = [50_000, 5_000_000, 200_000_000, 3_100_000_000, 16_000_000_000];
        assert_eq!(sizes.map(|size| choose_k(size, 40 * size)), [15, 17, 19, 21, 23]);
        assert_eq!(choose_k(130_000, 640_000_000_000), 23, "a plastid is compared with the reads of a whole plant");
    }

    #[test]
    fn one_wrong_base_in_ten_thousand_is_qv_forty() {
        let qv = |unsupported_kmers| Support { kmers: 10_000_000, unsupported_kmers, total_depth: 0 }.qv(21).unwrap();
        assert!((qv(21_000) - 40.0).abs() < 0.01);
        assert_eq!([qv(0), qv(10_000_000)].map(|qv| format!("{qv:.2}")), ["99.00", "0.00"]);
    }
}
