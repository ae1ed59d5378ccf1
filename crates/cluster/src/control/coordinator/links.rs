//! Keeps the team a set of nodes that all reach each other.
//!
//! A member whose program is interrupted complains, either of itself or of its links to other members. Usually one of
//! those has died, which a probe or its missing heartbeats will show. If they are all alive, the links in question are
//! checked with large pings over new connections. Those that fail are broken, and as few nodes as possible are left out so that no broken
//! link remains in the team. The leader is not exempt. If the rest could not go on without those nodes, the other ends of the links
//! go instead. Broken links are checked again and again, so that those nodes can come back.
//!
//! If every check passes, the same team tries again with a longer time-out, since the machines may only be overloaded.
//! A complaint that keeps coming back is then believed without proof. So is one that only concerns the node that was lost
//! last, and has been taken back: a thin link passes a check once its queue has drained. And so is one that only concerns a
//! node whose host holds the team up and delays heartbeats: a lossy link passes most checks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::events::{Effect, Order};
use super::liveness::Liveness;
use super::quarantine::Quarantine;
use super::roster::Roster;
use super::succession::{self, Right, Rivals};
use crate::protocol::job_state::{Link, link};
use crate::protocol::view::least_link_timeout;
use crate::source::list_numbers;

/// Complaints about one fault come from many nodes, within about this time of each other.
const SETTLING: Duration = Duration::from_millis(300);
/// The time-out of a link grows to at most this many times its least value.
const MOST_SLOWDOWN: u32 = 4;
/// A suspect's links to one member in each of this many parts of the team are checked.
const PARTS_CHECKED: usize = 8;

#[derive(Default)]
pub(super) struct Links {
    broken: BTreeSet<Link>,
    /// How often each link has been complained of without being found broken. A node that fails by itself is both ends.
    doubts: BTreeMap<Link, u32>,
    /// When the present team first complained.
    complained: Option<Duration>,
    /// The members that it has accused, each of which has been probed.
    accused: BTreeSet<usize>,
    /// When links were last ordered to be checked, and when the results came.
    checked: (Duration, Option<Duration>),
    /// Whether the present team has timed out although its links work.
    is_overloaded: bool,
}

impl Links {
    pub fn new(broken: BTreeSet<Link>) -> Self {
        Self { broken, ..Self::default() }
    }

    pub fn begin_epoch(&mut self) {
        (self.complained, self.accused, self.is_overloaded) = Default::default();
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
        self.complained.is_some()
    }

    /// How long the links of the next team may be silent.
    pub fn timeout(&self, present: Duration, members: usize) -> Duration {
        let least = least_link_timeout(members);
        present.saturating_mul(1 + u32::from(self.is_overloaded)).clamp(least, MOST_SLOWDOWN * least)
    }

    /// Has the members that a node accuses probed, unless that has been done.
    pub fn take_complaint(&mut self, roster: &Roster, node: usize) -> Vec<Effect> {
        let Some((accused, _)) = roster.complaint_of(node) else { return Vec::new() };
        self.complained.get_or_insert(roster.now);
        accused.iter().filter(|&&it| self.accused.insert(it)).map(|&it| Effect::Probe(it)).collect()
    }

    pub fn take_checks(&mut self, now: Duration, ordered: Duration, results: &[(Link, bool)]) {
        results.iter().for_each(|(link, _)| _ = self.broken.remove(link));
        self.broken.extend(results.iter().filter(|(_, works)| !works).map(|(link, _)| link));
        self.checked.1 = self.checked.1.or((ordered == self.checked.0).then_some(now));
    }

