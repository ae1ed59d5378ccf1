//! Gives a slow node shorter slices, so that the others read for it instead of waiting for it.

use std::time::Duration;

/// Finding the ends of shorter slices would cost too much.
const LEAST_PACE: f64 = 0.2;
/// A node may take this many times as long as the median one. Less is mostly chance.
const TOLERANCE: f64 = 1.15;

/// For each rank, the size of its slices as a part of the full size. Every node keeps the same.
pub(crate) struct Paces(Vec<f64>);

impl Paces {
    pub fn new(ranks: usize) -> Self {
        Self(vec![1.0; ranks])
    }

    pub fn of(&self, rank: usize) -> f64 {
        self.0[rank]
    }

    /// Takes the time for which each rank was busy in a superstep, if it had slices. The next has been planned already, so a
    /// pace goes only half of the way, or it would swing.
    pub fn adjust(&mut self, busy: &[Option<Duration>]) {
        let mut sorted = Vec::from_iter(busy.iter().flatten().copied().filter(|it| !it.is_zero()));
        sorted.sort_unstable();
        let Some(median) = sorted.get(sorted.len().saturating_sub(1) / 2) else { return };
        for (pace, busy) in self.0.iter_mut().zip(busy) {
            let lead = busy.map_or(1.0, |busy| TOLERANCE * median.div_duration_f64(busy));
            *pace = (*pace * lead.sqrt()).clamp(LEAST_PACE, 1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_soon_takes_no_longer_than_the_others_and_gets_its_share_back_once_it_is_fast() {
        let mut paces = Paces::new(4);
        let mut run = |slowness: [f64; 4]| {
            for _ in 0..6 {
                let busy = [0, 1, 2, 3].map(|rank| Some(Duration::from_secs_f64(slowness[rank] * paces.of(rank))));
                paces.adjust(&busy);
            }
            [0, 1, 2, 3].map(|rank| (10.0 * paces.of(rank)).round())
        };
        assert_eq!(run([1.0, 1.1, 3.0, 0.9]), [10.0, 10.0, 4.0, 10.0]);
        assert_eq!(run([1.0; 4]), [10.0; 4]);
    }
}
