//! Copies batches where no team does.
//!
//! A team restores copies among its members. But there may be no team, for want of a majority, and a host that is unfit to
//! compute may have a sound disk. A copy binds nothing, so it needs neither: any node that has been started for the job takes one.
//!
//! Each node sees to the batches that it holds. It asks the others which of them they have, and sends each to whichever
//! node would make it safer. A node that is leaving does not count as a holder, and does this once more before it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use fixedbitset::FixedBitSet;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use thresh_reads::Batch;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep};

use crate::config::Location;
use crate::control::follower::Follower;
use crate::protocol::copies::Redundancy;
use crate::protocol::job_state::JobManifest;
use crate::protocol::view::LEAST_LINK_TIMEOUT;
use crate::protocol::{Durability, Request, Response, SpareRequest};
use crate::rpc::{CALL_LIMIT, RpcClient};
use crate::source::{BatchId, BatchVersion};
use crate::store::Store;
use crate::store::placement::distance_on_ring;
use crate::store::replicator::at_once_in_background;

const REST: Duration = Duration::from_secs(1);
/// A new team usually forms within this time, and makes no more copies than are needed.
const WAIT_FOR_TEAM: Duration = Duration::from_secs(5);
/// At the start of a run, the other holders may only be late.
const WAIT_FOR_FIRST_TEAM: Duration = Duration::from_secs(30);
/// What the others hold is asked again after this long, since they copy too.
const ROUND: Duration = Duration::from_secs(5);
/// No more nodes are asked once so many take copies, or a large job would make a connection for each pair.
const MOST_TAKERS: usize = 32;
/// A node that is leaving has so many times as much on its way.
const HASTE: usize = 4;

pub(crate) struct Copier {
    follower: Arc<Follower>,
    /// It has connections of its own, and is locked for each round.
    rpc: Mutex<RpcClient>,
    /// The nodes that have no use for a batch, each with its name and digest. They would otherwise be sent it for ever.
    unwanted: parking_lot::Mutex<BTreeSet<(usize, BatchId, u64)>>,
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

/// What has come of a round.
#[derive(PartialEq)]
enum Round {
    Advanced,
    /// Nothing was copied, but a node that has failed or not answered may yet take something.
    Stalled,
    Done,
}

impl Copier {
    pub fn new(follower: Arc<Follower>) -> Self {
        Self { rpc: Mutex::new(follower.rpc.unconnected()), unwanted: Default::default(), follower }
    }

    /// Copies whenever no team has done so for a while. It never returns.
    pub async fn run(self: Arc<Self>) {
        let Follower { config, contact, progress, manifest, .. } = &*self.follower;
        let is_needed = || {
            let contact = *contact.borrow();
            !contact.has_ended
                && !contact.does_team_copy(config)
                && manifest.inspect(|it| it.view.spans_hosts()) == Some(true)
        };
        let mut since = Instant::now();
        loop {
            sleep(REST).await;
            let (wait, copies) = match progress.report() {
                report if report.is_leaving => (2 * REST, 1),
                report if report.job.is_some() => (WAIT_FOR_TEAM, config.spec.most_copies),
                _ => (WAIT_FOR_FIRST_TEAM, config.spec.most_copies),
            };
            if is_needed() && since.elapsed() < wait {
                continue;
            }
            if !is_needed() || self.copy(copies).await != Round::Advanced {
                since = Instant::now();
            }
        }
    }

    /// Returns once each batch is on a node that stays, or no such node is left. It gives up at the `deadline`, which it puts off
    /// while it advances.
    pub async fn hand_over(&self, mut deadline: Instant) {
        loop {
            match self.copy(1).await {
                Round::Advanced => deadline = deadline.max(Instant::now() + CALL_LIMIT),
                Round::Stalled if Instant::now() + REST + LEAST_LINK_TIMEOUT / 2 < deadline => sleep(REST).await,
                Round::Stalled | Round::Done => return,
            }
        }
    }

