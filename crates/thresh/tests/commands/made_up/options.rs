//! `--min-contig-len` filters only what is written, every stage obeys `--haplotypes`, and `--genome-size` does what the log says.

use serde_json::json;

use super::{Sample, both_strands, kmers, share_found};
use crate::common::Sandbox;

#[test]
fn the_least_length_waits_until_long_reads_have_joined_the_contigs() {
    let mut sample = Sample::new(1);
    let repeat = sample.random(1000);
    let (genome, short) = (Vec::from_iter((0..20).map(|_| sample.random(3000))).join(&repeat), sample.random(3000));
    [&genome, &short].into_iter().for_each(|it| sample.read(it, 30));
    let reads = sample.long_reads(&genome, 10_000, 10);
    sample.write_long_reads(&reads);
    for options in ["--long-reads long.fa", "--long-reads long.fa --single"] {
        sample.assemble(&format!("{options} --keep-state"));
        let mut expected = sample.sequences("out/contigs.fa");
        expected.retain(|it| it.len() >= 8000);
        let options = format!("{options} --min-contig-len 8000");
        let run = sample.assemble_like_reference(&options);
        assert!(run["long_reads"].is_object(), "{options}");
        assert!(!expected.is_empty() && sample.sequences("out/contigs.fa") == expected, "{options}");
    }

    let (long, foreign) = (sample.random(20_000), sample.random(20_000));
    sample.read(&long, 30);
    sample.write_long_reads(&[foreign]);
    let run = sample.assemble_like_reference("--long-reads long.fa --min-contig-len 8000");
    assert!(run["long_reads"]["used"] == false && run["contigs"] == 1, "{}", run["contigs"]);
}

/// The 31 bases around each allele of two haplotypes that differ only by substitutions, except near their ends.
fn alleles(haplotypes: &[String; 2]) -> Vec<String> {
    let sites = (1000..haplotypes[0].len() - 1000).filter(|&at| haplotypes[0][at..=at] != haplotypes[1][at..=at]);
    Vec::from_iter(sites.flat_map(|at| haplotypes.each_ref().map(|it| it[at - 15..at + 16].to_owned())))
}

#[test]
fn both_alleles_are_kept_on_request_with_long_reads_or_without() {
    for (seed, spacing) in [(1, 1000), (2, 500), (3, 200)] {
        let (mut sample, mut reads) = (Sample::new(seed), Vec::new());
        let one = sample.random(150_000);
        let haplotypes = [sample.mutated(&one, spacing), one];
        for haplotype in &haplotypes {
            sample.read(haplotype, 20);
            reads.extend(sample.long_reads(haplotype, 15_000, 3));
        }
        sample.write_long_reads(&reads);
        for options in ["", "--long-reads long.fa"] {
            sample.assemble_seed(seed, &format!("--haplotypes keep {options}"));
            let found = share_found(&alleles(&haplotypes), &sample.sequences("out/contigs.fa"));
            assert!(found > 0.98, "{spacing} {options}: {found}");
        }
    }
}

#[test]
fn most_alleles_that_are_read_thinly_are_lengthened_to_contigs() {
    for seed in 1..=3 {
        let mut sample = Sample::new(seed);
        let one = sample.random(150_000);
        let haplotypes = [sample.mutated(&one, 500), one];
        haplotypes.iter().for_each(|haplotype| sample.read(haplotype, 9));
        sample.assemble_seed(seed, "--haplotypes keep --gfa");
        let contigs = sample.sequences("out/contigs.fa");
        let (found, right) = (share_found(&alleles(&haplotypes), &contigs), share_found(&contigs, &haplotypes));
        assert!(found > 0.88 && right > 0.99, "{seed}: {found} and {right}");
    }
}

#[test]
fn alleles_that_are_read_thinly_do_not_lower_k() {
    for seed in 1..=3 {
        let mut sample = Sample::new(seed);
        let one = sample.random(200_000);
        [sample.mutated(&one, 125), one].iter().for_each(|haplotype| sample.read(haplotype, 8));
        let [kept, collapsed] = ["keep", "collapse"].map(|it| {
            sample.assemble(&format!("--haplotypes {it}"))["rounds"].as_array().unwrap().last().unwrap()["k"].clone()
        });
        assert!(!kept.is_null() && kept == collapsed, "{seed}: {kept} against {collapsed}");
    }
}

#[test]
fn a_given_size_changes_the_contigs_only_if_it_is_said_to_fit_and_a_rough_one_draws_no_advice() {
    for seed in 1..=2 {
        let sandbox = Sandbox::new();
        let reads = sandbox.simulate(&format!("--profile plant --genome-size 1500k --seed {seed}")).join(" ");
        let assemble = |out: &str, options: &str| {
            sandbox.run(&format!("assemble --nodes 1 -t 3 --force -o {out} {options} {reads}"));
            sandbox.json(&format!("{out}/run.json"))
        };
        let estimate = assemble("plain", "")["estimated_genome_size"].as_u64().unwrap();
        assert_eq!(assemble("out", "--genome-size 500k")["warning_codes"], json!(["unlikely-genome-size"]));
        sandbox.assert_same("out", "plain", "the size of one subgenome");
        assert_eq!(assemble("out", "--genome-size 1200k")["warnings"], json!([]));
        assert!(sandbox.read("out/thresh_mqc.json").contains("Given genome size"));
        let offered = assemble("out", &format!("--genome-size {}", 2 * estimate))["warnings"].to_string();
        assert!(!offered.contains("--genome-size"), "{offered}");
    }
}

