//! The program that every member of a team runs: save the reads, assemble them, and publish the contigs.
//!
//! Each epoch runs it from the top. Each step begins by asking what the members already hold, and does only what is
//! missing. Starting, recovering from a fault and resuming after a restart are thus the same code.
//!
//! The assembly itself is in the `assembly` crate, which knows nothing of the cluster. This module supplies what its
//! stages need: the saved batches (`reads`), a place for their outputs (`checkpoints`) and a way to report progress.

mod batch_writer;
mod checkpoints;
pub mod context;
mod evaluate;
mod ingest;
mod preflight;
mod publish;
mod reads;
mod reconcile;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use thresh_assembly::{Checkpoints, Context, Node, PairsMemo, ServedShards, Tables, TailCache, TrimmedReads, Tuning};
use thresh_exchange::Result;

use self::checkpoints::DiskCheckpoints;
use self::context::{EpochContext, QueryIndex};
use self::ingest::FileCache;
use self::reads::SavedReads;
use crate::config::Location;
use crate::protocol::directory::Directory;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::{Phase, State};

/// Publishing comes after all stages of the assembly, however many there are.
const PUBLISHING_STAGE: u16 = u16::MAX;

/// What a node keeps in memory from one epoch to the next. Losing it costs only time.
#[derive(Default)]
pub(crate) struct Cache {
    files: FileCache,
    tails: TailCache,
    tables: Tables,
    pairs: PairsMemo,
    /// The key under which the assemblies that are evaluated have been saved.
    assemblies: Option<u64>,
}

/// Runs the job as far as this team can take it.
pub(crate) fn run(context: &EpochContext, cache: &mut Cache) -> Result<()> {
    preflight::check(context)?;
    let reads = ingest::ingest(context, &mut cache.files, &cache.tails)?;
    let (saved_reads, checkpoints) = (SavedReads::new(context, &reads), DiskCheckpoints::open(context)?);
    let untrimmed = context_for_stages(context, &saved_reads, &checkpoints);
    if let Some(spec) = &context.config().spec.evaluation {
        return finish(context, || {
            evaluate::run(context, spec, &reads, &untrimmed, &cache.tables, &mut cache.assemblies)
        });
    }
    let trimmed = TrimmedReads::new(&untrimmed, &cache.tails)?;
    let stages = trimmed.context();
    if context.config().spec.serve {
        serve_lookups(&context.node.query_index, context.view.epoch, &stages, &cache.tables)?;
    }
    finish(context, || {
        let finished = thresh_assembly::assemble(&stages, &cache.tables, &cache.pairs)?;
        context.reporter.begin_stage(PUBLISHING_STAGE);
        publish::publish(context, &reads, trimmed.trimming(), &finished).inspect(|_| cache.pairs.clear())
    })
}

/// Reports success once the contigs are seen to exist, and calls `assemble_and_publish` whenever they do not.
///
/// A job that serves lookups first waits until a client stops it, and then looks at the contigs once more.
fn finish(context: &EpochContext, mut assemble_and_publish: impl FnMut() -> Result<()>) -> Result<()> {
    let mut ensure_published = || -> Result<publish::Confirmed> {
        if let Some(confirmed) = publish::confirm(context)? {
            return Ok(confirmed);
        }
        context.reporter.set_state(State::Working);
        assemble_and_publish()?;
        let complaint = "the contigs were removed or changed as soon as they were written; run the same command again";
        publish::confirm(context)?.ok_or_else(|| context.fail(Outcome::Failed(complaint.to_owned())))
    };
    let mut confirmed = ensure_published()?;
    context.reporter.note_contigs(&confirmed.place);
    context.reporter.begin_stage(PUBLISHING_STAGE);
    context.reporter.finish_at(Phase::PUBLISH);
    if context.config().spec.serve {
        context.reporter.set_state(State::Published);
        let mut job_update = context.node.job_update.clone();
        context.team.wait(async { drop(job_update.wait_for(|update| update.is_stopping).await) })?;
        confirmed = ensure_published()?;
    }
    // Only a member that sees the contigs ends the job, so the leader cannot end it after their host has been lost.
    let state = if confirmed.is_here { State::Reached(Outcome::Published(confirmed.place)) } else { State::Published };
    context.reporter.set_state(state);
    Ok(())
}

fn context_for_stages<'a>(
    context: &'a EpochContext,
    reads: &'a SavedReads,
    checkpoints: &'a dyn Checkpoints,
) -> Context<'a> {
    let (config, spec, reads) = (context.config(), &context.config().spec, reads.for_stages());
    Context {
        team: &context.team,
        options: &spec.options,
        checkpoints,
        progress: context,
        node: Node {
            ids: &context.members,
            spans_hosts: Location::span_hosts(&context.locations),
            memory: config.memory,
            workload: config.workload(reads.summary.bases),
        },
        tuning: Tuning {
            group_shards: spec.group_shards,
            balance_from_batches: spec.work_stealing_from,
            serve: spec.serve,
        },
        reads,
    }
}

/// Makes the table of the first round whole, and lets clients look up counts in this node's shards of it. Every epoch
/// does this, even after the first round is over.
fn serve_lookups(served: &Mutex<Option<Arc<QueryIndex>>>, epoch: u64, stages: &Context, tables: &Tables) -> Result<()> {
    if served.lock().take_if(|index| index.is_damaged.load(Relaxed)).is_some() {
        tables.discard_served();
    }
    let ServedShards { plan, digest, owners, shards } = thresh_assembly::count_for_lookups(stages, tables)?;
    let directory = Directory { epoch, digest, plan, owners };
    *served.lock() = Some(Arc::new(QueryIndex { directory, shards, is_damaged: false.into() }));
    Ok(())
}
