//! Sends this node's heartbeats to the leader, and passes the job updates that answer them on to the rest of the node.
//!
//! The leader holds each answer back until there is news or a heartbeat interval has passed, so news travels at once in
//! both directions. When no answer comes, the node keeps that call open and tries other nodes one after another:
//! whoever it was last pointed to or polled by, then the voters, then everyone. If another node still hears the leader, that node is
//! asked to forward the heartbeat. So the leader can tell a broken link from a dead node.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use thresh_exchange::Scheduler;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::manifest::ManifestFile;
use super::progress::Progress;
use super::search::{OVERDUE, Route, Search};
use crate::config::Config;
use crate::out;
use crate::platform::Network;
use crate::protocol::holdings::Holdings;
use crate::protocol::job_state::{JobKey, JobManifest, Outcome, STOPPED, Success};
use crate::protocol::messages::{
    Handover, Heartbeat, Hello, JobUpdate, Past, Phase, Report, State, heartbeat_interval,
};
use crate::protocol::view::LEAST_LINK_TIMEOUT;
use crate::protocol::{Request, Response};
use crate::rpc::{CALL_LIMIT, RpcClient};
use crate::stopwatch::Stopwatch;
use crate::store::Store;

/// While searching, the next node is tried after this long, whether or not the last has answered.
const STAGGER: Duration = Duration::from_millis(250);
/// A node that finds no leader says so this often, and gives up after it if it has met another version. If it has
/// seen the contigs published, it then no longer needs a leader to tell it that the job is over.
const REMINDER_SECONDS: u64 = 10;
/// A node that is elected in the usual way has heard from the former leader within this time.
const HANDOVER_VALID_FOR: Duration = LEAST_LINK_TIMEOUT.saturating_mul(2);
/// About what an input, a source or a fault adds to a hello, and what a node of the job does.
const HELLO_BYTES_PER_ENTRY: usize = 512;
const HELLO_BYTES_PER_NODE: usize = 48;

pub(crate) struct Follower {
    pub config: Arc<Config>,
    pub rpc: Arc<RpcClient>,
    pub progress: Arc<Progress>,
    pub store: Arc<Store>,
    pub scheduler: Arc<dyn Scheduler>,
    pub manifest: Arc<ManifestFile>,
    pub job_update: watch::Sender<JobUpdate>,
    pub contact: watch::Sender<Contact>,
    pub heartbeats_sent: AtomicU64,
    /// Where the contigs are, once a leader has declared the success, as it or another node has told this one.
    pub success: watch::Sender<Option<Success>>,
    /// The job whose success this node has last found in its OUT. That may have been drawn anew without it.
    pub job_found_in_out: Mutex<Option<JobKey>>,
    /// See [`Report::is_superseded`].
    pub is_superseded: AtomicBool,
    pub network: Arc<dyn Network>,
    /// See [`Hello::ip`].
    pub ip: OnceLock<IpAddr>,
}

/// When, and from whom, this node last had an answer to a heartbeat.
#[derive(Clone, Copy, Default)]
pub(crate) struct Contact {
    answered: Option<(Route, Instant)>,
    /// When it began to ask for that answer. If it was then stopped, the answer is older than it seems.
    asked: Option<Instant>,
    /// The version of that answer.
    version: u64,
    handover: Handover,
    does_team_copy: bool,
    /// See [`JobUpdate::has_job_begun`].
    pub has_job_begun: bool,
    /// See [`JobUpdate::leaders_inputs`].
    leaders_inputs: Option<u64>,
    /// Whether that leader's address has refused a connection since, which means that its process has ended.
    pub is_leader_gone: bool,
    /// Whether this node or another has found a process gone while it was still in touch, and so would have heard had the
    /// job ended.
    pub knows_of_crash: bool,
    /// Whether the job is over for this node.
    pub has_ended: bool,
    /// A leader that has polled this node since, and has yet to be tried.
    caller: Option<usize>,
}

impl Contact {
    pub fn last_leader(&self) -> Option<usize> {
        self.answered.map(|(route, _)| route.to)
    }

