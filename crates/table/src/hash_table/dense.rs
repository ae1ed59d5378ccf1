//! Long keys lie end to end in the order of their first occurrence, and a sparse table holds only their numbers.
//!
//! An empty slot then costs four bytes instead of up to 72, growing moves no key out of order, and draining is one pass.

use bytemuck::Pod;
use thresh_pool::Pages;

use super::{Slot, Staged, State, difference, hash, merged, prefetch_slot};
use crate::prefetch::prefetch;

const NUMBERS_PER_KEY: usize = 4;
/// Entries that take more than this are asked for ahead of their turn, since they cannot all be in the cache.
const CACHED_BYTES: usize = 512 << 10;

pub struct Dense<K> {
    /// The complement of each entry's number, so that an empty slot, which is zero, stands for the greatest. Only the
    /// first `1 << bits` are in use; the rest are empty.
    numbers: Pages<u32>,
    bits: u32,
    /// Has room for a key to every [`NUMBERS_PER_KEY`] numbers.
    entries: Pages<Slot<K>>,
    pub len: usize,
}

impl<K: Pod> Dense<K> {
    pub fn new() -> Self {
        let numbers = Pages::zeroed(NUMBERS_PER_KEY);
        Self { numbers, bits: NUMBERS_PER_KEY.ilog2(), entries: Pages::zeroed(1), len: 0 }
    }

    /// Makes room for so many keys, and keeps the entries. No number may be filed.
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

    /// Asks for the slot of a hash.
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

/// Adds to entries of which `len` are filled, and returns how many are then.
#[inline(always)]
fn insert<K: Pod>(numbers: &mut [u32], entries: &mut [Slot<K>], mut len: usize, staged: &[Staged<K>]) -> usize {
    assert!(numbers.len() > 1 && numbers.len().is_power_of_two() && len + staged.len() <= entries.len());
    let (shift, last) = (64 - numbers.len().ilog2(), numbers.len() - 1);
    for (Slot(key, state), hash) in staged {
        let mut at = (hash >> shift) as usize;
        // SAFETY: the shift and the mask both keep `at` below the number of slots, a power of two. No `number` exceeds
        // `len`, which grows by at most one for each staged key, for which there is room.
        unsafe {
            // Every key is appended as if it were new, so one that comes to an empty slot finds itself.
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
