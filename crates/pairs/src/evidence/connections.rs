//! Turns the paths into connections, and brings each connection to the two ends that it connects.
//!
//! A path stays with the end that it extends, its *source*. So it is the source that must know which of the anchors on
//! its path have been set aside. Each connection is sent once, and the end keeps it until the source takes it back. So a
//! later round of threading costs only the paths that it has changed.

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Outbox, Record, RecordList, Word, all_to_all};
use thresh_graph::{Sequence, SequenceBuf, Unitig, UnitigEnd, UnitigId};
use thresh_rules::pairs::{BothSides, Connection, Depth, Hit, MOST_HITS, Role};

use super::anchors::AnchorBucket;
use super::extend::Evidence;

/// The hits of one path that are stepped over, as a bit for each.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SkippedHits(u64);

impl SkippedHits {
    /// Steps over an anchor from now on, wherever the path runs through it.
    pub fn skip(&mut self, path: &[Hit], anchor: UnitigId) {
        let hits = (0..).zip(path).filter(|(_, hit)| hit.exit.unitig() == anchor);
        self.0 |= hits.fold(0, |bits, (index, _)| bits | 1 << index);
    }

    fn others(self, path: &[Hit]) -> impl Iterator<Item = Hit> {
        const { assert!(MOST_HITS <= u64::BITS as usize) };
        (0..).zip(path).filter(move |(index, _)| self.0 >> index & 1 == 0).map(|(_, &hit)| hit)
    }
}

/// All that the connections of a unitig's two paths depend on, apart from the evidence.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceState {
    pub role: Role,
    /// For each end, the hits of its path on anchors that have been set aside.
    pub skipped: [SkippedHits; 2],
}

/// A unitig whose connections were last sent in another state than it has now.
pub(crate) struct ChangedSource {
    pub id: UnitigId,
    pub before: SourceState,
    pub now: SourceState,
}

/// A connection at one of its ends, or on its way there.
#[derive(Clone, Copy)]
struct Sent<'a> {
    end: UnitigEnd,
    connection: Connection,
    /// The bases between the two anchors, on the strand that runs out through `end`.
    between: Sequence<'a>,
    /// Whether this takes back an equal connection that was sent before. It then has no bases.
    is_withdrawn: bool,
}

impl Sent<'_> {
    fn key(&self) -> (UnitigEnd, Connection) {
        (self.end, self.connection)
    }
}

