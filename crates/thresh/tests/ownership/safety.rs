//! Promise 6, case by case: thresh destroys only what it has made, and exit 0 means that this command's reads are
//! assembled. Earlier versions broke it in each of these ways.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::common::{Sandbox, peer_addresses, until};
use rustix::process::{Pid, Signal, kill_process};

const OPTIONS: &str = "-k 21 --min-count 2 --unitigs -t 1";
const COMMANDS: [&str; 2] = ["assemble --nodes 3", "reference"];

/// Has `0.fq`, `1.fq` and `cut.fq`, and what the first assembles to in `expected`.
fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox.write("cut.fq", &sandbox.read("1.fq")[..10_000]);
    sandbox.run(&format!("reference {OPTIONS} -o expected 0.fq"));
    sandbox
}

/// Writes a file of the user's, with the folders above it.
fn plant(sandbox: &Sandbox, name: &str, content: &str) {
    fs::create_dir_all(sandbox.path(name).parent().unwrap()).unwrap();
    sandbox.write(name, content);
    fs::set_permissions(sandbox.path(name), fs::Permissions::from_mode(0o600)).unwrap();
}

/// Runs a node with each of these arguments. Gives whether all succeeded, and all that they said.
fn run_peers(sandbox: &Sandbox, common: &str, own: &[&str]) -> (bool, String) {
    let peers = peer_addresses(own.len()).join(",");
    let start = |rank: usize| {
        let place = format!("--peers {peers} --job-name job --rank {rank} --secret-file key");
        sandbox.start_logged(&format!("assemble {OPTIONS} {place} {common} {}", own[rank]), &format!("log{rank}"))
    };
    let nodes: Vec<_> = (0..own.len()).map(start).collect();
    let succeeded: Vec<_> = nodes.into_iter().map(|mut node| node.0.wait().unwrap().success()).collect();
    assert!(succeeded.iter().all(|&it| it == succeeded[0]), "the nodes disagree");
    (succeeded[0], (0..own.len()).map(|rank| sandbox.read(&format!("log{rank}"))).collect())
}

#[test]
fn reads_in_a_folder_with_the_name_of_a_node_are_not_deleted() {
    let (sandbox, args) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 --force --state-dir scratch -o out"));
    for folder in ["node-1", "job-0000000000000001/node-1"] {
        let reads = format!("scratch/{folder}/reads.fq");
        plant(&sandbox, &reads, &sandbox.read("0.fq"));
        sandbox.run(&format!("{args} {reads}"));
        assert_eq!(sandbox.read(&reads), sandbox.read("0.fq"));
        assert_eq!(sandbox.list(&format!("scratch/{folder}")), ["reads.fq"]);
    }
    assert_eq!(sandbox.list("scratch").len(), 2);
}

#[test]
fn a_file_that_the_user_has_put_in_a_nodes_folder_outlasts_the_state() {
    let (sandbox, args) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 --force -o out"));
    sandbox.run(&format!("{args} --keep-state 0.fq"));
    plant(&sandbox, "out/state/job-*/node-1/pipe-1.fq", &sandbox.read("1.fq"));
    let reads = sandbox.path("out/state/job-*/node-1/pipe-1.fq");
    assert!(sandbox.fail(&format!("{args} {}", reads.display())).contains("move the reads out of it"));
    fs::rename(sandbox.path("out/state/job-*/node-1/pipe-1.fq"), sandbox.path("out/state/job-*/node-1/notes")).unwrap();
    let other_job = format!("assemble {OPTIONS} --nodes 3 --job-name other --state-dir out/state -o other 0.fq");
    sandbox.run(&other_job);
    let lookalikes = ["batches-1-1", "manifest-0.bak", "pidgin", "pipe-1.json"];
    lookalikes.iter().for_each(|name| plant(&sandbox, &format!("out/state/job-*/node-1/{name}"), "mine"));
    sandbox.run(&format!("{args} 0.fq"));
    let left = BTreeSet::from_iter(sandbox.list("out/state/job-*/node-1"));
    assert_eq!(left, lookalikes.into_iter().chain(["notes"]).map(str::to_owned).collect());
}

