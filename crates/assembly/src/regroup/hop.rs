//! Sends each read to the bucket of its locus.
//!
//! A repeat would flood that bucket. So if a locus is frequent in a batch, its reads go by their flanks too. If even both together are
//! frequent, as in a satellite or an adapter, the digest of the batch is mixed in. The bucket of a read thus depends only on its batch.
//!
//! A message has reads of one batch that go the same [`Way`]. The receiver works out their buckets again.
//!
//! ```text
//! a read of the usual length   the place of its locus (one byte); its bases, four to a byte
//! any other                    OTHER_LENGTH; its length, in LEB128; then the same
//! ```

use std::io;
use std::ops::Range;
use std::sync::Arc;

use thresh_dna::{Instructions, Stretches, mix};
use thresh_exchange::{Post, Result, Sink, Team};
use thresh_reads::Batch;
use thresh_shuffle::{RecordBuckets, Staging, StagingBuffer, Word};

use super::bucket::Header;
use super::locus::{PLACES, Read};

/// A key is frequent if so many reads of a batch have it. Two mates and their duplicates seldom are as many.
const FREQUENT_READS: u8 = 4;
/// The keys of a batch are counted in at least so many slots for each read.
const SLOTS_PER_READ: usize = 4;
/// It stands in for a place.
const OTHER_LENGTH: u8 = PLACES as u8;
/// A read is copied in blocks of so many words, of which a usual one fills the first.
const BLOCK_WORDS: usize = 5;
/// The rank of a bucket that is not to be filled.
const NOBODY: u16 = u16::MAX;

/// One node's part in filling some buckets. It may take several steps, in which each batch must be sent exactly once.
pub(crate) struct Hop {
    /// For each bucket its rank, and its place among those of that rank.
    owners: Vec<u16>,
    places: Vec<u32>,
    buckets: Arc<RecordBuckets>,
    staging: Staging,
}

impl Hop {
    /// Deals out the `missing` ones among so many buckets, in proportion to the `shares` of the ranks.
    pub fn new(team: &Team, buckets: usize, missing: &[usize], shares: &[u64]) -> Self {
        let (mut owners, mut places, mut own) = (vec![NOBODY; buckets], vec![0; buckets], 0);
        let (all_shares, mut dealt_shares, mut dealt) = (shares.iter().sum::<u64>(), 0, 0);
        for (rank, share) in shares.iter().enumerate() {
            dealt_shares += share;
            let end = (missing.len() as u64 * dealt_shares).div_ceil(all_shares) as usize;
            let some = &missing[std::mem::replace(&mut dealt, end)..end];
            (0..).zip(some).for_each(|(place, &it)| (owners[it], places[it]) = (rank as u16, place));
            own += if rank == team.rank() { some.len() } else { 0 };
        }
        let buckets = Arc::new(RecordBuckets::new(own, team.pool()));
        Self { owners, places, staging: Staging::new(buckets.clone()), buckets }
    }

    /// The number of buckets in the whole team, missing or not.
    pub fn buckets(&self) -> usize {
        self.owners.len()
    }

    /// Once all reads have come, this gives the buckets of this node, which has some rank, and the number of each.
    pub(super) fn finish(&self, rank: usize) -> io::Result<(Arc<RecordBuckets>, impl Iterator<Item = usize>)> {
        self.staging.finish()?;
        Ok((self.buckets.clone(), (0..self.buckets()).filter(move |&it| usize::from(self.owners[it]) == rank)))
    }

