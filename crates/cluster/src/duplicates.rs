//! Finds a file that would be counted twice because different nodes have named it differently.
//!
//! Files count as copies if they begin with the same reads. So one may be compressed otherwise, or have been added to.
//!
//! | Two copies | What happens |
//! |---|---|
//! | The same path, size and ends, on any hosts | They are one source, and count once. Ingest compares their middles |
//! | The same path otherwise | Refused: nothing tells which of them is meant |
//! | One host, the same device and inode | Refused: it is one file under two names |
//! | One host, distinct files | They count twice, with a warning |
//! | Different hosts, different paths | Refused: nothing tells one file mounted in two places from a copy |
//! | A pipe of `--peers`, and any other source | Refused once both turn out to have brought the very same reads |

use std::collections::BTreeMap;

use crate::source::{Declared, FileIdentity, Source, SourceChecksum, SourceId};

/// Compares the distinct sources of a job. Gives warnings, or the reason why the job must not go on.
pub(crate) fn check<'a>(sources: impl IntoIterator<Item = &'a Declared>) -> Result<Vec<String>, String> {
    let sources = Vec::from_iter(sources);
    if let Some(pipe) = sources.iter().find(|it| it.is_pipe_of_peer())
        && let Some(other) = sources.iter().find(|it| it.batch_size != pipe.batch_size)
    {
        return Err(format!(
            "`{}` and `{}` have different --batch-size, so nothing would show whether they bring the same reads; give all \
             hosts the same, and remove the state folder on every host",
            pipe.name, other.name
        ));
    }
    let (mut seen, mut warnings) = (BTreeMap::<u64, Vec<(&str, &FileIdentity)>>::new(), Vec::new());
    for (name, file) in sources.into_iter().flat_map(|it| &it.identities).map(|file| (file.path.as_str(), file)) {
        let alike = seen.entry(file.start).or_default();
        for &(other_name, other) in alike.iter() {
            let both = format!("`{other_name}` and `{name}`");
            if other_name == name {
                return Err(format!(
                    "`{name}` would count twice, since nodes see copies of it that differ, or read it differently; give \
                     all the same --batch-size, pairing and file, or name it on one host only"
                ));
            } else if other.host != file.host {
                return Err(format!(
                    "{both}, named on different hosts, begin with the same content and would count twice; if they \
                     are one file, name it on one host only or by the same path on both; to count both, name both on \
                     one host"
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

/// Gives each source that has the same batches as an earlier one, if either is a pipe of `--peers`, with the reason to refuse it.
/// That is what comes of running one command with a pipe on all hosts.
pub(crate) fn repeated_pipes(
    sources: &[Source],
    checksums: &BTreeMap<SourceId, SourceChecksum>,
) -> Vec<(SourceId, String)> {
    let is_pipe = |it: &Source| it.declared.is_pipe_of_peer();
    let mut firsts = BTreeMap::new();
    let repeats = sources.iter().filter_map(|source| {
        let first = *firsts.entry(checksums.get(&source.id)?).or_insert(source);
        (first.id != source.id && (is_pipe(first) || is_pipe(source))).then(|| {
            let remedy = "give those on one host only, and remove the state folder on every host";
            (source.id, format!("{first} and {source} have brought the same reads, which would count twice; {remedy}"))
        })
    });
    repeats.collect()
}