#[test]
fn peers_remove_only_their_own_jobs_folders() {
    let sandbox = sandbox();
    sandbox.run(&format!("assemble {OPTIONS} --nodes 3 --batch-size 1K --keep-state --state-dir other -o kept 1.fq"));
    plant(&sandbox, "scratch/node-logs/monday", "notes");
    let other = sandbox.node_folders("other")[0].parent().unwrap().to_owned();
    fs::rename(&other, sandbox.path("scratch").join(other.file_name().unwrap())).unwrap();
    let (saved, folders) = (sandbox.list("scratch/job-*/node-2"), sandbox.node_folders("scratch"));
    assert!(run_peers(&sandbox, "--force --state-dir scratch -o out", &["0.fq", ""]).0);
    assert_eq!((sandbox.list("scratch/job-*/node-2"), &*sandbox.read("scratch/node-logs/monday")), (saved, "notes"));
    assert_eq!(sandbox.node_folders("scratch"), folders);
}

#[test]
fn the_users_secret_and_empty_folder_are_used_and_left() {
    let (sandbox, secret) = (sandbox(), "s".repeat(64));
    plant(&sandbox, "secret", &secret);
    fs::create_dir(sandbox.path("empty")).unwrap();
    for state_dir in [".", "empty"] {
        sandbox.run(&format!("assemble {OPTIONS} --nodes 3 --force --state-dir {state_dir} -o out 0.fq"));
    }
    assert_eq!((sandbox.read("secret"), sandbox.list("empty")), (secret, Vec::new()));
}

#[test]
fn force_does_not_replace_an_input() {
    let sandbox = sandbox();
    let contigs = sandbox.read("expected/contigs.fa");
    std::os::unix::fs::symlink("expected/contigs.fa", sandbox.path("link.fa")).unwrap();
    for (command, input) in COMMANDS.iter().zip(["expected/contigs.fa", "link.fa"]) {
        assert!(sandbox.fail(&format!("{command} {OPTIONS} --force -o expected 1.fq {input}")).contains("is an input"));
        assert_eq!(sandbox.read("expected/contigs.fa"), contigs);
    }
}

#[test]
fn a_failure_leaves_the_old_assembly_whole_and_check_tells_it_from_the_new() {
    let (sandbox, args) = (sandbox(), format!("{OPTIONS} --gfa --nodes 3 -o out 0.fq"));
    sandbox.run(&format!("assemble {args}"));
    let files = || sandbox.list("out").iter().map(|name| sandbox.read(&format!("out/{name}"))).collect::<Vec<_>>();
    let before = files();
    assert!(sandbox.fail(&format!("assemble {args} --force cut.fq")).contains("cut.fq"));
    assert!(files() == before);

    sandbox.run(&format!("check {args}"));
    for other in [format!("{args} cut.fq"), args.replace("-k 21", "-k 23"), args.replace("--gfa", "")] {
        assert!(sandbox.fail(&format!("check {other}")).contains("another command"));
    }
    sandbox.write("out/graph.gfa", "edited");
    assert!(sandbox.fail(&format!("check {args}")).contains("graph.gfa is missing or changed"));
}

#[test]
fn check_sees_a_changed_input_and_needs_a_name_to_vouch_for_one_that_is_gone() {
    for name in ["", "--job-name first"] {
        let (sandbox, args) = (sandbox(), format!("{OPTIONS} --nodes 1 {name} -o out 0.fq"));
        sandbox.run(&format!("assemble {args}"));
        sandbox.write("0.fq", sandbox.read("1.fq"));
        assert!(sandbox.fail(&format!("check {args}")).contains("has changed"));
        fs::remove_file(sandbox.path("0.fq")).unwrap();
        assert_eq!(sandbox.command(&format!("check {args}")).output().unwrap().status.success(), !name.is_empty());
    }
}

