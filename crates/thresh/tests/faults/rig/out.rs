//! Records which files are synced and renamed in an output folder, and injects the faults of such folders.
//!
//! It does so by replacing the C library's `fsync`, `fdatasync`, `sync_file_range`, `pwrite64` and `rename`, which nodes call
//! for that folder. Spills are written in the same way, so they are held up here too.

use std::collections::BTreeMap;
use std::ffi::{CStr, OsStr, c_char, c_int, c_long, c_void};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use thresh_cluster::CONTIGS;
use xxhash_rust::xxh3::xxh3_64;

use super::{DiskFault, Event, OutEvent, OutFault, POLL, RIG, VARIABLE, disk};

/// Gives the name of the folder, if this process is a node and the folder is an output folder.
fn watched(folder: &Path) -> Option<String> {
    let name = folder.file_name()?.to_str()?;
    (name.starts_with("out") && std::env::var_os(VARIABLE).is_some()).then(|| name.to_owned())
}

/// What a sync that began now would make durable.
fn about_to_sync(descriptor: c_int) -> Option<Event> {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&link).ok()?;
    if let Some(out) = watched(&path) {
        let names = fs::read_dir(&link).ok()?.flatten().map(|entry| entry.file_name().display().to_string());
        return Some(Event::Out(out, OutEvent::NamesSynced(names.collect())));
    }
    // The receipt is drafted in a hidden folder inside OUT.
    let out = path.ancestors().skip(1).take(2).find_map(watched)?;
    Some(Event::Out(out, OutEvent::ContentSynced(xxh3_64(&fs::read(&link).ok()?))))
}

/// Takes the time that a slow disk would take to write what is left of the largest draft, up to an offset.
fn crawl(descriptor: c_int, end: u64) {
    static WRITTEN: Mutex<Option<(PathBuf, u64)>> = Mutex::new(None);
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let Some(out) = path.parent().filter(|out| watched(out).is_some() && fault() == Some(OutFault::SyncsCrawl)) else {
        return;
    };
    let size = |path: &PathBuf| fs::metadata(path).map_or(0, |it| it.len());
    let largest = || fs::read_dir(out).unwrap().flatten().map(|entry| entry.path()).max_by_key(size).unwrap();
    let (mut written, end) = (WRITTEN.lock(), end.min(size(&path)));
    let (slow, before) = written.get_or_insert_with(|| (largest(), 0));
    if *slow == path {
        let part = end.saturating_sub(std::mem::replace(before, end)) as f64 / size(&path) as f64;
        drop(written);
        RIG.record(Event::OutFailed(OutFault::SyncsCrawl));
        std::thread::sleep(std::time::Duration::from_secs_f64(24.0 * part));
    }
}

#[unsafe(no_mangle)]
extern "C" fn sync_file_range(descriptor: c_int, offset: i64, count: i64, flags: u32) -> c_int {
    if flags & libc::SYNC_FILE_RANGE_WAIT_AFTER != 0 {
        crawl(descriptor, (offset + count) as u64);
    }
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_sync_file_range, descriptor, offset, count, flags) as c_int }
}

fn is_scratch(descriptor: c_int) -> bool {
    fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|it| it.to_string_lossy().ends_with("(deleted)"))
}

fn sync(call: c_long, descriptor: c_int) -> c_int {
    crawl(descriptor, u64::MAX);
    if std::env::var_os(VARIABLE).is_some()
        && let Some(&fault) = RIG.script().disks.get(&RIG.node)
        && let Some(error) = match fault {
            DiskFault::Unusable(error) => Some(error),
            DiskFault::OnlyReadable => Some(Some(libc::EIO)),
            DiskFault::FullFromTheStart | DiskFault::FullAndBatchesFail if is_scratch(descriptor) => {
                Some(Some(libc::ENOSPC))
            }
            _ => None,
        }
        && fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|it| it.to_string_lossy().contains("/state"))
    {
        error.is_none().then(|| disk::hang_while(fault));
        // SAFETY: the pointer is to this thread's `errno`.
        unsafe { *libc::__errno_location() = error.unwrap_or(libc::EIO) };
        return -1;
    }
    let is_contigs = |path: PathBuf| path.to_string_lossy().ends_with(CONTIGS);
    if fault() == Some(OutFault::Full) && fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(is_contigs) {
        RIG.record(Event::OutFailed(OutFault::Full));
        // SAFETY: the pointer is to this thread's `errno`.
        unsafe { *libc::__errno_location() = libc::ENOSPC };
        return -1;
    }
    let event = about_to_sync(descriptor);
    // SAFETY: both calls take a descriptor, and no pointer.
    let result = unsafe { libc::syscall(call, descriptor) } as c_int;
    event.filter(|_| result == 0).into_iter().for_each(|event| RIG.record(event));
    result
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync(libc::SYS_fsync, descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync(libc::SYS_fdatasync, descriptor)
}

