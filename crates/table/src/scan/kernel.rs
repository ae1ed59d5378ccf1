//! Finds where the home changes along a block of bases, sixteen positions at a time.
//!
//! There are three steps, all on arrays that stay in the first-level cache: rank every m-mer; take the least rank of
//! every window, by passes that each quadruple its width; turn those into homes and keep the ones that differ from their
//! predecessor. Only the minimizer's value matters and never its position, so ties need no care.
//!
//! The steps are plain loops over sixteen lanes, which the compiler vectorises for any processor. For AVX2 the keeping is
//! written by hand, and for AVX-512 all of it. Every version must agree with [`Layout::home`] bit for bit, since the
//! hosts of one job may differ.

use std::array::from_fn;
use std::hint::black_box;

use crate::instructions::{Instructions, Set};
use crate::layout::Layout;

/// Bases in a block at most.
pub const BLOCK: usize = 2048;
const LANES: usize = 16;
/// Room after a block for the windows that start in it.
const OVERHANG: usize = 128 + LANES;

type Lanes = [u32; LANES];

/// A block of bases.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    /// Starts with the block, and has at least four more bytes.
    pub forward: &'a [u8],
    /// The reverse complement of the block and of those four bytes.
    pub reverse: &'a [u8],
    /// One bit for each position of the block: whether a junction starts there. The last one is clear.
    pub junctions: &'a [u16],
}

#[repr(align(64))]
struct Ranks([u32; BLOCK + OVERHANG]);

/// The runs of a block, in order. The first and the last are `nowhere`.
pub struct Runs {
    pub starts: [u32; BLOCK + 2 * LANES],
    /// The home, shifted up by one bit that says on which strand the run's first minimizer is the lesser.
    pub marks: [u32; BLOCK + 2 * LANES],
    pub len: usize,
}

/// One thread's arrays.
pub struct Kernel {
    ranks: Ranks,
    pub runs: Runs,
}

impl Kernel {
    pub fn new() -> Self {
        let runs = Runs { starts: [0; _], marks: [0; _], len: 0 };
        Self { ranks: Ranks([0; _]), runs }
    }

    #[inline(never)]
    pub fn find_runs(&mut self, instructions: Instructions, layout: Layout, input: Input) {
        self.runs.marks[0] = layout.nowhere() << 1;
        match instructions.set() {
            Set::Portable => self.find_runs_with(layout, input, keep_changes),
            // SAFETY: the set was detected.
            #[cfg(target_arch = "x86_64")]
            Set::Avx512 if layout.window() >= LANES => unsafe { x86::find_runs_avx512(self, layout, input) },
            // SAFETY: either set includes AVX2, and was detected.
            #[cfg(target_arch = "x86_64")]
            Set::Avx2 | Set::Avx512 => unsafe { x86::find_runs_avx2(self, layout, input) },
        }
    }

    #[inline(always)]
    fn find_runs_with(&mut self, layout: Layout, input: Input, keep: impl FnOnce(&[Lanes], &[u16], u32, &mut Runs)) {
        let (ranks, len) = (&mut self.ranks.0, input.junctions.len() * LANES);
        rank_mmers(layout, input, ranks[..len].as_chunks_mut().0);
        let (window, mut width) = (layout.window(), 1);
        while 4 * width < window {
            widen(ranks, len, [width, 2 * width, 3 * width], |least| least);
            width *= 4;
        }
        let mark = |least: u32| layout.home_of_rank(least) << 1 | least & 1;
        let last = window - width;
        if last <= width {
            widen(ranks, len, [last], mark);
        } else {
            widen(ranks, len, [width, last.min(2 * width), last], mark);
        }
        let nowhere = layout.nowhere() << 1;
        keep(ranks[..len].as_chunks().0, input.junctions, nowhere, &mut self.runs);
    }
}

#[inline(always)]
fn rank_mmers(layout: Layout, input: Input, ranks: &mut [Lanes]) {
    let [forward, reverse] = [input.forward, input.reverse].map(|bytes| &bytes.as_chunks::<4>().0[..=ranks.len()]);
    let (mask, excess) = (layout.mmer_mask(), 32 - 2 * layout.m as u32);
    // Given constant shifts, the compiler simplifies some lanes and then no longer sees that all are alike.
    let [shifts, rests]: [Lanes; 2] =
        black_box([from_fn(|lane| 2 * lane as u32), from_fn(|lane| 31 - 2 * lane as u32)]);
    for (ranks, (forward, reverse)) in ranks.iter_mut().zip(forward.windows(2).zip(reverse.windows(2).rev())) {
        let forward = [forward[0], forward[1]].map(u32::from_le_bytes);
        let reverse = [reverse[0], reverse[1]].map(u32::from_le_bytes);
        for (lane, ranked) in ranks.iter_mut().enumerate() {
            // The sixteen bases from this lane's position on, on both strands.
            let (shift, rest) = (shifts[lane] % 32, rests[lane] % 32);
            let forward = forward[0] >> shift | forward[1] << 1 << rest;
            let reverse = reverse[1] << shift | reverse[0] >> 1 >> rest;
            *ranked = layout.rank(forward & mask, reverse >> excess);
        }
    }
}

/// Replaces each of the first `len` values by `finish` of the least of it and those at the given distances after it.
#[inline(always)]
fn widen<const N: usize>(values: &mut [u32], len: usize, distances: [usize; N], finish: impl Fn(u32) -> u32) {
    for at in (0..len).step_by(LANES) {
        let values: &mut [u32; OVERHANG] = values[at..].first_chunk_mut().expect("there is an overhang");
        let mut least: Lanes = *values.first_chunk().expect("the overhang is wider than the lanes");
        for distance in distances {
            let later = &values[distance % 128..][..LANES];
            (0..LANES).for_each(|lane| least[lane] = least[lane].min(later[lane]));
        }
        (0..LANES).for_each(|lane| values[lane] = finish(least[lane]));
    }
}

fn keep_changes(marks: &[Lanes], junctions: &[u16], nowhere: u32, runs: &mut Runs) {
    let (mut len, mut previous) = (1, nowhere);
    for (at, &mark) in marks.as_flattened().iter().enumerate() {
        let mark = if junctions[at / LANES] >> (at % LANES) & 1 == 1 { mark } else { nowhere };
        (runs.starts[len], runs.marks[len]) = (at as u32, mark);
        len += usize::from(mark ^ previous > 1);
        previous = mark;
    }
    runs.len = len;
}

#[cfg(target_arch = "x86_64")]
mod x86;
