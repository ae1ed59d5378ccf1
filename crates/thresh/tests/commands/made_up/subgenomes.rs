//! Where the reads cannot say whether copies are haplotypes or subgenomes, the doubt is stated and a given size settles it.

use serde_json::Value;

use super::{Sample, share_found};

/// The length of one copy.
const COPY: usize = 120_000;

/// Related copies. In each stretch of 2 kb, each has one change in about the next of the `spacings`.
fn copies(sample: &mut Sample, count: usize, spacings: &[usize]) -> Vec<String> {
    let ancestor = Vec::from_iter((0..COPY / 2000).map(|_| sample.random(2000)));
    let mut copy =
        || ancestor.iter().zip(spacings.iter().cycle()).map(|(it, &one_in)| sample.mutated(it, one_in)).collect();
    (0..count).map(|_| copy()).collect()
}

/// Two haplotypes of each copy, which differ in about one base in so many.
fn heterozygous(sample: &mut Sample, copies: &[String], spacing: usize) -> Vec<String> {
    copies.iter().flat_map(|it| [it, it]).map(|it| sample.mutated(it, 2 * spacing)).collect()
}

/// Draws each fragment from any of the chromosomes of a cell, until `COPY` bases are covered so many times.
fn sequence(cell: &[String], coverage: usize) -> Sample {
    let mut sample = Sample::new(1);
    for _ in 0..COPY * coverage / 300 {
        let chromosome = (sample.rng.f64() * cell.len() as f64) as usize;
        sample.read_pair(&cell[chromosome], COPY - super::LONGEST_INSERT);
    }
    sample
}

/// The reads of a cell that has each copy once, as a haplotype. They are also those of an inbred cell that has each twice, as a subgenome.
fn sequence_either(copies: &[String], coverage: usize) -> Sample {
    let inbred = Vec::from_iter(copies.iter().flat_map(|it| [it.clone(), it.clone()]));
    let sample = sequence(copies, coverage);
    assert!(sample.mates == sequence(&inbred, coverage).mates);
    sample
}

fn copies_written(run: &Value) -> f64 {
    run["contig_bases"].as_f64().unwrap() / COPY as f64
}

#[track_caller]
fn assert_doubt(run: &Value) {
    let is_doubt =
        |it: &Value| it.as_str().is_some_and(|it| it.contains("cannot tell") && it.contains("--genome-size"));
    assert!(run["warnings"].as_array().unwrap().iter().any(is_doubt), "{}", run["warnings"]);
}

/// Checks that the size of so many copies leaves no doubt, and gives the number of copies that are then written.
#[track_caller]
fn settle(sample: &Sample, count: usize) -> f64 {
    let run = sample.assemble(&format!("--genome-size {}", count * COPY));
    let warnings = run["warnings"].to_string();
    assert!(!warnings.contains("cannot tell") && !warnings.contains("fits no peak"), "{warnings}");
    copies_written(&run)
}

#[test]
fn the_same_reads_are_of_a_diploid_and_of_a_tetraploid_and_its_size_gives_each() {
    // The copies are over 2% apart, ever more unevenly.
    for spacings in [
        &[10_000, 100, 660, 22, 180][..],
        &[14, 100, 300, 2000, 2000, 500, 2000],
        &[8, 600, 600, 600, 600, 600, 600, 600, 600, 600],
    ] {
        let sample = sequence_either(&copies(&mut Sample::new(2), 2, spacings), 50);
        assert_doubt(&sample.assemble(""));
        let [one, both] = [1, 2].map(|count| settle(&sample, count));
        assert!(one < 1.25 && both > 1.5, "{spacings:?}: {one} and {both} copies");
    }
}

#[test]
fn three_close_copies_are_collapsed_into_long_contigs() {
    let sample = sequence(&copies(&mut Sample::new(9), 3, &[130, 200, 400]), 90);
    let run = sample.assemble("");
    assert_doubt(&run);
    assert!(
        copies_written(&run) < 1.25 && run["n50"].as_u64() > Some(10_000),
        "{} and {}",
        copies_written(&run),
        run["n50"]
    );
    sample.assert_same_as_reference("");
}

