//! The summary of a graph from which its genome is measured.
//!
//! Its size is bounded, however large the graph is. It holds only whole numbers, and is the same in whatever order the unitigs
//! are added and the surveys are merged.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

/// So many unitigs are kept with their junctions: those that hold the most read bases. That is all of a small genome's graph.
/// Of a large one it includes an organelle that has a few percent of the reads.
const MOST_HEAVY: usize = 1 << 15;
/// About so many ends of unitigs are sampled.
const SAMPLED_ENDS: u64 = 1 << 15;
/// Each bin is 2% of GC wide.
pub(super) const GC_BINS: usize = 51;
/// Depths are rounded down to so many leading bits.
const DEPTH_BITS: u32 = 4;
/// Two copies of a repeat are seldom equal for so many k-mers.
pub(super) const VERY_LONG: u64 = 10_000;

/// What is measured of a unitig, or of any other piece of sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Piece {
    /// The number of its k-mers.
    pub kmers: u64,
    /// The sum of their counts.
    pub total_count: u64,
    /// The number of its bases that are G or C.
    pub gc_bases: u64,
}

/// A hash of the junction at which a unitig ends. Its lowest bit says on which side of the junction the unitig lies.
pub type JunctionEnd = u64;

/// A unitig with the upper halves of the hashes at its ends, which are enough among so few, and whether each end is sampled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Linked {
    piece: Piece,
    ends: [u32; 2],
    is_sampled: [bool; 2],
}

impl Linked {
    /// About the bases in its reads.
    fn weight(&self, k: usize) -> u64 {
        self.piece.total_count + self.piece.total_count / self.piece.kmers * (k as u64 - 1)
    }
}

/// How long a piece is. The longer it is, the more surely it has one copy, and the more its GC content is a mean of many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Length {
    /// It has at most k k-mers, as the unitig of one substitution does.
    Short,
    /// It has up to 4k.
    Medium,
    /// It has up to 16k.
    Long,
    Longer,
    /// See [`VERY_LONG`].
    VeryLong,
}

/// Pieces of about the same length, GC content and depth, or a single one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Group {
    pub length: Length,
    pub gc_bin: usize,
    pub pieces: f64,
    pub kmers: f64,
    pub total_count: f64,
}

impl Group {
    /// The mean count of the k-mers.
    pub fn depth(&self) -> f64 {
        self.total_count / self.kmers
    }
}

/// The depths, lengths and GC contents of a graph's unitigs, and how some of them are linked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub(super) k: usize,
    /// No unitig with fewer read bases is heavy.
    least_weight: u64,
    /// One junction in so many is sampled.
    pub(super) one_in: u64,
    /// The number of the pieces that are not heavy, their k-mers and their total count, by length, GC and depth.
    light: HashMap<(Length, u8, u64), [u64; 3], foldhash::fast::FixedState>,
    heavy: Vec<Linked>,
    /// The other unitigs that end at a sampled junction.
    sampled: Vec<Linked>,
}

impl Survey {
    /// Begins the survey of a graph of so many unitigs, whose reads have so many k-mers of length `k`. If that
    /// is `u64::MAX`, no unitig is heavy, and only the forks can be measured.
    pub fn new(k: usize, unitigs: u64, occurrences: u64) -> Self {
        Self {
            k,
            least_weight: occurrences / MOST_HEAVY as u64,
            one_in: 1 + 2 * unitigs / SAMPLED_ENDS,
            light: HashMap::default(),
            heavy: Vec::new(),
            sampled: Vec::new(),
        }
    }

    /// Adds a unitig of the graph.
    pub fn add_unitig(&mut self, piece: Piece, ends: [JunctionEnd; 2]) {
        let is_sampled = ends.map(|end| (end >> 1).is_multiple_of(self.one_in));
        let unitig = Linked { piece, ends: ends.map(|end| (end >> 32) as u32 & !1 | end as u32 & 1), is_sampled };
        if unitig.weight(self.k) < self.least_weight {
            return self.add_light_unitig(unitig);
        }
        self.heavy.push(unitig);
        if self.heavy.len() >= 2 * MOST_HEAVY {
            self.keep_heaviest();
        }
    }

