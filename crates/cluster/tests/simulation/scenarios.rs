//! Scripted faults, each aimed at one rule of coordination. A script runs with several seeds, which vary the job and
//! the timing, and the judge holds it to all promises as usual.
//!
//! The job has one stream, and waits for it while the script runs. Most scripts save half of it first, and their client
//! never sends that half again.

use std::time::Duration;

use thresh_cluster::Role;

use crate::campaign;
use crate::disk::{Ailment, Disk};
use crate::endurance::{
    an_old_disk_catches_up_before_it_votes, bursts_of_faults_lose_nothing,
    whatever_old_disks_undo_the_nodes_come_to_agree,
};
use crate::entropy::{millis, one_in, pick};
use crate::latency::{
    a_cut_off_leader_is_succeeded_in_time, a_group_is_founded_in_time, a_group_of_a_thousand_nodes_is_founded_in_time,
    a_killed_leader_is_succeeded_in_time, either_of_two_nodes_returns_in_time,
};
use crate::network::Trouble;
use crate::script::{Script, seconds};

/// A script's name, and the script.
pub type Scenario = (&'static str, fn() -> Script);

/// Makes a test of each script, which runs it with so many seeds.
macro_rules! scenarios {
    ($($name:ident: $seeds:expr,)*) => {
        pub const ALL: &[Scenario] = &[$((stringify!($name), $name)),*];
        mod tests {
            $(#[test] fn $name() { super::campaign::run_scenario(stringify!($name), $seeds) })*
        }
    };
}

scenarios! {
    a_job_starts_quickly_and_keeps_its_first_leader: 10,
    founding_survives_a_node_that_dies_at_any_moment: 150,
    nodes_that_start_early_are_in_the_first_team: 20,
    a_seed_that_never_starts_is_replaced: 3,
    killed_leaders_are_succeeded_and_replaced: 3,
    broken_connections_depose_nobody: 3,
    a_leader_that_is_cut_off_in_either_direction_gives_way: 12,
    a_voter_may_return_with_any_disk_and_the_leader_die_at_any_moment_after: 100,
    an_old_disk_catches_up_before_it_votes: 18,
    whatever_old_disks_undo_the_nodes_come_to_agree: 24,
    bursts_of_faults_lose_nothing: 12,
    a_closing_outlives_a_voter_that_forgot_and_one_that_never_knew: 6,
    the_leader_may_die_while_the_voters_move_off_one_host: 100,
    empty_seeds_do_not_found_a_second_job_and_all_may_restart_without_them: 3,
    a_disk_of_an_earlier_job_changes_nothing: 30,
    a_node_that_was_cut_off_while_its_job_ended_does_not_lead_the_next: 15,
    either_of_two_nodes_may_return_with_any_disk: 4,
    voters_are_spread_so_that_a_host_may_be_lost: 3,
    the_rest_may_restart_soon_after_a_host_with_most_nodes_has_died: 12,
    a_closing_is_not_acknowledged_until_full_disks_recover: 3,
    a_lone_node_answers_the_closing_before_it_exits: 40,
    slow_disks_cause_no_elections: 6,
    slow_disks_of_all_followers_do_not_unseat_a_fast_leader: 6,
    delays_longer_than_the_election_time_out_cause_no_storm: 3,
    a_group_that_is_founded_as_a_partition_heals_is_not_slow: 12,
    the_first_of_two_hosts_may_come_back_empty: 20,
    only_one_side_of_a_partition_has_a_leader: 12,
    a_minority_of_the_last_team_founds_no_second_group: 12,
    two_groups_that_coexist_lose_no_batch_and_become_one: 12,
    a_leader_that_cannot_reach_two_nodes_is_left_out_and_hands_over: 12,
    a_broken_link_costs_one_of_its_ends_within_seconds: 12,
    a_sick_host_is_named_and_left_out_until_it_recovers: 18,
    a_sick_host_that_holds_nobody_up_stays: 6,
    a_host_that_falls_sick_during_the_assembly_is_left_out_once: 24,
    links_that_the_job_itself_fills_cost_no_host: 40,
    no_node_is_blamed_for_its_partners_beyond_a_partition: 12,
    a_node_that_misses_the_end_gives_up_soon: 6,
    a_sick_host_stays_if_it_is_the_second_of_two: 3,
    a_job_on_two_hosts_finishes_over_a_bad_link: 8,
    hosts_that_are_all_slow_are_not_left_out: 6,
    hosts_that_are_all_slow_under_load_are_not_left_out: 8,
    a_sick_host_that_holds_up_a_client_stays_if_it_is_the_second_of_two: 3,
    a_group_is_founded_in_time: 12,
    a_group_of_a_thousand_nodes_is_founded_in_time: 1,
    a_killed_leader_is_succeeded_in_time: 6,
    a_cut_off_leader_is_succeeded_in_time: 12,
    either_of_two_nodes_returns_in_time: 3,
}

/// The longest that a leader may take to be replaced: its lease, an election time-out, and a little more.
const FAILOVER: Duration = Duration::from_secs(2);

fn a_job_starts_quickly_and_keeps_its_first_leader() -> Script {
    let mut job = Script::new(&Vec::from_iter(0..pick(&[2, 3, 5, 8, 40])));
    job.start_all();
    // A message takes up to 25 ms here.
    assert!(job.await_whole_team() < seconds(1));
    job.wait(seconds(5));
    assert_eq!((job.leaders_seen(), job.status().epoch), (1, 1));
    assert!(job.status().voters.iter().all(|&voter| voter < 5), "other nodes than the seeds vote");
    job
}

fn nodes_that_start_early_are_in_the_first_team() -> Script {
    let mut job = Script::new(&Vec::from_iter(0..8));
    job.start(5..8);
    job.wait(Duration::from_millis(fastrand::u64(500..3000)));
    job.start_all();
    job.await_whole_team();
    assert_eq!(job.status().epoch, 1);
    job
}

fn founding_survives_a_node_that_dies_at_any_moment() -> Script {
    let (mut job, victim) = (Script::new(&[0, 1, 2, 3]), fastrand::usize(..3));
    job.start_all();
    job.wait(Duration::from_millis(fastrand::u64(..600)));
    job.destroy([victim]);
    if one_in(2) {
        job.start([victim]);
    }
    job.await_whole_team();
    job
}

fn a_seed_that_never_starts_is_replaced() -> Script {
    let mut job = Script::new(&[0, 1, 2, 3]);
    job.start(1..4);
    assert!(job.await_status("there is a leader", |_| true) < Duration::from_millis(1500));
    job.await_whole_team();
    assert_eq!(job.status().voters, [1, 2, 3]);
    job
}

fn killed_leaders_are_succeeded_and_replaced() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..12));
    for _ in 0..10 {
        job.await_whole_team();
        job.kill([job.status().leader]);
        assert!(job.await_status("there is a leader", |_| true) < Duration::from_millis(400));
    }
    job
}

