//! The stage that surveys the depths of the last graph, chooses the rules for the pairs, and merges the alleles of a
//! heterozygous sample.

use serde::{Deserialize, Serialize};
use thresh_dna::with_width;
use thresh_exchange::Result;
use thresh_rules::pairs::PairRules;

use crate::checkpoint::{Checkpoint, Slot};
use crate::context::Context;
use crate::contigs::{self, Assembly};
use crate::progress::Phase;

/// The graph is made ready, and the reads are looked up in it. This phase goes on into the next stage.
const ANCHOR: Phase = Phase::named("anchor");

/// What this stage has found and done. It is the same on every node.
#[derive(Serialize, Deserialize)]
pub(crate) struct Surveyed {
    pub rules: PairRules,
    /// The number of substitutions with half of the single-copy depth, and with all of it.
    pub substitutions: [u64; 2],
    pub merged_bubbles: u64,
}

/// Gives the graph in which the pairs are to be placed. The whole team must call this.
pub(crate) fn run(context: &Context, assembly: Assembly) -> Result<(Assembly, Surveyed)> {
    let (k, summary) = (assembly.graph.k(), context.reads.summary);
    context.enter(k, ANCHOR);
    let survey = thresh_pairs::survey(context.team, &assembly.graph)?;
    let rules = survey.rules(context.options, k, summary.reads, summary.kmers(k), assembly.rules.copy_tenths);
    let (assembly, merged_bubbles) =
        if rules.collapses { merge_alleles(context, assembly, &rules)? } else { (assembly, 0) };
    Ok((assembly, Surveyed { rules, substitutions: survey.substitutions(rules.copy_tenths), merged_bubbles }))
}

/// Saves the graph, unless it is still the one that was saved before. The whole team must call this.
pub(crate) fn save((assembly, surveyed): (Assembly, Surveyed), slot: Slot) -> Result<(Assembly, Surveyed)> {
    if surveyed.rules.collapses {
        contigs::save_with(&assembly, &surveyed, slot)?;
    }
    Ok((assembly, surveyed))
}

/// Reads back what [`save`] saved. The whole team must call this.
pub(crate) fn load(context: &Context, checkpoint: Checkpoint) -> Result<Option<(Assembly, Surveyed)>> {
    Ok(contigs::load_with(context, checkpoint)?.inspect(|(assembly, _)| context.enter(assembly.graph.k(), ANCHOR)))
}

/// Merges the alleles of the graph's simple bubbles, and checks that every other k-mer is still there. Also gives their number.
fn merge_alleles(context: &Context, assembly: Assembly, rules: &PairRules) -> Result<(Assembly, u64)> {
    let team = context.team;
    let (graph, merged) = with_width!(rules.k, W => thresh_graph::merge_alleles::<W>(team, assembly.graph, rules))?;
    let own = (graph.kmer_checksum(team)?, merged.kmers, merged.arms);
    let (kmers, left_out, arms) = team.all_reduce(own, |a, b| (a.0 + b.0, a.1 + b.1, a.2 + b.2))?;
    context.verify("the k-mers in the graph, with those of the merged alleles,", kmers + left_out, assembly.kmers)?;
    Ok((Assembly { graph, kmers, ..assembly }, arms))
}
