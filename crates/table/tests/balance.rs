//! The remedies for hot k-mers even out the owners' loads, and change no count.

#[path = "../examples/measure/job.rs"]
mod job;

use std::collections::BTreeMap;

use thresh_dna::Kmer;
use thresh_reads::Batch;
use thresh_simulate::{Profile, Recipe};
use thresh_table::{Bins, Remedies, Sample, Tally};

const OWNERS: usize = 64;

/// The imbalances in bytes and in inserts, and the job's tally.
fn run(batches: &[Batch], remedies: Remedies) -> ([f64; 2], Tally) {
    let plan = job::plan(batches, 31, OWNERS, remedies);
    let placed = job::place(&plan, OWNERS);
    let all_bins = job::scatter(&plan, batches, &placed, Bins::add).unwrap();
    let (tallies, mut total) = (job::count(&plan, &all_bins, &placed).unwrap(), Tally::default());
    tallies.iter().for_each(|tally| total.merge(tally));
    let bytes = job::imbalance(all_bins.iter().map(Bins::bytes));
    ([bytes, job::imbalance(tallies.iter().map(|tally| tally.inserts))], Tally { inserts: 0, ..total })
}

fn check(profile: Profile) {
    let batches = job::batches(&Recipe::new(profile, 2_000_000, 1));
    let (plain, expected) = run(&batches, Remedies { combine: false, split: false, weigh: false, group_shards: None });
    let (remedied, tally) = run(&batches, Remedies::default());
    assert!(plain.iter().all(|&imbalance| imbalance > 2.0), "{plain:?} without the remedies");
    assert!(remedied.iter().all(|&imbalance| imbalance <= 1.25), "{remedied:?} with the remedies");
    assert_eq!(tally, expected);
}

#[test]
fn satellites_and_adapters_are_spread() {
    check(Profile::Skew);
}

#[test]
fn a_minimizer_of_many_distinct_kmers_is_spread() {
    check(Profile::Motif);
}

/// A junction is then no longer than the motif.
#[test]
fn a_motif_is_spread_though_k_is_small() {
    let batches = job::batches(&Recipe::new(Profile::Motif, 2_000_000, 5));
    let plan = job::plan(&batches, 21, 1000, Remedies::default());
    let all_bins = job::scatter(&plan, &batches, &job::place(&plan, 1000), Bins::add).unwrap();
    let imbalance = job::imbalance(all_bins.iter().map(Bins::bytes));
    assert!(imbalance <= 2.0, "{imbalance}");
}

/// Combining leaves so little of them that the pieces of an adapter, sent with every batch, can outweigh an owner's share.
#[test]
fn sorted_reads_are_spread_over_a_thousand_owners() {
    let batches = job::batches(&Recipe::new(Profile::Sorted, 8_000_000, 1));
    let plan = job::plan(&batches, 31, 1000, Remedies::default());
    let all_bins = job::scatter(&plan, &batches, &job::place(&plan, 1000), Bins::add).unwrap();
    let imbalance = job::imbalance(all_bins.iter().map(Bins::bytes));
    assert!(imbalance <= 2.0, "{imbalance}");
}

/// With a long k, a split minimizer can be cut into a few long pieces. But the reads that run into an adapter would then
/// all send one piece to the same owner.
#[test]
fn long_runs_save_bytes_and_are_not_used_where_they_would_overload_an_owner() {
    let scatter = |profile, owners, split| {
        let batches = job::batches(&Recipe::new(profile, 2_000_000, 1));
        let plan = job::plan(&batches, 111, owners, Remedies { split, ..Remedies::default() });
        let all_bins = job::scatter(&plan, &batches, &job::place(&plan, owners), Bins::add).unwrap();
        (all_bins.iter().map(Bins::bytes).sum::<u64>() as f64, job::imbalance(all_bins.iter().map(Bins::bytes)))
    };
    let growth = scatter(Profile::Motif, OWNERS, true).0 / scatter(Profile::Motif, OWNERS, false).0;
    let imbalance = scatter(Profile::Wheat, 500, true).1;
    assert!(growth != 1.0 && growth < 1.5 && imbalance <= 2.0, "{growth} {imbalance}");
}

