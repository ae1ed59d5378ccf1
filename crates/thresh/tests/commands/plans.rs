//! What `thresh plan` foresees.

use std::fs;

use crate::common::{Sandbox, random_letters};
use crate::memory::needed;
use crate::usage::OPTIONS;

#[test]
fn a_plan_foresees_the_bases_and_the_disk_and_takes_more_nodes_for_less_memory() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--genome-size 1M");
    sandbox.write(
        "all.fq.gz",
        crate::common::gzip(reads.iter().map(|name| sandbox.read(name)).collect::<String>().as_bytes()),
    );
    let plan = |args: &str| {
        sandbox.write("plan.json", sandbox.run(&format!("plan {OPTIONS} --json {args} all.fq.gz")));
        sandbox.json("plan.json")
    };
    let roomy = plan("--memory 1G");
    sandbox.run(&format!("assemble {OPTIONS} --nodes 3 --keep-state --batch-size 1M -o out all.fq.gz"));
    let folders = (0..3).map(|node| fs::read_dir(sandbox.path(&format!("out/state/job-*/node-{node}"))).unwrap());
    let disk = folders.map(|files| files.map(|file| file.unwrap().metadata().unwrap().len()).sum()).max().unwrap();
    for (name, used) in [("bases", sandbox.json("out/run.json")["bases"].as_u64().unwrap()), ("disk_bytes", disk)] {
        assert!(roomy[name].as_u64().unwrap().abs_diff(used) < used / 10, "{name} is {used}: {roomy}");
    }
    assert_eq!(roomy["nodes"], 3);
    let tight = plan(&format!("--memory {}", roomy["memory_bytes"].as_u64().unwrap() - 1));
    assert!(tight["nodes"].as_u64() > Some(3) || tight["disk_bytes"].as_u64() > roomy["disk_bytes"].as_u64());
    assert!(sandbox.fail("plan --memory 1M all.fq.gz").contains("give more --memory"));
}

#[test]
fn the_disk_of_a_plan_has_room_for_the_checkpoints() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile plant --genome-size 300k --coverage 20").join(" ");
    sandbox
        .write("plan.json", sandbox.run(&format!("plan --json --nodes 3 -t 1 --memory 1G --batch-size 64K {reads}")));
    sandbox.run(&format!("assemble --nodes 3 -t 3 --keep-state --batch-size 64K -o out {reads}"));
    let files = (0..3).flat_map(|node| fs::read_dir(sandbox.path(&format!("out/state/job-*/node-{node}"))).unwrap());
    let used = files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() / 3;
    let planned = sandbox.json("plan.json")["disk_bytes"].as_u64().unwrap();
    assert!((used..used * 3 / 2).contains(&planned), "{planned} were planned, and {used} used");
}

#[test]
fn a_plan_counts_a_third_copy_on_each_node_and_on_one_host() {
    let sandbox = Sandbox::new();
    let job =
        format!("-k 21 --min-count 2 --unitigs -t 3 --memory 1G {}", sandbox.simulate("--genome-size 500k").join(" "));
    let plan =
        |copies| -> serde_json::Value { sandbox.run(&format!("plan --json --copies {copies} {job}")).parse().unwrap() };
    let (two, three) = (plan(2), plan(3));
    sandbox.run(&format!("assemble --copies 3 --keep-state --batch-size 1M -o out {job}"));
    let files = (0..3).flat_map(|node| fs::read_dir(sandbox.path(&format!("out/state/job-*/node-{node}"))).unwrap());
    let used: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    for planned in [3 * three["disk_bytes"].as_u64().unwrap(), three["one_host"]["disk_bytes"].as_u64().unwrap()] {
        assert!(planned.abs_diff(used) < used / 10, "{used} were used: {three}");
    }
    assert!(three["sent_bytes"].as_u64() > two["sent_bytes"].as_u64());
}

#[test]
fn a_plan_says_whether_one_host_can_do_the_job_and_what_it_spills() {
    let one_host = |memory: &str| {
        let plan = Sandbox::new().run(&format!("plan --json -t 32 -m {memory} --genome-size 16G --coverage 13"));
        plan.parse::<serde_json::Value>().unwrap()["one_host"].take()
    };
    let (tight, roomy) = (one_host("60G"), one_host("1000G"));
    assert!(
        one_host("2G").is_null() && roomy["spilled_bytes"] == 0 && tight["spilled_bytes"].as_u64() > Some(60 << 30)
    );
    assert!(tight["disk_bytes"].as_u64() > roomy["disk_bytes"].as_u64());
}

