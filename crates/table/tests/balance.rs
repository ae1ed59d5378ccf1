//! The remedies for hot k-mers even out the owners' loads, and change no count.

#[path = "../examples/measure/job.rs"]
mod job;

use thresh_reads::Batch;
use thresh_simulate::{Profile, Recipe};
use thresh_table::{Pile, Remedies, Tally};

const OWNERS: usize = 64;

/// The imbalances in bytes and in inserts, and the job's tally.
fn run(batches: &[Batch], remedies: Remedies) -> ([f64; 2], Tally) {
    let plan = job::plan(batches, 31, OWNERS, remedies);
    let placed = job::place(&plan, OWNERS);
    let piles = job::scatter(&plan, batches, &placed, Pile::add).unwrap();
    let (tallies, mut total) = (job::count(&plan, &piles, &placed).unwrap(), Tally::default());
    tallies.iter().for_each(|tally| total.merge(tally));
    let bytes = job::imbalance(piles.iter().map(Pile::bytes));
    ([bytes, job::imbalance(tallies.iter().map(|tally| tally.inserts))], Tally { inserts: 0, ..total })
}

fn check(profile: Profile) {
    let batches = job::batches(&Recipe::new(profile, 2_000_000, 1));
    let (plain, expected) = run(&batches, Remedies { combine: false, split: false, weigh: false });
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

#[test]
fn a_split_minimizer_adds_little_to_the_bytes_sent() {
    let batches = job::batches(&Recipe::new(Profile::Motif, 500_000, 1));
    let bytes = |split| {
        let plan = job::plan(&batches, 31, OWNERS, Remedies { split, ..Remedies::default() });
        let piles = job::scatter(&plan, &batches, &job::place(&plan, OWNERS), Pile::add).unwrap();
        piles.iter().map(Pile::bytes).sum::<u64>() as f64
    };
    let growth = bytes(true) / bytes(false);
    assert!(growth != 1.0 && growth < 1.15, "{growth}");
}
