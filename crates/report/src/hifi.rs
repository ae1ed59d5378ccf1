//! Long reads that were assembled alone, as they appear in `run.json`, the log and the report.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;
use thresh_rules::hifi::{self, Figures};
use thresh_rules::warning::{Code, Warning};

use crate::html::card;
use crate::text::{self, exact, percent, plural, sentence};
use crate::{Measurements, plots};

/// With less coverage than this, gaps between reads break many contigs.
const LEAST_GOOD_COVERAGE: f64 = 12.0;
/// At a good coverage, HiFi reads have far more of their seeds in common than this.
const LEAST_GOOD_SHARE: f64 = 0.45;

/// What such reads have shown, and what was done with them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HifiUse {
    /// The distinct reads that were long enough, which takes about 1 kb.
    pub distinct_reads: u64,
    /// Those that were left after correction, which thins deep molecules.
    pub corrected_reads: u64,
    /// Those of them that no other contains.
    pub graph_reads: u64,
    /// The share of the seeds in the reads as given that three reads or more have. Errors and thin coverage lower it.
    pub shared_seed_share: f64,
    /// The median depth of the contigs, without reads that were given again. In a heterozygous sample it is that of one haplotype.
    pub coverage: f64,
    /// The contigs that are whole circles.
    pub circles: u64,
    /// The contigs with a telomere at one end only.
    pub contigs_with_one_telomere: u64,
    /// Those with one at each end.
    pub contigs_with_two_telomeres: u64,
    /// Whether the other haplotype, which is in the alternates, could as well be a subgenome.
    pub doubtful_ploidy: bool,
    /// The bases of any short reads. They gave only alternates, since the long ones give better contigs alone.
    pub unused_short_bases: u64,
}

impl HifiUse {
    /// Takes the number of the reads with their equals, the first three numbers, the spectrum of the first round's seeds, and the figures of the contigs.
    pub fn new(
        [given_reads, distinct_reads, corrected_reads, graph_reads]: [u64; 4],
        spectrum: &Spectrum,
        figures: &Figures,
        doubtful_ploidy: bool,
    ) -> Self {
        Self {
            distinct_reads,
            corrected_reads,
            graph_reads,
            shared_seed_share: hifi::shared_per_mille(spectrum) as f64 / 1000.0,
            coverage: (figures.median_tenths() * distinct_reads + given_reads / 2).checked_div(given_reads).unwrap_or(0)
                as f64
                / 10.0,
            circles: figures.circles,
            contigs_with_one_telomere: figures.with_telomeres[1],
            contigs_with_two_telomeres: figures.with_telomeres[2],
            doubtful_ploidy,
            unused_short_bases: 0,
        }
    }

    pub(crate) fn describe_reads(&self) -> String {
        format!(
            "long reads: they cover the contigs {:.0} times, and {} of their seeds are in three reads or more",
            self.coverage,
            percent(self.shared_seed_share)
        )
    }

    pub(crate) fn describe_short_reads(&self) -> Option<String> {
        (self.unused_short_bases > 0).then(|| {
            format!(
                "short reads: their {} were not used, since long reads of this depth give longer contigs alone, but what only \
                 they have is in alternates.fa; with -k, the short reads are assembled and the long ones join their contigs",
                text::bases(self.unused_short_bases as f64)
            )
        })
    }

    pub(crate) fn describe_ends(&self) -> String {
        format!(
            "ends: {} with two telomeres, {} with one, and {}",
            plural(self.contigs_with_two_telomeres as usize, "contig"),
            exact(self.contigs_with_one_telomere),
            plural(self.circles as usize, "circle"),
        )
    }

    pub(crate) fn warnings(&self) -> impl Iterator<Item = Warning> + use<> {
        let ploidy = self.doubtful_ploidy.then(|| {
            Code::DoubtfulPloidy.saying(
                "most of the genome is in pairs of copies that differ by 0.3% to 1.3%; they were taken for haplotypes, so one of \
                 each is in alternates.fa; if they are the two subgenomes of an inbred, run again with --haplotypes keep; \
                 --genome-size settles it either way"
                    .to_owned(),
            )
        });
        self.warning_of_reads().into_iter().chain(ploidy)
    }

    fn warning_of_reads(&self) -> Option<Warning> {
        if self.coverage < LEAST_GOOD_COVERAGE {
            return Some(Code::LowCoverage.saying(format!(
                "the coverage is low, at about {:.1}x for each haplotype, so gaps between reads break the contigs; give more \
                 reads, 20x if you can",
                self.coverage
            )));
        }
        (self.shared_seed_share < LEAST_GOOD_SHARE).then(|| {
            Code::NoisyReads.saying(format!(
                "only {} of the reads' seeds are in three reads or more, so they are noisier than HiFi or many are of other \
                 genomes; expect shorter contigs and more wrong bases",
                percent(self.shared_seed_share)
            ))
        })
    }

    /// The cards on the reads.
    pub(crate) fn cards(&self, Measurements { spectrum, .. }: &Measurements) -> String {
        let note = format!(
            "A seed is a stretch of about 500 bases. Those that are seen once hold errors. {}",
            sentence(&self.describe_reads())
        );
        let peak = f64::from(hifi::seeds::peak(spectrum));
        card("Spectrum of the seeds", &note, &plots::spectrum(spectrum, 2, Some(peak)))
    }
}
