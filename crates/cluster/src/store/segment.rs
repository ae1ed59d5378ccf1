//! The format of a segment, which is a file of saved batches. Only the process that made a segment writes to it, and
//! only by appending.
//!
//! A record is a header with a checksum, followed by a body whose digest is in the header. The body is a batch,
//! bindings of a stream, the list of digests with which a stream is closed, or the checksum of a compressed file's batches.
//!
//! Its [`parity`] follows, between two further headers that each give the length of the body. No sector holds all three headers, so a
//! record outlives any one. Reading skips what it cannot mend, and searches for the next header.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable, bytes_of};
use bytes::{Bytes, BytesMut};
use serde::Serialize;
use thresh_reads::{Batch, Stamp};
use xxhash_rust::xxh3::xxh3_64;

use super::parity::{self, SECTOR, is_damage, strip_bytes};
use crate::binding::Bindings;
use crate::platform::File;
use crate::source::{BatchDigests, BatchId, BatchVersion, SourceChecksum, SourceId};

/// Every header begins with these bytes.
const MAGIC: [u8; 8] = *b"thresh\x00\x01";
const HEADER_BYTES: usize = size_of::<Header>();
/// After damage, the search for the next header reads this much at a time.
const SEARCH_BYTES: usize = 64 << 10;

// The flags of a record.
const FIRST_REPLICA: u64 = 1;
const DIGEST_LIST: u64 = 2;
const BINDINGS: u64 = 8;
/// The batch was made by the rules of [`thresh_reads::Reading::Current`]. Without this flag its origin is ignored, since even
/// an unchanged file may give another batch today. New rules need a new flag.
const SECOND_READING: u64 = 16;
/// It comes with the flag of a list, so that nothing which knows only the earlier flags takes the record for a batch.
const CHECKSUM: u64 = 32;
/// Parity follows the body. The first releases wrote none.
const HAS_PARITY: u64 = 64;
/// A header beside that parity, which has the length of the body in place of an ordinal. It comes with the flag of a list too.
const PARITY: u64 = 128;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    /// The source, the ordinal, the epoch, the flags, the origin, and the length and digest of the body, each little-endian.
    fields: [[u8; 8]; 7],
    checksum: [u8; 8],
}

impl Header {
    fn new(fields: [u64; 7]) -> Self {
        let header = Self { magic: MAGIC, fields: fields.map(u64::to_le_bytes), checksum: [0; 8] };
        Self { checksum: header.expected_checksum(), ..header }
    }

    fn expected_checksum(&self) -> [u8; 8] {
        xxh3_64(&bytes_of(self)[..HEADER_BYTES - 8]).to_le_bytes()
    }

    fn has(&self, any_flag: u64) -> bool {
        let [_, _, _, flags, ..] = self.fields.map(u64::from_le_bytes);
        flags & any_flag != 0
    }

    /// The distance to the next record, if the body has this `length`.
    fn extent(&self, length: u64) -> u64 {
        HEADER_BYTES as u64 + if self.has(HAS_PARITY) { end_of_parity(length) } else { length }
    }

    /// It fails unless the header is sound, and its body has at `most` so many bytes.
    fn body_length(&self, most: u64) -> io::Result<u64> {
        let [.., length, _] = self.fields.map(u64::from_le_bytes);
        let is_sound = self.magic == MAGIC && self.checksum == self.expected_checksum() && length <= most;
        is_sound.then_some(length).ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "its header is damaged"))
    }
}

pub(super) enum Record {
    Replica { version: BatchVersion, is_first: bool, batch: Batch },
    Digests { epoch: u64, source: SourceId, digests: BatchDigests },
    Bindings { epoch: u64, source: SourceId, bindings: Bindings },
    Checksum { epoch: u64, source: SourceId, checksum: SourceChecksum },
}

/// Writes a batch at `offset`, and returns the offset of the next record.
pub(super) fn write_replica(
    file: &dyn File,
    offset: u64,
    version: BatchVersion,
    is_first: bool,
    batch: &Batch,
) -> io::Result<u64> {
    let BatchVersion { id, digest, epoch, origin } = version;
    let flags = SECOND_READING | if is_first { FIRST_REPLICA } else { 0 };
    write(
        file,
        offset,
        [id.source, id.ordinal, epoch, flags, origin.0, batch.bytes().len() as u64, digest],
        batch.bytes(),
    )
}

/// What a record can say of a whole source.
pub(super) trait OfSource: Serialize {
    const FLAG: u64;
}

impl OfSource for BatchDigests {
    const FLAG: u64 = DIGEST_LIST;
}

impl OfSource for Bindings {
    const FLAG: u64 = BINDINGS;
}

impl OfSource for SourceChecksum {
    const FLAG: u64 = CHECKSUM | DIGEST_LIST;
}

