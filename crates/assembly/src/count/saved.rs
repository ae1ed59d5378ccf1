//! Keeps counted shards as [saved tasks](crate::saved_tasks), so that their loss costs no pass over the reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_graph::Fragments;
use thresh_shuffle::{Compact, Record, Word};
use thresh_table::{Plan, Shard, Tally};

use super::placement::Inventory;
use super::seal::Sealed;
use crate::context::Context;
use crate::saved_tasks::SavedTasks;

/// A shard is dealt out to pieces of about this size.
const PIECE_BYTES: usize = 512 << 10;

/// A piece is a series of records, each of which begins with one of these.
const TALLY: u64 = 0;
const FRAGMENTS: u64 = 1;
const PARTITION: u64 = 2;

/// Saves those of this node's shards that are final and not saved yet. The whole team must call this.
pub(super) fn save(saved: &mut SavedTasks, plan: &Plan, shards: &BTreeMap<u32, Sealed>) -> Result<()> {
    if (0..plan.shards()).all(|shard| saved.has(shard)) {
        return Ok(());
    }
    let (mut tasks, mut pieces) = (Vec::new(), Vec::new());
    for (&shard, sealed) in shards.iter().filter(|&(&shard, it)| it.is_settled && !saved.has(shard as usize)) {
        let fragments = sealed.fragments.as_ref().expect("it is settled");
        let bytes = fragments.bytes() + sealed.resident.as_ref().map_or(0, |it| it.record_bytes());
        let count = 1 + bytes / PIECE_BYTES;
        tasks.extend((0..count).map(|_| shard as usize));
        pieces.extend((0..count).map(|first| (sealed, fragments, first, count)));
    }
    saved.save(&(), tasks, |index| {
        let ((sealed, fragments, first, step), mut out) = (pieces[index], Vec::new());
        if first == 0 {
            (TALLY, Compact(sealed.tally.clone())).write(&mut out);
        }
        for group in (first..fragments.group_count()).step_by(step) {
            FRAGMENTS.write(&mut out);
            fragments.write_group(group, &mut out)?;
        }
        if let Some(shard) = &sealed.resident {
            for partition in (first..shard.partition_count()).step_by(step) {
                let mut records = shard.records(partition)?;
                (PARTITION, partition as u64, records.len() as u64).write(&mut out);
                records.resize(records.len().next_multiple_of(size_of::<Word>()), 0);
                records.as_chunks().0.write(&mut out);
            }
        }
        Ok(out)
    })
}

/// Deals the saved shards that no member has counted to those with the fewest, and adds them to the `inventories`. Gives those of
/// this node. The whole team must call this.
pub(super) fn restore(
    context: &Context,
    saved: &SavedTasks,
    plan: &Plan,
    inventories: &mut [Inventory],
) -> Result<Vec<(u32, Sealed)>> {
    let (pool, mut own) = (context.team.pool(), Vec::new());
    let counted = BTreeSet::from_iter(inventories.iter().flat_map(|it| &it.counted).map(|&shard| shard as usize));
    for shard in (0..plan.shards()).filter(|&shard| saved.has(shard) && !counted.contains(&shard)) {
        let (rank, taker) = inventories.iter_mut().enumerate().min_by_key(|it| it.1.shards()).expect("it has members");
        taker.counted.push(shard as u32);
        own.extend((rank == context.team.rank()).then_some(shard));
    }
    let shards = Vec::from_iter(own.iter().map(|_| Mutex::new((Tally::default(), Fragments::new(pool), None))));
    saved.restore(&own, |at, mut piece| {
        let (tally, fragments, resident) = &mut *shards[at].lock();
        while !piece.is_empty() {
            match u64::take(&mut piece) {
                TALLY => Compact(*tally) = Record::take(&mut piece),
                FRAGMENTS => fragments.take_group(&mut piece)?,
                _ => {
                    let (partition, len, records): (u64, u64, &[Word]) = Record::take(&mut piece);
                    let shard = resident.get_or_insert_with(|| Shard::without_records(plan.k(), own[at] as u32, pool));
                    shard.set_records(partition as usize, &records.as_flattened()[..len as usize])?;
                }
            }
        }
        Ok(())
    })?;
    let seal = |(tally, fragments, resident): (_, _, Option<Shard>)| Sealed {
        tally,
        fragments: Some(fragments),
        is_settled: true,
        listed: None,
        resident: resident.map(Arc::new),
    };
    Ok(own.iter().zip(shards).map(|(&shard, it)| (shard as u32, seal(it.into_inner()))).collect())
}
