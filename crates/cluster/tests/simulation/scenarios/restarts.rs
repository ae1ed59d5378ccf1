//! Nodes that come back with their own disks, old ones or empty ones.

use std::time::Duration;

use crate::disk::{Ailment, Disk};
use crate::entropy::{millis, one_in, pick};
use crate::script::{Script, seconds};

pub fn a_voter_may_return_with_any_disk_and_the_leader_die_at_any_moment_after() -> Script {
    // Of three nodes, the two that are left include the one that has just returned.
    let mut job = Script::running(&Vec::from_iter(0..pick(&[3, 3, 4])));
    let (leader, voters) = (job.status().leader, job.status().voters);
    let returner = *voters.iter().find(|&&voter| voter != leader).unwrap();
    let old = job.copy_of_disk(returner);
    job.save_half();
    job.kill([returner]);
    let own = job.copy_of_disk(returner);
    let damaged = job.copy_of_disk(returner);
    damaged.rot();
    job.replace_disk(returner, pick(&[own, old, Disk::default(), damaged]));
    job.start([returner]);
    job.wait(Duration::from_millis(fastrand::u64(..1000)));
    job.kill([leader]);
    job.await_status("there is a leader", |_| true);
    // The leader may hold the only copy of a batch.
    job.start([leader]);
    job
}

pub fn a_closing_outlives_a_voter_that_forgot_and_one_that_never_knew() -> Script {
    let mut job = Script::half_saved(&[0, 1, 2]);
    job.partition(&[1]);
    job.save_rest();
    job.close();
    job.kill([0]);
    job.destroy([2]);
    job.heal();
    job.start([2]);
    job.wait(seconds(20));
    job.start([0]);
    job
}

pub fn empty_seeds_do_not_found_a_second_job_and_all_may_restart_without_them() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..10));
    for seed in 0..5 {
        job.destroy([seed]);
        job.await_whole_team();
    }
    for _ in 0..3 {
        job.kill(5..10);
        job.start_without(5..10, &[0, 1, 2, 3, 4]);
        job.await_whole_team();
    }
    let leader = job.status().leader;
    job.start(0..5);
    job.await_whole_team();
    assert_eq!(job.status().leader, leader);
    job
}

pub fn a_disk_of_an_earlier_job_changes_nothing() -> Script {
    let (mut job, stray) = (Script::running(&[0, 1, 2]), fastrand::usize(..3));
    for _ in 0..pick(&[0, 1, 5]) {
        job.kill(0..3);
        job.start_all();
        job.await_whole_team();
    }
    let earlier = job.copy_of_disk(stray);
    job.destroy(0..3);
    job.start_all();
    job.await_whole_team();
    job.save_half();
    job.kill(if one_in(2) { vec![stray] } else { vec![0, 1, 2] });
    job.replace_disk(stray, earlier);
    job.start_all();
    job.await_whole_team();
    job
}

pub fn either_of_two_nodes_may_return_with_any_disk() -> Script {
    let mut job = Script::running(&[0, 1]);
    let old = [0, 1].map(|node| job.judge().disk(node).durable());
    job.save_half();
    for round in 0..12 {
        let victim = job.status().leader ^ (round % 2);
        job.kill([victim]);
        let disks = [job.copy_of_disk(victim), Disk::default(), Disk::holding(old[victim].clone())];
        job.replace_disk(victim, disks[round % 3].clone());
        job.wait(seconds([0, 3][round / 6]));
        job.start([victim]);
        let until_led = job.await_status("there is a leader", |status| status.is_raft_group_whole);
        assert!(until_led < seconds(3) && until_led + job.await_whole_team() < seconds(5), "{until_led:?}");
    }
    job
}

/// Their disks may be old, so it takes the user's word that the others are gone.
pub fn the_rest_may_restart_soon_after_a_host_with_most_nodes_has_died() -> Script {
    let mut job = Script::half_saved(&[0, 0, 0, 1, 2]);
    job.destroy(0..3);
    job.await_status("another node leads", |status| status.leader > 2);
    job.wait(seconds(1));
    job.kill([3, 4]);
    job.start_without([3, 4], &[0, 1, 2]);
    job.await_whole_team();
    job
}

/// Two of a team of three are lost for good, and the third is restarted, while two more nodes are left out.
pub fn a_job_that_has_lost_most_voters_and_most_of_its_team_goes_on_once_they_are_replaced() -> Script {
    let mut job = Script::running(&[0, 1, 2, 3, 4]);
    job.partition(&[3, 4]);
    job.wait(seconds(20));
    job.await_status("there is a leader", |status| status.leader < 3);
    assert_eq!(job.members(), [0, 1, 2]);
    job.kill([2]);
    job.destroy([0, 1]);
    job.heal();
    job.start([2]);
    job.wait(seconds(20));
    job.start([0, 1]);
    job.await_whole_team();
    job
}

pub fn a_closing_is_not_acknowledged_until_full_disks_recover() -> Script {
    let mut job = Script::half_saved(&[0, 1, 2]);
    job.save_rest();
    job.afflict(0..3, Some(Ailment::Full));
    assert!(job.try_to_close().is_err());
    job.afflict(0..3, None);
    let recovered = job.judge().now();
    job.close();
    assert!(job.judge().now() < recovered + seconds(3), "it took {:?}", job.judge().now() - recovered);
    job
}

pub fn the_first_of_two_hosts_may_come_back_empty() -> Script {
    let hosts = pick(&[&[0, 0, 1][..], &[0, 0, 1, 1], &[0, 0, 0, 1, 1], &[0, 0, 0, 0, 1, 1, 1, 1]]);
    let mut job = Script::half_saved(hosts);
    let (lost, survivors): (Vec<_>, Vec<_>) = (0..hosts.len()).partition(|&node| hosts[node] == 0);
    job.cut_power(lost.clone());
    job.destroy(lost.clone());
    if one_in(2) {
        job.kill(survivors);
    }
    job.wait(millis(1..=20_000));
    job.start(lost);
    job.wait(millis(1..=20_000));
    job.start_all();
    job
}

/// Each batch has one copy on the first host, and that is lost. The other was unreadable when its node began.
pub fn batches_that_could_not_be_read_at_the_start_are_found_later() -> Script {
    let mut job = Script::half_saved(&[0, 1]);
    job.wait(seconds(1));
    job.kill([1]);
    job.afflict([1], Some(Ailment::Failing));
    job.start([1]);
    job.wait(millis(1..=20));
    job.afflict([1], None);
    job.destroy([0]);
    job.start([0]);
    job.wait(seconds(1));
    // It does not start if it cannot read its manifest.
    job.start([1]);
    job
}

pub fn a_client_outlives_a_job_that_no_disk_has_saved() -> Script {
    let mut job = Script::new(&[0, 1, 2]);
    job.afflict(0..3, Some(Ailment::Slow(20_000)));
    job.start_all();
    let client = job.start_to_save(0..1);
    job.await_status("there is a team", |status| status.epoch > 0);
    job.wait(seconds(2));
    job.kill(0..3);
    job.afflict(0..3, None);
    job.start_all();
    job.await_exit(client).unwrap();
    job
}
