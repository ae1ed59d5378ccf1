//! Guards a file that names other things: a list of reads or of peers, or a sheet.
//!
//! Another user's list is like their link, since they could have put any of this user's files on it. And where they can rename files,
//! they can give a private one the name of a list, so that a message repeats it.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use rustix::process::geteuid;

use crate::folder::Folder;
use crate::links::could_be_read_by;
use crate::rights::User;
use crate::status::ROOT;

const OTHERS_READ: u32 = 0o044;

/// What is known of who has made a list.
pub struct ListFile {
    /// Its owner, unless that is this user or root.
    author: Option<User>,
    /// Whether only this user can read it, though others may have given it its name.
    may_be_misnamed: bool,
}

impl ListFile {
    /// Looks at an open list. A pipe without a name is taken for this user's own words.
    pub fn of(file: &File) -> io::Result<Self> {
        let found = file.metadata()?;
        crate::privacy::exempt(&found);
        let real = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        if !(found.is_file() || found.file_type().is_fifo() && real.is_absolute()) {
            return Ok(Self { author: None, may_be_misnamed: false });
        }
        let folder = Folder::above(&real).ok().map(|(folder, _)| folder);
        let is_own = |found: &Metadata| folder.as_ref().is_some_and(|it| it.has_own_uid(found));
        let is_trusted = [ROOT, geteuid().as_raw()].contains(&found.uid()) || is_own(&found);
        let author = (!is_trusted).then(|| User::who_made(&found, real.parent().unwrap_or(&real))).transpose()?;
        let is_shared = || folder.as_ref().map_or(Ok(true), Folder::is_shared);
        Ok(Self { author, may_be_misnamed: found.mode() & OTHERS_READ == 0 && is_shared()? })
    }

    /// Whether it is another user's.
    pub fn is_foreign(&self) -> bool {
        self.author.is_some()
    }

    /// Fails if the list is another user's, who could not read this file. What else is wrong with a path shows when it is opened.
    pub fn ensure_may_name(&self, path: &Path) -> io::Result<()> {
        let Some(author) = &self.author else { return Ok(()) };
        match std::path::absolute(path).and_then(|path| could_be_read_by(author, &path)) {
            Ok(false) => {
                let whose = format!("another user (uid {}), who cannot read {}", author.uid, path.display());
                let complaint = format!("the list belongs to {whose}; if you mean that, use your own copy of the list");
                Err(io::Error::new(ErrorKind::PermissionDenied, complaint))
            }
            Err(error) if crate::is_disk_failure(&error) => Err(error),
            _ => Ok(()),
        }
    }

    /// Fails if this may be a private file of another kind, which no message may repeat.
    pub fn ensure_may_repeat(&self, looks_like_a_list: impl FnOnce() -> bool) -> io::Result<()> {
        let complaint = "none of its lines names what it should; check it, and the working folder. The lines are not shown, \
                         since only you can read it and another user may have renamed it";
        if !self.may_be_misnamed || looks_like_a_list() { Ok(()) } else { Err(io::Error::other(complaint)) }
    }
}
