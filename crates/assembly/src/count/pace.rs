//! Measures how fast each node works, and deals out the work accordingly.
//!
//! Other nodes can take over a slow node's batches, but every super-k-mer of its shards must still pass through it, and
//! all senders wait for that. So before shards are placed, each node measures how fast it cuts a few batches.
//!
//! Counting then takes seconds, and is a better measure. It decides the team's shares of all that is later spread by a
//! hash. But a host may be slow only in its network, or only from some moment on. So the shares are [revised](revise_shares) by how
//! long each node has been busy, before the graph is dealt out for the pairs, and again once the contigs are spelt.
//!
//! Until a speed is known, all threads are taken to be alike. A wrong measurement costs only time. See `journal/unequal-hosts.md`.

use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::{Capacity, Later, Presence, Result, Shares};
use thresh_rules::library::ReadLengths;
use thresh_table::{Cutter, Origin, Plan, Routes};
use tokio::time::Instant;

use super::apportion::{self, median, paces};
use super::placement::Inventory;
use crate::context::Context;
use crate::reads::Lane;

/// The trial cuts one batch in this many, which is about a hundredth of the round's work.
const TRIAL_ONE_IN: usize = 8;
/// So many batches take about a tenth of a second, which is enough to show a shared processor.
const TRIAL_BATCHES_PER_THREAD_MAX: usize = 9;
/// The trial is run in this many parts, of which only the fastest is used. Otherwise a moment's delay would make a host
/// look slow.
const TRIAL_PARTS: usize = 3;
/// No batch is begun once a part has taken this long, since all nodes wait for the trial of the slowest.
const PART_TIME: Duration = Duration::from_millis(30);
/// A node is slow if its threads take so many times as long as the median ones. Trials on equal hosts differ by a quarter.
const TOLERANCE_IN_TRIAL: f64 = 1.33;
const TOLERANCE_AT_WORK: f64 = 1.11;
/// Work tells a node's speed only if each of its threads has spent this long on it.
const TELLING_TIME: Duration = Duration::from_millis(250);
/// If only one shard in so many is still to be sent, as after a late loss, a trial would cost more than it saves.
const SHARDS_PER_FEW: usize = 16;

/// Gives each node its share of all that is spread by a hash, by its threads and its memory. The whole team must call this before it
/// spreads anything, but it takes no step.
pub fn share_by_capacity(context @ Context { team, node, reads, tuning, .. }: &Context) {
    if node.spans_hosts {
        set_shares(context, &vec![1.0; team.size()]);
        if reads.batches >= tuning.balance_from_batches * team.size() {
            team.heed_spells();
        }
    }
}

fn set_shares(Context { team, node, .. }: &Context, paces: &[f64]) {
    let (capacities, peak_bytes) = (team.capacities(), node.workload.bases as f64 * node.workload.peak_bytes_per_base);
    let slots_at = |paces: &[f64]| apportion::slots(&capacities, paces, peak_bytes);
    let earlier = apportion::paces_of_slots(team.shares().all(), &slots_at(&vec![1.0; team.size()]));
    team.set_shares(&slots_at(&apportion::cautious(&capacities, paces, &earlier)));
}

