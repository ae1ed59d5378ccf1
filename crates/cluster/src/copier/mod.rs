//! Copies batches where no team does.
//!
//! A team restores copies among its members. But there may be no team, for want of a majority, and a host that is unfit to
//! compute may have a sound disk. A copy binds nothing, so it needs neither: any node that has been started for the job takes one.
//!
//! Each node sees to the batches that it holds. It asks the others which of them they have, and sends each to whichever
//! node would make it safer. A node that is leaving does not count as a holder, and does this once more before it ends.
//! It then has the others read their copies of the streams, since its own are the last that could replace a damaged one.
//!
//! A team counts copies only when its epoch begins, and only the loss of a member begins another. So while a team is at work,
//! whoever is handed a batch sees to it until members have all of its copies. So does a holder that is not in the team.

mod own_files;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use fixedbitset::FixedBitSet;
use futures_util::future::{FutureExt, join, join_all};
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use thresh_reads::Batch;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep, timeout};

use crate::control::follower::Follower;
use crate::job::node_context::NodeContext;
use crate::protocol::copies::Redundancy;
use crate::protocol::job_state::JobManifest;
use crate::protocol::view::{LEAST_LINK_TIMEOUT, View};
use crate::protocol::{CopierRequest, Durability, Request, Response};
use crate::rpc::{CALL_LIMIT, RpcClient};
use crate::source::{BatchId, BatchVersion, Source};
use crate::spec::Location;
use crate::store::placement::distance_on_ring;
use crate::store::replicator::at_once_in_background;
use crate::store::{Replica, Store};

const REST: Duration = Duration::from_secs(1);
/// A new team usually forms within this time, and makes no more copies than are needed.
const WAIT_FOR_TEAM: Duration = Duration::from_secs(5);
/// For so long after the start of a run, the other holders may only be late.
const WAIT_FOR_FIRST_TEAM: Duration = Duration::from_secs(30);
/// What the others hold is asked again after this long, since they copy too.
const ROUND: Duration = Duration::from_secs(5);
/// No more nodes are asked once so many take copies, or a large job would make a connection for each pair.
const MOST_TAKERS: usize = 32;
/// The others read their copies for at most this long before a node leaves.
const TIME_TO_VERIFY: Duration = Duration::from_secs(5);
/// A round that takes less than a [`REST`] shows that the link is not full. If it brings nothing, a node that is leaving tries for at most this long.
const PATIENCE_ON_IDLE_LINK: Duration = Duration::from_secs(10);
/// A node that is leaving has so many times as much on its way.
const HASTE: usize = 4;

pub(crate) struct Copier {
    follower: Arc<Follower>,
    /// It has connections of its own, and is locked for each round.
    rpc: Mutex<RpcClient>,
    /// The nodes that have no use for a batch, each with its name and digest. They would otherwise be sent it for ever.
    unwanted: parking_lot::Mutex<BTreeSet<(usize, BatchId, u64)>>,
    /// Whether another node's copier has called. That one has found no team, and has waited for late nodes long enough.
    was_asked: AtomicBool,
}

/// A node that stays, and takes copies.
struct Taker {
    node: usize,
    location: Location,
    /// Which of this node's batches it holds.
    held: FixedBitSet,
    /// Whether it has taken the records of the streams, once it has been sent them.
    has_records: OnceCell<bool>,
    has_failed: AtomicBool,
}

/// What a round works towards.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    /// Every batch has all of its copies, of which this node's is one.
    Restored,
    /// Members have all copies of those that the team has not counted. They are the ones that this node has been handed, and all
    /// of the streams unless it `is_relied_on`, as a member with a sound disk is.
    GivenToTeam { is_relied_on: bool },
    /// Every batch is on a node that stays.
    HandedOver,
    /// Such a node has just read and synced each of those of the streams.
    Verified,
}

impl Goal {
    fn covers(self, source: &Source, view: &View) -> bool {
        match self {
            Self::HandedOver => true,
            Self::Restored | Self::GivenToTeam { .. } => source.is_stream() || view.spans_hosts(),
            Self::Verified => source.is_stream(),
        }
    }
}

/// What has come of a round.
#[derive(PartialEq)]
enum Round {
    Advanced,
    /// Nothing was copied, but a node that has failed or not answered may yet take something.
    Stalled,
    Done,
    /// No other node stays.
    Alone,
}

impl Copier {
    pub fn new(follower: Arc<Follower>) -> Self {
        Self {
            rpc: Mutex::new(follower.rpc.unconnected()),
            unwanted: Default::default(),
            was_asked: false.into(),
            follower,
        }
    }

