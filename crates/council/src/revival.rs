//! What is done about disks that may be old copies.
//!
//! Raft is safe only while no voter forgets, and a seat that is revived may have. Three rules keep the harm small.
//!
//! 1. It first copies the latest log that could win an election among the seats in sight. That is safe in itself, since
//!    a later log has all that an earlier one helped to commit. So nothing is undone that such a seat remembers.
//! 2. It leaps to a term that no forgotten election can have used. So if entries are undone, those that replace them
//!    have other names, and whoever has the former can tell.
//! 3. A seat that can tell gives up its log, and learns the leader's. The council then has one history again.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::record::{Record, SeatReport};
use crate::types::{Encoded, LeaderId, LogId, SeatId, Vote};
use crate::wire::{Caller, Message, Reply, Request};

const COPY_LIMIT: Duration = Duration::from_secs(5);

/// How dormant seats come to run.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Revival {
    pub seats: Vec<SeatId>,
    /// The seat whose log they copy, if any of them is behind it.
    pub tutor: Option<SeatId>,
    /// The least vote with which they start.
    pub vote: Option<LeaderId>,
}

impl Revival {
    /// `contenders` are the seats that would win an election.
    pub fn new(dormant: &[&SeatReport], contenders: &[&SeatReport], vote: Option<LeaderId>) -> Self {
        let is_ahead = |other: &&&SeatReport| dormant.iter().any(|seat| seat.can_learn_from(other));
        let tutor = contenders.iter().filter(is_ahead).max_by_key(|seat| seat.last_log).map(|seat| seat.id);
        Self { seats: dormant.iter().map(|seat| seat.id).collect(), tutor, vote }
    }
}

/// A vote far above `highest`. Those who revive together choose the same, so that none deposes another's leader.
pub(crate) fn leap(highest: Option<LeaderId>, companions: &[u64]) -> LeaderId {
    let distance = xxh3_64(&Encoded::new(&companions).0) >> 32;
    LeaderId { term: highest.map_or(0, |vote| vote.term) + distance, node_id: SeatId::NOBODY }
}

pub(crate) async fn fetch_record(caller: &Caller, id: SeatId) -> Option<Record> {
    match caller.call(id.rank, Request::Record(id), COPY_LIMIT).await {
        Ok(Reply::Record(record)) => Some(*record),
        _ => None,
    }
}

impl SeatReport {
    fn can_learn_from(&self, other: &Self) -> bool {
        self.last_log < other.last_log && self.allegiance.admits(other.allegiance.charter)
    }
}

impl Record {
    pub fn revive(&mut self, tutor: Option<&Record>, vote: Option<LeaderId>) {
        self.raise_vote(vote.max(tutor.and_then(Record::voted_for)));
        let is_ahead = |tutor: &&Record| self.report(false).can_learn_from(&tutor.report(false));
        if let Some(tutor) = tutor.filter(is_ahead) {
            *self = Self { id: self.id, vote: self.vote, ..tutor.clone() };
        }
    }

    /// Refuses from now on every leader before this one. That is always safe.
    pub fn raise_vote(&mut self, leader: Option<LeaderId>) {
        if let Some(LeaderId { term, node_id }) = leader.filter(|_| leader > self.voted_for()) {
            self.vote = Some(self.unless_forgotten(Vote::new(term, node_id)));
        }
    }

    /// Told of a later vote for this very seat, Raft would resume that term, whose entries the seat has forgotten. So
    /// such a vote is given as one that closes the term.
    pub fn unless_forgotten(&self, vote: Vote) -> Vote {
        let is_forgotten = vote.leader_id.node_id == self.id && Some(vote.leader_id) > self.voted_for();
        if is_forgotten { Vote::new(vote.leader_id.term, SeatId::NOBODY) } else { vote }
    }

    /// Whether a leader that this seat must follow has other entries in the place of some that were committed.
    pub fn is_undone_by(&self, message: &Message) -> bool {
        let Some(committed) = self.committed.max(self.last_checkpointed()) else { return false };
        // Within one log, the order of ids is that of their places.
        let is_other = |id: LogId| {
            let is_replaced = |own: LogId| own <= committed && own.index == id.index && own != id;
            id.cmp(&committed) != id.index.cmp(&committed.index) || self.log.iter().any(|own| is_replaced(own.log_id))
        };
        message.leader().is_some_and(|leader| self.voted_for() <= Some(leader))
            && message.entries_named().into_iter().any(is_other)
    }

    pub fn give_up_log(&mut self) {
        *self = Self { vote: self.vote, ..Self::empty(self.id) };
    }
}
