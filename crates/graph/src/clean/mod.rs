//! Cleans a unitig graph: glues in the bridges over gaps in coverage, and then removes tips, bubbles, erroneous connections and islands.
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

mod junction_table;
mod unitig_store;

use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_pool::SpillCell;
use thresh_rules::{CLEANING_PASSES, Rules};

use self::junction_table::{JunctionTable, Purpose};
use self::unitig_store::{StoreCell, UnitigStore};
use crate::checksum::KmerChecksum;
use crate::end_record::EndRecord;
use crate::glue::{OverlapLength, glue};
use crate::graph::UnitigGraph;
use crate::join::Unitigs;
use crate::shuffle::{self, BucketLayout, Inbox, RecordBuckets};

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
    filter: Option<Filter>,
) -> Result<(UnitigGraph, Changes)> {
    let mut changes = Changes { rescued: unitigs.rescued, removed: KmerChecksum::default() };
    let mut graph = EditableGraph::<W>::new(team, unitigs, rules)?;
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
    junctions: Vec<SpillCell<JunctionTable>>,
    junction_layout: BucketLayout,
    /// At least the number of ends in the team's next announcement. This is known without a reduction, because only a
    /// unitig that has had a reply can be glued or removed.
    changed_ends_max: u64,
    /// The number of replies that the team has had so far.
    replies: u64,
}

impl<'a, const W: usize> EditableGraph<'a, W> {
    fn new(team: &'a Team, unitigs: Unitigs, rules: &'a Rules) -> Result<Self> {
        assert_eq!(unitigs.k, rules.k, "the rules are those of this graph's round");
        let sources = unitigs.sources();
        let words = shuffle::total(team, sources.iter().map(|source| source.words()).sum())?;
        let store_layout = BucketLayout::for_words(team, words);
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
        // A unitig's record has a header and at least one k-mer.
        let changed_ends_max = 2 * words / (1 + W as u64);
        let junction_layout = BucketLayout::for_words(team, changed_ends_max * EndRecord::WORDS as u64);
        let junctions = (0..junction_layout.buckets_per_node)
            .map(|_| SpillCell::new(JunctionTable::default(), team.pool()))
            .collect::<Result<_, _>>()?;
        Ok(Self { team, rules, stores, store_layout, junctions, junction_layout, changed_ends_max, replies: 0 })
    }

    /// Removes all unitigs that the rules take for artifacts of sequencing errors, all at once.
    fn remove_artifacts(&mut self) -> Result<KmerChecksum> {
        self.update_junctions(Purpose::ClassifyEnds)?;
        self.changed_ends_max = self.replies;
        let stores = self.stores.iter_mut().collect();
        let removed = self.team.map(stores, |store| store.update(|store| store.remove_artifacts::<W>(self.rules)))?;
        Ok(removed.into_iter().sum())
    }

    /// Takes the unitigs that are not fit to be written out of their stores. No other change may follow.
    fn leave_out(&mut self, Filter { min_len }: Filter) -> Result<KmerChecksum> {
        self.update_junctions(Purpose::FindLikelyErrors)?;
        let (stores, rules) = (self.stores.iter_mut().collect(), &Rules { min_contig_len: min_len, ..*self.rules });
        let left_out = self.team.map(stores, |store| store.update(|store| store.leave_out::<W>(rules)))?;
        Ok(left_out.into_iter().sum())
    }

    /// Glues unitigs together at each junction where the latest changes have left just one on either side.
    fn compact(&mut self) -> Result<()> {
        let to_glue = self.update_junctions(Purpose::Compact)?;
        let glued = glue::<W>(self.team, OverlapLength::junctions(self.rules.k), to_glue.sources().collect())?;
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
        let layout = self.junction_layout.with_volume(team, self.changed_ends_max * EndRecord::WORDS as u64);
        let stores = self.stores.iter_mut().filter(|store| store.unannounced > 0).collect();
        let (_, ends) = shuffle::all_to_all(team, layout, stores, |store, outbox| {
            store.update(|store| store.announce::<W>(rules.k, outbox))?
        })?;

        // A reply is much shorter than the record of an end, so the replies seldom take more words than the records.
        let (layout, tables) = if purpose == Purpose::FindLikelyErrors {
            (self.store_layout.with_guessed_volume(team, self.replies), self.junctions.iter_mut().enumerate().collect())
        } else {
            (self.store_layout.with_volume(team, ends.team_words()), with_records(&mut self.junctions, &ends))
        };
        let (_, replies) = shuffle::all_to_all(team, layout, tables, |(bucket, table), outbox| {
            let changes = EndRecord::sorted(&ends.take(bucket)?);
            table.update(|table| table.update(&changes, purpose, rules, outbox))?
        })?;

        (self.changed_ends_max, self.replies) = (replies.team_words(), self.replies + replies.team_words());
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
