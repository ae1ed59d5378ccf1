//! The default assembly of a few megabases stays as complete, as long and as correct as it is.
//!
//! The other tests compare the cluster with the reference, so they pass whatever a rule that both share does to the
//! contigs. Results are deterministic, so each floor lies just below the present figure: by about 3% of the length, and
//! by half a cut for each megabase. A change that improves a figure should raise its floor. `-- --nocapture` prints them.

use crate::common::Sandbox;
use thresh_simulate::Score;

/// The figures of `thresh score`. A sample's are the means over [`SEEDS`].
#[derive(Debug, Default)]
struct Quality {
    genome_fraction: f64,
    exact_aung: f64,
    cuts_per_mb: f64,
    duplication: f64,
}

const SEEDS: [u64; 2] = [1, 2];

fn score(simulation: &str, seed: u64) -> Score {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate(&format!("--genome-size 3M --seed {seed} {simulation}")).join(" ");
    sandbox.run(&format!("assemble --nodes 2 --threads 4 -o out {files}"));
    Score::of_files(&sandbox.path("out/contigs.fa"), &sandbox.path("reads/genome.fa")).unwrap()
}

/// Fails if the sample has less of the genome or shorter contigs than `floor`, or more cuts or duplication.
#[track_caller]
fn assert_at_least(simulation: &str, floor: Quality) {
    let scores = SEEDS.map(|seed| score(simulation, seed));
    let mean = |figure: fn(&Score) -> f64| scores.iter().map(figure).sum::<f64>() / scores.len() as f64;
    let found = Quality {
        genome_fraction: mean(|it| 100.0 * it.covered_bases as f64 / it.genome_bases as f64),
        exact_aung: mean(|it| it.exact_aung),
        cuts_per_mb: mean(|it| 1e6 * it.cuts as f64 / it.bases as f64),
        duplication: mean(|it| it.bases as f64 / it.covered_bases as f64),
    };
    println!("{simulation}: {found:.3?}");
    let is_as_good = found.genome_fraction >= floor.genome_fraction
        && found.exact_aung >= floor.exact_aung
        && found.cuts_per_mb <= floor.cuts_per_mb
        && found.duplication <= floor.duplication;
    assert!(is_as_good, "{simulation}: {found:.3?} is worse than {floor:?}");
}

#[test]
fn wheat() {
    let floor = Quality { genome_fraction: 96.8, exact_aung: 25_000.0, cuts_per_mb: 1.0, duplication: 1.04 };
    assert_at_least("--profile wheat", floor);
}

#[test]
fn thin_wheat() {
    let floor = Quality { genome_fraction: 90.7, exact_aung: 11_600.0, cuts_per_mb: 3.8, duplication: 1.025 };
    assert_at_least("--profile wheat --coverage 12", floor);
}

#[test]
fn wheat_with_short_reads() {
    let floor = Quality { genome_fraction: 69.9, exact_aung: 10_600.0, cuts_per_mb: 5.7, duplication: 1.01 };
    assert_at_least("--profile wheat --read-length 75", floor);
}

#[test]
fn bacterium_with_low_quality_tails() {
    let floor = Quality { genome_fraction: 99.9, exact_aung: 1_980_000.0, cuts_per_mb: 0.5, duplication: 1.01 };
    assert_at_least("--profile haploid --read-length 100 --insert-size 230 --coverage 50 --dephasing 0.6", floor);
}

#[test]
fn bacterium_with_dropouts() {
    let floor = Quality { genome_fraction: 99.9, exact_aung: 302_000.0, cuts_per_mb: 0.5, duplication: 1.01 };
    assert_at_least("--profile haploid --read-length 100 --insert-size 230 --coverage 50 --dropouts-per-mb 50", floor);
}

#[test]
fn bacterium_after_tagmentation() {
    let floor = Quality { genome_fraction: 98.3, exact_aung: 10_800.0, cuts_per_mb: 2.1, duplication: 1.01 };
    assert_at_least("--profile haploid --coverage 25 --insert-size 250 --cut-sites 0.02", floor);
}

#[test]
fn haploid_with_a_second_strain() {
    let floor = Quality { genome_fraction: 99.7, exact_aung: 254_000.0, cuts_per_mb: 0.5, duplication: 1.01 };
    let genome = "--profile plant --ploidy 1 --transposons 0.02 --organelles 0";
    assert_at_least(&format!("{genome} --coverage 48 --insert-size 250 --second-haplotype 0.17"), floor);
}

#[test]
fn inbred_plant() {
    let floor = Quality { genome_fraction: 97.8, exact_aung: 28_000.0, cuts_per_mb: 1.8, duplication: 1.03 };
    assert_at_least("--profile plant --heterozygosity 0", floor);
}

#[test]
fn slightly_heterozygous_plant() {
    let floor = Quality { genome_fraction: 97.3, exact_aung: 23_500.0, cuts_per_mb: 3.0, duplication: 1.03 };
    assert_at_least("--profile plant --heterozygosity 0.001", floor);
}

#[test]
fn heterozygous_plant() {
    let floor = Quality { genome_fraction: 98.1, exact_aung: 23_700.0, cuts_per_mb: 5.4, duplication: 1.06 };
    assert_at_least("--profile plant --heterozygosity 0.005", floor);
}