    /// Copies whatever no team has seen to for a while. It never returns.
    pub async fn run(self: Arc<Self>) {
        // The last epoch for which the team has been given all.
        let (began, mut since, mut given) = (Instant::now(), Instant::now(), None);
        loop {
            sleep(REST).await;
            let (epoch, uncounted) =
                (Some(self.follower.job_update.borrow().view.epoch), self.follower.store.uncounted());
            let is_needed = |&(goal, _): &(Goal, _)| match goal {
                Goal::GivenToTeam { is_relied_on } => !uncounted.is_empty() || !is_relied_on && given != epoch,
                _ => true,
            };
            let round = match self.due(began).filter(is_needed) {
                Some((_, wait)) if since.elapsed() < wait => continue,
                Some((goal, _)) => Some((goal, self.copy(goal, Duration::ZERO, CALL_LIMIT).await)),
                None => None,
            };
            match round {
                Some((_, Round::Advanced)) => continue,
                Some((Goal::GivenToTeam { is_relied_on }, Round::Done)) => {
                    self.follower.store.note_counted(&uncounted);
                    given = epoch.filter(|_| !is_relied_on);
                }
                _ => {}
            }
            since = Instant::now();
        }
    }

    /// What is left to this node, whose process `began` then, and for how long it first waits for a team to do it.
    fn due(&self, began: Instant) -> Option<(Goal, Duration)> {
        let Follower { config, contact, progress, store, job_update, .. } = &*self.follower;
        let (contact, report) = (*contact.borrow(), progress.report());
        if contact.has_ended || report.has_withdrawn {
            None
        } else if contact.does_team_copy(config) {
            let is_relied_on = job_update.borrow().admitted && store.is_sound();
            (!report.is_leaving).then_some((Goal::GivenToTeam { is_relied_on }, WAIT_FOR_TEAM))
        } else if report.is_leaving {
            Some((Goal::HandedOver, 2 * REST))
        } else {
            let is_new = report.job.is_none() && began.elapsed() < WAIT_FOR_FIRST_TEAM;
            let may_be_early = is_new && !self.was_asked.load(Relaxed);
            Some((Goal::Restored, if may_be_early { WAIT_FOR_FIRST_TEAM } else { WAIT_FOR_TEAM }))
        }
    }

    /// Returns once each batch is on a node that stays, or no such node is left. That includes those of the files which only this
    /// host has. It gives up at the `deadline`, or once it has not advanced for its `patience`, whichever is later.
    pub async fn hand_over(&self, node: Arc<NodeContext>, mut deadline: Instant, patience: Duration) {
        let Some(manifest) = self.follower.manifest.latest() else { return };
        let (store, unread) =
            (&self.follower.store, own_files::unread(&node, &self.follower.progress.report(), &manifest));
        let (files, mut doubted) = self.files_to_hand_over(&manifest, unread).await;
        let mut reading = pin!(self.read_own_files(node.clone(), manifest.clone(), files));
        let (mut goal, mut has_read, mut has_verified, mut activity) = (Goal::HandedOver, false, false, None);
        // On a link that is full, every answer may take longer than a dead node is waited for.
        let mut delay = Duration::ZERO;
        loop {
            has_read = has_read || reading.as_mut().now_or_never().is_some();
            let more_time = delay.min(deadline - (Instant::now() + LEAST_LINK_TIMEOUT / 2));
            let began = Instant::now();
            let round = self.copy(std::mem::replace(&mut goal, Goal::HandedOver), more_time, patience).await;
            // A node that takes batches may not have been there for the first question.
            if has_read && !doubted.is_empty() && matches!(round, Round::Advanced | Round::Done) {
                let files;
                (files, doubted) = self.files_to_hand_over(&manifest, doubted).await;
                if !files.is_empty() {
                    reading.set(self.read_own_files(node.clone(), manifest.clone(), files));
                    (has_read, activity) = (false, None);
                }
            }
            let before = activity.replace(store.activity());
            let has_read_on = !has_read && (before.is_none() || before != activity && round == Round::Done);
            if round == Round::Advanced || has_read_on {
                deadline = deadline.max(Instant::now() + patience);
            } else if round == Round::Stalled && has_read && began.elapsed() < REST {
                deadline = deadline.min(Instant::now() + PATIENCE_ON_IDLE_LINK);
            }
            let has_time = Instant::now() + REST + LEAST_LINK_TIMEOUT / 2 < deadline;
            match round {
                Round::Advanced => {}
                Round::Stalled if has_time => {
                    delay += LEAST_LINK_TIMEOUT;
                    sleep(REST).await;
                }
                Round::Done if !has_read && has_time => sleep(REST / 10).await,
                Round::Done if !has_verified => (goal, has_verified) = (Goal::Verified, true),
                Round::Stalled | Round::Done | Round::Alone => return,
            }
        }
    }

