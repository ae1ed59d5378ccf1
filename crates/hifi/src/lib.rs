//! Assembles accurate long reads alone. [`thresh_rules::hifi`] has the rules and explains the words. This crate moves the data.
//!
//! | Module | Who does the work | What travels |
//! |---|---|---|
//! | `reads` | Whoever scans a batch, and the owner of each read's hash | The tokens, at 4 bytes for 115 bases |
//! | `index` | The read's *home*, which follows from its id, and the owner of each seed's key | The tokens, 16 bytes for each seed, and 8 back |
//! | `partners` | The owner of each *group*: the reads that have the same least seed of one copy, and later the same least neighbour | Each list of places and each partner, once for a bucket of groups |
//! | `graph` | The homes, and then the roomiest node | The arcs, and of each vertex its list for each neighbour |
//! | `alleles` | The homes, the owners of the markers and of the sections, and then the roomiest node | 32 bytes for each token of the drafts, twice |
//! | `tiles` | The homes, whoever scans a batch, and the owner of each tile | Each read's bases, once |
//! | `contigs` | The owner of each draft | The bases of its tiles |
//!
//! Every function that takes a [`Team`](thresh_exchange::Team) is collective. All that grows with the input is in the node's pool and
//! can spill, with two exceptions. Every node has three bits for each read. And the node with the largest pool lays out the reduced graph, which takes
//! [about 150 bytes](thresh_rules::hifi::graph::Graph::bytes) for each read that no other contains: 7% of the bases of each haplotype.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod alleles;
mod contigs;
mod graph;
mod index;
mod lists;
mod partners;
mod read_set;
mod reads;
mod records;
mod tiles;

pub use crate::contigs::{Spelt, spell};
pub use crate::graph::{Layout, Reduced, reduce};
pub use crate::index::Index;
pub use crate::reads::{Collector, Reads, ReadsSummary, bases_of};
pub use crate::tiles::Tiles;

/// Follows the work of one node, and checks what must be conserved.
pub trait Watcher: Sync {
    /// There are so many more units of work to do.
    fn expect(&self, units: usize);
    /// One is done.
    fn advance(&self);
    /// Ends the job unless the two numbers are equal.
    fn verify(&self, what: &str, found: u64, expected: u64) -> thresh_exchange::Result<()>;
}
