//! Measures the inserts of all ordinary pairs together, and of each lane.
//!
//! Most pairs are measured as they are placed. A mate that is shorter than k is not placed, so its first bases are sent to the
//! owner of its read's anchor, who looks for them there.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_dna::reverse_complement_word;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, Word, all_to_all};
use thresh_graph::{Sequence, UnitigEnd, UnitigGraph};
use thresh_rules::pairs::{CoarseSample, InsertSample, Room, SHORT_MATE_SEED};

use super::reads::{Batches, PlacedReads};
use crate::bits::lowest;

/// What has been measured of each lane that has any pairs, by its number.
pub type LaneSamples = BTreeMap<usize, CoarseSample>;

/// A mate that is shorter than k, and whose read is placed.
pub(super) struct ShortMate {
    /// The room of the read.
    pub room: Room,
    /// The first bases of the mate.
    pub seed: u64,
}

impl Record<'_> for ShortMate {
    fn write(&self, out: &mut Vec<Word>) {
        (self.room.end, self.seed << u16::BITS | u64::from(self.room.to_end)).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (end, rest): (UnitigEnd, u64) = Record::take(words);
        Self { room: Room { end, to_end: rest as u16 }, seed: rest >> u16::BITS }
    }
}

impl ShortMate {
    /// The insert, given the anchor on the strand of the read.
    fn insert(&self, anchor: Sequence) -> Option<usize> {
        const STARTS_PER_WORD: usize = 32 - SHORT_MATE_SEED + 1;
        let wanted = reverse_complement_word(self.seed) >> (64 - 2 * SHORT_MATE_SEED);
        let read_start = anchor.len() as isize - self.room.to_end as isize;
        let last = read_start + self.room.longest_insert() as isize - SHORT_MATE_SEED as isize;
        let found = (read_start.max(0)..=last).step_by(STARTS_PER_WORD).find_map(|first| {
            let word = anchor.window(first);
            let matches = |at: &usize| lowest(word >> (2 * at), 2 * SHORT_MATE_SEED as u32) == wanted;
            Some(first + (0..STARTS_PER_WORD).find(matches)? as isize)
        });
        found.filter(|&start| start <= last).map(|start| (start - read_start) as usize + SHORT_MATE_SEED)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Samples {
    all: InsertSample,
    lanes: LaneSamples,
}

impl Samples {
    fn merge(mut self, other: Self) -> Self {
        self.all.merge(&other.all);
        other.lanes.iter().for_each(|(&lane, sample)| self.lanes.entry(lane).or_default().merge(sample));
        self
    }
}

/// Gives the samples of the whole team.
pub(crate) fn measure(
    team: &Team,
    graph: &UnitigGraph,
    placed: &PlacedReads,
    batches: &Batches,
) -> Result<(InsertSample, LaneSamples)> {
    let mut own = Samples::default();
    for (number, batch) in &placed.batches {
        let sample = batch.inserts()?;
        own.all.merge(&sample);
        own.lanes.entry((batches.lane_of)(*number)).or_default().merge(&sample.coarse());
    }
    let own = own.merge(of_short_mates(team, graph, placed, batches)?);
    let Samples { all, lanes } = team.all_reduce(own, Samples::merge)?;
    Ok((all, lanes))
}

/// Gives the inserts that are found in this node's anchors.
fn of_short_mates(team: &Team, graph: &UnitigGraph, placed: &PlacedReads, batches: &Batches) -> Result<Samples> {
    let (ids, tasks) = (graph.ids(), placed.batches.iter().collect());
    let (_, inbox) = all_to_all(team, ids.layout(team, batches.all_pairs / 4), tasks, |(number, batch), outbox| {
        let lane = (batches.lane_of)(*number) as u64;
        ShortMate::read_all(&batch.short_mates.read()?)
            .try_for_each(|mate| outbox.send(ids.bucket_of(mate.room.end.unitig()), &(lane, mate)))
    })?;
    let own = Mutex::new(Samples::default());
    team.map(inbox.non_empty(), |bucket| {
        let (unitigs, mut found) = (graph.bucket(bucket)?, Samples::default());
        inbox.buckets().drain(bucket, |records| {
            for (lane, mate) in <(u64, ShortMate)>::read_all(records) {
                if let Some(insert) = mate.insert(unitigs.get(mate.room.end.unitig()).towards(mate.room.end)) {
                    found.all.add_insert(mate.room, insert);
                    found.lanes.entry(lane as usize).or_default().add_insert(mate.room, insert);
                }
            }
            Result::<()>::Ok(())
        })?;
        let mut own = own.lock();
        *own = std::mem::take(&mut *own).merge(found);
        Ok(())
    })?;
    Ok(own.into_inner())
}
