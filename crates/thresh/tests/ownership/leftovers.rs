//! What another job has left in a folder, or is still using there, never changes a result.

use std::io::Write;
use std::process::Stdio;
use std::time::Duration;

use crate::common::layout::edit_record;
use crate::common::{Sandbox, peer_addresses, until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const OPTIONS: &str = "-k 21 --min-count 2 --unitigs -t 1";

/// Has `0.fq` and `1.fq`, and what the first assembles to in `expected`.
fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox.run(&format!("reference {OPTIONS} -o expected 0.fq"));
    sandbox
}

/// Gives the status.
fn wait_until_all_serve(sandbox: &Sandbox, contact: &str) -> Value {
    let is_done = |node: &Value| node["role"] == "member" && node["phase"] == "publish";
    let mut status = Value::Null;
    until("all nodes to serve", || {
        status = sandbox.status(contact).unwrap_or_default();
        status["published"] == true && status["nodes"].as_array().is_some_and(|nodes| nodes.iter().all(is_done))
    });
    status
}

fn stop_once_all_serve(sandbox: &Sandbox, contact: &str) {
    wait_until_all_serve(sandbox, contact);
    sandbox.run(&format!("stop {contact}"));
}

#[test]
fn a_slow_pipe_with_other_reads_does_not_get_the_contigs_of_the_kept_ones() {
    let sandbox = sandbox();
    let assemble = |out: &str, reads: &str, delay| {
        let args = format!("assemble {OPTIONS} --nodes 3 --keep-state --state-dir kept -o {out} -");
        let mut job = sandbox.spawn(sandbox.command(&args).stdin(Stdio::piped()));
        std::thread::sleep(Duration::from_secs(delay));
        assert!(!sandbox.path(out).join("contigs.fa").exists(), "contigs came before the reads");
        job.0.stdin.take().unwrap().write_all(reads.as_bytes()).unwrap();
        job.0.wait().unwrap().success()
    };
    assert!(assemble("first", &sandbox.read("0.fq"), 0));
    assert!(!assemble("other", &sandbox.read("1.fq"), 5));
    assert!(!sandbox.path("other/contigs.fa").exists());
    assert!(!assemble("without", "", 0), "an empty pipe stood for the saved reads");
    assert!(!sandbox.path("without/contigs.fa").exists());
    assert!(assemble("again", &sandbox.read("0.fq"), 0));
    sandbox.run(&format!("assemble {OPTIONS} --nodes 3 --state-dir kept --use-saved-pipes -o vouched -"));
    ["again", "vouched"].iter().for_each(|out| sandbox.assert_same(out, "expected", out));
}

#[test]
fn a_new_job_does_not_take_the_batches_that_an_old_one_saved_of_a_file_since_changed() {
    let sandbox = sandbox();
    let (ends, middle) = (sandbox.read("0.fq").repeat(200), sandbox.read("1.fq"));
    for (job, middle) in [("old", middle.clone()), ("new", middle.replace('A', "C"))] {
        sandbox.write("reads.fq", [&*ends, &middle, &ends].concat());
        let state = format!("--keep-state --state-dir kept --job-name {job}");
        sandbox.run(&format!("assemble {OPTIONS} --nodes 3 {state} -o {job} reads.fq"));
    }
    sandbox.run(&format!("reference {OPTIONS} --force -o expected reads.fq"));
    sandbox.assert_same("new", "expected", "the old batches were used");
}

