//! The file `peers` in a state folder, which tells clients how to reach the job.
//!
//! ```text
//! a:7000                  one line for each node, so that the file can be given as `--peers @FILE`
//! # in 1234 00c0ffee      the folder in which it was written
//! # out 0 5678            the node that wrote it, and a digest of that node's OUT
//! # job NAME              this is in the same file as the addresses, so that they change together
//! ```

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fmt, io};

use thresh_files::Lock;

const BEFORE_PLACE: &str = "\n# in ";
const BEFORE_OUT: &str = "\n# out ";
const BEFORE_NAME: &str = "\n# job ";

/// A list that the user has written may have only the addresses.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Listing {
    /// See [`crate::args::peer_list`].
    pub addresses: String,
    /// See [`place_of`].
    pub place: Option<(u64, String)>,
    pub out: Option<(usize, u64)>,
    pub name: Option<String>,
}

impl Listing {
    pub fn parse(text: &str) -> Self {
        fn cut<'a>(text: &'a str, before: &str) -> (&'a str, Option<&'a str>) {
            text.split_once(before).map_or((text, None), |(start, rest)| (start, Some(rest)))
        }
        fn two<A: std::str::FromStr, B: std::str::FromStr>(line: Option<&str>) -> Option<(A, B)> {
            line?.split_once(' ').and_then(|(a, b)| a.parse().ok().zip(b.parse().ok()))
        }
        let (text, name) = cut(text, BEFORE_NAME);
        let (text, out) = cut(text, BEFORE_OUT);
        let (addresses, place) = cut(text, BEFORE_PLACE);
        Self { addresses: addresses.to_owned(), place: two(place), out: two(out), name: name.map(str::to_owned) }
    }

    /// Whether it is known to have been written in this very folder.
    ///
    /// One with the same inode at another path may be another mount of that, or a snapshot. But only in the folder itself does
    /// the writer hold its lock.
    pub fn is_shown_to_be_of(&self, folder: &Path) -> io::Result<bool> {
        let (inode, path) = place_of(folder)?;
        Ok(self
            .place
            .as_ref()
            .is_none_or(|then| then.1 == path || then.0 == inode && Lock::is_held(folder, &lock_of(then))))
    }

    /// Whether it is known to have been written in another folder, of which this one is a copy.
    pub fn is_copied_to(&self, folder: &Path) -> io::Result<bool> {
        let (inode, path) = place_of(folder)?;
        Ok(self.place.as_ref().is_some_and(|then| then.0 != inode && then.1 != path))
    }

    /// Whether both are of one job, wherever its nodes are, and whichever of them has written it.
    pub fn is_of_same_job(&self, other: &Self) -> bool {
        let digest = |it: &Self| it.out.map(|(_, digest)| digest);
        self.out.is_some() && (&self.place, digest(self), &self.name) == (&other.place, digest(other), &other.name)
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.addresses)?;
        self.place.iter().try_for_each(|(inode, path)| write!(f, "{BEFORE_PLACE}{inode} {path}"))?;
        self.out.iter().try_for_each(|(node, digest)| write!(f, "{BEFORE_OUT}{node} {digest}"))?;
        self.name.iter().try_for_each(|name| write!(f, "{BEFORE_NAME}{name}"))
    }
}

/// What the writers of the list at this place lock. A job that starts in a snapshot of it takes another lock.
pub fn lock_of((_, path): &(u64, String)) -> String {
    format!("peers-{path}")
}

/// Gives a folder's inode and a digest of its path. A copy has neither. Any host that sees the folder itself finds at least one.
pub fn place_of(folder: &Path) -> io::Result<(u64, String)> {
    let path = xxhash_rust::xxh3::xxh3_64(folder.canonicalize()?.as_os_str().as_encoded_bytes());
    Ok((folder.metadata()?.ino(), format!("{path:016x}")))
}
