//! Joins the open ends whose tips overlap, by the rules of [`thresh_rules::pairs::overlaps`].
//!
//! Each tip goes to the owners of its seeds, which compare those that meet. What they find goes to the two ends, and those then
//! exchange their offers.

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, SequenceBuf, UnitigEnd};
use thresh_rules::pairs::Role;
use thresh_rules::pairs::overlaps::{Seed, are_compared, seeds};
use thresh_rules::pairs::tips::{Overlap, sole_overlap};
use thresh_shuffle::{BucketLayout, Inbox, Outbox, all_to_all, total};

use super::join::{Join, Joins};
use super::tips::{PackedTip, accept, offer};
use crate::evidence::extended;

/// About the words that the seeds of one tip take.
const WORDS_PER_TIP: u64 = 800;

/// The word of a seed, [`Seed::after`] above [`Seed::seeks`], and its tip.
type SentSeed<'a> = (u64, u64, PackedTip<'a>);
/// An end, its neighbour, [`Overlap::gap`] above [`Overlap::is_enough`], and the bases between the two.
type SentOverlap<'a> = (UnitigEnd, UnitigEnd, u64, Sequence<'a>);

impl Joins<'_> {
    /// Adds the joins of overlapping tips.
    pub fn join_overlaps(&mut self, team: &Team) -> Result<()> {
        let (setting, found) = (self.evidence.setting, self.find_overlaps(team)?);
        if found.team_words() == 0 {
            return Ok(());
        }
        let layout = setting.graph.ids().layout(team, found.team_words());
        let (_, offers) = all_to_all(team, layout, self.joins.iter_mut().enumerate().collect(), |task, outbox| {
            let (bucket, joins) = task;
            let mut all =
                Vec::from_iter(found.take(bucket)?.records().map(|(end, neighbour, rest, between): SentOverlap| {
                    let (gap, is_enough) = ((rest >> 32) as i32, rest & 1 == 1);
                    (end, Overlap { neighbour, gap, between: between.bases().collect(), is_enough })
                }));
            all.sort_unstable_by_key(|it| it.0);
            joins.update(|joins| {
                all.chunk_by(|a, b| a.0 == b.0).try_for_each(|of_end| {
                    let (end, sole) = (of_end[0].0, sole_overlap(of_end.iter().map(|it| &it.1)));
                    offer(joins, end, sole);
                    sole.map_or(Ok(()), |it| setting.send(outbox, it.neighbour.unitig(), &(it.neighbour, end)))
                })
            })?
        })?;
        team.map(self.joins.iter_mut().enumerate().collect(), |(bucket, joins)| {
            let offers = offers.take(bucket)?;
            Ok(joins.update(|joins| offers.records().for_each(|(end, from)| accept(joins, end, from)))?)
        })?;
        Ok(())
    }

    /// Gives the [`SentOverlap`]s of each bucket's ends.
    fn find_overlaps(&self, team: &Team) -> Result<Inbox> {
        let (setting, buckets) = (self.evidence.setting, || self.evidence.setting.graph.buckets());
        let tips = total(team, team.map(buckets(), |bucket| Ok(self.open_ends(bucket)?.len()))?.into_iter().sum())?;
        let (rules, layout) = (setting.rules, BucketLayout::for_words(team, WORDS_PER_TIP * tips));
        let (_, seeds) = all_to_all(team, layout, buckets(), |bucket, outbox| self.send_seeds(bucket, outbox))?;

        let layout = setting.graph.ids().layout(team, seeds.team_words() / 8);
        let (_, found) = all_to_all(team, layout, seeds.non_empty(), |bucket, outbox| {
            let arrived = seeds.take(bucket)?;
            let mut all: Vec<SentSeed> = arrived.records().collect();
            all.sort_unstable_by_key(|it| it.0);
            for sent in all.chunk_by(|a, b| a.0 == b.0).filter(|sent| are_compared(sent.len())) {
                let unpack = |&(word, rest, tip): &SentSeed| {
                    (Seed { word, after: rest as usize >> 1, seeks: rest & 1 == 1 }, tip.unpacked())
                };
                let seeds = Vec::from_iter(sent.iter().map(unpack));
                for (end, it) in rules.overlaps(&Vec::from_iter(seeds.iter().map(|(seed, tip)| (*seed, tip)))) {
                    let (rest, between) = (u64::from(it.gap as u32) << 32, SequenceBuf::from_bases(&it.between));
                    let sent: SentOverlap = (end, it.neighbour, rest | u64::from(it.is_enough), between.sequence());
                    setting.send(outbox, end.unitig(), &sent)?;
                }
            }
            Ok(())
        })?;
        Ok(found)
    }

    fn send_seeds(&self, bucket: usize, outbox: &mut Outbox) -> Result<()> {
        let (unitigs, extensions) =
            (self.evidence.setting.graph.bucket(bucket)?, self.evidence.buckets[bucket].read()?);
        self.open_ends(bucket)?.into_iter().try_for_each(|(end, seeks)| {
            PackedTip::with(end, &unitigs, &extensions, |tip| {
                let send = |Seed { word, after, seeks }| {
                    outbox.send_by_hash(mix(word), &(word, (after as u64) << 1 | u64::from(seeks), tip))
                };
                seeds(&tip.unpacked(), seeks).try_for_each(send)
            })
        })
    }

    /// The open ends of a bucket, and whether each seeks an overlap.
    fn open_ends(&self, bucket: usize) -> Result<Vec<(UnitigEnd, bool)>> {
        let (setting, mut ends) = (self.evidence.setting, Vec::new());
        let (anchors, joins) = (self.anchors[bucket].read()?, self.joins[bucket].read()?);
        let (ids, extensions) = (setting.graph.ids().of_local_bucket(bucket), self.evidence.buckets[bucket].read()?);
        for (id, anchor) in ids.zip(anchors.iter()).filter(|it| it.1.role() == Role::Anchor) {
            ends.extend(UnitigEnd::both(id).into_iter().filter(|&end| Join::is_free(&joins, end)).map(|end| {
                let (extension, path) = extended(extensions.get(end));
                (end, setting.rules.seeks_overlap(anchor.coverage(), extension.stop, path.hits().next().is_some()))
            }));
        }
        Ok(ends)
    }
}
