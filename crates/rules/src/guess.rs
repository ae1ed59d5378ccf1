//! Guesses the depth of one copy of the genome from the [sampled](crate::Sampling) k-mers, before any is assembled.
//!
//! It is the depth that most 31-mers have, unless those are alleles. The reads of a diploid are like those of an inbred tetraploid
//! of twice its size, so two copies are taken for haplotypes up to a divergence of about 1.4%, and for subgenomes beyond that.
//! Subgenomes that differ unevenly share far more k-mers than their divergence suggests, and are known by a thinner peak.
//!
//! The guess chooses the [rounds](crate::Series), and the last graph [checks](crate::Check) it. No reported figure comes
//! from it.

use std::ops::Range;

use libm::pow;
use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::MateLengths;
use crate::depths::{Depths, LEAST_PEAK, poisson};
use crate::peak::{AMPLE_COUNT, LEAST_MIN_COUNT, SpectrumPeak, Totals};

/// The second k serves reads that are too short or too thin for a peak at the first.
const KS: [usize; 2] = [31, 21];
/// Two copies that seem to differ at a greater share of their bases are taken for subgenomes.
const GREATEST_HETEROZYGOSITY: f64 = 0.015;
/// Deeper k-mers may be an organelle's, which has no alleles.
const MOST_REPEAT_COPIES: f64 = 50.0;
/// No greater share of a haplotype's k-mers is taken for alleles.
const MOST_ALLELES: f64 = 0.99;
/// Most rarer k-mers are errors, however uneven the coverage is.
const LEAST_THIN_COUNT: u64 = 4;
/// Greater counts lie closer together by their ratio, which moves the peak of a Poisson distribution up by so much.
const SHIFT_OF_PEAK: f64 = 0.5;
/// A peak is that of a guessed depth if their ratio is in this range.
const AT_PEAK: Range<f64> = 0.83..1.2;
/// Two haplotypes differ by at most so many times their divergence [beside shared k-mers](Guess::divergences).
const MOST_CROWDING: f64 = 4.0;

/// A peak that is taken for the k-mers of single subgenomes, below the peak of those that all share.
struct OwnPeak {
    /// How many times as deep the shared peak is. In thin reads the two draw each other nearer.
    ratios: Range<f64>,
    /// Its least height, if that of the shared peak is one.
    least_height: f64,
    /// The least divergence [beside shared k-mers](Guess::divergences). A contaminant makes a peak too, but adds nothing to that.
    least_divergence: f64,
    /// The least ratio of the whole divergence to that one.
    least_crowding: f64,
    /// Whether the subgenomes must show [alleles of their own](Guess::has_alleles_below), which haplotypes cannot have.
    needs_alleles: bool,
}

/// Those of two subgenomes and of three. The alleles of a hybrid of rice reach a height of 0.7 and a crowding of 2.6. Those
/// of a triploid of 1% reach a height of 0.5. `journal/uneven-subgenomes.md` has the figures.
const OWN_PEAKS: [OwnPeak; 3] = [
    OwnPeak {
        ratios: 1.7..2.2,
        least_height: 0.76,
        least_divergence: 0.002,
        least_crowding: 1.9,
        needs_alleles: false,
    },
    OwnPeak { ratios: 1.7..2.2, least_height: 0.6, least_divergence: 0.006, least_crowding: 0.0, needs_alleles: true },
    OwnPeak { ratios: 2.4..3.4, least_height: 0.6, least_divergence: 0.005, least_crowding: 0.0, needs_alleles: false },
];
/// Subgenomes with alleles have at least this whole divergence. Below it, a quarter of the depth is more often due to GC bias.
const LEAST_DIVERGENCE_WITH_ALLELES: f64 = 0.01;
/// Their alleles have this share of the occurrences of 31-mers, which takes a heterozygosity of about 0.1%.
const LEAST_SHARE_OF_ALLELES: f64 = 0.015;
/// Such a peak is looked for only if the shared k-mers have this depth at k=63. In thinner reads, evenly spread alleles seem to crowd together.
const LEAST_SHARED_DEPTH: f64 = 12.0;
/// One wide peak is taken for [uneven reads](Guess::of_uneven_reads) only from this depth on. In thinner reads, the peaks of a
/// genome and a contaminant run together too, and their fullest point is thinner than the genome.
const LEAST_UNEVEN_DEPTH: f64 = 9.0;

