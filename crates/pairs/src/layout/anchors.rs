//! What the layout keeps of each unitig, and how it judges the ends of one bucket.

use std::ops::Range;

use thresh_graph::{Unitig, UnitigEnd, UnitigId};
use thresh_pool::{Loaded, Narrow};
use thresh_rules::Coverage;
use thresh_rules::pairs::{ConnectedEnd, Connection, PairRules, Role, Route, Verdict};

use super::connections::links;
use crate::end_lists::EndLists;
use crate::evidence::extended;

const ROLES: [Role; 3] = [Role::NoAnchor, Role::Anchor, Role::Repeat];
/// The reasons for which an anchor is [doubted](ConnectedEnd::is_doubted).
const ON_ONE_STRAND: u8 = 1;
const SHARED: u8 = 2;

/// One unitig, whether it is an anchor or not. Its coverage is corrected for GC bias.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub(super) struct Anchor {
    total_count: u64,
    kmers: u32,
    has_alleles: u8,
    /// Any of [`ON_ONE_STRAND`] and [`SHARED`].
    doubts: u8,
    role: u8,
    /// The latest update that has changed its connections, counted from 1.
    pub changed_in: u8,
}

impl Anchor {
    /// Takes a unitig, and the first extensions of its bucket.
    #[inline]
    pub fn new(rules: &PairRules, unitig: Unitig, extensions: &EndLists) -> Self {
        let coverage = unitig.corrected(rules);
        let is_anchor = rules.is_anchor(coverage);
        let doubts = || {
            let both = UnitigEnd::both(unitig.id).map(|end| extended(extensions.get(end)).0);
            let first_hit = |end| extended(extensions.get(end)).1.hits().next().map(|(_, hit)| hit);
            let is_shared = rules.lies_within_array(coverage, UnitigEnd::both(unitig.id).map(first_hit))
                || rules.stops_show_copies(coverage, both.map(|it| it.stop))
                || rules.seems_shared(coverage, both.map(|it| it.stop.is_disputed(it.bases.len(), it.uncontested)));
            let is_on_one_strand = rules.is_on_one_strand(coverage, both.map(|it| it.counts));
            u8::from(is_on_one_strand) * ON_ONE_STRAND + u8::from(is_shared) * SHARED
        };
        Self {
            total_count: coverage.total_count,
            kmers: coverage.kmers.try_into().expect("a unitig is shorter than 4 Gb"),
            has_alleles: coverage.has_alleles.into(),
            doubts: if is_anchor { doubts() } else { 0 },
            role: if is_anchor { Role::Anchor } else { Role::NoAnchor } as u8,
            changed_in: 0,
        }
    }

    #[inline]
    pub fn coverage(self) -> Coverage {
        Coverage { has_alleles: self.has_alleles == 1, ..Coverage::new(self.kmers.into(), self.total_count) }
    }

    /// See [`PairRules::has_spans`].
    pub fn has_spans(self, rules: &PairRules) -> bool {
        rules.has_spans(self.coverage(), self.role())
    }

    /// See [`PairRules::is_on_one_strand`]. Only an anchor can be.
    #[inline]
    pub fn is_on_one_strand(self) -> bool {
        self.doubts & ON_ONE_STRAND != 0
    }

    #[inline]
    pub fn role(self) -> Role {
        ROLES[usize::from(self.role)]
    }

    /// Takes in the final extensions of the anchor with this id, which are part of an `update`.
    #[inline]
    pub fn note_final(&mut self, rules: &PairRules, id: UnitigId, extensions: &EndLists, update: u8) {
        let stops = || UnitigEnd::both(id).map(|end| extended(extensions.get(end)).0.stop);
        if self.role() == Role::Anchor && self.doubts == 0 && rules.stops_show_copies(self.coverage(), stops()) {
            (self.doubts, self.changed_in) = (SHARED, update);
        }
    }

    pub fn set_aside(&mut self) {
        self.role = Role::Repeat as u8;
    }
}

/// The unitigs of one bucket and their connections, which stay in memory for as long as this is held.
pub(super) struct Connected<'a> {
    pub rules: &'a PairRules,
    pub ids: Range<UnitigId>,
    pub anchors: Loaded<'a, Narrow<Anchor>>,
    /// The [`links`] of each end.
    pub links: Loaded<'a, EndLists>,
}

/// The connections of the two ends of one anchor.
pub(super) type Sides = [Vec<Connection>; 2];

impl Connected<'_> {
    #[inline]
    pub fn anchor(&self, id: UnitigId) -> Anchor {
        self.anchors[(id - self.ids.start) as usize]
    }

    /// The ids of the unitigs that have some role.
    #[inline]
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = UnitigId> {
        self.ids.clone().zip(self.anchors.iter()).filter(move |(_, it)| it.role == role as u8).map(|(id, _)| id)
    }

    /// Reads the connections of an anchor into `sides`, and gives its two ends.
    #[inline]
    pub fn ends<'s>(&self, id: UnitigId, sides: &'s mut Sides) -> [ConnectedEnd<'s>; 2] {
        for (end, side) in UnitigEnd::both(id).into_iter().zip(&mut *sides) {
            side.clear();
            links(self.links.get(end)).for_each(|link| side.push(link.connection()));
        }
        let ([first, last], anchor) = (UnitigEnd::both(id), self.anchor(id));
        let (anchor, is_doubted) = (anchor.coverage(), anchor.doubts != 0);
        [
            ConnectedEnd { end: first, anchor, is_doubted, connections: &sides[0] },
            ConnectedEnd { end: last, anchor, is_doubted, connections: &sides[1] },
        ]
    }

    /// Judges an end, by the [routes](super::routes) of its bucket if there are any yet.
    #[inline]
    pub fn judge(&self, connected: ConnectedEnd, routes: Option<&EndLists>) -> Verdict {
        let told = |by: &Connection| {
            routes.map_or(Route::NONE, |it| super::route_lists::told(it, connected.end, by.neighbour))
        };
        self.rules.judge(connected, told)
    }
}
