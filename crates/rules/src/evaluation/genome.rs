//! Measures the genome on the assembly that is evaluated.
//!
//! A spectrum alone does not say which of its peaks is that of one copy. The copies that the assembly has of each peak's k-mers
//! do, unless a given size says otherwise. The size follows from the mean count of what the assembly has once, which lies below
//! that peak if the coverage is uneven. Of two assemblies, the larger is asked.

use std::f64::consts::SQRT_2;
use std::ops::Range;

use thresh_dna::Spectrum;

use super::{CopySpectrum, MANY_COPIES};
use crate::peak::{AMPLE_COUNT, Window};
use crate::trusted::LEAST_TRUSTED_COUNT;

/// Two sequences that are closer than this are taken for haplotypes, even if an assembly has both.
pub const LEAST_BELIEVED_DIVERGENCE: f64 = 0.008;
/// Sequence with this many times the depth that its copies explain is more likely an organelle than a dispersed repeat.
pub const ORGANELLE_DEPTH: f64 = 10.0;
/// No two haplotypes are further apart than this.
const MOST_HETEROZYGOSITY: f64 = 0.04;
/// A thinner peak cannot be told from the slope of the errors.
const LEAST_DEPTH: f64 = 4.5;
/// The numbers of copies that are known exactly.
const NUMBERS: Range<usize> = 1..MANY_COPIES as usize;
/// The top of a peak is found by moving so many times to the mean of the counts nearby.
const CLIMBING_STEPS: usize = 4;
/// The standard deviation of those counts, as a share of the depth.
const PEAK_WIDTH: f64 = 0.2;
/// Thinner k-mers do not count towards the size. GC bias can leave much of a genome at a fifth of its peak.
const LEAST_RELATIVE_DEPTH: f64 = 0.125;
/// A peak is of other DNA if it has under one in so many of the reads, and the assemblies have as few of its k-mers.
const MOST_PER_TRACE: u64 = 10;
/// A haplotype has at most so many k-mers of its own for each that it shares.
const MOST_ALLELES_PER_SHARED: f64 = 4.0;
/// A given size can choose a peak that has one k-mer for so many of the main one.
const MOST_PER_GIVEN_PEAK: u64 = 15;
/// A given size fits a peak if it is off by less than this factor.
const MOST_MISFIT: f64 = 1.35;

/// What the reads and the assembly together say of the genome.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Genome {
    /// The usual count of the k-mers that it has once in each haplotype.
    pub depth: f64,
    /// The length of one haplotype. Each copy of an organelle counts.
    pub size: u64,
    /// Whether it could be a very heterozygous diploid or a polyploid, so that the assembly has decided that depth.
    pub is_ploidy_doubtful: bool,
    /// Whether a size was given that fits a peak.
    pub fits_given_size: bool,
}

impl Genome {
    /// Measures it on one assembly, if the k-mers of the reads have a peak. `copies` must be without errors.
    pub(super) fn of(k: usize, copies: &CopySpectrum, assembly: usize, given_size: Option<u64>) -> Option<Self> {
        let by_copies = std::array::from_fn(|wanted| copies.spectrum(|it| usize::from(it[assembly]) == wanted));
        let spectra = Spectra { k, all: copies.spectrum(|_| true), by_copies };
        let found = copies.spectrum(|it| it != [0; _]);
        let peak = spectra.main_peak(&found).filter(|&peak| peak >= LEAST_DEPTH)?;
        let (by_assembly, is_doubtful) = spectra.peak_of_one_copy(peak);
        let by_size = given_size.and_then(|size| spectra.peak_for_size(size as f64, peak, by_assembly));
        let depth = by_size.unwrap_or(by_assembly);
        Some(Self {
            depth,
            size: spectra.size(depth) as u64,
            is_ploidy_doubtful: is_doubtful && by_size.is_none(),
            fits_given_size: by_size.is_some(),
        })
    }
}

