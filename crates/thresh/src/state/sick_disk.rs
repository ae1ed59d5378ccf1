//! Lets a node of `--peers` join its job though its state disk is full, fails or hangs from the start.
//!
//! A new job needs every node, since each names its own reads. So such a node writes nothing in its folder while the job
//! runs. It supplies any reads that only it has, and the others do the rest.
//!
//! The folder is still read, since the others' disks may be old or lost. If that fails too, or the disk hangs, it looks empty
//! to the job. But what is there may come back, so the others keep a record of the job's end, and a job with streams counts
//! on no more than one such node: see [`thresh_cluster::Config::lacks_folder`].

use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use thresh_cluster::{Disk, File};
use thresh_files::NodeFiles;

use crate::process::patience::Patience;
use crate::state::StateDir;

/// However short the pause limit, a busy disk gets this long.
const LEAST_PATIENCE: Duration = Duration::from_secs(20);
/// The notes and the manifest of a node take about this much.
const PROBE_BYTES: usize = 64 << 10;

/// Stands in for a disk that cannot be written. It has no files, unless it has been given some to read.
pub struct SickDisk {
    pub trouble: String,
    cause: ErrorKind,
    folder: Option<Arc<dyn Disk>>,
}

/// One of those files.
struct SickFile {
    file: Arc<dyn File>,
    trouble: String,
}

impl SickDisk {
    /// Tries to write in a state folder, and gives `None` unless its disk is at fault. Half of the pause limit is left
    /// for joining the others.
    pub fn find(folder: &Path, pause_limit: Duration) -> Option<Self> {
        let (patience, probed) =
            (Patience::of_seconds(LEAST_PATIENCE.max(pause_limit / 2).as_secs()), folder.to_owned());
        let sick = |words, cause| Self {
            trouble: format!("cannot write in {}: {words}", folder.display()),
            cause,
            folder: None,
        };
        let error = match patience.wait_for(move || probe(&probed)) {
            Ok(probed) => probed.err()?,
            Err(silence) => return Some(sick(silence.to_string(), silence.kind())).filter(Self::hangs),
        };
        let cause = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>())?;
        Some(sick(cause.to_string(), cause.kind())).filter(|it| it.is_full() || thresh_files::is_disk_failure(cause))
    }

    pub fn is_full(&self) -> bool {
        matches!(self.cause, ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
    }

    pub fn hangs(&self) -> bool {
        self.cause == ErrorKind::TimedOut
    }

    /// Shows the manifest and the saved batches of this folder.
    pub fn read_from(&mut self, folder: impl Disk + 'static) {
        self.folder = Some(Arc::new(folder));
    }

    fn fail<T>(&self) -> io::Result<T> {
        Err(io::Error::other(self.trouble.clone()))
    }
}

fn probe(folder: &Path) -> Result<()> {
    let mut file = thresh_files::scratch_file(StateDir::create(folder)?.path())?;
    file.write_all(&vec![1; PROBE_BYTES])?;
    Ok(file.sync_data()?)
}

impl Disk for SickDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.folder.as_ref().map_or(Ok(Vec::new()), |it| it.list())?;
        names.retain(|name| NodeFiles::is_of_saved_reads(name));
        Ok(names)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.folder.as_ref().map(|it| it.open(name)) {
            None => self.fail(),
            Some(Err(error)) if error.kind() == ErrorKind::NotFound => self.fail(),
            Some(file) => Ok(Arc::new(SickFile { file: file?, trouble: self.trouble.clone() })),
        }
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        self.fail()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        self.fail()
    }

    fn sync(&self) -> io::Result<()> {
        self.folder.as_ref().map_or_else(|| self.fail(), |it| it.sync())
    }
}

impl File for SickFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::Error::other(self.trouble.clone()))
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, bytes)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::Error::other(self.trouble.clone()))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}
