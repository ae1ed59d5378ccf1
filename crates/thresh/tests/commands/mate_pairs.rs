//! Libraries that are given with `--mate-pairs` are measured, and make longer scaffolds that follow the genome.

use crate::common::{Sandbox, reverse_complement};
use serde_json::Value;

const PLANT: &str = "--profile plant --heterozygosity 0";

/// Simulates a library of mate pairs into a folder, and gives the option that names it.
fn simulate_library(sandbox: &Sandbox, genome: &str, size: &str) -> String {
    sandbox.run(&format!("simulate -t 2 -o {size} {genome} --mate-pairs {size} --coverage 15 --no-genome"));
    format!("--mate-pairs {size}/L1_R1.fq,{size}/L1_R2.fq")
}

fn assemble(sandbox: &Sandbox, args: &str) -> Value {
    sandbox.run(&format!("assemble -t 4 --force -o out {args}"));
    sandbox.json("out/run.json")
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

/// The errors in the distances between neighbours in a scaffold, for the runs of bases that occur in the genome without a
/// difference. Neighbours on different chromosomes or strands are a million bases off.
fn errors_of_gaps(sandbox: &Sandbox) -> Vec<i64> {
    let text = sandbox.read("reads/genome.fa");
    let chromosomes: Vec<String> = text.split('>').map(|record| record.lines().skip(1).collect()).collect();
    let strands: Vec<_> = chromosomes.iter().flat_map(|it| [it.clone(), reverse_complement(it)]).collect();
    let find = |run: &str| (0..).zip(&strands).find_map(|(strand, it)| Some((strand << 32) + it.find(run)? as i64));
    let mut errors = Vec::new();
    for scaffold in sandbox.read("out/scaffolds.fa").lines().filter(|line| !line.starts_with('>') && line.contains('N'))
    {
        let runs = scaffold.split('N').filter(|run| !run.is_empty());
        let shifts: Vec<_> = runs.map(|run| Some(run.as_ptr().addr() as i64 - find(run)?)).collect();
        errors.extend(shifts.windows(2).filter_map(|two| Some((two[1]? - two[0]?).clamp(-1_000_000, 1_000_000))));
    }
    errors
}

/// This is a floor like those of `quality.rs`. It is five times what the contigs' N50 was when it was set, and no ratio, which
/// would fall when the contigs grow.
#[test]
fn the_scaffolds_of_a_plant_are_several_times_as_long_as_its_contigs_and_follow_the_genome() {
    let (mut n50, mut errors) = (0.0, Vec::new());
    for seed in [1, 2] {
        let (sandbox, genome) = (Sandbox::new(), format!("{PLANT} --genome-size 3M --seed {seed}"));
        let (reads, library) = (sandbox.simulate(&genome).join(" "), simulate_library(&sandbox, &genome, "3k"));
        let run = assemble(&sandbox, &format!("--nodes 2 {library} {reads}"));
        n50 += number(&run["scaffold_n50"]) / 2.0;
        errors.extend(errors_of_gaps(&sandbox));
    }
    let beyond = |bases: i64| errors.iter().filter(|error| error.abs() > bases).count();
    println!("N50 {n50}; of {} gaps, {} are wrong and {} off", errors.len(), beyond(2000), beyond(500));
    assert!(n50 > 108_500.0 && errors.len() > 150 && beyond(2000) <= 3 && 20 * beyond(500) < errors.len());
}

#[test]
fn each_library_is_measured_and_the_scaffolds_are_those_of_the_reference() {
    let (sandbox, genome) = (Sandbox::new(), format!("{PLANT} --genome-size 600k"));
    let reads = sandbox.simulate(&genome).join(" ");
    let [near, far] = ["2k", "8k"].map(|size| simulate_library(&sandbox, &genome, size));
    sandbox.run(&format!("reference -t 4 -o expected {far} {near} {reads}"));
    for cluster in ["--nodes 1", "--nodes 4 --batch-size 300K"] {
        let run = assemble(&sandbox, &format!("{cluster} {reads} {near} {far}"));
        sandbox.assert_same("out", "expected", cluster);
        assert_eq!(run["warnings"], serde_json::json!([]));
        for (folder, size) in [("2k/", 2000.0), ("8k/", 8000.0)] {
            let mut libraries = run["mate_pairs"].as_array().unwrap().iter();
            let library = libraries.find(|it| it["files"].as_str().unwrap().contains(folder)).unwrap();
            // The bases between the reads and the junction are not seen.
            assert!((number(&library["median_insert"]) + 330.0 - size).abs() < 100.0, "{library}");
            assert!(
                library["orientation"] == "outward" && (55.0..80.0).contains(&number(&library["long_percent"])),
                "{library}"
            );
        }
    }

    // Without ordinary pairs, the mate pairs order the unitigs.
    let singles = format!("reads/L1_R1.fq {near}");
    let run = assemble(&sandbox, &format!("--nodes 3 {singles}"));
    sandbox.run(&format!("reference -t 4 --force -o expected {singles}"));
    sandbox.assert_same("out", "expected", "single reads");
    assert!(number(&run["scaffold_n50"]) > number(&run["n50"]));
}

#[test]
fn a_library_is_part_of_what_a_job_is() {
    let (sandbox, genome) = (Sandbox::new(), "--profile haploid --genome-size 100k");
    let (reads, library) = (sandbox.simulate(genome).join(" "), simulate_library(&sandbox, genome, "3k"));
    let (declared, undeclared) = (format!("{reads} {library}"), format!("{reads} 3k/L1_R1.fq 3k/L1_R2.fq"));
    sandbox.run(&format!("assemble --nodes 2 -t 2 --keep-state --state-dir state -o first {declared}"));
    sandbox.run(&format!("check -o first {declared}"));
    sandbox.fail(&format!("check -o first {undeclared}"));
    let refusal = sandbox.fail(&format!("assemble --nodes 2 -t 2 --state-dir state -o other {undeclared}"));
    assert!(refusal.contains("paired differently"), "{refusal}");

    // The saved batches are enough.
    std::fs::remove_dir_all(sandbox.path("3k")).unwrap();
    sandbox.run(&format!("assemble --nodes 2 -t 2 --state-dir state --use-saved-pipes -o again {declared}"));
    sandbox.assert_same("again", "first", "from the saved batches");
}

/// These reads take every pass of extension, in both joins. The state is left as by a kill in the second join.
#[test]
fn the_passes_without_the_mate_pairs_are_not_taken_for_passes_with_them() {
    let (sandbox, genome) = (Sandbox::new(), "--genome-size 1M --read-length 100");
    sandbox.run(&format!("simulate -t 2 -o mates {genome} --mate-pairs 3k --coverage 10 --no-genome"));
    let reads = sandbox.simulate(&format!("{genome} --insert-size 800")).join(" ") + " mates/L1_R1.fq mates/L1_R2.fq";
    let command = format!("assemble --nodes 1 -t 4 --keep-state --state-dir state {reads}");
    sandbox.run(&format!("{command} -o fresh"));
    assert!(sandbox.json("fresh/run.json")["warnings"].to_string().contains("mate pairs"));
    for unsaved in [2, 4, 5] {
        let names = sandbox.list("state/job-*/node-0").into_iter().filter(|name| name.starts_with("checkpoint-"));
        let mut files = Vec::from_iter(names.map(|name| sandbox.path("state/job-*/node-0").join(name)));
        files.sort_by_key(|file| file.metadata().unwrap().modified().unwrap());
        files.iter().rev().take(unsaved).for_each(|file| std::fs::remove_file(file).unwrap());
        sandbox.run(&format!("{command} --force -o resumed"));
        sandbox.assert_same("resumed", "fresh", &format!("without the last {unsaved} passes"));
    }
}

#[test]
fn short_pairs_that_are_given_as_mate_pairs_are_named() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile haploid --genome-size 100k").join(",");
    let run = assemble(&sandbox, &format!("--mate-pairs {reads}"));
    assert!(run["warnings"].to_string().contains("give them with -1 and -2"), "{}", run["warnings"]);
    assert!(sandbox.fail("assemble -o other --mate-pairs reads/L1_R1.fq").contains("the two files of one library"));
}
