//! A *light* exchange: parcels climb the tree of reductions as far as they must, and come down it to their receivers.
//!
//! A full exchange costs a frame on every link even if nothing is sent. This one costs two for each node, but nearly
//! all of its bytes pass through the root. A *bag* is what crosses one edge of the tree, in one frame:
//!
//! ```text
//! bag = bytes posted: u64, parcels
//! ```
//!
//! On the way up, the number is that of the sender's subtree, and on the way down that of the whole team.

use std::collections::BTreeMap;

use crate::frame::Envelope;
use crate::{Grid, Parcel};

/// One node's sorting of the parcels that pass through it.
pub(crate) struct Sorting {
    grid: Grid,
    rank: usize,
    /// As far as this node knows.
    pub posted_bytes: u64,
    pub arrived: Vec<Parcel>,
    /// The parcels for each neighbour in the tree.
    onward: BTreeMap<usize, Vec<u8>>,
}

impl Sorting {
    pub fn new(grid: Grid, rank: usize) -> Self {
        Self { grid, rank, posted_bytes: 0, arrived: Vec::new(), onward: BTreeMap::new() }
    }

    /// Takes one of this node's own parcels.
    pub fn post(&mut self, to: usize, bytes: &[u8]) {
        assert!(to < self.grid.size(), "there is no member {to}");
        self.posted_bytes += bytes.len() as u64;
        self.sort(Envelope { from: self.rank, to, tag: 0, bytes });
    }

    /// Takes a neighbour's bag, unless it is malformed.
    pub fn unpack(&mut self, neighbour: usize, bag: &[u8]) -> Option<()> {
        let (posted, mut parcels) = bag.split_first_chunk()?;
        let known = if self.grid.parent(self.rank) == Some(neighbour) { 0 } else { self.posted_bytes };
        self.posted_bytes = known.checked_add(u64::from_le_bytes(*posted))?;
        while !parcels.is_empty() {
            self.sort(Envelope::read(&mut parcels).filter(|parcel| parcel.from.max(parcel.to) < self.grid.size())?);
        }
        Some(())
    }

    /// The bag for a neighbour.
    pub fn pack(&mut self, neighbour: usize) -> Vec<u8> {
        [&self.posted_bytes.to_le_bytes()[..], &self.onward.remove(&neighbour).unwrap_or_default()].concat()
    }

    fn sort(&mut self, parcel: Envelope) {
        if parcel.to == self.rank {
            self.arrived.push(Parcel { from: parcel.from, tag: parcel.tag, bytes: parcel.bytes.to_vec() });
        } else {
            parcel.write(self.onward.entry(self.grid.next_in_tree(self.rank, parcel.to)).or_default());
        }
    }
}
