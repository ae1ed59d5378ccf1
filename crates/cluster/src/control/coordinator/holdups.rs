//! Leaves a host out once the team has lost more time to it than a new epoch would cost.
//!
//! A node's *debt* grows while it is [blamed](super::blame) for more than a tolerated part of the team's time, and shrinks
//! otherwise. A debt that comes from the links to a single host shows only that the connection between the two is slow.
//! It may then grow twice as high, which gives the other links time to tell the two apart, and they first get a new connection.
//! Heartbeats have connections of their own. So none is renewed for a debtor whose host delays those too.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::time::Duration;

use super::blame::{Cause, blame, median};
use super::deadline::Deadline;
use super::events::{Effect, Order};
use super::quarantine::Quarantine;
use super::roster::Roster;
use super::slow_links::SlowLinks;
use super::succession::{Lack, Rivals, right_to_go_on};
use crate::protocol::job_state::{Link, link};
use crate::protocol::messages::{Phase, Report, State};
use crate::protocol::view::least_link_timeout;

/// Survivors keep most of their work, so a new epoch repeats about this part of the time that the job has worked.
const PART_REPEATED: f32 = 0.125;
/// The team may lose this part of its time to any host, and more to one that has a greater part of its nodes.
const TOLERATED: f32 = 1.0 / 3.0;
/// A host's speed no longer excuses its links once its debt is this part of the cost of an epoch.
const DOUBTED_FROM: f32 = 0.25;
/// Nor does it once the host delays heartbeats, and has been waited for without a break for so many times that cost.
const DOUBTED_FROM_LAG: f32 = 2.0;
/// The other nodes of a sick host go with the worst if their debts are this part of that cost. They would soon cost another epoch.
const LEFT_OUT_TOGETHER_FROM: f32 = 0.75;

/// All times here are in seconds.
#[derive(Default)]
struct Account {
    /// The time that the team has lost to this node beyond what is tolerated.
    debt: f32,
    /// For how long most others have been waiting for it, even if that is excused.
    lag: f32,
    /// The time lost to each cause since the debt was last zero.
    lost: BTreeMap<Cause, f32>,
    /// All the time that has ever been lost to it.
    total: f32,
    /// Whether the user has been told that it is costly, and that it is sick.
    is_mentioned: bool,
    is_named: bool,
}

#[derive(Default)]
pub(super) struct Holdups {
    accounts: BTreeMap<usize, Account>,
    slow_links: SlowLinks,
    /// The pairs of nodes that have been given a new connection.
    reconnected: BTreeSet<Link>,
    /// Whether a host is being left out. Its debt is kept until it is, for a leader may lose its office first.
    is_evicting: bool,
}

impl Holdups {
    /// Takes over from the `former` leader. If that is the debtor, it has lost its office because more than one link is slow.
    pub fn resume(debtor: Option<(usize, f32)>, former: Option<usize>) -> Self {
        let lost = |node, debt| BTreeMap::from_iter((Some(node) == former).then_some((Cause::Network(None), debt)));
        let account = |(node, debt)| (node, Account { debt, lost: lost(node, debt), ..Account::default() });
        Self { accounts: debtor.map(account).into_iter().collect(), ..Self::default() }
    }

    pub fn debtor(&self) -> Option<(usize, f32)> {
        self.accounts.iter().map(|(&node, account)| (node, account.debt)).min_by(|a, b| b.1.total_cmp(&a.1))
    }

