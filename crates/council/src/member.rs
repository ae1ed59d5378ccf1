//! One run of a seat's Raft instance, from opening its record to standing down.

use std::collections::BTreeSet;
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use openraft::{ServerState, SnapshotPolicy};
use tokio::sync::{Notify, watch};

use crate::archive::Archive;
use crate::bulletin::{Bulletin, Outlook};
use crate::link::{Contact, Network};
use crate::log::Log;
use crate::machine::Machine;
use crate::types::{LeaderId, Metrics, SeatId, Types, Vote};
use crate::wire::Caller;
use crate::{Candidate, Config, Ledger};

const HEARTBEAT_MS: u64 = 100;
const LEASE_MS: u64 = 1000;
/// The whole record is rewritten at each sync, so the log is kept short.
const ENTRIES_PER_CHECKPOINT: u64 = 32;
const QUEUE_LENGTH: u64 = 1024;

/// What a node's seats share.
pub(crate) struct Chamber<L> {
    pub config: Config,
    pub caller: Caller,
    pub archive: Arc<Archive>,
    pub bulletin: Arc<Bulletin<L>>,
    pub candidates: watch::Sender<Vec<Candidate>>,
}

pub(crate) struct Member<L: Ledger> {
    pub id: SeatId,
    pub chamber: Arc<Chamber<L>>,
    pub log: Log,
    pub raft: openraft::Raft<Types, Machine<L>>,
    pub network: Network,
    /// The last leader that is known for certain to have died or resigned.
    pub vacated: watch::Sender<Option<LeaderId>>,
    /// Told if its leader turns out to lack entries that were committed.
    pub undone: Notify,
}

impl<L: Ledger> Member<L> {
    /// `None` if the record has been discarded or is unusable.
    pub async fn open(id: SeatId, chamber: Arc<Chamber<L>>) -> Option<Self> {
        let log = Log { id, archive: chamber.archive.clone() };
        // With an established leader on record, openraft would first sit out a lease, which only lease reads need.
        log.with(|record| record.vote.iter_mut().for_each(|vote| vote.committed = false)).ok()?;
        let machine = Machine::new(log.clone(), chamber.bulletin.clone());
        let network = Network::new(chamber.caller.clone(), log.clone());
        let raft = openraft::Raft::new(id, Arc::new(raft_config()), network.clone(), log.clone(), machine).await;
        let raft = raft.inspect_err(|error| tracing::error!(seat = %id, %error, "cannot start a council seat")).ok()?;
        Some(Self { id, chamber, log, raft, network, vacated: watch::Sender::default(), undone: Notify::new() })
    }

    pub fn metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    /// The latest vote, which the metrics show only once it is synced; `None` once the record is discarded.
    pub fn vote(&self) -> Option<Vote> {
        self.chamber.archive.with(self.id, |record| record.vote.unwrap_or(Vote::new(0, SeatId::default())))
    }

    pub fn leads(&self, metrics: &Metrics) -> bool {
        metrics.state == ServerState::Leader && self.vote().is_some_and(|vote| vote.leader_id == metrics.vote.leader_id)
    }

    /// `is_led` says whether the leader in `metrics` has been heard lately.
    pub fn publish(&self, metrics: &Metrics, is_led: bool) {
        let vote = metrics.vote.leader_id;
        let has_caught_up = metrics.last_applied.is_some_and(|applied| applied.leader_id == vote);
        let voters: BTreeSet<_> = metrics.membership_config.voter_ids().map(|id| id.rank).collect();
        let outlook = Outlook {
            vote,
            leader: metrics.current_leader.filter(|_| is_led).map(|leader| leader.rank),
            leading: (self.leads(metrics) && has_caught_up).then_some(vote.term),
            voters: voters.into_iter().collect(),
            is_whole: self.leads(metrics) && self.is_whole(metrics),
        };
        self.chamber.bulletin.post_outlook(self.id, Some(outlook));
        self.chamber.archive.discard_superseded(self.id, metrics.committed_membership_config.membership());
    }

    fn is_whole(&self, metrics: &Metrics) -> bool {
        let membership = metrics.membership_config.membership();
        let answers = |id| id == self.id || matches!(self.network.contact(id), Some(Contact::Heard(_)));
        membership == metrics.committed_membership_config.membership()
            && membership.get_joint_config().len() == 1
            && membership.voter_ids().all(answers)
    }

    pub async fn until_out_of_office(&self, term: u64) {
        let _ = self.chamber.bulletin.watch().wait_for(|standing| standing.leading != Some(term)).await;
    }
}

fn raft_config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: HEARTBEAT_MS,
        // The vigil starts the elections, so these only set the lease.
        enable_elect: false,
        election_timeout_min: LEASE_MS - 1,
        election_timeout_max: LEASE_MS,
        enable_leader_restore: Some(false),
        // In a job of two nodes, one may come back empty.
        allow_log_reversion: Some(true),
        // The leader and its followers sync at the same time.
        broadcast_submitted_on_append: Some(true),
        backoff: Some("50ms".into()),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(ENTRIES_PER_CHECKPOINT),
        max_in_snapshot_log_to_keep: 4,
        max_payload_entries: 16,
        api_channel_size: Some(QUEUE_LENGTH),
        notification_channel_size: Some(QUEUE_LENGTH),
        ..openraft::Config::default()
    }
}
