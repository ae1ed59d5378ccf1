//! Brings each end of a contig the pairs that span a gap beyond it.
//!
//! The owner of each anchor near the end of a contig is told where it lies. A pair whose mates are in two anchors visits
//! the owner of one and then that of the other. Most pairs lie well within a contig, and stop at the first. A mate pair
//! goes straight to its contigs. From the contigs to their scaffolds, a span takes the same two steps again.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_graph::{Contig, Contigs, IdRanges, UnitigEnd, UnitigId};
use thresh_rules::alternates::Location;
use thresh_rules::pairs::scaffolds::{ContigReach, Reach, ScaffoldRules, Span, span_key};
use thresh_shuffle::{Inbox, Outbox, Record, RecordBuckets, RecordList, StagingBuffer, Word, all_to_all, total};

use crate::bits::{BitReader, width_of};
use crate::packed::{Streams, all_to_all_packed};
use crate::placing::{PlacedBatch, PlacedMatePairs, PlacedReads};
use crate::setting::Setting;

/// A distance in an anchor has at most this many bits, since it is shorter than the longest insert and k together.
const DISTANCE_BITS: u32 = 12;

#[derive(Clone, Copy)]
struct InAnchor(Reach);

impl InAnchor {
    fn in_contig(self, rules: &ScaffoldRules, locations: &HashMap<UnitigId, Location>) -> Option<ContigReach> {
        rules.in_contig(self.0, *locations.get(&self.0.end.unitig())?)
    }
}

impl InAnchor {
    #[inline]
    fn word(&self) -> u64 {
        self.0.end.number() << u16::BITS | u64::from(self.0.distance)
    }
}

impl Record<'_> for InAnchor {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.word().write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let word = u64::take(words);
        Self(Reach { end: UnitigEnd::from_number(word >> u16::BITS), distance: word as u16 })
    }
}

struct InContig(ContigReach);

impl Record<'_> for InContig {
    fn write(&self, out: &mut Vec<Word>) {
        let ContigReach { end, library, distance, nearest, contig_len } = self.0;
        (end, [library, distance, nearest, contig_len].iter().rfold(0, |word, &it| word << 16 | u64::from(it)))
            .write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (end, rest): (_, u64) = Record::take(words);
        let [library, distance, nearest, contig_len] = [0, 16, 32, 48].map(|shift| (rest >> shift) as u16);
        Self(ContigReach { end, library, distance, nearest, contig_len })
    }
}

/// The ordinary pairs.
pub(super) struct Ordinary<'a> {
    pub setting: Setting<'a>,
    pub placed: &'a PlacedReads,
    /// Their number on all nodes.
    pub all_pairs: u64,
}

/// For each bucket of the contigs or of the scaffolds, the spans of its ends, in no particular order. There is a list for
/// each kind of pair.
pub(super) struct Spans(Vec<Vec<RecordList>>);

impl Spans {
    pub fn gather(
        team: &Team,
        rules: &ScaffoldRules,
        ordinary: Option<Ordinary>,
        mate_pairs: &PlacedMatePairs,
        contigs: &Contigs,
    ) -> Result<Self> {
        let mut kinds = Vec::new();
        if let Some(ordinary) = ordinary {
            kinds.push(of_ordinary_pairs(team, rules, ordinary, contigs)?.into_lists(team)?);
        }
        if !mate_pairs.libraries.is_empty() {
            kinds.push(of_mate_pairs(team, mate_pairs, contigs.names())?.into_lists(team)?);
        }
        Ok(Self(kinds))
    }

    fn of_bucket(&self, bucket: usize) -> Result<Vec<Span>> {
        let mut spans = Vec::new();
        for lists in &self.0 {
            let records = lists[bucket].read()?;
            spans.extend(<(InContig, InContig)>::read_all(&records).map(|(own, other)| [own.0, other.0]));
        }
        Ok(spans)
    }

