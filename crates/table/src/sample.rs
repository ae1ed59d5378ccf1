//! Guesses from a sample of the reads which minimizers are hot and what each shard will weigh.
//!
//! A sample is four sums per slot, so merging is addition and its size does not grow with the input. Besides how many
//! records a slot has, the sums tell how many would be left after combining: within a *window* of up to a batch's worth
//! of bases, records seen once stand for as many again in the rest of a batch, and records seen twice do not.
//!
//! They also tell which slots may hold far more *distinct* k-mers than their weight suggests. The usual cause is an
//! adapter, which follows ever new sequence. The minimizers across its edge come in every weight, and a sparse sample
//! cannot tell the lighter ones from ordinary sequence. So the likeliest are split on suspicion, at a bounded cost.

use std::cmp::Reverse;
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
const LONE_SLOTS_MIN: f64 = 7.0;
/// A slot that outweighs one part in so many of the job is split even if its node could take it, or one thread would
/// be left counting it alone, far outside its cache.
const PARTS_MIN: f64 = 1000.0;
/// That does not matter with fewer k-mer occurrences than this.
const GIANT_KMERS: f64 = 2e6;
/// A slot is suspect only if its novelty is that of so many ordinary slots.
const SUSPECT_SLOTS_MIN: f64 = 2.0;
/// With so many distinct k-mers for each of their words, since long ones are dearer to split, a partition is worth
/// splitting even if its node could take it.
const SUSPECT_KMERS_MIN: f64 = 1e6;
/// The share of the job that may be split on suspicion. It then takes about four times the bytes.
const SUSPECT_SHARE_MAX: f64 = 0.003;
/// A record that is seen again accounts for so many that are not: the mutated copies of a repeat.
const VARIANTS_PER_REPEAT: i64 = 4;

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
struct SlotCounts {
    all: u32,
    /// Those that were the first of their kind in their window.
    first: u32,
    /// Those that were the second.
    second: u32,
    /// The k-mers of the records that were seen once, less those that repeats account for.
    novelty: i64,
}

