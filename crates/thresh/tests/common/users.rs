//! Two ordinary users of one group, for tests that run as root. One runs thresh, and the other is a neighbour.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::process::Command;

use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

use super::Sandbox;

pub const USER: u32 = 61_001;
pub const NEIGHBOUR: u32 = 61_002;
pub const GROUP: u32 = 61_000;

/// Everybody may make files in such a folder, but only their owners may move them.
pub const STICKY: u32 = 0o1777;
/// Every member of the group may make, move and delete any file in such a folder.
pub const PROJECT: u32 = 0o2775;

/// Holds a copy of thresh, since the build may be in a folder that only root can enter.
pub struct TwoUsers(tempfile::TempDir);

impl TwoUsers {
    /// Gives `None` if this process cannot act as other users.
    pub fn if_root() -> Option<Self> {
        let folder = tempfile::tempdir().unwrap();
        if !geteuid().is_root() || chown(folder.path(), Some(USER), Some(GROUP)).is_err() {
            super::skip_for_want_of("root");
            return None;
        }
        let (thresh, copy) = (env!("CARGO_BIN_EXE_thresh"), folder.path().join("thresh"));
        // If this process wrote the copy, a child that another thread starts would keep it open, and it could not be run.
        let copy_it = |_| Command::new("install").arg(thresh).arg(&copy).status().map(|it| assert!(it.success()));
        fs::hard_link(thresh, &copy).or_else(copy_it).unwrap();
        Some(Self(folder))
    }

    /// A sandbox that belongs to the user, whose commands run as the user.
    pub fn sandbox(&self) -> Sandbox {
        let mut sandbox = Sandbox::new();
        sandbox.users_thresh = Some(self.0.path().join("thresh"));
        give(&sandbox.path(""), USER, 0o755);
        sandbox
    }
}

/// Sets the owner and the mode of a file or a folder.
pub fn give(path: &Path, owner: u32, mode: u32) {
    chown(path, Some(owner), Some(GROUP)).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}

/// Does something with no more rights than this user has.
pub fn acting_as<T: Send>(user: u32, act: impl FnOnce() -> T + Send) -> T {
    let (uid, gid) = (Uid::from_raw(user), Gid::from_raw(GROUP));
    let in_thread = || {
        set_thread_groups(&[]).and(set_thread_res_gid(gid, gid, gid)).and(set_thread_res_uid(uid, uid, uid)).unwrap();
        act()
    };
    std::thread::scope(|scope| scope.spawn(in_thread).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}

/// A receipt for files as they are now. It takes no more than being able to list their folder.
pub fn forged_receipt(folder: &Path, names: &[&str]) -> String {
    let entry = |name: &&str| {
        let found = folder.join(name).symlink_metadata().ok()?;
        let modified = [found.mtime(), found.mtime_nsec()];
        Some(serde_json::json!({"name": name, "bytes": found.len(), "crc32": 0, "modified": modified}))
    };
    let files: Vec<_> = names.iter().filter_map(entry).collect();
    serde_json::json!({"format": "thresh receipt 1", "id": 1, "request": null, "files": files}).to_string()
}

/// A name with a checksum of itself, such as thresh gives to drafts, parts and marks.
pub fn forged_name(prefix: &str, numbers: &[u64], ending: &str) -> String {
    let numbers: String = numbers.iter().map(|number| format!("{number:04x}-")).collect();
    format!("{prefix}{numbers}{:08x}-{ending}", crc32fast::hash(format!("{prefix}{numbers}{ending}").as_bytes()))
}

/// The mark which says that thresh has written this content under this name in a state folder.
pub fn forged_mark(name: &str, content: &str) -> String {
    forged_name(".thresh-made-", &[xxhash_rust::xxh3::xxh3_64(format!("{name}/{content}").as_bytes())], "file")
}
