//! Decides how gaps in coverage are bridged with k-mers that are too rare to be solid.
//!
//! A sequencing error usually branches off a k-mer that also has a solid successor. A dip in coverage instead leaves
//! two dead ends that face each other. So a walk over rare k-mers starts only at a dead end, and its k-mers are rescued
//! only if it reaches another.

use serde::{Deserialize, Serialize};

use crate::Rules;

/// The most k-mers in a bridge, unless pairs will join the unitigs. Where fragments are lost to a hairpin or to extreme GC, the coverage falls steadily
/// towards that place from both sides, so it can be below the threshold for about the length of a read.
pub const RESCUE_STEPS: usize = 128;

/// What is known about the eight k-mers that can contain a junction, read on the strand of the walk. The first four
/// enter the junction, and are indexed by their first base. The last four leave it, and are indexed by their last base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JunctionCounts {
    /// How often each k-mer occurs in the reads.
    pub counts: [u64; 8],
    /// For each k-mer, whether it is in a unitig of the previous round.
    pub carried: [bool; 8],
}

/// What a walk does at a junction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RescueStep {
    /// Take a k-mer, and go to the junction at its other end.
    Take {
        /// The base that follows the junction in that k-mer.
        base: u8,
        /// The count of that k-mer.
        count: u64,
    },
    /// The walk has reached a dead end that faces it. The k-mers that it took are added to the graph.
    Bridge,
    /// The walk ends, and rescues nothing.
    Stop,
}

impl Rules {
    /// Decides what a walk that has taken `taken` k-mers does at a junction. A walk that does not start at a dead end
    /// stops at once.
    pub fn rescue_step(&self, junction: &JunctionCounts, taken: usize) -> RescueStep {
        let in_graph = |at: usize| junction.counts[at] >= self.min_count || junction.carried[at];
        let (graph_enters, graph_leaves) = ((0..4).any(in_graph), (4..8).any(in_graph));
        // A bridge of k k-mers has a base that no solid one holds, which pairs can spell from more reads.
        let most = if self.has_pairs { self.k - 1 } else { RESCUE_STEPS };
        match (taken, graph_enters, graph_leaves) {
            (1.., false, true) => RescueStep::Bridge,
            (0, _, false) | (_, false, false) if taken < most => most_frequent(&junction.counts[4..]),
            _ => RescueStep::Stop,
        }
    }
}

/// Takes the k-mer that was seen more often than each of the others, or stops if there is no such k-mer.
fn most_frequent(counts: &[u64]) -> RescueStep {
    let is_greatest = |count| counts.iter().filter(|&&other| other >= count).count() == 1;
    let found = (0..).zip(counts).find(|&(_, &count)| is_greatest(count));
    found.map_or(RescueStep::Stop, |(base, &count)| RescueStep::Take { base, count })
}
