//! Lets a test act before each call that its thread makes to a file, by replacing those functions of the C library.

use std::cell::Cell;
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// It is told what is about to be synced, if the call is a sync. The call fails with the code that it gives, if any.
type Watcher<'a> = dyn FnMut(Option<PathBuf>) -> Option<c_int> + 'a;

thread_local! {
    static WATCHER: Cell<Option<*mut Watcher<'static>>> = const { Cell::new(None) };
    /// The inode of a file that is renamed when it is deleted, as NFS does with one that some process has open.
    pub static OPEN_ON_NFS: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs `work`, and calls `watcher` before each of its calls. The watcher's own calls are not watched.
pub fn watching<T>(watcher: &mut Watcher, work: impl FnOnce() -> T) -> T {
    struct Stop;
    impl Drop for Stop {
        fn drop(&mut self) {
            WATCHER.set(None);
        }
    }
    let _stop = Stop;
    // SAFETY: only the lifetime changes, and `_stop` takes the pointer away before the borrow ends.
    WATCHER.set(Some(unsafe { std::mem::transmute::<*mut Watcher, *mut Watcher<'static>>(watcher) }));
    work()
}

/// Gives whether the call is to fail.
fn is_failing(synced: Option<c_int>) -> bool {
    let Some(watcher) = WATCHER.take() else { return false };
    let synced = synced.map(|descriptor| std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap());
    // SAFETY: `watching` still borrows the watcher, and no other call can reach it while it is taken.
    let code = unsafe { (*watcher)(synced) };
    WATCHER.set(Some(watcher));
    // SAFETY: the pointer is to this thread's `errno`.
    code.inspect(|&code| unsafe { *libc::__errno_location() = code }).is_some()
}

macro_rules! replace {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty = $call:ident($($value:expr),*);)*) => {$(
        /// # Safety
        ///
        /// As for the C function.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> $result {
            // SAFETY: the system call takes the pointers that the C function takes.
            if is_failing(None) { -1 } else { unsafe { libc::syscall(libc::$call, $($value),*) as $result } }
        }
    )*};
}

const HERE: c_int = libc::AT_FDCWD;
type Name = *const c_char;

replace! {
    rename(from: Name, to: Name) -> c_int = SYS_renameat2(HERE, from, HERE, to, 0);
    rmdir(name: Name) -> c_int = SYS_unlinkat(HERE, name, libc::AT_REMOVEDIR);
    mkdir(name: Name, mode: c_uint) -> c_int = SYS_mkdirat(HERE, name, mode);
    open64(name: Name, flags: c_int, mode: c_uint) -> c_int = SYS_openat(HERE, name, flags, mode);
    read(file: c_int, bytes: *mut c_void, count: usize) -> isize = SYS_read(file, bytes, count);
    write(file: c_int, bytes: *const c_void, count: usize) -> isize = SYS_write(file, bytes, count);
    statx(at: c_int, name: Name, flags: c_int, mask: c_uint, found: *mut c_void) -> c_int =
        SYS_statx(at, name, flags, mask, found);
}

/// # Safety
///
/// As for the C function.
#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(name: Name) -> c_int {
    if is_failing(None) {
        return -1;
    }
    // SAFETY: the caller gives a string that ends in a zero.
    let path = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes()));
    if OPEN_ON_NFS.get().is_some_and(|inode| path.symlink_metadata().is_ok_and(|it| it.ino() == inode)) {
        return -c_int::from(std::fs::rename(path, path.with_file_name(".nfs0001")).is_err());
    }
    // SAFETY: the system call takes the pointer that the C function takes.
    unsafe { libc::syscall(libc::SYS_unlinkat, HERE, name, 0) as c_int }
}

/// No test here cuts the real power, so nothing need reach the disk.
#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    -c_int::from(is_failing(Some(file)))
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    fsync(file)
}
