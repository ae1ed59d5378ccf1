//! An open folder, which other users may be able to write to.
//!
//! Another user can put anything under any name, and change it between two system calls. Three rules make that harmless:
//!
//! - A folder is opened once for each piece of work, and its files are reached through that descriptor. So what has been
//!   checked in one folder is never done in another.
//! - No link inside the folder is followed, and only plain files are opened.
//! - A file counts only if it is *own*: this user owns it, and no other can write to it. That is asked of the open file,
//!   not of its name.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::process::geteuid;

use crate::status::{OTHERS_ENTER, OTHERS_WRITE, PRIVATE, READABLE, ROOT, inode_of};
use crate::{first_names, unique_number};

/// Every task of a job may replace one file. The pauses between so many tries to use it add up to half a minute.
const MOST_REPLACEMENTS: u64 = 350;

/// Is called whenever a file is about to be reached, and while a large one is read.
pub(crate) type Pulse = Arc<dyn Fn() + Send + Sync>;

pub(crate) struct Folder {
    file: File,
    /// Only messages use this.
    path: PathBuf,
    /// What a private file looks like when this user makes one here.
    new_file: OnceLock<Option<Metadata>>,
    pulse: Option<Pulse>,
}

#[expect(clippy::disallowed_methods, reason = "these open single names in a folder that the guard has reached")]
impl Folder {
    /// Opens the folder that holds `path`, and gives the name that `path` has in it.
    pub fn above(path: &Path) -> io::Result<(Self, String)> {
        let (parent, name) = split(path)?;
        Ok((Self::named(parent)?, name))
    }

    /// Opens a folder inside this one that belongs to this user. Anything else under that name is refused with `remedy`.
    pub fn users_folder(&self, name: &str, remedy: &str) -> io::Result<Self> {
        match Self::open_at(&self.locate(name), self.path.join(name)) {
            Ok(inner) if self.has_own_uid(&inner.file.metadata()?) => Ok(inner.with_pulse(self.pulse.clone())),
            Err(error) if !self.is_refusal(name, &error, Metadata::is_dir) => Err(error),
            _ => Err(self.refusal(name, remedy)),
        }
    }

    /// Whether no other user can change a folder that [`Folder::users_folder`] has opened.
    pub fn protects(&self, inner: &Self) -> io::Result<bool> {
        Ok(self.is_own(&inner.file.metadata()?))
    }

    /// Lets only its owner enter the folder.
    pub fn close_to_others(&self) -> io::Result<()> {
        self.file.set_permissions(fs::Permissions::from_mode(0o700))
    }

    /// Whether other users may be able to enter it. They cannot if it, or a folder of this user's above it, is closed.
    pub fn is_within_reach(&self) -> io::Result<bool> {
        let (mut place, mut found) = (self.locate("."), self.file.metadata()?);
        let mut is_closed = found.mode() & OTHERS_ENTER == 0;
        while !is_closed {
            place.push("..");
            let below = std::mem::replace(&mut found, place.metadata()?);
            if inode_of(&below) == inode_of(&found) {
                return Ok(!crate::Mount::of(&self.file).is_some_and(|it| it.admits_one_user()));
            }
            is_closed = crate::rights::admits_only_this_user(&place)?;
        }
        Ok(false)
    }

    /// Whether other users may be able to change this file here, as on a filesystem that gives all files the mode 777.
    pub fn lets_others_change(&self, file: &Metadata) -> io::Result<bool> {
        Ok(file.mode() & OTHERS_WRITE != 0 && self.is_within_reach()?)
    }

    /// Whether the filesystem gives any of these bits of a mode even to a file that is made private.
    pub fn forces_mode(&self, bits: u32) -> bool {
        self.new_file().is_some_and(|new| new.mode() & bits != 0)
    }

    /// Lets a folder inside this one [keep its name](first_names), if other users could change that.
    pub fn fix_name(&self, name: &str, inner: &Self) -> io::Result<()> {
        if self.is_shared()? { first_names::note(&self.file, name, &inner.file) } else { Ok(()) }
    }

    /// Opens the folder at `place`, unless that ends in a link. Its `path` ends in its own name.
    pub fn open_at(place: &Path, path: PathBuf) -> io::Result<Self> {
        let opened = rustix::fs::open(place, OFlags::DIRECTORY | OFlags::CLOEXEC | OFlags::NOFOLLOW, Mode::empty())?;
        Ok(Self { file: first_names::folder_for(&path, opened.into())?, path, new_file: OnceLock::new(), pulse: None })
    }

    /// Has messages call it by this path.
    pub fn known_as(self, path: &Path) -> Self {
        Self { path: path.into(), ..self }
    }

