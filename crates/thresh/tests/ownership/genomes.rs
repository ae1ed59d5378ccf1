//! An assembly or a relative is guarded and saved as reads are, and is known by the digest of its sequences.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crate::common::layout::has_batches;
use crate::common::{Sandbox, codes, gzip, until};

const HIC: &str = "--hic reads/hic_R1.fq,reads/hic_R2.fq";
const READS: &str = "reads/L1_R1.fq reads/L1_R2.fq";
const SCAFFOLD: &str = "scaffold -t 2 --assembly contigs.fa";

/// `contigs.fa` has the genome in pieces.
fn sample(more: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.simulate(&format!("--profile cereal --genome-size 600k --hic 10 --relative 0.005 {more}"));
    let letters = String::from_iter(sandbox.read("reads/genome.fa").lines().filter(|it| !it.starts_with('>')));
    let pieces = letters.as_bytes().chunks(25_000).map(|it| str::from_utf8(it).unwrap());
    sandbox.write("contigs.fa", String::from_iter((0..).zip(pieces).map(|(at, it)| format!(">c{at}\n{it}\n"))));
    fs::rename(sandbox.path("reads/relative.fa"), sandbox.path("relative.fa")).unwrap();
    sandbox
}

fn rename_chromosomes(sandbox: &Sandbox) {
    sandbox.write("relative.fa", sandbox.read("relative.fa").replace('>', ">new_"));
}

fn checkpoints(sandbox: &Sandbox, state: &str) -> Vec<PathBuf> {
    let files = sandbox.node_folders(state).into_iter().flat_map(|it| fs::read_dir(it).unwrap().flatten());
    files.filter(|it| it.file_name().to_string_lossy().starts_with("checkpoint-")).map(|it| it.path()).collect()
}

#[test]
fn force_replaces_no_input_that_is_in_parts() {
    let sandbox = sample("--coverage 15");
    sandbox.run(&format!("{SCAFFOLD} --parts -o s {HIC}"));
    sandbox.run(&format!("assemble -t 2 --parts -o a {READS}"));
    for args in [
        "scaffold --assembly s/scaffolds.fa --relative relative.fa -o s",
        "scaffold --assembly contigs.fa --relative s/scaffolds.fa -o s",
        &format!("assemble {READS} --relative a/contigs.fa -o a"),
    ] {
        assert!(sandbox.fail(&format!("{args} -t 2 --force")).contains("is an input"), "{args}");
    }
    sandbox.run(&format!("check --assembly contigs.fa --parts -o s {HIC}"));
}

#[test]
fn the_saved_hi_c_of_one_assembly_orders_no_other_unasked() {
    let sandbox = sample("--coverage 0");
    sandbox.run(&format!("{SCAFFOLD} --keep-state -o out {HIC}"));
    fs::remove_dir_all(sandbox.path("reads")).unwrap();
    let other = format!("scaffold -t 2 --assembly relative.fa --force -o out {HIC}");
    assert!(sandbox.fail(&other).contains("may be another sample's"));
    sandbox.run(&format!("{SCAFFOLD} --force --contacts -o out {HIC}"));
}

#[test]
fn nor_does_it_replace_the_scaffolds_of_other_hi_c() {
    let sandbox = sample("--coverage 0");
    let kept = format!("{SCAFFOLD} --keep-state --state-dir kept --job-name s {HIC}");
    sandbox.run(&format!("{kept} -o a"));
    for file in ["reads/hic_R1.fq", "reads/hic_R2.fq"] {
        sandbox.write(file, String::from_iter(sandbox.read(file).split_inclusive('\n').skip(4000)));
    }
    sandbox.run(&format!("{SCAFFOLD} -o b {HIC}"));
    fs::remove_dir_all(sandbox.path("reads")).unwrap();
    assert!(sandbox.fail(&format!("{kept} --force -o b")).contains("was not made of the reads"));
}

#[test]
fn force_goes_on_by_a_relative_where_hi_c_has_been_saved() {
    let sandbox = sample("--coverage 0");
    sandbox.run(&format!("{SCAFFOLD} --keep-state -o out {HIC}"));
    sandbox.run(&format!("{SCAFFOLD} --force -o out --relative relative.fa"));
    assert_eq!(sandbox.json("out/run.json")["chromosomes"]["ordered_by"], "relative");
}

#[test]
fn check_goes_by_the_sequences_of_a_relative_and_not_by_its_file() {
    let sandbox = sample("--coverage 0");
    let (text, job) = (sandbox.read("relative.fa"), "--assembly contigs.fa --relative relative.fa -o out");
    sandbox.run(&format!("scaffold -t 2 --nodes 2 --batch-size 4K {job}"));
    sandbox.write("relative.fa", gzip(text.replace('\n', "\r\n").as_bytes()));
    sandbox.run(&format!("check {job}"));
    sandbox.write("relative.fa", text.replacen("ACGT", "AGCT", 1));
    assert!(sandbox.fail(&format!("check {job}")).contains("relative.fa has been changed"));
}

