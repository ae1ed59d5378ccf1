//! Packs lists of plain items whose numbers are mostly far smaller than their types allow.
//!
//! An item is seen as a row of 16-bit numbers. In each block of rows, a column takes only as many bits as its greatest number needs.
//! A number with all bits set often stands for none, so one is added to a column that has any.

use std::borrow::Cow;
use std::ops::{Deref, DerefMut};

use bytemuck::{Pod, cast_slice, cast_slice_mut};

use crate::cell::Spill;

/// The rows of a block. A column of that many takes whole groups of four bytes.
const BLOCK_ROWS: usize = 32;
/// The bytes that may be loaded from the start of a column.
const WINDOW: usize = 2 * BLOCK_ROWS + 4;

/// Appends the packed form of some items, whose size and alignment must be even.
pub fn pack_items<T: Pod>(items: &[T], out: &mut Vec<u8>) {
    let columns = size_of::<T>() / size_of::<u16>();
    out.extend_from_slice(&(items.len() as u64).to_le_bytes());
    for block in cast_slice::<T, u16>(items).chunks(BLOCK_ROWS * columns) {
        for column in 0..columns {
            let mut numbers = [0; BLOCK_ROWS];
            numbers.iter_mut().zip(block.chunks_exact(columns)).for_each(|(number, row)| *number = row[column]);
            let added = u16::from(numbers.contains(&u16::MAX));
            numbers.iter_mut().for_each(|number| *number = number.wrapping_add(added));
            let width = (u16::BITS - numbers.iter().fold(0, |all, number| all | number).leading_zeros()) as usize;
            // Eight numbers fill whole bytes.
            let mut bytes = [0; 2 * BLOCK_ROWS];
            for (at, eight) in numbers.as_chunks::<8>().0.iter().enumerate().filter(|_| width > 0) {
                let [low, high] = [&eight[..4], &eight[4..]]
                    .map(|four| four.iter().rfold(0_u64, |later, &number| later << width | u64::from(number)));
                let all = u128::from(high) << (4 * width) | u128::from(low);
                bytes[at * width..][..16].copy_from_slice(&all.to_le_bytes());
            }
            out.push((width as u8) << 1 | added as u8);
            out.extend_from_slice(&bytes);
            out.truncate(out.len() - bytes.len() + width * BLOCK_ROWS / 8);
        }
    }
    out.extend_from_slice(&[0; WINDOW]);
}

/// Reads back the items at the start of `bytes`, and advances `bytes` past them.
pub fn unpack_items<T: Pod>(bytes: &mut &[u8]) -> Vec<T> {
    let (columns, (count, mut rest)) = (size_of::<T>() / size_of::<u16>(), bytes.split_first_chunk().expect("a count"));
    let mut items = vec![T::zeroed(); u64::from_le_bytes(*count) as usize];
    for block in cast_slice_mut::<T, u16>(&mut items).chunks_mut(BLOCK_ROWS * columns) {
        for column in 0..columns {
            let (width, added) = (usize::from(rest[0] >> 1).min(u16::BITS as usize), u16::from(rest[0] & 1));
            let window: &[u8; WINDOW] = rest[1..].first_chunk().expect("the last column is followed by padding");
            rest = &rest[1 + width * BLOCK_ROWS / 8..];
            if width == 0 && added == 0 {
                continue;
            }
            for (bit, row) in (0..BLOCK_ROWS).map(|at| at * width).zip(block.chunks_exact_mut(columns)) {
                let loaded = u32::from_le_bytes(*window[bit / 8..].first_chunk().expect("the window has room"));
                row[column] = ((loaded >> (bit % 8) & ((1 << width) - 1)) as u16).wrapping_sub(added);
            }
        }
    }
    *bytes = &rest[WINDOW..];
    items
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
