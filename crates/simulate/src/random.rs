//! A splittable random number generator, whose streams can be drawn in any order and are the same on every platform.
//!
//! Floating point is used only for `+ - * /`, which IEEE 754 defines exactly. Logarithms and powers are avoided,
//! because their results differ between libraries.

use thresh_dna::mix;

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// A stream of random numbers (SplitMix64), from which any number of independent streams can be derived.
#[derive(Clone, Copy, Debug)]
pub struct Rng(u64);

impl Rng {
    /// Starts the stream for one purpose. Different purposes get independent streams from the same seed.
    pub fn new(seed: u64, purpose: &str) -> Self {
        purpose.bytes().fold(Self(mix(seed)), |rng, byte| rng.child(byte.into()))
    }

    /// Derives the stream for the item with this number, such as one read pair. It does not advance this stream.
    #[inline]
    pub fn child(self, number: u64) -> Self {
        Self(mix(!self.0 ^ number.wrapping_mul(GOLDEN_RATIO)))
    }

    /// Draws 64 random bits.
    #[inline]
    pub fn word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        mix(self.0)
    }

    /// Draws uniformly from `0..bound`.
    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.word()) * u128::from(bound)) >> 64) as u64
    }

    /// Draws uniformly from `0..len`.
    #[inline]
    pub fn index(&mut self, len: usize) -> usize {
        self.below(len as u64) as usize
    }

    /// Draws uniformly from [0, 1).
    #[inline]
    pub fn unit(&mut self) -> f64 {
        (self.word() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Gives true with the given probability.
    #[inline]
    pub fn bernoulli(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }
}

/// The binomial distribution. A draw from it takes one random number, where simulating the trials takes one for each.
#[derive(Clone, Copy, Debug)]
pub struct Binomial {
    trials: usize,
    odds: f64,
    probability_of_none: f64,
}

impl Binomial {
    /// The probability that no trial succeeds must not underflow. A `probability` of 0.25 allows 2,000 trials.
    #[inline]
    pub fn new(trials: usize, probability: f64) -> Self {
        let miss = 1.0 - probability;
        let bits = (0..usize::BITS - trials.leading_zeros()).rev();
        let probability_of_none =
            bits.fold(1.0, |power, bit| power * power * if trials >> bit & 1 == 1 { miss } else { 1.0 });
        Self { trials, odds: probability / miss, probability_of_none }
    }

    /// Draws the number of successes, by adding up the probabilities of 0, 1, 2 and so on until they pass a uniform
    /// draw.
    #[inline]
    pub fn draw(&self, rng: &mut Rng) -> usize {
        let (mut left, mut term, mut events) = (rng.unit(), self.probability_of_none, 0);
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
        let mut rng = Rng::new(1, "test");
        for (trials, probability) in [(32, 0.0), (32, 0.05), (150, 0.002), (151, 0.1)] {
            let binomial = Binomial::new(trials, probability);
            let mut surplus = vec![0i32; trials + 1];
            for _ in 0..50_000 {
                surplus[binomial.draw(&mut rng)] += 1;
                surplus[(0..trials).filter(|_| rng.bernoulli(probability)).count()] -= 1;
            }
            assert!(surplus.iter().all(|surplus| surplus.abs() < 600), "{trials} at {probability}: {surplus:?}");
        }
    }
}
