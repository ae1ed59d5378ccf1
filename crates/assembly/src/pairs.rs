//! The stage that joins the unitigs of the last graph into contigs by the read pairs.
//!
//! [`thresh_rules::pairs`] describes the steps, and [`thresh_pairs`] carries them out.

use std::cell::{Cell, RefCell, RefMut};

use serde::Serialize;
use thresh_dna::with_width;
use thresh_exchange::Result;
use thresh_graph::{Outline, Sequences, StoredContigs, UnitigGraph};
use thresh_pairs::{Batches, Figures, Hooks, Joined, LaneShare, Memo, PassStore, Passes, SavedPasses, Step};
use thresh_report::Pairing;
use thresh_rules::library::{GivenAs, end_lengths};
use thresh_rules::pairs::{PairRules, Unusable};
use thresh_rules::warning::Code;
use thresh_rules::{Haplotypes, Options};

use crate::checkpoint::{Role, Slot};
use crate::context::Context;
use crate::contigs::{Assembly, Finished, Surveyed};
use crate::count::revise_shares;
use crate::libraries::Libraries;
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
pub struct PairsMemo(RefCell<(u64, Memo)>);

impl PairsMemo {
    /// Forgets everything.
    pub fn clear(&self) {
        self.0.take();
    }

    /// A process runs one job, whose options are fixed. So the reads decide the graph, and all that is in the memo.
    fn for_reads(&self, digest: u64) -> RefMut<'_, Memo> {
        if self.0.borrow().0 != digest {
            self.0.replace((digest, Memo::default()));
        }
        RefMut::map(self.0.borrow_mut(), |(_, memo)| memo)
    }
}

/// Keeps the passes of extension as supplements to the checkpoint of the graph.
struct PassCheckpoints<'a> {
    context: &'a Context<'a>,
    /// Stands for the stage, and for one of its two joins.
    key: u64,
}

impl PassCheckpoints<'_> {
    fn slot(&self, passes: Passes) -> Slot<'_> {
        Slot {
            checkpoints: self.context.checkpoints,
            key: digest(&(self.key, passes.number())),
            role: Role::Supplement,
        }
    }
}

