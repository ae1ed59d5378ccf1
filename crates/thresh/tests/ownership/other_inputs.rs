//! A command gets the result of the inputs that it names, whatever the last job in its state folder has named.

use std::fs;

use crate::common::{Sandbox, codes, gzip, until};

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
    sandbox.run(&format!("count -o table --single --keep-state {args}"));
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

#[test]
fn the_users_word_for_a_mended_file_lets_no_other_pass_that_has_shrunk() {
    let (sandbox, job) = (Sandbox::new(), "assemble -t 1 --unitigs --stream s --pause-limit 20 -o out 0.fq 1.fq");
    sandbox.write_shares_of_reads(3);
    let (whole, vouching) = (sandbox.read("1.fq"), format!("{job} --use-saved-pipes"));
    sandbox.write("1.fq", &whole[..whole.len() - 50]);
    sandbox.fail(job);
    sandbox.write("1.fq", gzip(whole.as_bytes()));
    sandbox.write("0.fq", &sandbox.read("0.fq")[..whole.len() / 2]);
    assert!(sandbox.fail(&vouching).contains("move any other changed file away"));

    // Each can be vouched for in a run of its own.
    fs::rename(sandbox.path("0.fq"), sandbox.path("away.fq")).unwrap();
    let first = sandbox.start(&vouching);
    sandbox.wait_for_members("-o out", 2);
    sandbox.run("submit -o out --stream s --no-close 2.fq");
    drop(first);
    until("the nodes to die", || sandbox.processes().is_empty());
    fs::rename(sandbox.path("away.fq"), sandbox.path("0.fq")).unwrap();
    let second = sandbox.start(&vouching);
    sandbox.run("submit -o out --stream s 2.fq");
    assert!(codes(vec![second]) == [0] && sandbox.json("out/run.json")["reads"] == 250);
}

/// Takes the flag off each saved batch by which it is known not to be of the first release.
fn as_of_the_first_release(sandbox: &Sandbox, state: &str) {
    let files = sandbox.node_folders(state).into_iter().flat_map(|it| fs::read_dir(it).unwrap().flatten());
    for file in files.filter(|it| it.file_name().to_string_lossy().starts_with("batches-")) {
        let mut bytes = fs::read(file.path()).unwrap();
        for start in Vec::from_iter((0..bytes.len()).filter(|&it| bytes[it..].starts_with(b"thresh\x00\x01"))) {
            let (fields, checksum) = bytes[start..][..72].split_at_mut(64);
            fields[32] &= !16;
            checksum.copy_from_slice(&xxhash_rust::xxh3::xxh3_64(fields).to_le_bytes());
        }
        fs::write(file.path(), bytes).unwrap();
    }
}

#[test]
fn a_file_whose_middle_has_changed_since_the_first_release_saved_it_is_refused() {
    let (sandbox, job) = (sandbox(), "assemble -t 1 --unitigs --state-dir kept --keep-state s_1.fq");
    sandbox.run(&format!("{job} -o first"));
    as_of_the_first_release(&sandbox, "kept");
    let mut text = sandbox.read("s_1.fq");
    let middle = text.len() / 2..text.len() / 2 + 2000;
    text.replace_range(middle.clone(), &text[middle].replace('A', "C"));
    sandbox.write("s_1.fq", text);
    assert!(sandbox.fail(&format!("{job} -o second")).contains("has changed"));
}
