//! A read as the sequencer reports it, with the truth about its errors.

use thresh_dna::LETTERS;

use crate::random::Rng;

/// One read of a pair.
#[derive(Default)]
pub struct Read {
    /// The bases as the sequencer called them.
    pub letters: Vec<u8>,
    /// The positions at which the call was wrong.
    pub miscalls: Vec<usize>,
    /// The quality scores. They are empty unless the errors were drawn from them.
    pub qualities: Vec<u8>,
    /// The number of bases at its end that were read out of phase. They have quality 2, whatever `qualities` says.
    pub dephased: usize,
}

impl Read {
    /// Replaces a letter by a wrong one, which is an N one time in a hundred.
    pub fn miscall(&mut self, at: usize, rng: &mut Rng) {
        let mut others = LETTERS.into_iter().filter(|&other| other != self.letters[at]);
        self.letters[at] = if rng.bernoulli(0.01) { b'N' } else { others.nth(rng.index(3)).expect("three are left") };
        self.miscalls.push(at);
    }
}
