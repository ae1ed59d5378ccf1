//! The parts of the reads that are placed and recruited.

use std::hint::select_unpredictable;
use std::io;
use std::ops::Range;

use thresh_dna::reverse_complement_word;
use thresh_exchange::Team;
use thresh_pool::{Narrow, Priority, SpillCell};
use thresh_reads::Batch;
use thresh_rules::pairs::{
    LONGEST_READ, MIDDLE_KMERS, SEARCHED_KMERS, SHORT_MATE_SEED, SIGNATURE_BASES, middle_kmers, middle_start,
};
use thresh_shuffle::Word;

use super::fingerprints::{Question, append_questions};
use super::questions::Positions;
use super::syncmers::{GROUP_KMERS, mark_indexed};
use crate::bits::{BLOCK_WORDS, BitWriter, lowest};

/// The start of a k-mer that is not looked up, or was not found.
pub(super) const NO_START: u16 = u16::MAX;
const _: () = assert!(SEARCHED_KMERS.is_multiple_of(GROUP_KMERS) && MIDDLE_KMERS == GROUP_KMERS);

/// The part of each read of a batch's pairs that is used: the first of its longest runs of ACGT, up to [`LONGEST_READ`] bases.
pub(crate) struct UsableReads<'a> {
    /// The bases of the whole batch, which are followed by padding.
    packed: &'a [u8],
    /// The first base of each part, and its length.
    parts: Vec<[u32; 2]>,
}

impl<'a> UsableReads<'a> {
    pub fn of(batch: &'a Batch) -> Self {
        let reads = if batch.is_paired() { batch.read_count() as usize } else { 0 };
        let mut parts = vec![[0; 2]; reads];
        for (part, read) in parts.iter_mut().zip(batch.packed_reads()) {
            let run = read.longest_stretch();
            *part = [read.span().start + run.start as u32, run.len().min(LONGEST_READ) as u32];
        }
        Self { packed: batch.packed_reads().next().map_or(&[], |read| read.packed()), parts }
    }

    /// The number of reads.
    pub fn count(&self) -> usize {
        self.parts.len()
    }

    /// Where the bases of one read lie among those of the batch.
    #[inline(always)]
    pub fn span(&self, read: usize) -> Range<usize> {
        let [start, len] = self.parts[read].map(|it| it as usize);
        start..start + len
    }

    /// The 16 bases of the batch from a position on.
    #[inline(always)]
    fn bases_at(&self, at: usize) -> u32 {
        let bytes = self.packed[at / 4..].first_chunk().expect("the bases are followed by padding");
        (u64::from_le_bytes(*bytes) >> (at % 4 * 2)) as u32
    }

    #[inline(always)]
    pub fn first_bases(&self, read: usize) -> u64 {
        let span = self.span(read);
        lowest(self.bases_at(span.start).into(), 2 * span.len().min(SIGNATURE_BASES) as u32)
    }

    /// Lists the reads that are shorter than k but have a seed, and whose mate is not, each by its number and that seed.
    pub(super) fn short_mates(&self, k: usize) -> Vec<[u64; 2]> {
        let len = |read: usize| self.span(read).len();
        let short = (0..self.count()).filter(|&read| (SHORT_MATE_SEED..k).contains(&len(read)) && len(read ^ 1) >= k);
        let bases = |at: usize| u64::from(self.bases_at(at)) | u64::from(self.bases_at(at + 16)) << 32;
        short.map(|read| [read as u64, lowest(bases(self.span(read).start), 2 * SHORT_MATE_SEED as u32)]).collect()
    }

    /// For each read, where the two k-mers start that may be looked up, or [`NO_START`].
    pub(super) fn outermost_indexed(&self, k: usize) -> Vec<[u16; 2]> {
        let kmers = |len: u32| (len as usize + 1).saturating_sub(k);
        let group = |start: u32, first: usize| self.bases_at(start as usize + first + middle_start(k));
        let outer = |&[start, len]: &[u32; 2]| [group(start, 0), group(start, kmers(len).saturating_sub(GROUP_KMERS))];
        let mut groups = Vec::from_iter(self.parts.iter().map(outer));
        mark_indexed(groups.as_flattened_mut());
        let starts = self.parts.iter().zip(groups).map(|(&[start, len], [first, last])| {
            if first == 0 || last == 0 || kmers(len) < GROUP_KMERS {
                return search_further(kmers(len), |first| group(start, first));
            }
            [first.trailing_zeros() as u16, (kmers(len) - GROUP_KMERS) as u16 + last.ilog2() as u16]
        });
        starts.collect()
    }

    /// For each read, where its middle k-mer starts, or [`NO_START`]. Gives `None` if all are too short for one.
    pub(super) fn middle_indexed(&self, k: usize) -> Option<Vec<u16>> {
        middle_kmers(self.parts.iter().map(|it| it[1]).max()? as usize, k)?;
        let first = |len: u32| middle_kmers(len as usize, k).map(|kmers| kmers.start);
        let group =
            |&[start, len]: &[u32; 2]| self.bases_at(start as usize + first(len).map_or(0, |it| it + middle_start(k)));
        let mut groups = Vec::from_iter(self.parts.iter().map(group));
        mark_indexed(&mut groups);
        let starts = self.parts.iter().zip(groups).map(|(&[_, len], marks)| {
            first(len).filter(|_| marks != 0).map_or(NO_START, |first| first as u16 + marks.trailing_zeros() as u16)
        });
        Some(starts.collect())
    }

