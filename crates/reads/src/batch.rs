//! A batch of packed reads: the unit that is saved, sent and counted.

use std::{fmt, iter, ops::Range};

use bytes::Bytes;
use thresh_dna::{LETTERS, Stretches};

use crate::layout::{self, Entries, Parts};
use crate::summary::{Summary, SummaryBuilder};

/// Reads in their order, without names or qualities. Clones share the bytes, which are always well-formed.
#[derive(Clone, PartialEq, Eq)]
pub struct Batch(Bytes);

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
            Some(layout::VERSION) if Parts::split(&bytes).is_some_and(|parts| tables_fit(&parts)) => Ok(Self(bytes)),
            Some(layout::VERSION) => Err(CorruptBatch::Structure),
            Some(other) => Err(CorruptBatch::Version(other)),
        }
    }

    pub(crate) fn from_parts(parts: &Parts) -> Self {
        debug_assert!(tables_fit(parts));
        Self(parts.join().into())
    }

    /// What is saved and sent.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// A hash of the reads and of [`Self::is_last`]. It guards against accidents, not against forgery.
    pub fn digest(&self) -> u64 {
        layout::checksum(&self.0).expect("a batch has a header")
    }

    /// Whether its source ends with it.
    pub fn is_last(&self) -> bool {
        self.parts().last
    }

    /// Its totals. Takes a few nanoseconds per read.
    pub fn summary(&self) -> Summary {
        let parts = self.parts();
        let mut summary = SummaryBuilder::new(parts.reads, parts.bases.into());
        for_each_stretch(&parts, |span| summary.add_stretch(span.end - span.start));
        summary.finish()
    }

    /// The reads, split at letters other than ACGT. No span is empty. What `spans` held is dropped.
    pub fn stretches<'a>(&'a self, spans: &'a mut Vec<Range<u32>>) -> Stretches<'a> {
        let parts = self.parts();
        spans.clear();
        for_each_stretch(&parts, |span| spans.push(span));
        Stretches { packed: parts.packed, spans }
    }

    /// Each read in upper case, with N for every letter other than ACGT. Plain rather than fast.
    pub fn reads(&self) -> impl Iterator<Item = Vec<u8>> + '_ {
        let parts = self.parts();
        let bases = Stretches { packed: parts.packed, spans: &[] };
        let mut gaps = gaps(parts.gaps).peekable();
        let mut letters = (0..parts.bases).map(move |at| {
            gaps.next_if(|gap| gap.end <= at);
            if gaps.peek().is_some_and(|gap| gap.start <= at) {
                b'N'
            } else {
                LETTERS[bases.base(at as usize) as usize]
            }
        });
        Entries(parts.runs)
            .flat_map(|[length, repeats]| iter::repeat_n(length as usize, repeats as usize))
            .map(move |length| letters.by_ref().take(length).collect())
    }

    fn parts(&self) -> Parts<'_> {
        Parts::split(&self.0).expect("a batch is well-formed")
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Parts { reads, bases, last, .. } = self.parts();
        write!(out, "Batch({:016x}, {reads} reads, {bases} bases, last: {last})", self.digest())
    }
}

/// Whether the runs cover the bases exactly, and the gaps lie within them.
fn tables_fit(parts: &Parts) -> bool {
    let (mut runs, mut gaps) = (Entries(parts.runs), Entries(parts.gaps));
    let totals = runs.try_fold((0u64, 0u64), |(reads, bases), [length, repeats]| {
        Some((reads.checked_add(repeats)?, bases.checked_add(length.checked_mul(repeats)?)?))
    });
    let gaps_end =
        gaps.try_fold(0u64, |end, [distance, length]| end.checked_add(distance + length).filter(|_| length > 0));
    (runs.0.is_empty() && gaps.0.is_empty())
        && totals == Some((parts.reads, parts.bases.into()))
        && parts.reads >> layout::NUMBER_BITS == 0
        && gaps_end.is_some_and(|end| end <= parts.bases.into())
}

fn gaps(table: &[u8]) -> impl Iterator<Item = Range<u32>> + '_ {
    Entries(table).scan(0, |end, [distance, length]| {
        let start = *end + distance as u32;
        *end = start + length as u32;
        Some(start..*end)
    })
}

/// Merges the read boundaries with the gaps. A gap may span several reads.
fn for_each_stretch(parts: &Parts, mut visit: impl FnMut(Range<u32>)) {
    let mut gaps = gaps(parts.gaps);
    let mut next_gap = || gaps.next().unwrap_or(u32::MAX..u32::MAX);
    let mut gap = next_gap();
    let (mut start, mut read_end) = (0, 0);
    for [length, repeats] in Entries(parts.runs).filter(|&[length, _]| length > 0) {
        for _ in 0..repeats {
            read_end += length as u32;
            while gap.start < read_end {
                if start < gap.start {
                    visit(start..gap.start);
                }
                start = gap.end;
                gap = next_gap();
            }
            if start < read_end {
                visit(start..read_end);
                start = read_end;
            }
        }
    }
}
