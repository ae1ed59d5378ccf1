//! Finds the mate pairs that were given among the ordinary pairs, by each pair's own content.
//!
//! Their mates would be taken to lie a short insert away, and make false joins. The anchors are too short to show which
//! pairs they are, but the contigs are not. So if [many mates lie elsewhere](super::Library::may_hold_mate_pairs), all
//! pairs are [placed](super::mate_pairs) in the contigs. If [enough of them are mate pairs](DistantPairs::mate_pair_percent),
//! the contigs are made once more from the graph, without any pair that is [distant](DistantPairs::count).
//!
//! Distances are here known only modulo 32 kb, but everywhere in a contig, however long.

use std::ops::Add;

use serde::{Deserialize, Serialize};

use super::LONGEST_INSERT;
use super::mate_pairs::{PERIOD, ReadStart};

/// The longest insert of a mate pair.
const LONGEST_MATE_INSERT: usize = 20_000;
/// Fewer mate pairs than this may be misplaced reads.
const LEAST_PERCENT: u64 = 2;

/// Counts the pairs whose mates both lie in one contig.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DistantPairs {
    all: u64,
    /// Those whose mates face outwards, further apart than an ordinary insert.
    outward: u64,
}

impl Add for DistantPairs {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { all: self.all + other.all, outward: self.outward + other.outward }
    }
}

impl DistantPairs {
    /// Counts a pair, and says whether it is distant: both mates were found, and no ordinary insert can hold them.
    pub fn count(&mut self, mates: [Option<ReadStart>; 2]) -> bool {
        let [Some(first), Some(second)] = mates else { return false };
        let ([ahead, behind], [mate_ahead, mate_behind]) =
            (first.distances.map(usize::from), second.distances.map(usize::from));
        if first.end.unitig() != second.end.unitig() {
            // The two contigs may overlap by an insert.
            return ahead + mate_ahead > 2 * LONGEST_INSERT;
        }
        let [inward, outward] =
            [(ahead, mate_behind), (behind, mate_ahead)].map(|(far, near)| (PERIOD + far - near) % PERIOD);
        let are_opposite = first.end != second.end;
        self.all += 1;
        self.outward += u64::from(are_opposite && (LONGEST_INSERT..=LONGEST_MATE_INSERT).contains(&outward));
        !are_opposite || inward > LONGEST_INSERT
    }

    /// The share of mate pairs, in percent, if there are enough of them to make the contigs again.
    pub fn mate_pair_percent(self) -> Option<u64> {
        (100 * self.outward).checked_div(self.all).filter(|&percent| percent >= LEAST_PERCENT)
    }
}

/// The warning about that share.
pub fn warning(percent: u64) -> String {
    format!(
        "{percent}% of the ordinary pairs are mate pairs, which face outwards and lie far apart, so those were used as single \
         reads and make no join; give each such library with --mate-pairs R1,R2, which makes the scaffolds far longer"
    )
}
