//! Says which node holds each table of the index, and lets the survivors of a loss keep theirs.
//!
//! A table's content depends only on the graph and on the [`Shape`] of the index. So a new team takes over the shape of an earlier
//! one, and builds only the tables that no member has. Those are dealt out one by one, so that no link has to carry them all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::Shares;
use thresh_pool::SpillCell;

use super::table::Table;

/// How the keys are divided among the tables, which are numbered in the order of their keys.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Shape {
    /// Those of the team that began the index.
    pub shares: Vec<u8>,
    pub tables_per_share: u32,
}

/// One node's tables, by their numbers.
pub(super) type Tables = BTreeMap<usize, Arc<SpillCell<Table>>>;

/// For each shape, the tables that some member has, with the rank of that member.
pub(super) type Inventory = BTreeMap<Shape, BTreeMap<usize, usize>>;

/// The tables that this node has built or kept in its latest team.
#[derive(Default)]
pub(crate) struct IndexMemo(Mutex<Option<(Shape, Tables)>>);

impl IndexMemo {
    pub fn clear(&self) {
        self.0.lock().take();
    }

    pub(super) fn keep(&self, shape: Shape, tables: Tables) {
        *self.0.lock() = Some((shape, tables));
    }

    pub(super) fn inventory(&self, rank: usize) -> Inventory {
        let list = |(shape, tables): &(Shape, Tables)| (shape.clone(), tables.keys().map(|&it| (it, rank)).collect());
        self.0.lock().iter().map(list).collect()
    }

    /// Gives those that stay with the node of this rank, and drops the others.
    pub(super) fn retain(&self, homes: &Homes, rank: usize) -> Tables {
        let Some(((shape, mut tables), mended)) = self.0.lock().take().zip(homes.mended.as_ref()) else {
            return Tables::new();
        };
        tables.retain(|&table, _| shape == homes.shape && mended.tables[table].rank as usize == rank);
        self.keep(shape, tables.clone());
        tables
    }
}

/// Where the tables are in one team.
pub(super) struct Homes {
    pub shape: Shape,
    pub shares: Shares,
    /// Without this, each node builds all the tables of its share.
    mended: Option<Mended>,
}

struct Mended {
    tables: Vec<Home>,
    /// The rank that holds each run of tables.
    runs: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Home {
    rank: u16,
    is_new: bool,
    run: u32,
}

impl Homes {
    /// For a team that has the shares in the `shape`, and no tables yet.
    pub fn new(shape: Shape) -> Self {
        Self { shares: Shares::new(&shape.shares), shape, mended: None }
    }

    /// For a team of so many `ranks` that has most of an index, unless some node would get more than the `greatest` fraction of that.
    pub fn mended(inventory: Inventory, ranks: usize, greatest: f64) -> Option<Self> {
        let (shape, kept) = inventory.into_iter().max_by_key(|(_, tables)| tables.len())?;
        let (homes, mut loads) = (Self::new(shape), vec![0; ranks]);
        kept.values().for_each(|&rank| loads[rank] += 1);
        let (mut by_load, mut runs) = (BTreeSet::from_iter(loads.into_iter().zip(0..)), Vec::new());
        let tables = Vec::from_iter((0..homes.tables()).map(|table| {
            let rank = kept.get(&table).copied().unwrap_or_else(|| {
                let (load, rank) = by_load.pop_first().expect("a team has members");
                by_load.insert((load + 1, rank));
                rank
            });
            runs.extend((runs.last() != Some(&rank)).then_some(rank));
            Home { rank: rank as u16, is_new: !kept.contains_key(&table), run: runs.len() as u32 - 1 }
        }));
        let fits = f64::from(by_load.last()?.0) <= greatest * tables.len() as f64;
        (fits && 2 * kept.len() >= tables.len()).then_some(Self { mended: Some(Mended { tables, runs }), ..homes })
    }

    pub fn is_mended(&self) -> bool {
        self.mended.is_some()
    }

    /// The number of tables on all nodes.
    pub fn tables(&self) -> usize {
        self.shape.shares.len() * self.shape.tables_per_share as usize
    }

    #[inline(always)]
    pub fn table_of(&self, key: u64) -> usize {
        let (share, table) = self.shares.locate(key, self.shape.tables_per_share);
        share * self.shape.tables_per_share as usize + table as usize
    }

    /// The tables that a rank has to build, ascending.
    pub fn new_tables(&self, rank: usize) -> Vec<usize> {
        let is_its = |&table: &usize| match &self.mended {
            None => table / self.shape.tables_per_share as usize == rank,
            Some(mended) => mended.tables[table].is_new && mended.tables[table].rank as usize == rank,
        };
        (0..self.tables()).filter(is_its).collect()
    }

    /// The rank that has to build the table of a key, unless that has been kept. If each node has several `bands`, it is the
    /// number of the band among those of all.
    #[inline(always)]
    pub fn builder_of(&self, key: u64, bands: usize) -> Option<usize> {
        let Some(mended) = &self.mended else { return Some(self.run_of(key, bands)) };
        Some(mended.tables[self.table_of(key)]).filter(|it| it.is_new).map(|it| it.rank.into())
    }

    /// Numbers the runs of keys that lie in one of the `bands` of one node. A mended index has only one band.
    #[inline(always)]
    pub fn run_of(&self, key: u64, bands: usize) -> usize {
        match &self.mended {
            None if bands == 1 => self.shares.rank_of(key),
            None => {
                let (share, band) = self.shares.locate(key, bands as u32);
                share * bands + band as usize
            }
            Some(mended) => mended.tables[self.table_of(key)].run as usize,
        }
    }

    /// The band that such a run lies in, if those of all nodes are numbered in the order of their ranks.
    pub fn band_of(&self, run: usize) -> usize {
        self.mended.as_ref().map_or(run, |mended| mended.runs[run])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lost_tables_are_built_and_each_by_another_node() {
        let shape = Shape { shares: vec![1; 5], tables_per_share: 4 };
        let survivors = |nodes: &[usize]| {
            let tables = (0..20).filter_map(|table| Some((table, nodes.iter().position(|&it| it == table / 4)?)));
            Inventory::from([(shape.clone(), tables.collect())])
        };
        let homes = Homes::mended(survivors(&[0, 1, 3, 4]), 4, 0.25).unwrap();
        assert_eq!([0, 1, 2, 3].map(|rank| homes.new_tables(rank)), [[8], [9], [10], [11]]);
        let keys = (0..20).map(|table| u64::MAX / 40 * (2 * table + 1));
        assert!(keys.clone().filter_map(|key| homes.builder_of(key, 1)).eq(0..4));
        let ranks = Vec::from_iter(keys.map(|key| homes.band_of(homes.run_of(key, 1))));
        assert_eq!(ranks, [[0; 4], [1; 4], [0, 1, 2, 3], [2; 4], [3; 4]].concat());

        assert!(Homes::mended(survivors(&[0, 1, 3, 4]), 4, 0.2).is_none());
        assert!(Homes::mended(survivors(&[0, 1]), 2, 1.0).is_none());
    }
}
