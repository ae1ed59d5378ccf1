//! One round of assembly: count the k-mers, join the solid ones into unitigs, and clean the graph.
//!
//! The round ends by checking that it has lost no k-mer and invented none.
//!
//! A team of several hosts saves the unitigs before it cleans them, so that a loss repeats either the joining or the cleaning.
//! Nodes that share one host are seldom lost alone, and there it would only cost time. A team under churn also finds and saves the
//! bridges over gaps before it joins anything.

use std::io;

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, with_width};
use thresh_exchange::Result;
use thresh_graph::{Changes, EditableGraph, KmerChecksum, KmerTable, Lookup, Unitigs};
use thresh_report::Round;
use thresh_rules::pairs::{DepthSurvey, PairRules};
use thresh_rules::{Haplotypes, Options, RoundSpec, Rules};
use thresh_table::{Locator, Place, Plan, Tally};

use crate::carry::Carried;
use crate::checkpoint::{Checkpoint, Role, Slot, digest};
use crate::context::Context;
use crate::contigs::{Assembly, Surveyed};
use crate::count::{Counted, Input, Revision, Table, Tables};
use crate::measure::earlier_graph;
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
        single: _,
        haplotypes: _,
        genome_size: _,
        copy_depth_tenths: _,
        prefix: _,
    } = *options;
    (unitigs, min_contig_len)
}

/// What the graph of a round is for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub(crate) enum Use {
    /// It is carried into the next round, which can make use of short unitigs.
    NextRound,
    /// Its unitigs are the contigs. Likely errors and short ones are left out.
    Contigs,
    /// Its unitigs are joined by the pairs, so short ones stay. Alleles may be merged.
    Pairs(Haplotypes),
}

/// Assembles the reads and the carried contigs at one k. The whole team must call this. `--unitigs` neither cleans nor
/// filters.
pub(crate) fn run(
    context: &Context,
    tables: &Tables,
    carried: Carried,
    spec: RoundSpec,
    used: Use,
    key: u64,
) -> Result<Assembly> {
    let slot = Slot { checkpoints: context.checkpoints, key, role: Role::Supplement };
    with_width!(spec.k, W => run_with::<W>(context, tables, &carried, spec, used, slot))
}

/// What is known of a round once its unitigs are joined.
#[derive(Serialize, Deserialize)]
struct Joined {
    rules: Rules,
    tally: Tally,
    join_rounds: u32,
}

fn run_with<const W: usize>(
    context: &Context,
    tables: &Tables,
    carried: &Carried,
    spec: RoundSpec,
    used: Use,
    slot: Slot,
) -> Result<Assembly> {
    let (team, k, cleans) = (context.team, spec.k, !context.options.unitigs);
    if let Some(saved) = slot.find()? {
        context.enter(k, Phase::CLEAN);
        let unitigs = Unitigs::restore(team, k, saved.share.len(), |index| (saved.read)(saved.share[index]))?;
        let (assembly, [found, expected]) = finish::<W>(context, unitigs, &saved.summary(), used, carried)?;
        if found == expected {
            return Ok(assembly);
        } else if team.rank() == 0 {
            tracing::warn!(
                "the restored unitigs fail their checksum, so they are built again; this is a bug or faulty memory"
            );
        }
    }
    let is_served = carried.contigs.is_none() && tables.served_round() == Some(spec);
    let input = Input { carried: carried.contigs.as_ref(), is_served, ..Input::new(context, &tables.regrouped) };
    let mut table = tables.for_input(&input);
    let of_bridges = Slot { key: digest(&(slot.key, "bridges")), ..slot };
    let mut bridges = of_bridges.find()?;
    let counted = table.count(&input, spec, bridges.as_ref().map(Checkpoint::summary))?;
    let rules = Rules { has_pairs: matches!(used, Use::Pairs(_)), ..counted.rules };
    context.enter(k, Phase::LINK);
    let counts = CountedTable { table: &table, plan: table.plan(), counted: &counted };
    if cleans && bridges.is_none() && context.tuning.is_under_churn {
        let (found, _) = thresh_graph::find_bridges::<W>(team, &table.fragments(), &rules, &counts)?;
        bridges =
            Some(of_bridges.save(&(counted.rules, &counted.tally), found.portions(), |index| found.portion(index))?);
    }
    let walks = cleans && bridges.is_none();
    let linked = thresh_graph::link::<W>(
        team,
        k,
        &table.fragments(),
        counted.fragment_words,
        walks.then_some((&rules, &counts)),
    )?;
    context.enter(k, Phase::JOIN);
    let (mut unitigs, join_rounds) = thresh_graph::join::<W>(team, linked)?;
    table.demote();
    if used != Use::NextRound {
        tables.regrouped.clear();
    }
    if let Some(Checkpoint { share, read, .. }) = bridges {
        unitigs.add_portions(team, share.len(), |index| read(share[index]))?;
    }
    let joined = Joined { rules, tally: counted.tally.clone(), join_rounds };
    if cleans {
        context.enter(k, Phase::CLEAN);
        if context.node.spans_hosts {
            slot.save(&joined, unitigs.portions(), |index| unitigs.portion(index))?;
        }
    }
    let (assembly, [found, expected]) = finish::<W>(context, unitigs, &joined, used, carried)?;
    context.verify("the k-mers in the contigs, with those removed,", found, expected).map(|()| assembly)
}

