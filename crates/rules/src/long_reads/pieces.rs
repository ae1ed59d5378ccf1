//! Cuts a contig where the reads show a misjoin, and says how each read passes through the pieces.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Survey;
use super::placing::{Placement, Read};
use super::seeds::ANCHOR_BASES;
use super::survey::TELLING_SPAN;
use crate::UnitigEnd;

/// One that strays on one side makes a join on the other only if it has more bases than this in the piece.
const TRUSTED_SPAN: i32 = 5000;
/// The pairs seldom make a misjoin across a longer repeat than this.
const LONGEST_REPEAT: i32 = 1000;
/// A read goes through a place if it has a hit so far beyond it.
const LEAST_BEYOND: i32 = 100;
/// One read alone makes a cut only if it has missed so many times the anchors that it takes to stray.
const SURELY_STRAYING: usize = 3;
/// Reads that go through a place are outvoted only by so many that stray, and by [`VOTES_PER_WITNESS`] for each that has come from afar.
const LEAST_VOTES: usize = 3;
const VOTES_PER_WITNESS: usize = 4;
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
    survey.add_contig(anchors, placements);
    // A relative's reads mostly stray into sequence that no contig has. That cuts nothing, but tells against them all.
    survey.contradictions += misjoins(placements, |_| [true; 2]).iter().map(|it| it.unopposed as u64).sum::<u64>();
    let misjoins = misjoins(placements, |it| it.goes_elsewhere);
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

/// A place at which reads stray, and through which none or too few go.
struct Misjoin {
    /// The first and the last position at which they do. Between them lies the repeat that has caused it.
    first: i32,
    last: i32,
    /// How many do. One alone may be a chimera, so neither the contig nor that read is believed.
    reads: usize,
    /// How many of them no read at all contradicts.
    unopposed: usize,
}

/// A read that leaves its contig.
struct Stray {
    /// The position of its last hit.
    at: i32,
    /// 1 if it runs towards greater positions, and otherwise -1.
    way: i32,
    /// The bases for which it has followed the contig.
    span: i32,
    is_sure: bool,
}

/// The reads that do not stray. Those of both places share the repeat at a misjoin, so one that strays vouches for nothing.
/// Each has its first and its last position, and how far it or any before it goes.
struct Witnesses(Vec<[i32; 3]>);

impl Witnesses {
    fn of(placements: &[Placement]) -> Self {
        let bounds =
            |&Placement { in_contig: [one, other], .. }: &Placement| [one.min(other), one.max(other), one.max(other)];
        let mut all = Vec::from_iter(placements.iter().filter(|it| it.strays == [0; 2]).map(bounds));
        all.sort_unstable();
        (1..all.len()).for_each(|at| all[at][2] = all[at][2].max(all[at - 1][2]));
        Self(all)
    }

    /// Those that go on where a read strays, and have come the last so many bases with it.
    fn against(&self, stray: &Stray, bases: i32) -> impl Iterator {
        let [one, other] = [-bases, LEAST_BEYOND].map(|onwards| stray.at + stray.way * onwards);
        let (earlier, to) = (&self.0[..self.0.partition_point(|it| it[0] <= one.min(other))], one.max(other));
        earlier.iter().rev().take_while(move |it| it[2] >= to).filter(move |it| it[1] >= to)
    }
}

impl Stray {
    /// Two copies of a young repeat may be alike for kilobases. A read that ends within them then goes through a misjoin, so it
    /// counts for nothing against several that stray there. One that strays the other way, from the same stretch, shows the repeat's
    /// other end. Two reads alone are not enough, since the haplotypes of a real sample differ in structure.
    fn outvotes(&self, witnesses: &Witnesses, all: &[Self]) -> bool {
        let around = |bases: i32| {
            let [start, end] = [self.at - bases, self.at + bases + 1].map(|at| all.partition_point(|it| it.at < at));
            all[start..end].iter()
        };
        let alike = around(NEAR_CUT).filter(|it| it.way == self.way).count();
        let is_opposite = |it: &Self| it.way != self.way && self.way * (self.at - it.at) >= LONGEST_REPEAT;
        alike + usize::from(around(self.span - 1).any(is_opposite)) >= LEAST_VOTES
            && witnesses.against(self, self.span * 2 / 3).nth(alike / VOTES_PER_WITNESS).is_none()
    }
}

/// Only the given `sides` of each placement count.
fn misjoins(placements: &[Placement], sides: fn(&Placement) -> [bool; 2]) -> Vec<Misjoin> {
    let mut strays = Vec::new();
    for placement in placements.iter().filter(|it| it.span() >= TELLING_SPAN) {
        for side in (0..2).filter(|&side| placement.strays[side] > 0 && sides(placement)[side]) {
            let (at, is_sure) = (placement.in_contig[side], placement.strays[side] >= SURELY_STRAYING);
            let way = if placement.in_contig[1 - side] < at { 1 } else { -1 };
            strays.push(Stray { at, way, span: placement.span(), is_sure });
        }
    }
    strays.sort_unstable_by_key(|it| it.at);
    let (witnesses, mut believed) = (Witnesses::of(placements), Vec::new());
    for stray in &strays {
        // A read that goes through must have come from before the repeat.
        let is_unopposed = witnesses.against(stray, LONGEST_REPEAT.min(stray.span * 2 / 3)).next().is_none();
        believed.extend((is_unopposed || stray.outvotes(&witnesses, &strays)).then_some((stray, is_unopposed)));
    }
    let together =
        believed.chunk_by(|a, b| b.0.at - a.0.at <= LONGEST_REPEAT).filter(|it| it.len() > 1 || it[0].0.is_sure);
    let misjoin = |all: &[(&Stray, bool)]| Misjoin {
        first: all[0].0.at,
        last: all[all.len() - 1].0.at,
        reads: all.len(),
        unopposed: all.iter().filter(|it| it.1).count(),
    };
    together.map(misjoin).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the places of the misjoins. Each read runs from one position to another, and may stray there.
    fn found(reads: &[(i32, i32, bool)]) -> Vec<i32> {
        let place = |&(from, to, strays): &(i32, i32, bool)| Placement {
            read: Read::new(&[], 0),
            entry: UnitigEnd::both(0)[usize::from(to < from)],
            in_read: [0, (to - from).abs()],
            in_contig: [from, to],
            strays: [0, usize::from(strays)],
            goes_elsewhere: [false, strays],
            surveyed: Vec::new(),
        };
        misjoins(&Vec::from_iter(reads.iter().map(place)), |it| it.goes_elsewhere).iter().map(|it| it.last).collect()
    }

    #[test]
    fn a_read_that_goes_through_is_outvoted_by_four_or_by_three_if_it_may_lie_within_the_repeat() {
        let (stray, opposite) = ((0, 12_000, true), (20_000, 7000, true));
        let (from_afar, from_near, beside) = ((0, 20_000, false), (8000, 20_000, false), (0, 11_000, false));
        assert_eq!(found(&[stray, stray]), [12_000]);
        assert_eq!(found(&[stray, stray, from_near, beside]), [0; 0]);
        assert_eq!(found(&[stray, stray, opposite, from_near, beside]), [12_000]);
        assert_eq!(found(&[stray, stray, stray, from_near, from_near]), [12_000]);
        assert_eq!(found(&[stray, stray, stray, from_afar]), [0; 0]);
        assert_eq!(found(&[stray, stray, stray, stray, from_afar]), [12_000]);
        assert_eq!(found(&[stray, stray, stray, stray, from_afar, from_afar]), [0; 0]);
    }
}
