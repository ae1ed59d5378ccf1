//! The sequences that an assembly writes, in canonical form and order.
//!
//! Unlike the unitigs of a graph, contigs may share k-mers, because each copy of a repeat can be part of another contig.
//! No two contigs are equal, on either strand.

use std::ops::Add;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use thresh_dna::{mix, with_width};
use thresh_exchange::{Result, Team};
use thresh_rules::format::Visit;
use thresh_rules::sort_key;

use crate::graph::UnitigGraph;
use crate::ids::IdRanges;
use crate::paths::Path;
use crate::piece::{self, Piece};
use crate::sequence::Sequence;
use crate::shuffle::{Record, RecordList, Word};
use crate::sorted::{SortedSequences, StoredChunk};
use crate::storage::Source;

/// One node's contiguous range of the sorted contigs. The name of a contig is its position in the order.
pub struct Contigs {
    pub(crate) sorted: Arc<SortedSequences>,
    /// The paths that were added with the contigs on this node, wherever those contigs are now.
    pub(crate) paths: Vec<Arc<RecordList>>,
    /// The checksums of the contigs that this node has listed, and of the duplicates that it has left out.
    totals: ContigTotals,
}

/// A contig that this node holds.
#[derive(Clone, Copy, Debug)]
pub struct Contig<'a> {
    /// Its bases, on the canonical strand.
    pub sequence: Sequence<'a>,
    /// The sum of the counts of its k-mers.
    pub total_count: u64,
}

impl<'a> Contig<'a> {
    /// The bases, four to a byte with the first in the lowest bits.
    pub fn packed(&self) -> &'a [u8] {
        self.sequence.packed()
    }
}

/// Contigs that one thread has produced, and that are not yet sorted.
pub struct ContigList {
    k: usize,
    records: Vec<Word>,
    paths: Vec<Word>,
    checksum: u64,
}

impl ContigList {
    /// Makes an empty list for paths of k-mers of length `k`.
    pub fn new(k: usize) -> Self {
        Self { k, records: Vec::new(), paths: Vec::new(), checksum: 0 }
    }

    /// Adds a contig of at least k bases, which may be given on either strand.
    pub fn push(&mut self, sequence: Sequence, total_count: u64) {
        self.push_with_path(sequence, total_count, Vec::new());
    }

    /// Adds a contig, together with the unitigs that it visits from its first base to its last. A
    /// [`GfaWriter`](crate::GfaWriter) needs those. Without any, no path is kept.
    pub fn push_with_path(&mut self, sequence: Sequence, total_count: u64, mut visits: Vec<Visit>) {
        let (k, other) = (self.k, sequence.reversed_if(true));
        assert!(sequence.len() >= k, "a contig holds at least one k-mer");
        let by_first_kmer = with_width!(k, W => sort_key::<W>(other.kmer(0, k)).cmp(&sort_key(sequence.kmer(0, k))));
        // Both strands begin with the same k-mer if the contig begins and ends in an inverted repeat.
        let reverse = by_first_kmer.then_with(|| other.bases().cmp(sequence.bases())).is_lt();
        piece::write(&mut self.records, [false; 2], total_count, sequence.len(), sequence.reversed_if(reverse).words());
        self.checksum = self.checksum.wrapping_add(checksum(sequence.reversed_if(reverse), total_count));
        if reverse {
            visits = visits.into_iter().rev().map(|visit| visit.on_other_strand(sequence.len())).collect();
        }
        if !visits.is_empty() {
            Path { sequence: sequence.reversed_if(reverse), total_count, visits }.write(&mut self.paths);
        }
    }

    /// Hands the list to the node's pool of memory. Each task should do this with its own list before it ends.
    pub fn store(self, team: &Team) -> Result<StoredContigs> {
        let paths = (!self.paths.is_empty()).then(|| RecordList::new(self.paths, team.pool())).transpose()?;
        Ok(StoredContigs {
            k: self.k,
            records: RecordList::new(self.records, team.pool())?,
            paths: paths.map(Arc::new),
            checksum: self.checksum,
        })
    }
}

