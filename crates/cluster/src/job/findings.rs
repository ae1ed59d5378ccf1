//! What is passed from round to round, besides the contigs.

use serde::{Deserialize, Serialize};
use thresh_report::Round;
use thresh_table::Tally;

use super::context::EpochContext;
use super::count::Counted;
use super::ingest::Reads;

/// What the rounds so far have found.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Findings {
    /// Of the first round.
    pub tally: Tally,
    /// The k of each round after the first.
    pub later_ks: Vec<usize>,
    pub rounds: Vec<Round>,
}

impl Findings {
    pub fn first(context: &EpochContext, reads: &Reads, counted: &Counted) -> Self {
        let later_ks = context.config().spec.options.later_ks(|k| reads.summary.kmers(k), &counted.tally.spectrum);
        Self { tally: counted.tally.clone(), later_ks, rounds: Vec::new() }
    }

    /// The k of the round that follows those that are done, of which there is at least one.
    pub fn next_k(&self) -> usize {
        self.later_ks[self.rounds.len() - 1]
    }
}
