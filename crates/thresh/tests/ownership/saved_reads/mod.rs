//! Saved batches may be the only copy of their reads. No command discards them by mistake, goes on without them, or
//! takes them for another sample.

mod clearing;
mod pipes;
mod strangers;
mod sweeps;

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use crate::common::{Sandbox, until};
use rustix::process::{Pid, Signal, kill_process};

const OPTIONS: &str = "-k 21 --unitigs";
const ASSEMBLE: &str = "assemble -k 21 --unitigs --state-dir kept --force -o out";
const USUAL: &str = "--min-count 2 --nodes 3";

/// Has `0.fq`, `1.fq` and `2.fq`, and what the first two assemble to in `expected`.
fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(3);
    sandbox.run(&format!("reference {OPTIONS} --min-count 2 -o expected 0.fq 1.fq"));
    sandbox
}

/// Leaves the state of a job that has read `0.fq` through a pipe and `1.fq` as a file.
fn keep_a_pipe(sandbox: &Sandbox, args: &str) {
    let mut command = sandbox.command(&format!("{ASSEMBLE} {USUAL} {args} --keep-state - 1.fq"));
    assert!(sandbox.spawn(command.stdin(File::open(sandbox.path("0.fq")).unwrap())).0.wait().unwrap().success());
}

fn touch(sandbox: &Sandbox, name: &str) {
    File::open(sandbox.path(name)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
}

#[track_caller]
fn assert_resumes(sandbox: &Sandbox, args: &str) {
    fs::remove_dir_all(sandbox.path("out")).unwrap();
    sandbox.run(&format!("{ASSEMBLE} {USUAL} {args}"));
    sandbox.assert_same("out", "expected", args);
}

/// Once its result is gone too, nothing but the user's word shows which sample a file that is gone has held.
fn assert_resumes_on_the_users_word(sandbox: &Sandbox, files: &str) {
    fs::remove_dir_all(sandbox.path("out")).unwrap();
    assert!(sandbox.fail(&format!("{ASSEMBLE} {USUAL} {files}")).contains("may be another sample's"));
    sandbox.run(&format!("{ASSEMBLE} {USUAL} --use-saved-pipes {files}"));
    sandbox.assert_same("out", "expected", files);
}

#[test]
fn a_command_that_fails_leaves_the_saved_reads_of_a_file_that_is_gone() {
    let sandbox = sandbox();
    sandbox.run(&format!("{ASSEMBLE} {USUAL} --keep-state 0.fq 1.fq"));
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    for (mistake, reason) in [
        ("--min-count 99 --nodes 3", "no contigs"),
        ("--min-count 2 --nodes 4", "would discard its saved reads"),
        ("--min-count 2 --nodes 3 2.fq", "would discard its saved reads"),
    ] {
        let complaint = sandbox.fail(&format!("{ASSEMBLE} {mistake} 0.fq 1.fq"));
        assert!(complaint.contains(reason), "{complaint}");
    }
    assert_resumes_on_the_users_word(&sandbox, "0.fq 1.fq");
}

#[test]
fn the_saved_reads_of_a_pipe_are_used_when_asked_for_or_else_the_command_fails() {
    let sandbox = sandbox();
    let complaint = sandbox.fail(&format!("{ASSEMBLE} {USUAL} --use-saved-pipes - 1.fq"));
    assert!(complaint.contains("none have been saved") && !sandbox.path("out/contigs.fa").exists(), "{complaint}");

    keep_a_pipe(&sandbox, "");
    for other in ["--nodes 4", "--nodes 3 2.fq"] {
        assert!(sandbox.fail(&format!("{ASSEMBLE} {other} --use-saved-pipes - 1.fq")).contains("would discard"));
    }
    touch(&sandbox, "1.fq");
    assert_resumes(&sandbox, "--use-saved-pipes - 1.fq");
}

#[test]
fn force_does_not_discard_another_jobs_reads() {
    let sandbox = sandbox();
    keep_a_pipe(&sandbox, "--job-name first");
    sandbox.run(&format!("{ASSEMBLE} {USUAL} --job-name second 2.fq"));
    assert_resumes(&sandbox, "--job-name first --use-saved-pipes - 1.fq");
}

/// A script that copies its input to a local disk touches it in every attempt.
#[test]
fn force_does_not_discard_acknowledged_reads_because_a_file_was_touched() {
    let (sandbox, command) =
        (sandbox(), format!("{ASSEMBLE} {USUAL} --pause-limit 20 --job-name a --stream early --stream late 1.fq"));
    let first = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.run("submit --state-dir kept --stream early 0.fq");
    drop(first);
    until("the nodes to die", || sandbox.processes().is_empty());

    touch(&sandbox, "1.fq");
    let mut second = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.write("empty.fq", "");
    sandbox.run("submit --state-dir kept --stream late empty.fq");
    assert!(second.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after the touch");
}

#[test]
fn the_closed_stream_of_a_finished_job_is_not_taken_for_the_next_sample() {
    let sandbox = sandbox();
    let mut first = sandbox.start(&format!("{ASSEMBLE} {USUAL} --keep-state --stream reads 1.fq"));
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.run("submit --state-dir kept --stream reads 0.fq");
    assert!(first.0.wait().unwrap().success());
    assert!(sandbox.fail(&format!("{ASSEMBLE} {USUAL} --stream reads 1.fq")).contains("its streams are closed"));
    assert_resumes(&sandbox, "--use-saved-pipes --stream reads 1.fq");
}

#[test]
fn the_closed_stream_of_an_interrupted_job_is_not_taken_for_the_next_sample() {
    let (sandbox, command) = (sandbox(), format!("{ASSEMBLE} {USUAL} --pause-limit 20 --stream early --stream late"));
    let first = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.run("submit --state-dir kept --stream early 0.fq");
    drop(first);
    until("the nodes to die", || sandbox.processes().is_empty());
    assert!(sandbox.fail(&command).contains("--use-saved-pipes"));
    // This is what a script passes if its variable for the sample is not set.
    assert!(sandbox.fail(&format!("{command} --job-name=")).contains("--job-name"));

    let mut resumed = sandbox.start(&format!("{command} --use-saved-pipes"));
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.run("submit --state-dir kept --stream late 1.fq");
    assert!(resumed.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after the refusal");
}

#[test]
fn a_name_that_is_used_again_does_not_put_the_last_closed_stream_into_another_out() {
    let command = format!("{ASSEMBLE} {USUAL} --job-name job --pause-limit 20 --stream early --stream late");
    let (sandbox, next) = (sandbox(), command.replace("-o out", "-o next"));
    let first = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.run("submit --state-dir kept --stream early 0.fq");
    drop(first);
    until("the nodes to die", || sandbox.processes().is_empty());
    let refusal = sandbox.fail(&next);
    assert!(refusal.contains("--use-saved-pipes"), "{refusal}");

    let mut resumed = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.run("submit --state-dir kept --stream late 1.fq");
    assert!(resumed.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after the refusal");
}

/// The launcher's own restart of its nodes is still the same command.
#[test]
fn a_stream_that_was_closed_under_this_command_outlasts_the_death_of_all_its_nodes() {
    let (sandbox, command) = (sandbox(), format!("{ASSEMBLE} {USUAL} --stream early --stream late"));
    let mut job = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.run("submit --state-dir kept --stream early 0.fq");
    for node in sandbox.processes().into_iter().filter(|&pid| pid != job.0.id()) {
        kill_process(Pid::from_raw(node as i32).unwrap(), Signal::KILL).unwrap();
    }
    sandbox.run("submit --state-dir kept --stream late 1.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after the restart");
}

/// Leaves the state of a job whose pairs are in `0.fq` and `1.fq`.
fn keep_pairs(sandbox: &Sandbox) {
    sandbox.run("assemble -k 21 --min-count 2 --nodes 3 --state-dir kept --keep-state -o first -1 0.fq -2 1.fq");
}

#[test]
fn a_file_that_has_changed_is_not_overlooked_because_its_mates_are_gone() {
    let sandbox = sandbox();
    keep_pairs(&sandbox);
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    sandbox.write("1.fq", sandbox.read("2.fq"));
    let command = format!("{ASSEMBLE} {USUAL} -1 0.fq -2 1.fq");
    assert!(sandbox.fail(&command).contains("cannot find the mates of"));
    fs::remove_file(sandbox.path("1.fq")).unwrap();
    assert_resumes(&sandbox, "--use-saved-pipes -1 0.fq -2 1.fq");
}

#[test]
fn a_job_is_resumed_without_one_of_two_files_that_are_only_named_like_mates() {
    let (sandbox, args) = (sandbox(), "-k 21 --min-count 2 lane_1.fq lane_2.fq");
    sandbox.write("lane_1.fq", sandbox.read("0.fq"));
    sandbox.write("lane_2.fq", sandbox.read("1.fq").replace("@r", "@other"));
    sandbox.run(&format!("assemble {args} --nodes 3 --state-dir kept --keep-state -o first"));
    fs::remove_file(sandbox.path("lane_1.fq")).unwrap();
    sandbox.run(&format!("assemble {args} --nodes 3 --state-dir kept --use-saved-pipes -o out"));
    sandbox.assert_same("out", "first", "without one of the files");
}

#[test]
fn check_accepts_unitigs_that_were_made_from_saved_pairs() {
    let (sandbox, args) = (sandbox(), format!("{ASSEMBLE} {USUAL} -1 0.fq -2 1.fq"));
    keep_pairs(&sandbox);
    sandbox.run(&args);
    sandbox.run(&args.replace("assemble", "check"));
    sandbox.write("1.fq", sandbox.read("2.fq"));
    assert!(sandbox.fail(&args.replace("assemble", "check")).contains("1.fq has changed"));
}

/// A job that is killed while it clears its state away may leave the note of a pipe, and none of its batches.
#[test]
fn an_empty_pipe_whose_batch_is_gone_is_refused_as_empty_again() {
    let sandbox = Sandbox::new();
    for _ in 0..2 {
        let mut command = sandbox.command("assemble -k 21 --nodes 2 -t 2 --keep-state --pause-limit 5 -o out -");
        let output = command.stdin(Stdio::piped()).output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && log.contains("holds no reads"), "{log}");
        for folder in ["out/state/job-*/node-0", "out/state/job-*/node-1"] {
            let batches = Vec::from_iter(sandbox.list(folder).into_iter().filter(|name| name.starts_with("batches-")));
            assert!(!batches.is_empty());
            batches.iter().for_each(|name| std::fs::remove_file(sandbox.path(folder).join(name)).unwrap());
        }
    }
}

#[test]
fn a_pipe_that_is_supplied_again_restores_batches_of_which_both_copies_are_lost() {
    let (sandbox, args) = (sandbox(), "--batch-size 1K --pause-limit 20");
    keep_a_pipe(&sandbox, args);
    ["out", "kept/job-*/node-1", "kept/job-*/node-2"]
        .iter()
        .for_each(|it| fs::remove_dir_all(sandbox.path(it)).unwrap());
    let mut command = sandbox.command(&format!("assemble {OPTIONS} --state-dir kept -o out {USUAL} {args} - 1.fq"));
    assert!(sandbox.spawn(command.stdin(File::open(sandbox.path("0.fq")).unwrap())).0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "the pipe");
}

/// A node of `--peers` that has lost its folder, and so its note of the pipe, can resume in no other way.
#[test]
fn a_pipe_that_is_vouched_for_restores_lost_batches_but_only_with_the_same_reads() {
    let (sandbox, args) = (sandbox(), "--batch-size 1K --pause-limit 20");
    keep_a_pipe(&sandbox, args);
    ["out", "kept/job-*/node-1", "kept/job-*/node-2"]
        .iter()
        .for_each(|it| fs::remove_dir_all(sandbox.path(it)).unwrap());
    let resume = |args: &str, reads| {
        let words = format!("assemble {OPTIONS} --state-dir kept -o out {USUAL} {args} --use-saved-pipes - 1.fq");
        sandbox.spawn(sandbox.command(&words).stdin(File::open(sandbox.path(reads)).unwrap())).0.wait().unwrap()
    };
    assert!(!resume("--batch-size 1K --pause-limit 3", "2.fq").success());
    assert!(resume(args, "0.fq").success());
    sandbox.assert_same("out", "expected", "the pipe");
}

/// Leaves the state of a job with a pipe, which has lost every batch of that pipe.
fn lose_all_of_a_pipe(sandbox: &Sandbox) {
    keep_a_pipe(sandbox, "--batch-size 1K");
    fs::remove_dir_all(sandbox.path("out")).unwrap();
    for folder in (0..3).map(|node| format!("kept/job-*/node-{node}")) {
        let lost = sandbox.list(&folder).into_iter().filter(|it| it.starts_with("batches-"));
        lost.for_each(|name| fs::remove_file(sandbox.path(&folder).join(name)).unwrap());
    }
}

/// Only the checksum of the whole stream is left, so no single batch can be refused.
#[test]
fn other_reads_do_not_keep_a_pipe_from_restoring_a_stream_that_has_lost_every_batch() {
    for vouching in ["--use-saved-pipes", ""] {
        let sandbox = sandbox();
        lose_all_of_a_pipe(&sandbox);
        let resume = |args: &str, reads| {
            let words = format!("assemble {OPTIONS} --state-dir kept -o out {USUAL} --batch-size 1K {args} - 1.fq");
            sandbox.spawn(sandbox.command(&words).stdin(File::open(sandbox.path(reads)).unwrap())).0.wait().unwrap()
        };
        assert!(!resume("--use-saved-pipes --pause-limit 3", "2.fq").success());
        assert!(resume(&format!("{vouching} --pause-limit 20"), "0.fq").success());
        sandbox.assert_same("out", "expected", "the pipe");
    }
}

/// The pipe takes twice the pause limit.
#[test]
fn a_paused_job_waits_for_a_slow_pipe_of_which_no_note_is_left() {
    let sandbox = sandbox();
    lose_all_of_a_pipe(&sandbox);
    let words = format!("assemble {OPTIONS} --state-dir kept -o out {USUAL} --batch-size 1K --pause-limit 5 - 1.fq");
    let mut job = sandbox.spawn(sandbox.command(&words).stdin(Stdio::piped()));
    let (mut pipe, reads) = (job.0.stdin.take().unwrap(), sandbox.read("0.fq"));
    for piece in reads.as_bytes().chunks(reads.len() / 100) {
        pipe.write_all(piece).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
    drop(pipe);
    assert!(job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "the pipe");
}

#[test]
fn force_does_not_give_up_a_job_with_a_stream_because_its_damaged_file_has_been_mended() {
    let (sandbox, command) = (sandbox(), format!("{ASSEMBLE} {USUAL} --batch-size 1K --stream s reads.gz"));
    let whole = crate::common::gzip(sandbox.read("1.fq").as_bytes());
    sandbox.write("reads.gz", &whole[..whole.len() - 10]);
    assert!(sandbox.fail(&command).contains("cut off"));
    let first_attempt = sandbox.read("kept/job-*/node-0/record.json");
    sandbox.write("reads.gz", whole);
    let mut job = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir kept", 3);
    assert_eq!(sandbox.read("kept/job-*/node-0/record.json"), first_attempt);
    sandbox.run("submit --state-dir kept --stream s 0.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after the mending");
}

#[test]
fn a_resume_with_another_batch_size_is_refused_for_that() {
    let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} {USUAL} --state-dir kept -o next"));
    keep_a_pipe(&sandbox, "--batch-size 1K");
    let mut resume = sandbox.command(&format!("{command} --batch-size 2K - 1.fq"));
    let log = resume.stdin(File::open(sandbox.path("0.fq")).unwrap()).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&log).contains("--batch-size 1024"), "{}", String::from_utf8_lossy(&log));

    sandbox.run(&format!("{ASSEMBLE} {USUAL} --keep-state --batch-size 1K 0.fq"));
    let complaint = sandbox.fail(&format!("{command} --batch-size 2K 0.fq"));
    assert!(complaint.contains("--batch-size 1024") && !complaint.contains("has changed"), "{complaint}");
}

#[test]
fn a_job_with_a_stream_has_two_nodes_or_is_refused() {
    let (sandbox, command) = (sandbox(), format!("{ASSEMBLE} --min-count 2 --pause-limit 20 --stream s 1.fq"));
    let mut job = sandbox.start(&format!("{command} --threads 1 --keep-state"));
    sandbox.wait_for("kept/peers", &mut job);
    sandbox.run("submit --state-dir kept --stream s 0.fq");
    assert!(job.0.wait().unwrap().success());
    assert_eq!(sandbox.json("out/run.json")["copies"], 2);

    let complaint = sandbox.fail(&format!("assemble {OPTIONS} --nodes 1 --pause-limit 20 --stream s -o alone"));
    assert!(complaint.contains("--stream needs two nodes"), "{complaint}");
}
