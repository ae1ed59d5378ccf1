//! Gives less work to nodes that are much slower than the rest.
//!
//! Other nodes can take over a slow node's batches, but every super-k-mer of its shards must still pass through it, and
//! all senders wait for that. So before shards are placed, each node measures how fast it cuts a few batches, and how fast
//! it receives. The two are unrelated: among virtual machines, one may receive at half the speed of the rest.
//!
//! Counting then takes seconds, and is a better measure of the cores. With the speed of receiving, it decides the team's
//! shares of all that is later spread by a hash: the graph, and the work on the pairs.
//!
//! A wrong measurement costs only time, and not much: no node's share grows by more than an eighth.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::{Result, Sink, Team};
use thresh_table::{Cutter, Origin, Plan, Routes};
use tokio::time::Instant;

use super::placement::{FULL_SHARE, Inventory};
use crate::context::Context;

/// The trial cuts one batch in this many, which is about a hundredth of the round's work.
const TRIAL_ONE_IN: usize = 8;
/// So many batches take about a tenth of a second, which is enough to show a shared processor.
const TRIAL_BATCHES_PER_THREAD_MAX: usize = 18;
/// The trial is run in this many parts, of which only the fastest is used. Otherwise a moment's delay would make a host
/// look slow.
const TRIAL_PARTS: usize = 3;
/// A node is slow if it has less than this fraction of the median speed. Trials on equal hosts differ by a quarter.
const SLOW_IN_TRIAL: f64 = 0.75;
const SLOW_IN_COUNTING: f64 = 0.9;
/// Among 64 equal hosts, a few receive at 0.6 of the median speed in any one trial, and they are others each time.
const SLOW_IN_RECEIVING: f64 = 0.55;
/// The network is tried so many times, and the best counts. The first burst on a connection is often held up.
const NETWORK_TRIALS: usize = 2;
/// Each trial of the network sends one byte for so many of the scatter, within the limits below. Fewer bytes would
/// measure only delays, and more would say no more.
const SCATTERED_BYTES_PER_TRIAL_BYTE: u64 = 80;
const TRIAL_BYTES_MIN: u64 = 4 << 20;
const TRIAL_BYTES_MAX: u64 = 24 << 20;
const TRIAL_MESSAGE_BYTES: usize = 32 << 10;
/// A node that receives so many bytes a second for each of its threads holds up nobody, even if others are faster.
const AMPLE_BYTES_PER_THREAD: f64 = 100e6;
/// Counting tells a node's speed only if each of its threads has spent this long on it.
const TELLING_TIME: Duration = Duration::from_millis(250);
/// The number of the team's slots for hashes that a node of the usual speed gets.
const FULL_SLOTS: u64 = 32;
/// At most this fraction of all the work is moved away from slow nodes.
const SHED_MAX: f64 = 1.0 / 9.0;

/// What a short trial has shown of the members.
pub(super) struct Trial {
    /// Each member's share of the shards, out of [`FULL_SHARE`].
    pub shares: Vec<u64>,
    /// Each member's speed of receiving, as [`relative`] gives it.
    receiving: Vec<f64>,
}

impl Trial {
    /// Runs a trial if shards are to be placed on several hosts, in a job that is large and has the memory that it would
    /// like. The whole team must call this.
    pub fn run(context: &Context, plan: &Plan, inventories: &[Inventory]) -> Result<Option<Self>> {
        let is_placed = inventories.iter().map(Inventory::shards).sum::<usize>() >= plan.shards();
        let may_help = !is_placed && context.node.spans_hosts;
        let Some(least) = context.tuning.balance_from_batches.filter(|_| may_help) else { return Ok(None) };
        let (team, own_batches) = (context.team, context.reads.batches / context.team.size());
        let has_room = context.node.memory >= context.node.workload.liked();
        let is_willing = has_room && own_batches >= least * team.threads() && !context.reads.share.is_empty();
        if !team.all_reduce(is_willing, |a, b| a && b)? {
            return Ok(None);
        }
        let scattered_bytes = plan.shard_bytes() * plan.shards() as u64 / team.size() as u64;
        let receiving = receiving_speed(team, scattered_bytes / SCATTERED_BYTES_PER_TRIAL_BYTE)?;
        let batches = own_batches.div_ceil(TRIAL_ONE_IN).clamp(1, TRIAL_BATCHES_PER_THREAD_MAX * team.threads());
        let cutting = cutting_speed(context, plan, batches)?;
        tracing::debug!(
            "node {} cuts {cutting:.0} bases a microsecond, and receives {:.0} MB a second",
            context.node_id(),
            receiving / 1e6
        );

        let (cutting, receiving): (Vec<_>, Vec<_>) = team.all_gather((cutting, receiving))?.into_iter().unzip();
        let receiving = relative(&receiving, SLOW_IN_RECEIVING);
        let shares = shares_at(&relative(&cutting, SLOW_IN_TRIAL), &receiving);
        let percent = 100 * shares[team.rank()] / FULL_SHARE;
        if percent < 100 {
            tracing::info!("node {} is slower than most, and gets {percent}% of the usual share", context.node_id());
        }
        Ok(Some(Self { shares, receiving }))
    }
}

