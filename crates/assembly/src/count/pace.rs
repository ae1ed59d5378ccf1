//! Gives less work to nodes that are much slower than the rest.
//!
//! Other nodes can take over a slow node's batches, but every super-k-mer of its shards must still pass through it, and
//! all senders wait for that. So before shards are placed, each node measures how fast it cuts a few batches.
//!
//! Counting then takes seconds, and is a better measure. It decides the team's shares of all that is later spread by a
//! hash. But a host may be slow only in its network, or only from some moment on. So the shares are [revised](revise_shares) by how
//! long each node has been busy, before the graph is dealt out for the pairs, and again once the contigs are spelt.
//!
//! A wrong measurement costs only time, and not much: no node's share grows by more than an eighth.

use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::{Result, Shares};
use thresh_rules::library::ReadLengths;
use thresh_table::{Cutter, Origin, Plan, Routes};
use tokio::time::Instant;

use super::placement::{FULL_SHARE, Inventory};
use crate::context::Context;
use crate::reads::Lane;

/// The trial cuts one batch in this many, which is about a hundredth of the round's work.
const TRIAL_ONE_IN: usize = 8;
/// So many batches take about a tenth of a second, which is enough to show a shared processor.
const TRIAL_BATCHES_PER_THREAD_MAX: usize = 9;
/// The trial is run in this many parts, of which only the fastest is used. Otherwise a moment's delay would make a host
/// look slow.
const TRIAL_PARTS: usize = 3;
/// A node is slow if it has less than this fraction of the median speed. Trials on equal hosts differ by a quarter.
const SLOW_IN_TRIAL: f64 = 0.75;
const SLOW_AT_WORK: f64 = 0.9;
/// Work tells a node's speed only if each of its threads has spent this long on it.
const TELLING_TIME: Duration = Duration::from_millis(250);
/// The number of the team's slots for hashes that a node of the usual speed gets.
const FULL_SLOTS: u64 = 32;
/// If only one shard in so many is still to be sent, as after a late loss, a trial would cost more than it saves.
const SHARDS_PER_FEW: usize = 16;
/// At most this fraction of all the work is moved away from slow nodes.
const SHED_MAX: f64 = 1.0 / 9.0;

/// Each member's share, out of [`FULL_SHARE`], if shards are to be placed on several hosts in a job that is large and has
/// the memory that it would like. The whole team must call this.
pub(super) fn shares(context: &Context, plan: &Plan, inventories: &[Inventory]) -> Result<Option<Vec<u64>>> {
    let is_placed = inventories.iter().map(Inventory::shards).sum::<usize>() >= plan.shards();
    let lacking = plan.shards().saturating_sub(inventories.iter().map(Inventory::complete_shards).sum());
    let may_help = !is_placed && lacking > plan.shards() / SHARDS_PER_FEW && context.node.spans_hosts;
    if !may_help {
        return Ok(None);
    }
    let least = context.tuning.balance_from_batches;
    let (threads, own_batches) = (context.team.threads(), context.reads.batches / context.team.size());
    let has_room = context.node.memory >= context.node.workload.liked();
    let is_willing = has_room && own_batches >= least * threads;
    if !context.team.all_reduce(is_willing, |a, b| a && b)? {
        return Ok(None);
    }
    let batches = own_batches.div_ceil(TRIAL_ONE_IN).clamp(1, TRIAL_BATCHES_PER_THREAD_MAX * threads);
    let Some(speeds) = with_usual(&context.team.all_gather(trial(context, plan, batches)?)?) else { return Ok(None) };
    let shares = shares_at(&speeds, SLOW_IN_TRIAL);
    let own = shares[context.team.rank()];
    if own < FULL_SHARE {
        let percent = 100 * own / FULL_SHARE;
        tracing::info!("node {} is slower than most, and gets {percent}% of the usual share", context.node_id());
    }
    Ok(Some(shares))
}

