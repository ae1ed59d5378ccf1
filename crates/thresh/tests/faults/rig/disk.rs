//! A disk that fills up or fails, and that says what has been synced.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use thresh_cluster::{Disk, File};

use super::{DiskFault, Event, POLL, RIG};

pub struct Unreliable(Arc<dyn Disk>);

struct UnreliableFile {
    sound: Arc<dyn File>,
    name: String,
}

fn unless(fault: DiskFault) -> io::Result<()> {
    if RIG.script().disks.get(&RIG.node) != Some(&fault) {
        return Ok(());
    }
    RIG.record(Event::DiskFailed(fault));
    Err(if fault == DiskFault::Full { ErrorKind::StorageFull.into() } else { io::Error::from_raw_os_error(libc::EIO) })
}

pub fn hang_while(fault: DiskFault) {
    while unless(fault).is_err() {
        std::thread::sleep(100 * POLL);
    }
}

pub fn crawl_while(fault: DiskFault) {
    if unless(fault).is_err() {
        std::thread::sleep(10 * POLL);
    }
}

/// Whether this is a file of spills, which has no name.
pub fn is_spill(path: &Path) -> bool {
    path.to_str().is_some_and(|path| path.contains("/node-") && path.ends_with("(deleted)"))
}

impl Unreliable {
    pub fn new(sound: Arc<dyn Disk>) -> Self {
        if unless(DiskFault::WritesLinger).is_err() {
            let disk = sound.clone();
            std::thread::spawn(move || while disk.open("manifest-1").is_ok() {});
        }
        Self(sound)
    }
}

impl Disk for Unreliable {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(UnreliableFile { sound: self.0.open(name)?, name: name.to_owned() }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn sync(&self) -> io::Result<()> {
        unless(DiskFault::SyncsFail).and_then(|()| self.0.sync())
    }

    fn restore_notes(&self) -> io::Result<bool> {
        self.0.restore_notes()
    }

    fn begin_anew(&self, other_job: u64) -> io::Result<bool> {
        self.0.begin_anew(other_job)
    }

    fn note_team(&self, epoch: u64, hosts: usize) {
        self.0.note_team(epoch, hosts);
    }
}

impl File for UnreliableFile {
    fn size(&self) -> io::Result<u64> {
        self.sound.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.sound.truncate(size)
    }

    fn is_deleted(&self) -> bool {
        self.sound.is_deleted()
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if self.name.starts_with("batches-") {
            hang_while(DiskFault::ReadsHang);
            crawl_while(DiskFault::ReadsCrawl);
            unless(DiskFault::BatchesFail).and_then(|()| unless(DiskFault::FullAndBatchesFail))?;
            for (at, fault) in [(0, DiskFault::BadHeader), (2000, DiskFault::BadSectors), (6096, DiskFault::BadSectors)]
            {
                if (offset..offset + bytes.len() as u64).contains(&at) {
                    unless(fault)?;
                }
            }
        }
        unless(DiskFault::ReadsFail).and_then(|()| self.sound.read_at(offset, bytes))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.name.starts_with("batches-") {
            hang_while(DiskFault::BatchWritesHang);
        }
        let room = unless(DiskFault::Full);
        self.sound.write_at(offset, if room.is_ok() { bytes } else { &bytes[..bytes.len() / 2] }).and(room)
    }

    fn write_back(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        self.sound.write_back(on_progress)
    }

    fn sync(&self) -> io::Result<()> {
        let bytes = self.sound.size()?;
        if unless(DiskFault::SyncsCrawl).is_err() {
            std::thread::sleep(std::time::Duration::from_millis(400));
        }
        hang_while(DiskFault::SyncsHang);
        unless(DiskFault::SyncsFail).and_then(|()| self.sound.sync())?;
        RIG.record(Event::Synced { file: self.name.clone(), bytes });
        Ok(())
    }
}
