//! Guesses from a sample of the reads which minimizers are hot and what each shard will weigh.
//!
//! A sample is three sums per slot, so merging is addition and its size does not grow with the input. Besides how many
//! records a slot has, the sums tell how many would be left after combining: within a *window* of up to a batch's worth
//! of bases, records seen once stand for as many again in the rest of a batch, and records seen twice do not.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use thresh_dna::{Stretches, with_width};

use crate::hash_table::hash;
use crate::instructions::Instructions;
use crate::layout::{Layout, wire_bytes};
use crate::plan::{Heat, Plan};
use crate::record::kmers_max;
use crate::scan::Block;

/// The usual size of a batch, within which senders combine.
const BATCH_BASES: u64 = 4_000_000;
/// A slot with fewer sampled records is cold, whatever its share.
const EVIDENCE_MIN: f64 = 32.0;
/// Combining must leave at most this share of a slot's records to repay its cost.
const COMBINED_SHARE_MAX: f64 = 0.6;
/// A slot that outweighs this share of a node's fair load is split, which leaves a margin for a wrong guess.
const NODE_SHARE_MAX: f64 = 0.6;
/// The same for records that were seen only once. If they really are all distinct, each costs four times the usual work.
const LONE_SHARE_MAX: f64 = 0.06;
/// In a sparse sample all records are seen once, so they must also outweigh so many ordinary slots.
const LONE_SLOTS_MIN: f64 = 5.0;
/// A slot that outweighs one part in so many of the job is split even if its node could take it, or one thread would
/// be left counting it alone, far outside its cache.
const PARTS_MIN: f64 = 1000.0;
/// That does not matter with fewer k-mer occurrences than this.
const GIANT_KMERS: f64 = 2e6;

/// A slot is taken for distinct sequence, and not for a repeat, if its records are seen once nearly as often as usual.
const DISTINCT_SHARE_MIN: f64 = 0.9;
/// With this share of the job, what a slot costs in bytes matters more than how evenly it is spread.
const BULKY_SHARE: f64 = 0.01;

/// Which remedies for hot k-mers are used. They are turned off only to measure what they are worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remedies {
    /// Senders send the repeats of a hot super-k-mer in a batch as one, with a weight.
    pub combine: bool,
    /// The junctions of a minimizer that is too heavy for one owner are dealt out over all shards.
    pub split: bool,
    /// Shards carry their sampled weights, and not equal ones.
    pub weigh: bool,
}

impl Default for Remedies {
    fn default() -> Self {
        Self { combine: true, split: true, weigh: true }
    }
}

/// The sampled records of a slot.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sightings {
    all: u32,
    /// Those that were the first of their kind in their window.
    first: u32,
    /// Those that were the second.
    second: u32,
}

/// What some of the reads say about all of them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    layout: Layout,
    total_kmers: u64,
    nodes: usize,
    slots: Vec<Sightings>,
    bases: u64,
    windows: u64,
    #[serde(skip)]
    window: Window,
}

/// The hashes of the records sampled lately on this thread.
#[derive(Clone, Default)]
struct Window {
    seen: HashMap<u64, u8>,
    bases: u64,
}

impl Sample {
    /// An empty sample of a job with about `total_kmers` k-mer occurrences.
    pub fn new(k: usize, total_kmers: u64, nodes: usize) -> Self {
        let layout = Layout::new(k, total_kmers, nodes);
        let slots = vec![Sightings::default(); layout.slots()];
        Self { layout, total_kmers, nodes, slots, bases: 0, windows: 0, window: Window::default() }
    }

    /// How many bases the whole job should sample. A small job may have fewer.
    pub fn wanted_bases(total_kmers: u64, nodes: usize) -> u64 {
        (500_000 * nodes as u64).max(16_000_000).min((total_kmers / 8).max(100_000))
    }

    /// Samples every span given.
    pub fn add(&mut self, stretches: Stretches) {
        let mut block = Block::new(self.layout, Instructions::best());
        for spans in stretches.spans.chunks(1024) {
            if self.window.bases >= BATCH_BASES {
                self.window = Window::default();
            }
            let bases: u64 = spans.iter().map(|span| span.len() as u64).sum();
            self.windows += u64::from(self.window.bases == 0 && bases > 0);
            self.window.bases += bases;
            self.bases += bases;
            with_width!(self.layout.k, W => block.scan(Stretches { spans, ..stretches }, |block| self.note::<W>(block)));
        }
    }

    fn note<const W: usize>(&mut self, block: &Block) {
        let layout = self.layout;
        let runs = block.homes().enumerate().filter(|&(_, home)| home != layout.nowhere());
        for run in runs.flat_map(|(number, _)| block.run(number).chopped(kmers_max(layout.k))) {
            let record = block.record::<W>(run).trimmed(layout.k);
            let seen = self.window.seen.entry(hash(&record)).or_default();
            let before = std::mem::replace(seen, seen.saturating_add(1));
            let sighting = Sightings { all: 1, first: u32::from(before == 0), second: u32::from(before == 1) };
            self.slots[layout.slot_of(run.home)].add(sighting);
        }
    }

