//! Joins the fragments of all shards into maximal unitigs, and looks for bridges over gaps in the same exchanges.

use std::cmp::Reverse;

use thresh_exchange::{Result, Team};
use thresh_rules::Rules;

use crate::checksum::KmerChecksum;
use crate::fragments::Fragments;
use crate::glue::{Companion, Gluing, OverlapLength};
use crate::graph::UnitigGraph;
use crate::piece;
use crate::rescue::{KmerTable, Walks};
use crate::sequence::Sequence;
use crate::shuffle::BucketLayout;
use crate::storage::{RecordBuckets, Source};

/// Fragments that have been sent to meet their neighbours, and that [`join`] can now glue.
pub struct Linked<'a, const W: usize> {
    k: usize,
    gluing: Gluing,
    walks: Option<Walks<'a, W>>,
    /// The unitigs that were already whole after compaction.
    whole: Vec<Source<'a>>,
}

/// Sends each fragment with an open end to the bucket where it is glued first. This takes one exchange.
///
/// If the graph is to be [cleaned](crate::clean()), `rescue` must give the rules, and the table in which this node has
/// counted these shards. The walks from their dead ends then begin.
pub fn link<'a, const W: usize>(
    team: &Team,
    k: usize,
    shards: &[&'a Fragments],
    rescue: Option<(&'a Rules, &'a dyn KmerTable<W>)>,
) -> Result<Linked<'a, W>> {
    let mut groups: Vec<_> = shards.iter().flat_map(|shard| shard.groups()).collect();
    // The walks in the partition of a deep repeat can take one thread as long as this whole step, so those begin first.
    groups.sort_by_key(|[open, whole]| Reverse(open.words() + whole.words()));
    let (open, whole): (Vec<_>, _) = groups.iter().map(|&[open, whole]| (open, whole)).unzip();
    let mut layout = BucketLayout::for_sources(team, &open)?;
    let walks = rescue.map(|(rules, table)| {
        // Where coverage is good, there are far fewer walks than fragments.
        layout.further_buckets = layout.buckets_per_node.min(layout.buckets_per_node / 4 + 8);
        Walks::new(team, rules, table, groups, layout.further_buckets)
    });
    let gluing = Gluing::begin::<W>(team, OverlapLength::kmers(k), layout, open, companion(&walks))?;
    Ok(Linked { k, gluing, walks, whole })
}

fn companion<'a, const W: usize>(walks: &'a Option<Walks<W>>) -> Option<&'a dyn Companion> {
    walks.as_ref().map(|walks| walks as _)
}

/// One node's share of the maximal unitigs, in no order.
pub struct Unitigs<'a> {
    pub(crate) k: usize,
    whole: Vec<Source<'a>>,
    /// The unitigs that have been glued, and the paths of rescued k-mers that are yet to be glued to them.
    made: RecordBuckets,
    pub(crate) rescued: KmerChecksum,
}

/// Glues the fragments into maximal unitigs. Returns them, and the number of rounds that the gluing and the walks took.
pub fn join<'a, const W: usize>(team: &Team, linked: Linked<'a, W>) -> Result<(Unitigs<'a>, u32)> {
    let Linked { k, gluing, walks, whole } = linked;
    let (made, rounds) = gluing.finish::<W>(team, companion(&walks))?;
    let rescued = walks.map(|walks| walks.add_bridges(team, &made)).transpose()?.unwrap_or_default();
    Ok((Unitigs { k, whole, made, rescued }, rounds))
}

impl Unitigs<'_> {
    /// Takes unitigs that were made elsewhere, each on its canonical strand and with its total count.
    pub fn of<'a>(team: &Team, k: usize, unitigs: impl Iterator<Item = (Sequence<'a>, u64)>) -> Result<Self> {
        let (made, mut records) = (RecordBuckets::new(1, team.pool()), Vec::new());
        unitigs.for_each(|(bases, count)| piece::write(&mut records, [false; 2], count, bases.len(), bases.words()));
        made.append(0, &records)?;
        Ok(Self { k, whole: Vec::new(), made, rescued: KmerChecksum::default() })
    }

    /// Sorts and numbers the unitigs as they are.
    pub fn into_graph<const W: usize>(self, team: &Team) -> Result<UnitigGraph> {
        assert_eq!(self.rescued.kmers, 0, "only cleaning glues the bridges in");
        UnitigGraph::new::<W>(team, self.k, self.sources())
    }

    pub(crate) fn sources(&self) -> Vec<Source<'_>> {
        self.whole.iter().copied().chain(self.made.sources()).collect()
    }
}
