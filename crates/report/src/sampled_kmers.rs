//! What a sample of the reads' k-mers shows once it has been looked for in the contigs: the share of the genome that they hold,
//! the variants of a second individual, and foreign sequence that is too thin for the graph.

use std::ops::Range;

use thresh_rules::CENTRE_LENGTH;
use thresh_rules::measure::Genome;

/// The length of the k-mers that are looked for in the contigs.
pub const COMPLETENESS_K: usize = 31;
/// A k-mer that is rarer than the genome's usually are is an error if a variant of it is so many times as frequent.
const LEAST_RATIO_TO_ERROR: u32 = 3;
/// Any k-mer is an error if a contig with a variant of it is so many times as deep, at its own and greater k.
const LEAST_RATIO_TO_DEEP_CONTIG: u32 = 20;
/// The variants of a second individual outnumber errors and alleles by so many standard deviations of their number.
const MINOR_DEVIATIONS: f64 = 3.0;
/// In thinner reads, an error that was made twice has the share of its variants.
const LEAST_COUNT_FOR_MINOR: f64 = 22.0;
/// A k-mer that resembles more places in the contigs is of a repeat. That may be too deep for the sample, so that its errors pass for
/// variants of one of its copies.
const MOST_RELATIVES_OF_MINOR: u8 = 4;

/// A k-mer of the reads that was looked for in the contigs.
#[derive(Clone, Copy, Debug)]
pub struct SampledKmer {
    /// Its count in the reads.
    pub count: u32,
    /// The count of the most frequent k-mer that differs from it in one base.
    pub variant_count: u32,
    /// The mean count of the deepest contig with a k-mer that differs from it in one base, or zero if there is none.
    pub relative_depth: u32,
    /// The places in the contigs with such a k-mer.
    pub relatives: u8,
    /// Its copies in the contigs.
    pub copies: u8,
}

/// The count of the median k-mer that the contigs have once. Those of a contaminant are far below the `expected` count.
pub(crate) fn usual_count(kmers: &[SampledKmer], expected: f64) -> Option<f64> {
    let is_usual = |it: &&SampledKmer| it.copies == 1 && f64::from(it.count) > expected / 3.0;
    let mut counts = Vec::from_iter(kmers.iter().filter(is_usual).map(|it| it.count));
    counts.sort_unstable();
    counts.get(counts.len() / 2).map(|&count| count.into())
}

/// The count up to which a k-mer is thinner than those of the genome, or of its alleles, usually are.
fn valley(usual: f64) -> f64 {
    usual.sqrt().min(usual / 4.0 + 0.5)
}

/// About the share of the reads that are of sequence too thin to be assembled. Its k-mers are in no contig, and unlike errors they
/// resemble no other k-mer. Those that were read once are not in the sample, so the share is too low.
pub(crate) fn unassembled_share(kmers: &[SampledKmer], usual: f64) -> f64 {
    let valley = valley(usual);
    let is_foreign = |it: &&SampledKmer| {
        f64::from(it.count) <= valley && (it.copies, it.variant_count, it.relative_depth) == (0, 0, 0)
    };
    let count = |it: &SampledKmer| f64::from(it.count);
    kmers.iter().filter(is_foreign).map(count).sum::<f64>() / kmers.iter().map(count).sum::<f64>().max(1.0)
}

/// Whether most variants within one copy are carried by 14% to 30% of the reads. Alleles share the reads evenly, and errors are
/// the rarer the more reads have them.
pub(crate) fn has_minor_variants(kmers: &[SampledKmer], usual: f64) -> bool {
    let pairs = kmers
        .iter()
        .filter(|it| it.relatives <= MOST_RELATIVES_OF_MINOR)
        .map(|it| (f64::from(it.count), f64::from(it.count) + f64::from(it.variant_count)));
    // Two mates that overlap share the errors of PCR.
    let of_one_copy = pairs.filter(|&(count, ref both)| count > 2.0 && (0.6 * usual..1.4 * usual).contains(both));
    let with_share = |shares: Range<f64>| {
        of_one_copy.clone().filter(|(count, both)| shares.contains(&(count / both))).count() as f64
    };
    let [errors, minor, even] = [0.08..0.14, 0.14..0.3, 0.35..0.5].map(with_share);
    usual >= LEAST_COUNT_FOR_MINOR && minor - MINOR_DEVIATIONS * minor.sqrt() > errors.max(even)
}

/// The share of the genome's distinct k-mers that are in the contigs.
///
/// The genome's k-mers are not simply those beyond the first valley of the spectrum. Errors that recur in the reads of repeats
/// reach far beyond it, and thin stretches of the genome lie before it. Those count unless the reads have a contaminant, from
/// which they cannot be told.
pub(crate) fn completeness(kmers: &[SampledKmer], usual: f64, genome: &Genome, has_contaminant: bool) -> Option<f64> {
    let valley = valley(usual);
    let is_thin = |count: u32| f64::from(count) <= valley;
    // A variant is seen only outside the centre of a k-mer, so each that is seen stands for so many more.
    let unseen_variants = CENTRE_LENGTH as f64 / (COMPLETENESS_K - CENTRE_LENGTH) as f64;
    let (mut found, mut missing) = (0.0, 0.0);
    for it in kmers {
        if it.count <= it.relative_depth / LEAST_RATIO_TO_DEEP_CONTIG || is_thin(it.count) && has_contaminant {
            continue;
        }
        let is_true = match is_thin(it.count) {
            true => it.variant_count < LEAST_RATIO_TO_ERROR * it.count || is_thin(it.variant_count),
            false => f64::from(it.count) > genome.error_rate * f64::from(it.variant_count),
        };
        if it.copies > 0 {
            found += f64::from(is_true);
            continue;
        }
        let kmers = match (is_thin(it.count) && it.relative_depth > 0, is_true) {
            // It is an error of a contig, unless its variant is seen to be thin too, as a homoeologue is. Of the k-mers
            // that were read only twice, too many errors would pass that test.
            (true, _) => f64::from(is_true && it.variant_count > 0 && it.count > 2) * (1.0 + unseen_variants),
            (false, true) => 1.0,
            // As many errors within the centre have passed for missing k-mers.
            (false, false) => -unseen_variants,
        };
        // A thin stretch lacks about as many k-mers that were read too seldom to be judged as k-mers that were read three times.
        missing += if is_thin(it.count) && it.count == 3 { 2.0 * kmers } else { kmers };
    }
    let missing = f64::max(missing, 0.0);
    (found + missing > 0.0).then(|| found / (found + missing))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_errors_of_a_satellite_are_no_second_individual() {
        let is_mixed = |relatives| {
            let minor = SampledKmer { count: 6, variant_count: 24, relative_depth: 15, relatives, copies: 0 };
            has_minor_variants(&[minor; 30], 27.0)
        };
        assert_eq!([1, 3, 100].map(is_mixed), [true, true, false]);
    }
}
