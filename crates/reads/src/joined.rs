//! Finds the parts of a file of zstd or xz that may have been joined from several, each with a window of its own.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::compression::{Codec, long_window_of};

/// The memory that is needed to read a file of which any part was compressed with a long window, as by `zstd --long`. It is 0 for
/// any other, and for one that cannot be read. zstd takes one short read for each block, and the search ends once `may_read` says no.
pub fn longest_window_bytes(path: &Path, may_read: &dyn Fn() -> bool) -> u64 {
    if !may_read() {
        return 0;
    }
    let Some(size) = crate::look_at(path).ok().filter(|it| it.is_file()).map(|it| it.len()) else { return 0 };
    let Ok(file) = thresh_files::open_input(path) else { return 0 };
    let file = Joined { file, may_read };
    let window_at = |start| long_window_of(&file.head_at(start));
    let longest = match Codec::detect(&file.head_at(0)) {
        Codec::Zstd => std::iter::successors(Some(0), |&start| file.end_of_zstd_frame(start)).map(window_at).max(),
        Codec::Xz => {
            std::iter::successors(Some(size), |&end| file.start_of_xz_stream(end)).chain([0]).map(window_at).max()
        }
        _ => None,
    };
    longest.unwrap_or(0)
}

struct Joined<'a> {
    file: File,
    may_read: &'a dyn Fn() -> bool,
}

impl Joined<'_> {
    fn head_at(&self, offset: u64) -> Vec<u8> {
        let mut head = [0; 256];
        self.file.read_at(&mut head, offset).map_or(Vec::new(), |count| head[..count].to_vec())
    }

    fn bytes_at(&self, offset: u64, bytes: &mut [u8]) -> Option<()> {
        (self.may_read)().then_some(())?;
        self.file.read_exact_at(bytes, offset).ok()
    }

    fn word_at(&self, offset: u64) -> Option<u64> {
        let mut bytes = [0; 4];
        self.bytes_at(offset, &mut bytes).map(|()| u32::from_le_bytes(bytes).into())
    }

    fn end_of_zstd_frame(&self, start: u64) -> Option<u64> {
        let flags = match self.word_at(start)? {
            0x184d_2a50..=0x184d_2a5f => return Some(start + 8 + self.word_at(start + 4)?),
            0xfd2f_b528 => self.word_at(start + 4)? as usize & 0xff,
            _ => return None,
        };
        // The header goes on with the window, the dictionary and the size of the content, each of which may be absent.
        let single_segment = flags as u64 >> 5 & 1;
        let mut end = start + 6 - single_segment + [0, 1, 2, 4][flags & 3] + [single_segment, 2, 4, 8][flags >> 6];
        loop {
            let block = self.word_at(end - 1)? >> 8;
            let (is_last, is_one_repeated_byte) = (block & 1 == 1, block >> 1 & 3 == 1);
            end += 3 + if is_one_repeated_byte { 1 } else { block >> 3 };
            if is_last {
                let has_checksum = flags & 4 != 0;
                return Some(end + 4 * u64::from(has_checksum));
            }
        }
    }

    /// A stream ends with an index and a footer. The index has a zero, the number of blocks, and the two sizes of each.
    fn start_of_xz_stream(&self, mut end: u64) -> Option<u64> {
        const HEADER_OR_FOOTER_BYTES: u64 = 12;
        const MOST_INDEX_BYTES: u64 = 8 << 20;
        while self.word_at(end.checked_sub(4)?)? == 0 {
            end -= 4;
        }
        let footer = end.checked_sub(HEADER_OR_FOOTER_BYTES)?;
        let index_bytes = Some(4 * (self.word_at(footer + 4)? + 1)).filter(|&it| it <= footer.min(MOST_INDEX_BYTES))?;
        let mut index = vec![0; index_bytes as usize];
        self.bytes_at(footer - index_bytes, &mut index)?;
        let number = |digits: &[u8]| digits.iter().rfold(0, |high, digit| high << 7 | u64::from(digit & 0x7f));
        let mut numbers = index.split_inclusive(|digit| digit & 0x80 == 0).map(number);
        let blocks = numbers.nth(1)? as usize;
        let mut sizes = numbers.step_by(2).take(blocks).chain([HEADER_OR_FOOTER_BYTES]);
        sizes.try_fold(footer - index_bytes, |end, bytes| end.checked_sub(bytes.checked_next_multiple_of(4)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_window_is_found_in_any_stream_of_xz_and_damage_ends_the_search() {
        let (mut rng, file) = (fastrand::Rng::with_seed(1), tempfile::NamedTempFile::new().unwrap());
        let longest = |bytes: &[u8]| {
            file.as_file().write_all_at(bytes, 0).and_then(|()| file.as_file().set_len(bytes.len() as u64)).unwrap();
            longest_window_bytes(file.path(), &|| true)
        };
        for long in 0..4 {
            let mut stream = |part| {
                let text = Vec::from_iter((0..rng.usize(1..3000)).map(|_| b"ACGT"[rng.usize(..4)]));
                liblzma::encode_all(&text[..], if part == long { 7 } else { 1 }).unwrap()
            };
            let mut joined = [stream(0), vec![0; 8], stream(1), stream(2)].concat();
            assert_eq!(longest(&joined), if long < 3 { 16 << 20 } else { 0 });
            for _ in 0..100 {
                *joined.iter_mut().nth_back(rng.usize(..40)).unwrap() = rng.u8(..);
                assert!(longest(&joined) <= 16 << 20);
            }
        }
    }
}
