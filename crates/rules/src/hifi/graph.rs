//! The string graph of the reads that no other contains, once its transitive arcs are gone.
//!
//! Within the graph, reads are numbered by their positions along its paths. Nothing is ever deleted, so that what cleaning has
//! removed can be brought back and be laid out in its turn.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::overlaps::Arc;
use super::{ReadId, Vertex};

/// An arc between removed reads needs this percentage of the overlap of any rival in a draft.
const RIVAL_PERCENT: u64 = 70;

/// A read of the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node {
    /// Its id among all reads.
    pub id: ReadId,
    /// Its compressed bases.
    pub span: u32,
    /// The sum of its own [weight](super::Read::weight) and of those of the reads that it contains.
    pub weight: u32,
    /// As in its [`Overlaps`](super::overlaps::Overlaps).
    pub support: u16,
    /// Likewise.
    pub copy_tenths: u16,
}

/// What has become of a read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    InUse,
    /// Cleaning has removed it.
    Removed,
    /// It is in a draft.
    LaidOut,
    /// It is in an alternate, or in a path that is too thin to be true.
    Aside,
}

/// The graph. Each arc has its mirror image on the other strand.
pub struct Graph {
    nodes: Vec<Node>,
    states: Vec<State>,
    /// Those of each vertex are together. The ones that are in use come first, the longest overlap first.
    arcs: Vec<Arc>,
    /// For each vertex, where its arcs begin, how many it has, and how many are in use.
    lists: Vec<(u32, u8, u8)>,
    /// The vertices that had several arcs to begin with, in order.
    forks: Vec<Vertex>,
    /// Those that may have no arc, though their other strand has.
    ends: Vec<Vertex>,
}

/// Gives a function from the id of a node to the number of nodes with lesser ones.
fn ranks(nodes: &[Node]) -> impl Fn(ReadId) -> u32 + use<> {
    // For each 32 ids, which are nodes, and how many nodes come before them.
    let mut ranks = vec![(0_u32, 0_u32); nodes.iter().map(|it| it.id as usize / 32 + 1).max().unwrap_or(0)];
    nodes.iter().for_each(|node| ranks[node.id as usize / 32].0 |= 1 << (node.id % 32));
    (1..ranks.len()).for_each(|at| ranks[at].1 = ranks[at - 1].1 + ranks[at - 1].0.count_ones());
    move |id| {
        let (bits, before) = ranks[id as usize / 32];
        before + (bits & ((1 << (id % 32)) - 1)).count_ones()
    }
}

/// Numbers so many reads along their longest overlaps. Neighbours are then together in memory, which makes cleaning several times as fast.
fn along_paths(reads: usize, arcs: &[(Vertex, Arc)]) -> Vec<u32> {
    const UNNUMBERED: u32 = u32::MAX;
    // The number of each read, and for each of its strands the longest overlap and where that leads.
    let mut steps =
        Vec::from_iter((0..reads as u32).map(|read| (UNNUMBERED, [(0, Reverse(Vertex::new(read, false))); 2])));
    for (from, arc) in arcs {
        let best = &mut steps[from.read() as usize].1[usize::from(from.is_reversed())];
        *best = (arc.overlap, Reverse(arc.to)).max(*best);
    }
    let mut next = 0;
    for mut vertex in (0..2 * reads as u32).map(Vertex) {
        loop {
            let (number, best) = &mut steps[vertex.read() as usize];
            if *number == UNNUMBERED {
                (*number, next) = (next, next + 1);
            }
            vertex = best[usize::from(vertex.is_reversed())].1.0;
            if steps[vertex.read() as usize].0 != UNNUMBERED {
                break;
            }
        }
    }
    steps.iter().map(|it| it.0).collect()
}

impl Graph {
    /// The memory that laying out takes at most, for so many reads and arcs.
    pub fn bytes(nodes: u64, arcs: u64) -> u64 {
        80 * nodes + 32 * arcs
    }

