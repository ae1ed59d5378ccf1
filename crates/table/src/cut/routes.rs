//! Says which shards a sender wants, and where each of them goes.

use crate::plan::{Heat, Plan};
use crate::scan::{BLOCK, Block};

const SKIPPED: u8 = 0;
const COLD: u8 = 1;
const HOT: u8 = 2;

/// Where one shard is sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Route {
    pub destination: u16,
    /// The position of the shard among those of its destination.
    pub position: u16,
}

/// Says which shards are wanted, and which destination each of them is sent to.
#[derive(Clone, Debug)]
pub struct Routes {
    pub(super) shards_of_destination: Vec<Vec<u32>>,
    /// The route of each shard. That of a skipped shard means nothing.
    pub(super) of_shard: Vec<Route>,
    pub(super) routed: Vec<bool>,
    /// What to do with the super-k-mers of each slot of the plan: [`SKIPPED`], [`COLD`] (send them at once) or [`HOT`]
    /// (combine them first). The last entry is for the gaps between reads.
    fates: Vec<u8>,
}

impl Routes {
    /// Shards whose destination is `None` are skipped.
    pub fn new(plan: &Plan, destination_of_shard: &[Option<u32>], destinations: usize) -> Self {
        assert_eq!(destination_of_shard.len(), plan.shards(), "every shard has a destination or is skipped");
        assert!(destinations <= 1 << 16, "there are no more destinations than there can be shards");
        let mut shards_of_destination = vec![Vec::new(); destinations];
        let mut of_shard = vec![Route { destination: 0, position: 0 }; plan.shards()];
        for (shard, &destination) in destination_of_shard.iter().enumerate() {
            let Some(destination) = destination else { continue };
            let shards = &mut shards_of_destination[destination as usize];
            of_shard[shard] = Route { destination: destination as u16, position: shards.len() as u16 };
            shards.push(shard as u32);
        }
        let routed: Vec<bool> = destination_of_shard.iter().map(Option::is_some).collect();
        let fate = |(slot, heat): (usize, &Heat)| match (heat, routed[plan.layout.shard_of_slot(slot)]) {
            (Heat::Cold, true) => COLD,
            (Heat::Combined, true) | (Heat::Split { .. }, _) => HOT,
            (_, false) => SKIPPED,
        };
        let fates = plan.heat.iter().enumerate().map(fate).chain([SKIPPED]).collect();
        Self { shards_of_destination, of_shard, routed, fates }
    }

    /// Lists the numbers of the cold and of the hot super-k-mers of a block. The loop has no branches, and is all that
    /// a skipped super-k-mer costs.
    pub(super) fn select<'a>(&self, block: &Block, lists: &'a mut [[u16; BLOCK]; 2]) -> [&'a [u16]; 2] {
        let ([cold, hot], fates, mut lens) = (lists, &*self.fates, [0; 2]);
        for (number, home) in block.homes().enumerate() {
            let fate = fates[block.layout.slot_of(home)];
            (cold[lens[0] % cold.len()], hot[lens[1] % hot.len()]) = (number as u16, number as u16);
            lens = [lens[0] + usize::from(fate & COLD), lens[1] + usize::from(fate / HOT)];
        }
        [&cold[..lens[0]], &hot[..lens[1]]]
    }
}
