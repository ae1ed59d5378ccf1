//! Accurate long reads are assembled alone, into the contigs of the reference.

use serde_json::json;
use thresh_simulate::Score;

use crate::common::Sandbox;
use crate::common::alignments::samtools;

fn plant(options: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.run(&format!("simulate -t 2 -o . --profile plant --coverage 0.1 {options}"));
    sandbox
}

fn score(sandbox: &Sandbox) -> Score {
    Score::of_files(&sandbox.path("out/contigs.fa"), &sandbox.path("genome.fa")).unwrap()
}

#[test]
fn an_inbred_hexaploid_becomes_its_chromosomes_and_is_reported() {
    let sandbox = plant("--genome-size 3M --heterozygosity 0 --long-reads hifi --long-coverage 25");
    let log = sandbox.run("assemble -t 4 --nodes 2 -o out long.fq");
    let (run, score) = (sandbox.json("out/run.json"), score(&sandbox));
    println!("{log}{score}");
    assert!(run["contigs"].as_u64() <= Some(5) && run["n50"].as_u64() > Some(900_000), "{}", run["n50"]);
    let covered = score.covered_bases as f64;
    assert!(score.cuts <= 9 && covered > 0.97 * score.genome_bases as f64 && (score.bases as f64) < 1.01 * covered);
    assert!((run["hifi"]["coverage"].as_f64().unwrap() - 25.0).abs() < 2.0, "{}", run["hifi"]);
    assert_eq!(
        (&run["warnings"], &run["rounds"], &run["libraries"][0]["kind"]),
        (&json!([]), &json!([]), &json!("long"))
    );
    let plan = sandbox.command("plan --json --nodes 2 --memory 4G long.fq").output().unwrap().stdout;
    let planned = serde_json::from_slice::<serde_json::Value>(&plan).unwrap()["sent_bytes"].as_f64().unwrap();
    let sent: f64 = run["sent_bytes"].as_object().unwrap().values().map(|it| it.as_f64().unwrap()).sum();
    assert!((0.6..1.5).contains(&(sent / 2.0 / planned)), "{sent} were sent by both, and {planned} planned for each");
    assert!(sandbox.read("out/report.html").contains("Spectrum of the seeds"));
}

#[test]
fn one_haplotype_is_in_the_contigs_and_the_other_in_the_alternates() {
    for heterozygosity in [0.001, 0.01] {
        let sandbox = plant(&format!(
            "--genome-size 1500k --heterozygosity {heterozygosity} --long-reads hifi --long-coverage 36"
        ));
        sandbox.run("assemble -t 3 --nodes 3 -o out long.fq");
        let (run, score) = (sandbox.json("out/run.json"), score(&sandbox));
        let share = |field: &str| run[field].as_f64().unwrap() / 1.5e6;
        println!("{score}, {} of alternates", share("alternate_bases"));
        assert!(score.covered_bases as f64 > 1.47e6 && share("contig_bases") < 1.02 && share("alternate_bases") > 0.8);
        sandbox.run("assemble -t 3 --haplotypes keep -o both long.fq");
        assert!(sandbox.json("both/run.json")["contig_bases"].as_f64() > Some(2.7e6));
    }
}

#[test]
fn a_short_draft_is_not_purged_for_overlapping_its_neighbour() {
    let genome = "--ploidy 1 --transposons 0 --satellites 0 --organelles 0 --genome-size 3M";
    let sandbox = plant(&format!("{genome} --long-reads hifi --long-coverage 30 --heterozygosity 0.0003 --seed 2"));
    sandbox.run("assemble -t 3 --nodes 2 -o out long.fq");
    let run = sandbox.json("out/run.json");
    let (contigs, bases) = (run["contigs"].as_u64().unwrap(), run["contig_bases"].as_u64().unwrap());
    assert!(contigs == 1 && bases.abs_diff(3_000_000) < 5000, "{bases} bases in {contigs} contigs");
}

#[test]
fn close_subgenomes_of_a_nearly_inbred_sample_are_both_in_the_contigs() {
    let sandbox = Sandbox::new();
    let genome = "--profile cereal --genome-size 3M --ploidy 2 --divergence 0.002 --heterozygosity 0.0001 --seed 775";
    sandbox.run(&format!("simulate {genome} --coverage 0.1 --long-reads hifi --long-coverage 30 -o ."));
    sandbox.run("assemble -t 3 --nodes 2 -o out long.fq");
    let bases = sandbox.json("out/run.json")["contig_bases"].as_u64().unwrap();
    assert!(bases.abs_diff(3_000_000) < 150_000, "{bases}");
}

