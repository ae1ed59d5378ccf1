//! Recognises BGZF, which `samtools` and `bgzip` write: gzip in small members, called blocks, of which the last is empty.
//!
//! A writer that is killed leaves whole blocks, and often whole records. Only the missing last block shows that.

/// The length of a block's header.
pub const HEADER_BYTES: usize = 18;

/// The length of the block that these bytes begin, if they begin one.
pub fn block_bytes(bytes: &[u8]) -> Option<usize> {
    let &[0x1f, 0x8b, 8, flags, .., b'B', b'C', 2, 0, low, high] = bytes.first_chunk::<HEADER_BYTES>()? else {
        return None;
    };
    let has_extra_field = flags & 4 != 0;
    has_extra_field.then(|| usize::from(u16::from_le_bytes([low, high])) + 1)
}

/// Whether a file ends with a block that holds text, given its last 64 KiB, which is the most that a block can take.
pub fn is_unclosed(tail: &[u8]) -> bool {
    let is_last_block = |start: usize| block_bytes(&tail[start..]) == Some(tail.len() - start);
    // A member ends with the length of its text.
    !tail.ends_with(&[0; 4]) && memchr::memchr_iter(0x1f, tail).any(is_last_block)
}
