//! The bytes in which a read waits for a mate that is not in its own span.

use crate::read::PackedRead;

/// What a read is of its fragment. It is 0 or 1 for the first or the second mate.
pub type Mate = u8;
pub const SINGLE: Mate = 2;
/// A read of an interleaved file that has no flags, and whose mate may be its neighbour in another span.
pub const AT_EDGE: Mate = 3;
/// The hash, the mate, the length of the low-quality tail and that of the read. They are big-endian, so that bytes sort as numbers.
pub const HEADER_BYTES: usize = 16 + 1 + 2 + 4;

pub struct Leftover<'a> {
    pub key: u128,
    pub mate: Mate,
    pub low_quality_tail: usize,
    pub letters: &'a [u8],
}

impl<'a> Leftover<'a> {
    pub fn encode((key, mate): (u128, Mate), read: &PackedRead, bytes: &mut Vec<u8>) {
        bytes.extend(key.to_be_bytes());
        bytes.push(mate);
        bytes.extend((read.low_quality_tail() as u16).to_be_bytes());
        bytes.extend((read.len() as u32).to_be_bytes());
        bytes.extend(read.letters());
    }

    pub fn decode(bytes: &'a [u8]) -> Self {
        let (&[key @ .., mate, high, low, _, _, _, _], letters) =
            bytes.split_first_chunk::<HEADER_BYTES>().expect("it has a header");
        Self { key: u128::from_be_bytes(key), mate, low_quality_tail: u16::from_be_bytes([high, low]).into(), letters }
    }
}

pub fn letters_after(&[.., a, b, c, d]: &[u8; HEADER_BYTES]) -> usize {
    u32::from_be_bytes([a, b, c, d]) as usize
}

/// Splits encoded reads, and sorts them.
pub fn sorted<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Vec<&'a [u8]> {
    let mut reads = Vec::new();
    for mut rest in parts {
        while let Some(header) = rest.first_chunk() {
            reads.push(rest.split_off(..HEADER_BYTES + letters_after(header)).expect("the read is whole"));
        }
    }
    reads.sort_unstable();
    reads
}
