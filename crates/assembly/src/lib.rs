//! The assembly itself: the stages that take saved reads to contigs. [`assemble`] lists them in order.
//!
//! Every node of a team calls [`assemble`] at the same time, and works on its own share of the data. A stage is given
//! a [`Context`], which is all that it knows of the cluster: the team, the memory pool, this node's share of the
//! reads, a place for checkpoints, and a way to report progress.
//!
//! # Faults
//!
//! A stage does not handle faults. When a node is lost, every call that involves the team returns an error, which the
//! stage passes up with `?`. The remaining nodes then call [`assemble`] again. Stages whose output is in a checkpoint
//! are skipped, and the k-mer table counts only the shards that were lost. A job that was killed and is started again
//! resumes from its last checkpoint in the same way. If losses keep coming, the long stages also save their tasks, in `saved_tasks`.
//!
//! # Adding a stage
//!
//! 1. Write a module with a function from the output of the stage before to your own. It must be a pure function of
//!    that input, the reads and its options: the result may not depend on the number of nodes, on threads or on timing.
//!    Begin it with [`Context::enter`], and read the reads with [`Context::scan_reads`], or those of one role with [`Context::reads_of`].
//! 2. Add `.then(name, options, function)` to a chain. Any crate can add to that of [`stages`], or begin another that ends in
//!    [`Finished`]. Stages that join contigs before they are sorted go into `drafts`.
//!    `options` are all the options that affect its output.
//!    Take them from a pattern that names every field of `Options`, so that a new option does not compile until it is dealt with.
//! 3. Add `.checkpoint(save, load)` after it, if saving its output costs less than computing it again, or `.supplement`
//!    if later stages still need the checkpoint before it. [`SavedSequences`] saves contigs in that way.
//! 4. If it changes the contigs, put its rules in the `rules` crate, and write a plain version of it for the `reference`
//!    crate. The tests compare the two byte for byte.
//!
//! Trimming comes before all stages, and is not in their chain: [`TrimmedReads`] wraps the saved reads before the
//! [`Context`] is made, so that no stage has to know of it. Beneath that, [`SplitReads`] withholds the reads that are not counted.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod beside_overlaps;
mod carry;
mod checkpoint;
mod context;
mod contigs;
mod count;
mod drafts;
mod hifi;
mod lanes;
mod libraries;
mod long_reads;
mod measure;
mod memory;
mod paired_batches;
mod pairs;
mod piles;
mod progress;
mod reads;
mod regroup;
mod round;
mod sample_memo;
mod saved_sequences;
mod saved_tasks;
mod scaffolds;
mod second_genome;
mod series;
mod sketch;
mod spelt;
mod stage;
mod trim;
mod unpaired;

use std::sync::Arc;

use thresh_dna::Spectrum;
use thresh_exchange::{Result, Urgency};
use thresh_graph::Sequences;
use thresh_rules::hifi::TooNoisy;
use thresh_rules::pairs::Unusable;
use thresh_rules::warning::Code;
use thresh_rules::{Checked, RoundSpec};

use crate::carry::Carried;
pub use crate::checkpoint::{Checkpoint, Checkpoints, Portions, Role, Slot, digest, save_value};
pub use crate::context::roles::{RoleReads, SplitReads};
pub use crate::context::{Context, Node, Tuning};
use crate::contigs::{Assembly, Sample};
pub use crate::contigs::{Finished, Lengths, Statistics};
pub use crate::count::{
    CountedReads, EarlyStart, HeadStart, KmerList, ReadSoFar, ServedShards, Tables, share_by_capacity,
};
pub use crate::measure::{lengths, measure};
pub use crate::memory::{Workload, mebibytes};
pub use crate::pairs::PairsMemo;
pub use crate::progress::{Course, Phase, Progress};
pub use crate::reads::{BatchStore, Lane, LoneBatches, Reads};
pub use crate::regroup::RegroupedStore;
use crate::round::Use;
pub use crate::sample_memo::SampleMemo;
pub use crate::saved_sequences::SavedSequences;
pub use crate::saved_tasks::SavedTasks;
pub use crate::series::LocalSample;
pub use crate::stage::Stage;
pub use crate::trim::{TailCache, TrimmedReads};

