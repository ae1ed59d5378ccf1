//! Profiles genomes from spectra and variants that are made to measure.

use std::collections::BTreeMap;

use fastrand::Rng;
use thresh_dna::Spectrum;
use thresh_rules::{GenomeProfile, ReadFacts, VariantPairs};

/// The sampled k-mers of some reads. They are the same at every k.
#[derive(Default)]
struct Sample {
    spectrum: Spectrum,
    pairs: VariantPairs,
}

/// The k-mers of one subgenome of a [`Polyploid`].
const PLACES: u64 = 10_000;

/// Subgenomes of two haplotypes each, whose k-mers may have several variants at once.
#[derive(Clone, Copy, Debug)]
struct Polyploid {
    subgenomes: u64,
    apart: f64,
    heterozygosity: f64,
    /// The mean count of a k-mer of one subgenome.
    depth: f64,
    /// The local depth is up to this share more or less.
    unevenness: f64,
}

impl Polyploid {
    fn sample(self, seed: u64) -> Sample {
        let (mut rng, mut sample) = (Rng::with_seed(seed), Sample::default().with_kmers(1e6, 0.02));
        let changes = |rng: &mut Rng, rate: f64| -> u64 {
            (0..31).map(|at| if rng.f64() < rate / 2.0 { rng.u64(1..4) << (2 * at) } else { 0 }).sum()
        };
        for _ in 0..PLACES {
            let depth = self.depth * (1.0 + self.unevenness * (rng.f64() - rng.f64()));
            let mut counts = BTreeMap::<u64, u32>::new();
            for _ in 0..self.subgenomes {
                let subgenome = changes(&mut rng, self.apart);
                for _ in 0..2 {
                    let kmer = subgenome ^ changes(&mut rng, self.heterozygosity);
                    *counts.entry(kmer).or_default() += (0..200).filter(|_| rng.f64() < depth / 400.0).count() as u32;
                }
            }
            let kmers = Vec::from_iter(counts.into_iter().filter(|it| it.1 > 1));
            kmers.iter().for_each(|it| sample.spectrum.add(it.1.into(), 1));
            // The upper half of a k-mer is its centre.
            for centre in kmers.chunk_by(|a, b| a.0 >> 32 == b.0 >> 32) {
                sample.pairs.add_centre(&Vec::from_iter(centre.iter().map(|it| (it.0 as u32, it.1))));
            }
        }
        sample
    }

    /// Checks on a few samples that each of these multiples of the true size gives the true one to within a fifth.
    #[track_caller]
    fn assert_settled_by(self, multiples: &[f64]) {
        let size = (self.subgenomes * PLACES) as f64;
        for sample in (0..3).map(|seed| self.sample(seed)) {
            for multiple in multiples {
                let profile = sample.profile(Some((multiple * size) as u64));
                assert!((profile.size / size - 1.0).abs() < 0.2, "{multiple} times the size of {self:?}: {profile:?}");
            }
        }
    }

    /// Checks on a few samples that the profile has the true size, or is in doubt.
    #[track_caller]
    fn assert_right_or_in_doubt(self) {
        for profile in (0..3).map(|seed| self.sample(seed).profile(None)) {
            let is_right = (profile.size / (self.subgenomes * PLACES) as f64 - 1.0).abs() < 0.2;
            assert!(is_right || is_doubtful(profile), "{self:?}: {profile:?}");
        }
    }
}

/// Each count with its chance, in a Poisson distribution.
fn poisson(mean: f64) -> impl Iterator<Item = (u32, f64)> + Clone {
    (1..3 * mean as u32 + 20).scan(-mean, move |log_chance, count| {
        *log_chance += (mean / f64::from(count)).ln();
        Some((count, log_chance.exp()))
    })
}

impl Sample {
    /// A genome of 10,000 k-mers at a depth of 30, with its errors.
    fn inbred() -> Self {
        Self::default().with_kmers(1e6, 0.02).with_kmers(1e4, 30.0)
    }

    fn with_kmers(mut self, kmers: f64, depth: f64) -> Self {
        poisson(depth).for_each(|(count, chance)| self.spectrum.add(count.into(), (kmers * chance).round() as u64));
        self
    }

