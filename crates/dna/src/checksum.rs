//! The checksum of a set of k-mers, which is the wrapping sum of a *summand* for each.
//!
//! It guards against bugs and faulty memory, and is computed for every solid k-mer twice or more. So a summand is far cheaper than a
//! [digest](Kmer::digest), and needs no canonical form. The first `16 * W` bases of each strand together cover a k-mer. Each eight of them
//! are multiplied by the same eight on the other strand, and the products are added up. With AVX2, one instruction does that for
//! sixteen bases of eight k-mers.

use crate::{Instructions, Kmer, reverse_complement_word};

/// The bases in 32 bits, and the k-mers that are worked on together.
const PART: usize = 16;
const SALTS: [u32; 4] = [0x9e37_79b9, 0x7f4a_7c15, 0xd6e8_feb8, 0x6659_fd93];
/// A sum of products is multiplied by itself with these bits flipped, so that k-mers cannot swap their parts unnoticed.
const FLIPPED: u32 = 0x5bd1_e995;

impl<const W: usize> Kmer<W> {
    /// What it adds to a checksum, on either strand.
    #[inline(always)]
    pub fn summand(self, k: usize) -> u64 {
        let strands = [self, self.reverse_complement(k)];
        summand_of::<W>(std::array::from_fn(|part| strands.map(|it| (it.0[part / 2] >> (part % 2 * 32)) as u32)))
    }
}

/// Takes each part on both strands.
#[inline(always)]
fn summand_of<const W: usize>(parts: [[u32; 2]; W]) -> u64 {
    let mut sum = 0_u32;
    for ([forward, reverse], salt) in parts.into_iter().zip(SALTS) {
        for shift in [0, 16] {
            let half = |part: u32| i32::from(((part ^ salt) >> shift) as i16);
            sum = sum.wrapping_add_signed(half(forward) * half(reverse));
        }
    }
    u64::from(sum) * u64::from(sum ^ FLIPPED)
}

/// The checksum of the first so many `kmers` of a sequence. `word_from` gives its 32 bases from a position on. It is also asked for
/// up to 48 bases after the last k-mer and, if k is 15, for one before the first. Those may be any.
#[inline(always)]
pub fn checksum_of_kmers<const W: usize>(
    instructions: Instructions,
    k: usize,
    kmers: usize,
    word_from: impl Fn(isize) -> u64,
) -> u64 {
    let (mut sums, mask) = ([0_u64; 4], u32::MAX >> (2 * PART.saturating_sub(k)));
    for first in (0..kmers).step_by(PART) {
        // The parts of the first k-mer and one more, in the order of the forward strand.
        let [mut forward, mut reverse] = [[0; 6]; 2];
        for word in 0..W / 2 + 1 {
            let start = (first + 32 * word) as isize;
            let own = word_from(start);
            let other = reverse_complement_word(word_from(start + k as isize - (PART * W) as isize));
            [forward[2 * word], forward[2 * word + 1]] = [own as u32, (own >> 32) as u32];
            [reverse[2 * word], reverse[2 * word + 1]] = [(other >> 32) as u32, other as u32];
        }
        let count = PART.min(kmers - first);
        #[cfg(target_arch = "x86_64")]
        if instructions.has_avx2() {
            // SAFETY: the set was detected.
            sums = unsafe { add_by_avx2::<W>(sums, [forward, reverse], count, mask) };
            continue;
        }
        let (_, joined) = (instructions, |low: u32, high: u32| u64::from(low) | u64::from(high) << 32);
        for lane in 0..count {
            let parts = std::array::from_fn(|part| {
                let own = joined(forward[part], forward[part + 1]) >> (2 * lane);
                let other = joined(reverse[W - part], reverse[W - part - 1]) >> (32 - 2 * lane);
                [own as u32 & mask, other as u32 & mask]
            });
            sums[0] = sums[0].wrapping_add(summand_of::<W>(parts));
        }
    }
    sums.into_iter().fold(0, u64::wrapping_add)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
fn add_by_avx2<const W: usize>(sums: [u64; 4], [forward, reverse]: [[u32; 6]; 2], count: usize, mask: u32) -> [u64; 4] {
    use std::arch::x86_64::*;

    use bytemuck::cast;
    let (mut sums, all): (__m256i, _) = (cast(sums), |number: u32| _mm256_set1_epi32(number as i32));
    for half in 0..2 {
        let bits = _mm256_add_epi32(cast([0, 2, 4, 6, 8, 10, 12, 14]), all(16 * half));
        let (rest, mut products) = (_mm256_sub_epi32(all(32), bits), all(0));
        for part in 0..W {
            let salted = |low: u32, down: __m256i, high: u32, up: __m256i| {
                let bases = _mm256_or_si256(_mm256_srlv_epi32(all(low), down), _mm256_sllv_epi32(all(high), up));
                _mm256_xor_si256(if W == 1 { _mm256_and_si256(bases, all(mask)) } else { bases }, all(SALTS[part]))
            };
            let own = salted(forward[part], bits, forward[part + 1], rest);
            let other = salted(reverse[W - part], rest, reverse[W - part - 1], bits);
            products = _mm256_add_epi32(products, _mm256_madd_epi16(own, other));
        }
        let even = _mm256_and_si256(products, _mm256_cmpgt_epi32(all(2 * count as u32), bits));
        for products in [even, _mm256_srli_epi64::<32>(even)] {
            sums = _mm256_add_epi64(sums, _mm256_mul_epu32(products, _mm256_xor_si256(products, all(FLIPPED))));
        }
    }
    cast(sums)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{all_ks, mix, with_width};

    #[test]
    fn a_summand_depends_on_every_base_but_not_on_the_strand() {
        for k in all_ks() {
            with_width!(k, W => {
                let kmer = Kmer::<W>(std::array::from_fn(|word| mix((4 * k + word) as u64))).prefix(k);
                assert_eq!(kmer.summand(k), kmer.reverse_complement(k).summand(k));
                for (at, change) in (0..k).flat_map(|at| (1..4).map(move |change| (at, change))) {
                    let mut other = kmer;
                    other.0[at / 32] ^= change << (at % 32 * 2);
                    assert_ne!(other.summand(k), kmer.summand(k), "base {at} at k = {k}");
                }
            });
        }
    }
}
