//! Jobs that follow each other at the same addresses, with one secret. None is taken for another.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use thresh_cluster::{ClientError, Role};
use thresh_dna::Kmer;

use crate::harness::{Assembly, FILE, Job, STREAM, Setup, eventually};
use crate::rig::{DiskFault, Spot};

const KMER: &str = "ACGTTGCATGCCGATAGCTAGGATCGATTAC";

fn serving() -> Job {
    let job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(3) }.without_stream().with("--serve").run();
    job.await_status("it has published", |status| status.published);
    job
}

#[test]
fn a_client_of_another_job_can_neither_submit_nor_look_up_nor_stop() {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(3) }.with("--serve").run();
    let refuse = |job: &mut Job, command: &str| {
        job.setup.name = "next";
        let mut client = job.client_command(&format!("{command} --timeout 1"), job.peers());
        eventually("the client ends", || client.exit());
        assert!(!client.exit().unwrap().success(), "`{command}` has reached another job");
        assert!(client.output().contains("its `job_name` is \"next\", but that job's is \"job\""));
        job.setup.name = "job";
    };
    refuse(&mut job, &format!("submit {FILE} --stream {STREAM}"));
    job.supply_stream();
    job.await_status("it has published", |status| status.published);
    refuse(&mut job, &format!("query {KMER}"));
    refuse(&mut job, "stop");
    job.stop();
    job.succeeds();
}

#[test]
fn a_client_does_not_go_on_with_the_counts_of_the_next_job_of_the_same_name() {
    let mut job = serving();
    let (client, kmers) = (job.client(Duration::from_secs(60)), [Kmer::<1>::from_letters(KMER.as_bytes()).unwrap()]);
    job.block_on(client.counts(&kmers)).unwrap();
    job.stop();
    job.succeeds();
    job.kill(job.all());

    job.setup.args = vec![FILE, "--serve", "--force"];
    job.start_all();
    job.await_status("the next job has published", |status| status.published);
    let answer = job.block_on(client.counts(&kmers));
    assert!(matches!(answer, Err(ClientError::Refused(_))), "{answer:?}");
}

/// It has met the first job before that had any counts.
#[test]
fn a_client_that_waits_for_one_job_is_not_answered_by_the_next_of_the_same_name() {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(3) }.with("--serve").run();
    let client = job.client(Duration::from_secs(60));
    assert!(job.block_on(async { tokio::time::timeout(Duration::from_secs(2), client.k()).await }).is_err());
    job.kill(job.all());
    job.all().for_each(|node| job.wipe(node));

    job.setup.args = vec![FILE, "--serve"];
    job.start_all();
    job.await_status("the next job has published", |status| status.published);
    let answer = job.block_on(client.k());
    assert!(matches!(answer, Err(ClientError::Refused(_))), "{answer:?}");
}

/// A node is paused, so that the job cannot end, as it would within a second.
#[test]
fn a_job_that_has_been_stopped_takes_no_new_client_for_lookups() {
    let mut job = serving();
    let follower = job.followers()[0];
    job.node(follower).signal(Signal::STOP);
    job.stop();
    let began = Instant::now();
    while job.answers_lookups() {
        assert!(began.elapsed() < Duration::from_secs(3), "it still answers");
    }
    job.node(follower).signal(Signal::CONT);
}

#[test]
fn a_node_that_has_missed_the_stop_takes_no_new_client_for_lookups() {
    for was_leader in [false, true] {
        let mut job = serving();
        job.await_whole_raft_group();
        let absent = if was_leader { job.leader() } else { job.followers()[0] };
        let others = Vec::from_iter(job.all().filter(|&node| node != absent));
        job.node(absent).signal(Signal::STOP);
        job.await_status("it is left out", |status| status.nodes[absent].role != Role::Member);
        job.stop();
        others.iter().for_each(|&node| job.node(node).succeeds());
        job.node(absent).signal(Signal::CONT);
        assert!((0..3).all(|_| !job.answers_lookups()), "it answers for a job that has ended");
    }
}

/// The second of two hosts is paused or cut off until the first has gone on and been stopped. It must not take the end of
/// the first for a crash.
#[test]
fn one_of_two_nodes_that_has_missed_the_stop_does_not_serve_on_alone() {
    let miss_the_stop = |is_paused| {
        let setup = Setup { assembly: Assembly::Unitigs, pause_limit: 24, ..Setup::nodes(2) };
        let mut job = setup.without_stream().with("--serve").run();
        job.await_status("it has published", |status| status.published);
        job.await_whole_raft_group();
        if is_paused {
            job.node(1).signal(Signal::STOP);
        } else {
            job.change(|script| script.cuts = [(0, 1), (1, 0)].into());
        }
        job.await_status("the first has gone on", |it| it.published && it.nodes[1].role == Role::Absent);
        job.stop();
        job.node(0).succeeds();
        job.change(|script| script.cuts.clear());
        job.node(1).signal(Signal::CONT);
        eventually("it has ended", || {
            assert!(!job.answers_lookups(), "it answers for a job that has ended");
            job.node(1).exit()
        });
    };
    std::thread::scope(|scope| _ = [false, true].map(|is_paused| scope.spawn(move || miss_the_stop(is_paused))));
}

