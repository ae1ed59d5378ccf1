//! Exact search for many sequences at once, on both strands.
//!
//! This is the Rabin-Karp algorithm. A window of up to 32 letters slides over the text, packed into one word. A bit
//! filter that fits in the cache says whether any pattern may begin with those letters, and only then are the letters
//! compared. It shares no code with the k-mer table, because it is used to check that table.

use std::collections::BTreeMap;

use crate::strand::reverse_complement;

const FILTER_BITS: u32 = 21;

/// An index of the sequences to look for.
pub struct PatternSet {
    prefix_len: usize,
    filter: Box<[u64; 1 << (FILTER_BITS - 6)]>,
    /// Maps a packed prefix to the strands that begin with it, each with the number of its pattern.
    strands: BTreeMap<u64, Vec<(usize, Vec<u8>)>>,
}

impl PatternSet {
    /// The patterns must be upper-case ACGT, and none may be empty.
    pub fn new<'a>(patterns: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let prefix_len = patterns.clone().map(<[u8]>::len).fold(32, usize::min);
        let mut index = Self { prefix_len, filter: Box::new([0; _]), strands: BTreeMap::new() };
        for (number, pattern) in patterns.enumerate() {
            for strand in [pattern.to_vec(), reverse_complement(pattern).collect()] {
                let prefix = strand[..prefix_len].iter().fold(0, |prefix, &letter| roll(prefix, letter));
                let (word, bit) = filter_place(prefix);
                index.filter[word] |= bit;
                index.strands.entry(prefix).or_default().push((number, strand));
            }
        }
        index
    }

    /// Calls `found` with a pattern's number and with its start in the text, for each occurrence on either strand.
    pub fn search(&self, text: &[u8], mut found: impl FnMut(usize, usize)) {
        if self.strands.is_empty() {
            return;
        }
        let (mut recent, mask) = (0, u64::MAX >> (64 - 2 * self.prefix_len));
        for (at, &letter) in text.iter().enumerate() {
            recent = roll(recent, letter);
            let (word, bit) = filter_place(recent & mask);
            if self.filter[word] & bit != 0 && at + 1 >= self.prefix_len {
                let start = at + 1 - self.prefix_len;
                self.compare(recent & mask, &text[start..], &mut |number| found(number, start));
            }
        }
    }

    #[cold]
    fn compare(&self, prefix: u64, text: &[u8], found: &mut impl FnMut(usize)) {
        let candidates = self.strands.get(&prefix).into_iter().flatten();
        candidates.filter(|(_, strand)| text.starts_with(strand)).for_each(|&(number, _)| found(number));
    }
}

/// Appends a letter to a packed window. An N is packed like a G, and is told apart when the letters are compared.
#[inline]
fn roll(prefix: u64, letter: u8) -> u64 {
    prefix << 2 | u64::from(letter >> 1 & 3)
}

#[inline]
fn filter_place(prefix: u64) -> (usize, u64) {
    let place = prefix.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - FILTER_BITS);
    ((place / 64) as usize, 1 << (place % 64))
}
