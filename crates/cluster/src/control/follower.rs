//! A node's side of the beat: it finds the leader, reports to it, and passes its job updates on.
//!
//! The leader holds each answer back until there is news or a heartbeat's interval has passed, so news travels at once in
//! both directions. When no answer comes, the node keeps that call open and tries other nodes one after another:
//! whoever it was last pointed to, then the voters, then everyone.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use thresh_council::Council;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::diary::Diary;
use super::leader::is_gone;
use super::progress::Progress;
use super::seat::CouncilFile;
use crate::config::Config;
use crate::protocol::job_state::{JobState, Outcome};
use crate::protocol::messages::{Heartbeat, Hello, JobUpdate, LEAST_LINK_TIMEOUT, Report, State, heartbeat_interval};
use crate::protocol::{Request, Response};
use crate::rpc::RpcClient;
use crate::source::hash_of;
use crate::store::Store;

/// How late the leader's answer may be before other nodes are tried.
const OVERDUE: Duration = Duration::from_millis(1000);
/// While searching, the next node is tried after this long, whether or not the last has answered.
const STAGGER: Duration = Duration::from_millis(250);
/// The pause after a node that is not the leader grows from this up to [`STAGGER`].
const FIRST_RETRY: Duration = Duration::from_millis(2);
const CALL_LIMIT: Duration = Duration::from_secs(10);
/// A node that finds no leader says so this often, and gives up after it if it has met another version. If it has
/// seen the contigs published, it then no longer needs a leader to tell it that the job is over.
const REMINDER_SECONDS: u64 = 10;
const SECOND: Duration = Duration::from_secs(1);

pub(crate) struct Follower {
    pub config: Arc<Config>,
    pub council: Arc<dyn Council<JobState>>,
    pub council_file: Arc<CouncilFile>,
    pub caller: Arc<RpcClient>,
    pub progress: Arc<Progress>,
    pub store: Arc<Store>,
    pub diary: Arc<Diary>,
    pub job_update: watch::Sender<JobUpdate>,
    /// Set by the first leader that answers.
    pub job: OnceLock<u64>,
}

/// Whom to try for the next job update.
struct Search {
    next: VecDeque<usize>,
    voters: Vec<usize>,
    nodes: usize,
    /// Goes round all nodes, one for each round of the voters.
    stranger: usize,
}

impl Search {
    fn prefer(&mut self, node: usize) {
        self.next.retain(|&other| other != node);
        self.next.push_front(node);
    }

    fn next(&mut self) -> usize {
        if self.next.is_empty() {
            self.stranger = (self.stranger + 1) % self.nodes;
            self.next.extend(self.voters.iter().chain([&self.stranger]));
        }
        self.next.pop_front().expect("it has just been filled")
    }
}

impl Follower {
    /// Follows the job to its end.
    pub async fn run(&self, seeds: Vec<usize>) -> Outcome {
        let mut heartbeats = 0;
        loop {
            let known = self.job_update.borrow().clone();
            let voters = if known.voters.is_empty() { seeds.clone() } else { known.voters.clone() };
            let leader = (known.version != 0).then_some(known.leader);
            let search = Search { next: VecDeque::new(), voters, nodes: self.nodes(), stranger: self.config.node };
            let mut latest = match self.next_job_update(leader, search, &mut heartbeats).await {
                Ok(latest) => latest,
                Err(reason) => return Outcome::Failed(reason),
            };
            latest.sources = latest.sources.or(known.sources);
            let outcome = latest.outcome.clone();
            if latest.version != known.version {
                self.diary.hear(&latest);
                self.job_update.send_replace(latest);
            }
            if let Some(outcome) = outcome {
                return outcome;
            }
        }
    }

