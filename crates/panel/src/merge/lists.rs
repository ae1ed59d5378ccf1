//! Merges the k-mers that many samples have in one range of keys.
//!
//! The 64 samples that share a word of a row are merged two lists at a time, as in a tournament. Related samples share most of
//! their k-mers, so each level has about half the entries of the one before, and a k-mer of the input costs about one step. That
//! needs no hashing, no sorting and no branch that depends on a key. The words are joined into rows only as those are written.

use std::hint::select_unpredictable;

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

    /// Adds ascending entries to a word. Gives the number of those that have any bit, since only they are kept.
    #[inline]
    pub fn add(&mut self, word: usize, entries: impl ExactSizeIterator<Item = Entry<W>>) -> usize {
        let (mut list, mut kept) = (vec![(Key::END, 0); entries.len() + 1], 0);
        for entry in entries {
            list[kept] = entry;
            kept += usize::from(entry.1 != 0);
        }
        list[kept] = (Key::END, 0);
        list.truncate(kept + 1);

        let mut weight = 1;
        while let Some((more, other)) = self.0[word].pop_if(|(other, _)| *other <= weight) {
            (weight, list) = (weight + more, union(&other, &list));
        }
        self.0[word].push((weight, list));
        kept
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

/// Each step waits for the loads of the one before, so the lower and the upper half of the keys are merged side by side.
fn union<const W: usize>(a: &[Entry<W>], b: &[Entry<W>]) -> List<W> {
    let (lower_a, upper_a) = a.split_at(a.len() / 2);
    let (lower_b, upper_b) = b.split_at(b.partition_point(|entry| entry.0 < upper_a[0].0));
    let (mut lower, mut upper, middle) = ([lower_a, lower_b], [upper_a, upper_b], lower_a.len() + lower_b.len());
    let (mut both, mut steps) = (vec![(Key::END, 0); a.len() + b.len()], 0);
    let (of_lower, of_upper) = both.split_at_mut(middle);
    for (of_lower, of_upper) in of_lower.iter_mut().zip(of_upper.iter_mut()) {
        let (Some(next_lower), Some(next_upper)) = (split_least(lower), split_least(upper)) else { break };
        ((*of_lower, lower), (*of_upper, upper)) = (next_lower, next_upper);
        steps += 1;
    }
    let [lower, upper] =
        [(lower, of_lower), (upper, of_upper)].map(|(rests, out)| steps + finish(rests, &mut out[steps..]));
    both.truncate(middle + upper);
    both.drain(lower..middle);
    both.shrink_to_fit();
    both
}

/// Merges two lists into the start of `out`, and gives the number of entries.
fn finish<const W: usize>(mut rests: [&[Entry<W>]; 2], out: &mut [Entry<W>]) -> usize {
    let mut len = 0;
    while let Some(next) = split_least(rests) {
        (out[len], rests) = next;
        len += 1;
    }
    let rest = rests[usize::from(rests[0].is_empty())];
    out[len..][..rest.len()].copy_from_slice(rest);
    len + rest.len()
}

/// Gives the first entry of the union of two lists, and what is left of them, unless one is empty.
#[inline(always)]
fn split_least<const W: usize>([a, b]: [&[Entry<W>]; 2]) -> Option<(Entry<W>, [&[Entry<W>]; 2])> {
    let (&(key_a, bits_a), &(key_b, bits_b)) = (a.first()?, b.first()?);
    let (takes_a, takes_b) = (!key_b.0.is_less_than(key_a.0), !key_a.0.is_less_than(key_b.0));
    let bits = select_unpredictable(takes_a, bits_a, bits_b) | select_unpredictable(takes_b, bits_b, bits_a);
    Some(((least(key_a, key_b), bits), [&a[usize::from(takes_a)..], &b[usize::from(takes_b)..]]))
}

#[inline(always)]
fn least<const W: usize>(a: Key<W>, b: Key<W>) -> Key<W> {
    Key(a.0.replaced_if(b.0.is_less_than(a.0), b.0))
}
