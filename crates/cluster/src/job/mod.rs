//! The program that every member of a team runs: save the reads, assemble them, and publish the contigs.
//!
//! Each epoch runs it from the top. Each step begins by asking what the members already hold, and does only what is
//! missing. Starting, recovering from a fault and resuming after a restart are thus the same code.
//!
//! The assembly itself is in the `assembly` crate, which knows nothing of the cluster. This module supplies what its
//! stages need: the saved batches (`reads`), a place for their outputs (`checkpoints`) and a way to report progress.
//! Only this file sees the whole [`EpochContext`], from which each step is given the parts that it needs.

mod checkpoints;
mod chromosomes;
pub mod context;
mod epoch;
mod genomes;
mod ingest;
pub(crate) mod node_context;
mod preflight;
mod publish;
mod reads;
mod sharing;
mod tables;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use thresh_assembly::{
    Context, PairsMemo, Progress, SampleMemo, ServedShards, SplitReads, Stage, Tables, TailCache, TrimmedReads,
};
use thresh_exchange::{Interrupted, Result};

pub(crate) use self::checkpoints::IncomingCopies;
use self::context::{OutState, QueryIndex};
pub(crate) use self::epoch::EpochContext;
use self::genomes::Genomes;
use self::ingest::{FileCache, StreamBindings};
use self::publish::{Confirmed, OutFolder, PUBLISHING_STAGE, Publisher};
pub(crate) use self::sharing::LatestBacklog;
use crate::protocol::directory::Directory;
use crate::protocol::job_state::{Outcome, Stop};
use crate::protocol::messages::{Phase, State};
use crate::task::Task;

/// What a node keeps in memory from one epoch to the next. Losing it costs only time.
#[derive(Default)]
pub(crate) struct Cache {
    files: FileCache,
    tails: TailCache,
    genomes: genomes::Memory,
    pooled: Pooled,
}

/// All of the [`Cache`] that is in the node's pool, and so may be spilled.
#[derive(Default)]
struct Pooled {
    sample: SampleMemo,
    tables: Tables,
    pairs: PairsMemo,
}

/// Runs the job as far as this team can take it.
pub(crate) fn run(context: &EpochContext, bindings: StreamBindings, cache: &mut Cache) -> Result<()> {
    let result = run_steps(context, bindings, cache);
    // An error of this node's own may mean that something which it has spilled cannot be read back.
    if matches!(result, Err(Interrupted::Local(_))) {
        cache.pooled = Pooled::default();
        context.member.team.pool().trim_spills();
    }
    result
}

fn run_steps(context: &EpochContext, bindings: StreamBindings, cache: &mut Cache) -> Result<()> {
    let EpochContext { node, member, updates, reporter, .. } = context;
    if node.config.spec.serve {
        node.first_out.get_or_init(|| OutState::of(&node.config.out));
    }
    let (spec, phases, publisher) = (&node.config.spec, context.phases(), context.publisher());
    if !member.spares_disk() {
        node.disk.note_team(member.view.epoch, if member.view.spans_hosts() { 2 } else { 1 });
    }
    preflight::check(&member.team, &node.config, updates, reporter)?;
    preflight::protect_inputs(&member.team, (&node.config, node.stamper), updates, reporter)?;
    preflight::check_host_names(member, &node.config, &*node.network, updates, reporter)?;
    let set_aside = |reads| preflight::set_aside_memory(&member.team, &node.config, updates, reporter, reads);
    drop(set_aside(None)?);
    phases.enter(0, Phase::INGEST);
    let (mut checkpoints, mut genomes) = (None, None);
    let mut save_genomes = || {
        let Some(spec) = spec.task.fasta().filter(|_| genomes.is_none()) else { return Ok(None) };
        let opened = checkpoints.take().map_or_else(|| context.open_checkpoints(), Ok)?;
        let (config, stamper, has_compared) = (&*node.config, node.stamper, &node.has_compared_assemblies);
        let saver = Genomes { phases, config, spec, checkpoints: checkpoints.insert(opened), stamper, has_compared };
        Ok(saver.save(&mut cache.genomes)?.map(|saved| genomes = Some(saved)).err())
    };
    let (mut reads, head_start) = context.ingest().run(bindings, &mut cache.files, &cache.tails, &mut save_genomes)?;
    let (genomes, versions) = genomes.map(|it| (it.checkpoint, it.versions)).unzip();
    reads.provenance.assemblies = versions.unwrap_or_default();
    reporter.have_all_reads();
    node.attempts.fetch_add(1, Relaxed);
    let reads = if spec.options.single { reads.unpaired() } else { reads };
    cache.pooled.tables.set_head_start(reads.manifest, head_start.filter(|_| !reads.is_unpaired));
    let _unforeseen = set_aside(Some(&reads))?;
    let (saved_reads, checkpoints) =
        (context.saved_reads(&reads), checkpoints.map_or_else(|| context.open_checkpoints(), Ok)?);
    reporter.hand_over(true);
    let untrimmed = context.for_stages(&saved_reads, &checkpoints, &phases);
    thresh_assembly::share_by_capacity(&untrimmed);
    let pooled = &mut cache.pooled;
    let saved = || genomes.as_ref().expect("this task has genomes");
    match &spec.task {
        Task::Assemble | Task::AssembleAlong(_) => {}
        Task::Evaluate(spec) => {
            let names = Vec::from_iter(spec.assemblies.iter().map(|path| path.display().to_string()));
            return finish(&publisher, || {
                let (comparison, places) = thresh_evaluate::evaluate(&untrimmed, &pooled.tables, saved(), &names)?
                    .map_err(|refusal| reporter.fail(Outcome::Refused(refusal)))?;
                publisher.publish_evaluation(&reads, &names, &comparison, &places)
            });
        }
        Task::Scaffold(_) => {
            let split = SplitReads::new(&untrimmed)?;
            return finish(&publisher, || chromosomes::scaffold(&publisher, &split.context(), saved(), &reads));
        }
        &Task::Count { max_count } => {
            return finish(&publisher, || tables::count(&publisher, &reads, &untrimmed, &pooled.tables, max_count));
        }
        Task::Matrix(panel) => return finish(&publisher, || tables::merge(&publisher, &reads, &untrimmed, panel)),
    }
    let split = SplitReads::new(&untrimmed)?;
    let instead = split.for_overlaps();
    let short = instead.as_ref().unwrap_or(&split).context();
    let reads = ingest::Reads { summary: short.reads.summary.clone(), ..reads.clone() };
    let trimmed = TrimmedReads::new(&short, &cache.tails)?;
    if let Some(glued) = trimmed.glued() {
        return Err(reporter.fail(updates.outcome_of_bad_input(glued.to_string())));
    }
    let stages = trimmed.context();
    if spec.serve {
        // Lookups are answered from the short reads, even if long ones are assembled in their place.
        let counted = split.context();
        let counted = instead.as_ref().map(|_| TrimmedReads::new(&counted, &cache.tails)).transpose()?;
        serve_lookups(&node.query_index, member.view.epoch, &counted.as_ref().unwrap_or(&trimmed).context(), pooled)?;
    }
    finish(&publisher, || {
        let (sample, tables) = (&pooled.sample, &pooled.tables);
        let assemble = || {
            let mut finished = match instead {
                Some(_) => thresh_assembly::assemble_by_overlaps(&short, &split, &cache.tails, sample, tables)?
                    .map_err(|reason| publisher.fail_without_result(reads.summary.reads, reason.to_string()))?,
                None => thresh_assembly::assemble(&stages, sample, tables, &pooled.pairs)?,
            };
            finished.statistics.warnings.extend(split.warnings());
            Ok(finished)
        };
        let order = |finished, key| {
            chromosomes::of_assembly(&publisher, &stages, (&finished, key), genomes.as_ref()).map(|it| (finished, it))
        };
        let (finished, ordered) =
            Stage::of_chains(&stages, "contigs", assemble).then_with_key("order", (), order).run()?;
        member.team.catch_up()?;
        publisher.publish(&reads, trimmed.trimming(), &finished, ordered.as_ref()).inspect(|_| pooled.pairs.clear())
    })
}

