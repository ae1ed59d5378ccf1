//! Finds the words of [`MIDDLE_LENGTH`] bases whose hash is less than all others within [`MARK_REACH`].
//!
//! The search takes a batch for one long sequence. Each two bytes are a *column* of eight bases, and a lane of a vector. The
//! next base is then in the same lane of the next *row*, so nothing has to move between lanes.
//!
//! The operations are spelt out for AVX2. Left to itself, the compiler once turned the minima into branches, but only with
//! link-time optimisation, and the search took ten times as long.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;

use thresh_dna::Instructions;
use thresh_rules::piles::{MARK_REACH, MIDDLE_FACTOR, MIDDLE_LENGTH, MIDDLE_SALT};

/// The bases in a column.
pub(super) const ROWS: usize = 8;
const LANES: usize = 16;
/// The columns that are searched at one time. All arrays then fit in the first-level cache.
const COLUMNS: usize = 496;
/// The columns that are hashed for those, with the ones that their marks reach into, in whole vectors.
const HASHED: usize = COLUMNS + LANES;
const _: () = assert!(MARK_REACH == 2 * ROWS && MIDDLE_LENGTH == ROWS - 1);

/// For each column, the hash of each row and then the least of those. Their highest bit is flipped, so they compare as signed numbers.
#[repr(align(64))]
struct Hashes([[i16; HASHED + LANES]; ROWS + 1]);

/// Appends a bit for each base, and some more. It is set if a mark begins there, or would if no read ended within it.
pub(super) fn find_least(packed: &[u8], instructions: Instructions, bits: &mut Vec<u8>) {
    if !instructions.has_avx2() {
        return search::<false>(packed, bits);
    }
    instructions.run(
        #[inline(always)]
        || search::<true>(packed, bits),
    );
}

#[inline(always)]
fn search<const AVX2: bool>(packed: &[u8], bits: &mut Vec<u8>) {
    let (mut hashes, mut found) = (Hashes([[0; _]; _]), [0; COLUMNS]);
    for rest in (0..packed.len()).step_by(2 * COLUMNS).map(|start| &packed[start..]) {
        let mut padded = None;
        let bytes: &[u8; 2 * HASHED + 2] =
            rest.first_chunk().unwrap_or_else(|| padded.insert(std::array::from_fn(|at| *rest.get(at).unwrap_or(&0))));
        for vector in 0..HASHED / LANES {
            hashes.fill::<AVX2>(bytes, vector * LANES);
        }
        for vector in 0..COLUMNS / LANES {
            hashes.marks::<AVX2>(vector * LANES).store(&mut found[vector * LANES..]);
        }
        bits.extend(found.iter().map(|&rows| rows as u8));
    }
}

impl Hashes {
    /// Hashes the words that begin in [`LANES`] columns.
    #[inline(always)]
    fn fill<const AVX2: bool>(&mut self, bytes: &[u8; 2 * HASHED + 2], column: usize) {
        let (own, next) = (Lanes::<AVX2>::of_bytes(&bytes[2 * column..]), Lanes::of_bytes(&bytes[2 * column + 2..]));
        let (own_reverse, next_reverse) = (own.reverse_complement(), next.reverse_complement());
        let (mask, mut least) = (Lanes::splat((1 << (2 * MIDDLE_LENGTH)) - 1), Lanes::splat(i16::MAX as u16));
        // The factor is odd, so flipping the highest bit of a word flips that of its hash and no other.
        let (salt, factor) = (Lanes::splat(MIDDLE_SALT ^ 1 << 15), Lanes::splat(MIDDLE_FACTOR));
        // Eight bases hold the words of two rows.
        for pair in 0..ROWS / 2 {
            let shift = 4 * pair as u32;
            let forward = own.shifted_down(shift).or(next.shifted_up(16 - shift));
            let reverse = own_reverse.shifted_up(shift).or(next_reverse.shifted_down(16 - shift));
            let first = forward.and(mask).min(reverse.shifted_down(2)).xor(salt).times(factor);
            let second = forward.shifted_down(2).min(reverse.and(mask)).xor(salt).times(factor);
            first.store(&mut self.0[2 * pair][column..]);
            second.store(&mut self.0[2 * pair + 1][column..]);
            least = least.min(first).min(second);
        }
        least.store(&mut self.0[ROWS][column..]);
    }

    /// A bit for each row of [`LANES`] columns in which a mark begins.
    ///
    /// Its middle is in the same row, two columns on. Within reach of that are the first column from this row down, the second, the
    /// other rows of the third, the fourth, and the fifth down to this row.
    #[inline(always)]
    fn marks<const AVX2: bool>(&self, column: usize) -> Lanes<AVX2> {
        let mut least = self.at(ROWS, column + 1).min(self.at(ROWS, column + 3));
        let (mut from_below, mut marks) = ([least; ROWS], Lanes::splat(0));
        for row in (0..ROWS).rev() {
            from_below[row] = least.min(self.at(row, column));
            least = from_below[row].min(self.at(row, column + 2));
        }
        let mut from_above = Lanes::splat(i16::MAX as u16);
        for (row, &from_below) in from_below.iter().enumerate() {
            let (middle, others) = (self.at(row, column + 2), from_above.min(self.at(row, column + 4)));
            marks = marks.or(others.min(from_below).exceeds(middle).and(Lanes::splat(1 << row)));
            from_above = others.min(middle);
        }
        marks
    }

    #[inline(always)]
    fn at<const AVX2: bool>(&self, row: usize, column: usize) -> Lanes<AVX2> {
        Lanes(*self.0[row][column..].first_chunk().expect("a row has room"))
    }
}

/// A number for each of some consecutive columns. `AVX2` may be set only if the processor has it.
#[derive(Clone, Copy)]
struct Lanes<const AVX2: bool>([i16; LANES]);

/// Defines operations on two vectors, each by its instruction and by what that does to one lane.
macro_rules! lane_by_lane {
    ($($name:ident: $instruction:ident, $plain:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, other: Self) -> Self {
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
        fn $name(self, bits: u32) -> Self {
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
        times: _mm256_mullo_epi16, i16::wrapping_mul;
        exceeds: _mm256_cmpgt_epi16, |a, b| -i16::from(a > b);
    }

    shifts! {
        shifted_down: _mm256_srl_epi16, unbounded_shr;
        shifted_up: _mm256_sll_epi16, unbounded_shl;
    }

    #[inline(always)]
    fn splat(value: u16) -> Self {
        Self([value as i16; LANES])
    }

    #[inline(always)]
    fn of_bytes(bytes: &[u8]) -> Self {
        let lanes: [i16; LANES] = bytemuck::pod_read_unaligned(&bytes[..2 * LANES]);
        Self(if cfg!(target_endian = "little") { lanes } else { lanes.map(i16::from_le) })
    }

    #[inline(always)]
    fn store(self, row: &mut [i16]) {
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
