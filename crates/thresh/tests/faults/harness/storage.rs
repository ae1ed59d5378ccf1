//! Inspects the state folders of nodes, and wipes, rolls back or corrupts them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use super::Job;
use crate::rig::Event;

/// The files of a node's folder at one time.
#[derive(Default)]
pub struct Snapshot(BTreeMap<std::ffi::OsString, Vec<u8>>);

impl Snapshot {
    pub fn has_in_manifest(&self, bytes: &[u8]) -> bool {
        let mut files = self.0.iter().filter(|(name, _)| name.to_string_lossy().starts_with("manifest-"));
        files.any(|(_, page)| page.windows(bytes.len()).any(|window| window == bytes))
    }
}

/// The source and the ordinal of each batch in a sound segment, with its offset and its digest.
fn records(file: &[u8]) -> impl Iterator<Item = ([u64; 2], usize, u64)> {
    const HEADER_BYTES: usize = 72;
    const OF_WHOLE_SOURCE: u64 = 2 | 8;
    let field = |at: usize, number: usize| u64::from_le_bytes(*file[at + 8 * number..].first_chunk().unwrap());
    let header_at = |at: usize| Some(at).filter(|at| at + HEADER_BYTES <= file.len());
    let offsets = std::iter::successors(header_at(0), move |&at| header_at(at + HEADER_BYTES + field(at, 6) as usize));
    offsets
        .filter(move |&at| field(at, 4) & OF_WHOLE_SOURCE == 0)
        .map(move |at| ([field(at, 1), field(at, 2)], at, field(at, 7)))
}

/// The parity of a small batch makes up for damage within so many bytes.
const SECTOR: usize = 4096;

/// Flips these bits at a place and a sector further on, so that no parity mends it.
fn ruin(bytes: &mut [u8], at: usize, bits: u8) {
    bytes[at..].iter_mut().step_by(SECTOR).take(2).for_each(|byte| *byte ^= bits);
}

impl Job {
    pub fn disk(&self, node: usize) -> PathBuf {
        crate::layout::in_job(&self.path(&format!("{}/job-*/node-{node}", self.state_dir(node))))
    }

