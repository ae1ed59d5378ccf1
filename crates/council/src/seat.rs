//! A running seat: one Raft instance, with its election timer and, while it leads, its recruiting.
//!
//! A seat stands down by restarting its instance from the record. That is how a leader that hears no quorum resigns,
//! so that its heartbeats cannot keep the others from electing, and how a seat sits out a failing disk.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, ForwardReason, RaftError};
use openraft::raft::{AppendError, TransferLeaderRequest};
use openraft::{ServerState, SnapshotPolicy};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout};

use crate::archive::{Archive, Disk};
use crate::bulletin::{Bulletin, Outlook};
use crate::link::Network;
use crate::log::Log;
use crate::machine::Machine;
use crate::recruit::Recruiter;
use crate::types::{Encoded, LeaderId, Metrics, SeatId, Snapshot, Types, Vote};
use crate::vigil::{TICK, Vigil};
use crate::wire::{Caller, Message, NoReply, Reply};
use crate::{Candidate, Config, Ledger, NotLeader, Rank};

const HEARTBEAT_MS: u64 = 100;
const LEASE_MS: u64 = 1000;
/// The whole record is rewritten at each sync, so the log is kept short.
const ENTRIES_PER_CHECKPOINT: u64 = 32;
/// Opening and serving a few dozen commands needs nothing like `openraft`'s default queues.
const QUEUE_LENGTH: u64 = 1024;
const ANNOUNCEMENT_LIMIT: Duration = Duration::from_millis(100);
const INQUEST_LIMIT: Duration = Duration::from_secs(1);
const INQUEST_PAUSE: Duration = Duration::from_millis(5);

type Raft<L> = openraft::Raft<Types, Machine<L>>;

/// What a node's seats share.
pub(crate) struct Chamber<L> {
    pub config: Config,
    pub caller: Caller,
    pub archive: Arc<Archive>,
    pub bulletin: Arc<Bulletin<L>>,
    pub candidates: watch::Sender<Vec<Candidate>>,
}

pub(crate) struct Seat<L: Ledger> {
    id: SeatId,
    chamber: Arc<Chamber<L>>,
    network: Network,
    raft: watch::Sender<Option<Raft<L>>>,
    /// The last leader that is known for certain to have died or resigned.
    vacated: watch::Sender<Option<LeaderId>>,
}

impl<L: Ledger> Seat<L> {
    pub fn new(id: SeatId, chamber: Arc<Chamber<L>>) -> Self {
        let network = Network::new(chamber.caller.clone());
        Self { id, chamber, network, raft: watch::Sender::default(), vacated: watch::Sender::default() }
    }

    /// Runs until the seat's record is discarded.
    pub async fn run(self: Arc<Self>) {
        let mut vigil = Vigil::default();
        while let Some(raft) = self.open().await {
            self.raft.send_replace(Some(raft.clone()));
            tokio::select! {
                biased;
                () = self.chamber.archive.until_failing() => {}
                () = self.keep_vigil(&raft, &mut vigil) => {}
                never = self.keep_members(&raft) => match never {},
            }
            self.raft.send_replace(None);
            self.chamber.bulletin.post_outlook(self.id, None);
            let (stopped, ()) = tokio::join!(biased; raft.try_shutdown(), self.resign(&raft));
            tracing::debug!(seat = %self.id, ?stopped, "stood down");
            // The next instance takes all that is in the record to be durable.
            tokio::join!(biased; self.chamber.archive.sync(), sleep(TICK));
        }
    }

    async fn open(&self) -> Option<Raft<L>> {
        let log = Log { id: self.id, archive: self.chamber.archive.clone() };
        // With an established leader on record, openraft would first sit out a lease, which only lease reads need.
        log.with(|record| record.vote.iter_mut().for_each(|vote| vote.committed = false)).ok()?;
        let machine = Machine::new(log.clone(), self.chamber.bulletin.clone());
        let raft = Raft::new(self.id, Arc::new(raft_config()), self.network.clone(), log, machine).await;
        raft.inspect_err(|error| tracing::error!(seat = %self.id, %error, "cannot start a council seat")).ok()
    }

