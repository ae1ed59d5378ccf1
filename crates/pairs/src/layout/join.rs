//! Sets repeats and alleles aside, and joins the ends that are left.
//!
//! The owner of each end judges the connections that the evidence has for it. The owner of an anchor that is set aside
//! tells the sources of its connections, and they step over it from then on. Every decision is made after a barrier,
//! from all connections in order, so none depends on timing.
//!
//! A finding, a notice or an offer stands until it is sent a second time. See [`history`](super::history).

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Record, RecordList, Word, all_to_all};
use thresh_graph::{Sequence, UnitigEnd, UnitigId};
use thresh_pool::SpillCell;
use thresh_rules::alternates::origins;
use thresh_rules::pairs::{Connection, THREADING_ROUNDS, Verdict, is_worth_threading_again};

use super::bucket::{Join, LayoutBucket};
use super::history::Finding;
use crate::evidence::{ChangedSource, Connections, Evidence, Notice};

/// About the words that the connections of an anchor take when they are sent.
const WORDS_PER_SOURCE: u64 = 16;

/// The roles and the joins of this node's unitigs.
pub(crate) struct Layout<'a> {
    /// The layout must be [renewed](Self::renew) after each further pass of extension.
    pub evidence: Evidence<'a>,
    /// One for each of the graph's buckets on this node.
    pub(super) buckets: Vec<SpillCell<LayoutBucket>>,
    connections: Connections,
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
        let mut layout = Self { connections: evidence.no_connections(team)?, evidence, buckets };
        layout.lay_out(team, true, layout.evidence.setting.graph.ids().total())?;
        Ok(layout)
    }

    /// Gives the same result as [`Layout::of`] after one further pass of extension, but sends only what that has changed.
    pub fn renew(&mut self, team: &Team) -> Result<()> {
        self.lay_out(team, false, self.evidence.extended_ends)
    }

    /// The paths of at most so many `sources` are new on all nodes together.
    fn lay_out(&mut self, team: &Team, is_first: bool, sources: u64) -> Result<()> {
        let tasks = (self.buckets.iter().collect(), WORDS_PER_SOURCE * sources);
        self.evidence.update_connections(team, &mut self.connections, tasks, |layout, anchors, visit| {
            let layout = layout.read()?;
            let is_new = |&id: &UnitigId| if is_first { anchors.is_anchor(id) } else { anchors.has_new_path(id) };
            anchors.ids().filter(is_new).try_for_each(|id| {
                let now = layout.history.state(id);
                visit(ChangedSource { id, before: (!is_first).then_some(now), now, is_extended: !is_first })
            })
        })?;
        let mut rounds = 0;
        while rounds < THREADING_ROUNDS {
            let alleles = self.judge(team, rounds)?;
            let is_worthwhile = self.step_over_anchors_set_aside(team, rounds, alleles)?;
            rounds += 1;
            if !is_worthwhile {
                break;
            }
        }
        self.join(team, rounds, sources)
    }

    /// Judges the ends, and gives the findings that set this node's anchors aside as alleles, if any have changed.
    ///
    /// An end that shows a repeat or an allele loses a connection by that. So one that has lost none shows nothing.
    fn judge(&mut self, team: &Team, round: usize) -> Result<Option<Inbox>> {
        let (setting, tasks) = (self.evidence.setting, self.buckets.iter_mut().enumerate().collect());
        let findings = team.map(tasks, |(bucket, layout)| {
            let (anchors, mut repeats, mut alleles) = (self.evidence.buckets[bucket].read()?, Vec::new(), Vec::new());
            let has_changed = |_, has_changed| has_changed;
            self.connections.for_each_end((bucket, round), has_changed, |end, connections, _| {
                match setting.rules.judge(anchors.coverage(end.unitig()), connections) {
                    Verdict::Open | Verdict::Unique(_) => (),
                    Verdict::Repeat => repeats.push(end.unitig()),
                    Verdict::Alleles(ids) => alleles.extend(origins(end, connections, &ids)),
                }
            })?;
            list(team, &layout.update(|it| it.history.judged(round, &repeats, alleles))?)
        })?;
        if !setting.rules.collapses {
            return Ok(None);
        }
        let Some(layout) = setting.buckets_for(team, findings.iter().map(RecordList::words).sum())? else {
            return Ok(None);
        };
        let (_, inbox) = all_to_all(team, layout, findings, |findings, outbox| {
            Finding::read_all(&findings.read()?).try_for_each(|it| setting.send(outbox, it.0.unitig(), &it))
        })?;
        Ok(Some(inbox))
    }

    /// Sets the alleles aside, and tells the sources which anchors to step over. Says whether a further round is worthwhile.
    fn step_over_anchors_set_aside(&mut self, team: &Team, round: usize, alleles: Option<Inbox>) -> Result<bool> {
        let (setting, total) = (self.evidence.setting, &self.evidence.setting.totals.notices);
        let listed = team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, layout)| {
            layout.update(|LayoutBucket { history, .. }| {
                if let Some(alleles) = &alleles {
                    history.receive(round, alleles.take(bucket)?.records().collect());
                }
                // In the first round, each path has a connection to every anchor on it.
                let (is_set_aside, mut due) =
                    (|end: UnitigEnd, _| history.is_set_aside_in(end.unitig(), round), Vec::new());
                self.connections.for_each_end((bucket, 0), is_set_aside, |end, connections, _| {
                    let sources = connections.iter().map(|it| it.source.unitig()).filter(|&it| it != end.unitig());
                    due.extend(sources.map(|source| Notice { source, anchor: end.unitig(), round: round as u8 }));
                })?;
                let (notices, [all, set_aside, changed]) = (history.notify(round, due), history.census(round));
                total.went_in(notices.len());
                Ok((list(team, &notices)?, [all, set_aside, changed + notices.len() as u64]))
            })?
        })?;
        let add = |a: [u64; 3], b: [u64; 3]| std::array::from_fn(|at| a[at] + b[at]);
        let [all, set_aside, changes] = team.all_reduce(listed.iter().map(|it| it.1).fold([0; 3], add), add)?;
        if changes > 0 {
            let (_, inbox) =
                all_to_all(team, setting.graph.ids().layout(team, 2 * changes), listed, |(notices, _), outbox| {
                    Notice::read_all(&notices.read()?).try_for_each(|it| setting.send(outbox, it.source, &it))
                })?;
            let tasks = (self.buckets.iter_mut().enumerate().collect(), WORDS_PER_SOURCE * changes);
            self.evidence.update_connections(team, &mut self.connections, tasks, |(bucket, layout), _, visit| {
                let notices: Vec<Notice> = inbox.take(bucket)?.records().collect();
                total.came_out(notices.len());
                layout.update(|layout| layout.history.step_over(notices, visit))?
            })?;
        }
        Ok(is_worth_threading_again(set_aside, all))
    }

    /// Lets the ends make their offers after so many rounds, and joins those that are mutual.
    fn join(&mut self, team: &Team, rounds: usize, sources: u64) -> Result<()> {
        let (setting, tasks) = (self.evidence.setting, self.buckets.iter_mut().enumerate().collect());
        let layout = setting.graph.ids().layout(team, WORDS_PER_SOURCE * sources);
        let (_, inbox) = all_to_all(team, layout, tasks, |(bucket, layout), outbox| {
            let (unitigs, anchors) = (setting.graph.bucket(bucket)?, self.evidence.buckets[bucket].read()?);
            let mut offers = Vec::new();
            self.connections.for_each_end(
                (bucket, rounds),
                |_, _| true,
                |end, connections, bases| {
                    let (own, anchor) = (&anchors.end(end).extension, anchors.coverage(end.unitig()));
                    if let Verdict::Unique(first) = setting.rules.judge(anchor, connections)
                        && setting.rules.offers_join(end, anchor, &connections[first], own.len(), own.stop)
                    {
                        let Connection { neighbour, gap, .. } = connections[first];
                        offers.push((end, Join { neighbour, gap, between: bases.of(first) }));
                    }
                },
            )?;
            for (from, to, overlap) in layout.update(|layout| layout.offer(offers))? {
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
            let acceptable = offers.records().filter(agrees).map(|it| (it.to, it.from, it.overlap.len())).collect();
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