/// In a large team each thread samples so few reads that it seldom sees a record twice. Gives the imbalance in
/// bytes under such a sample, and the job's tally, if one read in 500 is from a microsatellite.
fn run_with_a_microsatellite(remedies: Remedies) -> (f64, Tally) {
    let (k, owners, unit, mut rng) = (83, 240, b"GAA", fastrand::Rng::with_seed(1));
    let mut read = |number: usize| -> Vec<u8> {
        let (start, len) = (rng.usize(..unit.len()), rng.usize(120..=150));
        let repeat = unit.iter().cycle().skip(start).take(len);
        repeat
            .map(|&base| if number.is_multiple_of(500) && rng.u8(..) > 0 { base } else { b"ACGT"[rng.usize(..4)] })
            .collect()
    };
    let reads: Vec<_> = (0..200_000).map(&mut read).collect();
    let sample_of = |reads: &[Vec<u8>]| {
        let mut sample = Sample::new(k, 10_000_000_000, owners);
        sample.add(Batch::from_reads(reads, true).stretches(&mut Vec::new()));
        sample
    };
    let plan = reads.chunks(1500).map(sample_of).reduce(Sample::merge).unwrap().into_plan(remedies);
    let batches: Vec<_> = reads.chunks(25_000).map(|reads| Batch::from_reads(reads, true)).collect();
    let placed = job::place(&plan, owners);
    let (all_bins, mut total) = (job::scatter(&plan, &batches, &placed, Bins::add).unwrap(), Tally::default());
    job::count(&plan, &all_bins, &placed).unwrap().iter().for_each(|tally| total.merge(tally));
    (job::imbalance(all_bins.iter().map(Bins::bytes)), Tally { inserts: 0, ..total })
}

/// A read of a short unit is cut into dozens of equal pieces, which all go to the same few owners.
#[test]
fn a_microsatellite_is_combined_though_a_sparse_sample_shows_no_equal_records() {
    let (imbalance, tally) = run_with_a_microsatellite(Remedies::default());
    assert!(imbalance <= 1.5, "{imbalance}");
    assert_eq!(tally, run_with_a_microsatellite(Remedies { combine: false, ..Remedies::default() }).1);
}

#[test]
fn a_split_minimizer_adds_little_to_the_bytes_sent() {
    let batches = job::batches(&Recipe::new(Profile::Motif, 500_000, 1));
    let bytes = |split| {
        let plan = job::plan(&batches, 31, OWNERS, Remedies { split, ..Remedies::default() });
        let all_bins = job::scatter(&plan, &batches, &job::place(&plan, OWNERS), Bins::add).unwrap();
        all_bins.iter().map(Bins::bytes).sum::<u64>() as f64
    };
    let growth = bytes(true) / bytes(false);
    assert!(growth != 1.0 && growth < 1.15, "{growth}");
}

/// The share of the motif's junctions in the partition that has the most, if it is among random bases in so many of
/// 100,000 random reads. Those are a sparse sample of 500 Mb for 1,000 owners, with about 65 records in a slot.
fn crowding(with_motif: usize) -> f64 {
    let (motif, mut rng) = (Recipe::new(Profile::Motif, 0, 0).motif.into_bytes(), fastrand::Rng::with_seed(1));
    let mut draw = |len| (0..len).map(|_| *rng.choice(b"ACGT").unwrap()).collect::<Vec<_>>();
    let planted: Vec<_> = (0..with_motif).map(|_| [draw(65), motif.clone(), draw(65)].concat()).collect();
    let batch = Batch::from_reads((with_motif..100_000).map(|_| draw(150)).chain(planted.clone()), true);
    let mut sample = Sample::new(31, 16_000_000_000, 1000);
    sample.add(batch.stretches(&mut Vec::new()));
    let (plan, mut crowds) = (sample.into_plan(Remedies::default()), BTreeMap::<_, usize>::new());
    for read in planted {
        *crowds.entry(plan.locate_junction(Kmer::<1>::from_letters(&read[60..90]).unwrap())).or_default() += 1;
    }
    crowds.into_values().max().unwrap() as f64 / with_motif as f64
}

/// An adapter makes such minimizers. In the whole job each of these would have millions of distinct k-mers.
#[test]
fn a_light_minimizer_of_distinct_kmers_is_spread_and_an_ordinary_one_is_not() {
    for with_motif in [100, 150, 220] {
        assert!(crowding(with_motif) < 0.05, "in {with_motif} reads");
    }
    assert!(crowding(10) > 0.8);
}
