//! The record of an evaluation, for assemblies whose faults are known.

use std::path::Path;

use serde_json::Value;
use thresh_report::{Discrepancies, Evaluation, Job, render_evaluation};
use thresh_rules::Options;
use thresh_simulate::{Profile, Recipe, Simulation};

type Sequences = Vec<Vec<u8>>;

/// The chromosomes and the reads of a genome with no repeats and uneven coverage. Two are alike but for `divergence`.
fn sample(length: u64, coverage: f64, divergence: Option<f64>, seed: u64) -> (Sequences, Sequences) {
    let ploidy = if divergence.is_some() { 2 } else { 1 };
    let haploid = Recipe::new(Profile::Haploid, ploidy * length, seed);
    let recipe = Recipe { ploidy, divergence: divergence.unwrap_or(0.0), transposons: 0.0, coverage, ..haploid };
    let simulation = Simulation::new(&recipe).unwrap();
    (simulation.genome().chromosomes(), simulation.reads())
}

/// Gives the record as it is read back from `run.json`, and the page.
fn evaluate(reads: &Sequences, assemblies: &[&[Vec<u8>]]) -> (Evaluation, String) {
    evaluate_with_size(reads, assemblies, None)
}

fn evaluate_with_size(reads: &Sequences, assemblies: &[&[Vec<u8>]], genome_size: Option<u64>) -> (Evaluation, String) {
    let options = Options { ks: vec![21], genome_size, ..Options::DEFAULT };
    let named = |sequences: &&[Vec<u8>]| (0..).map(|number| format!("<b>{number}")).zip(sequences.to_vec()).collect();
    let assemblies: Vec<_> = assemblies.iter().map(named).collect();
    let comparison = thresh_reference::evaluate(reads, &assemblies, &options).comparison;
    let paths = ["<b>.fa", "second.fa"].map(String::from);
    let evaluation = Evaluation::new(Job::default(), &paths[..assemblies.len()], &comparison, Vec::new());
    let [(_, json), (_, page)] = render_evaluation(Path::new("out"), &evaluation, &comparison).try_into().unwrap();
    for broken in ["NaN", "inf", "<b>"] {
        assert!(!page.contains(broken), "the page holds {broken}");
    }
    assert!(json.parse::<Value>().unwrap().get("qv").is_some());
    if evaluation.figures.estimated_kmers.is_some() {
        for text in [&json, &page, &evaluation.summary().concat()] {
            assert!(text.contains("too low in a genome"), "the amounts are not said to be too low: {text}");
        }
        let log = evaluation.summary().concat();
        assert!(log.contains("at least") && log.contains("uneven coverage alone"), "{log}");
    }
    (serde_json::from_str(&json).unwrap(), page)
}

/// Each amount must be within a fifth of its true size in kilobases, or within one kilobase.
#[track_caller]
fn assert_amounts(evaluation: &Evaluation, kilobases: [u64; 5]) {
    let amounts = evaluation.figures.estimated_kmers.unwrap();
    let Discrepancies { missing, other_haplotype, duplicated, collapsed, organelle_like } = amounts;
    for (estimate, truth) in
        [missing, other_haplotype, duplicated, collapsed, organelle_like].into_iter().zip(kilobases)
    {
        assert!(estimate.abs_diff(1000 * truth) <= (200 * truth).max(1000), "{amounts:?} is not {kilobases:?}");
    }
    assert_eq!(evaluation.warnings, [""; 0]);
}

#[test]
fn deleted_and_doubled_sequence_is_measured() {
    let (genome, reads) = sample(100_000, 40.0, None, 1);
    let (whole, page) = evaluate(&reads, &[&genome]);
    assert_amounts(&whole, [0; 5]);
    assert!(page.contains("no wrong base was found") && page.contains("No warnings"));
    let (faulty, _) = evaluate(&reads, &[&[genome[0][..60_000].to_vec(), genome[0][40_000..90_000].to_vec()]]);
    assert!((0.89..0.91).contains(&faulty.figures.kmer_completeness.unwrap()));
    assert_amounts(&faulty, [10, 0, 20, 0, 0]);
}

