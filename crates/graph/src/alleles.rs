//! Merges the two arms of each simple bubble that the rules take for alleles, and glues the one that stays to its flanks.
//!
//! A *fork* is a junction with one unitig on one side, the *flank*, and two on the other, the *arms*. A bubble is two
//! arms that share a fork at each of their ends. The steps are these.
//!
//! 1. The owner of each fork describes it to both arms.
//! 2. Each arm that hears of the same other arm at both ends decides, by [`PairRules::merged_arm`]. The two see the same
//!    bubble, so they agree. One leaves the graph. The other takes over its count, and tells the flanks.
//! 3. The unitigs are glued at those junctions and nowhere else. Where a likely error has been left out, it may have
//!    been a true variant, so its neighbours must still stop at the branch.

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_rules::Coverage;
use thresh_rules::pairs::{Bubble, PairRules};

use crate::checksum::KmerChecksum;
use crate::end_record::{EndRecord, for_each_junction};
use crate::glue::{Gluing, OverlapLength};
use crate::graph::{Unitig, UnitigGraph};
use crate::ids::UnitigEnd;
use crate::piece::{self, Piece};
use crate::shuffle::{self, Inbox, Outbox, Record, RecordBuckets, Word};

/// What one node has taken out of the graph.
#[derive(Clone, Copy, Debug, Default)]
pub struct Merged {
    /// The number of arms.
    pub arms: u64,
    /// Their k-mers.
    pub kmers: KmerChecksum,
}

/// Describes a fork to one of its arms. The coverages are corrected.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Fork {
    end: UnitigEnd,
    other_arm: (UnitigEnd, Coverage),
    flank: (UnitigEnd, Coverage),
}

/// A fork is all small numbers, so it is written with as few bytes as each needs. That is usually three words.
impl Record<'_> for Fork {
    fn write(&self, out: &mut Vec<Word>) {
        // Seven numbers of at most ten bytes.
        let mut words = [Word::default(); 9];
        let bytes = postcard::to_slice(self, words.as_flattened_mut()).expect("any fork fits").len();
        out.extend_from_slice(&words[..bytes.div_ceil(size_of::<Word>())]);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (fork, rest) = postcard::take_from_bytes(words.as_flattened()).expect("another node encoded it");
        *words = &words[words.len() - rest.len() / size_of::<Word>()..];
        fork
    }
}

/// Returns the graph with the alleles of its simple bubbles merged, and what this node took out.
pub fn merge_alleles<const W: usize>(
    team: &Team,
    graph: UnitigGraph,
    rules: &PairRules,
) -> Result<(UnitigGraph, Merged)> {
    let reports = for_each_junction::<W>(team, &graph, |unitig| unitig.corrected(rules), report)?;
    let decided = RecordBuckets::new(graph.ids().local_buckets(), team.pool());
    let layout = graph.ids().layout(team, graph.ids().total());
    let (merged, flanks) = shuffle::all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
        decide::<W>(&graph, rules, bucket, &reports, &decided, outbox)
    })?;

    let (k, pieces) = (graph.k(), RecordBuckets::new(decided.count(), team.pool()));
    drop(graph);
    team.map((0..decided.count()).collect(), |bucket| {
        let mut open_ends: Vec<UnitigEnd> = flanks.take(bucket)?.records().collect();
        open_ends.sort_unstable();
        let mut records = Vec::new();
        for (id, Piece { sequence, total_count, open, .. }) in decided.take(bucket)?.records::<(u64, Piece)>() {
            let open = UnitigEnd::both(id).map(|end| open[end.side()] || open_ends.binary_search(&end).is_ok());
            piece::write(&mut records, open, total_count, sequence.len(), sequence.words());
        }
        Ok(pieces.append(bucket, &records)?)
    })?;
    let (glued, _) =
        Gluing::begin::<W>(team, OverlapLength::junctions(k), pieces.sources().collect())?.finish::<W>(team)?;
    let (arms, kmers) = (merged.iter().map(|it| it.arms).sum(), merged.iter().map(|it| it.kmers).sum());
    Ok((UnitigGraph::new::<W>(team, k, glued.sources().collect())?, Merged { arms, kmers }))
}

/// If a junction is a fork, tells its arms.
fn report<const W: usize>(ends: &[EndRecord<W>], outbox: &mut Outbox) -> Result<()> {
    let &[a, b, c] = ends else { return Ok(()) };
    let unitig = |it: EndRecord<W>| (UnitigEnd::from_number(it.end), it.coverage);
    for [own, other, flank] in [[a, b, c], [b, a, c], [a, c, b], [c, a, b], [b, c, a], [c, b, a]] {
        if own.side == other.side && own.side != flank.side {
            outbox.send(own.reply_to, &Fork { end: unitig(own).0, other_arm: unitig(other), flank: unitig(flank) })?;
        }
    }
    Ok(())
}

/// Appends the unitigs of a bucket that stay to `decided`, each after its id, and tells the flanks of merged bubbles.
fn decide<const W: usize>(
    graph: &UnitigGraph,
    rules: &PairRules,
    bucket: usize,
    reports: &Inbox,
    decided: &RecordBuckets,
    outbox: &mut Outbox,
) -> Result<Merged> {
    let mut reports: Vec<Fork> = reports.take(bucket)?.records().collect();
    reports.sort_unstable_by_key(|report| report.end);
    let report_of = |end| reports.binary_search_by_key(&end, |it| it.end).ok().map(|at| reports[at]);
    let (unitigs, mut merged, mut records) = (graph.bucket(bucket)?, Merged::default(), Vec::new());
    for (id, piece) in unitigs.pieces() {
        let (mut open, mut total_count) = ([false; 2], piece.total_count);
        if let [Some(first), Some(last)] = UnitigEnd::both(id).map(report_of)
            && let (other_end, other) = first.other_arm
            && last.other_arm.0 == other_end.opposite()
            && other_end.unitig() != id
        {
            let (own, place) = (Unitig::new(id, piece).corrected(rules), usize::from(other_end.unitig() < id));
            let arms = if place == 0 { [own, other] } else { [other, own] };
            match rules.merged_arm(Bubble { arms, flanks: [first.flank.1, last.flank.1] }) {
                None => (),
                Some(arm) if arm == place => {
                    merged.arms += 1;
                    merged.kmers = merged.kmers + KmerChecksum::of::<W>([piece], rules.k);
                    continue;
                }
                Some(_) => {
                    (open, total_count) = ([true; 2], PairRules::merged_count(total_count, [own, other]));
                    for (flank, _) in [first.flank, last.flank] {
                        outbox.send(graph.ids().bucket_of(flank.unitig()), &flank)?;
                    }
                }
            }
        }
        id.write(&mut records);
        piece::write(&mut records, open, total_count, piece.sequence.len(), piece.sequence.words());
    }
    decided.append(bucket, &records)?;
    Ok(merged)
}
