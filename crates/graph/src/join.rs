//! From the fragments of every shard to sorted unitigs.

use thresh_exchange::{Result, Team};

use crate::contigs::Contigs;
use crate::fragments::Fragments;
use crate::glue::{Gluing, OverlapLength};
use crate::sequence::Word;

/// Fragments that have been sent to meet their neighbours.
pub struct Linked<'a> {
    k: usize,
    gluing: Gluing,
    whole: Vec<&'a [Word]>,
}

/// Sends each open fragment of this node's shards to the owner of one of its boundary k-mers, in one exchange.
pub fn link<'a, const W: usize>(team: &Team, k: usize, shards: &[&'a Fragments]) -> Result<Linked<'a>> {
    let gluing =
        Gluing::begin::<W>(team, OverlapLength::kmers(k), shards.iter().map(|shard| &shard.open[..]).collect())?;
    Ok(Linked { k, gluing, whole: shards.iter().map(|shard| &shard.whole[..]).collect() })
}

/// Glues the fragments into unitigs, and sorts those over the team.
pub fn join<const W: usize>(team: &Team, Linked { k, gluing, whole }: Linked) -> Result<Contigs> {
    let (glued, rounds) = gluing.finish::<W>(team)?;
    Contigs::sort::<W>(team, k, whole.into_iter().chain(glued.iter().map(Vec::as_slice)).collect(), rounds)
}