fn broken_connections_depose_nobody() -> Script {
    let mut job = Script::half_saved(&[0, 1, 2]);
    let leader = job.status().leader;
    job.network().reset(leader);
    job.wait(seconds(5));
    assert_eq!(job.leaders_seen(), 1);
    job
}

fn a_leader_that_is_cut_off_in_either_direction_gives_way() -> Script {
    let mut job = Script::half_saved(&[0, 1, 2]);
    let old = job.status().leader;
    let (deaf, mute) = (Trouble::Cut(job.others(&[old]), vec![old]), Trouble::Cut(vec![old], job.others(&[old])));
    job.trouble(pick(&[vec![deaf.clone(), mute.clone()], vec![deaf], vec![mute]]));
    // A leader that is deaf goes on renewing its lease until it notices that it has no quorum.
    assert!(job.await_status("another leads", |status| status.leader != old) < FAILOVER + seconds(1));
    let new = job.status().leader;
    job.wait(seconds(3));
    assert_eq!(job.leaders(), [new]);
    job.heal();
    job.await_whole_team();
    job.wait(seconds(10));
    assert_eq!((job.status().leader, job.leaders_seen()), (new, 2));
    job
}

fn a_voter_may_return_with_any_disk_and_the_leader_die_at_any_moment_after() -> Script {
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

fn a_closing_outlives_a_voter_that_forgot_and_one_that_never_knew() -> Script {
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

fn the_leader_may_die_while_the_voters_move_off_one_host() -> Script {
    let mut job = Script::new(&[0, 0, 0, 0, 1, 2, 3]);
    job.start(0..5);
    job.await_whole_team();
    job.start(5..7);
    job.wait(Duration::from_millis(fastrand::u64(..600)));
    job.kill([job.status().leader]);
    job.await_whole_team();
    assert!(job.status().voters.iter().filter(|&&voter| voter < 4).count() <= 2);
    job
}

fn empty_seeds_do_not_found_a_second_job_and_all_may_restart_without_them() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..10));
    for seed in 0..5 {
        job.destroy([seed]);
        job.await_whole_team();
    }
    for _ in 0..3 {
        job.kill(5..10);
        job.start(5..10);
        job.await_whole_team();
    }
    let leader = job.status().leader;
    job.start(0..5);
    job.await_whole_team();
    assert_eq!(job.status().leader, leader);
    job
}

