//! A shuffle whose records are packed bit by bit on the network. It carries the bulk of the pairs' bytes.
//!
//! The sender writes one stream of bits for each node, in which a record names no bucket and has no padding. The receiver
//! unpacks each message as it arrives, into whole words, and works out the bucket of each record itself.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_dna::Instructions;
use thresh_exchange::{Post, Result, Sink, Team};
use thresh_shuffle::{RecordBuckets, Stage, Staging};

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
    unpack: impl Fn(&mut BitReader, &mut Stage) -> io::Result<()> + Send + Sync + 'static,
) -> Result<Arc<RecordBuckets>> {
    let buckets = Arc::new(RecordBuckets::new(buckets, team.pool()));
    let message_bits = 8 * (THREAD_BYTES / 2 / team.size()).clamp(MESSAGE_BYTES.0, MESSAGE_BYTES.1);
    let unpacker = Arc::new(Unpacker { staging: Staging::new(buckets.clone()), unpack });
    team.exchange_into(unpacker.clone(), |post| {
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
    unpacker.staging.finish()?;
    Ok(buckets)
}

struct Unpacker<F> {
    staging: Staging,
    unpack: F,
}

/// The tag of a message is the number of its bits.
impl<F: Fn(&mut BitReader, &mut Stage) -> io::Result<()> + Send + Sync> Sink for Unpacker<F> {
    fn accept(&self, _: usize, bits: u64, message: &[u8]) -> io::Result<()> {
        self.staging.with_stage(|stage| {
            Instructions::best().run(
                #[inline(always)]
                || {
                    let mut reader = BitReader::new(message.as_chunks().0);
                    while reader.position() < bits as usize {
                        (self.unpack)(&mut reader, stage)?;
                    }
                    assert_eq!(reader.position(), bits as usize, "a message holds whole records");
                    Ok(())
                },
            )
        })
    }
}