    /// What the last leader has left, unless this node has been out of touch. The job may have recovered meanwhile, and a
    /// leader that went on counting its trouble would then end it at the next fault.
    pub fn handover(&self) -> Handover {
        if self.is_in_touch(HANDOVER_VALID_FOR) { self.handover } else { Handover::default() }
    }

    /// See [`JobUpdate::does_team_copy`].
    pub fn does_team_copy(&self, config: &Config) -> bool {
        self.does_team_copy && self.leader(config).is_some()
    }

    fn is_in_touch(&self, limit: Duration) -> bool {
        self.asked.is_some_and(|asked| asked.elapsed() <= limit)
    }

    /// Like [`Self::leader`], but only if it has answered a heartbeat that was sent after this time.
    pub fn leader_since(&self, config: &Config, since: Instant) -> Option<usize> {
        self.leader(config).filter(|_| self.asked > Some(since))
    }

    /// The leader, unless it is gone or its next answer is overdue.
    pub fn leader(&self, config: &Config) -> Option<usize> {
        self.answered
            .filter(|(_, time)| !self.is_leader_gone && time.elapsed() < answer_limit(config))
            .map(|(route, _)| route.to)
    }
}

/// What a heartbeat is to bring.
#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Report,
    Hello,
    /// See [`Response::IntroduceBriefly`].
    HelloWithout((u64, u64)),
}

fn answer_limit(config: &Config) -> Duration {
    let interval = heartbeat_interval(config.spec.peers.len());
    interval + OVERDUE.max(2 * interval)
}

impl Follower {
    /// Follows the job to its end.
    pub async fn run(&self) -> Outcome {
        let follow = async {
            loop {
                if let Err(outcome) = self.next_job_update().await.and_then(|latest| self.take(latest)) {
                    break outcome;
                }
            }
        };
        let mut success = self.success.subscribe();
        let told = async { success.wait_for(Option::is_some).await.ok()?.clone() };
        let outcome = tokio::select! {
            biased;
            outcome = follow => outcome,
            Some(success) = told => Outcome::Published(success),
            success = self.await_success_of_absent() => Outcome::Published(success),
        };
        let outcome = self.success_despite(&outcome).await.map_or(outcome, Outcome::Published);
        self.contact.send_modify(|contact| contact.has_ended = true);
        outcome
    }

    /// Absent nodes may only be cut off, and finish long before this team would. Unless they are most, their result must have
    /// appeared in this epoch, since the team may be at work on the lost parts or copies of an earlier one.
    async fn await_success_of_absent(&self) -> Success {
        let mut epoch_without_result = None;
        loop {
            sleep(Duration::from_secs(REMINDER_SECONDS)).await;
            let epoch_at_work = || {
                let (update, Report { epoch, phase, state, .. }) = (self.job_update.borrow(), self.progress.report());
                let is_at_work = update.admitted && epoch == update.view.epoch && state == State::Working;
                (is_at_work && phase != Phase::PUBLISH && !update.view.absent.is_empty()).then_some(epoch)
            };
            let (epoch, is_outrun) =
                (epoch_at_work(), self.is_minority() && self.progress.report().phase != Phase::PUBLISH);
            if epoch.is_some() || is_outrun {
                match self.find_success_in_out().await {
                    Some(success) if is_outrun || [epoch_without_result, epoch_at_work()] == [epoch; 2] => {
                        return success;
                    }
                    Some(_) => {}
                    None => epoch_without_result = epoch,
                }
            }
        }
    }

    fn is_minority(&self) -> bool {
        2 * self.job_update.borrow().view.absent.len() > self.config.spec.peers.len()
    }

    /// The job's success, if this node has been told of it or its OUT shows it. Every failure that would ask for a retry comes
    /// here first. So does a stop for want of batches or nodes, since those may have finished the job.
    pub async fn success_despite(&self, outcome: &Outcome) -> Option<Success> {
        let Report { job, state, .. } = self.progress.report();
        let was_paused = matches!(state, State::Paused(_)) || self.contact.borrow().handover.trouble.is_some();
        let is_stopped = matches!(outcome, Outcome::Refused(why) if why == STOPPED) && job.is_some();
        if !(matches!(outcome, Outcome::Failed(_)) || is_stopped && (was_paused || self.is_minority())) {
            return None;
        }
        let told = self.success.borrow().clone();
        if told.is_some() { told } else { self.find_success_in_out().await }
    }

