//! Builds the unitig graph from the fragments of every shard.

use thresh_exchange::{Result, Team};

use crate::fragments::Fragments;
use crate::glue::{Gluing, OverlapLength};
use crate::graph::UnitigGraph;
use crate::storage::Source;

/// Fragments that have been sent to meet their neighbours, and that [`join`] can now glue.
pub struct Linked<'a> {
    k: usize,
    gluing: Gluing,
    /// The unitigs that were already whole after compaction.
    whole: Vec<Source<'a>>,
}

/// Sends each fragment with an open end to the bucket where it is glued first. This takes one exchange.
pub fn link<'a, const W: usize>(team: &Team, k: usize, shards: &[&'a Fragments]) -> Result<Linked<'a>> {
    let open = shards.iter().flat_map(|shard| shard.open.sources()).collect();
    let gluing = Gluing::begin::<W>(team, OverlapLength::kmers(k), open)?;
    Ok(Linked { k, gluing, whole: shards.iter().flat_map(|shard| shard.whole.sources()).collect() })
}

/// Glues the fragments into maximal unitigs. Returns their graph, and the number of rounds that the gluing took.
pub fn join<const W: usize>(team: &Team, Linked { k, gluing, whole }: Linked) -> Result<(UnitigGraph, u32)> {
    let (glued, rounds) = gluing.finish::<W>(team)?;
    let sources = whole.into_iter().chain(glued.sources()).collect();
    Ok((UnitigGraph::new::<W>(team, k, sources)?, rounds))
}
