//! A job that stops for its time limit saves copies of its folders in OUT. One that serves or has an open stream waits for that signal.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::{OPTIONS, STREAMS, assert_all_refuse, assert_refused, assert_resumes, sandbox, start_step, start_streams};
use crate::common::layout::{edit_record, has_batches};
use crate::common::{Running, Sandbox, codes, until};

const FILES: &str = "--pause-limit 20 -o out 0.fq 1.fq";

fn signal(tasks: &[Running]) {
    tasks.iter().for_each(|task| kill_process(Pid::from_child(&task.0), Signal::USR1).unwrap());
}

#[track_caller]
fn stop(sandbox: &Sandbox, tasks: Vec<Running>) {
    signal(&tasks);
    assert!(codes(tasks).iter().all(|&code| code == 75), "{}", sandbox.logs());
}

fn await_serving(sandbox: &Sandbox) {
    until("it serves", || sandbox.status("-o out").is_some_and(|it| it["published"] == true));
}

fn serve(sandbox: &Sandbox, hosts: &[usize], options: &str) -> Vec<Running> {
    let tasks = start_step(sandbox, 0, hosts, &format!("assemble {OPTIONS} --serve {options} {FILES}"));
    await_serving(sandbox);
    tasks
}

/// Leaves the job only its saved reads, and no result.
fn archive_files(sandbox: &Sandbox) {
    let results = sandbox.list("out").into_iter().filter(|it| it != "state").map(|it| format!("out/{it}"));
    results.chain(["0.fq".into(), "1.fq".into()]).for_each(|it| fs::remove_file(sandbox.path(&it)).unwrap());
}

fn wipe(sandbox: &Sandbox, hosts: &[usize]) {
    hosts.iter().for_each(|host| fs::remove_dir_all(sandbox.path(&format!("host-{host}"))).unwrap());
}

#[track_caller]
fn assert_finishes(sandbox: &Sandbox, step: usize, hosts: &[usize], options: &str) {
    let tasks = start_step(sandbox, step, hosts, &format!("assemble {OPTIONS} {options} {FILES}"));
    assert_eq!(codes(tasks), vec![0; hosts.len()], "{}", sandbox.logs());
    sandbox.assert_same("out", "expected", "after the stop");
}

/// Starts tasks on hosts 1 to 3. The `victims` stand still once they copy a file of batches.
fn start_to_be_cut(sandbox: &Sandbox, args: &str, victims: &[usize]) -> Vec<Running> {
    let start = |(task, mut command): (usize, Command)| {
        command.args(["--state-dir", &format!("host-{}/state", task + 1)]).env("FROZEN_WHILE", "expected");
        sandbox
            .spawn(sandbox.watch_syncs(&mut command).envs(victims.contains(&task).then_some(("FROZEN", "-batches-"))))
    };
    sandbox.tasks(0, &[1, 2, 3], &format!("assemble {OPTIONS} {args}")).into_iter().enumerate().map(start).collect()
}

/// Stops those tasks, and kills the `victims` there.
fn cut(sandbox: &Sandbox, mut tasks: Vec<Running>, victims: &[usize]) {
    signal(&tasks);
    for (node, task) in tasks.iter_mut().enumerate() {
        let names =
            || fs::read_dir(sandbox.path(&format!("out/state/job-*/node-{node}"))).into_iter().flatten().flatten();
        until("it has got as far as it will", || {
            task.0.try_wait().unwrap().is_some()
                || victims.contains(&node) && names().any(|it| it.file_name().to_string_lossy().contains("-batches-"))
        });
    }
}

#[test]
fn a_state_folder_that_is_the_one_in_out_by_another_path_keeps_its_reads() {
    let sandbox = sandbox();
    fs::create_dir(sandbox.path("out")).unwrap();
    std::os::unix::fs::symlink("out", sandbox.path("link")).unwrap();
    stop(&sandbox, serve(&sandbox, &[1, 2, 3], "--state-dir link/state"));
    archive_files(&sandbox);
    assert_finishes(&sandbox, 1, &[1, 2, 3], "--state-dir link/state");
}

