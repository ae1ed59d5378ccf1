//! Decides which reads the genome is profiled from.
//!
//! Usually those are all reads. But the errors of a very deep molecule recur, and each of its k-mers has 3k of them. If it has
//! much of the reads, they make a peak that outweighs a small genome's. The sample is then taken again without the
//! [deep reads](crate::DeepReads). If next to nothing else is there, the molecule is the genome, and its errors are counted
//! as if each had been made once.

use thresh_dna::Spectrum;

use crate::deep_reads::{MARK_LENGTH, MOST_READS_PER_DEEP_READ};
use crate::peak::{AMPLE_COUNT, Totals};
use crate::thresholds::DEEP_COUNT;
use crate::{CENTRE_LENGTH, DeepReads, GenomeProfile, MarkCounts, Options, ReadFacts, Sampling, Series};

/// More k-mers than this are of a genome that the errors of no molecule outweigh, so no time is spent looking for one.
const MOST_OCCURRENCES: u64 = 1 << 35;
/// Fewer than one in so many of the reads may be those of a deep molecule with many errors.
const MOST_READS_PER_OTHER_READ: u64 = 500;
/// Where a molecule is read alone, a k-mer that is so many times rarer than its own is an error.
const LEAST_RATIO_TO_ERROR: u64 = 16;

/// Takes samples of the reads.
pub trait Sampler {
    /// What is kept of a sample.
    type Sample;
    /// Why the reads could not be gone through.
    type Error;

    /// Samples all reads, or those that are not deep.
    fn sample(&self, sampling: Sampling, without: Option<&DeepReads>) -> Result<Self::Sample, Self::Error>;

    /// Counts the marks of all reads in an empty table.
    fn count_marks(&self, counts: MarkCounts) -> Result<MarkCounts, Self::Error>;

    /// Gives `judge` a sample, together with the totals of all reads.
    fn with_facts<T>(&self, sample: &Self::Sample, judge: impl FnOnce(&ReadFacts) -> T) -> T;
}

/// The rounds, and the sample from which they follow.
pub struct Sampled<S> {
    /// The rounds and the profile.
    pub series: Series,
    /// The sample.
    pub sample: S,
    /// How it was taken.
    pub sampling: Sampling,
    /// Its 31-mers with a lower count than this are known to be errors.
    pub least_count: u64,
}

impl Series {
    /// Samples reads that hold so many k-mers of length [`CENTRE_LENGTH`], and chooses the rounds.
    pub fn of_reads<S: Sampler>(options: &Options, centres: u64, reads: &S) -> Result<Sampled<S::Sample>, S::Error> {
        let sampling = Sampling::new(centres);
        let sample = reads.sample(sampling, None)?;
        let (series, shallow, has_deep_peak) = reads.with_facts(&sample, |facts| {
            let series = Self::choose(options, facts);
            let is_deep = series.profile.is_some_and(|it| it.depth(facts, MARK_LENGTH) >= DEEP_COUNT as f64 / 2.0);
            (series, shallow_occurrences(facts, sampling), is_deep)
        });
        let of_all = Sampled { series, sample, sampling, least_count: 0 };
        let has_many_deep_reads = MOST_READS_PER_DEEP_READ * centres.saturating_sub(shallow) > centres;
        if !has_many_deep_reads || centres > MOST_OCCURRENCES {
            return Ok(of_all);
        }
        let Some(deep) = reads.count_marks(MarkCounts::new(centres))?.deep_reads() else { return Ok(of_all) };

        let sampling = Sampling::new(centres / 1000 * deep.others_permille);
        let sample = reads.sample(sampling, Some(&deep))?;
        let others = reads.with_facts(&sample, |facts| shallow_occurrences(facts, sampling));
        // The size that the profile gives counts each copy of the molecules.
        let genome_size = options.genome_size.map(|size| (size as f64 * centres as f64 / others as f64) as u64);
        let options_of_all = Options { genome_size, ..options.clone() };
        let series = reads.with_facts(&sample, |facts| Self::choose_despite(&options_of_all, facts, true));
        let is_named = |size: u64| GenomeProfile::sizes_agree(deep.kmers as f64, size as f64);
        let is_alone = others < (centres / MOST_READS_PER_OTHER_READ).max(AMPLE_COUNT * deep.kmers / 2)
            || options.genome_size.is_some_and(is_named);
        // A molecule can have the only peak because its errors hide the genome's, which the other reads then show.
        if has_deep_peak && (is_alone || series.profile.is_none()) {
            Ok(of_all)
        } else if is_alone {
            of_molecule(options, centres, reads, &deep, of_all)
        } else {
            Ok(Sampled { series, sample, sampling, least_count: 0 })
        }
    }
}

/// How many occurrences of centres that are not deep a sample stands for.
fn shallow_occurrences(facts: &ReadFacts, sampling: Sampling) -> u64 {
    Totals::of(&(facts.sampled_spectrum)(CENTRE_LENGTH), ..DEEP_COUNT).occurrences as u64 * sampling.one_in()
}

/// Takes the deep molecules for the genome.
fn of_molecule<S: Sampler>(
    options: &Options,
    centres: u64,
    reads: &S,
    deep: &DeepReads,
    of_all: Sampled<S::Sample>,
) -> Result<Sampled<S::Sample>, S::Error> {
    let Sampled { mut sample, mut sampling, .. } = of_all;
    if 2 * deep.depth > sampling.most_occurrences as u64 {
        sampling = Sampling::of_deep_molecule(centres);
        sample = reads.sample(sampling, None)?;
    }
    let least_count = deep.depth / LEAST_RATIO_TO_ERROR;
    let series = reads.with_facts(&sample, |facts| {
        let sampled_spectrum = &|k| {
            let share = (facts.occurrences)(k) as f64 / (facts.occurrences)(MARK_LENGTH) as f64;
            with_single_errors(&(facts.sampled_spectrum)(k), (least_count as f64 * share) as u64)
        };
        Series::choose_despite(options, &ReadFacts { sampled_spectrum, ..*facts }, true)
    });
    Ok(Sampled { series, sample, sampling, least_count })
}

/// The spectrum that there would be if no k-mer below a count had occurred twice.
fn with_single_errors(spectrum: &Spectrum, least_count: u64) -> Spectrum {
    let mut changed = Spectrum::default();
    changed.add(1, Totals::of(spectrum, ..least_count).occurrences as u64);
    spectrum.rows_in(least_count..).for_each(|(count, kmers)| changed.add(count, kmers));
    changed
}
