//! The message that carries the super-k-mers of one batch of reads to one destination.
//!
//! For each shard that has any records, it holds the number of the shard in two bytes, the length of the records in
//! four bytes, and then the records.

use std::io;

/// Appends the records of a shard.
pub fn append(message: &mut Vec<u8>, shard: u32, records: &[u8]) {
    if !records.is_empty() {
        message.extend_from_slice(&u16::try_from(shard).expect("at most 2^16 shards").to_le_bytes());
        message.extend_from_slice(&u32::try_from(records.len()).expect("a batch of under 4 GiB").to_le_bytes());
        message.extend_from_slice(records);
    }
}

/// Takes the first shard and its records off a message.
pub fn take<'a>(message: &mut &'a [u8]) -> io::Result<(u32, &'a [u8])> {
    let cut_short = || io::Error::new(io::ErrorKind::InvalidData, "a message of super-k-mers is cut short");
    let (shard, rest) = message.split_first_chunk().ok_or_else(cut_short)?;
    let (len, rest) = rest.split_first_chunk().ok_or_else(cut_short)?;
    let (records, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize).ok_or_else(cut_short)?;
    *message = rest;
    Ok((u16::from_le_bytes(*shard).into(), records))
}
