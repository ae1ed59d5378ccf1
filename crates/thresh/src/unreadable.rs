//! Lets a node of `--peers` join its job although it fails to read its files, as on a stale mount. The others then read them.
//!
//! It must still say which reads it means, since hosts may have different ones at one path. So it declares them as another node
//! has, if their stamps show that they are the very same files.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use thresh_cluster::{Client, Declared, SourceKind};
use thresh_reads::Stamp;
use thresh_transport::{Endpoint, Secret};

use crate::args::{Job, peer_list};
use crate::look::Look;
use crate::state::StateDir;
use crate::{exit, machine};

const POLL: Duration = Duration::from_millis(200);

/// Gives the inputs of a command that has failed to declare them with this error, or else the error.
pub fn declare_as_others(job: &Job, error: anyhow::Error) -> Result<Vec<Declared>> {
    let Some(peers) = job.cluster.peers.as_deref().filter(|_| exit::code(&error) == exit::TRY_AGAIN) else {
        return Err(error);
    };
    let has_stamp = |path: &PathBuf| {
        let _look = Look::at_input(path);
        path.is_file() && Stamp::of(path).is_ok()
    };
    let paths = BTreeSet::from_iter(job.assembly.paths()?);
    if paths.iter().all(has_stamp) {
        tracing::warn!("{error:#}; looking for another node that reads the same files");
        if let Some(inputs) = ask(job, &peer_list(peers)?, &paths)? {
            return Ok(inputs);
        }
    }
    Err(error.context("repair this host, or if the others have all reads, start its node without naming any reads"))
}

/// Asks the other nodes until one has the same inputs, all have answered, or the pause limit has passed.
fn ask(job: &Job, peers: &[String], paths: &BTreeSet<PathBuf>) -> Result<Option<Vec<Declared>>> {
    let secret_file = job.cluster.secret_file.clone().map_or_else(|| StateDir::of(job)?.secret_file(job), Ok)?;
    let endpoint = Arc::new(Endpoint::new(&Secret::load_or_create(&secret_file)?));
    let (client, runtime) =
        (Client::new(endpoint, job.cluster.job_name.as_deref(), peers, Duration::ZERO), machine::runtime(1)?);
    let (mut silent, began) =
        (BTreeSet::from_iter((0..peers.len()).filter(|&node| Some(node) != job.cluster.rank)), Instant::now());
    while !silent.is_empty() && began.elapsed().as_secs() < job.cluster.pause_limit {
        for node in silent.clone() {
            match runtime.block_on(client.inputs_of(node)) {
                Some(inputs) if are_meant(job, paths, &inputs) => return Ok(Some(inputs)),
                Some(_) => drop(silent.remove(&node)),
                None => {}
            }
        }
        std::thread::sleep(POLL);
    }
    Ok(None)
}

/// Whether another node's inputs are the streams of this command, and the files that it has at its `paths`.
fn are_meant(job: &Job, paths: &BTreeSet<PathBuf>, inputs: &[Declared]) -> bool {
    let (streams, files): (Vec<_>, Vec<_>) = inputs.iter().partition(|it| it.kind == SourceKind::Stream);
    let is_here = |file: &&Declared| {
        let _look = Look::at_input(file.name.as_ref());
        matches!(file.kind, SourceKind::File(facts) if facts.are_current(&file.files(), Stamp::of))
    };
    inputs.iter().all(|it| it.batch_size == job.cluster.batch_size)
        && BTreeSet::from_iter(streams.iter().map(|it| &it.name)) == BTreeSet::from_iter(&job.cluster.stream)
        && BTreeSet::from_iter(files.iter().flat_map(|it| it.files().into_files()).map(PathBuf::from)) == *paths
        && files.iter().all(is_here)
}
