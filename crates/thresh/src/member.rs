//! Makes this process one node of a job.

use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use thresh_cluster::{Client, Config, Folder, Node, Outcome, Platform};
use thresh_exchange::Threads;
use thresh_transport::{Endpoint, Secret};
use tokio::runtime::Runtime;

use crate::args::Job;
use crate::claim::Claim;
use crate::client::pipes::Pipes;
use crate::client::progress;
use crate::memory::Thrift;
use crate::state::StateDir;
use crate::{Refit, machine};

/// A node that no launcher looks after.
pub struct Member {
    pub config: Config,
    pub node_id: usize,
    pub state: StateDir,
    pub listener: TcpListener,
    pub secret_file: PathBuf,
    pub shows_progress: bool,
}

impl Member {
    /// Works until the job ends, and clears away its state unless that is of further use.
    pub fn serve(self, job: &Job, own_pipes: Pipes, refit: Refit) -> Result<Outcome> {
        let Self { config, node_id, state, listener, secret_file, shows_progress } = self;
        let endpoint = Arc::new(Endpoint::new(&Secret::load(&secret_file)?));
        let client = Arc::new(Client::new(endpoint.clone(), &config.spec.peers, config.pause_limit));
        let outcome = runtime_for(&config)?.block_on(async {
            let working =
                own_pipes.feed_beside(&client, run(config, node_id, &state, listener, endpoint, refit, |_| ()));
            tokio::select! {
                outcome = working => outcome,
                never = progress::show(&client, |_| ()), if shows_progress => match never {},
            }
        })?;
        if !job.cluster.keep_state && !matches!(outcome, Outcome::Failed(_)) {
            state.remove_nodes(node_id..node_id + 1);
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
    endpoint: Arc<Endpoint>,
    refit: Refit,
    on_end: impl FnOnce(&Outcome),
) -> Result<Outcome> {
    let own = StateDir::create(&state.node(node))?;
    let _claim = Claim::alone(&[&own.0])?;
    std::fs::File::open(&state.0)?.sync_all()?;
    own.write("pid", &std::process::id().to_string())?;
    let config = Config { node, incarnation: fastrand::u64(..), spill_dir: own.0.clone(), ..config };
    let platform = Platform::new(endpoint.clone(), Arc::new(Folder(own.0.clone())), Arc::new(Threads));
    let platform = refit(Platform { observer: Arc::new(Thrift::new(&config)), ..platform });
    let node = Node::start(config, platform).await.with_context(|| format!("cannot use {}", own.0.display()))?;
    tokio::select! {
        outcome = node.run(on_end) => Ok(outcome),
        Err(error) = endpoint.serve(listener, |stream| drop(tokio::spawn(node.clone().accept(stream)))) => Err(error.into()),
    }
}

pub fn conclude(outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Published(place) => {
            tracing::info!("the job has succeeded, and its contigs are in {place}");
            Ok(())
        }
        Outcome::BadInput(reason) | Outcome::Failed(reason) => Err(anyhow!(reason)),
    }
}

/// Listens on the very address if `host` is one, and on all of this machine's if it is the machine's name.
pub fn listen(host: &str, port: u16) -> std::io::Result<TcpListener> {
    let is_literal = host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    thresh_transport::listen(format!("{}:{port}", if is_literal { host } else { "0.0.0.0" }))
}
