//! A shuffle whose records are packed bit by bit on the network. It carries the bulk of the pairs' bytes.
//!
//! The sender writes one stream of bits for each node, in which a record names no bucket and has no padding. The receiver
//! unpacks each message as it arrives, into whole words, and works out the bucket of each record itself.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_dna::Instructions;
use thresh_exchange::{Post, Result, Sink, Team};
use thresh_shuffle::{RecordBuckets, Staging, StagingBuffer};

use crate::bits::{BitReader, BitWriter, lowest};

/// The memory that the streams of one thread may fill together, unless the team is so large that each would be tiny.
const THREAD_BYTES: usize = 1 << 20;
/// The least and the greatest size at which a stream is sent.
const MESSAGE_BYTES: (usize, usize) = (1 << 10, 32 << 10);

/// What the tag of a message says.
#[derive(Clone, Copy)]
pub(crate) struct Tag {
    /// Which of the streams for its node it is part of.
    pub stream: usize,
    pub records: usize,
    pub bits: usize,
}

impl Tag {
    /// Those of its bits and of its records.
    const COUNT_BITS: u32 = 20;
}

impl From<Tag> for u64 {
    fn from(Tag { stream, records, bits }: Tag) -> Self {
        assert!((records | bits) >> Tag::COUNT_BITS == 0, "a message is sent long before that");
        ((stream as u64) << Tag::COUNT_BITS | records as u64) << Tag::COUNT_BITS | bits as u64
    }
}

impl From<u64> for Tag {
    fn from(tag: u64) -> Self {
        let [bits, records] = [tag, tag >> Self::COUNT_BITS].map(|it| lowest(it, Self::COUNT_BITS) as usize);
        Self { stream: (tag >> (2 * Self::COUNT_BITS)) as usize, records, bits }
    }
}

/// The records that one thread has not sent yet.
pub(crate) struct Streams<'a> {
    post: &'a Post<'a>,
    /// So many for each node, in the order of the ranks. Each has the number of its records.
    per_node: usize,
    streams: Vec<(BitWriter, usize)>,
    message_bits: usize,
}

impl<'a> Streams<'a> {
    fn new(post: &'a Post<'a>, nodes: usize, per_node: usize) -> Self {
        let message_bits = 8 * (THREAD_BYTES / 2 / nodes / per_node).clamp(MESSAGE_BYTES.0, MESSAGE_BYTES.1);
        Self { post, per_node, streams: vec![Default::default(); nodes * per_node], message_bits }
    }

    /// Sends the record that `pack` writes. With one stream for each node, the number of a stream is a rank.
    #[inline(always)]
    pub fn send(&mut self, stream: usize, pack: impl FnOnce(&mut BitWriter)) -> Result<()> {
        let (bits, records) = &mut self.streams[stream];
        pack(bits);
        *records += 1;
        if bits.len() >= self.message_bits { self.flush(stream) } else { Ok(()) }
    }

    #[inline(never)]
    fn flush(&mut self, stream: usize) -> Result<()> {
        let (bits, records) = &mut self.streams[stream];
        if *records > 0 {
            let tag = Tag { stream: stream % self.per_node, records: std::mem::take(records), bits: bits.len() };
            self.post.send(stream / self.per_node, tag.into(), bits.words().as_flattened())?;
            bits.clear();
        }
        Ok(())
    }
}

/// Calls `produce` for every item on this node's threads, with so many streams for each node. The `sink` gets the messages as
/// they are, each with its [`Tag`].
///
/// All nodes must call this together, and it is a barrier.
#[track_caller]
pub(crate) fn send_packed<I: Send>(
    team: &Team,
    items: Vec<I>,
    per_node: usize,
    produce: impl Fn(I, &mut Streams) -> Result<()> + Sync,
    sink: Arc<impl Sink + 'static>,
) -> Result<()> {
    team.exchange_into(sink, |post| {
        let idle = Mutex::new(Vec::new());
        team.map(items, |item| {
            let mut streams = idle.lock().pop().unwrap_or_else(|| Streams::new(post, team.size(), per_node));
            produce(item, &mut streams)?;
            idle.lock().push(streams);
            Ok(())
        })?;
        team.map(idle.into_inner(), |mut own| (0..own.streams.len()).try_for_each(|stream| own.flush(stream)))
    })?;
    Ok(())
}

/// Calls `produce` for every item on this node's threads, and gives the records that were sent to this node, in so many
/// buckets. `unpack` reads one record, and appends its words to the bucket that it belongs in. It is compiled for each
/// instruction set, as far as it is inlined.
///
/// All nodes must call this together, and it is a barrier.
#[track_caller]
pub(crate) fn all_to_all_packed<I: Send>(
    team: &Team,
    items: Vec<I>,
    produce: impl Fn(I, &mut Streams) -> Result<()> + Sync,
    buckets: usize,
    unpack: impl Fn(&mut BitReader, &mut StagingBuffer) -> io::Result<()> + Send + Sync + 'static,
) -> Result<Arc<RecordBuckets>> {
    let buckets = Arc::new(RecordBuckets::new(buckets, team.pool()));
    let unpacker = Arc::new(Unpacker { staging: Staging::new(buckets.clone()), unpack });
    send_packed(team, items, 1, produce, unpacker.clone())?;
    unpacker.staging.finish_on(team)?;
    Ok(buckets)
}

struct Unpacker<F> {
    staging: Staging,
    unpack: F,
}

impl<F: Fn(&mut BitReader, &mut StagingBuffer) -> io::Result<()> + Send + Sync> Sink for Unpacker<F> {
    fn accept(&self, _: usize, tag: u64, message: &[u8]) -> io::Result<()> {
        let Tag { records, bits, .. } = tag.into();
        self.staging.with_buffer(|buffer| {
            Instructions::best().run(
                #[inline(always)]
                || {
                    let mut reader = BitReader::new(message.as_chunks().0);
                    for _ in 0..records {
                        (self.unpack)(&mut reader, buffer)?;
                    }
                    assert_eq!(reader.position(), bits, "a message holds whole records");
                    Ok(())
                },
            )
        })
    }
}
