//! The encoding of a batch, as it is saved and sent.
//!
//! | Bytes | Content (numbers are little-endian) |
//! |---|---|
//! | 8 | XXH3 of all that follows |
//! | 1, 1 | version; flags: 1 for the last batch of a source, plus 2 if the batch holds pairs |
//! | 4, 8 | letters; reads |
//! | 8, 8, 8 | sizes in bytes of the three tables |
//! | ceil(letters / 4) | all reads back to back, two bits a letter, those other than ACGT as A |
//! | 128 | zeros, which kernels may load |
//! | | *runs*: an entry (length, repeats) for each run of equally long reads |
//! | | *gaps*: an entry (distance from the last gap's end, length) for each run of letters other than ACGT |
//! | | *low quality*: an entry (reads since the last entry's, length) for each read with a low-quality tail |
//!
//! An entry is two LEB128 numbers. Untrimmed reads thus cost two bits a letter, and about two bytes for a bad tail.

use thresh_dna::Stretches;
use xxhash_rust::xxh3::xxh3_64;

pub const VERSION: u8 = 2;
/// No number in a batch has more bits than this, so that totals over all batches of a job cannot overflow.
pub const NUMBER_BITS: u32 = 42;
const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = 46;

/// The fields of a batch.
pub struct Fields<'a> {
    pub last: bool,
    pub paired: bool,
    pub bases: u32,
    pub reads: u64,
    /// The bases. [`Self::split`] returns them with their padding, and [`Self::join`] expects them without it.
    pub packed: &'a [u8],
    pub runs: &'a [u8],
    pub gaps: &'a [u8],
    pub low_quality: &'a [u8],
}

impl<'a> Fields<'a> {
    pub fn join(&self) -> Vec<u8> {
        let body = [self.packed, &[0; Stretches::PADDING], self.runs, self.gaps, self.low_quality];
        let mut bytes = Vec::with_capacity(HEADER_BYTES + body.iter().map(|part| part.len()).sum::<usize>());
        bytes.extend([0; CHECKSUM_BYTES]);
        bytes.extend([VERSION, u8::from(self.last) | u8::from(self.paired) << 1]);
        bytes.extend(self.bases.to_le_bytes());
        for number in [self.reads, self.runs.len() as u64, self.gaps.len() as u64, self.low_quality.len() as u64] {
            bytes.extend(number.to_le_bytes());
        }
        for part in body {
            bytes.extend_from_slice(part);
        }
        let checksum = xxh3_64(&bytes[CHECKSUM_BYTES..]);
        bytes[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Finds the fields of an encoded batch, if their sizes add up. It does not check the checksum, the version or the
    /// content of the tables.
    pub fn split(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = bytes.get(CHECKSUM_BYTES..)?;
        let [_, flags @ 0..4] = take(&mut rest)? else { return None };
        let bases = u32::from_le_bytes(take(&mut rest)?);
        let reads = u64::from_le_bytes(take(&mut rest)?);
        let runs_bytes = usize::try_from(u64::from_le_bytes(take(&mut rest)?)).ok()?;
        let gaps_bytes = usize::try_from(u64::from_le_bytes(take(&mut rest)?)).ok()?;
        let low_quality_bytes = u64::from_le_bytes(take(&mut rest)?);
        let (packed, tables) = rest.split_at_checked(bases.div_ceil(4) as usize + Stretches::PADDING)?;
        let (runs, tables) = tables.split_at_checked(runs_bytes)?;
        let (gaps, low_quality) = tables.split_at_checked(gaps_bytes)?;
        let (last, paired) = (flags & 1 != 0, flags & 2 != 0);
        let parts = Self { last, paired, bases, reads, packed, runs, gaps, low_quality };
        (low_quality.len() as u64 == low_quality_bytes).then_some(parts)
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (head, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*head)
}

/// Returns the checksum that is stored in an encoded batch, without checking it.
pub fn checksum(mut bytes: &[u8]) -> Option<u64> {
    take(&mut bytes).map(u64::from_le_bytes)
}

/// Returns the format version of an encoded batch, or `None` if its checksum is wrong.
pub fn verified_version(bytes: &[u8]) -> Option<u8> {
    let covered = bytes.get(CHECKSUM_BYTES..)?;
    covered.first().copied().filter(|_| checksum(bytes) == Some(xxh3_64(covered)))
}

/// Appends an entry to a table.
pub fn push_entry(table: &mut Vec<u8>, entry: [u64; 2]) {
    for mut number in entry {
        while number >= 0x80 {
            table.push(number as u8 | 0x80);
            number >>= 7;
        }
        table.push(number as u8);
    }
}

/// Iterates over the entries of a table. It stops before a malformed entry, whose bytes then remain in the field.
#[derive(Clone)]
pub struct Entries<'a>(pub &'a [u8]);

impl Iterator for Entries<'_> {
    type Item = [u64; 2];

    fn next(&mut self) -> Option<[u64; 2]> {
        let mut rest = self.0;
        let entry = [take_number(&mut rest)?, take_number(&mut rest)?];
        self.0 = rest;
        Some(entry)
    }
}

fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..NUMBER_BITS).step_by(7) {
        let [byte] = take(bytes)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
