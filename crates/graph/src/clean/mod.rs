//! Cleans a unitig graph: glues in the bridges over gaps in coverage, and then removes tips, bubbles, erroneous
//! connections and islands. If read pairs are to be used, it then merges [`alleles`].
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

mod alleles;
mod junction_table;
mod reply;
mod unitig_store;

use std::ops::Add;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_pool::SpillCell;
use thresh_rules::echoes::{EchoKind, Outflow, SourceWords, Sources};
use thresh_rules::pairs::{DepthSurvey, PairRules};
use thresh_rules::{CAUTIOUS_PASSES, MOST_CLEANING_PASSES, Rules};

use self::junction_table::{JunctionTable, Purpose};
use self::unitig_store::{Removed, StoreCell, UnitigStore};
use crate::checksum::KmerChecksum;
use crate::end_record::EndRecord;
use crate::glue::{OverlapLength, glue};
use crate::graph::{UnitigGraph, survey};
use crate::join::Unitigs;
use crate::piece::Piece;
use crate::shuffle::{self, BucketLayout, Inbox, RecordBuckets, RecordList};

/// The k-mers that one node added to the graph and removed from it. Summed over all nodes, the k-mers before cleaning
/// plus the rescued ones equal the k-mers after cleaning plus the removed ones and those of merged alleles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The k-mers that were added to bridge gaps.
    pub rescued: KmerChecksum,
    /// The k-mers that were removed, or that the filter left out.
    pub removed: KmerChecksum,
    /// The k-mers of the arms of bubbles that were merged into the other arm.
    pub merged: KmerChecksum,
    /// The number of those arms.
    pub merged_arms: u64,
}

impl Add for Changes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            rescued: self.rescued + other.rescued,
            removed: self.removed + other.removed,
            merged: self.merged + other.merged,
            merged_arms: self.merged_arms + other.merged_arms,
        }
    }
}

/// Removes the echoes of deep molecules. Then it leaves out the unitigs that are likely errors, and those of fewer than
/// `min_len` bases. The others are not compacted again, so a unitig still stops where it branched into one that has been
/// left out.
#[derive(Clone, Copy, Debug)]
pub struct Filter {
    /// The least length of a unitig that stays.
    pub min_len: usize,
    /// Whether pairs will join the unitigs.
    pub has_pairs: bool,
}

/// Returns the cleaned graph. Without a filter, its unitigs are maximal again. With one, it keeps its minor variants.
pub fn clean<'a, const W: usize>(
    team: &'a Team,
    unitigs: Unitigs,
    rules: &Rules,
    filter: Option<Filter>,
) -> Result<EditableGraph<'a, W>> {
    assert_eq!(unitigs.k, rules.k, "the rules are those of this graph's round");
    let mut graph = EditableGraph::new(team, unitigs)?;
    graph.compact(rules)?;
    let mut pass = 0;
    while pass < MOST_CLEANING_PASSES {
        graph.update_ends(Purpose::ClassifyEnds(rules))?;
        // After a pass that removes nothing, the ends stay as they are, and the other cautious passes would do the same.
        while !graph.remove_artifacts(rules, pass, filter.is_some())? {
            if pass >= CAUTIOUS_PASSES {
                return graph.filtered(rules, filter);
            }
            pass = CAUTIOUS_PASSES;
        }
        graph.compact(rules)?;
        pass += 1;
    }
    graph.filtered(rules, filter)
}

/// One node's share of a graph whose unitigs have no ids yet.
pub struct EditableGraph<'a, const W: usize> {
    team: &'a Team,
    k: usize,
    changes: Changes,
    /// The minor variants that have been taken out of this node's stores.
    variants: Vec<RecordList>,
    /// One store for each of this node's buckets in `store_layout`.
    stores: Vec<StoreCell>,
    store_layout: BucketLayout,
    /// One table for each of this node's buckets in `junction_layout`.
    junctions: Vec<SpillCell<JunctionTable<W>>>,
    junction_layout: BucketLayout,
    /// At least the number of ends in the team's next announcement. This is known without a reduction, because only a
    /// unitig that has had a reply can be glued or removed.
    changed_ends_max: u64,
    /// The number of replies that the team has had so far.
    replies: u64,
}

