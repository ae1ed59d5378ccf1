//! A site may wipe the hosts' scratch space whenever an allocation ends.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use super::{OPTIONS, STREAMS, sandbox};
use crate::common::{Running, Sandbox, codes};

fn start(sandbox: &Sandbox, step: usize, hosts: &[usize], args: &str) -> Vec<Running> {
    let tasks = sandbox.tasks(step, hosts, &format!("assemble {OPTIONS} {args}"));
    tasks.into_iter().map(|mut task| sandbox.spawn(&mut task)).collect()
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
