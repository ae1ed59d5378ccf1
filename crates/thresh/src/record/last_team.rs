//! Notes in the home of a job of `srun` which folders its last team has had.
//!
//! Slurm may give a later step hosts that the job has left behind. Their folders look whole, but know nothing of what has been
//! acknowledged since. So each member of a team makes a file, `member@STEP-EPOCH-FOLDER@DISK`, once it has saved the bindings of
//! the streams, and before that team acknowledges anything.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::state::NodeDir;

/// It is empty if no team has been noted, as by an earlier release.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastTeam {
    /// It counts the steps that have had a team.
    pub step: u64,
    epoch: u64,
    /// The disk of each folder, by its [`super::Record::copy`].
    pub disks: BTreeMap<u64, String>,
}

impl LastTeam {
    /// Takes the names in the job's home.
    pub fn among(names: &[String]) -> Self {
        let parse = |name: &String| {
            let (numbers, disk) = name.strip_prefix(NodeDir::MEMBER)?.split_once('@')?;
            let numbers: Vec<u64> = numbers.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
            let [step, epoch, folder] = numbers[..] else { return None };
            Some(((step, epoch), (folder, disk.to_owned())))
        };
        let notes = names.iter().filter_map(parse);
        let (step, epoch) = notes.clone().map(|(team, _)| team).max().unwrap_or_default();
        Self {
            step,
            epoch,
            disks: notes.filter(|(team, _)| *team == (step, epoch)).map(|(_, member)| member).collect(),
        }
    }
}

/// What a task needs in order to note its node's teams.
pub struct Membership {
    pub home: NodeDir,
    pub step: u64,
    pub disk: String,
}

impl Membership {
    pub(super) fn note(&self, epoch: u64, folder: u64) -> Result<()> {
        let ending = format!("-{folder}@{}", self.disk);
        self.home.replace_member(&format!("{}-{epoch}", self.step), &ending)
    }
}
