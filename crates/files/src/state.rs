//! The folders in which a job keeps its state.
//!
//! The folder that `--state-dir` names may be anything, even the user's home. It is a [`SharedFolder`]: thresh claims
//! single files in it. Each node works in a [`MarkedFolder`] inside it, which is marked with the job that it belongs to.
//!
//! A mark is an empty file whose name says all. So it is made in one step, and cannot be found half written.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::{destructive, is_taken, name, names_in, not_ours, sync_folder};

const JOB_MARK: &str = ".thresh-job-";
const FILE_MARK: &str = ".thresh-made-";
const REMEDY: &str = "choose another --state-dir";
/// What the names of the files in a node's folder begin with. Any other file there is the user's, and is never deleted.
const NODE_FILES: &[&str] =
    &["batches-", "checkpoint-", "disk-probe", "inputs.json", "lineage.json", "manifest", "pid", "pipe-"];
/// A file that is larger than this is not read to see whether it is one of ours.
const LARGEST_SHARED_FILE: u64 = 64 << 20;

/// Says whose a folder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Mark {
    /// The build of thresh that wrote the files in it. No other build may read them.
    pub build: u64,
    /// The identity of the job.
    pub job: u64,
}

/// A folder that thresh has made for one job, and that only its owner can enter.
#[derive(Clone)]
pub struct MarkedFolder(PathBuf);

impl MarkedFolder {
    /// Nothing is made on disk yet.
    pub fn at(path: PathBuf) -> Self {
        Self(path)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Gives `None` if the folder is absent or empty, and fails if something that is not marked has its name.
    pub fn mark(&self) -> io::Result<Option<Mark>> {
        let names = names_in(&self.0);
        match names.iter().find_map(|name| name::parse(JOB_MARK, name)) {
            Some([build, job]) => Ok(Some(Mark { build, job })),
            None if names.is_empty() && (self.0.is_dir() || !is_taken(&self.0)) => Ok(None),
            None => Err(not_ours(&self.0, REMEDY)),
        }
    }

    /// Makes the folder and marks it, unless it has this mark already. Fails if it has another.
    pub fn create(&self, mark: Mark) -> io::Result<()> {
        match self.mark()? {
            Some(found) if found == mark => return Ok(()),
            Some(_) => return Err(io::Error::other(format!("{} belongs to another job; {REMEDY}", self.0.display()))),
            None => create_private(&self.0)?,
        };
        touch(&self.0.join(job_mark(mark)))?;
        sync_folder(&self.0)
    }

    /// Gives a node's folder a name that is free. Fails if a file of the user's would move with it.
    pub fn move_to(&self, other: &Self) -> io::Result<()> {
        let is_ours = |it: &String| NodeFiles::is_ours(it) || name::parse::<2>(JOB_MARK, it).is_some() || is_draft(it);
        if let Some(foreign) = names_in(&self.0).into_iter().find(|name| !is_ours(name)) {
            return Err(not_ours(&self.0.join(foreign), REMEDY));
        }
        match (self.mark()?, other.mark()?) {
            (Some(_), None) => destructive::rename(&self.0, &other.0),
            _ => Err(io::Error::other(format!("cannot move {} to {}; {REMEDY}", self.0.display(), other.0.display()))),
        }
    }

    /// Replaces a small file in one step.
    pub fn write(&self, name: &str, content: &[u8]) -> io::Result<()> {
        destructive::rename(&write_draft(&self.0, content)?.0, &self.0.join(name))
    }

    /// Deletes the files whose names `is_ours` accepts, and then the mark and the folder. If the user has put other
    /// files here, those stay, and the folder is theirs from then on. A folder without a mark is left alone.
    pub fn remove(&self, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
        let Ok(Some(mark)) = self.mark() else { return Ok(()) };
        let mut names = names_in(&self.0);
        names.retain(|name| is_draft(name) || is_ours(name));
        names.retain(|name| *name != job_mark(mark));
        // Deleting saved batches takes a while, since the system has to free all of their pages.
        std::thread::scope(|scope| {
            let remove = |names: &[String]| names.iter().try_for_each(|it| destructive::remove_file(&self.0.join(it)));
            let shares = names.chunks(names.len().div_ceil(4).max(1));
            let threads: Vec<_> = shares.map(|names| scope.spawn(move || remove(names))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("deleting does not panic"))
        })?;
        destructive::remove_file(&self.0.join(job_mark(mark)))?;
        destructive::remove_if_empty(&self.0);
        Ok(())
    }
}

/// What a node may do to its own files. The command has marked the folder before it starts the node.
pub struct NodeFiles<'a>(pub &'a Path);

