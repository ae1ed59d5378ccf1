//! Joins the open ends whose tips overlap, by the rules of [`thresh_rules::pairs::overlaps`].
//!
//! Each tip goes to the owners of its seeds, which compare those that meet. What they find goes to the two ends, and those then
//! exchange their offers.

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, SequenceBuf, UnitigEnd};
use thresh_rules::pairs::Role;
use thresh_rules::pairs::overlaps::{Overlap, Seed, TIP_CONTEXT, Tip, sole_overlap};
use thresh_shuffle::{BucketLayout, Inbox, Record, all_to_all, total};

use super::join::{Join, Joins, Outcome};
use crate::evidence::extended;

/// About the words that the seeds of one tip take.
const WORDS_PER_TIP: u64 = 800;

/// The word of a seed, the end of its tip, [`Seed::after`] above [`Tip::of_anchor`], and the bases of the tip.
type SentSeed<'a> = (u64, UnitigEnd, u64, Sequence<'a>);
/// An end, its neighbour, [`Overlap::gap`] above [`Overlap::is_enough`], and the bases between the two.
type SentOverlap<'a> = (UnitigEnd, UnitigEnd, u64, Sequence<'a>);

impl Joins<'_> {
    /// Adds the joins of overlapping tips.
    pub(super) fn join_overlaps(&mut self, team: &Team) -> Result<()> {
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
            for of_end in all.chunk_by(|a, b| a.0 == b.0) {
                let Some(&Overlap { neighbour, gap, ref between, .. }) = sole_overlap(of_end.iter().map(|it| &it.1))
                else {
                    continue;
                };
                let (end, between, mut record) = (of_end[0].0, SequenceBuf::from_bases(between), Vec::new());
                let (outcome, overlap) = (Outcome::Unanswered, (-gap).max(0) as usize);
                Join { outcome, neighbour, overlap, between: between.sequence() }.write(&mut record);
                joins.update(|joins| joins.set(end, &record))?;
                setting.send(outbox, neighbour.unitig(), &(neighbour, end))?;
                // It tells itself too, since it may hold an older offer to the same neighbour.
                setting.send(outbox, end.unitig(), &(end, neighbour))?;
            }
            Ok(())
        })?;
        team.map(self.joins.iter_mut().enumerate().collect(), |(bucket, joins)| {
            let mut offers = Vec::from_iter(offers.take(bucket)?.records::<(UnitigEnd, UnitigEnd)>());
            offers.sort_unstable();
            let mutual = offers.chunk_by(|a, b| a == b).filter(|same| same.len() == 2);
            Ok(joins.update(|joins| mutual.for_each(|same| joins.get_mut(same[0].0)[0][0] = Outcome::Joined as u8))?)
        })?;
        Ok(())
    }

    /// Gives the [`SentOverlap`]s of each bucket's ends.
    fn find_overlaps(&self, team: &Team) -> Result<Inbox> {
        let (setting, buckets) = (self.evidence.setting, || self.evidence.setting.graph.buckets());
        let tips = total(team, team.map(buckets(), |bucket| Ok(self.tips(bucket)?.len()))?.into_iter().sum())?;
        let rules = setting.rules.for_overlaps(tips);
        let (_, seeds) =
            all_to_all(team, BucketLayout::for_words(team, WORDS_PER_TIP * tips), buckets(), |bucket, outbox| {
                for tip in self.tips(bucket)? {
                    let bases = SequenceBuf::from_bases(&tip.bases);
                    for Seed { word, after } in rules.seeds(&tip) {
                        let sent: SentSeed =
                            (word, tip.end, (after as u64) << 32 | tip.of_anchor as u64, bases.sequence());
                        outbox.send_by_hash(mix(word), &sent)?;
                    }
                }
                Ok(())
            })?;

        let layout = setting.graph.ids().layout(team, seeds.team_words() / 8);
        let (_, found) = all_to_all(team, layout, seeds.non_empty(), |bucket, outbox| {
            let arrived = seeds.take(bucket)?;
            let mut all: Vec<SentSeed> = arrived.records().collect();
            all.sort_unstable_by_key(|it| it.0);
            for sent in all.chunk_by(|a, b| a.0 == b.0).filter(|sent| rules.compares(sent.len())) {
                let seeds = Vec::from_iter(sent.iter().map(|&(word, end, rest, bases)| {
                    let tip = Tip { end, of_anchor: rest as u32 as usize, bases: bases.bases().collect() };
                    (Seed { word, after: (rest >> 32) as usize }, tip)
                }));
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

    fn tips(&self, bucket: usize) -> Result<Vec<Tip>> {
        let (setting, mut tips) = (self.evidence.setting, Vec::new());
        let (anchors, joins) = (self.anchors[bucket].read()?, self.joins[bucket].read()?);
        let (unitigs, extensions) = (setting.graph.bucket(bucket)?, self.evidence.buckets[bucket].read()?);
        for (unitig, anchor) in unitigs.iter().zip(anchors.iter()).filter(|it| it.1.role() == Role::Anchor) {
            for end in UnitigEnd::both(unitig.id).into_iter().filter(|&end| Join::is_free(&joins, end)) {
                let ((extension, path), own) = (extended(extensions.get(end)), unitig.towards(end));
                if setting.rules.has_tip(anchor.coverage(), extension.stop, path.hits().next().is_some()) {
                    let context = (own.len().saturating_sub(TIP_CONTEXT)..own.len()).map(|at| own.base(at));
                    tips.push(Tip {
                        end,
                        of_anchor: context.len(),
                        bases: context.chain(extension.bases.bases()).collect(),
                    });
                }
            }
        }
        Ok(tips)
    }
}
