//! Has the operating system fetch a file ahead of its reader, in large requests. A client of NFS reads only 128 KiB ahead by
//! itself, and the reader would wait for the server each time.

use std::fs::File;
use std::ops::Range;

/// Linux cuts one piece of advice down to the largest request of the device, which is usually about this.
const REQUEST_BYTES: u64 = 1 << 20;
/// A reader is known to want more than a sample once it has come this far, and its file is then kept as far ahead of it.
const AHEAD_BYTES: u64 = 8 * REQUEST_BYTES;

/// Starts to read a range that will be needed soon.
fn prefetch(file: &File, range: Range<u64>) {
    #[cfg(target_os = "linux")]
    for start in range.clone().step_by(REQUEST_BYTES as usize) {
        let length = REQUEST_BYTES.min(range.end - start).try_into().ok();
        let _ = rustix::fs::fadvise(file, start, length, rustix::fs::Advice::WillNeed);
    }
}

/// Does the same, and keeps the system from reading ahead by itself, since what follows is for another host.
pub fn prefetch_only(file: &File, range: Range<u64>) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
    prefetch(file, range);
}

/// Keeps ahead of a reader that goes through a file from its start, and has just `read` this range.
pub fn keep_ahead(file: &File, read: Range<u64>) {
    let fetched =
        |at: u64| if at < AHEAD_BYTES { AHEAD_BYTES } else { at / REQUEST_BYTES * REQUEST_BYTES + AHEAD_BYTES };
    prefetch(file, fetched(read.start)..fetched(read.end));
}
