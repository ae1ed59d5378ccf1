//! A key with its count and flags, as both layouts of the hash table hold it, and the hash of a key.

use bytemuck::{Pod, Zeroable};
use thresh_dna::prefetch;

use crate::weight::{FLAG_BITS, Weight};

/// The value of a key: its [`Weight`], with flags in the lowest [`FLAG_BITS`]. Zero marks an empty slot.
pub type State = u64;
/// The flag of sequence that is carried over from the previous round. The two flags below it say whether the first and
/// the last junction of a k-mer belong to another partition.
pub const CARRIED_FLAG: State = 4;
const FLAGS: State = (1 << FLAG_BITS) - 1;

/// The state for one record of this weight.
#[inline(always)]
pub fn state_of(weight: Weight) -> State {
    if weight == Weight::CARRIED { CARRIED_FLAG } else { weight.0 }
}

/// A state without its flags.
#[inline(always)]
pub fn weight_of(state: State) -> Weight {
    Weight(state & !FLAGS)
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

/// The multipliers of [`hash`]: an odd number for each word of the longest key.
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
pub struct Slot<K>(pub K, pub State);

// SAFETY: both fields are `Pod`, and `Counts::default` asserts that there is no padding before any slot is cast.
unsafe impl<K: Pod> Pod for Slot<K> {}

/// An entry and the hash of its key.
pub type Staged<K> = (Slot<K>, u64);

/// Gives zero if and only if the keys are equal, without a branch.
#[inline(always)]
pub fn difference<K: Pod>(held: &K, sought: &K) -> u64 {
    words(held).iter().zip(words(sought)).fold(0, |bits, (held, sought)| bits | held ^ sought)
}

/// Adds up counts, and keeps the flags of both.
#[inline(always)]
pub fn merged(held: State, more: State) -> State {
    // Flags that are set already are cleared first, or the addition would carry them into the count.
    (held & !(more & FLAGS)).wrapping_add(more)
}

#[inline(always)]
pub fn prefetch_slot<K>(slot: *const Slot<K>) {
    prefetch(slot);
    if 64 % size_of::<Slot<K>>() != 0 {
        prefetch(slot.wrapping_add(1).wrapping_byte_sub(1));
    }
}
