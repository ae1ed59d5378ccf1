//! Takes the program's own code out of the resident size.
//!
//! A job runs through over 30 MiB of code, of which each phase needs little. The system counts all of it as resident from then on,
//! although it is only the page cache's. Pages that are unmapped stay there, and come back with a cheap fault.

use std::io::Read;
use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::mm::{Advice, madvise};

/// Unmapping the code and faulting a phase's part in again takes about a millisecond, so it is done at most this often.
const INTERVAL: Duration = Duration::from_millis(200);

/// The mapping of the executable's instructions.
pub struct Code {
    addresses: Range<usize>,
    unmapped_at: Mutex<Option<Instant>>,
}

impl Code {
    /// There is none unless they are mapped from a file, which they are not in some packed executables.
    pub fn find() -> Option<Self> {
        let mut maps = String::new();
        thresh_files::open_input("/proc/self/maps").ok()?.read_to_string(&mut maps).ok()?;
        let mut mappings = maps.lines().filter_map(|line| {
            let [range, "r-xp", _, _, inode] = Vec::from_iter(line.split(' ').take(5))[..] else { return None };
            let (start, end) = range.split_once('-').filter(|_| inode != "0")?;
            Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
        });
        let addresses = mappings.find(|it| it.contains(&(Self::find as *const ()).addr()))?;
        Some(Self { addresses, unmapped_at: Mutex::default() })
    }

    /// Unmaps the pages, unless that has just been done. It allocates nothing.
    pub fn unmap(&self) {
        if let Ok(mut last) = self.unmapped_at.try_lock()
            && last.is_none_or(|it| it.elapsed() >= INTERVAL)
        {
            *last = Some(Instant::now());
            let start = std::ptr::without_provenance_mut(self.addresses.start);
            // SAFETY: the pages have never been written, so the file gives them again. If the system refuses, they merely stay.
            let _ = unsafe { madvise(start, self.addresses.len(), Advice::LinuxDontNeed) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_code_leaves_the_resident_size_and_still_runs() {
        let code = Code::find().unwrap();
        let resident_kib = || {
            let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
            let mut lines = maps.lines().skip_while(|it| !it.starts_with(&format!("{:08x}-", code.addresses.start)));
            let size = lines.find_map(|it| it.strip_prefix("Rss:")?.strip_suffix("kB")).unwrap();
            size.trim().parse::<usize>().unwrap()
        };
        for address in code.addresses.clone().step_by(4096) {
            // SAFETY: the mapping can be read.
            unsafe { std::ptr::with_exposed_provenance::<u8>(address).read_volatile() };
        }
        let before = resident_kib();
        code.unmap();
        assert!(resident_kib() < before, "{} KiB of {before}", resident_kib());
    }
}
