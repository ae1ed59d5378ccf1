//! An all-to-all exchange of flat records, which groups them into *buckets* on the receiving nodes.
//!
//! A bucket is a share of one node's data that is small enough to be worked on in a thread's cache. A stage chooses a
//! [`BucketLayout`], sends records to buckets in [`all_to_all`], and then handles each [`Bucket`] of its [`Inbox`] on
//! its own. The records of a bucket come in no particular order, so a stage must sort them or combine them in a way
//! that does not depend on order.
//!
//! To send a record to the node and bucket that hold a unitig, use the layout and the bucket ids of the graph's
//! `IdRanges`. To bring equal keys together, send them by hash:
//!
//! ```
//! use thresh_dna::mix;
//! use thresh_exchange::Team;
//! use thresh_shuffle::{BucketLayout, all_to_all};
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
//! than a reduction. Shuffles that do not depend on each other can take one step [`together`], which also adds up numbers.
//! Work of many rounds is finished [by a few nodes](through_crew) in one step, once little of it is left.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod mail;
mod message;
mod outbox;
mod record;
mod remainder;
mod rows;
mod sorting;
mod staging;
mod storage;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use thresh_exchange::{Result, Shares, Sink, Sums, Team, Volume};

pub use crate::mail::Mail;
use crate::outbox::Sender;
pub use crate::outbox::{BucketId, Outbox};
pub use crate::record::{Compact, Record, Word, take_words};
pub use crate::remainder::{Workplace, through_crew, until_quiet};
pub use crate::rows::{Segment, hand_over, join_rows};
pub use crate::sorting::{counts_to_starts, sorted_by_hash};
pub use crate::staging::{Staging, StagingBuffer};
pub use crate::storage::{Bucket, RecordBuckets, RecordList, Source};

/// The size that a bucket should have. Together with its hash table and its output, it then fits in the L2 cache.
const BUCKET_WORDS: u64 = 24 << 10;

/// How many buckets there are, and which kind of exchange fills them. All nodes must use the same layout in a shuffle.
#[derive(Clone, Copy, Debug)]
pub struct BucketLayout {
    nodes: usize,
    /// The number of buckets on each node, which is at least one.
    pub buckets_per_node: usize,
    volume: Volume,
}

impl BucketLayout {
    /// Sends everything to a single bucket on the first node. It is only for what is [light for one](Team::is_light_for_one).
    pub const ONE_BUCKET: Self = Self { nodes: 1, buckets_per_node: 1, volume: Volume::Light };

    /// Chooses a layout for records that take about `words` words on all nodes together. See [`total`].
    pub fn for_words(team: &Team, words: u64) -> Self {
        Self::with_buckets(team, (words / BUCKET_WORDS) as usize / team.size()).with_volume(team, words)
    }

    /// A layout with so many buckets on each node, or with one if that is zero.
    pub fn with_buckets(team: &Team, buckets_per_node: usize) -> Self {
        Self { nodes: team.size(), buckets_per_node: buckets_per_node.max(1), volume: Volume::Full }
    }

    /// Keeps the buckets, and chooses the kind of exchange for about `words` words from all nodes together.
    pub fn with_volume(self, team: &Team, words: u64) -> Self {
        Self { volume: team.volume(words * size_of::<Word>() as u64), ..self }
    }

    /// Like [`Self::with_volume`], for a number of words that may be far too low. A light exchange holds all of its
    /// records in memory, so it is not chosen on such a guess.
    pub fn with_guessed_volume(self, team: &Team, words: u64) -> Self {
        Self { volume: self.with_volume(team, words).volume.max(self.volume), ..self }
    }

    /// The id of one of the buckets of the node with this rank.
    #[inline]
    pub fn bucket_id(self, rank: usize, bucket: usize) -> BucketId {
        (rank * self.buckets_per_node + bucket) as BucketId
    }
}

/// Adds up one number from each node, and returns the sum on all of them.
#[track_caller]
pub fn total(team: &Team, own: usize) -> Result<u64> {
    team.all_reduce(own as u64, |left, right| left + right)
}

