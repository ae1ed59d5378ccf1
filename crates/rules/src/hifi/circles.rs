//! Writes each organelle once.
//!
//! A plastid has an inverted repeat that is longer than the reads, and a mitochondrion often has several repeats. They recombine, so
//! every way through them is as true as any other. So deep unitigs of one depth are laid out as the shortest circle that has them
//! all. It may pass through deeper ones, which are its repeats, or which it shares with another molecule.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Vertex;
use super::graph::Graph;
use super::layout::Draft;

/// A unitig is deep from this percentage of the genome's depth.
const DEEP_PERCENT: u128 = 180;
/// A circle that is linked to the genome could be a tandem array, unless it has a unitig of its own that is so deep and so long.
const LINKED_PERCENT: u128 = 500;
const LINKED_SPAN: u128 = 20_000;
/// A shorter circle may be the unit of an array all the same, so no contig passes through what it shares with the genome.
const LONGEST_UNIT: u128 = 35_000;
/// A unitig of fewer reads has no depth to speak of.
const FEWEST_READS: usize = 4;
/// An organelle has at most so many unitigs, and so many compressed bases.
const MOST_UNITIGS: usize = 16;
const LONGEST: u128 = 1_500_000;
/// The search for its circle takes at most so many steps.
const MOST_STEPS: usize = 20_000;

/// One strand of a unitig, by the position of that among all.
type Strand = Vertex;

/// The unitigs of a graph, and how they are linked.
struct Linked<'a> {
    graph: &'a Graph,
    unitigs: &'a [Vec<Vertex>],
    /// The depth of each, as a percentage of the genome's, and its compressed bases.
    sizes: Vec<[u128; 2]>,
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

    /// The unitigs that one is linked to directly.
    fn neighbours(&self, number: u32) -> impl Iterator<Item = u32> {
        [false, true].into_iter().flat_map(move |reverse| self.onward(Strand::new(number, reverse))).map(Strand::read)
    }

    fn depth(&self, number: u32) -> Option<u128> {
        (self.unitigs[number as usize].len() >= FEWEST_READS).then(|| self.sizes[number as usize][0])
    }

    /// The unitigs that one is linked to through others that are not much thinner, unless they are too many.
    fn component(&self, first: u32, depth: u128) -> Option<Vec<u32>> {
        let (mut found, mut done) = (vec![first], 0);
        while let Some(&number) = found.get(done) {
            for next in self.neighbours(number).filter(|&it| self.depth(it).is_none_or(|it| 5 * it >= 2 * depth)) {
                found.extend((!found.contains(&next)).then_some(next));
            }
            done += 1;
            if found.len() > MOST_UNITIGS {
                return None;
            }
        }
        Some(found)
    }

    /// The molecule that a deep unitig is of, if that is a circle. While the graph `has_bubbles`, no thin unitig is taken.
    fn molecule(&self, first: u32, has_bubbles: bool) -> Option<Vec<Strand>> {
        let [depth, span] = self.sizes[first as usize];
        let sum =
            |all: &[u32], of: fn([u128; 2]) -> u128| all.iter().map(|&it| of(self.sizes[it as usize])).sum::<u128>();
        let is_own = |&it: &u32| self.depth(it).is_some_and(|it| 3 * it >= 2 * depth && 2 * it <= 3 * depth);
        let circle = |all: Vec<u32>| {
            let own = Vec::from_iter(all.iter().copied().filter(is_own));
            (sum(&all, |[_, span]| span) <= LONGEST)
                .then(|| self.circle(&all, &own).or_else(|| self.circle(&all, &[])))?
        };
        let is_genome = |it: u32| self.depth(it).is_some_and(|it| it < DEEP_PERCENT);
        let is_apart = |all: &Vec<u32>| {
            depth >= LINKED_PERCENT && span >= LINKED_SPAN || !all.iter().any(|&it| self.neighbours(it).any(is_genome))
        };
        // An error that recurs can make a part of it look thin.
        let is_deep =
            |all: &Vec<u32>| sum(all, |[depth, span]| depth * span) >= DEEP_PERCENT * sum(all, |[_, span]| span);
        let of_deep = self.component(first, depth).filter(is_apart).and_then(circle);
        of_deep.or_else(|| self.component(first, 0).filter(|all| !has_bubbles && is_deep(all)).and_then(circle))
    }

    /// The shortest walk within some unitigs from the first back to it that has the `wanted` ones. It has the first once, and no other
    /// more than twice.
    fn circle(&self, component: &[u32], wanted: &[u32]) -> Option<Vec<Strand>> {
        let first = Strand::new(component[0], false);
        let mut walks = std::collections::VecDeque::from([vec![first]]);
        for _ in 0..MOST_STEPS {
            let walk = walks.pop_front()?;
            let times = |number: u32| walk.iter().filter(|it| it.read() == number).count();
            for next in self.onward(walk[walk.len() - 1]) {
                if next == first && wanted.iter().all(|&number| times(number) > 0) {
                    return Some(walk);
                } else if component.contains(&next.read()) && times(next.read()) < 2 && next.read() != first.read() {
                    walks.push_back([&walk[..], &[next]].concat());
                }
            }
        }
        None
    }
}

impl Graph {
    /// Takes the organelles out of the graph. A stretch that they share with other sequence stays in it too.
    pub(super) fn take_circles(&mut self, has_bubbles: bool) -> Vec<Draft> {
        let unitigs = self.unitigs();
        let ends = |(number, path): (u32, &Vec<Vertex>)| {
            [(path[0], Strand::new(number, false)), (path[path.len() - 1].flipped(), Strand::new(number, true))]
        };
        let starts = (0..).zip(&unitigs).flat_map(ends).filter(|it| self.entries(it.0) > 0).collect();
        let genome = self.usual_depth(&unitigs);
        let size = |[weight, span]: [u128; 2]| [100 * weight * genome[1] / (span * genome[0]).max(1), span];
        let sizes = unitigs.iter().map(|path| size(self.size(path))).collect();
        let linked = Linked { graph: self, unitigs: &unitigs, sizes, starts };
        let mut deep = Vec::from_iter((0..unitigs.len() as u32).filter(|&it| linked.depth(it) >= Some(DEEP_PERCENT)));
        deep.sort_by_key(|&it| Reverse(linked.sizes[it as usize][1]));
        let (mut circles, mut is_taken) = (Vec::new(), vec![false; unitigs.len()]);
        let mut is_unit = is_taken.clone();
        for first in deep {
            let Some(circle) = (!is_taken[first as usize]).then(|| linked.molecule(first, has_bubbles)).flatten()
            else {
                continue;
            };
            let numbers = || circle.iter().map(|strand| strand.read() as usize);
            let is_short = numbers().map(|number| linked.sizes[number][1]).sum::<u128>() < LONGEST_UNIT;
            numbers().for_each(|number| (is_taken[number], is_unit[number]) = (true, is_short));
            circles.push(self.draft(&Vec::from_iter(circle.into_iter().flat_map(|it| linked.path(it))), true));
        }
        let leads_out = |strand| linked.onward(strand).any(|it| !is_taken[it.read() as usize]);
        let is_shared = |number| [false, true].into_iter().all(|reverse| leads_out(Strand::new(number, reverse)));
        let own = Vec::from_iter((0..unitigs.len()).filter(|&it| is_unit[it] || is_taken[it] && !is_shared(it as u32)));
        own.into_iter().flat_map(|number| &unitigs[number]).for_each(|&vertex| self.take(vertex));
        circles
    }
}
