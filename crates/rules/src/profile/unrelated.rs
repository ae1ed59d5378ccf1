//! Finds unrelated sequence whose peak runs into the genome's, so that no valley shows it to be [foreign](Foreign).
//!
//! It is fitted as one more peak, beside the alleles that the pairs allow. Once that peak is taken out of the spectrum, the rest is
//! read as usual. Uneven coverage makes such a peak too, so it takes a given size.

use thresh_dna::Spectrum;

use super::copies::Reading;
use super::mixture::Mixture;
use super::peaks::Foreign;
use super::{GenomeProfile, Sample};
use crate::peak::Window;

/// The depths at which it is looked for, as shares of the genome's. The first is tried alone, which is enough for most samples.
const DEPTHS: [f64; 6] = [0.46, 0.28, 0.34, 0.4, 0.52, 0.58];
/// With a smaller share of the true occurrences, it moves no estimate far.
const LEAST_SHARE: f64 = 0.05;
/// A fit that is not so many times as deep as another has found the same peak.
const LEAST_RATIO_OF_PEAKS: f64 = 1.6;
/// A smaller share of the true occurrences at a greater depth is that of repeats.
const LEAST_HIDDEN_SHARE: f64 = 0.2;
/// Unrelated sequence that hides a genome's peak leaves it about this share of the reads.
const USUAL_OWN_SHARE: f64 = 0.85;

impl Sample<'_> {
    /// The profiles in which a peak's genome has unrelated sequence beside it. It takes a given size to choose one.
    pub(super) fn possibly_beside(&self, peak: Window) -> impl Iterator<Item = GenomeProfile> {
        let fits = self.tops(peak).into_iter().filter_map(|top| self.fit_beside(top));
        fits.flat_map(|fit| self.profiles_beside(fit))
    }

    /// The profiles at the depth that a given size implies, if that is well above the `plain` profile's. Where coverage is uneven, the
    /// genome is a mere shoulder of the peak that its alleles or a contaminant make.
    pub(super) fn hidden_above(&self, peak: Window, plain: GenomeProfile, size: f64) -> Vec<GenomeProfile> {
        let (depth, foreign) = (self.depth_of(plain), self.foreign_below(peak));
        if self.pairs.is_none() || plain.size < size {
            return Vec::new();
        }
        let implied = depth * plain.size / size;
        let is_there = |fit: &Mixture| fit.depth > LEAST_RATIO_OF_PEAKS * depth && fit.single() > LEAST_HIDDEN_SHARE;
        let least_count = foreign.map_or(self.end_of_errors, |it| it.end);
        let alone = Some(Mixture::fit(&self.spectrum, implied, least_count, self.even_pairs())).filter(is_there);
        let beside = self.fit_beside(USUAL_OWN_SHARE * implied).filter(is_there);
        let alone = alone.map(|fit| self.profile(Reading { fit, copies: None }, foreign));
        alone.into_iter().chain(beside.into_iter().flat_map(|fit| self.profiles_beside(fit))).collect()
    }

    /// Where the genome's peak could be, given one that may be of its alleles and the unrelated sequence together.
    fn tops(&self, peak: Window) -> [f64; 2] {
        let windows = Window::all_from(&self.spectrum, (0.8 * peak.depth()) as u64);
        let top = windows.take_while(|it| it.depth() < 2.6 * peak.depth()).max_by_key(|it| it.occurrences);
        [top.unwrap_or(peak).depth(), 1.6 * peak.depth()]
    }

    fn fit_beside(&self, top: f64) -> Option<Mixture> {
        let pairs = self.even_pairs()?;
        let mut fits = DEPTHS.into_iter().map(|share| Mixture::fit_beside(&self.spectrum, top, share * top, pairs));
        let first = fits.next().filter(|&fit| self.share_of(fit) >= LEAST_SHARE)?;
        let best = fits.fold(first, |best, fit| if fit.misfit < best.misfit { fit } else { best });
        Some(best).filter(|fit| fit.unrelated.depth < 0.65 * fit.depth && self.share_of(*fit) >= LEAST_SHARE)
    }

    fn share_of(&self, fit: Mixture) -> f64 {
        fit.unrelated.kmers * fit.unrelated.depth / (self.spectrum.occurrences() as f64 * (1.0 - fit.erroneous))
    }

    /// The profiles of what is left if the unrelated k-mers are taken for errors, the likeliest first.
    fn profiles_beside(&self, fit: Mixture) -> Vec<GenomeProfile> {
        let (mut spectrum, mut foreign) = (Spectrum::default(), Foreign { end: 0, kmers: 0.0, occurrences: 0.0 });
        for (count, kmers) in self.spectrum.rows() {
            let unrelated = (fit.unrelated.at(count).round() as u64).min(kmers);
            spectrum.add(count, kmers - unrelated);
            spectrum.add(1, count * unrelated);
            foreign.kmers += unrelated as f64;
            foreign.occurrences += (count * unrelated) as f64;
            if 2 * unrelated > kmers && (count as f64) < 0.8 * fit.depth {
                foreign.end = count + 1;
            }
        }
        let rest = Sample { spectrum, pairs: self.pairs.clone(), ..*self };
        let profile = |mut reading: Reading| {
            reading.fit.least_true_count = reading.fit.least_true_count.max(foreign.end);
            rest.profile(reading, Some(foreign))
        };
        let mut readings = rest.readings_from(fit.depth, 0);
        // The fit has left as many k-mers to the alleles as their pairs allow, which overstates their divergence.
        readings.sort_by_key(|it| it.fit.depth < 0.75 * fit.depth);
        readings.into_iter().map(profile).collect()
    }
}
