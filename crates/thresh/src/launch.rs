//! Starts all nodes of a job on this machine, as child processes, and sees them to the end.
//!
//! The launcher opens each node's port and hands it over as the child's standard input, so all addresses are known
//! before any node starts. The children share one pipe as standard output, and the first to learn how the job has
//! ended writes that there. The launcher decides nothing: it restarts dead nodes only if the job cannot do without.

use std::io::{BufRead, BufReader, PipeWriter, Write};
use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use thresh_cluster::{Client, Config, Declared, Outcome, out};
use thresh_transport::{Endpoint, PortReservation, Secret};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use tracing::Level;

use crate::args::Job;
use crate::claim::Claim;
use crate::client::{pipes, progress};
use crate::inputs::Pipe;
use crate::state::{LAUNCH, PEERS, StateDir};
use crate::{Refit, inputs, machine, member, memory, output, setup};

const MOST_RESTARTS: usize = 3;
const SUPERVISION: Duration = Duration::from_millis(250);
/// Dead nodes are restarted once the job has been paused or leaderless for this long.
const STANDSTILL: Duration = Duration::from_secs(3);
/// With its framing, a reason this long is written to the pipe in one piece.
const LONGEST_REASON: usize = 3000;

#[derive(Serialize, Deserialize)]
struct Launch {
    config: Config,
    secret_file: PathBuf,
    launcher: u32,
    /// What the job began with, and has saved batches of, whatever a later attempt has named.
    first_inputs: Vec<Declared>,
}

#[derive(clap::Args)]
pub struct ChildArgs {
    #[arg(long)]
    state_dir: PathBuf,
    #[arg(long)]
    rank: usize,
}

pub fn run(job: &Job, log: Level) -> Result<()> {
    machine::raise_descriptor_limit();
    let nodes = job.cluster.nodes.map_or((machine::cores() / 4).clamp(3, 8), usize::from);
    job.assembly.options()?;
    output::check(&job.assembly, job.cluster.serve)?;
    let state = setup::state_dir(job)?;
    let _claim = Claim::alone(&[&job.assembly.out, &state.0])?;
    let earlier = state.read_json::<Launch>(LAUNCH);
    let (inputs, own_pipes) = admit(job, &state, earlier.as_ref(), nodes).inspect_err(|_| state.remove_if_unused())?;
    let resumed = resume_or_discard(job, &state, earlier, &inputs, nodes)?;
    let is_resuming = resumed.is_some();
    let first_inputs = resumed.map_or_else(|| inputs.clone(), |resumed| resumed.first_inputs);
    if nodes == 1 {
        tracing::warn!("with one node, only one copy of the reads is kept, and the job does not survive its loss");
    }

    // These keep a dead node's port from being given to another program, so that the node can be restarted.
    let ports: Vec<_> = (0..nodes).map(|_| PortReservation::new()).collect::<Result<_, _>>()?;
    let peers: Vec<_> = ports.iter().map(PortReservation::address).collect::<Result<_, _>>()?;
    let listeners: Vec<_> = peers.iter().map(thresh_transport::listen).collect::<Result<_, _>>()?;
    let secret_file = setup::secret_file(job, &state)?;
    let config =
        setup::configure(job, peers.clone(), inputs, &std::fs::read(&secret_file)?, setup::Share::among(nodes))?;
    let client =
        Arc::new(Client::new(Arc::new(Endpoint::new(&Secret::load(&secret_file)?)), &peers, config.pause_limit));
    let own_pipes = pipes::Pipes::check(own_pipes, state.node(0), config.job_id, is_resuming)?;
    output::prepare(&job.assembly, job.cluster.serve)?;
    let was_finished = out::is_finished(&job.assembly.out);
    memory::prepare_children(&config);
    state.write_json(LAUNCH, &Launch { config, secret_file, launcher: std::process::id(), first_inputs })?;
    state.write(PEERS, &peers.join("\n"))?;

    let (mut children, outcome) = Children::start(&state, peers, listeners, log)?;
    let result = machine::runtime(2)?.block_on(own_pipes.feed_beside(&client, children.supervise(&client, outcome)));
    children.kill();
    if !job.cluster.keep_state && matches!(result, Ok(Outcome::Published(_) | Outcome::BadInput(_))) {
        state.remove_nodes(0..nodes);
        state.remove_if_unused();
    }
    drop(children);
    output::sweep(&job.assembly.out);
    let result = result.and_then(member::conclude);
    if result.is_err() && !was_finished {
        out::withdraw(&job.assembly.out);
    }
    result
}

/// Looks at the inputs, and makes sure that there is room to save them.
fn admit(job: &Job, state: &StateDir, earlier: Option<&Launch>, nodes: usize) -> Result<(Vec<Declared>, Vec<Pipe>)> {
    let (inputs, pipes) = inputs::declare(job, earlier.map_or(&[], |earlier| &earlier.config.inputs), "")?;
    inputs::ensure_any(&inputs)?;
    state.ensure_room(&inputs, nodes, nodes)?;
    Ok((inputs, pipes))
}

