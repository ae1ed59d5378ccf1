//! The content of `truth.json`: what the simulator knows exactly about the reads that it wrote.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::needles::Needles;
use crate::sequencer::Read;
use crate::{Probe, Recipe, Shard, Simulation, probes};

/// Exact totals for one shard. Those of all shards add up to the totals of the whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Truth {
    /// What was simulated.
    pub recipe: Recipe,
    /// The part of it that the totals cover.
    pub shard: Shard,
    /// Reads, counting both mates.
    pub reads: u64,
    /// Letters in those reads, N included.
    pub bases: u64,
    /// K-mer occurrences, for each k.
    pub kmers_total: BTreeMap<usize, u64>,
    /// Counts of a sample of k-mers.
    pub probes: Vec<Probe>,
}

impl Truth {
    /// The truth of the whole, from that of each of its shards.
    pub fn sum(mut shards: Vec<Truth>) -> Result<Truth> {
        shards.sort_by_key(|truth| truth.shard);
        let count = shards.first().context("no truth was given")?.shard.count;
        let absent = (0..count).find(|&index| !shards.iter().any(|truth| truth.shard == Shard { index, count }));
        if let Some(index) = absent {
            anyhow::bail!("the truth of shard {index}/{count} is missing");
        }
        ensure!(shards.len() as u64 == count, "{} files were given for {count} shards", shards.len());
        let mut whole = Truth { shard: Shard::WHOLE, ..shards.remove(0) };
        for part in shards {
            ensure!(whole.is_like(&part), "shard {} was made with other options than shard 0", part.shard.index);
            whole.add(&part.totals());
        }
        Ok(whole)
    }

    fn is_like(&self, other: &Truth) -> bool {
        self.recipe == other.recipe
            && self.kmers_total.keys().eq(other.kmers_total.keys())
            && self.probes.iter().map(|probe| &probe.kmer).eq(other.probes.iter().map(|probe| &probe.kmer))
    }

    fn totals(&self) -> Totals {
        let probes = self.probes.iter().map(|probe| probe.count).collect();
        Totals { reads: self.reads, bases: self.bases, kmers: self.kmers_total.values().copied().collect(), probes }
    }

    pub(crate) fn add(&mut self, totals: &Totals) {
        self.reads += totals.reads;
        self.bases += totals.bases;
        self.kmers_total.values_mut().zip(&totals.kmers).for_each(|(sum, kmers)| *sum += kmers);
        self.probes.iter_mut().zip(&totals.probes).for_each(|(probe, count)| probe.count += count);
    }
}

/// The numbers of a [`Truth`] without their names, in the same order.
pub(crate) struct Totals {
    reads: u64,
    bases: u64,
    kmers: Vec<u64>,
    probes: Vec<u64>,
}

/// What to count in the reads as they are made.
pub struct Tally {
    blank: Truth,
    needles: Needles,
}

impl Tally {
    /// Counts occurrences for each of `ks` and, for the first of them, `probes` k-mers of each kind.
    pub fn new(simulation: &Simulation, ks: &[usize], probes: u64) -> Self {
        let probes = ks.first().map_or(Vec::new(), |&k| probes::choose(simulation, k, probes));
        let needles = Needles::new(probes.iter().map(|probe| probe.kmer.as_bytes()));
        let (recipe, kmers_total) = (simulation.recipe().clone(), ks.iter().map(|&k| (k, 0)).collect());
        Self { blank: Truth { recipe, shard: Shard::WHOLE, reads: 0, bases: 0, kmers_total, probes }, needles }
    }

    pub(crate) fn blank_truth(&self, shard: Shard) -> Truth {
        Truth { shard, ..self.blank.clone() }
    }

    pub(crate) fn blank_totals(&self) -> Totals {
        self.blank.totals()
    }

    pub(crate) fn count(&self, Read { letters, miscalls }: &Read, totals: &mut Totals) {
        totals.reads += 1;
        totals.bases += letters.len() as u64;
        let is_split = miscalls.iter().any(|&at| letters[at] == b'N');
        for (k, total) in self.blank.kmers_total.keys().zip(&mut totals.kmers) {
            let kmers = |stretch: &[u8]| (stretch.len() + 1).saturating_sub(*k) as u64;
            *total += if is_split { letters.split(|&letter| letter == b'N').map(kmers).sum() } else { kmers(letters) };
        }
        self.needles.search(letters, |probe| totals.probes[probe] += 1);
    }
}
