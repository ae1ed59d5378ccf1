//! Counts the marks of one bucket, and answers each list of them with their levels.
//!
//! A *list* has the marks that one batch sends to one bucket, and its *answer* has four bits for each, in the same order. So
//! neither says where a mark lies.

use thresh_dna::prefetch;
use thresh_exchange::{Result, Team};
use thresh_rules::piles::Piling;
use thresh_shuffle::{Record, RecordBuckets, Word, take_words};

use super::marks::Entry;

const KEY_BYTES: usize = size_of::<u32>();
const LEVELS_PER_WORD: usize = 16;
/// The lowest byte of a key chooses its group.
const GROUPS: usize = 1 << u8::BITS;
/// The groups of all threads take at most one part in so many of the pool.
const POOL_DIVISOR: usize = 4;
/// All counts from this one on have the same level.
const DEEPEST_COUNT: usize = 1 << 11;

/// The first word of a list or of an answer.
#[derive(Clone, Copy)]
pub(super) struct Header {
    /// In a list this is the rank of its sender, and in an answer the id of the bucket.
    pub origin: usize,
    /// The number of the batch.
    pub batch: usize,
    /// The number of keys.
    len: usize,
    /// Whether each key stands for a [run](runs) of equal marks. A byte for the length of each then follows the keys.
    is_counted: bool,
}

impl Header {
    /// The words of the list that follow it.
    fn words(self) -> usize {
        (self.len * (KEY_BYTES + usize::from(self.is_counted))).div_ceil(size_of::<Word>())
    }
}

impl Record<'_> for Header {
    fn write(&self, out: &mut Vec<Word>) {
        let Self { origin, batch, len, is_counted } = *self;
        assert!(origin < 1 << 12 && batch < 1 << 27 && len < 1 << 24, "a header has room for any list");
        (((batch as u64) << 12 | origin as u64) << 25 | (len as u64) << 1 | u64::from(is_counted)).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let word = u64::take(words) as usize;
        Self { origin: word >> 25 & 0xfff, batch: word >> 37, len: word >> 1 & 0xff_ffff, is_counted: word & 1 == 1 }
    }
}

/// The runs of equal marks in some entries, as far as a byte holds their lengths.
#[inline(always)]
fn runs(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    entries.chunk_by(|a, b| a.key == b.key).flat_map(|same| same.chunks(u8::MAX.into()))
}

/// Appends the list of some entries, in whichever form is shorter.
pub(super) fn write_list(origin: usize, batch: usize, entries: &[Entry], out: &mut Vec<Word>) {
    let changes = entries.windows(2).filter(|pair| pair[0].key != pair[1].key).count();
    let is_counted = (KEY_BYTES + 1) * (changes + 1) < KEY_BYTES * entries.len();
    let header =
        Header { origin, batch, len: if is_counted { runs(entries).count() } else { entries.len() }, is_counted };
    header.write(out);
    let start = out.len();
    out.resize(start + header.words(), Word::default());
    let (keys, lengths) = out[start..].as_flattened_mut().split_at_mut(KEY_BYTES * header.len);
    let keys = keys.as_chunks_mut().0.iter_mut();
    if is_counted {
        for ((key, length), run) in keys.zip(lengths).zip(runs(entries)) {
            (*key, *length) = (run[0].key.to_le_bytes(), run.len() as u8);
        }
    } else {
        keys.zip(entries).for_each(|(key, entry)| *key = entry.key.to_le_bytes());
    }
}

/// A list as it is read.
#[derive(Clone, Copy)]
struct List<'a>(Header, &'a [u8]);

impl<'a> List<'a> {
    fn read_all(mut words: &'a [Word]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let header = (!words.is_empty()).then(|| Header::take(&mut words))?;
            Some(Self(header, take_words(&mut words, header.words()).as_flattened()))
        })
    }

    /// Visits the key and the count of each mark.
    #[inline(always)]
    fn for_each(self, mut visit: impl FnMut(u32, u32)) {
        let (keys, lengths) = self.1.split_at(KEY_BYTES * self.0.len);
        let keys = keys.as_chunks().0.iter().map(|&key| u32::from_le_bytes(key));
        match self.0.is_counted {
            true => keys.zip(lengths).for_each(|(key, &length)| visit(key, length.into())),
            false => keys.for_each(|key| visit(key, 1)),
        }
    }
}

