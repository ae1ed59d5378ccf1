//! One round of assembly: count the k-mers, join the solid ones into unitigs, and clean the graph.
//!
//! The round ends by checking that it has lost no k-mer and invented none.

use std::io;

use serde::Serialize;
use thresh_dna::{Kmer, with_width};
use thresh_exchange::Result;
use thresh_graph::{Changes, Contigs, KmerChecksum, KmerTable};
use thresh_report::Round;
use thresh_rules::{JunctionCounts, Options};
use thresh_table::{Place, Plan};

use crate::carry::Carried;
use crate::context::Context;
use crate::contigs::Assembly;
use crate::count::{Counted, Input, Table, Tables};
use crate::progress::Phase;

/// The options that the contigs of a round depend on, apart from k.
pub(crate) fn options(options: &Options) -> impl Serialize + Copy {
    let Options { min_count, unitigs, min_contig_len, ks: _, gfa: _ } = *options;
    (min_count, unitigs, min_contig_len)
}

/// Assembles the reads and the carried contigs at one k. The whole team must call this.
///
/// Short and doubtful contigs are dropped only in the last round, since a later round can make use of them.
pub(crate) fn run(context: &Context, tables: &Tables, carried: Carried, k: usize, is_last: bool) -> Result<Assembly> {
    let input = Input { context, carried: carried.contigs.as_ref() };
    let mut table = tables.for_input(&input);
    let counted = table.count(&input, k)?;
    let (contigs, round) = with_width!(k, W => build_graph::<W>(context, &table, &counted, is_last))?;

    let mut statistics = carried.statistics;
    if statistics.rounds.is_empty() {
        statistics.tally = counted.tally;
    }
    statistics.rounds.push(round);
    Ok(Assembly { contigs, statistics })
}

fn build_graph<const W: usize>(
    context: &Context,
    table: &Table,
    counted: &Counted,
    is_last: bool,
) -> Result<(Contigs, Round)> {
    let (team, Counted { rules, tally, .. }) = (context.team, counted);
    context.enter(rules.k, Phase::LINK);
    let linked = thresh_graph::link::<W>(team, rules.k, &table.fragments())?;
    context.enter(rules.k, Phase::JOIN);
    let mut contigs = thresh_graph::join::<W>(team, linked)?;

    let mut changes = Changes::default();
    if !context.options.unitigs {
        context.enter(rules.k, Phase::CLEAN);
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
