//! One disk may hold all of OUT, and may be that of one of the job's hosts.

use std::fs;
use std::process::Command;

use super::{OPTIONS, STREAMS, sandbox};
use crate::common::layout::has_batches;
use crate::common::{Running, Sandbox, codes, skip_for_want_of};

/// Any host but the `server` sees all folders through NFS.
fn start(sandbox: &Sandbox, (step, hosts): (usize, [usize; 3]), server: usize, args: &str) -> Vec<Running> {
    let start = |(mut task, host)| {
        sandbox.spawn(sandbox.on_filesystem(&mut task, if host == server { "ext4" } else { "nfs4" }))
    };
    sandbox.tasks(step, &hosts, &format!("assemble {OPTIONS} {args}")).into_iter().zip(hosts).map(start).collect()
}

fn backups(sandbox: &Sandbox, host: usize) -> Option<String> {
    let names = sandbox.list(&format!("host-{host}"));
    names.into_iter().find(|it| it.ends_with(".backup")).map(|name| format!("host-{host}/{name}"))
}

/// Resumes the job that the first of these hosts has a backup of. On real hosts, all would give one path.
fn resume(sandbox: &Sandbox, hosts: [usize; 3], args: &str) -> Vec<Running> {
    let folders = sandbox.node_folders(&backups(sandbox, hosts[0]).expect("there is no backup"));
    let job = folders.iter().find(|it| has_batches(it)).unwrap().parent().unwrap().display().to_string();
    let start = |(mut task, host): (Command, _)| {
        sandbox.spawn(task.args(["--state-dir", &job.replace(&format!("host-{}", hosts[0]), &format!("host-{host}"))]))
    };
    sandbox.tasks(9, &hosts, &format!("assemble {OPTIONS} {args}")).into_iter().zip(hosts).map(start).collect()
}

/// The hosts that acknowledge the reads are not those that keep them in the end.
#[test]
fn acknowledged_reads_outlast_the_disk_of_out() {
    for server in [4, 99] {
        let sandbox = sandbox();
        for step in [(0, [1, 2, 3]), (1, [4, 5, 6])] {
            let _tasks = start(&sandbox, step, server, STREAMS);
            sandbox.wait_for_members("-o out", 3);
            sandbox.run(["submit -o out --stream early 0.fq", "submit -o out --stream late --no-close 1.fq"][step.0]);
        }
        ["host-5", "host-6"].iter().for_each(|it| sandbox.empty_unsynced_files(it));
        ["out", "host-4"].iter().for_each(|it| fs::remove_dir_all(sandbox.path(it)).unwrap());

        let afresh = start(&sandbox, (2, [5, 6, 7]), server, STREAMS);
        sandbox.wait_for_members("-o out", 3);
        drop(afresh);
        assert!(sandbox.logs().contains("resume their job with --state-dir"));
        let tasks = resume(&sandbox, [5, 6, 7], &format!("{STREAMS} --use-saved-pipes"));
        sandbox.wait_for_members("-o out", 3);
        sandbox.run("submit -o out --stream late 1.fq");
        assert_eq!(codes(tasks), [0; 3]);
        sandbox.assert_same("out", "expected", "from the backups");
    }
}

#[test]
fn the_backups_outlast_a_success_only_if_a_host_of_the_job_stores_its_results() {
    let sandbox = sandbox();
    for (step, server) in [(0, 99), (1, 1)] {
        let tasks = start(&sandbox, (step, [1, 2, 3]), server, STREAMS);
        sandbox.wait_for_members("-o out", 3);
        ["early 0.fq", "late 1.fq"].iter().for_each(|it| drop(sandbox.run(&format!("submit -o out --stream {it}"))));
        assert_eq!(codes(tasks), [0; 3]);
        assert_eq!(backups(&sandbox, 2).is_some(), server == 1);
        assert_eq!(sandbox.logs().contains("OUT is stored on n1 alone"), server == 1);
        fs::remove_dir_all(sandbox.path("out")).unwrap();
    }
    assert_eq!(codes(resume(&sandbox, [2, 3, 4], &format!("{STREAMS} --use-saved-pipes"))), [0; 3]);
    sandbox.assert_same("out", "expected", "from the backups");
}

