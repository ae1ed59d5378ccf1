//! Tells the ends of a new unitig of each other, by pointer doubling.
//!
//! A *passage* is a junction that has been left with one end on either side, so that a unitig now runs through it. It has an edge
//! to each side. In every round it offers each edge to the junction at the far end of the other, which adds it to its own. So
//! the edges double in length, and a row of n passages is spanned in log2(n + 1) rounds.
//!
//! An edge is *mutual* while the junction at its far end has an edge that leads back here. Only such a junction is offered
//! anything. It makes an offer in return unless it is no passage, and a passage with no mutual edge has done its part.
//!
//! On a cycle all edges stay mutual. Each therefore remembers the least passage on its way. An edge that meets that one again has
//! gone round, and the least passage reports the cycle.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use thresh_shuffle::{Outbox, Segment, hand_over};

use super::message::{Address, Edge, EndId, Path};

/// An edge of a passage.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Side {
    pub edge: Edge,
    is_mutual: bool,
    /// The least passage that the edge begins at or runs through, and the path up to there.
    least: (EndId, Option<Path>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Passage {
    /// The lesser id names the passage.
    ends: [Address; 2],
    sides: [Side; 2],
}

/// What lies beyond the edge of an end.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Offer {
    pub to: Address,
    pub side: Side,
    /// If this is set, the edge is the whole of a cycle that begins at that end.
    pub is_cycle: bool,
}

impl Passage {
    /// Takes the two ends of a junction, and their edges.
    pub fn new(ends: [Address; 2], edges: [Edge; 2]) -> Self {
        let least = (ends[0].id.min(ends[1].id), None);
        Self { ends, sides: edges.map(|edge| Side { edge, is_mutual: true, least }) }
    }

    /// Its offers in the present round.
    pub fn offers(&self) -> impl Iterator<Item = Offer> {
        let offer = |at: usize| Offer { to: self.sides[at].edge.far, side: self.sides[at ^ 1], is_cycle: false };
        (0..2).filter(|&at| self.sides[at].is_mutual).map(offer)
    }

    /// Hands it to a crew, which does the work of all rounds that are left, except on cycles.
    pub fn hand_over(&self, outbox: &mut Outbox) -> thresh_exchange::Result<()> {
        let link = |at: usize| self.ends[at].id.min(self.sides[at].edge.far.id).with(0) >> EndId::FREE_BITS;
        let links = [0, 1].map(|at| self.sides[at].is_mutual.then(|| link(at)));
        let id = self.ends[0].id.with(0) >> EndId::FREE_BITS;
        hand_over(outbox, id, links, Row(self.sides.map(|side| (side.edge, side.is_mutual))))
    }

    /// Ends a round, given the offer that each end has had. Says whether it takes part in the next.
    fn accept(&mut self, offers: [Option<Side>; 2], cycles: &mut Vec<Offer>) -> bool {
        let mut has_gone_round = false;
        for ((side, end), offer) in self.sides.iter_mut().zip(self.ends).zip(offers) {
            let Some(offer) = offer else {
                side.is_mutual = false;
                continue;
            };
            let to_least = side.edge.path + offer.least.1.unwrap_or_default();
            if offer.least.0 == side.least.0 {
                let cycle = Side { edge: Edge { path: to_least, far: end }, ..offer };
                cycles.extend((side.least.0 == end.id).then_some(Offer { to: end, side: cycle, is_cycle: true }));
                has_gone_round = true;
            } else if offer.least.0 < side.least.0 {
                side.least = (offer.least.0, Some(to_least));
            }
            (side.edge, side.is_mutual) =
                (Edge { path: side.edge.path + offer.edge.path, ..offer.edge }, offer.is_mutual);
        }
        !has_gone_round && self.sides.iter().any(|side| side.is_mutual)
    }
}

/// Passages that follow one another. In each direction it has the edge through all of them, and whether that is mutual.
#[derive(Serialize, Deserialize)]
pub(super) struct Row([(Edge, bool); 2]);

impl Segment for Row {
    fn reverse(&mut self) {
        self.0.reverse();
    }

    fn followed_by(self, next: Self) -> Self {
        let through = |inner: Edge, (outer, is_mutual): (Edge, bool)| {
            (Edge { path: inner.path + outer.path, ..outer }, is_mutual)
        };
        Self([through(next.0[0].0, self.0[0]), through(self.0[1].0, next.0[1])])
    }
}

impl Row {
    /// What a whole row offers the tables at its ends.
    pub fn offers(self) -> impl Iterator<Item = Offer> {
        let Self([first, last]) = self;
        [(first, last), (last, first)].into_iter().filter(|it| it.0.1).map(|((near, _), (edge, _))| Offer {
            to: near.far,
            side: Side { edge, is_mutual: false, least: (near.far.id, None) },
            is_cycle: false,
        })
    }
}

