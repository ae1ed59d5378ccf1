//! Finds the super-k-mers of a batch of reads.
//!
//! The *home* of a junction, or (k-1)-mer, is the partition that its minimizer hashes to. A *run* is a maximal series
//! of consecutive junctions with one home, and the k-mers that touch them make up a super-k-mer.
//!
//! Reads are scanned a block at a time, as if the block were one long sequence, so that short reads still fill the SIMD
//! vectors. Positions at which no junction starts are then given the special home [`Layout::nowhere`].
//!
//! A run is written on the strand on which its minimizer is the lesser, so that reads from both strands give equal
//! records, and its weight says which strand was read. If a tie allows both strands, the two records are not merged, which costs time and changes no count.

mod kernel;
mod runs;
mod strands;

use std::ops::Range;

use thresh_dna::Stretches;

use self::kernel::Kernel;
pub use self::strands::BLOCK;
use self::strands::Strands;
use crate::layout::Layout;
use crate::record::{HEADER_BASES, Header, Record};
use thresh_dna::Instructions;

/// A new block is begun rather than scanning a gap of this many bases between two sequences.
const GAP_MAX: usize = 256;

/// A super-k-mer, which is the k-mers that touch one run of junctions.
#[derive(Clone, Copy)]
pub struct Run {
    pub home: u32,
    pub kmers: usize,
    /// Whether its record is the reverse complement of the read.
    pub is_reversed: bool,
    /// The place of the first k-mer in the [`Strands`].
    first: usize,
    /// The header of its record, without the number of k-mers.
    tag: u16,
}

impl Run {
    /// Divides the super-k-mer into pieces of at most `kmers_max` k-mers, which together hold each k-mer once. They are measured from a
    /// foreign end if there is one, since other reads have that end too.
    pub fn chopped(self, kmers_max: usize) -> impl Iterator<Item = Run> {
        let (mut done, is_from_last) = (0, Header(self.tag).foreign() == [false, true]);
        std::iter::from_fn(move || {
            let (first, left) = (self.first + done, self.kmers - done);
            let kmers = if is_from_last && left > kmers_max { (left - 1) % kmers_max + 1 } else { left.min(kmers_max) };
            let inner_ends = Header::new(0, [done > 0, done + kmers < self.kmers], 0);
            done += kmers;
            (kmers > 0).then_some(Run { first, kmers, tag: self.tag & !inner_ends.0, ..self })
        })
    }
}

/// One thread's arrays for scanning. After a scan they describe the runs of the block that was scanned last.
pub struct Block {
    pub layout: Layout,
    pub instructions: Instructions,
    strands: Strands,
    kernel: Kernel,
    /// This array and the next two hold the fields of each [`Run`].
    kmers: [u32; BLOCK],
    firsts: [u32; BLOCK],
    tags: [u32; BLOCK],
}

impl Block {
    pub fn new(layout: Layout, instructions: Instructions) -> Box<Self> {
        let (strands, kernel) = (Strands::new(), Kernel::new());
        Box::new(Self { layout, instructions, strands, kernel, kmers: [0; _], firsts: [0; _], tags: [0; _] })
    }

    /// Scans the sequences block by block, and calls `visit` after each. Every k-mer is in exactly one block.
    pub fn scan(&mut self, stretches: Stretches, mut visit: impl FnMut(&Self)) {
        let k = self.layout.k;
        let mut pieces = stretches.spans.iter().flat_map(|span| pieces(span, k)).peekable();
        while let Some(first) = pieces.next() {
            let (origin, mut end) = (first.start / 4 * 4, first.end);
            // A bit is set at each position where a piece's junctions begin or end.
            let mut flips = [0u64; BLOCK / 64];
            let mut next = Some(first);
            while let Some(piece) = next {
                end = piece.end;
                for at in [piece.start - origin, end - origin - (k - 2)] {
                    flips[at / 64] ^= 1 << (at % 64);
                }
                next = pieces.next_if(|next| (end..end + GAP_MAX).contains(&next.start) && next.end - origin <= BLOCK);
            }
            let words = (end - origin).div_ceil(64);
            self.instructions.run(
                #[inline(always)]
                || {
                    self.strands.load(&stretches.packed[origin / 4..][..16 * words]);
                    self.find_runs(&flips[..words]);
                    self.describe_runs();
                },
            );
            visit(self);
        }
    }

    #[inline(always)]
    fn find_runs(&mut self, flips: &[u64]) {
        let (mut junctions, mut inside) = ([0; BLOCK / 64], 0);
        for (junctions, &flips) in junctions.iter_mut().zip(flips) {
            // A running exclusive or sets all bits between each beginning and its end.
            *junctions = [1, 2, 4, 8, 16, 32].iter().fold(flips, |bits, shift| bits ^ bits << shift) ^ inside;
            inside = (*junctions as i64 >> 63) as u64;
        }
        self.kernel.find_runs(self.instructions, self.layout, &self.strands, &junctions[..flips.len()]);
    }

