//! Brings the [spans](thresh_rules::pairs::spans) to the open ends that take them. That takes four steps.
//!
//! 1. Each open end tells the end behind its anchor its [`Lead`].
//! 2. Each span goes to both of its ends.
//! 3. An end with a lead moves the span there, and sends it to the other end.
//! 4. That one moves its own side likewise, and sends the span to the open end.

use std::ops::Range;
use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_graph::{UnitigEnd, UnitigId};
use thresh_pool::Priority;
use thresh_rules::pairs::spans::{Lead, Span};
use thresh_shuffle::{Inbox, Record, RecordBuckets, RecordList, StagingBuffer, Word, all_to_all};

use super::join::{Join, Joins, Outcome};
use crate::bits::{BitReader, width_of};
use crate::packed::{Streams, all_to_all_packed};
use crate::placing::{PlacedBatch, PlacedBlock, PlacedReads};
use crate::setting::Setting;

/// About the words that the open ends send for each unitig of a thin sample.
const WORDS_PER_UNITIG: u64 = 2;

/// An end and one of its spans.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OfEnd(pub UnitigEnd, pub Span);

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

/// An end and its lead.
#[derive(Clone, Copy)]
struct Leading(UnitigEnd, Lead);

impl Record<'_> for Leading {
    fn write(&self, out: &mut Vec<Word>) {
        (self.0, self.1.open.number() << 16 | u64::from(self.1.distance)).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (end, rest): (_, u64) = Record::take(words);
        Self(end, Lead { open: UnitigEnd::from_number(rest >> 16), distance: rest as u16 })
    }
}

