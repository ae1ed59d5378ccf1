//! Codes records that come in any order, as those of a bin do. It sorts them, and finds their models by the bases at their ends.

use std::ops::Range;

use thresh_dna::{Instructions, prefetch};

use super::{MOST_BYTES_OF_COPIES, MOST_CHANGES, MOST_COPY_BYTES, Match, begin_copies, end_copies};
use crate::record::{Entry, HEADER_BASES, Record, RecordSlice, SLACK, word_at};

/// A model is sought by so many bases at one end. No k is less.
const KEY_BASES: usize = 15;
/// The most models with those bases that a record is compared with. A repeat has many.
const CANDIDATES: usize = 4;
const NONE: u32 = u32::MAX;

/// The lists that one thread codes with.
#[derive(Default)]
pub(crate) struct Coder {
    /// The offsets of the records, the longest first.
    order: Vec<u32>,
    /// For each hash of some bases, the latest model that begins with them and the latest that ends with them.
    latest: Vec<[u32; 2]>,
    models: Vec<Model>,
    copies: Vec<CopyCode>,
}

struct Model {
    /// The offsets of its weight and of its header.
    offset: u32,
    start: u32,
    /// The model before it that has the same hash at either end.
    earlier: [u32; 2],
    last_copy: u32,
    /// The size of its copies.
    bytes: u8,
}

struct CopyCode {
    bytes: [u8; MOST_COPY_BYTES],
    len: u8,
    /// The one before it that has the same model.
    earlier: u32,
}

/// Records in the order of their partitions. They are in one block of memory, since many lists that grow and are freed would have the
/// allocator give pages back and fault them in again, for which the threads of a node wait in turn.
pub(crate) struct ByPartition {
    k: usize,
    /// The records of each partition are followed by [`SLACK`] bytes.
    bytes: Vec<u8>,
    partitions: [Range<usize>; 1 << u8::BITS],
}

impl ByPartition {
    /// Has room for the records of some slices, which must then all be [added](Self::add).
    pub fn with_room_for<'a>(slices: impl Iterator<Item = &'a [u8]>, k: usize) -> Self {
        let (mut sizes, mut start) = ([SLACK; _], 0);
        for padded in slices {
            RecordSlice { padded, k }
                .entries()
                .for_each(|(offset, it)| sizes[it.header.partition()] += it.end - offset);
        }
        let partitions = sizes.map(|size: usize| {
            start += size;
            start - size..start - size
        });
        Self { k, bytes: vec![0; start], partitions }
    }

    pub fn add<const W: usize>(&mut self, padded: &[u8]) {
        let Self { k, bytes, partitions } = self;
        // A copy of fixed size costs far less than one of the right size. It has room for a weight, and fits in the slack.
        let copied = size_of::<Record<W>>() + 16;
        Instructions::best().run(
            #[inline(always)]
            || {
                for (offset, entry) in (RecordSlice { padded, k: *k }).entries() {
                    let end = &mut partitions[entry.header.partition()].end;
                    bytes[*end..][..copied].copy_from_slice(&padded[offset..][..copied]);
                    *end += entry.end - offset;
                    prefetch(bytes.as_ptr().wrapping_add(*end + 128));
                }
            },
        );
    }

    pub fn partitions(&self) -> impl Iterator<Item = RecordSlice<'_>> {
        let filled = self.partitions.iter().filter(|range| !range.is_empty());
        filled.map(|range| RecordSlice { padded: &self.bytes[range.start..range.end + SLACK], k: self.k })
    }
}

impl Coder {
    /// Appends the code of some records, which must all be of one partition.
    pub fn encode<const W: usize>(&mut self, records: RecordSlice, out: &mut Vec<u8>) {
        Instructions::best().run(
            #[inline(always)]
            || {
                self.sort(records);
                self.latest.clear();
                self.latest.resize((2 * self.order.len()).next_power_of_two().max(2), [NONE; 2]);
                self.models.clear();
                self.copies.clear();
                for at in 0..self.order.len() {
                    self.add::<W>(records, self.order[at]);
                }
                self.write::<W>(records, out);
            },
        );
    }

    #[inline(always)]
    fn sort(&mut self, records: RecordSlice) {
        assert!(records.len() < NONE as usize, "what is coded at once takes far less than 4 GiB");
        let mut places = [0; 64];
        records.entries().for_each(|(_, entry)| places[entry.header.kmers()] += 1);
        let count = places.iter_mut().rfold(0, |start, count| start + std::mem::replace(count, start));
        self.order.resize(count, 0);
        for (offset, entry) in records.entries() {
            let place = &mut places[entry.header.kmers()];
            (self.order[*place], *place) = (offset as u32, *place + 1);
        }
    }

    /// Makes the record at an offset a copy if it can, and a model otherwise.
    #[inline(always)]
    fn add<const W: usize>(&mut self, records: RecordSlice, offset: u32) {
        let entry = records.entry(offset as usize);
        let (first, shift) = (4 * entry.start + HEADER_BASES, 64 - self.latest.len().ilog2());
        let slots = [first, first + records.k - 1 + entry.header.kmers() - KEY_BASES].map(|at| {
            let bases = word_at(records.padded, at / 4) >> (at % 4 * 2) << (64 - 2 * KEY_BASES);
            ((bases >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize
        });
        if entry.start == offset as usize
            && let Some((model, found)) = self.best_match::<W>(records, entry, slots)
        {
            let (model, mut bytes) = (&mut self.models[model as usize], [0; _]);
            let len = found.code(&mut bytes) as u8;
            let earlier = std::mem::replace(&mut model.last_copy, self.copies.len() as u32);
            model.bytes += len;
            return self.copies.push(CopyCode { bytes, len, earlier });
        }
        let mut earlier = [NONE; 2];
        for end in (0..2).filter(|&end| entry.header.foreign()[end]) {
            earlier[end] = std::mem::replace(&mut self.latest[slots[end]][end], self.models.len() as u32);
        }
        self.models.push(Model { offset, start: entry.start as u32, earlier, last_copy: NONE, bytes: 0 });
    }

    #[inline(always)]
    fn best_match<const W: usize>(
        &self,
        records: RecordSlice,
        entry: Entry,
        slots: [usize; 2],
    ) -> Option<(u32, Match<W>)> {
        let (own, mut best, mut fewest) = (&records.padded[entry.start..], None, MOST_CHANGES + 1);
        for end in (0..2).filter(|&end| entry.header.foreign()[end]) {
            let mut next = self.latest[slots[end]][end];
            for _ in 0..CANDIDATES {
                let Some(model) = self.models.get(next as usize) else { break };
                let found = Match::of(own, &records.padded[model.start as usize..], end, records.k);
                if found.changes() < fewest && usize::from(model.bytes) < MOST_BYTES_OF_COPIES {
                    (fewest, best) = (found.changes(), Some((next, found)));
                    if fewest == 0 {
                        return best;
                    }
                }
                next = model.earlier[end];
            }
        }
        best
    }

    #[inline(always)]
    fn write<const W: usize>(&self, records: RecordSlice, out: &mut Vec<u8>) {
        for &Model { offset, last_copy, .. } in &self.models {
            let entry = records.entry(offset as usize);
            let first = begin_copies(Record::<W>::load(&records.padded[entry.start..]), entry.weight, records.k, out);
            let mut next = last_copy;
            while let Some(copy) = self.copies.get(next as usize) {
                out.extend_from_slice(&copy.bytes);
                out.truncate(out.len() - MOST_COPY_BYTES + usize::from(copy.len));
                next = copy.earlier;
            }
            end_copies(first, entry, out);
        }
    }
}
