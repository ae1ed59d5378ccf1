//! One read of a batch, viewed in place.

use std::iter;
use std::ops::Range;

use thresh_dna::LETTERS;

use crate::layout::{Entries, Fields};

/// No run of Illumina's has more cycles for one mate.
pub const LONGEST_SHORT_READ: usize = 301;

/// A read as it lies in its batch, at two bits a base. Making or copying one allocates nothing.
///
/// Letters other than ACGT are called unknown. They are packed as A, and [`Self::unknown`] says where they are.
#[derive(Clone, Copy)]
pub struct PackedRead<'a> {
    packed: &'a [u8],
    start: u32,
    end: u32,
    /// Where the low-quality tail begins. If there is none, that is at `end` or beyond it.
    low_quality_start: u32,
    /// The batch's runs of unknown letters, from the first one that ends after `start`.
    gaps: Gaps<'a>,
}

impl<'a> PackedRead<'a> {
    /// The read of so many known bases with which `packed` begins. Those must be followed by [`thresh_dna::Stretches::PADDING`] bytes.
    #[inline(always)]
    pub fn at_start_of(packed: &'a [u8], len: usize) -> Self {
        let (end, gaps) = (len as u32, Gaps { start: u32::MAX, end: u32::MAX, rest: &[] });
        Self { packed, start: 0, end, low_quality_start: end, gaps }
    }

    /// The number of letters, unknown ones included.
    #[inline]
    pub fn len(&self) -> usize {
        (self.end - self.start) as usize
    }

    /// Whether the read has no letters at all.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.start == self.end
    }

    /// The packed bases of the whole batch, followed by [`thresh_dna::Stretches::PADDING`] bytes.
    #[inline]
    pub fn packed(&self) -> &'a [u8] {
        self.packed
    }

    /// The positions of this read's bases within [`Self::packed`].
    #[inline]
    pub fn span(&self) -> Range<u32> {
        self.start..self.end
    }

    /// The base at a position of the read: 0, 1, 2 or 3 for A, C, G or T.
    #[inline]
    pub fn base(&self, at: usize) -> u8 {
        debug_assert!(at < self.len());
        let at = self.start as usize + at;
        self.packed[at / 4] >> (at % 4 * 2) & 3
    }

    /// All of its bases.
    #[inline]
    pub fn bases(self) -> impl Iterator<Item = u8> + use<'a> {
        (0..self.len()).map(move |at| self.base(at))
    }

    /// The 32 bases from position `at` on, the first in the lowest bits. Bits beyond the read's end are zero.
    /// `at` must be less than the read's length.
    #[inline]
    pub fn word(&self, at: usize) -> u64 {
        self.unmasked_word(at) & u64::MAX >> (64 - 2 * (self.len() - at).min(32))
    }

    /// The first [word](Self::word), or zero if the read is empty.
    #[inline]
    pub fn first_word(&self) -> u64 {
        if self.is_empty() { 0 } else { self.word(0) }
    }

    /// Does the same as [`Self::word`], but bits beyond the read's end are those of the reads after it.
    #[inline]
    pub(crate) fn unmasked_word(&self, at: usize) -> u64 {
        u64::from_le(self.unmasked_words::<1>(at)[0])
    }

    /// So many such words, one after another and little-endian.
    #[inline(always)]
    pub(crate) fn unmasked_words<const N: usize>(&self, at: usize) -> [u64; N] {
        let position = self.start as usize + at;
        let (bytes, shift) = (&self.packed[position / 4..][..8 * N + 1], position % 4 * 2);
        let word = |byte: usize| u64::from_le_bytes(*bytes[byte..].first_chunk().expect("it lies within the bytes"));
        std::array::from_fn(|index| (word(8 * index) >> shift | word(8 * index + 1) << (8 - shift)).to_le())
    }

    /// Whether any letter is not ACGT.
    #[inline]
    pub fn has_unknown(&self) -> bool {
        self.gaps.start < self.end && !self.is_empty()
    }

    /// The runs of letters other than ACGT, as ascending positions in the read.
    pub fn unknown(&self) -> impl Iterator<Item = Range<usize>> + use<'a> {
        let Self { start, end, gaps, .. } = *self;
        let within = gaps.take_while(move |gap| gap.start < end && start < end);
        within.map(move |gap| (gap.start.max(start) - start) as usize..(gap.end.min(end) - start) as usize)
    }

    /// The runs of ACGT, as ascending positions in the read. None is empty.
    pub fn stretches(&self) -> impl Iterator<Item = Range<usize>> + use<'a> {
        let gaps = self.unknown().chain(iter::once(self.len()..self.len()));
        gaps.scan(0, |start, gap| Some(std::mem::replace(start, gap.end)..gap.start)).filter(|run| !run.is_empty())
    }

    /// The first of the longest of those runs, or an empty one if there is none.
    #[inline]
    pub fn longest_stretch(&self) -> Range<usize> {
        if !self.has_unknown() {
            return 0..self.len();
        }
        std::hint::cold_path();
        self.stretches().fold(0..0, |best, run| if run.len() > best.len() { run } else { best })
    }

    /// The number of letters at the read's end that lie in its [low-quality tail](crate::low_quality_tail).
    #[inline]
    pub fn low_quality_tail(&self) -> usize {
        self.end.saturating_sub(self.low_quality_start) as usize
    }

    /// The first `length` letters of the read, or all of it if it is shorter.
    #[inline]
    pub fn truncated(self, length: usize) -> Self {
        Self { end: self.start + length.min(self.len()) as u32, ..self }
    }

    /// Spells the read in upper case, with N for every unknown letter.
    pub fn letters(&self) -> Vec<u8> {
        let mut letters: Vec<u8> = (0..self.len()).map(|at| LETTERS[usize::from(self.base(at))]).collect();
        self.unknown().for_each(|run| letters[run].fill(b'N'));
        letters
    }
}

