//! Turns the paths into connections, and brings each connection to the two ends that it connects.
//!
//! A path stays with the end that it extends, its *source*. So it is the source that must know in which round of
//! threading each anchor on its path is set aside. An end keeps the connections of all rounds, each with the rounds in
//! which it holds, and a source sends only what differs from what it has sent before. So a later round costs only the
//! paths that it has changed, and a later layout only those that the new extensions have.

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Outbox, Record, Word, all_to_all};
use thresh_graph::{Sequence, SequenceBuf, UnitigBucket, UnitigEnd, UnitigId};
use thresh_rules::pairs::{BothSides, Connection, Hit, Role};

use super::anchors::AnchorBucket;
use super::extend::Evidence;
use super::lists::{Connections, Rounds, Sent};

/// Says that an anchor on a path of `source` is set aside in some round, and is stepped over from the next on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub source: UnitigId,
    pub anchor: UnitigId,
    pub round: u8,
}

impl Record<'_> for Notice {
    fn write(&self, out: &mut Vec<Word>) {
        (self.source, self.anchor << u8::BITS | u64::from(self.round)).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (source, rest): (_, u64) = Record::take(words);
        Self { source, anchor: rest >> u8::BITS, round: rest as u8 }
    }
}

/// All that the connections of an anchor's two paths depend on, apart from the evidence.
#[derive(Clone, Copy)]
pub(crate) struct SourceState<'a> {
    /// The round in which the anchor itself is set aside, and its role from then on.
    pub set_aside: Option<(u8, Role)>,
    pub notices: &'a [Notice],
}

/// An anchor whose connections may differ from those that were last sent.
pub(crate) struct ChangedSource<'a> {
    pub id: UnitigId,
    /// The state in which they were sent, if they ever were.
    pub before: Option<SourceState<'a>>,
    pub now: SourceState<'a>,
    /// Whether they were sent before the latest pass of extension.
    pub is_extended: bool,
}

