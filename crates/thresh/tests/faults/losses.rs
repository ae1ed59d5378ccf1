//! Promise 5: when too much is lost, the job says what, waits for the stated time, and fails with no contigs.

use std::fs;
use std::time::{Duration, Instant};

use thresh_cluster::Status;

use crate::harness::{FILE, Job, SAMPLE, STREAM, Setup, eventually};
use crate::rig::Spot;

/// Nodes 3 and 4, which share batches of every source, are killed at once in counting.
fn lose_two(setup: Setup, before: impl FnOnce(&Job)) -> Job {
    let mut job = setup.start();
    job.run_until([3], Spot::COUNT);
    before(&job);
    job.kill([3, 4]);
    job
}

fn remove_the_file(job: &Job) {
    fs::remove_file(job.path(FILE)).unwrap();
}

fn restore_the_file(job: &Job) {
    fs::write(job.path("restored"), SAMPLE.text(FILE)).unwrap();
    fs::rename(job.path("restored"), job.path(FILE)).unwrap();
}

#[test]
fn it_names_the_batches_and_the_nodes_and_fails_after_the_stated_time() {
    let limit = Duration::from_secs(10);
    let mut before_the_loss = Instant::now();
    let setup = Setup { pause_limit: limit.as_secs(), ..Setup::nodes(5) };
    let mut job = lose_two(setup, |_| before_the_loss = Instant::now());
    let reason = job.await_pause("nodes 3-4 are missing");
    let batches = reason.strip_prefix("batches ").unwrap();
    assert!(batches.starts_with(|first: char| first.is_ascii_digit()) && batches.contains(STREAM), "{reason}");
    job.gives_up_saying(&[&reason, "10 s"]);
    assert!(before_the_loss.elapsed() >= limit);

    job.start_all();
    job.succeeds();
}

#[test]
fn it_goes_on_when_one_of_the_nodes_comes_back() {
    let mut job = lose_two(Setup::nodes(5), remove_the_file);
    job.await_pause("on no live node");
    job.start_node(4);
    job.survives_losing(&[3, 4]);
}

#[test]
fn nodes_that_come_back_empty_are_not_enough_but_the_stream_is() {
    let mut job = lose_two(Setup::nodes(5), |_| ());
    for node in [3, 4] {
        job.wipe(node);
        job.start_node(node);
    }
    let is_whole_and_paused = |status: &Status| {
        status.epoch > 1 && status.pause.is_some() && status.nodes.iter().all(|node| node.phase.is_some())
    };
    job.await_status("all are back, and the job is paused", is_whole_and_paused);
    job.await_pause("submit the stream again");
    let _client = job.submitter(STREAM);
    job.succeeds();
}

#[test]
fn it_carries_on_from_the_files_if_they_are_there() {
    lose_two(Setup::nodes(5).without_stream(), |_| ()).survives_losing(&[3, 4]);
}

/// The first host has most of the voters. Its addresses refuse connections, or it falls silent.
#[test]
fn a_job_with_only_files_outlives_the_first_of_two_hosts() {
    for (hosts, is_silent) in [(vec![0, 0, 1, 1], false), (vec![0, 0, 1, 1], true), (vec![0, 1], false)] {
        let lost = Vec::from_iter(0..hosts.len() / 2);
        let setup = Setup { hosts, ..Setup::nodes(0) }.without_stream();
        let mut job = Setup { pause_limit: if is_silent { 24 } else { setup.pause_limit }, ..setup }.start();
        job.run_until(job.all(), Spot::COUNT);
        if is_silent {
            job.change(|script| script.cuts = [(2, 0), (2, 1), (3, 0), (3, 1)].into());
        }
        job.kill(lost.clone());
        job.release_all();
        job.survives_losing(&lost);
    }
}

#[test]
fn it_goes_on_when_a_missing_file_is_put_back() {
    let mut job = lose_two(Setup::nodes(5).without_stream(), remove_the_file);
    job.await_pause(FILE);
    restore_the_file(&job);
    job.survives_losing(&[3, 4]);
}

#[test]
fn a_file_that_is_overwritten_while_it_is_read_is_not_mixed_with_its_former_self() {
    let mut job = Setup::nodes(3).without_stream().start();
    job.run_until(job.all(), Spot::INGEST);
    let other: Vec<u8> = SAMPLE.text(FILE).iter().map(|&byte| if byte == b'T' { b'G' } else { byte }).collect();
    fs::write(job.path(FILE), other).unwrap();
    job.release_all();
    job.await_pause(FILE);
    restore_the_file(&job);
    job.succeeds();
}

#[test]
fn it_fails_if_both_copies_of_a_streamed_batch_are_corrupt() {
    let mut job = Setup { pause_limit: 10, ..Setup::nodes(3) }.start();
    job.run_until([0], Spot::COUNT);
    job.kill(job.all());
    job.all().for_each(|node| job.corrupt(node));
    job.start_all();
    job.gives_up_saying(&["batches", STREAM, "on no live node"]);
}

#[test]
fn a_minority_of_the_nodes_says_whom_it_needs_and_fails() {
    for survivor_leads in [true, false] {
        let mut job = Setup { pause_limit: 10, ..Setup::nodes(3) }.start();
        let survivor = if survivor_leads { job.leader() } else { job.followers()[0] };
        job.run_until([survivor], Spot::JOIN);
        job.kill(job.all().filter(|&node| node != survivor));
        job.release_all();
        job.gives_up_saying(&["nodes", "start them"]);
    }
}

#[test]
fn a_draft_that_loses_text_is_not_published_and_the_same_command_resumes() {
    let mut job = Setup::nodes(3).start();
    job.run_until([0], Spot::PUBLISH);
    let bytes = SAMPLE.answer(job.setup.assembly, "contigs.fa").len() as u64;
    let is_written_to_its_end = |file: &fs::DirEntry| file.metadata().is_ok_and(|it| it.len() == bytes);
    let draft = eventually("the last node has written", || {
        fs::read_dir(job.out(0)).unwrap().flatten().find(is_written_to_its_end)
    });
    fs::File::options().write(true).open(draft.path()).unwrap().set_len(bytes - 1).unwrap();
    job.release_all();
    job.gives_up_saying(&["a draft breaks off", "run the same command again"]);
    job.start_all();
    job.succeeds();
}
