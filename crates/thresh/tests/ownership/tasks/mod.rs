//! The tasks of `srun`, started by hand with the environment that Slurm gives them.

mod kept_reads;
mod later_steps;
mod lost_out;
mod meeting;
mod sick_scratch;
mod sites;
mod step_memory;
mod time_limit;

use std::fs;
use std::process::Command;

use crate::common::layout::{edit_record, has_batches};
use crate::common::{Running, Sandbox, codes, until};

const OPTIONS: &str = "-k 31 --min-count 1 --unitigs -t 1";
const STREAMS: &str = "--job-name sample --stream early --stream late --batch-size 1K --pause-limit 20 -o out";

/// Each host keeps its state on its own disk, unless the command names a folder for all.
fn start_step(sandbox: &Sandbox, step: usize, hosts: &[usize], args: &str) -> Vec<Running> {
    let start = |(mut task, host): (Command, _)| {
        if !args.contains("--state-dir") {
            task.args(["--state-dir", &format!("host-{host}/state")]);
        }
        sandbox.spawn(sandbox.watch_syncs(&mut task))
    };
    sandbox.tasks(step, hosts, args).into_iter().zip(hosts).map(start).collect()
}

fn run_step(sandbox: &Sandbox, step: usize, args: &str) {
    assert_eq!(codes(start_step(sandbox, step, &[0; 3], &format!("assemble {OPTIONS} {args}"))), [0; 3]);
}

/// Has `0.fq`, `1.fq` and `2.fq`, and what the first two assemble to in `expected`.
fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(3);
    sandbox.run(&format!("reference {OPTIONS} -o expected 0.fq 1.fq"));
    sandbox
}

/// Starts the job that has two streams, and waits for its team.
fn start_streams(sandbox: &Sandbox, step: usize, hosts: &[usize]) -> Vec<Running> {
    let tasks = start_step(sandbox, step, hosts, &format!("assemble {OPTIONS} {STREAMS}"));
    sandbox.wait_for_members("-o out", hosts.len());
    tasks
}

/// Leaves that job killed, with these reads acknowledged and closed as its first stream.
fn interrupt(sandbox: &Sandbox, step: usize, hosts: &[usize], reads: &str) {
    let _tasks = start_streams(sandbox, step, hosts);
    sandbox.run(&format!("submit -o out --stream early {reads}"));
}

#[track_caller]
fn assert_resumes(sandbox: &Sandbox, step: usize, hosts: &[usize]) {
    let tasks = start_streams(sandbox, step, hosts);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), vec![0; hosts.len()]);
    sandbox.assert_same("out", "expected", "after the requeue");
    assert!(!sandbox.path("out/state").exists());
}

#[track_caller]
fn assert_refused(sandbox: &Sandbox, step: usize, hosts: &[usize], args: &str, words: &str) {
    let tasks = start_step(sandbox, step, hosts, &format!("assemble {OPTIONS} {STREAMS} {args}"));
    assert_all_refuse(sandbox, tasks, words);
}

/// A job that is not refused waits for a client, so this does not wait for it to end.
#[track_caller]
fn assert_all_refuse(sandbox: &Sandbox, mut tasks: Vec<Running>, words: &str) {
    until("the refusal", || tasks.iter_mut().all(|task| task.0.try_wait().unwrap().is_some()));
    assert!(codes(tasks).iter().all(|&code| code == 1));
    let last = sandbox.list("").into_iter().filter(|name| name.starts_with("process-")).max().unwrap();
    assert!(sandbox.read(&last).contains(words), "{}", sandbox.read(&last));
}

#[test]
fn a_job_that_is_requeued_on_shifted_hosts_finds_its_acknowledged_reads() {
    for (before, after) in [(&[1, 2, 3][..], &[2, 3, 4][..]), (&[1, 1, 2, 2, 3, 3], &[2, 2, 3, 3, 4, 4])] {
        let sandbox = sandbox();
        interrupt(&sandbox, 0, before, "0.fq");
        assert_resumes(&sandbox, 1, after);
        after.iter().for_each(|host| assert_eq!(sandbox.list(&format!("host-{host}")), [""; 0]));
    }
}

