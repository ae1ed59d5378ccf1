//! The stage that joins the unitigs of the last graph into contigs by the read pairs.
//!
//! [`thresh_rules::pairs`] describes the steps, and [`thresh_pairs`] carries them out.

mod saved;

use std::cell::{Ref, RefCell};

use serde::Serialize;
use thresh_exchange::{Result, Urgency};
use thresh_graph::Sequences;
use thresh_pairs::{Batches, Figures, Input, Joiner, Memo, Step, Totals};
use thresh_report::Pairing;
use thresh_rules::library::GivenAs;
use thresh_rules::pairs::distant::DistantPairs;
use thresh_rules::pairs::{Inserts, PairRules, Unusable};
use thresh_rules::warning::Code;
use thresh_rules::{Haplotypes, Options};

use self::saved::{PassCheckpoints, TaskWaypoints};
use crate::checkpoint::digest;
use crate::context::Context;
use crate::contigs::{Assembly, Finished, MeasureMemo, Surveyed};
use crate::drafts;
use crate::paired_batches::with_batches;
use crate::progress::Phase;
use crate::saved_sequences::SavedSequences;
use crate::saved_tasks::SavedTasks;
use crate::scaffolds::{self, Scaffolded};
use crate::spelt::{Draft, Spelt};
use crate::stage::Stage;

/// The k-mers near the ends of the unitigs are indexed, while the copies of the graph travel.
const INDEX: Phase = Phase::named("index");
/// Reads are looked up in the unitigs.
const ANCHOR: Phase = Phase::named("anchor");
/// They are sent to the ends that they reach over.
const RECRUIT: Phase = Phase::named("recruit");
/// The ends of unitigs are extended and joined.
const EXTEND: Phase = Phase::named("extend");

/// What one node remembers of this stage. The node passes the same value to each attempt at the assembly.
#[derive(Default)]
pub struct PairsMemo(RefCell<(u64, (Memo, MeasureMemo))>);

impl PairsMemo {
    /// Forgets everything.
    pub fn clear(&self) {
        self.0.take();
    }

    /// A process runs one job, whose options are fixed. So the reads decide the graph, and all that is in the memo.
    fn for_reads(&self, digest: u64) -> Ref<'_, (Memo, MeasureMemo)> {
        if self.0.borrow().0 != digest {
            self.0.replace((digest, Default::default()));
        }
        Ref::map(self.0.borrow(), |(_, memos)| memos)
    }
}

/// What the pairs have made of a graph.
struct Joined<'a> {
    scaffolded: Scaffolded<'a>,
    inserts: Inserts,
    /// The pairs that were found to lie far apart, if they were left out.
    distant: Option<DistantPairs>,
}

/// The options that the contigs depend on, apart from those of the graph.
pub(crate) fn options(options: &Options) -> impl Serialize {
    let Options {
        haplotypes,
        min_contig_len,
        ks: _,
        min_count: _,
        unitigs: _,
        gfa: _,
        trim: _,
        single: _,
        genome_size: _,
        copy_depth_tenths: _,
        prefix: _,
    } = *options;
    (haplotypes, min_contig_len)
}

/// Gives this node's share of the contigs and alternates, or the reason why the pairs cannot be used. The whole team must call this.
pub(crate) fn run(
    context: &Context,
    memo: &PairsMemo,
    assembly: Assembly,
    key: u64,
) -> Result<Result<Finished, Unusable>> {
    // The statistics name the lanes.
    let lanes = Vec::from_iter(context.reads.lanes.iter().map(|it| (&it.files, it.place, it.given_as as u8)));
    let saved = SavedSequences {
        context,
        k: assembly.rules.k,
        key: digest(&(key, context.options, lanes)),
        are_always_saved: false,
    };
    if let Some((sequences, statistics)) = saved.restore()? {
        let measured = Some(memo.for_reads(context.reads.digest).1.clone());
        return Ok(Ok(Finished { measured, ..Assembly { statistics, ..assembly }.finish(context, sequences)? }));
    }
    let finished = join_and_measure(context, memo, assembly, [key, saved.key])?;
    if let Ok(Finished { sequences, statistics, .. }) = &finished {
        saved.save(sequences, || Ok(statistics))?;
    }
    Ok(finished)
}

/// The second of the `keys` stands for the lanes too.
fn join_and_measure(
    context: &Context,
    memo: &PairsMemo,
    mut assembly: Assembly,
    keys: [u64; 2],
) -> Result<Result<Finished, Unusable>> {
    let surveyed = assembly.surveyed.clone().expect("the graph was built for pairs");
    let (rules, mate_lanes) = (&surveyed.rules, context.reads_of(GivenAs::MatePairs).lanes);
    context.enter(rules.k, INDEX);
    let joined = with_batches(context, rules.k, &mate_lanes, |batches| {
        join(context, &assembly, rules, batches, &memo.for_reads(context.reads.digest).0, keys)
    });
    let Joined { scaffolded, inserts, distant } = match joined? {
        Ok(joined) => joined,
        Err(unusable) => {
            memo.clear();
            return Ok(Err(unusable));
        }
    };
    assembly.statistics.pairing = Some(describe(context, &surveyed, &inserts, scaffolded.draft.figures));
    assembly.statistics.warnings.extend(Code::DistantMates.if_any(distant));
    drafts::finish(context, assembly, scaffolded).map(Ok)
}

