//! The state folder.
//!
//! ```text
//! secret        the job's secret, unless it was given in another file
//! peers         every node's address, for clients
//! launch.json   what `assemble` gave the nodes that it started
//! node-N/       one node's saved batches and council log, and its `pid`
//! ```

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const SECRET: &str = "secret";
pub const PEERS: &str = "peers";
pub const LAUNCH: &str = "launch.json";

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

    /// Keeps other processes out for as long as the file is open.
    pub fn lock(&self) -> Result<File> {
        let folder = File::open(&self.0)?;
        if let Err(fs::TryLockError::WouldBlock) = folder.try_lock() {
            bail!("{} is in use by a running job; end that, or choose another --state-dir", self.0.display());
        }
        Ok(folder)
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

    /// Removes these nodes' folders, side by side because they are large.
    pub fn remove_nodes(&self, nodes: std::ops::Range<usize>) {
        use rayon::prelude::*;
        nodes.into_par_iter().for_each(|node| drop(fs::remove_dir_all(self.node(node))));
    }

    /// Once no node's folder is left, removes the rest. Files that are not ours stay, and so does their folder.
    pub fn remove_if_unused(&self) {
        let mut entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        if !entries.any(|entry| entry.file_name().to_string_lossy().starts_with("node-")) {
            [SECRET, PEERS, LAUNCH].iter().for_each(|name| drop(fs::remove_file(self.0.join(name))));
            let _ = fs::remove_dir(&self.0);
        }
    }
}
