//! Puts the bases of pieces and fills in the order in which the contigs have them, however long those are.
//!
//! The bases travel in *segments* of at most a page, and arrive in any order. The contigs of one bucket are taken as a single
//! sequence. Each segment is moved to a local bucket for the page of that sequence in which it begins, and those are read in turn.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::{Bases, BasesBuf, PAGE_BASES, Sequence, SequenceBuf, UnitigEnd, page_ranges};
use thresh_rules::format::Visit;
use thresh_shuffle::{Compact, Inbox, Outbox, Record, RecordBuckets};

/// What a contig is made of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Ingredient {
    Piece(u64),
    /// That of the gap with this name.
    Fill(UnitigEnd),
}

/// How a contig holds a part of `len` bases.
pub(crate) struct Place {
    pub part: Ingredient,
    pub len: usize,
    pub is_reversed: bool,
    /// The bases that it has, counted on that strand.
    pub kept: Range<usize>,
}

/// A part, the position in it at which a segment starts, and the bases of that.
type Segment<'a> = (Compact<(Ingredient, usize)>, Sequence<'a>);

/// Sends the bases of a part, which are a `range` of some sequence.
pub(crate) fn send(part: Ingredient, bases: Bases, range: Range<usize>, hash: u64, outbox: &mut Outbox) -> Result<()> {
    page_ranges(range.clone()).try_for_each(|own| {
        outbox.send_by_hash(hash, &(Compact((part, own.start - range.start)), bases.part(own)?.sequence()))
    })
}

/// The bases of the contigs of one bucket.
pub(crate) struct Segments {
    /// Each record has a position and the bases from there on.
    pages: RecordBuckets,
    next_page: usize,
    /// What is left of the page before, with the first segment last.
    ready: Vec<(u64, SequenceBuf)>,
}

impl Segments {
    /// Takes the segments in a bucket, given the places of their parts in order.
    pub fn sort(team: &Team, places: Vec<Place>, inbox: &Inbox, bucket: usize) -> Result<Self> {
        let mut total = 0;
        let mut places = Vec::from_iter(places.into_iter().map(|place| {
            total += place.kept.len();
            (total - place.kept.len(), place)
        }));
        places.sort_unstable_by_key(|(_, place)| place.part);
        let (pages, mut record) = (RecordBuckets::new(total.div_ceil(PAGE_BASES), team.pool()), Vec::new());
        inbox.buckets().drain(bucket, |records| {
            for (Compact((part, start)), bases) in Segment::read_all(records) {
                let found = places.binary_search_by_key(&part, |(_, place)| place.part).expect("each part has a place");
                let (first, Place { len, is_reversed, ref kept, .. }) = places[found];
                let own = Visit { start: 0, len, unitig: 0, is_reversed }.place_of(start..start + bases.len());
                let [start, end] = [own.start.max(kept.start), own.end.min(kept.end)];
                if start < end {
                    let (at, bases) = (first + start - kept.start, bases.reversed_if(is_reversed));
                    record.clear();
                    (at as u64, bases.part(start - own.start..end - own.start).sequence()).write(&mut record);
                    pages.append(at / PAGE_BASES, &record)?;
                }
            }
            Ok(())
        })?;
        pages.seal();
        Ok(Self { pages, next_page: 0, ready: Vec::new() })
    }

    /// Spells the next contig, which has so many bases.
    pub fn spell(&mut self, len: usize, contig: &mut BasesBuf) -> Result<()> {
        while contig.spelt() < len {
            if let Some((_, bases)) = self.ready.pop() {
                contig.append(Bases::Whole(bases.sequence()), 0..bases.sequence().len())?;
            } else {
                let page = self.pages.take(self.next_page)?;
                self.ready
                    .extend(page.records::<(u64, Sequence)>().map(|(at, bases)| (at, bases.part(0..bases.len()))));
                self.ready.sort_unstable_by_key(|&(at, _)| std::cmp::Reverse(at));
                self.next_page += 1;
            }
        }
        assert_eq!(contig.spelt(), len, "a contig ends with a segment");
        Ok(())
    }
}
