//! What nodes say to each other, and the checksummed encoding of that and of the slate.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest, VoteResponse};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::record::{Record, SeatReport};
use crate::types::{Charter, Encoded, LeaderId, LogId, SeatId, SnapshotMeta, Types, Vote};
use crate::{Peers, Rank};

const FORMAT_VERSION: u8 = 2;

/// Appends a checksum that is seeded by the job, so that another job's bytes are as unreadable as corrupt ones.
pub(crate) fn seal(job: u64, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Encoded::new(&(FORMAT_VERSION, value)).0;
    bytes.extend(xxh3_64_with_seed(&bytes, job).to_le_bytes());
    bytes
}

pub(crate) fn unseal<T: DeserializeOwned>(job: u64, bytes: &[u8]) -> Option<T> {
    let (body, checksum) = bytes.split_last_chunk()?;
    if xxh3_64_with_seed(body, job) != u64::from_le_bytes(*checksum) {
        return None;
    }
    postcard::from_bytes(body.strip_prefix(&[FORMAT_VERSION])?).ok()
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks for a [`Report`].
    Probe,
    /// Asks for a copy of all that a seat remembers.
    Record(SeatId),
    /// Asks the process that the id names to take that seat, empty.
    Recruit(SeatId),
    /// For that seat, from one with that charter in its log.
    Seat(SeatId, Option<Charter>, Box<Message>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(Vote, SnapshotMeta, Encoded),
    /// This leader has died or resigned, so nobody need wait for its lease to run out.
    Vacant(LeaderId),
}

impl Message {
    /// Its sender, if that claims to lead.
    pub fn leader(&self) -> Option<LeaderId> {
        match self {
            Self::Append(AppendEntriesRequest { vote, .. }) | Self::Snapshot(vote, ..) => Some(vote.leader_id),
            Self::PreVote(_) | Self::Vote(_) | Self::Vacant(_) => None,
        }
    }

    /// The entries that it shows to be in a leader's log.
    pub fn entries_named(&self) -> Vec<LogId> {
        match self {
            Self::Append(append) => append.entries.iter().map(|it| it.log_id).chain(append.prev_log_id).collect(),
            Self::Snapshot(_, meta, _) => meta.last_log_id.into_iter().collect(),
            Self::PreVote(_) | Self::Vote(_) | Self::Vacant(_) => Vec::new(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Report(Report),
    Record(Box<Record>),
    Appended(Option<LogId>),
    Outvoted(Vote),
    Conflict(LogId),
    Vote(VoteResponse<Types>),
    Snapshot(SnapshotResponse<Types>),
    Done,
    /// The seat is not running, but may be soon.
    Busy,
    /// The seat is not running, or is another council's, and should be replaced.
    Absent,
}

/// What one process knows of the council.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub incarnation: u64,
    /// The leader that it is, or has lately heard from.
    pub leader: Option<Rank>,
    pub seats: Vec<SeatReport>,
    /// The incarnations that were waiting, as this one was, when it found that no quorum ran. They may sit down too.
    pub companions: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum NoReply {
    #[error("the process is gone")]
    Gone,
    #[error("no usable answer")]
    Silent,
}

/// Typed calls with time limits.
#[derive(Clone)]
pub(crate) struct Caller {
    pub job: u64,
    pub peers: Arc<dyn Peers>,
}

impl Caller {
    pub async fn call(&self, rank: Rank, request: Request, limit: Duration) -> Result<Reply, NoReply> {
        match tokio::time::timeout(limit, self.peers.call(rank, seal(self.job, &request))).await {
            Ok(Ok(bytes)) => unseal(self.job, &bytes).ok_or(NoReply::Silent),
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Err(NoReply::Gone),
            _ => Err(NoReply::Silent),
        }
    }

    pub async fn probe(&self, rank: Rank, limit: Duration) -> Result<Report, NoReply> {
        match self.call(rank, Request::Probe, limit).await? {
            Reply::Report(report) => Ok(report),
            _ => Err(NoReply::Silent),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_and_other_jobs_are_detected() {
        let sealed = seal(7, &"ledger");
        assert_eq!(unseal(7, &sealed), Some("ledger".to_owned()));
        assert_eq!(unseal::<String>(8, &sealed), None);
        for place in 0..sealed.len() {
            let mut damaged = sealed.clone();
            damaged[place] ^= 1;
            assert_eq!(unseal::<String>(7, &damaged), None);
            assert_eq!(unseal::<String>(7, &sealed[..place]), None);
        }
    }
}
