//! Sends each end of an anchor the reads that it recruits.
//!
//! This is a second pass over the batches, in which one that moves to a faster node takes its placements along. The inserts have
//! been measured by then, so it sends only the reads that can reach beyond an end. An undisturbed job does it once, for all ends. A team that goes on from the work of
//! an earlier one has few ends left to extend, and does it before each pass for those alone.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use thresh_dna::prefetch;
use thresh_exchange::{Result, Task, Team};
use thresh_graph::{UnitigEnd, UnitigId};
use thresh_pool::{Priority, SpillCell};
use thresh_rules::pairs::{Recruit, Signature};
use thresh_shuffle::{Record, RecordBuckets, RecordList, StagingBuffer, Word, counts_to_starts};

use super::read::{Header, Read};
use super::wanted::WantedEnds;
use crate::bits::BitReader;
use crate::packed::{Streams, all_to_all_packed};
use crate::placing::{BLOCK_PAIRS, Batches, PlacedBlock, PlacedReads, Strands, UsableReads};
use crate::setting::Setting;
use crate::totals::Totals;

/// The memory that a task may take for recruited reads when the pool has none to give.
const UNRESERVED_BYTES: usize = 4 << 20;
/// How far ahead of the one that is listed the recruited reads are fetched from memory.
const READS_AHEAD: usize = 16;

/// Gives each pass of extension the reads that it needs.
pub(crate) struct Recruiter<'a> {
    setting: Setting<'a>,
    placed: &'a dyn Fn() -> Result<&'a PlacedReads>,
    batches: &'a Batches<'a>,
    /// The reads of all ends, if they have been gathered.
    all: Option<Recruits>,
}