#[test]
fn a_later_process_takes_the_saved_genomes_only_while_their_files_are_as_they_were() {
    let sandbox = sample("--coverage 0");
    let job = format!("{SCAFFOLD} --nodes 2 --keep-state --force -o out --relative relative.fa");
    sandbox.run(&job);
    let saved = checkpoints(&sandbox, "out/state");
    sandbox.run(&job);
    assert!(!saved.is_empty() && saved.iter().all(|it| it.exists()), "they were read again");
    rename_chromosomes(&sandbox);
    sandbox.run(&job);
    assert!(sandbox.read("out/scaffolds.fa").starts_with(">new_") && !saved.iter().any(|it| it.exists()));
    // The command that has saved it has finished.
    fs::remove_file(sandbox.path("relative.fa")).unwrap();
    for word in ["", "--use-saved-pipes"] {
        assert!(sandbox.fail(&format!("{job} {word}")).contains("relative.fa; check the path"));
    }
}

#[test]
fn a_relative_is_saved_before_the_reads_and_outlasts_its_file_a_host_and_a_restart() {
    let sandbox = sample("--coverage 15");
    sandbox.write_shares_of_reads(1);
    sandbox.run(&format!("reference -t 2 -o expected {READS} 0.fq --relative relative.fa"));
    let job = format!("assemble -t 1 --job-name s --state-dir s# -o out {READS} --stream s --relative relative.fa");
    let (peers, contact) = (sandbox.start_peers(&job, &[""; 4]), "--state-dir s0 --secret-file secret");
    sandbox.wait_for_members(contact, 4);
    let has_any = |rank| sandbox.node_folders(&format!("s{rank}")).iter().any(|it| has_batches(it));
    until("reads are saved", || (0..4).any(has_any));
    drop(peers);
    fs::remove_file(sandbox.path("relative.fa")).unwrap();
    fs::remove_dir_all(sandbox.path("s3")).unwrap();

    let peers = sandbox.start_peers(&job, &[""; 4]);
    sandbox.run(&format!("submit {contact} --timeout 60 --stream s 0.fq"));
    assert_eq!(codes(peers), [0; 4]);
    sandbox.assert_same("out", "expected", "without the relative's file");
}

#[test]
fn peers_refuse_a_wrong_path_at_once_and_replace_a_result_of_another_relative_on_every_host() {
    let sandbox = sample("--coverage 0");
    let job = "scaffold -t 1 --assembly contigs.fa --job-name s --state-dir s# --keep-state --force --relative";
    let run = |relative: &str, outs: [&str; 2]| codes(sandbox.start_peers(&format!("{job} {relative}"), &outs));
    assert_eq!(run("mistyped.fa", ["-o a", "-o b"]), [1; 2]);
    assert!(sandbox.logs().contains("mistyped.fa; check the path"));
    assert_eq!(run("relative.fa", ["-o a", "-o b"]), [0; 2]);
    rename_chromosomes(&sandbox);
    assert_eq!(run("relative.fa", ["-o b", "-o a"]), [0; 2]);
    assert!(sandbox.read("b/scaffolds.fa").starts_with(">new_") && !sandbox.path("a/scaffolds.fa").exists());
}

#[test]
fn a_peer_need_name_no_hi_c_but_some_peer_must() {
    let sandbox = sample("--coverage 0");
    let job = "--assembly contigs.fa -t 1 --job-name s --keep-state";
    assert_eq!(codes(sandbox.start_peers(&format!("scaffold {job} --state-dir s# -o out"), &["", HIC])), [0; 2]);
    assert_eq!(codes(sandbox.start_peers(&format!("check {job} -o out"), &["", HIC])), [0; 2]);
    let next = format!("scaffold {job} -o next --relative relative.fa");
    assert_eq!(codes(sandbox.start_peers(&next, &["--state-dir s0", "--state-dir blank"])), [1; 2]);
    assert!(sandbox.logs().contains("which no node names"));
}

