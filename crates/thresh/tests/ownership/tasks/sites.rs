//! A site may wipe the hosts' scratch space whenever an allocation ends.

use std::fs;
use std::os::unix::fs::MetadataExt;

use rustix::process::{Pid, Signal, kill_process};

use super::{OPTIONS, STREAMS, sandbox};
use crate::common::{Running, Sandbox, codes, until};

fn start(sandbox: &Sandbox, step: usize, hosts: &[usize], args: &str) -> Vec<Running> {
    let tasks = sandbox.tasks(step, hosts, &format!("assemble {OPTIONS} {args}"));
    tasks.into_iter().map(|mut task| sandbox.spawn(&mut task)).collect()
}

fn delete_empty_files(sandbox: &Sandbox) {
    let mut cleaner = std::process::Command::new("find");
    assert!(cleaner.arg(sandbox.path("")).args(["-type", "f", "-empty", "-delete"]).status().unwrap().success());
}

fn wipe(sandbox: &Sandbox, hosts: &[usize]) {
    hosts.iter().for_each(|host| fs::remove_dir_all(sandbox.path(&format!("host-{host}"))).unwrap());
}

#[test]
fn acknowledged_reads_outlast_the_allocation() {
    for hosts in [[1, 2, 3], [4, 5, 6]] {
        let sandbox = sandbox();
        let first = start(&sandbox, 0, &[1, 2, 3], STREAMS);
        sandbox.wait_for_members("-o out", 3);
        sandbox.run("submit -o out --stream early 0.fq");
        drop(first);
        wipe(&sandbox, &[1, 2, 3]);
        let second = start(&sandbox, 1, &hosts, STREAMS);
        sandbox.run("submit -o out --stream late 1.fq");
        assert_eq!(codes(second), [0; 3]);
        sandbox.assert_same("out", "expected", "after the requeue");
        assert!(!sandbox.path("out/state").exists());
    }
}

#[test]
fn kept_reads_outlast_the_allocation() {
    let sandbox = sandbox();
    assert_eq!(codes(start(&sandbox, 0, &[1, 2, 3], "-o out --keep-state --gfa 0.fq 1.fq")), [0; 3]);
    wipe(&sandbox, &[1, 2, 3]);
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    for step in [1, 2] {
        assert_eq!(codes(start(&sandbox, step, &[3, 4, 5], "-o out --force 0.fq 1.fq")), [0; 3]);
        sandbox.assert_same("out", "expected", "from the kept reads");
    }
}

#[test]
fn a_closed_stream_is_resumed_on_fewer_hosts() {
    let (sandbox, args) = (sandbox(), format!("{STREAMS} --serve"));
    let first = start(&sandbox, 0, &[1, 2, 3, 4, 5], &args);
    sandbox.wait_for_members("-o out", 5);
    sandbox.run("submit -o out --stream early 0.fq");
    sandbox.run("submit -o out --stream late 1.fq");
    let query = format!("query -o out {}", &sandbox.read("0.fq")[3..34]);
    let count = sandbox.run(&query);
    drop(first);
    let _second = start(&sandbox, 1, &[6, 7], &args);
    assert_eq!(sandbox.run(&query), count);
}

#[test]
fn any_other_job_saves_its_reads_in_the_scratch_space() {
    let sandbox = sandbox();
    let _tasks = start(&sandbox, 0, &[1, 2, 3], "-o out --serve 0.fq");
    sandbox.wait_for_members("-o out", 3);
    assert_eq!((sandbox.node_folders("out/state").len(), sandbox.list("host-1").len()), (0, 1));
}