    /// The `debtor` is the member to which the team is losing the most time, if it is losing any.
    pub fn watch(
        &mut self,
        roster: &Roster,
        liveness: &Liveness,
        quarantine: &Quarantine,
        debtor: Option<usize>,
    ) -> Vec<Order> {
        let (now, limit) = (roster.now, liveness.check_limit());
        // The links of a member that keeps falling silent would be checked anew for ever, whichever end complains.
        let lately = self.complained.unwrap_or(now).saturating_sub(roster.manifest().view.link_timeout);
        let is_suspect = |&node: &usize| roster.is_whole() && accusations(roster).any(|(a, b)| node == a || node == b);
        let flapping = liveness.alone_keeps_falling_silent(lately, now).filter(is_suspect);
        if let Some(node) = flapping.filter(|&node| self.can_do_without(roster, &[node])) {
            return vec![Order::Evict(node, "it keeps falling silent".to_owned(), None)];
        }
        let are_members = |(a, b): &Link| roster.members.contains(a) && roster.members.contains(b);
        let in_team = BTreeSet::from_iter(self.broken.iter().copied().filter(are_members));
        // A heartbeat that comes just after a complaint proves little, since its sender may have died meanwhile.
        let are_accused_alive =
            |since| self.accused.iter().all(|&it| liveness.has_heard_since(it, since + SETTLING / 2));
        // Nor is a link to blame if one of its ends has died or stopped during the check.
        let are_ends_alive =
            |since| in_team.iter().all(|&(a, b)| [a, b].iter().all(|&it| liveness.has_heard_since(it, since)));
        let was_end_away = |since| {
            !are_ends_alive(now.saturating_sub(limit))
                || in_team.iter().any(|&(a, b)| [a, b].iter().any(|&it| liveness.has_returned_since(it, since)))
        };
        let mut links = match (self.complained, self.checked) {
            (None, (ordered, _)) if now > ordered + 2 * limit => self.broken.clone(),
            (Some(since), _) if !roster.is_whole() || now < since + SETTLING || !are_accused_alive(since) => {
                return Vec::new();
            }
            // A node that was out of reach of all may be back by the time that it is heard, so its links are checked anew.
            (Some(since), (ordered, answered)) if ordered <= since || answered.is_some() && was_end_away(ordered) => {
                in_team.into_iter().chain(accusations(roster)).chain(links_of_suspects(roster)).collect()
            }
            (Some(_), (_, Some(answered))) if are_ends_alive(answered) => {
                return self.judge(roster, quarantine, debtor, in_team);
            }
            _ => return Vec::new(),
        };
        links.retain(|(a, b)| a != b && roster.followers.contains_key(a) && roster.followers.contains_key(b));
        self.checked = (now, None);
        vec![Order::Do(Effect::CheckLinks { ordered: now, links, limit })]
    }

    /// Answers the complaints of a team in which these links have been found broken.
    fn judge(
        &mut self,
        roster: &Roster,
        quarantine: &Quarantine,
        debtor: Option<usize>,
        mut guilty: BTreeSet<Link>,
    ) -> Vec<Order> {
        let (own, others): (BTreeSet<Link>, _) = accusations(roster).partition(|(a, b)| a == b);
        let view = &roster.manifest().view;
        if guilty.is_empty() {
            self.is_overloaded = own.is_empty() && roster.now >= roster.epoch_began + view.link_timeout;
            let may_wait_longer =
                self.is_overloaded && self.timeout(view.link_timeout, roster.members.len()) > view.link_timeout;
            // A member that fails by itself makes its partners complain too, so their complaints then count for nothing.
            // A link gets one more try than a member, since nothing may yet show which of its ends is at fault.
            let (doubted, tries) = if own.is_empty() { (&others, 3) } else { (&own, 2) };
            doubted.iter().for_each(|&it| *self.doubts.entry(it).or_default() += 1);
            guilty.extend(doubted.iter().filter(|it| self.doubts[it] >= tries && !may_wait_longer));
            let last_lost = roster.manifest().faults.last().and_then(|fault| fault.node);
            let explains_all = |node: &usize| {
                own.is_empty() && !others.is_empty() && others.iter().all(|(a, b)| node == a || node == b)
            };
            let lossy = debtor.filter(|&it| roster.delays_heartbeats(it) && self.can_do_without(roster, &[it]));
            let believed =
                last_lost.into_iter().chain(lossy).find(|it| explains_all(it) && !view.suppliers.contains(it));
            guilty.extend(believed.map(|it| (it, it)));
        }
        // The likelier end is one that has also failed by itself, or else a host whose other links have been complained of too.
        let mut doubts = BTreeMap::<_, usize>::new();
        (self.doubts.keys().chain(others.iter().filter(|it| !self.doubts.contains_key(it))))
            .flat_map(|&(a, b)| [a, b])
            .for_each(|end| *doubts.entry(roster.host_of(end)).or_default() += 1);
        let preference = |node| {
            let (cuts, doubts) = (self.cut_off_from(node).count(), doubts.get(roster.host_of(node)));
            let has_failed = own.contains(&(node, node));
            (cuts, has_failed, Reverse(quarantine.times(node)), doubts, node != roster.config.node)
        };
        let cause_of = |node| roster.complaint_of(node).map_or("others keep losing their links to it", |it| it.1);
        let evict = |node| match Vec::from_iter(self.cut_off_from(node).map(|other| other as u64)) {
            cut_off if cut_off.is_empty() => Order::Evict(node, cause_of(node).to_owned(), None),
            cut_off => Order::Evict(node, format!("it cannot reach nodes {}", list_numbers(cut_off)), None),
        };
        let reporter = own.iter().map(|it| &it.0).chain(&roster.members).find(|&&it| roster.complaint_of(it).is_some());
        let rebuild = reporter.map(|&node| Order::Rebuild(format!("node {node} reports: {}", cause_of(node))));
        let fewest =
            vertex_cover(guilty.clone(), |it| roster.host_of(it), |node| !view.suppliers.contains(&node), preference);
        let other_ends = vertex_cover(guilty, |it| roster.host_of(it), |node| !fewest.contains(&node), preference);
        let cover = [&fewest, &other_ends].into_iter().find(|it| self.can_do_without(roster, it)).unwrap_or(&fewest);
        cover.iter().copied().map(evict).chain(rebuild).collect()
    }

