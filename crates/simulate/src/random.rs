//! Random numbers that can be had in any order, and are the same on every platform.
//!
//! Floating point is used only for `+ - * /`, which IEEE 754 defines exactly; logarithms and powers vary by library.

use thresh_dna::mix;

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// A stream of random numbers, and the root of a tree of independent streams.
#[derive(Clone, Copy, Debug)]
pub struct Dice(u64);

impl Dice {
    /// The root for one use of a seed.
    pub fn new(seed: u64, purpose: &str) -> Self {
        purpose.bytes().fold(Self(mix(seed)), |dice, byte| dice.child(byte.into()))
    }

    /// The stream of the numbered thing under this one.
    #[inline]
    pub fn child(self, number: u64) -> Self {
        Self(mix(!self.0 ^ number.wrapping_mul(GOLDEN_RATIO)))
    }

    /// 64 random bits.
    #[inline]
    pub fn word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        mix(self.0)
    }

    /// Uniform in `0..bound`.
    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.word()) * u128::from(bound)) >> 64) as u64
    }

    /// Uniform in `0..len`.
    #[inline]
    pub fn index(&mut self, len: usize) -> usize {
        self.below(len as u64) as usize
    }

    /// Uniform in [0, 1).
    #[inline]
    pub fn unit(&mut self) -> f64 {
        (self.word() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// True with the given probability.
    #[inline]
    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }
}

/// The number of events in a fixed number of trials. Drawing it takes one random number, not one per trial.
#[derive(Clone, Copy, Debug)]
pub struct Binomial {
    trials: usize,
    odds: f64,
    chance_of_none: f64,
}

impl Binomial {
    /// `probability` must be small enough that a run with no event does not underflow: 0.25 allows 2,000 trials.
    #[inline]
    pub fn new(trials: usize, probability: f64) -> Self {
        let miss = 1.0 - probability;
        let bits = (0..usize::BITS - trials.leading_zeros()).rev();
        let chance_of_none =
            bits.fold(1.0, |power, bit| power * power * if trials >> bit & 1 == 1 { miss } else { 1.0 });
        Self { trials, odds: probability / miss, chance_of_none }
    }

    /// Inverts the distribution function, term by term.
    #[inline]
    pub fn draw(&self, dice: &mut Dice) -> usize {
        let (mut left, mut term, mut events) = (dice.unit(), self.chance_of_none, 0);
        while left >= term && events < self.trials {
            left -= term;
            term *= self.odds * (self.trials - events) as f64 / (events + 1) as f64;
            events += 1;
        }
        events
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_binomial_draw_is_distributed_like_single_trials() {
        let mut dice = Dice::new(1, "test");
        for (trials, probability) in [(32, 0.0), (32, 0.05), (150, 0.002), (151, 0.1)] {
            let binomial = Binomial::new(trials, probability);
            let mut surplus = vec![0i32; trials + 1];
            for _ in 0..50_000 {
                surplus[binomial.draw(&mut dice)] += 1;
                surplus[(0..trials).filter(|_| dice.chance(probability)).count()] -= 1;
            }
            assert!(surplus.iter().all(|surplus| surplus.abs() < 600), "{trials} at {probability}: {surplus:?}");
        }
    }
}
