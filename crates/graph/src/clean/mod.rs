//! Cleans a unitig graph: glues in the bridges over gaps in coverage, and then removes tips, bubbles and erroneous
//! connections. If read pairs are to be used, it then merges [`alleles`].
//!
//! The rules are in [`thresh_rules`]. This module applies them to a graph that is spread over the nodes.
//!
//! The rules never look at bases, so no base travels until all is decided. Each unitig stays in a [`UnitigStore`] on the node that
//! made it. Its ends are announced once, to the [`JunctionTable`]s that own their junctions, each with the unitig's figures and
//! the address of the other end. The [`passes`] run among those tables, which collect a [`Verdict`] for each end that they change.
//! In the end the stores get these, the unitigs are glued once for all passes, and the graph is sorted and numbered.
//!
//! No decision depends on the order in which records arrive, or on which node holds a unitig.

mod alleles;
mod end;
mod junction_table;
mod message;
mod passage;
mod passes;
mod schedule;
mod unitig_store;

use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_pool::{Priority, SpillCell};
use thresh_rules::Rules;
use thresh_rules::pairs::{DepthSurvey, PairRules};
use thresh_shuffle::{self as shuffle, BucketLayout, Inbox, Record, RecordBuckets, RecordList};

use self::junction_table::JunctionTable;
use self::message::Verdict;
use self::unitig_store::UnitigStore;
use crate::checksum::KmerChecksum;
use crate::glue::{Glued, Gluing, OverlapLength};
use crate::graph::{UnitigGraph, kmer_checksum, survey};
use crate::join::Unitigs;
use crate::kept::KeptList;
use crate::piece::{DELETED, Piece, SET_ASIDE};
use crate::sorted::{SortedSequences, StoredChunk, bucket_hash};

/// The k-mers that one node added to the graph and removed from it. Summed over all nodes, the k-mers before cleaning
/// plus the rescued ones equal those of the graph, with its kept unitigs, plus the removed ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The k-mers that were added to bridge gaps.
    pub rescued: KmerChecksum,
    /// The k-mers that were removed as errors, and not set aside.
    pub removed: KmerChecksum,
    /// The number of arms of bubbles that were merged into the other arm.
    pub merged_arms: u64,
    /// The number of their k-mers.
    pub merged_kmers: u64,
}

impl Add for Changes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            rescued: self.rescued + other.rescued,
            removed: self.removed + other.removed,
            merged_arms: self.merged_arms + other.merged_arms,
            merged_kmers: self.merged_kmers + other.merged_kmers,
        }
    }
}

/// Returns the cleaned graph, without the unitigs that are [left out](Rules::is_left_out). In the last round, `min_len` is the
/// least length of one that stays.
pub fn clean<'a, const W: usize>(
    team: &'a Team,
    unitigs: Unitigs,
    rules: &Rules,
    min_len: Option<usize>,
) -> Result<EditableGraph<'a, W>> {
    assert_eq!(unitigs.k, rules.k, "the rules are those of this graph's round");
    let mut graph = EditableGraph::new(team, unitigs)?;
    graph.junctions.clean(rules, min_len).map(|()| graph)
}

/// One node's share of a graph whose unitigs have no ids yet.
pub struct EditableGraph<'a, const W: usize> {
    k: usize,
    changes: Changes,
    /// One store for each of this node's buckets in `store_layout`.
    stores: Vec<UnitigStore>,
    store_layout: BucketLayout,
    /// About the words in the stores of all nodes.
    words: u64,
    junctions: Junctions<'a>,
    /// The descriptions of the forks, once the graph has been surveyed.
    forks: Option<Inbox>,
}

/// One node's share of the junctions.
struct Junctions<'a> {
    team: &'a Team,
    /// One for each of this node's buckets in `layout`.
    tables: Vec<StoredTable>,
    layout: BucketLayout,
    /// The suspects in all those tables.
    suspects: u64,
    /// The [`Verdict`]s of each table so far.
    verdicts: RecordBuckets,
}

struct StoredTable {
    cell: SpillCell<JunctionTable>,
    /// The bases of its [branches](JunctionTable::new), which only merging alleles needs.
    branches: RecordList,
    /// The number of its suspects. It is kept here so that asking for it never reads the disk.
    suspects: u64,
}

impl<'a, const W: usize> EditableGraph<'a, W> {
    /// Takes the unitigs as they are.
    pub fn new(team: &'a Team, unitigs: Unitigs) -> Result<Self> {
        let (k, words, sources) = (unitigs.k, unitigs.team_words, unitigs.sources());
        // A unitig's record has a header and at least one k-mer.
        let most_ends = 2 * words / (1 + W as u64);
        let layout = BucketLayout::for_words(team, most_ends * (end::RECORD_WORDS + W) as u64);
        let store_layout = BucketLayout::for_words(team, words);
        let indices = (0..store_layout.buckets_per_node).collect();
        let (stores, ends) = shuffle::all_to_all(team, layout, indices, |index, outbox| {
            let own = sources.iter().copied().skip(index).step_by(store_layout.buckets_per_node);
            UnitigStore::new::<W>(team, k, store_layout.bucket_id(team.rank(), index), own, outbox)
        })?;
        let tables = ends.map(team, |bucket| {
            let (table, branches) = JunctionTable::new::<W>(layout.bucket_id(team.rank(), bucket.index), &bucket);
            drop(bucket);
            let branches = RecordList::with_priority(branches, Priority::Low, team.pool())?;
            Ok(StoredTable { cell: SpillCell::new(table, team.pool())?, branches, suspects: 0 })
        })?;
        let verdicts = RecordBuckets::new(tables.len(), team.pool());
        let junctions = Junctions { team, tables, layout, suspects: 0, verdicts };
        let changes = Changes { rescued: unitigs.rescued, ..Changes::default() };
        Ok(Self { k, changes, stores, store_layout, words, junctions, forks: None })
    }