    /// Works for one round towards so many `copies` of each batch.
    async fn copy(&self, copies: usize) -> Round {
        let (Follower { config, store, progress, .. }, rpc) = (&*self.follower, &*self.rpc.lock().await);
        let mut replicas = store.all_replicas();
        let Some(manifest) = self.follower.manifest.latest() else { return Round::Done };
        let sources = BTreeMap::from_iter(manifest.sources.iter().map(|it| (it.id, it.is_stream())));
        replicas.retain(|it| sources.contains_key(&it.version.id.source));
        // Streams come first. Two holders of the same batches each begin with those of which they have the first copy.
        replicas.sort_by_key(|it| (!sources[&it.version.id.source], !it.is_first));

        let own = (!progress.report().is_leaving).then_some(&config.location);
        let safety = |takers: &[Taker], at: usize, new: Option<&Taker>| {
            let holders = takers.iter().filter(|it| it.held.contains(at)).chain(new);
            Redundancy::of(holders.map(|it| &it.location).chain(own), copies)
        };
        let are_handed_over = |takers: &[Taker]| {
            copies == 1 && (0..replicas.len()).all(|at| takers.iter().any(|it| it.held.contains(at)))
        };
        let request = SpareRequest::Holds(replicas.iter().map(|it| (it.version.id, it.version.digest)).collect());
        let question = &Request::Spare { job: manifest.job, request };
        let limit = manifest.view.link_timeout.max(LEAST_LINK_TIMEOUT) / 2;
        let request = SpareRequest::KeepManifest(Box::new(manifest.clone()));
        let introduction = &Request::Spare { job: manifest.job, request };
        let ask = |node| async move {
            let mut answer = rpc.call_unless_still(limit, node, question).await;
            // Once the job has published, a blank node is more likely to be of the next one.
            if matches!(answer, Ok(Response::Introduce)) && progress.report().published.is_none() {
                answer = rpc.call_unless_still(limit, node, introduction).await;
                if let Ok(Response::Done) = answer {
                    answer = rpc.call_unless_still(limit, node, question).await;
                }
            }
            (node, answer)
        };
        let asked = if replicas.is_empty() { Vec::new() } else { self.nodes_to_ask(&manifest) };
        let first_asked = Instant::now();
        let asked = asked.into_iter().take_while(|_| first_asked.elapsed() < CALL_LIMIT).map(ask);
        let (mut answers, mut takers, mut may_any_stay) =
            (stream::iter(asked).buffer_unordered(MOST_TAKERS).boxed(), Vec::new(), false);
        while let Some((node, answer)) = answers.next().await {
            may_any_stay |= match &answer {
                Ok(answer) => !matches!(answer, Response::Refused(_)),
                Err(error) => error.kind() == ErrorKind::TimedOut,
            };
            if let Ok(Response::HeldAt(location, held)) = answer {
                takers.push(Taker { node, location, held, has_records: OnceCell::new(), has_failed: false.into() });
            }
            if are_handed_over(&takers) {
                return Round::Done;
            } else if takers.len() == MOST_TAKERS {
                break;
            }
        }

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
                    has_advanced.fetch_or(self.send(rpc, job, taker, version).await, Relaxed);
                }
            }
        };
        let largest = replicas.iter().map(|it| it.bytes).max().unwrap_or(0);
        let at_once = at_once_in_background(largest).max(if own.is_none() { HASTE } else { 1 });
        let due = (0..replicas.len()).take_while(|_| began.elapsed() < ROUND || !has_advanced.load(Relaxed));
        stream::iter(due).for_each_concurrent(at_once, send).await;

        let used = takers.iter().filter(|it| it.has_records.initialized() && !it.has_failed.load(Relaxed));
        join_all(Vec::from_iter(used.map(|it| rpc.call_within(CALL_LIMIT, it.node, &Request::Sync)))).await;
        if has_advanced.load(Relaxed) {
            Round::Advanced
        } else if may_any_stay {
            Round::Stalled
        } else {
            Round::Done
        }
    }

    /// Gives whether the batch has arrived.
    async fn send(&self, rpc: &RpcClient, job: u64, taker: &Taker, version: BatchVersion) -> bool {
        let store = &self.follower.store;
        let tell = |request| async move {
            let answer = rpc.call_unless_still(CALL_LIMIT, taker.node, &Request::Spare { job, request }).await;
            match answer {
                Ok(Response::Done) => return true,
                Ok(Response::Unwanted) => _ = self.unwanted.lock().insert((taker.node, version.id, version.digest)),
                _ => taker.has_failed.store(true, Relaxed),
            }
            false
        };
        if !*taker.has_records.get_or_init(|| tell(SpareRequest::KeepRecords(store.stream_records()))).await {
            return false;
        }
        let Some(batch) = store.fetch_unawaited(version).await else { return false };
        tell(SpareRequest::KeepBatch(version, batch.bytes().clone())).await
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
    pub async fn answer(&self, job: u64, request: SpareRequest) -> Response {
        let Follower { config, store, manifest, progress, contact, job_update, .. } = &*self.follower;
        let stays = || !progress.report().is_leaving && !contact.borrow().has_ended;
        let (refusal, limit) =
            (Response::Later("it takes no copies".to_owned()), job_update.borrow().view.disk_timeout());
        if !stays() {
            return Response::Refused("it is about to end".to_owned());
        }
        let is_blank = manifest.inspect(|_| ()).is_none() && store.is_empty();
        let written = match request {
            SpareRequest::KeepManifest(offered) => {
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
            SpareRequest::Holds(versions) => {
                return store.holds(versions).map_or(refusal, |held| Response::HeldAt(config.location.clone(), held));
            }
            SpareRequest::KeepRecords(records) => {
                store.write(move |it| it.put_stream_records(records).map(|()| true), Durability::Write, limit).await
            }
            SpareRequest::KeepBatch(version, bytes) => {
                let Some(batch) = Batch::decode(bytes).ok().filter(|it| it.digest() == version.digest) else {
                    return refusal;
                };
                let put = move |store: &Store| store.put_spare(version, &batch);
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
