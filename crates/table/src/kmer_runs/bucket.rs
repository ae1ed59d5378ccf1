//! Four slots of a hash table, which are compared all at once.
//!
//! With one slot at a time, every collision is a branch that cannot be predicted, and that waits for the cache. Here only
//! a key that is really known takes such a branch, so the processor looks for many new keys side by side.

use bytemuck::{Pod, Zeroable};

/// No slot holds this number.
pub const NO_NUMBER: u32 = u32::MAX;

/// The slots are filled from the front, and an empty one is zero. The high bits of a slot are its *tag*, which is taken
/// from the key's hash. The other bits hold a number plus one.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub struct Bucket([u32; 4]);

impl Bucket {
    /// A bit for each slot that has this tag in the bits of the mask. Empty slots have the tag zero.
    #[inline(always)]
    fn matches(&self, tag: u32, mask: u32) -> u32 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE2.
        unsafe {
            use std::arch::x86_64::*;
            let tags = _mm_and_si128(bytemuck::cast(*self), _mm_set1_epi32(mask as i32));
            _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(tags, _mm_set1_epi32(tag as i32)))) as u32
        }
        #[cfg(not(target_arch = "x86_64"))]
        self.0.iter().rfold(0, |bits, slot| bits << 1 | u32::from(slot & mask == tag))
    }

    /// Whether a slot has this tag. If the tag is zero, an empty slot will do.
    #[inline(always)]
    pub fn has_tag(&self, tag: u32, mask: u32) -> bool {
        self.matches(tag, mask) != 0
    }

    /// The numbers in the slots that have this tag.
    #[inline(always)]
    pub fn numbers(self, tag: u32, mask: u32) -> impl Iterator<Item = u32> {
        let mut matches = self.matches(tag, mask);
        std::iter::from_fn(move || {
            let slot = self.0.get(matches.trailing_zeros() as usize)?;
            matches &= matches - 1;
            (slot & !mask).checked_sub(1)
        })
    }

    /// The first of those or else [`NO_NUMBER`], found without a branch.
    #[inline(always)]
    pub fn first_number(&self, tag: u32, mask: u32) -> u32 {
        let slot = self.0[(self.matches(tag, mask) | 8).trailing_zeros() as usize];
        std::hint::select_unpredictable(slot & mask == tag, slot & !mask, 0).wrapping_sub(1)
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.0[3] != 0
    }

    /// Adds a number to a bucket that is not full.
    #[inline(always)]
    pub fn push(&mut self, tag: u32, number: u32) {
        let slot = tag + number + 1;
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
