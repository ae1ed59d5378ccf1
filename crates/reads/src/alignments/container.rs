//! Looks into the containers of CRAM where the library does not, and rewords what it cannot decode although it is sound.
//!
//! A container is a header and some blocks: the compression header, and then each slice's header followed by its data.

use std::borrow::Cow;
use std::io::{self, Read};

use noodles_cram::io::reader::Container;

/// The header of a container has five bytes at most for each slice.
pub const MOST_HEADER_BYTES: u64 = 16 << 10;
/// The id of a block that no writer uses. The decoder must be given an empty one.
pub const EMPTY_BLOCK: u8 = 127;

const RAW: u8 = 0;
const RANS_NX16: u8 = 5;
const ARITHMETIC: u8 = 6;
const NAME_TOKENS: u8 = 8;
const COMPRESSION_HEADER: u8 = 1;
const SLICE_HEADER: u8 = 2;
const NO_CHECKSUM: [u8; 16] = [0; 16];

/// What the header of a slice offers to verify the reference by.
#[derive(Clone, Copy)]
pub enum Checksum {
    None,
    /// The MD5 of its part of the reference, which the decoder compares.
    OfReference,
    /// The sum of the CRC-32 of each read's bases. htsjdk writes that, as the tag `BD`.
    OfReads(u32),
}

/// What the header of a container says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    pub records: u64,
    pub bases: u64,
    /// The records that its writer had written before.
    pub records_before: u64,
    own_bytes: u64,
    block_bytes: u64,
}

impl Header {
    /// Gives `None` unless these bytes begin with a header that matches its checksum.
    #[inline]
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        // No container has a gigabyte, which rules out most places at once.
        let (&length, mut rest) = bytes.split_first_chunk().filter(|(length, _)| length[3] < 0x40)?;
        let block_bytes = u32::from_le_bytes(length).into();
        let [_reference, _start, _span, records, records_before, bases, blocks, slices] =
            [4, 4, 4, 4, 8, 8, 4, 4].map(|most| number(&mut rest, most));
        let slices = slices.filter(|&slices| Some(slices) < blocks && 5 * slices < MOST_HEADER_BYTES - 64)?;
        // The offsets of the slices ascend.
        (0..slices).try_fold(0, |before, _| number(&mut rest, 4).filter(|it| (before..block_bytes).contains(it)))?;
        let header = &bytes[..bytes.len() - rest.len()];
        // A short block can look like all this, and ends with its checksum too. But no compression header follows it.
        let &[a, b, c, d, 0..=8, COMPRESSION_HEADER, 0] = rest.first_chunk()? else { return None };
        let own_bytes = header.len() as u64 + 4;
        let found = Self { records: records?, bases: bases?, records_before: records_before?, own_bytes, block_bytes };
        (u32::from_le_bytes([a, b, c, d]) == crc32fast::hash(header)).then_some(found)
    }

    /// The size of the whole container.
    pub fn bytes(self) -> u64 {
        self.own_bytes + self.block_bytes
    }

    /// Reads the container that begins with this header. Also gives the checksum of each slice.
    pub fn read(self, mut bytes: impl Read) -> io::Result<(Container, Vec<Checksum>)> {
        let mut whole = vec![0; self.bytes() as usize];
        bytes.read_exact(&mut whole)?;
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "a block is malformed or fails its checksum");
        let (mut rest, mut blocks) = (&whole[self.own_bytes as usize..], Vec::with_capacity(whole.len() + 1024));
        let (mut slices, mut checksums, mut count) = (Vec::new(), Vec::new(), 0);
        while !rest.is_empty() {
            let mut block = Block::take(&mut rest).ok_or_else(damaged)?;
            match (block.method, block.kind) {
                (RAW, COMPRESSION_HEADER) => {
                    block.data = with_all_series(&block.data).ok_or_else(damaged)?.into();
                    block.decoded_bytes = block.data.len();
                }
                (method, SLICE_HEADER) => {
                    slices.push(blocks.len());
                    if let Some(header) = with_span(&block.data).filter(|_| method == RAW) {
                        (block.decoded_bytes, block.data) = (header.len(), header.into());
                    }
                    checksums.push(if method == RAW { checksum_in(&block.data) } else { Checksum::None });
                }
                (NAME_TOKENS, _) if block.decoded_bytes > 0 => {
                    block.data = without_copied_widths(&block.data).ok_or_else(damaged)?.into();
                }
                (RANS_NX16 | ARITHMETIC, _) => {
                    block.data = without_idle_packing(&block.data).map_or(block.data, Cow::Owned);
                }
                _ => {}
            }
            block.write(&mut blocks);
            count += 1;
        }
        // The decoder takes all that is 0 here from the headers of the slices.
        let mut header = Vec::from((blocks.len() as u32).to_le_bytes());
        header.extend([NO_SEQUENCE, [0; 5]].as_flattened());
        header.extend([count, slices.len()].into_iter().chain(slices).flat_map(encode));
        header.extend(crc32fast::hash(&header).to_le_bytes());
        drop(whole);
        let mut container = Container::default();
        noodles_cram::io::Reader::new(header.chain(&blocks[..])).read_container(&mut container)?;
        Ok((container, checksums))
    }
}