#[test]
fn a_state_folder_on_any_filesystem_is_copied() {
    let sandbox = sandbox();
    let mut commands = sandbox.tasks(0, &[1, 2], &format!("assemble {OPTIONS} --serve --state-dir wiped {FILES}"));
    let tasks = Vec::from_iter(commands.iter_mut().map(|it| sandbox.spawn(sandbox.on_filesystem(it, "beegfs"))));
    await_serving(&sandbox);
    stop(&sandbox, tasks);
    fs::remove_dir_all(sandbox.path("wiped")).unwrap();
    archive_files(&sandbox);
    assert_finishes(&sandbox, 1, &[3, 4], "--state-dir wiped");
}

#[test]
fn an_open_stream_on_the_hosts_own_disks_goes_on_in_each_allocation() {
    let sandbox = sandbox();
    for (step, hosts, reads) in [(0, [1, 2, 3], "late --no-close 1.fq"), (1, [4, 5, 6], "early 0.fq")] {
        let tasks = start_streams(&sandbox, step, &hosts);
        sandbox.run(&format!("submit -o out --stream {reads}"));
        signal(&tasks);
        codes(tasks);
        wipe(&sandbox, &hosts);
    }
    assert_resumes(&sandbox, 2, &[7, 8, 9]);
}

#[test]
fn a_copy_that_an_open_stream_has_gone_beyond_does_not_stand_in_for_its_hosts() {
    let sandbox = sandbox();
    let tasks = start_streams(&sandbox, 0, &[1, 2, 3]);
    sandbox.run("submit -o out --stream late --no-close 1.fq");
    stop(&sandbox, tasks);
    assert_eq!(sandbox.node_folders("out/state").len(), 3);
    super::interrupt(&sandbox, 1, &[1, 2, 3], "0.fq");
    assert_refused(&sandbox, 2, &[4, 5, 6], "", "only older folders; resume it on n1,n2,n3 ");
    assert_resumes(&sandbox, 3, &[2, 3, 4]);
}

#[test]
fn nor_does_one_that_is_not_whole() {
    let sandbox = sandbox();
    let tasks = start_to_be_cut(&sandbox, STREAMS, &[0, 1, 2]);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    cut(&sandbox, tasks, &[0, 1, 2]);
    // As if the cut had come a moment later.
    let batches = sandbox.list("host-1/state/job-*/node-0").into_iter().find(|it| it.starts_with("batches-")).unwrap();
    let [from, to] = ["host-1", "out"].map(|it| sandbox.path(&format!("{it}/state/job-*/node-0/{batches}")));
    fs::copy(from, to).unwrap();
    assert_refused(&sandbox, 1, &[4, 5, 6], "", "no task finds any; resume it on n1,n2,n3 ");
    assert_resumes(&sandbox, 2, &[3, 4, 2]);
}

#[test]
fn a_stream_that_has_too_few_whole_copies_still_resumes_on_its_hosts() {
    let sandbox = sandbox();
    let tasks = start_to_be_cut(&sandbox, STREAMS, &[1, 2]);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    cut(&sandbox, tasks, &[1, 2]);
    let elsewhere = start_step(&sandbox, 1, &[4, 5, 6], &format!("assemble {OPTIONS} {}", STREAMS.replace("20", "4")));
    assert_eq!(codes(elsewhere), [75; 3]);
    assert!(sandbox.logs().contains("Saved reads may still be on n1,n2,n3"));
    assert_resumes(&sandbox, 2, &[1, 2, 3]);
}

/// Only host 2 comes again, and only the copy of host 1 has batches.
#[test]
fn copies_that_were_cut_short_hide_no_folder_and_leave_none_behind() {
    let sandbox = sandbox();
    let tasks = start_to_be_cut(&sandbox, &format!("--serve {FILES}"), &[1, 2]);
    await_serving(&sandbox);
    cut(&sandbox, tasks, &[1, 2]);
    assert_eq!(
        Vec::from_iter(sandbox.node_folders("out/state").iter().map(|it| has_batches(it))),
        [true, false, false]
    );
    archive_files(&sandbox);
    fs::remove_dir_all(sandbox.path("host-3")).unwrap();
    assert_finishes(&sandbox, 1, &[2, 4, 5], "");
    assert!(!sandbox.path("out/state").exists() && sandbox.list("host-2").is_empty(), "{}", sandbox.logs());
    assert!(sandbox.logs().contains("still has the job's state on n1,n3"));
}

