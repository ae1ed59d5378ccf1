//! Codes the super-k-mers of each partition as differences from each other, so that fewer bytes go to disk.
//!
//! Reads of one place give records that begin or end at the same foreign junction, and that differ only in their errors and in where
//! a read stops. The longest of them is written as it is, and is the *model* of the others, its *copies*.
//!
//! ```text
//! a model   its record, with HAS_COPIES set if a byte with their number and then the copies follow
//! a copy    two bytes for each change: no k-mers below the changed bits of a base, and the place of that base
//!           one byte: its k-mers (six bits, never 0); the end that it shares with the model; its strand
//! ```
//!
//! A copy's other end is taken to be foreign only if that is the model's end too, and is foreign there. A change of no bits says
//! that this is wrong. A record with a weight can be a model, but not a copy.

use std::ops::Range;

use thresh_dna::{Instructions, prefetch};

use crate::record::{Entry, HEADER_BASES, Header, Record, RecordSlice, SLACK, load_bases, word_at};
use crate::weight::Weight;

/// A bit beside the strand, in the third byte of a record.
const HAS_COPIES: u8 = 2;
/// A model is sought by so many bases at one end. No k is less.
const KEY_BASES: usize = 15;
/// The most models with those bases that a record is compared with. A repeat has many.
const CANDIDATES: usize = 4;
/// With its last byte, so many fit in a word.
const MOST_CHANGES: u32 = 3;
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
    copies: u8,
}

struct CopyCode {
    bytes: u64,
    len: u8,
    /// The one before it that has the same model.
    earlier: u32,
}

