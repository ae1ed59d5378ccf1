//! Keeps the team a set of nodes that all reach each other.
//!
//! A member whose program is interrupted complains, either of itself or of its links to other members. Usually one of
//! those has died, which a probe or its missing heartbeats will show. If they are all alive, each accuser is asked to
//! open a new connection to the member that it accused. The links that fail this check are broken, and as few nodes as
//! possible are left out so that no broken link remains in the team. The leader is not exempt.
//!
//! If every check passes, the same team tries again with a longer time-out, since the machines may only be overloaded.
//! A complaint that keeps coming back is then believed without proof.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::events::{Effect, Order};
use super::liveness::Liveness;
use super::quarantine::Quarantine;
use super::roster::Roster;
use crate::protocol::job_state::Link;
use crate::protocol::messages::{Report, State};
use crate::protocol::view::least_link_timeout;
use crate::source::list_numbers;

/// Complaints about one fault come from many nodes, within about this time of each other.
const SETTLING: Duration = Duration::from_millis(300);
/// A complaint that is repeated within this time is not taken for bad luck.
const REMEMBERED: Duration = Duration::from_secs(120);
/// The time-out of a link grows to at most this many times its least value.
const MOST_SLOWDOWN: u32 = 4;

#[derive(Default)]
pub(super) struct Links {
    broken: BTreeSet<Link>,
    /// When the broken links were last checked again.
    rechecked: Duration,
    /// When each link was last complained of without being found broken. A node that fails by itself is both ends.
    doubted: BTreeMap<Link, Duration>,
    complaints: Option<Complaints>,
    /// Whether the present team has timed out although its links work.
    is_overloaded: bool,
}

/// The complaints about the present team.
#[derive(Default)]
struct Complaints {
    since: Duration,
    accused: BTreeSet<usize>,
    /// The accused whose probes are under way.
    probing: BTreeSet<usize>,
    /// The checks that are under way, once they have been ordered.
    checking: Option<BTreeSet<(usize, usize)>>,
}

fn link(a: usize, b: usize) -> Link {
    (a.min(b), a.max(b))
}

impl Links {
    pub fn new(broken: BTreeSet<Link>) -> Self {
        Self { broken, ..Self::default() }
    }

    pub fn begin_epoch(&mut self) {
        (self.complaints, self.is_overloaded) = (None, false);
    }

    pub fn broken(&self) -> &BTreeSet<Link> {
        &self.broken
    }

    /// The link counts as broken until a check shows otherwise. No member is left out for it without one.
    pub fn presume_broken(&mut self, a: usize, b: usize) {
        self.broken.extend((a != b).then(|| link(a, b)));
    }

    /// The nodes to which this one's links are broken.
    pub fn cut_off_from(&self, node: usize) -> impl Iterator<Item = usize> {
        self.broken.iter().filter(move |&&(a, b)| a == node || b == node).map(move |&(a, b)| a + b - node)
    }

    pub fn has_complaints(&self) -> bool {
        self.complaints.is_some()
    }

    /// How long the links of the next team may be silent.
    pub fn timeout(&self, present: Duration, members: usize) -> Duration {
        let least = least_link_timeout(members);
        present.saturating_mul(1 + u32::from(self.is_overloaded)).clamp(least, MOST_SLOWDOWN * least)
    }

    /// Has the members that a node accuses probed, unless that has been done.
    pub fn take_complaint(&mut self, roster: &Roster, now: Duration, node: usize) -> Vec<Effect> {
        let Some(Report { state: State::Broken { accused, .. }, .. }) = roster.report_of(node) else {
            return Vec::new();
        };
        let complaints = self.complaints.get_or_insert_with(|| Complaints { since: now, ..Complaints::default() });
        let new = Vec::from_iter(accused.iter().copied().filter(|&accused| complaints.accused.insert(accused)));
        complaints.probing.extend(&new);
        new.into_iter().map(Effect::Probe).collect()
    }

    pub fn take_probe(&mut self, node: usize) {
        self.complaints.iter_mut().for_each(|complaints| _ = complaints.probing.remove(&node));
    }

    pub fn take_check(&mut self, leader: usize, from: usize, to: usize, works: Option<bool>) {
        let checking = self.complaints.as_mut().and_then(|complaints| complaints.checking.as_mut());
        let was_complaint = checking.is_some_and(|checking| checking.remove(&(from, to)));
        match works {
            Some(true) if !was_complaint => _ = self.broken.remove(&link(from, to)),
            Some(false) => _ = self.broken.insert(link(from, to)),
            None if was_complaint && from != leader => _ = self.broken.insert(link(leader, from)),
            Some(true) | None => {}
        }
    }

    pub fn watch(
        &mut self,
        roster: &Roster,
        liveness: &Liveness,
        quarantine: &Quarantine,
        now: Duration,
    ) -> Vec<Order> {
        // The limit grows with the gaps between heartbeats, so that an overloaded machine does not fail the check.
        let limit = liveness.timeout() * 2 / 5;
        let Some(complaints) = &self.complaints else { return self.recheck(roster, now, limit) };
        // A heartbeat that comes just after a complaint proves little, since its sender may have died meanwhile.
        let are_alive =
            complaints.accused.iter().all(|&node| liveness.has_heard_since(node, complaints.since + SETTLING / 2));
        if !roster.is_whole() || now < complaints.since + SETTLING || !are_alive {
            return Vec::new();
        }
        let is_still_heard = |node| liveness.has_heard_since(node, now.saturating_sub(limit / 2));
        let mut in_question = self.broken_within(roster).into_iter().flat_map(|(a, b)| [a, b]);
        match &complaints.checking {
            None => {
                let presumed = self.broken_within(roster);
                let accusations = accusations(roster).filter(|(from, to)| from != to);
                let checks: BTreeSet<_> = accusations.chain(presumed.iter().copied()).collect();
                self.broken.retain(|link| !presumed.contains(link));
                self.complaints.as_mut().expect("there are complaints").checking = Some(checks.clone());
                checks.into_iter().map(|(from, to)| Order::Do(Effect::CheckLink { from, to, limit })).collect()
            }
            Some(checking)
                if checking.is_empty() && complaints.probing.is_empty() && in_question.all(is_still_heard) =>
            {
                self.judge_complaints(roster, quarantine, now)
            }
            Some(_) => Vec::new(),
        }
    }