/// Assembles the reads. Gives this node's share of the contigs, and of the graph that they were made from. The whole team
/// must call this.
///
/// Pairs join the unitigs of the graph into contigs, and order those into scaffolds. Without pairs, or if they turn out
/// not to be of a short-insert library, the unitigs themselves are the contigs. Mate pairs order the contigs in either case.
pub fn assemble(context: &Context, sampled: &SampleMemo, tables: &Tables, memo: &PairsMemo) -> Result<Finished> {
    stages(context, sampled, tables, memo).run()
}

/// Assembles the [long reads](SplitReads::for_overlaps) of a job by their overlaps, unless they are too noisy. What only its short
/// reads have becomes alternates. The whole team must call this.
pub fn assemble_by_overlaps(
    long: &Context,
    split: &SplitReads,
    tails: &TailCache,
    sampled: &SampleMemo,
    tables: &Tables,
) -> Result<Result<Finished, TooNoisy>> {
    let mut finished = hifi::assemble_hifi(long)?;
    if let Ok(Finished { sequences, statistics, .. }) = &mut finished {
        if !split.shows_long_reads() {
            beside_overlaps::complete(sequences, &split.context(), tails, sampled, tables)?;
        }
        statistics.lookup_k = tables.served_round().map(|round| round.k);
    }
    Ok(finished)
}

/// The same as [`assemble`], as a chain that has not run yet, to which further stages can be added.
pub fn stages<'a>(
    context: &'a Context,
    sampled: &'a SampleMemo,
    tables: &'a Tables,
    memo: &'a PairsMemo,
) -> Stage<'a, Finished> {
    Stage::of_chains(context, "short reads", || {
        let mut finished = run_stages(context, sampled, tables, memo)?;
        finished.statistics.warnings.extend(unpaired::find_mates(context, &finished.graph)?);
        Ok(finished)
    })
}

fn run_stages(context: &Context, sampled: &SampleMemo, tables: &Tables, memo: &PairsMemo) -> Result<Finished> {
    let ((series, sample), mut warnings) = (series::choose(context, sampled)?, Vec::new());
    let lookup_k = tables.served_round().map(|round| round.k);
    if let Some(rounds) = &series.with_pairs {
        context.progress.set_course(course(context, rounds, true));
        let graph = build_graph(context, tables, rounds, sample.as_ref(), Use::Pairs(context.options.haplotypes));
        let join = |graph, key| pairs::run(context, memo, graph, key);
        let verdict = graph.slot("unusable pairs", Role::Replacement);
        match unless_unusable(verdict, graph.then_with_key("pairs", pairs::options(context.options), join))? {
            Ok(mut finished) => {
                (finished.statistics.sample, finished.statistics.lookup_k) = (sample, lookup_k);
                return Ok(finished);
            }
            Err(unusable) => {
                warnings.extend((context.reads.ordinary().pairs > 0).then(|| Code::UnusedPairs.saying(unusable)))
            }
        }
    }
    context.progress.set_course(course(context, &series.without_pairs, false));
    let finish = |mut assembly: Assembly, key| {
        context.team.catch_up_with(Urgency::High)?;
        context.team.pool().trim_spills();
        assembly.statistics.warnings.extend(warnings);
        if !context.options.unitigs {
            return drafts::without_pairs(context, assembly, key);
        }
        let sequences = Sequences::plain_unitigs(&assembly.graph);
        assembly.finish(context, sequences)
    };
    let graph = build_graph(context, tables, &series.without_pairs, sample.as_ref(), Use::Contigs);
    let mut finished = graph.then_with_key("contigs", context.options, finish).run()?;
    (finished.statistics.sample, finished.statistics.lookup_k) = (sample, lookup_k);
    Ok(finished)
}

/// Runs the stages for pairs, unless an earlier team has found that those cannot be used. Their checkpoints would replace the ones
/// that have been made without pairs since.
fn unless_unusable(verdict: Slot, stages: Stage<Result<Finished, Unusable>>) -> Result<Result<Finished, Unusable>> {
    if let Some(saved) = verdict.find()? {
        return Ok(Err(saved.summary()));
    }
    match stages.run()? {
        Ok(finished) => Ok(Ok(finished)),
        Err(unusable) => save_value(unusable, verdict).map(Err),
    }
}

fn course(context: &Context, rounds: &[RoundSpec], uses_pairs: bool) -> Course {
    Course {
        ks: rounds.iter().map(|round| round.k).collect(),
        cleans: !context.options.unitigs,
        uses_pairs,
        long_per_mille: long_reads::per_mille(context),
        orders: context.has_hic(),
        ..Course::default()
    }
}