fn a_disk_of_an_earlier_job_changes_nothing() -> Script {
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

fn a_node_that_was_cut_off_while_its_job_ended_does_not_lead_the_next() -> Script {
    let (mut job, stray) = (Script::running(&[0, 1, 2]), fastrand::usize(..3));
    let others = job.others(&[stray]);
    let client = 3;
    job.cut_links(&[stray], &[&others[..], &[client]].concat());
    job.destroy(others.clone());
    job.start(others);
    job.await_status("the next job has a team", |status| status.leader != stray && status.epoch > 0);
    job.save_half();
    job.heal();
    assert!(job.await_exit(stray).is_err_and(|reason| reason.contains("left over from an earlier job")));
    job.start([stray]);
    job.await_whole_team();
    job
}

fn either_of_two_nodes_may_return_with_any_disk() -> Script {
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

fn voters_are_spread_so_that_a_host_may_be_lost() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter((0..20).map(|node| node / 5)));
    for _ in 0..2 {
        let host = job.status().leader / 5;
        job.cut_power(5 * host..5 * host + 5);
        assert!(job.await_status("there is a leader", |_| true) < FAILOVER);
        job.await_whole_team();
    }
    job
}

/// Founding takes most of the last team, so all the dead must leave that team at once, and not only the former leader.
fn the_rest_may_restart_soon_after_a_host_with_most_nodes_has_died() -> Script {
    let mut job = Script::half_saved(&[0, 0, 0, 1, 2]);
    job.destroy(0..3);
    job.await_status("another node leads", |status| status.leader > 2);
    job.wait(seconds(1));
    job.kill([3, 4]);
    job.start([3, 4]);
    job.await_whole_team();
    job
}

fn a_closing_is_not_acknowledged_until_full_disks_recover() -> Script {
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

/// Work takes no simulated time, so the whole assembly can be over before the answer has been sent.
fn a_lone_node_answers_the_closing_before_it_exits() -> Script {
    let mut job = Script::with_latency(&[0], Duration::from_millis(1));
    job.start_all();
    job.await_whole_team();
    job
}

fn slow_disks_cause_no_elections() -> Script {
    let (is_founding, slow) = (one_in(2), pick(&[1, 3, 4]));
    let mut job = if is_founding { Script::new(&[0; 4]) } else { Script::half_saved(&[0; 4]) };
    job.afflict(0..slow, Some(Ailment::Slow(6000)));
    job.start_all();
    job.wait(seconds(60));
    // A leader whose disk alone holds up the start of the job is left out as sick, and then hands over on purpose.
    let leaders = 1 + usize::from(is_founding && slow == 1 && job.status().faults.iter().any(|it| it.node == Some(0)));
    assert_eq!(job.leaders_seen(), leaders);
    job.kill([job.status().leader]);
    job.wait(seconds(60));
    assert_eq!(job.leaders_seen(), leaders + 1);
    job.afflict(0..4, None);
    job
}

fn slow_disks_of_all_followers_do_not_unseat_a_fast_leader() -> Script {
    let mut job = Script::half_saved(&[0; 4]);
    let leader = job.status().leader;
    job.afflict(job.others(&[leader]), Some(Ailment::Slow(6000)));
    job.wait(seconds(60));
    assert_eq!((job.leaders_seen(), job.status().leader), (1, leader));
    job.kill([leader]);
    job.wait(seconds(60));
    assert_eq!(job.leaders_seen(), 2);
    job.afflict(0..4, None);
    job
}

fn delays_longer_than_the_election_time_out_cause_no_storm() -> Script {
    let mut job = Script::half_saved(&[0; 8]);
    job.trouble(vec![Trouble::Slow((0..8).collect(), 1200)]);
    job.wait(seconds(100));
    assert!(job.leaders_seen() <= 3, "{} leaders", job.leaders_seen());
    job.kill([job.others(&[job.status().leader])[0]]);
    job.await_whole_team();
    job.heal();
    job
}

/// The poll that finds the other node has waited for seconds, which says nothing about the network from then on.
fn a_group_that_is_founded_as_a_partition_heals_is_not_slow() -> Script {
    let mut job = Script::new(&[0, 1]);
    job.partition(&[0]);
    job.start_all();
    job.wait(Duration::from_millis(fastrand::u64(20_000..30_000)));
    job.heal();
    job.await_whole_team();
    let follower = job.others(&[job.status().leader]);
    job.kill(follower.clone());
    job.start(follower);
    assert!(job.await_whole_team() < seconds(5));
    job
}

fn the_first_of_two_hosts_may_come_back_empty() -> Script {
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

fn only_one_side_of_a_partition_has_a_leader() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..9));
    // Most voters are on the smaller side. The larger one must not found a group, even if its nodes are restarted.
    let (minority, restarts) = (job.status().voters[..3].to_vec(), one_in(2));
    job.partition(&minority);
    if restarts {
        job.kill(job.others(&minority));
        job.start_all();
    }
    job.wait(seconds(5));
    for _ in 0..30 {
        job.wait(seconds(1));
        assert!(job.leaders().iter().all(|leader| minority.contains(leader)), "{:?} lead", job.leaders());
    }
    job.heal();
    job
}

