//! Nobody speaks for an absent node, and a majority is of the whole team.

use thresh_cluster::Status;

use super::elasticity::{half_saved, reading};
use crate::disk::Ailment;
use crate::entropy::{millis, one_in, pick};
use crate::network::{Port, Trouble};
use crate::script::{Script, seconds};
use crate::workload::Workload;

/// Parts these nodes from the others, so that each side takes the other's processes for ended.
fn firewall(job: &Script, side: &[Port]) {
    let (these, those) = (side.to_vec(), job.others(side));
    let one_way = |from: &Vec<_>, to: &Vec<_>| {
        [Trouble::Cut(from.clone(), to.clone()), Trouble::Firewall(from.clone(), to.clone())]
    };
    job.trouble([one_way(&these, &those), one_way(&those, &these)].concat());
}

#[track_caller]
fn await_work(job: &mut Script, nodes: &[Port], after_epoch: u64) -> u64 {
    let epoch = |job: &Script| job.epoch_at_work(nodes[0]);
    job.wait_until(&format!("nodes {nodes:?} are a team"), |job| {
        let is_whole =
            job.status_at(nodes).is_some_and(|it| Script::members_of(&it) == nodes && Some(it.epoch) == epoch(job));
        is_whole && epoch(job) > Some(after_epoch) && nodes.iter().all(|&node| job.epoch_at_work(node) == epoch(job))
    });
    job.wait(seconds(1));
    epoch(job).unwrap()
}

#[track_caller]
fn assert_form_no_team(job: &mut Script, nodes: &[Port]) {
    let epochs = |job: &Script| Vec::from_iter(nodes.iter().map(|&node| job.epoch_at_work(node)));
    let before = epochs(job);
    job.wait(seconds(30));
    assert_eq!(epochs(job), before, "nodes {nodes:?} have formed a team");
}

/// Node 2 is away from its start, node 0 loses its disk, and node 1, which has every batch, is away meanwhile.
pub fn one_lost_disk_and_two_absences_strand_no_saved_reads() -> Script {
    let mut job = Script::new(&[0, 0, 0]);
    job.partition(&[2]);
    job.start_all();
    await_work(&mut job, &[0, 1], 0);
    job.save_half();
    job.partition(&[1]);
    job.destroy([0]);
    job.start([0]);
    assert_form_no_team(&mut job, &[0, 2]);
    if one_in(2) {
        job.kill([1]);
    }
    job.heal();
    job.start_crashed();
    job
}

pub fn an_empty_disk_makes_no_majority_of_a_team_that_has_gone_on() -> Script {
    let mut job = Script::running(&[0, 1, 2, 3, 4]);
    job.partition(&[0, 1]);
    let epoch = await_work(&mut job, &[2, 3, 4], 1);
    job.destroy([2]);
    await_work(&mut job, &[3, 4], epoch);
    job.partition(&[0, 1, 2]);
    job.start([2]);
    assert_form_no_team(&mut job, &[0, 1, 2]);
    job.heal();
    job.start_crashed();
    job
}

/// The two that have spares may have gone on, first with the node that has lost its disk, and then without it.
pub fn an_empty_disk_makes_no_majority_beside_spares_for_hosts_that_may_go_on() -> Script {
    let mut job = half_saved(5, |it| it.spec.own_inputs = true);
    job.partition(&[0, 1]);
    await_work(&mut job, &[2, 3, 4], 1);
    let disks = [2, 3].map(|node| (node, job.copy_of_disk(node)));
    job.destroy(2..5);
    (2..4).for_each(|node| job.network().move_port(node));
    job.heal();
    let (gone, advice) = pick(&[(&[][..], "--gone 2-3"), (&[4], "--gone 2-4")]);
    job.start_without(job.others(gone), gone);
    assert_form_no_team(&mut job, &[0, 1, 2, 3]);
    job.wait_until("it asks for the user's word", |job| job.is_paused_saying(advice));
    job.kill(2..4);
    disks.into_iter().for_each(|(node, disk)| job.replace_disk(node, disk));
    job.start_without(2..4, &[&[2, 3], gone].concat());
    job.await_whole_team();
    job
}