    /// Appends the questions about some k-mers of each read, given where they start, to `out`.
    pub(super) fn ask<const W: usize, const N: usize>(
        &self,
        k: usize,
        starts: impl Iterator<Item = [u16; N]>,
        out: &mut Vec<Question>,
    ) {
        let (mut all, mut count) = (vec![0; N * self.count()], 0);
        for (&[first, _], starts) in self.parts.iter().zip(starts) {
            for start in starts {
                all[count] = first.wrapping_add(start.into());
                count += usize::from(start != NO_START);
            }
        }
        append_questions::<W>(self.packed, &all[..count], k, out);
    }
}

/// The starts of the outermost indexed k-mers of a read whose outer groups do not have both.
#[cold]
fn search_further(kmers: usize, group: impl Fn(usize) -> u32) -> [u16; 2] {
    let searched = kmers.min(SEARCHED_KMERS);
    if searched == 0 {
        return [NO_START; 2];
    }
    let [first, last] = [0, kmers - searched].map(|from| {
        let mut groups: [u32; SEARCHED_KMERS / GROUP_KMERS] = std::array::from_fn(|at| group(from + at * GROUP_KMERS));
        mark_indexed(&mut groups);
        lowest(groups.into_iter().rfold(0, |later, marks| later << GROUP_KMERS | u64::from(marks)), searched as u32)
    });
    let last = last.checked_ilog2().map_or(NO_START, |at| (kmers - searched) as u16 + at as u16);
    [if first == 0 { NO_START } else { first.trailing_zeros() as u16 }, last]
}

/// Both strands of some consecutive reads, from which stretches are copied.
#[derive(Default)]
pub(crate) struct Strands<'a> {
    forward: &'a [u8],
    reverse: Vec<Word>,
    /// The base of the batch that the reverse strand begins just before.
    turn: usize,
}

impl<'a> Strands<'a> {
    /// Makes them those of some reads, which must not be none.
    #[inline(always)]
    pub fn load(&mut self, all: &UsableReads<'a>, reads: Range<usize>) {
        // One more word is turned, since nothing can be copied from the first byte.
        let words = all.span(reads.start).start / 32..all.span(reads.end - 1).end.div_ceil(32) + 1;
        (self.forward, self.turn) = (all.packed, 32 * words.end);
        self.reverse.resize(self.reverse.len().max(words.len() + BLOCK_WORDS + 1), Word::default());
        for (turned, &word) in self.reverse.iter_mut().zip(all.packed.as_chunks().0[words].iter().rev()) {
            *turned = reverse_complement_word(u64::from_le_bytes(word)).to_le_bytes();
        }
    }

    /// Packs some bases of the batch, or their reverse complement. The forward strand is not asked for the start of a read.
    #[inline(always)]
    pub fn pack(&self, range: Range<usize>, is_reversed: bool, bits: &mut BitWriter) {
        let (strand, start) = if is_reversed {
            (self.reverse.as_flattened(), self.turn - range.end)
        } else {
            (self.forward, range.start)
        };
        bits.put_bits(strand, 2 * start..2 * (start + range.len()));
    }
}

/// At which bases the first and the last indexed k-mer of a read start. A start is missing if its k-mer is not looked
/// up or was not found. The middle k-mer may stand in for the first.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(super) struct Starts(pub [u16; 2]);

impl Starts {
    #[inline]
    pub fn has(self, kmer: usize) -> bool {
        self.0[kmer] != NO_START
    }

    /// Takes another start for the first, if that is missing.
    #[inline]
    pub fn fill_first(&mut self, start: u16) {
        self.0[0] = select_unpredictable(self.has(0), self.0[0], start);
    }

    #[inline]
    pub fn keep_if(&mut self, kmer: usize, keep: bool) {
        self.0[kmer] = select_unpredictable(keep, self.0[kmer], NO_START);
    }

    /// Takes the words of the two positions, if they are the next ones in a batch's list.
    #[inline(always)]
    pub fn take(self, positions: &mut Positions<&[u64]>) -> [u64; 2] {
        [positions.take_if(self.has(0)), positions.take_if(self.has(1))]
    }

    /// The starts. One that is missing has an arbitrary value.
    #[inline]
    pub fn both(self) -> [usize; 2] {
        [self.0[0].into(), self.0[1].into()]
    }
}

/// Keeps a list that is read once, and may as well go to disk before the index does.
#[track_caller]
pub(super) fn keep<T: bytemuck::Pod + Send + Sync>(team: &Team, list: Vec<T>) -> io::Result<SpillCell<Narrow<T>>> {
    SpillCell::with_priority(Narrow(list), Priority::Low, team.pool())
}
