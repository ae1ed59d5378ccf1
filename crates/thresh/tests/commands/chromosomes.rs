//! `--hic`, `--relative` and `thresh scaffold` give the chromosomes of a simulated plant, whatever the nodes and the memory.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::common::{Sandbox, codes, gzip, reverse_complement};
use crate::memory::needed;

const HIC: &str = "--hic reads/hic_R1.fq,reads/hic_R2.fq";
const RELATIVE: &str = "--relative reads/relative.fa";

fn simulate(sandbox: &Sandbox, folder: &str, more: &str) {
    let genome = "--profile plant --heterozygosity 0 --organelles 0 --chromosomes 2 --relative 0.005";
    sandbox.run(&format!("simulate -t 2 -o {folder} {genome} {more}"));
}

fn records(text: &str) -> Vec<(&str, String)> {
    let records = text.split('>').skip(1).map(|record| record.split_once('\n').unwrap());
    records.map(|(header, letters)| (header.split(' ').next().unwrap(), letters.replace('\n', ""))).collect()
}

/// Cuts the chromosomes into contigs of one length, of which every third is reversed, and writes those out of order.
fn write_contigs(sandbox: &Sandbox, len: usize) {
    let (genome, mut contigs) = (sandbox.read("reads/genome.fa"), Vec::new());
    for (name, letters) in records(&genome).iter().filter(|it| it.0.starts_with("chr")) {
        for (number, contig) in letters.as_bytes().chunks(len).map(|it| str::from_utf8(it).unwrap()).enumerate() {
            let contig = if number % 3 == 0 { reverse_complement(contig) } else { contig.to_owned() };
            contigs.push(format!(">{name}/{number}\n{contig}\n"));
        }
    }
    fastrand::Rng::with_seed(1).shuffle(&mut contigs);
    sandbox.write("contigs.fa", contigs.concat());
}

/// Checks that each of the six chromosomes is one scaffold of such contigs, and gives their names.
fn assert_chromosomes(sandbox: &Sandbox, out: &str) -> Vec<String> {
    let agp = sandbox.read(&format!("{out}/scaffolds.agp"));
    let lines = Vec::from_iter(agp.lines().skip(1).map(|it| Vec::from_iter(it.split('\t'))).filter(|it| it[4] == "W"));
    let scaffolds = Vec::from_iter(lines.chunk_by(|one, next| one[0] == next[0]).filter(|it| it.len() > 1));
    assert!(scaffolds.len() == 6 && 100 * scaffolds.concat().len() >= 95 * lines.len(), "{agp}");
    for scaffold in &scaffolds {
        let origins = scaffold.iter().map(|line| line[5].split_once('/').unwrap());
        let (names, numbers): (BTreeSet<_>, Vec<_>) = origins.map(|it| (it.0, it.1.parse::<i32>().unwrap())).unzip();
        assert!(names.len() == 1 && (numbers.is_sorted() || numbers.iter().rev().is_sorted()), "{scaffold:?}");
    }
    scaffolds.iter().map(|it| it[0][0].to_owned()).collect()
}

fn assert_same_scaffolds(sandbox: &Sandbox, found: &str, expected: &str) {
    for name in ["scaffolds.fa", "scaffolds.agp", "doubts.tsv"] {
        assert!(
            sandbox.read(&format!("{found}/{name}")) == sandbox.read(&format!("{expected}/{name}")),
            "{name} in {found}"
        );
    }
}