/// What is known of the reads before their k-mers are counted.
pub struct ReadFacts<'a> {
    /// The number of reads.
    pub reads: u64,
    /// The number of pairs among them. Each is two reads.
    pub pairs: u64,
    /// The lengths of their mates.
    pub mates: MateLengths,
    /// The exact number of k-mer occurrences in the reads, at a given k.
    pub occurrences: &'a dyn Fn(usize) -> u64,
    /// The spectrum of the [sampled](crate::Sampling) k-mers, at a given k. Its counts are exact, so it has the shape of
    /// the whole spectrum, with fewer k-mers. It may be called only if [`crate::Options::needs_sample`].
    pub sampled_spectrum: &'a dyn Fn(usize) -> Spectrum,
}

impl ReadFacts<'_> {
    /// The mean number of k-mers in the reads that have any, or zero if none has.
    pub fn kmers_per_read(occurrences: impl Fn(usize) -> u64, k: usize) -> u64 {
        // Each such read has one k-mer more than it has (k+1)-mers.
        occurrences(k).checked_div(occurrences(k) - occurrences(k + 1)).unwrap_or(0)
    }

    /// How often most reads were given. If it is twice, more errors have a count of two than of one, which chance cannot do.
    pub(crate) fn times_given(&self) -> u64 {
        let spectrum = (self.sampled_spectrum)(KS[1]);
        1 + u64::from(spectrum.at(2) > spectrum.at(1).max(4 * spectrum.at(3) + 40))
    }

    /// The sampled spectrum that there would be if each read had been given once.
    pub(crate) fn spectrum(&self, k: usize) -> Spectrum {
        let (mut spectrum, times) = (Spectrum::default(), self.times_given());
        (self.sampled_spectrum)(k).rows().for_each(|(count, kmers)| spectrum.add(count.div_ceil(times), kmers));
        spectrum
    }

    /// The share of the occurrences that are of k-mers from more than one read. Nearly all others hold an error.
    pub(crate) fn sound_share(&self, k: usize) -> f64 {
        let spectrum = self.spectrum(k);
        1.0 - spectrum.at(1) as f64 / (spectrum.occurrences() + 1) as f64
    }

    /// The number of those occurrences. The depth of any sequence is in proportion to it at every k, however long the reads
    /// are and wherever their errors lie.
    fn sound_occurrences(&self, k: usize) -> f64 {
        self.sound_share(k) * (self.occurrences)(k) as f64 / self.times_given() as f64
    }
}

/// The depth of one copy at every k, as it would be if each read had been given once.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Guess {
    /// The bases that the reads would cover at that depth. It counts each copy of an organelle, and any contaminant.
    pub size: f64,
}

impl Guess {
    /// Gives `None` if no peak stands clear of the errors, as at very low coverage.
    pub fn of(facts: &ReadFacts) -> Option<Self> {
        let guess = KS.into_iter().find_map(|k| Some(Self::at(facts, k, Self::depth_in(&facts.spectrum(k), k)?)))?;
        Some(guess.of_one_subgenome(facts).or_else(|| guess.of_uneven_reads(facts)).unwrap_or(guess))
    }

    /// The guess of a user who says that one copy is covered so many times, in tenths. A peak of about that depth says it more exactly.
    pub(crate) fn stated(facts: &ReadFacts, coverage_tenths: u64) -> Option<Self> {
        let (k, kmers) = (KS[1], (facts.occurrences)(KS[1]));
        let bases = kmers + (k as u64 - 1) * (kmers - (facts.occurrences)(k + 1));
        let depth = Self { size: 10.0 * bases as f64 / coverage_tenths as f64 }.depth(facts, k);
        let mut peaks = Depths::new(&facts.spectrum(k), 1).peaks(|_| 1.0).into_iter().map(|it| it.0 - SHIFT_OF_PEAK);
        (depth > 0.0).then(|| Self::at(facts, k, peaks.find(|peak| AT_PEAK.contains(&(peak / depth))).unwrap_or(depth)))
    }

    /// The right guess, if this one has taken the thinner half of one wide peak for alleles. Those would take a greater share of the
    /// k-mers at a greater k.
    fn of_uneven_reads(self, facts: &ReadFacts) -> Option<Self> {
        if self.depth(facts, 2 * KS[0] + 1) < LEAST_UNEVEN_DEPTH {
            return None;
        }
        let (depths, guessed) = (Depths::new(&facts.spectrum(KS[0]), 1), self.depth(facts, KS[0]));
        let fullest = depths.fullest(AMPLE_COUNT as f64)? - SHIFT_OF_PEAK;
        let has_peak = depths.peaks(|_| 1.0).iter().any(|it| AT_PEAK.contains(&((it.0 - SHIFT_OF_PEAK) / guessed)));
        let (whole, beside_shared) = self.divergences(facts);
        let has_alleles = whole <= MOST_CROWDING * beside_shared?;
        (!has_peak && !has_alleles && (LEAST_PEAK..guessed).contains(&fullest)).then(|| Self::at(facts, KS[0], fullest))
    }

