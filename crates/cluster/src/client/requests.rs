//! The client itself, and its requests that any node or the leader answers.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, ready};
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::latest::{Latest, Question};
use super::retries::{ClientError, Retries};
use super::routes::Routes;
use crate::greeting::{Greeting, Stranger};
use crate::pipe_checksums::PipeChecksums;
use crate::platform::Network;
use crate::protocol::directory::Directory;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::JobUpdate;
use crate::protocol::status::Status;
use crate::protocol::view::LEAST_LINK_TIMEOUT;
use crate::protocol::{Request, Response};
use crate::source::{ShownInputs, list_numbers};

/// The first time limit on a call that needs no disk.
pub(super) const QUICK_CALL_LIMIT: Duration = Duration::from_millis(1500);
/// After a node has failed to answer, the client looks for one that answers among this many that follow it. If none
/// does, it asks twice as many.
const SKIPPED_AT_ONCE: usize = 64;
const MOST_SKIPPED_AT_ONCE: usize = 512;
/// A job ends a moment after it has acknowledged a stop. The client asks this often whether it has.
const OUTCOME_POLL: Duration = Duration::from_millis(20);

pub(super) const OTHER_JOB: &str =
    "the job has ended, and another of the same name may have other counts; give each job its own name";

/// Talks to the nodes of one job.
pub struct Client {
    pub(super) routes: Routes,
    pub(super) nodes: usize,
    timeout: Duration,
    /// The node to ask next, which is the leader if that is known.
    contact: AtomicUsize,
    /// The latest answers to the two questions that say where other requests must go.
    job_update: Latest<JobUpdate>,
    pub(super) directory: Latest<Directory>,
    is_interrupted: AtomicBool,
    /// The id of the first job that it has asked for the directory.
    first_job: OnceLock<u64>,
    /// What it has read to the end, for the [node in its process](crate::Config::pipe_checksums).
    pub pipe_checksums: PipeChecksums,
}

impl Client {
    /// `peers` is the list that the job's nodes were given. Connections are made when they are first needed.
    ///
    /// It talks only to the job with this [name](crate::JobSpec::name). Without one, it takes whichever job answers.
    pub fn new(network: Arc<dyn Network>, job: Option<&str>, peers: &[String], timeout: Duration) -> Self {
        Self::of_out(network, job, None, peers, timeout)
    }

    /// The same for a client that may know a node's number and the [digest](crate::out_digest) of its OUT. A job in
    /// which that node has had another is an earlier one, whose name has been used again, and answers no request.
    pub fn of_out(
        network: Arc<dyn Network>,
        job: Option<&str>,
        out: Option<(usize, u64)>,
        peers: &[String],
        timeout: Duration,
    ) -> Self {
        let (contact, is_interrupted, first_job) = Default::default();
        Self {
            is_interrupted,
            first_job,
            pipe_checksums: PipeChecksums::default(),
            routes: Routes::new(network, Greeting::of_client(job, out), peers),
            nodes: peers.len(),
            timeout,
            contact,
            job_update: Latest::new(),
            directory: Latest::new(),
        }
    }

    /// Waits until any node of the job answers.
    pub async fn reach(&self) -> Result<(), ClientError> {
        self.tell(&Request::Ping).await
    }

    /// Asks the leader how the job stands.
    pub async fn status(&self) -> Result<Status, ClientError> {
        let accept = |answer: &Response| match answer {
            Response::Status(status) => Some(Status::clone(status)),
            _ => None,
        };
        self.ask(&Request::Status, accept).await
    }

    /// Ends the job. It succeeds if it has published its contigs, and fails if not.
    pub async fn stop(&self) -> Result<(), ClientError> {
        self.have_stop_acknowledged().await?;
        let _ = timeout(LEAST_LINK_TIMEOUT, self.pass_on_success(self.contact.load(Relaxed))).await;
        Ok(())
    }

    /// Tells the nodes that this `leader` does not hear that the job has succeeded, if it has. They may be cut off from it and
    /// not from this client, and would otherwise wait for the pause limit and then ask for a retry.
    async fn pass_on_success(&self, leader: usize) {
        let ask = || self.routes.call_by_known_route(QUICK_CALL_LIMIT, leader, &Request::JobUpdate);
        while let Ok(Response::JobUpdate(update)) = ask().await {
            let JobUpdate { job, unheard, outcome, .. } = *update;
            match outcome {
                None if !unheard.is_empty() => sleep(OUTCOME_POLL).await,
                Some(Outcome::Published(success)) => {
                    let news = Request::Succeeded { from: None, job, success };
                    let listed = unheard.into_iter().filter(|&node| node < self.nodes);
                    join_all(listed.map(|node| self.routes.call_anew(QUICK_CALL_LIMIT, node, &news))).await;
                    return;
                }
                _ => return,
            }
        }
    }

