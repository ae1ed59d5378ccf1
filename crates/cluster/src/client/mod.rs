//! A client of a running job. Its calls ride out lost nodes and changes of leader, for as long as its patience lasts.

mod lookup;
mod submit;

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
pub use submit::Submission;
use tokio::time::{Instant, sleep};

use crate::platform::Network;
use crate::protocol::directory::Directory;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::{JobUpdate, LEAST_LINK_TIMEOUT};
use crate::protocol::status::Status;
use crate::protocol::{Request, Response};
use crate::rpc::RpcClient;

/// The limit on a call that needs no disk. Each retry gets a little longer, in case the job is merely busy.
const PROMPT: Duration = Duration::from_millis(1500);

/// Why a client gave up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The job has said no, or has ended.
    #[error("{0}")]
    Refused(String),
    /// Nothing came of it within the client's patience. It may yet have had its effect.
    #[error("no answer from the job for {0} s: {1}; see whether it is running with `thresh status`")]
    Unanswered(u64, String),
}

/// Talks to the nodes of one job.
pub struct Client {
    caller: RpcClient,
    /// Batches and lookups have connections of their own.
    bulk: RpcClient,
    nodes: usize,
    patience: Duration,
    /// Whom to ask next: the leader, if it is known.
    contact: AtomicUsize,
    job_update: Mutex<Option<Arc<JobUpdate>>>,
    directory: Mutex<Option<Arc<Directory>>>,
}

/// Paces the attempts at one thing.
struct Attempts {
    patience: Duration,
    began: Instant,
    failed: u32,
}

impl Attempts {
    /// Each failure adds an eighth to the time limit of a call.
    fn limit(&self, first: Duration) -> Duration {
        first + first * self.failed.min(40) / 8
    }

    /// Waits for the next attempt, unless what came of the last rules it out.
    async fn after(&mut self, answer: std::io::Result<Response>) -> Result<(), ClientError> {
        let cause = match answer {
            Ok(Response::Refused(reason)) => return Err(ClientError::Refused(reason)),
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                return Err(ClientError::Refused(error.to_string()));
            }
            Ok(Response::Later(reason)) => reason,
            Ok(_) => "it has no team or no leader".to_owned(),
            Err(error) => error.to_string(),
        };
        if self.began.elapsed() > self.patience {
            return Err(ClientError::Unanswered(self.began.elapsed().as_secs(), cause));
        }
        self.failed += 1;
        sleep(Duration::from_millis(u64::from(self.failed.min(14)).pow(2))).await;
        Ok(())
    }
}

impl Client {
    /// `peers` is the job's own list. Connections are made when they are needed.
    pub fn new(network: Arc<dyn Network>, peers: &[String], patience: Duration) -> Self {
        let [caller, bulk] = [(); 2].map(|()| RpcClient::new(network.clone(), peers));
        let (job_update, directory) = Default::default();
        Self { caller, bulk, nodes: peers.len(), patience, contact: AtomicUsize::new(0), job_update, directory }
    }

    /// How the job stands.
    pub async fn status(&self) -> Result<Status, ClientError> {
        let accept = |answer: &Response| match answer {
            Response::Status(status) => Some(Status::clone(status)),
            _ => None,
        };
        self.ask(&Request::Status, accept).await
    }

    /// Ends the job: well, if it has published its contigs.
    pub async fn stop(&self) -> Result<(), ClientError> {
        self.tell(&Request::Stop).await
    }

    async fn tell(&self, request: &Request) -> Result<(), ClientError> {
        self.ask(request, |answer| matches!(answer, Response::Done).then_some(())).await
    }

    /// Goes from node to node until one gives an answer that `accept` takes.
    async fn ask<T>(&self, request: &Request, accept: impl Fn(&Response) -> Option<T>) -> Result<T, ClientError> {
        let mut attempts = self.attempts();
        let mut next = self.contact.load(Relaxed);
        let (mut node, mut was_pointed_to) = (next, false);
        loop {
            let answer = self.caller.call_within(attempts.limit(PROMPT), node, request).await;
            if let Some(accepted) = answer.as_ref().ok().and_then(&accept) {
                self.contact.store(node, Relaxed);
                return Ok(accepted);
            }
            (node, was_pointed_to) = match answer {
                Ok(Response::NotLeader(Some(leader))) if !was_pointed_to => (leader, true),
                _ => {
                    next = (next + 1) % self.nodes;
                    (next, false)
                }
            };
            attempts.after(answer).await?;
        }
    }

    /// A job update of a job that has a team and has not failed. If `stale` is the one that is known, asks for another.
    async fn job_update(&self, stale: Option<&Arc<JobUpdate>>) -> Result<Arc<JobUpdate>, ClientError> {
        let known = self.job_update.lock().clone();
        if let Some(fresh) = self.unless_stale(&known, stale) {
            return Ok(fresh);
        }
        let is_recent = no_older_than(known.map_or(0, |known| known.view.epoch));
        // A job that is run again after it has ended keeps its epoch, and has no members at first.
        let has_team =
            |it: &JobUpdate| it.view.epoch > 0 && is_recent(it.view.epoch) && it.view.absent.len() < self.nodes;
        let accept = |answer: &Response| match answer {
            Response::JobUpdate(it) if has_team(it) || it.outcome.is_some() => Some(Arc::new(it.clone())),
            _ => None,
        };
        let latest = self.ask(&Request::JobUpdate, accept).await?;
        if let Some(Outcome::Failed(reason) | Outcome::BadInput(reason)) = &latest.outcome {
            return Err(ClientError::Refused(format!("the job has failed: {reason}")));
        }
        Ok(self.job_update.lock().insert(latest).clone())
    }

    /// Gives what is known, unless that is what has proved stale. Then the next question goes to another node: the
    /// last contact may have been cut off from the others, and know no more than this client does.
    fn unless_stale<T>(&self, known: &Option<Arc<T>>, stale: Option<&Arc<T>>) -> Option<Arc<T>> {
        let fresh = known.clone().filter(|known| stale.is_none_or(|stale| !Arc::ptr_eq(known, stale)));
        if fresh.is_none() && stale.is_some() {
            self.contact.store((self.contact.load(Relaxed) + 1) % self.nodes, Relaxed);
        }
        fresh
    }

    fn attempts(&self) -> Attempts {
        Attempts { patience: self.patience, began: Instant::now(), failed: 0 }
    }
}

/// Tells which epochs to accept in one search. An earlier one is usually that of a node that is cut off, and is passed
/// over at first. But old disks can set the whole job back, and acting on a stale answer only costs time.
fn no_older_than(known: u64) -> impl Fn(u64) -> bool {
    let began = Instant::now();
    move |epoch| epoch >= known || began.elapsed() > LEAST_LINK_TIMEOUT
}
