//! How a slice of a FASTA file meets its neighbours.

use serde::{Deserialize, Serialize};

/// A batch repeats at most this many letters. Every k-mer is then whole in some batch.
pub(crate) const OVERLAP: usize = thresh_dna::GREATEST_K - 1;

/// A sequence, as far as it has been read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Begun {
    pub name: String,
    pub letters: u64,
    /// Those that the next batch repeats.
    pub last: Vec<u8>,
}

impl Begun {
    pub(crate) fn extend(&mut self, letters: u64, last: &[u8]) {
        self.letters += letters;
        self.last.extend(&last[last.len().saturating_sub(OVERLAP)..]);
        self.last.drain(..self.last.len().saturating_sub(OVERLAP));
    }
}

/// What the neighbours of a slice need to know of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ends {
    /// The letters before its first header.
    pub(crate) leading: Begun,
    /// The sequence of its last header.
    pub(crate) last: Option<Begun>,
}

/// How a slice meets its neighbours.
#[derive(Clone, Debug, Default)]
pub struct Seams {
    /// The sequence that it continues.
    pub(crate) before: Option<Begun>,
    /// Whether a later slice continues its last one.
    pub(crate) is_cut: bool,
}

impl Seams {
    /// Takes all slices of an assembly in order.
    pub fn of_all(slices: &[Ends]) -> Vec<Self> {
        let (mut all, mut open, mut opener) = (vec![Self::default(); slices.len()], Begun::default(), 0);
        for (number, Ends { leading, last }) in slices.iter().enumerate() {
            if leading.letters > 0 {
                (all[opener].is_cut, all[number].before, opener) = (true, Some(open.clone()), number);
                open.extend(leading.letters, &leading.last);
            }
            if let Some(last) = last {
                (open, opener) = (last.clone(), number);
            }
        }
        all
    }
}
