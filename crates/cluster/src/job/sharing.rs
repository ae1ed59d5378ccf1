//! Carries the requests by which nodes take over tasks from slower ones, in a [shared pass](thresh_exchange::Team::share).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::{Answer, Backlog, Broker, Interrupted, Plea, Scheduler, Task, TaskKind};
use tokio::sync::{OnceCell, watch};
use tokio::time::timeout;

use super::context::Member;
use super::ingest::Reads;
use crate::protocol::{PleaId, Request, Response};
use crate::spec::Location;
use crate::store::replicator::{Replicator, Traffic};

/// Portable tasks move between the ranks that are so far apart. Their sums reach far, so work spreads in few moves.
/// Nodes on one host have the same cores, and move none.
const DISTANCES: [usize; 2] = [1, 3];

/// The backlog of a node's latest pass, with its epoch.
#[derive(Default)]
pub(crate) struct LatestBacklog {
    backlog: watch::Sender<Option<(u64, Arc<Backlog>)>>,
    /// The epoch and the serial number of the latest request from each rank, and its answer.
    requests: Mutex<BTreeMap<usize, Answered>>,
}

type Answered = ((u64, u64), Arc<OnceCell<Result<Vec<Task>, String>>>);

impl LatestBacklog {
    /// Answers a [`Request::Steal`]. The caller may be ahead of this node, and is then refused after the `limit`.
    pub async fn answer(
        &self,
        scheduler: &Arc<dyn Scheduler>,
        traffic: &Traffic,
        limit: Duration,
        (PleaId { epoch, rank, serial }, plea): (PleaId, Plea),
    ) -> Response {
        // A request that comes again gets the same answer, since the first may have been lost with its connection.
        let answer = match self.requests.lock().entry(rank).or_default() {
            latest if latest.0 > (epoch, serial) => return Response::Refused("a later request has come".to_owned()),
            latest if latest.0 == (epoch, serial) => latest.1.clone(),
            latest => {
                *latest = ((epoch, serial), Arc::default());
                latest.1.clone()
            }
        };
        let grant = async || {
            let mut latest = self.backlog.subscribe();
            let begun = latest.wait_for(|it| it.as_ref().is_some_and(|it| (it.0, it.1.pass) >= (epoch, plea.pass)));
            let backlog = timeout(limit, async { begun.await.ok()?.clone() }).await.ok().flatten();
            let grant = backlog.filter(|it| it.0 == epoch).map(|it| it.1.answer(&plea)).unwrap_or_default();
            let tasks =
                if grant.has_inputs() { scheduler.offload(|| grant.into_tasks()).await } else { grant.into_tasks() };
            tasks.inspect(|tasks| traffic.count_copied(Task::input_bytes(tasks))).map_err(|error| error.to_string())
        };
        answer.get_or_init(grant).await.clone().map_or_else(Response::Later, Response::Tasks)
    }
}

/// One node's way to its partners in one epoch.
pub(super) struct Partners {
    rank: usize,
    requests: AtomicU64,
    replicator: Arc<Replicator>,
    latest: Arc<LatestBacklog>,
    /// The ranks that scan batches which this node holds too, and those with which it shares portable tasks.
    scanners: Vec<usize>,
    neighbours: Vec<usize>,
    batches: Arc<[usize]>,
}

impl Partners {
    /// A node has none in a job with fewer than `least_batches` for each member.
    pub fn new(
        member: &Member,
        replicator: Arc<Replicator>,
        latest: Arc<LatestBacklog>,
        reads: &Reads,
        least_batches: usize,
    ) -> Self {
        let (rank, size, spans_hosts) = (member.rank(), member.team.size(), Location::span_hosts(&member.locations));
        let others = |ranks: BTreeSet<usize>| {
            Vec::from_iter(ranks.into_iter().filter(|&it| it != rank && reads.batches >= least_batches * size))
        };
        let around = DISTANCES.iter().flat_map(|distance| [rank + distance, rank + size - distance % size]);
        let held = reads.to_scan.iter().chain(reads.to_assist.iter().map(|(batch, _)| batch));
        Self {
            scanners: others(reads.to_assist.iter().map(|&(_, scanner)| scanner).collect()),
            neighbours: others(around.filter(|_| spans_hosts).map(|it| it % size).collect()),
            batches: BTreeSet::from_iter(held.map(|batch| batch.number)).into_iter().collect(),
            rank,
            requests: AtomicU64::new(1),
            replicator,
            latest,
        }
    }
}