/// How a record compares with a model, with which it shares one `end`.
struct Match<const W: usize> {
    model: u32,
    end: usize,
    changed_bits: [[u64; W]; 2],
    is_other_end_unusual: bool,
    changes: u32,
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
            && let Some(found) = self.best_match::<W>(records, entry, slots)
        {
            let (model, (bytes, len)) = (&mut self.models[found.model as usize], found.code(entry));
            let earlier = std::mem::replace(&mut model.last_copy, self.copies.len() as u32);
            model.copies += 1;
            return self.copies.push(CopyCode { bytes, len, earlier });
        }
        let mut earlier = [NONE; 2];
        for end in (0..2).filter(|&end| entry.header.foreign()[end]) {
            earlier[end] = std::mem::replace(&mut self.latest[slots[end]][end], self.models.len() as u32);
        }
        self.models.push(Model { offset, start: entry.start as u32, earlier, last_copy: NONE, copies: 0 });
    }

    #[inline(always)]
    fn best_match<const W: usize>(&self, records: RecordSlice, entry: Entry, slots: [usize; 2]) -> Option<Match<W>> {
        let (own, kmers, mut best) = (Record::<W>::load(&records.padded[entry.start..]), entry.header.kmers(), None);
        let (mask, mut fewest) = (Record::<W>::mask_of_bases(kmers, records.k), MOST_CHANGES + 1);
        for end in (0..2).filter(|&end| entry.header.foreign()[end]) {
            let mut next = self.latest[slots[end]][end];
            for _ in 0..CANDIDATES {
                let Some(model) = self.models.get(next as usize) else { break };
                let (mut changed_bits, usual) = expected::<W>(&records.padded[model.start as usize..], kmers, end);
                let is_other_end_unusual = usual.0 != entry.header.0;
                let mut changes = u32::from(is_other_end_unusual);
                for (at, bits) in changed_bits.as_flattened_mut().iter_mut().enumerate() {
                    *bits = (*bits ^ own.words()[at]) & mask.words()[at];
                    changes += ((*bits | *bits >> 1) & (u64::MAX / 3)).count_ones();
                }
                if changes < fewest && model.copies < u8::MAX {
                    (fewest, best) =
                        (changes, Some(Match { model: next, end, changed_bits, is_other_end_unusual, changes }));
                    if changes == 0 {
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
        for &Model { offset, last_copy, copies, .. } in &self.models {
            let entry = records.entry(offset as usize);
            Record::<W>::load(&records.padded[entry.start..]).encode(entry.weight, records.k, out);
            if copies > 0 {
                let third_byte = out.len() - (entry.end - entry.start) + 2;
                out[third_byte] |= HAS_COPIES;
                out.push(copies);
            }
            let mut next = last_copy;
            while let Some(copy) = self.copies.get(next as usize) {
                out.extend_from_slice(&copy.bytes.to_le_bytes());
                out.truncate(out.len() - size_of::<u64>() + usize::from(copy.len));
                next = copy.earlier;
            }
        }
    }
}

impl<const W: usize> Match<W> {
    /// The bytes of the copy, and their number.
    #[inline(always)]
    fn code(&self, entry: Entry) -> (u64, u8) {
        let (mut bytes, mut len) = (0, 2 * u8::from(self.is_other_end_unusual));
        for (word, mut bits) in (0..).zip(self.changed_bits.into_iter().flatten()).filter(|_| self.changes > 0) {
            while bits != 0 {
                let base = u64::from(bits.trailing_zeros() / 2);
                bytes |= ((bits >> (2 * base) & 3) << 6 | (32 * word + base) << 8) << (8 * len);
                (bits, len) = (bits & !(3 << (2 * base)), len + 2);
            }
        }
        let last = entry.header.kmers() as u64 | (self.end as u64) << 6 | entry.weight.reversed() << 7;
        (bytes | last << (8 * len), len + 1)
    }
}

/// The words of a copy of so many `kmers` without changes, and its header. It shares one `end` with the `model`, which is padded.
/// Only the bits of its bases mean anything in the words.
#[inline(always)]
fn expected<const W: usize>(model: &[u8], kmers: usize, end: usize) -> ([[u64; W]; 2], Header) {
    let (header, mut words) = (Header(word_at(model, 0) as u16), [[0; W]; 2]);
    load_bases(model, end * (header.kmers() - kmers), words.as_flattened_mut());
    let foreign = if header.kmers() == kmers { header.foreign() } else { [end == 0, end == 1] };
    (words, Header::new(kmers, foreign, header.partition() as u32))
}

/// Gives the records back, in slices of some tens of kilobytes. Like the `code`, each ends in [`SLACK`] further bytes.
pub(crate) fn decode<const W: usize, E>(
    code: RecordSlice,
    mut visit: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    const SLICE_BYTES: usize = 64 << 10;
    let (mut at, mut records) = (0, Vec::with_capacity(2 * SLICE_BYTES));
    while at < code.len() {
        records.clear();
        Instructions::best().run(
            #[inline(always)]
            || {
                while at < code.len() && records.len() < SLICE_BYTES {
                    at = decode_model::<W>(code, at, &mut records);
                }
            },
        );
        records.extend_from_slice(&[0; SLACK]);
        visit(&records)?;
    }
    Ok(())
}

/// Appends the records of the model at an offset and of its copies, and gives the offset of the next model.
#[inline(always)]
fn decode_model<const W: usize>(code: RecordSlice, offset: usize, out: &mut Vec<u8>) -> usize {
    let (bytes, entry) = (code.padded, code.entry(offset));
    let model = &bytes[entry.start..];
    Record::<W>::load(model).encode(entry.weight, code.k, out);
    if model[2] & HAS_COPIES == 0 {
        return entry.end;
    }
    let mut at = entry.end + 1;
    for _ in 0..bytes[entry.end] {
        let first = at;
        while bytes[at] % 64 == 0 {
            at += 2;
        }
        let (kmers, end, strand) = (usize::from(bytes[at] % 64), usize::from(bytes[at] >> 6 & 1), bytes[at] >> 7);
        let (mut words, mut header) = expected::<W>(model, kmers, end);
        for &[bits, place] in bytes[first..at].as_chunks().0 {
            words.as_flattened_mut()[usize::from(place) / 32] ^= u64::from(bits >> 6) << (place % 32 * 2);
            header.0 ^= Header::new(0, [end == 1, end == 0], 0).0 * u16::from(bits == 0);
        }
        Record::of_words(words).with_header(header).encode(Weight::new(1, strand.into()), code.k, out);
        at += 1;
    }
    at
}

#[cfg(test)]
mod tests {
    use thresh_dna::with_width;

    use super::*;
    use crate::record::kmers_max;

    fn listed<const W: usize>(padded: &[u8], k: usize) -> Vec<(Vec<u64>, u64)> {
        let slice = RecordSlice { padded, k };
        slice.entries().map(|(_, entry)| (slice.record::<W>(entry).words().to_vec(), entry.weight.0)).collect()
    }

    /// The records are pieces of a few places, with errors, any flags and some weights.
    fn check<const W: usize>(k: usize, count: usize, rng: &mut fastrand::Rng) {
        let places = Vec::from_iter((0..4).map(|_| Vec::from_iter((0..200).map(|_| rng.u8(..)))));
        let mut records = Vec::new();
        for _ in 0..count {
            let mut bases = places[rng.usize(..places.len())].clone();
            (0..[0, 0, 0, 1, 2, 6][rng.usize(..6)]).for_each(|_| bases[rng.usize(..2 + k / 4)] ^= 1 << rng.u8(..8));
            let (most, end) = (kmers_max(k), rng.usize(..2));
            let kmers = if rng.bool() { most } else { rng.usize(1..=most) };
            let foreign = [0, 1].map(|it| (it == end || kmers == most) ^ (rng.u8(..20) == 0));
            let record = Record::<W>::untrimmed(
                &bases,
                HEADER_BASES + end * (most - kmers),
                Header::new(kmers, foreign, 254 + rng.u32(..2)),
            );
            let weight = [Weight::new(7, 3), Weight::new(1000, 1), Weight::CARRIED].get(rng.usize(..60)).copied();
            record.encode(weight.unwrap_or(Weight::new(1, rng.u64(..2))), k, &mut records);
        }
        records.extend_from_slice(&[0; SLACK]);
        let (mut code, mut back, mut expected) = (Vec::new(), Vec::new(), listed::<W>(&records, k));
        let mut sorted = ByPartition::with_room_for([&records[..]].into_iter(), k);
        sorted.add::<W>(&records);
        let mut coder = Coder::default();
        sorted.partitions().for_each(|records| coder.encode::<W>(records, &mut code));
        assert!(count < 1000 || 10 * code.len() < 7 * records.len(), "k = {k}");
        code.extend_from_slice(&[0; SLACK]);
        let Ok(()) = decode::<W, std::convert::Infallible>(RecordSlice { padded: &code, k }, |padded| {
            back.extend(listed::<W>(padded, k));
            Ok(())
        });
        back.sort_unstable();
        expected.sort_unstable();
        assert!(back == expected, "k = {k}");
    }

    #[test]
    fn every_record_comes_back_with_its_flags_its_strand_and_its_weight() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, count) in (15..128).step_by(2).flat_map(|k| [0, 1, 30, 5000].map(|count| (k, count))) {
            with_width!(k, W => check::<W>(k, count, &mut rng));
        }
    }
}
