//! Which reads each batch of a stream stands for.
//!
//! Saving a batch decides nothing. It is acknowledged only once every member of a team has also synced a *binding* of
//! its ordinal to its digest. A job with streams forms no team that leaves out most of the last, so every later team
//! knows that binding and refuses other reads, even if no copy of the batch is within its reach.
//!
//! A client binds its batches in order, and stops at the first that is refused. So the bindings of a stream are those of
//! the beginning of one client's reads, and that client can always finish the stream.
//!
//! A binding that has reached only some members may come back with one of them, after another client has begun. It is dropped
//! only on proof that it was never acknowledged: a later binding of other reads, or a [limit](Bindings::limits).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::source::{BatchDigests, Source, SourceId};

/// All that a node has saved of the streams besides their batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StreamRecords {
    /// The lists with which clients have asked to close them, each with the epoch in which it came.
    pub lists: Vec<(u64, SourceId, Arc<BatchDigests>)>,
    pub bindings: BTreeMap<SourceId, Bindings>,
}

/// The reads that one ordinal stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub digest: u64,
    /// Whether the stream ends with this batch.
    pub is_last: bool,
    /// The latest epoch in which a client has asked for it.
    pub epoch: u64,
}

/// Bindings of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bindings {
    pub by_ordinal: BTreeMap<u64, Binding>,
    /// The ordinals for which clients have asked in several epochs, any of which may have acknowledged them.
    repeated: BTreeSet<u64>,
    /// For some epochs that are over, an ordinal from which on nothing was acknowledged in them. Only a process that
    /// [knows](crate::store::Store::known_epochs) an epoch can tell, since any disk may be old.
    limits: BTreeMap<u64, u64>,
}

impl Bindings {
    pub fn new(by_ordinal: BTreeMap<u64, Binding>, limits: BTreeMap<u64, u64>) -> Self {
        Self { by_ordinal, repeated: BTreeSet::new(), limits }
    }

    /// Those of a whole stream.
    pub fn of_closing(digests: &BatchDigests, epoch: u64) -> Self {
        let is_last = |ordinal| ordinal + 1 == digests.batches();
        let bind =
            |ordinal| Some((ordinal, Binding { digest: digests.get(ordinal)?, is_last: is_last(ordinal), epoch }));
        Self::new((0..).map_while(bind).collect(), BTreeMap::new())
    }

    /// One more than the highest ordinal.
    pub fn batches(&self) -> u64 {
        self.by_ordinal.last_key_value().map_or(0, |(ordinal, _)| ordinal + 1)
    }

    /// Says why the stream cannot have a batch with this ordinal and digest, if it cannot.
    pub fn check(&self, stream: &Source, ordinal: u64, digest: u64) -> Result<(), String> {
        let has_ended = self.by_ordinal.last_key_value().is_some_and(|(&last, it)| it.is_last && last < ordinal);
        match self.by_ordinal.get(&ordinal) {
            Some(bound) if bound.digest != digest => Err(other_reads(stream, ordinal)),
            _ if has_ended => {
                Err(format!("{stream} has ended after {} batches, and cannot be added to", self.batches()))
            }
            _ => Ok(()),
        }
    }

    /// Adds what another member knows, or a later record.
    ///
    /// Two can differ if a binding reached only some members, and the next team had none of those. The earlier one was
    /// then never acknowledged, so it is dropped, along with those that follow it in the same client's reads.
    pub fn merge(&mut self, mut other: Self) {
        self.repeated.extend(other.repeated);
        other.limits.retain(|epoch, limit| self.limits.get(epoch).is_none_or(|ours| *limit < *ours));
        self.limits.extend(&other.limits);
        let may_be_acknowledged = |ordinal: &u64, it: &mut Binding| {
            self.repeated.contains(ordinal) || self.limits.get(&it.epoch).is_none_or(|limit| ordinal < limit)
        };
        other.by_ordinal.retain(may_be_acknowledged);
        if !other.limits.is_empty() {
            self.by_ordinal.retain(may_be_acknowledged);
        }

        let difference = other.by_ordinal.iter().find_map(|(&ordinal, theirs)| {
            let ours = self.by_ordinal.get(&ordinal).filter(|ours| ours.digest != theirs.digest)?;
            Some((ordinal, (ours.epoch, ours.digest) < (theirs.epoch, theirs.digest)))
        });
        if let Some((ordinal, is_ours_earlier)) = difference {
            drop(if is_ours_earlier { &mut self.by_ordinal } else { &mut other.by_ordinal }.split_off(&ordinal));
        }
        for (ordinal, theirs) in other.by_ordinal {
            let ours = self.by_ordinal.entry(ordinal).or_insert(theirs);
            self.repeated.extend((theirs.epoch != ours.epoch).then_some(ordinal));
            (ours.epoch, ours.is_last) = (ours.epoch.max(theirs.epoch), ours.is_last || theirs.is_last);
        }
    }
}

pub(crate) fn other_reads(stream: &Source, ordinal: u64) -> String {
    format!("batch {ordinal} of {stream} was submitted before with other reads; submit those again, or start afresh")
}

pub(crate) fn cannot_confirm(stream: &Source) -> String {
    format!(
        "{stream} is closed, and the job cannot read the list of its batches; submit all of the reads that it was closed with"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the digest and the epoch of each batch.
    fn bindings(batches: &[(u64, u64)]) -> Bindings {
        let all = batches.iter().map(|&(digest, epoch)| Binding { digest, is_last: false, epoch });
        Bindings::new((0..).zip(all).collect(), BTreeMap::new())
    }

    #[test]
    fn a_later_binding_replaces_an_earlier_one_and_all_that_follow_it() {
        let (stale, later) = (bindings(&[(10, 1), (11, 1), (12, 1), (13, 1)]), bindings(&[(10, 2), (21, 2)]));
        for (mut merged, other) in [(stale.clone(), later.clone()), (later.clone(), stale)] {
            merged.merge(other);
            assert_eq!(merged.by_ordinal, later.by_ordinal);
        }
    }

    #[test]
    fn a_member_that_knows_less_takes_nothing_away() {
        let mut merged = bindings(&[(10, 3)]);
        merged.merge(bindings(&[(10, 1), (11, 1)]));
        assert_eq!(merged.by_ordinal, bindings(&[(10, 3), (11, 1)]).by_ordinal);
    }

    #[test]
    fn a_limit_drops_only_what_no_other_epoch_can_have_acknowledged() {
        let mut returning = bindings(&[(10, 1), (11, 1), (12, 1)]);
        returning.merge(bindings(&[(10, 1), (11, 1), (12, 2), (13, 2)]));
        let later = Bindings { limits: [(2, 1)].into(), ..bindings(&[(10, 3)]) };
        for (mut merged, other) in [(returning.clone(), later.clone()), (later, returning)] {
            merged.merge(other);
            assert_eq!(merged.by_ordinal, bindings(&[(10, 3), (11, 1), (12, 2)]).by_ordinal);
        }
    }
}