impl Broker for Partners {
    fn publish(&self, backlog: Arc<Backlog>) {
        self.latest.backlog.send_replace(Some((self.replicator.epoch, backlog)));
    }

    fn partners(&self, kind: TaskKind) -> Vec<usize> {
        match kind {
            TaskKind::OfBatch => self.scanners.clone(),
            TaskKind::Portable => self.neighbours.clone(),
        }
    }

    fn batches(&self) -> Arc<[usize]> {
        self.batches.clone()
    }

    fn ask(&self, peer: usize, plea: Plea) -> Answer {
        let replicator = self.replicator.clone();
        let id = PleaId { epoch: replicator.epoch, rank: self.rank, serial: self.requests.fetch_add(1, Relaxed) };
        Box::pin(async move {
            let request = Request::Steal { id, plea };
            match replicator.call(replicator.members[peer], &request).await {
                Ok(Response::Tasks(tasks)) => {
                    replicator.traffic.received.fetch_add(Task::input_bytes(&tasks) as u64, Relaxed);
                    Ok(tasks)
                }
                other => {
                    Err(Interrupted::Link { peer, cause: format!("it gave no answer about its tasks: {other:?}") })
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use thresh_exchange::{Team, Threads};

    use super::*;

    const EPOCH: u64 = 3;

    struct Alone(Arc<LatestBacklog>);

    impl Broker for Alone {
        fn publish(&self, backlog: Arc<Backlog>) {
            self.0.backlog.send_replace(Some((EPOCH, backlog)));
        }

        fn partners(&self, _: TaskKind) -> Vec<usize> {
            Vec::new()
        }

        fn batches(&self) -> Arc<[usize]> {
            Arc::default()
        }

        fn ask(&self, _: usize, _: Plea) -> Answer {
            unreachable!("it has no partners")
        }
    }

    #[test]
    fn a_batch_is_granted_to_one_member_however_often_it_asks() {
        Team::run_in_memory(1, 1, |team| {
            let (latest, scheduler) = (Arc::<LatestBacklog>::default(), Arc::new(Threads) as Arc<dyn Scheduler>);
            team.set_broker(Arc::new(Alone(latest.clone())));
            let _pass = team.share(TaskKind::OfBatch, (0..100).collect(), None);
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
            let ask = |epoch, rank, serial| {
                let plea = serde_json::json!({"pass": 0, "left": 0, "threads": 1, "presence": 100, "bytes": 0, "batches": Vec::from_iter(0..100)});
                let request = (PleaId { epoch, rank, serial }, serde_json::from_value(plea).unwrap());
                match runtime.block_on(latest.answer(&scheduler, &Traffic::default(), Duration::from_secs(60), request))
                {
                    Response::Tasks(tasks) => Some(BTreeSet::from_iter(tasks.iter().map(|task| task.number))),
                    _ => None,
                }
            };
            let first = ask(EPOCH, 1, 1).unwrap();
            assert_eq!(ask(EPOCH, 1, 1).unwrap(), first, "a request that comes again gets the same tasks");
            let grants = [first, ask(EPOCH, 1, 2).unwrap(), ask(EPOCH, 2, 1).unwrap()];
            assert!(grants.iter().all(|tasks| !tasks.is_empty()));
            assert_eq!(
                BTreeSet::from_iter(grants.iter().flatten()).len(),
                grants.iter().map(BTreeSet::len).sum::<usize>()
            );
            assert_eq!(ask(EPOCH, 1, 1), None, "a request that has been overtaken is refused");
            assert_eq!(ask(EPOCH - 1, 4, 1), Some(BTreeSet::new()), "one of an earlier epoch gets nothing");
            assert!(!ask(EPOCH, 4, 2).unwrap().is_empty());
        });
    }
}
