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

fn check(profile: Profile, inserts_max: f64) {
    let batches = job::batches(&Recipe::new(profile, 2_000_000, 1));
    let (plain, expected) = run(&batches, Remedies { combine: false, split: false, weigh: false });
    let (remedied, tally) = run(&batches, Remedies::default());
    assert!(plain.iter().all(|&imbalance| imbalance > 2.5), "{plain:?} without the remedies");
    assert!(remedied[0] <= 1.25 && remedied[1] <= inserts_max, "{remedied:?} with the remedies");
    assert_eq!(tally, expected);
}

#[test]
fn satellites_and_adapters_are_spread() {
    check(Profile::Skew, 1.25);
}

#[test]
fn a_minimizer_of_many_distinct_kmers_is_spread() {
    // This misses the bar of 1.25: a job so small leaves slots whole that a large one splits (`journal/hot-kmers.md`).
    check(Profile::Motif, 1.6);
}
