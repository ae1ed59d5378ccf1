//! Hashes the junctions of a slice of records where they lie, in a way that is the same for both strands.
//!
//! The first `16 * W` bases of each strand together cover a junction. They are taken in *parts* of sixteen. Each half of a part is multiplied by
//! the same half on the other strand, and the products are added up. With AVX2, that is one instruction for eight junctions.

use thresh_dna::{Instructions, reverse_complement_word};

use super::bases::{LANES, word_from};
use crate::record::RecordSlice;

const SALTS: [u32; 4] = [0x9e37_79b9, 0x7f4a_7c15, 0xd6e8_feb8, 0x6659_fd93];

/// The hash of a junction. Its bits have yet to be mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hash {
    pub sum: u32,
    /// All bits are set if the ends of the junction are those of a palindrome, and otherwise none.
    pub palindrome: u32,
}

/// The hashes of consecutive junctions.
pub struct Hashes {
    sums: [u32; LANES],
    palindromes: [u32; LANES],
}

impl Hashes {
    #[inline(always)]
    pub fn get(&self, lane: usize) -> Hash {
        Hash { sum: self.sums[lane], palindrome: self.palindromes[lane] }
    }
}

/// The hash of the junction that begins at a position.
#[inline(always)]
pub fn hash<const W: usize>(instructions: Instructions, records: RecordSlice, first: usize) -> Hash {
    let end = first + records.k - 1;
    #[cfg(target_arch = "x86_64")]
    if instructions.has_avx2() && end >= avx2::BASES {
        // SAFETY: the set was detected.
        return unsafe { avx2::hash::<W>(records.padded, first, end) };
    }
    let (_, mut parts) = (instructions, [[0; 2]; W]);
    for (word, parts) in parts.chunks_mut(2).enumerate() {
        let forward = word_from(records, first + 32 * word);
        let reverse = reverse_complement_word(word_from(records, end - 32 * (word + 1)));
        for (part, shift) in parts.iter_mut().zip([0, 32]) {
            *part = [(forward >> shift) as u32, (reverse >> shift) as u32];
        }
    }
    of_parts(parts)
}

/// The [`hash`] of each of [`LANES`] consecutive junctions.
#[inline(always)]
pub fn hashes<const W: usize>(instructions: Instructions, records: RecordSlice, first: usize) -> Hashes {
    let end = first + records.k - 1;
    #[cfg(target_arch = "x86_64")]
    if instructions.has_avx2() && end + LANES >= (W / 4 + 1) * avx2::BASES {
        // SAFETY: the set was detected.
        return unsafe { avx2::hashes::<W>(records.padded, first, end) };
    }
    let (_, mut words) = (instructions, [[0; 2]; W]);
    for (part, words) in words.iter_mut().enumerate() {
        let reverse = reverse_complement_word(word_from(records, end - LANES * (part + 1)));
        *words = [word_from(records, first + LANES * part), reverse];
    }
    let mut hashes = Hashes { sums: [0; LANES], palindromes: [0; LANES] };
    for lane in 0..LANES {
        let parts =
            |[forward, reverse]: [u64; 2]| [(forward >> (2 * lane)) as u32, (reverse >> (32 - 2 * lane)) as u32];
        Hash { sum: hashes.sums[lane], palindrome: hashes.palindromes[lane] } = of_parts(words.map(parts));
    }
    hashes
}

/// Takes each part on both strands.
#[inline(always)]
fn of_parts<const W: usize>(parts: [[u32; 2]; W]) -> Hash {
    let mut sum = 0_u32;
    for ([forward, reverse], salt) in parts.into_iter().zip(SALTS) {
        for shift in [0, 16] {
            let half = |part: u32| i32::from(((part ^ salt) >> shift) as i16);
            sum = sum.wrapping_add_signed(half(forward) * half(reverse));
        }
    }
    Hash { sum, palindrome: u32::from(parts[0][0] == parts[0][1]).wrapping_neg() }
}

