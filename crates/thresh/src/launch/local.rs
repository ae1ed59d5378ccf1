//! Starts all nodes of a job on this machine, as child processes, and waits for the job to end.
//!
//! The launcher opens each node's port and hands it over as the child's standard input, so all addresses are known
//! before any node starts. The children share one pipe as standard output, and the first to learn how the job has
//! ended writes that there. The launcher takes no part in the job itself. It restarts dead nodes only if the job cannot
//! go on without them.

use std::cell::Cell;
use std::fs::File;
use std::io::{BufRead, BufReader, PipeWriter, Write};
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use thresh_cluster::{Client, Config, Node, Outcome};
use thresh_files::{Access, Audience, FirstNames};
use thresh_reads::url;
use thresh_transport::{Endpoint, PortReservation, Secret};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use tracing::Level;

use super::node;
use super::node::PlatformHook;
use super::own_result::OwnResult;
use super::time_limit::TimeLimit;
use crate::args::Job;
use crate::client::progress;
use crate::host::machine;
use crate::output::end;
use crate::process::exit::{PANICKED, Panicked, TRY_AGAIN, Transient};
use crate::process::{memory, termination};
use crate::record::{
    Attempt, Claims, Cleanup, Copies, Found, Identity, Launcher, Milestone, NodeDisk, Placement, Scope, Strangers,
    Survey, upgrade,
};
use crate::sizing::resources::Resources;
use crate::state::lock::TIME_FOR_ORPHANS;
use crate::state::{LAUNCH, PEERS, STATE, StateDir, read_json, unless_hung};
use crate::{output, setup};

const ALL_NODES: Scope = Scope::AtMost(usize::MAX);
const MOST_RESTARTS: usize = 3;
/// How often the launcher looks whether the job is standing still.
const SUPERVISION: Duration = Duration::from_millis(250);
/// The nodes of a job that has ended get so long to answer its clients.
const TIME_TO_ANSWER: Duration = Duration::from_secs(1);
/// Dead nodes are restarted once the job has been paused or leaderless for this long.
const STANDSTILL: Duration = Duration::from_secs(3);
/// The reason for a failure is cut to this length, since a pipe keeps only short writes of different processes apart.
const LONGEST_REASON: usize = 3000;

/// The content of `launch.json`, from which each child configures itself.
#[derive(Serialize, Deserialize)]
struct Launch {
    config: Config,
    /// The threads of each node.
    threads: Vec<usize>,
    secret_file: PathBuf,
    launcher: u32,
    placement: Placement,
    names: FirstNames,
    audience: Audience,
}

#[derive(clap::Args)]
pub struct ChildArgs {
    #[arg(long)]
    state_dir: PathBuf,
    #[arg(long)]
    rank: usize,
    /// The descriptor of the launcher's [`secrets_in_memory`].
    #[arg(long)]
    secrets: Option<u32>,
    // Users never give this or the next, and neither has a gain to measure. The launcher turns this one on once it
    // knows that the saved streams are its command's, so that a node may resume them unasked. See
    // journal/other-samples.md.
    /// Whether whatever the nodes have saved is known to be this command's.
    #[arg(long)]
    owns_state: bool,
    // The launcher turns this on for every process of a node but the first, so that it does not vouch for a disk that
    // may be old. See journal/bugs/one-empty-disk-splits-a-job.md.
    /// Whether this launcher has started the node before.
    #[arg(long)]
    restarted: bool,
}

/// Runs a whole job on this machine.
pub fn run(job: &Job, log: Level) -> Result<()> {
    machine::raise_descriptor_limit();
    if finish_cleanup(job)? {
        return Ok(());
    }
    let claims = Claims::on_out(job, &Launcher::Local, ALL_NODES, || StateDir::existing(&StateDir::path_of(job)))?;
    let state = StateDir::of(job)?;
    let lock = state.lock(&job.assembly.out, Access::Exclusive)?;
    let result = run_nodes(job, claims, &state, log);
    thresh_files::out::remove_all_drafts(&job.assembly.out);
    drop(lock);
    state.remove_if_unused();
    result
}

