//! The record in which a recruited read travels to the end of an anchor, and is kept there.

use std::io;
use std::ops::Range;

use thresh_graph::{UnitigEnd, UnitigId};
use thresh_rules::pairs::{Inserts, LONGEST_READ};
use thresh_shuffle::{Record, StagingBuffer, Word};

use crate::bits::{BLOCK_WORDS, BitReader, BitWriter, width_of};
use crate::setting::{END_BITS, place_of};

/// The start of an insert is negative. It is stored with this added, and zero stands for an overhang.
const START_BIAS: i32 = 1 << 12;

/// The bits that the length of a read takes on the network.
const LEN_BITS: u32 = LONGEST_READ.ilog2() + 1;
/// The same for the start of an insert, which lies less than the longest insert before the end.
const START_BITS: u32 = 11;

const _: () = assert!(LONGEST_READ <= 2 * 32 * BLOCK_WORDS);

/// Everything about a recruited read but its bases. From the highest bit, it holds the end, the read's signature, where
/// its insert starts, and its length. Headers therefore sort as the rules order reads, grouped by end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Header(u64);

impl Header {
    /// `insert_start` is where the insert of a mate begins, counted from the end. An overhang has none.
    #[inline(always)]
    pub fn new(end: UnitigEnd, signature: u16, insert_start: Option<i32>, len: usize) -> Self {
        assert!(len <= LONGEST_READ && insert_start.is_none_or(|start| (1 - START_BIAS..0).contains(&start)));
        let start = insert_start.map_or(0, |start| start + START_BIAS) as u64;
        Self(end.number() << (64 - END_BITS) | u64::from(signature) << 24 | start << 12 | len as u64)
    }

    /// The place of the end that recruited the read, among those of the unitigs with these ids.
    #[inline]
    pub fn place_in(self, ids: &Range<UnitigId>) -> usize {
        place_of(self.0 >> (64 - END_BITS), ids.start)
    }

    #[inline]
    pub fn signature(self) -> u16 {
        (self.0 >> 24) as u16
    }

    #[inline]
    pub fn insert_start(self) -> Option<i32> {
        Some(self.0 as i32 >> 12 & 0xfff).filter(|&start| start != 0).map(|start| start - START_BIAS)
    }

    #[inline]
    pub fn len(self) -> usize {
        self.0 as usize & 0xfff
    }

    /// Packs it for the node that holds its `end`, and these `ids`. Most mates are whole reads of one length, which is then
    /// not repeated.
    #[inline(always)]
    pub fn pack(self, end: UnitigEnd, ids: &Range<UnitigId>, bits: &mut BitWriter) {
        let first = ((end.place_from(ids.start) as u64) << u16::BITS | u64::from(self.signature())) << 1;
        let (first_bits, len) = (end_bits(ids) + u16::BITS + 1, self.len() as u64);
        let Some(distance) = self.insert_start().map(|start| -start as u64) else {
            return bits.put(u128::from(first | len << first_bits), first_bits + LEN_BITS);
        };
        assert!(distance >> START_BITS == 0, "an insert is too long");
        bits.put(first | 1, first_bits);
        bits.put_with_similar(distance, START_BITS, len, [0, LEN_BITS]);
    }

    /// Reads it back on that node, together with its end. Reads of one kind come in runs.
    #[inline(always)]
    pub fn unpack(ids: &Range<UnitigId>, bits: &mut BitReader) -> (UnitigEnd, Self) {
        let first = bits.take(end_bits(ids) + u16::BITS + 1);
        let (end, signature) =
            (UnitigEnd::at_place(ids.start, (first >> (u16::BITS + 1)) as usize), (first >> 1) as u16);
        if first & 1 == 0 {
            return (end, Self::new(end, signature, None, bits.take(LEN_BITS) as usize));
        }
        let (distance, len) = bits.take_with_similar(START_BITS, [0, LEN_BITS]);
        (end, Self::new(end, signature, Some(-(distance as i32)), len as usize))
    }
}

/// On the network, an end is numbered among those of its node, which holds these ids.
#[inline]
fn end_bits(ids: &Range<UnitigId>) -> u32 {
    width_of(2 * (ids.end - ids.start))
}

/// A read on the strand that runs out through its end. Its bases are packed, with zeros after the last.
#[derive(Clone, Copy)]
pub(crate) struct Read<'a> {
    pub header: Header,
    /// Its header and its bases, and any words that follow them in memory. Those let it be read in whole blocks.
    pub record: &'a [Word],
}

impl<'a> Read<'a> {
    /// Appends the record of a read to a bucket, given its header and then its packed bases.
    #[inline(always)]
    pub fn unpack(header: Header, bits: &mut BitReader, bucket: usize, buffer: &mut StagingBuffer) -> io::Result<()> {
        let (words, first) = (1 + header.len().div_ceil(32), bits.take_block(2 * header.len()));
        let fill = |room: &mut [Word]| {
            room[0] = header.0.to_le_bytes();
            room[1..].iter_mut().zip(first).for_each(|(room, word)| *room = word.to_le_bytes());
        };
        if words <= 1 + BLOCK_WORDS {
            return buffer.append_short::<{ 1 + BLOCK_WORDS }>(bucket, words, |room| fill(room));
        }
        let mut record = [Word::default(); 1 + 2 * BLOCK_WORDS];
        fill(&mut record);
        let rest = bits.take_block(2 * (header.len() - 32 * BLOCK_WORDS));
        record[1 + BLOCK_WORDS..].copy_from_slice(&rest.map(u64::to_le_bytes));
        buffer.append(bucket, &record[..words])
    }

    /// Its header and its bases.
    #[inline(always)]
    pub fn words(self) -> &'a [Word] {
        &self.record[..1 + self.header.len().div_ceil(32)]
    }

    #[inline(always)]
    pub fn base(self, at: usize) -> u8 {
        self.record.as_flattened()[size_of::<Word>() + at / 4] >> (at % 4 * 2) & 3
    }

    /// The first of two reads of one end, by their headers and then by their bases.
    #[inline(always)]
    pub fn first(self, other: Self) -> Self {
        let words = |read: Self| read.words().iter().copied().map(u64::from_le_bytes);
        if self.header == other.header {
            return if words(self).le(words(other)) { self } else { other };
        }
        std::hint::select_unpredictable(self.header < other.header, self, other)
    }

    /// Appends the record of this read for an end that lies `distance` bases further on, if it can reach beyond that.
    pub fn write_moved(&self, end: UnitigEnd, distance: i32, inserts: &Inserts, out: &mut Vec<Word>) {
        let (signature, len) = (self.header.signature(), self.header.len());
        match self.header.insert_start().map(|start| start - distance) {
            Some(start) if start + inserts.longest > 0 => {
                Header::new(end, signature, Some(start), len).0.write(out);
                out.extend_from_slice(&self.words()[1..]);
            }
            None if len > distance as usize => {
                let mut bases = BitReader::new(&self.record[1..]);
                bases.skip(2 * distance as usize);
                let left = len - distance as usize;
                Header::new(end, signature, None, left).0.write(out);
                take_bases(&mut bases, left, out);
            }
            _ => (),
        }
    }
}

/// Appends so many packed bases as whole words.
#[inline]
fn take_bases(bits: &mut BitReader, len: usize, out: &mut Vec<Word>) {
    for done in (0..len).step_by(32) {
        bits.take(2 * (len - done).min(32) as u32).write(out);
    }
}

impl<'a> Record<'a> for Read<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        out.extend_from_slice(self.words());
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let read = Self { header: Header(u64::from_le_bytes(words[0])), record: words };
        *words = &words[read.words().len()..];
        read
    }
}
