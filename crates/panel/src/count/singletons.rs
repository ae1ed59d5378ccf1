//! Tells whether the k-mers that an input has once are those of the genome, or errors.
//!
//! They are true in an assembly, and mostly so in a few long reads. The spectrum alone cannot tell: a family of repeats makes a peak
//! as deep reads do, and most k-mers of noisy reads are singletons, as those of an assembly are. But errors are strewn among deep
//! k-mers, whereas unique sequence comes in long stretches between the repeats.
//! journal/thresholds-of-assemblies.md has the figures.

use std::sync::Arc;

use thresh_assembly::{Context, KmerList};
use thresh_dna::Spectrum;
use thresh_exchange::Result;
use thresh_reads::Summary;
use thresh_rules::SpectrumPeak;

use super::windows::{CountedWindow, Survey, WINDOW_BASES};

/// A k-mer with a greater count is *deep*.
const GREATEST_PLOIDY: u64 = 8;
/// Any further copies in a polyploid are nearly alike, and make few singletons.
const MOST_SUBGENOMES: u64 = 4;
/// A window without a deep k-mer is *shallow*. In a repetitive assembly, more than one in so many is of unique sequence.
const WINDOWS_PER_UNIQUE: usize = 20;
/// Of the shallow windows of short contigs, more than one in so many has a repeat at an end of its contig.
const SHALLOW_PER_FLANKED: usize = 30;

/// The whole team must call this, each node with its own k-mers.
pub(super) fn are_true(context: &Context, spectrum: &Spectrum, lists: &[Arc<KmerList>], k: usize) -> Result<bool> {
    let summary = context.reads.summary;
    if summary.long_stretches().0 == 0 {
        return Ok(false);
    }
    let long = Survey::of(context, WINDOW_BASES)?;
    if 2 * long.scaffold_bases > summary.bases {
        return Ok(true);
    }
    // A batch keeps only this of the qualities. Contigs have none, and accurate reads seldom end so.
    if 3 * long.fading_bases > long.bases || has_short_reads(summary) {
        return Ok(false);
    }
    let deep_peak = SpectrumPeak::of(spectrum).filter(|peak| peak.coverage_tenths > 10 * GREATEST_PLOIDY);
    if 2 * long.bases < summary.bases {
        return Ok(deep_peak.is_none() && 10 * long.bases > summary.bases);
    }
    // Accurate reads need no further sign, whatever share of them a contaminant has.
    let occurrences = |from, to| spectrum.rows_in(from..to).map(|(count, kmers)| count * kmers).sum::<u64>();
    if deep_peak.is_some_and(|peak| 4 * occurrences(0, peak.valley) < spectrum.occurrences()) {
        return Ok(false);
    }
    let windows = long.count(context.team, lists, k, 2)?;
    let shallow = || windows.iter().filter(|it| it.own.greatest <= GREATEST_PLOIDY);
    // Very noisy reads are shallow too, but among their singletons lie k-mers that are deeper than subgenomes could make them.
    let is_noisy = |it: &&CountedWindow| it.own.greatest > MOST_SUBGENOMES && 3 * it.own.present < it.kmers;
    if 2 * shallow().filter(is_noisy).count() > shallow().count() {
        return Ok(false);
    }
    // A read of a thin contaminant is shallow from end to end. So are many short contigs, but not nearly all.
    let is_flanked = |it: &&CountedWindow| it.companion.greatest > GREATEST_PLOIDY;
    let short = || shallow().filter(|it| it.is_of_short_sequence);
    let is_main =
        |peak: SpectrumPeak| 3 * occurrences(peak.valley, peak.coverage_tenths / 5) > occurrences(2, u64::MAX);
    let are_foreign =
        deep_peak.is_some_and(is_main) && SHALLOW_PER_FLANKED * short().filter(is_flanked).count() < short().count();
    let unique = shallow().filter(|it| is_flanked(it) || it.is_of_short_sequence && !are_foreign);
    Ok(2 * shallow().count() > windows.len() || WINDOWS_PER_UNIQUE * unique.count() > windows.len())
}

/// Whether a fifth of the bases are in short stretches of one length, and there are as many sequences. Ambiguity codes cut contigs into such.
fn has_short_reads(summary: &Summary) -> bool {
    summary.short_stretches().any(|(length, count)| 5 * length * count.min(summary.reads) > summary.bases)
}
