//! Cleans a unitig graph: bridges gaps in coverage, and then removes tips, bubbles, erroneous connections and islands.
//!
//! The rules are in [`thresh_rules`]. This module applies them to a graph that is spread over the nodes.
//!
//! Ids are positions in a sorted order, so they would all change whenever a unitig is added, removed or glued. While
//! it is being cleaned, the graph is therefore kept in a form that can be edited. Each unitig is in a [`UnitigStore`],
//! and each of its ends is registered in the [`JunctionTable`] that owns its junction. The stores announce which
//! unitigs have been added or removed, and the tables reply only for the junctions that this affects. So only the first
//! announcement takes time in proportion to the whole graph. The unitigs are sorted and numbered again at the end.
//!
//! Every decision is made after a barrier, from all that was announced before it. No decision depends on the order in
//! which records arrive, or on which node holds a unitig.

mod junction_table;
mod rescue;
mod unitig_store;

use std::ops::Add;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_pool::SpillCell;
use thresh_rules::{CLEANING_PASSES, Rules};

use self::junction_table::{JunctionTable, Purpose};
pub use self::rescue::KmerTable;
use self::unitig_store::{StoreCell, UnitigStore};
use crate::checksum::KmerChecksum;
use crate::end_record::EndRecord;
use crate::glue::{Gluing, OverlapLength};
use crate::graph::UnitigGraph;
use crate::shuffle::{self, BucketLayout, Inbox, RecordBuckets};
use crate::sorted::SortedSequences;

/// The k-mers that one node added to the graph and removed from it. Summed over all nodes, the k-mers before cleaning
/// plus the rescued ones equal the k-mers after cleaning plus the removed ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The k-mers that were added to bridge gaps.
    pub rescued: KmerChecksum,
    /// The k-mers that were removed.
    pub removed: KmerChecksum,
}

impl Add for Changes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rescued: self.rescued + other.rescued, removed: self.removed + other.removed }
    }
}

/// Returns the cleaned graph, whose unitigs are maximal again, and what this node changed. Short unitigs and likely
/// errors are still in it: see [`UnitigGraph::flags`].
pub fn clean<const W: usize>(
    team: &Team,
    graph: UnitigGraph,
    rules: &Rules,
    table: &impl KmerTable<W>,
) -> Result<(UnitigGraph, Changes)> {
    let mut graph = EditableGraph::<W>::new(team, graph, rules)?;
    let mut changes = Changes { rescued: graph.bridge_gaps(table)?, removed: KmerChecksum::default() };
    graph.compact()?;
    for _ in 0..CLEANING_PASSES {
        changes.removed = changes.removed + graph.remove_artifacts()?;
        graph.compact()?;
    }
    Ok((graph.finish()?, changes))
}

/// One node's share of a graph that is being cleaned.
struct EditableGraph<'a, const W: usize> {
    team: &'a Team,
    rules: &'a Rules,
    /// One store for each of this node's buckets in `store_layout`.
    stores: Vec<StoreCell>,
    store_layout: BucketLayout,
    /// One table for each of this node's buckets in `junction_layout`.
    junctions: Vec<SpillCell<JunctionTable<W>>>,
    junction_layout: BucketLayout,
}

impl<'a, const W: usize> EditableGraph<'a, W> {
    fn new(team: &'a Team, graph: UnitigGraph, rules: &'a Rules) -> Result<Self> {
        let SortedSequences { k, ids, chunks } = Arc::unwrap_or_clone(graph.unitigs);
        assert_eq!(k, rules.k, "the rules are those of this graph's round");
        let stores = team.map(chunks.into_iter().enumerate().collect(), |(bucket, chunk)| {
            StoreCell::new(UnitigStore::new(ids.local_bucket_id(bucket), chunk.into_records()?), team.pool())
        })?;
        let junction_layout = BucketLayout::for_words(team, 2 * ids.total() * EndRecord::<W>::WORDS as u64);
        let junctions = (0..junction_layout.buckets_per_node)
            .map(|_| SpillCell::new(JunctionTable::default(), team.pool()))
            .collect::<Result<_, _>>()?;
        Ok(Self { team, rules, stores, store_layout: ids.bucket_layout(), junctions, junction_layout })
    }