#[test]
fn a_file_that_thresh_did_not_make_is_a_reason_to_refuse_even_under_force() {
    let sandbox = sandbox();
    let assemble = format!("assemble {OPTIONS} --gfa --nodes 3 --force 0.fq");
    let simulate = "simulate --genome-size 10k".to_owned();
    let clashes =
        ["contigs.fa", "graph.gfa", "report.html", "run.json", "thresh-assembly.json"].map(|it| (&assemble, it));
    for (command, name) in clashes.into_iter().chain(["genome.fa", "L1_R2.fq"].map(|it| (&simulate, it))) {
        // The second time, the user's file has taken the place of one that thresh did make.
        for is_edited in [false, true] {
            if is_edited {
                sandbox.run(&format!("{command} -o out"));
                sandbox.run(&format!("{command} -o out"));
            }
            plant(&sandbox, &format!("out/{name}"), "mine");
            assert!(sandbox.fail(&format!("{command} -o out")).contains(&format!("{name} was not made by thresh")));
            assert_eq!(sandbox.read(&format!("out/{name}")), "mine");
            fs::remove_dir_all(sandbox.path("out")).unwrap();
        }
    }
}

#[test]
fn a_copy_of_out_is_still_known_as_the_work_of_thresh() {
    let sandbox = sandbox();
    fs::create_dir(sandbox.path("copy")).unwrap();
    for name in sandbox.list("expected") {
        fs::copy(sandbox.path("expected").join(&name), sandbox.path("copy").join(&name)).unwrap();
    }
    sandbox.run(&format!("assemble {OPTIONS} --nodes 1 --force -o copy 1.fq"));
}

#[test]
fn a_serving_job_that_fails_keeps_its_contigs() {
    let sandbox = sandbox();
    let mut job = sandbox.start(&format!("assemble {OPTIONS} --nodes 1 --serve -o out 0.fq"));
    sandbox.wait_for("out/contigs.fa", &mut job);
    until("the launcher to give up", || {
        let nodes = sandbox.processes().into_iter().filter(|&pid| pid != job.0.id());
        nodes.for_each(|pid| _ = kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL));
        job.0.try_wait().unwrap().is_some()
    });
    assert_eq!(job.0.wait().unwrap().code(), Some(75));
    sandbox.assert_same("out", "expected", "after the failure");
}

/// OUT is empty when the command looks at it, and another job then finishes there.
#[test]
fn an_assembly_that_appears_after_the_start_is_not_overwritten() {
    let sandbox = sandbox();
    let mut job = sandbox.start_logged(&format!("assemble {OPTIONS} --nodes 3 --stream s -o out"), "log");
    sandbox.wait_for_members("-o out", 3);
    for name in sandbox.list("expected") {
        fs::copy(sandbox.path("expected").join(&name), sandbox.path("out").join(&name)).unwrap();
    }
    sandbox.run("submit -o out --stream s 1.fq");
    assert!(!job.0.wait().unwrap().success() && sandbox.read("log").contains("holds a finished assembly"));
    sandbox.assert_same("out", "expected", "after the other job");
}

/// Whoever can write to the folder above OUT can do this, though they could not delete the assembly.
#[test]
fn force_does_not_replace_an_assembly_that_has_been_given_the_name_of_out() {
    let sandbox = sandbox();
    sandbox.run(&format!("reference {OPTIONS} -o out 1.fq"));
    let contigs = sandbox.read("expected/contigs.fa");
    let mut job =
        sandbox.start_logged(&format!("assemble {OPTIONS} --nodes 3 --force --state-dir s --stream s -o out"), "log");
    sandbox.wait_for_members("--state-dir s", 3);
    for (from, to) in [("out", "aside"), ("expected", "out")] {
        fs::rename(sandbox.path(from), sandbox.path(to)).unwrap();
    }
    sandbox.run("submit --state-dir s --stream s 1.fq");
    assert!(!job.0.wait().unwrap().success() && sandbox.read("log").contains("has appeared since"));
    assert_eq!(sandbox.read("out/contigs.fa"), contigs);
}

