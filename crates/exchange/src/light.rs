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
//! bundle = sums, messages
//! ```
//!
//! The [`Sums`] are those that the sender knows of: its own in the first hop, its row's in the second, and the whole
//! team's in the third.

use std::collections::BTreeMap;

use crate::frame::Envelope;
use crate::{Grid, Message, Sums};

fn empty_bundle() -> Vec<u8> {
    vec![0; Sums::BYTES]
}

/// Sorts the messages that pass through one node by where they go next.
pub(crate) struct LightRouter {
    grid: Grid,
    rank: usize,
    /// The sums of the team, as far as this node has heard.
    pub sums: Sums,
    pub arrived: Vec<Message>,
    /// The bundle for each neighbour, with room for its sums.
    onward: BTreeMap<usize, Vec<u8>>,
}

impl LightRouter {
    pub fn new(grid: Grid, rank: usize) -> Self {
        Self { grid, rank, sums: Sums::default(), arrived: Vec::new(), onward: BTreeMap::new() }
    }

    /// Takes one of this node's own messages.
    pub fn post(&mut self, to: usize, tag: u64, bytes: &[u8]) {
        self.sort(Envelope { from: self.rank, to, tag, bytes });
    }

    /// Takes the bundle from a neighbour. It returns `None` if the bundle is malformed.
    pub fn unpack(&mut self, neighbour: usize, bundle: &[u8]) -> Option<()> {
        let (sums, mut messages) = bundle.split_first_chunk()?;
        let known = if self.grid.head(self.rank) == neighbour { Sums::default() } else { self.sums };
        self.sums = known + Sums::from_bytes(sums);
        while !messages.is_empty() {
            self.sort(Envelope::read(&mut messages).filter(|message| message.from.max(message.to) < self.grid.size())?);
        }
        Some(())
    }

    /// The bundle for a neighbour.
    pub fn pack(&mut self, neighbour: usize) -> Vec<u8> {
        let mut bundle = self.onward.remove(&neighbour).unwrap_or_else(empty_bundle);
        bundle[..Sums::BYTES].copy_from_slice(&self.sums.to_bytes());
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