/// Goes on clearing the state away, if this command was killed while it did that. Gives whether nothing else is left to
/// do, since OUT is known to hold its result.
fn finish_cleanup(job: &Job) -> Result<bool> {
    // Whatever cannot be read is left for later checks to report.
    let look = || {
        let (state, identity) =
            (StateDir::existing(&StateDir::path_of(job))?, Identity::of(job, Launcher::Local).ok()?);
        let is_own =
            |it: &Found| it.record.milestone == Milestone::Spent && it.record.taken_up_by == Some(identity.command);
        let jobs = Found::all(job, &identity, Some(&state), ALL_NODES).ok()?;
        let id = Some(jobs.iter().find(|it| identity.concerns(&it.record) && is_own(it))?.id);
        Some((Cleanup { identity, id, keep_state: false, is_resuming: true, earlier: None }, state))
    };
    let Some((cleanup, state)) = unless_hung(job, look) else { return Ok(false) };
    let lock = state.lock(&job.assembly.out, Access::Exclusive)?;
    // Nothing is left with which a pipe could be compared.
    let has_pipe = job.assembly.paths()?.iter().any(|path| !thresh_reads::is_regular_file(path));
    let is_done =
        !job.assembly.force && (job.cluster.use_saved_pipes || !has_pipe) && output::check_result(job).is_ok();
    let outcome = OwnResult::new(job).success();
    cleanup.run(&state, &outcome, None);
    if let Some(home) = StateDir::existing(&job.assembly.out.join(STATE)) {
        cleanup.of_copies_in(&home).inspect(|it| it.run(&home, &outcome, None));
        home.remove_if_unused();
    }
    drop(lock);
    state.remove_if_unused();
    if is_done { end::into_result(job, outcome).map(|()| true) } else { Ok(false) }
}

fn run_nodes(job: &Job, claims: Claims, state: &StateDir, log: Level) -> Result<()> {
    state.ensure_replaceable(&[PEERS, LAUNCH])?;
    let secret_file = state.secret_file(job)?;
    upgrade::run(job, Launcher::Local, state, None)?;
    let survey = Survey::take(job, state, Launcher::Local, ALL_NODES)?;
    let resources = Resources::of_local_job(job, survey.meant().and_then(Found::nodes))?;
    let nodes = resources.nodes();
    let mut attempt = survey.attempt(nodes, &setup::host(job))?;
    attempt.pipes.compare(false)?;
    state.ensure_room(&attempt.inputs, nodes, nodes, job.cluster.copies)?;
    if nodes == 1 {
        tracing::warn!("with one node, only one copy of the reads is kept, and the job does not survive its loss");
    }

    // These keep a dead node's port from being given to another program, so that the node can be restarted.
    let ports: Vec<_> = (0..nodes).map(|_| PortReservation::new()).collect::<Result<_, _>>()?;
    let peers: Vec<_> = ports.iter().map(PortReservation::address).collect::<Result<_, _>>()?;
    let listeners: Vec<_> = peers.iter().map(thresh_transport::listen).collect::<Result<_, _>>()?;
    let is_resuming = attempt.resumed.is_some();
    let config =
        Config { is_first_process: !is_resuming, ..attempt.configure(job, claims, peers.clone(), &resources)? };
    let endpoint = Arc::new(Endpoint::new(&Secret::load(&secret_file)?));
    let client = Arc::new(Client::new(endpoint, Some(&config.spec.name()), &peers, config.pause_limit));
    memory::prepare_children(&config);

    let (all_nodes, result) = (Vec::from_iter(0..nodes), OwnResult::new(job));
    let copies = begin(job, &attempt, state, nodes)?;
    let time_limit = TimeLimit::new(job, &attempt, &copies, &all_nodes, true);
    let strangers = Strangers::find(job, &attempt.placement.identity, attempt.placement.id);
    let (cleanup, pipes, placement) = (attempt.cleanup(), attempt.pipes, attempt.placement);
    let threads = resources.threads_of_nodes(config.threads);
    let launch = Launch {
        config,
        threads,
        secret_file,
        launcher: std::process::id(),
        placement,
        names: FirstNames::seen(),
        audience: Audience::of_inputs(),
    };
    state.write(LAUNCH, &serde_json::to_string(&launch)?)?;
    let _listing_lock = state.write_peers(&launch.config, &peers, 0)?;
    termination::expect_time_limit();
    let (mut children, outcome) = Children::start(state, peers, listeners, log, !is_resuming)?;
    let outcome = machine::runtime(2)?.block_on(pipes.feed_beside(&client, children.supervise(&client, outcome)));
    // The request that has ended the job may not have been answered yet.
    let has_failed = matches!(outcome, Ok(ref it) if !matches!(it, Outcome::Published(_)));
    if job.cluster.serve || has_failed && !job.cluster.stream.is_empty() {
        children.await_exits(TIME_TO_ANSWER);
    }
    let panics = children.panics;
    drop(children);
    let outcome = outcome.map(|it| time_limit.stop(&it, &result).unwrap_or(it));
    if let Ok(outcome) = &outcome {
        cleanup.run(state, outcome, None);
        copies.finish(&all_nodes, &cleanup, outcome, None);
        strangers.finish(&cleanup, outcome);
    }
    let result = outcome.and_then(|outcome| end::into_result(job, outcome));
    result.map_err(|error| if panics > 1 && error.is::<Transient>() { error.context(Panicked) } else { error })
}

