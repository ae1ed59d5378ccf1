//! Codes the super-k-mers of each partition as differences from each other, so that fewer bytes are sent or go to disk.
//!
//! Reads of one place give records that begin or end at the same junction, and that differ only in their errors and in where
//! a read stops. The longest of them is written as it is, and is the *model* of the others, its *copies*.
//!
//! ```text
//! a model   its record, with HAS_COPIES set if a byte with their size and then the copies follow
//! a copy    two bytes for each change: no k-mers below the changed bits of a base, and the place of that base
//!           one byte: its k-mers (six bits, never 0); the end that it shares with the model; its strand
//! ```
//!
//! A copy's ends are taken to be as the model's where it shares them, and otherwise not to be foreign. If that is wrong, a change
//! corrects its header. A record with a weight can be a model, but not a copy.
//!
//! A sender finds the models among a record's [`neighbours`], and an owner [`by_ends`].

mod by_ends;
mod neighbours;

use thresh_dna::Instructions;

pub(crate) use self::by_ends::{ByPartition, Coder};
pub(crate) use self::neighbours::code_neighbours;
use crate::record::{Entry, Header, Record, RecordSlice, SLACK, load_bases, word_at};
use crate::weight::Weight;

/// A bit beside the strand, in the third byte of a record.
const HAS_COPIES: u8 = 2;
/// A copy differs from its model in at most so many bytes.
const MOST_CHANGES: u32 = 3;
/// The most bytes that it then takes.
const MOST_COPY_BYTES: usize = 2 * 4 * MOST_CHANGES as usize + 1;
/// A model whose copies have so many bytes may have no room for two more.
const MOST_BYTES_OF_COPIES: usize = 255 - MOST_COPY_BYTES;

/// How a record compares with a model, with which it shares one end.
struct Match<const W: usize> {
    changed_bits: [[u8; 16]; W],
    /// A bit for each of those bytes that is not zero.
    changed_bytes: u64,
    /// The last byte of the copy.
    last: u8,
}

impl<const W: usize> Match<W> {
    /// Compares a record with a `model` that has at least as many k-mers. Both are padded.
    #[inline(always)]
    fn of(own: &[u8], model: &[u8], end: usize, k: usize) -> Self {
        let (first_word, own) = (word_at(own, 0), Record::<W>::load(own));
        let (kmers, mut changed_bits, mut changed_bytes) = (own.header().kmers(), [[0; 16]; W], 0);
        let ((expected, usual), mask) = (expected::<W>(model, kmers, end), Record::<W>::mask_of_bases(kmers, k));
        for (at, bytes) in changed_bits.iter_mut().enumerate() {
            let word = |at: usize| ((expected.as_flattened()[at] ^ own.words()[at]) & mask.words()[at]).to_le();
            *bytes = bytemuck::cast([word(2 * at), word(2 * at + 1)]);
            changed_bytes |= u64::from(bytes_not_zero(*bytes)) << (16 * at);
        }
        changed_bits[0][0] = (usual.0 ^ own.header().0) as u8;
        changed_bytes |= u64::from(changed_bits[0][0] != 0);
        Self { changed_bits, changed_bytes, last: (kmers | end << 6) as u8 | (first_word >> 16 << 7) as u8 }
    }

    #[inline(always)]
    fn changes(&self) -> u32 {
        self.changed_bytes.count_ones()
    }

    /// Writes the copy, and gives its size.
    #[inline(always)]
    fn code(&self, out: &mut [u8; MOST_COPY_BYTES]) -> usize {
        let mut len = 0;
        for byte in ones(self.changed_bytes) {
            let mut bits = self.changed_bits.as_flattened()[byte];
            while bits != 0 {
                let base = bits.trailing_zeros() as u8 / 2;
                (out[len], out[len + 1]) = (bits >> (2 * base) << 6, 4 * byte as u8 + base);
                (bits, len) = (bits & !(3 << (2 * base)), len + 2);
            }
        }
        out[len] = self.last;
        len + 1
    }
}

/// A bit for each byte that is not zero.
#[inline(always)]
fn bytes_not_zero(bytes: [u8; 16]) -> u16 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has SSE2.
    return unsafe {
        use std::arch::x86_64::*;
        !_mm_movemask_epi8(_mm_cmpeq_epi8(bytemuck::cast(bytes), _mm_setzero_si128())) as u16
    };
    #[cfg(not(target_arch = "x86_64"))]
    bytes.into_iter().rfold(0, |later, byte| later << 1 | u16::from(byte != 0))
}

