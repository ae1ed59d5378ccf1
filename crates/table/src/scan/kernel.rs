//! Finds the positions in a block of bases at which the junction's minimizer, and with it the partition, changes.
//!
//! There are four steps: hash every m-mer, take the least hash of every window, list the positions at which that
//! changes, and turn only those into partition numbers, which are called homes. Only the value of a minimizer matters
//! and never its position, so ties need no care.
//!
//! The block is laid out as a grid with sixteen consecutive positions in each column. A SIMD vector holds part of a
//! row, so the next position is in the same lane of the next vector, and no step has to move data between lanes. The
//! steps are therefore plain loops, which the compiler vectorises for any processor.
//!
//! AVX-512 can move data between lanes cheaply, and has a kernel of its own. Both kernels must agree with
//! [`Layout::home`] bit for bit, since the hosts of one job may have different processors.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::hint::black_box;

use super::runs::{Runs, SLACK};
use super::strands::{BLOCK, Strands};
use crate::layout::Layout;
use thresh_dna::Instructions;

/// The number of columns that are handled at a time. They fill a few vectors, which spreads the cost of indexing.
const LANES: usize = 32;
const _: () = assert!(2 * LANES <= SLACK);
const ROWS: usize = 16;
const COLUMNS: usize = BLOCK / ROWS;
/// The length of a row, which has room beyond the block for the windows that start in it.
const ROW: usize = COLUMNS + 16;
/// The hash that marks the position after a read's last junction. No m-mer has so high a hash.
const NO_HASH: u32 = u32::MAX;

type Lanes = [u32; LANES];

/// One number for each position of a block, stored row by row.
#[repr(align(64))]
struct Grid([u32; ROWS * ROW]);

impl Grid {
    #[inline(always)]
    fn index(position: usize) -> usize {
        position % ROWS * ROW + position / ROWS
    }

    /// The numbers in one row of [`LANES`] consecutive columns.
    #[inline(always)]
    fn lanes(&self, column: usize, row: usize) -> &Lanes {
        self.0[column + Self::index(row)..].first_chunk().expect("a row has room")
    }

    #[inline(always)]
    fn lanes_mut(&mut self, column: usize, row: usize) -> &mut Lanes {
        self.0[column + Self::index(row)..].first_chunk_mut().expect("a row has room")
    }
}

/// One thread's working arrays.
pub struct Kernel {
    hashes: Grid,
    /// The least hash of each column.
    least_of_columns: [u32; ROW],
    /// The least hash of the window that starts at each position.
    least: Grid,
    pub runs: Runs,
}

impl Kernel {
    pub fn new() -> Self {
        let runs = Runs { starts: [0; _], marks: [0; _], len: 0 };
        Self { hashes: Grid([0; _]), least_of_columns: [0; _], least: Grid([0; _]), runs }
    }

    /// Fills in `runs`. `junctions` has a bit for each position of the block, which is set if a junction starts there.
    /// The last bit must be clear.
    #[inline(never)]
    pub fn find_runs(&mut self, instructions: Instructions, layout: Layout, strands: &Strands, junctions: &[u64]) {
        self.runs.marks[0] = layout.nowhere() << 1;
        #[cfg(target_arch = "x86_64")]
        if instructions.has_avx512() && layout.window() >= avx512::LANES {
            // SAFETY: the set was detected.
            return unsafe {
                avx512::find_runs(&mut self.hashes.0, &mut self.runs, layout, strands, bytemuck::cast_slice(junctions))
            };
        }
        instructions.run(
            #[inline(always)]
            || {
                let columns = (0..junctions.len() * 64 / ROWS).step_by(LANES);
                for column in columns.clone() {
                    // Each arm is compiled by itself, and the first leaves out the grades.
                    let least = match layout.graded_bits() {
                        0 => hash_mmers(layout, 0, strands, column, &mut self.hashes),
                        bits => hash_mmers(layout, bits, strands, column, &mut self.hashes),
                    };
                    self.least_of_columns[column..][..LANES].copy_from_slice(&least);
                }
                let mut changes = [0; BLOCK / 64];
                for column in columns {
                    match layout.window() {
                        window @ ROWS.. => self.take_least::<ROWS>(column, window),
                        window => self.take_least::<2>(column, window),
                    }
                    changes[column / 4..][..LANES / 4].copy_from_slice(&find_changes(&self.least, column));
                }
                self.list_changes(&changes, junctions);
                self.mark_runs(layout);
            },
        );
    }

    /// Finds the least hash of each window, for windows of at least `N` m-mers. It takes `N` rows at a time. Every window
    /// that starts in those rows consists of a suffix of them and a prefix of the rows that follow, so running minima of
    /// both give the answer.
    #[inline(always)]
    fn take_least<const N: usize>(&mut self, column: usize, window: usize) {
        let Self { hashes, least_of_columns, least, .. } = self;
        for first in (0..ROWS).step_by(N) {
            let mut own = [NO_HASH; LANES];
            for row in (first..first + N).rev() {
                own = lesser(own, hashes.lanes(column, row));
                *least.lanes_mut(column, row) = own;
            }
            let mut rest = [NO_HASH; LANES];
            let whole_columns = if N == ROWS { (window - 1).saturating_sub(ROWS) / ROWS } else { 0 };
            for later in column + 1..column + 1 + whole_columns {
                rest = lesser(rest, least_of_columns[later..].first_chunk().expect("a row has room"));
            }
            for row in first + N + whole_columns * ROWS..first + window - 1 {
                rest = lesser(rest, hashes.lanes(column, row));
            }
            for row in first..first + N {
                rest = lesser(rest, hashes.lanes(column, row + window - 1));
                *least.lanes_mut(column, row) = lesser(rest, least.lanes(column, row));
            }
        }
    }

