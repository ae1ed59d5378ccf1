//! Decides when an epoch starts, and who is in its team.
//!
//! The team changes when it has lost a member, when it has broken down, and when nodes on standby are worth the restart
//! that admitting them costs. A live node that was left out stays in quarantine for a while, and after that for as
//! long as it is unfit. But a job that is paused has nothing to lose, and takes such nodes back as *suppliers*: they may
//! have reads that no other node has. A member that has been asked to leave becomes one too, and exits once it has supplied those.
//!
//! Raft needs only most of the voters, and those may be a small part of the team. If the rest take them for dead, they
//! found a group of their own. With files both groups would give the same bytes, but clients could send them different
//! reads, or stop only one. So a job with streams or lookups pauses unless [`succession`] lets the new team follow the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thresh_report::Fault;

use super::admission::{doubt_under_force, has_other_job, refusal};
use super::succession::{Lack, Right, Rivals};
use super::{Coordinator, succession};
use crate::protocol::job_state::ViewChange;
use crate::protocol::messages::{Phase, State};
use crate::protocol::view::{Spread, View, next_epoch};
use crate::source::list_numbers;
use crate::spec::host_part;

/// A few newcomers interrupt the saving of the reads if the job is likely to end this much sooner with them.
const SECONDS_WORTH_AN_EPOCH: f64 = 10.0;

impl Coordinator {
    /// Whether a follower may join a team that has these members so far.
    pub(super) fn may_join(&self, node: usize, is_member: impl Fn(usize) -> bool) -> bool {
        let (roster, is_needed) = (&self.roster, self.deadline.pause(&self.roster).is_some() || self.owes_file(node));
        let is_still_slow = roster.departures.contains_key(&node) && roster.is_late(node);
        let report = &roster.followers[&node].report;
        let is_through =
            report.is_leaving && report.has_handed_over || report.has_withdrawn || has_other_job(roster, node);
        refusal(roster, &self.adoption, node).or_else(|| doubt_under_force(roster, node)).is_none()
            && !is_through
            && !self.quarantine.holds(roster.now, node, is_needed)
            && (is_needed || self.is_fit(node, is_member) && !is_still_slow)
    }

    /// Whether a follower would leave with a file for which the team will later pause.
    fn owes_file(&self, node: usize) -> bool {
        let roster = &self.roster;
        [Phase::START, Phase::INGEST].contains(&roster.reached.1)
            && roster.followers[&node].report.may_owe_file(node, roster.manifest(), |it| roster.stays(it))
    }

    fn is_fit(&self, node: usize, is_member: impl Fn(usize) -> bool) -> bool {
        let is_stuck = self.roster.followers.get(&node).is_some_and(|it| it.report.is_stuck || it.report.is_leaving);
        !is_stuck && self.links.cut_off_from(node).all(|other| !is_member(other))
    }

