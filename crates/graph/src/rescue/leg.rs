//! The record in which both walks and the runs of bridges travel.

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, mix};
use thresh_exchange::Result;
use thresh_shuffle::{Compact, Outbox, Record, Word};

use super::kmer_table::KmerTable;

/// One k-mer that a walk has taken. From its lowest bit it holds the last base, whether the junction after the k-mer is
/// in another partition than the one before, and the count. That is usually sent as one byte.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Step(u64);

impl Step {
    pub fn new(base: u8, changes_partition: bool, count: u64) -> Self {
        Self(count << 3 | u64::from(changes_partition) << 2 | u64::from(base))
    }

    pub fn base(self) -> u8 {
        self.0 as u8 & 3
    }

    pub fn changes_partition(self) -> bool {
        self.0 & 4 != 0
    }

    pub fn count(self) -> u64 {
        self.0 >> 3
    }
}

/// The k-mer that consists of a junction and one more base.
pub(super) fn extended<const W: usize>(junction: Kmer<W>, base: u8, k: usize) -> Kmer<W> {
    junction.predecessor(0, k).successor(base, k)
}

/// What a [`Leg`] is.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    /// All that a walk has taken so far. It goes on in the partition.
    Walk,
    /// The k-mers of a bridge that touch a run of junctions of the partition. The first and the last junction may
    /// belong to another.
    Run { foreign: [bool; 2] },
}

/// Consecutive k-mers of a walk, on their way to a partition.
pub(super) struct Leg<const W: usize> {
    pub kind: Kind,
    pub partition: u64,
    /// The junction at which the first k-mer begins.
    pub first: Kmer<W>,
    pub steps: Vec<Step>,
}

impl<const W: usize> Leg<W> {
    /// Sends it to the node that holds its partition. All legs for one partition go to the same bucket.
    pub fn send(&self, table: &dyn KmerTable<W>, outbox: &mut Outbox) -> Result<()> {
        outbox.send_to_node(table.holder_of(self.partition), mix(self.partition), self)
    }
}

impl<const W: usize> Record<'_> for Leg<W> {
    fn write(&self, out: &mut Vec<Word>) {
        self.first.write(out);
        Compact((self.kind, self.partition, &self.steps)).append_to(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (first, Compact((kind, partition, steps))) = Record::take(words);
        Self { kind, partition, first, steps }
    }
}