#[test]
fn on_one_host_a_hard_link_is_the_same_file_and_a_copy_is_another() {
    let sandbox = sandbox();
    fs::hard_link(sandbox.path("0.fq"), sandbox.path("link.fq")).unwrap();
    sandbox.write("copy.fq", sandbox.read("0.fq"));
    for command in COMMANDS {
        assert!(sandbox.fail(&format!("{command} {OPTIONS} -o out 0.fq link.fq")).contains("name it once"));
    }
    let (succeeded, log) = run_peers(&sandbox, "-o out", &["0.fq", "link.fq"]);
    assert!(!succeeded && log.contains("are one file"), "{log}");

    let (succeeded, log) = run_peers(&sandbox, "-o out", &["0.fq", "copy.fq"]);
    assert!(!succeeded && log.contains("would count twice"), "{log}");
    let (succeeded, log) = run_peers(&sandbox, "-o out --allow-overlaps", &["0.fq", "copy.fq"]);
    assert!(succeeded && log.contains("seems to be a copy"), "{log}");
    assert_eq!(sandbox.json("out/run.json")["reads"], 200);
}

#[test]
fn across_hosts_the_same_content_must_have_the_same_path() {
    let sandbox = sandbox();
    std::os::unix::fs::symlink(".", sandbox.path("mount")).unwrap();
    for (other, remedy) in [("mount/0.fq", "by the same path on both"), ("0.fq --batch-size 4K", "same --batch-size")] {
        let (succeeded, log) = run_peers(&sandbox, "-o out", &["--host a 0.fq", &format!("--host b {other}")]);
        assert!(!succeeded && log.contains(remedy), "{log}");
    }
    ["orphans-a", "orphans-b"].iter().for_each(|name| sandbox.write(name, ""));
    assert!(run_peers(&sandbox, "-o out 0.fq", &["--host a orphans-a", "--host b orphans-b"]).0);
    sandbox.assert_same("out", "expected", "with one path on two hosts");
}

/// A file of over 16 MiB is not read through at the start, if its receipt is newer than it. `out` gets such contigs.
fn sandbox_with_large_edited_contigs() -> Sandbox {
    let (sandbox, mut rng) = (sandbox(), fastrand::Rng::with_seed(1));
    sandbox.write(
        "large.fa",
        String::from_iter((0..1700).map(|_| format!(">r\n{}\n", crate::common::random_letters(&mut rng, 10_000)))),
    );
    sandbox.run("assemble -k 31 --unitigs --min-count 1 --nodes 1 -t 2 -o out large.fa");
    let contigs = fs::File::options().write(true).open(sandbox.path("out/contigs.fa")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&contigs, b"N", 5000).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(100));
    let receipt = sandbox.path("out/thresh-assembly.json");
    fs::set_permissions(&receipt, receipt.metadata().unwrap().permissions()).unwrap();
    sandbox
}

#[test]
fn large_contigs_that_have_been_edited_do_not_stay_on_another_host_of_a_job_that_succeeds() {
    let (sandbox, peers) = (sandbox_with_large_edited_contigs(), peer_addresses(2).join(","));
    let command = format!("assemble {OPTIONS} --peers {peers} --job-name a --secret-file secret --force 0.fq");
    let start = |rank, out| sandbox.start_logged(&format!("{command} --rank {rank} -o {out}"), &format!("{rank}.log"));
    for mut node in [start(0, "first"), start(1, "out")] {
        assert!(!node.0.wait().unwrap().success());
    }
    assert!(sandbox.read("1.log").contains("contigs.fa was not made"));
    assert!(!sandbox.path("first/contigs.fa").exists() && sandbox.path("out/thresh-assembly.json").exists());
}

#[test]
fn parts_are_not_published_beside_large_contigs_that_have_been_edited() {
    let sandbox = sandbox_with_large_edited_contigs();
    let command = "assemble -k 31 --unitigs --min-count 1 --nodes 1 -t 2 -o out";
    let forced = sandbox.command(&format!("{command} --force --parts 0.fq")).output().unwrap();
    assert!(!forced.status.success() && String::from_utf8_lossy(&forced.stderr).contains("contigs.fa was not made"));
    assert!(!sandbox.path("out/manifest.json").exists());
}

#[test]
fn a_job_without_contigs_fails_and_says_why() {
    let sandbox = sandbox();
    sandbox.write("empty.fq", "");
    for command in COMMANDS {
        for (args, reason) in [
            ("empty.fq", "holds no reads"),
            ("-", "holds no reads"),
            ("-k 101 0.fq", "give a smaller -k"),
            ("-k 21 --min-count 99 --unitigs 0.fq", "lower --min-count"),
            ("-k 21 --min-contig-len 9999 0.fq", "lower --min-contig-len"),
        ] {
            let complaint = sandbox.fail(&format!("{command} -t 1 -o out {args}"));
            assert!(complaint.contains(reason), "{command} {args}: {complaint}");
            assert_eq!(sandbox.list("out"), [""; 0]);
        }
    }
}

