//! A sample that is not simply one genome is assembled at the right depth, and the warning names what is wrong with it.

use crate::common::{Sandbox, random_letters, reverse_complement};
use crate::made_up::share_found;
use serde_json::Value;
use thresh_simulate::Score;

const PLANT: &str = "--profile plant --genome-size 1M --heterozygosity 0";

/// Simulates reads into a folder, and gives the options that name them.
fn simulate(sandbox: &Sandbox, folder: &str, simulation: &str) -> String {
    sandbox.run(&format!("simulate -t 2 -o {folder} {simulation}"));
    format!("-1 {folder}/L1_R1.fq -2 {folder}/L1_R2.fq")
}

/// Gives `run.json`, and the exact auNG of the contigs against the genome in the folder `genome`.
fn assemble(sandbox: &Sandbox, args: &str) -> (Value, f64) {
    sandbox.run(&format!("assemble --nodes 2 -t 4 --force -o out {args}"));
    let score = Score::of_files(&sandbox.path("out/contigs.fa"), &sandbox.path("genome/genome.fa")).unwrap();
    (sandbox.json("out/run.json"), score.exact_aung)
}

fn assert_same_as_reference(sandbox: &Sandbox, args: &str) {
    sandbox.run(&format!("reference -t 4 --force -o expected {args}"));
    sandbox.assert_same("out", "expected", args);
}

#[track_caller]
fn assert_warns(run: &Value, expected: &str) {
    let warnings = &run["warnings"];
    assert!(warnings[0].as_str().is_some_and(|first| first.contains(expected)), "no `{expected}` in {warnings}");
}

#[track_caller]
fn assert_size(run: &Value, size: f64) {
    let estimate = run["estimated_genome_size"].as_f64().unwrap();
    assert!((estimate / size - 1.0).abs() < 0.15, "{estimate} for {size}");
}

#[test]
fn other_genomes_and_repeated_reads_cost_little_and_are_named() {
    let sandbox = Sandbox::new();
    let plant = simulate(&sandbox, "genome", PLANT);
    let (clean, clean_aung) = assemble(&sandbox, &plant);
    assert_eq!(clean["warnings"], serde_json::json!([]));
    for (other, expected) in [
        ("--profile haploid --seed 2 --genome-size 500k --coverage 9", "the reads show contamination"),
        ("--profile haploid --seed 3 --genome-size 3M --coverage 6", "a mixture of genomes"),
        (PLANT, "were given twice"),
    ] {
        let option = if other == PLANT { "--allow-overlaps" } else { "" };
        let reads = format!("{option} {plant} {}", simulate(&sandbox, "other", other));
        let (run, aung) = assemble(&sandbox, &reads);
        assert_warns(&run, expected);
        assert_size(&run, 1e6);
        assert!(aung > 0.85 * clean_aung, "{other}: {aung} against {clean_aung}");
        assert_same_as_reference(&sandbox, &reads);
        std::fs::remove_dir_all(sandbox.path("other")).unwrap();
    }
}

#[test]
fn a_very_heterozygous_diploid_is_taken_for_a_tetraploid_unless_its_size_is_given() {
    let sandbox = Sandbox::new();
    let reads = simulate(&sandbox, "genome", "--profile plant --genome-size 1M --ploidy 1 --heterozygosity 0.02");
    let (doubled, _) = assemble(&sandbox, &reads);
    assert_warns(&doubled, "cannot tell a very heterozygous diploid");
    assert_size(&doubled, 2e6);

    let args = format!("--haplotypes collapse --genome-size 1M {reads}");
    let (collapsed, _) = assemble(&sandbox, &args);
    assert!(
        (900_000..1_250_000).contains(&collapsed["contig_bases"].as_u64().unwrap()),
        "{}",
        collapsed["contig_bases"]
    );
    assert_same_as_reference(&sandbox, &args);
}

fn write_tetraploid(sandbox: &Sandbox, rates: &[f64]) -> &'static str {
    write_polyploid(sandbox, 2, rates)
}

