//! The hash table that counts both super-k-mers and k-mers. It uses open addressing with linear probing, and is reused
//! from one partition to the next so that it stays in the cache.
//!
//! New and known keys take the same path through [`Counts::add`], so only a collision causes a mispredicted branch, and
//! the table is kept sparse enough for collisions to be rare. Keys are *staged* in groups: their slots are prefetched
//! first and inserted later. Draining gives the keys back in the order in which they were first seen. The modules
//! `inline` and `dense` hold the layouts for short and for long keys.

mod dense;
mod inline;
mod slot;

use bytemuck::{Pod, Zeroable};

use self::dense::Dense;
use self::inline::Inline;
pub use self::slot::{CARRIED_FLAG, State, hash, state_of, weight_of};
use self::slot::{Slot, Staged};

/// The most entries that are staged, which means that they wait for their slots to reach the cache.
pub const STAGE: usize = 128;

/// Keys longer than this use the [`Dense`] layout.
const INLINE_BYTES_MAX: usize = 16;

/// The memory that a table needs for each key of its capacity, including what it needs while it grows or is drained.
pub const fn bytes_per_key<K>() -> usize {
    size_of::<Slot<K>>() * if size_of::<K>() > INLINE_BYTES_MAX { 3 } else { 4 }
}

/// A map from keys to their counts and flags.
pub struct Counts<K> {
    /// Only one of `inline` and `dense` is ever used. The size of the key decides which, at compile time.
    inline: Inline<K>,
    dense: Dense<K>,
    staged: [Staged<K>; STAGE],
    staged_len: usize,
}

impl<K: Pod> Default for Counts<K> {
    fn default() -> Self {
        const { assert!(size_of::<Slot<K>>() == size_of::<K>() + size_of::<State>()) };
        Self { inline: Inline::new(), dense: Dense::new(), staged: [(Slot::zeroed(), 0); STAGE], staged_len: 0 }
    }
}

impl<K: Pod> Counts<K> {
    const IS_DENSE: bool = size_of::<K>() > INLINE_BYTES_MAX;

    /// An upper bound on the number of distinct keys. Staged keys are counted even if they repeat.
    pub fn len_bound(&self) -> usize {
        self.staged_len + if Self::IS_DENSE { self.dense.len } else { self.inline.len }
    }

    /// Sizes an empty table. It still grows if it must.
    pub fn expect(&mut self, keys: usize) {
        assert_eq!(self.len_bound(), 0, "only an empty table is sized");
        if Self::IS_DENSE { self.dense.expect(keys) } else { self.inline.expect(keys) }
    }

    /// Adds the count in `state` to the key's count, and sets the flags in `state`. The state must not be zero.
    #[inline(always)]
    pub fn add(&mut self, key: K, state: State) {
        self.add_from(1, std::iter::once((key, state)));
    }

    /// Adds up to `most` entries, which may not exceed [`STAGE`], and returns how many it added.
    #[inline(always)]
    pub fn add_from(&mut self, most: usize, entries: impl Iterator<Item = (K, State)>) -> usize {
        if self.staged_len + most > STAGE {
            self.commit();
        }
        let (prefetch_dense, prefetch_inline, mut added) = (self.dense.prefetcher(), self.inline.prefetcher(), 0);
        for (staged, (key, state)) in self.staged[self.staged_len..][..most].iter_mut().zip(entries) {
            *staged = (Slot(key, state), hash(&key));
            if Self::IS_DENSE {
                prefetch_dense(staged.1)
            } else {
                prefetch_inline(staged.1)
            }
            added += 1;
        }
        self.staged_len += added;
        added
    }

    /// Sets flags on an entry of the last call to [`Counts::add_from`]. `back` is 0 for its last entry, 1 for the one
    /// before, and so on.
    #[inline(always)]
    pub fn flag(&mut self, back: usize, flags: State) {
        self.staged[(self.staged_len - 1 - back) % STAGE].0.1 |= flags;
    }

    #[inline(always)]
    fn commit(&mut self) {
        let staged = &self.staged[..std::mem::take(&mut self.staged_len)];
        if Self::IS_DENSE { self.dense.insert(staged) } else { self.inline.insert(staged) }
    }

    /// Visits every key with its state, and leaves the table empty.
    #[inline(always)]
    pub fn drain(&mut self, visit: impl FnMut(K, State)) {
        self.commit();
        if Self::IS_DENSE { self.dense.drain(visit) } else { self.inline.drain(visit) }
    }
}
