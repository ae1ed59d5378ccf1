//! The contigs that one stage passes to the next, and how they are saved in a checkpoint.

use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_graph::Contigs;
use thresh_report::Round;
use thresh_table::Tally;

use crate::checkpoint::{Checkpoint, Slot};
use crate::context::Context;

/// The contigs so far, and the figures for the report.
pub struct Assembly {
    /// This node's share of the contigs.
    pub contigs: Contigs,
    /// The same on every node.
    pub statistics: Statistics,
}

/// What the stages so far have measured. A stage that has something to report adds a field here.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// The spectrum and the most frequent k-mers of the first round.
    pub tally: Tally,
    /// One entry for each round.
    pub rounds: Vec<Round>,
}

/// Saves an assembly, with one part for each chunk of contigs. The whole team must call this.
pub(crate) fn save(assembly: Assembly, slot: Slot) -> Result<Assembly> {
    let (contigs, chunks) = (&assembly.contigs, assembly.contigs.chunks());
    slot.save(&(contigs.k(), &assembly.statistics), chunks.len(), |index| Ok(chunks[index].to_bytes()))?;
    Ok(assembly)
}

/// Reads back what [`save`] saved, and sorts the contigs over the present team. The whole team must call this.
pub(crate) fn load(context: &Context, checkpoint: Checkpoint) -> Result<Assembly> {
    let (k, statistics) = checkpoint.summary();
    let chunks = context.team.map(checkpoint.share.clone(), |part| Ok((checkpoint.read)(part)?))?;
    Ok(Assembly { contigs: Contigs::restore(context.team, k, &chunks)?, statistics })
}
