//! Turns the paths into connections, and brings each connection to the two ends that it connects.
//!
//! A path stays with the end that it extends, its *source*. So it is the source that must know in which round of
//! threading each anchor on its path is set aside. An end keeps the connections of all rounds, each with the rounds in
//! which it holds, and a source sends only what differs from what it has sent before. So a later round costs only the
//! paths that it has changed, and a later layout only those that the new extensions have.

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Outbox, Record, RecordList, Word, all_to_all};
use thresh_graph::{Sequence, SequenceBuf, Unitig, UnitigEnd, UnitigId};
use thresh_rules::pairs::{BothSides, Connection, Depth, Hit, Position, Role, THREADING_ROUNDS};

use super::anchors::AnchorBucket;
use super::extend::Evidence;

/// A set of rounds of threading, as a bit for each. The round after the last stands for the joining.
type Rounds = u16;
const _: () = assert!(THREADING_ROUNDS < Rounds::BITS as usize);

/// The bits that the number of an end takes.
const END_BITS: u32 = Position::MOST_UNITIGS.ilog2() + 2;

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

/// A connection at one of its ends, or on its way there. Its two numbers compare like the end and then the connection.
#[derive(Clone, Copy)]
struct Sent<'a> {
    /// The end, the neighbour, the two flags, the offset and the source.
    high: u128,
    /// The gap, the depth and the k-mers; whether the connection [is new](Self::IS_NEW); and its rounds.
    low: u64,
    /// The record of the bases between the two anchors, on the strand that runs out through the end, if there are any.
    between: &'a [Word],
}

impl<'a> Sent<'a> {
    /// Without this bit, a record only changes the rounds of a connection that was sent before, and has no bases.
    const IS_NEW: u64 = 1 << Rounds::BITS;

    fn new(end: UnitigEnd, connection: Connection, rounds: Rounds, between: Option<&'a [Word]>) -> Self {
        let Connection { neighbour, is_inexact, is_bridge, offset, source, gap, depth, kmers } = connection;
        let short =
            |distance| u64::from(i16::try_from(distance).expect("it lies within an extension") as u16 ^ 1 << 15);
        let flags = u64::from(is_inexact) << 17 | u64::from(is_bridge) << 16;
        let ends = u128::from(end.number()) << END_BITS | u128::from(neighbour.number());
        let high = (ends << 18 | u128::from(flags | short(offset))) << END_BITS | u128::from(source.number());
        let low = short(gap) << 48 | u64::from(depth.0) << 40 | u64::from(kmers) << 24 | u64::from(rounds);
        Self { high, low: low | between.map_or(0, |_| Self::IS_NEW), between: between.unwrap_or_default() }
    }

    #[inline]
    fn end_at(&self, shift: u32) -> UnitigEnd {
        UnitigEnd::from_number((self.high >> shift) as u64 % (1 << END_BITS))
    }

    #[inline]
    fn end(&self) -> UnitigEnd {
        self.end_at(2 * END_BITS + 18)
    }

    #[inline]
    fn connection(&self) -> Connection {
        let middle = (self.high >> END_BITS) as u64;
        Connection {
            neighbour: self.end_at(END_BITS + 18),
            is_inexact: middle >> 17 & 1 == 1,
            is_bridge: middle >> 16 & 1 == 1,
            offset: i32::from(middle as u16) - (1 << 15),
            source: self.end_at(0),
            gap: self.gap(),
            depth: Depth((self.low >> 40) as u8),
            kmers: (self.low >> 24) as u16,
        }
    }

    #[inline]
    fn gap(&self) -> i32 {
        (self.low >> 48) as i32 - (1 << 15)
    }

    #[inline]
    fn key(&self) -> (u128, u64) {
        (self.high, self.low >> 24)
    }

    #[inline]
    fn holds_in(&self, round: usize) -> bool {
        self.low >> round & 1 == 1
    }
}

impl<'a> Record<'a> for Sent<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        [(self.high >> 64) as u64, self.high as u64, self.low].write(out);
        if !self.between.is_empty() {
            out.extend_from_slice(self.between);
        }
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let [first, second, low] = Record::take(words);
        let (mut sent, rest) = (Self { high: u128::from(first) << 64 | u128::from(second), low, between: &[] }, *words);
        if low & Self::IS_NEW != 0 && sent.gap() > 0 {
            Sequence::take(words);
            sent.between = &rest[..rest.len() - words.len()];
        }
        sent
    }
}

/// The connections of the ends in each of this node's buckets, in order.
pub(crate) struct Connections(Vec<RecordList>);

