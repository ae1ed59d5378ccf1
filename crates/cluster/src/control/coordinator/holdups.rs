//! Leaves a host out once the team has lost more time to it than a new epoch would cost.
//!
//! Waiting counts against the node that is [blamed](super::blame) only as far as leaving that node out would remove it.
//! So it does not count while the node computes, or moves data as fast as a usual member can. A hot shard would be as hot
//! elsewhere, and a host at half speed is given less work instead. Nor does it count while the node reads a source or
//! gathers the contigs.
//!
//! A node's *debt* grows while the team loses more than a tolerated part of its time to it, and shrinks otherwise.
//! Trouble that all hosts share raises all debts alike, and is taken off. Two hosts that have cost the same time show only that
//! the connection between them is slow, so they first get a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::blame::{self, Cause, Member, Team};
use super::deadline::Deadline;
use super::events::{Effect, Order};
use super::liveness::Liveness;
use super::quarantine::Quarantine;
use super::roster::Roster;
use crate::protocol::job_state::Link;
use crate::protocol::messages::{Awaited, Effort, Phase, Report, State};

/// Survivors keep most of their work, so a new epoch repeats about this part of the time that the job has worked.
const PART_REPEATED: f64 = 0.25;
/// Two losses of time count as equal if the lesser is at least this part of the greater.
const ABOUT_THE_SAME: f64 = 0.85;

#[derive(Default)]
struct Account {
    /// The time that the team has lost to this node beyond what is tolerated. All times here are in seconds.
    debt: f64,
    /// For how long most others have been waiting for it, even if that is excused.
    lag: f64,
    /// The time lost to each cause since the debt was last zero.
    lost: BTreeMap<Cause, f64>,
    /// All the time that has ever been lost to it.
    total: f64,
}

#[derive(Default)]
pub(super) struct Holdups {
    accounts: BTreeMap<usize, Account>,
    /// The member whose acknowledgement a client was waiting for, and when it said so.
    by_client: Option<(usize, Duration)>,
    /// The pairs of nodes that have been given a new connection.
    reconnected: BTreeSet<Link>,
    /// The nodes that the user has been told are sick.
    named: BTreeSet<usize>,
    /// Those that the user has been told are costly.
    mentioned: BTreeSet<usize>,
}

impl Holdups {
    pub fn note_client(&mut self, now: Duration, awaited: Option<Awaited>) {
        self.by_client = awaited.filter(|awaited| awaited.is_behind).map(|awaited| (awaited.node, now));
    }

    /// Accounts for the time that has `passed`, during which the team stood as it does now.
    pub fn tick(&mut self, roster: &Roster, liveness: &Liveness, now: Duration, passed: Duration) {
        let (passed, usual_gap) = (passed.as_secs_f64(), liveness.usual_gap(now));
        let member = |&node| {
            let (host, silence) = (&*roster.followers.get(&node)?.hello.location.host, liveness.silence(node, now));
            Some((node, Member { host, report: roster.report_of(node), silence: silence.div_duration_f64(usual_gap) }))
        };
        let team: Team = roster.members.iter().filter_map(member).collect();
        let shares = blame::shares(&team, self.by_client.filter(|it| now < it.1 + 4 * usual_gap).map(|it| it.0));
        let (usual_speed, publisher) =
            (median(roster, |it| it.best_speed), roster.members.first().filter(|_| !roster.config.spec.parts));
        let mut nodes_on = BTreeMap::<&str, f64>::new();
        team.values().for_each(|member| *nodes_on.entry(member.host).or_default() += 1.0);
        self.accounts.retain(|node, _| team.contains_key(node));
        for (&node, member) in &team {
            let (account, mut waited, mut lost) = (self.accounts.entry(node).or_default(), 0.0, 0.0);
            for (&(_, cause), share) in shares.range((node, Cause::Silence)..=(node, Cause::Network)) {
                let removable = share * (1.0 - excuse(member, cause, usual_speed, publisher == Some(&node)));
                *account.lost.entry(cause).or_default() += removable * passed;
                (waited, lost) = (waited + share, lost + removable);
            }
            let part_of_team = if nodes_on.len() < 3 { 1.0 / 4.0 } else { nodes_on[member.host] / team.len() as f64 };
            let (before, tolerated) = (account.debt, tolerated(part_of_team));
            account.debt = (before + (lost.min(1.0) - tolerated) / (1.0 - tolerated) * passed).max(0.0);
            if account.debt.floor() > before.floor() {
                let effort = member.report.map(|report| (report.phase, report.effort));
                tracing::debug!("node {node} has a debt of {:.0} s: {:.1?}, {effort:.2?}", account.debt, account.lost);
            }
            account.total += lost.min(1.0) * passed;
            account.lost.retain(|_, _| account.debt > 0.0);
            account.lag = if waited > 0.5 { account.lag + passed } else { account.lag.min(account.debt) };
        }
    }

