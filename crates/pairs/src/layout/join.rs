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
use thresh_rules::pairs::{Connection, Role, THREADING_ROUNDS, Verdict, is_worth_threading_again};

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
    source: UnitigId,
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
        let (unitigs, own_anchors) = (evidence.setting.graph.ids().total(), layout.own_anchors(team)?);
        let mut connections = layout.update(team, evidence.no_connections(team)?, unitigs)?;
        let mut anchors_left = None;
        for _ in 0..THREADING_ROUNDS {
            layout.set_aside_ambiguous_anchors(team, &connections)?;
            let notices = layout.notices(team, &connections)?;
            let own = [own_anchors, layout.own_anchors(team)?, notices.iter().map(|it| it.words() as u64).sum()];
            let [all, left, words] = team.all_reduce(own, |a, b| std::array::from_fn(|at| a[at] + b[at]))?;
            let set_aside = anchors_left.replace(left).unwrap_or(all) - left;
            if set_aside > 0 {
                layout.step_over_anchors_set_aside(team, notices, words)?;
                connections = layout.update(team, connections, words)?;
            }
            if !is_worth_threading_again(set_aside, all) {
                break;
            }
        }
        let offers = layout.exchange_offers(team, connections)?;
        layout.keep_mutual_joins(team, offers)?;
        Ok(layout)
    }

    /// The number of this node's anchors that have not been set aside.
    fn own_anchors(&self, team: &Team) -> Result<u64> {
        Ok(team.map(self.buckets.iter().collect(), |it| Ok(it.read()?.anchors().count() as u64))?.into_iter().sum())
    }

    /// Sends the connections of the unitigs that have changed, of which the team has at most about `count`.
    fn update(&mut self, team: &Team, connections: Connections, count: u64) -> Result<Connections> {
        let buckets = self.buckets.iter_mut().map(|layout| || Ok(layout.update(LayoutBucket::take_changes)?));
        self.evidence.update_connections(team, connections, buckets.collect(), count)
    }

    /// Judges every end, and sets aside the repeats and the alleles that they show.
    fn set_aside_ambiguous_anchors(&mut self, team: &Team, connections: &Connections) -> Result<()> {
        let evidence = self.evidence;
        let alleles = team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            let (anchors, mut alleles) = (evidence.buckets[bucket].read()?, Vec::new());
            layout.update(|layout| {
                connections.for_each_end(bucket, |end, connections, _| {
                    match evidence.setting.rules.judge(anchors.coverage(end.unitig()), connections) {
                        Verdict::Open | Verdict::Unique(_) => (),
                        Verdict::Repeat => layout.set_aside(end.unitig(), Role::Repeat),
                        Verdict::Alleles(ids) => origins(end, connections, &ids).for_each(|it| it.write(&mut alleles)),
                    }
                })
            })??;
            Ok(RecordList::new(alleles, team.pool())?)
        })?;
        if evidence.setting.rules.collapses { self.set_aside_alleles(team, alleles) } else { Ok(()) }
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

    /// The notices of each bucket. There is one for each source that still has a connection to an anchor that is set aside.
    fn notices(&self, team: &Team, connections: &Connections) -> Result<Vec<RecordList>> {
        team.map(self.buckets.iter().enumerate().collect(), |(bucket, layout)| {
            let (layout, mut due, mut records) = (layout.read()?, Vec::new(), Vec::new());
            connections.for_each_end(bucket, |end, connections, _| {
                if layout.role(end.unitig()) != Role::Anchor {
                    due.extend(connections.iter().map(|it| (end.unitig(), it.source.unitig())));
                }
            })?;
            due.sort_unstable();
            due.dedup();
            due.into_iter().for_each(|(anchor, source)| Notice { source, anchor }.write(&mut records));
            Ok(RecordList::new(records, team.pool())?)
        })
    }

    /// Sends the notices, which take so many `words` on all nodes together.
    fn step_over_anchors_set_aside(&mut self, team: &Team, notices: Vec<RecordList>, words: u64) -> Result<()> {
        let (evidence, setting) = (self.evidence, self.evidence.setting);
        let (_, inbox) = all_to_all(team, setting.graph.ids().layout(team, words), notices, |notices, outbox| {
            Notice::read_all(&notices.read()?).try_for_each(|it| setting.send(outbox, it.source, &it))
        })?;
        team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            let (anchors, notices) = (evidence.buckets[bucket].read()?, inbox.take(bucket)?);
            Ok(layout.update(|layout| {
                for Notice { source, anchor } in notices.records() {
                    for end in UnitigEnd::both(source) {
                        layout.skipped_mut(end).skip(&anchors.end(end).path, anchor);
                    }
                }
            })?)
        })?;
        Ok(())
    }

    /// Notes each offer as a join, for now, and sends it to the other end together with the bases that would overlap.
    fn exchange_offers(&mut self, team: &Team, connections: Connections) -> Result<Inbox> {
        let (evidence, setting) = (self.evidence, self.evidence.setting);
        let (rules, tasks) = (setting.rules, self.buckets.iter_mut().enumerate().collect());
        let (_, offers) = all_to_all(team, setting.buckets_per_unitig(team, 4), tasks, |(bucket, layout), outbox| {
            let (unitigs, anchors) = (setting.graph.bucket(bucket)?, evidence.buckets[bucket].read()?);
            layout.update(|layout| {
                connections.for_each_end(bucket, |end, connections, between| {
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
