//! `--memory` is a promise: kept, by the operating system's count, or refused with the figure that would do.

mod common;

use common::Bench;

const UNITIGS: &str = "--unitigs -k 31 --min-count 2";
const TEAM: &str = "--nodes 3 --threads 1";

/// The mebibytes that a refusal asks for.
fn needed(complaint: &str) -> u64 {
    let (_, rest) = complaint.split_once("needs at least ").unwrap_or_else(|| panic!("{complaint}"));
    rest.split_once('M').unwrap().0.parse().unwrap()
}

/// Runs a job with so many mebibytes a node, and gives the bytes that it spilled.
fn assert_fits(bench: &Bench, job: &str, mebibytes: u64) -> u64 {
    bench.run(&format!("assemble -o out {TEAM} --memory {mebibytes}M {job}"));
    bench.run(&format!("reference -o expected -t 2 {job}"));
    bench.assert_same("out", "expected", job);
    let run = bench.json("out/run.json");
    let figures = |name| run["per_node"].as_array().unwrap().iter().map(move |node| node[name].as_u64().unwrap());
    let peak = figures("peak_rss_bytes").max().unwrap();
    assert!(peak <= mebibytes << 20, "{peak} bytes were resident, of {mebibytes}M");
    figures("spilled_bytes").sum()
}

#[test]
fn too_little_is_refused_before_reading_and_what_is_asked_for_is_enough() {
    for options in [UNITIGS, "-k 31,95"] {
        let bench = Bench::new();
        let reads = bench.simulate("--profile skew --genome-size 1M").join(" ");
        let job = format!("{options} {reads}");
        let complaint = bench.fail(&format!("assemble -o refused {TEAM} --memory 8M {job}"));
        assert!(!bench.path("refused/state/launch.json").exists(), "no node was started");
        assert!(assert_fits(&bench, &job, needed(&complaint)) > 0, "nothing was spilled");
    }
}

#[test]
fn a_graph_that_is_larger_than_guessed_stops_the_count_and_the_job_resumes_with_more() {
    let bench = Bench::new();
    // With every error in the graph, it is many times the usual size.
    let reads = bench.simulate("--profile noisy --genome-size 2M").join(" ");
    let job = format!("--unitigs -k 31 --min-count 1 {reads}");
    let guess = needed(&bench.fail(&format!("assemble -o out {TEAM} --memory 8M {job}")));
    let complaint = bench.fail(&format!("assemble -o out {TEAM} --memory {guess}M {job}"));
    assert!(complaint.contains("graph") && !bench.path("out/contigs.fa").exists(), "{complaint}");
    assert_fits(&bench, &job, needed(&complaint));
}
