//! Bounds on the things in an input that can make reading it take any amount of memory.
//!
//! They hold for a whole process, since they follow from its memory. There are none but those of the formats until they are set.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::RwLock;

use crate::builder::BatchBuilder;
use crate::compression::{LONGEST_ZSTD_WINDOW_BYTES, USUAL_ZSTD_WINDOW_BYTES};

/// Without a limit, this bounds only how much of a reference is kept.
const UNLIMITED_SPARE_BYTES: u64 = 16 << 30;

static BATCH_LETTERS: AtomicUsize = AtomicUsize::new(BatchBuilder::MAX_BASES);
static SLICE_TEXT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static PIPE_WINDOW_BYTES: AtomicU64 = AtomicU64::new(LONGEST_ZSTD_WINDOW_BYTES);
static SPARE_BYTES: AtomicU64 = AtomicU64::new(UNLIMITED_SPARE_BYTES);
static SCRATCH_FOLDER: RwLock<Option<PathBuf>> = RwLock::new(None);

/// Says where reading keeps what does not fit in memory, in place of the system's temporary folder, and how much more than its
/// [needs](crate::Input::long_window_bytes) one file may take.
pub fn set_scratch(folder: &Path, spare_bytes: u64) {
    *SCRATCH_FOLDER.write() = Some(folder.to_owned()).filter(|it| *it != Path::new(""));
    SPARE_BYTES.store(spare_bytes, Relaxed);
}

pub(crate) fn scratch_file() -> io::Result<File> {
    thresh_files::scratch_file(&SCRATCH_FOLDER.read().clone().unwrap_or_else(std::env::temp_dir))
}

pub(crate) fn spare_bytes() -> u64 {
    SPARE_BYTES.load(Relaxed)
}

/// Has a record refused if it takes its batch past `batch_letters`, since a record is never split. Also has a gzip file read
/// by one thread if a slice of it has more than `slice_text_bytes`.
pub fn limit_reading(batch_letters: u64, slice_text_bytes: u64) {
    BATCH_LETTERS.store(BatchBuilder::MAX_BASES.min(batch_letters as usize), Relaxed);
    SLICE_TEXT_BYTES.store(slice_text_bytes as usize, Relaxed);
}

/// Has a pipe refused if it was compressed with a longer window than this.
pub fn limit_windows_of_pipes(bytes: u64) {
    PIPE_WINDOW_BYTES.store(bytes.clamp(USUAL_ZSTD_WINDOW_BYTES, LONGEST_ZSTD_WINDOW_BYTES), Relaxed);
}

pub(crate) fn pipe_window_bytes() -> u64 {
    PIPE_WINDOW_BYTES.load(Relaxed)
}

pub(crate) fn batch_letters() -> usize {
    BATCH_LETTERS.load(Relaxed)
}

pub(crate) fn slice_text_bytes() -> usize {
    SLICE_TEXT_BYTES.load(Relaxed)
}
