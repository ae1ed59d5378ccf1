//! Estimates from a sample of the reads which minimizers are hot, and how much work each shard will be.
//!
//! Minimizers are judged in groups called *slots*. A sample holds five sums for each slot, so samples merge by addition
//! and their size does not grow with the input.
//!
//! The sums tell how many records (super-k-mers) a slot has, and how many would be left if senders combined the equal
//! ones in each batch. For that, the sample is read in *windows* of up to a batch's worth of bases. A record that is
//! seen only once in a window, which is called *lone*, stands for more such records in the rest of a batch. One that is
//! seen twice does not.
//!
//! The sums also tell which slots may hold far more distinct k-mers than their weight suggests. The usual cause is an
//! adapter, which follows different sequence in every read. The minimizers that span its edge come in every frequency,
//! and a sparse sample cannot tell the rarer ones from ordinary sequence. So the likeliest of these *suspects* are
//! split as a precaution, up to a bounded cost.

use std::cmp::Reverse;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use thresh_dna::{Stretches, with_width};

use crate::hash_table::hash;
use crate::layout::{Layout, wire_bytes};
use crate::plan::{Heat, Plan};
use crate::record::{HEADER_BASES, bases_at, kmers_max};
use crate::scan::Block;
use crate::split::core_hash;
use thresh_dna::Instructions;

/// The usual number of bases in a batch. Senders combine equal records only within one batch.
const BATCH_BASES: u64 = 4_000_000;
/// A window ends after so many records, whose tables then fill the memory that a thread has for itself.
const WINDOW_RECORDS_MAX: u64 = 200_000;
/// A slot with fewer sampled records than this gets no special treatment, whatever its share of the sample.
const EVIDENCE_MIN: f64 = 32.0;
/// Combining must leave at most this share of a slot's records to repay its cost.
const COMBINED_SHARE_MAX: f64 = 0.6;
/// A slot is split if it outweighs this share of a node's fair load. That leaves a margin for errors of the sample.
const NODE_SHARE_MAX: f64 = 0.6;
/// A slot is also split if its lone records outweigh this share of a node's fair load. The limit is lower because a
/// record that is really distinct costs four times the usual work.
const LONE_SHARE_MAX: f64 = 0.06;
/// In a sparse sample nearly all records are lone, so they must also outweigh so many ordinary slots.
const LONE_SLOTS_MIN: f64 = 7.0;
/// A slot that outweighs one part in so many of the job is split even if its node could take it. Otherwise one thread
/// would be left counting it alone, in a table far larger than its cache.
const PARTS_MIN: f64 = 1000.0;
/// The rule of [`PARTS_MIN`] does not apply to slots with fewer k-mer occurrences than this.
const GIANT_KMERS: f64 = 2e6;
/// A slot is a suspect only if its novelty is that of at least so many ordinary slots.
const SUSPECT_SLOTS_MIN: f64 = 2.0;
/// A suspect is worth splitting, even if its node could take it, if it may hold this many distinct k-mers. The number
/// is multiplied by the words in a k-mer, since long k-mers cost more to split.
const SUSPECT_KMERS_MIN: f64 = 1e6;
/// At most this share of the job is split as a precaution. What is split takes about four times as many bytes.
const SUSPECT_SHARE_MAX: f64 = 0.003;
/// Each record that is seen twice explains so many lone ones, which are taken to be mutated copies of the same repeat.
const VARIANTS_PER_REPEAT: i64 = 4;

/// A slot is taken to hold distinct sequence, and not a repeat, if its share of lone records is at least this fraction
/// of the usual share.
const DISTINCT_SHARE_MIN: f64 = 0.9;
/// Once a split slot has this share of the job, the bytes that it costs matter more than how evenly it is spread.
const BULKY_SHARE: f64 = 0.01;

/// With a long run, the sampled share of one core may be at most this part of a node's fair load. The sample looks at
/// only one of the two or three cores of each record.
const CORE_SHARE_MAX: f64 = 0.25;

/// Long pieces are combined if a record shares its core with so many others in its batch, on average.
const RECURRENCES_MIN: f64 = 4.0;

const LONGEST_SHORT_RUN: u8 = 5;

