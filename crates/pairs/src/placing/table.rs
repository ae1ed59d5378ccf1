//! One part of the index on one node: a table from fingerprints to positions, which is built once and then only read.
//!
//! The tables of a node are far larger than its cache, so what a lookup costs is the number of cache lines that it fetches. A hash
//! of a key chooses a [`Line`] with room for five entries. An entry that finds it full goes on to the next, and leaves a mark.
//! So 19 of 20 lookups read one line, and they take no branch that the processor mispredicts.
//!
//! An entry has 96 bits: the lowest 32 of its key, its position, and as many more bits of the key as fit above that. The
//! keys of one table must differ in those bits: see [`Table::least_tables`].

use std::borrow::Cow;
use std::hint::select_unpredictable;
use std::io;

use thresh_dna::{Instructions, prefetch};
use thresh_exchange::Result;
use thresh_pool::{Extent, Pages, Spill};
use thresh_rules::pairs::FINGERPRINT_BITS;
use thresh_shuffle::{Record, RecordBuckets, Word};

use crate::bits::lowest;

const LINE_ENTRIES: usize = 5;
/// The number of keys whose lines are fetched from memory together.
const KEYS_AT_ONCE: usize = 32;
/// Stands for no position. It is greater than the word of any.
pub(super) const ABSENT: u64 = u64::MAX;

/// A fingerprint, and the word of its position.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub key: u64,
    pub position: u64,
}

impl Entry {
    /// Its record.
    #[inline(always)]
    pub fn words(self) -> [Word; 2] {
        [self.key.to_le_bytes(), self.position.to_le_bytes()]
    }
}

impl Record<'_> for Entry {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        out.extend(self.words());
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let [key, position] = Record::take(words);
        Self { key, position }
    }
}

/// One cache line of a table. An empty one is all zeros.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub(super) struct Line {
    /// The complement of each position with the higher bits of its key.
    words: [u64; LINE_ENTRIES],
    /// The lowest bits of each key.
    tags: [u32; LINE_ENTRIES],
    /// Each entry that has found the line full has set the bit of its [`mark`].
    passed: u32,
}

impl Line {
    /// The word of the position that a key has here, or [`ABSENT`]. No position has all of its bits set.
    #[inline(always)]
    fn position(&self, key: u64, position_bits: u32) -> u64 {
        let (mut matches, flipped) = (0_u32, !higher_bits(key, position_bits));
        for (at, &tag) in self.tags.iter().enumerate() {
            matches |= u32::from(tag == tag_of(key)) << at;
        }
        let word = |matches: u32| self.words[(matches | 1 << (LINE_ENTRIES - 1)).trailing_zeros() as usize] ^ flipped;
        let mut found = word(matches) | u64::from(matches == 0).wrapping_neg();
        while matches & matches.wrapping_sub(1) != 0 {
            std::hint::cold_path();
            matches &= matches - 1;
            found = found.min(word(matches));
        }
        select_unpredictable(found < lowest(u64::MAX, position_bits), found, ABSENT)
    }
}

#[inline(always)]
fn tag_of(key: u64) -> u32 {
    (key >> (64 - FINGERPRINT_BITS)) as u32
}

/// The bits of a key above its tag, as they are kept above a position.
#[inline(always)]
fn higher_bits(key: u64, position_bits: u32) -> u64 {
    (key >> (64 - FINGERPRINT_BITS + u32::BITS)).unbounded_shl(position_bits)
}

#[inline(always)]
fn mark(key: u64) -> u32 {
    1 << (tag_of(key) % u32::BITS)
}

/// The high bits of a key choose its node and its table, so the line is chosen by the lowest that it has.
#[inline(always)]
fn line_of(key: u64, lines: usize) -> usize {
    ((u64::from(tag_of(key).wrapping_mul(0x9e37_79b1)) * lines as u64) >> 32) as usize
}

/// The lines of a table, of which there is at least one.
pub(super) struct Table(Pages<Line>);

impl Table {
    /// About the memory that a table takes for each entry.
    pub const ENTRY_BYTES: u64 = 19;
    /// A table should be a little smaller than a huge page, which it then lies on.
    pub const USUAL_BYTES: u64 = 1950 << 10;
    /// The lines of a table without entries.
    pub const EMPTY: &[Line] = &[Line { words: [0; _], tags: [0; _], passed: 0 }];