#[test]
fn reads_that_are_kept_after_a_cut_serve_on_any_hosts_and_for_any_command() {
    let sandbox = sandbox();
    let tasks = start_to_be_cut(&sandbox, &format!("--keep-state --serve {FILES}"), &[0, 1, 2]);
    await_serving(&sandbox);
    cut(&sandbox, tasks, &[0, 1, 2]);
    assert_finishes(&sandbox, 1, &[4, 5, 6], "--keep-state --force");
    wipe(&sandbox, &[4, 5, 6]);
    ["0.fq", "1.fq"].iter().for_each(|it| fs::remove_file(sandbox.path(it)).unwrap());
    let evaluation = start_step(&sandbox, 2, &[7, 8, 9], "evaluate -t 1 --assembly out/contigs.fa -o judged 0.fq 1.fq");
    assert_eq!(codes(evaluation), [0; 3], "{}", sandbox.logs());
    assert_finishes(&sandbox, 3, &[1, 2, 3], "--force");
}

#[test]
fn the_next_sample_in_that_out_keeps_its_reads_there() {
    let sandbox = sandbox();
    let run = |step, hosts: &[usize], args: &str| {
        let mut tasks = sandbox.tasks(step, hosts, &format!("assemble {OPTIONS} {args}"));
        Vec::from_iter(tasks.iter_mut().map(|it| sandbox.spawn(it)))
    };
    let first = run(0, &[1, 2], "--serve -o out 2.fq");
    await_serving(&sandbox);
    stop(&sandbox, first);
    assert_eq!(codes(run(1, &[1, 2], &format!("--force --keep-state {FILES}"))), [0; 2]);
    wipe(&sandbox, &[1, 2]);
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    assert_eq!(codes(run(2, &[3, 4], &format!("--force {FILES}"))), [0; 2], "{}", sandbox.logs());
    sandbox.assert_same("out", "expected", "from the kept reads");
}

#[test]
fn a_job_waits_for_nodes_that_are_fetching_for_longer_than_its_pause_limit() {
    let sandbox = sandbox();
    stop(&sandbox, serve(&sandbox, &[1, 2, 3], ""));
    archive_files(&sandbox);
    sandbox.write("slow", "");
    let start = |(task, mut command): (usize, Command)| {
        command.envs((task > 0).then_some(("FROZEN", "-batches-"))).env("FROZEN_WHILE", "slow");
        sandbox.spawn(sandbox.watch_syncs(&mut command))
    };
    let commands = sandbox.tasks(1, &[4, 5, 6], &format!("assemble {OPTIONS} {}", FILES.replace("20", "8")));
    let tasks = Vec::from_iter(commands.into_iter().enumerate().map(start));
    std::thread::sleep(std::time::Duration::from_secs(18));
    fs::remove_file(sandbox.path("slow")).unwrap();
    assert_eq!(codes(tasks), [0; 3], "{}", sandbox.logs());
}

#[test]
fn an_evaluation_that_stops_leaves_the_kept_reads_with_their_assembly() {
    let sandbox = sandbox();
    assert_finishes(&sandbox, 0, &[1, 2, 3], "--keep-state");
    ["0.fq", "1.fq"].iter().for_each(|it| fs::remove_file(sandbox.path(it)).unwrap());
    let mut commands = sandbox.tasks(1, &[1, 2, 3], "evaluate -t 1 --assembly out/contigs.fa -o judged 0.fq 1.fq");
    let start = |(task, command): (usize, &mut Command)| {
        command.args(["--state-dir", &format!("host-{}/state", task + 1)]);
        sandbox.spawn(sandbox.watch_syncs(command).env("LAST_RENAME", "/spectrum.tsv"))
    };
    let mut tasks = Vec::from_iter(commands.iter_mut().enumerate().map(start));
    sandbox.wait_for("judged/spectrum.tsv", &mut tasks[0]);
    signal(&tasks);
    assert!(!codes(tasks).contains(&0), "{}", sandbox.logs());
    fs::remove_dir_all(sandbox.path("judged")).unwrap();
    assert_finishes(&sandbox, 2, &[1, 2, 3], "--force");
}

