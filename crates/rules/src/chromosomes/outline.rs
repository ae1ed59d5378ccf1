//! What the bases of a contig say about its joins and its cuts.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::base_of;

use super::Position;
use crate::hifi::begins_with_telomere;

/// A contig without its bases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// Its positions.
    pub bases: Range<Position>,
    /// Whether it begins with a telomere, and whether it ends with one.
    pub telomeres: [bool; 2],
    /// Its runs of N, in order.
    pub gaps: Vec<Range<Position>>,
}

impl Outline {
    /// Takes up to [`END_BASES`](crate::hifi::END_BASES) of the first letters and of the last, and the runs of N in order. A run may come in parts.
    pub fn new(bases: Range<Position>, [head, tail]: [&[u8]; 2], mut gaps: Vec<Range<Position>>) -> Self {
        let bases_of = |letter: &u8| base_of(*letter).unwrap_or(u8::MAX);
        let starts =
            [Vec::from_iter(head.iter().map(bases_of)), tail.iter().rev().map(|it| bases_of(it) ^ 3).collect()];
        gaps.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
        Self { bases, telomeres: starts.map(|start| begins_with_telomere(&start)), gaps }
    }
}
