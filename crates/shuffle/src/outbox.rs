//! The sending end of a shuffle.
//!
//! Each thread fills one block with records for all destinations, sorts the block by bucket, and cuts it into [messages](crate::message).
//! In a large team a block has fewer records than there are buckets, so nothing here takes time or memory for each bucket of the team.

use std::sync::Arc;

use thresh_dna::prefetch;
use thresh_exchange::{Result, Shares};

use crate::message::Message;
use crate::record::{Record, Word};
use crate::sorting::counts_to_starts;
use crate::staging::SHORT_WORDS;

/// A thread sorts and sends its records when they fill this many words.
const BLOCK_WORDS: usize = 128 << 10;
/// A message is sent once it has this many bytes.
const MESSAGE_BYTES: usize = 192 << 10;
/// A block is larger than some processors' second-level cache, so a record is fetched this many records before it is copied.
const PREFETCHED_RECORDS: usize = 16;

/// The number of a bucket among the buckets of all nodes. Each node has a contiguous range of them.
pub type BucketId = u32;

/// A function that sends a message to the node with the given rank.
pub(crate) type Sender<'a> = &'a (dyn Fn(usize, &[u8]) -> Result<()> + Sync);

/// Where a record lies in its block, and where it goes.
#[derive(Clone, Copy, Default)]
struct Address {
    rank: u32,
    /// The position of the bucket among those of its node.
    bucket: u32,
    start: u32,
    end: u32,
}

/// Collects the records that one thread sends. All of them are delivered before the shuffle ends.
pub struct Outbox<'a> {
    nodes: usize,
    buckets_per_node: u32,
    shares: Arc<Shares>,
    send: Sender<'a>,
    words: Vec<Word>,
    addresses: Vec<Address>,
    half_sorted: Vec<Address>,
    message: Message,
}

impl<'a> Outbox<'a> {
    pub(crate) fn new(nodes: usize, buckets_per_node: usize, shares: Arc<Shares>, send: Sender<'a>) -> Self {
        let (words, addresses, half_sorted, message) = Default::default();
        Self { nodes, buckets_per_node: buckets_per_node as u32, shares, send, words, addresses, half_sorted, message }
    }

    /// Sends a record to a bucket.
    #[inline]
    pub fn send<'r>(&mut self, bucket_id: BucketId, record: &impl Record<'r>) -> Result<()> {
        self.send_written(bucket_id, |out| record.write(out))
    }

    /// Sends the words that `write` appends. This is for a record that cannot be read back without knowing more than it holds.
    #[inline(always)]
    pub fn send_written(&mut self, bucket_id: BucketId, write: impl FnOnce(&mut Vec<Word>)) -> Result<()> {
        self.send_to(bucket_id / self.buckets_per_node, bucket_id % self.buckets_per_node, write)
    }

    /// Sends a record to the bucket that the high bits of a uniformly distributed hash pick. The buckets of a slow node
    /// get fewer hashes. A greater hash never gets a lesser bucket.
    #[inline]
    pub fn send_by_hash<'r>(&mut self, hash: u64, record: &impl Record<'r>) -> Result<()> {
        let (rank, bucket) = self.shares.locate(hash, self.buckets_per_node);
        self.send_to(rank as u32, bucket, |out| record.write(out))
    }

    /// Sends a record to that one of a node's buckets which a hash picks.
    #[inline]
    pub fn send_to_node<'r>(&mut self, rank: usize, hash: u64, record: &impl Record<'r>) -> Result<()> {
        self.send_to(rank as u32, hash as u32 % self.buckets_per_node, |out| record.write(out))
    }

    /// The bucket to which [`Self::send_by_hash`] sends.
    #[inline]
    pub fn bucket_of(&self, hash: u64) -> BucketId {
        let (rank, bucket) = self.shares.locate(hash, self.buckets_per_node);
        rank as BucketId * self.buckets_per_node + bucket
    }

    #[inline]
    fn send_to(&mut self, rank: u32, bucket: u32, write: impl FnOnce(&mut Vec<Word>)) -> Result<()> {
        let start = self.words.len() as u32;
        write(&mut self.words);
        let end = u32::try_from(self.words.len()).expect("a record is far smaller than 32 GiB");
        self.addresses.push(Address { rank, bucket, start, end });
        if self.words.len() >= BLOCK_WORDS { self.flush_full() } else { Ok(()) }
    }

    /// If the last record is larger than a block, as a long contig is, it is sent from where it lies, and its memory is given back.
    #[inline(never)]
    fn flush_full(&mut self) -> Result<()> {
        if let Some(large) = self.addresses.pop_if(|it| (it.end - it.start) as usize > BLOCK_WORDS) {
            let earlier = self.words[..large.start as usize].to_vec();
            let mut message = std::mem::replace(&mut self.words, earlier).into_flattened();
            self.message.add_head(large.bucket, (large.end - large.start) as usize);
            message.splice(..large.start as usize * size_of::<Word>(), self.message.take().iter().copied());
            (self.send)(large.rank as usize, &message)?;
        }
        self.flush()
    }

    #[inline(never)]
    pub(crate) fn flush(&mut self) -> Result<()> {
        let Self { nodes, buckets_per_node, send, words, addresses, half_sorted, message, .. } = self;
        words.extend([Word::default(); SHORT_WORDS]);
        counting_sort(addresses, half_sorted, *buckets_per_node as usize, |address| address.bucket);
        counting_sort(half_sorted, addresses, *nodes, |address| address.rank);
        let mut ahead = addresses.iter().skip(PREFETCHED_RECORDS).map(|address| address.start as usize);
        for for_node in addresses.chunk_by(|a, b| a.rank == b.rank) {
            for (left, address) in (0..for_node.len()).rev().zip(for_node) {
                if let Some(start) = ahead.next() {
                    prefetch(&words[start]);
                    prefetch(&words[start + SHORT_WORDS - 1]);
                }
                message.add(address.bucket, &words[address.start as usize..], (address.end - address.start) as usize);
                if message.len() >= MESSAGE_BYTES || left == 0 {
                    send(address.rank as usize, message.take())?;
                }
            }
        }
        words.clear();
        addresses.clear();
        Ok(())
    }
}

