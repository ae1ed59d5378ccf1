//! A node: its parts put together, and the answers that it gives.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use thresh_council::{Council, Peers, RaftCouncil, Slate};
use thresh_exchange::{Gauges, Interrupted};
use thresh_reads::Batch;
use thresh_transport::Stream;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::config::Config;
use crate::control::coordinator::Event;
use crate::control::diary::Diary;
use crate::control::follower::Follower;
use crate::control::leader::Leader;
use crate::control::progress::Progress;
use crate::control::seat::{CouncilCalls, CouncilFile, seeds};
use crate::epochs::{Epochs, Lobby};
use crate::job::context::{NodeContext, QueryIndex, RunStats};
use crate::out;
use crate::platform::Platform;
use crate::protocol::job_state::{JobState, Outcome};
use crate::protocol::messages::GATHERING;
use crate::protocol::{Durability, Purpose, Request, Response};
use crate::rpc::{self, RpcClient};
use crate::source::{BatchDigests, BatchId, BatchVersion, Source, SourceId};
use crate::store::Store;
use crate::store::submit::SubmitHandler;

/// A batch that comes while the team is forming waits this long for the team to be ready.
const SUBMIT_WAIT: Duration = Duration::from_millis(500);
/// After the end, members of the council stay this long, so that whoever has yet to hear of it can. Those
/// that are turned away at the start stay for the whole gathering, or a latecomer would find nobody to tell it why.
const LINGER: Duration = Duration::from_secs(1);
/// No stream has more batches. It bounds the census, which has a bit for each.
const MOST_BATCHES: u64 = 1 << 26;

/// One process of a job. Give it its connections with [`Node::accept`], while [`Node::run`] runs.
pub struct Node {
    context: Arc<NodeContext>,
    platform: Platform,
    council: Arc<dyn Council<JobState>>,
    leader: Arc<Leader>,
    follower: Follower,
    lobby: Arc<Lobby>,
}

impl Node {
    /// Checks what is on the node's disk, and takes its place on the council or beside it.
    pub async fn start(config: Config, platform: Platform) -> io::Result<Arc<Self>> {
        Self::start_with(config, platform, |config, peers, slate| Arc::new(RaftCouncil::start(config, peers, slate)))
            .await
    }

    /// Like [`Node::start`], with another council in place of Raft.
    pub async fn start_with(
        config: Config,
        platform: Platform,
        council: impl FnOnce(thresh_council::Config, Arc<dyn Peers>, Arc<dyn Slate>) -> Arc<dyn Council<JobState>>,
    ) -> io::Result<Arc<Self>> {
        let config = Arc::new(config);
        let (own, incarnation) = (platform.clone(), config.incarnation);
        let open = move || {
            let store = Arc::new(Store::open(own.clone(), incarnation)?);
            io::Result::Ok((store.clone(), Arc::new(Diary::open(store, &*own.disk))))
        };
        let (store, diary) = platform.scheduler.offload(open).await?;

        let caller = Arc::new(RpcClient::new(platform.network.clone(), &config.spec.peers));
        let seat = thresh_council::Config {
            rank: config.node as u32,
            incarnation,
            nodes: config.spec.peers.len() as u32,
            seeds: seeds(&config.spec.peers).into_iter().map(|seed| seed as u32).collect(),
            job: config.job_id,
        };
        let council_file = Arc::new(CouncilFile::open(platform.clone())?);
        let council = council(seat, Arc::new(CouncilCalls(caller.clone())), council_file.clone());

        let (gauges, job_update) = (Arc::new(Gauges::default()), watch::Sender::default());
        let context = Arc::new(NodeContext {
            config: config.clone(),
            store,
            disk: platform.disk.clone(),
            network: platform.network.clone(),
            job_update: job_update.subscribe(),
            gauges: gauges.clone(),
            scheduler: platform.scheduler.clone(),
            pool: config.workload(0).pool(config.memory, &config.spill_dir),
            observer: platform.observer.clone(),
            submit_handler: watch::Sender::new(None),
            backlog: Mutex::default(),
            query_index: Mutex::default(),
            publication: Mutex::default(),
            run_stats: Mutex::new(RunStats::new()),
            leader_messages: Arc::default(),
        });
        let leader =
            Arc::new(Leader::new(config.clone(), council.clone(), caller.clone(), context.leader_messages.clone()));
        let progress = Arc::new(Progress::new(gauges, platform.observer.clone()));
        let follower = Follower {
            store: context.store.clone(),
            diary,
            config,
            council: council.clone(),
            council_file,
            caller,
            progress,
            job_update,
            job: OnceLock::new(),
        };
        Ok(Arc::new(Self { context, platform, council, leader, follower, lobby: Arc::default() }))
    }

