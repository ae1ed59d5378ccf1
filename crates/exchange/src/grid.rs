//! Decides which nodes of a team are connected, and which way a message takes.
//!
//! The nodes fill a grid row by row. Reductions and light exchanges go through the head of each row. A small team is a
//! single row, and a large one is square.
//!
//! The messages of a full exchange go directly, unless they are *relayed*. A relayed message goes along its sender's
//! row to its receiver's column, and then along that column, so each of n nodes has only about 2√n links. If the last
//! row is short, its nodes use a full row to reach the columns that theirs lacks.
//!
//! A large team that sends directly still relays its [`remainders`](crate::remainders), or many exchanges would consist mostly of end marks.

use serde::{Deserialize, Serialize};

/// How messages travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Routing {
    /// Messages are relayed only if a host would otherwise have too many links: see [`Routing::on_hosts`].
    #[default]
    Auto,
    /// Every node is linked to every other.
    Direct,
    /// Messages are relayed once. Each byte moves twice, but over far fewer links and in larger frames.
    TwoHop,
}

/// The largest team that is a single row. It sends directly even if it shares one host: see `journal/routing.md`.
const LONGEST_ROW: usize = 100;
/// A larger team sends directly if the nodes of no host would then have more links than this, all together.
const LINKS_PER_HOST_MAX: usize = 2000;
/// A full exchange costs a frame, its end mark, on every link. In the time that each such frame takes, the head of a row
/// can pass on about this many bytes of a light exchange, if all nodes share the same cores.
const LIGHT_BYTES_PER_END_MARK: usize = 64;
/// The same for each end mark of a single node, which is what counts if every node has cores of its own.
const LIGHT_BYTES_PER_LINK: usize = 8 << 10;

/// One thread finishes a remainder of so many bytes in about ten milliseconds. The team would need ten to thirty steps.
const LEAST_GATHERED_BYTES: usize = 1 << 20;

/// A team of more nodes than this relays its remainders. It then sends under a third as many end marks.
const ALWAYS_DIRECT_NODES_MAX: usize = 48;

/// Each node of a large team has so many [watchers](Grid::watchers).
const WATCHERS: usize = 4;

impl Routing {
    /// Settles [`Routing::Auto`] for a job of so many nodes, of which at most `nodes_per_host` share a host. Without
    /// this, all nodes are taken to share one.
    ///
    /// A link costs a handshake, some memory and a frame in every step, whatever the input. A second hop costs by the
    /// byte. Between hosts the bytes cost more, and among very many nodes on one host the links do.
    pub fn on_hosts(self, nodes: usize, nodes_per_host: usize) -> Self {
        if self == Self::Auto && nodes * nodes_per_host <= LINKS_PER_HOST_MAX { Self::Direct } else { self }
    }
}

/// Which of a message's two hops a link is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hop {
    /// The link leads to the receiver's column, where the message may have to be relayed.
    First,
    /// The link leads along a column, to the receiver itself.
    Second,
}

/// The links of a team.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    size: usize,
    columns: usize,
    is_relayed: bool,
    /// The node at which reductions end.
    root: usize,
}

impl Grid {
    /// Lays out `size` nodes.
    pub fn new(size: usize, routing: Routing) -> Self {
        let is_square = routing == Routing::TwoHop || size > LONGEST_ROW;
        let is_relayed = is_square && routing != Routing::Direct;
        Self { size, columns: if is_square { (size - 1).isqrt() + 1 } else { size }, is_relayed, root: 0 }
    }

    /// The grid along which remainders go, if they are relayed and other messages are not.
    pub(crate) fn for_remainders(self) -> Option<Self> {
        (!self.is_relayed && self.size > ALWAYS_DIRECT_NODES_MAX).then(|| Self::new(self.size, Routing::TwoHop))
    }

    /// The most bytes that the whole team sends in a light exchange. Each head can then pass on its part in the time that
    /// an exchange of remainders takes.
    pub(crate) fn light_bytes_of_team(&self) -> u64 {
        let most = self.for_remainders().map_or(usize::MAX, |small| LIGHT_BYTES_PER_LINK * 2 * small.columns);
        let per_head = self.light_bytes().min(most);
        (per_head * self.heads().len()) as u64
    }

    /// The same grid, with the root whose turn it is in this step.
    ///
    /// All frames of a reduction pass the root. If that were always the same node, nobody could tell a fault of its
    /// network from a network that is slow for all.
    pub(crate) fn in_step(self, step: u32) -> Self {
        let (step, rows) = (step as usize, self.size.div_ceil(self.columns));
        Self { root: if rows == 1 { step % self.size } else { step % rows * self.columns }, ..self }
    }

    pub(crate) fn root(&self) -> usize {
        self.root
    }

    pub(crate) fn is_relayed(&self) -> bool {
        self.is_relayed
    }

    /// The number of nodes.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The ranks that the node `rank` needs a connection to, in ascending order. The relation is symmetric.
    pub fn peers(&self, rank: usize) -> Vec<usize> {
        let sends_to = |from, to| self.next(from, to) == to || self.next(from, to % self.columns) == to;
        (0..self.size).filter(|&peer| peer != rank && (sends_to(rank, peer) || sends_to(peer, rank))).collect()
    }

