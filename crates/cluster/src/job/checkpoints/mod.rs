//! Keeps the checkpoints of the assembly's stages on the nodes' disks.
//!
//! A node writes each part that it contributes to its own disk, and sends copies to its partners. To find a checkpoint,
//! every node reads and checks what it has under that key, and the team sees whether all parts are there.
//!
//! A replacement is small beside the reads, and stands for all work so far. So a team of three hosts or more gives each of its
//! parts three copies, and no two hosts can take one with them. A supplement stands for little, and has as many copies as a batch.
//! Copies of either are restored once a part has fewer than that.
//!
//! # Invariants
//!
//! - A checkpoint is used only if the present team holds a sound copy of every part of one *version*. A version is
//!   what one team saved in one attempt, so parts that were cut in different ways are never mixed.
//! - An earlier checkpoint is deleted only after every node has written all that it was sent of its replacement.
//! - Everything in a checkpoint can be computed again from the saved reads. So checkpoints are not synced, and losing
//!   one costs only time.

mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_assembly::{Checkpoint, Checkpoints, Role};
use thresh_exchange::{Result, Sink};

use self::file::{DESCRIPTION, Name, Record, Writer};
use super::context::Member;
use crate::platform::Disk;
use crate::source::hash_of;
use crate::version::version;

/// The version of every checkpoint that has only a summary.
const SUMMARY_ONLY: u64 = 0;

/// The copies of each part of a replacement, in a team of as many hosts.
const COPIES: usize = 3;

/// The first record of every file of a checkpoint.
#[derive(Clone, Serialize, Deserialize)]
struct Description {
    parts: usize,
    summary: Vec<u8>,
}

/// What one node holds of one version of a checkpoint.
#[derive(Default)]
struct Holding {
    description: Option<Description>,
    parts: BTreeMap<usize, Record>,
}

/// What a team holds of one version: its description, and the parts of each rank.
type Known = (Option<Description>, Vec<(usize, Vec<usize>)>);

/// The checkpoints as one node sees them in one epoch.
pub(super) struct DiskCheckpoints<'a> {
    member: &'a Member,
    disk: &'a dyn Disk,
    /// The keys under which some node had a file when the epoch began, or that the team has saved since.
    keys_on_disk: Mutex<BTreeSet<u64>>,
    /// The keys of the supplements, and of the checkpoints without parts, that this job has used in this epoch.
    in_use: Mutex<BTreeSet<u64>>,
    /// How many times this node has made files in this epoch.
    writers: AtomicU64,
}

impl<'a> DiskCheckpoints<'a> {
    /// Returns once suppliers have handed over the parts that only they hold. The whole team must call this.
    pub fn open(member: &'a Member, disk: &'a dyn Disk) -> Result<Self> {
        let own: BTreeSet<u64> = Name::list(disk)?.iter().map(|name| name.key).collect();
        let supplied = if member.suppliers().contains(&member.rank()) { own.clone() } else { BTreeSet::new() };
        let (keys, supplied) = member.team.all_reduce((own, supplied), |a, b| (&a.0 | &b.0, &a.1 | &b.1))?;
        let checkpoints =
            Self { member, disk, keys_on_disk: Mutex::new(keys), in_use: Mutex::default(), writers: 0.into() };
        if !supplied.is_empty() {
            supplied.into_iter().try_for_each(|key| checkpoints.gather(key, 1).map(drop))?;
            member.barrier()?;
        }
        Ok(checkpoints)
    }

