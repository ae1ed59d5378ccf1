//! No success deletes saved reads that the user still counts on, and `--force` replaces nothing that the job reads.

use std::fs;

use crate::common::alignments::{sam_of_pairs, samtools};
use crate::common::layout::has_batches;
use crate::common::{Sandbox, codes, until};

const ASSEMBLE: &str = "assemble -k 21 --min-count 1 --unitigs -t 1";

fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox
}

fn copies(sandbox: &Sandbox, state: &str) -> usize {
    sandbox.node_folders(state).iter().filter(|it| has_batches(it)).count()
}

/// Has an assembly in `out`, and `reads.cram`, which was written against its contigs.
fn with_cram() -> Sandbox {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile haploid --genome-size 10k");
    sandbox.run(&format!("assemble -t 1 -o out {}", reads.join(" ")));
    let (mates, contigs) = ([0, 1].map(|it| sandbox.read(&reads[it])), sandbox.read("out/contigs.fa"));
    sandbox.write("reads.sam", sam_of_pairs([&mates[0], &mates[1]], &contigs));
    sandbox.write("key.fa", contigs);
    samtools(&sandbox.path(""), "sort -O cram --reference key.fa -o reads.cram reads.sam");
    sandbox
}

#[test]
fn kept_reads_stay_if_their_file_is_gone() {
    let sandbox = sandbox();
    sandbox.run(&format!("{ASSEMBLE} --keep-state -o out 0.fq"));
    sandbox.run(&format!("{ASSEMBLE} --keep-state -o other 1.fq"));
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    for command in ["count -t 1 -o a", "evaluate -t 1 --assembly out/contigs.fa -o b", &format!("{ASSEMBLE} -o c")] {
        sandbox.run(&format!("{command} --state-dir out/state 0.fq"));
        assert_eq!(copies(&sandbox, "out/state"), 1, "after {command}");
    }
    sandbox.run("count -t 1 -o d --state-dir other/state 1.fq");
    assert!(!sandbox.path("other/state").exists());
}

#[test]
fn a_count_leaves_the_stream_that_an_unfinished_assembly_needs() {
    let (sandbox, streams) = (sandbox(), "--job-name s --stream a --stream b --state-dir state");
    let first = sandbox.start(&format!("{ASSEMBLE} {streams} -o out"));
    sandbox.wait_for_members("--state-dir state", 2);
    sandbox.run("submit --state-dir state --stream a 0.fq");
    drop(first);
    until("the nodes to die", || sandbox.processes().is_empty());
    let count = sandbox.start(&format!("count -t 1 {streams} --use-saved-pipes -o table"));
    sandbox.run("submit --state-dir state --stream b 1.fq");
    assert_eq!((codes(vec![count]), copies(&sandbox, "state")), (vec![0], 2));
    sandbox.run(&format!("{ASSEMBLE} {streams} -o out"));
    assert!(sandbox.json("out/run.json")["reads"] == 200 && !sandbox.path("state").exists());
}

#[test]
fn peers_agree_in_whether_they_keep_their_state_and_in_their_run() {
    for (option, term) in [("--keep-state", "keep_state"), ("--run-id first", "run_id")] {
        let sandbox = sandbox();
        let _peers = sandbox.start_peers(&format!("{ASSEMBLE} --job-name s -o out 0.fq"), &[option, option, ""]);
        until("a refusal", || {
            sandbox.logs().contains(&format!("its `{term}`")) || sandbox.path("out/contigs.fa").exists()
        });
        assert!(!sandbox.path("out/contigs.fa").exists());
    }
}

#[test]
fn the_only_host_with_the_results_leaves_the_reads_of_a_lost_host() {
    let sandbox = sandbox();
    let args = format!("{ASSEMBLE} --job-name s --stream s --state-dir shared -o out#");
    // The second host can get no copy, and is lost once it has saved the reads.
    let mut peers = sandbox.start_peers(&format!("{args} --serve"), &["", ""]);
    sandbox.wait_for_members("--state-dir shared --secret-file secret", 2);
    fs::remove_dir_all(sandbox.path("out1")).unwrap();
    sandbox.run("submit --state-dir shared --secret-file secret --stream s 0.fq");
    sandbox.wait_for("out0/contigs.fa", &mut peers[0]);
    peers.truncate(1);
    sandbox.wait_for_members("--state-dir shared --secret-file secret", 1);
    sandbox.run("stop --state-dir shared --secret-file secret");
    assert_eq!((codes(peers), copies(&sandbox, "shared")), (vec![0], 1));
}