/// Writes a genome of some subgenomes of 200 kb, and perfect pairs at 30x. In each stretch of 2 kb, the others differ from the first
/// at the next of the `rates`.
fn write_polyploid(sandbox: &Sandbox, subgenomes: usize, rates: &[f64]) -> &'static str {
    let mut rng = fastrand::Rng::with_seed(2);
    let first = random_letters(&mut rng, 200_000);
    let mut change = |(at, letter): (usize, char)| {
        let other = if letter == 'A' { 'C' } else { 'A' };
        if rng.f64() < rates[at / 2000 % rates.len()] { other } else { letter }
    };
    let mut all = vec![first.clone()];
    all.resize_with(subgenomes, || first.char_indices().map(&mut change).collect());
    std::fs::create_dir_all(sandbox.path("genome")).unwrap();
    sandbox
        .write("genome/genome.fa", String::from_iter(all.iter().zip(1..).map(|(it, name)| format!(">{name}\n{it}\n"))));
    let mut files = [String::new(), String::new()];
    for pair in 0..20_000 * subgenomes {
        let fragment = &all[pair % subgenomes][rng.usize(..199_500)..][..rng.usize(350..450)];
        for (file, strand) in files.iter_mut().zip([fragment.to_owned(), reverse_complement(fragment)]) {
            *file += &format!(">{pair}\n{}\n", &strand[..150]);
        }
    }
    sandbox.write("pairs_1.fa", &files[0]);
    sandbox.write("pairs_2.fa", &files[1]);
    "-1 pairs_1.fa -2 pairs_2.fa"
}

#[track_caller]
fn assert_both_subgenomes(run: &Value) {
    assert!(run["contig_bases"].as_u64().unwrap() > 340_000, "{}", run["contig_bases"]);
    assert_size(run, 4e5);
}

#[test]
fn subgenomes_that_differ_unevenly_stay_apart() {
    let sandbox = Sandbox::new();
    // They are 2.7% and 2.5% apart, and yet have up to two thirds of their 31-mers in common.
    for rates in [[0.0, 0.02, 0.01, 0.09, 0.015], [0.0, 0.02, 0.003, 0.09, 0.011]] {
        let reads = write_tetraploid(&sandbox, &rates);
        let (run, _) = assemble(&sandbox, reads);
        assert_both_subgenomes(&run);
        assert_warns(&run, "both copies were kept");
        assert_same_as_reference(&sandbox, reads);
    }
}

#[test]
fn three_subgenomes_stay_apart_although_the_peak_that_they_share_is_the_fullest() {
    let sandbox = Sandbox::new();
    let reads = write_polyploid(&sandbox, 3, &[0.004, 0.005, 0.004, 0.09, 0.005, 0.004, 0.005, 0.004]);
    let (run, _) = assemble(&sandbox, reads);
    let found = share_found(&sequences(&sandbox.read("genome/genome.fa")), &sequences(&sandbox.read("out/contigs.fa")));
    assert!(found > 0.97, "{found}");
    assert_size(&run, 6e5);
    assert_same_as_reference(&sandbox, reads);
}

fn sequences(fasta: &str) -> Vec<String> {
    fasta.split('>').skip(1).map(|record| record.lines().skip(1).collect()).collect()
}

#[test]
fn close_subgenomes_are_collapsed_with_a_warning_unless_their_size_is_given() {
    let sandbox = Sandbox::new();
    // Both have over two thirds of their 31-mers in common. The second differs as the parents of a hybrid of rice do.
    for rates in [&[0.0125][..], &[0.0, 0.01, 0.002, 0.09, 0.005]] {
        let reads = write_tetraploid(&sandbox, rates);
        assert_warns(&assemble(&sandbox, reads).0, "to keep both copies");
        let written = [sandbox.read("out/contigs.fa"), sandbox.read("out/alternates.fa")].concat();
        let found = share_found(&sequences(&sandbox.read("genome/genome.fa")), &sequences(&written));
        assert!(found > 0.99, "{found}");
        let args = format!("--genome-size 400k {reads}");
        let (run, _) = assemble(&sandbox, &args);
        assert_both_subgenomes(&run);
        assert_eq!(run["warnings"], serde_json::json!([]));
        assert_same_as_reference(&sandbox, &args);
    }
}

#[test]
fn the_errors_of_deep_and_noisy_reads_do_not_count_as_genome() {
    let sandbox = Sandbox::new();
    let reads = simulate(&sandbox, "genome", "--profile noisy --genome-size 300k --coverage 150");
    sandbox.run(&format!("evaluate --nodes 2 -t 4 --assembly genome/genome.fa -o judged {reads}"));
    let judged = sandbox.json("judged/run.json");
    assert!(judged["kmer_completeness"].as_f64().unwrap() > 0.97, "{}", judged["kmer_completeness"]);
    let (unitigs, _) = assemble(&sandbox, &format!("--unitigs --min-count auto {reads}"));
    assert!(unitigs["contig_bases"].as_u64().unwrap() < 450_000, "{}", unitigs["contig_bases"]);
}

#[test]
fn unitigs_whose_threshold_has_no_valley_to_go_by_get_a_warning() {
    let sandbox = Sandbox::new();
    let reads = simulate(&sandbox, "genome", "--genome-size 300k --coverage 2");
    assert_warns(&assemble(&sandbox, &format!("--unitigs --min-count auto {reads}")).0, "has no peak");
}