#[test]
fn a_running_job_keeps_others_out_of_its_folders_even_if_they_use_force() {
    let sandbox = sandbox();
    let [peers, other_peers] = [(); 2].map(|()| peer_addresses(2).join(","));
    let (local, node) = ("assemble --nodes 2", format!("assemble --peers {peers} --job-name job --rank"));
    for commands in [vec![local.to_owned()], vec![format!("{node} 0"), format!("{node} 1")]] {
        let start = |command| sandbox.start(&format!("{command} {OPTIONS} --force --stream reads -o out"));
        let job: Vec<_> = commands.iter().map(start).collect();
        until("the state folder", || sandbox.path("out/state/peers").exists());
        sandbox.wait_for_members("-o out", 2);
        sandbox.run("submit -o out --stream reads --no-close 0.fq");
        let saved = sandbox.list("out/state/job-*/node-0");
        for intruder in [
            format!("{local} --state-dir elsewhere -o out"),
            format!("{local} --state-dir out/state -o other"),
            format!(
                "assemble --peers {other_peers} --job-name job --rank 0 --pause-limit 1 --state-dir out/state -o other"
            ),
            "reference -o out".to_owned(),
        ] {
            let complaint = sandbox.fail(&format!("{intruder} {OPTIONS} --force 1.fq"));
            assert!(complaint.contains("in use by a running job"), "{intruder}: {complaint}");
        }
        assert!(saved.iter().all(|name| sandbox.list("out/state/job-*/node-0").contains(name)));
        sandbox.run("submit -o out --stream reads 0.fq");
        job.into_iter().for_each(|mut process| assert!(process.0.wait().unwrap().success()));
        sandbox.assert_same("out", "expected", "after the intruders");
    }
}

/// The next job has the same peers, secret and options, and the sleeper has the port of one of its nodes.
#[test]
fn a_node_that_slept_through_the_end_of_its_job_does_not_bring_its_reads_into_the_next() {
    let (sandbox, peers) = (sandbox(), peer_addresses(3).join(","));
    let contact = format!("--peers {peers} --job-name job --secret-file secret");
    let start = |rank, job, reads| {
        let args = format!("assemble {OPTIONS} {contact} --rank {rank} -o {job}{rank} {reads}");
        sandbox.start_logged(&args, &format!("{job}{rank}.log"))
    };
    let [first, second, mut sleeper] = [(0, "--stream s"), (1, ""), (2, "1.fq")].map(|(r, it)| start(r, "old", it));
    sandbox.wait_for_members(&contact, 3);
    kill_process(Pid::from_child(&sleeper.0), Signal::STOP).unwrap();
    drop((first, second));

    let mut next = Vec::from([0, 1].map(|rank| start(rank, "new", "0.fq")));
    until("the next job to wait for its third node", || {
        ["new0.log", "new1.log"].iter().any(|log| sandbox.read(log).contains("have not joined"))
    });
    kill_process(Pid::from_child(&sleeper.0), Signal::CONT).unwrap();
    assert!(!sleeper.0.wait().unwrap().success() && sandbox.read("old2.log").contains("an earlier job"));
    next.push(start(2, "new", "0.fq"));
    next.iter_mut().for_each(|node| assert!(node.0.wait().unwrap().success()));
    sandbox.assert_same("new0", "expected", "with a sleeper");
}

/// As in a shell loop on every host. Nodes that are not voters leave first, and come back while the voters linger.
#[test]
fn jobs_may_follow_each_other_at_once_at_the_same_addresses() {
    let (sandbox, peers) = (sandbox(), peer_addresses(6).join(","));
    let other_options = OPTIONS.replace("-k 21", "-k 23");
    std::thread::scope(|scope| {
        for rank in 0..6 {
            let (sandbox, contact) =
                (&sandbox, format!("--peers {peers} --job-name job --secret-file secret --rank {rank}"));
            let jobs = [("first", OPTIONS), ("other", &other_options), ("third", OPTIONS), ("same", OPTIONS)];
            scope.spawn(move || {
                for (job, options) in jobs {
                    sandbox.run(&format!("assemble {options} {contact} -o {job}{rank} 0.fq"));
                }
            });
        }
    });
    for job in ["first0", "third0", "same0"] {
        sandbox.assert_same(job, "expected", job);
    }
}

