//! Converts letters to two bits each, 32 letters at a time. U is read as T.

/// The number of letters that fit in a 64-bit word.
pub const LANES: usize = 32;

/// 32 letters, packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packed {
    /// Two bits a letter; zero for those other than ACGT.
    pub bases: u64,
    /// A bit for each letter other than ACGT.
    pub others: u32,
}

/// Whether a byte may stand in a sequence: the alphabet, and the signs that some tools write for an unknown base.
pub fn is_letter(byte: &u8) -> bool {
    byte.is_ascii_alphabetic() || matches!(byte, b'.' | b'-' | b'*' | b'?')
}

/// The portable kernel.
pub fn pack(letters: &[u8; LANES]) -> Packed {
    const OTHER: u8 = 4;
    const CODES: [u8; 256] = {
        let mut codes = [OTHER; 256];
        let mut letter = 0;
        while letter < 256 {
            if let Some(base) = thresh_dna::base_of(letter as u8) {
                codes[letter] = base;
            }
            letter += 1;
        }
        codes
    };
    let mut packed = Packed { bases: 0, others: 0 };
    for (lane, &letter) in letters.iter().enumerate() {
        let code = CODES[usize::from(letter)];
        packed.bases |= u64::from(code & 3) << (2 * lane);
        packed.others |= u32::from(code == OTHER) << lane;
    }
    packed
}

#[cfg(target_arch = "x86_64")]
pub mod avx2 {
    //! The same conversion with AVX2 instructions.

    use std::arch::x86_64::*;

    use super::{LANES, Packed};

    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2")
    }

    /// A, C, G, T and U differ in their low four bits, in upper and lower case alike. Those bits index two tables: one
    /// gives the letter that has these bits, to detect other letters, and one gives its two-bit code.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn pack(letters: &[u8; LANES]) -> Packed {
        const LETTER: [u8; 32] = *b"aAaCTUaGaaaaaaaaaAaCTUaGaaaaaaaa";
        const BASE: [[u8; 16]; 2] = [[0, 0, 0, 1, 3, 3, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0]; 2];
        let letters: __m256i = bytemuck::cast(*letters);
        let upper_case = _mm256_andnot_si256(_mm256_set1_epi8(0x20), letters);
        let known = _mm256_cmpeq_epi8(upper_case, _mm256_shuffle_epi8(bytemuck::cast(LETTER), letters));
        let bases = _mm256_and_si256(known, _mm256_shuffle_epi8(bytemuck::cast(BASE), letters));
        let twos = _mm256_maddubs_epi16(bases, _mm256_set1_epi16(0x0401));
        let fours = _mm256_madd_epi16(twos, _mm256_set1_epi32(0x0010_0001));
        let halves = _mm256_shuffle_epi8(fours, _mm256_set1_epi32(0x0c08_0400));
        let word = _mm_unpacklo_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256::<1>(halves));
        Packed { bases: _mm_cvtsi128_si64(word) as u64, others: !_mm256_movemask_epi8(known) as u32 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kernels_agree_with_the_definition_on_every_byte_in_every_lane() {
        let mut random = fastrand::Rng::with_seed(1);
        for (byte, lane) in (0..=255).flat_map(|byte| (0..LANES).map(move |lane| (byte, lane))) {
            let mut letters: [u8; LANES] = std::array::from_fn(|_| b"ACGTacgtN"[random.usize(..9)]);
            letters[lane] = byte;
            let mut expected = Packed { bases: 0, others: 0 };
            for (lane, &letter) in letters.iter().enumerate() {
                match thresh_dna::base_of(letter) {
                    Some(base) => expected.bases |= u64::from(base) << (2 * lane),
                    None => expected.others |= 1 << lane,
                }
            }
            assert_eq!(pack(&letters), expected);
            #[cfg(target_arch = "x86_64")]
            if avx2::is_available() {
                // SAFETY: the CPU has AVX2.
                assert_eq!(unsafe { avx2::pack(&letters) }, expected);
            }
        }
    }
}
