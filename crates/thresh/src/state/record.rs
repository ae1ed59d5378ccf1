//! The record of a job: which job it is, what it has read, and how far it has come.
//!
//! A job has one folder, `STATE/job-ID`, and each of its nodes keeps a copy of the [`Record`] in its own folder there. So
//! a job is known for as long as any of its disks is. What the nodes agree on while they run, such as the team and the
//! closings of streams, is in the manifest beside it.
//!
//! | Module | What it does |
//! |---|---|
//! | `found` | Reads the records that a command may mean |
//! | `results` | Reads which reads the results were made of that it names |
//! | `decide` | Turns those into resume, begin or refuse. It does no I/O |
//! | `attempt` | Carries that out, for any launcher |
//! | `disk` | Keeps the record of a running node up to date |
//! | `last_team` | Notes in OUT which folders of a job of `srun` are the latest |
//! | `backup` | Writes what a node saves to a second folder too |
//! | `earlier_backup` | Lets it read that folder's earlier batches, unless their disk hangs |
//! | `discard` | Deletes the folders that are of no more use |
//! | `upgrade` | Gives the folders of the first release their records |

mod attempt;
mod backup;
mod decide;
mod discard;
mod disk;
mod earlier_backup;
mod found;
mod last_team;
mod results;
pub mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use thresh_cluster::{Declared, SourceChecksum, SourceId};
use thresh_files::Mark;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::attempt::{Attempt, Claims, Refusal, Survey};
pub use self::backup::{Backup, warn_of_no_backup};
pub use self::discard::{Cleanup, empty_into};
pub use self::disk::{NodeDisk, Placement};
pub use self::found::{Found, Scope, jobs_beside};
pub use self::last_team::{LastTeam, Membership};
pub use self::results::Receipt;
use crate::args::Job;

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
    pub stage: Stage,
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
    /// Whether its tasks have moved their folders to `OUT/state` at a time limit. It goes on there, whatever `--state-dir` it has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_moved_to_out: bool,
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
pub enum Stage {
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

/// What a command line says of the job that it means. Neither the addresses nor the number of its nodes are part of that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub name: Option<String>,
    pub launcher: Launcher,
    /// A digest of the names of its reads.
    pub names: u64,
    /// A digest of those and of its OUT.
    pub command: u64,
    /// A digest of the paths and stamps of the assemblies that it evaluates.
    pub evaluated: u64,
    pub assembles: bool,
    /// The absolute path of its OUT.
    pub out: PathBuf,
}

fn digest(value: &dyn std::fmt::Debug) -> u64 {
    xxh3_64(format!("{value:?}").as_bytes())
}

/// A digest of the place and the target of each of this user's links that these paths lead through. The site's may differ between hosts.
fn links_to<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> BTreeSet<u64> {
    let is_own = |it: &Path| it.symlink_metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
    let links = paths.into_iter().filter(|it| !thresh_reads::is_hung(it)).flat_map(|it| thresh_files::links_on(it));
    links.filter(|(place, _)| is_own(place)).map(|link| digest(&link)).collect()
}

/// A container may show every user as root.
fn user_outside_containers() -> u32 {
    let (user, map) = (rustix::process::geteuid().as_raw(), thresh_files::read_text("/proc/self/uid_map"));
    let outside = |line: &str| {
        let mut numbers = line.split_whitespace().map(|it| it.parse::<u32>().ok());
        let (inside, outside, count) = (numbers.next()??, numbers.next()??, numbers.next()??);
        Some(outside + user.checked_sub(inside).filter(|&it| it < count)?)
    };
    map.ok().and_then(|it| it.lines().find_map(outside)).unwrap_or(user)
}

impl Identity {
    pub fn of(job: &Job, launcher: Launcher) -> Result<Self> {
        let (mut paths, mut streams, out) = (job.assembly.paths()?, job.cluster.stream.clone(), &job.assembly.out);
        paths.sort();
        streams.sort();
        let names = digest(&(paths, streams));
        // The hosts of `srun` may reach one path by different links.
        let real_out = out.canonicalize().ok().filter(|_| launcher.home().is_none());
        let command = digest(&(real_out.map_or_else(|| std::path::absolute(out), Ok)?, names));
        let evaluated = Self::evaluating(job.task.evaluated());
        let (assembles, out) = (job.task.assembles(), std::path::absolute(out)?);
        Ok(Self { name: job.cluster.job_name.clone(), launcher, names, command, evaluated, assembles, out })
    }

    fn evaluating(assemblies: &[PathBuf]) -> u64 {
        digest(&Vec::from_iter(assemblies.iter().map(|path| (path, thresh_reads::Stamp::of(path).ok()))))
    }

    pub fn mark(&self) -> Mark {
        self.launcher.mark(self.name.as_deref())
    }

    /// Makes a number the [`Found::id`] of a job. Its upper half then stands for the user and the job's name, so that the folder
    /// is recognised even if it gets another owner and cannot be entered.
    pub fn folder_id(&self, number: u64) -> u64 {
        let (name, user) = (self.name.as_deref().unwrap_or_default(), user_outside_containers());
        xxh3_64_with_seed(name.as_bytes(), user.into()) << 32 | u64::from(number as u32)
    }

    /// Whether the command resumes or replaces that job of its name, as opposed to leaving it alone. Jobs of `srun` with
    /// other OUTs often share a scratch folder, so those count only once they have finished, and if they name the same reads.
    pub fn concerns(&self, record: &Record) -> bool {
        let is_of_srun = self.launcher.home().is_some() && record.launcher.home().is_some();
        self.launcher == record.launcher || is_of_srun && record.stage == Stage::Kept && record.names == self.names
    }

    /// The record of a job that the command begins.
    pub fn record(&self, generation: u64, nodes: Option<usize>, inputs: Vec<Declared>) -> Record {
        Record {
            format: FORMAT,
            name: self.name.clone(),
            launcher: self.launcher.clone(),
            generation,
            command: Some(self.command),
            names: self.names,
            evaluated: self.evaluated,
            nodes,
            inputs,
            checksums: BTreeMap::new(),
            stage: Stage::Open,
            spent_job: None,
            earlier_jobs: Vec::new(),
            taken_up_by: None,
            is_replaced: false,
            was_unread: false,
            copy: 0,
            first_results: None,
            first_links: None,
            slurm_job: None,
            has_moved_to_out: false,
        }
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
        let stages = serde_json::to_string(&[Stage::Open, Stage::Sealed, Stage::Kept, Stage::Spent]).unwrap();
        assert_eq!(stages, r#"["Open","Sealed","Kept","Spent"]"#);
        let launchers = [Launcher::Local, Launcher::Peers, record.launcher];
        assert_eq!(serde_json::to_string(&launchers[..2]).unwrap(), r#"["Local","Peers"]"#);
        assert_eq!(
            launchers.map(|it| it.mark(Some("a")).job),
            [6902228643160094592, 1055500760631559702, 10111284958292045426]
        );
    }
}
