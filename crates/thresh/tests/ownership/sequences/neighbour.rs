//! A hostile user who can write to OUT and to the state folder, and who knows how thresh recognises its files.
//!
//! Between commands the neighbour plants links, pipes, folders, receipts and marks. During a command, they put links to
//! the user's private files into any node's folder that lets them. They never move or delete the user's files, which
//! would need no help from thresh.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use rustix::fs::{CWD, Mode, mkfifoat};

use super::command::Ending;
use crate::common::Sandbox;
use crate::common::users::*;

const THESIS: &str = "ThreeYearsOfWorkOfWhichThereIsNoOtherCopy";
const NEEDED_IN_OUT: [&str; 6] =
    ["contigs.fa", "graph.gfa", "spectrum.tsv", "run.json", "manifest.json", "thresh-assembly.json"];
const NEEDED_IN_STATE: [&str; 3] = ["secret", "peers", "launch.json"];

#[derive(Clone, Copy, Debug)]
pub enum Trick {
    LinkToFile,
    LinkToHome,
    LinkToNothing,
    LinkToProc,
    NamedPipe,
    OpenFolder,
    OpenFile,
    /// It lists the user's notes.
    Receipt,
}

pub struct Neighbour {
    rng: Rng,
    state_dir: &'static str,
    /// What the neighbour has made and not yet removed, and whether thresh needs its name.
    planted: BTreeMap<PathBuf, bool>,
    history: Vec<(String, Trick)>,
}

pub fn owns(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.uid() == NEIGHBOUR)
}

impl Neighbour {
    /// Makes the shared folders, and the files of the user's that the neighbour is after.
    pub fn move_in(sandbox: &Sandbox, state_dir: &'static str, seed: u64) -> Self {
        let mut rng = Rng::with_seed(!seed);
        for folder in ["out", state_dir].map(|name| sandbox.path(name)) {
            fs::create_dir_all(&folder).unwrap();
            give(&folder, rng.choice([0, USER]).unwrap(), rng.choice([STICKY, PROJECT]).unwrap());
        }
        fs::create_dir(sandbox.path("home")).unwrap();
        give(&sandbox.path("home"), USER, 0o700);
        for name in ["home/thesis", "out/notes"] {
            sandbox.write(name, THESIS);
            give(&sandbox.path(name), USER, 0o600);
        }
        Self { rng, state_dir, planted: BTreeMap::new(), history: Vec::new() }
    }

    /// Plants a few things. Gives all that has been planted so far.
    pub fn meddle(&mut self, sandbox: &Sandbox) -> &[(String, Trick)] {
        for _ in 0..self.rng.usize(..4) {
            let (name, trick, is_needed) = self.choose();
            let path = sandbox.path(&name);
            if acting_as(NEIGHBOUR, || play(sandbox, trick, &path)).is_ok() {
                self.planted.insert(path, is_needed);
                self.history.push((name, trick));
            }
        }
        &self.history
    }

    fn choose(&mut self) -> (String, Trick, bool) {
        use Trick::*;
        let (rng, state) = (&mut self.rng, self.state_dir);
        let trick = [LinkToFile, LinkToHome, LinkToNothing, LinkToProc, NamedPipe, OpenFolder, OpenFile];
        let (trick, numbers) = (rng.choice(trick).unwrap(), [rng.u64(..2), rng.u64(..2), rng.u64(..9)]);
        let lookalike = match rng.u8(..4) {
            0 => forged_name("part-", &numbers, "contigs.fa"),
            1 => forged_name(".thresh-made-", &numbers[2..], "file"),
            2 => format!("job-{:016x}", 3 + numbers[2]),
            _ => forged_name(".draft-", &numbers, "swap"),
        };
        match rng.u8(..24) {
            0 => ("out/thresh-assembly.json".to_owned(), Receipt, true),
            1 => (format!("{state}/job-{:016x}", 2), OpenFolder, false),
            2 => (format!("{state}/secret"), rng.choice([LinkToProc, LinkToFile]).unwrap(), true),
            3 => (format!("out/{}", rng.choice(NEEDED_IN_OUT).unwrap()), trick, true),
            4 => (format!("{state}/{}", rng.choice(NEEDED_IN_STATE).unwrap()), trick, true),
            _ => (format!("{}/{lookalike}", rng.choice(["out", state]).unwrap()), trick, false),
        }
    }

    /// Whether the neighbour has taken a name that a command may need.
    pub fn is_in_the_way(&self) -> bool {
        self.planted.values().any(|&is_needed| is_needed)
    }

    /// Does what a refusal advises.
    pub fn clear_the_way(&mut self) {
        for (path, _) in self.planted.extract_if(.., |_, is_needed| *is_needed) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
    }

    /// Runs a command while the neighbour sets traps, and then checks that the neighbour has gained nothing.
    pub fn lurk_during(&self, sandbox: &Sandbox, run: impl FnOnce() -> Ending + Send, context: &str) -> Ending {
        let (state, has_ended) = (sandbox.path(self.state_dir), AtomicBool::new(false));
        let lurk = || {
            while !has_ended.load(Relaxed) {
                let folders = crate::common::layout::node_folders(&state);
                let is_marked = |it: &&PathBuf| !it.is_symlink() && fs::read_dir(it).is_ok_and(|it| it.count() > 0);
                for folder in folders.iter().filter(is_marked) {
                    let _ = symlink(sandbox.path("home/thesis"), folder.join("manifest-0"));
                }
                std::thread::sleep(Duration::from_millis(1));
            }
        };
        let ending = std::thread::scope(|scope| {
            scope.spawn(|| acting_as(NEIGHBOUR, lurk));
            let ending = scope.spawn(run).join();
            has_ended.store(true, Relaxed);
            ending.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });

        assert_eq!(sandbox.list("home"), ["thesis"], "{context}");
        for name in ["home/thesis", "out/notes"] {
            assert!(fs::read(sandbox.path(name)).is_ok_and(|it| it == THESIS.as_bytes()), "{name}: {context}");
        }
        for path in self.planted.keys() {
            assert!(owns(path), "the neighbour's {} is gone: {context}", path.display());
            let is_filled = !path.is_symlink() && fs::read_dir(path).is_ok_and(|it| it.count() > 0);
            assert!(!is_filled, "thresh has written in the neighbour's {}: {context}", path.display());
        }
        assert!(!ending.has_used_a_secret || !owns(&state.join("secret")), "the secret is the neighbour's: {context}");
        ending
    }
}

/// Fails if the name is taken.
fn play(sandbox: &Sandbox, trick: Trick, path: &Path) -> io::Result<()> {
    let write = |content: &str| io::Write::write_all(&mut fs::File::create_new(path)?, content.as_bytes());
    match trick {
        Trick::LinkToFile => return symlink(sandbox.path("home/thesis"), path),
        Trick::LinkToHome => return symlink(sandbox.path("home"), path),
        Trick::LinkToNothing => return symlink(sandbox.path("home/new"), path),
        Trick::LinkToProc => return symlink("/proc/self/mountstats", path),
        Trick::NamedPipe => mkfifoat(CWD, path, Mode::empty())?,
        Trick::OpenFolder => fs::create_dir(path)?,
        Trick::OpenFile => write(">forged\nACGT\n")?,
        Trick::Receipt => write(&forged_receipt(&sandbox.path("out"), &["notes"]))?,
    }
    fs::set_permissions(path, fs::Permissions::from_mode(0o777))
}