    /// Finds the paths of rare k-mers that connect two dead ends, and adds each of their k-mers as a unitig of its own.
    fn bridge_gaps(&mut self, table: &impl KmerTable<W>) -> Result<KmerChecksum> {
        let (team, k) = (self.team, self.rules.k);
        self.update_junctions(Purpose::ClassifyEnds)?;
        let dead_ends = |bucket: usize| Ok(self.junctions[bucket].read()?.dead_ends(k));
        let starts = rescue::Starts { layout: self.junction_layout, dead_ends };
        let found = rescue::bridges(team, self.rules, table, starts, self.store_layout)?;
        let added = team.map(with_records(&mut self.stores, &found), |(bucket, store)| {
            let bucket = found.take(bucket)?;
            store.update(|store| store.add_distinct::<W>(&bucket, k))
        })?;
        Ok(added.into_iter().sum())
    }

    /// Removes all unitigs that the rules take for artifacts of sequencing errors, all at once.
    fn remove_artifacts(&mut self) -> Result<KmerChecksum> {
        self.update_junctions(Purpose::ClassifyEnds)?;
        let stores = self.stores.iter_mut().collect();
        let removed = self.team.map(stores, |store| store.update(|store| store.remove_artifacts::<W>(self.rules)))?;
        Ok(removed.into_iter().sum())
    }

    /// Glues unitigs together at each junction where the latest changes have left just one on either side.
    fn compact(&mut self) -> Result<()> {
        let to_glue = self.update_junctions(Purpose::Compact)?;
        let gluing =
            Gluing::begin::<W>(self.team, OverlapLength::junctions(self.rules.k), to_glue.sources().collect())?;
        let (glued, _) = gluing.finish::<W>(self.team)?;
        let stores = self.stores.len();
        self.team.map(self.stores.iter_mut().enumerate().take(glued.count()).collect(), |(index, store)| {
            let mut records = Vec::new();
            for bucket in (index..glued.count()).step_by(stores) {
                glued.take(bucket)?.copy_to(&mut records);
            }
            store.update(|store| store.add(&records))
        })?;
        Ok(())
    }

    /// Tells the junction tables which unitigs have been added or removed, and passes their replies to the stores.
    /// Returns the records of the unitigs that have been taken out of the stores to be glued.
    fn update_junctions(&mut self, purpose: Purpose) -> Result<RecordBuckets> {
        let (team, rules) = (self.team, self.rules);
        let changed: usize = self.stores.iter().map(|store| store.unannounced).sum();
        let words = shuffle::total(team, 2 * EndRecord::<W>::WORDS * changed)?;

        let layout = self.junction_layout.with_volume(team, words);
        let stores = self.stores.iter_mut().filter(|store| store.unannounced > 0).collect();
        let (_, ends) = shuffle::all_to_all(team, layout, stores, |store, outbox| {
            store.update(|store| store.announce::<W>(rules.k, outbox))?
        })?;

        // A reply is much shorter than the record of an end, so the replies seldom take more words than the records.
        let (layout, tables) = (self.store_layout.with_volume(team, words), with_records(&mut self.junctions, &ends));
        let (_, replies) = shuffle::all_to_all(team, layout, tables, |(bucket, table), outbox| {
            let changes = EndRecord::sorted(&ends.take(bucket)?);
            table.update(|table| table.update(&changes, purpose, rules, outbox))?
        })?;

        let to_glue = RecordBuckets::new(self.stores.len(), team.pool());
        team.map(with_records(&mut self.stores, &replies), |(index, store)| {
            let bucket = replies.take(index)?;
            Ok(to_glue.append(index, &store.update(|store| store.receive_replies(&bucket))?)?)
        })?;
        Ok(to_glue)
    }

    /// Sorts and numbers the unitigs that are left.
    fn finish(self) -> Result<UnitigGraph> {
        drop(self.junctions);
        let left = RecordBuckets::new(self.stores.len(), self.team.pool());
        self.team.map(self.stores.into_iter().enumerate().collect(), |(index, store)| {
            Ok(left.append(index, &store.into_inner()?.into_records())?)
        })?;
        UnitigGraph::new::<W>(self.team, self.rules.k, left.sources().collect())
    }
}

/// Those of a node's stores or tables for which the inbox has records, each with its position. The others are not
/// touched, so they stay on disk if they have been spilled.
fn with_records<'a, T>(by_bucket: &'a mut [T], inbox: &Inbox) -> Vec<(usize, &'a mut T)> {
    by_bucket.iter_mut().enumerate().filter(|&(bucket, _)| inbox.buckets().words_in(bucket) > 0).collect()
}