/// Writes such a record at `offset`, and returns the offset of the next record.
pub(super) fn write_of_source<T: OfSource>(
    file: &dyn File,
    offset: u64,
    epoch: u64,
    source: SourceId,
    content: &T,
) -> io::Result<u64> {
    let body = postcard::to_stdvec(content).expect("plain data can be encoded");
    write(file, offset, [source, 0, epoch, T::FLAG, 0, body.len() as u64, xxh3_64(&body)], &body)
}

fn write(file: &dyn File, offset: u64, mut fields: [u64; 7], body: &[u8]) -> io::Result<u64> {
    fields[3] |= if file.has_sectors() { HAS_PARITY } else { 0 };
    let (header, length) = (Header::new(fields), body.len() as u64);
    file.write_at(offset, bytes_of(&header))?;
    file.write_at(offset + HEADER_BYTES as u64, body)?;
    if header.has(HAS_PARITY) {
        let strip = strip_bytes(length);
        let [before, after] = [strip, 0].map(|bytes| Header::new([0, length, 0, PARITY | DIGEST_LIST, 0, bytes, 0]));
        let parity = parity::of(&[bytes_of(&header), body, bytes_of(&before)], strip);
        file.write_at(offset + HEADER_BYTES as u64 + length, &[bytes_of(&before), &parity, bytes_of(&after)].concat())?;
    }
    Ok(offset + header.extent(length))
}

/// The room on a disk that a batch of this `length` takes, with its headers and its parity.
pub fn saved_bytes(length: u64) -> u64 {
    HEADER_BYTES as u64 + end_of_parity(length)
}

/// The distance from the start of a record whose body has this `length` to its last header.
fn end_of_parity(length: u64) -> u64 {
    2 * HEADER_BYTES as u64 + length + strip_bytes(length)
}

/// Reads the record at `offset`, whose body is known to have this `length`. That takes one call to the disk, so a slow one
/// shows progress as often as it can. The error is of the kind `InvalidData` or `UnexpectedEof` if the record is damaged.
pub(super) fn read(file: &dyn File, offset: u64, length: u64) -> io::Result<Record> {
    let mut bytes = vec![0; HEADER_BYTES + length as usize];
    file.read_at(offset, &mut bytes)?;
    decode_whole(bytes.into(), length)
}

/// The same for a record that could not be read, if its parity makes up for that.
pub(super) fn mend(file: &dyn File, offset: u64, length: u64) -> Option<Record> {
    let strip = file.has_sectors().then_some(strip_bytes(length))?;
    let mut bytes = BytesMut::zeroed(end_of_parity(length) as usize);
    parity::read_around(file, offset, &mut bytes, strip).ok()?;
    parity::mend(bytes, offset, strip, |bytes| decode_whole(bytes, length).ok())
}

/// The same for one whose header could not be read. It gives the offset of the next record too.
fn mend_header(file: &dyn File, offset: u64, progress: &AtomicU64) -> Option<(Record, u64)> {
    let (size, mut next) = (file.has_sectors().then(|| file.size().ok())??, offset);
    let read = |at, window: &mut [u8]| parity::read_around(file, at, window, SECTOR);
    let header = loop {
        next = next_header(read, next + 1, size, progress).ok().filter(|&next| next < size)?;
        if let Ok((header, _)) = read_header(file, next) {
            break header;
        }
    };
    let length = u64::from_le_bytes(header.fields[1]);
    let is_its_own =
        header.has(PARITY) && [HEADER_BYTES as u64 + length, end_of_parity(length)].contains(&(next - offset));
    Some((is_its_own.then(|| mend(file, offset, length))??, offset + end_of_parity(length) + HEADER_BYTES as u64))
}

/// Decodes a header and a body of this `length`.
fn decode_whole(bytes: Bytes, length: u64) -> io::Result<Record> {
    let header: Header = bytemuck::pod_read_unaligned(&bytes[..HEADER_BYTES]);
    header.body_length(length)?;
    decode(&header, bytes.slice(HEADER_BYTES..HEADER_BYTES + length as usize))
}

/// Gives the header at `offset`, and the length of its body.
fn read_header(file: &dyn File, offset: u64) -> io::Result<(Header, u64)> {
    let mut header = Header::zeroed();
    file.read_at(offset, bytemuck::bytes_of_mut(&mut header))?;
    Ok((header, header.body_length(file.size()?)?))
}

