//! Follows a path that the user has named, and fails at any link on it that another user has made, since they could have
//! chosen any of this user's files or folders.
//!
//! The path is walked name by name, each from the open folder before it, so a link cannot be slipped in behind the check.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, mkdirat, openat, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::folder::{Folder, ROOT};

/// The most symbolic links that are followed for one path. Linux has the same limit.
const MOST_LINKS: usize = 40;
/// Opens a name without following it, and without the right to read it.
const ONLY_NAME: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

impl Folder {
    /// Opens a folder that the user has named. It may be anybody's, and its path may have links of the user's own or of
    /// root's.
    pub fn named(path: &Path) -> io::Result<Self> {
        open(path, false)
    }

    /// The same, but the folder is made if it is not there, and so are those above it.
    pub fn named_or_new(path: &Path) -> io::Result<Self> {
        open(path, true)
    }
}

fn open(path: &Path, may_create: bool) -> io::Result<Folder> {
    let names_of = |path: &Path| Vec::from_iter(path.components().rev().map(|it| it.as_os_str().to_owned()));
    let (mut names, mut walked, mut links) = (names_of(path), PathBuf::new(), 0);
    // The working folder is opened only if the path is relative, since this user may have no right to enter it.
    let mut parent: Option<OwnedFd> = None;
    while let Some(name) = names.pop() {
        let at = parent.as_ref().map_or(CWD, std::os::fd::AsFd::as_fd);
        let enter = || openat(at, &name, ONLY_NAME | OFlags::DIRECTORY, Mode::empty());
        let entered = match enter() {
            Err(Errno::NOENT) if may_create => match mkdirat(at, &name, Mode::from_raw_mode(0o777)) {
                Ok(()) | Err(Errno::EXIST) => enter(),
                Err(error) => Err(error),
            },
            entered => entered,
        };
        match entered {
            // Opening it by its name makes NFS ask the server what it holds now.
            Ok(_) if names.is_empty() => {
                return Folder::open_at(&place(parent.as_ref(), &name), path.into(), OFlags::NOFOLLOW);
            }
            Ok(folder) => (parent, walked) = (Some(folder), walked.join(name)),
            Err(Errno::NOTDIR | Errno::LOOP) if links < MOST_LINKS => {
                let link = openat(at, &name, ONLY_NAME, Mode::empty())?;
                names.extend(names_of(&target_of(link, &walked.join(name))?));
                links += 1;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Err(Errno::NOENT.into())
}

fn place(parent: Option<&OwnedFd>, name: &OsStr) -> PathBuf {
    parent.map_or_else(PathBuf::new, |it| format!("/proc/self/fd/{}", it.as_raw_fd()).into()).join(name)
}

/// Follows the link that the path of a file ends in, and any that this leads to.
pub(crate) fn follow_own_links(path: &Path) -> io::Result<PathBuf> {
    // A slash or a dot at the end would make the system follow the link.
    let mut path: PathBuf = path.components().collect();
    for _ in 0..MOST_LINKS {
        if !path.is_symlink() {
            break;
        }
        let target = target_of(openat(CWD, &path, ONLY_NAME, Mode::empty())?, &path)?;
        path = path.with_file_name(target).components().collect();
    }
    Ok(path)
}

/// The owner and the target are both read from one open link, which cannot be exchanged in between.
fn target_of(link: OwnedFd, path: &Path) -> io::Result<PathBuf> {
    let link = File::from(link);
    let found = link.metadata()?;
    if !found.is_symlink() {
        return Err(Errno::NOTDIR.into());
    }
    let target = PathBuf::from(OsString::from_vec(readlinkat(&link, "", Vec::new())?.into_bytes()));
    let is_trusted_there =
        |(folder, _): (Folder, _)| folder.has_own_uid(&found) || is_roots_alone(&folder, found.uid());
    if [ROOT, geteuid().as_raw()].contains(&found.uid()) || Folder::above(path).is_ok_and(is_trusted_there) {
        return Ok(target);
    }
    let (path, uid, target) = (path.display(), found.uid(), target.display());
    let message = format!("{path} is a link that another user (uid {uid}) has made; if you mean {target}, name that");
    Err(io::Error::new(ErrorKind::PermissionDenied, message))
}

/// In a container, root's files may seem to be another user's. Whoever seems to own `/` is then trusted with a link, if
/// that is in a folder of theirs to which no other can write.
fn is_roots_alone(folder: &Folder, owner: u32) -> bool {
    let is_closed = |path: &Path| path.metadata().is_ok_and(|it| it.uid() == owner && it.mode() & 0o022 == 0);
    is_closed(Path::new("/")) && is_closed(&folder.locate("."))
}