/// The first may only be cut off, and have got a spare for the second.
pub fn only_the_second_of_two_hosts_gets_a_spare_without_the_users_word() -> Script {
    let hosts: &[usize] = pick(&[&[0, 1][..], &[0, 0, 1], &[0, 1, 0, 1]]);
    let [first, second] = [0, 1].map(|host| Vec::from_iter((0..hosts.len()).filter(|&node| hosts[node] == host)));
    let mut job = Script::of_named_peers(hosts);
    job.start_all();
    job.await_whole_team();
    job.save_half();
    let give_spare = |job: &mut Script, nodes: &[Port]| {
        job.cut_power(nodes.to_vec());
        job.destroy(nodes.to_vec());
        nodes.iter().for_each(|&node| job.network().move_port(node));
        job.start(nodes.to_vec());
    };
    give_spare(&mut job, &second);
    job.await_whole_team();
    give_spare(&mut job, &first);
    assert_form_no_team(&mut job, &Vec::from_iter(0..hosts.len()));
    job.wait_until("it asks for the user's word", |job| job.is_paused_saying("--gone 0"));
    job.kill([0]);
    job.start_without([0], &first);
    job.await_whole_team();
    job
}

/// The first may only be cut off, and have got spares for both others.
pub fn the_first_of_the_last_two_hosts_gets_no_spare_without_the_users_word() -> Script {
    let mut job = half_saved(3, |it| it.spec.own_inputs = true);
    job.terminate([2]);
    job.wait_until("it has left", |job| !job.is_running(2));
    job.await_whole_team();
    job.cut_power([0]);
    job.destroy([0]);
    job.network().move_port(0);
    job.start([0, 2]);
    assert_form_no_team(&mut job, &[0, 1, 2]);
    job.wait_until("it asks for the user's word", |job| job.is_paused_saying("--gone 0"));
    job.kill([0]);
    job.start_without([0], &[0]);
    job.await_whole_team();
    job
}

/// The one that stayed may be going on with spares for them, and a host that the job has never seen does not speak for it.
pub fn hosts_that_have_left_together_do_not_go_on_with_a_stranger() -> Script {
    let mut job = half_saved(3, |it| it.spec.own_inputs = true);
    job.terminate([0, 1]);
    job.wait_until("they have left", |job| !job.is_running(0) && !job.is_running(1));
    job.cut_power([2]);
    job.destroy([2]);
    job.network().move_port(2);
    job.start([0, 1, 2]);
    assert_form_no_team(&mut job, &[0, 1, 2]);
    job.wait_until("it asks for the user's word", |job| job.is_paused_saying("--gone 2"));
    job.kill([2]);
    job.start_without([2], &[2]);
    job.await_whole_team();
    job
}

/// The first host wins the tie, and goes on with the last, of whose return the second has not heard.
pub fn a_host_that_has_left_may_be_back_beside_the_one_that_wins_a_tie() -> Script {
    let mut job = half_saved(3, |it| {
        it.serve();
        it.spec.own_inputs = true;
    });
    job.terminate([2]);
    job.wait_until("it has left", |job| !job.is_running(2));
    job.await_whole_team();
    let epoch = job.status().epoch;
    job.partition(&[1]);
    job.start([2]);
    await_work(&mut job, &[0, 2], epoch);
    job.destroy([0, 2]);
    [0, 2].into_iter().for_each(|node| job.network().move_port(node));
    job.heal();
    job.start([0, 2]);
    assert_form_no_team(&mut job, &[0, 2]);
    job.wait_until("it asks for the user's word", |job| job.is_paused_saying("--gone 0"));
    job.kill([2]);
    job.start_without([2], &[0]);
    job.await_whole_team();
    job.abandon()
}

/// The restarted nodes have forgotten that the team has shrunk without them, and found a second Raft group.
pub fn most_nodes_with_old_disks_form_no_second_team() -> Script {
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
    assert_form_no_team(&mut job, &[0, 1, 2, 3, 4]);
    assert_eq!(job.leaders().len(), 2);
    // The client reaches both sides.
    job.save_rest();
    job.heal();
    job.await_whole_team();
    assert_eq!(job.leaders().len(), 1);
    job
}

