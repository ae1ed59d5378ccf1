//! The sender's side of counting. It cuts a batch of reads into super-k-mers, sorts them by shard, and packs the shards
//! of each destination into one message.

mod hot;

use thresh_dna::{Stretches, with_width};

use self::hot::Combiner;
use crate::instructions::Instructions;
use crate::layout::wire_bytes;
use crate::message;
use crate::plan::{Heat, Plan};
use crate::record::{CARRIED, kmers_max};
use crate::scan::{BLOCK, Block};

/// What kind of sequence a batch holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Reads, each of which counts once.
    Reads,
    /// Reads, each of which counts this many times. The number is at least 1, and no k-mer's total may reach 2^56.
    Repeated(u64),
    /// Contigs of the previous round, whose k-mers are flagged and not counted.
    Carried,
}

impl Origin {
    fn weight(self) -> u64 {
        match self {
            Self::Reads => 1,
            Self::Repeated(0) => panic!("reads are repeated at least once"),
            Self::Repeated(times) => times,
            Self::Carried => CARRIED,
        }
    }
}

/// A shard's buffer starts with this many times the room that it is expected to need.
const ROOM_FACTOR: f64 = 1.5;

const SKIPPED: u8 = 0;
const COLD: u8 = 1;
const HOT: u8 = 2;

/// Says which shards are wanted, and which destination each of them is sent to.
#[derive(Clone, Debug)]
pub struct Routes {
    shards_of_destination: Vec<Vec<u32>>,
    routed: Vec<bool>,
    /// What to do with the super-k-mers of each slot of the plan: [`SKIPPED`], [`COLD`] (send them at once) or [`HOT`]
    /// (combine them first). The last entry is for the gaps between reads.
    fates: Vec<u8>,
}

impl Routes {
    /// Shards whose destination is `None` are skipped.
    pub fn new(plan: &Plan, destination_of_shard: &[Option<u32>], destinations: usize) -> Self {
        assert_eq!(destination_of_shard.len(), plan.shards(), "every shard has a destination or is skipped");
        let mut shards_of_destination = vec![Vec::new(); destinations];
        for (shard, destination) in (0..).zip(destination_of_shard) {
            destination.inspect(|&destination| shards_of_destination[destination as usize].push(shard));
        }
        let routed: Vec<bool> = destination_of_shard.iter().map(Option::is_some).collect();
        let fate = |(slot, heat): (usize, &Heat)| match (heat, routed[plan.layout.shard_of_slot(slot)]) {
            (Heat::Cold, true) => COLD,
            (Heat::Combined, true) | (Heat::Split { .. }, _) => HOT,
            (_, false) => SKIPPED,
        };
        let fates = plan.heat.iter().enumerate().map(fate).chain([SKIPPED]).collect();
        Self { shards_of_destination, routed, fates }
    }

    /// Lists the numbers of the cold and of the hot super-k-mers of a block. The loop has no branches, and is all that
    /// a skipped super-k-mer costs.
    fn select<'a>(&self, block: &Block, lists: &'a mut [[u16; BLOCK]; 2]) -> [&'a [u16]; 2] {
        let ([cold, hot], fates, mut lens) = (lists, &*self.fates, [0; 2]);
        for (number, home) in block.homes().enumerate() {
            let fate = fates[block.layout.slot_of(home)];
            (cold[lens[0] % cold.len()], hot[lens[1] % hot.len()]) = (number as u16, number as u16);
            lens = [lens[0] + usize::from(fate & COLD), lens[1] + usize::from(fate / HOT)];
        }
        [&cold[..lens[0]], &hot[..lens[1]]]
    }
}

/// One thread's buffers for cutting batches.
pub struct Cutter {
    sorter: Box<dyn Sort>,
    message: Vec<u8>,
}

impl Cutter {
    /// The buffers grow with the first batch, to two or three times the size of its messages.
    pub fn new(plan: &Plan) -> Self {
        Self { sorter: with_width!(plan.k(), W => Box::new(Sorter::<W>::new(plan))), message: Vec::new() }
    }

