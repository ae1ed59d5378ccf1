//! Writes each organelle once.
//!
//! A plastid has an inverted repeat that is longer than the reads, and a mitochondrion often has several repeats. They recombine, so
//! every way through them is as true as any other. So deep unitigs of one depth are laid out as the circle that has most of them.
//! It passes each long unitig as often as the depth of that says, and leaves the rest of that depth to other molecules.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Vertex;
use super::clean::Usual;
use super::graph::Graph;
use super::layout::Draft;
use super::overlaps::Arc;

/// A unitig is deep from this percentage of the genome's depth.
const DEEP_PERCENT: u128 = 180;
/// A circle that is linked to the genome could be a tandem array, unless it has a unitig of its own that is so deep and so long.
const LINKED_PERCENT: u128 = 500;
const LINKED_SPAN: u128 = 20_000;
/// A shorter circle may be the unit of an array all the same, so no contig passes through what it shares with the genome.
const LONGEST_UNIT: u128 = 35_000;
/// A unitig of fewer reads has no depth to speak of.
const FEWEST_READS: usize = 4;
/// A shorter one may be a mere way through a repeat, with no sequence of its own and with a depth by chance.
const OWN_SPAN: u128 = 20_000;
/// An organelle has at most so many unitigs, and so many compressed bases.
const MOST_UNITIGS: usize = 32;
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
    /// The part of each depth that the circles so far account for.
    used: Vec<u128>,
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
        let circle = |all: Vec<u32>| (sum(&all, |[_, span]| span) <= LONGEST).then(|| self.circle(&all))?;
        if self.depth(first) < Some(DEEP_PERCENT) {
            // Only its links show it to be a molecule. Two that share a repeat would pass that twice on one strand.
            let all = self
                .component(first, 0)
                .filter(|all| self.is_long(first) || !all.iter().any(|&it| self.is_long(it)))?;
            let has = |walk: &[Strand], number: u32| walk.iter().any(|it| it.read() == number);
            let is_whole = |walk: &Vec<Strand>| all.iter().all(|&it| !self.is_long(it) || has(walk, it));
            let is_simple = |walk: &Vec<Strand>| (1..walk.len()).all(|at| !walk[..at].contains(&walk[at]));
            return circle(all.clone()).filter(is_whole).filter(is_simple);
        }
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

    fn is_long(&self, number: u32) -> bool {
        self.sizes[number as usize][1] >= OWN_SPAN
    }

    /// Whether a circle is looked for from a unitig. That is deep, or both of its ends lead into one inverted repeat, as in a plastid,
    /// or all around it are short, as in a small circle with an error that recurs.
    fn may_begin(&self, number: u32, has_bubbles: bool) -> bool {
        let [forward, backward] = [false, true].map(|reverse| self.onward(Strand::new(number, reverse)).next());
        let is_short = |it| !self.is_long(it);
        self.depth(number) >= Some(DEEP_PERCENT)
            || forward.is_some() && forward == backward && self.is_long(number)
            || !has_bubbles
                && forward.and(backward).is_some()
                && is_short(number)
                && self.neighbours(number).all(is_short)
    }

    /// The walk within some unitigs from the first back to it that has most bases of long ones of its depth, and then the fewest unitigs.
    fn circle(&self, component: &[u32]) -> Option<Vec<Strand>> {
        let (first, [depth, _]) = (Strand::new(component[0], false), self.sizes[component[0] as usize]);
        let left = |number: u32| self.sizes[number as usize][0].saturating_sub(self.used[number as usize]);
        let most_times = |number: u32| match self.is_long(number) {
            _ if number == first.read() || !component.contains(&number) => 0,
            true if self.used[number as usize] == 0 && 2 * left(number) < 3 * depth => 1,
            true => ((2 * left(number) + depth) / (2 * depth)).min(2) as usize,
            false => 2,
        };
        let worth = |strand: &Strand| {
            let is_own = self.is_long(strand.read())
                && 3 * left(strand.read()) >= 2 * depth
                && 2 * left(strand.read()) <= 3 * depth;
            if is_own { self.sizes[strand.read() as usize][1] } else { 0 }
        };
        let (mut best, mut walk, mut next) = (None::<(_, Vec<Strand>)>, Vec::new(), vec![(0, first)]);
        for _ in 0..MOST_STEPS {
            let Some((len, strand)) = next.pop() else { break };
            walk.truncate(len);
            walk.push(strand);
            let times = |number: u32| walk.iter().filter(|it| it.read() == number).count();
            let before = next.len();
            for onward in self.onward(strand) {
                if onward == first {
                    let score = (walk.iter().map(worth).sum::<u128>(), Reverse(walk.len()));
                    best = best.filter(|it| it.0 >= score).or_else(|| Some((score, walk.clone())));
                } else if times(onward.read()) < most_times(onward.read()) {
                    next.push((walk.len(), onward));
                }
            }
            // The deepest way that has not been taken yet is tried first.
            next[before..].sort_by_key(|(_, it)| (Reverse(times(it.read())), left(it.read())));
        }
        best.map(|it| it.1)
    }
}