    /// Adds the two variants of each site. Each has 31 k-mers, of which 16 are seen in a pair.
    fn with_sites(mut self, sites: f64, depths: [f64; 2]) -> Self {
        for (first, chance) in poisson(depths[0]) {
            for (second, other_chance) in poisson(depths[1]) {
                for _ in 0..(16.0 * sites * chance * other_chance).round() as u64 {
                    self.pairs.add_centre(&[(0, first), (1, second)]);
                }
            }
        }
        self.with_kmers(31.0 * sites, depths[0]).with_kmers(31.0 * sites, depths[1])
    }

    fn profile(&self, given_size: Option<u64>) -> GenomeProfile {
        let (occurrences, sampled_spectrum) = (&|_| self.spectrum.occurrences(), &|_| self.spectrum.clone());
        let facts = ReadFacts { reads: 1, pairs: 0, occurrences, sampled_spectrum, variant_pairs: Some(&self.pairs) };
        GenomeProfile::of(&facts, given_size).unwrap()
    }
}

#[track_caller]
fn assert_size(profile: GenomeProfile, size: f64) {
    assert!((profile.size / size - 1.0).abs() < 0.05, "{profile:?}");
}

#[test]
fn a_peak_at_half_of_the_depth_is_of_alleles_only_if_its_kmers_pair_up() {
    let diploid = Sample::inbred().with_sites(60.0, [15.0; 2]).profile(None);
    assert_size(diploid, 11_860.0);
    assert!((0.0035..0.0065).contains(&diploid.heterozygosity) && diploid.contaminant.is_none(), "{diploid:?}");

    let mixture = Sample::inbred().with_kmers(8000.0, 15.0).profile(None);
    assert!(mixture.heterozygosity == 0.0 && mixture.contaminant.is_some(), "{mixture:?}");
}

#[test]
fn a_thin_contaminant_is_set_apart_even_if_it_has_more_kmers_than_the_genome() {
    for (kmers, depth) in [(3e4, 2.0), (4e4, 5.0), (1e4, 9.0)] {
        let profile = Sample::inbred().with_kmers(kmers, depth).profile(None);
        assert_size(profile, 1e4);
        assert!((30.0 * profile.contaminant.unwrap().relative_depth - depth).abs() < 1.0, "{profile:?}");
    }
}

#[test]
fn the_true_size_sets_apart_a_contaminant_whose_peak_runs_into_the_genomes() {
    let genome = || Sample::default().with_kmers(1e6, 0.02).with_kmers(1e4, 15.0);
    let (sample, size) = (genome().with_sites(70.0, [7.5; 2]).with_kmers(12_000.0, 6.3), 1e4 + 31.0 * 70.0);
    let profile = sample.profile(Some(size as u64));
    assert!((profile.size / size - 1.0).abs() < 0.15 && profile.contaminant.is_some(), "{profile:?}");
}

/// A bacterium that is growing is four times as deep at its origin as at its terminus.
#[test]
fn uneven_coverage_costs_the_genome_none_of_its_size() {
    let depths = (0..20).map(|step| 10.0 * 4_f64.powf(f64::from(step) / 19.0));
    let sample = depths.fold(Sample::default().with_kmers(1e6, 0.02), |sample, depth| sample.with_kmers(500.0, depth));
    let profile = sample.profile(None);
    assert!((profile.size / 1e4 - 1.0).abs() < 0.15, "{profile:?}");
}

#[test]
fn an_organelle_with_most_of_the_reads_is_not_the_genome() {
    let profile = Sample::inbred().with_kmers(500.0, 900.0).profile(None);
    assert!(profile.contaminant.is_none() && profile.is_true_kmer(20, 0), "{profile:?}");
}

