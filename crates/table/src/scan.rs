//! Finds the *runs* of a batch: maximal series of consecutive junctions with one home.
//!
//! Reads are scanned a block at a time, as if the block were one sequence, so that short reads fill the vectors. The
//! positions at which no junction starts are then given the home `nowhere`, and runs are what lies between changes.

use std::ops::Range;

use thresh_dna::{Stretches, reverse_complement_word};

use crate::kernel;
use crate::layout::Layout;
use crate::record::{Header, Record, SLACK, word_at};

/// Bases in a block, so that all its arrays stay in the first-level cache.
const BLOCK: usize = 2048;
/// A new block is cheaper than scanning this many bases that are in no span.
const GAP_MAX: usize = 256;
/// Where the two strands of a block start in [`Block::strands`], in bytes.
const FORWARD: usize = 64;
const REVERSE: usize = FORWARD + BLOCK / 4 + 64;

/// The k-mers that touch a run.
#[derive(Clone, Copy)]
pub struct Run {
    pub home: u32,
    /// The position of the first k-mer in the block.
    pub first: usize,
    pub kmers: usize,
    /// Whether the first k-mer starts in the run before, and whether the last one ends in the run after.
    pub foreign: [bool; 2],
}

impl Run {
    /// Pieces of at most `kmers_max` k-mers, which between them hold each k-mer once.
    pub fn chopped(self, kmers_max: usize) -> impl Iterator<Item = Run> {
        (0..self.kmers).step_by(kmers_max).map(move |done| Run {
            home: self.home,
            first: self.first + done,
            kmers: kmers_max.min(self.kmers - done),
            foreign: [self.foreign[0] && done == 0, self.foreign[1] && done + kmers_max >= self.kmers],
        })
    }
}

/// A scanned block.
pub struct Block {
    layout: Layout,
    /// The block's bases and their reverse complement, each with room on both sides.
    strands: Vec<u8>,
    /// In bases, a multiple of 32.
    len: usize,
    /// Where each run starts, and its home. The first and the last are `nowhere`.
    starts: Vec<u32>,
    homes: Vec<u32>,
    home_at: Vec<u32>,
}

impl Block {
    pub fn new(layout: Layout) -> Self {
        let strands = vec![0; REVERSE + BLOCK / 4 + SLACK];
        Self { layout, strands, len: 0, starts: Vec::new(), homes: Vec::new(), home_at: Vec::new() }
    }

    /// Visits blocks that between them hold every k-mer of the stretches once.
    #[inline(always)]
    pub fn scan(&mut self, stretches: Stretches, mut visit: impl FnMut(&Self)) {
        let k = self.layout.k;
        let mut pieces = stretches.spans.iter().flat_map(|span| pieces(span, k)).peekable();
        let mut members: Vec<Range<usize>> = Vec::new();
        while let Some(first) = pieces.next() {
            let (origin, mut end) = (first.start / 4 * 4, first.end);
            members.clear();
            members.push(first.start - origin..end - origin);
            while let Some(next) =
                pieces.next_if(|next| (end..end + GAP_MAX).contains(&next.start) && next.end - origin <= BLOCK)
            {
                end = next.end;
                members.push(next.start - origin..end - origin);
            }
            self.load(&stretches.packed[origin / 4..], end - origin);
            self.find_runs(&members);
            visit(self);
        }
    }

    fn load(&mut self, packed: &[u8], len: usize) {
        self.len = len.next_multiple_of(32);
        let packed = &packed[..self.len / 4];
        self.strands[FORWARD..][..packed.len()].copy_from_slice(packed);
        for (word, reverse) in packed.chunks_exact(8).rev().zip(self.strands[REVERSE..].chunks_exact_mut(8)) {
            reverse.copy_from_slice(&reverse_complement_word(word_at(word, 0)).to_le_bytes());
        }
    }

    fn find_runs(&mut self, members: &[Range<usize>]) {
        let nowhere = self.layout.nowhere();
        self.home_at.resize(self.len, 0);
        kernel::homes(&self.layout, &self.strands[FORWARD..], &mut self.home_at);
        let mut gap = 0;
        for member in members {
            self.home_at[gap..member.start].fill(nowhere);
            gap = member.end - (self.layout.k - 2);
        }
        self.home_at[gap..].fill(nowhere);
        (self.starts, self.homes) = (vec![0], vec![nowhere]);
        for (at, &home) in self.home_at.iter().enumerate() {
            if self.homes.last() != Some(&home) {
                self.starts.push(at as u32);
                self.homes.push(home);
            }
        }
    }

    /// The home of each run. Those between reads are `nowhere`.
    #[inline(always)]
    pub fn homes(&self) -> &[u32] {
        &self.homes
    }

    /// A run whose home is not `nowhere`.
    #[inline(always)]
    pub fn run(&self, index: usize) -> Run {
        let foreign = [index - 1, index + 1].map(|neighbour| self.homes[neighbour] != self.layout.nowhere());
        let first = self.starts[index] as usize - usize::from(foreign[0]);
        let end = self.starts[index + 1] as usize - 1 + usize::from(foreign[1]);
        Run { home: self.homes[index], first, kmers: end - first, foreign }
    }

    /// The untrimmed record of a run that is short enough for one.
    ///
    /// It is spelt on the strand that starts with the lesser 15 bases, so that reads from both strands give equal
    /// records. A tie leaves two spellings, which costs time and changes no count.
    #[inline(always)]
    pub fn record<const W: usize>(&self, run: Run) -> Record<W> {
        let forward = 4 * FORWARD + run.first;
        let reverse = 4 * REVERSE + self.len - (run.first + run.kmers + self.layout.k - 1);
        let opening = |first: usize| word_at(&self.strands, first / 4) >> (first % 4 * 2) & 0x3fff_ffff;
        let (first, foreign) = std::hint::select_unpredictable(
            opening(reverse) < opening(forward),
            (reverse, [run.foreign[1], run.foreign[0]]),
            (forward, run.foreign),
        );
        Record::untrimmed(&self.strands, first, Header::new(run.kmers, foreign, self.layout.partition_of(run.home)))
    }
}

/// Cuts a span into pieces that fit a block and overlap by k-1 bases. One shorter than k has none.
#[inline(always)]
fn pieces(span: &Range<u32>, k: usize) -> impl Iterator<Item = Range<usize>> {
    let (mut start, end) = (span.start as usize, span.end as usize);
    std::iter::from_fn(move || {
        let piece = (start + k <= end).then(|| start..end.min(start + BLOCK - 4))?;
        start = piece.end - (k - 1);
        Some(piece)
    })
}
