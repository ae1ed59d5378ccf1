//! Nodes that are cut off from each other.

use std::time::Duration;

use thresh_cluster::Role;

use crate::entropy::{millis, one_in, pick};
use crate::network::{Port, Trouble};
use crate::script::{Script, seconds};

pub fn a_node_that_was_cut_off_while_its_job_ended_does_not_lead_the_next() -> Script {
    let (mut job, stray) = (Script::running(&[0, 1, 2]), fastrand::usize(..3));
    let others = job.others(&[stray]);
    let client = 3;
    job.cut_links(&[stray], &[&others[..], &[client]].concat());
    job.destroy(others.clone());
    job.start_without(others, &[stray]);
    job.await_status("the next job has a team", |status| status.leader != stray && status.epoch > 0);
    job.save_half();
    job.heal();
    assert!(job.await_exit(stray).is_err_and(|reason| reason.contains("left over from an earlier job")));
    job.start([stray]);
    job.await_whole_team();
    job
}

/// The poll that finds the other node has waited for seconds, which says nothing about the network from then on.
pub fn a_group_that_is_founded_as_a_partition_heals_is_not_slow() -> Script {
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

/// Most voters are on the smaller side. The larger one first waits for them, and then goes on, unless its nodes are restarted.
pub fn only_one_side_of_a_partition_has_a_team() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..9));
    let (minority, restarts) = (job.status().voters[..3].to_vec(), one_in(2));
    job.partition(&minority);
    if restarts {
        job.kill(job.others(&minority));
        job.start_all();
    }
    job.wait(seconds(5));
    for second in 6..=55 {
        job.wait(seconds(1));
        assert!(
            second >= 30 || job.leaders().iter().all(|leader| minority.contains(leader)),
            "{:?} lead",
            job.leaders()
        );
        assert!(minority.iter().all(|&node| job.epoch_at_work(node) == Some(1)), "the smaller side has gone on");
    }
    assert!(job.others(&minority).iter().all(|&node| (job.epoch_at_work(node) > Some(1)) != restarts));
    job.heal();
    job
}

/// The voters may have finished the job, and a connection that has outlived them is as silent as one that is cut.
pub fn nodes_that_were_paused_still_give_silent_voters_their_time() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..9));
    let voters = job.status().voters[..3].to_vec();
    let others = job.others(&voters);
    job.partition(&voters);
    job.wait(Duration::from_millis(pick(&[0, 3_000, 6_000, 9_000]) + fastrand::u64(..500)));
    others.iter().for_each(|&node| job.pause(node, true));
    job.wait(seconds(35));
    others.iter().for_each(|&node| job.pause(node, false));
    for _ in 0..10 {
        job.wait(seconds(1));
        assert!(job.leaders().iter().all(|leader| voters.contains(leader)), "{:?} lead", job.leaders());
    }
    job.heal();
    job
}

/// A scheduler runs it in slices, each of which is shorter than the wait for a silent voter.
pub fn a_node_that_is_paused_again_and_again_goes_on_without_a_dead_host() -> Script {
    let mut job = super::elasticity::reading(2, |it| it.spec.parts = false);
    let survivor = job.others(&[job.status().leader])[0];
    job.cut_power(job.others(&[survivor]));
    for _ in 0..6 {
        for (is_paused, time) in [(true, seconds(12)), (false, seconds(8))] {
            if job.is_running(survivor) {
                job.pause(survivor, is_paused);
                job.wait(time);
            }
        }
    }
    assert!(!job.is_running(survivor), "it still waits");
    job
}

