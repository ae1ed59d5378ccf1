//! Cleans the string graph of tips, bubbles and short overlaps, and opens its loops of one copy.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::graph::Graph;
use super::overlaps::Arc;
use super::{Vertex, quantile};

/// No step is repeated more often, though somewhere in a large graph each pass makes way for another.
const MOST_PASSES: usize = 3;
/// A dead end of so many reads is a tip.
const TIP_READS: usize = 4;
/// A bubble has at most so many reads while short overlaps are still in the graph, and afterwards.
const BUBBLE_READS: [usize; 2] = [30, 5000];
/// A dead end of this weight is no part of a bubble unless the other ways do part and meet again.
const HEAVY_END: u64 = 30;

/// Two ways have the same length if they differ by no more compressed bases than this.
const ALIKE_SPANS: u64 = 20;
/// Their support says more than weights that differ by no more than this. In a deep molecule it says nothing, since that is thinned.
const ALIKE_WEIGHTS: u64 = 60;
/// A few miscorrected reads make a way no more compressed bases longer than this.
const LONGEST_DETOUR: u64 = 15_000;
/// A seed with up to so many tenths of the depth may be of one copy, or of its two haplotypes.
const ANCHORED_TENTHS: u128 = 25;
/// A bridge has at most so many reads.
const BRIDGE_READS: usize = 3;

/// From so many tenths on, an overlap may lie within a repeat. So many reads before a fork are asked.
const REPEATED_TENTHS: u16 = 13;
const STEM_READS: usize = 3;
/// A path of so many reads is a part of the genome, and leads somewhere.
const ARM_READS: usize = 8;
/// So is one of two reads whose first read has this support.
const ARM_SUPPORT: u16 = 6;

/// The depths of the median base of a graph, as weights within [`Self::SPAN`] compressed bases.
#[derive(Clone, Copy)]
pub(super) struct Usual {
    depth: u128,
    /// That of a path whose seeds count as one copy. It is less if the seeds have taken a thinner genome for the sample's.
    of_seeds: u128,
}

impl Usual {
    const SPAN: u128 = 1 << 24;

    fn depth_of([weight, span]: [u128; 2]) -> u128 {
        weight * Self::SPAN / span.max(1)
    }

    /// The depth of a path of this [size](Graph::size), as a percentage of the usual one.
    pub fn percent(self, size: [u128; 2]) -> u128 {
        100 * Self::depth_of(size) / self.depth.max(1)
    }
}

/// The best way found so far from a bubble's source to a vertex.
#[derive(Clone, Copy)]
struct Way {
    /// The arcs into the vertex that have yet to be followed.
    missing: usize,
    /// The least support of the source and the reads between the two.
    support: u16,
    weight: u64,
    /// The compressed bases from the end of the source to that of the vertex.
    span: i64,
    from: Vertex,
}

impl Way {
    /// Ways of one length are alleles, or one has an error that recurs. Their weights say little, since the reads that both contain
    /// count for either. Of other ways, the one that passes over a copy of a repeat has more support, but less weight.
    /// One with far less support is a detour through reads that were corrected to another copy, unless it has a whole copy more.
    /// A long way is thin somewhere by chance, and the way past it has no read that could be.
    fn is_better_than(self, other: Self) -> bool {
        let has_copy_more =
            self.span.abs_diff(other.span) > LONGEST_DETOUR && self.weight.abs_diff(other.weight) > HEAVY_END;
        let is_miscorrected = !has_copy_more && self.support.max(other.support) / 3 > self.support.min(other.support);
        let are_alike =
            self.span.abs_diff(other.span) <= ALIKE_SPANS && self.weight.abs_diff(other.weight) <= ALIKE_WEIGHTS;
        if are_alike || is_miscorrected {
            (self.support, self.weight) > (other.support, other.weight)
        } else {
            self.weight > other.weight
        }
    }
}