impl<'a> Recruiter<'a> {
    pub fn new(
        setting: Setting<'a>,
        placed: &'a dyn Fn() -> Result<&'a PlacedReads>,
        batches: &'a Batches<'a>,
    ) -> Self {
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
        Recruits::gather(team, self.setting, (self.placed)()?, self.batches, wanted)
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

/// The reads of one bucket, with an [index](index_by_end) of them.
struct SortedReads {
    records: RecordList,
    index: SpillCell<Vec<u32>>,
}

/// Sorts some reads by their ends, which are those of the unitigs with these ids, without moving them. The result has an entry for each
/// end and one more, which bound the entries of its reads. Those say where each record begins.
fn index_by_end(records: &[Word], ids: &Range<UnitigId>, tally: &mut Tally) -> Vec<u32> {
    assert!(records.len() < 1 << 31, "the reads that are sorted at once take far less than 16 GiB");
    let (bounds, mut reads) = (2 * ids.clone().count() + 1, Vec::with_capacity(records.len() / 3));
    let mut index = vec![0; bounds];
    for Read { header, record } in Read::read_all(records) {
        tally.add(header.len());
        index[header.place_in(ids) + 1] += 1;
        reads.push([header.place_in(ids) as u32 + 1, (records.len() - record.len()) as u32]);
    }
    index.iter_mut().fold(bounds as u32, |start, count| start + std::mem::replace(count, start));
    index.reserve_exact(reads.len());
    index.resize(bounds + reads.len(), 0);
    for [bound, start] in reads {
        let entry = index[bound as usize];
        (index[entry as usize], index[bound as usize]) = (start, entry + 1);
    }
    index
}

/// Some of the reads of one bucket, among which are all of an end's or none.
pub(super) struct ReadsByEnd<'a>(&'a [Word], &'a [u32]);

impl<'a> ReadsByEnd<'a> {
    /// Lists those of the end that has this place in the bucket.
    #[inline]
    pub fn list(&self, place: usize, reads: &mut Vec<Read<'a>>) {
        let Self(records, index) = *self;
        reads.clear();
        reads.extend((index[place] as usize..index[place + 1] as usize).map(|entry| {
            // Ends are mostly listed in order, and a record is read in blocks that span two cache lines.
            let later = records.as_ptr().wrapping_add(index.get(entry + READS_AHEAD).map_or(0, |&it| it as usize));
            [later, later.wrapping_byte_add(64)].into_iter().for_each(prefetch);
            Read::take(&mut &records[index[entry] as usize..])
        }));
    }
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
        let scan = placed.scan(team, batches);
        let send = |task: Task, streams: &mut Streams| {
            let (batch, placed) = ((batches.get)(task.number)?, placed.of_task(team, task)?);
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
                vec![(); scan.threads()],
                |(), streams| scan.work_off(|task| send(task, streams)),
                setting.graph.ids().local_buckets(),
                #[inline(always)]
                move |bits: &mut BitReader, buffer: &mut StagingBuffer| {
                    let (end, header) = Header::unpack(&own, bits);
                    Read::unpack(header, bits, ids.local_bucket_of(end.unitig()), buffer)
                },
            )?,
        })
    }

    /// Sorts a bucket by end, in as many parts as memory demands, and visits each part. Gives the tally of all its reads.
    pub(super) fn sort(
        &self,
        team: &Team,
        bucket: usize,
        ids: &Range<UnitigId>,
        mut visit: impl FnMut(ReadsByEnd),
    ) -> Result<Tally> {
        let (words, mut tally) = (self.buckets.words_in(bucket), Tally::default());
        let bytes = 3 * words * size_of::<Word>() / 2;
        let reservation = team.pool().try_reserve(bytes, Priority::Working);
        if reservation.is_none() && bytes > UNRESERVED_BYTES {
            let mut starts = vec![0; 2 * ids.clone().count()];
            self.for_each(bucket, |read| starts[read.header.place_in(ids)] += size_of_val(read.words()))?;
            for part in 0..=counts_to_starts(&mut starts) / (UNRESERVED_BYTES / 2) {
                let records =
                    self.select(bucket, |read| starts[read.place_in(ids)] / (UNRESERVED_BYTES / 2) == part)?;
                visit(ReadsByEnd(&records, &index_by_end(&records, ids, &mut tally)));
            }
            return Ok(tally);
        }
        let mut records = Vec::with_capacity(words);
        self.buckets.scan(bucket, |more| records.extend_from_slice(more))?;
        let index = index_by_end(&records, ids, &mut tally);
        visit(ReadsByEnd(&records, &index));
        if reservation.is_some() && !team.pool().is_short() {
            drop((self.buckets.take(bucket)?, reservation));
            let (records, index) = (RecordList::new(records, team.pool())?, SpillCell::new(index, team.pool())?);
            assert!(self.sorted[bucket].set(SortedReads { records, index }).is_ok(), "a bucket is sorted once");
        }
        Ok(tally)
    }

    /// Lends at least the reads of some `ends` of one bucket. Gives the tally of all reads of the bucket, unless it has been sorted.
    pub(super) fn with_those_of(
        &self,
        bucket: usize,
        ids: &Range<UnitigId>,
        ends: impl Iterator<Item = UnitigEnd>,
        visit: impl FnOnce(ReadsByEnd) -> Result<()>,
    ) -> Result<Tally> {
        let mut tally = Tally::default();
        if let Some(SortedReads { records, index }) = self.sorted[bucket].get() {
            return visit(ReadsByEnd(&records.read()?, &index.read()?)).map(|()| tally);
        }
        let mut are_wanted = vec![false; 2 * ids.clone().count()];
        ends.for_each(|end| are_wanted[end.place_from(ids.start)] = true);
        let records = self.select(bucket, |read| {
            tally.add(read.len());
            are_wanted[read.place_in(ids)]
        })?;
        visit(ReadsByEnd(&records, &index_by_end(&records, ids, &mut Tally::default()))).map(|()| tally)
    }

    /// Copies some of the reads of one bucket.
    fn select(&self, bucket: usize, mut is_wanted: impl FnMut(Header) -> bool) -> Result<Vec<Word>> {
        let mut records = Vec::new();
        self.for_each(bucket, |read| {
            if is_wanted(read.header) {
                read.write(&mut records)
            }
        })?;
        Ok(records)
    }

    /// Visits the reads of one bucket one by one.
    fn for_each(&self, bucket: usize, mut visit: impl FnMut(Read)) -> Result<()> {
        Ok(self.buckets.scan(bucket, |records| Read::read_all(records).for_each(&mut visit))?)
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
        let (Setting { graph, rules, inserts, .. }, mate, kmer) = (self.setting, mate % 2, kmer % 2);
        let sent_mate = if KIND == 2 { 1 - mate } else { mate };
        let (lens, signatures) = (&self.lens[mate], &self.signatures[sent_mate]);
        let pairs = PlacedBlock::pairs_where(
            #[inline(always)]
            |pair| {
                let (is_placed, placement) = block.distinct_placement(rules, mate, kmer, pair);
                let faces_mate = block.faces(1 - mate, pair, placement);
                let (is_sent, _) = placement.possible_recruits(inserts, lens[pair].into(), faces_mate)[KIND];
                is_placed & is_sent & signatures[pair].is_kept_by(&placement)
            },
        );
        for pair in pairs {
            let (_, placement) = block.placement(rules, mate, kmer, pair);
            let read = self.reads.span(2 * (block.pairs.start + pair) + sent_mate);
            let (_, recruit) = placement.possible_recruits(inserts, read.len(), false)[KIND];
            let (end, range, is_reversed, insert_start) = match recruit {
                Recruit::Ahead { end, bases } => (end, read.end - bases..read.end, false, None),
                Recruit::Behind { end, bases } => (end, read.start..read.start + bases, true, None),
                Recruit::Mate { end, insert_start } => (end, read, true, Some(insert_start)),
            };
            if let Some(end) = self.wanted.receiver(end) {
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
