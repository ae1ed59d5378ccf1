//! Gives a new Raft group its job: the one in the nodes' manifests or, if they have none, a new one.
//!
//! Drawing a new job by mistake would strand the streamed reads that the old one has acknowledged. So the leader first
//! lets the nodes gather. And it draws a job with streams only when it hears from two hosts, if there are two, because
//! after the loss of one host, only the other has the manifest.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Coordinator, Follower};
use crate::config::host_part;
use crate::protocol::job_state::{Command, JobManifest, Outcome};
use crate::protocol::messages::{GATHERING, Hello};
use crate::source::{Source, SourceKind, hash_of, list_numbers};

impl Coordinator {
    /// Merges a follower's manifest into those of the same job.
    pub(super) fn take_manifest(&mut self, mut manifest: JobManifest) {
        let Some(mut known) = self.manifests.remove(&manifest.job) else {
            return drop(self.manifests.insert(manifest.job, manifest));
        };
        // A run that has succeeded leaves its last view with no members, and that is the later news.
        let age = |it: &JobManifest| (it.view.epoch, it.view.absent.len());
        if age(&manifest) > age(&known) {
            std::mem::swap(&mut manifest, &mut known);
        }
        manifest.closings().for_each(|(source, checksum)| known.close(source, checksum));
        if manifest.job == self.manifest().job || self.manifest().job == 0 {
            self.failure = self.failure.take().or_else(|| contradiction(&manifest, &known).map(Outcome::Refused));
        }
        self.manifests.insert(known.job, known);
    }

    /// Something that followers know of this job, and that its state lacks because an earlier group committed it.
    pub(super) fn forgotten_command(&mut self) -> Option<Command> {
        let known = self.manifests.get(&self.manifest().job)?;
        self.failure = self.failure.take().or_else(|| contradiction(known, self.manifest()).map(Outcome::Refused));
        let is_open = |(source, _): &(_, _)| self.manifest().source(*source).is_some_and(Source::is_open);
        let is_stop_forgotten = !self.state.is_stopping && self.followers.values().any(|it| it.hello.is_stopping);
        let closing = known.closings().find(is_open).map(|(source, checksum)| Command::Close(source, checksum));
        closing.or(is_stop_forgotten.then_some(Command::Stop))
    }

    /// Whether no live process has been in a team, so that the run is only beginning. A member that has yet to find
    /// this leader counts as alive.
    pub(super) fn is_cold_start(&self) -> bool {
        let is_accounted_for = |node| self.followers.contains_key(node) || self.lost.contains(node);
        self.followers.values().all(|follower| follower.report.epoch == 0)
            && self.state.incarnations.keys().all(is_accounted_for)
    }

    /// Whether more nodes may be about to arrive. Those that are running already find a new leader much sooner, and if
    /// they are most of the nodes, no latecomer can change which job it is.
    pub(super) fn is_gathering(&self, now: Duration) -> bool {
        let wait = if self.is_cold_start() { GATHERING } else { GATHERING / 5 };
        let job = self.followers.values().find_map(|follower| follower.report.job);
        let running = self.followers.values().filter(|follower| job.is_some() && follower.report.job == job).count();
        self.followers.len() < self.nodes()
            && 2 * running <= self.nodes()
            && now < self.last_arrival + wait
            && !self.is_last_team_here()
    }

    /// Whether this node, and all but at most one of its last team, are here and still run their job, and no other
    /// process has come. Then only the leader has changed, as after an election, however small the team has become.
    fn is_last_team_here(&self) -> bool {
        let job = self.followers.get(&self.config.node).and_then(|own| own.report.job);
        let Some(manifest) = job.and_then(|job| self.manifests.get(&job)) else { return false };
        let team = manifest.view.members(self.nodes());
        let present = team.iter().filter(|node| self.followers.contains_key(node)).count();
        present >= 2
            && present + 1 >= team.len()
            && self.followers.values().all(|follower| follower.report.job == job)
            && !self.is_cold_start()
    }

