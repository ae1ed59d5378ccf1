//! Decides when a partner loses its turn for a second replica.
//!
//! A host with a slow network would otherwise hold up all of its partners, and spend on their batches half of what it needs for
//! sending its own. It is not enough to pass it over while it is behind, since it would still be sent all that it can take.
//! See `journal/what-240-hosts-wait-for.md`.

use std::collections::BTreeMap;

/// A partner is slow if it has been behind in so many of its turns, and in one of every so many. A moment's stall costs fewer.
const TELLING_TURNS: usize = 16;

/// For each partner's rank, its turns so far and those of them in which it was behind.
#[derive(Default)]
pub(super) struct SlowPartners(BTreeMap<usize, (usize, usize)>);

impl SlowPartners {
    /// Notes a partner's turn. It loses that if it is behind now, or if it is slow and no other has been behind as often.
    pub fn loses_turn(&mut self, rank: usize, is_behind: bool) -> bool {
        let own = self.0.entry(rank).or_default();
        *own = (own.0 + 1, own.1 + usize::from(is_behind));
        let (turns, behind) = *own;
        let is_slow = behind >= TELLING_TURNS.max(turns / TELLING_TURNS);
        is_behind || is_slow && self.0.iter().all(|(&other, it)| other == rank || it.1 < behind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_slowest_partner_goes_on_losing_turns_and_not_for_ever() {
        let mut partners = SlowPartners::default();
        for (rank, turns) in [(1, 15), (2, 16), (3, 20)] {
            assert!((0..turns).all(|_| partners.loses_turn(rank, true)));
            assert_eq!(partners.loses_turn(rank, false), rank > 1);
        }
        assert_eq!([0, 1, 2, 3].map(|rank| partners.loses_turn(rank, false)), [false, false, false, true]);
        assert_eq!((0..1000).filter(|_| partners.loses_turn(3, false)).count(), 21 * 16 - 23);
    }
}
