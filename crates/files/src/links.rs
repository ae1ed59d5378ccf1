//! Follows a path that the user has named. Another user who has made a link on it could have chosen any of this user's files or
//! folders. So such a link is followed only for reading, and only to what its maker could read.
//!
//! The path is walked name by name, each from the open folder before it, so a link cannot be slipped in behind the check.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, mkdirat, openat, openat2, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::folder::{Folder, ROOT};

/// The most symbolic links that are followed for one path. Linux has the same limit.
const MOST_LINKS: usize = 40;
/// Opens a name without following it, and without the right to read it.
const ONLY_NAME: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
/// Bits of a mode.
const READ: u32 = 0o4;
const ENTER: u32 = 0o1;

impl Folder {
    /// Opens a folder that the user has named. It may be anybody's, and its path may have links of the user's own or of
    /// root's.
    pub fn named(path: &Path) -> io::Result<Self> {
        Self::walked(path, Aim::Folder)
    }

    /// The same, but the folder is made if it is not there, and so are those above it.
    pub fn named_or_new(path: &Path) -> io::Result<Self> {
        Self::walked(path, Aim::NewFolder)
    }

    fn walked(path: &Path, aim: Aim) -> io::Result<Self> {
        // Opening it by its name makes NFS ask the server what it holds now.
        let (parent, name) = walk(path, aim, &mut Vec::new())?;
        Self::open_at(&place(parent.as_ref(), &name), path.into(), OFlags::NOFOLLOW)
    }
}

/// Opens a plain file, which may be anybody's.
pub fn open_to_read(path: &Path) -> io::Result<File> {
    // Without O_NONBLOCK, a named pipe would hold the call for ever.
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut foreign = Vec::new();
    // Most paths have no link, and take one call.
    let file = File::from(openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS).or_else(|_| {
        let (parent, name) = walk(path, Aim::Reading, &mut foreign)?;
        io::Result::Ok(openat(parent.as_ref().map_or(CWD, AsFd::as_fd), name, flags, Mode::empty())?)
    })?);
    foreign.iter().rev().try_for_each(|link| link.ensure_maker_may(READ, &file))?;
    if file.metadata()?.is_file() { Ok(file) } else { Err(io::Error::other("it is not a file")) }
}

#[derive(Clone, Copy, PartialEq)]
enum Aim {
    Folder,
    NewFolder,
    Reading,
}

/// Gives the last name that a path leads to, and the folder that has it. Other users' links on the way are added to `foreign`.
fn walk(path: &Path, aim: Aim, foreign: &mut Vec<Link>) -> io::Result<(Option<File>, OsString)> {
    let names_of = |path: &Path| Vec::from_iter(path.components().rev().map(|it| it.as_os_str().to_owned()));
    let (mut names, mut walked, mut links) = (names_of(path), PathBuf::new(), 0);
    // The working folder is opened only if the path is relative, since this user may have no right to enter it.
    let mut parent: Option<File> = None;
    while let Some(name) = names.pop() {
        let at = parent.as_ref().map_or(CWD, AsFd::as_fd);
        let enter = || openat(at, &name, ONLY_NAME | OFlags::DIRECTORY, Mode::empty());
        let entered = match enter() {
            Err(Errno::NOENT) if aim == Aim::NewFolder => match mkdirat(at, &name, Mode::from_raw_mode(0o777)) {
                Ok(()) | Err(Errno::EXIST) => enter(),
                Err(error) => Err(error),
            },
            entered => entered,
        };
        match entered.map(File::from) {
            Ok(_) if names.is_empty() => return Ok((parent, name)),
            Ok(folder) => {
                foreign.iter().rev().try_for_each(|link| link.ensure_maker_may(ENTER, &folder))?;
                (parent, walked) = (Some(folder), walked.join(name));
            }
            Err(Errno::NOTDIR | Errno::LOOP) if links < MOST_LINKS => {
                let Some(link) = Link::of(openat(at, &name, ONLY_NAME, Mode::empty())?, walked.join(&name))? else {
                    let is_wanted = aim == Aim::Reading && names.is_empty();
                    return if is_wanted { Ok((parent, name)) } else { Err(Errno::NOTDIR.into()) };
                };
                names.extend(names_of(&link.target));
                links += 1;
                match link.is_trusted() {
                    true => {}
                    false if aim == Aim::Reading => foreign.push(link),
                    false => return Err(link.refusal()),
                }
            }
            Err(error) => return Err(error.into()),
        }
    }
    Err(Errno::NOENT.into())
}

fn place(parent: Option<&File>, name: &OsStr) -> PathBuf {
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
        let link = Link::of(openat(CWD, &path, ONLY_NAME, Mode::empty())?, path)?.ok_or(Errno::NOTDIR)?;
        if !link.is_trusted() {
            return Err(link.refusal());
        }
        path = link.path.with_file_name(link.target).components().collect();
    }
    Ok(path)
}

struct Link {
    path: PathBuf,
    target: PathBuf,
    found: Metadata,
}

impl Link {
    /// Gives `None` for anything but a link. Its owner and its target are both read from the open one, which cannot be exchanged
    /// in between.
    fn of(opened: OwnedFd, path: PathBuf) -> io::Result<Option<Self>> {
        let opened = File::from(opened);
        let found = opened.metadata()?;
        if !found.is_symlink() {
            return Ok(None);
        }
        let target = OsString::from_vec(readlinkat(&opened, "", Vec::new())?.into_bytes()).into();
        Ok(Some(Self { path, target, found }))
    }

    fn is_trusted(&self) -> bool {
        let Self { path, found, .. } = self;
        let is_trusted_there =
            |(folder, _): (Folder, _)| folder.has_own_uid(found) || is_roots_alone(&folder, found.uid());
        [ROOT, geteuid().as_raw()].contains(&found.uid()) || Folder::above(path).is_ok_and(is_trusted_there)
    }

    /// Fails unless the mode of what has been reached gives the link's maker this right. Of their groups, only that of the link
    /// is known.
    fn ensure_maker_may(&self, right: u32, reached: &File) -> io::Result<()> {
        let reached = reached.metadata()?;
        let rights = if reached.gid() == self.found.gid() { reached.mode() >> 3 } else { reached.mode() };
        if reached.uid() == self.found.uid() || rights & right != 0 { Ok(()) } else { Err(self.refusal()) }
    }

    fn refusal(&self) -> io::Error {
        let (path, uid, target) = (self.path.display(), self.found.uid(), self.target.display());
        let message =
            format!("{path} is a link that another user (uid {uid}) has made; if you mean {target}, name that");
        io::Error::new(ErrorKind::PermissionDenied, message)
    }
}

/// In a container, root's files may seem to be another user's. Whoever seems to own `/` is then trusted with a link, if
/// that is in a folder of theirs to which no other can write.
fn is_roots_alone(folder: &Folder, owner: u32) -> bool {
    let is_closed = |path: &Path| path.metadata().is_ok_and(|it| it.uid() == owner && it.mode() & 0o022 == 0);
    is_closed(Path::new("/")) && is_closed(&folder.locate("."))
}
