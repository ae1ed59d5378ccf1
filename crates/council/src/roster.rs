//! Who should be a voter.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::SeatId;
use crate::{Config, Rank};

const BENCH_SIZE: u32 = 32;

/// The seeds and some nodes spread over the ranks, and so over the hosts. Voters are recruited from these first, which
/// lets a process that knows nothing find the council without asking a thousand nodes.
pub(crate) fn bench(config: &Config) -> BTreeSet<Rank> {
    let spread = (0..BENCH_SIZE).map(|place| place * config.nodes / BENCH_SIZE);
    config.seeds.iter().copied().chain(spread).collect()
}

/// A working seat, or one that could be created.
#[derive(Clone, Copy)]
pub(crate) struct Prospect {
    pub id: SeatId,
    /// `None` for a member that answers, but that the leader has not been told of.
    pub host: Option<u32>,
}

/// The best voters among `prospects`, which are on distinct nodes and in order of preference. The first is included.
///
/// Surviving the loss of a host comes before size. Four voters are no safer than three, and two are less safe than
/// three with one missing, since that one may return: then the answer is `None`, to leave things as they are.
pub(crate) fn choose(prospects: &[Prospect], size_max: usize) -> Option<BTreeSet<SeatId>> {
    let sizes = [size_max, 3].into_iter().filter(|size| (3..=size_max).contains(size));
    let spread = sizes.clone().find_map(|size| pick(prospects, size, (size - 1) / 2));
    spread.or_else(|| sizes.clone().find_map(|size| pick(prospects, size, size)))
}

fn pick(prospects: &[Prospect], size: usize, per_host: usize) -> Option<BTreeSet<SeatId>> {
    let mut seen = BTreeMap::new();
    let has_room = |prospect: &&Prospect| {
        prospect.host.is_none_or(|host| *seen.entry(host).and_modify(|count| *count += 1).or_insert(1) <= per_host)
    };
    let picked: BTreeSet<_> = prospects.iter().filter(has_room).take(size).map(|prospect| prospect.id).collect();
    (picked.len() == size).then_some(picked)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(hosts: &[u32], size_max: usize) -> Option<Vec<Rank>> {
        let prospect = |(rank, &host)| Prospect { id: SeatId::founding(rank), host: Some(host) };
        let prospects: Vec<_> = (0..).zip(hosts).map(prospect).collect();
        choose(&prospects, size_max).map(|voters| voters.iter().map(|id| id.rank).collect())
    }

    #[test]
    fn no_host_holds_a_majority_when_there_are_three() {
        assert_eq!(chosen(&[0, 0, 0, 1, 1, 2], 3), Some(vec![0, 3, 5]));
        assert_eq!(chosen(&[0, 0, 0, 1, 1, 2], 5), Some(vec![0, 1, 3, 4, 5]));
        assert_eq!(chosen(&[0, 0, 0, 1, 2], 5), Some(vec![0, 3, 4]));
    }

    #[test]
    fn with_fewer_hosts_preference_decides() {
        assert_eq!(chosen(&[0, 0, 0, 0, 0, 1], 5), Some(vec![0, 1, 2, 3, 4]));
    }

    #[test]
    fn the_council_shrinks_to_three_and_no_further() {
        assert_eq!(chosen(&[0; 4], 5), Some(vec![0, 1, 2]));
        assert_eq!(chosen(&[0; 2], 3), None);
        assert_eq!(chosen(&[0, 1, 2], 2), None);
    }
}