impl Joins<'_> {
    /// Gives each bucket the spans of its open ends, as [`OfEnd`]s.
    pub(super) fn spans_of_open_ends(&self, team: &Team, placed: &PlacedReads) -> Result<Inbox> {
        let (setting, leads) = (self.evidence.setting, self.find_leads(team)?);
        let (ids, arrived) = (setting.graph.ids(), self.send_spans(team, placed, &leads)?);
        let lead = |leads: &[Leading], OfEnd(end, span)| {
            let lead = leads[leads.binary_search_by_key(&end, |it| it.0).ok()?].1;
            setting.rules.takes_span(setting.inserts, lead, span).then_some(lead)
        };
        let turned = |OfEnd(_, span), lead| OfEnd(span.neighbour, span.turned(lead));
        let layout = ids.layout(team, WORDS_PER_UNITIG * ids.total());
        let (_, halfway) = all_to_all(team, layout, setting.graph.buckets(), |bucket, outbox| {
            let leads = Vec::from_iter(Leading::read_all(&leads[bucket].read()?));
            arrived.drain(bucket, |records| {
                let mut moved = OfEnd::read_all(records).filter_map(|it| Some(turned(it, lead(&leads, it)?)));
                moved.try_for_each(|it| setting.send(outbox, it.0.unitig(), &it))
            })
        })?;
        let layout = ids.layout(team, halfway.team_words());
        let (_, spans) = all_to_all(team, layout, setting.graph.buckets(), |bucket, outbox| {
            let (leads, anchors) =
                (Vec::from_iter(Leading::read_all(&leads[bucket].read()?)), self.anchors[bucket].read()?);
            let (first, spans) = (ids.of_local_bucket(bucket).start, halfway.take(bucket)?);
            let spans =
                spans.records().filter(|it: &OfEnd| anchors[it.0.place_from(first) / 2].has_spans(setting.rules));
            let mut moved = spans.map(|it| turned(it, lead(&leads, it).unwrap_or(Lead { open: it.0, distance: 0 })));
            moved.try_for_each(|it| setting.send(outbox, it.0.unitig(), &it))
        })?;
        Ok(spans)
    }

    /// Gives each bucket a [`Leading`] for each of its ends that has spans and a lead, in order.
    fn find_leads(&self, team: &Team) -> Result<Vec<RecordList>> {
        let (setting, ids) = (self.evidence.setting, self.evidence.setting.graph.ids());
        let (_, told) = all_to_all(team, ids.layout(team, ids.total()), setting.graph.buckets(), |bucket, outbox| {
            let (anchors, joins) = (self.anchors[bucket].read()?, self.joins[bucket].read()?);
            for (id, anchor) in ids.of_local_bucket(bucket).zip(anchors.iter()) {
                let is_open = |&end: &UnitigEnd| anchor.has_spans(setting.rules) && Join::is_free(&joins, end);
                for open in UnitigEnd::both(id).into_iter().filter(is_open) {
                    setting.send(outbox, id, &Leading(open, Lead { open, distance: 0 }))?;
                    if let Some(behind) = Join::of(&joins, open.opposite(), Outcome::Joined).map(Join::origin)
                        && let Some(lead) =
                            setting.rules.lead_behind(setting.inserts, open, anchor.coverage(), behind.gap)
                    {
                        setting.send(outbox, behind.end.unitig(), &Leading(behind.end, lead))?;
                    }
                }
            }
            Ok(())
        })?;
        team.map(setting.graph.buckets(), |bucket| {
            let (anchors, first, mut words) = (self.anchors[bucket].read()?, ids.of_local_bucket(bucket).start, vec![]);
            let mut leads = Vec::from_iter(told.take(bucket)?.records::<Leading>());
            leads.retain(|it| anchors[it.0.place_from(first) / 2].has_spans(setting.rules));
            leads.sort_unstable_by_key(|it| it.0);
            leads.iter().for_each(|it| it.write(&mut words));
            Ok(RecordList::new(words, team.pool())?)
        })
    }

    /// Gives each bucket the spans of its ends. Those of the ends without `leads` are left out, if there is room to tell them.
    fn send_spans(&self, team: &Team, placed: &PlacedReads, leads: &[RecordList]) -> Result<Arc<RecordBuckets>> {
        let Setting { graph, rules, inserts, .. } = self.evidence.setting;
        let (ids, distance_bits) = (graph.ids(), width_of((inserts.longest as usize + rules.k) as u64));
        let end_bits = |ids: Range<UnitigId>| width_of(2 * (ids.end - ids.start));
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
        let room = team.pool().try_reserve((ids.local().count() / 4) + 1, Priority::Working);
        let (own_ids, have_leads) =
            (ids.clone(), room.as_ref().map(|_| leading_bits(team, ids.local(), leads)).transpose()?);
        let unpack = move |bits: &mut BitReader, buffer: &mut StagingBuffer| {
            let place = bits.take(end_bits(own_ids.local()));
            let neighbour = UnitigEnd::from_number(bits.take(all_bits));
            let span = Span { neighbour, distances: [(); 2].map(|()| bits.take(distance_bits) as u16) };
            if have_leads.as_ref().is_some_and(|it| it[place as usize / 64] >> (place % 64) & 1 == 0) {
                return Ok(());
            }
            let end = UnitigEnd::at_place(own_ids.local().start, place as usize);
            buffer.append(own_ids.local_bucket_of(end.unitig()), &OfEnd(end, span).words().map(u64::to_le_bytes))
        };
        all_to_all_packed(team, placed.batches.clone(), send, ids.local_buckets(), unpack)
    }
}

/// A bit for each end of this node's unitigs, which is set if it has one of the `leads`.
fn leading_bits(team: &Team, ids: Range<UnitigId>, leads: &[RecordList]) -> Result<Vec<u64>> {
    let bits = parking_lot::Mutex::new(vec![0; (2 * ids.clone().count()).div_ceil(64)]);
    team.map(leads.iter().collect(), |leads| {
        let (leads, mut bits) = (leads.read()?, bits.lock());
        for place in Leading::read_all(&leads).map(|it| it.0.place_from(ids.start)) {
            bits[place / 64] |= 1 << (place % 64);
        }
        Ok(())
    })?;
    Ok(bits.into_inner())
}
