//! Which members share an output folder, and who publishes in each. A [survey](super::folder_survey) finds that out.

use crate::protocol::copies::Redundancy;
use crate::spec::Location;

pub(super) struct Folders {
    /// For each rank that has an output folder, the lowest rank that shares it. That is the folder's publisher.
    pub publishers: Vec<Option<usize>>,
    /// The publishers of the folders that get further copies of the whole results.
    ///
    /// Success deletes the saved reads, and those of a stream cannot be read again. So the results of such a job must
    /// outlast as many hosts as its reads did.
    pub further: Vec<usize>,
    /// See [`OutFolder::has_stand_ins`](super::OutFolder::has_stand_ins).
    pub has_stand_ins: bool,
    /// Under `--parts`, the ranks that hold each rank's part of each result.
    pub part_holders: Vec<Vec<Vec<usize>>>,
}

impl Folders {
    pub fn publisher_of(&self, rank: usize) -> Option<usize> {
        self.publishers[rank]
    }

    pub fn is_publisher(&self, rank: usize) -> bool {
        self.publishers[rank] == Some(rank)
    }

    /// That of the hosts that get the whole results. A folder that hosts share is as good as all `copies`.
    pub fn spread_of_results(&self, locations: &[Location], copies: usize) -> Redundancy {
        match is_first_shared(&self.publishers, locations) {
            true => Redundancy { racks: 2, hosts: copies, nodes: copies },
            false => Redundancy::of([0].iter().chain(&self.further).map(|&rank| &locations[rank]), copies),
        }
    }

    pub fn are_several(&self) -> bool {
        self.publishers.iter().flatten().any(|&publisher| publisher != 0)
    }
}

/// The first publishers that make so many `copies` safest, each on a host of its own, if the folder of rank 0 is seen from one
/// host or rack only.
pub(super) fn further_of(publishers: &[Option<usize>], locations: &[Location], copies: usize) -> Vec<usize> {
    let mut chosen = vec![0];
    for _ in (1..copies).filter(|_| !is_first_shared(publishers, locations)) {
        let with = |rank: usize| Redundancy::of(chosen.iter().chain([&rank]).map(|&it| &locations[it]), copies);
        let elsewhere = (0..publishers.len())
            .rev()
            .filter(|&rank| publishers[rank] == Some(rank) && with(rank).hosts > chosen.len());
        chosen.extend(elsewhere.max_by_key(|&rank| with(rank)));
    }
    chosen.split_off(1)
}

/// Whether another host sees the folder of rank 0, and another rack if the team has one.
fn is_first_shared(publishers: &[Option<usize>], locations: &[Location]) -> bool {
    let sharers = publishers.iter().zip(locations).filter(|(publisher, _)| **publisher == Some(0));
    let spread = Redundancy::of(sharers.map(|(_, location)| location), 2);
    spread.hosts > 1 && spread.racks == Redundancy::of(locations, 2).racks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_only_one_of_two_racks_shares_is_not_enough() {
        let location = |(host, rack): (&str, &str)| Location { host: host.to_owned(), rack: Some(rack.to_owned()) };
        let locations = [("a", "x"), ("b", "x"), ("c", "y")].map(location);
        let further = [[0, 0, 2], [0, 0, 0]].map(|publishers| further_of(&publishers.map(Some), &locations, 2));
        assert_eq!(further, [vec![2], vec![]]);
    }
}