#[test]
fn the_true_copy_of_a_triplication_is_not_called_false() {
    let (genome, reads) = sample(100_000, 40.0, None, 1);
    for false_copies in [2, 3] {
        let assembly = [genome.clone(), vec![genome[0][..10_000].to_vec(); false_copies]].concat();
        assert_amounts(&evaluate(&reads, &[&assembly]).0, [0, 0, 10 * false_copies as u64, 0, 0]);
    }
}

#[test]
fn a_lost_or_doubled_subgenome_changes_neither_the_depth_nor_the_size() {
    for (divergence, seed) in [(0.02, 1), (0.03, 2), (0.03, 3), (0.05, 4)] {
        let haploid = Recipe::new(Profile::Haploid, 150_000, seed);
        let recipe = Recipe { ploidy: 3, divergence, transposons: 0.0, coverage: 30.0, ..haploid };
        let simulation = Simulation::new(&recipe).unwrap();
        let (reads, all) = (simulation.reads(), simulation.genome().chromosomes());
        let [whole, lost, doubled] = [&all[..], &all[..2], &[&all[..], &all[..1]].concat()]
            .map(|assembly| evaluate_with_size(&reads, &[assembly], Some(150_000)).0);
        for faulty in [&lost, &doubled] {
            let ratio = faulty.single_copy_depth.unwrap() / whole.single_copy_depth.unwrap();
            let size = faulty.estimated_genome_size.unwrap();
            assert!((0.92..1.08).contains(&ratio) && size.abs_diff(150_000) < 15_000, "seed {seed}: {ratio}, {size}");
        }
        let amounts = lost.figures.estimated_kmers.unwrap();
        assert!(amounts.missing > 2 * amounts.other_haplotype, "seed {seed}: {amounts:?}");
    }
}

#[test]
fn collapsed_repeats_are_told_from_an_organelle() {
    let (mut assembly, mut reads) = sample(100_000, 40.0, None, 2);
    for (length, copies) in [(20_000, 2), (2_500, 5), (2_000, 30)] {
        let (repeat, more) = sample(length, f64::from(40 * copies), None, length);
        assembly.extend(repeat);
        reads.extend(more);
    }
    let (evaluation, _) = evaluate(&reads, &[&assembly]);
    assert_amounts(&evaluation, [0, 0, 0, 30, 2]);
    assert!(evaluation.estimated_genome_size.unwrap().abs_diff(212_500) < 10_000, "{evaluation:?}");
}

#[test]
fn stretches_that_are_read_thinly_count_fully_towards_the_size() {
    let (mut assembly, mut reads) = sample(70_000, 45.0, None, 10);
    for (coverage, seed) in [(25.0, 11), (15.0, 12), (10.0, 13)] {
        let (stretch, more) = sample(10_000, coverage, None, seed);
        assembly.extend(stretch);
        reads.extend(more);
    }
    let size = evaluate(&reads, &[&assembly]).0.estimated_genome_size.unwrap();
    assert!(size.abs_diff(100_000) < 4000, "{size}");
}

#[test]
fn the_other_haplotype_is_neither_missing_nor_duplicated() {
    // In the second sample the peak of the alleles is the taller one by far.
    for (divergence, own_kilobases) in [(0.005, 10), (0.025, 41)] {
        let (haplotypes, reads) = sample(100_000, 20.0, Some(divergence), 3);
        assert_amounts(&evaluate(&reads, &[&haplotypes[..1]]).0, [0, own_kilobases, 0, 0, 0]);
        let (both, page) = evaluate(&reads, &[&haplotypes[..1], &haplotypes[1..]]);
        assert_amounts(&both, [0; 5]);
        assert!(both.assemblies[1].figures.kmer_completeness < Some(0.92) && page.contains("Spectrum by assembly"));
    }
}

#[test]
fn two_copies_in_one_file_are_duplicated_alleles_if_alike_and_subgenomes_if_not() {
    for (divergence, shared_kilobases) in [(0.005, 90), (0.025, 0)] {
        let (chromosomes, reads) = sample(100_000, 20.0, Some(divergence), 4);
        let (evaluation, page) = evaluate(&reads, &[&chromosomes]);
        assert_amounts(&evaluation, [0, 0, shared_kilobases, 0, 0]);
        assert_eq!(page.contains("or of a polyploid"), shared_kilobases == 0);
    }
}

