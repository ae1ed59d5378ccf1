//! The stage that joins the unitigs of the last graph into contigs by the read pairs.
//!
//! [`thresh_rules::pairs`] describes the steps, and [`thresh_pairs`] carries them out.

mod saved;

use std::cell::{Cell, Ref, RefCell};

use serde::Serialize;
use thresh_dna::with_width;
use thresh_exchange::Result;
use thresh_graph::{Sequences, StoredContigs, UnitigGraph};
use thresh_pairs::{Batches, Figures, Hooks, Joined, LaneShare, Memo, Step};
use thresh_report::Pairing;
use thresh_rules::library::{GivenAs, end_lengths};
use thresh_rules::pairs::{PairRules, Unusable};
use thresh_rules::warning::Code;
use thresh_rules::{Haplotypes, Options};

use self::saved::{PassCheckpoints, SavedSequences, TaskWaypoints};
use crate::context::Context;
use crate::contigs::{Assembly, Finished, Surveyed};
use crate::count::revise_shares;
use crate::libraries::Libraries;
use crate::long_reads::Outcome;
use crate::measure::MeasureMemo;
use crate::progress::Phase;
use crate::saved_tasks::SavedTasks;
use crate::stage::digest;

/// Reads are looked up in the unitigs.
const ANCHOR: Phase = Phase::named("anchor");
/// They are sent to the ends that they reach over.
const RECRUIT: Phase = Phase::named("recruit");
/// The ends of unitigs are extended and joined.
const EXTEND: Phase = Phase::named("extend");
/// The chains of joined unitigs are spelt out as contigs.
const SPELL: Phase = Phase::named("spell");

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
    let Surveyed { rules, substitutions, merged_bubbles } = assembly.surveyed.expect("the graph was built for pairs");
    context.enter(rules.k, ANCHOR);
    let long_reads = Cell::new(None);
    let finish = |contigs, alternates| {
        revise_shares(context)?;
        let sequences = match context.reads_of(GivenAs::LongReads).is_empty() {
            true => Sequences::of_lists(context.team, &assembly.graph, contigs, alternates)?,
            false => {
                let (sequences, outcome) =
                    crate::long_reads::join(context, &assembly.graph, &rules, [contigs, alternates])?;
                long_reads.set(Some(outcome));
                sequences
            }
        };
        // They may be saved next, and damaged ones would then fail every later run too.
        assembly.verify(context, &sequences).map(|()| sequences)
    };
    let joined =
        join(context, &assembly.graph, &rules, &memo.for_reads(context.reads.digest).0, keys, &long_reads, &finish);
    if matches!(joined, Ok(Err(_))) {
        memo.clear();
    }
    let Joined { sequences, inserts, mate_libraries, distant, lanes, figures, totals } = match joined? {
        Ok(joined) => joined,
        Err(unusable) => return Ok(Err(unusable)),
    };
    totals.iter().try_for_each(|total| context.verify(total.what, total.found, total.expected))?;
    let Figures { anchors, repeats, alleles, joined_ends, in_graph, accounted_for } = figures;
    context.verify("the k-mers in the contigs, with those left out,", accounted_for, in_graph)?;

    let [half_depth_substitutions, full_depth_substitutions] = substitutions;
    let pairing = Pairing {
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
    };
    assembly.statistics.pairing = Some(pairing);
    assembly.statistics.warnings.extend(Code::DistantMates.if_any(distant));
    let mut libraries = Libraries::new(&context.reads, Some(lanes));
    libraries.add(&context.reads.lanes_given_as(GivenAs::MatePairs), mate_libraries);
    settle_doubts(context, &rules, &sequences, &mut libraries)?;
    libraries.record(&mut assembly.statistics);
    long_reads.get().inspect(|outcome| outcome.record(context, &mut assembly.statistics));
    assembly.finish(context, sequences).map(Ok)
}

/// Takes the unitigs as the contigs, and orders them into scaffolds if there are mate pairs. The whole team must call this.
pub(crate) fn scaffold_unitigs(context: &Context, assembly: &mut Assembly) -> Result<Sequences> {
    let (team, k, summary) = (context.team, assembly.graph.k(), context.reads.summary);
    let graph = &assembly.graph;
    let rules =
        || graph.survey(team, assembly.rules.copy_tenths).map(|it| it.rules(context.options, k, |k| summary.kmers(k)));
    let (mut sequences, long_reads) = match context.reads_of(GivenAs::LongReads).is_empty() {
        false => {
            let (sequences, outcome) = crate::long_reads::join(
                context,
                graph,
                &rules()?,
                [Sequences::list_unitigs(team, graph)?, Vec::new()],
            )?;
            (sequences, Some(outcome))
        }
        true => (Sequences::of_unitigs(team, graph)?, None),
    };
    let (mut libraries, mate_lanes) =
        (Libraries::new(&context.reads, None), context.reads.lanes_given_as(GivenAs::MatePairs));
    if !mate_lanes.is_empty() || !libraries.in_doubt().is_empty() {
        context.enter(k, SPELL);
        let rules = rules()?;
        if !mate_lanes.is_empty() {
            let scaffold =
                |batches: &Batches| thresh_pairs::scaffold_by_mate_pairs(team, &rules, batches, &mut sequences);
            let (measured, totals) = with_batches(context, k, &mate_lanes, scaffold)?;
            totals.iter().try_for_each(|total| context.verify(total.what, total.found, total.expected))?;
            libraries.add(&mate_lanes, measured);
        }
        settle_doubts(context, &rules, &sequences, &mut libraries)?;
    }
    libraries.record(&mut assembly.statistics);
    long_reads.inspect(|outcome| outcome.record(context, &mut assembly.statistics));
    Ok(sequences)
}

