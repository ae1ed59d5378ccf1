//! An all-to-all exchange of flat records, which groups them into *buckets* on the receiving nodes.
//!
//! A bucket is a share of one node's data that is small enough to be worked on in a thread's cache. A stage chooses a
//! [`BucketLayout`], sends records to buckets in [`all_to_all`], and then handles each [`Bucket`] of its [`Inbox`] on
//! its own. The records of a bucket come in no particular order, so a stage must sort them or combine them in a way
//! that does not depend on order.
//!
//! To send a record to the node and bucket that hold a unitig, use the layout and the bucket ids of the graph's
//! [`IdRanges`](crate::IdRanges). To bring equal keys together, send them by hash:
//!
//! ```
//! use thresh_dna::mix;
//! use thresh_exchange::Team;
//! use thresh_graph::shuffle::{BucketLayout, all_to_all};
//!
//! let sums = Team::run_in_memory(3, 2, |team| {
//!     let layout = BucketLayout::for_words(team, 3 * 100 * 2);
//!     let (_, inbox) = all_to_all(team, layout, vec![0..50, 50..100], |mut keys, outbox| {
//!         keys.try_for_each(|key: u64| outbox.send_by_hash(mix(key), &(key, 1_u64)))
//!     })?;
//!     inbox.map(team, |bucket| Ok(bucket.records::<(u64, u64)>().map(|(_, count)| count).sum::<u64>()))
//! });
//! assert_eq!(sums.into_iter().flat_map(Result::unwrap).sum::<u64>(), 300);
//! ```
//!
//! A bucket spills to disk if its node's pool of memory is full.
//!
//! Many shuffles move almost nothing. If the layout says so, they use the team's light exchange, which costs no more
//! than a reduction.

use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Post, Result, Shares, Sink, Team};

use crate::outbox::Sender;
pub use crate::outbox::{BucketId, Outbox, counts_to_starts};
pub use crate::record::{Compact, Record, Word};
pub use crate::staging::{Stage, Staging};
use crate::storage::Source;
pub use crate::storage::{Bucket, RecordBuckets, RecordList};

/// The size that a bucket should have. Together with its hash table and its output, it then fits in the L2 cache.
const BUCKET_WORDS: u64 = 24 << 10;

/// How many buckets there are, and which kind of exchange fills them. All nodes must use the same layout in a shuffle.
#[derive(Clone, Copy, Debug)]
pub struct BucketLayout {
    nodes: usize,
    /// The number of buckets on each node, which is at least one.
    pub buckets_per_node: usize,
    /// The number of *further* buckets that follow those on each node. They have no ids and take no hashes, so records of
    /// another kind can share the exchange.
    pub(crate) further_buckets: usize,
    /// Whether the records are so few that the light exchange can carry them. It passes them all through a few nodes.
    pub(crate) is_light: bool,
    /// Whether they are few enough to be worth a second hop, if that saves end marks.
    is_small: bool,
}

impl BucketLayout {
    /// Sends everything to a single bucket on the first node. It is only for small amounts of data.
    pub(crate) const ONE_BUCKET: Self =
        Self { nodes: 1, buckets_per_node: 1, further_buckets: 0, is_light: true, is_small: true };

    /// Chooses a layout for records that take about `words` words on all nodes together. See [`total`].
    pub fn for_words(team: &Team, words: u64) -> Self {
        Self::with_buckets(team, (words / BUCKET_WORDS) as usize / team.size()).with_volume(team, words)
    }

    /// A layout with so many buckets on each node, or with one if that is zero.
    pub fn with_buckets(team: &Team, buckets_per_node: usize) -> Self {
        Self {
            nodes: team.size(),
            buckets_per_node: buckets_per_node.max(1),
            further_buckets: 0,
            is_light: false,
            is_small: false,
        }
    }

    /// Keeps the buckets, and chooses the kind of exchange for about `words` words from all nodes together.
    pub fn with_volume(self, team: &Team, words: u64) -> Self {
        let bytes = words * size_of::<Word>() as u64;
        Self { is_light: team.is_light(bytes), is_small: team.is_small(bytes), ..self }
    }

    /// Like [`Self::with_volume`], for a number of words that may be far too low. A light exchange holds all of its
    /// records in memory, so it is not chosen on such a guess.
    pub(crate) fn with_guessed_volume(self, team: &Team, words: u64) -> Self {
        let guessed = self.with_volume(team, words);
        Self { is_light: self.is_light && guessed.is_light, ..guessed }
    }

    /// Chooses a layout for these records and those of the other nodes. This takes one reduction.
    #[track_caller]
    pub(crate) fn for_sources(team: &Team, sources: &[Source]) -> Result<Self> {
        Ok(Self::for_words(team, total(team, sources.iter().map(|source| source.words()).sum())?))
    }

    /// The id of one of the buckets of the node with this rank.
    #[inline]
    pub fn bucket_id(self, rank: usize, bucket: usize) -> BucketId {
        (rank * self.buckets_per_node + bucket) as BucketId
    }

    fn outbox<'a>(self, team: &Team, send: Sender<'a>) -> Outbox<'a> {
        let shares = if self.nodes == 1 { Arc::new(Shares::new(&[1])) } else { team.shares() };
        Outbox::new(self.nodes, self.buckets_per_node, self.further_buckets, shares, send)
    }
}

