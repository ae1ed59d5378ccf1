//! Reads what the first release has left in a state folder. **These names, types and digests must never change.**
//!
//! ```text
//! node-N/            a node's batches and manifests, with `inputs.json`, and under srun `lineage.json`
//! node-N.of-KEY/     the same of a job that was set aside until it is resumed
//! node-N.old-ID/     the same of a job that was replaced
//! lineage-KEY/       in `OUT/state`: an empty file for each attempt of a job of srun, and each disk in that
//! .thresh-finished-* the jobs of `--peers` that a node has seen succeed
//! ```

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use thresh_cluster::{Declared, SourceKind};
use thresh_files::{Mark, MarkedFolder};
use xxhash_rust::xxh3::xxh3_64;

use crate::args::Job;

/// The [`Mark::build`] of its folders.
pub const BUILD: u64 = 0x7f80_188e_b0ae_7088;
pub const FIRST_ATTEMPT: &str = "inputs.json";
pub const LINEAGE: &str = "lineage.json";
pub const LINEAGE_PREFIX: &str = "lineage-";
/// The manifest of another job whose batches are in the same folder. It is empty if that job's manifest was lost.
pub const DISPLACED: &str = "displaced-";

/// What a job began with.
#[derive(Deserialize)]
pub struct FirstAttempt {
    /// A random number that the folders share which one command has made.
    pub id: u64,
    /// See [`command_digest`]. It is 0 if that is not known.
    pub command: u64,
    pub nodes: usize,
    pub inputs: Vec<Declared>,
    pub has_succeeded: bool,
    pub later_command: Option<u64>,
    pub is_spent: bool,
    pub was_unread: bool,
}

/// What a job of `srun` notes in each node's folder and in `OUT/state`.
#[derive(Deserialize)]
pub struct LineageNote {
    pub lineage: Lineage,
    /// That `OUT/state`.
    pub home: Option<String>,
    /// See [`names_digest`].
    pub reads: u64,
    pub inputs: Vec<Declared>,
}

/// A series of attempts, each of which has resumed the one before. Only the greatest is current.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Lineage {
    pub generation: u64,
    pub id: u64,
    pub tasks: usize,
}

/// Gives `None` if the note is missing or damaged.
pub fn read_note<T: DeserializeOwned>(folder: &MarkedFolder, name: &str) -> std::io::Result<Option<T>> {
    match thresh_files::read_own(folder.path(), name) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        read => Ok(serde_json::from_slice(&read?).ok()),
    }
}

/// Whether a file in a node's folder is of no use once the folder has a record. Checkpoints serve only their own build.
pub fn is_obsolete(name: &str) -> bool {
    let is_digest = |it: &str| it.len() == 16 && u64::from_str_radix(it, 16).is_ok();
    let is_pipes = name.strip_prefix("pipe-").and_then(|it| it.strip_suffix(".json")).is_some_and(is_digest);
    is_pipes
        || [FIRST_ATTEMPT, LINEAGE].contains(&name)
        || name.strip_prefix(DISPLACED).is_some_and(is_digest)
        || name.starts_with("checkpoint-") && thresh_files::NodeFiles::is_ours(name)
}

/// Gives the node's number, and what follows that in the name of its folder.
pub fn parse_folder_name(name: &str) -> Option<(usize, &str)> {
    let rest = name.strip_prefix("node-")?;
    let (number, ending) = rest.split_at(rest.find('.').unwrap_or(rest.len()));
    let is_known = ending.is_empty() || ending.starts_with(".of-") || ending.starts_with(".old-");
    Some((number.parse().ok().filter(|_| is_known)?, ending))
}

/// Whether this entry of a state folder may belong to a job of the first release.
pub fn may_be_old_folder(state: &Path, name: &str) -> bool {
    (parse_folder_name(name).is_some() || name.starts_with(LINEAGE_PREFIX))
        && !MarkedFolder::at(state.join(name)).is_surely_unmarked()
}

/// Whether a folder with this ending served any command with its mark. Others served only the one that began their job.
pub fn serves_any_command(ending: &str, mark: Mark) -> bool {
    ending.is_empty() || ending == format!(".of-{:016x}", mark.job ^ mark.build)
}

/// Reads the name of a file in `lineage-KEY`, which gives an attempt and a disk.
pub fn parse_attempt(name: &str) -> Option<(Lineage, &str)> {
    let [generation, id, tasks, _, disk] = Vec::from_iter(name.splitn(5, '@'))[..] else { return None };
    Some((Lineage { generation: generation.parse().ok()?, id: id.parse().ok()?, tasks: tasks.parse().ok()? }, disk))
}

/// The [`Mark::job`] of a local job with this name.
pub fn local_key(name: Option<&str>) -> u64 {
    key(&[b"local"], name)
}

pub fn peers_key(name: Option<&str>, peers: usize) -> u64 {
    key(&[b"peers", &peers.to_le_bytes()], name)
}

pub fn srun_key(name: Option<&str>, home: &Path) -> u64 {
    key(&[b"slurm", home.as_os_str().as_encoded_bytes()], name)
}

fn key(origin: &[&[u8]], name: Option<&str>) -> u64 {
    let parts = origin.iter().copied().chain([name.unwrap_or_default().as_bytes()]);
    xxh3_64(&Vec::from_iter(parts.flat_map(|part| xxh3_64(part).to_le_bytes())))
}

/// The digest of the names of a command's reads.
pub fn names_digest(job: &Job) -> Result<u64> {
    Ok(digest_of_names(job.assembly.paths()?, job.cluster.stream.clone()))
}

/// The same for the command that has declared these inputs. Only a pipe's stream is named by an absolute path.
pub fn names_digest_of(inputs: &[Declared]) -> u64 {
    let is_named = |it: &&Declared| it.kind == SourceKind::Stream && !it.name.starts_with('/');
    let (streams, others): (Vec<_>, Vec<_>) = inputs.iter().partition(is_named);
    let paths = others.iter().flat_map(|it| it.paths().into_files()).map(PathBuf::from);
    digest_of_names(paths.collect(), streams.iter().map(|it| it.name.clone()).collect())
}

fn digest_of_names(mut paths: Vec<PathBuf>, mut streams: Vec<String>) -> u64 {
    paths.sort();
    streams.sort();
    xxh3_64(format!("{:?}", (paths, streams)).as_bytes())
}

/// The digest of those names and of an OUT.
pub fn command_digest(out: &Path, names: u64) -> Result<u64> {
    Ok(xxh3_64(format!("{:?}", (out.canonicalize()?, names)).as_bytes()))
}
