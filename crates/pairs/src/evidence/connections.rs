//! Turns the paths into connections, and brings each connection to the two ends that it connects.
//!
//! A path stays with the end that it extends, its *source*. So it is the source that must know which of the anchors on
//! its path have been set aside.

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Outbox, Record, Word, all_to_all};
use thresh_graph::{Sequence, SequenceBuf, UnitigEnd, UnitigId};
use thresh_rules::pairs::{BothSides, Connection, Depth, Hit, MOST_HITS, Role};

use super::extend::Evidence;
use crate::totals::Conserved;

/// The hits of one path that are stepped over, as a bit for each.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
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

/// A connection on its way to one of its ends.
struct Sent<'a> {
    end: UnitigEnd,
    connection: Connection,
    /// The bases between the two anchors, on the strand that runs out through `end`. They are sent only when they may
    /// be needed, for the joins.
    between: Sequence<'a>,
}

impl<'a> Record<'a> for Sent<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let Connection { neighbour, is_inexact, is_bridge, offset, source, gap, depth, kmers } = self.connection;
        let short = |distance| u64::from(i16::try_from(distance).expect("it lies within an extension") as u16);
        let small = u64::from(is_inexact) << 9 | u64::from(is_bridge) << 8 | u64::from(depth.0);
        let rest = short(offset) << 48 | short(gap) << 32 | u64::from(kmers) << 16 | small;
        ((self.end, neighbour, source, rest), self.between).write(out);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let ((end, neighbour, source, rest), between): ((_, _, _, u64), _) = Record::take(words);
        let [offset, gap] = [48, 32].map(|shift| i32::from((rest >> shift) as i16));
        let [is_inexact, is_bridge] = [9, 8].map(|shift| rest >> shift & 1 == 1);
        let (kmers, depth) = ((rest >> 16) as u16, Depth(rest as u8));
        Self {
            end,
            connection: Connection { neighbour, is_inexact, is_bridge, offset, source, gap, depth, kmers },
            between,
        }
    }
}

/// The connections of this node's ends.
pub(crate) struct Connections<'a> {
    inbox: Inbox,
    total: &'a Conserved,
}

impl<'a> Evidence<'a> {
    /// Sends every connection to both of its ends. `sources` lists the anchors and the alleles of a bucket, each with the
    /// hits that its two paths step over. The bases between the anchors are sent too if `with_bases` is set.
    pub fn send_connections(
        &self,
        team: &Team,
        sources: impl Fn(usize) -> Result<Vec<(UnitigId, Role, [SkippedHits; 2])>> + Sync,
        with_bases: bool,
    ) -> Result<Connections<'a>> {
        let (setting, rules, total) = (self.setting, self.setting.rules, &self.setting.totals.connections);
        let layout = setting.buckets_per_unitig(team, 24);
        let (_, inbox) = all_to_all(team, layout, setting.graph.buckets(), |bucket, outbox| {
            let (anchors, mut sent) = (self.buckets[bucket].read()?, 0);
            let unitigs = with_bases.then(|| setting.graph.bucket(bucket)).transpose()?;
            for (id, role, skipped) in sources(bucket)? {
                let (ends, coverage) = (UnitigEnd::both(id), anchors.coverage(id));
                let path = |end: UnitigEnd| skipped[end.side()].others(&anchors.end(end).path);
                let extension = |end| anchors.end(end).extension.bases.sequence();
                for source in ends {
                    for sides in rules.connections(source, (coverage, role), path(source)) {
                        sent += self.send_both(sides, with_bases.then(|| (extension(source), 0)), outbox)?;
                    }
                }
                if role == Role::Allele
                    && let Some(sides) = rules.bridge(id, coverage, ends.map(|end| path(end).next()))
                {
                    let whole = unitigs.as_ref().map(|unitigs| {
                        let mut whole = SequenceBuf::default();
                        let parts =
                            [extension(ends[0]).reversed_if(true), unitigs.get(id).sequence, extension(ends[1])];
                        parts.into_iter().for_each(|part| whole.append(part, 0..part.len()));
                        whole
                    });
                    let bases =
                        whole.as_ref().map(|it| (it.sequence(), it.sequence().len() - extension(ends[1]).len()));
                    sent += self.send_both(sides, bases, outbox)?;
                }
            }
            total.went_in(sent);
            Ok(())
        })?;
        Ok(Connections { inbox, total })
    }

    /// Sends one connection to its two ends, and gives the number of records. `bases` holds those in between, if they
    /// are wanted, and comes with the position in it at which the source's extension begins.
    fn send_both(&self, sides: BothSides, bases: Option<(Sequence, usize)>, outbox: &mut Outbox) -> Result<usize> {
        let (Connection { offset, gap, .. }, mut between) = (sides[0].1, SequenceBuf::default());
        if let (Some((bases, origin)), 1..) = (bases, gap) {
            let start = origin.checked_add_signed(offset as isize).expect("the gap lies within the extensions");
            between.append(bases, start..start + gap as usize);
        }
        for ((end, connection), is_inward) in sides.into_iter().zip([false, true]) {
            let between = between.sequence().reversed_if(is_inward);
            self.setting.send(outbox, end.unitig(), &Sent { end, connection, between })?;
        }
        Ok(sides.len())
    }
}

impl Connections<'_> {
    /// Empties a bucket. It visits each end that has connections, with all of them in order and with the bases of
    /// each.
    pub fn drain(&self, bucket: usize, mut visit: impl FnMut(UnitigEnd, &[Connection], &[Sequence])) -> Result<()> {
        let bucket = self.inbox.take(bucket)?;
        let mut all: Vec<Sent> = bucket.records().collect();
        self.total.came_out(all.len());
        all.sort_unstable_by_key(|sent| (sent.end, sent.connection));
        let (mut connections, mut bases) = (Vec::new(), Vec::new());
        for same_end in all.chunk_by(|a, b| a.end == b.end) {
            connections.clear();
            connections.extend(same_end.iter().map(|sent| sent.connection));
            bases.clear();
            bases.extend(same_end.iter().map(|sent| sent.between));
            visit(same_end[0].end, &connections, &bases);
        }
        Ok(())
    }
}
