//! Packs lists of plain items whose numbers are mostly far smaller than their types allow.
//!
//! An item is seen as a row of 16-bit numbers. In each block of rows, a column takes only as many bits as its greatest number needs.
//! A number with all bits set often stands for none, so one is added to a column that has any. Four columns are
//! worked on at once, as a column of words.

use std::borrow::Cow;
use std::ops::{Deref, DerefMut};

use bytemuck::{Pod, cast_mut, cast_slice, cast_slice_mut};
use thresh_dna::Instructions;

use crate::cell::Spill;

/// The rows of a block. The last may have fewer.
const BLOCK_ROWS: usize = 32;
const WORD_BYTES: usize = size_of::<u64>();
/// The bytes that may be loaded or stored from the start of a column of words.
const WINDOW: usize = (BLOCK_ROWS + 1) * WORD_BYTES;

/// A column of words of one block, and the same as four columns of numbers.
type Column = [u64; BLOCK_ROWS];
type Numbers = [[u16; 4]; BLOCK_ROWS];

/// The words of a row, which has as few items as fill whole words.
const fn row_words<T>() -> usize {
    let common = size_of::<T>().trailing_zeros();
    size_of::<T>() >> if common < WORD_BYTES.ilog2() { common } else { WORD_BYTES.ilog2() }
}

/// The rows that a block has in use, in a list of so many items.
#[inline(always)]
fn rows_in<T>(block: usize, items: usize) -> usize {
    BLOCK_ROWS.min((items * size_of::<T>()).div_ceil(row_words::<T>() * WORD_BYTES) - block * BLOCK_ROWS)
}

/// Says for each of the four numbers of a word how many bits it takes, and in the lowest bit what was added to it.
#[derive(Clone, Copy)]
struct Head([u8; 4]);

impl Head {
    #[inline(always)]
    fn added(self) -> [u16; 4] {
        let Self([a, b, c, d]) = self;
        [u16::from(a & 1), u16::from(b & 1), u16::from(c & 1), u16::from(d & 1)]
    }

    /// The bits of each number in a packed word, with how far they have moved down, and the width of that word. A word that would
    /// save less than a byte stays as it is, so that none is spread over more than eight.
    #[inline(always)]
    fn layout(self) -> ([(u64, usize); 4], usize) {
        let (mut fields, mut width) = ([(0, 0); 4], 0);
        let is_whole = self.0.iter().map(|head| u32::from(head >> 1)).sum::<u32>() > u64::BITS - u8::BITS;
        for (at, field) in fields.iter_mut().enumerate() {
            let bits = if is_whole { 16 } else { usize::from(self.0[at] >> 1).min(16) };
            (*field, width) = ((((1 << bits) - 1) << width, 16 * at - width), width + bits);
        }
        (fields, width)
    }
}

/// Appends the packed form of some items.
pub fn pack_items<T: Pod>(items: &[T], out: &mut Vec<u8>) {
    let block_bytes = BLOCK_ROWS * row_words::<T>() * WORD_BYTES;
    out.extend_from_slice(&(items.len() as u64).to_le_bytes());
    out.reserve(size_of_val(items) / 2 + 2 * WINDOW);
    let blocks = cast_slice::<T, u8>(items).chunks_exact(block_bytes);
    let mut last = blocks.remainder().to_vec();
    last.resize(last.len().next_multiple_of(block_bytes), 0);
    Instructions::best().run(
        #[inline(always)]
        || {
            for (at, block) in blocks.chain(last.chunks_exact(block_bytes)).enumerate() {
                let words = &block.as_chunks().0[..BLOCK_ROWS * row_words::<T>()];
                for first in 0..row_words::<T>() {
                    let mut column = [0; BLOCK_ROWS];
                    for (row, word) in column.iter_mut().enumerate() {
                        *word = u64::from_ne_bytes(words[row * row_words::<T>() + first]);
                    }
                    pack_column(&mut column, rows_in::<T>(at, items.len()), out);
                }
            }
        },
    );
    out.extend_from_slice(&[0; WORD_BYTES]);
}

