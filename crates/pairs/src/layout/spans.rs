//! Joins open ends, and undoes joins, by the rules of [`thresh_rules::pairs::spans`]. Once the open ends [have their spans](super::leads),
//! that takes three steps.
//!
//! 1. Each sends its tip to the ends that it has spans to.
//! 2. They reply. An open one may offer a join, and a joined one says to what.
//! 3. The ends of the joins that are undone are told.

use thresh_exchange::{Result, Team};
use thresh_graph::UnitigEnd;
use thresh_rules::pairs::spans::{Span, SpannedJoin};
use thresh_rules::pairs::tips::sole_overlap;
use thresh_shuffle::{Inbox, Outbox, Record, RecordList, Word, all_to_all};

use super::anchors::Anchor;
use super::join::{Join, Joins, Outcome};
use super::leads::OfEnd;
use super::tips::{PackedTip, accept, offer};
use crate::end_lists::EndLists;
use crate::evidence::extended;
use crate::placing::PlacedReads;
use crate::setting::Setting;

/// The end that is asked, the tip of the open end that asks, and the records of its spans to the first.
type Question<'a> = (UnitigEnd, PackedTip<'a>, &'a [Word]);

/// What an open end is told by an end that it has spans to.
#[derive(Clone, Copy)]
enum Reply {
    /// This end is open too. The tips of the two may overlap, and it may then offer a join.
    Open {
        end: UnitigEnd,
        overlaps: bool,
        offers: bool,
    },
    Joined(SpannedJoin),
}

impl Record<'_> for Reply {
    fn write(&self, out: &mut Vec<Word>) {
        match *self {
            Self::Open { end, overlaps, offers } => {
                (end.number() << 3 | u64::from(overlaps) << 2 | u64::from(offers) << 1).write(out)
            }
            Self::Joined(SpannedJoin { ends: [end, next], is_short, has_hits }) => {
                (end.number() << 3 | u64::from(has_hits) << 2 | u64::from(is_short) << 1 | 1, next).write(out)
            }
        }
    }

    fn take(words: &mut &[Word]) -> Self {
        let head = u64::take(words);
        match (UnitigEnd::from_number(head >> 3), [4, 2, 1].map(|bit| head & bit > 0)) {
            (end, [overlaps, offers, false]) => Self::Open { end, overlaps, offers },
            (end, [has_hits, is_short, true]) => {
                Self::Joined(SpannedJoin { ends: [end, Record::take(words)], is_short, has_hits })
            }
        }
    }
}

impl Joins<'_> {
    /// Joins the open ends that pairs span, and undoes the joins that pairs contradict.
    pub fn use_spans(&mut self, team: &Team, placed: &PlacedReads) -> Result<()> {
        let (setting, arrived) = (self.evidence.setting, self.spans_of_open_ends(team, placed)?);
        let (ids, buckets) = (setting.graph.ids(), setting.graph.buckets());
        let (spans, questions) =
            all_to_all(team, ids.layout(team, 6 * arrived.team_words()), buckets, |bucket, outbox| {
                self.ask(team, bucket, arrived.take(bucket)?.records().collect(), outbox)
            })?;
        if questions.team_words() == 0 {
            return Ok(());
        }
        let (Self { evidence, anchors, joins }, layout) = (self, ids.layout(team, questions.team_words() / 8));
        let (_, replies) =
            all_to_all(team, layout, joins.iter_mut().enumerate().collect(), |(bucket, joins), outbox| {
                let (anchors, extensions) = (anchors[bucket].read()?, evidence.buckets[bucket].read()?);
                joins.update(|joins| {
                    Bucket { setting, bucket, anchors: &anchors, joins }.reply(&extensions, &questions, outbox)
                })?
            })?;
        let layout = ids.layout(team, replies.team_words() / 16);
        let (_, undone) =
            all_to_all(team, layout, joins.iter_mut().enumerate().collect(), |(bucket, joins), outbox| {
                let (anchors, spans) = (anchors[bucket].read()?, spans[bucket].read()?);
                joins.update(|joins| {
                    Bucket { setting, bucket, anchors: &anchors, joins }.decide(&spans, &replies, outbox)
                })?
            })?;
        team.map(joins.iter_mut().enumerate().collect(), |(bucket, joins)| {
            undone.take(bucket)?.records().try_for_each(|end| Ok(joins.update(|joins| joins.set(end, &[]))?))
        })?;
        Ok(())
    }

    /// Sends the [`Question`]s of one bucket. Gives its spans in order and without copies.
    fn ask(&self, team: &Team, bucket: usize, mut spans: Vec<OfEnd>, outbox: &mut Outbox) -> Result<RecordList> {
        let (setting, mut records) = (self.evidence.setting, Vec::new());
        let (unitigs, extensions) = (setting.graph.bucket(bucket)?, self.evidence.buckets[bucket].read()?);
        spans.sort_unstable();
        spans.dedup();
        for spans in spans.chunk_by(|a, b| (a.0, a.1.neighbour) == (b.0, b.1.neighbour)) {
            let (OfEnd(end, Span { neighbour, .. }), first) = (spans[0], records.len());
            spans.iter().for_each(|span| span.write(&mut records));
            PackedTip::with(end, &unitigs, &extensions, |tip| {
                setting.send(outbox, neighbour.unitig(), &(neighbour, tip, &records[first..]))
            })?;
        }
        Ok(RecordList::new(records, team.pool())?)
    }
}

