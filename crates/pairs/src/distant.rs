//! Finds the mate pairs among the ordinary pairs, as [`thresh_rules::pairs::distant`] describes it, and hides them.

use std::collections::BTreeMap;
use std::io;

use thresh_exchange::{Result, Team};
use thresh_graph::Contigs;
use thresh_pool::SpillCell;
use thresh_reads::Batch;
use thresh_rules::pairs::PairRules;
use thresh_rules::pairs::distant::DistantPairs;
use thresh_rules::pairs::mate_pairs::SeedRules;

use crate::placing::{Batches, ContigIndex};
use crate::totals::Totals;

/// The distant pairs of this node's batches.
pub(crate) struct Distant {
    /// The share of mate pairs among the pairs of all nodes.
    pub percent: u64,
    /// For each batch by its number, the places of its distant pairs, ascending.
    pairs: BTreeMap<usize, SpillCell<Vec<u32>>>,
}

impl Distant {
    /// Gives `None` unless there are enough mate pairs to make the contigs again.
    pub fn find(team: &Team, rules: &PairRules, batches: &Batches, contigs: &Contigs) -> Result<Option<Self>> {
        let index = ContigIndex::build(team, contigs, SeedRules::for_ordinary_pairs(rules), &Totals::default())?;
        let reads = 2 * batches.pairs_in(batches.numbers.len());
        let found = index.place(team, batches, batches.numbers, reads, |_, pairs| {
            let mut counts = DistantPairs::default();
            let distant = (0..).zip(pairs).filter(|(_, mates)| counts.count(**mates)).map(|(place, _)| place).collect();
            Ok((counts, SpillCell::new(distant, team.pool())?))
        })?;
        let own = found.iter().fold(DistantPairs::default(), |sum, (counts, _)| sum + *counts);
        let pairs = batches.numbers.iter().copied().zip(found.into_iter().map(|(_, places)| places)).collect();
        Ok(team.all_reduce(own, |a, b| a + b)?.mate_pair_percent().map(|percent| Self { percent, pairs }))
    }

    /// Empties the reads of the distant pairs in the batch with this number.
    pub fn hide(&self, number: usize, batch: Batch) -> io::Result<Batch> {
        let Some(places) = self.pairs.get(&number) else { return Ok(batch) };
        let places = places.read()?;
        Ok(batch.with_emptied(|read| places.binary_search(&(read as u32 / 2)).is_ok()))
    }
}
