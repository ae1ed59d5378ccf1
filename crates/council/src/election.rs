//! When a member campaigns, and how the members learn that there is no point in waiting for the leader.
//!
//! Followers refuse all votes until their leader's lease has run out. A *vacancy* is the certain knowledge that one
//! leader has died or resigned: whoever has it drops the lease, tells the others and campaigns at once. Errors from
//! Raft are ignored here, since they mean that it has stopped, which ends the vigil.

use std::time::Duration;

use futures_util::future::join_all;
use openraft::alias::SerdeInstantOf;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout};

use crate::archive::Disk;
use crate::member::Member;
use crate::types::{LeaderId, Metrics, Types, Vote};
use crate::vigil::{TICK, Vigil};
use crate::wire::{Message, NoReply};
use crate::{Ledger, Rank};

const ANNOUNCEMENT_LIMIT: Duration = Duration::from_millis(100);
const INQUEST_LIMIT: Duration = Duration::from_secs(1);
const INQUEST_PAUSE: Duration = Duration::from_millis(5);

/// What the vigil has been told already.
struct Seen {
    vote: Option<Vote>,
    pulse: Option<SerdeInstantOf<Types>>,
}

impl<L: Ledger> Member<L> {
    /// Campaigns whenever there is no leader, and publishes the outlook. Returns when this member should stand down.
    pub async fn keep_vigil(&self, vigil: &mut Vigil) {
        let (mut news, mut vacated) = (self.raft.metrics(), self.vacated.subscribe());
        let mut ticks = tokio::time::interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut seen = Seen { vote: self.vote(), pulse: None };
        vigil.raise_alarm();
        while let Some(vote) = self.vote() {
            let metrics = news.borrow_and_update().clone();
            self.observe(vote, &metrics, &mut seen, vigil).await;
            let leads = self.leads(&metrics);
            if leads && vigil.is_alarmed() || metrics.running_state.is_err() {
                return;
            }
            self.publish(&metrics, !vigil.is_alarmed());

            // While our own disk is busy, Raft may be too, and the silence is no evidence against anyone else.
            let is_attentive = leads || self.chamber.archive.disk() == Disk::Idle;
            if is_attentive && self.turn(vote, &metrics).is_some_and(|turn| vigil.take_campaign(turn)) {
                self.campaign(vote).await;
            }
            tokio::select! {
                biased;
                _ = ticks.tick() => if is_attentive { vigil.tick() },
                _ = vacated.changed() => {}
                changed = news.changed() => if changed.is_err() { return },
            }
        }
    }

    async fn observe(&self, vote: Vote, metrics: &Metrics, seen: &mut Seen, vigil: &mut Vigil) {
        if seen.vote.replace(vote) != Some(vote) {
            vigil.voted();
        }
        let leads = self.leads(metrics);
        let pulse = if leads { metrics.last_quorum_acked } else { metrics.last_leader_contact };
        let has_pulse = pulse.is_some_and(|pulse| seen.pulse.replace(pulse) != Some(pulse));
        if self.is_vacated(vote) {
            vigil.raise_alarm();
            if has_pulse {
                // A late heartbeat has renewed the lease.
                self.end_lease(vote).await;
            }
        } else if has_pulse || leads && metrics.membership_config.voter_ids().eq([self.id]) {
            vigil.heard();
        }
    }

    /// This member's place among those who may succeed the leader, once it knows who they are.
    fn turn(&self, vote: Vote, metrics: &Metrics) -> Option<u32> {
        let missing = vote.committed.then_some(vote.leader_id.node_id);
        let earlier = metrics.membership_config.voter_ids().filter(|&id| id < self.id && Some(id) != missing);
        metrics.membership_config.log_id().map(|_| earlier.count() as u32)
    }

    async fn campaign(&self, vote: Vote) {
        if self.is_vacated(vote) {
            self.announce_vacancy(vote.leader_id).await;
        }
        if self.vote() == Some(vote) {
            let with_pre_vote = true;
            let _ = self.raft.trigger().elect(with_pre_vote).await;
        }
    }

    /// Declares a vacancy if `rank` led and its seat is provably gone. A mistaken suspicion thus deposes nobody.
    pub async fn hold_inquest(&self, rank: Rank) {
        let Some(leader) = self.vote().map(|vote| vote.leader_id).filter(|id| id.node_id.rank == rank) else { return };
        let is_gone = async {
            loop {
                match self.chamber.caller.probe(rank, INQUEST_LIMIT).await {
                    Ok(report) => return !report.seats.iter().any(|seat| seat.id == leader.node_id && seat.running),
                    Err(NoReply::Gone) => return true,
                    // A dying process resets connections before it refuses them.
                    Err(NoReply::Silent) => sleep(INQUEST_PAUSE).await,
                }
            }
        };
        if timeout(INQUEST_LIMIT, is_gone).await == Ok(true) {
            self.note_vacancy(leader).await;
            self.announce_vacancy(leader).await;
        }
    }

    /// Declares a vacancy if this member, which is standing down, was the leader.
    pub async fn resign(&self) {
        if let Some(vote) = self.vote().filter(|vote| vote.committed && vote.leader_id.node_id == self.id) {
            self.announce_vacancy(vote.leader_id).await;
        }
    }

    pub async fn note_vacancy(&self, leader: LeaderId) {
        if let Some(vote) = self.vote().filter(|vote| vote.leader_id == leader && leader.node_id != self.id) {
            self.end_lease(vote).await;
            self.vacated.send_replace(Some(leader));
        }
    }

    async fn announce_vacancy(&self, leader: LeaderId) {
        let others = self.raft.voter_ids().filter(|&id| id != self.id && id != leader.node_id);
        join_all(others.map(|id| self.network.send(id, Message::Vacant(leader), ANNOUNCEMENT_LIMIT))).await;
    }

    fn is_vacated(&self, vote: Vote) -> bool {
        *self.vacated.borrow() == Some(vote.leader_id)
    }

    /// Being told of a transfer of leadership, here to the leader itself, is what makes a follower drop the lease.
    async fn end_lease(&self, vote: Vote) {
        let _ = self.raft.handle_transfer_leader(TransferLeaderRequest::new(vote, vote.leader_id.node_id, None)).await;
    }
}