#[test]
fn an_assembly_gets_the_chromosomes_of_the_reference_and_keeps_its_contigs() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "reads", "--genome-size 1500k --coverage 30 --hic 25");
    let reads = "reads/L1_R1.fq reads/L1_R2.fq";
    sandbox.run(&format!("assemble -t 4 -o plain {reads}"));
    for (number, (evidence, cluster)) in
        [(HIC, "--nodes 3 --batch-size 300K"), (RELATIVE, "--nodes 2"), (&format!("{HIC} {RELATIVE}"), "--nodes 1")]
            .iter()
            .enumerate()
    {
        let [out, expected, again] = ["out", "expected", "again"].map(|it| format!("{it}{number}"));
        sandbox.run(&format!("reference -t 4 -o {expected} {reads} {evidence}"));
        sandbox.run(&format!("assemble -t 4 {cluster} -o {out} {evidence} {reads}"));
        sandbox.assert_same(&out, &expected, evidence);
        assert_same_scaffolds(&sandbox, &out, &expected);
        assert!(sandbox.read(&format!("{out}/contigs.fa")) == sandbox.read("plain/contigs.fa"));
        sandbox.run(&format!("check -o {out} {evidence} {reads}"));
        sandbox.fail(&format!("check -o {out} {reads}"));

        sandbox.run(&format!("scaffold -t 4 --nodes 2 --assembly plain/contigs.fa --prefix ctg -o {again} {evidence}"));
        assert_same_scaffolds(&sandbox, &again, &expected);
        let run = sandbox.json(&format!("{out}/run.json"));
        assert_eq!(run["warnings"], sandbox.json("plain/run.json")["warnings"]);
        assert!(run["scaffold_n50"].as_u64() > Some(150_000), "{}", run["chromosomes"]);
    }
}

#[test]
fn hifi_reads_and_hic_become_chromosomes_in_one_command() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "reads", "--genome-size 1500k --coverage 0 --long-reads hifi --long-coverage 12 --hic 25");
    sandbox.run(&format!("reference -t 4 -o expected reads/long.fq {HIC} --contacts"));
    sandbox.run(&format!("assemble -t 4 --nodes 3 -o out reads/long.fq {HIC} --contacts"));
    assert!(sandbox.read("out/contacts.pairs") == sandbox.read("expected/contacts.pairs"));
    let report = sandbox.read("out/report.html");
    assert!(report.contains("Contact map") && report.contains("Weak joins") && report.contains("Peak memory"));
    assert!(!report.contains("Unlike relative") && !report.contains("Table inserts"));
    sandbox.run(&format!("check -o out reads/long.fq {HIC} --contacts"));
    assert!(sandbox.fail(&format!("check -o out reads/long.fq {HIC}")).contains("contacts"));
    sandbox.assert_same("out", "expected", HIC);
    assert_same_scaffolds(&sandbox, "out", "expected");
    let run = sandbox.json("out/run.json");
    assert!(run["hifi"].is_object() && run["chromosomes"]["ordered_by"] == "hic", "{run}");
}

#[test]
fn scaffolds_in_parts_and_a_file_in_slices_are_read_as_a_whole_file_is() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "reads", "--genome-size 4M --coverage 0");
    write_contigs(&sandbox, 50_000);
    sandbox.run(&format!("scaffold -t 3 --nodes 1 --assembly contigs.fa {RELATIVE} -o whole"));
    sandbox.run(&format!("scaffold -t 3 --nodes 3 --parts --assembly contigs.fa {RELATIVE} -o parts"));
    sandbox.write("packed.fa.gz", gzip(sandbox.read("whole/scaffolds.fa").as_bytes()));
    let job = "scaffold -t 4 --nodes 2 --batch-size 16K --assembly contigs.fa --prefix again --relative";
    sandbox.run(&format!("{job} packed.fa.gz -o expected"));
    for folder in ["whole", "parts"] {
        sandbox.run(&format!("{job} {folder}/scaffolds.fa -o along-{folder}"));
        assert_same_scaffolds(&sandbox, &format!("along-{folder}"), "expected");
    }
    assert!(sandbox.json("expected/run.json")["chromosomes"]["joins"].as_u64() > Some(70));
}

#[test]
fn a_plan_counts_hic_and_a_relative_but_not_as_coverage() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "reads", "--genome-size 600k --coverage 20 --hic 20");
    let plan = |more: &str| -> Value {
        let words = format!("plan -t 2 -m 2G --nodes 3 --json --genome-size 600k reads/L1_R1.fq reads/L1_R2.fq {more}");
        serde_json::from_slice(&sandbox.command(&words).output().unwrap().stdout).unwrap()
    };
    let (plain, with_hic, along) = (plan(""), plan(HIC), plan(RELATIVE));
    for (plan, name) in [&with_hic, &along].into_iter().flat_map(|it| [(it, "cpu_seconds"), (it, "sent_bytes")]) {
        assert!(plan[name].as_f64() > plain[name].as_f64() && plan["genome"] == plain["genome"], "{plan} {plain}");
    }
    assert!(with_hic["least_memory_bytes"].as_u64() > plain["least_memory_bytes"].as_u64());
}

