//! Whatever clears a state folder, and whatever goes wrong meanwhile, reads that cannot be read again stay usable.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use super::{ASSEMBLE, OPTIONS, USUAL, assert_resumes, assert_resumes_on_the_users_word, keep_a_pipe, sandbox, touch};
use crate::common::layout::has_batches;
use crate::common::{Running, Sandbox, peer_addresses, until};

pub const STREAMS: &str = "--min-count 2 --pause-limit 20 --job-name a --batch-size 1K --stream early --stream late";

/// Leaves a local job killed, with `0.fq` acknowledged and closed as its first stream.
pub fn interrupt(sandbox: &Sandbox, nodes: usize) {
    let job =
        sandbox.spawn(sandbox.watch_syncs(&mut sandbox.command(&format!("{ASSEMBLE} {STREAMS} --nodes {nodes}"))));
    sandbox.wait_for_members("--state-dir kept", nodes);
    sandbox.run("submit --state-dir kept --stream early 0.fq");
    drop(job);
    until("the nodes to die", || sandbox.processes().is_empty());
}

#[track_caller]
fn assert_finishes(sandbox: &Sandbox, nodes: usize) {
    let mut job = sandbox.start(&format!("{ASSEMBLE} {STREAMS} -t 2"));
    sandbox.wait_for_members("--state-dir kept", nodes);
    sandbox.run("submit --state-dir kept --stream late 1.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after resuming");
}

#[test]
fn a_job_whose_place_force_has_given_to_other_reads_comes_back_with_its_command() {
    for out in ["out", "other"] {
        let sandbox = sandbox();
        interrupt(&sandbox, 3);
        sandbox.run(&format!("assemble {OPTIONS} --job-name a --nodes 4 --state-dir kept --force -o {out} 2.fq"));
        assert_finishes(&sandbox, 3);
        assert!(!sandbox.path("kept").exists());
    }
}

#[test]
fn the_reads_of_a_pipe_that_force_reads_anew_stay_until_the_user_names_their_folder() {
    let sandbox = sandbox();
    keep_a_pipe(&sandbox, "");
    let mut command = sandbox.command(&format!("{ASSEMBLE} {USUAL} - 1.fq"));
    let log = command.stdin(File::open(sandbox.path("2.fq")).unwrap()).output().unwrap().stderr;
    let log = String::from_utf8(log).unwrap();
    let folder = log.split_once("with --state-dir ").and_then(|it| it.1.lines().next()).expect(&log);
    assert!(sandbox.fail(&format!("{ASSEMBLE} {USUAL} --use-saved-pipes - 1.fq")).contains("none have been saved"));

    let command = format!("{ASSEMBLE} {USUAL} --use-saved-pipes - 1.fq").replace("kept", folder);
    assert!(sandbox.fail(&command).contains("may be another sample's"));
    fs::remove_dir_all(sandbox.path("out")).unwrap();
    sandbox.run(&command);
    sandbox.assert_same("out", "expected", "from the folder that was named");
    assert!(crate::common::layout::has_batches(&sandbox.path(folder).join("node-0")));
}

#[test]
fn force_deletes_the_batches_of_files_only_if_those_are_still_there() {
    let sandbox = sandbox();
    sandbox.run(&format!("{ASSEMBLE} {USUAL} --keep-state 0.fq 1.fq"));
    sandbox.run(&format!("{ASSEMBLE} {USUAL} 2.fq"));
    assert!(!sandbox.path("kept").exists());

    sandbox.run(&format!("{ASSEMBLE} {USUAL} --keep-state 0.fq 1.fq"));
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    sandbox.run(&format!("{ASSEMBLE} {USUAL} 2.fq"));
    assert_resumes_on_the_users_word(&sandbox, "0.fq 1.fq");
}