    /// The least number of equal parts into which a range of so many keys must be divided, with some to spare.
    pub fn least_tables(keys: u64, position_bits: u32) -> u64 {
        (2 * keys).div_ceil(1 << (u32::BITS + u64::BITS - position_bits).min(FINGERPRINT_BITS + 1))
    }

    /// Empties a bucket of [`Entry`] records into a table. A key that comes more than once keeps its least position.
    pub fn of(entries: &RecordBuckets, bucket: usize, position_bits: u32) -> Result<Self> {
        let mut builder = Builder::new(entries.words_in(bucket) / 2, position_bits);
        entries.drain(bucket, |records| {
            builder.add_all(records.as_chunks::<2>().0, |words| Entry::take(&mut &words[..]));
            Ok(())
        })?;
        Ok(builder.table)
    }

    /// Does the same, but leaves out every key that comes more than once.
    pub fn of_unique(entries: &RecordBuckets, bucket: usize, position_bits: u32) -> Result<Self> {
        let mut entries = Vec::<Entry>::from_iter(entries.take(bucket)?.records());
        entries.sort_unstable_by_key(|entry| entry.key);
        let unique = entries.chunk_by(|a, b| a.key == b.key).filter(|same| same.len() == 1);
        let unique = Vec::from_iter(unique.map(|same| same[0]));
        let mut builder = Builder::new(unique.len(), position_bits);
        builder.add_all(&unique, |&entry| entry);
        Ok(builder.table)
    }

    pub fn lines(&self) -> &[Line] {
        &self.0
    }
}

/// A table that is being filled.
struct Builder {
    table: Table,
    /// The number of entries in each line.
    filled: Vec<u8>,
    position_bits: u32,
}

impl Builder {
    fn new(entries: usize, position_bits: u32) -> Self {
        // Lookups go all over the tables, so huge pages spare them most TLB misses.
        const HUGE_PAGE_LINES: usize = (2 << 20) / size_of::<Line>();
        let lines = entries * Table::ENTRY_BYTES as usize / size_of::<Line>() + 1;
        let lines = if 4 * lines > 3 * HUGE_PAGE_LINES { lines.max(HUGE_PAGE_LINES) } else { lines };
        assert!(u32::try_from(lines).is_ok(), "a table of the index has too many entries");
        Self { table: Table(Pages::touched(lines)), filled: vec![0; lines], position_bits }
    }

    #[inline(always)]
    fn add_all<T>(&mut self, items: &[T], entry: impl Fn(&T) -> Entry) {
        let (lines, filled, position_bits) = (&mut self.table.0[..], &mut self.filled[..], self.position_bits);
        Instructions::best().run(
            #[inline(always)]
            move || {
                for (at, item) in items.iter().enumerate() {
                    if let Some(later) = items.get(at + KEYS_AT_ONCE / 2) {
                        prefetch(&lines[line_of(entry(later).key, lines.len())]);
                    }
                    add(lines, filled, entry(item), position_bits);
                }
            },
        );
    }
}

#[inline(always)]
fn add(lines: &mut [Line], filled: &mut [u8], Entry { key, position }: Entry, position_bits: u32) {
    let (mut at, word) = (line_of(key, lines.len()), !(higher_bits(key, position_bits) | position));
    loop {
        let (line, count) = (&mut lines[at], usize::from(filled[at]));
        if line.tags.iter().fold(false, |any, &tag| any | (tag == tag_of(key))) {
            let is_same =
                |&at: &usize| line.tags[at] == tag_of(key) && (line.words[at] ^ word).unbounded_shr(position_bits) == 0;
            if let Some(same) = (0..count).find(is_same) {
                return line.words[same] = line.words[same].max(word);
            }
        }
        if count < LINE_ENTRIES {
            (line.tags[count], line.words[count]) = (tag_of(key), word);
            return filled[at] += 1;
        }
        line.passed |= mark(key);
        at = if at + 1 < lines.len() { at + 1 } else { 0 };
    }
}