    /// Leaves the leader that has acknowledged it as the contact.
    async fn have_stop_acknowledged(&self) -> Result<(), ClientError> {
        let is_final = |answer: &Response| match answer {
            Response::Done => Some(true),
            Response::Underway => Some(false),
            _ => None,
        };
        let first = self.ask(&Request::Stop, is_final).await;
        if let Ok(true) | Err(ClientError::Unanswered(..)) = first {
            return first.map(drop);
        }
        // The nodes that have not heard of it may have a leader of their own, as they do for a while after a partition has healed.
        let mut failure = None;
        let here = async {
            let verdict = if first.is_ok() { self.tell(&Request::Stop).await } else { first.map(drop) };
            failure = verdict.err();
            failure.is_none()
        };
        let anywhere = FuturesUnordered::from_iter((0..self.nodes).map(|node| self.stop_at(node))).any(ready);
        let is_stopped = tokio::select! { biased; true = here => true, true = anywhere => true, else => false };
        failure.filter(|_| !is_stopped).map_or(Ok(()), Err)
    }

    /// Gives whether this node leads, and acknowledges a stop.
    async fn stop_at(&self, node: usize) -> bool {
        let mut retries = self.retries();
        loop {
            let answer = self.routes.call_anew(self.timeout.min(2 * LEAST_LINK_TIMEOUT), node, &Request::Stop).await;
            let is_undecided = matches!(answer, Ok(Response::Underway | Response::Later(_) | Response::Advancing(_)));
            if let Ok(Response::Done) = answer {
                self.contact.store(node, Relaxed);
                return true;
            } else if !is_undecided || retries.after(answer).await.is_err() {
                return false;
            }
        }
    }

    /// Tells a node that a command with `--force` and this OUT names other reads for it, and gives whether its job will
    /// therefore end. It does if the node has the same two arguments, since the job would then take the new commands on
    /// other hosts for restarts.
    pub async fn supersede(&self, node: usize, out: PathBuf) -> bool {
        let answer = self.routes.call_by_known_route(LEAST_LINK_TIMEOUT, node, &Request::Supersede { out }).await;
        matches!(answer, Ok(Response::Done))
    }

    /// The inputs that a node has declared, if it answers.
    pub async fn inputs_of(&self, node: usize) -> Option<ShownInputs> {
        let answer = self.routes.call_by_known_route(LEAST_LINK_TIMEOUT, node, &Request::Inputs).await;
        if let Ok(Response::Inputs(inputs)) = answer { Some(inputs) } else { None }
    }

    /// Says why the job cannot go on, and what to do about it, if it is paused or not running. This takes a few seconds
    /// at most, and needs no leader.
    pub async fn reason_for_pause(&self) -> Option<String> {
        let ask = |node| self.routes.call_by_known_route(QUICK_CALL_LIMIT, node, &Request::Status);
        let mut answers = vec![ask(self.contact.load(Relaxed)).await];
        if !matches!(answers[0], Ok(Response::Status(_))) {
            answers = join_all((0..self.nodes).map(ask)).await;
        }
        for answer in &answers {
            match answer {
                Ok(Response::Status(status)) => {
                    return status.pause.as_ref().map(|pause| format!("the job is paused: {}", pause.reason));
                }
                Ok(Response::NotLeader(Some(leader))) => {
                    // The leader may be running, and only out of this client's reach.
                    if self.routes.call(QUICK_CALL_LIMIT, *leader, &Request::Ping).await.is_ok() {
                        return None;
                    }
                    break;
                }
                _ => {}
            }
        }
        if let Some(Ok(Response::Advancing(work))) = answers.iter().find(|it| matches!(it, Ok(Response::Advancing(_))))
        {
            return Some(format!("the job has not started yet: {work}"));
        }
        let silent: Vec<u64> = (0..).zip(&answers).filter(|(_, it)| it.is_err()).map(|(node, _)| node).collect();
        Some(match silent.len() {
            0 => "the job is paused: it has no leader; see that its nodes can reach each other".to_owned(),
            all if all == self.nodes => {
                let stranger = answers.iter().find_map(|it| Stranger::of(it.as_ref().err()?));
                let stranger = stranger.map_or_else(String::new, |it| format!(" ({it})"));
                format!("no node answers, so the job has ended or is not running{stranger}; see its log")
            }
            _ => format!(
                "the job is paused: it has no leader, and nodes {} do not answer; reconnect them, or \
                 start them again if they are not running",
                list_numbers(silent)
            ),
        })
    }

    pub(super) async fn tell(&self, request: &Request) -> Result<(), ClientError> {
        self.ask(request, |answer| matches!(answer, Response::Done).then_some(())).await
    }

