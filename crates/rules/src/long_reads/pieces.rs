//! Cuts a contig where the reads show a misjoin, and says how each read passes through the pieces.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Survey;
use super::placing::{Placement, Read};
use super::seeds::ANCHOR_BASES;
use crate::UnitigEnd;

/// A read that strays after fewer bases than this may be of another copy of a repeat.
pub(super) const TELLING_SPAN: i32 = 700;
/// One that strays on one side makes a join on the other only if it has more bases than this in the piece.
const TRUSTED_SPAN: i32 = 5000;
/// The pairs make no misjoin across a longer repeat than this.
const LONGEST_REPEAT: i32 = 1000;
/// A read goes through a place if it has a hit so far beyond it.
const LEAST_BEYOND: i32 = 100;
/// One read alone makes a cut only if it has missed so many times the anchors that it takes to stray.
const SURELY_STRAYING: usize = 3;
/// A cut explains why a read strays if its last hit is no further away than this.
const NEAR_CUT: i32 = 300;
const HALF_ANCHOR: i32 = ANCHOR_BASES as i32 / 2;

/// A read in a piece. In each pair of values, the first is for the side at which it enters.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Passage {
    /// The read.
    pub read: Read,
    /// The end of the piece from which it comes.
    pub(super) entry: UnitigEnd,
    /// The number of anchors in the piece.
    pub(super) anchors: usize,
    /// Its outermost hits.
    pub(super) in_read: [i32; 2],
    /// The bases of the piece beyond each of those, unless the read says nothing about what follows there.
    pub(super) tips: [Option<usize>; 2],
}

/// Gives the pieces of a contig of `len` bases, which may overlap, and the passages of the reads. Those number the pieces from 0.
pub fn cut(
    len: usize,
    anchors: &[i32],
    placements: &[Placement],
    survey: &mut Survey,
) -> (Vec<Range<usize>>, Vec<Passage>) {
    let misjoins = misjoins(placements);
    survey.add_contig(anchors, placements);
    survey.contradictions += misjoins.iter().map(|it| it.reads as u64).sum::<u64>();
    let starts = [0].into_iter().chain(misjoins.iter().map(|it| it.first - HALF_ANCHOR));
    let ends = misjoins.iter().map(|it| it.last + HALF_ANCHOR + 1).chain([len as i32]);
    let pieces = Vec::from_iter(starts.zip(ends).map(|(start, end)| start..end));
    let passage = |placement: &Placement| {
        let mut holders = (0..pieces.len()).filter(|&it| placement.in_contig.iter().all(|at| pieces[it].contains(at)));
        let number = holders.next().filter(|_| holders.next().is_none())?;
        let Range { start, end } = pieces[number];
        let own = &anchors[anchors.partition_point(|&at| at < start)..anchors.partition_point(|&at| at < end)];
        // The gaps at the two ends may replace the piece up to this base, and no further.
        let pivot = own[own.len() / 2];
        let mut is_trusted = true;
        let tips = [0, 1].map(|side| {
            let at = placement.in_contig[side];
            let (tip, is_past_pivot, cut) = match (side == 1) != placement.entry.is_last() {
                true => (end - 1 - at, at >= pivot, misjoins.get(number).filter(|it| at >= it.first - NEAR_CUT)),
                false => (at - start, at <= pivot, misjoins[..number].last().filter(|it| at <= it.last + NEAR_CUT)),
            };
            let leaves = [placement.in_read[0], placement.read.len as i32 - placement.in_read[1]][side] > tip;
            let strays = placement.strays[side] > 0;
            is_trusted &= placement.span() > TRUSTED_SPAN || !(strays && cut.is_none() || leaves && !is_past_pivot);
            (is_past_pivot && (!strays || cut.is_some_and(|it| it.reads > 1))).then_some(tip as usize)
        });
        is_trusted.then_some(Passage {
            read: placement.read,
            entry: UnitigEnd::both(number as u64)[placement.entry.side()],
            anchors: own.len(),
            in_read: placement.in_read,
            tips,
        })
    };
    let passages = placements.iter().filter_map(passage).collect();
    (pieces.into_iter().map(|piece| piece.start as usize..piece.end as usize).collect(), passages)
}

impl Passage {
    /// The same passage, if the first piece of its contig has this number.
    pub fn numbered_from(self, first: u64) -> Self {
        Self { entry: UnitigEnd::at_place(first, self.entry.number() as usize), ..self }
    }
}

/// A place at which reads stray, and through which none goes.
struct Misjoin {
    /// The first and the last position at which they do. Between them lies the repeat that has caused it.
    first: i32,
    last: i32,
    /// How many do. One alone may be a chimera, so neither the contig nor that read is believed.
    reads: usize,
}

fn misjoins(placements: &[Placement]) -> Vec<Misjoin> {
    // The reads of both places share the repeat at a misjoin, so one that strays vouches for nothing.
    let bounds = |it: &Placement| [it.in_contig[0].min(it.in_contig[1]), it.in_contig[0].max(it.in_contig[1])];
    // Where each other read begins, and how far it or any before it goes.
    let mut reaches = Vec::from_iter(placements.iter().filter(|it| it.strays == [0; 2]).map(bounds));
    reaches.sort_unstable();
    (1..reaches.len()).for_each(|at| reaches[at][1] = reaches[at][1].max(reaches[at - 1][1]));
    let is_spanned =
        |from, to| reaches[..reaches.partition_point(|it| it[0] <= from)].last().is_some_and(|it| it[1] >= to);

    let mut places = Vec::new();
    for placement in placements.iter().filter(|it| it.span() >= TELLING_SPAN) {
        for side in (0..2).filter(|&side| placement.strays[side] > 0) {
            // A read that goes through must have come from before that repeat.
            let at = placement.in_contig[side];
            let back = LONGEST_REPEAT.min(placement.span() * 2 / 3);
            let [before, after] =
                if placement.in_contig[1 - side] < at { [back, LEAST_BEYOND] } else { [LEAST_BEYOND, back] };
            places.extend((!is_spanned(at - before, at + after)).then_some((at, placement.strays[side])));
        }
    }
    places.sort_unstable();
    let together =
        places.chunk_by(|a, b| b.0 - a.0 <= LONGEST_REPEAT).filter(|it| it.len() > 1 || it[0].1 >= SURELY_STRAYING);
    together.map(|it| Misjoin { first: it[0].0, last: it[it.len() - 1].0, reads: it.len() }).collect()
}
