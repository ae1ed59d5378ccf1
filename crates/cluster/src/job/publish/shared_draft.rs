//! A draft that all the members on its host write into at once.
//!
//! Writes to one file take turns. On a disk that hardly matters, but in a filesystem in memory most of each turn goes
//! into finding pages. There a writer first has the system find them for a mapping, which takes no turn. That is only a
//! hint: nothing is ever written through the mapping, so a full filesystem is an error of the write and not a signal.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

pub(super) struct SharedDraft {
    pub file: Arc<File>,
    finds_pages: bool,
}

impl SharedDraft {
    /// Opens a draft that is to hold so many bytes.
    pub fn open(path: &Path, bytes: u64) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        // Pages beyond the end cannot be mapped. A range that nobody writes is still a hole.
        let finds_pages = system::is_in_memory(&file) && file.set_len(bytes).is_ok();
        Ok(Self { file: Arc::new(file), finds_pages })
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.finds_pages {
            system::find_pages(&self.file, offset, bytes.len());
        }
        self.file.write_all_at(bytes, offset)
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;

    use memmap2::{Advice, MmapOptions};

    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

    pub fn is_in_memory(file: &File) -> bool {
        rustix::fs::fstatfs(file).is_ok_and(|filesystem| filesystem.f_type == TMPFS_MAGIC)
    }

    pub fn find_pages(file: &File, offset: u64, len: usize) {
        let mapping = MmapOptions::new().offset(offset).len(len).map_raw(file);
        let _only_a_hint = mapping.and_then(|mapping| mapping.advise(Advice::PopulateWrite));
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;

    pub fn is_in_memory(_: &File) -> bool {
        false
    }

    pub fn find_pages(_: &File, _: u64, _: usize) {}
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::AsRawFd;

    use rustix::fs::{MemfdFlags, SeekFrom, memfd_create, seek};

    use super::*;

    #[test]
    fn in_memory_a_later_writer_keeps_what_is_there_and_what_is_missing_is_a_hole() {
        // It is larger than a huge page.
        const PIECE: u64 = (5 << 20) + 7;
        let made = memfd_create("draft", MemfdFlags::CLOEXEC).unwrap();
        let path = format!("/proc/self/fd/{}", made.as_raw_fd());
        let write = |piece: u8| {
            let draft = SharedDraft::open(Path::new(&path), 3 * PIECE).unwrap();
            assert!(draft.finds_pages);
            draft.write(u64::from(piece) * PIECE, &vec![piece + 1; PIECE as usize]).unwrap();
            seek(&made, SeekFrom::Hole(0)).unwrap() == 3 * PIECE
        };
        assert_eq!([2, 0, 1].map(write), [false, false, true]);
        assert!(std::fs::read(&path).unwrap() == [1, 2, 3].map(|byte| vec![byte; PIECE as usize]).concat());
    }
}