    /// Adopts the job to run, or refuses to. The error says why there is none yet, unless the nodes are merely gathering.
    pub(super) fn adoption(&self, now: Duration) -> Result<Command, Option<String>> {
        if self.is_gathering(now) {
            return Err(None);
        }
        // A disk may have come from another job. Then running processes count first, and the number of disks second.
        let support = |manifest: &JobManifest| {
            let holders = || self.followers.values().filter(|it| it.manifest_job == Some(manifest.job));
            (holders().filter(|it| it.report.job.is_some()).count(), holders().count())
        };
        let candidates = self.manifests.values().filter(|it| support(it).1 > 0 && !self.is_left_over(it.job));
        let mut candidates: Vec<_> = candidates.collect();
        candidates.sort_by_key(|it| support(it));
        match candidates[..] {
            [] => self.new_job().map(Command::Adopt).map_err(Some),
            [.., second, first] if support(second) == support(first) && first.sources.iter().any(Source::is_stream) => {
                let remedy = "start the other nodes, or remove the folders of the job that is not wanted";
                Err(Some(format!("the nodes' state folders belong to two different jobs; {remedy}")))
            }
            [.., first] if self.is_superseded(first) => self.new_job().map(Command::Adopt).map_err(Some),
            [.., first] if self.is_being_resumed() => self.resumption(first).map_err(Some),
            [.., first] => Ok(Command::Adopt(first.clone())),
        }
    }

    /// Whether most processes are new to the job. One that has outlived the user's attempt to end it does not make the
    /// next command a mere restart of nodes.
    fn is_being_resumed(&self) -> bool {
        let new = self.followers.values().filter(|it| it.report.epoch == 0).count();
        2 * new > self.followers.len()
    }

    /// Adopts a job that is being resumed, unless the new commands may mean other reads than it began with. Going
    /// on without a node that names others would give the contigs of the old ones. The error says whom it waits for.
    fn resumption(&self, manifest: &JobManifest) -> Result<Command, String> {
        let own_inputs = self.config.spec.own_inputs;
        if let Some(unheard) = self.unheard_commands().filter(|_| self.followers.values().any(|it| it.hello.force)) {
            return Err(format!(
                "nodes {unheard} have not been started again, and --force says that their reads may have changed; start \
                 them, or leave out --force to go on with the reads that the job began with"
            ));
        }
        let closed = || manifest.sources.iter().filter(|source| source.closed.is_some());
        let objection = |(&node, it): (&usize, &Follower)| {
            let is_unconfirmed = |source: &&Source| it.hello.unconfirmed_streams.contains(&source.declared.name);
            let misfit = self.misfit(manifest, node, &it.hello.inputs).filter(|_| own_inputs);
            let reason = misfit.or_else(|| {
                Some(format!(
                    "an earlier run has saved and closed {}, and nothing shows that this command means the same reads; \
                     add --use-saved-pipes to assemble those, or remove the state folder on every host to give others",
                    closed().find(is_unconfirmed)?
                ))
            })?;
            Some(Command::End(Outcome::Refused(format!("node {node}: {reason}"))))
        };
        if let Some(refusal) = self.followers.iter().filter(|(_, it)| it.report.epoch == 0).find_map(objection) {
            return Ok(refusal);
        }
        let is_meant = |source: &Source, hello: &Hello| {
            hello.means_saved_streams || hello.inputs.iter().any(|input| input.name == source.declared.name)
        };
        match closed().find(|source| !self.followers.values().any(|it| is_meant(source, &it.hello))) {
            None => Ok(Command::Adopt(manifest.clone())),
            Some(source) if self.unheard_commands().is_none() => Ok(Command::End(Outcome::Refused(format!(
                "an earlier run has saved and closed {source}, which this command does not name; name it again, or \
                 remove the state folder on every host to start afresh"
            )))),
            Some(source) => Err(format!(
                "an earlier run has saved and closed {source}, and no node that is here names it; start the one that \
                 does, or add --use-saved-pipes to assemble the saved reads"
            )),
        }
    }