/// Reads or mends the record at `offset`, whose header has been read. It reads the parity too, as far as that is before the `end`,
/// since a file may be backed up as it is read.
fn read_body(file: &dyn File, offset: u64, end: u64, header: &Header, length: u64) -> io::Result<Record> {
    let start = offset + HEADER_BYTES as u64;
    let mut rest = vec![0; end.min(offset + header.extent(length)).saturating_sub(start).max(length) as usize];
    let read = file.read_at(start, &mut rest).and_then(|()| decode(header, Bytes::from(rest).slice(..length as usize)));
    read.or_else(|error| header.has(HAS_PARITY).then(|| mend(file, offset, length)).flatten().ok_or(error))
}

fn decode(header: &Header, body: Bytes) -> io::Result<Record> {
    let [source, ordinal, epoch, flags, origin, _, digest] = header.fields.map(u64::from_le_bytes);
    let record = if flags & CHECKSUM != 0 {
        let checksum = postcard::from_bytes(&body).ok().filter(|_| xxh3_64(&body) == digest);
        checksum.map(|checksum| Record::Checksum { epoch, source, checksum })
    } else if flags & DIGEST_LIST != 0 {
        let digests = postcard::from_bytes(&body).ok().filter(|_| xxh3_64(&body) == digest);
        digests.map(|digests| Record::Digests { epoch, source, digests })
    } else if flags & BINDINGS != 0 {
        let bindings = postcard::from_bytes(&body).ok().filter(|_| xxh3_64(&body) == digest);
        bindings.map(|bindings| Record::Bindings { epoch, source, bindings })
    } else {
        let id = BatchId { source, ordinal };
        let origin = if flags & SECOND_READING != 0 { Stamp(origin) } else { Stamp::UNKNOWN };
        let version = BatchVersion { id, digest, epoch, origin };
        let batch = Batch::decode(body).ok().filter(|batch| batch.digest() == digest);
        batch.map(|batch| Record::Replica { version, is_first: flags & FIRST_REPLICA != 0, batch })
    };
    record.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "its checksum is wrong"))
}

/// A part of a file that could not be read, for a reason that may pass.
#[derive(Clone)]
pub(super) struct Gap {
    pub part: Range<u64>,
    pub reason: String,
    /// Whether its header shows that it is one batch, and so hides no bindings.
    pub is_batch: bool,
}

/// Visits every sound record in a part of a file, with its offset, and gives the gaps. It adds to `progress` for each
/// record, and while it searches past damage. Once the scan `is_needless`, the rest is a gap.
pub(super) fn scan(
    file: &dyn File,
    part: Range<u64>,
    progress: &AtomicU64,
    is_needless: impl Fn() -> bool,
    mut visit: impl FnMut(u64, Record),
) -> Vec<Gap> {
    let gap = |part, error: io::Error, is_batch| Gap { part, reason: error.to_string(), is_batch };
    let end = match file.size() {
        Ok(size) => size.min(part.end),
        Err(error) => return vec![gap(part, error, false)],
    };
    let (mut offset, mut gaps) = (part.start, Vec::new());
    while offset < end {
        if is_needless() {
            gaps.push(gap(offset..end, io::Error::other("the disk is slow, and the job has succeeded"), false));
            break;
        }
        let past_record = match read_header(file, offset) {
            Ok((header, length)) if header.has(PARITY) => Ok(offset + header.extent(length)),
            Ok((header, length)) => {
                let next = offset + header.extent(length);
                match read_body(file, offset, end, &header, length) {
                    Err(error) if !is_damage(&error) => {
                        gaps.push(gap(offset..next, error, !header.has(DIGEST_LIST | BINDINGS)));
                        Ok(next)
                    }
                    read => read.map(|record| visit(offset, record)).map(|()| next),
                }
            }
            Err(error) => mend_header(file, offset, progress).ok_or(error).map(|(record, next)| {
                visit(offset, record);
                next
            }),
        };
        progress.fetch_add(past_record.is_ok().into(), Relaxed);
        offset = past_record.unwrap_or_else(|error| {
            let (next, error) = next_header(|at, window| file.read_at(at, window), offset + 1, end, progress)
                .map_or_else(|it| (end, it), |next| (next, error));
            gaps.extend((!is_damage(&error)).then(|| gap(offset..next, error, false)));
            next
        });
    }
    gaps
}

/// The first place from `offset` on at which a header may begin, or `size` if there is none.
fn next_header(
    read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    mut offset: u64,
    size: u64,
    progress: &AtomicU64,
) -> io::Result<u64> {
    while offset + HEADER_BYTES as u64 <= size {
        let mut window = vec![0; SEARCH_BYTES.min((size - offset) as usize)];
        read(offset, &mut window)?;
        if let Some(found) = window.windows(MAGIC.len()).position(|bytes| bytes == MAGIC) {
            return Ok(offset + found as u64);
        }
        progress.fetch_add(1, Relaxed);
        offset += (window.len() + 1 - MAGIC.len()) as u64;
    }
    Ok(size)
}
