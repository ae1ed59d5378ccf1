//! A node: its parts put together, and the answers that it gives.

mod leaving;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use thresh_exchange::Interrupted;
use thresh_reads::Batch;
use thresh_transport::Stream;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::config::Config;
use crate::control::coordinator::Event;
use crate::control::discovery::Discovery;
use crate::control::ending::Ending;
use crate::control::follower::Follower;
use crate::control::leader::Leader;
use crate::control::manifest::{ManifestFile, SavedJob};
use crate::control::progress::Progress;
use crate::control::raft::RaftNode;
use crate::copier::Copier;
use crate::epochs::{Epochs, PendingLinks};
use crate::greeting::Greeting;
use crate::job::context::{NodeContext, RunStats};
use crate::lookups::Lookups;
use crate::out;
use crate::platform::Platform;
use crate::protocol::encoding::ResponseEncoder;
use crate::protocol::job_state::{Outcome, STOPPED};
use crate::protocol::messages::{GATHERING, State};
use crate::protocol::raft::VoterId;
use crate::protocol::status::{Role, Status};
use crate::protocol::{Durability, Purpose, Request, Response, ScanId};
use crate::provenance::ReadLane;
use crate::rpc::{self, CALL_LIMIT, Caller, RpcClient};
use crate::source::{BatchId, BatchVersion, Source, SourceChecksum, SourceId};
use crate::store::Store;
use crate::store::submit::SubmitHandler;

/// A batch that comes while the team is forming waits this long for the team to be ready.
const SUBMIT_WAIT: Duration = Duration::from_millis(500);
/// After the end, voters stay up to this long, so that whoever has yet to hear of it can. Those
/// that are turned away at the start stay for the whole gathering, or a latecomer would find nobody to tell it why.
const LINGER: Duration = Duration::from_secs(1);
/// A node looks this often for files that have been deleted from its folder.
const FOLDER_CHECK: Duration = Duration::from_secs(10);
/// No stream may have more batches, because the inventory of batches has a bit for each.
const MOST_BATCHES: u64 = 1 << 26;

/// One process of a job. Give it its connections with [`Node::accept`], while [`Node::run`] runs.
pub struct Node {
    context: Arc<NodeContext>,
    platform: Platform,
    greeting: Greeting,
    raft: Arc<RaftNode>,
    discovery: Arc<Discovery>,
    leader: Arc<Leader>,
    follower: Arc<Follower>,
    copier: Arc<Copier>,
    ending: Ending,
    /// See [`Node::must_keep_record`].
    must_keep_record: AtomicBool,
    pending_links: Arc<PendingLinks>,
    encoder: Arc<ResponseEncoder>,
    clients_room: rpc::ClientsRoom,
    /// Forwarded batches have connections of their own, so that they cannot delay this node's heartbeats.
    batch_forwarder: RpcClient,
    lookups: Lookups,
    /// The nodes to which this one is trying to make a new connection, since a client cannot.
    doubted: Mutex<BTreeSet<usize>>,
}

impl Node {
    /// Reads and checks what is on the node's disk.
    pub async fn start(config: Config, platform: Platform) -> io::Result<Arc<Self>> {
        Self::start_counting(config, platform, Arc::default()).await
    }