/// What some of the reads say about all of them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    layout: Layout,
    total_kmers: u64,
    nodes: usize,
    slots: Vec<SlotCounts>,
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
        let slots = vec![SlotCounts::default(); layout.slots()];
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
            self.slots[layout.slot_of(run.home)].add(SlotCounts::of(run.kmers, before));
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
            let spared = |slot: &SlotCounts| f64::from(slot.all) - sample.combined(slot, Remedies::default()).1;
            sample.slots.iter().map(|slot| spared(slot) / total).collect()
        };
        shares(self).into_iter().zip(shares(other)).map(|(own, other)| own.min(other)).sum()
    }

    /// Decides the heat of every slot and the weight of every shard.
    pub fn into_plan(self, remedies: Remedies) -> Plan {
        let layout = self.layout;
        let (mut heat, loads): (Vec<_>, Vec<_>) = self.slots.iter().map(|slot| self.combined(slot, remedies)).unzip();
        let total: f64 = loads.iter().sum();
        let to_split = if remedies.split { self.slots_to_split(&loads) } else { vec![false; loads.len()] };
        let mut cold = SlotCounts::default();
        self.slots.iter().zip(&heat).filter(|(_, heat)| **heat == Heat::Cold).for_each(|(slot, _)| cold.add(*slot));
        let usual_lone_share = cold.lone() / f64::from(cold.all.max(1));
        let is_mostly_spared = 2.0 * total < self.slots.iter().map(|slot| f64::from(slot.all)).sum();
        let (mut weights, mut split_load) = (vec![0.0; layout.shards()], 0.0);
        for (slot, &load) in loads.iter().enumerate() {
            if to_split[slot] {
                let run = self.slots[slot].split_run(usual_lone_share, total, is_mostly_spared);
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

    /// Whether each slot is too heavy for one owner, or is among the likeliest to have too many distinct k-mers.
    fn slots_to_split(&self, loads: &[f64]) -> Vec<bool> {
        let total: f64 = loads.iter().sum();
        let lone_share = (LONE_SHARE_MAX / self.nodes as f64).max(LONE_SLOTS_MIN / self.slots.len() as f64);
        let [load_max, lone_max] = [NODE_SHARE_MAX / self.nodes as f64, lone_share]
            .map(|share| (total * share.min(self.giant_share())).max(EVIDENCE_MIN));
        let is_heavy = |(slot, &load): (&SlotCounts, &f64)| load > load_max || slot.lone() > lone_max;
        let mut to_split: Vec<bool> = self.slots.iter().zip(loads).map(is_heavy).collect();
        let mut room = SUSPECT_SHARE_MAX * total;
        for slot in self.suspects() {
            if !to_split[slot] && loads[slot] <= room {
                (to_split[slot], room) = (true, room - loads[slot]);
            }
        }
        to_split
    }

    /// The slots whose novelty stands out and would, if real, burden an owner or make a giant. The greatest comes first.
    fn suspects(&self) -> Vec<usize> {
        let kmers_min = SUSPECT_KMERS_MIN * self.layout.k.div_ceil(32) as f64;
        let harmful_share = (LONE_SHARE_MAX / self.nodes as f64).min(kmers_min / self.total_kmers.max(1) as f64);
        let total: i64 = self.slots.iter().map(|slot| slot.novelty.max(0)).sum();
        let novelty_max = total as f64 * harmful_share.max(SUSPECT_SLOTS_MIN / self.slots.len() as f64);
        let is_suspect = |slot: &SlotCounts| slot.novelty as f64 > novelty_max && slot.lone() > EVIDENCE_MIN;
        let mut suspects: Vec<_> = (0..self.slots.len()).filter(|&slot| is_suspect(&self.slots[slot])).collect();
        suspects.sort_by_key(|&slot| Reverse(self.slots[slot].novelty));
        suspects
    }

    /// The share of the job that makes a giant partition.
    fn giant_share(&self) -> f64 {
        (1.0 / PARTS_MIN).max(GIANT_KMERS / self.total_kmers.max(1) as f64)
    }

    /// Whether a slot is worth combining, and how many of its sampled records would then be sent.
    fn combined(&self, slot: &SlotCounts, remedies: Remedies) -> (Heat, f64) {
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

impl SlotCounts {
    /// One occurrence of a record that its window has had so many times before.
    fn of(kmers: usize, before: u8) -> Self {
        // Later occurrences take no more away, or adapter dimers would hide the reads that run into the adapter.
        let novelty = kmers as i64 * [1, -1 - VARIANTS_PER_REPEAT, 0][usize::from(before.min(2))];
        Self { all: 1, first: u32::from(before == 0), second: u32::from(before == 1), novelty }
    }

    fn lone(&self) -> f64 {
        f64::from(self.first) - f64::from(self.second)
    }

    /// How many junctions stay together if the slot is split. Longer runs cost fewer bytes, but all the variants of a
    /// repeat that share a core go one way. Even an adapter's are then a burden, if combining has spared most else, as
    /// it does of sorted reads.
    fn split_run(&self, usual_lone_share: f64, total_load: f64, is_mostly_spared: bool) -> u8 {
        match self.lone() {
            lone if lone < DISTINCT_SHARE_MIN * usual_lone_share * f64::from(self.all) => 1,
            lone if lone < BULKY_SHARE * total_load => {
                if is_mostly_spared {
                    1
                } else {
                    3
                }
            }
            _ => 5,
        }
    }

    fn add(&mut self, other: Self) {
        self.all = self.all.saturating_add(other.all);
        self.first = self.first.saturating_add(other.first);
        self.second = self.second.saturating_add(other.second);
        self.novelty += other.novelty;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn occurrences(records: usize, times: u8) -> SlotCounts {
        let mut sum = SlotCounts::default();
        (0..records).for_each(|_| (0..times).for_each(|before| sum.add(SlotCounts::of(12, before))));
        sum
    }

    /// The slots that are split, if the first few have these occurrences on top of the usual hundred.
    fn split(extras: impl Iterator<Item = SlotCounts>) -> Vec<usize> {
        let mut sample = Sample::new(31, 16_000_000_000, 1000);
        sample.slots.fill(occurrences(100, 1));
        sample.slots.iter_mut().zip(extras).for_each(|(slot, extra)| slot.add(extra));
        let heat = sample.into_plan(Remedies::default()).heat;
        (0..heat.len()).filter(|&slot| matches!(heat[slot], Heat::Split(_))).collect()
    }

    #[test]
    fn only_the_likeliest_suspects_are_split() {
        // There is room for about 5,000 records: twelve slots of nearly 400, and one that fits in what is left.
        assert_eq!(split((0..200).map(|slot| occurrences(300 - slot, 1))), Vec::from_iter((0..12).chain([99])));
    }

    #[test]
    fn repeats_account_for_their_variants_but_one_hot_record_hides_nothing() {
        let mut extras = [occurrences(200, 1); 2];
        extras[0].add(occurrences(50, 3));
        extras[1].add(occurrences(1, 150));
        assert_eq!(split(extras.into_iter()), [1]);
    }
}