    /// The right guess, if this one has the depth of what two or three subgenomes share.
    fn of_one_subgenome(self, facts: &ReadFacts) -> Option<Self> {
        if self.depth(facts, 2 * KS[0] + 1) < LEAST_SHARED_DEPTH {
            return None;
        }
        let (depths, shared) = (Depths::new(&facts.spectrum(KS[0]), 1), self.depth(facts, KS[0]));
        let (whole, Some(beside_shared)) = self.divergences(facts) else { return None };
        let shared_height = depths.near(shared + SHIFT_OF_PEAK, |_| 1.0);
        let has_alleles = whole >= LEAST_DIVERGENCE_WITH_ALLELES && self.has_alleles_below(facts);
        let is_own = |&(depth, height): &(f64, f64)| {
            OWN_PEAKS.iter().any(|it| {
                it.ratios.contains(&(shared / depth))
                    && height >= it.least_height * shared_height
                    && beside_shared >= it.least_divergence
                    && whole >= it.least_crowding * beside_shared
                    && (has_alleles || !it.needs_alleles)
            })
        };
        let peaks = depths.peaks(|_| 1.0).into_iter().map(|(depth, height)| (depth - SHIFT_OF_PEAK, height));
        // A thinner contaminant leaves only a shoulder of the peak of three subgenomes.
        let [third, half] =
            [3.0, 2.0].map(|copies| (shared / copies, depths.near(shared / copies + SHIFT_OF_PEAK, |_| 1.0)));
        let shoulder = (third.1 > 1.3 * half.1).then_some(third);
        // So do the alleles of two.
        peaks
            .chain(shoulder)
            .chain(has_alleles.then_some(half))
            .filter(|it| it.0 > LEAST_PEAK)
            .find(is_own)
            .map(|(depth, _)| Self::at(facts, KS[0], depth))
    }

    /// Whether many k-mers have a quarter of this depth, and are alleles. Twice the k has about twice the share of those, and the same
    /// share of a contaminant. Uneven coverage makes thin k-mers too, but also fills the valley between the two peaks above them.
    fn has_alleles_below(self, facts: &ReadFacts) -> bool {
        let (depths, shared) = (Depths::new(&facts.spectrum(KS[0]), 1), self.depth(facts, KS[0]));
        let [valley, whole] = [0.75, 1.0].map(|it| depths.near(it * shared + SHIFT_OF_PEAK, |_| 1.0));
        let (share, at_greater_k) = self.at_two_ks(facts, KS[0], share_at_a_quarter);
        valley < 0.87 * whole && share >= LEAST_SHARE_OF_ALLELES && at_greater_k.is_some_and(|it| it >= 1.5 * share)
    }

    /// The depth of one copy in a spectrum at a small k.
    pub fn depth_in(spectrum: &Spectrum, k: usize) -> Option<f64> {
        let depths = Depths::new(spectrum, 1);
        let fullest = Some(depths.fullest(AMPLE_COUNT as f64)? - SHIFT_OF_PEAK).filter(|&depth| depth > LEAST_PEAK)?;
        // The occurrences of the fullest peak itself are most at a count that is greater by one and a half.
        let twice = depths.peaks(|depth| depth).into_iter().find(|it| (1.2..2.4).contains(&((it.0 - 1.5) / fullest)));
        let shared = twice.map(|(depth, occurrences)| occurrences / depths.near(depth, |_| 1.0));
        Some(shared.filter(|&it| per_base(shared_kmers(&depths, it), k) < GREATEST_HETEROZYGOSITY).unwrap_or(fullest))
    }

    /// The guess by which one copy has this depth at `k`.
    pub(crate) fn at(facts: &ReadFacts, k: usize, depth: f64) -> Self {
        Self { size: facts.sound_occurrences(k) / depth }
    }

    /// The mean count of a k-mer of one copy. In a heterozygous sample, this is that of a k-mer that both haplotypes have.
    pub(crate) fn depth(self, facts: &ReadFacts, k: usize) -> f64 {
        facts.sound_occurrences(k) / self.size
    }

    /// A small k at which the genome has a peak.
    fn small_k(self, facts: &ReadFacts) -> usize {
        KS[usize::from(self.depth(facts, KS[0]) < LEAST_PEAK)]
    }

