//! Sends each end of an anchor the reads that it recruits.
//!
//! This is a second pass over each node's own batches. The inserts have been measured by then, so it sends only the
//! reads that can reach beyond an end.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Outbox, Record, Word, all_to_all};
use thresh_pool::Priority;
use thresh_rules::pairs::{LONGEST_READ, Recruit, Signature};

use super::read::{Header, Read};
use crate::placing::{Batches, PlacedPair, PlacedReads};
use crate::setting::Setting;

/// The memory that a task may take for recruited reads when the pool has none to give.
const UNRESERVED_BYTES: usize = 4 << 20;

/// The reads that the ends of this node's anchors have recruited.
pub(crate) struct Recruits {
    /// For each bucket of the graph, the records of its reads in no particular order.
    inbox: Inbox,
}

impl Recruits {
    /// Sends each read to the ends that recruit it.
    pub fn gather(team: &Team, setting: Setting, placed: PlacedReads, batches: &Batches) -> Result<Self> {
        let layout = setting.graph.ids().layout(team, 8 * batches.all_pairs);
        let (_, inbox) = all_to_all(team, layout, placed.batches, |(number, placed), outbox| {
            let mut sent = Sent::default();
            placed.for_each_pair(&(batches.get)(number)?, |[first, second]| {
                send_recruits(setting, [first, second], outbox, &mut sent)?;
                send_recruits(setting, [second, first], outbox, &mut sent)
            })?;
            setting.totals.recruited_reads.went_in(sent.reads);
            setting.totals.recruited_bases.went_in(sent.bases);
            Ok(())
        })?;
        Ok(Self { inbox })
    }

    /// Visits the reads of one bucket, in as many parts as memory demands. All reads of an end are in the same part.
    pub(super) fn for_each_part(&self, team: &Team, bucket: usize, mut visit: impl FnMut(Vec<Read>)) -> Result<()> {
        let words = self.inbox.buckets().words_in(bucket);
        // The list of the reads takes about as much as their records.
        let bytes = 2 * words * size_of::<Word>();
        let reservation = team.pool().try_reserve(bytes, Priority::Working);
        let parts = if reservation.is_some() { 1 } else { bytes.div_ceil(UNRESERVED_BYTES) as u64 };
        let mut records = Vec::with_capacity(words / parts.max(1) as usize);
        for part in 0..parts {
            records.clear();
            self.inbox.buckets().scan(bucket, |all| match parts {
                1 => records.extend_from_slice(all),
                _ => Read::read_all(all)
                    .filter(|read| read.header.end_bits() % parts == part)
                    .for_each(|read| read.write(&mut records)),
            })?;
            visit(Read::read_all(&records).collect());
        }
        Ok(())
    }

    /// Visits the reads of one bucket one by one.
    pub(super) fn for_each(&self, bucket: usize, mut visit: impl FnMut(Read)) -> Result<()> {
        Ok(self.inbox.buckets().scan(bucket, |records| Read::read_all(records).for_each(&mut visit))?)
    }
}

#[derive(Default)]
struct Sent {
    reads: usize,
    bases: usize,
}

/// Sends what the first read of a pair recruits.
#[inline]
fn send_recruits(setting: Setting, pair: PlacedPair, outbox: &mut Outbox, totals: &mut Sent) -> Result<()> {
    let (Setting { rules, library, .. }, [(read, found), (mate, _)]) = (setting, pair);
    if found == [None; 2] {
        return Ok(());
    }
    for placement in rules.placements(found, read.outermost_indexed(rules.k).map(Option::unwrap_or_default)) {
        for recruit in rules.recruits(library, placement, read.len()) {
            let (end, [sent, other], range, is_reversed, insert_start) = match recruit {
                Recruit::Ahead { end, bases } => (end, [read, mate], read.len() - bases..read.len(), false, None),
                Recruit::Behind { end, bases } => (end, [read, mate], 0..bases, true, None),
                Recruit::Mate { end, insert_start } => (end, [mate, read], 0..mate.len(), true, Some(insert_start)),
            };
            let signature = Signature::new(sent.first_bases(), other.first_bases());
            if signature.is_kept_by(&placement) {
                (totals.reads, totals.bases) = (totals.reads + 1, totals.bases + range.len());
                let mut words = [Word::default(); LONGEST_READ.div_ceil(32)];
                let header = Header::new(end, signature.short(), insert_start, range.len());
                setting.send(
                    outbox,
                    end.unitig(),
                    &Read { header, words: sent.pack(range, is_reversed, &mut words) },
                )?;
            }
        }
    }
    Ok(())
}
