//! Makes this process one node of a job.

use std::net::{IpAddr, TcpListener};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use thresh_cluster::{Client, Config, Declared, Folder, Node, Outcome, Platform};
use thresh_exchange::Threads;
use thresh_transport::{Gate, Secret};
use tokio::runtime::Runtime;

use crate::args::{Job, peer_list};
use crate::client::{pipes, progress};
use crate::state::{PEERS, StateDir};
use crate::{Refit, inputs, machine, output, setup};

const DECLARED: &str = "inputs.json";

/// One of the nodes of `--peers`.
pub fn run_with_peers(job: &Job, refit: Refit) -> Result<()> {
    let peers = peer_list(job.cluster.peers.as_deref().unwrap_or_default())?;
    let rank = job.cluster.rank.filter(|&rank| rank < peers.len());
    let rank = rank.with_context(|| format!("--rank must be below {}, the number of peers", peers.len()))?;
    output::prepare(&job.assembly)?;
    let state = setup::state_dir(job)?;
    let own = StateDir::create(&state.node(rank))?;
    let earlier: Option<Vec<Declared>> = own.read_json(DECLARED);
    let (inputs, own_pipes) =
        inputs::declare(job, earlier.as_deref().unwrap_or_default(), &format!(" of node {rank}"))?;
    let listener = listen(&peers[rank])?;
    if job.assembly.force && earlier.as_ref().is_some_and(|earlier| !inputs::are_same(earlier, &inputs)) {
        state.remove_nodes(rank..rank + 1);
    }
    StateDir::create(&own.0)?.write_json(DECLARED, &inputs)?;
    state.write(PEERS, &peers.join("\n"))?;

    let secret_file = setup::secret_file(job, &state)?;
    let neighbours = peers.iter().filter(|peer| host_of(peer) == host_of(&peers[rank])).count();
    let config = setup::configure(job, peers.clone(), inputs, &std::fs::read(&secret_file)?, neighbours)?;
    let gate = Arc::new(Gate::new(&Secret::load(&secret_file)?));
    let client = Arc::new(Client::new(gate.clone(), &peers, config.pause_limit));
    let outcome = runtime_for(&config)?.block_on(async {
        let feeders = pipes::Feeders::start(&client, own_pipes, earlier.is_some());
        if rank == 0 {
            tokio::spawn(async move { progress::show(&client, |_| ()).await });
        }
        feeders.beside(run(config, rank, &state, listener, gate, refit, |_| ())).await
    })?;
    if !job.cluster.keep_state && !matches!(outcome, Outcome::Failed(_)) {
        state.remove_nodes(rank..rank + 1);
        state.remove_if_unused();
    }
    conclude(outcome)
}

/// Connections get at least two threads, so that one slow write to disk cannot silence the node.
pub fn runtime_for(config: &Config) -> Result<&'static Runtime> {
    machine::raise_descriptor_limit();
    machine::runtime(config.threads.max(2))
}

/// Runs node number `node` until the job ends.
pub async fn run(
    config: Config,
    node: usize,
    state: &StateDir,
    listener: TcpListener,
    gate: Arc<Gate>,
    refit: Refit,
    on_end: impl FnOnce(&Outcome),
) -> Result<Outcome> {
    let own = StateDir::create(&state.node(node))?;
    let _lock = own.lock()?;
    std::fs::File::open(&state.0)?.sync_all()?;
    own.write("pid", &std::process::id().to_string())?;
    let config = Config { node, incarnation: fastrand::u64(..), spill_dir: own.0.clone(), ..config };
    let platform = refit(Platform::new(gate.clone(), Arc::new(Folder(own.0.clone())), Arc::new(Threads)));
    let node = Node::start(config, platform).await.with_context(|| format!("cannot use {}", own.0.display()))?;
    tokio::select! {
        outcome = node.run(on_end) => Ok(outcome),
        Err(error) = gate.serve(listener, |stream| drop(tokio::spawn(node.clone().accept(stream)))) => Err(error.into()),
    }
}

pub fn conclude(outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Published => Ok(()),
        Outcome::BadInput(reason) | Outcome::Failed(reason) => Err(anyhow!(reason)),
    }
}

/// Listens on the very address if the peers name one, and on all of this machine's if they name the machine.
fn listen(address: &str) -> Result<TcpListener> {
    let (host, port) = address.rsplit_once(':').expect("peers have ports");
    ensure!(port != "0", "the peer `{address}` needs a fixed port");
    let is_literal = host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let listener = thresh_transport::listen(if is_literal { address.to_owned() } else { format!("0.0.0.0:{port}") });
    listener.with_context(|| format!("cannot listen on {address}; check --rank, or choose another port"))
}

fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host)
}