#[test]
fn deep_organelles_are_one_circle_each_and_telomeres_are_counted() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate -t 2 -o . --profile cereal --ploidy 1 --genome-size 4M --organelles 0.3 --coverage 0 --long-reads hifi --long-coverage 25");
    sandbox.run("assemble -t 4 --nodes 2 -o out long.fq");
    sandbox.run("reference -t 4 -o expected long.fq");
    sandbox.assert_same("out", "expected", "a cereal");
    let (table, hifi) = (sandbox.read("out/contigs.tsv"), &sandbox.json("out/run.json")["hifi"]);
    assert_eq!((table.matches("organelle").count(), table.matches("yes\torganelle").count()), (2, 2), "{table}");
    let count = |field: &str| hifi[field].as_u64().unwrap();
    assert_eq!(count("contigs_with_one_telomere") + 2 * count("contigs_with_two_telomeres"), 2, "{hifi}");
}

#[test]
fn any_team_order_and_format_gives_the_reference() {
    let sandbox = plant("--genome-size 900k --seed 2 --long-reads hifi --long-coverage 30");
    sandbox.run("reference -t 4 --gfa -o expected long.fq");
    let text = sandbox.read("long.fq");
    let reads =
        Vec::from_iter(text.lines().rev().skip(2).step_by(4).enumerate().map(|(name, it)| format!(">{name}\n{it}\n")));
    sandbox.write("one.fa", reads[..100].concat());
    sandbox.write("two.fa", reads[100..].concat());
    samtools(&sandbox.path(""), "import -0 long.fq -o long.bam");
    for job in [
        "--nodes 1 -t 1 long.fq",
        "--nodes 5 -t 5 --batch-size 300K --long-reads two.fa,one.fa",
        "--nodes 2 -t 2 --long-reads one.fa two.fa",
        "--nodes 3 -t 6 one.fa two.fa",
        "--nodes 2 -t 2 --no-trim long.bam",
    ] {
        sandbox.run(&format!("assemble --force --gfa -o out {job}"));
        sandbox.assert_same("out", "expected", job);
    }
    sandbox.run("reference -t 4 --force --gfa -o expected --long-reads two.fa one.fa");
    sandbox.assert_same("out", "expected", "the reference of a glob");
    assert_eq!(
        sandbox.read("out/graph.gfa").matches("\nP\t").count(),
        sandbox.read("out/contigs.fa").matches('>').count()
    );
}

#[test]
fn a_sample_that_is_far_too_deep_is_thinned_and_then_ordered_by_a_relative() {
    let sandbox =
        plant("--ploidy 1 --genome-size 150k --heterozygosity 0 --relative 0.01 --long-reads hifi --long-coverage 400");
    sandbox.run("assemble -t 3 --nodes 3 -o out long.fq --relative relative.fa");
    sandbox.run("reference -t 3 -o expected long.fq --relative relative.fa");
    sandbox.assert_same("out", "expected", "with a relative");
    let (run, score) = (sandbox.json("out/run.json"), score(&sandbox));
    assert!(run["contigs"] == 1 && score.cuts == 0 && score.covered_bases > 140_000, "{score}");
    let figure = |name: &str| run["hifi"][name].as_f64().unwrap();
    assert!(
        figure("coverage") > 300.0 && 4.0 * figure("corrected_reads") < figure("distinct_reads"),
        "{}",
        run["hifi"]
    );
    assert!(sandbox.path("out/scaffolds.fa").exists());
}

#[test]
fn deep_reads_of_the_same_genome_take_the_place_of_short_ones() {
    let sample = |options: &str| {
        let sandbox = Sandbox::new();
        sandbox.run(&format!(
            "simulate -t 2 -o . --profile plant --heterozygosity 0 --organelles 0 --genome-size 300k --coverage 20 --long-reads hifi {options}"
        ));
        sandbox
    };
    let (sandbox, thin, foreign) =
        (sample("--long-coverage 20"), sample("--long-coverage 7"), sample("--long-coverage 20 --seed 2"));
    let run = |long: &str| {
        let job = sandbox
            .command(&format!("assemble -t 3 --nodes 3 --force -o out L1_R1.fq L1_R2.fq {long}"))
            .output()
            .unwrap();
        let log = String::from_utf8(job.stderr).unwrap();
        assert!(job.status.success(), "{log}");
        sandbox.run(&format!("reference -t 3 --force -o expected L1_R1.fq L1_R2.fq {long}"));
        sandbox.assert_same("out", "expected", long);
        let unused = sandbox.json("out/run.json")["hifi"]["unused_short_bases"].as_u64();
        assert_eq!(log.contains("were not used, since long reads"), unused.is_some(), "{log}");
        unused.is_some_and(|bases| bases > 5_000_000)
    };
    sandbox.run("assemble -t 3 -o alone long.fq");
    for long in ["--long-reads long.fq", "long.fq"] {
        assert!(run(long));
        for name in ["contigs.fa", "contigs.tsv", "spectrum.tsv"] {
            assert_eq!(sandbox.read(&format!("out/{name}")), sandbox.read(&format!("alone/{name}")), "{long}: {name}");
        }
    }
    assert!(!run("-k 63 --long-reads long.fq"));
    [thin, foreign]
        .iter()
        .for_each(|other| assert!(!run(&format!("--long-reads {}", other.path("long.fq").display()))));
}

