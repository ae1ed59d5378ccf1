//! Tests each rule on spectra and neighbourhoods for which the right answer is known.

use thresh_dna::Spectrum;
use thresh_rules::evaluation::choose_min_count;
use thresh_rules::{JunctionCounts, Options, RESCUE_STEPS, ReadFacts, RescueStep, Rules, Series};

/// Makes a spectrum from parts. Each part is a number of k-mers, and the mean of the Poisson distribution of their
/// counts.
fn spectrum(parts: &[(f64, f64)]) -> Spectrum {
    let mut spectrum = Spectrum::default();
    for &(kmers, mean) in parts {
        let mut log_chance = -mean;
        for count in 1..3000 {
            log_chance += (mean / count as f64).ln();
            spectrum.add(count, (kmers * log_chance.exp()) as u64);
        }
    }
    spectrum
}

/// Models a genome of one megabase that is read at some depth with 0.2% errors. Returns the number of k-mer occurrences
/// as a function of k, and the spectrum at the given k.
fn sequenced(read_length: usize, depth: f64, k: usize) -> (impl Fn(usize) -> u64, Spectrum) {
    let reads = (1e6 * depth) as u64 / read_length as u64;
    let occurrences = move |k: usize| reads * (read_length + 1).saturating_sub(k) as u64;
    let (coverage, sound) = (occurrences(k) as f64 / 1e6, 0.998_f64.powi(k as i32));
    let false_kmers = 3e6 * k as f64;
    (occurrences, spectrum(&[(1e6, coverage * sound), (false_kmers, 1e6 * coverage * (1.0 - sound) / false_kmers)]))
}

fn series(options: &Options, read_length: usize, depth: f64) -> Vec<usize> {
    let (occurrences, sampled_spectrum) =
        (&sequenced(read_length, depth, 15).0, &|k| sequenced(read_length, depth, k).1);
    let facts = ReadFacts {
        reads: (1e6 * depth) as u64 / read_length as u64,
        pairs: 0,
        mates: Default::default(),
        occurrences,
        sampled_spectrum,
    };
    Series::choose(options, &facts).without_pairs.iter().map(|round| round.k).collect()
}

fn rules(min_count: u64) -> Rules {
    Rules {
        k: 31,
        min_count,
        error_tenths: 40,
        error_millionths: 750,
        deepest_count: 30,
        copy_tenths: None,
        is_mostly_unique: false,
        has_pairs: false,
        solid_occurrences: 0,
    }
}

#[test]
fn the_chosen_min_count_parts_errors_from_the_genome_at_any_depth() {
    for (depth, expected) in [(8.0, 2..=2), (40.0, 4..=8), (2000.0, 8..=100)] {
        let min_count = Rules::new(&Options::DEFAULT, 31, &sequenced(150, depth, 31).1).min_count;
        assert!(expected.contains(&min_count), "{min_count} at {depth}x");
    }
}

#[test]
fn errors_that_recur_in_repeats_may_outnumber_the_peak() {
    // Most of the reads are of repeats, whose errors are seen up to twenty times.
    let errors = [(3e8, 0.05), (1e6, 1.5), (4e5, 4.0), (1e5, 9.0)];
    let deep = spectrum(&[&errors[..], &[(1e5, 100.0), (2e4, 2000.0)]].concat());
    for min_count in
        [choose_min_count(&deep, &spectrum(&errors), 100.0), Rules::new(&Options::DEFAULT, 31, &deep).min_count]
    {
        assert!((20..=50).contains(&min_count), "{min_count}");
    }
    // The errors of a family with very many copies make a rise of their own.
    let with_rise = spectrum(&[(3e8, 0.02), (6e4, 12.0), (1e5, 100.0)]);
    assert!((25..=50).contains(&choose_min_count(&with_rise, &Spectrum::default(), 100.0)));
}

#[test]
fn without_a_valley_the_thresholds_are_the_least() {
    let mut rippled = sequenced(150, 1.5, 31).1;
    rippled.add(400, 300);
    for spectrum in [Spectrum::default(), rippled] {
        let rules = Rules::new(&Options::DEFAULT, 31, &spectrum);
        assert_eq!((rules.min_count, rules.error_tenths), (2, 20));
    }
}

