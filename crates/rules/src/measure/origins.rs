//! Tells the genome from what else is in the graph: organelles and plasmids, deeper genomes and thinner ones.
//!
//! Depth alone cannot tell a repeat from a plasmid. But the copies of a repeat go on into flanks at both of its ends, whereas
//! the reads of a molecule stay among its own unitigs. So the heavy unitigs are divided into connected parts, first only the
//! deepest and then ever more, and a deep part with hardly any *open ends* is no part of the genome. A chance link to the genome
//! is missing at some level, and a gap in what is known can only make a part count as the genome's.

use std::iter::successors;
use std::ops::Range;

use super::survey::{Group, JunctionEnd, Length, VERY_LONG};

/// The depths, in copies, of most of the genome.
const OWN_COPIES: Range<f64> = 1.0 / 1.5..1.5;
/// A connected part of the whole graph is the genome's if this share of its k-mers has such a depth.
const LEAST_OWN_SHARE: f64 = 0.1;
/// A part is foreign if this share of its reads is known to be. The rest are errors and variants.
const LEAST_FOREIGN_SHARE: f64 = 0.9;
/// A part that is linked to the genome needs so many copies to be foreign. The origin of a growing bacterium has nearly as many.
const FIRST_LEVEL: f64 = 3.0;
/// A shorter loop is taken for a tandem array. The second length holds if the loop may be linked to thinner sequence.
const SHORTEST_MOLECULE: [f64; 2] = [1000.0, 2000.0];
/// If more of the k-mers are in unitigs whose links are not known, any loop may be.
const MOST_UNKNOWN_SHARE: f64 = 0.1;
/// The two sides of a junction can differ by this share of their depth without an open end.
const NOISE_OF_DEPTH: f64 = 1.0 / 3.0;
/// Whatever has fewer copies is too thin to be the genome's.
const FEWEST_COPIES: f64 = 0.3;
/// What only one haplotype has seldom has fewer.
const FEWEST_OF_HAPLOTYPE: f64 = 0.39;
/// The search for a valley below the genome's long pieces begins at this depth, and goes down by this factor.
const FIRST_VALLEY: (f64, f64) = (0.75, 1.25);
/// A valley has less than this share of the k-mers from its depth down to 40% of that.
const MOST_IN_VALLEY: f64 = 0.2;
/// Below it, another genome has this share of its long pieces' k-mers in very long ones.
const LEAST_VERY_LONG: f64 = 0.25;

/// What some pieces belong to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Genome,
    /// A deep circle, such as an organelle, a plasmid or a virus.
    Circle,
    /// Other long and deep sequence that the genome does not hold.
    Deeper,
    /// A thinner genome.
    Thinner,
    /// Errors that a graph has if it was not cleaned.
    Error,
}

/// The origin of each group, which comes with its copies. The first are single unitigs with these `ends`.
pub(super) fn origins(groups: &[(Group, f64)], ends: &[[JunctionEnd; 2]]) -> Vec<Origin> {
    let valley = valley(groups);
    let by_depth = |&(Group { length, .. }, copies): &(Group, f64)| match length {
        Length::Short if copies < FEWEST_COPIES => Origin::Error,
        _ if copies < if length >= Length::Longer { valley } else { FEWEST_COPIES } => Origin::Thinner,
        _ => Origin::Genome,
    };
    let mut origins = Vec::from_iter(groups.iter().map(by_depth));
    let kmers = |groups: &[(Group, f64)]| groups.iter().map(|it| it.0.kmers).sum::<f64>();
    let may_lack_links = kmers(&groups[ends.len()..]) > MOST_UNKNOWN_SHARE * kmers(groups);
    let mut ends = Vec::from_iter((0..).zip(ends).flat_map(|(unitig, ends)| ends.map(|end| (end, unitig))));
    ends.sort_unstable();
    let deepest = groups.iter().map(|it| it.1).fold(0.0, f64::max);
    let levels = Vec::from_iter(successors(Some(FIRST_LEVEL), |it| Some(2.0 * it)).take_while(|&it| it <= deepest));
    for level in levels.into_iter().rev().chain([0.0]) {
        let ends = Vec::from_iter(ends.iter().copied().filter(|&(_, unitig)| groups[unitig].1 >= level));
        for part in Component::all(groups, &ends) {
            let shortest = SHORTEST_MOLECULE[usize::from(level > 0.0 || may_lack_links)];
            let Some(origin) = part.origin(groups, &origins, level == 0.0, shortest) else { continue };
            for &unitig in &part.unitigs {
                if origin == Origin::Circle || matches!(origins[unitig], Origin::Genome | Origin::Thinner) {
                    origins[unitig] = origin;
                }
            }
        }
    }
    origins
}

