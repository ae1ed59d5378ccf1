//! Chooses the k and the solid threshold of each round, as far as the user does not give them.
//!
//! A greater k tells more repeats apart, but fewer reads contain each k-mer. Pairs tell repeats apart and bridge short gaps
//! themselves, so they need only one round, into which the stretches that are read thinly are carried. Those come from
//! [piles](crate::piles), or in a mostly unique genome with few alleles from a round at a small k. For single
//! reads there are at most three rounds. The first has a k that is small enough for ample coverage, or for thin stretches
//! if the later ones have that. The middle one has the greatest k that still leaves few gaps. The last has the greatest k whose gaps
//! can be filled by carried and rescued k-mers.
//!
//! In this file, `occurrences(k)` is the number of k-mers in the reads, counted with repetition.

use serde::{Deserialize, Serialize};
use thresh_dna::GREATEST_K;

use crate::check::is_same_peak;
use crate::depths::LEAST_PEAK;
use crate::piles::{MARK_LENGTH, Piling};
use crate::thresholds::{GAP_FILLING_K, is_thin};
use crate::trusted::LEAST_TRUSTED_COUNT;
use crate::{Guess, Haplotypes, LEAST_MIN_COUNT, Options, ReadFacts, RoundSpec, SpectrumPeak};

const LEAST_K: usize = 15;
const GREATEST_FIRST_K: usize = 63;
/// The default k for `--unitigs`, which is the one that other tools for building unitigs use.
const UNITIGS_K: usize = 31;

/// A graph for pairs needs this k-mer coverage, in tenths, and a further 8x for every 100 bases of k.
const PAIRED_COVERAGE_TENTHS: u64 = 20;
/// Beside piles, it needs this percentage of the coverage of their marks.
const LEAST_PERCENT_OF_MARKS: u64 = 33;
/// The least k-mer coverage, in tenths, that leaves few gaps.
const MIDDLE_COVERAGE_TENTHS: u64 = 80;
/// The least k-mer coverage, in tenths, whose gaps can be filled.
const LAST_COVERAGE_TENTHS: u64 = 40;
/// The least share of a haplotype's k-mers that the other must have too, if the two are to be collapsed.
const LEAST_SHARED_KMERS: f64 = 1.0 / 3.0;
/// With a smaller k, the piece of a lone allele is too short to be written as a contig.
const LEAST_K_FOR_ALLELES: usize = 51;
/// An inbred sample often seems so heterozygous by chance.
const LEAST_HETEROZYGOSITY: f64 = 0.0003;
/// Even with repeats and patchy coverage, it seldom reaches this.
const FEW_ALLELES: f64 = 0.0015;
/// With so many heterozygous sites in a k-mer of the last round, too few unitigs of a small k are long enough to be carried into it.
const MANY_SITES_PER_KMER: f64 = 0.4;
/// The shape of a thinner peak is lost among the errors.
const LEAST_MEASURED_DEPTH: f64 = 5.0;
/// A mate that is shorter than k places no read. But a smaller k than this loses more than such mates gain.
const LEAST_K_FOR_MATES: usize = 31;
/// A round that raises k by less than this gains too little to be worth its time.
const LEAST_RISE: usize = 12;

/// The rounds of an assembly, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Series {
    /// The rounds that build the graph in which pairs are used, or `None` if there are no pairs to use.
    pub with_pairs: Option<Vec<RoundSpec>>,
    /// The rounds for single reads, and for pairs that turn out to be [unusable](crate::pairs::Unusable). There is at
    /// least one.
    pub without_pairs: Vec<RoundSpec>,
}

impl Series {
    /// Chooses the rounds by the early guess.
    pub fn choose(options: &Options, facts: &ReadFacts) -> Self {
        let guess =
            || options.copy_depth_tenths.map_or_else(|| Guess::of(facts), |tenths| Guess::stated(facts, tenths));
        let choice = Choice { options, facts, guess: options.needs_sample().then(guess).flatten() };
        Self {
            with_pairs: (facts.pairs > 0 && !options.unitigs).then(|| choice.rounds(true)),
            without_pairs: choice.rounds(false),
        }
    }