/// The first host has most of the nodes, and later gains a second host.
pub fn a_host_that_is_cut_off_forms_no_team_though_it_has_most_nodes() -> Script {
    let mut job = Script::running(&[0, 0, 0, 0, 0, 1, 2, 3]);
    firewall(&job, &[0, 1, 2, 3, 4]);
    assert_form_no_team(&mut job, &[0, 1, 2, 3, 4]);
    let epoch = await_work(&mut job, &[5, 6, 7], 1);
    firewall(&job, &[0, 1, 2, 3, 4, 7]);
    assert_form_no_team(&mut job, &[0, 1, 2, 3, 4, 7]);
    await_work(&mut job, &[5, 6], epoch);
    job.heal();
    job.start_crashed();
    job
}

/// Every third node is on one host, which would have all of a sample of 32.
fn dealt_out_to_three_hosts() -> (Script, [Vec<Port>; 3]) {
    let on_host = [0, 1, 2].map(|host| Vec::from_iter((host..96).step_by(3)));
    (Script::running(&Vec::from_iter((0..96).map(|node| node % 3))), on_host)
}

pub fn a_host_with_every_third_node_forms_no_team() -> Script {
    let (mut job, [first, ..]) = dealt_out_to_three_hosts();
    firewall(&job, &first);
    assert_form_no_team(&mut job, &first);
    let others = job.others(&first);
    await_work(&mut job, &others, 1);
    job.abandon()
}

pub fn a_host_with_every_third_node_may_be_lost() -> Script {
    let (mut job, [.., third]) = dealt_out_to_three_hosts();
    job.kill([94]);
    job.await_whole_team();
    job.kill(third);
    job.await_whole_team();
    job.abandon()
}

pub fn a_job_is_resumed_without_a_host_only_on_the_users_word() -> Script {
    let (mut job, [first, ..]) = dealt_out_to_three_hosts();
    let others = job.others(&first);
    job.kill(0..96);
    job.start(others.clone());
    assert_form_no_team(&mut job, &others);
    assert!(job.status().pause.unwrap().reason.contains("--gone 0,3,6,"));
    job.kill([1]);
    job.start_without([1], &first);
    job.await_whole_team();
    job.abandon()
}

/// The nodes that were said to be gone are replaced, and later go on without the two that were given the word.
pub fn the_users_word_lapses_once_the_job_goes_on() -> Script {
    let mut job = Script::running(&[0, 1, 2, 3, 4]);
    job.kill(0..5);
    job.start_without([3, 4], &[0, 1, 2]);
    job.await_whole_team();
    job.start_crashed();
    firewall(&job, &[3, 4]);
    assert_form_no_team(&mut job, &[3, 4]);
    job.heal();
    job.start_crashed();
    job
}

pub fn the_users_word_lapses_though_the_node_that_got_it_stands_by() -> Script {
    let mut job = Script::running(&[0, 1, 2, 3, 4, 5]);
    job.kill(0..6);
    job.afflict([5], Some(Ailment::Full));
    job.start_without(3..6, &[0, 1, 2]);
    await_work(&mut job, &[3, 4], 1);
    job.start(0..3);
    await_work(&mut job, &[0, 1, 2, 3, 4], 1);
    job.partition(&[3, 4, 5]);
    assert_form_no_team(&mut job, &[3, 4]);
    job.abandon()
}

pub fn any_majority_has_a_founder_and_finds_it() -> Script {
    let mut job = Script::running(&[0; 36]);
    job.kill(0..17);
    assert!(job.await_whole_team() < seconds(20));
    job
}

/// Most nodes are lost before there is a job, and the others are told so.
pub fn a_job_begins_without_most_nodes_on_the_users_word() -> Script {
    let mut job = Script::new(&[0, 1, 2, 3, 4]);
    job.start_without([3, 4], &[0, 1, 2]);
    job.await_whole_team();
    job
}

