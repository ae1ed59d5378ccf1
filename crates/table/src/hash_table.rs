//! The hash table that counts super-k-mers and k-mers alike: open addressing, linear probing, reused while it is hot.
//!
//! A hit and a first sighting take the same path through [`Counts::add`], so only a collision can be mispredicted, and
//! the table is kept sparse enough for those to be rare. A list of the filled slots makes draining cost only what was
//! put in, and gives the keys back in the order of their first sighting.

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
struct Slot<K>(K, State);

// SAFETY: both fields are `Pod`, and `Counts::default` asserts that there is no padding before any slot is cast.
unsafe impl<K: Pod> Pod for Slot<K> {}

/// Entries that wait for their slots to reach the cache.
pub const STAGE: usize = 128;

/// States by key.
pub struct Counts<K> {
    /// Only the first `1 << bits` are in use; the rest are empty. At most half of those are filled.
    slots: Pages<Slot<K>>,
    bits: u32,
    /// Has room for every slot that may be filled, and one more.
    filled: Vec<u32>,
    len: usize,
    staged: [(Slot<K>, u64); STAGE],
    staged_len: usize,
}

impl<K: Pod> Default for Counts<K> {
    fn default() -> Self {
        const { assert!(size_of::<Slot<K>>() == size_of::<K>() + size_of::<State>()) };
        let staged = [(Slot::zeroed(), 0); STAGE];
        Self { slots: Pages::zeroed(2), bits: 1, filled: vec![0; 2], len: 0, staged, staged_len: 0 }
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
        let slots = (2 * keys).max(16).next_power_of_two();
        assert!(slots <= 1 << 32, "a table has fewer than 2^31 keys");
        self.bits = slots.ilog2();
        if self.slots.len() < slots {
            self.slots = Pages::touched(slots);
            self.filled = vec![0; slots / 2 + 1];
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
            *staged = (Slot(key, state), hash(&key));
            prefetch_slot(slots.wrapping_add((staged.1 >> shift) as usize));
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
        if 2 * self.len_bound() > 1 << self.bits {
            self.grow();
        }
        let staged = &self.staged[..std::mem::take(&mut self.staged_len)];
        self.len = insert(&mut self.slots[..1 << self.bits], &mut self.filled, self.len, staged);
    }

    #[cold]
    fn grow(&mut self) {
        let (keys, mut entries) = (self.len_bound(), Vec::with_capacity(self.len));
        self.drain_slots(|key, state| entries.push((Slot(key, state), hash(&key))));
        self.expect(keys);
        self.len = insert(&mut self.slots[..1 << self.bits], &mut self.filled, 0, &entries);
    }

    /// Empties the table.
    #[inline(always)]
    pub fn drain(&mut self, visit: impl FnMut(K, State)) {
        self.commit();
        self.drain_slots(visit);
    }

    #[inline(always)]
    fn drain_slots(&mut self, mut visit: impl FnMut(K, State)) {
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

/// Puts entries, each with its hash, into slots of which `len` are filled, and returns how many are then.
#[inline(always)]
fn insert<K: Pod>(slots: &mut [Slot<K>], filled: &mut [u32], mut len: usize, entries: &[(Slot<K>, u64)]) -> usize {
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
        // Flags that are set already are cleared first, or the addition would carry them into the count.
        (*slot, *next) = (Slot(*key, (slot.1 & !(state & FLAGS)) + state), at as u32);
    }
    len
}

#[inline(always)]
fn prefetch_slot<K>(slot: *const Slot<K>) {
    prefetch(slot);
    if 64 % size_of::<Slot<K>>() != 0 {
        prefetch(slot.wrapping_add(1).wrapping_byte_sub(1));
    }
}

/// Whether a slot is empty or holds the key, as one test: which of the two it is cannot be predicted.
#[inline(always)]
fn takes<K: Pod>(slot: &Slot<K>, key: &K) -> bool {
    let difference = words(&slot.0).iter().zip(words(key)).fold(0, |bits, (held, sought)| bits | held ^ sought);
    (u128::from(difference) * u128::from(slot.1)) == 0
}
