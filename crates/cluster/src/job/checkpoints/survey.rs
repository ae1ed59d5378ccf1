//! Finds all checkpoints that a new team holds, in one step. A second step brings their descriptions to members that lack them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_assembly::{Checkpoint, Role};
use thresh_exchange::{Result, Team};

use super::file::{self, DESCRIPTION, Name, Record, Tally, role_of};
use crate::platform::Disk;
use crate::source::hash_of;

/// The first record of every file of a checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Description {
    /// The number of the ranks that have contributed to it.
    pub writers: usize,
    pub summary: bytes::Bytes,
}

/// A version of a checkpoint of which the team holds every portion.
#[derive(Clone)]
pub(super) struct Held {
    pub version: u64,
    pub description: Description,
    /// The ranks that hold each portion and each tally. It is empty once the team has seen to their copies.
    pub holders: Holders,
    /// Those of them that this node is to read.
    pub share: BTreeMap<u64, Record>,
    /// Whether this node's disk has the description.
    pub is_described_here: bool,
}

impl Held {
    /// One that this team has just saved.
    pub fn saved(version: u64, description: Description, share: BTreeMap<u64, Record>) -> Self {
        Self { version, description, holders: Holders::new(), share, is_described_here: true }
    }

    pub fn into_checkpoint(self) -> Checkpoint {
        let Self { version, description, share: records, .. } = self;
        let share = records.keys().filter(|&&it| Tally::of_number(it).is_none()).map(|&it| it as usize).collect();
        let read = Box::new(move |portion| records[&(portion as u64)].read());
        Checkpoint { version, summary: description.summary.into(), share, read }
    }
}

pub(super) type KeyAndVersion = (u64, u64);

/// Some ranks for the number of each record.
type Holders = BTreeMap<u64, Vec<usize>>;

/// What one node holds of one version of a checkpoint.
#[derive(Default)]
struct Holding {
    description: Option<Description>,
    portions: BTreeMap<u64, Record>,
}

/// What some members hold of one version.
#[derive(Default, Serialize, Deserialize)]
struct Known {
    /// The least rank that has the description, and the number of writers according to that.
    describer: Option<(usize, usize)>,
    describers: usize,
    /// Each rank that has any portions, with those.
    portions: Vec<(usize, Vec<u64>)>,
}

impl Known {
    fn of(rank: usize, Holding { description, portions }: &Holding) -> Self {
        Self {
            describer: description.as_ref().map(|it| (rank, it.writers)),
            describers: description.iter().len(),
            portions: Vec::from_iter((!portions.is_empty()).then(|| (rank, portions.keys().copied().collect()))),
        }
    }

    fn merge(&mut self, other: Self) {
        self.describer = self.describer.or(other.describer);
        self.describers += other.describers;
        self.portions.extend(other.portions);
    }

    /// The ranks that hold each portion, unless one is lost.
    fn holders(&self) -> Option<Holders> {
        let mut holders = Holders::new();
        for (rank, portions) in &self.portions {
            portions.iter().for_each(|&portion| holders.entry(portion).or_default().push(*rank));
        }
        let tallies = Vec::from_iter(holders.keys().filter_map(|&number| Tally::of_number(number)));
        let has_all_portions = holders.len() == tallies.iter().map(|it| 1 + it.portions).sum::<usize>();
        (tallies.len() == self.describer?.1 && has_all_portions).then_some(holders)
    }
}

/// Gives each key under which some member has a file, with a whole version if there is one. Also gives a number that differs for
/// every team, if each member has a `unique_id`. The whole team must call this.
pub(super) fn survey(team: &Team, disk: &dyn Disk, unique_id: u64) -> Result<(BTreeMap<u64, Option<Held>>, u64)> {
    let (mut holdings, rank) = (holdings(team, disk)?, team.rank());
    let own = BTreeMap::from_iter(holdings.iter().map(|(&id, holding)| (id, Known::of(rank, holding))));
    let (known, team_id) = team.all_reduce((own, unique_id), |(mut all, first_id), (others, other_id)| {
        others.into_iter().for_each(|(id, known)| all.entry(id).or_default().merge(known));
        (all, hash_of(&(first_id, other_id)))
    })?;

    let (mut found, mut whole) = (BTreeMap::from_iter(known.keys().map(|&(key, _)| (key, None))), BTreeMap::new());
    let mut last_key = None;
    for ((key, version), known) in known {
        let is_outdated = last_key.replace(key) == Some(key) && role_of(key) == Role::Input;
        if let Some(holders) = known.holders().filter(|_| !is_outdated) {
            whole.entry(key).or_insert((version, holders, holdings.remove(&(key, version)).unwrap_or_default(), known));
        }
    }
    let mut lacking = BTreeMap::new();
    for (&key, (.., own, known)) in whole.iter().filter(|(_, (.., known))| known.describers < team.size()) {
        lacking.insert(key, own.description.clone().filter(|_| known.describer.is_some_and(|it| it.0 == rank)));
    }
    if !lacking.is_empty() {
        lacking = team.all_reduce(lacking, |a, b| a.into_iter().zip(b).map(|(a, b)| (a.0, a.1.or(b.1))).collect())?;
    }
    for (key, (version, holders, Holding { description, portions: mut share }, _)) in whole {
        let (readers, is_described_here) = (choose_readers(&holders, team.size()), description.is_some());
        share.retain(|portion, _| readers[portion] == rank);
        let description = description.or_else(|| lacking.remove(&key)?).expect("a member has sent it");
        found.insert(key, Some(Held { version, description, holders, share, is_described_here }));
    }
    Ok((found, team_id))
}

/// Reads and checks all that this node has. Whatever cannot be read is left out, and a file that adds nothing is deleted.
fn holdings(team: &Team, disk: &dyn Disk) -> Result<BTreeMap<KeyAndVersion, Holding>> {
    let (mut holdings, mut portions) = (BTreeMap::<_, Holding>::new(), Vec::new());
    for name in Name::list(disk)? {
        let (Ok(file), id) = (disk.open(&name.text()), (name.key, name.version)) else { continue };
        let (mut records, Holding { description, .. }) = (file::records(&file), holdings.entry(id).or_default());
        if description.is_some() && matches!(records[..], [(DESCRIPTION, _)]) {
            // The disk of a supplier may refuse that.
            _ = disk.remove(&name.text());
        }
        for (_, record) in records.extract_if(.., |(number, _)| *number == DESCRIPTION) {
            *description = description.take().or_else(|| postcard::from_bytes(&record.read().ok()?).ok());
        }
        portions.extend(records.into_iter().map(|(number, record)| (id, number, record)));
    }
    for (id, number, record) in team.map(portions, |it| Ok(it.2.read().is_ok().then_some(it)))?.into_iter().flatten() {
        holdings.entry(id).or_default().portions.insert(number, record);
    }
    Ok(holdings)
}

/// Gives one of the holders of each portion.
fn choose_readers(holders: &Holders, ranks: usize) -> BTreeMap<u64, usize> {
    let (mut loads, mut readers) = (vec![0; ranks], BTreeMap::new());
    let mut portions = Vec::from_iter(holders);
    // The portions that leave no choice come first, so that their holders are given fewer of the others.
    portions.sort_by_key(|(_, holders)| holders.len());
    for (&portion, holders) in portions {
        let reader = *holders.iter().min_by_key(|&&rank| loads[rank]).expect("no portion is lost");
        loads[reader] += usize::from(Tally::of_number(portion).is_none());
        readers.insert(portion, reader);
    }
    readers
}
