//! Fits a k-mer spectrum with a mixture of peaks, much as GenomeScope does.
//!
//! A k-mer that the genome has once is seen about *depth* times. One that only one of the two haplotypes has is seen
//! half as often, and those of repeats more often. Each of these peaks is a negative binomial, which is a Poisson
//! distribution widened by uneven coverage. K-mers with errors fall off as a power of the count.
//!
//! The shape of the mixture thus has three parameters, which are found by searching ever finer grids. For a given shape,
//! the sizes of the components follow by non-negative least squares.
//!
//! Where peaks overlap, a wide one can be fitted as several narrow ones, and the other way round. So the sizes are also held
//! within what the [pairs of variants](super::variants) allow, if those are known: a peak at half of the depth needs pairs
//! of alleles, and one at twice the depth needs pairs of variants between two copies. If the main peak is what several copies
//! share, it is the peak at the depth that needs those.

use std::array;

use libm::{exp, log, log1p, pow};
use thresh_dna::Spectrum;

use super::variants::EvenPairs;

/// The position of each peak, in multiples of the depth. A fit ends before the last that it uses, which stands for all beyond.
const COPIES: [f64; 7] = [0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 5.0];
/// The most subgenomes whose common peak can be fitted.
pub(super) const MOST_COPIES: usize = 4;
const HALF: usize = 0;
const SINGLE: usize = 1;
const ONE_AND_A_HALF: usize = 2;
const DOUBLE: usize = 3;
/// The errors are one more component, after the peaks. So is the peak of unrelated sequence, if one is looked for.
const ERRORS: usize = COPIES.len();
const UNRELATED: usize = ERRORS + 1;
const COMPONENTS: usize = UNRELATED + 1;
/// A site makes 62 k-mers of half depth, and is seen in 16 pairs.
const LEAST_KMERS_PER_PAIR: f64 = 4.0;
/// Indels, clusters of sites and sequence that only one haplotype has make such k-mers, but no pairs.
const MOST_KMERS_PER_PAIR: f64 = 12.0;
const MOST_BINS: u64 = 48;
const GRID_LEVELS: i32 = 7;
const LEAST_SQUARES_SWEEPS: usize = 60;

/// The mixture that fits a spectrum best.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mixture {
    /// The mean count of a single-copy k-mer.
    pub depth: f64,
    /// The share of all occurrences that hold an error.
    pub erroneous: f64,
    /// The share of the other occurrences that lie in the peak at half of the depth.
    pub half: f64,
    /// Their share in the peak at one and a half times the depth.
    pub one_and_a_half: f64,
    /// Their shares in the peaks at one, two and more times the depth.
    pub whole: [f64; MOST_COPIES],
    /// The least count from which on a k-mer is more likely to be the genome's than an error.
    pub least_true_count: u64,
    /// The unrelated sequence, if any was looked for.
    pub unrelated: Peak,
    /// The chi-squared of the fit.
    pub misfit: f64,
}

/// One peak of a mixture.
#[derive(Clone, Copy, Debug)]
pub(super) struct Peak {
    pub kmers: f64,
    pub depth: f64,
    unevenness: f64,
}

impl Peak {
    /// Its k-mers that have a count.
    pub fn at(self, count: u64) -> f64 {
        let shape = Shape { depth: self.depth, unevenness: self.unevenness, error_slope: 0.0, unrelated: None };
        self.kmers * shape.heights(count as f64)[SINGLE]
    }
}

#[derive(Clone, Copy)]
struct Shape {
    depth: f64,
    /// The standard deviation of local coverage, as a share of its mean.
    unevenness: f64,
    /// The power of the count with which errors fall off.
    error_slope: f64,
    /// The depth of the unrelated sequence.
    unrelated: Option<f64>,
}

/// The part of a spectrum that is fitted.
struct Bins {
    /// The number of copies that the genome's main peak is taken to have.
    copies: usize,
    first_count: u64,
    width: u64,
    /// The count in the middle of each bin, and the mean number of k-mers for each count in it.
    bins: Vec<(f64, f64)>,
}

impl Mixture {
    /// Fits a spectrum whose depth is within a third of `guess`.
    /// K-mers below `least_count` are not fitted, and count as errors.
    pub fn fit(spectrum: &Spectrum, guess: f64, least_count: u64, pairs: Option<&EvenPairs>) -> Self {
        Self::of_bins(spectrum, &Bins::of(spectrum, guess, least_count, 1), guess, None, pairs)
    }

