//! Commands that are run again though their job has published.

use std::fs;
use std::process::Command;

use thresh_cluster::Phase;

use crate::harness::{Assembly, Job, SAMPLE, Setup};
use crate::rig::Spot;

/// Leaves a job as a kill does that comes after publishing, and before or after the nodes have recorded the success.
fn killed_after_publishing(setup: Setup, has_records: bool) -> Job {
    let mut job = setup.start();
    job.run_until(job.all(), Spot::new(Phase::PUBLISH, 0));
    job.kill(job.all());
    // A record of the success is not written over.
    let copy = |job: &Job, paths: [&str; 2]| {
        assert!(Command::new("cp").arg("-aTu").args(paths).current_dir(job.path("")).status().unwrap().success());
    };
    copy(&job, ["state", "copy"]);
    job.all().for_each(|node| job.hold(node, Spot::START));
    job.start_all();
    job.await_first_team();
    // The records stay only if a node has missed the end.
    job.kill(has_records.then_some(2));
    job.release_all();
    job.ends_well();
    job.kill(job.running());
    copy(&job, ["copy", "state"]);
    job
}

#[test]
fn the_same_commands_succeed_after_a_kill_between_publishing_and_clearing_away() {
    for (assembly, separate_outs, has_records) in [
        (Assembly::Unitigs, false, false),
        (Assembly::Unitigs, true, true),
        (Assembly::Evaluation, true, false),
        (Assembly::Evaluation, false, true),
    ] {
        let mut job = killed_after_publishing(Setup { assembly, separate_outs, ..Setup::nodes(3) }, has_records);
        job.setup.name = "next";
        job.start_node(0);
        job.node(0).fails_saying(&["holds a finished"]);
        job.kill([0]);

        job.setup.name = "job";
        job.start_all();
        job.ends_well();
        SAMPLE.check(assembly, |name| fs::read(job.out(0).join(name)).unwrap());
        assert!(job.all().all(|node| !job.disk(node).exists()));
    }
}

#[test]
fn so_do_forced_commands_whose_stream_no_client_submits_again() {
    let mut job = killed_after_publishing(Setup { separate_outs: true, ..Setup::nodes(3).with("--force") }, true);
    job.start_all();
    job.succeeds();
    assert!(job.all().all(|node| !job.disk(node).exists()));
}

/// The other nodes start a new job, which the folder of node 0 must not let replace the results of the last.
#[test]
fn a_result_that_a_node_takes_for_its_own_is_not_replaced_by_another_job() {
    for assembly in [Assembly::Unitigs, Assembly::Evaluation] {
        let setup = Setup { assembly, separate_outs: true, shares_state_dir: false, ..Setup::nodes(3) };
        let mut job = setup.without_stream().start();
        job.kill([0]);
        job.release_all();
        job.ends_well();
        job.kill([1, 2]);
        fs::remove_dir_all(job.out(0)).and_then(|()| fs::rename(job.out(1), job.out(0))).unwrap();
        let before = fs::read(job.out(0).join("run.json")).unwrap();

        job.start_all();
        job.node(0).fails_saying(&["holds a finished"]);
        assert_eq!(fs::read(job.out(0).join("run.json")).unwrap(), before);
    }
}

/// Node 2 is killed, and the others succeed.
fn finished_without_a_node(separate_outs: bool) -> Job {
    let mut job = Setup { separate_outs, shares_state_dir: false, ..Setup::nodes(3) }.start();
    job.run_until(job.all(), Spot::COUNT);
    job.kill([2]);
    job.release_all();
    job.succeeds();
    job.kill([0, 1]);
    job.setup.pause_limit = 1;
    job
}

/// Its command may be meant for the next sample, for which the other hosts have been refused.
#[test]
fn a_node_that_finds_its_jobs_result_and_no_other_node_neither_succeeds_nor_asks_for_a_retry() {
    let mut job = finished_without_a_node(false);
    job.start_node(2);
    job.node(2).fails_saying(&["holds a finished result", "no retry can succeed"]);
    assert!(job.has_batches(2));
}

/// The node that has ended is refused, so the others can never be all.
#[test]
fn peers_that_were_killed_as_they_ended_ask_for_no_retry() {
    let mut job = killed_after_publishing(Setup::nodes(3), false);
    job.wipe(2);
    job.setup.pause_limit = 3;
    job.start_all();
    job.all().for_each(|node| job.node(node).fails_saying(&["holds a finished"]));
    SAMPLE.check(job.setup.assembly, |name| fs::read(job.out(0).join(name)).unwrap());
}

#[test]
fn nor_do_they_keep_reads_that_can_be_read_again() {
    let mut job = killed_after_publishing(Setup::nodes(3).without_stream(), false);
    job.wipe(2);
    job.setup.pause_limit = 3;
    job.start_all();
    job.all().for_each(|node| job.node(node).fails_saying(&["holds a finished"]));
    assert!(job.all().all(|node| !job.disk(node).exists()));
    SAMPLE.check(job.setup.assembly, |name| fs::read(job.out(0).join(name)).unwrap());
}

/// This is open: see `journal/bugs/peers-killed-as-they-end-ask-for-a-useless-retry.md`.
#[test]
#[should_panic = "they have failed"]
fn such_peers_are_expected_to_fail_to_succeed() {
    let mut job = killed_after_publishing(Setup::nodes(3).without_stream(), false);
    job.wipe(2);
    job.setup.pause_limit = 3;
    (0..2).for_each(|node| job.start_node(node));
    let mut exits = Vec::new();
    while exits.len() < 2 {
        exits.extend(job.take_exits());
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    assert!(exits.iter().all(|(_, status, _)| status.success()), "they have failed");
}

#[test]
fn a_node_that_finds_nobody_twice_asks_for_no_further_retry() {
    let mut job = finished_without_a_node(true);
    for code in [75, 1] {
        job.start_node(2);
        job.node(2).exits_saying(code, &["If another host's log ends", "no retry can succeed", "delete"]);
        job.kill([2]);
    }
    assert!(job.has_batches(2));
}
