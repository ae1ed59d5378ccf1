//! Recognises BGZF, which `samtools` and `bgzip` write: gzip in small members, called blocks, of which the last is empty.
//!
//! A writer that is killed leaves whole blocks, and often whole records. Only the missing last block shows that.
//!
//! Illumina's `bcl2fastq` never writes that block. Its files are known by their read names, and by a last block that has
//! room for more. The other writers end a block early only when they have finished.

use sirocco::Format;

/// The most that a block or its text can take.
pub const MOST_BLOCK_BYTES: usize = 64 << 10;
/// The text with which `samtools` and `bgzip` fill a block.
const FULL_TEXT_BYTES: usize = 0xff00;
pub const HEADER_BYTES: usize = 18;

/// The length of the block that these bytes begin, if they begin one.
pub fn block_bytes(bytes: &[u8]) -> Option<usize> {
    let &[0x1f, 0x8b, 8, flags, .., b'B', b'C', 2, 0, low, high] = bytes.first_chunk::<HEADER_BYTES>()? else {
        return None;
    };
    let has_extra_field = flags & 4 != 0;
    has_extra_field.then(|| usize::from(u16::from_le_bytes([low, high])) + 1)
}

/// Whether gzip ends with a block that is not its writer's last, given as much of its end as that block takes.
pub fn is_cut(tail: &[u8]) -> bool {
    let mut ends = memchr::memchr_iter(0x1f, tail).map(|start| &tail[start..]);
    let Some(block) = ends.find(|end| block_bytes(end) == Some(end.len())) else { return false };
    // A member ends with the length of its text.
    !block.ends_with(&[0; 4])
        && !sirocco::decompress(Format::Gzip, block, MOST_BLOCK_BYTES).is_ok_and(|text| is_last_of_bcl2fastq(&text))
}

/// Whether the text of a block begins as in `@machine:run:cell:lane:tile:x:y 1:N:0:index`, and leaves room for a record.
fn is_last_of_bcl2fastq(text: &[u8]) -> bool {
    let lines = || text.split(|&byte| byte == b'\n');
    let mut words = lines().next().unwrap_or_default().split(|&byte| byte == b' ');
    let is_named_so = matches!(words.next(), Some(name @ [b'@', ..]) if memchr::memchr_iter(b':', name).count() >= 6)
        && matches!(words.next(), Some([b'1'..=b'4', b':', b'N' | b'Y', b':', ..]));
    // A record has three long lines, a `+` and four line ends.
    let most_record_bytes = 3 * lines().map(<[u8]>::len).max().unwrap_or(0) + 5;
    is_named_so && text.len() + most_record_bytes <= FULL_TEXT_BYTES
}
