//! The hostile profiles must really be hostile to the table, or the benchmarks that use them show nothing.

use std::collections::BTreeMap;

use thresh_dna::Kmer;
use thresh_simulate::{Profile, Recipe, Simulation};
use thresh_table::{Remedies, Sample};

fn counts(profile: Profile, coverage: f64) -> BTreeMap<Kmer<1>, u64> {
    let reads = Simulation::new(&Recipe { coverage, ..Recipe::new(profile, 100_000_000, 1) }).unwrap().reads();
    let mut counts = BTreeMap::new();
    for kmer in reads.iter().flat_map(|read| read.windows(31)).filter_map(Kmer::from_letters) {
        *counts.entry(kmer.canonical(31)).or_default() += 1;
    }
    counts
}

#[test]
fn the_motif_crowds_one_partition_with_distinct_kmers() {
    let kmers = counts(Profile::Motif, 0.002);
    // The table lengthens its minimizers with the input: these are 100 Mb, 500 Mb and 16 Gb at 40x.
    for total_kmers in [3_200_000_000, 16_000_000_000, 512_000_000_000] {
        let plan = Sample::new(31, total_kmers, 64).into_plan(Remedies {
            combine: false,
            split: false,
            weigh: false,
            group_shards: None,
        });
        let mut partitions = BTreeMap::<_, usize>::new();
        for place in kmers.keys().map(|&kmer| plan.locate_kmer(kmer)) {
            *partitions.entry((place.shard, place.partition)).or_default() += 1;
        }
        let share = *partitions.values().max().unwrap() as f64 / kmers.len() as f64;
        assert!(share > 0.025, "only {share} at {total_kmers}: choose a motif that wins under the table's ranking");
    }
}

#[test]
fn two_thousand_hot_kmers_are_most_of_the_input() {
    let mut counts: Vec<_> = counts(Profile::Hot, 0.005).into_values().collect();
    counts.sort_by(|a, b| b.cmp(a));
    let [all, hottest, lesser] = [&counts[..], &counts[..2000], &counts[1000..2000]].map(|it| it.iter().sum::<u64>());
    assert!(3 * hottest > 2 * all && 8 * lesser > all, "{lesser}, {hottest}, {all}");
}