#[test]
fn a_given_size_says_whether_two_copies_in_one_file_are_duplicated() {
    for (divergence, shared_kilobases) in [(0.005, 90), (0.01, 81), (0.025, 59)] {
        let (chromosomes, reads) = sample(100_000, 20.0, Some(divergence), 4);
        for (size, duplicated) in [(100_000, shared_kilobases), (200_000, 0)] {
            let (evaluation, _) = evaluate_with_size(&reads, &[&chromosomes], Some(size));
            assert_amounts(&evaluation, [0, 0, duplicated, 0, 0]);
            assert!(!evaluation.ploidy_is_doubtful);
        }
    }
    let (chromosomes, reads) = sample(100_000, 20.0, Some(0.01), 4);
    let (unsettled, _) = evaluate_with_size(&reads, &[&chromosomes], Some(1_000_000));
    assert!(unsettled.warnings.concat().contains("fits no peak"), "{unsettled:?}");
    assert!(unsettled.summary().concat().contains("give --genome-size to settle it"), "{unsettled:?}");
}

#[test]
fn close_subgenomes_are_not_duplicated_although_the_peak_that_they_share_is_the_fullest() {
    for (ploidy, divergence) in [(2, 0.015), (3, 0.015), (4, 0.015)] {
        let haploid = Recipe::new(Profile::Haploid, 120_000, 7);
        let recipe = Recipe { ploidy, divergence, transposons: 0.0, coverage: 25.0, ..haploid };
        let simulation = Simulation::new(&recipe).unwrap();
        let (evaluation, _) = evaluate(&simulation.reads(), &[&simulation.genome().chromosomes()]);
        assert!(evaluation.figures.estimated_kmers.unwrap().duplicated < 4000, "{evaluation:?}");
        assert!(evaluation.estimated_genome_size.unwrap().abs_diff(120_000) < 10_000, "{evaluation:?}");
        assert!(evaluation.ploidy_is_doubtful && evaluation.summary().concat().contains("or of a polyploid"));
    }
}

#[test]
fn an_assembly_that_is_far_deeper_than_the_peak_gets_a_warning() {
    let ((genome, mut reads), (mut deep, more)) = (sample(50_000, 20.0, None, 8), sample(2_000, 400.0, None, 9));
    reads.extend(more);
    // The few k-mers that it has twice say nothing of the genome's ploidy.
    deep.extend([genome[0][9000..9100].to_vec(), genome[0][9000..9100].to_vec()]);
    let Evaluation { warnings, single_copy_depth, .. } = evaluate(&reads, &[&deep]).0;
    assert!((15.0..18.0).contains(&single_copy_depth.unwrap()), "{single_copy_depth:?}");
    assert!(matches!(&warnings[..], [only] if only.contains("give --min-count")), "{warnings:?}");
}

#[test]
fn a_qv_of_99_by_thin_reads_is_not_called_too_low() {
    let (genome, reads) = sample(50_000, 9.0, None, 5);
    let in_reads = std::collections::HashSet::<_>::from_iter(reads.iter().flat_map(|read| read.windows(21)));
    let pieces = genome[0].chunks(60).filter(|piece| piece.windows(21).all(|it| in_reads.contains(it)));
    let warnings = evaluate(&reads, &[&Vec::from_iter(pieces.map(<[u8]>::to_vec))]).0.warnings;
    assert!(warnings[0].contains("the QV does not see its errors"), "{warnings:?}");
}

#[test]
fn figures_that_cannot_be_trusted_get_a_warning() {
    let warnings = |coverage, assembly: Option<Sequences>| {
        let (genome, reads) = sample(50_000, coverage, None, 5);
        evaluate(&reads, &[&assembly.unwrap_or(genome), &[]]).0.warnings
    };
    for (warnings, expected) in [
        (warnings(1.5, None), "no clear peak"),
        (warnings(9.0, None), "the QV is too low"),
        (warnings(20.0, Some(sample(50_000, 0.0, None, 6).0)), "same individual"),
        (warnings(20.0, Some(vec![b"NNNN".to_vec()])), "cannot be judged"),
    ] {
        assert!(matches!(&warnings[..], [only] if only.contains(expected)), "{warnings:?} lacks {expected}");
    }
}
