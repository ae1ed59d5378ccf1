//! Lets each end make its offer, and joins the ends whose offers are mutual.

use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, SequenceBuf, UnitigEnd};
use thresh_pool::{Narrow, SpillCell};
use thresh_rules::alternates::Origin;
use thresh_rules::pairs::{ConnectedEnd, ROUTING_HOPS, Role, first_to_each};
use thresh_shuffle::{Outbox, Record, Word, all_to_all};

use super::anchors::{Anchor, Sides};
use super::connect::Layout;
use super::connections::links;
use crate::end_lists::EndLists;
use crate::evidence::{Evidence, extended};

/// The joins of this node's unitigs. Each list has a cell for each of the graph's buckets on this node.
pub(crate) struct Joins<'a> {
    pub(super) evidence: Evidence<'a>,
    pub(super) anchors: Vec<SpillCell<Narrow<Anchor>>>,
    /// The [`Join`] that each end has offered, if any.
    pub(super) joins: Vec<SpillCell<EndLists>>,
}

/// What has become of an offer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    Unanswered,
    Joined,
    Refused,
}

const OUTCOMES: [Outcome; 3] = [Outcome::Unanswered, Outcome::Joined, Outcome::Refused];

/// A join that an end has offered. The first byte of its record is the outcome.
#[derive(Clone, Copy)]
pub(super) struct Join<'a> {
    pub outcome: Outcome,
    /// The end by which the next anchor is entered.
    pub neighbour: UnitigEnd,
    /// The number of bases that the two anchors share.
    pub overlap: usize,
    /// The bases between them, on the strand that runs towards the neighbour.
    pub between: Sequence<'a>,
}

impl<'a> Join<'a> {
    /// The join that an end has offered, if it has had this outcome.
    #[inline]
    pub fn of(joins: &'a EndLists, end: UnitigEnd, outcome: Outcome) -> Option<Self> {
        Self::read_all(joins.get(end)).next().filter(|join| join.outcome == outcome)
    }

    /// Whether an end is neither joined nor refused.
    pub fn is_free(joins: &EndLists, end: UnitigEnd) -> bool {
        joins.get(end).is_empty() || Join::of(joins, end, Outcome::Unanswered).is_some()
    }

    /// Where a refused end lies.
    pub fn origin(self) -> Origin {
        Origin { end: self.neighbour, gap: self.between.len() as i32 - self.overlap as i32 }
    }
}

impl<'a> Record<'a> for Join<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        (self.neighbour.number() << 24 | (self.overlap as u64) << 8 | self.outcome as u64, self.between).write(out);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let (head, between): (u64, _) = Record::take(words);
        let (outcome, overlap) = (OUTCOMES[usize::from(head as u8)], usize::from((head >> 8) as u16));
        Self { outcome, neighbour: UnitigEnd::from_number(head >> 24), overlap, between }
    }
}

/// Tells an end that another offers to be joined to it, or refuses that.
struct Offer<'a> {
    to: UnitigEnd,
    from: UnitigEnd,
    is_refusal: bool,
    /// The bases that the two would share, as the offering anchor has them.
    overlap: Sequence<'a>,
}

impl<'a> Record<'a> for Offer<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        (self.to, (self.from.number() << 1 | u64::from(self.is_refusal)) << 16 | self.overlap.len() as u64).write(out);
        self.overlap.write_bases(out);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let (to, rest): (_, u64) = Record::take(words);
        let overlap = Sequence::take_bases(words, (rest as u16).into());
        Self { to, from: UnitigEnd::from_number(rest >> 17), is_refusal: rest >> 16 & 1 == 1, overlap }
    }
}

impl<'a> Layout<'a> {
    /// Makes the joins, once the extensions are final.
    pub fn join(mut self, team: &Team) -> Result<Joins<'a>> {
        let (graph, rules) = (self.evidence.setting.graph, self.evidence.setting.rules);
        self.note_final_extensions(team)?;
        self.find_routes(team, ROUTING_HOPS[0], 0)?;
        for &hops in &ROUTING_HOPS[1..] {
            let updates = self.updates;
            self.set_repeats_aside(team, true, graph.ids().total() / 8)?;
            self.find_routes(team, hops, updates)?;
        }

        let layout = graph.ids().layout(team, 6 * graph.ids().total());
        let (mut joins, offers) = all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
            Ok(SpillCell::new(self.offer(bucket, outbox)?, team.pool())?)
        })?;
        drop((self.links, self.routes));
        team.map(joins.iter_mut().enumerate().collect(), |(bucket, joins)| {
            let (unitigs, offers) = (graph.bucket(bucket)?, offers.take(bucket)?);
            Ok(joins.update(|joins| {
                offers.records().for_each(|Offer { to, from, is_refusal, overlap }| {
                    let agrees =
                        || rules.may_overlap(overlap.mismatches(unitigs.get(to.unitig()).towards(to.opposite())));
                    if Join::of(joins, to, Outcome::Unanswered).is_some_and(|own| own.neighbour == from) && agrees() {
                        joins.get_mut(to)[0][0] = if is_refusal { Outcome::Refused } else { Outcome::Joined } as u8;
                    }
                });
            })?)
        })?;
        Ok(Joins { evidence: self.evidence, anchors: self.anchors, joins })
    }

    /// Sends the offers and the refusals of one bucket, and gives its [`Join`]s.
    fn offer(&self, bucket: usize, outbox: &mut Outbox) -> Result<EndLists> {
        let (setting, own, routes) = (self.evidence.setting, self.connected(bucket)?, self.routes(bucket)?);
        let (unitigs, extensions) = (setting.graph.bucket(bucket)?, self.evidence.buckets[bucket].read()?);
        let (mut joins, mut sides) = (EndLists::new(own.ids.clone()), Sides::default());
        let (mut record, mut shared) = (Vec::new(), SequenceBuf::default());
        for id in own.with_role(Role::Anchor) {
            for connected @ ConnectedEnd { end: from, connections, .. } in own.ends(id, &mut sides) {
                let (verdict, (extension, _)) =
                    (own.judge(connected, routes.as_deref()), extended(extensions.get(from)));
                let Some((at, by)) = verdict.next().map(|at| (at, connections[at])) else { continue };
                let bases = unitigs.get(id).towards(from);
                if !setting.rules.offers_join(connected, &by, extension.bases.len(), extension.stop, |len| {
                    let mut listed = Vec::with_capacity(setting.rules.k + len + 32);
                    bases.list_bases(bases.len() + 1 - setting.rules.k..bases.len(), &mut listed);
                    extension.bases.list_bases(0..len.min(extension.bases.len()), &mut listed);
                    listed
                }) {
                    continue;
                }
                let (neighbour, overlap) = (by.neighbour, (-by.gap).max(0) as usize);
                let between = links(own.links.get(from)).nth(at).expect("it has been judged").between();
                record.clear();
                Join { outcome: Outcome::Unanswered, neighbour, overlap, between }.write(&mut record);
                joins.set(from, &record);

                let mut send = |to: UnitigEnd, overlap: Sequence| {
                    setting.send(outbox, to.unitig(), &Offer { to, from, is_refusal: to != neighbour, overlap })
                };
                shared.clear();
                if setting.rules.collapses {
                    let mut others = first_to_each(connections).filter(|&other| other != at);
                    others.try_for_each(|other| send(connections[other].neighbour, shared.sequence()))?;
                }
                shared.append(bases, bases.len() - overlap..bases.len());
                send(neighbour, shared.sequence())?;
            }
        }
        Ok(joins)
    }
}
