//! What is counted of the finished contigs.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use super::HEADER_K;
use super::purge::Ploidy;
use crate::format::SequenceHeader;
use crate::table::DepthScale;

/// So many bases at an end are searched for a telomere.
pub const END_BASES: usize = 1000;
/// The units that the telomeres of plants, of vertebrates and fungi, of insects and of nematodes begin with.
const TELOMERE_UNITS: [&[u8]; 4] = [&[1, 1, 1, 3, 0, 0, 0], &[1, 1, 1, 3, 0, 0], &[1, 1, 3, 0, 0], &[2, 1, 1, 3, 0, 0]];
/// A telomere has at least so many bases in units that another follows.
const LEAST_TELOMERE_BASES: usize = 150;

/// As in purging, a contig counts by its reads up to this depth, and beyond that by its length.
const AMPLE_TENTHS: u64 = 250;

/// The totals of some contigs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    /// What they count for, by the mean count of their k-mers in tenths.
    depths: Spectrum,
    /// Those that are circles.
    pub circles: u64,
    /// Those with no telomere, with one, and with two.
    pub with_telomeres: [u64; 3],
}

/// Whether some bases, one to a byte, begin with a telomere of a known unit.
pub fn begins_with_telomere(bases: &[u8]) -> bool {
    let bases = &bases[..bases.len().min(END_BASES)];
    let in_array =
        |unit: &[u8]| bases.windows(2 * unit.len()).filter(|two| two.chunks(unit.len()).all(|it| it == unit)).count();
    TELOMERE_UNITS.iter().any(|unit| in_array(unit) * unit.len() >= LEAST_TELOMERE_BASES)
}

impl Figures {
    /// Adds a contig. `starts` has up to [`END_BASES`] from the start of each of its strands.
    pub fn add(&mut self, len: usize, total_count: u64, is_circular: bool, starts: [&[u8]; 2]) {
        let header = SequenceHeader { name: 0, len: len as u64, total_count, k: HEADER_K };
        let tenths = header.mean_count_tenths();
        self.depths.add(tenths, header.len * tenths.min(AMPLE_TENTHS));
        self.circles += u64::from(is_circular);
        self.with_telomeres[starts.into_iter().filter(|start| begins_with_telomere(start)).count()] += 1;
    }

    /// Adds other contigs.
    pub fn merge(mut self, other: Self) -> Self {
        self.depths.merge(&other.depths);
        let with_telomeres = [0, 1, 2].map(|at| self.with_telomeres[at] + other.with_telomeres[at]);
        Self { circles: self.circles + other.circles, with_telomeres, ..self }
    }

    /// Their median depth, in tenths, once all contigs have been added.
    pub fn median_tenths(&self) -> u64 {
        let (all, mut passed) = (self.depths.at_least(0), 0);
        let median = self.depths.rows().find(|&(_, bases)| {
            passed += bases;
            2 * passed > all
        });
        median.map_or(0, |row| row.0)
    }

    /// The scale of their counts.
    pub fn scale(&self, ploidy: Ploidy) -> DepthScale {
        let copy_tenths = self.median_tenths() * ploidy.copy_percent / 100;
        DepthScale { copy_tenths, read_bases: 1, solid_occurrences: 1, are_repeats_long: true }
    }
}
