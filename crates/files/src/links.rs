//! Follows a path that the user has named. Another user who has made a link on it could have chosen any of this user's files or
//! folders. So such a link is followed only for reading, and only to what its maker could read.
//!
//! The path is walked name by name, each from the open folder before it, so a link cannot be slipped in behind the check.
//! Where it cannot be told who has chosen a file, that is read, and the results are [closed](crate::privacy).

use std::cell::RefCell;
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, Mode, OFlags, PROC_SUPER_MAGIC, fstatfs, mkdirat, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::first_names;
use crate::folder::Folder;
use crate::mount::Mount;
use crate::privacy::{Audience, audience_of_result, may_be_renamed_unread};
use crate::rights::{self, Right};
use crate::status::{Inode, OTHERS_WRITE, ROOT, inode_of};

/// The most symbolic links that are followed for one path. Linux has the same limit.
pub(crate) const MOST_LINKS: usize = 40;
/// So many first bytes tell what a file is.
const HEAD_BYTES: u64 = 512;
/// A file may be replaced between the walk to it and its opening.
const MOST_WALKS: usize = 20;
/// Only the administrator makes links directly in these.
const SYSTEM_FOLDERS: [&str; 4] = ["/", "/dev", "/proc", "/home"];
/// The mode of /tmp, and of the top of many a scratch disk or container.
const LIKE_TMP: u32 = 0o1777;

impl Folder {
    /// Opens a folder that the user has named. It may be anybody's, and its path may have links of the user's own or of
    /// root's.
    pub fn named(path: &Path) -> io::Result<Self> {
        walk(path, Aim::Writing)?.0.folder(path)
    }

    /// The same, but the folder is made if it is not there, and so are those above it.
    pub fn named_or_new(path: &Path) -> io::Result<Self> {
        walk(path, Aim::NewFolder { mode: 0o777 })?.0.folder(path)
    }

    /// The same, but only this user can enter the folders that are made.
    pub fn named_or_private(path: &Path) -> io::Result<Self> {
        walk(path, Aim::NewFolder { mode: 0o700 })?.0.folder(path)
    }

    /// Opens the folder of the file that a path leads to by such links, and gives the file's name there.
    pub fn of_file(path: &Path) -> io::Result<(Self, String)> {
        let (place, ..) = walk(path, Aim::Writing)?;
        Ok((place.parent()?, crate::folder::split(&place.path())?.1))
    }
}

impl Mount {
    /// The one that this file or folder is on, if the system says.
    pub fn at(path: &Path) -> Option<Self> {
        Self::of(&open_input(path).ok()?)
    }
}

/// Opens a file, a pipe or a device for reading. It may be anybody's.
pub fn open_input(path: impl AsRef<Path>) -> io::Result<File> {
    open(path.as_ref(), OFlags::empty())
}

/// The same for what has to be a plain file.
pub fn open_to_read(path: &Path) -> io::Result<File> {
    // Without O_NONBLOCK, a named pipe would hold the call for ever.
    let file = open(path, OFlags::NONBLOCK)?;
    if file.metadata()?.is_file() { Ok(file) } else { Err(io::Error::other("it is not a file")) }
}

/// Reads all of what [`open_input`] opens.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    open_input(path).and_then(io::read_to_string)
}

/// Makes a file that is the user's from then on, and the folders above it. Its name must be free. A script can be run.
pub fn hand_out(path: &Path, content: &[u8]) -> io::Result<()> {
    let (parent, name) = crate::folder::split(path)?;
    let mode = if content.starts_with(b"#!") { 0o777 } else { 0o666 };
    Folder::named_or_new(parent)?.create(&name, mode, content).map(drop)
}

/// Fails where [`open_input`] would refuse a link, but opens nothing.
pub fn ensure_may_follow(path: &Path) -> io::Result<()> {
    walk(path, Aim::Reading).map(drop)
}

/// Whether the path has a link that may be the site's, but may also be a colleague's.
pub fn has_unknown_link(path: &Path) -> io::Result<bool> {
    walk(path, Aim::Writing).map(|(place, ..)| place.is_behind_unknown_link)
}

