//! Jobs that follow each other at the same addresses, with one secret. None is taken for another.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use thresh_cluster::{ClientError, Role};
use thresh_dna::Kmer;

use crate::harness::{Assembly, FILE, Job, STREAM, Setup, eventually};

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
