//! Finds the words of [`MIDDLE_LENGTH`](thresh_rules::piles::MIDDLE_LENGTH) bases whose hash is less than all others within [`MARK_REACH`].
//!
//! The search takes a batch for one long sequence, which it lays out in [columns](crate::lanes).

use thresh_dna::Instructions;
use thresh_rules::piles::MARK_REACH;

use crate::lanes::{LANES, Lanes, ROWS};

/// The columns that are searched at one time. All arrays then fit in the first-level cache.
const COLUMNS: usize = 496;
/// The columns that are hashed for those, with the ones that their marks reach into, in whole vectors.
const HASHED: usize = COLUMNS + LANES;
const _: () = assert!(MARK_REACH == 2 * ROWS);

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
        let mut least = Lanes::splat(i16::MAX as u16);
        for (row, hashes) in Lanes::<AVX2>::hashes_of_middles(&bytes[2 * column..]).into_iter().enumerate() {
            hashes.store(&mut self.0[row][column..]);
            least = least.min(hashes);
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
