//! What each node's folder says of its job. [`crate::record`] decides by it, and keeps it up to date.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use thresh_cluster::{Declared, SourceChecksum, SourceId};
use thresh_files::Mark;
use xxhash_rust::xxh3::xxh3_64;

/// The format of a job's folder and of its record. The first release had neither.
pub const FORMAT: u64 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub format: u64,
    pub name: Option<String>,
    pub launcher: Launcher,
    /// It is higher than that of any other job of this name that the first command saw.
    pub generation: u64,
    /// The [`Identity::command`] that began the job, or last resumed it before any stream was closed. It is `None` if that is not known, or has begun another job since.
    pub command: Option<u64>,
    /// That command's [`Identity::names`] and [`Identity::evaluated`].
    pub names: u64,
    pub evaluated: u64,
    /// The number of nodes that its saved batches are spread over, if that is known.
    pub nodes: Option<usize>,
    /// What that command named. Under `--peers`, other nodes may have named more.
    pub inputs: Vec<Declared>,
    /// The checksum of each source, once the job is sealed.
    pub checksums: BTreeMap<SourceId, SourceChecksum>,
    #[serde(rename = "stage")]
    pub milestone: Milestone,
    /// The id that its nodes have drawn for it, once it is spent.
    pub spent_job: Option<u64>,
    /// Those of the spent jobs of this name before it, so that their records need not pile up.
    pub earlier_jobs: Vec<u64>,
    /// The command that is using the reads of a finished job again, or is deleting them.
    pub taken_up_by: Option<u64>,
    /// Whether a later job has its name. It then stays only for reads that cannot be read again.
    pub is_replaced: bool,
    /// Whether the job went on without reading this node's folder whole, and may have forgotten acknowledged batches.
    pub was_unread: bool,
    /// A random number. It tells this node's folder from that of a host which has stood in for the same node.
    pub copy: u64,
    /// The ids of the results that its command was to replace or to evaluate when it began. Earlier releases did not note them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_results: Option<Vec<u64>>,
    /// The [links](links_to) on the paths of its reads at that time. Earlier releases did not note them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_links: Option<BTreeSet<u64>>,
    /// The Slurm job that ran that command. By this the example script for Slurm knows that the saved reads are its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slurm_job: Option<String>,
    /// Whether the job's folders in this `OUT/state` are [copies](crate::record::Copies), which serve it wherever it works.
    #[serde(default, rename = "has_moved_to_out", skip_serializing_if = "std::ops::Not::not")]
    pub is_copy: bool,
    /// In a copy, the host on which a local job has since gone on taking reads, and the [`Self::copy`] of its folder there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_gone_on: Option<(String, u64)>,
}

/// Begins the last field of a record's text, which is a checksum of all before it. Earlier releases ignore it, and write none.
const BEFORE_CHECKSUM: &str = r#","checksum":"#;

impl Record {
    pub fn to_text(&self) -> Result<String> {
        let text = serde_json::to_string(self)?;
        Ok(with_checksum(text.strip_suffix('}').expect("a struct is an object")))
    }

    pub fn is_of_earlier_release(&self) -> bool {
        self.first_results.is_none()
    }

    /// Whether a text fits its checksum, or has none.
    pub fn is_sound(text: &[u8]) -> bool {
        let text = String::from_utf8_lossy(text);
        text.rsplit_once(BEFORE_CHECKSUM).is_none_or(|(fields, _)| with_checksum(fields) == text)
    }
}

fn with_checksum(fields: &str) -> String {
    format!("{fields}{BEFORE_CHECKSUM}{}}}", xxh3_64(fields.as_bytes()))
}

/// How far a job has come. Where the copies of a record differ, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Milestone {
    /// It is still taking in reads.
    Open,
    /// It has all of its reads.
    Sealed,
    /// It has finished, and keeps its reads because of `--keep-state`.
    Kept,
    /// It has finished, and its reads may go. Under `--peers` the record outlasts them if a node may have missed the
    /// end, since the next job of this name would otherwise take that node's folder for its own.
    Spent,
}

/// How a job's nodes were started. Only a command that starts them in the same way can find all of its folders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Launcher {
    Local,
    Peers,
    /// Any hosts may run its tasks, and each keeps the folders of jobs that were cancelled or ended without it. So such a
    /// job exists only while `home`, the `OUT/state` that it began with, has a copy of the record that lists its hosts.
    Srun {
        home: String,
    },
}

impl Launcher {
    /// The mark on the folders of the jobs with this name. It also seeds the checksums of their manifests.
    pub fn mark(&self, name: Option<&str>) -> Mark {
        let kind = match self {
            Self::Local => "local",
            Self::Peers => "peers",
            Self::Srun { .. } => "slurm",
        };
        let digests = [kind, name.unwrap_or_default()].map(|part| xxh3_64(part.as_bytes()).to_le_bytes());
        Mark { build: FORMAT, job: xxh3_64(digests.as_flattened()) }
    }

    pub fn home(&self) -> Option<&str> {
        if let Self::Srun { home } = self { Some(home) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Users have such records. A field may be added with a default, and any other change needs a new [`FORMAT`] and an upgrade.
    #[test]
    fn the_format_is_pinned() {
        let text = r#"{"format":2,"name":"a","launcher":{"Srun":{"home":"/out/state"}},"generation":1,"command":2,"names":3,
            "evaluated":4,"nodes":5,"inputs":[],"checksums":{"6":{"batches":7,"digest":8}},"stage":"Kept","spent_job":9,
            "earlier_jobs":[10],"taken_up_by":11,"is_replaced":true,"was_unread":false,"copy":12}"#;
        let record: Record = serde_json::from_str(text).unwrap();
        assert_eq!(serde_json::to_string(&record).unwrap(), String::from_iter(text.split_whitespace()));
        let milestones =
            serde_json::to_string(&[Milestone::Open, Milestone::Sealed, Milestone::Kept, Milestone::Spent]).unwrap();
        assert_eq!(milestones, r#"["Open","Sealed","Kept","Spent"]"#);
        let launchers = [Launcher::Local, Launcher::Peers, record.launcher];
        assert_eq!(serde_json::to_string(&launchers[..2]).unwrap(), r#"["Local","Peers"]"#);
        assert_eq!(
            launchers.map(|it| it.mark(Some("a")).job),
            [6902228643160094592, 1055500760631559702, 10111284958292045426]
        );
    }
}