    /// The few peers that a node of a large team pings often. Pinging all links as often would cost too much, so these are the first
    /// to miss it. They are far apart, so that they seldom share a host or a rack.
    pub fn watchers(&self, rank: usize) -> impl Iterator<Item = usize> + use<> {
        let (size, count) = (self.size, if self.for_remainders().is_some() { WATCHERS } else { 0 });
        (1..=count).map(move |part| (rank + part * size / (WATCHERS + 1)) % size)
    }

    /// The part of the usual time after which `from` pings its idle link to `to`. All links fall idle together, at the end of a
    /// step. In a team of 1,000, their pings would then come in bursts that hold a step up for seconds.
    pub(crate) fn part_of_ping_interval(&self, from: usize, to: usize) -> f64 {
        let distance = self.for_remainders().map_or(0, |_| (to + self.size - from) % self.size);
        1.0 - distance as f64 / (4 * self.size) as f64
    }

    /// The node to which `from` hands a message for `to`.
    pub(crate) fn next(&self, from: usize, to: usize) -> usize {
        let column = to % self.columns;
        if !self.is_relayed || from % self.columns == column {
            return to;
        }
        let in_row = from - from % self.columns + column;
        let full_rows = self.size / self.columns;
        if in_row < self.size { in_row } else { from % self.columns % full_rows * self.columns + column }
    }

    /// Whether `to` is the node to which `from` hands all messages for another column.
    pub(crate) fn is_first_hop(&self, from: usize, to: usize) -> bool {
        self.hop(from, to) == Hop::First && self.next(from, to) == to
    }

    pub(crate) fn hop(&self, from: usize, to: usize) -> Hop {
        if self.is_relayed && from % self.columns == to % self.columns { Hop::Second } else { Hop::First }
    }

    /// The parent of a node in the tree along which reductions go. The nodes of a row report to its head, and the heads
    /// report to the root.
    pub(crate) fn parent(&self, rank: usize) -> Option<usize> {
        [self.head(rank), self.root].into_iter().find(|&above| above != rank)
    }

    /// The children of a node in that tree. They ascend, which lets a reduction merge its values in the order of ranks.
    pub(crate) fn children(&self, rank: usize) -> impl Iterator<Item = usize> + Clone {
        (0..self.size).filter(move |&child| self.parent(child) == Some(rank))
    }

    /// The head of the row that `rank` is in. It is the row's first node, or the root if there is only one row.
    pub(crate) fn head(&self, rank: usize) -> usize {
        rank - rank % self.columns + self.root % self.columns
    }

    /// The head of each row. They are all linked to each other, since they make up a column.
    pub(crate) fn heads(&self) -> impl ExactSizeIterator<Item = usize> + Clone {
        (self.head(0)..self.size).step_by(self.columns)
    }

    /// The other nodes in the row of a head.
    pub(crate) fn rest_of_row(&self, head: usize) -> impl Iterator<Item = usize> + Clone {
        let first = head - head % self.columns;
        (first..self.size.min(first + self.columns)).filter(move |&rank| rank != head)
    }

    /// The node to which `from` hands a message for `to` in a light exchange.
    pub(crate) fn next_through_heads(&self, from: usize, to: usize) -> usize {
        match (self.head(from), self.head(to)) {
            (own, _) if own != from => own,
            (own, other) if own != other => other,
            _ => to,
        }
    }

    /// The greatest remainder of work in many rounds that one node finishes alone.
    pub(crate) fn most_gathered_bytes(&self) -> usize {
        self.light_bytes().clamp(LEAST_GATHERED_BYTES, 2 * LEAST_GATHERED_BYTES)
    }

    /// The bytes that one node can handle in the time that a full exchange takes even if it carries no message.
    pub(crate) fn light_bytes(&self) -> usize {
        let links = if self.is_relayed { self.columns + self.size / self.columns } else { self.size + 1 };
        let on_shared_cores = LIGHT_BYTES_PER_END_MARK * self.size * links;
        if self.is_relayed { on_shared_cores } else { on_shared_cores.min(LIGHT_BYTES_PER_LINK * links) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_team_on_few_hosts_relays() {
        let links = |nodes, per_host| Grid::new(nodes, Routing::Auto.on_hosts(nodes, per_host)).peers(0).len();
        assert_eq!([(100, 100), (400, 1), (400, 4), (1000, 1)].map(|it| links(it.0, it.1)), [99, 399, 399, 999]);
        assert_eq!([(121, 121), (900, 125)].map(|it| links(it.0, it.1)), [20, 58]);
    }

    #[test]
    fn every_message_arrives_in_two_hops_over_links_that_exist() {
        for size in (1..70).chain([997, 1000]) {
            let grid = Grid::new(size, Routing::TwoHop);
            let peers: Vec<_> = (0..size).map(|rank| grid.peers(rank)).collect();
            let linked = |a: usize, b| peers[a].binary_search(&b).is_ok();
            assert!(peers.iter().all(|peers| peers.len() <= 3 * size.isqrt() + 3));
            for from in 0..size {
                assert!((0..70).filter_map(|step| grid.in_step(step).parent(from)).all(|parent| linked(from, parent)));
                for to in (0..size).filter(|&to| to != from) {
                    let relay = grid.next(from, to);
                    assert!(linked(from, relay) && linked(relay, from));
                    assert!(relay == to || linked(relay, to) && grid.next(relay, to) == to);
                    assert!(relay == to || (grid.hop(from, relay), grid.hop(relay, to)) == (Hop::First, Hop::Second));
                }
            }
        }
    }
}
