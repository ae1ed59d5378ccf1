//! Merges the two arms of each simple bubble that the rules take for alleles.

use thresh_dna::with_width;
use thresh_rules::pairs::{Bubble, PairRules};

use crate::graph::UnitigGraph;
use crate::junctions::End;
use crate::walk::joined_at;

/// Sets one arm of each such bubble aside, and joins the other to its flanks.
pub fn merge_alleles(graph: &UnitigGraph, rules: &PairRules) -> UnitigGraph {
    let (k, links) = (graph.k, graph.links());
    let coverage = |id: usize| graph.unitigs[id].corrected(rules);
    // The flank beyond an end, and the end of the other arm. At a junction that is its own reverse complement, every
    // end is linked to every end, so it never matches both patterns.
    let fork = |end: End| {
        let &[flank] = links.of(end) else { return None };
        let &[one, other] = links.of(flank) else { return None };
        Some((flank, if one == end { other } else { one }))
    };
    let mut left: Vec<_> = graph.unitigs.iter().map(|unitig| Some(unitig.clone())).collect();
    let mut set_aside = graph.kept.clone();
    for id in 0..left.len() {
        if let [Some((before, other)), Some((after, other_last))] = End::both(id).map(fork)
            && other_last == other.opposite()
            && id < other.path()
            && let (ids, flanks) = ([id, other.path()], [before, after].map(|flank| coverage(flank.path())))
            && let Some(arm) = rules.merged_arm(Bubble { arms: ids.map(coverage), flanks })
        {
            let (kept, merged) = (ids[1 - arm], ids[arm]);
            set_aside.extend(left[merged].take().map(|unitig| (k, unitig)));
            let unitig = left[kept].as_mut().expect("an arm is in one bubble only");
            unitig.has_alleles = true;
            unitig.total_count = PairRules::merged_count(unitig.total_count, [kept, merged].map(coverage));
        }
    }
    let left: Vec<_> = left.into_iter().flatten().collect();
    let unitigs = with_width!(k, W => joined_at::<W>(&left, k, |end| left[end.path()].has_alleles));
    UnitigGraph { k, unitigs, kept: set_aside }
}
