//! The sender's side: cuts a batch into super-k-mers and sorts them into one parcel for each lane.

use thresh_dna::{Stretches, with_width};

use crate::hot::Combiner;
use crate::parcel;
use crate::plan::{Heat, Plan};
use crate::record::{CARRIED, Record, kmers_max};
use crate::scan::Block;

/// What a batch holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Reads, each of which counts once.
    Reads,
    /// Reads, each of which counts this many times: at least 1, and below 2^56 over all of a k-mer's occurrences.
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

/// Which shards are wanted, and in which lane each travels.
#[derive(Clone, Debug)]
pub struct Routes {
    shards_of_lane: Vec<Vec<u32>>,
    routed: Vec<bool>,
    /// By slot, with one more for `nowhere`. `None` if no part of the slot is wanted.
    heat: Vec<Option<Heat>>,
}

impl Routes {
    /// Shards whose lane is `None` are skipped.
    pub fn new(plan: &Plan, lane_of_shard: &[Option<u32>], lanes: usize) -> Self {
        assert_eq!(lane_of_shard.len(), plan.shards(), "every shard has a lane or is skipped");
        let mut shards_of_lane = vec![Vec::new(); lanes];
        for (shard, lane) in (0..).zip(lane_of_shard) {
            lane.inspect(|&lane| shards_of_lane[lane as usize].push(shard));
        }
        let routed: Vec<bool> = lane_of_shard.iter().map(Option::is_some).collect();
        let wanted = |(slot, &heat)| (heat == Heat::Split || routed[plan.layout.shard_of_slot(slot)]).then_some(heat);
        let heat = plan.heat.iter().enumerate().map(wanted).chain([None]).collect();
        Self { shards_of_lane, routed, heat }
    }
}

/// One thread's buffers for cutting batches.
pub struct Cutter {
    plan: Plan,
    block: Block,
    /// The batch's records, by shard.
    streams: Vec<Vec<u8>>,
    parcel: Vec<u8>,
}

impl Cutter {
    /// Buffers grow with the first batch, to about twice the size of its parcels.
    pub fn new(plan: &Plan) -> Self {
        let streams = vec![Vec::new(); plan.shards()];
        Self { plan: plan.clone(), block: Block::new(plan.layout), streams, parcel: Vec::new() }
    }

    /// Emits exactly one parcel, possibly empty, for each lane in ascending order. Stops at the first error.
    pub fn cut<E>(
        &mut self,
        stretches: Stretches,
        origin: Origin,
        routes: &Routes,
        mut emit: impl FnMut(u32, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.fill_streams(stretches, origin.weight(), routes);
        for (lane, shards) in (0..).zip(&routes.shards_of_lane) {
            self.parcel.clear();
            for &shard in shards {
                parcel::append(&mut self.parcel, shard, &self.streams[shard as usize]);
            }
            emit(lane, &self.parcel)?;
        }
        Ok(())
    }

    fn fill_streams(&mut self, stretches: Stretches, weight: u64, routes: &Routes) {
        self.streams.iter_mut().for_each(Vec::clear);
        with_width!(self.plan.k(), W => self.scatter::<W>(stretches, weight, routes));
    }

    fn scatter<const W: usize>(&mut self, stretches: Stretches, weight: u64, routes: &Routes) {
        let (layout, streams) = (self.plan.layout, &mut self.streams);
        let mut send = |shard: u32, record: Record<W>, times: u64| {
            if routes.routed[shard as usize] {
                record.encode(times * weight, layout.k, &mut streams[shard as usize]);
            }
        };
        let mut combiner = Combiner::new(&self.plan);
        self.block.scan(stretches, |block| {
            for (index, &home) in block.homes().iter().enumerate() {
                let Some(heat) = routes.heat[layout.slot_of(home)] else { continue };
                for run in block.run(index).chopped(kmers_max(layout.k)) {
                    match heat {
                        Heat::Cold => send(layout.shard_of(home), block.record(run), 1),
                        _ => combiner.add(home, block.record(run).trimmed(layout.k), &mut send),
                    }
                }
            }
        });
        combiner.flush(&mut send);
    }
}