    /// The rounds that replace the `guessed` ones, if the graph of their last has [shown](crate::Check) another depth of one
    /// copy, which is given in tenths. They are not checked again. Only the last differs, unless that depth calls for a quite different k.
    pub fn corrected(
        options: &Options,
        facts: &ReadFacts,
        guessed: &[RoundSpec],
        has_pairs: bool,
        copy_tenths: u64,
    ) -> Option<Vec<RoundSpec>> {
        let (last, earlier) = guessed.split_last()?;
        let (times, depth) = (facts.times_given() as f64, copy_tenths as f64 / 10.0);
        // Without a guess, the rounds are those for reads that are too thin to make a peak.
        let stands =
            last.copy_tenths.map_or(is_same_peak(depth.min(times * LEAST_PEAK), depth), |it| it == copy_tenths);
        if stands || (facts.occurrences)(last.k) == 0 {
            return None;
        }
        let choice = Choice { options, facts, guess: Some(Guess::at(facts, last.k, depth / times)) };
        let (anew, mended) = (choice.rounds(has_pairs), choice.round(last.k));
        if anew.last()?.k.abs_diff(last.k) >= LEAST_RISE {
            return Some(anew);
        }
        let is_alone = has_pairs && earlier.is_empty() && options.ks.is_empty();
        Some([earlier, &[if is_alone { choice.with_piles(mended) } else { mended }]].concat())
    }

    /// The round that runs first.
    pub fn first_round(&self) -> RoundSpec {
        self.with_pairs.as_ref().unwrap_or(&self.without_pairs)[0]
    }
}

/// All that the choice depends on.
struct Choice<'a> {
    options: &'a Options,
    facts: &'a ReadFacts<'a>,
    guess: Option<Guess>,
}