#[test]
fn a_step_of_one_task_stops_and_resumes_like_any_other() {
    let sandbox = sandbox();
    let start = |step, host: usize, more: &str| {
        let args = format!("assemble {OPTIONS} --nodes 2 --state-dir host-{host}/state {more} {FILES}");
        vec![sandbox.spawn(&mut sandbox.tasks(step, &[host], &args)[0])]
    };
    let first = start(0, 1, "--serve");
    sandbox.wait_for_members("--state-dir host-1/state", 2);
    until("it serves", || sandbox.path("out/contigs.fa").exists());
    stop(&sandbox, first);
    wipe(&sandbox, &[1]);
    archive_files(&sandbox);
    assert_eq!(codes(start(1, 2, "")), [0], "{}", sandbox.logs());
    sandbox.assert_same("out", "expected", "after the stop");
    assert!(!sandbox.path("out/state").exists() && sandbox.list("host-2").is_empty());
}

/// Starts the job with two streams as the only task of a step, and gives how to reach it.
fn start_alone(sandbox: &Sandbox, host: usize) -> (Vec<Running>, String) {
    let contact = format!("--state-dir host-{host}/state");
    let args = format!("assemble {OPTIONS} --nodes 2 --host n{host} {contact} {STREAMS}");
    (vec![sandbox.spawn(&mut sandbox.tasks(0, &[host], &args)[0])], contact)
}

fn crash(sandbox: &Sandbox, job: Vec<Running>) {
    drop(job);
    until("its nodes to die", || sandbox.processes().is_empty());
}

#[track_caller]
fn assert_finishes_alone(sandbox: &Sandbox, host: usize) {
    let (job, contact) = start_alone(sandbox, host);
    sandbox.wait_for_members(&contact, 2);
    sandbox.run(&format!("submit {contact} --stream late 1.fq"));
    assert_eq!(codes(job), [0], "{}", sandbox.logs());
    sandbox.assert_same("out", "expected", "on one host");
}

/// Of two jobs of one generation, that with the greater id would be taken.
#[test]
fn an_older_job_on_its_host_does_not_displace_the_one_that_has_stopped() {
    let sandbox = sandbox();
    let (older, contact) = start_alone(&sandbox, 1);
    sandbox.wait_for_members(&contact, 2);
    crash(&sandbox, older);
    let folder = sandbox.node_folders("host-1/state")[0].parent().unwrap().to_owned();
    fs::rename(&folder, folder.with_file_name(format!("job-{:x}", u64::MAX))).unwrap();
    let (job, contact) = start_alone(&sandbox, 2);
    sandbox.run(&format!("submit {contact} --stream early 0.fq"));
    stop(&sandbox, job);
    assert_finishes_alone(&sandbox, 1);
}

#[test]
fn a_local_job_whose_stream_has_gone_on_since_its_stop_resumes_only_there() {
    let sandbox = sandbox();
    let (job, contact) = start_alone(&sandbox, 1);
    sandbox.run(&format!("submit {contact} --stream late --no-close 1.fq"));
    stop(&sandbox, job);
    let (job, contact) = start_alone(&sandbox, 2);
    sandbox.run(&format!("submit {contact} --stream early 0.fq"));
    crash(&sandbox, job);
    [1, 3].into_iter().for_each(|host| assert_all_refuse(&sandbox, start_alone(&sandbox, host).0, "resume it on n2 "));
    let (job, contact) = start_alone(&sandbox, 2);
    sandbox.wait_for_members(&contact, 2);
    signal(&job);
    codes(job);
    assert_finishes_alone(&sandbox, 3);
}

#[test]
fn a_fetch_into_a_shared_folder_that_is_cut_short_is_done_again() {
    let (sandbox, args) = (sandbox(), format!("assemble {OPTIONS} {STREAMS} --state-dir shared"));
    let first = start_step(&sandbox, 0, &[1, 2, 3], &args);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    stop(&sandbox, first);
    // A fetch makes new folders, and gives them their manifests last.
    for (node, folder) in sandbox.node_folders("shared").iter().enumerate() {
        ["manifest-0", "manifest-1"].iter().for_each(|it| fs::remove_file(folder.join(it)).unwrap());
        edit_record(folder, "copy", node);
    }
    let second = start_step(&sandbox, 1, &[1, 2, 3], &args);
    sandbox.run("submit -o out --timeout 30 --stream late 1.fq");
    assert_eq!(codes(second), [0; 3], "{}", sandbox.logs());
    sandbox.assert_same("out", "expected", "after the cut");
}