    /// Gives a version of which the team holds every part, once each has so many copies.
    fn gather(&self, key: u64, copies: usize) -> Result<Option<Checkpoint>> {
        let mut holdings = self.holdings(key)?;
        let describe = |(&version, holding): (&u64, &Holding)| {
            (
                version,
                (holding.description.clone(), vec![(self.member.rank(), holding.parts.keys().copied().collect())]),
            )
        };
        let own: BTreeMap<u64, Known> = holdings.iter().map(describe).collect();
        let versions = self.member.team.all_reduce(own, |mut all, others| {
            for (version, (description, parts)) in others {
                let known = all.entry(version).or_default();
                known.0 = known.0.take().or(description);
                known.1.extend(parts.into_iter().filter(|(_, parts)| !parts.is_empty()));
            }
            all
        })?;
        for (version, (description, parts)) in versions {
            let Some(description) = description else { continue };
            let mut holders = vec![Vec::new(); description.parts];
            parts.iter().for_each(|(rank, parts)| parts.iter().for_each(|&part| holders[part].push(*rank)));
            let Some(readers) = choose_readers(&holders, self.member.team.size()) else { continue };
            let Holding { description: own_description, parts: own } = holdings.remove(&version).unwrap_or_default();
            // The disk of a supplier may be full.
            let is_supplier = self.member.suppliers().contains(&self.member.rank());
            if version == SUMMARY_ONLY && own_description.is_none() && !is_supplier {
                self.create(key, version, &description, 0)?;
            }
            let share = Vec::from_iter(readers.iter().filter(|it| it.1 == self.member.rank()).map(|it| it.0));
            let (team, placement) = (&*self.member.team, &self.member.placement);
            if !holders.iter().all(|holders| placement.are_enough(holders, copies)) {
                let sink: Arc<dyn Sink> = match is_supplier && copies == 1 {
                    true => Arc::new(Mutex::new(Vec::new())),
                    false => self.create(key, version, &description, 0)?,
                };
                team.exchange_into(sink, |post| {
                    team.map(share.iter().enumerate().collect(), |(turn, &part)| {
                        let mut targets = placement.targets(&holders[part], copies, turn).into_iter();
                        targets.try_for_each(|rank| post.send(rank, part as u64, &own[&part].read()?))
                    })
                })?;
            }
            return Ok(Some(checkpoint(version, description, share, own)));
        }
        Ok(None)
    }

    /// Reads and checks all that this node has under a key, and gives it by version. Whatever cannot be read is left out.
    fn holdings(&self, key: u64) -> Result<BTreeMap<u64, Holding>> {
        let (disk, mut holdings) = (self.disk, BTreeMap::<u64, Holding>::new());
        for name in Name::list(disk)?.into_iter().filter(|name| name.key == key) {
            let Ok(file) = disk.open(&name.text()) else { continue };
            let (mut records, holding) = (file::records(&file), holdings.entry(name.version).or_default());
            for (_, record) in records.extract_if(.., |(number, _)| *number == DESCRIPTION) {
                let description = record.read().ok().and_then(|body| postcard::from_bytes(&body).ok());
                holding.description = holding.description.take().or(description);
            }
            let check =
                |(number, record): (u64, Record)| Ok(record.read().is_ok().then_some((number as usize, record)));
            holding.parts.extend(self.member.team.map(records, check)?.into_iter().flatten());
        }
        Ok(holdings)
    }

    fn create(&self, key: u64, version: u64, description: &Description, parts: usize) -> Result<Arc<Writer>> {
        let name = Name { key, version, writer: hash_of(&(self.member.unique_id, self.writers.fetch_add(1, Relaxed))) };
        let description = postcard::to_stdvec(description).expect("plain data can be encoded");
        Ok(Arc::new(Writer::create(self.disk, name, &description, parts)?))
    }

    /// Deletes this node's files of the other versions of a checkpoint, and of all others that have one of some roles
    /// and are not in use.
    fn delete_others(&self, key: u64, version: u64, roles: &[Role]) -> Result<()> {
        let (disk, in_use) = (self.disk, self.in_use.lock().clone());
        for name in Name::list(disk)? {
            let is_needless = roles.contains(&role_of(name.key)) && !in_use.contains(&name.key);
            if (name.key, name.version) != (key, version) && (name.key == key || is_needless) {
                disk.remove(&name.text())?;
            }
        }
        Ok(())
    }
}

