//! This process's part in the Raft group that replicates the [`JobState`]. Raft itself is `openraft`.
//!
//! The log and the votes are kept in memory, and last for one run. Raft is safe only if no voter forgets them, which
//! two rules ensure. A voter's id includes its process's incarnation, so a restarted node is a new voter that the leader
//! must add. And a process only ever moves on to a group with a greater id, so it never returns to one that it has left.
//!
//! A group that has lost most of its voters is not repaired. [`super::discovery`] founds another.

mod network;
mod storage;
pub mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendError;
use openraft::{ChangeMembers, Instant, ServerState, SnapshotPolicy};
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

use self::network::Network;
use self::storage::{LogStore, StateMachine};
use crate::protocol::job_state::{Command, JobState};
use crate::protocol::raft::{GroupId, RaftRequest, RaftResponse, Types, VoterId};
use crate::rpc::RpcClient;

/// The length of `openraft`'s internal queues. Its default is meant for thousands of writes a second.
const QUEUE_LENGTH: u64 = 1024;

/// Joins and leaves Raft groups on behalf of one process.
pub(crate) struct RaftNode {
    id: VoterId,
    rpc: Arc<RpcClient>,
    /// The greatest group that this process has joined, even if it has left it since.
    latest: watch::Sender<GroupId>,
    current: watch::Sender<Option<Arc<Group>>>,
    /// Held while joining a group, so that two messages do not start two instances of Raft.
    joining: Mutex<()>,
}

/// A running instance of Raft.
pub(crate) struct Group {
    pub id: GroupId,
    pub raft: openraft::Raft<Types, StateMachine>,
    metrics: openraft::alias::WatchReceiverOf<Types, openraft::RaftMetrics<Types>>,
    /// The result of the commands that have been committed and applied here.
    pub state: watch::Receiver<Arc<JobState>>,
}

impl RaftNode {
    pub fn new(id: VoterId, rpc: Arc<RpcClient>) -> Self {
        Self { id, rpc, latest: watch::Sender::default(), current: watch::Sender::default(), joining: Mutex::new(()) }
    }

    pub fn latest_group(&self) -> GroupId {
        *self.latest.borrow()
    }

    pub fn group(&self) -> Option<Arc<Group>> {
        self.current.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Option<Arc<Group>>> {
        self.current.subscribe()
    }

    /// Starts a new group. The other voters join it when this process asks for their votes.
    pub async fn found(self: &Arc<Self>, id: GroupId, voters: BTreeSet<VoterId>) {
        if let Some(group) = self.join(id).await {
            let result = group.raft.initialize(voters.clone()).await;
            tracing::debug!("node {} founds Raft group {} of {voters:?}: {result:?}", self.id.node, id.generation);
        }
    }

    /// Gives the instance for a group, and starts it if the group is later than any that this process has joined.
    async fn join(self: &Arc<Self>, id: GroupId) -> Option<Arc<Group>> {
        let _alone = self.joining.lock().await;
        if id <= self.latest_group() {
            return self.group().filter(|group| group.id == id);
        }
        self.leave(self.latest.send_replace(id));
        let (machine, state) = StateMachine::new();
        let network = Network { node: Arc::downgrade(self), group: id };
        let raft = openraft::Raft::new(self.id, Arc::new(config(id)), network, LogStore::default(), machine).await;
        let raft = raft.expect("Raft starts on an empty log");
        let group = Arc::new(Group { id, metrics: raft.metrics(), raft, state });
        self.current.send_replace(Some(group.clone()));
        Some(group)
    }

    /// Stops taking part in a group for good. It does nothing if this process is in another.
    pub fn leave(&self, id: GroupId) {
        self.current.send_if_modified(|current| {
            let left = current.take_if(|group| group.id == id);
            left.map(|group| tokio::spawn(async move { group.raft.try_shutdown().await })).is_some()
        });
    }

    /// Answers a message from a voter of `group` to the voter `to`.
    pub async fn answer(self: &Arc<Self>, group: GroupId, to: VoterId, request: RaftRequest) -> RaftResponse {
        if to != self.id {
            return RaftResponse::Absent;
        }
        let Some(group) = self.join(group).await else {
            return if group < self.latest_group() { RaftResponse::Superseded } else { RaftResponse::Absent };
        };
        let raft = &group.raft;
        let response = match request {
            RaftRequest::Append(request) => raft.append_entries(request).await.ok().map(|result| match result {
                Ok(last) => RaftResponse::Appended(last),
                Err(AppendError::HigherVote(vote)) => RaftResponse::HigherVote(vote),
                Err(AppendError::Conflict { log_id, .. }) => RaftResponse::Conflict(log_id),
            }),
            RaftRequest::PreVote(request) => raft.pre_vote(request).await.ok().map(RaftResponse::Vote),
            RaftRequest::Vote(request) => raft.vote(request).await.ok().map(RaftResponse::Vote),
            RaftRequest::TransferLeader(it) => {
                raft.handle_transfer_leader(it).await.ok().map(RaftResponse::Transferred)
            }
        };
        // Raft gives an error only once it has been shut down.
        response.unwrap_or(RaftResponse::Absent)
    }
}

impl Group {
    /// The term in which this process leads, once it has applied all that earlier leaders committed.
    pub fn leading_term(&self) -> Option<u64> {
        let metrics = self.metrics.borrow_watched();
        let has_caught_up = metrics.last_applied.is_some_and(|applied| applied.leader_id == metrics.vote.leader_id);
        (metrics.state == ServerState::Leader && has_caught_up).then_some(metrics.current_term)
    }