impl<'a> Record<'a> for Sent<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let Connection { neighbour, is_inexact, is_bridge, offset, source, gap, depth, kmers } = self.connection;
        let short = |distance| u64::from(i16::try_from(distance).expect("it lies within an extension") as u16);
        let small = u64::from(self.is_withdrawn) << 10
            | u64::from(is_inexact) << 9
            | u64::from(is_bridge) << 8
            | u64::from(depth.0);
        let rest = short(offset) << 48 | short(gap) << 32 | u64::from(kmers) << 16 | small;
        ((self.end, neighbour, source, rest), self.between).write(out);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let ((end, neighbour, source, rest), between): ((_, _, _, u64), _) = Record::take(words);
        let [offset, gap] = [48, 32].map(|shift| i32::from((rest >> shift) as i16));
        let [is_withdrawn, is_inexact, is_bridge] = [10, 9, 8].map(|shift| rest >> shift & 1 == 1);
        let (kmers, depth) = ((rest >> 16) as u16, Depth(rest as u8));
        Self {
            end,
            connection: Connection { neighbour, is_inexact, is_bridge, offset, source, gap, depth, kmers },
            between,
            is_withdrawn,
        }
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

    /// Brings the connections up to date with the `changed` sources of each bucket, of which the team has about `count`.
    pub fn update_connections(
        &self,
        team: &Team,
        Connections(lists): Connections,
        changed: Vec<impl FnOnce() -> Result<Vec<ChangedSource>> + Send>,
        count: u64,
    ) -> Result<Connections> {
        let (graph, total) = (self.setting.graph, &self.setting.totals.connections);
        let (layout, tasks) = (graph.ids().layout(team, 24 * count), changed.into_iter().enumerate().collect());
        let (_, inbox) = all_to_all(team, layout, tasks, |(bucket, changed), outbox| {
            let (anchors, unitigs, mut sent) = (self.buckets[bucket].read()?, graph.bucket(bucket)?, 0);
            let (mut old, mut new) = (Vec::new(), Vec::new());
            for ChangedSource { id, before, now } in changed()? {
                self.list_connections(&anchors, id, before, &mut old);
                self.list_connections(&anchors, id, now, &mut new);
                for &sides in old.iter().filter(|sides| !new.contains(sides)) {
                    sent += self.send_both(sides, None, outbox)?;
                }
                for &sides in new.iter().filter(|sides| !old.contains(sides)) {
                    let between = bases_between(&anchors, unitigs.get(id), &sides[0].1);
                    sent += self.send_both(sides, Some(between.sequence()), outbox)?;
                }
            }
            total.went_in(sent);
            Ok(())
        })?;

        let lists = team.map(lists.into_iter().enumerate().collect(), |(bucket, list)| {
            let arrived = inbox.take(bucket)?;
            if arrived.is_empty() {
                return Ok(list);
            }
            let mut changes: Vec<Sent> = arrived.records().collect();
            total.came_out(changes.len());
            changes.sort_unstable_by_key(Sent::key);
            Ok(RecordList::new(apply(&list.read()?, &changes), team.pool())?)
        })?;
        Ok(Connections(lists))
    }

    /// Puts the connections that a unitig makes in some state into `list`.
    fn list_connections(&self, anchors: &AnchorBucket, id: UnitigId, state: SourceState, list: &mut Vec<BothSides>) {
        let (rules, ends, coverage) = (self.setting.rules, UnitigEnd::both(id), anchors.coverage(id));
        let path = |end: UnitigEnd| state.skipped[end.side()].others(&anchors.end(end).path);
        list.clear();
        if matches!(state.role, Role::Anchor | Role::Allele) {
            list.extend(ends.into_iter().flat_map(|end| rules.connections(end, (coverage, state.role), path(end))));
        }
        if state.role == Role::Allele {
            list.extend(rules.bridge(id, coverage, ends.map(|end| path(end).next())));
        }
    }

    /// Sends one connection to its two ends, or takes it back if there are no `bases`. Gives the number of records.
    fn send_both(&self, sides: BothSides, bases: Option<Sequence>, outbox: &mut Outbox) -> Result<usize> {
        let none = SequenceBuf::default();
        for ((end, connection), is_inward) in sides.into_iter().zip([false, true]) {
            let (between, is_withdrawn) = (bases.unwrap_or(none.sequence()).reversed_if(is_inward), bases.is_none());
            self.setting.send(outbox, end.unitig(), &Sent { end, connection, between, is_withdrawn })?;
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

/// Merges changes that are in order into the records of a bucket's connections.
fn apply(records: &[Word], changes: &[Sent]) -> Vec<Word> {
    let (mut old, mut updated) = (Sent::read_all(records).peekable(), Vec::with_capacity(records.len()));
    for change in changes {
        while let Some(earlier) = old.next_if(|it| it.key() < change.key()) {
            earlier.write(&mut updated);
        }
        if change.is_withdrawn {
            old.next_if(|it| it.key() == change.key()).expect("only what was sent is taken back");
        } else {
            change.write(&mut updated);
        }
    }
    old.for_each(|later| later.write(&mut updated));
    updated
}

impl Connections {
    /// Visits each end of a bucket that has connections, with all of them in order and with the bases of each.
    pub fn for_each_end(
        &self,
        bucket: usize,
        mut visit: impl FnMut(UnitigEnd, &[Connection], &[Sequence]),
    ) -> Result<()> {
        let records = self.0[bucket].read()?;
        let (mut all, mut connections, mut bases) = (Sent::read_all(&records).peekable(), Vec::new(), Vec::new());
        while let Some(&Sent { end, .. }) = all.peek() {
            while let Some(sent) = all.next_if(|it| it.end == end) {
                connections.push(sent.connection);
                bases.push(sent.between);
            }
            visit(end, &connections, &bases);
            connections.clear();
            bases.clear();
        }
        Ok(())
    }
}