    async fn next_job_update(
        &self,
        leader: Option<usize>,
        mut search: Search,
        heartbeats: &mut u64,
    ) -> Result<JobUpdate, String> {
        let began = Instant::now();
        let interval = heartbeat_interval(self.nodes());
        let mut changes = self.progress.state_changes();
        let mut call = |node, hello| {
            *heartbeats += 1;
            self.heartbeat(node, *heartbeats, hello)
        };
        let mut calls: FuturesUnordered<_> = leader.map(|leader| call(leader, false)).into_iter().collect();
        let mut asked: BTreeSet<usize> = leader.into_iter().collect();
        let mut next_try = began + leader.map_or(Duration::ZERO, |_| interval + OVERDUE.max(2 * interval));
        let (mut retry, mut other_version, mut has_met_stranger) = (FIRST_RETRY, None, false);
        let (mut seconds, mut next_second) = (0, began + SECOND);
        loop {
            tokio::select! {
                biased;
                Some((node, answer)) = calls.next() => {
                    match answer {
                        Ok(Response::JobUpdate(latest)) if latest.view.epoch >= self.job_update.borrow().view.epoch => {
                            return Ok(latest);
                        }
                        Ok(Response::Refused(reason)) => return Err(reason),
                        Ok(Response::Introduce(job)) => {
                            self.job.get_or_init(|| job);
                            calls.push(call(node, true));
                            continue;
                        }
                        Ok(Response::NotLeader(Some(hint))) => search.prefer(hint),
                        Err(error) if error.kind() == ErrorKind::Unsupported => other_version = Some(error.to_string()),
                        Err(error) if error.kind() == ErrorKind::PermissionDenied && !has_met_stranger => {
                            tracing::warn!("{error}; give every node the same --secret-file");
                            has_met_stranger = true;
                        }
                        Ok(_) | Err(_) => {}
                    }
                    asked.remove(&node);
                    next_try = next_try.min(Instant::now() + retry);
                    retry = (retry * 3 / 2).min(STAGGER);
                }
                _ = changes.changed() => calls.extend(leader.filter(|it| asked.contains(it)).map(|it| call(it, false))),
                () = sleep_until(next_try) => {
                    let node = search.next();
                    if asked.insert(node) {
                        calls.push(call(node, true));
                    }
                    next_try = Instant::now() + STAGGER;
                }
                // Seconds are counted one by one, so that time for which this process was stopped does not count.
                () = sleep_until(next_second) => {
                    (seconds, next_second) = (seconds + 1, Instant::now() + SECOND);
                    if let Some(ending) = self.after_leaderless(seconds, &search, other_version.as_deref()) {
                        return ending;
                    }
                }
            }
        }
    }

    /// What comes of so many seconds without a leader, if anything does.
    fn after_leaderless(
        &self,
        seconds: u64,
        search: &Search,
        other_version: Option<&str>,
    ) -> Option<Result<JobUpdate, String>> {
        if seconds < REMINDER_SECONDS {
            return None;
        }
        if let Some(place) = self.progress.report().published {
            return Some(Ok(JobUpdate {
                outcome: Some(Outcome::Published(place)),
                ..self.job_update.borrow().clone()
            }));
        }
        if let Some(complaint) = other_version {
            return Some(Err(complaint.to_owned()));
        }
        if seconds >= self.leaderless_limit() {
            return Some(Err(self.want_of_leader(search, seconds)));
        }
        if seconds.is_multiple_of(REMINDER_SECONDS) {
            tracing::warn!("{}", self.want_of_leader(search, seconds));
        }
        None
    }

    async fn heartbeat(&self, to: usize, number: u64, hello: bool) -> (usize, io::Result<Response>) {
        let Config { spec, location, inputs, node, incarnation, out, .. } = &*self.config;
        let known = self.job_update.borrow().clone();
        let job = self.job.get().copied();
        let hello = hello.then(|| Hello {
            job,
            spec: spec.by_name(),
            location: location.clone(),
            inputs: inputs.clone(),
            out: hash_of(&out.as_os_str().as_encoded_bytes()),
            recollection: job.map(|job| self.diary.recollection(job)).unwrap_or_default(),
        });
        let sources_version = known.sources.map(|_| known.sources_version);
        let is_stuck =
            self.store.sync_age() > LEAST_LINK_TIMEOUT || !known.admitted && self.progress.is_program_running();
        let report = Report { is_stuck, ..self.progress.report() };
        let heartbeat = Heartbeat {
            node: *node,
            incarnation: *incarnation,
            number,
            hello,
            report,
            version: known.version,
            sources_version,
        };
        let answer = self.caller.call_within(CALL_LIMIT, to, &Request::Heartbeat(Box::new(heartbeat))).await;
        let is_broken = answer.as_ref().is_err_and(|error| error.kind() != ErrorKind::TimedOut);
        if is_broken && self.council.watch().borrow().leader == Some(to as u32) && is_gone(&self.caller, to).await {
            self.council.suspect_leader(to as u32);
        } else if matches!(&answer, Ok(Response::JobUpdate(it)) if it.view.epoch < known.view.epoch) {
            // A leader that is behind would answer every beat at once.
            sleep(STAGGER).await;
        }
        (to, answer)
    }

    fn want_of_leader(&self, search: &Search, seconds: u64) -> String {
        if let Some(failure) = self.council_file.failure() {
            return format!(
                "node {} has found no leader for {seconds} s, and cannot write in its state folder: {failure}; make room \
                 or mend the disk, and run the same command again",
                self.config.node
            );
        }
        let trouble = match self.progress.report().state {
            State::Broken { cause, .. } => format!(" (its last trouble: {cause})"),
            _ => String::new(),
        };
        format!(
            "node {} has found no leader for {} s{trouble}, and gives up after {} s: most of nodes {:?} must be up and within reach, \
             with their state folders; start them, or run the same command again on all; if those folders are lost or \
             too old, remove them all and start afresh",
            self.config.node,
            seconds,
            self.leaderless_limit(),
            search.voters,
        )
    }

    /// However short the pause limit, an election gets its time.
    fn leaderless_limit(&self) -> u64 {
        self.config.pause_limit.as_secs().max(REMINDER_SECONDS)
    }

    fn nodes(&self) -> usize {
        self.config.spec.peers.len()
    }
}
