//! Finds a file that would be counted twice because different nodes have named it differently.
//!
//! Files count as copies if they begin with the same reads. So one may be compressed otherwise, or have been added to.
//!
//! | Two copies | What happens |
//! |---|---|
//! | The same path, size and ends, on any hosts | They are one source, and count once. Ingest compares their middles |
//! | The same path otherwise | Refused: nothing tells which of them is meant |
//! | One host, the same device and inode | Refused: it is one file under two names |
//! | One host, distinct files | A warning. Ingest refuses them if their saved reads bear that out |
//! | Different hosts, different paths | Refused: nothing tells one file mounted in two places from a copy |
//!
//! Pipes, BAM and CRAM do not show their first reads beforehand. Ingest compares those once they are saved.

use std::collections::BTreeMap;

use thresh_reads::{Batch, ReadFiles, ReadSums};

use crate::source::{Declared, FileIdentity};

/// Remedies for [`complaint_of_shared_reads`].
pub(crate) const LEAVE_ONE_OUT: &str = "leave one of them out";
pub(crate) const OTHER_MATES: &str = "name the true mates";

/// Compares the distinct sources of a job. Gives warnings, or the reason why the job must not go on.
pub(crate) fn check<'a>(sources: impl IntoIterator<Item = &'a Declared>) -> Result<Vec<String>, String> {
    let mut files = Vec::from_iter(sources.into_iter().flat_map(|it| &it.identities));
    // A file with few records comes before those that may begin with all of them.
    files.sort_by_key(|file| file.shorter_starts.len());
    let (mut seen, mut warnings) = (BTreeMap::<u64, Vec<(&str, &FileIdentity)>>::new(), Vec::new());
    for (name, file) in files.into_iter().map(|file| (file.path.as_str(), file)) {
        let starts = file.shorter_starts.iter().chain([&file.start]);
        let alike = Vec::from_iter(starts.filter_map(|start| seen.get(start)).flatten().copied());
        for &(other_name, other) in &alike {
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
                     one host and add --allow-overlaps"
                ));
            } else if other.device_and_inode == file.device_and_inode {
                return Err(format!(
                    "{both} are one file, whose reads would count twice; name it once, or by one path"
                ));
            }
        }
        let warning = |&(first, _): &(&str, _)| format!("`{name}` seems to be a copy of `{first}`");
        warnings.extend(alike.first().map(warning));
        seen.entry(file.start).or_default().push((name, file));
    }
    Ok(warnings)
}

pub(crate) fn complaint_of_shared_reads(both: String, remedy: &str) -> String {
    format!(
        "{both} have brought the same reads, which would count twice; {remedy}. To count both, add --allow-overlaps"
    )
}

/// Refuses whole copies among lanes whose batches are all in memory.
pub fn refuse_copies(lanes: &[ReadFiles], batches: &[Vec<Batch>]) -> Result<(), String> {
    let sums_of =
        |batches: &Vec<Batch>| batches.iter().map(ReadSums::of_bases).fold(Default::default(), ReadSums::plus);
    let sums = Vec::from_iter(batches.iter().map(sums_of));
    for (index, (lane, own)) in lanes.iter().zip(&sums).enumerate() {
        if lane.second().is_some() && own.has_equal_mates() {
            return Err(complaint_of_shared_reads(lane.to_string(), OTHER_MATES));
        }
        if let Some(other) = sums[..index].iter().position(|it| it.matches(own)) {
            return Err(complaint_of_shared_reads(format!("{} and {lane}", lanes[other]), LEAVE_ONE_OUT));
        }
    }
    Ok(())
}
