//! Finds the ordinary pairs that lie far apart, as [`thresh_rules::pairs::distant`] describes it, and hides them.

use std::collections::BTreeMap;
use std::io;

use thresh_exchange::{Result, Team};
use thresh_graph::Contigs;
use thresh_pool::SpillCell;
use thresh_reads::Batch;
use thresh_rules::pairs::PairRules;
use thresh_rules::pairs::distant::{DistantPairs, Signs, junctions_in};
use thresh_rules::pairs::mate_pairs::SeedRules;

use crate::placing::{Batches, ContigIndex};
use crate::totals::Totals;

/// The distant pairs of this node's batches.
pub struct Distant {
    /// The counts of all nodes.
    pub counts: DistantPairs,
    /// For each batch by its number, the pairs that have any [`Signs`], ascending: the place of each, whether it is distant, and its junctions.
    pairs: BTreeMap<usize, SpillCell<Vec<[u32; 3]>>>,
}

impl Distant {
    /// Gives `None` unless there are enough of them to make the contigs again.
    pub(crate) fn find(team: &Team, rules: &PairRules, batches: &Batches, contigs: &Contigs) -> Result<Option<Self>> {
        let totals = &Totals::default();
        let index = ContigIndex::build(team, contigs, SeedRules::for_ordinary_pairs(rules), totals)?;
        let reads = 2 * batches.pairs_in(batches.numbers.len());
        // Each batch is hidden by the node that has it in its share.
        let found = index.place(
            team,
            &Batches { may_move: false, ..*batches },
            batches.numbers,
            reads,
            |number, batch, placed| {
                let (mut counts, mut with_signs) = (DistantPairs::default(), Vec::new());
                for (place, (&mates, pair)) in (0..).zip(placed.iter().zip(batch.pairs())) {
                    let [first, second] = pair.map(|read| junctions_in(read.bases()));
                    let signs = counts.count(mates, first | second);
                    with_signs.extend((signs != Signs::default()).then_some([
                        place,
                        signs.is_distant.into(),
                        signs.junctions.into(),
                    ]));
                }
                Ok((counts, (number, SpillCell::new(with_signs, team.pool())?)))
            },
        )?;
        let own = found.iter().fold(DistantPairs::default(), |sum, (counts, _)| sum + *counts);
        let pairs = found.into_iter().map(|(_, places)| places).collect();
        Ok(team.all_reduce(own, |a, b| a + b)?.if_many().map(|counts| Self { counts, pairs }))
    }

    /// Empties the reads of the pairs that are left out, in the batch with this number.
    pub(crate) fn hide(&self, number: usize, batch: Batch) -> io::Result<Batch> {
        let Some(places) = self.pairs.get(&number) else { return Ok(batch) };
        let (places, leaves_out) = (places.read()?, self.counts.leaves_out());
        let is_left_out = |[_, is_distant, junctions]: [u32; 3]| {
            leaves_out(Signs { is_distant: is_distant != 0, junctions: junctions as u8 })
        };
        Ok(batch.with_emptied(|read| {
            places.binary_search_by_key(&(read as u32 / 2), |it| it[0]).is_ok_and(|at| is_left_out(places[at]))
        }))
    }
}