#[test]
fn no_file_of_an_earlier_assembly_stays_beside_new_contigs() {
    let sandbox = sandbox();
    for (parts, last) in [("", "contigs.fa"), ("--parts", "manifest.json")] {
        sandbox.run(&format!("assemble {OPTIONS} --nodes 3 --gfa {parts} -o out 1.fq"));
        // The user may have compressed the last file. The rest is still a finished assembly.
        fs::remove_file(sandbox.path("out").join(last)).unwrap();
        let rest = sandbox.list("out");
        for command in COMMANDS {
            assert!(sandbox.fail(&format!("{command} {OPTIONS} -o out 0.fq")).contains("holds a finished assembly"));
            assert_eq!(sandbox.list("out"), rest);
        }
        sandbox.run(&format!("reference {OPTIONS} --force -o out 0.fq"));
        sandbox.assert_same("out", "expected", parts);
        assert_eq!(sandbox.list("out").len(), sandbox.list("expected").len());
        fs::remove_dir_all(sandbox.path("out")).unwrap();
    }
}

#[test]
fn force_removes_the_old_assembly_from_hosts_that_do_not_get_the_new_one() {
    let sandbox = sandbox();
    sandbox.run(&format!("reference {OPTIONS} -o out1 1.fq"));
    assert!(run_peers(&sandbox, "--force", &["--host a -o out0 0.fq", "--host b -o out1"]).0);
    assert_eq!(sandbox.list("out1"), [""; 0]);
}

#[test]
fn a_node_that_no_longer_names_its_reads_is_not_given_their_contigs() {
    let sandbox = sandbox();
    assert!(run_peers(&sandbox, "--keep-state -o out", &["0.fq", "1.fq"]).0);
    let place = format!("--peers {} --job-name job --rank 1 --secret-file key", peer_addresses(2).join(","));
    assert!(sandbox.fail(&format!("assemble {OPTIONS} {place} --force -o out")).contains("now names none"));
}

#[test]
fn a_node_of_a_job_with_another_name_is_refused() {
    let (sandbox, peers) = (sandbox(), peer_addresses(3).join(","));
    let contact = format!("--peers {peers} --secret-file key");
    let node = |rank, name, reads| {
        format!("assemble {OPTIONS} {contact} --rank {rank} --job-name {name} -o {name}{rank} {reads}")
    };
    let mut job = Vec::from([0, 1].map(|rank| sandbox.start(&node(rank, "this", ""))));
    until("a leader", || sandbox.status(&format!("{contact} --job-name this")).is_some());
    assert!(sandbox.fail(&format!("{} --pause-limit 10", node(2, "next", "1.fq"))).contains("job_name"));
    job.push(sandbox.start(&node(2, "this", "0.fq")));
    job.iter_mut().for_each(|node| assert!(node.0.wait().unwrap().success()));
    sandbox.assert_same("this0", "expected", "after the intruder");
}