/// Has every node send about so many bytes, evenly to all others, and gives the bytes a second that this node receives.
fn receiving_speed(team: &Team, bytes: u64) -> Result<f64> {
    if bytes < TRIAL_BYTES_MIN {
        return Ok(AMPLE_BYTES_PER_THREAD);
    }
    let (messages, message) = (bytes.min(TRIAL_BYTES_MAX) as usize / TRIAL_MESSAGE_BYTES, vec![0; TRIAL_MESSAGE_BYTES]);
    let mut fastest = 0.0;
    for _ in 0..NETWORK_TRIALS {
        let (arrivals, others) = (Arc::new(Arrivals::default()), (team.rank() + 1..team.size()).chain(0..team.rank()));
        team.exchange_into(arrivals.clone(), |post| {
            others.cycle().take(messages).try_for_each(|to| post.send(to, 0, &message))
        })?;
        fastest = arrivals.bytes_per_second().max(fastest);
    }
    Ok(fastest.min(AMPLE_BYTES_PER_THREAD * team.threads() as f64))
}

/// When each message of the trial has arrived.
#[derive(Default)]
struct Arrivals(Mutex<Vec<Instant>>);

impl Sink for Arrivals {
    fn accept(&self, _: usize, _: u64, _: &[u8]) -> io::Result<()> {
        self.0.lock().push(Instant::now());
        Ok(())
    }
}

impl Arrivals {
    /// The first eighth of the messages is left out, since senders start at different times. So is the last quarter,
    /// which comes from the senders that are slow themselves.
    fn bytes_per_second(&self) -> f64 {
        let times = self.0.lock();
        let [first, between @ .., last] = &times[times.len() / 8..times.len() * 3 / 4] else { return f64::INFINITY };
        ((between.len() + 1) * TRIAL_MESSAGE_BYTES) as f64 / last.duration_since(*first).as_secs_f64()
    }
}

/// Cuts some batches into super-k-mers, throws those away, and gives the speed in bases per microsecond.
fn cutting_speed(context: &Context, plan: &Plan, batches: usize) -> Result<f64> {
    let (routes, idle) = (Routes::new(plan, &vec![Some(0); plan.shards()], 1), Mutex::new(Vec::new()));
    let (batches, mut fastest) = (batches.div_ceil(TRIAL_PARTS), 0.0);
    for part in 0..TRIAL_PARTS {
        let began = Instant::now();
        let tools = || (0, idle.lock().pop().unwrap_or_else(|| Cutter::new(plan)), Vec::new());
        let workers = context.team.for_each(batches, tools, |(bases, cutter, spans), index| {
            let number = context.reads.share[(part * batches + index) % context.reads.share.len()];
            let batch = context.reads.store.get(number)?;
            *bases += batch.summary().bases;
            cutter.cut(batch.stretches(spans), Origin::Reads, &routes, |_, _| Ok(()))
        })?;
        let bases: u64 = workers.iter().map(|worker| worker.0).sum();
        fastest = f64::max(fastest, (1 + bases) as f64 / (1 + began.elapsed().as_micros()) as f64);
        idle.lock().extend(workers.into_iter().map(|worker| worker.1));
    }
    Ok(fastest)
}

/// Sets the team's shares of hashes, given the inserts and the time of each shard that this node has just counted. The
/// whole team must call this.
pub(super) fn share_hashes(context: &Context, shards: Vec<(u64, Duration)>, trial: Option<&Trial>) -> Result<()> {
    if !context.node.spans_hosts || context.tuning.balance_from_batches.is_none() {
        return Ok(());
    }
    let team = context.team;
    let receiving = trial.map_or_else(|| vec![1.0; team.size()], |trial| trial.receiving.clone());
    if let Some(slots) = slots_at(&team.all_gather(counting_speed(shards, team.threads()))?, &receiving) {
        team.set_shares(&slots);
    }
    Ok(())
}

