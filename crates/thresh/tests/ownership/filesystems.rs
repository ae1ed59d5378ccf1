//! Jobs in folders that behave unlike a local disk.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use crate::common::{Sandbox, codes, peer_addresses};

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

/// Has `reads.fq`, and gives another text for it that has the same size and ends.
fn reads_and_edit(sandbox: &Sandbox) -> String {
    let (end, middle) = (sandbox.read("0.fq").repeat(4), sandbox.read("1.fq"));
    sandbox.write("reads.fq", format!("{end}{middle}{end}"));
    format!("{end}{}{end}", middle.replace('A', "C"))
}

/// Runs a command on `reads.fq`, on a filesystem of this kind that keeps such times.
fn code_on(sandbox: &Sandbox, (kind, times): (&str, &str), command: &str) -> i32 {
    let mut command = sandbox.command(&format!("{command} -k 31 --min-count 1 --unitigs -t 1 reads.fq"));
    codes(vec![sandbox.spawn(sandbox.on_filesystem(&mut command, kind).env("TIMES", times))])[0]
}

#[test]
fn an_edit_is_seen_on_a_filesystem_without_a_time_of_change() {
    let sandbox = sandbox();
    let (edited, run) = (reads_and_edit(&sandbox), |command| code_on(&sandbox, ("fuse.sshfs", "one"), command));
    assert_eq!(["assemble --keep-state -o out", "check -o out"].map(run), [0, 0]);
    assert_eq!(run("assemble --keep-state --state-dir out/state -o again"), 0);
    let file = File::open(sandbox.path("reads.fq")).unwrap();
    let time = file.metadata().unwrap().modified().unwrap();
    sandbox.write("reads.fq", edited);
    file.set_modified(time).unwrap();
    assert_eq!(["check -o out", "assemble --state-dir out/state -o next"].map(run), [1, 1]);
    assert_eq!(["assemble --force -o out", "reference -o edited"].map(run), [0, 0]);
    sandbox.assert_same("out", "edited", "after the edit");
}

/// On a crowded machine the edit may come in a later tick, where any version sees it.
#[test]
fn an_edit_just_after_a_job_is_seen_on_a_filesystem_with_coarse_times() {
    let sandbox = sandbox();
    for _ in 0..3 {
        let (edited, run) = (reads_and_edit(&sandbox), |command| code_on(&sandbox, ("lustre", "coarse"), command));
        assert_eq!(run("assemble --force -o out"), 0);
        sandbox.write("reads.fq", edited);
        assert_eq!(run("check -o out"), 1);
    }
}

/// A snapshot has the inode that the list of peers names.
#[test]
fn a_client_tells_a_snapshot_of_out_from_the_same_folder_at_another_path() {
    let sandbox = sandbox();
    let _job = sandbox.start("assemble -k 31 -t 2 --stream s -o out");
    sandbox.wait_for_members("-o out", 2);
    Command::new("cp").arg("-a").args([sandbox.path("out"), sandbox.path("snapshot")]).output().unwrap();
    let [old, new] =
        ["out/state", "snapshot/state"].map(|it| format!("# in {} ", sandbox.path(it).metadata().unwrap().ino()));
    sandbox.write("snapshot/state/peers", sandbox.read("out/state/peers").replace(&old, &new));
    assert!(sandbox.fail("submit -o snapshot --stream s --timeout 1 1.fq").contains("is a copy"));
    fs::rename(sandbox.path("out"), sandbox.path("mounted")).unwrap();
    sandbox.run("submit -o mounted --stream s --no-close 0.fq");
}

#[test]
fn peers_that_share_too_small_a_disk_are_refused_at_once() {
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(3).join(","));
    let reads = sandbox.simulate("--genome-size 300k --files 1");
    let bases: usize =
        reads.iter().map(|it| sandbox.read(it).lines().skip(1).step_by(4).map(str::len).sum::<usize>()).sum();
    let script = format!(
        "mkdir disk && mount -t tmpfs -o size={},mode=700 none disk && for rank in 0 1 2; do thresh assemble -k 31 -t 1 -o out \
         --job-name s --secret-file secret --peers {peers} --rank $rank --state-dir disk/$rank --pause-limit 30 {} & done; wait",
        bases * 4 / 10,
        reads.join(" ")
    );
    sandbox.run_with_own_mounts(&script);
    assert!(sandbox.logs().contains("the saved reads need about"));
}