#[test]
fn only_one_host_needs_to_name_the_hic() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "reads", "--genome-size 600k --coverage 0 --long-reads hifi --long-coverage 12 --hic 25");
    thresh_transport::Secret::load_or_create(&sandbox.path("secret")).unwrap();
    let job = format!("assemble -t 1 -m 1G --job-name j --state-dir state# -o out {RELATIVE} --contacts");
    assert_eq!(codes(sandbox.start_peers(&job, &["reads/long.fq", "", HIC])), [0; 3], "{}", sandbox.logs());
    sandbox.run(&format!("reference -t 4 -o expected reads/long.fq {HIC} {RELATIVE}"));
    assert_same_scaffolds(&sandbox, "out", "expected");
    assert!(sandbox.fail(&format!("assemble -o alone reads/long.fq {RELATIVE} --contacts")).contains("needs --hic"));

    sandbox.run(&format!("scaffold -t 2 --assembly out/contigs.fa {HIC} -o on-one"));
    let job =
        |name| format!("scaffold -t 1 -m 1G --job-name {name} --state-dir state# --assembly out/contigs.fa -o {name}");
    assert_eq!(codes(sandbox.start_peers(&job("some"), &["", HIC, ""])), [0; 3], "{}", sandbox.logs());
    assert_same_scaffolds(&sandbox, "some", "on-one");
    assert!(!codes(sandbox.start_peers(&job("none"), &["", "", ""])).contains(&0));
    assert!(sandbox.logs().contains("no host has given --hic"), "{}", sandbox.logs());
}

#[test]
fn any_contigs_become_the_true_chromosomes_within_the_least_memory() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "reads", "--genome-size 12M --coverage 0 --hic 15");
    write_contigs(&sandbox, 100_000);
    sandbox.write("contigs.fa.gz", gzip(sandbox.read("contigs.fa").as_bytes()));
    let job = format!("scaffold --assembly contigs.fa.gz {HIC} {RELATIVE} --nodes 3 --threads 3");
    let mebibytes = needed(&sandbox.fail(&format!("{job} -o tight --memory 8M")));
    sandbox.run(&format!("{job} -o tight --memory {mebibytes}M"));
    let run = sandbox.json("tight/run.json");
    let figures = |name| run["per_node"].as_array().unwrap().iter().map(move |node| node[name].as_u64().unwrap());
    assert!(figures("peak_rss_bytes").all(|peak| 3 * peak <= mebibytes << 20), "{} of {mebibytes}M", run["per_node"]);
    assert!(figures("spilled_bytes").sum::<u64>() > 0 && run["warnings"] == json!([]));

    let relative = sandbox.read("reads/relative.fa");
    let names = BTreeSet::from_iter(records(&relative).into_iter().map(|it| it.0.to_owned()));
    assert!(assert_chromosomes(&sandbox, "tight").iter().all(|name| names.contains(name)));
    sandbox.run(&format!("scaffold --assembly contigs.fa {HIC} {RELATIVE} --nodes 1 -t 4 -o ample"));
    assert_same_scaffolds(&sandbox, "tight", "ample");
    let fasta = sandbox.read("ample/scaffolds.fa");
    let sizes = String::from_iter(records(&fasta).iter().map(|(name, letters)| format!("{name}\t{}\n", letters.len())));
    assert_eq!(sandbox.read("ample/scaffolds.sizes"), sizes);
}