    /// The spans of one bucket, in order.
    pub fn sorted(&self, bucket: usize) -> Result<Vec<Span>> {
        let mut spans = self.of_bucket(bucket)?;
        spans.sort_unstable_by_key(span_key);
        Ok(spans)
    }

    /// Carries the spans of the contigs, which have these `names`, on to the ends of their scaffolds.
    pub fn in_scaffolds(
        &self,
        team: &Team,
        rules: &ScaffoldRules,
        names: &IdRanges,
        scaffolds: &Contigs,
    ) -> Result<Self> {
        let locations = Locations::find(team, names, scaffolds, |_, it| rules.is_near_a_scaffold_end(it))?;
        let words = total(team, self.0.iter().flatten().map(RecordList::words).sum())?;
        let buckets = || (0..names.local_buckets()).collect();
        let (_, halfway) = all_to_all(team, names.layout(team, words / 2), buckets(), |bucket, outbox| {
            let locations = locations.of_bucket(bucket)?;
            // Both contigs have the span, and one of them sends it.
            for [own, other] in self.of_bucket(bucket)?.into_iter().filter(|[own, other]| own.end < other.end) {
                if let Some(own) = locations.get(&own.end.unitig()).and_then(|&it| rules.in_scaffold(own, it)) {
                    outbox.send(names.bucket_of(other.end.unitig()), &(InContig(other), InContig(own)))?;
                }
            }
            Ok(())
        })?;
        let (_, spans) = all_to_all(team, scaffolds.names().layout(team, words), buckets(), |bucket, outbox| {
            let locations = locations.of_bucket(bucket)?;
            for (InContig(own), InContig(other)) in halfway.take(bucket)?.records() {
                let own = locations.get(&own.end.unitig()).and_then(|&it| rules.in_scaffold(own, it));
                if let Some(span) = own.map(|own| [own, other]).filter(|&span| rules.is_span(span)) {
                    send_to_both_ends(outbox, scaffolds.names(), span)?;
                }
            }
            Ok(())
        })?;
        Ok(Self(vec![spans.into_lists(team)?]))
    }
}

/// For each bucket of the graph, where some of its anchors lie in the contigs. Or the same for contigs in scaffolds.
struct Locations(Vec<RecordList>);

impl Locations {
    /// Tells the owners of the parts, which have these `ids`, those of their locations in `wholes` that are wanted.
    fn find(
        team: &Team,
        ids: &IdRanges,
        wholes: &Contigs,
        is_wanted: impl Fn(&Contig, Location) -> bool + Sync,
    ) -> Result<Self> {
        let (layout, chunks) = (ids.layout(team, 16 * wholes.names().total()), (0..wholes.chunks()).collect());
        let (_, inbox) = all_to_all(team, layout, chunks, |chunk, outbox| {
            wholes.try_for_each(chunk, |name, whole| {
                let locations =
                    whole.visits().map(|visit| Location { contig: name, contig_len: whole.sequence.len(), visit });
                locations
                    .filter(|&it| is_wanted(&whole, it))
                    .try_for_each(|it| outbox.send(ids.bucket_of(it.visit.unitig), &it))
            })
        })?;
        Ok(Self(inbox.into_lists(team)?))
    }

    fn of_bucket(&self, bucket: usize) -> Result<HashMap<UnitigId, Location>> {
        Ok(Location::read_all(&self.0[bucket].read()?).map(|it| (it.visit.unitig, it)).collect())
    }
}

fn send_to_both_ends(outbox: &mut Outbox, names: &IdRanges, [one, other]: Span) -> Result<()> {
    outbox.send(names.bucket_of(one.end.unitig()), &(InContig(one), InContig(other)))?;
    outbox.send(names.bucket_of(other.end.unitig()), &(InContig(other), InContig(one)))
}

fn of_mate_pairs(team: &Team, placed: &PlacedMatePairs, names: &IdRanges) -> Result<Inbox> {
    let layout = names.layout(team, 8 * total(team, placed.pairs())?);
    let (_, spans) = all_to_all(team, layout, (0..placed.batches()).collect(), |batch, outbox| {
        placed.for_each(batch, |number, mates| {
            let span = placed.libraries[number].as_ref().ok().and_then(|library| library.span(number, mates));
            span.map_or(Ok(()), |span| send_to_both_ends(outbox, names, span))
        })
    })?;
    Ok(spans)
}

