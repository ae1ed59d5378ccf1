//! Three flaws of real libraries that depend on the sequence, and that therefore do not average out as coverage grows.
//!
//! **Dephasing.** After some motifs that end in GGC, part of a cluster falls one cycle behind (Nakamura et al., 2011). The
//! rest of the read then has quality 2, and its wrong bases are those of the cycle before. So many reads of one strand
//! share each error, and no read of the other strand has it.
//!
//! **Dropouts.** PCR loses the fragments that hold a whole hairpin. Coverage then falls towards that place from both
//! sides, reads overlap there only by less than the hairpin's length, and no pair spans it.
//!
//! **Cut sites.** A transposase cuts at few places, and leaves nine bases on both sides. So the fragments pile up between those
//! places, and the two sides of a dip often overlap by only a little.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use crate::random::Rng;
use crate::read::Read;

/// The number of bases, up to the end of a GGC, that decide whether reads lose their phase there.
const MOTIF_BASES: usize = 8;
/// The share of the reads that lose their phase at such a motif.
const DEPHASED_READS: f64 = 0.5;
/// The share of the calls after that which show the base before.
const LAGGING_CALLS: f64 = 0.2;
const DROPOUT_BASES: u64 = 40;
/// The bases that a transposase leaves on both sides of a cut.
const DUPLICATED_BASES: u64 = 9;
/// A fragment that spans a dropout is drawn again at most this often, since it may be too long to lie between two.
pub const MOST_DRAWS: usize = 100;

/// Lets a perfect read lose its phase, if it holds one of the motifs. `share` of those that end in GGC have that effect.
pub fn dephase(read: &mut Read, share: f64, rng: &mut Rng) {
    read.dephased = 0;
    if share == 0.0 {
        return;
    }
    let is_motif = |bases: &[u8]| bases.ends_with(b"GGC") && (xxh3_64(bases) as f64) < share * u64::MAX as f64;
    let found = read.letters.windows(MOTIF_BASES).position(|bases| is_motif(bases) && rng.bernoulli(DEPHASED_READS));
    let tail = found.map_or(0..0, |at| at + MOTIF_BASES..read.letters.len());
    read.dephased = tail.len();
    for at in tail.rev() {
        if read.letters[at] != read.letters[at - 1] && rng.bernoulli(LAGGING_CALLS) {
            read.letters[at] = read.letters[at - 1];
            read.miscalls.push(at);
        }
    }
}

/// Whether a fragment holds all of a dropout. They are evenly spaced along each chromosome.
pub fn spans_dropout(fragment: Range<u64>, dropouts_per_mb: f64) -> bool {
    let first_dropout = || (fragment.start + 1).next_multiple_of((1e6 / dropouts_per_mb) as u64);
    dropouts_per_mb > 0.0 && first_dropout().saturating_add(DROPOUT_BASES) <= fragment.end
}

/// Moves each end of a fragment back to the nearest of the places that can be cut, which are this `share` of all.
pub fn between_cut_sites(fragment: Range<u64>, share: Option<f64>) -> Range<u64> {
    let Some(share) = share.filter(|_| fragment.end - fragment.start > DUPLICATED_BASES) else { return fragment };
    let is_site = |at: &u64| (xxh3_64(&at.to_le_bytes()) as f64) < share * u64::MAX as f64;
    let site_before = |at: u64| (0..=at).rfind(is_site).unwrap_or(0);
    site_before(fragment.start)..site_before(fragment.end - DUPLICATED_BASES) + DUPLICATED_BASES
}
