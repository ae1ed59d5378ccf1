//! The log tells a user what was run, what came of it, and what is wrong with it.

use crate::common::Sandbox;
use serde_json::Value;

/// Runs a command that must succeed, and gives its log.
fn log_of(sandbox: &Sandbox, args: &str) -> String {
    let output = sandbox.command(args).output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{log}");
    log
}

#[test]
fn the_log_begins_with_the_job_and_ends_with_its_result() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--genome-size 200k --files 2").join(" ");
    let log = log_of(&sandbox, &format!("assemble -t 3 -m 900M -o out {files}"));
    let lines: Vec<_> = log.lines().collect();
    let first = [env!("CARGO_PKG_VERSION"), "paired ", "nodes: 3, all in this command; threads: 3; memory: 900M"];
    assert!(lines.iter().zip(first).all(|(line, expected)| line.contains(expected)), "{log}");

    let run: Value = sandbox.read("out/run.json").parse().unwrap();
    let mut lengths: Vec<_> = sandbox.read("out/contigs.fa").lines().skip(1).step_by(2).map(str::len).collect();
    lengths.sort_unstable_by(|a, b| b.cmp(a));
    let (total, mut covered) = (lengths.iter().sum::<usize>(), 0);
    let n50 = *lengths.iter().find(|&length| (covered += length, 2 * covered >= total).1).unwrap();
    assert_eq!([&run["n50"], &run["longest_contig"], &run["contig_bases"]], [n50, lengths[0], total]);
    let contigs = format!("contigs: {} total {total} bp", lengths.len());
    for expected in [&contigs, &format!("N50 {n50} bp"), "(FR)", "nothing was collapsed", "peak memory", "report.html"]
    {
        assert!(log.replace(',', "").contains(expected), "no `{expected}` in {log}");
    }
    assert!(!log.contains("WARN") && run["warnings"] == serde_json::json!([]), "{log}");
}

#[test]
fn pairs_that_are_not_mates_bring_a_warning() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--genome-size 50k --files 2");
    // Each read is its own mate, so no two face each other.
    sandbox.write("copy.fq", sandbox.read(&files[0]));
    for command in ["reference -o expected", "assemble -t 3 -o out"] {
        let log = log_of(&sandbox, &format!("{command} --allow-overlaps -1 {} -2 copy.fq", files[0]));
        assert!(log.lines().any(|line| line.contains("WARN") && line.contains("assembled as single reads")), "{log}");
    }
    assert!(sandbox.read("out/run.json").contains("assembled as single reads"));
    assert!(sandbox.json("out/run.json")["warning_codes"].as_array().unwrap().contains(&"unused-pairs".into()));
}

#[test]
fn a_pipeline_can_accept_low_coverage_by_its_code() {
    let run = run_on("--genome-size 300k --profile haploid --coverage 12", "");
    assert_eq!(run["warning_codes"], serde_json::json!(["low-coverage"]), "{:?}", warnings(&run));
}

/// Simulates reads, assembles them, and gives `run.json`. Its warnings must be in the log and in the report too.
fn run_on(simulation: &str, options: &str) -> Value {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate(&format!("--files 2 {simulation}")).join(" ");
    let log = log_of(&sandbox, &format!("assemble -t 2 -o out {options} {files}"));
    let (run, page) = (sandbox.json("out/run.json"), sandbox.read("out/report.html"));
    let (top, folded) = page.split_once("<details>").unwrap();
    for warning in warnings(&run) {
        assert!(log.lines().any(|line| line.contains("WARN") && line.contains(warning)), "{log}");
        for part in warning.splitn(2, "; ") {
            assert!(top.contains(&part[1..].replace('\'', "&#39;")), "the report lacks {warning}");
        }
    }
    assert_eq!(run["warning_codes"].as_array().unwrap().len(), warnings(&run).len());
    assert!(folded.contains("Load per node") && top.contains("Contig lengths"));
    assert_eq!(page.contains("No warnings"), warnings(&run).is_empty());
    run
}

fn warnings(run: &Value) -> Vec<&str> {
    run["warnings"].as_array().unwrap().iter().map(|warning| warning.as_str().unwrap()).collect()
}

#[test]
fn healthy_samples_have_right_estimates_and_no_warnings() {
    // The simulator counts both haplotypes of a diploid in its size and its coverage.
    for (simulation, size, heterozygosity, coverage) in [
        ("--genome-size 600k", 600e3, 0.0, 40.0),
        ("--genome-size 600k --profile haploid --coverage 20 --unevenness 0.6", 600e3, 0.0, 20.0),
        ("--genome-size 600k --profile diploid --coverage 25 --divergence 0.002", 300e3, 0.002, 50.0),
        ("--genome-size 600k --profile diploid --coverage 15", 300e3, 0.005, 30.0),
    ] {
        let run = run_on(simulation, "");
        let is_near = |field: &str, truth: f64, margin: f64| (run[field].as_f64().unwrap() - truth).abs() <= margin;
        let is_right = is_near("estimated_genome_size", size, 0.1 * size)
            && is_near("estimated_heterozygosity", heterozygosity, (0.3 * heterozygosity).max(0.0003))
            && is_near("estimated_coverage", coverage, 0.1 * coverage)
            && is_near("estimated_error_rate", 0.0018, 0.0004)
            && is_near("kmer_completeness", 1.0 - 26.0 * heterozygosity, 0.05);
        let figures = run.as_object().unwrap().iter().filter(|(_, value)| value.is_number());
        assert!(is_right, "{simulation}: {:?}", figures.collect::<Vec<_>>());
        assert_eq!(warnings(&run), [""; 0], "{simulation}");
    }
}

