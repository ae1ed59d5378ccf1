//! A job's folder may hold batches that are not the job's. Its success does not delete those.

use std::collections::BTreeSet;
use std::fs;

use super::clearing::{STREAMS, interrupt, start_peers};
use super::{ASSEMBLE, OPTIONS, USUAL, sandbox, touch};
use crate::common::{Running, Sandbox, peer_addresses, until};

/// The names of the files of batches in the nodes' folders of a state folder, wherever those have been moved.
fn segments(sandbox: &Sandbox, state: &str) -> BTreeSet<String> {
    let names = sandbox.node_folders(state).into_iter().flat_map(|folder| sandbox.list(folder.to_str().unwrap()));
    names.filter(|it| it.starts_with("batches-")).collect()
}

/// Damages the files whose names begin in one of these ways, in the folders of the first nodes.
fn damage(sandbox: &Sandbox, nodes: usize, beginnings: &[&str]) {
    for folder in (0..nodes).map(|node| format!("kept/job-*/node-{node}")) {
        let names = sandbox.list(&folder).into_iter().filter(|name| beginnings.iter().any(|it| name.starts_with(it)));
        names.for_each(|name| sandbox.write(&format!("{folder}/{name}"), "damaged"));
    }
}

fn assert_succeed(nodes: impl IntoIterator<Item = Running>) {
    nodes.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
}

#[test]
fn batches_whose_manifests_are_all_damaged_outlast_the_success_of_a_new_job() {
    for (damaged, has_streams) in [(&["manifest-"][..], true), (&["manifest-", "record"], false)] {
        let sandbox = sandbox();
        interrupt(&sandbox, 3);
        damage(&sandbox, 3, damaged);
        let saved = segments(&sandbox, "kept");
        if has_streams {
            let job = sandbox.start(&format!("{ASSEMBLE} {STREAMS} --nodes 3"));
            sandbox.wait_for_members("--state-dir kept", 3);
            sandbox.run("submit --state-dir kept --stream early 2.fq");
            sandbox.run("submit --state-dir kept --stream late 1.fq");
            assert_succeed([job]);
        } else {
            sandbox.run(&format!("{ASSEMBLE} {USUAL} --job-name a 2.fq"));
        }
        assert!(!saved.is_empty() && segments(&sandbox, "kept").is_superset(&saved), "{damaged:?}");
    }
}

#[test]
fn damaged_manifests_leave_nothing_behind_if_the_batches_are_the_jobs_own_or_can_be_made_again() {
    let sandbox = sandbox();
    interrupt(&sandbox, 3);
    damage(&sandbox, 1, &["manifest-"]);
    let job = sandbox.start(&format!("{ASSEMBLE} {STREAMS} --nodes 3"));
    sandbox.wait_for_members("--state-dir kept", 3);
    sandbox.run("submit --state-dir kept --stream late 1.fq");
    assert_succeed([job]);
    assert!(!sandbox.path("kept").exists());

    sandbox.run(&format!("{ASSEMBLE} {USUAL} --keep-state 0.fq 1.fq"));
    damage(&sandbox, 3, &["manifest-"]);
    sandbox.run(&format!("{ASSEMBLE} {USUAL} 0.fq 1.fq"));
    assert!(!sandbox.path("kept").exists());
}

/// Only the first node names other reads, so the others bring their folders to the new job.
#[test]
fn force_does_not_cost_a_file_that_is_gone_its_copies_on_nodes_that_do_not_name_it() {
    let sandbox = sandbox();
    let run = |first: &str, all: &str| {
        let [first, other] = [first, "1.fq"].map(|reads| format!("--force -o out {all} {reads}"));
        assert_succeed(start_peers(&sandbox, [("a", &first), ("b", &other), ("c", &other)]).0);
    };
    run("0.fq", "--keep-state");
    run("2.fq", "--keep-state");
    run("0.fq", "");
    assert!(["a", "b", "c"].iter().all(|host| segments(&sandbox, host).is_empty()), "the files are still there");

    run("0.fq", "--keep-state");
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    let saved = ["a", "b", "c"].map(|host| (host, segments(&sandbox, host)));
    run("2.fq", "");
    saved.iter().for_each(|(host, saved)| assert!(segments(&sandbox, host).is_superset(saved), "host {host}"));
}