/// The file is long enough for an edit to miss both of its ends.
#[test]
fn force_sets_aside_the_batches_of_a_file_that_has_been_edited_in_its_middle() {
    let sandbox = sandbox();
    let reads = sandbox.read("0.fq");
    sandbox.write("long.fq", reads.repeat(9));
    sandbox.run(&format!("{ASSEMBLE} {USUAL} --keep-state long.fq"));
    sandbox.write("long.fq", [reads.repeat(4), reads.replace('A', "N"), reads.repeat(4)].concat());
    sandbox.run(&format!("{ASSEMBLE} {USUAL} 2.fq"));
    assert!(sandbox.node_folders("kept").iter().any(|it| has_batches(it)), "the batches are gone");
}

#[test]
fn a_name_does_not_vouch_for_a_closed_stream_once_the_notes_of_its_command_are_damaged() {
    let sandbox = sandbox();
    let command = format!("assemble {OPTIONS} --nodes 2 --job-name a --state-dir kept --stream s --pause-limit 20");
    let mut job = sandbox.start(&format!("{command} --serve -o first"));
    sandbox.wait_for_members("--state-dir kept", 2);
    sandbox.run("submit --state-dir kept --stream s 0.fq");
    sandbox.wait_for("first/contigs.fa", &mut job);
    drop(job);
    until("the nodes to die", || sandbox.processes().is_empty());
    (0..2).for_each(|node| sandbox.write(&format!("kept/job-*/node-{node}/record.json"), "{"));
    assert!(sandbox.fail(&format!("{command} -o second")).contains("--use-saved-pipes"));
    sandbox.run(&format!("{command} --use-saved-pipes -o second"));
}

#[test]
fn force_is_refused_if_two_saved_pipes_are_gone_or_empty() {
    let (sandbox, args) = (sandbox(), format!("{ASSEMBLE} {USUAL} --keep-state one two"));
    assert!(Command::new("mkfifo").args(["one", "two"]).current_dir(sandbox.path("")).status().unwrap().success());
    let feed = |script: &str| sandbox.spawn(Command::new("sh").args(["-c", script]).current_dir(sandbox.path("")));
    // The second time, one writer fills them in turn.
    for script in ["cat 0.fq > one & cat 1.fq > two; wait", "cat 0.fq > one; cat 1.fq > two"] {
        let _writer = feed(script);
        sandbox.run(&args);
    }
    let _writer = feed(": > one & : > two; wait");
    assert!(sandbox.fail(&args).contains("--use-saved-pipes"));
    ["one", "two"].iter().for_each(|pipe| fs::remove_file(sandbox.path(pipe)).unwrap());
    assert!(sandbox.fail(&args).contains("--use-saved-pipes"));
    assert_resumes(&sandbox, "--use-saved-pipes one two");
}

#[test]
fn a_resume_that_is_refused_leaves_the_job_resumable() {
    let sandbox = sandbox();
    interrupt(&sandbox, 2);
    let secret = sandbox.read("kept/secret");
    let set_mode = |state, nodes| {
        for (name, mode) in [
            ("kept", state),
            ("kept/job-*/node-0/..", state),
            ("kept/job-*/node-0", nodes),
            ("kept/job-*/node-1", nodes),
        ] {
            fs::set_permissions(sandbox.path(name), fs::Permissions::from_mode(mode)).unwrap();
        }
    };
    set_mode(0o750, 0o770);
    assert!(sandbox.fail(&format!("{ASSEMBLE} {STREAMS} --nodes 2")).contains("can be changed by other users"));
    set_mode(0o700, 0o700);
    assert_eq!(sandbox.read("kept/secret"), secret);
    assert_finishes(&sandbox, 2);
}

#[test]
fn a_local_job_resumes_with_all_of_its_nodes_after_a_power_cut() {
    let sandbox = sandbox();
    interrupt(&sandbox, 4);
    sandbox.empty_unsynced_files("kept");
    assert!(sandbox.read("kept/job-*/node-0/record.json").contains("early"));
    assert_finishes(&sandbox, 4);
}