/// The run with which a slot is split if its cores are light. A core must stay long enough for the copies of a repeat to
/// differ in it, so there is no long run for a small k.
fn long_run(k: usize) -> Option<u8> {
    Some((k.saturating_sub(22) * 3 / 8) as u8 | 1).filter(|&run| run > LONGEST_SHORT_RUN)
}

/// The least run with which any slot is split. Each piece repeats k-1 bases, and is one more exchange for a walk that
/// bridges a gap, so short runs are costly when k is long. But in a very large team, longer runs would give one owner
/// too much of a satellite.
fn least_run(k: usize, nodes: usize) -> u8 {
    if k >= 63 && nodes <= 256 { 5 } else { 1 }
}

/// Which remedies for hot k-mers are used. A job uses all. Tests turn them off, to show that their input needs them.
#[derive(Clone, Copy)]
pub struct Remedies {
    /// Senders send the repeats of a hot super-k-mer in a batch as one, with a weight.
    pub combine: bool,
    /// The junctions of a minimizer that is too heavy for one owner are spread over all shards.
    pub split: bool,
    /// Shards are placed on nodes by their sampled weights, instead of being taken as equal.
    pub weigh: bool,
    /// The number of shards whose records travel together, so that a test's small job can send as the largest jobs do.
    pub group_shards: Option<usize>,
}

impl Default for Remedies {
    fn default() -> Self {
        Self { combine: true, split: true, weigh: true, group_shards: None }
    }
}

/// The numbers of sampled records in one slot.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct SlotCounts {
    all: u32,
    /// The records that were seen for the first time in their window.
    first: u32,
    /// The records that were seen for the second time in their window.
    second: u32,
    /// An estimate of distinct sequence: the k-mers of the lone records, less those that repeats explain.
    novelty: i64,
    /// The pairs of records in one window that would have the same core under the longest run that k allows.
    pairs_with_one_core: u64,
}

/// Statistics of some of the reads, from which the [`Plan`] for all of them is made.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    layout: Layout,
    total_kmers: u64,
    nodes: usize,
    #[serde(with = "sparse")]
    slots: Vec<SlotCounts>,
    bases: u64,
    windows: u64,
    records: u64,
    /// The pairs of records that were sampled in the same window.
    pairs: u64,
    #[serde(skip)]
    window: Window,
}

/// How often each record has been seen in the present window, by the hash of the record.
#[derive(Clone, Default)]
struct Window {
    seen: HashMap<u64, u8>,
    /// How many records have had each core.
    cores: HashMap<u64, u32>,
    records: u64,
    bases: u64,
}

impl Sample {
    /// An empty sample of a job with about `total_kmers` k-mer occurrences.
    pub fn new(k: usize, total_kmers: u64, nodes: usize) -> Self {
        let layout = Layout::new(k, total_kmers, nodes);
        let slots = vec![SlotCounts::default(); layout.slots()];
        Self {
            layout,
            total_kmers,
            nodes,
            slots,
            bases: 0,
            windows: 0,
            records: 0,
            pairs: 0,
            window: Window::default(),
        }
    }

    /// How many bases the whole job should sample. A small job may have fewer.
    pub fn wanted_bases(total_kmers: u64, nodes: usize) -> u64 {
        (500_000 * nodes as u64).max(16_000_000).min((total_kmers / 8).max(100_000))
    }

