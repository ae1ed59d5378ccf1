//! Quality scores that are true. Each base's score is drawn first, and the base is then miscalled with the probability
//! that the score states. Scores are binned like a NovaSeq's. They fall along the read, are lower in the second mate,
//! and are far lower in one read out of ten, so errors cluster as they do in real reads.

use crate::random::Rng;
use crate::read::Read;
use crate::recipe::ERROR_RATES;

/// Each score as a letter of FASTQ, with its probability of error. They are Q11, Q25 and Q37.
const LOW: (u8, f64) = (b',', 0.079_43);
const MIDDLE: (u8, f64) = (b':', 0.003_162);
const HIGH: (u8, f64) = (b'F', *ERROR_RATES.start());
const MIDDLE_PER_LOW: f64 = 3.0;

/// Gives a perfect read its scores and its errors. `mate` is 0 or 1.
pub fn miscall_by_quality(read: &mut Read, mate: usize, error_rate: f64, rng: &mut Rng) {
    let mean_low_share = (error_rate - HIGH.1) / (LOW.1 - HIGH.1 + MIDDLE_PER_LOW * (MIDDLE.1 - HIGH.1));
    // This and the other two factors each have a mean of 1.
    let read_factor = if rng.bernoulli(0.1) { 3.25 } else { 0.75 };
    let (low_share, len) = (mean_low_share * read_factor * [0.8, 1.2][mate], read.letters.len());
    read.qualities.clear();
    for at in 0..len {
        let along = (at as f64 + 0.5) / len as f64;
        let (low_share, draw) = (low_share * (0.4 + 1.8 * along * along), rng.unit());
        let (score, error) = match draw {
            _ if draw < low_share => LOW,
            _ if draw < low_share * (1.0 + MIDDLE_PER_LOW) => MIDDLE,
            _ => HIGH,
        };
        if rng.bernoulli(error) {
            read.miscall(at, rng);
        }
        read.qualities.push(if read.letters[at] == b'N' { b'#' } else { score });
    }
}
