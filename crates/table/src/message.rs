//! The message that carries the super-k-mers of one batch of reads to one destination.
//!
//! For each shard that has any records, it holds the number of the shard in two bytes, the length of the records as a
//! number of variable length, and then the records. In the largest jobs a batch has only two or three records for each
//! shard.

use std::io;

/// Appends the records of a shard.
pub fn append(message: &mut Vec<u8>, shard: u32, records: &[u8]) {
    if !records.is_empty() {
        message.extend_from_slice(&u16::try_from(shard).expect("at most 2^16 shards").to_le_bytes());
        postcard::to_io(&records.len(), &mut *message).expect("a list can grow");
        message.extend_from_slice(records);
    }
}

/// Takes the first shard and its records off a message.
pub fn take<'a>(message: &mut &'a [u8]) -> io::Result<(u32, &'a [u8])> {
    let cut_short = || io::Error::new(io::ErrorKind::InvalidData, "a message of super-k-mers is cut short");
    let (shard, rest) = message.split_first_chunk().ok_or_else(cut_short)?;
    let (len, rest) = postcard::take_from_bytes(rest).map_err(|_| cut_short())?;
    let (records, rest) = rest.split_at_checked(len).ok_or_else(cut_short)?;
    *message = rest;
    Ok((u16::from_le_bytes(*shard).into(), records))
}
