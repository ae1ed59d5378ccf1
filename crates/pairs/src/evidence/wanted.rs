//! Tells every node which ends need their reads, when a team goes on from the work of an earlier one.

use thresh_exchange::{Result, Team};
use thresh_graph::{UnitigEnd, UnitigGraph};
use thresh_pool::{Priority, Reservation};
use thresh_shuffle::{BucketLayout, Record, Word, all_to_all};

const ENDS_PER_WORD: u64 = u64::BITS as u64;

/// A set of the ends of the whole graph, which holds at least those that some node has asked for.
pub(crate) struct WantedEnds(Option<(Vec<u64>, Reservation)>, Option<Proxies>);

/// Gives each end another, its *proxy*, such that those of any one node have proxies on all nodes. No two have the same.
#[derive(Clone, Copy)]
pub(super) struct Proxies {
    ids: u64,
    step: u64,
}

impl Proxies {
    /// For a graph of so many unitigs.
    pub fn new(ids: u64) -> Self {
        let is_coprime = |&step: &u64| {
            let remainders = std::iter::successors(Some((ids, step)), |&(a, b)| Some((b, a.checked_rem(b)?)));
            remainders.last() == Some((1, 0))
        };
        // The multiples of the golden ratio are spread the most evenly.
        Self { ids, step: ((ids as f64 * 0.618_033_988_7) as u64..=ids + 1).find(is_coprime).expect("the last one is") }
    }

    #[inline(never)]
    pub fn of(self, end: UnitigEnd) -> UnitigEnd {
        let id = u128::from(end.unitig()) * u128::from(self.step) % u128::from(self.ids);
        UnitigEnd::at_place(id as u64, end.place_from(end.unitig()))
    }
}

impl WantedEnds {
    pub const ALL: Self = Self(None, None);

    /// The ends that `of_bucket` gives for the buckets of all nodes. Each must lie in its bucket.
    ///
    /// The set takes a bit for each end of the graph. A node that has no room for that takes all ends to be wanted.
    pub fn of(
        team: &Team,
        graph: &UnitigGraph,
        of_bucket: impl Fn(usize) -> Result<Vec<UnitigEnd>> + Sync,
    ) -> Result<Self> {
        let words = UnitigEnd::numbers(0..graph.ids().total()).end.div_ceil(ENDS_PER_WORD);
        let layout = BucketLayout::with_buckets(team, 1).with_volume(team, words * team.size() as u64);
        let (_, inbox) = all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
            let ends = of_bucket(bucket)?;
            if ends.is_empty() {
                return Ok(());
            }
            let numbers = UnitigEnd::numbers(graph.ids().of_local_bucket(bucket));
            let first = numbers.start / ENDS_PER_WORD;
            let mut bits = vec![0; (numbers.end.div_ceil(ENDS_PER_WORD) - first) as usize];
            ends.into_iter().for_each(|end| bits[word_of(end) - first as usize] |= bit_of(end));
            let bits: Vec<Word> = bits.into_iter().map(u64::to_le_bytes).collect();
            (0..team.size()).try_for_each(|rank| outbox.send(layout.bucket_id(rank, 0), &(first, &bits[..])))
        })?;
        let bytes = words as usize * size_of::<u64>();
        let Some(reservation) = team.pool().try_reserve(bytes, Priority::Working) else { return Ok(Self::ALL) };
        let mut all = vec![0; words as usize];
        inbox.buckets().scan(0, |records| {
            for (first, bits) in <(u64, &[Word])>::read_all(records) {
                all[first as usize..].iter_mut().zip(bits).for_each(|(word, &more)| *word |= u64::from_le_bytes(more));
            }
        })?;
        Ok(Self(Some((all, reservation)), None))
    }

    /// Has the reads sent to the proxies of the ends.
    pub(super) fn at(self, proxies: Proxies) -> Self {
        Self(self.0, Some(proxies))
    }

    /// The end that is sent the reads of this one, if those are wanted.
    #[inline]
    pub fn receiver(&self, end: UnitigEnd) -> Option<UnitigEnd> {
        let is_wanted = self.0.as_ref().is_none_or(|(words, _)| words[word_of(end)] & bit_of(end) != 0);
        is_wanted.then(|| self.1.map_or(end, |proxies| proxies.of(end)))
    }
}

#[inline]
fn word_of(end: UnitigEnd) -> usize {
    (end.number() / ENDS_PER_WORD) as usize
}

#[inline]
fn bit_of(end: UnitigEnd) -> u64 {
    1 << (end.number() % ENDS_PER_WORD)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_two_ends_have_one_proxy_and_those_of_one_node_are_spread_over_all() {
        let proxies =
            |ids, some: std::ops::Range<u64>| some.flat_map(UnitigEnd::both).map(move |it| Proxies::new(ids).of(it));
        for ids in 0..200 {
            assert!(BTreeSet::from_iter(proxies(ids, 0..ids)).into_iter().eq((0..ids).flat_map(UnitigEnd::both)));
        }
        let mut loads = [0; 64];
        proxies(64_000, 5000..6000).for_each(|proxy| loads[proxy.unitig() as usize / 1000] += 1);
        assert!(loads.iter().all(|&ends| ends < 40), "{loads:?}");
    }
}
