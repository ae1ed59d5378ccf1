//! One node's range of the contigs, once they have their names.

use std::sync::Arc;

use thresh_exchange::Result;
use thresh_shuffle::RecordList;

use super::bases::Bases;
use super::list::Contig;
use super::shelf::Shelf;
use crate::graph::UnitigBucket;
use crate::ids::IdRanges;
use crate::sorted::SortedSequences;

/// One node's contiguous range of the sorted contigs or alternates. Each is named by its position in the order.
pub struct Contigs {
    pub(super) k: usize,
    pub(super) names: IdRanges,
    pub(super) chunks: Chunks,
}

pub(super) enum Chunks {
    /// The unitigs of a graph, in its order.
    Unitigs(Arc<SortedSequences>),
    Listed {
        /// Records of [`Contig`]s.
        lists: Vec<RecordList>,
        shelf: Shelf,
        /// The words that the records and the pages of all nodes take at most.
        team_words: u64,
        any_is_long: bool,
    },
}

impl Contigs {
    /// The k of the last round.
    pub fn k(&self) -> usize {
        self.k
    }

    /// Says how many contigs there are, and which of them each node and each chunk holds.
    pub fn names(&self) -> &IdRanges {
        &self.names
    }

    /// The number of chunks into which this node's contigs are divided. Each is a task for one thread.
    pub fn chunks(&self) -> usize {
        self.names.local_buckets()
    }

    /// Visits the contigs of one chunk in order, each with its position among all.
    #[inline]
    pub fn for_each(&self, chunk: usize, mut visit: impl FnMut(u64, Contig)) -> Result<()> {
        self.try_for_each(chunk, |name, contig| {
            visit(name, contig);
            Ok(())
        })
    }

    /// Like [`for_each`](Self::for_each), with a visit that can fail.
    #[inline]
    pub fn try_for_each(&self, chunk: usize, mut visit: impl FnMut(u64, Contig) -> Result<()>) -> Result<()> {
        match &self.chunks {
            Chunks::Unitigs(unitigs) => UnitigBucket::load(unitigs, chunk)?.iter().try_for_each(|unitig| {
                visit(unitig.id, Contig::bare(Bases::Whole(unitig.sequence), self.k, unitig.total_count))
            }),
            Chunks::Listed { lists, shelf, .. } => {
                (self.names.of_local_bucket(chunk).zip(Contig::read_all(&lists[chunk].read()?, shelf)))
                    .try_for_each(|(name, contig)| visit(name, contig))
            }
        }
    }

    /// At least the words in all nodes' records of contigs. Plain unitigs have none.
    pub fn team_words(&self) -> u64 {
        if let Chunks::Listed { team_words, .. } = self.chunks { team_words } else { 0 }
    }

    /// Whether any node has a contig in [pages](Bases::Paged).
    pub fn any_is_long(&self) -> bool {
        matches!(self.chunks, Chunks::Listed { any_is_long: true, .. })
    }
}
