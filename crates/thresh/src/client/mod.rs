//! The commands, and the parts of `assemble`, that talk to a running job.

pub mod pipes;
pub mod progress;
pub mod query;
pub mod status;
pub mod submit;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::NonEmptyStringValueParser;
use thresh_cluster::{Client, ClientError};
use thresh_transport::{Endpoint, Secret};

use crate::args::peer_list;
use crate::machine;
use crate::state::{PEERS, SECRET, STATE};

/// A script may start a client right after its job, before that has written down its addresses.
const START_UP: Duration = Duration::from_secs(3);
/// While a command runs, it asks this often whether the job is paused.
const PAUSE_POLL: Duration = Duration::from_secs(2);

/// The options that say how to reach a job.
#[derive(clap::Args)]
#[command(next_help_heading = "The job")]
pub struct Contact {
    /// Its output folder, for a job under srun or one that was given no --state-dir
    #[arg(short, long, value_name = "OUT", conflicts_with = "state_dir")]
    out: Option<PathBuf>,

    /// Its state folder, which holds its addresses and its secret
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,

    /// Its nodes, as they were given to them
    #[arg(long, value_name = "LIST")]
    peers: Option<String>,

    /// Its name, if it was given one. It is needed unless OUT or the state folder is given
    #[arg(long, value_name = "NAME", env = "THRESH_JOB_NAME", value_parser = NonEmptyStringValueParser::new())]
    job_name: Option<String>,

    /// Its secret
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,

    /// How long to keep trying each request
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
}

impl Contact {
    pub fn with_client(&self, command: impl AsyncFnOnce(Arc<Client>) -> Result<()>) -> Result<()> {
        machine::raise_descriptor_limit();
        let state = self.state_dir.clone().or_else(|| Some(self.out.as_ref()?.join(STATE)));
        let is_named = state.is_some() || self.peers.is_some() && self.secret_file.is_some() && self.job_name.is_some();
        ensure!(
            is_named,
            "say which job: give its -o OUT, its --state-dir, or its --peers, --job-name and --secret-file"
        );
        let in_state = |name| state.clone().unwrap_or_default().join(name);
        let listed = || -> Result<String> {
            await_file(&in_state(PEERS), START_UP.min(Duration::from_secs(self.timeout)));
            let text = thresh_files::read_own(&state.clone().unwrap_or_default(), PEERS);
            let text = text.with_context(|| format!("cannot read the list of peers, {}", in_state(PEERS).display()))?;
            Ok(String::from_utf8(text)?)
        };
        let peers = self.peers.clone().map_or_else(listed, Ok).and_then(|peers| peer_list(&peers));
        let peers = peers.context("no job is found; give the -o OUT or the --state-dir of one that is running")?;
        let endpoint = Endpoint::new(&Secret::load(&self.secret_file.clone().unwrap_or_else(|| in_state(SECRET)))?);
        let client = Client::new(Arc::new(endpoint), &peers, Duration::from_secs(self.timeout));
        machine::runtime(machine::cores().min(8))?.block_on(explaining_pauses(Arc::new(client), command))
    }
}

/// Runs a command. If the job pauses meanwhile, the log says why, and so does the error if the command gives up.
async fn explaining_pauses(client: Arc<Client>, command: impl AsyncFnOnce(Arc<Client>) -> Result<()>) -> Result<()> {
    let watcher = tokio::spawn(log_pauses(client.clone()));
    let result = command(client.clone()).await;
    watcher.abort();
    let Err(error) = result else { return Ok(()) };
    let is_unanswered = matches!(error.downcast_ref(), Some(ClientError::Unanswered(..)));
    match if is_unanswered { client.reason_for_pause().await } else { None } {
        Some(reason) => Err(anyhow!("{error:#}; {reason}")),
        None => Err(error),
    }
}

async fn log_pauses(client: Arc<Client>) {
    let (mut seen, mut logged) = (None, None);
    loop {
        tokio::time::sleep(PAUSE_POLL).await;
        let reason = client.reason_for_pause().await;
        // An election looks like a pause for a moment, so a reason is logged only if two polls in a row give it.
        if reason == seen && reason != logged {
            reason.iter().for_each(|reason| tracing::warn!("{reason}"));
            logged = reason.clone();
        }
        seen = reason;
    }
}

fn await_file(path: &Path, limit: Duration) {
    let began = Instant::now();
    while !path.exists() && began.elapsed() < limit {
        std::thread::sleep(Duration::from_millis(20));
    }
}