    /// Accounts for the time that has `passed`, during which the team stood as it does now.
    pub fn tick(&mut self, roster: &Roster, deadline: &Deadline, passed: Duration) {
        let (passed, mut parts_of_team) = (passed.as_secs_f32(), BTreeMap::<&str, f32>::new());
        for (node, _) in roster.reports() {
            *parts_of_team.entry(roster.host_of(node)).or_default() += 1.0 / roster.members.len() as f32;
        }
        let cost = cost(roster, deadline).as_secs_f32();
        let has_left = |node| !roster.members.is_empty() && !roster.members.contains(node);
        if replace(&mut self.is_evicting, false) || self.accounts.keys().any(has_left) {
            // Its partners may have run up debts with it.
            self.accounts.clear();
        }
        for (node, mut blame) in blame(roster, &mut self.slow_links, passed) {
            let account = self.accounts.entry(node).or_default();
            // A lossy host can look like a busy one. The greater its debt from other times, the less that is believed.
            // One that slows all others to its own speed runs up no debt, so a long wait counts too if its heartbeats are delayed.
            let lag = if account.lag > 0.0 && roster.delays_heartbeats(node) { account.lag } else { 0.0 };
            let doubt = (account.debt / DOUBTED_FROM).max(lag / DOUBTED_FROM_LAG) / cost;
            let doubted = blame.excused_links * doubt.min(1.0).powi(2);
            blame.lost.push((Cause::Network(None), doubted));
            let lost = blame.lost.iter().map(|it| it.1).sum::<f32>();
            let tolerated =
                if parts_of_team.len() < 2 { 0.5 } else { TOLERATED.max(parts_of_team[roster.host_of(node)]) };
            let before = account.debt;
            // Excused waiting pays off no debt. Nor does a standstill, since a late frame is known only once it has come.
            let is_still = deadline.stillness() > roster.manifest().view.link_timeout / 4;
            let repaid = (tolerated - blame.waited.max(lost)).max(0.0) * f32::from(!is_still);
            let growth = ((lost - tolerated).max(0.0) - repaid) / (1.0 - tolerated);
            account.debt = (before + growth * passed).max(0.0);
            blame.lost.iter().for_each(|&(cause, part)| *account.lost.entry(cause).or_default() += part * passed);
            if account.debt.floor() > before.floor() {
                let effort = roster.report_of(node).map(|report| (report.phase, report.effort));
                tracing::debug!("node {node} has a debt of {:.0} s: {:.1?}, {effort:.2?}", account.debt, account.lost);
            }
            account.total += lost * passed;
            account.lost.retain(|_, _| account.debt > 0.0);
            account.lag = if blame.waited > 0.5 { account.lag + passed } else { account.lag.min(account.debt) };
        }
    }

    /// The members that most others have been waiting for long enough to tell the user, whatever the reason.
    pub fn awaited(&self, link_timeout: Duration) -> Vec<usize> {
        let lagging = self.accounts.iter().filter(|(_, account)| account.lag > link_timeout.as_secs_f32() / 2.0);
        lagging.map(|(&node, _)| node).collect()
    }

    /// Tells the user of a host that has cost far more time than the others, even if too seldom to be left out.
    pub fn mention(&mut self, roster: &Roster) -> Option<Effect> {
        let least = roster.manifest().view.link_timeout.as_secs_f32() / 2.0;
        let limit = least.max(repeated(roster)) + 2.0 * median(self.accounts.values().map(|account| account.total));
        let (&node, worst) = self.accounts.iter_mut().max_by(|a, b| a.1.total.total_cmp(&b.1.total))?;
        let (total, host) = (worst.total, roster.host_of(node));
        let is_news = total > limit && !replace(&mut worst.is_mentioned, true);
        let warning =
            || format!("the others have waited {total:.1} s for node {node}; check the disk and network of {host}");
        is_news.then(warning).map(Effect::Warn)
    }

