//! Sends each end of an anchor the reads that it recruits.
//!
//! This is a second pass over each node's own batches. The inserts have been measured by then, so it sends only the
//! reads that can reach beyond an end. An undisturbed job does it once, for all ends. A team that goes on from the work of
//! an earlier one has few ends left to extend, and does it before each pass for those alone.

use std::sync::{Arc, OnceLock};

use thresh_dna::prefetch;
use thresh_exchange::{Result, Team};
use thresh_graph::UnitigEnd;
use thresh_graph::shuffle::{Record, RecordBuckets, RecordList, Stage, Word, counts_to_starts};
use thresh_pool::{Priority, SpillCell};
use thresh_rules::pairs::{Recruit, Signature};

use super::anchors::AnchorBucket;
use super::read::{Header, Read};
use super::wanted::WantedEnds;
use crate::bits::BitReader;
use crate::packed::{Streams, all_to_all_packed};
use crate::placing::{BLOCK_PAIRS, Batches, PlacedBatch, PlacedBlock, PlacedReads, Strands, UsableReads};
use crate::setting::Setting;
use crate::totals::Totals;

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
        recruits.buckets.demote();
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
    /// A bucket that has been sorted stays so if there is room, and is then here instead.
    sorted: Arc<[OnceLock<SortedReads>]>,
}

/// The reads of one bucket, in the order of their ends.
struct SortedReads {
    records: RecordList,
    /// For each end, the word before which its reads stop.
    stops: SpillCell<Vec<usize>>,
}

/// A number of reads, and that of their bases.
#[derive(Default)]
pub(super) struct Tally {
    reads: usize,
    bases: usize,
}

impl Tally {
    #[inline(always)]
    fn add(&mut self, bases: usize) {
        (self.reads, self.bases) = (self.reads + 1, self.bases + bases);
    }

    fn went_in(self, totals: &Totals) {
        totals.recruited_reads.went_in(self.reads);
        totals.recruited_bases.went_in(self.bases);
    }

    pub fn came_out(self, totals: &Totals) {
        totals.recruited_reads.came_out(self.reads);
        totals.recruited_bases.came_out(self.bases);
    }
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
            let batch = (batches.get)(number)?;
            let reads = &UsableReads::of(&batch);
            let mut sent = Sender::new(setting, wanted, reads, streams);
            if reads.count() > 0 {
                placed.for_each_block(
                    #[inline(always)]
                    |block| sent.send_block(block),
                )?;
            }
            setting.totals.recruiting_batches.came_out(1);
            sent.tally.went_in(setting.totals);
            Ok(())
        };
        let (ids, own) = (setting.graph.ids().clone(), setting.graph.ids().local());
        Ok(Self {
            sorted: (0..ids.local_buckets()).map(|_| OnceLock::new()).collect(),
            buckets: all_to_all_packed(
                team,
                placed.batches.iter().collect(),
                send,
                setting.graph.ids().local_buckets(),
                #[inline(always)]
                move |bits: &mut BitReader, stage: &mut Stage| {
                    let (end, header) = Header::unpack(&own, bits);
                    Read::unpack(header, bits, ids.local_bucket_of(end.unitig()), stage)
                },
            )?,
        })
    }

    /// Sorts a bucket by end, in as many parts as memory demands, and visits each part. Gives the tally of all its reads.
    pub(super) fn sort(
        &self,
        team: &Team,
        bucket: usize,
        anchors: &AnchorBucket,
        mut visit: impl FnMut(&[Word]),
    ) -> Result<Tally> {
        // This is a counting sort. Each place first counts the words of an end, and then says where its next read goes.
        let (mut places, mut tally) = (vec![0; anchors.ends()], Tally::default());
        self.for_each(bucket, |read| places[anchors.place_of(read.header)] += read.words().len())?;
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
                    records[places[end] - offset..][..read.words().len()].copy_from_slice(read.words());
                    places[end] += read.words().len();
                    tally.add(read.header.len());
                }
            })?;
            visit(&records);
            first = part.end;
        }
        if reservation.is_some() && !team.pool().is_short() {
            drop((self.buckets.take(bucket)?, reservation));
            let (records, stops) = (RecordList::new(records, team.pool())?, SpillCell::new(places, team.pool())?);
            assert!(self.sorted[bucket].set(SortedReads { records, stops }).is_ok(), "a bucket is sorted once");
        }
        Ok(tally)
    }

    /// Visits some distinct `ends` of one bucket by their places in that list, each with the records of its reads. Gives the
    /// tally of all reads of the bucket, unless it has been sorted.
    pub(super) fn for_each_of(
        &self,
        bucket: usize,
        anchors: &AnchorBucket,
        ends: &[UnitigEnd],
        mut visit: impl FnMut(usize, &[Word]) -> Result<()>,
    ) -> Result<Tally> {
        let mut tally = Tally::default();
        if let Some(SortedReads { records, stops }) = self.sorted[bucket].get() {
            let (records, stops) = (records.read()?, stops.read()?);
            let of = |place: usize| &records[place.checked_sub(1).map_or(0, |before| stops[before])..stops[place]];
            ends.iter().enumerate().try_for_each(|(at, &end)| visit(at, of(anchors.place(end))))?;
            return Ok(tally);
        }
        let (mut numbers, mut lists) = (vec![usize::MAX; anchors.ends()], vec![Vec::new(); ends.len()]);
        ends.iter().enumerate().for_each(|(at, &end)| numbers[anchors.place(end)] = at);
        self.for_each(bucket, |read| {
            tally.add(read.header.len());
            lists.get_mut(numbers[anchors.place_of(read.header)]).into_iter().for_each(|list| read.write(list));
        })?;
        lists.iter().enumerate().try_for_each(|(at, records)| visit(at, records))?;
        Ok(tally)
    }

    /// Visits the reads of one bucket one by one.
    fn for_each(&self, bucket: usize, mut visit: impl FnMut(Read)) -> Result<()> {
        Ok(self.buckets.scan(bucket, |mut records| {
            while !records.is_empty() {
                // Each record says where the next begins, so the processor cannot read ahead by itself.
                prefetch(records.as_ptr().wrapping_add(READ_AHEAD_WORDS));
                visit(Read::take(&mut records));
            }
        })?)
    }
}