    /// Starts a run wherever a read's junctions begin or end, and wherever the minimizer changes in between.
    #[inline(always)]
    fn list_changes(&mut self, changes: &[u64], junctions: &[u64]) {
        let (mut len, mut carried) = (1, 0);
        for (word, (&changes, &junctions)) in changes.iter().zip(junctions).enumerate() {
            let (first, preceded) = (64 * word as u32, junctions << 1 | carried);
            let mut ends = preceded & !junctions;
            while ends != 0 {
                self.least.0[Grid::index((first + ends.trailing_zeros()) as usize)] = NO_HASH;
                ends &= ends - 1;
            }
            let mut starts = changes & junctions | junctions ^ preceded;
            let mut next = len;
            (len, carried) = (len + starts.count_ones() as usize, junctions >> 63);
            // Starts are written eight at a time. Writing too many costs less than a loop whose length cannot be
            // predicted.
            while next < len {
                for start in &mut self.runs.starts[next..][..8] {
                    *start = first + starts.trailing_zeros();
                    starts &= starts.wrapping_sub(1);
                }
                next += 8;
            }
        }
        self.runs.len = len;
    }

    /// Gives each run its home, and joins neighbours that turn out to share one.
    #[inline(always)]
    fn mark_runs(&mut self, layout: Layout) {
        let Runs { starts, marks, len } = &mut self.runs;
        for (mark, &start) in marks[1..*len].iter_mut().zip(&starts[1..]) {
            *mark = self.least.0[Grid::index(start as usize % BLOCK)];
        }
        for mark in &mut marks[1..1 + len.next_multiple_of(LANES)] {
            *mark = if *mark == NO_HASH { layout.nowhere() << 1 } else { layout.home_of_hash(*mark) << 1 | *mark & 1 };
        }
        if marks[1..*len].iter().zip(&*marks).fold(false, |any, (mark, before)| any | (mark ^ before <= 1)) {
            let mut kept = 1;
            for at in 1..*len {
                (starts[kept], marks[kept]) = (starts[at], marks[at]);
                kept += usize::from(marks[kept] ^ marks[kept - 1] > 1);
            }
            *len = kept;
        }
    }
}

/// Hashes the m-mers of [`LANES`] columns, and gives the least hash of each column.
#[inline(always)]
fn hash_mmers(layout: Layout, graded_bits: u32, strands: &Strands, column: usize, hashes: &mut Grid) -> Lanes {
    let mut least = [NO_HASH; LANES];
    let words =
        |place| -> &[[u8; 4]; LANES] { strands.from(place).as_chunks().0.first_chunk().expect("there is slack") };
    for row in 0..ROWS {
        // The m-mers of a row are four bytes apart, and on the reverse strand they run backwards.
        let [first, last] = [column, column + LANES - 1].map(|column| column * ROWS + row);
        let (forward, reverse) = (words(Strands::forward(first)), words(strands.reverse(last + layout.m)));
        let (mut lanes, mask) = ([0; LANES], layout.mmer_mask());
        for (lane, hash) in lanes.iter_mut().enumerate() {
            let (forward, reverse) = (u32::from_le_bytes(forward[lane]), u32::from_le_bytes(reverse[LANES - 1 - lane]));
            *hash = layout.mmer_hash_with(graded_bits, forward & mask, reverse & mask);
        }
        *hashes.lanes_mut(column, row) = lanes;
        least = lesser(least, &lanes);
    }
    least
}

#[inline(always)]
fn lesser(mut lanes: Lanes, others: &Lanes) -> Lanes {
    for (lane, &other) in lanes.iter_mut().zip(others) {
        *lane = other.min(*lane);
    }
    lanes
}

/// Gives a bit for each position of [`LANES`] columns, which is set if its least hash differs from that of the position
/// before. The bit of position 0 means nothing.
#[inline(always)]
fn find_changes(least: &Grid, column: usize) -> [u64; LANES / 4] {
    let last_of_previous = least.0[column + (ROWS - 1) * ROW - 1..].first_chunk().expect("a row has room");
    let (mut same, mut before): (Lanes, &Lanes) = ([0; LANES], last_of_previous);
    for row in 0..ROWS {
        // `black_box` hides the constant. Otherwise the compiler would narrow the lanes separately for every row.
        let (own, bit) = (least.lanes(column, row), black_box(1 << row));
        for (lane, same) in same.iter_mut().enumerate() {
            *same |= if own[lane] == before[lane] { bit } else { 0 };
        }
        before = own;
    }
    let mut changed = [0; LANES];
    for (changed, same) in changed.iter_mut().zip(same) {
        *changed = (!same as u16).to_le();
    }
    bytemuck::cast::<_, [u64; LANES / 4]>(changed).map(u64::from_le)
}
