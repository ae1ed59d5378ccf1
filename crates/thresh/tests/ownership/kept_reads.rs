//! Samples are staged at one path in turn. Once that is gone, the kept reads of one never stand in for another's.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::common::layout::has_batches;
use crate::common::{Sandbox, codes, gzip, random_letters, until};

const ASSEMBLE: &str = "assemble -k 31 --min-count 1 --unitigs -t 1";
const EVALUATE: &str = "evaluate -k 21 --min-count 1 -t 1";

fn stage(sandbox: &Sandbox, name: &str, seed: u64) {
    let genome = random_letters(&mut fastrand::Rng::with_seed(seed), 600);
    let read = |at: usize| format!("@r{at}\n{}\n+\n{}\n", &genome[at..at + 100], "I".repeat(100));
    sandbox.write(name, String::from_iter((0..=500).step_by(5).map(read)));
}

/// Has the results of two samples in `a` and `b`, and the reads of the second in `state`.
fn second_sample_kept(state: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    for (seed, args) in [(1, "-o a"), (2, "-o b --keep-state")] {
        stage(&sandbox, "reads.fq", seed);
        sandbox.run(&format!("{ASSEMBLE} --state-dir {state} {args} reads.fq"));
    }
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    sandbox
}

#[track_caller]
fn assert_doubts(sandbox: &Sandbox, args: &str) {
    let complaint = sandbox.fail(args);
    assert!(complaint.contains("may be another sample's"), "{complaint}");
}

fn compress_contigs(sandbox: &Sandbox, out: &str) {
    sandbox.write(&format!("{out}/contigs.fa.gz"), gzip(sandbox.read(&format!("{out}/contigs.fa")).as_bytes()));
    fs::remove_file(sandbox.path(out).join("contigs.fa")).unwrap();
}

#[test]
fn a_result_whose_contigs_are_compressed_still_says_which_reads_are_meant() {
    let (sandbox, reads) = (second_sample_kept("kept"), "--state-dir kept --keep-state reads.fq");
    ["a", "b"].iter().for_each(|out| compress_contigs(&sandbox, out));
    let before = sandbox.read("a/run.json");
    for word in ["", "--use-saved-pipes"] {
        assert_doubts(&sandbox, &format!("{EVALUATE} --assembly a/contigs.fa.gz -o judged {reads} {word}"));
        assert_doubts(&sandbox, &format!("{ASSEMBLE} --force -o a {reads} {word}"));
    }
    assert_eq!(sandbox.read("a/run.json"), before);
    sandbox.run(&format!("{EVALUATE} --assembly b/contigs.fa.gz -o judged {reads}"));
    assert_eq!(sandbox.read("judged/errors.bed"), "");
}

#[test]
fn a_receipt_that_cannot_be_trusted_lets_no_kept_reads_in() {
    let sandbox = second_sample_kept("kept");
    for (name, mode) in [("a", 0o775), ("a/thresh-assembly.json", 0o664)] {
        fs::set_permissions(sandbox.path(name), fs::Permissions::from_mode(mode)).unwrap();
    }
    assert_doubts(&sandbox, &format!("{EVALUATE} --assembly a/contigs.fa -o judged --state-dir kept reads.fq"));
}

#[test]
fn kept_reads_that_no_result_speaks_for_need_the_users_word() {
    let (sandbox, reads) = (second_sample_kept("kept"), "--state-dir kept --keep-state reads.fq");
    sandbox.write("copy.fa", sandbox.read("a/contigs.fa"));
    assert_doubts(&sandbox, &format!("{EVALUATE} --assembly copy.fa -o judged {reads}"));
    assert_doubts(&sandbox, &format!("{ASSEMBLE} -o c {reads}"));
    sandbox.run(&format!("{ASSEMBLE} --use-saved-pipes -o c {reads}"));
    sandbox.assert_same("c", "b", "on the user's word");
}

#[test]
fn a_state_folder_in_the_result_of_its_reads_says_which_are_meant() {
    let sandbox = second_sample_kept("b/state");
    assert_doubts(&sandbox, &format!("{ASSEMBLE} --state-dir b/state --force -o a reads.fq"));
    sandbox.run(&format!("{ASSEMBLE} --state-dir b/state -o c reads.fq"));
    sandbox.assert_same("c", "b", "from the state folder in its OUT");
}

#[test]
fn kept_reads_are_held_against_an_assembly_that_was_made_of_further_files_or_other_paths() {
    for (assembled, verdict) in [("reads.fq more.fq", "was not made of"), ("link/reads.fq", "--use-saved-pipes")] {
        let sandbox = Sandbox::new();
        std::os::unix::fs::symlink(".", sandbox.path("link")).unwrap();
        stage(&sandbox, "more.fq", 3);
        let evaluate = |out| format!("{EVALUATE} --keep-state --force --assembly {out}/contigs.fa -o judged reads.fq");
        for (seed, out) in [(1, "a"), (2, "b")] {
            stage(&sandbox, "reads.fq", seed);
            sandbox.run(&format!("{ASSEMBLE} -o {out} {assembled}"));
            (out == "a").then(|| sandbox.run(&evaluate(out)));
        }
        fs::remove_file(sandbox.path("reads.fq")).unwrap();
        let complaint = sandbox.fail(&evaluate("b"));
        assert!(complaint.contains("may be another sample's") && complaint.contains(verdict), "{complaint}");
        sandbox.run(&evaluate("a"));
        assert_eq!(sandbox.read("judged/errors.bed").is_empty(), !assembled.contains("more.fq"));
    }
}

