//! Saves the *genomes* of a command, which are its assemblies and its relative, before the reads are read.
//!
//! They are no sources of the job, since its saved reads serve any genome. Their batches are in a checkpoint that outlasts all stages.
//! That says from which versions of the files they were read, and has the digest of their sequences. The result and all later
//! checkpoints know a genome by that digest.
//!
//! A new process takes the checkpoint if the files are still of those versions, and otherwise reads them anew. It stands in for one
//! that cannot be read only if the command has saved it itself.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use thresh_assembly::{Checkpoint, Checkpoints, Role, Slot, digest};
use thresh_evaluate::{FastaFile, note_in};
use thresh_exchange::{Interrupted, Result};
use thresh_files::{Audience, FirstOut};
use thresh_reads::{InputError, Stamper};

use super::context::Phases;
use crate::config::Config;
use crate::protocol::job_state::Outcome;
use crate::provenance::AssemblyVersion as Version;
use crate::task::{EvaluationSpec, Task};

/// A file has no more slices than so many for each node.
const MOST_READING_THREADS: usize = 4;

/// For each genome, its digest and the versions that are known to have that.
type Versions = Vec<BTreeSet<Version>>;

/// What a process remembers from one team to the next.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Memory {
    /// Whether a team of this run has found every genome. One that is missing then was not named wrongly.
    has_found_all: bool,
    /// What that team has saved, or has found saved.
    used: Option<Versions>,
}

/// The genomes as the team holds them.
pub(super) struct Saved {
    pub checkpoint: Checkpoint,
    pub versions: Versions,
}

/// What the checkpoint says of its origin.
#[derive(Serialize, Deserialize)]
struct Note {
    versions: Versions,
    /// Who may see what is made of them.
    audience: Audience,
    /// The [`Look::command`] of each member that has saved it.
    commands: BTreeSet<u64>,
}

/// What one member finds.
#[derive(Clone, Serialize, Deserialize)]
struct Look {
    genomes: Vec<Result<Sighting, Lack>>,
    audience: Audience,
    /// A digest of its OUT, and of the result that it is to replace there.
    command: u64,
    /// See [`Config::may_lack_genomes`].
    may_lack: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Sighting {
    version: Version,
    /// Whether it has each of the files. There are several only of a result in parts.
    has_files: Vec<bool>,
    slices: u64,
    /// Whether the checkpoint lists that version.
    is_saved: bool,
}

/// Why a member, or all of them, cannot read a genome. The greater says more.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Lack {
    Missing(String),
    Lasting(String),
    Passing(String),
}

/// The version of a genome that this member has, if any, and its files.
type Own = Option<(Version, Vec<Option<PathBuf>>)>;

pub(super) struct Genomes<'a> {
    pub phases: Phases<'a>,
    pub config: &'a Config,
    pub spec: &'a EvaluationSpec,
    pub checkpoints: &'a dyn Checkpoints,
    pub stamper: Stamper,
    /// It is set once this process has found its files to be those of the others.
    pub has_compared: &'a AtomicBool,
}