/// Makes the graph of the unitigs, and adds the round's figures to the carried ones. Also gives the k-mers that have come out of
/// the round, and those that went in.
fn finish<const W: usize>(
    context: &Context,
    unitigs: Unitigs,
    &Joined { ref rules, ref tally, join_rounds }: &Joined,
    used: Use,
    carried: &Carried,
) -> Result<(Assembly, [KmerChecksum; 2])> {
    let team = context.team;
    let ((graph, (kmers, changes)), survey) = if context.options.unitigs {
        let mut graph = unitigs.into_graph::<W>(team)?;
        graph.kept.extend(carried.kept(team)?);
        let kmers = team.all_reduce(graph.kmer_checksum(team)?, |a, b| a + b)?;
        ((graph, (kmers, Changes::default())), None)
    } else {
        let min_len = match used {
            Use::NextRound => None,
            Use::Contigs => Some(context.options.min_contig_len),
            Use::Pairs(_) => Some(0),
        };
        let mut graph = thresh_graph::clean::<W>(team, unitigs, rules, min_len)?;
        let revision = Revision::begin(context);
        let survey = matches!(used, Use::Pairs(_)).then(|| merge_alleles(context, &mut graph, rules)).transpose()?;
        revision.finish(context)?;
        (graph.finish(carried.kept(team)?)?, survey)
    };

    let solid = KmerChecksum { kmers: tally.solid, checksum: tally.solid_checksum };
    let balance = [kmers + changes.removed, carried.kmers + solid + changes.rescued];
    let mut statistics = carried.statistics.clone();
    if statistics.rounds.is_empty() {
        statistics.tally = tally.clone();
        statistics.first_graph = if used == Use::NextRound { earlier_graph(context, &graph, rules)? } else { None };
    }
    (statistics.last_spectrum, statistics.merged_kmers) = (tally.spectrum.clone(), changes.merged_kmers);
    statistics.rounds.push(Round {
        k: rules.k,
        min_count: rules.min_count,
        kmers_solid: tally.spectrum.at_least(rules.min_count),
        kmers_rescued: changes.rescued.kmers,
        kmers_removed: changes.removed.kmers,
        join_rounds,
        contigs: survey.as_ref().map_or(graph.ids().total(), |(survey, _)| survey.unitigs),
    });
    let surveyed = survey.map(|(survey, rules)| Surveyed {
        rules,
        substitutions: survey.substitutions(rules.copy_tenths),
        merged_bubbles: changes.merged_arms,
        depths: survey.depths,
    });
    Ok((Assembly { graph, rules: *rules, kmers, surveyed, statistics }, balance))
}

/// Derives the rules for the pairs from the depths of the unitigs, and merges alleles if those rules collapse them.
fn merge_alleles<const W: usize>(
    context: &Context,
    graph: &mut EditableGraph<W>,
    round @ &Rules { k, copy_tenths, .. }: &Rules,
) -> Result<(DepthSurvey, PairRules)> {
    let (survey, summary) = (graph.survey(copy_tenths)?, context.reads.summary);
    let rules = survey.rules(context.options, k, |k| summary.kmers(k)).after(round);
    if rules.merges_bubbles() {
        graph.merge_alleles(&rules)?;
    }
    Ok((survey, rules))
}

/// Gives the search for bridges access to the k-mer table. A partition is numbered with its shard in the high 32 bits,
/// and its position in that shard in the low 32 bits.
struct CountedTable<'a> {
    table: &'a Table,
    plan: &'a Plan,
    counted: &'a Counted,
}

fn number_of(Place { shard, partition }: Place) -> u64 {
    u64::from(shard) << 32 | u64::from(partition)
}

fn place_of(partition: u64) -> Place {
    Place { shard: (partition >> 32) as u32, partition: partition as u32 }
}

impl<const W: usize> KmerTable<W> for CountedTable<'_> {
    fn partition_of(&self, junction: Kmer<W>) -> u64 {
        number_of(self.plan.locate_junction(junction))
    }

    fn holder_of(&self, partition: u64) -> usize {
        self.counted.owners[place_of(partition).shard as usize]
    }

    fn open(&self, partition: u64, visit: &mut dyn FnMut(&mut Lookup<W>)) -> io::Result<()> {
        let (place, mut locator) = (place_of(partition), Locator::new(self.plan));
        self.table.resident(place.shard).open(place, |counts_at| {
            visit(&mut |junction| match locator.locate(junction) {
                owner if owner == place => Ok(counts_at(junction)),
                owner => Err(number_of(owner)),
            })
        })
    }

    fn prefetch(&self, partition: u64) {
        let place = place_of(partition);
        self.table.resident(place.shard).prefetch(place);
    }
}