#[test]
fn a_given_size_chooses_between_a_diploid_and_a_tetraploid() {
    // The two copies of 19,300 k-mers differ at 2% of their bases.
    let sample = Sample::inbred().with_sites(300.0, [15.0; 2]);
    for (given_size, size, are_haplotypes) in
        [(None, 38_600.0, false), (Some(40_000), 38_600.0, false), (Some(20_000), 19_300.0, true)]
    {
        let profile = sample.profile(given_size);
        assert_size(profile, size);
        assert_eq!(profile.copies.unwrap().are_haplotypes, are_haplotypes);
    }
    assert_size(Sample::inbred().profile(Some(5_000)), 1e4);
}

fn is_doubtful(profile: GenomeProfile) -> bool {
    profile.copies.is_some_and(|copies| copies.is_doubtful)
}

#[test]
fn a_given_size_keeps_close_subgenomes_apart_although_the_peak_that_they_share_is_the_fullest() {
    // The two copies differ at 0.5% and at 1.25% of their bases.
    for (sites, is_in_doubt) in [(54.0, false), (154.0, true)] {
        let (sample, size) = (Sample::inbred().with_sites(sites, [15.0; 2]), 1e4 + 31.0 * sites);
        assert_size(sample.profile(None), size);
        assert_size(sample.profile(Some(2 * size as u64)), 2.0 * size);
        assert_eq!(is_doubtful(sample.profile(None)), is_in_doubt);
    }
    assert_size(Sample::inbred().profile(Some(20_000)), 1e4);
}

#[test]
fn copies_that_differ_unevenly_are_in_doubt_and_kept_apart_unless_they_are_as_close_as_a_hybrids() {
    // Where the differences are dense, they make no pairs. The second sample has the proportions of a hybrid of rice.
    for (sites, own_kmers, copies) in [(75.0, 5100.0, 2.0), (61.0, 4200.0, 1.0)] {
        let sample = Sample::inbred().with_sites(sites, [15.0; 2]).with_kmers(2.0 * (own_kmers - 31.0 * sites), 15.0);
        assert_size(sample.profile(None), copies * (1e4 + own_kmers));
        assert!(is_doubtful(sample.profile(None)));
        for size in [1.0, 2.0].map(|copies| copies * (1e4 + own_kmers)) {
            assert_size(sample.profile(Some(size as u64)), size);
        }
    }
}

#[test]
fn three_close_copies_count_once_or_three_times() {
    let three_copies =
        |sites| Sample::default().with_kmers(1e6, 0.02).with_kmers(1e4, 60.0).with_sites(sites, [20.0, 40.0]);
    let (close, size) = (three_copies(100.0), 13_100.0);
    assert_size(close.profile(None), size);
    assert!(is_doubtful(close.profile(None)));
    assert_size(close.profile(Some(3 * size as u64)), 3.0 * size);
    // These have as many more k-mers from dense differences.
    let uneven = three_copies(130.0).with_kmers(7000.0, 20.0);
    assert_size(uneven.profile(None), 3.0 * 14_030.0 + 7000.0);
}

#[test]
fn what_each_of_three_copies_has_alone_is_no_contaminant() {
    let shared = Sample::default().with_kmers(1e6, 0.02).with_kmers(1e4, 60.0);
    let profile = shared.with_sites(40.0, [20.0, 40.0]).with_kmers(6000.0, 20.0).profile(None);
    assert!(profile.contaminant.is_none() && is_doubtful(profile), "{profile:?}");
    assert!(profile.copies.unwrap().divergence > 0.014, "{profile:?}");
    assert_size(profile, 3.0 * 11_240.0 + 6000.0);
}

#[test]
fn three_subgenomes_stay_apart_beside_a_contaminant_that_reaches_their_lowest_peak() {
    let shared = Sample::default().with_kmers(1e6, 0.02).with_kmers(1e4, 30.0);
    let genome = shared.with_sites(110.0, [10.0, 20.0]).with_kmers(8000.0, 10.0);
    let profile = genome.with_kmers(16_000.0, 4.0).profile(None);
    assert!(profile.has_subgenomes && is_doubtful(profile) && profile.contaminant.is_some(), "{profile:?}");
}