    /// Emits exactly one message, possibly empty, for each destination in ascending order. Stops at the first error.
    pub fn cut<E>(
        &mut self,
        stretches: Stretches,
        origin: Origin,
        routes: &Routes,
        mut emit: impl FnMut(u32, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let buffers = self.sorter.sort(stretches, origin.weight(), routes);
        for (destination, shards) in (0..).zip(&routes.shards_of_destination) {
            self.message.clear();
            for &shard in shards {
                message::append(&mut self.message, shard, &buffers[shard as usize]);
            }
            emit(destination, &self.message)?;
        }
        Ok(())
    }
}

/// Hides the width of a k-mer from the callers of a [`Cutter`].
trait Sort: Send {
    /// Cuts a batch, and gives the records of each shard.
    fn sort(&mut self, stretches: Stretches, weight: u64, routes: &Routes) -> &[Vec<u8>];
}

struct Sorter<const W: usize> {
    block: Box<Block>,
    /// The numbers of the present block's super-k-mers that are wanted: first the cold ones, then the hot ones.
    wanted: [[u16; BLOCK]; 2],
    output: ShardBuffers<W>,
}

/// The records of the present batch, in one buffer for each shard.
struct ShardBuffers<const W: usize> {
    plan: Plan,
    combiner: Combiner<W>,
    buffers: Vec<Vec<u8>>,
    batch_bytes_max: usize,
}

impl<const W: usize> Sorter<W> {
    fn new(plan: &Plan) -> Self {
        let buffers = vec![Vec::new(); plan.shards()];
        let output = ShardBuffers { plan: plan.clone(), combiner: Combiner::default(), buffers, batch_bytes_max: 0 };
        Self { block: Block::new(plan.layout, Instructions::best()), wanted: [[0; _]; _], output }
    }
}

impl<const W: usize> Sort for Sorter<W> {
    fn sort(&mut self, stretches: Stretches, weight: u64, routes: &Routes) -> &[Vec<u8>] {
        let Self { block, wanted, output } = self;
        output.clear();
        output.make_room(stretches, routes);
        block.scan(stretches, |block| {
            let [cold, hot] = routes.select(block, wanted);
            block.instructions.run(
                #[inline(always)]
                || output.send_cold(block, cold, weight),
            );
            block.instructions.run(
                #[inline(always)]
                || output.send_hot(block, hot, weight, routes),
            );
        });
        output.flush(weight, routes, true);
        &output.buffers
    }
}

impl<const W: usize> ShardBuffers<W> {
    /// Empties the buffers, and shrinks them if they have grown too large. With sorted reads every shard is in turn the
    /// heavy one of some batch, and would otherwise keep the room for that.
    fn clear(&mut self) {
        let room: usize = self.buffers.iter().map(Vec::capacity).sum();
        self.batch_bytes_max = self.batch_bytes_max.max(self.buffers.iter().map(Vec::len).sum());
        for buffer in &mut self.buffers {
            if room > 3 * self.batch_bytes_max {
                buffer.shrink_to_fit();
            }
            buffer.clear();
        }
    }

    /// Sizes the buffers for the first batch. With thousands of shards, growing them would cost as much as filling
    /// them.
    fn make_room(&mut self, stretches: Stretches, routes: &Routes) {
        if self.batch_bytes_max > 0 {
            return;
        }
        let (k, weights) = (self.plan.k(), &self.plan.weights);
        let kmers: usize = stretches.spans.iter().map(|span| (span.len() + 1).saturating_sub(k)).sum();
        let bytes_per_weight = ROOM_FACTOR * wire_bytes(k, kmers as u64) as f64 / weights.iter().sum::<u64>() as f64;
        for (shard, buffer) in self.buffers.iter_mut().enumerate().filter(|&(shard, _)| routes.routed[shard]) {
            buffer.reserve_exact((bytes_per_weight * weights[shard] as f64) as usize);
        }
    }

    #[inline(always)]
    fn send_cold(&mut self, block: &Block, numbers: &[u16], weight: u64) {
        let (layout, buffers) = (block.layout, &mut *self.buffers);
        let kmers_max = kmers_max(layout.k);
        for &number in numbers {
            let run = block.run(number.into());
            let buffer = &mut buffers[layout.shard_of(run.home) as usize];
            if run.kmers <= kmers_max {
                block.record::<W>(run).encode(weight, layout.k, buffer);
            } else {
                send_chopped::<W>(block, number.into(), weight, buffer);
            }
        }
    }

    #[inline(always)]
    fn send_hot(&mut self, block: &Block, numbers: &[u16], weight: u64, routes: &Routes) {
        let k = block.layout.k;
        let runs = numbers.iter().flat_map(|&number| block.run(number.into()).chopped(kmers_max(k)));
        for run in runs {
            if let Heat::Split { run: together, combine: false } = self.plan.heat[block.layout.slot_of(run.home)] {
                self.combiner.splitter.split(
                    &self.plan,
                    run.home,
                    together.into(),
                    block.record::<W>(run),
                    #[inline(always)]
                    |shard, piece| {
                        if routes.routed[shard as usize] {
                            piece.encode(weight, k, &mut self.buffers[shard as usize]);
                        }
                    },
                );
                continue;
            }
            self.combiner.add(run.home, block.record(run).trimmed(k));
            if self.combiner.is_full(&self.plan) {
                self.flush(weight, routes, false);
            }
        }
    }

    fn flush(&mut self, weight: u64, routes: &Routes, is_last: bool) {
        self.combiner.flush(&self.plan, is_last, |shard, record, times| {
            if routes.routed[shard as usize] {
                record.encode(times * weight, self.plan.k(), &mut self.buffers[shard as usize]);
            }
        });
    }
}

#[cold]
fn send_chopped<const W: usize>(block: &Block, number: usize, weight: u64, buffer: &mut Vec<u8>) {
    let k = block.layout.k;
    block.run(number).chopped(kmers_max(k)).for_each(|run| block.record::<W>(run).encode(weight, k, buffer));
}