/// Host `c` takes the place of `f` in the second job, and cannot write down that it has.
#[test]
fn a_node_with_a_full_disk_keeps_the_batches_of_the_job_that_it_had_before() {
    let (sandbox, [first, second]) =
        (sandbox(), ["out", "other"].map(|out| format!("-o {out} --use-saved-pipes --stream early --stream late")));
    for (hosts, args, reads) in [(["a", "b", "c"], &first, "0.fq"), (["d", "e", "f"], &second, "2.fq")] {
        let (_job, contact) = start_peers(&sandbox, hosts.map(|host| (host, &**args)));
        sandbox.run(&format!("submit {contact} --stream early {reads}"));
    }
    let saved = segments(&sandbox, "c");
    sandbox.write("c-is-full", "");
    let (job, contact) = start_peers(&sandbox, ["d", "e", "c"].map(|host| (host, &*second)));
    sandbox.run(&format!("submit {contact} --stream late 1.fq"));
    assert_succeed(job);
    assert!(!saved.is_empty() && segments(&sandbox, "c").is_superset(&saved));
}

/// Node 2 reads a pipe, and the first job finishes without it. Until then, the job takes no other reads from that pipe.
fn bring_the_next_job_a_pipe(option: &str) {
    let (sandbox, peers) = (sandbox(), peer_addresses(3).join(","));
    let contact = format!("--peers {peers} --job-name a --secret-file secret");
    thresh_transport::Secret::load_or_create(&sandbox.path("secret")).unwrap();
    let start = |rank: usize, out: &str, reads: &str| {
        let place = format!("{contact} --rank {rank} --host n{rank} --state-dir n{rank} -o {out}");
        let pipe = if rank == 2 { "-" } else { "" };
        let args = format!("assemble {OPTIONS} --min-count 2 -t 1 --pause-limit 20 {place} --stream s {pipe}");
        sandbox.spawn(sandbox.command(args.trim()).stdin(fs::File::open(sandbox.path(reads)).unwrap()))
    };
    let is_pipe_closed = || {
        let status = sandbox.command(&format!("status {contact} --json")).output().unwrap().stdout;
        let status = serde_json::from_slice::<serde_json::Value>(&status).unwrap_or_default();
        status["open_streams"] == serde_json::json!(["s"])
    };
    let [a, b, with_pipe] = [0, 1, 2].map(|rank| start(rank, "first", "2.fq"));
    until("the pipe to be closed", is_pipe_closed);
    drop(with_pipe);
    assert_eq!(start(2, "first", "0.fq").0.wait().unwrap().code(), Some(1));
    sandbox.run(&format!("submit {contact} --stream s 1.fq"));
    assert_succeed([a, b]);

    let next = [0, 1, 2].map(|rank| start(rank, format!("out {option}").trim(), "0.fq"));
    sandbox.run(&format!("submit {contact} --timeout 20 --stream s 1.fq"));
    assert_succeed(next);
    sandbox.assert_same("out", "expected", "in the next job");
}

#[test]
fn a_node_that_missed_the_end_of_its_job_brings_the_next_job_another_pipe() {
    bring_the_next_job_a_pipe("");
}

#[test]
fn the_note_of_a_pipe_closes_the_stream_of_no_other_job() {
    bring_the_next_job_a_pipe("--use-saved-pipes");
}

#[test]
fn force_and_touched_files_do_not_cost_the_saved_reads_of_a_host_that_is_lost() {
    let sandbox = sandbox();
    sandbox.run(&format!("reference {OPTIONS} --min-count 2 -o all 0.fq 1.fq 2.fq"));
    let run = |last_host, last_reads| {
        let [a, b, c] = ["0.fq", "1.fq", last_reads].map(|reads| format!("--force --keep-state -o out {reads}"));
        assert_succeed(start_peers(&sandbox, [("a", &a), ("b", &b), (last_host, &c)]).0);
    };
    run("c", "2.fq");
    fs::remove_file(sandbox.path("2.fq")).and_then(|()| fs::remove_dir_all(sandbox.path("out"))).unwrap();
    ["0.fq", "1.fq"].into_iter().for_each(|name| touch(&sandbox, name));
    run("replacement", "");
    sandbox.assert_same("out", "all", "without the third host");
}