#[test]
fn a_node_of_the_next_job_does_not_take_the_place_of_one_that_has_died_in_this_one() {
    for serve in ["", "--serve"] {
        let (sandbox, peers) = (sandbox(), peer_addresses(3).join(","));
        let contact = format!("--peers {peers} --job-name job --secret-file secret");
        let node = |rank, out| format!("assemble {OPTIONS} {contact} {serve} --stream s --rank {rank} -o {out}{rank}");
        let mut job = Vec::from([0, 1, 2].map(|rank| sandbox.start(&node(rank, "this"))));
        sandbox.wait_for_members(&contact, 3);
        drop(job.remove(0));
        sandbox.wait_for_members(&contact, 2);
        let mut intruder = sandbox.start_logged(&node(0, "next"), "next.log");
        until("the intruder's refusal", || intruder.0.try_wait().unwrap().is_some());
        assert!(
            matches!(intruder.0.wait().unwrap().code(), Some(1 | 2))
                && sandbox.read("next.log").contains("another OUT")
        );

        job.push(sandbox.start(&node(0, "this")));
        sandbox.wait_for_members(&contact, 3);
        sandbox.run(&format!("submit {contact} --stream s 0.fq"));
        if !serve.is_empty() {
            stop_once_all_serve(&sandbox, &contact);
        }
        job.iter_mut().for_each(|node| assert!(node.0.wait().unwrap().success()));
        sandbox.assert_same("this0", "expected", "after the intruder");
    }
}

#[test]
fn a_serving_job_resumes_over_its_own_finished_assembly_and_no_other() {
    let sandbox = sandbox();
    let serving = |options: &str| format!("assemble {options} --nodes 3 --serve -o out");
    let own = serving(&format!("{OPTIONS} --keep-state 0.fq"));
    let mut job = sandbox.start(&own);
    sandbox.wait_for("out/contigs.fa", &mut job);
    drop(job);
    until("the nodes to die", || sandbox.processes().is_empty());

    let is_refused = |command: &str| {
        let mut job = sandbox.start_logged(command, "refused.log");
        until("the refusal", || job.0.try_wait().unwrap().is_some());
        assert!(
            matches!(job.0.wait().unwrap().code(), Some(1 | 2))
                && sandbox.read("refused.log").contains("holds a finished assembly")
        );
        sandbox.assert_same("out", "expected", command);
    };
    is_refused(&own.replace("--serve", ""));
    is_refused(&own.replace("-k 21", "-k 23"));
    is_refused(&serving(&format!("{OPTIONS} --state-dir other 1.fq")));

    let mut job = sandbox.start(&own);
    stop_once_all_serve(&sandbox, "-o out");
    assert!(job.0.wait().unwrap().success());
    is_refused(&own);
}

