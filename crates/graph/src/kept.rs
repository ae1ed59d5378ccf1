//! The unitigs that are in no graph any more, and whose k-mers must still be [written](thresh_rules::alternates).

use std::io;

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_pool::Priority;
use thresh_shuffle::{Record, RecordList, Word};

use crate::checksum::KmerChecksum;
use crate::piece::Piece;
use crate::sequence::Sequence;

/// Some unitigs of one round. They have no ids and no links, and any node may hold any of them.
pub struct KeptList {
    /// The k of that round.
    pub k: usize,
    pub(crate) records: RecordList,
    pub(crate) kmers: u64,
}

impl KeptList {
    /// They are read only when the contigs are finished, so they go to disk before the graph does.
    pub(crate) fn new(team: &Team, k: usize, records: Vec<Word>) -> Result<Self> {
        let kmers = Piece::read_all(&records).map(|piece| (piece.sequence.len() + 1 - k) as u64).sum();
        Ok(Self { k, kmers, records: RecordList::with_priority(records, Priority::Low, team.pool())? })
    }

    /// Takes the bytes of any [portion](crate::UnitigGraph::portion) of a graph, which are its records and then their k.
    pub fn of_portion(team: &Team, bytes: &[u8]) -> Result<Self> {
        let (records, tail) = bytes.as_chunks();
        Self::new(team, tail[0].into(), records.to_vec())
    }

    /// Gives such bytes.
    pub fn to_portion(&self) -> io::Result<Vec<u8>> {
        Ok([self.records.read()?.as_flattened(), &[self.k as u8]].concat())
    }

    /// Visits each unitig, with the sum of the counts of its k-mers.
    pub fn try_for_each(&self, mut visit: impl FnMut(Sequence, u64) -> Result<()>) -> Result<()> {
        Piece::read_all(&self.records.read()?).try_for_each(|piece| visit(piece.sequence, piece.counts.total))
    }

    /// The checksum of its k-mers.
    pub fn checksum(&self) -> Result<KmerChecksum> {
        Ok(with_width!(self.k, W => KmerChecksum::of::<W>(Piece::read_all(&self.records.read()?), self.k)))
    }
}
