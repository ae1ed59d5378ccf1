//! Applies the [test for errors](crate::trusted) to the k-mers of the reads, so that an assembly is not said to lack errors.
//!
//! Only a k-mer that no assembly has can be an error. The test is also asked how sure it is. If many k-mers pass it narrowly,
//! or fail it although they were assembled, then true ones lie among those that fail, and no figure is given without those.

use serde::{Deserialize, Serialize};
use thresh_dna::{STRANDED_COUNTS, Spectrum};

use crate::trim::ADAPTERS;
use crate::trusted::{LEAST_TRUSTED_COUNT, least_trusted_count};

/// A k-mer passes narrowly if it has less than so many times the count that it needs.
const LEAST_CLEAR_RATIO: u64 = 2;
/// What follows Illumina's two adapters and their indices, and then what is called without a signal.
const BEYOND_ADAPTERS: [&[u8]; 3] = [b"ATCTCGTATGCCGTCTTCTGCTTG", b"GTGTAGATCTCGGTGGTCGCCGTATCATT", b"GGGGGGGGGG"];
/// A k-mer that spans an index may have no more bases of either side.
const ADAPTER_WORD: usize = 9;

/// What speaks against a k-mer that was read at least [`LEAST_TRUSTED_COUNT`] times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is in an assembly, but its strands are not in balance.
    Unbalanced,
    /// It is in no assembly, and is trusted only narrowly.
    Narrow,
    /// It is in no assembly, and is not trusted.
    Error,
}

impl Verdict {
    /// The verdict on a k-mer whose strands are not in balance.
    pub fn by_strands(is_assembled: bool) -> Self {
        if is_assembled { Self::Unbalanced } else { Self::Error }
    }

    /// The verdict on one that is in balance but in no assembly, if its neighbours call for this [`least_trusted_count`].
    pub fn by_neighbours(count: u64, least_trusted: u64) -> Option<Self> {
        let is_narrow = least_trusted > LEAST_TRUSTED_COUNT && count < LEAST_CLEAR_RATIO * least_trusted;
        if count < least_trusted { Some(Self::Error) } else { is_narrow.then_some(Self::Narrow) }
    }
}

/// Whether a k-mer counts as read on one strand, though it is too frequent for its strands to be known. Those of adapter dimers do.
/// If it is assembled, only poly-G does, since a satellite may share a word with an adapter. `strands` gives its letters on both.
#[inline]
pub fn is_of_dimers(count: u64, is_assembled: bool, strands: impl FnOnce() -> [Vec<u8>; 2]) -> bool {
    let known = || ADAPTERS.as_flattened().iter().map(|it| it.as_slice()).chain(BEYOND_ADAPTERS);
    let is_known = |word: &[u8]| known().flat_map(|it| it.windows(ADAPTER_WORD)).any(|it| it == word);
    let fits = |it: &Vec<u8>| {
        if is_assembled { it.iter().all(|&it| it == b'G') } else { it.windows(ADAPTER_WORD).any(is_known) }
    };
    count >= STRANDED_COUNTS && strands().iter().any(fits)
}

/// The least count of a neighbour that can make a difference to a verdict, if the reads have any.
pub fn least_telling_count(reads: &Spectrum, error_millionths: u64) -> Option<u64> {
    let mut counts = reads.rows().map(|(count, _)| count);
    counts.find(|&count| least_trusted_count(count, error_millionths) > LEAST_TRUSTED_COUNT)
}

/// The spectrum of the k-mers that have each verdict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    pub(super) unbalanced: Spectrum,
    pub(super) narrow: Spectrum,
    /// The errors.
    pub errors: Spectrum,
}

impl Verdicts {
    /// Records one more k-mer.
    pub fn add(&mut self, verdict: Verdict, count: u64) {
        match verdict {
            Verdict::Unbalanced => self.unbalanced.add(count, 1),
            Verdict::Narrow => self.narrow.add(count, 1),
            Verdict::Error => self.errors.add(count, 1),
        }
    }

    /// Adds those of other k-mers.
    pub fn merge(&mut self, other: &Self) {
        self.unbalanced.merge(&other.unbalanced);
        self.narrow.merge(&other.narrow);
        self.errors.merge(&other.errors);
    }
}
