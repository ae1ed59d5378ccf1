//! Records which batches of a source the team holds, and which members could read those that are missing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use crate::source::{Source, SourceChecksum, list_numbers};
use crate::store::Replica;

/// What one member knows of a source. Once the members' inventories have been merged, it is what the whole team knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BatchInventory {
    /// The ordinals of the batches that are held.
    held: FixedBitSet,
    /// The number of the source's batches, if it is known yet. For most files it is known only once the last batch is
    /// held.
    batches: Option<u64>,
    /// The checksum that a stream was closed with, but only if every member has heard of the closing. Only then is it
    /// certain that each member looked at its store after the last batch was saved.
    pub closed: Option<SourceChecksum>,
    /// Whether some member has the list of digests with which the stream was closed, and whether some member lacks it.
    has_digests: bool,
    lacks_digests: bool,
    /// The ranks that can read the file.
    readers: FixedBitSet,
    /// Why some member that sees the file cannot read it.
    pub read_error: Option<String>,
    /// The file's times of modification that differ from the one that the job began with, each with the lowest rank
    /// that sees it.
    pub new_times: BTreeMap<Duration, usize>,
}

impl BatchInventory {
    /// Makes the inventory of one rank. `seen_time` is the file's time of modification, if that rank can read the file.
    pub fn of(
        source: &Source,
        replicas: &[Replica],
        has_digests: bool,
        rank: usize,
        seen_time: Option<Duration>,
    ) -> Self {
        let last_held = || replicas.iter().find(|held| held.is_last).map(|held| held.version.id.ordinal + 1);
        let is_new = |modified: &Duration| source.facts().is_some_and(|facts| facts.modified != *modified);
        Self {
            held: replicas.iter().map(|held| held.version.id.ordinal as usize).collect(),
            batches: source.facts().and_then(|facts| facts.batches.or_else(last_held)),
            closed: source.closed,
            has_digests,
            lacks_digests: !has_digests,
            readers: seen_time.map(|_| rank).into_iter().collect(),
            read_error: None,
            new_times: seen_time.filter(is_new).map(|modified| (modified, rank)).into_iter().collect(),
        }
    }

    /// Merges two inventories. `other` must come from higher ranks than `self`.
    pub fn merge(mut self, mut other: Self) -> Self {
        self.held.union_with(&other.held);
        self.readers.union_with(&other.readers);
        other.new_times.append(&mut self.new_times);
        Self {
            batches: self.batches.or(other.batches),
            closed: self.closed.and(other.closed),
            has_digests: self.has_digests || other.has_digests,
            lacks_digests: self.lacks_digests || other.lacks_digests,
            read_error: self.read_error.or(other.read_error),
            new_times: other.new_times,
            ..self
        }
    }

    /// Whether the stream is closed, and some members need its list of digests from the others.
    pub fn must_share_digests(&self) -> bool {
        self.closed.is_some() && self.has_digests && self.lacks_digests
    }

    pub fn holds(&self, ordinal: u64) -> bool {
        self.held.contains(ordinal as usize)
    }

    pub fn is_blank(&self) -> bool {
        self.held.is_clear()
    }

    pub fn is_complete(&self) -> bool {
        self.known_batches().is_some() && self.missing().next().is_none()
    }

    fn known_batches(&self) -> Option<u64> {
        self.batches.or(self.closed.map(|checksum| checksum.batches))
    }

    /// Returns the ranks that can read the source's files, in ascending order.
    pub fn readers(&self) -> impl Iterator<Item = usize> {
        self.readers.ones()
    }

    pub fn held_count(&self) -> u64 {
        self.held.count_ones(..) as u64
    }

    /// Returns the ordinals from the first missing batch to the last. The end is `u64::MAX` if it is not known yet.
    pub fn missing_range(&self) -> Range<u64> {
        let first = (0..).find(|&ordinal| !self.holds(ordinal)).expect("only so many are held");
        first..self.missing().last().map_or(u64::MAX, |last| last + 1)
    }

    /// Returns the ordinals of the missing batches. It returns none as long as the number of batches is not known.
    pub fn missing(&self) -> impl Iterator<Item = u64> {
        (0..self.known_batches().unwrap_or(0)).filter(|&ordinal| !self.holds(ordinal))
    }

    /// Returns a message that says which batches the team lacks and cannot make, and what the user can do about it. A
    /// stream that is still open does not count as lacking any.
    pub fn shortfall(&self, source: &Source) -> Option<String> {
        if self.is_complete() || !self.readers.is_clear() || source.is_stream() && self.closed.is_none() {
            return None;
        }
        let batches =
            if self.known_batches().is_some() { format!(" {}", list_numbers(self.missing())) } else { String::new() };
        let remedy = if source.is_stream() {
            "submit the stream again; to read a pipe anew, remove the state folder on every host"
        } else {
            "let a node read the file, as it was when the job began"
        };
        let error = self.read_error.as_ref().map(|error| format!(" ({error})")).unwrap_or_default();
        Some(format!(
            "batches{batches} of {source} are on no live node: bring back the nodes that held them, or {remedy}{error}"
        ))
    }
}
