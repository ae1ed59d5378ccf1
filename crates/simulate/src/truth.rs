//! The content of `truth.json`: what the simulator knows exactly about the reads that it wrote.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::pattern_set::PatternSet;
use crate::read::Read;
use crate::{Probe, Recipe, Shard, Simulation, probes};

/// Exact totals for one shard. Those of all shards add up to the totals of the whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Truth {
    /// The parameters of the simulation.
    pub recipe: Recipe,
    /// The part of the reads that the totals cover.
    pub shard: Shard,
    /// The number of reads, in which a pair counts as two.
    pub reads: u64,
    /// The number of letters in those reads, including Ns.
    pub bases: u64,
    /// The number of k-mer occurrences for each k.
    pub kmers_total: BTreeMap<usize, u64>,
    /// The exact counts of a sample of k-mers.
    pub probes: Vec<Probe>,
}

impl Truth {
    /// Adds up the totals of all shards, and fails if one is missing or was made with other options.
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
            ensure!(
                whole.has_same_options(&part),
                "shard {} was made with other options than shard 0",
                part.shard.index
            );
            whole.add(&part.totals());
        }
        Ok(whole)
    }

    fn has_same_options(&self, other: &Truth) -> bool {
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

/// The totals for one block of reads. The lists are in the same order as those of the [`Truth`] that they are added to.
pub(crate) struct Totals {
    reads: u64,
    bases: u64,
    kmers: Vec<u64>,
    probes: Vec<u64>,
}

/// Counts reads, bases, k-mers and probes in the reads as they are made.
pub struct TruthCounter {
    empty: Truth,
    patterns: PatternSet,
}

impl TruthCounter {
    /// Prepares to total the k-mers for each of `ks`. For the first k, it also chooses `probes` k-mers of each kind.
    pub fn new(simulation: &Simulation, ks: &[usize], probes: u64) -> Self {
        let probes = ks.first().map_or(Vec::new(), |&k| probes::choose(simulation, k, probes));
        let patterns = PatternSet::new(probes.iter().map(|probe| probe.kmer.as_bytes()));
        let (recipe, kmers_total) = (simulation.recipe().clone(), ks.iter().map(|&k| (k, 0)).collect());
        Self { empty: Truth { recipe, shard: Shard::WHOLE, reads: 0, bases: 0, kmers_total, probes }, patterns }
    }

    pub(crate) fn empty_truth(&self, shard: Shard) -> Truth {
        Truth { shard, ..self.empty.clone() }
    }

    pub(crate) fn empty_totals(&self) -> Totals {
        self.empty.totals()
    }

    pub(crate) fn count(&self, Read { letters, miscalls, .. }: &Read, totals: &mut Totals) {
        totals.reads += 1;
        totals.bases += letters.len() as u64;
        let is_split = miscalls.iter().any(|&at| letters[at] == b'N');
        for (k, total) in self.empty.kmers_total.keys().zip(&mut totals.kmers) {
            let kmers = |stretch: &[u8]| (stretch.len() + 1).saturating_sub(*k) as u64;
            *total += if is_split { letters.split(|&letter| letter == b'N').map(kmers).sum() } else { kmers(letters) };
        }
        self.patterns.search(letters, |probe, _| totals.probes[probe] += 1);
    }
}
