//! The (k-1)-mers at which k-mers meet.

use thresh_dna::Kmer;

/// Where an end of a k-mer or of a contig touches the rest of the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct JunctionSide<const W: usize> {
    /// The junction, on its lesser strand.
    pub junction: Kmer<W>,
    /// Whether the end leads into that strand, rather than out of it. Never set at a palindrome, which has one side.
    pub enters: bool,
    /// Whether the junction is its own reverse complement.
    pub palindrome: bool,
}

impl<const W: usize> JunctionSide<W> {
    /// The touch at the front of a k-mer, given both of its strands.
    #[inline]
    pub fn before(kmer: Kmer<W>, reverse_complement: Kmer<W>, k: usize) -> Self {
        let (forward, backward) = (kmer.prefix(k - 1), reverse_complement.suffix());
        let enters = backward < forward;
        let junction = forward.replaced_if(enters, backward);
        Self { junction, enters, palindrome: forward == backward }
    }

    /// Whether a path can go from this end to another at the same junction.
    #[inline]
    pub fn faces(&self, other: &Self) -> bool {
        self.palindrome || self.enters != other.enters
    }
}