/// Cuts some batches into super-k-mers, throws those away, and gives the speed in bases per microsecond.
fn trial(context: &Context, plan: &Plan, batches: usize) -> Result<Option<f64>> {
    let (reads, are_full) = (&context.reads, are_full(context.reads.lanes, context.reads.lengths));
    let share = Vec::from_iter(reads.share.iter().copied().filter(|&number| are_full[reads.lane_of(number)]));
    if share.is_empty() {
        return Ok(None);
    }
    let (routes, idle) = (Routes::new(plan, &vec![Some(0); plan.shards()], 1), Mutex::new(Vec::new()));
    let (batches, mut fastest) = (batches.div_ceil(TRIAL_PARTS), 0.0);
    for part in 0..TRIAL_PARTS {
        let began = Instant::now();
        let tools = || (0, idle.lock().pop().unwrap_or_else(|| Cutter::new(plan)), Vec::new());
        let workers = context.team.for_each(batches, tools, |(bases, cutter, spans), index| {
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
pub(super) fn share_hashes(Context { team, .. }: &Context, speeds: &[Option<f64>]) {
    if let Some(slots) = slots_at(speeds) {
        team.set_shares(&slots);
    }
    team.take_busy_time();
}

/// Gives fewer hashes to the nodes that have been busy for longer than most, and more again to those that have recovered. The whole
/// team must call this, while no data has to be found by its hash.
pub(crate) fn revise_shares(Context { team, node, .. }: &Context) -> Result<()> {
    if node.spans_hosts
        && let Some(slots) = revised(&team.shares(), &team.all_gather(team.take_busy_time())?)
    {
        team.set_shares(&slots);
    }
    Ok(())
}

fn revised(shares: &Shares, busy: &[Duration]) -> Option<Vec<u8>> {
    let speed = |(share, busy): (u8, &Duration)| (*busy >= TELLING_TIME).then(|| f64::from(share) / busy.as_secs_f64());
    slots_at(&Vec::from_iter(shares.all().zip(busy).map(speed)))
}

/// The inserts that a node makes in a second, judging by its median shard.
pub(super) fn counting_speed(shards: Vec<(u64, Duration)>, threads: usize) -> Option<f64> {
    if shards.iter().map(|&(_, time)| time).sum::<Duration>() < TELLING_TIME * threads as u32 {
        return None;
    }
    let speed = |(inserts, time): (u64, Duration)| (1 + inserts) as f64 / time.as_secs_f64().max(1e-9);
    Some(threads as f64 * median(shards.into_iter().map(speed).collect()))
}

/// Each node's slots for hashes, if the speeds of most nodes are known.
fn slots_at(speeds: &[Option<f64>]) -> Option<Vec<u8>> {
    let shares = shares_at(&with_usual(speeds)?, SLOW_AT_WORK);
    Some(shares.into_iter().map(|share| (share * FULL_SLOTS).div_ceil(FULL_SHARE) as u8).collect())
}

/// If most speeds are known, this gives the others their median.
fn with_usual(speeds: &[Option<f64>]) -> Option<Vec<f64>> {
    let known: Vec<f64> = speeds.iter().flatten().copied().collect();
    let usual = (2 * known.len() > speeds.len()).then(|| median(known))?;
    Some(speeds.iter().map(|speed| speed.unwrap_or(usual)).collect())
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

/// The share of each node, given the speed of each.
fn shares_at(paces: &[f64], slow_below: f64) -> Vec<u64> {
    let usual = median(paces.to_vec());
    let lag = |pace: &f64| if *pace < slow_below * usual { 1.0 - pace / usual } else { 0.0 };
    let granted = (SHED_MAX * paces.len() as f64 / paces.iter().map(lag).sum::<f64>()).min(1.0);
    paces.iter().map(|pace| (FULL_SHARE - (FULL_SHARE as f64 * lag(pace) * granted) as u64).max(1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_counted_slowly_gets_fewer_hashes_and_one_that_counted_nothing_does_not() {
        let second = Duration::from_secs(1);
        // One giant shard does not make its node slow.
        let speeds = [vec![(99, second), (99, second), (99, 9 * second)], vec![(49, second)], Vec::new()];
        let [usual, slow, unknown] = speeds.map(|shards| counting_speed(shards, 1));
        assert_eq!(slots_at(&[usual, usual, slow, unknown, usual]), Some(vec![32, 32, 16, 32, 32]));
        assert_eq!(slots_at(&[slow, usual, unknown, unknown, unknown]), None);
    }

    #[test]
    fn shares_follow_the_nodes_that_slow_down_or_recover() {
        let (shares, busy) = (Shares::new(&[32, 32, 32, 16, 16]), [1000, 1050, 2100, 500, 1050]);
        assert_eq!(revised(&shares, &busy.map(Duration::from_millis)), Some(vec![32, 32, 24, 32, 24]));
        assert_eq!(revised(&shares, &busy.map(Duration::from_micros)), None);
    }

    #[test]
    fn a_lane_whose_reads_are_hidden_is_not_used_for_the_trial() {
        let lane = |batches| Lane { name: String::new(), files: vec![], place: 0, given_as: <_>::default(), batches };
        let (lanes, mut lengths) = ([lane(0..2), lane(2..4)], [ReadLengths::default(); 2]);
        [0].into_iter().chain([1; 100]).for_each(|lane| lengths[lane].add_single(150));
        assert_eq!((are_full(&lanes, &lengths), are_full(&lanes, &[])), (vec![false, true], vec![true; 2]));
    }

    #[test]
    fn only_the_much_slower_shed_work_and_the_rest_gain_an_eighth_at_most() {
        assert_eq!(shares_at(&[8.0, 10.0, 30.0], SLOW_IN_TRIAL), [FULL_SHARE; 3]);
        let mut paces = [10.0; 20];
        paces[3] = 2.5;
        assert_eq!(shares_at(&paces, SLOW_IN_TRIAL)[2..5], [FULL_SHARE, FULL_SHARE / 4, FULL_SHARE]);
        paces[..9].fill(1e-9);
        let shares = shares_at(&paces, SLOW_IN_TRIAL);
        assert!(shares[0] < FULL_SHARE && 9 * shares.iter().sum::<u64>() >= 8 * 20 * FULL_SHARE);
    }
}