/// No process of `--peers` is a witness yet, so the job goes on only if both ends of the link are still heard.
pub fn a_link_that_refuses_connections_from_the_start_costs_only_one_of_its_ends() -> Script {
    let mut job = Script::of_peers(&Vec::from_iter(0..pick(&[3, 3, 5])));
    let near = pick(&job.others(&[]));
    let (near, far) = (vec![near], vec![pick(&job.others(&[near]))]);
    let mut refusals = vec![Trouble::Firewall(near.clone(), far.clone()), Trouble::Firewall(far, near)];
    // Only the lower node of a link dials it.
    if one_in(3) {
        refusals.retain(|it| matches!(it, Trouble::Firewall(from, to) if from < to));
    }
    job.start_all();
    job.wait(pick(&[millis(0..=0), millis(0..=100)]));
    job.trouble(refusals);
    job.save_half();
    job
}

fn two_hosts() -> (Script, [Vec<Port>; 2]) {
    let hosts = pick(&[&[0, 1][..], &[0, 0, 1], &[0, 0, 1, 1], &[0, 0, 0, 1, 1]]);
    let mut job = Script::of_peers(hosts);
    job.start_all();
    job.save_rest();
    job.close_and_end_ingest();
    (job, [0, 1].map(|host| Vec::from_iter((0..hosts.len()).filter(|&node| hosts[node] == host))))
}

/// Once the whole team has the closing, both sides of a partition would give the same bytes.
pub fn a_job_whose_stream_is_closed_outlives_either_of_two_hosts() -> Script {
    let (mut job, hosts) = two_hosts();
    let lost = pick(&hosts);
    match one_in(2) {
        true => job.cut_power(lost),
        false => job.destroy(lost),
    }
    job
}

pub fn a_closed_stream_is_resumed_on_one_of_two_hosts_on_the_users_word() -> Script {
    let (mut job, mut hosts) = two_hosts();
    fastrand::shuffle(&mut hosts);
    let [lost, left] = hosts;
    job.kill(left.clone());
    job.cut_power(lost.clone());
    job.start(left.clone());
    assert_form_no_team(&mut job, &left);
    job.kill(left.clone());
    job.start_without(left, &lost);
    job
}

/// The stop comes at once, before the leader has missed anybody, or when it has paused.
pub fn a_stop_that_reaches_most_voters_but_not_most_of_the_team_fails() -> Script {
    let mut job = Script::running(&Vec::from_iter(0..7));
    let Status { leader, mut voters, .. } = job.status();
    voters.sort_by_key(|&node| node != leader);
    let side = &voters[..3];
    firewall(&job, side);
    job.wait(seconds(pick(&[0, 20])));
    let complaint = job.stop_at(side).expect_err("the others know nothing of it");
    assert!(complaint.contains("may be going on"), "{complaint}");
    side.iter().for_each(|&node| assert!(job.await_exit(node).unwrap_err().contains("stopped by a client")));
    let others = job.others(side);
    await_work(&mut job, &others, 1);
    job.stop_at(&others).unwrap();
    others.iter().for_each(|&node| assert!(job.await_exit(node).is_err()));
    job.abandon()
}

/// Gives the job once it has published without that host, the nodes that are lost, and those that are left.
fn serving_job_that_loses_a_host(lost: usize) -> (Script, Vec<Port>, Vec<Port>) {
    serving_job_that_loses(pick(&[&[0, 1][..], &[0, 0, 1], &[0, 1, 1], &[0, 0, 1, 1], &[0, 1, 1, 1, 1]]), lost)
}

fn serving_job_that_loses(hosts: &[usize], lost: usize) -> (Script, Vec<Port>, Vec<Port>) {
    let mut workload = Workload::streamed(hosts);
    workload.spec.own_inputs = true;
    workload.serve();
    let mut job = Script::of(workload);
    job.start_all();
    job.save_rest();
    job.close_and_end_ingest();
    let lost = Vec::from_iter((0..hosts.len()).filter(|&node| hosts[node] == lost));
    match one_in(2) {
        true => job.cut_power(lost.clone()),
        false => job.destroy(lost.clone()),
    }
    let left = job.others(&lost);
    job.await_status("the other host has published", |it| it.published && Script::members_of(it) == left);
    (job, lost, left)
}

pub fn a_job_that_serves_outlives_the_second_of_two_hosts() -> Script {
    let (mut job, _, left) = serving_job_that_loses_a_host(1);
    assert!(job.answers_lookups_at(&left));
    job.stop_at(&left).unwrap();
    job
}

