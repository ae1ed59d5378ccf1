//! The folder that `--state-dir` names. It may be anything, even the user's home or a folder that everybody writes to,
//! so thresh claims only single files in it.

use std::fs::DirBuilder;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use xxhash_rust::xxh3::xxh3_64;

use crate::folder::Folder;
use crate::lock::{Lock, is_lock};
use crate::state::{REMEDY, note_draft};
use crate::status::PRIVATE;
use crate::{DRAFT_PREFIX, destructive, name};

const FILE_MARK: &str = ".thresh-made-";
const FINISHED: &str = ".thresh-finished-";
/// A file that is larger than this is not read to see whether it is one of ours.
const LARGEST_FILE: u64 = 64 << 20;
/// A folder that holds only locks is waited for so long before it is left in place.
const LONGEST_VISIT: Duration = Duration::from_secs(2);

/// A folder that may hold the user's files too. Each file that thresh writes in it gets a mark with a digest of its name
/// and content, so one that the user has made or edited is never taken for ours.
#[derive(Clone)]
pub struct SharedFolder(PathBuf);

impl SharedFolder {
    /// Makes the folder if it is not there. Only then will [`SharedFolder::remove`] delete it.
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let parent = path.parent().map(Folder::named_or_new).transpose()?;
        let place = parent.as_ref().zip(path.file_name()).map_or(path.clone(), |(it, name)| it.locate(".").join(name));
        match DirBuilder::new().mode(0o700).create(place) {
            Ok(()) => Folder::named(&path)?.touch(&mark_of(".", &[]), REMEDY).and_then(|_| sync_names_above(&path))?,
            Err(error) if error.kind() == ErrorKind::AlreadyExists || path.is_dir() => drop(Folder::named(&path)?),
            Err(error) => return Err(error),
        }
        Ok(Self(path))
    }

    /// Its absolute path.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Fails if a file that thresh did not make has this name.
    pub fn ensure_replaceable(&self, name: &str) -> io::Result<()> {
        ensure_replaceable(&Folder::named(&self.0)?, name)
    }

    /// Writes or replaces a small file in one step, even if other nodes do so at the same time.
    pub fn write(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let folder = &Folder::named(&self.0)?;
        ensure_replaceable(folder, name)?;
        let draft = mark_and_draft(folder, name, content)?;
        folder.again_if_replaced(|| destructive::rename((folder, &draft), (folder, name)))
    }

    /// Writes a small file unless the user has one of that name. Of several nodes that try at once, the first succeeds.
    pub fn write_once(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let folder = &Folder::named(&self.0)?;
        if !folder.has(name)? {
            let draft = mark_and_draft(folder, name, content)?;
            let named = folder.name_unless_taken(&draft, name);
            destructive::remove_file(folder, &draft).and(named)?;
            folder.sync()?;
        }
        folder.ensure_free_or_own(name, REMEDY)
    }

    /// The ids of the jobs that a node of the first release has recorded as finished, among those with this identity.
    pub fn finished_jobs(&self, identity: u64, node: u64) -> io::Result<Vec<u64>> {
        let names = Folder::named(&self.0)?.own_names(|it| name::parse::<3>(FINISHED, it).is_some())?;
        let records = names.iter().filter_map(|it| name::parse(FINISHED, it));
        Ok(records.filter(|&[of, by, _]| (of, by) == (identity, node)).map(|[.., job]| job).collect())
    }

    /// Takes one away from those.
    pub fn forget_finished_job(&self, identity: u64, node: u64, job: u64) -> io::Result<()> {
        destructive::remove_file(&Folder::named(&self.0)?, &record_of(identity, node, job))
    }

    /// Deletes those of the named files that are ours, and the folder too if thresh made it and nothing else is in it.
    /// `lock` must keep all others out of the folder, so the files of other locks are those of dead processes.
    pub fn remove(&self, names: &[&str], lock: Lock) -> io::Result<()> {
        let folder = &Folder::named(&self.0)?;
        let is_folder_ours = folder.own_file(&mark_of(".", &[]))?.is_some();
        let is_helper = |it: &str| {
            is_lock(it) && it != lock.name
                || name::parse::<1>(FILE_MARK, it).is_some()
                || matches!(name::parse(DRAFT_PREFIX, it), Some([0, 0, _]))
        };
        let mut doomed = Vec::new();
        for &name in names {
            doomed.extend(is_ours(folder, name)?.then(|| name.to_owned()));
        }
        doomed.extend(folder.own_names(is_helper)?);
        doomed.iter().try_for_each(|name| destructive::remove_file(folder, name))?;
        drop(lock);
        let parent = is_folder_ours.then(|| self.remove_itself(folder).ok()).flatten();
        parent.as_ref().unwrap_or(folder).sync()
    }

    /// Gives the folder above. Another process that ends now may lock this one for a moment. It finds the mark gone, and
    /// so leaves the folder to us.
    fn remove_itself(&self, folder: &Folder) -> io::Result<Folder> {
        let ((parent, name), began) = (Folder::above(&self.0)?, Instant::now());
        while let Err(error) = destructive::remove_folder(&parent, &name) {
            if began.elapsed() > LONGEST_VISIT || !folder.list()?.iter().all(|it| is_lock(it)) {
                return Err(error);
            }
            std::thread::sleep(LONGEST_VISIT / 1000);
        }
        Ok(parent)
    }
}

