//! Saves the evidence after each pass of extension, so that another team can go on from there.
//!
//! A pass saves only the ends that it has changed, with one part for each bucket. The first pass changes nearly all
//! ends, and a later one only a few.

use std::io;

use thresh_exchange::{Result, Team};
use thresh_graph::UnitigEnd;
use thresh_graph::shuffle::{BucketLayout, Word, all_to_all};
use thresh_pool::SpillCell;

use super::anchors::{AnchorBucket, End};
use super::extend::Evidence;
use crate::setting::Setting;

/// Keeps the passes where they outlive any one node. It may be used only with one graph, one set of reads and one set of
/// rules. The whole team must call each method.
pub trait PassStore {
    /// Saves a pass. All nodes give the same `open_before`. This node has `parts` parts, whose bytes `part` gives.
    fn save(
        &self,
        pass: usize,
        open_before: Option<u64>,
        parts: usize,
        part: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()>;

    /// Gives a pass if the team holds all of it. Each part is given to exactly one node.
    fn find(&self, pass: usize) -> Result<Option<SavedPass>>;
}

/// One node's share of a saved pass.
pub struct SavedPass {
    /// The number of ends that were open before the pass, unless it is the first.
    pub open_before: Option<u64>,
    /// The number of parts in this node's share.
    pub parts: usize,
    /// Reads one of those, which are numbered from 0.
    pub read: Box<dyn Fn(usize) -> io::Result<Vec<u8>> + Send + Sync>,
}

impl<'a> Evidence<'a> {
    /// Saves the ends that the latest pass has changed.
    pub fn save(&self, store: &dyn PassStore) -> Result<()> {
        store.save(self.pass, self.open_before, self.buckets.len(), &|bucket| {
            let anchors = self.buckets[bucket].read()?;
            let changed = anchors.ends_of_anchors().filter(|(_, end)| usize::from(end.pass) == self.pass);
            Ok(changed
                .fold(Vec::new(), |bytes, it| postcard::to_extend(&it, bytes).expect("plain data can be encoded")))
        })
    }

    /// Gives the evidence as it was after the last pass that is saved together with all before it, if there is one.
    pub fn restore(team: &Team, setting: Setting<'a>, store: &dyn PassStore) -> Result<Option<Self>> {
        let mut passes = Vec::new();
        while let Some(pass) = store.find(passes.len())? {
            passes.push(pass);
        }
        let Some(last) = passes.last() else { return Ok(None) };
        let (graph, total) = (setting.graph, &setting.totals.restored_ends);
        let layout = BucketLayout::with_buckets(team, graph.ids().local_buckets());
        let parts = passes.iter().flat_map(|pass| (0..pass.parts).map(move |part| (pass, part))).collect();
        let (_, inbox) = all_to_all(team, layout, parts, |(pass, part): (&SavedPass, _), outbox| {
            let (bytes, mut words, mut sent) = ((pass.read)(part)?, Vec::<Word>::new(), 0);
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let ((end, _), after) = decode(rest);
                let encoded = &rest[..rest.len() - after.len()];
                words.resize(encoded.len().div_ceil(size_of::<Word>()), Word::default());
                words.as_flattened_mut()[..encoded.len()].copy_from_slice(encoded);
                setting.send(outbox, end.unitig(), &&words[..])?;
                (rest, sent) = (after, sent + 1);
            }
            total.went_in(sent);
            Ok(())
        })?;
        let buckets = team.map(graph.buckets(), |bucket| {
            let (mut anchors, mut received) = (AnchorBucket::new(setting, bucket, &graph.bucket(bucket)?), 0);
            for words in inbox.take(bucket)?.records::<&[Word]>() {
                let ((end, saved), _) = decode(words.as_flattened());
                if saved.pass >= anchors.end(end).pass {
                    *anchors.end_mut(end) = saved;
                }
                received += 1;
            }
            total.came_out(received);
            Ok(SpillCell::new(anchors, team.pool())?)
        })?;
        Ok(Some(Self { setting, buckets, pass: passes.len() - 1, open_before: last.open_before, extended_ends: 0 }))
    }
}

/// Gives the first end that is encoded in some bytes, and the bytes after it.
fn decode(bytes: &[u8]) -> ((UnitigEnd, End), &[u8]) {
    postcard::take_from_bytes(bytes).expect("this build encoded it")
}
