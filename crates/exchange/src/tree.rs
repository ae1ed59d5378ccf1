//! Routes the messages of a *light* exchange. They climb the tree that reductions use as far as they must, and then
//! descend to their receivers.
//!
//! A full exchange costs a frame on every link even if nothing is sent. A light one costs two frames for each node, but
//! nearly all of its bytes pass through the root. All that crosses one edge of the tree in one direction is sent as one
//! *bundle*:
//!
//! ```text
//! bundle = bytes posted: u64, messages
//! ```
//!
//! On the way up, the number of bytes is the total of the sender's subtree. On the way down it is that of the whole
//! team.

use std::collections::BTreeMap;

use crate::frame::Envelope;
use crate::{Grid, Message};

/// Sorts the messages that pass through one node by where they go next.
pub(crate) struct TreeRouter {
    grid: Grid,
    rank: usize,
    /// The bytes that the team has sent, as far as this node has heard.
    pub posted_bytes: u64,
    pub arrived: Vec<Message>,
    /// The messages for each neighbour in the tree.
    onward: BTreeMap<usize, Vec<u8>>,
}

impl TreeRouter {
    pub fn new(grid: Grid, rank: usize) -> Self {
        Self { grid, rank, posted_bytes: 0, arrived: Vec::new(), onward: BTreeMap::new() }
    }

    /// Takes one of this node's own messages.
    pub fn post(&mut self, to: usize, bytes: &[u8]) {
        assert!(to < self.grid.size(), "there is no member {to}");
        self.posted_bytes += bytes.len() as u64;
        self.sort(Envelope { from: self.rank, to, tag: 0, bytes });
    }

    /// Takes the bundle from a neighbour. It returns `None` if the bundle is malformed.
    pub fn unpack(&mut self, neighbour: usize, bundle: &[u8]) -> Option<()> {
        let (posted, mut messages) = bundle.split_first_chunk()?;
        let known = if self.grid.parent(self.rank) == Some(neighbour) { 0 } else { self.posted_bytes };
        self.posted_bytes = known.checked_add(u64::from_le_bytes(*posted))?;
        while !messages.is_empty() {
            self.sort(Envelope::read(&mut messages).filter(|message| message.from.max(message.to) < self.grid.size())?);
        }
        Some(())
    }

    /// The bundle for a neighbour.
    pub fn pack(&mut self, neighbour: usize) -> Vec<u8> {
        [&self.posted_bytes.to_le_bytes()[..], &self.onward.remove(&neighbour).unwrap_or_default()].concat()
    }

    fn sort(&mut self, message: Envelope) {
        if message.to == self.rank {
            self.arrived.push(Message { from: message.from, tag: message.tag, bytes: message.bytes.to_vec() });
        } else {
            message.write(self.onward.entry(self.grid.next_in_tree(self.rank, message.to)).or_default());
        }
    }
}
