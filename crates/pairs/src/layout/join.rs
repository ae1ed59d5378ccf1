//! Sets repeats and alleles aside, and joins the ends that are left.
//!
//! The owner of each end judges the connections that the evidence has for it. The owner of an anchor that is set aside
//! tells the sources of its connections, and they step over it from then on. Every decision is made after a barrier,
//! from all connections in order, so none depends on timing.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Record, RecordList, Word, all_to_all};
use thresh_graph::{Sequence, UnitigEnd, UnitigId};
use thresh_pool::SpillCell;
use thresh_rules::alternates::{Origin, origins};
use thresh_rules::pairs::{Connection, Role, THREADING_ROUNDS, Verdict};

use super::bucket::{Join, LayoutBucket};
use crate::evidence::{Connections, Evidence};

/// The roles and the joins of this node's unitigs.
pub(crate) struct Layout<'a> {
    pub(super) evidence: &'a Evidence<'a>,
    /// One for each of the graph's buckets on this node.
    pub(super) buckets: Vec<SpillCell<LayoutBucket>>,
}

/// Tells the source of a path that an anchor on it has been set aside.
struct Notice {
    source: UnitigEnd,
    anchor: UnitigId,
}

impl Record<'_> for Notice {
    fn write(&self, out: &mut Vec<Word>) {
        (self.source, self.anchor).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (source, anchor) = Record::take(words);
        Self { source, anchor }
    }
}

/// Tells an end that another offers to be joined to it.
struct Offer<'a> {
    to: UnitigEnd,
    from: UnitigEnd,
    /// The bases that the two would share, as the offering anchor has them.
    overlap: Sequence<'a>,
}

impl<'a> Record<'a> for Offer<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        (self.to, self.from, self.overlap).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (to, from, overlap) = Record::take(words);
        Self { to, from, overlap }
    }
}

impl<'a> Layout<'a> {
    /// Joins the ends by the present extensions.
    pub fn of(team: &Team, evidence: &'a Evidence<'a>) -> Result<Self> {
        let buckets = team.map(evidence.buckets.iter().collect(), |anchors| {
            Ok(SpillCell::new(LayoutBucket::new(&*anchors.read()?), team.pool())?)
        })?;
        let mut layout = Self { evidence, buckets };
        for _ in 0..THREADING_ROUNDS {
            if !layout.set_aside_ambiguous_anchors(team)? {
                break;
            }
        }
        let offers = layout.exchange_offers(team)?;
        layout.keep_mutual_joins(team, offers)?;
        Ok(layout)
    }