impl Graph {
    /// Removes what errors and short repeats have added.
    pub(super) fn clean(&mut self) {
        let [small, _] = BUBBLE_READS;
        for percent in [0, 30, 50, 70, 85] {
            self.unlink_among(self.forks(), |graph, from, arc| {
                [from, arc.to.flipped()].iter().all(|&end| graph.is_beaten(end, arc.overlap, percent))
            });
            // The shortest overlaps pass over copies of tandem repeats, so they must not win a bubble.
            if percent < 50 { _ = self.remove_tips() } else { self.tidy(small) }
        }
        // An arc that is much shorter than a rival at one end need only be shorter at the other.
        self.unlink_among(self.forks(), |graph, from, arc| {
            graph.is_beaten(from, arc.overlap, 70) && graph.is_beaten(arc.to.flipped(), arc.overlap, 100)
        });
        self.tidy(small);
        for _ in 0..MOST_PASSES {
            if self.remove_bridges() {
                self.tidy(small);
            }
        }
    }

    /// Then leaves one way through each loop and each long bubble.
    pub(super) fn simplify(&mut self, usual: Usual) {
        let [_, large] = BUBBLE_READS;
        self.open_loops(usual);
        self.tidy(large);
        for percent in [30, 50] {
            self.unlink_among(self.forks(), |graph, from, arc| {
                graph.is_beaten(from, arc.overlap, percent) && !graph.leaves_repeat(from, arc.to)
            });
            self.tidy(large);
        }
    }

    /// Whether an arc is the only one into a long or well-read path, and comes from a repeat. No read then tells which way is true,
    /// however much longer the other's overlap or path is.
    fn leaves_repeat(&self, from: Vertex, to: Vertex) -> bool {
        let is_well_read = self.node(to).support >= ARM_SUPPORT.max(self.node(from).support / 4);
        self.entries(to) == 1
            && self.walk(to).nth(if is_well_read { 1 } else { ARM_READS - 1 }).is_some()
            && self.walk(from.flipped()).take(STEM_READS).any(|it| self.node(it).copy_tenths >= REPEATED_TENTHS)
    }

    fn median_copies(&self, path: &[Vertex]) -> u128 {
        let mut copies = Vec::from_iter(path.iter().map(|&it| self.node(it).copy_tenths));
        (*copies.select_nth_unstable(path.len() / 2).1).into()
    }

    /// Removes the reads that a path has only by overlaps within a repeat, unless the whole path is as deep, as that of a symbiont
    /// is. Cleaning has left one way there, which may skip units of an array, or lead on from another copy.
    /// That is no evidence for the other way of a fork, so a fork that is left with one loses it too.
    pub(super) fn remove_unanchored(&mut self, usual: Usual) {
        let mut forks = Vec::new();
        for mut path in self.unitigs() {
            let copies = |vertex: Vertex| u128::from(self.node(vertex).copy_tenths);
            if path.iter().any(|&it| copies(it) > ANCHORED_TENTHS) {
                let by_weight = 10 * Usual::depth_of(self.size(&path)) / usual.of_seeds.max(1);
                let most = ANCHORED_TENTHS * by_weight.min(self.median_copies(&path)).max(10) / 10;
                let ends = [path[0].flipped(), path[path.len() - 1]].into_iter().filter(|&it| copies(it) > most);
                forks.extend(ends.flat_map(|end| self.arcs(end)).map(|arc| arc.to.flipped()));
                path.retain(|&it| copies(it) > most);
                path.into_iter().for_each(|vertex| self.remove(vertex));
            }
        }
        self.unlink_among(forks, |graph, from, _| graph.arcs(from).len() == 1);
    }

    /// Whether an overlap is below some percentage of the longest one of a vertex.
    fn is_beaten(&self, from: Vertex, overlap: u32, percent: u64) -> bool {
        self.arcs(from).first().is_some_and(|best| 100 * u64::from(overlap) < percent * u64::from(best.overlap))
    }

    fn tidy(&mut self, bubble_reads: usize) {
        for _ in 0..MOST_PASSES {
            if !(self.remove_tips() | self.pop_bubbles(bubble_reads)) {
                break;
            }
        }
    }

