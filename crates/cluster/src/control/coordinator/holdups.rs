//! Finds the host without which the job would end sooner.
//!
//! Each member reports which other member it is waiting for. Following those reports from a member leads to whoever
//! holds it up: a node that is silent, that waits for nobody, or that waits for its own disk. Or it leads to
//! frames that are on their way, and then both ends of their link are blamed. A sick host is at one end every time.
//!
//! Waiting counts against a node only as far as leaving that node out would remove it. So it does not count while the
//! node computes, or moves data as fast as a usual member can. A hot shard would be as hot elsewhere, and a host at half
//! speed is given less work instead. Nor does it count while the node reads a source or gathers the contigs.
//!
//! A node's *debt* is the time that the team has lost to it, less the time that the team has not. So it grows only
//! while the node makes the job more than twice as slow. The node is left out when its debt exceeds what a new epoch
//! would cost. Trouble that all hosts share raises all debts alike, and is taken off. Two hosts with the same debt show
//! only that the connection between them is slow, so they first get a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::protocol::job_state::Link;
use crate::protocol::messages::{Effort, Phase, Report, State};

/// Survivors keep most of their work, so a new epoch repeats about this part of the time that the job has worked.
const PART_REPEATED: f64 = 0.25;
/// A debt that is this part of another is about the same.
const ABOUT_THE_SAME: f64 = 0.8;
/// The user is told of a node that all others have been waiting for during this part of the least cost of an epoch.
const PART_TOLD: f64 = 0.5;

/// What the leader knows of a member at one moment.
pub(super) struct Member<'a> {
    pub host: &'a str,
    /// What it has last said of the present epoch.
    pub report: Option<&'a Report>,
    /// The time since its last heartbeat, in the usual times between heartbeats.
    pub silence: f64,
    /// Whether it gathers the contigs of all the others.
    pub is_publisher: bool,
}

pub(super) type Team<'a> = BTreeMap<usize, Member<'a>>;

/// How a node holds others up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Silence,
    /// It waits for nobody, and yet it has not done its part.
    Program,
    Disk,
    Network,
}

#[derive(Default)]
struct Account {
    /// In seconds, as are the others.
    debt: f64,
    /// For how long most others have been waiting for it, even if that is excused.
    lag: f64,
    /// The time lost to each cause since the debt was last zero.
    lost: BTreeMap<Cause, f64>,
}

#[derive(Default)]
pub(super) struct Holdups {
    accounts: BTreeMap<usize, Account>,
    /// The pairs of nodes that have been given a new connection.
    reconnected: BTreeSet<Link>,
}

/// What to do about a debt that exceeds the cost of an epoch.
pub(super) enum Verdict {
    /// Start an epoch with the same team, for this reason.
    Reconnect(String),
    /// These nodes of one host are sick, each in this way.
    Sick(Vec<(usize, String)>),
}

impl Member<'_> {
    /// A heartbeat that had to be sent again is late, but not by this much.
    fn is_silent(&self) -> bool {
        self.silence > 3.0
    }

    /// Whether it has nothing to do until a client sends something.
    fn is_unoccupied(&self) -> bool {
        self.report.is_some_and(|report| report.state != State::Working && report.awaited.is_none())
    }

    /// The part of the waiting for this member that leaving it out would not remove. `usual_speed` is the most bytes
    /// that the median member has received in a second.
    fn excuse(&self, cause: Cause, usual_speed: f32) -> f64 {
        let Some(report) = self.report.filter(|_| cause != Cause::Silence) else { return 0.0 };
        let reads_source = report.phase == Phase::INGEST && cause == Cause::Program;
        if reads_source || self.is_publisher && report.phase == Phase::PUBLISH {
            return 1.0;
        }
        // A report speaks only for the time until the next is due. The node may have been stopped since.
        let effort = if self.silence > 1.5 { Effort::default() } else { report.effort };
        let computing = if cause == Cause::Program { effort.computing() } else { effort.cores };
        // Half of the full effort excuses half of the waiting, which keeps the debt from growing. Less excuses little.
        (2.0 * f64::from(computing.max(effort.speed / usual_speed.max(1.0))).powi(2)).min(1.0)
    }
}

