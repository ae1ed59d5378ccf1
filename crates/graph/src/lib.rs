//! The distributed de Bruijn graph: from each partition's solid k-mers to the text of the contigs.
//!
//! 1. A [`Compactor`] turns one partition into pieces of unitigs, and adds them to its shard's [`Fragments`].
//! 2. [`link`] sends the fragments to meet their neighbours from other partitions.
//! 3. [`join()`] glues them in a logarithmic number of rounds, and sorts the resulting [`Contigs`] over the team.
//! 4. [`clean()`], unless unitigs are wanted, bridges gaps in coverage and removes errors.
//! 5. A [`Printer`] names them and writes their text.
//!
//! All but the first step are collective: every node of a [`Team`](thresh_exchange::Team) calls them, in the same
//! order. No node ever holds more than its share, and the text depends on nothing but the set of solid k-mers.
//!
//! Beneath the steps, a path of k-mers is a `piece`, which holds a `sequence` and ends at a `junction`. Pieces and the
//! `visit`s of their ends travel by `shuffle`, the only module that exchanges. Steps 3 and 4 share `glue`.

mod checksum;
mod clean;
mod compact;
mod contigs;
mod end_record;
mod fragments;
mod glue;
mod join;
mod junction;
mod links;
mod partners;
mod piece;
mod printer;
mod sequence;
mod shuffle;

pub use checksum::KmerChecksum;
pub use clean::{Changes, KmerTable, clean};
pub use compact::Compactor;
pub use contigs::{Chunk, Contigs};
pub use fragments::Fragments;
pub use join::{Linked, join, link};
pub use piece::Piece;
pub use printer::Printer;
pub use sequence::Sequence;
