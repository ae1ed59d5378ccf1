//! Keeps the checkpoints of the assembly's stages on the nodes' disks.
//!
//! A node writes each portion that it contributes to its own disk, and goes on with its work. The [`copies`] travel to its partners while
//! both ends wait at barriers, so they cost little to a host that the team is waiting for. After [`TIME_AT_LEISURE`] they wait no more. Saving thus takes no step, and a loss
//! until the copies have arrived costs the work since the checkpoint before. Under churn the next step waits for them. Otherwise each has
//! an [`Urgency`]. It is high for a replacement that makes others needless, and low for all else.
//! See `journal/copies-behind-the-work.md`.
//! When a team begins, every node reads and checks what it has, and one [`survey`] shows of which checkpoints all portions are there.
//!
//! A replacement is small beside the reads, and stands for all work so far. So a team of three hosts or more gives each of its
//! portions three copies, and no two hosts can take one with them. A supplement stands for little, and has as many copies as a batch.
//! Once a portion of either has fewer than that, its copies are restored in the background. The team waits only
//! for those of a replacement that one more loss would destroy. Under churn it keeps up all three, so that this is rare.
//!
//! # Invariants
//!
//! - A checkpoint is used only if the present team holds a sound copy of every portion of one *version*. A version is
//!   what one team saved under one key in one attempt, so portions that were cut in different ways are never mixed, and a
//!   version alone says what a checkpoint holds.
//! - An earlier checkpoint is deleted only after every portion of its replacement has all of its copies.
//! - Everything in a checkpoint can be computed again from the saved reads. So checkpoints are not synced, and losing
//!   one costs only time. That of an input is like the batches of a file instead: it is synced behind the work, and losing it takes that file.

mod copies;
mod file;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use thresh_assembly::{Checkpoint, Checkpoints, Portions, Role};
use thresh_exchange::{Result, Scheduler, Urgency};

pub(crate) use self::copies::IncomingCopies;
use self::file::{Name, Tally, Writer, role_of};
use self::survey::{Description, Held, survey};
use super::context::Member;
use crate::platform::Disk;
use crate::source::hash_of;
use crate::store::replicator::Replicator;
use crate::version::version;

/// The version of every checkpoint that has only a summary.
const SUMMARY_ONLY: u64 = 0;

/// The copies of each portion of a replacement, in a team of as many hosts.
const COPIES: usize = 3;

/// For so long the copies of a checkpoint give way to the work. A slow host would otherwise keep it from being whole for ten seconds.
const TIME_AT_LEISURE: Duration = Duration::from_secs(2);

/// A team soon waits for the copies of a replacement, and an exchange slows each round trip. So a node has more of them under way, if its
/// pool has so many bytes for each usual window, and up to so many windows.
const POOL_PER_WINDOW: u64 = 1 << 30;
const MOST_WINDOWS: u64 = 4;

/// The checkpoints as one node sees them in one epoch.
pub(super) struct DiskCheckpoints<'a> {
    member: &'a Member,
    disk: &'a Arc<dyn Disk>,
    scheduler: &'a Arc<dyn Scheduler>,
    replicator: &'a Arc<Replicator>,
    incoming: &'a Arc<IncomingCopies>,
    /// The keys under which some node has a file, each with the version that is whole. All members have the same.
    on_disk: Mutex<BTreeMap<u64, Option<Held>>>,
    /// The keys of the supplements, and of the checkpoints without portions, that this job has used in this epoch.
    in_use: Mutex<BTreeSet<u64>>,
    /// How many times this node has made files in this epoch.
    writers: AtomicU64,
    /// Differs for every team, and changes with each checkpoint that it saves. All members have the same.
    latest_version: AtomicU64,
}

impl<'a> DiskCheckpoints<'a> {
    /// Returns once suppliers have handed over the portions that only they hold. The whole team must call this.
    pub fn open(
        member: &'a Member,
        disk: &'a Arc<dyn Disk>,
        scheduler: &'a Arc<dyn Scheduler>,
        incoming: &'a Arc<IncomingCopies>,
        replicator: &'a Arc<Replicator>,
    ) -> Result<Self> {
        let (mut found, team_id) = survey(&member.team, &**disk, member.unique_id)?;
        let ((on_disk, in_use, writers), latest_version) = (Default::default(), team_id.into());
        let checkpoints =
            Self { member, disk, scheduler, replicator, incoming, on_disk, in_use, writers, latest_version };
        for (&key, held) in found.iter_mut().filter_map(|(key, held)| Some((key, held.as_mut()?))) {
            if held.version == SUMMARY_ONLY && !held.is_described_here && !checkpoints.is_supplier(member.rank()) {
                checkpoints.create(key, held.version, &held.description, 0)?;
            } else if !checkpoints.has_copies(held, 1) {
                member.team.wait(checkpoints.restore_copies(key, held, 1)?)??;
            }
        }
        if !member.suppliers().is_empty() && !found.is_empty() {
            member.barrier()?;
        }
        *checkpoints.on_disk.lock() = found;
        Ok(checkpoints)
    }

