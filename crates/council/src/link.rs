//! Calls to other seats, as `openraft`'s network, and what their outcomes say about those seats.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::log::Log;
use crate::types::{Encoded, SeatId, Snapshot, Types, Vote};
use crate::wire::{Caller, Message, NoReply, Reply, Request};

/// A lost heartbeat holds up the next, so the limit starts short. It doubles while calls outlast it.
const APPEND_LIMIT_MIN: Duration = Duration::from_secs(1);
const APPEND_LIMIT_MAX: Duration = Duration::from_secs(4);
/// For calls that wait for the other's disk, and would have to wait for it afresh if they were repeated.
pub(crate) const DISK_LIMIT: Duration = Duration::from_secs(15);

/// The last telling outcome of a call to a seat.
#[derive(Clone, Copy)]
pub(crate) enum Contact {
    Heard(Instant),
    Gone(Instant),
}

#[derive(Clone)]
pub(crate) struct Network {
    caller: Caller,
    /// Of the seat that calls.
    log: Log,
    contacts: Arc<Mutex<BTreeMap<SeatId, Contact>>>,
}

impl Network {
    pub fn new(caller: Caller, log: Log) -> Self {
        Self { caller, log, contacts: Arc::default() }
    }

    pub fn contact(&self, id: SeatId) -> Option<Contact> {
        self.contacts.lock().get(&id).copied()
    }

    /// Offers `id` to the process that it names, and returns whether that now holds it on a working disk.
    pub async fn recruit(&self, id: SeatId) -> bool {
        let seated = matches!(self.caller.call(id.rank, Request::Recruit(id), DISK_LIMIT).await, Ok(Reply::Done));
        self.note(id, if seated { Contact::Heard } else { Contact::Gone });
        seated
    }

    pub async fn send(&self, to: SeatId, message: Message, limit: Duration) -> Result<Reply, NoReply> {
        let outcome = self.caller.call(to.rank, Request::Seat(to, self.log.charter(), message.into()), limit).await;
        match outcome {
            Ok(Reply::Absent) | Err(NoReply::Gone) => self.note(to, Contact::Gone),
            Ok(Reply::Busy) | Err(NoReply::Silent) => {}
            Ok(_) => self.note(to, Contact::Heard),
        }
        outcome.map(|reply| self.disown_forgotten_votes(reply))
    }

    fn disown_forgotten_votes(&self, mut reply: Reply) -> Reply {
        if let Reply::Outvoted(vote)
        | Reply::Snapshot(SnapshotResponse { vote })
        | Reply::Vote(VoteResponse { vote, .. }) = &mut reply
        {
            *vote = self.log.with(|record| record.unless_forgotten(*vote)).unwrap_or(*vote);
        }
        reply
    }

    fn note(&self, id: SeatId, contact: fn(Instant) -> Contact) {
        self.contacts.lock().insert(id, contact(Instant::now()));
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, to: SeatId, _: &()) -> Link {
        Link { network: self.clone(), to, append_limit: APPEND_LIMIT_MIN }
    }
}

pub(crate) struct Link {
    network: Network,
    to: SeatId,
    append_limit: Duration,
}

impl Link {
    async fn ask_vote(&self, message: Message) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.network.send(self.to, message, DISK_LIMIT).await {
            Ok(Reply::Vote(response)) => Ok(response),
            other => Err(unreachable(other).into()),
        }
    }
}

fn unreachable(outcome: Result<Reply, NoReply>) -> Unreachable<Types> {
    outcome.map_or_else(|error| Unreachable::new(&error), |_| Unreachable::from_string("the seat is not running"))
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Encoded;

    async fn append_entries(
        &mut self,
        mut request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        // A follower would remember a commit beyond its log, and act on it even after old disks had undone it.
        let last_sent = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
        request.leader_commit = request.leader_commit.min(last_sent);
        let start = Instant::now();
        let outcome = self.network.send(self.to, Message::Append(request), self.append_limit).await;
        self.append_limit = (2 * start.elapsed()).clamp(APPEND_LIMIT_MIN, APPEND_LIMIT_MAX);
        match outcome {
            Ok(Reply::Appended(last)) => Ok(Ok(last)),
            Ok(Reply::Outvoted(vote)) => Ok(Err(AppendError::HigherVote(vote))),
            Ok(Reply::Conflict(log_id)) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            other => Err(unreachable(other).into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(Message::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(Message::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let message = Message::Snapshot(vote, snapshot.meta, snapshot.snapshot);
        tokio::select! {
            biased;
            closed = cancelled => Err(closed.into()),
            outcome = self.network.send(self.to, message, DISK_LIMIT) => match outcome {
                Ok(Reply::Snapshot(response)) => Ok(response),
                other => Err(unreachable(other).into()),
            },
        }
    }
}