    /// The same with a peak of unrelated sequence at a given depth, whose k-mers need no pairs.
    pub fn fit_beside(spectrum: &Spectrum, guess: f64, unrelated: f64, pairs: &EvenPairs) -> Self {
        Self::of_bins(spectrum, &Bins::of(spectrum, guess, 0, 1), guess, Some(unrelated), Some(pairs))
    }

    /// Fits a spectrum whose peak at `top` is of the k-mers that so many copies share. The same counts are fitted for any
    /// number of copies, so that the misfits can be compared.
    pub fn fit_below(spectrum: &Spectrum, top: f64, copies: usize, least: u64, pairs: Option<&EvenPairs>) -> Self {
        Self::of_bins(spectrum, &Bins::of(spectrum, top / 2.0, least, copies), top / copies as f64, None, pairs)
    }

    /// The share of the true occurrences that lie in the peak at the depth.
    pub fn single(self) -> f64 {
        self.whole[0]
    }

    /// Their share in the peak at twice the depth.
    pub fn double(self) -> f64 {
        self.whole[1]
    }

    fn of_bins(
        spectrum: &Spectrum,
        bins: &Bins,
        guess: f64,
        unrelated: Option<f64>,
        pairs: Option<&EvenPairs>,
    ) -> Self {
        // The more copies there are, the more the peak that they share runs into the one below it, and the less is known of
        // its depth. But a long step could take one of them for the other.
        let depth_step = if bins.copies == 1 { 0.1 } else { 0.0125 * bins.copies as f64 };
        // That only ever lowers the peak. A smaller depth may fit better, but only by taking the shared peak for one of repeats.
        let least_depth = if bins.copies > 2 { 0.95 * guess } else { 0.0 };
        let mut best = Shape { depth: guess, unevenness: 0.2, error_slope: 6.0, unrelated };
        for level in 0..GRID_LEVELS {
            let steps = [-2.0, -1.0, 0.0, 1.0, 2.0].map(|step| step / f64::from(1 << level));
            let grid = (0..75).map(|point| Shape {
                depth: (best.depth * (1.0 + depth_step * steps[point % 5])).max(least_depth),
                unevenness: (best.unevenness + 0.08 * steps[point / 5 % 5]).clamp(0.02, 0.4),
                error_slope: (best.error_slope + steps[point / 25 * 2]).clamp(3.0, 9.0),
                unrelated,
            });
            let scored = grid.map(|shape| (bins.sizes(shape, pairs).1, shape));
            best = scored.min_by(|a, b| a.0.total_cmp(&b.0)).expect("the grid is not empty").1;
        }

        let (sizes, misfit) = bins.sizes(best, pairs);
        let occurrences_at = |count: f64, component: usize| count * sizes[component] * best.heights(count)[component];
        let errors_at = |count: f64| occurrences_at(count, ERRORS);
        let true_at = |count: f64| (0..COPIES.len()).map(|peak| occurrences_at(count, peak)).sum::<f64>();
        let unexplained = |(count, kmers): (u64, u64)| ((count * kmers) as f64 - true_at(count as f64)).max(0.0);
        let errors_below_bins = spectrum.rows_in(..bins.first_count).map(unexplained);
        let errors_in_bins = bins.bins.iter().map(|bin| bins.width as f64 * errors_at(bin.0));
        let all = spectrum.occurrences() as f64;
        let erroneous = errors_below_bins.chain(errors_in_bins).sum::<f64>().min(0.99 * all);
        let share = |peak: usize| sizes[peak] * COPIES[peak] * best.depth / (all - erroneous);
        let is_mostly_errors = |&count: &f64| count < 0.4 * best.depth && errors_at(count) > true_at(count);
        let last_of_errors = bins.bins.iter().map(|bin| bin.0).rfind(is_mostly_errors);
        Self {
            depth: best.depth,
            erroneous: erroneous / all,
            half: share(HALF),
            one_and_a_half: share(ONE_AND_A_HALF),
            whole: [SINGLE, DOUBLE, DOUBLE + 1, DOUBLE + 2].map(share),
            least_true_count: last_of_errors.map_or(bins.first_count, |count| count as u64 + 1),
            unrelated: Peak { kmers: sizes[UNRELATED], depth: unrelated.unwrap_or(0.0), unevenness: best.unevenness },
            misfit,
        }
    }
}

impl Shape {
    /// The height of each component at a count. Each peak is scaled to hold one k-mer.
    fn heights(self, count: f64) -> [f64; COMPONENTS] {
        let size = 1.0 / (self.unevenness * self.unevenness);
        let ways = ln_gamma(count + size) - ln_gamma(size) - ln_gamma(count + 1.0);
        let peak = |mean: f64| exp(ways - size * log1p(mean / size) - count * log1p(size / mean));
        let errors = pow(count / self.depth, -self.error_slope);
        array::from_fn(|component| match component {
            ERRORS => errors,
            UNRELATED => self.unrelated.map_or(0.0, peak),
            _ => peak(COPIES[component] * self.depth),
        })
    }
}

