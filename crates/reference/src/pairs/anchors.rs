//! The unitigs of the graph, with what the rules for pairs need to know of them.

use rayon::prelude::*;
use thresh_rules::Coverage;
use thresh_rules::pairs::PairRules;

use super::bases::reverse_complement;
use crate::graph::UnitigGraph;

/// The unitigs, as the rules for pairs see them. An end is given by its number.
pub(super) struct Anchors<'a> {
    pub graph: &'a UnitigGraph,
    pub rules: PairRules,
    /// The coverage of each unitig, corrected for GC bias.
    pub coverages: Vec<Coverage>,
}

impl Anchors<'_> {
    pub fn ends(&self) -> impl IndexedParallelIterator<Item = usize> + use<> {
        (0..2 * self.graph.unitigs.len()).into_par_iter()
    }

    pub fn coverage(&self, id: usize) -> Coverage {
        self.coverages[id]
    }

    pub fn is_anchor(&self, id: usize) -> bool {
        self.rules.is_anchor(self.coverage(id))
    }

    pub fn len(&self, id: usize) -> usize {
        self.graph.unitigs[id].bases.len()
    }

    /// The bases of a unitig on the strand that runs out through `end`.
    pub fn towards(&self, end: usize) -> Vec<u8> {
        let bases = &self.graph.unitigs[end / 2].bases;
        if end % 2 == 1 { bases.clone() } else { reverse_complement(bases) }
    }

    /// The last `len` of those bases, or all of them if there are fewer.
    pub fn tail(&self, end: usize, len: usize) -> Vec<u8> {
        let bases = self.towards(end);
        bases[bases.len().saturating_sub(len)..].to_vec()
    }
}