#[test]
fn kept_reads_outlast_the_host_that_stores_out() {
    let sandbox = sandbox();
    assert_eq!(codes(start(&sandbox, (0, [1, 2, 3]), 1, "-o out --keep-state --batch-size 1K 0.fq 1.fq")), [0; 3]);
    fs::remove_dir_all(sandbox.path("out")).and_then(|()| fs::remove_file(sandbox.path("0.fq"))).unwrap();
    assert_eq!(codes(resume(&sandbox, [2, 3, 4], "-o out --batch-size 1K 0.fq 1.fq")), [0; 3]);
    sandbox.assert_same("out", "expected", "from the backups");
}

#[test]
fn a_job_goes_on_without_its_backups_if_out_is_not_on_one_of_its_hosts() {
    let sandbox = sandbox();
    let tasks = start(&sandbox, (0, [1, 2, 3]), 99, STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream early 0.fq");
    for folder in [1, 2, 3].map(|host| sandbox.path(&backups(&sandbox, host).unwrap())) {
        while fs::remove_dir_all(&folder).is_err() {}
    }
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 3]);
    assert!(sandbox.logs().contains("keeps no backup"));
    sandbox.assert_same("out", "expected", "without backups");
}

/// Leaves the job killed with its first stream closed.
fn close_early(sandbox: &Sandbox, step: (usize, [usize; 3]), before: impl FnOnce()) {
    let _tasks = start(sandbox, step, 99, STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream late --no-close 1.fq");
    before();
    sandbox.run("submit -o out --stream early 0.fq");
}

#[track_caller]
fn assert_keeps_early(sandbox: &Sandbox, tasks: Vec<Running>) {
    sandbox.wait_for_members("-o out", 3);
    sandbox.fail("submit -o out --stream early 2.fq");
    ["early 0.fq", "late 1.fq"].iter().for_each(|it| drop(sandbox.run(&format!("submit -o out --stream {it}"))));
    assert_eq!(codes(tasks), [0; 3]);
    sandbox.assert_same("out", "expected", "with the backups");
}

#[test]
fn the_backups_make_good_an_out_that_is_rolled_back_or_damaged() {
    for is_rolled_back in [true, false] {
        let sandbox = sandbox();
        close_early(&sandbox, (0, [1, 2, 3]), || sandbox.copy_synced("out", "nightly"));
        if is_rolled_back {
            sandbox.copy_synced("nightly", "out");
        }
        let files = sandbox.node_folders("out/state").into_iter().flat_map(|it| fs::read_dir(it).unwrap().flatten());
        for file in files.filter(|it| !is_rolled_back && it.file_name().to_string_lossy().starts_with("batches-")) {
            fs::write(file.path(), vec![0; file.metadata().unwrap().len() as usize]).unwrap();
        }
        assert_keeps_early(&sandbox, start(&sandbox, (1, [2, 3, 1]), 99, STREAMS));
    }
}

#[test]
fn what_only_the_backups_hold_is_put_back_into_out() {
    for is_kept in [false, true] {
        let sandbox = sandbox();
        close_early(&sandbox, (0, [1, 2, 3]), || sandbox.copy_synced("out", "nightly"));
        sandbox.copy_synced("nightly", "out");
        let args = format!("{STREAMS} --keep-state");
        let tasks = start(&sandbox, (1, [1, 2, 3]), 99, &args);
        sandbox.wait_for_members("-o out", 3);
        if is_kept {
            sandbox.run("submit -o out --stream late 1.fq");
            assert_eq!(codes(tasks), [0; 3]);
        } else {
            // All of its batches are saved already.
            sandbox.run("submit -o out --stream late --no-close 1.fq");
            drop(tasks);
        }
        let tasks = start(&sandbox, (2, [4, 5, 6]), 99, &format!("{args} --force --use-saved-pipes"));
        if !is_kept {
            sandbox.wait_for_members("-o out", 3);
            sandbox.run("submit -o out --stream late 1.fq");
        }
        assert_eq!(codes(tasks), [0; 3]);
        sandbox.assert_same("out", "expected", "without the backups");
        assert!(!sandbox.logs().contains("cleaners"));
    }
}

#[test]
fn a_stream_stays_closed_though_out_is_rolled_back() {
    let sandbox = sandbox();
    close_early(&sandbox, (0, [1, 2, 3]), || sandbox.copy_synced("out", "nightly"));
    sandbox.copy_synced("nightly", "out");
    let tasks = start(&sandbox, (1, [2, 3, 4]), 99, STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 3]);
    sandbox.assert_same("out", "expected", "with the backups");
}

