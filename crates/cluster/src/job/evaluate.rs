//! The program of a job that evaluates assemblies. The comparison itself is in the `evaluate` crate.
//!
//! An assembly is not a source of the job, so the saved reads serve any assembly, and `thresh assemble` too. One member
//! that sees a file reads it, and the team keeps its batches in a checkpoint. Only the memory of the members holds the key
//! of that checkpoint, so a command that is started again reads the file again, and never judges an older version of it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use thresh_assembly::{Checkpoint, Context, Role, Tables};
use thresh_evaluate::FastaFile;
use thresh_exchange::{Interrupted, Result};
use thresh_reads::{InputError, Stamp, Stamper};

use super::context::Member;
use super::ingest::Reads;
use super::publish::Publisher;
use crate::control::progress::Reporter;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::State;
use crate::provenance::{AssemblyVersion as Version, Provenance};
use crate::task::EvaluationSpec;

/// A file has no more slices than so many for each node.
const MOST_READING_THREADS: usize = 4;

pub(super) struct Evaluator<'a> {
    pub member: &'a Member,
    pub reporter: &'a Reporter,
    pub spec: &'a EvaluationSpec,
    pub stamper: Stamper,
    /// It is set once this process has found its assemblies to be those of the others.
    pub has_compared: &'a AtomicBool,
}

/// The keys under which a team has begun to save the assemblies, each with the versions of them that its members saw.
pub(super) type SavedAssemblies = BTreeMap<u64, Versions>;
/// For each assembly, the versions that are known to be equal to the one that is read.
type Versions = Vec<BTreeSet<Version>>;

