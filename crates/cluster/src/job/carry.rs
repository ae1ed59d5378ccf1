//! Takes contigs from one round to the next.
//!
//! They are saved as batches, on two nodes like any others, and scattered with the reads. Should both copies of one be
//! lost, the rounds are done again from the first.

use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_graph::{Chunk, Contigs};
use thresh_reads::{Batch, BatchBuilder};

use super::batch_writer::BatchWriter;
use super::context::EpochContext;
use super::findings::Findings;
use super::ingest::Reads;
use super::reconcile;
use crate::source::{BatchId, SourceId, hash_of};

/// A round that is done.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Milestone {
    findings: Findings,
    manifest: u64,
    /// How contigs fall into batches depends on the team, so each epoch's are a source of their own.
    source: SourceId,
    epoch: u64,
    batches: u64,
}

/// Saves a round's contigs on two nodes. Gives the milestone, and the next round's input.
pub(super) fn save(
    context: &EpochContext,
    reads: &Reads,
    contigs: &Contigs,
    findings: Findings,
) -> Result<(Milestone, Reads)> {
    let (team, epoch) = (&*context.team, context.view.epoch);
    let source = hash_of(&(
        context.node.job_update.borrow().job,
        reads.manifest,
        &context.config().spec.options,
        contigs.k(),
        epoch,
    ));
    let counts = team.all_gather(contigs.chunks().len() as u64)?;
    let ids = (counts[..team.rank()].iter().sum()..).map(|ordinal| BatchId { source, ordinal });
    let own: Vec<(BatchId, &Chunk)> = ids.zip(contigs.chunks()).collect();

    let (copies, next_k) = (BatchWriter::new(context), findings.next_k());
    let own = team.map(own, |(id, chunk)| copies.save(id, pack(chunk, next_k)).map(|()| id))?;
    copies.finish()?;
    context.barrier()?;
    let milestone = Milestone { findings, manifest: reads.manifest, source, epoch, batches: counts.iter().sum() };
    let input = milestone.input(reads, own);
    Ok((milestone, input))
}

/// Takes up the furthest milestone that any member remembers, if the team holds all of its contigs.
pub(super) fn recall(
    context: &EpochContext,
    reads: &Reads,
    own: Option<Milestone>,
) -> Result<Option<(Findings, Reads)>> {
    let own = own.filter(|milestone| milestone.manifest == reads.manifest);
    let further = |a, b| {
        std::cmp::max_by_key(a, b, |it: &Option<Milestone>| it.as_ref().map(|it| (it.findings.rounds.len(), it.epoch)))
    };
    let Some(milestone) = context.team.all_reduce(own, further)? else { return Ok(None) };
    let reconciled = reconcile::reconcile_replicas(context, &context.node.store.replicas(milestone.source), &[])?;
    if reconciled.totals.checksums.get(&milestone.source).map_or(0, |checksum| checksum.batches) != milestone.batches {
        return Ok(None);
    }
    BatchWriter::restore(context, &reconciled.to_copy)?;
    let input = milestone.input(reads, reconciled.to_scan);
    Ok(Some((milestone.findings, input)))
}

impl Milestone {
    /// The reads and these contigs together. `to_scan` is this member's share of the contigs.
    fn input(&self, reads: &Reads, to_scan: Vec<BatchId>) -> Reads {
        let carried = to_scan.into_iter().map(|id| (reads.batches + id.ordinal as usize, id));
        Reads {
            manifest: hash_of(&(reads.manifest, self.source)),
            summary: reads.summary.clone(),
            batches: reads.batches + self.batches as usize,
            to_scan: reads.to_scan.iter().copied().chain(carried).collect(),
            to_assist: reads.to_assist.clone(),
            carried: Some(self.source),
        }
    }
}

/// Leaves out the contigs that are too short to hold a k-mer of the next round.
fn pack(chunk: &Chunk, next_k: usize) -> Batch {
    let mut builder = BatchBuilder::default();
    for contig in chunk.contigs().filter(|contig| contig.sequence.len() >= next_k) {
        builder.push_packed(contig.packed(), 0..contig.sequence.len());
    }
    builder.finish(false)
}