    #[inline(always)]
    fn bucket_of(&self, key: u64) -> usize {
        (((key >> 32) * self.buckets() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn unpack(&self, mut padded: &[u8], tag: Tag, buffer: &mut StagingBuffer) -> io::Result<()> {
        while padded.len() > Stretches::PADDING {
            let mut len = tag.usual_len.into();
            if padded[0] == OTHER_LENGTH {
                (len, padded) = postcard::take_from_bytes(&padded[1..]).map_err(io::Error::other)?;
            }
            let (place, read) = (padded[0], Read { packed: &padded[1..], start: 0, len });
            padded = &padded[1 + len.div_ceil(4)..];
            let (locus, flank) = (read.locus(place), read.flank(place));
            let bucket = self.places[self.bucket_of(tag.key(locus, || flank))] as usize;
            let (header, words) = (Header::new(locus, flank, len).into(), 1 + len.div_ceil(32));
            let fill = |record: &mut [Word]| {
                let (first, bases) = record.split_first_mut().expect("it has a header");
                *first = header;
                bases.copy_from_slice(&read.packed.as_chunks().0[..bases.len()]);
                bases[words - 2] = (read.word(32 * (words - 2)) & u64::MAX >> (62 - (len - 1) % 32 * 2)).to_le_bytes();
            };
            if words <= 1 + BLOCK_WORDS {
                buffer.append_short::<{ 1 + BLOCK_WORDS }>(bucket, words, |record| fill(record))?;
            } else {
                let mut record = vec![Word::default(); words];
                fill(&mut record);
                buffer.append(bucket, &record)?;
            }
        }
        Ok(())
    }
}

impl Sink for Hop {
    fn accept(&self, _: usize, tag: u64, message: &[u8]) -> io::Result<()> {
        let padded = [message, &[0; Stretches::PADDING]].concat();
        self.staging.with_buffer(|buffer| {
            Instructions::best().run(
                #[inline(always)]
                || self.unpack(&padded, tag.into(), buffer),
            )
        })
    }
}

/// What the key of a read is made of, which decides its bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Locus,
    AndFlank,
    AndBatch,
}

const WAYS: [Way; 3] = [Way::Locus, Way::AndFlank, Way::AndBatch];

/// What the tag of a message says. Its highest byte is zero.
#[derive(Clone, Copy)]
struct Tag {
    /// Some bits of the batch's digest.
    salt: u32,
    way: Way,
    usual_len: u16,
}

impl Tag {
    #[inline(always)]
    fn key(self, locus: u64, flank: impl Fn() -> u64) -> u64 {
        match self.way {
            Way::Locus => locus,
            Way::AndFlank => locus ^ flank(),
            Way::AndBatch => mix((locus ^ flank()) >> 32 << 32 | u64::from(self.salt)),
        }
    }
}

impl From<Tag> for u64 {
    fn from(Tag { salt, way, usual_len }: Tag) -> Self {
        u64::from(salt) << 24 | (way as u64) << 16 | u64::from(usual_len)
    }
}

impl From<u64> for Tag {
    fn from(tag: u64) -> Self {
        Self { salt: (tag >> 24) as u32, way: WAYS[usize::from((tag >> 16) as u8)], usual_len: tag as u16 }
    }
}

/// A read of the present batch that has yet to be sent.
#[derive(Clone, Copy)]
struct Unsent {
    start: u32,
    len: u32,
    /// The high bits of its key for the present way, above the place of its locus.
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
pub(crate) struct Sender {
    spans: Vec<Range<u32>>,
    unsent: Vec<Unsent>,
    /// The number of those that have each key.
    counts: Vec<u8>,
    /// One for each rank.
    messages: Vec<Vec<u8>>,
}

impl Sender {
    /// Sends the reads of a batch, as far as their buckets are to be filled.
    pub fn send(&mut self, team: &Team, hop: &Hop, batch: &Batch, post: &Post) -> Result<()> {
        let (mut spans, instructions) = (std::mem::take(&mut self.spans), Instructions::best());
        let stretches = batch.stretches(&mut spans);
        let usual_len =
            stretches.spans.iter().take(32).filter_map(|span| span.len().try_into().ok()).max().unwrap_or(0);
        self.messages.resize(team.size(), Vec::new());
        for tag in WAYS.map(|way| Tag { salt: batch.digest() as u32, way, usual_len }) {
            instructions.run(
                #[inline(always)]
                || {
                    if tag.way == Way::Locus {
                        self.find_places(stretches, instructions);
                    }
                    self.count_keys(stretches.packed, tag);
                    self.pack(stretches.packed, tag, hop);
                },
            );
            for (rank, message) in self.messages.iter_mut().enumerate().filter(|it| !it.1.is_empty()) {
                post.send(rank, tag.into(), message)?;
                message.clear();
                // Any rank may in turn get most reads of a batch.
                message.shrink_to(4 * batch.bytes().len() / team.size());
            }
        }
        self.spans = spans;
        Ok(())
    }

    #[inline(always)]
    fn find_places(&mut self, Stretches { packed, spans }: Stretches, instructions: Instructions) {
        self.unsent.resize(spans.len(), Unsent { start: 0, len: 0, key: 0 });
        for (unsent, span) in self.unsent.iter_mut().zip(spans) {
            (unsent.start, unsent.len) = (span.start, span.end - span.start);
            unsent.key = unsent.read(packed).find_place(instructions).into();
        }
    }

    #[inline(always)]
    fn count_keys(&mut self, packed: &[u8], tag: Tag) {
        self.counts.clear();
        self.counts.resize((SLOTS_PER_READ * self.unsent.len()).next_power_of_two(), 0);
        for unsent in &mut self.unsent {
            let (read, place) = (unsent.read(packed), unsent.key as u8);
            unsent.key = tag.key(read.locus(place), || read.flank(place)) & !0xff | u64::from(place);
            let slot = unsent.slot(&self.counts);
            self.counts[slot] = self.counts[slot].saturating_add(1);
        }
    }

    /// Moves the reads that go this way to the messages.
    #[inline(always)]
    fn pack(&mut self, packed: &[u8], tag: Tag, hop: &Hop) {
        let (Self { unsent, counts, messages, .. }, mut left) = (self, 0);
        for at in 0..unsent.len() {
            let (key, read) = (unsent[at].key, unsent[at].read(packed));
            if tag.way != Way::AndBatch && counts[unsent[at].slot(counts)] >= FREQUENT_READS {
                (unsent[left], left) = (unsent[at], left + 1);
                continue;
            }
            let Some(message) = messages.get_mut(usize::from(hop.owners[hop.bucket_of(key)])) else { continue };
            if read.len != usize::from(tag.usual_len) {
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