/// The depth below which long pieces are of another genome. Uneven coverage gives a tail without a valley, and repeats cut what
/// only one haplotype has into pieces that are seldom very long.
fn valley(groups: &[(Group, f64)]) -> f64 {
    let kmers = |length: Length, copies: Range<f64>| -> f64 {
        groups.iter().filter(|it| it.0.length >= length && copies.contains(&it.1)).map(|it| it.0.kmers).sum()
    };
    let (mut top, step) = FIRST_VALLEY;
    while top / step > FEWEST_COPIES
        && kmers(Length::Longer, top / step..top) >= MOST_IN_VALLEY * kmers(Length::Longer, 0.4 * top..top)
    {
        top /= step;
    }
    let [long, very_long] = [Length::Longer, Length::VeryLong].map(|it| kmers(it, FEWEST_COPIES..top / step));
    if very_long > LEAST_VERY_LONG * long { top / step } else { FEWEST_OF_HAPLOTYPE.min(top / step) }
}

/// Unitigs that are connected with each other.
#[derive(Clone, Default)]
struct Component {
    unitigs: Vec<usize>,
    /// The junctions at which much of the depth that comes does not go on among them.
    open_ends: usize,
}

impl Component {
    /// The parts of the unitigs that have these sorted ends.
    fn all(groups: &[(Group, f64)], ends: &[(JunctionEnd, usize)]) -> Vec<Self> {
        let mut parents = Vec::from_iter(0..groups.len());
        let junctions = || ends.chunk_by(|a, b| a.0 >> 1 == b.0 >> 1);
        for pair in junctions().flat_map(|ends| ends.windows(2)) {
            let [one, other] = [0, 1].map(|end| root(&mut parents, pair[end].1));
            parents[one] = other;
        }
        let mut parts = vec![Self::default(); groups.len()];
        for ends in junctions() {
            let sides = |depth: fn(&(Group, f64)) -> f64| {
                [0, 1].map(|side| ends.iter().filter(|it| it.0 & 1 == side).map(|it| depth(&groups[it.1])).sum::<f64>())
            };
            // The correction for GC can be wrong for a molecule, whose GC content the genome may lack.
            let is_uneven = |[a, b]: [f64; 2]| (a - b).abs() > NOISE_OF_DEPTH * a.max(b);
            let is_open = is_uneven(sides(|it| it.1)) && is_uneven(sides(|it| it.0.depth()));
            parts[root(&mut parents, ends[0].1)].open_ends += usize::from(is_open);
        }
        let mut unitigs = Vec::from_iter(ends.iter().map(|it| it.1));
        unitigs.sort_unstable();
        unitigs.dedup();
        unitigs.into_iter().for_each(|unitig| parts[root(&mut parents, unitig)].unitigs.push(unitig));
        parts.retain(|part| !part.unitigs.is_empty());
        parts
    }

    /// What the part is, if that shows. It `is_whole` if no unitig was left out for its depth. No foreign part is shorter than
    /// `shortest`.
    fn origin(&self, groups: &[(Group, f64)], known: &[Origin], is_whole: bool, shortest: f64) -> Option<Origin> {
        let sum = |term: &dyn Fn(usize) -> f64| self.unitigs.iter().map(|&unitig| term(unitig)).sum::<f64>();
        let share = |weight: fn(&Group) -> f64, test: &dyn Fn(usize) -> bool| {
            sum(&|it| f64::from(test(it)) * weight(&groups[it].0)) / sum(&|it| weight(&groups[it].0))
        };
        if is_whole && share(|it| it.kmers, &|it| OWN_COPIES.contains(&groups[it].1)) >= LEAST_OWN_SHARE {
            return Some(Origin::Genome);
        }
        let copies = self.median_copies(groups);
        let length = sum(&|it| groups[it].0.kmers * groups[it].1) / copies;
        if copies < OWN_COPIES.end || length < shortest {
            return None;
        }
        let is_known = |origin| share(|it| it.total_count, &|it| known[it] == origin) >= LEAST_FOREIGN_SHARE;
        if self.open_ends < 2 || is_known(Origin::Circle) {
            return Some(Origin::Circle);
        }
        (self.open_ends as f64 <= length / VERY_LONG as f64 || is_known(Origin::Deeper)).then_some(Origin::Deeper)
    }

    /// The copies of the k-mer of the median read.
    fn median_copies(&self, groups: &[(Group, f64)]) -> f64 {
        let mut rows = Vec::from_iter(self.unitigs.iter().map(|&it| (groups[it].1, groups[it].0.total_count)));
        rows.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut left = rows.iter().map(|it| it.1).sum::<f64>() / 2.0;
        let median = rows.iter().find(|it| {
            left -= it.1;
            left <= 0.0
        });
        median.map_or(0.0, |it| it.0)
    }
}

fn root(parents: &mut [usize], mut member: usize) -> usize {
    while parents[member] != member {
        parents[member] = parents[parents[member]];
        member = parents[member];
    }
    member
}
