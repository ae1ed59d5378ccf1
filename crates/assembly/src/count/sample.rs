//! Samples some reads, to find the minimizers that are very frequent and to estimate the weight of each shard.
//!
//! This sample decides only where work is done. So it may depend on how the reads fall into batches and nodes.

use thresh_dna::Stretches;
use thresh_exchange::Result;
use thresh_table::Sample;

use crate::context::Context;

/// A member's sample is drawn from at least this many of its batches, evenly spaced, since input may be sorted.
const SAMPLED_BATCHES: usize = 32;

/// Samples evenly spaced reads of evenly spaced batches, over the whole team.
pub(super) fn draw(context: &Context, k: usize) -> Result<Sample> {
    let reads = &context.reads;
    let (team, kmers) = (context.team, reads.summary.kmers(k));
    let sparseness = (reads.summary.bases / Sample::wanted_bases(kmers, team.size())).max(1) as usize;
    let batch_stride = (reads.batches / team.size() / SAMPLED_BATCHES).clamp(1, sparseness);
    let read_stride = sparseness / batch_stride;
    let batches: Vec<_> = reads.share.iter().copied().step_by(batch_stride).collect();

    let empty = || Sample::new(k, kmers, team.size());
    let tools = || (empty(), Vec::new());
    let samples = team.for_each(batches.len(), tools, |(sample, spans), index| {
        let batch = reads.store.get(batches[index])?;
        let all = batch.stretches(spans);
        let chosen: Vec<_> = all.spans.iter().step_by(read_stride).cloned().collect();
        sample.add(Stretches { spans: &chosen, ..all });
        Ok(())
    })?;
    let own = samples.into_iter().map(|(sample, _)| sample).reduce(Sample::merge).unwrap_or_else(empty);
    team.all_reduce(own, Sample::merge)
}
