//! Computes the [`fingerprint`](thresh_rules::pairs::fingerprint)s of many k-mers side by side, which the compiler can
//! do with vectors.

use thresh_dna::{Instructions, Kmer};
use thresh_rules::pairs::FINGERPRINT_BITS;

/// The number of k-mers that are worked on together.
const LANES: usize = 32;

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

/// Turns k-mers into questions, and appends those to a list. The list is complete once this has been dropped.
pub(crate) struct Fingerprints<'a, const W: usize> {
    k: usize,
    /// Each word of the k-mers that are waiting.
    words: [[u64; LANES]; W],
    waiting: usize,
    questions: &'a mut Vec<Question>,
    instructions: Instructions,
}

impl<'a, const W: usize> Fingerprints<'a, W> {
    pub fn new(k: usize, questions: &'a mut Vec<Question>) -> Self {
        Self { k, words: [[0; LANES]; W], waiting: 0, questions, instructions: Instructions::best() }
    }

    #[inline(always)]
    pub fn push(&mut self, kmer: Kmer<W>) {
        self.words.iter_mut().zip(kmer.0).for_each(|(words, word)| words[self.waiting % LANES] = word);
        self.waiting += 1;
        if self.waiting == LANES {
            self.flush();
        }
    }

    #[inline(never)]
    fn flush(&mut self) {
        let (k, words, mut questions) = (self.k, &self.words, [Question(0); LANES]);
        self.instructions.run(
            #[inline(always)]
            || {
                for (lane, question) in questions.iter_mut().enumerate() {
                    let one = Kmer::<W>(std::array::from_fn(|word| words[word][lane]));
                    let other = one.reverse_complement(k);
                    let is_lesser =
                        (0..W).fold(false, |less, at| (one.0[at] < other.0[at]) | (one.0[at] == other.0[at]) & less);
                    let key = other.replaced_if(is_lesser, one).digest() & !(u64::MAX >> FINGERPRINT_BITS);
                    *question = Question(key | u64::from(!is_lesser));
                }
            },
        );
        self.questions.extend_from_slice(&questions[..std::mem::take(&mut self.waiting)]);
    }
}

impl<const W: usize> Drop for Fingerprints<'_, W> {
    fn drop(&mut self) {
        self.flush();
    }
}

#[cfg(test)]
mod tests {
    use thresh_dna::with_width;
    use thresh_rules::pairs::fingerprint;

    use super::*;

    fn compare<const W: usize>(k: usize, instructions: Instructions, rng: &mut fastrand::Rng) {
        let kmers: Vec<_> = (0..rng.usize(..200)).map(|_| Kmer::<W>([(); W].map(|()| rng.u64(..))).prefix(k)).collect();
        let mut questions = Vec::new();
        let mut fingerprints = Fingerprints::new(k, &mut questions);
        fingerprints.instructions = instructions;
        kmers.iter().for_each(|&kmer| fingerprints.push(kmer));
        drop(fingerprints);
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