/// The second of two hosts cannot tell whether the first has been stopped, so it waits.
#[test]
fn a_job_that_serves_goes_on_once_the_first_of_two_hosts_is_replaced() {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(2) }.without_stream().with("--serve").run();
    job.await_status("it has published", |status| status.published);
    job.destroy(0);
    job.start_node(0);
    job.await_status("both serve", |it| it.published && it.nodes.iter().all(|node| node.role == Role::Member));
    assert!(job.answers_lookups());
    job.stop();
    job.succeeds();
}

#[test]
fn a_node_of_another_job_at_the_address_of_the_leader_is_refused_and_the_job_goes_on() {
    let mut job = Setup::nodes(3).run();
    let leader = job.leader();
    job.kill([leader]);
    job.setup.name = "next";
    job.start_node(leader);
    job.setup.name = "job";
    job.node(leader).fails_saying(&["its `job_name` is \"next\""]);
    job.kill([leader]);
    job.await_role(leader, Role::Absent);
    job.supply_stream();
    job.succeeds();
}

#[test]
fn a_forced_run_ends_if_a_forced_command_with_a_pipe_finds_one_of_its_nodes_running() {
    let mut job = Setup { args: vec!["-", "--force"], ..Setup::nodes(3) }.run();
    job.start_beside(2).fails_saying(&["other reads"]);
    job.fails_saying(&["node 2", "with --force on every host"]);
}

/// All that the nodes have in their state folders.
fn state_of(job: &Job, nodes: impl IntoIterator<Item = usize>) -> Vec<PathBuf> {
    let entries = nodes.into_iter().flat_map(|node| fs::read_dir(job.path(&job.state_dir(node))).into_iter().flatten());
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// A job that has succeeded without node 2, which was killed before or after the stream was closed. The next command
/// has `--force`, and the same name.
fn finished_without_a_node(is_after_closing: bool) -> Job {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.with("--force").start();
    if is_after_closing {
        job.run_until(job.all(), Spot::COUNT);
    }
    job.kill([2]);
    job.release_all();
    job.supply_stream();
    job.succeeds();
    job.kill([0, 1]);
    job
}

#[test]
fn the_folder_of_a_node_that_missed_the_end_does_not_revive_the_job() {
    let mut job = finished_without_a_node(true);
    let left = state_of(&job, [0, 1]);
    let files = [0, 1].into_iter().flat_map(|node| fs::read_dir(job.disk(node)).into_iter().flatten().flatten());
    let is_record = |it: fs::DirEntry| {
        it.file_name() == "record.json" || it.file_name().to_string_lossy().starts_with(".thresh-job-")
    };
    assert!(left.len() <= 2 && left.iter().all(|path| path.is_dir()) && files.into_iter().all(is_record), "{left:?}");

    job.start_all();
    let status = job.await_status("there is a team", |status| status.epoch > 0);
    assert_eq!(status.open_streams, [STREAM], "it has the closing of the last job");
    job.submitter(STREAM).succeeds();
    job.succeeds();
    assert_eq!(state_of(&job, job.all()), [] as [PathBuf; 0]);
}

#[test]
fn the_folder_of_a_node_that_could_not_use_it_at_the_end_does_not_revive_the_job() {
    let setup = Setup { assembly: Assembly::Unitigs, shares_state_dir: false, ..Setup::nodes(3) };
    let mut job = setup.with("--force").with("--serve").run();
    job.supply_stream();
    job.await_status("it has published", |status| status.published);
    job.kill([2]);
    job.change(|script| script.disks = [(2, DiskFault::Unusable(Some(libc::ENOSPC)))].into());
    job.start_node(2);
    eventually("it has no folder", || job.node(2).output().contains("only supplies its reads").then_some(()));
    job.await_status("it is back", |status| matches!(status.nodes[2].role, Role::Member | Role::Standby));
    job.stop();
    job.succeeds();
    job.kill(job.all());
    assert!(!state_of(&job, [0, 1]).is_empty(), "nobody keeps a record of the end");

    job.change(|script| script.disks.clear());
    job.start_all();
    let status = job.await_status("there is a team", |status| status.epoch > 0);
    assert_eq!(status.open_streams, [STREAM], "it has the closing of the last job");
}

/// The records of the end are lost, so the job is revived. Its stream is open, and OUT has what it was closed with before.
#[test]
fn a_node_without_a_leader_does_not_take_the_assembly_that_it_is_to_replace_for_its_success() {
    let mut job = finished_without_a_node(false);
    state_of(&job, [0, 1]).iter().for_each(|record| fs::remove_dir_all(record).unwrap());
    job.setup.pause_limit = 10;
    job.hold(0, Spot::START);
    job.start_all();
    job.await_hold(0);
    job.release_all();
    job.kill([1, 2]);
    job.node(0).gives_up_saying(&["no leader"]);
}
