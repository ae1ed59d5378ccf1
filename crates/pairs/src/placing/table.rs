//! One part of the index on one node: a table from fingerprints to positions, which is built once and then only read.
//!
//! The entries are sorted into *bins* by a hash of their keys, and a directory says where each bin begins. A lookup
//! compares a fixed number of entries from there on, so it seldom takes a branch that the processor mispredicts.

use std::borrow::Cow;
use std::hint::select_unpredictable;
use std::io;

use thresh_dna::prefetch_far;
use thresh_exchange::Result;
use thresh_graph::shuffle::{Record, RecordBuckets, Word};
use thresh_pool::{Pages, Spill};
use thresh_rules::pairs::FINGERPRINT_BITS;

/// The number of entries that every lookup compares. One bin in fifty has more.
const COMPARED: usize = 4;
/// The number of other lookups that take a step between two steps of one, while its memory is fetched.
const KEYS_AHEAD: usize = 16;
/// Stands for no position. It is greater than the word of any.
pub(super) const ABSENT: u64 = u64::MAX;

/// A fingerprint, and the word of its position.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub(super) struct Entry {
    pub key: u64,
    pub position: u64,
}

impl Record<'_> for Entry {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        (self.key, self.position).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let (key, position) = Record::take(words);
        Self { key, position }
    }
}

/// The memory of a table: the number of its entries, the entries, [`COMPARED`] absent ones, and the directory.
pub(super) struct Table(Pages<u64>);

/// A table that is being read.
#[derive(Clone, Copy)]
pub(super) struct Bins<'a> {
    entries: &'a [Entry],
    /// The first entry of each bin, followed by the number of entries.
    starts: &'a [u32],
}

impl Table {
    /// About the memory that a table takes for each entry.
    pub const ENTRY_BYTES: u64 = 19;
    /// A table should be a little smaller than a huge page, which it then lies on.
    pub const USUAL_BYTES: u64 = 1950 << 10;

    /// Empties a bucket of [`Entry`] records into a table.
    pub fn of(entries: &RecordBuckets, bucket: usize) -> Result<Self> {
        let bucket = entries.take(bucket)?;
        Ok(Self::of_entries(bucket.words() / 2, || bucket.records()))
    }

    /// Does the same, but leaves out every key that comes more than once.
    pub fn of_unique(entries: &RecordBuckets, bucket: usize) -> Result<Self> {
        let mut entries = Vec::<Entry>::from_iter(entries.take(bucket)?.records());
        entries.sort_unstable_by_key(|entry| entry.key);
        let unique = || entries.chunk_by(|a, b| a.key == b.key).filter(|same| same.len() == 1).map(|same| same[0]);
        Ok(Self::of_entries(unique().count(), unique))
    }

    fn of_entries<I: Iterator<Item = Entry>>(count: usize, all: impl Fn() -> I) -> Self {
        let bins = bins_for(count);
        assert!(count < u32::MAX as usize, "a table of the index has too many entries");
        let mut memory = Self::allocate(1 + 2 * (count + COMPARED) + bins / 2 + 1);
        memory[0] = count as u64;
        let (entries, starts) = memory[1..].split_at_mut(2 * (count + COMPARED));
        let (entries, starts): (&mut [Entry], &mut [u32]) =
            (bytemuck::cast_slice_mut(entries), &mut bytemuck::cast_slice_mut(starts)[..=bins]);

        // This is a counting sort, which fills each bin from its end.
        all().for_each(|entry| starts[bin_of(entry.key, bins)] += 1);
        (1..=bins).for_each(|bin| starts[bin] += starts[bin - 1]);
        all().for_each(|entry| {
            let start = &mut starts[bin_of(entry.key, bins)];
            *start -= 1;
            entries[*start as usize] = entry;
        });
        entries[count..].fill(Entry { key: 0, position: ABSENT });
        Self(memory)
    }

    /// Lookups go all over the tables, so huge pages spare them most TLB misses.
    fn allocate(words: usize) -> Pages<u64> {
        const HUGE_PAGE_WORDS: usize = (2 << 20) / size_of::<u64>();
        Pages::touched(if 4 * words > 3 * HUGE_PAGE_WORDS { words.max(HUGE_PAGE_WORDS) } else { words })
    }

    pub fn bins(&self) -> Bins<'_> {
        let count = self.0[0] as usize;
        let (entries, starts) = self.0[1..].split_at(2 * (count + COMPARED));
        Bins { entries: bytemuck::cast_slice(entries), starts: &bytemuck::cast_slice(starts)[..=bins_for(count)] }
    }
}

impl<'a> Bins<'a> {
    /// A table without entries.
    pub const EMPTY: Self = Self { entries: &[Entry { key: 0, position: ABSENT }; COMPARED], starts: &[0, 0] };

