//! Finished contigs, sorted over the team.
//!
//! The sort key is a hash, so one exchange sends each contig to a bucket that covers a fixed range of keys, and the
//! buckets, each sorted alone, are in order from the first node's first to the last node's last.

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_rules::sort_key;

use crate::checksum::KmerChecksum;
use crate::piece::Piece;
use crate::sequence::Word;
use crate::shuffle::{self, BucketLayout};

/// This node's contiguous range of the sorted contigs.
pub struct Contigs {
    pub(crate) k: usize,
    pub(crate) layout: BucketLayout,
    /// One for each of this node's buckets.
    pub(crate) chunks: Vec<Chunk>,
    pub(crate) join_rounds: u32,
}

/// Consecutive contigs: a few hundred kilobytes of them, and the unit of work for a thread.
pub struct Chunk {
    pub(crate) records: Vec<Word>,
    pub(crate) count: usize,
}

impl Contigs {
    /// Sorts whole contigs, given in lists of records in canonical form.
    pub(crate) fn sort<const W: usize>(team: &Team, k: usize, lists: Vec<&[Word]>, join_rounds: u32) -> Result<Self> {
        let layout = BucketLayout::for_lists(team, &lists)?;
        let (_, arrived) = shuffle::shuffle(team, layout, lists, |list, outbox| {
            Piece::read_all(list).try_for_each(|contig| {
                let (digest, _) = sort_key::<W>(contig.sequence.kmer(0, k));
                outbox.push_by_hash(evened(digest), contig.record)
            })
        })?;
        let chunks = team.map(arrived.buckets(), |runs| Ok(Chunk::sorted::<W>(&runs, k)))?;
        Ok(Self { k, layout, chunks, join_rounds })
    }

    /// Sorts the contigs of saved chunks over the team, which need not be the team that saved them. Each node passes any
    /// share of the chunks, as [`Chunk::to_bytes`] gave them.
    pub fn restore(team: &Team, k: usize, chunks: &[Vec<u8>]) -> Result<Self> {
        let lists = chunks.iter().map(|bytes| bytes.as_chunks().0).collect();
        with_width!(k, W => Self::sort::<W>(team, k, lists, 0))
    }

    /// The length of their k-mers.
    pub fn k(&self) -> usize {
        self.k
    }

    /// The rounds of gluing that made them: the same on every node.
    pub fn join_rounds(&self) -> u32 {
        self.join_rounds
    }

    /// This node's contigs, in shares for threads.
    pub fn chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    /// The number of this node's contigs.
    pub fn count(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.count as u64).sum()
    }

    /// The k-mers of this node's contigs, read off their sequences. No other node is involved.
    pub fn kmer_checksum(&self, team: &Team) -> Result<KmerChecksum> {
        let of_chunk = |chunk: &Chunk| Ok(with_width!(self.k, W => KmerChecksum::of::<W>(chunk.contigs(), self.k)));
        Ok(team.map(self.chunks.iter().collect(), of_chunk)?.into_iter().sum())
    }
}

impl Chunk {
    fn sorted<const W: usize>(runs: &[&[Word]], k: usize) -> Self {
        let unsorted = runs.concat();
        let first_kmer = |offset: usize| Piece::read(&unsorted[offset..]).sequence.kmer::<W>(0, k);
        let (mut order, mut offset) = (Vec::new(), 0);
        for contig in Piece::read_all(&unsorted) {
            order.push((sort_key::<W>(contig.sequence.kmer(0, k)).0, offset));
            offset += contig.record.len();
        }
        order.sort_unstable_by_key(|&(digest, _)| digest);
        for tied in order.chunk_by_mut(|left, right| left.0 == right.0).filter(|tied| tied.len() > 1) {
            tied.sort_unstable_by_key(|&(_, offset)| sort_key(first_kmer(offset)));
        }
        let mut records = Vec::with_capacity(unsorted.len());
        order.iter().for_each(|&(_, offset)| records.extend_from_slice(Piece::read(&unsorted[offset..]).record));
        Self { records, count: order.len() }
    }

    /// The contigs in the form that [`Contigs::restore`] takes.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.records.as_flattened().to_vec()
    }

    /// The contigs, in order.
    pub fn contigs(&self) -> impl Iterator<Item = Piece<'_>> {
        Piece::read_all(&self.records)
    }
}

/// Makes the digests of first k-mers uniform, and keeps their order.
///
/// Such a digest is the lesser of two, one for each strand, so the share of them below x is 1 - (1 - x)^2. Without
/// this, the first node would get twice its share.
#[inline]
fn evened(digest: u64) -> u64 {
    !((u128::from(!digest).pow(2) >> 64) as u64)
}