/// The command with the fault sets the kept job aside, succeeds, and clears its own state away.
#[test]
fn an_error_or_a_power_cut_at_any_call_of_clearing_leaves_the_saved_reads_usable() {
    const THREADS: usize = 2;
    let sweep = |first_call: usize, cuts_power: bool| {
        let (sandbox, args) = (sandbox(), format!("{ASSEMBLE} --min-count 2 -t 1"));
        let kept = format!("{args} --keep-state --pause-limit 20 --use-saved-pipes - 1.fq");
        let mut command = sandbox.command(&kept);
        command.stdin(File::open(sandbox.path("0.fq")).unwrap());
        assert!(sandbox.watch_syncs(&mut command).output().unwrap().status.success());
        for call in (first_call..).step_by(THREADS) {
            if !sandbox.run_with_fault(&format!("{args} 2.fq"), call, cuts_power) {
                return assert!(call > 20);
            }
            until("the nodes to die", || sandbox.processes().is_empty());
            if cuts_power && sandbox.path("kept").exists() {
                sandbox.empty_unsynced_files("kept");
            }
            fs::remove_dir_all(sandbox.path("out")).unwrap();
            let resumed = sandbox.watch_syncs(&mut sandbox.command(&kept)).output().unwrap();
            assert!(resumed.status.success(), "call {call}: {}", String::from_utf8_lossy(&resumed.stderr));
            sandbox.assert_same("out", "expected", &format!("call {call}"));
        }
    };
    std::thread::scope(|scope| {
        for first_call in 1..=THREADS {
            [false, true].into_iter().for_each(|cuts_power| drop(scope.spawn(move || sweep(first_call, cuts_power))));
        }
    });
}

/// A manifest that came back after a power cut would revive the job, without its batches.
#[test]
fn the_deletion_of_the_manifests_is_synced_before_any_batch_goes() {
    let sandbox = sandbox();
    let mut command = sandbox.command(&format!("{ASSEMBLE} --min-count 2 --nodes 1 0.fq"));
    assert!(sandbox.watch_syncs(&mut command).env("TRACE", sandbox.path("trace")).output().unwrap().status.success());
    let trace = sandbox.read("trace");
    let between = trace.rsplit_once("/manifest-").unwrap().1.split_once("/batches-").unwrap().0;
    assert!(between.lines().any(|line| line == "sync"), "{trace}");
}

/// The next job would move into a folder that had come back, and could not tell whose the batches there are.
#[test]
fn all_that_success_deletes_is_synced_before_the_command_ends() {
    let sandbox = sandbox();
    let mut command = sandbox.command(&format!("{ASSEMBLE} --min-count 2 --nodes 1 0.fq"));
    assert!(sandbox.watch_syncs(&mut command).env("TRACE", sandbox.path("trace")).output().unwrap().status.success());
    let trace = sandbox.read("trace");
    let (before, after) = trace.rsplit_once("/.thresh-job-").unwrap();
    assert_eq!([before.lines().nth_back(1), after.lines().nth(1), after.lines().last()], [Some("sync"); 3], "{trace}");
}

#[test]
fn a_command_that_is_killed_while_it_deletes_its_batches_succeeds_when_it_is_run_again() {
    for nodes in [1, 3] {
        let command = format!("assemble {OPTIONS} --min-count 2 --nodes {nodes} --state-dir kept -o out 0.fq 1.fq");
        let sandbox = sandbox();
        sandbox.run_until_it_deletes(&command, "/batches-");
        sandbox.run(&command);
        sandbox.assert_same("out", "expected", "after the kill");
        assert!(!sandbox.path("kept").exists());
    }
}

#[test]
fn so_does_a_command_that_had_resumed_its_job_with_another_out() {
    let (sandbox, command) =
        (sandbox(), format!("assemble {OPTIONS} --nodes 1 --state-dir kept --min-count 2 0.fq 1.fq"));
    sandbox.run(&format!("{command} --keep-state -o first"));
    sandbox.run_until_it_deletes(&format!("{command} -o out"), "/batches-");
    sandbox.run(&format!("{command} -o out"));
    sandbox.assert_same("out", "expected", "after the kill");
    assert!(!sandbox.path("kept").exists());
}