#[test]
fn one_task_goes_on_with_the_job_of_several() {
    let sandbox = sandbox();
    stop(&sandbox, serve(&sandbox, &[1, 2, 3], ""));
    let job = sandbox.node_folders("out/state")[0].parent().unwrap().file_name().unwrap().to_owned();
    let task = start_step(&sandbox, 1, &[4], &format!("assemble {OPTIONS} --serve {FILES}"));
    await_serving(&sandbox);
    assert!(has_batches(&sandbox.path("host-4/state").join(job).join("node-0")), "{}", sandbox.logs());
    sandbox.run("stop -o out");
    assert_eq!(codes(task), [0]);
    assert!(!sandbox.path("out/state").exists(), "{}", sandbox.logs());
}

#[test]
fn a_job_that_cannot_go_on_with_a_stopped_one_says_so_and_clears_that_away() {
    for out in ["out", "moved"] {
        let sandbox = sandbox();
        stop(&sandbox, serve(&sandbox, &[1, 2, 3], ""));
        fs::rename(sandbox.path("out"), sandbox.path(out)).unwrap();
        let args = format!("assemble {OPTIONS} --force -o {out} 0.fq 1.fq");
        let tasks = if out == "out" { vec![sandbox.start(&args)] } else { start_step(&sandbox, 1, &[4, 5], &args) };
        assert!(codes(tasks).iter().all(|&code| code == 0));
        assert!(sandbox.logs().contains("this one replaces it"), "{}", sandbox.logs());
        assert!(sandbox.node_folders(&format!("{out}/state")).is_empty(), "{}", sandbox.logs());
    }
}

#[test]
fn a_job_whose_out_has_no_room_for_its_state_says_so_at_once_and_fills_nothing() {
    let sandbox = Sandbox::new();
    sandbox.simulate("--genome-size 20k --coverage 400");
    sandbox.run_with_own_mounts(
        r#"mkdir out && mount -t tmpfs -o size=2M tmpfs out || exit
        job="assemble -k 31 --min-count 9 --unitigs -t 2 --nodes 2 -o out --state-dir host reads/*.fq"
        SLURM_STEP_ID=0 "$0" $job --serve 2> first.log &
        until [ -e out/contigs.fa ] || ! kill -0 $!; do sleep 0.1; done
        kill -USR1 $!; wait $!; echo $? > code; find out -name 'batches-*' > copies
        thresh $job --force && touch resumed"#,
    );
    let log = sandbox.read("first.log");
    assert!(log.contains("if this job meets its time limit") && log.contains("cannot copy its state"), "{log}");
    assert_eq!((&*sandbox.read("code"), &*sandbox.read("copies")), ("1\n", ""));
    assert!(sandbox.path("resumed").exists(), "{}", sandbox.logs());
}

/// Slurm sends the signal to the program that feeds the pipe too.
#[test]
fn a_pipe_that_ends_with_the_time_is_not_taken_for_whole() {
    let (sandbox, args) = (sandbox(), format!("assemble {OPTIONS} --nodes 2 --batch-size 1K -o out /dev/stdin"));
    let mut job = sandbox.spawn(sandbox.command(&args).stdin(Stdio::piped()));
    let mut pipe = job.0.stdin.take().unwrap();
    pipe.write_all(sandbox.read("0.fq").as_bytes()).unwrap();
    until("it has saved some", || sandbox.node_folders("out/state").iter().any(|it| has_batches(it)));
    kill_process(Pid::from_child(&job.0), Signal::USR1).unwrap();
    drop(pipe);
    assert_eq!(codes(vec![job]), [75]);
    sandbox.write("both.fq", sandbox.read("0.fq") + &sandbox.read("1.fq"));
    let mut job = sandbox.spawn(sandbox.command(&args).stdin(Stdio::piped()));
    job.0.stdin.take().unwrap().write_all(sandbox.read("both.fq").as_bytes()).unwrap();
    assert_eq!(codes(vec![job]), [0], "{}", sandbox.logs());
    sandbox.assert_same("out", "expected", "from the whole pipe");
}
