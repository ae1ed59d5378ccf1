//! A step meets the tasks, the hosts and the results of an earlier one.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use super::{OPTIONS, STREAMS, assert_refused, assert_resumes, sandbox, start_step, start_streams};
use crate::common::layout::edit_record;
use crate::common::{Running, Sandbox, codes, until};

fn run(sandbox: &Sandbox, step: usize, hosts: &[usize], args: &str) -> Vec<i32> {
    codes(start_step(sandbox, step, hosts, &format!("assemble {OPTIONS} --pause-limit 20 -o out 0.fq 1.fq {args}")))
}

fn serve(sandbox: &Sandbox, step: usize, hosts: &[usize]) -> Vec<Running> {
    let tasks = start_step(sandbox, step, hosts, &format!("assemble {OPTIONS} --serve -o out 0.fq 1.fq"));
    until("it serves", || sandbox.status("-o out").is_some_and(|it| it["published"] == true));
    tasks
}

#[test]
fn a_second_submission_is_refused_and_leaves_the_running_job_alone() {
    let sandbox = sandbox();
    let mut tasks = start_streams(&sandbox, 0, &[1, 2, 3]);
    tasks.pop();
    sandbox.run("submit -o out --stream early 0.fq");
    assert_refused(&sandbox, 1, &[3, 4, 5], "", "in use by a running job");
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 2]);
    sandbox.assert_same("out", "expected", "after the refusal");
}

#[test]
fn a_task_that_wakes_leaves_the_record_of_the_next_job() {
    let sandbox = sandbox();
    let mut tasks = start_streams(&sandbox, 0, &[1, 2, 3]);
    let late = tasks.pop().unwrap();
    kill_process(Pid::from_child(&late.0), Signal::STOP).unwrap();
    ["early 2.fq", "late 1.fq"].iter().for_each(|it| drop(sandbox.run(&format!("submit -o out --stream {it}"))));
    assert_eq!(codes(tasks), [0; 2]);
    let next =
        start_step(&sandbox, 1, &[4, 5, 6], &format!("assemble {OPTIONS} {STREAMS} --force").replace("20", "200"));
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    kill_process(Pid::from_child(&late.0), Signal::CONT).unwrap();
    codes(vec![late]);
    drop(next);
    sandbox.list("out").iter().for_each(|name| drop(fs::remove_file(sandbox.path("out").join(name))));
    assert_resumes(&sandbox, 2, &[4, 5, 6]);
}

#[test]
fn a_forced_task_that_starts_after_its_step_has_succeeded_gives_nothing_up() {
    let (sandbox, args) = (sandbox(), format!("{OPTIONS} --job-name s --force --stream s -o out"));
    let tasks = start_step(&sandbox, 0, &[1, 2], &format!("assemble {args}"));
    sandbox.wait_for_members("-o out", 2);
    sandbox.run("submit -o out --stream s 0.fq");
    assert_eq!(codes(tasks), [0; 2]);
    sandbox.tasks(0, &[1, 2], &format!("assemble {args} --pause-limit 1"))[1].output().unwrap();
    sandbox.run(&format!("check {args}"));
}

#[test]
fn the_kept_reads_of_a_job_that_has_shrunk_take_a_new_host() {
    let sandbox = sandbox();
    drop(serve(&sandbox, 0, &[1, 2, 3, 4]));
    assert_eq!(run(&sandbox, 1, &[1, 2, 3], "--force --keep-state"), [0; 3]);
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    assert_eq!(run(&sandbox, 2, &[1, 2, 5], "--force"), [0; 3]);
    sandbox.assert_same("out", "expected", "with a new host");
}

#[test]
fn a_new_host_too_refuses_a_finished_out_at_once() {
    let sandbox = sandbox();
    assert_eq!(run(&sandbox, 0, &[1, 2, 3], "--keep-state"), [0; 3]);
    assert_eq!(run(&sandbox, 1, &[1, 2, 4], ""), [1; 3]);
}

