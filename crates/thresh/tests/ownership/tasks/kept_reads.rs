//! Which of the reads that tasks of `srun` have kept serve a later command.

use std::fs;
use std::process::Command;

use super::{OPTIONS, assert_all_refuse, codes, run_step, sandbox, start_step};
use crate::common::{Running, Sandbox, until};

#[test]
fn a_command_with_another_out_uses_the_kept_reads_and_only_if_it_names_them() {
    let sandbox = sandbox();
    run_step(&sandbox, 0, "--keep-state --state-dir kept -o out 0.fq 1.fq");
    ["0.fq", "1.fq"].iter().for_each(|name| fs::remove_file(sandbox.path(name)).unwrap());
    let evaluate = |step, args: &str| {
        let command = format!("evaluate -t 1 --assembly out/contigs.fa --state-dir kept {args}");
        codes(start_step(&sandbox, step, &[0; 3], &command))
    };
    assert_eq!(evaluate(1, "-o fewer 0.fq"), [1; 3]);
    assert_eq!(evaluate(2, "-o judged 0.fq 1.fq"), [0; 3]);
    assert!(sandbox.path("judged/errors.bed").exists() && sandbox.node_folders("kept").len() == 3);
}

/// The same with a `--state-dir` on each host's own disk. The last task comes after the others, and so draws up the list.
fn start_with_own_disks(sandbox: &Sandbox, step: usize, hosts: [usize; 3], args: &str) -> Vec<Running> {
    let out = args.split(" -o ").nth(1).unwrap().split(' ').next().unwrap();
    let folder = sandbox.path(&format!("{out}/state/rendezvous-1.0.{step}"));
    let names = || fs::read_dir(&folder).into_iter().flatten().flatten().map(|it| it.file_name());
    let start = |(task, mut command): (usize, Command)| {
        let mut started = sandbox.spawn(command.args(["--state-dir", &format!("host-{}/kept", hosts[task])]));
        let has_come = || names().any(|name| name.to_string_lossy().starts_with(&format!("{task}@")));
        until("it has registered", || task == 2 || has_come() || started.0.try_wait().unwrap().is_some());
        started
    };
    sandbox.tasks(step, &hosts, &format!("{args} --pause-limit 20")).into_iter().enumerate().map(start).collect()
}

fn run_with_own_disks(sandbox: &Sandbox, step: usize, hosts: [usize; 3], args: &str) -> Vec<i32> {
    codes(start_with_own_disks(sandbox, step, hosts, args))
}

/// Has the reads of two genomes in `a.fq` and `b.fq`.
fn two_samples() -> Sandbox {
    let sandbox = Sandbox::new();
    for (name, seed) in [("a", 1), ("b", 2)] {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let genome = String::from_iter((0..600).map(|_| ['A', 'C', 'G', 'T'][rng.usize(..4)]));
        let read = |at: usize| format!("@r{at}\n{}\n+\n{}\n", &genome[at..at + 100], "I".repeat(100));
        sandbox.write(&format!("{name}.fq"), String::from_iter((0..=500).step_by(5).map(read)));
    }
    sandbox
}

/// Assembles a sample from the path that all samples are staged at, and deletes it there.
fn assemble_staged(sandbox: &Sandbox, step: usize, hosts: [usize; 3], sample: &str, more: &str) {
    sandbox.write("reads.fq", sandbox.read(&format!("{sample}.fq")));
    let command = format!("assemble {OPTIONS} --force -o {sample} reads.fq {more}");
    assert_eq!(run_with_own_disks(sandbox, step, hosts, &command), [0; 3]);
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
}

fn evaluation(sample: &str) -> String {
    format!("evaluate -t 1 -k 21 --min-count 1 --assembly {sample}/contigs.fa -o {sample}-judged")
}

#[test]
fn each_sample_that_was_staged_at_one_path_is_judged_by_its_own_kept_reads() {
    let sandbox = two_samples();
    assemble_staged(&sandbox, 0, [2, 3, 4], "a", "--keep-state");
    assemble_staged(&sandbox, 1, [1, 2, 3], "b", "--keep-state");
    // A copy says nothing of its job, and these hosts have two.
    sandbox.write("copy.fa", sandbox.read("b/contigs.fa"));
    for (step, option, words) in
        [(2, "", "may be another sample's"), (5, "--use-saved-pipes", "several jobs have kept")]
    {
        let command = format!("evaluate -t 1 --assembly copy.fa -o judged reads.fq {option}");
        assert_all_refuse(&sandbox, start_with_own_disks(&sandbox, step, [1, 2, 4], &command), words);
    }
    // One host has only the other sample's folder, and the first sample's have been set aside on the others.
    for (step, hosts, sample) in [(3, [1, 2, 4], "b"), (4, [2, 3, 4], "a")] {
        assert_eq!(run_with_own_disks(&sandbox, step, hosts, &format!("{} reads.fq", evaluation(sample))), [0; 3]);
        assert_eq!(sandbox.read(&format!("{sample}-judged/errors.bed")), "");
    }
}

