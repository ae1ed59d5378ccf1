//! `--memory` is a promise: it is kept, by the operating system's count, or refused at the start with a figure that will do.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::common::{Sandbox, codes, random_letters};
use rustix::process::{Pid, Signal, kill_process};

pub const UNITIGS: &str = "--unitigs -k 31 --min-count 2";
const TEAM: &str = "--nodes 3 --threads 3";

/// The mebibytes that a refusal asks for.
pub fn needed(complaint: &str) -> u64 {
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
fn long_reads_and_the_contigs_of_megabases_that_they_make_keep_within_the_least_memory() {
    let sandbox = Sandbox::new();
    sandbox
        .run("simulate -t 2 -o . --profile plant --ploidy 1 --genome-size 4M --long-reads nanopore --long-coverage 15");
    let job = "--gfa L1_R1.fq L1_R2.fq --long-reads long.fq";
    let complaint = sandbox.fail(&format!("assemble -o refused {TEAM} --memory 8M {job}"));
    assert!(assert_fits(&sandbox, job, needed(&complaint)) > 0, "nothing was spilled");
    assert!(sandbox.json("out/run.json")["n50"].as_u64() > Some(2_000_000));
}

#[test]
fn hifi_reads_alone_keep_within_the_least_memory() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate -t 2 -o . --profile plant --ploidy 1 --genome-size 5M --coverage 0.1 --long-reads hifi --long-coverage 25");
    let complaint = sandbox.fail(&format!("assemble -o refused {TEAM} --memory 8M long.fq"));
    assert!(assert_fits(&sandbox, "long.fq", needed(&complaint)) > 0, "nothing was spilled");
    assert!(sandbox.json("out/run.json")["n50"].as_u64() > Some(2_000_000));
}

#[test]
fn deep_hifi_reads_beside_pairs_keep_within_the_least_memory() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate -t 2 -o . --profile cereal --ploidy 1 --genome-size 3M --coverage 15 --long-reads hifi --long-coverage 25");
    let job = "L1_R1.fq L1_R2.fq --long-reads long.fq";
    let complaint = sandbox.fail(&format!("assemble -o refused {TEAM} --memory 8M {job}"));
    assert_fits(&sandbox, job, needed(&complaint));
    assert!(sandbox.json("out/run.json")["hifi"]["unused_short_bases"].as_u64() > Some(40_000_000));
}

#[test]
fn long_reads_that_are_a_thousand_deep_in_a_pipe_keep_within_the_least_memory() {
    let sandbox = Sandbox::new();
    sandbox
        .run("simulate -t 2 -o . --profile plant --ploidy 1 --genome-size 1M --long-reads nanopore --long-coverage 50");
    let job = "assemble --nodes 1 -t 1 -o out L1_R1.fq L1_R2.fq --long-reads - --memory";
    let mebibytes = needed(&sandbox.fail(&format!("{job} 8M")));
    let mut running = sandbox.spawn(sandbox.command(&format!("{job} {mebibytes}M")).stdin(Stdio::piped()));
    let (mut pipe, reads) = (running.0.stdin.take().unwrap(), sandbox.read("long.fq"));
    (0..20).for_each(|_| pipe.write_all(reads.as_bytes()).unwrap());
    drop(pipe);
    assert!(running.0.wait().unwrap().success());
    // Reading the pipe takes the rest.
    let of_node = mebibytes - 52;
    assert!(peaks(&sandbox)[0] <= of_node << 20, "{:?} of {of_node}M", peaks(&sandbox));
}

#[test]
fn a_chromosome_that_long_reads_make_one_contig_of_keeps_within_the_least_memory() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate -t 2 -o . --ploidy 1 --satellites 0 --genome-size 9M --coverage 25 --long-reads hifi --long-coverage 18");
    // Without a threshold, reads of this depth would be assembled alone.
    let job = "--min-count 2 L1_R1.fq L1_R2.fq --long-reads long.fq";
    let mebibytes = needed(&sandbox.fail(&format!("assemble -o out {TEAM} --memory 8M {job}")));
    sandbox.run(&format!("assemble -o out {TEAM} --memory {mebibytes}M {job}"));
    assert!(peaks(&sandbox).iter().all(|peak| 3 * peak <= mebibytes << 20), "{:?} of {mebibytes}M", peaks(&sandbox));
    // A record of this length is larger than a block of a shuffle.
    assert!(sandbox.json("out/run.json")["longest_contig"].as_u64() > Some(4_500_000));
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