    /// The connections between the anchors that have not been set aside.
    fn connections(&self, team: &Team, with_bases: bool) -> Result<Connections<'a>> {
        self.evidence.send_connections(team, |bucket| Ok(self.buckets[bucket].read()?.sources()), with_bases)
    }

    /// Does one round of threading. Gives `false` if it changes no path, so that a further round would change nothing.
    fn set_aside_ambiguous_anchors(&mut self, team: &Team) -> Result<bool> {
        let (evidence, connections) = (self.evidence, self.connections(team, false)?);
        let judged = team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            let (anchors, mut alleles, mut notices) = (evidence.buckets[bucket].read()?, Vec::new(), Vec::new());
            layout.update(|layout| {
                connections.drain(bucket, |end, connections, _| {
                    let anchor = end.unitig();
                    match evidence.setting.rules.judge(anchors.coverage(anchor), connections) {
                        Verdict::Open | Verdict::Unique(_) => (),
                        Verdict::Repeat => layout.set_aside(anchor, Role::Repeat),
                        Verdict::Alleles(ids) => origins(end, connections, &ids).for_each(|it| it.write(&mut alleles)),
                    }
                    connections.iter().for_each(|it| Notice { source: it.source, anchor }.write(&mut notices));
                })
            })??;
            Ok((RecordList::new(alleles, team.pool())?, RecordList::new(notices, team.pool())?))
        })?;
        let (alleles, notices) = judged.into_iter().unzip();
        self.set_aside_alleles(team, alleles)?;
        self.step_over_anchors_set_aside(team, notices)
    }

    /// Tells the owners of some anchors that those are the other allele.
    fn set_aside_alleles(&mut self, team: &Team, ids: Vec<RecordList>) -> Result<()> {
        let setting = self.evidence.setting;
        let Some(buckets) = setting.buckets_for(team, ids.iter().map(RecordList::words).sum())? else { return Ok(()) };
        let (_, inbox) = all_to_all(team, buckets, ids, |ids, outbox| {
            <(UnitigEnd, Origin)>::read_all(&ids.read()?).try_for_each(|it| setting.send(outbox, it.0.unitig(), &it))
        })?;
        team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            let ids = inbox.take(bucket)?;
            Ok(layout.update(|layout| {
                for (end, origin) in ids.records::<(UnitigEnd, Origin)>() {
                    layout.set_aside(end.unitig(), Role::Allele);
                    layout.add_origin(end, origin);
                }
            })?)
        })?;
        Ok(())
    }

    /// Sends those of each bucket's notices whose anchor has been set aside. Gives `false` if no node has any.
    fn step_over_anchors_set_aside(&mut self, team: &Team, notices: Vec<RecordList>) -> Result<bool> {
        let (evidence, setting) = (self.evidence, self.evidence.setting);
        let notices = team.map(self.buckets.iter().zip(notices).collect(), |(layout, all)| {
            let (layout, all, mut due) = (layout.read()?, all.read()?, Vec::new());
            let is_due = |notice: &Notice| layout.role(notice.anchor) != Role::Anchor;
            Notice::read_all(&all).filter(is_due).for_each(|notice| notice.write(&mut due));
            Ok(RecordList::new(due, team.pool())?)
        })?;
        let Some(buckets) = setting.buckets_for(team, notices.iter().map(RecordList::words).sum())? else {
            return Ok(false);
        };
        let (_, inbox) = all_to_all(team, buckets, notices, |notices, outbox| {
            Notice::read_all(&notices.read()?).try_for_each(|it| setting.send(outbox, it.source.unitig(), &it))
        })?;
        team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            let (anchors, notices) = (evidence.buckets[bucket].read()?, inbox.take(bucket)?);
            Ok(layout.update(|layout| {
                for Notice { source, anchor } in notices.records() {
                    // A bridge is made from both paths of its source.
                    for end in [source, source.opposite()] {
                        layout.skipped_mut(end).skip(&anchors.end(end).path, anchor);
                    }
                }
            })?)
        })?;
        Ok(true)
    }

    /// Notes each offer as a join, for now, and sends it to the other end together with the bases that would overlap.
    fn exchange_offers(&mut self, team: &Team) -> Result<Inbox> {
        let (evidence, setting, connections) = (self.evidence, self.evidence.setting, self.connections(team, true)?);
        let (rules, tasks) = (setting.rules, self.buckets.iter_mut().enumerate().collect());
        let (_, offers) = all_to_all(team, setting.buckets_per_unitig(team, 4), tasks, |(bucket, layout), outbox| {
            let (unitigs, anchors) = (setting.graph.bucket(bucket)?, evidence.buckets[bucket].read()?);
            layout.update(|layout| {
                connections.drain(bucket, |end, connections, between| {
                    let (own, anchor) = (&anchors.end(end).extension, anchors.coverage(end.unitig()));
                    if let Verdict::Unique(first) = rules.judge(anchor, connections)
                        && rules.offers_join(end, anchor, &connections[first], own.len(), own.stop)
                    {
                        let (Connection { neighbour, gap, .. }, between) = (connections[first], between[first]);
                        layout.set_join(end, Some(Join { neighbour, gap, between: between.part(0..between.len()) }));
                    }
                })?;
                for (from, join) in layout.ends().filter_map(|end| Some((end, layout.join(end)?))) {
                    let anchor = unitigs.get(from.unitig()).towards(from);
                    let (to, overlap) = (join.neighbour, anchor.part(anchor.len() - join.overlap()..anchor.len()));
                    setting.send(outbox, to.unitig(), &Offer { to, from, overlap: overlap.sequence() })?;
                }
                Ok(())
            })?
        })?;
        Ok(offers)
    }

    /// Takes back each join that the other end has not offered too.
    fn keep_mutual_joins(&mut self, team: &Team, offers: Inbox) -> Result<()> {
        let setting = self.evidence.setting;
        team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            let (unitigs, offers) = (setting.graph.bucket(bucket)?, offers.take(bucket)?);
            Ok(layout.update(|layout| {
                let agrees = |&Offer { to, from, overlap }: &Offer| {
                    let own = unitigs.get(to.unitig()).towards(to.opposite());
                    layout.join(to).is_some_and(|join| join.neighbour == from)
                        && setting.rules.may_overlap(own.bases().zip(overlap.bases()).filter(|(a, b)| a != b).count())
                };
                let mut accepted: Vec<_> = offers.records().filter(agrees).map(|offer| offer.to).collect();
                accepted.sort_unstable();
                let refused: Vec<_> = layout.ends().filter(|end| accepted.binary_search(end).is_err()).collect();
                refused.into_iter().for_each(|end| layout.set_join(end, None));
            })?)
        })?;
        Ok(())
    }
}
