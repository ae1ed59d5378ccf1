//! Tasks that come late, leave early or see less than the others cost their job nothing.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use super::{OPTIONS, STREAMS, interrupt, sandbox, start_step, start_streams};
use crate::common::{Running, Sandbox, codes, until};

fn start(sandbox: &Sandbox, tasks: &mut [Command]) -> Vec<Running> {
    tasks.iter_mut().map(|task| sandbox.spawn(task)).collect()
}

fn signal(task: &Running, signal: Signal) {
    kill_process(Pid::from_child(&task.0), signal).unwrap();
}

fn await_registration(sandbox: &Sandbox, step: usize, task: usize) {
    until("a task to register", || {
        let entries = fs::read_dir(sandbox.path(&format!("out/state/rendezvous-1.0.{step}"))).into_iter().flatten();
        entries.flatten().any(|it| it.file_name().to_string_lossy().starts_with(&format!("{task}@")))
    });
}

#[test]
fn a_task_that_starts_after_its_job_has_ended_succeeds_with_it() {
    for force in ["", "--force"] {
        let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} --pause-limit 20 {force} -o out 0.fq 1.fq"));
        let mut tasks = sandbox.tasks(0, &[1, 2, 3], &command);
        assert_eq!(codes(start(&sandbox, &mut tasks[..2])), [0; 2]);
        assert_eq!(codes(start(&sandbox, &mut tasks[2..])), [0]);
        assert!(!sandbox.path("out/state").exists());
        if force.is_empty() {
            assert_eq!(codes(start(&sandbox, &mut tasks[..1])), [1], "this one has seen the job");
            assert_eq!(codes(start(&sandbox, &mut sandbox.tasks(1, &[1, 2, 3], &command)[2..])), [1]);
            assert_eq!(codes(vec![sandbox.spawn(tasks[2].arg("2.fq"))]), [1]);
        }
    }
}

#[test]
fn so_does_one_of_a_stream_without_a_name_unless_it_has_run_another_command() {
    for force in ["", "--force"] {
        let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} --pause-limit 10 {force} --stream s -o out"));
        let mut tasks = sandbox.tasks(0, &[1, 2, 3], &command);
        let first = start(&sandbox, &mut tasks[..2]);
        sandbox.wait_for_members("-o out", 2);
        sandbox.run("submit -o out --stream s 0.fq");
        assert_eq!(codes(first), [0; 2]);
        let run_late = |script: &str| {
            let (mut shell, task) = (Command::new("sh"), &tasks[2]);
            shell.args(["-c", &format!("export SLURM_TASK_PID=$$; {script}"), "sh"]).arg(task.get_program());
            shell.args(task.get_args()).envs(task.get_envs().filter_map(|(name, value)| Some((name, value?))));
            codes(vec![sandbox.spawn(shell.current_dir(sandbox.path("")))])[0]
        };
        if force.is_empty() {
            assert_eq!([r#"env true; exec "$@""#, r#""$@"; exit $?"#].map(run_late), [1, 1]);
        }
        assert_eq!(run_late(r#"exec "$@""#), 0);
    }
}

#[test]
fn a_task_that_joins_as_the_others_leave_succeeds_with_them() {
    joins_as_the_others_leave("--job-name s");
}

#[test]
fn so_does_one_of_a_job_without_a_name() {
    joins_as_the_others_leave("");
}

fn joins_as_the_others_leave(name: &str) {
    let sandbox = sandbox();
    let command = format!("assemble {OPTIONS} {name} --pause-limit 10 --stream s -o out");
    let (mut tasks, folder) = (sandbox.tasks(0, &[1, 2, 3], &command), sandbox.path("out/state"));
    let first = start(&sandbox, &mut tasks[..2]);
    sandbox.wait_for_members("-o out", 2);
    first.iter().for_each(|task| signal(task, Signal::STOP));
    let late = sandbox.spawn(&mut tasks[2]);
    until("it has its folder", || {
        sandbox.node_folders("out/state").iter().any(|it| it.ends_with("node-2") && it.join("pid").exists())
    });
    signal(&late, Signal::STOP);
    first.iter().for_each(|task| signal(task, Signal::CONT));
    sandbox.run("submit -o out --stream s 0.fq");
    assert_eq!(codes(first), [0; 2]);
    signal(&late, Signal::CONT);
    assert_eq!(codes(vec![late]), [0]);
    assert!(!folder.exists());
}

/// A new job would begin without it after half of the pause limit.
#[test]
fn a_job_with_a_stream_is_not_resumed_without_a_task_that_comes_within_the_pause_limit() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[0, 1, 2], "0.fq");
    let mut tasks = sandbox.tasks(1, &[0, 1, 2], &format!("assemble {OPTIONS} {}", STREAMS.replace("20", "100")));
    for (host, task) in tasks.iter_mut().enumerate() {
        task.args(["--state-dir", &format!("host-{host}/state")]);
    }
    let mut running = start(&sandbox, &mut tasks[..2]);
    (0..2).for_each(|task| await_registration(&sandbox, 1, task));
    let mut new_job = sandbox.tasks(2, &[3, 4, 5], &format!("assemble {OPTIONS} --pause-limit 100 -o other 0.fq"));
    assert_eq!(codes(start(&sandbox, &mut new_job[..2])), [0; 2]);
    sandbox.status("-o out");
    running.extend(start(&sandbox, &mut tasks[2..]));
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(running), [0; 3]);
    sandbox.assert_same("out", "expected", "with a late task");
}

