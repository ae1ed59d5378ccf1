//! Tells whether the threshold that follows the peak of a spectrum would leave out much true sequence.
//!
//! Up to about 5x a genome has no valley of its own, and the peak is that of its repeats or of an organelle. Errors lie beside
//! solid k-mers, whereas a read of a thin gene has none. A thin contaminant looks the same, and is kept unless it is a trace.
//! journal/bugs/matrix-loses-every-gene-of-a-thinly-read-plant.md has the figures.

use std::ops::Range;
use std::sync::Arc;

use thresh_assembly::{Context, KmerList};
use thresh_dna::Spectrum;
use thresh_exchange::Result;

use super::windows::{CountedWindow, ONE_KMER, Survey, Window};

/// A threshold keeps at least so many k-mers for each one of thin sequence that it leaves out.
const SOLID_PER_THIN: u64 = 6;
/// A trace of a contaminant has under one read in so many. The genes of the most repetitive plant have more.
const READS_PER_TRACE: u128 = 25;
/// With its singletons, it also has under so many times the solid k-mers, whereas a nucleus dwarfs its plastid.
const TRACE_PER_SOLID: u64 = 2;

/// Whether too much sequence has only these counts, which the threshold would leave out. The whole team must call this, each node with its own k-mers.
pub(super) fn would_lose_sequence(
    Range { start: least, end: threshold }: Range<u64>,
    context: &Context,
    spectrum: &Spectrum,
    lists: &[Arc<KmerList>],
    k: usize,
) -> Result<bool> {
    let solid = spectrum.at_least(threshold);
    if spectrum.at_least(least) - solid <= solid / SOLID_PER_THIN {
        return Ok(false);
    }
    // One error can spoil all k-mers of a read that is under twice as long as they are.
    let windows = Survey::of(context, k)?.count(context.team, lists, k, least, Window::variants)?;
    let drawn: u128 = windows.iter().map(|it| u128::from(it.times * it.kmers)).sum();
    let thin = windows.iter().filter(|it| it.own.greatest.max(it.companion.greatest) < threshold);
    let exceed = |allowed: u64, kmers: &dyn Fn(&CountedWindow) -> u64| {
        let kmers: u128 = thin.clone().map(|it| u128::from(it.times) * u128::from(kmers(it))).sum();
        kmers * u128::from(spectrum.occurrences()) > u128::from(allowed) * drawn * u128::from(ONE_KMER)
    };
    let singletons = |it: &CountedWindow| it.kmers.saturating_sub(it.own.present) * ONE_KMER / (least - 1);
    let thin_drawn: u128 = thin.clone().map(|it| u128::from(it.times * it.kmers)).sum();
    let is_trace = READS_PER_TRACE * thin_drawn < drawn
        && !exceed(TRACE_PER_SOLID * solid, &|it| it.own.distinct + singletons(it));
    Ok(!is_trace && exceed(solid / SOLID_PER_THIN, &|it| it.own.distinct))
}