/// The restarted nodes have their own disks, or old ones. Whichever team those name, they are not most of it.
fn a_minority_of_the_last_team_founds_no_second_group() -> Script {
    let mut job = Script::running(&Vec::from_iter(0..pick(&[7, 8, 12, 40])));
    let (three, is_together) = ([0, 1, 2], one_in(2));
    let old = three.map(|node| job.copy_of_disk(node));
    for node in three {
        job.kill([node]);
        if !is_together || node == 2 {
            job.await_whole_team();
        }
    }
    job.save_half();
    job.partition(&three);
    old.into_iter().enumerate().filter(|_| one_in(2)).for_each(|(node, disk)| job.replace_disk(node, disk));
    job.start(three);
    for _ in 0..30 {
        job.wait(seconds(1));
        assert!(matches!(job.leaders()[..], [leader] if leader > 2), "{:?} lead", job.leaders());
    }
    job.save_rest();
    job.heal();
    job.await_whole_team();
    job
}

/// Only old disks can bring this about: the restarted nodes have forgotten that the team has shrunk without them.
fn two_groups_that_coexist_lose_no_batch_and_become_one() -> Script {
    let mut job = Script::running(&Vec::from_iter(0..8));
    job.wait(seconds(1));
    let old = [0, 1, 2, 3, 4].map(|node| job.copy_of_disk(node));
    for node in 0..5 {
        job.kill([node]);
        job.await_whole_team();
    }
    job.save_half();
    job.partition(&[0, 1, 2, 3, 4]);
    old.into_iter().enumerate().for_each(|(node, disk)| job.replace_disk(node, disk));
    job.start(0..5);
    job.wait(seconds(10));
    assert_eq!(job.leaders().len(), 2);
    // The client reaches both sides.
    job.save_rest();
    job.heal();
    job.await_whole_team();
    assert_eq!(job.leaders().len(), 1);
    job
}

fn a_leader_that_cannot_reach_two_nodes_is_left_out_and_hands_over() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..pick(&[4, 5, 8])));
    let old = job.status().leader;
    let mut others = job.others(&[old]);
    fastrand::shuffle(&mut others);
    job.cut_links(&[old], &others[..2]);
    job.await_status("another leads", |status| status.leader != old && status.nodes[old].role == Role::Standby);
    job.wait(seconds(30));
    assert_eq!(job.members(), job.others(&[old]));
    assert_eq!(job.status().epoch, 2);
    job
}

fn a_broken_link_costs_one_of_its_ends_within_seconds() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..8));
    let mut followers = job.others(&[job.status().leader]);
    fastrand::shuffle(&mut followers);
    job.cut_links(&followers[..1], &followers[1..2]);
    assert!(job.await_status("the team changes", |status| status.epoch > 1) < seconds(6));
    job.wait(seconds(30));
    assert_eq!((job.status().epoch, job.members().len()), (2, 7));
    job.heal();
    job.await_whole_team();
    job
}

