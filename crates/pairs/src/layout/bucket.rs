//! The roles and the joins of the unitigs in one bucket of the graph.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use thresh_graph::{SequenceBuf, UnitigEnd, UnitigId};
use thresh_pool::Spill;
use thresh_rules::alternates::Origin;
use thresh_rules::pairs::Role;

use crate::evidence::{AnchorBucket, ChangedSource, SkippedHits, SourceState};

/// The unitigs of one bucket, whose ids are consecutive.
#[derive(Serialize, Deserialize)]
pub(super) struct LayoutBucket {
    first_id: UnitigId,
    unitigs: Vec<Laid>,
}

#[derive(Serialize, Deserialize)]
struct Laid {
    state: SourceState,
    /// The state in which its connections were last sent.
    sent: SourceState,
    joins: [Option<Box<Join>>; 2],
    /// For each end of an allele, the least of the ends that have set it aside.
    origins: Option<Box<[Option<Origin>; 2]>>,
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
    /// The unitigs of a bucket, before any is set aside or joined.
    pub fn new(anchors: &AnchorBucket) -> Self {
        let role = |id| if anchors.is_anchor(id) { Role::Anchor } else { Role::NoAnchor };
        let unitigs = anchors.ids().map(|id| Laid {
            state: SourceState { role: role(id), skipped: Default::default() },
            sent: SourceState { role: Role::NoAnchor, skipped: Default::default() },
            joins: [None, None],
            origins: None,
        });
        Self { first_id: anchors.ids().start, unitigs: unitigs.collect() }
    }

    fn unitig(&self, id: UnitigId) -> &Laid {
        &self.unitigs[(id - self.first_id) as usize]
    }

    fn unitig_mut(&mut self, id: UnitigId) -> &mut Laid {
        &mut self.unitigs[(id - self.first_id) as usize]
    }

    /// The ids of the anchors that have not been set aside.
    pub fn anchors(&self) -> impl Iterator<Item = UnitigId> {
        (self.first_id..).zip(&self.unitigs).filter(|(_, unitig)| unitig.state.role == Role::Anchor).map(|(id, _)| id)
    }

    /// The ends of those anchors.
    pub fn ends(&self) -> impl Iterator<Item = UnitigEnd> {
        self.anchors().flat_map(UnitigEnd::both)
    }

    pub fn role(&self, id: UnitigId) -> Role {
        self.unitig(id).state.role
    }

    /// Gives an anchor another role, unless it has one that takes precedence.
    pub fn set_aside(&mut self, id: UnitigId, role: Role) {
        self.unitig_mut(id).state.role = self.role(id).max(role);
    }

    /// The unitigs that have changed since the last call, whose connections must now be sent.
    pub fn take_changes(&mut self) -> Vec<ChangedSource> {
        let changed = (self.first_id..).zip(&mut self.unitigs).filter(|(_, it)| it.state != it.sent);
        let change = |(id, it): (_, &mut Laid)| ChangedSource {
            id,
            before: std::mem::replace(&mut it.sent, it.state),
            now: it.state,
        };
        changed.map(change).collect()
    }

    /// Notes that an end of an allele faces an end that has set it aside.
    pub fn add_origin(&mut self, end: UnitigEnd, origin: Origin) {
        let known = &mut self.unitig_mut(end.unitig()).origins.get_or_insert_default()[end.side()];
        *known = Some(known.map_or(origin, |other| other.min(origin)));
    }

    pub fn origins(&self, id: UnitigId) -> [Option<Origin>; 2] {
        self.unitig(id).origins.as_deref().copied().unwrap_or_default()
    }

    pub fn skipped_mut(&mut self, end: UnitigEnd) -> &mut SkippedHits {
        &mut self.unitig_mut(end.unitig()).state.skipped[end.side()]
    }

    pub fn join(&self, end: UnitigEnd) -> Option<&Join> {
        self.unitig(end.unitig()).joins[end.side()].as_deref()
    }

    pub fn set_join(&mut self, end: UnitigEnd, join: Option<Join>) {
        self.unitig_mut(end.unitig()).joins[end.side()] = join.map(Box::new);
    }

    /// The number of a unitig's ends that are joined.
    pub fn joined_ends(&self, id: UnitigId) -> usize {
        self.unitig(id).joins.iter().flatten().count()
    }
}

impl Spill for LayoutBucket {
    fn heap_bytes(&self) -> usize {
        let joins = self.unitigs.iter().flat_map(|unitig| &unitig.joins).flatten();
        let origins = self.unitigs.iter().flat_map(|unitig| unitig.origins.as_deref()).map(size_of_val);
        size_of_val(&self.unitigs[..])
            + origins.sum::<usize>()
            + joins.map(|it| size_of::<Join>() + it.gap.max(0) as usize / 4).sum::<usize>()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        postcard::to_stdvec(self).expect("plain data can be encoded").into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).expect("this process encoded it")
    }
}