    /// Notices when a broken link has been repaired, so that the node that was left out for it can come back.
    fn recheck(&mut self, roster: &Roster, now: Duration, limit: Duration) -> Vec<Order> {
        if now <= self.rechecked + 2 * limit {
            return Vec::new();
        }
        self.rechecked = now;
        let live =
            self.broken.iter().filter(|(a, b)| roster.followers.contains_key(a) && roster.followers.contains_key(b));
        let checks = live.map(|&(a, b)| if b == roster.config.node { (b, a) } else { (a, b) });
        checks.map(|(from, to)| Order::Do(Effect::CheckLink { from, to, limit })).collect()
    }

    fn broken_within(&self, roster: &Roster) -> BTreeSet<Link> {
        self.broken.iter().copied().filter(|(a, b)| roster.members.contains(a) && roster.members.contains(b)).collect()
    }

    fn judge_complaints(&mut self, roster: &Roster, quarantine: &Quarantine, now: Duration) -> Vec<Order> {
        let cause_of = |(node, report): (usize, &Report)| match &report.state {
            State::Broken { cause, .. } => Some((node, cause.clone())),
            _ => None,
        };
        let causes: BTreeMap<usize, String> = roster.reports().filter_map(cause_of).collect();
        let (own, others): (BTreeSet<Link>, _) =
            accusations(roster).map(|(a, b)| link(a, b)).partition(|(a, b)| a == b);
        let mut guilty = self.broken_within(roster);
        if guilty.is_empty() {
            let timeout = roster.manifest().view.link_timeout;
            self.is_overloaded = own.is_empty() && now >= roster.epoch_began + timeout;
            let may_wait_longer = self.is_overloaded && self.timeout(timeout, roster.members.len()) > timeout;
            // A member that fails by itself makes its partners complain too, so their complaints then count for nothing.
            for &doubted in if own.is_empty() { &others } else { &own } {
                let is_repeated = self.doubted.insert(doubted, now).is_some_and(|before| now < before + REMEMBERED);
                guilty.extend((is_repeated && !may_wait_longer).then_some(doubted));
            }
        }
        let suppliers = &roster.manifest().view.suppliers;
        // A host whose other links have been complained of too is the likelier end.
        let host = |node| roster.followers.get(&node).map(|_| roster.host_of(node));
        let mut doubts = BTreeMap::<_, usize>::new();
        self.doubted.keys().flat_map(|&(a, b)| [a, b]).for_each(|end| *doubts.entry(host(end)).or_default() += 1);
        let preference = |node| {
            (
                self.cut_off_from(node).count(),
                Reverse(quarantine.times(node)),
                doubts.get(&host(node)),
                node != roster.config.node,
            )
        };
        let mut orders = Vec::new();
        for node in vertex_cover(guilty, |node| !suppliers.contains(&node), preference) {
            let cut_off: Vec<u64> = self.cut_off_from(node).map(|other| other as u64).collect();
            let why = match causes.get(&node) {
                _ if !cut_off.is_empty() => format!("it cannot reach nodes {}", list_numbers(cut_off)),
                Some(cause) => cause.clone(),
                None => "others keep losing their links to it".to_owned(),
            };
            orders.push(Order::Evict(node, why));
        }
        let reporter = own.first().map(|&(node, _)| node).or(causes.keys().next().copied());
        orders.extend(reporter.map(|node| Order::Rebuild(format!("node {node} reports: {}", causes[&node]))));
        self.complaints = None;
        orders
    }
}

/// Who accuses whom. A member that has failed by itself accuses itself.
fn accusations(roster: &Roster) -> impl Iterator<Item = (usize, usize)> {
    roster.reports().flat_map(|(node, report)| match &report.state {
        State::Broken { accused, .. } if accused.is_empty() => vec![(node, node)],
        State::Broken { accused, .. } => accused.iter().map(|&other| (node, other)).collect(),
        _ => Vec::new(),
    })
}

/// Greedily chooses few nodes that include an end of every link: first those that can be spared, then those with the
/// most links, and then by preference.
fn vertex_cover<P: Ord>(
    mut links: BTreeSet<Link>,
    can_spare: impl Fn(usize) -> bool,
    preference: impl Fn(usize) -> P,
) -> Vec<usize> {
    let mut cover = Vec::new();
    loop {
        let mut degrees = BTreeMap::<usize, usize>::new();
        links.iter().flat_map(|&(a, b)| [a, b]).for_each(|node| *degrees.entry(node).or_default() += 1);
        let worst = degrees.into_iter().max_by_key(|&(node, degree)| (can_spare(node), degree, preference(node)));
        let Some((node, _)) = worst else { return cover };
        links.retain(|&(a, b)| a != node && b != node);
        cover.push(node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_cut_off_from_several_is_left_out_alone_unless_it_is_needed() {
        let links = BTreeSet::from([(1, 3), (2, 3), (3, 4)]);
        assert_eq!(vertex_cover(links.clone(), |_| true, |node| node != 3), [3]);
        assert_eq!(vertex_cover(links, |node| node != 3, |_| ()), [4, 2, 1]);
    }
}