    /// Gives those of these files that this leaving node must read, since no other host that stays could hand them over. If no node
    /// answers at all, it gives apart those that another host has named too. A job that is ended as a whole need not read them.
    async fn files_to_hand_over(&self, manifest: &JobManifest, mut files: Vec<Source>) -> (Vec<Source>, Vec<Source>) {
        let config = &self.follower.config;
        let is_named_elsewhere = |file: &Source| own_files::is_named_elsewhere(config, manifest, file);
        let (rpc, mut answered) = (self.follower.rpc.unconnected(), 0);
        let question = Request::Copier { job: manifest.job, request: CopierRequest::Files };
        let mut asked = self.nodes_to_ask(manifest);
        asked.truncate(MOST_TAKERS);
        let ask = |node| rpc.call_unless_still(answer_limit(manifest), node, &question);
        let mut answers = FuturesUnordered::from_iter(asked.into_iter().map(ask));
        while files.iter().any(is_named_elsewhere)
            && let Some(answer) = answers.next().await
        {
            if let Ok(Response::FilesAt(location, theirs)) = answer
                && location.host != config.location.host
            {
                files.retain(|file| !theirs.contains(&file.id));
                answered += 1;
            }
        }
        files.into_iter().partition(|file| answered > 0 || !is_named_elsewhere(file))
    }

    async fn read_own_files(&self, node: Arc<NodeContext>, manifest: JobManifest, files: Vec<Source>) {
        if !files.is_empty() {
            let read = move |source| {
                own_files::read(&node, &manifest, &source)
                    .unwrap_or_else(|error| tracing::warn!("cannot hand over the rest of {source}: {error}"))
            };
            self.follower.scheduler.offload_apart(move || files.into_iter().for_each(read)).await;
        }
    }

