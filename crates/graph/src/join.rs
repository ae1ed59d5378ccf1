//! Joins the fragments of all shards into maximal unitigs.

use thresh_exchange::{Result, Team};

use crate::fragments::Fragments;
use crate::glue::{Gluing, OverlapLength};
use crate::graph::UnitigGraph;
use crate::storage::{RecordBuckets, Source};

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

/// One node's share of the maximal unitigs, in no order.
pub struct Unitigs<'a> {
    pub(crate) k: usize,
    whole: Vec<Source<'a>>,
    glued: RecordBuckets,
}

/// Glues the fragments into maximal unitigs. Returns them, and the number of rounds that the gluing took.
pub fn join<'a, const W: usize>(team: &Team, Linked { k, gluing, whole }: Linked<'a>) -> Result<(Unitigs<'a>, u32)> {
    let (glued, rounds) = gluing.finish::<W>(team)?;
    Ok((Unitigs { k, whole, glued }, rounds))
}

impl Unitigs<'_> {
    /// Sorts and numbers the unitigs as they are.
    pub fn into_graph<const W: usize>(self, team: &Team) -> Result<UnitigGraph> {
        UnitigGraph::new::<W>(team, self.k, self.sources())
    }

    pub(crate) fn sources(&self) -> Vec<Source<'_>> {
        self.whole.iter().copied().chain(self.glued.sources()).collect()
    }
}
