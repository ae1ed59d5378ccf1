//! Aligns another version of some bases to a draft, outwards from a place that they are known to share.
//!
//! It is the wavefront algorithm with unit costs. Diagonals that fall behind are dropped, and it stops where the two no longer agree.

use std::ops::Range;

/// A diagonal is dropped when it lags by so many bases of both sequences together. That leaves room for indels of 40 bases.
const MOST_LAG: i32 = 160;
/// An edit costs as much as so many such bases gain. Unrelated sequences advance by fewer than four for each edit.
const EDIT_COST: i32 = 6;
/// An alignment ends where its score was best, once that has fallen by so much.
const MOST_DROP: i32 = 240;

/// A version of a part of the draft.
pub(super) struct Aligned<'a> {
    /// That part.
    pub range: Range<usize>,
    pub weight: u16,
    pub bases: &'a [u8],
    pub differences: Vec<Difference>,
    /// How many of its first and of its last bases do not match the draft.
    pub unaligned: [usize; 2],
}

/// A place at which a version differs.
pub(super) struct Difference {
    /// The bases of the draft. For an indel in a repeat, they include every place at which it could be put.
    pub range: Range<usize>,
    /// What is added to a position in the draft to get that in the version, before the difference and after it.
    pub shifts: [isize; 2],
}

/// Bases of the draft that match, and their shift.
type Run = (Range<usize>, isize);

impl<'a> Aligned<'a> {
    /// A version that equals a part of the draft.
    pub fn same(range: Range<usize>, weight: u16) -> Self {
        Self { range, weight, bases: &[], differences: Vec::new(), unaligned: [0; 2] }
    }

    /// Aligns `bases` in both directions from a position in the draft and one in them.
    pub fn through(draft: &[u8], bases: &'a [u8], [at, own]: [usize; 2], weight: u16) -> Self {
        let shift = own as isize - at as isize;
        let before = extend([at, own], |a, b| common_suffix(&draft[..at - a], &bases[..own - b]));
        let after =
            extend([draft.len() - at, bases.len() - own], |a, b| common_prefix(&draft[at + a..], &bases[own + b..]));
        let mut runs =
            Vec::from_iter(before.into_iter().map(|(run, more)| (at - run.end..at - run.start, shift - more)));
        let mut after = after.into_iter().rev().map(|(run, more)| (at + run.start..at + run.end, shift + more));
        runs.last_mut().expect("there is a first run").0.end = after.next().expect("there is a first run").0.end;
        runs.extend(after);
        runs.retain(|(run, _)| !run.is_empty());

        let range = runs.first().zip(runs.last()).map_or(at..at, |(first, last)| first.0.start..last.0.end);
        let difference = |two: &[Run]| {
            let (mut start, mut end, shifts) = (two[0].0.end, two[1].0.start, [two[0].1, two[1].1]);
            if shifts[0] != shifts[1] {
                let deleted = (shifts[0] - shifts[1]).max(0) as usize;
                let back = common_suffix(&draft[..end], &bases[..end.strict_add_signed(shifts[1])]);
                let on = common_prefix(&draft[start..], &bases[start.strict_add_signed(shifts[0])..]);
                (start, end) = (start.min(end.saturating_sub(back + deleted)), end.max(start + on + deleted));
            }
            Difference { range: start.max(range.start)..end.min(range.end), shifts }
        };
        let (first, last) = (runs.first().map_or(shift, |run| run.1), runs.last().map_or(shift, |run| run.1));
        let unaligned = [range.start.strict_add_signed(first), bases.len() - range.end.strict_add_signed(last)];
        Self { unaligned, differences: runs.windows(2).map(difference).collect(), range, weight, bases }
    }
}

/// Aligns two sequences of these lengths from their starts. `matching` counts the equal bases from a position in each.
/// Gives the runs between the edits, from the last to the first.
fn extend([len, other_len]: [usize; 2], matching: impl Fn(usize, usize) -> usize) -> Vec<Run> {
    const NOWHERE: i32 = i32::MIN / 4;
    let (len, other_len) = (len as i32, other_len as i32);
    // For each number of edits, the least diagonal and the place in `reached` that has how far along the first sequence each gets.
    let (mut waves, mut reached) = (vec![(0, 0..1)], vec![matching(0, 0) as i32]);
    // Where a diagonal begins after one more edit than a wave has, and the diagonal that it comes from.
    let step = |least: i32, wave: &[i32], diagonal: i32| {
        let from = |other: i32, advance: i32| {
            let at = wave.get((other - least) as usize).map_or(NOWHERE, |at| at + advance);
            (if at <= len && at + diagonal <= other_len { at } else { NOWHERE }, other)
        };
        let better = |a: (i32, i32), b: (i32, i32)| if b.0 > a.0 { b } else { a };
        better(better(from(diagonal, 1), from(diagonal + 1, 1)), from(diagonal - 1, 0))
    };
    let (mut best_score, mut best) = (2 * reached[0], (0, 0));
    let mut is_at_end = reached[0] == len.min(other_len);
    while !is_at_end {
        let ((least, places), first, edits) = (waves[waves.len() - 1].clone(), reached.len(), waves.len());
        let mut furthest = (NOWHERE, 0);
        for diagonal in least - 1..least + places.len() as i32 + 1 {
            let at = step(least, &reached[places.clone()], diagonal).0;
            let at = if at < 0 { NOWHERE } else { at + matching(at as usize, (at + diagonal) as usize) as i32 };
            is_at_end |= at == len || at + diagonal == other_len;
            furthest = furthest.max((2 * at + diagonal, diagonal));
            reached.push(at);
        }
        let diagonal_at = |place: usize| least - 1 + (place - first) as i32;
        let mut kept = (first..reached.len()).filter(|&it| 2 * reached[it] + diagonal_at(it) >= furthest.0 - MOST_LAG);
        let Some(start) = kept.next() else { break };
        waves.push((diagonal_at(start), start..kept.next_back().unwrap_or(start) + 1));
        let score = furthest.0 - EDIT_COST * edits as i32;
        if score > best_score {
            (best_score, best) = (score, (edits, furthest.1));
        }
        is_at_end |= score < best_score - MOST_DROP;
    }
    let (mut runs, mut diagonal) = (Vec::with_capacity(best.0 + 1), best.1);
    for edits in (0..=best.0).rev() {
        let end = reached[waves[edits].1.start + (diagonal - waves[edits].0) as usize];
        let earlier = waves[..edits].last();
        let (start, from) = earlier.map_or((0, 0), |(least, places)| step(*least, &reached[places.clone()], diagonal));
        runs.push((start as usize..end as usize, diagonal as isize));
        diagonal = from;
    }
    runs
}

/// The number of bases with which both begin.
#[inline]
pub(super) fn common_prefix(one: &[u8], other: &[u8]) -> usize {
    let mut same = 0;
    for (&a, &b) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        match u64::from_le_bytes(a) ^ u64::from_le_bytes(b) {
            0 => same += 8,
            bits => return same + bits.trailing_zeros() as usize / 8,
        }
    }
    same + one[same..].iter().zip(&other[same..]).take_while(|(a, b)| a == b).count()
}

/// The number with which both end.
#[inline]
pub(super) fn common_suffix(one: &[u8], other: &[u8]) -> usize {
    one.iter().rev().zip(other.iter().rev()).take_while(|(a, b)| a == b).count()
}
