//! Keeps a live node that was left out from coming back at once. Each further stay is twice as long, so that any job has
//! the time to finish in the end. But a node is not held to account for a stay that a paused job has cut short.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::protocol::job_state::Stay;

const FIRST_QUARANTINE: Duration = Duration::from_secs(5);
/// A sick host may make the team wait for the cost of an epoch each time that it is tried again. So it first stays out
/// for this many times that cost.
const COSTS_IN_QUARANTINE: u32 = 10;

/// The nodes that have been left out while they were alive, each with the time at which its stay began.
#[derive(Default)]
pub(super) struct Quarantine(BTreeMap<usize, (Duration, Stay)>);

impl Quarantine {
    /// Takes over from an earlier leader.
    pub fn resume(now: Duration, stays: &BTreeMap<usize, Stay>) -> Self {
        Self(stays.iter().map(|(&node, stay)| (node, (now, stay.clone()))).collect())
    }

    /// What a later leader needs to know.
    pub fn stays(&self, now: Duration) -> BTreeMap<usize, Stay> {
        let rest =
            |(since, stay): &(_, Stay)| Stay { length: stay.length.saturating_sub(now - *since), ..stay.clone() };
        self.0.iter().map(|(&node, stay)| (node, rest(stay))).collect()
    }

    pub fn times(&self, node: usize) -> u32 {
        self.0.get(&node).map_or(0, |(_, stay)| stay.times)
    }

    pub fn sickness(&self, node: usize) -> Option<&str> {
        self.0.get(&node)?.1.sickness.as_deref()
    }

    /// A node that has kept the others waiting is sick, and comes with the `cost` of an epoch. It has been `back` since then.
    pub fn begin(&mut self, (back, now): (Duration, Duration), node: usize, why: String, cost: Option<Duration>) {
        let first_length = cost.map_or(FIRST_QUARANTINE, |cost| cost.saturating_mul(COSTS_IN_QUARANTINE));
        let served = self.0.get(&node).map_or(0, |(_, stay)| stay.served + u32::from(!self.holds(back, node, false)));
        let length = first_length.saturating_mul(2u32.saturating_pow(served));
        let stay = Stay { times: self.times(node) + 1, served, length, sickness: cost.and(Some(why)) };
        self.0.insert(node, (now, stay));
    }

    pub fn forget(&mut self, node: usize) {
        self.0.remove(&node);
    }

    pub fn holds(&self, now: Duration, node: usize, is_job_paused: bool) -> bool {
        let length = |stay: &Stay| if is_job_paused { FIRST_QUARANTINE / 5 } else { stay.length };
        self.0.get(&node).is_some_and(|(since, stay)| now < since.saturating_add(length(stay)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hopeless_node_stays_out_for_ever_longer_unless_the_job_is_paused() {
        let mut quarantine = Quarantine::default();
        let hours = |count: u64| Duration::from_secs(3600 * count);
        (0..10).for_each(|hour| quarantine.begin((hours(hour), hours(hour)), 1, String::new(), None));
        assert!(quarantine.holds(hours(9) + Duration::from_secs(2000), 1, false));
        assert!(!quarantine.holds(hours(9) + Duration::from_secs(6), 1, true));
    }

    #[test]
    fn stays_that_were_cut_short_do_not_lengthen_the_next() {
        let mut quarantine = Quarantine::default();
        let [back, now] = [10, 60].map(Duration::from_secs);
        (0..10).map(Duration::from_secs).for_each(|now| quarantine.begin((now, now), 1, String::new(), None));
        assert!(!quarantine.holds(Duration::from_secs(9) + FIRST_QUARANTINE, 1, false));
        quarantine.begin((back, now), 1, String::new(), None);
        assert!(!quarantine.holds(now + FIRST_QUARANTINE, 1, false));
    }
}