pub fn the_second_of_two_hosts_publishes_alone_but_serves_only_with_the_first() -> Script {
    let (mut job, lost, left) = serving_job_that_loses_a_host(0);
    assert!(job.judge().check_output());
    assert!(!job.answers_lookups_at(&left));
    assert!(job.is_paused_saying("lookups must wait"));
    if one_in(3) {
        assert!(job.stop_at(&left).unwrap_err().contains("may be going on"));
        return job;
    }
    job.start(lost);
    job.await_whole_team();
    job.await_status("it has published", |it| it.published);
    assert!(job.answers_lookups_at(&left));
    job.stop_at(&left).unwrap();
    job
}

/// The node would bring a second host for the copies, but no team may have it while the other is unheard.
pub fn the_second_of_two_hosts_publishes_alone_though_a_part_of_the_first_returns() -> Script {
    let mut workload = Workload::streamed(&[0, 0, 1, 1, 1, 1]);
    workload.spec.own_inputs = true;
    workload.serve();
    let mut job = Script::of(workload);
    job.start_all();
    job.save_rest();
    job.close_and_end_ingest();
    job.kill([0, 1]);
    job.await_status("the second host goes on", |it| Script::members_of(it) == [2, 3, 4, 5]);
    job.start([0]);
    job.await_status("it has published", |it| {
        assert!(it.published || it.pause.is_none(), "{:?}", it.pause);
        it.published
    });
    job.start([1]);
    job.await_whole_team();
    job.await_status("it serves", |it| it.published && it.pause.is_none());
    job.stop_at(&[0, 1, 2, 3, 4, 5]).unwrap();
    job
}

/// Gives a job that serves lookups, and has published with all of its nodes.
fn serving(hosts: &[usize]) -> Script {
    serving_as(Workload::streamed(hosts))
}

fn serving_as(mut workload: Workload) -> Script {
    workload.spec.own_inputs = true;
    workload.serve();
    let mut job = Script::of(workload);
    job.start_all();
    job.await_whole_team();
    job.save_rest();
    job.close_and_end_ingest();
    let all = job.others(&[]);
    await_published(&mut job, &all);
    job
}

#[track_caller]
fn await_published(job: &mut Script, team: &[Port]) {
    let has_published = |status: Status| status.published && Script::members_of(&status) == team;
    job.wait_until(&format!("nodes {team:?} have published"), |job| job.status_at(team).is_some_and(has_published));
}

/// Each node may have founded a group by then, and both may follow the leader of the earlier one.
pub fn two_nodes_have_one_leader_soon_after_either_was_mute() -> Script {
    let (mut job, mute) = (serving(&[0, 1]), pick(&[0, 1]));
    job.trouble(vec![Trouble::Cut(vec![mute], vec![1 - mute])]);
    job.wait(std::time::Duration::from_millis(fastrand::u64(3000..8000)));
    job.heal();
    job.wait(seconds(20));
    assert_eq!(job.leaders().len(), 1);
    assert!(job.answers_lookups_at(&[0, 1]));
    job.stop_at(&[0, 1]).unwrap();
    job
}

/// No other team can have been formed without the node that was paused.
pub fn a_doubt_ends_once_most_of_the_last_undoubted_team_is_heard() -> Script {
    let mut job = serving(&[0, 0, 1, 1]);
    job.cut_power([0]);
    await_published(&mut job, &[1, 2, 3]);
    job.pause(1, true);
    await_published(&mut job, &[2, 3]);
    assert!(!job.answers_lookups_at(&[2, 3]));
    job.pause(1, false);
    await_published(&mut job, &[1, 2, 3]);
    assert!(job.answers_lookups_at(&[1, 2, 3]));
    job.stop_at(&[1, 2, 3]).unwrap();
    job
}

