//! The bases of a contig or a scaffold, which may be too many to hold at once.
//!
//! Long reads and mate pairs join whole chromosomes. So a long sequence is kept in *pages*, each of which the node's pool may
//! spill by itself, and is read and written a page at a time. [`Shelf`](super::shelf::Shelf) says how records refer to those.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use thresh_exchange::Result;
use thresh_pool::Pool;
use thresh_shuffle::{Record, RecordList, Word};

use crate::sequence::{Sequence, SequenceBuf};

/// The bases in a page. A sequence that fills one is *long*.
pub const PAGE_BASES: usize = 1 << 19;

/// A sequence of any length, on either strand.
#[derive(Clone, Copy)]
pub enum Bases<'a> {
    /// It is in memory.
    Whole(Sequence<'a>),
    /// It is in pages, and is their other strand if the flag is set.
    Paged(&'a Arc<Pages>, bool),
}

/// The pages of a long sequence, and what is known of it without reading them. Each pair has a value for either strand.
pub struct Pages {
    /// Each holds one [`Sequence`].
    pub(super) lists: Vec<RecordList>,
    len: usize,
    gc_bases: u64,
    heads: [SequenceBuf; 2],
    checksums: [u64; 2],
}

impl Pages {
    /// Takes the pages of a sequence. All but the last must be full.
    pub(super) fn new(lists: Vec<RecordList>) -> Result<Arc<Self>> {
        let mut pages = Self { lists, len: 0, gc_bases: 0, heads: Default::default(), checksums: [0; 2] };
        for list in &pages.lists {
            let records = list.read()?;
            pages.len += page_of(&records).len();
            pages.gc_bases += page_of(&records).gc_bases();
        }
        let mut pages = Arc::new(pages);
        for strand in 0..2 {
            let bases = Bases::Paged(&pages, strand == 1);
            let found = (bases.part(0..Bases::HEAD)?, bases.checksum_of(0..bases.len())?);
            let Self { heads, checksums, .. } = Arc::get_mut(&mut pages).expect("the pages are not shared yet");
            (heads[strand], checksums[strand]) = found;
        }
        Ok(pages)
    }

    /// Puts one page into the pool.
    pub(super) fn store(page: Sequence, pool: &Arc<Pool>) -> Result<RecordList> {
        let mut record = Vec::new();
        page.write(&mut record);
        Ok(RecordList::new(record, pool)?)
    }
}

/// The bases in the record of a page.
pub(super) fn page_of(mut record: &[Word]) -> Sequence<'_> {
    Sequence::take(&mut record)
}

impl<'a> Bases<'a> {
    /// So many bases at each end of a sequence are always in memory.
    pub const HEAD: usize = 1 << 12;

    /// The number of bases.
    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "a contig is never empty")]
    pub fn len(self) -> usize {
        match self {
            Self::Whole(sequence) => sequence.len(),
            Self::Paged(pages, _) => pages.len,
        }
    }

    /// Returns the reverse complement if `reverse` is set, and otherwise the sequence as it is.
    #[inline]
    pub fn reversed_if(self, reverse: bool) -> Self {
        match self {
            Self::Whole(sequence) => Self::Whole(sequence.reversed_if(reverse)),
            Self::Paged(pages, is_reversed) => Self::Paged(pages, is_reversed ^ reverse),
        }
    }

    /// All of the bases, or at least the first [`Self::HEAD`].
    #[inline]
    pub fn head(self) -> Sequence<'a> {
        match self {
            Self::Whole(sequence) => sequence,
            Self::Paged(pages, is_reversed) => pages.heads[usize::from(is_reversed)].sequence(),
        }
    }

    /// The number of bases that are G or C.
    #[inline]
    pub fn gc_bases(self) -> u64 {
        match self {
            Self::Whole(sequence) => sequence.gc_bases(),
            Self::Paged(pages, _) => pages.gc_bases,
        }
    }

    /// The [checksum](Sequence::checksum) of this strand.
    pub fn checksum(self) -> u64 {
        match self {
            Self::Whole(sequence) => sequence.checksum(),
            Self::Paged(pages, is_reversed) => pages.checksums[usize::from(is_reversed)],
        }
    }

    /// The checksum that some of the bases would have by themselves.
    pub fn checksum_of(self, range: Range<usize>) -> Result<u64> {
        page_ranges(range.clone())
            .try_fold(range.len() as u64, |state, range| Ok(self.part(range)?.sequence().continue_checksum(state)))
    }

    /// The same for the other strand of those bases, if `reverse` is set.
    pub fn checksum_on_strand(self, range: Range<usize>, reverse: bool) -> Result<u64> {
        self.reversed_if(reverse).checksum_of(if reverse {
            self.len() - range.end..self.len() - range.start
        } else {
            range
        })
    }

    /// Copies some of the bases.
    pub fn part(self, range: Range<usize>) -> Result<SequenceBuf> {
        let mut part = SequenceBuf::with_capacity(range.len());
        self.copy_to(range, &mut part).map(|()| part)
    }

    fn copy_to(self, mut range: Range<usize>, out: &mut SequenceBuf) -> Result<()> {
        match self {
            Self::Whole(sequence) => out.append(sequence, range),
            Self::Paged(pages, is_reversed) => {
                while !range.is_empty() {
                    let at = if is_reversed { pages.len - 1 - range.start } else { range.start };
                    let records = pages.lists[at / PAGE_BASES].read()?;
                    let page = page_of(&records).reversed_if(is_reversed);
                    let start = if is_reversed { page.len() - 1 - at % PAGE_BASES } else { at % PAGE_BASES };
                    let count = range.len().min(page.len() - start);
                    out.append(page, start..start + count);
                    range.start += count;
                }
            }
        }
        Ok(())
    }

    /// Visits stretches of at most about a page, each with its start. Every k-mer of this length is in exactly one.
    #[inline]
    pub fn for_each_window(self, k: usize, mut visit: impl FnMut(usize, Sequence) -> Result<()>) -> Result<()> {
        if self.len() < PAGE_BASES {
            return visit(0, self.head());
        }
        page_ranges(0..self.len() + 1 - k)
            .try_for_each(|kmers| visit(kmers.start, self.part(kmers.start..kmers.end + k - 1)?.sequence()))
    }

    /// Compares two sequences of one length, base by base.
    pub(super) fn compare(self, other: Self) -> Result<Ordering> {
        for range in page_ranges(0..self.len()) {
            let (own, others) = (self.part(range.clone())?, other.part(range)?);
            if own.sequence().words().ne(others.sequence().words()) {
                return Ok(own.sequence().bases().cmp(others.sequence().bases()));
            }
        }
        Ok(Ordering::Equal)
    }
}

