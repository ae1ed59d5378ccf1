//! Makes this process one node of a job.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use thresh_cluster::{Client, Config, Disk, Keeping, Node, Outcome, Platform, SavedJob, Startup};
use thresh_exchange::Threads;
use thresh_transport::{Endpoint, Secret};
use tokio::runtime::{Handle, Runtime};
use tokio::task::JoinSet;

use crate::client::pipes::Pipes;
use crate::client::progress;
use crate::host::machine;
use crate::output::end::End;
use crate::process::exit::{self, Transient};
use crate::process::memory;
use crate::process::memory::AllocatorTuning;
use crate::process::termination::{Postponement, await_time_limit, end_by};
use crate::record::{Launcher, NodeDisk};

/// A job's pause begins only once its nodes have found a leader and have gathered. So the client of a node's pipes waits this
/// much longer than the pause limit, and leaves it to the job to give up.
const TIME_TO_GATHER: Duration = Duration::from_secs(15);

/// Replaces parts of the platform that a node runs on. The fault tests give it a network and a disk that can fail.
pub type PlatformHook = fn(Platform) -> Platform;

/// A node that the user or Slurm has started, and no launcher.
pub struct StandaloneNode {
    pub config: Config,
    pub disk: NodeDisk,
    pub listener: TcpListener,
    pub secret_file: PathBuf,
    pub shows_progress: bool,
}

impl StandaloneNode {
    /// Works until the job ends.
    pub fn run(self, own_pipes: Pipes, hook: PlatformHook) -> Result<End> {
        let Self { config, disk, listener, secret_file, shows_progress } = self;
        // Nothing else would tell the next job of `--peers` that this one is over. State that is kept is meant to be used again.
        let records_success = disk.placement.identity.launcher == Launcher::Peers && !disk.placement.keep_state;
        let endpoint = Arc::new(Endpoint::new(&Secret::load(&secret_file)?));
        let (config, client) = client_beside(config, &endpoint);
        let (mut ended, place, disk) = (None, (config.node, config.threads), Arc::new(disk));
        let outcome = runtime_for(&config)?.block_on(async {
            // A node that keeps its reads must be able to resume the job, once the host with the results is lost.
            let record = |node: &Node, outcome: &Outcome| match outcome {
                Outcome::Published(success) if records_success => {
                    success.only_host.is_none() && node.job().is_none_or(|job| disk.note_spent(job))
                }
                _ => true,
            };
            let working = own_pipes.feed_beside(&client, async {
                let (node, outcome) = run(config, disk.clone(), listener, endpoint, hook, record).await?;
                ended = Some(node);
                Ok(outcome)
            });
            tokio::select! {
                outcome = working => outcome,
                never = progress::show(&client, |_| ()), if shows_progress => match never {},
            }
        })?;
        Ok(End::of(&ended.expect("only the node gives an outcome"), place, outcome))
    }
}

/// The client with which a node's process submits its pipes, and the configuration of a node that hears what they have brought.
pub fn client_beside(config: Config, endpoint: &Arc<Endpoint>) -> (Config, Arc<Client>) {
    let patience = config.pause_limit + TIME_TO_GATHER;
    let client = Client::new(endpoint.clone(), Some(&config.spec.name()), &config.spec.peers, patience);
    (Config { pipe_checksums: client.pipe_checksums.clone(), ..config }, Arc::new(client))
}

/// The runtime for a node's connections. It has at least two threads, so that one busy task cannot stop the node's
/// heartbeats.
pub fn runtime_for(config: &Config) -> Result<&'static Runtime> {
    machine::raise_descriptor_limit();
    machine::runtime(config.threads.max(2))
}

