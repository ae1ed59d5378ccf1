//! Lets aligned versions vote on a draft.
//!
//! Differences that touch make one *site*, and each version votes for all that it has there. So it does not matter where in a run
//! of one base an alignment has put an indel.

use std::ops::Range;

use super::align::{Aligned, Difference};

/// A read leaves a draft, or goes through a place, if it does so by more bases than this.
const TELLING_BASES: usize = 200;
/// One read that leaves a draft may be the chimera itself.
const LEAST_REFUTING: usize = 2;

/// A place at which some versions differ from the draft.
pub(super) struct Site<'a> {
    pub range: Range<usize>,
    /// The weight of the versions that agree with the draft.
    pub for_draft: u16,
    /// The other bases that have the most weight.
    pub rival: &'a [u8],
    /// That weight, and the next greatest.
    pub for_rival: u16,
    pub for_third: u16,
}

/// Gives the weight of the versions at each base of a draft of this length, and the sites in order.
pub(super) fn tally<'a>(len: usize, versions: &[Aligned<'a>]) -> (Vec<u16>, Vec<Site<'a>>) {
    let (mut depths, mut all) = (vec![0_u16; len], Vec::<(usize, usize, &Difference)>::new());
    for (number, version) in versions.iter().enumerate() {
        depths[version.range.clone()].iter_mut().for_each(|depth| *depth = depth.saturating_add(version.weight));
        all.extend(version.differences.iter().enumerate().map(|(place, it)| (number, place, it)));
    }
    all.sort_by_key(|it| it.2.range.start);
    let (mut rest, mut sites, mut rivals) = (&mut all[..], Vec::new(), Vec::<(u16, &[u8])>::new());
    while let Some(first) = rest.first() {
        let (Range { start, mut end }, mut count) = (first.2.range.clone(), 1);
        while let Some(next) = rest.get(count).filter(|it| it.2.range.start <= end) {
            (end, count) = (end.max(next.2.range.end), count + 1);
        }
        let here = rest.split_off_mut(..count).expect("they were counted");
        here.sort_unstable_by_key(|it| (it.0, it.1));
        rivals.clear();
        for own in here.chunk_by(|a, b| a.0 == b.0) {
            let version = &versions[own[0].0];
            if version.range.start < start && end < version.range.end {
                let (before, after) = (own[0].2.shifts[0], own[own.len() - 1].2.shifts[1]);
                let bases = &version.bases[start.strict_add_signed(before)..end.strict_add_signed(after)];
                match rivals.iter_mut().find(|it| it.1 == bases) {
                    Some(rival) => rival.0 += version.weight,
                    None => rivals.push((version.weight, bases)),
                }
            }
        }
        rivals.sort_unstable_by(|a, b| b.cmp(a));
        if let Some(&(for_rival, rival)) = rivals.first() {
            let for_draft = depths[start - 1].min(depths[end]) - rivals.iter().map(|it| it.0).sum::<u16>();
            sites.push(Site {
                range: start..end,
                for_draft,
                rival,
                for_rival,
                for_third: rivals.get(1).map_or(0, |it| it.0),
            });
        }
    }
    (depths, sites)
}

/// A draft after two rounds of voting by some versions, which all begin where it does.
pub(crate) fn polished(draft: &[u8], versions: &[&[u8]]) -> Vec<u8> {
    /// Only what lies between matching bases is voted on, so these are put at both ends.
    const FLANK: [u8; 12] = [0, 1, 2, 3, 1, 0, 3, 2, 0, 2, 1, 3];
    let flanked = |bases: &[u8]| [&FLANK, bases, &FLANK].concat();
    let (mut draft, versions) = (flanked(draft), Vec::from_iter(versions.iter().map(|bases| flanked(bases))));
    for _ in 0..2 {
        let aligned = Vec::from_iter(versions.iter().map(|bases| Aligned::through(&draft, bases, [0, 0], 1)));
        for site in tally(draft.len(), &aligned).1.iter().rev().filter(|site| site.for_rival > site.for_draft) {
            draft.splice(site.range.clone(), site.rival.iter().copied());
        }
    }
    draft[FLANK.len()..draft.len().saturating_sub(FLANK.len()).max(FLANK.len())].to_vec()
}

/// Counts how often a read stands alone against many others within some bases of the draft, and the bases at which it could have.
/// An allele seldom does, so these are its errors.
pub(super) fn lone_votes(within: Range<usize>, mut reads: Vec<Aligned>) -> [u64; 2] {
    const MANY: u16 = 6;
    if reads.len() < MANY.into() || within.is_empty() {
        return [0, 0];
    }
    reads.iter_mut().for_each(|read| read.weight = 1);
    let (depths, sites) = tally(reads.iter().map(|it| it.range.end).fold(within.end, usize::max), &reads);
    let lone = |site: &Site| {
        let shared = [site.for_draft, site.for_rival, site.for_third].into_iter().filter(|&votes| votes > 1);
        let depth = depths[site.range.start - 1].min(depths[site.range.end]);
        if depth >= MANY && within.contains(&site.range.start) { depth - shared.sum::<u16>() } else { 0 }
    };
    let bases = depths[within.clone()].iter().filter(|&&depth| depth >= MANY).map(|&depth| u64::from(depth));
    [sites.iter().map(lone).map(u64::from).sum(), bases.sum()]
}

/// Whether several reads leave a draft of this length at places through which none of them goes.
pub(super) fn refute(len: usize, reads: &[Aligned]) -> bool {
    let is_spanned =
        |at: usize| reads.iter().any(|it| it.range.start + TELLING_BASES < at && at + TELLING_BASES < it.range.end);
    let leaves = |read: &&Aligned| {
        let (at, room) = if read.unaligned[0] > read.unaligned[1] {
            (read.range.start, read.range.start)
        } else {
            (read.range.end, len - read.range.end)
        };
        read.unaligned[0].max(read.unaligned[1]).min(room) > TELLING_BASES && !is_spanned(at)
    };
    reads.iter().filter(leaves).count() >= LEAST_REFUTING
}
