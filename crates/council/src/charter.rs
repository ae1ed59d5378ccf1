//! Tells one council from another that has the same seeds and the same [`Config::job`](crate::Config::job).
//!
//! Founding seats have the same names in every council, and so do log entries: the first leader is usually seed 0, in
//! term 1. A seat that slept through the end of its council, or was revived from its disk, would thus pass for a member
//! of the next, and Raft would splice the two logs. So the leader that proposes a council's first command draws a
//! *charter*, which that command and all later ones carry, and every message names the charter in its sender's log.
//!
//! Like any entry, the first command may be overwritten until it is committed. From then on the charter is *settled*:
//! every later leader has it, so a seat loses nothing by ignoring those that do not.

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::archive::Record;
use crate::types::LogId;
use crate::wire::Message;

/// The incarnation of the process that drew it.
pub(crate) type Charter = u64;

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

impl Record {
    pub fn allegiance(&self) -> Allegiance {
        let checkpointed = self.checkpoint.as_ref().and_then(|checkpoint| checkpoint.charter).map(|it| (it, true));
        let logged = || self.commands().next().map(|(id, charter)| (charter, Some(id) <= self.committed));
        let (charter, is_settled) = checkpointed.or_else(logged).unzip();
        Allegiance { charter, is_settled: is_settled.unwrap_or(false) }
    }

    /// Whether a message from a seat with the charter `theirs` must be kept from Raft.
    pub fn shuns(&self, theirs: Option<Charter>, message: &Message) -> bool {
        let own = self.allegiance();
        // Within one council, logs that share an entry share all before it, the first command included.
        let is_lookalike = |id: LogId| {
            self.commands().next().is_some_and(|(first, _)| id >= first)
                && self.log.iter().any(|entry| entry.log_id == id)
        };
        !own.admits(theirs) || theirs != own.charter && message.entries_named().into_iter().any(is_lookalike)
    }

    fn commands(&self) -> impl Iterator<Item = (LogId, Charter)> {
        self.log.iter().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(proposal) => Some((entry.log_id, proposal.charter)),
            _ => None,
        })
    }
}