    /// Adds a piece whose links are not known.
    pub fn add_piece(&mut self, piece: Piece) {
        let (Group { length, gc_bin, .. }, sixteenths) = (self.group_of(piece), 16 * piece.total_count / piece.kmers);
        let shift = (u64::BITS - sixteenths.leading_zeros()).saturating_sub(DEPTH_BITS);
        self.add_light((length, gc_bin as u8, sixteenths >> shift << shift), [1, piece.kmers, piece.total_count]);
    }

    /// Adds the survey of other unitigs of the same graph.
    pub fn merge(mut self, other: Self) -> Self {
        other.light.into_iter().for_each(|(key, sums)| self.add_light(key, sums));
        self.sampled.extend(other.sampled);
        self.heavy.extend(other.heavy);
        self.keep_heaviest();
        self
    }

    fn add_light_unitig(&mut self, unitig: Linked) {
        self.add_piece(unitig.piece);
        self.sampled.extend(unitig.is_sampled.contains(&true).then_some(unitig));
    }

    fn add_light(&mut self, key: (Length, u8, u64), sums: [u64; 3]) {
        self.light.entry(key).or_default().iter_mut().zip(sums).for_each(|(own, more)| *own += more);
    }

    fn keep_heaviest(&mut self) {
        if self.heavy.len() > MOST_HEAVY {
            let k = self.k;
            self.heavy.select_nth_unstable_by_key(MOST_HEAVY, |it| Reverse((it.weight(k), *it)));
            self.heavy.split_off(MOST_HEAVY).into_iter().for_each(|unitig| self.add_light_unitig(unitig));
        }
    }

    /// Brings the survey into a form that does not depend on the order in which it was made.
    pub(super) fn sorted(mut self) -> Self {
        self.keep_heaviest();
        self.heavy.sort_unstable();
        self
    }

    /// The heavy unitigs one by one, and then all other pieces in groups.
    pub(super) fn groups(&self) -> Vec<Group> {
        let light = BTreeMap::from_iter(&self.light).into_iter().map(|(&(length, gc_bin, _), sums)| {
            let [pieces, kmers, total_count] = sums.map(|sum| sum as f64);
            Group { length, gc_bin: gc_bin.into(), pieces, kmers, total_count }
        });
        self.heavy.iter().map(|it| self.group_of(it.piece)).chain(light).collect()
    }

    /// The ends of the heavy unitigs, in the order of [`Self::groups`].
    pub(super) fn heavy_ends(&self) -> Vec<[JunctionEnd; 2]> {
        self.heavy.iter().map(|it| it.ends.map(u64::from)).collect()
    }

    /// All ends at the sampled junctions, in order.
    pub(super) fn sampled_ends(&self) -> Vec<(u32, Piece)> {
        let ends = |it: Linked| (0..2).filter(move |&end| it.is_sampled[end]).map(move |end| (it.ends[end], it.piece));
        let mut ends = Vec::from_iter(self.heavy.iter().chain(&self.sampled).copied().flat_map(ends));
        ends.sort_unstable();
        ends
    }

    pub(super) fn group_of(&self, Piece { kmers, total_count, gc_bases }: Piece) -> Group {
        let k = self.k as u64;
        let length = match kmers {
            VERY_LONG.. => Length::VeryLong,
            _ if kmers <= k => Length::Short,
            _ if kmers <= 4 * k => Length::Medium,
            _ if kmers <= 16 * k => Length::Long,
            _ => Length::Longer,
        };
        let gc_bin = ((GC_BINS as u64 - 1) * gc_bases / (kmers + k - 1)) as usize;
        Group { length, gc_bin, pieces: 1.0, kmers: kmers as f64, total_count: total_count as f64 }
    }
}
