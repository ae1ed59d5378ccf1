//! K-mers, packed sequences and the k-mer spectrum. Vector instructions, prefetching and checked narrowing are here too,
//! since the kernels of several crates need them.
//!
//! A base is two bits: A = 0, C = 1, G = 2, T = 3, so its complement is `base ^ 3`. Every packed form puts the first
//! base in the lowest bits. A k-mer can therefore be loaded straight from a packed sequence, but the numeric order of
//! k-mers is not their alphabetical order.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod digests;
mod instructions;
mod kmer;
mod letters;
mod narrow;
mod prefetch;
mod solid;
mod spectrum;

use std::ops::Range;

pub use digests::KmerLanes;
pub use instructions::Instructions;
pub use kmer::{Kmer, mix, reverse_complement_word};
pub use letters::{LETTERS, base_of, spell_word};
pub use narrow::{narrow, narrow_to_bits};
pub use prefetch::prefetch;
pub use solid::{STRANDED_COUNTS, Solid, SolidStretch, Solids};
pub use spectrum::Spectrum;

/// The least k of any assembly or count.
pub const LEAST_K: usize = 15;
/// The greatest k. Whatever has room for only so long a k-mer is derived from this, or asserts it.
pub const GREATEST_K: usize = 127;
const _: () = assert!(GREATEST_K.div_ceil(32) == 4, "with_width! has an arm for each number of words");

/// Every k that can be used. It is odd, so that no k-mer is its own reverse complement.
pub fn all_ks() -> impl DoubleEndedIterator<Item = usize> {
    (LEAST_K..GREATEST_K + 1).step_by(2)
}

/// The stretches of ACGT in one packed sequence. A batch of reads is split into these at the ends of reads and at any
/// other letter, so that no k-mer spans either.
#[derive(Clone, Copy)]
pub struct Stretches<'a> {
    /// The bases, four to a byte. At least [`Stretches::PADDING`] bytes follow them, so that vector code can load past
    /// the last base.
    pub packed: &'a [u8],
    /// The positions of the stretches, in bases. They are ascending and do not overlap, but one may begin where the
    /// previous one ends.
    pub spans: &'a [Range<u32>],
}

impl Stretches<'_> {
    /// The number of bytes after the last base that must be readable.
    pub const PADDING: usize = 128;

    /// The base at a position.
    pub fn base(&self, at: usize) -> u8 {
        self.packed[at / 4] >> (at % 4 * 2) & 3
    }
}

/// Evaluates `$body` with the constant `$w` set to the number of words in a k-mer of length `$k`.
#[macro_export]
macro_rules! with_width {
    ($k:expr, $w:ident => $body:expr) => {
        $crate::with_width!($k, $w => $body, 1, 2, 3, 4)
    };
    ($k:expr, $w:ident => $body:expr, $($words:literal),+) => {
        match usize::div_ceil($k, 32) {
            $($words => {
                const $w: usize = $words;
                $body
            })+
            _ => unreachable!("k is at most {}", $crate::GREATEST_K),
        }
    };
}