    /// Takes the reads and their [irreducible](super::overlaps::irreducible) arcs, in any order. An arc stays if its mirror image has.
    ///
    /// Ids are hashes, so nearly every access by one misses the cache. Only [`along_paths`] has to wait for each in turn.
    pub fn new(given_nodes: Vec<Node>, mut given: Vec<(Vertex, Arc)>) -> Self {
        let rank_of = ranks(&given_nodes);
        let renamed = |vertex: Vertex, name: u32| Vertex::new(name, vertex.is_reversed());
        given
            .iter_mut()
            .flat_map(|(from, arc)| [from, &mut arc.to])
            .for_each(|it| *it = renamed(*it, rank_of(it.read())));
        let numbers = along_paths(given_nodes.len(), &given);
        let mut nodes = given_nodes.clone();
        given_nodes.into_iter().for_each(|node| nodes[numbers[rank_of(node.id) as usize] as usize] = node);
        let numbered = |vertex: Vertex| renamed(vertex, numbers[vertex.read() as usize]);
        given.iter_mut().for_each(|(from, _)| *from = numbered(*from));
        let (mut lists, mut arcs) = (vec![(0_u32, 0_u8, 0_u8); 2 * nodes.len()], vec![Arc::default(); given.len()]);
        given.iter().for_each(|(from, _)| lists[from.index()].1 += 1);
        (1..lists.len()).for_each(|at| lists[at].0 = lists[at - 1].0 + u32::from(lists[at - 1].1));
        for (from, arc) in given {
            let (start, _, used) = &mut lists[from.index()];
            arcs[*start as usize + usize::from(*used)] = arc;
            *used += 1;
        }
        let forks = Vec::from_iter((0..lists.len() as u32).map(Vertex).filter(|it| lists[it.index()].1 > 1));
        for (start, all, _) in forks.iter().map(|it| lists[it.index()]) {
            arcs[start as usize..][..all.into()].sort_unstable_by_key(|arc| (Reverse(arc.overlap), arc.to));
        }
        arcs.iter_mut().for_each(|arc| arc.to = numbered(arc.to));
        let mut graph = Self { states: vec![State::InUse; nodes.len()], nodes, arcs, lists, forks, ends: Vec::new() };
        graph.unlink_among(graph.vertices(), |graph, from, arc| graph.arc(arc.to.flipped(), from.flipped()).is_none());
        graph.lists.iter_mut().for_each(|list| list.1 = list.2);
        graph.find_ends();
        graph
    }

    pub(super) fn node(&self, vertex: Vertex) -> Node {
        self.nodes[vertex.read() as usize]
    }

    /// Both strands of all reads, whether they have been removed or not.
    pub(super) fn vertices(&self) -> impl Iterator<Item = Vertex> + use<> {
        (0..self.lists.len() as u32).map(Vertex)
    }

    #[inline]
    pub(super) fn arcs(&self, from: Vertex) -> &[Arc] {
        let (start, _, used) = self.lists[from.index()];
        &self.arcs[start as usize..][..used.into()]
    }

    /// The arcs that a vertex had before cleaning.
    pub(super) fn all_arcs(&self, from: Vertex) -> impl Iterator<Item = Arc> {
        let (start, all, _) = self.lists[from.index()];
        self.arcs[start as usize..][..all.into()].iter().copied()
    }

    /// The longest overlap that a vertex had with a read that is in a draft by now.
    pub(super) fn arc_to_draft(&self, from: Vertex) -> Option<Arc> {
        let arcs = self.all_arcs(from).filter(|arc| self.states[arc.to.read() as usize] == State::LaidOut);
        arcs.max_by_key(|&arc| (arc.overlap, arc))
    }

    /// The vertices that one overlaps by at least so much, whatever cleaning has removed, the longest overlaps first.
    pub(super) fn overlapped(&self, from: Vertex, least_overlap: u32) -> impl Iterator<Item = Vertex> {
        let mut found = Vec::new();
        let mut next = BinaryHeap::from_iter(self.all_arcs(from).map(|arc| (arc.overlap, arc.to)));
        std::iter::from_fn(move || {
            let (overlap, to) = std::iter::from_fn(|| next.pop()).find(|it| !found.contains(&it.1))?;
            let implied = |arc: Arc| ((overlap + arc.overlap).saturating_sub(self.node(to).span), arc.to);
            next.extend(self.all_arcs(to).map(implied));
            found.push(to);
            (overlap >= least_overlap).then_some(to)
        })
    }

    /// The number of arcs that lead to a vertex.
    pub(super) fn entries(&self, to: Vertex) -> usize {
        self.lists[to.flipped().index()].2.into()
    }

    pub(super) fn arc(&self, from: Vertex, to: Vertex) -> Option<Arc> {
        self.arcs(from).iter().copied().find(|arc| arc.to == to)
    }

    /// Removes an arc and its mirror image.
    pub(super) fn unlink(&mut self, from: Vertex, to: Vertex) {
        for (from, to) in [(from, to), (to.flipped(), from.flipped())] {
            if let Some(at) = self.arcs(from).iter().position(|arc| arc.to == to) {
                let (start, _, used) = &mut self.lists[from.index()];
                self.arcs[*start as usize..][at..usize::from(*used)].rotate_left(1);
                *used -= 1;
                self.ends.extend((*used == 0).then_some(from));
            }
        }
    }

    /// Brings back an arc and its mirror image, between two reads that have no other there.
    pub(super) fn relink(&mut self, from: Vertex, to: Vertex) {
        for (from, to) in [(from, to), (to.flipped(), from.flipped())] {
            let at = self.all_arcs(from).position(|arc| arc.to == to).expect("it had that arc");
            let (start, _, used) = &mut self.lists[from.index()];
            self.arcs[*start as usize..].swap(0, at);
            *used = 1;
        }
    }

    /// The vertices that have several arcs, in order.
    pub(super) fn forks(&self) -> Vec<Vertex> {
        self.forks.iter().copied().filter(|&it| self.arcs(it).len() > 1).collect()
    }

    fn is_end(&self, vertex: Vertex) -> bool {
        self.entries(vertex.flipped()) == 0 && self.entries(vertex) > 0
    }