/// The levels of the marks of one list. Each pass gives an answer of its own, which has zero for the marks of the others.
pub(super) struct Answer<'a>(pub Header, &'a [Word]);

impl Answer<'_> {
    /// Notes the level of each of the entries that the list was made of, under its number.
    pub fn apply(&self, entries: &[Entry], levels: &mut [u8]) {
        let level = |at: usize| self.1.as_flattened()[at / 2] >> (at % 2 * 4) & 15;
        if self.0.is_counted {
            for (at, same) in runs(entries).enumerate() {
                same.iter().for_each(|entry| levels[entry.number as usize] |= level(at));
            }
        } else {
            entries.iter().enumerate().for_each(|(at, entry)| levels[entry.number as usize] |= level(at));
        }
    }
}

impl<'a> Record<'a> for Answer<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        self.0.write(out);
        out.extend_from_slice(self.1);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let header = Header::take(words);
        Self(header, take_words(words, header.len.div_ceil(LEVELS_PER_WORD)))
    }
}

/// A hash table of a large job's bucket would be far larger than the cache. So the marks are first divided into
/// *groups*, which are counted one by one. The lists then take their levels back in the same order.
pub(super) struct Counter<'a> {
    team: &'a Team,
    /// If the groups would take more, they are filled in several passes.
    most_bytes: usize,
    /// The level of each count.
    levels: Vec<u8>,
}

impl<'a> Counter<'a> {
    pub fn new(team: &'a Team, piling: Piling) -> Self {
        let levels = (0..=DEEPEST_COUNT as u64).map(|count| piling.level(count)).collect();
        Self { team, most_bytes: team.pool().limit() as usize / POOL_DIVISOR / team.threads(), levels }
    }

    /// Visits the answers to a bucket of lists. These still have the headers of the lists.
    pub fn answer(
        &self,
        lists: &RecordBuckets,
        bucket: usize,
        mut visit: impl FnMut(Answer) -> Result<()>,
    ) -> Result<()> {
        let marks = lists.words_in(bucket) * size_of::<Word>() / KEY_BYTES * 9 / 8;
        let passes = (KEY_BYTES * marks).div_ceil(self.most_bytes.max(1)).next_power_of_two().min(GROUPS);
        let _reserved = self.team.pool().reserve(2 * marks + KEY_BYTES * marks / passes)?;
        for pass in 0..passes {
            let is_in_pass = |group: usize| group & (passes - 1) == pass;
            let room = |group| if is_in_pass(group) { marks / GROUPS } else { 0 };
            // Each mark is its key, with its count in place of the byte that has chosen its group.
            let mut groups: [Vec<u32>; GROUPS] = std::array::from_fn(|group| Vec::with_capacity(room(group)));
            // A bucket that spills changes its order, so it is read only once in each pass.
            let (mut headers, mut chosen) = (Vec::<Word>::new(), Vec::with_capacity(marks));
            let mut add = |list: List| {
                list.0.write(&mut headers);
                list.for_each(|key, count| {
                    chosen.push(key as u8);
                    if is_in_pass(key as usize) {
                        let group = &mut groups[key as usize % GROUPS];
                        prefetch(group.as_ptr_range().end.wrapping_byte_add(64));
                        group.push(key & !0xff | count);
                    }
                });
            };
            lists.scan(bucket, |words| List::read_all(words).for_each(&mut add))?;
            let (mut slots, mut levels) = (Vec::new(), Vec::new());
            groups.iter_mut().for_each(|marks| self.replace_by_levels(marks, &mut slots));

            let (mut unread, mut chosen) = (groups.each_ref().map(|group| group.iter()), &chosen[..]);
            for header in Header::read_all(&headers) {
                levels.clear();
                levels.resize(header.len.div_ceil(LEVELS_PER_WORD), Word::default());
                let (own, bytes) =
                    (chosen.split_off(..header.len).expect("each mark has one"), levels.as_flattened_mut());
                for (at, &group) in own.iter().enumerate() {
                    let group = &mut unread[usize::from(group)];
                    prefetch(group.as_slice().as_ptr().wrapping_byte_add(64));
                    bytes[at / 2] |= group.next().map_or(0, |&level| level as u8) << (at % 2 * 4);
                }
                visit(Answer(header, &levels))?;
            }
        }
        Ok(())
    }

