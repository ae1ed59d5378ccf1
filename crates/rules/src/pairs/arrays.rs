//! Keeps a contig from crossing a tandem array whose number of units is not known.
//!
//! A mate is placed on the first unit that it matches, so an extension leaves an array too early unless single reads span that.
//! An array of two units is still crossed, by the anchor of one copy that lies across their border.

use super::PairRules;

/// The length of the words by which the period of an array is found.
const WORD: usize = 8;
/// An array repeats at least so many bases in a row, or k-1 if those are fewer.
const LEAST_REPEATED: usize = 64;
/// Few reads span an array unless they are longer by so many bases.
const MARGIN_OF_READ: usize = 16;

impl PairRules {
    /// Whether an array that no read spans lies between two anchors that are `gap` bases apart. `bases` gives the last k-1 bases of
    /// the first anchor, and up to so many of its extension.
    pub(super) fn crosses_array(&self, gap: i32, bases: impl FnOnce(usize) -> Vec<u8>) -> bool {
        let beyond = (gap + self.k as i32 - 1).max(0) as usize;
        let spanned = (self.kmers_per_read as usize + self.k - 1).saturating_sub(MARGIN_OF_READ);
        self.k - 1 + beyond > spanned && has_array(&bases(beyond), (self.k - 1).min(LEAST_REPEATED), spanned)
    }
}

/// Whether `repeated` bases in a row occur again, as part of a periodic stretch of more than `spanned` bases.
fn has_array(bases: &[u8], repeated: usize, spanned: usize) -> bool {
    let words = || bases.array_windows::<WORD>().enumerate();
    words().step_by(repeated + 1 - WORD).any(|(first, word)| {
        words().skip(first + 1).filter(|it| it.1 == word).any(|(second, _)| {
            let before = bases[..first].iter().rev().zip(bases[..second].iter().rev()).take_while(|(a, b)| a == b);
            let after = bases[first..].iter().zip(&bases[second..]).take_while(|(a, b)| a == b);
            let equal = before.count() + after.count();
            equal >= repeated && equal + second - first > spanned
        })
    })
}