fn sicken(job: &mut Script, nodes: Vec<usize>) {
    match fastrand::u8(..3) {
        0 => job.afflict(nodes, Some(Ailment::Slow(400))),
        1 => job.trouble(vec![Trouble::Lossy(nodes, 20)]),
        // A large script's batches are under a fortieth of the usual size.
        _ => job.trouble(vec![Trouble::Thin(nodes, 20_000_000 / 8 / 40)]),
    }
}

fn a_sick_host_is_named_and_left_out_until_it_recovers() -> Script {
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

fn a_sick_host_that_holds_nobody_up_stays() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..8));
    sicken(&mut job, vec![7]);
    job.wait(seconds(30));
    assert_eq!(job.status().epoch, 1);
    job
}

/// The job is small, so most of its time goes to barriers. The host never recovers.
fn a_host_that_falls_sick_during_the_assembly_is_left_out_once() -> Script {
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
fn links_that_the_job_itself_fills_cost_no_host() -> Script {
    let hosts = pick(&[3, 4, 8, 16]);
    let mut job = Script::large(hosts);
    let slowest = 1_600_000 / hosts as u64;
    job.trouble(vec![Trouble::Congestible(Vec::from_iter((0..hosts).map(|_| fastrand::u64(slowest..=2 * slowest))))]);
    let (status, took) = job.assemble();
    assert!(status.faults.is_empty(), "{:?}", status.faults);
    job.judge().count("seconds", took.as_secs() as usize);
    job
}

fn no_node_is_blamed_for_its_partners_beyond_a_partition() -> Script {
    let mut job = Script::large(8);
    job.save_half();
    job.load();
    let (mut far, status) = (job.others(&[job.status().leader]), job.status());
    fastrand::shuffle(&mut far);
    far.sort_by_key(|node| status.voters.contains(node));
    far.truncate(4);
    job.partition(&far);
    job.wait(seconds(12));
    job.end_load();
    job.wait(seconds(18));
    let faults = job.status().faults;
    assert!(faults.iter().all(|fault| fault.node.is_some_and(|node| far.contains(&node))), "{faults:?}");
    assert_eq!(job.status().epoch, 2, "all four go at once");
    job.heal();
    job.await_whole_team();
    job
}

fn a_node_that_misses_the_end_gives_up_soon() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..8));
    job.partition(&[7]);
    job.assemble();
    job.wait(millis(3000..=30_000));
    job.heal();
    let healed = job.judge().now();
    let exit = job.await_exit(7);
    assert!(exit.is_ok() || exit.is_err_and(|reason| reason.contains("If another host's log ends")));
    assert!(job.judge().now() < healed + seconds(15), "it took {:?}", job.judge().now() - healed);
    job
}

fn a_sick_host_stays_if_it_is_the_second_of_two() -> Script {
    let mut job = Script::half_saved(&[0, 0, 0, 1]);
    job.afflict([3], Some(Ailment::Slow(400)));
    job.wait(seconds(30));
    assert_eq!(job.status().epoch, 1);
    job
}

/// The link is never mended, so the job is slow. It must finish all the same.
fn a_job_on_two_hosts_finishes_over_a_bad_link() -> Script {
    let mut job = Script::half_saved(&[0, 0, 0, 1]);
    job.trouble(vec![pick(&[Trouble::Lossy(vec![3], 20), Trouble::Thin(vec![3], 20_000_000 / 8)])]);
    job.wait(seconds(30));
    job
}

/// No host is left out of an idle job, so only a job under load can show that these are not blamed.
fn hosts_that_are_all_slow_under_load_are_not_left_out() -> Script {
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

fn a_sick_host_that_holds_up_a_client_stays_if_it_is_the_second_of_two() -> Script {
    let mut job = Script::half_saved(&[0, 0, 0, 1]);
    job.load();
    job.afflict([3], Some(Ailment::Slow(400)));
    job.wait(seconds(30));
    let status = job.status();
    assert_eq!(status.epoch, 1, "{:?}", status.faults);
    job.end_load();
    job
}

fn hosts_that_are_all_slow_are_not_left_out() -> Script {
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