impl<'a, const W: usize> EditableGraph<'a, W> {
    /// Takes the unitigs as they are.
    pub fn new(team: &'a Team, unitigs: Unitigs) -> Result<Self> {
        let (k, changes) = (unitigs.k, Changes { rescued: unitigs.rescued, ..Changes::default() });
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
        let junction_layout = BucketLayout::for_words(team, changed_ends_max * EndRecord::<W>::WORDS as u64);
        let junctions = (0..junction_layout.buckets_per_node)
            .map(|_| SpillCell::new(JunctionTable::default(), team.pool()))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            team,
            k,
            changes,
            variants: Vec::new(),
            stores,
            store_layout,
            junctions,
            junction_layout,
            changed_ends_max,
            replies: 0,
        })
    }

    /// Removes all unitigs that the rules take for artifacts of sequencing errors, all at once. Says whether any node had one.
    fn remove_artifacts(&mut self, rules: &Rules, pass: usize, keeps_variants: bool) -> Result<bool> {
        // One reply can be enough for a unitig to go.
        self.changed_ends_max = 2 * self.replies;
        self.remove(|store| store.remove_artifacts::<W>(rules, pass, keeps_variants))?;
        Ok(self.unannounced()? > 0)
    }

    /// Removes the echoes of one kind, and compacts what is left.
    fn remove_echoes(&mut self, rules: &Rules, kind: EchoKind, has_pairs: bool) -> Result<()> {
        let k = self.k;
        let add =
            |words: &mut SourceWords, it: Piece| words.add(rules, kind, it.coverage(k), |at| it.sequence.base(at));
        let sources = Sources::new(rules, kind, self.gather(add, SourceWords::merge)?);
        let add = |sum: &mut Outflow, it: Piece| sources.add_outflow(sum, it.coverage(k), |at| it.sequence.base(at));
        let outflow = self.gather(add, Outflow::merge)?;
        let echo = |it: Piece| sources.echo(&outflow, has_pairs, it.coverage(k), |at| it.sequence.base(at));
        self.remove(|store| {
            let echoes = store.positions().filter_map(|at| Some((at, echo(store.piece(at))?.is_minor_variant)));
            store.remove::<W>(echoes.collect(), k)
        })?;
        self.changed_ends_max = 2 * self.unannounced()?;
        self.compact(rules)
    }

    /// Adds every unitig of the team to one value, which each node gets.
    fn gather<T: Default + Send + Serialize + DeserializeOwned>(
        &self,
        add: impl Fn(&mut T, Piece) + Sync,
        merge: fn(T, T) -> T,
    ) -> Result<T> {
        let idle = Mutex::new(Vec::new());
        self.team.map(self.stores.iter().collect(), |store| {
            let mut value = idle.lock().pop().unwrap_or_default();
            store.read()?.pieces().for_each(|piece| add(&mut value, piece));
            idle.lock().push(value);
            Ok(())
        })?;
        self.team.all_reduce(idle.into_inner().into_iter().fold(T::default(), merge), merge)
    }

    /// Has each store remove some unitigs.
    fn remove(&mut self, remove: impl Fn(&mut UnitigStore) -> Removed + Sync) -> Result<()> {
        let pool = self.team.pool();
        let removed = self.team.map(self.stores.iter_mut().collect(), |store| {
            let (variants, dropped) = store.update(&remove)?;
            Ok(((!variants.is_empty()).then(|| RecordList::new(variants, pool)).transpose()?, dropped))
        })?;
        for (variants, dropped) in removed {
            self.variants.extend(variants);
            self.changes.removed = self.changes.removed + dropped;
        }
        Ok(())
    }

    /// The number of unitigs that the team has added or removed since its last announcement.
    fn unannounced(&self) -> Result<u64> {
        shuffle::total(self.team, self.stores.iter().map(|store| store.unannounced).sum())
    }

    fn filtered(mut self, rules: &Rules, filter: Option<Filter>) -> Result<Self> {
        if let Some(Filter { min_len, has_pairs }) = filter {
            rules.echo_kinds().try_for_each(|kind| self.remove_echoes(rules, kind, has_pairs))?;
            self.leave_out(&Rules { min_contig_len: min_len, ..*rules })?;
        }
        Ok(self)
    }

    /// Takes the unitigs that are not fit to be written out of their stores. Only merging alleles may follow.
    fn leave_out(&mut self, rules: &Rules) -> Result<()> {
        self.update_ends(Purpose::FindLikelyErrors(rules))?;
        // One reply is enough for a likely error to go, and a short unitig needs none.
        self.changed_ends_max =
            if rules.min_contig_len <= rules.k { 2 * self.changed_ends_max } else { u32::MAX.into() };
        self.remove(|store| store.leave_out::<W>(rules))
    }

    /// Surveys the depths of the unitigs on all nodes, given the depth of one copy if that is known.
    pub fn survey(&self, copy_tenths: Option<u64>) -> Result<DepthSurvey> {
        survey(self.team, self.k, copy_tenths, self.stores.len(), |store, add: &mut dyn FnMut(Piece)| {
            self.stores[store].read().map(|store| store.pieces().for_each(add))
        })
    }

    /// Merges the alleles of the simple bubbles. No other change may follow.
    pub fn merge_alleles(&mut self, rules: &PairRules) -> Result<()> {
        let (team, forks) = (self.team, self.update_junctions(Purpose::FindForks(rules))?);
        self.junctions.clear();
        let to_glue = RecordBuckets::new(self.stores.len(), team.pool());
        let layout = self.store_layout.with_volume(team, forks.team_words() / 3);
        let tasks = with_records(&mut self.stores, &forks);
        let (merged, flanks) = shuffle::all_to_all(team, layout, tasks, |(index, store), outbox| {
            let reports = forks.take(index)?;
            let decided = store.update(|store| alleles::decide::<W>(store, &reports, rules, outbox))??;
            to_glue.append(index, &decided.to_glue)?;
            Ok(Changes { merged: decided.kmers, merged_arms: decided.merged, ..Changes::default() })
        })?;
        self.changes = merged.into_iter().fold(self.changes, Add::add);
        self.receive_replies(&flanks, &to_glue)?;
        self.glue(&to_glue)
    }

    /// Glues unitigs together at each junction where the latest changes have left just one on either side.
    fn compact(&mut self, rules: &Rules) -> Result<()> {
        let to_glue = self.update_ends(Purpose::Compact(rules))?;
        self.glue(&to_glue)
    }

    /// Glues pieces that have been taken out of the stores, and puts the results into them.
    fn glue(&mut self, pieces: &RecordBuckets) -> Result<()> {
        let glued = glue::<W>(self.team, OverlapLength::junctions(self.k), pieces.sources().collect())?;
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

    /// Updates the junctions, and passes their replies to the stores. Returns the records of the unitigs that have been
    /// taken out of the stores to be glued.
    fn update_ends(&mut self, purpose: Purpose) -> Result<RecordBuckets> {
        let replies = self.update_junctions(purpose)?;
        (self.changed_ends_max, self.replies) = (replies.team_words(), self.replies + replies.team_words());
        let to_glue = RecordBuckets::new(self.stores.len(), self.team.pool());
        self.receive_replies(&replies, &to_glue).map(|()| to_glue)
    }

    /// Tells the junction tables which unitigs have been added or removed, and gives what they send to the stores.
    fn update_junctions(&mut self, purpose: Purpose) -> Result<Inbox> {
        let (team, k) = (self.team, self.k);
        let layout = self.junction_layout.with_volume(team, self.changed_ends_max * EndRecord::<W>::WORDS as u64);
        let stores = self.stores.iter_mut().filter(|store| store.unannounced > 0).collect();
        let (_, ends) = shuffle::all_to_all(team, layout, stores, |store, outbox| {
            store.update(|store| store.announce::<W>(k, outbox))?
        })?;

        // A reply is much shorter than the record of an end, so the replies seldom take more words than the records.
        // Most ends get none. Bubbles are far more common than likely errors.
        let layout = match purpose {
            Purpose::FindForks(_) => self.store_layout,
            Purpose::FindLikelyErrors(_) => self.store_layout.with_guessed_volume(team, self.replies / 8),
            _ => {
                self.store_layout.with_volume(team, ends.team_words()).with_guessed_volume(team, ends.team_words() / 8)
            }
        };
        let tables = match purpose.is_for_all_junctions() {
            true => self.junctions.iter_mut().enumerate().collect(),
            false => with_records(&mut self.junctions, &ends),
        };
        let (_, replies) = shuffle::all_to_all(team, layout, tables, |(bucket, table), outbox| {
            let changes = EndRecord::sorted(&ends.take(bucket)?);
            table.update(|table| table.update(&changes, purpose, outbox))?
        })?;
        Ok(replies)
    }

    fn receive_replies(&mut self, replies: &Inbox, to_glue: &RecordBuckets) -> Result<()> {
        self.team.map(with_records(&mut self.stores, replies), |(index, store)| {
            let bucket = replies.take(index)?;
            Ok(to_glue.append(index, &store.update(|store| store.receive_replies(&bucket))?)?)
        })?;
        Ok(())
    }

    /// Sorts and numbers the unitigs that are left. Also gives what this node has changed.
    pub fn finish(self) -> Result<(UnitigGraph, Changes)> {
        drop(self.junctions);
        let left = RecordBuckets::new(self.stores.len(), self.team.pool());
        self.team.map(self.stores.into_iter().enumerate().collect(), |(index, store)| {
            Ok(left.append(index, &store.into_inner()?.into_records())?)
        })?;
        let graph = UnitigGraph::new::<W>(self.team, self.k, left.sources().collect())?;
        Ok((UnitigGraph { variants: self.variants, ..graph }, self.changes))
    }
}

/// Those of a node's stores or tables for which the inbox has records, each with its position. The others are not
/// touched, so they stay on disk if they have been spilled.
fn with_records<'a, T>(by_bucket: &'a mut [T], inbox: &Inbox) -> Vec<(usize, &'a mut T)> {
    by_bucket.iter_mut().enumerate().filter(|&(bucket, _)| inbox.buckets().words_in(bucket) > 0).collect()
}
