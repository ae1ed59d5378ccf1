//! The long reads, as they appear in `run.json`, the log and the report.

use serde::{Deserialize, Serialize};
use thresh_rules::long_reads::Survey;
use thresh_rules::long_reads::spelling::Figures;

use crate::text::{exact, plural};

/// Fewer bases than this show too few errors of accurate reads.
const LEAST_COMPARED: u64 = 50_000;

/// What the long reads have shown and done.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LongReadUse {
    /// Their number.
    pub reads: u64,
    /// Their bases.
    pub bases: u64,
    /// The share of those that were placed in the contigs, or between two.
    pub placed_share: f64,
    /// How many times those cover the contigs.
    pub depth: f64,
    /// The share of their bases that differ from the contigs, if any were placed.
    pub difference_rate: Option<f64>,
    /// Their errors for each base, as they show when compared with each other. If they are too few for that, it is the
    /// difference rate, which also has the alleles of the other haplotype.
    pub error_rate: Option<f64>,
    /// Whether they were used.
    pub used: bool,
    /// The places at which they cut contigs.
    pub cuts: u64,
    /// The gaps that they filled.
    pub joins: u64,
    /// The bases in those.
    pub filled_bases: u64,
    /// Those of them that no short read supports or the long reads are unsure of, which are in lower case.
    pub unsupported_bases: u64,
}

impl LongReadUse {
    /// Takes the figures of so many reads and bases.
    pub fn new(reads: u64, bases: u64, survey: &Survey, figures: Figures) -> Self {
        let Figures { cuts, joins, filled_bases, unsupported_bases, errors: [errors, compared] } = figures;
        Self {
            reads,
            bases,
            placed_share: survey.placed_bases as f64 / bases.max(1) as f64,
            depth: survey.placed_bases as f64 / survey.contig_bases.max(1) as f64,
            difference_rate: survey.difference_rate(),
            error_rate: (compared >= LEAST_COMPARED)
                // The votes see only the best reads, and errors that touch as one.
                .then(|| (errors as f64 / compared as f64).max(survey.least_error_rate().unwrap_or(0.0)))
                .or(survey.difference_rate()),
            used: survey.verdict().is_ok(),
            cuts,
            joins,
            filled_bases,
            unsupported_bases,
        }
    }

    pub(crate) fn describe(&self) -> String {
        let errors = self.error_rate.map_or(String::new(), |rate| format!(", with about {:.2}% errors", 100.0 * rate));
        let done = match self.used {
            true => format!(
                "they made {} and {}, and filled {} bp, of which {} are in lower case, since the reads leave them in doubt",
                plural(self.cuts as usize, "cut"),
                plural(self.joins as usize, "join"),
                exact(self.filled_bases),
                exact(self.unsupported_bases),
            ),
            false => "they were not used".to_owned(),
        };
        let placed = 100.0 * self.placed_share;
        format!(
            "{placed:.0}% of their bases were placed, and cover the contigs {:.1} times{errors}; {done}",
            self.depth
        )
    }
}