    /// Campaigns when there is no leader, and publishes the outlook. Returns when the seat should stand down.
    async fn keep_vigil(&self, raft: &Raft<L>, vigil: &mut Vigil) {
        let (mut news, mut vacated) = (raft.metrics(), self.vacated.subscribe());
        let mut ticks = tokio::time::interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        vigil.raise_alarm();
        let (mut last_vote, mut last_pulse) = (self.vote(), None);
        while let Some(vote) = self.vote() {
            let metrics = news.borrow_and_update().clone();
            let leads = metrics.state == ServerState::Leader;
            let pulse = if leads { metrics.last_quorum_acked } else { metrics.last_leader_contact };
            let is_alone = leads && metrics.membership_config.voter_ids().eq([self.id]);
            if last_vote.replace(vote) != Some(vote) {
                vigil.voted();
            }
            if pulse.is_some() && std::mem::replace(&mut last_pulse, pulse) != pulse || is_alone {
                if self.is_vacated(vote) { self.end_lease(raft, vote).await } else { vigil.heard() }
            }
            if self.is_vacated(vote) {
                vigil.raise_alarm();
            }
            if leads && vigil.is_alarmed() || metrics.running_state.is_err() {
                return;
            }
            self.publish(&metrics, !vigil.is_alarmed());

            // While our own disk is busy, Raft may be too, and the silence is no evidence against anyone else.
            let is_attentive = leads || self.chamber.archive.disk() == Disk::Idle;
            let knows_voters = metrics.membership_config.log_id().is_some();
            if is_attentive && knows_voters && vigil.take_campaign(self.turn(&metrics, vote)) {
                self.campaign(raft, vote).await;
            }
            tokio::select! {
                biased;
                _ = ticks.tick() => if is_attentive { vigil.tick() },
                _ = vacated.changed() => {}
                changed = news.changed() => if changed.is_err() { return },
            }
        }
    }

    /// The latest vote, synced or not; `None` once the record is discarded.
    fn vote(&self) -> Option<Vote> {
        self.chamber.archive.with(self.id, |record| record.vote.unwrap_or(Vote::new(0, SeatId::default())))
    }

    fn is_vacated(&self, vote: Vote) -> bool {
        *self.vacated.borrow() == Some(vote.leader_id)
    }

    fn turn(&self, metrics: &Metrics, vote: Vote) -> u32 {
        let missing = vote.committed.then_some(vote.leader_id.node_id);
        metrics.membership_config.voter_ids().filter(|&id| id < self.id && Some(id) != missing).count() as u32
    }

    fn publish(&self, metrics: &Metrics, is_led: bool) {
        let vote = metrics.vote.leader_id;
        let is_current = metrics.last_applied.is_some_and(|applied| applied.leader_id == vote);
        let voters: BTreeSet<_> = metrics.membership_config.voter_ids().map(|id| id.rank).collect();
        let outlook = Outlook {
            vote,
            leader: metrics.current_leader.filter(|_| is_led).map(|leader| leader.rank),
            leading: (metrics.state == ServerState::Leader && is_current).then_some(vote.term),
            voters: voters.into_iter().collect(),
        };
        self.chamber.bulletin.post_outlook(self.id, Some(outlook));
        self.chamber.archive.discard_superseded(self.id, metrics.committed_membership_config.membership());
    }

    async fn campaign(&self, raft: &Raft<L>, vote: Vote) {
        if self.is_vacated(vote) {
            self.announce_vacancy(raft, vote.leader_id).await;
        }
        if self.vote() == Some(vote) {
            let _noticed_by_the_vigil = raft.trigger().elect(true).await;
        }
    }

    async fn resign(&self, raft: &Raft<L>) {
        if let Some(vote) = self.vote().filter(|vote| vote.committed && vote.leader_id.node_id == self.id) {
            self.announce_vacancy(raft, vote.leader_id).await;
        }
    }

    async fn announce_vacancy(&self, raft: &Raft<L>, leader: LeaderId) {
        let others = raft.voter_ids().filter(|&id| id != self.id && id != leader.node_id);
        join_all(others.map(|id| self.network.send(id, Message::Vacant(leader), ANNOUNCEMENT_LIMIT))).await;
    }

    async fn note_vacancy(&self, raft: &Raft<L>, leader: LeaderId) {
        if let Some(vote) = self.vote().filter(|vote| vote.leader_id == leader && leader.node_id != self.id) {
            self.end_lease(raft, vote).await;
            self.vacated.send_replace(Some(leader));
        }
    }

    /// Being told of a transfer of leadership, here to the leader itself, is what makes a follower drop the lease.
    async fn end_lease(&self, raft: &Raft<L>, vote: Vote) {
        let transfer = TransferLeaderRequest::new(vote, vote.leader_id.node_id, None);
        let _noticed_by_the_vigil = raft.handle_transfer_leader(transfer).await;
    }