impl NodeFiles<'_> {
    /// Whether a node gives its files such names.
    pub fn is_ours(name: &str) -> bool {
        NODE_FILES.iter().any(|prefix| name.starts_with(prefix))
    }

    /// Opens a file for reading and writing. It is made if it is not there, and keeps its content if it is.
    #[expect(clippy::suspicious_open_options, reason = "not truncating is the default, and is what is meant")]
    pub fn open(&self, name: &str) -> io::Result<File> {
        debug_assert!(Self::is_ours(name), "`{name}` would never be deleted; add it to NODE_FILES in {}", file!());
        File::options().read(true).write(true).create(true).open(self.0.join(name))
    }

    /// Replaces `to` in one step.
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        destructive::rename(&self.0.join(from), &self.0.join(to))
    }

    /// Deletes a file, if it is there.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        destructive::remove_file(&self.0.join(name))
    }

    /// Cuts an open file to a length.
    pub fn truncate(file: &File, bytes: u64) -> io::Result<()> {
        destructive::truncate(file, bytes)
    }
}

/// A folder that may hold the user's files too. Each file that thresh writes in it gets a mark with a digest of its name
/// and content, so one that the user has made or edited is never taken for ours.
#[derive(Clone)]
pub struct SharedFolder(PathBuf);

impl SharedFolder {
    /// Makes the folder if it is not there. Only then will [`SharedFolder::remove`] delete it.
    pub fn create(path: &Path) -> io::Result<Self> {
        let folder = Self(std::path::absolute(path)?);
        if create_private(&folder.0)? {
            touch(&folder.mark_of(".", &[]))?;
        }
        Ok(folder)
    }

    /// Its absolute path.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Fails if a file that thresh did not make has this name.
    pub fn ensure_replaceable(&self, name: &str) -> io::Result<()> {
        let path = self.0.join(name);
        if self.is_ours(name) || !is_taken(&path) || self.is_ours(name) { Ok(()) } else { Err(not_ours(&path, REMEDY)) }
    }

    /// Writes or replaces a small file in one step, even if other nodes do so at the same time.
    pub fn write(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.ensure_replaceable(name)?;
        touch(&self.mark_of(name, content))?;
        destructive::rename(&self.synced_draft(content)?, &self.0.join(name))
    }

    /// Writes a small file unless its name is taken. Of several nodes that try at once, the first succeeds.
    pub fn write_once(&self, name: &str, content: &[u8]) -> io::Result<()> {
        if is_taken(&self.0.join(name)) {
            return Ok(());
        }
        touch(&self.mark_of(name, content))?;
        let draft = self.synced_draft(content)?;
        let linked = fs::hard_link(&draft, self.0.join(name));
        destructive::remove_file(&draft)?;
        linked.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })
    }

    /// Deletes those of the named files that are ours, and the folder too if thresh made it and nothing else is in it.
    pub fn remove(&self, names: &[&str]) -> io::Result<()> {
        let is_folder_ours = is_taken(&self.mark_of(".", &[]));
        let ours = names.iter().filter(|name| self.is_ours(name)).map(|&name| name.to_owned());
        let is_helper = |it: &String| {
            name::parse::<1>(FILE_MARK, it).is_some() || matches!(name::parse(crate::DRAFT_PREFIX, it), Some([0, 0, _]))
        };
        let doomed: Vec<_> = ours.chain(names_in(&self.0).into_iter().filter(is_helper)).collect();
        doomed.iter().try_for_each(|name| destructive::remove_file(&self.0.join(name)))?;
        if is_folder_ours {
            destructive::remove_if_empty(&self.0);
        }
        Ok(())
    }

    /// The content is synced, because a file that a power cut had emptied would no longer match its mark.
    fn synced_draft(&self, content: &[u8]) -> io::Result<PathBuf> {
        write_draft(&self.0, content).and_then(|(path, file)| file.sync_data().map(|()| path))
    }

    fn is_ours(&self, name: &str) -> bool {
        let path = self.0.join(name);
        path.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() <= LARGEST_SHARED_FILE)
            && fs::read(path).is_ok_and(|content| is_taken(&self.mark_of(name, &content)))
    }

    fn mark_of(&self, name: &str, content: &[u8]) -> PathBuf {
        self.0.join(name::checked(FILE_MARK, [xxh3_64(&[name.as_bytes(), b"/", content].concat())], "file"))
    }
}

fn is_draft(name: &str) -> bool {
    name::parse::<3>(crate::DRAFT_PREFIX, name).is_some()
}

fn job_mark(Mark { build, job }: Mark) -> String {
    name::checked(JOB_MARK, [build, job], "state")
}

/// Gives whether this call has made the folder.
fn create_private(path: &Path) -> io::Result<bool> {
    let mut builder = DirBuilder::new();
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    match builder.mode(0o700).create(path) {
        Err(_) if path.is_dir() => Ok(false),
        made => made.map(|()| true),
    }
}

fn touch(path: &Path) -> io::Result<()> {
    File::options().append(true).create(true).open(path).map(drop)
}

fn write_draft(folder: &Path, content: &[u8]) -> io::Result<(PathBuf, File)> {
    let path = folder.join(name::checked(crate::DRAFT_PREFIX, [0, 0, fastrand::u64(..)], "note"));
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
    file.write_all(content).map(|()| (path, file))
}