/// The records that one node received in a shuffle.
pub struct Inbox {
    layout: BucketLayout,
    buckets: Arc<RecordBuckets>,
    /// The words that all nodes received.
    team_words: u64,
}

impl Inbox {
    #[track_caller]
    fn new(team: &Team, layout: BucketLayout) -> Self {
        let buckets = RecordBuckets::new(layout.buckets_per_node, team.pool());
        Self { layout, buckets: Arc::new(buckets), team_words: 0 }
    }

    /// The layout of the shuffle that filled this.
    pub fn layout(&self) -> BucketLayout {
        self.layout
    }

    #[track_caller]
    fn of_each<const N: usize>(team: &Team, layouts: [BucketLayout; N]) -> [Self; N] {
        // A closure would hide the caller from the pool's ledger.
        let mut inboxes = Vec::new();
        for layout in layouts {
            inboxes.push(Self::new(team, layout));
        }
        inboxes.try_into().ok().expect("there is one for each layout")
    }

    /// Whether no record is left on this node.
    pub fn is_empty(&self) -> bool {
        self.words() == 0
    }

    /// The number of words that are left on this node.
    pub fn words(&self) -> usize {
        self.buckets.words()
    }

    /// The number of words that all nodes received.
    pub fn team_words(&self) -> u64 {
        self.team_words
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
pub fn within_node(team: &Team, produce: impl FnOnce(&mut Outbox) -> Result<()>) -> Result<Inbox> {
    let inbox = Inbox::new(team, BucketLayout::ONE_BUCKET);
    let staging = Staging::new(inbox.buckets.clone());
    let send = |_, message: &[u8]| Ok(staging.accept(team.rank(), 0, message)?);
    let channel = Channel::new(team, BucketLayout::ONE_BUCKET, &send);
    channel.with_outbox(produce).and_then(|()| channel.flush())?;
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
    let ([inbox], []) = together(team, [layout], |[channel]| {
        results = channel.map(items, produce)?;
        Ok([])
    })?;
    Ok((results, inbox))
}

/// Takes the records of one of the shuffles that share a step.
pub struct Channel<'a> {
    team: &'a Team,
    layout: BucketLayout,
    shares: Arc<Shares>,
    send: Sender<'a>,
    idle: Mutex<Vec<Outbox<'a>>>,
}

impl<'a> Channel<'a> {
    fn new(team: &'a Team, layout: BucketLayout, send: Sender<'a>) -> Self {
        let shares = if layout.nodes == 1 { Arc::new(Shares::new(&[1])) } else { team.shares() };
        Self { team, layout, shares, send, idle: Mutex::default() }
    }

    /// Lends an outbox that no other thread is using. A task may hold one of each channel.
    pub fn with_outbox<T>(&self, produce: impl FnOnce(&mut Outbox) -> T) -> T {
        let idle = self.idle.lock().pop();
        let mut outbox = idle.unwrap_or_else(|| {
            Outbox::new(self.layout.nodes, self.layout.buckets_per_node, self.shares.clone(), self.send)
        });
        let result = produce(&mut outbox);
        self.idle.lock().push(outbox);
        result
    }

    /// Calls `produce` for every item on this node's threads. Returns what it returned, in the order of the items.
    pub fn map<I: Send, T: Send>(
        &self,
        items: Vec<I>,
        produce: impl Fn(I, &mut Outbox) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let results = self.team.map(items, |item| self.with_outbox(|outbox| produce(item, outbox)))?;
        self.flush().map(|()| results)
    }