impl Evaluator<'_> {
    /// Evaluates the assemblies, and publishes the result. `keys` are those under which they may have been saved.
    pub fn run(
        &self,
        publisher: &Publisher,
        reads: &Reads,
        stages: &Context,
        tables: &Tables,
        keys: &mut SavedAssemblies,
    ) -> Result<()> {
        let (saved, assemblies) = self.find_or_save(stages, keys, 0)?;
        let names: Vec<_> = self.spec.assemblies.iter().map(|path| path.display().to_string()).collect();
        let (comparison, places) = thresh_evaluate::evaluate(stages, tables, &saved, &names)?
            .map_err(|refusal| self.reporter.fail(Outcome::Refused(refusal)))?;
        let provenance = Provenance { assemblies, ..reads.provenance.clone() };
        publisher.publish_evaluation((reads, &provenance), &names, &comparison, &places)
    }

    /// The first `spelt` assemblies keep their case, and their letters other than ACGT.
    pub fn find_or_save(
        &self,
        stages: &Context,
        remembered: &mut SavedAssemblies,
        spelt: usize,
    ) -> Result<(Checkpoint, Versions)> {
        let own = (remembered.clone(), self.member.unique_id);
        let (earlier, fresh) = self.member.team.all_reduce(own, |a, b| (a.0.into_iter().chain(b.0).collect(), a.1))?;
        *remembered = earlier;
        // Some keys may be of teams that were interrupted before they had saved everything.
        for (&key, versions) in &*remembered {
            if let Some(found) = stages.checkpoints.find(key, Role::Supplement)? {
                return Ok((found, versions.clone()));
            }
        }
        let (files, versions) = loop {
            match self.assign_readers()? {
                Ok(found) => break found,
                Err(shortfall) => self.reporter.set_state(State::Paused(shortfall)),
            }
            self.member.pause()?;
        };
        self.reporter.set_state(State::Working);
        self.check_parts(&files)?;
        remembered.insert(fresh, versions.clone());
        let saved = thresh_evaluate::save(stages, fresh, &files, self.spec.batch_letters, spelt)?;
        Ok((saved.map_err(|refusal| self.reporter.fail(Outcome::Refused(refusal)))?, versions))
    }

    /// Ends the job if this member is to read a part whose bases have changed, which would look like errors of the assembly.
    fn check_parts(&self, files: &[FastaFile]) -> Result<()> {
        let parts =
            files.iter().filter_map(|it| it.path.as_ref().filter(|&path| *path != self.spec.assemblies[it.assembly]));
        let check = |path: &PathBuf| {
            let (name, host) = (path.display(), &self.member.locations[self.member.team.rank()].host);
            let complaint = || format!("{name} on {host} is damaged; remove it, and its other copy will be read");
            thresh_files::parts::is_sound(path)?
                .then_some(())
                .ok_or_else(|| self.reporter.fail(Outcome::Refused(complaint())))
        };
        self.member.team.map(parts.collect(), check).map(drop)
    }

    /// Gives each file, or each slice of a plain one, to the member that sees it and has the fewest. If no member sees some file, it says which.
    fn assign_readers(&self) -> Result<Result<(Vec<FastaFile>, Versions), String>> {
        let (team, mut files, mut all_versions) = (&*self.member.team, Vec::new(), Vec::new());
        let mut loads = vec![0; team.size()];
        for (assembly, path) in self.spec.assemblies.iter().enumerate() {
            // A host that cannot read it leaves that to the others.
            let own = Version::find(path, self.stamper).unwrap_or(None);
            let seen =
                own.as_ref().map(|(version, paths)| (*version, Vec::from_iter(paths.iter().map(Option::is_some))));
            let doubts_stamp = seen.is_some() && Stamp::may_hide_edit(path);
            let threads = team.size() * team.threads().min(MOST_READING_THREADS);
            let is_whole = matches!(seen, Some((Version::File(_), _)));
            let slices = if is_whole { FastaFile::slices(path, self.spec.batch_letters, threads) } else { 1 };
            let (seen, (doubts, slices)): (Vec<_>, (Vec<_>, Vec<_>)) =
                team.all_gather((seen, (doubts_stamp, slices)))?.into_iter().unzip();
            let seen: Vec<_> = (0..).zip(seen).filter_map(|(rank, it)| Some((rank, it?))).collect();
            let Some((first, (_, parts))) = seen.first() else {
                return Ok(Err(format!("no node can read {}: bring back a host that has it", path.display())));
            };
            let versions: Vec<_> = seen.iter().map(|&(rank, (version, _))| (rank, version)).collect();
            if let Some(other) = &self.find_other_copy(path, &versions)? {
                let [first, other] = [first, other].map(|&rank: &usize| &self.member.locations[rank].host);
                let complaint = format!("{} differs on {first} and on {other}; remove the wrong one", path.display());
                return Err(self.reporter.fail(Outcome::Refused(complaint)));
            }
            let mut known = BTreeSet::from_iter(versions.iter().map(|&(_, version)| version));
            let needs_digest = !self.member.view.absent.is_empty() || doubts.contains(&true);
            if needs_digest && matches!(versions[0].1, Version::File(_)) {
                let digest = (*first == team.rank()).then(|| self.digest_of(path)).transpose()?;
                known.extend(team.all_reduce(digest, Option::or)?);
            }
            all_versions.push(known);
            // Copies with the same content may be compressed on some hosts.
            let count = seen.iter().map(|&(rank, _)| slices[rank]).min().unwrap_or(1);
            for (part, slice) in (0..parts.len()).flat_map(|part| (0..count).map(move |slice| (part, slice))) {
                let readers = seen.iter().filter(|(_, (_, sees))| sees[part]).map(|&(rank, _)| rank);
                let Some(reader) = readers.min_by_key(|&rank| loads[rank]) else {
                    return Ok(Err(format!("no node has part {part} of {}: bring back its hosts", path.display())));
                };
                loads[reader] += 1;
                let path = own.as_ref().filter(|_| reader == team.rank()).and_then(|(_, paths)| paths[part].clone());
                files.push(FastaFile { assembly, path, slice: [slice, count] });
            }
        }
        self.has_compared.store(true, Relaxed);
        Ok(Ok((files, all_versions)))
    }

    /// Takes the version that each rank sees, and gives a rank whose assembly differs from that of the first. Files with
    /// different stamps are read through, each by one member. The whole team must call this.
    fn find_other_copy(&self, path: &Path, versions: &[(usize, Version)]) -> Result<Option<usize>> {
        let (team, first) = (&self.member.team, versions[0].1);
        let other = versions.iter().find(|(_, version)| *version != first).map(|&(rank, _)| rank);
        if other.is_none() || versions.iter().any(|(_, version)| matches!(version, Version::Parts(_))) {
            return Ok(other);
        }
        let own = versions.iter().find(|&&(rank, _)| rank == team.rank());
        let is_reader = own.is_some_and(|own| versions.iter().find(|(_, version)| *version == own.1) == Some(own));
        let digests = team.all_gather(is_reader.then(|| self.digest_of(path)).transpose()?)?;
        Ok(digests.iter().position(|digest| digest.is_some() && *digest != digests[versions[0].0]))
    }

    fn digest_of(&self, path: &Path) -> Result<Version> {
        let advance = || {
            self.reporter.expect(1);
            self.reporter.advance();
            self.member.team.check()
        };
        Version::content_of(path, advance)
            .map_err(|error| Interrupted::Local(InputError::unreadable(path, error).to_string()))?
    }
}
