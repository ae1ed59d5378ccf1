//! Makes this process one node of a job.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use thresh_cluster::{Client, Config, Disk, Node, Outcome, Platform, SavedJob, Startup, Success};
use thresh_exchange::Threads;
use thresh_transport::{Endpoint, Secret};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::args::Job;
use crate::client::pipes::Pipes;
use crate::client::progress;
use crate::end::End;
use crate::exit::Transient;
use crate::finished::FinishedJobs;
use crate::lock::TIME_TO_DIE;
use crate::machine;
use crate::memory::{self, AllocatorTuning};
use crate::state::StateDir;

/// A job's pause begins only once its nodes have found a leader and have gathered. So the client of a node's pipes waits this
/// much longer than the pause limit, and leaves it to the job to give up.
const TIME_TO_GATHER: Duration = Duration::from_secs(15);

/// Replaces parts of the platform that a node runs on. The fault tests give it a network and a disk that can fail.
pub type PlatformHook = fn(Platform) -> Platform;

/// A node that the user or Slurm has started, and no launcher.
pub struct StandaloneNode<'a> {
    pub config: Config,
    pub node_id: usize,
    pub state: &'a StateDir,
    pub listener: TcpListener,
    pub secret_file: PathBuf,
    pub shows_progress: bool,
    /// Where it records its success, if it is to do so.
    pub finished_jobs: Option<&'a FinishedJobs>,
}

impl StandaloneNode<'_> {
    /// Works until the job ends.
    pub fn run(self, own_pipes: Pipes, hook: PlatformHook) -> Result<End> {
        let Self { config, node_id, state, listener, secret_file, shows_progress, finished_jobs } = self;
        let endpoint = Arc::new(Endpoint::new(&Secret::load(&secret_file)?).for_links(config.workload(0).links));
        let patience = config.pause_limit + TIME_TO_GATHER;
        let client = Arc::new(Client::new(endpoint.clone(), Some(&config.spec.name()), &config.spec.peers, patience));
        let (mut ended, threads) = (None, config.threads);
        let outcome = runtime_for(&config)?.block_on(async {
            // A node that keeps its reads must be able to resume the job, once the host with the results is lost.
            let record = |node: &Node, outcome: &Outcome| match outcome {
                Outcome::Published(success) => {
                    finished_jobs.is_none_or(|it| success.only_host.is_none() && it.add(node))
                }
                _ => true,
            };
            let working = own_pipes.feed_beside(&client, async {
                let (node, outcome) = run(config, node_id, state, listener, endpoint, hook, record).await?;
                finished_jobs.iter().for_each(|it| it.note_end(&node));
                ended = Some(node);
                Ok(outcome)
            });
            tokio::select! {
                outcome = working => outcome,
                never = progress::show(&client, |_| ()), if shows_progress => match never {},
            }
        })?;
        Ok(End::of(&ended.expect("only the node gives an outcome"), (node_id, threads), outcome))
    }
}

/// The runtime for a node's connections. It has at least two threads, so that one busy task cannot stop the node's
/// heartbeats.
pub fn runtime_for(config: &Config) -> Result<&'static Runtime> {
    machine::raise_descriptor_limit();
    machine::runtime(config.threads.max(2))
}