    /// The job whose success would be this command's too, if there is one. A process that has met no leader goes by the
    /// manifest on its disk, provided that it was started as its predecessor was.
    pub fn own_job(&self) -> Option<JobManifest> {
        let (config, manifest) = (&self.config, self.manifest.latest()?);
        // Such a process may have been kept out of the job, since not all nodes had confirmed their reads.
        if config.force && config.spec.own_inputs && self.progress.report().job.is_none() {
            return None;
        }
        (self.job_update.borrow().job != 0 || config.is_restart_of(&manifest)).then_some(manifest)
    }

    /// Whether a leader that met only this process and one with the manifest would take up that job for both.
    pub fn is_started_for(&self, manifest: &JobManifest) -> bool {
        let Config { spec, node, inputs, finished_jobs, .. } = &*self.config;
        let names_others = match spec.own_inputs {
            true => !inputs.is_empty() && manifest.changed_input(*node, inputs).is_some(),
            false => manifest.changed_input(0, inputs).is_some(),
        };
        let out = manifest.arguments.outs.get(node);
        !names_others
            && out.is_none_or(|it| it.digest == self.config.own_out().digest && it.force >= self.config.force)
            && !finished_jobs.contains(&manifest.job)
    }

    /// A node that has no leader believes others about where they are, and whether they lead. The latest member of a rank comes
    /// first, even before a leader, since that may be the process which it has replaced.
    pub fn note_caller(&self, request: &Request) {
        let (from, address, leads) = match request {
            Request::Heartbeat(heartbeat) => (heartbeat.node, &heartbeat.address, false),
            Request::Presence { from, address, leads } => (*from, address, *leads),
            _ => return,
        };
        let leader = self.contact.borrow().leader(&self.config);
        let is_member = |it: &JobManifest| it.arguments.processes.get(&from).is_some_and(|it| it.is_at(address));
        if leader.is_none_or(|leader| leader == from) && self.manifest.inspect(is_member) == Some(true) {
            self.rpc.addresses.insist(from, address);
        }
        if leader.is_none() && self.rpc.addresses.believe(from, address) && leads {
            self.contact.send_modify(|contact| contact.caller = Some(from));
        }
    }

    /// Passes an update on. The error is the job's outcome, if it has one.
    fn take(&self, mut latest: JobUpdate) -> Result<(), Outcome> {
        let known = self.job_update.borrow().clone();
        latest.addresses.take().into_iter().for_each(|list| self.rpc.addresses.replace(list));
        if let Some(Outcome::Published(success)) = &latest.outcome {
            self.success.send_replace(Some(success.clone()));
        }
        // The leader of a new Raft group is behind until it has heard from enough nodes.
        // A process that has worked on another job only awaits the end of this one.
        let is_of_other_job = latest.job != 0 && self.progress.report().job.is_some_and(|job| job != latest.job);
        let is_behind = !latest.view.follows(&known.view) && !is_of_other_job;
        if latest.are_reads_settled && !is_behind {
            self.progress.note_settled_reads(latest.job);
        }
        if latest.version == known.version || is_behind {
            return latest.outcome.map_or(Ok(()), Err);
        }
        (latest.sources, latest.arguments) = (latest.sources.or(known.sources), latest.arguments.or(known.arguments));
        if let Some(manifest) = latest.manifest() {
            self.keep_other_batches(&manifest, &latest.finished_jobs);
            self.manifest.merge(manifest);
            // The id of the assembly depends on the closings, so none is forgotten while a new leader catches up.
            latest.sources = self.manifest.latest().map(|merged| merged.sources);
        }
        let outcome = latest.outcome.clone();
        self.job_update.send_replace(latest);
        outcome.map_or(Ok(()), Err)
    }