/// Sends what the pairs of one batch recruit.
///
/// Whether a read is sent cannot be predicted. So that is worked out for a whole block of pairs without a branch, and for each
/// kind of recruit in turn.
struct Sender<'a, 'b> {
    setting: Setting<'a>,
    wanted: &'a WantedEnds,
    reads: &'a UsableReads<'a>,
    streams: &'a mut Streams<'b>,
    /// The bases of the present block, and for each mate and each pair its length and its signature.
    strands: Strands<'a>,
    lens: [[u16; BLOCK_PAIRS]; 2],
    signatures: [[Signature; BLOCK_PAIRS]; 2],
    tally: Tally,
}

impl<'a, 'b> Sender<'a, 'b> {
    fn new(setting: Setting<'a>, wanted: &'a WantedEnds, reads: &'a UsableReads, streams: &'a mut Streams<'b>) -> Self {
        let (strands, lens, signatures) = (Strands::default(), [[0; _]; 2], [[Signature::new(0, 0); _]; 2]);
        Self { setting, wanted, reads, streams, strands, lens, signatures, tally: Tally::default() }
    }

    #[inline(always)]
    fn send_block(&mut self, block: &PlacedBlock) -> Result<()> {
        self.strands.load(self.reads, 2 * block.pairs.start..2 * block.pairs.end);
        let mut first_bases = [[0; BLOCK_PAIRS]; 2];
        for (at, pair) in (0..BLOCK_PAIRS).zip(block.pairs.clone()) {
            for (mate, first_bases) in first_bases.iter_mut().enumerate() {
                self.lens[mate][at] = self.reads.span(2 * pair + mate).len() as u16;
                first_bases[at] = self.reads.first_bases(2 * pair + mate);
            }
        }
        for mate in 0..2 {
            for (at, signature) in self.signatures[mate].iter_mut().enumerate() {
                *signature = Signature::new(first_bases[mate][at], first_bases[1 - mate][at]);
            }
        }
        for (mate, kmer) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            self.send_kind::<0>(block, mate, kmer)?;
            self.send_kind::<1>(block, mate, kmer)?;
            self.send_kind::<2>(block, mate, kmer)?;
        }
        Ok(())
    }

    /// Sends one of the three possible recruits of the placements that one k-mer of one mate gives.
    #[inline(always)]
    fn send_kind<const KIND: usize>(&mut self, block: &PlacedBlock, mate: usize, kmer: usize) -> Result<()> {
        let (Setting { graph, rules, library, .. }, mate, kmer) = (self.setting, mate % 2, kmer % 2);
        let sent_mate = if KIND == 2 { 1 - mate } else { mate };
        let (lens, signatures) = (&self.lens[mate], &self.signatures[sent_mate]);
        let pairs = PlacedBlock::pairs_where(
            #[inline(always)]
            |pair| {
                let (has_first, first) = block.placement(rules, mate, 0, pair);
                let (is_placed, placement) = block.placement(rules, mate, kmer, pair);
                let is_repeated = (kmer == 1) & has_first & first.agrees_with(placement);
                let faces_mate = block.faces(1 - mate, pair, placement);
                let (is_sent, _) = placement.possible_recruits(library, lens[pair].into(), faces_mate)[KIND];
                is_placed & !is_repeated & is_sent & signatures[pair].is_kept_by(&placement)
            },
        );
        for pair in pairs {
            let (_, placement) = block.placement(rules, mate, kmer, pair);
            let read = self.reads.span(2 * (block.pairs.start + pair) + sent_mate);
            let (_, recruit) = placement.possible_recruits(library, read.len(), false)[KIND];
            let (end, range, is_reversed, insert_start) = match recruit {
                Recruit::Ahead { end, bases } => (end, read.end - bases..read.end, false, None),
                Recruit::Behind { end, bases } => (end, read.start..read.start + bases, true, None),
                Recruit::Mate { end, insert_start } => (end, read, true, Some(insert_start)),
            };
            if self.wanted.contains(end) {
                self.tally.add(range.len());
                let (rank, _) = graph.ids().locate(end.unitig());
                let header = Header::new(end, signatures[pair].short(), insert_start, range.len());
                self.streams.send(
                    rank,
                    #[inline(always)]
                    |bits| {
                        header.pack(end, &graph.ids().of_node(rank), bits);
                        self.strands.pack(range, is_reversed, bits);
                    },
                )?;
            }
        }
        Ok(())
    }
}
