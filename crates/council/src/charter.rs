//! Tells one council from another that has the same seeds and the same [`Config::job`](crate::Config::job).
//!
//! Founding seats have the same names in every council, and so do log entries: the first leader is usually seed 0, in
//! term 1. A seat that slept through the end of its council, or was revived from its disk, would thus pass for a member
//! of the next, and Raft would splice the two logs. So the leader that proposes a council's first command draws a
//! *charter*, which that command and all later ones carry, and every message names the charter in its sender's log.
//!
//! Like any entry, the first command may be overwritten until it is committed. From then on the charter is *settled*:
//! every later leader has it, so a seat loses nothing by ignoring those that do not.

use crate::record::Record;
use crate::types::{Charter, LogId};
use crate::wire::Message;

impl Record {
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
}