/// The stages that build the graph for one use, from the rounds that the `sample` has chosen.
///
/// If the graph refutes the guess behind them, it is built once more before it is saved. That is a part of the same stage, so it
/// needs no record of its own. The rounds that stay as they were are found in their checkpoint, and the reads are counted again
/// only for another k or threshold.
fn build_graph<'a>(
    context: &'a Context,
    tables: &'a Tables,
    guessed: &'a [RoundSpec],
    sample: Option<&'a Sample>,
    used: Use,
) -> Stage<'a, Assembly> {
    let graph = run_rounds(context, tables, guessed, used);
    let Some(sample) = sample else { return graph };
    let check = move |mut assembly: Assembly| {
        let (Checked { copy_tenths, fits_size }, has_pairs) = (sample.check(context, &assembly)?, used != Use::Contigs);
        assembly.statistics.fits_size = fits_size;
        let Some(rounds) = sample.corrected(context, guessed, has_pairs, copy_tenths) else { return Ok(assembly) };
        drop(assembly);
        if let (0, Some(&RoundSpec { k, copy_tenths: Some(copy_tenths), .. })) = (context.team.rank(), rounds.last()) {
            let depth = copy_tenths as f64 / 10.0;
            tracing::info!(
                "one copy has a depth of {depth:.1} at k={k}, unlike the early guess, so the graph is built again"
            );
        }
        context.progress.set_course(course(context, &rounds, has_pairs));
        let mut assembly = run_rounds(context, tables, &rounds, used).run()?;
        assembly.statistics.fits_size = fits_size;
        Ok(assembly)
    };
    graph
        .then("check the guess", series::key_options(context.options), check)
        .checkpoint_behind(contigs::save, contigs::load)
        .then("free the table", (), |assembly| tables.free().map(|()| assembly))
}

/// There is one round for each k. A round counts the k-mers, builds the graph of unitigs and cleans it, and its unitigs
/// are carried into the next round to bridge the gaps that a greater k would otherwise leave.
fn run_rounds<'a>(context: &'a Context, tables: &'a Tables, rounds: &[RoundSpec], used: Use) -> Stage<'a, Assembly> {
    let options = round::options(context.options);
    let mut carried = Stage::first(context, Carried::default());
    if let RoundSpec { k, piling: Some(piling), .. } = rounds[0] {
        carried = carried
            .then("piles", (piling, k), move |_| {
                piles::gather(context, &tables.regrouped, &mut tables.marks.borrow_mut(), piling, k)
            })
            .checkpoint(|piles, slot| carry::save_piles(context.team, piles, slot), carry::load);
    }
    for (&spec, &next) in rounds.iter().zip(&rounds[1..]) {
        carried = carried
            .then_with_key("round", (spec, next.k, options), move |carried, key| {
                round::run(context, tables, carried, spec, Use::NextRound, key)
            })
            .checkpoint(move |assembly, slot| carry::save(context, assembly, next.k, slot), carry::load);
    }
    let last = *rounds.last().expect("there is at least one round");
    carried.then_with_key("last round", (last, options, used), move |carried, key| {
        round::run(context, tables, carried, last, used, key)
    })
}

/// Counts the reads at the first k, and gives the shards from which this node answers lookups. The whole team must
/// call this, each time that the team has changed. Only the shards that no member holds are counted again.
pub fn count_for_lookups(context: &Context, sampled: &SampleMemo, tables: &Tables) -> Result<ServedShards> {
    tables.serve(context, series::choose(context, sampled)?.0.first_round())
}

/// Counts the reads at one k, so that about `kmers` other k-mers can be looked up. The whole team must call this, each time
/// that the team has changed. Only the shards that no member holds are counted again.
pub fn count_for_comparison(context: &Context, tables: &Tables, k: usize, kmers: u64) -> Result<CountedReads> {
    tables.count_for_comparison(context, k, kmers)
}

/// Counts the reads at one k. Gives the spectrum of all, and this node's k-mers that reach the threshold of the options, or the least
/// threshold if that is not given. The whole team must call this, and again counts only the shards that no member holds.
pub fn count_for_saving(context: &Context, tables: &Tables, k: usize) -> Result<(Spectrum, Vec<Arc<KmerList>>)> {
    tables.count_for_saving(context, k)
}
