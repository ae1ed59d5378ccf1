//! Turns the nodes' threads, memory and speeds into their shares of the work.

use std::ops::RangeInclusive;

use thresh_exchange::{Capacity, Presence};

/// The slots for hashes of a node with an even share.
pub(super) const EVEN_SLOTS: f64 = 32.0;
/// A node that spills is taken to work at this fraction of its speed.
const SPEED_WHILE_SPILLING: f64 = 2.0 / 3.0;
/// A node may get so many times the share that its memory has been checked for.
const SLACK: f64 = 9.0 / 8.0;
/// Threads are taken to be fast if they match so many usual ones. A share that is too large by chance would delay every step.
const FAST: RangeInclusive<f64> = 1.5..=4.0;
/// At most this fraction of the team's speed is left unused on [suspicion](cautious).
const MOST_UNUSED: f64 = 1.0 / 9.0;
/// Fast threads get more only if that adds this fraction to the team's speed. A host is mostly fast because its neighbours are idle just then.
const LEAST_GAIN: f64 = 0.1;

/// The speed of each node's threads beside that of the median one, if most `speeds` of whole nodes are known. A node is slow if it takes
/// over `tolerance` times as long. Those that are neither slow nor [`FAST`] count as usual.
pub(super) fn paces(capacities: &[Capacity], speeds: &[Option<f64>], tolerance: f64) -> Option<Vec<f64>> {
    let of_threads = || speeds.iter().zip(capacities).map(|(speed, it)| speed.map(|speed| speed / it.threads as f64));
    let known = Vec::from_iter(of_threads().flatten());
    let usual = (2 * known.len() > speeds.len()).then(|| median(known))?;
    let is_telling = |pace: &f64| pace * tolerance < 1.0 || pace >= FAST.start();
    let pace = |speed: Option<f64>| speed.map(|it| it / usual).filter(is_telling).unwrap_or(1.0).min(*FAST.end());
    let paces = Vec::from_iter(of_threads().map(pace));
    let capped = Vec::from_iter(paces.iter().map(|it| it.min(1.0)));
    Some(if speed(capacities, &paces) >= (1.0 + LEAST_GAIN) * speed(capacities, &capped) { paces } else { capped })
}

/// That of the whole team, in usual threads.
fn speed(capacities: &[Capacity], paces: &[f64]) -> f64 {
    capacities.iter().zip(paces).map(|(node, pace)| node.threads as f64 * pace).sum()
}

/// The paces to deal by, given the `latest` and the `earlier` ones.
///
/// A host that other tenants slow down is often much slower for a moment, and every step waits for whichever is slowest just then. So a slow
/// node should get the square of its pace. But one that has been slow only lately may have recovered by now. So what goes beyond the
/// better of the two paces is granted only as far as it costs the others little.
pub(super) fn cautious(capacities: &[Capacity], latest: &[f64], earlier: &[f64]) -> Vec<f64> {
    let most = Vec::from_iter(latest.iter().zip(earlier).map(|(latest, earlier)| latest.max(earlier.min(1.0))));
    let least = Vec::from_iter(latest.iter().map(|it| it.min(it * it)));
    let [high, low] = [&most, &least].map(|paces| speed(capacities, paces));
    let granted = (MOST_UNUSED * high / (high - low).abs()).min(1.0);
    most.iter().zip(least).map(|(most, least)| most - granted * (most - least)).collect()
}

/// Lowers the paces of the nodes that are usually present for less time than most, by more than the `tolerance`.
pub(super) fn within_presence(paces: Vec<f64>, presences: &[Presence], tolerance: f64) -> Vec<f64> {
    let usual = f64::from(Presence::median(presences).expect("a team has members").0);
    let parts = presences.iter().map(|it| f64::from(it.0.max(1)) / usual);
    paces
        .into_iter()
        .zip(parts)
        .map(|(pace, part)| if part * tolerance < 1.0 { pace.min(part) } else { pace })
        .collect()
}

/// The paces for which the nodes have some `slots`, if they would have the `usual` ones at equal paces.
pub(super) fn paces_of_slots(slots: impl Iterator<Item = u8>, usual: &[u8]) -> Vec<f64> {
    let ratios = Vec::from_iter(slots.zip(usual).map(|(slots, &usual)| f64::from(slots) / f64::from(usual)));
    let middle = median(ratios.clone());
    ratios.into_iter().map(|it| it / middle).collect()
}

pub(super) fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