/// The leader's last answers wait in their sockets, and seem new when they wake. The voters have finished the job since.
pub fn nodes_that_were_paused_take_no_old_answer_for_a_sign_of_life() -> Script {
    let mut job = super::elasticity::reading(8, |it| it.has_shared_out = false);
    let voters = job.status().voters[..3].to_vec();
    let others = job.others(&voters);
    others.iter().for_each(|&node| job.pause(node, true));
    job.wait(seconds(1));
    job.partition(&voters);
    voters.iter().for_each(|&node| job.await_exit(node).unwrap());
    job.wait(seconds(10));
    job.heal();
    others.iter().for_each(|&node| job.pause(node, false));
    for _ in 0..40 {
        job.wait(seconds(1));
        assert!(job.leaders().is_empty(), "{:?} lead", job.leaders());
    }
    let told = Vec::from_iter(others.into_iter().filter(|&node| !job.is_running(node)));
    told.into_iter().for_each(|node| job.await_exit(node).unwrap());
    job.abandon()
}

/// The restarted nodes have their own disks, or old ones. Whichever team those name, they are not most of it.
pub fn a_minority_of_the_last_team_founds_no_second_group() -> Script {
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

/// Most voters are on the smaller side, and the larger one takes them for dead: a firewall refuses its connections, or
/// the voters' processes have ended by the time that its own are started again.
pub fn most_voters_form_no_team_without_most_of_the_last() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..pick(&[7, 8, 12, 40])));
    let few = job.status().voters[..3].to_vec();
    let (many, has_firewall) = (job.others(&few), !one_in(3));
    let mut troubles = vec![Trouble::Cut(few.clone(), many.clone()), Trouble::Cut(many.clone(), few.clone())];
    if has_firewall {
        troubles.push(Trouble::Firewall(many.clone(), few.clone()));
        troubles.extend(one_in(2).then(|| Trouble::Firewall(few.clone(), many.clone())));
    }
    job.trouble(troubles);
    for _ in 0..30 {
        job.wait(seconds(1));
        assert!(few.iter().all(|&node| job.epoch_at_work(node).is_none_or(|it| it == 1)), "the few have gone on");
    }
    if !has_firewall {
        job.kill(job.others(&[]));
        job.heal();
        job.start_without(many.clone(), &few);
    }
    job.wait_until("the many go on", |job| many.iter().all(|&node| job.epoch_at_work(node) > Some(1)));
    job.heal();
    job.start_all();
    job.await_whole_team();
    job
}

/// A silent node holds up the polls of two founders, and the network splits meanwhile. They have seen different nodes, so
/// they choose different voters, and each has most of its own on its side.
pub fn two_groups_that_are_founded_at_the_start_draw_one_job() -> Script {
    let (mut job, few, many) = (Script::new(&Vec::from_iter(0..8)), [0, 5, 6], [1, 2, 3, 4]);
    job.partition(&[7]);
    for (nodes, millis) in [(&[1, 2, 5, 6, 7][..], 30), (&[0], 90), (&[3, 4], 280)] {
        job.start(nodes.iter().copied());
        job.wait(Duration::from_millis(millis));
    }
    let sides = [&few[..], &many, &[7]];
    job.trouble(sides.iter().map(|side| Trouble::Cut(side.to_vec(), job.others(side))).collect());
    job.wait_until("there are two leaders", |job| job.leaders().len() == 2);
    job.wait_until("the many are at work", |job| many.iter().all(|&node| job.epoch_at_work(node).is_some()));
    job.wait(seconds(15));
    assert!(few.iter().all(|&node| job.epoch_at_work(node).is_none()), "the few have a job of their own");
    job.save_half();
    job.heal();
    job.wait_until("there is one leader", |job| job.leaders().len() == 1);
    job.await_whole_team();
    job
}

/// As above, but one node is heard by the first leader and then goes over to the second, so that both count most nodes and
/// draw a job. Only the second side, which has the client, may begin it.
pub fn a_node_that_changes_sides_at_the_start_makes_no_second_team() -> Script {
    let (mut job, first, second) = (Script::new(&Vec::from_iter(0..9)), [0, 5, 6, 7], [1, 2, 3, 4]);
    job.partition(&[8]);
    for (nodes, millis) in [(&[1, 2, 5, 6, 7, 8][..], 30), (&[0], 90), (&[3, 4], 280)] {
        job.start(nodes.iter().copied());
        job.wait(Duration::from_millis(millis));
    }
    job.partition(&second);
    job.wait_until("there are two leaders", |job| job.leaders().len() == 2);
    job.wait(millis(3500..=4000));
    job.cut_links(&first, &[1, 2, 3, 4, 8, 9]);
    job.wait(seconds(40));
    assert!(first.iter().all(|&node| job.epoch_at_work(node).is_none()), "both sides are at work");
    job.save_half();
    job.heal();
    job.wait_until("there is one leader", |job| job.leaders().len() == 1);
    job.await_whole_team();
    job
}