    fn find_ends(&mut self) {
        self.ends = self.vertices().filter(|&it| self.is_end(it)).collect();
    }

    /// The vertices that have arcs, that none leads to, and that pass a test. One that fails it is not tried again.
    pub(super) fn sources(&mut self, is_wanted: impl Fn(&Self, Vertex) -> bool) -> Vec<Vertex> {
        self.ends = self.ends.iter().copied().filter(|&it| self.is_end(it) && is_wanted(self, it.flipped())).collect();
        self.ends.iter().map(|end| end.flipped()).collect()
    }

    /// Removes the arcs of some vertices that a test picks. It sees the graph as it was before.
    pub(super) fn unlink_among(
        &mut self,
        vertices: impl IntoIterator<Item = Vertex>,
        is_doomed: impl Fn(&Self, Vertex, &Arc) -> bool,
    ) {
        let mut doomed = Vec::new();
        for from in vertices {
            doomed.extend(self.arcs(from).iter().filter(|arc| is_doomed(self, from, arc)).map(|arc| (from, arc.to)));
        }
        doomed.into_iter().for_each(|(from, to)| self.unlink(from, to));
    }

    /// Removes a read, given either of its strands.
    pub(super) fn remove(&mut self, vertex: Vertex) {
        for from in [vertex, vertex.flipped()] {
            while let Some(arc) = self.arcs(from).last() {
                self.unlink(from, arc.to);
            }
        }
        self.states[vertex.read() as usize] = State::Removed;
    }

    /// Removes a read that is in a draft, so that it does not come back.
    pub(super) fn take(&mut self, vertex: Vertex) {
        self.remove(vertex);
        self.states[vertex.read() as usize] = State::LaidOut;
    }

    /// Notes that a read is no part of a contig, once all paths have been taken.
    pub(super) fn set_aside(&mut self, vertex: Vertex) {
        self.states[vertex.read() as usize] = State::Aside;
    }

    /// Leaves just the reads that have been removed, with the arcs that they had among each other, and says whether there are any.
    /// An arc stays out if a far longer one leads to a draft, since two removed ways would otherwise be joined through any short repeat.
    pub(super) fn invert(&mut self) -> bool {
        let inverted = |state| match state {
            State::Removed => State::InUse,
            State::InUse => State::LaidOut,
            done => done,
        };
        self.states.iter_mut().for_each(|state| *state = inverted(*state));
        for vertex in self.vertices() {
            if self.states[vertex.read() as usize] != State::InUse {
                self.lists[vertex.index()].2 = 0;
                continue;
            }
            let (start, all, _) = self.lists[vertex.index()];
            let is_used = |arc: &Arc| [vertex, arc.to].iter().all(|it| self.states[it.read() as usize] == State::InUse);
            let arcs = &mut self.arcs[start as usize..][..all.into()];
            arcs.sort_unstable_by_key(|arc| (!is_used(arc), Reverse(arc.overlap), arc.to));
            self.lists[vertex.index()].2 = arcs.iter().filter(|arc| is_used(arc)).count() as u8;
        }
        self.unlink_among(self.forks.clone(), |graph, from, arc| {
            let rival = graph.arc_to_draft(from).map_or(0, |it| it.overlap);
            100 * u64::from(arc.overlap) < RIVAL_PERCENT * u64::from(rival)
        });
        self.find_ends();
        self.states.contains(&State::InUse)
    }

    /// The path from a vertex for as long as it does not branch.
    pub(super) fn walk(&self, start: Vertex) -> impl Iterator<Item = Vertex> {
        std::iter::successors(Some(start), move |&at| match self.arcs(at) {
            [arc] if self.entries(arc.to) == 1 && arc.to.read() != start.read() => Some(arc.to),
            _ => None,
        })
    }

    /// All paths that do not branch, each on one strand.
    pub(super) fn unitigs(&self) -> Vec<Vec<Vertex>> {
        let (mut is_left, mut unitigs) = (Vec::from_iter(self.states.iter().map(|&it| it == State::InUse)), Vec::new());
        for vertex in self.vertices().step_by(2) {
            if std::mem::take(&mut is_left[vertex.read() as usize]) {
                let mut claim = |it: &Vertex| std::mem::take(&mut is_left[it.read() as usize]);
                let mut path =
                    Vec::from_iter(self.walk(vertex.flipped()).skip(1).take_while(&mut claim).map(Vertex::flipped));
                path.reverse();
                path.push(vertex);
                path.extend(self.walk(vertex).skip(1).take_while(claim));
                path.shrink_to_fit();
                unitigs.push(path);
            }
        }
        unitigs
    }

    /// Whether one of those is a circle that nothing else is linked to.
    pub(super) fn is_closed(&self, path: &[Vertex]) -> bool {
        self.entries(path[0]) == 1 && matches!(self.arcs(path[path.len() - 1]), [arc] if arc.to == path[0])
    }

    pub(super) fn weight(&self, path: &[Vertex]) -> u64 {
        path.iter().map(|&vertex| u64::from(self.node(vertex).weight)).sum()
    }
}
