//! The state folder.
//!
//! ```text
//! secret        the job's secret, unless it was given in another file
//! peers         every node's address, for clients
//! launch.json   what `assemble` gave the nodes that it started
//! meeting-*/    where the tasks of `srun` find each other
//! node-N/       one node's saved batches and council log, its `pid`, and notes on what it was started with
//! ```

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use thresh_cluster::{Declared, SourceKind};

use crate::claim::Claim;
use crate::volume::Volume;

/// Its name in OUT, where it is unless the user says otherwise.
pub const STATE: &str = "state";
pub const SECRET: &str = "secret";
pub const PEERS: &str = "peers";
pub const LAUNCH: &str = "launch.json";

const FIRST_INPUTS: &str = "inputs.json";

/// Two copies of a file's batches are smaller than this many times the file, short of freakish compression.
const MOST_GROWTH: u64 = 8;

/// A folder that only its owner can enter.
#[derive(Clone)]
pub struct StateDir(pub PathBuf);

impl StateDir {
    pub fn create(path: &Path) -> Result<Self> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
        made.with_context(|| format!("cannot make {}; choose another --state-dir", path.display()))?;
        Ok(Self(std::path::absolute(path)?))
    }

    pub fn node(&self, node: usize) -> PathBuf {
        self.0.join(format!("node-{node}"))
    }

    /// Claims this and `out` for one node of a job, unless a running node has that one's folder.
    pub fn claim_for(&self, node: usize, out: &Path) -> Result<Claim> {
        let own = self.node(node);
        if own.exists() {
            Claim::alone(&[&own])?;
        }
        Claim::shared(&[out, &self.0])
    }

    /// Replaces a file in one step, even if other nodes do so at once.
    pub fn write(&self, name: &str, content: &str) -> Result<()> {
        let (draft, path) = (self.0.join(format!("{name}.{}", fastrand::u64(..))), self.0.join(name));
        let written = fs::write(&draft, content).and_then(|()| fs::rename(&draft, &path));
        written.with_context(|| format!("cannot write {}; make room, or choose another --state-dir", path.display()))
    }

    pub fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.write(name, &serde_json::to_string(value)?)
    }

    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        serde_json::from_slice(&fs::read(self.0.join(name)).ok()?).ok()
    }

    /// What a node named when this folder of its own was new.
    pub fn first_inputs(&self) -> Option<Vec<Declared>> {
        self.read_json(FIRST_INPUTS)
    }

    /// Only the first are kept, since the saved batches are of those, whatever a later attempt has named.
    pub fn note_inputs(&self, inputs: &[Declared]) -> Result<()> {
        if self.first_inputs().is_some() { Ok(()) } else { self.write_json(FIRST_INPUTS, &inputs) }
    }

    /// Refuses a new job if the saved batches of the nodes `here`, out of `nodes`, cannot fit.
    pub fn ensure_room(&self, inputs: &[Declared], here: usize, nodes: usize) -> Result<()> {
        let files = inputs.iter().filter_map(|input| match input.kind {
            SourceKind::File(facts) => Some((input.files(), facts.size)),
            _ => None,
        });
        let files: Vec<_> = files.collect();
        let share = |bytes: u64| bytes / nodes as u64 * here as u64;
        let free = rustix::fs::statvfs(&self.0).map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize));
        if share(files.iter().map(|(_, size)| size).sum()) < free / MOST_GROWTH || self.has_nodes() {
            return Ok(());
        }
        let paths: Vec<_> = files.into_iter().flat_map(|(lane, _)| lane.into_files()).collect();
        let packed =
            paths.par_iter().map(|path| Ok(Volume::of(Path::new(path))?.packed_bytes())).sum::<Result<u64>>()?;
        let needed = share(packed * nodes.min(2) as u64);
        ensure!(
            needed <= free,
            "the saved reads need about {} in {}, but {} is free; make room, or choose another --state-dir",
            ByteSize(needed),
            self.0.display(),
            ByteSize(free)
        );
        Ok(())
    }

    /// Removes these nodes' folders, side by side because they are large.
    pub fn remove_nodes(&self, nodes: std::ops::Range<usize>) {
        nodes.into_par_iter().map(|node| self.node(node)).for_each(|folder| {
            let files: Vec<_> = fs::read_dir(&folder).into_iter().flatten().flatten().collect();
            files.par_iter().for_each(|file| drop(fs::remove_file(file.path())));
            let _ = fs::remove_dir_all(folder);
        });
    }

    /// Removes the folders of nodes that are not running, and then the rest if nothing else is left.
    pub fn remove_idle_nodes(&self) {
        for folder in self.node_folders() {
            if let Ok(_claim) = Claim::alone(&[&folder]) {
                let _ = fs::remove_dir_all(folder);
            }
        }
        self.remove_if_unused();
    }

    fn node_folders(&self) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("node-")).map(|entry| entry.path())
    }

    fn has_nodes(&self) -> bool {
        self.node_folders().next().is_some()
    }

    /// Once no node's folder is left, removes the rest. Files that are not ours stay, and so does their folder.
    pub fn remove_if_unused(&self) {
        if !self.has_nodes() {
            [SECRET, PEERS, LAUNCH].iter().for_each(|name| drop(fs::remove_file(self.0.join(name))));
            let _ = fs::remove_dir(&self.0);
        }
    }
}
