//! The string graph of the reads that no other contains, once its transitive arcs are gone.
//!
//! Within the graph, reads are numbered by their positions along its paths. Nothing is ever deleted, so that what cleaning has
//! removed can be brought back and be laid out in its turn.

use super::overlaps::Arc;
use super::{ReadId, Vertex};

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
}

/// The graph. Each arc has its mirror image on the other strand.
pub struct Graph {
    nodes: Vec<Node>,
    states: Vec<State>,
    /// Those of each vertex are together. The ones that are in use come first, the longest overlap first.
    arcs: Vec<Arc>,
    /// For each vertex, where its arcs begin, how many it has, and how many are in use.
    lists: Vec<(u32, u8, u8)>,
}

impl Graph {
    /// The memory that laying out takes at most, for so many reads and arcs.
    pub fn bytes(nodes: u64, arcs: u64) -> u64 {
        80 * nodes + 32 * arcs
    }

    /// Takes the reads and their [irreducible](super::overlaps::irreducible) arcs, in any order. An arc stays if its mirror image has.
    pub fn new(nodes: Vec<Node>, arcs: Vec<(Vertex, Arc)>) -> Self {
        let mut graph = Self::by_ids(nodes, arcs).along_paths();
        graph.unlink_all(|graph, from, arc| graph.arc(arc.to.flipped(), from.flipped()).is_none());
        graph.lists.iter_mut().for_each(|list| list.1 = list.2);
        graph
    }

    /// Numbers the reads in the order of their ids.
    fn by_ids(mut nodes: Vec<Node>, mut given: Vec<(Vertex, Arc)>) -> Self {
        nodes.sort_unstable_by_key(|node| node.id);
        given.sort_unstable_by_key(|&(from, arc)| {
            (u128::from(from.0) << 32 | u128::from(!arc.overlap)) << 32 | u128::from(arc.to.0)
        });
        // For each 32 ids, which are nodes, and how many nodes come before them.
        let mut ranks = vec![(0_u32, 0_u32); nodes.last().map_or(0, |last| last.id as usize / 32 + 1)];
        for (number, node) in (0..nodes.len() as u32).zip(&nodes).rev() {
            let rank = &mut ranks[node.id as usize / 32];
            *rank = (rank.0 | 1 << (node.id % 32), number);
        }
        let numbered = |vertex: Vertex| {
            let (bits, before) = ranks[vertex.read() as usize / 32];
            Vertex::new(before + (bits & ((1 << (vertex.read() % 32)) - 1)).count_ones(), vertex.is_reversed())
        };
        let mut lists = vec![(0, 0, 0); 2 * nodes.len()];
        for (at, (from, _)) in (0..given.len() as u32).zip(&given).rev() {
            let list: &mut (u32, u8, u8) = &mut lists[numbered(*from).index()];
            *list = (at, list.1 + 1, list.1 + 1);
        }
        let arcs = given.into_iter().map(|(_, arc)| Arc { to: numbered(arc.to), ..arc }).collect();
        Self { states: vec![State::InUse; nodes.len()], nodes, arcs, lists }
    }

    /// Numbers them along their longest overlaps instead. Neighbours are then together in memory, which makes cleaning several times as fast.
    fn along_paths(self) -> Self {
        const UNNUMBERED: u32 = u32::MAX;
        let (mut numbers, mut order) = (vec![UNNUMBERED; self.nodes.len()], Vec::with_capacity(self.nodes.len()));
        for start in self.vertices() {
            let mut next = Some(start);
            while let Some(vertex) = next {
                if numbers[vertex.read() as usize] == UNNUMBERED {
                    numbers[vertex.read() as usize] = order.len() as u32;
                    order.push(vertex.read());
                }
                next =
                    self.arcs(vertex).first().map(|arc| arc.to).filter(|to| numbers[to.read() as usize] == UNNUMBERED);
            }
        }
        let (mut arcs, mut lists) = (Vec::with_capacity(self.arcs.len()), Vec::with_capacity(self.lists.len()));
        for from in order.iter().flat_map(|&read| [false, true].map(|reverse| Vertex::new(read, reverse))) {
            let own = self.arcs(from);
            lists.push((arcs.len() as u32, own.len() as u8, own.len() as u8));
            arcs.extend_from_slice(own);
        }
        arcs.iter_mut().for_each(|arc| arc.to = Vertex::new(numbers[arc.to.read() as usize], arc.to.is_reversed()));
        let nodes = order.into_iter().map(|read| self.nodes[read as usize]).collect();
        Self { nodes, states: self.states, arcs, lists }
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

    /// The longest overlap that a vertex had with a read that is in a draft by now.
    pub(super) fn arc_to_draft(&self, from: Vertex) -> Option<Arc> {
        let (start, all, _) = self.lists[from.index()];
        let arcs = self.arcs[start as usize..][..all.into()].iter().copied();
        arcs.filter(|arc| self.states[arc.to.read() as usize] == State::LaidOut).max_by_key(|&arc| (arc.overlap, arc))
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
            }
        }
    }

    /// Removes the arcs that a test picks. It sees the graph as it was before.
    pub(super) fn unlink_all(&mut self, is_doomed: impl Fn(&Self, Vertex, &Arc) -> bool) {
        let mut doomed = Vec::new();
        for from in self.vertices() {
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

    /// Leaves just the reads that have been removed, with all arcs that they had among each other.
    pub(super) fn invert(&mut self) {
        let inverted = |state| if state == State::Removed { State::InUse } else { State::LaidOut };
        self.states.iter_mut().for_each(|state| *state = inverted(*state));
        for vertex in self.vertices() {
            let (start, all, _) = self.lists[vertex.index()];
            let is_used = |arc: &Arc| [vertex, arc.to].iter().all(|it| self.states[it.read() as usize] == State::InUse);
            let arcs = &mut self.arcs[start as usize..][..all.into()];
            arcs.sort_unstable_by_key(|arc| (!is_used(arc), std::cmp::Reverse(arc.overlap), arc.to));
            self.lists[vertex.index()].2 = arcs.iter().filter(|arc| is_used(arc)).count() as u8;
        }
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

    pub(super) fn weight(&self, path: &[Vertex]) -> u64 {
        path.iter().map(|&vertex| u64::from(self.node(vertex).weight)).sum()
    }
}