/// Runs the stages from the graph to the scaffolds. If many of the pairs lie far apart in the contigs, those are made again without them.
fn join<'a>(
    context: &Context<'a>,
    assembly: &Assembly,
    rules: &PairRules,
    batches: &Batches,
    memo: &Memo,
    [key, with_lanes]: [u64; 2],
) -> Result<Result<Joined<'a>, Unusable>> {
    let (team, totals, given_rules) = (context.team, &Totals::default(), || Ok(*rules));
    let placements = RefCell::new(SavedTasks::find(context, digest(&(with_lanes, "placed")))?);
    let waypoints = &TaskWaypoints { context, batches: batches.numbers, memo: &memo.placements, placements };
    let [store, second_store] = &[0, 1].map(|join| PassCheckpoints { context, key: digest(&(key, join)) });
    let input = Input { graph: &assembly.graph, rules, batches, memo, store, waypoints, totals };
    team.hurry(Urgency::High);
    let on_indexed = || {
        team.catch_up_with(Urgency::High)?;
        context.enter(rules.k, ANCHOR);
        context.progress.expect(batches.numbers.len());
        Ok(())
    };
    let joiner = match Joiner::after_index(team, input, on_indexed)? {
        Ok(joiner) => joiner,
        Err(unusable) => return Ok(Err(unusable)),
    };
    let scaffold = |joiner: &Joiner, contigs: Stage<Draft<Sequences>>| {
        let stage = contigs.then("scaffolds", (), |draft| scaffolds::by_pairs(context, rules, joiner, draft));
        Ok(Joined { scaffolded: stage.run()?, inserts: joiner.inserts.clone(), distant: joiner.distant })
    };
    let draft =
        drafts::to_sequences(context, assembly, &given_rules, spell(context, &joiner, batches, rules.k, with_lanes))
            .supplement(
                |draft, key| saved::save_draft(context, rules.k, key, draft, totals),
                |key| saved::restore_draft(context, rules.k, key),
            )
            .run()?;
    let Some(distant) = joiner.find_distant_pairs(team, &draft.sequences.contigs)? else {
        return scaffold(&joiner, Stage::within(context, with_lanes, draft)).map(Ok);
    };
    drop(draft);
    joiner.without(team, distant, second_store, |second| {
        let spelt = spell(context, &second, batches, rules.k, digest(&(with_lanes, "without distant pairs")));
        scaffold(&second, drafts::to_sequences(context, assembly, &given_rules, spelt))
    })
}

/// The first stage, in which the pairs join the unitigs.
fn spell<'a>(
    context: &'a Context,
    joiner: &'a Joiner,
    batches: &'a Batches,
    k: usize,
    key: u64,
) -> Stage<'a, Draft<Spelt>> {
    let announce = move |step| match step {
        Step::Recruit => {
            context.enter(k, RECRUIT);
            context.progress.expect(batches.numbers.len());
        }
        Step::Extend => context.enter(k, EXTEND),
        Step::Spell => {
            // The index and the recruited reads have just been dropped, and nothing as large follows.
            context.team.pool().trim_spills();
            context.enter(k, Phase::SPELL);
        }
    };
    Stage::within(context, key, ()).then("join", (), move |()| {
        let ([contigs, alternates], figures) = joiner.spell(context.team, &announce)?;
        Ok(Draft { sequences: Spelt { contigs, alternates, are_unitigs: false }, figures, long_reads: None })
    })
}

/// What the pairs have shown and done, for the report.
fn describe(context: &Context, surveyed: &Surveyed, inserts: &Inserts, figures: Figures) -> Pairing {
    let &Surveyed {
        rules, substitutions: [half_depth_substitutions, full_depth_substitutions], merged_bubbles, ..
    } = surveyed;
    let Figures { anchors, repeats, alleles, joined_ends, .. } = figures;
    Pairing {
        shortest_insert: *inserts.ranges[0].start() as u64,
        median_insert: inserts.quartiles[1],
        longest_insert: inserts.longest as u64,
        insert_ranges: inserts.ranges.iter().map(|range| [*range.start() as u64, *range.end() as u64]).collect(),
        inward_percent: inserts.inward_percent,
        insert_sizes: inserts.sizes.rows().collect(),
        single_copy_depth: rules.copy_tenths as f64 / 10.0,
        half_depth_substitutions,
        full_depth_substitutions,
        collapsed_alleles: rules.collapses && (rules.is_heterozygous || context.options.haplotypes != Haplotypes::Auto),
        merged_bubbles,
        anchors,
        repeats,
        alleles,
        joins: joined_ends / 2,
    }
}
