//! Carries the unitigs of one round into the next.
//!
//! They are packed into batches like reads, and those batches are the parts of the round's checkpoint. The next round
//! scatters them along with the reads.

use thresh_exchange::{Result, Team};
use thresh_graph::Chunk;
use thresh_reads::{Batch, BatchBuilder};

use crate::checkpoint::{Checkpoint, Slot};
use crate::contigs::{Assembly, Statistics};

/// What a round takes from the rounds before it. The default is what the first round takes.
#[derive(Default)]
pub(crate) struct Carried {
    pub statistics: Statistics,
    /// The contigs of the round before. Each part is a [`Batch`].
    pub contigs: Option<Checkpoint>,
}

/// Saves the contigs of a round for the next one, whose k is `next_k`. The whole team must call this.
pub(crate) fn save(assembly: Assembly, next_k: usize, slot: Slot) -> Result<Carried> {
    let Assembly { graph, statistics, .. } = assembly;
    let chunks = graph.chunks();
    let saved =
        slot.save(&statistics, chunks.len(), |index| Ok(pack(&*chunks[index].read()?, next_k).bytes().to_vec()))?;
    Ok(Carried { statistics, contigs: Some(saved) })
}

/// Takes up what [`save`] saved.
pub(crate) fn load(_: &Team, checkpoint: Checkpoint) -> Result<Option<Carried>> {
    Ok(Some(Carried { statistics: checkpoint.summary(), contigs: Some(checkpoint) }))
}

/// Leaves out the contigs that are too short to hold a k-mer of the next round.
fn pack(chunk: &Chunk, next_k: usize) -> Batch {
    let mut builder = BatchBuilder::default();
    for contig in chunk.sequences().filter(|contig| contig.len() >= next_k) {
        builder.push_packed(contig.packed(), 0..contig.len());
    }
    builder.finish(false)
}
