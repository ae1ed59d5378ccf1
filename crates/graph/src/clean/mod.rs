//! Cleans a unitig graph: bridges gaps in coverage, and then removes tips, bubbles, erroneous connections and islands.
//!
//! The rules are in [`thresh_rules`]. This module applies them to a graph that is spread over the nodes.
//!
//! While it is being cleaned, the graph is kept in a form that can be edited. Each unitig is in a [`UnitigStore`] on the
//! node that made it, and each of its ends is registered in the [`JunctionTable`] that owns its junction. The stores
//! announce which unitigs have been added or removed, and the tables reply only for the junctions that this affects. So
//! only the first announcement takes time in proportion to the whole graph. Ids are positions in a sorted order, and
//! would change with every edit, so the unitigs are sorted and numbered only at the end.
//!
//! Every decision is made after a barrier, from all that was announced before it. No decision depends on the order in
//! which records arrive, or on which node holds a unitig.

mod bridges;
mod junction_table;
mod kmer_table;
mod rescue;
mod unitig_store;

use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_pool::SpillCell;
use thresh_rules::{CLEANING_PASSES, Rules};

use self::junction_table::{JunctionTable, Purpose};
pub use self::kmer_table::KmerTable;
use self::unitig_store::{StoreCell, UnitigStore};
use crate::checksum::KmerChecksum;
use crate::end_record::EndRecord;
use crate::glue::{Gluing, OverlapLength};
use crate::graph::UnitigGraph;
use crate::join::Unitigs;
use crate::piece::Piece;
use crate::shuffle::{self, BucketLayout, Inbox, Record, RecordBuckets};

/// The k-mers that one node added to the graph and removed from it. Summed over all nodes, the k-mers before cleaning
/// plus the rescued ones equal the k-mers after cleaning plus the removed ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The k-mers that were added to bridge gaps.
    pub rescued: KmerChecksum,
    /// The k-mers that were removed, or that the filter left out.
    pub removed: KmerChecksum,
}

impl Add for Changes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rescued: self.rescued + other.rescued, removed: self.removed + other.removed }
    }
}

/// Leaves out the unitigs that are likely errors, and those of fewer than `min_len` bases. The others are not compacted
/// again, so a unitig still stops where it branched into one that has been left out.
#[derive(Clone, Copy, Debug)]
pub struct Filter {
    /// The least length of a unitig that stays.
    pub min_len: usize,
}

/// Returns the cleaned graph, and what this node changed. Without a filter, the graph's unitigs are maximal again.
pub fn clean<const W: usize>(
    team: &Team,
    unitigs: Unitigs,
    rules: &Rules,
    table: &impl KmerTable<W>,
    filter: Option<Filter>,
) -> Result<(UnitigGraph, Changes)> {
    let mut graph = EditableGraph::<W>::new(team, unitigs, rules)?;
    let mut changes = Changes { rescued: graph.bridge_gaps(table)?, removed: KmerChecksum::default() };
    graph.compact()?;
    for _ in 0..CLEANING_PASSES {
        changes.removed = changes.removed + graph.remove_artifacts()?;
        graph.compact()?;
    }
    if let Some(filter) = filter {
        changes.removed = changes.removed + graph.leave_out(filter)?;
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
    fn new(team: &'a Team, unitigs: Unitigs, rules: &'a Rules) -> Result<Self> {
        assert_eq!(unitigs.k, rules.k, "the rules are those of this graph's round");
        let sources = unitigs.sources();
        let store_layout = BucketLayout::for_sources(team, &sources)?;
        let stores = team.map((0..store_layout.buckets_per_node).collect(), |index| {
            let mut store = UnitigStore::new(store_layout.bucket_id(team.rank(), index));
            for source in sources.iter().skip(index).step_by(store_layout.buckets_per_node) {
                source.for_each_slice(|records| {
                    store.add(records);
                    Ok(())
                })?;
            }
            StoreCell::new(store, team.pool())
        })?;
        let count = shuffle::total(team, stores.iter().map(|store| store.unannounced).sum())?;
        let junction_layout = BucketLayout::for_words(team, 2 * count * EndRecord::<W>::WORDS as u64);
        let junctions = (0..junction_layout.buckets_per_node)
            .map(|_| SpillCell::new(JunctionTable::default(), team.pool()))
            .collect::<Result<_, _>>()?;
        Ok(Self { team, rules, stores, store_layout, junctions, junction_layout })
    }

    /// Finds the paths of rare k-mers that connect two dead ends, and adds them to the graph.
    fn bridge_gaps(&mut self, table: &impl KmerTable<W>) -> Result<KmerChecksum> {
        let (team, k) = (self.team, self.rules.k);
        self.update_junctions(Purpose::ClassifyEnds)?;
        let dead_ends = |bucket: usize| Ok(self.junctions[bucket].read()?.dead_ends(k));
        let starts = rescue::Starts { layout: self.junction_layout, dead_ends };
        let found = rescue::find_bridges(team, self.rules, table, starts, self.store_layout)?;
        let added = team.map(with_records(&mut self.stores, &found), |(bucket, store)| {
            let paths = bridges::compact::<W>(team, &found.take(bucket)?, k)?;
            store.update(|store| store.add(&paths))?;
            Ok(KmerChecksum::of::<W>(Piece::read_all(&paths), k))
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

    /// Takes the unitigs that are not fit to be written out of their stores. No other change may follow.
    fn leave_out(&mut self, Filter { min_len }: Filter) -> Result<KmerChecksum> {
        self.update_junctions(Purpose::ClassifyEnds)?;
        let (team, rules) = (self.team, &Rules { min_contig_len: min_len, ..*self.rules });
        let layout = self.store_layout.with_exchange_of(self.junction_layout);
        let (_, errors) = shuffle::all_to_all(team, layout, self.junctions.iter().collect(), |table, outbox| {
            table.read()?.send_likely_errors(rules, outbox)
        })?;
        let left_out = team.map(self.stores.iter_mut().enumerate().collect(), |(index, store)| {
            let errors = errors.take(index)?;
            store.update(|store| store.leave_out::<W>(&errors, rules))
        })?;
        Ok(left_out.into_iter().sum())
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