/// The slots of each node, given the [`paces`] and the bytes that all nodes together hold at their peak.
///
/// A node's share follows its speed while it fits in its pool, and is up to a third less if it would spill. Every node has been checked to
/// have the least memory for an even share. So one gets much more than that only if its pool holds it, or is as much larger than the smallest.
pub(super) fn slots(capacities: &[Capacity], paces: &[f64], peak_bytes: f64) -> Vec<u8> {
    let (nodes, least_pool) = (capacities.len() as f64, capacities.iter().map(|it| it.pool_bytes).min().unwrap_or(1));
    let share = |scale: f64, (capacity, pace): (&Capacity, &f64)| {
        let (by_speed, pool) = (scale * capacity.threads as f64 * pace, capacity.pool_bytes as f64);
        let fits = pool / peak_bytes.max(1.0) * nodes;
        fits.clamp(SPEED_WHILE_SPILLING * by_speed, by_speed).min(SLACK * fits.max(pool / least_pool as f64))
    };
    let shares = |scale| capacities.iter().zip(paces).map(move |it| share(scale, it));
    // The shares are in units of an even one. They grow with the scale, and must add up to the nodes.
    let (mut low, mut high) = (0.0, 1e6);
    for _ in 0..64 {
        let middle = f64::midpoint(low, high);
        *if shares(middle).sum::<f64>() < nodes { &mut low } else { &mut high } = middle;
    }
    // A slot too many would delay a small node, and a slot too few delays nobody.
    shares(high).map(|share| (share * EVEN_SLOTS + 1e-6).max(1.0) as u8).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes<const N: usize>(all: [(usize, u64); N]) -> [Capacity; N] {
        all.map(|(threads, pool_bytes)| Capacity { threads, pool_bytes })
    }

    #[test]
    fn shares_follow_the_threads_as_far_as_memory_allows() {
        let of = |all, peak| slots(&nodes(all), &[1.0; 4], peak);
        assert_eq!([1.0, 1e9].map(|peak| of([(4, 100); 4], peak)), [[32; 4]; 2]);
        assert_eq!(of([(1, 100), (1, 100), (2, 100), (4, 100)], 10.0), [16, 16, 32, 64]);
        // The large node has no more memory than the others, and all spill.
        assert_eq!(of([(1, 100), (1, 100), (1, 100), (4, 100)], 1e4), [30, 30, 30, 36]);
        assert_eq!(of([(1, 100), (1, 100), (2, 200), (4, 400)], 1e4), [16, 16, 32, 64]);
        // A node that would spill gets what it can hold, and one with much memory does not get everything.
        assert_eq!(of([(1, 80), (1, 200), (1, 200), (1, 200)], 400.0), [25, 34, 34, 34]);
        assert_eq!(of([(1, 10), (1, 10), (1, 10), (1, 1000)], 400.0), [28, 28, 28, 42]);
    }

    #[test]
    fn a_few_slow_nodes_get_less_than_their_speeds_would_give_but_many_do_not() {
        let (all, mut paces) = (nodes([(1, 1); 8]), [1.0; 8]);
        let percents = |latest: [f64; 8], earlier: [f64; 8]| {
            Vec::from_iter(cautious(&all, &latest, &earlier).into_iter().map(|it| (100.0 * it).round() as u32))
        };
        assert_eq!(percents(paces, [0.1; 8]), [100; 8]);
        paces[..2].copy_from_slice(&[0.5, 2.0]);
        assert_eq!(percents(paces, [1.0; 8])[..3], [25, 200, 100]);
        paces[..4].fill(0.5);
        assert_eq!([paces, [1.0; 8]].map(|earlier| percents(paces, earlier)[3]), [33, 78]);
        assert_eq!(paces_of_slots([10, 9, 40].into_iter(), &[8, 36, 32]), [1.0, 0.2, 1.0]);
    }

    #[test]
    fn a_few_fast_nodes_get_no_more_and_none_gets_more_than_its_usual_presence() {
        let (all, mut speeds) = (nodes([(1, 1); 12]), [Some(1.0); 12]);
        speeds[0] = Some(2.0);
        assert_eq!(paces(&all, &speeds, 1.33), Some(vec![1.0; 12]));
        let (mut lasting, mut presences) = ([1.0; 12], [Presence(80); 12]);
        lasting[1..3].copy_from_slice(&[0.125, 2.0]);
        presences[..4].copy_from_slice(&[40, 40, 100, 64].map(Presence));
        assert_eq!(within_presence(lasting.into(), &presences, 1.33)[..4], [0.5, 0.125, 2.0, 1.0]);
    }

    #[test]
    fn only_threads_that_differ_much_from_most_change_the_shares() {
        let all = nodes([(1, 100), (2, 100), (1, 100), (1, 100), (1, 100)]);
        let speeds = [Some(8.0), Some(20.0), Some(2.5), Some(20.0), None];
        assert_eq!(paces(&all, &speeds, 1.33), Some(vec![1.0, 1.0, 0.25, 2.0, 1.0]));
        assert_eq!(paces(&all, &[Some(1.0), Some(2.0), None, None, None], 1.33), None);
        // Without memory to spare, no share grows by more than an eighth.
        assert_eq!(slots(&all, &[1e-3, 1.0, 1.0, 1.0, 1.0], 1e4), [16, 36, 36, 36, 36]);
    }
}
