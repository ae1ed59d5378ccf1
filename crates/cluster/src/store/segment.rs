//! A file of saved batches and pledges. It is only appended to, and only by the process that made it.
//!
//! Each batch, which has a checksum of its own, follows a checksummed header. Reading skips whatever does not check
//! out and looks for the next header, so a torn tail or a flipped bit costs one copy of one batch. A pledge is a
//! header alone.

use std::io;

use bytemuck::{Pod, Zeroable};
use thresh_reads::Batch;
use xxhash_rust::xxh3::xxh3_64;

use crate::platform::File;
use crate::source::{BatchId, Pledge};

const MAGIC: [u8; 8] = *b"thresh\x00\x01";
const HEADER: usize = size_of::<Header>();
const SEARCH_WINDOW: usize = 64 << 10;

const FIRST_COPY: u64 = 1;
const PLEDGE: u64 = 2;
const LAST_BATCH: u64 = 4;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    /// The source, ordinal, epoch, flags, and the batch's length and digest.
    fields: [[u8; 8]; 6],
    checksum: [u8; 8],
}

impl Header {
    fn write(file: &dyn File, offset: u64, fields: [u64; 6]) -> io::Result<u64> {
        let mut header = Header { magic: MAGIC, fields: fields.map(u64::to_le_bytes), checksum: [0; 8] };
        header.checksum = header.sum();
        file.write_at(offset, bytemuck::bytes_of(&header)).map(|()| offset + HEADER as u64)
    }

    fn sum(&self) -> [u8; 8] {
        xxh3_64(&bytemuck::bytes_of(self)[..HEADER - 8]).to_le_bytes()
    }
}

/// How a copy came to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub id: BatchId,
    /// The epoch in which it was taken in.
    pub epoch: u64,
    /// Whether this node took it in, and was not sent it as a second copy.
    pub first: bool,
}

pub(super) enum Record {
    Copy(Stamp, Batch),
    Pledge(Pledge),
}

/// Writes a record at `offset`, and gives the offset of the next.
pub(super) fn write_copy(file: &dyn File, offset: u64, stamp: Stamp, batch: &Batch) -> io::Result<u64> {
    let (flags, len) = (if stamp.first { FIRST_COPY } else { 0 }, batch.bytes().len() as u64);
    let body =
        Header::write(file, offset, [stamp.id.source, stamp.id.ordinal, stamp.epoch, flags, len, batch.digest()])?;
    file.write_at(body, batch.bytes()).map(|()| body + len)
}

/// Like [`write_copy`].
pub(super) fn write_pledge(file: &dyn File, offset: u64, pledge: Pledge) -> io::Result<u64> {
    let flags = PLEDGE | if pledge.is_last { LAST_BATCH } else { 0 };
    Header::write(file, offset, [pledge.id.source, pledge.id.ordinal, pledge.epoch, flags, 0, pledge.digest])
}

/// Reads the record at `offset`, if it is sound.
pub(super) fn read(file: &dyn File, offset: u64) -> io::Result<Record> {
    let mut header = Header::zeroed();
    file.read_at(offset, bytemuck::bytes_of_mut(&mut header))?;
    let [source, ordinal, epoch, flags, len, digest] = header.fields.map(u64::from_le_bytes);
    if header.magic != MAGIC || header.checksum != header.sum() || len > file.size()? {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "its header is damaged"));
    }
    let id = BatchId { source, ordinal };
    if flags & PLEDGE != 0 {
        return Ok(Record::Pledge(Pledge { id, epoch, digest, is_last: flags & LAST_BATCH != 0 }));
    }
    let mut bytes = vec![0; len as usize];
    file.read_at(offset + HEADER as u64, &mut bytes)?;
    let batch = Batch::decode(bytes.into()).ok().filter(|batch| batch.digest() == digest);
    let batch = batch.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "its checksum is wrong"))?;
    Ok(Record::Copy(Stamp { id, epoch, first: flags & FIRST_COPY != 0 }, batch))
}

/// Visits every sound record, with its offset.
pub(super) fn scan(file: &dyn File, mut visit: impl FnMut(u64, Record)) -> io::Result<()> {
    let (size, mut offset) = (file.size()?, 0);
    while offset < size {
        match read(file, offset) {
            Ok(record) => {
                let body = if let Record::Copy(_, batch) = &record { batch.bytes().len() } else { 0 };
                visit(offset, record);
                offset += (HEADER + body) as u64;
            }
            Err(_) => offset = next_magic(file, offset + 1, size)?,
        }
    }
    Ok(())
}

fn next_magic(file: &dyn File, mut offset: u64, size: u64) -> io::Result<u64> {
    while offset + HEADER as u64 <= size {
        let mut window = vec![0; SEARCH_WINDOW.min((size - offset) as usize)];
        file.read_at(offset, &mut window)?;
        if let Some(found) = window.windows(MAGIC.len()).position(|bytes| bytes == MAGIC) {
            return Ok(offset + found as u64);
        }
        offset += (window.len() + 1 - MAGIC.len()) as u64;
    }
    Ok(size)
}