    /// Whether a rank is to be given no copies, since it is about to leave and its disk may be full.
    fn is_supplier(&self, rank: usize) -> bool {
        self.member.view.suppliers.contains(&self.member.nodes[rank])
    }

    /// How many copies a portion is saved with.
    fn copies(&self, role: Role) -> usize {
        let hosts = BTreeSet::from_iter(self.member.locations.iter().map(|it| &it.host));
        self.member.copies.max(if role == Role::Replacement { COPIES.min(hosts.len()) } else { 0 })
    }

    fn has_copies(&self, held: &Held, copies: usize) -> bool {
        held.holders.values().all(|holders| self.member.placement.are_enough(holders, copies))
    }

    /// Starts to take the copies that a checkpoint lacks. The future sends this node's share of them.
    fn restore_copies(
        &self,
        key: u64,
        held: &mut Held,
        copies: usize,
    ) -> Result<impl Future<Output = Result<()>> + use<>> {
        let (member, holders, mut lacking) = (self.member, std::mem::take(&mut held.holders), Vec::new());
        if !self.is_supplier(member.rank()) {
            let writer = self.create(key, held.version, &held.description, 0)?;
            self.incoming.open((key, held.version), writer, member.team.interrupter(), None);
        }
        for (&portion, record) in &held.share {
            let targets = member.placement.targets(&holders[&portion], copies, lacking.len()).into_iter();
            lacking.extend(targets.filter(|&rank| !self.is_supplier(rank)).map(|rank| (rank, portion, record.clone())));
        }
        Ok(copies::send(self.replicator.clone(), self.scheduler.clone(), (key, held.version), lacking, (None, 1)))
    }

    fn create(&self, key: u64, version: u64, description: &Description, portions: usize) -> Result<Arc<Writer>> {
        let name = Name { key, version, writer: hash_of(&(self.member.unique_id, self.writers.fetch_add(1, Relaxed))) };
        let description = postcard::to_stdvec(description).expect("plain data can be encoded");
        Ok(Arc::new(Writer::create(&**self.disk, name, &description, portions)?))
    }

    /// Forgets the other versions of a checkpoint, and all others that have one of some roles and are not in use. This node's files of
    /// them are deleted once every node is done with its `sending`.
    fn replace_others(
        &self,
        (key, version): (u64, u64),
        roles: &[Role],
        urgency: Urgency,
        sending: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        let in_use = self.in_use.lock().clone();
        let is_needless = |other: u64| other != key && roles.contains(&role_of(other)) && !in_use.contains(&other);
        self.on_disk.lock().retain(|&other, _| !is_needless(other));
        let mut needless = Name::list(&**self.disk)?;
        needless.retain(|name| name.key == key && name.version != version || is_needless(name.key));
        let (disk, incoming) = (self.disk.clone(), self.incoming.clone());
        let delete = move || {
            // An earlier call may have listed the same files.
            Name::list(&*disk)?.into_iter().filter(|name| needless.contains(name)).try_for_each(|name| {
                incoming.close((name.key, name.version));
                disk.remove(&name.text())
            })
        };
        self.member.team.do_behind(if self.member.is_under_churn { Urgency::Now } else { urgency }, sending, delete);
        Ok(())
    }
}

impl Drop for DiskCheckpoints<'_> {
    fn drop(&mut self) {
        self.incoming.clear();
    }
}