/// Closes the results as if this process had opened the file at this path, if there is one and it `is_input` by its first bytes.
/// Another process has, and feeds this.
#[expect(clippy::disallowed_methods, reason = "nothing is made of those bytes")]
pub fn heed_indirect_input(path: &Path, is_input: impl Fn(&[u8]) -> bool) {
    let audience = walk(path, Aim::Reading).map_or(Audience::User, |(_, _, audience)| audience);
    let Some(found) = path.metadata().ok().filter(|it| it.is_file() && audience < Audience::All) else { return };
    let (mut head, file) =
        (Vec::new(), File::options().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(path));
    if file.and_then(|it| it.take(HEAD_BYTES).read_to_end(&mut head)).is_ok() && is_input(&head) {
        audience.impose(&found, path);
    }
}

/// The system opens the path, and the file counts only if it is the one that the walk has reached.
#[expect(clippy::disallowed_methods, reason = "this is the guard")]
fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    for _ in 0..MOST_WALKS {
        let (_, reached, audience) = walk(path, Aim::Reading)?;
        let file = File::options().read(true).custom_flags(flags.bits() as i32).open(path)?;
        let opened = file.metadata()?;
        if reached.metadata().is_ok_and(|it| inode_of(&it) == inode_of(&opened)) {
            audience.impose(&opened, path);
            return Ok(file);
        }
    }
    Err(io::Error::other("it is replaced again and again"))
}

#[derive(Clone, Copy, PartialEq)]
enum Aim {
    Reading,
    Writing,
    NewFolder { mode: u32 },
}

/// Gives the last name that a path leads to, a descriptor of what has that name, and who may see what is made of it.
fn walk(path: &Path, aim: Aim) -> io::Result<(Place, File, Audience)> {
    let start = if aim == Aim::Reading { LastFolder::start_for(path) } else { None };
    walk_and_look(path, start, aim, |_, _| Ok(()))
}

/// The last folder to which this thread has walked to read in it, if it met nothing to beware of on the way. A job may have
/// thousands of inputs, and opens each several times.
struct LastFolder {
    /// The path as it was given, and as it was walked.
    paths: [PathBuf; 2],
    inode: Inode,
    since: Instant,
}

thread_local! {
    static LAST_FOLDER: RefCell<Option<LastFolder>> = const { RefCell::new(None) };
}

impl LastFolder {
    const LIFE: Duration = Duration::from_millis(100);

    /// Gives the folder of a path, if that is still this one. However the system gets there now, a walk has got there too.
    fn start_for(path: &Path) -> Option<Place> {
        let name = path.file_name().and(path.parent())?;
        let (above, inode) = LAST_FOLDER.with_borrow(|last| {
            let last = last.as_ref().filter(|it| it.paths[0] == name && it.since.elapsed() < Self::LIFE)?;
            Some((last.paths[1].clone(), last.inode))
        })?;
        let folder = Place { name: name.into(), ..Place::default() }.open_name(OFlags::DIRECTORY).ok()?;
        (inode_of(&folder.metadata().ok()?) == inode).then(|| Place {
            parent: Some(folder.into()),
            above,
            ..Place::default()
        })
    }
}

/// Whether this user owns the file at an absolute path, or could read it there.
pub(crate) fn could_be_read_by(user: &rights::User, path: &Path) -> io::Result<bool> {
    let mut has_all = true;
    let look = |right, reached: &File| user.has(right, reached).map(|has| has_all &= has);
    let (_, file, _) = walk_and_look(path, None, Aim::Reading, look)?;
    Ok(has_all || user.owns(&file.metadata()?))
}