    /// The next view, if it is time for one. The error says why the job cannot go on, if it cannot.
    pub(super) fn view_change(&self) -> Result<ViewChange, Option<String>> {
        let (roster, now) = (&self.roster, self.roster.now);
        // A member that has not found this leader yet stays until its time is up.
        let incarnation = |node| {
            roster.followers.get(&node).map(|it| it.incarnation).or(roster.state.team.incarnations.get(&node).copied())
        };
        let kept = roster.members.difference(&roster.lost).map(|&node| Some((node, incarnation(node)?)));
        let mut team: BTreeMap<usize, u64> = kept.collect::<Option<_>>().ok_or_else(|| self.want_of_batches())?;
        let (kept, is_paused) = (team.len(), self.deadline.pause(roster).is_some());
        let losses = |node| roster.manifest().faults.iter().filter(|fault| fault.node == Some(node)).count();
        // A node that is back before its loss has been noticed would otherwise be in every team, however often it crashed.
        let sits_out = |node| kept > 0 && !is_paused && roster.lost.contains(&node) && losses(node) >= 2;
        // If the teams keep being interrupted before they get any further, the hosts that have never been lost go on alone.
        let is_stuck = self.deadline.trouble(now).is_some_and(|(lasted, _)| lasted > roster.config.pause_limit / 4);
        let is_shunned = |node| is_stuck && !is_paused && losses(node) > 0 && !self.spreads_copies(node);
        for (&node, follower) in roster.followers.iter().filter(|(node, _)| !roster.stays(**node)) {
            if !sits_out(node)
                && (!is_shunned(node) || self.owes_file(node))
                && self.may_join(node, |it| team.contains_key(&it))
            {
                team.insert(node, follower.incarnation);
            }
        }
        let old = &roster.manifest().view;
        let newcomers = team.len() - kept;
        let is_idle =
            roster.reports().any(|(_, report)| !matches!(report.state, State::Working | State::Broken { .. }));
        let is_flapping = |node| losses(node) > 2;
        // Such a node is no reason to interrupt the work. Nor is a process that was left out alive, or has fallen silent twice.
        let is_doubtful = |node| {
            is_flapping(node)
                || self.quarantine.times(node) > 0
                || losses(node) > 1 && roster.followers[&node].report.job.is_some()
        };
        let untried = team.keys().filter(|&&node| !roster.members.contains(&node) && !is_doubtful(node));
        // While the reads are being saved, little is repeated, and the rest of the job takes several times as long again.
        let seconds_left = if roster.reached.1 == Phase::INGEST { 4.0 * roster.job_seconds() } else { 0.0 };
        let untried = untried.count();
        let would_pay = untried > kept / 3 || untried as f64 * seconds_left > kept as f64 * SECONDS_WORTH_AN_EPOCH;
        // Even an idle team first gets over the last loss of that node, or the job's trouble would never end.
        let must_settle = !is_paused
            && self.deadline.trouble(now).is_some()
            && team.keys().all(|&node| roster.stays(node) || is_flapping(node));
        // It takes a third host to tell which end of a slow link is at fault.
        let hosts = |nodes: Vec<&usize>| BTreeSet::from_iter(nodes.into_iter().map(|&it| roster.host_of(it))).len();
        let has_slow_link = roster.reports().any(|(_, it)| it.effort.slowest_link.is_some_and(|it| it.1.busy > 0.5));
        let brings_third_host = || hosts(roster.members.iter().collect()) == 2 && hosts(team.keys().collect()) > 2;
        // Safer copies of a stream are worth another try with a doubtful node, once the job has got over its loss.
        let may_hold_copies = |node| !is_doubtful(node) || !is_flapping(node) && self.deadline.trouble(now).is_none();
        let is_worth_admitting = newcomers > 0 && !must_settle && (is_idle || has_slow_link && brings_third_host())
            || team.keys().any(|&node| !roster.stays(node) && self.owes_file(node))
            || would_pay && !self.adoption.are_more_arriving(roster)
            || team.keys().any(|&node| !roster.stays(node) && may_hold_copies(node) && self.spreads_copies(node));
        // A follower that has heard of a later epoch, from another group, ignores this one.
        let latest = self.adoption.latest_epoch().max(old.epoch);
        let is_current = latest == old.epoch && succession::is_followed(roster);
        let right =
            || succession::right_to_go_on(roster, roster.manifest(), Rivals::OfClients, |it| team.contains_key(&it));
        let is_doubt_over = old.doubted.contains(&old.epoch) && right() == Ok(Right::Certain);
        let is_sound = roster.is_whole() && is_current && kept > 0 && !is_doubt_over;
        let want = || self.want_of_batches().or_else(|| self.want_of_certainty());
        // A sound team that wants nothing goes on as it is, if it may not take in a newcomer.
        let pause = |reason| (!is_sound || want().is_some()).then_some(reason);
        if !succession::are_enough(roster, &Vec::from_iter(team.keys().copied()), |it| self.quarantine.times(it) > 2) {
            let missing = self.missing();
            return Err(Some(format!("too few nodes are left to keep two copies: {missing}; start them again")));
        } else if is_sound && !is_worth_admitting {
            return Err(want());
        }
        let is_in_doubt = right().map_err(|lack| pause(self.explain(lack)))? == Right::InDoubt;
        // If it was the leader that was cut off, the others are all coming back, and the first need not go on without the rest.
        let are_more_returning = self.was_alone()
            && self.adoption.are_more_arriving(roster)
            && roster.lost.iter().any(|node| !roster.followers.contains_key(node));
        if let Some(pause) = self.deadline.pause(roster).filter(|it| are_more_returning && it.seconds_left > 1) {
            return Err(Some(pause.reason));
        }

        let is_suspect = |node| is_paused && self.quarantine.times(node) > 0;
        let is_supplier = |&node: &usize| {
            (!roster.stays(node)
                || old.suppliers.contains(&node)
                || roster.report_of(node).is_some_and(|it| it.is_leaving))
                && (!self.is_fit(node, |it| team.contains_key(&it))
                    || is_suspect(node)
                    || self.quarantine.holds(now, node, false))
        };
        let suppliers: Vec<usize> = team.keys().copied().filter(is_supplier).collect();
        let is_leaving = |node: &usize| roster.followers.get(node).is_some_and(|it| it.report.is_leaving);
        let leaving = Vec::from_iter(suppliers.iter().copied().filter(is_leaving));
        // Pings queue behind batches on a sick supplier's link, so links get the longest time-out while it is a member.
        let timeout_so_far =
            match (suppliers.iter().any(|&node| self.quarantine.sickness(node).is_some()), old.suppliers.is_empty()) {
                (true, _) => Duration::MAX,
                (false, true) => old.link_timeout,
                (false, false) => Duration::ZERO,
            };
        let epoch = next_epoch(latest, roster.config.incarnation);
        let predecessors = succession::last_teams(roster, roster.manifest());
        let mut doubted = succession::doubted_epochs(roster, roster.manifest());
        doubted.retain(|epoch| predecessors.contains_key(epoch));
        doubted.extend(is_in_doubt.then_some(epoch));
        let view = View {
            epoch,
            absent: (0..roster.nodes()).filter(|node| !team.contains_key(node)).collect(),
            predecessors,
            suppliers,
            leaving: if leaving.len() < team.len() { leaving } else { Vec::new() },
            link_timeout: self.links.timeout(timeout_so_far, team.len()),
            spread: self.spread(),
            doubted,
            heeded: roster.heeded_in(epoch),
        };
        let is_restarted = kept == 0 && roster.is_cold_start();
        let mut outs = if is_restarted { BTreeMap::new() } else { roster.manifest().arguments.outs.clone() };
        outs.extend(team.keys().filter_map(|&node| Some((node, roster.followers.get(&node)?.hello.out))));
        let (broken_links, faults) = (self.links.broken().clone(), self.faults(is_restarted, &team));
        let quarantine = self.quarantine.stays(now);
        let processes =
            roster.processes_with(&team, view.epoch, succession::are_most_replaced(roster, roster.manifest()));
        let touched = roster.touched_files(roster.manifest(), |node| team.contains_key(&node));
        Ok(ViewChange { view, incarnations: team, outs, processes, touched, broken_links, quarantine, faults })
    }