#[test]
fn the_state_of_a_later_format_is_neither_read_nor_deleted() {
    let (sandbox, args) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 --state-dir scratch --force -o out 0.fq"));
    sandbox.run(&format!("{args} --keep-state"));
    sandbox.write("scratch/job-*/node-1/record.json", r#"{"format":3}"#);
    let saved = sandbox.list("scratch/job-*/node-1");
    assert!(sandbox.fail(&args).contains("a later version of thresh"));
    assert_eq!(sandbox.list("scratch/job-*/node-1"), saved);
}

#[test]
fn another_jobs_saved_reads_wait_until_it_is_resumed() {
    let (sandbox, args) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 --state-dir scratch"));
    sandbox.run(&format!("{args} --job-name first --keep-state -o first 0.fq"));
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    sandbox.run(&format!("{args} --job-name second -o second 1.fq"));
    sandbox.run(&format!("{args} --job-name first -o again 0.fq"));
    sandbox.assert_same("again", "expected", "from the batches that were set aside");
    assert_eq!(sandbox.node_folders("scratch").len(), 3);
}

#[test]
fn peers_do_not_resume_the_old_job_without_a_node_whose_reads_have_changed() {
    let sandbox = sandbox();
    sandbox.write("orphans.fq", "");
    assert!(run_peers(&sandbox, "--keep-state -o first", &["0.fq", "", "1.fq"]).0);
    let (succeeded, log) = run_peers(&sandbox, "--state-dir first/state -o out", &["0.fq", "", "orphans.fq"]);
    assert!(!succeeded && log.contains("start afresh with --force"), "{log}");
    assert!(run_peers(&sandbox, "--state-dir first/state -o out --force", &["0.fq", "", "orphans.fq"]).0);
    sandbox.assert_same("out", "expected", "with the new reads");
}

/// Node 0 holds the record of what the pipe brought, but the other nodes still hold the reads.
#[test]
fn a_pipe_is_not_taken_for_the_saved_one_after_the_loss_of_a_folder() {
    let peers = peer_addresses(3).join(",");
    let as_peer = |rank| format!("--peers {peers} --job-name job --rank {rank} {}", if rank == 0 { "-" } else { "" });
    for processes in [vec!["--nodes 3 -".to_owned()], [0, 1, 2].map(as_peer).into()] {
        let sandbox = sandbox();
        let count_successes = |out: &str, reads: &str| {
            let start = |args| {
                let mut command =
                    sandbox.command(&format!("assemble {OPTIONS} --keep-state --state-dir s -o {out} {args}"));
                sandbox.spawn(command.stdin(fs::File::open(sandbox.path(reads)).unwrap()))
            };
            let running: Vec<_> = processes.iter().map(start).collect();
            running.into_iter().map(|mut it| usize::from(it.0.wait().unwrap().success())).sum::<usize>()
        };
        assert_eq!(count_successes("first", "0.fq"), processes.len());
        fs::remove_dir_all(sandbox.path("s/job-*/node-0")).unwrap();
        assert_eq!(count_successes("second", "1.fq"), 0);
        assert!(!sandbox.path("second/contigs.fa").exists());
    }
}

#[test]
fn an_out_in_the_state_folder_outlasts_the_state() {
    let sandbox = sandbox();
    sandbox.run(&format!("assemble {OPTIONS} --nodes 3 --state-dir s -o s/../s/node-1 0.fq"));
    sandbox.assert_same("s/node-1", "expected", "in the state folder");
}

#[test]
fn out_cannot_be_a_nodes_folder() {
    let (sandbox, args) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 --state-dir s"));
    sandbox.run(&format!("{args} --keep-state -o out 0.fq"));
    let (folder, before) = (sandbox.path("s/job-*/node-1"), sandbox.list("s/job-*/node-1"));
    let complaint = sandbox.fail(&format!("{args} -o {} 0.fq", folder.display()));
    assert!(complaint.contains("node's state folder"), "{complaint}");
    assert_eq!(sandbox.list("s/job-*/node-1"), before);
}

/// The folder of a job of `--peers` has a name that can be foreseen.
#[test]
fn the_users_files_outlast_a_job_that_would_have_taken_their_names() {
    let (sandbox, args) = (sandbox(), "--force --state-dir s -o out");
    assert!(run_peers(&sandbox, &format!("{args} --keep-state"), &["0.fq", ""]).0);
    let job = sandbox.path("s/job-*/node-1").parent().unwrap().display().to_string();
    for name in ["", "/node-1", "/node-1/reads.fq", "/node-1/record.json", "/node-1/manifest-0"] {
        fs::remove_dir_all(sandbox.path("s")).unwrap();
        plant(&sandbox, &format!("{job}{name}"), "mine");
        assert!(run_peers(&sandbox, args, &["0.fq", ""]).0, "{name}");
        sandbox.assert_same("out", "expected", name);
        assert_eq!(sandbox.read(&format!("{job}{name}")), "mine");
        assert!(!name.contains("1/") || sandbox.list(&format!("{job}/node-1")).len() == 1, "{name}");
    }
}

#[test]
fn no_reads_of_an_earlier_simulation_stay_beside_new_ones() {
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.simulate("--genome-size 10k --files 3").len(), 3);
    sandbox.write("reads/L3.fq", "edited");
    assert_eq!(sandbox.simulate("--genome-size 10k --files 1 --seed 2"), ["reads/L1.fq", "reads/L3.fq"]);
}

