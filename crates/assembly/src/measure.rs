//! Measures the finished assembly for the report, in two steps: the genome from the graph, and of the contigs their
//! lengths, their depth and GC content, and which of the reads' k-mers they hold.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::Stretches;
use thresh_exchange::{Later, Result, Team};
use thresh_graph::{Contig, Contigs, PAGE_BASES, UnitigGraph};
use thresh_report::{COMPLETENESS_K, ContigDepths, Measurements, SampledKmer};
use thresh_rules::measure::{EarlierGraph, Genome, Merged, Round, Survey};
use thresh_rules::{Guess, Rules};
use thresh_table::Window;

use crate::context::Context;
use crate::contigs::{Finished, Lengths, MeasureMemo, Measured, Sample};
use crate::sketch::Relatives;

/// Contig lengths below this are counted in an array, and the rarer, longer ones in a map.
const COMMON_LENGTHS: usize = 1024;
/// The depth and the GC content of a shorter contig are mostly chance.
const LEAST_PLOTTED_LENGTH: usize = 200;
/// With fewer tasks than this, some threads would be idle for much of the time.
const TASKS_PER_THREAD: usize = 4;

/// Counts the sequences of each length on all nodes, with the next reduction. The whole team must call this.
pub fn lengths(team: &Team, sequences: &Contigs) -> Result<Later<Lengths>> {
    let parts = team.for_each(sequences.chunks(), Lengths::new, |lengths, chunk| {
        sequences.for_each(chunk, |_, it| *lengths.entry(it.sequence.len() as u64).or_default() += 1)
    })?;
    let merge = |mut all: Lengths, more: Lengths| {
        more.into_iter().for_each(|(length, count)| *all.entry(length).or_default() += count);
        all
    };
    Ok(team.reduce_later(parts.into_iter().fold(Lengths::new(), merge), merge))
}

/// Measures the assembly of all nodes, whose reads are so many. The whole team must call this, but only rank 0 gets the
/// depths of the contigs and what they hold of the sample.
pub fn measure(team: &Team, finished: &Finished, reads: u64) -> Result<(Lengths, Measurements)> {
    let (statistics, memo) = (&finished.statistics, finished.measured.as_ref());
    let sample = statistics.sample.as_ref();
    // Only the first node writes the report, so the root of the reduction sends the sampled k-mers to that one alone.
    let mut to_first = Vec::new();
    let mut divide = |measured: Measured| {
        memo.inspect(|memo| *memo.lock() = Some(measured.clone()));
        to_first.push((0, measured.1));
        measured.0
    };
    let recall = |memo: &MeasureMemo| {
        let own = memo.lock().clone();
        team.reduce_and_finish(own, Option::or, |any| any.map(&mut divide))
    };
    let (lengths, genome) = match memo.map(recall).transpose()?.flatten() {
        Some(recalled) => recalled,
        None => {
            let finish = |(Tally { lengths, depths, found }, survey)| {
                let rest = postcard::to_stdvec(&(depths, found)).expect("a tally can be encoded");
                divide(((lengths, genome(survey, finished, reads)), rest))
            };
            team.reduce_and_finish(measure_own(team, finished)?, |a, b| (a.0.merge(b.0), a.1.merge(b.1)), finish)?
        }
    };
    let received = team.exchange_light(to_first)?.0.pop();
    let (depths, found): (_, Found) =
        received.map(|it| postcard::from_bytes(&it.bytes).expect("a member encoded it")).unwrap_or_default();
    let counts = sample.into_iter().flat_map(|it| it.sketch.counts());
    let measurements = Measurements {
        spectrum: statistics.tally.spectrum.clone(),
        genome,
        fits_size: statistics.fits_size,
        sampled_kmers: counts
            .enumerate()
            .map(|(kmer, (count, variant_count))| {
                let Held { copies, relatives, relative_depth } = found.get(&kmer).copied().unwrap_or_default();
                SampledKmer { count, variant_count, relative_depth, relatives, copies }
            })
            .collect(),
        rare_kmers: sample.map(|it| it.sketch.rare_kmers).unwrap_or_default(),
        depths,
        reads_per_count: finished.scale.read_bases as f64 / finished.scale.solid_occurrences.max(1) as f64,
        ..Measurements::default()
    };
    Ok((lengths, measurements))
}

/// Measures this node's share of the contigs and of the graph.
fn measure_own(team: &Team, finished: &Finished) -> Result<(Tally, Survey)> {
    let (contigs, statistics) = (&finished.sequences.contigs, &finished.statistics);
    let sample = statistics.sample.as_ref();
    let relatives = sample.map(|it| it.sketch.relatives());
    let start = || (Tally::default(), vec![0; COMMON_LENGTHS]);
    // A small genome has fewer chunks than the node has threads.
    let stripes = (TASKS_PER_THREAD * team.threads()).div_ceil(contigs.chunks().max(1)).min(team.threads());
    let parts = team.for_each(contigs.chunks() * stripes, start, |(tally, common), task| {
        let stripe = Stripe { contigs, chunk: task / stripes, first: task % stripes, step: stripes };
        stripe.try_for_each(|contig| {
            tally.add_length_and_depth(contig, contigs.k(), common);
            relatives.iter().try_for_each(|relatives| tally.add_relatives(contig, contigs.k(), relatives))
        })?;
        sample.map_or(Ok(()), |sample| tally.add_kmers(stripe, sample))
    })?;
    let own = parts.into_iter().map(|(mut tally, common)| {
        tally.lengths.extend((0..).zip(common).filter(|&(_, contigs)| contigs > 0));
        tally
    });
    let with_kept = statistics.pairing.is_none() && sample.is_some();
    let survey = finished.graph.genome_survey(team, statistics.last_spectrum.occurrences(), with_kept)?;
    Ok((own.fold(Tally::default(), Tally::merge), survey))
}