    /// Both samples as one. The order of merging does not matter.
    pub fn merge(mut self, other: Self) -> Self {
        assert_eq!(self.layout, other.layout, "samples of one job have one layout");
        self.slots.iter_mut().zip(other.slots).for_each(|(slot, other)| slot.add(other));
        let (bases, windows) = (self.bases + other.bases, self.windows + other.windows);
        Self { bases, windows, window: Window::default(), ..self }
    }

    /// The share of the records that senders spare by combining. It counts only what `other` would spare in the same
    /// slots, since any small piece of sorted reads seems to be all repeats.
    pub fn share_spared(&self, other: &Self) -> f64 {
        let shares = |sample: &Self| -> Vec<f64> {
            let total = sample.slots.iter().map(|slot| f64::from(slot.all)).sum::<f64>().max(1.0);
            let spared = |slot: &Sightings| f64::from(slot.all) - sample.combined(slot, Remedies::default()).1;
            sample.slots.iter().map(|slot| spared(slot) / total).collect()
        };
        shares(self).into_iter().zip(shares(other)).map(|(own, other)| own.min(other)).sum()
    }

    /// Decides the heat of every slot and the weight of every shard.
    pub fn into_plan(self, remedies: Remedies) -> Plan {
        let layout = self.layout;
        let (mut heat, loads): (Vec<_>, Vec<_>) = self.slots.iter().map(|slot| self.combined(slot, remedies)).unzip();
        let total: f64 = loads.iter().sum();
        let lone_share = (LONE_SHARE_MAX / self.nodes as f64).max(LONE_SLOTS_MIN / layout.slots() as f64);
        let [load_max, lone_max] = [NODE_SHARE_MAX / self.nodes as f64, lone_share]
            .map(|share| (total * share.min(self.giant_share())).max(EVIDENCE_MIN));
        let mut cold = Sightings::default();
        self.slots.iter().zip(&heat).filter(|(_, heat)| **heat == Heat::Cold).for_each(|(slot, _)| cold.add(*slot));
        let usual_lone_share = cold.lone() / f64::from(cold.all.max(1));
        let (mut weights, mut split_load) = (vec![0.0; layout.shards()], 0.0);
        for (slot, &load) in loads.iter().enumerate() {
            if remedies.split && (load > load_max || self.slots[slot].lone() > lone_max) {
                let run = self.slots[slot].split_run(usual_lone_share, total);
                heat[slot] = Heat::Split(run);
                // A record has half a window of junctions, and one more piece than it has boundaries between their runs.
                split_load += load * (1.0 + layout.window() as f64 / f64::from(2 * run));
            } else {
                weights[layout.shard_of_slot(slot)] += load;
            }
        }
        let split_share = split_load / layout.shards() as f64;
        let weight = |load: &f64| if remedies.weigh { (load + split_share) as u64 + 1 } else { 1 };
        let split_partitions = (split_load / total.max(1.0)).min(1.0) * f64::from(1 << layout.partition_bits);
        Plan {
            layout,
            heat,
            weights: weights.iter().map(weight).collect(),
            combine: remedies.combine,
            split_partitions: split_partitions.ceil() as u32,
            shard_bytes: wire_bytes(layout.k, self.total_kmers) / layout.shards() as u64,
        }
    }

    /// The share of the job that makes a giant partition.
    fn giant_share(&self) -> f64 {
        (1.0 / PARTS_MIN).max(GIANT_KMERS / self.total_kmers.max(1) as f64)
    }

    /// Whether a slot is worth combining, and how many of its sampled records would then be sent.
    fn combined(&self, slot: &Sightings, remedies: Remedies) -> (Heat, f64) {
        let window_share = (self.bases as f64 / (self.windows.max(1) * BATCH_BASES) as f64).min(1.0);
        let (all, repeated) = (f64::from(slot.all), f64::from(slot.second));
        let left = slot.lone() + repeated * window_share;
        if remedies.combine && all >= EVIDENCE_MIN && left <= COMBINED_SHARE_MAX * all {
            (Heat::Combined, left)
        } else {
            (Heat::Cold, all)
        }
    }
}

impl Sightings {
    fn lone(&self) -> f64 {
        f64::from(self.first) - f64::from(self.second)
    }

    /// How many junctions stay together if the slot is split. Longer runs cost fewer bytes, but all the variants of a
    /// repeat that share a core go one way.
    fn split_run(&self, usual_lone_share: f64, total_load: f64) -> u8 {
        match self.lone() {
            lone if lone < DISTINCT_SHARE_MIN * usual_lone_share * f64::from(self.all) => 1,
            lone if lone < BULKY_SHARE * total_load => 3,
            _ => 5,
        }
    }

    fn add(&mut self, other: Self) {
        self.all = self.all.saturating_add(other.all);
        self.first = self.first.saturating_add(other.first);
        self.second = self.second.saturating_add(other.second);
    }
}
