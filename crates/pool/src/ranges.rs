//! Keeps track of which ranges of a spill file or of the heap are free, so that they can be used again.

use std::collections::{BTreeMap, BTreeSet};

/// An allocator of ranges in a file that can grow without limit.
#[derive(Default)]
pub(crate) struct FreeRanges {
    /// The length of each free range, by its offset. No two are adjacent, and none reaches `end`.
    by_offset: BTreeMap<u64, u64>,
    /// The same ranges as pairs of length and offset.
    by_len: BTreeSet<(u64, u64)>,
    /// Everything from this offset on is free.
    pub end: u64,
}

impl FreeRanges {
    /// Nothing is free before this offset.
    pub fn ending_at(end: u64) -> Self {
        Self { end, ..Self::default() }
    }

    /// Takes `len` bytes from the smallest free range that has them, or else from the end. Returns their offset.
    pub fn take(&mut self, len: u64) -> u64 {
        self.take_listed(len).unwrap_or_else(|| {
            self.end += len;
            self.end - len
        })
    }

    /// The same, but never from the end.
    pub fn take_listed(&mut self, len: u64) -> Option<u64> {
        let &(free_len, offset) = self.by_len.range((len, 0)..).next()?;
        self.remove(offset, free_len);
        if free_len > len {
            self.insert(offset + len, free_len - len);
        }
        Some(offset)
    }

    /// Takes all of a listed range that has at least so many bytes. Returns its offset and its length.
    pub fn take_whole(&mut self, least_len: u64) -> Option<(u64, u64)> {
        let &(len, _) = self.by_len.range((least_len, 0)..).next()?;
        Some((self.take_listed(len)?, len))
    }

    /// Takes at least one and at most `len` bytes of the smallest range. Returns their offset and their number.
    pub fn take_smallest(&mut self, len: u64) -> Option<(u64, u64)> {
        let len = Some(self.by_len.first()?.0.min(len)).filter(|&len| len > 0)?;
        Some((self.take_listed(len)?, len))
    }

    /// The offset and the length of each free range before the end.
    pub fn listed(&self) -> impl Iterator<Item = (u64, u64)> {
        self.by_offset.iter().map(|(&offset, &len)| (offset, len))
    }

    /// Frees a range that was taken, and joins it with its free neighbours.
    pub fn free(&mut self, mut offset: u64, mut len: u64) {
        if let Some((&before, &before_len)) = self.by_offset.range(..offset).next_back()
            && before + before_len == offset
        {
            self.remove(before, before_len);
            (offset, len) = (before, before_len + len);
        }
        if let Some(&after_len) = self.by_offset.get(&(offset + len)) {
            self.remove(offset + len, after_len);
            len += after_len;
        }
        if offset + len == self.end { self.end = offset } else { self.insert(offset, len) }
    }

    fn insert(&mut self, offset: u64, len: u64) {
        self.by_offset.insert(offset, len);
        self.by_len.insert((len, offset));
    }

    fn remove(&mut self, offset: u64, len: u64) {
        self.by_offset.remove(&offset);
        self.by_len.remove(&(len, offset));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_never_overlap_are_used_again_and_all_come_back() {
        let (mut rng, mut ranges) = (fastrand::Rng::with_seed(1), FreeRanges::default());
        let mut taken: Vec<(u64, u64)> = Vec::new();
        for _ in 0..10_000 {
            let len = rng.u64(1..50);
            let offset = ranges.take(len);
            assert!(taken.iter().all(|&(other, other_len)| offset + len <= other || other + other_len <= offset));
            taken.push((offset, len));
            if taken.len() > 100 {
                let (offset, len) = taken.swap_remove(rng.usize(..taken.len()));
                ranges.free(offset, len);
            }
            assert!(ranges.end < 100 * 50);
        }
        taken.into_iter().for_each(|(offset, len)| ranges.free(offset, len));
        assert_eq!((ranges.end, ranges.by_offset.len(), ranges.by_len.len()), (0, 0, 0));
    }
}