/// `look` gets each folder on the way and what is at its end, with the right that reading takes there. From a `start`, only the
/// last name is walked.
fn walk_and_look(
    path: &Path,
    start: Option<Place>,
    aim: Aim,
    mut look: impl FnMut(Right, &File) -> io::Result<()>,
) -> io::Result<(Place, File, Audience)> {
    let names_of = |path: &Path| Vec::from_iter(path.components().rev().map(|it| it.as_os_str().to_owned()));
    let mut names = names_of(path);
    names.truncate(if start.is_some() { 1 } else { names.len() });
    let (mut place, mut links, mut is_before_last_name) = (start.unwrap_or_default(), 0, true);
    let mut foreign = Vec::<Link>::new();
    // Those that may be the site's and whose targets are being walked, each with the number of the names that follow its target.
    let mut of_site = Vec::<(Link, usize)>::new();
    let mut audience = Audience::All;
    while let Some(name) = names.pop() {
        place.name = name;
        is_before_last_name &= !names.is_empty();
        of_site.retain(|&(_, following)| following <= names.len());
        let mut reached = place.reach(if of_site.is_empty() { aim } else { Aim::Reading })?;
        let mut found = reached.metadata()?;
        if found.uid() == geteuid().as_raw() {
            let is_named =
                |link: &Link, following| found.is_dir() && following == names.len() && link.stands_for(&place);
            for (link, _) in of_site.extract_if(.., |(link, following)| !is_named(link, *following)) {
                link.refuse_unless(aim == Aim::Reading)?;
                foreign.push(link);
            }
        }
        if found.is_symlink() {
            links += 1;
            if links > MOST_LINKS {
                return Err(Errno::LOOP.into());
            }
            // Its owner and its target are both read from the open link, which cannot be exchanged in between.
            let target = OsString::from_vec(readlinkat(&reached, "", Vec::new())?.into_bytes()).into();
            let link = Link { place: place.clone(), target, found };
            let is_of_process = fstatfs(&reached).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC);
            let is_trusted = link.is_trusted() || is_of_process && link.found.uid() == geteuid().as_raw();
            let needs_real_name = aim != Aim::Reading && names.is_empty();
            if !is_trusted && link.may_be_the_sites() {
                let following = names.len();
                names.extend(names_of(&link.target));
                of_site.push((link, following));
                place.is_behind_unknown_link = true;
                continue;
            }
            if !is_trusted || !is_of_process || needs_real_name {
                link.refuse_unless(is_trusted || aim == Aim::Reading)?;
                names.extend(names_of(&link.target));
                foreign.extend((!is_trusted && aim == Aim::Reading).then_some(link));
                continue;
            }
            // A link in /proc leads to what a process has open, and that need have no name. Only the system can follow it.
            foreign.iter().rev().try_for_each(|link| link.refuse_unless(false))?;
            reached = place.open_name(OFlags::empty())?;
            found = reached.metadata()?;
            if link.target.is_absolute() && !link.target.starts_with("/proc") && aim == Aim::Reading && found.is_file()
            {
                audience = audience.min(walk(&link.target, aim).map_or(Audience::All, |(_, _, audience)| audience));
            }
        }
        let right = if names.is_empty() { Right::Read } else { Right::Enter };
        look(right, &reached)?;
        for link in foreign.iter().rev() {
            let maker = link.maker()?;
            let has_right = maker.has(right, &reached)?;
            link.refuse_unless(has_right)?;
            if has_right && !maker.as_guest().has(right, &reached)? {
                audience = audience.min(Audience::Group);
            }
        }
        if place.is_behind_unknown_link {
            audience = audience.min(Audience::with(right, &found));
        }
        if may_be_renamed_unread(right, (&reached, &found), &place.locate(".".as_ref())).unwrap_or(false) {
            audience = Audience::User;
        }
        if names.is_empty() {
            let of_result = audience_of_result(&found, &place.locate(&place.name));
            return Ok((place, reached, audience.min(of_result.unwrap_or_default())));
        }
        let folder = first_names::folder_for(&place.path(), reached)?;
        let is_plain = foreign.is_empty() && !place.is_behind_unknown_link && audience == Audience::All;
        if let Some(given) =
            path.parent().filter(|_| aim == Aim::Reading && is_plain && is_before_last_name && names.len() == 1)
        {
            let (paths, inode) = ([given.to_owned(), place.path()], inode_of(&folder.metadata()?));
            LAST_FOLDER.set(Some(LastFolder { paths, inode, since: Instant::now() }));
        }
        place = Place { above: place.path(), parent: Some(folder.into()), name: OsString::new(), ..place };
    }
    Err(Errno::NOENT.into())
}

/// A name in an open folder.
#[derive(Clone, Default)]
struct Place {
    /// `None` is the working folder. That is not opened, since this user may have no right to enter it.
    parent: Option<Rc<File>>,
    /// The path of the parent, for messages.
    above: PathBuf,
    name: OsString,
    /// Whether it was reached by a link that [may be the site's](Link::may_be_the_sites).
    is_behind_unknown_link: bool,
}

impl Place {
    fn path(&self) -> PathBuf {
        self.above.join(&self.name)
    }