    /// Whether the job has a stream, whose reads and results this node would bring to a further host or rack.
    fn spreads_copies(&self, node: usize) -> bool {
        let roster = &self.roster;
        let [without, with] =
            [None, Some(node)].map(|new| roster.redundancy(|it| roster.members.contains(&it) || Some(it) == new));
        roster.manifest().has_stream()
            && roster.members.iter().all(|member| roster.followers.contains_key(member))
            && (with.racks, with.hosts) > (without.racks, without.hosts)
    }

    fn explain(&self, lack: Lack) -> String {
        let (roster, missing) = (&self.roster, self.missing());
        match lack {
            Lack::Majority => succession::doubt_of_replacements(roster, roster.manifest()).unwrap_or_else(|| {
                format!("most of the team may be going on elsewhere: {missing}; {}", succession::way_out(roster))
            }),
            Lack::Bindings => {
                format!("the rest may not know the reads of the streams: {missing}; repair or reconnect them")
            }
        }
    }

    fn want_of_batches(&self) -> Option<String> {
        self.roster.reports().find_map(|(_, report)| match &report.state {
            State::Paused(what) if self.roster.members.len() < self.roster.nodes() => {
                let (lack, remedy) = what.split_at(what.find("; ").unwrap_or(what.len()));
                Some(format!("{lack}; {}{remedy}", self.missing()))
            }
            State::Paused(what) => Some(what.clone()),
            _ => None,
        })
    }

    fn want_of_certainty(&self) -> Option<String> {
        let roster = &self.roster;
        (succession::is_in_doubt(roster, roster.manifest()) && roster.is_published()).then(|| {
            let (missing, way_out) = (self.missing(), succession::way_out(roster));
            format!("the contigs are published, but lookups must wait, since the job may have been stopped elsewhere: {missing}; {way_out}")
        })
    }

