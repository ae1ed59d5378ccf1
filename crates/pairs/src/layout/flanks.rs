//! Gives each arm of a fork the first bases of what lies beyond that. See [`FLANK_BASES`].

use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, UnitigEnd, UnitigGraph};
use thresh_rules::pairs::FLANK_BASES;
use thresh_shuffle::{Record, RecordList, Word, all_to_all};

/// The flanks that were sent to the unitigs of one bucket, each with the end that it follows, in the order of those.
pub(super) struct Flanks<'a>(Vec<(UnitigEnd, Sequence<'a>)>);

impl<'a> Flanks<'a> {
    /// Sends the flanks, and gives the records for each of this node's buckets.
    pub fn send(team: &Team, graph: &UnitigGraph) -> Result<Vec<RecordList>> {
        let (links, ids, k) = (graph.links(team)?, graph.ids(), graph.k());
        let (_, inbox) = all_to_all(team, ids.layout(team, 10 * ids.total()), graph.buckets(), |bucket, outbox| {
            let links = links.bucket(bucket)?;
            for unitig in graph.bucket(bucket)?.iter() {
                for entry in UnitigEnd::both(unitig.id).into_iter().filter(|&end| links.of(end).len() > 1) {
                    let bases = unitig.towards(entry.opposite());
                    let flank = bases.part(k - 1..bases.len().min(k - 1 + FLANK_BASES));
                    for &arm in links.of(entry) {
                        outbox.send(ids.bucket_of(arm.unitig()), &(arm, flank.sequence()))?;
                    }
                }
            }
            Ok(())
        })?;
        inbox.into_lists(team)
    }

    pub fn new(records: &'a [Word]) -> Self {
        let mut flanks = Vec::from_iter(<(UnitigEnd, Sequence)>::read_all(records));
        flanks.sort_unstable_by_key(|it| it.0);
        Self(flanks)
    }

    /// The flank of an end, unless it has none or several.
    pub fn of(&self, end: UnitigEnd) -> Option<Sequence<'a>> {
        let own = &self.0[self.0.partition_point(|it| it.0 < end)..self.0.partition_point(|it| it.0 <= end)];
        if let &[(_, flank)] = own { Some(flank) } else { None }
    }
}
