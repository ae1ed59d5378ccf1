//! Routes the messages of a *light* exchange, which takes three hops.
//!
//! 1. Each node sends all its messages to the *head* of its row in the grid.
//! 2. Each head sends every other head the messages for that head's row.
//! 3. Each head sends every node of its row the messages for that node.
//!
//! A full exchange costs a frame on every link even if nothing is sent, which makes n or 2√n frames for each of n nodes. A
//! light one costs three frames for each node, but all of its bytes pass through the √n heads. A small team
//! is a single row, and skips the second hop. All that crosses one link in one hop is sent as one *bundle*:
//!
//! ```text
//! bundle = bytes posted: u64, messages
//! ```
//!
//! The number of bytes is what the sender knows of: its own in the first hop, its row's in the second, and the whole
//! team's in the third.

use std::collections::BTreeMap;

use crate::frame::Envelope;
use crate::{Grid, Message};

const COUNT_BYTES: usize = size_of::<u64>();

fn empty_bundle() -> Vec<u8> {
    vec![0; COUNT_BYTES]
}

/// Sorts the messages that pass through one node by where they go next.
pub(crate) struct LightRouter {
    grid: Grid,
    rank: usize,
    /// The bytes that the team has sent, as far as this node has heard.
    pub posted_bytes: u64,
    pub arrived: Vec<Message>,
    /// The bundle for each neighbour, with room for its number of bytes.
    onward: BTreeMap<usize, Vec<u8>>,
}

impl LightRouter {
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
        let known = if self.grid.head(self.rank) == neighbour { 0 } else { self.posted_bytes };
        self.posted_bytes = known.checked_add(u64::from_le_bytes(*posted))?;
        while !messages.is_empty() {
            self.sort(Envelope::read(&mut messages).filter(|message| message.from.max(message.to) < self.grid.size())?);
        }
        Some(())
    }

    /// The bundle for a neighbour.
    pub fn pack(&mut self, neighbour: usize) -> Vec<u8> {
        let mut bundle = self.onward.remove(&neighbour).unwrap_or_else(empty_bundle);
        bundle[..COUNT_BYTES].copy_from_slice(&self.posted_bytes.to_le_bytes());
        bundle
    }

    fn sort(&mut self, message: Envelope) {
        if message.to == self.rank {
            self.arrived.push(Message { from: message.from, tag: message.tag, bytes: message.bytes.to_vec() });
        } else {
            message.write(
                self.onward.entry(self.grid.next_through_heads(self.rank, message.to)).or_insert_with(empty_bundle),
            );
        }
    }
}
