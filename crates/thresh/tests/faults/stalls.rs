//! Promise 4 when nodes stand still or crawl, and later carry on as if nothing had happened.

use rustix::process::Signal;
use thresh_cluster::Role;

use crate::harness::{Job, Setup, eventually};
use crate::rig::Spot;

/// Stops a node at the spot until the others have gone on without it, and lets it wake while they are still at work.
fn stop_and_continue(mut job: Job, victim: usize, spot: Spot) {
    let (epoch, other) = (job.run_until([victim], spot), (victim + 1) % job.all().len());
    job.node(victim).signal(Signal::STOP);
    job.change(|script| script.holds = [(other, Spot::PUBLISH.after_epoch(epoch))].into());
    job.await_hold(other);
    job.node(victim).signal(Signal::CONT);
    job.await_status("it is heard again", |status| status.epoch > epoch && status.nodes[victim].role != Role::Absent);
    job.release_all();
    job.survives_losing(&[victim]);
}

in_every_phase!(a_node_is_stopped_past_the_time_out_and_continued);
fn a_node_is_stopped_past_the_time_out_and_continued(spot: Spot) {
    let job = Setup::nodes(3).start();
    let victim = job.followers()[0];
    stop_and_continue(job, victim, spot);
}

in_every_phase!(the_leader_is_stopped_past_the_time_out_and_continued:
    in_ingest INGEST, in_count COUNT, in_join JOIN, in_publish PUBLISH);
fn the_leader_is_stopped_past_the_time_out_and_continued(spot: Spot) {
    let job = Setup::nodes(4).start();
    let leader = job.leader();
    stop_and_continue(job, leader, spot);
}

#[test]
fn a_publisher_that_wakes_after_the_end_leaves_the_results_alone() {
    let mut job = Setup { pause_limit: 20, ..Setup::nodes(3) }.start();
    job.run_until([0], Spot::PUBLISH);
    job.node(0).signal(Signal::STOP);
    job.release_all();
    (1..3).for_each(|node| job.node(node).succeeds());
    let before = job.check_results();
    job.node(0).signal(Signal::CONT);
    eventually("it ends", || job.node(0).exit());
    assert_eq!(job.check_results().job.wall_seconds, before.job.wall_seconds);
}

#[test]
fn a_job_that_is_suspended_as_a_whole_loses_nobody() {
    let mut job = Setup::nodes(4).start();
    let epoch = job.run_until([1], Spot::JOIN);
    job.all().for_each(|node| job.node(node).signal(Signal::STOP));
    job.release_all();
    // Longer than any time-out of a job that has seen no trouble.
    std::thread::sleep(std::time::Duration::from_secs(12));
    job.all().for_each(|node| job.node(node).signal(Signal::CONT));
    assert_eq!(job.succeeds().job.per_node.len(), 4, "suspended in epoch {epoch}");
}

in_every_phase!(the_work_of_a_node_that_sends_heartbeats_but_is_stuck_moves_elsewhere:
    in_ingest INGEST, in_scatter SCATTER, in_count COUNT, in_join BEFORE_JOIN, in_publish PUBLISH);
fn the_work_of_a_node_that_sends_heartbeats_but_is_stuck_moves_elsewhere(spot: Spot) {
    let mut job = Setup::nodes(3).start();
    job.run_until([1], spot);
    job.survives_losing(&[1]);
}

#[test]
fn the_work_of_a_node_that_is_stuck_in_the_middle_of_join_moves_elsewhere() {
    the_work_of_a_node_that_sends_heartbeats_but_is_stuck_moves_elsewhere(Spot::AMID_JOIN);
}

#[test]
fn the_work_of_a_very_slow_node_moves_elsewhere() {
    let mut job = Setup::nodes(4).start();
    job.run_until([2], Spot::SCATTER);
    job.change(|script| script.slow = [2].into());
    job.release_all();
    assert_eq!(job.survives_losing(&[2]).job.per_node.len(), 3);
}

#[test]
fn a_slow_barrier_names_the_node_that_it_waits_for() {
    let mut job = Setup::nodes(4).start();
    job.run_until([2], Spot::SCATTER);
    assert_eq!(job.await_status("a node is waited for", |status| !status.waiting_for.is_empty()).waiting_for, [2]);
    eventually("the log names it", || job.node(0).output().contains("waiting for node 2 on").then_some(()));
    job.release_all();
    job.succeeds();
}

/// Two nodes may hold both copies of a batch, so the reads are in files.
#[test]
fn nodes_that_are_stuck_at_the_same_time_are_left_out() {
    let mut job = Setup::nodes(5).without_stream().start();
    job.run_until([1, 3], Spot::COUNT);
    assert_eq!(job.survives_losing(&[1, 3]).job.per_node.len(), 3);
}

/// The others wait for over twice as long as they would for one that stands still.
#[test]
fn a_node_that_computes_for_long_is_not_left_out() {
    let mut job = Setup::nodes(4).start();
    job.excuse_holds();
    job.run_until([0], Spot::COUNT);
    std::thread::sleep(std::time::Duration::from_secs(10));
    job.release_all();
    assert_eq!(job.succeeds().job.per_node.len(), 4);
}

/// Only their counting is stuck, so they can give the team their batches while they are left out.
#[test]
fn stuck_nodes_that_hold_both_copies_of_a_streamed_batch_hand_it_over() {
    let mut job = Setup { pause_limit: 10, ..Setup::nodes(5) }.start();
    job.run_until([1, 3], Spot::COUNT);
    assert_eq!(job.survives_losing(&[1, 3]).job.per_node.len(), 3);
}

/// None can be left out, so the same team tries again. If the nodes wake by then, the job goes on.
fn hang(nodes: usize, hung: &[usize], do_they_wake: bool) {
    let mut job = Setup { pause_limit: 10, ..Setup::nodes(nodes) }.start();
    let epoch = job.run_until(hung.iter().copied(), Spot::COUNT);
    let status = job.await_status("a new epoch is tried", |status| status.epoch > epoch);
    assert!(status.faults[0].what.contains("no progress"), "{:?}", status.faults);
    if do_they_wake {
        job.release_all();
        assert_eq!(job.succeeds().job.per_node.len(), nodes);
    } else {
        job.gives_up_saying(&["no progress", "waiting for nodes 1", "--pause-limit"]);
    }
}

#[test]
fn if_most_nodes_hang_a_new_epoch_is_tried_and_then_the_job_fails() {
    hang(4, &[1, 2, 3], false);
}

#[test]
fn if_one_of_two_nodes_hangs_a_new_epoch_is_tried_and_then_the_job_fails() {
    hang(2, &[1], false);
}

#[test]
fn nodes_that_hang_together_and_wake_in_the_new_epoch_finish_the_job() {
    hang(3, &[1, 2], true);
}