    /// The same, while it counts the records that it has checked.
    pub(crate) async fn start_counting(
        config: Config,
        platform: Platform,
        checked: Arc<AtomicU64>,
    ) -> io::Result<Arc<Self>> {
        let (nodes, config) = (config.spec.peers.len(), Arc::new(config));
        let (own, incarnation, job_id) = (platform.clone(), config.incarnation, config.job_id);
        let open = move || {
            io::Result::Ok((Store::open(own.clone(), incarnation, checked)?, ManifestFile::open(own, job_id, nodes)?))
        };
        let (store, manifest) = platform.scheduler.offload(open).await?;
        let (store, manifest) = (Arc::new(store), Arc::new(manifest));

        let (job_update, rpc) =
            (watch::Sender::default(), Arc::new(RpcClient::of_node(platform.network.clone(), &config)));
        let context = Arc::new(NodeContext {
            config: config.clone(),
            store,
            manifest: manifest.clone(),
            disk: platform.disk.clone(),
            network: platform.network.clone(),
            rpc: rpc.clone(),
            job_update: job_update.subscribe(),
            gauges: Arc::default(),
            traffic: Arc::default(),
            scheduler: platform.scheduler.clone(),
            pool: config.workload(0).pool(config.memory, &config.spill_dir).overflowing_to(config.overflow_dir.clone()),
            observer: platform.observer.clone(),
            stamper: platform.stamper,
            compared_files: Mutex::default(),
            has_compared_assemblies: Default::default(),
            attempts: Default::default(),
            submit_handler: watch::Sender::new(None),
            backlog: watch::Sender::new(None),
            incoming_copies: Default::default(),
            query_index: Mutex::default(),
            publication: Mutex::default(),
            first_out: Default::default(),
            run_stats: Mutex::new(RunStats::new()),
            leader_messages: Arc::default(),
        });
        let raft = Arc::new(RaftNode::new(VoterId { node: config.node, incarnation }, rpc.clone()));
        let (contact, messages) = (watch::Sender::default(), context.leader_messages.clone());
        let leader = Arc::new(Leader::new(config.clone(), raft.clone(), rpc.clone(), contact.subscribe(), messages));
        let (gauges, traffic) = (context.gauges.clone(), context.traffic.clone());
        let storage = (context.store.clone(), context.pool.clone());
        let progress = Arc::new(Progress::new(&config, gauges, traffic, storage, platform.observer.clone()));
        let follower = Arc::new(Follower {
            store: context.store.clone(),
            scheduler: platform.scheduler.clone(),
            config: config.clone(),
            rpc,
            progress,
            manifest,
            job_update,
            contact,
            heartbeats_sent: 0.into(),
            success: watch::Sender::default(),
            is_superseded: false.into(),
            network: platform.network.clone(),
            ip: Default::default(),
        });
        let discovery =
            Arc::new(Discovery { config, raft: raft.clone(), leader: leader.clone(), follower: follower.clone() });
        let batch_forwarder = follower.rpc.unconnected();
        let ending = Ending::new(context.config.clone(), follower.rpc.clone());
        let greeting = Greeting::of_node(&context.config);
        let lookups = Lookups::new(context.clone(), follower.progress.clone());
        Ok(Arc::new(Self {
            clients_room: rpc::ClientsRoom::of(&context.config),
            context,
            platform,
            greeting,
            raft,
            discovery,
            leader,
            copier: Arc::new(Copier::new(follower.clone())),
            follower,
            ending,
            must_keep_record: true.into(),
            pending_links: Arc::default(),
            encoder: Arc::default(),
            batch_forwarder,
            lookups,
            doubted: Mutex::default(),
        }))
    }

    /// How the job stands, if this node is its leader.
    pub fn status(&self) -> Option<Status> {
        if let Response::Status(status) = self.leader.status() { Some(*status) } else { None }
    }

    /// The id of the job that this node's manifest is of.
    pub fn job(&self) -> Option<u64> {
        self.follower.manifest.latest().map(|manifest| manifest.job)
    }

    /// What this node's manifest says, with the last team that it has heard of.
    pub fn saved_job(&self) -> Option<SavedJob> {
        self.follower.manifest.latest().map(SavedJob::of)
    }

    /// The checksum of each source, once a team with this node has had all reads.
    pub fn sealed(&self) -> watch::Receiver<Option<BTreeMap<SourceId, SourceChecksum>>> {
        self.follower.manifest.sealed.subscribe()
    }

    /// Whether it could read all the bindings in its folder when it started.
    pub fn was_read_whole(&self) -> bool {
        self.context.store.was_read_whole()
    }

