//! Takes the files that feed a pipe for inputs of this process, so that private ones close its results.
//!
//! Those are the files of reads that the pipe's writers name or have open, and those of all before them in their pipeline.
//! A script may come to another file at any time, so they are looked at again and again.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

/// The writers are looked at whenever so much has been read. They cannot be further ahead than their pipes hold.
const BYTES_PER_LOOK: usize = 4 << 20;
/// Reading waits no longer for the look at the files, since any of those may be on a filesystem that hangs.
const TIME_TO_LOOK: Duration = Duration::from_secs(2);
/// No word has so many letters that could all be bases.
const FEWEST_BASES: usize = 20;
/// Where a zip file has the name of its first entry, which shows a program in Java or Python.
const FIRST_NAME_IN_ZIP: usize = 30;

/// What the last look has found.
#[derive(Default)]
pub(crate) struct Feeders {
    /// Each process has the pipe that it writes to.
    processes: BTreeSet<(i32, PathBuf)>,
    /// The pipes that they read, and the files that they name or read.
    pipes: BTreeSet<PathBuf>,
    files: BTreeSet<PathBuf>,
    bytes_since: usize,
}

impl Feeders {
    /// Begins with these writers of a pipe, which is named as in `/proc`.
    pub fn add(&mut self, pipe: &Path, writers: impl Iterator<Item = i32>) {
        self.processes.extend(writers.map(|pid| (pid, pipe.to_owned())));
        self.look();
    }

    /// Notes that so many more bytes have come.
    pub fn advance(&mut self, bytes: usize) {
        self.bytes_since += bytes;
        if self.bytes_since >= BYTES_PER_LOOK {
            self.look();
        }
    }

    fn look(&mut self) {
        let earlier = std::mem::take(self);
        self.find(earlier.processes, &earlier.pipes);
        let (new, (done, looking)) = (&self.files - &earlier.files, mpsc::channel());
        if !new.is_empty() {
            std::thread::spawn(move || {
                new.iter().for_each(|file| thresh_files::heed_indirect_input(file, may_be_reads));
                done.send(())
            });
            let _ = looking.recv_timeout(TIME_TO_LOOK);
        }
    }

    /// It asks only `/proc`, which does not hang. A search of all processes is slow, so a pipe gets one only when it is first met.
    /// Its later writers are the children of its earlier ones.
    fn find(&mut self, known: BTreeSet<(i32, PathBuf)>, searched: &BTreeSet<PathBuf>) {
        let mut candidates = Vec::from_iter(known);
        while let Some((pid, pipe)) = candidates.pop() {
            if pid == std::process::id() as i32 || !writes_to(pid, &pipe) || !self.processes.insert((pid, pipe.clone()))
            {
                continue;
            }
            candidates.extend(children_of(pid).into_iter().map(|child| (child, pipe.clone())));
            let folder = fs::read_link(format!("/proc/{pid}/cwd")).unwrap_or_default();
            let words = thresh_files::read_text(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            self.files.extend(words.split('\0').skip(1).map(|word| folder.join(word)));
            let is_only_read = |link: &fs::DirEntry| link.metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR == 0);
            let links = entries(format!("/proc/{pid}/fd").as_ref()).filter(is_only_read);
            for target in links.filter_map(|link| fs::read_link(link.path()).ok()) {
                if target.is_absolute() {
                    self.files.insert(target);
                } else if target.to_string_lossy().starts_with("pipe:")
                    && self.pipes.insert(target.clone())
                    && !searched.contains(&target)
                {
                    candidates.extend(writers_of(&target).map(|pid| (pid, target.clone())));
                }
            }
        }
    }
}

/// Those that its first thread has started, as a shell's are.
fn children_of(pid: i32) -> Vec<i32> {
    let children = thresh_files::read_text(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    children.split_whitespace().filter_map(|it| it.parse().ok()).collect()
}

/// Reads may be wrapped in any way. So every file may hold them, unless its first block is that of a program, or text without bases.
fn may_be_reads(head: &[u8]) -> bool {
    let has = |at: usize, texts: &[&str]| texts.iter().any(|it| head.get(at..at + it.len()) == Some(it.as_bytes()));
    let is_program =
        has(0, &["#!", "\x7fELF"]) || has(0, &["PK\x03\x04"]) && has(FIRST_NAME_IN_ZIP, &["META-INF/", "__main__.py"]);
    let is_binary = head.iter().any(|it| it.is_ascii_control() && !it.is_ascii_whitespace());
    // They must fill a line or a column, since a script may name an adapter.
    let are_bases = |field: &[u8]| field.len() >= FEWEST_BASES && field.iter().all(|it| b"ACGTNacgtn".contains(it));
    let has_bases = head.split(|it| b"\t\r\n".contains(it)).any(are_bases);
    let is_marked = [&b"@"[..], b">", b"-----BEGIN"].iter().any(|it| head.trim_ascii_start().starts_with(it));
    !is_program && (is_binary || has_bases || is_marked)
}

pub(crate) fn entries(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

pub(crate) fn writers_of(pipe: &Path) -> impl Iterator<Item = i32> {
    let pids = entries("/proc".as_ref()).filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter(move |&pid| writes_to(pid, pipe))
}

/// The links are not followed, since another file of the process may be on a filesystem that hangs. Each has the mode in which it is open.
pub(crate) fn writes_to(pid: i32, target: &Path) -> bool {
    entries(format!("/proc/{pid}/fd").as_ref()).any(|link| {
        fs::read_link(link.path()).is_ok_and(|it| it == target)
            && link.metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0)
    })
}
