//! Fits a k-mer spectrum with a mixture of peaks, much as GenomeScope does.
//!
//! A k-mer that the genome has once is seen about *depth* times. One that only one of the two haplotypes has is seen
//! half as often, and those of repeats more often. Each of these peaks is a negative binomial, which is a Poisson
//! distribution widened by uneven coverage. K-mers with errors fall off as a power of the count.
//!
//! The shape of the mixture thus has three parameters, which are found by searching ever finer grids. For a given shape,
//! the sizes of the components follow by non-negative least squares.

use std::array;

use thresh_dna::Spectrum;

/// The position of each peak, in multiples of the depth. The fit ends before the last, which stands for all beyond it.
const COPIES: [f64; 5] = [0.5, 1.0, 1.5, 2.0, 3.0];
/// The errors are one more component, after the peaks.
const COMPONENTS: usize = COPIES.len() + 1;
const MOST_BINS: u64 = 48;
const GRID_LEVELS: i32 = 7;
const LEAST_SQUARES_SWEEPS: usize = 60;

/// The mixture that fits a spectrum best.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mixture {
    /// The mean count of a single-copy k-mer.
    pub depth: f64,
    /// The share of all occurrences that hold an error.
    pub erroneous: f64,
    /// The share of the other occurrences that lie in the peak at half of the depth.
    pub half: f64,
    /// Their share in the peak at the depth.
    pub single: f64,
    /// Their share in the peak at twice the depth.
    pub double: f64,
}

#[derive(Clone, Copy)]
struct Shape {
    depth: f64,
    /// The standard deviation of local coverage, as a share of its mean.
    unevenness: f64,
    /// The power of the count with which errors fall off.
    error_slope: f64,
}

/// The part of a spectrum that is fitted.
struct Bins {
    first_count: u64,
    width: u64,
    /// The count in the middle of each bin, and the mean number of k-mers for each count in it.
    bins: Vec<(f64, f64)>,
}

impl Mixture {
    /// Fits a spectrum whose depth is within a third of `guess`. Without `has_alleles` there is no peak at half of it.
    pub fn fit(spectrum: &Spectrum, guess: f64, has_alleles: bool) -> Self {
        let bins = Bins::of(spectrum, guess);
        let mut best = Shape { depth: guess, unevenness: 0.2, error_slope: 6.0 };
        for level in 0..GRID_LEVELS {
            let steps = [-2.0, -1.0, 0.0, 1.0, 2.0].map(|step| step * 0.5f64.powi(level));
            let grid = (0..75).map(|point| Shape {
                depth: best.depth * (1.0 + 0.1 * steps[point % 5]),
                unevenness: (best.unevenness + 0.08 * steps[point / 5 % 5]).clamp(0.02, 0.4),
                error_slope: (best.error_slope + steps[point / 25 * 2]).clamp(3.0, 9.0),
            });
            let scored = grid.map(|shape| (bins.sizes(shape, has_alleles).1, shape));
            best = scored.min_by(|a, b| a.0.total_cmp(&b.0)).expect("the grid is not empty").1;
        }

        let (sizes, _) = bins.sizes(best, has_alleles);
        let occurrences_at = |count: f64, component: usize| count * sizes[component] * best.heights(count)[component];
        let below_bins = spectrum.rows().take_while(|row| row.0 < bins.first_count).map(|row| (row.0 * row.1) as f64);
        let errors_in_bins = bins.bins.iter().map(|bin| bins.width as f64 * occurrences_at(bin.0, COPIES.len()));
        let true_singletons: f64 = (0..COPIES.len()).map(|peak| occurrences_at(1.0, peak)).sum();
        let all = spectrum.occurrences() as f64;
        let erroneous = (below_bins.chain(errors_in_bins).sum::<f64>() - true_singletons).clamp(0.0, 0.99 * all);
        let share = |peak: usize| sizes[peak] * COPIES[peak] * best.depth / (all - erroneous);
        Self { depth: best.depth, erroneous: erroneous / all, half: share(0), single: share(1), double: share(3) }
    }
}

impl Shape {
    /// The height of each component at a count. Each peak is scaled to hold one k-mer.
    fn heights(self, count: f64) -> [f64; COMPONENTS] {
        let size = self.unevenness.powi(-2);
        let ways = ln_gamma(count + size) - ln_gamma(size) - ln_gamma(count + 1.0);
        let peak = |mean: f64| (ways - size * (mean / size).ln_1p() - count * (size / mean).ln_1p()).exp();
        let errors = (count / self.depth).powf(-self.error_slope);
        array::from_fn(|component| COPIES.get(component).map_or(errors, |copies| peak(copies * self.depth)))
    }
}

impl Bins {
    /// Singletons are left out, since most errors are seen once and their number says nothing about the other errors.
    fn of(spectrum: &Spectrum, depth: f64) -> Self {
        let first_count = ((depth / 5.0) as u64).max(2);
        let counts = (2.5 * depth) as u64 + 3 - first_count;
        let width = counts.div_ceil(MOST_BINS);
        let middle = |bin: u64| (first_count + bin * width) as f64 + (width - 1) as f64 / 2.0;
        let mut bins: Vec<_> = (0..counts / width).map(|bin| (middle(bin), 0.0)).collect();
        for (count, kmers) in spectrum.rows().skip_while(|row| row.0 < first_count) {
            let Some(bin) = bins.get_mut(((count - first_count) / width) as usize) else { break };
            bin.1 += kmers as f64 / width as f64;
        }
        Self { first_count, width, bins }
    }

    /// The sizes of the components that fit best, and the chi-squared of that fit apart from a constant.
    fn sizes(&self, shape: Shape, has_alleles: bool) -> ([f64; COMPONENTS], f64) {
        let (mut products, mut targets) = ([[0.0; COMPONENTS]; COMPONENTS], [0.0; COMPONENTS]);
        // The variance of a bin is its height. The floor keeps nearly empty bins from ruling the fit.
        let floor = self.bins.iter().map(|bin| bin.1).sum::<f64>() / self.bins.len() as f64 / 20.0;
        for &(count, kmers) in &self.bins {
            let (heights, weight) = (shape.heights(count), 1.0 / (kmers + floor).max(f64::MIN_POSITIVE));
            for (row, height) in heights.iter().enumerate() {
                targets[row] += weight * height * kmers;
                products[row].iter_mut().zip(heights).for_each(|(sum, other)| *sum += weight * height * other);
            }
        }
        let dot = |a: &[f64; COMPONENTS], b: &[f64; COMPONENTS]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
        let mut sizes = [0.0; COMPONENTS];
        for row in (usize::from(!has_alleles)..COMPONENTS).cycle().take(LEAST_SQUARES_SWEEPS * COMPONENTS) {
            // A peak that lies wholly outside the bins gives 0/0 here, which `max` turns into a size of zero.
            sizes[row] = (sizes[row] + (targets[row] - dot(&products[row], &sizes)) / products[row][row]).max(0.0);
        }
        (sizes, dot(&products.map(|row| dot(&row, &sizes)), &sizes) - 2.0 * dot(&targets, &sizes))
    }
}

/// The logarithm of the gamma function, by Stirling's series. From 2 upwards its error is below 0.0004.
fn ln_gamma(x: f64) -> f64 {
    (x - 0.5) * x.ln() - x + 0.5 * std::f64::consts::TAU.ln() + 1.0 / (12.0 * x)
}
