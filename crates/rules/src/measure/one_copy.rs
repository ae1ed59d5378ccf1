//! The depth of one copy, for each GC content and length of a piece.
//!
//! PCR disfavours fragments that are rich or poor in G and C. A long piece has fragments of many kinds, so its depth varies
//! far less with its own GC content than a short one's does, and each class of length needs its own curve. The curve is the
//! mean depth of the pieces of one copy. It is followed from the fullest bin of GC outwards, and told from alleles and repeats
//! by a mixture of gamma distributions.

use std::f64::consts::TAU;

use libm::{exp, log};

use super::survey::{GC_BINS, Group, Length};

/// The number of curves. Short pieces are mostly repeats and take that of the next class, and very long ones are too few.
pub(super) const CURVES: usize = 3;
/// For each curve, the depth of the bin before counts for so many k-mers, which are several pieces.
const PRIOR_KMERS: [f64; CURVES] = [1000.0, 4000.0, 18_000.0];
/// In a small genome it counts for no more than this share of the curve's k-mers.
const MOST_PRIOR_SHARE: f64 = 0.1;
/// The coefficient of variation of depths, beyond what chance gives.
const UNEVENNESS: f64 = 0.17;
/// The density of pieces that fit no number of copies.
const OUTLIER_DENSITY: f64 = 0.03;
/// If most of a bin fits nothing, it is another genome's, and must not draw the curve away. The surplus holds it with this weight.
const OUTLIER_WEIGHT: f64 = 5.0;
const STEPS: usize = 3;

/// The curve that is used for pieces of this length.
pub(super) fn curve_of(length: Length) -> usize {
    (length as usize).clamp(1, CURVES) - 1
}

/// The mean count of a k-mer of one copy, for each curve and bin of GC.
pub(super) struct OneCopy([[f64; GC_BINS]; CURVES]);

impl OneCopy {
    /// The same depth for all pieces.
    pub fn flat(depth: f64) -> Self {
        Self([[depth; GC_BINS]; CURVES])
    }

    /// Refines a `rough` depth. Each curve has the weights of half a copy, of one and of two.
    pub fn fit(groups: &[Group], rough: f64, kmers_per_read: f64, mixtures: [[f64; 3]; CURVES]) -> Self {
        let haplotypes = if has_three_haplotypes(groups, rough) { 3 } else { 2 };
        Self(std::array::from_fn(|curve| {
            let mut bins = vec![Vec::new(); GC_BINS];
            let is_used = |it: &&Group| it.length > Length::Short && it.depth() < 3.0 * rough;
            groups
                .iter()
                .filter(is_used)
                .filter(|it| curve_of(it.length) == curve)
                .for_each(|it| bins[it.gc_bin].push(*it));
            let mixture = Mixture { kmers_per_read, haplotypes, shares: mixtures[curve] };
            let fullest = (0..GC_BINS).max_by_key(|&bin| mixture.explain(&bins[bin], rough).copies as u64).unwrap_or(0);
            let prior_kmers =
                PRIOR_KMERS[curve].min(1.0 + MOST_PRIOR_SHARE * bins.iter().flatten().map(|it| it.kmers).sum::<f64>());
            let mut depths = [rough; GC_BINS];
            for outwards in [Vec::from_iter(fullest..GC_BINS), Vec::from_iter((0..=fullest).rev())] {
                outwards.into_iter().fold(rough, |before, bin| {
                    depths[bin] = (0..STEPS).fold(before, |depth, _| {
                        let Explained { total_count, copies, surplus } = mixture.explain(&bins[bin], depth);
                        let prior = prior_kmers + OUTLIER_WEIGHT * surplus.max(0.0);
                        (total_count + prior * before) / (copies + prior)
                    });
                    depths[bin]
                });
            }
            depths
        }))
    }

    /// The depth of some pieces, in copies.
    pub fn copies(&self, group: &Group) -> f64 {
        group.depth() / self.0[curve_of(group.length)][group.gc_bin]
    }
}

/// Whether the alleles have a third of the `rough` depth. If that were merely too high, those of two haplotypes could too, but their
/// shared k-mers would then have two thirds.
fn has_three_haplotypes(groups: &[Group], rough: f64) -> bool {
    let [third, half, two_thirds, whole] = [1.0 / 3.0, 0.5, 2.0 / 3.0, 1.0].map(|share| {
        groups.iter().filter(|it| (0.85..1.18).contains(&(it.depth() / rough / share))).map(|it| it.kmers).sum::<f64>()
    });
    third > 1.5 * half && whole > two_thirds
}

struct Mixture {
    kmers_per_read: f64,
    /// An allele has the depth of one of so many.
    haplotypes: u8,
    /// The weights of an allele, of one and of two.
    shares: [f64; 3],
}

/// Sums over the k-mers that have one copy or half of one.
#[derive(Default)]
struct Explained {
    total_count: f64,
    copies: f64,
    /// By how many the k-mers that fit nothing outnumber them.
    surplus: f64,
}

impl Mixture {
    fn explain(&self, groups: &[Group], copy_depth: f64) -> Explained {
        let (mut sums, of_allele) = (Explained::default(), 1.0 / f64::from(self.haplotypes));
        for group in groups {
            let [allele, other_allele, one, two] =
                [(of_allele, 0), (1.0 - of_allele, 0), (1.0, 1), (2.0, 2)].map(|(copies, component)| {
                    let mean = copies * copy_depth;
                    let reads = mean * (1.0 + group.kmers / group.pieces / self.kmers_per_read);
                    let (shape, ratio) = (1.0 / (UNEVENNESS * UNEVENNESS + 1.0 / reads), group.depth() / mean);
                    self.shares[component] * (shape / TAU).sqrt() * exp(shape * (log(ratio) - ratio + 1.0))
                });
            let half = (allele + other_allele) / 2.0;
            let all = half + one + two + OUTLIER_DENSITY;
            sums.total_count += group.total_count * (half + one) / all;
            sums.copies += group.kmers * ((allele * of_allele + other_allele * (1.0 - of_allele)) / 2.0 + one) / all;
            sums.surplus += group.kmers * (OUTLIER_DENSITY - half - one) / all;
        }
        sums
    }
}