/// The sample is staged a second time, so only the checksums of its batches show that it is the same.
#[test]
fn kept_reads_of_a_copy_of_the_file_serve_its_assembly() {
    let sandbox = Sandbox::new();
    stage(&sandbox, "reads.fq", 1);
    sandbox.run(&format!("{ASSEMBLE} -o a reads.fq"));
    stage(&sandbox, "copy.fq", 1);
    fs::rename(sandbox.path("copy.fq"), sandbox.path("reads.fq")).unwrap();
    sandbox.run(&format!("{ASSEMBLE} --state-dir kept --keep-state -o again reads.fq"));
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    sandbox.run(&format!("{EVALUATE} --assembly a/contigs.fa --state-dir kept -o judged reads.fq"));
    assert_eq!(sandbox.read("judged/errors.bed"), "");
}

/// A loop moves each result away, and the staging of the next sample has failed.
#[test]
fn the_command_of_a_finished_job_does_not_get_its_kept_reads_for_the_next_sample() {
    let (sandbox, command) =
        (Sandbox::new(), format!("{ASSEMBLE} --state-dir kept --keep-state --force -o out reads.fq"));
    stage(&sandbox, "reads.fq", 1);
    sandbox.run(&command);
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    sandbox.run(&command);
    fs::rename(sandbox.path("out"), sandbox.path("a")).unwrap();
    assert_doubts(&sandbox, &command);
    sandbox.run(&format!("{command} --use-saved-pipes"));
    sandbox.assert_same("out", "a", "on the user's word");
}

#[test]
fn a_job_that_was_killed_before_its_first_manifest_does_not_lend_its_command_to_the_next() {
    let (sandbox, args) = (Sandbox::new(), format!("{ASSEMBLE} --nodes 2 --state-dir kept --stream s reads.fq"));
    let interrupt = |out: &str, seed| {
        stage(&sandbox, "reads.fq", seed);
        let _job = sandbox.start(&format!("{args} -o {out}"));
        sandbox.wait_for_members(&format!("--state-dir kept -o {out}"), 2);
        until("the file is saved", || sandbox.node_folders("kept").iter().all(|it| has_batches(it)));
    };
    interrupt("a", 1);
    until("the nodes have gone", || sandbox.processes().is_empty());
    for folder in sandbox.node_folders("kept") {
        let files = fs::read_dir(folder).unwrap().map(|it| it.unwrap());
        let is_later = |name: &str| name.starts_with("manifest-") || name.starts_with("batches-");
        files
            .filter(|it| is_later(&it.file_name().to_string_lossy()))
            .for_each(|it| fs::remove_file(it.path()).unwrap());
    }
    interrupt("b", 2);
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    assert_doubts(&sandbox, &format!("{args} --pause-limit 5 -o a"));
    let _job = sandbox.start(&format!("{args} -o b"));
    sandbox.wait_for_members("--state-dir kept -o b", 2);
}

#[test]
fn a_result_does_not_speak_for_a_file_that_has_been_put_beside_it() {
    let (sandbox, reads) = (second_sample_kept("kept"), "--state-dir kept --keep-state reads.fq");
    sandbox.write("b/other.fa", sandbox.read("a/contigs.fa"));
    assert_doubts(&sandbox, &format!("{EVALUATE} --assembly b/other.fa -o judged {reads}"));
    sandbox.run(&format!("{EVALUATE} --assembly b/other.fa --use-saved-pipes -o judged {reads}"));
}

#[test]
fn a_receipt_of_the_first_release_lets_only_its_own_jobs_pipe_in() {
    let (sandbox, reads) = (Sandbox::new(), "--state-dir kept --keep-state --use-saved-pipes -");
    for (seed, out, more) in [(1, "a", ""), (2, "b", "--keep-state")] {
        stage(&sandbox, "reads.fq", seed);
        let mut command = sandbox.command(&format!("{ASSEMBLE} --state-dir kept -o {out} {more} -"));
        command.stdin(fs::File::open(sandbox.path("reads.fq")).unwrap());
        assert!(sandbox.spawn(&mut command).0.wait().unwrap().success());
        let name = format!("{out}/thresh-assembly.json");
        let mut receipt = sandbox.json(&name);
        receipt["request"]["reads"].as_object_mut().unwrap().remove("closings").unwrap();
        sandbox.write(&name, receipt.to_string());
    }
    assert_doubts(&sandbox, &format!("{EVALUATE} --assembly a/contigs.fa -o judged {reads}"));
    assert_doubts(&sandbox, &format!("{ASSEMBLE} --force -o a {reads}"));
    sandbox.run(&format!("{EVALUATE} --assembly b/contigs.fa -o judged {reads}"));
    assert_eq!(sandbox.read("judged/errors.bed"), "");
}

/// A table that a node remembers knows the contigs that were carried into it by the version of their checkpoint alone.
#[test]
fn no_two_checkpoints_have_one_version() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--genome-size 20k").join(" ");
    assert_eq!(codes(sandbox.start_peers("assemble -t 1 --job-name s --keep-state -o out", &[&reads, &reads])), [0, 0]);
    let mut keys = std::collections::BTreeMap::new();
    for name in sandbox.list("out/state/job-*/node-0") {
        if let ["checkpoint", key, version, _] = Vec::from_iter(name.split('-'))[..]
            && version != "0".repeat(16)
        {
            assert_eq!(keys.entry(version.to_owned()).or_insert(key.to_owned()), key);
        }
    }
    assert!(keys.len() > 1);
}
