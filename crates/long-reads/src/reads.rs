//! Keeps a node's long reads in its pool, in lists that are each one task, so that any node can address a read.

use thresh_exchange::{Result, Team};
use thresh_graph::SequenceBuf;
use thresh_pool::Priority;
use thresh_reads::PackedRead;
use thresh_rules::long_reads::placing::{LONGEST_READ, SHORTEST_READ};
use thresh_shuffle::{BucketId, BucketLayout, Record, RecordList, Word};

/// A list is complete once it has so many words.
const LIST_WORDS: usize = 16 << 10;
/// A thread's later lists are larger. Each has a bucket, and thousands of those would spill in pieces too many to keep track of.
const SMALL_LISTS: usize = 16;
const LATER_LIST_WORDS: usize = 4 * LIST_WORDS;
/// An address has the bucket id of a list, and then so many bits for the read's place in it.
const PLACE_BITS: u32 = 13;
const _: () = assert!(32 * LATER_LIST_WORDS / SHORTEST_READ < 1 << PLACE_BITS);

/// Takes the long reads that one thread comes across.
#[derive(Default)]
pub struct Collector {
    lists: Vec<RecordList>,
    records: Vec<Word>,
}

impl Collector {
    /// Adds a read. An unknown letter becomes A, and so is an error like any other.
    pub fn add(&mut self, team: &Team, read: PackedRead) -> Result<()> {
        let whole = match read.has_unknown() {
            true => read.letters().into_iter().map(|letter| thresh_dna::base_of(letter).unwrap_or(0)).collect(),
            false => SequenceBuf::from_windows(read.len(), |at| read.word(at)),
        };
        for start in (0..(read.len() + 1).saturating_sub(SHORTEST_READ)).step_by(LONGEST_READ) {
            whole.sequence().part(start..read.len().min(start + LONGEST_READ)).sequence().write(&mut self.records);
            if self.records.len() >= if self.lists.len() < SMALL_LISTS { LIST_WORDS } else { LATER_LIST_WORDS } {
                self.end_list(team)?;
            }
        }
        Ok(())
    }

    fn end_list(&mut self, team: &Team) -> Result<()> {
        if !self.records.is_empty() {
            self.lists.push(RecordList::with_priority(std::mem::take(&mut self.records), Priority::Low, team.pool())?);
        }
        Ok(())
    }
}

/// The reads of one node.
pub(crate) struct ReadLists {
    /// Each holds [`Sequence`](thresh_graph::Sequence)s.
    pub lists: Vec<RecordList>,
    /// The words in those of all nodes.
    pub team_words: u64,
    layout: BucketLayout,
}

impl ReadLists {
    pub fn new(team: &Team, collectors: Vec<Collector>) -> Result<Self> {
        let mut lists = Vec::new();
        for mut collector in collectors {
            collector.end_list(team)?;
            lists.extend(collector.lists);
        }
        let own = (lists.len(), lists.iter().map(|list| list.words() as u64).sum::<u64>());
        let (most_lists, team_words) = team.all_reduce(own, |a, b| (a.0.max(b.0), a.1 + b.1))?;
        Ok(Self { lists, team_words, layout: BucketLayout::with_buckets(team, most_lists) })
    }

    /// The numbers of the lists, as tasks.
    pub fn numbers(&self) -> Vec<usize> {
        (0..self.lists.len()).collect()
    }

    /// The layout for a shuffle of about so many words to the lists.
    pub fn layout(&self, team: &Team, words: u64) -> BucketLayout {
        self.layout.with_volume(team, words)
    }

    /// The address of the first read of one of this node's lists. The others follow.
    pub fn first_address(&self, team: &Team, list: usize) -> u64 {
        u64::from(self.layout.bucket_id(team.rank(), list)) << PLACE_BITS
    }
}

/// The bucket of the list that has a read.
pub(crate) fn list_of(address: u64) -> BucketId {
    (address >> PLACE_BITS) as BucketId
}

/// The place of the read in that list.
pub(crate) fn place_of(address: u64) -> usize {
    (address % (1 << PLACE_BITS)) as usize
}