impl Graph {
    /// Where the reads are nearly as long as a circle, cleaning can leave a path that goes round it once with each of two alleles.
    /// This leaves the heavier round, which an arc closes that is about as long as the path's own.
    fn leave_one_round(&mut self, path: &[Vertex]) {
        let closes = |last: usize, arc: Arc| {
            let first = path.iter().position(|&it| it == arc.to)?;
            let round = Vec::from_iter(
                path.iter().copied().cycle().skip(first).take((last + path.len() - first) % path.len() + 1),
            );
            let is_long = 10 * arc.overlap >= 7 * self.arcs(path[last])[0].overlap;
            (is_long && 3 * self.size(&round)[1] < 2 * self.size(path)[1]).then_some(round)
        };
        let arcs = (0..path.len()).flat_map(|last| self.all_arcs(path[last]).map(move |arc| (last, arc)));
        let Some(round) = arcs.filter_map(|(last, arc)| closes(last, arc)).max_by_key(|it| self.weight(it)) else {
            return;
        };
        path.iter().filter(|it| !round.contains(it)).for_each(|&it| self.remove(it));
        self.relink(round[round.len() - 1], round[0]);
    }

    /// Takes the organelles out of the graph. A stretch that they share with other sequence stays in it too.
    pub(super) fn take_circles(&mut self, usual: Usual, has_bubbles: bool) -> Vec<Draft> {
        let mut unitigs = self.unitigs();
        for path in &mut unitigs {
            if self.is_closed(path) && self.size(path)[1] < LONGEST_UNIT {
                self.leave_one_round(path);
                let first = path.iter().find(|&&it| self.entries(it) > 0).expect("a round is left");
                *path = self.walk(*first).collect();
            }
        }
        let ends = |(number, path): (u32, &Vec<Vertex>)| {
            [(path[0], Strand::new(number, false)), (path[path.len() - 1].flipped(), Strand::new(number, true))]
        };
        let starts = (0..).zip(&unitigs).flat_map(ends).filter(|it| self.entries(it.0) > 0).collect();
        let sizes = unitigs.iter().map(|path| self.size(path)).map(|size| [usual.percent(size), size[1]]).collect();
        let mut linked = Linked { graph: self, unitigs: &unitigs, sizes, used: vec![0; unitigs.len()], starts };
        let mut deep = Vec::from_iter((0..unitigs.len() as u32).filter(|&it| linked.may_begin(it, has_bubbles)));
        deep.sort_by_key(|&it| Reverse((linked.is_long(it), linked.sizes[it as usize].iter().product::<u128>())));
        let (mut circles, mut is_taken) = (Vec::new(), vec![false; unitigs.len()]);
        let mut is_unit = is_taken.clone();
        for first in deep {
            let is_way = !linked.is_long(first) && linked.neighbours(first).any(|it| is_taken[it as usize]);
            let Some(circle) =
                (!is_taken[first as usize] && !is_way).then(|| linked.molecule(first, has_bubbles)).flatten()
            else {
                continue;
            };
            let numbers = || circle.iter().map(|strand| strand.read() as usize);
            let is_short = numbers().map(|number| linked.sizes[number][1]).sum::<u128>() < LONGEST_UNIT;
            numbers().for_each(|number| (is_taken[number], is_unit[number]) = (true, is_short));
            numbers().for_each(|number| linked.used[number] += linked.sizes[first as usize][0]);
            circles.push(self.draft(&Vec::from_iter(circle.into_iter().flat_map(|it| linked.path(it))), true));
        }
        // A short and deep unitig beside a circle is another way through its repeats.
        let is_way = |it: u32, beside: u32| {
            !linked.is_long(it) && 5 * linked.sizes[it as usize][0] >= 2 * linked.used[beside as usize]
        };
        let leads_out = |from: Strand| {
            linked.onward(from).any(|it| !is_taken[it.read() as usize] && !is_way(it.read(), from.read()))
        };
        let is_shared = |number| [false, true].into_iter().all(|reverse| leads_out(Strand::new(number, reverse)));
        let own = Vec::from_iter((0..unitigs.len()).filter(|&it| is_unit[it] || is_taken[it] && !is_shared(it as u32)));
        own.into_iter().flat_map(|number| &unitigs[number]).for_each(|&vertex| self.take(vertex));
        circles
    }
}
