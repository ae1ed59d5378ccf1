//! Says which shards a sender wants, and where each of them goes.

use std::ops::Range;

use crate::plan::{Heat, Plan};
use crate::scan::{BLOCK, Block};

const SKIPPED: u8 = 0;
const COLD: u8 = 1;
const HOT: u8 = 2;
/// This is added to [`HOT`] if the minimizers are split.
pub(super) const SPLIT: u8 = 4;
/// The fate of the gaps between reads, which no slot has.
pub(super) const GAP: u8 = SPLIT;
/// The bits of a fate from this one up are the [class](super::sieve) of its shard.
pub(super) const CLASS_SHIFT: u32 = 3;

/// Where one shard is sent.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Route {
    /// The number of its group among those of all destinations.
    pub group: u16,
    /// Its position in that group.
    pub position: u8,
}

/// Says which shards are wanted, and which destination each of them is sent to.
#[derive(Clone, Debug)]
pub struct Routes {
    pub(super) groups_of_destination: Vec<Range<usize>>,
    /// The expected load of each group.
    pub(super) group_weights: Vec<u64>,
    /// The route of each shard. That of a skipped shard means nothing.
    pub(super) of_shard: Vec<Route>,
    pub(super) routed: Vec<bool>,
    /// What to do with the super-k-mers of each slot of the plan: [`SKIPPED`], [`COLD`] (send them at once) or [`HOT`]
    /// (combine them first). The last entry is for the gaps between reads.
    fates: Vec<u8>,
    /// A bit for the class of each shard that is wanted.
    pub(super) classes: u32,
}

impl Routes {
    /// Shards whose destination is `None` are skipped. The bins at each destination must [expect](crate::Bins::expect)
    /// exactly the shards that are sent there.
    pub fn new(plan: &Plan, destination_of_shard: &[Option<u32>], destinations: usize) -> Self {
        assert_eq!(destination_of_shard.len(), plan.shards(), "every shard has a destination or is skipped");
        let mut shards_of_destination = vec![Vec::new(); destinations];
        for (shard, destination) in destination_of_shard.iter().enumerate() {
            destination.inspect(|&destination| shards_of_destination[destination as usize].push(shard));
        }
        let (mut groups_of_destination, mut group_weights) = (Vec::new(), Vec::new());
        let mut of_shard = vec![Route::default(); plan.shards()];
        for shards in shards_of_destination {
            let first = group_weights.len();
            for members in shards.chunks(plan.layout.group_shards) {
                let group = u16::try_from(group_weights.len()).expect("there are at most 2^16 shards");
                members.iter().zip(0..).for_each(|(&shard, position)| of_shard[shard] = Route { group, position });
                group_weights.push(members.iter().map(|&shard| plan.weights[shard]).sum());
            }
            groups_of_destination.push(first..group_weights.len());
        }
        let routed: Vec<bool> = destination_of_shard.iter().map(Option::is_some).collect();
        let fate = |(slot, heat): (usize, &Heat)| match (heat, routed[plan.layout.shard_of_slot(slot)]) {
            (Heat::Cold, true) => COLD,
            (Heat::Combined, true) => HOT,
            (Heat::Split { .. }, _) => HOT | SPLIT,
            (_, false) => SKIPPED,
        };
        let fates = plan.heat.iter().enumerate().map(fate).chain([GAP]).collect();
        Self { groups_of_destination, group_weights, of_shard, routed, fates, classes: 1 }
    }

    /// Puts the shards in classes by their `owners`, for the notes that a cutter makes. Otherwise all are in one.
    pub fn with_classes(mut self, plan: &Plan, owners: &[usize]) -> Self {
        let class = |shard: usize| (owners[shard] % u32::BITS as usize) as u8;
        for (slot, fate) in self.fates[..plan.heat.len()].iter_mut().enumerate() {
            *fate |= class(plan.layout.shard_of_slot(slot)) << CLASS_SHIFT;
        }
        let wanted = (0..plan.shards()).filter(|&shard| self.routed[shard]);
        Self { classes: wanted.fold(0, |classes, shard| classes | 1 << class(shard)), ..self }
    }

    /// Lists the numbers of the cold and of the hot super-k-mers of a block, and notes the fates of all. The loop has no
    /// branches, and is all that a skipped super-k-mer costs.
    pub(super) fn select<'a>(
        &self,
        block: &Block,
        lists: &'a mut [[u16; BLOCK]; 2],
        notes: &mut Vec<u8>,
    ) -> [&'a [u16]; 2] {
        let ([cold, hot], fates, mut lens) = (lists, &*self.fates, [0; 2]);
        // One more gap is left at the end, since the next block may begin with a read.
        let noted = notes.len();
        notes.resize(noted + block.homes().len() + 1, GAP);
        for ((number, home), note) in block.homes().enumerate().zip(&mut notes[noted..]) {
            let fate = fates[block.layout.slot_of(home)];
            *note = fate;
            (cold[lens[0] % cold.len()], hot[lens[1] % hot.len()]) = (number as u16, number as u16);
            lens = [lens[0] + usize::from(fate & COLD), lens[1] + usize::from(fate / HOT % 2)];
        }
        [&cold[..lens[0]], &hot[..lens[1]]]
    }
}
