//! The state folder, in which a job keeps what it needs to resume.
//!
//! ```text
//! secret        the job's secret, unless it was given in another file
//! peers         every node's address and the job's name, for clients
//! launch.json   what `assemble` gave the nodes that it started
//! rendezvous-*/ where the tasks of `srun` find each other
//! node-N/       one node's saved batches and checkpoints, its `pid`, and notes on what it was started with
//! node-N.of-*/  the same of another job, set aside until that job is resumed
//! .thresh-*     marks, which say which of these thresh has made, and for which job
//! ```
//!
//! The user's own files may be here too, even under these names. [`thresh_files`] tells them apart.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use thresh_cluster::{Declared, JobSpec, SourceKind};
use thresh_files::{Mark, MarkedFolder, NodeFiles, SharedFolder};
use thresh_transport::Secret;

use crate::args::Job;
use crate::input_size::InputSize;
use crate::lock::FolderLock;

/// The name of the state folder in OUT, where it is unless the user says otherwise.
pub const STATE: &str = "state";
pub const SECRET: &str = "secret";
pub const PEERS: &str = "peers";
/// In [`PEERS`], this comes between the addresses and the name. They are in one file so that they change together.
pub const BEFORE_NAME: &str = "\n# job ";
pub const LAUNCH: &str = "launch.json";

const NODE_PREFIX: &str = "node-";
const BATCHES: &str = "batches-";

/// Two copies of a file's batches are smaller than this many times the file, unless it is compressed unusually well.
const MOST_GROWTH: u64 = 8;

#[derive(Clone)]
pub struct StateDir(SharedFolder);

impl StateDir {
    pub fn create(path: &Path) -> Result<Self> {
        let made = SharedFolder::create(path).map(Self);
        made.with_context(|| format!("cannot make {}; choose another --state-dir", path.display()))
    }

    /// The one that `--state-dir` names, or else the one in OUT.
    pub fn of(job: &Job) -> Result<Self> {
        Self::create(&job.cluster.state_dir.clone().unwrap_or_else(|| job.assembly.out.join(STATE)))
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn node(&self, node_id: usize) -> NodeDir {
        NodeDir(MarkedFolder::at(self.path().join(format!("{NODE_PREFIX}{node_id}"))))
    }

    /// Where a node's folder waits while a job with another mark uses its name.
    pub fn set_aside(&self, node_id: usize, mark: Mark) -> NodeDir {
        NodeDir(MarkedFolder::at(self.path().join(format!("{NODE_PREFIX}{node_id}.of-{:016x}", mark.job))))
    }

    /// The numbers of the nodes whose folders here are marked, and their marks.
    pub fn marked_nodes(&self) -> Vec<(usize, Mark)> {
        let entries = fs::read_dir(self.path()).into_iter().flatten().flatten();
        let ids = entries.filter_map(|entry| entry.file_name().to_str()?.strip_prefix(NODE_PREFIX)?.parse().ok());
        ids.filter_map(|id| Some((id, self.node(id).mark().ok()??))).collect()
    }

    /// Locks this folder and `out` for one node of a job. Fails if a running node has that node's folder.
    pub fn lock_for(&self, node_id: usize, out: &Path) -> Result<FolderLock> {
        let own = self.node(node_id);
        if own.path().is_dir() {
            FolderLock::exclusive(&[own.path()])?;
        }
        FolderLock::shared(&[out, self.path()])
    }

    /// Gives the path of the job's secret, which is made if it is not there.
    pub fn secret_file(&self, job: &Job) -> Result<PathBuf> {
        let path = job.cluster.secret_file.clone().unwrap_or_else(|| self.path().join(SECRET));
        if job.cluster.secret_file.is_none() {
            self.0.write_once(SECRET, Secret::random_text()?.as_bytes()).map_err(|it| cannot_write(&path, it))?;
        }
        Secret::load_or_create(&path)?;
        Ok(std::path::absolute(path)?)
    }

    /// Fails if the user has a file of one of these names here.
    pub fn ensure_replaceable(&self, names: &[&str]) -> Result<()> {
        Ok(names.iter().try_for_each(|name| self.0.ensure_replaceable(name))?)
    }

    /// Replaces a file in one step, even if other nodes do so at the same time.
    pub fn write(&self, name: &str, content: &str) -> Result<()> {
        self.0.write(name, content.as_bytes()).map_err(|error| cannot_write(&self.path().join(name), error))
    }

    /// Tells clients how to reach the job.
    pub fn write_peers(&self, spec: &JobSpec) -> Result<()> {
        self.write(PEERS, &format!("{}{BEFORE_NAME}{}", spec.peers.join("\n"), spec.name()))
    }

    /// Refuses a new job if the saved batches of the nodes `here`, out of `nodes` that share the inputs, cannot fit.
    pub fn ensure_room(&self, inputs: &[Declared], here: usize, nodes: usize) -> Result<()> {
        let files = inputs.iter().filter_map(|input| match input.kind {
            SourceKind::File(facts) => Some((input.files(), facts.size)),
            _ => None,
        });
        let files: Vec<_> = files.collect();
        let share = |bytes: u64| bytes / nodes as u64 * here as u64;
        let free = rustix::fs::statvfs(self.path()).map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize));
        if share(files.iter().map(|(_, size)| size).sum()) < free / MOST_GROWTH || !self.marked_nodes().is_empty() {
            return Ok(());
        }
        let paths: Vec<_> = files.into_iter().flat_map(|(lane, _)| lane.into_files()).collect();
        let packed =
            paths.par_iter().map(|path| Ok(InputSize::of(Path::new(path))?.packed_bytes())).sum::<Result<u64>>()?;
        let needed = share(packed * nodes.min(2) as u64);
        ensure!(
            needed <= free,
            "the saved reads need about {} in {}, but {} is free; make room, or choose another --state-dir",
            ByteSize(needed),
            self.path().display(),
            ByteSize(free)
        );
        Ok(())
    }

    /// Removes the folders of the job with this mark, except those of nodes that are still running.
    pub fn remove_job(&self, mark: Mark) {
        self.marked_nodes().into_par_iter().filter(|&(_, found)| found == mark).for_each(|(id, _)| {
            let node = self.node(id);
            if let Ok(_lock) = FolderLock::exclusive_at_once(&[node.path()]) {
                node.remove().unwrap_or_else(|error| tracing::warn!("{error:#}"));
            }
        });
    }

    /// Once no node's folder is left, removes the other files that thresh has made here.
    pub fn remove_if_unused(&self) {
        let mut entries = fs::read_dir(self.path()).into_iter().flatten().flatten();
        let is_marked = |path| matches!(MarkedFolder::at(path).mark(), Ok(Some(_)));
        if !entries.any(|it| it.file_name().to_string_lossy().starts_with(NODE_PREFIX) && is_marked(it.path())) {
            // These are small, and the next job can use or replace them.
            let _ = self.0.remove(&[SECRET, PEERS, LAUNCH]);
        }
    }
}

