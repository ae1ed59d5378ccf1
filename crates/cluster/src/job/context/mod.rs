//! What the job's program works with: its node's [`NodeContext`], and the [`EpochContext`] of one epoch.

mod backlog;
mod publication;
mod query_index;
mod run_stats;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::{Gauges, Interrupted, Result, Scheduler, Team};
use thresh_pool::Pool;
use tokio::sync::watch;

pub(crate) use self::backlog::Backlog;
pub(crate) use self::publication::{FileVersion, Publication};
pub(crate) use self::query_index::QueryIndex;
pub(crate) use self::run_stats::{RunStats, Usage, resources_used};
use crate::config::{Config, Location};
use crate::control::progress::Reporter;
use crate::platform::{Disk, Network, Observer};
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::{JobUpdate, Phase, State};
use crate::protocol::view::{View, epoch_counter};
use crate::rpc::RpcClient;
use crate::source::Source;
use crate::store::Store;
use crate::store::replicator::{Replicator, Traffic, Turns, fit_partners};
use crate::store::submit::SubmitHandler;

/// The parts of a node that outlast its epochs.
pub(crate) struct NodeContext {
    pub config: Arc<Config>,
    pub store: Arc<Store>,
    /// The node's folder, which holds the checkpoints.
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    pub job_update: watch::Receiver<JobUpdate>,
    pub gauges: Arc<Gauges>,
    pub traffic: Arc<Traffic>,
    pub scheduler: Arc<dyn Scheduler>,
    pub pool: Arc<Pool>,
    pub observer: Arc<dyn Observer>,
    /// Takes batches from clients, once the present team is ready for them.
    pub submit_handler: watch::Sender<Option<Arc<SubmitHandler>>>,
    /// The batches that this node is to cut, which others may ask to take over.
    pub backlog: watch::Sender<Option<Arc<Backlog>>>,
    /// Answers lookups, once counting is over.
    pub query_index: Mutex<Option<Arc<QueryIndex>>>,
    /// The result files, once this node has taken part in publishing them.
    pub publication: Mutex<Option<Publication>>,
    pub run_stats: Mutex<RunStats>,
    pub leader_messages: Arc<AtomicU64>,
}

impl NodeContext {
    /// As last heard from the leader.
    pub fn sources(&self) -> Arc<Vec<Source>> {
        self.job_update.borrow().sources.clone().unwrap_or_default()
    }
}

/// One member's part in one epoch.
pub(crate) struct EpochContext {
    pub node: Arc<NodeContext>,
    pub team: Arc<Team>,
    pub view: View,
    /// The node number of each rank.
    pub members: Vec<usize>,
    pub locations: Vec<Location>,
    pub replicator: Arc<Replicator>,
    pub reporter: Reporter,
}

impl EpochContext {
    /// The whole team must call this.
    pub fn new(node: Arc<NodeContext>, team: Arc<Team>, view: View, reporter: Reporter) -> Result<Self> {
        let members = view.members(node.config.spec.peers.len());
        let locations = team.all_gather(node.config.location.clone())?;
        let [caller, prober] = [(); 2].map(|()| RpcClient::new(node.network.clone(), &node.config.spec.peers));
        let replicator = Replicator {
            caller,
            prober,
            link_timeout: view.link_timeout,
            epoch: view.epoch,
            rank: team.rank(),
            members: members.clone(),
            partners: fit_partners(team.rank(), &locations, |rank| view.suppliers.contains(&members[rank])),
            turns: Turns::default(),
            traffic: node.traffic.clone(),
            disk_timeout: view.disk_timeout(),
        };
        Ok(Self { node, team, view, members, locations, replicator: Arc::new(replicator), reporter })
    }

    pub fn config(&self) -> &Config {
        &self.node.config
    }

    /// The ranks that are in the team only for reads that no other node has.
    pub fn suppliers(&self) -> Vec<usize> {
        self.view.suppliers.iter().filter_map(|node| self.members.binary_search(node).ok()).collect()
    }

    /// Whether the job has two hosts, and this team has one.
    pub fn lacks_second_host(&self) -> bool {
        self.view.spans_hosts && !Location::span_hosts(&self.locations)
    }

    pub fn enter(&self, k: usize, phase: Phase) {
        let epoch = epoch_counter(self.view.epoch);
        tracing::debug!("node {} enters {phase} at k={k} in epoch {epoch}", self.config().node);
        self.reporter.enter(k, phase);
        self.node.run_stats.lock().enter(k, phase, self.usage());
    }

    /// What this node has used so far.
    pub fn usage(&self) -> Usage {
        Usage {
            epoch: epoch_counter(self.view.epoch),
            waited: self.team.time_at_barriers(),
            sent_bytes: self.node.network.sent_bytes(),
            cpu: resources_used().0,
        }
    }

    pub fn barrier(&self) -> Result<()> {
        self.team.all_reduce((), |(), ()| ())
    }

    pub fn sleep(&self, time: Duration) -> Result<()> {
        self.team.wait(async { tokio::time::sleep(time).await })
    }

    /// Ends the job. Gives what the program should return.
    pub fn fail(&self, outcome: Outcome) -> Interrupted {
        self.reporter.set_state(State::Reached(outcome));
        Interrupted::Dissolved
    }
}

impl thresh_assembly::Progress for EpochContext {
    fn begin_stage(&self, number: u16) {
        self.reporter.begin_stage(number);
    }

    fn set_course(&self, course: thresh_assembly::Course) {
        self.reporter.set_course(course);
    }

    fn enter(&self, k: usize, phase: Phase) {
        EpochContext::enter(self, k, phase);
    }

    fn expect(&self, units: usize) {
        self.reporter.expect(units);
    }

    fn advance(&self) {
        self.reporter.advance();
    }

    fn fail(&self, message: String) {
        EpochContext::fail(self, Outcome::Failed(message));
    }

    fn note_room(&self, room: thresh_assembly::Room) {
        self.node.observer.note_room(room);
    }

    fn note_scatter(&self, received_bytes: u64, sent_frames: u64, sent_bytes: u64) {
        let load = &mut self.node.run_stats.lock().load;
        load.received_bytes += received_bytes;
        load.insert_messages += sent_frames;
        load.insert_message_bytes += sent_bytes;
    }

    fn note_inserts(&self, inserts: u64) {
        self.node.run_stats.lock().load.inserts = inserts;
    }
}