    /// Lists the nodes that name reads of their own, and that this leader has not heard from, if there are any.
    pub(super) fn unheard_commands(&self) -> Option<String> {
        let unheard = Some(self.unheard_nodes()).filter(|it| self.config.spec.own_inputs && !it.is_empty())?;
        Some(list_numbers(unheard.into_iter().map(|node| node as u64)))
    }

    /// Whether the user wants a new job in place of this one: all nodes have just been started with `--force`, and some
    /// name other inputs. Those have discarded their state, but the rest could not know. Streamed reads are never given
    /// up in this way.
    fn is_superseded(&self, manifest: &JobManifest) -> bool {
        let is_forced = |it: &Follower| it.hello.force && it.report.job.is_none() && it.absent_file().is_none();
        self.followers.values().filter(|it| is_forced(it)).count() == self.nodes()
            && !manifest.sources.iter().any(Source::is_stream)
            && self.followers.iter().any(|(&node, it)| self.misfit(manifest, node, &it.hello.inputs).is_some())
    }

    /// Whether the processes that still run `job` are outnumbered by new ones that were started for something else.
    pub(super) fn is_left_over(&self, job: u64) -> bool {
        let Some(manifest) = self.manifests.get(&job) else { return false };
        let (holders, others): (Vec<_>, Vec<_>) =
            self.followers.iter().partition(|(_, it)| it.manifest_job == Some(job));
        let has_succeeded = holders.iter().any(|(_, it)| it.report.published.is_some());
        let differs = |&&(&node, it): &&(&usize, &Follower)| {
            has_succeeded || it.has_other_out(node, manifest) || self.misfit(manifest, node, &it.hello.inputs).is_some()
        };
        holders.iter().any(|(_, it)| it.report.job.is_some()) && others.iter().filter(differs).count() > holders.len()
    }

    fn new_job(&self) -> Result<JobManifest, String> {
        let spec = &self.config.spec;
        let is_usable = |it: &Follower| it.report.job.is_none() && it.absent_file().is_none();
        let present = || self.followers.iter().filter(|(_, it)| is_usable(it));
        let named = || present().take(if spec.own_inputs { usize::MAX } else { 1 });
        let has_stream = named().any(|(_, it)| it.hello.inputs.iter().any(|input| input.kind == SourceKind::Stream));
        let hosts: BTreeSet<_> = present().map(|(&node, _)| host_part(&spec.peers[node])).collect();
        let lacks_second_host = hosts.len() < 2 && spec.peers.iter().any(|peer| !hosts.contains(host_part(peer)));

        let missing = (0..self.nodes()).filter(|node| !self.followers.get(node).is_some_and(is_usable));
        let missing = list_numbers(missing.map(|node| node as u64));
        if present().count() < if spec.own_inputs { self.nodes() } else { spec.copies() } {
            Err(format!("nodes {missing} have not joined and named their inputs; start them"))
        } else if has_stream && lacks_second_host {
            Err(format!("nodes {missing} have not joined, and a stream's batches need a second host; start them"))
        } else {
            let job = hash_of(&self.config.incarnation).max(1);
            Ok(JobManifest::new(job, named().map(|(&node, it)| (self.naming_node(node), &it.hello.inputs[..]))))
        }
    }
}

/// Two clients can close one stream differently only if every node that knew of the first was away during the second.
fn contradiction(a: &JobManifest, b: &JobManifest) -> Option<String> {
    let differs = |source: &&Source| {
        source.closed.zip(b.source(source.id).and_then(|it| it.closed)).is_some_and(|(here, there)| here != there)
    };
    let source = a.sources.iter().filter(|source| source.is_stream()).find(differs)?;
    Some(format!("{source} has been closed twice, with different reads; start afresh with --force"))
}
