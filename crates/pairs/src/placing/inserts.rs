//! Measures the inserts of all ordinary pairs together, and of each lane.
//!
//! Most pairs are measured as they are placed. A mate that is shorter than k is not placed, so its first bases are sent to the
//! owner of its read's anchor, who looks for them there.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::UnitigGraph;
use thresh_rules::pairs::{CoarseSample, InsertSample};
use thresh_shuffle::{Record, all_to_all};

use super::reads::{Batches, PlacedReads};
use super::short_mates::ShortMate;

/// What has been measured of each lane that has any pairs, by its number.
pub type LaneSamples = BTreeMap<usize, CoarseSample>;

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
