//! Notes in the home of a job of `srun` which folders its last team has had.
//!
//! Slurm may give a later step hosts that the job has left behind. Their folders look whole, but know nothing of what has been
//! acknowledged since. So each member of a team makes a file, `member@STEP-EPOCH-HOSTS-FOLDER@DISK`, once it has saved the
//! bindings of the streams, and before that team acknowledges anything.
//!
//! Tasks that are ended one by one leave teams that never got so far. So a team counts only once the HOSTS are noted that it takes
//! to acknowledge anything: two, unless the job has only one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::state::{NodeDir, host_of_disk};

/// It is empty if no team has been noted, as by an earlier release.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastTeam {
    /// The step and the epoch of the last team that counts.
    team: (u64, u64),
    /// It counts the steps that have had a team.
    pub step: u64,
    /// The disk of each folder of that team or a later one, by its [`super::Record::copy`].
    pub disks: BTreeMap<u64, String>,
}

struct Note<'a> {
    team: (u64, u64),
    hosts: u64,
    folder: u64,
    disk: &'a str,
}

impl<'a> Note<'a> {
    fn parse(name: &'a str) -> Option<Self> {
        let (numbers, disk) = name.strip_prefix(NodeDir::MEMBER)?.split_once('@')?;
        let numbers: Vec<u64> = numbers.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [step, epoch, hosts, folder] = numbers[..] else { return None };
        Some(Self { team: (step, epoch), hosts, folder, disk })
    }
}

impl LastTeam {
    /// Takes the names in the job's home.
    pub fn among(names: &[String]) -> Self {
        let mut notes = Vec::from_iter(names.iter().filter_map(|name| Note::parse(name)));
        notes.sort_by_key(|it| it.team);
        let counts = |team: &&[Note]| {
            BTreeSet::from_iter(team.iter().map(|it| host_of_disk(it.disk))).len() as u64 >= team[0].hosts
        };
        let team = notes.chunk_by(|a, b| a.team == b.team).rev().find(counts).map(|it| it[0].team);
        let since = notes.iter().filter(|it| team.is_some_and(|team| it.team >= team));
        Self {
            team: team.unwrap_or_default(),
            step: notes.last().map_or(0, |it| it.team.0),
            disks: since.map(|it| (it.folder, it.disk.to_owned())).collect(),
        }
    }

    /// Whether it has had this folder, whose manifest is of this epoch. A folder gets another number if its record is lost.
    /// But its disk alone does not tell, since a host that has had more tasks keeps their folders.
    pub fn has(&self, folder: u64, disk: &str, epoch: Option<u64>) -> bool {
        let is_as_new = epoch >= Some(self.team.1) && self.disks.values().any(|it| it == disk);
        epoch.is_some() && (self.disks.contains_key(&folder) || is_as_new)
    }

    /// The same for a copy of a folder, which may have gone on since.
    pub fn has_copy(&self, folder: u64, epoch: Option<u64>) -> bool {
        self.disks.contains_key(&folder) && epoch >= Some(self.team.1)
    }
}

/// What a task needs in order to note its node's teams.
pub struct Membership {
    pub home: NodeDir,
    pub step: u64,
    pub disk: String,
}

impl Membership {
    /// It also removes the folder's notes of teams before the last that counts.
    pub(super) fn note(&self, epoch: u64, hosts: usize, folder: u64) -> Result<()> {
        let last = LastTeam::among(&self.home.list().unwrap_or_default()).team;
        let is_outdated = |name: &str| Note::parse(name).is_some_and(|it| it.folder == folder && it.team < last);
        self.home.note_member(&format!("{}-{epoch}-{hosts}-{folder}@{}", self.step, self.disk), is_outdated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_team_counts_once_it_has_the_hosts_to_acknowledge_a_batch() {
        let first = "1-1-2-1@a+0 1-1-2-2@b+0 1-1-2-3@c+0";
        for (later, folders) in [
            ("", &[1, 2, 3][..]),
            ("1-2-2-1@a+0", &[1, 2, 3]),
            ("1-2-2-1@a+0 1-2-2-2@b+0", &[1, 2]),
            ("2-1-2-1@a+0 2-1-2-4@d+0", &[1, 4]),
            ("2-1-2-1@a+0 2-1-2-4@a+0", &[1, 2, 3, 4]),
            ("2-1-1-1@a+0 2-1-1-4@a+0", &[1, 4]),
        ] {
            let names = Vec::from_iter(first.split(' ').chain(later.split(' ')).map(|it| format!("member@{it}")));
            assert_eq!(Vec::from_iter(LastTeam::among(&names).disks.into_keys()), folders, "{later}");
        }
    }
}
