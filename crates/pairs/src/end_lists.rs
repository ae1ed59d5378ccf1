//! Some words for each end of the unitigs in one bucket of the graph.
//!
//! They are all in one block of memory, and are packed by leaving out the ends that have none.

use std::borrow::Cow;
use std::ops::Range;

use thresh_graph::{UnitigEnd, UnitigId};
use thresh_pool::{Spill, pack_items, unpack_items};
use thresh_shuffle::Word;

pub(crate) struct EndLists {
    /// The id of the first unitig, and an *entry* for each end that says where its list lies. The lists follow, among some that have
    /// been replaced.
    words: Vec<Word>,
    ends: usize,
}

impl EndLists {
    /// Empty lists for the unitigs with these ids.
    pub fn new(ids: Range<UnitigId>) -> Self {
        let mut words = vec![Word::default(); 1 + 2 * (ids.end - ids.start) as usize];
        words[0] = ids.start.to_le_bytes();
        Self { ends: words.len() - 1, words }
    }

    #[inline]
    fn entry(&self, end: UnitigEnd) -> usize {
        1 + end.place_from(u64::from_le_bytes(self.words[0]))
    }

    #[inline]
    fn range(&self, entry: usize) -> Range<usize> {
        let [start, end] = bytemuck::cast::<_, [u32; 2]>(self.words[entry]);
        start as usize..end as usize
    }

    #[inline]
    pub fn get(&self, end: UnitigEnd) -> &[Word] {
        self.list_at(self.entry(end))
    }

    #[inline]
    pub fn get_mut(&mut self, end: UnitigEnd) -> &mut [Word] {
        let range = self.range(self.entry(end));
        &mut self.words[range]
    }

    /// Makes room for lists of so many further words.
    pub fn reserve(&mut self, words: usize) {
        self.words.reserve_exact(words);
    }

    /// Replaces the list of an end.
    #[inline]
    pub fn set(&mut self, end: UnitigEnd, list: &[Word]) {
        let (entry, earlier) = (self.entry(end), self.range(self.entry(end)));
        let start = if list.len() <= earlier.len() {
            self.words[earlier.start..][..list.len()].copy_from_slice(list);
            earlier.start
        } else {
            if self.words.capacity() - self.words.len() < list.len() {
                self.reserve(list.len() + self.words.len() / 4);
            }
            self.words.extend_from_slice(list);
            self.words.len() - list.len()
        };
        let end = u32::try_from(start + list.len()).expect("the lists of a bucket take far less than 32 GiB");
        self.words[entry] = bytemuck::cast([start as u32, end]);
    }

    /// The numbers of the entries of all ends.
    fn entries(&self) -> Range<usize> {
        1..1 + self.ends
    }

    #[inline]
    fn list_at(&self, entry: usize) -> &[Word] {
        &self.words[self.range(entry)]
    }

    /// Appends the lists of some entries: for each, how many entries were skipped and its length, and then the words of all.
    fn pack(&self, entries: impl Iterator<Item = usize>, out: &mut Vec<u8>) {
        let (entries, mut next) = (Vec::from_iter(entries), self.entries().start);
        let head = |&entry: &usize| [entry - std::mem::replace(&mut next, entry + 1), self.list_at(entry).len()];
        let heads = Vec::from_iter(entries.iter().map(head).map(|head| head.map(|it| it as u32)));
        pack_items(&heads, out);
        out.reserve_exact(heads.iter().map(|head| head[1] as usize * size_of::<Word>()).sum());
        entries.into_iter().for_each(|entry| out.extend_from_slice(self.list_at(entry).as_flattened()));
    }
}

impl Spill for EndLists {
    const IS_PACKED: bool = true;

    fn heap_bytes(&self) -> usize {
        self.words.heap_bytes()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        let mut bytes = [self.words[0], (self.ends as u64).to_le_bytes()].concat();
        self.pack(self.entries().filter(|&entry| !self.list_at(entry).is_empty()), &mut bytes);
        bytes.into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let [first_id, ends] = *bytes.as_chunks().0.first_chunk().expect("the lists begin with their ends");
        let ends = u64::from_le_bytes(ends) as usize;
        let mut lists = Self { words: Vec::with_capacity(1 + ends + bytes.len() / size_of::<Word>()), ends };
        lists.words.push(first_id);
        lists.words.resize(1 + ends, Word::default());
        lists.apply(&bytes[2 * size_of::<Word>()..]);
        lists
    }

    fn changes_since(&self, earlier: &Self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.pack(self.entries().filter(|&entry| self.list_at(entry) != earlier.list_at(entry)), &mut bytes);
        Some(bytes)
    }

    fn apply(&mut self, mut changes: &[u8]) {
        let (mut entry, mut start) = (self.entries().start, self.words.len() as u32);
        for [skipped, len] in unpack_items::<[u32; 2]>(&mut changes) {
            self.words[entry + skipped as usize] = bytemuck::cast([start, start + len]);
            (entry, start) = (entry + skipped as usize + 1, start + len);
        }
        self.reserve(changes.len() / size_of::<Word>());
        self.words.extend_from_slice(changes.as_chunks().0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_lists_and_their_changes_come_back() {
        let (mut rng, ends) = (fastrand::Rng::with_seed(1), (70..170).flat_map(UnitigEnd::both));
        let mut lists = EndLists::new(70..170);
        for changes in [0, 1, 300, 20, 0, 300] {
            let mut back = EndLists::from_bytes(&lists.to_bytes());
            for _ in 0..changes {
                let list = Vec::from_iter((0..rng.usize(..5)).map(|_| rng.u64(..).to_le_bytes()));
                lists.set(UnitigEnd::at_place(70, rng.usize(..200)), &list);
            }
            back.apply(&lists.changes_since(&back).unwrap());
            assert!(ends.clone().all(|end| back.get(end) == lists.get(end)));
        }
    }
}