    /// Adds all the given sequence to the sample.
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
            if self.window.records == WINDOW_RECORDS_MAX {
                (self.window, self.windows) = (Window { bases: 1, ..Window::default() }, self.windows + 1);
            }
            let record = block.record::<W>(run).trimmed(layout.k);
            let seen = self.window.seen.entry(hash(&record)).or_default();
            let before = std::mem::replace(seen, seen.saturating_add(1));
            let mut counts = SlotCounts::of(run.kmers, before);
            let middle = bases_at::<W>(&record.bytes(), HEADER_BASES + run.kmers / 2, layout.k - 1);
            let core = block.instructions.run(
                #[inline(always)]
                || core_hash(layout, middle, long_run(layout.k).unwrap_or(LONGEST_SHORT_RUN)),
            );
            let core = self.window.cores.entry(core).or_default();
            counts.pairs_with_one_core = std::mem::replace(core, *core + 1).into();
            self.slots[layout.slot_of(run.home)].add(counts);
            self.pairs += self.window.records;
            self.window.records += 1;
            self.records += 1;
        }
    }

    /// Merges two samples. The order of merging does not matter.
    pub fn merge(mut self, other: Self) -> Self {
        assert_eq!(self.layout, other.layout, "samples of one job have one layout");
        self.slots.iter_mut().zip(other.slots).for_each(|(slot, other)| slot.add(other));
        let (bases, windows) = (self.bases + other.bases, self.windows + other.windows);
        let (records, pairs) = (self.records + other.records, self.pairs + other.pairs);
        Self { bases, windows, records, pairs, window: Window::default(), ..self }
    }

    /// The share of the records that senders save by combining equal ones. `other` is a sample of other batches of
    /// the same input. A saving counts only as far as both samples show it for the same slot of minimizers, since any
    /// small piece of a sorted input seems to consist of repeats.
    pub fn share_spared(&self, other: &Self) -> f64 {
        let shares = |sample: &Self| -> Vec<f64> {
            let total = sample.slots.iter().map(|slot| f64::from(slot.all)).sum::<f64>().max(1.0);
            let spared = |slot: &SlotCounts| f64::from(slot.all) - sample.combined(slot, Remedies::default()).1;
            sample.slots.iter().map(|slot| spared(slot) / total).collect()
        };
        shares(self).into_iter().zip(shares(other)).map(|(own, other)| own.min(other)).sum()
    }

    /// Makes the plan, by deciding how each slot is treated and estimating the weight of each shard.
    pub fn into_plan(self, remedies: Remedies) -> Plan {
        let layout = Layout { group_shards: remedies.group_shards.unwrap_or(self.layout.group_shards), ..self.layout };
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
                let are_cores_light = self.are_cores_light(&self.slots[slot], total);
                // With a small k, a motif can hold whole cores. The pieces around one differ too much to be combined,
                // unless each is a single junction.
                let has_heavy_core = long_run(layout.k).is_none() && !are_cores_light;
                let long_run = long_run(layout.k).filter(|_| are_cores_light);
                let short_run = || match has_heavy_core {
                    true => 1,
                    false => self.slots[slot].short_run(usual_lone_share, total, is_mostly_spared),
                };
                let run = long_run.unwrap_or_else(|| short_run().max(least_run(layout.k, self.nodes)));
                let has_repeats =
                    heat[slot] == Heat::Combined || remedies.combine && self.do_cores_recur(&self.slots[slot]);
                heat[slot] = Heat::Split { run, combine: long_run.is_none() || has_repeats };
                // A record has about half a window of junctions, and is cut into one more piece than there are
                // boundaries between its groups of `run` junctions.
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

    /// Whether a slot may be split with the longest run, because the copies of its repeat differ enough for no core to get
    /// much of the job. `total_load` is the number of sampled records that are left after combining.
    ///
    /// The chance that two records share a core of this slot is the sum of the squares of those cores' shares, so its
    /// root bounds the greatest share. A core that other slots have too shows in the mean share instead.
    fn are_cores_light(&self, slot: &SlotCounts, total_load: f64) -> bool {
        let squares = slot.pairs_with_one_core as f64 / self.pairs.max(1) as f64;
        let mean_share = squares * self.records as f64 / f64::from(slot.all.max(1));
        let heaviest = squares.sqrt().max(mean_share) * self.records as f64 / total_load;
        heaviest <= (CORE_SHARE_MAX / self.nodes as f64).min(self.giant_share())
    }

    /// Whether the pieces of a slot's records are worth combining, because a batch has each core several times. In a large
    /// team the windows are too short to show that by equal records, even for a satellite.
    fn do_cores_recur(&self, slot: &SlotCounts) -> bool {
        let others_in_window = 2.0 * slot.pairs_with_one_core as f64 / f64::from(slot.all.max(1));
        others_in_window >= RECURRENCES_MIN * self.window_share()
    }

    /// The part of a batch that a window holds.
    fn window_share(&self) -> f64 {
        (self.bases as f64 / (self.windows.max(1) * BATCH_BASES) as f64).min(1.0)
    }

    /// Says for each slot whether it is to be split, because it is too heavy for one owner or is among the likeliest
    /// suspects.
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

    /// The slots whose novelty stands out, and would overload an owner or a thread if the estimate were right. They are
    /// ordered from the greatest novelty down.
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

    /// The share of the job above which a slot is too large for one thread.
    fn giant_share(&self) -> f64 {
        (1.0 / PARTS_MIN).max(GIANT_KMERS / self.total_kmers.max(1) as f64)
    }

    /// Whether a slot is worth combining, and how many of its sampled records would then be sent.
    fn combined(&self, slot: &SlotCounts, remedies: Remedies) -> (Heat, f64) {
        let (all, repeated) = (f64::from(slot.all), f64::from(slot.second));
        let left = slot.lone() + repeated * self.window_share();
        if remedies.combine && all >= EVIDENCE_MIN && left <= COMBINED_SHARE_MAX * all {
            (Heat::Combined, left)
        } else {
            (Heat::Cold, all)
        }
    }
}

