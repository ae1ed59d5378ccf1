//! A shuffle whose records are packed bit by bit on the network. It carries the bulk of the pairs' bytes.
//!
//! The sender writes one stream of bits for each node, in which a record names no bucket and has no padding. The receiver
//! unpacks each message as it arrives, into whole words, and works out the bucket of each record itself.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Post, Result, Sink, Team};
use thresh_graph::shuffle::{RecordBuckets, Word, counts_to_starts};

use crate::bits::{BitReader, BitWriter};

/// The memory that the streams of one thread may fill together, unless the team is so large that each would be tiny.
const THREAD_BYTES: usize = 1 << 20;
/// The least and the greatest size at which a stream is sent.
const MESSAGE_BYTES: (usize, usize) = (1 << 10, 32 << 10);

/// The records that one thread has not sent yet.
pub(crate) struct Streams<'a> {
    post: &'a Post<'a>,
    /// One for each node.
    streams: Vec<BitWriter>,
    message_bits: usize,
}

impl Streams<'_> {
    /// Sends the record that `pack` writes to the node with this rank.
    #[inline(always)]
    pub fn send(&mut self, rank: usize, pack: impl FnOnce(&mut BitWriter)) -> Result<()> {
        pack(&mut self.streams[rank]);
        if self.streams[rank].len() >= self.message_bits { self.flush(rank) } else { Ok(()) }
    }

    #[inline(never)]
    fn flush(&mut self, rank: usize) -> Result<()> {
        let stream = &mut self.streams[rank];
        if stream.len() > 0 {
            self.post.send(rank, stream.len() as u64, stream.words().as_flattened())?;
            stream.clear();
        }
        Ok(())
    }
}

/// Calls `produce` for every item on this node's threads, and gives the records that were sent to this node, in so many
/// buckets. `unpack` reads one record, appends its words to a list, and says which bucket it belongs in.
///
/// All nodes must call this together, and it is a barrier.
pub(crate) fn all_to_all_packed<I: Send>(
    team: &Team,
    items: Vec<I>,
    produce: impl Fn(I, &mut Streams) -> Result<()> + Sync,
    buckets: usize,
    unpack: impl Fn(&mut BitReader, &mut Vec<Word>) -> usize + Send + Sync + 'static,
) -> Result<Arc<RecordBuckets>> {
    let buckets = Arc::new(RecordBuckets::new(buckets, team.pool()));
    let message_bits = 8 * (THREAD_BYTES / 2 / team.size()).clamp(MESSAGE_BYTES.0, MESSAGE_BYTES.1);
    team.exchange_into(Arc::new(Unpacker { buckets: buckets.clone(), unpack }), |post| {
        let idle = Mutex::new(Vec::new());
        team.map(items, |item| {
            let new = || Streams { post, streams: vec![BitWriter::default(); team.size()], message_bits };
            let mut streams = idle.lock().pop().unwrap_or_else(new);
            produce(item, &mut streams)?;
            idle.lock().push(streams);
            Ok(())
        })?;
        team.map(idle.into_inner(), |mut streams| (0..team.size()).try_for_each(|rank| streams.flush(rank)))
    })?;
    buckets.seal();
    Ok(buckets)
}

struct Unpacker<F> {
    buckets: Arc<RecordBuckets>,
    unpack: F,
}

/// The tag of a message is the number of its bits.
impl<F: Fn(&mut BitReader, &mut Vec<Word>) -> usize + Send + Sync> Sink for Unpacker<F> {
    fn accept(&self, _: usize, bits: u64, message: &[u8]) -> io::Result<()> {
        let (mut reader, mut words) = (BitReader::new(message.as_chunks().0), Vec::with_capacity(message.len() / 4));
        let mut records: Vec<(usize, Range<usize>)> = Vec::with_capacity(message.len() / 8);
        while reader.position() < bits as usize {
            let start = words.len();
            records.push(((self.unpack)(&mut reader, &mut words), start..words.len()));
        }
        assert_eq!(reader.position(), bits as usize, "a message holds whole records");

        // In a large team, a message has fewer records than there are buckets.
        if records.len() < 2 * self.buckets.count() {
            return records.into_iter().try_for_each(|(bucket, record)| self.buckets.append(bucket, &words[record]));
        }
        // A counting sort lets each bucket be locked once. Each place first counts words, and then says where the next go.
        let mut places = vec![0; self.buckets.count()];
        records.iter().for_each(|(bucket, record)| places[*bucket] += record.len());
        counts_to_starts(&mut places);
        let mut sorted = vec![Word::default(); words.len()];
        for (bucket, record) in records {
            sorted[places[bucket]..][..record.len()].copy_from_slice(&words[record.clone()]);
            places[bucket] += record.len();
        }
        let mut start = 0;
        for (bucket, end) in places.into_iter().enumerate() {
            self.buckets.append(bucket, &sorted[std::mem::replace(&mut start, end)..end])?;
        }
        Ok(())
    }
}
