//! Merges the k-mers that many samples have in one range of keys.
//!
//! The 64 samples that share a word of a row are merged two lists at a time, as in a tournament. Related samples share most of
//! their k-mers, so each level has about half the entries of the one before, and a k-mer of the input costs about one step. That
//! needs no hashing and no sorting. The words are joined into rows only as those are written.

use std::hint::select_unpredictable;
use std::num::Wrapping;

use crate::key::Key;

/// A key, and the samples of one word that have it.
pub(super) type Entry<const W: usize> = (Key<W>, u64);
/// Its keys ascend, and the last is [`Key::END`].
type List<const W: usize> = Vec<Entry<W>>;

/// For each word of a row, the lists that have yet to be merged, each with the number of those that it was made of.
pub(super) struct Lists<const W: usize>(Vec<Vec<(usize, List<W>)>>);

impl<const W: usize> Lists<W> {
    pub fn new(words: usize) -> Self {
        Self(vec![Vec::new(); words])
    }

    /// Adds ascending entries to a word. Their list should have room for one more.
    pub fn add(&mut self, word: usize, mut list: Vec<Entry<W>>) {
        list.push((Key::END, 0));
        let mut weight = 1;
        while let Some((more, other)) = self.0[word].pop_if(|(other, _)| *other <= weight) {
            (weight, list) = (weight + more, union(&other, &list));
        }
        self.0[word].push((weight, list));
    }

    fn all(&self) -> impl Iterator<Item = &List<W>> {
        self.0.iter().flatten().map(|(_, list)| list)
    }

    /// If the lists take more than so many bytes, gives a key that parts the longest one in two.
    pub fn middle_if_over(&self, bytes: usize) -> Option<Key<W>> {
        let is_over = self.all().map(Vec::capacity).sum::<usize>() * size_of::<Entry<W>>() > bytes;
        let longest = self.all().filter(|list| is_over && list.len() > 2).max_by_key(|list| list.len())?;
        Some(longest[(longest.len() - 1) / 2].0)
    }

    /// Visits each key in ascending order, with its row.
    pub fn for_each_row<E>(self, mut visit: impl FnMut(Key<W>, &[u64]) -> Result<(), E>) -> Result<(), E> {
        let whole = |lists: Vec<(_, List<W>)>| lists.into_iter().rev().map(|it| it.1).reduce(|a, b| union(&a, &b));
        let lists = Vec::from_iter(self.0.into_iter().map(|it| whole(it).unwrap_or_else(|| vec![(Key::END, 0)])));
        let (mut rests, mut row) = (Vec::from_iter(lists.iter().map(Vec::as_slice)), vec![0; lists.len()]);
        let mut key = rests.iter().map(|rest| rest[0].0).min().unwrap_or(Key::END);
        while key != Key::END {
            let mut next = Key::END;
            for (rest, word) in rests.iter_mut().zip(&mut row) {
                let has_key = !key.0.is_less_than(rest[0].0.0);
                (*word, *rest) = (select_unpredictable(has_key, rest[0].1, 0), &rest[usize::from(has_key)..]);
                next = least(next, rest[0].0);
            }
            visit(key, &row)?;
            key = next;
        }
        Ok(())
    }
}

/// A checksum of the bits that a key has in one word of its row. That of two entries with different bits adds up to that of
/// their union, so the sum over all entries stays the same from the inputs to the rows.
#[inline(always)]
pub(super) fn weigh<const W: usize>(word: usize, (key, bits): Entry<W>) -> Wrapping<u128> {
    let weight = key.0.0.into_iter().fold(word as u64 + 1, u64::wrapping_add);
    Wrapping(u128::from(weight) * u128::from(bits))
}

fn union<const W: usize>(a: &[Entry<W>], b: &[Entry<W>]) -> List<W> {
    let (mut both, mut in_a, mut in_b, mut len) = (Vec::with_capacity(a.len() + b.len()), 0, 0, 0);
    for entry in both.spare_capacity_mut() {
        let (Some(&(key_a, bits_a)), Some(&(key_b, bits_b))) = (a.get(in_a), b.get(in_b)) else { break };
        len += 1;
        if key_a == key_b {
            entry.write((key_a, bits_a | bits_b));
            (in_a, in_b) = (in_a + 1, in_b + 1);
        } else {
            let takes_a = key_a.0.is_less_than(key_b.0);
            entry.write((least(key_a, key_b), select_unpredictable(takes_a, bits_a, bits_b)));
            (in_a, in_b) = (in_a + usize::from(takes_a), in_b + usize::from(!takes_a));
        }
    }
    // SAFETY: so many entries have just been written.
    unsafe { both.set_len(len) };
    both.shrink_to_fit();
    both
}

#[inline(always)]
fn least<const W: usize>(a: Key<W>, b: Key<W>) -> Key<W> {
    Key(a.0.replaced_if(b.0.is_less_than(a.0), b.0))
}
