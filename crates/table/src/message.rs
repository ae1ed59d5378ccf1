//! The message that carries the super-k-mers of one batch of reads to one destination.
//!
//! The shards of the destination are taken in ascending order, in *groups* of [`Layout::group_shards`]. For each group
//! that has any records, a message holds the number of the group, the length of the records, and then the records. Both
//! numbers are of variable length. The first is doubled, and is odd if the records are coded as [differences](crate::differences).
//!
//! Usually a group is one shard. But in the largest jobs a batch has only two or three records for each shard, which are
//! not worth sorting. The records of a group then come in any order, and each follows a byte that gives the position of
//! its shard in the group.
//!
//! [`Layout::group_shards`]: crate::layout::Layout::group_shards

use std::io;

/// Appends the records of a group.
pub fn append(message: &mut Vec<u8>, (group, is_coded): (usize, bool), records: &[u8]) {
    if !records.is_empty() {
        postcard::to_io(&(2 * group + usize::from(is_coded), records.len()), &mut *message).expect("a list can grow");
        message.extend_from_slice(records);
    }
}

/// Takes the first group, whether it is coded, and its records off a message.
pub fn take<'a>(message: &mut &'a [u8]) -> io::Result<(usize, bool, &'a [u8])> {
    let cut_short = |_| io::Error::new(io::ErrorKind::InvalidData, "a message of super-k-mers is cut short");
    let ((number, records), rest): ((usize, _), _) = postcard::take_from_bytes(message).map_err(cut_short)?;
    *message = rest;
    Ok((number / 2, number % 2 == 1, records))
}