struct Block<'a> {
    method: u8,
    kind: u8,
    id: &'a [u8],
    decoded_bytes: usize,
    data: Cow<'a, [u8]>,
}

impl<'a> Block<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let start = *rest;
        let (method, kind) = (*rest.split_off_first()?, *rest.split_off_first()?);
        let id = number(rest, 4).map(|_| &start[2..start.len() - rest.len()])?;
        let (bytes, decoded_bytes) = (number(rest, 4)? as usize, number(rest, 4)? as usize);
        let data = rest.split_off(..bytes)?.into();
        let checksum = crc32fast::hash(&start[..start.len() - rest.len()]);
        (rest.split_off(..4)? == checksum.to_le_bytes()).then_some(Self { method, kind, id, decoded_bytes, data })
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        let (start, sizes) = (bytes.len(), [self.data.len(), self.decoded_bytes].map(encode));
        for part in [&[self.method, self.kind], self.id, sizes.as_flattened(), &self.data] {
            bytes.extend_from_slice(part);
        }
        bytes.extend(crc32fast::hash(&bytes[start..]).to_le_bytes());
    }
}

/// Completes a compression header. A writer names no encoding for bases or scores of which there are none, and the decoder asks for
/// one even for an empty read. Of two entries for a series, the later holds.
fn with_all_series(header: &[u8]) -> Option<Vec<u8>> {
    const ENTRIES: [[u8; 5]; 2] = [[b'B', b'A', 1, 1, EMPTY_BLOCK], [b'Q', b'S', 1, 1, EMPTY_BLOCK]];
    let mut rest = header;
    let before = sized(&mut rest).map(|_| &header[..header.len() - rest.len()])?;
    let mut entries = sized(&mut rest)?;
    let count = encode(number(&mut entries, 4)? as usize + ENTRIES.len());
    let series = [&count, ENTRIES.as_flattened(), entries].concat();
    Some([before, &encode(series.len()), &series, rest].concat())
}

/// Gives the header of a slice from its MD5 on, if it names one sequence.
fn from_checksum(mut header: &[u8]) -> Option<&[u8]> {
    let [sequence, .., ids] = [4, 4, 4, 4, 8, 4, 4].map(|most| number(&mut header, most));
    (0..=ids?).try_for_each(|_| number(&mut header, 4).map(drop))?;
    (sequence? <= i32::MAX as u64 && header.len() >= NO_CHECKSUM.len()).then_some(header)
}

fn checksum_in(header: &[u8]) -> Checksum {
    /// Its name, and that it is an array of four bytes.
    const TAG: &[u8] = b"BDBc\x04\0\0\0";
    if from_checksum(header).is_some_and(|rest| !rest.starts_with(&NO_CHECKSUM)) {
        return Checksum::OfReference;
    }
    let sum = header.windows(TAG.len() + 4).find_map(|it| it.strip_prefix(TAG)?.try_into().ok());
    sum.map_or(Checksum::None, |sum| Checksum::OfReads(u32::from_le_bytes(sum)))
}

/// Rewords the header of a slice that spans no base of its sequence, as one of unmapped reads with places does. The decoder
/// demands one, which any MD5 is not of.
fn with_span(header: &[u8]) -> Option<Vec<u8>> {
    let (mut rest, tail) = (header, from_checksum(header)?);
    let [sequence, start, span] = [4; 3].map(|most| number(&mut rest, most));
    let (place, between) =
        ([sequence?, start?.max(1), 1].map(|it| encode(it as usize)), &rest[..rest.len() - tail.len()]);
    (span? == 0).then(|| [place.as_flattened(), between, &NO_CHECKSUM, &tail[NO_CHECKSUM.len()..]].concat())
}

