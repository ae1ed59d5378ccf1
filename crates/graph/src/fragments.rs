//! The pieces of unitigs that result from compacting the partitions of one shard of the k-mer table.

use crate::record::Word;

/// The pieces of unitigs from some partitions. A piece takes about 24 bytes at k = 31.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fragments {
    /// The records of the pieces whose unitig continues in another partition.
    pub(crate) open: Vec<Word>,
    /// The records of the unitigs that lie wholly in one partition, in canonical form.
    pub(crate) whole: Vec<Word>,
}

impl Fragments {
    /// Encodes the fragments so that they can be copied to another node.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&(self.open.len() as u64).to_le_bytes(), self.open.as_flattened(), self.whole.as_flattened()].concat()
    }

    /// Decodes the result of [`Fragments::to_bytes`]. Panics if it is given anything else.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let ([open_words, words @ ..], []) = bytes.as_chunks() else { panic!("fragments are whole words") };
        let (open, whole) = words.split_at(u64::from_le_bytes(*open_words) as usize);
        Self { open: open.to_vec(), whole: whole.to_vec() }
    }

    /// Frees unused capacity. Call it after the last partition has been added.
    pub fn shrink_to_fit(&mut self) {
        self.open.shrink_to_fit();
        self.whole.shrink_to_fit();
    }

    /// The bytes of memory that the fragments occupy.
    pub fn heap_bytes(&self) -> usize {
        (self.open.capacity() + self.whole.capacity()) * size_of::<Word>()
    }
}