/// Runs the node that the configuration names until the job ends, and keeps its record up to date. It spills
/// into its own folder, unless the configuration names another.
pub async fn run(
    mut config: Config,
    disk: Arc<NodeDisk>,
    listener: TcpListener,
    endpoint: Arc<Endpoint>,
    hook: PlatformHook,
    on_end: impl Fn(&Node, &Outcome) -> bool,
) -> Result<(Arc<Node>, Outcome)> {
    if config.spill_dir.as_os_str().is_empty() {
        config.spill_dir = disk.folder.path().to_owned();
    }
    // The folder gets a new manifest, whatever could be read there, and another process may be the one to clear it away.
    let at_start = disk.folder.saved_job()?;
    let was_unread = disk.folder.record()?.is_some_and(|it| it.was_unread);
    let note_if_unread = |node: &Node, last: Option<SavedJob>| {
        if !was_unread && !node.was_read_whole() && at_start.as_ref().is_none_or(SavedJob::has_stream) {
            let may_know_more =
                at_start.as_ref().zip(last).is_none_or(|(unread, last)| unread.may_know_more_than(&last));
            disk.amend(|it| it.was_unread = may_know_more).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    };
    let on_start = |node: &Arc<Node>| {
        note_if_unread(node, None);
        let (node, disk) = (node.clone(), disk.clone());
        tokio::spawn(async move {
            drop(node.sealed().wait_for(Option::is_some).await);
            tokio::task::spawn_blocking(move || disk.note_seal(&node)).await
        });
    };
    // Only a job that keeps its reads waits for that.
    let on_end = |node: &Node, outcome: &Outcome| {
        if disk.placement.keep_state && matches!(outcome, Outcome::Published(_)) {
            disk.note_seal(node);
        }
        if let Outcome::Published(success) = outcome
            && success.keeping != Keeping::None
        {
            disk.note_keeping(success.keeping);
        }
        on_end(node, outcome)
    };
    let ended = run_on((disk.clone(), disk.folder.path()), config, listener, endpoint, hook, on_start, on_end).await;
    ended.iter().for_each(|(node, _)| note_if_unread(node, node.saved_job()));
    disk.close();
    ended
}

/// The same on any disk.
pub async fn run_on(
    (disk, folder): (Arc<dyn Disk>, &Path),
    config: Config,
    listener: TcpListener,
    endpoint: Arc<Endpoint>,
    hook: PlatformHook,
    on_start: impl FnOnce(&Arc<Node>),
    on_end: impl Fn(&Node, &Outcome) -> bool,
) -> Result<(Arc<Node>, Outcome)> {
    let config = Config { incarnation: thresh_files::unique_number(), ..config };
    memory::limit_reading(&config);
    endpoint.look_up(&config.spec.peers);
    let platform = Platform::new(endpoint.clone(), disk, Arc::new(Threads));
    let link_readers = Some(machine::runtime(config.threads)?.handle().clone());
    let platform = hook(Platform { observer: Arc::new(AllocatorTuning::new(&config)), link_readers, ..platform });
    let (node_id, is_peer, startup) = (config.node, config.spec.own_inputs, Startup::new(config));
    let work = async {
        let node = startup.run(platform).await.map_err(|error| cannot_start(folder, error))?;
        on_start(&node);
        let (runtime, if_alive) = (Handle::current(), Arc::downgrade(&node));
        exit::after_panic(move || if_alive.upgrade().iter().for_each(|it| runtime.block_on(it.tell_of_panic())));
        let postponement = Postponement::begin(if is_peer { &[libc::SIGINT, libc::SIGHUP] } else { &[] });
        let _note = NoteOfEnd(node.clone());
        let leave = async {
            let signal = postponement.await_signal().await;
            if signal == libc::SIGTERM {
                node.leave().await;
                tracing::info!("node {node_id} leaves the job at SIGTERM, and keeps its state");
            }
            node.withdraw_inputs().await;
            node.note_end().await;
            signal
        };
        let outcome = tokio::select! {
            outcome = node.run(|outcome| on_end(&node, outcome)) => outcome,
            signal = leave => end_by(signal),
            () = await_time_limit() => Outcome::Failed("its time is up".to_owned()),
        };
        Ok((node, outcome))
    };
    tokio::select! {
        ended = work => ended,
        Err(error) = endpoint.serve(listener, |stream| drop(tokio::spawn(startup.clone().accept(stream)))) => Err(error.into()),
    }
}

/// Has the node note its end if the caller gives it up, as it does when a pipe has failed.
struct NoteOfEnd(Arc<Node>);

impl Drop for NoteOfEnd {
    fn drop(&mut self) {
        tokio::task::block_in_place(|| Handle::current().block_on(self.0.note_end()));
    }
}

/// Does work that must come before a node starts, and tells the other nodes and clients meanwhile to wait for it.
pub fn keep_callers_waiting(
    (config, listener, secret_file): (&Config, &TcpListener, &Path),
    description: &str,
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (endpoint, listener) = (Endpoint::new(&Secret::load(secret_file)?), listener.try_clone()?);
    let (caller, runtime) = (Arc::new((config.clone(), description.to_owned())), machine::runtime(1)?);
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

/// Listens on `host` alone if that is an IP address. A host name may stand for several, so then it listens on all.
pub fn listen(host: &str, port: u16) -> io::Result<TcpListener> {
    if host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok() {
        return thresh_transport::listen(format!("{host}:{port}"));
    }
    // The first takes IPv4 too, but not every host can make it.
    thresh_transport::listen(
        &[SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)), (Ipv4Addr::UNSPECIFIED, port).into()][..],
    )
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn a_host_with_a_name_is_reached_by_both_kinds_of_address() {
        let listener = listen("host1", 0).unwrap();
        let port = listener.local_addr().unwrap().port();
        TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        let has_ipv6 = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
        assert_eq!(TcpStream::connect((Ipv6Addr::LOCALHOST, port)).is_ok(), has_ipv6);
    }
}
