//! The first stage: finds where the reads lie in the anchors.
//!
//! The anchors' k-mers go into an [`AnchorIndex`], in which any sequence can be looked up. Each node then looks up the
//! reads of its own batches. Only the fingerprints of k-mers travel, and the positions stay with the batch. The pairs
//! that lie within one anchor give the sizes of the inserts.

mod bands;
mod entries;
mod filter;
mod fingerprints;
mod homes;
mod index;
mod inserts;
mod kmers;
mod mate_pairs;
mod middles;
mod packed_index;
mod questions;
mod reads;
mod short_mates;
mod source;
mod syncmers;
mod table;
mod usable;

pub(crate) use self::homes::IndexMemo;
pub(crate) use self::index::{AnchorIndex, Demand, LazyIndex};
pub use self::inserts::LaneSamples;
pub(crate) use self::inserts::measure as measure_inserts;
pub(crate) use self::kmers::ChosenKmers;
pub use self::mate_pairs::MateLibraries;
pub(crate) use self::mate_pairs::{ContigIndex, PlacedMatePairs};
pub(crate) use self::questions::Questions;
pub(crate) use self::reads::{BLOCK_PAIRS, PlacedBatch, PlacedBlock, PlacedReads};
pub use self::reads::{Batches, LaneShare, PlacementMemo};
pub(crate) use self::usable::{Strands, UsableReads};
