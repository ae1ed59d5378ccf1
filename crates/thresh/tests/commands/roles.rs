//! Each lane gets one role, which is the same in the cluster, the reference and the plan.

use serde_json::json;

use crate::common::{Sandbox, codes, random_letters, reverse_complement};

const GENOME: &str = "--profile plant --heterozygosity 0 --organelles 0 --genome-size 300k";

fn sample(options: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.run(&format!("simulate -t 2 -o . {GENOME} {options}"));
    sandbox
}

/// Runs a job on a cluster and in the reference, and gives its `run.json`.
fn assemble(sandbox: &Sandbox, reads: &str) -> serde_json::Value {
    sandbox.run(&format!("assemble -t 3 --nodes 3 --force -o out {reads}"));
    sandbox.run(&format!("reference -t 3 --force -o expected {reads}"));
    sandbox.assert_same("out", "expected", reads);
    sandbox.json("out/run.json")
}

#[test]
fn a_lane_of_noisy_long_reads_is_left_out_beside_accurate_ones_and_is_named() {
    let sandbox = sample("--coverage 20 --long-reads hifi --long-coverage 20");
    sandbox.run(&format!(
        "simulate -t 2 -o noisy {GENOME} --coverage 0 --long-reads nanopore --long-error-rate 0.01 --long-coverage 30"
    ));
    sandbox.run("assemble -t 3 -o alone long.fq");
    for reads in
        ["long.fq noisy/long.fq", "long.fq --long-reads noisy/long.fq", "L1_R1.fq L1_R2.fq long.fq noisy/long.fq"]
    {
        let run = assemble(&sandbox, reads);
        assert_eq!(run["warning_codes"], json!(["unused-long-reads"]), "{reads}");
        assert!(run["warnings"][0].as_str().unwrap().contains("noisy/long.fq"));
        assert_eq!(sandbox.read("out/contigs.fa"), sandbox.read("alone/contigs.fa"), "{reads}");
    }
}

#[test]
fn a_thin_accurate_lane_does_not_stand_in_for_a_deep_noisy_one() {
    let sandbox = sample("--coverage 0 --long-reads hifi --long-coverage 4");
    sandbox.run(&format!(
        "simulate -t 2 -o noisy {GENOME} --coverage 0 --long-reads nanopore --long-error-rate 0.01 --long-coverage 30"
    ));
    assert!(sandbox.fail("assemble -t 2 -o out long.fq noisy/long.fq").contains("too noisy"));
}

#[test]
fn reads_with_seven_errors_in_a_thousand_are_refused_as_the_manual_says() {
    let sandbox = sample("--coverage 0 --long-reads nanopore --long-error-rate 0.007 --long-coverage 30");
    assert!(sandbox.fail("assemble -t 2 -o out long.fq").contains("too noisy"));
}

#[test]
fn a_plasmid_that_only_the_short_reads_have_is_among_the_alternates() {
    let (sandbox, mut rng) =
        (sample("--coverage 20 --long-reads hifi --long-coverage 20"), fastrand::Rng::with_seed(1));
    let plasmid = random_letters(&mut rng, 1200);
    let reads = (0..plasmid.len() - 150).step_by(5).map(|at| {
        let read = &plasmid[at..at + 150];
        format!(">p{at}\n{}\n", if at % 2 == 0 { read.to_owned() } else { reverse_complement(read) })
    });
    sandbox.write("plasmid.fa", String::from_iter(reads));
    for reads in ["L1_R1.fq L1_R2.fq plasmid.fa --long-reads long.fq", "plasmid.fa long.fq"] {
        let (run, core) = (assemble(&sandbox, reads), &plasmid[50..1100]);
        let alternates = sandbox.read("out/alternates.fa");
        assert!(
            run["hifi"].is_object() && (alternates.contains(core) || alternates.contains(&reverse_complement(core)))
        );
    }
}

