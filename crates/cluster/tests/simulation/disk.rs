//! A node's folder in memory, which knows what a loss of power would leave of it.
//!
//! As on Linux, a sync that fails gives up on the writes before it: they can still be read, but never reach the disk,
//! and the next sync succeeds.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::entropy::{millis, one_in};
use crate::process::stall;

/// The content of each file.
pub type Image = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    /// Writes fail, perhaps part of the way.
    Full,
    /// Reads, writes and syncs often fail.
    Failing,
    /// Each call takes up to this many milliseconds.
    Slow(u64),
    /// Each sync of a file takes this long.
    SlowSyncs(Duration),
    /// Syncs do nothing. No system could keep its promises on this: it tests the simulator.
    Lying,
}

#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<Volume>>);

#[derive(Default)]
struct Volume {
    files: Vec<Content>,
    names: BTreeMap<String, usize>,
    /// As last synced, and after each change since.
    name_history: Vec<BTreeMap<String, usize>>,
    ailment: Option<Ailment>,
    reads: usize,
}

#[derive(Default)]
struct Content {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match *self {
            Change::Write(offset, ref bytes) => {
                content.resize(content.len().max(offset + bytes.len()), 0);
                content[offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Change::Truncate(size) => content.resize(size, 0),
        }
    }
}

impl Content {
    fn change(&mut self, change: Change) {
        change.apply(&mut self.cached);
        self.unsynced.push(change);
    }
}

impl Volume {
    fn change_names(&mut self, change: impl FnOnce(&mut BTreeMap<String, usize>)) {
        if self.name_history.is_empty() {
            self.name_history.push(self.names.clone());
        }
        change(&mut self.names);
        self.name_history.push(self.names.clone());
    }
}

impl Disk {
    pub fn holding(image: Image) -> Self {
        let content = |bytes: &Vec<u8>| Content { cached: bytes.clone(), durable: bytes.clone(), ..Content::default() };
        let (files, names) = (image.values().map(content).collect(), image.into_keys().zip(0..).collect());
        Self(Arc::new(Mutex::new(Volume { files, names, ..Volume::default() })))
    }

    /// Adds a file, as if a process had written it and then died.
    pub fn write_unsynced(&self, name: &str, bytes: &[u8]) {
        let (mut volume, mut content) = (self.0.lock(), Content::default());
        content.change(Change::Write(0, bytes.to_vec()));
        let number = volume.files.len();
        volume.files.push(content);
        volume.change_names(|names| names.extend([(name.to_owned(), number)]));
    }

    pub fn set_ailment(&self, ailment: Option<Ailment>) {
        self.0.lock().ailment = ailment;
    }

    /// How many reads it has answered.
    pub fn reads(&self) -> usize {
        self.0.lock().reads
    }

    pub fn is_failing(&self) -> bool {
        self.0.lock().ailment == Some(Ailment::Failing)
    }

    /// What would surely survive a loss of power.
    pub fn durable(&self) -> Image {
        self.image(|file| file.durable.clone())
    }

    /// What a process would read.
    pub fn written(&self) -> Image {
        let volume = self.0.lock();
        volume.names.iter().map(|(name, &file)| (name.clone(), volume.files[file].cached.clone())).collect()
    }

    fn image(&self, view: impl Fn(&Content) -> Vec<u8>) -> Image {
        let volume = self.0.lock();
        let names = volume.name_history.first().unwrap_or(&volume.names);
        names.iter().map(|(name, &file)| (name.clone(), view(&volume.files[file]))).collect()
    }

    /// Each unsynced write is lost, torn or kept. The names are as they were at some time since their last sync.
    pub fn lose_power(&self) {
        let volume = &mut *self.0.lock();
        if let Some(names) = fastrand::choice(std::mem::take(&mut volume.name_history)) {
            volume.names = names;
        }
        for file in &mut volume.files {
            for mut change in file.unsynced.drain(..).filter(|_| one_in(2)) {
                if let Change::Write(_, bytes) = &mut change
                    && one_in(3)
                {
                    bytes.truncate(fastrand::usize(..=bytes.len()));
                }
                change.apply(&mut file.durable);
            }
            file.cached = file.durable.clone();
        }
    }