/// The folder of one node.
#[derive(Clone)]
pub struct NodeDir(MarkedFolder);

impl NodeDir {
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Gives `None` if the folder has not been made yet, and fails if the user has something else under its name.
    pub fn mark(&self) -> Result<Option<Mark>> {
        Ok(self.0.mark()?)
    }

    pub fn create(&self, mark: Mark) -> Result<()> {
        self.0.create(mark).map_err(|error| cannot_write(self.path(), error))
    }

    pub fn open(&self) -> Result<NodeFiles> {
        self.0.open().with_context(|| format!("cannot use {}", self.path().display()))
    }

    pub fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.0.write(name, &serde_json::to_vec(value)?).map_err(|error| cannot_write(&self.path().join(name), error))
    }

    pub fn move_to(&self, other: &Self) -> Result<()> {
        Ok(self.0.move_to(&other.0)?)
    }

    pub fn has_saved_reads(&self) -> bool {
        self.0.list().is_ok_and(|names| names.iter().any(|name| name.starts_with(BATCHES)))
    }

    pub fn remove(&self) -> Result<()> {
        let removed = self.0.remove(NodeFiles::is_ours);
        removed.with_context(|| format!("cannot remove {}", self.path().display()))
    }
}

/// Gives `None` if the file is missing or damaged, or if another user could have written it.
pub fn read_json<T: DeserializeOwned>(folder: &Path, name: &str) -> Option<T> {
    serde_json::from_slice(&thresh_files::read_own(folder, name).ok()?).ok()
}

fn cannot_write(path: &Path, cause: io::Error) -> anyhow::Error {
    // A refusal names the file and the remedy by itself.
    if cause.kind() == io::ErrorKind::AlreadyExists {
        return cause.into();
    }
    anyhow::Error::new(cause)
        .context(format!("cannot write {}; make room, or choose another --state-dir", path.display()))
}
