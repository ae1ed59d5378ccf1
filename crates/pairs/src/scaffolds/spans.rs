//! Brings each end of a contig the pairs that span a gap beyond it.
//!
//! The owner of each anchor near the end of a contig is told where it lies. A pair whose mates are in two anchors visits
//! the owner of one and then that of the other. Most pairs lie well within a contig, and stop at the first.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Record, RecordBuckets, RecordList, Word, all_to_all};
use thresh_graph::{Contigs, UnitigEnd, UnitigId};
use thresh_rules::alternates::Location;
use thresh_rules::pairs::scaffolds::{ContigReach, Reach, ScaffoldRules, Span};

use crate::bits::{BitReader, width_of};
use crate::packed::{Streams, all_to_all_packed};
use crate::placing::{PlacedBatch, PlacedReads};
use crate::setting::Setting;

/// A distance or a flank has at most this many bits, since it is shorter than the longest insert and k together.
const DISTANCE_BITS: u32 = 12;

/// The reach of one mate in its anchor or in its contig.
#[derive(Clone, Copy)]
struct Mate(ContigReach);

impl Mate {
    fn in_anchor(Reach { end, distance }: Reach) -> Self {
        Self(ContigReach { end, distance, flank: 0 })
    }

    fn in_contig(self, rules: &ScaffoldRules, locations: &HashMap<UnitigId, Location>) -> Option<Self> {
        let ContigReach { end, distance, .. } = self.0;
        rules.in_contig(Reach { end, distance }, *locations.get(&end.unitig())?).map(Self)
    }
}

impl Record<'_> for Mate {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let ContigReach { end, distance, flank } = self.0;
        assert!(distance.max(flank) >> DISTANCE_BITS == 0, "no insert is so long");
        ((end.number() << DISTANCE_BITS | u64::from(distance)) << DISTANCE_BITS | u64::from(flank)).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let word = u64::take(words);
        let [flank, distance] = [0, DISTANCE_BITS].map(|shift| (word >> shift) as u16 % (1 << DISTANCE_BITS));
        Self(ContigReach { end: UnitigEnd::from_number(word >> (2 * DISTANCE_BITS)), distance, flank })
    }
}

/// The spans of the contigs in each bucket, in no particular order.
pub(super) struct Spans(Inbox);

impl Spans {
    /// Empties one bucket, and gives its spans in order.
    pub fn take(&self, bucket: usize) -> Result<Vec<Span>> {
        let own = |(Mate(one), Mate(other))| Span::both(one, other).next();
        let mut spans: Vec<_> = self.0.take(bucket)?.records().filter_map(own).collect();
        spans.sort_unstable();
        Ok(spans)
    }
}

/// `placed` comes with the number of pairs on all nodes.
pub(super) fn gather(
    team: &Team,
    setting: Setting,
    rules: &ScaffoldRules,
    (placed, all_pairs): (&PlacedReads, u64),
    contigs: &Contigs,
) -> Result<Spans> {
    let (ids, names) = (setting.graph.ids(), contigs.names());
    let locations = locate_anchors(team, setting, rules, contigs)?;
    let locations_in = |bucket: usize| -> Result<HashMap<_, _>> {
        Ok(Location::read_all(&locations[bucket].read()?).map(|it| (it.visit.unitig, it)).collect())
    };
    let pairs = send_pairs(team, setting, rules, placed)?;

    let words = all_pairs.min(100 * names.total());
    let (_, halfway) = all_to_all(team, ids.layout(team, words), pairs.non_empty(), |bucket, outbox| {
        let locations = locations_in(bucket)?;
        setting.totals.spanning_pairs.came_out(pairs.words_in(bucket) / 2);
        pairs.drain(bucket, |records| {
            for (own, other) in <(Mate, Mate)>::read_all(records) {
                if let Some(own) = own.in_contig(rules, &locations) {
                    outbox.send(ids.bucket_of(other.0.end.unitig()), &(other, own))?;
                }
            }
            Ok(())
        })
    })?;
    let (_, spans) = all_to_all(team, names.layout(team, words), halfway.non_empty(), |bucket, outbox| {
        let locations = locations_in(bucket)?;
        for (own, other) in halfway.take(bucket)?.records::<(Mate, Mate)>() {
            if let Some(own) = own.in_contig(rules, &locations).filter(|it| it.0.end.unitig() != other.0.end.unitig()) {
                outbox.send(names.bucket_of(own.0.end.unitig()), &(own, other))?;
                outbox.send(names.bucket_of(other.0.end.unitig()), &(other, own))?;
            }
        }
        Ok(())
    })?;
    Ok(Spans(spans))
}

/// Gives, for each bucket of the graph, the locations of its anchors that lie near an end of a contig that may be joined.
fn locate_anchors(team: &Team, setting: Setting, rules: &ScaffoldRules, contigs: &Contigs) -> Result<Vec<RecordList>> {
    let (ids, chunks) = (setting.graph.ids(), (0..contigs.chunks()).collect());
    let (_, inbox) = all_to_all(team, ids.layout(team, 16 * contigs.names().total()), chunks, |chunk, outbox| {
        contigs.try_for_each(chunk, |name, contig| {
            let contig_len = contig.sequence.len();
            let visits = contig.visits().filter(|_| rules.is_joinable(contig_len, contig.total_count));
            let locations = visits.map(|visit| Location { contig: name, contig_len, visit });
            locations
                .filter(|&it| rules.is_near_an_end(it))
                .try_for_each(|it| outbox.send(ids.bucket_of(it.visit.unitig), &it))
        })
    })?;
    inbox.into_lists(team)
}

/// Sends each pair that may span a gap to the bucket of its first mate's anchor, as two [`Mate`]s.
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
                    bits.put(reach.distance.into(), DISTANCE_BITS);
                }
            })
        })?;
        setting.totals.spanning_pairs.went_in(sent);
        Ok(())
    };
    let (own_ids, ranges) = (ids.clone(), [ids.local(), all.clone()]);
    let unpack = move |bits: &mut BitReader, out: &mut Vec<Word>| {
        let [own, other] = ranges.each_ref().map(|among| {
            let end = UnitigEnd::from_number(2 * among.start + bits.take(end_bits(among)));
            Mate::in_anchor(Reach { end, distance: bits.take(DISTANCE_BITS) as u16 })
        });
        (own, other).write(out);
        own_ids.local_bucket_of(own.0.end.unitig())
    };
    all_to_all_packed(team, placed.batches.clone(), send, ids.local_buckets(), unpack)
}
