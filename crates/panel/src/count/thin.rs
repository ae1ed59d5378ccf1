//! Tells whether the peak of a spectrum is only that of repeats or of an organelle, and the genome lies among the errors.
//!
//! Up to about 5x a genome has no valley of its own. A threshold that follows the peak would then leave out all of its genes. Errors
//! lie in reads that also have solid k-mers, whereas a read of a thin gene has none.
//! journal/bugs/matrix-loses-every-gene-of-a-thinly-read-plant.md has the figures.

use std::ops::Range;
use std::sync::Arc;

use thresh_assembly::{Context, KmerList};
use thresh_dna::Spectrum;
use thresh_exchange::Result;

use super::windows::{ONE_KMER, Survey};

/// Thin sequence is taken for the genome, and not for a contaminant, if it has so many times the k-mers that are solid.
const THIN_PER_SOLID: u64 = 2;

/// Whether most of the genome has these counts, which the threshold would leave out. The whole team must call this, each node with its own k-mers.
pub(super) fn would_lose_the_genome(
    Range { start: least, end: threshold }: Range<u64>,
    context: &Context,
    spectrum: &Spectrum,
    lists: &[Arc<KmerList>],
    k: usize,
) -> Result<bool> {
    let solid = spectrum.at_least(threshold);
    if spectrum.at_least(least) - solid <= THIN_PER_SOLID * solid {
        return Ok(false);
    }
    let windows = Survey::of(context, k - 1)?.count(context.team, lists, k, least)?;
    let drawn: u128 = windows.iter().map(|it| u128::from(it.times * it.kmers)).sum();
    let thin = windows.iter().filter(|it| it.own.greatest < threshold);
    let thin: u128 = thin.map(|it| u128::from(it.times) * u128::from(it.own.distinct)).sum();
    Ok(thin * u128::from(spectrum.occurrences()) > u128::from(THIN_PER_SOLID * solid) * drawn * u128::from(ONE_KMER))
}
