//! Single connections stall or break between hosts that are sound. That must cost no epoch, and little time. Nor may it take
//! long to tell a host that is lost from those.

use std::time::Duration;

use thresh_exchange::Routing;

use super::elasticity::job_of;
use crate::entropy::{millis, one_in, pick};
use crate::judge::is_past_ingest;
use crate::lanes;
use crate::network::Port;
use crate::script::{Script, seconds};
use crate::workload::Workload;

const HOSTS: usize = 6;

/// The default assembly of shared files, whose first team is at work.
fn at_work() -> Script {
    let mut workload = Workload::streamed(&Vec::from_iter(0..HOSTS));
    // With the least memory, a link keeps too little to be renewed.
    workload.memory = 1 << 30;
    workload.spec.options = thresh_rules::Options::DEFAULT;
    lanes::share_polyploid(&mut workload);
    let mut job = Script::of(workload).with_fixed_latency(Duration::from_millis(2));
    job.start_all();
    job.wait_until("all are at work", |job| (0..HOSTS).all(|node| job.epoch_at_work(node).is_some()));
    job
}

fn any_two() -> [Port; 2] {
    let first = fastrand::usize(..HOSTS);
    [first, (first + fastrand::usize(1..HOSTS)) % HOSTS]
}

#[track_caller]
fn assert_ends_in_its_epoch(job: &mut Script, epoch: u64) -> Duration {
    let (status, took) = job.assemble();
    assert!(status.epoch == epoch && status.faults.is_empty(), "{:?}", status.faults);
    took
}

/// The simulated kernel tells nothing, so the stall shows only by its silence. The rest of the job takes under two seconds.
pub fn connections_that_stall_for_ten_seconds_cost_under_three() -> Script {
    let mut job = at_work();
    let (epoch, [from, to]) = (job.status().epoch, any_two());
    job.wait(millis(0..=300));
    job.network().stall(from, to, seconds(10));
    if one_in(2) {
        job.network().stall(to, from, seconds(10));
    }
    let took = assert_ends_in_its_epoch(&mut job, epoch);
    assert!(took > seconds(1) && took < seconds(2 + 3), "it took {took:?}");
    job
}

pub fn connections_that_keep_stalling_and_breaking_change_no_byte() -> Script {
    let mut job = at_work();
    let epoch = job.status().epoch;
    for _ in 0..8 {
        job.wait(millis(0..=200));
        let [from, to] = any_two();
        match one_in(2) {
            true => job.network().stall(from, to, pick(&[seconds(1), seconds(3600)])),
            false => job.network().reset_between(from, to),
        }
    }
    assert_ends_in_its_epoch(&mut job, epoch);
    job
}

pub fn a_stalled_connection_to_a_partner_keeps_a_client_waiting_for_under_three_seconds() -> Script {
    let mut job = Script::large(HOSTS);
    job.save_half();
    job.load();
    let (epoch, undisturbed, victim) = (job.status().epoch, job.time_for_batches(300), fastrand::usize(..HOSTS));
    job.others(&[victim]).into_iter().for_each(|other| job.network().stall(other, victim, seconds(10)));
    let took = job.time_for_batches(300);
    assert!(took < undisturbed + seconds(3), "it took {took:?}, against {undisturbed:?}");
    job.wait(seconds(12));
    job.end_load();
    assert_ends_in_its_epoch(&mut job, epoch);
    job
}

/// As when a firewall loses its state. New connections work.
fn stall_all(job: &Script, hosts: &[Port]) {
    for &host in hosts {
        for other in job.others(&[host]) {
            job.network().stall(host, other, seconds(3600));
            job.network().stall(other, host, seconds(3600));
        }
    }
}

pub fn a_host_whose_open_connections_all_stall_is_not_left_out() -> Script {
    let mut workload = Workload::streamed(&Vec::from_iter(0..HOSTS));
    workload.memory = 1 << 30;
    let mut job = Script::of(workload).with_fixed_latency(Duration::from_millis(2));
    job.start_all();
    job.await_whole_team();
    job.save_half();
    let (epoch, one) = (job.status().epoch, vec![fastrand::usize(..HOSTS)]);
    for _ in 0..2 {
        job.wait(millis(0..=1000));
        stall_all(&job, &if one_in(2) { one.clone() } else { job.others(&[]) });
        job.wait(seconds(15));
    }
    assert_ends_in_its_epoch(&mut job, epoch);
    job
}

/// Each host has an OUT of its own, so most can learn of the success only by being told.
pub fn connections_that_stall_as_the_job_ends_hardly_delay_its_success() -> Script {
    let job = job_of(3, |it| {
        (it.memory, it.spec.own_inputs, it.spec.parts, it.has_shared_out) = (1 << 30, true, false, false);
    });
    let mut job = job.with_fixed_latency(Duration::from_millis(2));
    job.start_all();
    job.await_whole_team();
    job.save_half();
    job.save_rest();
    job.close();
    job.wait_until("it assembles", |job| job.phase_of(0).is_some_and(is_past_ingest));
    job.wait(millis(0..=100));
    stall_all(&job, pick(&[&[0, 1, 2][..], &[2]]));
    let took = job.wait_until("all have ended", |job| (0..3).all(|node| !job.is_running(node)));
    assert!(took < seconds(6), "it took {took:?}");
    job.take_for_closed()
}

/// The links of so many hosts may be silent for over six seconds, and their heartbeats alone count only after half of that.
fn large_team() -> Script {
    let mut workload = Workload::streamed(&Vec::from_iter(0..120));
    workload.spec.routing = Routing::Direct;
    let mut job = Script::of(workload).with_fixed_latency(Duration::from_millis(5));
    job.start_all();
    job.await_whole_team();
    job
}

/// Gives the time until all others are at work again.
fn lose(job: &mut Script, victim: Port) -> Duration {
    let (epoch, others) = (job.status().epoch, job.others(&[victim]));
    job.cut_power([victim]);
    job.wait_until("a new team is at work", |job| others.iter().all(|&node| job.epoch_at_work(node) > Some(epoch)))
}

pub fn a_large_team_goes_on_within_four_seconds_of_losing_its_leader() -> Script {
    let mut job = large_team();
    let leader = job.status().leader;
    let took = lose(&mut job, leader);
    assert!(took < seconds(4) && job.members() == job.others(&[leader]), "it took {took:?}: {:?}", job.status().faults);
    job.abandon()
}

pub fn a_large_team_waits_out_a_pause_and_goes_on_within_three_seconds_of_a_loss() -> Script {
    let mut job = large_team();
    let victim = pick(&job.others(&[job.status().leader]));
    let took = lose(&mut job, victim);
    assert!(took < seconds(3), "it took {took:?}");
    job.await_whole_team();
    let paused = pick(&job.members());
    job.pause(paused, true);
    job.wait(seconds(2));
    job.pause(paused, false);
    job.wait(seconds(2));
    assert_eq!(job.status().faults.len(), 1, "{:?}", job.status().faults);
    job.abandon()
}
