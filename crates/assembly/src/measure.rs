//! Measures the finished contigs for the report, in one pass: their lengths, their depth and GC content, and which of the
//! reads' k-mers they hold.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_dna::Stretches;
use thresh_exchange::{Result, Team};
use thresh_graph::{Contig, Contigs};
use thresh_report::{ContigDepths, Measurements, SampledKmer};
use thresh_table::Window;

use crate::contigs::Statistics;
use crate::series::Sample;
use crate::sketch::Relatives;

/// Contig lengths below this are counted in an array, and the rarer, longer ones in a map.
const COMMON_LENGTHS: usize = 1024;
/// The depth and the GC content of a shorter contig are mostly chance.
const LEAST_PLOTTED_LENGTH: usize = 200;

/// How many contigs have each length.
pub type Lengths = BTreeMap<u64, u64>;

/// Counts the sequences of each length on all nodes. The whole team must call this.
pub fn lengths(team: &Team, sequences: &Contigs) -> Result<Lengths> {
    let parts = team.for_each(sequences.chunks(), Lengths::new, |lengths, chunk| {
        sequences.for_each(chunk, |_, it| *lengths.entry(it.sequence.len() as u64).or_default() += 1)
    })?;
    let merge = |mut all: Lengths, more: Lengths| {
        more.into_iter().for_each(|(length, count)| *all.entry(length).or_default() += count);
        all
    };
    team.all_reduce(parts.into_iter().fold(Lengths::new(), merge), merge)
}

/// Measures the contigs and the alternates of all nodes. The whole team must call this.
pub fn measure(
    team: &Team,
    contigs: &Contigs,
    alternates: Option<&Contigs>,
    statistics: &Statistics,
) -> Result<(Lengths, Measurements)> {
    let sample = statistics.sample.as_ref();
    let (sampled, relatives) =
        (sample.map_or(0, |it| it.sketch.counts().len()), sample.map(|it| it.sketch.relatives()));
    let empty = || Tally { copies: vec![0; sampled], relative_depths: vec![0; sampled], ..Tally::default() };
    let start = || (empty(), vec![0; COMMON_LENGTHS]);
    let parts = team.for_each(contigs.chunks(), start, |(tally, common), chunk| {
        contigs.for_each(chunk, |_, contig| {
            tally.add_length_and_depth(contig, contigs.k(), common);
            relatives.iter().for_each(|relatives| tally.add_relatives(contig, contigs.k(), relatives));
        })?;
        sample.map_or(Ok(()), |sample| tally.add_kmers(contigs, chunk, sample))
    })?;
    let own = parts.into_iter().map(|(mut tally, common)| {
        tally.lengths.extend((0..).zip(common).filter(|&(_, contigs)| contigs > 0));
        tally
    });
    let mut own = own.fold(empty(), Tally::merge);
    for sequences in [Some(contigs), alternates].into_iter().flatten() {
        let parts = team.for_each(sequences.chunks(), ContigDepths::default, |depths, chunk| {
            sequences.for_each(chunk, |_, it| {
                depths.add_kmers((it.sequence.len() + 1 - sequences.k()) as u64, it.total_count)
            })
        })?;
        parts.into_iter().for_each(|part| own.depths.merge(part));
    }
    let Tally { lengths, depths, copies, relative_depths } = team.all_reduce(own, Tally::merge)?;
    let counts = sample.into_iter().flat_map(|it| it.sketch.counts());
    let measurements = Measurements {
        spectrum: statistics.tally.spectrum.clone(),
        profile: sample.and_then(|it| it.profile),
        sampled_kmers: counts
            .zip(copies.into_iter().zip(relative_depths))
            .map(|((count, variant_count), (copies, relative_depth))| SampledKmer {
                count,
                variant_count,
                relative_depth,
                copies,
            })
            .collect(),
        rare_kmers: sample.map(|it| it.sketch.rare_kmers).unwrap_or_default(),
        depths,
        ..Measurements::default()
    };
    Ok((lengths, measurements))
}

#[derive(Default, Serialize, Deserialize)]
struct Tally {
    lengths: Lengths,
    depths: ContigDepths,
    /// How often the contigs hold each k-mer of the sketch.
    copies: Vec<u8>,
    /// The [`SampledKmer::relative_depth`] of each.
    relative_depths: Vec<u32>,
}

impl Tally {
    fn add_length_and_depth(&mut self, contig: Contig, k: usize, common_lengths: &mut [u64]) {
        let length = contig.sequence.len();
        *common_lengths.get_mut(length).unwrap_or_else(|| self.lengths.entry(length as u64).or_default()) += 1;
        if length >= LEAST_PLOTTED_LENGTH {
            let depth = contig.total_count as f64 / (length + 1 - k) as f64;
            self.depths.add(length as u64, contig.sequence.gc_bases(), depth, contig.is_circular);
        }
    }

    fn add_relatives(&mut self, contig: Contig, k: usize, relatives: &Relatives) {
        let depth = (contig.total_count / (contig.sequence.len() + 1 - k) as u64).clamp(1, u32::MAX.into()) as u32;
        relatives.find_all(contig.sequence.bases(), |kmer| {
            self.relative_depths[kmer] = self.relative_depths[kmer].max(depth);
        });
    }

    /// Samples the contigs in the same way as the reads were sampled.
    fn add_kmers(&mut self, contigs: &Contigs, chunk: usize, sample: &Sample) -> Result<()> {
        let (mut packed, mut spans) = (Vec::new(), Vec::new());
        contigs.for_each(chunk, |_, contig| {
            let start = 4 * packed.len() as u32;
            spans.push(start..start + contig.sequence.len() as u32);
            packed.extend_from_slice(contig.sequence.packed());
        })?;
        packed.resize(packed.len() + Stretches::PADDING, 0);
        let Ok(()) = Window::find_all(Stretches { packed: &packed, spans: &spans }, sample.sampling, |window| {
            if let Some(kmer) = sample.sketch.find(&window) {
                self.copies[kmer] = self.copies[kmer].saturating_add(1);
            }
            Ok::<_, std::convert::Infallible>(())
        });
        Ok(())
    }

    fn merge(mut self, other: Self) -> Self {
        other.lengths.into_iter().for_each(|(length, contigs)| *self.lengths.entry(length).or_default() += contigs);
        self.depths.merge(other.depths);
        self.copies.iter_mut().zip(other.copies).for_each(|(own, more)| *own = own.saturating_add(more));
        self.relative_depths.iter_mut().zip(other.relative_depths).for_each(|(own, more)| *own = more.max(*own));
        self
    }
}