#[test]
fn a_heterozygous_sample_without_a_warning_has_the_doubt_in_its_log() {
    let sample = sequence_either(&copies(&mut Sample::new(3), 2, &[400]), 50);
    assert_eq!(sample.assemble("")["warnings"].to_string(), "[]");
    let output = sample.sandbox.command("assemble -t 3 -o logged reads_1.fa reads_2.fa").output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(log.contains("if these are subgenomes, give --genome-size"), "{log}");
}

#[test]
fn thin_reads_of_two_heterozygous_subgenomes_draw_the_warning_of_doubt() {
    let mut maker = Sample::new(4);
    let subgenomes = copies(&mut maker, 2, &[12, 200, 500, 2000, 2000, 500, 2000, 2000]);
    let sample = sequence(&heterozygous(&mut maker, &subgenomes, 250), 20);
    assert_doubt(&sample.assemble(""));
}

#[test]
fn three_copies_that_differ_very_unevenly_lose_nothing_and_their_size_gives_each_reading() {
    let copies = copies(&mut Sample::new(5), 3, &[7, 900, 900, 900, 900, 900, 900, 900, 900, 900]);
    let sample = sequence_either(&copies, 90);
    let run = sample.assemble("");
    assert_doubt(&run);
    assert!(!run["warnings"].to_string().contains("contamination"), "{}", run["warnings"]);
    let found = share_found(&copies, &sample.written());
    assert!(found > 0.99, "{found}");
    sample.assert_same_as_reference("");
    let [one, all] = [1, 3].map(|count| settle(&sample, count));
    assert!(one < 1.5 && all > 2.0, "{one} and {all} copies");
}

#[test]
fn a_contaminant_that_could_be_part_of_two_subgenomes_is_said_to_be_in_doubt() {
    let mut spacings = [20_000; 10];
    spacings[0] = 6;
    let sample = sequence_either(&copies(&mut Sample::new(7), 2, &spacings), 120);
    assert_doubt(&sample.assemble(""));
    settle(&sample, 2);
}

#[test]
fn a_given_size_keeps_close_heterozygous_subgenomes_apart_and_a_wrong_one_is_noticed() {
    let mut maker = Sample::new(6);
    let subgenomes = copies(&mut maker, 3, &[400, 130, 800, 200]);
    let sample = sequence(&heterozygous(&mut maker, &subgenomes, 200), 60);
    let written = settle(&sample, 3);
    assert!(written > 2.0, "{written}");
    sample.assert_same_as_reference(&format!("--genome-size {}", 3 * COPY));

    let diploid = sequence(&subgenomes[..2], 60);
    for (sample, count) in [(sample, 12), (diploid, 3)] {
        let warnings = sample.assemble(&format!("--genome-size {}", count * COPY))["warnings"].to_string();
        assert!(warnings.contains("fits no peak"), "{count}: {warnings}");
    }
}

/// This is open: see `journal/bugs/tetraploid-that-the-last-release-kept-apart-is-collapsed.md`.
#[test]
#[should_panic = "copies were written"]
fn three_subgenomes_that_differ_in_only_a_tenth_are_expected_to_fail_to_stay_apart() {
    let sample =
        sequence_either(&copies(&mut Sample::new(5), 3, &[7, 900, 900, 900, 900, 900, 900, 900, 900, 900]), 90);
    let run = sample.assemble("");
    assert!(copies_written(&run) > 2.0, "{} copies were written", copies_written(&run));
}

