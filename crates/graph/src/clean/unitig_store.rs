//! Holds the unitigs of one bucket while a graph is cleaned, with what the junction tables last said about their ends.

use std::borrow::Cow;
use std::sync::Arc;

use thresh_exchange::Result;
use thresh_pool::{Loaded, Pool, Spill, SpillCell};
use thresh_rules::{EndKind, Rules};

use super::reply::{Reply, ReplyRecord};
use crate::checksum::KmerChecksum;
use crate::end_record::EndRecord;
use crate::piece::{self, Piece};
use crate::shuffle::{Bucket, BucketId, Outbox, Record, Word};

/// The records of the minor variants among some unitigs that have been removed, and the checksum of the others' k-mers.
pub(super) type Removed = (Vec<Word>, KmerChecksum);

/// A [`UnitigStore`] that is kept in the node's pool of memory.
pub(super) struct StoreCell {
    cell: SpillCell<UnitigStore>,
    /// The number of unitigs that have been added or removed since the last announcement. It is kept here so that
    /// asking for it never reads the disk.
    pub unannounced: usize,
}

impl StoreCell {
    pub fn new(mut store: UnitigStore, pool: &Arc<Pool>) -> Result<Self> {
        store.shrink_to_fit();
        Ok(Self { unannounced: store.unannounced(), cell: SpillCell::new(store, pool)? })
    }

    pub fn update<T>(&mut self, change: impl FnOnce(&mut UnitigStore) -> T) -> Result<T> {
        Ok(self.cell.update(|store| {
            let result = change(store);
            store.shrink_to_fit();
            self.unannounced = store.unannounced();
            result
        })?)
    }

    pub fn read(&self) -> Result<Loaded<'_, UnitigStore>> {
        Ok(self.cell.read()?)
    }

    pub fn into_inner(self) -> Result<UnitigStore> {
        Ok(self.cell.into_inner()?)
    }
}

/// The unitigs of one bucket. Junction tables refer to a unitig by its position here, so positions never change, and a
/// unitig that is removed is only marked as absent.
pub(super) struct UnitigStore {
    pub bucket_id: BucketId,
    records: Vec<Word>,
    entries: Vec<Entry>,
    /// The junction tables have been told about the unitigs before this position.
    announced: usize,
    /// The positions of the unitigs that have been removed since the last announcement.
    removed: Vec<usize>,
}

struct Entry {
    /// Where the unitig's record begins.
    offset: u32,
    /// The latest reply for each end. An end that has had no reply counts as supported.
    replies: [Reply; 2],
    is_present: bool,
}

impl UnitigStore {
    pub fn new(bucket_id: BucketId) -> Self {
        Self { bucket_id, records: Vec::new(), entries: Vec::new(), announced: 0, removed: Vec::new() }
    }

    /// Adds the records of whole unitigs.
    pub fn add(&mut self, records: &[Word]) {
        let start = self.records.len();
        self.records.extend_from_slice(records);
        self.add_entries_from(start);
    }

    /// The number of unitigs that have been added or removed since the last announcement.
    fn unannounced(&self) -> usize {
        self.removed.len() + self.entries.len() - self.announced
    }

    /// Tells the junction tables about the unitigs that have been added or removed since the last announcement.
    pub fn announce<const W: usize>(&mut self, k: usize, outbox: &mut Outbox) -> Result<()> {
        for index in std::mem::take(&mut self.removed).into_iter().chain(self.announced..self.entries.len()) {
            let is_removed = !self.entries[index].is_present;
            EndRecord::<W>::send_both(&self.piece(index), k, self.bucket_id, index, is_removed, outbox)?;
        }
        self.announced = self.entries.len();
        Ok(())
    }

    /// Notes the replies of the junction tables. The unitigs that are to be glued are taken out of the store, and
    /// returned as pieces that are open at the ends to be glued.
    pub fn receive_replies(&mut self, bucket: &Bucket) -> Vec<Word> {
        let mut to_glue = Vec::new();
        bucket.records().for_each(|ReplyRecord { end, reply }| {
            let entry = &mut self.entries[end as usize / 2];
            entry.replies[end as usize % 2] = reply;
            if reply == Reply::Glue && std::mem::take(&mut entry.is_present) {
                to_glue.push(end as usize / 2);
            }
        });
        let mut records = Vec::new();
        for index in to_glue {
            let Piece { sequence, total_count, .. } = self.piece(index);
            let open = self.entries[index].replies.map(|reply| reply == Reply::Glue);
            piece::write(&mut records, open, total_count, sequence.len(), sequence.words());
        }
        records
    }

