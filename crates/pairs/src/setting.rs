//! What the evidence and the layout have in common: the graph, its rules, and the way to the owner of a unitig.

use thresh_exchange::Result;
use thresh_graph::{UnitigGraph, UnitigId};
use thresh_rules::pairs::{Inserts, PairRules};
use thresh_shuffle::{Outbox, Record};

use crate::totals::Totals;

/// A bucket holds fewer ends than this many bits can number, so the low bits of an end's number identify it there.
pub(crate) const END_BITS: u32 = 24;

/// The place of an end among those of the unitigs from `first_id` on, given at least the lowest [`END_BITS`] of its number.
#[inline]
pub(crate) fn place_of(end_bits: u64, first_id: UnitigId) -> usize {
    (end_bits.wrapping_sub(2 * first_id) % (1 << END_BITS)) as usize
}

/// What stays the same from the first extension to the contigs.
#[derive(Clone, Copy)]
pub(crate) struct Setting<'a> {
    pub graph: &'a UnitigGraph,
    pub rules: &'a PairRules,
    pub inserts: &'a Inserts,
    pub totals: &'a Totals,
}

impl Setting<'_> {
    /// Sends a record to the bucket that holds a unitig.
    #[inline]
    pub fn send<'r>(&self, outbox: &mut Outbox, unitig: UnitigId, record: &impl Record<'r>) -> Result<()> {
        outbox.send(self.graph.ids().bucket_of(unitig), record)
    }
}
