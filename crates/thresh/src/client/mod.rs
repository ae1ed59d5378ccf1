//! The commands, and the parts of `assemble`, that talk to a running job.

mod addresses;
pub mod pipes;
mod probation;
pub mod progress;
pub mod query;
mod spool;
pub mod status;
pub mod submit;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::NonEmptyStringValueParser;
use thresh_cluster::{Client, ClientError, Network, out_digest};
use thresh_files::Lock;
use thresh_transport::{Endpoint, Secret};
use tokio::task::JoinSet;

use self::addresses::{LatestAddresses, first_addresses};
use crate::args::peer_list;
use crate::host::machine;
use crate::state::listing::Listing;
use crate::state::lock::WHOLE;
use crate::state::{PEERS, SECRET, STATE, StateDir};

/// A script may start a client right after its job, before that has locked its state folder.
const START_UP: Duration = Duration::from_secs(3);
/// Until a node answers, a client looks this often whether the job has been started again at other addresses.
const ADDRESS_POLL: Duration = Duration::from_millis(100);
/// While a command runs, it asks this often whether the job is paused.
const PAUSE_POLL: Duration = Duration::from_secs(2);

/// The addresses in a copy of a state folder lead to the job of the original, until another is started in the copy.
#[derive(Debug, thiserror::Error)]
#[error(
    "{} is a copy of another job's state folder, or no job is seen to run in it; if it is only another mount of that, give \
     the path that the job has, or its --peers, --job-name and --secret-file",
    .0.display()
)]
struct Copied(PathBuf);

/// The options that say how to reach a job.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "The job")]
pub struct Contact {
    /// The job's output folder. That is enough for a job under srun, or one that was given no --state-dir
    #[arg(short, long, value_name = "OUT")]
    out: Option<PathBuf>,

    /// The job's state folder, which holds its addresses and its secret
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,

    /// The job's list of --peers
    #[arg(long, value_name = "LIST")]
    peers: Option<String>,

    /// The job's name [default: the one in OUT or in the state folder]
    #[arg(long, value_name = "NAME", env = "THRESH_JOB_NAME", value_parser = NonEmptyStringValueParser::new())]
    job_name: Option<String>,

    /// The file with the job's secret
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,

    /// Give up after this long without an answer or any progress of the job
    #[arg(long, value_name = "SECONDS", default_value_t = 120, value_parser = crate::args::parse_seconds)]
    timeout: u64,
}

impl Contact {
    pub fn with_client(&self, command: impl AsyncFnOnce(Arc<Client>) -> Result<()>) -> Result<()> {
        ensure!(
            self.state().is_some() || self.job_name.is_some(),
            "say which job: give its -o OUT, its --state-dir, or its --peers, --job-name and --secret-file"
        );
        self.run(true, command)
    }

    /// This needs no name, and so suits only a command that neither changes a job nor gives its results.
    pub fn with_client_of_any_job(&self, command: impl AsyncFnOnce(Arc<Client>) -> Result<()>) -> Result<()> {
        self.run(self.out.is_some() && self.state_dir.is_some(), command)
    }

    fn run(&self, checks_out: bool, command: impl AsyncFnOnce(Arc<Client>) -> Result<()>) -> Result<()> {
        machine::raise_descriptor_limit();
        let is_found = self.state().is_some() || self.peers.is_some() && self.secret_file.is_some();
        ensure!(is_found, "say which job: give its -o OUT, its --state-dir, or both its --peers and its --secret-file");
        if self.state().is_some() {
            let timeout = Duration::from_secs(self.timeout);
            wait_while(START_UP.min(timeout), || !self.in_state(PEERS).exists());
            wait_while(timeout, || self.peers.is_none() && self.may_yet_be_listed());
        }
        machine::runtime(machine::cores().min(8))?
            .block_on(async { explaining_pauses(self.reach(checks_out).await?, command).await })
    }