    /// Whether a node may have missed the success that [`Node::run`] has returned, so that the next command of this one
    /// must have the job among its [`Config::finished_jobs`].
    pub fn must_keep_record(&self) -> bool {
        self.must_keep_record.load(Relaxed)
    }

    /// The files that this node has named, and that are not known to hold the reads with which the job has succeeded. That
    /// is this node's success only if each [is unchanged](ReadLane::is_unchanged).
    pub fn doubted_files(&self, outcome: &Outcome) -> Vec<ReadLane> {
        let Outcome::Published(success) = outcome else { return Vec::new() };
        self.context.compared_files.lock().doubted(&self.context.config.inputs, &success.files)
    }

    /// Whether the assemblies that this node sees have been compared with those that its job evaluates.
    pub fn has_compared_assemblies(&self) -> bool {
        self.context.has_compared_assemblies.load(Relaxed)
    }

    /// Works until the job ends. `on_end` hears how at once; the node may then stay a moment to tell others. If it has
    /// failed, and the other side of a partition succeeds meanwhile, `on_end` hears of that too.
    ///
    /// `on_end` gives `false` if it has failed to record a success. The other nodes then keep their records.
    pub async fn run(&self, mut on_end: impl FnMut(&Outcome) -> bool) -> Outcome {
        let epochs = Epochs {
            node_context: self.context.clone(),
            link_readers: self.platform.link_readers.clone(),
            pending_links: self.pending_links.clone(),
            progress: self.follower.progress.clone(),
            manifest: self.follower.manifest.clone(),
        };
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(self.discovery.clone().run());
        tasks.spawn(self.leader.clone().run());
        tasks.spawn(self.follower.manifest.clone().keep_saving());
        tasks.spawn(self.follower.progress.clone().keep_measuring(self.platform.scheduler.clone()));
        tasks.spawn(epochs.run());
        tasks.spawn(self.copier.clone().run());
        tasks.spawn(guard_folder(self.context.clone(), self.follower.clone()));
        tasks.spawn(confirm_pipes(self.follower.clone()));
        tasks.spawn(patrol(self.context.clone(), self.follower.progress.clone()));
        // A node that cannot write might be left out of the team before it had listed what it has found.
        if self.context.store.has_gaps() && !self.context.config.lacks_folder {
            tasks.spawn(self.context.store.clone().watch_gaps());
        }
        let first = self.follower.run().await;
        let outcome = self.end(first.clone(), &mut on_end).await;
        match self.follower.success_despite(&first).await {
            Some(success) => self.end(Outcome::Published(success), on_end).await,
            None => outcome,
        }
    }

