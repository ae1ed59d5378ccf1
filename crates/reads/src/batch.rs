//! A batch of packed reads: the unit that is saved, sent and counted.

use std::{fmt, ops::Range, sync::Arc};

use bytes::Bytes;
use thresh_dna::Stretches;

use crate::layout::{self, Entries, Fields};
use crate::quality::SCORES_SEARCHED;
use crate::read::{Gaps, PackedRead, PackedReads};
use crate::summary::{Summary, SummaryBuilder};

/// Reads in their input order, without names, and of their qualities only
/// [where they end in low ones](PackedRead::low_quality_tail). Clones share the bytes, which are always well-formed.
///
/// A batch holds either only single reads or only pairs. In a batch of pairs, reads `2i` and `2i + 1` are mates. Both
/// are as they were sequenced: the second is not reverse-complemented.
#[derive(Clone, PartialEq, Eq)]
pub struct Batch {
    bytes: Bytes,
    /// The ends of reads that are left out, if this is a view made by [`Self::without_tails`].
    tails: Arc<[Range<u32>]>,
}

/// Bytes that are not a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CorruptBatch {
    #[error("the batch fails its checksum")]
    Checksum,
    #[error("the batch has format {0}, but this version of thresh reads format {ours}", ours = layout::VERSION)]
    Version(u8),
    #[error("the batch's tables do not fit its bases")]
    Structure,
}

impl Batch {
    /// Checks bytes that came from a disk or a peer. Takes time in proportion to their number, and copies nothing.
    pub fn decode(bytes: Bytes) -> Result<Self, CorruptBatch> {
        match layout::verified_version(&bytes) {
            None => Err(CorruptBatch::Checksum),
            Some(layout::VERSION) if Fields::split(&bytes).is_some_and(|fields| tables_fit(&fields)) => {
                Ok(Self { bytes, tails: Arc::default() })
            }
            Some(layout::VERSION) => Err(CorruptBatch::Structure),
            Some(other) => Err(CorruptBatch::Version(other)),
        }
    }

    pub(crate) fn from_fields(fields: &Fields) -> Self {
        debug_assert!(tables_fit(fields));
        Self { bytes: fields.join().into(), tails: Arc::default() }
    }

    /// Returns a view of the batch in which some reads are shorter. It shares the bytes, so [`Self::bytes`] and
    /// [`Self::digest`] are still those of the whole reads. Everything else sees the shortened ones.
    ///
    /// `tails` must be ascending, and each must be a suffix of the [`PackedRead::span`] of a whole read and not empty.
    pub fn without_tails(&self, tails: Arc<[Range<u32>]>) -> Self {
        Self { bytes: self.bytes.clone(), tails }
    }

    /// Returns such a view in which the reads with these numbers are empty, and the others are as in this one.
    pub fn with_emptied(&self, is_emptied: impl Fn(usize) -> bool) -> Self {
        let reads = PackedReads::new(&self.fields(), &[]).zip(self.packed_reads()).enumerate();
        let tails = reads.map(|(number, (whole, kept))| match is_emptied(number) {
            true => whole.span(),
            false => kept.span().end..whole.span().end,
        });
        self.without_tails(tails.filter(|tail| !tail.is_empty()).collect())
    }

    /// Returns the same reads as single reads. A batch of pairs is copied for that, and must not be a view.
    pub fn unpaired(self) -> Self {
        assert!(self.tails.is_empty(), "reads are unpaired before they are trimmed");
        let fields = self.fields();
        let packed = &fields.packed[..fields.packed.len() - Stretches::PADDING];
        if fields.paired { Self::from_fields(&Fields { paired: false, packed, ..fields }) } else { self }
    }

    /// Returns the encoded batch, as it is saved and sent.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// A hash of the reads and of [`Self::is_last`]. It guards against accidents, not against forgery.
    pub fn digest(&self) -> u64 {
        layout::checksum(&self.bytes).expect("a batch has a header")
    }

    /// Whether this is the last batch of its source.
    pub fn is_last(&self) -> bool {
        self.fields().last
    }

    /// Counts the batch's reads, pairs and letters. This takes a few nanoseconds for each read.
    pub fn summary(&self) -> Summary {
        let fields = self.fields();
        let bases = fields.bases - self.tails.iter().map(|tail| tail.end - tail.start).sum::<u32>();
        let mut summary =
            SummaryBuilder::new(fields.reads, if fields.paired { fields.reads / 2 } else { 0 }, bases.into());
        for_each_stretch(&fields, &self.tails, |first, count| summary.add_stretches(first.end - first.start, count));
        summary.finish()
    }

    /// Returns the runs of ACGT that remain when the reads are split at other letters. None is empty. `spans` is used
    /// as storage, and its previous content is dropped.
    pub fn stretches<'a>(&'a self, spans: &'a mut Vec<Range<u32>>) -> Stretches<'a> {
        let fields = self.fields();
        spans.clear();
        for_each_stretch(&fields, &self.tails, |first, count| push_stretches(spans, first, count));
        Stretches { packed: fields.packed, spans }
    }

    /// Whether the batch holds pairs.
    pub fn is_paired(&self) -> bool {
        self.fields().paired
    }