    /// Removes the tips that have a rival with no far shorter overlap, the lightest first. Says whether there were any.
    fn remove_tips(&mut self) -> bool {
        let tip = |graph: &Self, start| Vec::from_iter(graph.walk(start).take(TIP_READS + 1));
        // No path gains a fork, so one that has none nearby never becomes a tip.
        let may_be_tip = |graph: &Self, start| {
            let (steps, last) = graph.walk(start).take(TIP_READS + 1).enumerate().last().expect("it has its start");
            steps < TIP_READS && !graph.arcs(last).is_empty()
        };
        let mut starts =
            Vec::from_iter(self.sources(may_be_tip).into_iter().map(|start| (self.weight(&tip(self, start)), start)));
        starts.sort_unstable();
        let mut has_changed = false;
        for (_, start) in starts {
            let path = tip(self, start);
            let onward = self.arcs(path[path.len() - 1]);
            let last = path[path.len() - 1].flipped();
            let has_rival =
                |arc: &Arc| self.arcs(arc.to.flipped()).iter().any(|it| it.to != last && 3 * it.overlap >= arc.overlap);
            let is_spare = |arc: &Arc| has_rival(arc) && !self.leaves_repeat(arc.to.flipped(), last);
            if path.len() <= TIP_READS && !onward.is_empty() && onward.iter().all(is_spare) {
                path.into_iter().for_each(|vertex| self.remove(vertex));
                has_changed = true;
            }
        }
        has_changed
    }

    /// Removes the short paths that the reads on both sides have a better way past, the lightest first. Says whether there were any.
    ///
    /// Such a *bridge* is a chimera, or a read of one copy of a repeat that was corrected to another where an error hid its variant.
    fn remove_bridges(&mut self) -> bool {
        let path = |graph: &Self, start| Vec::from_iter(graph.walk(start).take(BRIDGE_READS + 1));
        let after_forks = self.forks().into_iter().flat_map(|it| self.arcs(it));
        let mut starts = Vec::from_iter(after_forks.map(|arc| (self.weight(&path(self, arc.to)), arc.to)));
        starts.sort_unstable();
        let mut has_changed = false;
        for (_, start) in starts {
            let path = path(self, start);
            if path.len() <= BRIDGE_READS && self.is_bypassed(&path) {
                path.into_iter().for_each(|vertex| self.remove(vertex));
                has_changed = true;
            }
        }
        has_changed
    }

    /// Whether every neighbour of a path has another arc, and those have far more support, or longer overlaps than its shortest.
    fn is_bypassed(&self, path: &[Vertex]) -> bool {
        let ends = [path[0].flipped(), path[path.len() - 1]];
        let rivals = |end: Vertex| {
            let rival = move |arc: &Arc| self.arcs(arc.to.flipped()).iter().find(|it| it.to != end.flipped());
            self.arcs(end).iter().map(rival)
        };
        let Some(rivals) = ends.into_iter().flat_map(rivals).collect::<Option<Vec<_>>>() else { return false };
        let overlap = ends.iter().map(|&end| self.arcs(end).first().map_or(0, |arc| arc.overlap)).min().unwrap_or(0);
        let support = path.iter().map(|&it| self.node(it).support).min().unwrap_or(0);
        overlap > 0
            && (rivals.iter().all(|it| it.overlap > overlap)
                || rivals.iter().all(|it| self.node(it.to).support / 2 > support))
    }

    /// Keeps the best way through each bubble. Says whether there were any.
    fn pop_bubbles(&mut self, most_reads: usize) -> bool {
        let mut has_changed = false;
        for source in self.forks() {
            if self.arcs(source).len() < 2 || !self.may_meet(source, most_reads) {
                continue;
            }
            let Some((sink, mut ways)) = self.bubble(source, most_reads) else { continue };
            // A chromosome may end, or have a gap in its reads, soon after a repeat that another has too.
            let ends = |arc: &Arc| self.walk(arc.to).take(most_reads).last().is_some_and(|it| self.arcs(it).is_empty());
            if self.arcs(source).iter().any(|arc| self.leaves_repeat(source, arc.to) && ends(arc)) {
                continue;
            }
            let mut at = sink;
            while at != source {
                let from = ways.remove(&at).expect("the way leads back to the source").from;
                let others = Vec::from_iter(self.arcs(from).iter().map(|arc| arc.to).filter(|&to| to != at));
                others.into_iter().for_each(|to| self.unlink(from, to));
                at = from;
            }
            ways.into_keys().filter(|&it| it != source).for_each(|vertex| self.remove(vertex));
            has_changed = true;
        }
        has_changed
    }