#[test]
fn two_subgenomes_stay_apart_if_they_differ_in_long_stretches_or_have_alleles_of_their_own() {
    for seed in 1..=2 {
        let mut maker = Sample::new(seed);
        let in_long_stretches = copies(&mut maker, 2, &[25, 25, 25, 900, 300, 900, 900, 300, 900, 900]);
        let uneven = copies(&mut maker, 2, &[20, 2000, 500, 2000, 60, 2000, 2000]);
        for cell in [in_long_stretches, heterozygous(&mut maker, &uneven, 250)] {
            let sample = sequence(&cell, 70);
            let run = sample.assemble_seed(seed, "");
            assert!(copies_written(&run) > 1.8, "{seed}, {} haplotypes: {}", cell.len(), copies_written(&run));
        }
    }
}

#[test]
fn three_subgenomes_stay_apart_beside_a_contaminant_that_reaches_their_lowest_peak() {
    let subgenomes = copies(&mut Sample::new(8), 3, &[14, 300, 600, 100, 600, 300, 600]);
    let mut sample = sequence(&subgenomes, 42);
    let contaminant = sample.random(130_000);
    sample.read(&contaminant, 6);
    sample.assemble("");
    let found = share_found(&subgenomes, &sample.sequences("out/contigs.fa"));
    assert!(found > 0.95, "{found}");
}

#[test]
fn the_true_size_finds_a_genome_that_is_a_mere_shoulder_of_the_peak_of_its_alleles() {
    let mut sample = Sample::new(10);
    let haplotypes = copies(&mut sample, 2, &[143]);
    for (start, coverage) in (0..COPY - 2500).step_by(2000).zip([6, 9, 12, 8, 11, 7, 10].into_iter().cycle()) {
        haplotypes.iter().for_each(|it| sample.read_from(&it[start..], 2000, coverage));
    }
    let written = settle(&sample, 1);
    assert!((0.8..1.3).contains(&written), "{written}");
}

#[test]
fn three_close_copies_that_are_merged_get_the_size_of_one() {
    for seed in 1..=3 {
        let run = sequence(&copies(&mut Sample::new(seed), 3, &[200]), 90).assemble("");
        let size = run["estimated_genome_size"].as_f64().unwrap() / COPY as f64;
        assert!((0.92..1.08).contains(&size), "{seed}: {size}");
    }
}

fn assert_two_stay_apart(seed: u64, has_alleles: bool) {
    let mut maker = Sample::new(seed);
    let uneven = copies(&mut maker, 2, &[20, 2000, 500, 2000, 60, 300, 2000]);
    let crowded = copies(&mut maker, 2, &[12, 2000, 2000, 20, 2000, 2000, 70, 2000, 500, 2000]);
    let cell = if has_alleles { heterozygous(&mut maker, &uneven, 500) } else { crowded };
    let run = sequence(&cell, 70).assemble_seed(seed, "");
    assert!(copies_written(&run) > 1.7, "{seed}: {} copies were written", copies_written(&run));
}

#[test]
fn two_subgenomes_stay_apart_if_their_own_alleles_are_few() {
    (1..=3).for_each(|seed| assert_two_stay_apart(seed, true));
}

/// This is open: see `journal/bugs/tetraploid-that-the-last-release-kept-apart-is-collapsed.md`.
#[test]
#[should_panic = "copies were written"]
fn two_inbred_subgenomes_that_share_as_much_as_a_hybrid_are_expected_to_fail_to_stay_apart() {
    assert_two_stay_apart(2, false);
}

#[test]
fn a_stated_depth_of_one_copy_gives_each_reading_and_leaves_no_doubt() {
    let sample = sequence_either(&copies(&mut Sample::new(2), 2, &[10_000, 100, 660, 22, 180]), 50);
    for (depth, copies) in [(23, 1.7..2.2), (55, 0.9..1.25)] {
        let run = sample.assemble_like_reference(&format!("--copy-depth {depth}"));
        assert!(copies.contains(&copies_written(&run)), "{depth}: {}", copies_written(&run));
        assert!(!run["warning_codes"].to_string().contains("doubtful-ploidy"), "{}", run["warnings"]);
    }
}
