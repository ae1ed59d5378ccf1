//! Tells, without reading it, whether a file is still the one that it was.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use thresh_files::Mount;
use xxhash_rust::xxh3::xxh3_64;

/// Lustre keeps times in whole seconds, and FAT in even ones.
const LONGEST_TICK: Duration = Duration::from_secs(2);

/// A digest of a file's inode, its size, its time of modification and its time of change. At a URL, it is one of the
/// size and the entity tag.
///
/// Equal stamps mean equal content, since no program can write to a file or replace it and keep its time of change.
/// But see [`Stamp::may_hide_edit`].
/// Different stamps mean nothing: a copy has another, and so has a file that was touched. Only reading tells then.
///
/// The device is left out, because hosts that share a filesystem give it different numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

/// A way to get the stamp of a file. It is [`Stamp::of`], except in a simulation, which must be repeatable.
pub type Stamper = fn(&Path) -> io::Result<Stamp>;

impl Stamp {
    /// Stands for no version of any file.
    pub const UNKNOWN: Self = Self(u64::MAX);

    /// Whether this file could be edited and keep its stamp, since its filesystem has no time of change.
    pub fn may_hide_edit(path: &Path) -> bool {
        let has_one_time =
            |it: Metadata| it.is_file() && (it.ctime(), it.ctime_nsec()) == (it.mtime(), it.mtime_nsec());
        crate::hung::metadata_of(path).is_ok_and(has_one_time)
            && Mount::at(path).is_some_and(|it| it.may_lack_time_of_change())
    }

    pub(crate) fn from_metadata(it: Metadata) -> Self {
        let fields = [it.ino() as i64, it.len() as i64, it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()];
        Self(xxh3_64(fields.map(i64::to_le_bytes).as_flattened()))
    }

    /// What the batches of a file with this stamp note as their origin, and the other way round. `4d8eec97` noted the stamp itself
    /// for BAM and CRAM too, and misread their highest scores. So its batches of those are compared with their file.
    pub fn as_origin(self, has_alignments: bool) -> Self {
        if has_alignments { Self(self.0 ^ xxh3_64(b"scores as the format defines them")) } else { self }
    }

    /// Gives the stamp of two files of mates. It changes if they exchange their names.
    pub fn with(self, second: Self) -> Self {
        Self(self.0 ^ second.0.rotate_left(1))
    }
}

/// Where times are coarse, a second write within one tick leaves them as they are. So nothing is read before that is over.
pub(crate) fn await_next_tick(file: &Metadata) {
    let end = SystemTime::UNIX_EPOCH + Duration::from_secs(u64::from(file.ctime() as u32)) + LONGEST_TICK;
    let left = end.duration_since(SystemTime::now()).ok().filter(|&it| it <= 2 * LONGEST_TICK);
    left.filter(|_| file.is_file() && file.ctime_nsec() == 0).into_iter().for_each(std::thread::sleep);
}