    /// The folders inside it get the same pulse.
    pub fn with_pulse(self, pulse: Option<Pulse>) -> Self {
        Self { pulse, ..self }
    }

    /// Shows that the work in this folder goes on.
    pub fn beat(&self) {
        self.pulse.iter().for_each(|pulse| pulse());
    }

    /// The path by which the user knows the folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A path that leads to this name in the open folder, whatever has become of the folder's own path.
    pub fn locate(&self, name: &str) -> PathBuf {
        debug_assert!(!name.contains('/'), "`{name}` is not a name in a folder");
        self.beat();
        PathBuf::from(format!("/proc/self/fd/{}/{name}", self.file.as_raw_fd()))
    }

    /// Whether users other than this one can make or replace files here.
    pub fn is_shared(&self) -> io::Result<bool> {
        let folder = self.file.metadata()?;
        Ok(folder.mode() & OTHERS_WRITE != 0 || folder.uid() != ROOT && !self.has_own_uid(&folder))
    }

    pub fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(self.locate("."))?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    /// The names that `is_chosen` accepts and that are own files or folders.
    pub fn own_names(&self, is_chosen: impl Fn(&str) -> bool) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for name in self.list()?.into_iter().filter(|name| is_chosen(name)) {
            names.extend(self.find(&name)?.filter(|it| !it.is_symlink() && self.is_own(it)).map(|_| name));
        }
        Ok(names)
    }

    /// Whether anything has this name, even a link that leads nowhere.
    pub fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.find(name)?.is_some())
    }

    /// Describes the file of this name, if it is an own, plain file.
    pub fn own_file(&self, name: &str) -> io::Result<Option<Metadata>> {
        Ok(self.find(name)?.filter(|it| it.is_file() && self.is_own(it)))
    }

    /// Fails if anything but an own, plain file has this name.
    pub fn ensure_free_or_own(&self, name: &str, remedy: &str) -> io::Result<()> {
        match self.find(name)? {
            Some(found) if !found.is_file() || !self.is_own(&found) => Err(self.refusal(name, remedy)),
            _ => Ok(()),
        }
    }

    /// Fails if something of another user's has this name.
    pub fn ensure_not_anothers(&self, name: &str, remedy: &str) -> io::Result<()> {
        if self.find(name)?.is_none_or(|it| self.has_own_uid(&it)) { Ok(()) } else { Err(self.refusal(name, remedy)) }
    }

    /// Opens an own, plain file. Anything else under that name is refused with `remedy`.
    pub fn open(&self, name: &str, options: &mut OpenOptions, remedy: &str) -> io::Result<File> {
        // Without O_NONBLOCK, a named pipe in the file's place would hold the call for ever. Plain files ignore it.
        let opened = options.custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32).open(self.locate(name));
        match opened.and_then(|file| Ok((file.metadata()?, file))) {
            Ok((found, file)) if found.is_file() && self.is_own(&found) => Ok(file),
            Err(error) if !self.is_refusal(name, &error, Metadata::is_file) => Err(error),
            _ => Err(self.refusal(name, remedy)),
        }
    }

    /// Reads the whole of an own file.
    pub fn read(&self, name: &str, remedy: &str) -> io::Result<Vec<u8>> {
        self.again_if_replaced(|| {
            let mut content = Vec::new();
            self.open(name, File::options().read(true), remedy)?.read_to_end(&mut content)?;
            Ok(content)
        })
    }

    /// Repeats `work` for as long as NFS says that another host has replaced one of its files in the meantime. It says the
    /// same if the whole folder is gone, which is an error.
    pub fn again_if_replaced<T>(&self, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let is_stale = |error: &io::Error| error.kind() == ErrorKind::StaleNetworkFileHandle;
        for tries in 0..MOST_REPLACEMENTS {
            match work() {
                Err(error) if is_stale(&error) && File::open(self.locate(".")).is_ok() => {
                    std::thread::sleep(Duration::from_millis(unique_number() % (tries + 1)));
                }
                result => return result,
            }
        }
        work()
    }

    /// Makes an own file whose name says all, unless it is there. It gets a byte if there is room, since some cleaners delete
    /// empty files of any age.
    pub fn touch(&self, name: &str, remedy: &str) -> io::Result<File> {
        let file = self.open(name, File::options().write(true).create(true).mode(READABLE), remedy)?;
        let _ = (&file).write_all(b"\n");
        Ok(file)
    }

    /// Makes a file under a name that must be free, and leaves it open for reading and writing.
    pub fn create(&self, name: &str, mode: u32, content: &[u8]) -> io::Result<File> {
        let mut file = File::options().read(true).write(true).create_new(true).mode(mode).open(self.locate(name))?;
        file.write_all(content).map(|()| file)
    }

    /// Makes a result in that way, syncs it, and reads it back.
    pub fn create_checked(&self, name: &str, content: &[u8]) -> io::Result<File> {
        let (file, mut found) =
            (self.create(name, crate::privacy::mode_of_results(), content)?, vec![0; content.len()]);
        file.sync_data().and_then(|()| file.read_exact_at(&mut found, 0))?;
        let damage = || io::Error::other(format!("{} does not hold what was written", self.path.join(name).display()));
        (found == content && file.metadata()?.len() == content.len() as u64).then_some(file).ok_or_else(damage)
    }

    /// Makes a folder that only this user can enter, under a name that must be free.
    pub fn create_folder(&self, name: &str) -> io::Result<()> {
        DirBuilder::new().mode(0o700).create(self.locate(name))
    }

    /// Makes the names in the folder survive a power cut.
    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    /// The error for something that is in the way and that thresh may not touch.
    pub fn refusal(&self, name: &str, remedy: &str) -> io::Error {
        let path = self.path.join(name);
        let path = path.display();
        let message = match self.look_at(name) {
            Ok(found) if !self.has_own_uid(&found) => {
                format!("{path} belongs to another user (uid {}); have it moved away, or {remedy}", found.uid())
            }
            Ok(found) if found.is_symlink() => {
                format!("{path} is a link, which thresh does not follow there; move it away, or {remedy}")
            }
            Ok(found) if !self.is_own(&found) => format!(
                "{path} can be changed by other users; if thresh made it and you trust that none has done so, run \
                 `chmod -R go-w {path}`; or else move it away, or {remedy}"
            ),
            _ => return self.not_ours(name, remedy),
        };
        io::Error::new(ErrorKind::AlreadyExists, message)
    }

    /// The error for something that thresh would not touch whatever its mode.
    pub fn not_ours(&self, name: &str, remedy: &str) -> io::Error {
        let path = self.path.join(name);
        let path = path.display();
        let message = format!("{path} was not made by thresh, or has been changed since; move it away, or {remedy}");
        io::Error::new(ErrorKind::AlreadyExists, message)
    }

    /// Whether an open has failed because of what has the name, and not for a reason such as a broken disk.
    fn is_refusal(&self, name: &str, error: &io::Error, has_right_type: fn(&Metadata) -> bool) -> bool {
        error.kind() != ErrorKind::NotFound
            && self.look_at(name).is_ok_and(|it| !has_right_type(&it) || !self.is_own(&it))
    }

    /// Gives `None` only if nothing has this name. Any other error is no answer.
    fn find(&self, name: &str) -> io::Result<Option<Metadata>> {
        match self.look_at(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", self.path.join(name).display()))),
            Ok(found) => Ok(Some(found)),
        }
    }

    fn look_at(&self, name: &str) -> io::Result<Metadata> {
        self.locate(name).symlink_metadata()
    }

    fn is_own(&self, found: &Metadata) -> bool {
        let is_private = |folder: Metadata| folder.mode() & OTHERS_ENTER == 0 && self.has_own_uid(&folder);
        let is_out_of_reach = || self.file.metadata().is_ok_and(is_private);
        let has_no_modes = || self.forces_mode(OTHERS_WRITE);
        self.has_own_uid(found) && (found.mode() & OTHERS_WRITE == 0 || is_out_of_reach() || has_no_modes())
    }

    pub fn has_own_uid(&self, found: &Metadata) -> bool {
        found.uid() == geteuid().as_raw() || self.new_file().is_some_and(|it| it.uid() == found.uid())
    }

    /// Some filesystems, such as a Windows share or NFS that squashes root, give this user's files another owner or a
    /// fixed mode. Nothing better can be asked of a file there than that it looks like one that is made now.
    fn new_file(&self) -> Option<&Metadata> {
        let nameless = || {
            let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
            rustix::fs::openat(&self.file, ".", flags, Mode::from_raw_mode(PRIVATE)).map(File::from)
        };
        let named = |_| tempfile::NamedTempFile::new_in(self.locate(".")).map(|it| it.into_file());
        let make = || nameless().or_else(named).and_then(|file| file.metadata()).ok();
        self.new_file.get_or_init(make).as_ref()
    }
}

/// The folder and the name of a path.
pub(crate) fn split(path: &Path) -> io::Result<(&Path, String)> {
    let name = path.file_name().and_then(|name| name.to_str());
    let name = name.ok_or_else(|| io::Error::other(format!("{} does not end in a name in UTF-8", path.display())))?;
    Ok((path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new(".")), name.to_owned()))
}
