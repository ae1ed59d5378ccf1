//! Lets a node of `--peers` join its job though its state disk is full, fails or hangs from the start.
//!
//! A new job needs every node, since each names its own reads. So such a node goes without its folder, and leaves whatever
//! may be there alone while the job runs. To the job, it has lost its disk and has a new one that takes no writes: it supplies any reads that
//! only it has, and the others do the rest. But what is in that folder may come back, so the others keep a record of the
//! job's end, and a job with streams counts on no more than one such node: see [`thresh_cluster::Config::lacks_folder`].

use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use thresh_cluster::{Disk, File};

use crate::state::StateDir;

/// However short the pause limit, a busy disk gets this long.
const LEAST_PATIENCE: Duration = Duration::from_secs(20);
/// The notes and the manifest of a node take about this much.
const PROBE_BYTES: usize = 64 << 10;

/// Stands in for a disk that cannot be used. It has no files, and every write fails.
pub struct SickDisk {
    pub trouble: String,
    pub is_full: bool,
}

impl SickDisk {
    /// Tries to write in a state folder, and gives `None` unless its disk is at fault. Half of the pause limit is left
    /// for joining the others.
    pub fn find(folder: &Path, pause_limit: Duration) -> Option<Self> {
        let (patience, (sender, result), probed) =
            (LEAST_PATIENCE.max(pause_limit / 2), mpsc::channel(), folder.to_owned());
        std::thread::spawn(move || sender.send(probe(&probed)));
        let sick = |cause, is_full| Self { trouble: format!("cannot write in {}: {cause}", folder.display()), is_full };
        // Seconds are counted one by one, so that a stop of this process does not count.
        let Some(result) = (0..patience.as_secs()).find_map(|_| result.recv_timeout(Duration::from_secs(1)).ok())
        else {
            return Some(sick(format!("no answer for {patience:.0?}"), false));
        };
        let error = result.err()?;
        let cause = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>())?;
        let is_full = matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        (is_full || thresh_files::is_disk_failure(cause)).then(|| sick(cause.to_string(), is_full))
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
        Ok(Vec::new())
    }

    fn open(&self, _: &str) -> io::Result<Arc<dyn File>> {
        self.fail()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        self.fail()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        self.fail()
    }

    fn sync(&self) -> io::Result<()> {
        self.fail()
    }
}
