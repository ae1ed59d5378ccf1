//! Packs lists of plain items whose numbers are mostly far smaller than their types allow.
//!
//! An item is seen as a row of 16-bit numbers. In each block of rows, a column takes only as many bits as its greatest number needs.
//! A number with all bits set often stands for none, so one is added to a column that has any.

use std::borrow::Cow;
use std::ops::{Deref, DerefMut};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use thresh_dna::Instructions;

use crate::cell::Spill;

/// The rows of a block. A column of that many takes whole groups of four bytes.
const BLOCK_ROWS: usize = 32;
/// The bytes that may be loaded from the start of a column.
const WINDOW: usize = 2 * BLOCK_ROWS;

/// Appends the packed form of some items, whose size and alignment must be even.
pub fn pack_items<T: Pod>(items: &[T], out: &mut Vec<u8>) {
    let columns = size_of::<T>() / size_of::<u16>();
    out.extend_from_slice(&(items.len() as u64).to_le_bytes());
    out.reserve(size_of_val(items) / 2 + 2 * WINDOW);
    Instructions::best().run(
        #[inline(always)]
        || {
            for block in cast_slice::<T, u16>(items).chunks(BLOCK_ROWS * columns) {
                // Many columns are all zeros. That is seen for whole rows at a time.
                let mut any = T::zeroed();
                let any = cast_slice_mut::<T, u16>(std::slice::from_mut(&mut any));
                for row in block.chunks_exact(columns) {
                    any.iter_mut().zip(row).for_each(|(any, number)| *any |= number);
                }
                for (column, &any) in any.iter().enumerate() {
                    if any == 0 {
                        out.push(0);
                        continue;
                    }
                    let mut numbers = [0; BLOCK_ROWS];
                    numbers.iter_mut().zip(block.chunks_exact(columns)).for_each(|(number, row)| *number = row[column]);
                    pack_column(numbers, any, out);
                }
            }
        },
    );
    out.extend_from_slice(&[0; WINDOW]);
}

/// Appends a byte with the width of a column and what was added to it, and then its bits. `any` has those that any number has.
#[inline(always)]
fn pack_column(mut numbers: [u16; BLOCK_ROWS], mut any: u16, out: &mut Vec<u8>) {
    let adds = any == u16::MAX && numbers.contains(&u16::MAX);
    if adds {
        numbers.iter_mut().for_each(|number| *number = number.wrapping_add(1));
        any = numbers.iter().fold(0, |any, number| any | number);
    }
    let (width, mut bytes) = ((u16::BITS - any.leading_zeros()) as usize, [0; 1 + 2 * BLOCK_ROWS]);
    bytes[0] = (width as u8) << 1 | u8::from(adds);
    // Eight numbers fill whole bytes.
    for (at, eight) in numbers.as_chunks::<8>().0.iter().enumerate() {
        let two = |at: usize| u64::from(eight[at]) | u64::from(eight[at + 1]) << width;
        let four = |at: usize| u128::from(two(at) | two(at + 2) << (2 * width));
        bytes[1 + at * width..][..16].copy_from_slice(&(four(0) | four(4) << (4 * width)).to_le_bytes());
    }
    out.extend_from_slice(&bytes);
    out.truncate(out.len() - (u16::BITS as usize - width) * BLOCK_ROWS / 8);
}

/// Reads back the items at the start of `bytes`, and advances `bytes` past them.
pub fn unpack_items<T: Pod>(bytes: &mut &[u8]) -> Vec<T> {
    let (columns, (count, mut rest)) = (size_of::<T>() / size_of::<u16>(), bytes.split_first_chunk().expect("a count"));
    let mut items = vec![T::zeroed(); u64::from_le_bytes(*count) as usize];
    Instructions::best().run(
        #[inline(always)]
        || {
            for block in cast_slice_mut::<T, u16>(&mut items).chunks_mut(BLOCK_ROWS * columns) {
                for column in 0..columns {
                    let head = *rest.split_off_first().expect("each column has a byte");
                    if head != 0 {
                        let numbers = unpack_column(head, &mut rest);
                        block.chunks_exact_mut(columns).zip(numbers).for_each(|(row, number)| row[column] = number);
                    }
                }
            }
        },
    );
    *bytes = &rest[WINDOW..];
    items
}

