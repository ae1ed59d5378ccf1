//! Names the file behind a path so that other hosts can recognise it, even if its filesystem does not answer.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::links::MOST_LINKS;
use crate::mount::Mount;
use crate::read_text;

/// A filesystem's [name](Mount::name), and a path from its root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    filesystem: String,
    path: OsString,
}

impl Whereabouts {
    /// Visits those of an absolute path, and again after each link in it has been followed. It ends at the first error, and hangs
    /// where a filesystem does. So the last that it has visited are the best that this host knows.
    pub fn trace(path: &Path, mut visit: impl FnMut(Option<Self>)) {
        let mounts = read_text("/proc/self/mountinfo").unwrap_or_default();
        visit(Self::among(&mounts, path));
        turns_of(path).for_each(|turn| visit(Self::among(&mounts, &turn.path)));
    }

    /// All by which a host may know a file that this one can reach: those from which no link leads to another filesystem.
    pub fn of(path: &Path) -> Vec<Self> {
        let mut all: Vec<Self> = Vec::new();
        Self::trace(path, |next| {
            all.retain(|it| next.as_ref().is_some_and(|next| next.filesystem == it.filesystem));
            all.extend(next);
        });
        all
    }

    fn among(mounts: &str, path: &Path) -> Option<Self> {
        let above = mounts.lines().filter_map(|line| {
            let mut fields = line.split(' ').skip(2);
            let (device, root, point) = (fields.next()?, fields.next()?, unescaped(fields.next()?));
            Some((line, device, root, path.strip_prefix(point).ok()?))
        });
        let (line, device, root, rest) = above.rev().min_by_key(|(.., rest)| rest.components().count())?;
        let (major, minor) = device.split_once(':')?;
        let filesystem = Mount::parse(line, rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?))?.name()?;
        let differs_by_host = ["localhost:", "127.", "[::1]:"].iter().any(|it| filesystem.starts_with(it));
        (!differs_by_host).then(|| Self { filesystem, path: unescaped(root).join(rest).into() })
    }
}

/// A path, once one more link or `..` in it has been followed.
struct Turn {
    path: PathBuf,
    /// The place and the target of that link.
    link: Option<(PathBuf, PathBuf)>,
}

/// The place and the target of each link that an absolute path leads through, whoever has made it, up to the first error.
pub fn links_on(path: &Path) -> impl Iterator<Item = (PathBuf, PathBuf)> + use<> {
    turns_of(path).filter_map(|turn| turn.link)
}

/// The system is asked for a turn only once the one before it has been taken.
fn turns_of(path: &Path) -> impl Iterator<Item = Turn> + use<> {
    let mut path = path.to_owned();
    std::iter::from_fn(move || first_turn(&path).inspect(|turn| path.clone_from(&turn.path))).take(MOST_LINKS)
}

fn first_turn(path: &Path) -> Option<Turn> {
    let (mut folder, mut rest) = (PathBuf::new(), path.components());
    while let Some(name) = rest.next() {
        let place = folder.join(name);
        if name == Component::ParentDir {
            return Some(Turn {
                path: folder.parent().unwrap_or(&folder).iter().chain(rest.as_path()).collect(),
                link: None,
            });
        } else if place.symlink_metadata().ok()?.is_symlink() {
            let target = place.read_link().ok()?;
            return Some(Turn {
                path: folder.join(&target).components().chain(rest).collect(),
                link: Some((place, target)),
            });
        }
        folder = place;
    }
    None
}

/// The system writes white space and backslashes in octal.
fn unescaped(field: &str) -> PathBuf {
    let mut parts = field.split('\\');
    let mut bytes = Vec::from(parts.next().unwrap_or_default());
    for (code, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.extend(u8::from_str_radix(code, 8).into_iter().chain(rest.bytes()));
    }
    OsString::from_vec(bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_agree_only_on_the_same_file_of_the_same_export() {
        let find = |device: u8, root: &str, source: &str| {
            let mounts =
                format!("1 0 8:{device} / / rw - ext4 /dev/a rw\n9 1 0:{device} {root} /a\\040b rw - nfs4 {source} rw");
            ["/a b/reads.fq", "/a/reads.fq"].map(|path| Whereabouts::among(&mounts, path.as_ref()))
        };
        let ([shared, own], other_host) = (find(1, "/", "n1:/data"), find(2, "/", "n1:/data"));
        assert!(shared.is_some() && shared == other_host[0] && own != other_host[1]);
        assert!(shared != find(1, "/lane", "n1:/data")[0] && shared != find(1, "/", "n2:/data")[0]);
        assert_eq!(find(1, "/", "localhost:/data")[0], None);
    }
}
