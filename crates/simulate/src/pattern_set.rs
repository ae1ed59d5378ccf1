//! Exact search for many sequences at once, on both strands.
//!
//! A word rolls over the text, holding its last letters: the *anchor*. A bit filter that fits the cache dismisses
//! nearly every position, and letters are compared at the rest. This shares nothing with the k-mer table, which it is
//! used to check.

use std::collections::BTreeMap;

use crate::strand::reverse_complement;

const FILTER_BITS: u32 = 21;

/// Sequences to look for.
pub struct Needles {
    anchor_len: usize,
    filter: Box<[u64; 1 << (FILTER_BITS - 6)]>,
    /// By the anchor that it begins with: a needle's number, and the letters of one of its strands.
    strands: BTreeMap<u64, Vec<(usize, Vec<u8>)>>,
}

impl Needles {
    /// The needles must be upper-case ACGT, and none empty.
    pub fn new<'a>(needles: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let anchor_len = needles.clone().map(<[u8]>::len).fold(32, usize::min);
        let mut index = Self { anchor_len, filter: Box::new([0; _]), strands: BTreeMap::new() };
        for (number, needle) in needles.enumerate() {
            for strand in [needle.to_vec(), reverse_complement(needle).collect()] {
                let anchor = strand[..anchor_len].iter().fold(0, |anchor, &letter| roll(anchor, letter));
                let (word, bit) = filter_place(anchor);
                index.filter[word] |= bit;
                index.strands.entry(anchor).or_default().push((number, strand));
            }
        }
        index
    }

    /// Gives `found` a needle's number for each occurrence of either of its strands.
    pub fn search(&self, text: &[u8], mut found: impl FnMut(usize)) {
        if self.strands.is_empty() {
            return;
        }
        let (mut recent, mask) = (0, u64::MAX >> (64 - 2 * self.anchor_len));
        for (at, &letter) in text.iter().enumerate() {
            recent = roll(recent, letter);
            let (word, bit) = filter_place(recent & mask);
            if self.filter[word] & bit != 0 && at + 1 >= self.anchor_len {
                self.compare(recent & mask, &text[at + 1 - self.anchor_len..], &mut found);
            }
        }
    }

    #[cold]
    fn compare(&self, anchor: u64, text: &[u8], found: &mut impl FnMut(usize)) {
        let candidates = self.strands.get(&anchor).into_iter().flatten();
        candidates.filter(|(_, strand)| text.starts_with(strand)).for_each(|&(number, _)| found(number));
    }
}

/// An N passes for a G here, and is told apart when letters are compared.
#[inline]
fn roll(anchor: u64, letter: u8) -> u64 {
    anchor << 2 | u64::from(letter >> 1 & 3)
}

#[inline]
fn filter_place(anchor: u64) -> (usize, u64) {
    let place = anchor.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - FILTER_BITS);
    ((place / 64) as usize, 1 << (place % 64))
}
