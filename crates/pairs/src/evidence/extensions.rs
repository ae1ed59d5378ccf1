//! The records in which the extension of an end and its path are kept, saved and sent.

use thresh_graph::{Sequence, SequenceBuf, UnitigEnd};
use thresh_pool::SpillCell;
use thresh_rules::pairs::consensus::{ReadCounts, Stop};
use thresh_rules::pairs::{Hit, MOST_HITS, Position};
use thresh_shuffle::{Record, RecordList, Word};

use crate::bits::lowest;
use crate::end_lists::EndLists;
use crate::setting::Setting;

const STOPS: [Stop; 3] = [Stop::OutOfReads, Stop::Disagreement, Stop::Repeat];
/// The bits of the start of a hit, and those of its length.
const DISTANCE_BITS: u32 = Position::FAR.ilog2() + 1;
/// No hit starts so many bases before its extension.
const START_BIAS: i32 = 512;
/// The bits that each hit has in the first word of its path: whether it is entered exactly and left exactly, and [`IS_SET_ASIDE`].
const FLAG_BITS: usize = 3;
const IS_SET_ASIDE: u64 = 4;
const _: () = assert!(MOST_HITS * FLAG_BITS <= 64 && 2 * Position::MOST_UNITIGS < 1 << (56 - 2 * DISTANCE_BITS));

/// The bases that follow an end, which are of type `B`.
#[derive(Clone, Copy)]
pub(crate) struct Extension<B> {
    pub bases: B,
    /// The number of its bases that [may be written](thresh_rules::pairs::consensus::Reach::uncontested) at an open end.
    pub uncontested: usize,
    pub stop: Stop,
    /// The reads that it was made of.
    pub counts: ReadCounts,
    /// Whether a pass after the first has made it.
    pub is_later: bool,
}

/// The record of an end with its new extension.
pub(super) type NewExtension<'a> = (UnitigEnd, Extension<Sequence<'a>>);

impl Extension<SequenceBuf> {
    pub fn len(&self) -> usize {
        self.bases.sequence().len()
    }

    pub fn borrowed(&self) -> Extension<Sequence<'_>> {
        let Self { ref bases, uncontested, stop, counts, is_later } = *self;
        Extension { bases: bases.sequence(), uncontested, stop, counts, is_later }
    }
}

impl<'a> Extension<Sequence<'a>> {
    /// So many of its first bases.
    #[inline]
    pub fn first_bases(self, len: usize) -> Sequence<'a> {
        Sequence::take_bases(&mut self.bases.packed().as_chunks().0, len)
    }
}

impl<'a> Record<'a> for Extension<Sequence<'a>> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let [[a, b], [c, d]] = [self.bases.len(), self.uncontested].map(|len| (len as u16).to_le_bytes());
        out.push([a, b, c, d, self.stop as u8, self.counts.overhangs, self.counts.mates, self.is_later.into()]);
        self.bases.write_bases(out);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let [a, b, c, d, stop, overhangs, mates, is_later] = u64::take(words).to_le_bytes();
        Self {
            bases: Sequence::take_bases(words, u16::from_le_bytes([a, b]).into()),
            uncontested: u16::from_le_bytes([c, d]).into(),
            stop: STOPS[usize::from(stop)],
            counts: ReadCounts { overhangs, mates },
            is_later: is_later == 1,
        }
    }
}

/// Reads the list of an end, which is its extension and then its path. It is empty if the end has never been extended.
#[inline]
pub(crate) fn extended(list: &[Word]) -> (Extension<Sequence<'_>>, Path<'_>) {
    let mut words = if list.is_empty() { &[[0; _]] } else { list };
    (Extension::take(&mut words), Path(words))
}

/// The anchors that an extension runs through. If there are any, it has a word of flags and then a word for each.
#[derive(Clone, Copy)]
pub(crate) struct Path<'a>(pub &'a [Word]);

impl Path<'_> {
    #[inline]
    pub(super) fn write(hits: &[Hit], out: &mut Vec<Word>) {
        if hits.is_empty() {
            return;
        }
        let flags = |hit: &Hit| u64::from(hit.is_exact[0]) | u64::from(hit.is_exact[1]) << 1;
        hits.iter().rfold(0, |later, hit| later << FLAG_BITS | flags(hit)).write(out);
        for &Hit { exit, start, kmers, depth, .. } in hits {
            let start = (start + START_BIAS) as u64;
            assert!(start >> DISTANCE_BITS == 0, "a hit lies within its extension");
            (((exit.number() << DISTANCE_BITS | start) << DISTANCE_BITS | kmers as u64) << 8 | u64::from(depth))
                .write(out);
        }
    }

    /// Its hits, each after whether it has been [set aside](set_aside).
    #[inline]
    pub fn hits(self) -> impl Iterator<Item = (bool, Hit)> {
        (1..self.0.len()).map(move |at| {
            let (flags, word) =
                (u64::from_le_bytes(self.0[0]) >> ((at - 1) * FLAG_BITS), u64::from_le_bytes(self.0[at]));
            let distance = |shift: u32| lowest(word >> shift, DISTANCE_BITS) as i32;
            let hit = Hit {
                exit: UnitigEnd::from_number(word >> (8 + 2 * DISTANCE_BITS)),
                start: distance(8 + DISTANCE_BITS) - START_BIAS,
                kmers: distance(8),
                depth: word as u8,
                is_exact: [flags & 1 != 0, flags & 2 != 0],
            };
            (flags & IS_SET_ASIDE != 0, hit)
        })
    }

    /// Those that have not.
    #[inline]
    pub fn hits_left(self) -> impl Iterator<Item = Hit> {
        self.hits().filter_map(|(is_set_aside, hit)| (!is_set_aside).then_some(hit))
    }
}

/// Marks some hits in the [list](extended) of an end as set aside.
pub(crate) fn set_aside(list: &mut [Word], goes: impl Fn(Hit) -> bool) {
    let (_, path) = extended(list);
    let marks =
        path.hits().enumerate().filter(|&(_, (_, hit))| goes(hit)).map(|(at, _)| IS_SET_ASIDE << (at * FLAG_BITS));
    let (marks, first) = (marks.sum::<u64>(), list.len() - path.0.len());
    list[first] = (u64::from_le_bytes(list[first]) | marks).to_le_bytes();
}

/// The extensions of this node's anchors, and their paths.
pub(crate) struct Evidence<'a> {
    pub setting: Setting<'a>,
    /// For each of the graph's buckets on this node, the [list](extended) of each end.
    pub buckets: Vec<SpillCell<EndLists>>,
}

/// The ends that have got other extensions.
pub(crate) struct Changes {
    /// For each bucket, those ends, each with the words of the path that it had before.
    pub earlier_paths: Vec<RecordList>,
    /// About their number on all nodes.
    pub ends: u64,
}