#[test]
fn plants_have_right_estimates_and_no_advice_however_biased_their_libraries_are() {
    for (simulation, margin, heterozygosity) in [
        ("--heterozygosity 0", 0.04, 0.0),
        ("--heterozygosity 0.005", 0.05, 0.005),
        ("--heterozygosity 0 --gc-bias 12", 0.1, 0.0),
        ("--heterozygosity 0 --gc-bias 8 --insert-size 220 --duplicates 0.15 --coverage 30", 0.1, 0.0),
    ] {
        let sandbox = Sandbox::new();
        let files = sandbox.simulate(&format!("--files 2 --profile plant --genome-size 2M {simulation}")).join(" ");
        let log = log_of(&sandbox, &format!("assemble -t 2 -o out {files}"));
        let run = sandbox.json("out/run.json");
        let [size, found] = ["estimated_genome_size", "estimated_heterozygosity"].map(|it| run[it].as_f64().unwrap());
        assert!((size / 2e6 - 1.0).abs() <= margin, "{simulation}: {size}");
        assert!((found - heterozygosity).abs() <= f64::max(0.0005, heterozygosity / 4.0), "{simulation}: {found}");
        assert_eq!(log.contains("give --genome-size"), heterozygosity > 0.0, "{log}");
        assert!(warnings(&run).iter().all(|it| it.contains("the contigs add up to")), "{log}");
    }
}

#[test]
fn the_estimates_are_the_same_on_any_nodes() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--files 2 --profile plant --genome-size 500k").join(" ");
    let [one, several] = ["--nodes 1 -t 1", "--nodes 3 -t 6"].map(|team| {
        sandbox.run(&format!("assemble {team} --force -o out {files}"));
        let run = sandbox.json("out/run.json");
        ["genome_size", "heterozygosity", "coverage", "error_rate"]
            .map(|it| run[format!("estimated_{it}")].as_f64().unwrap())
    });
    assert_eq!(one, several);
}

#[test]
fn plain_unitigs_have_right_estimates_too() {
    for (simulation, error_rate) in [
        ("wheat", 0.0018),
        ("noisy --coverage 25", 0.005),
        ("haploid --coverage 90", 0.0018),
        ("clean --coverage 30", 0.0),
    ] {
        let run = run_on(&format!("--genome-size 150k --seed 3 --profile {simulation}"), "--unitigs --min-count 2");
        let [size, found] = ["estimated_genome_size", "estimated_error_rate"].map(|it| run[it].as_f64().unwrap());
        assert!((135e3..165e3).contains(&size), "{simulation}: {size}");
        assert!((found - error_rate).abs() < 0.1 * error_rate + 1e-5, "{simulation}: {found}");
    }
    assert!(run_on("--genome-size 300k --coverage 1.5", "--unitigs")["estimated_genome_size"].is_null());
}

#[test]
fn each_cause_of_a_poor_assembly_has_its_warning() {
    for (simulation, options, expected) in [
        ("--coverage 10", "", "the coverage is low"),
        ("--coverage 2", "", "has no peak"),
        ("--error-rate 0.02", "", "the reads are noisy"),
        ("--read-length 1000 --insert-size 1100", "", "an assembler for long reads"),
        ("", "--single -k 31", "k=31 is too small"),
        ("--coverage 20", "-k 127", "k=127 is too large"),
        ("", "-k 103 --min-count 16", "--min-count 16 discards"),
        ("", "--single", "give them with -1 and -2"),
        ("", "--single -k 31", "of the estimated genome of"),
        ("", "--min-contig-len 20000", "try a lower --min-contig-len"),
        ("--profile diploid", "--haplotypes keep", "both haplotypes were written"),
        ("--read-length 125", "--single", "the contigs are short"),
        ("--read-length 75", "", "the reads are short"),
    ] {
        let run = run_on(&format!("--genome-size 300k {simulation}"), options);
        let warnings = warnings(&run);
        assert!(warnings.iter().any(|it| it.contains(expected)), "{simulation} {options}: {warnings:?}");
    }
}

#[test]
fn the_kmers_of_contigs_that_are_left_out_are_missed() {
    let run = run_on("--genome-size 300k --profile clean --coverage 8", "--single -k 31 --min-contig-len 8000");
    let (share, completeness) = (run["contig_bases"].as_f64().unwrap() / 300e3, &run["kmer_completeness"]);
    assert!(
        (0.1..0.9).contains(&share) && (completeness.as_f64().unwrap() - share).abs() < 0.05,
        "{share}, {completeness}"
    );
}
