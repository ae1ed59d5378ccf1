//! Computes the [digests](Kmer::digest) of many k-mers side by side.
//!
//! AVX-512 multiplies whole words, and a plain loop is then enough. AVX2 cannot, and takes half as long if the low and the high halves of
//! the words are in vectors of their own.

use crate::{Instructions, Kmer};

/// So many k-mers, word by word. `N` is a multiple of eight.
pub struct KmerLanes<const W: usize, const N: usize>([[u64; N]; W]);

impl<const W: usize, const N: usize> KmerLanes<W, N> {
    /// Lanes that have yet to be set.
    pub const EMPTY: Self = Self([[0; N]; W]);

    /// Puts the lesser of two k-mers into a lane, and says whether the first is less. The compiler can vectorise a loop over this.
    #[inline(always)]
    pub fn set_lesser(&mut self, lane: usize, one: Kmer<W>, other: Kmer<W>) -> bool {
        let is_less = (0..W).fold(false, |less, at| (one.0[at] < other.0[at]) | (one.0[at] == other.0[at]) & less);
        for (words, word) in self.0.iter_mut().zip(other.replaced_if(is_less, one).0) {
            words[lane] = word;
        }
        is_less
    }

    /// The digest of each k-mer.
    #[inline(always)]
    pub fn digests(&self, instructions: Instructions) -> [u64; N] {
        const { assert!(N.is_multiple_of(8)) };
        #[cfg(target_arch = "x86_64")]
        if instructions.has_avx2() && !instructions.has_avx512() {
            // SAFETY: the set was detected.
            return unsafe { self.digests_by_avx2() };
        }
        let (_, mut digests) = (instructions, [0; N]);
        for (lane, digest) in digests.iter_mut().enumerate() {
            *digest = Kmer::<W>(std::array::from_fn(|word| self.0[word][lane])).digest();
        }
        digests
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    #[inline]
    fn digests_by_avx2(&self) -> [u64; N] {
        use std::arch::x86_64::*;

        use bytemuck::cast;

        use crate::kmer::{DIGEST_SEED, MIX_FACTOR};
        let halves_of = |word: u64| [_mm256_set1_epi32(word as i32), _mm256_set1_epi32((word >> 32) as i32)];
        let ([factor_low, factor_high], mut digests) = (halves_of(MIX_FACTOR), [0; N]);
        // Until the end, each eight digests hold the low halves of their states and then the high halves.
        let states = digests.as_chunks_mut::<8>().0;
        states.fill(cast(halves_of(DIGEST_SEED)));
        for words in &self.0 {
            for (state, &words) in states.iter_mut().zip(words.as_chunks::<8>().0) {
                let ([low, high], [first, second]): ([__m256i; 2], [__m256; 2]) = (cast(*state), cast(words));
                let mut low = _mm256_xor_si256(low, _mm256_castps_si256(_mm256_shuffle_ps::<0x88>(first, second)));
                let mut high = _mm256_xor_si256(high, _mm256_castps_si256(_mm256_shuffle_ps::<0xdd>(first, second)));
                for _ in 0..2 {
                    low = _mm256_xor_si256(low, high);
                    let even_carries = _mm256_srli_epi64::<32>(_mm256_mul_epu32(low, factor_low));
                    let odd_carries = _mm256_mul_epu32(_mm256_srli_epi64::<32>(low), factor_low);
                    let crossed =
                        _mm256_add_epi32(_mm256_mullo_epi32(low, factor_high), _mm256_mullo_epi32(high, factor_low));
                    high = _mm256_add_epi32(crossed, _mm256_blend_epi32::<0xaa>(even_carries, odd_carries));
                    low = _mm256_mullo_epi32(low, factor_low);
                }
                *state = cast([_mm256_xor_si256(low, high), high]);
            }
        }
        for state in states {
            let [low, high]: [__m256i; 2] = cast(*state);
            *state = cast([_mm256_unpacklo_epi32(low, high), _mm256_unpackhi_epi32(low, high)]);
        }
        digests
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    fn check<const W: usize, const N: usize>(instructions: Instructions) {
        // Many words of the two k-mers are equal, so that each of the words decides for some.
        let kmer = |lane: usize, differing: usize| {
            Kmer::<W>(std::array::from_fn(|word| mix((8 * lane + 2 * word + (differing >> word & 1)) as u64)))
        };
        let mut lanes = KmerLanes::<W, N>::EMPTY;
        for lane in 0..N {
            assert_eq!(lanes.set_lesser(lane, kmer(lane, 0), kmer(lane, lane)), kmer(lane, 0) < kmer(lane, lane));
        }
        assert_eq!(lanes.digests(instructions), std::array::from_fn(|it| kmer(it, 0).min(kmer(it, it)).digest()));
    }

    #[test]
    fn every_instruction_set_gives_the_digests_of_the_lesser_kmers() {
        for instructions in Instructions::available() {
            [check::<1, 8>, check::<2, 16>, check::<3, 64>, check::<4, 1024>]
                .iter()
                .for_each(|check| check(instructions));
        }
    }
}