/// Sorts addresses by a key that is less than `keys`. Those with equal keys keep their order.
fn counting_sort(unsorted: &[Address], sorted: &mut Vec<Address>, keys: usize, key: impl Fn(&Address) -> u32) {
    let mut places = vec![0; keys];
    unsorted.iter().for_each(|address| places[key(address) as usize] += 1);
    counts_to_starts(&mut places);
    sorted.resize(unsorted.len(), Address::default());
    for address in unsorted {
        let place = &mut places[key(address) as usize];
        sorted[*place] = *address;
        *place += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use thresh_dna::mix;
    use thresh_exchange::Sink;

    use super::*;
    use crate::staging::Staging;
    use crate::storage::RecordBuckets;

    /// The graph of a 16 Gb genome has some hundreds of thousands of buckets.
    #[test]
    fn a_million_buckets_cost_about_two_bytes_a_record_and_a_slow_node_gets_less() {
        const RECORDS: u64 = 200_000;
        let (shares, buckets_per_node) = (Arc::new(Shares::new(&[[2; 499].as_slice(), &[1]].concat())), 2000);
        let pool = thresh_pool::Pool::unlimited();
        let (slow, bytes) = (Arc::new(RecordBuckets::new(buckets_per_node, &pool)), AtomicUsize::new(0));
        let staging = Staging::new(slow.clone());
        let send = |rank, message: &[u8]| {
            bytes.fetch_add(message.len(), Relaxed);
            if rank == 499 { Ok(staging.accept(0, 0, message)?) } else { Ok(()) }
        };
        let mut outbox = Outbox::new(500, buckets_per_node, shares.clone(), &send);
        (0..RECORDS).for_each(|key| outbox.send_by_hash(mix(key), &[key; 4]).unwrap());
        outbox.flush().unwrap();
        staging.finish().unwrap();
        assert!(bytes.into_inner() < RECORDS as usize * 65 / 2 + 2 * RECORDS as usize);

        let mut arrived = 0;
        for bucket in slow.non_empty() {
            for [key, ..] in slow.take(bucket).unwrap().records::<[u64; 4]>() {
                assert_eq!(shares.locate(mix(key), buckets_per_node as u32), (499, bucket as u32));
                arrived += 1;
            }
        }
        assert_eq!(arrived, (0..RECORDS).filter(|&key| shares.rank_of(mix(key)) == 499).count());
        assert!((150..250).contains(&arrived), "{arrived} records, where other nodes get 400");
    }
}