    /// Acts on the job's outcome, tells others of it, and gives this node's own.
    async fn end(&self, mut outcome: Outcome, on_end: impl FnOnce(&Outcome) -> bool) -> Outcome {
        let (config, peers) = (&self.context.config, &self.context.config.spec.peers);
        if let Outcome::Published(success) = outcome {
            let limit =
                if config.spec.keep_state { self.context.job_update.borrow().view.disk_timeout() } else { LINGER };
            let _ = timeout(limit, self.follower.manifest.note_success(peers.len())).await;
            let job = self.follower.manifest.latest().unwrap_or_default().key();
            outcome = out::finish(config, job, success);
        } else if self.follower.manifest.inspect(|it| it.arguments.awaits_mending()) == Some(true) {
            // Only the manifest can tell the next command that it may name mended files.
            let limit = self.context.job_update.borrow().view.disk_timeout();
            let _ = timeout(limit, self.follower.manifest.await_latest()).await;
        }
        let is_stopped = matches!(&outcome, Outcome::Refused(why) if why == STOPPED);
        if is_stopped {
            out::note_stop(config, &self.follower.manifest.latest().unwrap_or_default());
        }
        let has_recorded = on_end(&outcome);
        let (last, success) = (self.context.job_update.borrow().clone(), self.follower.success.borrow().clone());
        let has_clients = config.spec.serve || self.context.sources().iter().any(Source::is_stream);
        // A node that has given up by itself has no end to tell. If it stayed, the others might publish before its exit.
        let has_given_up = matches!(outcome, Outcome::Failed(_)) && last.outcome.is_none();
        self.note_end().await;
        if has_given_up && config.spec.own_inputs && !self.follower.contact.borrow().knows_of_crash {
            let _ = timeout(LINGER, self.follower.manifest.note_loss_of_touch()).await;
        }
        let may_be_asked = !has_given_up && (has_clients || success.is_none() || last.view.absent != last.unheard);
        let is_voter = self.raft.group().is_some_and(|group| group.voters().0.iter().any(|id| id.node == config.node));
        let linger = async {
            // A lone node has no other node to tell, but its answer to a closing or a stop may still be on its way out.
            if is_voter && may_be_asked && (peers.len() > 1 || has_clients) {
                let was_turned_away = last.job == 0 && !matches!(outcome, Outcome::Published(_));
                tokio::time::sleep(if was_turned_away { GATHERING } else { self.lingering() }).await;
            }
        };
        let spread = async {
            if let Some((job, success)) = self.job().zip(success).filter(|_| matches!(outcome, Outcome::Published(_))) {
                self.must_keep_record.store(!self.ending.spread(&last, job, success, has_recorded).await, Relaxed);
            }
        };
        tokio::join!(biased; linger, spread);
        let link_timeout = self.context.job_update.borrow().view.link_timeout;
        let _ = timeout(2 * link_timeout, self.await_exits_on_standby()).await;
        outcome
    }

    /// A node that was left out for its slow network needs longer than the others to hear of the end. So the leader
    /// stays until those on standby have gone. A node that has given up by itself has no end to tell, even if it has been
    /// elected since.
    async fn await_exits_on_standby(&self) {
        for node in self.status().iter().filter(|status| status.outcome.is_some()).flat_map(|status| &status.nodes) {
            while node.role == Role::Standby
                && node.node != self.context.config.node
                && self.follower.rpc.call(node.node, &Request::Ping).await.is_ok()
            {
                tokio::time::sleep(LINGER / 10).await;
            }
        }
    }

    /// A node that misses the end of a job that serves lookups cannot tell it from a loss, and fails. So those that are
    /// absent, perhaps only just reconnected, get as long as a link may be silent.
    fn lingering(&self) -> Duration {
        let view = &self.context.job_update.borrow().view;
        if self.context.config.spec.serve && !view.absent.is_empty() { view.link_timeout.max(LINGER) } else { LINGER }
    }

    /// Serves a connection from another node or a client.
    pub async fn accept(self: Arc<Self>, mut stream: Stream) {
        let has_ended = self.follower.contact.borrow().has_ended;
        match self.greeting.answer(&mut stream, has_ended).await {
            Ok((Purpose::Link { job, epoch, from }, _)) => self.pending_links.arrive(job, epoch, from, stream),
            Ok((purpose, is_client)) => {
                let answer = |request, caller| self.clone().answer(purpose, request, caller);
                let room = is_client.then_some(&self.clients_room);
                rpc::serve(stream, &self.context.traffic.received, &self.encoder, room, answer).await;
            }
            Err(error) => tracing::debug!("a connection ended before its greeting: {error}"),
        }
    }

