//! Four slots of a hash table, which are compared all at once.
//!
//! With one slot at a time, every collision is a branch that cannot be predicted, and that waits for the cache. Here only
//! a key that is really known takes such a branch, so the processor looks for many new keys side by side.

use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable};

/// The slots hold the newest first, and an empty one is zero. The high bits of a slot are its *tag*, which is taken
/// from the key's hash. The other bits hold a number that is not zero.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub struct Bucket(Slots);

/// The compiler would take an array apart, and then load and store a bucket in pieces.
#[cfg(target_arch = "x86_64")]
type Slots = std::arch::x86_64::__m128i;
#[cfg(not(target_arch = "x86_64"))]
type Slots = [u32; 4];

impl Bucket {
    #[inline(always)]
    fn slots(&self) -> &[u32; 4] {
        bytemuck::cast_ref(self)
    }

    /// A bit for each slot that has this tag in the bits of the mask. Empty slots have the tag zero.
    #[inline(always)]
    fn matches(&self, tag: u32, mask: u32) -> u32 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE2.
        unsafe {
            use std::arch::x86_64::*;
            let differences = _mm_xor_si128(bytemuck::cast(*self), _mm_set1_epi32(tag as i32));
            let differences = _mm_and_si128(differences, _mm_set1_epi32(mask as i32));
            _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(differences, _mm_setzero_si128()))) as u32
        }
        #[cfg(not(target_arch = "x86_64"))]
        self.0.iter().rfold(0, |bits, slot| bits << 1 | u32::from((slot ^ tag) & mask == 0))
    }

    /// Whether a slot has this tag. If the tag is zero, an empty slot will do.
    #[inline(always)]
    pub fn has_tag(&self, tag: u32, mask: u32) -> bool {
        self.matches(tag, mask) != 0
    }

    /// Whether a key with this tag is plainly new, and belongs here.
    #[inline(always)]
    pub fn has_room_and_lacks(&self, tag: u32, mask: u32) -> bool {
        self.matches(tag, mask) | self.slots()[3] == 0
    }

    /// The numbers in the slots that have this tag.
    #[inline(always)]
    pub fn numbers(self, tag: u32, mask: u32) -> impl Iterator<Item = u32> {
        let mut matches = self.matches(tag, mask);
        std::iter::from_fn(move || {
            let slot = self.slots().get(matches.trailing_zeros() as usize)?;
            matches &= matches - 1;
            Some(slot & !mask).filter(|&number| number != 0)
        })
    }

    /// The newest or the oldest slot that has this tag, or else zero. It is found without a branch.
    #[inline(always)]
    pub fn pick(&self, tag: u32, mask: u32, newest: bool) -> u32 {
        let matches = self.matches(tag, mask);
        let at = select_unpredictable(newest, matches.trailing_zeros(), (matches | 1).ilog2());
        // The compiler would turn a choice between a load and zero into a branch.
        self.slots()[at as usize % 4] & (matches.wrapping_neg() as i32 >> 31) as u32
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.slots()[3] != 0
    }

    /// Adds a slot to a bucket that is not full.
    #[inline(always)]
    pub fn push(&mut self, slot: u32) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE2.
        unsafe {
            use std::arch::x86_64::*;
            let moved = _mm_slli_si128::<4>(bytemuck::cast(*self));
            *self = bytemuck::cast(_mm_or_si128(moved, _mm_cvtsi32_si128(slot as i32)));
        }
        #[cfg(not(target_arch = "x86_64"))]
        {
            self.0 = [slot, self.0[0], self.0[1], self.0[2]];
        }
    }
}