    fn state(&self) -> Option<PathBuf> {
        let (given, in_out) =
            (self.state_dir.as_deref().map(StateDir::named_by), self.out.as_ref().map(|it| it.join(STATE)));
        // Under `srun`, the addresses are in OUT whatever `--state-dir` the job has.
        let is_listed = given.as_ref().is_some_and(|it| it.join(PEERS).exists());
        in_out.clone().filter(|it| !is_listed && crate::state::meetings::has_met_in(it)).or(given).or(in_out)
    }

    fn in_state(&self, name: &str) -> PathBuf {
        self.state().unwrap_or_default().join(name)
    }

    /// Whether the state folder lacks addresses of its own, and a job that is starting in it may write those.
    fn may_yet_be_listed(&self) -> bool {
        let is_locked = self.state().is_some_and(|state| Lock::path(&state, WHOLE).exists());
        is_locked && !self.in_state(PEERS).exists() || self.listing().is_err_and(|error| error.is::<Copied>())
    }

    /// What the state folder says of the job's addresses and its name, if a folder is given.
    fn listing(&self) -> Result<Option<Listing>> {
        let Some(state) = self.state() else { return Ok(None) };
        let text = thresh_files::read_own(&state, PEERS);
        let text =
            text.with_context(|| format!("cannot read the list of peers, {}", self.in_state(PEERS).display()))?;
        let listing = Listing::parse(&String::from_utf8(text)?);
        ensure!(listing.is_shown_to_be_of(&state)?, Copied(state));
        Ok(Some(listing))
    }

    /// The state folder may still describe a run that was interrupted, so it is read again until a node has answered.
    async fn reach(&self, checks_out: bool) -> Result<Arc<Client>> {
        loop {
            let listing = match self.listing() {
                Err(_) if self.peers.is_some() && self.job_name.is_some() => None,
                listing => {
                    listing.context("no job is found; give the -o OUT or the --state-dir of one that is running")?
                }
            };
            let Some(listing) = listing else { return self.client(&Listing::default(), checks_out) };
            let client = self.client(&listing, checks_out)?;
            let change = async {
                while self.listing().ok().flatten().is_none_or(|latest| latest == listing) {
                    tokio::time::sleep(ADDRESS_POLL).await;
                }
            };
            let answer = explaining_pauses(client.clone(), async |client| Ok(client.reach().await?));
            tokio::select! { biased; answer = answer => return answer.map(|()| client), () = change => {} }
        }
    }

    fn client(&self, listing: &Listing, checks_out: bool) -> Result<Arc<Client>> {
        // A state folder outside OUT may serve job after job, and its list may still be that of the last.
        let given = self.state_dir.as_ref().and(self.out.as_ref()).map(std::path::absolute).transpose()?;
        let out = listing.out.map(|(node, listed)| (node, given.as_deref().map_or(listed, out_digest)));
        let peers = self.peers.as_deref().map_or_else(|| first_addresses(listing), peer_list)?;
        let secret = Secret::load(&self.secret_file.clone().unwrap_or_else(|| self.in_state(SECRET)))?;
        let (name, timeout) = (self.job_name.as_deref().or(listing.name.as_deref()), Duration::from_secs(self.timeout));
        let (endpoint, contact) = (Endpoint::new(&secret), self.clone());
        let network: Arc<dyn Network> = match self.peers {
            Some(_) => Arc::new(endpoint),
            None => LatestAddresses::follow(endpoint, listing.clone(), move || contact.listing().ok().flatten()),
        };
        Ok(Arc::new(Client::of_out(network, name, out.filter(|_| checks_out), &peers, timeout)))
    }
}

/// Runs a command. If the job pauses meanwhile, the log says why, and so does the error if the command gives up.
async fn explaining_pauses(client: Arc<Client>, command: impl AsyncFnOnce(Arc<Client>) -> Result<()>) -> Result<()> {
    let mut watcher = JoinSet::new();
    watcher.spawn(log_pauses(client.clone()));
    let result = command(client.clone()).await;
    drop(watcher);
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

fn wait_while(limit: Duration, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while condition() && began.elapsed() < limit {
        std::thread::sleep(Duration::from_millis(20));
    }
}