impl Checkpoints for DiskCheckpoints<'_> {
    fn find(&self, key: u64, role: Role) -> Result<Option<Checkpoint>> {
        let key = key_on_disk(key, role);
        let Some(mut found) = self.on_disk.lock().get(&key).cloned().flatten() else { return Ok(None) };
        let copies = if self.member.is_under_churn { self.copies(role) } else { self.member.copies };
        if !self.has_copies(&found, copies) {
            let is_urgent = role == Role::Input || role == Role::Replacement && !self.has_copies(&found, 2);
            let (sending, team) = (self.restore_copies(key, &mut found, copies)?, self.member.team.clone());
            self.on_disk.lock().insert(key, Some(found.clone()));
            // A copy that cannot be sent is left to the next team.
            if is_urgent {
                _ = team.wait(sending)?;
            } else {
                self.member.team.spawn(async move {
                    tokio::select! { biased; _ = team.interruption() => {}, _ = sending => {} }
                });
            }
        }
        if found.version == SUMMARY_ONLY || role != Role::Replacement {
            self.in_use.lock().insert(key);
        } else {
            // The team that saved it may have been interrupted before it could do this.
            self.replace_others((key, found.version), &[Role::Replacement], Urgency::Now, async { Ok(()) })?;
        }
        Ok(Some(found.into_checkpoint()))
    }

    fn save(
        &self,
        key: u64,
        role: Role,
        summary: Vec<u8>,
        portions: Portions,
        portion: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<Checkpoint> {
        let (key, team) = (key_on_disk(key, role), &*self.member.team);
        let version = hash_of(&(key, self.latest_version.load(Relaxed)));
        self.latest_version.store(version, Relaxed);
        // The versions of an input may differ, so the latest comes first.
        let version = if role == Role::Input { !self.member.view.epoch } else { version };
        let keepers = if role == Role::Input { self.member.keepers() } else { Vec::from_iter(0..team.size()) };
        let (numbers, description) =
            (portions.numbers(team), Description { writers: keepers.len(), summary: summary.into() });
        if !keepers.contains(&team.rank()) {
            assert!(numbers.is_empty(), "a supplier is given no portions");
            self.in_use.lock().insert(key);
            self.replace_others((key, version), &[role], Urgency::Now, async { Ok(()) })?;
            return Ok(Held::saved(version, description, BTreeMap::new()).into_checkpoint());
        }
        let writer = self.create(key, version, &description, numbers.len())?;
        let is_in_use = |it: &u64| *it != key && role_of(*it) != Role::Supplement && self.in_use.lock().contains(it);
        let replaces_any = role == Role::Replacement && !self.on_disk.lock().keys().all(is_in_use);
        let urgency = if replaces_any { Urgency::High } else { Urgency::Low };
        let urgency = if role == Role::Input { Urgency::Now } else { urgency };
        let is_at_leisure = !self.member.is_under_churn && role != Role::Input;
        let leisure = is_at_leisure.then(|| team.leisure(urgency, TIME_AT_LEISURE));
        self.incoming.open((key, version), writer.clone(), team.interrupter(), leisure.clone());

        let tally = Tally { rank: team.rank(), portions: numbers.len() }.number();
        let write = |(index, number)| Ok((number as u64, writer.append(number as u64, &portion(index)?)?));
        let mut records = team.map(numbers.into_iter().enumerate().collect(), write)?;
        records.push((tally, writer.append(tally, &[])?));

        let (placement, copies) = (self.member.placement_for_checkpoints(), self.copies(role));
        let mut lacking = Vec::new();
        for (turn, (number, record)) in records.iter().enumerate() {
            // Every node deals its portions to its partners in the same turns, so each is sent as many as the others.
            let targets = placement.first_targets(copies, turn);
            lacking.extend(targets.into_iter().map(|rank| (rank, *number, record.clone())));
        }
        lacking.retain(|(rank, ..)| keepers.binary_search(rank).is_ok());
        let windows = if replaces_any { (team.pool().limit() / POOL_PER_WINDOW).clamp(1, MOST_WINDOWS) } else { 1 };
        let pace = (leisure, windows as usize);
        let sending = copies::send(self.replicator.clone(), self.scheduler.clone(), (key, version), lacking, pace);

        let saved = Held::saved(version, description, records.into_iter().collect());
        self.on_disk.lock().insert(key, Some(saved.clone()));
        let replaced: &[Role] = if role == Role::Replacement {
            self.in_use.lock().retain(|&key| role_of(key) != Role::Supplement);
            &[Role::Replacement, Role::Supplement, Role::Input]
        } else if role == Role::Input {
            self.in_use.lock().insert(key);
            &[Role::Input]
        } else {
            // A job saves its supplements in order, so those that it has not used by now are of no use to it. Under churn it
            // may be filling a gap before them.
            self.in_use.lock().insert(key);
            if self.member.is_under_churn { &[] } else { &[Role::Supplement] }
        };
        self.replace_others((key, version), replaced, urgency, sending)?;
        Ok(saved.into_checkpoint())
    }

    fn save_summary(&self, key: u64, role: Role, summary: Vec<u8>) -> Result<()> {
        let (key, description) = (key_on_disk(key, role), Description { writers: 0, summary: summary.into() });
        self.in_use.lock().insert(key);
        self.create(key, SUMMARY_ONLY, &description, 0)?;
        self.on_disk.lock().insert(key, Some(Held::saved(SUMMARY_ONLY, description, BTreeMap::new())));
        Ok(())
    }
}

/// Syncs this node's files of the checkpoint of an input. It blocks.
pub(super) fn sync_inputs(disk: &dyn Disk) -> std::io::Result<()> {
    let names = Name::list(disk)?.into_iter().filter(|it| role_of(it.key) == Role::Input);
    names.into_iter().try_for_each(|name| disk.open(&name.text())?.sync()).and_then(|()| disk.sync())
}

/// Another build of thresh may assemble differently, so it must not find this build's checkpoints. The lowest two bits
/// tell the role.
fn key_on_disk(key: u64, role: Role) -> u64 {
    hash_of(&(version(), key)) << 2 | role as u64
}