/// Measures the graph of a round that is not the last, if a depth of one copy was guessed. The whole team must call this.
pub(crate) fn earlier_graph(context: &Context, graph: &UnitigGraph, rules: &Rules) -> Result<Option<EarlierGraph>> {
    let (team, summary) = (context.team, context.reads.summary);
    let kmers_per_read = summary.kmers(rules.k) as f64 / summary.reads as f64;
    let Some(copy_tenths) = rules.copy_tenths.filter(|&it| it > 0) else { return Ok(None) };
    let measure = |survey| Some(EarlierGraph::of(survey, copy_tenths as f64 / 10.0, kmers_per_read));
    team.reduce_and_finish(graph.genome_survey(team, u64::MAX, false)?, Survey::merge, measure)
}

/// Plain unitigs are made without a depth of one copy, so for them it is guessed here.
fn genome(survey: Survey, Finished { scale, statistics, .. }: &Finished, reads: u64) -> Option<Genome> {
    let spectrum = &statistics.last_spectrum;
    let copy_depth = match statistics.sample {
        Some(_) => Some(scale.copy_tenths as f64 / 10.0).filter(|&depth| depth > 0.0)?,
        None => Guess::depth_in(spectrum, statistics.rounds.last()?.k)?,
    };
    let bubbles = statistics.pairing.as_ref().map_or(0, |it| it.merged_bubbles);
    let merged = Merged { bubbles, kmers: statistics.merged_kmers };
    let kmers_per_read = spectrum.occurrences() as f64 / reads as f64;
    let genome = Genome::of(survey, Round { spectrum, kmers_per_read, copy_depth, merged })?;
    Some(statistics.first_graph.map_or(genome, |first| genome.with_earlier_graph(first)))
}

/// Every so many of the contigs of one chunk.
#[derive(Clone, Copy)]
struct Stripe<'a> {
    contigs: &'a Contigs,
    chunk: usize,
    first: usize,
    step: usize,
}

impl Stripe<'_> {
    fn try_for_each(self, mut visit: impl FnMut(Contig) -> Result<()>) -> Result<()> {
        let mut turns = (0..self.step).cycle();
        self.contigs
            .try_for_each(self.chunk, |_, contig| if turns.next() == Some(self.first) { visit(contig) } else { Ok(()) })
    }
}

/// What the contigs have of the sketch's k-mers, by their positions in it.
type Found = BTreeMap<usize, Held>;

/// The fields of a [`SampledKmer`] that come from the contigs.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Held {
    copies: u8,
    relatives: u8,
    relative_depth: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct Tally {
    lengths: Lengths,
    depths: ContigDepths,
    found: Found,
}

impl Tally {
    fn add_length_and_depth(&mut self, contig: Contig, k: usize, common_lengths: &mut [u64]) {
        let length = contig.sequence.len();
        *common_lengths.get_mut(length).unwrap_or_else(|| self.lengths.entry(length as u64).or_default()) += 1;
        if length >= LEAST_PLOTTED_LENGTH {
            let depth = contig.total_count as f64 / (length + 1 - k) as f64;
            self.depths.add(length as u64, contig.sequence.gc_bases(), depth);
        }
    }

    fn add_relatives(&mut self, contig: Contig, k: usize, relatives: &Relatives) -> Result<()> {
        let depth = (contig.total_count / (contig.sequence.len() + 1 - k) as u64).clamp(1, u32::MAX.into()) as u32;
        contig.sequence.for_each_window(COMPLETENESS_K, |_, window| {
            relatives
                .find_all(window, |kmer| self.add_found(kmer, Held { copies: 0, relatives: 1, relative_depth: depth }));
            Ok(())
        })
    }

    /// Samples the contigs in the same way as the reads were sampled.
    fn add_kmers(&mut self, contigs: Stripe, sample: &Sample) -> Result<()> {
        let (mut packed, mut spans) = (Vec::new(), Vec::new());
        contigs.try_for_each(|contig| {
            contig.sequence.for_each_window(COMPLETENESS_K, |_, window| {
                let start = 4 * packed.len() as u32;
                spans.push(start..start + window.len() as u32);
                packed.extend_from_slice(window.packed());
                if start as usize >= PAGE_BASES {
                    self.add_stretches(std::mem::take(&mut packed), &std::mem::take(&mut spans), sample);
                }
                Ok(())
            })
        })?;
        self.add_stretches(packed, &spans, sample);
        Ok(())
    }

    fn add_stretches(&mut self, mut packed: Vec<u8>, spans: &[Range<u32>], sample: &Sample) {
        packed.resize(packed.len() + Stretches::PADDING, 0);
        let Ok(()) = Window::find_all(Stretches { packed: &packed, spans }, sample.sampling, |window| {
            if let Some(kmer) = sample.sketch.find(&window) {
                self.add_found(kmer, Held { copies: 1, ..Held::default() });
            }
            Ok::<_, std::convert::Infallible>(())
        });
    }

    fn add_found(&mut self, kmer: usize, more: Held) {
        let own = self.found.entry(kmer).or_default();
        own.copies = own.copies.saturating_add(more.copies);
        own.relatives = own.relatives.saturating_add(more.relatives);
        own.relative_depth = own.relative_depth.max(more.relative_depth);
    }

    fn merge(mut self, other: Self) -> Self {
        other.lengths.into_iter().for_each(|(length, contigs)| *self.lengths.entry(length).or_default() += contigs);
        self.depths.merge(other.depths);
        other.found.into_iter().for_each(|(kmer, found)| self.add_found(kmer, found));
        self
    }
}
