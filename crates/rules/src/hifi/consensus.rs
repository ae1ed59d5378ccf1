//! The consensus of the bases that some reads have between the same two cuts.

/// The item that more than half are equal to.
fn majority<'a>(spellings: &[&'a [u8]]) -> Option<&'a [u8]> {
    let is_most = |one: &&[u8]| 2 * spellings.iter().filter(|other| *other == one).count() > spellings.len();
    spellings.iter().copied().take(spellings.len().div_ceil(2)).find(is_most)
}

/// Appends the consensus of at least one spelling. It is the commonest if that has a majority. Otherwise each run of one base gets
/// its median length among the spellings that have the commonest runs.
pub(super) fn consensus(spellings: &[&[u8]], out: &mut Vec<u8>) {
    if let Some(most) = majority(spellings) {
        return out.extend_from_slice(most);
    }
    let runs = Vec::from_iter(spellings.iter().map(|bases| Vec::from_iter(bases.chunk_by(|a, b| a == b))));
    let is_alike = |a: &[&[u8]], b: &[&[u8]]| a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a[0] == b[0]);
    let model = runs.iter().max_by_key(|a| runs.iter().filter(|b| is_alike(a, b)).count()).expect("there is one");
    let voters = Vec::from_iter(runs.iter().filter(|other| is_alike(model, other)));
    for (at, run) in model.iter().enumerate() {
        let mut lens = Vec::from_iter(voters.iter().map(|runs| runs[at].len()));
        lens.sort_unstable();
        out.extend(std::iter::repeat_n(run[0], lens[lens.len() / 2]));
    }
}