    fn has_second_k(self, facts: &ReadFacts, k: usize) -> bool {
        self.depth(facts, 2 * k + 1) >= 2.0 * LEAST_PEAK
    }

    /// Gives a figure of the sampled k-mers at `k`, and that at 2k + 1 if the reads are deep enough for it. Uneven coverage and
    /// contaminants can pass for similar copies at one k, but only those change with k.
    fn at_two_ks<T>(self, facts: &ReadFacts, k: usize, figure: impl Fn(&Depths, f64) -> T) -> (T, Option<T>) {
        let at = |k| figure(&Depths::new(&facts.spectrum(k), 1), self.depth(facts, k));
        (at(k), self.has_second_k(facts, k).then(|| at(2 * k + 1)))
    }

    /// Whether half of the genome has one copy at a small k, nearly as much as at a greater one, and it has no subgenomes that share much of the rest.
    pub(crate) fn is_mostly_unique(self, facts: &ReadFacts) -> bool {
        let by_copies = |depths: &Depths, copy| [0.25..1.6, 1.6..3.5, 3.5..1e9].map(|it| occurrences(depths, copy, it));
        // The peak of thin reads is so wide that it passes for subgenomes, unless a lesser k leaves room for a second.
        let k = KS.into_iter().find(|&k| self.has_second_k(facts, k)).unwrap_or(self.small_k(facts));
        let ([one, few, many], longer) = self.at_two_ks(facts, k, by_copies);
        let has_subgenomes = 4.0 * few > one && longer.is_none_or(|it| it[1] / it[0] < 0.75 * few / one);
        // The copies of old repeats differ, but a small k does not tell them apart. A deep molecule weighs the same at any k.
        let share_of_one = |[one, few, many]: [f64; 3]| one / (one + few + many);
        let needs_greater_k = longer.is_some_and(|it| share_of_one([one, few, many]) < 0.85 * share_of_one(it));
        one >= few + many && !has_subgenomes && !needs_greater_k
    }

    /// Roughly, the share of the bases at which two haplotypes differ.
    pub fn heterozygosity(self, facts: &ReadFacts) -> f64 {
        let k = self.small_k(facts);
        // Three or four haplotypes can have more alleles than two could. They are measured by what all of them share.
        if let ((_, Some(of_two)), (deep, Some(longer))) =
            (self.at_two_ks(facts, k, shared_kmers), self.at_two_ks(facts, k, deep_share))
            && of_two <= 1.0 - MOST_ALLELES
        {
            return MOST_CROWDING * per_base((longer / deep).min(1.0), k + 1);
        }
        let (whole, beside_shared) = self.divergences(facts);
        whole.min(beside_shared.unwrap_or(1.0))
    }

    /// That share in the whole genome, and beside the k-mers that both have, if the reads are deep enough to show that. The second is
    /// the smaller if the differences crowd together.
    fn divergences(self, facts: &ReadFacts) -> (f64, Option<f64>) {
        let k = self.small_k(facts);
        let (shared, longer) = self.at_two_ks(facts, k, shared_kmers);
        (per_base(shared, k), longer.map(|it| per_base((it / shared).min(1.0), k + 1)))
    }

    /// The genome's peak at some k. A contaminant or the errors of a deep molecule fill the valley before it or move that, so it
    /// is put where a clean sample of this coverage has it.
    pub(crate) fn peak(self, facts: &ReadFacts, k: usize) -> SpectrumPeak {
        let (spectrum, depth) = (facts.spectrum(k), self.depth(facts, k));
        let kmers = Totals::of(&spectrum, least_count(&spectrum, depth)..=(2.0 * depth + 1.5) as u64);
        let coverage_tenths =
            (10 * kmers.occurrences).checked_div(kmers.kmers).map_or((10.0 * depth) as u64, |it| it as u64);
        SpectrumPeak { valley: ((coverage_tenths + 20) / 40).min((coverage_tenths / 10).isqrt()), coverage_tenths }
    }

