//! Gathers reads into a batch.

use std::ops::Range;

use thresh_rules::roles::{Part, Roles};

use crate::batch::Batch;
use crate::layout::{Fields, push_entry};
use crate::pack::{self, LANES, Packed};
use crate::quality::low_quality_tail;
use crate::read::{PackedRead, PackedReads};

/// Collects reads into a batch. The same reads give the same bytes, whichever method added them.
#[derive(Default)]
pub struct BatchBuilder {
    /// The full words of bases, little-endian.
    words: Vec<u64>,
    /// The bases that do not yet fill a word. The unused bits are zero.
    partial_word: u64,
    bases: usize,
    reads: u64,
    read_start: usize,
    runs: Vec<u8>,
    /// The length and the number of the latest equally long reads, which are not yet entered in `runs`.
    open_run: [u64; 2],
    gaps: Vec<u8>,
    /// The latest run of letters other than ACGT, which is not yet entered in `gaps`, and the end of the one before it.
    open_gap: Range<usize>,
    closed_gap_end: usize,
    low_quality: Vec<u8>,
    /// The number of reads up to the latest one that has a low-quality tail, and including it.
    reads_to_low_quality: u64,
}

impl Batch {
    /// Packs reads given as letters.
    pub fn from_reads(reads: impl IntoIterator<Item = impl AsRef<[u8]>>, last: bool) -> Self {
        let mut builder = BatchBuilder::default();
        reads.into_iter().for_each(|read| builder.push(read.as_ref()));
        builder.finish(last)
    }

    /// Copies the reads that have fewer letters than `len`, as single reads.
    pub fn shorter_than(&self, len: usize) -> Self {
        self.with_lengths(..len)
    }

    /// Copies the reads of some lengths, as single reads.
    pub fn with_lengths(&self, lengths: impl std::ops::RangeBounds<usize>) -> Self {
        let mut builder = BatchBuilder::default();
        self.packed_reads().filter(|read| lengths.contains(&read.len())).for_each(|read| builder.push_read(read));
        builder.finish(self.is_last())
    }

    /// Those of its reads that are in one part, if it is of this lane. Long reads have no mates.
    pub fn part(self, part: Part, roles: &Roles, lane: usize) -> Self {
        let lengths = roles.lengths(part, lane, self.is_paired());
        let is_whole = lengths == (0..usize::MAX) && (part == Part::Short || !self.is_paired());
        if is_whole { self } else { self.with_lengths(lengths) }
    }

    /// Packs pairs given as letters.
    pub fn from_pairs(pairs: impl IntoIterator<Item = [impl AsRef<[u8]>; 2]>, last: bool) -> Self {
        let mut builder = BatchBuilder::default();
        pairs.into_iter().flatten().for_each(|read| builder.push(read.as_ref()));
        builder.finish_pairs(last)
    }
}

impl BatchBuilder {
    /// The most letters in a batch. Positions are 32 bits wide, and kernels may look a little past the end.
    pub const MAX_BASES: usize = (u32::MAX - 0xffff) as usize;

    /// An empty one that can take so many letters without growing.
    pub fn with_room_for(bases: usize) -> Self {
        Self { words: Vec::with_capacity(bases / LANES + 16), ..Self::default() }
    }

    /// Adds a read given as letters. U is T, and any other byte but ACGT, in either case, is recorded as unknown.
    pub fn push(&mut self, letters: &[u8]) {
        self.extend(letters);
        self.end_read(0);
    }

    /// Adds a read given as letters, with its qualities as they are written in FASTQ.
    pub fn push_with_qualities(&mut self, letters: &[u8], qualities: &[u8]) {
        assert_eq!(letters.len(), qualities.len(), "each letter has one quality");
        self.extend(letters);
        self.end_read(low_quality_tail(qualities));
    }

