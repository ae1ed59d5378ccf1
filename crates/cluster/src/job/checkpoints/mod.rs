//! Keeps the checkpoints of the assembly's stages on the nodes' disks.
//!
//! A node writes each part that it contributes to its own disk, and sends a second copy to a partner. To find a
//! checkpoint, every node reads and checks what it has under that key, and the team sees whether all parts are there.
//! Parts that are left with one copy get a second again.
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

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_assembly::{Checkpoint, Checkpoints, Role};
use thresh_exchange::{Post, Result, Sink};

use self::file::{DESCRIPTION, Name, Record, Writer};
use super::context::Member;
use crate::config::Location;
use crate::greeting::VERSION;
use crate::platform::Disk;
use crate::source::hash_of;

/// The version of every checkpoint that has only a summary.
const SUMMARY_ONLY: u64 = 0;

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

/// The checkpoints as one node sees them in one epoch.
pub(super) struct DiskCheckpoints<'a> {
    member: &'a Member,
    disk: &'a dyn Disk,
    /// The keys under which some node had a file when the epoch began.
    keys_on_disk: BTreeSet<u64>,
    /// The keys of the supplements, and of the checkpoints without parts, that this job has used in this epoch.
    in_use: Mutex<BTreeSet<u64>>,
}

impl<'a> DiskCheckpoints<'a> {
    /// The whole team must call this.
    pub fn open(member: &'a Member, disk: &'a dyn Disk) -> Result<Self> {
        let own: BTreeSet<u64> = Name::list(disk)?.iter().map(|name| name.key).collect();
        let keys_on_disk = member.team.all_reduce(own, |a, b| &a | &b)?;
        Ok(Self { member, disk, keys_on_disk, in_use: Mutex::default() })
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

    /// Gives each part of a version to one of its holders, and restores second copies. Gives `None` if a part is lost.
    fn take_up(&self, key: u64, version: u64, description: Description, own: Holding) -> Result<Option<Checkpoint>> {
        let (team, locations) = (&*self.member.team, &self.member.locations);
        let mut holders = vec![Vec::new(); description.parts];
        if description.parts > 0 {
            for (rank, parts) in team.all_gather(own.parts.keys().copied().collect::<Vec<_>>())?.iter().enumerate() {
                parts.iter().for_each(|&part| holders[part].push(rank));
            }
        }
        let (mut loads, mut share, mut to_copy, mut any_to_copy) =
            (vec![0; team.size()], Vec::new(), Vec::new(), false);
        let spans_hosts = Location::span_hosts(locations);
        for (part, holders) in holders.iter().enumerate() {
            let Some(&reader) = holders.iter().min_by_key(|&&rank| loads[rank]) else { return Ok(None) };
            loads[reader] += 1;
            let is_apart =
                |&rank: &usize| rank != reader && (!spans_hosts || locations[rank].host != locations[reader].host);
            let needs_copy = team.size() > 1 && !holders.iter().any(is_apart);
            any_to_copy |= needs_copy;
            if reader == team.rank() {
                share.push(part);
                to_copy.extend(needs_copy.then_some(part));
            }
        }
        if any_to_copy {
            let writer = self.create(key, version, &description, to_copy.len())?;
            team.exchange_into(writer, |post| {
                team.map(to_copy.into_iter().enumerate().collect(), |(turn, part)| {
                    self.send_copy(post, turn, part, &own.parts[&part].read()?)
                })
            })?;
        }
        Ok(Some(checkpoint(version, description, share, own.parts)))
    }

    fn create(&self, key: u64, version: u64, description: &Description, parts: usize) -> Result<Arc<Writer>> {
        let name = Name { key, version, writer: self.member.unique_id };
        let description = postcard::to_stdvec(description).expect("plain data can be encoded");
        Ok(Arc::new(Writer::create(self.disk, name, &description, parts)?))
    }

    /// Every node deals its parts to its partners in the same `turn`s, so each is sent as many as the others.
    fn send_copy(&self, post: &Post, turn: usize, part: usize, body: &[u8]) -> Result<()> {
        let partners = &self.member.partners;
        if partners.is_empty() { Ok(()) } else { post.send(partners[turn % partners.len()], part as u64, body) }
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
        if !self.keys_on_disk.contains(&key) && !self.in_use.lock().contains(&key) {
            return Ok(None);
        }
        let mut holdings = self.holdings(key)?;
        let described = |(&version, holding): (&u64, &Holding)| Some((version, holding.description.clone()?));
        let own: BTreeMap<u64, Description> = holdings.iter().filter_map(described).collect();
        let versions = self.member.team.all_reduce(own, |a, b| a.into_iter().chain(b).collect())?;
        for (version, description) in versions {
            let own = holdings.remove(&version).unwrap_or_default();
            if let Some(found) = self.take_up(key, version, description, own)? {
                if version == SUMMARY_ONLY || role == Role::Supplement {
                    self.in_use.lock().insert(key);
                } else {
                    // The team that saved it may have been interrupted before it could do this.
                    self.delete_others(key, version, &[Role::Replacement])?;
                }
                return Ok(Some(found));
            }
        }
        Ok(None)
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
        let records = team.exchange_into(writer.clone(), |post| {
            team.map(share.clone(), |number| {
                let body = part(number - first)?;
                self.send_copy(post, number - first, number, &body)?;
                Ok((number, writer.append(number as u64, &body)?))
            })
        })?;
        if role == Role::Replacement {
            self.member.barrier()?;
            self.delete_others(key, version, &[Role::Replacement, Role::Supplement])?;
        } else {
            // A job saves its supplements in order, so those that it has not used by now are of no use to it.
            self.in_use.lock().insert(key);
            self.delete_others(key, version, &[Role::Supplement])?;
        }
        Ok(checkpoint(version, description, share, records.into_iter().collect()))
    }

    fn save_summary(&self, key: u64, summary: Vec<u8>) -> Result<()> {
        let key = key_on_disk(key, Role::Replacement);
        self.in_use.lock().insert(key);
        self.create(key, SUMMARY_ONLY, &Description { parts: 0, summary }, 0).map(drop)
    }
}

/// Takes the second copies that other nodes send, each tagged with the number of its part.
impl Sink for Writer {
    fn accept(&self, _: usize, part: u64, body: &[u8]) -> io::Result<()> {
        self.append(part, body).map(drop)
    }
}

/// Another build of thresh may assemble differently, so it must not find this build's checkpoints. The lowest bit
/// tells the role.
fn key_on_disk(key: u64, role: Role) -> u64 {
    hash_of(&(VERSION, key)) << 1 | u64::from(role == Role::Supplement)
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