/// A batch's runs of letters other than ACGT, as positions in the batch. A run may span several reads.
#[derive(Clone, Copy)]
pub(crate) struct Gaps<'a> {
    /// The next run. Both bounds are `u32::MAX`, which lies beyond every read, once there are no more.
    start: u32,
    end: u32,
    rest: &'a [u8],
}

impl<'a> Gaps<'a> {
    pub fn new(table: &'a [u8]) -> Self {
        let mut gaps = Self { start: 0, end: 0, rest: table };
        gaps.next();
        gaps
    }
}

impl Iterator for Gaps<'_> {
    type Item = Range<u32>;

    fn next(&mut self) -> Option<Range<u32>> {
        let (gap, mut entries) = (self.start..self.end, Entries(self.rest));
        (self.start, self.end) = match entries.next() {
            Some([distance, length]) => (self.end + distance as u32, self.end + (distance + length) as u32),
            None => (u32::MAX, u32::MAX),
        };
        self.rest = entries.0;
        (gap.start != u32::MAX).then_some(gap)
    }
}

/// The reads of a batch, in order.
#[derive(Clone)]
pub struct PackedReads<'a> {
    /// The read that was returned last, with its tail.
    read: PackedRead<'a>,
    runs: Entries<'a>,
    /// The length of the reads in the current run of equally long ones, and how many of them are left.
    length: u32,
    repeats: u64,
    /// The tails that are to be left out of the reads still to come.
    tails: &'a [Range<u32>],
    /// The number of reads before the next one with a low-quality tail, the length of that tail, and the later entries.
    next_low_quality: [u64; 2],
    low_quality: Entries<'a>,
}

/// Stands for the entry after the last. No batch has so many reads.
const NO_MORE_TAILS: [u64; 2] = [u64::MAX, 0];

impl<'a> PackedReads<'a> {
    pub(crate) fn new(parts: &Fields<'a>, tails: &'a [Range<u32>]) -> Self {
        let read =
            PackedRead { packed: parts.packed, start: 0, end: 0, low_quality_start: 0, gaps: Gaps::new(parts.gaps) };
        let mut low_quality = Entries(parts.low_quality);
        let next_low_quality = low_quality.next().unwrap_or(NO_MORE_TAILS);
        Self { read, runs: Entries(parts.runs), length: 0, repeats: 0, tails, next_low_quality, low_quality }
    }
}

impl<'a> Iterator for PackedReads<'a> {
    type Item = PackedRead<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<PackedRead<'a>> {
        while self.repeats == 0 {
            let [length, repeats] = self.runs.next()?;
            (self.length, self.repeats) = (length as u32, repeats);
        }
        self.repeats -= 1;
        let read = &mut self.read;
        (read.start, read.end) = (read.end, read.end + self.length);
        read.low_quality_start = read.end;
        if let [0, length] = self.next_low_quality {
            read.low_quality_start -= self.length.min(length as u32);
            self.next_low_quality = self.low_quality.next().unwrap_or(NO_MORE_TAILS);
        } else {
            self.next_low_quality[0] -= 1;
        }
        while read.gaps.end <= read.start && read.gaps.next().is_some() {}
        if let [tail, later @ ..] = self.tails
            && tail.end == read.end
        {
            self.tails = later;
            return Some(PackedRead { end: tail.start, ..*read });
        }
        Some(*read)
    }
}