#[test]
fn an_earlier_samples_kept_reads_do_not_stand_in_for_those_of_one_that_has_kept_none() {
    let sandbox = two_samples();
    assemble_staged(&sandbox, 0, [2, 3, 4], "a", "--keep-state");
    assemble_staged(&sandbox, 1, [1, 2, 3], "b", "");
    for (step, hosts, command) in
        [(2, [2, 3, 4], evaluation("b")), (3, [1, 2, 3], format!("assemble {OPTIONS} --force -o b"))]
    {
        let tasks = start_with_own_disks(&sandbox, step, hosts, &format!("{command} reads.fq"));
        assert_all_refuse(&sandbox, tasks, "reads.fq: No such file");
    }
}

#[test]
fn a_finished_assembly_is_not_replaced_by_that_of_an_earlier_samples_kept_reads() {
    let sandbox = two_samples();
    assemble_staged(&sandbox, 0, [1, 2, 3], "a", "--keep-state");
    assemble_staged(&sandbox, 1, [3, 4, 5], "b", "");
    let tasks = start_with_own_disks(&sandbox, 2, [1, 2, 3], &format!("assemble {OPTIONS} --force -o b reads.fq"));
    assert_all_refuse(&sandbox, tasks, "reads.fq: No such file");
    assert_ne!(sandbox.read("a/contigs.fa"), sandbox.read("b/contigs.fa"));
}

/// Starts a command with one `--state-dir`, as three tasks or as a local job.
fn start_either(sandbox: &Sandbox, is_local: bool, step: usize, args: &str) -> Vec<Running> {
    let args = format!("{args} --state-dir kept reads.fq");
    if is_local { vec![sandbox.start(&args)] } else { start_step(sandbox, step, &[0; 3], &args) }
}

/// Leaves `a.fq` staged and assembled, and its reads kept by an evaluation into `a-judged`.
fn kept_by_an_evaluation(is_local: bool) -> Sandbox {
    let sandbox = two_samples();
    sandbox.write("reads.fq", sandbox.read("a.fq"));
    for (step, args) in [(0, format!("assemble {OPTIONS} -o a")), (1, format!("{} --keep-state", evaluation("a")))] {
        assert!(codes(start_either(&sandbox, is_local, step, &args)).iter().all(|&code| code == 0));
    }
    sandbox
}

#[test]
fn an_evaluation_into_a_used_out_does_not_take_the_last_samples_kept_reads() {
    for is_local in [false, true] {
        let sandbox = kept_by_an_evaluation(is_local);
        let start = |step, args: &str| start_either(&sandbox, is_local, step, args);
        sandbox.write("reads.fq", sandbox.read("b.fq"));
        assert!(codes(start(2, &format!("assemble {OPTIONS} --force --keep-state -o b"))).iter().all(|&it| it == 0));
        fs::remove_file(sandbox.path("reads.fq")).unwrap();
        let into_used_out = evaluation("b").replace("b-judged", "a-judged --force");
        assert_all_refuse(&sandbox, start(3, &into_used_out), "may be another sample's");
        assert!(codes(start(4, &evaluation("b"))).iter().all(|&code| code == 0));
        assert_eq!(sandbox.read("b-judged/errors.bed"), "");
    }
}

#[test]
fn nor_does_it_if_the_assembly_was_made_under_a_job_name() {
    let sandbox = kept_by_an_evaluation(true);
    sandbox.write("reads.fq", sandbox.read("b.fq"));
    sandbox.run(&format!("assemble {OPTIONS} --job-name b -o b reads.fq"));
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    let into_used_out = evaluation("b").replace("b-judged", "a-judged --force");
    assert_all_refuse(&sandbox, start_either(&sandbox, true, 2, &into_used_out), "may be another sample's");
}

