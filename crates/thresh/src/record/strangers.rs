//! Deals with unfinished jobs in a command's own OUT that it cannot resume, since they began with another launcher or under another
//! path of that OUT. Its result makes them needless, and nothing else would ever clear them away.

use std::collections::BTreeMap;

use anyhow::Result;
use thresh_cluster::Outcome;

use super::{Cleanup, Found, Identity, Launcher, Milestone};
use crate::args::Job;
use crate::state::{STATE, StateDir};

#[derive(Default)]
pub struct Strangers(BTreeMap<u64, Found>);

impl Strangers {
    /// Finds those with the name and the reads of a command that uses the job with this `id`, and says that they are not resumed.
    pub fn find(job: &Job, identity: &Identity, id: u64) -> Self {
        Self::try_to_find(job, identity, id).unwrap_or_default()
    }

    fn try_to_find(job: &Job, identity: &Identity, id: u64) -> Result<Self> {
        let (mut strangers, home) = (Self::default(), StateDir::existing(&job.assembly.out.join(STATE)));
        let local_command = || Identity::of(job, Launcher::Local).ok().map(|it| it.command);
        for folder in home.map_or(Ok(Vec::new()), |it| it.folders())? {
            if folder.id == id || strangers.0.contains_key(&folder.id) {
                continue;
            }
            let Some(found) = Found::read(&folder, identity)? else { continue };
            // A job with another OUT may have been given this folder as its `--state-dir`.
            let record = &found.record;
            let is_of_this_out = || found.disks.is_some() || record.is_copy || record.command == local_command();
            let is_unfinished = record.milestone < Milestone::Kept && !record.is_replaced;
            let is_alike = record.names == identity.names && record.launcher != Launcher::Peers;
            if is_unfinished && is_alike && !identity.concerns(record) && is_of_this_out() {
                let way = match record.launcher.home() {
                    Some(home) => format!("under srun, in {home}"),
                    None => "on one machine".to_owned(),
                };
                tracing::warn!(
                    "the job in {} began {way}, and is resumed only so; this one replaces it",
                    found.path.display()
                );
                strangers.0.insert(found.id, found);
            }
        }
        Ok(strangers)
    }

    /// Gives them up if the command has succeeded. It must hold no node's lock in OUT any more.
    pub fn finish(self, cleanup: &Cleanup, outcome: &Outcome) {
        let home =
            StateDir::existing(&cleanup.identity.out.join(STATE)).filter(|_| matches!(outcome, Outcome::Published(_)));
        home.inspect(|home| self.0.values().for_each(|job| cleanup.give_up_stranger(home, job)));
    }
}