    fn at(&self) -> BorrowedFd<'_> {
        self.parent.as_ref().map_or(CWD, AsFd::as_fd)
    }

    fn locate(&self, name: &OsStr) -> PathBuf {
        self.parent
            .as_ref()
            .map_or_else(PathBuf::new, |it| format!("/proc/self/fd/{}", it.as_raw_fd()).into())
            .join(name)
    }

    /// Opens the name without the right to read what has it.
    #[expect(clippy::disallowed_methods, reason = "this is the guard")]
    fn open_name(&self, flags: OFlags) -> rustix::io::Result<File> {
        rustix::fs::openat(self.at(), &self.name, OFlags::PATH | OFlags::CLOEXEC | flags, Mode::empty()).map(File::from)
    }

    /// Opens the name without following it. It first asks for a folder, since only that wakes an automounter.
    fn reach(&self, aim: Aim) -> io::Result<File> {
        match (self.open_name(OFlags::NOFOLLOW | OFlags::DIRECTORY), aim) {
            (Err(Errno::NOENT), Aim::NewFolder { mode }) => match mkdirat(self.at(), &self.name, mode.into()) {
                Ok(()) | Err(Errno::EXIST) => self.sync_name().and_then(|()| self.reach(Aim::Writing)),
                Err(error) => Err(error.into()),
            },
            (Err(Errno::NOTDIR | Errno::LOOP), _) => Ok(self.open_name(OFlags::NOFOLLOW)?),
            (opened, _) => Ok(opened?),
        }
    }

    /// Makes the name survive a power cut. That cannot be asked for in a folder which this user may not read.
    fn sync_name(&self) -> io::Result<()> {
        match self.parent() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            parent => parent?.sync(),
        }
    }

    /// Opening a folder by its name makes NFS ask the server what it holds now.
    fn folder(&self, known_as: &Path) -> io::Result<Folder> {
        Ok(Folder::open_at(&self.locate(&self.name), self.path())?.known_as(known_as))
    }

    fn parent(&self) -> io::Result<Folder> {
        Folder::open_at(&self.locate(".".as_ref()), self.above.clone())
    }
}

struct Link {
    place: Place,
    target: PathBuf,
    found: Metadata,
}

impl Link {
    /// Whether this user or root has made it. A container may show root and all other users as one, and only its place then tells.
    fn is_trusted(&self) -> bool {
        if !rights::is_unmapped_user(self.found.uid()) {
            return [ROOT, geteuid().as_raw()].contains(&self.found.uid());
        }
        let Ok(folder) = self.folder() else { return false };
        let is_here = |path: &&str| Path::new(path).metadata().is_ok_and(|it| inode_of(&it) == inode_of(&folder));
        folder.mode() & OTHERS_WRITE == 0 && SYSTEM_FOLDERS.iter().any(is_here)
    }

    /// Whether, in such a container, it looks like an administrator's in all that shows: it does not have this user's
    /// group, and lies below no folder that a group shares. A colleague can make one that looks so too. So it counts as root's only
    /// if it does not choose among this user's files, whose names must all come from the user.
    fn may_be_the_sites(&self) -> bool {
        let is_closed = |it: &Metadata| it.mode() & OTHERS_WRITE == 0;
        let is_no_groups =
            |path: &Path| path.metadata().is_ok_and(|it| is_closed(&it) || it.mode() & 0o7777 == LIKE_TMP);
        rights::is_unmapped_user(self.found.uid())
            && rights::is_unmapped_group(self.found.gid())
            && self.folder().is_ok_and(|it| rights::is_unmapped_user(it.uid()) && is_closed(&it))
            && self.place.locate(".".as_ref()).canonicalize().is_ok_and(|real| real.ancestors().all(is_no_groups))
    }

    /// Whether the link hides nothing of the folder at this place: it has the same name, or its maker could have given the folder its name.
    fn stands_for(&self, place: &Place) -> bool {
        let parent = |place: &Place| place.locate(".".as_ref()).metadata().ok().map(|it| inode_of(&it));
        self.place.name == place.name || parent(place).is_some_and(|it| Some(it) == parent(&self.place))
    }

    fn folder(&self) -> io::Result<Metadata> {
        self.place.locate(".".as_ref()).metadata()
    }

    fn maker(&self) -> io::Result<rights::User> {
        rights::User::who_made(&self.found, &self.place.locate(".".as_ref()))
    }

    fn refuse_unless(&self, is_harmless: bool) -> io::Result<()> {
        let uid = self.found.uid();
        // Some filesystems give this user's files another owner.
        let is_own =
            || !rights::is_unmapped_user(uid) && self.place.parent().is_ok_and(|it| it.has_own_uid(&self.found));
        if is_harmless || is_own() {
            return Ok(());
        }
        let (path, target) = (self.place.path(), self.target.display());
        let message = format!(
            "{} is a link that another user (uid {uid}) has made; if you mean {target}, name that",
            path.display()
        );
        Err(io::Error::new(ErrorKind::PermissionDenied, message))
    }
}
