//! Finds the parts of a file of zstd or xz that may have been joined from several, each with a window of its own.

use std::iter::successors;
use std::path::Path;

use crate::compression::{Codec, long_window_of};
use crate::frames::xz;
use crate::frames::zstd::{self, Walk};
use crate::object::Object;

/// The memory that is needed to read a file of which any part was compressed with a long window, as by `zstd --long`. It is 0 for
/// any other, and for one that cannot be read. zstd takes one short read for each block, and the search ends once `may_read` says no.
pub fn longest_window_bytes(path: &Path, may_read: &dyn Fn() -> bool) -> u64 {
    if !may_read() {
        return 0;
    }
    let Ok(object) = Object::open(path) else { return 0 };
    let head_at = |offset| {
        let mut head = vec![0; object.size().saturating_sub(offset).min(256) as usize];
        object.read_exact_at(&mut head, offset).map_or(Vec::new(), |()| head)
    };
    let read = |offset, bytes: &mut [u8]| may_read().then(|| object.read_exact_at(bytes, offset).ok())?;
    let word_at = |offset| Some([0; 4]).and_then(|mut it| read(offset, &mut it).map(|()| u32::from_le_bytes(it)));
    let next_frame = |&start: &u64| match zstd::walk(start, usize::MAX, word_at)? {
        Walk::End(end) => Some(end),
        Walk::Within => None,
    };
    let earlier_stream = |&end: &u64| Some(xz::Stream::before(end, read)?.start);
    let window_at = |start| long_window_of(&head_at(start));
    let longest = match Codec::detect(&head_at(0)) {
        Codec::Zstd => successors(Some(0), next_frame).map(window_at).max(),
        Codec::Xz => successors(Some(object.size()), earlier_stream).chain([0]).map(window_at).max(),
        _ => None,
    };
    longest.unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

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
