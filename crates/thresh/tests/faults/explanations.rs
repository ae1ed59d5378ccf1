//! Nodes and clients say what has become of the job, with advice that works.

use std::io::Write;
use std::time::Duration;

use rustix::process::Signal;
use thresh_cluster::Phase;

use crate::harness::{Assembly, Job, Process, SAMPLE, STREAM, Setup, eventually};
use crate::rig::Spot;

const KMER: &str = "ACGTACGTACGTACGTACGTACGTACGTACG";

#[track_caller]
fn await_line(process: &Process, words: &[&str]) {
    let says = |line: &str| words.iter().all(|word| line.contains(word));
    eventually(&format!("a line says {words:?}"), || process.output().lines().any(says).then_some(()));
}

fn last_line(job: &mut Job, node: usize) -> String {
    job.node(node).output().lines().last().unwrap().to_owned()
}

#[test]
fn every_log_ends_by_saying_where_the_contigs_are() {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(3) }.run();
    job.supply_stream();
    job.succeeds();
    let place = format!("succeeded, and its contigs are in {}/contigs.fa on host-0", job.out(0).display());
    job.all().for_each(|node| assert!(last_line(&mut job, node).ends_with(&place)));
}

#[test]
fn every_log_ends_by_saying_why_the_job_has_failed() {
    let mut job = Setup::nodes(3).run();
    job.stop();
    for node in job.all() {
        job.node(node).fails_saying(&[]);
        assert!(last_line(&mut job, node).contains("stopped by a client"));
    }
}

/// The leader takes itself to be in office for a moment yet.
#[test]
fn a_stop_is_not_acknowledged_by_a_leader_that_has_just_been_cut_off() {
    let mut job = Setup::nodes(3).run();
    job.await_whole_raft_group();
    let (client, followers) = (job.client(std::time::Duration::from_secs(2)), job.followers());
    eventually("the client has found the leader", || job.block_on(client.status()).ok());
    followers.iter().for_each(|&node| job.node(node).signal(Signal::STOP));
    eventually("they have stopped", || followers.iter().all(|&node| job.node(node).is_stopped()).then_some(()));
    assert!(job.block_on(client.stop()).is_err(), "only the leader knows of the stop");
}

#[test]
fn a_paused_job_tells_query_and_status_why() {
    let mut job = Setup::nodes(5).with("--serve").start();
    job.run_until([3], Spot::COUNT);
    job.kill([3, 4]);
    job.await_pause("nodes 3-4 are missing");
    let reason = ["paused", "on no live node", "nodes 3-4 are missing"];

    await_line(&job.client_command(&format!("query {KMER}"), job.peers()), &reason);
    job.client_command(&format!("query {KMER} --timeout 1"), job.peers()).fails_saying(&reason);
    await_line(&job.client_command("status", job.peers()), &reason);
}

#[test]
fn a_job_without_a_leader_tells_query_and_status_which_nodes_it_lacks() {
    let mut job = Setup::nodes(3).with("--serve").run();
    let survivor = job.followers()[0];
    let lacking = ["1-2", "0, 2", "0-1"][survivor];
    job.kill(job.all().filter(|&node| node != survivor));
    for command in ["status".to_owned(), format!("query {KMER} --timeout 5")] {
        job.client_command(&command, job.peers())
            .fails_saying(&["no leader", &format!("nodes {lacking} do not answer")]);
    }
}

#[test]
fn streaming_logs_its_batches_and_their_rate() {
    let mut job = Setup::nodes(3).run();
    let (mut client, text) = (job.submitter("-"), SAMPLE.text(STREAM));
    let mut pipe = client.input();
    // A rate takes two looks at the job, so the reads must not all come before the first.
    await_line(job.node(0), &["ingest", "batches", "open"]);
    pipe.write_all(&text[..text.len() / 2]).unwrap();
    await_line(&client, &["saved "]);
    // The client gives its own rate with the first batch that is saved after five seconds.
    std::thread::sleep(Duration::from_secs(5));
    await_line(job.node(0), &["ingest", "batches", "/s of input", "open"]);
    pipe.write_all(&text[text.len() / 2..]).unwrap();
    drop(pipe);
    client.succeeds();
    await_line(&client, &["batches", "saved so far", "Mbases/s"]);
    await_line(&client, &[&format!(" {} batches", SAMPLE.batches.len()), "saved in all", "Mbases/s"]);
    job.succeeds();
}

