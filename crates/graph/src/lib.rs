//! The distributed de Bruijn graph: from each partition's solid k-mers to a unitig graph, and from contigs to text.
//!
//! A *junction* is a (k-1)-mer at which k-mers meet. The k-mer table is partitioned by junction, so the graph is
//! compacted in two steps, as in BCALM 2: first within each partition, and then across partitions.
//!
//! 1. A [`Compactor`] turns the k-mers of one partition into [`Fragments`] of unitigs.
//! 2. [`link`] sends each fragment to the node where it meets its neighbour from another partition.
//! 3. [`join()`] glues the fragments together, in a logarithmic number of rounds. The result is the [`Unitigs`].
//!    In the same rounds, walks through the [`KmerTable`] find the bridges over gaps in coverage.
//! 4. [`clean()`] glues those bridges in, and removes tips, bubbles and erroneous connections. It
//!    also leaves out the unitigs that are too short or too likely to be errors to be written.
//! 5. [`EditableGraph::merge_alleles`] merges the simple bubbles of a heterozygous sample, if there are read pairs.
//! 6. The unitigs, cleaned or not, are sorted and numbered. That makes a [`UnitigGraph`].
//! 7. [`Sequences`] are what is written: either the unitigs of a graph, or any paths through it. They are sorted and
//!    named, and give the [`Text`] of each file. The k-mers of any round that no contig holds become alternates.
//!
//! A function that takes a [`Team`](thresh_exchange::Team) is collective unless it says otherwise: every node must call
//! it, and in the same order. All data moves between nodes through [`thresh_shuffle`]. No
//! node ever holds more than its share of the graph, and no result depends on the number of nodes or threads.
//!
//! Whatever grows with the input is divided into buckets that are kept in the node's pool of memory, and go to disk when
//! that is full. A task loads one bucket, works on it and lets it go, so the graph may be far larger than the memory.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod checksum;
mod circles;
mod clean;
mod compact;
mod contigs;
mod end_record;
mod fields;
mod fragments;
mod glue;
mod graph;
mod ids;
mod join;
mod junction;
mod kept;
mod links;
mod measure;
mod partners;
mod paths;
mod piece;
mod rescue;
mod sequence;
mod sorted;

pub use checksum::KmerChecksum;
pub use circles::{Circles, Loops};
pub use clean::{Changes, EditableGraph, clean};
pub use compact::Compactor;
pub use contigs::{
    Bases, BasesBuf, Contig, ContigList, Contigs, LaterOutline, Outline, PAGE_BASES, SentPages, Sequences, Shelf,
    StoredContigs, Text, page_ranges,
};
pub use fragments::Fragments;
pub use graph::{Unitig, UnitigBucket, UnitigGraph};
pub use ids::{IdRanges, UnitigEnd, UnitigId};
pub use join::{Linked, Unitigs, find_bridges, join, link};
pub use kept::KeptList;
pub use links::{BucketLinks, Links};
pub use rescue::{KmerTable, Lookup};
pub use sequence::{Sequence, SequenceBuf};
pub use sorted::{Chunk, StoredChunk};
