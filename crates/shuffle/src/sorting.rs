//! Sorts that take a few steps for each item.

/// The middle step of a counting sort: replaces the size of each group with the place where it starts, and gives their sum.
#[inline]
pub fn counts_to_starts(counts: &mut [usize]) -> usize {
    counts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start))
}

/// Sorts items by a uniformly distributed hash, in a few steps for each.
pub fn sorted_by_hash<T: Copy>(items: Vec<T>, hash: impl Fn(&T) -> u64) -> Vec<T> {
    let group = |item: &T| (((hash(item) >> 32) * items.len() as u64) >> 32) as usize;
    let (mut places, mut sorted) = (vec![0; items.len()], items.clone());
    items.iter().for_each(|item| places[group(item)] += 1);
    counts_to_starts(&mut places);
    for item in &items {
        let place = &mut places[group(item)];
        sorted[*place] = *item;
        *place += 1;
    }
    // A group has about one hash, so few items still have to move.
    for mut at in 1..sorted.len() {
        while at > 0 && hash(&sorted[at - 1]) > hash(&sorted[at]) {
            sorted.swap(at - 1, at);
            at -= 1;
        }
    }
    sorted
}

#[cfg(test)]
mod tests {
    use thresh_dna::mix;

    use super::*;

    #[test]
    fn items_are_sorted_by_their_hashes() {
        for count in [0, 1, 2, 1000] {
            let mut items = Vec::from_iter((0..count).map(|at| (mix(at % 700), at)));
            let sorted = sorted_by_hash(items.clone(), |item| item.0);
            items.sort_unstable();
            assert_eq!(sorted, items);
        }
    }
}
