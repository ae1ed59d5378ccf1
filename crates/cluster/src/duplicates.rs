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
//! | A pipe of `--peers`, and any other source | Refused once one turns out to have brought the very same reads as the other, or as one of its files of mates |

use std::collections::BTreeMap;

use thresh_reads::{Batch, PackedRead};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::source::{Declared, FileIdentity, Source, SourceId};

/// Compares the distinct sources of a job. Gives warnings, or the reason why the job must not go on.
pub(crate) fn check<'a>(sources: impl IntoIterator<Item = &'a Declared>) -> Result<Vec<String>, String> {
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

/// A measure of reads that adds up: over all those of a source, over its first mates, and over its second mates.
pub(crate) type Sums = [u64; 3];

/// Gives each pipe of `--peers` with each other source that has the same sum, or whose first or second mates have, or the other way
/// round. That is what comes of running one command with a pipe on all hosts. A source without bases is like no other.
pub(crate) fn alike_with_pipes<'a>(
    sources: &'a [Source],
    sums: &'a BTreeMap<SourceId, Sums>,
) -> impl Iterator<Item = [&'a Source; 2]> {
    let measured = || sources.iter().filter_map(|it| Some((it, sums.get(&it.id).filter(|sums| sums[0] != 0)?)));
    let pipes = measured().filter(|(it, _)| it.declared.is_pipe_of_peer());
    pipes.flat_map(move |(pipe, a)| {
        let alike = measured().filter(|(other, b)| other.id != pipe.id && (a.contains(&b[0]) || b.contains(&a[0])));
        alike.map(move |(other, _)| [pipe, other])
    })
}

/// Summed over the batches of a source, these depend on neither the order of its reads nor the size of a batch, and the first not on
/// their pairing.
pub(crate) fn digests_of_reads(batch: &Batch) -> Sums {
    let digest = |read: PackedRead| {
        let words = (0..read.len()).step_by(32).map(|at| read.word(at));
        words.fold(read.len() as u64, |digest, word| xxh3_64_with_seed(&word.to_le_bytes(), digest))
    };
    let mut halves = [0_u64; 2];
    for (index, read) in batch.packed_reads().enumerate() {
        halves[index % 2] = halves[index % 2].wrapping_add(digest(read));
    }
    let [first, second] = if batch.is_paired() { halves } else { [0; 2] };
    [halves[0].wrapping_add(halves[1]), first, second]
}
