//! Sorts the unitigs of a graph over all nodes, and numbers them.
//!
//! The order is the canonical one of [`thresh_rules`]. It begins with a hash of the first k-mer, so no sampling is
//! needed to divide it evenly. One shuffle sends each sequence to a bucket that covers a fixed range of hashes, and
//! each bucket is then sorted on its own. The buckets are in order from the first node's first to the last node's last.

use std::borrow::Cow;
use std::io;
use std::sync::{Arc, OnceLock};

use thresh_exchange::{Result, Team};
use thresh_pool::{Extent, Loaded, Spill, SpillCell};
use thresh_rules::{Carrying, sort_key};
use thresh_shuffle::{self as shuffle, Bucket, BucketLayout, Inbox, Record, Source, Word, sorted_by_hash};

use crate::ids::IdRanges;
use crate::piece::Piece;
use crate::sequence::Sequence;

/// One node's contiguous range of the sorted sequences.
#[derive(Clone)]
pub(crate) struct SortedSequences {
    pub k: usize,
    pub ids: IdRanges,
    /// The contents of each of this node's buckets.
    pub chunks: Vec<StoredChunk>,
}

impl SortedSequences {
    /// Sorts the records in the sources of all nodes, each of which must be on its canonical strand already.
    pub fn sort<const W: usize>(team: &Team, k: usize, layout: BucketLayout, sources: Vec<Source>) -> Result<Self> {
        let (_, inbox) = shuffle::all_to_all(team, layout, sources, |source, outbox| {
            source.for_each_slice(|records| {
                Piece::read_all(records)
                    .try_for_each(|piece| outbox.send_by_hash(bucket_hash::<W>(piece.sequence, k), &piece))
            })
        })?;
        Self::number(team, k, layout, StoredChunk::of_inbox::<W>(team, k, inbox)?)
    }

    /// Numbers the sequences in the chunks of all nodes, which takes a reduction.
    pub fn number(team: &Team, k: usize, layout: BucketLayout, chunks: Vec<StoredChunk>) -> Result<Self> {
        let counts = team.all_gather(Vec::from_iter(chunks.iter().map(|chunk| chunk.count as u64)))?;
        let ids = IdRanges::new(team, layout, counts.into_iter().flatten());
        Ok(Self { k, ids, chunks })
    }
}

/// A chunk that is kept in the node's pool of memory. Clones share it.
#[derive(Clone)]
pub struct StoredChunk {
    cell: Arc<SpillCell<Chunk>>,
    count: usize,
}

impl StoredChunk {
    /// Sorts the records that all nodes have sent to this one by their [`bucket_hash`].
    pub(crate) fn of_inbox<const W: usize>(team: &Team, k: usize, inbox: Inbox) -> Result<Vec<Self>> {
        inbox.map(team, |bucket| Chunk::sorted::<W>(bucket, k).store(team))
    }

    /// Gives the chunk, from disk if it has been spilled.
    pub fn read(&self) -> io::Result<Loaded<'_, Chunk>> {
        self.cell.read()
    }
}

/// The consecutive sequences that one bucket holds. They take a few hundred kilobytes, and are one thread's task.
#[derive(Default)]
pub struct Chunk {
    records: Vec<Word>,
    count: usize,
    /// The offset of each record. It is built on the first lookup by id, because most chunks are only read in order.
    offsets: OnceLock<Vec<u32>>,
}

impl Chunk {
    /// Copies pieces that are already in order.
    pub(crate) fn of<'a>(pieces: impl Iterator<Item = Piece<'a>>, most_words: usize) -> Self {
        let mut chunk = Self { records: Vec::with_capacity(most_words), ..Self::default() };
        for piece in pieces {
            piece.write(&mut chunk.records);
            chunk.count += 1;
        }
        chunk.records.shrink_to_fit();
        chunk
    }

    fn of_records(records: Vec<Word>) -> Self {
        Self { count: Piece::read_all(&records).count(), records, offsets: OnceLock::new() }
    }

    /// Hands the chunk to the node's pool.
    pub(crate) fn store(self, team: &Team) -> Result<StoredChunk> {
        Ok(StoredChunk { count: self.count, cell: Arc::new(SpillCell::new(self, team.pool())?) })
    }

    fn sorted<const W: usize>(bucket: Bucket, k: usize) -> Self {
        let mut unsorted = Vec::new();
        bucket.copy_to(&mut unsorted);
        drop(bucket);
        let piece_at = |offset: usize| Piece::read(&unsorted[offset..]);
        let (mut order, mut offset) = (Vec::new(), 0);
        for piece in Piece::read_all(&unsorted) {
            order.push((sort_key::<W>(piece.sequence.kmer(0, k)).0, offset));
            offset += piece.record.len();
        }
        let first_kmer = |offset| piece_at(offset).sequence.kmer::<W>(0, k);
        // The digests of a bucket lie in a narrow range, which is stretched over all hashes.
        let (least, most) = order.iter().fold((u64::MAX, 0), |(least, most), it| (least.min(it.0), most.max(it.0)));
        let shift = most.saturating_sub(least).leading_zeros();
        let mut order = sorted_by_hash(order, |&(digest, _)| (digest - least).unbounded_shl(shift));
        order.chunk_by_mut(|a, b| a.0 == b.0).for_each(|tied| tied.sort_unstable_by_key(|it| first_kmer(it.1)));
        Self::of(order.iter().map(|&(_, offset)| piece_at(offset)), unsorted.len())
    }

    /// The sequences that are carried into the next round.
    pub fn carried_on(&self, carrying: Carrying) -> impl Iterator<Item = Sequence<'_>> {
        self.pieces().filter(move |piece| carrying.takes(piece.coverage(carrying.k))).map(|piece| piece.sequence)
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = Piece<'_>> {
        Piece::read_all(&self.records)
    }

    /// The sequence at a position in this chunk.
    #[inline]
    pub(crate) fn piece(&self, index: usize) -> Piece<'_> {
        let offsets = self.offsets.get_or_init(|| {
            let (mut offsets, mut offset) = (Vec::with_capacity(self.count), 0);
            for piece in self.pieces() {
                offsets.push(u32::try_from(offset).expect("a bucket is far smaller than 32 GiB"));
                offset += piece.record.len();
            }
            offsets
        });
        Piece::read(&self.records[offsets[index] as usize..])
    }
}

impl Spill for Chunk {
    fn heap_bytes(&self) -> usize {
        self.records.heap_bytes() + self.count * size_of::<u32>()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        self.records.to_bytes()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        Self::of_records(Vec::from_bytes(bytes))
    }

    fn read(extent: &Extent) -> io::Result<Self> {
        extent.read().map(Self::of_records)
    }
}

/// The hash that picks the bucket of a sequence, which is on its canonical strand.
#[inline]
pub(crate) fn bucket_hash<const W: usize>(sequence: Sequence, k: usize) -> u64 {
    spread_evenly(sort_key::<W>(sequence.kmer(0, k)).0)
}

/// Makes the digests of first k-mers uniformly distributed, and keeps their order.
///
/// A sequence is written on the strand whose first k-mer has the lesser digest, so its digest is the lesser of two.
/// The share of such digests below x is 1 - (1 - x)^2, which is what this computes. Without it, the first node would
/// get twice its share of the sequences.
#[inline]
fn spread_evenly(digest: u64) -> u64 {
    !((u128::from(!digest).pow(2) >> 64) as u64)
}
