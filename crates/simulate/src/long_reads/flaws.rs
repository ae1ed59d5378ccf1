//! The flaws of real long reads that the profile `cereal` adds, because they do not average out as coverage grows.

use thresh_dna::mix;

use crate::plant::patches::mutated;
use crate::random::Rng;
use crate::strand::reverse_complement;

/// PacBio's hairpin adapter.
const ADAPTER: &[u8] = b"ATCTCTCTCAACAACAACAACGGAGGAGGAGGAAAAGAGAGAGAT";
/// The shares of the reads that end in an adapter, and that go on through it and back along the other strand.
const LEFT_OVER_ADAPTERS: f64 = 0.0025;
const MISSED_ADAPTERS: f64 = 0.001;
/// Half of the molecules are lost that have a run of this many purines on either strand.
const PURINES_AT_HALF_DEPTH: f64 = 1500.0;
/// The share of the contexts of 16 bases after which a wrong base recurs, and the share of the reads that have it.
const MISLEADING_CONTEXTS: f64 = 1e-5;
const MISLED_READS: f64 = 0.4;
/// A run of at least this many bases, in units of one or two, slips in 1% of the reads for each unit, up to a limit.
const LEAST_SLIPPERY_BASES: usize = 8;
const MOST_SLIPS: f64 = 0.3;
/// Revio's bins of quality below its highest, as letters of FASTQ, and their mean rate of errors.
const LOW_SCORES: (&[u8; 4], f64) = (b"+27<", 0.032);
const HIGH_SCORE: (u8, f64) = (b'I', 0.0001);

/// The chance that a molecule is read. Polymerases stall in sequence that is rich in G and A.
pub fn yield_of(molecule: &[u8]) -> f64 {
    let is_purine = |letter: &u8| matches!(letter, b'A' | b'G');
    let longest = molecule.chunk_by(|a, b| is_purine(a) == is_purine(b)).map(<[u8]>::len).max().unwrap_or(0);
    let excess = longest as f64 / PURINES_AT_HALF_DEPTH;
    1.0 / (1.0 + excess * excess)
}

/// Now and then, leaves an adapter in a read.
pub fn leave_adapter(letters: &mut Vec<u8>, rng: &mut Rng) {
    let draw = rng.unit();
    if draw < MISSED_ADAPTERS {
        letters.truncate(letters.len() - rng.index(letters.len() / 2 + 1));
        let back = Vec::from_iter(reverse_complement(letters).take(letters.len() / 2));
        letters.extend(ADAPTER.iter().chain(&back));
    } else if draw < MISSED_ADAPTERS + LEFT_OVER_ADAPTERS {
        letters.extend(ADAPTER);
    }
}

/// Adds the errors that follow from the sequence, so that many reads of one place and strand share them.
pub fn add_recurring_errors(truth: &[u8], rng: &mut Rng) -> Vec<u8> {
    let (mut letters, mut context, mut runs) = (Vec::with_capacity(truth.len() + 64), 0u32, [0, 0]);
    for (at, &letter) in truth.iter().enumerate() {
        let hash = mix(context.into());
        for (run, period) in runs.iter_mut().zip(1..) {
            if at >= period && truth[at - period] == letter {
                *run += 1;
                continue;
            }
            let len = std::mem::take(run) + period;
            let is_own_period = || period == 1 || truth[at - 1] != truth[at - 2];
            if len >= LEAST_SLIPPERY_BASES
                && is_own_period()
                && rng.bernoulli(MOST_SLIPS.min((len / period) as f64 / 100.0))
            {
                let unit = letters.len() - period..;
                if hash.is_multiple_of(3) { letters.extend_from_within(unit) } else { letters.truncate(unit.start) }
            }
        }
        let is_misled = hash < (MISLEADING_CONTEXTS * u64::MAX as f64) as u64 && rng.bernoulli(MISLED_READS);
        letters.push(if is_misled { mutated(letter, 1.0, Rng::new(hash, "")) } else { letter });
        context = context << 2 | u32::from(letter >> 1 & 3);
    }
    letters
}

/// Draws a base's quality score. Those of a read state its rate of errors, but not where they are.
pub fn score(error_rate: f64, rng: &mut Rng) -> u8 {
    let draw = rng.unit() * (LOW_SCORES.1 - HIGH_SCORE.1) / (error_rate - HIGH_SCORE.1).max(f64::MIN_POSITIVE);
    if draw < 1.0 { LOW_SCORES.0[rng.index(4)] } else { HIGH_SCORE.0 }
}
