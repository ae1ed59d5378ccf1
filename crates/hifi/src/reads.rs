//! Cuts the reads into tokens and numbers them, and keeps them from one round to the next.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use thresh_dna::mix;
use thresh_exchange::{Result, Shares, Team};
use thresh_reads::{Batch, PackedRead};
use thresh_rules::hifi::{Bases, Cutter, FEWEST_TOKENS, Read, ReadId};
use thresh_shuffle::{BucketId, BucketLayout, Record, RecordList, Word, all_to_all, total};

use crate::Watcher;
use crate::lists::Lists;
use crate::records::{Stored, Tag, join};

/// A portion of a checkpoint has so many lists.
const LISTS_IN_PORTION: usize = 8;
/// The reads of one home take about so many words.
const HOME_WORDS: u64 = 64 << 10;
/// A node has at least so many homes, so that its threads can share a small job.
const FEWEST_HOMES: usize = 8;
/// A read that came more often is of an amplicon, and not of a file that was given again.
const FEW_COPIES: u32 = 3;

/// Packs a read as the rules want it. An unknown letter becomes A, and so is an error like any other.
pub fn bases_of<'a>(read: PackedRead, words: &'a mut Vec<Word>) -> Bases<'a> {
    Bases::pack(read.len(), |at| read.word(at), words)
}

/// Cuts the reads of the batches that one thread scans.
#[derive(Default)]
pub struct Collector {
    cutter: Cutter,
    words: Vec<Word>,
    /// Each read after its hash.
    lists: Lists,
}

impl Collector {
    /// Takes the batch with this number.
    pub fn add(&mut self, team: &Team, number: usize, batch: &Batch) -> Result<()> {
        for (index, read) in (0..).zip(batch.packed_reads()) {
            let bases = bases_of(read, &mut self.words);
            let read = Read { id: 0, weight: 1, skipped: 0, tokens: self.cutter.cut(bases).tokens };
            if read.tokens.len() >= FEWEST_TOKENS {
                self.lists.push(team, |out| {
                    bases.hash().write(out);
                    Stored::write_new(&read, Tag { source: join(number as u32, index), label: None }, &[], out);
                })?;
            }
        }
        Ok(())
    }
}

/// What all nodes know of the reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadsSummary {
    /// The ids that were given out.
    pub ids: u64,
    /// The reads that got them, with up to three equal ones for each.
    pub given: u64,
    /// The reads that are still in use.
    pub reads: u64,
    /// The words in their records.
    pub(crate) words: u64,
    checksum: u64,
}

/// The reads that one node has. Any node may have any read.
pub struct Reads {
    /// Each holds [`Stored`] reads.
    pub(crate) lists: Vec<RecordList>,
    /// Those of all nodes.
    pub summary: ReadsSummary,
}

impl Reads {
    /// Numbers the reads of all nodes' collectors. The caller must refuse more ids than the rules allow.
    pub fn number(team: &Team, collectors: Vec<Collector>, watcher: &dyn Watcher) -> Result<Self> {
        let lists = Lists::finish(team, collectors.into_iter().map(|it| it.lists))?;
        let layout = BucketLayout::for_words(team, total(team, lists.iter().map(RecordList::words).sum())?);
        let (sent, inbox) = all_to_all(team, layout, lists, |list, outbox| {
            <(u64, Stored)>::read_all(&list.read()?)
                .try_fold(0, |sent, it| outbox.send_by_hash(it.0, &it).map(|()| sent + 1))
        })?;
        let distinct = team.map(inbox.indices(), |bucket| {
            let mut reads = BTreeMap::new();
            inbox.buckets().drain(bucket, |records| {
                for (hash, read) in <(u64, Stored)>::read_all(records) {
                    reads.entry((hash, Vec::from_iter(read.tokens()))).or_insert((0_u32, read.tag())).0 += 1;
                }
                Ok(())
            })?;
            let copies = |most: u32| reads.values().map(|it| u64::from(it.0.min(most))).sum::<u64>();
            let (mut words, totals) = (Vec::new(), [1, u32::MAX, FEW_COPIES].map(copies));
            for ((_, tokens), (weight, tag)) in reads {
                Stored::write_new(&Read { id: 0, weight, skipped: 0, tokens }, tag, &[], &mut words);
            }
            Ok((RecordList::new(words, team.pool())?, totals))
        })?;
        let own = |at: usize| distinct.iter().map(|it| it.1[at]).sum::<u64>();
        let all = team.all_gather([own(0), own(1), sent.iter().sum(), own(2)])?;
        let sum = |at: usize, nodes: usize| all[..nodes].iter().map(|it| it[at]).sum::<u64>();
        watcher.verify("the copies of the distinct reads", sum(1, team.size()), sum(2, team.size()))?;
        let numbered =
            |next: &mut u64, (list, [reads, ..]): (_, [u64; 3])| Some((list, std::mem::replace(next, *next + reads)));
        let tasks = distinct.into_iter().scan(sum(0, team.rank()), numbered);
        let lists = team.map(tasks.collect(), |(list, first): (RecordList, u64)| {
            let mut words = Vec::with_capacity(list.words());
            for (id, stored) in (first..).zip(Stored::read_all(&list.read()?)) {
                Stored::write_new(&Read { id: id as ReadId, ..stored.read() }, stored.tag(), &[], &mut words);
            }
            Ok(RecordList::new(words, team.pool())?)
        })?;
        let (ids, given) = (sum(0, team.size()), sum(3, team.size()));
        Self::new(team, lists, ReadsSummary { ids, given, ..ReadsSummary::default() })
    }

