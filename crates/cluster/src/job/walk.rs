//! From a counted table to a round's contigs. Each step shows that it lost no k-mer and invented none.

use std::io;

use thresh_dna::Kmer;
use thresh_exchange::Result;
use thresh_graph::{Changes, Contigs, KmerChecksum, KmerTable};
use thresh_report::Round;
use thresh_rules::JunctionCounts;
use thresh_table::{Place, Plan};

use super::context::EpochContext;
use super::count::{Counted, Table};
use crate::protocol::messages::Phase;

/// Only the contigs of the last round are filtered: the next round can use the others.
pub(super) fn walk<const W: usize>(
    context: &EpochContext,
    table: &Table,
    counted: &Counted,
    is_last: bool,
) -> Result<(Contigs, Round)> {
    let (team, Counted { rules, tally, .. }) = (&*context.team, counted);
    context.enter(rules.k, Phase::Link);
    let linked = thresh_graph::link::<W>(team, rules.k, &table.fragments())?;
    context.enter(rules.k, Phase::Join);
    let mut contigs = thresh_graph::join::<W>(team, linked)?;

    let mut changes = Changes::default();
    if !context.config().spec.options.unitigs {
        context.enter(rules.k, Phase::Clean);
        let resident = Resident { table, plan: table.plan(), counted };
        (contigs, changes) = thresh_graph::clean::<W>(team, contigs, rules, &resident, is_last)?;
    }

    let own = (contigs.kmer_checksum(team)?, changes, contigs.count());
    let (checksum, changes, count) = team.all_reduce(own, |a, b| (a.0 + b.0, a.1 + b.1, a.2 + b.2))?;
    let graph = KmerChecksum { kmers: tally.solid, checksum: tally.solid_checksum };
    context.verify(
        "the k-mers in the contigs, with those removed,",
        checksum + changes.removed,
        graph + changes.rescued,
    )?;
    let round = Round {
        k: rules.k,
        min_count: rules.min_count,
        kmers_solid: tally.spectrum.at_least(rules.min_count),
        kmers_rescued: changes.rescued.kmers,
        kmers_removed: changes.removed.kmers,
        join_rounds: contigs.join_rounds(),
        contigs: count,
    };
    Ok((contigs, round))
}

/// The table as rescue sees it. A partition's number is its shard's, then its own.
struct Resident<'a> {
    table: &'a Table,
    plan: &'a Plan,
    counted: &'a Counted<'a>,
}

impl<const W: usize> KmerTable<W> for Resident<'_> {
    fn partition_of(&self, junction: Kmer<W>) -> u64 {
        let Place { shard, partition } = self.plan.locate_junction(junction);
        u64::from(shard) << 32 | u64::from(partition)
    }

    fn holder_of(&self, partition: u64) -> usize {
        self.counted.owners[(partition >> 32) as usize]
    }

    fn open(&self, partition: u64, visit: impl FnOnce(&mut dyn FnMut(Kmer<W>) -> JunctionCounts)) -> io::Result<()> {
        let place = Place { shard: (partition >> 32) as u32, partition: partition as u32 };
        self.table.resident(place.shard).open(place, visit)
    }

    fn reserve_memory(&self, fragment_bytes: u64) -> Result<()> {
        self.counted.memory_plan.admit_rescued(fragment_bytes)
    }
}