impl PassStore for PassCheckpoints<'_> {
    fn is_under_churn(&self) -> bool {
        self.context.tuning.is_under_churn
    }

    fn save(
        &self,
        passes: Passes,
        open: u64,
        parts: usize,
        part: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()> {
        self.slot(passes).save(&open, parts, part).map(drop)
    }

    fn find(&self, passes: Passes) -> Result<Option<SavedPasses>> {
        Ok(self.slot(passes).find()?.map(|found| SavedPasses {
            open: found.summary(),
            parts: found.share.len(),
            read: Box::new(move |index| (found.read)(found.share[index])),
        }))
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
    let (team, mut saved) = (context.team, SavedTasks::find(context, digest(&(key, context.options, lanes)))?);
    if let Some((outline, statistics)) = saved.note::<(Outline, _)>() {
        context.enter(assembly.rules.k, SPELL);
        let own = outline.own_chunks(team);
        if let Some(sequences) = outline.fill(team, |take| saved.restore(&own, take))? {
            return Assembly { statistics, ..assembly }.finish(context, sequences).map(Ok);
        } else if team.rank() == 0 {
            tracing::warn!(
                "the restored contigs fail their checksum, so they are spelt again; this is a bug or faulty memory"
            );
        }
    }
    let finished = join_and_measure(context, memo, assembly, key)?;
    if let Ok(Finished { sequences, statistics, .. }) = &finished
        && context.tuning.is_under_churn
    {
        sequences.save(team, |outline, chunks, piece| saved.save(&(outline, statistics), chunks, piece))?;
    }
    Ok(finished)
}

fn join_and_measure(
    context: &Context,
    memo: &PairsMemo,
    mut assembly: Assembly,
    key: u64,
) -> Result<Result<Finished, Unusable>> {
    let Surveyed { rules, substitutions, merged_bubbles } = assembly.surveyed.expect("the graph was built for pairs");
    context.enter(rules.k, ANCHOR);
    let long_reads = Cell::new(None);
    let finish = |contigs, alternates| {
        revise_shares(context)?;
        let Some(reads) = context.long_reads else {
            return Sequences::of_lists(context.team, &assembly.graph, contigs, alternates);
        };
        let (sequences, outcome) = reads.join(&assembly.graph, &rules, [contigs, alternates])?;
        long_reads.set(Some((reads, outcome)));
        Ok(sequences)
    };
    let joined = join(context, &assembly.graph, &rules, &memo.for_reads(context.reads.digest), key, &finish);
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
        median_insert: inserts.quartiles()[1],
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
    long_reads.get().inspect(|(reads, outcome)| reads.record(*outcome, &mut assembly.statistics));
    assembly.finish(context, sequences).map(Ok)
}

/// Takes the unitigs as the contigs, and orders them into scaffolds if there are mate pairs. The whole team must call this.
pub(crate) fn scaffold_unitigs(context: &Context, assembly: &mut Assembly) -> Result<Sequences> {
    let (team, k, summary) = (context.team, assembly.graph.k(), context.reads.summary);
    let graph = &assembly.graph;
    let rules =
        || graph.survey(team, assembly.rules.copy_tenths).map(|it| it.rules(context.options, k, |k| summary.kmers(k)));
    let (mut sequences, long_reads) = match context.long_reads {
        Some(reads) => {
            let (sequences, outcome) =
                reads.join(graph, &rules()?, [Sequences::list_unitigs(team, graph)?, Vec::new()])?;
            (sequences, Some((reads, outcome)))
        }
        None => (Sequences::of_unitigs(team, graph)?, None),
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
    long_reads.inspect(|(reads, outcome)| reads.record(*outcome, &mut assembly.statistics));
    Ok(sequences)
}

/// Measures the lanes in the contigs of which the anchors have not shown what they are.
fn settle_doubts(context: &Context, rules: &PairRules, sequences: &Sequences, libraries: &mut Libraries) -> Result<()> {
    let lanes = libraries.in_doubt();
    let measure =
        |batches: &Batches| thresh_pairs::measure_in_contigs(context.team, rules, batches, &sequences.contigs);
    libraries.add(&lanes, with_batches(context, rules.k, &lanes, measure)?);
    Ok(())
}

fn join(
    context: &Context,
    graph: &UnitigGraph,
    rules: &PairRules,
    memo: &Memo,
    key: u64,
    finish: &dyn Fn(Vec<StoredContigs>, Vec<StoredContigs>) -> Result<Sequences>,
) -> Result<Result<Joined, Unusable>> {
    let ordinary = context.reads.share.iter().filter(|&&it| context.reads.given_as(it) == GivenAs::Ordinary);
    let (ordinary_batches, saved) = (ordinary.clone().count(), SavedTasks::find(context, digest(&(key, "placed")))?);
    context.progress.expect(ordinary_batches);
    let (mut wanted, unsaved): (Vec<usize>, Vec<usize>) = ordinary.partition(|&&batch| saved.has(batch));
    wanted.retain(|&batch| !memo.placements.has(batch));
    saved.restore(&wanted, |at, record| memo.placements.take(context.team, wanted[at], record))?;
    let saved = RefCell::new(saved);
    let [first, second] = [0, 1].map(|join| PassCheckpoints { context, key: digest(&(key, join)) });
    let enter = |step| match step {
        Step::Recruit => {
            context.enter(rules.k, RECRUIT);
            context.progress.expect(ordinary_batches);
        }
        Step::Extend => context.enter(rules.k, EXTEND),
        Step::Spell => {
            // The index and the recruited reads have just been dropped, and nothing as large follows.
            context.team.pool().trim_spills();
            context.enter(rules.k, SPELL);
        }
    };
    let on_placed = || saved.borrow_mut().save(&(), unsaved.clone(), |at| memo.placements.record(unsaved[at]));
    let hooks = Hooks { announce: &enter, on_placed: &on_placed, finish };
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
        get: &get,
    })
}