#[test]
fn a_job_that_is_requeued_on_more_hosts_finds_its_acknowledged_reads() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[5, 6, 7], "0.fq");
    assert_resumes(&sandbox, 1, &[1, 2, 3, 4, 6, 7, 8]);
}

#[test]
fn a_job_of_files_resumes_on_more_fewer_or_other_hosts() {
    let sandbox = sandbox();
    let command = format!("assemble {OPTIONS} --job-name sample --serve --force -o out 0.fq 1.fq");
    let mut last_epoch = None;
    for (step, hosts) in [&[1, 2, 3, 4][..], &[1, 2, 3, 4, 5, 6], &[5, 2, 7, 8], &[2, 9]].into_iter().enumerate() {
        let _tasks = Vec::from_iter(
            sandbox.tasks(step, hosts, &command).iter_mut().map(|it| sandbox.spawn(sandbox.watch_syncs(it))),
        );
        let epoch = sandbox.wait_for_members("-o out", hosts.len())["epoch"].as_u64();
        assert!(epoch > std::mem::replace(&mut last_epoch, epoch), "it has begun again on {hosts:?}");
        until("it serves", || sandbox.status("-o out").is_some_and(|it| it["published"] == true));
        sandbox.assert_same("out", "expected", "after the requeue");
    }
}

#[test]
fn a_task_that_starts_late_joins_the_team() {
    let sandbox = sandbox();
    let mut commands = sandbox.tasks(0, &[1, 2, 3, 4], &format!("assemble {OPTIONS} {STREAMS}"));
    let mut late = commands.remove(1);
    let mut tasks = Vec::from_iter(commands.iter_mut().map(|task| sandbox.spawn(task)));
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    tasks.push(sandbox.spawn(&mut late));
    sandbox.wait_for_members("-o out", 4);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 4]);
    sandbox.assert_same("out", "expected", "with a late task");
    assert_eq!(sandbox.list("host-2"), [""; 0]);
}

#[test]
fn acknowledged_reads_outlive_a_switch_of_slurms_topology() {
    let sandbox = sandbox();
    let start = |(task, mut command): (usize, Command)| {
        command.env("SLURM_TOPOLOGY_ADDR", format!("core.leaf{}.n{task}", task / 2));
        sandbox.spawn(command.env("SLURM_TOPOLOGY_ADDR_PATTERN", "switch.switch.node"))
    };
    let commands = sandbox.tasks(0, &[0, 1, 2, 3, 4, 5], &format!("assemble {OPTIONS} {STREAMS}"));
    let mut tasks = Vec::from_iter(commands.into_iter().enumerate().map(start));
    sandbox.wait_for_members("-o out", 6);
    sandbox.run("submit -o out --stream early 0.fq");
    tasks[..2].iter_mut().for_each(|task| task.0.kill().unwrap());
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks.split_off(2)), [0; 4]);
    sandbox.assert_same("out", "expected", "without the first rack");
}

/// Hosts 1 and 4 have both been the same node, and the last attempt needs what each has saved.
#[test]
fn a_host_and_the_one_that_stood_in_for_it_both_bring_their_reads() {
    let sandbox = sandbox();
    drop(start_streams(&sandbox, 0, &[1, 2, 3]));
    interrupt(&sandbox, 1, &[2, 3, 4], "0.fq");
    assert_resumes(&sandbox, 2, &[1, 4, 3]);
}

#[test]
fn hosts_that_a_job_has_left_behind_do_not_resume_it_by_themselves() {
    let sandbox = sandbox();
    drop(start_streams(&sandbox, 0, &[1, 2]));
    interrupt(&sandbox, 1, &[2, 3], "0.fq");
    assert_refused(&sandbox, 2, &[1, 4], "", "only older folders; resume it on n2,n3 ");
    assert_resumes(&sandbox, 3, &[1, 3]);
}

