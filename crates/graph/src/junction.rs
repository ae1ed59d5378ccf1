//! Junctions, which are the (k-1)-mers at which k-mers meet.

use thresh_dna::Kmer;

/// The junction at one end of a k-mer or a unitig, and the side of that junction on which the end lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct JunctionSide<const W: usize> {
    /// The junction in canonical form.
    pub junction: Kmer<W>,
    /// Whether the sequence lies before the canonical strand of the junction, and so enters it, rather than after it. A
    /// palindromic junction has only one side, so this is never set there.
    pub enters: bool,
    /// Whether the junction is its own reverse complement.
    pub palindrome: bool,
}

impl<const W: usize> JunctionSide<W> {
    /// Finds the junction at the front of a k-mer, given both strands of the k-mer.
    #[inline]
    pub fn before(kmer: Kmer<W>, reverse_complement: Kmer<W>, k: usize) -> Self {
        let (forward, backward) = (kmer.prefix(k - 1), reverse_complement.suffix());
        let enters = backward < forward;
        let junction = forward.replaced_if(enters, backward);
        Self { junction, enters, palindrome: forward == backward }
    }

    /// Whether a path can pass from this side of the junction to `other`, which must be at the same junction.
    #[inline]
    pub fn faces(&self, other: &Self) -> bool {
        self.palindrome || self.enters != other.enters
    }
}
