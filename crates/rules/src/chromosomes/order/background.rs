//! Estimates how often two stretches would touch if they were of two chromosomes.
//!
//! That varies about fivefold. Stretches touch more if they are equally far from their centromeres, of one compartment, or of one
//! subgenome. Whatever the cause, they then also touch the same stretches of third chromosomes. So the rate is read off a line, which is
//! fitted to the contacts and the *likeness* of pairs of bins.

use std::ops::Range;

use super::draft::Draft;
use super::layout::{Layout, Spot};

/// A typical scaffold has so many bins, unless all would then have more than so many.
const TYPICAL_BINS: i64 = 20;
const MOST_BINS: i64 = 400;
/// The line is fitted to about so many pairs.
const FITTED_PAIRS: usize = 10_000;
/// A pair counts with at most so many times the mean rate, since it may be of one chromosome.
const GREATEST_RATIO: f64 = 8.0;
/// It takes so many chromosomes, since a likeness leaves out three. A region lacks them too.
const LEAST_CHROMOSOMES: usize = 5;
/// Any two stretches may then be telomeres, which touch about so many times as often as by chance.
const TELOMERES_OVER_CHANCE: f64 = 3.0;

/// The scaffolds at one time, in bins.
pub(super) struct Background {
    spots: Vec<Spot>,
    /// The length and the bins of each. A short one has none.
    scaffolds: Vec<(i64, Range<usize>)>,
    /// The numbers of those that have any.
    binned: Vec<usize>,
    /// The mean rate of the contacts between two of those.
    pub mean: f64,
    slope: f64,
    /// The rate of two stretches that may be telomeres, if their likeness cannot show that.
    pub least: f64,
}

/// What a stretch touches.
pub(super) struct Reach {
    /// Its contacts with each bin.
    contacts: Vec<u32>,
    /// The scaffold that has its middle.
    own: usize,
}

impl Layout<'_> {
    pub(super) fn background(&self, draft: &Draft) -> Background {
        let lens = || self.scaffolds.iter().map(|it| it.len());
        let width = (self.n50() / TYPICAL_BINS).max(lens().sum::<i64>() / MOST_BINS).max(1);
        let bins_of = |end: &mut usize, len| Some((len, std::mem::replace(end, *end + (len / width) as usize)..*end));
        let scaffolds = Vec::from_iter(lens().scan(0, bins_of));
        let binned = (0..scaffolds.len()).filter(|&it| !scaffolds[it].1.is_empty()).collect();
        let mut background =
            Background { spots: self.spots.clone(), scaffolds, binned, mean: self.chance(), slope: 0.0, least: 0.0 };
        match self.has_most_of_genome() {
            true => background.fit(self),
            false => background.mean *= TELOMERES_OVER_CHANCE,
        }
        if draft.chromosomes() < LEAST_CHROMOSOMES {
            background.least = TELOMERES_OVER_CHANCE * self.chance();
        }
        background
    }
}

impl Background {
    fn fit(&mut self, layout: &Layout) {
        let mut bins = Vec::new();
        for &number in &self.binned {
            let (len, count) = (self.scaffolds[number].0, self.scaffolds[number].1.len() as i64);
            let places = (0..count).map(|bin| len * bin / count..len * (bin + 1) / count);
            bins.extend(places.map(|it| ((it.end - it.start) as f64, self.reach(layout, number, it))));
        }
        let pairs = (0..bins.len()).flat_map(|one| (0..one).map(move |other| [one, other]));
        let pairs = Vec::from_iter(pairs.filter(|&[one, other]| bins[one].1.own != bins[other].1.own));
        let rate = |[one, other]: [usize; 2]| f64::from(bins[one].1.contacts[other]) / (bins[one].0 * bins[other].0);
        let mean = pairs.iter().map(|&it| rate(it)).sum::<f64>() / pairs.len().max(1) as f64;
        if mean == 0.0 {
            return;
        }
        let [mut products, mut squares] = [0.0; 2];
        for &[one, other] in pairs.iter().step_by(pairs.len().div_ceil(FITTED_PAIRS)) {
            let likeness = self.likeness(&bins[one].1, &bins[other].1);
            products += likeness * ((rate([one, other]) / mean).min(GREATEST_RATIO) - 1.0);
            squares += likeness * likeness;
        }
        // The scaffolds may all be of one chromosome.
        self.mean = mean.min(self.mean);
        self.slope = if products > 0.0 { products / squares } else { 0.0 };
    }

    /// That of a stretch of a present scaffold.
    pub fn reach(&self, layout: &Layout, number: usize, places: Range<i64>) -> Reach {
        let mut contacts = vec![0; self.scaffolds.last().map_or(0, |it| it.1.end)];
        let own = self.spots[layout.part_at(number, places.start.midpoint(places.end))].scaffold as usize;
        for (scaffold, place) in layout.far_ends(number, places, &self.spots) {
            let (len, bins) = &self.scaffolds[scaffold];
            if !bins.is_empty() {
                contacts[bins.start + (place * bins.len() as i64 / len) as usize] += 1;
            }
        }
        Reach { contacts, own }
    }

    /// How much more often than by chance a contact of one stretch and one of another lead to the same bin of a third scaffold. The
    /// scaffold in which they do so most may be of their own chromosome, and does not count.
    fn likeness(&self, one: &Reach, other: &Reach) -> f64 {
        let (mut all, mut top) = ([0.0; 4], (-1.0, [0.0; 4]));
        for &third in self.binned.iter().filter(|&&it| it != one.own && it != other.own) {
            let (len, bins) = (self.scaffolds[third].0 as f64, &self.scaffolds[third].1);
            let both = one.contacts[bins.clone()].iter().zip(&other.contacts[bins.clone()]);
            let add =
                |[ones, others, products]: [u64; 3], (one, other)| [ones + one, others + other, products + one * other];
            let [ones, others, products] =
                both.map(|(&one, &other)| (u64::from(one), u64::from(other))).fold([0; 3], add);
            let sums = [len, ones as f64, others as f64, products as f64 * bins.len() as f64 / len];
            all = std::array::from_fn(|at| all[at] + sums[at]);
            top = if sums[3] / len > top.0 { (sums[3] / len, sums) } else { top };
        }
        let [len, ones, others, products] = std::array::from_fn(|at| all[at] - top.1[at]);
        if ones * others > 0.0 { products * len / (ones * others) - 1.0 } else { 0.0 }
    }

    /// The rate of the contacts between two stretches, if they are of two chromosomes.
    pub fn rate(&self, one: &Reach, other: &Reach) -> f64 {
        self.mean * (1.0 + self.slope * self.likeness(one, other).max(0.0))
    }
}
