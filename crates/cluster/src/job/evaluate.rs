//! The program of a job that evaluates assemblies. The comparison itself is in the `evaluate` crate.
//!
//! An assembly is not a source of the job, so the saved reads serve any assembly, and `thresh assemble` too. One member
//! that sees a file reads it, and the team keeps its batches in a checkpoint. Only the memory of the members holds the key
//! of that checkpoint, so a command that is started again reads the file again, and never judges an older version of it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use thresh_assembly::{Checkpoint, Context, Role, Tables};
use thresh_evaluate::FastaFile;
use thresh_exchange::Result;
use thresh_reads::Input;

use super::context::Member;
use super::ingest::Reads;
use super::publish::Publisher;
use crate::config::EvaluationSpec;
use crate::control::progress::Reporter;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::State;

pub(super) struct Evaluator<'a> {
    pub member: &'a Member,
    pub reporter: &'a Reporter,
    pub spec: &'a EvaluationSpec,
}

impl Evaluator<'_> {
    /// Evaluates the assemblies, and publishes the result. `keys` are those under which they may have been saved.
    pub fn run(
        &self,
        publisher: &Publisher,
        reads: &Reads,
        stages: &Context,
        tables: &Tables,
        keys: &mut BTreeSet<u64>,
    ) -> Result<()> {
        let saved = self.find_or_save(stages, keys)?;
        let names: Vec<_> = self.spec.assemblies.iter().map(|path| path.display().to_string()).collect();
        let (comparison, places) = thresh_evaluate::evaluate(stages, tables, &saved, &names)?
            .map_err(|refusal| self.reporter.fail(Outcome::Refused(refusal)))?;
        publisher.publish_evaluation(reads, &names, &comparison, &places)
    }

    fn find_or_save(&self, stages: &Context, remembered: &mut BTreeSet<u64>) -> Result<Checkpoint> {
        let own = (remembered.clone(), self.member.unique_id);
        let (earlier, fresh) = self.member.team.all_reduce(own, |a, b| (&a.0 | &b.0, a.1))?;
        *remembered = earlier;
        // Some keys may be of teams that were interrupted before they had saved everything.
        for &key in &*remembered {
            if let Some(found) = stages.checkpoints.find(key, Role::Supplement)? {
                return Ok(found);
            }
        }
        let files = loop {
            match self.assign_readers()? {
                Ok(files) => break files,
                Err(shortfall) => self.reporter.set_state(State::Paused(shortfall)),
            }
            self.member.pause()?;
        };
        self.reporter.set_state(State::Working);
        self.check_parts(&files)?;
        remembered.insert(fresh);
        thresh_evaluate::save(stages, fresh, &files, self.spec.batch_letters)?
            .map_err(|refusal| self.reporter.fail(Outcome::Refused(refusal)))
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

    /// Gives each file to the member that sees it and has the fewest. If no member sees some file, it says which.
    fn assign_readers(&self) -> Result<Result<Vec<FastaFile>, String>> {
        let (team, mut files) = (&*self.member.team, Vec::new());
        let mut loads = vec![0; team.size()];
        for (assembly, path) in self.spec.assemblies.iter().enumerate() {
            let own = find_files(path);
            let seen =
                own.as_ref().map(|(version, paths)| (*version, Vec::from_iter(paths.iter().map(Option::is_some))));
            let seen: Vec<_> = (0..).zip(team.all_gather(seen)?).filter_map(|(rank, it)| Some((rank, it?))).collect();
            let Some((first, (version, parts))) = seen.first() else {
                return Ok(Err(format!("no node can read {}: bring back a host that has it", path.display())));
            };
            if let Some((other, _)) = seen.iter().find(|(_, (other, _))| other != version) {
                let [first, other] = [first, other].map(|&rank: &usize| &self.member.locations[rank].host);
                let complaint = format!("{} differs on {first} and on {other}; remove the wrong one", path.display());
                return Err(self.reporter.fail(Outcome::Refused(complaint)));
            }
            for part in 0..parts.len() {
                let readers = seen.iter().filter(|(_, (_, sees))| sees[part]).map(|&(rank, _)| rank);
                let Some(reader) = readers.min_by_key(|&rank| loads[rank]) else {
                    return Ok(Err(format!("no node has part {part} of {}: bring back its hosts", path.display())));
                };
                loads[reader] += 1;
                let path = own.as_ref().filter(|_| reader == team.rank()).and_then(|(_, paths)| paths[part].clone());
                files.push(FastaFile { assembly, path });
            }
        }
        Ok(Ok(files))
    }
}

/// Gives a digest that tells versions of an assembly apart, and the path of each of its files that this host has.
fn find_files(path: &Path) -> Option<(u64, Vec<Option<PathBuf>>)> {
    match Input::open(path) {
        Ok(input) => Some((input.fingerprint(), vec![Some(path.to_owned())])),
        // Its reader will say what is wrong with it.
        Err(error) if error.is_bad_content() => Some((0, vec![Some(path.to_owned())])),
        Err(_) => thresh_files::parts::locate(path).map(|(crc32, paths)| (crc32.into(), paths)),
    }
}
