//! One round of assembly: count the k-mers, join the solid ones into unitigs, and clean the graph.
//!
//! The round ends by checking that it has lost no k-mer and invented none.

use std::io;

use serde::Serialize;
use thresh_dna::{Kmer, with_width};
use thresh_exchange::Result;
use thresh_graph::{Changes, Filter, KmerChecksum, KmerTable, Lookup, UnitigGraph};
use thresh_report::Round;
use thresh_rules::{Options, RoundSpec};
use thresh_table::{Place, Plan};

use crate::carry::Carried;
use crate::context::Context;
use crate::contigs::Assembly;
use crate::count::{Counted, Input, Table, Tables};
use crate::progress::Phase;

/// The options that the contigs of a round depend on, apart from those in its [`RoundSpec`].
pub(crate) fn options(options: &Options) -> impl Serialize + Copy {
    let Options {
        min_count: _,
        unitigs,
        min_contig_len,
        ks: _,
        gfa: _,
        trim: _,
        haplotypes: _,
        genome_size: _,
        prefix: _,
    } = *options;
    (unitigs, min_contig_len)
}

/// Assembles the reads and the carried contigs at one k. The whole team must call this.
///
/// Only the last round has a filter, since a later round can make use of short unitigs and likely errors. `--unitigs`
/// neither cleans nor filters.
pub(crate) fn run(
    context: &Context,
    tables: &Tables,
    carried: Carried,
    spec: RoundSpec,
    filter: Option<Filter>,
) -> Result<Assembly> {
    let input = Input { context, carried: carried.contigs.as_ref() };
    let mut table = tables.for_input(&input);
    let counted = table.count(&input, spec)?;
    let (graph, kmers, round) = with_width!(spec.k, W => build_graph::<W>(context, &table, &counted, filter))?;

    let mut statistics = carried.statistics;
    if statistics.rounds.is_empty() {
        statistics.tally = counted.tally;
    }
    statistics.rounds.push(round);
    Ok(Assembly { graph, rules: counted.rules, kmers, statistics })
}

/// Returns the graph, the checksum of its k-mers on all nodes together, and the round's figures for the report.
fn build_graph<const W: usize>(
    context: &Context,
    table: &Table,
    counted: &Counted,
    filter: Option<Filter>,
) -> Result<(UnitigGraph, KmerChecksum, Round)> {
    let (team, Counted { rules, tally, .. }) = (context.team, counted);
    context.enter(rules.k, Phase::LINK);
    let counts = CountedTable { table, plan: table.plan(), counted };
    let rescue = (!context.options.unitigs).then_some((rules, &counts as _));
    let linked = thresh_graph::link::<W>(team, rules.k, &table.fragments(), rescue)?;
    context.enter(rules.k, Phase::JOIN);
    let (unitigs, join_rounds) = thresh_graph::join::<W>(team, linked)?;
    let (graph, changes) = if context.options.unitigs {
        (unitigs.into_graph::<W>(team)?, Changes::default())
    } else {
        context.enter(rules.k, Phase::CLEAN);
        thresh_graph::clean::<W>(team, unitigs, rules, filter)?
    };

    let (kmers, changes) = team.all_reduce((graph.kmer_checksum(team)?, changes), |a, b| (a.0 + b.0, a.1 + b.1))?;
    let solid = KmerChecksum { kmers: tally.solid, checksum: tally.solid_checksum };
    context.verify(
        "the k-mers in the contigs, with those removed,",
        kmers + changes.removed,
        solid + changes.rescued,
    )?;
    let round = Round {
        k: rules.k,
        min_count: rules.min_count,
        kmers_solid: tally.spectrum.at_least(rules.min_count),
        kmers_rescued: changes.rescued.kmers,
        kmers_removed: changes.removed.kmers,
        join_rounds,
        contigs: graph.ids().total(),
    };
    Ok((graph, kmers, round))
}

/// Gives the search for bridges access to the k-mer table. A partition is numbered with its shard in the high 32 bits,
/// and its position in that shard in the low 32 bits.
struct CountedTable<'a> {
    table: &'a Table,
    plan: &'a Plan,
    counted: &'a Counted,
}

fn place_of(partition: u64) -> Place {
    Place { shard: (partition >> 32) as u32, partition: partition as u32 }
}

impl<const W: usize> KmerTable<W> for CountedTable<'_> {
    fn partition_of(&self, junction: Kmer<W>) -> u64 {
        let Place { shard, partition } = self.plan.locate_junction(junction);
        u64::from(shard) << 32 | u64::from(partition)
    }

    fn holder_of(&self, partition: u64) -> usize {
        self.counted.owners[(partition >> 32) as usize]
    }

    fn open(&self, partition: u64, visit: &mut dyn FnMut(&mut Lookup<W>)) -> io::Result<()> {
        let place = place_of(partition);
        self.table.resident(place.shard).open(place, |lookup| visit(lookup))
    }

    fn prefetch(&self, partition: u64) {
        let place = place_of(partition);
        self.table.resident(place.shard).prefetch(place);
    }
}
