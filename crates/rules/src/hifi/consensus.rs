//! The consensus of the bases that some reads have between the same two cuts.

use std::cmp::Reverse;

use crate::long_reads::polished;

/// So many reads vote on a telomere up to its end.
const FEWEST_IN_TELOMERE: usize = 3;

/// A second spelling is an allele if it has so many reads, and a third as many as the consensus.
const FEWEST_IN_ALLELE: usize = 4;

/// The spelling that more than half are equal to.
fn majority<'a>(spellings: &[&'a [u8]]) -> Option<&'a [u8]> {
    let is_most = |one: &&[u8]| 2 * spellings.iter().filter(|other| *other == one).count() > spellings.len();
    spellings.iter().copied().take(spellings.len().div_ceil(2)).find(is_most)
}

/// Gives each run of one base its median length, if most spellings have the same runs.
fn median_runs(spellings: &[&[u8]]) -> Option<Vec<u8>> {
    let runs = Vec::from_iter(spellings.iter().map(|bases| Vec::from_iter(bases.chunk_by(|a, b| a == b))));
    let compressed = Vec::from_iter(runs.iter().map(|runs| Vec::from_iter(runs.iter().map(|run| run[0]))));
    let model = majority(&Vec::from_iter(compressed.iter().map(Vec::as_slice)))?;
    let mut voters = Vec::from_iter(runs.iter().zip(&compressed).filter(|it| it.1 == model).map(|it| it.0));
    // A tie between AAC and ACC would give AACC.
    voters.truncate(voters.len() - 1 + voters.len() % 2);
    let (mut lens, mut bases) = (Vec::new(), Vec::new());
    for (at, &base) in model.iter().enumerate() {
        lens.clear();
        lens.extend(voters.iter().map(|runs| runs[at].len()));
        bases.extend(std::iter::repeat_n(base, *lens.select_nth_unstable(voters.len() / 2).1));
    }
    Some(bases)
}

/// Appends the consensus of at least one spelling. Only those of a long array of a short unit have to be aligned for that.
pub(super) fn consensus(spellings: &[&[u8]], out: &mut Vec<u8>) {
    if let Some(most) = majority(spellings) {
        return out.extend_from_slice(most);
    }
    // Between the alleles AAC and ACC, a few errors make the median AC. An allele has more reads than that.
    let unless_between_alleles = |median: Vec<u8>| {
        let reads = spellings.iter().filter(|&&it| it == median).count();
        other_allele(spellings, &median).filter(|it| it.1 > reads).map_or(median, |it| it.0.to_vec())
    };
    out.extend(median_runs(spellings).map(unless_between_alleles).unwrap_or_else(|| {
        let mut by_len = spellings.to_vec();
        by_len.sort_unstable_by_key(|bases| (bases.len(), *bases));
        let (median, equal) = (by_len[by_len.len() / 2].len(), by_len.chunk_by(|a, b| a == b));
        let draft = equal.max_by_key(|all| (all.len(), Reverse(all[0].len().abs_diff(median))));
        polished(draft.expect("there is a spelling")[0], spellings)
    }));
}

/// The other allele among some spellings with this consensus, and its reads. Correction sees none that only changes the length of a run.
pub(super) fn other_allele<'a>(spellings: &[&'a [u8]], consensus: &[u8]) -> Option<(&'a [u8], usize)> {
    let mut others = Vec::from_iter(spellings.iter().copied().filter(|&it| it != consensus));
    let least = FEWEST_IN_ALLELE.max((spellings.len() - others.len()).div_ceil(3));
    if others.len() < least {
        return None;
    }
    others.sort_unstable();
    others.chunk_by(|a, b| a == b).map(|all| (all[0], all.len())).filter(|it| it.1 >= least).max_by_key(|it| it.1)
}

/// The consensus of some spellings that begin at the same place and end anywhere, as far as a few of them go.
pub(super) fn of_open_ended(mut spellings: Vec<Vec<u8>>) -> Vec<u8> {
    spellings.sort_unstable_by(|a, b| (b.len(), b).cmp(&(a.len(), a)));
    let draft = spellings.get(FEWEST_IN_TELOMERE - 1).or(spellings.last());
    draft.map_or(Vec::new(), |draft| polished(draft, &Vec::from_iter(spellings.iter().map(Vec::as_slice))))
}
