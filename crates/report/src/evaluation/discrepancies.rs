//! Estimates how much sequence an assembly lacks, has too often, or has too seldom.
//!
//! The peaks of a spectrum overlap, so a threshold between two of them would take the flank of a large peak for a small one.
//! Each amount is instead read off the far half of its peak, which its neighbour hardly reaches, and that half is doubled.
//! K-mers with [`MANY_COPIES`] are not judged, since the comparison does not say how many they have.

use serde::{Deserialize, Serialize};
use thresh_rules::evaluation::{Comparison, Copies, MANY_COPIES, ORGANELLE_DEPTH};

/// The median count of the k-mers that the assemblies have once, if the reads have any of those.
pub(super) fn usual_count(comparison: &Comparison) -> Option<u64> {
    let once = comparison.copies.spectrum(|it| most_copies(it) == 1);
    let (all, mut passed) = (once.at_least(1), 0);
    once.rows().find_map(|(count, kmers)| {
        passed += kmers;
        (2 * passed > all).then_some(count)
    })
}

/// Two assemblies are taken for two haplotypes, so they have a k-mer as often as the one that has it more often.
pub fn most_copies(copies: Copies) -> u8 {
    copies[0].max(copies[1])
}

/// Estimated amounts of sequence, each in k-mers. One k-mer stands for about one base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discrepancies {
    /// Solid k-mers without a copy that have the single-copy depth or more.
    pub missing: u64,
    /// The other solid k-mers without a copy. Most have half of that depth, since only one haplotype has them.
    pub other_haplotype: u64,
    /// Copies that the reads do not support.
    pub duplicated: u64,
    /// Copies that the reads imply, of k-mers that have fewer.
    pub collapsed: u64,
    /// Copies with ten or more times the depth that they explain. They are left out of `collapsed`.
    pub organelle_like: u64,
}

impl Discrepancies {
    /// The estimates for the assembly, or the two, whose copies of a k-mer are given by `copies_of`.
    pub(super) fn of(comparison: &Comparison, depth: f64, copies_of: impl Fn(Copies) -> u8) -> Self {
        let [mut missing, mut duplicated, mut collapsed, mut organelle_like] = [0.0; 4];
        for (count, copies, kmers) in comparison.copies.rows().filter(|row| row.0 >= comparison.min_count) {
            let (copies, kmers) = (copies_of(copies), kmers as f64);
            let positions = f64::from(copies) * kmers;
            let relative_depth = count as f64 / depth / f64::from(copies.max(1));
            match (copies, relative_depth) {
                (0, 1.5..) => missing += kmers,
                (0, 1.0..) => missing += 2.0 * kmers,
                (0 | MANY_COPIES.., _) => {}
                // All of the peak of sequence that is there once lies below half of the depth of three copies or more.
                (3.., _) if (count as f64) < 1.5 * depth => duplicated += positions - kmers,
                // Half of the positions of doubled sequence lie below half of the depth, and as many are in excess.
                (2.., ..0.5) => duplicated += positions,
                (_, ORGANELLE_DEPTH..) => organelle_like += positions,
                (_, 2.0..) => collapsed += positions * (relative_depth - 1.0).max(2.0),
                _ => {}
            }
        }
        let absent = comparison.solid_kmers(|copies| copies_of(copies) == 0);
        let [missing, duplicated, collapsed, organelle_like] =
            [missing.min(absent as f64), duplicated, collapsed, organelle_like].map(|it| it as u64);
        Self { missing, other_haplotype: absent - missing, duplicated, collapsed, organelle_like }
    }
}