    /// Counts the marks of one group. Each of the `slots` has a key and its count, which is zero if it is free.
    fn replace_by_levels(&self, marks: &mut [u32], slots: &mut Vec<[u32; 2]>) {
        slots.clear();
        slots.resize((marks.len() * 3 / 2).next_power_of_two(), [0; 2]);
        for mark in &mut *marks {
            let (key, at) = (*mark >> u8::BITS, place(slots, *mark >> u8::BITS));
            slots[at] = [key, slots[at][1].saturating_add(*mark & 0xff)];
            *mark = at as u32;
        }
        for mark in marks {
            *mark = self.levels[DEEPEST_COUNT.min(slots[*mark as usize][1] as usize)].into();
        }
    }
}

#[inline(always)]
fn home(slots: &[[u32; 2]], key: u32) -> usize {
    ((u64::from(key.wrapping_mul(0x9e37_79b1)) * slots.len() as u64) >> 32) as usize
}

/// The slot that has a key, or else the free one in which it belongs.
#[inline(always)]
fn place(slots: &[[u32; 2]], key: u32) -> usize {
    let mut at = home(slots, key);
    while (slots[at][0] ^ key).min(slots[at][1]) != 0 {
        at = (at + 1) & (slots.len() - 1);
    }
    at
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use thresh_dna::{Spectrum, mix};

    use super::*;

    #[test]
    fn the_levels_are_the_same_in_any_number_of_passes() {
        let (mut rng, piling, mut counts) =
            (fastrand::Rng::with_seed(1), Piling::new(&Spectrum::default(), 1), HashMap::new());
        let mut entry = |number| Entry { key: mix(rng.u64(..1 << 16) >> rng.u32(..16)) as u32, number };
        let mut batches = Vec::from_iter((0..100).map(|len| Vec::from_iter((0..=11 * len).map(&mut entry))));
        batches[98].iter_mut().step_by(3).for_each(|entry| entry.key = 7);
        batches[97].iter_mut().for_each(|entry| entry.key = entry.number / 4);
        batches.iter_mut().step_by(2).for_each(|entries| entries.sort_unstable());
        batches.iter().flatten().for_each(|entry| *counts.entry(entry.key).or_default() += 1);
        Team::run_in_memory(1, 1, |team| {
            for most_bytes in [1, 30_000, usize::MAX] {
                let (lists, mut words) = (RecordBuckets::new(1, team.pool()), Vec::new());
                (0..).zip(&batches).for_each(|(at, entries)| write_list(0, at, entries, &mut words));
                assert!((2..50).contains(&List::read_all(&words).filter(|list| list.0.is_counted).count()));
                lists.append(0, &words).unwrap();
                let mut levels = Vec::from_iter(batches.iter().map(|entries| vec![0; entries.len()]));
                let counter = Counter { most_bytes, ..Counter::new(team, piling) };
                let mut answers = 0;
                let apply = |answer: Answer| {
                    answers += 1;
                    answer.apply(&batches[answer.0.batch], &mut levels[answer.0.batch]);
                    Ok(())
                };
                counter.answer(&lists, 0, apply).unwrap();
                // Each pass answers every list.
                assert_eq!(answers > List::read_all(&words).count(), most_bytes != usize::MAX);
                for (entries, levels) in batches.iter().zip(levels) {
                    assert!(entries.iter().all(|it| levels[it.number as usize] == piling.level(counts[&it.key])));
                }
            }
        });
    }
}
