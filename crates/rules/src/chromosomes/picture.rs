//! The contact map and the dot plot: counts of sampled points in a square of cells.

use std::ops::Range;

use super::figures::{Figures, MOST_LISTED};
use super::regions::Sample;
use super::relative::Guide;
use super::seeds::Seeding;

/// The cells along each side.
pub const SIDE: usize = 400;
/// About the most contacts that are drawn.
const MOST_CONTACTS: u64 = 1 << 22;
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
    fn new(sequences: Vec<(String, Range<u64>)>) -> Self {
        let mut starts = vec![0];
        sequences.iter().for_each(|(_, it)| starts.push(starts[starts.len() - 1] + it.end - it.start));
        Self { sequences, starts }
    }

    fn of_scaffolds(figures: &Figures) -> Self {
        let listed = figures.chromosomes.iter();
        Self::new(
            listed.map(|it| (it.name.clone(), it.letters_before..it.letters_before + it.totals.letters)).collect(),
        )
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
    /// An empty contact map, whose points are letters of the scaffolds. Each contact is added once, either way round.
    pub fn contact_map(figures: &Figures) -> Self {
        Self { axes: [(); 2].map(|()| Axis::of_scaffolds(figures)), cells: vec![0; SIDE * SIDE] }
    }

    /// An empty dot plot, whose points are a letter of the scaffolds and a position in the relative.
    pub fn dot_plot(figures: &Figures, guides: &[Guide]) -> Self {
        let mut longest = Vec::from_iter(guides.iter().map(|it| (it.name.clone(), it.bases.clone())));
        longest.sort_by_key(|(_, it)| std::cmp::Reverse(it.end - it.start));
        longest.truncate(MOST_LISTED);
        longest.sort_by_key(|(_, it)| it.start);
        Self { axes: [Axis::of_scaffolds(figures), Axis::new(longest)], cells: vec![0; SIDE * SIDE] }
    }

    /// The contacts that are drawn, by their positions in the contigs. It needs only the figures of the libraries.
    pub fn sample_of_contacts(figures: &Figures) -> Sample {
        Sample::of(MOST_CONTACTS, figures.libraries.iter().map(|it| it.distant).sum())
    }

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
