//! The sender's side of counting. It cuts a batch of reads into super-k-mers, sorts them by shard, and packs the shards
//! of each destination into one message.

mod buffers;
mod hot;
mod routes;
mod sieve;

use thresh_dna::{Stretches, with_width};

use self::buffers::Buffers;
use self::hot::Combiner;
pub use self::routes::Routes;
pub use self::sieve::Sieve;
use crate::plan::{Heat, Plan};
use crate::record::kmers_max;
use crate::scan::{BLOCK, Block, Run};
use crate::weight::Weight;
use thresh_dna::Instructions;

/// What kind of sequence a batch holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Reads, each of which counts once.
    Reads,
    /// The same, in an order in which those that overlap are neighbours. Their records are sent as differences from each other.
    Regrouped,
    /// Reads, each of which counts this many times. The number is at least 1, and no k-mer's total may reach 2^44.
    Repeated(u64),
    /// Contigs of the previous round, whose k-mers are flagged and not counted.
    Carried,
}

impl Origin {
    /// How many times each sequence counts.
    fn times(self) -> u64 {
        match self {
            Self::Reads | Self::Regrouped => 1,
            Self::Repeated(0) => panic!("reads are repeated at least once"),
            Self::Repeated(times) => times,
            Self::Carried => Weight::CARRIED.count(),
        }
    }
}

/// One thread's buffers for cutting batches.
pub struct Cutter {
    sorter: Box<dyn Sort>,
    notes: Vec<u8>,
}

impl Cutter {
    /// The buffers grow with the first batch, to two or three times the size of its messages.
    pub fn new(plan: &Plan) -> Self {
        Self { sorter: with_width!(plan.k(), W => Box::new(Sorter::<W>::new(plan))), notes: Vec::new() }
    }

    /// Emits exactly one message, possibly empty, for each destination in ascending order. Stops at the first error.
    pub fn cut<E>(
        &mut self,
        stretches: Stretches,
        origin: Origin,
        routes: &Routes,
        mut emit: impl FnMut(u32, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.notes.clear();
        self.sorter.sort(stretches, origin, routes, &mut self.notes);
        let mut destinations = 0..routes.groups_of_destination.len();
        destinations.try_for_each(|destination| emit(destination as u32, self.sorter.message(routes, destination)))
    }

    /// What a [`Sieve`] needs to know of the batch that was cut last.
    pub fn notes(&self) -> &[u8] {
        &self.notes
    }
}

/// Hides the width of a k-mer from the callers of a [`Cutter`].
trait Sort: Send {
    /// Cuts a batch.
    fn sort(&mut self, stretches: Stretches, origin: Origin, routes: &Routes, notes: &mut Vec<u8>);
    /// The message that this batch has for a destination.
    fn message(&mut self, routes: &Routes, destination: usize) -> &[u8];
}

struct Sorter<const W: usize> {
    block: Box<Block>,
    /// The numbers of the present block's super-k-mers that are wanted: first the cold ones, then the hot ones.
    wanted: [[u16; BLOCK]; 2],
    output: Output<W>,
}

/// Makes the records of the present batch.
struct Output<const W: usize> {
    plan: Plan,
    combiner: Combiner<W>,
    buffers: Buffers<W>,
}

impl<const W: usize> Sorter<W> {
    fn new(plan: &Plan) -> Self {
        let output = Output { plan: plan.clone(), combiner: Combiner::default(), buffers: Buffers::new(plan) };
        Self { block: Block::new(plan.layout, Instructions::best()), wanted: [[0; _]; _], output }
    }
}

impl<const W: usize> Sort for Sorter<W> {
    fn sort(&mut self, stretches: Stretches, origin: Origin, routes: &Routes, notes: &mut Vec<u8>) {
        let (Self { block, wanted, output }, times) = (self, origin.times());
        let kmers = || stretches.spans.iter().map(|span| (span.len() + 1).saturating_sub(output.plan.k())).sum();
        output.buffers.begin(&output.plan, routes, origin == Origin::Regrouped, kmers);
        block.scan(stretches, |block| {
            let [cold, hot] = routes.select(block, wanted, notes);
            block.instructions.run(
                #[inline(always)]
                || output.send_cold(block, cold, times, routes),
            );
            block.instructions.run(
                #[inline(always)]
                || output.send_hot(block, hot, times, routes),
            );
        });
        output.flush(times, routes, true);
    }

    fn message(&mut self, routes: &Routes, destination: usize) -> &[u8] {
        self.output.buffers.message(routes, destination)
    }
}

/// The weight of a run that counts so many times.
#[inline(always)]
fn weight_of(run: Run, times: u64) -> Weight {
    Weight::new(times, u64::from(run.is_reversed) * times)
}

impl<const W: usize> Output<W> {
    #[inline(always)]
    fn send_cold(&mut self, block: &Block, numbers: &[u16], times: u64, routes: &Routes) {
        let (layout, kmers_max) = (block.layout, kmers_max(block.layout.k));
        for &number in numbers {
            let run = block.run(number.into());
            if run.kmers <= kmers_max {
                self.buffers.add(routes, layout.shard_of(run.home), block.record(run), weight_of(run, times));
            } else {
                self.send_chopped(block, number.into(), times, routes);
            }
        }
    }

    #[cold]
    fn send_chopped(&mut self, block: &Block, number: usize, times: u64, routes: &Routes) {
        for run in block.run(number).chopped(kmers_max(block.layout.k)) {
            self.buffers.add(routes, block.layout.shard_of(run.home), block.record(run), weight_of(run, times));
        }
    }

    #[inline(always)]
    fn send_hot(&mut self, block: &Block, numbers: &[u16], times: u64, routes: &Routes) {
        let k = block.layout.k;
        let runs = numbers.iter().flat_map(|&number| block.run(number.into()).chopped(kmers_max(k)));
        for run in runs {
            if let Heat::Split { run: together, combine: false } = self.plan.heat[block.layout.slot_of(run.home)] {
                self.combiner.split(
                    &self.plan,
                    run.home,
                    together,
                    (block.record::<W>(run), weight_of(run, 1)),
                    #[inline(always)]
                    |shard, piece| {
                        if routes.routed[shard as usize] {
                            self.buffers.add(routes, shard, piece, weight_of(run, times));
                        }
                    },
                );
            } else {
                self.combiner.add(run.home, block.record(run).trimmed(k), weight_of(run, 1));
            }
            if self.combiner.is_full(&self.plan) {
                self.flush(times, routes, false);
            }
        }
    }

    fn flush(&mut self, times: u64, routes: &Routes, is_last: bool) {
        self.combiner.flush(&self.plan, is_last, |shard, record, weight| {
            if routes.routed[shard as usize] {
                self.buffers.add(routes, shard, record, weight.times(times));
            }
        });
    }
}
