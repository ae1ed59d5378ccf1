//! Mends one damaged stretch of a record.
//!
//! A record is cut into *strips*, which are whole sectors of its file. It ends with one strip's worth of parity, so that all bytes
//! that are a whole number of strips apart add up, by exclusive or, to [`SUM`]. If the damage is within one strip, those sums
//! show which bits are wrong. The record's checksum shows in which strip.

use std::io;
use std::io::ErrorKind;
use std::ops::Range;

use bytes::{Bytes, BytesMut};

use crate::platform::File;

/// A disk loses or refuses this many bytes at once.
pub(super) const SECTOR: u64 = 4096;
/// The parity adds one part in so many, and mending hashes the record as often.
const MOST_STRIPS: u64 = 128;
/// It is not zero, or the parity of a short record would be a copy of it, headers and all.
const SUM: u8 = 0xff;

/// The size of the strips of a record whose body has this `length`.
pub(super) fn strip_bytes(length: u64) -> u64 {
    (length / MOST_STRIPS).next_multiple_of(SECTOR).max(SECTOR)
}

/// The parity that follows these parts of a record.
pub(super) fn of(parts: &[&[u8]], strip: u64) -> Vec<u8> {
    let mut parity = vec![SUM; strip as usize];
    for part in parts {
        part.chunks(strip as usize).for_each(|chunk| add(&mut parity, chunk));
        parity.rotate_left(part.len() % strip as usize);
    }
    parity
}

/// Corrects each strip of a record at `offset` in turn, until `decode` takes it. The `record` ends with its parity.
pub(super) fn mend<T>(mut record: BytesMut, offset: u64, strip: u64, decode: impl Fn(Bytes) -> Option<T>) -> Option<T> {
    let mut errors = of(&[&record], strip);
    errors.rotate_right(record.len() % strip as usize);
    let errors = errors.repeat(2);
    for part in pieces(offset, record.len(), strip) {
        let errors = &errors[part.start % strip as usize..];
        add(&mut record[part.clone()], errors);
        let tried = record.freeze();
        if let Some(decoded) = decode(tried.clone()) {
            return Some(decoded);
        }
        record = tried.into();
        add(&mut record[part], errors);
    }
    None
}

/// Reads like [`File::read_at`], but leaves out sectors that the disk refuses, up to so many `bytes` of them.
pub(super) fn read_around(file: &dyn File, offset: u64, buffer: &mut [u8], mut bytes: u64) -> io::Result<()> {
    match file.read_at(offset, buffer) {
        Err(error) if !is_damage(&error) => {}
        read => return read,
    }
    for part in pieces(offset, buffer.len(), SECTOR) {
        if let Err(error) = file.read_at(offset + part.start as u64, &mut buffer[part]) {
            bytes = bytes.checked_sub(SECTOR).ok_or(error)?;
        }
    }
    Ok(())
}

/// Cuts a buffer of the bytes at `offset` wherever their place in the file is a multiple of `size`.
fn pieces(offset: u64, length: usize, size: u64) -> impl Iterator<Item = Range<usize>> {
    let (size, lead) = (size as usize, (offset % size) as usize);
    (0..lead + length).step_by(size).map(move |at| at.saturating_sub(lead)..(at + size - lead).min(length))
}

fn add(sums: &mut [u8], bytes: &[u8]) {
    sums.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// Whether an error shows that the bytes on the disk are wrong. Any other error may pass.
pub(super) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
}