    /// If this node is joining a job, leaves its folder to the batches of any other.
    ///
    /// Those of a job that has succeeded are not needed, unless it had a stream and this is its very command. A new job can then begin only
    /// because the result has gone, and nothing tells whether that was moved or lost.
    fn keep_other_batches(&self, joined: &JobManifest, finished_jobs: &[u64]) {
        let earlier_job = self.manifest.inspect(|it| it.job);
        let may_lack_result = || {
            self.manifest.inspect(|it| it.has_stream() && !self.config.force && self.config.is_restart_of(it))
                == Some(true)
        };
        if earlier_job.is_some_and(|job| job == joined.job || finished_jobs.contains(&job) && !may_lack_result()) {
            return;
        }
        let (held, earlier) = (self.store.sources(), self.manifest.latest());
        let are_any_at_stake = match &earlier {
            Some(earlier) => earlier.sources.iter().any(|source| held.contains(&source.id)),
            None => held.iter().any(|&source| joined.source(source).is_none()),
        };
        if are_any_at_stake {
            self.manifest.leave_folder_to(earlier_job);
        }
    }

    async fn next_job_update(&self) -> Result<JobUpdate, Outcome> {
        let (began, nodes) = (Instant::now(), self.config.spec.peers.len());
        // The direct route is always tried too, so that a forwarding node is used no longer than it is needed.
        let last = self.contact.borrow().answered.map(|(route, _)| route);
        let usual: BTreeSet<Route> = last.into_iter().flat_map(|route| [route, Route::direct(route.to)]).collect();
        let mut search = Search::new(&self.config, self.manifest.last_voters(), last.map(|route| route.to));

        let (mut reports, mut syncs) = (self.progress.state_changes(), self.manifest.watch_synced());
        let mut calls: FuturesUnordered<_> =
            usual.iter().map(|&route| self.send_heartbeat(route, Asked::Report)).collect();
        let mut asked = usual.clone();
        let mut next_try = began + last.map_or(Duration::ZERO, |_| answer_limit(&self.config));
        let (mut retry, mut other_version, mut has_met_other_secret) = (STAGGER / 128, None, false);
        let mut leaderless = Stopwatch::start(Duration::from_secs(1));
        loop {
            tokio::select! {
                biased;
                Some((route, answer)) = calls.next() => {
                    let is_refused = answer.as_ref().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused);
                    if route.via.is_none() {
                        search.note_answer(route.to, answer.as_ref());
                    }
                    let is_in_touch = self.contact.borrow().is_in_touch(2 * OVERDUE);
                    if is_refused && is_in_touch || matches!(answer, Ok(Response::LeaderCrashed)) {
                        self.contact.send_modify(|contact| contact.knows_of_crash = true);
                    }
                    match answer {
                        Ok(Response::JobUpdate(latest)) => {
                            let (answered, does_team_copy) = (Some((route, Instant::now())), latest.does_team_copy);
                            self.contact.send_replace(Contact { answered, asked: Some(began), version: latest.version, handover: latest.handover, does_team_copy, has_job_begun: latest.has_job_begun, leaders_inputs: latest.leaders_inputs, ..Contact::default() });
                            return Ok(*latest);
                        }
                        Ok(Response::Refused(reason)) => {
                            return Err(self.progress.report().published.map_or(Outcome::Refused(reason), Outcome::Published));
                        }
                        Ok(Response::Introduce) => {
                            calls.push(self.send_heartbeat(route, Asked::Hello));
                            continue;
                        }
                        Ok(Response::IntroduceBriefly(shared)) => {
                            calls.push(self.send_heartbeat(route, Asked::HelloWithout(shared)));
                            continue;
                        }
                        Ok(Response::Advancing(_)) => leaderless.reset(),
                        Ok(Response::NotLeader(Some(leader))) if leader < nodes => search.follow_hint(route.to, leader),
                        Err(_) if is_refused && last == Some(route) && route.via.is_none() => {
                            self.contact.send_modify(|contact| contact.is_leader_gone = true);
                        }
                        Err(error) if error.kind() == ErrorKind::Unsupported => other_version = Some(error.to_string()),
                        Err(error) if error.kind() == ErrorKind::PermissionDenied && !has_met_other_secret => {
                            tracing::warn!("{error}; give every node the same --secret-file");
                            has_met_other_secret = true;
                        }
                        Ok(_) | Err(_) => {}
                    }
                    asked.remove(&route);
                    next_try = next_try.min(Instant::now() + retry);
                    retry = (retry * 3 / 2).min(STAGGER);
                }
                // The leader hears of these changes at once, without waiting for the answer to the last heartbeat.
                () = async { tokio::select! { biased; _ = reports.changed() => {}, _ = syncs.changed() => {} } } => {
                    calls.extend(usual.intersection(&asked).map(|&route| self.send_heartbeat(route, Asked::Report)));
                }
                () = sleep_until(next_try) => {
                    let mut caller = None;
                    self.contact.send_modify(|contact| caller = contact.caller.take().map(Route::direct));
                    // A node whose answer is still awaited is passed over. But a caller may have left the address that was asked.
                    let unasked = || (0..=search.voters.len()).map(|_| search.next()).find(|&it| asked.insert(it));
                    if let Some(route) = caller.or_else(unasked) {
                        calls.push(self.send_heartbeat(route, Asked::Report));
                    }
                    next_try = Instant::now() + STAGGER;
                }
                waited = leaderless.tick() => {
                    self.after_leaderless(waited.as_secs(), &search, other_version.as_deref()).await?;
                }
            }
        }
    }

    /// Whether the job may have ended while this node was out of touch: most voters are gone, and nobody has seen them die.
    /// A process that has met no leader takes them to be late, unless its predecessor has waited for them in vain too.
    fn has_missed_the_end(&self, search: &Search) -> bool {
        let contact = self.contact.borrow();
        let has_lost_touch = contact.asked.is_some() || self.manifest.inspect(|it| it.has_lost_touch) == Some(true);
        has_lost_touch && !contact.knows_of_crash && search.are_most_voters_gone()
    }

    /// Gives the job's outcome as an error, if so many seconds without a leader settle it.
    async fn after_leaderless(
        &self,
        seconds: u64,
        search: &Search,
        other_version: Option<&str>,
    ) -> Result<(), Outcome> {
        if let Some(difference) = search.displacement().filter(|_| self.contact.borrow().asked.is_none()) {
            let remedy = "give all the same options, or if it is meant for another job, wait for that one to end";
            return Err(Outcome::Refused(format!(
                "node {} cannot join, since {difference}; {remedy}",
                self.config.node
            )));
        }
        if seconds < REMINDER_SECONDS {
            return Ok(());
        }
        if let Some(success) = self.progress.report().published {
            return Err(Outcome::Published(success));
        }
        let has_missed_the_end = self.has_missed_the_end(search);
        let gives_up = seconds >= self.leaderless_limit() || has_missed_the_end && search.displacement().is_some();
        if (seconds.is_multiple_of(REMINDER_SECONDS) || gives_up)
            && let Some(success) = self.find_success_in_out().await
        {
            return Err(Outcome::Published(success));
        }
        if let Some(complaint) = other_version {
            return Err(Outcome::Refused(complaint.to_owned()));
        }
        if gives_up {
            // If the job has ended, no retry can work. Only under --peers would OUT not have shown that.
            let is_final = (has_missed_the_end || self.config.published.is_some()) && self.config.spec.own_inputs;
            let reason = self.want_of_leader(search, seconds);
            return Err(if is_final { Outcome::Refused(reason) } else { Outcome::Failed(reason) });
        }
        if seconds.is_multiple_of(REMINDER_SECONDS) {
            tracing::warn!("{}", self.want_of_leader(search, seconds));
        }
        Ok(())
    }

    async fn send_heartbeat(&self, route: Route, asked: Asked) -> (Route, io::Result<Response>) {
        let with_hello = asked != Asked::Report;
        if with_hello {
            self.look_for_ip(route.via.unwrap_or(route.to)).await;
        }
        let Config { location, inputs, node, incarnation, .. } = &*self.config;
        let (known, contact) = (self.job_update.borrow().clone(), *self.contact.borrow());
        // The leader may be waiting to hear that this node's disk has recovered.
        let has_recovered =
            !self.store.was_read_whole() && !self.store.has_gaps() && self.progress.report().job.is_none();
        // A leader that has no job yet must also hear of a manifest that has come with another node's copies.
        let has_got_manifest = known.job == 0 && self.manifest.inspect(|it| it.is_blank) == Some(true);
        let hello = (with_hello || has_recovered || has_got_manifest).then(|| Hello {
            unconfirmed_streams: self.config.unconfirmed_streams.clone(),
            has_lost_record: self.config.has_lost_record,
            kept_job: self.config.resumed.filter(|&(_, keeping)| keeping == crate::Keeping::Kept).map(|(job, _)| job),
            means_saved_streams: self.config.means_saved_streams,
            streams_of_results: self.config.streams_of_results.clone(),
            location: location.clone(),
            ip: self.ip.get().copied(),
            inputs: inputs.iter().cloned().map(Arc::new).collect(),
            out: self.config.own_out(),
            out_path: if self.config.spec.own_inputs { self.config.out.display().to_string() } else { String::new() },
            real_out: self.config.real_out,
            audience: thresh_files::Audience::of_results(),
            manifest: self.manifest.latest(),
            omitted_version: None,
            view: known.view.clone(),
            past: match (self.config.lacks_folder, self.config.is_first_process) {
                (lacks_folder, _) if self.store.has_gaps() => {
                    Past::PartlyRead { is_read_only: lacks_folder && !self.store.bindings().is_empty() }
                }
                _ if self.config.is_folder_unread => Past::OutOfReach,
                (true, _) if !self.store.bindings().is_empty() => Past::ReadOnly,
                (false, true) => Past::None,
                _ if self.store.is_empty() => Past::NoBatches,
                _ => Past::OnDisk,
            },
            has_all_lists: self.has_all_lists(),
            holdings: if self.config.spec.own_inputs { self.holdings() } else { Holdings::default() },
            disk_room: self.config.disk_room,
            gone: self.config.gone.clone(),
            // A leader has taken up the job that this process goes by, though it knew of these records.
            finished_jobs: self.config.finished_jobs.iter().copied().filter(|&job| job != known.job).collect(),
            segment_prefixes: self.store.segment_prefixes(),
            jobs_beside: self.config.jobs_beside.clone(),
            has_published: out::may_have_published(&self.config, self.manifest.inspect(JobManifest::key)),
            stop: known.stop,
            last_leader: contact.last_leader().map(|node| (node, contact.leaders_inputs)),
        });
        let report = Report {
            is_stuck: self.store.sync_age() > LEAST_LINK_TIMEOUT
                || self.progress.hung_lookups.load(Relaxed) > 0
                || !known.admitted && self.progress.is_program_running(),
            is_superseded: self.is_superseded.load(Relaxed),
            knows_of_panics: self.progress.panicked.lock().len() > 1,
            synced_manifest: self.manifest.synced_version(),
            ..self.progress.report_with_effort(known.view.link_timeout / 2)
        };
        let heartbeat = Heartbeat {
            node: *node,
            incarnation: *incarnation,
            address: self.config.address().to_owned(),
            addresses: self.rpc.addresses.digest(),
            number: 1 + self.heartbeats_sent.fetch_add(1, Relaxed),
            hello: if let Asked::HelloWithout(shared) = asked { hello.map(|it| it.abridged(shared)) } else { hello },
            hello_bytes: self.hello_bytes(),
            is_forwarded: route.via.is_some(),
            report,
            version: contact.version,
            sources_version: known.sources.map(|_| known.sources_version),
            foreign_version: (known.job != 0 && known.leader != route.to).then_some(known.version),
        };
        (route, self.call(route, Request::Heartbeat(Box::new(heartbeat))).await)
    }

    /// A peer may start before its network is up, so it looks only once another node has answered.
    async fn look_for_ip(&self, answered: usize) {
        if self.config.spec.own_inputs && self.ip.get().is_none() {
            let list = self.rpc.addresses.list();
            let likeliest = [self.config.node, answered].into_iter().filter_map(|node| list.get(node));
            if let Ok(Some(ip)) =
                timeout(CALL_LIMIT / 2, self.network.ip_towards(likeliest.chain(&*list).cloned().collect())).await
            {
                self.ip.get_or_init(|| ip);
            }
        }
    }

    /// Asks whoever has answered the last heartbeat, unless the next answer is overdue.
    pub async fn ask_leader(&self, request: Request) -> Option<Response> {
        let contact = *self.contact.borrow();
        let (route, _) = contact.leader(&self.config).and(contact.answered)?;
        self.call(route, request).await.ok()
    }

    async fn call(&self, route: Route, request: Request) -> io::Result<Response> {
        let request = if route.via.is_some() { request.forwarded_to(route.to) } else { request };
        self.rpc.call_within(CALL_LIMIT, route.via.unwrap_or(route.to), &request).await
    }

    pub fn holdings(&self) -> Holdings {
        let sealed = self.manifest.sealed.borrow();
        let sizes = sealed.iter().flatten().map(|(&source, whole)| (source, whole.batches)).collect();
        Holdings::new(self.store.all_replicas().iter().map(|it| it.version.id), sizes)
    }

    fn has_all_lists(&self) -> bool {
        let sources = self.manifest.inspect(|it| it.sources.clone());
        sources.is_some_and(|all| all.iter().filter(|it| it.is_stream()).all(|it| self.store.has_list_of(it)))
    }

    fn hello_bytes(&self) -> usize {
        let known = self.manifest.inspect(|it| (it.sources.len() + it.faults.len(), it.arguments.outs.len()));
        let (entries, nodes) = known.unwrap_or_default();
        (self.config.inputs.len() + entries) * HELLO_BYTES_PER_ENTRY + nodes * HELLO_BYTES_PER_NODE
    }

    /// OUT may be on a file server that hangs, so this waits only for a moment.
    async fn find_success_in_out(&self) -> Option<Success> {
        // A result that was there from the start shows nothing, since the command may be meant for the next sample.
        let (config, job) = (self.config.clone(), self.own_job().filter(|_| self.config.published.is_none())?);
        let find = move || {
            let key = out::job_to_look_for(&config, &job);
            Some((key, out::find_success(&config, key)?))
        };
        let (key, success) = timeout(OVERDUE, self.scheduler.offload(find)).await.ok()??;
        *self.job_found_in_out.lock() = Some(key);
        Some(success)
    }

    /// A node cannot tell whether the others have crashed or have finished without it, so it gives advice for both.
    fn want_of_leader(&self, search: &Search, seconds: u64) -> String {
        let Report { state, phase, .. } = self.progress.report();
        let knowledge = match (self.progress.contigs.lock().clone(), state) {
            (Some(place), _) => format!("the contigs had been published as {place}"),
            _ if self.config.published.is_some() => format!("{} holds a finished result", self.config.out.display()),
            (None, State::Broken { cause, .. }) => format!("it was in the phase {phase} (its last trouble: {cause})"),
            (None, _) => format!("it was in the phase {phase}"),
        };
        let if_succeeded = if self.job_update.borrow().job == 0 && self.own_job().is_none() {
            "it has not heard this node's command, and its contigs are of the reads that it began with; if this node \
             names others, start afresh with --force on every host"
                .to_owned()
        } else {
            let folder = self.config.spill_dir.display();
            format!("it also says where the contigs are, and no retry can succeed: stop this node and delete {folder}")
        };
        let stranger = search.any_stranger().map_or_else(String::new, |it| format!(", and {it}"));
        let mut giving_up = format!("after {} s", self.leaderless_limit());
        if self.has_missed_the_end(search) {
            giving_up += " at the latest, since most voters have exited while it was out of touch";
        }
        format!(
            "node {} has found no leader for {seconds} s, and gives up {giving_up}; {knowledge}{stranger}. If another host's log ends \
             by saying that the job has succeeded, {if_succeeded}. If not, most of nodes {:?} must be up and within \
             reach, and so must most of the team; reconnect them, or if they are not running, start them, with empty \
             state folders if theirs are lost, or run the same command again on all, with --gone for any that are lost \
             for good",
            self.config.node, search.voters,
        )
    }

    /// However short the pause limit, an election gets its time.
    fn leaderless_limit(&self) -> u64 {
        self.config.pause_limit.as_secs().max(REMINDER_SECONDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::messages::Reach;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_has_been_out_of_touch_does_not_pass_on_the_trouble_that_it_last_heard_of() {
        let trouble = Some((Duration::from_secs(55), Reach { position: 7, batches: 0 }));
        let handover = Handover { trouble, debtor: None };
        let contact = Contact { asked: Some(Instant::now()), handover, ..Contact::default() };
        tokio::time::advance(LEAST_LINK_TIMEOUT).await;
        assert_eq!(contact.handover().trouble, trouble);
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(contact.handover().trouble, None);
    }
}