    /// Works for one round, and gives the others so much `more_time` than usual to say what they hold. Once they have, it
    /// waits for each with this `patience`.
    async fn copy(&self, goal: Goal, more_time: Duration, patience: Duration) -> Round {
        let (Follower { config, store, progress, contact, .. }, rpc) = (&*self.follower, &*self.rpc.lock().await);
        let mut replicas = store.all_replicas();
        let Some(manifest) = self.follower.manifest.latest() else { return Round::Done };
        let covered = manifest.sources.iter().filter(|it| goal.covers(it, &manifest.view));
        let sources = BTreeMap::from_iter(covered.map(|it| (it.id, it.is_stream())));
        replicas.retain(|it| sources.contains_key(&it.version.id.source));
        if let Goal::GivenToTeam { is_relied_on } = goal {
            let uncounted = store.uncounted();
            replicas.retain(|it| uncounted.contains(&it.key()) || !is_relied_on && sources[&it.version.id.source]);
        }
        if replicas.is_empty() {
            return Round::Done;
        }
        // Streams come first. Two holders of the same batches each begin with those of which they have the first copy.
        replicas.sort_by_key(|it| (!sources[&it.version.id.source], !it.is_first));

        let (is_leaving, verifies) = (matches!(goal, Goal::HandedOver | Goal::Verified), goal == Goal::Verified);
        let copies = if is_leaving { 1 } else { config.spec.most_copies };
        // An earlier process may have ended before it synced.
        let is_synced = !is_leaving && timeout(manifest.view.disk_timeout(), store.sync()).await.is_ok();
        let own = (is_synced && store.is_sound()).then_some((config.node, &config.location));
        let (is_for_team, is_relied_on) =
            (matches!(goal, Goal::GivenToTeam { .. }), goal == Goal::GivenToTeam { is_relied_on: true });
        // That of the copies on which the goal relies, and then that of all.
        let safety = |takers: &[Taker], at: usize, new: Option<&Taker>| {
            let holders = takers.iter().filter(|it| it.held.contains(at)).chain(new);
            let holders = holders.map(|it| (it.node, &it.location)).chain(own);
            let is_member = |node| !manifest.view.absent.contains(&node) && (node != config.node || is_relied_on);
            let relied_on = holders.clone().filter(|&(node, _)| !is_for_team || is_member(node));
            [Redundancy::of(relied_on.map(|it| it.1), copies), Redundancy::of(holders.map(|it| it.1), copies)]
        };
        let wanted = Redundancy::of_job(&config.spec, &manifest.view, &manifest.arguments.processes);
        let are_handed_over = |takers: &[Taker]| {
            let is_enough = |has: Redundancy| if is_leaving { has.nodes > 0 } else { !has.is_short_of(wanted) };
            goal != Goal::Restored && (0..replicas.len()).all(|at| is_enough(safety(takers, at, None)[0]))
        };
        let keys = replicas.iter().map(Replica::key).collect();
        let request = if verifies { CopierRequest::HoldsSound(keys) } else { CopierRequest::Holds(keys) };
        let question = &Request::Copier { job: manifest.job, request };
        let limit = answer_limit(&manifest) + more_time + TIME_TO_VERIFY * u32::from(verifies);
        let request = CopierRequest::KeepManifest(Box::new(manifest.clone()));
        let introduction = &Request::Copier { job: manifest.job, request };
        let ask = |node| async move {
            let mut answer = rpc.call_unless_still(limit, node, question).await;
            // Once the job has published, a blank node is more likely to be of the next one.
            let is_over = progress.report().published.is_some() || contact.borrow().has_ended;
            if matches!(answer, Ok(Response::Introduce)) && !is_over {
                answer = rpc.call_unless_still(limit, node, introduction).await;
                if let Ok(Response::Done) = answer {
                    answer = rpc.call_unless_still(limit, node, question).await;
                }
            }
            (node, answer)
        };
        let mut unasked = self.nodes_to_ask(&manifest).into_iter();
        let mut answers = FuturesUnordered::from_iter(unasked.by_ref().take(MOST_TAKERS).map(ask));
        let (mut takers, mut may_any_stay) = (Vec::new(), false);
        while let Some((node, answer)) = answers.next().await {
            let is_silent = answer.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut);
            may_any_stay |= is_silent || answer.as_ref().is_ok_and(|it| !matches!(it, Response::Refused(_)));
            // Four are asked for each that does not answer, so a thousand take only three time-outs.
            answers.extend(unasked.by_ref().take(if answer.is_err() { 4 } else { 1 }).map(ask));
            if let Ok(Response::HeldAt(location, held)) = answer {
                takers.push(Taker { node, location, held, has_records: OnceCell::new(), has_failed: false.into() });
            }
            if are_handed_over(&takers) {
                return Round::Done;
            } else if takers.len() == MOST_TAKERS {
                break;
            }
        }
        drop(answers);

        let (began, takers, has_advanced) = (Instant::now(), &takers, &AtomicBool::new(false));
        let best_taker = |at: usize| {
            let in_turn = takers.iter().cycle().skip(at % takers.len().max(1)).take(takers.len());
            let merit = |it: &&Taker| (safety(takers, at, Some(it)), config.location.distance(&it.location));
            let (BatchVersion { id, digest, .. }, unwanted) = (replicas[at].version, self.unwanted.lock());
            let willing =
                in_turn.filter(|it| !it.has_failed.load(Relaxed) && !unwanted.contains(&(it.node, id, digest)));
            let best = willing.max_by_key(merit)?;
            (safety(takers, at, Some(best)) > safety(takers, at, None)).then_some(best)
        };
        let send = |at: usize| {
            let (taker, version, job) = (best_taker(at), replicas[at].version, manifest.job);
            async move {
                if let Some(taker) = taker {
                    has_advanced.fetch_or(self.send(rpc, job, taker, version, patience).await, Relaxed);
                }
            }
        };
        let largest = replicas.iter().map(|it| it.bytes).max().unwrap_or(0);
        let at_once = at_once_in_background(largest).max(if is_leaving { HASTE } else { 1 });
        let due = (0..replicas.len()).take_while(|_| began.elapsed() < ROUND || !has_advanced.load(Relaxed));
        stream::iter(due).for_each_concurrent(at_once, send).await;