/// Ends a round for some passages, and keeps those that go on. Gives the offers that were for other junctions, and for the tables
/// those that report a cycle.
pub(super) fn end_round(passages: &mut Vec<Passage>, offers: Vec<Offer>) -> Vec<Offer> {
    let mut order = Vec::from_iter(offers.iter().map(|offer| offer.to.id.with(0)).zip(0_u32..));
    order.sort_unstable_by_key(|&(id, _)| id);
    let (mut offers, mut left) = (Vec::from_iter(offers.into_iter().map(Some)), Vec::new());
    let mut take = |end: Address| {
        let at = order.binary_search_by_key(&end.id.with(0), |&(id, _)| id).ok()?;
        offers[order[at].1 as usize].take().map(|offer| offer.side)
    };
    passages.retain_mut(|passage| passage.accept(passage.ends.map(&mut take), &mut left));
    left.extend(offers.into_iter().flatten());
    left
}

/// Does the work of all rounds that are left, given the passages of the whole team. Visits the offers for the tables.
///
/// It walks along the mutual edges from each passage at which they begin. Only cycles are left to doubling.
pub(super) fn finish_alone<E>(passages: Vec<Passage>, mut visit: impl FnMut(Offer) -> Result<(), E>) -> Result<(), E> {
    let ends = passages.iter().flat_map(|passage| passage.ends.map(|end| end.id.with(0)));
    let places = HashMap::<_, usize, FixedState>::from_iter(ends.zip(0..));
    let side = |place: usize| &passages[place / 2].sides[place % 2];
    let facing = |place| places.get(&side(place).edge.far.id.with(0)).filter(|_| side(place).is_mutual).copied();
    let mut is_in_row = vec![false; passages.len()];
    for first in (0..2 * passages.len()).filter(|&place| facing(place).is_none()) {
        let mut edge = Edge { path: Path::default(), ..side(first).edge };
        for entry in std::iter::successors(Some(first), |entry| facing(entry ^ 1)) {
            edge = Edge { path: edge.path + side(entry ^ 1).edge.path, ..side(entry ^ 1).edge };
            is_in_row[entry / 2] = true;
        }
        if side(first).is_mutual {
            visit(Offer { to: side(first).edge.far, side: Side { edge, ..*side(first) }, is_cycle: false })?;
        }
    }
    let mut passages = Vec::from_iter(passages.into_iter().zip(is_in_row).filter(|it| !it.1).map(|it| it.0));
    while !passages.is_empty() {
        let offers = passages.iter().flat_map(Passage::offers).collect();
        end_round(&mut passages, offers).into_iter().try_for_each(&mut visit)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Unitig `i` has `i + 1` k-mers. The names and the strands are drawn at random.
    #[test]
    fn a_row_is_spanned_in_few_rounds_and_a_cycle_is_reported_once() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (unitigs, is_cycle) in (2..70).flat_map(|count| [(count, false), (count, true)].repeat(10)) {
            let mut names = Vec::from_iter((0..unitigs as u32).map(|at| 2 * at + rng.u32(..2)));
            rng.shuffle(&mut names);
            let end = |at: usize, side| Address { table: 0, id: EndId { store: 0, number: names[at] ^ side } };
            let edge = |at, side| Edge { path: Path { kmers: at as u64 + 1, ..Path::default() }, far: end(at, side) };
            let passages = (usize::from(!is_cycle)..unitigs).map(|after| {
                let mut ends = [((after + unitigs - 1) % unitigs, 1), (after, 0)];
                rng.shuffle(&mut ends);
                Passage::new(ends.map(|(at, side)| end(at, side)), ends.map(|(at, side)| edge(at, side ^ 1)))
            });
            let (mut offers, kmers) = (Vec::new(), (unitigs * (unitigs + 1) / 2) as u64);
            // One node takes over after any number of rounds.
            let (mut passages, all_rounds) = (Vec::from_iter(passages), unitigs.next_power_of_two().ilog2());
            let rounds = rng.u32(..=all_rounds + 1);
            for _ in 0..rounds {
                let made = passages.iter().flat_map(Passage::offers).collect();
                offers.extend(end_round(&mut passages, made));
            }
            let Ok(()) = finish_alone::<std::convert::Infallible>(passages, |offer| {
                offers.push(offer);
                Ok(())
            });
            let cycles = offers.iter().filter(|it| it.is_cycle).map(|it| it.side.edge.path.kmers);
            assert!(cycles.eq(is_cycle.then_some(kmers)));
            let outer = [(0, 0), (unitigs - 1, 1)];
            for ((at, side), far) in outer.into_iter().zip(outer.into_iter().rev()).filter(|_| !is_cycle) {
                let own = Vec::from_iter(offers.iter().filter(|it| it.to == end(at, side)).map(|it| it.side.edge));
                assert_eq!(own.len() as u32, all_rounds.min(rounds + 1));
                assert_eq!(own.iter().map(|it| it.path.kmers).sum::<u64>() + at as u64 + 1, kmers);
                assert_eq!(own[own.len() - 1].far, end(far.0, far.1));
            }
        }
    }
}
