//! How large one of a thread's hash tables may grow.
//!
//! Each table has some memory of its own, so that no thread can starve another. It leases the rest from the node's
//! budget, and keeps it, as the table keeps its size. A table that is refused has to do its work in several parts.

use std::sync::Arc;

use crate::budget::{Budget, Lease, Purpose};
use crate::hash_table::{STAGE, bytes_per_key};

/// The room that one table has.
#[derive(Default)]
pub struct Allowance {
    /// Zero or a power of two, like the capacity of a table.
    keys: usize,
    leases: Vec<Lease>,
}

impl Allowance {
    /// Whether a table of `K` that holds so many keys may take another [`STAGE`] of them.
    #[inline(always)]
    pub fn admits<K>(&mut self, keys: usize, budget: &Arc<Budget>) -> bool {
        keys + STAGE <= self.keys || self.raise(keys + STAGE, bytes_per_key::<K>(), budget)
    }

    /// The most keys that are admitted without asking the budget again.
    pub fn keys(&self) -> usize {
        self.keys.saturating_sub(STAGE)
    }

    #[cold]
    fn raise(&mut self, keys: usize, key_bytes: usize, budget: &Arc<Budget>) -> bool {
        self.keys = self.keys.max(1 << (budget.table_bytes() / key_bytes).max(2 * STAGE).ilog2());
        while self.keys < keys {
            let Some(lease) = budget.lease(Purpose::Table, self.keys * key_bytes) else { return false };
            self.leases.push(lease);
            self.keys *= 2;
        }
        true
    }
}
