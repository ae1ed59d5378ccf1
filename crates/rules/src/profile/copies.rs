//! Finds the similar copies that a genome has of nearly all of its sequence, and takes them for haplotypes or for subgenomes.
//!
//! A k-mer that one copy has makes a peak at some depth, and one that all have makes a peak at a multiple of it. The reads
//! of a diploid are like those of an inbred tetraploid of twice its size, so only the divergence of the copies can decide.
//! Which of the peaks is the fullest must not matter: it is the upper one if the copies are close, or have long conserved
//! stretches.
//!
//! The divergence is measured twice, by the share of the k-mers that the copies do not have in common, and by the
//! [pairs](super::variants) that differ in one base. If it is even along the genome, both are right. If not, both are too
//! low, since k-mers do not count the further differences where those are dense. The second is then too low by about twice
//! as much as the first, which gives the mean. But sequence that only one haplotype has looks the same as dense differences.

use serde::{Deserialize, Serialize};

use super::mixture::{MOST_COPIES, Mixture};
use super::peaks::Foreign;
use super::variants::{EvenPairs, VARIANT_POSITIONS};
use super::{Contaminant, Sample, heterozygosity};
use crate::peak::Window;

/// Copies that differ by this much are taken for subgenomes.
const SUBGENOME_DIVERGENCE: f64 = 0.014;
/// So are two that differ unevenly, if their least and their mean divergence reach these. A hybrid of two cultivars of rice
/// has 1.1% and 2%.
const UNEVEN_SUBGENOME_DIVERGENCES: [f64; 2] = [0.0125, 0.017];
/// So are copies with this least divergence that have alleles of their own, which haplotypes cannot have.
const OUTBRED_SUBGENOME_DIVERGENCE: f64 = 0.01;
/// Those alleles must make so many pairs for each that two copies make.
const LEAST_ALLELE_SHARE: f64 = 0.15;
/// Two copies that are taken for haplotypes could well be subgenomes from this mean divergence on. More than two always could.
const LEAST_DOUBTFUL_DIVERGENCE: f64 = 0.011;
/// If the k-mers show so many times the divergence that the pairs do, from this mean divergence on, the differences crowd
/// together and may be several times as many as can be counted. Two such copies are in doubt, and more are taken for subgenomes.
const CROWDED_DIFFERENCES: [f64; 2] = [1.8, 0.0065];
/// If the k-mers show over so many times the divergence that the pairs do, the pairs say no more about the mean.
const MOST_CROWDING: f64 = 6.0;
/// Two that are taken for subgenomes could well be haplotypes up to this least divergence.
const GREATEST_DOUBTFUL_DIVERGENCE: f64 = 0.045;
/// Repeats and errors can feign a smaller divergence in a genome that has one copy.
const LEAST_MEASURED_DIVERGENCE: f64 = 0.0015;
/// Two copies of a genome make at least so many pairs for each position in a k-mer that only one of them has.
const LEAST_PAIRED_SHARE: f64 = 0.003;
/// The peak that several subgenomes share has over so many times the depth of their alleles.
const LEAST_RATIO_TO_ALLELES: f64 = 3.5;
/// At a lower depth, the peaks of three or four copies run into one.
const LEAST_RESOLVED_DEPTH: f64 = 5.0;

/// The haplotypes of a heterozygous sample, or the subgenomes of a polyploid.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SimilarCopies {
    /// How many there are.
    pub count: usize,
    /// The share of the bases at which two of them differ.
    pub divergence: f64,
    /// The share at which they would differ if they did so evenly, and had as many k-mers in common.
    pub least_divergence: f64,
    /// Whether they were taken for haplotypes.
    pub are_haplotypes: bool,
    /// Whether they could well be the other thing.
    pub is_doubtful: bool,
}

/// One way to understand a spectrum. The depth of its fit is that of one copy of the genome.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub fit: Mixture,
    pub copies: Option<SimilarCopies>,
}

