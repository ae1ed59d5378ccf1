//! Sends each read to the bucket of its locus, in one step.
//!
//! A message has reads of one batch, and its tag says how long most of them are. The receiver works out their buckets again.
//!
//! ```text
//! a read of that length   the place of its locus (one byte); its bases, four to a byte
//! any other               OTHER_LENGTH; its length, in LEB128; then the same
//! ```
//!
//! A repeat would flood the bucket of its locus. So if a locus is frequent in a batch, its reads go by their flanks too. If even both
//! together are frequent, as in a satellite or an adapter, they go to the bucket with the number of that batch. So do reads without a locus.
//! Each of these [ways](Way) has messages of its own.

use std::io;
use std::sync::Arc;

use thresh_dna::{Instructions, Stretches};
use thresh_exchange::{Post, Result, Sink};
use thresh_shuffle::{RecordBuckets, Stage, Staging, Word};

use super::bucket::Header;
use super::locus::{PLACES, Read, WORD};
use crate::context::Context;

/// A locus is frequent if so many reads of a batch have it. Two mates and their duplicates seldom are as many.
const FREQUENT_READS: u8 = 4;
/// The loci of a batch are counted in at least so many slots for each read.
const SLOTS_PER_READ: usize = 4;
/// A longer read has little in common with the others of its locus.
const MOST_BASES: usize = 1000;
/// These stand in for a place.
const NO_LOCUS: u8 = PLACES as u8;
const OTHER_LENGTH: u8 = NO_LOCUS + 1;
/// A read is copied in blocks of so many words, of which a usual one fills the first.
const BLOCK_WORDS: usize = 5;
/// The rank of a bucket that is not to be filled.
pub(super) const NOBODY: u16 = u16::MAX;

/// Fills the buckets for which `owners` names a rank, from all reads. Gives this node's, in the order of their numbers. The whole team
/// must call this.
pub(super) fn fill(context: &Context, owners: &[u16]) -> Result<Arc<RecordBuckets>> {
    let (team, mut own) = (context.team, 0);
    let place = |&owner: &u16| {
        let place = own;
        own += u32::from(usize::from(owner) == team.rank());
        place
    };
    let places = owners.iter().map(place).collect();
    let buckets = Arc::new(RecordBuckets::new(own as usize, team.pool()));
    let receiver = Arc::new(Receiver { places, staging: Staging::new(buckets.clone()) });
    team.exchange_into(receiver.clone(), |post| {
        let tools = || (Sender { messages: vec![Vec::new(); team.size()], ..Sender::default() }, Vec::new());
        context.scan_reads(
            |_| true,
            tools,
            |(sender, spans), number, batch| sender.send(batch.stretches(spans), number, owners, post),
        )
    })?;
    receiver.staging.finish()?;
    Ok(buckets)
}

/// The bucket of a key, among so many.
#[inline(always)]
fn bucket_of(key: u64, buckets: usize) -> usize {
    (((key >> 32) * buckets as u64) >> 32) as usize
}

/// What decides the bucket of a read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Locus,
    LocusAndFlank,
    Batch,
}

const WAYS: [Way; 3] = [Way::Locus, Way::LocusAndFlank, Way::Batch];

/// What the tag of a message says.
struct Tag {
    batch: usize,
    way: Way,
    usual_len: usize,
}

impl From<Tag> for u64 {
    fn from(Tag { batch, way, usual_len }: Tag) -> Self {
        (batch << 24 | (way as usize) << 16 | usual_len) as u64
    }
}

impl From<u64> for Tag {
    fn from(tag: u64) -> Self {
        Self {
            batch: tag as usize >> 24,
            way: WAYS[usize::from((tag >> 16) as u8)],
            usual_len: usize::from(tag as u16),
        }
    }
}

/// A read of the present batch that has yet to be sent.
#[derive(Clone, Copy)]
struct Unsent {
    start: u32,
    len: u32,
    /// Its key for the present way, with the place of its locus in the lowest byte.
    key: u64,
}

impl Unsent {
    #[inline(always)]
    fn read(self, packed: &[u8]) -> Read<'_> {
        Read { packed, start: self.start as usize, len: self.len as usize }
    }

    #[inline(always)]
    fn slot(self, counts: &[u8]) -> usize {
        (self.key >> u8::BITS) as usize & (counts.len() - 1)
    }
}

/// One thread's buffers.
#[derive(Default)]
struct Sender {
    unsent: Vec<Unsent>,
    /// The number of those that have each key.
    counts: Vec<u8>,
    /// One for each rank.
    messages: Vec<Vec<u8>>,
}