fn of_ordinary_pairs(team: &Team, rules: &ScaffoldRules, ordinary: Ordinary, contigs: &Contigs) -> Result<Inbox> {
    let Ordinary { setting, placed, all_pairs } = ordinary;
    let (ids, names) = (setting.graph.ids(), contigs.names());
    let locations = Locations::find(team, ids, contigs, |contig, location| {
        rules.is_near_an_end(location) && rules.is_joinable(location.contig_len, contig.total_count)
    })?;
    let pairs = send_pairs(team, setting, rules, placed)?;

    let words = all_pairs.min(100 * names.total());
    let (_, halfway) = all_to_all(team, ids.layout(team, words), pairs.non_empty(), |bucket, outbox| {
        let locations = locations.of_bucket(bucket)?;
        setting.totals.spanning_pairs.came_out(pairs.words_in(bucket) / 2);
        pairs.drain(bucket, |records| {
            for (own, other) in <(InAnchor, InAnchor)>::read_all(records) {
                if let Some(own) = own.in_contig(rules, &locations) {
                    outbox.send(ids.bucket_of(other.0.end.unitig()), &(other, InContig(own)))?;
                }
            }
            Ok(())
        })
    })?;
    let (_, spans) = all_to_all(team, names.layout(team, words), halfway.non_empty(), |bucket, outbox| {
        let locations = locations.of_bucket(bucket)?;
        for (own, InContig(other)) in halfway.take(bucket)?.records::<(InAnchor, _)>() {
            if let Some(own) = own.in_contig(rules, &locations).filter(|it| it.end.unitig() != other.end.unitig()) {
                send_to_both_ends(outbox, names, [own, other])?;
            }
        }
        Ok(())
    })?;
    Ok(spans)
}

/// Sends each pair that may span a gap to the bucket of its first mate's anchor, as two [`InAnchor`] records.
fn send_pairs(
    team: &Team,
    setting: Setting,
    rules: &ScaffoldRules,
    placed: &PlacedReads,
) -> Result<Arc<RecordBuckets>> {
    let end_bits = |ids: &Range<UnitigId>| width_of(2 * (ids.end - ids.start));
    let (ids, all) = (setting.graph.ids(), 0..setting.graph.ids().total());
    let send = |(_, batch): (usize, Arc<PlacedBatch>), streams: &mut Streams| {
        let mut sent = 0;
        batch.for_each_placed(setting.rules, |mates| {
            let Some([own, other]) = rules.reaches(mates) else { return Ok(()) };
            let (rank, _) = ids.locate(own.end.unitig());
            sent += 1;
            streams.send(rank, |bits| {
                for (reach, among) in [(own, &ids.of_node(rank)), (other, &all)] {
                    bits.put(reach.end.number() - 2 * among.start, end_bits(among));
                    bits.put(reach.distance, DISTANCE_BITS);
                }
            })
        })?;
        setting.totals.spanning_pairs.went_in(sent);
        Ok(())
    };
    let (own_ids, ranges) = (ids.clone(), [ids.local(), all.clone()]);
    let unpack = move |bits: &mut BitReader, buffer: &mut StagingBuffer| {
        let [own, other] = ranges.each_ref().map(|among| {
            let end = UnitigEnd::from_number(2 * among.start + bits.take(end_bits(among)));
            InAnchor(Reach { end, distance: bits.take(DISTANCE_BITS) as u16 })
        });
        let (bucket, words) = (own_ids.local_bucket_of(own.0.end.unitig()), [own.word(), other.word()]);
        buffer.append(bucket, &words.map(u64::to_le_bytes))
    };
    all_to_all_packed(team, placed.batches.clone(), send, ids.local_buckets(), unpack)
}
