//! Makes a command's calls to the filesystem fail, and plays power cuts. `calls.c` does that inside the command.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use super::{Running, Sandbox};

/// It is built with the compiler that links the tests.
static LIBRARY: LazyLock<PathBuf> = LazyLock::new(|| {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let (draft, library) = (folder.join(format!("calls-{}.so", std::process::id())), folder.join("calls.so"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/common/calls.c");
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&draft).status().unwrap().success()
    );
    fs::rename(draft, &library).unwrap();
    library
});

impl Sandbox {
    /// Has a command note what it syncs, for [`Sandbox::empty_unsynced_files`].
    pub fn watch_syncs<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.env("LD_PRELOAD", &*LIBRARY).env("SYNCED", self.path("synced"))
    }

    /// Does that too, and has the command take every filesystem for one of this kind.
    pub fn on_filesystem<'a>(&self, command: &'a mut Command, kind: &str) -> &'a mut Command {
        let (mounts, path) =
            (fs::read_to_string("/proc/self/mountinfo").unwrap(), self.path(&format!("mounts-{kind}")));
        if !path.exists() {
            fs::write(&path, mounts.replace(" - ", &format!(" - {kind} "))).unwrap();
        }
        self.watch_syncs(command).env("MOUNTS", path)
    }

    /// Starts a command for [`Sandbox::has_seen`].
    pub fn start_watched(&self, args: &str) -> Running {
        self.spawn(self.command(args).env("LD_PRELOAD", &*LIBRARY).env("SEEN", self.path("seen")))
    }

    /// Whether such a command has found a file `locked`, or has made a `direct` read.
    pub fn has_seen(&self, what: &str) -> bool {
        fs::read_to_string(self.path("seen")).is_ok_and(|seen| seen.contains(what))
    }

    /// Runs a command in which one call fails, or kills it. Gives `false` if it makes fewer calls than that.
    pub fn run_with_fault(&self, args: &str, call: usize, kills: bool) -> bool {
        self.add_fault(&mut self.command(args), call, kills).output().unwrap();
        self.has_met_fault()
    }

    /// Has one of a command's calls fail, or kill it.
    pub fn add_fault<'a>(&self, command: &'a mut Command, call: usize, kills: bool) -> &'a mut Command {
        self.watch_syncs(command).env("FAULT_AT", call.to_string()).env("FAULT_MET", self.path("fault-met"));
        command.envs(kills.then_some(("FAULT_KILLS", "1")))
    }

    /// Whether any command has come to that call since this was last asked.
    pub fn has_met_fault(&self) -> bool {
        fs::remove_file(self.path("fault-met")).is_ok()
    }

    /// Runs a command that is killed once it has deleted a file with this in its name.
    pub fn run_until_it_deletes(&self, args: &str, name: &str) {
        let output = self.command(args).env("LD_PRELOAD", &*LIBRARY).env("LAST_UNLINK", name).output().unwrap();
        assert_eq!(output.status.code(), None, "{}", String::from_utf8_lossy(&output.stderr));
    }

    /// Puts a copy of one folder in place of another, and takes all of its files for synced.
    pub fn copy_synced(&self, from: &str, to: &str) {
        drop(fs::remove_dir_all(self.path(to)));
        assert!(Command::new("cp").arg("-a").args([self.path(from), self.path(to)]).status().unwrap().success());
        self.take_for_synced(to);
    }

    /// Makes [`Sandbox::empty_unsynced_files`] spare the files that a folder has now.
    pub fn take_for_synced(&self, folder: &str) {
        let notes = String::from_iter(self.files_in(folder).into_iter().map(|(_, note)| note + "\n"));
        self.write("synced", fs::read_to_string(self.path("synced")).unwrap_or_default() + &notes);
    }

    /// Does what a power cut may do to the files in a folder: those that were never synced keep only their names.
    pub fn empty_unsynced_files(&self, folder: &str) {
        let log = self.read("synced");
        let synced = BTreeSet::from_iter(log.lines());
        for (path, _) in self.files_in(folder).into_iter().filter(|(_, note)| !synced.contains(&**note)) {
            File::create(path).unwrap();
        }
    }

    /// All files below a folder, each with the line by which `calls.c` notes that it has been synced.
    fn files_in(&self, folder: &str) -> Vec<(PathBuf, String)> {
        let (mut files, mut left) = (Vec::new(), vec![self.path(folder)]);
        while let Some(path) = left.pop() {
            let found = path.metadata().unwrap();
            let birth = found.created().map_or(0, |time| time.duration_since(UNIX_EPOCH).unwrap().subsec_nanos());
            if found.is_dir() {
                left.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            } else {
                files.push((path, format!("{} {birth}", found.ino())));
            }
        }
        files
    }
}