/// Two copies of the packed reads alone would fit.
#[test]
fn small_batches_whose_parity_cannot_fit_are_refused_at_once() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--genome-size 300k --files 1");
    let text_bytes: usize = reads.iter().map(|it| sandbox.read(it).len()).sum();
    let script = format!(
        "mkdir disk && mount -t tmpfs -o size={},mode=700 none disk && thresh assemble -k 31 --nodes 2 -t 2 -o out \
         --state-dir disk/state --pause-limit 10 --batch-size 16K {}",
        text_bytes / 2,
        reads.join(" ")
    );
    sandbox.run_with_own_mounts(&script);
    assert!(sandbox.logs().contains("the saved reads need about"), "{}", sandbox.logs());
}

#[test]
fn an_edit_of_an_evaluated_assembly_is_seen_without_a_time_of_change() {
    let sandbox = sandbox();
    reads_and_edit(&sandbox);
    let run = |task: &str| {
        let mut command = sandbox.command(&format!("{task} -t 1 -o out --assembly expected/contigs.fa reads.fq"));
        codes(vec![sandbox.spawn(sandbox.on_filesystem(&mut command, "fuse").env("TIMES", "one"))])[0]
    };
    assert_eq!(["evaluate", "check"].map(run), [0, 0]);
    let file = File::open(sandbox.path("expected/contigs.fa")).unwrap();
    let time = file.metadata().unwrap().modified().unwrap();
    sandbox.write("expected/contigs.fa", sandbox.read("expected/contigs.fa").replace('A', "G"));
    file.set_modified(time).unwrap();
    assert_eq!(run("check"), 1);
}

const OF_PEERS: &str = "assemble -k 21 --min-count 1 --unitigs -t 1";

/// Runs a script of which the last command must succeed, with a small filesystem on `disk`. `peer RANK ARGS` is a node of one job.
/// Gives `false` if nothing can be mounted here.
fn run_peers_beside_disk(sandbox: &Sandbox, (nodes, size): (usize, &str), script: &str) -> bool {
    let peers = peer_addresses(nodes).join(",");
    sandbox.run_with_own_mounts(&format!(
        "mkdir disk && mount -t tmpfs -o size={size} none disk && touch mounted || exit
         peer() {{ thresh {OF_PEERS} --peers {peers} --job-name s -o out --rank $*; }}
         {script} && touch succeeded; wait"
    ));
    if !sandbox.path("mounted").exists() {
        crate::common::skip_for_want_of("mount namespaces");
        return false;
    }
    assert!(sandbox.path("succeeded").exists());
    true
}

#[test]
fn a_peer_whose_disk_is_full_joins_by_the_secret_that_is_on_it() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox.run(&format!("{OF_PEERS} -o expected 0.fq 1.fq"));
    let script = "mkdir state0 state1
        for it in state0 state1 disk; do (umask 077; printf %064d 7 > $it/secret); done
        cat /dev/zero > disk/filler
        host() { peer $1 --host h$1 --pause-limit 20 --state-dir $2 $3; }
        host 0 state0 0.fq & host 1 state1 0.fq & host 2 disk 1.fq";
    if run_peers_beside_disk(&sandbox, (3, "1m"), script) {
        sandbox.assert_same("out", "expected", "beside a full disk");
    }
}

#[test]
fn a_job_of_two_is_not_refused_for_one_full_disk() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    sandbox.run(&format!("{OF_PEERS} -o expected 0.fq"));
    let script = "cat /dev/zero > disk/filler
        host() { peer $1 --host h$1 --secret-file secret --state-dir $2 0.fq; }
        host 0 state0 & host 1 disk";
    if run_peers_beside_disk(&sandbox, (2, "1m"), script) {
        sandbox.assert_same("out", "expected", "beside a full disk");
    }
}

#[test]
fn force_frees_the_disk_of_peers_that_their_last_job_fills() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox.write("many.fq", sandbox.read("0.fq").repeat(500));
    let script = "node() { peer $* --pause-limit 20 --state-dir disk/state; }
        node 0 --keep-state many.fq & node 1 --keep-state many.fq; wait
        cat /dev/zero > disk/filler
        node 0 --force 1.fq & node 1 --force 1.fq";
    run_peers_beside_disk(&sandbox, (2, "20m"), script);
}