#[test]
fn so_it_does_if_other_hosts_have_run_the_job_since() {
    let sandbox = sandbox();
    close_early(&sandbox, (0, [1, 2, 3]), || sandbox.copy_synced("out", "nightly"));
    sandbox.copy_synced("nightly", "out");
    for step in 1..3 {
        let _elsewhere = start(&sandbox, (step, [4, 5, 6]), 99, STREAMS);
        sandbox.wait_for_members("-o out", 3);
        sandbox.run("submit -o out --stream late --no-close 1.fq");
    }
    let tasks = start(&sandbox, (3, [1, 2, 3]), 99, STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 3]);
    sandbox.assert_same("out", "expected", "with the backups");
}

#[test]
fn a_host_that_has_run_two_nodes_in_turn_has_one_backup() {
    let sandbox = sandbox();
    let first = start(&sandbox, (0, [1, 2, 3]), 99, STREAMS);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream late --no-close 1.fq");
    drop(first);
    close_early(&sandbox, (1, [2, 3, 4]), || ());
    fs::remove_dir_all(sandbox.path("out")).unwrap();
    assert_keeps_early(&sandbox, resume(&sandbox, [1, 2, 3], STREAMS));
}

#[test]
fn acknowledged_reads_outlast_the_host_that_stores_out_and_the_scratch_space_of_their_allocation() {
    outlast_the_host_that_stores_out("ext4", ["scratch", "lasting/1"]);
}

#[test]
fn so_they_do_if_only_the_scratch_space_lasts() {
    for kind in ["nfs4", "overlay"] {
        outlast_the_host_that_stores_out(kind, ["lasting", "scratch/1"]);
    }
}

/// Each host has a folder in `lasting` as its `/var/tmp`, which is of this kind.
fn outlast_the_host_that_stores_out(lasting_kind: &str, lost: [&str; 2]) {
    let has_mounts = Command::new("unshare").args(["-rm", "mount", "--bind", "/var/tmp", "/var/tmp"]).status();
    if !has_mounts.is_ok_and(|it| it.success()) {
        return skip_for_want_of("mount namespaces");
    }
    let sandbox = sandbox();
    let start = |step, hosts: [usize; 3], args: &str| {
        let start = |(task, host): (Command, usize)| {
            let [lasting, scratch] = ["lasting", "scratch"].map(|it| sandbox.path(&format!("{it}/{host}")));
            [&lasting, &scratch].iter().for_each(|it| fs::create_dir_all(it).unwrap());
            let (mut host_of, kind) = (Command::new("unshare"), if host == 1 { "ext4" } else { "nfs4" });
            let kinds = format!("\\| /var/tmp |s/ - / - {lasting_kind} /; t; s/ - / - {kind} /");
            let script = format!(
                r#"mount --bind "$0" /var/tmp && mount --bind "$SLURM_TMPDIR" /var/cache &&
                   sed '{kinds}' /proc/self/mountinfo > $0.mounts && SLURM_TMPDIR=/var/cache MOUNTS=$0.mounts exec "$@""#
            );
            host_of.args(["-rm", "sh", "-c", &script]).arg(lasting);
            host_of.arg(task.get_program()).args(task.get_args()).current_dir(sandbox.path(""));
            host_of.envs(task.get_envs().filter_map(|(name, value)| Some((name, value?)))).env("SLURM_TMPDIR", scratch);
            sandbox.spawn(sandbox.watch_syncs(&mut host_of))
        };
        let tasks = sandbox.tasks(step, &hosts, &format!("assemble {OPTIONS} {STREAMS} {args}"));
        let running = Vec::from_iter(tasks.into_iter().zip(hosts).map(start));
        sandbox.wait_for_members("-o out", 3);
        running
    };
    let first = start(0, [1, 2, 3], "");
    sandbox.run("submit -o out --stream early 0.fq");
    drop(first);
    ["out"].iter().chain(&lost).for_each(|it| fs::remove_dir_all(sandbox.path(it)).unwrap());

    drop(start(1, [2, 3, 4], ""));
    let logs = sandbox.logs();
    assert!(logs.contains("outlast that host only if /var/"), "{logs}");
    let logs = String::from_iter(
        logs.lines().filter(|it| !it.contains("outlast that host only if")).map(|it| format!("{it}\n")),
    );
    let named = logs
        .split_whitespace()
        .find(|it| it.starts_with("/var/") && it.contains(".backup"))
        .expect("no backup is named");
    let job = named.split("/node-").next().unwrap().trim_end_matches([',', ';']);
    let tasks = start(2, [2, 3, 4], &format!("--use-saved-pipes --state-dir {job}"));
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 3]);
    sandbox.assert_same("out", "expected", "from the backups");
}
