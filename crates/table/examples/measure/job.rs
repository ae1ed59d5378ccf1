//! The table's part of a job, for any number of owners, on one thread and with no network.

use std::cmp::Reverse;
use std::io;

use rayon::prelude::*;
use thresh_dna::{Stretches, with_width};
use thresh_pool::Pool;
use thresh_reads::Batch;
use thresh_simulate::{Recipe, Shard, Simulation};
use thresh_table::{Bins, Counter, Cutter, Keep, Origin, Plan, Remedies, Routes, Sample, Tally};

const BATCH_BASES: u64 = 4_000_000;

/// The reads of a recipe.
pub fn batches(recipe: &Recipe) -> Vec<Batch> {
    let simulation = Simulation::new(recipe).expect("a valid recipe");
    let count = (2 * simulation.pairs() * recipe.read_length as u64).div_ceil(BATCH_BASES);
    let batch = |index| Batch::from_reads(simulation.shard_reads(Shard { index, count }), index + 1 == count);
    (0..count).into_par_iter().map(batch).collect()
}

/// Each owner samples evenly from its share of the batches.
pub fn plan(batches: &[Batch], k: usize, owners: usize, remedies: Remedies) -> Plan {
    let [bases, kmers] = [1, k].map(|len| batches.iter().map(|batch| batch.summary().kmers(len)).sum());
    let step = (bases / Sample::wanted_bases(kmers, owners)).max(1) as usize;
    let sample_of = |owner| {
        let (mut sample, mut spans) = (Sample::new(k, kmers, owners), Vec::new());
        for batch in batches.iter().skip(owner).step_by(owners) {
            let all = batch.stretches(&mut spans);
            sample.add(Stretches { spans: &all.spans.iter().step_by(step).cloned().collect::<Vec<_>>(), ..all });
        }
        sample
    };
    (0..owners).map(sample_of).reduce(Sample::merge).expect("at least one owner").into_plan(remedies)
}

/// The shards of each owner: the heaviest first, each to the owner that has least.
pub fn place(plan: &Plan, owners: usize) -> Vec<Vec<u32>> {
    let mut shards: Vec<u32> = (0..plan.shards() as u32).collect();
    shards.sort_by_key(|&shard| Reverse(plan.weight(shard)));
    let (mut loads, mut placed) = (vec![0; owners], vec![Vec::new(); owners]);
    for shard in shards {
        let owner = (0..owners).min_by_key(|&owner| loads[owner]).expect("at least one owner");
        loads[owner] += plan.weight(shard);
        placed[owner].push(shard);
    }
    placed
}

/// Cuts all batches for the shards that are placed, and lets `deliver` add each message to its owner's bins.
pub fn scatter(
    plan: &Plan,
    batches: &[Batch],
    placed: &[Vec<u32>],
    mut deliver: impl FnMut(&Bins, &[u8]) -> io::Result<()>,
) -> io::Result<Vec<Bins>> {
    let mut destinations = vec![None; plan.shards()];
    for (owner, shards) in (0..).zip(placed) {
        shards.iter().for_each(|&shard| destinations[shard as usize] = Some(owner));
    }
    let pool = Pool::unlimited();
    let all_bins: Vec<_> = placed.iter().map(|shards| Bins::new(plan, shards, &pool)).collect();
    let (routes, mut cutter, mut spans) =
        (Routes::new(plan, &destinations, placed.len()), Cutter::new(plan), Vec::new());
    for batch in batches {
        let emit = |owner: u32, message: &[u8]| deliver(&all_bins[owner as usize], message);
        cutter.cut(batch.stretches(&mut spans), Origin::Reads, &routes, emit)?;
    }
    all_bins.iter().try_for_each(Bins::flush)?;
    Ok(all_bins)
}

/// The tally of each owner.
pub fn count(plan: &Plan, all_bins: &[Bins], placed: &[Vec<u32>]) -> io::Result<Vec<Tally>> {
    let mut tallies = vec![Tally::default(); all_bins.len()];
    with_width!(plan.k(), W => {
        let mut counter = Counter::<W>::new(plan);
        for ((bins, shards), tally) in all_bins.iter().zip(placed).zip(&mut tallies) {
            for &shard in shards {
                tally.merge(&counter.count(bins, shard, 2, Keep::Nothing, |_| Ok(()))?.tally);
            }
        }
    });
    Ok(tallies)
}

/// The ratio of the greatest load to the mean load.
pub fn imbalance(loads: impl Iterator<Item = u64>) -> f64 {
    let loads: Vec<f64> = loads.map(|load| load as f64).collect();
    loads.iter().fold(0.0, |most, &load| load.max(most)) * loads.len() as f64 / loads.iter().sum::<f64>()
}