/// Runs a job in the least memory that it accepts, which `team` must divide evenly among its nodes.
pub fn assert_least_is_kept(sandbox: &Sandbox, team: &str, job: &str) {
    let mebibytes = needed(&sandbox.fail(&format!("assemble -o out {team} --memory 8M {job}")));
    sandbox.run(&format!("assemble -o out {team} --memory {mebibytes}M {job}"));
    sandbox.run(&format!("reference -o expected -t 2 {job}"));
    sandbox.assert_same("out", "expected", job);
    let peaks = peaks(sandbox);
    assert!(peaks.iter().all(|peak| peak * peaks.len() as u64 <= mebibytes << 20), "{peaks:?} of {mebibytes}M in all");
}

pub fn peaks(sandbox: &Sandbox) -> Vec<u64> {
    let run = sandbox.json("out/run.json");
    run["per_node"].as_array().unwrap().iter().map(|node| node["peak_rss_bytes"].as_u64().unwrap()).collect()
}

#[test]
fn the_least_memory_follows_the_size_and_the_number_of_the_batches() {
    for (batch_size, genome_size) in [("128M", "1500k"), ("512", "500k")] {
        let sandbox = Sandbox::new();
        let reads = sandbox.simulate(&format!("--profile haploid --files 2 --genome-size {genome_size}")).join(" ");
        assert_least_is_kept(
            &sandbox,
            &format!("--nodes 1 -t 1 --batch-size {batch_size}"),
            &format!("{UNITIGS} {reads}"),
        );
    }
}

/// A batch of FASTA has twice the bases of one of FASTQ, and the least k makes the most bytes of each.
#[test]
fn reads_in_fasta_keep_within_the_least_memory_at_the_least_k() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--profile haploid --genome-size 500k");
    let fastq = String::from_iter(files.iter().map(|name| sandbox.read(name)));
    sandbox.write("all.fa", String::from_iter(fastq.lines().skip(1).step_by(4).flat_map(|read| [">r\n", read, "\n"])));
    assert_least_is_kept(&sandbox, TEAM, "--unitigs -k 15 all.fa");
}

/// A small k makes many records of each base, and this one thread samples as many as a whole team would.
#[test]
fn the_sample_for_the_plan_keeps_within_the_least_memory() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile haploid --genome-size 12M --coverage 3").join(" ");
    assert_least_is_kept(&sandbox, "--nodes 1 -t 1", &format!("--unitigs -k 19 --min-count 3 {reads}"));
}

