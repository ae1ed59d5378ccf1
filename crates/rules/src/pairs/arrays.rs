//! Keeps a contig from crossing a tandem array whose number of units is not known.
//!
//! A mate is placed on the first unit that it matches, so an extension leaves an array too early unless single reads span that.
//! An array of two units is still crossed, by the anchor of one copy that lies across their border.

use super::{ConnectedEnd, Connection, Depth, PairRules};

/// The length of the words by which the period of an array is found.
const WORD: usize = 8;
/// An array repeats at least so many bases in a row, or k-1 if those are fewer.
const LEAST_REPEATED: usize = 64;
/// An anchor with over this percentage of its neighbour's depth may be passed more than once.
const LEAST_PERCENT_OF_UNIT: i64 = 125;
/// Few reads span an array unless they are longer by so many bases.
const MARGIN_OF_READ: usize = 16;
/// So many further bases of an extension are searched where there may be alleles.
const SEARCHED_IN_NEIGHBOUR: usize = 100;

impl PairRules {
    /// Whether an array that no read spans lies between an end and the neighbour of a connection, at the greatest distance that any
    /// extension gives it. A neighbour that has more copies may be part of the array. `bases` gives the last k-1 bases of the anchor,
    /// and up to so many of its extension, which has `len`.
    ///
    /// An allele in one unit makes an anchor within the array, whose extension leaves that too early. The flank's own extension is then
    /// still among the units where the anchor should begin. If a unit is shorter than k, the graph itself leads into that anchor from any.
    pub(super) fn crosses_array(
        &self,
        ConnectedEnd { end, anchor, connections, .. }: ConnectedEnd,
        len: usize,
        by: &Connection,
        bases: impl FnOnce(usize) -> Vec<u8>,
    ) -> bool {
        let gap = connections.iter().filter(|it| it.neighbour == by.neighbour).fold(by.gap, |gap, it| gap.max(it.gap));
        let has_more_copies =
            100 * by.depth.parts() > LEAST_PERCENT_OF_UNIT * self.depth(anchor).max(Depth::ONE).parts();
        let beyond = (gap + self.k as i32 - 1 + if has_more_copies { by.kmers.into() } else { 0 }).max(0) as usize;
        let is_found = connections.iter().any(|it| it.neighbour == by.neighbour && it.source == end);
        let further = match self.expects_alleles(anchor.has_alleles) {
            true => len.clamp(beyond, beyond + SEARCHED_IN_NEIGHBOUR),
            false => beyond,
        };
        let spanned = (self.kmers_per_read as usize + self.k - 1).saturating_sub(MARGIN_OF_READ);
        if self.k - 1 + further <= spanned {
            return false;
        }
        let (bases, repeated) = (bases(further), (self.k - 1).min(LEAST_REPEATED));
        let longest_unit = if is_found { self.k - 1 } else { usize::MAX };
        has_array(&bases[..bases.len().min(self.k - 1 + beyond)], repeated, spanned, usize::MAX)
            || further > beyond && has_array(&bases, repeated, spanned, longest_unit)
    }
}

/// Whether `repeated` bases in a row occur again, as part of a periodic stretch of more than `spanned` bases whose unit is not too long.
fn has_array(bases: &[u8], repeated: usize, spanned: usize, longest_unit: usize) -> bool {
    let words = || bases.array_windows::<WORD>().enumerate();
    words().step_by(repeated + 1 - WORD).any(|(first, word)| {
        words().skip(first + 1).take(longest_unit).filter(|it| it.1 == word).any(|(second, _)| {
            let before = bases[..first].iter().rev().zip(bases[..second].iter().rev()).take_while(|(a, b)| a == b);
            let after = bases[first..].iter().zip(&bases[second..]).take_while(|(a, b)| a == b);
            let equal = before.count() + after.count();
            equal >= repeated && equal + second - first > spanned
        })
    })
}