/// A [`ContigList`] that is complete, and that may have been spilled to disk.
pub struct StoredContigs {
    k: usize,
    records: RecordList,
    paths: Option<Arc<RecordList>>,
    checksum: u64,
}

impl Contigs {
    /// Takes each unitig of a graph as a contig, whose name is the unitig's id. Nothing is copied or sent.
    pub fn of_unitigs(graph: &UnitigGraph) -> Self {
        Self { sorted: graph.unitigs.clone(), paths: Vec::new(), totals: ContigTotals::default() }
    }

    /// Takes each contig as a unitig of a graph. No k-mer may occur twice among them.
    pub fn into_graph(self) -> UnitigGraph {
        UnitigGraph { unitigs: self.sorted }
    }

    /// Sorts and names the contigs in the lists of all nodes. Of contigs that are equal, only the one with the greatest
    /// total count is kept.
    pub fn sort(team: &Team, k: usize, lists: &[StoredContigs]) -> Result<Self> {
        assert!(lists.iter().all(|list| list.k == k), "all contigs are paths of k-mers of the same length");
        let paths = lists.iter().filter_map(|list| list.paths.clone()).collect();
        let (listed, left_out) = (lists.iter().map(|list| list.checksum).fold(0, u64::wrapping_add), AtomicU64::new(0));
        let note = |piece: Piece| _ = left_out.fetch_add(checksum(piece.sequence, piece.total_count), Relaxed);
        let lists = lists.iter().map(|list| Source::List(&list.records)).collect();
        let sorted =
            Arc::new(with_width!(k, W => SortedSequences::sort_noting_duplicates::<W>(team, k, lists, &note))?);
        Ok(Self { sorted, paths, totals: ContigTotals { bases: 0, listed, sorted: left_out.into_inner() } })
    }

    /// Reads the contigs back, and gives what all nodes have found. The whole team must call this.
    pub fn totals(&self, team: &Team) -> Result<ContigTotals> {
        let of_chunks = team.map(self.chunks().iter().collect(), |chunk: &StoredChunk| {
            let totals = |contig: Contig| ContigTotals {
                bases: contig.sequence.len() as u64,
                listed: 0,
                sorted: checksum(contig.sequence, contig.total_count),
            };
            Ok(chunk.read()?.contigs().map(totals).fold(ContigTotals::default(), Add::add))
        })?;
        team.all_reduce(of_chunks.into_iter().fold(self.totals, Add::add), Add::add)
    }

    /// The length of the k-mers that the contigs are paths of.
    pub fn k(&self) -> usize {
        self.sorted.k
    }

    /// Says how many contigs there are, and which names each node and each chunk holds.
    pub fn names(&self) -> &IdRanges {
        &self.sorted.ids
    }

    /// This node's contigs, divided into tasks for its threads.
    pub fn chunks(&self) -> &[StoredChunk] {
        &self.sorted.chunks
    }

    /// The number of contigs on this node.
    pub fn count(&self) -> u64 {
        let names = self.names().local();
        names.end - names.start
    }
}

/// The length of a set of contigs, and the two checksums that show whether sorting has lost or changed any.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ContigTotals {
    /// The bases in all contigs.
    pub bases: u64,
    /// The checksum of the contigs as they were added to their lists.
    pub listed: u64,
    /// The checksum of the sorted contigs, and of the duplicates that were left out. It must equal `listed`.
    pub sorted: u64,
}

impl Add for ContigTotals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bases: self.bases + other.bases,
            listed: self.listed.wrapping_add(other.listed),
            sorted: self.sorted.wrapping_add(other.sorted),
        }
    }
}

fn checksum(sequence: Sequence, total_count: u64) -> u64 {
    sequence.words().fold(mix(total_count) ^ sequence.len() as u64, |state, word| mix(state ^ word).wrapping_add(1))
}
