//! The roles and the joins of the unitigs in one bucket of the graph.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use thresh_graph::{SequenceBuf, UnitigEnd, UnitigId};
use thresh_pool::Spill;
use thresh_rules::alternates::Origin;
use thresh_rules::pairs::Role;

use super::history::{History, toggled};
use crate::evidence::{AnchorBucket, places_where};

/// The unitigs of one bucket, whose ids are consecutive.
#[derive(Serialize, Deserialize)]
pub(super) struct LayoutBucket {
    first_id: UnitigId,
    /// What the layout has made of each end.
    ends: Vec<End>,
    /// The joins that these ends offer, in the order of the ends.
    offers: Vec<(UnitigEnd, Join)>,
    /// The bytes that the bases of those take.
    between_bytes: usize,
    /// The offers of other ends that these would accept, in order.
    offered: Vec<OfferedJoin>,
    /// The round of threading in which each anchor is set aside.
    pub history: History,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct End {
    /// That of its unitig.
    role: Role,
    /// Whether that role or its join is another than in the layout before.
    is_changed: bool,
    /// The position of its offer, if it makes one.
    offer: Option<u32>,
    is_joined: bool,
}

/// An offer to join, as one of its two ends sees it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct OfferedJoin {
    /// The end in this bucket.
    pub here: UnitigEnd,
    pub other: UnitigEnd,
    /// The number of bases that the two anchors share.
    pub overlap: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Join {
    /// The end by which the next anchor is entered.
    pub neighbour: UnitigEnd,
    /// The number of bases between the two anchors, which is negative if they overlap.
    pub gap: i32,
    /// Those bases, on the strand that runs towards the neighbour.
    pub between: SequenceBuf,
}

impl Join {
    /// The number of bases that the two anchors share.
    pub fn overlap(&self) -> usize {
        (-self.gap).max(0) as usize
    }
}

impl LayoutBucket {
    /// The unitigs of a bucket, before there is any layout.
    pub fn new(anchors: &AnchorBucket) -> Self {
        let ends = vec![
            End { role: Role::NoAnchor, is_changed: false, offer: None, is_joined: false };
            2 * anchors.ids().count()
        ];
        let (first_id, history) = (anchors.ids().start, History::new(anchors));
        Self { first_id, ends, offers: Vec::new(), between_bytes: 0, offered: Vec::new(), history }
    }

    fn end(&self, end: UnitigEnd) -> End {
        self.ends[end.place_from(self.first_id)]
    }

    /// Replaces the offers that some `ends` have made. Both lists are in order. Gives the offers that have come or gone.
    pub fn offer(&mut self, ends: &[UnitigEnd], new: Vec<(UnitigEnd, Join)>) -> Vec<OfferedJoin> {
        self.ends.iter_mut().for_each(|laid| laid.is_changed = false);
        let all = Vec::with_capacity(self.offers.len() + new.len());
        let mut earlier = std::mem::replace(&mut self.offers, all).into_iter().peekable();
        let (mut new, mut changes) = (new.into_iter().peekable(), Vec::new());
        for &end in ends {
            self.offers.extend(std::iter::from_fn(|| earlier.next_if(|it| it.0 < end)));
            let (before, now) = (earlier.next_if(|it| it.0 == end), new.next_if(|it| it.0 == end));
            let laid = &mut self.ends[end.place_from(self.first_id)];
            let next = |(_, join): &(_, Join)| (join.neighbour, join.gap);
            (laid.is_changed, laid.offer) =
                (laid.is_joined && now.as_ref().map(next) != before.as_ref().map(next), None);
            let offered =
                |(_, join): &(_, Join)| OfferedJoin { here: end, other: join.neighbour, overlap: join.overlap() };
            let told = [&before, &now].map(|it| it.as_ref().map(offered));
            if told[0] != told[1] {
                told.into_iter().for_each(|offer| changes.extend(offer));
            }
            self.offers.extend(now);
        }
        self.offers.extend(earlier);
        self.offers.shrink_to_fit();
        self.between_bytes = 0;
        for (at, (end, join)) in (0..).zip(&self.offers) {
            self.ends[end.place_from(self.first_id)].offer = Some(at);
            self.between_bytes += join.gap.max(0) as usize / 4;
        }
        changes
    }

    /// Takes the acceptable offers of other ends that have come or gone, and joins the ends whose offers are mutual. The
    /// roles are those after so many rounds of threading.
    pub fn settle(&mut self, rounds: usize, acceptable: Vec<OfferedJoin>) {
        self.offered = toggled(&self.offered, acceptable);
        let mut offered = self.offered.iter().peekable();
        for end in self.history.anchors().flat_map(UnitigEnd::both) {
            let laid = &mut self.ends[end.place_from(self.first_id)];
            let (neighbour, mut is_joined) = (laid.offer.map(|at| self.offers[at as usize].1.neighbour), false);
            while let Some(offer) = offered.next_if(|it| it.here == end) {
                is_joined |= neighbour == Some(offer.other);
            }
            let role = self.history.role(end.unitig(), rounds);
            let is_changed = laid.is_changed || (role, is_joined) != (laid.role, laid.is_joined);
            *laid = End { role, is_changed, is_joined, ..*laid };
        }
    }

    /// The ids of the anchors that have not been set aside.
    pub fn anchors(&self) -> impl Iterator<Item = UnitigId> {
        let places = places_where(self.ends.as_chunks::<2>().0, |[end, _]| end.role == Role::Anchor);
        places.map(|place| self.first_id + place as u64)
    }

    /// Their ends that are joined to nothing.
    pub fn open_ends(&self) -> impl Iterator<Item = UnitigEnd> {
        let places = places_where(&self.ends, |end| (end.role == Role::Anchor) & !end.is_joined);
        places.map(|place| UnitigEnd::at_place(self.first_id, place))
    }

    pub fn role(&self, id: UnitigId) -> Role {
        self.end(UnitigEnd::both(id)[0]).role
    }

    /// For each end of an allele, the least of the ends that have set it aside.
    pub fn origins(&self, id: UnitigId) -> [Option<Origin>; 2] {
        if self.role(id) == Role::Allele { self.history.origins(id) } else { [None; 2] }
    }

    pub fn join(&self, end: UnitigEnd) -> Option<&Join> {
        self.end(end).offer.filter(|_| self.end(end).is_joined).map(|at| &self.offers[at as usize].1)
    }

    /// Joins an open end without an offer from the other. No further layout can follow.
    pub fn add_join(&mut self, end: UnitigEnd, join: Join) {
        let laid = &mut self.ends[end.place_from(self.first_id)];
        (laid.offer, laid.is_joined) = (Some(self.offers.len() as u32), true);
        self.offers.push((end, join));
    }

    /// Whether an end has another role or another join than in the layout before.
    pub fn is_changed(&self, end: UnitigEnd) -> bool {
        self.end(end).is_changed
    }

    /// The number of a unitig's ends that are joined.
    pub fn joined_ends(&self, id: UnitigId) -> usize {
        UnitigEnd::both(id).into_iter().filter(|&end| self.end(end).is_joined).count()
    }
}

impl Spill for LayoutBucket {
    fn heap_bytes(&self) -> usize {
        let lists = size_of_val(&self.ends[..]) + size_of_val(&self.offers[..]) + size_of_val(&self.offered[..]);
        lists + self.between_bytes + self.history.heap_bytes()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        postcard::to_stdvec(self).expect("plain data can be encoded").into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).expect("this process encoded it")
    }
}