/// Gives the earlier launch, if this one goes on with its job.
fn resume_or_discard(
    job: &Job,
    state: &StateDir,
    earlier: Option<Launch>,
    inputs: &[Declared],
    nodes: usize,
) -> Result<Option<Launch>> {
    let Some(earlier) = earlier else { return Ok(None) };
    let before = earlier.config.spec.peers.len();
    if job.assembly.force && (before != nodes || !inputs::are_same(&earlier.first_inputs, inputs)) {
        state.remove_nodes(0..before);
        return Ok(None);
    }
    ensure!(
        before == nodes,
        "the job in {} has {before} nodes; resume it with --nodes {before}, or start afresh with --force",
        state.0.display()
    );
    Ok(Some(earlier))
}

pub fn run_child(args: &ChildArgs, refit: Refit) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let state = StateDir(args.state_dir.clone());
    let Launch { config, secret_file, launcher, .. } =
        state.read_json(LAUNCH).context("the launcher's notes are gone")?;
    ensure!(getppid() == Pid::from_raw(launcher as i32), "the launcher is gone");
    let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let endpoint = Arc::new(Endpoint::new(&Secret::load(&secret_file)?));
    let tell_launcher = |outcome: &Outcome| {
        let mut outcome = outcome.clone();
        if let Outcome::Failed(reason) | Outcome::BadInput(reason) = &mut outcome {
            reason.truncate(reason.floor_char_boundary(LONGEST_REASON));
        }
        // The launcher reads only the first line of all.
        let _ = std::io::stdout().write_all(format!("{}\n", serde_json::json!(outcome)).as_bytes());
    };
    member::runtime_for(&config)?
        .block_on(member::run(config, args.rank, &state, listener, endpoint, refit, tell_launcher))
        .map(drop)
}

/// The nodes' processes, none of which outlives this.
struct Children {
    state: StateDir,
    peers: Vec<String>,
    log: Level,
    outcome_pipe: PipeWriter,
    /// Each with the number of times that it has been restarted.
    processes: Vec<(Child, usize)>,
}

impl Children {
    fn start(
        state: &StateDir,
        peers: Vec<String>,
        listeners: Vec<TcpListener>,
        log: Level,
    ) -> Result<(Self, oneshot::Receiver<Outcome>)> {
        let (reader, outcome_pipe) = std::io::pipe()?;
        let (sender, outcome) = oneshot::channel();
        std::thread::spawn(move || {
            let mut outcomes = BufReader::new(reader).lines().filter_map(|line| serde_json::from_str(&line.ok()?).ok());
            outcomes.next().map(|outcome| sender.send(outcome))
        });
        let mut children = Self { state: state.clone(), peers, log, outcome_pipe, processes: Vec::new() };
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
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["launched-node", "--log", self.log.as_str(), "--rank", &node.to_string(), "--state-dir"])
            .arg(&self.state.0);
        let started = command.stdin(OwnedFd::from(listener)).stdout(self.outcome_pipe.try_clone()?).spawn();
        started.with_context(|| format!("cannot start node {node}; use fewer --nodes, or raise the limit on processes"))
    }

    async fn supervise(&mut self, client: &Client, outcome: oneshot::Receiver<Outcome>) -> Result<Outcome> {
        let moving = watch::Sender::new(Instant::now());
        let progress = progress::show(client, |status| {
            if status.pause.is_none() {
                moving.send_replace(Instant::now());
            }
        });
        let restarts = async {
            loop {
                tokio::time::sleep(SUPERVISION).await;
                if moving.borrow().elapsed() > STANDSTILL {
                    self.restart_dead()?;
                }
            }
        };
        tokio::select! { biased; outcome = outcome => Ok(outcome?), failure = restarts => failure, never = progress => match never {} }
    }

    fn restart_dead(&mut self) -> Result<()> {
        let mut are_any_left = false;
        for node in 0..self.processes.len() {
            let (process, restarts) = &mut self.processes[node];
            let (exit, restarts) = (process.try_wait()?, *restarts);
            are_any_left |= exit.is_none() || restarts < MOST_RESTARTS;
            if let Some(exit) = exit.filter(|_| restarts < MOST_RESTARTS) {
                tracing::warn!("restarting node {node} ({exit}), since the job cannot go on");
                self.processes[node] = (self.spawn(node, thresh_transport::listen(&self.peers[node])?)?, restarts + 1);
            }
        }
        ensure!(are_any_left, "every node has died {} times; see the messages above", MOST_RESTARTS + 1);
        Ok(())
    }

    fn kill(&mut self) {
        // Some may be dead already.
        self.processes.iter_mut().for_each(|(process, _)| drop(process.kill()));
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        self.kill();
        self.processes.iter_mut().for_each(|(process, _)| drop(process.wait()));
    }
}
