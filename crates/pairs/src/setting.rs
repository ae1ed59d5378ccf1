//! What the evidence and the layout have in common: the graph, its rules, and the way to the owner of a unitig.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{BucketLayout, Outbox, Record, total};
use thresh_graph::{UnitigGraph, UnitigId};
use thresh_rules::pairs::{Library, PairRules};

use crate::totals::Totals;

/// What stays the same from the first extension to the contigs.
#[derive(Clone, Copy)]
pub(crate) struct Setting<'a> {
    pub graph: &'a UnitigGraph,
    pub rules: &'a PairRules,
    pub library: &'a Library,
    pub totals: &'a Totals,
}

impl Setting<'_> {
    /// Sends a record to the bucket that holds a unitig.
    #[inline]
    pub fn send<'r>(&self, outbox: &mut Outbox, unitig: UnitigId, record: &impl Record<'r>) -> Result<()> {
        outbox.send(self.graph.ids().bucket_of(unitig), record)
    }

    /// The layout for a shuffle to those buckets, given the words that this node sends. This takes one reduction.
    /// Gives `None` if no node sends anything.
    pub fn buckets_for(&self, team: &Team, own_words: usize) -> Result<Option<BucketLayout>> {
        let words = total(team, own_words)?;
        Ok((words > 0).then(|| self.graph.ids().layout(team, words)))
    }
}