/// Reports success once the contigs are seen to exist, and calls `assemble_and_publish` whenever they do not.
///
/// A job that serves lookups first waits until a client stops it, and then looks at the contigs once more. Missing copies
/// matter only at that last look, since the reads are saved until then.
fn finish(publisher: &Publisher, mut assemble_and_publish: impl FnMut() -> Result<()>) -> Result<()> {
    let OutFolder { member, config, updates, reporter, .. } = publisher.out;
    let mut ensure_published = |is_last_look: bool| -> Result<Confirmed> {
        let mut publish = || {
            reporter.set_state(State::Working);
            assemble_and_publish()
        };
        match publisher.confirm()? {
            Some(confirmed) if !(is_last_look && confirmed.may_get_copies) => return Ok(confirmed),
            Some(_) => {
                if member.rank() == 0 {
                    tracing::warn!("the results lack a second copy, so they are made and published again");
                }
                reporter.try_to_copy(publish)?;
            }
            None => publish()?,
        }
        let complaint = "the contigs were removed or changed as soon as they were written; run the same command again";
        publisher.confirm()?.ok_or_else(|| reporter.fail(Outcome::Failed(complaint.to_owned())))
    };
    let mut confirmed = ensure_published(!config.spec.serve)?;
    reporter.note_contigs(&confirmed.success.place);
    reporter.begin_stage(PUBLISHING_STAGE);
    reporter.finish_at(Phase::PUBLISH);
    if config.spec.serve {
        crate::out::remove_outdated(config, (updates.key(), member.view.epoch), &confirmed.success);
        reporter.set_state(State::Published);
        updates.wait_for(&member.team, |update| update.stop == Some(Stop::WithContigs))?;
        confirmed = ensure_published(true)?;
    }
    if confirmed.is_at_risk && config.spec.parts && member.rank() == 0 {
        tracing::warn!("some parts may have only one copy that is as it was published; copy the results elsewhere");
    } else if let Some(host) = confirmed.success.only_host.as_ref().filter(|_| member.rank() == 0) {
        tracing::warn!(
            "no second host could be given the results, and streamed reads cannot be read again; copy the results from \
             {host}, unless other hosts share its OUT"
        );
    }
    // Only a member that sees the contigs ends the job, so the leader cannot end it after their host has been lost.
    let state =
        if confirmed.is_here { State::Reached(Outcome::Published(confirmed.success)) } else { State::Published };
    reporter.set_state(state);
    Ok(())
}

/// Makes the table of the first round whole, and lets clients look up counts in this node's shards of it. Every epoch
/// does this, even after the first round is over.
fn serve_lookups(served: &Mutex<Option<Arc<QueryIndex>>>, epoch: u64, stages: &Context, pooled: &Pooled) -> Result<()> {
    if served.lock().take_if(|index| index.is_damaged.load(Relaxed)).is_some() {
        pooled.tables.discard_served();
    }
    let ServedShards { plan, digest, owners, shards } =
        thresh_assembly::count_for_lookups(stages, &pooled.sample, &pooled.tables)?;
    let directory = Directory { epoch, digest, reads: stages.reads.digest, plan, owners, is_being_replaced: false };
    *served.lock() = Some(Arc::new(QueryIndex { directory, shards, is_damaged: false.into() }));
    Ok(())
}