struct Spectra {
    k: usize,
    all: Spectrum,
    /// The k-mers of which the assembly has no copy, one copy, and so on.
    by_copies: [Spectrum; MANY_COPIES as usize + 1],
}

impl Spectra {
    /// The depth of one copy that explains most of the assembly, and of what it lacks. `found` are the k-mers of any assembly.
    fn main_peak(&self, found: &Spectrum) -> Option<f64> {
        let occurrences = self.all.occurrences();
        let is_of_genome = |&depth: &f64| {
            let [all, found] = [&self.all, found].map(|it| Window::of(it, around(depth)));
            MOST_PER_TRACE * all.occurrences >= occurrences || MOST_PER_TRACE * found.kmers >= all.kmers
        };
        let weight = |depth: f64| {
            let explained = self.kmers(0, depth) + NUMBERS.map(|it| self.positions(it, depth)).sum::<f64>();
            (explained * depth.min(AMPLE_COUNT as f64)) as u64
        };
        let mut depths = Vec::from_iter(Window::all_from(&self.all, LEAST_TRUSTED_COUNT).map(Window::depth));
        depths.sort_by_cached_key(|&it| weight(it));
        depths.into_iter().rev().map(|it| self.top_of(it)).find(is_of_genome)
    }

    /// The top of the nearest peak of the depths for each copy. It is sought among the occurrences, of which alleles have a
    /// smaller share than of the k-mers. The other occurrences of an occurrence's k-mer are as many as those of any k-mer.
    ///
    /// Only the k-mers with the fewest copies are asked, as far as they are more than a trace. An assembly that lacks a subgenome,
    /// or has one twice, has a wrong number of all that subgenomes share, and their mean with the rest lies in a valley.
    fn top_of(&self, depth: f64) -> f64 {
        let least = NUMBERS.map(|it| self.positions(it, depth)).sum::<f64>() / MOST_PER_TRACE as f64;
        let fewest = NUMBERS.into_iter().find(|&it| self.positions(it, depth) >= least).unwrap_or(1);
        (0..CLIMBING_STEPS).fold(depth, |depth, _| {
            let (mut weights, mut depths) = (0.0, 0.0);
            for (copies, spectrum) in self.by_copies[..=fewest].iter().enumerate() {
                let copies = copies.max(1) as f64;
                for (count, kmers) in spectrum.rows_in(..=(2.0 * copies * depth) as u64) {
                    let of_copy = (count - 1) as f64 / copies;
                    let distance = (of_copy / depth - 1.0) / PEAK_WIDTH;
                    let weight = (count * kmers) as f64 * libm::exp(-distance * distance / 2.0);
                    (weights, depths) = (weights + weight, depths + weight * of_copy);
                }
            }
            if depths > 0.0 { depths / weights } else { depth }
        })
    }

    /// The k-mers of a peak of which the assembly has so many copies.
    fn kmers(&self, copies: usize, peak: f64) -> f64 {
        Window::of(&self.by_copies[copies], around(peak)).kmers as f64
    }

    /// The positions in the assembly whose k-mers have so many copies, each of this depth.
    fn positions(&self, copies: usize, depth: f64) -> f64 {
        copies as f64 * self.kmers(copies, copies as f64 * depth)
    }

