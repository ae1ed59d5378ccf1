//! Takes the secrets of URLs off the command line, which every user of the host can read.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;

/// In `/proc/self/stat`, the address of the command line is this field after the program's name.
const ADDRESS_FIELD: usize = 45;

/// Makes the system show other arguments than were `given`, as far as they fit. That does nothing where it keeps a process from its memory.
#[expect(clippy::disallowed_methods, reason = "no other user can choose where that path leads")]
pub fn replace(given: &[OsString], shown: &[OsString]) -> Option<()> {
    if given == shown {
        return None;
    }
    let status = thresh_files::read_text("/proc/self/stat").ok()?;
    let address: u64 = status.rsplit_once(')')?.1.split_whitespace().nth(ADDRESS_FIELD)?.parse().ok()?;
    let text_of = |args: &[OsString]| Vec::from_iter(args.iter().flat_map(|it| [it.as_bytes(), b"\0"].concat()));
    let (memory, old) = (File::options().read(true).write(true).open("/proc/self/mem").ok()?, text_of(given));
    let (mut found, mut new) = (vec![0; old.len()], text_of(shown));
    memory.read_exact_at(&mut found, address).ok().filter(|()| found == old)?;
    new.resize(old.len() - 1, 0);
    memory.write_all_at(&new, address).ok()
}
