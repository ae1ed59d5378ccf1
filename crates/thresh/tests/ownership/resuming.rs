//! The same command resumes its job after changes that leave the reads as they were, and reports no fault that it has not had.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::SystemTime;

use crate::common::layout::edit_record;
use crate::common::{Running, Sandbox, codes, peer_addresses};

const OPTIONS: &str = "-k 21 --min-count 1 --unitigs -t 1";
const CONTACT: &str = "--state-dir s0 --secret-file secret";

fn start(sandbox: &Sandbox, peers: usize, out: &str) -> Vec<Running> {
    let job = format!("assemble {OPTIONS} --job-name s --pause-limit 20 --state-dir s#");
    let streams = "--stream early --stream late";
    sandbox.start_peers(&format!("{job} -o {out}"), &[streams, "2.fq", streams, ""][..peers])
}

/// Leaves three peers killed, with their first stream closed.
fn interrupted() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(3);
    sandbox.run(&format!("reference {OPTIONS} -o expected 0.fq 1.fq 2.fq"));
    let peers = start(&sandbox, 3, "out");
    sandbox.wait_for_members(CONTACT, 3);
    sandbox.run(&format!("submit {CONTACT} --timeout 40 --stream early 0.fq"));
    drop(peers);
    sandbox
}

#[track_caller]
fn assert_resumes(sandbox: &Sandbox, size: usize) {
    let peers = start(sandbox, size, "out");
    sandbox.run(&format!("submit {CONTACT} --timeout 40 --stream late 1.fq"));
    assert_eq!(codes(peers), vec![0; size]);
    sandbox.assert_same("out", "expected", "after resuming");
}

fn lose_record(sandbox: &Sandbox, node: usize) {
    fs::remove_file(sandbox.path(&format!("s{node}/job-*/node-{node}/record.json"))).unwrap();
}

#[test]
fn a_peer_that_has_lost_its_record_goes_by_those_of_the_others() {
    let sandbox = interrupted();
    lose_record(&sandbox, 2);
    assert_resumes(&sandbox, 3);
}

#[test]
fn a_lost_record_lets_no_other_command_take_a_closed_stream() {
    for (lost, out) in [(2..3, "other"), (0..3, "out")] {
        let sandbox = interrupted();
        lost.for_each(|node| lose_record(&sandbox, node));
        assert_eq!(codes(start(&sandbox, 3, out)), [1; 3]);
        assert!(sandbox.logs().contains("add --use-saved-pipes"));
    }
}

#[test]
fn a_job_with_a_stream_takes_more_peers_though_its_file_has_been_touched() {
    let sandbox = interrupted();
    File::open(sandbox.path("2.fq")).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    assert_resumes(&sandbox, 4);
}

#[test]
fn a_run_on_kept_reads_reports_no_fault_though_the_last_was_still_syncing_as_it_ended() {
    let (sandbox, job) = (Sandbox::new(), format!("assemble {OPTIONS} -o out 0.fq"));
    sandbox.write_shares_of_reads(1);
    let mut first = sandbox.command(&format!("{job} --keep-state"));
    assert_eq!(codes(vec![sandbox.spawn(sandbox.watch_syncs(&mut first).env("SLOW_SYNC", "manifest-"))]), [0]);
    sandbox.run(&format!("{job} --force"));
    assert_eq!(sandbox.json("out/run.json")["faults"], serde_json::json!([]));
}

/// A node that is killed within a sync keeps its lock until the disk has answered.
#[test]
fn a_local_job_waits_for_a_killed_node_that_is_slow_to_end() {
    let sandbox = crate::common::Sandbox::new();
    sandbox.write_shares_of_reads(1);
    let dying = thresh_files::Lock::try_take(&sandbox.path(""), "node-1", thresh_files::Access::Exclusive).unwrap();
    let mut job =
        sandbox.start_watched("assemble -k 21 --min-count 1 --unitigs -t 2 --nodes 2 --state-dir . -o out 0.fq");
    crate::common::until("it has found the lock", || sandbox.has_seen("locked"));
    std::thread::sleep(std::time::Duration::from_secs(5));
    drop(dying);
    assert!(job.0.wait().unwrap().success() && !sandbox.logs().contains("is in use"));
}

#[test]
fn a_job_whose_mates_an_earlier_release_took_for_single_reads_starts_afresh() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile haploid --genome-size 30k").join(" ");
    sandbox.run(&format!("assemble -t 2 --single --keep-state --state-dir s -o first {reads}"));
    for folder in sandbox.node_folders("s") {
        let record = fs::read_to_string(folder.join("record.json")).unwrap();
        let record = record.replace(r#""ignores_mates":true"#, r#""ignores_mates":false"#);
        edit_record(&folder, "inputs", serde_json::from_str::<serde_json::Value>(&record).unwrap()["inputs"].take());
    }
    sandbox.run(&format!("assemble -t 2 --state-dir s -o out {reads}"));
    sandbox.run(&format!("reference -t 2 -o expected {reads}"));
    sandbox.assert_same("out", "expected", "with pairs");
}

#[test]
fn a_result_of_kept_reads_replaces_every_file_of_the_last() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    for steps in ["--steps", "", "--steps"] {
        sandbox.run(&format!("assemble {OPTIONS} --keep-state --force -o out 0.fq {steps}"));
        assert_eq!(sandbox.path("out/steps.tsv").exists(), !steps.is_empty());
    }
}

#[test]
fn no_host_keeps_what_another_build_has_made_of_the_kept_reads() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    let (mut program, version) = (fs::read(env!("CARGO_BIN_EXE_thresh")).unwrap(), thresh_version::VERSION.as_bytes());
    let places = Vec::from_iter((0..program.len()).filter(|&at| program[at..].starts_with(version)));
    places.into_iter().for_each(|at| program[at + version.len() - 1] = b'x');
    sandbox.write("earlier", program);
    fs::set_permissions(sandbox.path("earlier"), fs::Permissions::from_mode(0o755)).unwrap();

    let job = format!("assemble {OPTIONS} --job-name s --state-dir s# --keep-state --force 0.fq");
    let peers = peer_addresses(2).join(",");
    let earlier = [0, 1].map(|rank| {
        let args = format!("{job} --peers {peers} --rank # --host h# --secret-file secret -o out#");
        let mut command = Command::new(sandbox.path("earlier"));
        sandbox.spawn(command.args(args.replace('#', &rank.to_string()).split(' ')).current_dir(sandbox.path("")))
    });
    assert!(codes(earlier.into()) == [0; 2] && sandbox.path("out0/contigs.fa").exists());
    assert_eq!(codes(sandbox.start_peers(&job, &["-o out1", "-o out0"])), [0; 2]);
    assert!(sandbox.path("out1/contigs.fa").exists() && !sandbox.path("out0/contigs.fa").exists());
}