    async fn answer(self: Arc<Self>, purpose: Purpose, request: Request, caller: Caller) -> Response {
        let context = &self.context;
        if let Purpose::CallsForOut { node, digest } = purpose
            && self.follower.manifest.inspect(|it| it.has_other_out(node, digest)) == Some(true)
        {
            return Response::Later(format!(
                "node {node} has another OUT in this job; give each job its own name, or give the client the job's -o OUT \
                 as well as its --state-dir"
            ));
        }
        self.follower.note_caller(&request);
        match request {
            Request::Ping => Response::Done,
            Request::Echo(bytes) => Response::Echo(bytes),
            Request::Inputs => {
                let inputs = context.config.inputs.clone();
                Response::Inputs(self.platform.scheduler.offload(|| crate::ShownInputs::of(inputs)).await)
            }
            Request::JobUpdate => self.job_update(),
            Request::CheckLink { to, limit } => self.check_link(to, limit, &Request::LARGE_PING).await,
            Request::Forward { to, request } => self.forward(to, &request, &caller).await,
            Request::Supersede { out } if context.config.force && out == context.config.out => {
                self.follower.is_superseded.store(true, Relaxed);
                Response::Done
            }
            Request::Supersede { .. } => Response::Refused("it has no --force, or another OUT".to_owned()),
            Request::Presence { .. } => Response::Presence(Box::new(self.discovery.presence())),
            Request::Raft { group, to, request } => {
                Response::Raft(Box::new(self.raft.answer(group, to, *request).await))
            }
            // Another group has finished the job, so the sender may be meant for the next.
            Request::Heartbeat(_)
                if self.follower.success.borrow().is_some() && self.status().is_some_and(|it| it.outcome.is_none()) =>
            {
                Response::NotLeader(None)
            }
            Request::Heartbeat(heartbeat) => match self.leader.heartbeat(*heartbeat).await {
                Response::NotLeader(None) if self.follower.contact.borrow().knows_of_crash => Response::LeaderCrashed,
                answer => answer,
            },
            Request::Succeeded { from, job, success } if self.follower.own_job().is_some_and(|own| own.job == job) => {
                self.follower.success.send_replace(Some(success));
                self.ending.acknowledge(from).await
            }
            Request::Succeeded { .. } => Response::Refused("it may be meant for the next job".to_owned()),
            Request::Status => self.leader.status(),
            Request::StillSubmitting => self.leader.tell(Event::ClientSeen),
            Request::Stop => self.leader.stop().await,
            Request::Close { source, checksum, audience } => self.leader.close(source, checksum, audience).await,
            Request::Submit { epoch, id, batch } => self.submit(epoch, id, batch).await,
            Request::Bind { epoch, source, bindings } => {
                self.in_epoch(epoch, source, &caller, |it, stream| async move { it.bind(&stream, bindings).await })
                    .await
            }
            Request::Holds { epoch, source, batches } => {
                self.in_epoch(epoch, source, &caller, |it, _| async move { it.holds(source, batches).await }).await
            }
            Request::PrepareClose { epoch, source, digests } => {
                self.in_epoch(
                    epoch,
                    source,
                    &caller,
                    |it, stream| async move { it.prepare_close(&stream, digests).await },
                )
                .await
            }
            Request::Replicate { epoch, version, batch, durability } => {
                self.store_replica(epoch, version, batch, durability).await
            }
            Request::Sync => context
                .store
                .sync()
                .await
                .map_or_else(|error| context.blame_own_disk(None, &error), |()| Response::Done),
            Request::Spare { job, request } => self.copier.answer(job, request).await,
            Request::Copy { key, version, part, body } => {
                let limit = context.job_update.borrow().view.disk_timeout();
                context.incoming_copies.take(&context.scheduler, limit, (key, version), (part, body)).await
            }
            Request::Steal { scan, batch, rank } => self.give_away(scan, batch, rank).await,
            Request::Directory | Request::Lookup { .. } if !context.config.spec.serve => {
                Response::Refused("this job keeps no table for lookups; start it with --serve".to_owned())
            }
            Request::Directory => {
                let job = context.job_update.borrow().job;
                let answer = self.if_still_serving(job, self.lookups.directory()).await;
                // A client that names an OUT means whichever job has that. A job that no team has saved may be drawn anew.
                let is_saved = self.follower.progress.report().job == Some(job);
                if purpose == Purpose::Calls && is_saved { Response::OfJob(job, Box::new(answer)) } else { answer }
            }
            Request::IsServing { job } => self.leader.is_serving(job),
            Request::Lookup { plan, keys } => {
                self.lookups.look_up(plan, keys, &caller).await.map_or_else(Response::Later, Response::Counts)
            }
        }
    }