/// Runs node number `node` until the job ends. Its folder must have been made.
pub async fn run(
    config: Config,
    node: usize,
    state: &StateDir,
    listener: TcpListener,
    endpoint: Arc<Endpoint>,
    hook: PlatformHook,
    on_end: impl Fn(&Node, &Outcome) -> bool,
) -> Result<(Arc<Node>, Outcome)> {
    let own = state.node(node);
    let _lock = state.lock_node(node, TIME_TO_DIE)?;
    let files = Arc::new(own.open()?);
    own.note_process()?;
    let config = Config { node, spill_dir: own.path().to_owned(), ..config };
    // The folder gets a new manifest, whatever could be read there, and another process may be the one to clear it away.
    let at_start = own.saved_job()?;
    let was_unread = own.first_attempt()?.is_some_and(|it| it.was_unread);
    let note_if_unread = |node: &Node, last: Option<SavedJob>| {
        if !was_unread && !node.was_read_whole() && at_start.as_ref().is_none_or(SavedJob::has_stream) {
            let may_know_more =
                at_start.as_ref().zip(last).is_none_or(|(unread, last)| unread.may_know_more_than(&last));
            let noted = own.amend_note(|it| it.was_unread = may_know_more);
            noted.unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    };
    let ended =
        run_on(files.clone(), config, listener, endpoint, hook, |node| note_if_unread(node, None), on_end).await;
    ended.iter().for_each(|(node, _)| note_if_unread(node, node.saved_job()));
    files.close();
    ended
}

/// The same on any disk, for the node that the configuration names.
pub async fn run_on(
    disk: Arc<dyn Disk>,
    config: Config,
    listener: TcpListener,
    endpoint: Arc<Endpoint>,
    hook: PlatformHook,
    on_start: impl FnOnce(&Node),
    on_end: impl Fn(&Node, &Outcome) -> bool,
) -> Result<(Arc<Node>, Outcome)> {
    let (folder, config) = (config.spill_dir.clone(), Config { incarnation: fastrand::u64(..), ..config });
    memory::limit_reading(&config);
    let platform = Platform::new(endpoint.clone(), disk, Arc::new(Threads));
    let link_readers = Some(machine::runtime(config.threads)?.handle().clone());
    let platform = hook(Platform { observer: Arc::new(AllocatorTuning::new(&config)), link_readers, ..platform });
    let startup = Startup::new(config);
    let work = async {
        let node = startup.run(platform).await.map_err(|error| cannot_start(&folder, error))?;
        on_start(&node);
        let outcome = node.run(|outcome| on_end(&node, outcome)).await;
        Ok((node, outcome))
    };
    tokio::select! {
        ended = work => ended,
        Err(error) = endpoint.serve(listener, |stream| drop(tokio::spawn(startup.clone().accept(stream)))) => Err(error.into()),
    }
}

/// Does work that must come before a node starts, and tells the other nodes and clients meanwhile to wait for it.
pub fn keep_callers_waiting(
    (config, listener, secret_file): (&Config, &TcpListener, &Path),
    description: &str,
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (endpoint, listener) = (Endpoint::new(&Secret::load(secret_file)?), listener.try_clone()?);
    let (caller, runtime) = (Arc::new((config.spec.clone(), description.to_owned())), machine::runtime(1)?);
    let answering = runtime.spawn(async move {
        let connections = Mutex::new(JoinSet::new());
        let answer = |stream| {
            let (caller, mut connections) = (caller.clone(), connections.lock());
            while connections.try_join_next().is_some() {}
            connections.spawn(async move { Startup::ask_to_wait(&caller.0, stream, &caller.1).await });
        };
        endpoint.serve(listener, answer).await
    });
    let result = work();
    answering.abort();
    drop(runtime.block_on(answering));
    result
}

/// A disk that hangs may answer again later.
fn cannot_start(folder: &Path, error: io::Error) -> anyhow::Error {
    let error = if error.kind() == ErrorKind::TimedOut { Transient(error.to_string()).into() } else { anyhow!(error) };
    error.context(format!("cannot use {}", folder.display()))
}

/// Turns any outcome but success into an error.
pub fn into_result(job: &Job, outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Published(Success { place, .. }) => {
            let product = if job.evaluated.is_empty() { "its contigs are in" } else { "its last file is" };
            tracing::info!("the job has succeeded, and {product} {place}");
            Ok(())
        }
        Outcome::BadInput(reason) | Outcome::Refused(reason) => Err(anyhow!(reason)),
        Outcome::Failed(reason) => Err(Transient(reason).into()),
    }
}

/// Listens on `host` alone if that is an IP address. A host name may stand for several, so then it listens on all.
pub fn listen(host: &str, port: u16) -> io::Result<TcpListener> {
    let is_literal = host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    thresh_transport::listen(format!("{}:{port}", if is_literal { host } else { "0.0.0.0" }))
}
