//! Merges the two arms of each simple bubble that the rules take for alleles, and glues the one that stays to its flanks.
//!
//! A *fork* is a junction with one unitig on one side, the *flank*, and two on the other, the *arms*. A bubble is two
//! arms that share a fork at each of their ends. The steps are these.
//!
//! 1. The owner of each fork describes it to both arms.
//! 2. Each arm that hears of the same other arm at both ends decides, by [`PairRules::merged_arm`]. The two see the same
//!    bubble, so they agree. One leaves the graph. The other takes over its count, is marked as having alleles, and tells the flanks.
//! 3. The unitigs are glued at those junctions and nowhere else. Where a likely error has been left out, it may have
//!    been a true variant, so its neighbours must still stop at the branch.

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_rules::Coverage;
use thresh_rules::pairs::{Bubble, PairRules};

use crate::checksum::KmerChecksum;
use crate::glue::{OverlapLength, glue};
use crate::graph::{Unitig, UnitigGraph};
use crate::ids::UnitigEnd;
use crate::junction::JunctionSide;
use crate::outbox::sorted_by_hash;
use crate::piece::{self, Piece};
use crate::record::Compact;
use crate::shuffle::{self, BucketLayout, Inbox, Outbox, Record, RecordBuckets, Word};

/// What one node has taken out of the graph.
#[derive(Clone, Copy, Debug, Default)]
pub struct Merged {
    /// The number of arms.
    pub arms: u64,
    /// Their k-mers.
    pub kmers: KmerChecksum,
}

/// An end of a unitig, on its way to the owner of its junction.
#[derive(Clone, Copy)]
struct JunctionEnd {
    /// The [fingerprint](JunctionSide::fingerprint) of the junction.
    junction: u64,
    /// Which side of the junction it is on.
    enters: bool,
    end: UnitigEnd,
    /// The corrected coverage of its unitig.
    coverage: Coverage,
}

impl Record<'_> for JunctionEnd {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        (self.junction, 2 * self.end.number() + u64::from(self.enters), self.coverage).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let (junction, both, coverage): (_, u64, _) = Record::take(words);
        Self { junction, enters: both % 2 == 1, end: UnitigEnd::from_number(both / 2), coverage }
    }
}

/// Describes a fork to one of its arms. The coverages are corrected. It usually travels in three words.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Fork {
    end: UnitigEnd,
    other_arm: (UnitigEnd, Coverage),
    flank: (UnitigEnd, Coverage),
}

/// Returns the graph with the alleles of its simple bubbles merged, and what this node took out.
pub fn merge_alleles<const W: usize>(
    team: &Team,
    graph: UnitigGraph,
    rules: &PairRules,
) -> Result<(UnitigGraph, Merged)> {
    let reports = report_forks::<W>(team, &graph, rules)?;
    let decided = RecordBuckets::new(graph.ids().local_buckets(), team.pool());
    let layout = graph.ids().layout(team, graph.ids().total());
    let (merged, flanks) = shuffle::all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
        decide::<W>(&graph, rules, bucket, &reports, &decided, outbox)
    })?;

    let (k, ids, pieces) = (graph.k(), graph.ids().clone(), RecordBuckets::new(decided.count(), team.pool()));
    drop(graph);
    team.map((0..decided.count()).collect(), |bucket| {
        let (first_end, mut records) = (2 * ids.of_local_bucket(bucket).start, Vec::new());
        let mut is_flank = vec![false; 2 * ids.of_local_bucket(bucket).count()];
        flanks.take(bucket)?.records().for_each(|end: UnitigEnd| is_flank[(end.number() - first_end) as usize] = true);
        for (id, piece) in decided.take(bucket)?.records::<(u64, Piece)>() {
            match UnitigEnd::both(id).map(|end| is_flank[(end.number() - first_end) as usize]) {
                [false, false] => piece.write(&mut records),
                [first, last] => {
                    let (open, sequence) = ([first || piece.open[0], last || piece.open[1]], piece.sequence);
                    piece::write(&mut records, open, piece.total_count, sequence.len(), sequence.words());
                }
            }
        }
        Ok(pieces.append(bucket, &records)?)
    })?;
    let glued = glue::<W>(team, OverlapLength::junctions(k), pieces.sources().collect())?;
    let (arms, kmers) = (merged.iter().map(|it| it.arms).sum(), merged.iter().map(|it| it.kmers).sum());
    Ok((UnitigGraph::new::<W>(team, k, glued.sources().collect())?, Merged { arms, kmers }))
}

/// Brings together the ends at each junction, and gives the [`Fork`]s that their owners report.
fn report_forks<const W: usize>(team: &Team, graph: &UnitigGraph, rules: &PairRules) -> Result<Inbox> {
    let (k, ids) = (graph.k(), graph.ids());
    let layout = BucketLayout::for_words(team, 2 * 3 * ids.total());
    let (_, ends) = shuffle::all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
        for unitig in graph.bucket(bucket)?.iter() {
            let coverage = unitig.corrected(rules);
            for end in UnitigEnd::both(unitig.id) {
                let side = JunctionSide::<W>::at_end(unitig.sequence, end.side(), k);
                let record = JunctionEnd { junction: side.fingerprint(), enters: side.enters, end, coverage };
                outbox.send_by_hash(side.junction.digest(), &record)?;
            }
        }
        Ok(())
    })?;
    let (_, forks) =
        shuffle::all_to_all(team, ids.layout(team, 3 * ids.total()), ends.non_empty(), |bucket, outbox| {
            let ends = sorted_by_hash(ends.take(bucket)?.records().collect(), |it: &JunctionEnd| it.junction);
            for ends in ends.chunk_by(|a, b| a.junction == b.junction) {
                let &[a, b, c] = ends else { continue };
                for [own, other, flank] in [[a, b, c], [b, a, c], [a, c, b], [c, a, b], [b, c, a], [c, b, a]] {
                    if own.enters == other.enters && own.enters != flank.enters {
                        let [other_arm, flank] = [other, flank].map(|it| (it.end, it.coverage));
                        outbox
                            .send(ids.bucket_of(own.end.unitig()), &Compact(Fork { end: own.end, other_arm, flank }))?;
                    }
                }
            }
            Ok(())
        })?;
    Ok(forks)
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
    let ids = graph.ids().of_local_bucket(bucket);
    let (place_of, mut forks) =
        (|end: UnitigEnd| (end.number() - 2 * ids.start) as usize, vec![None; 2 * ids.clone().count()]);
    reports.take(bucket)?.records().for_each(|Compact::<Fork>(fork)| forks[place_of(fork.end)] = Some(fork));
    let (unitigs, mut merged, mut records) = (graph.bucket(bucket)?, Merged::default(), Vec::new());
    for (id, piece) in unitigs.pieces() {
        let (mut open, mut total_count) = ([false; 2], piece.total_count);
        if let [Some(first), Some(last)] = UnitigEnd::both(id).map(|end| &forks[place_of(end)])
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
        match open {
            [false, false] => piece.write(&mut records),
            _ => piece::with_alleles(&mut records, true, |out| {
                piece::write(out, open, total_count, piece.sequence.len(), piece.sequence.words());
            }),
        }
    }
    decided.append(bucket, &records)?;
    Ok(merged)
}
