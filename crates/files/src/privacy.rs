//! Keeps results from another user who may have chosen an input that they cannot read.
//!
//! A rename leaves no trace of who has made it, and a container hides who has made a link. To refuse such inputs would refuse
//! sound commands too. So they are read, and all results that this process writes from then on are as closed as they are.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::process::geteuid;

use crate::folder::{Inode, OTHERS_WRITE, READABLE, ROOT, inode_of};
use crate::rights::{Right, is_unmapped_user};

const STICKY: u32 = 0o1000;

/// The inputs so far whose results not all may read.
static INPUTS: Mutex<BTreeMap<Inode, (Audience, PathBuf)>> = Mutex::new(BTreeMap::new());

/// Who may read results, if the umask agrees.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Audience {
    User = 0o700,
    Group = 0o770,
    All = 0o777,
}

impl Audience {
    /// Those who have this right to a file or a folder.
    pub fn with(right: Right, found: &Metadata) -> Self {
        match [found.mode(), found.mode() >> 3].map(|bits| bits & right as u32 != 0) {
            [true, _] => Self::All,
            [_, true] => Self::Group,
            _ => Self::User,
        }
    }

    /// Lets no others read the results, because of this input.
    pub fn impose(self, input: &Metadata, path: &Path) {
        if self < Self::All && input.is_file() {
            INPUTS.lock().insert(inode_of(input), (self, path.to_owned()));
        }
    }
}

/// Takes that back for a file that only names the inputs.
pub(crate) fn exempt(list: &Metadata) {
    INPUTS.lock().remove(&inode_of(list));
}

fn narrowest() -> Option<(Audience, PathBuf)> {
    INPUTS.lock().values().min().cloned()
}

/// Whether another user is seen to be able to rename this user's files in a folder.
pub(crate) fn lets_others_rename(folder: &Metadata) -> bool {
    let is_anothers = ![ROOT, geteuid().as_raw()].contains(&folder.uid()) && !is_unmapped_user(folder.uid());
    is_anothers || folder.mode() & OTHERS_WRITE != 0 && folder.mode() & STICKY == 0
}

pub(crate) fn mode_of_results() -> u32 {
    READABLE & narrowest().map_or(Audience::All, |(audience, _)| audience) as u32
}

/// Says why the results in `out` are closed, if they are.
pub(crate) fn explain(out: &Path) {
    if let Some((audience, input)) = narrowest() {
        let readers = if audience == Audience::User { "you" } else { "you and their group" };
        tracing::info!(
            "only {readers} can read the results, since another user may have chosen what {} leads to, and cannot read \
             that; to share them, run `chmod a+r {}/*.*`",
            input.display(),
            out.display()
        );
    }
}
