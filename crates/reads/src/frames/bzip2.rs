//! The blocks of bzip2 start at any bit, each with a mark of 48 bits. Another mark ends a stream, of which a file may have many.
//!
//! Each block is shifted to a whole byte and made a stream of its own, whose CRC the decoder checks.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Failure, FrameSize, Loaded, Output, STEP_BYTES};
use crate::object::Object;

const BLOCK_MARK: u64 = 0x3141_5926_5359;
const END_MARK: u64 = 0x1772_4538_5090;
const MARK_BITS: u64 = 48;
const CRC_BITS: u64 = 32;
/// The header of a stream of the largest blocks. Any smaller one may stand in that too.
const HEADER: &[u8] = b"BZh9";
const HEADER_BITS: u64 = 32;
/// A block has at most so many letters, before its runs are spelt out.
const BLOCK_LETTERS: u64 = 900_000;
/// No code is longer than 20 bits.
const MOST_BLOCK_BITS: u64 = 21 * BLOCK_LETTERS;
/// Whether a mark is true can be told from so many bytes.
const PROOF_BYTES: u64 = 32;

/// A CRC that follows a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seal {
    Block(u32),
    /// That of a whole stream, which is made of those of its blocks.
    End(u32),
}

impl Seal {
    /// Takes the CRC of a stream so far through some seals. Gives `None` if a stream does not match its own.
    pub fn follow(crc: u32, seals: &[Self]) -> Option<u32> {
        seals.iter().try_fold(crc, |crc, seal| match *seal {
            Self::Block(block) => Some(crc.rotate_left(1) ^ block),
            Self::End(whole) => (whole == crc).then_some(0),
        })
    }
}

pub(super) fn first_frame(object: &Object) -> Option<FrameSize> {
    let mut bytes = Vec::new();
    let mut loaded = Loaded::new(object, 0, &mut bytes);
    let (end, _) = find(&mut loaded, HEADER_BITS + 1..MOST_BLOCK_BITS, mark_at).ok()??;
    (end / 8 + PROOF_BYTES < object.size()).then_some(FrameSize { bytes: end / 8, text_bytes: BLOCK_LETTERS })
}

pub(super) fn decode(loaded: &mut Loaded, range: Range<u64>, output: &mut Output) -> Result<(), Failure> {
    let mut mark = find(loaded, 8 * range.start..8 * range.end, mark_at)?;
    if range.start == 0 && mark.map_or(8 * range.end > HEADER_BITS, |(at, _)| at != HEADER_BITS) {
        return Err(Failure::Unusual);
    }
    let mut last_block = None;
    while let Some((start, seal)) = mark.filter(|&(at, _)| at < 8 * range.end) {
        let after = start + 1..start + MOST_BLOCK_BITS;
        if let Seal::Block(_) = seal
            && let Some(before) = last_block.replace(start / 8)
        {
            loaded.expect_frame(start / 8, Some(before))?;
        }
        mark = find(loaded, after.clone(), mark_at)?;
        match (seal, mark) {
            (Seal::Block(crc), Some((end, _))) => {
                let stream = stream_of(loaded.get(start / 8..end.div_ceil(8))?, start % 8, end - start, crc);
                output.add(bzip2::bufread::BzDecoder::new(&stream[..]))?;
            }
            (Seal::Block(_), None) => {
                let is_end = |bytes: &[u8], at| (bits(bytes, at, MARK_BITS) == END_MARK).then_some(());
                let is_cut = after.end > 8 * loaded.object.size() && find(loaded, after, is_end)?.is_none();
                return Err(if is_cut { Failure::CutOff } else { Failure::Unusual });
            }
            (Seal::End(_), _) => {
                let end = (start + MARK_BITS + CRC_BITS).next_multiple_of(8);
                if mark.map(|(at, _)| at) != (end < 8 * loaded.object.size()).then_some(end + HEADER_BITS) {
                    return Err(Failure::Unusual);
                }
            }
        }
        output.seals.push(seal);
    }
    Ok(())
}

/// Gives the first of some bits of the file at which `look` finds something. It gets the bytes from there on, and the bit in the first.
fn find<T>(
    loaded: &mut Loaded,
    among: Range<u64>,
    look: impl Fn(&[u8], u64) -> Option<T>,
) -> Result<Option<(u64, T)>, Failure> {
    // The third byte of a mark tells that most places have none.
    let mut may_be_third = [false; 256];
    for (mark, shift) in [BLOCK_MARK, END_MARK].into_iter().flat_map(|mark| (0..8).map(move |shift| (mark, shift))) {
        may_be_third[usize::from((mark >> (24 + shift)) as u8)] = true;
    }
    for step in (among.start / 8..among.end.div_ceil(8).min(loaded.object.size())).step_by(STEP_BYTES as usize) {
        let bytes = loaded.get(step..step + STEP_BYTES + PROOF_BYTES)?;
        let thirds = bytes.iter().skip(2).take(STEP_BYTES as usize).enumerate();
        for (byte, _) in thirds.filter(|&(_, &third)| may_be_third[usize::from(third)]) {
            let places = (0..8).map(|bit| (8 * (step + byte as u64) + bit, bit)).filter(|(at, _)| among.contains(at));
            if let Some(found) = { places }.find_map(|(at, bit)| Some((at, look(&bytes[byte..], bit)?))) {
                return Ok(Some(found));
            }
        }
    }
    Ok(None)
}

/// Compressed bits look like a block's start once in a petabyte. Its slice then fails.
fn mark_at(bytes: &[u8], at: u64) -> Option<Seal> {
    let (crc, after) = (|| bits(bytes, at + MARK_BITS, CRC_BITS) as u32, at + MARK_BITS + CRC_BITS);
    match bits(bytes, at, MARK_BITS) {
        // A bit that is always 0 follows, and then a place in the block.
        BLOCK_MARK => (bits(bytes, after, 25) < BLOCK_LETTERS).then(|| Seal::Block(crc())),
        END_MARK => matches!(bytes.get(after.div_ceil(8) as usize..)?, [] | [b'B', b'Z', b'h', b'1'..=b'9', ..])
            .then(|| Seal::End(crc())),
        _ => None,
    }
}

/// Gives up to 56 bits from some bit on. Those beyond the end are 0.
fn bits(bytes: &[u8], at: u64, count: u64) -> u64 {
    let rest = bytes.get(at as usize / 8..).unwrap_or_default();
    let word =
        rest.first_chunk().copied().unwrap_or_else(|| std::array::from_fn(|it| rest.get(it).copied().unwrap_or(0)));
    u64::from_be_bytes(word) << (at % 8) >> (64 - count)
}

/// Makes a stream of the one block that has `length` bits from some bit on.
fn stream_of(bytes: &[u8], start: u64, length: u64, crc: u32) -> Vec<u8> {
    let (whole_bytes, odd_bits) = (length / 8, length % 8);
    let mut stream = Vec::from(HEADER);
    stream.extend((0..whole_bytes).map(|byte| bits(bytes, start + 8 * byte, 8) as u8));
    let odd = bits(bytes, start + 8 * whole_bytes, 8) >> (8 - odd_bits);
    let end = (u128::from(odd) << MARK_BITS | u128::from(END_MARK)) << CRC_BITS | u128::from(crc);
    let end_bits = odd_bits + MARK_BITS + CRC_BITS;
    stream.extend(&(end << (128 - end_bits)).to_be_bytes()[..end_bits.div_ceil(8) as usize]);
    stream
}