    /// Takes what a round has made of the reads with an `earlier` summary.
    pub(crate) fn new(team: &Team, lists: Vec<RecordList>, earlier: ReadsSummary) -> Result<Self> {
        let add = |one: [u64; 3], other: [u64; 3]| [0, 1, 2].map(|at| one[at].wrapping_add(other[at]));
        let own = team.map(lists.iter().collect(), |list| {
            let words = list.read()?;
            let checksum = words.iter().fold(0_u64, |sum, &word| sum.wrapping_add(mix(u64::from_le_bytes(word))));
            Ok([Stored::read_all(&words).count() as u64, words.len() as u64, checksum])
        })?;
        let [reads, words, checksum] = team.all_reduce(own.into_iter().fold([0; 3], add), add)?;
        Ok(Self { lists, summary: ReadsSummary { reads, words, checksum, ..earlier } })
    }

    /// The number of the portions in which this node saves them.
    pub fn portions(&self) -> usize {
        self.lists.len().div_ceil(LISTS_IN_PORTION)
    }

    /// The bytes of one of those.
    pub fn portion(&self, number: usize) -> Result<Vec<u8>> {
        let mut words = Vec::new();
        for list in self.lists[number * LISTS_IN_PORTION..].iter().take(LISTS_IN_PORTION) {
            (&list.read()?[..]).write(&mut words);
        }
        Ok(words.into_flattened())
    }

    /// Reads back so many saved portions on this node. Gives `None` unless the team then has the reads of the `summary`.
    pub fn restore(
        team: &Team,
        summary: ReadsSummary,
        portions: usize,
        read: impl Fn(usize) -> io::Result<Vec<u8>> + Sync,
    ) -> Result<Option<Self>> {
        let lists = team.map((0..portions).collect(), |portion| {
            let list = |words: &[Word]| RecordList::new(words.to_vec(), team.pool());
            Ok(<&[Word]>::read_all(read(portion)?.as_chunks().0).map(list).collect::<io::Result<Vec<_>>>()?)
        })?;
        let reads = Self::new(team, lists.into_iter().flatten().collect(), summary)?;
        Ok((reads.summary == summary).then_some(reads))
    }
}

/// Deals consecutive numbers evenly among some buckets, by the shares that the nodes had when it was made.
#[derive(Clone)]
pub(crate) struct Dealer {
    layout: BucketLayout,
    shares: Arc<Shares>,
}

impl Dealer {
    pub fn new(team: &Team, buckets_per_node: usize) -> Self {
        Self { layout: BucketLayout::with_buckets(team, buckets_per_node), shares: team.shares() }
    }

    /// The homes of the reads. Consecutive ids have different ones, since the least are wanted most.
    pub fn of_homes(team: &Team, reads: ReadsSummary) -> Self {
        Self::new(team, ((reads.words / HOME_WORDS) as usize / team.size()).max(FEWEST_HOMES))
    }

    /// The layout for a shuffle of about so many words to the buckets.
    pub fn layout(&self, team: &Team, words: u64) -> BucketLayout {
        self.layout.with_volume(team, words)
    }

    #[inline]
    pub fn of(&self, number: u32) -> BucketId {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let hash = u64::from(number).wrapping_mul(GOLDEN_RATIO);
        let (rank, bucket) = self.shares.locate(hash, self.layout.buckets_per_node as u32);
        self.layout.bucket_id(rank, bucket as usize)
    }
}

/// Gives a function that finds a read among those of one home.
pub(crate) fn by_id<'a>(records: &'a [Word]) -> impl Fn(ReadId) -> Stored<'a> {
    let reads = HashMap::from_iter(Stored::read_all(records).map(|read| (read.id(), read)));
    move |id| reads[&id]
}
