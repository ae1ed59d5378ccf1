//! Foresees the spectrum of all reads from that of a random part of them.
//!
//! By Robbins' formula, k-mers that have been seen `c` times have a mean depth of `(c + 1) N(c + 1) / N(c)`, whatever the genome. Each gets
//! a Poisson count at that depth from the further reads.

use std::collections::BTreeMap;

use thresh_dna::Spectrum;

/// A count that fewer k-mers have is taken for their depth.
const LEAST_KMERS: u64 = 30;
/// A further count with a greater mean than this is not spread.
const GREATEST_SPREAD_MEAN: f64 = 50.0;

/// The likely spectrum of `scale` times as many reads. That should be between 1 and 1.5.
pub(super) fn extrapolate(seen: &Spectrum, scale: f64) -> Spectrum {
    // The k-mers that have not been seen yet are nearly all errors.
    let mut likely = BTreeMap::from([(1, (scale - 1.0) * seen.at(1) as f64)]);
    for (count, kmers) in seen.rows() {
        let depth = match kmers >= LEAST_KMERS {
            true => ((count + 1) * seen.at(count + 1)) as f64 / kmers as f64,
            false => count as f64,
        };
        let mean = (scale - 1.0) * depth;
        if mean > GREATEST_SPREAD_MEAN {
            *likely.entry(count + mean as u64).or_default() += kmers as f64;
            continue;
        }
        let mut share = (-mean).exp();
        for more in 0..=(mean + 5.0 * mean.sqrt() + 3.0) as u64 {
            *likely.entry(count + more).or_default() += share * kmers as f64;
            share *= mean / (more + 1) as f64;
        }
    }
    // What is rounded off one count is added to the next, so that rare depths are not lost.
    let (mut spectrum, mut rest) = (Spectrum::default(), 0.5);
    for (count, kmers) in likely {
        rest += kmers;
        if rest >= 1.0 {
            spectrum.add(count, rest as u64);
            rest = rest.fract();
        }
    }
    spectrum
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_fifths_of_the_reads_give_the_spectrum_of_all() {
        let (mut rng, mut part, mut whole) = (fastrand::Rng::with_seed(1), Spectrum::default(), Spectrum::default());
        for (depth, kmers) in [(0.05, 400_000), (8.0, 40_000), (16.0, 40_000)] {
            for _ in 0..kmers {
                let (mut time, mut counts) = (-rng.f64().ln(), [0, 0]);
                while time < depth {
                    (counts, time) =
                        ([counts[0] + u64::from(time < 0.8 * depth), counts[1] + 1], time - rng.f64().ln());
                }
                [&mut part, &mut whole].into_iter().zip(counts).filter(|it| it.1 > 0).for_each(|it| it.0.add(it.1, 1));
            }
        }
        let likely = extrapolate(&part, 1.25);
        for least in [1, 2, 5, 8, 12, 16, 20] {
            let ratio = likely.at_least(least) as f64 / whole.at_least(least) as f64;
            assert!((0.97..1.03).contains(&ratio), "{least}: {ratio}");
        }
    }
}
