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
    let rank = job.cluster.rank.filter(|&rank| rank < peers.len());
    let rank = rank.with_context(|| format!("--rank must be below {}, the number of peers", peers.len()))?;
    output::check(&job.assembly, job.cluster.serve)?;
    let state = setup::state_dir(job)?;
    let _claim = state.claim_for(rank, &job.assembly.out)?;
    let own = StateDir(state.node(rank));
    let earlier = own.first_inputs();
    let (inputs, own_pipes) =
        inputs::declare(job, earlier.as_deref().unwrap_or_default(), &format!(" of node {rank}"))?;
    let listener = listen_as_peer(&peers[rank])?;
    if job.assembly.force && earlier.as_ref().is_some_and(|earlier| !inputs::are_same(earlier, &inputs)) {
        state.remove_nodes(rank..rank + 1);
    }
    let neighbours = peers.iter().filter(|peer| host_of(peer) == host_of(&peers[rank])).count();
    state.ensure_room(&inputs, 1, peers.len())?;
    let secret_file = setup::secret_file(job, &state)?;
    let config = setup::configure(job, peers, inputs, &std::fs::read(&secret_file)?, setup::Share::among(neighbours))?;
    let own_pipes = Pipes::check(own_pipes, own.0.clone(), config.job_id, earlier.is_some())?;

    output::prepare(&job.assembly, job.cluster.serve)?;
    StateDir::create(&own.0)?.note_inputs(&config.inputs)?;
    state.write(PEERS, &config.terms.peers.join("\n"))?;
    let member = Member { config, rank, state, listener, secret_file, shows_progress: rank == 0 };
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
