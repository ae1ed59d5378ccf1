//! The hash table that counts super-k-mers and k-mers alike: open addressing, linear probing, reused while it is hot.
//!
//! A hit and a first sighting take the same path through [`Counts::add`], so only a collision can be mispredicted, and
//! the table is kept sparse enough for those to be rare. A list of the filled slots makes draining cost only what was
//! put in, and gives the keys back in the order of their first sighting.

use bytemuck::Pod;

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

/// A hash whose high bits depend on all of a key, which is a whole number of words.
#[inline(always)]
pub fn hash<K: Pod>(key: &K) -> u64 {
    let words: &[u64] = bytemuck::cast_slice(std::slice::from_ref(key));
    words.iter().fold(0, |hash: u64, &word| (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// States by key.
#[derive(Clone)]
pub struct Counts<K> {
    /// Only the first `1 << bits` are in use; the rest are empty.
    slots: Vec<(K, State)>,
    bits: u32,
    filled: Vec<u32>,
    len: usize,
}

impl<K> Default for Counts<K> {
    fn default() -> Self {
        Self { slots: Vec::new(), bits: 0, filled: Vec::new(), len: 0 }
    }
}

impl<K: Pod + Eq> Counts<K> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Makes room for `more` calls of [`Counts::add`].
    #[inline(always)]
    pub fn reserve(&mut self, more: usize) {
        if 2 * (self.len + more) >= 1 << self.bits {
            self.resize(2 * (self.len + more) + 1);
        }
    }

    /// Rehashes into at least so many slots, which must be over twice the keys.
    #[cold]
    pub fn resize(&mut self, slots: usize) {
        let mut entries = Vec::with_capacity(self.len);
        self.drain(|key, state| entries.push((key, state)));
        let slots = slots.max(16).next_power_of_two();
        assert!(slots <= 1 << 32, "a partition has fewer than 2^31 distinct keys");
        self.bits = slots.ilog2();
        if self.slots.len() < slots {
            self.slots.resize(slots, (K::zeroed(), 0));
            self.filled.resize(slots / 2 + 1, 0);
        }
        for (key, state) in entries {
            self.add(key, state);
        }
    }

    /// Adds the count of `state`, which is not zero, and sets its flags. Returns the key's state before.
    #[inline(always)]
    pub fn add(&mut self, key: K, state: State) -> State {
        let mut at = (hash(&key) >> (64 - self.bits)) as usize;
        loop {
            let slot = &mut self.slots[at];
            let before = slot.1;
            if (before == 0) | (slot.0 == key) {
                *slot = (key, (before + (state & !FLAGS)) | state & FLAGS);
                self.filled[self.len] = at as u32;
                self.len += usize::from(before == 0);
                return before;
            }
            at = (at + 1) & ((1 << self.bits) - 1);
        }
    }

    /// Empties the table.
    #[inline(always)]
    pub fn drain(&mut self, mut visit: impl FnMut(K, State)) {
        for &at in &self.filled[..std::mem::take(&mut self.len)] {
            let slot = &mut self.slots[at as usize];
            visit(slot.0, std::mem::take(&mut slot.1));
        }
    }
}