impl Genomes<'_> {
    /// Returns once they have their copies, or says what the job must wait for. The whole team must call this.
    pub fn save(&self, memory: &mut Memory) -> Result<Result<Saved, String>> {
        let team = &*self.phases.member.team;
        let key = digest(&("genomes", &self.spec.assemblies, self.spec.batch_letters, self.spelt()));
        let slot = Slot { checkpoints: self.checkpoints, key, role: Role::Input };
        let found = slot.find()?.map(|it| (note_in::<Note>(&it), it));
        *memory = team.all_reduce(memory.clone(), |a, b| Memory {
            has_found_all: a.has_found_all || b.has_found_all,
            used: a.used.or(b.used),
        })?;
        let is_used = |note: &Note| {
            memory.used.as_ref().is_some_and(|used| used.iter().zip(&note.versions).all(|(a, b)| a.last() == b.last()))
        };
        let found = match found {
            Some((note, checkpoint)) if is_used(&note) => {
                note.audience.adopt();
                return Ok(Ok(Saved { checkpoint, versions: memory.used.clone().unwrap_or_default() }));
            }
            found => found,
        };

        let (own, look) = self.look(found.as_ref().map(|(note, _)| note));
        let looks = team.all_gather(look)?;
        let (note, checkpoint) = match found.filter(|(note, _)| self.may_take(note, &looks, memory)) {
            Some(found) => found,
            None => {
                let (files, versions) = match self.assign_readers(&own, &looks) {
                    Ok(assigned) => assigned,
                    Err(lack) => return self.wait_or_refuse(lack, memory).map(Err),
                };
                memory.has_found_all = true;
                self.read(slot, (&files, versions), &own, &looks)?
            }
        };
        note.audience.adopt();
        let versions = match self.compare_copies(note.versions, &looks)? {
            Some(versions) => versions,
            None => return self.wait_or_refuse(self.lack(&looks).expect("or all were read anew"), memory).map(Err),
        };
        if let Some(Lack::Missing(words) | Lack::Lasting(words) | Lack::Passing(words)) = self.lack(&looks)
            && team.rank() == 0
        {
            tracing::warn!("{words}; going on with the sequences that the job has saved");
        }
        *memory = Memory { has_found_all: true, used: Some(versions.clone()) };
        self.has_compared.store(true, Relaxed);
        Ok(Ok(Saved { checkpoint, versions }))
    }

    /// The first so many genomes keep their case, and their letters other than ACGT.
    fn spelt(&self) -> usize {
        matches!(self.config.spec.task, Task::Scaffold(_)).into()
    }

    fn look(&self, note: Option<&Note>) -> (Vec<Own>, Look) {
        let (team, config) = (&self.phases.member.team, self.config);
        let look_at = |(genome, path): (usize, &PathBuf)| {
            // This comes first, since it shows whether an object has changed since this process last asked for its version.
            let threads = team.size() * team.threads().min(MOST_READING_THREADS);
            let slices = FastaFile::slices(path, self.spec.batch_letters, threads);
            match Version::find(path, self.stamper) {
                Ok(Some((version, files))) => {
                    let is_saved = note.is_some_and(|it| version.is_listed_in(&it.versions[genome], path));
                    let has_files = files.iter().map(Option::is_some).collect();
                    (Some((version, files)), Ok(Sighting { version, has_files, slices, is_saved }))
                }
                Ok(None) => (None, Err(Lack::Missing(format!("no node can read {}", path.display())))),
                Err(error) => {
                    let words = format!("no node can read {}: {error}", path.display());
                    let lack = if thresh_files::is_disk_failure(&error) { Lack::Passing } else { Lack::Lasting };
                    (None, Err(lack(words)))
                }
            }
        };
        let (own, genomes) = self.spec.assemblies.iter().enumerate().map(look_at).unzip();
        let command = digest(&(config.real_out, config.first_out.as_ref().and_then(FirstOut::result)));
        (own, Look { genomes, audience: Audience::of_results(), command, may_lack: config.may_lack_genomes })
    }

    /// Whether the checkpoint with this note is to be used. Its genomes have yet to be compared with any versions that it does not list.
    fn may_take(&self, note: &Note, looks: &[Look], memory: &Memory) -> bool {
        // What this run has used is later than any other.
        let is_own = memory.used.is_none() && looks.iter().any(|it| it.may_lack && note.commands.contains(&it.command));
        (0..self.spec.assemblies.len()).all(|genome| sightings(looks, genome).any(|(_, it)| it.is_saved))
            || is_own && self.lack(looks).is_some()
    }

    /// Why no member sees some genome, if that is so.
    fn lack(&self, looks: &[Look]) -> Option<Lack> {
        let genome = (0..self.spec.assemblies.len()).find(|&it| sightings(looks, it).next().is_none())?;
        looks.iter().filter_map(|it| it.genomes[genome].clone().err()).max()
    }

    /// Gives each file, or each slice of a plain one, to the member that has the fewest among those that see the first's version.
    fn assign_readers(&self, own: &[Own], looks: &[Look]) -> Result<(Vec<FastaFile>, Vec<Version>), Lack> {
        let (mut files, mut versions, mut loads) = (Vec::new(), Vec::new(), vec![0; looks.len()]);
        for (genome, path) in self.spec.assemblies.iter().enumerate() {
            let Some((_, first)) = sightings(looks, genome).next() else {
                return Err(self.lack(looks).expect("all lack this one"));
            };
            let alike = || sightings(looks, genome).filter(|(_, it)| it.version == first.version);
            let count = alike().map(|(_, it)| it.slices).min().unwrap_or(1);
            for (part, slice) in (0..first.has_files.len()).flat_map(|part| (0..count).map(move |it| (part, it))) {
                let readers = alike().filter(|(_, it)| it.has_files[part]).map(|(rank, _)| rank);
                let lack = || Lack::Missing(format!("no node has part {part} of {}", path.display()));
                let reader = readers.min_by_key(|&rank| loads[rank]).ok_or_else(lack)?;
                loads[reader] += 1;
                let own = own[genome].as_ref().filter(|_| reader == self.phases.member.rank());
                files.push(FastaFile {
                    assembly: genome,
                    path: own.and_then(|it| it.1[part].clone()),
                    slice: [slice, count],
                });
            }
            versions.push(first.version);
        }
        Ok((files, versions))
    }

    /// Gives the reason for a pause, or ends the job if waiting cannot help.
    fn wait_or_refuse(&self, lack: Lack, memory: &Memory) -> Result<String> {
        let may_come = memory.has_found_all || !self.phases.member.view.absent.is_empty();
        match lack {
            Lack::Passing(words) => Ok(words),
            Lack::Lasting(words) if may_come => Ok(words),
            Lack::Missing(words) if may_come => Ok(format!("{words}: bring back a host that has it")),
            Lack::Lasting(words) => Err(self.refuse(words)),
            Lack::Missing(words) => Err(self.refuse(format!("{words}; check the path"))),
        }
    }

    fn read(
        &self,
        slot: Slot,
        (files, versions): (&[FastaFile], Vec<Version>),
        own: &[Own],
        looks: &[Look],
    ) -> Result<(Note, Checkpoint)> {
        let (member, paths, stamper) = (self.phases.member, &self.spec.assemblies, self.stamper);
        self.check_parts(files)?;
        let is_unchanged = |genome: usize| match Version::find(&paths[genome], stamper) {
            Ok(now) => Ok(now.map(|it| it.0) == own[genome].as_ref().map(|it| it.0)),
            Err(error) => Err(Interrupted::Local(InputError::unreadable(&paths[genome], error).to_string())),
        };
        let cutting = (self.spec.batch_letters, self.spelt());
        let read =
            thresh_evaluate::read((&member.team, &self.phases), (files, &member.keepers()), cutting, &is_unchanged)?;
        let read = read.map_err(|refusal| self.refuse(refusal))?;
        let with_digest = |(genome, version)| [version, Version::Content(read.digest_of(genome).number())].into();
        let note = Note {
            versions: versions.into_iter().enumerate().map(with_digest).collect(),
            audience: looks.iter().map(|it| it.audience).min().unwrap_or_default(),
            commands: looks.iter().map(|it| it.command).collect(),
        };
        let checkpoint = read.save(slot, &note)?;
        member.team.catch_up()?;
        Ok((note, checkpoint))
    }

    /// Ends the job if this member is to read a part whose bases have changed, which would look like errors of the assembly.
    fn check_parts(&self, files: &[FastaFile]) -> Result<()> {
        let parts =
            files.iter().filter_map(|it| it.path.as_ref().filter(|&path| *path != self.spec.assemblies[it.assembly]));
        let check = |path: &PathBuf| {
            let (name, host) = (path.display(), &self.config.location.host);
            let complaint = || format!("{name} on {host} is damaged; remove it, and its other copy will be read");
            thresh_files::parts::is_sound(path)?.then_some(()).ok_or_else(|| self.refuse(complaint()))
        };
        self.phases.member.team.map(parts.collect(), check).map(drop)
    }

    /// Adds the other versions that members see, each of which one of them reads through. It ends the job if they differ from each
    /// other, and gives nothing if a genome has changed since it was saved.
    fn compare_copies(&self, mut versions: Versions, looks: &[Look]) -> Result<Option<Versions>> {
        let member = self.phases.member;
        let is_any_unseen = self.lack(looks).is_some();
        for (genome, (path, known)) in self.spec.assemblies.iter().zip(&mut versions).enumerate() {
            // A stamp that may hide an edit is trusted only if the file has just been read.
            let is_trusted = |it: &Sighting| it.is_saved || !is_any_unseen && known.contains(&it.version);
            let first = sightings(looks, genome).find(|(_, it)| is_trusted(it)).map(|(rank, _)| rank);
            let mut others = Vec::from_iter(sightings(looks, genome).filter(|(_, it)| !is_trusted(it)));
            let (read, mut distinct) = (known.clone(), BTreeSet::new());
            others.retain(|(_, it)| distinct.insert(it.version));
            if others.is_empty() {
                continue;
            }
            known.extend(distinct);
            let own = others.iter().find(|&&(rank, _)| rank == member.rank());
            let is_same = own.map_or(Ok(true), |(_, it)| self.is_among(it.version, &read, path))?;
            if let Some(other) = member.team.all_reduce((!is_same).then_some(member.rank()), Option::or)? {
                let Some(first) = first else { return Ok(None) };
                let ([first, other], name) = ([first, other].map(|it| &member.locations[it].host), path.display());
                return Err(self.refuse(format!("{name} differs on {first} and on {other}; remove the wrong one")));
            }
        }
        Ok(Some(versions))
    }

    fn is_among(&self, version: Version, read: &BTreeSet<Version>, path: &Path) -> Result<bool> {
        let Phases { member, reporter, .. } = self.phases;
        let goes_on = || {
            reporter.expect(1);
            reporter.advance();
            member.team.check().is_ok()
        };
        let answer = version.is_among(read, path, goes_on).map_err(|error| Interrupted::Local(error.to_string()));
        member.team.check().and(answer)
    }

    fn refuse(&self, complaint: String) -> Interrupted {
        self.phases.reporter.fail(Outcome::Refused(complaint))
    }
}

/// The ranks that see a genome, with what they see.
fn sightings(looks: &[Look], genome: usize) -> impl Iterator<Item = (usize, &Sighting)> + Clone {
    looks.iter().enumerate().filter_map(move |(rank, look)| Some((rank, look.genomes[genome].as_ref().ok()?)))
}
