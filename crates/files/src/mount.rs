//! Says what kind of filesystem a file is on, and where that is.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use parking_lot::Mutex;

use crate::status::read_proc;

/// The filesystems that lie on a machine's own disks or in its memory.
const LOCAL_KINDS: [&str; 9] = ["btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs"];
/// Those whose source is the same on all hosts, though it has not the form `SERVER:/PATH`.
const KINDS_WITH_COMMON_SOURCE: [&str; 4] = ["cifs", "gpfs", "smb3", "wekafs"];
/// Those that store no time of change, and give the time of modification for it. Any of FUSE may do so too.
const KINDS_WITHOUT_TIME_OF_CHANGE: [&str; 4] = ["exfat", "msdos", "vboxsf", "vfat"];
const FUSE_WITH_TIME_OF_CHANGE: [&str; 2] = ["fuse.ceph-fuse", "fuse.glusterfs"];

/// A filesystem, as `/proc/self/mountinfo` describes it.
#[derive(Clone)]
pub struct Mount {
    device: u64,
    kind: String,
    source: String,
    options: String,
}

impl Mount {
    pub(crate) fn of(file: &File) -> Option<Self> {
        static KNOWN: Mutex<BTreeMap<(u64, String), Mount>> = Mutex::new(BTreeMap::new());
        let about_file = read_proc(&format!("self/fdinfo/{}", file.as_raw_fd()))?;
        let id = about_file.lines().find_map(|line| line.strip_prefix("mnt_id:"))?.trim();
        let key = (file.metadata().ok()?.dev(), id.to_owned());
        let known = KNOWN.lock().get(&key).cloned();
        known.or_else(|| Self::look_up(id, key.0).inspect(|it| drop(KNOWN.lock().insert(key, it.clone()))))
    }

    fn look_up(id: &str, device: u64) -> Option<Self> {
        let mounts = read_proc("self/mountinfo")?;
        Self::parse(mounts.lines().find(|line| line.split(' ').next() == Some(id))?, device)
    }

    pub(crate) fn parse(line: &str, device: u64) -> Option<Self> {
        let mut fields = line.split_once(" - ")?.1.split(' ').map(str::to_owned);
        Some(Self { device, kind: fields.next()?, source: fields.next()?, options: fields.next()? })
    }

    /// Whether it is known to be stored on this machine. A server may mount its own export.
    pub fn is_on_this_machine(&self) -> bool {
        let option = |name| self.options.split(',').find_map(|it| it.strip_prefix(name));
        LOCAL_KINDS.contains(&&*self.kind) || option("addr=").is_some_and(|it| Some(it) == option("clientaddr="))
    }

    /// Whether it is known to lie on a disk of this machine, as opposed to its memory or the layer of a container.
    pub fn is_own_disk(&self) -> bool {
        LOCAL_KINDS.contains(&&*self.kind) && !["overlay", "tmpfs"].contains(&&*self.kind)
    }

    /// Whether the system keeps all out but the user who has mounted it, whatever modes it shows.
    pub(crate) fn admits_one_user(&self) -> bool {
        self.kind.starts_with("fuse") && !self.options.split(',').any(|it| it == "allow_other")
    }

    /// Whether the time of change that it gives may be only the time of modification, which any program can set.
    pub fn may_lack_time_of_change(&self) -> bool {
        KINDS_WITHOUT_TIME_OF_CHANGE.contains(&&*self.kind)
            || self.kind.starts_with("fuse") && !FUSE_WITH_TIME_OF_CHANGE.contains(&&*self.kind)
    }

    /// A name that processes share only if they are on the same filesystem, on one machine or by a file server.
    pub fn name(&self) -> Option<String> {
        if self.source.contains(":/") || KINDS_WITH_COMMON_SOURCE.contains(&&*self.kind) {
            return Some(self.source.clone());
        }
        Some(format!("{} {}", self.device, read_proc("sys/kernel/random/boot_id")?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_export_has_one_name_on_all_hosts_and_is_on_its_server() {
        let seen_from = |client: u64| {
            let options = format!("rw,vers=4.2,clientaddr=10.0.0.{client},local_lock=none,addr=10.0.0.1");
            Mount::parse(&format!("9 1 0:{client} / /a\\040b rw shared:5 - nfs4 n1:/data {options}"), client).unwrap()
        };
        assert_eq!([1, 2].map(|it| seen_from(it).is_on_this_machine()), [true, false]);
        assert_eq!(seen_from(1).name(), seen_from(2).name());
    }

    #[test]
    fn a_parallel_filesystem_has_one_name_whatever_its_device() {
        let name =
            |source, device| Mount::parse(&format!("9 1 0:1 / /a rw - gpfs {source} rw"), device).unwrap().name();
        assert!(name("work", 1) == name("work", 2) && name("work", 1) != name("home", 1));
    }

    #[test]
    fn a_mount_of_fuse_admits_one_user_unless_it_allows_others() {
        let mounts = ["fuse.rclone b: rw,user_id=7", "fuseblk /dev/a rw,user_id=0,allow_other", "cifs //a/b rw"];
        let admits_one = |it| Mount::parse(&format!("9 1 0:1 / /a rw - {it}"), 1).unwrap().admits_one_user();
        assert_eq!(mounts.map(admits_one), [true, false, false]);
    }

    #[test]
    fn two_filesystems_of_one_machine_have_different_names() {
        let [proc, again, root] = ["/proc", "/proc/sys", "/"].map(|it| Mount::at(it.as_ref()).unwrap().name().unwrap());
        assert!(proc == again && proc != root);
    }
}