    fn missing(&self) -> String {
        let roster = &self.roster;
        let missing = Vec::from_iter((0..roster.nodes()).filter(|&node| !roster.stays(node)));
        let known = missing.iter().find_map(|node| Some(format!(" (node {node}: {})", roster.departures.get(node)?)));
        let doubt = missing.iter().find_map(|&node| Some(format!(", and {}", doubt_under_force(roster, node)?)));
        let details = String::from_iter(known.into_iter().chain(doubt));
        format!("nodes {} are missing{details}", list_numbers(missing.iter().map(|&it| it as u64)))
    }

    /// How far apart the job's hosts are, up or down.
    ///
    /// Only all nodes together can show that the job has moved to one host, but the user's word can that it has moved to one
    /// rack. Of nodes that have never been seen, only the addresses are known. Where racks are named, two such hosts
    /// are taken for a second rack. One is not, or no job could begin without a host that is dead from the start.
    fn spread(&self) -> Spread {
        let (roster, view) = (&self.roster, &self.roster.manifest().view);
        let (unheard, awaited) = (roster.unheard_nodes(), succession::unaccounted_for(roster));
        let address = |&node: &usize| &*roster.config.spec.peers[node];
        let seen = BTreeSet::from_iter(roster.followers.values().map(|it| host_part(&it.address)));
        let unseen = |nodes: &[usize]| {
            let all =
                Vec::from_iter(nodes.iter().map(address).filter(|it| view.epoch == 0 && !seen.contains(host_part(it))));
            // Tasks that are late share one address, which stands for any host.
            let late = all.len() - BTreeSet::from_iter(&all).len();
            late + BTreeSet::from_iter(all.into_iter().map(host_part)).len()
        };
        let mut racks = BTreeMap::<_, BTreeSet<_>>::new();
        for location in roster.followers.values().map(|it| &it.hello.location) {
            racks.entry(&location.rack).or_default().insert(&location.host);
        }
        let named = racks.keys().filter(|rack| rack.is_some()).count();
        let is_one_rack = named == 0 || named == 1 && unseen(&awaited) < 2;
        let hosts = BTreeSet::from_iter(racks.values().flatten()).len() + unseen(&unheard);
        match view.spread {
            known if hosts < 2 && (unheard.is_empty() || known == Spread::OneHost) => Spread::OneHost,
            known if is_one_rack && (awaited.is_empty() || known != Spread::Racks) => Spread::Hosts,
            _ => Spread::Racks,
        }
    }

    /// Whether the leader has lost every other host, and has paused for them. It may then itself have been cut off.
    fn was_alone(&self) -> bool {
        let roster = &self.roster;
        self.deadline.pause(roster).is_some()
            && roster.members.difference(&roster.lost).all(|&it| roster.host_of(it) == roster.config.location.host)
    }

    fn faults(&self, is_restarted: bool, next: &BTreeMap<usize, u64>) -> Vec<Fault> {
        let roster = &self.roster;
        // The others may have gone on to the next phase with what a lost node had sent.
        let phase =
            |node: Option<usize>| *node.and_then(|it| roster.phases_of_lost.get(&it)).unwrap_or(&roster.reached.1);
        let fault = |node, what| Fault { at_seconds: roster.job_seconds(), phase: phase(node).to_string(), node, what };
        let is_resumed = is_restarted && self.adoption.has_manifest_of(roster.manifest().job);
        if let Some(unheard) = roster.unheard_commands().filter(|_| is_resumed) {
            let what = format!(
                "every node was restarted, but the commands of nodes {unheard} have not been heard, so the reads are \
                 those that the job began with"
            );
            vec![fault(None, what)]
        } else if roster.lost.is_empty() {
            roster.breakdown.iter().map(|what| fault(None, what.clone())).collect()
        } else if is_restarted {
            vec![fault(None, "every node was restarted".to_owned())]
        } else {
            let was_alone = self.was_alone();
            let is_back = |node: usize| {
                let process = roster.latest_process(roster.manifest().job, node);
                self.quarantine.times(node) == 0 && process.is_some_and(|it| next.get(&node) == Some(&it.incarnation))
            };
            let loss = |&node| match was_alone && is_back(node) {
                true => fault(None, format!("nodes {} and {node} were out of touch", roster.config.node)),
                false => fault(Some(node), format!("lost node {node}: {}", roster.departures[&node])),
            };
            roster.lost.iter().map(loss).collect()
        }
    }
}
