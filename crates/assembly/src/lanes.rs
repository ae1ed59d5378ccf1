//! Hashes the short words of packed bases with vectors, for the marks of the piles and for the loci of the reads.
//!
//! Each two bytes are a *column* of eight bases, and a lane of a vector. The next base is then in the same lane of the next *row*, so
//! nothing has to move between lanes.
//!
//! The operations are spelt out for AVX2. Left to itself, the compiler once turned the minima into branches, but only with
//! link-time optimisation, and the search for marks took ten times as long.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;

use thresh_rules::piles::{MIDDLE_FACTOR, MIDDLE_LENGTH, MIDDLE_SALT};

/// The bases in a column.
pub(crate) const ROWS: usize = 8;
pub(crate) const LANES: usize = 16;
const _: () = assert!(MIDDLE_LENGTH == ROWS - 1);

/// A number for each of some consecutive columns. `AVX2` may be set only if the processor has it.
#[derive(Clone, Copy)]
pub(crate) struct Lanes<const AVX2: bool>(pub [i16; LANES]);

/// Defines operations on two vectors, each by its instruction and by what that does to one lane.
macro_rules! lane_by_lane {
    ($($name:ident: $instruction:ident, $plain:expr;)*) => {$(
        #[inline(always)]
        pub fn $name(self, other: Self) -> Self {
            #[cfg(target_arch = "x86_64")]
            if AVX2 {
                // SAFETY: the processor has AVX2.
                return Self(bytemuck::cast(unsafe { $instruction(bytemuck::cast(self.0), bytemuck::cast(other.0)) }));
            }
            let plain: fn(i16, i16) -> i16 = $plain;
            Self(std::array::from_fn(|lane| plain(self.0[lane], other.0[lane])))
        }
    )*};
}

/// The same for shifts by up to 16 bits.
macro_rules! shifts {
    ($($name:ident: $instruction:ident, $plain:ident;)*) => {$(
        #[inline(always)]
        pub fn $name(self, bits: u32) -> Self {
            #[cfg(target_arch = "x86_64")]
            if AVX2 {
                // SAFETY: the processor has AVX2.
                let shifted = unsafe { $instruction(bytemuck::cast(self.0), _mm_cvtsi32_si128(bits as i32)) };
                return Self(bytemuck::cast(shifted));
            }
            Self(self.0.map(|lane| (lane as u16).$plain(bits) as i16))
        }
    )*};
}

impl<const AVX2: bool> Lanes<AVX2> {
    lane_by_lane! {
        and: _mm256_and_si256, |a, b| a & b;
        or: _mm256_or_si256, |a, b| a | b;
        xor: _mm256_xor_si256, |a, b| a ^ b;
        min: _mm256_min_epi16, i16::min;
        max: _mm256_max_epi16, i16::max;
        plus: _mm256_add_epi16, i16::wrapping_add;
        times: _mm256_mullo_epi16, i16::wrapping_mul;
        exceeds: _mm256_cmpgt_epi16, |a, b| -i16::from(a > b);
    }

    shifts! {
        shifted_down: _mm256_srl_epi16, unbounded_shr;
        shifted_up: _mm256_sll_epi16, unbounded_shl;
    }

    #[inline(always)]
    pub fn splat(value: u16) -> Self {
        Self([value as i16; LANES])
    }

    /// For each row, the [hashes](thresh_rules::piles::middle_hash) of the words that begin in the first [`LANES`] columns of some packed
    /// bases. Their highest bit is flipped, so they compare as signed numbers.
    #[inline(always)]
    pub fn hashes_of_middles(bytes: &[u8]) -> [Self; ROWS] {
        let (own, next) = (Self::of_bytes(bytes), Self::of_bytes(&bytes[2..]));
        let (own_reverse, next_reverse) = (own.reverse_complement(), next.reverse_complement());
        let (mask, mut hashes) = (Self::splat((1 << (2 * MIDDLE_LENGTH)) - 1), [own; ROWS]);
        // The factor is odd, so flipping the highest bit of a word flips that of its hash and no other.
        let (salt, factor) = (Self::splat(MIDDLE_SALT ^ 1 << 15), Self::splat(MIDDLE_FACTOR));
        // Eight bases hold the words of two rows.
        for pair in 0..ROWS / 2 {
            let shift = 4 * pair as u32;
            let forward = own.shifted_down(shift).or(next.shifted_up(16 - shift));
            let reverse = own_reverse.shifted_up(shift).or(next_reverse.shifted_down(16 - shift));
            hashes[2 * pair] = forward.and(mask).min(reverse.shifted_down(2)).xor(salt).times(factor);
            hashes[2 * pair + 1] = forward.shifted_down(2).min(reverse.and(mask)).xor(salt).times(factor);
        }
        hashes
    }

    #[inline(always)]
    fn of_bytes(bytes: &[u8]) -> Self {
        let lanes: [i16; LANES] = bytemuck::pod_read_unaligned(&bytes[..2 * LANES]);
        Self(if cfg!(target_endian = "little") { lanes } else { lanes.map(i16::from_le) })
    }

    #[inline(always)]
    pub fn store(self, row: &mut [i16]) {
        row[..LANES].copy_from_slice(&self.0);
    }

    #[inline(always)]
    fn reverse_complement(self) -> Self {
        self.xor(Self::splat(u16::MAX)).swapped(8, 0x00ff).swapped(4, 0x0f0f).swapped(2, 0x3333)
    }

    /// Swaps the bits of a mask with those that lie so many higher.
    #[inline(always)]
    fn swapped(self, bits: u32, mask: u16) -> Self {
        self.shifted_down(bits).and(Self::splat(mask)).or(self.and(Self::splat(mask)).shifted_up(bits))
    }
}