/// # Safety
///
/// As for the C function: both are strings that end in a zero.
#[unsafe(no_mangle)]
unsafe extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    // SAFETY: the caller guarantees that both pointers are to strings that end in a zero.
    let path = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(to) }.to_bytes()));
    // Nodes name a folder by its descriptor.
    let folder = path.parent().and_then(|folder| folder.canonicalize().ok());
    if let Some((out, name)) = folder.as_deref().and_then(watched).zip(path.file_name()) {
        RIG.record(Event::Out(out, OutEvent::Naming(name.display().to_string())));
    }
    // SAFETY: the caller guarantees that both pointers are to strings that end in a zero.
    let (result, from) = unsafe { (libc::renameat(libc::AT_FDCWD, from, libc::AT_FDCWD, to), CStr::from_ptr(from)) };
    let from = Path::new(OsStr::from_bytes(from.to_bytes())).file_name().unwrap_or_default().to_string_lossy();
    if from.starts_with("part-") && fault() == Some(OutFault::MovesCrawl) {
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
    let is_hanging = || fault() == Some(OutFault::HangsInSwap);
    if result == 0 && from == CONTIGS && is_hanging() {
        RIG.record(Event::OutFailed(OutFault::HangsInSwap));
        while is_hanging() {
            std::thread::sleep(POLL);
        }
    }
    result
}

fn fault() -> Option<OutFault> {
    std::env::var_os(VARIABLE).and_then(|_| RIG.script().outs.get(&RIG.node).copied())
}

/// The drafts that others see, by the descriptors that now lead to private files in their place.
static SHARED_DRAFTS: Mutex<BTreeMap<c_int, File>> = Mutex::new(BTreeMap::new());

/// # Safety
///
/// As for the C function: `bytes` points to `count` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, count: usize, offset: i64) -> isize {
    // SAFETY: each caller gives a pointer to `count` bytes.
    let write = |descriptor: c_int, bytes: *const c_void| unsafe {
        libc::syscall(libc::SYS_pwrite64, descriptor, bytes, count, offset)
    };
    let link = format!("/proc/self/fd/{descriptor}");
    if fs::read_link(&link).is_ok_and(|path| disk::is_spill(&path)) && std::env::var_os(VARIABLE).is_some() {
        disk::hang_while(DiskFault::AllSpillingHangs);
        // The threads of the program have no names.
        if std::thread::current().name().is_some() {
            disk::hang_while(DiskFault::SpillingHangs);
        }
    }
    let is_in_out = fs::read_link(&link).is_ok_and(|path| path.parent().and_then(watched).is_some());
    match is_in_out.then(fault).flatten() {
        Some(fault @ (OutFault::Stale | OutFault::ReadOnly | OutFault::NoDescriptors)) => {
            let errno = match fault {
                OutFault::Stale => libc::ESTALE,
                OutFault::ReadOnly => libc::EROFS,
                _ => libc::EMFILE,
            };
            RIG.record(Event::OutFailed(fault));
            // SAFETY: the pointer is to this thread's `errno`.
            unsafe { *libc::__errno_location() = errno };
            return -1;
        }
        Some(OutFault::OwnView) => {
            let mut drafts = SHARED_DRAFTS.lock();
            let shared = drafts.entry(descriptor).or_insert_with(|| {
                let (shared, own) =
                    (File::options().write(true).open(&link), tempfile::tempfile_in(RIG.board.join("out")));
                // SAFETY: the call takes no pointer, and the descriptor stays open for its owner.
                unsafe { libc::dup2(own.as_ref().unwrap().as_raw_fd(), descriptor) };
                RIG.record(Event::OutFailed(OutFault::OwnView));
                shared.unwrap()
            });
            write(shared.as_raw_fd(), vec![0_u8; count].as_ptr().cast());
        }
        Some(OutFault::HangsInSwap | OutFault::Full | OutFault::MovesCrawl | OutFault::SyncsCrawl) | None => {}
    }
    write(descriptor, bytes) as isize
}