/// The places of the bits that are set.
#[inline(always)]
fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let at = (bits != 0).then(|| bits.trailing_zeros() as usize % 64);
            bits &= bits.wrapping_sub(1);
            at
        },
    )
}

/// Appends a model, and gives the offset at which its copies are to follow.
#[inline(always)]
fn begin_copies<const W: usize>(model: Record<W>, weight: Weight, k: usize, out: &mut Vec<u8>) -> usize {
    model.encode(weight, k, out);
    out.push(0);
    out.len()
}

/// Completes the code of the model with this entry, whose copies lie from the offset `first` on.
#[inline(always)]
fn end_copies(first: usize, model: Entry, out: &mut Vec<u8>) {
    let bytes = out.len() - first;
    out[first - 1] = bytes as u8;
    out[first - 1 - (model.end - model.start) + 2] |= HAS_COPIES * u8::from(bytes > 0);
    out.truncate(out.len() - usize::from(bytes == 0));
}

/// The offset after a model and its copies, or after a plain record.
#[inline(always)]
pub(crate) fn end_of_copies(code: &[u8], model: Entry) -> usize {
    model.end + if code[model.start + 2] & HAS_COPIES == 0 { 0 } else { 1 + usize::from(code[model.end]) }
}

/// The words of a copy of so many `kmers` without changes, and its header. It shares one `end` with the `model`, which is padded.
/// Only the bits of its bases mean anything in the words.
#[inline(always)]
fn expected<const W: usize>(model: &[u8], kmers: usize, end: usize) -> ([[u64; W]; 2], Header) {
    let (header, mut words) = (Header(word_at(model, 0) as u16), [[0; W]; 2]);
    load_bases(model, end * (header.kmers() - kmers), words.as_flattened_mut());
    let is_shared = [end == 0, end == 1].map(|it| it | (header.kmers() == kmers));
    let foreign = [0, 1].map(|end| header.foreign()[end] & is_shared[end]);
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
    let (mut at, last) = (entry.end + 1, end_of_copies(bytes, entry));
    while at < last {
        let first = at;
        while bytes[at] % 64 == 0 {
            at += 2;
        }
        let (kmers, end, strand) = (usize::from(bytes[at] % 64), usize::from(bytes[at] >> 6 & 1), bytes[at] >> 7);
        let ((words, header), start) = (expected::<W>(model, kmers, end), out.len());
        Record::of_words(words).with_header(header).encode(Weight::new(1, strand.into()), code.k, out);
        for &[bits, place] in bytes[first..at].as_chunks().0 {
            out[start + usize::from(place / 4)] ^= bits >> 6 << (place % 4 * 2);
        }
        at += 1;
    }
    last
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use thresh_dna::with_width;

    use super::*;
    use crate::record::{HEADER_BASES, kmers_max};

    /// Adds the weight of each record to that of its words.
    fn add_up<const W: usize>(padded: &[u8], k: usize, weights: &mut BTreeMap<Vec<u64>, u128>) {
        let slice = RecordSlice { padded, k };
        for (_, entry) in slice.entries() {
            *weights.entry(slice.record::<W>(entry).words().to_vec()).or_default() += u128::from(entry.weight.0);
        }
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
        let (mut codes, mut expected) = ([Vec::new(), Vec::new()], BTreeMap::new());
        add_up::<W>(&records, k, &mut expected);
        let mut sorted = ByPartition::with_room_for([&records[..]].into_iter(), k);
        sorted.add::<W>(&records);
        let mut coder = Coder::default();
        for records in sorted.partitions() {
            coder.encode::<W>(records, &mut codes[0]);
            code_neighbours::<W>(records, false, &mut codes[1]);
        }
        for mut code in codes {
            assert!(count < 1000 || 10 * code.len() < 7 * records.len(), "k = {k}");
            code.extend_from_slice(&[0; SLACK]);
            let mut back = BTreeMap::new();
            let Ok(()) = decode::<W, std::convert::Infallible>(RecordSlice { padded: &code, k }, |padded| {
                add_up::<W>(padded, k, &mut back);
                Ok(())
            });
            assert!(back == expected, "k = {k}");
        }
    }

    #[test]
    fn every_record_comes_back_with_its_flags_its_strand_and_its_weight() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, count) in (15..128).step_by(2).flat_map(|k| [0, 1, 30, 5000].map(|count| (k, count))) {
            with_width!(k, W => check::<W>(k, count, &mut rng));
        }
    }
}