/// Replaces each key with the word of the position that it has in its table, or with [`ABSENT`].
#[inline(always)]
pub(super) fn look_up_all<'a>(keys: &mut [u64], position_bits: u32, table_of: impl Fn(u64) -> &'a [Line]) {
    // The lines of two groups of keys. Those of one are fetched while those of the other are read.
    let mut lines = [[&Table::EMPTY[0]; KEYS_AT_ONCE]; 2];
    let [mut present, mut next] = lines.each_mut();
    // The keys of the group before that must be sought in further lines, each with its place.
    let mut further = Vec::with_capacity(KEYS_AT_ONCE);
    for ahead in (0..keys.len() + 2 * KEYS_AT_ONCE).step_by(KEYS_AT_ONCE) {
        for (line, &key) in next.iter_mut().zip(keys.get(ahead..).unwrap_or_default()) {
            let table = table_of(key);
            *line = &table[line_of(key, table.len())];
            prefetch::<Line>(*line);
        }
        for (key, at) in further.drain(..) {
            keys[at] = seek_further(table_of(key), key, position_bits);
        }
        let (first, mut going_on, mut asked) = (ahead.wrapping_sub(KEYS_AT_ONCE), 0_u32, [0; KEYS_AT_ONCE]);
        for (at, key) in (0..KEYS_AT_ONCE).zip(keys.get_mut(first..).unwrap_or_default()) {
            (asked[at], *key) = (*key, present[at].position(*key, position_bits));
            going_on |= u32::from((*key == ABSENT) & (present[at].passed & mark(asked[at]) != 0)) << at;
        }
        while going_on != 0 {
            let at = going_on.trailing_zeros() as usize;
            prefetch(std::ptr::from_ref::<Line>(present[at]).wrapping_add(1));
            further.push((asked[at], first + at));
            going_on &= going_on - 1;
        }
        std::mem::swap(&mut present, &mut next);
    }
}

/// Looks for a key in the lines after its own, for as long as it may have passed them.
#[inline(always)]
fn seek_further(table: &[Line], key: u64, position_bits: u32) -> u64 {
    let (before, after) = table.split_at(line_of(key, table.len()) + 1);
    for line in after.iter().chain(before) {
        let found = line.position(key, position_bits);
        if found != ABSENT || line.passed & mark(key) == 0 {
            return found;
        }
    }
    ABSENT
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
        let mut memory = Pages::touched(bytes.len() / size_of::<Line>());
        bytemuck::cast_slice_mut(&mut memory).copy_from_slice(bytes);
        Self(memory)
    }

    fn read(extent: &Extent) -> io::Result<Self> {
        Ok(Self(extent.read()?.into()))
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
        for (count, position_bits) in
            [0, 1, 5, 6, 1000, 100_000].into_iter().flat_map(|it| [(it, 40), (it, 59), (it, 64)])
        {
            // The keys are as far apart as a table allows. Many have the same tag, which may be that of an empty place.
            let range = (1 << FINGERPRINT_BITS) / Table::least_tables(1 << FINGERPRINT_BITS, position_bits);
            let kept = |number: u64| if number.is_multiple_of(50) { !0 << 32 | 7 } else { !0 };
            let key = |number: u64| !((!thresh_dna::mix(number) | !kept(number)) % range) << (64 - FINGERPRINT_BITS);
            let (bucket, mut map, mut records) = (RecordBuckets::new(1, &Pool::unlimited()), BTreeMap::new(), vec![]);
            for _ in 0..count {
                let entry = Entry { key: key(rng.u64(..count)), position: rng.u64(..lowest(ABSENT, position_bits)) };
                entry.write(&mut records);
                let least = map.entry(entry.key).or_insert(ABSENT);
                *least = entry.position.min(*least);
            }
            bucket.append(0, &records).unwrap();
            let table = Table::from_bytes(&Table::of(&bucket, 0, position_bits).unwrap().to_bytes());
            let keys = (0..2 * count + 1000).map(key);
            let mut found = Vec::from_iter(keys.clone());
            look_up_all(&mut found, position_bits, |_| table.lines());
            assert!(keys.map(|key| map.get(&key).copied().unwrap_or(ABSENT)).eq(found));
        }
    }
}