/// Divides a range of bases into parts of a page, from its start.
pub fn page_ranges(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    range.clone().step_by(PAGE_BASES).map(move |start| start..range.end.min(start + PAGE_BASES))
}

/// A sequence that is being spelt. Each page goes to the pool once it is full.
pub struct BasesBuf<'a> {
    pool: &'a Arc<Pool>,
    full: Vec<RecordList>,
    last: SequenceBuf,
}

impl<'a> BasesBuf<'a> {
    /// Begins a sequence.
    pub fn new(pool: &'a Arc<Pool>) -> Self {
        Self { pool, full: Vec::new(), last: SequenceBuf::default() }
    }

    /// The number of bases so far.
    pub fn spelt(&self) -> usize {
        self.full.len() * PAGE_BASES + self.last.sequence().len()
    }

    /// Appends some of the bases of a sequence.
    pub fn append(&mut self, source: Bases, mut range: Range<usize>) -> Result<()> {
        while !range.is_empty() {
            let end = range.end.min(range.start + PAGE_BASES - self.last.sequence().len());
            source.copy_to(range.start..end, &mut self.last)?;
            if self.last.sequence().len() == PAGE_BASES {
                self.end_page()?;
            }
            range.start = end;
        }
        Ok(())
    }

    /// Ends the sequence, and lends it.
    pub fn finish<T>(mut self, take: impl FnOnce(Bases) -> Result<T>) -> Result<T> {
        if self.full.is_empty() {
            return take(Bases::Whole(self.last.sequence()));
        } else if !self.last.sequence().is_empty() {
            self.end_page()?;
        }
        take(Bases::Paged(&Pages::new(self.full)?, false))
    }

    fn end_page(&mut self) -> Result<()> {
        self.full.push(Pages::store(self.last.sequence(), self.pool)?);
        self.last.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use thresh_dna::mix;

    use super::*;

    #[test]
    fn spilled_pages_are_the_sequence_that_was_spelt_on_either_strand() -> Result<()> {
        let (mut rng, pool) = (fastrand::Rng::with_seed(1), Pool::new(0, std::env::temp_dir()));
        let same = |one: Sequence, other: Sequence| one.len() == other.len() && one.words().eq(other.words());
        for len in [PAGE_BASES - 1, PAGE_BASES, PAGE_BASES + 1, PAGE_BASES + 30, 2 * PAGE_BASES, 3 * PAGE_BASES - 77] {
            let (whole, mut spelt) =
                (SequenceBuf::from_windows(len, |at| mix((len + at) as u64)), BasesBuf::new(&pool));
            while spelt.spelt() < len {
                spelt.append(Bases::Whole(whole.sequence()), spelt.spelt()..rng.usize(spelt.spelt()..=len))?;
            }
            spelt.finish(|bases| {
                assert_eq!(matches!(bases, Bases::Paged(..)), len >= PAGE_BASES);
                for reverse in [false, true] {
                    let (bases, whole) = (bases.reversed_if(reverse), whole.sequence().reversed_if(reverse));
                    assert_eq!((bases.len(), bases.gc_bases()), (len, whole.gc_bases()));
                    assert_eq!(bases.checksum(), whole.checksum());
                    assert!(bases.head().len() >= Bases::HEAD && bases.head().mismatches(whole) == 0);
                    let order = whole.bases().cmp(whole.reversed_if(true).bases());
                    assert_eq!(bases.compare(bases.reversed_if(true))?, order);
                    assert!(bases.compare(Bases::Whole(whole))?.is_eq());
                    for _ in 0..20 {
                        let start = rng.usize(..len);
                        let range = start..rng.usize(start..=len);
                        let part = whole.part(range.clone());
                        assert!(same(bases.part(range.clone())?.sequence(), part.sequence()));
                        assert_eq!(bases.checksum_of(range)?, part.sequence().checksum());
                    }
                    let mut kmers = 0;
                    bases.for_each_window(31, |start, window| {
                        assert!(start == kmers && same(window, whole.part(start..start + window.len()).sequence()));
                        kmers += window.len() - 30;
                        Ok(())
                    })?;
                    assert_eq!(kmers, len - 30);
                }
                Ok(())
            })?;
        }
        assert!(pool.spilled_bytes() > 0);
        Ok(())
    }
}