        let used = takers.iter().filter(|it| it.has_records.initialized() && !it.has_failed.load(Relaxed));
        join_all(Vec::from_iter(used.map(|it| rpc.call_within(CALL_LIMIT, it.node, &Request::Sync { epoch: None }))))
            .await;
        if has_advanced.load(Relaxed) {
            Round::Advanced
        } else if may_any_stay {
            Round::Stalled
        } else {
            Round::Alone
        }
    }

    /// Gives whether the batch has arrived.
    async fn send(&self, rpc: &RpcClient, job: u64, taker: &Taker, version: BatchVersion, patience: Duration) -> bool {
        let store = &self.follower.store;
        let tell = |request| async move {
            let answer = rpc.call_unless_still(patience, taker.node, &Request::Copier { job, request }).await;
            match answer {
                Ok(Response::Done) => return true,
                Ok(Response::Unwanted) => _ = self.unwanted.lock().insert((taker.node, version.id, version.digest)),
                _ => taker.has_failed.store(true, Relaxed),
            }
            false
        };
        if !*taker.has_records.get_or_init(|| tell(CopierRequest::KeepRecords(store.stream_records()))).await {
            return false;
        }
        let Some(batch) = store.fetch_unawaited(version).await else { return false };
        tell(CopierRequest::KeepBatch(version, batch.bytes().clone())).await
    }

    /// Those that are likely to be alive come first, and among them the hosts with which this one is likely to share batches.
    fn nodes_to_ask(&self, JobManifest { view, arguments, .. }: &JobManifest) -> Vec<usize> {
        let (config, unheard) = (&self.follower.config, self.follower.job_update.borrow().unheard.clone());
        let mut firsts = BTreeMap::new();
        let mut first_on_host =
            |node| *firsts.entry(arguments.processes.get(&node).map(|it| it.host).ok_or(node)).or_insert(node);
        let hosts = Vec::from_iter((0..config.spec.peers.len()).map(&mut first_on_host));
        let mut nodes = Vec::from_iter((0..hosts.len()).filter(|&node| node != config.node));
        nodes.sort_by_key(|node| {
            let distance = distance_on_ring(hosts[config.node], hosts[*node]);
            (unheard.contains(node) || view.suppliers.contains(node), distance == 0, distance)
        });
        nodes
    }

    /// Answers the copier of another node.
    pub async fn answer(&self, job: u64, request: CopierRequest) -> Response {
        let Follower { config, store, manifest, progress, contact, job_update, .. } = &*self.follower;
        let stays = || !progress.report().is_leaving && !contact.borrow().has_ended;
        let (refusal, limit) =
            (Response::Later("it takes no copies".to_owned()), job_update.borrow().view.disk_timeout());
        if !stays() {
            return Response::Refused("it is about to end".to_owned());
        }
        self.was_asked.store(true, Relaxed);
        let is_blank = manifest.inspect(|_| ()).is_none() && store.is_empty();
        if let CopierRequest::HoldsSound(versions) = &request {
            let _ = timeout(TIME_TO_VERIFY, join(store.verify(versions.clone().into_iter(), 0), store.sync())).await;
        }
        let written = match request {
            CopierRequest::KeepManifest(offered) => {
                if is_blank && self.follower.is_started_for(&offered) {
                    manifest.merge(JobManifest { is_blank: true, has_lost_touch: false, ..*offered });
                }
                if manifest.inspect(|it| it.job) != Some(job) {
                    return Response::Refused("it may be meant for another job".to_owned());
                }
                return manifest.await_job(job).await.map_or(refusal, |()| Response::Done);
            }
            _ if is_blank => return Response::Introduce,
            _ if !manifest.has_saved(job) => return refusal,
            CopierRequest::Holds(versions) | CopierRequest::HoldsSound(versions) => {
                return store.holds(versions).map_or(refusal, |held| Response::HeldAt(config.location.clone(), held));
            }
            CopierRequest::Files => {
                let files = manifest.inspect(|it| own_files::originals(config, it)).unwrap_or_default();
                return Response::FilesAt(config.location.clone(), files);
            }
            CopierRequest::KeepRecords(records) => {
                store.write(move |it| it.put_stream_records(records).map(|()| true), Durability::Write, limit).await
            }
            CopierRequest::KeepBatch(version, bytes) => {
                let Some(batch) = Batch::decode(bytes).ok().filter(|it| it.digest() == version.digest) else {
                    return refusal;
                };
                let put = move |store: &Store| store.put_extra(version, &batch);
                store.write(put, Durability::Write, limit).await
            }
        };
        match written {
            // A node that has begun to leave meanwhile may not pass this on.
            Ok(true) if stays() => Response::Done,
            Ok(false) => Response::Unwanted,
            _ => refusal,
        }
    }
}

/// How long another node may be silent when it is asked what it has.
fn answer_limit(manifest: &JobManifest) -> Duration {
    manifest.view.link_timeout.max(LEAST_LINK_TIMEOUT) / 2
}
