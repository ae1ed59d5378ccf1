//! Finds a file that would be counted twice because different nodes have named it differently.
//!
//! | Two inputs with the same content | What happens |
//! |---|---|
//! | The same path, on any hosts | They are one source, and count once |
//! | One host, the same device and inode | Refused: it is one file under two names |
//! | One host, distinct files | They count twice, with a warning |
//! | Different hosts, different paths | Refused: nothing tells one file mounted in two places from a copy |

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use serde::{Deserialize, Serialize};
use thresh_reads::Input;

use crate::source::{Declared, hash_of};

/// A file of at most this many bytes is taken to hold no reads. Even an empty gzip file has a header.
const LARGEST_EMPTY_FILE: u64 = 64;

/// What a file is, whatever its path, as seen by the node that named it first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileIdentity {
    path: String,
    /// A digest of its size and of both its ends.
    content: u64,
    /// A digest of the host's name.
    host: u64,
    device_and_inode: (u64, u64),
}

impl FileIdentity {
    /// Leaves out files that are gone or empty, since counting those twice changes nothing.
    pub fn of_all<'a>(paths: impl IntoIterator<Item = &'a str>, host: &str) -> Vec<Self> {
        let identity = |path: &str| {
            let metadata = std::fs::metadata(path).ok().filter(|it| it.len() > LARGEST_EMPTY_FILE)?;
            let (content, device_and_inode) = (Input::open(path).ok()?.fingerprint(), (metadata.dev(), metadata.ino()));
            Some(Self { path: path.to_owned(), content, host: hash_of(&host), device_and_inode })
        };
        paths.into_iter().filter_map(identity).collect()
    }
}

/// Compares the distinct sources of a job. Gives warnings, or the reason why the job must not go on.
pub(crate) fn check<'a>(sources: impl IntoIterator<Item = &'a Declared>) -> Result<Vec<String>, String> {
    let (mut seen, mut warnings) = (BTreeMap::<u64, Vec<(&str, &FileIdentity)>>::new(), Vec::new());
    for (name, file) in sources.into_iter().flat_map(|it| &it.identities).map(|file| (file.path.as_str(), file)) {
        let alike = seen.entry(file.content).or_default();
        for &(other_name, other) in alike.iter() {
            let both = format!("`{other_name}` and `{name}`");
            if other_name == name {
                return Err(format!("`{name}` would count twice; give all nodes the same --batch-size and pairing"));
            } else if other.host != file.host {
                return Err(format!(
                    "{both}, named on different hosts, have the same content and would count twice; if they are one \
                     file, name it on one host only or by the same path on both; to count both, name both on one host"
                ));
            } else if other.device_and_inode == file.device_and_inode {
                return Err(format!(
                    "{both} are one file, whose reads would count twice; name it once, or by one path"
                ));
            }
        }
        let warning = |&(first, _): &(&str, _)| format!("`{name}` seems to be a copy of `{first}`; both are counted");
        warnings.extend(alike.first().map(warning));
        alike.push((name, file));
    }
    Ok(warnings)
}
