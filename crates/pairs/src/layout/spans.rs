//! Joins open ends, and undoes joins, by the rules of [`thresh_rules::pairs::spans`]. That takes four steps.
//!
//! 1. Each span goes to both of its ends. Only the open ones keep theirs.
//! 2. Each of those sends its tip to the ends that it has spans to.
//! 3. They reply. An open one may offer a join, and a joined one says to what.
//! 4. The ends of the joins that are undone are told.

use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_graph::{UnitigEnd, UnitigId};
use thresh_pool::Priority;
use thresh_rules::pairs::spans::Span;
use thresh_rules::pairs::tips::sole_overlap;
use thresh_shuffle::{Inbox, Outbox, Record, RecordBuckets, RecordList, StagingBuffer, Word, all_to_all};

use super::anchors::Anchor;
use super::join::{Join, Joins, Outcome};
use super::tips::{PackedTip, accept, offer};
use crate::bits::{BitReader, width_of};
use crate::end_lists::EndLists;
use crate::packed::{Streams, all_to_all_packed};
use crate::placing::{PlacedBatch, PlacedBlock, PlacedReads};
use crate::setting::Setting;

/// About the words that the open ends send for each unitig of a thin sample.
const WORDS_PER_UNITIG: u64 = 2;

/// An end and one of its spans.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct OfEnd(UnitigEnd, Span);

impl OfEnd {
    fn words(self) -> [u64; 2] {
        let Self(end, Span { neighbour, distances }) = self;
        [(end, distances[0]), (neighbour, distances[1])].map(|(end, distance)| end.number() << 16 | u64::from(distance))
    }
}

impl Record<'_> for OfEnd {
    fn write(&self, out: &mut Vec<Word>) {
        out.extend(self.words().map(u64::to_le_bytes));
    }

    fn take(words: &mut &[Word]) -> Self {
        let (own, other): (u64, u64) = Record::take(words);
        let [end, neighbour] = [own, other].map(|word| UnitigEnd::from_number(word >> 16));
        Self(end, Span { neighbour, distances: [own as u16, other as u16] })
    }
}

/// The end that is asked, the tip of the open end that asks, and the records of the spans from that to the first.
type Question<'a> = (UnitigEnd, PackedTip<'a>, &'a [Word]);

/// What an open end is told by an end that it has spans to.
#[derive(Clone, Copy)]
enum Reply {
    /// That one is open too, and makes it no offer.
    Open,
    /// It is offered a join by this end.
    Offer(UnitigEnd),
    /// That one is the first end of this join.
    Joined([UnitigEnd; 2]),
}

impl Record<'_> for Reply {
    fn write(&self, out: &mut Vec<Word>) {
        match *self {
            Self::Open => 0_u64.write(out),
            Self::Offer(end) => (end.number() << 2 | 1).write(out),
            Self::Joined([end, next]) => (end.number() << 2 | 2, next).write(out),
        }
    }

    fn take(words: &mut &[Word]) -> Self {
        let head = u64::take(words);
        match (head & 3, UnitigEnd::from_number(head >> 2)) {
            (0, _) => Self::Open,
            (1, end) => Self::Offer(end),
            (_, end) => Self::Joined([end, Record::take(words)]),
        }
    }
}

