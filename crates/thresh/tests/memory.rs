//! `--memory` is a promise: it is kept, by the operating system's count, or refused at the start with a figure that will do.

mod common;

use std::fs;
use std::path::PathBuf;

use common::Sandbox;
use rustix::process::{Pid, Signal, kill_process};

const UNITIGS: &str = "--unitigs -k 31 --min-count 2";
const TEAM: &str = "--nodes 3 --threads 3";

/// The mebibytes that a refusal asks for.
fn needed(complaint: &str) -> u64 {
    let (_, rest) = complaint.split_once("needs at least ").unwrap_or_else(|| panic!("{complaint}"));
    rest.split_once('M').unwrap().0.parse().unwrap()
}

/// Runs a job with so many mebibytes for its three nodes, and gives the bytes that it spilled.
fn assert_fits(sandbox: &Sandbox, job: &str, mebibytes: u64) -> u64 {
    sandbox.run(&format!("assemble -o out {TEAM} --memory {mebibytes}M {job}"));
    sandbox.run(&format!("reference -o expected -t 2 {job}"));
    sandbox.assert_same("out", "expected", job);
    let run = sandbox.json("out/run.json");
    let figures = |name| run["per_node"].as_array().unwrap().iter().map(move |node| node[name].as_u64().unwrap());
    let peak = figures("peak_rss_bytes").max().unwrap();
    assert!(3 * peak <= mebibytes << 20, "{peak} bytes were resident in one node, of a total of {mebibytes}M");
    figures("spilled_bytes").sum()
}

#[test]
fn too_little_is_refused_before_reading_and_what_is_asked_for_is_enough() {
    for options in [UNITIGS, "-k 31,95"] {
        let sandbox = Sandbox::new();
        let reads = sandbox.simulate("--profile skew --genome-size 1M").join(" ");
        let job = format!("{options} {reads}");
        let complaint = sandbox.fail(&format!("assemble -o refused {TEAM} --memory 8M {job}"));
        assert!(!sandbox.path("refused/state/launch.json").exists(), "no node was started");
        assert!(assert_fits(&sandbox, &job, needed(&complaint)) > 0, "nothing was spilled");
    }
}

#[test]
fn thousands_of_small_batches_of_pairs_are_held_to_the_limit_too() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile wheat --genome-size 2M").join(" ");
    let team = "--nodes 1 --threads 1 --batch-size 64K";
    let mebibytes = needed(&sandbox.fail(&format!("assemble -o out {team} --memory 8M {reads}")));
    sandbox.run(&format!("assemble -o out {team} --memory {mebibytes}M {reads}"));
    sandbox.run(&format!("reference -o expected -t 2 {reads}"));
    sandbox.assert_same("out", "expected", team);
    let peak = sandbox.json("out/run.json")["peak_memory_bytes"].as_u64().unwrap();
    assert!(peak <= mebibytes << 20, "{peak} bytes were resident, of {mebibytes}M");
}

#[test]
fn threads_and_memory_are_totals_for_the_command() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    let complaint = sandbox.fail(&format!("assemble -o refused --memory 1000T {UNITIGS} 0.fq"));
    assert!(complaint.contains("lower --memory"), "{complaint}");
    for (threads, expected) in [(1, vec![1]), (2, vec![1, 1]), (7, vec![2, 2, 3])] {
        let out = format!("out{threads}");
        sandbox.run(&format!("assemble -o {out} --keep-state -t {threads} --memory 900M {UNITIGS} 0.fq"));
        let launch = sandbox.json(&format!("{out}/state/launch.json"));
        assert_eq!(launch["threads"], serde_json::json!(expected));
        assert_eq!(launch["config"]["memory"], (900 << 20) / expected.len());
    }
    // Other threads would mean another number of nodes, which could not use the saved state.
    sandbox.run(&format!("assemble -o again --state-dir out7/state -t 1 {UNITIGS} 0.fq"));
    assert_eq!(sandbox.json("again/run.json")["nodes"], 3);
}

#[test]
fn a_graph_that_is_far_larger_than_the_memory_is_built_within_the_limit() {
    let sandbox = Sandbox::new();
    // With every error in the graph, it is many times the usual size.
    let reads = sandbox.simulate("--profile noisy --genome-size 2M").join(" ");
    for options in ["--unitigs --gfa", "--min-contig-len 0"] {
        let job = format!("{options} -k 31 --min-count 1 --force {reads}");
        assert_fits(&sandbox, &job, needed(&sandbox.fail(&format!("assemble -o out {TEAM} --memory 8M {job}"))));
    }
}

