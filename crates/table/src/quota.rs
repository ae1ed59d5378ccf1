//! Limits on the working memory of one counting thread.
//!
//! A thread has two hash tables, and a list of results for each. Each of the four may use a small amount of memory
//! without asking, so that no thread can starve another, and reserves the rest from the node's pool. If the pool
//! refuses, the thread does its work in several passes.

use std::sync::Arc;

use thresh_pool::{Pool, Priority, Reservation};

use crate::hash_table::STAGE;

/// The greatest value of `own_bytes`.
pub const OWN_BYTES_MAX: u64 = 2 << 20;
/// A table or a list that has reserved more than this is freed after use, however large the pool.
const KEPT_BYTES_MAX: u64 = 64 << 20;

/// The memory that a table or a list may use without asking. Nodes count it as part of their fixed overhead.
pub fn own_bytes(pool: &Pool) -> usize {
    (pool.limit() / 3 * 2).clamp(16 << 10, OWN_BYTES_MAX) as usize
}

fn ask(pool: &Arc<Pool>, bytes: usize, is_urgent: bool) -> Option<Reservation> {
    if is_urgent { pool.try_reserve_urgently(bytes) } else { pool.try_reserve(bytes, Priority::Working) }
}

/// Whether these reservations are a part of the pool that other threads may miss.
fn is_large(reservations: &[Reservation], pool: &Pool) -> bool {
    reservations.iter().map(Reservation::bytes).sum::<u64>() > (pool.limit() / 32).min(KEPT_BYTES_MAX)
}

/// The number of keys that one hash table may hold. It only grows, as the table does.
#[derive(Default)]
pub struct TableQuota {
    /// Zero or a power of two, like the capacity of the table.
    keys: usize,
    reservations: Vec<Reservation>,
    /// Whether it may take memory that the pool holds back.
    pub is_urgent: bool,
}

impl TableQuota {
    /// Whether a table that holds so many keys, of `key_bytes` each, may take another [`STAGE`] of them.
    #[inline(always)]
    pub fn admits(&mut self, keys: usize, key_bytes: usize, pool: &Arc<Pool>) -> bool {
        keys + STAGE <= self.keys || self.raise(keys + STAGE, key_bytes, pool)
    }

    /// The most keys that are admitted without asking the pool again.
    pub fn keys(&self) -> usize {
        self.keys.saturating_sub(STAGE)
    }

    /// Whether the table should be freed once it is empty, because it holds a part of the pool that others may miss.
    pub fn is_wanted_back(&self, pool: &Pool) -> bool {
        is_large(&self.reservations, pool)
    }

    #[cold]
    fn raise(&mut self, keys: usize, key_bytes: usize, pool: &Arc<Pool>) -> bool {
        self.keys = self.keys.max(1 << (own_bytes(pool) / key_bytes).max(2 * STAGE).ilog2());
        while self.keys < keys {
            let Some(reservation) = ask(pool, self.keys * key_bytes, self.is_urgent) else { return false };
            self.reservations.push(reservation);
            self.keys *= 2;
        }
        true
    }
}

/// The memory of a list of results, such as the distinct records of a shard or the solid k-mers of a partition.
#[derive(Default)]
pub struct ListQuota {
    /// The total of the reservations.
    reserved_bytes: usize,
    reservations: Vec<Reservation>,
    /// Whether it may take memory that the pool holds back.
    pub is_urgent: bool,
}

impl ListQuota {
    /// Whether the list may have this size in all.
    pub fn admits(&mut self, bytes: usize, pool: &Arc<Pool>) -> bool {
        let more = bytes.saturating_sub(own_bytes(pool) + self.reserved_bytes);
        if more > 0 {
            let Some(reservation) = ask(pool, more, self.is_urgent) else { return false };
            self.reservations.push(reservation);
            self.reserved_bytes += more;
        }
        true
    }

    /// Whether the list should be freed after use, because it holds a part of the pool that others may miss.
    pub fn is_wanted_back(&self, pool: &Pool) -> bool {
        is_large(&self.reservations, pool)
    }
}
