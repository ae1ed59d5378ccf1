//! Which reads each batch of a stream stands for.
//!
//! Saving a batch decides nothing. It is acknowledged only once every member of a team has also synced a *binding* of
//! its ordinal to its digest. A job with streams forms no team that leaves out most of the last, so every later team
//! knows that binding and refuses other reads, even if no copy of the batch is within its reach.
//!
//! A client binds its batches in order, and stops at the first that is refused. So the bindings of a stream are those of
//! the beginning of one client's reads, and that client can always finish the stream.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::source::{BatchDigests, Source};

/// The reads that one ordinal stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub digest: u64,
    /// Whether the stream ends with this batch.
    pub is_last: bool,
    /// The latest epoch in which a client has asked for it.
    pub epoch: u64,
}

/// Bindings of one stream, by ordinal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bindings(pub BTreeMap<u64, Binding>);

impl Bindings {
    /// Those of a whole stream.
    pub fn of_closing(digests: &BatchDigests, epoch: u64) -> Self {
        let is_last = |ordinal| ordinal + 1 == digests.batches();
        let bind =
            |ordinal| Some((ordinal, Binding { digest: digests.get(ordinal)?, is_last: is_last(ordinal), epoch }));
        Self((0..).map_while(bind).collect())
    }

    /// One more than the highest ordinal.
    pub fn batches(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(ordinal, _)| ordinal + 1)
    }

    /// Says why the stream cannot have a batch with this ordinal and digest, if it cannot.
    pub fn check(&self, stream: &Source, ordinal: u64, digest: u64) -> Result<(), String> {
        let has_ended = self.0.last_key_value().is_some_and(|(&last, it)| it.is_last && last < ordinal);
        match self.0.get(&ordinal) {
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
        let difference = other.0.iter().find_map(|(&ordinal, theirs)| {
            let ours = self.0.get(&ordinal).filter(|ours| ours.digest != theirs.digest)?;
            Some((ordinal, (ours.epoch, ours.digest) < (theirs.epoch, theirs.digest)))
        });
        if let Some((ordinal, is_ours_earlier)) = difference {
            drop(if is_ours_earlier { &mut self.0 } else { &mut other.0 }.split_off(&ordinal));
        }
        for (ordinal, theirs) in other.0 {
            let ours = self.0.entry(ordinal).or_insert(theirs);
            (ours.epoch, ours.is_last) = (ours.epoch.max(theirs.epoch), ours.is_last || theirs.is_last);
        }
    }
}

pub(crate) fn other_reads(stream: &Source, ordinal: u64) -> String {
    format!("batch {ordinal} of {stream} was submitted before with other reads; submit those again, or start afresh")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the digest and the epoch of each batch.
    fn bindings(batches: &[(u64, u64)]) -> Bindings {
        Bindings((0..).zip(batches.iter().map(|&(digest, epoch)| Binding { digest, is_last: false, epoch })).collect())
    }

    #[test]
    fn a_later_binding_replaces_an_earlier_one_and_all_that_follow_it() {
        let (stale, later) = (bindings(&[(10, 1), (11, 1), (12, 1), (13, 1)]), bindings(&[(10, 2), (21, 2)]));
        for (mut merged, other) in [(stale.clone(), later.clone()), (later.clone(), stale)] {
            merged.merge(other);
            assert_eq!(merged, later);
        }
    }

    #[test]
    fn a_member_that_knows_less_takes_nothing_away() {
        let mut merged = bindings(&[(10, 3)]);
        merged.merge(bindings(&[(10, 1), (11, 1)]));
        assert_eq!(merged, bindings(&[(10, 3), (11, 1)]));
    }
}