#[test]
fn a_job_resumes_though_a_frozen_task_of_the_last_step_still_has_its_folder() {
    let sandbox = sandbox();
    let mut first = start(&sandbox, 0, &[1, 2, 3], STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    let frozen = first.pop().unwrap();
    kill_process(Pid::from_child(&frozen.0), Signal::STOP).unwrap();
    drop(first);
    let second = start(&sandbox, 1, &[1, 2, 4], STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(second), [0; 3]);
    sandbox.assert_same("out", "expected", "beside the frozen task");
}

#[test]
fn a_job_that_is_run_again_to_be_kept_leaves_nothing_in_the_scratch_space() {
    let sandbox = sandbox();
    let first = start(&sandbox, 0, &[1, 2], "-o out --serve 0.fq");
    sandbox.wait_for_members("-o out", 2);
    drop(first);
    assert_eq!(codes(start(&sandbox, 1, &[1, 2], "-o out --force --keep-state 0.fq")), [0; 2]);
    assert_eq!((sandbox.node_folders("out/state").len(), sandbox.list("host-1").len()), (2, 0));
}

#[test]
fn kept_reads_whose_out_has_been_renamed_put_nothing_at_its_old_path() {
    let sandbox = sandbox();
    assert_eq!(codes(start(&sandbox, 0, &[1, 2], "-o out --keep-state 0.fq")), [0; 2]);
    fs::rename(sandbox.path("out"), sandbox.path("done")).unwrap();
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    assert_eq!(codes(start(&sandbox, 1, &[1, 2], "-o done --force --keep-state 0.fq")), [0; 2]);
    assert!(!sandbox.path("out").exists());
}

#[test]
fn a_job_that_is_suspended_keeps_its_reads_from_a_second_submission() {
    let sandbox = sandbox();
    let first = start(&sandbox, 0, &[1, 2, 3], STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    let signal = |signal| first.iter().for_each(|it| kill_process(Pid::from_child(&it.0), signal).unwrap());
    signal(Signal::STOP);
    super::assert_all_refuse(&sandbox, start(&sandbox, 1, &[1, 2, 3], STREAMS), "in use by a running job");
    signal(Signal::CONT);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(first), [0; 3]);
    sandbox.assert_same("out", "expected", "after the suspension");
}

#[test]
fn a_job_resumes_after_a_cleaner_has_deleted_all_empty_files() {
    let sandbox = sandbox();
    super::interrupt(&sandbox, 0, &[1, 2, 3], "0.fq");
    delete_empty_files(&sandbox);
    super::assert_resumes(&sandbox, 1, &[1, 2, 3]);
}

#[test]
fn kept_reads_move_with_their_out_and_a_copy_leaves_the_original_alone() {
    let sandbox = sandbox();
    assert_eq!(codes(start(&sandbox, 0, &[1, 2], "-o out --keep-state 0.fq 1.fq")), [0; 2]);
    sandbox.copy_synced("out", "trial");
    assert_eq!(codes(start(&sandbox, 1, &[1, 2], "-o other --state-dir trial/state 0.fq 1.fq")), [0; 2]);
    fs::rename(sandbox.path("out"), sandbox.path("done")).and_then(|()| fs::remove_file(sandbox.path("0.fq"))).unwrap();
    assert_eq!(codes(start(&sandbox, 2, &[1, 2], "-o done --force 0.fq 1.fq")), [0; 2]);
    sandbox.assert_same("done", "expected", "from the kept reads");
}

/// In the end, only the folders that the last task has had can bring the batches that it shares with the first.
#[test]
fn the_folders_of_tasks_that_froze_in_turn_are_all_read_once_they_are_free() {
    for state in ["out/state", "lasting"] {
        let (sandbox, mut frozen) = (sandbox(), Vec::new());
        let args = if state == "lasting" { format!("{STREAMS} --state-dir lasting") } else { STREAMS.to_owned() };
        for step in 0..3 {
            let mut tasks = start(&sandbox, step, &[1, 2, 3 + step], &args);
            sandbox.wait_for_members("-o out", 3);
            sandbox.run(&format!(
                "submit -o out --stream {}",
                if step == 0 { "late --no-close 1.fq" } else { "early 0.fq" }
            ));
            frozen.extend(tasks.pop().inspect(|it| kill_process(Pid::from_child(&it.0), Signal::STOP).unwrap()));
        }
        drop(frozen);
        fs::remove_dir_all(sandbox.path(&format!("{state}/job-*/node-0"))).unwrap();
        let inode_of_last = || fs::metadata(sandbox.path(&format!("{state}/job-*/node-2"))).unwrap().ino();
        let before = inode_of_last();
        let tasks = start(&sandbox, 3, &[1, 2, 3], &args);
        sandbox.wait_for_members("-o out", 3);
        assert_eq!(inode_of_last(), before, "a folder was replaced that other tasks may have been reading");
        sandbox.run("submit -o out --stream late 1.fq");
        assert_eq!(codes(tasks), [0; 3]);
        sandbox.assert_same("out", "expected", "after the frozen tasks");
        assert!(!sandbox.path(state).exists());
    }
}

/// Starts a Slurm job with this number, all of whose tasks are on hosts of its own.
fn submit(sandbox: &Sandbox, number: usize) -> Vec<Running> {
    let tasks = sandbox.tasks(
        0,
        &[1, 2, 3].map(|it| 10 * number + it),
        &format!("assemble {OPTIONS} {}", STREAMS.replace("20", "100")),
    );
    tasks.into_iter().map(|mut task| sandbox.spawn(task.env("SLURM_JOB_ID", number.to_string()))).collect()
}

/// Without its list of peers, the first is like one whose tasks have only just met.
#[test]
fn a_second_submission_is_refused_before_the_first_has_listed_its_peers() {
    let sandbox = sandbox();
    let first = submit(&sandbox, 1);
    sandbox.wait_for_members("-o out", 3);
    fs::remove_file(sandbox.path("out/state/peers")).unwrap();
    fs::remove_dir_all(sandbox.path("out/state/job-*/hosts")).unwrap();
    first.iter().for_each(|it| kill_process(Pid::from_child(&it.0), Signal::STOP).unwrap());
    delete_empty_files(&sandbox);
    super::assert_all_refuse(&sandbox, submit(&sandbox, 2), "in use by a running job");
    super::assert_all_refuse(
        &sandbox,
        start(&sandbox, 1, &[4, 5], "-o out --state-dir other 0.fq"),
        "which answers at",
    );
}

#[test]
fn of_two_submissions_that_start_together_one_runs() {
    let sandbox = sandbox();
    let mut jobs = [1, 2].map(|number| submit(&sandbox, number));
    sandbox.wait_for_members("-o out", 3);
    until("one is refused", || {
        sandbox.run("submit -o out --stream early 0.fq");
        jobs.iter_mut().any(|job| job.iter_mut().all(|it| it.0.try_wait().unwrap().is_some()))
    });
    sandbox.run("submit -o out --stream late 1.fq");
    let mut ends = jobs.map(codes);
    ends.sort();
    assert_eq!(ends, [[0; 3], [1; 3]]);
}

#[test]
fn a_submission_waits_for_the_tasks_of_one_that_has_just_been_cancelled() {
    let sandbox = sandbox();
    let mut first = submit(&sandbox, 1);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    first.truncate(1);
    let (second, folder) = (submit(&sandbox, 2), "out/state/rendezvous-2.0.0");
    until("all have come", || {
        sandbox.path(folder).exists() && sandbox.list(folder).concat().matches("@n2").count() == 3
    });
    // Meanwhile they find that the last task answers.
    assert_eq!(codes(start(&sandbox, 1, &[4, 5], "-o other 0.fq")), [0; 2]);
    drop(first);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(second), [0; 3]);
}

#[test]
fn a_job_resumes_from_its_folders_in_out_though_a_cleaner_has_deleted_its_list_of_hosts() {
    let sandbox = sandbox();
    let first = start(&sandbox, 0, &[1, 2, 3], STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    drop(first);
    fs::remove_dir_all(sandbox.path("out/state/job-*/hosts")).unwrap();
    let second = start(&sandbox, 1, &[4, 5, 6], STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.fail("submit -o out --stream early 2.fq");
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(second), [0; 3]);
    sandbox.assert_same("out", "expected", "after the cleaner");
}
