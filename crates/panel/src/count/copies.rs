//! Finds reads that were given more than once, whose errors would otherwise pass for a peak.

use thresh_assembly::Context;
use thresh_dna::Spectrum;
use thresh_exchange::Result;

use super::windows::Survey;

const MOST_TIMES: u64 = 4;
/// Fewer k-mers show nothing.
const LEAST_KMERS: u64 = 100;

/// How often many of the reads were given. Reads that are drawn independently have a smooth spectrum, whatever their depths: the square
/// of c! n(c) is at most the product of its neighbours. The errors of copies make a spike, beyond which the genome lies.
/// So do mates that overlap, but those are not equal. The whole team must call this.
pub(super) fn times_given(context: &Context, spectrum: &Spectrum, k: usize) -> Result<u64> {
    let is_spike = |&count: &u64| {
        let [before, at, after] = [count - 1, count, count + 1].map(|it| u128::from(spectrum.at(it)));
        spectrum.at(count) > LEAST_KMERS.max(spectrum.at_least(1) / 20)
            && spectrum.at(count) < 100 * spectrum.at_least(count + 1)
            && u128::from(count) * at * at > 2 * u128::from(count + 1) * before * after
    };
    Ok(match (2..=MOST_TIMES).find(is_spike) {
        Some(times) if Survey::of(context, k)?.has_many_equal() => times,
        _ => 1,
    })
}

/// The spectrum that there would be without those copies, or nearly so if only some reads have them.
pub(super) fn given_once(spectrum: &Spectrum, times: u64) -> Spectrum {
    let mut once = Spectrum::default();
    spectrum.rows().for_each(|(count, kmers)| once.add(count.div_ceil(times), kmers));
    once
}