/// The node that changes sides makes a majority of the first team, but not of the one that it has been in since.
pub fn a_node_that_changes_sides_ends_no_doubt_while_its_last_team_may_go_on() -> Script {
    let mut job = serving(&[0, 0, 0, 1, 1]);
    job.partition(&[0, 1, 2]);
    await_published(&mut job, &[0, 1, 2]);
    await_published(&mut job, &[3, 4]);
    job.partition(&[0, 1]);
    await_published(&mut job, &[0, 1]);
    job.wait(seconds(pick(&[0, 10])));
    job.stop_at(&[0, 1]).unwrap();
    (0..2).for_each(|node| job.await_exit(node).unwrap());
    assert!(!job.answers_lookups_at(&[2, 3, 4]));
    job.abandon()
}

/// The other member sees the same silence as if the first had died, so it may never say that the job has been stopped.
pub fn a_stop_fails_while_the_first_of_a_team_of_two_serves_on() -> Script {
    let mut job = serving(&[0, 1, 2]);
    job.kill([2]);
    await_published(&mut job, &[0, 1]);
    job.partition(&[0]);
    await_published(&mut job, &[0]);
    job.wait_until("the other member leads too", |job| job.status_at(&[1]).is_some());
    assert!(job.stop_at(&[1]).unwrap_err().contains("may be going on"));
    job.await_exit(1).unwrap_err();
    assert!(job.answers_lookups_at(&[0]));
    job.stop_at(&[0]).unwrap();
    job
}

pub fn a_paused_side_that_is_stopped_too_finds_the_success_in_its_out() -> Script {
    let mut workload = Workload::streamed(&[0, 1, 2]);
    workload.has_shared_out = true;
    workload.outs().iter().for_each(|out| std::fs::create_dir_all(out).unwrap());
    let mut job = serving_as(workload);
    job.kill([2]);
    await_published(&mut job, &[0, 1]);
    job.partition(&[0]);
    await_published(&mut job, &[0]);
    job.wait_until("the other member is paused", |job| job.status_at(&[1]).is_some_and(|it| it.pause.is_some()));
    job.cut_links(&[0], &[1, 3]);
    job.start_to_stop();
    job.wait(seconds(2));
    job.partition(&[0]);
    job.await_exit(1).unwrap();
    job
}

/// The second host has most nodes, and sees no trace of a job.
pub fn a_stop_fails_on_a_host_that_has_come_back_blank_and_cut_off() -> Script {
    let (mut job, lost, left) = serving_job_that_loses(&[0, 1, 1], 1);
    job.partition(&left);
    job.destroy(lost.clone());
    job.start(lost.clone());
    job.wait_until("that host leads too", |job| job.status_at(&lost).is_some());
    assert!(job.stop_at(&lost).unwrap_err().contains("may be going on"));
    lost.iter().for_each(|&node| drop(job.await_exit(node).unwrap_err()));
    assert!(job.answers_lookups_at(&left));
    job.stop_at(&left).unwrap();
    job
}

/// The client is on the side of the second host. Either all links heal while that side still waits to end, or only the client's do.
pub fn a_stop_reaches_both_sides_as_a_partition_heals() -> Script {
    let hosts = pick(&[&[0, 1][..], &[0, 0, 1], &[0, 1, 1], &[0, 0, 1, 1]]);
    let mut job = serving(hosts);
    let [first, second] = [0, 1].map(|host| Vec::from_iter((0..hosts.len()).filter(|&node| hosts[node] == host)));
    job.cut_links(&first, &[&second[..], &[hosts.len()]].concat());
    await_published(&mut job, &first);
    await_published(&mut job, &second);
    let client = job.start_to_stop();
    if one_in(2) {
        job.wait(millis(0..=4000));
        job.heal();
    } else {
        job.wait(millis(2000..=6000));
        job.partition(&first);
    }
    job.await_exit(client).unwrap();
    assert!(!job.answers_lookups_at(&job.others(&[])));
    job
}

/// The second host cannot follow a team without the first host's only node, though that has the most broken links. They are
/// found one after another, so that both ends have been left out, and are taken back together.
pub fn a_job_that_serves_keeps_the_end_of_broken_links_that_it_needs() -> Script {
    let mut workload = Workload::streamed(&[0, 1, 1, 1]);
    workload.serve();
    let mut job = Script::of(workload);
    job.start_all();
    job.await_whole_team();
    job.save_rest();
    job.close_and_end_ingest();
    job.cut_links(&[0], &[3]);
    job.await_status("one end is left out", |it| !it.faults.is_empty());
    job.cut_links(&[0], &[2, 3]);
    job.await_status("the rest have published", |it| it.published && Script::members_of(it) == [0, 1]);
    assert!(job.answers_lookups_at(&[0, 1]));
    job.stop_at(&[0, 1]).unwrap();
    job
}