#[test]
fn nor_does_a_host_that_was_lost_within_the_last_step() {
    let sandbox = sandbox();
    let mut tasks = start_streams(&sandbox, 0, &[1, 2, 3]);
    sandbox.run("submit -o out --stream late --no-close 1.fq");
    drop(tasks.pop());
    sandbox.run("submit -o out --stream early 0.fq");
    drop(tasks);
    assert_refused(&sandbox, 1, &[3, 4, 5], "", "only older folders; resume it on n1,n2 ");
    assert_resumes(&sandbox, 2, &[2, 3, 4]);
}

#[test]
fn a_host_that_has_had_more_tasks_goes_on_from_its_latest_folder() {
    for (first, second, third) in [(&[3, 3][..], &[3, 4][..], &[1, 3][..]), (&[3, 3, 4], &[3, 4, 5], &[1, 3, 4])] {
        let sandbox = sandbox();
        drop(start_streams(&sandbox, 0, first));
        interrupt(&sandbox, 1, second, "0.fq");
        assert_resumes(&sandbox, 2, third);
    }
}

#[test]
fn its_older_folder_does_not_stand_in_for_that() {
    let sandbox = sandbox();
    drop(start_streams(&sandbox, 0, &[3, 3]));
    interrupt(&sandbox, 1, &[3, 4], "0.fq");
    fs::remove_dir_all(sandbox.path("host-3/state/job-*/node-0")).unwrap();
    assert_refused(&sandbox, 2, &[1, 3], "", "only older folders; resume it on n3,n4 ");
    assert_resumes(&sandbox, 3, &[3, 4]);
}

/// Host 1 has an older folder of the same node as host 3's latest, and host 3 has an older one of the other node.
#[test]
fn nor_does_it_if_another_host_brings_a_folder_of_the_same_node() {
    let sandbox = sandbox();
    drop(start_streams(&sandbox, 0, &[3, 3]));
    for (step, hosts) in [(1, [3, 4]), (2, [1, 4])] {
        let _tasks = start_streams(&sandbox, step, &hosts);
        sandbox.run("submit -o out --stream late --no-close 1.fq");
    }
    interrupt(&sandbox, 3, &[3, 4], "0.fq");
    assert_resumes(&sandbox, 4, &[1, 3]);
}

/// Tasks that are cancelled end moments apart, so one may note itself in a team that goes no further.
#[test]
fn a_team_that_only_one_member_has_begun_leaves_no_host_behind() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 2, 3], "0.fq");
    let home = "out/state/job-*/hosts";
    let note =
        sandbox.list(home).into_iter().filter(|it| it.starts_with("member@") && it.contains("@n1+")).max().unwrap();
    let mut numbers = Vec::from_iter(note.split('-'));
    numbers[1] = "999000000000";
    fs::copy(sandbox.path(home).join(&note), sandbox.path(home).join(numbers.join("-"))).unwrap();
    assert_resumes(&sandbox, 1, &[2, 3, 4]);
}

#[test]
fn a_mistaken_command_costs_a_job_of_srun_no_acknowledged_reads() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 2, 3], "0.fq");
    assert_refused(&sandbox, 1, &[1, 2], "", "began with 3 tasks");
    assert_refused(&sandbox, 2, &[1, 2, 3], "--state-dir elsewhere", "with the --state-dir or TMPDIR that it had");
    assert_refused(&sandbox, 3, &[1, 2, 3], "--force 2.fq", "began with other inputs");
    assert_resumes(&sandbox, 4, &[1, 2, 3]);
}

#[test]
fn a_local_command_that_is_refused_leaves_a_job_of_srun_resumable() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 2, 3], "0.fq");
    assert!(
        sandbox.fail(&format!("assemble {OPTIONS} --job-name sample -o out --memory 10M 2.fq")).contains("--memory")
    );
    assert_resumes(&sandbox, 1, &[1, 2, 3]);
}