impl Joins<'_> {
    /// Joins the open ends that pairs span, and undoes the joins that pairs contradict.
    pub fn use_spans(&mut self, team: &Team, placed: &PlacedReads) -> Result<()> {
        let (setting, arrived) = (self.evidence.setting, self.send_spans(team, placed)?);
        let (ids, buckets) = (setting.graph.ids(), setting.graph.buckets());
        let layout = ids.layout(team, WORDS_PER_UNITIG * ids.total());
        let (spans, questions) = all_to_all(team, layout, buckets, |bucket, outbox| {
            let mut spans = Vec::new();
            arrived.drain(bucket, |records| -> Result<()> {
                spans.extend(OfEnd::read_all(records));
                Ok(())
            })?;
            self.ask(team, bucket, spans, outbox)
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

    /// Gives each bucket the spans of its open ends, as [`OfEnd`]s.
    fn send_spans(&self, team: &Team, placed: &PlacedReads) -> Result<Arc<RecordBuckets>> {
        let Setting { graph, rules, inserts, .. } = self.evidence.setting;
        let (ids, distance_bits) = (graph.ids(), width_of((inserts.longest as usize + rules.k) as u64));
        let end_bits = |ids: std::ops::Range<UnitigId>| width_of(2 * (ids.end - ids.start));
        let all_bits = end_bits(0..ids.total());
        let send_block = |block: &PlacedBlock, streams: &mut Streams| {
            for kmers in [[0, 0], [0, 1], [1, 0], [1, 1]] {
                let placements = |pair| [0, 1].map(|mate| block.distinct_placement(rules, mate, kmers[mate], pair));
                let is_span = |[(has_one, one), (has_other, other)]: [(bool, _); 2]| {
                    has_one & has_other & rules.span(inserts, [one, other]).0
                };
                for [(_, one), (_, other)] in PlacedBlock::pairs_where(|pair| is_span(placements(pair))).map(placements)
                {
                    for (_, end, span) in [[one, other], [other, one]].map(|both| rules.span(inserts, both)) {
                        let (rank, _) = ids.locate(end.unitig());
                        streams.send(rank, |bits| {
                            bits.put(end.place_from(ids.of_node(rank).start) as u64, end_bits(ids.of_node(rank)));
                            bits.put(span.neighbour.number(), all_bits);
                            span.distances.into_iter().for_each(|distance| bits.put(distance, distance_bits));
                        })?;
                    }
                }
            }
            Ok(())
        };
        let send = |(_, batch): (usize, Arc<PlacedBatch>), streams: &mut Streams| {
            batch.for_each_block(|block| send_block(block, streams))
        };
        // A bit for each end is far less than the spans that it saves, so it is taken even if the pool has no room.
        let _room = team.pool().try_reserve((ids.local().count() / 4) + 1, Priority::Working);
        let (own_ids, are_open) = (ids.clone(), self.open_bits(team)?);
        let unpack = move |bits: &mut BitReader, buffer: &mut StagingBuffer| {
            let place = bits.take(end_bits(own_ids.local()));
            let neighbour = UnitigEnd::from_number(bits.take(all_bits));
            let span = Span { neighbour, distances: [(); 2].map(|()| bits.take(distance_bits) as u16) };
            if are_open[place as usize / 64] >> (place % 64) & 1 == 0 {
                return Ok(());
            }
            let end = UnitigEnd::at_place(own_ids.local().start, place as usize);
            buffer.append(own_ids.local_bucket_of(end.unitig()), &OfEnd(end, span).words().map(u64::to_le_bytes))
        };
        all_to_all_packed(team, placed.batches.clone(), send, ids.local_buckets(), unpack)
    }

    /// A bit for each end of this node, which is set if it is open and has spans.
    fn open_bits(&self, team: &Team) -> Result<Vec<u64>> {
        let Setting { graph, rules, .. } = self.evidence.setting;
        let bits = parking_lot::Mutex::new(vec![0; (2 * graph.ids().local().count()).div_ceil(64)]);
        team.map(graph.buckets(), |bucket| {
            let (anchors, joins) = (self.anchors[bucket].read()?, self.joins[bucket].read()?);
            let all = graph.ids().of_local_bucket(bucket).zip(anchors.iter());
            let ends =
                all.filter(|(_, it)| rules.has_spans(it.coverage(), it.role())).flat_map(|it| UnitigEnd::both(it.0));
            let (open, mut bits) = (Vec::from_iter(ends.filter(|&end| Join::is_free(&joins, end))), bits.lock());
            for place in open.into_iter().map(|end| end.place_from(graph.ids().local().start)) {
                bits[place / 64] |= 1 << (place % 64);
            }
            Ok(())
        })?;
        Ok(bits.into_inner())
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
        let has_spans = |anchor: Anchor| rules.has_spans(anchor.coverage(), anchor.role());
        let mut all = Vec::from_iter(arrived.records().filter(|it: &Question| has_spans(self.anchor(it.0))));
        all.sort_unstable_by_key(|it| it.0);
        let unitigs = graph.bucket(self.bucket)?;
        for asked in all.chunk_by(|a, b| a.0 == b.0) {
            let end = asked[0].0;
            let mut send = |to: PackedTip, reply| self.setting.send(outbox, to.end.unitig(), &(to.end, reply));
            if let Some(next) = self.joined_to(end) {
                asked.iter().try_for_each(|&(_, tip, _)| send(tip, Reply::Joined([end, next])))?;
            } else if Join::is_free(self.joins, end) {
                let own = PackedTip::with(end, &unitigs, extensions, |tip| Ok(tip.unpacked()))?;
                let overlaps = Vec::from_iter(asked.iter().filter_map(|&(_, tip, spans)| {
                    let spans = Vec::from_iter(OfEnd::read_all(spans).map(|it| it.1));
                    rules.spanned_overlap(inserts, [&own, &tip.unpacked()], &spans)
                }));
                let sole = sole_overlap(overlaps.iter());
                offer(self.joins, end, sole);
                let offers = |tip: PackedTip| sole.is_some_and(|it| it.neighbour == tip.end);
                asked.iter().try_for_each(|&(_, tip, _)| {
                    send(tip, if offers(tip) { Reply::Offer(end) } else { Reply::Open })
                })?;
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
            let (end, mut joins) = (replies[0].0, Vec::new());
            for &(_, reply) in replies {
                match reply {
                    Reply::Offer(from) => offers.push((end, from)),
                    Reply::Open => {}
                    Reply::Joined(join) => joins.push(join),
                }
            }
            if joins.len() == replies.len() {
                let own = spans[spans.partition_point(|it| it.0 < end)..].iter().take_while(|it| it.0 == end);
                let (own, behind) = (Vec::from_iter(own.map(|it| it.1)), self.joined_to(end.opposite()));
                let undone = self.setting.rules.undone_join(self.anchor(end).coverage(), behind, &own, &joins);
                undone.into_iter().flatten().try_for_each(|end| self.setting.send(outbox, end.unitig(), &end))?;
            }
        }
        offers.into_iter().for_each(|(end, from)| accept(self.joins, end, from));
        Ok(())
    }
}