    /// Whether the other members, and the nodes on standby that reach them, may be the next team.
    fn can_do_without(&self, roster: &Roster, left_out: &[usize]) -> bool {
        let stays = |node| roster.stays(node) && !left_out.contains(&node);
        let is_next = |node| stays(node) || !roster.stays(node) && !self.cut_off_from(node).any(stays);
        roster.followers.keys().filter(|&&node| is_next(node)).count() >= roster.config.spec.copies()
            && succession::right_to_go_on(roster, roster.manifest(), Rivals::OfClients, is_next) == Ok(Right::Certain)
    }
}

/// The links that members have complained of. One that has failed by itself is both ends.
fn accusations(roster: &Roster) -> impl Iterator<Item = Link> {
    roster.members.iter().flat_map(|&node| match roster.complaint_of(node) {
        Some(([], _)) => vec![(node, node)],
        complaint => complaint.iter().flat_map(|it| it.0).map(|&other| link(node, other)).collect(),
    })
}

/// Some links of every member of a host that has been complained of. Complaints seldom name all of its nodes, and may
/// all be of its links to one sound node.
fn links_of_suspects(roster: &Roster) -> Vec<Link> {
    let (members, is_far) = (Vec::from_iter(&roster.members), |&(a, b): &Link| roster.host_of(a) != roster.host_of(b));
    let ends = accusations(roster).filter(is_far).flat_map(|(a, b)| [a, b]);
    let mut places = BTreeMap::from_iter(ends.map(|end| (roster.host_of(end), Vec::new())));
    (0..members.len()).for_each(|at| _ = places.entry(roster.host_of(*members[at])).and_modify(|it| it.push(at)));
    let link_of = |at: usize, part: usize| {
        link(*members[at], *members[(at + part * members.len() / PARTS_CHECKED) % members.len()])
    };
    let suspects = places.into_values().flatten();
    suspects.flat_map(|at| (1..PARTS_CHECKED).map(move |part| link_of(at, part))).filter(is_far).collect()
}

/// Greedily chooses few nodes that include an end of every link: first those that can be spared, then those whose host has
/// links to the most hosts, then those with the most links, and then by preference.
fn vertex_cover<H: Ord, P: Ord>(
    mut links: BTreeSet<Link>,
    host_of: impl Fn(usize) -> H,
    can_spare: impl Fn(usize) -> bool,
    preference: impl Fn(usize) -> P,
) -> Vec<usize> {
    let mut cover = Vec::new();
    loop {
        let (mut degrees, mut hosts) = (BTreeMap::<usize, usize>::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for (node, other) in links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            *degrees.entry(node).or_default() += 1;
            hosts.entry(host_of(node)).or_default().insert(host_of(other));
        }
        let rank = |&(node, degree): &_| (can_spare(node), hosts[&host_of(node)].len(), degree, preference(node));
        let worst = degrees.into_iter().max_by_key(rank);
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
        assert_eq!(vertex_cover(links.clone(), |it| it, |_| true, |node| node != 3), [3]);
        assert_eq!(vertex_cover(links, |it| it, |node| node != 3, |_| ()), [4, 2, 1]);
    }
}