/// Measures the lanes in the contigs of which the anchors have not shown what they are.
fn settle_doubts(context: &Context, rules: &PairRules, sequences: &Sequences, libraries: &mut Libraries) -> Result<()> {
    /// Each has several histograms on every thread, which are not in the pool.
    const LANES_AT_ONCE: usize = 48;
    let measure =
        |batches: &Batches| thresh_pairs::measure_in_contigs(context.team, rules, batches, &sequences.contigs);
    for lanes in libraries.in_doubt().chunks(LANES_AT_ONCE) {
        libraries.add(lanes, with_batches(context, rules.k, lanes, measure)?);
    }
    Ok(())
}

fn join(
    context: &Context,
    graph: &UnitigGraph,
    rules: &PairRules,
    memo: &Memo,
    [key, with_lanes]: [u64; 2],
    long_reads: &Cell<Option<Outcome>>,
    finish: &dyn Fn(Vec<StoredContigs>, Vec<StoredContigs>) -> Result<Sequences>,
) -> Result<Result<Joined, Unusable>> {
    let ordinary = context.reads.share.iter().filter(|&&it| context.reads.given_as(it) == GivenAs::Ordinary);
    let batches = &Vec::from_iter(ordinary.copied());
    context.progress.expect(batches.len());
    let waypoints = TaskWaypoints {
        context,
        batches,
        memo: &memo.placements,
        placements: RefCell::new(SavedTasks::find(context, digest(&(with_lanes, "placed")))?),
        contigs: SavedSequences {
            context,
            k: rules.k,
            key: digest(&(with_lanes, "contigs")),
            are_always_saved: context.node.spans_hosts,
        },
        long_reads,
    };
    let [first, second] = [0, 1].map(|join| PassCheckpoints { context, key: digest(&(key, join)) });
    let enter = |step| match step {
        Step::Recruit => {
            context.enter(rules.k, RECRUIT);
            context.progress.expect(batches.len());
        }
        Step::Extend => context.enter(rules.k, EXTEND),
        Step::Spell => {
            // The index and the recruited reads have just been dropped, and nothing as large follows.
            context.team.pool().trim_spills();
            context.enter(rules.k, SPELL);
        }
    };
    let hooks = Hooks { announce: &enter, waypoints: &waypoints, finish };
    with_batches(
        context,
        rules.k,
        &context.reads.lanes_given_as(GivenAs::MatePairs),
        |batches| with_width!(rules.k, W => thresh_pairs::contigs::<W>(context.team, graph, rules, batches, memo, [&first, &second], &hooks)),
    )
}

/// Gives `work` this node's ordinary batches as pairs for a graph at this k, and its share of the lanes that are to be placed
/// in the contigs.
fn with_batches<T>(context: &Context, k: usize, in_contigs: &[usize], work: impl FnOnce(&Batches) -> T) -> T {
    let (reads, progress) = (&context.reads, context.progress);
    let share = |&lane: &usize| LaneShare { numbers: reads.share_of(lane).to_vec(), all: reads.lengths[lane] };
    let ordinary = reads.lanes.iter().filter(|lane| lane.given_as == GivenAs::Ordinary);
    let with_two_ends = reads.ordinary().with_two_ends();
    let get = |number| {
        let batch = reads.store.get(number)?;
        progress.advance();
        Ok(match batch.is_paired() {
            true => batch,
            false => batch.ends_as_pairs(|len| with_two_ends.contains(&len), |len| end_lengths(len, k)),
        })
    };
    work(&Batches {
        numbers: &Vec::from_iter(reads.share.iter().copied().filter(|&it| reads.given_as(it) == GivenAs::Ordinary)),
        all_batches: ordinary.map(|lane| lane.batches.len()).sum(),
        looks_ligated: reads.ordinary().looks_ligated(),
        all_pairs: reads.ordinary_pairs(context.options),
        mate_libraries: &Vec::from_iter(in_contigs.iter().map(share)),
        lane_of: &|number| reads.lane_of(number),
        may_move: true,
        get: &get,
    })
}
