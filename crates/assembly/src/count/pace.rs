//! Gives fewer shards to nodes that are much slower than the rest.
//!
//! Other nodes can take over a slow node's batches, but every super-k-mer of its shards must still pass through it, and
//! all senders wait for that. So before shards are placed, each node measures how fast it cuts a few batches.
//!
//! A wrong measurement costs only time, and not much: no node's share grows by more than an eighth.

use thresh_exchange::Result;
use thresh_table::{Cutter, Origin, Plan, Routes};
use tokio::time::Instant;

use super::placement::{FULL_SHARE, Inventory};
use crate::context::Context;

/// The trial cuts one batch in this many, which is about a hundredth of the round's work.
const TRIAL_ONE_IN: usize = 8;
/// So many batches take about a tenth of a second, which is enough to show a shared processor.
const TRIAL_BATCHES_PER_THREAD_MAX: usize = 24;
/// A node is slow if it has less than this fraction of the median speed. Trials on equal hosts differ by a quarter.
const SLOW_BELOW: f64 = 0.75;
/// At most this fraction of all the work is moved away from slow nodes.
const SHED_MAX: f64 = 1.0 / 9.0;

/// Each member's share, out of [`FULL_SHARE`]. The whole team must call this.
pub(super) fn shares(context: &Context, plan: &Plan, inventories: &[Inventory]) -> Result<Vec<u64>> {
    let even = vec![FULL_SHARE; context.team.size()];
    let is_placed = inventories.iter().map(Inventory::shards).sum::<usize>() >= plan.shards();
    let may_help = !is_placed && context.node.spans_hosts;
    let Some(least) = context.tuning.balance_from_batches.filter(|_| may_help) else { return Ok(even) };
    let (threads, own_batches) = (context.team.threads(), context.reads.batches / context.team.size());
    let has_room = context.node.memory >= context.node.workload.liked();
    let is_willing = has_room && own_batches >= least * threads && !context.reads.share.is_empty();
    if !context.team.all_reduce(is_willing, |a, b| a && b)? {
        return Ok(even);
    }
    let batches = own_batches.div_ceil(TRIAL_ONE_IN).clamp(1, TRIAL_BATCHES_PER_THREAD_MAX * threads);
    let shares = shares_at(&context.team.all_gather(trial(context, plan, batches)?)?);
    let own = shares[context.team.rank()];
    if own < FULL_SHARE {
        let percent = 100 * own / FULL_SHARE;
        tracing::info!("node {} is slower than most, and gets {percent}% of the usual share", context.node_id());
    }
    Ok(shares)
}

/// Cuts some batches into super-k-mers, throws those away, and gives the speed in bases per microsecond.
fn trial(context: &Context, plan: &Plan, batches: usize) -> Result<f64> {
    let (routes, began) = (Routes::new(plan, &vec![Some(0); plan.shards()], 1), Instant::now());
    let tools = || (0, Cutter::new(plan), Vec::new());
    let workers = context.team.for_each(batches, tools, |(bases, cutter, spans), index| {
        let number = context.reads.share[index % context.reads.share.len()];
        let batch = context.reads.store.get(number)?;
        *bases += batch.summary().bases;
        cutter.cut(batch.stretches(spans), Origin::Reads, &routes, |_, _| Ok(()))
    })?;
    let bases: u64 = workers.iter().map(|worker| worker.0).sum();
    Ok((1 + bases) as f64 / (1 + began.elapsed().as_micros()) as f64)
}

/// The share of each node, given the speed of each.
fn shares_at(paces: &[f64]) -> Vec<u64> {
    let mut sorted = paces.to_vec();
    sorted.sort_by(f64::total_cmp);
    let usual = sorted[sorted.len() / 2];
    let lag = |pace: &f64| if *pace < SLOW_BELOW * usual { 1.0 - pace / usual } else { 0.0 };
    let granted = (SHED_MAX * paces.len() as f64 / paces.iter().map(lag).sum::<f64>()).min(1.0);
    paces.iter().map(|pace| (FULL_SHARE - (FULL_SHARE as f64 * lag(pace) * granted) as u64).max(1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_much_slower_shed_work_and_the_rest_gain_an_eighth_at_most() {
        assert_eq!(shares_at(&[8.0, 10.0, 30.0]), [FULL_SHARE; 3]);
        let mut paces = [10.0; 20];
        paces[3] = 2.5;
        assert_eq!(shares_at(&paces)[2..5], [FULL_SHARE, FULL_SHARE / 4, FULL_SHARE]);
        paces[..9].fill(1e-9);
        let shares = shares_at(&paces);
        assert!(shares[0] < FULL_SHARE && 9 * shares.iter().sum::<u64>() >= 8 * 20 * FULL_SHARE);
    }
}
