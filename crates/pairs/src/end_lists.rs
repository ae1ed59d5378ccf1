//! Some words for each end of the unitigs in one bucket of the graph.
//!
//! They are all in one block of memory, which goes to disk and comes back as it is.

use std::borrow::Cow;
use std::io;
use std::ops::Range;

use thresh_graph::{UnitigEnd, UnitigId};
use thresh_pool::{Extent, Spill};
use thresh_shuffle::Word;

/// The id of the first unitig, and a word for each end that says where its list lies. The lists follow, among some that have been
/// replaced.
pub(crate) struct EndLists(Vec<Word>);

impl EndLists {
    /// Empty lists for the unitigs with these ids.
    pub fn new(ids: Range<UnitigId>) -> Self {
        let mut words = vec![Word::default(); 1 + 2 * (ids.end - ids.start) as usize];
        words[0] = ids.start.to_le_bytes();
        Self(words)
    }

    #[inline]
    fn entry(&self, end: UnitigEnd) -> usize {
        1 + end.place_from(u64::from_le_bytes(self.0[0]))
    }

    #[inline]
    fn range(&self, end: UnitigEnd) -> Range<usize> {
        let [start, end] = bytemuck::cast::<_, [u32; 2]>(self.0[self.entry(end)]);
        start as usize..end as usize
    }

    #[inline]
    pub fn get(&self, end: UnitigEnd) -> &[Word] {
        &self.0[self.range(end)]
    }

    #[inline]
    pub fn get_mut(&mut self, end: UnitigEnd) -> &mut [Word] {
        let range = self.range(end);
        &mut self.0[range]
    }

    /// Makes room for lists of so many further words.
    pub fn reserve(&mut self, words: usize) {
        self.0.reserve_exact(words);
    }

    /// Replaces the list of an end.
    #[inline]
    pub fn set(&mut self, end: UnitigEnd, list: &[Word]) {
        let (entry, earlier) = (self.entry(end), self.range(end));
        let start = if list.len() <= earlier.len() {
            self.0[earlier.start..][..list.len()].copy_from_slice(list);
            earlier.start
        } else {
            if self.0.capacity() - self.0.len() < list.len() {
                self.reserve(list.len() + self.0.len() / 4);
            }
            self.0.extend_from_slice(list);
            self.0.len() - list.len()
        };
        let end = u32::try_from(start + list.len()).expect("the lists of a bucket take far less than 32 GiB");
        self.0[entry] = bytemuck::cast([start as u32, end]);
    }
}

impl Spill for EndLists {
    fn heap_bytes(&self) -> usize {
        self.0.heap_bytes()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        self.0.to_bytes()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        Self(Spill::from_bytes(bytes))
    }

    fn read(extent: &Extent) -> io::Result<Self> {
        extent.read().map(Self)
    }
}