#[test]
fn a_simulation_is_refused_beside_the_shards_of_another() {
    let (sandbox, simulate) = (Sandbox::new(), "simulate --genome-size 10k -o reads");
    for shard in [0, 1, 0] {
        sandbox.run(&format!("{simulate} --shard {shard}/2"));
    }
    let files = sandbox.list("reads");
    for other in ["--seed 2", "--seed 2 --shard 0/2", "--shard 2/3", ""] {
        assert!(sandbox.fail(&format!("{simulate} {other}")).contains("is of another simulation"), "{other}");
    }
    assert_eq!(sandbox.list("reads"), files);
    let made = files.iter().filter(|name| !name.ends_with("thresh-simulation.json"));
    made.for_each(|name| fs::remove_file(sandbox.path("reads").join(name)).unwrap());
    sandbox.run(&format!("{simulate} --seed 2"));
}

#[test]
fn files_in_place_of_a_saved_pipe_are_refused_without_waiting_for_a_node_that_names_it() {
    let (sandbox, args) = (sandbox(), format!("assemble {OPTIONS} --nodes 3 --keep-state --state-dir s"));
    let mut first = sandbox.command(&format!("{args} -o first -"));
    assert!(sandbox.spawn(first.stdin(fs::File::open(sandbox.path("0.fq")).unwrap())).0.wait().unwrap().success());
    assert!(sandbox.fail(&format!("{args} --pause-limit 10 -o second 1.fq")).contains("does not name"));
}

#[test]
fn check_notices_a_missing_part_and_any_edit_that_keeps_the_size_and_the_time() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    for parts in ["", "--parts"] {
        let args = format!("{OPTIONS} --nodes 2 --force {parts} -o out 0.fq");
        sandbox.run(&format!("assemble {args}"));
        let contigs = sandbox.list("out").into_iter().filter(|name| name.ends_with("contigs.fa"));
        let path =
            contigs.map(|name| sandbox.path("out").join(name)).max_by_key(|it| it.metadata().unwrap().len()).unwrap();
        let (text, time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
        let rewrite = |text: &[u8]| {
            fs::write(&path, text).unwrap();
            fs::File::open(&path).unwrap().set_modified(time).unwrap();
        };
        rewrite(&text.to_ascii_lowercase());
        assert!(sandbox.fail(&format!("check {args}")).contains("missing or changed"));
        rewrite(&text);
        sandbox.run(&format!("check {args}"));
        fs::remove_file(&path).unwrap();
        sandbox.fail(&format!("check {args}"));
    }
}

#[test]
fn a_swap_is_undone_though_its_killed_writer_has_yet_to_let_go_of_its_lock() {
    let is_amid_swap = |sandbox: &Sandbox| !sandbox.path("out/contigs.fa").exists();
    let sandbox = sandbox();
    sandbox.run(&format!("reference {OPTIONS} -o out 0.fq"));
    let replace = format!("reference {OPTIONS} --force -o out 1.fq");
    sandbox.write("synced", "");
    sandbox.copy_synced("out", "old");
    (1..).find(|&call| {
        sandbox.copy_synced("old", "out");
        !sandbox.run_with_fault(&replace, call, true) || is_amid_swap(&sandbox)
    });
    assert!(is_amid_swap(&sandbox));

    let name = sandbox.list("out").into_iter().find(|name| name.starts_with(".draft-") && name.ends_with("-lock"));
    let lock = fs::File::open(sandbox.path("out").join(name.unwrap())).unwrap();
    lock.lock().unwrap();
    let mut check = sandbox.start_watched("check -o out 0.fq");
    until("`check` to find the lock held", || sandbox.has_seen("locked"));
    drop(lock);
    check.0.wait().unwrap();
    sandbox.assert_same("out", "expected", "the old assembly is put back");
}
