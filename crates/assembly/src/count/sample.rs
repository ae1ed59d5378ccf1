//! Samples some reads, to find the minimizers that are very frequent and to estimate the weight of each shard.
//!
//! This sample decides only where work is done. So it may depend on how the reads fall into batches and nodes.

use serde::{Deserialize, Serialize};
use thresh_dna::Stretches;
use thresh_exchange::{Result, TaskKind};
use thresh_table::{Plan, Remedies, Sample};

use crate::context::Context;

/// A member's sample is drawn from at least this many of its batches, evenly spaced, since input may be sorted.
const SAMPLED_BATCHES: usize = 32;

/// The value of the reduction. The node that merges the last sample makes the plan, which is far smaller to hand round.
#[derive(Serialize, Deserialize)]
enum Merged {
    /// The samples of so many nodes.
    Part(Box<Sample>, usize),
    Whole(Plan),
}

/// Makes the plan from evenly spaced reads of evenly spaced batches, over the whole team.
pub(super) fn plan(context: &Context, k: usize, least_kmers: u64) -> Result<Plan> {
    let reads = &context.reads;
    let (team, kmers) = (context.team, reads.summary.kmers(k).max(least_kmers));
    let sparseness = (reads.summary.bases / Sample::wanted_bases(kmers, team.size())).max(1) as usize;
    let batch_stride = (reads.batches / team.size() / SAMPLED_BATCHES).clamp(1, sparseness);
    // Mates alternate in a batch, so an even stride would sample only the first ones.
    let read_stride = (sparseness / batch_stride) | 1;
    let batches: Vec<_> = reads.share.iter().copied().step_by(batch_stride).collect();

    let empty = || Sample::new(k, kmers, team.size());
    let tools = || (empty(), Vec::new());
    let samples = team.share(TaskKind::OfBatch, batches, None).for_each(tools, |(sample, spans), task| {
        let batch = reads.store.get(task.number)?;
        let all = batch.stretches(spans);
        let chosen: Vec<_> = all.spans.iter().step_by(read_stride).cloned().collect();
        sample.add(Stretches { spans: &chosen, ..all });
        Ok(())
    })?;
    let own = samples.into_iter().map(|(sample, _)| sample).reduce(Sample::merge).unwrap_or_else(empty);
    let remedies = Remedies { group_shards: context.tuning.group_shards, ..Remedies::default() };
    let merged = |sample: Sample, nodes| match nodes == team.size() {
        true => Merged::Whole(sample.into_plan(remedies)),
        false => Merged::Part(Box::new(sample), nodes),
    };
    let merge = |first, second| match (first, second) {
        (Merged::Part(first, some), Merged::Part(second, more)) => merged(first.merge(*second), some + more),
        _ => unreachable!("nothing is added to the samples of all nodes"),
    };
    let Merged::Whole(plan) = team.all_reduce(merged(own, 1), merge)? else { unreachable!("every node has a sample") };
    Ok(plan)
}