/// Reads the column that follows its first byte.
#[inline(always)]
fn unpack_column(head: u8, bytes: &mut &[u8]) -> [u16; BLOCK_ROWS] {
    let (width, mut numbers) = (usize::from(head >> 1).min(u16::BITS as usize), [0; BLOCK_ROWS]);
    let window: &[u8; WINDOW] = bytes.first_chunk().expect("the last column is followed by padding");
    for (at, four) in numbers.as_chunks_mut::<4>().0.iter_mut().enumerate() {
        // Four numbers begin at a whole byte, or in the middle of one if they have 60 bits at the most.
        let bit = 4 * at * width;
        let loaded = u64::from_le_bytes(*window[bit / 8..].first_chunk().expect("the window has room")) >> (bit % 8);
        for (at, number) in four.iter_mut().enumerate() {
            *number = ((loaded >> (at * width) & ((1 << width) - 1)) as u16).wrapping_sub(u16::from(head & 1));
        }
    }
    *bytes = &bytes[width * BLOCK_ROWS / 8..];
    numbers
}

/// Appends those of some items that differ from the earlier ones in their places. They may be more, but not fewer.
pub fn pack_changed_items<T: Pod>(items: &[T], earlier: &[T], out: &mut Vec<u8>) {
    let is_same =
        |at: usize| earlier.get(at).is_some_and(|it| bytemuck::bytes_of(it) == bytemuck::bytes_of(&items[at]));
    let (mut skips, mut changed, mut next) = (Vec::new(), Vec::new(), 0);
    for at in (0..items.len()).filter(|&at| !is_same(at)) {
        skips.push((at - std::mem::replace(&mut next, at + 1)) as u64);
        changed.push(items[at]);
    }
    pack_items(&skips, out);
    pack_items(&changed, out);
}

/// Makes the changes that [`pack_changed_items`] has put at the start of `bytes`, and advances `bytes` past them.
pub fn change_items<T: Pod>(items: &mut Vec<T>, bytes: &mut &[u8]) {
    let mut at = 0;
    for (skip, item) in unpack_items::<u64>(bytes).into_iter().zip(unpack_items(bytes)) {
        at += skip as usize;
        if at < items.len() {
            items[at] = item
        } else {
            items.push(item)
        }
        at += 1;
    }
}

/// A list that is [packed](pack_items) when memory is short.
pub struct Narrow<T>(pub Vec<T>);

impl<T> Deref for Narrow<T> {
    type Target = Vec<T>;

    #[inline]
    fn deref(&self) -> &Vec<T> {
        &self.0
    }
}

impl<T> DerefMut for Narrow<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.0
    }
}

impl<T: Pod + Send + Sync> Spill for Narrow<T> {
    const IS_PACKED: bool = true;

    fn heap_bytes(&self) -> usize {
        self.0.heap_bytes()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        let mut bytes = Vec::new();
        pack_items(&self.0, &mut bytes);
        bytes.into()
    }

    fn from_bytes(mut bytes: &[u8]) -> Self {
        Self(unpack_items(&mut bytes))
    }

    fn changes_since(&self, earlier: &Self) -> Option<Vec<u8>> {
        let mut bytes = (self.len() >= earlier.len()).then(Vec::new)?;
        pack_changed_items(&self.0, &earlier.0, &mut bytes);
        Some(bytes)
    }

    fn apply(&mut self, mut changes: &[u8]) {
        change_items(&mut self.0, &mut changes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_and_their_changes_come_back_and_take_little_more_than_their_bits() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (count, width) in
            [0_usize, 1, 31, 32, 33, 1000].into_iter().flat_map(|it| (0..=32).map(move |bits| (it, bits)))
        {
            let mut item =
                || [rng.u32(..).unbounded_shr(32 - width), u32::MAX << 16, rng.u32(..8).wrapping_sub(1) % (1 << 16)];
            let earlier = Narrow(Vec::from_iter((0..count).map(|_| item())));
            let bytes = earlier.to_bytes();
            assert!(bytes.len() <= 80 + count.next_multiple_of(BLOCK_ROWS) * (width as usize + 6) / 8);
            let mut later = Narrow(earlier.to_vec());
            later.iter_mut().step_by(7).for_each(|it| *it = item());
            later.push(item());
            let mut back = Narrow::<[u32; 3]>::from_bytes(&bytes);
            assert_eq!(*back, *earlier);
            back.apply(&later.changes_since(&earlier).unwrap());
            assert_eq!(*back, *later);
            assert!(earlier.changes_since(&later).is_none());
        }
    }
}