    /// Sends what the idle outboxes hold, and frees them.
    fn flush(&self) -> Result<()> {
        let idle = std::mem::take(&mut *self.idle.lock());
        self.team.map(idle, |mut outbox| outbox.flush()).map(drop)
    }
}

/// Runs several shuffles in one step, each with its own layout and inbox. `produce` sends their records, and gives some
/// numbers, whose wrapping sums over all nodes are returned. There may be eight shuffles and numbers in all.
///
/// All nodes must call this together, and it is a barrier.
#[track_caller]
pub fn together<const SHUFFLES: usize, const NUMBERS: usize>(
    team: &Team,
    layouts: [BucketLayout; SHUFFLES],
    produce: impl FnOnce(&[Channel; SHUFFLES]) -> Result<[u64; NUMBERS]>,
) -> Result<([Inbox; SHUFFLES], [u64; NUMBERS])> {
    let inboxes = Inbox::of_each(team, layouts);
    let stagings = Arc::new(Stagings::of(&inboxes));
    let volume = layouts.iter().map(|layout| layout.volume).fold(Volume::Light, Volume::max);
    let ((), sums) = team.exchange_summing(volume, stagings.clone(), |post| {
        fill(team, layouts, &|rank, tag, message| post.send(rank, tag, message), produce).map(|sums| post.add(sums))
    })?;
    stagings.finish(team, inboxes, sums)
}

/// Lends `produce` a channel for each layout, whose position is the tag of its messages. Gives the words that each has sent, and
/// then the numbers.
fn fill<const SHUFFLES: usize, const NUMBERS: usize>(
    team: &Team,
    layouts: [BucketLayout; SHUFFLES],
    send: &(impl Fn(usize, u64, &[u8]) -> Result<()> + Sync),
    produce: impl FnOnce(&[Channel; SHUFFLES]) -> Result<[u64; NUMBERS]>,
) -> Result<Sums> {
    const { assert!(SHUFFLES + NUMBERS <= Sums::COUNT) };
    let words = &[(); SHUFFLES].map(|()| AtomicU64::new(0));
    let senders: [_; SHUFFLES] = std::array::from_fn(|at| {
        move |rank, message: &[u8]| {
            words[at].fetch_add(message::words_in(message), Relaxed);
            send(rank, at as u64, message)
        }
    });
    let channels = std::array::from_fn(|at| Channel::new(team, layouts[at], &senders[at]));
    let numbers = produce(&channels)?;
    channels.iter().try_for_each(Channel::flush)?;
    Ok(Sums::of(words.iter().map(|words| words.load(Relaxed)).chain(numbers)))
}

/// Hands each message to the shuffle that its tag names.
struct Stagings(Vec<Staging>);

impl Stagings {
    fn of(inboxes: &[Inbox]) -> Self {
        Self(inboxes.iter().map(|inbox| Staging::new(inbox.buckets.clone())).collect())
    }

    /// Completes the inboxes, and takes the team's sums of what [`fill`] has given apart.
    fn finish<const SHUFFLES: usize, const NUMBERS: usize>(
        &self,
        team: &Team,
        mut inboxes: [Inbox; SHUFFLES],
        Sums(sums): Sums,
    ) -> Result<([Inbox; SHUFFLES], [u64; NUMBERS])> {
        self.0.iter().try_for_each(|staging| staging.finish_on(team))?;
        inboxes.iter_mut().zip(sums).for_each(|(inbox, words)| inbox.team_words = words);
        Ok((inboxes, std::array::from_fn(|at| sums[SHUFFLES + at])))
    }
}

impl Sink for Stagings {
    fn accept(&self, from: usize, tag: u64, message: &[u8]) -> io::Result<()> {
        self.0[tag as usize].accept(from, tag, message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shuffles_that_share_a_step_keep_their_records_apart_and_add_up_numbers() {
        for words in [1, 1 << 20] {
            Team::run_in_memory(3, 2, |team| {
                let (rank, spread) = (team.rank() as u64, BucketLayout::with_buckets(team, 1).with_volume(team, words));
                let (inboxes, sums) = together(team, [spread, BucketLayout::ONE_BUCKET, spread], |[all, first, _]| {
                    all.map(vec![0, 1, 2], |to, outbox| {
                        first.with_outbox(|other| other.send(0, &(10 + rank)))?;
                        outbox.send(to, &rank)
                    })?;
                    Ok([rank, u64::MAX])
                })
                .unwrap();
                assert_eq!(
                    (sums, inboxes.each_ref().map(|it| it.team_words() > 0)),
                    ([3, u64::MAX - 2], [true, true, false])
                );
                let received = inboxes.map(|inbox| inbox.take(0).unwrap().records::<u64>().sum::<u64>());
                assert_eq!(received, [3, if rank == 0 { 99 } else { 0 }, 0]);
            });
        }
    }
}
