//! The blocks of xz have no marks, but each of a file's streams ends with an index of them.
//!
//! Each block is made a stream of its own, with an index that lets the decoder check its two sizes.

use std::io::Read;
use std::ops::Range;

use super::{Failure, FrameSize, Loaded, Output};
use crate::compression::{USUAL_ZSTD_WINDOW_BYTES, xz_decoder};
use crate::object::Object;

const HEADER_OR_FOOTER_BYTES: u64 = 12;
const MOST_INDEX_BYTES: u64 = 8 << 20;
/// Every reader reads the index of each stream, and keeps the list of all blocks.
const MOST_STREAMS: usize = 4096;
const MOST_BLOCKS: usize = 1 << 17;

#[derive(Clone, Copy, Debug)]
struct Block {
    offset: u64,
    /// Without its padding.
    bytes: u64,
    text_bytes: u64,
    /// Those of its stream. They say which checksum it has.
    flags: [u8; 2],
}

/// One of the streams of a file.
pub struct Stream {
    pub start: u64,
    blocks: Vec<Block>,
}

impl Stream {
    /// Finds the one that ends here, or before some padding. It is `None` unless its header, index and footer are sound.
    pub fn before(mut end: u64, read: impl Fn(u64, &mut [u8]) -> Option<()>) -> Option<Self> {
        let bytes_at =
            |offset, count| Some(vec![0; count as usize]).and_then(|mut it| read(offset, &mut it).map(|()| it));
        while bytes_at(end.checked_sub(4)?, 4)? == [0; 4] {
            end -= 4;
        }
        let footer_start = end.checked_sub(HEADER_OR_FOOTER_BYTES)?;
        let found_footer = bytes_at(footer_start, HEADER_OR_FOOTER_BYTES)?;
        let index_bytes = 4 * (u64::from(u32::from_le_bytes(*found_footer[4..].first_chunk()?)) + 1);
        let index_start = footer_start.checked_sub(index_bytes).filter(|_| index_bytes <= MOST_INDEX_BYTES)?;
        let (found_index, flags) = (bytes_at(index_start, index_bytes)?, [found_footer[8], found_footer[9]]);

        // The index has a zero, the number of blocks, and the two sizes of each.
        let number = |digits: &[u8]| digits.iter().rfold(0, |high, digit| high << 7 | u64::from(digit & 0x7f));
        let mut numbers = found_index.split_inclusive(|digit| digit & 0x80 == 0).map(number);
        let count = numbers.nth(1).filter(|&it| it <= MOST_BLOCKS as u64)?;
        let block = |_| Some(Block { offset: 0, bytes: numbers.next()?, text_bytes: numbers.next()?, flags });
        let (mut blocks, mut offset) = ((0..count).map(block).collect::<Option<Vec<_>>>()?, index_start);
        for block in blocks.iter_mut().rev() {
            offset = offset.checked_sub(block.bytes.checked_next_multiple_of(4)?)?;
            block.offset = offset;
        }
        let start = offset.checked_sub(HEADER_OR_FOOTER_BYTES)?;
        let is_sound = [found_index, found_footer].concat() == ending(&blocks, flags)
            && bytes_at(start, HEADER_OR_FOOTER_BYTES)? == header(flags);
        is_sound.then_some(Self { start, blocks })
    }
}

/// All blocks of a file, in order.
#[derive(Debug)]
pub struct Index(Vec<Block>);

impl Index {
    /// Gives `None` for a file that is damaged or unusual, or cannot be read.
    pub fn of(object: &Object) -> Option<Self> {
        let read = |offset, bytes: &mut [u8]| object.read_exact_at(bytes, offset).ok();
        let (mut end, mut last, mut blocks) = (object.size(), [0; 2], Vec::new());
        // Padding at the very end is refused, since an unfinished download looks so.
        read(end.checked_sub(2)?, &mut last).filter(|()| &last == b"YZ")?;
        for _ in 0..MOST_STREAMS {
            let stream = Stream::before(end, read).filter(|it| blocks.len() + it.blocks.len() <= MOST_BLOCKS)?;
            blocks.extend(stream.blocks.into_iter().rev());
            end = stream.start;
            if end == 0 {
                blocks.reverse();
                return Some(Self(blocks));
            }
        }
        None
    }

    pub(super) fn first_frame(&self) -> Option<FrameSize> {
        let text_bytes = self.0.iter().map(|it| it.text_bytes).max()?;
        (self.0.len() > 1).then(|| FrameSize { bytes: self.0[0].bytes, text_bytes })
    }

    fn blocks_in(&self, range: Range<u64>) -> &[Block] {
        let [first, end] = [range.start, range.end].map(|at| self.0.partition_point(|it| it.offset < at));
        &self.0[first..end]
    }

    /// Where the blocks lie that start in a range.
    pub fn bytes_of(&self, range: Range<u64>) -> Range<u64> {
        let blocks = self.blocks_in(range);
        blocks
            .first()
            .zip(blocks.last())
            .map_or(0..0, |(first, last)| first.offset..last.offset + last.bytes.next_multiple_of(4))
    }

    pub(super) fn decode(
        &self,
        object: &Object,
        range: Range<u64>,
        compressed: &mut Vec<u8>,
        output: &mut Output,
    ) -> Result<(), Failure> {
        object.announce(self.bytes_of(range.clone()));
        for &block @ Block { offset, bytes, flags, .. } in self.blocks_in(range) {
            let (mut loaded, header, ending) =
                (Loaded::new(object, offset, compressed), header(flags), ending(&[block], flags));
            let stream = header[..].chain(loaded.get(offset..offset + bytes.next_multiple_of(4))?).chain(&ending[..]);
            let decoder = xz_decoder(USUAL_ZSTD_WINDOW_BYTES).map_err(|_| Failure::Unusual)?;
            output.add(liblzma::bufread::XzDecoder::new_stream(stream, decoder))?;
        }
        Ok(())
    }
}

fn header(flags: [u8; 2]) -> Vec<u8> {
    [&b"\xfd7zXZ\0"[..], &flags, &crc(&flags)].concat()
}

/// The index and the footer of a stream of these blocks.
fn ending(blocks: &[Block], flags: [u8; 2]) -> Vec<u8> {
    let mut index = vec![0];
    for mut number in [blocks.len() as u64].into_iter().chain(blocks.iter().flat_map(|it| [it.bytes, it.text_bytes])) {
        while number >= 0x80 {
            index.push(number as u8 | 0x80);
            number >>= 7;
        }
        index.push(number as u8);
    }
    index.resize(index.len().next_multiple_of(4), 0);
    let footer = [&(index.len() as u32 / 4).to_le_bytes()[..], &flags].concat();
    [&index[..], &crc(&index), &crc(&footer), &footer, b"YZ"].concat()
}

fn crc(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}
