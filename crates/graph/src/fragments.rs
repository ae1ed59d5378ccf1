//! What compaction leaves of a shard.

use crate::sequence::Word;

/// The pieces of unitigs from some partitions: about 24 bytes a piece at k = 31.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fragments {
    /// Records of pieces with an open end.
    pub(crate) open: Vec<Word>,
    /// Records of whole unitigs, in canonical form.
    pub(crate) whole: Vec<Word>,
}

impl Fragments {
    /// The form in which it is copied to another node.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&(self.open.len() as u64).to_le_bytes(), self.open.as_flattened(), self.whole.as_flattened()].concat()
    }

    /// Undoes [`Fragments::to_bytes`]. Panics if given anything else.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let ([open_words, words @ ..], []) = bytes.as_chunks() else { panic!("fragments are whole words") };
        let (open, whole) = words.split_at(u64::from_le_bytes(*open_words) as usize);
        Self { open: open.to_vec(), whole: whole.to_vec() }
    }

    /// Gives back the spare capacity, once the last partition is in.
    pub fn shrink_to_fit(&mut self) {
        self.open.shrink_to_fit();
        self.whole.shrink_to_fit();
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        (self.open.capacity() + self.whole.capacity()) * size_of::<Word>()
    }
}
