//! Rescue, the removal of errors and the filter: steps 4 to 6 of a round, as [`thresh_rules`] defines them.
//!
//! The graph is held twice over. Each unitig lives in a [`UnitigStore`], and each of its ends is registered at the
//! [`JunctionTable`] that owns its junction. Homes announce the unitigs that came and went, and junctions answer for the
//! junctions that this touched, so only the first announcement costs in proportion to the graph.
//!
//! Every decision is made after a barrier, from all that was announced before it. None depends on the order of
//! arrival, or on where a unitig lives.

mod junction_table;
mod rescue;
mod unitig_store;

use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_rules::{CLEANING_PASSES, Rules};

use self::junction_table::{JunctionTable, Question};
pub use self::rescue::KmerTable;
use self::unitig_store::UnitigStore;
use crate::checksum::KmerChecksum;
use crate::contigs::Contigs;
use crate::end_record::EndRecord;
use crate::glue::{Gluing, OverlapLength};
use crate::sequence::Word;
use crate::shuffle::{self, BucketLayout};

/// What cleaning did on one node. Over the team, the k-mers before and the rescued are those after and the removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The k-mers that joined the graph.
    pub rescued: KmerChecksum,
    /// The k-mers that left it.
    pub removed: KmerChecksum,
}

impl Add for Changes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rescued: self.rescued + other.rescued, removed: self.removed + other.removed }
    }
}

/// Turns a round's unitigs into its contigs. Of the last round's, only those that are written remain, and the others
/// count as removed.
pub fn clean<const W: usize>(
    team: &Team,
    unitigs: Contigs,
    rules: &Rules,
    counts: &impl KmerTable<W>,
    is_last: bool,
) -> Result<(Contigs, Changes)> {
    let join_rounds = unitigs.join_rounds;
    let mut graph = Graph::<W>::new(team, unitigs, rules)?;
    let mut changes = Changes { rescued: graph.rescue(counts)?, removed: KmerChecksum::default() };
    graph.compact()?;
    for _ in 0..CLEANING_PASSES {
        changes.removed = changes.removed + graph.remove_errors()?;
        graph.compact()?;
    }
    if is_last {
        changes.removed = changes.removed + graph.remove_unwritten()?;
    }
    drop(graph.junctions);
    let lists = team.map(graph.stores, |home| Ok(home.into_records()))?;
    Ok((Contigs::sort::<W>(team, rules.k, lists.iter().map(Vec::as_slice).collect(), join_rounds)?, changes))
}

/// One node's share of the graph of unitigs.
struct Graph<'a, const W: usize> {
    team: &'a Team,
    rules: &'a Rules,
    stores: Vec<UnitigStore>,
    store_layout: BucketLayout,
    junctions: Vec<JunctionTable<W>>,
    junction_layout: BucketLayout,
}

impl<'a, const W: usize> Graph<'a, W> {
    fn new(team: &'a Team, unitigs: Contigs, rules: &'a Rules) -> Result<Self> {
        assert_eq!(unitigs.k, rules.k, "the rules are this round's");
        let total = team.all_reduce(unitigs.count(), |left, right| left + right)?;
        let (store_layout, junction_layout) =
            (unitigs.layout, BucketLayout::for_words(team, 2 * total * EndRecord::<W>::WORDS as u64));
        let stores = team.map(unitigs.chunks.into_iter().enumerate().collect(), |(bucket, chunk)| {
            Ok(UnitigStore::new(store_layout.bucket_id(team.rank(), bucket), chunk.records))
        })?;
        let junctions = vec![JunctionTable::default(); junction_layout.buckets_per_node];
        Ok(Self { team, rules, stores, store_layout, junctions, junction_layout })
    }

    /// Adds the k-mers of all bridges between dead ends, each as a unitig of its own.
    fn rescue(&mut self, counts: &impl KmerTable<W>) -> Result<KmerChecksum> {
        let (team, k) = (self.team, self.rules.k);
        self.consult(Question::Held)?;
        let starts = team.map(self.junctions.iter().collect(), |junctions| Ok(junctions.dead_ends(k)))?;
        let found = rescue::bridges(team, self.rules, counts, starts, self.store_layout)?;
        let added = team.map(self.stores.iter_mut().zip(found.buckets()).collect(), |(home, runs)| {
            Ok(home.adopt_distinct::<W>(&runs, k))
        })?;
        Ok(added.into_iter().sum())
    }

    /// Removes, all at once, the suspect unitigs that neither end holds.
    fn remove_errors(&mut self) -> Result<KmerChecksum> {
        self.consult(Question::Held)?;
        let removed =
            self.team.map(self.stores.iter_mut().collect(), |home| Ok(home.remove_loose::<W>(self.rules.k)))?;
        Ok(removed.into_iter().sum())
    }

    /// Removes the contigs that are short or doubted. Nothing is glued afterwards, so they still stop walks.
    fn remove_unwritten(&mut self) -> Result<KmerChecksum> {
        self.consult(Question::Doubted)?;
        let removed =
            self.team.map(self.stores.iter_mut().collect(), |home| Ok(home.remove_unwritten::<W>(self.rules)))?;
        Ok(removed.into_iter().sum())
    }

    /// Glues the unitigs that the last additions or removals left alone at a junction, face to face.
    fn compact(&mut self) -> Result<()> {
        let opened = self.consult(Question::Passable)?;
        let gluing = Gluing::begin::<W>(
            self.team,
            OverlapLength::junctions(self.rules.k),
            opened.iter().map(Vec::as_slice).collect(),
        )?;
        drop(opened);
        let (glued, _) = gluing.finish::<W>(self.team)?;
        let stores = self.stores.len();
        self.team.map(self.stores.iter_mut().enumerate().collect(), |(index, home)| {
            glued.iter().skip(index).step_by(stores).for_each(|records| home.adopt(records));
            Ok(())
        })?;
        Ok(())
    }

    /// Announces what changed, and takes in the answers. Gives the records of the unitigs that left to be glued.
    fn consult(&mut self, question: Question) -> Result<Vec<Vec<Word>>> {
        let (team, rules) = (self.team, self.rules);
        let words =
            shuffle::total(team, 2 * EndRecord::<W>::WORDS * self.stores.iter().map(UnitigStore::news).sum::<usize>())?;
        let out = self.junction_layout.with_volume(team, words);
        // An answer is so much shorter than a visit that the answers to news are seldom longer than the news.
        let back =
            if question == Question::Doubted { self.store_layout } else { self.store_layout.with_volume(team, words) };
        let stores = self.stores.iter_mut().collect();
        let (_, news) = shuffle::shuffle(team, out, stores, |home, outbox| home.announce::<W>(rules.k, outbox))?;
        let is_asked = |runs: &[&[Word]]| question == Question::Doubted || !runs.is_empty();
        let work = self.junctions.iter_mut().zip(news.buckets()).filter(|(_, runs)| is_asked(runs)).collect();
        let (_, answers) = shuffle::shuffle(team, back, work, |(junctions, runs), outbox| {
            junctions.update(&EndRecord::sorted(&runs), question, rules, outbox)
        })?;
        drop(news);
        team.map(self.stores.iter_mut().zip(answers.buckets()).collect(), |(home, runs)| Ok(home.hear(&runs)))
    }
}
