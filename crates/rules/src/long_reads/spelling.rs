//! Lays out the contig of a chain of pieces. The caller copies the bases.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::draft::Fill;
use crate::Coverage;
use crate::format::Visit;

/// All that is known of a piece, apart from its bases.
#[derive(Clone, Debug)]
pub struct Piece {
    /// The number of those.
    pub len: usize,
    /// The k-mers and the counts of the contig that it is a part of.
    pub contig: Coverage,
    /// The unitigs that it holds whole.
    pub visits: Vec<Visit>,
    /// Whether it is the whole of a circle.
    pub is_circular: bool,
}

impl Piece {
    /// Describes one of the `pieces` of a contig that has these visits. A unitig that two of them hold belongs to the first.
    pub fn new(
        pieces: &[Range<usize>],
        number: usize,
        contig: Coverage,
        is_circular: bool,
        visits: impl Iterator<Item = Visit>,
    ) -> Self {
        let (Range { start, end }, taken) = (pieces[number].clone(), pieces[..number].last().map_or(0, |it| it.end));
        let own = visits.filter(|it| start <= it.start && (taken + 1..=end).contains(&(it.start + it.len)));
        let visits = own.map(|it| Visit { start: it.start - start, ..it }).collect();
        Self { len: end - start, contig, visits, is_circular: is_circular && pieces.len() == 1 }
    }
}

/// What the long reads have done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// The places at which contigs were cut.
    pub cuts: u64,
    /// The gaps that were filled.
    pub joins: u64,
    /// The bases in those.
    pub filled_bases: u64,
    /// Those of them that are in lower case.
    pub unsupported_bases: u64,
    /// The errors that the reads show when they are compared in the gaps, and the bases that were compared.
    pub errors: [u64; 2],
}

impl Figures {
    /// Those of one gap.
    pub fn of(fill: &Fill) -> Self {
        let unsupported_bases = fill.lower_case.iter().map(|it| it.len() as u64).sum();
        Self { joins: 1, filled_bases: fill.len as u64, unsupported_bases, ..Self::default() }
    }

    /// Adds up two.
    pub fn merge(self, other: Self) -> Self {
        Self {
            cuts: self.cuts + other.cuts,
            joins: self.joins + other.joins,
            filled_bases: self.filled_bases + other.filled_bases,
            unsupported_bases: self.unsupported_bases + other.unsupported_bases,
            errors: [0, 1].map(|at| self.errors[at] + other.errors[at]),
        }
    }
}

/// Whether a contig is a circle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    /// It is none.
    Linear,
    /// It was one before the long reads, so its last bases repeat its first.
    OldCircle,
    /// Its last gap leads back to its first piece.
    NewCircle,
}

/// A contig, as far as it has been spelt.
#[derive(Default)]
pub struct Spelling {
    len: usize,
    /// The first piece decides this.
    shape: Option<Shape>,
    /// The bases that come from pieces, and the sum of their mean counts.
    counted: [u64; 2],
    /// The unitigs that it holds whole. They share no k-mer.
    pub visits: Vec<Visit>,
    /// The stretches that are in doubt.
    pub lower_case: Vec<Range<usize>>,
}

impl Spelling {
    /// Adds a piece, given the fills before and after it on the contig's strand, and then the second of those.
    /// Gives the bases of the piece, on that strand, that the contig has.
    pub fn add(
        &mut self,
        k: usize,
        piece: &Piece,
        is_reversed: bool,
        [before, after]: [Option<&Fill>; 2],
    ) -> Range<usize> {
        // Only a circle has a gap before its first piece.
        self.shape.get_or_insert(match (before, after) {
            (Some(_), _) => Shape::NewCircle,
            (None, None) if piece.is_circular => Shape::OldCircle,
            _ => Shape::Linear,
        });
        let kept = before.map_or(0, |it| it.tips[1])..piece.len - after.map_or(0, |it| it.tips[0]);
        let agreed = kept.start - before.map_or(0, |it| it.agreed[1].min(self.len))
            ..kept.end + after.map_or(0, |it| it.agreed[0]);
        let whole = Visit { start: 0, len: piece.len, unitig: 0, is_reversed };
        let mut visits = Vec::from_iter(piece.visits.iter().map(|visit| visit.within(whole)));
        visits.sort_unstable();
        for visit in visits.into_iter().filter(|it| agreed.start <= it.start && it.start + it.len <= agreed.end) {
            let start = self.len + visit.start - kept.start;
            if self.visits.last().is_none_or(|last| last.start + last.len < start + k) {
                self.visits.push(Visit { start, ..visit });
            }
        }
        self.counted = [self.counted[0] + kept.len() as u64, self.counted[1] + piece.contig.count_of(kept.len())];
        self.len += kept.len();
        if let Some(fill) = after {
            self.lower_case.extend(fill.lower_case.iter().map(|it| self.len + it.start..self.len + it.end));
            self.len += fill.len;
        }
        kept
    }

    /// Whether the contig leads back into itself.
    pub fn is_circular(&self) -> bool {
        matches!(self.shape, Some(Shape::OldCircle | Shape::NewCircle))
    }

    /// Gives the number of its first bases that the contig has once more at its end, once all pieces have been added.
    pub fn close(&mut self, k: usize) -> usize {
        let repeated = if self.shape == Some(Shape::NewCircle) { self.len.min(k - 1) } else { 0 };
        let again = self.lower_case.iter().take_while(|it| it.start < repeated);
        self.lower_case.extend(Vec::from_iter(again.map(|it| self.len + it.start..self.len + it.end.min(repeated))));
        self.len += repeated;
        repeated
    }

    /// Ends the contig. Gives the sum of its counts, with the mean of its pieces for each k-mer, unless it is too short to be written.
    pub fn finish(&mut self, k: usize, min_contig_len: usize) -> Option<u64> {
        self.visits.retain(|visit| visit.start + visit.len <= self.len);
        (self.len >= k.max(min_contig_len))
            .then(|| Coverage::new(self.counted[0], self.counted[1]).count_of(self.len + 1 - k))
    }
}
