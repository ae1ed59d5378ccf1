//! The hash table that counts super-k-mers and k-mers alike: open addressing, linear probing, reused while it is hot.
//!
//! Entries lie end to end in the order of their first sighting, and the table proper holds only their numbers, so it can
//! be sparse and yet small. A hit and a first sighting take the same path, so only a collision can be mispredicted. New
//! entries wait in a short stage while their slots are prefetched.

use bytemuck::{Pod, Zeroable};

use crate::pages::{Pages, prefetch};

/// A count, shifted up by [`FLAG_BITS`], and flags below it. Zero is an empty slot.
pub type State = u64;
pub const FLAG_BITS: u32 = 3;
/// The two lowest flags say which junctions of a k-mer are foreign.
pub const CARRIED_FLAG: State = 4;
const FLAGS: State = (1 << FLAG_BITS) - 1;

/// The state that stands for a record's weight.
#[inline(always)]
pub fn state_of(weight: u64) -> State {
    if weight == crate::record::CARRIED { CARRIED_FLAG } else { weight << FLAG_BITS }
}

#[inline(always)]
fn words<K: Pod>(key: &K) -> &[u64] {
    bytemuck::cast_slice(std::slice::from_ref(key))
}

/// A hash whose high bits depend on all of a key, which is a whole number of words.
#[inline(always)]
pub fn hash<K: Pod>(key: &K) -> u64 {
    let factor = |at: usize| const { factors() }[at];
    words(key).iter().enumerate().fold(0, |hash: u64, (at, word)| hash.wrapping_add(word.wrapping_mul(factor(at))))
}

/// An odd number for each word of the longest key.
const fn factors() -> [u64; 9] {
    let (mut factors, mut at) = ([0x9e37_79b9_7f4a_7c15_u64; 9], 1);
    while at < factors.len() {
        factors[at] = factors[at - 1].wrapping_mul(0xd6e8_feb8_6659_fd93);
        at += 1;
    }
    factors
}

/// A key of whole words, and its state.
#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
struct Entry<K>(K, State);

// SAFETY: both fields are `Pod`, and `Counts::default` asserts that there is no padding before any entry is cast.
unsafe impl<K: Pod> Pod for Entry<K> {}

/// Entries that wait for their slots to reach the cache.
pub const STAGE: usize = 128;

/// States by key.
pub struct Counts<K> {
    /// Numbers of entries, or zero. Only the first `1 << bits` are in use, and at most one in [`SPARSENESS`] is filled.
    slots: Pages<u32>,
    bits: u32,
    /// Entry zero has the state zero, and `len` follow it.
    entries: Pages<Entry<K>>,
    len: usize,
    staged: [(Entry<K>, u64); STAGE],
    staged_len: usize,
}

const SPARSENESS: usize = 4;

impl<K: Pod> Default for Counts<K> {
    fn default() -> Self {
        const { assert!(size_of::<Entry<K>>() == size_of::<K>() + size_of::<State>()) };
        let staged = [(Entry::zeroed(), 0); STAGE];
        Self { slots: Pages::zeroed(2), bits: 1, entries: Pages::zeroed(1), len: 0, staged, staged_len: 0 }
    }
}

impl<K: Pod> Counts<K> {
    /// At least the number of keys.
    pub fn len_bound(&self) -> usize {
        self.len + self.staged_len
    }

    /// Sizes an empty table. It still grows if it must.
    pub fn expect(&mut self, keys: usize) {
        assert_eq!(self.len, 0, "only an empty table is sized");
        self.resize_slots(keys);
    }

    fn resize_slots(&mut self, keys: usize) {
        let slots = (SPARSENESS * keys.max(1)).next_power_of_two();
        assert!(slots <= 1 << 32, "a table has at most 2^30 keys");
        self.bits = slots.ilog2();
        if self.slots.len() < slots {
            self.slots = Pages::zeroed(slots);
        }
    }

    /// Adds the count of `state`, which is not zero, and sets its flags.
    #[inline(always)]
    pub fn add(&mut self, key: K, state: State) {
        self.add_from(1, std::iter::once((key, state)));
    }