    /// The number of reads. A pair counts as two.
    pub fn read_count(&self) -> u64 {
        self.fields().reads
    }

    /// Returns every read in place, in order. Empty reads and reads of only N are included.
    pub fn packed_reads(&self) -> PackedReads<'_> {
        PackedReads::new(&self.fields(), &self.tails)
    }

    /// Returns every pair in place, in order. A batch of single reads has none.
    pub fn pairs(&self) -> impl Iterator<Item = [PackedRead<'_>; 2]> {
        let (mut reads, is_paired) = (self.packed_reads(), self.is_paired());
        std::iter::from_fn(move || if is_paired { Some([reads.next()?, reads.next()?]) } else { None })
    }

    /// Spells every read in upper case, with N for every letter other than ACGT. This is simple rather than fast.
    pub fn reads(&self) -> impl Iterator<Item = Vec<u8>> + '_ {
        self.packed_reads().map(|read| read.letters())
    }

    fn fields(&self) -> Fields<'_> {
        Fields::split(&self.bytes).expect("a batch is well-formed")
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Fields { reads, bases, last, .. } = self.fields();
        write!(out, "Batch({:016x}, {reads} reads, {bases} bases, last: {last})", self.digest())
    }
}

/// Returns whether the reads' lengths add up to the number of bases, all runs of unknown letters lie within them, and
/// every low-quality tail belongs to a read.
fn tables_fit(fields: &Fields) -> bool {
    let (mut runs, mut gaps) = (Entries(fields.runs), Entries(fields.gaps));
    let totals = runs.try_fold((0u64, 0u64), |(reads, bases), [length, repeats]| {
        Some((reads.checked_add(repeats)?, bases.checked_add(length.checked_mul(repeats)?)?))
    });
    let gaps_end =
        gaps.try_fold(0u64, |end, [distance, length]| end.checked_add(distance + length).filter(|_| length > 0));
    let mut low_quality = Entries(fields.low_quality);
    let reads_to_last_tail = low_quality.try_fold(0u64, |reads, [skipped, length]| {
        reads.checked_add(skipped + 1).filter(|_| (1..=SCORES_SEARCHED as u64).contains(&length))
    });
    (runs.0.is_empty() && gaps.0.is_empty() && low_quality.0.is_empty())
        && reads_to_last_tail.is_some_and(|reads| reads <= fields.reads)
        && totals == Some((fields.reads, fields.bases.into()))
        && (!fields.paired || fields.reads.is_multiple_of(2))
        && fields.reads >> layout::NUMBER_BITS == 0
        && gaps_end.is_some_and(|end| end <= fields.bases.into())
}

/// Appends a stretch and further ones of its length that follow it, so many in all.
#[inline(always)]
fn push_stretches(spans: &mut Vec<Range<u32>>, first: Range<u32>, count: u32) {
    /// So many are written at a time. Writing too many costs less than a loop whose length cannot be predicted.
    const AT_ONCE: u32 = 32;
    if count == 1 {
        return spans.push(first);
    }
    let (len, length) = (spans.len() + count as usize, first.end - first.start);
    let mut start = first.start;
    while spans.len() < len {
        let bound = |number: u32| start.wrapping_add(number.wrapping_mul(length));
        spans.extend((0..AT_ONCE).map(|number| bound(number)..bound(number + 1)));
        start = bound(AT_ONCE);
    }
    spans.truncate(len);
}

/// Visits each run of ACGT, by merging the boundaries between reads with the runs of other letters (gaps). A gap may
/// span several reads. Whatever lies in `tails` is left out. Whole reads of one length come together, as the first and their number.
#[inline(always)]
fn for_each_stretch(fields: &Fields, mut tails: &[Range<u32>], mut visit: impl FnMut(Range<u32>, u32)) {
    let mut gaps = Gaps::new(fields.gaps);
    let mut next_gap = || gaps.next().unwrap_or(u32::MAX..u32::MAX);
    let (mut gap, mut start, mut read_end) = (next_gap(), 0, 0);
    for [length, repeats] in Entries(fields.runs).filter(|&[length, repeats]| length > 0 && repeats > 0) {
        let (length, mut left) = (length as u32, repeats as u32);
        while left > 0 {
            let tail = tails.first().cloned().unwrap_or(u32::MAX..u32::MAX);
            if left > 1 && start == read_end {
                // The last read of the run is left for what follows, so that there always is one.
                let whole = ((gap.start.min(tail.start) - start) / length).min(left - 1);
                visit(start..start + length, whole);
                (start, read_end, left) = (start + whole * length, read_end + whole * length, left - whole);
            }
            (read_end, left) = (read_end + length, left - 1);
            tails = &tails[usize::from(tail.end == read_end)..];
            let mut visit_part = |start: u32, end: u32| {
                if start < end.min(tail.start) {
                    visit(start..end.min(tail.start), 1);
                }
            };
            while gap.start < read_end {
                visit_part(start, gap.start);
                (start, gap) = (gap.end, next_gap());
            }
            visit_part(start, read_end);
            start = start.max(read_end);
        }
    }
}
