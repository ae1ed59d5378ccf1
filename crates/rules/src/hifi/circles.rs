//! Writes each organelle once.
//!
//! A plastid has an inverted repeat that is longer than the reads, and a mitochondrion often has several repeats. They recombine, so
//! every way through them is as true as any other. So deep unitigs that are linked only to each other are laid out as the
//! shortest circle that has them all.

use std::collections::BTreeMap;

use super::Vertex;
use super::graph::Graph;

/// A unitig is deep from this percentage of the genome's depth.
const DEEP_PERCENT: u128 = 180;
/// An organelle has at most so many unitigs, and so many compressed bases.
const MOST_UNITIGS: usize = 12;
const LONGEST: u128 = 1_500_000;
/// The search for its circle takes at most so many steps.
const MOST_STEPS: usize = 20_000;

/// One strand of a unitig, by the position of that among all.
type Strand = Vertex;

/// The unitigs of a graph, and how they are linked.
struct Linked<'a> {
    graph: &'a Graph,
    unitigs: &'a [Vec<Vertex>],
    /// The strand that begins with each vertex.
    starts: BTreeMap<Vertex, Strand>,
}

impl Linked<'_> {
    fn path(&self, strand: Strand) -> Vec<Vertex> {
        let path = self.unitigs[strand.read() as usize].iter().copied();
        if strand.is_reversed() { path.rev().map(Vertex::flipped).collect() } else { path.collect() }
    }

    fn onward(&self, strand: Strand) -> impl Iterator<Item = Strand> {
        let path = &self.unitigs[strand.read() as usize];
        let last = if strand.is_reversed() { path[0].flipped() } else { path[path.len() - 1] };
        self.graph.arcs(last).iter().filter_map(|arc| self.starts.get(&arc.to).copied())
    }

    /// The unitigs that one is linked to in any way, unless they are too many.
    fn component(&self, first: u32) -> Option<Vec<u32>> {
        let (mut found, mut done) = (vec![first], 0);
        while let Some(&number) = found.get(done) {
            for next in [false, true].into_iter().flat_map(|reverse| self.onward(Strand::new(number, reverse))) {
                found.extend((!found.contains(&next.read())).then_some(next.read()));
            }
            done += 1;
            if found.len() > MOST_UNITIGS {
                return None;
            }
        }
        Some(found)
    }

    /// The shortest walk from the first of some unitigs back to it that has them all, and none more than twice.
    fn circle(&self, component: &[u32]) -> Option<Vec<Strand>> {
        let first = Strand::new(component[0], false);
        let mut walks = std::collections::VecDeque::from([vec![first]]);
        for _ in 0..MOST_STEPS {
            let walk = walks.pop_front()?;
            let times = |number: u32| walk.iter().filter(|it| it.read() == number).count();
            for next in self.onward(walk[walk.len() - 1]) {
                if next == first && component.iter().all(|&number| times(number) > 0) {
                    return Some(walk);
                } else if times(next.read()) < 2 {
                    walks.push_back([&walk[..], &[next]].concat());
                }
            }
        }
        None
    }
}

impl Graph {
    /// Takes the unitigs of the organelles out of all, and gives their circles.
    pub(super) fn take_circles(&self, unitigs: &mut Vec<Vec<Vertex>>) -> Vec<Vec<Vertex>> {
        let ends = |(number, path): (u32, &Vec<Vertex>)| {
            [(path[0], Strand::new(number, false)), (path[path.len() - 1].flipped(), Strand::new(number, true))]
        };
        let starts = (0..).zip(&*unitigs).flat_map(ends).filter(|it| self.entries(it.0) > 0).collect();
        let (linked, genome) = (Linked { graph: self, unitigs, starts }, self.size(&*unitigs));
        let (mut circles, mut is_taken) = (Vec::new(), vec![false; unitigs.len()]);
        for first in 0..unitigs.len() as u32 {
            let Some(component) = linked.component(first).filter(|it| it.len() > 1 && it.iter().min() == Some(&first))
            else {
                continue;
            };
            let [weight, span] = self.size(component.iter().map(|&number| &unitigs[number as usize]));
            let is_organelle = span <= LONGEST && 100 * weight * genome[1] >= DEEP_PERCENT * genome[0] * span;
            if let Some(circle) = is_organelle.then(|| linked.circle(&component)).flatten() {
                circles.push(circle.into_iter().flat_map(|strand| linked.path(strand)).collect());
                component.into_iter().for_each(|number| is_taken[number as usize] = true);
            }
        }
        let mut is_taken = is_taken.into_iter();
        unitigs.retain(|_| is_taken.next() == Some(false));
        circles
    }
}