#[test]
fn contacts_of_deep_hic_are_written_within_the_least_memory() {
    const BASES: usize = 2_000_000;
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    let genome = String::from_iter((0..BASES).map(|_| ['A', 'C', 'G', 'T'][rng.usize(..4)]));
    sandbox.write("contigs.fa", format!(">whole\n{genome}\n"));
    let mut mates = [String::new(), String::new()];
    for pair in 0..2_000_000 {
        let first = rng.usize(..BASES - 10_000);
        let second = if pair % 20 == 0 { first + rng.usize(1000..9000) } else { rng.usize(..BASES - 40) };
        for (text, at) in mates.iter_mut().zip([first, second]) {
            text.extend([">r\n", &genome[at..at + 40], "\n"]);
        }
    }
    sandbox.write("1.fa", &mates[0]);
    sandbox.write("2.fa", &mates[1]);
    let job = "scaffold --assembly contigs.fa --hic 1.fa,2.fa --contacts --nodes 1 --threads 3 -o out";
    let mebibytes = needed(&sandbox.fail(&format!("{job} --memory 8M")));
    sandbox.run(&format!("{job} --memory {mebibytes}M"));
    let run = sandbox.json("out/run.json");
    assert!(run["chromosomes"]["contacts"].as_u64() > Some(1_500_000), "{}", run["chromosomes"]);
    assert!(
        run["per_node"][0]["peak_rss_bytes"].as_u64() <= Some(mebibytes << 20),
        "{} of {mebibytes}M",
        run["per_node"]
    );
}

#[test]
fn evidence_of_another_sample_gives_a_message_and_no_chromosomes() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "reads", "--genome-size 600k --coverage 30 --hic 10");
    simulate(&sandbox, "other", "--genome-size 600k --coverage 0 --hic 10 --seed 2");
    let reads = "reads/L1_R1.fq reads/L1_R2.fq";
    sandbox.run(&format!("assemble -t 4 -o plain {reads}"));
    for (evidence, words) in [
        ("--hic other/hic_R1.fq,other/hic_R2.fq", "same sample"),
        ("--hic reads/L1_R1.fq,reads/L1_R2.fq", "side by side"),
        ("--relative other/relative.fa", "same species"),
    ] {
        let out = words.replace(' ', "-");
        let complaint = sandbox.fail(&format!("scaffold -t 4 --assembly plain/contigs.fa {evidence} -o {out}"));
        assert!(complaint.contains(words) && !sandbox.path(&format!("{out}/scaffolds.fa")).exists(), "{complaint}");
    }
    sandbox.run(&format!(
        "assemble -t 4 -o out {reads} --hic other/hic_R1.fq,other/hic_R2.fq --relative other/relative.fa"
    ));
    sandbox.assert_same("out", "plain", "the scaffolds are those of the pairs");
    let run = sandbox.json("out/run.json");
    let codes = run["warning_codes"].as_array().unwrap();
    assert!(codes.ends_with(&[json!("unused-hic"), json!("distant-relative")]), "{codes:?}");
    assert!(run["chromosomes"]["ordered_by"] == Value::Null && !sandbox.path("out/doubts.tsv").exists());
}

#[test]
fn a_result_is_kept_until_it_is_forced_and_knows_its_files() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "reads", "--genome-size 600k --coverage 0");
    write_contigs(&sandbox, 10_000);
    let job = format!("--assembly contigs.fa {RELATIVE} -o out");
    sandbox.run(&format!("scaffold -t 2 {job}"));
    sandbox.run(&format!("check {job}"));
    let report = sandbox.read("out/report.html");
    assert!(report.contains("may not be this sample") && report.contains("Unlike relative"));
    assert!(sandbox.fail(&format!("scaffold -t 2 {job}")).contains("--force"));
    let replacing = format!("scaffold -t 2 --force --assembly out/scaffolds.fa {RELATIVE} -o out");
    assert!(sandbox.fail(&replacing).contains("would be replaced"));
    assert!(sandbox.fail("assemble -t 2 --force -o out contigs.fa").contains("never replaces"));

    sandbox.write("reads/relative.fa", sandbox.read("reads/relative.fa").replace(">chr", ">LG"));
    assert!(sandbox.fail(&format!("check {job}")).contains("has been changed"));
    sandbox.run(&format!("scaffold -t 2 --force {job}"));
    assert!(sandbox.read("out/scaffolds.fa").starts_with(">LG"));

    sandbox.write("twice.fa", sandbox.read("contigs.fa").repeat(2));
    assert!(
        sandbox
            .fail(&format!("scaffold -t 2 --assembly twice.fa {RELATIVE} -o twice"))
            .contains("several sequences named")
    );
    assert!(sandbox.fail("scaffold --assembly contigs.fa -o neither").contains("--hic"));
}