#[test]
fn a_job_resumes_if_its_out_was_moved_away_for_another_sample_and_back() {
    let sandbox = sandbox();
    let rename = |from, to| fs::rename(sandbox.path(from), sandbox.path(to)).unwrap();
    interrupt(&sandbox, 0, &[1, 2, 3], "0.fq");
    rename("out", "aside");
    let tasks = start_streams(&sandbox, 1, &[1, 2, 3]);
    ["early", "late"].iter().for_each(|stream| drop(sandbox.run(&format!("submit -o out --stream {stream} 2.fq"))));
    assert_eq!(codes(tasks), [0; 3]);
    rename("out", "other");
    rename("aside", "out");
    assert_resumes(&sandbox, 2, &[1, 2, 3]);
}

/// On one machine, two hosts can see other reads only under other paths.
#[test]
fn a_host_that_sees_other_reads_than_the_first_fails_the_whole_job() {
    let sandbox = sandbox();
    let tasks = sandbox.tasks(0, &[0, 0, 1, 1], &format!("assemble {OPTIONS} -o out")).into_iter().zip([0, 0, 1, 1]);
    let tasks = tasks.map(|(mut task, host)| sandbox.spawn(task.arg(format!("{host}.fq"))));
    assert_eq!(codes(tasks.collect()), [1; 4]);
    assert!(!sandbox.path("out/contigs.fa").exists());
    let first = sandbox.list("").into_iter().filter(|name| name.starts_with("process-")).min().unwrap();
    assert!(sandbox.read(&first).contains("all hosts must see the same files"), "{}", sandbox.read(&first));
}

#[test]
fn a_job_of_srun_resumes_after_a_power_cut() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 2, 3], "0.fq");
    ["host-1", "host-2", "host-3", "out"].iter().for_each(|folder| sandbox.empty_unsynced_files(folder));
    assert_resumes(&sandbox, 1, &[1, 2, 3]);
}

#[test]
fn a_requeued_job_does_not_return_to_the_reads_of_one_that_was_abandoned() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 2, 3], "2.fq");
    assert_refused(&sandbox, 1, &[4, 5, 6], "", "resume it on n1,n2,n3");
    fs::remove_dir_all(sandbox.path("out/state")).unwrap();
    interrupt(&sandbox, 2, &[4, 5, 6], "0.fq");
    assert_refused(&sandbox, 3, &[1, 2, 3], "", "resume it on n4,n5,n6");
    assert_resumes(&sandbox, 4, &[1, 5, 6]);
    let scratch = format!("host-1/{}", sandbox.list("host-1")[0]);
    assert!(sandbox.node_folders(&scratch).iter().any(|it| has_batches(it)), "the other reads are gone");
}

#[test]
fn a_new_host_joins_a_job_whose_saved_files_are_gone() {
    let sandbox = sandbox();
    let command = format!("assemble {OPTIONS} --job-name sample --stream s --keep-state --use-saved-pipes -o out 0.fq");
    let tasks = start_step(&sandbox, 0, &[1, 2, 3], &command);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream s 1.fq");
    assert_eq!(codes(tasks), [0; 3]);
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    let command = format!("{command} --force --pause-limit 20");
    assert_eq!(codes(start_step(&sandbox, 1, &[2, 3, 4], &command)), [0; 3]);
    sandbox.assert_same("out", "expected", "with a new host");
}

#[test]
fn no_new_job_begins_beside_a_job_of_srun_with_its_name_and_a_stream() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 2, 3], "0.fq");
    let command = format!("assemble {OPTIONS} {STREAMS}");
    let remedy = format!("with 3 tasks and `-o {}`", sandbox.path("out").canonicalize().unwrap().display());
    assert_all_refuse(&sandbox, vec![sandbox.start(&format!("{command} --nodes 2").replace("-t 1", "-t 2"))], &remedy);
    let respelt = command.replace("-o out", "--force -o expected/../out");
    assert_all_refuse(&sandbox, start_step(&sandbox, 1, &[1, 2, 3], &respelt), &remedy);
    assert_resumes(&sandbox, 2, &[1, 2, 3]);
}

