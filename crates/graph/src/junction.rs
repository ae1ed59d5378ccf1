//! Junctions, which are the (k-1)-mers at which k-mers meet.

use thresh_dna::Kmer;

use crate::sequence::Sequence;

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
        let enters = backward.is_less_than(forward);
        let junction = forward.replaced_if(enters, backward);
        Self { junction, enters, palindrome: forward == backward }
    }

    /// Finds the junction at the first or the last end of a sequence.
    #[inline(always)]
    pub fn at_end(sequence: Sequence, end: usize, k: usize) -> Self {
        let outermost = sequence.kmer::<W>(end * (sequence.len() - k), k);
        let other = outermost.reverse_complement(k);
        Self::before(outermost.replaced_if(end == 1, other), other.replaced_if(end == 1, outermost), k)
    }

    /// A hash of the junction, and another one than [`Kmer::digest`], which chooses its bucket.
    #[inline]
    pub fn fingerprint(&self) -> u64 {
        Kmer(self.junction.0.map(|word| !word)).digest()
    }

    /// The fingerprint, followed by all words of the junction but the last. Given those, the hash is one-to-one, so no
    /// two junctions have the same key.
    #[inline]
    pub fn key(&self) -> [u64; W] {
        std::array::from_fn(|at| if at == 0 { self.fingerprint() } else { self.junction.0[at - 1] })
    }

    /// Whether a path can pass from this side of the junction to `other`, which must be at the same junction.
    #[inline]
    pub fn faces(&self, other: &Self) -> bool {
        self.palindrome || self.enters != other.enters
    }
}
