//! Which batches exist anywhere in the team, and who could make those that do not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use crate::source::{Source, SourceChecksum, list_numbers};
use crate::store::Replica;

/// What is known of one source: by one member, or, once merged, by all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BatchInventory {
    /// The ordinals of the batches that are held.
    held: FixedBitSet,
    /// How many batches it has, if that is known yet.
    batches: Option<u64>,
    /// What a stream was closed with, but only if every member has heard of that. Only then has each looked at its
    /// store after the last batch was saved.
    pub closed: Option<SourceChecksum>,
    /// Whether some member has the list of digests with which the stream was closed, and whether some member lacks it.
    has_digests: bool,
    lacks_digests: bool,
    /// The ranks that can read the file.
    readers: FixedBitSet,
    /// Times of modification other than the one that the job began with, each with the first rank that sees it.
    pub new_times: BTreeMap<Duration, usize>,
}

/// Reading to be done. The source is given by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReadTask {
    Batch {
        source: usize,
        ordinal: u64,
    },
    /// A compressed file can only be read from its start.
    Whole {
        source: usize,
    },
}

impl BatchInventory {
    /// What `rank` knows, given the time of modification of the file as it sees it, if it does.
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
            new_times: seen_time.filter(is_new).map(|modified| (modified, rank)).into_iter().collect(),
        }
    }

    /// `other` must be of later ranks.
    pub fn merge(mut self, mut other: Self) -> Self {
        self.held.union_with(&other.held);
        self.readers.union_with(&other.readers);
        other.new_times.append(&mut self.new_times);
        Self {
            batches: self.batches.or(other.batches),
            closed: self.closed.and(other.closed),
            has_digests: self.has_digests || other.has_digests,
            lacks_digests: self.lacks_digests || other.lacks_digests,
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

    fn missing(&self) -> impl Iterator<Item = u64> {
        (0..self.known_batches().unwrap_or(0)).filter(|&ordinal| !self.holds(ordinal))
    }

    /// Says what is missing that the team cannot make, and what to do. An open stream lacks nothing yet.
    pub fn shortfall(&self, source: &Source) -> Option<String> {
        if self.is_complete() || !self.readers.is_clear() || source.is_stream() && self.closed.is_none() {
            return None;
        }
        let batches =
            if self.known_batches().is_some() { format!(" {}", list_numbers(self.missing())) } else { String::new() };
        let remedy = if source.is_stream() {
            "submit the stream again"
        } else {
            "let a node read the file, as it was when the job began"
        };
        Some(format!(
            "batches{batches} of {source} are on no live node: bring back the nodes that held them, or {remedy}"
        ))
    }
}

/// Shares the reading of missing batches among the ranks that can do it, by their loads in bytes.
pub(super) fn assign_tasks(
    sources: &[Source],
    inventories: &[BatchInventory],
    ranks: usize,
    suppliers: &[usize],
) -> Vec<Vec<ReadTask>> {
    let mut tasks = vec![Vec::new(); ranks];
    // A supplier counts as overloaded from the start, so it reads only what no other rank can.
    let mut loads: Vec<u64> = (0..ranks).map(|rank| if suppliers.contains(&rank) { u64::MAX / 2 } else { 0 }).collect();
    let readable = inventories
        .iter()
        .enumerate()
        .filter(|(_, inventory)| !inventory.is_complete() && !inventory.readers.is_clear());
    let mut files: Vec<_> =
        readable.filter_map(|(index, inventory)| Some((index, inventory, sources[index].facts()?))).collect();
    // What cannot be divided is placed first, the largest first.
    files.sort_by_key(|(_, _, facts)| (facts.batches.is_some(), std::cmp::Reverse(facts.size)));
    for (source, inventory, facts) in files {
        let mut readers: BTreeSet<(u64, usize)> = inventory.readers.ones().map(|rank| (loads[rank], rank)).collect();
        let mut assign = |task, bytes| {
            let (_, rank) = readers.pop_first().expect("it has readers");
            tasks[rank].push(task);
            loads[rank] += bytes;
            readers.insert((loads[rank], rank));
        };
        match facts.batches {
            Some(batches) => inventory
                .missing()
                .for_each(|ordinal| assign(ReadTask::Batch { source, ordinal }, 1 + facts.size / batches)),
            None => assign(ReadTask::Whole { source }, 1 + facts.likely_text_bytes),
        }
    }
    tasks
}