/// As above, but the node that changes sides leaves two exact halves. The one with most of the seeds may begin.
pub fn two_halves_that_have_both_drawn_a_job_make_one_team() -> Script {
    let (mut job, first, second) = (Script::new(&Vec::from_iter(0..8)), [0, 5, 6, 7], [1, 2, 3, 4]);
    job.partition(&[7]);
    for (nodes, millis) in [(&[1, 2, 5, 6, 7][..], 30), (&[0], 90), (&[3, 4], 280)] {
        job.start(nodes.iter().copied());
        job.wait(Duration::from_millis(millis));
    }
    job.partition(&second[..3]);
    job.wait_until("there are two leaders", |job| job.leaders().len() == 2);
    job.wait(millis(3500..=4000));
    job.cut_links(&first, &[1, 2, 3, 4, 8]);
    job.wait(seconds(40));
    assert!(first.iter().all(|&node| job.epoch_at_work(node).is_none()), "both sides are at work");
    job.save_half();
    job.heal();
    job.wait_until("there is one leader", |job| job.leaders().len() == 1);
    job.await_whole_team();
    job
}

pub fn a_leader_that_cannot_reach_two_nodes_is_left_out_and_hands_over() -> Script {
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

pub fn a_broken_link_costs_one_of_its_ends_within_seconds() -> Script {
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

pub fn a_host_that_loses_large_packets_is_left_out_soon() -> Script {
    let mut job = Script::large(8);
    let host = pick(&job.others(&[job.status().leader]));
    job.save_rest();
    job.close_and_end_ingest();
    job.trouble(vec![Trouble::SmallPacketsOnly(job.others(&[host]), vec![host])]);
    let (status, time) = job.assemble();
    assert!(time < seconds(40), "it took {time:?}: {:?}", status.faults);
    job.abandon()
}

pub fn a_host_of_several_nodes_that_loses_large_packets_is_left_out_whole() -> Script {
    let sizes = pick(&[&[2, 1, 2][..], &[2, 1, 2], &[4; 3], &[3; 8]]);
    let hosts = Vec::from_iter(sizes.iter().enumerate().flat_map(|(host, &size)| vec![host; size]));
    let (mut job, host) = (Script::half_saved(&hosts), pick(&[0, 2]));
    let nodes = Vec::from_iter((0..hosts.len()).filter(|&node| hosts[node] == host));
    job.save_rest();
    job.close_and_end_ingest();
    job.trouble(vec![Trouble::SmallPacketsOnly(job.others(&nodes), nodes.clone())]);
    let (status, time) = job.assemble();
    let is_just = status.faults.iter().all(|fault| fault.node.is_none_or(|node| nodes.contains(&node)));
    assert!(time < seconds(40) && is_just, "it took {time:?}: {:?}", status.faults);
    job.abandon()
}

pub fn a_host_is_not_taken_back_while_it_loses_large_packets() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..4));
    let followers = job.others(&[job.status().leader]);
    let (a, b) = (followers[0], followers[1]);
    job.cut_links(&[a], &[b]);
    job.await_status("the team changes", |status| status.epoch > 1);
    job.trouble(vec![Trouble::SmallPacketsOnly(vec![a], vec![b])]);
    job.wait(seconds(30));
    assert_eq!((job.status().epoch, job.members().len()), (2, 3));
    job.heal();
    job.await_whole_team();
    job
}

pub fn a_client_goes_round_a_node_that_loses_its_large_packets() -> Script {
    let (mut job, client) = (Script::large(3), 3);
    job.trouble(vec![Trouble::SmallPacketsOnly(vec![client], vec![0])]);
    job.save_rest();
    assert_eq!(job.status().epoch, 1);
    job.abandon()
}