impl Checkpoints for DiskCheckpoints<'_> {
    fn find(&self, key: u64, role: Role) -> Result<Option<Checkpoint>> {
        let key = key_on_disk(key, role);
        if !self.keys_on_disk.lock().contains(&key) && !self.in_use.lock().contains(&key) {
            return Ok(None);
        }
        let Some(found) = self.gather(key, self.member.copies)? else { return Ok(None) };
        if found.version == SUMMARY_ONLY || role == Role::Supplement {
            self.in_use.lock().insert(key);
        } else {
            // The team that saved it may have been interrupted before it could do this.
            self.delete_others(key, found.version, &[Role::Replacement])?;
        }
        Ok(Some(found))
    }

    fn save(
        &self,
        key: u64,
        role: Role,
        summary: Vec<u8>,
        parts: usize,
        part: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<Checkpoint> {
        let (key, team) = (key_on_disk(key, role), &*self.member.team);
        let writers = team.all_gather((parts, self.member.unique_id))?;
        let parts_before = |rank: usize| writers[..rank].iter().map(|&(parts, _)| parts).sum::<usize>();
        let (version, first) = (hash_of(&writers), parts_before(team.rank()));
        let description = Description { parts: parts_before(team.size()), summary };

        let (writer, share) = (self.create(key, version, &description, parts)?, Vec::from_iter(first..first + parts));
        let hosts = BTreeSet::from_iter(self.member.locations.iter().map(|it| &it.host));
        let copies = self.member.copies.max(if role == Role::Replacement { COPIES.min(hosts.len()) } else { 0 });
        let placement = self.member.placement_by_speed();
        let records = team.exchange_into(writer.clone(), |post| {
            team.map(share.clone(), |number| {
                let body = part(number - first)?;
                // Every node deals its parts to its partners in the same turns, so each is sent as many as the others.
                for rank in placement.first_targets(copies, number - first) {
                    post.send(rank, number as u64, &body)?;
                }
                Ok((number, writer.append(number as u64, &body)?))
            })
        })?;
        let is_in_use = |it: &u64| *it != key && role_of(*it) == Role::Replacement && self.in_use.lock().contains(it);
        let replaces_any = !self.keys_on_disk.lock().iter().all(is_in_use);
        self.keys_on_disk.lock().insert(key);
        if role == Role::Replacement {
            self.in_use.lock().retain(|&key| role_of(key) != Role::Supplement);
            if replaces_any {
                self.member.barrier()?;
                self.delete_others(key, version, &[Role::Replacement, Role::Supplement])?;
            }
        } else {
            // A job saves its supplements in order, so those that it has not used by now are of no use to it. Under churn it
            // may be filling a gap before them.
            self.in_use.lock().insert(key);
            self.delete_others(key, version, if self.member.is_under_churn { &[] } else { &[Role::Supplement] })?;
        }
        Ok(checkpoint(version, description, share, records.into_iter().collect()))
    }

    fn save_summary(&self, key: u64, summary: Vec<u8>) -> Result<()> {
        let key = key_on_disk(key, Role::Replacement);
        self.in_use.lock().insert(key);
        self.create(key, SUMMARY_ONLY, &Description { parts: 0, summary }, 0).map(drop)
    }
}

/// Gives each part with one of its holders, or nothing if a part is lost.
fn choose_readers(holders: &[Vec<usize>], ranks: usize) -> Option<Vec<(usize, usize)>> {
    let (mut loads, mut readers) = (vec![0; ranks], Vec::new());
    for (part, holders) in holders.iter().enumerate() {
        let &reader = holders.iter().min_by_key(|&&rank| loads[rank])?;
        loads[reader] += 1;
        readers.push((part, reader));
    }
    Some(readers)
}

/// Takes the copies that other nodes send, each tagged with the number of its part.
impl Sink for Writer {
    fn accept(&self, _: usize, part: u64, body: &[u8]) -> io::Result<()> {
        self.append(part, body).map(drop)
    }
}

/// Another build of thresh may assemble differently, so it must not find this build's checkpoints. The lowest bit
/// tells the role.
fn key_on_disk(key: u64, role: Role) -> u64 {
    hash_of(&(version(), key)) << 1 | u64::from(role == Role::Supplement)
}

fn role_of(key_on_disk: u64) -> Role {
    if key_on_disk & 1 == 1 { Role::Supplement } else { Role::Replacement }
}

fn checkpoint(
    version: u64,
    description: Description,
    share: Vec<usize>,
    records: BTreeMap<usize, Record>,
) -> Checkpoint {
    let Description { parts, summary } = description;
    Checkpoint { version, summary, parts, share, read: Box::new(move |part| records[&part].read()) }
}
