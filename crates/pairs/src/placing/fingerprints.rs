//! Computes the [`fingerprint`](thresh_rules::pairs::fingerprint)s of many k-mers side by side, which the compiler can
//! do with vectors.

use thresh_dna::{Instructions, Kmer, KmerLanes};
use thresh_rules::pairs::FINGERPRINT_BITS;

/// The number of k-mers that are worked on together.
const LANES: usize = 64;
/// The bytes that are read beyond the last base of a k-mer, at most.
pub(super) const PADDING: usize = 16;

/// A k-mer as it is asked about: its fingerprint, with the lowest bit set if the k-mer is not the lesser strand.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(crate) struct Question(u64);

impl Question {
    #[inline]
    pub fn key(self) -> u64 {
        self.0 & !1
    }

    #[inline]
    pub fn is_lesser(self) -> bool {
        self.0 & 1 == 0
    }
}

/// Appends the questions about the k-mers that start at some of the `packed` bases, which are followed by [`PADDING`].
pub(super) fn append_questions<const W: usize>(packed: &[u8], starts: &[u32], k: usize, out: &mut Vec<Question>) {
    append_with::<W>(Instructions::best(), packed, starts, k, out);
}

fn append_with<const W: usize>(set: Instructions, packed: &[u8], starts: &[u32], k: usize, out: &mut Vec<Question>) {
    // The words from the byte on in which each k-mer starts, the one after those, and the bits before the k-mer.
    let (mut words, mut last_words, mut shifts) = ([[0; LANES]; W], [0; LANES], [0; LANES]);
    out.reserve(starts.len());
    set.run(
        #[inline(always)]
        || {
            for starts in starts.chunks(LANES) {
                for (lane, &start) in (0..LANES).zip(starts) {
                    let loaded = &packed[start as usize / 4..][..8 * (W + 1)].as_chunks().0;
                    (0..W).for_each(|word| words[word][lane] = u64::from_le_bytes(loaded[word]));
                    (last_words[lane], shifts[lane]) = (u64::from_le_bytes(loaded[W]), u64::from(start % 4 * 2));
                }
                let (mut questions, mut lanes) = ([Question(0); LANES], KmerLanes::<W, LANES>::EMPTY);
                for (lane, question) in questions.iter_mut().enumerate() {
                    let next = |word: usize| if word + 1 < W { words[word + 1][lane] } else { last_words[lane] };
                    let word = |word: usize| words[word][lane] >> shifts[lane] | next(word) << 1 << (63 - shifts[lane]);
                    let one = Kmer::<W>(std::array::from_fn(word)).prefix(k);
                    *question = Question((!lanes.set_lesser(lane, one, one.reverse_complement(k))).into());
                }
                for (question, digest) in questions.iter_mut().zip(&lanes.digests(set)) {
                    question.0 |= digest & !(u64::MAX >> FINGERPRINT_BITS);
                }
                out.extend_from_slice(&questions[..starts.len()]);
            }
        },
    );
}

#[cfg(test)]
mod tests {
    use thresh_dna::{LETTERS, with_width};
    use thresh_rules::pairs::fingerprint;

    use super::*;

    fn compare<const W: usize>(k: usize, instructions: Instructions, rng: &mut fastrand::Rng) {
        let packed = Vec::from_iter((0..100 + PADDING).map(|_| rng.u8(..)));
        let starts = Vec::from_iter((0..rng.usize(..200)).map(|_| rng.u32(..=400 - k as u32)));
        let base = |at: u32| LETTERS[usize::from(packed[at as usize / 4] >> (at % 4 * 2) & 3)];
        let kmer = |&start: &u32| Kmer::<W>::from_letters(&Vec::from_iter((start..).take(k).map(base))).unwrap();
        let (kmers, mut questions) = (Vec::from_iter(starts.iter().map(kmer)), Vec::new());
        append_with::<W>(instructions, &packed, &starts, k, &mut questions);
        let plain = kmers.iter().map(|&kmer| fingerprint(kmer, kmer.reverse_complement(k)));
        assert!(questions.iter().map(|it| (it.key(), it.is_lesser())).eq(plain), "k = {k}");
    }

    #[test]
    fn fingerprints_are_those_of_the_rules() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, instructions) in
            (15..128).step_by(2).flat_map(|k| Instructions::available().into_iter().map(move |it| (k, it)))
        {
            with_width!(k, W => compare::<W>(k, instructions, &mut rng));
        }
    }
}