#[test]
fn the_least_memory_of_a_plan_is_accepted() {
    let sandbox = Sandbox::new();
    for compression in ["", "--gzip"] {
        let reads = sandbox.simulate(&format!("--genome-size 100k {compression}")).join(" ");
        sandbox.write("plan.json", sandbox.run(&format!("plan {OPTIONS} --json --nodes 1 {reads}")));
        let least = &sandbox.json("plan.json")["least_memory_bytes"];
        sandbox.run(&format!("assemble {OPTIONS} --nodes 1 --memory {least} --force -o out {reads}"));
    }
}

#[test]
fn a_plan_finds_the_coverage_and_foresees_the_bytes_that_are_sent() {
    let mut memory = Vec::new();
    for (simulation, coverage) in [("--profile plant --genome-size 2M", 40.0), ("--genome-size 1M --coverage 80", 80.0)]
    {
        let sandbox = Sandbox::new();
        let reads = sandbox.simulate(simulation).join(" ");
        let plan: serde_json::Value = sandbox.run(&format!("plan --json --nodes 4 -t 1 {reads}")).parse().unwrap();
        sandbox.run(&format!("assemble --nodes 4 -t 4 -o out {reads}"));
        let run = sandbox.json("out/run.json");
        let sent: f64 = run["sent_bytes"].as_object().unwrap().values().map(|bytes| bytes.as_f64().unwrap()).sum();
        assert!((plan["genome"]["coverage"].as_f64().unwrap() / coverage - 1.0).abs() < 0.15, "{plan}");
        assert!((4.0 * plan["sent_bytes"].as_f64().unwrap() / sent - 1.0).abs() < 0.3, "{sent} were sent: {plan}");
        memory.push(plan["memory_bytes"].as_u64());
    }
    assert!(memory[1] < memory[0]);
}

#[test]
fn a_plan_foresees_the_bytes_of_further_rounds() {
    for (profile, options, rounds) in [("haploid", "", 2), ("wheat", "--single", 3)] {
        let sandbox = Sandbox::new();
        let reads = sandbox.simulate(&format!("--profile {profile} --genome-size 2M")).join(" ");
        let plan: serde_json::Value =
            sandbox.run(&format!("plan --json --nodes 4 -t 1 {options} {reads}")).parse().unwrap();
        sandbox.run(&format!("assemble --nodes 4 -t 4 -o out {options} {reads}"));
        let run = sandbox.json("out/run.json");
        let sent: f64 = run["sent_bytes"].as_object().unwrap().values().map(|bytes| bytes.as_f64().unwrap()).sum();
        assert_eq!(run["rounds"].as_array().unwrap().len(), rounds);
        assert!((4.0 * plan["sent_bytes"].as_f64().unwrap() / sent - 1.0).abs() < 0.3, "{sent} were sent: {plan}");
    }
}

#[test]
fn a_plan_from_a_size_and_a_coverage_is_like_that_from_the_reads() {
    let (sandbox, sample) = (Sandbox::new(), "--genome-size 2M --coverage 13 --heterozygosity 0");
    let reads = sandbox.simulate(&format!("--profile plant {sample}")).join(" ");
    let plan =
        |input: &str| -> serde_json::Value { sandbox.run(&format!("plan --json -m 60G {input}")).parse().unwrap() };
    let (without, with) = (plan(sample), plan(&reads));
    for figure in ["bases", "memory_bytes", "least_memory_bytes", "disk_bytes", "sent_bytes"] {
        let ratio = without[figure].as_f64().unwrap() / with[figure].as_f64().unwrap();
        assert!((ratio - 1.0).abs() < 0.15, "{figure}: {without} and {with}");
    }
    assert!(plan("--genome-size 16G --coverage 40x")["nodes"].as_u64() > Some(3));
    for (args, remedy) in [
        ("--genome-size 2M", "--coverage"),
        ("--coverage 13", "--genome-size"),
        ("--genome-size 2M --coverage 0", "positive"),
        ("--genome-size 2M --coverage inf", "too many"),
        ("--genome-size 2M --coverage 13 --heterozygosity 0.5", "0.005"),
        (&format!("{sample} {reads}"), "without reads"),
    ] {
        let output = sandbox.command(&format!("plan {args}")).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(remedy), "{args}");
    }
}

