//! The log tells a user what was run, what came of it, and what is wrong with it.

mod common;

use common::Bench;
use serde_json::Value;

/// Runs a command that must succeed, and gives its log.
fn log_of(bench: &Bench, args: &str) -> String {
    let output = bench.command(args).output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{log}");
    log
}

#[test]
fn the_log_begins_with_the_job_and_ends_with_its_result() {
    let bench = Bench::new();
    let files = bench.simulate("--genome-size 200k --files 2").join(" ");
    let log = log_of(&bench, &format!("assemble -t 3 -m 900M -o out {files}"));
    let lines: Vec<_> = log.lines().collect();
    let first = [env!("CARGO_PKG_VERSION"), "paired ", "nodes: 3, all in this command; threads: 3; memory: 900M"];
    assert!(lines.iter().zip(first).all(|(line, expected)| line.contains(expected)), "{log}");

    let run: Value = bench.read("out/run.json").parse().unwrap();
    let mut lengths: Vec<_> = bench.read("out/contigs.fa").lines().skip(1).step_by(2).map(str::len).collect();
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
    let bench = Bench::new();
    let files = bench.simulate("--genome-size 50k --files 2");
    // Each read is its own mate, so no two face each other.
    bench.write("copy.fq", bench.read(&files[0]));
    for command in ["reference -o expected", "assemble -t 3 -o out"] {
        let log = log_of(&bench, &format!("{command} -1 {} -2 copy.fq", files[0]));
        assert!(log.lines().any(|line| line.contains("WARN") && line.contains("assembled as single reads")), "{log}");
    }
    assert!(bench.read("out/run.json").contains("assembled as single reads"));
}
