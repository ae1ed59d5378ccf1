//! Threads the extensions through the anchors, sets repeats and alleles aside, and joins the ends that are left.
//!
//! Each path stays with the end that it extends, its *source*. The source sends each connection on its path to the two
//! ends that it connects, whose owners judge them. The owner of an anchor that is set aside tells the sources of its
//! connections, and they step over it from then on. Every decision is made after a barrier, from all connections in
//! order, so none depends on timing.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Bucket, Inbox, Record, Word, all_to_all};
use thresh_graph::{Sequence, SequenceBuf, UnitigEnd};
use thresh_rules::pairs::{Connection, Depth, Role, THREADING_ROUNDS, Verdict};

use crate::anchors::{AnchorBucket, Anchors, Join, Setting};

/// A connection on its way to one of its ends.
struct Sent<'a> {
    end: u64,
    connection: Connection,
    /// The bases between the two anchors, on the strand that runs out through `end`. They are sent only when they may
    /// be needed, for the joins.
    between: Sequence<'a>,
}

impl<'a> Record<'a> for Sent<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let Connection { neighbour, offset, source, gap, depth } = self.connection;
        let rest = u64::from(offset as u16) << 32 | u64::from(gap as u16) << 16 | u64::from(depth.0);
        ([self.end, neighbour, source, rest], self.between).write(out);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let ([end, neighbour, source, rest], between) = Record::take(words);
        let (offset, gap, depth) = ((rest >> 32) as i16, (rest >> 16) as i16, Depth(rest as u8));
        Self {
            end,
            connection: Connection { neighbour, offset: offset.into(), source, gap: gap.into(), depth },
            between,
        }
    }
}