/// Begins the attempt, and gives its nodes what a stop for a time limit has saved in OUT.
fn begin(job: &Job, attempt: &Attempt, state: &StateDir, nodes: usize) -> Result<Copies> {
    // The state folder of another OUT lasts as long as this one's would.
    let around = state.path().parent().filter(|_| state.path().ends_with(STATE));
    let out = around.filter(|it| thresh_files::out::held(it).is_ok_and(|it| it.is_some())).unwrap_or(&job.assembly.out);
    let copies = Copies::find(job, attempt, (state, out.join(STATE)), nodes);
    copies.ensure_latest()?;
    attempt.begin(state, 0)?;
    copies.replace_others(&attempt.cleanup());
    (0..nodes)
        .into_par_iter()
        .filter(|_| copies.are_any())
        .try_for_each(|node| state.lock_node(node, TIME_FOR_ORPHANS).and_then(|_lock| copies.fetch(node)))?;
    if !job.cluster.stream.is_empty()
        && attempt.resumed.iter().flat_map(|it| &it.manifests).any(|it| it.has_open_stream())
    {
        copies.note_going_on(&setup::host(job))?;
    }
    Ok(copies)
}

/// Runs one of the nodes that [`run`] has started.
pub fn run_child(args: &ChildArgs, hook: PlatformHook) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let Launch { mut config, threads, secret_file, launcher, placement, names, audience } =
        read_json(&args.state_dir, LAUNCH).with_context(|| format!("cannot read {LAUNCH} in the state folder"))?;
    if let Some(descriptor) = args.secrets {
        let text =
            thresh_files::read_text(format!("/proc/self/fd/{descriptor}")).context("cannot learn the signed URLs")?;
        url::adopt_secrets(serde_json::from_str(&text)?);
    }
    names.adopt();
    audience.adopt();
    (config.node, config.threads) = (args.rank, threads[args.rank]);
    config.is_first_process &= !args.restarted;
    if threads.len() > 1 {
        machine::yield_seldom();
    }
    if args.owns_state {
        config.unconfirmed_streams.clear();
    }
    ensure!(getppid() == Pid::from_raw(launcher as i32), "the launcher is gone");
    let state = StateDir::create(&args.state_dir)?;
    let _lock = state.lock_node(args.rank, TIME_FOR_ORPHANS)?;
    let disk = Arc::new(NodeDisk::open(&state, &placement, args.rank)?);
    let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let endpoint = Arc::new(Endpoint::new(&Secret::load(&secret_file)?).sharing_memory(memory::ring_bytes(&config)));
    let tell_launcher = |_: &Node, outcome: &Outcome| {
        let mut outcome = outcome.clone();
        match &mut outcome {
            Outcome::Failed(reason) | Outcome::Refused(reason) | Outcome::BadInput(reason) => {
                reason.truncate(reason.floor_char_boundary(LONGEST_REASON));
            }
            // All of the nodes see the same files.
            Outcome::Published(success) => success.files.clear(),
        }
        // The launcher reads only the first line that any child writes, so a later write may fail.
        let _ = std::io::stdout().write_all(format!("{}\n", serde_json::json!(outcome)).as_bytes());
        // The launcher clears away the folders of all nodes, so none needs a record of the end.
        true
    };
    node::runtime_for(&config)?.block_on(node::run(config, disk, listener, endpoint, hook, tell_launcher)).map(drop)
}

/// The nodes' processes. They are killed when this is dropped.
struct Children {
    state: StateDir,
    peers: Vec<String>,
    log: Level,
    /// Whether the job began with this command, or has been resumed by it. Restarting all nodes then changes no reads.
    owns_state: bool,
    outcome_pipe: PipeWriter,
    /// See [`secrets_in_memory`].
    secrets: Option<File>,
    /// Each node's process, and the number of times that it has been restarted.
    processes: Vec<(Child, usize)>,
    /// How many processes have been restarted after a panic. If that recurs, another attempt will not help either.
    panics: usize,
}

/// Puts the secrets of the URLs, if there are any, into a file that no disk has, and that the nodes inherit. Their environment
/// would hold only a few thousand.
fn secrets_in_memory() -> Result<Option<File>> {
    let secrets = url::secrets();
    if secrets.is_empty() {
        return Ok(None);
    }
    let mut file = File::from(rustix::fs::memfd_create("urls", rustix::fs::MemfdFlags::empty())?);
    file.write_all(&serde_json::to_vec(&secrets)?)?;
    Ok(Some(file))
}

