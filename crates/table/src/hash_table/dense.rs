//! The layout for long keys. Entries lie end to end in the order in which their keys were first seen, and the slots of
//! the hash table hold only the numbers of entries.
//!
//! An empty slot thus costs four bytes instead of up to 72, growing leaves the entries in order, and draining is one
//! sequential pass.

use bytemuck::Pod;
use thresh_pool::Pages;

use super::slot::{Slot, Staged, State, difference, hash, merged, prefetch_slot};
use thresh_dna::prefetch;

const NUMBERS_PER_KEY: usize = 4;
/// Once the entries take more than this, they cannot all be in the cache, and are prefetched.
const CACHED_BYTES: usize = 512 << 10;

pub struct Dense<K> {
    /// The slots. Each holds the complement of an entry's number, so that an empty slot, which is zero, reads as the
    /// greatest number. Only the first `1 << bits` are in use, and the rest are empty.
    numbers: Pages<u32>,
    bits: u32,
    /// The entries. There is room for one entry for every [`NUMBERS_PER_KEY`] slots.
    entries: Pages<Slot<K>>,
    pub len: usize,
}

impl<K: Pod> Dense<K> {
    pub fn new() -> Self {
        let numbers = Pages::zeroed(NUMBERS_PER_KEY);
        Self { numbers, bits: NUMBERS_PER_KEY.ilog2(), entries: Pages::zeroed(1), len: 0 }
    }

    /// Makes room for so many keys, and keeps the entries. All slots must be empty.
    pub fn expect(&mut self, keys: usize) {
        let keys = keys.max(8).next_power_of_two();
        assert!(keys <= 1 << 31, "a table has fewer than 2^31 keys");
        self.bits = (NUMBERS_PER_KEY * keys).ilog2();
        if self.entries.len() < keys {
            let before = std::mem::replace(&mut self.entries, Pages::zeroed(keys));
            self.entries[..self.len].copy_from_slice(&before[..self.len]);
            self.numbers = Pages::touched(NUMBERS_PER_KEY * keys);
        }
    }

    /// Gives a function that prefetches the slot of a hash.
    #[inline(always)]
    pub fn prefetcher(&self) -> impl Fn(u64) + use<K> {
        let (numbers, shift) = (self.numbers.as_ptr(), 64 - self.bits);
        move |hash| prefetch(numbers.wrapping_add((hash >> shift) as usize))
    }

    #[inline(always)]
    pub fn insert(&mut self, staged: &[Staged<K>]) {
        if NUMBERS_PER_KEY * (self.len + staged.len()) > 1 << self.bits {
            self.grow(self.len + staged.len());
        }
        let (numbers, entries) = (&mut self.numbers[..1 << self.bits], &mut *self.entries);
        if self.len * size_of::<Slot<K>>() > CACHED_BYTES {
            for (new, (_, hash)) in (self.len..).zip(staged) {
                let likely = new.min(!numbers[(hash >> (64 - self.bits)) as usize] as usize);
                prefetch_slot(entries.as_ptr().wrapping_add(likely));
            }
        }
        self.len = insert(numbers, entries, self.len, staged);
    }

    #[cold]
    fn grow(&mut self, keys: usize) {
        self.numbers[..1 << self.bits].fill(0);
        self.expect(keys);
        let numbers = &mut self.numbers[..1 << self.bits];
        for (number, entry) in (0u32..).zip(&self.entries[..self.len]) {
            let mut at = (hash(&entry.0) >> (64 - self.bits)) as usize;
            while numbers[at] != 0 {
                at = (at + 1) & (numbers.len() - 1);
            }
            numbers[at] = !number;
        }
    }

    #[inline(always)]
    pub fn drain(&mut self, mut visit: impl FnMut(K, State)) {
        self.numbers[..1 << self.bits].fill(0);
        for entry in &self.entries[..std::mem::take(&mut self.len)] {
            visit(entry.0, entry.1);
        }
    }
}

/// Inserts the staged keys into a table that has `len` entries, and returns the new number of entries.
#[inline(always)]
fn insert<K: Pod>(numbers: &mut [u32], entries: &mut [Slot<K>], mut len: usize, staged: &[Staged<K>]) -> usize {
    assert!(numbers.len() > 1 && numbers.len().is_power_of_two() && len + staged.len() <= entries.len());
    let (shift, last) = (64 - numbers.len().ilog2(), numbers.len() - 1);
    for (Slot(key, state), hash) in staged {
        let mut at = (hash >> shift) as usize;
        // SAFETY: the shift and the mask both keep `at` below the number of slots, a power of two. No `number` exceeds
        // `len`, which grows by at most one for each staged key, for which there is room.
        unsafe {
            // Every key is first written after the last entry, as if it were new. A key that comes to an empty slot
            // then finds itself there, so new and known keys need no separate branches.
            *entries.get_unchecked_mut(len) = Slot(*key, 0);
            let mut number = len.min(!*numbers.get_unchecked(at) as usize);
            while difference(&entries.get_unchecked(number).0, key) != 0 {
                std::hint::cold_path();
                at = (at + 1) & last;
                number = len.min(!*numbers.get_unchecked(at) as usize);
            }
            *numbers.get_unchecked_mut(at) = !(number as u32);
            let held = &mut entries.get_unchecked_mut(number).1;
            *held = merged(*held, *state);
            len += usize::from(number == len);
        }
    }
    len
}