pub fn no_node_is_blamed_for_its_partners_beyond_a_partition() -> Script {
    let mut job = Script::large(8);
    job.save_half();
    job.load();
    let (mut far, status) = (job.others(&[job.status().leader]), job.status());
    fastrand::shuffle(&mut far);
    far.sort_by_key(|node| status.voters.contains(node));
    far.truncate(4);
    job.partition(&far);
    job.wait(seconds(30));
    let faults = job.status().faults;
    assert!(faults.iter().all(|fault| fault.node.is_some_and(|node| far.contains(&node))), "{faults:?}");
    assert_eq!(job.status().epoch, 2, "all four go at once");
    job.heal();
    job.await_whole_team();
    job
}

pub fn a_node_that_misses_the_end_gives_up_at_the_pause_limit() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..8));
    job.partition(&[7]);
    job.assemble();
    job.wait(millis(3000..=30_000));
    job.heal();
    let limit = job.judge().now() + job.judge().workload.pause_limit;
    job.wait(job.judge().workload.pause_limit - seconds(50));
    let exit = job.await_exit(7);
    assert!(exit.is_ok() || exit.is_err_and(|reason| reason.contains("If another host's log ends")));
    assert!(job.judge().now() < limit + seconds(3), "it is {:?} late", job.judge().now() - limit);
    job
}

pub fn a_node_that_was_away_waits_for_crashed_voters_if_it_meets_a_witness() -> Script {
    let (mut job, away) = with_a_node_away();
    let witness = pick(&job.others(&[away]));
    job.kill(job.others(&[away, witness]));
    job.wait(millis(0..=5000));
    job.heal();
    job.wait(seconds(40));
    job.start_crashed();
    job
}

pub fn a_node_that_was_away_waits_for_voters_that_are_back_within_the_pause_limit() -> Script {
    let (mut job, away) = with_a_node_away();
    job.kill(job.others(&[away]));
    job.heal();
    job.wait(millis(10_000..=100_000));
    job.start_crashed();
    job
}

/// Gives a job that has left out a node that is still cut off, and that node.
fn with_a_node_away() -> (Script, Port) {
    let mut job = Script::half_saved(&Vec::from_iter(0..8));
    let away = job.others(&job.status().voters)[0];
    job.partition(&[away]);
    job.await_status("it is left out", |status| status.nodes[away].role != Role::Member);
    job.wait(seconds(3));
    (job, away)
}

pub fn a_client_that_reaches_only_one_node_goes_through_that() -> Script {
    let nodes = pick(&[7, 24]);
    let mut job = Script::running(&Vec::from_iter(0..nodes));
    job.cut_links(&[nodes], &job.others(&[fastrand::usize(..nodes)]));
    let began = job.judge().now();
    job.ask_for_status().unwrap();
    let took = job.judge().now() - began;
    assert!(took < seconds(6), "it took {took:?}");
    job.save(0..1).unwrap();
    job.heal();
    job
}

/// The client has two connections to each node, and too little patience to wait out one after another.
pub fn a_client_that_reaches_only_a_node_with_a_full_disk_goes_through_that() -> Script {
    let mut job = Script::new(&[0, 1, 2, 3]);
    job.afflict([0], Some(crate::disk::Ailment::Full));
    job.start_all();
    job.await_status("the others go on", |it| Script::members_of(it) == [1, 2, 3]);
    job.trouble(vec![Trouble::Firewall(vec![4], vec![1, 2, 3])]);
    job.save_half();
    job.abandon()
}

pub fn a_client_goes_on_after_a_firewall_has_forgotten_all_connections() -> Script {
    let mut job = Script::large(7);
    job.save_half();
    job.load();
    job.time_for_batches(100);
    job.network().forget_connections();
    let took = job.time_for_batches(100);
    assert!(took < seconds(20), "it took {took:?}");
    job.end_load();
    job
}
