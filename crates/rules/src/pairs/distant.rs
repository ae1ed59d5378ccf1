//! Finds the mate pairs, the Hi-C pairs and the chimeras among the ordinary pairs, by each pair's own content.
//!
//! Their mates would be taken to lie a short insert away, and make false joins. The anchors are too short to show which
//! pairs they are, but the contigs are not. So if [many mates lie elsewhere](super::Inserts::may_have_distant_pairs), or
//! [look ligated](crate::library::ReadLengths::looks_ligated), all pairs are [placed](super::mate_pairs) in the contigs. If [many](DistantPairs::if_many) are
//! [distant](DistantPairs::count), the contigs are made once more from the graph, without those.
//!
//! Most Hi-C pairs cannot be placed, because a read runs across the ligation. Those are the ones that do harm, since all
//! reads of one restriction site agree on the bases just beyond it. So if one of the [`LIGATION_JUNCTIONS`] is far more frequent
//! among the pairs that are not seen to be ordinary, every pair that holds it is left out too.
//!
//! Distances are here known only modulo 32 kb, but everywhere in a contig, however long.

use std::fmt;
use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_dna::LETTERS;

use super::LONGEST_INSERT;
use super::mate_pairs::{PERIOD, ReadStart, has_no_orientation};

/// Fewer distant pairs than this may be misplaced reads.
const LEAST_PERCENT: u64 = 2;
/// What ligation makes of two filled-in sites of DpnII or MboI, of HindIII, and of NcoI. Each reads the same on both strands.
pub const LIGATION_JUNCTIONS: [&[u8]; 3] = [b"GATCGATC", b"AAGCTAGCTT", b"CCATGCATGG"];
/// A junction comes from ligation if it is so many times as frequent among the other pairs as among the ordinary ones.
const LEAST_ENRICHMENT: u64 = 4;
/// It also does if this share of all pairs hold it, which is fifty times what chance gives. Few pairs may then be ordinary.
const SURE_PERCENT: u64 = 20;

/// What may show that a pair is not an ordinary one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Signs {
    /// Both mates were found, and no ordinary insert can hold them.
    pub is_distant: bool,
    /// A bit for each of the [`LIGATION_JUNCTIONS`] that one of its reads holds.
    pub junctions: u8,
}

/// The [junctions](Signs::junctions) in a read, given its bases from 0 to 3.
pub fn junctions_in(bases: impl Iterator<Item = u8>) -> u8 {
    // Before the first base, the word is filled with T, with which no junction begins.
    let code = |letter| LETTERS.iter().position(|it| it == letter).expect("it is a base") as u32;
    let wanted =
        LIGATION_JUNCTIONS.map(|it| (it.iter().fold(0, |word, it| word << 2 | code(it)), (1 << (2 * it.len())) - 1));
    let (mut word, mut found) = (u32::MAX, 0);
    for base in bases {
        word = word << 2 | u32::from(base);
        (0..).zip(wanted).for_each(|(bit, (junction, mask))| found |= u8::from(word & mask == junction) << bit);
    }
    found
}

/// Counts the ordinary pairs by where they lie in the contigs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DistantPairs {
    /// The pairs whose mates were both found and are not distant, and all others.
    pairs: [u64; 2],
    /// Those of each that hold each junction.
    with_junction: [[u64; 2]; LIGATION_JUNCTIONS.len()],
    distant: u64,
    /// The distant ones within one contig whose mates are on one strand, and those whose mates are not.
    by_strands: [u64; 2],
}

impl Add for DistantPairs {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let sum = |one: [u64; 2], other: [u64; 2]| [one[0] + other[0], one[1] + other[1]];
        Self {
            pairs: sum(self.pairs, other.pairs),
            with_junction: std::array::from_fn(|at| sum(self.with_junction[at], other.with_junction[at])),
            distant: self.distant + other.distant,
            by_strands: sum(self.by_strands, other.by_strands),
        }
    }
}

impl DistantPairs {
    /// Counts a pair that holds these [junctions](junctions_in).
    pub fn count(&mut self, mates: [Option<ReadStart>; 2], junctions: u8) -> Signs {
        let found = mates[0].zip(mates[1]);
        let is_distant = found.is_some_and(|(first, second)| {
            let (ahead, [mate_ahead, mate_behind]) =
                (usize::from(first.distances[0]), second.distances.map(usize::from));
            if first.end.unitig() != second.end.unitig() {
                // The two contigs may overlap by an insert.
                return ahead + mate_ahead > 2 * LONGEST_INSERT;
            }
            let is_distant = first.end == second.end || (PERIOD + ahead - mate_behind) % PERIOD > LONGEST_INSERT;
            self.by_strands[usize::from(first.end != second.end)] += u64::from(is_distant);
            is_distant
        });
        let class = usize::from(is_distant || found.is_none());
        self.pairs[class] += 1;
        self.distant += u64::from(is_distant);
        (0..).zip(&mut self.with_junction).for_each(|(bit, pairs)| pairs[class] += u64::from(junctions >> bit & 1));
        Signs { is_distant, junctions }
    }

    /// The junctions that come from ligation, each by its bit and with the percentage of all pairs that hold it.
    fn ligated(&self) -> impl Iterator<Item = (usize, u64)> {
        let [ordinary, others] = self.pairs.map(u128::from);
        self.with_junction.into_iter().enumerate().filter_map(move |(bit, [in_ordinary, in_others])| {
            let is_enriched = u128::from(in_others) * ordinary > u128::from(LEAST_ENRICHMENT * in_ordinary) * others;
            let percent = 100 * (in_ordinary + in_others) / (ordinary + others).max(1) as u64;
            (is_enriched && percent >= LEAST_PERCENT || percent >= SURE_PERCENT).then_some((bit, percent))
        })
    }

    /// Gives the test of whether a pair is left out.
    pub fn leaves_out(&self) -> impl Fn(Signs) -> bool + use<> {
        let ligated = self.ligated().fold(0, |bits, (bit, _)| bits | 1 << bit);
        move |signs| signs.is_distant || signs.junctions & ligated != 0
    }

    /// The same counts, if enough pairs are left out to make the contigs again.
    pub fn if_many(self) -> Option<Self> {
        (self.percent() >= LEAST_PERCENT).then_some(self)
    }

    /// The least share of the pairs that are not ordinary.
    fn percent(&self) -> u64 {
        let distant = 100 * self.distant / (self.pairs[0] + self.distant).max(1);
        self.ligated().map(|(_, percent)| percent).fold(distant, u64::max)
    }
}

/// This is the warning about them.
impl fmt::Display for DistantPairs {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let without_hi_c = "give any Hi-C reads with --hic R1,R2, since many of them are chimeric";
        let (what, advice) = match self.by_strands {
            _ if self.ligated().next().is_some() => ("are ligated, as those of a Hi-C library are", without_hi_c),
            [_, opposite] if opposite > 0 && !has_no_orientation(self.by_strands) => (
                "are mate pairs, which lie far apart",
                "give each such library with --mate-pairs R1,R2, which makes the scaffolds far longer",
            ),
            _ => ("lie far apart in no one orientation, as those of a Hi-C library and chimeras do", without_hi_c),
        };
        let percent = self.percent();
        write!(
            out,
            "{percent}% of the ordinary pairs {what}, so those were used as single reads and make no join; {advice}"
        )
    }
}