    pub fn debt(&self, node: usize) -> Duration {
        Duration::from_secs_f64(self.accounts.get(&node).map_or(0.0, |account| account.debt))
    }

    /// The members that most others have been waiting for long enough to tell the user, whatever the reason.
    pub fn awaited(&self, link_timeout: Duration) -> Vec<usize> {
        self.accounts
            .iter()
            .filter(|(_, it)| it.lag > link_timeout.as_secs_f64() / 2.0)
            .map(|(&node, _)| node)
            .collect()
    }

    /// Tells the user of a host that has cost far more time than the others, even if too seldom to be left out.
    pub fn mention(&mut self, roster: &Roster) -> Option<Effect> {
        let mut totals = Vec::from_iter(self.accounts.iter().map(|(&node, account)| (node, account.total)));
        totals.sort_by(|a, b| b.1.total_cmp(&a.1));
        let (&(node, total), &(_, usual)) = totals.first().zip(totals.get(totals.len() / 2))?;
        let least = roster.manifest().view.link_timeout.as_secs_f64() / 2.0;
        let limit = least.max(PART_REPEATED * f64::from(median(roster, |it| it.worked))) + 2.0 * usual;
        let host = &roster.followers[&node].hello.location.host;
        (total > limit && self.mentioned.insert(node)).then(|| {
            Effect::Warn(format!(
                "the others have waited {total:.1} s for node {node}; check the disk and network of {host}"
            ))
        })
    }