impl Holdups {
    /// Accounts for the time that has `passed`, during which the team stood as it does now.
    /// `by_client` is the member whose acknowledgement a client is waiting for.
    pub fn tick(&mut self, passed: Duration, team: &Team, by_client: Option<usize>) {
        let (passed, shares) = (passed.as_secs_f64(), shares(team, by_client));
        let usual_speed = median(team.values().filter_map(|it| Some(it.report?.effort.best_speed.into()))) as f32;
        self.accounts.retain(|node, _| team.contains_key(node));
        for (&node, member) in team {
            let (account, mut waited, mut lost) = (self.accounts.entry(node).or_default(), 0.0, 0.0);
            for (&(_, cause), share) in shares.range((node, Cause::Silence)..=(node, Cause::Network)) {
                let removable = share * (1.0 - member.excuse(cause, usual_speed));
                *account.lost.entry(cause).or_default() += removable * passed;
                (waited, lost) = (waited + share, lost + removable);
            }
            let before = account.debt;
            account.debt = (before + (2.0 * lost.min(1.0) - 1.0) * passed).max(0.0);
            if account.debt.floor() > before.floor() {
                let effort = member.report.map(|report| (report.phase, report.effort));
                tracing::debug!("node {node} has a debt of {:.0} s: {:.1?}, {effort:.2?}", account.debt, account.lost);
            }
            account.lost.retain(|_, _| account.debt > 0.0);
            account.lag = if waited > 0.5 { account.lag + passed } else { account.lag.min(account.debt) };
        }
    }

    pub fn debt(&self, node: usize) -> Duration {
        Duration::from_secs_f64(self.accounts.get(&node).map_or(0.0, |account| account.debt))
    }

    /// Finds the host whose debt is furthest above `cost`, if any is.
    pub fn verdict(&mut self, team: &Team, cost: Duration) -> Option<Verdict> {
        let mut accounts = Vec::from_iter(self.accounts.iter().map(|(&node, it)| (node, team[&node].host, it)));
        accounts.sort_by(|a, b| b.2.debt.total_cmp(&a.2.debt));
        let limit = cost.as_secs_f64() + 2.0 * accounts.get(accounts.len() * 2 / 3)?.2.debt;
        let &(worst, host, account) = accounts.first().filter(|(.., account)| account.debt > limit)?;
        if let Some(&(second, other_host, other)) = accounts.iter().find(|&&(_, other_host, _)| other_host != host)
            && other.debt > ABOUT_THE_SAME * account.debt
            && self.reconnected.insert((worst.min(second), worst.max(second)))
        {
            let seconds: f64 = account.lost.values().sum();
            let what = format!(
                "the connection between {host} and {other_host} has kept the others waiting for {seconds:.1} s"
            );
            // If one of the two is at fault after all, its debt will now outgrow the other's.
            self.accounts.values_mut().for_each(|account| account.debt /= 2.0);
            return Some(Verdict::Reconnect(what));
        }
        let sick = accounts.iter().filter(|&&(_, its_host, account)| its_host == host && account.debt > limit);
        Some(Verdict::Sick(sick.map(|&(node, _, account)| (node, account.complaint(host))).collect()))
    }

    /// The sick have been left out. Their partners may have run up debts with them.
    pub fn forgive_all(&mut self) {
        self.accounts.clear();
    }

    /// The members that most others have been waiting for long enough to tell the user, whatever the reason.
    pub fn awaited(&self, least_cost: Duration) -> Vec<usize> {
        let is_told = |account: &Account| account.lag > PART_TOLD * least_cost.as_secs_f64();
        self.accounts.iter().filter(|(_, account)| is_told(account)).map(|(&node, _)| node).collect()
    }
}

/// What a new epoch would cost now, if one that repeats no work costs `least`.
pub(super) fn cost_of_epoch(team: &Team, least: Duration) -> Duration {
    let worked = median(team.values().filter_map(|member| Some(member.report?.effort.worked.into())));
    least + Duration::from_secs_f64(PART_REPEATED * worked)
}

impl Account {
    fn complaint(&self, host: &str) -> String {
        let seconds: f64 = self.lost.values().sum();
        let what = match self.lost.iter().max_by(|a, b| a.1.total_cmp(b.1)).map(|(&cause, _)| cause) {
            Some(Cause::Network) => format!("the network of {host} is slow"),
            Some(Cause::Disk) => format!("the disk of {host} is slow"),
            Some(Cause::Silence) => format!("its process or the network of {host} keeps stopping"),
            Some(Cause::Program) | None => format!("its work stands still, perhaps on the disk of {host}"),
        };
        format!("{what}, which has kept the others waiting for {seconds:.1} s")
    }
}

