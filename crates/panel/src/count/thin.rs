//! Tells whether the threshold that follows the peak of a spectrum would leave out much true sequence.
//!
//! Up to about 5x a genome has no valley of its own, and the peak is that of its repeats or of an organelle. Errors lie beside
//! solid k-mers, whereas a read of a thin gene has none. A thin contaminant looks the same, and is kept unless it is a trace,
//! or the solid k-mers are those of a whole genome.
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
/// The same two limits for a contaminant beside a genome.
const READS_PER_CONTAMINANT: u128 = 4;
const CONTAMINANT_PER_SOLID: u64 = 20;
/// No plastid has more k-mers than the first, and hardly any with its mitochondrion more than the second.
const MOST_PLASTID_KMERS: u64 = 180_000;
const MOST_ORGANELLE_KMERS: u64 = 2_000_000;
/// In the reads of a deep genome, so many k-mers are solid for each error that recurs. In those of the repeats of a thin one,
/// each copy's variants recur too.
const SOLID_PER_RECURRENT: u64 = 12;
/// The same for so few solid k-mers that organelles may hide the variants.
const SOLID_PER_RECURRENT_OF_FEW: u64 = 30;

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
    let survey = Survey::of(context, k)?;
    let windows = survey.count(context.team, lists, k, least, Window::variants)?;
    let drawn: u128 = windows.iter().map(|it| u128::from(it.times * it.kmers)).sum();
    let thin = windows.iter().filter(|it| it.own.greatest.max(it.companion.greatest) < threshold);
    let exceed = |allowed: u64, kmers: &dyn Fn(&CountedWindow) -> u64| {
        let kmers: u128 = thin.clone().map(|it| u128::from(it.times) * u128::from(kmers(it))).sum();
        kmers * u128::from(spectrum.occurrences()) > u128::from(allowed) * drawn * u128::from(ONE_KMER)
    };
    let singletons = |it: &CountedWindow| it.kmers.saturating_sub(it.own.present) * ONE_KMER / (least - 1);
    let thin_drawn: u128 = thin.clone().map(|it| u128::from(it.times * it.kmers)).sum();
    let is_under = |reads_per_thin, per_solid: u64| {
        reads_per_thin * thin_drawn < drawn && !exceed(per_solid * solid, &|it| it.own.distinct + singletons(it))
    };
    if is_under(READS_PER_TRACE, TRACE_PER_SOLID) || !exceed(solid / SOLID_PER_THIN, &|it| it.own.distinct) {
        return Ok(false);
    }
    let are_few = solid <= MOST_ORGANELLE_KMERS;
    let are_organelles = solid <= MOST_PLASTID_KMERS || are_few && has_a_deeper_molecule(spectrum, threshold);
    if are_organelles || !is_under(READS_PER_CONTAMINANT, CONTAMINANT_PER_SOLID) {
        return Ok(true);
    }
    let of_solid = survey.count(context.team, lists, k, threshold, |_, _| Vec::new())?;
    let with_solid = windows.iter().zip(&of_solid).filter(|(_, it)| it.own.present > 0);
    let (recurring, solid) =
        with_solid.fold((0, 0), |sums, (all, it)| (sums.0 + all.own.present, sums.1 + it.own.present));
    Ok(if are_few { SOLID_PER_RECURRENT_OF_FEW } else { SOLID_PER_RECURRENT } * (recurring - solid) > solid)
}

/// Whether an eighth of the solid k-mers are over twice as deep as the median one, as a plastid's are beside a mitochondrion's.
fn has_a_deeper_molecule(spectrum: &Spectrum, threshold: u64) -> bool {
    let (solid, mut seen) = (spectrum.at_least(threshold), 0);
    let median = spectrum.rows_in(threshold..).find(|&(_, kmers)| {
        seen += kmers;
        2 * seen > solid
    });
    median.is_some_and(|(count, _)| 8 * spectrum.at_least(2 * count + 1) > solid)
}