#[test]
fn force_keeps_the_reads_of_a_cram_file_whose_reference_is_gone() {
    let sandbox = with_cram();
    sandbox.run(&format!("{ASSEMBLE} --state-dir kept --keep-state -o a --cram-reference key.fa reads.cram"));
    fs::remove_file(sandbox.path("key.fa")).unwrap();
    sandbox.run(&format!("{ASSEMBLE} --state-dir kept --force -o b reads/L1_R1.fq"));
    assert_eq!(copies(&sandbox, "kept"), 1);
}

#[test]
fn force_replaces_no_file_that_any_node_reads() {
    let (sandbox, cram) = (with_cram(), "--cram-reference out/contigs.fa reads.cram");
    let before = sandbox.read("out/contigs.fa");
    for command in [ASSEMBLE, "reference"] {
        assert!(sandbox.fail(&format!("{command} --force -o out {cram}")).contains("is an input"));
    }
    for (name, input) in [("a", "out/contigs.fa"), ("b", cram)] {
        let own = ["-o out reads/L1_R1.fq", &format!("-o other {input}")];
        assert_eq!(codes(sandbox.start_peers(&format!("{ASSEMBLE} --force --job-name {name}"), &own)), [1, 1]);
    }
    assert_eq!(
        sandbox.logs().matches("error: ").count(),
        sandbox.logs().lines().filter(|it| it.starts_with("error: ") && it.contains("is an input")).count()
    );
    assert!(sandbox.read("out/contigs.fa") == before);
}

#[test]
fn an_assembly_does_not_replace_an_evaluation() {
    let sandbox = sandbox();
    sandbox.run(&format!("{ASSEMBLE} -o out 0.fq"));
    sandbox.run("evaluate -t 1 --assembly out/contigs.fa -o judged 0.fq");
    assert!(sandbox.fail(&format!("{ASSEMBLE} --force -o judged 0.fq")).contains("never replaces"));
}

#[test]
fn a_peer_that_has_lost_its_folder_keeps_its_new_copies_of_kept_reads() {
    let (sandbox, command) = (sandbox(), format!("{ASSEMBLE} --job-name s --batch-size 1K --state-dir s# -o out 0.fq"));
    assert_eq!(codes(sandbox.start_peers(&command, &["--keep-state"; 3])), [0; 3]);
    fs::remove_file(sandbox.path("0.fq")).unwrap();
    for lost in ["s2", "s1", "s0"] {
        fs::remove_dir_all(sandbox.path(lost)).unwrap();
        assert_eq!(codes(sandbox.start_peers(&command, &["--force"; 3])), [0; 3]);
        assert_eq!(copies(&sandbox, lost), 1);
    }
}

#[test]
fn a_peer_that_has_lost_its_folder_does_not_let_kept_reads_replace_a_result_of_others() {
    let (sandbox, command) = (sandbox(), format!("{ASSEMBLE} --job-name s --state-dir s# -o out#"));
    assert_eq!(codes(sandbox.start_peers(&format!("{command} --keep-state"), &["", "0.fq", "0.fq"])), [0; 3]);
    fs::rename(sandbox.path("1.fq"), sandbox.path("0.fq")).unwrap();
    sandbox.run(&format!("{ASSEMBLE} --force -o out0 0.fq"));
    let contigs = sandbox.read("out0/contigs.fa");
    fs::remove_file(sandbox.path("0.fq")).and_then(|()| fs::remove_dir_all(sandbox.path("s0"))).unwrap();
    assert_eq!(codes(sandbox.start_peers(&format!("{command} --force"), &["", "0.fq", "0.fq"])), [1; 3]);
    assert!(sandbox.logs().contains("may be another sample's") && sandbox.read("out0/contigs.fa") == contigs);
}