impl Bins {
    /// Singletons are left out, since most errors are seen once and their number says nothing about the other errors.
    fn of(spectrum: &Spectrum, depth: f64, least_count: u64, copies: usize) -> Self {
        let first_count = ((depth / 5.0) as u64).max(least_count.min(depth as u64)).max(2);
        let counts = (2.5 * depth) as u64 + 3 - first_count;
        let width = counts.div_ceil(MOST_BINS);
        let middle = |bin: u64| (first_count + bin * width) as f64 + (width - 1) as f64 / 2.0;
        let mut bins: Vec<_> = (0..counts / width).map(|bin| (middle(bin), 0.0)).collect();
        for (count, kmers) in spectrum.rows().skip_while(|row| row.0 < first_count) {
            let Some(bin) = bins.get_mut(((count - first_count) / width) as usize) else { break };
            bin.1 += kmers as f64 / width as f64;
        }
        Self { copies, first_count, width, bins }
    }

    /// The sizes of the components that fit best, and the chi-squared of that fit.
    fn sizes(&self, shape: Shape, pairs: Option<&EvenPairs>) -> ([f64; COMPONENTS], f64) {
        let (mut products, mut targets) = ([[0.0; COMPONENTS]; COMPONENTS], [0.0; COMPONENTS]);
        // The variance of a bin is its height. The floor keeps nearly empty bins from ruling the fit.
        let floor = self.bins.iter().map(|bin| bin.1).sum::<f64>() / self.bins.len() as f64 / 20.0;
        let mut squares = 0.0;
        for &(count, kmers) in &self.bins {
            let (heights, weight) = (shape.heights(count), 1.0 / (kmers + floor).max(f64::MIN_POSITIVE));
            squares += weight * kmers * kmers;
            for (row, height) in heights.iter().enumerate() {
                targets[row] += weight * height * kmers;
                products[row].iter_mut().zip(heights).for_each(|(sum, other)| *sum += weight * height * other);
            }
        }
        let dot = |a: &[f64; COMPONENTS], b: &[f64; COMPONENTS]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
        let mut sizes = [0.0; COMPONENTS];
        let limits = self.limits(shape.depth, pairs);
        for row in (0..COMPONENTS).cycle().take(LEAST_SQUARES_SWEEPS * COMPONENTS) {
            let (least, most) = limits[row];
            let most = if row == DOUBLE { most + sizes[SINGLE] / 5.0 } else { most };
            // A peak that lies wholly outside the bins gives 0/0 here, which `max` turns into the least size.
            let best = sizes[row] + (targets[row] - dot(&products[row], &sizes)) / products[row][row];
            sizes[row] = best.max(least).min(most);
        }
        (sizes, dot(&products.map(|row| dot(&row, &sizes)), &sizes) - 2.0 * dot(&targets, &sizes) + squares)
    }

    /// The least and the greatest size of each component, as far as the pairs say.
    fn limits(&self, depth: f64, pairs: Option<&EvenPairs>) -> [(f64, f64); COMPONENTS] {
        let (mut limits, top) = ([(0.0, f64::MAX); COMPONENTS], self.copies.max(2));
        limits[DOUBLE + top..COPIES.len()].fill((0.0, 0.0));
        let Some(pairs) = pairs else { return limits };
        let alleles = pairs.sharing(1.0, depth);
        let between_copies: f64 = (2..=top).map(|copies| pairs.sharing(copies as f64, depth)).sum();
        // Where two copies outweigh one, chance gives some of their pairs the sum of alleles.
        limits[HALF] =
            (if self.copies == 1 { LEAST_KMERS_PER_PAIR * alleles } else { 0.0 }, MOST_KMERS_PER_PAIR * alleles);
        limits[ONE_AND_A_HALF].1 = LEAST_KMERS_PER_PAIR * alleles;
        limits[if self.copies == 1 { DOUBLE } else { SINGLE }].1 = MOST_KMERS_PER_PAIR * between_copies;
        limits
    }
}

/// The logarithm of the gamma function, by Stirling's series. From 2 upwards its error is below 0.0004.
fn ln_gamma(x: f64) -> f64 {
    (x - 0.5) * log(x) - x + 0.5 * log(std::f64::consts::TAU) + 1.0 / (12.0 * x)
}