    /// Goes from node to node, and to any leader that one names, until `accept` takes an answer.
    pub(super) async fn ask<T>(
        &self,
        request: &Request,
        accept: impl Fn(&Response) -> Option<T>,
    ) -> Result<T, ClientError> {
        let mut retries = self.retries();
        let mut next = self.contact.load(Relaxed);
        let (mut node, mut is_leader, mut skipped) = (next, false, SKIPPED_AT_ONCE);
        loop {
            let limit = retries.limit(QUICK_CALL_LIMIT);
            let answer = if is_leader {
                self.routes.call(limit, node, request).await
            } else {
                self.routes.call_by_known_route(limit, node, request).await
            };
            let answer = match answer {
                Ok(Response::OfJob(job, answer)) if *self.first_job.get_or_init(|| job) == job => Ok(*answer),
                Ok(Response::OfJob(..)) => return Err(ClientError::Refused(OTHER_JOB.to_owned())),
                answer => answer,
            };
            if let Some(accepted) = answer.as_ref().ok().and_then(&accept) {
                self.contact.store(node, Relaxed);
                return Ok(accepted);
            }
            (node, is_leader) = match answer {
                Ok(Response::NotLeader(Some(leader))) if !is_leader => (leader, true),
                Ok(Response::Underway) => (node, is_leader),
                // Neighbours are often lost together, and trying each in turn would use up the time-out.
                Err(_) => {
                    let steps = skipped.min(self.nodes - 1);
                    let following = (1..=steps).map(|step| (next + step) % self.nodes);
                    let found = self.routes.first_to_answer(limit, following).await;
                    next = found.unwrap_or((next + steps) % self.nodes);
                    skipped = if found.is_some() { SKIPPED_AT_ONCE } else { (2 * steps).min(MOST_SKIPPED_AT_ONCE) };
                    (next, false)
                }
                _ => {
                    next = (next + 1) % self.nodes;
                    (next, false)
                }
            };
            retries.after(answer).await?;
        }
    }

    /// Returns the job's team and sources, once it has a team, or an error if the job has failed. The last answer is
    /// used again, unless the caller has found it to be `stale`.
    pub(super) async fn job_update(&self, stale: Option<&Arc<JobUpdate>>) -> Result<Arc<JobUpdate>, ClientError> {
        let question = match self.unless_stale(&self.job_update, stale) {
            Ok(fresh) => return Ok(fresh),
            Err(question) => question,
        };
        // A job that is run again after it has ended keeps its epoch, and has no members at first.
        let has_team =
            |it: &JobUpdate| it.view.epoch > 0 && question.accepts(it.view.epoch) && it.view.absent.len() < self.nodes;
        let accept = |answer: &Response| match answer {
            Response::JobUpdate(it) if has_team(it) || it.outcome.is_some() => Some(Arc::new(JobUpdate::clone(it))),
            _ => None,
        };
        let latest = self.ask(&Request::JobUpdate, accept).await?;
        if let Some(Outcome::Failed(reason) | Outcome::Refused(reason) | Outcome::BadInput(reason)) = &latest.outcome {
            self.is_interrupted.store(matches!(latest.outcome, Some(Outcome::Failed(_))), Relaxed);
            return Err(ClientError::Refused(format!("the job has failed: {reason}")));
        }
        // Every node is a member or absent. A client that knew only some would take those for all members.
        let members = latest.arguments.iter().flat_map(|it| it.processes.keys());
        if let Some(last) = members.chain(&latest.view.absent).max().filter(|&&last| last >= self.nodes) {
            return Err(ClientError::Refused(format!(
                "the job has {} nodes, but --peers lists {}; give the list that the job's nodes were given",
                last + 1,
                self.nodes
            )));
        }
        Ok(self.job_update.keep(question, latest.view.epoch, latest))
    }

    /// Does what [`Latest::get`] does. If the latest answer is the `stale` one, the question goes to another node, because the
    /// last one may have been cut off from the others and know no more than this client does.
    pub(super) fn unless_stale<T>(&self, latest: &Latest<T>, stale: Option<&Arc<T>>) -> Result<Arc<T>, Question> {
        if latest.known().zip(stale).is_some_and(|(known, stale)| Arc::ptr_eq(&known, stale)) {
            self.contact.store((self.contact.load(Relaxed) + 1) % self.nodes, Relaxed);
        }
        latest.get(stale)
    }

    /// Whether a request has been refused because the job has failed in a way that the same command may get past.
    pub fn has_heard_of_interruption(&self) -> bool {
        self.is_interrupted.load(Relaxed)
    }

    pub(super) fn retries(&self) -> Retries {
        Retries::new(self.timeout)
    }
}
