//! A node: its parts put together, and run to the end of its job.

mod answers;
mod leaving;
mod opening;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::config::Config;
use crate::control::discovery::Discovery;
use crate::control::ending::Ending;
use crate::control::follower::Follower;
use crate::control::leader::Leader;
use crate::control::manifest::SavedJob;
use crate::control::progress::Progress;
use crate::control::raft::RaftNode;
use crate::copier::Copier;
use crate::epochs::{Epochs, PendingLinks};
use crate::greeting::Greeting;
use crate::job::context::{RunStats, StepLog};
use crate::job::node_context::NodeContext;
use crate::lookups::Lookups;
use crate::out;
use crate::platform::Platform;
use crate::protocol::encoding::ResponseEncoder;
use crate::protocol::job_state::{Outcome, STOPPED};
use crate::protocol::messages::GATHERING;
use crate::protocol::raft::VoterId;
use crate::protocol::status::{Role, Status};
use crate::protocol::{Request, Response};
use crate::provenance::ReadLane;
use crate::rpc::{self, RpcClient};
use crate::source::{Source, SourceChecksum, SourceId};

/// After the end, voters stay up to this long, so that whoever has yet to hear of it can. Those
/// that are turned away at the start stay for the whole gathering, or a latecomer would find nobody to tell it why.
const LINGER: Duration = Duration::from_secs(1);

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
        thresh_reads::url::retry_for(config.pause_limit);
        let (incarnation, config) = (config.incarnation, Arc::new(config));
        let (store, manifest) = opening::open_folder(&config, &platform, checked).await?;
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
            backlog: Default::default(),
            incoming_copies: Default::default(),
            query_index: Mutex::default(),
            publication: Mutex::default(),
            first_out: Default::default(),
            run_stats: Mutex::new(RunStats::new(StepLog::new(config.threads, platform.core_times))),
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
            job_found_in_out: Default::default(),
            is_superseded: false.into(),
            network: platform.network.clone(),
            ip: Default::default(),
        });
        let discovery = Arc::new(Discovery {
            config,
            raft: raft.clone(),
            leader: leader.clone(),
            follower: follower.clone(),
            pause: Mutex::default(),
        });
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
        tasks.spawn(upkeep::guard_folder(self.context.clone(), self.follower.clone()));
        tasks.spawn(upkeep::confirm_pipes(self.follower.clone()));
        tasks.spawn(upkeep::patrol(self.context.clone(), self.follower.progress.clone()));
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
            let job = *self.follower.job_found_in_out.lock();
            let job = job.unwrap_or_else(|| self.follower.manifest.latest().unwrap_or_default().key());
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
}