    /// Flips a few bits of what each file has on the disk.
    pub fn rot(&self) {
        for file in self.0.lock().files.iter_mut().filter(|file| !file.durable.is_empty()) {
            for _ in 0..fastrand::usize(..4) {
                let (at, bit) = (fastrand::usize(..file.durable.len()), 1 << fastrand::u8(..8));
                [&mut file.cached, &mut file.durable]
                    .into_iter()
                    .flat_map(|it| it.get_mut(at))
                    .for_each(|it| *it ^= bit);
            }
        }
    }

    /// Deletes the files whose names begin so, for good. Those that are open can still be used.
    pub fn clean(&self, prefix: &str) {
        let volume = &mut *self.0.lock();
        for names in volume.name_history.iter_mut().chain([&mut volume.names]) {
            names.retain(|name, _| !name.starts_with(prefix));
        }
    }

    /// Takes the time that a call takes, and gives the ailment that it suffers from.
    fn access(&self, usual_time: Duration) -> Option<Ailment> {
        let ailment = self.0.lock().ailment;
        stall(if let Some(Ailment::Slow(most)) = ailment { millis(most / 4..=most) } else { usual_time });
        ailment.filter(|&ailment| ailment != Ailment::Failing || one_in(3))
    }
}

fn failure() -> io::Error {
    io::Error::other("input/output error")
}

impl thresh_cluster::Disk for Disk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn thresh_cluster::File>> {
        let mut volume = self.0.lock();
        if !volume.names.contains_key(name) {
            let number = volume.files.len();
            volume.files.push(Content::default());
            volume.change_names(|names| names.extend([(name.to_owned(), number)]));
        }
        Ok(Arc::new(File { disk: self.clone(), number: volume.names[name] }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        assert!(!name.starts_with("batches-") && !name.starts_with("manifest-"), "promise 1: a node deletes {name}");
        self.0.lock().change_names(|names| _ = names.remove(name));
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut volume = self.0.lock();
        let number = *volume.names.get(from).ok_or(ErrorKind::NotFound)?;
        volume.change_names(|names| {
            names.remove(from);
            names.insert(to.to_owned(), number);
        });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        match self.access(millis(0..=5)) {
            Some(Ailment::Failing) => return Err(failure()),
            _ => self.0.lock().name_history.clear(),
        }
        Ok(())
    }
}

struct File {
    disk: Disk,
    number: usize,
}

impl File {
    fn with<T>(&self, action: impl FnOnce(&mut Content) -> T) -> T {
        action(&mut self.disk.0.lock().files[self.number])
    }
}

impl thresh_cluster::File for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.with(|file| file.cached.len() as u64))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.with(|file| file.change(Change::Truncate(size as usize)));
        Ok(())
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if self.disk.access(Duration::ZERO) == Some(Ailment::Failing) {
            return Err(failure());
        }
        self.disk.0.lock().reads += 1;
        self.with(|file| io::Read::read_exact(&mut file.cached.get(offset as usize..).unwrap_or_default(), bytes))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (written, result) = match self.disk.access(Duration::from_millis(one_in(8).into())) {
            Some(Ailment::Full) => (fastrand::usize(..=bytes.len()), Err(ErrorKind::StorageFull.into())),
            Some(Ailment::Failing) => (fastrand::usize(..=bytes.len()), Err(failure())),
            _ => (bytes.len(), Ok(())),
        };
        self.with(|file| file.change(Change::Write(offset as usize, bytes[..written].to_vec())));
        result
    }

    fn sync(&self) -> io::Result<()> {
        let ailment = self.disk.access(millis(0..=10));
        if let Some(Ailment::SlowSyncs(time)) = ailment {
            stall(time);
        }
        let changes = self.with(|file| std::mem::take(&mut file.unsynced));
        match ailment {
            Some(Ailment::Failing) => return Err(failure()),
            Some(Ailment::Lying) => {}
            _ => self.with(|file| changes.iter().for_each(|change| change.apply(&mut file.durable))),
        }
        if self.is_deleted() { Err(io::Error::other("the file has been deleted")) } else { Ok(()) }
    }

    fn is_deleted(&self) -> bool {
        !self.disk.0.lock().names.values().any(|&number| number == self.number)
    }

    /// Parity would dwarf these batches, and mend the few bits that stand for any damage here.
    fn has_sectors(&self) -> bool {
        false
    }

    fn uncache(&self) {
        self.with(|file| {
            file.cached = file.durable.clone();
            file.unsynced.iter().for_each(|change| change.apply(&mut file.cached));
        });
    }
}