/// Rewords a block of names, in which a stream of tokens may be given as a copy of an earlier one. The decoder cannot copy the
/// widths of numbers with leading zeros, so those are written out.
fn without_copied_widths(mut rest: &[u8]) -> Option<Vec<u8>> {
    const BEGINS_PLACE: u8 = 0x80;
    const IS_COPY: u8 = 0x40;
    const WIDTHS: u8 = 4;
    let (mut block, mut streams, mut places) = (rest.split_off(..9)?.to_vec(), Vec::new(), 0_usize);
    while let Some(&flags) = rest.split_off_first() {
        places += usize::from(flags & BEGINS_PLACE != 0);
        let stream: Option<&[u8]> = if flags & IS_COPY == 0 {
            let digits = digits_of_size(rest)?;
            let bytes = digits.iter().fold(0, |bytes, digit| bytes << 7 | usize::from(digit & 0x7f));
            let stream = rest.split_off(..digits.len() + bytes)?;
            block.extend([flags].iter().chain(stream));
            Some(stream)
        } else {
            let (place, kind) = (*rest.split_off_first()?, *rest.split_off_first()?);
            let original = streams.iter().find(|(it, _)| *it == (usize::from(place) + 1, kind)).and_then(|&(_, it)| it);
            match kind {
                WIDTHS => block.extend([flags & !IS_COPY].iter().chain(original?)),
                _ => block.extend([flags, place, kind]),
            }
            original
        };
        streams.push(((places, flags & !(BEGINS_PLACE | IS_COPY)), stream));
    }
    Some(block)
}

/// Rewords a block of either entropy coder that says that it packs several values into a byte, and then that there are 256 values.
/// That is written as 0, which the decoder refuses. Gives `None` for any other block.
fn without_idle_packing(mut rest: &[u8]) -> Option<Vec<u8>> {
    const IS_STRIPED: u8 = 0x08;
    const HAS_NO_SIZE: u8 = 0x10;
    const IS_PACKED: u8 = 0x80;
    let flags = rest.split_off_first().filter(|&flags| flags & (IS_STRIPED | HAS_NO_SIZE | IS_PACKED) == IS_PACKED)?;
    let size = digits_of_size(rest)?;
    let rest = rest[size.len()..].strip_prefix(&[0])?.strip_prefix(size)?;
    Some([&[flags & !IS_PACKED], size, rest].concat())
}

/// The size with which some bytes of a codec begin. It has seven bits in each byte, the highest first.
fn digits_of_size(bytes: &[u8]) -> Option<&[u8]> {
    bytes.iter().take(5).position(|byte| byte & 0x80 == 0).map(|last| &bytes[..=last])
}

/// Takes a number. The leading ones of its first byte say how many follow: at `most` 4 in ITF-8, and 8 in LTF-8.
#[inline]
fn number(rest: &mut &[u8], most: u32) -> Option<u64> {
    let &first = rest.split_off_first()?;
    let more = rest.split_off(..first.leading_ones().min(most) as usize)?;
    let join = |high: u64, bytes: &[u8]| bytes.iter().fold(high, |value, &byte| value << 8 | u64::from(byte));
    Some(match (most, more) {
        (4, &[a, b, c, last]) => join(u64::from(first & 15), &[a, b, c]) << 4 | u64::from(last & 15),
        _ => join(u64::from(first) & 0x7f >> more.len(), more),
    })
}

/// Takes a size, and so many bytes.
fn sized<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    number(rest, 4).and_then(|bytes| rest.split_off(..bytes as usize))
}

/// -1 in ITF-8.
const NO_SEQUENCE: [u8; 5] = encode(u32::MAX as usize);

/// Gives a number in the longest form of ITF-8.
const fn encode(number: usize) -> [u8; 5] {
    let [a, b, c, d] = (0xf000_0000 | number as u32 >> 4).to_be_bytes();
    [a, b, c, d, number as u8 & 15]
}

#[cfg(test)]
mod tests {
    use super::super::cram::END_MARK;
    use super::*;

    #[test]
    fn a_block_that_looks_like_a_header_is_not_taken_for_one() {
        assert_eq!(Header::parse(END_MARK).map(Header::bytes), Some(END_MARK.len() as u64));
        // An external block of eight raw bytes, with its checksum and the start of the next block.
        let block = [0, 4, 11, 8, 8, 1, 1, 1, 1, 1, 2, 1, 0];
        assert_eq!(Header::parse(&[&block[..], &crc32fast::hash(&block).to_le_bytes(), &[0, 4, 12]].concat()), None);
    }

    #[test]
    fn numbers_are_read_as_they_were_written_and_no_bytes_cause_a_panic() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let value = random.u32(..) >> random.u32(..32);
            assert_eq!(number(&mut &encode(value as usize)[..], 4), Some(value.into()));
            let bytes =
                Vec::from_iter((0..random.usize(..40)).map(|_| random.u8(..) & [0xff, 0xc7][random.usize(..2)]));
            drop((
                with_all_series(&bytes),
                checksum_in(&bytes),
                with_span(&bytes),
                without_idle_packing(&bytes),
                without_copied_widths(&bytes),
            ));
            assert!(Block::take(&mut &bytes[..]).is_none() && Header::parse(&bytes).is_none());
        }
    }
}