    /// Works out the fields of all runs in one loop that the compiler vectorises. The values for the gaps between reads
    /// are meaningless, and are never read.
    #[inline(always)]
    fn describe_runs(&mut self) {
        let (layout, runs) = (self.layout, &self.kernel.runs);
        let [forward, mirror] = [Strands::forward(0), self.strands.reverse(layout.k - 1)].map(|place| place as u32);
        for at in 0..runs.len.min(BLOCK).next_multiple_of(16) {
            let [before, after] = [at, at + 2].map(|other| runs.marks[other] >> 1 != layout.nowhere());
            let first = runs.starts[at + 1].wrapping_sub(before.into());
            let end = runs.starts[at + 2].wrapping_sub((!after).into());
            let flipped = runs.marks[at + 1] & 1 == 1;
            let foreign = [flipped & after | !flipped & before, flipped & before | !flipped & after];
            let starts = [first.wrapping_add(forward), mirror.wrapping_sub(end)];
            self.kmers[at] = end.wrapping_sub(first);
            self.firsts[at] = if flipped { starts[1] } else { starts[0] };
            self.tags[at] = Header::new(0, foreign, layout.partition_of(runs.marks[at + 1] >> 1)).0.into();
        }
    }

    /// The home of each run. The gaps between reads count as runs with the home [`Layout::nowhere`].
    #[inline(always)]
    pub fn homes(&self) -> impl ExactSizeIterator<Item = u32> {
        self.kernel.runs.marks[1..self.kernel.runs.len].iter().map(|mark| mark >> 1)
    }

    /// The run of this number, which must not be a gap between reads.
    #[inline(always)]
    pub fn run(&self, number: usize) -> Run {
        let at = number % BLOCK;
        let mark = self.kernel.runs.marks[at + 1];
        let (kmers, first, tag) = (self.kmers[at] as usize, self.firsts[at] as usize, self.tags[at] as u16);
        Run { home: mark >> 1, kmers, is_reversed: mark & 1 == 1, first, tag }
    }

    /// The untrimmed record of a run that is short enough for one.
    #[inline(always)]
    pub fn record<const W: usize>(&self, run: Run) -> Record<W> {
        Record::load(self.strands.from(run.first - HEADER_BASES)).with_header(Header(run.tag | run.kmers as u16))
    }
}

/// Cuts a span into pieces that fit a block and overlap by k-1 bases. One shorter than k has none.
#[inline(always)]
pub fn pieces(span: &Range<u32>, k: usize) -> impl Iterator<Item = Range<usize>> {
    let (mut start, end) = (span.start as usize, span.end as usize);
    std::iter::from_fn(move || {
        let piece = (start + k <= end).then(|| start..end.min(start + BLOCK - 4))?;
        start = piece.end - (k - 1);
        Some(piece)
    })
}

#[cfg(test)]
mod tests {
    use thresh_dna::with_width;

    use super::*;
    use crate::record::bases_at;

    /// The records of a batch by home, as one instruction set finds them.
    fn records<const W: usize>(
        layout: Layout,
        instructions: Instructions,
        stretches: Stretches,
    ) -> Vec<(u32, Record<W>)> {
        let mut records = Vec::new();
        Block::new(layout, instructions).scan(stretches, |block| {
            for (number, home) in block.homes().enumerate().filter(|&(_, home)| home != layout.nowhere()) {
                let pieces = block.run(number).chopped(crate::record::kmers_max(layout.k));
                records.extend(pieces.map(|run| (home, block.record(run).trimmed(layout.k))));
            }
        });
        records
    }

    fn check<const W: usize>(layout: Layout, stretches: Stretches) {
        let found = Instructions::available().into_iter().map(|set| records::<W>(layout, set, stretches));
        let found = found.reduce(|first, other| if first == other { first } else { panic!("{layout:?}") }).unwrap();
        for (home, record) in &found {
            let (kmers, foreign) = (record.header().kmers(), record.header().foreign());
            for at in 0..=kmers {
                let junction = bases_at::<W>(&record.bytes(), HEADER_BASES + at, layout.k - 1);
                assert_eq!(layout.home(junction) != *home, at == 0 && foreign[0] || at == kmers && foreign[1]);
            }
        }
        let inner = found.iter().map(|(_, record)| record.header());
        let halves = inner.map(|header| 2 * header.kmers() - header.foreign().iter().filter(|&&is| is).count());
        let kmers = stretches.spans.iter().map(|span| span.len().saturating_sub(layout.k - 1));
        assert_eq!(halves.sum::<usize>(), 2 * kmers.sum::<usize>());
    }

    #[test]
    fn every_instruction_set_agrees_with_the_scalar_twin_at_every_k() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut packed: Vec<u8> = (0..1000 + Stretches::PADDING).map(|_| rng.u8(..)).collect();
        packed[200..260].fill(0);
        let stretches = Stretches { packed: &packed, spans: &[1..151, 151..170, 170..321, 700..3301, 3302..4000] };
        for k in thresh_dna::all_ks() {
            for total_kmers in [0, 1 << rng.u32(20..36), 1 << 40] {
                with_width!(k, W => check::<W>(Layout::new(k, total_kmers, 1), stretches));
            }
        }
    }
}