    /// Names the host whose debt is furthest above the cost of an epoch, and leaves it out if it can be spared.
    pub fn judge(&mut self, roster: &Roster, quarantine: &Quarantine, deadline: &Deadline) -> Vec<Order> {
        let (view, host_of) = (&roster.manifest().view, |node: usize| &roster.followers[&node].hello.location.host);
        // A link's time-out grows with the team and with the load on its machines, as the time to form a team does.
        let repeated = Duration::from_secs_f64(PART_REPEATED * f64::from(median(roster, |it| it.worked)));
        let cost = deadline.stretch(view.link_timeout + repeated);
        let mut debts = Vec::from_iter(self.accounts.iter().map(|(&node, account)| (node, account.debt)));
        debts.sort_by(|a, b| b.1.total_cmp(&a.1));
        let limit = cost.as_secs_f64() + 2.0 * debts.get(debts.len() * 2 / 3).map_or(0.0, |&(_, usual)| usual);
        // A debt follows the last few links that were slow. All the time that was lost tells their ends apart better.
        let debtors = debts.iter().filter(|&&(_, debt)| debt > limit / 2.0);
        let mut debtors = Vec::from_iter(debtors.map(|&(node, _)| (node, self.accounts[&node].seconds_lost())));
        debtors.sort_by(|a, b| b.1.total_cmp(&a.1));
        let worst = debtors.first().copied().filter(|(node, _)| self.accounts[node].debt > limit);
        if let Some((worst, most)) = worst
            && let Some(&(second, lost)) = debtors.iter().find(|&&(node, _)| host_of(node) != host_of(worst))
            && lost > ABOUT_THE_SAME * most
            && self.reconnected.insert((worst.min(second), worst.max(second)))
        {
            // If one of the two is at fault after all, its debt will now outgrow the other's.
            self.accounts.values_mut().for_each(|account| account.debt /= 2.0);
            return vec![Order::Rebuild(format!(
                "the connection between {} and {} is slow",
                host_of(worst),
                host_of(second)
            ))];
        }
        let sick = debts
            .iter()
            .filter(|&&(node, debt)| debt > limit && worst.is_some_and(|(it, _)| host_of(it) == host_of(node)));
        let mut sick =
            BTreeMap::from_iter(sick.map(|&(node, _)| (node, self.accounts[&node].complaint(host_of(node)))));
        let unnamed = sick.iter().filter(|(node, _)| self.named.insert(**node));
        let mut orders =
            Vec::from_iter(unnamed.map(|(node, it)| Order::Do(Effect::Warn(format!("node {node} is sick: {it}")))));
        // A supplier was taken back for its reads, so it stays until they have been saved elsewhere, and no longer.
        let is_ingesting =
            |it: &Report| [Phase::START, Phase::INGEST].contains(&it.phase) && it.state != State::AwaitingStreams;
        if roster.members.iter().any(|&node| roster.report_of(node).is_none_or(is_ingesting)) {
            sick.retain(|node, _| !view.suppliers.contains(node));
        } else if sick.is_empty() {
            sick.extend(view.suppliers.iter().filter_map(|&node| Some((node, quarantine.sickness(node)?.to_owned()))));
        }
        let rest =
            Vec::from_iter(debts.iter().filter(|(node, _)| !sick.contains_key(node)).map(|&(node, _)| host_of(node)));
        if !sick.is_empty() && rest.len() >= 2 && (!view.spans_hosts || rest.iter().any(|&it| it != rest[0])) {
            // Their partners may have run up debts with them.
            self.accounts.clear();
            orders.extend(sick.into_iter().map(|(node, complaint)| Order::EvictSick(node, complaint, cost)));
        }
        orders
    }
}

impl Account {
    fn seconds_lost(&self) -> f64 {
        self.lost.values().sum()
    }

    fn complaint(&self, host: &str) -> String {
        let what = match self.lost.iter().max_by(|a, b| a.1.total_cmp(b.1)).map(|(&cause, _)| cause) {
            Some(Cause::Network) => format!("the network of {host} is slow"),
            Some(Cause::Disk) => format!("the disk of {host} is slow"),
            Some(Cause::Silence) => format!("its process or the network of {host} keeps stopping"),
            Some(Cause::Program) | None => format!("its work stands still, perhaps on the disk of {host}"),
        };
        format!("{what}, which has kept the others waiting for {:.1} s", self.seconds_lost())
    }
}

/// The part of its time that the team may lose to a host with this part of its nodes. In a small team, even a sound
/// host is at one end of many links.
fn tolerated(part_of_team: f64) -> f64 {
    part_of_team.sqrt().clamp(1.0 / 3.0, 0.9)
}

/// The part of the waiting for a member that leaving it out would not remove.
fn excuse(member: &Member, cause: Cause, usual_speed: f32, is_publisher: bool) -> f64 {
    let Some(report) = member.report.filter(|_| cause != Cause::Silence) else { return 0.0 };
    if report.phase == Phase::INGEST && cause == Cause::Program || is_publisher && report.phase == Phase::PUBLISH {
        return 1.0;
    }
    // A report speaks only for the time until the next is due. The node may have been stopped since.
    let effort = if member.silence > 1.5 { Effort::default() } else { report.effort };
    let computing = if cause == Cause::Program { effort.computing() } else { effort.cores };
    // Half of the full effort excuses enough to keep the debt from growing. Less excuses little.
    (3.0 * f64::from(computing.max(effort.speed / usual_speed.max(1.0))).powi(2)).min(1.0)
}

fn median(roster: &Roster, figure: impl Fn(&Effort) -> f32) -> f32 {
    let mut values = Vec::from_iter(roster.reports().map(|(_, report)| figure(&report.effort)));
    values.sort_unstable_by(f32::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