#[test]
fn copies_that_have_alleles_of_their_own_are_subgenomes() {
    let tetraploid = Sample::default().with_kmers(1e6, 0.02).with_kmers(1e4, 60.0).with_sites(150.0, [30.0; 2]);
    let outbred = tetraploid.with_sites(45.0, [15.0; 2]).with_sites(90.0, [15.0, 45.0]);
    assert_size(outbred.profile(None), 2.0 * 14_650.0 + 31.0 * 225.0);
}

const CLOSE_HEXAPLOID: Polyploid =
    Polyploid { subgenomes: 3, apart: 0.005, heterozygosity: 0.005, depth: 16.0, unevenness: 0.0 };

#[test]
fn a_rough_size_counts_close_heterozygous_subgenomes() {
    for subgenomes in 2..=4 {
        Polyploid { subgenomes, ..CLOSE_HEXAPLOID }.assert_settled_by(&[0.8, 1.25]);
    }
}

#[test]
fn the_true_size_gives_the_true_depth_though_the_peaks_of_the_haplotypes_run_together() {
    for subgenomes in 2..=4 {
        Polyploid { subgenomes, heterozygosity: 0.008, ..CLOSE_HEXAPLOID }.assert_settled_by(&[1.0]);
    }
}

#[test]
fn three_close_subgenomes_that_are_read_unevenly_do_not_pass_for_two_distant_ones() {
    let hexaploid = Polyploid { apart: 0.011, heterozygosity: 0.0, depth: 8.0, unevenness: 0.6, ..CLOSE_HEXAPLOID };
    hexaploid.assert_right_or_in_doubt();
    hexaploid.assert_settled_by(&[1.0]);
}

#[test]
fn the_alleles_of_close_subgenomes_do_not_pass_for_one_copy() {
    let hexaploid = Polyploid { apart: 0.01, heterozygosity: 0.01, ..CLOSE_HEXAPLOID };
    hexaploid.assert_right_or_in_doubt();
    hexaploid.assert_settled_by(&[1.0]);
}

#[test]
fn a_few_pairs_do_not_overrule_the_true_size() {
    Polyploid { depth: 9.0, unevenness: 0.4, ..CLOSE_HEXAPLOID }.assert_settled_by(&[1.0]);
}

#[test]
fn the_true_size_finds_a_genome_that_is_a_mere_shoulder_of_the_peak_of_its_alleles() {
    Polyploid { subgenomes: 1, apart: 0.0, heterozygosity: 0.014, depth: 13.0, unevenness: 0.8 }
        .assert_settled_by(&[1.0]);
}

#[test]
fn copies_whose_pairs_show_six_haplotypes_are_subgenomes() {
    let hexaploid = Polyploid { apart: 0.009, heterozygosity: 0.003, ..CLOSE_HEXAPLOID };
    for seed in 0..3 {
        let profile = hexaploid.sample(seed).profile(None);
        assert!((profile.size / (3 * PLACES) as f64 - 1.0).abs() < 0.2 && is_doubtful(profile), "{profile:?}");
        let triploid = Polyploid { heterozygosity: 0.0, ..hexaploid }.sample(seed).profile(None);
        assert!(!triploid.has_subgenomes, "{triploid:?}");
    }
}

#[test]
fn reads_that_are_given_twice_change_no_estimate() {
    let (once, mut twice) = (Sample::inbred(), Sample::default());
    once.spectrum.rows().for_each(|(count, kmers)| twice.spectrum.add(2 * count, kmers));
    let [once, twice] = [once, twice].map(|sample| sample.profile(None));
    assert_eq!((once.given_twice, twice.given_twice), (None, Some(1.0)));
    assert_eq!((once.size, once.error_rate), (twice.size, twice.error_rate));
}

#[test]
fn the_work_does_not_grow_with_the_depth() {
    let mut spectrum = Spectrum::default();
    spectrum.add(1 << 50, 100);
    assert!(GenomeProfile::of_spectrum(31, &spectrum, None).is_some());
}

#[test]
fn variants_that_few_reads_carry_show_a_second_individual() {
    let share = |depths| Sample::inbred().with_sites(60.0, depths).profile(None).minor_variant_share;
    assert!((0.17..0.25).contains(&share([6.0, 24.0]).unwrap()));
    assert_eq!(share([15.0, 15.0]), None);
}
