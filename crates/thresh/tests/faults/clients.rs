//! Promise 2 when clients repeat themselves, contradict themselves, or die.

use std::io::Write;

use thresh_cluster::Role;

use crate::harness::{Job, SAMPLE, STREAM, Setup, Stream, assert_refused, eventually};
use crate::rig::Spot;

/// Pipes half of the stream into `thresh submit`, and kills that once it has had batches acknowledged.
fn lose_a_client(job: &Job) {
    let (mut client, text) = (job.submitter("-"), SAMPLE.text(STREAM));
    let mut pipe = client.input();
    pipe.write_all(&text[..text.len() / 4 * 3]).unwrap();
    eventually("batches are saved", || (client.output().matches("saved").count() > 3).then_some(()));
    client.kill();
}

#[test]
fn batches_that_are_sent_again_count_once() {
    let mut job = Setup::nodes(4).run();
    let (stream, [first, _]) = (job.half_saved(), Stream::halves());
    stream.save(first.clone().rev());
    // Each now has another registrar.
    job.destroy(2);
    stream.save(first);
    stream.finish();
    job.survives_losing(&[2]);
}

#[test]
fn batches_that_are_sent_again_after_the_stream_is_closed_count_once() {
    let mut job = Setup::nodes(3).start();
    job.run_until([1], Spot::SCATTER);
    job.submitter(STREAM).succeeds();
    job.release_all();
    job.succeeds();
}

#[test]
fn two_clients_that_submit_the_same_stream_at_once_count_once() {
    let mut job = Setup::nodes(3).start();
    let mut clients = [job.submitter(STREAM), job.submitter(STREAM)];
    job.change(|script| script.holds = [(0, Spot::PUBLISH)].into());
    clients.iter_mut().for_each(|client| client.succeeds());
    job.release_all();
    job.succeeds();
}

#[test]
fn a_client_that_dies_and_submits_again_counts_once() {
    let mut job = Setup::nodes(3).run();
    lose_a_client(&job);
    job.submitter(STREAM).succeeds();
    job.succeeds();
}

#[test]
fn the_job_does_not_finish_without_the_reads_of_a_client_that_dies_for_good() {
    let mut job = Setup { pause_limit: 10, ..Setup::nodes(3) }.run();
    lose_a_client(&job);
    job.gives_up_saying(&[STREAM, "still open"]);

    job.start_all();
    job.supply_stream();
    job.succeeds();
}

#[test]
fn other_reads_under_a_saved_name_are_refused_in_any_epoch_and_after_a_restart() {
    let mut job = Setup::nodes(4).run();
    let (stream, [first, second]) = (job.half_saved(), Stream::halves());
    let forge_all = || {
        let forgery = &SAMPLE.batches[second.start];
        first.clone().for_each(|ordinal| assert_refused(stream.submit(ordinal, forgery), "other reads"));
    };
    forge_all();

    let leader = job.leader();
    job.destroy(leader);
    forge_all();

    job.start_node(leader);
    job.await_role(leader, Role::Member);
    forge_all();

    job.cut_power();
    job.start_all();
    forge_all();
    stream.finish();
    job.succeeds();
}

/// Every copy of the list of digests is lost, and only that tells the true batch from the other.
#[test]
fn a_client_that_has_missed_an_epoch_still_brings_a_closed_stream_its_list() {
    let mut job = Setup { args: vec!["--stream", STREAM], pause_limit: 30, ..Setup::nodes(3) }.start();
    job.change(|script| script.holds = [(0, Spot::SCATTER)].into());
    job.half_saved().finish();
    job.kill(job.all());
    job.all().for_each(|node| job.delete_batches(node));
    job.start_all();
    job.await_pause("on no live node");
    let stream = job.stream();
    // Each is saved, but none can be acknowledged.
    for (ordinal, batch) in [(1, &SAMPLE.batches[0])].into_iter().chain(SAMPLE.batches.iter().enumerate()) {
        assert_refused(stream.submit(ordinal, batch), "cannot read the list");
    }
    job.await_pause("not just those");

    let epoch = job.await_whole_raft_group().epoch;
    job.kill([2]);
    job.await_status("the next team pauses", |status| status.epoch > epoch && status.pause.is_some());
    stream.close();
    job.ends_well();
}

#[test]
fn a_closed_stream_that_has_lost_its_list_acknowledges_only_its_own_reads() {
    let mut job = Setup { args: vec!["--stream", STREAM], pause_limit: 30, ..Setup::nodes(3) }.start();
    job.change(|script| script.holds = [(0, Spot::SCATTER)].into());
    job.half_saved().finish();
    job.kill(job.all());
    job.all().for_each(|node| job.delete_batches(node));
    job.start_all();
    job.await_pause("on no live node");

    let reads = std::fs::read_to_string(job.path(STREAM)).unwrap();
    std::fs::write(job.path("other.fq"), reads.replacen("\nA", "\nC", 20)).unwrap();
    let mut other = job.submitter("other.fq --no-close");
    other.fails_saying(&["cannot read the list"]);
    assert!(!other.output().contains("saved 0 "), "{}", other.output());

    let mut same = job.submitter(STREAM);
    same.succeeds();
    assert_eq!(same.output().lines().filter(|line| line.starts_with("saved ")).count(), SAMPLE.batches.len());
    job.ends_well();
}

#[test]
fn a_client_whose_stream_another_has_closed_meanwhile_needs_no_list_either() {
    let mut job = Setup { args: vec!["--stream", STREAM], ..Setup::nodes(3) }.start();
    job.change(|script| script.holds = [(0, Spot::SCATTER)].into());
    let (mut client, text) = (job.submitter("- --no-close"), SAMPLE.text(STREAM));
    let (mut pipe, (first, rest)) = (client.input(), text.split_at(text.len() / 4 * 3));
    pipe.write_all(first).unwrap();
    eventually("batches are saved", || client.output().contains("saved 0 ").then_some(()));
    job.submitter(STREAM).succeeds();
    job.kill(job.all());
    job.all().for_each(|node| job.delete_batches(node));
    job.start_all();
    job.await_pause("on no live node");

    pipe.write_all(rest).unwrap();
    drop(pipe);
    client.succeeds();
}

/// The absent node may have named a stream, and be going on with it.
#[test]
fn stop_fails_on_peers_that_know_of_no_job_while_one_is_absent() {
    let mut job = Setup::nodes(3).without_stream().prepare();
    [1, 2].into_iter().for_each(|node| job.start_node(node));
    job.await_pause("have not joined");
    job.client_command("stop", job.peers()).fails_saying(&["may be going on"]);
}

/// It would bind its batches on those nodes alone.
#[test]
fn a_client_that_lists_only_some_of_the_peers_is_refused() {
    let mut job = Setup::nodes(3).run();
    let mut client = job.client_command(&format!("submit {STREAM} --stream {STREAM} --no-close"), &job.peers()[..1]);
    client.fails_saying(&["the job has 3 nodes, but --peers lists 1"]);
    job.supply_stream();
    job.succeeds();
}

#[test]
fn a_stream_cannot_be_closed_short_nor_grow_once_closed() {
    let mut job = Setup::nodes(3).start();
    job.change(|script| script.holds = [(0, Spot::SCATTER)].into());
    let stream = job.half_saved();
    assert_refused(stream.close_after(3), "more has been saved");
    stream.finish();
    job.await_hold(0);
    assert_refused(stream.submit(SAMPLE.batches.len(), &SAMPLE.batches[0]), "closed");
    job.release_all();
    job.succeeds();
}
