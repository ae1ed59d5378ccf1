//! Finds the plain parts of a graph, as [`thresh_rules::second_genome`] describes it.

use thresh_rules::UnitigDepths;
use thresh_rules::second_genome::{Mark, NEAR_HOPS};

use crate::graph::UnitigGraph;
use crate::junctions::End;

/// The depths of the unitigs in the plain parts.
pub fn plain_depths(graph: &UnitigGraph) -> UnitigDepths {
    let (links, coverages) = (graph.links(), Vec::from_iter(graph.unitigs.iter().map(|it| it.coverage(graph.k))));
    let neighbours = |id| End::both(id).into_iter().flat_map(|end| links.of(end)).map(|it| it.path());
    let with = |marks: &[Mark], wanted| Vec::from_iter((0..marks.len()).filter(|&id| marks[id] == wanted));
    let mut marks = Vec::from_iter(coverages.iter().copied().map(Mark::at_first));
    let mut front = with(&marks, Mark::Near);
    for hops in 1..=NEAR_HOPS {
        for id in std::mem::take(&mut front).into_iter().flat_map(neighbours) {
            if let Some(mark) = marks[id].reached(coverages[id], hops) {
                marks[id] = mark;
                front.extend((mark == Mark::Near).then_some(id));
            }
        }
    }
    let mut front = with(&marks, Mark::Cut);
    while let Some(from) = front.pop() {
        for id in neighbours(from) {
            if let Some(mark) = marks[id].reached_back() {
                marks[id] = mark;
                front.push(id);
            }
        }
    }
    let mut depths = UnitigDepths::default();
    with(&marks, Mark::Near).into_iter().for_each(|id| depths.add(coverages[id], graph.k));
    depths
}
