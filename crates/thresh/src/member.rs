//! Makes this process one node of a job.

use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use thresh_cluster::{Client, Config, Folder, Node, Outcome, Platform};
use thresh_exchange::Threads;
use thresh_transport::{Gate, Secret};
use tokio::runtime::Runtime;

use crate::args::{Job, peer_list};
use crate::client::{pipes, progress};
use crate::inputs::Pipe;
use crate::memory::Thrift;
use crate::state::{PEERS, StateDir};
use crate::{Refit, inputs, machine, output, setup};

/// Long enough for a running job to replace its leader.
const ELECTION: Duration = Duration::from_secs(5);

/// A node that no launcher looks after.
pub struct Member {
    pub config: Config,
    pub rank: usize,
    pub state: StateDir,
    pub listener: TcpListener,
    pub secret_file: PathBuf,
    pub shows_progress: bool,
}

/// One of the nodes of `--peers`.
pub fn run_with_peers(job: &Job, refit: Refit) -> Result<()> {
    let peers = peer_list(job.cluster.peers.as_deref().unwrap_or_default())?;
    let rank = job.cluster.rank.filter(|&rank| rank < peers.len());
    let rank = rank.with_context(|| format!("--rank must be below {}, the number of peers", peers.len()))?;
    let is_rejoining = job.cluster.serve && output::is_finished(&job.assembly.out) && is_still_served(job, &peers);
    if !is_rejoining {
        output::check(&job.assembly)?;
    }
    let state = setup::state_dir(job)?;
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

    if !is_rejoining {
        output::prepare(&job.assembly)?;
    }
    StateDir::create(&own.0)?.note_inputs(&config.inputs)?;
    state.write(PEERS, &config.terms.peers.join("\n"))?;
    let member = Member { config, rank, state, listener, secret_file, shows_progress: rank == 0 };
    conclude(member.serve(job, own_pipes, earlier.is_some(), refit)?)
}

/// Whether the job that has published is still running, so that its results are not those of an earlier one.
fn is_still_served(job: &Job, peers: &[String]) -> bool {
    let ask = || {
        let gate = Gate::new(&Secret::load(&setup::secret_path(job))?);
        let client = Client::new(Arc::new(gate), peers, ELECTION);
        anyhow::Ok(machine::runtime(1)?.block_on(client.status())?)
    };
    ask().is_ok_and(|status| status.published)
}

impl Member {
    /// Works until the job ends, and clears away its state unless that is of further use.
    pub fn serve(self, job: &Job, own_pipes: Vec<Pipe>, is_resuming: bool, refit: Refit) -> Result<Outcome> {
        let Self { config, rank, state, listener, secret_file, shows_progress } = self;
        let gate = Arc::new(Gate::new(&Secret::load(&secret_file)?));
        let client = Arc::new(Client::new(gate.clone(), &config.terms.peers, config.pause_limit));
        let outcome = runtime_for(&config)?.block_on(async {
            let feeders = pipes::Feeders::start(&client, own_pipes, is_resuming);
            let working = feeders.beside(run(config, rank, &state, listener, gate, refit, |_| ()));
            tokio::select! {
                outcome = working => outcome,
                never = progress::show(&client, |_| ()), if shows_progress => match never {},
            }
        })?;
        if !job.cluster.keep_state && !matches!(outcome, Outcome::Failed(_)) {
            state.remove_nodes(rank..rank + 1);
            state.remove_idle_nodes();
        }
        Ok(outcome)
    }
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
    let platform = Platform::new(gate.clone(), Arc::new(Folder(own.0.clone())), Arc::new(Threads));
    let platform = refit(Platform { observer: Arc::new(Thrift::new(&config)), ..platform });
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

fn listen_as_peer(address: &str) -> Result<TcpListener> {
    let (host, port) = address.rsplit_once(':').expect("peers have ports");
    ensure!(port != "0", "the peer `{address}` needs a fixed port");
    listen(host, port.parse()?).with_context(|| format!("cannot be {address}; check --rank, or choose another port"))
}

/// Listens on the very address if `host` is one, and on all of this machine's if it is the machine's name.
pub fn listen(host: &str, port: u16) -> std::io::Result<TcpListener> {
    let is_literal = host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    thresh_transport::listen(format!("{}:{port}", if is_literal { host } else { "0.0.0.0" }))
}

fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host)
}
