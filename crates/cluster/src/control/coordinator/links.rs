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

use super::{Coordinator, Effect};
use crate::protocol::job_state::Link;
use crate::protocol::messages::{Report, State, least_link_timeout};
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
}

impl Coordinator {
    pub(super) fn take_complaint(&mut self, now: Duration, node: usize) {
        let Some(State::Broken { accused, .. }) = self.report_of(node).map(|report| report.state.clone()) else {
            return;
        };
        let complaints =
            self.links.complaints.get_or_insert_with(|| Complaints { since: now, ..Complaints::default() });
        for accused in accused.into_iter().filter(|&accused| complaints.accused.insert(accused)) {
            complaints.probing.insert(accused);
            self.effects.push(Effect::Probe(accused));
        }
    }

    pub(super) fn take_probe(&mut self, node: usize, is_gone: bool) {
        self.links.complaints.iter_mut().for_each(|complaints| _ = complaints.probing.remove(&node));
        if is_gone {
            self.lose(node, "its process is gone");
        }
    }

    pub(super) fn take_link_check(&mut self, from: usize, to: usize, works: Option<bool>) {
        let checking = self.links.complaints.as_mut().and_then(|complaints| complaints.checking.as_mut());
        let was_complaint = checking.is_some_and(|checking| checking.remove(&(from, to)));
        match works {
            Some(true) if !was_complaint => _ = self.links.broken.remove(&link(from, to)),
            Some(false) => _ = self.links.broken.insert(link(from, to)),
            None if was_complaint && from != self.config.node => {
                _ = self.links.broken.insert(link(self.config.node, from))
            }
            Some(true) | None => {}
        }
    }

    pub(super) fn watch_links(&mut self, now: Duration) {
        // The limit grows with the gaps between heartbeats, so that an overloaded machine does not fail the check.
        let limit = self.liveness.timeout() * 2 / 5;
        let Some(complaints) = &self.links.complaints else { return self.recheck_links(now, limit) };
        // A heartbeat that comes just after a complaint proves little, since its sender may have died meanwhile.
        let are_alive =
            complaints.accused.iter().all(|&node| self.liveness.has_heard_since(node, complaints.since + SETTLING / 2));
        if !self.lost.is_empty() || self.breakdown.is_some() || now < complaints.since + SETTLING || !are_alive {
            return;
        }
        let is_still_heard = |node| self.liveness.has_heard_since(node, now.saturating_sub(limit / 2));
        let mut in_question = self.broken_within_team().into_iter().flat_map(|(a, b)| [a, b]);
        match &complaints.checking {
            None => {
                let presumed = self.broken_within_team();
                let accusations = self.accusations().filter(|(from, to)| from != to);
                let checks: BTreeSet<_> = accusations.chain(presumed.iter().copied()).collect();
                self.links.broken.retain(|link| !presumed.contains(link));
                self.effects.extend(checks.iter().map(|&(from, to)| Effect::CheckLink { from, to, limit }));
                self.links.complaints.as_mut().expect("there are complaints").checking = Some(checks);
            }
            Some(checking)
                if checking.is_empty() && complaints.probing.is_empty() && in_question.all(is_still_heard) =>
            {
                self.judge_complaints(now);
            }
            Some(_) => {}
        }
    }

    /// Notices when a broken link has been repaired, so that the node that was left out for it can come back.
    fn recheck_links(&mut self, now: Duration, limit: Duration) {
        if now > self.links.rechecked + 2 * limit {
            self.links.rechecked = now;
            for &(a, b) in self
                .links
                .broken
                .iter()
                .filter(|(a, b)| self.followers.contains_key(a) && self.followers.contains_key(b))
            {
                let (from, to) = if b == self.config.node { (b, a) } else { (a, b) };
                self.effects.push(Effect::CheckLink { from, to, limit });
            }
        }
    }

    /// Who accuses whom. A member that has failed by itself accuses itself.
    fn accusations(&self) -> impl Iterator<Item = (usize, usize)> {
        self.reports().flat_map(|(node, report)| match &report.state {
            State::Broken { accused, .. } if accused.is_empty() => vec![(node, node)],
            State::Broken { accused, .. } => accused.iter().map(|&other| (node, other)).collect(),
            _ => Vec::new(),
        })
    }

    fn broken_within_team(&self) -> BTreeSet<Link> {
        self.links
            .broken
            .iter()
            .copied()
            .filter(|(a, b)| self.members.contains(a) && self.members.contains(b))
            .collect()
    }

    fn judge_complaints(&mut self, now: Duration) {
        let cause_of = |(node, report): (usize, &Report)| match &report.state {
            State::Broken { cause, .. } => Some((node, cause.clone())),
            _ => None,
        };
        let causes: BTreeMap<usize, String> = self.reports().filter_map(cause_of).collect();
        let (own, others): (BTreeSet<Link>, _) = self.accusations().map(|(a, b)| link(a, b)).partition(|(a, b)| a == b);
        let mut guilty = self.broken_within_team();
        if guilty.is_empty() {
            let timeout = self.manifest().view.link_timeout;
            self.links.is_overloaded = own.is_empty() && now >= self.epoch_began + timeout;
            let may_wait_longer = self.links.is_overloaded && self.links.timeout(timeout, self.members.len()) > timeout;
            // A member that fails by itself makes its partners complain too, so their complaints then count for nothing.
            for &doubted in if own.is_empty() { &others } else { &own } {
                let is_repeated =
                    self.links.doubted.insert(doubted, now).is_some_and(|before| now < before + REMEMBERED);
                guilty.extend((is_repeated && !may_wait_longer).then_some(doubted));
            }
        }
        let suppliers = &self.manifest().view.suppliers;
        let preference = |node| {
            (self.links.cut_off_from(node).count(), Reverse(self.quarantine.times(node)), node != self.config.node)
        };
        for node in vertex_cover(guilty, |node| !suppliers.contains(&node), preference) {
            let cut_off: Vec<u64> = self.links.cut_off_from(node).map(|other| other as u64).collect();
            let why = match causes.get(&node) {
                _ if !cut_off.is_empty() => format!("it cannot reach nodes {}", list_numbers(cut_off)),
                Some(cause) => cause.clone(),
                None => "others keep losing their links to it".to_owned(),
            };
            self.evict(now, node, &why);
        }
        let reporter = own.first().map(|&(node, _)| node).or(causes.keys().next().copied());
        self.breakdown = reporter.map(|node| format!("node {node} reports: {}", causes[&node]));
        self.links.complaints = None;
    }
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