impl Choice<'_> {
    fn rounds(&self, has_pairs: bool) -> Vec<RoundSpec> {
        let first = self.options.first_k(self.facts.occurrences);
        let is_mostly_paired = has_pairs && 4 * self.facts.pairs >= self.facts.reads;
        let ks = match self.guess {
            _ if !self.options.ks.is_empty() => self.options.ks.clone(),
            Some(guess) if is_mostly_paired => return self.rounds_with_pairs(guess, self.k_with_pairs(guess, first)),
            Some(guess) => self.ks_without_pairs(guess, first),
            None if is_mostly_paired => vec![first.min(GAP_FILLING_K)],
            None => vec![first],
        };
        ks.into_iter().map(|k| self.round(k)).collect()
    }

    /// Any real library has stretches that are read too thinly for a great k, and that no pair spans. A round at a small k covers them
    /// best. But only unitigs of at least the last k are carried, and among subgenomes and repeats a small k makes none so long.
    /// Nor does it among many alleles. Piles do as well there as any round does, for far less, unless the whole sample is thin.
    fn rounds_with_pairs(&self, guess: Guess, k: usize) -> Vec<RoundSpec> {
        let has_many_alleles = guess.heterozygosity(self.facts) * k as f64 >= MANY_SITES_PER_KMER;
        let needs_piles = has_many_alleles && !is_thin(self.round(k).copy_tenths);
        if guess.is_mostly_unique(self.facts) && k >= GAP_FILLING_K + LEAST_RISE && !needs_piles {
            return vec![self.round(GAP_FILLING_K), self.with_gaps_filled(self.round(k))];
        }
        // What is just too deep for a pile must be deep enough for the graph.
        let percent_at = self.coverage_from(MARK_LENGTH, 100);
        let keeps_enough = |k| k <= MARK_LENGTH || percent_at(k) >= LEAST_PERCENT_OF_MARKS;
        vec![self.with_piles(self.round(greatest_k(k, keeps_enough).unwrap_or(k)))]
    }

    /// A user who asks for a high threshold wants no thin stretches.
    fn with_piles(&self, round: RoundSpec) -> RoundSpec {
        let is_wanted = round.k > MARK_LENGTH && self.options.min_count <= Some(LEAST_TRUSTED_COUNT);
        if !is_wanted || is_thin(round.copy_tenths) {
            return round;
        }
        let (round, mut piling) =
            (self.with_gaps_filled(round), Piling::new(&self.facts.spectrum(MARK_LENGTH), self.facts.times_given()));
        piling.errors_come_twice = self.errors_come_twice(round);
        RoundSpec { piling: Some(piling), ..round }
    }

    /// A round into which the thin stretches are carried does without the k-mers that were read twice, if most of those are errors.
    /// At a dip in the coverage, a unitig would run on into one.
    fn with_gaps_filled(&self, round: RoundSpec) -> RoundSpec {
        if self.errors_come_twice(round) { RoundSpec { min_count: self.min_count(3), ..round } } else { round }
    }

    /// Whether most k-mers that were read twice are errors, as among the duplicates of PCR. Errors that reach higher counts too
    /// are those of a deep molecule, which cleaning removes better if it sees them whole.
    fn errors_come_twice(&self, round: RoundSpec) -> bool {
        let spectrum = self.facts.spectrum(round.k);
        let [twice, thrice, four_times] = [2, 3, 4].map(|count| spectrum.at(count));
        // Many alleles are that rare by chance, and are too short to be carried.
        let is_inbred = || self.guess.is_some_and(|it| it.heterozygosity(self.facts) < FEW_ALLELES);
        twice > 2 * thrice && 2 * thrice < 3 * four_times && !is_thin(round.copy_tenths) && is_inbred()
    }

    /// The threshold that asks for so many different reads, unless the user has given one.
    fn min_count(&self, reads: u64) -> Option<u64> {
        // Where only one of the two copies of a read was trimmed, a count is odd.
        self.options.min_count.or(Some(self.facts.times_given() * (reads - 1) + 1))
    }

    /// The threshold is low, since cleaning tells errors from thinly read sequence far better than a count does. It is the least if
    /// that adds no more than half as many k-mers as lie beyond the valley, so that errors seldom meet, and otherwise the next.
    fn round(&self, k: usize) -> RoundSpec {
        let given = RoundSpec::given(self.options, k);
        if !self.options.needs_sample() {
            return given;
        }
        let (peak, times) = (self.guess.map(|it| it.peak(self.facts, k)), self.facts.times_given());
        let [least, usual] =
            [LEAST_MIN_COUNT, SpectrumPeak::min_count(peak)].map(|it| self.facts.spectrum(k).at_least(it));
        RoundSpec {
            min_count: self.min_count(LEAST_MIN_COUNT + u64::from(2 * least > 3 * usual)),
            peak: peak.map(|peak| peak.times(times)),
            copy_tenths: self.guess.map(|it| ((10 * times) as f64 * it.depth(self.facts, k)).round() as u64),
            is_mostly_unique: self.options.ks.is_empty()
                && self.options.haplotypes != Haplotypes::Keep
                && self.guess.is_some_and(|it| it.is_mostly_unique(self.facts)),
            ..given
        }
    }

    /// Predicts the k-mer coverage at any k from that at the `measured` k. Both are in tenths. Every further so many bases in a
    /// k-mer put an error into the same share of the k-mers again.
    fn coverage_from(&self, measured: usize, tenths: u64) -> impl Fn(usize) -> u64 {
        let (occurrences, sound) = (self.facts.occurrences, self.facts.sound_share(measured));
        let sound_occurrences = move |k| occurrences(k) as f64 * libm::pow(sound, k as f64 / measured as f64);
        move |k| (tenths as f64 * sound_occurrences(k) / sound_occurrences(measured)) as u64
    }

    /// The last k is the greatest at which the graph has few enough gaps. Each step up in k makes more unitigs unique, and so
    /// makes more anchors. That gain is large while k is small and shrinks as it grows, so a greater k must have more coverage.
    fn k_with_pairs(&self, guess: Guess, first: usize) -> usize {
        let least = first.min(GAP_FILLING_K);
        let measured = if guess.depth(self.facts, first) >= LEAST_MEASURED_DEPTH { first } else { least };
        // Alleles that are all to be written must not have gaps either, however few they are.
        let keeps_alleles =
            self.options.haplotypes == Haplotypes::Keep && guess.heterozygosity(self.facts) > LEAST_HETEROZYGOSITY;
        let of_allele = if keeps_alleles { guess.peak(self.facts, measured).coverage_tenths * 3 / 5 } else { u64::MAX };
        let greatest_for = |tenths, least| {
            let coverage_at = self.coverage_from(measured, tenths);
            let has_few_gaps = |k| coverage_at(k) >= PAIRED_COVERAGE_TENTHS + 4 * k as u64 / 5;
            greatest_k(self.greatest_k_for_alleles(guess), |k| k >= least && has_few_gaps(k))
        };
        let thinner = guess.thinner_tenths(self.facts, measured);
        let last =
            greatest_for(thinner.min(of_allele), LEAST_K_FOR_ALLELES).or(greatest_for(thinner, least)).unwrap_or(least);
        greatest_k(last, |k| k >= LEAST_K_FOR_MATES && self.facts.mates.suit(k, self.facts.pairs)).unwrap_or(last)
    }

    /// The alleles of a very heterozygous diploid are merged between k-mers that both haplotypes have, and a great k leaves
    /// too few of those.
    fn greatest_k_for_alleles(&self, guess: Guess) -> usize {
        let differing =
            if self.options.haplotypes == Haplotypes::Keep { 0.0 } else { guess.heterozygosity(self.facts) };
        let is_enough_shared = |k| libm::pow(1.0 - differing, k as f64) >= LEAST_SHARED_KMERS;
        greatest_k(GREATEST_K, is_enough_shared).unwrap_or(0).max(GAP_FILLING_K + LEAST_RISE)
    }

    fn ks_without_pairs(&self, guess: Guess, first: usize) -> Vec<usize> {
        let coverage_at = self.coverage_from(first, guess.peak(self.facts, first).coverage_tenths);
        let greatest_with = |tenths, limit| greatest_k(limit, |k| k >= first + LEAST_RISE && coverage_at(k) >= tenths);
        let Some(last) = greatest_with(LAST_COVERAGE_TENTHS, GREATEST_K) else { return vec![first] };
        let last_has_gaps = coverage_at(last) < MIDDLE_COVERAGE_TENTHS;
        let middle = greatest_with(MIDDLE_COVERAGE_TENTHS, last - LEAST_RISE).filter(|_| last_has_gaps);
        // If the second round has few gaps of its own, the first is needed only for the stretches that are read thinly.
        let is_for_thin_stretches = (!last_has_gaps || middle.is_some()) && guess.is_mostly_unique(self.facts);
        let first = if is_for_thin_stretches { first.min(GAP_FILLING_K) } else { first };
        [first].into_iter().chain(middle).chain([last]).collect()
    }
}

impl Options {
    /// Whether [`Series::choose`] looks at the sampled k-mers.
    pub fn needs_sample(&self) -> bool {
        !self.unitigs
    }

    /// Chooses the k of the first round. By default it is the greatest k up to 63 at which the reads have more than
    /// five eighths as many k-mers as they have at the least k.
    pub fn first_k(&self, occurrences: impl Fn(usize) -> u64) -> usize {
        match self.ks.first() {
            Some(&k) => k,
            None if self.unitigs => UNITIGS_K,
            None => {
                let most = occurrences(LEAST_K);
                greatest_k(GREATEST_FIRST_K, |k| 8 * occurrences(k) > 5 * most).unwrap_or(LEAST_K)
            }
        }
    }
}

fn greatest_k(limit: usize, suits: impl Fn(usize) -> bool) -> Option<usize> {
    (LEAST_K..=limit).rev().step_by(2).find(|&k| suits(k))
}