    /// Removes the tips, bubbles, erroneous connections and islands. None is a minor variant unless it `keeps_variants`.
    pub fn remove_artifacts<const W: usize>(&mut self, rules: &Rules, pass: usize, keeps_variants: bool) -> Removed {
        assert!(self.removed.is_empty(), "earlier removals have been announced");
        let artifacts = self.positions().filter_map(|index| {
            let [Reply::Kind(first), Reply::Kind(last)] = self.entries[index].replies else {
                unreachable!("a unitig that is to be glued has left the store")
            };
            let (coverage, ends) = (self.piece(index).coverage(rules.k), [first, last]);
            rules.artifact(coverage, ends, pass)?;
            Some((index, keeps_variants && rules.is_minor_variant(coverage, ends)))
        });
        self.remove::<W>(artifacts.collect(), rules.k)
    }

    /// Removes unitigs, each of which is given by its position and by whether it is a minor variant.
    pub fn remove<const W: usize>(&mut self, unitigs: Vec<(usize, bool)>, k: usize) -> Removed {
        let (mut variants, mut dropped) = (Vec::new(), Vec::new());
        for (index, is_variant) in unitigs {
            self.entries[index].is_present = false;
            self.removed.push(index);
            match is_variant {
                true => self.piece(index).write(&mut variants),
                false => dropped.push(index),
            }
        }
        (variants, KmerChecksum::of::<W>(dropped.into_iter().map(|index| self.piece(index)), k))
    }

    /// Removes the unitigs that are too short, and those that have been called likely errors. The pieces of a deep molecule are
    /// kept like minor variants.
    pub fn leave_out<const W: usize>(&mut self, rules: &Rules) -> Removed {
        let unfit = self.positions().filter_map(|index| {
            let is_error = self.entries[index].replies.contains(&Reply::LikelyError);
            let coverage = self.piece(index).coverage(rules.k);
            (is_error || !rules.is_long_enough(coverage))
                .then(|| (index, !is_error && rules.is_piece_of_molecule(coverage)))
        });
        self.remove::<W>(unfit.collect(), rules.k)
    }

    /// Removes a unitig, and never tells the junction tables of this.
    pub fn take_out(&mut self, index: usize) {
        self.entries[index].is_present = false;
    }

    /// The positions of the unitigs that are still present.
    pub fn positions(&self) -> impl Iterator<Item = usize> {
        (0..self.entries.len()).filter(|&index| self.entries[index].is_present)
    }

    /// Those unitigs.
    pub fn pieces(&self) -> impl Iterator<Item = Piece<'_>> {
        self.positions().map(|index| self.piece(index))
    }

    /// Returns their records.
    pub fn into_records(self) -> Vec<Word> {
        let mut records = Vec::with_capacity(self.records.len());
        self.pieces().for_each(|piece| piece.write(&mut records));
        records
    }

    /// The pool would count unused capacity, which can be as large as the records.
    fn shrink_to_fit(&mut self) {
        self.records.shrink_to_fit();
        self.entries.shrink_to_fit();
    }

    pub fn piece(&self, index: usize) -> Piece<'_> {
        Piece::read(&self.records[self.entries[index].offset as usize..])
    }

    fn add_entries_from(&mut self, mut offset: usize) {
        for piece in Piece::read_all(&self.records[offset..]) {
            let start = u32::try_from(offset).expect("a bucket is far smaller than 32 GiB");
            self.entries.push(Entry { offset: start, replies: [Reply::Kind(EndKind::Supported); 2], is_present: true });
            offset += piece.record.len();
        }
    }
}

/// On disk, an entry takes one word: its offset, and then nine bits for its presence and its two replies.
impl Spill for UnitigStore {
    fn heap_bytes(&self) -> usize {
        self.records.heap_bytes() + self.removed.heap_bytes() + self.entries.capacity() * size_of::<Entry>()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        let pack = |&Entry { offset, replies, is_present }: &Entry| {
            u64::from(offset) << 9 | u64::from(is_present) << 8 | replies[1].code() << 4 | replies[0].code()
        };
        let entries: Vec<Word> = self.entries.iter().map(|entry| pack(entry).to_le_bytes()).collect();
        let removed: Vec<Word> = self.removed.iter().map(|&index| (index as u64).to_le_bytes()).collect();
        let mut words = Vec::with_capacity(5 + entries.len() + removed.len() + self.records.len());
        ([self.bucket_id.into(), self.announced as u64], &entries[..], &removed[..], &self.records[..])
            .write(&mut words);
        words.into_flattened().into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let ([bucket_id, announced], entries, removed, records): ([u64; 2], &[Word], &[Word], &[Word]) =
            Record::take(&mut bytes.as_chunks().0);
        let unpack = |word: u64| Entry {
            offset: (word >> 9) as u32,
            replies: [word, word >> 4].map(Reply::from_code),
            is_present: word & 256 != 0,
        };
        Self {
            bucket_id: bucket_id as BucketId,
            records: records.to_vec(),
            entries: u64::read_all(entries).map(unpack).collect(),
            announced: announced as usize,
            removed: u64::read_all(removed).map(|index| index as usize).collect(),
        }
    }
}