#[test]
fn no_new_job_begins_beside_a_record_of_a_later_format() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 2, 3], "2.fq");
    sandbox.write("out/state/job-*/hosts/record.json", r#"{"format":3}"#);
    assert_refused(&sandbox, 1, &[4, 5, 6], "", "a later version");
    assert_refused(&sandbox, 2, &[4, 5, 6], "--force", "a later version");
}

#[test]
fn srun_begins_no_new_job_beside_a_local_one_with_its_name_and_a_stream() {
    let sandbox = sandbox();
    let local = sandbox.start(&format!("assemble {OPTIONS} {STREAMS} --nodes 2").replace("-t 1", "-t 2"));
    sandbox.wait_for_members("-o out", 2);
    sandbox.run("submit -o out --stream early 0.fq");
    drop(local);
    until("its nodes to die", || sandbox.processes().is_empty());
    assert_refused(&sandbox, 0, &[1, 2, 3], "", "began on one machine");
}

#[test]
fn a_job_that_has_shrunk_to_one_host_does_not_go_on_with_two_of_its_folders_unread() {
    let sandbox = sandbox();
    drop(start_streams(&sandbox, 0, &[5, 6, 6]));
    interrupt(&sandbox, 1, &[6, 6, 6], "0.fq");
    assert_refused(&sandbox, 2, &[2, 3, 6], "", "no task is left to read");
    assert_resumes(&sandbox, 3, &[2, 6, 6]);
}

/// That team may not have made up for the copies of the task that died first.
#[test]
fn a_folder_of_that_one_host_counts_as_unread_though_the_last_team_was_without_it() {
    let sandbox = sandbox();
    drop(start_streams(&sandbox, 0, &[5, 6, 6]));
    let mut tasks = start_streams(&sandbox, 1, &[6, 6, 6]);
    sandbox.run("submit -o out --stream early 0.fq");
    tasks.remove(0);
    sandbox.wait_for_members("-o out", 2);
    drop(tasks);
    assert_refused(&sandbox, 2, &[2, 3, 6], "", "no task is left to read");
    assert_resumes(&sandbox, 3, &[2, 6, 6]);
}

#[test]
fn a_job_whose_tasks_are_spread_otherwise_is_refused_unless_only_one_host_has_too_few() {
    let sandbox = sandbox();
    interrupt(&sandbox, 0, &[1, 1, 2, 2], "0.fq");
    assert_refused(&sandbox, 1, &[1, 2, 3, 4], "", "no task is left to read");
    assert_refused(&sandbox, 2, &[1, 3, 3, 4], "", "no task is left to read");
    // The folder that this leaves unread is not missed later either.
    drop(start_streams(&sandbox, 3, &[1, 1, 2, 3]));
    let tasks = start_streams(&sandbox, 4, &[1, 1, 2, 3]);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 4]);
    sandbox.assert_same("out", "expected", "with other tasks");
}

/// The job does not wait for that folder, since its streams are closed. A second restart, at which the folder can be read, changes nothing.
#[test]
fn a_folder_that_could_not_be_read_outlasts_the_success_of_srun_and_of_a_local_job() {
    for (is_local, is_restarted) in [(false, false), (true, false), (false, true)] {
        let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} {STREAMS} --state-dir kept --serve"));
        let contact = if is_local { "--state-dir kept" } else { "-o out" };
        let start = |step, unreadable: &str| {
            let local = || vec![sandbox.command(&format!("{command} --nodes 3").replace("-t 1", "-t 3"))];
            let commands = if is_local { local() } else { sandbox.tasks(step, &[1, 2, 3], &command) };
            let start = |mut it| sandbox.spawn(sandbox.watch_syncs(&mut it).env("UNREADABLE", unreadable));
            let started = Vec::from_iter(commands.into_iter().map(start));
            sandbox.wait_for_members(contact, 3);
            sandbox.run(&format!("submit {contact} --stream early 0.fq"));
            sandbox.run(&format!("submit {contact} --stream late 1.fq"));
            started
        };
        let kill = |started| {
            drop(started);
            until("all have died", || sandbox.processes().is_empty());
        };
        kill(start(0, ""));
        let batches = sandbox.list("kept/job-*/node-2").into_iter().find(|name| name.starts_with("batches-")).unwrap();
        let mut started = start(1, sandbox.path(&format!("kept/job-*/node-2/{batches}")).to_str().unwrap());
        if is_restarted {
            kill(started);
            started = start(2, "");
        }
        sandbox.run(&format!("stop {contact}"));
        assert!(codes(started).iter().all(|&code| code == 0));
        sandbox.assert_same("out", "expected", "without one folder");
        let left = sandbox.node_folders("kept");
        assert!(left.len() == 1 && left[0].join(&batches).exists(), "{left:?}");
    }
}

