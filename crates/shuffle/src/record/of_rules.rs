//! The records of the types that `rules` defines. No other crate may implement the trait for them.

use thresh_rules::alternates::{Location, Origin};
use thresh_rules::format::Visit;
use thresh_rules::{Coverage, UnitigEnd};

use super::{Record, Word};

/// The bits of a word that hold the number of k-mers of a [`Coverage`].
const KMERS_BITS: u32 = 16;
/// Those that hold its balanced count. The rest is for its total count.
const BALANCED_BITS: u32 = 19;

/// A coverage takes one word. If one of its numbers does not fit, that word is zero, and the three follow in a word each.
impl Record<'_> for Coverage {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let (marked_kmers, balanced) = (
            self.kmers << 3
                | u64::from(self.is_lopsided) << 2
                | u64::from(self.is_carried) << 1
                | u64::from(self.has_alleles),
            u64::from(self.balanced_count),
        );
        let counts_fit = balanced >> BALANCED_BITS == 0 && self.total_count >> (64 - KMERS_BITS - BALANCED_BITS) == 0;
        if (1..1 << KMERS_BITS).contains(&marked_kmers) && counts_fit {
            ((self.total_count << BALANCED_BITS | balanced) << KMERS_BITS | marked_kmers).write(out);
        } else {
            [0, marked_kmers, balanced, self.total_count].write(out);
        }
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let [marked_kmers, balanced, total_count] = match u64::take(words) {
            0 => Record::take(words),
            all => {
                let counts = all >> KMERS_BITS;
                [all & ((1 << KMERS_BITS) - 1), counts & ((1 << BALANCED_BITS) - 1), counts >> BALANCED_BITS]
            }
        };
        Self {
            kmers: marked_kmers >> 3,
            is_lopsided: marked_kmers & 4 != 0,
            is_carried: marked_kmers & 2 != 0,
            total_count,
            balanced_count: balanced as u32,
            has_alleles: marked_kmers & 1 == 1,
        }
    }
}

impl Record<'_> for UnitigEnd {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.number().write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        Self::from_number(u64::take(words))
    }
}

impl Record<'_> for Option<UnitigEnd> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.map_or(0, |end| end.number() + 1).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        u64::take(words).checked_sub(1).map(UnitigEnd::from_number)
    }
}

impl Record<'_> for Visit {
    fn write(&self, out: &mut Vec<Word>) {
        assert!(self.start + self.len <= u32::MAX as usize, "a contig is shorter than 4 Gb");
        [2 * self.unitig + u64::from(self.is_reversed), (self.start << 32 | self.len) as u64].write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let [strand, place] = Record::take(words);
        let (start, len) = ((place >> 32) as usize, place as u32 as usize);
        Self { start, len, unitig: strand / 2, is_reversed: strand % 2 == 1 }
    }
}

impl Record<'_> for Origin {
    fn write(&self, out: &mut Vec<Word>) {
        (self.end, self.gap as u64).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (end, gap): (_, u64) = Record::take(words);
        Self { end, gap: gap as i32 }
    }
}

/// Its first word is never zero.
impl Record<'_> for Location {
    fn write(&self, out: &mut Vec<Word>) {
        (self.contig_len as u64, self.contig, self.visit).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (contig_len, contig, visit): (u64, _, _) = Record::take(words);
        Self { contig, contig_len: contig_len as usize, visit }
    }
}