impl Evidence<'_> {
    /// The connections before any has been sent, for each bucket.
    pub fn no_connections(&self, team: &Team) -> Result<Vec<Connections>> {
        let ids = self.setting.graph.ids();
        team.map(self.setting.graph.buckets(), |bucket| Connections::new(team, ids.of_local_bucket(bucket)))
    }

    /// Brings the connections up to date, which takes about so many `words` on all nodes together. There is one item
    /// for each bucket, with which `changed` visits that bucket's changed sources. Gives the words that it has taken.
    pub fn update_connections<I: Send>(
        &self,
        team: &Team,
        lists: &mut [Connections],
        (items, words): (Vec<I>, u64),
        changed: impl Fn(I, &AnchorBucket, &mut dyn FnMut(ChangedSource) -> Result<()>) -> Result<()> + Sync,
    ) -> Result<u64> {
        let (graph, total) = (self.setting.graph, &self.setting.totals.connections);
        let (layout, tasks) = (graph.ids().layout(team, words), items.into_iter().enumerate().collect());
        let (_, inbox) = all_to_all(team, layout, tasks, |(bucket, item), outbox| {
            let (anchors, unitigs, mut sent) = (self.buckets[bucket].read()?, graph.bucket(bucket)?, 0);
            let (mut old, mut new, mut room) = (Vec::new(), Vec::new(), Vec::new());
            changed(item, &anchors, &mut |ChangedSource { id, before, now, is_extended }| {
                let paths = UnitigEnd::both(id).map(|end| &anchors.end(end).path[..]);
                if let Some(before) = before {
                    let paths =
                        if is_extended { UnitigEnd::both(id).map(|end| anchors.path_before(end)) } else { paths };
                    self.list_connections(&anchors, id, paths, before, &mut old);
                }
                self.list_connections(&anchors, id, paths, now, &mut new);
                for (sides, rounds) in new.drain(..) {
                    let may_have_other_bases = is_extended && sides[0].1.gap > 0;
                    let known = old.iter().position(|it| it.0 == sides).filter(|_| !may_have_other_bases);
                    match known.map(|at| old.swap_remove(at).1) {
                        Some(earlier) if earlier == rounds => (),
                        Some(_) => sent += self.send_both(sides, rounds, None, outbox)?,
                        None => {
                            let between = bases_between(&anchors, &unitigs, &sides[0].1);
                            sent += self.send_both(sides, rounds, Some((between.sequence(), &mut room)), outbox)?;
                        }
                    }
                }
                for (sides, _) in old.drain(..) {
                    sent += self.send_both(sides, 0, None, outbox)?;
                }
                Ok(())
            })?;
            total.went_in(sent);
            Ok(())
        })?;

        let arrivals = lists.iter_mut().enumerate().filter(|&(bucket, _)| inbox.buckets().words_in(bucket) > 0);
        team.map(arrivals.collect(), |(bucket, list)| {
            let arrived = inbox.take(bucket)?;
            let changes: Vec<Sent> = arrived.records().collect();
            total.came_out(changes.len());
            list.apply(&changes)
        })?;
        Ok(inbox.team_words())
    }

    /// Adds the connections that an anchor's paths make to an empty `list`, each with its rounds.
    fn list_connections(
        &self,
        anchors: &AnchorBucket,
        id: UnitigId,
        paths: [&[Hit]; 2],
        SourceState { set_aside, notices }: SourceState,
        list: &mut Vec<(BothSides, Rounds)>,
    ) {
        let (rules, ends, coverage) = (self.setting.rules, UnitigEnd::both(id), anchors.coverage(id));
        let events = notices.iter().map(|it| it.round).chain(set_aside.map(|(round, _)| round));
        // These are the first rounds of the spans in which nothing changes.
        let mut firsts = events.fold(1_u32, |firsts, round| firsts | 2 << round);
        while firsts != 0 {
            let first = firsts.trailing_zeros() as u8;
            firsts &= firsts - 1;
            let rounds = Rounds::MAX << first & !Rounds::MAX.unbounded_shl(firsts.trailing_zeros());
            let role = set_aside.filter(|&(round, _)| round < first).map_or(Role::Anchor, |(_, role)| role);
            let is_left = |hit: &Hit| match hit.exit.unitig() {
                anchor if anchor == id => role == Role::Anchor,
                anchor => !notices.iter().any(|it| it.anchor == anchor && it.round < first),
            };
            let (path, earlier) = (|end: UnitigEnd| paths[end.side()].iter().copied().filter(is_left), list.len());
            let mut add = |sides| match list[..earlier].iter_mut().find(|it| it.0 == sides) {
                Some((_, known)) => *known |= rounds,
                None => list.push((sides, rounds)),
            };
            if matches!(role, Role::Anchor | Role::Allele) {
                ends.into_iter().for_each(|end| rules.connections(end, (coverage, role), path(end)).for_each(&mut add));
            }
            if role == Role::Allele {
                rules.bridge(id, coverage, ends.map(|end| path(end).next())).into_iter().for_each(add);
            }
        }
    }

    /// Sends the rounds of one connection to its two ends. A new one is given with its bases, and with room for their record.
    /// Gives the number of records.
    fn send_both(
        &self,
        sides: BothSides,
        rounds: Rounds,
        mut new: Option<(Sequence, &mut Vec<Word>)>,
        outbox: &mut Outbox,
    ) -> Result<usize> {
        for ((end, connection), is_inward) in sides.into_iter().zip([false, true]) {
            let between = new.as_mut().map(|(bases, record)| {
                record.clear();
                if !bases.is_empty() {
                    bases.reversed_if(is_inward).write(record);
                }
                &record[..]
            });
            self.setting.send(outbox, end.unitig(), &Sent::new(end, connection, rounds, between))?;
        }
        Ok(sides.len())
    }
}

/// The bases between the two anchors of a connection that an end in this bucket makes, on the strand of its extension.
fn bases_between(anchors: &AnchorBucket, unitigs: &UnitigBucket, connection: &Connection) -> SequenceBuf {
    let (end, gap) = (connection.source, connection.gap.max(0) as usize);
    let extension = |end| anchors.end(end).extension.bases.sequence();
    if gap == 0 {
        return SequenceBuf::default();
    }
    if let Ok(start) = usize::try_from(connection.offset) {
        return extension(end).part(start..start + gap);
    }
    let mut whole = SequenceBuf::default();
    let parts = [extension(end.opposite()).reversed_if(true), unitigs.get(end.unitig()).towards(end), extension(end)];
    parts.into_iter().for_each(|part| whole.append(part, 0..part.len()));
    let start = parts[0].len() + parts[1].len() - connection.offset.unsigned_abs() as usize;
    whole.sequence().part(start..start + gap)
}
