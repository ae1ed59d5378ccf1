//! Tells whether the threshold that follows the peak of a spectrum would leave out much true sequence.
//!
//! Up to about 5x a genome has no valley of its own, and the peak is that of its repeats or of an organelle. Errors lie beside
//! solid k-mers, whereas a read of a thin gene has none. A thin contaminant looks the same, and is kept too.
//! journal/bugs/matrix-loses-every-gene-of-a-thinly-read-plant.md has the figures.

use std::ops::Range;
use std::sync::Arc;

use thresh_assembly::{Context, KmerList};
use thresh_dna::Spectrum;
use thresh_exchange::Result;

use super::windows::{ONE_KMER, Survey, Window};

/// A threshold keeps at least so many k-mers for each one of thin sequence that it leaves out.
const SOLID_PER_THIN: u64 = 6;

/// Whether too much sequence has only these counts, which the threshold would leave out. The whole team must call this, each node with its own k-mers.
pub(super) fn would_lose_sequence(
    Range { start: least, end: threshold }: Range<u64>,
    context: &Context,
    spectrum: &Spectrum,
    lists: &[Arc<KmerList>],
    k: usize,
) -> Result<bool> {
    let allowed = spectrum.at_least(threshold) / SOLID_PER_THIN;
    if spectrum.at_least(least) - spectrum.at_least(threshold) <= allowed {
        return Ok(false);
    }
    // One error can spoil all k-mers of a read that is under twice as long as they are.
    let windows = Survey::of(context, k)?.count(context.team, lists, k, least, Window::variants)?;
    let drawn: u128 = windows.iter().map(|it| u128::from(it.times * it.kmers)).sum();
    let thin = windows.iter().filter(|it| it.own.greatest.max(it.companion.greatest) < threshold);
    let thin: u128 = thin.map(|it| u128::from(it.times) * u128::from(it.own.distinct)).sum();
    Ok(thin * u128::from(spectrum.occurrences()) > u128::from(allowed) * drawn * u128::from(ONE_KMER))
}
