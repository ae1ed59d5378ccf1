//! Starts one node of a job whose addresses the user has listed with `--peers`.

use std::net::TcpListener;

use anyhow::{Context, Result, ensure};

use crate::args::{Job, peer_list};
use crate::client::pipes::Pipes;
use crate::member::{self, Member};
use crate::state::{PEERS, StateDir};
use crate::{Refit, inputs, output, setup};

/// One of the nodes of `--peers`.
pub fn run(job: &Job, refit: Refit) -> Result<()> {
    let peers = peer_list(job.cluster.peers.as_deref().unwrap_or_default())?;
    let node_id = job.cluster.rank.filter(|&node_id| node_id < peers.len());
    let node_id = node_id.with_context(|| format!("--rank must be below {}, the number of peers", peers.len()))?;
    output::check(&job.assembly, job.cluster.serve)?;
    let state = setup::state_dir(job)?;
    let _claim = state.claim_for(node_id, &job.assembly.out)?;
    let own = StateDir(state.node(node_id));
    let earlier = own.first_inputs();
    let (inputs, own_pipes) =
        inputs::declare(job, earlier.as_deref().unwrap_or_default(), &format!(" of node {node_id}"))?;
    let listener = listen_as_peer(&peers[node_id])?;
    if job.assembly.force && earlier.as_ref().is_some_and(|earlier| !inputs::are_same(earlier, &inputs)) {
        state.remove_nodes(node_id..node_id + 1);
    }
    let neighbours = peers.iter().filter(|peer| host_of(peer) == host_of(&peers[node_id])).count();
    state.ensure_room(&inputs, 1, peers.len())?;
    let secret_file = setup::secret_file(job, &state)?;
    let config = setup::configure(job, peers, inputs, &std::fs::read(&secret_file)?, setup::Share::among(neighbours))?;
    let own_pipes = Pipes::check(own_pipes, own.0.clone(), config.job_id, earlier.is_some())?;

    output::prepare(&job.assembly, job.cluster.serve)?;
    StateDir::create(&own.0)?.note_inputs(&config.inputs)?;
    state.write(PEERS, &config.spec.peers.join("\n"))?;
    let member = Member { config, node_id, state, listener, secret_file, shows_progress: node_id == 0 };
    member::conclude(member.serve(job, own_pipes, refit)?)
}

fn listen_as_peer(address: &str) -> Result<TcpListener> {
    let (host, port) = address.rsplit_once(':').expect("peers have ports");
    ensure!(port != "0", "the peer `{address}` needs a fixed port");
    member::listen(host, port.parse()?)
        .with_context(|| format!("cannot be {address}; check --rank, or choose another port"))
}

fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host)
}