#[test]
fn force_replaces_what_another_serving_job_has_left_but_not_what_this_one_has_published() {
    let (sandbox, peers) = (sandbox(), peer_addresses(2).join(","));
    let mut earlier = sandbox.start(&format!("assemble {OPTIONS} --nodes 1 --serve --state-dir earlier -o out 1.fq"));
    sandbox.wait_for("out/contigs.fa", &mut earlier);
    drop(earlier);
    until("the node to die", || sandbox.processes().is_empty());

    let contact = format!("--peers {peers} --job-name job --secret-file secret");
    let start =
        |rank| sandbox.start(&format!("assemble {OPTIONS} {contact} --serve --force --stream s --rank {rank} -o out"));
    let old = sandbox.read("out/contigs.fa");
    let job = [0, 1].map(start);
    sandbox.wait_for_members(&contact, 2);
    assert_eq!(sandbox.read("out/contigs.fa"), old, "the old assembly stays until the new one is complete");
    sandbox.run(&format!("submit {contact} --stream s 0.fq"));

    let [mut survivor, victim] = job;
    let before = wait_until_all_serve(&sandbox, &contact);
    drop(victim);
    let mut successor = start(1);
    until("the successor to be counted", || sandbox.status(&contact).is_some_and(|it| it["epoch"] != before["epoch"]));
    stop_once_all_serve(&sandbox, &contact);
    assert!(survivor.0.wait().unwrap().success() && successor.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after a restart with --force");
}

#[test]
fn a_client_that_is_given_an_out_talks_only_to_the_job_of_that_out() {
    submit_while_the_last_job_runs("next");
}

#[test]
fn a_client_that_is_given_an_out_keeps_out_of_the_last_job_of_the_same_name() {
    submit_while_the_last_job_runs("this");
}

#[test]
fn a_client_goes_by_the_out_that_it_is_given_beside_a_state_folder() {
    let (sandbox, peers) = (sandbox(), peer_addresses(3).join(","));
    let start = |rank, out| {
        let place = format!("--peers {peers} --rank {rank} --job-name same --secret-file secret --state-dir s{rank}");
        sandbox.start(&format!("assemble {OPTIONS} {place} --stream s -o {out}"))
    };
    let contact = "--state-dir s0 --secret-file secret";
    let [first, others @ ..] = [0, 1, 2].map(|rank| start(rank, "this"));
    sandbox.wait_for_members(contact, 3);
    drop(first);
    // The list of peers is still that of the dead node, and then that of one which has been refused.
    assert!(sandbox.fail(&format!("submit {contact} -o next --timeout 2 --stream s 1.fq")).contains("another OUT"));
    assert!(!start(0, "next").0.wait().unwrap().success());
    sandbox.run(&format!("submit {contact} -o this/ --stream s 0.fq"));
    others.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    sandbox.assert_same("this", "expected", "after the next job's client");
}

#[test]
fn a_local_job_takes_no_client_that_is_given_another_out_beside_its_state_folder() {
    let sandbox = sandbox();
    let mut job = sandbox.start(&format!("assemble {OPTIONS} --nodes 3 --stream s --state-dir s -o this"));
    sandbox.wait_for_members("--state-dir s", 3);
    assert!(sandbox.fail("submit --state-dir s -o next --timeout 2 --stream s 1.fq").contains("another OUT"));
    sandbox.run("submit --state-dir s -o this --stream s 0.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.assert_same("this", "expected", "after the next job's client");
}

fn submit_while_the_last_job_runs(next_name: &str) {
    let (sandbox, peers) = (sandbox(), peer_addresses(3).join(","));
    let start = |rank, name, out| {
        let place = format!("--peers {peers} --rank {rank} --job-name {name} --secret-file secret");
        sandbox.start(&format!("assemble {OPTIONS} {place} --stream s -o {out}{rank}"))
    };
    let [first, others @ ..] = [0, 1, 2].map(|rank| start(rank, "this", "this"));
    sandbox.wait_for_members("-o this1 --secret-file secret", 3);
    drop(first);
    let _next = start(0, next_name, "next");
    until("the next job's list of peers", || sandbox.path("next0/state/peers").exists());
    sandbox.fail("submit -o next0 --secret-file secret --timeout 5 --stream s 1.fq");
    sandbox.run("submit -o this1 --secret-file secret --stream s 0.fq");
    others.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    sandbox.assert_same("this1", "expected", "after the next job's client");
}

#[test]
fn a_client_that_is_started_before_its_job_is_resumed_finds_the_new_addresses() {
    let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 --stream s -o out"));
    let job = sandbox.start(&command);
    until("the list of peers", || sandbox.path("out/state/peers").exists());
    sandbox.run("submit -o out --stream s --no-close 0.fq");
    drop(job);
    until("the nodes to die", || sandbox.processes().is_empty());

    let mut client = sandbox.start_logged("submit -o out --stream s --timeout 30 0.fq", "client.log");
    until("the client to try the old addresses", || sandbox.read("client.log").contains("no node answers"));
    let mut job = sandbox.start(&command);
    assert!(client.0.wait().unwrap().success() && job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after the resumption");
}

#[test]
fn a_client_that_is_given_a_copy_of_out_does_not_talk_to_the_job_in_the_original() {
    let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 --stream s"));
    let mut job = sandbox.start(&format!("{command} -o out"));
    sandbox.wait_for_members("-o out", 3);
    let mut copy = std::process::Command::new("cp");
    // A file that the job renames meanwhile makes `cp` fail, and is not needed.
    copy.arg("-a").args([sandbox.path("out"), sandbox.path("copy")]).output().unwrap();
    assert!(sandbox.fail("submit -o copy --stream s --timeout 1 1.fq").contains("is a copy"));
    sandbox.run("submit -o out --stream s 0.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after the client of the copy");
}

#[test]
fn the_same_command_succeeds_after_a_kill_between_publishing_and_clearing_away() {
    let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 -o out"));
    sandbox.run(&format!("{command} --keep-state 0.fq"));
    assert!(sandbox.fail(&format!("{command} 0.fq")).contains("holds a finished assembly"));
    // Only this note tells state that was kept from state that a kill has left.
    sandbox.node_folders("out/state").iter().for_each(|it| edit_record(it, "stage", "Sealed"));
    for other in [command.replace("-k 21", "-k 23"), format!("{command} --job-name other")] {
        assert!(sandbox.fail(&format!("{other} 0.fq")).contains("holds a finished assembly"));
    }
    sandbox.fail(&format!("{command} 1.fq"));
    sandbox.run(&format!("{command} 0.fq"));
    sandbox.assert_same("out", "expected", "after the kill");
    assert!(!sandbox.path("out/state").exists());
}

/// A function stands in for `srun`. It runs the job on this machine, and no watchers.
#[test]
fn the_requeued_example_script_clears_away_the_state_that_a_kill_has_left() {
    ["--nodes 1 0.fq", "--nodes 1 --force 0.fq", "--nodes 2 --force --stream reads"]
        .into_iter()
        .for_each(requeue_after_publishing);
}

fn requeue_after_publishing(args: &str) {
    let (sandbox, args) = (sandbox(), format!("{OPTIONS} {args}"));
    let mut job = sandbox.start(&format!("assemble --keep-state --run-id slurm-7 -o out {args}"));
    if args.contains("--stream") {
        until("the state folder", || sandbox.path("out/state/peers").exists());
        sandbox.wait_for_members("-o out", 2);
        sandbox.run("submit -o out --stream reads 0.fq");
    }
    assert!(job.0.wait().unwrap().success());
    sandbox.node_folders("out/state").iter().for_each(|it| edit_record(it, "stage", "Sealed"));
    let mut script = std::process::Command::new("bash");
    script.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/thresh.sbatch")).arg("out").args(args.split(' '));
    script.env("BASH_FUNC_srun%%", r#"() { while [[ $1 = --* ]]; do shift; done; [ "$1" != thresh ] || "$@"; }"#);
    script.env("BASH_FUNC_thresh%%", concat!("() { '", env!("CARGO_BIN_EXE_thresh"), r#"' "$@"; }"#));
    script.env("SLURM_RESTART_COUNT", "1").env("SLURM_JOB_ID", "7").current_dir(sandbox.path(""));
    assert!(sandbox.spawn(&mut script).0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after the requeue");
    assert!(!sandbox.path("out/state").exists());
}

#[test]
fn parts_that_the_user_has_edited_or_gathered_are_never_deleted() {
    let sandbox = sandbox();
    let assemble = |options: &str| format!("assemble {OPTIONS} --nodes 2 {options} 0.fq");
    sandbox.run(&assemble("--parts -o out"));
    let mut parts = sandbox.list("out");
    parts.retain(|name| name.starts_with("part-"));
    std::fs::create_dir(sandbox.path("gathered")).unwrap();
    for name in parts.iter().map(String::as_str).chain(["manifest.json"]) {
        sandbox.write(&format!("gathered/{name}"), sandbox.read(&format!("out/{name}")));
    }
    let edited = parts.iter().map(|name| format!("out/{name}")).find(|it| sandbox.read(it).contains('>')).unwrap();
    let text = sandbox.read(&edited);
    sandbox.write(&edited, text.replacen("AC", "CA", 1));

    for (out, options) in [("gathered", ""), ("out", "--force"), ("out", "--force --parts")] {
        let complaint = sandbox.fail(&assemble(&format!("{options} -o {out}")));
        assert!(complaint.contains(&format!("{out}/part-")), "{complaint}");
        assert!(parts.iter().all(|name| sandbox.path(out).join(name).exists()));
    }
    sandbox.write(&edited, text);
    sandbox.run(&assemble("--force -o out"));
    assert!(sandbox.list("out").iter().all(|name| !name.starts_with("part-")));
}

#[test]
fn the_mark_of_a_serving_job_goes_with_the_next_assembly_even_if_its_result_has_been_removed() {
    let sandbox = sandbox();
    let mut job = sandbox.start(&format!("assemble {OPTIONS} --nodes 1 --serve --state-dir first -o out 0.fq"));
    sandbox.wait_for("out/contigs.fa", &mut job);
    wait_until_all_serve(&sandbox, "--state-dir first");
    drop(job);
    let visible = sandbox.list("out").into_iter().filter(|name| !name.starts_with('.'));
    visible.for_each(|name| std::fs::remove_file(sandbox.path("out").join(name)).unwrap());
    let is_marked = || sandbox.list("out").iter().any(|name| name.starts_with(".serving-"));
    assert!(is_marked());
    sandbox.run(&format!("assemble {OPTIONS} --nodes 1 -o out 1.fq"));
    assert!(!is_marked());
}

#[test]
fn parts_without_a_manifest_go_only_if_thresh_has_put_those_very_bytes_into_that_folder() {
    let sandbox = sandbox();
    let assemble = |options: &str| format!("assemble {OPTIONS} --nodes 2 {options} 0.fq");
    sandbox.run(&assemble("--parts -o out"));
    let is_part = |name: &String| name.starts_with("part-") && !sandbox.read(&format!("out/{name}")).is_empty();
    let part = sandbox.list("out").into_iter().find(is_part).unwrap();
    let text = sandbox.read(&format!("out/{part}"));
    let edited = format!("#{}", &text[1..]);
    std::fs::remove_file(sandbox.path("out/manifest.json")).unwrap();
    let receipt = sandbox.read("out/thresh-assembly.json");
    for (out, content) in [("gathered", &text), ("copy", &edited), ("out", &edited)] {
        std::fs::create_dir_all(sandbox.path(out)).unwrap();
        sandbox.write(&format!("{out}/{part}"), content);
        if out != "gathered" {
            sandbox.write(&format!("{out}/thresh-assembly.json"), &receipt);
        }
        assert!(sandbox.fail(&assemble(&format!("--force -o {out}"))).contains(&format!("{out}/{part}")));
        assert_eq!(&sandbox.read(&format!("{out}/{part}")), content);
    }
    sandbox.write(&format!("out/{part}"), &text);
    sandbox.run(&assemble("--force -o out"));
    assert!(sandbox.list("out").iter().all(|name| !name.contains("part")));
}

#[test]
fn parts_stay_if_their_manifest_cannot_vouch_for_them() {
    let sandbox = sandbox();
    let assemble = |options: &str| format!("assemble {OPTIONS} --nodes 2 {options} 0.fq");
    sandbox.run(&assemble("--parts -o out"));
    let part = sandbox.list("out").into_iter().find(|name| name.starts_with("part-")).unwrap();
    std::fs::rename(sandbox.path("out/manifest.json"), sandbox.path("moved.json")).unwrap();
    for folder in ["out", "gathered"] {
        std::fs::create_dir_all(sandbox.path(folder)).unwrap();
        sandbox.write(&format!("{folder}/{part}"), ">edited\n");
    }
    let receipt = sandbox.path("out/thresh-assembly.json");
    std::fs::set_permissions(&receipt, receipt.metadata().unwrap().permissions()).unwrap();
    std::os::unix::fs::symlink("../moved.json", sandbox.path("gathered/manifest.json")).unwrap();
    for (out, named) in [("out", &*part), ("gathered", "manifest.json")] {
        assert!(sandbox.fail(&assemble(&format!("--force -o {out}"))).contains(&format!("{out}/{named}")));
        assert_eq!(sandbox.read(&format!("{out}/{part}")), ">edited\n");
    }
}
