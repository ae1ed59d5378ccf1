//! Samples some reads, to find the minimizers that are very frequent and to estimate the weight of each shard.
//!
//! This sample decides only where work is done. So it may depend on how the reads fall into batches and nodes.

use serde::{Deserialize, Serialize};
use thresh_dna::Stretches;
use thresh_exchange::{Result, Task, TaskKind, Team};
use thresh_reads::Batch;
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
    let (team, reads) = (context.team, &context.reads);
    let sampler =
        PlanSampler::new(team, k, reads.summary.kmers(k).max(least_kmers), reads.summary.bases, reads.batches);
    let batches: Vec<_> = reads.share.iter().copied().step_by(sampler.batch_stride).collect();
    let add = |sample: &mut Sample, task: Task| {
        sampler.add(sample, &reads.store.get(task.number)?);
        Ok(())
    };
    let samples = team.share(TaskKind::OfBatch, batches, None).for_each(|| sampler.empty(), add)?;
    sampler.finish(samples, context.tuning.group_shards)
}

/// Says which reads are sampled, and makes the plan of them.
pub(super) struct PlanSampler<'a> {
    team: &'a Team,
    k: usize,
    kmers: u64,
    /// Each member is to add one of so many of its batches.
    pub batch_stride: usize,
    read_stride: usize,
}

impl<'a> PlanSampler<'a> {
    /// For a table of so many `kmers`, and a team that draws from so many `bases` in so many `batches`.
    pub fn new(team: &'a Team, k: usize, kmers: u64, bases: u64, batches: usize) -> Self {
        let sparseness = (bases / Sample::wanted_bases(kmers, team.size())).max(1) as usize;
        let batch_stride = (batches / team.size() / SAMPLED_BATCHES).clamp(1, sparseness);
        // Mates alternate in a batch, so an even stride would sample only the first ones.
        Self { team, k, kmers, batch_stride, read_stride: (sparseness / batch_stride) | 1 }
    }

    pub fn empty(&self) -> Sample {
        Sample::new(self.k, self.kmers, self.team.size())
    }

    pub fn add(&self, sample: &mut Sample, batch: &Batch) {
        let mut spans = Vec::new();
        let all = batch.stretches(&mut spans);
        let chosen: Vec<_> = all.spans.iter().step_by(self.read_stride).cloned().collect();
        sample.add(Stretches { spans: &chosen, ..all });
    }

    /// The whole team must call this, each member with the samples of its threads.
    pub fn finish(&self, samples: Vec<Sample>, group_shards: Option<usize>) -> Result<Plan> {
        let (team, remedies) = (self.team, Remedies { group_shards, ..Remedies::default() });
        let own = samples.into_iter().reduce(Sample::merge).unwrap_or_else(|| self.empty());
        let merged = |sample: Sample, nodes| match nodes == team.size() {
            true => Merged::Whole(sample.into_plan(remedies)),
            false => Merged::Part(Box::new(sample), nodes),
        };
        let merge = |first, second| match (first, second) {
            (Merged::Part(first, some), Merged::Part(second, more)) => merged(first.merge(*second), some + more),
            _ => unreachable!("nothing is added to the samples of all nodes"),
        };
        let Merged::Whole(plan) = team.all_reduce(merged(own, 1), merge)? else {
            unreachable!("every node has a sample")
        };
        Ok(plan)
    }
}