#[test]
fn a_pipe_of_too_many_batches_is_refused_and_goes_on_with_more_memory() {
    let (sandbox, reads) =
        (Sandbox::new(), format!(">r\n{}\n", crate::common::random_letters(&mut fastrand::Rng::with_seed(1), 60)));
    sandbox.write("reads.fa", reads.repeat(5000));
    let job = format!("assemble -o out --nodes 1 -t 1 --batch-size 64 {UNITIGS}");
    let run = |mebibytes| {
        let mut command = sandbox.command(&format!("{job} --memory {mebibytes}M -"));
        let output = command.stdin(fs::File::open(sandbox.path("reads.fa")).unwrap()).output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let (code, log) = run(needed(&run(8).1));
    assert!(code == Some(1) && log.contains("a larger --batch-size"), "{log}");
    let (code, log) = run(300);
    assert_eq!(code, Some(0), "{log}");
    assert_eq!(sandbox.json("out/run.json")["reads"], 5000);
}

#[test]
fn a_later_record_that_cannot_fit_is_refused_and_one_that_can_is_held_to_the_limit() {
    let sandbox = Sandbox::new();
    let letters = crate::common::random_letters(&mut fastrand::Rng::with_seed(1), 100_000).repeat(300);
    sandbox
        .write("long.fa", format!(">read\n{}\n", &letters[..1000]).repeat(2200) + &format!(">chromosome\n{letters}\n"));
    let job = format!("assemble -o out --nodes 1 -t 1 {UNITIGS} long.fa --memory");
    let complaint = sandbox.fail(&format!("{job} {}M", needed(&sandbox.fail(&format!("{job} 8M")))));
    assert!(complaint.contains("chromosome") && complaint.contains("Raise --memory"), "{complaint}");
    sandbox.run(&format!("{job} 220M"));
    assert!(peaks(&sandbox)[0] <= 220 << 20);
}

#[test]
fn the_memory_that_is_named_for_chromosomes_will_do_though_the_longest_comes_last() {
    let (sandbox, piece) = (Sandbox::new(), random_letters(&mut fastrand::Rng::with_seed(1), 100_000));
    let genome = String::from_iter([20, 55, 300].map(|pieces| format!(">chr{pieces}\n{}\n", piece.repeat(pieces))));
    sandbox.write("genome.fa", genome);
    let job = "count -k 31 -o out --nodes 1 -t 1 genome.fa --memory";
    let mebibytes = needed(&sandbox.fail(&format!("{job} 8M")));
    assert_eq!(needed(&sandbox.fail(&format!("{job} 100M"))), mebibytes);
    for job in [job, &job.replace("-t 1", "-t 2 --force")] {
        sandbox.run(&format!("{job} {mebibytes}M"));
        assert!(peaks(&sandbox)[0] <= mebibytes << 20, "{:?} of {mebibytes}M", peaks(&sandbox));
    }
}

#[test]
fn the_queues_of_pipes_are_held_to_the_limit_too() {
    let sandbox = Sandbox::new();
    let pipes = ["a1", "a2", "b1", "b2", "c1", "c2"];
    assert!(std::process::Command::new("mkfifo").args(pipes.map(|it| sandbox.path(it))).status().unwrap().success());
    let job = "assemble -o out --nodes 2 -t 2 --batch-size 1M -1 a1 -2 a2 -1 b1 -2 b2 -1 c1 -2 c2";
    let mebibytes = needed(&sandbox.fail(&format!("{job} --memory 8M")));
    let _job = sandbox.start(&format!("{job} --memory {mebibytes}M"));
    // No first mate comes, so the second ones are taken only until their queues are full.
    let taken = Arc::new(AtomicU64::new(0));
    for name in ["a2", "b2", "c2"] {
        let (path, taken) = (sandbox.path(name), taken.clone());
        std::thread::spawn(move || {
            let mut pipe = fs::File::create(path).unwrap();
            while pipe.write_all(&[b'A'; 1 << 16]).is_ok() {
                taken.fetch_add(1 << 16, Relaxed);
            }
        });
    }
    crate::common::until("the queues are full", || {
        let before = taken.load(Relaxed);
        std::thread::sleep(std::time::Duration::from_millis(500));
        before >= 3 << 20 && before == taken.load(Relaxed)
    });
    let for_nodes = 2 * sandbox.json("out/state/launch.json")["config"]["memory"].as_u64().unwrap();
    assert!(for_nodes + taken.load(Relaxed) <= mebibytes << 20, "{taken:?} bytes are queued");
}

/// If the sample that makes the plan missed them, one node would have to hold all their k-mers at once.
#[test]
fn an_amplicon_in_the_second_mates_is_spread_over_the_nodes() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    let amplicon = crate::common::random_letters(&mut rng, 150);
    let mut pair = |number| {
        let first = crate::common::random_letters(&mut rng, 150);
        let misread = |base| if rng.u8(..50) == 0 { ['A', 'C', 'G', 'T'][rng.usize(..4)] } else { base };
        format!(">{number}/1\n{first}\n>{number}/2\n{}\n", String::from_iter(amplicon.chars().map(misread)))
    };
    sandbox.write("pairs.fa", String::from_iter((0..40_000).map(&mut pair)));
    sandbox.run("assemble -o out --nodes 6 -t 6 --unitigs -k 127 --min-count 2 --no-trim --interleaved pairs.fa");
    let run = sandbox.json("out/run.json");
    let inserts = Vec::from_iter(run["per_node"].as_array().unwrap().iter().map(|it| it["inserts"].as_u64().unwrap()));
    assert!(inserts.iter().all(|own| 4 * own < inserts.iter().sum()), "{inserts:?}");
}

#[test]
fn a_limit_on_addresses_is_refused_with_a_figure_that_will_do() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile haploid --genome-size 1M").join(" ");
    let run_within = |kibibytes: &str| {
        let script = format!("ulimit -v {kibibytes} && exec \"$0\" assemble -o out --nodes 2 -t 4 {reads}");
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_thresh")]).current_dir(sandbox.path("")).output().unwrap()
    };
    let refused = run_within("500000");
    let complaint = String::from_utf8_lossy(&refused.stderr);
    assert!(refused.status.code() == Some(1) && complaint.contains("ulimit -v"), "{complaint}");
    let accepted = run_within(complaint.split_once("process needs ").unwrap().1.split(' ').next().unwrap());
    assert!(accepted.status.success(), "{}", String::from_utf8_lossy(&accepted.stderr));
}

