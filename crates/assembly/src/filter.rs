//! Leaves out of the last round's graph the unitigs that are too short, or too likely to be errors, to be written.

use thresh_exchange::Result;
use thresh_rules::Rules;

use crate::context::Context;
use crate::contigs::Assembly;

/// Drops the likely errors and the unitigs of fewer than `min_len` bases, and checks that every other k-mer is still
/// there. The whole team must call this.
pub(crate) fn run(context: &Context, assembly: Assembly, min_len: usize) -> Result<Assembly> {
    let (team, Assembly { graph, rules, kmers: before, mut statistics }) = (context.team, assembly);
    let (graph, left_out) = graph.without_flagged(team, &Rules { min_contig_len: min_len, ..rules })?;
    let (kmers, left_out) = team.all_reduce((graph.kmer_checksum(team)?, left_out), |a, b| (a.0 + b.0, a.1 + b.1))?;
    context.verify("the k-mers in the contigs, with those filtered out,", kmers + left_out, before)?;

    let round = statistics.rounds.last_mut().expect("the graph is that of a round");
    round.kmers_removed += left_out.kmers;
    round.contigs = graph.ids().total();
    Ok(Assembly { graph, rules, kmers, statistics })
}
