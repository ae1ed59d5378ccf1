//! Records what some work does to a folder, and rebuilds the folder as a kill or a power cut would have left it.
//!
//! A power cut may lose any change of names until all folders that it touches have been synced, and the content of any
//! file until that has been synced.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::calls::watching;

/// The inode that each path leads to.
type Names = BTreeMap<PathBuf, u64>;

/// A file's content, or `None` for a folder.
type Content = Option<Vec<u8>>;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Image(BTreeMap<PathBuf, Content>);

impl Image {
    pub fn build(&self) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        for (path, content) in &self.0 {
            let path = folder.path().join(path);
            match content {
                None => fs::DirBuilder::new().mode(0o700).create(path).unwrap(),
                Some(bytes) => {
                    let mut file = File::options().write(true).create_new(true).mode(0o644).open(path).unwrap();
                    file.write_all(bytes).unwrap();
                }
            }
        }
        folder
    }

    pub fn names(&self) -> Vec<&PathBuf> {
        self.0.keys().collect()
    }
}

/// What one call has done to the names.
struct Change {
    gone: Names,
    new: Names,
    unsynced_folders: BTreeSet<PathBuf>,
}

#[derive(Default)]
pub struct History {
    first: Names,
    now: Names,
    changes: Vec<Change>,
    /// These stay open, so that no inode is used twice.
    files: BTreeMap<u64, (File, Content)>,
    synced: BTreeSet<u64>,
    pub after_kills: BTreeSet<Image>,
    pub after_power_cuts: BTreeSet<Image>,
    /// What a power cut at the end would leave at worst.
    pub durable: Image,
}

impl History {
    pub fn of<T>(folder: &Path, work: impl FnOnce() -> T) -> (Self, T) {
        let (folder, mut history) = (&folder.canonicalize().unwrap(), Self::default());
        history.now = history.look(folder, Path::new(""));
        (history.first, history.synced) = (history.now.clone(), history.now.values().copied().collect());
        let mut watcher = |synced: Option<PathBuf>| {
            history.catch_up(folder);
            if let Some(synced) = synced.as_deref().and_then(|it| it.strip_prefix(folder).ok()) {
                history.synced.extend(history.now.get(synced));
                history.changes.iter_mut().for_each(|change| _ = change.unsynced_folders.remove(synced));
            }
            None
        };
        let result = watching(&mut watcher, work);
        history.catch_up(folder);
        history.durable = history.image(|_| false, false);
        (history, result)
    }

    fn look(&mut self, root: &Path, inner: &Path) -> Names {
        let mut names = Names::new();
        for entry in fs::read_dir(root.join(inner)).unwrap().map(Result::unwrap) {
            let (path, found) = (inner.join(entry.file_name()), entry.metadata().unwrap());
            let file = self.files.entry(found.ino()).or_insert_with(|| (File::open(entry.path()).unwrap(), None));
            if found.is_dir() {
                names.extend(self.look(root, &path));
            } else if file.1.as_ref().is_none_or(|bytes| bytes.len() as u64 != found.len()) {
                file.1 = Some(fs::read(entry.path()).unwrap());
            }
            names.insert(path, found.ino());
        }
        names
    }

    fn catch_up(&mut self, folder: &Path) {
        let now = self.look(folder, Path::new(""));
        if now == self.now {
            return;
        }
        let only_in =
            |a: &Names, b: &Names| Names::from_iter(a.clone().into_iter().filter(|it| b.get(&it.0) != Some(&it.1)));
        let (gone, new) = (only_in(&self.now, &now), only_in(&now, &self.now));
        let unsynced_folders = gone.keys().chain(new.keys()).map(|path| path.parent().unwrap().to_owned()).collect();
        self.changes.push(Change { gone, new, unsynced_folders });
        self.now = now;

        self.after_kills.insert(self.image(|_| true, true));
        for chosen in (0..self.changes.len()).filter(|&it| !self.changes[it].unsynced_folders.is_empty()) {
            let images = [self.image(|it| it == chosen, false), self.image(|it| it != chosen, false)];
            self.after_power_cuts.extend(images.into_iter().chain([self.image(|it| it < chosen, false)]));
        }
    }

    /// The folder with those of the unsynced changes that `survives` accepts, and that need none of the others.
    fn image(&self, survives: impl Fn(usize) -> bool, keeps_content: bool) -> Image {
        let mut names = self.first.clone();
        for (number, Change { gone, new, unsynced_folders }) in self.changes.iter().enumerate() {
            let is_there = |path: &Path| path.as_os_str().is_empty() || names.contains_key(path);
            let is_possible = gone.iter().all(|(path, inode)| names.get(path) == Some(inode))
                && new.keys().all(|path| is_there(path.parent().unwrap()));
            if is_possible && (unsynced_folders.is_empty() || survives(number)) {
                names.retain(|path, _| !gone.keys().any(|gone| path.starts_with(gone)));
                names.extend(new.clone());
            }
        }
        let content = |inode: u64| {
            let is_kept = keeps_content || self.synced.contains(&inode);
            self.files[&inode].1.clone().map(|bytes| if is_kept { bytes } else { Vec::new() })
        };
        Image(names.into_iter().map(|(path, inode)| (path, content(inode))).collect())
    }
}
