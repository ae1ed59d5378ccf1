//! The frames of zstd start with a mark of four bytes. `pzstd` writes many, and so do programs that let their files be entered anywhere.
//! `zstd` itself writes one, however many threads it has.

use std::ops::Range;

use super::{Failure, FrameSize, Loaded, MOST_TEXT_BYTES, Output, STEP_BYTES};
use crate::compression::{USUAL_ZSTD_WINDOW_BYTES, announces_zstd_frame};
use crate::object::Object;

const MARK: u32 = 0xfd2f_b528;
const SKIPPABLE_MARKS: std::ops::RangeInclusive<u32> = 0x184d_2a50..=0x184d_2a5f;
const MOST_BLOCK_BYTES: u32 = 128 << 10;
/// Compressed bytes look like a mark and so many blocks once in a petabyte. Their slice then fails.
const PROOF_BLOCKS: usize = 4;
/// Reads compress about so many times.
const USUAL_COMPRESSION: u64 = 4;

/// How far a walk through the blocks of a frame has come.
pub enum Walk {
    /// The frame ends here.
    End(u64),
    /// It has more blocks.
    Within,
}

/// Follows the headers of up to so many blocks of the frame at `start`. Gives `None` if no frame is there. `word_at` reads four bytes.
pub fn walk(start: u64, most_blocks: usize, mut word_at: impl FnMut(u64) -> Option<u32>) -> Option<Walk> {
    let flags = match word_at(start)? {
        MARK => word_at(start + 4)? as usize & 0xff,
        mark if SKIPPABLE_MARKS.contains(&mark) => return Some(Walk::End(start + 8 + u64::from(word_at(start + 4)?))),
        _ => return None,
    };
    // The header goes on with the window, the dictionary and the size of the content, each of which may be absent.
    let single_segment = flags as u64 >> 5 & 1;
    let mut end = start + 6 - single_segment + [0, 1, 2, 4][flags & 3] + [single_segment, 2, 4, 8][flags >> 6];
    for _ in 0..most_blocks {
        let block = Some(word_at(end - 1)? >> 8).filter(|it| it >> 1 & 3 != 3 && it >> 3 <= MOST_BLOCK_BYTES)?;
        let (is_last, is_one_repeated_byte) = (block & 1 == 1, block >> 1 & 3 == 1);
        end += 3 + if is_one_repeated_byte { 1 } else { u64::from(block >> 3) };
        if is_last {
            let has_checksum = flags & 4 != 0;
            return Some(Walk::End(end + 4 * u64::from(has_checksum)));
        }
    }
    Some(Walk::Within)
}

pub(super) fn first_frame(object: &Object) -> Option<FrameSize> {
    let (mut bytes, mut tail) = (Vec::new(), [0; 12]);
    object.read_exact_at(&mut tail, object.size().checked_sub(12)?).ok().filter(|()| !announces_zstd_frame(tail))?;
    let mut loaded = Loaded::new(object, 0, &mut bytes);
    let start = find(&mut loaded, 0..STEP_BYTES).ok()??;
    let text_bytes = zstd::zstd_safe::get_frame_content_size(loaded.get(start..start + STEP_BYTES).ok()?).ok()?;
    if text_bytes > Some(MOST_TEXT_BYTES as u64 / 2) {
        return None;
    }
    let end = find(&mut loaded, start + 1..MOST_TEXT_BYTES as u64 / 2 / USUAL_COMPRESSION).ok()??;
    Some(FrameSize { bytes: end - start, text_bytes: text_bytes.unwrap_or(USUAL_COMPRESSION * (end - start)) })
}

pub(super) fn decode(loaded: &mut Loaded, range: Range<u64>, output: &mut Output) -> Result<(), Failure> {
    let Some(start) = (if range.start == 0 { Some(0) } else { find(loaded, range.clone())? }) else { return Ok(()) };
    let (size, mark) = (loaded.object.size(), MARK.to_le_bytes());
    let last = Vec::from_iter(
        memchr::memmem::rfind_iter(loaded.get(start..range.end)?, &mark).take(2).map(|it| start + it as u64),
    );
    loaded.expect_frame(last.first().copied().unwrap_or(start), last.get(1).copied())?;
    let end = find(loaded, range.end..size)?.unwrap_or(size);
    let mut decoder = zstd::Decoder::with_buffer(loaded.get(start..end)?).map_err(|_| Failure::Unusual)?;
    decoder.window_log_max(USUAL_ZSTD_WINDOW_BYTES.ilog2()).map_err(|_| Failure::Unusual)?;
    output.add(decoder)
}

/// Gives the first offset in a range at which a frame with text seems to start.
fn find(loaded: &mut Loaded, among: Range<u64>) -> Result<Option<u64>, Failure> {
    for step in (among.start..among.end.min(loaded.object.size())).step_by(STEP_BYTES as usize) {
        let bytes = loaded.get(step..among.end.min(step + STEP_BYTES) + 3)?;
        for start in Vec::from_iter(memchr::memmem::find_iter(bytes, &MARK.to_le_bytes())) {
            if is_start(loaded, step + start as u64)? {
                return Ok(Some(step + start as u64));
            }
        }
    }
    Ok(None)
}

fn is_start(loaded: &mut Loaded, start: u64) -> Result<bool, Failure> {
    let (size, mut failure) = (loaded.object.size(), None);
    let mut word_at = |offset| {
        let bytes = loaded.get(offset..offset + 4).map_err(|it| failure = Some(it)).ok()?;
        Some(u32::from_le_bytes(*bytes.first_chunk()?))
    };
    let is_start = match walk(start, PROOF_BLOCKS, &mut word_at) {
        Some(Walk::End(end)) => {
            end == size || word_at(end).is_some_and(|it| it == MARK || SKIPPABLE_MARKS.contains(&it))
        }
        walk => walk.is_some(),
    };
    failure.map_or(Ok(is_start), Err)
}
