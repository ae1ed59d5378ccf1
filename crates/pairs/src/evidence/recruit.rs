//! Sends each end of an anchor the reads that it recruits.
//!
//! This is a second pass over each node's own batches. The inserts have been measured by then, so it sends only the
//! reads that can reach beyond an end. An undisturbed job does it once, for all ends. A team that goes on from the work of
//! an earlier one has few ends left to extend, and does it before each pass for those alone.

use std::ops::Range;
use std::sync::Arc;

use thresh_dna::prefetch;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, RecordBuckets, Word, counts_to_starts};
use thresh_graph::{UnitigEnd, UnitigId};
use thresh_pool::Priority;
use thresh_rules::pairs::{Recruit, Signature};

use super::anchors::AnchorBucket;
use super::read::{Header, Read};
use super::wanted::WantedEnds;
use crate::bits::{BitReader, width_of};
use crate::packed::{Streams, all_to_all_packed};
use crate::placing::{Batches, PlacedBatch, PlacedRead, PlacedReads};
use crate::setting::Setting;

/// The memory that a task may take for recruited reads when the pool has none to give.
const UNRESERVED_BYTES: usize = 4 << 20;
/// How far ahead of the one that is visited the recruited reads are fetched from memory.
const READ_AHEAD_WORDS: usize = 128;

/// Gives each pass of extension the reads that it needs.
pub(crate) struct Recruiter<'a> {
    setting: Setting<'a>,
    placed: &'a PlacedReads,
    batches: &'a Batches<'a>,
    /// The reads of all ends, if they have been gathered.
    all: Option<Recruits>,
}

impl<'a> Recruiter<'a> {
    pub fn new(setting: Setting<'a>, placed: &'a PlacedReads, batches: &'a Batches<'a>) -> Self {
        Self { setting, placed, batches, all: None }
    }

    /// Gathers the reads of all ends, and keeps them for the later passes.
    pub(super) fn recruit_all(&mut self, team: &Team) -> Result<Recruits> {
        let recruits = self.recruit(team, &WantedEnds::ALL)?;
        self.all = Some(recruits.clone());
        Ok(recruits)
    }

    /// The reads that [`Self::recruit_all`] has kept.
    pub(super) fn kept(&self) -> Option<Recruits> {
        self.all.clone()
    }

    /// Gathers the reads of some ends. Any other end may get some of its reads, which must not be used.
    pub(super) fn recruit(&self, team: &Team, wanted: &WantedEnds) -> Result<Recruits> {
        Recruits::gather(team, self.setting, self.placed, self.batches, wanted)
    }
}

/// The reads that the ends of this node's anchors have recruited.
#[derive(Clone)]
pub(super) struct Recruits {
    /// For each bucket of the graph, the records of its reads in no particular order.
    buckets: Arc<RecordBuckets>,
}

impl Recruits {
    /// Sends each read to the wanted ends that recruit it.
    fn gather(
        team: &Team,
        setting: Setting,
        placed: &PlacedReads,
        batches: &Batches,
        wanted: &WantedEnds,
    ) -> Result<Self> {
        setting.totals.recruiting_batches.went_in(placed.batches.len());
        let send = |&(number, ref placed): &(usize, Arc<PlacedBatch>), streams: &mut Streams| {
            let mut sent = Sent::default();
            placed.for_each_pair(&(batches.get)(number)?, |[first, second]| {
                send_recruits(setting, wanted, &first, &second, streams, &mut sent)?;
                send_recruits(setting, wanted, &second, &first, streams, &mut sent)
            })?;
            setting.totals.recruiting_batches.came_out(1);
            setting.totals.recruited_reads.went_in(sent.reads);
            setting.totals.recruited_bases.went_in(sent.bases);
            Ok(())
        };
        let (ids, own) = (setting.graph.ids().clone(), setting.graph.ids().local());
        let unpack = move |bits: &mut BitReader, out: &mut Vec<Word>| {
            let end = UnitigEnd::from_number(2 * own.start + bits.take(end_bits(&own)));
            Read::unpack(end, bits, out);
            ids.local_bucket_of(end.unitig())
        };
        Ok(Self {
            buckets: all_to_all_packed(
                team,
                placed.batches.iter().collect(),
                send,
                setting.graph.ids().local_buckets(),
                unpack,
            )?,
        })
    }