/// Both functions take the position of the first junction's first base, and that after its last.
#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use bytemuck::{cast, pod_read_unaligned};

    use super::{Hash, Hashes, LANES, SALTS};

    /// So many bases are loaded at a time. They make four parts.
    pub const BASES: usize = 64;

    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn hash<const W: usize>(packed: &[u8], first: usize, end: usize) -> Hash {
        let (forward, reverse) = (from(packed, first), reversed_before(packed, end));
        let products = _mm_madd_epi16(_mm_xor_si128(forward, cast(SALTS)), _mm_xor_si128(reverse, cast(SALTS)));
        let sum = cast::<_, [u32; 4]>(products).into_iter().take(W).fold(0, u32::wrapping_add);
        Hash { sum, palindrome: _mm_cvtsi128_si32(_mm_cmpeq_epi32(forward, reverse)) as u32 }
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn hashes<const W: usize>(packed: &[u8], first: usize, end: usize) -> Hashes {
        let [mut forward, mut reverse] = [[[0_i32; 4]; 2]; 2];
        for load in 0..W / 4 + 1 {
            forward[load] = cast(from(packed, first + BASES * load));
            reverse[load] = cast(reversed_before(packed, end + LANES - BASES * load));
        }
        let shifted = |parts: [[i32; 4]; 2], part: usize, down: __m256i, up: __m256i| {
            let (own, next) = (parts.as_flattened()[part], parts.as_flattened()[part + 1]);
            let (own, next) = (_mm256_set1_epi32(own), _mm256_set1_epi32(next));
            let bases = _mm256_or_si256(_mm256_srlv_epi32(own, down), _mm256_sllv_epi32(next, up));
            _mm256_xor_si256(bases, _mm256_set1_epi32(SALTS[part] as i32))
        };
        let [mut sums, mut palindromes] = [[_mm256_setzero_si256(); 2]; 2];
        for half in 0..2 {
            let bits = _mm256_add_epi32(cast([0, 2, 4, 6, 8, 10, 12, 14]), _mm256_set1_epi32(16 * half as i32));
            let rest = _mm256_sub_epi32(_mm256_set1_epi32(32), bits);
            for part in (0..W).rev() {
                let (one, other) = (shifted(forward, part, bits, rest), shifted(reverse, part, rest, bits));
                sums[half] = _mm256_add_epi32(sums[half], _mm256_madd_epi16(one, other));
                palindromes[half] = _mm256_cmpeq_epi32(one, other);
            }
        }
        Hashes { sums: cast(sums), palindromes: cast(palindromes) }
    }

    /// The bases from a position on.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn from(packed: &[u8], first: usize) -> __m128i {
        let (bytes, shift) = (&packed[first / 4..first / 4 + 17], (first % 4 * 2) as i32);
        // The two loads overlap, and agree where they do.
        let low = _mm_srl_epi64(pod_read_unaligned(&bytes[..16]), _mm_cvtsi32_si128(shift));
        _mm_or_si128(low, _mm_sll_epi64(pod_read_unaligned(&bytes[1..]), _mm_cvtsi32_si128(8 - shift)))
    }

    /// The reverse complement of the bases before a position.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn reversed_before(packed: &[u8], end: usize) -> __m128i {
        const BACKWARDS: [u8; 16] = [15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0];
        /// The reverse complement of each two bases.
        const OPPOSITE: [u8; 16] = [15, 11, 7, 3, 14, 10, 6, 2, 13, 9, 5, 1, 12, 8, 4, 0];
        let (bytes, nibble) = (_mm_shuffle_epi8(from(packed, end - BASES), cast(BACKWARDS)), _mm_set1_epi8(15));
        let high = _mm_shuffle_epi8(_mm_slli_epi16::<4>(cast(OPPOSITE)), _mm_and_si128(bytes, nibble));
        _mm_or_si128(high, _mm_shuffle_epi8(cast(OPPOSITE), _mm_and_si128(_mm_srli_epi16::<4>(bytes), nibble)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::bases_at;

    fn check<const W: usize>(k: usize, first: usize, set: Instructions, rng: &mut fastrand::Rng) {
        let mut words = [0; 20].map(|_| rng.u64(..));
        let reverse = bases_at::<W>(bytemuck::cast_slice(&words), first, k - 1).reverse_complement(k - 1);
        words[8..8 + W].copy_from_slice(&reverse.0.map(u64::to_le));
        let (records, portable) =
            (RecordSlice { padded: bytemuck::cast_slice(&words), k }, Instructions::available()[0]);
        let (own, following) = (hash::<W>(set, records, first), hashes::<W>(set, records, first));
        (0..LANES).for_each(|lane| assert_eq!(following.get(lane), hash::<W>(portable, records, first + lane)));
        assert_eq!([own; 2], [following.get(0), hash::<W>(set, records, 8 * 32)]);
        for changed in first..first + k - 1 {
            let mut other = words;
            other[changed / 32] ^= (1u64 << (changed % 32 * 2)).to_le();
            let other = RecordSlice { padded: bytemuck::cast_slice(&other), k };
            assert_ne!(hash::<W>(set, other, first).sum, own.sum, "base {changed} at k = {k}");
        }
    }

    #[test]
    fn a_hash_depends_on_every_base_but_not_on_the_strand_or_the_kernel() {
        for set in Instructions::available() {
            let rng = &mut fastrand::Rng::with_seed(1);
            for k in thresh_dna::all_ks().filter(|&k| k > 32) {
                for first in [0, rng.usize(..32), rng.usize(32..128)] {
                    thresh_dna::with_width!(k, W => check::<W>(k, first, set, rng));
                }
            }
        }
    }

    #[test]
    fn every_kernel_knows_a_palindrome() {
        // These are the bases ACGT over and over, so the junctions that begin with A or G are palindromes.
        let records = RecordSlice { padded: &[0b1110_0100; 200], k: 85 };
        for (set, lane) in Instructions::available().into_iter().flat_map(|set| (0..LANES).map(move |it| (set, it))) {
            let found = [hash::<3>(set, records, 40 + lane), hashes::<3>(set, records, 40).get(lane)];
            assert_eq!(found.map(|it| it.palindrome), [if lane % 2 == 0 { u32::MAX } else { 0 }; 2]);
        }
    }
}