    /// Surveys the depths of the unitigs on all nodes, given the depth of one copy if that is known. In the same step the forks meet, in
    /// case their alleles are to be merged.
    pub fn survey(&mut self, copy_tenths: Option<u64>) -> Result<DepthSurvey> {
        let (&Junctions { team, ref tables, layout, .. }, mut depths) = (&self.junctions, None);
        // A fork has three ends, and its description is shorter than their unitigs.
        let layout = layout.with_volume(team, 3 * self.words / 2).with_guessed_volume(team, self.words / 4);
        let ([forks], []) = shuffle::together(team, [layout], |[forks]| {
            depths = Some(survey(team, copy_tenths, tables.len(), |survey, index| {
                let (table, branches) = (tables[index].cell.read()?, tables[index].branches.read()?);
                table.survey(self.k, survey);
                forks.with_outbox(|outbox| alleles::describe::<W>(&table, &branches, self.k, outbox))
            })?);
            Ok([])
        })?;
        self.forks = Some(forks);
        depths.expect("the step has been taken").get(team)
    }

    /// Merges the alleles of the simple bubbles, after the [survey](Self::survey). No other change may follow.
    pub fn merge_alleles(&mut self, rules: &PairRules) -> Result<()> {
        let Junctions { team, ref tables, ref verdicts, .. } = self.junctions;
        let forks = self.forks.take().expect("the graph has been surveyed");
        let merged = team.map(forks.non_empty(), |index| {
            let (table, branches, mut decided) =
                (tables[index].cell.read()?, tables[index].branches.read()?, Vec::new());
            let merged = alleles::decide::<W>(&table, &branches, &forks.take(index)?, rules, &mut decided);
            Ok(verdicts.append(index, &decided).map(|()| merged)?)
        })?;
        for [merged_arms, merged_kmers] in merged {
            self.changes = self.changes + Changes { merged_arms, merged_kmers, ..Changes::default() };
        }
        Ok(())
    }

    /// Glues the unitigs as has been decided, and sorts and numbers those that are left. Those of `earlier` rounds are kept with the
    /// ones that are set aside. Also gives the [k-mers](UnitigGraph::kmer_checksum) that all nodes then have, and what all have changed.
    pub fn finish(self, earlier: Vec<KeptList>) -> Result<(UnitigGraph, (KmerChecksum, Changes))> {
        let (team, k, mut changes) = (self.junctions.team, self.k, self.changes);
        let Glued { unitigs, team_words, .. } = self.glue()?;
        let (layout, sources) = (BucketLayout::for_words(team, team_words), unitigs.sources().collect());
        let (taken_out, inbox) = shuffle::all_to_all(team, layout, sources, |source, outbox| {
            let (mut kept, mut deleted) = (Vec::new(), Vec::new());
            source.for_each_slice(|records| {
                for piece in Piece::read_all(records) {
                    match piece.marks() & (SET_ASIDE | DELETED) {
                        0 => outbox.send_by_hash(bucket_hash::<W>(piece.sequence, k), &piece)?,
                        SET_ASIDE => piece.write(&mut kept),
                        _ => piece.write(&mut deleted),
                    }
                }
                Ok(())
            })?;
            let kept = (!kept.is_empty()).then(|| KeptList::new(team, k, kept)).transpose()?;
            Ok((kept, KmerChecksum::of::<W>(Piece::read_all(&deleted), k)))
        })?;
        changes.removed = taken_out.iter().map(|it| it.1).sum();
        let kept = Vec::from_iter(taken_out.into_iter().filter_map(|it| it.0).chain(earlier));
        let chunks = StoredChunk::of_inbox::<W>(team, k, inbox)?;
        let sums = team.reduce_later((kmer_checksum(team, k, &chunks, &kept)?, changes), |a, b| (a.0 + b.0, a.1 + b.1));
        Ok((UnitigGraph { unitigs: SortedSequences::number(team, k, layout, chunks)?.into(), kept }, sums.get(team)?))
    }

    fn glue(self) -> Result<Glued> {
        let Junctions { team, tables, verdicts, .. } = self.junctions;
        drop(self.forks);
        team.map(tables, |_| Ok(()))?;
        // A unitig gets at most three words of verdicts.
        let layout = self
            .store_layout
            .with_volume(team, 3 * self.words / (1 + W as u64))
            .with_guessed_volume(team, self.words / 8);
        let (_, verdicts) = shuffle::all_to_all(team, layout, verdicts.non_empty(), |index, outbox| {
            verdicts.take(index)?.records().try_for_each(|verdict: Verdict| outbox.send(verdict.end.store, &verdict))
        })?;
        let (length, stores) = (OverlapLength::junctions(self.k), self.stores.into_iter().enumerate().collect());
        let gluing = Gluing::begin(team, length, self.store_layout, None, stores, |(index, store), start| {
            let [whole, open] = store.into_pieces(&verdicts.take(index)?)?;
            start.add::<W>(whole, &open)
        })?;
        gluing.finish::<W>(team, None)
    }
}