    /// Visits each end in one bucket that has reads, with the records of all of them. The bucket is sorted by end for that,
    /// in as many parts as memory demands.
    pub(super) fn for_each_end(
        &self,
        team: &Team,
        bucket: usize,
        anchors: &AnchorBucket,
        mut visit: impl FnMut(UnitigEnd, &[Word]),
    ) -> Result<()> {
        // This is a counting sort. Each place first counts the words of an end, and then says where its next read goes.
        let mut places = vec![0; anchors.ends()];
        self.for_each(bucket, |read| places[anchors.place_of(read.header)] += 1 + read.words.len())?;
        let words = counts_to_starts(&mut places);
        let reservation = team.pool().try_reserve(words * size_of::<Word>(), Priority::Working);
        let part_words = if reservation.is_some() { words } else { UNRESERVED_BYTES / size_of::<Word>() };

        let (mut first, mut records) = (0, Vec::new());
        while first < places.len() {
            let offset = places[first];
            let part = first..places.partition_point(|&place| place <= offset + part_words);
            records.resize(places.get(part.end).unwrap_or(&words) - offset, Word::default());
            self.for_each(bucket, |read| {
                let end = anchors.place_of(read.header);
                if part.contains(&end) {
                    places[end] += read.write_over(&mut records[places[end] - offset..]);
                }
            })?;
            let mut start = 0;
            for place in part.clone() {
                let reads = &records[std::mem::replace(&mut start, places[place] - offset)..start];
                if !reads.is_empty() {
                    visit(anchors.end_at(place), reads);
                }
            }
            first = part.end;
        }
        Ok(())
    }

    /// Visits the reads of one bucket one by one.
    pub(super) fn for_each(&self, bucket: usize, mut visit: impl FnMut(Read)) -> Result<()> {
        Ok(self.buckets.scan(bucket, |mut records| {
            while !records.is_empty() {
                // Each record says where the next begins, so the processor cannot read ahead by itself.
                prefetch(records.as_ptr().wrapping_add(READ_AHEAD_WORDS));
                visit(Read::take(&mut records));
            }
        })?)
    }
}

#[derive(Default)]
struct Sent {
    reads: usize,
    bases: usize,
}

/// On the network, an end is numbered among those of its node, which holds these ids.
#[inline]
fn end_bits(ids: &Range<UnitigId>) -> u32 {
    width_of(2 * (ids.end - ids.start))
}

/// Sends what one read of a pair recruits.
#[inline]
fn send_recruits(
    setting: Setting,
    wanted: &WantedEnds,
    own: &PlacedRead,
    other: &PlacedRead,
    streams: &mut Streams,
    totals: &mut Sent,
) -> Result<()> {
    let (Setting { graph, rules, library, .. }, read, mate) = (setting, &own.read, &other.read);
    for placement in rules.placements(own.found, own.starts) {
        for recruit in rules.recruits(library, placement, read.len(), other.found) {
            let (end, [sent, other], range, is_reversed, insert_start) = match recruit {
                Recruit::Ahead { end, bases } => (end, [read, mate], read.len() - bases..read.len(), false, None),
                Recruit::Behind { end, bases } => (end, [read, mate], 0..bases, true, None),
                Recruit::Mate { end, insert_start } => (end, [mate, read], 0..mate.len(), true, Some(insert_start)),
            };
            if !wanted.contains(end) {
                continue;
            }
            let signature = Signature::new(sent.first_bases(), other.first_bases());
            if signature.is_kept_by(&placement) {
                (totals.reads, totals.bases) = (totals.reads + 1, totals.bases + range.len());
                let (rank, _) = graph.ids().locate(end.unitig());
                let ids = graph.ids().of_node(rank);
                streams.send(rank, |bits| {
                    bits.put(end.number() - 2 * ids.start, end_bits(&ids));
                    Header::new(end, signature.short(), insert_start, range.len()).pack(bits);
                    sent.pack(range, is_reversed, bits);
                })?;
            }
        }
    }
    Ok(())
}