impl Sender {
    fn send(&mut self, stretches: Stretches, batch: usize, owners: &[u16], post: &Post) -> Result<()> {
        let lengths = stretches.spans.iter().take(32).map(|span| span.len());
        let (usual_len, instructions) =
            (lengths.filter(|&len| len <= MOST_BASES).max().unwrap_or(0), Instructions::best());
        for way in WAYS {
            instructions.run(
                #[inline(always)]
                || {
                    match way {
                        Way::Locus => self.find_loci(stretches, instructions),
                        Way::LocusAndFlank => self.add_flanks(stretches.packed),
                        Way::Batch => (),
                    }
                    self.pack(stretches.packed, Tag { batch, way, usual_len }, owners);
                },
            );
            for (rank, message) in self.messages.iter_mut().enumerate().filter(|it| !it.1.is_empty()) {
                post.send(rank, Tag { batch, way, usual_len }.into(), message)?;
                // Any rank may in turn get all reads of a batch.
                if way == Way::Batch {
                    *message = Vec::new();
                }
                message.clear();
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn find_loci(&mut self, Stretches { packed, spans }: Stretches, instructions: Instructions) {
        self.unsent.resize(spans.len(), Unsent { start: 0, len: 0, key: 0 });
        for (unsent, span) in self.unsent.iter_mut().zip(spans) {
            *unsent = Unsent { start: span.start, len: span.end - span.start, key: NO_LOCUS.into() };
            if (WORD..=MOST_BASES).contains(&span.len()) {
                unsent.key = unsent.read(packed).find_place(instructions).into();
            }
        }
        for unsent in self.unsent.iter_mut().filter(|it| it.key as u8 != NO_LOCUS) {
            unsent.key |= unsent.read(packed).locus(unsent.key as u8) & !0xff;
        }
    }

    #[inline(always)]
    fn add_flanks(&mut self, packed: &[u8]) {
        for unsent in self.unsent.iter_mut().filter(|it| it.key as u8 != NO_LOCUS) {
            unsent.key ^= unsent.read(packed).flank(unsent.key as u8) & !0xff;
        }
    }

    /// Moves the reads that go this way to the messages.
    #[inline(always)]
    fn pack(&mut self, packed: &[u8], Tag { batch, way, usual_len }: Tag, owners: &[u16]) {
        let Self { unsent, counts, messages } = self;
        counts.clear();
        counts.resize((SLOTS_PER_READ * unsent.len()).next_power_of_two(), 0);
        for read in &*unsent {
            let slot = read.slot(counts);
            counts[slot] = counts[slot].saturating_add(1);
        }
        let mut left = 0;
        for at in 0..unsent.len() {
            let (key, read) = (unsent[at].key, unsent[at].read(packed));
            if way != Way::Batch && (key as u8 == NO_LOCUS || counts[unsent[at].slot(counts)] >= FREQUENT_READS) {
                (unsent[left], left) = (unsent[at], left + 1);
                continue;
            }
            let bucket = if way == Way::Batch { batch } else { bucket_of(key, owners.len()) };
            let Some(message) = messages.get_mut(usize::from(owners[bucket])) else { continue };
            if read.len != usual_len {
                postcard::to_io(&(OTHER_LENGTH, read.len), &mut *message).expect("a list can grow");
            }
            message.push(key as u8);
            let end = message.len() + read.len.div_ceil(4);
            for at in (0..read.len).step_by(32 * BLOCK_WORDS) {
                message.extend_from_slice(read.block::<BLOCK_WORDS>(at).as_flattened());
            }
            message.truncate(end);
        }
        unsent.truncate(left);
    }
}

struct Receiver {
    /// For each of this node's buckets, by its number, its place among those.
    places: Vec<u32>,
    staging: Staging,
}

impl Sink for Receiver {
    fn accept(&self, _: usize, tag: u64, message: &[u8]) -> io::Result<()> {
        let padded = [message, &[0; Stretches::PADDING]].concat();
        self.staging.with_stage(|stage| {
            Instructions::best().run(
                #[inline(always)]
                || self.unpack(&padded, tag.into(), stage),
            )
        })
    }
}

impl Receiver {
    #[inline(always)]
    fn unpack(&self, mut padded: &[u8], Tag { batch, way, usual_len }: Tag, stage: &mut Stage) -> io::Result<()> {
        while padded.len() > Stretches::PADDING {
            let mut len = usual_len;
            if padded[0] == OTHER_LENGTH {
                (len, padded) = postcard::take_from_bytes(&padded[1..]).map_err(io::Error::other)?;
            }
            let (place, read) = (padded[0], Read { packed: &padded[1..], start: 0, len });
            padded = &padded[1 + len.div_ceil(4)..];
            let (locus, flank) = if place == NO_LOCUS { (0, 0) } else { (read.locus(place), read.flank(place)) };
            let key = if way == Way::Locus { locus } else { locus ^ flank };
            let bucket =
                self.places[if way == Way::Batch { batch } else { bucket_of(key, self.places.len()) }] as usize;
            let (header, words) = (Header::new(locus, flank, len).into(), 1 + len.div_ceil(32));
            let fill = |record: &mut [Word]| {
                let (first, bases) = record.split_first_mut().expect("it has a header");
                *first = header;
                bases.copy_from_slice(&read.packed.as_chunks().0[..bases.len()]);
                bases[words - 2] = (read.word(32 * (words - 2)) & u64::MAX >> (62 - (len - 1) % 32 * 2)).to_le_bytes();
            };
            if words <= 1 + BLOCK_WORDS {
                stage.append_short::<{ 1 + BLOCK_WORDS }>(bucket, words, |record| fill(record))?;
            } else {
                let mut record = vec![Word::default(); words];
                fill(&mut record);
                stage.append(bucket, &record)?;
            }
        }
        Ok(())
    }
}