/// Appends the head of a column, and then the bits of its first `rows`.
#[inline(always)]
fn pack_column(column: &mut Column, rows: usize, out: &mut Vec<u8>) {
    let (mut any, mut head) = (any_bits(column), Head([0; 4]));
    if any.contains(&u16::MAX) {
        for (at, head) in head.0.iter_mut().enumerate() {
            let is_none = |word: &u64| (word >> (16 * at)) as u16 == u16::MAX;
            *head = column.iter().fold(false, |found, word| found | is_none(word)).into();
        }
        add(column, head.added());
        any = any_bits(column);
    }
    for (head, any) in head.0.iter_mut().zip(any) {
        *head |= ((u16::BITS - any.leading_zeros()) as u8) << 1;
    }
    out.extend_from_slice(&head.0);
    let (fields, width @ 1..) = head.layout() else { return };
    for word in &mut *column {
        *word = fields.iter().fold(0, |packed, &(bits, shift)| packed | *word >> shift & bits);
    }
    let (start, mut held) = (out.len(), 0);
    out.resize(start + WINDOW, 0);
    let room: &mut [u8; WINDOW] = out.last_chunk_mut().expect("it has just been added");
    for (row, &word) in column.iter().enumerate() {
        let bit = row * width;
        held |= word << (bit % 8);
        room[bit / 8 % (WINDOW - WORD_BYTES)..][..WORD_BYTES].copy_from_slice(&held.to_le_bytes());
        held = held.unbounded_shr((bit % 8 + width) as u32 & !7);
    }
    out.truncate(start + (width * rows).div_ceil(8));
}

/// The bits that any of the words has in each of its four numbers.
#[inline(always)]
fn any_bits(column: &Column) -> [u16; 4] {
    let any = column.iter().fold(0, |any, word| any | word);
    [any as u16, (any >> 16) as u16, (any >> 32) as u16, (any >> 48) as u16]
}

/// Adds to each of the four numbers of all words, from the lowest to the highest, and wraps around.
#[inline(always)]
fn add(column: &mut Column, mut terms: [u16; 4]) {
    if cfg!(target_endian = "big") {
        terms.reverse();
    }
    for numbers in cast_mut::<_, Numbers>(column) {
        numbers.iter_mut().zip(terms).for_each(|(number, term)| *number = number.wrapping_add(term));
    }
}

/// Reads back the items at the start of `bytes`, and advances `bytes` past them.
pub fn unpack_items<T: Pod>(bytes: &mut &[u8]) -> Vec<T> {
    let (count, mut rest) = bytes.split_first_chunk().expect("a count");
    let (count, block_bytes) = (u64::from_le_bytes(*count) as usize, BLOCK_ROWS * row_words::<T>() * WORD_BYTES);
    let mut items = vec![T::zeroed(); count.next_multiple_of(block_bytes / size_of::<T>())];
    Instructions::best().run(
        #[inline(always)]
        || {
            for (at, block) in cast_slice_mut::<T, u8>(&mut items).chunks_exact_mut(block_bytes).enumerate() {
                let words = &mut block.as_chunks_mut().0[..BLOCK_ROWS * row_words::<T>()];
                for first in 0..row_words::<T>() {
                    let head =
                        Head(rest.split_off(..4).and_then(|it| it.try_into().ok()).expect("each column has one"));
                    if head.0 != [0; 4] {
                        for (row, word) in unpack_column(head, rows_in::<T>(at, count), &mut rest).iter().enumerate() {
                            words[row * row_words::<T>() + first] = word.to_ne_bytes();
                        }
                    }
                }
            }
        },
    );
    *bytes = &rest[WORD_BYTES..];
    items.truncate(count);
    items
}

/// Reads the column that follows its head.
#[inline(always)]
fn unpack_column(head: Head, rows: usize, bytes: &mut &[u8]) -> Column {
    let ((fields, width), mut column) = (head.layout(), [0; BLOCK_ROWS]);
    for (row, word) in column[..rows].iter_mut().enumerate() {
        let loaded = bytes[row * width / 8..].first_chunk().expect("the last column is followed by padding");
        *word = u64::from_le_bytes(*loaded) >> (row * width % 8);
    }
    for word in &mut column {
        *word = fields.iter().fold(0, |whole, &(bits, shift)| whole | (*word & bits) << shift);
    }
    add(&mut column, head.added().map(u16::wrapping_neg));
    *bytes = &bytes[(width * rows).div_ceil(8)..];
    column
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