    pub fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.disk(node)).unwrap();
    }

    pub fn snapshot(&self, node: usize) -> Snapshot {
        let entries = fs::read_dir(self.disk(node)).unwrap().flatten();
        Snapshot(entries.filter_map(|entry| Some((entry.file_name(), fs::read(entry.path()).ok()?))).collect())
    }

    pub fn replace_disk(&self, node: usize, snapshot: &Snapshot) {
        let disk = self.disk(node);
        self.wipe(node);
        fs::DirBuilder::new().mode(0o700).create(&disk).unwrap();
        snapshot.0.iter().for_each(|(name, bytes)| fs::write(disk.join(name), bytes).unwrap());
    }

    /// Kills every node at once, and truncates each file of batches to the size at which it was last synced.
    pub fn cut_power(&mut self) {
        self.kill(self.all());
        let synced = self.synced_sizes();
        for (path, file) in self.all().flat_map(|node| self.segments(node)) {
            file.set_len(synced.get(&path).copied().unwrap_or(0)).unwrap();
        }
    }

    /// How many nodes would still have these bytes if the power were cut now.
    pub fn durable_copies(&self, bytes: &[u8]) -> usize {
        let synced = self.synced_sizes();
        let holds = |(path, _): &(PathBuf, File)| {
            let size = synced.get(path).copied().unwrap_or(0) as usize;
            fs::read(path).unwrap()[..size].windows(bytes.len()).any(|window| window == bytes)
        };
        self.all().filter(|&node| self.segments(node).iter().any(holds)).count()
    }

    pub fn has_batches(&self, node: usize) -> bool {
        self.disk(node).exists() && !self.segments(node).is_empty()
    }

    /// The nodes that have written these bytes.
    pub fn holders(&self, bytes: &[u8]) -> Vec<usize> {
        let holds = |(path, _): &(PathBuf, File)| {
            let file = fs::read(path).unwrap();
            memchr::memmem::find(&file, bytes).is_some()
        };
        self.all().filter(|&node| self.disk(node).exists() && self.segments(node).iter().any(holds)).collect()
    }

    fn synced_sizes(&self) -> BTreeMap<PathBuf, u64> {
        let size = |(node, event)| match event {
            Event::Synced { file, bytes } => Some((self.disk(node).join(file), bytes)),
            _ => None,
        };
        self.events().into_iter().filter_map(size).collect()
    }

    /// Ruins one in every few batches.
    pub fn corrupt(&self, node: usize) {
        self.edit_segments(node, |bytes| (0..bytes.len()).step_by(5000).for_each(|at| ruin(bytes, at, 4)));
    }

    /// Flips one bit in each batch.
    pub fn rot(&self, node: usize) {
        self.edit_segments(node, |bytes| {
            Vec::from_iter(records(bytes)).into_iter().for_each(|(_, at, _)| bytes[at + 100] ^= 1);
        });
    }

    /// It does so in place, so that a running node meets the damage too.
    fn edit_segments(&self, node: usize, mut edit: impl FnMut(&mut [u8])) {
        for (path, file) in self.segments(node) {
            let sound = fs::read(path).unwrap();
            let mut bytes = sound.clone();
            edit(&mut bytes);
            for at in (0..bytes.len()).filter(|&at| bytes[at] != sound[at]) {
                file.write_all_at(&bytes[at..=at], at as u64).unwrap();
            }
        }
    }

    /// Damages each batch of a node that has other reads in the snapshot, and gives how many there are.
    pub fn corrupt_other_versions(&self, node: usize, other: &Snapshot) -> usize {
        let files = other.0.iter().filter(|(name, _)| name.to_string_lossy().starts_with("batches-"));
        let digests =
            BTreeMap::from_iter(files.flat_map(|(_, it)| records(it)).map(|(name, _, digest)| (name, digest)));
        let mut damaged = BTreeSet::new();
        self.edit_segments(node, |bytes| {
            for (name, at, digest) in Vec::from_iter(records(bytes)) {
                if digests.get(&name).is_some_and(|&other| other != digest) {
                    ruin(bytes, at, 0xff);
                    damaged.insert(name);
                }
            }
        });
        damaged.len()
    }

    /// Deletes each file of batches, as a cleaner of scratch folders might.
    pub fn delete_batches(&self, node: usize) {
        self.segments(node).iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    }

    /// Cuts each file of batches off in the middle.
    pub fn tear(&self, node: usize) {
        for (_, file) in self.segments(node) {
            file.set_len(file.metadata().unwrap().len() / 2 + 1).unwrap();
        }
    }

    /// Cuts the node's largest file off at a random place, or ruins up to four places in it.
    pub fn damage_largest_file(&self, node: usize, rng: &mut fastrand::Rng) {
        let files = fs::read_dir(self.disk(node)).into_iter().flatten().flatten().map(|entry| entry.path());
        let sizes = files.filter(|path| path.is_file()).map(|path| (path.metadata().unwrap().len() as usize, path));
        let Some((size @ 1.., path)) = sizes.max() else { return };
        let mut bytes = fs::read(&path).unwrap();
        if rng.f64() < 0.3 {
            bytes.truncate(rng.usize(..size));
        } else {
            (0..rng.usize(1..=4)).for_each(|_| {
                let bit = 1 << rng.u8(..8);
                ruin(&mut bytes, rng.usize(..size), bit);
            });
        }
        fs::write(path, bytes).unwrap();
    }

    fn segments(&self, node: usize) -> Vec<(PathBuf, File)> {
        let entries = fs::read_dir(self.disk(node)).unwrap().flatten();
        let segments = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("batches-"));
        segments.map(|entry| (entry.path(), File::options().write(true).open(entry.path()).unwrap())).collect()
    }
}