    /// Whether a fork may begin a bubble, as far as the paths from it show. Unless one of those ends or forks, two must meet.
    fn may_meet(&self, source: Vertex, most_reads: usize) -> bool {
        let mut joints = Vec::new();
        for arc in self.arcs(source) {
            let last = (self.entries(arc.to) == 1).then(|| self.walk(arc.to).take(most_reads).last()).flatten();
            match last.map_or(std::slice::from_ref(arc), |last| self.arcs(last)) {
                [arc] if !joints.contains(&arc.to) => joints.push(arc.to),
                _ => return true,
            }
        }
        false
    }

    /// Where all walks from a fork meet again, but for those that end, and the best way to each vertex before that.
    fn bubble(&self, source: Vertex, most_reads: usize) -> Option<(Vertex, HashMap<Vertex, Way>)> {
        let mut ways =
            HashMap::from_iter([(source, Way { missing: 0, support: u16::MAX, weight: 0, span: 0, from: source })]);
        let (mut ready, mut waiting, mut heaviest_end) = (VecDeque::from([source]), 0, 0);
        loop {
            let from = ready.pop_front().filter(|_| ways.len() <= most_reads)?;
            for &Arc { to, overlap, .. } in self.arcs(from) {
                if to == source || ways.contains_key(&to.flipped()) {
                    return None;
                }
                let (Way { support, weight, span, .. }, node) = (ways[&from], self.node(to));
                let support = support.min(self.node(from).support);
                let (weight, span) =
                    (weight + u64::from(node.weight), span + i64::from(node.span) - i64::from(overlap));
                let new = Way { missing: self.entries(to), support, weight, span, from };
                waiting += usize::from(!ways.contains_key(&to));
                let way = ways.entry(to).or_insert(new);
                *way = Way { missing: way.missing - 1, ..if new.is_better_than(*way) { new } else { *way } };
                if way.missing == 0 {
                    waiting -= 1;
                    match self.arcs(to) {
                        [] => heaviest_end = heaviest_end.max(way.weight),
                        _ => ready.push_back(to),
                    }
                }
            }
            if let (Some(&sink), 1, 0) = (ready.front(), ready.len(), waiting) {
                let is_fork = heaviest_end > ways[&sink].weight || heaviest_end > HEAVY_END && self.entries(sink) < 2;
                return (!is_fork).then_some((sink, ways));
            }
        }
    }

    /// The weight of a path, and the compressed bases by which its reads advance.
    pub(super) fn size(&self, path: &[Vertex]) -> [u128; 2] {
        path.iter().fold([0; 2], |[weight, span], &vertex| {
            let (node, overlap) = (self.node(vertex), self.arcs(vertex).first().map_or(0, |arc| arc.overlap));
            [weight + u128::from(node.weight), span + u128::from(node.span.saturating_sub(overlap))]
        })
    }

    pub(super) fn usual(&self) -> Usual {
        let measure = |path: Vec<Vertex>| (self.size(&path), self.median_copies(&path));
        let all = Vec::from_iter(self.unitigs().into_iter().map(measure));
        let median = |of: fn(u128, u128) -> u128| {
            let weighted =
                all.iter().map(|&(size, copies)| (of(Usual::depth_of(size), copies) as i64, size[1] as usize));
            quantile(weighted.collect(), 50) as u128
        };
        Usual { depth: median(|depth, _| depth), of_seeds: median(|depth, copies| 10 * depth / copies.max(10)) }
    }

    /// Opens each loop that is no deeper than the genome, so that it is passed once.
    fn open_loops(&mut self, usual: Usual) {
        let unitigs = self.unitigs();
        let is_single_loop = |path: &&Vec<Vertex>| {
            let (first, last) = (path[0], path[path.len() - 1]);
            let is_loop = self.arcs(last).len() == 2 && self.entries(first) == 2 && self.arc(last, first).is_some();
            path.len() > TIP_READS && is_loop && usual.percent(self.size(path)) <= 140
        };
        for path in Vec::from_iter(unitigs.iter().filter(is_single_loop)) {
            self.unlink(path[path.len() - 1], path[0]);
        }
    }
}