    /// Works until the job ends. `on_end` hears how at once; the node may then stay a moment to tell others.
    pub async fn run(&self, on_end: impl FnOnce(&Outcome)) -> Outcome {
        let epochs = Epochs {
            node_context: self.context.clone(),
            network: self.platform.network.clone(),
            lobby: self.lobby.clone(),
            progress: self.follower.progress.clone(),
        };
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(self.leader.clone().run(self.context.job_update.clone()));
        tasks.spawn(self.follower.diary.clone().keep(self.context.job_update.clone()));
        tasks.spawn(epochs.run());
        let peers = &self.context.config.spec.peers;
        let outcome = self.follower.run(seeds(peers)).await;
        if matches!(outcome, Outcome::Published(_)) {
            out::finish(&self.context.config, self.context.job_update.borrow().job);
        }
        on_end(&outcome);
        let is_voter = self.council.watch().borrow().voters.contains(&(self.context.config.node as u32));
        if is_voter && peers.len() > 1 {
            let was_turned_away = self.context.job_update.borrow().version == 0;
            tokio::time::sleep(if was_turned_away { GATHERING } else { self.lingering() }).await;
        }
        outcome
    }

    /// A node that misses the end of a job that serves lookups cannot tell it from a loss, and fails. So those that are
    /// absent, perhaps only just reconnected, get as long as a link may be silent.
    fn lingering(&self) -> Duration {
        let view = &self.context.job_update.borrow().view;
        if self.context.config.spec.serve && !view.absent.is_empty() { view.link_timeout.max(LINGER) } else { LINGER }
    }

