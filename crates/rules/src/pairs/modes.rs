//! Finds the sizes that an insert may have, where several libraries have been given together.
//!
//! A pair does not show which library it is from, but each library is a mode of the inserts, and gets a range of its own. The
//! sizes between two ranges must not be allowed: a mate of the longer library would be placed there one unit too early in any
//! repeat, where few true mates could outvote it.

use std::ops::RangeInclusive;

use thresh_dna::Spectrum;

/// The range of a mode is wider than that of its sample by this much on each side.
const MARGIN: u64 = 20;
/// The density of the inserts at a size is the number of those that are less than this far from it.
const HALF_WINDOW: u64 = 24;
/// A valley divides two modes if each of them is so many times as dense.
const LEAST_DEPTH: u64 = 3;
/// A mode has at least this share of the inserts, and at least so many.
const LEAST_PERCENT: u64 = 3;
const LEAST_INSERTS: u64 = 50;

/// The ranges of the modes of some sizes, ascending, and merged where they meet. There is at least one.
pub(super) fn ranges(sizes: &Spectrum) -> Vec<RangeInclusive<i32>> {
    let (rows, least) = (Vec::from_iter(sizes.rows()), LEAST_INSERTS.max(LEAST_PERCENT * sizes.at_least(0) / 100));
    let mut ranges = Vec::<RangeInclusive<i32>>::new();
    for mode in modes(&rows, least) {
        let (mut shortest, longest) =
            (quantile(mode, 30).saturating_sub(MARGIN) as i32, (quantile(mode, 995) + MARGIN) as i32);
        while let Some(before) = ranges.pop_if(|before| shortest <= before.end() + 1) {
            shortest = *before.start();
        }
        ranges.push(shortest..=longest);
    }
    ranges
}

/// Divides the sizes at the valley of least density, if that leaves so many inserts on each side, and then divides each side.
fn modes(rows: &[(u64, u64)], least: u64) -> Vec<&[(u64, u64)]> {
    let row_of = |size: u64| rows.partition_point(|row| row.0 < size);
    let sizes = rows.last().map_or(0, |row| row.0 as usize + 1);
    let mut shorter = vec![0; sizes + HALF_WINDOW as usize];
    rows.iter().for_each(|&(size, inserts)| shorter[size as usize + 1] = inserts);
    (1..shorter.len()).for_each(|size| shorter[size] += shorter[size - 1]);
    let density =
        |size: usize| shorter[size + HALF_WINDOW as usize] - shorter[size.saturating_sub(HALF_WINDOW as usize)];
    let densities = Vec::from_iter((0..sizes).map(density));
    let is_valley = |&size: &usize| {
        let (left, right) = densities.split_at(size);
        let rises = |side: &[u64]| side.iter().any(|&peak| peak > LEAST_DEPTH * densities[size]);
        shorter[size].min(shorter[sizes] - shorter[size]) >= least && rises(left) && rises(right)
    };
    match (0..densities.len()).filter(is_valley).min_by_key(|&size| densities[size]) {
        Some(size) => <[_; 2]>::from(rows.split_at(row_of(size as u64))).map(|side| modes(side, least)).concat(),
        None => vec![rows],
    }
}

/// The least size that more than so many thousandths of the inserts do not exceed, or 0 if there are none.
pub(super) fn quantile(rows: &[(u64, u64)], permille: u64) -> u64 {
    let (wanted, mut passed) = (permille * rows.iter().map(|(_, inserts)| inserts).sum::<u64>(), 0);
    let is_reached = |&&(_, inserts): &&(u64, u64)| {
        passed += inserts;
        1000 * passed > wanted
    };
    rows.iter().find(is_reached).map_or(0, |&(size, _)| size)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each library has its number of inserts spread evenly within a tenth of its size.
    fn ranges_of(libraries: &[(u64, u64)]) -> Vec<RangeInclusive<i32>> {
        let mut sizes = Spectrum::default();
        for &(size, inserts) in libraries {
            (0..inserts).for_each(|at| sizes.add(size - size / 10 + at * size / 5 / inserts, 1));
        }
        ranges(&sizes)
    }

    #[test]
    fn each_library_has_the_range_that_it_has_alone() {
        for libraries in
            [&[(300, 9000), (800, 9000)][..], &[(300, 9000), (800, 400)], &[(200, 500), (500, 4000), (1000, 4000)]]
        {
            assert_eq!(ranges_of(libraries), libraries.iter().flat_map(|&it| ranges_of(&[it])).collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_few_strays_and_libraries_that_overlap_make_no_range_of_their_own() {
        assert_eq!(ranges_of(&[(400, 9000), (1000, 20)]), [342..=459]);
        assert_eq!(ranges_of(&[(400, 9000), (500, 9000)]).len(), 1);
    }
}
