//! Which living nodes to leave out for a while: those that keep breaking the team, and those that hold it up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A link or node that breaks again within this time is taken to be at fault, and not just unlucky.
const REMEMBERED: Duration = Duration::from_secs(120);
/// A node's first time on the bench. Each further one is twice as long, so that in the end any job has the time to finish.
const FIRST_BENCHING: Duration = Duration::from_secs(5);
/// No node is left out for slowness before all the others have waited this long for it.
const LEAST_LAG: Duration = Duration::from_secs(10);
/// A node is named as the one being waited for after this long.
const NOTABLE_LAG: Duration = Duration::from_secs(2);

/// The two ends of a broken link, the lesser first. A node that fails by itself is both ends.
pub(super) type Breakage = (usize, usize);

/// What has broken, given who accuses whom. Two nodes that cannot reach each other never start their teams, so both
/// fall silent on all their other links. Those who accuse one of them, and are not accused back, have seen only that.
pub(super) fn breakages(accusations: &BTreeSet<(usize, usize)>) -> BTreeSet<Breakage> {
    let is_mutual = |&(by, of): &(usize, usize)| accusations.contains(&(of, by));
    let quarrelling: BTreeSet<usize> =
        accusations.iter().filter(|&&(by, of)| by != of && is_mutual(&(by, of))).map(|&(by, _)| by).collect();
    let first_hand =
        accusations.iter().filter(|&accusation| is_mutual(accusation) || !quarrelling.contains(&accusation.1));
    first_hand.map(|&(by, of)| (by.min(of), by.max(of))).collect()
}

#[derive(Default)]
pub(super) struct Strikes {
    struck: BTreeMap<usize, Duration>,
    /// How often each node has been benched, and since when it last was.
    benched: BTreeMap<usize, (u32, Duration)>,
    lag: BTreeMap<usize, Duration>,
    /// How far the team had come when laggards were last named, and the first of them each time that it was there.
    sticking_point: (u32, BTreeSet<usize>),
}

impl Strikes {
    /// Notes what broke a team whose members are all alive. Gives the nodes to bench: few, but one end of each
    /// breakage that involves an earlier offender.
    pub fn blame(&mut self, now: Duration, breakages: &BTreeSet<Breakage>, spared: usize) -> Vec<usize> {
        let offended = |node: &usize| self.struck.get(node).is_some_and(|&struck| now - struck < REMEMBERED);
        let mut left: Vec<Breakage> = breakages.iter().copied().filter(|(a, b)| offended(a) || offended(b)).collect();
        let mut culprits = Vec::new();
        loop {
            let mut involvement = BTreeMap::<usize, usize>::new();
            left.iter().flat_map(|&(a, b)| [a, b]).for_each(|node| *involvement.entry(node).or_default() += 1);
            let worst = involvement.into_iter().max_by_key(|&(node, count)| (count, offended(&node), node != spared));
            let Some((culprit, _)) = worst else { break };
            left.retain(|&(a, b)| a != culprit && b != culprit);
            culprits.push(culprit);
        }
        self.struck.extend(breakages.iter().flat_map(|&(a, b)| [(a, now), (b, now)]));
        culprits
    }

    /// Notes that everyone else has waited `passed` for these nodes.
    pub fn note_lag(&mut self, holding_up: &[usize], passed: Duration) {
        holding_up.iter().for_each(|&node| *self.lag.entry(node).or_default() += passed);
        self.lag.retain(|node, lag| {
            *lag = if holding_up.contains(node) { *lag } else { lag.saturating_sub(2 * passed) };
            !lag.is_zero()
        });
    }

    pub fn forget_lag(&mut self, node: usize) {
        self.lag.remove(&node);
    }

    /// The nodes that have by now cost more than it would to do the epoch's work again without them.
    ///
    /// If one node after another lags at the same `point`, it is the work that is slow, and whoever takes it over would
    /// be left out too. So each gets twice as long as the last.
    pub fn take_laggards(&mut self, epoch_age: Duration, point: u32) -> Vec<usize> {
        let earlier = if self.sticking_point.0 == point { self.sticking_point.1.len() as u32 } else { 0 };
        let laggards = self.lagging_by(LEAST_LAG.saturating_mul(2u32.saturating_pow(earlier)).max(epoch_age / 2));
        if let Some(&first) = laggards.first() {
            if earlier == 0 {
                self.sticking_point = (point, BTreeSet::new());
            }
            self.sticking_point.1.insert(first);
        }
        laggards
    }

    pub fn waited_for(&self) -> Vec<usize> {
        self.lagging_by(NOTABLE_LAG)
    }

    fn lagging_by(&self, limit: Duration) -> Vec<usize> {
        self.lag.iter().filter(|&(_, &lag)| lag > limit).map(|(&node, _)| node).collect()
    }

    pub fn bench(&mut self, now: Duration, node: usize) {
        let (times, since) = self.benched.entry(node).or_default();
        (*times, *since) = (*times + 1, now);
        self.lag.remove(&node);
    }

    /// A job that cannot go on anyway has nothing to lose by trying a node again soon.
    pub fn is_benched(&self, now: Duration, node: usize, is_job_paused: bool) -> bool {
        let term = |times: u32| FIRST_BENCHING * if is_job_paused { 1 } else { 2u32.saturating_pow(times - 1) };
        self.benched.get(&node).is_some_and(|&(times, since)| now < since + term(times))
    }

    /// A new process has no past.
    pub fn pardon(&mut self, node: usize) {
        self.struck.remove(&node);
        self.benched.remove(&node);
        self.lag.remove(&node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_two_ends_of_a_broken_link_are_not_also_blamed_for_their_silence() {
        let accusations = BTreeSet::from([(0, 3), (3, 0), (1, 0), (1, 3), (2, 3), (4, 5)]);
        assert_eq!(breakages(&accusations), BTreeSet::from([(0, 3), (4, 5)]));
    }

    #[test]
    fn a_hopeless_node_stays_out_for_ever_longer_unless_the_job_is_paused() {
        let mut strikes = Strikes::default();
        (0..10).for_each(|_| strikes.bench(Duration::ZERO, 1));
        assert!(strikes.is_benched(Duration::from_secs(2000), 1, false));
        assert!(!strikes.is_benched(Duration::from_secs(6), 1, true));
    }

    #[test]
    fn a_node_cut_off_from_several_is_benched_alone_and_only_the_second_time() {
        let mut strikes = Strikes::default();
        let breakages = BTreeSet::from([(1, 3), (2, 3), (3, 4)]);
        assert_eq!(strikes.blame(Duration::from_secs(1), &breakages, 0), [0; 0]);
        assert_eq!(strikes.blame(Duration::from_secs(9), &breakages, 0), [3]);
    }
}
