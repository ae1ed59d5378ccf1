//! How large one of a thread's hash tables may grow, and the room for what comes out of it.
//!
//! Each table has some memory of its own, so that no thread can starve another. It reservations the rest from the node's
//! budget, and keeps it, as the table keeps its size. A table that is refused has to do its work in several parts.
//!
//! What comes out, a shard's distinct records or a partition's solid k-mers, is needed all at once. It too has some
//! memory of its own, and claims the rest.

use std::io;
use std::sync::Arc;

use crate::budget::{Budget, Purpose, Reservation};
use crate::hash_table::{STAGE, bytes_per_key};

/// The room that one table has.
#[derive(Default)]
pub struct Quota {
    /// Zero or a power of two, like the capacity of a table.
    keys: usize,
    reservations: Vec<Reservation>,
}

impl Quota {
    /// Whether a table of `K` that holds so many keys may take another [`STAGE`] of them.
    #[inline(always)]
    pub fn admits<K>(&mut self, keys: usize, budget: &Arc<Budget>) -> bool {
        keys + STAGE <= self.keys || self.raise(keys + STAGE, bytes_per_key::<K>(), budget)
    }

    /// The most keys that are admitted without asking the budget again.
    pub fn keys(&self) -> usize {
        self.keys.saturating_sub(STAGE)
    }

    /// Whether it has reserved what the budget now lacks.
    pub fn is_wanted_back(&self, budget: &Budget) -> bool {
        !self.reservations.is_empty() && budget.is_overdrawn()
    }

    #[cold]
    fn raise(&mut self, keys: usize, key_bytes: usize, budget: &Arc<Budget>) -> bool {
        self.keys = self.keys.max(1 << (budget.table_bytes() / key_bytes).max(2 * STAGE).ilog2());
        while self.keys < keys {
            let Some(reservation) = budget.reserve(Purpose::Table, self.keys * key_bytes) else { return false };
            self.reservations.push(reservation);
            self.keys *= 2;
        }
        true
    }
}

/// The room for what has come out of a table.
#[derive(Default)]
pub struct Claim {
    /// Beyond its own.
    bytes: usize,
    _reservation: Option<Reservation>,
}

impl Claim {
    /// Makes sure of room for so many bytes in all.
    pub fn cover(&mut self, bytes: usize, budget: &Arc<Budget>) -> io::Result<()> {
        let bytes = bytes.saturating_sub(budget.table_bytes());
        if bytes > self.bytes {
            *self = Self::default();
            *self = Self { bytes, _reservation: Some(budget.claim(bytes)?) };
        }
        Ok(())
    }
}