pub fn nodes_soon_find_a_new_leader_after_all_voters_have_died() -> Script {
    let mut job = Script::running(&Vec::from_iter(0..96));
    job.kill(job.status().voters);
    job.await_status("there is a leader", |_| true);
    let has_all = |status: &Status| status.nodes.iter().filter(|node| node.host.is_some()).count() == 91;
    assert!(job.await_status("all have found it", has_all) < seconds(5));
    job.abandon()
}

/// The last member hears nothing from any other host, just as if it had gone deaf itself.
pub fn a_team_of_two_outlives_either_though_all_other_hosts_are_silent() -> Script {
    let (mut job, mut nodes) = (Script::of_peers(&[0, 1, 2, 3]), [0, 1, 2, 3]);
    fastrand::shuffle(&mut nodes);
    let [first, second, third, left] = nodes;
    job.start_all();
    job.await_whole_team();
    job.cut_power([first]);
    job.await_whole_team();
    job.cut_power([second]);
    job.await_status("two are left", |status| Script::members_of(status).len() == 2);
    job.save_rest();
    job.close_and_end_ingest();
    job.cut_power([third]);
    let took = job.wait_until("it leads", |job| job.status_at(&[left]).is_some_and(|it| it.voters == [left]));
    assert!(took < seconds(35), "it took {took:?}");
    job.wait_until("the other member succeeds", |job| job.knows_of_success(left));
    job
}

/// Either member would go on alone, so a restarted node that is in no team must not hold it back.
pub fn a_node_that_comes_back_does_not_hold_up_what_is_left_of_a_team_of_two() -> Script {
    let (mut job, mut nodes) = (Script::of_peers(&[0, 1, 2]), [0, 1, 2]);
    fastrand::shuffle(&mut nodes);
    let [outsider, lost, left] = nodes;
    job.start_all();
    job.await_whole_team();
    job.kill([outsider]);
    job.await_status("it is left out", |status| Script::members_of(status).len() == 2);
    job.save_rest();
    job.close_and_end_ingest();
    job.cut_power([lost]);
    job.start([outsider]);
    job.wait_until("the other member succeeds", |job| job.knows_of_success(left));
    job
}

/// Any one node may finish a job of files, so a majority is not enough.
pub fn a_stop_fails_while_a_node_that_is_cut_off_may_finish_the_job() -> Script {
    let (hosts, is_cut) = (pick(&[3, 5]), !one_in(3));
    let mut job = reading(hosts, |_| ());
    job.afflict(0..hosts, Some(Ailment::Slow(6000)));
    if is_cut {
        job.partition(&[hosts - 1]);
    }
    let verdict = job.stop_at(&job.others(&[hosts - 1]));
    let names_it = |why: &String| why.contains(&format!("nodes {} may not have heard", hosts - 1));
    assert!(if is_cut { verdict.as_ref().is_err_and(names_it) } else { verdict.is_ok() }, "{verdict:?}");
    job.wait_until("the others have ended", |job| (0..hosts - 1).all(|node| !job.is_running(node)));
    (0..hosts).filter(|&it| !is_cut || it < hosts - 1).for_each(|node| _ = job.await_exit(node).unwrap_err());
    job.abandon()
}

pub fn a_stop_succeeds_without_a_node_that_was_said_to_be_gone() -> Script {
    let mut job = reading(3, |it| it.spec.own_inputs = true);
    job.kill(0..3);
    job.start_without(0..2, &[2]);
    job.wait_until("both are at work", |job| (0..2).all(|node| job.epoch_at_work(node).is_some()));
    job.afflict(0..2, Some(Ailment::Slow(6000)));
    job.stop_at(&[0, 1]).unwrap();
    (0..2).for_each(|node| _ = job.await_exit(node).unwrap_err());
    job.abandon()
}
