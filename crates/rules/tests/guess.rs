//! The early guess of the depth, on spectra that are written by hand.

use thresh_dna::Spectrum;
use thresh_rules::{Guess, MateLengths, ReadFacts};

/// The guess for a genome at 30x with some errors, if each read is given so many times.
fn guess(times: u64) -> Guess {
    let mut spectrum = Spectrum::default();
    spectrum.add(times, 100_000);
    (21..40).for_each(|count| spectrum.add(times * count, 100 * (10 - count.abs_diff(30))));
    let (occurrences, sampled_spectrum) = (&|_| spectrum.occurrences(), &|_| spectrum.clone());
    Guess::of(&ReadFacts {
        reads: times * 3000,
        pairs: 0,
        mates: MateLengths::default(),
        occurrences,
        sampled_spectrum,
    })
    .unwrap()
}

#[test]
fn reads_that_are_given_twice_do_not_change_the_guess() {
    let [once, twice] = [1, 2].map(|times| guess(times).size);
    assert!((once / 10_000.0 - 1.0).abs() < 0.05, "{once}");
    assert!((once - twice).abs() < 0.5, "{once} and {twice}");
}

#[test]
fn the_work_does_not_grow_with_the_depth() {
    let mut spectrum = Spectrum::default();
    spectrum.add(1 << 50, 100);
    assert!(Guess::depth_in(&spectrum, 31).is_some_and(|depth| (depth.log2() - 50.0).abs() < 0.1));
}