/// Reads a file in a state folder or in a node's folder, if it is this user's and no other can change it.
pub fn read_own(folder: &Path, name: &str) -> io::Result<Vec<u8>> {
    Folder::named(folder)?.read(name, REMEDY)
}

/// Makes the name of a new folder survive a power cut, and those of the folders above it, which may be as new.
fn sync_names_above(path: &Path) -> io::Result<()> {
    let device = path.metadata()?.dev();
    for above in path.ancestors().skip(1) {
        match crate::open_input(above) {
            Ok(folder) if folder.metadata()?.dev() == device => folder.sync_all()?,
            // The rest are on another filesystem, or are not this user's work.
            Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
            _ => break,
        }
    }
    Ok(())
}

fn ensure_replaceable(folder: &Folder, name: &str) -> io::Result<()> {
    // Another node may write or delete the file between two looks.
    let is_free =
        folder.again_if_replaced(|| Ok(is_ours(folder, name)? || !folder.has(name)? || is_ours(folder, name)?))?;
    if is_free { Ok(()) } else { Err(folder.refusal(name, REMEDY)) }
}

/// Gives the name of the draft. It is synced, because a file that a power cut had emptied would no longer match its mark.
fn mark_and_draft(folder: &Folder, name: &str, content: &[u8]) -> io::Result<String> {
    let draft = note_draft();
    folder.touch(&mark_of(name, content), REMEDY)?;
    folder.create(&draft, PRIVATE, content)?.sync_data()?;
    Ok(draft)
}

fn is_ours(folder: &Folder, name: &str) -> io::Result<bool> {
    if folder.own_file(name)?.is_none_or(|it| it.len() > LARGEST_FILE) {
        return Ok(false);
    }
    match folder.read(name, REMEDY) {
        // It has gone or been exchanged since, or the user has closed it even to themselves.
        Err(error)
            if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists | ErrorKind::PermissionDenied) =>
        {
            Ok(false)
        }
        content => Ok(folder.own_file(&mark_of(name, &content?))?.is_some()),
    }
}

fn mark_of(name: &str, content: &[u8]) -> String {
    name::checked(FILE_MARK, [xxh3_64(&[name.as_bytes(), b"/", content].concat())], "file")
}

fn record_of(identity: u64, node: u64, job: u64) -> String {
    name::checked(FINISHED, [identity, node, job], "job")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Access;

    #[test]
    fn a_folder_goes_though_several_processes_try_to_remove_it_at_once() {
        let root = tempfile::tempdir().unwrap();
        for round in 0..200 {
            let folder = SharedFolder::create(&root.path().join("state")).unwrap();
            let remove = |delay| {
                std::thread::sleep(Duration::from_micros(delay));
                let lock = Lock::try_take(folder.path(), "all", Access::Exclusive).ok().flatten();
                lock.map(|lock| folder.remove(&[], lock))
            };
            std::thread::scope(|scope| (0..16).for_each(|other| _ = scope.spawn(move || remove(20 * other))));
            assert!(!folder.path().exists(), "it is left in round {round}");
        }
    }
}
