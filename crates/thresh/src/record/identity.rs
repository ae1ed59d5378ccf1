//! What a command line says of the job that it means.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use thresh_cluster::Declared;
use thresh_files::Mark;
use thresh_reads::Stamp;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::args::Job;
use crate::process::many_files::look_at_each;
use crate::state::record::{FORMAT, Launcher, Milestone, Record};

/// What a command line says of the job that it means. Neither the addresses nor the number of its nodes are part of that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub name: Option<String>,
    pub launcher: Launcher,
    /// A digest of the names of its reads.
    pub names: u64,
    /// A digest of those and of its OUT.
    pub command: u64,
    /// A digest of the paths and stamps of the assemblies that it evaluates or orders.
    pub evaluated: u64,
    pub assembles: bool,
    /// The absolute path of its OUT.
    pub out: PathBuf,
}

pub(crate) fn digest(value: &dyn std::fmt::Debug) -> u64 {
    xxh3_64(format!("{value:?}").as_bytes())
}

/// A digest of the place and the target of each of this user's links that these paths lead through. The site's may differ between hosts.
pub(super) fn links_to<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> BTreeSet<u64> {
    let is_own = |it: &Path| it.symlink_metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
    let paths = Vec::from_iter(paths.into_iter().filter(|it| !thresh_reads::is_hung(it)).map(PathBuf::as_path));
    // A file that is no link has those of its folder, which thousands may share.
    let places = look_at_each(&paths, |&it| it.parent().filter(|_| !it.is_symlink()).unwrap_or(it));
    let links = BTreeSet::from_iter(places).into_iter().flat_map(thresh_files::links_on);
    links.filter(|(place, _)| is_own(place)).map(|link| digest(&link)).collect()
}

/// A digest of each of these that is a URL with a query, or with anything else that its name leaves out.
pub(super) fn queries_of<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> BTreeSet<u64> {
    paths.into_iter().filter_map(|path| thresh_reads::url::digest_of_hidden(path)).collect()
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

    pub(super) fn evaluating(assemblies: &[PathBuf]) -> u64 {
        let of_parts = |path: &Path| thresh_files::parts::locate(path).map(|(crc32, _)| Stamp(crc32.into()));
        digest(&Vec::from_iter(assemblies.iter().map(|path| (path, Stamp::of(path).ok().or_else(|| of_parts(path))))))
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
        self.launcher == record.launcher
            || is_of_srun && record.milestone == Milestone::Kept && record.names == self.names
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
            milestone: Milestone::Open,
            spent_job: None,
            earlier_jobs: Vec::new(),
            taken_up_by: None,
            is_replaced: false,
            was_unread: false,
            copy: 0,
            first_results: None,
            first_links: None,
            slurm_job: None,
            is_copy: false,
            has_gone_on: None,
        }
    }
}