    /// Adds entries until they run out or `most` are added, at most [`STAGE`]. Returns how many.
    #[inline(always)]
    pub fn add_from(&mut self, most: usize, entries: impl Iterator<Item = (K, State)>) -> usize {
        if self.staged_len + most > STAGE {
            self.commit();
        }
        let (slots, shift, mut added) = (self.slots.as_ptr(), 64 - self.bits, 0);
        for (staged, (key, state)) in self.staged[self.staged_len..][..most].iter_mut().zip(entries) {
            *staged = (Entry(key, state), hash(&key));
            prefetch(slots.wrapping_add((staged.1 >> shift) as usize));
            added += 1;
        }
        self.staged_len += added;
        added
    }

    /// Sets flags on the entry that was added `back` before the last one, in the last call.
    #[inline(always)]
    pub fn flag(&mut self, back: usize, flags: State) {
        self.staged[(self.staged_len - 1 - back) % STAGE].0.1 |= flags;
    }

    #[inline(always)]
    fn commit(&mut self) {
        if SPARSENESS * self.len_bound() > 1 << self.bits || self.len_bound() >= self.entries.len() {
            self.grow();
        }
        let staged = &self.staged[..std::mem::take(&mut self.staged_len)];
        let (slots, entries, mut len) = (&mut self.slots[..1 << self.bits], &mut *self.entries, self.len);
        let (shift, last) = (64 - self.bits, slots.len() - 1);
        if len * size_of::<Entry<K>>() > 1 << 19 {
            for (_, hash) in staged {
                let entry = entries.as_ptr().wrapping_add(slots[(hash >> shift) as usize & last] as usize);
                prefetch(entry);
                prefetch(entry.wrapping_add(1).wrapping_byte_sub(1));
            }
        }
        for (Entry(key, state), hash) in staged {
            let mut at = (hash >> shift) as usize & last;
            let (number, before) = loop {
                let number = slots[at] as usize;
                let entry = &entries[number];
                if takes(entry, key) {
                    break (number, entry.1);
                }
                std::hint::cold_path();
                at = (at + 1) & last;
            };
            len += usize::from(number == 0);
            let number = std::hint::select_unpredictable(number == 0, len, number);
            entries[number] = Entry(*key, (before & !(state & FLAGS)) + state);
            slots[at] = number as u32;
        }
        self.len = len;
    }

    #[cold]
    fn grow(&mut self) {
        let keys = self.len_bound();
        if keys >= self.entries.len() {
            let mut entries = Pages::zeroed(2 * keys);
            entries[..=self.len].copy_from_slice(&self.entries[..=self.len]);
            self.entries = entries;
        }
        if SPARSENESS * keys > 1 << self.bits {
            self.slots[..1 << self.bits].fill(0);
            self.resize_slots(keys);
            let slots = &mut self.slots[..1 << self.bits];
            for (number, entry) in (1..).zip(&self.entries[1..][..self.len]) {
                let mut at = (hash(&entry.0) >> (64 - self.bits)) as usize;
                while slots[at] != 0 {
                    at = (at + 1) & (slots.len() - 1);
                }
                slots[at] = number;
            }
        }
    }

    /// Empties the table, in the order of first sightings.
    #[inline(always)]
    pub fn drain(&mut self, mut visit: impl FnMut(K, State)) {
        self.commit();
        if self.len > 0 {
            self.slots[..1 << self.bits].fill(0);
        }
        for entry in &self.entries[1..][..std::mem::take(&mut self.len)] {
            visit(entry.0, entry.1);
        }
    }
}

/// Whether an entry is the empty one or holds the key, as one test: which of the two it is cannot be predicted.
#[inline(always)]
fn takes<K: Pod>(entry: &Entry<K>, key: &K) -> bool {
    let difference = words(&entry.0).iter().zip(words(key)).fold(0, |bits, (held, sought)| bits | held ^ sought);
    u128::from(difference) * u128::from(entry.1) == 0
}