impl Evidence<'_> {
    /// The connections before any has been sent.
    pub fn no_connections(&self, team: &Team) -> Result<Connections> {
        let lists = self.buckets.iter().map(|_| Ok(RecordList::new(Vec::new(), team.pool())?));
        Ok(Connections(lists.collect::<Result<_>>()?))
    }

    /// Brings the connections up to date, which takes about so many `words` on all nodes together. There is one item
    /// for each bucket, with which `changed` visits that bucket's changed sources.
    pub fn update_connections<I: Send>(
        &self,
        team: &Team,
        Connections(lists): &mut Connections,
        (items, words): (Vec<I>, u64),
        changed: impl Fn(I, &AnchorBucket, &mut dyn FnMut(ChangedSource) -> Result<()>) -> Result<()> + Sync,
    ) -> Result<()> {
        let (graph, total) = (self.setting.graph, &self.setting.totals.connections);
        let (layout, tasks) = (graph.ids().layout(team, words), items.into_iter().enumerate().collect());
        let (_, inbox) = all_to_all(team, layout, tasks, |(bucket, item), outbox| {
            let (anchors, unitigs, mut sent) = (self.buckets[bucket].read()?, graph.bucket(bucket)?, 0);
            let (mut old, mut new) = (Vec::new(), Vec::new());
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
                            let between = bases_between(&anchors, unitigs.get(id), &sides[0].1);
                            sent += self.send_both(sides, rounds, Some(between.sequence()), outbox)?;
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
            let mut changes: Vec<Sent> = arrived.records().collect();
            total.came_out(changes.len());
            changes.sort_unstable_by_key(|change| (change.high, change.low));
            let updated = apply(&list.read()?, &changes, arrived.words());
            *list = RecordList::new(updated, team.pool())?;
            Ok(())
        })?;
        Ok(())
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

    /// Sends the rounds of one connection to its two ends, with its `bases` if it is new. Gives the number of records.
    fn send_both(&self, sides: BothSides, rounds: Rounds, bases: Option<Sequence>, out: &mut Outbox) -> Result<usize> {
        for ((end, connection), is_inward) in sides.into_iter().zip([false, true]) {
            let mut record = Vec::new();
            bases.filter(|bases| !bases.is_empty()).inspect(|bases| bases.reversed_if(is_inward).write(&mut record));
            self.setting.send(out, end.unitig(), &Sent::new(end, connection, rounds, bases.map(|_| &record[..])))?;
        }
        Ok(sides.len())
    }
}

/// The bases between the two anchors of a connection that `source` makes, on the strand of its extension.
fn bases_between(anchors: &AnchorBucket, source: Unitig, connection: &Connection) -> SequenceBuf {
    let (end, gap) = (connection.source, connection.gap.max(0) as usize);
    let extension = |end| anchors.end(end).extension.bases.sequence();
    if gap == 0 {
        return SequenceBuf::default();
    }
    if let Ok(start) = usize::try_from(connection.offset) {
        return extension(end).part(start..start + gap);
    }
    let mut whole = SequenceBuf::default();
    let parts = [extension(end.opposite()).reversed_if(true), source.towards(end), extension(end)];
    parts.into_iter().for_each(|part| whole.append(part, 0..part.len()));
    let start = parts[0].len() + parts[1].len() - connection.offset.unsigned_abs() as usize;
    whole.sequence().part(start..start + gap)
}

/// Merges changes that are in order, and take so many `words`, into the records of a bucket's connections.
fn apply(mut records: &[Word], changes: &[Sent], words: usize) -> Vec<Word> {
    let mut updated = Vec::with_capacity(records.len() + words);
    for change in changes {
        let (all, mut rest) = (records, records);
        while !rest.is_empty() && Sent::take(&mut rest).key() < change.key() {
            records = rest;
        }
        updated.extend_from_slice(&all[..all.len() - records.len()]);
        if change.low & Sent::IS_NEW != 0 {
            change.write(&mut updated);
            continue;
        }
        let known = Sent::take(&mut records);
        assert!(known.key() == change.key(), "only a connection that was sent is changed");
        if change.low as Rounds != 0 {
            Sent { low: change.low | Sent::IS_NEW, ..known }.write(&mut updated);
        }
    }
    updated.extend_from_slice(records);
    updated
}

/// The bases of the connections that an end has in one round.
pub(crate) struct Bases<'a>(Vec<&'a [Word]>);

impl Bases<'_> {
    /// Those between the two anchors of the connection at this position, on the strand that runs out through the end.
    pub fn of(&self, connection: usize) -> SequenceBuf {
        let bases = Sequence::read_all(self.0[connection]).next();
        bases.map(|bases| bases.part(0..bases.len())).unwrap_or_default()
    }
}

impl Connections {
    /// Visits the `wanted` ends of a bucket that have connections in some round, with all of those in order. `wanted` is
    /// also told whether they differ from those of the round before.
    pub fn for_each_end(
        &self,
        (bucket, round): (usize, usize),
        wanted: impl Fn(UnitigEnd, bool) -> bool,
        mut visit: impl FnMut(UnitigEnd, &[Connection], &Bases),
    ) -> Result<()> {
        let records = self.0[bucket].read()?;
        let (mut rest, mut connections, mut bases) = (&records[..], Vec::new(), Bases(Vec::new()));
        while let Some(end) = Sent::read_all(rest).next().map(|first| first.end()) {
            let (all, mut after, mut has_changed) = (rest, rest, round == 0);
            while let Some(sent) = (!after.is_empty()).then(|| Sent::take(&mut after)).filter(|it| it.end() == end) {
                has_changed |= sent.holds_in(round) != sent.holds_in(round.saturating_sub(1));
                rest = after;
            }
            if !wanted(end, has_changed) {
                continue;
            }
            for sent in Sent::read_all(&all[..all.len() - rest.len()]).filter(|it| it.holds_in(round)) {
                connections.push(sent.connection());
                bases.0.push(sent.between);
            }
            if !connections.is_empty() {
                visit(end, &connections, &bases);
            }
            connections.clear();
            bases.0.clear();
        }
        Ok(())
    }
}