#[test]
fn the_log_gives_one_figure_for_the_whole_job_and_says_why_a_team_is_new() {
    let mut job = Setup::nodes(4).start();
    let percent_in = |job: &mut Job, words: &str| -> u64 {
        await_line(job.node(0), &[words, "% of the job done"]);
        let output = job.node(0).output();
        let line = output.lines().rfind(|line| line.contains(words) && line.contains("% of the job done")).unwrap();
        line.split("% of the job").next().unwrap().rsplit(' ').next().unwrap().parse().unwrap()
    };
    job.excuse_holds();
    job.run_until([0], Spot::COUNT);
    let counting = percent_in(&mut job, "count at k=");
    job.run_until([0], Spot::CLEAN);
    let cleaning = percent_in(&mut job, "clean at k=");
    job.kill([3]);
    let recovering = percent_in(&mut job, "the team is new (lost node 3");
    assert!(10 < counting && counting < cleaning && cleaning <= recovering && recovering < 70);
    job.release_all();
    job.survives_losing(&[3]);
}

/// Freezes node 3 while the others finish and exit, and then lets it run again.
fn miss_the_end(setup: Setup) -> Job {
    let is_serving = setup.args.contains(&"--serve");
    let mut job = setup.start();
    job.run_until([3], Spot::COUNT);
    if is_serving {
        job.release_all();
        job.await_status("all serve", |it| it.published && it.nodes.iter().all(|it| it.phase == Some(Phase::PUBLISH)));
    }
    job.node(3).signal(Signal::STOP);
    // The news of the end would otherwise wait for it in a socket.
    job.change(|script| script.cuts = (0..3).map(|node| (node, 3)).collect());
    job.release_all();
    if is_serving {
        job.stop();
    }
    (0..3).for_each(|node| job.node(node).succeeds());
    job.change(|script| script.cuts.clear());
    job.node(3).signal(Signal::CONT);
    job
}

#[test]
fn a_node_that_misses_the_end_finds_the_contigs_in_a_shared_out_and_succeeds() {
    let serving = Setup { assembly: Assembly::UntrimmedContigs, ..Setup::nodes(4) }.with("--serve");
    for setup in [Setup::nodes(4), serving] {
        let mut job = miss_the_end(setup);
        job.succeeds();
        assert!(last_line(&mut job, 3).contains("succeeded"));
        assert!(!job.node(3).output().contains("no leader"), "it did not succeed at its first look");
    }
}

#[test]
fn a_node_that_misses_the_end_and_cannot_see_the_contigs_says_what_it_knows_and_keeps_its_reads() {
    let mut job = miss_the_end(Setup { separate_outs: true, pause_limit: 15, ..Setup::nodes(4) });
    let advice = ["it was in the phase", "If another host's log ends", "delete"];
    await_line(job.node(3), &[&["no leader for 10 s"][..], &advice].concat());
    job.node(3).fails_saying(&advice);
    assert!(last_line(&mut job, 0).contains("the job has succeeded, and its contigs are in"));
    let folder = last_line(&mut job, 3).split("delete ").nth(1).unwrap().split(". ").next().unwrap().to_owned();
    assert!(job.path(&folder).is_dir(), "{folder}");
}

#[test]
fn the_record_of_a_resumed_job_keeps_the_faults_from_before() {
    let mut job = Setup::nodes(4).start();
    let epoch = job.run_until([0], Spot::COUNT);
    job.kill([3]);
    job.run_until([0], Spot::JOIN.after_epoch(epoch));
    job.kill(0..3);
    job.start_all();
    job.survives_losing(&[3]);
}