#[test]
fn a_task_that_wakes_leaves_the_rendezvous_of_the_next_job() {
    for next_step in [0, 1] {
        let sandbox = sandbox();
        let mut tasks = start_streams(&sandbox, 0, &[1, 2, 3]);
        let frozen = tasks.pop().unwrap();
        signal(&frozen, Signal::STOP);
        ["early 0.fq", "late 1.fq"].iter().for_each(|it| drop(sandbox.run(&format!("submit -o out --stream {it}"))));
        assert_eq!(codes(tasks), [0; 2]);
        let mut next = sandbox.tasks(next_step, &[4, 5], &format!("assemble {OPTIONS} --force -o out 2.fq"));
        let waiting = sandbox.spawn(&mut next[0]);
        await_registration(&sandbox, next_step, 0);
        signal(&waiting, Signal::STOP);
        signal(&frozen, Signal::CONT);
        codes(vec![frozen]);
        assert!(sandbox.path(&format!("out/state/rendezvous-1.0.{next_step}")).exists());
        signal(&waiting, Signal::CONT);
        assert_eq!(codes(vec![waiting, sandbox.spawn(&mut next[1])]), [0; 2]);
    }
}

/// The example script would take the job for over.
#[test]
fn a_task_that_gives_up_alone_leaves_the_rendezvous() {
    let sandbox = sandbox();
    let mut tasks = start_step(&sandbox, 0, &[1, 2, 3], &format!("assemble {OPTIONS} {}", STREAMS.replace("20", "8")));
    sandbox.wait_for_members("-o out", 3);
    tasks[..2].iter().for_each(|task| signal(task, Signal::STOP));
    assert_eq!(codes(tasks.split_off(2)), [75]);
    assert!(sandbox.path("out/state/rendezvous-1.0.0/peer-list").exists());
}

#[test]
fn the_refusal_of_one_command_is_not_that_of_the_next_in_its_step() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 2, 3], "0.fq");
    super::assert_refused(&sandbox, 1, &[1, 2, 3], "--force 2.fq", "began with other inputs");
    super::assert_resumes(&sandbox, 1, &[1, 2, 3]);
}

