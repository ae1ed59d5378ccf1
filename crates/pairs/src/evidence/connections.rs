//! Turns the paths into connections, and brings each connection to the two ends that it connects.
//!
//! A path stays with the end that it extends, its *source*. So it is the source that must know which of the anchors on
//! its path have been set aside.

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Record, Word, all_to_all};
use thresh_graph::{Sequence, SequenceBuf, UnitigEnd, UnitigId};
use thresh_rules::pairs::{Connection, Depth, Hit};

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
        // An extension is no longer than an insert, and an anchor has 20 k-mers or more.
        assert!(path.len() <= u64::BITS as usize, "a path runs through too many anchors");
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
        let Connection { neighbour, offset, source, gap, depth } = self.connection;
        let short = |distance| u64::from(i16::try_from(distance).expect("it lies within an extension") as u16);
        ((self.end, neighbour, source, short(offset) << 32 | short(gap) << 16 | u64::from(depth.0)), self.between)
            .write(out);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let ((end, neighbour, source, rest), between): ((_, _, _, u64), _) = Record::take(words);
        let (offset, gap, depth) = ((rest >> 32) as i16, (rest >> 16) as i16, Depth(rest as u8));
        Self {
            end,
            connection: Connection { neighbour, offset: offset.into(), source, gap: gap.into(), depth },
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
    /// Sends every connection to both of its ends. `sources` lists the ends of a bucket whose paths count, each with
    /// the hits that it steps over. The bases between the anchors are sent too if `with_bases` is set.
    pub fn send_connections(
        &self,
        team: &Team,
        sources: impl Fn(usize) -> Result<Vec<(UnitigEnd, SkippedHits)>> + Sync,
        with_bases: bool,
    ) -> Result<Connections<'a>> {
        let (setting, rules, total) = (self.setting, self.setting.rules, &self.setting.totals.connections);
        let layout = setting.buckets_per_unitig(team, 24);
        let (_, inbox) = all_to_all(team, layout, setting.graph.buckets(), |bucket, outbox| {
            let (anchors, mut sent) = (self.buckets[bucket].read()?, 0);
            for (source, skipped) in sources(bucket)? {
                let (end, depth) = (anchors.end(source), rules.depth(anchors.coverage(source.unitig())));
                for sides in rules.connections(source, depth, skipped.others(&end.path)) {
                    let (Connection { offset, gap, .. }, mut between) = (sides[0].1, SequenceBuf::default());
                    if with_bases && gap > 0 {
                        between.append(end.extension.bases.sequence(), offset as usize..(offset + gap) as usize);
                    }
                    for ((end, connection), is_inward) in sides.into_iter().zip([false, true]) {
                        let between = between.sequence().reversed_if(is_inward);
                        setting.send(outbox, end.unitig(), &Sent { end, connection, between })?;
                        sent += 1;
                    }
                }
            }
            total.went_in(sent);
            Ok(())
        })?;
        Ok(Connections { inbox, total })
    }
}

impl Connections<'_> {
    /// Empties a bucket. It visits each end that has connections, with all of them in order and with the bases of the
    /// first.
    pub fn drain(&self, bucket: usize, mut visit: impl FnMut(UnitigEnd, &[Connection], Sequence)) -> Result<()> {
        let bucket = self.inbox.take(bucket)?;
        let mut all: Vec<Sent> = bucket.records().collect();
        self.total.came_out(all.len());
        all.sort_unstable_by_key(|sent| (sent.end, sent.connection));
        let mut connections = Vec::new();
        for same_end in all.chunk_by(|a, b| a.end == b.end) {
            connections.clear();
            connections.extend(same_end.iter().map(|sent| sent.connection));
            visit(same_end[0].end, &connections, same_end[0].between);
        }
        Ok(())
    }
}
