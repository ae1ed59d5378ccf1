//! Finds hosts whose disk or network is far slower than the others', and leaves them out.
//!
//! A node is sick if its [probes](crate::control::health) take five times as long as the median node's, and are slow in
//! absolute terms too. So a load that slows all hosts alike makes none of them sick. A sick node is named at once. It
//! is left out only when most of the team has been waiting for a while, so that it is likely to be costing time, and
//! only if the others can keep two copies of each batch on two hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Coordinator, Effect};
use crate::protocol::messages::{Health, Phase, Report, State};

const TIMES_THE_MEDIAN: u32 = 5;
/// Probes that are quicker than this are never a sign of sickness. A disk that does 20 operations a second takes
/// 100 ms to sync, and a lost packet costs 200 ms.
const HEALTHY: Health = Health { disk: Duration::from_millis(80), network: Duration::from_millis(180) };
/// Nodes probe at different moments, so trouble that strikes all hosts shows on some first. A node must stand out for
/// this long to be sick, and the team must have waited for as long before it is left out.
const LEAST_WAIT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Sickness {
    /// What is wrong with each sick node.
    symptoms: BTreeMap<usize, String>,
    /// For how long each node's probes have stood out, less the time for which they have not, and how they last did.
    suspicions: BTreeMap<usize, (Duration, String)>,
    /// The nodes that the user has been told of.
    named: BTreeSet<usize>,
    /// For how long most members have been waiting, less the time for which they have not.
    waited: Duration,
}

impl Sickness {
    pub fn is_sick(&self, node: usize) -> bool {
        self.symptoms.contains_key(&node)
    }
}

impl Coordinator {
    pub(super) fn watch_health(&mut self, now: Duration, passed: Duration) {
        let (symptoms, suspicions) = (self.symptoms(), &mut self.sickness.suspicions);
        suspicions.retain(|node, (time, _)| {
            *time = if symptoms.contains_key(node) {
                (*time + passed).min(3 * LEAST_WAIT)
            } else {
                time.saturating_sub(passed / 2)
            };
            !time.is_zero()
        });
        for (node, symptom) in symptoms {
            suspicions.entry(node).or_insert((passed, String::new())).1 = symptom;
        }
        let confirmed = suspicions.iter().filter(|(_, (time, _))| *time >= LEAST_WAIT);
        self.sickness.symptoms = confirmed.map(|(&node, (_, symptom))| (node, symptom.clone())).collect();
        for (&node, symptom) in self.sickness.symptoms.iter().filter(|(node, _)| self.sickness.named.insert(**node)) {
            self.effects.push(Effect::Warn(format!("node {node} is sick: {symptom}")));
        }
        let is_waiting = |report: &Report| {
            report.state == State::AwaitingStreams || report.state == State::Working && report.waiting
        };
        let is_team_waiting = 2 * self.reports().filter(|(_, report)| is_waiting(report)).count() > self.members.len();
        let waited = &mut self.sickness.waited;
        *waited = if is_team_waiting { (*waited + passed).min(LEAST_WAIT) } else { waited.saturating_sub(passed) };
        if *waited < LEAST_WAIT || !self.lost.is_empty() || !self.can_spare_the_sick() {
            return;
        }
        // A supplier was taken back for its reads, so it stays until they have been saved elsewhere.
        let is_ingesting = |report: &Report| {
            [Phase::START, Phase::INGEST].contains(&report.phase) && report.state != State::AwaitingStreams
        };
        let needs_suppliers = self.members.iter().any(|&node| self.report_of(node).is_none_or(is_ingesting));
        for (node, symptom) in self.sickness.symptoms.clone() {
            if self.members.contains(&node) && !(needs_suppliers && self.manifest().view.suppliers.contains(&node)) {
                self.evict(now, node, &symptom);
            }
        }
    }

    fn symptoms(&self) -> BTreeMap<usize, String> {
        let mut symptoms = BTreeMap::new();
        for (part, time) in [("disk", (|it| it.disk) as fn(&Health) -> Duration), ("network", |it| it.network)] {
            let mut times: Vec<_> = self.followers.iter().map(|(&node, it)| (time(&it.report.health), node)).collect();
            times.sort_unstable();
            let Some(&(median, _)) = times.get(times.len().saturating_sub(1) / 2) else { break };
            let limit = time(&HEALTHY).max(TIMES_THE_MEDIAN * median);
            for (time, node) in times.into_iter().filter(|&(time, _)| time > limit) {
                let host = &self.followers[&node].hello.location.host;
                symptoms.insert(
                    node,
                    format!("the {part} of {host} takes {time:.0?} to respond, where most take {median:.0?}"),
                );
            }
        }
        symptoms
    }

    fn can_spare_the_sick(&self) -> bool {
        let healthy = self.members.iter().filter(|&&node| !self.sickness.is_sick(node));
        let hosts: BTreeSet<_> =
            healthy.filter_map(|node| Some(&self.followers.get(node)?.hello.location.host)).collect();
        hosts.len() >= 2
    }
}
