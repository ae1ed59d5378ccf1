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
mod ingest;
mod publish;
mod reads;
mod reconcile;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use thresh_assembly::{Assembly, Checkpoints, Context, Node, ServedShards, Tables, Tuning};
use thresh_dna::with_width;
use thresh_exchange::Result;

use self::checkpoints::DiskCheckpoints;
use self::context::{EpochContext, QueryIndex};
use self::ingest::Unchanged;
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
    unchanged: Unchanged,
    tables: Tables,
    is_published: bool,
}

/// Runs the job as far as this team can take it.
pub(crate) fn run(context: &EpochContext, cache: &mut Cache) -> Result<()> {
    let reads = ingest::ingest(context, &mut cache.unchanged)?;
    let (saved_reads, checkpoints) = (SavedReads::new(context, &reads), DiskCheckpoints::open(context)?);
    let stages = context_for_stages(context, &saved_reads, &checkpoints);
    if context.config().spec.serve {
        serve_lookups(context, &stages, &cache.tables)?;
    }
    // A job that serves lookups goes on losing nodes after it has published, and must not publish again.
    let is_published = context.team.all_reduce(cache.is_published, |a, b| a || b)?;
    let assembly = (!is_published).then(|| thresh_assembly::assemble(&stages, &cache.tables)).transpose()?;
    context.reporter.begin_stage(PUBLISHING_STAGE);
    if let Some(Assembly { contigs, statistics }) = assembly {
        with_width!(contigs.k(), W => publish::publish::<W>(context, &reads, &contigs, &statistics))?;
        cache.is_published = true;
    }
    context.reporter.finish_at(Phase::PUBLISH);
    context.reporter.set_state(State::Reached(Outcome::Published));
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
            partners: &context.replicator.partners,
            spans_hosts: Location::span_hosts(&context.locations),
            memory: config.memory,
            workload: config.workload(reads.summary.bases),
        },
        tuning: Tuning {
            remedies: spec.remedies,
            balance_from_batches: spec.work_stealing_from,
            replicate_shards: spec.replicate_shards,
            serve: spec.serve,
        },
        reads,
    }
}

/// Makes the table of the first round whole, and lets clients look up counts in this node's shards of it. Every epoch
/// does this, even after the first round is over.
fn serve_lookups(context: &EpochContext, stages: &Context, tables: &Tables) -> Result<()> {
    if context.node.query_index.lock().take_if(|index| index.is_damaged.load(Relaxed)).is_some() {
        tables.discard_served();
    }
    let ServedShards { plan, digest, owners, shards } = thresh_assembly::count_for_lookups(stages, tables)?;
    let directory = Directory { epoch: context.view.epoch, digest, plan, owners };
    *context.node.query_index.lock() = Some(Arc::new(QueryIndex { directory, shards, is_damaged: false.into() }));
    Ok(())
}
