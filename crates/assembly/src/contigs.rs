//! The graph that one stage passes to the next, and how it is saved in a checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;
use thresh_exchange::{Result, Team};
use thresh_graph::{KmerChecksum, Sequences, UnitigGraph};
use thresh_report::{HifiUse, Library, LongReadUse, Pairing, Round};
use thresh_rules::measure::{EarlierGraph, Genome};
use thresh_rules::pairs::PairRules;
use thresh_rules::table::DepthScale;
use thresh_rules::warning::Warning;
use thresh_rules::{Rules, Sampling, UnitigDepths};
use thresh_table::{Spectra, Tally};

use crate::checkpoint::{Checkpoint, Slot};
use crate::context::Context;
use crate::sketch::Sketch;

/// The graph of the latest round, and the figures for the report.
pub(crate) struct Assembly {
    /// This node's share of the graph. The unitigs that are in it after the last stage are written as the contigs.
    pub graph: UnitigGraph,
    /// The thresholds of the round that built the graph.
    pub rules: Rules,
    /// The checksum of the k-mers in the whole graph and its kept unitigs, against which a stage that changes it checks its result.
    pub kmers: KmerChecksum,
    /// What the graph has shown, if it was built for pairs.
    pub surveyed: Option<Surveyed>,
    /// The figures so far, which are the same on every node.
    pub statistics: Statistics,
}

/// What the depths of the unitigs have shown, before any alleles were merged.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Surveyed {
    pub rules: PairRules,
    /// The substitutions that have half of one copy's depth, and those that have all of it.
    pub substitutions: [u64; 2],
    pub merged_bubbles: u64,
    /// The depths of the unitigs, before any were merged.
    pub depths: UnitigDepths,
}

/// One node's share of all that is published.
pub struct Finished {
    /// The contigs, the alternates and the scaffolds.
    pub sequences: Sequences,
    /// The graph that they were made from.
    pub graph: UnitigGraph,
    /// How the counts of their k-mers convert to depths in reads and in copies.
    pub scale: DepthScale,
    /// The figures for the report.
    pub statistics: Statistics,
    /// It is given if an earlier team has made these sequences, and so may have measured them.
    pub(crate) measured: Option<MeasureMemo>,
}

impl Finished {
    /// Takes sequences that have been verified.
    pub fn new(sequences: Sequences, graph: UnitigGraph, scale: DepthScale, statistics: Statistics) -> Self {
        Self { sequences, graph, scale, statistics, measured: None }
    }
}

impl Assembly {
    /// Ends the job if the sequences that were made of the graph lack a kept k-mer, or sorting has lost or changed any.
    pub(crate) fn verify(&self, context: &Context, sequences: &Sequences) -> Result<()> {
        context.verify("the sorted contigs, with those left out,", sequences.accounted_for, sequences.listed)?;
        if !context.options.unitigs {
            context.verify("the k-mers in the contigs and the alternates", sequences.kmers, self.kmers)?;
        }
        Ok(())
    }

    /// Takes such sequences, once they are verified.
    pub(crate) fn finish(self, context: &Context, sequences: Sequences) -> Result<Finished> {
        self.verify(context, &sequences)?;
        let scale = self.rules.depth_scale(context.reads.summary.bases);
        Ok(Finished::new(sequences, self.graph, scale, self.statistics))
    }
}

/// What the stages so far have measured. A stage that has something to report adds a field here.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// The spectrum and the most frequent k-mers of the first round.
    pub tally: Tally,
    /// What its graph has shown, unless it is the last.
    pub(crate) first_graph: Option<EarlierGraph>,
    /// The spectrum of the last round.
    pub last_spectrum: Spectrum,
    /// The k-mers of the alleles that were merged in it.
    pub merged_kmers: u64,
    /// Whether a given size of the genome has fitted a graph. If not, it has changed no contig.
    pub fits_size: bool,
    /// One entry for each round.
    pub rounds: Vec<Round>,
    /// What the pairs have shown and done, if they were used.
    pub pairing: Option<Pairing>,
    /// The same of the long reads, if there are any.
    pub long_reads: Option<LongReadUse>,
    /// The same of long reads that were assembled alone. There are then no rounds, and the spectrum is that of their seeds.
    pub hifi: Option<HifiUse>,
    /// The libraries of reads.
    pub libraries: Vec<Library>,
    /// What the user should know about the input.
    pub warnings: Vec<Warning>,
    /// The sample of the k-mers. It is added after the last stage, so that checkpoints need not hold it.
    pub(crate) sample: Option<Sample>,
    /// The k of lookups, if they are served. It is added last too.
    #[serde(skip)]
    pub lookup_k: Option<usize>,
}

/// Saves an assembly. The whole team must call this.
pub(crate) fn save(assembly: Assembly, slot: Slot) -> Result<Assembly> {
    let (summary, graph) =
        ((assembly.rules, assembly.kmers, &assembly.surveyed, &assembly.statistics), &assembly.graph);
    slot.save(&summary, graph.portions(), |index| Ok(graph.portion(index)?))?;
    Ok(assembly)
}

/// Reads back what [`save`] saved, and spreads the graph over the present team. Gives `None` unless it then has the
/// k-mers that were saved. The whole team must call this.
pub(crate) fn load(team: &Team, checkpoint: Checkpoint) -> Result<Option<Assembly>> {
    let (rules, kmers, surveyed, statistics): (Rules, _, _, _) = checkpoint.summary();
    let read = |index: usize| (checkpoint.read)(checkpoint.share[index]);
    let graph = UnitigGraph::restore(team, rules.k, checkpoint.share.len(), read)?;
    let found = team.all_reduce(graph.kmer_checksum(team)?, |a, b| a + b)?;
    if found != kmers && team.rank() == 0 {
        tracing::warn!("the restored graph fails its checksum, so it is built again; this is a bug or faulty memory");
    }
    Ok((found == kmers).then_some(Assembly { graph, rules, kmers, surveyed, statistics }))
}

/// What every node is told, and the encoding of what only the first needs.
pub(crate) type Measured = ((Lengths, Option<Genome>), Vec<u8>);

/// One node measures the genome while the others wait. It keeps the result here, in case the team is interrupted meanwhile.
pub(crate) type MeasureMemo = Arc<Mutex<Option<Measured>>>;

/// What is kept of the sample, for correcting the rounds and for the report.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub sampling: Sampling,
    pub sketch: Sketch,
    pub spectra: Spectra,
}

/// How many contigs have each length.
pub type Lengths = BTreeMap<u64, u64>;
