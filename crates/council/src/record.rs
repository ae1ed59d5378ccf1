//! What one seat remembers, and what it tells others of that.

use std::collections::BTreeSet;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::Rank;
use crate::types::{Charter, Encoded, Entry, LeaderId, LogId, Membership, SeatId, SnapshotMeta, Vote};

/// All that one seat must remember.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub id: SeatId,
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    pub log: Vec<Entry>,
    pub checkpoint: Option<Checkpoint>,
}

/// The ledger as of some entry. It is encoded together with its charter, which a snapshot thus carries.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub meta: SnapshotMeta,
    pub ledger: Encoded,
    pub charter: Option<Charter>,
}

impl Record {
    pub fn empty(id: SeatId) -> Self {
        Self { id, ..Self::default() }
    }

    /// Every seed begins with the same first entry, so it need not be synced before the first election.
    pub fn founding(rank: Rank, seeds: &[Rank]) -> Self {
        let voters = seeds.iter().map(|&seed| SeatId::founding(seed)).collect();
        // Unlike `SeatId::NOBODY`, this is above no seat.
        let least = SeatId::default();
        let payload = EntryPayload::Membership(Membership::new_with_defaults(vec![voters], []));
        let first = Entry { log_id: LogId::new(LeaderId { term: 0, node_id: least }, 0), payload };
        Self { vote: Some(Vote::new(0, least)), log: vec![first], ..Self::empty(SeatId::founding(rank)) }
    }

    pub fn last_log(&self) -> Option<LogId> {
        self.log.last().map(|entry| entry.log_id).or(self.purged)
    }

    pub fn last_checkpointed(&self) -> Option<LogId> {
        self.checkpoint.as_ref().and_then(|checkpoint| checkpoint.meta.last_log_id)
    }

    /// In the log or the checkpoint.
    fn last_entry(&self) -> Option<LogId> {
        self.last_log().max(self.last_checkpointed())
    }

    pub fn voted_for(&self) -> Option<LeaderId> {
        self.vote.map(|vote| vote.leader_id)
    }

    pub fn allegiance(&self) -> Allegiance {
        let checkpointed = self.checkpoint.as_ref().and_then(|checkpoint| checkpoint.charter).map(|it| (it, true));
        let logged = || self.commands().next().map(|(id, charter)| (charter, Some(id) <= self.committed));
        let (charter, is_settled) = checkpointed.or_else(logged).unzip();
        Allegiance { charter, is_settled: is_settled.unwrap_or(false) }
    }

    pub fn commands(&self) -> impl Iterator<Item = (LogId, Charter)> {
        self.log.iter().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(proposal) => Some((entry.log_id, proposal.charter)),
            _ => None,
        })
    }

    fn voters(&self) -> Vec<BTreeSet<SeatId>> {
        let checkpoint = self.checkpoint.as_ref().map(|checkpoint| &checkpoint.meta);
        let later = self.log.iter().filter(|entry| Some(entry.log_id) > self.last_checkpointed());
        let logged = later.rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        let membership = logged.or(checkpoint.map(|meta| meta.last_membership.membership()));
        membership.map(|membership| membership.get_joint_config().clone()).unwrap_or_default()
    }

    pub fn report(&self, running: bool) -> SeatReport {
        let (vote, last_log) = (self.voted_for(), self.last_entry());
        SeatReport { id: self.id, running, allegiance: self.allegiance(), vote, last_log, voters: self.voters() }
    }
}

/// What a seat's log says of its council.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Allegiance {
    /// `None` before the first command.
    pub charter: Option<Charter>,
    pub is_settled: bool,
}

impl Allegiance {
    /// Whether a seat with the charter `theirs` may yet lead this one.
    pub fn admits(self, theirs: Option<Charter>) -> bool {
        !self.is_settled || theirs == self.charter
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SeatReport {
    pub id: SeatId,
    /// False while it is dormant.
    pub running: bool,
    pub allegiance: Allegiance,
    pub vote: Option<LeaderId>,
    pub last_log: Option<LogId>,
    /// The latest voters in its log: two sets during a change, and none if the log is empty.
    pub voters: Vec<BTreeSet<SeatId>>,
}