/// Sets the shares by a trial, if shards are to be placed on several hosts in a job that is large and has the memory that it would like.
/// Gives whether that is so. The whole team must call this.
pub(super) fn share_by_trial(context: &Context, plan: &Plan, inventories: &[Inventory]) -> Result<bool> {
    let is_placed = inventories.iter().map(Inventory::shards).sum::<usize>() >= plan.shards();
    let lacking = plan.shards().saturating_sub(inventories.iter().map(Inventory::complete_shards).sum());
    let may_help = !is_placed && lacking > plan.shards() / SHARDS_PER_FEW && context.node.spans_hosts;
    if !may_help {
        return Ok(false);
    }
    let (team, capacities) = (context.team, context.team.capacities());
    let batches_per_thread = context.reads.batches / capacities.iter().map(|it| it.threads).sum::<usize>();
    let has_room = context.node.memory >= context.node.workload.liked();
    if batches_per_thread < context.tuning.balance_from_batches {
        return Ok(false);
    }
    let batches = batches_per_thread.div_ceil(TRIAL_ONE_IN).clamp(1, TRIAL_BATCHES_PER_THREAD_MAX) * team.threads();
    let own = has_room.then(|| trial(context, plan, batches)).transpose()?;
    let Some(speeds) = team.all_gather(own)?.into_iter().collect::<Option<Vec<_>>>() else { return Ok(false) };
    let Some(paces) = paces(&capacities, &speeds, TOLERANCE_IN_TRIAL) else { return Ok(false) };
    if paces[team.rank()] < 1.0 {
        let percent = (100.0 * paces[team.rank()]) as u32;
        tracing::info!(
            "node {} is slower than most, at {percent}% of the usual speed, and gets less work",
            context.node_id()
        );
    }
    set_shares(context, &paces);
    Ok(true)
}

/// Cuts some batches into super-k-mers, throws those away, and gives the speed in bases per microsecond.
fn trial(context: &Context, plan: &Plan, batches: usize) -> Result<Option<f64>> {
    let (reads, are_full) = (&context.reads, are_full(context.reads.lanes, context.reads.lengths));
    let share = Vec::from_iter(reads.share.iter().copied().filter(|&number| are_full[reads.lane_of(number)]));
    if share.is_empty() {
        return Ok(None);
    }
    let (routes, idle) = (Routes::new(plan, &vec![Some(0); plan.shards()], 1), Mutex::new(Vec::new()));
    let (batches, mut fastest) = (batches.div_ceil(TRIAL_PARTS).next_multiple_of(context.team.threads()), 0.0);
    for part in 0..TRIAL_PARTS {
        let began = Instant::now();
        let tools = || (0, idle.lock().pop().unwrap_or_else(|| Cutter::new(plan)), Vec::new());
        let workers = context.team.for_each(batches, tools, |(bases, cutter, spans), index| {
            if *bases > 0 && began.elapsed() > PART_TIME {
                return Ok(());
            }
            let number = share[(part * batches + index) % share.len()];
            let batch = context.reads.store.get(number)?;
            *bases += batch.summary().bases;
            cutter.cut(batch.stretches(spans), Origin::Reads, &routes, |_, _| Ok(()))
        })?;
        let bases: u64 = workers.iter().map(|worker| worker.0).sum();
        fastest = f64::max(fastest, (1 + bases) as f64 / (1 + began.elapsed().as_micros()) as f64);
        idle.lock().extend(workers.into_iter().map(|worker| worker.1));
    }
    Ok(Some(fastest))
}

/// Whether the batches of each lane are fit for a trial. Counting sees next to nothing of those of long reads, so they would make
/// a node look slow.
fn are_full(lanes: &[Lane], lengths: &[ReadLengths]) -> Vec<bool> {
    let per_batch = |(lane, it): (&Lane, &ReadLengths)| {
        (it.mate_bases[0] + it.mate_bases[1] + it.single_bases) / lane.batches.len().max(1) as u64
    };
    let bases = Vec::from_iter(lanes.iter().zip(lengths).map(per_batch));
    let least = bases.iter().max().map_or(0, |most| most / 8);
    (0..lanes.len()).map(|lane| bases.get(lane).is_none_or(|&bases| bases >= least)).collect()
}

/// Sets the team's shares of hashes, given the [`counting_speed`] of each node.
pub(crate) fn share_hashes(context: &Context, speeds: &[Option<f64>]) {
    paces(&context.team.capacities(), speeds, TOLERANCE_AT_WORK).inspect(|paces| set_shares(context, paces));
    context.team.take_busy_time();
}

/// Gives fewer hashes to the nodes that have been busy for longer than most, and more again to those that have recovered. The whole
/// team must call this, while no data has to be found by its hash.
pub(crate) fn revise_shares(context: &Context) -> Result<()> {
    Revision::begin(context).finish(context)
}

