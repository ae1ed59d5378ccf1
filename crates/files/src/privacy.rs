//! Keeps results from another user who may have chosen an input that they cannot read.
//!
//! A rename leaves no trace of who has made it, and a container hides who has made a link. To refuse such inputs would refuse
//! sound commands too. So they are read, and all results that this process writes from then on are as closed as they are.
//! A job passes that [`Audience`] on to its other processes.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use parking_lot::Mutex;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use crate::results::RECEIPT;
use crate::rights::{Right, group_has, is_unmapped_user, open_name};
use crate::status::{Inode, OTHERS_WRITE, READABLE, ROOT, inode_of, read_proc};

const STICKY: u32 = 0o1000;

/// The inputs so far whose results not all may read.
static INPUTS: Mutex<BTreeMap<Inode, (Audience, PathBuf)>> = Mutex::new(BTreeMap::new());

/// What the inputs of the job's other processes allow.
static OF_JOB: Mutex<Audience> = Mutex::new(Audience::All);

/// Who may read results, if the umask agrees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Audience {
    /// Only this user.
    User = 0o700,
    /// Their group too.
    Group = 0o770,
    /// Everybody.
    #[default]
    All = 0o777,
}

impl Audience {
    /// That which the inputs of this process allow so far.
    pub fn of_inputs() -> Self {
        narrowest().map_or(Self::All, |(audience, _)| audience)
    }

    /// Lets no others read the results, because of what another process has read.
    pub fn adopt(self) {
        let of_job = &mut *OF_JOB.lock();
        *of_job = self.min(*of_job);
    }

    /// That which they and the adopted ones allow.
    pub fn of_results() -> Self {
        Self::of_inputs().min(*OF_JOB.lock())
    }

    /// Those who have this right to a file or a folder.
    pub(crate) fn with(right: Right, found: &Metadata) -> Self {
        match [found.mode(), found.mode() >> 3].map(|bits| bits & right as u32 != 0) {
            [true, _] => Self::All,
            [_, true] => Self::Group,
            _ => Self::User,
        }
    }

    /// Lets no others read the results, because of this input.
    pub(crate) fn impose(self, input: &Metadata, path: &Path) {
        if self < Self::All && input.is_file() {
            let (mut all, own) = (INPUTS.lock(), (self, path.to_owned()));
            let known = all.entry(inode_of(input)).or_insert_with(|| own.clone());
            *known = own.min(known.clone());
        }
    }
}

/// Who may see what is made of a file, if its mode is more closed than the umask explains.
fn audience_by_mode(found: &Metadata) -> Option<Audience> {
    static USUAL_MODE: LazyLock<u32> = LazyLock::new(|| {
        let status = read_proc("self/status").unwrap_or_default();
        let umask = status.lines().find_map(|line| u32::from_str_radix(line.strip_prefix("Umask:")?.trim(), 8).ok());
        READABLE & !umask.unwrap_or(0)
    });
    Some(Audience::with(Right::Read, found)).filter(|&admitted| *USUAL_MODE & !(admitted as u32) != 0)
}

/// The same for a file that lies beside a receipt. Whatever its name, it may be an earlier result, a part of one or a compressed copy.
pub(crate) fn audience_of_result(found: &Metadata, path: &Path) -> Option<Audience> {
    audience_by_mode(found).filter(|_| !path.ends_with(RECEIPT) && path.with_file_name(RECEIPT).exists())
}

/// Makes the results as closed as this file, wherever it lies. It is an assembly or a table, and so may be a result that was moved.
pub fn heed_mode(path: &Path) {
    if let Ok(found) = path.metadata() {
        audience_by_mode(&found).inspect(|audience| audience.impose(&found, path));
    }
}

/// Takes that back for a file that only names the inputs.
pub(crate) fn exempt(list: &Metadata) {
    INPUTS.lock().remove(&inode_of(list));
}

fn narrowest() -> Option<(Audience, PathBuf)> {
    INPUTS.lock().values().min().cloned()
}

/// Whether another user is seen to be able to rename something in a folder that they cannot read or enter. The group of one of
/// this user's need not be that which shares the folder, and which the results may get.
pub(crate) fn may_be_renamed_unread(
    right: Right,
    (file, found): (&File, &Metadata),
    folder: &Path,
) -> io::Result<bool> {
    let (admitted, group_seems_to_have) = (Audience::with(right, found), (found.mode() >> 3) & right as u32 != 0);
    if admitted == Audience::All && group_seems_to_have {
        return Ok(false);
    }
    let folder = open_name(folder)?;
    let (above, gid) = (folder.metadata()?, found.gid());
    let is_of_other_group = found.uid() == geteuid().as_raw() && gid != above.gid() && above.mode() & OTHERS_WRITE != 0;
    // With an access list, the group's bits of a mode are not its own.
    let shuts_group_out = || -> io::Result<bool> {
        Ok(gid == above.gid() && group_has(gid, Right::Write, &folder)? && !group_has(gid, right, file)?)
    };
    Ok(lets_others_rename(&above)
        && (admitted == Audience::User || admitted == Audience::Group && is_of_other_group || shuts_group_out()?))
}

fn lets_others_rename(folder: &Metadata) -> bool {
    let is_anothers = ![ROOT, geteuid().as_raw()].contains(&folder.uid()) && !is_unmapped_user(folder.uid());
    is_anothers || folder.mode() & OTHERS_WRITE != 0 && folder.mode() & STICKY == 0
}

pub(crate) fn mode_of_results() -> u32 {
    READABLE & Audience::of_results() as u32
}

/// Says why the results in `out` are closed, if they are.
pub(crate) fn explain(out: &Path) {
    let audience = Audience::of_results();
    if audience < Audience::All {
        let input = narrowest().filter(|it| it.0 == audience).map_or("an input".into(), |it| it.1);
        let readers = if audience == Audience::User { "you" } else { "you and their group" };
        tracing::info!(
            "only {readers} can read the results, since other users cannot read {}; to share them, run `chmod a+r {}/*.*`",
            input.display(),
            out.display()
        );
    }
}
