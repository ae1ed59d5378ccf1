//! Looks up the pairs of this node's batches, and keeps their positions.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_pool::{Priority, SpillCell};
use thresh_reads::Batch;
use thresh_rules::pairs::{InsertSample, PairRules, Position};

use super::index::{AnchorIndex, Answers};
use super::usable::Usable;
use crate::totals::Totals;

/// The questions for one pair: the first and the last indexed k-mer of one mate, and then those of the other.
const QUESTIONS_PER_PAIR: usize = 4;

/// This node's share of the reads. Each batch is in the share of exactly one node.
pub struct Batches<'a> {
    /// The number that each batch of the share has in the whole job.
    pub numbers: &'a [usize],
    /// The number of batches in the shares of all nodes together.
    pub all_batches: usize,
    /// The number of pairs in those.
    pub all_pairs: u64,
    /// Reads a batch of the share, given its number.
    pub get: &'a (dyn Fn(usize) -> io::Result<Batch> + Sync),
}

impl Batches<'_> {
    /// About how many pairs there are in so many batches.
    pub(crate) fn pairs_in(&self, batches: usize) -> usize {
        (self.all_pairs / self.all_batches.max(1) as u64 + 1) as usize * batches
    }
}

/// Where the pairs of this node's batches lie in the anchors.
pub(crate) struct PlacedReads {
    /// One for each batch of the share, with its number.
    pub batches: Vec<(usize, Arc<PlacedBatch>)>,
}

/// Where the pairs of one batch lie in the anchors.
pub(crate) struct PlacedBatch {
    /// The answers to the questions of its pairs.
    positions: SpillCell<Vec<u64>>,
    pairs: usize,
    /// The inserts of its pairs that lie within one anchor.
    inserts: InsertSample,
}

/// The batches that this node has placed in any team, by their numbers.
#[derive(Default)]
pub(crate) struct PlacementMemo(Mutex<BTreeMap<usize, Arc<PlacedBatch>>>);

/// The two mates of a pair, each with the positions of its first and its last indexed k-mer.
pub(crate) type PlacedPair<'a> = [(Usable<'a>, [Option<Position>; 2]); 2];

impl PlacedReads {
    /// Looks up the reads that are not in the memo yet. Also gives the inserts of all pairs that lie within one anchor.
    pub fn place<const W: usize>(
        team: &Team,
        index: &AnchorIndex<W>,
        rules: &PairRules,
        batches: &Batches,
        PlacementMemo(memo): &PlacementMemo,
        totals: &Totals,
    ) -> Result<(Self, InsertSample)> {
        let k = rules.k;
        let mut new = batches.numbers.to_vec();
        new.retain(|number| !memo.lock().contains_key(number));
        index.look_up(
            team,
            (new.len(), QUESTIONS_PER_PAIR * batches.pairs_in(new.len())),
            |task, questions| {
                let mut starts = Vec::new();
                for read in (batches.get)(new[task])?.pairs().flatten().map(Usable::of) {
                    for start in read.outermost_indexed(k) {
                        questions.ask(start.map(|at| read.kmer(at, k)))?;
                        starts.push(start.unwrap_or_default() as u16);
                    }
                }
                Ok((new[task], SpillCell::new(starts, team.pool())?))
            },
            |(number, starts), Answers(words)| {
                let (mut inserts, starts) = (InsertSample::default(), starts.into_inner()?);
                for (pair, starts) in
                    words.chunks_exact(QUESTIONS_PER_PAIR).zip(starts.chunks_exact(QUESTIONS_PER_PAIR))
                {
                    let [a, b, c, d] = positions(pair);
                    let place =
                        |found, at: usize| rules.placements(found, [starts[at].into(), starts[at + 1].into()]).next();
                    if let (Some(first), Some(second)) = (place([a, b], 0), place([c, d], 2)) {
                        inserts.add([first, second]);
                    }
                }
                let pairs = words.len() / QUESTIONS_PER_PAIR;
                let positions = SpillCell::with_priority(words, Priority::Low, team.pool())?;
                memo.lock().insert(number, Arc::new(PlacedBatch { positions, pairs, inserts }));
                Ok(())
            },
        )?;
        let placed: Vec<_> = batches.numbers.iter().map(|&number| (number, memo.lock()[&number].clone())).collect();
        totals.pairs.went_in(if team.rank() == 0 { batches.all_pairs as usize } else { 0 });
        totals.pairs.came_out(placed.iter().map(|(_, batch)| batch.pairs).sum());
        let own = placed.iter().map(|(_, it)| it.inserts.clone()).fold(InsertSample::default(), InsertSample::merge);
        Ok((Self { batches: placed }, team.all_reduce(own, InsertSample::merge)?))
    }
}

impl PlacedBatch {
    /// Visits the pairs of the batch whose positions these are.
    pub fn for_each_pair(&self, batch: &Batch, mut visit: impl FnMut(PlacedPair) -> Result<()>) -> Result<()> {
        for (pair, words) in batch.pairs().zip(self.positions.read()?.chunks_exact(QUESTIONS_PER_PAIR)) {
            let ([first, second], [a, b, c, d]) = (pair.map(Usable::of), positions(words));
            visit([(first, [a, b]), (second, [c, d])])?;
        }
        Ok(())
    }
}

#[inline]
fn positions(words: &[u64]) -> [Option<Position>; QUESTIONS_PER_PAIR] {
    let mut positions = Answers::positions(words);
    std::array::from_fn(|_| positions.next().flatten())
}