    /// The coverage of the thinner part of that peak, in tenths, if it is wider than chance alone would make it. That is so
    /// if many k-mers belong to one haplotype, or if coverage is uneven, and it is those k-mers that leave gaps.
    pub(crate) fn thinner_tenths(self, facts: &ReadFacts, k: usize) -> u64 {
        let (spectrum, depth) = (facts.spectrum(k), self.depth(facts, k));
        // A sixth of the k-mers of one peak lie more than a standard deviation below its mean, and the variance of a
        // count is its mean. Each count stands for the tenths that round to it.
        let of_counts_from = |least| {
            let (sixth, mut passed) = (spectrum.at_least(least) / 6, 0);
            let low = spectrum.rows_in(least..).find_map(|(count, kmers)| {
                passed += kmers;
                (passed > sixth).then(|| 10 * count + 5 - 10 * (passed - sixth) / kmers)
            });
            low.map_or(u64::MAX, |tenths| tenths + (10 * tenths).isqrt() + 5)
        };
        let valley = least_count(&spectrum, depth);
        let of_peak = self.peak(facts, k).coverage_tenths.min(of_counts_from(valley));
        // If errors recur this often, they also reach the counts before the valley.
        if 4 * spectrum.at(LEAST_MIN_COUNT) > spectrum.at_least(valley) {
            return of_peak;
        }
        // Thin stretches and GC bias put more k-mers before the valley. So does a contaminant, which must not lower k by much.
        let with_thin = of_counts_from(valley.min(LEAST_THIN_COUNT.max((0.15 * depth) as u64)));
        with_thin.clamp(3 * of_peak / 4, of_peak)
    }
}

/// The share of the occurrences that are of k-mers with a quarter of the `shared` depth. The counts are fitted by a mixture of Poisson
/// distributions, since neighbouring peaks overlap. Most k-mers of a lesser count than three are errors, so those are not seen.
fn share_at_a_quarter(depths: &Depths, shared: f64) -> f64 {
    let (means, seen) =
        ([0.25, 0.5, 0.75, 1.0, 1.5].map(|it| it * shared), depths.only(|count| (3.0..2.0 * shared).contains(&count)));
    let unseen = means.map(|mean| (0..3).map(|count| poisson(count.into(), mean)).sum::<f64>());
    let refit = |kmers: [f64; 5], _| {
        std::array::from_fn(|own| {
            let expected = |count, at: usize| kmers[at] * poisson(count, means[at]);
            kmers[own] * unseen[own]
                + seen.sum(|count| expected(count, own) / (0..5).map(|at| expected(count, at)).sum::<f64>())
        })
    };
    let kmers = (0..100).fold([1.0; 5], refit);
    kmers[0] * means[0] / kmers.iter().zip(means).map(|(kmers, mean)| kmers * mean).sum::<f64>()
}

/// The occurrences of the k-mers that have so many times the depth of one copy. A count stands for the depths that round to it.
fn occurrences(depths: &Depths, copy: f64, copies: Range<f64>) -> f64 {
    depths.sum(|count| count * ((count + 0.5).min(copies.end * copy) - (count - 0.5).max(copies.start * copy)).max(0.0))
}

/// The share of a haplotype's k-mers that the other has too, if one copy has this depth. Where a k-mer is heterozygous in unique sequence, both of its
/// alleles have half of the depth. In a repeat only the new allele has, since other copies share the old one.
fn shared_kmers(depths: &Depths, copy: f64) -> f64 {
    let [lowest, unique, all] = [0.5, 1.45, MOST_REPEAT_COPIES].map(|most| occurrences(depths, copy, 0.25..most));
    // The upper half of the peak of the alleles runs into the next one, so the lower half stands for both.
    let alleles = unique.min(2.3 * lowest);
    let refine =
        |share: f64, _| (2.0 * alleles / (1.0 + all + all.min((unique - alleles) / (1.0 - share)))).min(MOST_ALLELES);
    1.0 - (0..10).fold(0.0, refine)
}

/// The share of the occurrences that are too deep for alleles, if one copy has this depth.
fn deep_share(depths: &Depths, copy: f64) -> f64 {
    let [deep, all] = [0.75, 0.0].map(|least| occurrences(depths, copy, least..MOST_REPEAT_COPIES));
    (1.0 + deep) / (1.0 + all)
}

/// The rate of differences for each base that leaves this share of the k-mers untouched.
fn per_base(shared: f64, k: usize) -> f64 {
    1.0 - pow(shared, 1.0 / k as f64)
}

/// The count at which a spectrum is lowest below the peak of a genome. Most rarer k-mers are errors or foreign.
fn least_count(spectrum: &Spectrum, depth: f64) -> u64 {
    let [first, last] = [0.15 * depth, 0.65 * depth - 1.0].map(|count| LEAST_MIN_COUNT.max(count as u64));
    let height = |count: u64| Totals::of(spectrum, count..=count + count / 4).kmers / u128::from(count / 4 + 1);
    (first..=last).step_by(1 + first as usize / 8).min_by_key(|&count| height(count)).unwrap_or(first)
}