/// The long assembly leaves time for the kill. If that comes too late, the reads are kept all the same.
#[test]
fn nor_does_it_if_the_last_evaluation_was_interrupted() {
    let sandbox = two_samples();
    sandbox.write("reads.fq", sandbox.read("a.fq"));
    sandbox.write(
        "long.fa",
        format!(">long\n{}\n", crate::common::random_letters(&mut fastrand::Rng::with_seed(1), 3_000_000)),
    );
    let first = start_either(&sandbox, true, 0, "evaluate --assembly long.fa -t 1 --keep-state -o b-judged");
    let has_saved = || sandbox.list("kept/job-*/node-0").iter().any(|name| name.starts_with("checkpoint-"));
    until("it has saved its reads", || {
        sandbox.path("b-judged/run.json").exists() || sandbox.path("kept/job-*/node-0").exists() && has_saved()
    });
    drop(first);
    until("its node to die", || sandbox.processes().is_empty());

    sandbox.write("reads.fq", sandbox.read("b.fq"));
    sandbox.run(&format!("assemble {OPTIONS} -o b reads.fq"));
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    let second = start_either(&sandbox, true, 1, &format!("{} --force", evaluation("b")));
    assert_all_refuse(&sandbox, second, "may be another sample's");
}

#[test]
fn an_interrupted_evaluation_with_a_stream_starts_without_its_file_only_for_its_own_assembly() {
    let sandbox = two_samples();
    let start = |command: &str| {
        let job = sandbox.start(
            &format!("{command} --nodes 2 --pause-limit 20 --allow-overlaps --stream s reads.fq")
                .replace("-t 1", "-t 2"),
        );
        sandbox.wait_for_members(&format!("-o {}", command.rsplit(' ').next().unwrap()), 2);
        job
    };
    let finish = |mut job: Running, out: &str| {
        sandbox.run(&format!("submit -o {out} --stream s a.fq"));
        assert!(job.0.wait().unwrap().success());
    };
    for sample in ["b", "a"] {
        sandbox.write("reads.fq", sandbox.read(&format!("{sample}.fq")));
        finish(start(&format!("assemble {OPTIONS} -o {sample}")), sample);
    }
    let first = start(&evaluation("a"));
    sandbox.run("submit -o a-judged --stream s --no-close a.fq");
    drop(first);
    until("its nodes to die", || sandbox.processes().is_empty());
    fs::rename(sandbox.path("reads.fq"), sandbox.path("away.fq")).unwrap();

    let of_other = evaluation("b").replace("b-judged", "a-judged");
    assert!(
        sandbox
            .fail(&format!("{of_other} --nodes 2 --pause-limit 3 --stream s reads.fq"))
            .contains("may be another sample's")
    );
    drop(start(&evaluation("a")));
}

#[test]
fn mates_that_an_evaluation_has_saved_apart_are_known_for_those_of_the_assembly() {
    let sandbox = two_samples();
    sandbox.write("b.fq", sandbox.read("a.fq").replace('I', "H"));
    let mates = "--state-dir kept --allow-overlaps -1 a.fq -2 b.fq";
    sandbox.run(&format!("assemble -k 21 --min-count 1 -t 1 -o a {mates}"));
    sandbox.run(&format!("{} --keep-state {mates}", evaluation("a")));
    ["a.fq", "b.fq"].iter().for_each(|name| fs::remove_file(sandbox.path(name)).unwrap());
    sandbox.run(&format!("{} --force {mates}", evaluation("a")));
}

#[test]
fn reads_that_an_evaluation_has_kept_serve_another_once_their_file_is_gone() {
    for is_local in [false, true] {
        let sandbox = kept_by_an_evaluation(is_local);
        fs::remove_file(sandbox.path("reads.fq")).unwrap();
        let tasks = start_either(&sandbox, is_local, 2, &evaluation("a").replace("a-judged", "again"));
        assert!(codes(tasks).iter().all(|&code| code == 0));
        assert_eq!(sandbox.read("again/errors.bed"), "");
    }
}

#[test]
fn a_kept_stream_is_evaluated_with_one_new_host_and_not_on_the_hosts_of_another_sample() {
    let sandbox = two_samples();
    for (step, hosts, sample) in [(0, [1, 2, 3], "a"), (1, [4, 5, 6], "b")] {
        let command = format!("assemble {OPTIONS} --keep-state --stream s -o {sample}");
        let tasks = start_with_own_disks(&sandbox, step, hosts, &command);
        sandbox.wait_for_members(&format!("-o {sample}"), 3);
        sandbox.run(&format!("submit -o {sample} --stream s {sample}.fq"));
        assert_eq!(codes(tasks), [0; 3]);
    }
    let command = |sample| format!("{} --stream s --use-saved-pipes", evaluation(sample));
    assert_all_refuse(&sandbox, start_with_own_disks(&sandbox, 2, [1, 2, 3], &command("b")), "run this on n4,n5,n6");
    for (step, hosts, sample) in [(3, [4, 5, 7], "b"), (4, [1, 2, 3], "a")] {
        assert_eq!(run_with_own_disks(&sandbox, step, hosts, &command(sample)), [0; 3]);
        assert_eq!(sandbox.read(&format!("{sample}-judged/errors.bed")), "");
    }
}