#[test]
fn the_reads_of_a_file_that_is_gone_come_back_with_their_command_after_force_has_set_them_aside() {
    let sandbox = sandbox();
    let run = |step, hosts: [usize; 3], args: &str| {
        assert_eq!(codes(start_step(&sandbox, step, &hosts, &format!("assemble {OPTIONS} -o out {args}"))), [0; 3]);
    };
    run(0, [1, 2, 3], "--keep-state 0.fq 1.fq");
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    run(1, [1, 2, 3], "--force 2.fq");
    let again = format!("assemble {OPTIONS} -o out --force 0.fq 1.fq");
    assert_eq!(
        codes(start_step(&sandbox, 2, &[3, 1, 2], &again)),
        [1; 3],
        "a finished job's command may mean the next sample"
    );
    run(3, [3, 1, 2], "--force --use-saved-pipes 0.fq 1.fq");
    sandbox.assert_same("out", "expected", "after the other job");
    (1..=3).for_each(|host| assert_eq!(sandbox.node_folders(&format!("host-{host}/state")).len(), 1));
}

#[test]
fn a_task_that_is_run_again_in_its_step_does_not_succeed_without_contigs() {
    let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} {STREAMS}"));
    drop(start_streams(&sandbox, 0, &[1, 2, 3]));
    until("the tasks to die", || sandbox.processes().is_empty());
    assert_eq!(codes(start_step(&sandbox, 0, &[1, 2, 3], &command)), [75; 3]);
}

#[test]
fn a_job_that_starts_afresh_does_not_use_the_batches_of_a_file_that_has_changed_in_the_middle() {
    let sandbox = Sandbox::new();
    let file = &sandbox.simulate("--genome-size 50k")[0];
    let args = format!("--keep-state --state-dir scratch --batch-size 64K -o out {file}");
    run_step(&sandbox, 0, &args);
    for result in sandbox.list("out").into_iter().filter(|name| name != "state") {
        fs::remove_file(sandbox.path("out").join(result)).unwrap();
    }
    for task in [1, 2] {
        fs::remove_dir_all(sandbox.path(&format!("scratch/job-*/node-{task}"))).unwrap();
    }

    let mut lines: Vec<_> = sandbox.read(file).lines().map(str::to_owned).collect();
    (1000..5000).for_each(|read| lines[4 * read + 1] = "A".repeat(150));
    sandbox.write(file, lines.join("\n") + "\n");
    run_step(&sandbox, 1, &args);
    sandbox.run(&format!("reference {OPTIONS} -o expected {file}"));
    sandbox.assert_same("out", "expected", "after a fresh start");
}

