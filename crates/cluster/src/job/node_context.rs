//! What a node shares with the program of each epoch.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use thresh_exchange::{Gauges, Interrupted, Scheduler, Team};
use thresh_pool::Pool;
use thresh_reads::Stamper;
use tokio::sync::watch;

use super::context::{Counters, OutState, Publication, QueryIndex, RunStats};
use super::{IncomingCopies, LatestBacklog};
use crate::config::Config;
use crate::control::manifest::ManifestFile;
use crate::platform::{Disk, Network, Observer};
use crate::protocol::Response;
use crate::protocol::messages::JobUpdate;
use crate::protocol::view::{View, epoch_counter};
use crate::provenance::ComparedFiles;
use crate::rpc::RpcClient;
use crate::source::Source;
use crate::store::Store;
use crate::store::replicator::Traffic;
use crate::store::submit::SubmitHandler;

/// The parts of a node that outlast its epochs.
pub(crate) struct NodeContext {
    pub config: Arc<Config>,
    pub store: Arc<Store>,
    pub manifest: Arc<ManifestFile>,
    /// The node's folder, which holds the checkpoints.
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    pub rpc: Arc<RpcClient>,
    pub job_update: watch::Receiver<JobUpdate>,
    pub gauges: Arc<Gauges>,
    pub traffic: Arc<Traffic>,
    pub scheduler: Arc<dyn Scheduler>,
    pub pool: Arc<Pool>,
    pub observer: Arc<dyn Observer>,
    pub stamper: Stamper,
    pub compared_files: Mutex<ComparedFiles>,
    pub has_compared_assemblies: AtomicBool,
    /// The number of teams in which this process has got past saving the reads.
    pub attempts: AtomicU64,
    /// Takes batches from clients, once the present team is ready for them.
    pub submit_handler: watch::Sender<Option<Arc<SubmitHandler>>>,
    /// The tasks that this node has left in the present pass, which others may ask to take over.
    pub backlog: Arc<LatestBacklog>,
    pub incoming_copies: Arc<IncomingCopies>,
    /// Answers lookups, once counting is over.
    pub query_index: Mutex<Option<Arc<QueryIndex>>>,
    /// The result files, once this node has taken part in publishing them.
    pub publication: Mutex<Option<Publication>>,
    /// As this node found it when it began to work, in a job that serves lookups.
    pub first_out: OnceLock<OutState>,
    pub run_stats: Mutex<RunStats>,
    /// Counts the heartbeats that this node has answered as leader.
    pub leader_messages: Arc<AtomicU64>,
}

impl NodeContext {
    /// As last heard from the leader.
    pub fn sources(&self) -> Arc<Vec<Source>> {
        self.job_update.borrow().sources.clone().unwrap_or_default()
    }

    /// Has what this node uses in each step of a new team noted. Nodes on one host do that only on request.
    pub fn observe_steps(self: &Arc<Self>, team: &Team, view: &View) {
        if !view.spans_hosts() && !self.config.writes_steps {
            return;
        }
        self.run_stats.lock().steps.begin_epoch(epoch_counter(view.epoch));
        let node = Arc::downgrade(self);
        team.observe_steps(move |step| {
            let Some(node) = node.upgrade() else { return };
            let (sent, received) = node.traffic.bytes();
            let counters = Counters {
                processor: node.scheduler.processor_time(),
                sent_bytes: sent + node.gauges.sent().1,
                received_bytes: received + node.gauges.received(),
            };
            node.run_stats.lock().steps.note(step, counters);
        });
    }

    /// Ends the present epoch, unless another is named, and gives the answer for a caller that has met this error. That
    /// blames the link, and of its two ends the leader could pick the wrong one.
    pub fn blame_own_disk(&self, epoch: Option<u64>, error: &io::Error) -> Response {
        let handler = self.submit_handler.borrow().clone();
        if let Some(handler) = handler.filter(|it| epoch.is_none_or(|epoch| it.replicator.epoch == epoch)) {
            handler.interrupter.interrupt(Interrupted::Local(error.to_string()));
        }
        Response::Later(error.to_string())
    }
}
