//! Sets repeats and alleles aside, and joins the ends that are left.
//!
//! The owner of each end judges the connections that the evidence has for it. The owner of an anchor that is set aside
//! tells the sources of its connections, and they step over it from then on. Every decision is made after a barrier,
//! from all connections in order, so none depends on timing.
//!
//! A finding, a notice or an offer stands until it is sent a second time. See [`history`](super::history).

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Record, RecordList, Word, all_to_all};
use thresh_graph::{Sequence, UnitigEnd};
use thresh_pool::SpillCell;
use thresh_rules::alternates::origins;
use thresh_rules::pairs::{Connection, THREADING_ROUNDS, Verdict, is_worth_threading_again};

use super::bucket::{Join, LayoutBucket, OfferedJoin};
use super::history::Census;
use crate::evidence::{AnchorBucket, ChangedSource, Connections, Evidence, InRound, Notice};

/// About the words that the connections of an anchor take when they are sent.
const WORDS_PER_SOURCE: u64 = 16;
/// The findings of a round take fewer words than the changes of the connections that lead to them, by this factor at least, and
/// usually by ten. This bound spares the reduction that would count them.
const CHANGES_PER_FINDING: u64 = 2;

/// The roles and the joins of this node's unitigs.
pub(crate) struct Layout<'a> {
    /// The layout must be [renewed](Self::renew) after each further pass of extension.
    pub evidence: Evidence<'a>,
    /// One for each of the graph's buckets on this node.
    pub(super) buckets: Vec<SpillCell<LayoutBucket>>,
    connections: Vec<Connections>,
    /// The number of rounds that the layout has taken, once there is one.
    rounds: Option<usize>,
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
    pub fn of(team: &Team, evidence: Evidence<'a>) -> Result<Self> {
        let buckets = team.map(evidence.buckets.iter().collect(), |anchors| {
            Ok(SpillCell::new(LayoutBucket::new(&*anchors.read()?), team.pool())?)
        })?;
        let mut layout = Self { connections: evidence.no_connections(team)?, evidence, buckets, rounds: None };
        layout.lay_out(team, layout.evidence.setting.graph.ids().total())?;
        Ok(layout)
    }

    /// Gives the same result as [`Layout::of`] after one further pass of extension, but sends only what that has changed.
    pub fn renew(&mut self, team: &Team) -> Result<()> {
        self.lay_out(team, self.evidence.extended_ends)
    }

    /// The paths of at most so many `sources` are new on all nodes together.
    fn lay_out(&mut self, team: &Team, sources: u64) -> Result<()> {
        let (is_first, tasks) = (self.rounds.is_none(), (self.buckets.iter().collect(), WORDS_PER_SOURCE * sources));
        let first_words =
            self.evidence.update_connections(team, &mut self.connections, tasks, |layout, anchors, visit| {
                let history = &layout.read()?.history;
                let mut ids = Vec::from_iter(anchors.with_new_paths().map(UnitigEnd::unitig));
                ids.dedup();
                let ids = if is_first { history.anchors().collect() } else { ids };
                ids.into_iter().try_for_each(|id| {
                    let now = history.state(id);
                    visit(ChangedSource { id, before: (!is_first).then_some(now), now, is_extended: !is_first })
                })
            })?;
        let (mut rounds, mut latest_words) = (0, first_words);
        while rounds < THREADING_ROUNDS {
            // A later layout has changed the connections of all rounds at its start.
            let changed_words = latest_words + if is_first { 0 } else { first_words >> rounds };
            let alleles = self.judge(team, rounds, changed_words / CHANGES_PER_FINDING)?;
            let is_worthwhile;
            (is_worthwhile, latest_words) = self.step_over_anchors_set_aside(team, rounds, alleles)?;
            rounds += 1;
            if !is_worthwhile {
                break;
            }
        }
        self.join(team, rounds, sources)
    }

    /// Judges the ends whose connections have changed, and gives the findings that have come or gone about the alleles of this
    /// node. Those take about so many `words` on all nodes together.
    ///
    /// An end that shows a repeat or an allele loses a connection by that. So one that has lost none shows nothing.
    fn judge(&mut self, team: &Team, round: usize, words: u64) -> Result<Option<Inbox>> {
        let (setting, evidence) = (self.evidence.setting, &self.evidence.buckets);
        let tasks = self.buckets.iter_mut().zip(&mut self.connections).zip(evidence).collect();
        let judge = |((layout, lists), anchors): (
            (&mut SpillCell<LayoutBucket>, &mut Connections),
            &SpillCell<AnchorBucket>,
        )| {
            let (ends, mut repeats, mut alleles) = (lists.take_stale(round)?, Vec::new(), Vec::new());
            if ends.is_empty() {
                return Ok(Vec::new());
            }
            let anchors = anchors.read()?;
            lists.for_each_end(&ends, round, |end, found| {
                match found.has_changed.then(|| anchors.judge(setting.rules, end, &found.connections)) {
                    Some(Verdict::Repeat) => repeats.push(end),
                    Some(Verdict::Alleles(ids)) => alleles.extend(origins(end, &found.connections, &ids)),
                    _ => (),
                }
            })?;
            Ok(layout.update(|it| it.history.judged(round, &ends, &repeats, alleles))?)
        };
        if !setting.rules.collapses {
            return team.map(tasks, judge).map(|_| None);
        }
        let (_, inbox) = all_to_all(team, setting.graph.ids().layout(team, words), tasks, |task, outbox| {
            judge(task)?.iter().try_for_each(|finding| setting.send(outbox, finding.0.unitig(), finding))
        })?;
        Ok(Some(inbox))
    }

    /// Sets the alleles aside, and tells the sources which anchors to step over. Says whether a further round is worthwhile,
    /// and how many words the changes of the connections have taken.
    fn step_over_anchors_set_aside(
        &mut self,
        team: &Team,
        round: usize,
        alleles: Option<Inbox>,
    ) -> Result<(bool, u64)> {
        let (setting, total) = (self.evidence.setting, &self.evidence.setting.totals.notices);
        let listed = team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            layout.update(|LayoutBucket { history, .. }| {
                if let Some(alleles) = &alleles {
                    history.receive(round, alleles.take(bucket)?.records().collect());
                }
                // In the first round, each path has a connection to every anchor on it.
                let (ends, mut due) =
                    (Vec::from_iter(history.set_aside_in(round).flat_map(UnitigEnd::both)), Vec::new());
                self.connections[bucket].for_each_end(&ends, 0, |end, InRound { connections, .. }| {
                    let sources = connections.iter().map(|it| it.source.unitig()).filter(|&it| it != end.unitig());
                    due.extend(sources.map(|source| Notice { source, anchor: end.unitig(), round: round as u8 }));
                })?;
                let (notices, census) = (history.notify(round, due), history.census(round));
                total.went_in(notices.len());
                Ok((list(team, &notices)?, Census { changes: census.changes + notices.len() as u64, ..census }))
            })?
        })?;
        let own = listed.iter().map(|&(_, census)| census).fold(Census::default(), Census::merge);
        let Census { anchors, set_aside, changes } = team.all_reduce(own, Census::merge)?;
        let mut words = 0;
        if changes > 0 {
            let (_, inbox) =
                all_to_all(team, setting.graph.ids().layout(team, 2 * changes), listed, |(notices, _), outbox| {
                    Notice::read_all(&notices.read()?).try_for_each(|it| setting.send(outbox, it.source, &it))
                })?;
            let tasks = (self.buckets.iter_mut().enumerate().collect(), WORDS_PER_SOURCE * changes);
            words = self.evidence.update_connections(
                team,
                &mut self.connections,
                tasks,
                |(bucket, layout), _, visit| {
                    let notices: Vec<Notice> = inbox.take(bucket)?.records().collect();
                    total.came_out(notices.len());
                    layout.update(|layout| layout.history.step_over(notices, visit))?
                },
            )?;
        }
        Ok((is_worth_threading_again(set_aside, anchors), words))
    }

    /// Lets the ends make their offers after so many rounds, and joins those that are mutual.
    fn join(&mut self, team: &Team, rounds: usize, sources: u64) -> Result<()> {
        let (setting, are_all_stale) = (self.evidence.setting, self.rounds.replace(rounds) != Some(rounds));
        let layout = setting.graph.ids().layout(team, WORDS_PER_SOURCE * sources);
        let tasks = self.buckets.iter_mut().zip(&mut self.connections).enumerate().collect();
        let (_, inbox) = all_to_all(team, layout, tasks, |(bucket, (layout, lists)), outbox| {
            let (unitigs, anchors) = (setting.graph.bucket(bucket)?, self.evidence.buckets[bucket].read()?);
            let (mut ends, mut offers) = (lists.take_stale_for_joining()?, Vec::new());
            if are_all_stale {
                ends = layout.read()?.history.anchors().flat_map(UnitigEnd::both).collect();
            } else {
                ends.extend(&anchors.changed);
                ends.sort_unstable();
                ends.dedup();
            }
            lists.for_each_end(&ends, rounds, |end, found @ InRound { connections, .. }| {
                let (own, anchor) = (&anchors.end(end).extension, anchors.coverage(end.unitig()));
                if let Verdict::Unique(first) = anchors.judge(setting.rules, end, connections)
                    && setting.rules.offers_join(end, anchor, &connections[first], own.len(), own.stop)
                {
                    let Connection { neighbour, gap, .. } = connections[first];
                    offers.push((end, Join { neighbour, gap, between: found.bases(first) }));
                }
            })?;
            for OfferedJoin { here: from, other: to, overlap } in layout.update(|layout| layout.offer(&ends, offers))? {
                let anchor = unitigs.get(from.unitig()).towards(from);
                let overlap = anchor.part(anchor.len() - overlap..anchor.len());
                setting.send(outbox, to.unitig(), &Offer { to, from, overlap: overlap.sequence() })?;
            }
            Ok(())
        })?;
        team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            let (unitigs, offers) = (setting.graph.bucket(bucket)?, inbox.take(bucket)?);
            let agrees = |&Offer { to, overlap, .. }: &Offer| {
                setting.rules.may_overlap(overlap.mismatches(unitigs.get(to.unitig()).towards(to.opposite())))
            };
            let offered = |Offer { to, from, overlap }| OfferedJoin { here: to, other: from, overlap: overlap.len() };
            let acceptable = offers.records().filter(agrees).map(offered).collect();
            Ok(layout.update(|layout| layout.settle(rounds, acceptable))?)
        })?;
        Ok(())
    }
}

fn list<'r>(team: &Team, items: &[impl Record<'r>]) -> Result<RecordList> {
    let mut records = Vec::new();
    items.iter().for_each(|item| item.write(&mut records));
    Ok(RecordList::new(records, team.pool())?)
}