#[test]
fn rescue_that_finds_more_than_the_graph_had_is_held_to_the_limit_too() {
    let sandbox = Sandbox::new();
    // Few k-mers this long are seen three times, so most of the genome has to be rescued.
    let reads = sandbox.simulate("--profile noisy --genome-size 4M").join(" ");
    let job = format!("-k 127 --min-count 3 {reads}");
    assert_fits(&sandbox, &job, needed(&sandbox.fail(&format!("assemble -o out {TEAM} --memory 8M {job}"))));
}

/// A job that serves lookups stays up, so the fault needs no timing: the survivors count the lost shards beside their own.
#[test]
fn the_limit_is_kept_by_those_that_take_on_the_shards_of_a_killed_node() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile skew --genome-size 2M");
    let job = format!("assemble -o out {UNITIGS} --serve {}", reads.join(" "));
    let mebibytes = needed(&sandbox.fail(&format!("{job} --nodes 2 --threads 2 --memory 8M"))) / 2;
    let mut job = sandbox.start(&format!("{job} {TEAM} --memory {}M", 3 * mebibytes));
    sandbox.wait_for("out/contigs.fa", &mut job);
    sandbox.write("probes.fq", sandbox.read(&reads[0]).split_inclusive('\n').take(400).collect::<String>());
    let look_up = || sandbox.run("query -o out --fasta probes.fq");
    let before = look_up();

    let pid = |node| sandbox.read(&format!("out/state/node-{node}/pid"));
    kill_process(Pid::from_raw(pid(1).parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    sandbox.wait_for_members("-o out", 2);
    assert!(look_up() == before);
    [0, 2].into_iter().for_each(|node| assert_running_within(&pid(node), mebibytes));
}

fn assert_running_within(pid: &str, mebibytes: u64) {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak: u64 = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap();
    assert!(peak <= mebibytes << 10, "process {pid} had {peak} KiB resident, of {mebibytes}M");
}

#[test]
fn the_limit_is_kept_however_many_clients_look_up_at_once() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile skew --genome-size 500k");
    let job = format!("assemble -o out -k 71 --serve {TEAM} {}", reads.join(" "));
    let mebibytes = needed(&sandbox.fail(&format!("{job} --memory 8M")));
    let mut job = sandbox.start(&format!("{job} --memory {mebibytes}M"));
    sandbox.wait_for("out/contigs.fa", &mut job);
    sandbox.write("probes.fq", sandbox.read(&reads[0]).split_inclusive('\n').take(1200).collect::<String>());
    let look_up = || sandbox.run("query -o out --fasta probes.fq");
    let alone = look_up();
    std::thread::scope(|scope| (0..48).for_each(|_| drop(scope.spawn(|| assert!(look_up() == alone)))));
    (0..3).for_each(|node| assert_running_within(&sandbox.read(&format!("out/state/node-{node}/pid")), mebibytes / 3));
}

#[test]
fn the_memory_of_the_program_that_starts_a_node_is_not_taken_for_its_own() {
    let (sandbox, peer) = (Sandbox::new(), &common::peer_addresses(1)[0]);
    sandbox.write_shares_of_reads(1);
    let ballast = std::hint::black_box(vec![1_u8; 256 << 20]);
    sandbox
        .run(&format!("node --peers {peer} --job-name job --rank 0 --threads 1 --memory 128M {UNITIGS} -o out 0.fq"));
    assert!(sandbox.json("out/run.json")["per_node"][0]["peak_rss_bytes"].as_u64().unwrap() < ballast.len() as u64);
}

#[test]
fn a_served_table_is_counted_again_if_what_it_has_spilled_is_damaged() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile skew --genome-size 1M");
    let job = format!("assemble -o out {TEAM} {UNITIGS} --serve {}", reads.join(" "));
    let mut job = sandbox.start(&format!("{job} --memory {}M", needed(&sandbox.fail(&format!("{job} --memory 8M")))));
    sandbox.wait_for("out/contigs.fa", &mut job);
    sandbox.write("probes.fq", sandbox.read(&reads[0]).split_inclusive('\n').take(400).collect::<String>());
    let look_up = || sandbox.run("query -o out --fasta probes.fq");
    let before = look_up();

    let open_files = fs::read_dir(format!("/proc/{}/fd", sandbox.read("out/state/node-1/pid"))).unwrap().flatten();
    let is_nameless = |link: &PathBuf| fs::read_link(link).is_ok_and(|it| it.to_string_lossy().ends_with("(deleted)"));
    let spill = open_files.map(|file| file.path()).find(is_nameless).expect("it has spilled");
    fs::write(&spill, vec![0; spill.metadata().unwrap().len() as usize]).unwrap();
    assert!(look_up() == before);
    assert!(sandbox.run("status -o out").contains("spilled"), "the damage is listed among the faults");
}