impl Children {
    fn start(
        state: &StateDir,
        peers: Vec<String>,
        listeners: Vec<TcpListener>,
        log: Level,
        owns_state: bool,
    ) -> Result<(Self, oneshot::Receiver<Outcome>)> {
        let (reader, outcome_pipe) = std::io::pipe()?;
        let (sender, outcome) = oneshot::channel();
        std::thread::spawn(move || {
            let mut outcomes = BufReader::new(reader).lines().filter_map(|line| serde_json::from_str(&line.ok()?).ok());
            outcomes.next().map(|outcome| sender.send(outcome))
        });
        let secrets = secrets_in_memory().context("cannot pass the signed URLs on to the nodes")?;
        let mut children = Self {
            state: state.clone(),
            peers,
            log,
            owns_state,
            outcome_pipe,
            secrets,
            processes: Vec::new(),
            panics: 0,
        };
        let started: Vec<_> =
            listeners.into_par_iter().enumerate().map(|(node, listener)| children.spawn(node, listener)).collect();
        let mut all_started = Ok(());
        for child in started {
            match child {
                Ok(child) => children.processes.push((child, 0)),
                Err(error) => all_started = Err(error),
            }
        }
        all_started?;
        Ok((children, outcome))
    }

    /// A child is killed when the thread that started it ends, so only the main thread and the global pool may call
    /// this.
    fn spawn(&self, node: usize, listener: TcpListener) -> Result<Child> {
        // Once thresh has been installed anew, only the link leads to this build. But it would give the child its name.
        let by_name = std::env::current_exe().ok().filter(|path| path.exists());
        let mut command = Command::new(by_name.unwrap_or_else(|| "/proc/self/exe".into()));
        command
            .args(["launched-node", "--log", self.log.as_str(), "--rank", &node.to_string(), "--state-dir"])
            .arg(self.state.path())
            .args(self.secrets.iter().map(|it| format!("--secrets={}", it.as_raw_fd())))
            .args(self.owns_state.then_some("--owns-state"))
            .args(self.processes.get(node).map(|_| "--restarted"));
        let started = command.stdin(OwnedFd::from(listener)).stdout(self.outcome_pipe.try_clone()?).spawn();
        started.with_context(|| format!("cannot start node {node}; use fewer --nodes, or raise the limit on processes"))
    }

    async fn supervise(&mut self, client: &Client, outcome: oneshot::Receiver<Outcome>) -> Result<Outcome> {
        let (moving, has_had_team) = (watch::Sender::new(Instant::now()), Cell::new(false));
        let progress = progress::show(client, |status| {
            has_had_team.update(|before| before || status.nodes.iter().any(|node| node.phase.is_some()));
            if status.pause.is_none() {
                moving.send_replace(Instant::now());
            }
        });
        let restarts = async {
            loop {
                tokio::time::sleep(SUPERVISION).await;
                if moving.borrow().elapsed() > STANDSTILL {
                    self.owns_state |= has_had_team.get();
                    self.restart_dead()?;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = outcome => Ok(outcome?),
            () = termination::await_time_limit() => Ok(Outcome::Failed("its time is up".to_owned())),
            failure = restarts => failure,
            never = progress => match never {},
        }
    }

    fn await_exits(&mut self, limit: Duration) {
        let began = Instant::now();
        while began.elapsed() < limit && self.processes.iter_mut().any(|(it, _)| matches!(it.try_wait(), Ok(None))) {
            std::thread::sleep(limit / 100);
        }
    }

    fn restart_dead(&mut self) -> Result<()> {
        let mut are_any_left = false;
        for node in 0..self.processes.len() {
            let (process, restarts) = &mut self.processes[node];
            let (exit, restarts) = (process.try_wait()?, *restarts);
            // It has said why, and may have waited for its disk for the whole pause limit.
            let has_given_up = exit.is_some_and(|exit| exit.code() == Some(TRY_AGAIN));
            let may_restart = restarts < MOST_RESTARTS && !has_given_up;
            are_any_left |= exit.is_none() || may_restart;
            if let Some(exit) = exit.filter(|_| may_restart) {
                tracing::warn!("restarting node {node} ({exit}), since the job cannot go on");
                self.panics += usize::from(exit.code() == Some(PANICKED));
                self.processes[node] = (self.spawn(node, thresh_transport::listen(&self.peers[node])?)?, restarts + 1);
            }
        }
        ensure!(
            are_any_left,
            Transient(format!("every node has given up or died {} times; see the messages above", MOST_RESTARTS + 1))
        );
        Ok(())
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        // Some may be dead already.
        self.processes.iter_mut().for_each(|(process, _)| drop(process.kill()));
        self.processes.iter_mut().for_each(|(process, _)| drop(process.wait()));
    }
}
