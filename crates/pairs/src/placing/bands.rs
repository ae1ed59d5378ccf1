//! The entries that a node owns in a [packed index](super::packed_index).
//!
//! Its keys are divided into a few *bands*, and the entries of each stay in the messages that they came in. Those take 7 or 8
//! bytes for an entry, where a table takes 19.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use thresh_dna::Instructions;
use thresh_exchange::{Result, Sink, Team};
use thresh_pool::{Pool, Priority, Reservation, SpillCell};
use thresh_shuffle::{Record, Staging, Word};

use super::entries::{EntryFormat, PackedEntry};
use super::filter::{KEYS_AT_ONCE, KeyFilter};
use super::table::Entry;
use crate::bits::BitReader;
use crate::packed::Tag;

/// The least and the greatest size of a block of messages, which goes to disk and comes back as a whole.
const BLOCK_BYTES: (u64, u64) = (4 << 10, 512 << 10);

/// Messages, each as its [`Tag`] and its words.
type Block = SpillCell<Vec<Word>>;

/// The entries that one node owns.
pub(super) struct Bands {
    format: EntryFormat,
    /// For each band, its least key and its blocks.
    bands: Vec<(u64, Vec<Block>)>,
}

/// Takes the messages of entries as they arrive.
pub(super) struct Collector {
    pool: Arc<Pool>,
    block_words: usize,
    /// For each band, the block that is being filled and those that are full.
    bands: Vec<Mutex<(Vec<Word>, Vec<Block>)>>,
    entries: AtomicU64,
    _filling: Reservation,
}

impl Collector {
    pub fn new(bands: usize, pool: &Arc<Pool>) -> io::Result<Self> {
        let block_bytes = (pool.limit() / 16 / bands as u64).clamp(BLOCK_BYTES.0, BLOCK_BYTES.1) as usize;
        Ok(Self {
            pool: pool.clone(),
            block_words: block_bytes / size_of::<Word>(),
            bands: (0..bands).map(|_| Mutex::default()).collect(),
            entries: 0.into(),
            _filling: pool.reserve(bands * block_bytes)?,
        })
    }

    /// Gives the bands, which begin at these keys, and the number of their entries. All messages must have come.
    pub fn finish(&self, format: EntryFormat, least_keys: &[u64]) -> io::Result<(Bands, usize)> {
        let bands = self.bands.iter().zip(least_keys).map(|(band, &least_key)| {
            let (last, mut blocks) = std::mem::take(&mut *band.lock());
            blocks.push(self.keep(last)?);
            Ok((least_key, blocks))
        });
        Ok((Bands { format, bands: bands.collect::<io::Result<_>>()? }, self.entries.load(Relaxed) as usize))
    }

    fn keep(&self, mut words: Vec<Word>) -> io::Result<Block> {
        words.shrink_to_fit();
        SpillCell::with_priority(words, Priority::Low, &self.pool)
    }
}

impl Sink for Collector {
    fn accept(&self, _: usize, tag: u64, message: &[u8]) -> io::Result<()> {
        let (Tag { stream, records, .. }, words) = (Tag::from(tag), message.as_chunks().0);
        self.entries.fetch_add(records as u64, Relaxed);
        let (band, mut full) = (&self.bands[stream], Vec::new());
        {
            let filling = &mut band.lock().0;
            if filling.len() + 1 + words.len() > filling.capacity() {
                full = std::mem::replace(filling, Vec::with_capacity(self.block_words.max(1 + words.len())));
            }
            tag.write(filling);
            filling.extend_from_slice(words);
        }
        if !full.is_empty() {
            let block = self.keep(full)?;
            band.lock().1.push(block);
        }
        Ok(())
    }
}

impl Bands {
    /// Stages the entries of some bands that pass the filter if there is one, each for the bucket that `bucket_of` gives for its key.
    pub fn select(
        &self,
        team: &Team,
        bands: Range<usize>,
        filter: Option<&KeyFilter>,
        staging: &Staging,
        bucket_of: impl Fn(u64) -> usize + Sync,
    ) -> Result<()> {
        let blocks = self.bands[bands].iter().flat_map(|(key, blocks)| blocks.iter().map(|block| (*key, block)));
        let blocks = Vec::from_iter(blocks);
        team.map((0..blocks.len()).collect(), |at| {
            blocks.get(at + 2 * team.threads()).inspect(|(_, later)| later.prefetch());
            let (least_key, block) = (blocks[at].0, blocks[at].1.read()?);
            Ok(staging.with_buffer(|buffer| {
                Instructions::best().run(
                    #[inline(always)]
                    || {
                        self.for_each_passing(&block, least_key, filter, |entry| {
                            buffer.append_short(bucket_of(entry.key), 2, |room| *room = entry.words())
                        })
                    },
                )
            })?)
        })?;
        staging.finish_on(team)
    }

    #[inline(always)]
    fn for_each_passing(
        &self,
        mut block: &[Word],
        least_key: u64,
        filter: Option<&KeyFilter>,
        mut visit: impl FnMut(Entry) -> io::Result<()>,
    ) -> io::Result<()> {
        let (format, mut group) = (self.format, [PackedEntry::default(); KEYS_AT_ONCE]);
        while !block.is_empty() {
            let Tag { bits, records, .. } = u64::take(&mut block).into();
            let mut reader = BitReader::new(block);
            for first in (0..records).step_by(KEYS_AT_ONCE) {
                let group = &mut group[..KEYS_AT_ONCE.min(records - first)];
                for entry in &mut *group {
                    *entry = format.take(&mut reader, least_key);
                }
                let Some(filter) = filter else {
                    for entry in group {
                        visit(entry.unpack())?;
                    }
                    continue;
                };
                for at in filter.passing(group.iter().map(|entry| entry.key)) {
                    visit(group[at].unpack())?;
                }
            }
            assert_eq!(reader.position(), bits, "a message holds whole entries");
            block = &block[bits.div_ceil(64)..];
        }
        Ok(())
    }
}
