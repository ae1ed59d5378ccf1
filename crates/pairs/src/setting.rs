//! What the evidence and the layout have in common: the graph, its rules, and the way to the owner of a unitig.

use thresh_exchange::Result;
use thresh_graph::shuffle::{Outbox, Record};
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
}