/// Starts one node of a job of --peers.
fn start_peer(sandbox: &Sandbox, peers: &[String], rank: usize, args: &str) -> crate::common::Running {
    let place = format!("--peers {} --job-name job --secret-file secret --rank {rank}", peers.join(","));
    let own = format!("--host host{rank} --state-dir state{rank} -o out -t 1");
    sandbox.start_logged(&format!("assemble {place} {own} {UNITIGS} {args}"), &format!("log{rank}"))
}

#[test]
fn the_leader_keeps_the_limit_though_many_nodes_name_many_files() {
    let (sandbox, peers, mut rng) = (Sandbox::new(), crate::common::peer_addresses(24), fastrand::Rng::with_seed(1));
    let (folder, genome) = (["long-name"; 25].join("-"), crate::common::random_letters(&mut rng, 1200));
    let folder = [&*folder; 4].join("/");
    fs::create_dir_all(sandbox.path(&folder)).unwrap();
    let files = Vec::from_iter((0..800).map(|file| format!("{folder}/{file}.fa")));
    (0..).zip(&files).for_each(|(at, file)| sandbox.write(file, format!(">{at}\n{}\n", &genome[at..at + 100])));
    let args = format!("--single {} --memory", files.join(" "));
    start_peer(&sandbox, &peers, 0, &format!("{args} 8M")).0.wait().unwrap();
    let mebibytes = needed(&sandbox.read("log0"));
    let start = |rank| start_peer(&sandbox, &peers, rank, &format!("{args} {mebibytes}M"));
    let mut nodes = Vec::from_iter((0..peers.len()).map(start));
    assert!(nodes.iter_mut().all(|node| node.0.wait().unwrap().success()));
    let peaks = peaks(&sandbox);
    assert!(peaks.iter().all(|&peak| peak <= mebibytes << 20), "{peaks:?} of {mebibytes}M");
}

/// Those that it took would cost it a fifth of the least memory.
#[test]
fn a_peer_has_huge_pages_only_if_it_has_room_for_them() {
    // A system that gives them unasked may do so before any code of the program has run.
    if !fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").is_ok_and(|it| it.contains("[madvise]")) {
        return;
    }
    let are_off = |pid: &str| fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("THP_enabled:\t0");
    for (memory, is_short) in [("100M", true), ("1000M", false)] {
        let (sandbox, peers) = (Sandbox::new(), crate::common::peer_addresses(2));
        sandbox.write_shares_of_reads(1);
        let args = format!("--stream s --memory {memory} 0.fq");
        let nodes = [0, 1].map(|rank| start_peer(&sandbox, &peers, rank, &args));
        let contact = format!("--peers {} --job-name job --secret-file secret", peers.join(","));
        crate::common::until("the team", || sandbox.status(&contact).is_some_and(|it| it["phase"] == "ingest"));
        for pid in nodes.iter().map(|node| node.0.id().to_string()) {
            assert_eq!(are_off(&pid), is_short || are_off("self"));
            let usage = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).unwrap();
            let mut huge = usage.split_whitespace().skip_while(|&word| word != "AnonHugePages:").skip(1);
            assert!(!is_short || huge.next() == Some("0"), "{usage}");
        }
    }
}