impl Anchors<'_> {
    /// Joins the ends by the present extensions. Any earlier joins are forgotten.
    pub fn join(&mut self, team: &Team) -> Result<()> {
        team.map(self.buckets.iter_mut().collect(), |anchors| Ok(anchors.update(AnchorBucket::forget_joins)?))?;
        for _ in 0..THREADING_ROUNDS {
            if !self.set_aside_ambiguous_anchors(team)? {
                break;
            }
        }
        let offers = self.exchange_offers(team)?;
        let Setting { graph, rules, .. } = self.setting;
        team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, anchors)| {
            let (unitigs, offers) = (graph.bucket(bucket)?, offers.take(bucket)?);
            Ok(anchors.update(|anchors| {
                let agrees = |&(end, from, overlap): &(u64, u64, Sequence)| {
                    let own = unitigs.get(end / 2).towards(UnitigEnd::from_number(end ^ 1));
                    anchors.end(end).join.as_ref().is_some_and(|join| join.neighbour == from)
                        && (rules.collapses || own.part(0..overlap.len()).sequence().words().eq(overlap.words()))
                };
                let mut accepted: Vec<u64> = offers.records().filter(agrees).map(|(end, ..)| end).collect();
                accepted.sort_unstable();
                let ends: Vec<u64> = anchors.ends().map(|(end, _)| end).collect();
                for end in ends.into_iter().filter(|end| accepted.binary_search(end).is_err()) {
                    anchors.end_mut(end).join = None;
                }
            })?)
        })?;
        Ok(())
    }

    /// Sends every connection to both of its ends.
    fn send_connections(&self, team: &Team, with_bases: bool) -> Result<Inbox> {
        let (setting, rules) = (self.setting, self.setting.rules);
        let (_, inbox) =
            all_to_all(team, setting.layout_per_unitig(team, 24), self.buckets.iter().collect(), |anchors, outbox| {
                let anchors = anchors.read()?;
                for (source, end) in anchors.ends() {
                    let path =
                        (0..).zip(&end.path).filter(|(index, _)| end.skipped >> index & 1 == 0).map(|(_, &hit)| hit);
                    for sides in rules.connections(source, rules.depth(anchors.unitig(source / 2).coverage), path) {
                        let (Connection { offset, gap, .. }, mut between) = (sides[0].1, SequenceBuf::default());
                        if with_bases && gap > 0 {
                            between.append(end.extension.bases.sequence(), offset as usize..(offset + gap) as usize);
                        }
                        for ((end, connection), is_inward) in sides.into_iter().zip([false, true]) {
                            let between = between.sequence().reversed_if(is_inward);
                            outbox.send(setting.bucket_of(end), &Sent { end, connection, between })?;
                        }
                    }
                }
                Ok(())
            })?;
        Ok(inbox)
    }

    /// Does one round of threading. Gives `false` if it changes no path, so that a further round would change nothing.
    fn set_aside_ambiguous_anchors(&mut self, team: &Team) -> Result<bool> {
        let (setting, inbox) = (self.setting, self.send_connections(team, false)?);
        let judged = team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, anchors)| {
            let (bucket, mut alleles, mut sources) = (inbox.take(bucket)?, Vec::new(), Vec::new());
            anchors.update(|anchors| {
                for_each_end(&bucket, |end, connections, _| {
                    match setting.rules.judge(anchors.unitig(end / 2).coverage, connections) {
                        Verdict::Open | Verdict::Unique => (),
                        Verdict::Repeat => anchors.set_aside(end / 2, Role::Repeat),
                        Verdict::Alleles(ids) => alleles.extend(ids),
                    }
                    sources.extend(connections.iter().map(|connection| [connection.source, end / 2]));
                })
            })?;
            Ok((alleles, sources))
        })?;
        let (alleles, mut sources): (Vec<_>, Vec<Vec<_>>) = judged.into_iter().unzip();
        self.set_aside_alleles(team, alleles)?;

        team.map(self.buckets.iter().zip(&mut sources).collect(), |(anchors, sources)| {
            let anchors = anchors.read()?;
            sources.retain(|&[_, id]| anchors.unitig(id).role != Role::Anchor);
            Ok(())
        })?;
        let Some(layout) = setting.layout(team, 2 * sources.iter().map(Vec::len).sum::<usize>())? else {
            return Ok(false);
        };
        let (_, notices) = all_to_all(team, layout, sources, |notices, outbox| {
            notices.iter().try_for_each(|notice: &[u64; 2]| outbox.send(setting.bucket_of(notice[0]), notice))
        })?;
        team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, anchors)| {
            let notices = notices.take(bucket)?;
            Ok(anchors.update(|anchors| {
                for [source, id] in notices.records::<[u64; 2]>() {
                    let end = anchors.end_mut(source);
                    let hits = (0..).zip(&end.path).filter(|(_, hit)| hit.exit / 2 == id);
                    end.skipped |= hits.fold(0, |bits, (index, _)| bits | 1 << index);
                }
            })?)
        })?;
        Ok(true)
    }

    /// Tells the owners of some anchors that those are the other allele.
    fn set_aside_alleles(&mut self, team: &Team, ids: Vec<Vec<u64>>) -> Result<()> {
        let setting = self.setting;
        let Some(layout) = setting.layout(team, ids.iter().map(Vec::len).sum())? else { return Ok(()) };
        let (_, inbox) = all_to_all(team, layout, ids, |ids, outbox| {
            ids.iter().try_for_each(|id| outbox.send(setting.bucket_of(2 * id), id))
        })?;
        team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, anchors)| {
            let ids = inbox.take(bucket)?;
            Ok(anchors.update(|anchors| ids.records().for_each(|id| anchors.set_aside(id, Role::Allele)))?)
        })?;
        Ok(())
    }

    /// Notes each offer as a join, for now, and sends it to the other end together with the bases that would overlap.
    fn exchange_offers(&mut self, team: &Team) -> Result<Inbox> {
        let (setting, inbox) = (self.setting, self.send_connections(team, true)?);
        let (rules, tasks) = (setting.rules, self.buckets.iter_mut().enumerate().collect());
        let (_, offers) = all_to_all(team, setting.layout_per_unitig(team, 4), tasks, |(bucket, anchors), outbox| {
            let (unitigs, bucket) = (setting.graph.bucket(bucket)?, inbox.take(bucket)?);
            anchors.update(|anchors| {
                for_each_end(&bucket, |end, connections, between| {
                    let (own, Connection { neighbour, gap, .. }) = (&anchors.end(end).extension, connections[0]);
                    if rules.judge(anchors.unitig(end / 2).coverage, connections) == Verdict::Unique
                        && rules.offers_join(end, &connections[0], own.bases.sequence().len(), own.stop)
                    {
                        anchors.end_mut(end).join =
                            Some(Join { neighbour, gap, between: between.part(0..between.len()) });
                    }
                });
                let joins = anchors.ends().filter_map(|(end, state)| Some((end, state.join.as_ref()?)));
                for (end, join) in joins {
                    let anchor = unitigs.get(end / 2).towards(UnitigEnd::from_number(end));
                    let overlap = anchor.part(anchor.len() - (-join.gap).max(0) as usize..anchor.len());
                    outbox.send(setting.bucket_of(join.neighbour), &(join.neighbour, end, overlap.sequence()))?;
                }
                Ok(())
            })?
        })?;
        Ok(offers)
    }
}

/// Visits each end that was sent connections, with all of them in order and with the bases of the first.
fn for_each_end(bucket: &Bucket, mut visit: impl FnMut(u64, &[Connection], Sequence)) {
    let mut all: Vec<Sent> = bucket.records().collect();
    all.sort_unstable_by_key(|sent| (sent.end, sent.connection));
    let mut connections = Vec::new();
    for same_end in all.chunk_by(|a, b| a.end == b.end) {
        connections.clear();
        connections.extend(same_end.iter().map(|sent| sent.connection));
        visit(same_end[0].end, &connections, same_end[0].between);
    }
}
