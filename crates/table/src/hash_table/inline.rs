//! The layout for short keys. Keys and counts lie in the slots themselves, so an insert touches one cache line.
//!
//! The table keeps a list of its filled slots, so that draining it costs time only for those.

use bytemuck::Pod;
use thresh_pool::Pages;

use super::slot::{Slot, Staged, State, difference, hash, merged, prefetch_slot};

pub struct Inline<K> {
    /// Only the first `1 << bits` slots are in use, and at most half of those are filled. The rest are empty.
    slots: Pages<Slot<K>>,
    bits: u32,
    /// The indices of the filled slots. It has room for as many as may be filled, and one more.
    filled: Vec<u32>,
    pub len: usize,
}

impl<K: Pod> Inline<K> {
    pub fn new() -> Self {
        Self { slots: Pages::zeroed(2), bits: 1, filled: vec![0; 2], len: 0 }
    }

    /// Sizes an empty table.
    pub fn expect(&mut self, keys: usize) {
        let slots = (2 * keys).max(16).next_power_of_two();
        assert!(slots <= 1 << 32, "a table has fewer than 2^31 keys");
        self.bits = slots.ilog2();
        if self.slots.len() < slots {
            self.slots = Pages::touched(slots);
            self.filled = vec![0; slots / 2 + 1];
        }
    }

    /// Gives a function that prefetches the slot of a hash.
    #[inline(always)]
    pub fn prefetcher(&self) -> impl Fn(u64) + use<K> {
        let (slots, shift) = (self.slots.as_ptr(), 64 - self.bits);
        move |hash| prefetch_slot(slots.wrapping_add((hash >> shift) as usize))
    }

    #[inline(always)]
    pub fn insert(&mut self, staged: &[Staged<K>]) {
        if 2 * (self.len + staged.len()) > 1 << self.bits {
            self.grow(self.len + staged.len());
        }
        self.len = insert(&mut self.slots[..1 << self.bits], &mut self.filled, self.len, staged);
    }

    #[cold]
    fn grow(&mut self, keys: usize) {
        let mut entries = Vec::with_capacity(self.len);
        self.drain(|key, state| entries.push((Slot(key, state), hash(&key))));
        self.expect(keys);
        self.len = insert(&mut self.slots[..1 << self.bits], &mut self.filled, 0, &entries);
    }

    #[inline(always)]
    pub fn drain(&mut self, mut visit: impl FnMut(K, State)) {
        let (slots, filled) = (&mut *self.slots, &self.filled[..std::mem::take(&mut self.len)]);
        for (number, &at) in filled.iter().enumerate() {
            if let Some(&later) = filled.get(number + 16) {
                prefetch_slot(slots.as_ptr().wrapping_add(later as usize));
            }
            let slot = &mut slots[at as usize];
            visit(slot.0, std::mem::take(&mut slot.1));
        }
    }
}

/// Inserts entries into a table that has `len` filled slots, and returns the new number of filled slots.
#[inline(always)]
fn insert<K: Pod>(slots: &mut [Slot<K>], filled: &mut [u32], mut len: usize, entries: &[Staged<K>]) -> usize {
    assert!(slots.len() > 1 && slots.len().is_power_of_two() && len + entries.len() < filled.len());
    let (shift, last) = (64 - slots.len().ilog2(), slots.len() - 1);
    for (Slot(key, state), hash) in entries {
        let mut at = (hash >> shift) as usize;
        // SAFETY: the shift and the mask both keep `at` below the number of slots, a power of two.
        while !takes(unsafe { slots.get_unchecked(at) }, key) {
            std::hint::cold_path();
            at = (at + 1) & last;
        }
        // SAFETY: `at` is as above, and `len` grows by at most one for each entry, for which there is room.
        let (slot, next) = unsafe { (slots.get_unchecked_mut(at), filled.get_unchecked_mut(len)) };
        len += usize::from(slot.1 == 0);
        (*slot, *next) = (Slot(*key, merged(slot.1, *state)), at as u32);
    }
    len
}

/// Whether a slot is empty or holds the key. It is a single test, because the processor could not predict which of the
/// two is the case.
#[inline(always)]
fn takes<K: Pod>(slot: &Slot<K>, key: &K) -> bool {
    (u128::from(difference(&slot.0, key)) * u128::from(slot.1)) == 0
}