impl Reading {
    fn of(fit: Mixture, copies: SimilarCopies, are_haplotypes: bool) -> Self {
        Self { fit, copies: Some(SimilarCopies { are_haplotypes, ..copies }) }
    }

    /// Both readings of some copies, beginning with the one that they call for.
    fn both(copies: SimilarCopies, apart: Mixture, together: Mixture) -> Vec<Self> {
        let reading = |are_haplotypes| Self::of(if are_haplotypes { together } else { apart }, copies, are_haplotypes);
        vec![reading(copies.are_haplotypes), reading(!copies.are_haplotypes)]
    }
}

impl Sample<'_> {
    /// The readings of the genome that a peak belongs to, the likeliest first. Its k-mers have at least `least_count`.
    pub(super) fn readings(&self, peak: Window, least_count: u64) -> Vec<Reading> {
        let readings = self.readings_from(peak.fullest_up_to(&self.spectrum, least_count).depth(), least_count);
        // So far below the peak, what seems to be one copy can be the alleles of close subgenomes.
        if readings[0].copies.is_none() && peak.depth() > LEAST_RATIO_TO_ALLELES * readings[0].fit.depth {
            let mut shared = self.readings_from(peak.depth(), least_count);
            shared.retain(|it| it.copies.is_some_and(|it| it.count > 2 && !it.are_haplotypes));
            return [shared, readings].concat();
        }
        readings
    }

    /// The readings that begin by fitting one copy at about some depth.
    pub(super) fn readings_from(&self, guess: f64, least_count: u64) -> Vec<Reading> {
        let fit = |depth| Mixture::fit(&self.spectrum, depth, least_count, self.even_pairs());
        let fullest = fit(guess);
        let (main, depth) = match self.divergence_of_two_copies(fullest) {
            // Fewer k-mers are in three of four haplotypes than in all. Here the fit has taken two of three copies for one.
            Some(SUBGENOME_DIVERGENCE..) if fullest.one_and_a_half > fullest.double() => (fullest, guess),
            Some(divergence @ SUBGENOME_DIVERGENCE..) => {
                if !self.could_be_diploid(fullest) {
                    return vec![Reading { fit: fullest, copies: None }];
                }
                let is_doubtful = divergence < GREATEST_DOUBTFUL_DIVERGENCE;
                let copies = SimilarCopies {
                    count: 2,
                    divergence,
                    least_divergence: divergence,
                    are_haplotypes: false,
                    is_doubtful,
                };
                return Reading::both(copies, fullest, fit(2.0 * fullest.depth));
            }
            Some(_) => (fit(2.0 * fullest.depth), 2.0 * fullest.depth),
            None => (fullest, guess),
        };
        let top = self.top_near(depth);
        let mut found = self.fits_below(top, least_count).into_iter().map(|(count, apart)| {
            let (copies, by_pairs) = self.similar_copies(count, apart, least_count);
            (by_pairs >= LEAST_MEASURED_DIVERGENCE).then_some((copies, apart))
        });
        let Some((copies, apart)) = found.next().flatten() else { return vec![Reading { fit: main, copies: None }] };
        // The main fit knows of no more than two haplotypes, and must have found the peak that both share.
        let is_main = copies.count == 2 && main.depth > 1.6 * apart.depth;
        let mut readings =
            Reading::both(copies, apart, if is_main { main } else { as_haplotypes(apart, copies.count) });
        readings.extend(found.flatten().map(|(copies, apart)| Reading::of(apart, copies, false)));
        readings
    }

    /// The readings in which foreign sequence is what each copy has alone, if it has the depth of one.
    /// Where copies differ densely they make no pairs, and so look unrelated. Beside two haplotypes it is as likely a contaminant.
    pub(super) fn taking_in(&self, foreign: Foreign, likeliest: Reading) -> Option<Vec<Reading>> {
        let SimilarCopies { count, are_haplotypes, .. } = likeliest.copies?;
        let top = likeliest.fit.depth * if are_haplotypes { 1.0 } else { count as f64 };
        if count == 2 && are_haplotypes || !is_of_one_copy(foreign.depth() / top, count) {
            return None;
        }
        let (apart, copies) = self.with_foreign_as_own(top, count);
        Some(Reading::both(copies, apart, as_haplotypes(apart, count)))
    }

    /// The readings in which subgenomes share a peak, as far as the pairs do not refute them. Each comes with the sequence that
    /// is then foreign. The peaks of heterozygous subgenomes run together, so these are not judged by how well they fit.
    pub(super) fn possible_subgenomes(
        &self,
        peak: Window,
        foreign: Option<Foreign>,
    ) -> Vec<(Reading, Option<Foreign>)> {
        let top = self.top_near(peak.depth());
        let reading = |count| {
            if foreign.is_some_and(|it| is_of_one_copy(it.depth() / top, count)) {
                let (apart, copies) = self.with_foreign_as_own(top, count);
                return Some((Reading::of(apart, copies, false), None));
            }
            if !self.could_share(top, count) {
                return None;
            }
            let least_count = foreign.map_or(self.end_of_errors, |it| it.end);
            let apart = Mixture::fit_below(&self.spectrum, top, count, least_count, self.even_pairs());
            let (copies, by_pairs) = self.similar_copies(count, apart, least_count);
            (by_pairs >= LEAST_MEASURED_DIVERGENCE / 2.0).then(|| (Reading::of(apart, copies, false), foreign))
        };
        (2..=MOST_COPIES).filter_map(reading).collect()
    }

    /// Fits so many copies, whose own k-mers need not make pairs.
    fn with_foreign_as_own(&self, top: f64, count: usize) -> (Mixture, SimilarCopies) {
        let apart = Mixture::fit_below(&self.spectrum, top, count, 0, None);
        (apart, SimilarCopies { is_doubtful: true, ..self.similar_copies(count, apart, 0).0 })
    }

    /// Whether the pairs of the peak at `top` share their reads as unevenly as those of so many copies do.
    fn could_share(&self, top: f64, count: usize) -> bool {
        let expected_skew = (1.0 - 2.0 / count as f64) * (1.0 - 2.0 / count as f64);
        count == 2 || self.skew(top).is_none_or(|skew| skew > expected_skew / 2.0)
    }

    pub(super) fn even_pairs(&self) -> Option<&EvenPairs> {
        self.pairs.as_ref().map(|(_, even)| even)
    }

    /// The depth of the peak that all copies share, given that of a peak which at least two thirds of them share. It has
    /// the most occurrences. A larger one at twice the depth is of subgenomes, of which the given peak would be one.
    fn top_near(&self, depth: f64) -> f64 {
        let windows =
            Window::all_from(&self.spectrum, (0.6 * depth) as u64 + 1).take_while(|it| it.depth() < 2.2 * depth);
        let top = windows.max_by_key(|it| it.occurrences).map_or(depth, Window::depth);
        if (1.15..1.7).contains(&(top / depth)) { top } else { depth }
    }

    /// The numbers of copies that could share the peak at `top`, the likeliest first, with the fits in which each copy is a
    /// subgenome. More peaks fit any spectrum better, so more than two copies need evidence of their own.
    fn fits_below(&self, top: f64, least_count: u64) -> Vec<(usize, Mixture)> {
        let fit = |count| (count, Mixture::fit_below(&self.spectrum, top, count, least_count, self.even_pairs()));
        let two = fit(2);
        let is_shown = |&(count, fit): &(usize, Mixture)| {
            // Four copies make the same peaks as two with alleles do, but their lowest is then the larger.
            let (own, most_misfit) =
                if count == 3 { (2.0 * fit.single() + fit.half, 0.5) } else { (fit.single(), 3.0) };
            fit.depth >= LEAST_RESOLVED_DEPTH && own > fit.double() && fit.misfit < most_misfit * two.1.misfit
        };
        let shown = (3..=MOST_COPIES).filter(|&count| self.could_share(top, count)).map(fit).filter(is_shown);
        let more = shown.min_by(|a, b| a.1.misfit.total_cmp(&b.1.misfit));
        match more {
            Some(three @ (3, _)) => vec![three],
            four => four.into_iter().chain([two]).collect(),
        }
    }

    /// Describes so many copies by the fit in which each is a subgenome. Also gives the divergence that the pairs show.
    fn similar_copies(&self, count: usize, apart: Mixture, least_count: u64) -> (SimilarCopies, f64) {
        let [own, shared] = own_and_shared(apart, count);
        let by_peak = heterozygosity(own, shared, self.k);
        let by_pairs = self.divergence_by_pairs(apart, count).unwrap_or(by_peak).min(by_peak);
        // A contaminant that reaches the lowest peak swells it. That only casts doubt on more than two copies, which are mostly subgenomes.
        let is_swollen = least_count as f64 > 0.7 * apart.depth;
        let by_peak = if is_swollen && count == 2 { by_pairs } else { by_peak };
        let divergence = by_peak * by_peak / by_pairs.max(by_peak / MOST_CROWDING).max(f64::MIN_POSITIVE);
        let [least_uneven, mean_uneven] = UNEVEN_SUBGENOME_DIVERGENCES;
        let [least_crowding, least_crowded] = CROWDED_DIFFERENCES;
        let is_crowded = by_peak >= least_crowding * by_pairs && divergence >= least_crowded;
        let are_subgenomes = match count {
            2 | 3 if self.has_alleles(apart) && by_peak >= OUTBRED_SUBGENOME_DIVERGENCE => true,
            2 => by_peak >= SUBGENOME_DIVERGENCE || by_peak >= least_uneven && divergence >= mean_uneven,
            _ => divergence >= SUBGENOME_DIVERGENCE || is_crowded,
        };
        let is_doubtful = match (count, are_subgenomes) {
            (2, false) => {
                divergence >= LEAST_DOUBTFUL_DIVERGENCE
                    || is_crowded
                    // Two haplotypes share the reads of a site evenly, and two heterozygous subgenomes often do not.
                    || self.pairs.is_some() && self.could_share(2.0 * apart.depth, 3)
            }
            // A triploid is seldom so heterozygous, but without pairs the lowest peak could be a contaminant's.
            (3, true) if is_swollen && by_pairs < SUBGENOME_DIVERGENCE => true,
            (3, true) => self.pairs.is_none() || is_crowded && divergence < SUBGENOME_DIVERGENCE,
            _ => true,
        };
        let copies = SimilarCopies {
            count,
            divergence,
            least_divergence: by_peak,
            are_haplotypes: !are_subgenomes,
            is_doubtful,
        };
        (copies, by_pairs)
    }

    /// How unequally the two k-mers of a pair share the reads of the peak at `top`, beyond chance. It is the square of the
    /// difference between their shares: 0 for two copies, 1/9 for three and 1/4 for four.
    fn skew(&self, top: f64) -> Option<f64> {
        let sum_of = |term: fn(f64, f64) -> f64| {
            let is_variant =
                |lesser: f64, sum: f64| (0.7..1.3).contains(&(sum / top)) && lesser > 2.0 && 10.0 * lesser > sum;
            let term = |lesser, greater| if is_variant(lesser, lesser + greater) { term(lesser, greater) } else { 0.0 };
            Some(self.pairs.as_ref()?.0.sum(term))
        };
        Some(sum_of(|a, b| (a - b) * (a - b) - (a + b))? / sum_of(|a, b| (a + b) * (a + b - 1.0))?.max(1.0))
    }

    /// The divergence that the k-mers show in which one copy differs from all others in one base.
    fn divergence_by_pairs(&self, apart: Mixture, count: usize) -> Option<f64> {
        let (pairs, top) = (&self.pairs.as_ref()?.0, count as f64 * apart.depth);
        let sums = count as f64 - 0.8..1.45 * count as f64;
        let variants = pairs.count(|lesser, greater| {
            sums.contains(&((lesser + greater) / apart.depth)) && 2.5 * count as f64 * lesser >= lesser + greater
        });
        let shared = self.spectrum.occurrences() as f64 * (1.0 - apart.erroneous) * apart.whole[count - 1] / top;
        // Each copy has half of the changes by which it differs from another.
        let of_all_variants = 2.0 * variants / (count as f64 * VARIANT_POSITIONS as f64 * shared).max(1.0);
        // The alleles of the copies make such pairs too.
        let of_alleles =
            if self.has_alleles(apart) { 2.0 * heterozygosity(apart.half, apart.single(), self.k) } else { 0.0 };
        Some(of_all_variants - of_alleles.min(0.7 * of_all_variants))
    }

    /// Whether each copy has alleles of its own. They make pairs, which a contaminant does not, and a peak that stands above a
    /// valley, which GC bias does not.
    fn has_alleles(&self, apart: Mixture) -> bool {
        let height = |share: f64| {
            let counts =
                ((share - 0.06) * apart.depth).round() as u64..((share + 0.06) * apart.depth).round() as u64 + 1;
            Window::of(&self.spectrum, counts.clone()).kmers / (counts.end - counts.start)
        };
        let pair_up =
            |pairs: &EvenPairs| pairs.sharing(1.0, apart.depth) > LEAST_ALLELE_SHARE * pairs.sharing(2.0, apart.depth);
        apart.depth >= 2.0 * LEAST_RESOLVED_DEPTH
            && height(0.5) > height(0.72)
            && self.even_pairs().is_some_and(pair_up)
    }

    /// If the genome has two copies of much of its sequence, the share of the bases at which they differ.
    pub(super) fn divergence_of_two_copies(&self, fit: Mixture) -> Option<f64> {
        // Uneven coverage also puts k-mers at twice the depth, but it makes no pairs.
        let has_two = self.even_pairs().map_or(fit.double() > 0.6 * fit.single(), |pairs| {
            let paired_share = pairs.sharing(2.0, fit.depth) / self.variant_positions(fit);
            fit.double() > 0.25 * fit.single() && paired_share > LEAST_PAIRED_SHARE
        });
        has_two.then(|| heterozygosity(fit.single(), fit.double(), self.k))
    }

    /// Whether a genome with two copies of much of its sequence could be a diploid. It could not if the copies have alleles
    /// of their own, or if there often is a third.
    fn could_be_diploid(&self, fit: Mixture) -> bool {
        self.even_pairs().is_none_or(|pairs| {
            let [of_one, of_two, of_three] = [1.0, 2.0, 3.0].map(|copies| pairs.sharing(copies, fit.depth));
            of_one < of_two / 2.0 && of_three / of_two < fit.double() / fit.single()
        })
    }
}

impl Contaminant {
    /// If it could instead be what each of some close subgenomes has alone, their number.
    pub fn as_subgenomes(&self) -> Option<usize> {
        (2..=MOST_COPIES).find(|&count| is_of_one_copy(self.relative_depth, count))
    }
}

/// Whether sequence with this share of a peak's depth could be what one of so many copies has alone.
fn is_of_one_copy(relative_depth: f64, count: usize) -> bool {
    (0.7..1.2).contains(&(relative_depth * count as f64))
}

/// What the fit of so many subgenomes becomes if they are haplotypes.
fn as_haplotypes(apart: Mixture, count: usize) -> Mixture {
    let [half, shared] = own_and_shared(apart, count);
    Mixture { depth: count as f64 * apart.depth, half, whole: [shared, 0.0, 0.0, 0.0], ..apart }
}

/// The shares of the true occurrences whose k-mer one given other copy lacks, and has.
fn own_and_shared(apart: Mixture, count: usize) -> [f64; 2] {
    let peaks = || apart.whole[..count].iter().enumerate();
    let shared = peaks().map(|(others, share)| others as f64 * share).sum::<f64>() / (count - 1) as f64;
    [peaks().map(|(_, share)| share).sum::<f64>() - shared, shared]
}
