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

    /// It asks only `/proc`, which does not hang. A search of all processes is slow, so a pipe gets one only when it is first met,
    /// together with the others of that depth. Its later writers are the children of its earlier ones.
    ///
    /// Each process is inspected once. One that keeps starting others, and talks to them, would otherwise have new pipes every time.
    fn find(&mut self, known: BTreeSet<(i32, PathBuf)>, searched: &BTreeSet<PathBuf>) {
        let (mut candidates, mut inspected) = (Vec::from_iter(known), BTreeSet::new());
        let mut new_pipes = BTreeSet::new();
        while let Some((pid, pipe)) = candidates.pop() {
            if pid != std::process::id() as i32 && writes_to(pid, &pipe) && self.processes.insert((pid, pipe.clone())) {
                candidates.extend(children_of(pid).into_iter().map(|child| (child, pipe.clone())));
                if inspected.insert(pid) {
                    new_pipes.extend(self.inspect(pid).into_iter().filter(|it| !searched.contains(it)));
                }
            }
            if candidates.is_empty() && !new_pipes.is_empty() {
                candidates = writers_of(&std::mem::take(&mut new_pipes));
            }
        }
    }

    /// Notes what a process names or reads, and gives the pipes among that which this look has not met yet.
    fn inspect(&mut self, pid: i32) -> Vec<PathBuf> {
        let folder = fs::read_link(format!("/proc/{pid}/cwd")).unwrap_or_default();
        let words = thresh_files::read_text(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        self.files.extend(words.split('\0').skip(1).map(|word| folder.join(word)));
        let read = links_of(pid).filter(|link| link.metadata().is_ok_and(|it| !is_written(&it)));
        let (files, others): (Vec<_>, Vec<_>) =
            read.filter_map(|link| fs::read_link(link.path()).ok()).partition(|target| target.is_absolute());
        self.files.extend(files);
        let pipes = others.into_iter().filter(|it| it.to_string_lossy().starts_with("pipe:"));
        pipes.filter(|it| self.pipes.insert(it.clone())).collect()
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

/// Searches all processes. Gives each writer with the pipe that it writes to.
pub(crate) fn writers_of(pipes: &BTreeSet<PathBuf>) -> Vec<(i32, PathBuf)> {
    let pids = entries("/proc".as_ref()).filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.flat_map(|pid| written_by(pid, |it| pipes.contains(it)).map(move |pipe| (pid, pipe))).collect()
}

fn writes_to(pid: i32, target: &Path) -> bool {
    written_by(pid, |it| it == target).next().is_some()
}

/// The links are not followed, since another file of the process may be on a filesystem that hangs.
fn written_by(pid: i32, is_wanted: impl Fn(&Path) -> bool) -> impl Iterator<Item = PathBuf> {
    links_of(pid).filter_map(move |link| {
        let target = fs::read_link(link.path()).ok()?;
        (is_wanted(&target) && link.metadata().is_ok_and(|it| is_written(&it))).then_some(target)
    })
}

fn links_of(pid: i32) -> impl Iterator<Item = fs::DirEntry> {
    entries(format!("/proc/{pid}/fd").as_ref())
}

/// A link has the mode in which its file is open.
fn is_written(link: &fs::Metadata) -> bool {
    link.mode() & libc::S_IWUSR != 0
}
