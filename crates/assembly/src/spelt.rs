//! What the stages after the last graph hand on to each other.

use thresh_graph::StoredContigs;
use thresh_pairs::Figures;
use thresh_report::{Library, LongReadUse, UsedFor};
use thresh_rules::library::{GivenAs, Kind};
use thresh_rules::long_reads::Survey;
use thresh_rules::warning::Code;

use crate::context::Context;
use crate::contigs::Statistics;

/// This node's share of the contigs so far, with what the stages have found on the way.
pub(crate) struct Draft<T> {
    pub sequences: T,
    /// This node's share of what the pairs have done, if they were used.
    pub figures: Figures,
    pub long_reads: Option<Outcome>,
}

/// Contigs and alternates in the lists in which they were spelt.
pub(crate) struct Spelt {
    pub contigs: Vec<StoredContigs>,
    pub alternates: Vec<StoredContigs>,
    /// Whether each contig is one unitig, so that none can hold another.
    pub are_unitigs: bool,
}

/// What the long reads have shown and done.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Outcome(pub Survey, pub thresh_rules::long_reads::spelling::Figures);

impl Outcome {
    /// Adds the long reads to the figures, and warns if they could not be used.
    pub fn record(self, context: &Context, statistics: &mut Statistics) {
        let (Self(survey, figures), long) = (self, context.reads_of(GivenAs::LongReads));
        let [reads, bases] = long.totals();
        statistics.libraries.push(Library {
            kind: Kind::Long,
            used_for: if survey.verdict().is_ok() { UsedFor::Contigs } else { UsedFor::Nothing },
            lanes: long.lanes.iter().map(|&lane| context.reads.lanes[lane].files.clone()).collect(),
            reads,
            bases,
            read_lengths: vec![(bases + reads / 2) / reads],
            inserts: None,
        });
        statistics.long_reads = Some(LongReadUse::new(reads, bases, &survey, figures));
        statistics.warnings.extend(Code::UnusedLongReads.if_any(survey.verdict().err()));
    }
}