#[test]
fn a_step_that_was_killed_between_publishing_and_clearing_away_succeeds_on_other_hosts_too() {
    let sandbox = sandbox();
    for (out, command) in
        [("out", format!("assemble {OPTIONS}")), ("judged", "evaluate -t 1 --assembly expected/contigs.fa".to_owned())]
    {
        let run = |step, hosts, more| codes(start_step(&sandbox, step, hosts, &format!("{command} -o {out} {more}")));
        assert_eq!(run(0, &[0, 1, 2], "--keep-state 0.fq 1.fq"), [0; 3]);
        assert_eq!(run(1, &[0, 1, 2], "0.fq 1.fq"), [1; 3]);
        // Only this note tells state that was kept from state that a kill has left.
        let folders = (0..3).flat_map(|host| sandbox.node_folders(&format!("host-{host}/state")));
        for folder in folders.chain([sandbox.path(&format!("{out}/state/job-*/hosts"))]) {
            edit_record(&folder, "stage", "Sealed");
        }
        assert_eq!(run(2, &[0, 1, 2], "2.fq"), [1; 3]);
        assert_eq!(run(3, &[1, 2, 3], "0.fq 1.fq"), [0; 3]);
        assert!(!sandbox.path(&format!("{out}/state")).exists());
    }
    sandbox.assert_same("out", "expected", "after the kill");
}

#[test]
fn clients_reach_a_job_whose_first_task_has_died_while_it_waited_for_the_others() {
    let sandbox = sandbox();
    let mut tasks = sandbox.tasks(0, &[0, 1, 2], &format!("assemble {OPTIONS} --stream s -o out 0.fq")).into_iter();
    let first = sandbox.spawn(&mut tasks.next().unwrap());
    let is_registered = |folder: String| {
        folder.starts_with("rendezvous-")
            && sandbox.list(&format!("out/state/{folder}")).iter().any(|it| it.starts_with("0@"))
    };
    until("it has registered", || {
        sandbox.path("out/state").exists() && sandbox.list("out/state").into_iter().any(is_registered)
    });
    drop(first);
    let others = Vec::from_iter(tasks.map(|mut task| sandbox.spawn(&mut task)));
    until("the list of peers", || sandbox.path("out/state/peers").exists());
    sandbox.run("submit -o out --stream s 1.fq");
    assert_eq!(codes(others), [0; 2]);
    sandbox.assert_same("out", "expected", "without the first task");
}

#[test]
fn a_client_waits_for_a_job_that_is_waiting_for_a_late_task() {
    let sandbox = sandbox();
    let mut tasks = sandbox.tasks(0, &[0, 1], &format!("assemble {OPTIONS} --stream s -o out 0.fq")).into_iter();
    let mut first = sandbox.spawn(&mut tasks.next().unwrap());
    sandbox.wait_for("out/state/secret", &mut first);
    let client = sandbox.start("submit -o out --stream s 1.fq");
    std::thread::sleep(std::time::Duration::from_secs(5));
    let late = sandbox.spawn(&mut tasks.next().unwrap());
    assert_eq!(codes(vec![client]), [0]);
    assert_eq!(codes(vec![first, late]), [0; 2]);
    sandbox.assert_same("out", "expected", "with a late task");
}

/// The mark in OUT has the id of the job, and a running query follows only its own.
#[test]
fn a_job_that_serves_comes_back_though_two_of_its_tasks_have_no_folder() {
    for force in ["", "--force"] {
        let sandbox = sandbox();
        let command = format!("assemble {OPTIONS} --job-name sample --serve -o out {force} 0.fq 1.fq");
        let serve = |step, hosts| {
            let mut tasks = start_step(&sandbox, step, hosts, &command);
            until("it has published", || {
                assert!(tasks[0].0.try_wait().unwrap().is_none(), "step {step} has ended");
                sandbox.status("-o out").is_some_and(|status| status["published"] == true)
            });
            (tasks, Vec::from_iter(sandbox.list("out").into_iter().filter(|name| name.starts_with(".serving-"))))
        };
        let (tasks, marks) = serve(0, &[1, 2, 3]);
        drop(tasks);
        let (tasks, later_marks) = serve(1, &[1, 4, 5]);
        assert!(marks.len() == 1 && later_marks == marks, "{marks:?} and then {later_marks:?}");
        sandbox.run("stop -o out");
        assert_eq!(codes(tasks), [0; 3]);
        sandbox.assert_same("out", "expected", force);
    }
}
