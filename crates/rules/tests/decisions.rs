//! Tests each rule on spectra and neighbourhoods for which the right answer is known.

use thresh_dna::Spectrum;
use thresh_rules::evaluation::choose_min_count;
use thresh_rules::{
    Artifact, CAUTIOUS_PASSES, Coverage, EndKind, JunctionCounts, Options, RESCUE_STEPS, ReadFacts, RescueStep, Rules,
    Series,
};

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
        occurrences,
        sampled_spectrum,
        variant_pairs: None,
    };
    Series::choose(options, &facts).without_pairs.iter().map(|round| round.k).collect()
}

fn rules(min_count: u64) -> Rules {
    Rules {
        k: 31,
        min_count,
        error_tenths: 40,
        recurrent_error_millionths: 1000,
        misread_millionths: 1500,
        mean_misread_millionths: 750,
        kmers_per_read: 100,
        molecule_tenths: None,
        deepest_count: 30,
        min_contig_len: 50,
        copy_tenths: None,
        solid_occurrences: 0,
    }
}

fn unitig(kmers: u64, mean: u64) -> Coverage {
    Coverage::new(kmers, kmers * mean)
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
    for min_count in [choose_min_count(31, &deep, None), Rules::new(&Options::DEFAULT, 31, &deep).min_count] {
        assert!((20..=50).contains(&min_count), "{min_count}");
    }
    // The errors of a family with very many copies make a rise of their own.
    let with_rise = spectrum(&[(3e8, 0.02), (6e4, 12.0), (1e5, 100.0)]);
    assert!((25..=50).contains(&choose_min_count(31, &with_rise, None)));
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
    assert!(rules.could_be_error(unitig(31, 3)));
    assert!(!rules.could_be_error(unitig(31, 7)));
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
fn only_short_and_weak_unitigs_could_be_errors() {
    assert!(rules(2).could_be_error(unitig(62, 4)));
    assert!(!rules(2).could_be_error(unitig(63, 4)));
    assert!(!rules(2).could_be_error(Coverage::new(62, 62 * 4 + 1)));
}

#[test]
fn an_end_is_supported_unless_it_is_dead_or_another_branch_is_over_twice_as_deep() {
    let own = unitig(10, 3);
    assert_eq!(rules(2).end_kind(own, false, [own, unitig(500, 6)]), EndKind::Supported);
    assert_eq!(rules(2).end_kind(own, false, [own, unitig(1, 7)]), EndKind::WeakBranch);
    assert_eq!(rules(2).end_kind(own, true, [own]), EndKind::DeadEnd);
    let unread = unitig(10, 0);
    assert_eq!(rules(2).end_kind(unread, false, [unread, unread]), EndKind::Supported);
}

#[test]
fn a_unitig_is_an_artifact_only_if_it_could_be_an_error_and_neither_end_is_supported() {
    use EndKind::{DeadEnd, Supported, WeakBranch};
    let artifact = |mean, ends| rules(2).artifact(unitig(31, mean), ends, 0);
    assert_eq!(artifact(3, [DeadEnd, DeadEnd]), Some(Artifact::Island));
    assert_eq!(artifact(3, [WeakBranch, DeadEnd]), Some(Artifact::Tip));
    assert_eq!(artifact(3, [WeakBranch, WeakBranch]), Some(Artifact::BubbleOrErroneousConnection));
    assert_eq!(artifact(3, [DeadEnd, Supported]), None);
    assert_eq!(artifact(5, [DeadEnd, DeadEnd]), None);
}

#[test]
fn a_branch_is_faint_as_far_as_the_errors_of_a_far_deeper_one_explain_it() {
    let is_faint = |own, deeper| rules(2).end_kind(own, false, [own, deeper]) <= EndKind::FaintBranch;
    assert_eq!([18, 20].map(|mean| is_faint(unitig(31, mean), unitig(1, 7000))), [true, false]);
    assert!(is_faint(unitig(31, 60), unitig(31, 7000)), "a long deep unitig shows that true variants are rare");
    assert!(!is_faint(unitig(63, 5), unitig(31, 7000)), "two wrong bases make no more than 2k k-mers");
    assert_eq!([124, 125].map(|kmers| is_faint(unitig(kmers, 2), unitig(31, 7000))), [true, false], "a chain is rare");
    assert!(!is_faint(unitig(63, 2), unitig(31, 500)), "errors make no chains at this depth");
    assert!(!is_faint(unitig(31, 2), unitig(31, 90)), "a thin branch beside a few copies may be true");
}

#[test]
fn a_faint_branch_is_a_minor_variant_if_chance_cannot_make_an_error_so_frequent() {
    // An error is in 75 of the 100,000 reads, give or take 8.
    let is_variant = |own| {
        let end = rules(2).end_kind(own, false, [own, unitig(31, 100_000)]);
        rules(2).is_minor_variant(own, [end; 2])
    };
    assert_eq!([114, 115].map(|mean| is_variant(unitig(31, mean))), [false, true]);
    assert_eq!([116, 117].map(|mean| is_variant(unitig(1, mean))), [false, true], "one count varies more than a mean");
}

#[test]
fn one_faint_end_removes_a_unitig_only_in_the_later_passes() {
    let ends = [EndKind::LoneFaintBranch, EndKind::Supported];
    let is_removed = |kmers, pass| rules(2).artifact(unitig(kmers, 9), ends, pass).is_some();
    assert_eq!([CAUTIOUS_PASSES - 1, CAUTIOUS_PASSES].map(|pass| is_removed(31, pass)), [false, true]);
    assert!(!is_removed(32, CAUTIOUS_PASSES));
}

#[test]
fn the_least_length_is_in_bases() {
    assert_eq!([19, 20].map(|kmers| rules(2).is_long_enough(unitig(kmers, 30))), [false, true]);
}

#[test]
fn a_short_unitig_is_a_likely_error_as_far_as_a_dead_end_or_a_deeper_branch_explains_it() {
    let is_likely_error =
        |own, is_dead_end, branch_mean| rules(2).is_likely_error(own, is_dead_end, [own, unitig(500, branch_mean)]);
    assert_eq!([4, 5].map(|mean| is_likely_error(unitig(31, mean), false, 20)), [true, false]);
    assert_eq!([5, 6].map(|mean| is_likely_error(unitig(31, mean), true, 20)), [true, false]);
    assert_eq!([9, 10].map(|mean| is_likely_error(unitig(31, mean), false, 5_000)), [true, false]);
    assert!(!is_likely_error(unitig(32, 1), true, 5_000), "one wrong base makes no more than k k-mers");
}

#[test]
fn the_count_of_a_recurrent_error_follows_the_error_rate_with_or_without_a_valley() {
    // An error can give any of three wrong letters, so each of them occurs at a third of the error rate.
    let expected = 2000 / 3;
    for (depth, k) in [(40.0, 31), (40.0, 127), (25.0, 127)] {
        let millionths = Rules::new(&Options::DEFAULT, k, &sequenced(150, depth, k).1).recurrent_error_millionths;
        assert!((expected..2 * expected).contains(&millionths), "{millionths} at {depth}x and k = {k}");
    }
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
fn a_carried_kmer_is_in_the_graph_whatever_its_count() {
    let junction = JunctionCounts { counts: [1, 0, 0, 0, 0, 1, 0, 0], carried: std::array::from_fn(|at| at == 7) };
    assert_eq!([0, 1].map(|taken| rules(3).rescue_step(&junction, taken)), [RescueStep::Stop, RescueStep::Bridge]);
}