    /// The peak of one copy by the assembly's word, and whether the reads could be of another ploidy.
    fn peak_of_one_copy(&self, peak: f64) -> (f64, bool) {
        let divergence = |own: f64, shared: f64| 1.0 - libm::pow(shared / (own + shared).max(1.0), 1.0 / self.k as f64);
        // What subgenomes share is in an assembly once for each, and what each has alone is in it once.
        let copies = NUMBERS.skip(1).max_by_key(|&it| self.positions(it, peak) as u64).expect("there are numbers");
        let (once, shared) = (self.positions(1, peak), self.positions(copies, peak));
        // An assembly of one organelle or chromosome has too little of the peak to say.
        if MOST_PER_TRACE as f64 * (once + shared + self.kmers(1, 2.0 * peak)) < self.kmers(0, peak) {
            return (peak, false);
        }
        if divergence(once, shared) < LEAST_BELIEVED_DIVERGENCE {
            return (copies as f64 * peak, false);
        }
        // One haplotype lacks as many alleles as it has, and has what both share once.
        if 2.0 * self.kmers(0, peak) > once && MOST_ALLELES_PER_SHARED * self.kmers(1, 2.0 * peak) > once {
            return (self.top_of(2.0 * peak), true);
        }
        let alleles = (self.kmers(0, peak / 2.0) - self.kmers(0, peak)).min(self.kmers(1, peak / 2.0));
        let is_very_heterozygous = divergence(alleles, self.size(peak) - alleles) > LEAST_BELIEVED_DIVERGENCE;
        (peak, is_very_heterozygous || divergence(once, shared) < MOST_HETEROZYGOSITY)
    }

    /// A peak that fits a size, with or without the copies of organelles. It is the assembly's if that does.
    fn peak_for_size(&self, size: f64, peak: f64, by_assembly: f64) -> Option<f64> {
        let misfit = |&depth: &f64| {
            let most =
                Window::of(&self.all, (depth * LEAST_RELATIVE_DEPTH) as u64..u64::MAX).occurrences as f64 / depth;
            let surplus = (0..MANY_COPIES.into()).map(|copies: usize| {
                let copies_of_one = copies.max(1) as f64;
                let deep =
                    Window::of(&self.by_copies[copies], (ORGANELLE_DEPTH * copies_of_one * depth) as u64..u64::MAX);
                deep.occurrences as f64 / depth - deep.kmers as f64 * copies_of_one
            });
            ((most - surplus.sum::<f64>()) / size).max(size / most).max(1.0)
        };
        let height = |depth: f64| Window::of(&self.all, (0.87 * depth).ceil() as u64..(1.15 * depth) as u64 + 1).kmers;
        let lacking = Window::all_from(&self.by_copies[0], LEAST_TRUSTED_COUNT).max_by_key(|it| it.kmers);
        let others = [0.25, 1.0 / 3.0, 0.5, 1.0, 2.0, 3.0, 4.0]
            .map(|it| it * peak)
            .into_iter()
            .chain(lacking.map(|it| self.top_of(it.depth())));
        let others = others.filter(|&it| it >= LEAST_DEPTH && MOST_PER_GIVEN_PEAK * height(it) >= height(peak));
        let best = others.min_by(|a, b| misfit(a).total_cmp(&misfit(b)));
        [by_assembly].into_iter().chain(best).find(|it| misfit(it) < MOST_MISFIT)
    }

    /// The size of a genome whose peak of one copy is at this depth.
    fn size(&self, peak: f64) -> f64 {
        let least = (peak * LEAST_RELATIVE_DEPTH) as u64;
        let counts = least..(1.5 * peak).max(peak + 3.0 * libm::sqrt(peak)) as u64 + 1;
        let [lacking, once] = [0, 1].map(|copies| Window::of(&self.by_copies[copies], counts.clone()));
        // Alleles lower the mean too. An assembly has as many of them as it lacks.
        let shortfall = |it: Window| (peak * it.kmers as f64 - it.occurrences as f64).max(0.0);
        let thinness = (shortfall(once) - shortfall(lacking)).max(0.0) / once.kmers.max(1) as f64;
        // If the assembly has both alleles, or hardly any of the genome, what it has once is not of one copy.
        let is_of_one_copy =
            self.kmers(1, peak) > self.kmers(1, peak / 2.0).max(self.kmers(0, peak) / MOST_PER_TRACE as f64);
        Window::of(&self.all, least..u64::MAX).occurrences as f64 / if is_of_one_copy { peak - thinness } else { peak }
    }
}

/// The counts that are nearer to a depth than to half or twice of it.
fn around(depth: f64) -> Range<u64> {
    (depth / SQRT_2).ceil() as u64..(depth * SQRT_2) as u64 + 1
}
