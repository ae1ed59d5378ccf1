//! The contact map and the dot plot: counts of sampled points in a square of cells.

use std::ops::Range;

use super::regions::Sample;
use super::seeds::Seeding;

/// The cells along each side.
pub const SIDE: usize = 400;
/// About the most contacts that are drawn.
pub(super) const MOST_CONTACTS: u64 = 1 << 22;
/// The same for the seeds that the contigs share with a relative.
const MOST_DOTS: u64 = 1 << 19;

/// Some sequences with their names, which are drawn end to end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Axis {
    /// They are ascending.
    sequences: Vec<(String, Range<u64>)>,
    /// The length of those before each, and then that of all.
    starts: Vec<u64>,
}

impl Axis {
    pub(super) fn new(sequences: Vec<(String, Range<u64>)>) -> Self {
        let mut starts = vec![0];
        sequences.iter().for_each(|(_, it)| starts.push(starts[starts.len() - 1] + it.end - it.start));
        Self { sequences, starts }
    }

    fn cell_of(&self, position: u64) -> Option<usize> {
        let number = self.sequences.partition_point(|it| it.1.end <= position);
        let drawn = self.starts[number] + position.checked_sub(self.sequences.get(number)?.1.start)?;
        Some((drawn * SIDE as u64 / self.starts[self.sequences.len()]) as usize)
    }

    /// Each sequence's name, and the share of the side at which it begins and ends.
    pub fn labels(&self) -> impl Iterator<Item = (&str, [f64; 2])> {
        let share = |number: usize| self.starts[number] as f64 / self.starts[self.sequences.len()] as f64;
        self.sequences.iter().enumerate().map(move |(number, it)| (it.0.as_str(), [number, number + 1].map(share)))
    }
}

/// The long scaffolds, against themselves or against the relative.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Picture {
    /// That from left to right, and that from top to bottom.
    pub axes: [Axis; 2],
    /// The points in each cell, row by row.
    pub cells: Vec<u32>,
}

impl Picture {
    /// The shared seeds that are drawn, by their two sites.
    pub fn sample_of_dots(contig_bases: u64) -> Sample {
        Sample::of(MOST_DOTS, contig_bases / Seeding::for_relative().one_in as u64)
    }

    /// Counts a point, if it lies on both axes.
    pub fn add(&mut self, [across, down]: [u64; 2]) {
        if let (Some(column), Some(row)) = (self.axes[0].cell_of(across), self.axes[1].cell_of(down)) {
            self.cells[row * SIDE + column] += 1;
        }
    }
}
