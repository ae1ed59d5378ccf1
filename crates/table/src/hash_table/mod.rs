//! The hash table that counts super-k-mers and k-mers alike: open addressing, linear probing, reused while it is hot.
//!
//! A hit and a first occurrence take the same path through [`Counts::add`], so only a collision can be mispredicted, and
//! the table is kept sparse enough for those to be rare. Draining gives the keys back in the order of their first
//! occurrence. Short keys are kept `inline`, and long ones `dense`.

mod dense;
mod inline;

use bytemuck::{Pod, Zeroable};

use self::dense::Dense;
use self::inline::Inline;
use crate::prefetch::prefetch;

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
pub struct Slot<K>(K, State);

// SAFETY: both fields are `Pod`, and `Counts::default` asserts that there is no padding before any slot is cast.
unsafe impl<K: Pod> Pod for Slot<K> {}

/// Entries that wait for their slots to reach the cache.
pub const STAGE: usize = 128;

/// Longer keys are kept [`Dense`].
const INLINE_BYTES_MAX: usize = 16;

/// An entry and the hash of its key.
type Staged<K> = (Slot<K>, u64);

/// What a key costs, with the room that a table needs while it grows and when it is drained.
pub const fn bytes_per_key<K>() -> usize {
    size_of::<Slot<K>>() * if size_of::<K>() > INLINE_BYTES_MAX { 3 } else { 4 }
}

/// States by key.
pub struct Counts<K> {
    /// Only one of the two is ever used, and the compiler knows which.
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

    /// At least the number of keys.
    pub fn len_bound(&self) -> usize {
        self.staged_len + if Self::IS_DENSE { self.dense.len } else { self.inline.len }
    }

    /// Sizes an empty table. It still grows if it must.
    pub fn expect(&mut self, keys: usize) {
        assert_eq!(self.len_bound(), 0, "only an empty table is sized");
        if Self::IS_DENSE { self.dense.expect(keys) } else { self.inline.expect(keys) }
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

    /// Sets flags on the entry that was added `back` before the last one, in the last call.
    #[inline(always)]
    pub fn flag(&mut self, back: usize, flags: State) {
        self.staged[(self.staged_len - 1 - back) % STAGE].0.1 |= flags;
    }

    #[inline(always)]
    fn commit(&mut self) {
        let staged = &self.staged[..std::mem::take(&mut self.staged_len)];
        if Self::IS_DENSE { self.dense.insert(staged) } else { self.inline.insert(staged) }
    }

    /// Empties the table.
    #[inline(always)]
    pub fn drain(&mut self, visit: impl FnMut(K, State)) {
        self.commit();
        if Self::IS_DENSE { self.dense.drain(visit) } else { self.inline.drain(visit) }
    }
}

/// Zero if the keys are equal.
#[inline(always)]
fn difference<K: Pod>(held: &K, sought: &K) -> u64 {
    words(held).iter().zip(words(sought)).fold(0, |bits, (held, sought)| bits | held ^ sought)
}

/// Adds up counts, and keeps the flags of both.
#[inline(always)]
fn merged(held: State, more: State) -> State {
    // Flags that are set already are cleared first, or the addition would carry them into the count.
    (held & !(more & FLAGS)) + more
}

#[inline(always)]
fn prefetch_slot<K>(slot: *const Slot<K>) {
    prefetch(slot);
    if 64 % size_of::<Slot<K>>() != 0 {
        prefetch(slot.wrapping_add(1).wrapping_byte_sub(1));
    }
}
