//! Records which files are synced and renamed in an output folder.
//!
//! It does so by replacing the C library's `fsync`, `fdatasync` and `rename`, which nodes call for that folder.

use std::ffi::{CStr, OsStr, c_char, c_int, c_long};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use super::{Event, OutEvent, RIG, VARIABLE};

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

fn sync(call: c_long, descriptor: c_int) -> c_int {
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
    unsafe { libc::renameat(libc::AT_FDCWD, from, libc::AT_FDCWD, to) }
}