    /// Declares a vacancy if `rank` led and its seat is provably gone. A mistaken suspicion thus deposes nobody.
    pub async fn hold_inquest(self: Arc<Self>, rank: Rank) {
        let Some(leader) = self.vote().map(|vote| vote.leader_id).filter(|id| id.node_id.rank == rank) else { return };
        let verdict = timeout(INQUEST_LIMIT, async {
            loop {
                match self.chamber.caller.probe(rank, INQUEST_LIMIT).await {
                    Ok(report) => return !report.seats.iter().any(|seat| seat.id == leader.node_id && seat.running),
                    Err(NoReply::Gone) => return true,
                    // A dying process resets connections before it refuses them.
                    Err(NoReply::Silent) => sleep(INQUEST_PAUSE).await,
                }
            }
        });
        if verdict.await == Ok(true)
            && let Some(raft) = self.instance()
        {
            self.note_vacancy(&raft, leader).await;
            self.announce_vacancy(&raft, leader).await;
        }
    }

    async fn keep_members(&self, raft: &Raft<L>) -> Infallible {
        let mut standing = self.chamber.bulletin.watch();
        loop {
            let Some(office) = self.chamber.bulletin.leading().filter(|office| office.0 == self.id) else {
                let _never_closed = standing.changed().await;
                continue;
            };
            tokio::select! {
                biased;
                () = self.until_out_of_office(office.1) => {}
                never = self.recruit(raft) => match never {},
            }
        }
    }

    async fn recruit(&self, raft: &Raft<L>) -> Infallible {
        let Chamber { config, candidates, .. } = &*self.chamber;
        let recruiter = Recruiter { id: self.id, config, network: &self.network, since: Instant::now() };
        loop {
            let (metrics, candidates) = (raft.metrics().borrow_watched().clone(), candidates.borrow().clone());
            if let Some(change) = recruiter.next_change(&metrics, &candidates).await {
                tracing::debug!(?change, "changing the council");
                let _tried_again_next_round = raft.change_membership(change, false).await;
            }
            sleep(TICK).await;
        }
    }

    async fn until_out_of_office(&self, term: u64) {
        let _ = self.chamber.bulletin.watch().wait_for(|standing| standing.leading != Some(term)).await;
    }

    fn instance(&self) -> Option<Raft<L>> {
        self.raft.borrow().clone()
    }

    pub async fn propose(&self, command: Encoded, term: u64) -> Result<(), NotLeader> {
        let raft = self.instance().ok_or(NotLeader)?;
        let write = async {
            loop {
                match raft.client_write(command.clone()).await {
                    // Nothing was appended. Whether late heartbeats end the leadership is for the vigil to say.
                    Err(RaftError::APIError(ClientWriteError::ForwardToLeader(refusal)))
                        if refusal.reason == ForwardReason::LeaseExpired =>
                    {
                        sleep(TICK).await
                    }
                    outcome => return outcome.map(drop).map_err(|_| NotLeader),
                }
            }
        };
        tokio::select! {
            biased;
            () = self.until_out_of_office(term) => Err(NotLeader),
            outcome = write => outcome,
        }
    }

    pub async fn answer(&self, message: Message) -> Reply {
        tokio::select! {
            biased;
            () = self.chamber.archive.until_failing() => Reply::Absent,
            reply = self.deliver(message) => reply.unwrap_or(Reply::Busy),
        }
    }

    async fn deliver(&self, message: Message) -> Option<Reply> {
        let raft = timeout(TICK, self.raft.subscribe().wait_for(Option::is_some)).await.ok()?.ok()?.clone()?;
        Some(match message {
            Message::Append(request) => match raft.append_entries(request).await.ok()? {
                Ok(last) => Reply::Appended(last),
                Err(AppendError::HigherVote(vote)) => Reply::Outvoted(vote),
                Err(AppendError::Conflict { log_id, .. }) => Reply::Conflict(log_id),
            },
            // We may be syncing a vote. Agreeing afterwards to another election would undo the one that it decides.
            Message::PreVote(_) if self.chamber.archive.disk() != Disk::Idle => Reply::Busy,
            Message::PreVote(request) => Reply::Vote(raft.pre_vote(request).await.ok()?),
            Message::Vote(request) => Reply::Vote(raft.vote(request).await.ok()?),
            Message::Snapshot(vote, meta, snapshot) => {
                Reply::Snapshot(raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()?)
            }
            Message::Vacant(leader) => {
                self.note_vacancy(&raft, leader).await;
                Reply::Done
            }
        })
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