    /// Only the leader knows that the job has not been stopped. After that, a client may mean the next job of this name.
    async fn if_still_serving(&self, job: u64, directory: Response) -> Response {
        let Response::Directory(_) = directory else { return directory };
        match self.follower.ask_leader(Request::IsServing { job }).await {
            Some(Response::Done) => directory,
            Some(later @ Response::Later(_)) => later,
            _ => Response::Later(format!("node {} is out of touch with the leader", self.context.config.node)),
        }
    }

    /// A node that is late for the pass needs help the most, so it begins the pass before it answers.
    async fn give_away(&self, scan: ScanId, batch: usize, rank: usize) -> Response {
        let (mut backlogs, limit) =
            (self.context.backlog.subscribe(), self.context.job_update.borrow().view.link_timeout);
        let begun = backlogs.wait_for(|backlog| backlog.as_ref().is_some_and(|backlog| backlog.id >= scan));
        match timeout(limit, async { begun.await.ok()?.clone() }).await {
            Ok(Some(backlog)) if backlog.grant(scan, batch, rank) => Response::Done,
            _ => Response::Refused("the batch is taken".to_owned()),
        }
    }

    /// A node that is cut off from the leader does not pass on what it knows, which may be long out of date.
    fn job_update(&self) -> Response {
        let latest = self.context.job_update.borrow().clone();
        let is_current =
            latest.outcome.is_some() || self.follower.contact.borrow().leader(&self.context.config).is_some();
        // A job that no disk has may be drawn anew, and a client's stream would then be of no job.
        let is_saved = self.follower.progress.report().job.is_some()
            || self.follower.manifest.has_saved(latest.job)
            || self.follower.contact.borrow().has_job_begun;
        if !is_current {
            Response::NotLeader(None)
        } else if is_saved || latest.job == 0 || latest.outcome.is_some() {
            Response::JobUpdate(Box::new(latest))
        } else {
            Response::Later(format!("node {} has not saved the job yet", self.context.config.node))
        }
    }

    /// It makes a new connection, because an old one may lead to a process that has since been replaced.
    async fn check_link(&self, to: usize, limit: Duration, ping: &Request) -> Response {
        let rpc = self.follower.rpc.unconnected();
        match rpc.call_within(limit, to, ping).await {
            Ok(Response::Echo(_)) => Response::Done,
            answer => answer.unwrap_or_else(|error| Response::Later(error.to_string())),
        }
    }

    async fn forward(self: &Arc<Self>, to: usize, request: &[u8], caller: &Caller) -> Response {
        let Ok(request) = postcard::from_bytes(request) else {
            return Response::Refused("the request to be forwarded is malformed".to_owned());
        };
        if matches!(request, Request::Ping | Request::Echo(_)) && self.context.config.spec.serve {
            tokio::spawn(self.clone().ensure_reachable(to, Request::clone(&request)));
        }
        let rpc = if Request::is_bulky(&request) { &self.batch_forwarder } else { &self.follower.rpc };
        let answer =
            caller.keep_waiting(|| rpc.is_advancing(to), rpc.call_unless_still(CALL_LIMIT, to, &request)).await;
        answer.unwrap_or_else(|error| {
            Response::Later(format!("node {} cannot reach node {to}: {error}", self.context.config.node))
        })
    }