#[test]
fn long_reads_add_nothing_to_the_size_that_a_plan_names() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate -t 2 -o reads --profile plant --genome-size 2M --coverage 5 --long-reads hifi");
    let [with, without] = ["--long-reads reads/long.fq", ""].map(|option| {
        let plan = sandbox.run(&format!("plan --genome-size 2M reads/L1_R1.fq reads/L1_R2.fq {option}"));
        plan.lines().next().unwrap().split_once("a genome of").unwrap().1.to_owned()
    });
    assert_eq!(with, without);
}

#[test]
fn kept_state_remembers_that_the_pairs_are_unusable() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--genome-size 200k --insert-size 2000").join(" ");
    let [first, second] = ["", "--force --gfa"].map(|options| {
        let command = format!("assemble --nodes 2 -t 2 --keep-state -o out {options} {reads}");
        sandbox.run(&command);
        let run = sandbox.json("out/run.json");
        assert!(run["warning_codes"].to_string().contains("unused-pairs"));
        run.to_string().contains("scatter")
    });
    assert!(first && !second, "the reads were counted: {first} and {second}");
}

#[test]
fn the_true_size_of_a_repeat_rich_autotetraploid_merges_its_haplotypes() {
    for (seed, options) in [(1, ""), (2, ""), (3, ""), (4, ""), (5, ""), (2, "-k 39")] {
        let sandbox = Sandbox::new();
        let recipe = format!("--profile wheat --genome-size 300k --ploidy 4 --divergence 0.01 --seed {seed}");
        let reads = sandbox.simulate(&recipe).join(" ");
        sandbox.run(&format!("assemble --nodes 1 -t 3 -o out --genome-size 75k {options} {reads}"));
        let run = sandbox.json("out/run.json");
        assert!(!run["warnings"].to_string().contains("fits no peak"), "{seed}: {}", run["warnings"]);
        assert!(run["contig_bases"].as_u64().unwrap() < 150_000, "{seed}: {} bases were written", run["contig_bases"]);
    }
}

#[test]
fn a_thin_part_of_the_genome_is_no_contaminant_if_the_given_size_needs_it() {
    let mut sample = Sample::new(1);
    for (len, coverage) in [(160_000, 31), (110_000, 10)] {
        let part = sample.random(len);
        sample.read(&part, coverage);
    }
    let is_named =
        |size| sample.assemble(&format!("--genome-size {size}"))["warning_codes"].to_string().contains("contamination");
    assert_eq!(["160k", "200k", "270k"].map(is_named), [true, true, false]);
}

#[test]
fn gaps_are_polished_well_at_the_smaller_k_that_kept_alleles_need() {
    for seed in 1..=2 {
        let sandbox = Sandbox::new();
        sandbox
            .run(&format!("simulate -t 2 -o reads --profile plant --genome-size 1M --long-reads hifi --seed {seed}"));
        let reads = "reads/L1_R1.fq reads/L1_R2.fq --long-reads reads/long.fq";
        sandbox.run(&format!("assemble --nodes 2 -t 2 --haplotypes keep -k 65 -o out {reads}"));
        let score = sandbox.run("score reads/genome.fa out/contigs.fa");
        let cuts = score.split_whitespace().find_map(|it| it.strip_prefix("cuts_per_mb=")).unwrap();
        assert!(cuts.parse::<f64>().unwrap() < 23.0, "{seed}: {score}");
    }
}

#[test]
fn the_short_reads_mend_a_wrong_base_of_the_only_long_read_of_a_kept_haplotype() {
    for seed in 1..=2 {
        let mut sample = Sample::new(seed);
        // No pair spans the stretches that the haplotypes share.
        let shared = [(); 12].map(|()| sample.random(2500));
        let mut haplotype =
            || String::from_iter(shared.iter().map(|it| sample.random(6000) + it)) + &sample.random(6000);
        let haplotypes = [haplotype(), haplotype()];
        haplotypes.iter().for_each(|it| sample.read(it, 30));
        let mut reads = Vec::new();
        for it in &haplotypes {
            reads.extend((0..12).map(|gap| sample.mutated(&it[8500 * gap + 500..][..13_500], 700)));
        }
        sample.write_long_reads(&reads);
        let run = sample.assemble_seed(seed, "--haplotypes keep --long-reads long.fa");
        let (truth, contigs) = (both_strands(&haplotypes), sample.sequences("out/contigs.fa"));
        let wrong = kmers(&contigs).difference(&kmers(&truth)).count();
        assert!(
            run["long_reads"]["joins"].as_u64() >= Some(20) && wrong < 300,
            "{seed}: {wrong}, {}",
            run["long_reads"]
        );
    }
}