#[test]
fn a_plan_gives_one_host_the_time_of_its_disk_and_of_its_threads() {
    let seconds = |options: &str| {
        let plan = Sandbox::new().run(&format!("plan --json -t 32 --genome-size 16G --coverage 13 {options}"));
        let plan = plan.parse::<serde_json::Value>().unwrap();
        (plan["one_host"]["seconds"].as_f64().unwrap(), plan["cpu_seconds"].as_f64().unwrap() / 32.0)
    };
    let [usual, slow, roomy] = ["-m 60G", "-m 60G --disk-speed 250M", "-m 1000G"].map(|options| seconds(options).0);
    let (fast, of_threads) = seconds("-m 60G --disk-speed 100000M");
    assert!(((slow - of_threads) / (usual - of_threads) - 2.0).abs() < 1e-6 && roomy < usual);
    assert!(((usual - of_threads) / (fast - of_threads) / 200.0 - 1.0).abs() < 1e-6 && fast < roomy);
    assert!(Sandbox::new().fail("plan --genome-size 16G --coverage 13 --disk-speed 0").contains("--disk-speed"));
}

#[test]
fn a_plan_foresees_the_size_of_a_table_and_the_bytes_that_counting_sends() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile plant --genome-size 2M --coverage 20").join(" ");
    for (at, options) in ["", "-k 63", "--min-count 1"].into_iter().enumerate() {
        let plan = sandbox.run(&format!("plan --count --json --nodes 3 -t 1 --memory 1G {options} {reads}"));
        let plan: serde_json::Value = plan.parse().unwrap();
        sandbox.run(&format!("count --nodes 3 -t 3 {options} -o t{at} {reads}"));
        let table =
            ["pre", "suf"].map(|it| fs::metadata(sandbox.path(&format!("t{at}/kmers.kmc_{it}"))).unwrap().len());
        let run = sandbox.json(&format!("t{at}/run.json"));
        let sent: u64 = run["sent_bytes"].as_object().unwrap().values().map(|it| it.as_u64().unwrap()).sum();
        for (name, used) in [("table_bytes", table[0] + table[1]), ("sent_bytes", sent / 3)] {
            assert!(plan[name].as_u64().unwrap().abs_diff(used) < used * 2 / 5, "{name} is {used}: {plan}");
        }
    }
    assert!(sandbox.fail(&format!("plan --count -k 31,63 {reads}")).contains("a table has one k"));
}

fn least_mebibytes(sandbox: &Sandbox, args: &str) -> u64 {
    let plan: serde_json::Value =
        serde_json::from_str(&sandbox.run(&format!("plan --json --memory 4G {args}"))).unwrap();
    plan["least_memory_bytes"].as_u64().unwrap().div_ceil(1 << 20)
}

#[test]
fn the_least_memory_of_a_plan_with_a_relative_and_hi_c_is_accepted() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    sandbox.run("simulate -t 2 -o . --profile plant --ploidy 1 --genome-size 200k --hic 100");
    sandbox.write("relative.fa", format!(">chr1\n{}\n", random_letters(&mut rng, 12_000_000)));
    let job = "L1_R1.fq L1_R2.fq --hic hic_R1.fq,hic_R2.fq --relative relative.fa --nodes 1 -t 1";
    let (planned, asked) =
        (least_mebibytes(&sandbox, job), needed(&sandbox.fail(&format!("assemble -o out -m 8M {job}"))));
    assert!((asked..=asked + 2).contains(&planned), "{planned}M are planned, and {asked}M asked for");
}

/// Reads of one length contain no others, so all are in the graph, which takes 144 bytes for each.
#[test]
fn a_plan_has_room_for_the_graph_of_short_and_even_hifi_reads() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    let genome = random_letters(&mut rng, 4_000_000);
    let mut least_with = |lengths: std::ops::RangeInclusive<usize>| {
        let mut read = || &genome[rng.usize(..genome.len() - 5000)..][..rng.usize(lengths.clone())];
        sandbox.write("reads.fa", String::from_iter((0..40_000).map(|number| format!(">{number}\n{}\n", read()))));
        least_mebibytes(&sandbox, "reads.fa --nodes 3 -t 1 --heterozygosity 0")
    };
    let (even, uneven) = (least_with(3000..=3000), least_with(1000..=5000));
    assert!((4..=8).contains(&(even - uneven)), "{even}M and {uneven}M");
}
