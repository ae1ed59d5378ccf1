//! Hosts with slow disks or links are left out when they hold up the job, and sound ones never are.

use crate::disk::Ailment;
use crate::entropy::{one_in, pick};
use crate::network::Trouble;
use crate::script::{Script, seconds};

fn sicken(job: &mut Script, nodes: Vec<usize>) {
    match fastrand::u8(..3) {
        0 => job.afflict(nodes, Some(Ailment::Slow(400))),
        1 => job.trouble(vec![Trouble::Lossy(nodes, 20)]),
        // A large script's batches are under a fortieth of the usual size.
        _ => job.trouble(vec![Trouble::Thin(nodes, 20_000_000 / 8 / 40)]),
    }
}

pub fn a_sick_host_is_named_and_left_out_until_it_recovers() -> Script {
    let mut job = Script::large(8);
    job.save_half();
    job.load();
    job.wait(seconds(1));
    let sick = pick(&[job.status().leader, 7]);
    sicken(&mut job, vec![sick]);
    let took = job.await_status("it is left out", |status| status.faults.iter().any(|fault| fault.node == Some(sick)));
    assert!(took < seconds(10), "it took {took:?}");
    job.end_load();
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
    sicken(&mut job, vec![7]);
    job.wait(seconds(30));
    assert_eq!(job.status().epoch, 1);
    job
}

/// The job is small, so most of its time goes to barriers. The host never recovers.
pub fn a_host_that_falls_sick_during_the_assembly_is_left_out_once() -> Script {
    let mut job = Script::large(pick(&[4, 8, 9]));
    let sick = pick(&[job.status().leader, 3]);
    job.save_rest();
    job.load();
    job.wait(seconds(1));
    job.end_load();
    job.close();
    job.trouble(vec![Trouble::Lossy(vec![sick], 20)]);
    let (status, took) = job.assemble();
    // One epoch may go to a new connection, if only one partner has had to wait for it.
    let left_out = Vec::from_iter(status.faults.iter().filter_map(|fault| fault.node));
    assert!(status.faults.len() <= 2 && (left_out.is_empty() || left_out == [sick]), "{:?}", status.faults);
    assert!(took < seconds(20), "it took {took:?}");
    job
}

/// The links differ up to twofold, as the hosts of a real cluster do.
pub fn links_that_the_job_itself_fills_cost_no_host() -> Script {
    let hosts = pick(&[3, 4, 8, 16]);
    let mut job = Script::large(hosts);
    let slowest = 1_600_000 / hosts as u64;
    job.trouble(vec![Trouble::Congestible(Vec::from_iter((0..hosts).map(|_| fastrand::u64(slowest..=2 * slowest))))]);
    let (status, took) = job.assemble();
    assert!(status.faults.is_empty(), "{:?}", status.faults);
    job.judge().count("seconds", took.as_secs() as usize);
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
    job.trouble(vec![pick(&[Trouble::Lossy(vec![3], 20), Trouble::Thin(vec![3], 20_000_000 / 8)])]);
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