/// The two halves of [`revise_shares`]. If a step lies between them, the times ride on that.
pub(crate) struct Revision(Option<Later<Vec<(Duration, Presence)>>>);

impl Revision {
    pub fn begin(Context { team, node, .. }: &Context) -> Self {
        Self(node.spans_hosts.then(|| team.gather_later((team.take_busy_time(), team.usual_presence()))))
    }

    #[track_caller]
    pub fn finish(self, context @ Context { team, .. }: &Context) -> Result<()> {
        let Some(all) = self.0 else { return Ok(()) };
        let (busy, presences): (Vec<_>, Vec<_>) = all.get(team)?.into_iter().unzip();
        if let Some(paces) = revised(&team.capacities(), &team.shares(), &busy) {
            // A node that has been spared in its spells has not been busy for long.
            set_shares(context, &apportion::within_presence(paces, &presences, TOLERANCE_IN_TRIAL));
        }
        Ok(())
    }
}

fn revised(capacities: &[Capacity], shares: &Shares, busy: &[Duration]) -> Option<Vec<f64>> {
    let speed = |(share, busy): (u8, &Duration)| (*busy >= TELLING_TIME).then(|| f64::from(share) / busy.as_secs_f64());
    paces(capacities, &Vec::from_iter(shares.all().zip(busy).map(speed)), TOLERANCE_AT_WORK)
}

/// The inserts that a node makes in a second, judging by its median shard.
pub(crate) fn counting_speed(shards: Vec<(u64, Duration)>, threads: usize) -> Option<f64> {
    if shards.iter().map(|&(_, time)| time).sum::<Duration>() < TELLING_TIME * threads as u32 {
        return None;
    }
    let speed = |(inserts, time): (u64, Duration)| (1 + inserts) as f64 / time.as_secs_f64().max(1e-9);
    Some(threads as f64 * median(shards.into_iter().map(speed).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALIKE: [Capacity; 5] = [Capacity { threads: 1, pool_bytes: 1 }; _];

    #[test]
    fn a_node_that_counted_slowly_gets_fewer_hashes_and_one_that_counted_nothing_does_not() {
        let second = Duration::from_secs(1);
        // One giant shard does not make its node slow.
        let speeds = [vec![(99, second), (99, second), (99, 9 * second)], vec![(49, second)], Vec::new()];
        let [usual, slow, unknown] = speeds.map(|shards| counting_speed(shards, 1));
        let of = |speeds: [_; 5]| paces(&ALIKE, &speeds, TOLERANCE_AT_WORK);
        assert_eq!(of([usual, usual, slow, unknown, usual]), Some(vec![1.0, 1.0, 0.5, 1.0, 1.0]));
        assert_eq!(of([slow, usual, unknown, unknown, unknown]), None);
    }

    #[test]
    fn shares_follow_the_nodes_that_slow_down_or_recover() {
        let (shares, busy) = (Shares::new(&[32, 32, 32, 16, 16]), [1000, 950, 2000, 500, 1000]);
        assert_eq!(revised(&ALIKE, &shares, &busy.map(Duration::from_millis)), Some(vec![1.0, 1.0, 0.5, 1.0, 0.5]));
        assert_eq!(revised(&ALIKE, &shares, &busy.map(Duration::from_micros)), None);
    }

    #[test]
    fn a_lane_whose_reads_are_hidden_is_not_used_for_the_trial() {
        let lane = |batches| Lane {
            name: String::new(),
            files: vec![],
            place: 0,
            given_as: <_>::default(),
            totals: <_>::default(),
            batches,
        };
        let (lanes, mut lengths) = ([lane(0..2), lane(2..4)], [ReadLengths::default(); 2]);
        [0].into_iter().chain([1; 100]).for_each(|lane| lengths[lane].add_single(150));
        assert_eq!((are_full(&lanes, &lengths), are_full(&lanes, &[])), (vec![false, true], vec![true; 2]));
    }
}
