//! Bridges over gaps in coverage, made of k-mers below the threshold.
//!
//! An error usually leads away from a k-mer that has a solid successor, while a dip in coverage leaves two dead ends
//! that face each other. So a walk starts only at a dead end, and counts only if it comes to another.

use serde::{Deserialize, Serialize};

use crate::Rules;

/// The most k-mers in a bridge.
pub const RESCUE_STEPS: usize = 64;

/// The eight k-mers that touch a junction, on the strand of the walk: the four that enter it, by their first base,
/// then the four that leave it, by their last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JunctionCounts {
    /// Occurrences in the reads.
    pub counts: [u64; 8],
    /// Whether a contig of the previous round holds it.
    pub carried: [bool; 8],
}

/// What a walk does at a junction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RescueStep {
    /// Take a k-mer, and go to the junction at its other end.
    Take {
        /// The base that follows the junction in that k-mer.
        base: u8,
        /// Its count.
        count: u64,
    },
    /// The walk has come to a dead end that faces it. The k-mers that it took are rescued.
    Bridge,
    /// The walk ends, and rescues nothing.
    Stop,
}

impl Rules {
    /// Decides for a walk that has taken `taken` k-mers. One that does not start at a dead end stops at once.
    pub fn step(&self, around: &JunctionCounts, taken: usize) -> RescueStep {
        let in_graph = |at: usize| around.counts[at] >= self.min_count || around.carried[at];
        let (graph_enters, graph_leaves) = ((0..4).any(in_graph), (4..8).any(in_graph));
        match (taken, graph_enters, graph_leaves) {
            (1.., false, true) => RescueStep::Bridge,
            (0, _, false) | (..RESCUE_STEPS, false, false) => heaviest(&around.counts[4..]),
            _ => RescueStep::Stop,
        }
    }
}

/// Takes the k-mer that was seen more often than each of the others, if there is one.
fn heaviest(counts: &[u64]) -> RescueStep {
    let is_heaviest = |count| counts.iter().filter(|&&other| other >= count).count() == 1;
    let found = (0..).zip(counts).find(|&(_, &count)| is_heaviest(count));
    found.map_or(RescueStep::Stop, |(base, &count)| RescueStep::Take { base, count })
}
