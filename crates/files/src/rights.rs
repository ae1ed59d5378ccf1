//! Works out whether another user could read a file or enter a folder. The system tells that only of this process's own user.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

/// Each is its bit in a mode.
#[derive(Clone, Copy)]
pub(crate) enum Right {
    Read = 0o4,
    Write = 0o2,
    Enter = 0o1,
}

/// The tags of the entries of a POSIX access control list.
const NAMED_USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const NAMED_GROUP: u16 = 0x08;
/// No extended attribute is larger.
const MOST_LIST_BYTES: usize = 64 << 10;

/// The ids that a user namespace shows for all users, and for all groups, which it does not map.
static UNMAPPED_USER: LazyLock<Option<u32>> = LazyLock::new(|| unmapped("uid"));
static UNMAPPED_GROUP: LazyLock<Option<u32>> = LazyLock::new(|| unmapped("gid"));

#[expect(clippy::disallowed_methods, reason = "the guard needs these files of the system's")]
fn unmapped(kind: &str) -> Option<u32> {
    let read = |path: String| std::fs::read_to_string(path).ok();
    let maps_all = read(format!("/proc/self/{kind}_map"))?.contains(&u32::MAX.to_string());
    let shown = || read(format!("/proc/sys/kernel/overflow{kind}"))?.trim().parse().ok();
    (!maps_all).then(|| shown().unwrap_or(65_534))
}

/// Whether this owner may be anybody, as all users but one are in an unprivileged container.
pub(crate) fn is_unmapped_user(uid: u32) -> bool {
    *UNMAPPED_USER == Some(uid)
}

pub(crate) fn is_unmapped_group(gid: u32) -> bool {
    *UNMAPPED_GROUP == Some(gid)
}

pub(crate) struct User {
    pub uid: u32,
    /// A group that they seem to be in. It counts only where this host has no account of theirs.
    gid: Option<u32>,
}

impl User {
    /// The one who has made this file in this folder.
    pub fn who_made(file: &Metadata, folder: &Path) -> io::Result<Self> {
        /// A folder with this bit gives its group to anybody's files.
        const SETGID: u32 = 0o2000;
        let (guest, folder) = (Self { uid: file.uid(), gid: None }, open_name(folder)?);
        let mode = folder.metadata()?.mode();
        // A container shows a member as the owner of the group's folder, since it shows root so too.
        let is_of_members = is_unmapped_user(guest.uid) && mode & 0o022 == 0o020;
        let may_be_lent = mode & SETGID != 0 && !is_of_members && guest.has(Right::Write, &folder)?;
        Ok(Self { gid: (!may_be_lent).then_some(file.gid()), ..guest })
    }

    /// The same user without the group that they only seem to be in.
    pub fn as_guest(&self) -> Self {
        Self { uid: self.uid, gid: None }
    }

    /// A container may show even this user as it shows all others.
    pub fn owns(&self, found: &Metadata) -> bool {
        found.uid() == self.uid && self.uid != rustix::process::geteuid().as_raw()
    }

    /// An owner has every right, since they could change the mode.
    pub fn has(&self, right: Right, file: &File) -> io::Result<bool> {
        Ok(self.owns(&file.metadata()?) || is_granted(right, file, Some(self.uid), |gid| self.is_in(gid))?)
    }

    fn is_in(&self, gid: u32) -> bool {
        static GROUPS: Mutex<BTreeMap<u32, Vec<u32>>> = Mutex::new(BTreeMap::new());
        let mut groups = GROUPS.lock();
        let listed = groups.entry(self.uid).or_insert_with(|| groups_of(self.uid));
        !is_unmapped_group(gid) && if listed.is_empty() { self.gid == Some(gid) } else { listed.contains(&gid) }
    }
}

/// Whether one who is in this group and in no other has a right.
pub(crate) fn group_has(gid: u32, right: Right, file: &File) -> io::Result<bool> {
    is_granted(right, file, None, |it| it == gid)
}

/// Whether a user who is not the file's owner has a right.
fn is_granted(right: Right, file: &File, uid: Option<u32>, is_in: impl Fn(u32) -> bool) -> io::Result<bool> {
    let (found, allows) = (file.metadata()?, |bits: u32| bits & right as u32 != 0);
    // If there is a list, the group's bits of the mode are the most that any entry gives.
    let most = found.mode() >> 3;
    let list = access_list(file)?.unwrap_or_else(|| vec![Entry { tag: OWNING_GROUP, bits: most, id: 0 }]);
    if let Some(own) = list.iter().find(|it| it.tag == NAMED_USER && Some(it.id) == uid) {
        return Ok(allows(own.bits & most));
    }
    let applies = |it: &Entry| match it.tag {
        OWNING_GROUP => is_in(found.gid()),
        NAMED_GROUP => is_in(it.id),
        _ => false,
    };
    let any_group = |is_allowed| list.iter().any(|it| allows(it.bits & most) == is_allowed && applies(it));
    Ok(allows(found.mode()) && !any_group(false) || any_group(true))
}

#[expect(clippy::disallowed_methods, reason = "nothing can be read or written through this descriptor")]
pub(crate) fn open_name(folder: &Path) -> io::Result<File> {
    Ok(rustix::fs::open(folder, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// Whether nobody but this user and root can enter a folder, or change that.
pub(crate) fn admits_only_this_user(folder: &Path) -> io::Result<bool> {
    let file = open_name(folder)?;
    let (found, enters) = (file.metadata()?, |bits: u32| bits & Right::Enter as u32 != 0);
    let is_trusted = |uid: u32| uid == 0 || uid == rustix::process::geteuid().as_raw();
    let is_of_others = |it: &Entry| match it.tag {
        NAMED_USER => !is_trusted(it.id),
        OWNING_GROUP => found.gid() != 0,
        tag => tag == NAMED_GROUP,
    };
    let lists_others = access_list(&file)?.is_none_or(|list| list.iter().any(|it| enters(it.bits) && is_of_others(it)));
    Ok(is_trusted(found.uid()) && !enters(found.mode()) && !(enters(found.mode() >> 3) && lists_others))
}

/// `id` asks the site's directory of users, which a static executable cannot do by itself.
fn groups_of(uid: u32) -> Vec<u32> {
    if is_unmapped_user(uid) {
        return Vec::new();
    }
    let listed = Command::new("id").args(["-G", &uid.to_string()]).output().map(|it| it.stdout).unwrap_or_default();
    String::from_utf8_lossy(&listed).split_whitespace().filter_map(|it| it.parse().ok()).collect()
}

struct Entry {
    tag: u16,
    bits: u32,
    id: u32,
}

/// Linux keeps the list as a version of four bytes, and then eight bytes for each entry.
fn access_list(file: &File) -> io::Result<Option<Vec<Entry>>> {
    let (path, mut bytes) = (format!("/proc/self/fd/{}", file.as_raw_fd()), vec![0; MOST_LIST_BYTES]);
    let length = match rustix::fs::getxattr(path, "system.posix_acl_access", &mut bytes[..]) {
        Err(Errno::NODATA | Errno::OPNOTSUPP) | Ok(..4) => return Ok(None),
        length => length?,
    };
    let entry = |&[tag_low, tag_high, bits, _, id @ ..]: &[u8; 8]| Entry {
        tag: u16::from_le_bytes([tag_low, tag_high]),
        bits: bits.into(),
        id: u32::from_le_bytes(id),
    };
    Ok(Some(bytes[4..length].as_chunks().0.iter().map(entry).collect()))
}