    /// Serves a connection from another node or a client.
    pub async fn accept(self: Arc<Self>, mut stream: Stream) {
        match rpc::greet(&mut stream).await {
            Ok(Purpose::Link { job, epoch, from }) => self.lobby.arrive(job, epoch, from, stream),
            Ok(Purpose::Calls) => rpc::serve(stream, |request| self.clone().answer(request)).await,
            Err(error) => tracing::debug!("a connection ended before its greeting: {error}"),
        }
    }

    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let context = &self.context;
        match request {
            Request::Ping => Response::Done,
            Request::JobUpdate => Response::JobUpdate(context.job_update.borrow().clone()),
            Request::Council(message) => Response::Council(self.council.handle(message.into()).await.into()),
            Request::Heartbeat(heartbeat) => self.leader.heartbeat(*heartbeat).await,
            Request::Status => self.direct(self.leader.status()),
            Request::StillSubmitting => self.direct(self.leader.tell(Event::ClientSeen)),
            Request::Stop => self.direct(self.leader.stop().await),
            Request::Close { source, checksum } => self.direct(self.leader.close(source, checksum).await),
            Request::Submit { epoch, id, batch } => self.submit(epoch, id, batch).await,
            Request::PrepareClose { epoch, source, digests } => self.prepare_close(epoch, source, digests).await,
            Request::Replicate { epoch, version, batch, durability } => {
                self.store_replica(epoch, version, batch, durability).await
            }
            Request::Steal { scan, batch, rank } => match &*context.backlog.lock() {
                Some(backlog) if backlog.grant(scan, batch, rank) => Response::Done,
                _ => Response::Refused("the batch is taken".to_owned()),
            },
            Request::Directory | Request::Lookup { .. } if !context.config.spec.serve => {
                Response::Refused("this job keeps no table for lookups; start it with --serve".to_owned())
            }
            Request::Directory => self
                .query_index()
                .map_or_else(Response::Later, |query_index| Response::Directory(query_index.directory.clone())),
            Request::Lookup { plan, keys } => {
                self.look_up(plan, keys).await.map_or_else(Response::Later, Response::Counts)
            }
        }
    }

    fn query_index(&self) -> Result<Arc<QueryIndex>, String> {
        self.context.query_index.lock().clone().ok_or_else(|| "counting is not over".to_owned())
    }

    async fn look_up(&self, plan: u64, keys: Bytes) -> Result<Vec<u64>, String> {
        let query_index = self.query_index()?;
        let asked = query_index.clone();
        let counts = self.context.scheduler.offload(move || asked.look_up(plan, &keys)).await;
        if let (Err(cause), Some(handler)) = (&counts, &*self.context.submit_handler.borrow())
            && query_index.is_damaged.load(Relaxed)
        {
            handler.interrupter.interrupt(Interrupted::Local(cause.clone()));
        }
        counts
    }

    /// Only voters hear of the leader from the council. Without this, a client could ask hundreds of nodes in vain.
    fn direct(&self, answer: Response) -> Response {
        let heard = self.context.job_update.borrow();
        let is_news = heard.version != 0 && heard.leader != self.context.config.node;
        match answer {
            Response::NotLeader(None) if is_news => Response::NotLeader(Some(heard.leader)),
            answer => answer,
        }
    }

    /// Finds the stream that a client names, and the handler of the client's epoch or of a later one.
    async fn stream_handler(&self, epoch: u64, id: SourceId) -> Result<(Arc<SubmitHandler>, Source), Response> {
        let mut handlers = self.context.submit_handler.subscribe();
        let opened =
            handlers.wait_for(|handler| handler.as_ref().is_some_and(|handler| handler.replicator.epoch >= epoch));
        let Ok(Some(handler)) = timeout(SUBMIT_WAIT, async { opened.await.ok()?.clone() }).await else {
            return Err(Response::Later("the team is not ready".to_owned()));
        };
        let stream = self.context.sources().iter().find(|source| source.id == id && source.is_stream()).cloned();
        Ok((handler, stream.ok_or_else(|| Response::Refused("the job has no such stream".to_owned()))?))
    }

    async fn submit(&self, epoch: u64, id: BatchId, batch: Bytes) -> Response {
        match (self.stream_handler(epoch, id.source).await, Batch::decode(batch)) {
            (Err(answer), _) => answer,
            (_, Err(damage)) => Response::Refused(format!("batch {} is malformed: {damage}", id.ordinal)),
            _ if id.ordinal >= MOST_BATCHES => {
                Response::Refused("too many batches; use a larger --batch-size".to_owned())
            }
            (Ok((handler, stream)), Ok(batch)) => handler.submit(&stream, id.ordinal, batch).await,
        }
    }

    async fn prepare_close(&self, epoch: u64, source: SourceId, digests: BatchDigests) -> Response {
        match self.stream_handler(epoch, source).await {
            Ok((handler, stream)) if handler.replicator.epoch == epoch => handler.prepare_close(&stream, digests).await,
            Ok(_) => Response::Later("the epoch is over".to_owned()),
            Err(answer) => answer,
        }
    }

    /// Stores a replica for a fellow member of the present team.
    async fn store_replica(&self, epoch: u64, version: BatchVersion, batch: Bytes, durability: Durability) -> Response {
        let Some(batch) = Batch::decode(batch).ok().filter(|batch| batch.digest() == version.digest) else {
            return Response::Later("a replica was damaged on its way".to_owned());
        };
        // The store's fence is not enough, since that of a new process may be behind.
        let (is_member, limit) = {
            let heard = self.context.job_update.borrow();
            (heard.admitted && heard.view.epoch == epoch, heard.view.disk_timeout())
        };
        let put = move |store: &Store| store.put(epoch, version, false, &batch);
        match if is_member { self.context.store.write(put, durability, limit).await } else { Ok(false) } {
            Ok(true) => Response::Done,
            Ok(false) => Response::Later("the epoch is over".to_owned()),
            Err(error) => {
                // The sender blames the link, and of its two ends the leader could pick the wrong one.
                if let Some(handler) =
                    self.context.submit_handler.borrow().as_ref().filter(|handler| handler.replicator.epoch == epoch)
                {
                    handler.interrupter.interrupt(Interrupted::Local(error.to_string()));
                }
                Response::Later(error.to_string())
            }
        }
    }
}
