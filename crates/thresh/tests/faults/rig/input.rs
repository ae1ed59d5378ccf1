//! Damages what a node reads from an input, as a bad disk or cache would: the file's times stay as they are. It also
//! holds up the reading of spills, and fails that of manifests.
//!
//! It does so by replacing the C library's `pread64`.

use std::ffi::{c_int, c_void};

use super::{DiskFault, RIG, VARIABLE, disk};

/// # Safety
///
/// As for the C function: `buffer` has room for `count` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, buffer: *mut c_void, count: usize, offset: i64) -> isize {
    // SAFETY: the caller guarantees that the buffer has room.
    let filled = unsafe { libc::syscall(libc::SYS_pread64, descriptor, buffer, count, offset) } as isize;
    if filled > 0 && std::env::var_os(VARIABLE).is_some() {
        let path = std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
        if disk::is_spill(&path) {
            disk::hang_while(DiskFault::SpilledReadsHang);
            disk::crawl_while(DiskFault::SpilledReadsCrawl);
        }
        if path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("manifest-"))
            && let Some(DiskFault::Unusable(Some(_))) = RIG.script().disks.get(&RIG.node)
        {
            // SAFETY: the pointer is to this thread's `errno`.
            unsafe { *libc::__errno_location() = libc::EIO };
            return -1;
        }
        if path.extension().is_some_and(|extension| extension == "fq") {
            // SAFETY: the kernel has just written so many bytes there.
            let bytes = unsafe { std::slice::from_raw_parts_mut(buffer.cast::<u8>(), filled as usize) };
            for damage in RIG.script().damage.iter().filter(|damage| path.ends_with(&damage.file)) {
                let placed = bytes.iter_mut().zip(offset as u64..);
                placed.filter(|(_, at)| damage.range.contains(at)).for_each(|(byte, _)| *byte = damage.byte);
            }
        }
    }
    filled
}
