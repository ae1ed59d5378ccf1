//! Which members share an output folder, and who publishes in each. A [survey](super::folder_survey) finds that out.

use crate::config::Location;

pub(super) struct Folders {
    /// For each rank that has an output folder, the lowest rank that shares it. That is the folder's publisher.
    pub publishers: Vec<Option<usize>>,
    /// The publisher of a folder that gets a second copy of the whole results.
    ///
    /// Success deletes the saved reads, and those of a stream cannot be read again. So the results of such a job must
    /// outlast any one host, as its reads did.
    pub second: Option<usize>,
    /// See [`OutFolder::has_stand_ins`](super::OutFolder::has_stand_ins).
    pub has_stand_ins: bool,
}

impl Folders {
    pub fn publisher_of(&self, rank: usize) -> Option<usize> {
        self.publishers[rank]
    }

    pub fn is_publisher(&self, rank: usize) -> bool {
        self.publishers[rank] == Some(rank)
    }

    /// Whether the folders that get the whole results are seen from two hosts.
    pub fn span_hosts(&self, locations: &[Location]) -> bool {
        self.second.is_some() || is_first_shared(&self.publishers, locations)
    }

    pub fn are_several(&self) -> bool {
        self.publishers.iter().flatten().any(|&publisher| publisher != 0)
    }
}

/// The first of the publishers that are farthest from rank 0, if the folder of rank 0 is seen from one host only.
pub(super) fn second_of(publishers: &[Option<usize>], locations: &[Location]) -> Option<usize> {
    let distance = |rank: usize| locations[0].distance(&locations[rank]);
    let elsewhere = (0..publishers.len()).rev().filter(|&rank| distance(rank) > 0 && publishers[rank] == Some(rank));
    elsewhere.max_by_key(|&rank| distance(rank)).filter(|_| !is_first_shared(publishers, locations))
}

/// Whether another host sees the folder of rank 0.
fn is_first_shared(publishers: &[Option<usize>], locations: &[Location]) -> bool {
    publishers.iter().zip(locations).any(|(&publisher, it)| publisher == Some(0) && locations[0].distance(it) > 0)
}
