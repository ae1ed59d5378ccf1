//! Hosts with slow disks or links are left out when they hold up the job, and sound ones never are.

use crate::disk::Ailment;
use crate::entropy::{one_in, pick};
use crate::lanes;
use crate::network::Trouble;
use crate::script::{Script, seconds};
use crate::workload::Workload;

/// In bytes a second.
const THIN: u64 = 20_000_000 / 8;

fn sicken(job: &mut Script, nodes: Vec<usize>, thin: u64) {
    match fastrand::u8(..3) {
        0 => job.afflict(nodes, Some(Ailment::Slow(400))),
        1 => job.trouble(vec![Trouble::Lossy(nodes, 20)]),
        _ => job.trouble(vec![Trouble::Thin(nodes, thin)]),
    }
}

/// A job under load, and the node that is to fall sick.
fn loaded() -> (Script, usize) {
    let mut job = Script::large(8);
    job.save_half();
    job.load();
    job.wait(seconds(1));
    let sick = pick(&[job.status().leader, 7]);
    // A load of one or two batches reaches only their primaries and the partners of those. Another host would hold nobody up.
    let has_load = |&node: &usize| job.judge().holds_acknowledged(node);
    let sick = [sick].into_iter().chain(job.others(&[])).find(has_load).unwrap();
    (job, sick)
}

/// This load cannot fill a link of 20 Mbit/s, so such a host may stay. The reads must take little longer all the same.
pub fn a_sick_host_costs_at_most_twice_the_time_and_ten_seconds() -> Script {
    let (mut job, sick) = loaded();
    let undisturbed = job.time_for_batches(1000) * 10;
    sicken(&mut job, vec![sick], THIN);
    // One wait may take a minute at most, which is often less than the limit.
    let took = job.time_for_batches(5000) + job.time_for_batches(5000);
    assert!(took < 2 * undisturbed + seconds(10), "it took {took:?}, against {undisturbed:?}");
    assert!(job.status().faults.iter().all(|fault| fault.node == Some(sick)), "{:?}", job.status().faults);
    job
}

/// The batches are under a fortieth of the usual size, and so is the thin link.
pub fn a_sick_host_is_named_and_left_out_until_it_recovers() -> Script {
    let (mut job, sick) = loaded();
    sicken(&mut job, vec![sick], THIN / 40);
    let took = job.await_status("it is left out", |status| status.faults.iter().any(|fault| fault.node == Some(sick)));
    assert!(took < seconds(10), "it took {took:?}");
    job.wait(seconds(30));
    let status = job.status();
    assert!(status.faults.iter().all(|fault| fault.node == Some(sick)) && status.leader != sick, "{status:?}");
    job.heal();
    job.afflict([sick], None);
    job.await_whole_team();
    job
}

pub fn a_sick_host_that_holds_nobody_up_stays() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..8));
    sicken(&mut job, vec![7], THIN);
    job.wait(seconds(30));
    assert_eq!(job.status().epoch, 1);
    job
}

/// The job is small, so most of its time goes to barriers. The host never recovers.
pub fn a_host_that_falls_sick_during_the_assembly_is_left_out_once() -> Script {
    let job = Script::large(pick(&[4, 8, 9]));
    let sick = pick(&[job.status().leader, 3]);
    assemble_with_lossy_host(job, sick)
}

/// It hears its own heartbeats in time, and those of all others late.
pub fn a_lossy_leader_of_four_is_left_out_once() -> Script {
    let job = Script::large(4);
    let leader = job.status().leader;
    assemble_with_lossy_host(job, leader)
}

fn assemble_with_lossy_host(mut job: Script, sick: usize) -> Script {
    job.save_rest();
    job.close();
    job.trouble(vec![Trouble::Lossy(vec![sick], 20)]);
    let (status, took) = job.assemble();
    assert!(status.faults.len() <= 1 && status.faults.iter().all(|it| it.node == Some(sick)), "{:?}", status.faults);
    assert!(took < seconds(20), "it took {took:?}");
    job
}

/// It is sick before the job has moved any data, so that no host has ever been seen to be quicker.
pub fn a_host_that_is_lossy_from_the_start_is_left_out() -> Script {
    let mut workload = Workload::streamed(&[0, 1, 2, 3]);
    lanes::compress(&mut workload, 100);
    let mut job = Script::of(workload);
    job.trouble(vec![Trouble::Lossy(vec![3], 20)]);
    job.start_all();
    let took = job.await_status("it is left out, or does no harm", |it| it.published || !it.faults.is_empty());
    assert!(job.status().faults.iter().all(|fault| fault.node == Some(3)), "{:?}", job.status().faults);
    assert!(took < seconds(20), "it took {took:?}");
    job
}