#[test]
fn the_heterozygous_peak_of_a_diploid_is_credible() {
    let rules = Rules::new(&Options::DEFAULT, 31, &spectrum(&[(9e7, 0.02), (1e5, 15.0), (1e6, 30.0)]));
    assert!((30..70).contains(&rules.error_tenths));
}

#[test]
fn a_given_min_count_is_kept() {
    let options = Options { min_count: Some(1), ..Options::DEFAULT };
    assert_eq!(Rules::new(&options, 31, &sequenced(150, 40.0, 31).1).min_count, 1);
}

#[test]
fn the_series_follows_read_length_and_coverage() {
    assert_eq!(series(&Options::DEFAULT, 150, 40.0), [25, 113, 127]);
    assert_eq!(series(&Options::DEFAULT, 150, 200.0), [25, 127]);
    assert_eq!(series(&Options::DEFAULT, 150, 8.0), [63]);
    assert_eq!(series(&Options::DEFAULT, 150, 1.0), [63]);
    assert_eq!(series(&Options::DEFAULT, 100, 60.0), [25, 79, 91]);
    assert_eq!(series(&Options::DEFAULT, 100, 6.0), [47]);
    assert_eq!(series(&Options::DEFAULT, 10, 40.0), [15]);
}

#[test]
fn a_given_series_is_kept() {
    assert_eq!(series(&Options { ks: vec![21, 33, 35], ..Options::DEFAULT }, 150, 40.0), [21, 33, 35]);
    assert_eq!(series(&Options { unitigs: true, ..Options::DEFAULT }, 150, 40.0), [31]);
}

#[test]
fn a_walk_goes_from_one_dead_end_to_another_by_the_most_frequent_kmers() {
    let step = |counts, taken| rules(3).rescue_step(&JunctionCounts { counts, ..JunctionCounts::default() }, taken);
    assert_eq!(step([9, 0, 0, 0, 0, 1, 2, 0], 0), RescueStep::Take { base: 2, count: 2 });
    assert_eq!(step([9, 0, 0, 0, 0, 1, 9, 0], 0), RescueStep::Stop, "not a dead end");
    assert_eq!(step([2, 0, 0, 0, 0, 1, 1, 0], 5), RescueStep::Stop, "ambiguous");
    assert_eq!(step([2, 0, 0, 0, 0, 0, 0, 0], 5), RescueStep::Stop, "no way on");
    assert_eq!(step([2, 9, 0, 0, 0, 9, 0, 0], 5), RescueStep::Stop, "the middle of a unitig");
    assert_eq!(step([2, 9, 0, 0, 0, 1, 0, 0], 5), RescueStep::Stop, "a dead end that faces away");
    assert_eq!(step([2, 0, 0, 0, 0, 1, 0, 0], RESCUE_STEPS), RescueStep::Stop, "too long");
    assert_eq!(step([2, 0, 0, 0, 0, 3, 0, 0], RESCUE_STEPS), RescueStep::Bridge);
}

#[test]
fn with_pairs_every_base_of_a_bridge_is_in_a_solid_kmer() {
    let rules = Rules { has_pairs: true, ..rules(3) };
    let junction = JunctionCounts { counts: [2, 0, 0, 0, 0, 1, 0, 0], ..JunctionCounts::default() };
    let steps = [rules.k - 2, rules.k - 1].map(|taken| rules.rescue_step(&junction, taken));
    assert_eq!(steps, [RescueStep::Take { base: 1, count: 1 }, RescueStep::Stop]);
}

#[test]
fn a_carried_kmer_is_in_the_graph_whatever_its_count() {
    let junction = JunctionCounts { counts: [1, 0, 0, 0, 0, 1, 0, 0], carried: std::array::from_fn(|at| at == 7) };
    assert_eq!([0, 1].map(|taken| rules(3).rescue_step(&junction, taken)), [RescueStep::Stop, RescueStep::Bridge]);
}