/// The last task to come draws up the list.
#[test]
fn a_host_without_the_reads_does_not_decide_for_those_that_see_them() {
    let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} --force -o out 0.fq 1.fq"));
    let first = start(&sandbox, &mut sandbox.tasks(0, &[1, 2, 3], &format!("{command} --serve")));
    sandbox.wait_for_members("-o out", 3);
    drop(first);
    let mut tasks = sandbox.tasks(1, &[4, 5, 6], &command);
    let sound = start(&sandbox, &mut tasks[..2]);
    (0..2).for_each(|task| await_registration(&sandbox, 1, task));
    sound.iter().for_each(|task| signal(task, Signal::STOP));
    fs::rename(sandbox.path("0.fq"), sandbox.path("hidden")).unwrap();
    codes(start(&sandbox, &mut tasks[2..]));
    fs::rename(sandbox.path("hidden"), sandbox.path("0.fq")).unwrap();
    sound.iter().for_each(|task| signal(task, Signal::CONT));
    assert_eq!(codes(sound), [0; 2]);
    sandbox.assert_same("out", "expected", "without that host");
}

#[test]
fn a_new_host_that_misses_the_record_does_not_begin_a_job_for_those_that_see_it() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[0, 1, 2], "0.fq");
    let mut tasks = sandbox.tasks(1, &[0, 1, 3], &format!("assemble {OPTIONS} {STREAMS}"));
    for (host, task) in [0, 1, 3].iter().zip(&mut tasks) {
        task.args(["--state-dir", &format!("host-{host}/state")]);
    }
    let mut running = start(&sandbox, &mut tasks[..2]);
    (0..2).for_each(|task| await_registration(&sandbox, 1, task));
    running.iter().for_each(|task| signal(task, Signal::STOP));
    let record = sandbox.path("out/state/job-*/hosts");
    fs::rename(&record, sandbox.path("hidden")).unwrap();
    running.extend(start(&sandbox, &mut tasks[2..]));
    await_registration(&sandbox, 1, 2);
    fs::rename(sandbox.path("hidden"), record).unwrap();
    sandbox.status("-o out");
    running.iter().for_each(|task| signal(task, Signal::CONT));
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(running), [0; 3]);
    sandbox.assert_same("out", "expected", "with the acknowledged reads");
}

#[test]
fn samples_that_run_at_the_same_time_may_share_a_state_folder() {
    let sandbox = sandbox();
    let command = format!("assemble {OPTIONS} --pause-limit 30 --state-dir scratch");
    let first = start_step(&sandbox, 0, &[1, 2, 3], &format!("{command} --serve --stream s -o first 0.fq"));
    sandbox.wait_for_members("-o first", 3);
    sandbox.run("submit -o first --stream s 1.fq");
    let folders = sandbox.node_folders("scratch");
    assert_eq!(codes(start_step(&sandbox, 1, &[1, 2, 3], &format!("{command} -o second 0.fq 1.fq"))), [0; 3]);
    assert_eq!(sandbox.node_folders("scratch"), folders);
    until("it serves", || sandbox.status("-o first").is_some_and(|it| it["published"] == true));
    sandbox.run("stop -o first");
    assert_eq!(codes(first), [0; 3]);
    ["first", "second"].iter().for_each(|out| sandbox.assert_same(out, "expected", "beside another sample"));
    assert_eq!(sandbox.node_folders("scratch").len(), 0);
}

#[test]
fn tasks_that_cannot_start_tell_the_others_why() {
    let sandbox = sandbox();
    for (step, hosts, expected) in [(0, &[1, 2][..], &[1, 1][..]), (0, &[1, 2, 3], &[1, 0, 0])] {
        let mut tasks = sandbox.tasks(step, hosts, &format!("assemble {OPTIONS} --pause-limit 60 -o out 0.fq 1.fq"));
        tasks[0].args(["--state-dir", "2.fq/state"]);
        assert_eq!(codes(start(&sandbox, &mut tasks)), expected);
    }
    assert!(sandbox.read("process-01.log").contains("1 of 2 tasks cannot start; on n1: cannot make"));
    sandbox.assert_same("out", "expected", "without the task that cannot start");
}