#[test]
fn a_node_refuses_the_large_batches_of_another_if_it_has_no_room_for_them() {
    let (sandbox, peers) = (Sandbox::new(), crate::common::peer_addresses(2));
    sandbox.write_shares_of_reads(1);
    sandbox.write("0.fq.gz", crate::common::gzip(sandbox.read("0.fq").as_bytes()));
    let args = ["--batch-size 64M --memory 400M 0.fq.gz", "--memory 100M"];
    let mut nodes = [0, 1].map(|rank| start_peer(&sandbox, &peers, rank, args[rank]));
    assert!(nodes.iter_mut().all(|node| node.0.wait().unwrap().code() == Some(1)));
    assert!(needed(&sandbox.read("log1")) > 200);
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

    let pid = |node| sandbox.read(&format!("out/state/job-*/node-{node}/pid"));
    kill_process(Pid::from_raw(pid(1).parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    sandbox.wait_for_members("-o out", 2);
    assert!(look_up() == before);
    [0, 2].into_iter().for_each(|node| assert_running_within(&pid(node), mebibytes));
}

/// The job waits for its stream, so no loss depends on timing. Two nodes then do the work that the memory of four was chosen for.
#[test]
fn the_survivors_of_an_evaluation_keep_within_the_least_memory() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile haploid --genome-size 12M --coverage 3").join(" ");
    sandbox.write_shares_of_reads(1);
    let job = format!("evaluate --assembly reads/genome.fa -k 19 -o out --nodes 4 -t 4 --stream last {reads}");
    let mebibytes = needed(&sandbox.fail(&format!("{job} --memory 8M")));
    let mut job = sandbox.start(&format!("{job} --memory {mebibytes}M"));
    for node in (2..4).rev() {
        sandbox.wait_for_members("-o out", node + 1);
        let pid = sandbox.read(&format!("out/state/job-*/node-{node}/pid"));
        kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    }
    sandbox.wait_for_members("-o out", 2);
    sandbox.run("submit -o out --stream last 0.fq");
    assert!(job.0.wait().unwrap().success());
    let peaks = peaks(&sandbox);
    assert!(peaks.len() == 2 && peaks.iter().all(|peak| 4 * peak <= mebibytes << 20), "{peaks:?} of {mebibytes}M");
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
    (0..3).for_each(|node| {
        assert_running_within(&sandbox.read(&format!("out/state/job-*/node-{node}/pid")), mebibytes / 3)
    });
}

#[test]
fn the_memory_of_the_program_that_starts_a_node_is_not_taken_for_its_own() {
    let (sandbox, peer) = (Sandbox::new(), &crate::common::peer_addresses(1)[0]);
    sandbox.write_shares_of_reads(1);
    let ballast = std::hint::black_box(vec![1_u8; 256 << 20]);
    sandbox.run(&format!(
        "assemble --peers {peer} --job-name job --rank 0 --threads 1 --memory 128M {UNITIGS} -o out 0.fq"
    ));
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

    let open_files =
        fs::read_dir(format!("/proc/{}/fd", sandbox.read("out/state/job-*/node-1/pid"))).unwrap().flatten();
    let is_nameless = |link: &PathBuf| fs::read_link(link).is_ok_and(|it| it.to_string_lossy().ends_with("(deleted)"));
    let spill = open_files.map(|file| file.path()).find(is_nameless).expect("it has spilled");
    fs::write(&spill, vec![0; spill.metadata().unwrap().len() as usize]).unwrap();
    assert!(look_up() == before);
    assert!(sandbox.run("status -o out").contains("spilled"), "the damage is listed among the faults");
}

#[test]
fn many_errors_in_a_sequence_with_a_long_name_are_written_within_the_limit() {
    let (sandbox, name, errors) = (Sandbox::new(), "n".repeat(1000), 45_000);
    sandbox.write_shares_of_reads(1);
    sandbox.write("assembly.fa", format!(">{name}\n{}\n", "ACGGTCATTGACCATGAGTCAN".repeat(errors)));
    let job = "evaluate --assembly assembly.fa -o out -k 21 --nodes 1 --threads 1 0.fq";
    let mebibytes = needed(&sandbox.fail(&format!("{job} --memory 8M")));
    sandbox.run(&format!("{job} --memory {mebibytes}M"));
    let peak = peaks(&sandbox)[0];
    assert!(peak <= mebibytes << 20, "{peak} bytes were resident, of {mebibytes}M");
    let line = |error: usize| format!("{name}\t{}\t{}\t1\n", 22 * error, 22 * error + 21);
    assert!(sandbox.read("out/errors.bed") == (0..errors).map(line).collect::<String>());
}

#[test]
fn dozens_of_clients_that_submit_at_once_keep_within_the_least_memory() {
    let (sandbox, clients) = (Sandbox::new(), 40);
    // Unknown letters fill batches, and leave nothing to count.
    let known = random_letters(&mut fastrand::Rng::with_seed(1), 100);
    sandbox.write("lane.fa", format!(">r\n{known}{}\n", "N".repeat(100_000)).repeat(400));
    let job = format!("count -o out {TEAM} {}", String::from_iter((0..clients).map(|it| format!(" --stream s{it}"))));
    let mebibytes = needed(&sandbox.fail(&format!("{job} --memory 8M")));
    let mut processes = vec![sandbox.start(&format!("{job} --memory {mebibytes}M"))];
    sandbox.wait_for_members("-o out", 3);
    processes.extend((0..clients).map(|it| sandbox.start(&format!("submit -o out --stream s{it} lane.fa"))));
    assert!(crate::common::codes(processes).iter().all(|&code| code == 0));
    assert!(peaks(&sandbox).iter().all(|peak| 3 * peak <= mebibytes << 20), "{:?} of {mebibytes}M", peaks(&sandbox));
}

#[test]
fn two_thousand_lanes_of_mate_pairs_keep_within_the_least_memory() {
    let (sandbox, rng) = (Sandbox::new(), &mut fastrand::Rng::with_seed(1));
    let genome = random_letters(rng, 200_000);
    let turned = crate::common::reverse_complement(&genome);
    let mut list = String::new();
    for lane in 0..2000 {
        let (pairs, distances) = if lane == 0 { (20_000, 250..350) } else { (520, -10_000..-6000) };
        let pair = |number| {
            let start = rng.usize(10_000..199_000);
            let of_mate = genome.len() - start.strict_add_signed(rng.isize(distances.clone())) - 50;
            let record = |letters: &str| format!(">r{number}x\n{}\n", &letters[..50]);
            (record(&genome[start..]), record(&turned[of_mate..]))
        };
        let (firsts, seconds): (String, String) = (0..pairs).map(pair).unzip();
        for (name, text) in [(format!("L{lane}_R1.fa"), firsts), (format!("L{lane}_R2.fa"), seconds)] {
            sandbox.write(&name, text);
            list += &(name + "\n");
        }
    }
    sandbox.write("list", list);
    let mebibytes = needed(&sandbox.fail(&format!("assemble -o out {TEAM} --memory 8M --list list")));
    sandbox.run(&format!("assemble -o out {TEAM} --memory {mebibytes}M --list list"));
    assert!(peaks(&sandbox).iter().all(|peak| 3 * peak <= mebibytes << 20), "{:?} of {mebibytes}M", peaks(&sandbox));
}

/// Short reads of one length contain no others, so all are in the graph. Gives a job of three peers, and their least memory.
fn with_large_graph() -> (Sandbox, &'static str, String) {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    let genome = random_letters(&mut rng, 30_000_000);
    let read = |start: usize| format!(">{start}\n{}\n", &genome[start..start + 2500]);
    sandbox.write("reads.fa", String::from_iter((0..genome.len() - 2500).step_by(160).map(read)));
    let job = "assemble reads.fa --job-name sample -t 1 -o out#";
    let alone = "--peers 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3 --rank 0 --secret-file secret --memory 8M";
    let least = format!("--memory {}M", needed(&sandbox.fail(&format!("{job} {alone}"))));
    (sandbox, job, least)
}

/// See journal/bugs/small-first-host-fails-a-hifi-job.md.
#[test]
#[should_panic = "it has found all overlaps first"]
fn a_graph_that_fits_no_host_is_expected_to_be_refused_too_late() {
    let (sandbox, job, least) = with_large_graph();
    assert_eq!(codes(sandbox.start_peers(&format!("{job} --log debug"), &[&*least; 3])), [1, 1, 1]);
    assert!(!sandbox.logs().contains("enters overlap"), "it has found all overlaps first");
}

#[test]
fn the_graph_of_hifi_reads_goes_to_the_host_with_most_room_and_is_refused_if_none_has_enough() {
    let (sandbox, job, least) = with_large_graph();
    assert_eq!(codes(sandbox.start_peers(job, &[&*least; 3])), [1, 1, 1], "{}", sandbox.logs());
    assert!(sandbox.logs().contains("to lay out the graph"), "{}", sandbox.logs());
    // A retry may work while any host is away, as the third is, which prints only its help.
    let without_third = format!("{least} --gone 2");
    assert_eq!(codes(sandbox.start_peers(job, &[&without_third, &without_third, "--help"])), [75, 75, 0]);
    assert_eq!(codes(sandbox.start_peers(job, &[&least, &least, "--memory 400M"])), [0, 0, 0], "{}", sandbox.logs());
}