    /// Adds a read that is already packed: `bases` is its range within `packed`, which needs no padding.
    pub fn push_packed(&mut self, packed: &[u8], bases: Range<usize>) {
        // Eight bytes hold 28 bases whatever the first one's place in its byte.
        const STEP: usize = 28;
        assert!(bases.end <= packed.len() * 4, "the range lies outside the packed sequence");
        for at in bases.clone().step_by(STEP) {
            let rest = &packed[at / 4..];
            let word = u64::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(|| padded(rest, 0)));
            self.append(word >> (at % 4 * 2), STEP.min(bases.end - at));
        }
        self.end_read(0);
    }

    /// Adds a read of another batch.
    #[inline(always)]
    pub fn push_read(&mut self, read: PackedRead) {
        /// Enough for a read of 192 bases.
        const BLOCK_WORDS: usize = 6;
        let start = self.bases;
        let held = start % LANES;
        // Whole blocks are copied, and what lies beyond the read is cut off afterwards.
        self.words.push((self.partial_word | read.unmasked_word(0) << (2 * held)).to_le());
        let mut at = LANES - held;
        while at <= read.len() {
            self.words.extend_from_slice(&read.unmasked_words::<BLOCK_WORDS>(at));
            at += BLOCK_WORDS * LANES;
        }
        self.cut_to(start + read.len());
        if read.has_unknown() {
            self.add_gaps_of(read, start);
        }
        self.end_read(read.low_quality_tail());
    }

    /// Adds so many pairs, each of the next first mate and the next second mate.
    pub fn push_pairs(&mut self, firsts: &mut PackedReads, seconds: &mut PackedReads, pairs: usize) {
        for _ in 0..pairs {
            self.push_read(firsts.next().expect("there are so many first mates"));
            self.push_read(seconds.next().expect("there are so many second mates"));
        }
    }

    #[cold]
    fn add_gaps_of(&mut self, read: PackedRead, start: usize) {
        read.unknown().for_each(|run| self.add_gap(start + run.start..start + run.end));
    }

    /// Returns the number of letters added so far.
    pub fn bases(&self) -> usize {
        self.bases
    }

    /// Returns the number of reads added so far.
    pub fn reads(&self) -> u64 {
        self.reads
    }

    /// Makes the batch, and leaves the builder empty for the next. Panics above [`Self::MAX_BASES`].
    pub fn finish(&mut self, last: bool) -> Batch {
        self.build(last, false)
    }

    /// Does the same as [`Self::finish`] for pairs. Each first mate must have been followed by its second.
    pub fn finish_pairs(&mut self, last: bool) -> Batch {
        assert!(self.reads.is_multiple_of(2), "the last read has no mate");
        self.build(last, true)
    }

    fn build(&mut self, last: bool, paired: bool) -> Batch {
        assert!(self.bases <= Self::MAX_BASES, "a batch cannot hold {} letters", self.bases);
        self.close_run();
        self.close_gap();
        self.words.push(self.partial_word.to_le());
        let packed = &bytemuck::cast_slice(&self.words)[..self.bases.div_ceil(4)];
        let (bases, reads) = (self.bases as u32, self.reads);
        let (runs, gaps, low_quality) = (&self.runs, &self.gaps, &self.low_quality);
        let batch = Batch::from_fields(&Fields { last, paired, bases, reads, packed, runs, gaps, low_quality });
        self.clear();
        batch
    }

    /// Forgets the reads but keeps the memory for their bases.
    pub(crate) fn clear(&mut self) {
        self.words.clear();
        *self = Self { words: std::mem::take(&mut self.words), ..Self::default() };
    }

    /// Adds letters to the current read, and returns whether all were ACGT.
    pub(crate) fn extend(&mut self, letters: &[u8]) -> bool {
        #[cfg(target_arch = "x86_64")]
        if pack::avx2::is_available() {
            // SAFETY: the CPU has the features that the function is compiled for.
            return unsafe { self.extend_avx2(letters) };
        }
        self.extend_with(letters, pack::pack)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,bmi2")]
    fn extend_avx2(&mut self, letters: &[u8]) -> bool {
        self.extend_with(letters, |letters| pack::avx2::pack(letters))
    }

    /// Adds the leading letters of a text to the current read, as long as they are ACGT and 32 bytes are left. Returns their number.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub(crate) fn extend_while_known(&mut self, text: &[u8], pack: impl Fn(&[u8; LANES]) -> Packed) -> usize {
        let (held_bits, mut partial_word, mut whole) = (2 * (self.bases % LANES), self.partial_word, 0);
        let mut last = Packed { bases: 0, others: 1 };
        for chunk in text.as_chunks().0 {
            let packed = pack(chunk);
            if packed.others != 0 {
                last = packed;
                break;
            }
            let shifted = u128::from(packed.bases) << held_bits;
            self.words.push((partial_word | shifted as u64).to_le());
            (partial_word, whole) = ((shifted >> 64) as u64, whole + LANES);
        }
        (self.partial_word, self.bases) = (partial_word, self.bases + whole);
        let rest = last.others.trailing_zeros() as usize;
        if rest > 0 {
            self.append(last.bases, rest);
        }
        whole + rest
    }

    /// Takes back the letters of the current read, all of which must be ACGT.
    #[cfg(target_arch = "x86_64")]
    pub(crate) fn forget_read(&mut self) {
        self.words.push(self.partial_word.to_le());
        self.cut_to(self.read_start);
    }

    /// Keeps only so many of the bases in `words`, which must reach beyond those.
    #[inline(always)]
    fn cut_to(&mut self, bases: usize) {
        self.partial_word = u64::from_le(self.words[bases / LANES]) & !(u64::MAX << (2 * (bases % LANES)));
        self.words.truncate(bases / LANES);
        self.bases = bases;
    }

    /// Does the same as [`Self::extend`] with a given packing kernel.
    #[inline(always)]
    fn extend_with(&mut self, letters: &[u8], pack: impl Fn(&[u8; LANES]) -> Packed) -> bool {
        let (chunks, tail) = letters.as_chunks();
        let (held_bits, mut partial_word, mut others) = (2 * (self.bases % LANES), self.partial_word, 0);
        for chunk in chunks {
            let packed = pack(chunk);
            let shifted = u128::from(packed.bases) << held_bits;
            self.words.push((partial_word | shifted as u64).to_le());
            partial_word = (shifted >> 64) as u64;
            others |= packed.others;
        }
        self.partial_word = partial_word;
        self.bases += chunks.len() * LANES;
        if !tail.is_empty() {
            // The last 32 letters are packed and those already done are shifted out, which is faster than copying the
            // tail into a padded buffer.
            let (packed, done) = match letters.last_chunk() {
                Some(last) => (pack(last), LANES - tail.len()),
                None => (pack(&padded(tail, b'A')), 0),
            };
            self.append(packed.bases >> (2 * done), tail.len());
            others |= packed.others;
        }
        if others != 0 {
            self.mark_gaps(letters, pack);
        }
        others == 0
    }

    /// Appends the first `count` bases of a word: from 1 to 32.
    #[inline(always)]
    fn append(&mut self, word: u64, count: usize) {
        let word = word & u64::MAX >> (64 - 2 * count);
        let held = self.bases % LANES;
        let joined = u128::from(self.partial_word) | u128::from(word) << (2 * held);
        self.partial_word = joined as u64;
        if held + count >= LANES {
            self.words.push((joined as u64).to_le());
            self.partial_word = (joined >> 64) as u64;
        }
        self.bases += count;
    }

    /// Notes which of the letters just added are not ACGT.
    #[cold]
    fn mark_gaps(&mut self, letters: &[u8], pack: impl Fn(&[u8; LANES]) -> Packed) {
        for (chunk_start, chunk) in (self.bases - letters.len()..).step_by(LANES).zip(letters.chunks(LANES)) {
            let mut others = pack(&chunk.try_into().unwrap_or_else(|_| padded(chunk, b'A'))).others;
            while others != 0 {
                let at = chunk_start + others.trailing_zeros() as usize;
                self.add_gap(at..at + 1);
                others &= others - 1;
            }
        }
    }

    fn add_gap(&mut self, gap: Range<usize>) {
        if self.open_gap.end != gap.start {
            self.close_gap();
            self.open_gap.start = gap.start;
        }
        self.open_gap.end = gap.end;
    }

    fn close_gap(&mut self) {
        if !self.open_gap.is_empty() {
            push_entry(
                &mut self.gaps,
                [(self.open_gap.start - self.closed_gap_end) as u64, self.open_gap.len() as u64],
            );
            self.closed_gap_end = self.open_gap.end;
        }
    }

    /// Ends the current read, whose last `low_quality_tail` letters have low qualities.
    #[inline]
    pub(crate) fn end_read(&mut self, low_quality_tail: usize) {
        if low_quality_tail > 0 {
            push_entry(&mut self.low_quality, [self.reads - self.reads_to_low_quality, low_quality_tail as u64]);
            self.reads_to_low_quality = self.reads + 1;
        }
        let length = (self.bases - self.read_start) as u64;
        if self.open_run[0] != length {
            self.close_run();
            self.open_run = [length, 0];
        }
        self.open_run[1] += 1;
        self.reads += 1;
        self.read_start = self.bases;
    }

    fn close_run(&mut self) {
        if self.open_run[1] > 0 {
            push_entry(&mut self.runs, self.open_run);
        }
    }
}

fn padded<const N: usize>(bytes: &[u8], filler: u8) -> [u8; N] {
    let mut whole = [filler; N];
    whole[..bytes.len()].copy_from_slice(bytes);
    whole
}