    /// A member that takes no new connections could work on with its old ones, but would answer no lookups. So if this
    /// node can no more get a client's `ping` through to it than the client, it reports the link as broken.
    async fn ensure_reachable(self: Arc<Self>, node: usize, ping: Request) {
        let Some(handler) = self.context.submit_handler.borrow().clone() else { return };
        let peer = handler.replicator.members.binary_search(&node).ok().filter(|_| node != self.context.config.node);
        let Some(peer) = peer.filter(|_| self.doubted.lock().insert(node)) else { return };
        if let Response::Later(cause) = self.check_link(node, handler.replicator.link_timeout, &ping).await {
            handler.interrupter.interrupt(Interrupted::Link { peer, cause: format!("no new connection: {cause}") });
        }
        self.doubted.lock().remove(&node);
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
        self.context.traffic.count_batch();
        match (self.stream_handler(epoch, id.source).await, Batch::decode(batch)) {
            (Err(answer), _) => answer,
            (_, Err(damage)) => Response::Refused(format!("batch {} is malformed: {damage}", id.ordinal)),
            _ if id.ordinal >= MOST_BATCHES => {
                Response::Refused("too many batches; use a larger --batch-size".to_owned())
            }
            (Ok((handler, stream)), Ok(batch)) => handler.save(&stream, id.ordinal, batch).await,
        }
    }

    /// Answers a request that a client makes of all members of one epoch. The client waits for as long as the disk may take, since
    /// each retry would only queue another sync.
    async fn in_epoch<F: Future<Output = Response>>(
        &self,
        epoch: u64,
        source: SourceId,
        caller: &Caller,
        answer: impl FnOnce(Arc<SubmitHandler>, Source) -> F,
    ) -> Response {
        match self.stream_handler(epoch, source).await {
            Ok((handler, stream)) if handler.replicator.epoch == epoch => {
                caller.keep_waiting(|| self.context.store.is_disk_busy(), answer(handler, stream)).await
            }
            Ok(_) => Response::Later("the epoch is over".to_owned()),
            Err(answer) => answer,
        }
    }

    /// Stores a replica for a fellow member of the present team.
    async fn store_replica(&self, epoch: u64, version: BatchVersion, batch: Bytes, durability: Durability) -> Response {
        self.context.traffic.count_batch();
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
            Err(error) => self.context.blame_own_disk(Some(epoch), &error),
        }
    }
}

/// Saves again what is deleted from the node's folder, in a team or not. A node that cannot has a broken disk.
async fn guard_folder(context: Arc<NodeContext>, follower: Arc<Follower>) {
    loop {
        tokio::time::sleep(FOLDER_CHECK).await;
        if follower.contact.borrow().has_ended {
            return;
        }
        if let Err(error) = context.store.restore_folder(context.manifest.clone().restore()).await {
            context.blame_own_disk(None, &error);
        }
    }
}

/// Tells any leader that waits for a pipe of this process what that has brought.
async fn confirm_pipes(follower: Arc<Follower>) {
    let mut updates = follower.job_update.subscribe();
    let awaited = || follower.manifest.inspect(|it| follower.config.pipe_checksums.awaited_by(it)).flatten();
    while updates.changed().await.is_ok() {
        while let Some((source, checksum)) = awaited() {
            follower.ask_leader(Request::closing(source, checksum)).await;
            tokio::time::sleep(LINGER).await;
        }
    }
}

/// Looks for damage to the node's batches, in a team or not. To those of files only while the job waits, since the patrol takes
/// them out of the page cache. The next team replaces what it drops, and without one the other holder's copier does.
async fn patrol(context: Arc<NodeContext>, progress: Arc<Progress>) {
    let reports = progress.state_changes();
    let is_guarded = |source| {
        matches!(reports.borrow().state, State::AwaitingStreams | State::Paused(_) | State::Published)
            || context.manifest.inspect(|it| it.source(source).is_some_and(Source::is_stream)) == Some(true)
    };
    context.store.patrol(is_guarded, |damage| _ = context.blame_own_disk(None, &damage)).await;
}
