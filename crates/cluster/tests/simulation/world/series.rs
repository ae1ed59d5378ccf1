//! Runs several samples one after another on the same hosts, as a loop in a script does, each with faults of its own.
//!
//! The next job begins when the last has ended, when its first node has succeeded, or when the user has given it up. It
//! meets the processes, the folders and the troubles of the network that the last has left, and often has the same name.
//! Each job is held to all promises, with its own reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::{AGE_OF_NEED, World};
use crate::cluster::Role;
use crate::entropy::{millis, one_in, pick};
use crate::faults::{Blow, TROUBLES_PER_FAULT};
use crate::judge::Judge;
use crate::schedule::{self, Fault, Kind};
use crate::workload::Workload;

/// The place in a schedule of the faults that the last job has left in force.
const LEFT_OVER: usize = 100;
/// For this long, a job that has taken the name of an unfinished one is watched.
const WATCH: Duration = Duration::from_secs(60);

/// Gives the sum of the jobs' tallies.
pub fn run(mut workload: Workload) -> BTreeMap<String, u64> {
    workload.spec.own_inputs |= one_in(2);
    let mut judges = vec![Arc::new(Judge::new(Arc::new(workload)))];
    crate::campaign::log_if_asked(&judges[0]);
    let mut world = World::new(judges[0].clone(), draw_schedule());
    for number in 1..pick(&[2, 2, 3]) {
        let (given_up_at, is_hasty) = (world.judge.now() + millis(0..=4000), one_in(2));
        let is_given_up = one_in(4);
        world.play(|it| is_hasty && it.has_succeeded() || is_given_up && it.judge.now() > given_up_at);
        // Only `--peers` has addresses and folders that two jobs of one name can have in common.
        let keeps_name = world.judge.workload.spec.own_inputs && !one_in(3);
        let (has_succeeded, keeps_out) = (world.has_succeeded(), one_in(3));
        assert!(world.judge.check_output() || !has_succeeded, "promise 5: success without an output");
        // An unfinished job is rightly resumed by its own name and OUT.
        let keeps_out = keeps_out && (has_succeeded || !keeps_name);
        for port in 0..world.cluster.roles.len() {
            // Nothing tells a process that has yet to find its job from one of the next job of that name.
            let is_unplaced = keeps_name && !world.cluster.has_worked(port);
            if keeps_out || is_unplaced || !has_succeeded && !one_in(3) {
                world.cluster.kill(port);
            }
        }
        let mut next = world.judge.workload.next_sample(number, keeps_name, keeps_out);
        next.doubts_saved_streams = keeps_name && !has_succeeded;
        judges.truncate(judges.len() - usize::from(keeps_out));
        judges.push(Arc::new(Judge::new(Arc::new(next))));
        world = world.pass_on(judges[judges.len() - 1].clone());
        let how = if has_succeeded { "a finished one" } else { "an unfinished one" };
        world.judge.count(format!("jobs after {how} of {} name", if keeps_name { "the same" } else { "another" }), 1);
        if world.judge.workload.doubts_saved_streams {
            break;
        }
    }
    match world.judge.workload.doubts_saved_streams {
        true => world.watch(),
        false => world.play(|_| false),
    }
    let mut tally = BTreeMap::new();
    for judge in judges {
        judge.check_output();
        judge.tally().into_iter().for_each(|(what, times)| *tally.entry(what).or_default() += times);
    }
    tally
}

fn draw_schedule() -> Vec<Fault> {
    let mut faults = if one_in(3) { Vec::new() } else { schedule::draw() };
    schedule::add_other_jobs(&mut faults);
    faults
}

impl World {
    fn has_succeeded(&self) -> bool {
        self.cluster.succeeded.range(self.nodes()).next().is_some()
    }

    /// Lets the next job begin. Its hosts start at different times, and the faults of the last one end soon.
    fn pass_on(self, judge: Arc<Judge>) -> Self {
        let (now, nodes) = (self.judge.now(), self.nodes());
        let ailing = BTreeSet::from_iter(nodes.clone().filter(|&node| self.judge.is_struck(node)));
        let is_ailing = !self.in_force.is_empty() || self.lasting_fault.is_some();
        let mut next = Self::of(self.cluster.pass_on(judge), draw_schedule());
        crate::campaign::log_if_asked(&next.judge);
        tracing::info!("the next job is {:?}, in {:?}", next.judge.workload.spec, next.judge.workload.outs());
        if is_ailing {
            let mut network = next.cluster.network.lock();
            let troubles = std::mem::take(&mut network.troubles).into_values();
            network.troubles.extend((TROUBLES_PER_FAULT * LEFT_OVER..).zip(troubles));
            let until = Some(now + millis(0..=15_000));
            let blow = |kind, ports| Blow { number: LEFT_OVER, kind, ports, other: 0, until };
            let pauses = nodes.clone().flat_map(|node| vec![node; next.cluster.pauses[node] as usize]).collect();
            next.in_force = vec![blow(Kind::Pause, pauses)];
            next.judge.note_struck(ailing.into_iter().collect());
        }
        for node in nodes.filter(|_| one_in(4)) {
            next.starts.insert(node, now + millis(0..=8000));
        }
        // A node that is late has a fault until it has been in a team, since the job may end without it.
        let is_late =
            |node: &usize| next.cluster.has_stranger(*node) || next.starts[node] > now + Duration::from_secs(1);
        next.exited = next.nodes().filter(is_late).collect();
        next
    }

    pub(super) fn observe_strangers(&mut self) {
        let now = self.judge.now();
        for node in self.nodes().filter(|&node| self.cluster.has_stranger(node)) {
            let is_new = self.strangers_seen.insert(node, now).is_none();
            self.judge.count("addresses that another job has had", usize::from(is_new));
            self.last_disturbed = now;
        }
    }

    /// A node is refused if another job has half of the voters' addresses. In a job of three or more, one is never enough.
    pub(super) fn is_turned_away_by_strangers(&self, reason: &str) -> bool {
        let lately = self.strangers_seen.values().filter(|&&seen| seen + AGE_OF_NEED >= self.judge.now()).count();
        let fewest_voters = self.history.voters.iter().map(Vec::len).fold(self.nodes().len().min(3), usize::min);
        2 * lately >= fewest_voters && reason.contains("does not fit the job at")
    }

    /// A job that has taken the name of an unfinished one may wait or be refused, but gives no results but its own.
    fn watch(&mut self) {
        let end = self.judge.now() + WATCH;
        self.starts.retain(|&port, _| self.cluster.roles[port] != Role::Forger);
        while self.judge.now() < end && !self.has_succeeded() {
            self.mend();
            self.start_processes();
            for (port, exit) in self.cluster.turn() {
                tracing::info!("{:?} {port} exits: {exit:?}", self.cluster.roles[port]);
            }
        }
        assert!(self.judge.check_output() || !self.has_succeeded(), "promise 5: success without an output");
    }
}