/// Adds up one number from each node, and returns the sum on all of them.
#[track_caller]
pub fn total(team: &Team, own: usize) -> Result<u64> {
    team.all_reduce(own as u64, |left, right| left + right)
}

/// The records that one node received in a shuffle.
pub struct Inbox {
    pub(crate) layout: BucketLayout,
    buckets: Arc<RecordBuckets>,
    /// The bytes that all nodes received.
    pub(crate) team_bytes: u64,
}

impl Inbox {
    fn new(team: &Team, layout: BucketLayout) -> Self {
        let buckets = RecordBuckets::new(layout.buckets_per_node + layout.further_buckets, team.pool());
        Self { layout, buckets: Arc::new(buckets), team_bytes: 0 }
    }

    /// Whether no record is left on this node.
    pub fn is_empty(&self) -> bool {
        self.words() == 0
    }

    /// The number of words that are left on this node.
    pub fn words(&self) -> usize {
        self.buckets.words()
    }

    /// About the number of words that all nodes received. It is zero only if they received none.
    pub fn team_words(&self) -> u64 {
        self.team_bytes.div_ceil(size_of::<Word>() as u64)
    }

    /// Handles each of this node's buckets on the node's threads, and returns the results in the order of the buckets.
    /// No other node is involved.
    pub fn map<T: Send>(self, team: &Team, handle: impl Fn(Bucket) -> Result<T> + Sync) -> Result<Vec<T>> {
        team.map(self.indices(), |index| handle(self.take(index)?))
    }

    /// Keeps the records of each bucket, so that they can be read more than once.
    pub fn into_lists(self, team: &Team) -> Result<Vec<RecordList>> {
        self.map(team, |bucket| {
            let mut records = Vec::new();
            bucket.copy_to(&mut records);
            Ok(RecordList::new(records, team.pool())?)
        })
    }

    /// The positions of all of this node's buckets. They can be the items of a further [`all_to_all`].
    pub fn indices(&self) -> Vec<usize> {
        (0..self.buckets.count()).collect()
    }

    /// The positions of the buckets that hold any records.
    pub fn non_empty(&self) -> Vec<usize> {
        self.buckets.non_empty()
    }

    /// Empties a bucket, and gives its records in memory. Call this in the task that works on the bucket.
    pub fn take(&self, index: usize) -> Result<Bucket> {
        Ok(self.buckets.take(index)?)
    }

    /// The buckets themselves, from which one that may be too large for memory can be read a part at a time.
    pub fn buckets(&self) -> &RecordBuckets {
        &self.buckets
    }
}

/// Runs a shuffle that involves only this node, and delivers all records to a single bucket.
pub(crate) fn within_node(team: &Team, produce: impl FnOnce(&mut Outbox) -> Result<()>) -> Result<Inbox> {
    let inbox = Inbox::new(team, BucketLayout::ONE_BUCKET);
    let staging = Staging::new(inbox.buckets.clone());
    let send = |_, message: &[u8]| Ok(staging.accept(team.rank(), 0, message)?);
    let mut outbox = BucketLayout::ONE_BUCKET.outbox(team, &send);
    produce(&mut outbox)?;
    outbox.flush()?;
    staging.finish()?;
    Ok(inbox)
}

/// Calls `produce` for every item on this node's threads, and delivers the records that it sends.
///
/// All nodes must call this together, and it is a barrier. It returns what `produce` returned, in the order of the
/// items, and the records that were sent to this node.
#[track_caller]
pub fn all_to_all<I: Send, T: Send>(
    team: &Team,
    layout: BucketLayout,
    items: Vec<I>,
    produce: impl Fn(I, &mut Outbox) -> Result<T> + Sync,
) -> Result<(Vec<T>, Inbox)> {
    let mut results = Vec::new();
    let fill = |send: Sender| {
        let idle = Mutex::new(Vec::new());
        results = team.map(items, |item| {
            let mut outbox = idle.lock().pop().unwrap_or_else(|| layout.outbox(team, send));
            let result = produce(item, &mut outbox);
            idle.lock().push(outbox);
            result
        })?;
        team.map(idle.into_inner(), |mut outbox| outbox.flush()).map(drop)
    };
    let inbox = Inbox::new(team, layout);
    let staging = Arc::new(Staging::new(inbox.buckets.clone()));
    let team_bytes = deliver(team, layout, staging.clone(), fill)?;
    staging.finish()?;
    Ok((results, Inbox { team_bytes, ..inbox }))
}

/// Gives the bytes that the whole team has sent.
#[track_caller]
fn deliver(
    team: &Team,
    layout: BucketLayout,
    sink: Arc<Staging>,
    fill: impl FnOnce(Sender) -> Result<()>,
) -> Result<u64> {
    if !layout.is_light {
        let produce = |post: &Post| fill(&|rank, bytes| post.send(rank, 0, bytes));
        return Ok(team.exchange_counted(layout.is_small, sink, produce)?.1);
    }
    let posted = Mutex::new(Vec::new());
    fill(&|rank, bytes| {
        posted.lock().push((rank, bytes.to_vec()));
        Ok(())
    })?;
    let (messages, bytes) = team.exchange_light(posted.into_inner())?;
    messages.iter().try_for_each(|message| sink.accept(message.from, message.tag, &message.bytes))?;
    Ok(bytes)
}