/// The inserts that a node makes in a second, judging by its median shard.
fn counting_speed(shards: Vec<(u64, Duration)>, threads: usize) -> Option<f64> {
    if shards.iter().map(|&(_, time)| time).sum::<Duration>() < TELLING_TIME * threads as u32 {
        return None;
    }
    let speed = |(inserts, time): (u64, Duration)| (1 + inserts) as f64 / time.as_secs_f64().max(1e-9);
    Some(threads as f64 * median(shards.into_iter().map(speed).collect()))
}

/// Each node's slots for hashes, if the counting speeds of most nodes are known.
fn slots_at(speeds: &[Option<f64>], receiving: &[f64]) -> Option<Vec<u8>> {
    let known: Vec<f64> = speeds.iter().flatten().copied().collect();
    let usual = (2 * known.len() > speeds.len()).then(|| median(known))?;
    let counting: Vec<f64> = speeds.iter().map(|speed| speed.unwrap_or(usual)).collect();
    let shares = shares_at(&relative(&counting, SLOW_IN_COUNTING), receiving);
    Some(shares.into_iter().map(|share| (share * FULL_SLOTS).div_ceil(FULL_SHARE) as u8).collect())
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

/// Each speed as a fraction of the median, or 1 unless it is less than `slow_below` of that.
fn relative(speeds: &[f64], slow_below: f64) -> Vec<f64> {
    let usual = median(speeds.to_vec());
    speeds.iter().map(|&speed| if speed < slow_below * usual { speed / usual } else { 1.0 }).collect()
}

/// The share of each node, given the relative speeds of its cores and of its network. The lesser of the two counts.
///
/// If not all slow nodes can shed what they should, the slowest come first, since the team waits for those.
fn shares_at(computing: &[f64], receiving: &[f64]) -> Vec<u64> {
    let speeds = computing.iter().zip(receiving).map(|(a, b)| a.min(*b).max(1.0 / FULL_SHARE as f64));
    let with_full_share_from = |least: f64| speeds.clone().map(move |speed| (speed / least).min(1.0));
    let mut least = 1.0;
    while with_full_share_from(least).sum::<f64>() < (1.0 - SHED_MAX) * computing.len() as f64 {
        least *= 0.98;
    }
    with_full_share_from(least).map(|share| (share * FULL_SHARE as f64).ceil() as u64).collect()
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
        assert_eq!(slots_at(&[usual, usual, slow, unknown, usual], &[1.0; 5]), Some(vec![32, 32, 16, 32, 32]));
        assert_eq!(slots_at(&[slow, usual, unknown, unknown, unknown], &[1.0; 5]), None);
    }

    #[test]
    fn a_node_that_receives_slowly_gets_fewer_hashes_however_fast_it_counts() {
        let receiving = relative(&[3e8, 3e8, 1.5e8, 2.8e8, 3e8], SLOW_IN_RECEIVING);
        assert_eq!(
            slots_at(&[Some(1.0), Some(1.0), Some(2.0), Some(1.0), Some(1.0)], &receiving),
            Some(vec![32, 32, 16, 32, 32])
        );
    }

    #[test]
    fn neither_a_late_start_nor_a_slow_sender_makes_a_receiver_look_slow() {
        let start = Instant::now();
        let milliseconds = [0].into_iter().chain(500..590).chain((1..10).map(|late| 1000 * late));
        let arrivals = Arrivals(Mutex::new(milliseconds.map(|at| start + Duration::from_millis(at)).collect()));
        assert_eq!(arrivals.bytes_per_second().round(), 1000.0 * TRIAL_MESSAGE_BYTES as f64);
    }

    #[test]
    fn only_the_much_slower_shed_work_and_the_rest_gain_an_eighth_at_most() {
        let shares_at = |paces: &[f64], slow_below| shares_at(&relative(paces, slow_below), &vec![1.0; paces.len()]);
        assert_eq!(shares_at(&[8.0, 10.0, 30.0], SLOW_IN_TRIAL), [FULL_SHARE; 3]);
        let mut paces = [10.0; 20];
        paces[3] = 2.5;
        assert_eq!(shares_at(&paces, SLOW_IN_TRIAL)[2..5], [FULL_SHARE, FULL_SHARE / 4, FULL_SHARE]);
        paces[..9].fill(1e-9);
        let shares = shares_at(&paces, SLOW_IN_TRIAL);
        assert!(shares[0] < FULL_SHARE && 9 * shares.iter().sum::<u64>() >= 8 * 20 * FULL_SHARE);
    }
}
