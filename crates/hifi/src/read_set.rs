//! A set of reads, or of drafts, that every node has in full, at one bit for each.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use thresh_exchange::{Result, Team};
use thresh_rules::hifi::ReadId;

pub(crate) struct ReadSet(Vec<AtomicU64>);

impl ReadSet {
    /// An empty set for so many ids.
    pub fn new(ids: u64) -> Self {
        Self((0..ids.div_ceil(64)).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn insert(&self, id: ReadId) {
        self.0[id as usize / 64].fetch_or(1 << (id % 64), Relaxed);
    }

    pub fn contains(&self, id: ReadId) -> bool {
        self.0[id as usize / 64].load(Relaxed) >> (id % 64) & 1 == 1
    }

    /// The union of all nodes' sets.
    pub fn of_team(self, team: &Team) -> Result<Self> {
        let own = Vec::from_iter(self.0.into_iter().map(AtomicU64::into_inner));
        let all = team.all_reduce(own, |one, other| one.into_iter().zip(other).map(|(a, b)| a | b).collect())?;
        Ok(Self(all.into_iter().map(AtomicU64::new).collect()))
    }
}
