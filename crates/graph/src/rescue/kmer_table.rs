//! The k-mer table as the walks see it. This crate does not know how the table is built.

use std::io;

use thresh_dna::Kmer;
use thresh_rules::JunctionCounts;

/// Gives the counts of the k-mers at a junction of the open partition, or else the partition that owns the junction.
pub type Lookup<'a, const W: usize> = dyn FnMut(Kmer<W>) -> Result<JunctionCounts, u64> + 'a;

/// What the search for bridges needs from the distributed k-mer table of a round.
pub trait KmerTable<const W: usize>: Sync {
    /// The number of the partition that owns a junction, which may be given on either strand. All nodes must agree.
    fn partition_of(&self, junction: Kmer<W>) -> u64;

    /// The rank of the node that holds a partition.
    fn holder_of(&self, partition: u64) -> usize;

    /// Opens one of this node's partitions, and calls `visit` once, with a lookup in it.
    fn open(&self, partition: u64, visit: &mut dyn FnMut(&mut Lookup<W>)) -> io::Result<()>;

    /// Says that one of this node's partitions is about to be opened, so that it can be fetched from disk meanwhile.
    fn prefetch(&self, _partition: u64) {}
}
