//! A running seat: it keeps a [`Member`] going, and passes it messages and proposals.
//!
//! A seat stands down by opening a new member from its record. That is how a leader that hears no quorum resigns, so
//! that its heartbeats cannot keep the others from electing, how a seat sits out a failing disk, and how it gives up
//! a log that old disks have undone.

use std::sync::Arc;

use openraft::errors::{ClientWriteError, ForwardReason, RaftError};
use openraft::raft::AppendError;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::archive::Disk;
use crate::member::{Chamber, Member};
use crate::record::Record;
use crate::recruit::keep_members;
use crate::types::{Charter, Encoded, Proposal, SeatId, Snapshot};
use crate::vigil::{TICK, Vigil};
use crate::wire::{Message, Reply};
use crate::{Ledger, NotLeader};

pub(crate) struct Seat<L: Ledger> {
    chamber: Arc<Chamber<L>>,
    /// `None` between members. The channel closes when there will be no more.
    member: watch::Receiver<Option<Arc<Member<L>>>>,
    /// The last charter that proved to be another council's. Not every message shows that.
    shunned: Mutex<Option<Charter>>,
}

impl<L: Ledger> Seat<L> {
    /// The seat, and the task that runs it until its record is discarded.
    pub fn new(id: SeatId, chamber: Arc<Chamber<L>>) -> (Self, impl Future<Output = ()> + Send) {
        let (current, member) = watch::channel(None);
        (Self { chamber: chamber.clone(), member, shunned: Mutex::default() }, run(id, chamber, current))
    }

    pub fn member(&self) -> Option<Arc<Member<L>>> {
        self.member.borrow().clone()
    }

    pub async fn propose(&self, command: Encoded, term: u64) -> Result<(), NotLeader> {
        let member = self.member().ok_or(NotLeader)?;
        let proposal = Proposal { charter: member.log.charter().unwrap_or(self.chamber.config.incarnation), command };
        let write = async {
            loop {
                match member.raft.client_write(proposal.clone()).await {
                    // Nothing was appended. Whether late heartbeats or a handover end the term is for the vigil to say.
                    Err(RaftError::APIError(ClientWriteError::ForwardToLeader(refusal)))
                        if refusal.reason != ForwardReason::NotLeader =>
                    {
                        sleep(TICK).await
                    }
                    // The standing is about to show why. Until then the caller would only try again.
                    Err(_) => std::future::pending().await,
                    Ok(_) => return Ok(()),
                }
            }
        };
        tokio::select! {
            biased;
            () = member.until_out_of_office(term) => Err(NotLeader),
            outcome = write => outcome,
        }
    }

    pub async fn answer(&self, charter: Option<Charter>, message: Message) -> Reply {
        let mut current = self.member.clone();
        let answer = async {
            let member = match timeout(TICK, current.wait_for(Option::is_some)).await.ok()? {
                Ok(member) => member.clone()?,
                Err(_closed) => return Some(Reply::Absent),
            };
            if member.log.with(|record| record.shuns(charter, &message)).ok()? {
                // A call with no charter may be a late one from our own leader, who must not replace us for it.
                *self.shunned.lock() = Some(charter?);
            }
            if charter.is_some() && charter == *self.shunned.lock() {
                return Some(Reply::Absent);
            }
            if member.log.with(|record| record.is_undone_by(&message)).ok()? {
                member.undone.notify_one();
                return None;
            }
            deliver(&member, message).await
        };
        tokio::select! {
            biased;
            () = self.chamber.archive.until_failing() => Reply::Absent,
            reply = answer => reply.unwrap_or(Reply::Busy),
        }
    }
}

async fn run<L: Ledger>(id: SeatId, chamber: Arc<Chamber<L>>, current: watch::Sender<Option<Arc<Member<L>>>>) {
    let mut vigil = Vigil::default();
    while let Some(member) = Member::open(id, chamber.clone()).await.map(Arc::new) {
        current.send_replace(Some(member.clone()));
        let is_undone = tokio::select! {
            biased;
            () = member.undone.notified() => true,
            () = chamber.archive.until_failing() => false,
            () = member.keep_vigil(&mut vigil) => false,
            never = keep_members(&member) => match never {},
        };
        current.send_replace(None);
        chamber.bulletin.post_outlook(id, None);
        let (stopped, ()) = tokio::join!(biased; member.raft.try_shutdown(), member.resign());
        tracing::debug!(seat = %id, ?stopped, "stood down");
        // The next member takes all that is in the record to be durable.
        tokio::join!(biased; chamber.archive.sync(), sleep(TICK));
        if is_undone {
            tracing::warn!("nodes with old disks have undone some of the job's record; following them");
            chamber.archive.with(id, Record::give_up_log);
        }
    }
}

/// `None` if the member cannot answer now.
async fn deliver<L: Ledger>(member: &Member<L>, message: Message) -> Option<Reply> {
    let raft = &member.raft;
    Some(match message {
        Message::Append(request) => match raft.append_entries(request).await.ok()? {
            Ok(last) => Reply::Appended(last),
            Err(AppendError::HigherVote(vote)) => Reply::Outvoted(vote),
            Err(AppendError::Conflict { log_id, .. }) => Reply::Conflict(log_id),
        },
        // We may be syncing a vote. Agreeing afterwards to another election would undo the one that it decides.
        Message::PreVote(_) if member.chamber.archive.disk() != Disk::Idle => return None,
        Message::PreVote(request) => Reply::Vote(raft.pre_vote(request).await.ok()?),
        Message::Vote(request) => Reply::Vote(raft.vote(request).await.ok()?),
        Message::Snapshot(vote, meta, snapshot) => {
            Reply::Snapshot(raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()?)
        }
        Message::Vacant(leader) => {
            member.note_vacancy(leader).await;
            Reply::Done
        }
    })
}
