//! Saves the evidence after the first pass of extension and after the last, or under churn after each, so that another team can go on from there.
//!
//! Each time it saves only the ends that have changed, with one portion for each bucket. The first pass changes nearly all
//! ends, and the later ones only a few.

use std::io;

use thresh_exchange::{Result, Team};
use thresh_graph::UnitigEnd;
use thresh_rules::pairs::MOST_LATER_EXTENSIONS;
use thresh_shuffle::{BucketLayout, Record, Word, all_to_all};

use super::extensions::{Changes, Evidence, extended};

/// The passes of extension that are saved together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passes {
    /// The new extensions of the pass with this number, whose paths are still to be found.
    WithoutPaths(usize),
    /// The one that extends every end.
    First,
    /// So many of the others, which may not be all.
    SomeLater(usize),
    /// All others.
    Later,
}

impl Passes {
    /// Tells them apart, and puts them in order. Half of it is the number of the last pass.
    pub fn number(self) -> usize {
        match self {
            Self::WithoutPaths(pass) => 2 * pass,
            Self::First => 1,
            Self::SomeLater(count) => 2 * count + 1,
            Self::Later => 2 * MOST_LATER_EXTENSIONS + 2,
        }
    }
}

/// Keeps the passes where they outlive any one node. It may be used only with one graph, one set of reads and one set of
/// rules. The whole team must call each method.
pub trait PassStore {
    /// Whether the team is likely to be interrupted. It then works in smaller steps, and saves each pass.
    fn is_under_churn(&self) -> bool;

    /// Whether any node may remember the work of an earlier team.
    fn follows_another_team(&self) -> bool {
        true
    }

    /// Saves some passes, before the last of which so many ends were `open`. This node has `portions` portions, whose bytes `portion` gives.
    fn save(
        &self,
        passes: Passes,
        open: u64,
        portions: usize,
        portion: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()>;

    /// Gives some passes if the team holds all of them. Each portion is given to exactly one node.
    fn find(&self, passes: Passes) -> Result<Option<SavedPasses>>;
}

/// One node's share of some saved passes.
pub struct SavedPasses {
    /// See [`PassStore::save`].
    pub open: u64,
    /// The number of portions in this node's share.
    pub portions: usize,
    /// Reads one of those, which are numbered from 0.
    pub read: Box<dyn Fn(usize) -> io::Result<Vec<u8>> + Send + Sync>,
}

/// The record of an end with its [list](extended).
type Saved<'a> = (UnitigEnd, &'a [Word]);

impl Evidence<'_> {
    /// Saves the ends that some passes have changed, once those are complete.
    pub fn save(&self, store: &dyn PassStore, passes: Passes, open: u64) -> Result<()> {
        store.save(passes, open, self.buckets.len(), &|bucket| {
            let (lists, mut records) = (self.buckets[bucket].read()?, Vec::new());
            for end in self.setting.graph.ids().of_local_bucket(bucket).flat_map(UnitigEnd::both) {
                let list = lists.get(end);
                if !list.is_empty() && extended(list).0.is_later == (passes != Passes::First) {
                    Saved::write(&(end, list), &mut records);
                }
            }
            Ok(records.into_flattened())
        })
    }

    /// Takes in what some saved passes have changed. It must be as it was before them.
    pub fn restore(&mut self, team: &Team, SavedPasses { portions, read, .. }: SavedPasses) -> Result<Changes> {
        let (setting, total) = (self.setting, &self.setting.totals.restored_ends);
        let layout = BucketLayout::with_buckets(team, self.buckets.len());
        let (_, inbox) = all_to_all(team, layout, (0..portions).collect(), |portion, outbox| {
            let bytes = read(portion)?;
            total.went_in(Saved::read_all(bytes.as_chunks().0).count());
            Saved::read_all(bytes.as_chunks().0).try_for_each(|saved| setting.send(outbox, saved.0.unitig(), &saved))
        })?;
        self.change(team, setting.graph.buckets(), inbox.team_words() / 3, |bucket, _, changed| {
            let saved = inbox.take(bucket)?;
            changed.reserve(saved.words());
            total.came_out(saved.records::<Saved>().map(|(end, list)| changed.set(end, list)).count());
            Ok(())
        })
    }
}
