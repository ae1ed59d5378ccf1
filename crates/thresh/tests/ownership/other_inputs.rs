//! A command gets the result of the inputs that it names, whatever the last job in its state folder has named.

use std::fs;

use crate::common::Sandbox;

/// Has the mates `s_1.fq` and `s_3.fq`, which are paired only while they can be looked at, and `long.fq`.
fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.simulate("--profile haploid --genome-size 20k --long-reads hifi");
    for (old, new) in [("L1_R1.fq", "s_1.fq"), ("L1_R2.fq", "s_3.fq"), ("long.fq", "long.fq")] {
        fs::rename(sandbox.path("reads").join(old), sandbox.path(new)).unwrap();
    }
    sandbox
}

#[test]
fn a_file_that_is_added_beside_a_pipe_counts() {
    let (sandbox, args) = (sandbox(), "assemble -t 1 -o out --long-reads - s_1.fq");
    sandbox.run("reference -t 1 -o expected --long-reads long.fq s_1.fq s_3.fq");
    assert_eq!(sandbox.pipe("long.fq", &format!("{args} --keep-state")), 0);
    assert_eq!(sandbox.pipe("long.fq", &format!("{args} s_3.fq --force")), 0);
    sandbox.assert_same("out", "expected", "with the added file");
}

#[test]
fn check_fails_if_a_file_that_is_named_was_not_read() {
    let (sandbox, args) = (sandbox(), "-t 1 --unitigs -o out s_1.fq s_3.fq");
    sandbox.run(&format!("assemble {args}"));
    let mut receipt = sandbox.json("out/thresh-assembly.json");
    receipt["request"]["reads"]["files"].as_array_mut().unwrap().pop();
    sandbox.write("out/thresh-assembly.json", receipt.to_string());
    assert!(sandbox.fail(&format!("check {args}")).contains("was made without"));
}

#[test]
fn mates_that_a_count_has_kept_are_not_assembled_as_single_reads() {
    let (sandbox, args) = (sandbox(), "-t 1 --job-name s --state-dir kept s_1.fq s_3.fq");
    sandbox.run(&format!("count -o table --keep-state {args}"));
    ["s_1.fq", "s_3.fq"].iter().for_each(|name| fs::remove_file(sandbox.path(name)).unwrap());
    assert!(sandbox.fail(&format!("assemble -o out {args}")).contains("without pairing them"));
    sandbox.run(&format!("assemble -o out --single {args}"));
}

#[test]
fn a_new_job_does_not_inherit_the_pairs_of_the_last() {
    let (sandbox, args) = (sandbox(), "-t 1 --unitigs s_1.fq s_3.fq");
    sandbox.run("assemble -t 1 -o out --keep-state s_1.fq s_3.fq");
    sandbox.write("s_3.fq", String::from_iter(sandbox.read("s_3.fq").split_inclusive('\n').skip(40)));
    sandbox.run(&format!("assemble -o out --force {args}"));
    sandbox.run(&format!("reference -o expected {args}"));
    sandbox.assert_same("out", "expected", "with the shortened file");
}

#[test]
fn kept_long_reads_are_evaluated_and_counted_like_any_others() {
    let sandbox = sandbox();
    sandbox.run("assemble -t 1 -o out --keep-state s_1.fq s_3.fq --long-reads long.fq");
    for (command, file) in [("evaluate --assembly out/contigs.fa", "copies.tsv"), ("count", "kmers.kmc_suf")] {
        let [fresh, kept] = [("fresh", ""), ("kept", "--state-dir out/state --keep-state")].map(|(out, state)| {
            sandbox.run(&format!("{command} -t 1 -o {out}-{file} {state} s_1.fq s_3.fq long.fq"));
            fs::read(sandbox.path(&format!("{out}-{file}/{file}"))).unwrap()
        });
        assert!(fresh == kept, "{file} differs");
    }
}
