//! Starts one node of a job whose addresses the user has listed with `--peers`.

use std::net::TcpListener;

use anyhow::{Context, Result, ensure};

use crate::args::{Job, peer_list};
use crate::node::{self, StandaloneNode};
use crate::resources::Resources;
use crate::resume::{self, Attempt};
use crate::state::{PEERS, StateDir};
use crate::{PlatformHook, output};
use crate::{machine, setup};

/// Runs the node until the job ends.
pub fn run(job: &Job, hook: PlatformHook) -> Result<()> {
    let peers = peer_list(job.cluster.peers.as_deref().unwrap_or_default())?;
    let node_id = job.cluster.rank.filter(|&node_id| node_id < peers.len());
    let node_id = node_id.with_context(|| format!("--rank must be below {}, the number of peers", peers.len()))?;
    output::check_for_job(job)?;
    let state = StateDir::of(job)?;
    let _lock = state.lock_for(node_id, &job.assembly.out)?;
    state.ensure_replaceable(&[PEERS])?;
    let secret_file = state.secret_file(job)?;
    // The addresses are left out, so that a job can be resumed after a host has been replaced.
    let mark =
        resume::identity(job, &[b"peers", &thresh_files::read_secret(&secret_file)?, &peers.len().to_le_bytes()]);

    let attempt = Attempt::check(job, &state, mark, node_id..node_id + 1, peers.len(), &setup::host(job))?;
    let listener = listen_as_peer(&peers[node_id])?;
    let neighbours = peers.iter().filter(|peer| host_of(peer) == host_of(&peers[node_id])).count();
    state.ensure_room(&attempt.inputs, 1, peers.len())?;
    let resources = Resources::of_one_node(job, machine::cores() / neighbours, neighbours)?;
    let mut config = setup::configure(job, peers, attempt.inputs.clone(), mark.job, &resources)?;

    let cleanup = attempt.cleanup();
    let (_, pipes) = attempt.begin(&state)?;
    config.unconfirmed_streams.extend(pipes.unread());
    state.write(PEERS, &config.spec.peers.join("\n"))?;
    let node = StandaloneNode { config, node_id, state, cleanup, listener, secret_file, shows_progress: node_id == 0 };
    node::into_result(node.run(pipes, hook)?)
}

fn listen_as_peer(address: &str) -> Result<TcpListener> {
    let (host, port) = address.rsplit_once(':').expect("peers have ports");
    ensure!(port != "0", "the peer `{address}` needs a fixed port");
    node::listen(host, port.parse()?)
        .with_context(|| format!("cannot listen on {address}; check --rank, or choose another port"))
}

fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host)
}
