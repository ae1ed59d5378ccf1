//! Refuses a new job whose saved reads cannot fit on its nodes' disks.
//!
//! Where each node names its own reads, none can know that by itself, since others may name the same files or further ones.

use std::collections::BTreeMap;

use thresh_assembly::mebibytes;

use super::roster::Roster;
use crate::protocol::job_state::{Command, Outcome};
use crate::source::SourceKind;

/// Gives the command, or the end of the job if that would adopt one which has saved nothing yet and has no room.
pub(super) fn check(roster: &Roster, command: Command) -> Command {
    let is_new = matches!(&command, Command::Adopt(manifest) if manifest.view.epoch == 0);
    is_new.then(|| shortage(roster)).flatten().map_or(command, |reason| Command::End(Outcome::Refused(reason)))
}

/// It gives `None` also if any node does not know its room.
fn shortage(roster: &Roster) -> Option<String> {
    let (mut packed_by_content, mut free) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for follower in roster.followers.values() {
        let room = follower.hello.disk_room?;
        for input in &follower.hello.inputs {
            if let SourceKind::File(facts) = input.kind {
                packed_by_content.insert(facts.fingerprint, (facts.size as f64 * room.packed_per_byte) as u64);
            }
        }
        free.entry(room.filesystem).or_default().push(room.free_bytes);
    }
    // A node keeps no batch twice, so more room than for one copy is of no use.
    let one_copy: u64 = packed_by_content.values().sum();
    // The job goes on without a disk that is full.
    let holders = free.values().flatten().filter(|&&bytes| bytes > 0).count().max(1);
    let needed = one_copy * roster.config.spec.most_copies.min(holders) as u64;
    let usable = free.values().filter_map(|seen| Some(*seen.iter().max()?.min(&(one_copy * seen.len() as u64)))).sum();
    (usable < needed && roster.followers.len() == roster.nodes()).then(|| {
        format!(
            "the saved reads need about {} in the nodes' state folders, but of that only {} is free; make room, or choose \
             another --state-dir",
            mebibytes(needed),
            mebibytes(usable)
        )
    })
}