#[test]
fn a_plan_without_reads_is_like_one_with_them() {
    let sandbox = plant("--genome-size 2M --heterozygosity 0 --long-reads hifi --long-coverage 25");
    let [with, without] = ["long.fq", "--genome-size 2M --coverage 25 --hifi"].map(|reads| {
        let plan = sandbox.command(&format!("plan --json --nodes 2 --memory 4G {reads}")).output().unwrap().stdout;
        serde_json::from_slice::<serde_json::Value>(&plan).unwrap()
    });
    for field in ["sent_bytes", "cpu_seconds", "memory_bytes"] {
        let ratio = with[field].as_f64().unwrap() / without[field].as_f64().unwrap();
        assert!((0.8..1.25).contains(&ratio), "{field}: {ratio}");
    }
}

#[test]
fn noisy_reads_beside_accurate_ones_do_no_harm() {
    let genome = "--genome-size 900k --heterozygosity 0 --long-coverage 20 --long-reads";
    let (sandbox, noisy) = (plant(&format!("{genome} hifi")), plant(&format!("{genome} nanopore")));
    sandbox.run(&format!("assemble -t 3 --nodes 2 -o out long.fq --long-reads {}", noisy.path("long.fq").display()));
    let score = score(&sandbox);
    assert!(score.contigs == 3 && score.cuts <= 5 && score.covered_bases > 880_000, "{score}");
}

#[test]
fn reads_with_one_error_in_a_hundred_are_refused_too() {
    let sandbox =
        plant("--genome-size 600k --heterozygosity 0 --long-reads nanopore --long-error-rate 0.01 --long-coverage 30");
    assert!(sandbox.fail("assemble -t 2 -o out long.fq").contains("too noisy or too few to be assembled alone"));
}

#[test]
fn noisy_reads_are_refused_with_the_reason() {
    let sandbox = plant("--genome-size 300k --long-reads nanopore --long-coverage 30");
    for command in ["assemble --nodes 2", "reference"] {
        let complaint = sandbox.fail(&format!("{command} -t 2 -o out long.fq"));
        assert!(complaint.contains("too noisy or too few to be assembled alone"), "{complaint}");
        assert!(!sandbox.path("out/contigs.fa").exists());
    }
}

#[test]
fn reads_that_are_given_twice_do_not_hide_low_coverage() {
    let sandbox = plant("--ploidy 1 --genome-size 600k --heterozygosity 0 --long-reads hifi --long-coverage 8");
    let reads = sandbox.read("long.fq");
    let twice = reads.lines().skip(1).step_by(4).flat_map(|it| [it, it]).enumerate();
    sandbox.write("twice.fa", String::from_iter(twice.map(|(name, it)| format!(">{name}\n{it}\n"))));
    sandbox.run("assemble -t 2 --nodes 2 -o out twice.fa");
    let run = sandbox.json("out/run.json");
    assert!((run["hifi"]["coverage"].as_f64().unwrap() - 8.0).abs() < 1.0, "{}", run["hifi"]);
    assert_eq!(run["warning_codes"], json!(["low-coverage"]));
}

/// This is open: see `journal/bugs/evaluate-takes-miscounted-runs-of-hifi-reads-for-missing-sequence.md`.
#[test]
#[should_panic = "the true genome lacks"]
fn the_true_genome_is_expected_to_lack_sequence_by_its_hifi_reads() {
    let sandbox = Sandbox::new();
    let genome = "--profile cereal --genome-size 2M --organelles 0 --families-per-mb 1 --satellites 0.125";
    sandbox.run(&format!("simulate -t 2 {genome} --coverage 0 --long-reads hifi --long-coverage 30 -o ."));
    sandbox.run("evaluate -t 2 --assembly genome.fa -o out long.fq");
    let run = sandbox.json("out/run.json");
    let amounts = ["estimated_kmers_without_errors", "estimated_kmers"].map(|it| run[it]["missing"].as_u64());
    let missing = amounts[0].or(amounts[1]).unwrap();
    assert!(missing < 2000, "the true genome lacks {missing} bases");
}
