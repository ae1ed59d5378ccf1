//! Merges the two arms of each simple bubble that the rules take for alleles, and glues the one that stays to its flanks.
//!
//! A *fork* is a junction with one unitig on one side, the *flank*, and two on the other, the *arms*. A bubble is two
//! arms that share a fork at each of their ends. The steps are these.
//!
//! 1. The table that holds a fork describes it to both arms, unless it can tell that they end in different places.
//! 2. Each arm that hears of the same other arm at both ends decides, by [`PairRules::merged_arm`]. The two see the same
//!    bubble, so they agree. One leaves the graph. The other takes over its count, is marked as having alleles, and
//!    tells the flanks.
//! 3. The unitigs are glued at those junctions and nowhere else. Where a likely error has been left out, it may have
//!    been a true variant, so its neighbours must still stop at the branch.

use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_rules::pairs::{Bubble, PairRules};
use thresh_rules::{Coverage, sort_key};

use super::reply::{Reply, ReplyRecord};
use super::unitig_store::UnitigStore;
use crate::checksum::KmerChecksum;
use crate::end_record::EndRecord;
use crate::piece::{self, Piece};
use crate::record::Compact;
use crate::shuffle::{Bucket, BucketId, Outbox, Word};

/// An end of a unitig at a fork.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct End {
    store: BucketId,
    /// Its number in that store.
    number: u32,
    /// The corrected coverage of its unitig.
    coverage: Coverage,
}

/// Describes a fork to one of its arms. It usually travels in three words.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Fork {
    /// The number of this arm's end in its store.
    number: u32,
    other_arm: End,
    /// The first base of the other arm beyond the junction.
    other_base: u8,
    flank: End,
}

/// Describes a junction to both of its arms if it is a fork, unless their other ends are known to be apart.
pub(super) fn report_fork<const W: usize>(ends: &[EndRecord<W>], rules: &PairRules, outbox: &mut Outbox) -> Result<()> {
    let [a, b, c] = ends else { return Ok(()) };
    let (arms, flank) = match (a.enters == b.enters, a.enters == c.enters) {
        (true, true) => return Ok(()),
        (true, false) => ([a, b], c),
        (false, true) => ([a, c], b),
        (false, false) => ([b, c], a),
    };
    if arms[0].far_junction != arms[1].far_junction {
        return Ok(());
    }
    let describe = |end: &EndRecord<W>| End {
        store: end.reply_to,
        number: end.end,
        coverage: rules.gc_bias.correct_in(end.gc_bin, end.coverage),
    };
    for [own, other] in [arms, [arms[1], arms[0]]] {
        let fork = Fork { number: own.end, other_arm: describe(other), other_base: other.base, flank: describe(flank) };
        outbox.send(own.reply_to, &Compact(fork))?;
    }
    Ok(())
}

/// What has become of the arms in one store.
#[derive(Default)]
pub(super) struct Decided {
    /// The number of those that have left the graph.
    pub merged: u64,
    /// Their k-mers.
    pub kmers: KmerChecksum,
    /// The records of those that stand for both alleles, and that are open at both ends.
    pub to_glue: Vec<Word>,
}

/// Takes the arms of the bubbles of alleles out of a store, given the reports of its forks, and tells the flanks to be glued.
pub(super) fn decide<const W: usize>(
    store: &mut UnitigStore,
    reports: &Bucket,
    rules: &PairRules,
    outbox: &mut Outbox,
) -> Result<Decided> {
    let mut forks = Vec::from_iter(reports.records().map(|Compact::<Fork>(fork)| fork));
    forks.sort_unstable_by_key(|fork| fork.number);
    let (k, mut decided) = (rules.k, Decided::default());
    for of_unitig in forks.chunk_by(|a, b| a.number / 2 == b.number / 2) {
        let [first, last] = of_unitig else { continue };
        let (position, other) = (first.number as usize / 2, first.other_arm);
        let is_itself = (other.store, other.number / 2) == (store.bucket_id, first.number / 2);
        if is_itself || (last.other_arm.store, last.other_arm.number) != (other.store, other.number ^ 1) {
            continue;
        }
        let piece = store.piece(position);
        let own = rules.corrected(piece.coverage(k), piece.sequence.gc_bases());
        let place = usize::from(other_arm_sorts_first::<W>(&piece, [first.other_base, last.other_base], k));
        let arms = if place == 0 { [own, other.coverage] } else { [other.coverage, own] };
        let Some(merged) = rules.merged_arm(Bubble { arms, flanks: [first.flank.coverage, last.flank.coverage] })
        else {
            continue;
        };
        if merged == place {
            decided.merged += 1;
            decided.kmers = decided.kmers + KmerChecksum::of::<W>([piece], k);
        } else {
            let total_count = PairRules::merged_count(piece.total_count, [own, other.coverage]);
            piece::with_alleles(&mut decided.to_glue, true, |out| {
                piece::write(out, [true; 2], total_count, piece.sequence.len(), piece.sequence.words());
            });
            for End { store, number, .. } in [first.flank, last.flank] {
                outbox.send(store, &ReplyRecord { end: number, reply: Reply::Glue })?;
            }
        }
        store.take_out(position);
    }
    Ok(decided)
}

/// Whether the other arm of a bubble will have the lesser id. Its outermost k-mers are this arm's, but for their last bases.
fn other_arm_sorts_first<const W: usize>(arm: &Piece, other_bases: [u8; 2], k: usize) -> bool {
    let own = [0, 1].map(|end| arm.inward::<W>(end, k));
    let other = [0, 1].map(|end| own[end].predecessor(0, k).successor(other_bases[end], k));
    other.map(sort_key).iter().min() < own.map(sort_key).iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SequenceBuf;

    /// That order decides between two arms of equal count.
    #[test]
    fn an_arm_tells_from_two_bases_whether_the_other_sorts_first() {
        const K: usize = 41;
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let mut draw = |len| Vec::from_iter((0..len).map(|_| rng.u8(..4)));
            let (before, own, after) = (draw(K - 1), draw(5), draw(K - 1));
            let other = [vec![own[0] ^ 1], draw(7), vec![own[4] ^ 2]].concat();
            let [own, other] =
                [own, other].map(|middle| SequenceBuf::from_bases(&[&before[..], &middle, &after].concat()));
            let [own_record, other_record] = [&own, &other].map(|arm| {
                let mut record = Vec::new();
                piece::write_linear::<2>(&mut record, arm.sequence(), 1, K);
                record
            });
            let arm = Piece::read(&own_record);
            let is_reversed = arm.sequence.mismatches(own.sequence()) > 0;
            let other_bases =
                [false, true].map(|is_last| other.sequence().reversed_if(is_reversed ^ is_last).base(K - 1));
            let key = |record: &[Word]| sort_key(Piece::read(record).sequence.kmer::<2>(0, K));
            assert_eq!(other_arm_sorts_first::<2>(&arm, other_bases, K), key(&other_record) < key(&own_record));
        }
    }
}