/// One bucket, while its joins change.
struct Bucket<'a> {
    setting: Setting<'a>,
    bucket: usize,
    anchors: &'a [Anchor],
    joins: &'a mut EndLists,
}

impl Bucket<'_> {
    fn anchor(&self, end: UnitigEnd) -> Anchor {
        self.anchors[end.place_from(self.setting.graph.ids().of_local_bucket(self.bucket).start) / 2]
    }

    fn joined_to(&self, end: UnitigEnd) -> Option<UnitigEnd> {
        Join::of(self.joins, end, Outcome::Joined).map(|join| join.neighbour)
    }

    /// Answers the [`Question`]s, and notes the offers that it makes.
    fn reply(self, extensions: &EndLists, questions: &Inbox, outbox: &mut Outbox) -> Result<()> {
        let (Setting { graph, rules, inserts, .. }, arrived) = (self.setting, questions.take(self.bucket)?);
        let mut all = Vec::from_iter(arrived.records::<Question>());
        all.sort_unstable_by_key(|it| it.0);
        let unitigs = graph.bucket(self.bucket)?;
        for asked in all.chunk_by(|a, b| a.0 == b.0) {
            let end = asked[0].0;
            let mut send = |to: PackedTip, reply| self.setting.send(outbox, to.end.unitig(), &(to.end, reply));
            if let Some(next) = self.joined_to(end) {
                let is_short = rules.is_short(self.anchor(end).coverage());
                let has_hits = extended(extensions.get(end)).1.hits().next().is_some();
                let join = SpannedJoin { ends: [end, next], is_short, has_hits };
                asked.iter().try_for_each(|&(_, tip, _)| send(tip, Reply::Joined(join)))?;
            } else if Join::is_free(self.joins, end) {
                let own = PackedTip::with(end, &unitigs, extensions, |tip| Ok(tip.unpacked()))?;
                let overlaps = Vec::from_iter(asked.iter().filter_map(|&(_, tip, spans)| {
                    let spans = Vec::from_iter(OfEnd::read_all(spans).map(|it| it.1));
                    rules.spanned_overlap(inserts, [&own, &tip.unpacked()], &spans)
                }));
                let sole = sole_overlap(overlaps.iter());
                offer(self.joins, end, sole);
                for &(_, tip, _) in asked {
                    let overlaps = overlaps.iter().any(|it| it.neighbour == tip.end);
                    send(tip, Reply::Open { end, overlaps, offers: overlaps && sole.is_some() })?;
                }
            }
        }
        Ok(())
    }

    /// Takes in the [`Reply`]s to its open ends, which have these `spans`, and tells the ends of the joins that those undo.
    fn decide(self, spans: &[Word], replies: &Inbox, outbox: &mut Outbox) -> Result<()> {
        let (spans, mut offers) = (Vec::from_iter(OfEnd::read_all(spans)), Vec::new());
        let mut all = Vec::from_iter(replies.take(self.bucket)?.records::<(UnitigEnd, Reply)>());
        all.sort_unstable_by_key(|it| it.0);
        for replies in all.chunk_by(|a, b| a.0 == b.0) {
            let (end, mut open, mut joins, mut has_overlap) = (replies[0].0, Vec::new(), Vec::new(), false);
            for &(_, reply) in replies {
                match reply {
                    Reply::Open { end: from, overlaps, offers: is_offer } => {
                        open.push(from);
                        has_overlap |= overlaps;
                        offers.extend(is_offer.then_some((end, from)));
                    }
                    Reply::Joined(join) => joins.push(join),
                }
            }
            if !has_overlap {
                let own = spans[spans.partition_point(|it| it.0 < end)..].iter().take_while(|it| it.0 == end);
                let (own, anchor) = (Vec::from_iter(own.map(|it| it.1)), self.anchor(end).coverage());
                let undone =
                    self.setting.rules.undone_join((anchor, self.joined_to(end.opposite())), &own, &open, &joins);
                undone.into_iter().flatten().try_for_each(|end| self.setting.send(outbox, end.unitig(), &end))?;
            }
        }
        offers.into_iter().for_each(|(end, from)| accept(self.joins, end, from));
        Ok(())
    }
}