#[test]
fn contacts_serve_only_the_contigs_that_they_were_placed_in() {
    let sandbox = sample("--coverage 20 --long-reads hifi --long-coverage 2.5");
    let reads = format!("-t 2 {READS} --long-reads reads/long.fq {HIC} --contacts");
    let job = format!("assemble --nodes 1 --keep-state --force -o out {reads}");
    sandbox.run(&format!("{job} --min-contig-len 20000"));
    let old = Vec::from_iter(checkpoints(&sandbox, "out/state").into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    sandbox.run(&job);
    let expected = sandbox.read("out/contacts.pairs");
    // A host that was away brings the first run's checkpoints back, and the second's have gone under the same keys.
    let key = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap().to_owned();
    let is_outdone = |path: &PathBuf| old.iter().any(|it| key(&it.1) == key(path));
    checkpoints(&sandbox, "out/state").into_iter().filter(is_outdone).for_each(|it| fs::remove_file(it).unwrap());
    old.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    sandbox.run(&job);
    assert!(sandbox.read("out/contacts.pairs") == expected);
}

#[test]
fn a_name_vouches_for_no_result_that_force_has_failed_to_replace_for_want_of_the_assembly() {
    let sandbox = sample("--coverage 0");
    let job = "--assembly contigs.fa --relative relative.fa --job-name s -o out";
    sandbox.run(&format!("scaffold -t 2 {job}"));
    fs::remove_file(sandbox.path("contigs.fa")).unwrap();
    sandbox.run(&format!("check {job}"));
    sandbox.fail(&format!("scaffold -t 2 --force {job}"));
    assert!(sandbox.fail(&format!("check {job}")).contains("has not succeeded"));
}

#[test]
fn a_restored_job_with_a_relative_replaces_no_result_of_other_streamed_reads() {
    let sandbox = sample("--coverage 10");
    let job = "assemble -t 2 --nodes 2 -o out --stream s --relative relative.fa";
    let copy = |from, to| Command::new("cp").arg("-a").args([from, to].map(|it| sandbox.path(it))).status().unwrap();
    let mut contigs = Vec::new();
    for (reads, code) in [("L1_R1", 0), ("L1_R2", 1)] {
        if code == 0 {
            let _killed = sandbox.start(job);
            sandbox.wait_for_members("-o out", 2);
        }
        until("its nodes have ended", || sandbox.processes().is_empty());
        assert!(if code == 0 { copy("out/state", "backup") } else { copy("backup", "out/state") }.success());
        let running = sandbox.start(job);
        sandbox.command(&format!("submit -o out --stream s --timeout 20 reads/{reads}.fq")).output().unwrap();
        assert_eq!(codes(vec![running])[0].min(1), code);
        contigs.push(sandbox.read("out/contigs.fa"));
    }
    assert!(contigs[0] == contigs[1]);
}

#[test]
fn only_the_latest_relative_that_was_saved_stands_in_and_it_does_beside_touched_contigs() {
    let sandbox = sample("--coverage 0");
    // The nodes save the genomes, and then wait for the pipes of Hi-C.
    Command::new("mkfifo").args(["1.fq", "2.fq"].map(|it| sandbox.path(it))).status().unwrap();
    let job = format!("{SCAFFOLD} --nodes 2 -o out --relative relative.fa --hic 1.fq,2.fq");
    let (mut saved, mut known) = (Vec::new(), Vec::new());
    for _ in 0..6 {
        rename_chromosomes(&sandbox);
        let running = sandbox.start(&job);
        until("the genomes have been saved", || {
            let (files, status) = (checkpoints(&sandbox, "out/state"), sandbox.status("-o out"));
            let sizes = BTreeSet::from_iter(files.iter().map(|it| it.metadata().map_or(0, |it| it.len())));
            let are_alike = files.len() == 2 && sizes.len() == 1 && sizes.first() > Some(&100_000);
            status.is_some() && are_alike && !files.iter().any(|it| known.contains(it))
        });
        drop(running);
        until("its nodes have ended", || sandbox.processes().is_empty());
        known = checkpoints(&sandbox, "out/state");
        saved.extend(known.iter().map(|it| (it.clone(), fs::read(it).unwrap())));
    }
    // Hosts that were away bring the earlier ones back.
    saved.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    fs::remove_file(sandbox.path("relative.fa")).unwrap();
    let contigs = sandbox.read("contigs.fa");
    sandbox.write("contigs.fa", contigs.replacen("ACGT", "AGCT", 1));
    let mut refused = sandbox.start(&job);
    assert_eq!(refused.0.wait().unwrap().code(), Some(1));
    sandbox.write("contigs.fa", contigs);
    let running = sandbox.start(&job);
    for (pipe, file) in [("1.fq", "reads/hic_R1.fq"), ("2.fq", "reads/hic_R2.fq")] {
        let (pipe, text) = (sandbox.path(pipe), sandbox.read(file));
        std::thread::spawn(move || fs::write(pipe, text));
    }
    assert_eq!(codes(vec![running]), [0]);
    assert!(sandbox.read("out/scaffolds.fa").contains(&format!(">{}chr", "new_".repeat(6))));
}