impl SlotCounts {
    /// The counts for one occurrence of a record that has been seen `before` times in its window.
    fn of(kmers: usize, before: u8) -> Self {
        // Only the second occurrence lowers the novelty. If later ones did too, adapter dimers would hide the reads
        // that run into the adapter.
        let novelty = kmers as i64 * [1, -1 - VARIANTS_PER_REPEAT, 0][usize::from(before.min(2))];
        Self { all: 1, first: u32::from(before == 0), second: u32::from(before == 1), novelty, pairs_with_one_core: 0 }
    }

    fn lone(&self) -> f64 {
        f64::from(self.first) - f64::from(self.second)
    }

    /// How many consecutive junctions stay together if the slot is split, and a long run will not do. Larger groups
    /// cost fewer bytes, but send all variants of a repeat to the same place. Even the variants of an adapter then
    /// overload an owner if combining has removed most other records, as it does with sorted reads.
    fn short_run(&self, usual_lone_share: f64, total_load: f64, is_mostly_spared: bool) -> u8 {
        match self.lone() {
            lone if lone < DISTINCT_SHARE_MIN * usual_lone_share * f64::from(self.all) => 1,
            lone if lone < BULKY_SHARE * total_load => {
                if is_mostly_spared {
                    1
                } else {
                    3
                }
            }
            _ => LONGEST_SHORT_RUN,
        }
    }

    fn add(&mut self, other: Self) {
        self.all = self.all.saturating_add(other.all);
        self.first = self.first.saturating_add(other.first);
        self.second = self.second.saturating_add(other.second);
        self.novelty += other.novelty;
        self.pairs_with_one_core += other.pairs_with_one_core;
    }
}

/// Encodes only the slots that have records, each after the number of empty ones before it. In a large team, one node's
/// sample has far fewer records than there are slots.
mod sparse {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::SlotCounts;

    pub fn serialize<S: Serializer>(slots: &[SlotCounts], serializer: S) -> Result<S::Ok, S::Error> {
        let stretches = slots.split_inclusive(|slot| slot.all > 0);
        Vec::from_iter(stretches.map(|stretch| (stretch.len() - 1, stretch[stretch.len() - 1]))).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<SlotCounts>, D::Error> {
        let stretch = |(empty, last)| std::iter::repeat_n(SlotCounts::default(), empty).chain([last]);
        Ok(Vec::<(usize, SlotCounts)>::deserialize(deserializer)?.into_iter().flat_map(stretch).collect())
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

    /// The slots that are split if every slot has a hundred lone records, and the first few have these further ones.
    fn split(extras: impl Iterator<Item = SlotCounts>) -> Vec<usize> {
        let mut sample = Sample::new(31, 16_000_000_000, 1000);
        sample.slots.fill(occurrences(100, 1));
        sample.slots.iter_mut().zip(extras).for_each(|(slot, extra)| slot.add(extra));
        let heat = sample.into_plan(Remedies::default()).heat;
        (0..heat.len()).filter(|&slot| matches!(heat[slot], Heat::Split { .. })).collect()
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