#[test]
fn a_size_that_fits_no_peak_is_reported_and_changes_no_contig() {
    let sandbox = Sandbox::new();
    let reads = simulate(&sandbox, "genome", "--genome-size 300k");
    let (_, aung) = assemble(&sandbox, &reads);
    // The size of one subgenome must not make the three of them pass for alleles.
    let (run, aung_with_size) = assemble(&sandbox, &format!("--genome-size 100k {reads}"));
    assert_warns(&run, "fits no peak");
    assert_eq!((&run["estimated_genome_size"], aung_with_size), (&100_000.into(), aung));
}

/// Writes a library of the genome in which three quarters of the pairs face outwards, 3 kb apart, and some long reads.
fn write_mate_pairs_and_long_reads(sandbox: &Sandbox) {
    let genome: String = sandbox.read("genome/genome.fa").lines().filter(|line| !line.starts_with('>')).collect();
    let (mut rng, mut files) = (fastrand::Rng::with_seed(1), [String::new(), String::new()]);
    for pair in 0..genome.len() / 20 {
        let (start, is_short) = (rng.usize(..genome.len() - 4000), pair % 4 == 0);
        let [left, right] = [start, start + if is_short { 200 } else { 3000 }].map(|at| &genome[at..at + 150]);
        let (forward, reverse) = if is_short { (left, right) } else { (right, left) };
        for (file, read) in files.iter_mut().zip([forward.to_owned(), reverse_complement(reverse)]) {
            *file += &format!("@{pair}\n{read}\n+\n{}\n", "F".repeat(150));
        }
    }
    sandbox.write("mates_1.fq", &files[0]);
    sandbox.write("mates_2.fq", &files[1]);
    for (mate, text) in [1, 2].into_iter().zip(&files) {
        sandbox.write(&format!("all_{mate}.fq"), sandbox.read(&format!("genome/L1_R{mate}.fq")) + text);
        let records: Vec<_> = text.lines().collect::<Vec<_>>().chunks(4).map(|lines| lines.join("\n") + "\n").collect();
        let of_kind = |is_short: bool| (0..).zip(&records).filter(move |(pair, _)| (pair % 4 == 0) == is_short);
        sandbox.write(&format!("short_{mate}.fq"), of_kind(true).map(|(_, record)| &record[..]).collect::<String>());
        let alone = of_kind(false).map(|(_, record)| record.replacen('@', &format!("@{mate}_"), 1));
        sandbox.write(&format!("singles{mate}.fq"), alone.collect::<String>());
    }
    let long_read = |read| format!(">{read}\n{}\n", &genome[rng.usize(..genome.len() - 8000)..][..8000]);
    sandbox.write("long.fa", (0..200).map(long_read).collect::<String>());
}

#[test]
fn mate_pairs_and_long_reads_among_ordinary_reads_are_named_and_make_no_join() {
    let sandbox = Sandbox::new();
    let reads = simulate(&sandbox, "genome", "--genome-size 500k");
    write_mate_pairs_and_long_reads(&sandbox);

    // Pairs are not trimmed quite as single reads are.
    let with_mates = format!("--no-trim {reads} mates_1.fq mates_2.fq");
    let (run, aung) = assemble(&sandbox, &with_mates);
    assert_warns(&run, "of the ordinary pairs are mate pairs");
    assert!(run["warnings"][1].as_str().unwrap().contains("mates_2.fq` look like mate pairs"));
    assert_same_as_reference(&sandbox, &with_mates);
    // It makes no difference whether they have files of their own.
    assert_warns(&assemble(&sandbox, "--no-trim all_1.fq all_2.fq").0, "of the ordinary pairs are mate pairs");
    sandbox.assert_same("out", "expected", "in one lane");
    // The contigs are as good as if the long pairs had been given as single reads.
    let cuts = || Score::of_files(&sandbox.path("out/contigs.fa"), &sandbox.path("genome/genome.fa")).unwrap().cuts;
    let (cuts_with_mates, (_, aung_of_singles)) =
        (cuts(), assemble(&sandbox, &format!("--no-trim {reads} short_1.fq short_2.fq singles1.fq singles2.fq")));
    assert!(
        cuts_with_mates <= cuts() && aung >= 0.99 * aung_of_singles,
        "{cuts_with_mates} cuts, {aung} for {aung_of_singles}"
    );

    assert_warns(&assemble(&sandbox, "mates_1.fq mates_2.fq").0, "assembled as single reads");
    assert_warns(&assemble(&sandbox, &format!("--single {reads} long.fa")).0, "are in long reads");
}
