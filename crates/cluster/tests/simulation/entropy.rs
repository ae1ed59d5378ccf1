//! Everything random follows from the seed, even inside libraries.
//!
//! Tokio wakes the waiters of a `watch` in a random order, and hash maps and Raft draw keys and time-outs. All of them
//! ask the C library, whose functions a program may replace. Tokio also mixes in a global counter, which is one reason
//! why each seed gets a process of its own.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;

/// `fastrand`'s generator for this thread is the simulator's one source of chance.
pub fn seed(seed: u64) {
    fastrand::seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
}

pub fn one_in(cases: u32) -> bool {
    fastrand::u32(..cases) == 0
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())].clone()
}

/// Every order of magnitude in the range is about as likely.
pub fn millis(range: RangeInclusive<u64>) -> Duration {
    let [least, most] = [*range.start(), *range.end()].map(|end| (end as f64 + 1.0).ln());
    Duration::from_millis((least + fastrand::f64() * (most - least)).exp().round() as u64 - 1)
}

/// # Safety
///
/// As for the C function: `buffer` has room for `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    // SAFETY: each write is within the caller's buffer.
    (0..length).for_each(|at| unsafe { buffer.add(at).write(fastrand::u8(..)) });
    length as isize
}

/// Nodes tell each other what they have used, so it would show in the trace.
///
/// # Safety
///
/// As for the C function: `usage` may be written.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrusage(_who: libc::c_int, usage: *mut libc::rusage) -> libc::c_int {
    // SAFETY: all zeros is a valid `rusage`.
    unsafe { usage.write_bytes(0, 1) };
    0
}

/// Numbers the files in the order in which they are first seen. The time of birth tells those apart that have had one inode.
fn number_of(file: &libc::statx) -> u64 {
    static NUMBERS: Mutex<BTreeMap<(u64, i64, u32), u64>> = Mutex::new(BTreeMap::new());
    let mut numbers = NUMBERS.lock();
    let next = numbers.len() as u64 + 1;
    *numbers.entry((file.stx_ino, file.stx_btime.tv_sec, file.stx_btime.tv_nsec)).or_insert(next)
}

/// Nodes tell each other the inodes of their results and when they modified them, so the real filesystem and the real
/// clock would show in the trace.
///
/// # Safety
///
/// As for the C function: `path` is a C string, and `facts` may be written.
#[unsafe(no_mangle)]
unsafe extern "C" fn statx(
    folder: i32,
    path: *const libc::c_char,
    flags: i32,
    mask: u32,
    facts: *mut libc::statx,
) -> i32 {
    // SAFETY: the arguments are the caller's, and the kernel has filled in `facts` if it gives 0.
    unsafe {
        let result = libc::syscall(libc::SYS_statx, folder, path, flags, mask, facts);
        if result == 0 {
            ((*facts).stx_mtime.tv_sec, (*facts).stx_mtime.tv_nsec) = (0, 0);
            (*facts).stx_ino = number_of(&*facts);
        }
        result as i32
    }
}