#[test]
fn a_job_of_files_serves_again_on_wholly_other_hosts() {
    let sandbox = sandbox();
    drop(serve(&sandbox, 0, &[1, 2, 3]));
    let tasks = serve(&sandbox, 1, &[4, 5, 6]);
    sandbox.run("stop -o out");
    assert_eq!(codes(tasks), [0; 3]);
}

#[test]
fn a_step_that_was_killed_once_its_record_in_out_had_gone_clears_the_rest_away() {
    let sandbox = sandbox();
    assert_eq!(run(&sandbox, 0, &[1, 2], "--keep-state"), [0; 2]);
    let folders = || [1, 2].map(|host| sandbox.node_folders(&format!("host-{host}/state"))).concat();
    folders().iter().for_each(|it| edit_record(it, "stage", "Sealed"));
    fs::remove_dir_all(sandbox.path("out/state/job-*/hosts")).unwrap();
    assert_eq!((run(&sandbox, 1, &[1, 2], ""), folders()), (vec![0; 2], Vec::new()));
}

#[test]
fn so_does_a_task_that_was_killed_once_its_manifests_had_gone() {
    let sandbox = sandbox();
    let tasks = sandbox.tasks(0, &[1, 2], &format!("assemble {OPTIONS} -o out 0.fq 1.fq"));
    let start = |(mut task, host): (std::process::Command, usize)| {
        task.args(["--state-dir", &format!("host-{host}/state")]).env("LAST_UNLINK", "batches-");
        sandbox.spawn(sandbox.watch_syncs(&mut task))
    };
    for mut task in Vec::from_iter(tasks.into_iter().zip(1..).map(start)) {
        assert_eq!(task.0.wait().unwrap().code(), None);
    }
    assert_eq!(run(&sandbox, 1, &[1, 2], ""), [0; 2]);
    (1..=2).for_each(|host| assert_eq!(sandbox.list(&format!("host-{host}")), [""; 0]));
}

#[test]
fn a_task_registers_again_if_the_last_command_clears_the_rendezvous_away() {
    let (sandbox, folder) = (sandbox(), "out/state/rendezvous-1.0.0");
    let mut commands = sandbox.tasks(0, &[1, 2], &format!("assemble {OPTIONS} --pause-limit 20 -o out 0.fq"));
    let first = sandbox.spawn(&mut commands[0]);
    until("it has registered", || {
        sandbox.path(folder).exists() && sandbox.list(folder).iter().any(|it| it.starts_with("0@"))
    });
    fs::rename(sandbox.path(folder), sandbox.path("cleared")).unwrap();
    assert_eq!(codes(vec![first, sandbox.spawn(&mut commands[1])]), [0; 2]);
}

#[test]
fn a_client_may_be_given_the_state_folder_of_a_task() {
    let sandbox = sandbox();
    let _tasks = start_streams(&sandbox, 0, &[1, 2]);
    sandbox.run("submit -o out --state-dir host-1/state --timeout 20 --stream early 0.fq");
}

#[test]
fn tasks_whose_time_is_up_just_after_publishing_succeed_and_leave_no_state() {
    let sandbox = sandbox();
    let mut commands = sandbox.tasks(0, &[0, 1, 2], &format!("assemble {OPTIONS} -o out 0.fq 1.fq"));
    let start = |it| sandbox.spawn(sandbox.watch_syncs(it).env("LAST_RENAME", "/contigs.fa"));
    let mut tasks = Vec::from_iter(commands.iter_mut().map(start));
    sandbox.wait_for("out/contigs.fa", &mut tasks[0]);
    tasks.iter().for_each(|task| kill_process(Pid::from_child(&task.0), Signal::USR1).unwrap());
    assert_eq!(codes(tasks), [0; 3], "{}", sandbox.logs());
    sandbox.assert_same("out", "expected", "after the stop");
    assert!(!sandbox.path("out/state").exists(), "{:?}", sandbox.list("out/state"));
}
