//! Jobs in folders that behave unlike a local disk.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use crate::common::{Sandbox, peer_addresses};

const JOB: &str = "-k 31 --min-count 1 --unitigs 0.fq 1.fq";

fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox.run(&format!("reference {JOB} -o expected"));
    sandbox
}

/// Runs these commands together, with a variable of `calls.c`.
fn assert_all_succeed(sandbox: &Sandbox, commands: Vec<Command>, (name, value): (&str, &str)) {
    let start = |mut command| sandbox.spawn(sandbox.watch_syncs(&mut command).env(name, value));
    let running = Vec::from_iter(commands.into_iter().map(start));
    running.into_iter().for_each(|mut it| assert_eq!(it.0.wait().unwrap().code(), Some(0)));
    sandbox.assert_same("out", "expected", name);
}

#[test]
fn jobs_need_no_hard_links() {
    let (sandbox, args) = (sandbox(), format!("assemble {JOB} -o out --force"));
    for commands in
        [vec![sandbox.command(&format!("{args} -t 3"))], sandbox.tasks(0, &[0, 1, 2, 3], &format!("{args} -t 1"))]
    {
        assert_all_succeed(&sandbox, commands, ("NO_LINKS", "1"));
        assert!(!sandbox.path("out/state").exists());
    }
}

/// The first step leaves the list, so that every task of the second has to read it.
#[test]
fn no_task_dies_since_others_replace_the_list_of_peers_while_it_reads_that() {
    let (sandbox, args) = (sandbox(), format!("assemble {JOB} -o out -t 1 --force --keep-state"));
    for step in 0..2 {
        assert_all_succeed(&sandbox, sandbox.tasks(step, &[0, 1, 2, 3], &args), ("STALE", "/peers"));
        assert!(sandbox.path("out/state/peers").exists());
    }
}

#[test]
fn a_rename_whose_answer_is_lost_counts_as_done() {
    let sandbox = sandbox();
    for _ in 0..2 {
        let command = sandbox.command(&format!("assemble {JOB} -o out --force -t 3"));
        assert_all_succeed(&sandbox, vec![command], ("LOST_ANSWER", "1"));
    }
}

#[test]
fn cached_attributes_do_not_hide_an_edit_of_the_reads_from_the_check() {
    let sandbox = sandbox();
    let (end, middle) = (sandbox.read("0.fq").repeat(4), sandbox.read("1.fq"));
    let succeeds = |command: &str| {
        let mut command = sandbox.command(&format!("{command} -k 31 --unitigs -t 1 -o out reads.fq"));
        sandbox.spawn(sandbox.watch_syncs(&mut command).env("CACHED", "reads.fq")).0.wait().unwrap().success()
    };
    ["reads.fq", "reads.fq.before"].iter().for_each(|name| sandbox.write(name, format!("{end}{middle}{end}")));
    assert!(succeeds("assemble") && succeeds("check"));
    sandbox.write("reads.fq", format!("{end}{}{end}", middle.replace('A', "C")));
    assert!(!succeeds("check"));
}

#[test]
fn the_name_of_a_new_out_is_synced_though_the_state_is_elsewhere() {
    let sandbox = sandbox();
    let mut command = sandbox.command(&format!("assemble {JOB} -t 1 --state-dir state -o results/new/out"));
    assert!(sandbox.spawn(sandbox.watch_syncs(&mut command)).0.wait().unwrap().success());
    for folder in ["results", "results/new"] {
        let inode = sandbox.path(folder).metadata().unwrap().ino();
        assert!(sandbox.read("synced").lines().any(|it| it.starts_with(&format!("{inode} "))), "{folder}");
    }
}

#[test]
fn the_secret_and_out_may_be_named_by_way_of_proc() {
    let (sandbox, peer) = (sandbox(), &peer_addresses(1)[0]);
    thresh_transport::Secret::load_or_create(&sandbox.path("key")).unwrap();
    let job = format!("assemble {JOB} -t 1 --peers {peer} --rank 0 --job-name a");
    assert_eq!(sandbox.pipe("key", &format!("{job} --secret-file /dev/fd/0 -o /proc/self/cwd")), 0);
    sandbox.assert_same("", "expected", "in the working folder");
}