/// For each node and cause, the part of the other occupied members that it holds up. One that holds up a client holds
/// up the whole job.
fn shares(team: &Team, by_client: Option<usize>) -> BTreeMap<(usize, Cause), f64> {
    let mut nodes_of = BTreeMap::<&str, Vec<usize>>::new();
    team.iter().for_each(|(&node, member)| nodes_of.entry(member.host).or_default().push(node));
    let with_hosts = |(culprits, cause): (Vec<usize>, Cause)| -> BTreeSet<(usize, Cause)> {
        let nodes = match cause {
            Cause::Silence | Cause::Program => culprits,
            // With two hosts, a slow link could be the fault of either.
            Cause::Network if nodes_of.len() < 3 => Vec::new(),
            Cause::Disk if nodes_of.len() < 2 => Vec::new(),
            // The nodes of a host share its disk and its network.
            Cause::Disk | Cause::Network => culprits.iter().flat_map(|it| &nodes_of[team[it].host]).copied().collect(),
        };
        nodes.into_iter().map(|node| (node, cause)).collect()
    };
    let occupied = Vec::from_iter(team.keys().copied().filter(|node| !team[node].is_unoccupied()));
    let (mut shares, mut held_by_itself) = (BTreeMap::new(), BTreeSet::new());
    for &start in &occupied {
        for (node, cause) in culprits(team, start).map(with_hosts).unwrap_or_default() {
            *shares.entry((node, cause)).or_default() += 1.0;
            held_by_itself.extend((node == start).then_some(node));
        }
    }
    for ((node, _), share) in &mut shares {
        *share /= (occupied.len() - usize::from(!team[node].is_unoccupied() && !held_by_itself.contains(node))) as f64;
    }
    if let Some(primary) = by_client.filter(|node| team.contains_key(node)) {
        let own_cause = if team[&primary].is_silent() { Cause::Silence } else { Cause::Network };
        let blamed = with_hosts(culprits(team, primary).unwrap_or((vec![primary], own_cause)));
        shares.retain(|&(node, _), _| blamed.iter().all(|&(other, _)| other != node));
        shares.extend(blamed.into_iter().map(|culprit| (culprit, 1.0)));
    }
    shares
}

/// Follows the waiting from one member to where it ends. It gives `None` if no particular node holds that member up.
fn culprits(team: &Team, start: usize) -> Option<(Vec<usize>, Cause)> {
    let mut path = vec![start];
    loop {
        let node = *path.last().expect("it has a start");
        let member = team.get(&node)?;
        let cause = match member.report.and_then(|report| report.awaited) {
            _ if member.is_silent() => Cause::Silence,
            Some(awaited) if awaited.node == node => return Some((vec![node], Cause::Disk)),
            Some(awaited) if awaited.is_behind => match path.iter().position(|&it| it == awaited.node) {
                Some(first) => return Some((slow_links(team, &path[first..]), Cause::Network)),
                None => {
                    path.push(awaited.node);
                    continue;
                }
            },
            // It waits for most of its peers, or has nothing left to do. So what is missing is on its way between the two.
            Some(_) => Cause::Network,
            None if member.is_unoccupied() => Cause::Network,
            None => Cause::Program,
        };
        let ends = if cause == Cause::Network { 2 } else { 1 };
        return (node != start).then(|| (path.split_off(path.len() - ends), cause));
    }
}

/// The ends of those links, in a circle of members that wait for each other, on which something must be on its way.
/// A member that is a step ahead of another may simply be waiting for it to catch up.
fn slow_links(team: &Team, circle: &[usize]) -> Vec<usize> {
    let waits = || circle.iter().filter_map(|&node| Some((node, team[&node].report?.awaited?)));
    let earliest = waits().map(|(_, awaited)| awaited.step).min();
    waits().filter(|(_, awaited)| Some(awaited.step) == earliest).flat_map(|(node, it)| [node, it.node]).collect()
}

/// The lower of the two middle values, or 0 if there are none.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