    /// Names the host whose debt is furthest above the cost of an epoch, and leaves it out if enough nodes are `ready` for a
    /// team without it.
    pub fn judge(
        &mut self,
        roster: &Roster,
        quarantine: &Quarantine,
        deadline: &Deadline,
        ready: Vec<usize>,
    ) -> Vec<Order> {
        let (view, cost) = (&roster.manifest().view, cost(roster, deadline));
        let worst = self.debtor().filter(|&(node, debt)| debt > cost.as_secs_f32() && roster.report_of(node).is_some());
        if let Some((worst, debt)) = worst
            && let (partner, rest) = self.accounts[&worst].apart_from_worst_link()
            && rest < cost.as_secs_f32() / 8.0
        {
            let Some(partner) = partner.filter(|it| debt > 2.0 * cost.as_secs_f32() && self.accounts.contains_key(it))
            else {
                return Vec::new();
            };
            if !roster.delays_heartbeats(worst) && self.reconnected.insert(link(worst, partner)) {
                self.accounts.values_mut().for_each(|account| account.debt /= 2.0);
                let [one, other] = [worst, partner].map(|node| roster.host_of(node));
                return vec![Order::Rebuild(format!("the connection between {one} and {other} is slow"))];
            }
        }
        let (host, mut sick, mut orders) = (worst.map(|it| roster.host_of(it.0)), BTreeMap::new(), Vec::new());
        // Links are charged to their host, so the debts of its nodes do not tell whose they are. A new leader knows only the greatest.
        let is_by_links = worst.is_some_and(|(worst, _)| self.accounts[&worst].own_cause().is_none());
        let least_debt = if is_by_links { 0.0 } else { LEFT_OUT_TOGETHER_FROM * cost.as_secs_f32() };
        for (&node, account) in self.accounts.iter_mut().filter(|(_, account)| account.debt > least_debt) {
            let Some(complaint) = host.filter(|&it| it == roster.host_of(node)).map(|it| account.complaint(it)) else {
                continue;
            };
            if !replace(&mut account.is_named, true) {
                orders.push(Order::Do(Effect::Warn(format!("node {node} is sick: {complaint}"))));
            }
            sick.insert(node, complaint);
        }
        // A supplier was taken back for its reads, so it stays until they have been saved elsewhere, and no longer.
        let is_ingesting =
            |it: &Report| [Phase::START, Phase::INGEST].contains(&it.phase) && it.state != State::AwaitingStreams;
        if roster.members.iter().any(|&node| roster.report_of(node).is_none_or(is_ingesting)) {
            sick.retain(|node, _| !view.suppliers.contains(node));
        } else if sick.is_empty() {
            sick.extend(view.suppliers.iter().filter_map(|&node| Some((node, quarantine.sickness(node)?.to_owned()))));
        }
        let others = || ready.iter().filter(|it| !sick.contains_key(it));
        let rest = Vec::from_iter(others().map(|&it| roster.host_of(it)));
        // Files can be read again, but a stream's batches must stay on two hosts, and are acknowledged only in two racks.
        let needs_two_hosts = view.spans_hosts() && roster.manifest().has_stream();
        let would_pause = needs_two_hosts && rest.iter().all(|&it| it == rest[0])
            || view.lacks_second_rack(others().map(|it| &roster.followers[it].hello.location))
                && !roster.open_streams().is_empty();
        // Nor is a third copy of what is yet to be acknowledged given up for the sake of speed.
        let hosts = |nodes: BTreeSet<&usize>| roster.redundancy(|node| nodes.contains(&node)).hosts;
        let would_cost_copy =
            || roster.manifest().has_open_stream() && hosts(others().collect()) < hosts(ready.iter().collect());
        let is_other = |node| ready.contains(&node) && !sick.contains_key(&node);
        let would_lack_majority =
            || right_to_go_on(roster, roster.manifest(), Rivals::OfClients, is_other) == Err(Lack::Majority);
        if !sick.is_empty() && rest.len() >= 2 && !would_pause && !would_cost_copy() && !would_lack_majority() {
            self.is_evicting = true;
            orders.extend(sick.into_iter().map(|(node, complaint)| Order::Evict(node, complaint, Some(cost))));
        }
        orders
    }
}

impl Account {
    fn seconds_lost(&self, is_counted: impl Fn(Cause) -> bool) -> f32 {
        self.lost.iter().filter(|(cause, _)| is_counted(**cause)).map(|(_, seconds)| seconds).sum()
    }

    /// The other end of the link that has cost the most time, and what all else has cost.
    fn apart_from_worst_link(&self) -> (Option<usize>, f32) {
        let links = self.lost.iter().filter_map(|(&cause, seconds)| match cause {
            Cause::Network(partner) => Some((partner?, seconds)),
            _ => None,
        });
        let partner = links.max_by(|a, b| a.1.total_cmp(b.1)).map(|(partner, _)| partner);
        (partner, self.seconds_lost(|cause| partner.is_none() || cause != Cause::Network(partner)))
    }

    /// What has cost over a third of the time, other than its network.
    fn own_cause(&self) -> Option<Cause> {
        let is_large = |one: &Cause| 3.0 * self.seconds_lost(|it| it == *one) > self.seconds_lost(|_| true);
        [Cause::Stops, Cause::Disk, Cause::Program].into_iter().find(is_large)
    }

    fn complaint(&self, host: &str) -> String {
        let what = match self.own_cause() {
            Some(Cause::Stops) => format!("its process on {host} keeps stopping"),
            Some(Cause::Disk) => format!("the disk of {host} is slow"),
            Some(Cause::Program) => format!("its work stands still, perhaps on the disk of {host}"),
            Some(Cause::Network(_)) | None => format!("the network of {host} is slow"),
        };
        format!("{what}, which has kept the others waiting for {:.1} s", self.seconds_lost(|_| true).max(self.debt))
    }
}

/// The time that a new epoch is taken to cost. A link's least time-out grows with the team, as the time to form one does. The
/// present time-out would not do, since a lossy host has it doubled.
fn cost(roster: &Roster, deadline: &Deadline) -> Duration {
    deadline.stretch(least_link_timeout(roster.members.len()) * 3 / 4 + Duration::from_secs_f32(repeated(roster)))
}

/// The seconds of work that a new epoch would repeat. All would wait for the file that takes longest to read again.
fn repeated(roster: &Roster) -> f32 {
    let reading = roster.reports().map(|(_, report)| report.seconds_to_read_again).max().unwrap_or(0);
    reading as f32 + PART_REPEATED * median(roster.reports().map(|(_, report)| report.effort.worked))
}