#[test]
fn a_command_on_kept_state_that_is_killed_just_after_publishing_succeeds_when_it_is_run_again() {
    let (sandbox, command) =
        (sandbox(), format!("assemble {OPTIONS} --nodes 1 --state-dir kept --min-count 2 0.fq 1.fq"));
    sandbox.run(&format!("{command} --keep-state -o first"));
    for call in (1..).take_while(|_| !sandbox.path("out/contigs.fa").exists()) {
        assert!(sandbox.run_with_fault(&format!("{command} -o out"), call, true));
    }
    assert!(sandbox.fail(&format!("{command} -o first")).contains("holds a finished assembly"));
    sandbox.run(&format!("{command} -o out"));
    sandbox.assert_same("out", "expected", "after the kill");
    assert!(!sandbox.path("kept").exists());
}

#[test]
fn a_command_that_was_killed_while_it_deleted_its_batches_does_not_succeed_with_other_reads() {
    let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} --nodes 1 --state-dir kept -o out 0.fq"));
    sandbox.run_until_it_deletes(&command, "/batches-");
    sandbox.write("0.fq", sandbox.read("1.fq"));
    assert!(sandbox.fail(&command).contains("holds a finished assembly"));
    assert!(!sandbox.path("kept").exists());
}

/// The batches are the only copy of their file, and no manifest says any more that they have been assembled.
#[test]
fn the_next_job_deletes_what_a_success_was_killed_while_deleting() {
    let (sandbox, command) = (sandbox(), format!("assemble {OPTIONS} --min-count 2 --nodes 1 --state-dir kept"));
    sandbox.run(&format!("{command} --keep-state -o first 2.fq"));
    sandbox.run_until_it_deletes(&format!("{command} -o second 2.fq"), "/manifest-");
    fs::remove_file(sandbox.path("2.fq")).unwrap();
    sandbox.list("kept/job-*/node-0").iter().filter(|name| name.starts_with("manifest-")).for_each(|name| {
        fs::remove_file(sandbox.path("kept/job-*/node-0").join(name)).unwrap();
    });
    sandbox.run(&format!("{command} -o out 0.fq 1.fq"));
    assert!(!sandbox.path("kept").exists());
}

#[test]
fn a_user_who_can_only_read_out_cannot_lock_a_job_out_of_it() {
    let sandbox = sandbox();
    let folders =
        ["out", "kept"].map(|name| fs::create_dir(sandbox.path(name)).and_then(|()| File::open(sandbox.path(name))));
    folders.iter().for_each(|folder| folder.as_ref().unwrap().lock().unwrap());
    let _job = sandbox.start(&format!("{ASSEMBLE} {STREAMS} --nodes 2"));
    sandbox.wait_for_members("--state-dir kept", 2);

    // Only the lock of a file reaches the other clients of NFS.
    let locks = sandbox.list("out").into_iter().map(|name| File::open(sandbox.path("out").join(name)).unwrap());
    let is_private = |file: &File| file.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o077 == 0);
    assert_eq!(locks.filter(|file| is_private(file) && file.try_lock().is_err()).count(), 1);
}

/// Starts a job of `--peers`, with each node on the host and with the arguments given. Gives how to reach it.
/// A host can save nothing if there is a file `HOST-is-full`.
pub fn start_peers(sandbox: &Sandbox, nodes: [(&str, &str); 3]) -> (Vec<Running>, String) {
    let contact = format!("--peers {} --job-name a --secret-file secret", peer_addresses(3).join(","));
    let start = |(rank, (host, args))| {
        let place = format!("{contact} --rank {rank} --host {host} --state-dir {host}");
        let args = format!("assemble {OPTIONS} --min-count 2 -t 1 --batch-size 1K --pause-limit 20 {place} {args}");
        let mut command = sandbox.command(&args);
        if sandbox.path(&format!("{host}-is-full")).exists() {
            sandbox.watch_syncs(&mut command).env("DISK_FULL", "1");
        }
        sandbox.spawn(&mut command)
    };
    let nodes = nodes.into_iter().enumerate().map(start).collect();
    until("the secret", || sandbox.path("secret").exists());
    (nodes, contact)
}

