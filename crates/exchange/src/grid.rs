//! Who is linked to whom.
//!
//! Nodes fill a grid row by row. A message goes along its sender's row to its receiver's column, then along that
//! column. With a single row this is direct sending; with a square, each node has about 2√n links. Senders in a short
//! last row borrow a full row for the columns that theirs lacks.

use serde::{Deserialize, Serialize};

/// How messages travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Routing {
    /// Whichever suits the size of the team.
    #[default]
    Auto,
    /// Every node is linked to every other.
    Direct,
    /// Each byte moves twice, over far fewer links and in larger frames.
    TwoHop,
}

/// The largest team that sends directly: see `journal/routing.md`.
const MOST_DIRECT: usize = 100;

/// The leg of a message's way that a link serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hop {
    /// To the receiver's column, from where the message may be relayed.
    First,
    /// Along that column, to the receiver.
    Second,
}

/// The links of a team.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    size: usize,
    columns: usize,
}

impl Grid {
    /// Lays out `size` nodes.
    pub fn new(size: usize, routing: Routing) -> Self {
        let direct = routing == Routing::Direct || routing == Routing::Auto && size <= MOST_DIRECT;
        Self { size, columns: if direct { size } else { (size - 1).isqrt() + 1 } }
    }

    /// The number of nodes.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The nodes that `rank` needs a connection to, ascending. The relation is symmetric.
    pub fn peers(&self, rank: usize) -> Vec<usize> {
        let sends_to = |from, to| self.next(from, to) == to || self.next(from, to % self.columns) == to;
        (0..self.size).filter(|&peer| peer != rank && (sends_to(rank, peer) || sends_to(peer, rank))).collect()
    }

    /// The node to which `from` hands a message for `to`.
    pub(crate) fn next(&self, from: usize, to: usize) -> usize {
        let column = to % self.columns;
        if from % self.columns == column {
            return to;
        }
        let in_row = from - from % self.columns + column;
        let full_rows = self.size / self.columns;
        if in_row < self.size { in_row } else { from % self.columns % full_rows * self.columns + column }
    }

    pub(crate) fn hop(&self, from: usize, to: usize) -> Hop {
        if from % self.columns == to % self.columns { Hop::Second } else { Hop::First }
    }

    /// In the tree of reductions, a row reports to its first node, and those report to node 0.
    pub(crate) fn parent(&self, rank: usize) -> Option<usize> {
        match rank % self.columns {
            0 => (rank > 0).then_some(0),
            column => Some(rank - column),
        }
    }

    /// Ascending, which makes a reduction merge its values in the order of ranks.
    pub(crate) fn children(&self, rank: usize) -> impl Iterator<Item = usize> {
        (rank + 1..self.size).filter(move |&child| self.parent(child) == Some(rank))
    }

    /// The child of `from` that has `to` beneath it, or else its parent.
    pub(crate) fn next_in_tree(&self, from: usize, to: usize) -> usize {
        let mut lineage = std::iter::successors(Some(to), |&node| self.parent(node));
        let child = lineage.find(|&node| self.parent(node) == Some(from));
        child.or(self.parent(from)).expect("every other node is beneath the root")
    }

    /// About how many frames a full exchange takes if it carries nothing.
    pub(crate) fn end_marks(&self) -> usize {
        self.size * (self.columns + self.size / self.columns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_message_arrives_in_two_hops_over_links_that_exist() {
        for size in (1..70).chain([997, 1000]) {
            let grid = Grid::new(size, Routing::TwoHop);
            let peers: Vec<_> = (0..size).map(|rank| grid.peers(rank)).collect();
            let linked = |a: usize, b| peers[a].binary_search(&b).is_ok();
            assert!(peers.iter().all(|peers| peers.len() <= 3 * size.isqrt() + 3));
            for from in 0..size {
                assert!(grid.parent(from).is_none_or(|parent| linked(from, parent)));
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