#[test]
fn index_reads_are_left_out_and_are_named() {
    let sandbox = sample("--coverage 20");
    let alone = assemble(&sandbox, "L1_R1.fq L1_R2.fq");
    let mut rng = fastrand::Rng::with_seed(1);
    sandbox.write(
        "L1_I1.fa",
        String::from_iter((0..20_000).map(|it| format!(">i{it}\n{}\n", random_letters(&mut rng, 10)))),
    );
    let run = assemble(&sandbox, "L1_I1.fa L1_R1.fq L1_R2.fq");
    assert_eq!([&run["reads"], &run["bases"], &run["n50"]], [&alone["reads"], &alone["bases"], &alone["n50"]]);
    assert_eq!(run["warning_codes"], json!(["unused-reads"]));
    assert!(run["warnings"][0].as_str().unwrap().contains("L1_I1.fa"));
}

#[test]
fn the_pairs_of_bam_are_unpaired_before_the_roles_are_decided() {
    let sandbox = sample("--coverage 0.1 --long-reads hifi --long-coverage 25");
    crate::common::alignments::samtools(&sandbox.path(""), "import -1 L1_R1.fq -2 L1_R2.fq -o short.bam");
    let text = sandbox.read("long.fq");
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    [("one.fq", &lines[..400]), ("two.fq", &lines[400..])]
        .iter()
        .for_each(|(name, it)| sandbox.write(name, it.concat()));
    assert_eq!(assemble(&sandbox, "--single short.bam one.fq --long-reads two.fq")["reads"], lines.len() / 4);
}

#[test]
fn kept_hi_c_counts_in_a_job_that_names_it_as_reads() {
    let (sandbox, all) =
        (sample("--coverage 20 --hic 8"), "--single in/L1_R1.fq in/L1_R2.fq in/hic_R1.fq in/hic_R2.fq");
    std::fs::create_dir(sandbox.path("in")).unwrap();
    for name in ["L1_R1.fq", "L1_R2.fq", "hic_R1.fq", "hic_R2.fq"] {
        std::fs::rename(sandbox.path(name), sandbox.path("in").join(name)).unwrap();
    }
    sandbox.run(&format!("reference -t 2 -o expected {all}"));
    sandbox.run("assemble -t 2 -o out --keep-state in/L1_R1.fq in/L1_R2.fq --hic in/hic_R1.fq,in/hic_R2.fq");
    std::fs::remove_dir_all(sandbox.path("in")).unwrap();
    sandbox.run(&format!("assemble -t 2 -o out --force {all}"));
    assert_eq!(sandbox.read("out/contigs.fa"), sandbox.read("expected/contigs.fa"));
}

#[test]
fn peers_that_give_one_file_different_roles_are_refused() {
    let sandbox = sample("--coverage 20 --hic 8");
    let roles = ["--hic hic_R1.fq,hic_R2.fq", "hic_R1.fq hic_R2.fq"];
    let ends =
        codes(sandbox.start_peers("assemble -t 1 --pause-limit 20 --job-name s -o out L1_R1.fq L1_R2.fq", &roles));
    assert!(ends.contains(&1) && !ends.contains(&0) && !sandbox.path("out/contigs.fa").exists(), "{ends:?}");
}

#[test]
fn a_plan_measures_the_genome_by_the_short_reads_however_the_long_ones_are_given() {
    let sandbox = Sandbox::new();
    sandbox.run(
        "simulate -t 2 -o . --profile haploid --genome-size 300k --coverage 20 --long-reads hifi --long-coverage 20",
    );
    let plan = |reads: &str| {
        serde_json::from_str::<serde_json::Value>(&sandbox.run(&format!("plan --json -m 4G {reads}"))).unwrap()
    };
    let (named, among) = (plan("L1_R1.fq L1_R2.fq --long-reads long.fq"), plan("L1_R1.fq L1_R2.fq long.fq"));
    assert_eq!(named["genome"], among["genome"]);
    assert_eq!(plan("long.fq")["cpu_seconds"], plan("--long-reads long.fq")["cpu_seconds"]);
}

#[test]
fn a_serving_job_of_hifi_reads_tells_the_k_of_its_lookups() {
    let sandbox = sample("--coverage 0 --long-reads hifi --long-coverage 20");
    let mut job = sandbox.start("assemble -t 2 --serve -o out long.fq");
    sandbox.wait_for("out/contigs.fa", &mut job);
    sandbox.run("stop -o out");
    assert_eq!(codes(vec![job]), [0]);
    assert!(sandbox.json("out/run.json")["lookup_k"].is_u64());
}