/// The links differ up to twofold, as the hosts of a real cluster do.
pub fn links_that_the_job_itself_fills_cost_no_host() -> Script {
    let hosts = pick(&[3, 4, 8, 16]);
    let mut job = Script::large(hosts);
    let slowest = 400_000 / hosts as u64;
    job.trouble(vec![Trouble::Congestible(Vec::from_iter((0..hosts).map(|_| fastrand::u64(slowest..=2 * slowest))))]);
    let (status, took) = job.assemble();
    assert!(status.faults.is_empty(), "{:?}", status.faults);
    job.judge().count("seconds", took.as_secs() as usize);
    job
}

/// Its slices pass their last text on through a scan, and the root of that moves far more than any other host.
pub fn a_thin_link_does_not_hold_up_the_reading_of_a_compressed_file() -> Script {
    let mut workload = Workload::streamed(&Vec::from_iter(0..12));
    lanes::compress(&mut workload, 40);
    let mut job = Script::of(workload);
    job.trouble(vec![Trouble::Thin(vec![0], 200_000)]);
    job.start_all();
    let (status, took) = job.assemble();
    assert!(status.faults.iter().filter_map(|fault| fault.node).all(|node| node == 0), "{:?}", status.faults);
    assert!(took < seconds(20), "it took {took:?}");
    job
}

/// Its host has another node, so the stream does not need it.
pub fn a_node_with_a_slow_disk_of_its_own_is_left_out_though_its_host_is_needed() -> Script {
    let mut job = Script::half_saved(&[0, 0, 1, 1]);
    job.load();
    job.afflict([3], Some(Ailment::Slow(400)));
    job.wait(seconds(20));
    let faults = job.status().faults;
    assert!(!faults.is_empty() && faults.iter().all(|fault| fault.node == Some(3)), "{faults:?}");
    job.end_load();
    job
}

/// A sound host then has mostly slow links too, and with two hops it may have hardly any other.
pub fn no_sound_host_is_left_out_while_most_have_a_slow_network() -> Script {
    let mut job = Script::large(12);
    let mut slow = job.others(&[]);
    fastrand::shuffle(&mut slow);
    slow.truncate(fastrand::usize(4..=8));
    job.save_rest();
    if one_in(2) {
        job.load();
    } else {
        job.close();
    }
    job.trouble(vec![Trouble::Slow(slow.clone(), pick(&[300, 1000, 3000, 3000]))]);
    let began = job.judge().now();
    job.wait_until("time is up", |job| job.judge().now() > began + seconds(20) || job.is_over());
    job.heal();
    job.await_status("there is a leader", |_| true);
    let faults = job.status().faults;
    assert!(faults.iter().filter_map(|fault| fault.node).all(|node| slow.contains(&node)), "{slow:?}: {faults:?}");
    job.end_load_that_may_have_given_up();
    job
}

pub fn a_sick_host_stays_if_it_is_the_second_of_two() -> Script {
    let mut job = Script::half_saved(&[0, 0, 0, 1]);
    job.afflict([3], Some(Ailment::Slow(400)));
    job.wait(seconds(30));
    assert_eq!(job.status().epoch, 1);
    job
}

/// The link is never mended, so the job is slow. It must finish all the same.
pub fn a_job_on_two_hosts_finishes_over_a_bad_link() -> Script {
    let mut job = Script::half_saved(&[0, 0, 0, 1]);
    job.trouble(vec![pick(&[Trouble::Lossy(vec![3], 20), Trouble::Thin(vec![3], THIN)])]);
    job.wait(seconds(30));
    job
}

/// No host is left out of an idle job, so only a job under load can show that these are not blamed.
pub fn hosts_that_are_all_slow_under_load_are_not_left_out() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..6));
    job.load();
    match fastrand::u8(..4) {
        0 => job.afflict(0..6, Some(Ailment::Slow(1000))),
        1 => job.trouble(vec![Trouble::Slow((0..6).collect(), 200)]),
        2 => job.trouble(vec![Trouble::Lossy((0..6).collect(), 5)]),
        _ => (0..6).for_each(|node| job.afflict([node], Some(Ailment::Slow(pick(&[300, 400, 500]))))),
    }
    job.wait(seconds(60));
    let status = job.status();
    assert_eq!(status.epoch, 1, "{:?}", status.faults);
    job.end_load();
    job.afflict(0..6, None);
    job.heal();
    job
}

pub fn a_sick_host_that_holds_up_a_client_stays_if_it_is_the_second_of_two() -> Script {
    let mut job = Script::half_saved(&[0, 0, 0, 1]);
    job.load();
    job.afflict([3], Some(Ailment::Slow(400)));
    job.wait(seconds(30));
    let status = job.status();
    assert_eq!(status.epoch, 1, "{:?}", status.faults);
    job.end_load();
    job
}

pub fn hosts_that_are_all_slow_are_not_left_out() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..6));
    if one_in(2) {
        job.afflict(0..6, Some(Ailment::Slow(1000)));
    } else {
        job.trouble(vec![Trouble::Slow((0..6).collect(), 200)]);
    }
    job.wait(seconds(60));
    assert_eq!(job.status().epoch, 1);
    job.afflict(0..6, None);
    job.heal();
    job
}