#[test]
fn force_does_not_cost_a_stream_its_copies_on_nodes_that_do_not_name_it() {
    let sandbox = sandbox();
    sandbox.write("empty.fq", "");
    let nodes = [
        ("a", "--force -o out --stream early --stream late"),
        ("b", "--force -o out 1.fq"),
        ("c", "--force -o out 1.fq"),
    ];
    let (job, contact) = start_peers(&sandbox, nodes);
    sandbox.run(&format!("submit {contact} --stream early 0.fq"));
    drop(job);

    touch(&sandbox, "1.fq");
    let (job, contact) = start_peers(&sandbox, nodes);
    sandbox.run(&format!("submit {contact} --timeout 20 --stream late empty.fq"));
    job.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    sandbox.assert_same("out", "expected", "after the touch");
}

#[test]
fn a_local_job_resumes_with_a_new_secret() {
    let sandbox = sandbox();
    let args = format!(
        "assemble {OPTIONS} --min-count 2 --nodes 2 -t 2 --pause-limit 20 --job-name a -o out --stream early --stream late"
    );
    let job = sandbox.start(&format!("{args} --secret-file one"));
    sandbox.wait_for_members("-o out --secret-file one", 2);
    sandbox.run("submit -o out --secret-file one --stream early 0.fq");
    drop(job);

    let mut job = sandbox.start(&format!("{args} --secret-file other"));
    sandbox.wait_for_members("-o out --secret-file other", 2);
    sandbox.run("submit -o out --secret-file other --stream late 1.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "with the new secret");
}

#[test]
fn a_job_of_peers_resumes_with_a_new_secret() {
    let sandbox = sandbox();
    let nodes = ["a", "b", "c"].map(|host| (host, "-o out --stream early --stream late"));
    let (job, contact) = start_peers(&sandbox, nodes);
    sandbox.run(&format!("submit {contact} --stream early 0.fq"));
    drop(job);

    std::fs::remove_file(sandbox.path("secret")).unwrap();
    let (job, contact) = start_peers(&sandbox, nodes);
    sandbox.run(&format!("submit {contact} --timeout 20 --stream late 1.fq"));
    job.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    sandbox.assert_same("out", "expected", "with the new secret");
}

/// Host `c` takes the place of `f` in the second job. The first job is then resumed with only `a` and what `c` had.
#[test]
fn success_does_not_delete_another_jobs_batches_from_a_folder_that_has_joined_it() {
    let (sandbox, [first, second]) =
        (sandbox(), ["out", "other"].map(|out| format!("-o {out} --use-saved-pipes --stream early --stream late")));
    for (hosts, args, reads) in [(["a", "b", "c"], &first, "0.fq"), (["d", "e", "f"], &second, "2.fq")] {
        let (mut job, contact) = start_peers(&sandbox, hosts.map(|host| (host, &**args)));
        sandbox.run(&format!("submit {contact} --stream early {reads}"));
        // If `b` and `c` had time to become a team, the job would rightly ask for `--gone` without `b`.
        job.iter_mut().for_each(|node| node.0.kill().unwrap());
    }
    let finish = |hosts: [&str; 3], args: &str| {
        let (job, contact) = start_peers(&sandbox, hosts.map(|host| (host, args)));
        sandbox.wait_for_members(&contact, 3);
        sandbox.run(&format!("submit {contact} --stream late 1.fq"));
        job.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    };
    finish(["d", "e", "c"], &second);
    finish(["a", "blank", "c"], &first);
    sandbox.assert_same("out", "expected", "after the other job");
    let is_state = |name: &String| ["batches-", "manifest-", "checkpoint-"].iter().any(|it| name.starts_with(it));
    let left = sandbox.node_folders("c").into_iter().flat_map(|it| sandbox.list(it.to_str().unwrap()));
    assert_eq!(Vec::from_iter(left.filter(is_state)), [""; 0]);
}

#[test]
fn success_does_not_delete_the_folders_of_another_job_of_the_same_name() {
    let (sandbox, args) = (sandbox(), "-o out --stream early --stream late");
    let (job, contact) = start_peers(&sandbox, [("a", args), ("b", args), ("c", args)]);
    sandbox.run(&format!("submit {contact} --stream early 0.fq"));
    drop(job);

    let (other, _) = start_peers(&sandbox, ["b", "c", "a"].map(|host| (host, "-o other 2.fq")));
    other.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    assert!(["a/job-*/node-0", "b/job-*/node-1", "c/job-*/node-2"].iter().all(|folder| sandbox.path(folder).exists()));
    let (job, contact) = start_peers(&sandbox, [("a", args), ("b", args), ("c", args)]);
    sandbox.run(&format!("submit {contact} --stream late 1.fq"));
    job.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    sandbox.assert_same("out", "expected", "after the other job");
}

/// Nodes that share a state folder clear it at the same time, so each may find its own notes deleted by a neighbour.
#[test]
fn a_node_whose_notes_have_gone_still_clears_its_job_away() {
    let sandbox = sandbox();
    let (job, contact) = start_peers(&sandbox, [("a", "-o out --stream late 0.fq"); 3]);
    sandbox.wait_for_members(&contact, 3);
    (0..3).for_each(|node| fs::remove_file(sandbox.path(&format!("a/job-*/node-{node}/record.json"))).unwrap());
    sandbox.run(&format!("submit {contact} --stream late 1.fq"));
    job.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    assert!((0..3).all(|node| !sandbox.path(&format!("a/job-*/node-{node}")).exists()));
}

#[test]
fn peers_that_have_lost_their_records_resume_a_closed_stream_only_on_the_users_word() {
    let (sandbox, streams) = (sandbox(), "--stream early --stream late");
    let start = |out: &str| {
        let args = format!("-o {out} {streams}");
        start_peers(&sandbox, ["a", "b", "c"].map(|host| (host, &*args)))
    };
    let lose =
        |host: &str, node| fs::remove_file(sandbox.path(&format!("{host}/job-*/node-{node}/record.json"))).unwrap();
    let lose_all = || ["a", "b", "c"].into_iter().zip(0..).for_each(|(host, node)| lose(host, node));
    let assert_refused =
        |out| start(out).0.into_iter().for_each(|mut it| assert_eq!(it.0.wait().unwrap().code(), Some(1)));
    let (job, contact) = start("out");
    sandbox.run(&format!("submit {contact} --stream early 0.fq"));
    drop(job);
    lose_all();
    assert_refused("other");

    lose_all();
    let (job, contact) = start("out --keep-state --use-saved-pipes");
    sandbox.run(&format!("submit {contact} --stream late 1.fq"));
    job.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    sandbox.assert_same("out", "expected", "without the records");

    // The job has finished, so the same command may mean the next sample.
    lose_all();
    assert_refused("out --force");
}

#[test]
fn a_state_folder_may_be_named_like_the_folder_of_a_job() {
    let (sandbox, state) = (sandbox(), "--state-dir scratch/job-5f3a9c0d12e47b68");
    let command = format!("assemble {OPTIONS} {USUAL} {state} --job-name a --stream early --stream late -o out");
    for (stream, reads) in [("early", "0.fq"), ("late", "1.fq")] {
        let mut job = sandbox.start(&format!("{command} --pause-limit 20"));
        sandbox.wait_for_members(state, 3);
        sandbox.run(&format!("submit {state} --stream {stream} {reads}"));
        assert!(stream == "early" || job.0.wait().unwrap().success());
    }
    sandbox.assert_same("out", "expected", "after the crash");
}
