//! The pieces of unitigs that result from compacting the partitions of one shard of the k-mer table.

use std::io;
use std::sync::Arc;

use thresh_exchange::{Later, Team};
use thresh_pool::{Pool, Priority};
use thresh_shuffle::{Record, RecordList, Source, Word};

/// The pieces that are being collected are handed to the pool once they take this many words.
const LIST_WORDS: usize = 16 << 10;

/// The pieces of unitigs from some partitions. A piece takes about 24 bytes at k = 31.
///
/// They are read once, and then kept only in case a fault makes the team build the graph again. So they are among the
/// first things that go to disk when memory is short.
pub struct Fragments {
    pool: Arc<Pool>,
    /// The pieces whose unitig continues in another partition.
    pub(crate) open: Pieces,
    /// The unitigs that lie wholly in one partition, in canonical form.
    pub(crate) whole: Pieces,
}

/// The records of pieces of one kind.
#[derive(Default)]
pub(crate) struct Pieces {
    stored: Vec<RecordList>,
    /// The latest records, which the pool does not count yet.
    pub recent: Vec<Word>,
}

impl Fragments {
    /// Makes an empty set of fragments.
    pub fn new(pool: &Arc<Pool>) -> Self {
        Self { pool: pool.clone(), open: Pieces::default(), whole: Pieces::default() }
    }

    /// Hands all pieces to the pool. This must be called after the last partition has been added.
    pub fn finish(mut self) -> io::Result<Self> {
        self.store(1)?;
        Ok(self)
    }

    /// The open and the whole pieces, in groups that each have all pieces of some partitions.
    pub(crate) fn groups(&self) -> impl Iterator<Item = [Source<'_>; 2]> {
        self.open.sources().zip(self.whole.sources()).map(<[_; 2]>::from)
    }

    /// The size of finished fragments.
    pub fn bytes(&self) -> usize {
        self.groups().flatten().map(|source| source.words() * size_of::<Word>()).sum()
    }

    /// The words that the open and the whole pieces take on all nodes. The whole team must call this.
    pub fn words<'a>(team: &Team, own: impl Iterator<Item = &'a Self>) -> Later<[u64; 2]> {
        let add = |a: [u64; 2], b: [u64; 2]| [a[0] + b[0], a[1] + b[1]];
        let groups = own.flat_map(Self::groups).map(|group| group.map(|source| source.words() as u64));
        team.reduce_later(groups.fold([0; 2], add), add)
    }

    /// The number of groups in which they are saved.
    pub fn group_count(&self) -> usize {
        self.open.stored.len()
    }

    /// Appends one of those as a record.
    pub fn write_group(&self, group: usize, out: &mut Vec<Word>) -> io::Result<()> {
        (&self.open.stored[group].read()?[..], &self.whole.stored[group].read()?[..]).write(out);
        Ok(())
    }

    /// Adds the group whose record is at the start of `words`, and advances `words` past it.
    pub fn take_group(&mut self, words: &mut &[Word]) -> io::Result<()> {
        let (open, whole): (&[Word], &[Word]) = Record::take(words);
        self.open.recent.extend_from_slice(open);
        self.whole.recent.extend_from_slice(whole);
        self.store(1)
    }

    /// Hands the latest pieces to the pool if they have grown large.
    pub(crate) fn store_if_large(&mut self) -> io::Result<()> {
        self.store(LIST_WORDS)
    }

    fn store(&mut self, least_words: usize) -> io::Result<()> {
        if self.open.recent.len() + self.whole.recent.len() < least_words {
            return Ok(());
        }
        for pieces in [&mut self.open, &mut self.whole] {
            let records = std::mem::take(&mut pieces.recent);
            pieces.stored.push(RecordList::with_priority(records, Priority::Low, &self.pool)?);
        }
        Ok(())
    }
}

impl Pieces {
    pub fn sources(&self) -> impl Iterator<Item = Source<'_>> {
        assert!(self.recent.is_empty(), "the fragments are finished");
        self.stored.iter().map(Source::List)
    }
}