    /// Whether most voters have answered this leader so recently that they can hardly have elected another.
    pub fn has_quorum(&self) -> bool {
        let metrics = self.metrics.borrow_watched();
        let is_alone = metrics.membership_config.voter_ids().eq([metrics.id]);
        is_alone || metrics.last_quorum_acked.is_some_and(|acked| acked.elapsed() < failover_time(self.id))
    }

    /// Whether this leader's answers come so late that it would often be without a [quorum](Self::has_quorum). It then sends
    /// nothing for as long as an election takes. `openraft` has such a pause too, but follows each late answer with a
    /// heartbeat, which renews the lease.
    fn makes_way(&self) -> bool {
        let (acked, failover) = (self.metrics.borrow_watched().last_quorum_acked, failover_time(self.id));
        acked.is_some_and(|it| (failover / 2..failover * 3 / 2).contains(&it.elapsed()))
    }

    /// The node that leads, if this voter has lately heard from it.
    pub fn leader(&self) -> Option<usize> {
        let metrics = self.metrics.borrow_watched();
        let is_recent =
            metrics.last_leader_contact.is_some_and(|heard| heard.elapsed() < 3 * self.id.heartbeat_interval);
        metrics.current_leader.filter(|_| is_recent).map(|leader| leader.node)
    }

    /// The voters, and whether they are settled: no change of membership is under way.
    pub fn voters(&self) -> (BTreeSet<VoterId>, bool) {
        let metrics = self.metrics.borrow_watched();
        let membership = metrics.membership_config.membership();
        let is_settled =
            membership == metrics.committed_membership_config.membership() && membership.get_joint_config().len() == 1;
        (membership.voter_ids().collect(), is_settled)
    }

    /// The processes that have taken an entry from this leader. A voter that has left the group never does.
    pub fn replicas(&self) -> BTreeSet<VoterId> {
        let metrics = self.metrics.borrow_watched();
        let matched = metrics.replication.iter().flatten();
        matched
            .filter(|(_, last)| last.is_some_and(|it| it.leader_id == metrics.vote.leader_id))
            .map(|it| *it.0)
            .collect()
    }

    /// Gives whether the command has been committed and applied here. If not, it may still be committed later.
    pub async fn propose(&self, command: Command) -> bool {
        matches!(timeout(failover_time(self.id), self.raft.client_write(command)).await, Ok(Ok(_)))
    }

    /// Makes these the voters, by joint consensus. New ones are learners until they have caught up.
    ///
    /// It may give up at any step, because calling it again goes on from wherever the last call stopped.
    pub async fn change_voters(&self, wanted: BTreeSet<VoterId>) {
        let change = async {
            let present = self.voters().0;
            let learners: BTreeMap<_, _> = wanted.difference(&present).map(|&id| (id, ())).collect();
            if !learners.is_empty() {
                let added = self.raft.change_membership(ChangeMembers::AddNodes(learners.clone()), true).await.ok()?;
                let have_caught_up = |metrics: &openraft::RaftMetrics<Types>| {
                    let matched = |id| metrics.replication.as_ref().and_then(|all| *all.get(id)?);
                    learners.keys().all(|id| matched(id) >= Some(added.log_id))
                };
                self.raft.wait(None).metrics(have_caught_up, "the learners have caught up").await.ok()?;
            }
            self.raft.change_membership(ChangeMembers::ReplaceAllVoters(wanted), false).await.ok()?;
            // A learner that died before it became a voter would otherwise be sent the log for ever.
            let membership = self.metrics.borrow_watched().membership_config.clone();
            let idle: BTreeSet<_> = membership.membership().non_write_voter_ids().collect();
            if !idle.is_empty() {
                self.raft.change_membership(ChangeMembers::RemoveNodes(idle), false).await.ok()?;
            }
            Some(())
        };
        let _ = timeout(failover_time(self.id), change).await;
    }
}

/// About how long a group takes to replace a silent leader: the leader's lease, and then an election time-out.
pub(crate) fn failover_time(group: GroupId) -> Duration {
    7 * group.heartbeat_interval
}

fn config(group: GroupId) -> openraft::Config {
    let heartbeat_interval = group.heartbeat_interval.as_millis() as u64;
    let election_timeout_max = 3 * heartbeat_interval;
    openraft::Config {
        heartbeat_interval,
        election_timeout_min: 2 * heartbeat_interval,
        election_timeout_max,
        // These two keep a voter that is partly cut off from disturbing, or from blocking, the others.
        enable_pre_vote: Some(true),
        quorum_loss_probe_interval: Some(2 * election_timeout_max),
        // A run commits a few entries for each fault, so the log stays short.
        snapshot_policy: SnapshotPolicy::Never,
        api_channel_size: Some(QUEUE_LENGTH),
        notification_channel_size: Some(QUEUE_LENGTH),
        ..openraft::Config::default()
    }
}
