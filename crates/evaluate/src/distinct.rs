//! Numbers the distinct k-mers of one bucket, in the order in which they come.
//!
//! The slots of the hash table hold only those numbers, and at most a quarter of them are in use. So the first slot nearly
//! always settles a lookup, and the table stays in the cache.

use thresh_dna::Kmer;

const SLOTS_PER_KMER: usize = 4;
/// It is greater than any number.
const EMPTY: u32 = u32::MAX;

pub(crate) struct DistinctKmers<const W: usize> {
    /// Their number is a power of two.
    slots: Vec<u32>,
    kmers: Vec<Kmer<W>>,
}

impl<const W: usize> DistinctKmers<W> {
    /// An empty table, which grows if it gets more than the `expected` k-mers.
    pub fn new(expected: usize) -> Self {
        let capacity = expected.next_power_of_two();
        assert!(capacity < EMPTY as usize, "a bucket has too many distinct k-mers");
        Self { slots: vec![EMPTY; SLOTS_PER_KMER * capacity], kmers: Vec::with_capacity(capacity) }
    }

    /// The k-mers, by their numbers.
    pub fn kmers(&self) -> &[Kmer<W>] {
        &self.kmers
    }

    /// The number of a k-mer, which is the next one if it is new.
    #[inline(always)]
    pub fn add(&mut self, kmer: Kmer<W>) -> u32 {
        if SLOTS_PER_KMER * self.kmers.len() == self.slots.len() {
            self.grow();
        }
        self.seek(kmer).unwrap_or_else(|slot| {
            self.slots[slot] = self.kmers.len() as u32;
            self.kmers.push(kmer);
            self.slots[slot]
        })
    }

    /// The number of a k-mer, if it has been added.
    #[inline(always)]
    pub fn get(&self, kmer: Kmer<W>) -> Option<u32> {
        self.seek(kmer).ok()
    }

    /// The number of a k-mer, or else the empty slot in which that belongs.
    #[inline(always)]
    fn seek(&self, kmer: Kmer<W>) -> Result<u32, usize> {
        let mut slot = kmer.digest() as usize;
        loop {
            slot &= self.slots.len() - 1;
            match self.kmers.get(self.slots[slot] as usize) {
                None => return Err(slot),
                Some(&held) if held == kmer => return Ok(self.slots[slot]),
                Some(_) => slot += 1,
            }
        }
    }

    #[cold]
    fn grow(&mut self) {
        let before = std::mem::replace(self, Self::new(2 * self.kmers.len()));
        before.kmers.into_iter().for_each(|kmer| _ = self.add(kmer));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn k_mers_keep_the_numbers_of_a_plain_map_while_the_table_grows() {
        let (mut rng, mut table, mut map) = (fastrand::Rng::with_seed(1), DistinctKmers::new(0), BTreeMap::new());
        for _ in 0..20_000 {
            let (words, next) = ([rng.u64(..100), rng.u64(..100)], map.len() as u32);
            assert_eq!(table.get(Kmer(words)), map.get(&words).copied());
            assert_eq!(table.add(Kmer(words)), *map.entry(words).or_insert(next));
        }
        assert!(map.iter().all(|(&words, &number)| table.kmers()[number as usize] == Kmer(words)));
        assert_eq!(table.kmers().len(), map.len());
    }
}
