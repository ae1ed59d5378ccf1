//! Seeded reads that make awkward graphs.

use fastrand::Rng;
use thresh_dna::LETTERS;

use crate::naive::reverse_complement;

/// Values of k for every number of words in a k-mer, on both sides of each boundary between words.
pub const KS: [usize; 9] = [15, 21, 31, 33, 63, 65, 95, 97, 127];

pub fn random_letters(rng: &mut Rng, len: usize) -> Vec<u8> {
    (0..len).map(|_| LETTERS[rng.usize(..4)]).collect()
}

/// A read that goes once round a cycle, and on until it has shown all of its k-mers.
pub fn round(cycle: &[u8], k: usize) -> Vec<u8> {
    cycle.iter().copied().cycle().take(cycle.len() + k - 1).collect()
}

fn hairpin(stem: &[u8], tip: &[u8]) -> Vec<u8> {
    [stem, tip, &reverse_complement(stem)].concat()
}

/// Makes a read that gives an awkward graph, either alone or through what it shares with earlier reads.
pub fn hostile_read(rng: &mut Rng, k: usize, earlier: &[Vec<u8>]) -> Vec<u8> {
    let mut letters = |most: usize| {
        let len = rng.usize(1..=most);
        random_letters(rng, len)
    };
    let (short, long, tail) = (letters(4), letters(3 * k), letters(2 * k));
    let half = random_letters(rng, k / 2);
    match rng.u8(..10) {
        0 => round(&short, k),
        1 => round(&long, k),
        2 => hairpin(&long, &[]),
        3 => hairpin(&long, &short),
        4 => [long, hairpin(&half, &[]), tail].concat(),
        5 => round(&hairpin(&long, &[]), k),
        6 => [long, round(&short, k), tail].concat(),
        7 => (0..4 * k).map(|_| if rng.u8(..16) == 0 { b'T' } else { b'A' }).collect(),
        _ => {
            let mut read = rng.choice(earlier).cloned().unwrap_or(long);
            let at = rng.usize(..read.len());
            read[at] = LETTERS[rng.usize(..4)];
            read
        }
    }
}