    /// Finds the bin of a key, and prefetches its place in the directory.
    #[inline(always)]
    fn bin(self, key: u64) -> Bin<'a> {
        let range = self.starts[bin_of(key, self.starts.len() - 1)..].first_chunk().expect("each bin has an end");
        prefetch_far(range);
        Bin { key, range, entries: self.entries }
    }
}

/// Replaces each key with the least word of a position that it has in its table, or with [`ABSENT`].
#[inline(always)]
pub(super) fn look_up_all<'a>(keys: &mut [u64], table_of: impl Fn(u64) -> Bins<'a>) {
    let idle = Bins::EMPTY.bin(0);
    let (mut bins, mut lookups) = ([idle; KEYS_AHEAD], [idle.candidates(); KEYS_AHEAD]);
    for at in 0..keys.len() + 2 * KEYS_AHEAD {
        let (bin, lookup) = (&mut bins[at % KEYS_AHEAD], &mut lookups[at % KEYS_AHEAD]);
        if let Some(done) = keys.get_mut(at.wrapping_sub(2 * KEYS_AHEAD)) {
            *done = lookup.position();
        }
        *lookup = bin.candidates();
        if let Some(&key) = keys.get(at) {
            *bin = table_of(key).bin(key);
        }
    }
}

/// The bin of one key. Each step of a lookup prefetches the memory that the next needs.
#[derive(Clone, Copy)]
struct Bin<'a> {
    key: u64,
    range: &'a [u32; 2],
    entries: &'a [Entry],
}

impl<'a> Bin<'a> {
    /// The entries among which the key must be, if it is in the table.
    #[inline(always)]
    fn candidates(self) -> Candidates<'a> {
        let (start, end) = (self.range[0] as usize, self.range[1] as usize);
        let entries = &self.entries[start..end.max(start + COMPARED)];
        prefetch_far(&entries[0]);
        prefetch_far(&entries[COMPARED - 1].position);
        Candidates { key: self.key, entries }
    }
}

/// The entries that one lookup compares.
#[derive(Clone, Copy)]
struct Candidates<'a> {
    key: u64,
    entries: &'a [Entry],
}

impl Candidates<'_> {
    /// The least word of a position that the key has, or [`ABSENT`].
    #[inline(always)]
    fn position(self) -> u64 {
        let least = |found: u64, it: &Entry| found.min(select_unpredictable(it.key == self.key, it.position, ABSENT));
        let (first, rest) = self.entries.split_first_chunk::<COMPARED>().expect("there are always so many");
        rest.iter().fold(first.iter().fold(ABSENT, least), least)
    }
}

fn bins_for(entries: usize) -> usize {
    entries * 2 / 3 + 1
}

/// The high bits of a key choose its node and its table, so the bin is chosen by the lowest that it has.
#[inline]
fn bin_of(key: u64, bins: usize) -> usize {
    let low_bits = (key >> (64 - FINGERPRINT_BITS)) as u32;
    ((u64::from(low_bits.wrapping_mul(0x9e37_79b1)) * bins as u64) >> 32) as usize
}

impl Spill for Table {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// A table has its pages to itself.
    fn reserved_bytes(&self) -> usize {
        self.heap_bytes()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        bytemuck::cast_slice(&self.0).into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let mut memory = Pages::touched(bytes.len() / size_of::<u64>());
        bytemuck::cast_slice_mut(&mut memory).copy_from_slice(bytes);
        Self(memory)
    }

    fn read(len: usize, fill: impl FnOnce(&mut [u8]) -> io::Result<()>) -> io::Result<Self> {
        let mut memory = Pages::touched(len / size_of::<u64>());
        fill(bytemuck::cast_slice_mut(&mut memory)).map(|()| Self(memory))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use thresh_pool::Pool;

    use super::*;

    #[test]
    fn a_table_answers_like_a_map_that_keeps_the_least_position_of_each_key() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in [0, 1, 5, 1000, 100_000] {
            let key = |number: u64| thresh_dna::mix(number) << (64 - FINGERPRINT_BITS);
            let (bucket, mut map, mut records) = (RecordBuckets::new(1, &Pool::unlimited()), BTreeMap::new(), vec![]);
            for _ in 0..count {
                let entry = Entry { key: key(rng.u64(..count)), position: rng.u64(..ABSENT) };
                entry.write(&mut records);
                let least = map.entry(entry.key).or_insert(ABSENT);
                *least = entry.position.min(*least);
            }
            bucket.append(0, &records).unwrap();
            let table = Table::from_bytes(&Table::of(&bucket, 0).unwrap().to_bytes());
            let keys = (0..count + 10).map(key);
            let mut found = Vec::from_iter(keys.clone());
            look_up_all(&mut found, |_| table.bins());
            assert!(keys.map(|key| map.get(&key).copied().unwrap_or(ABSENT)).eq(found));
        }
    }
}
