//! The warnings and the estimates are what the guide says they are.

use serde_json::Value;

use super::Sample;

const SIZE: usize = 440_000;

/// A genome of repeats at 40x.
fn plant() -> Sample {
    let mut sample = Sample::new(6);
    let genome = sample.blocks_of_repeats(SIZE / 22_000).concat();
    sample.read(&genome, 40);
    sample
}

#[track_caller]
fn assert_size(run: &Value, size: usize) {
    let estimate = run["estimated_genome_size"].as_f64().unwrap();
    assert!((estimate / size as f64 - 1.0).abs() < 0.1, "{estimate} for {size}");
}

#[test]
fn a_tenth_of_the_reads_given_twice_is_named_in_a_genome_of_repeats() {
    let mut sample = plant();
    assert_eq!(sample.assemble("")["warnings"].to_string(), "[]");
    for text in &mut sample.mates {
        *text += &String::from_iter(text.split_inclusive('\n').take(text.lines().count() / 20 * 2));
    }
    let warnings = sample.assemble("")["warnings"].to_string();
    assert!(warnings.contains("were given twice"), "{warnings}");
}

#[test]
fn a_small_deep_contaminant_with_a_third_of_the_reads_is_named_and_left_out_of_the_size() {
    let mut sample = plant();
    let contaminant = sample.random(SIZE / 8);
    sample.read(&contaminant, 160);
    let run = sample.assemble("");
    assert!(run["warnings"].to_string().contains("a mixture of genomes"), "{}", run["warnings"]);
    assert_size(&run, SIZE);
}

#[test]
fn thin_contigs_are_left_out_with_a_doubt_that_a_size_settles() {
    for coverage in [8, 10] {
        let mut sample = Sample::new(14);
        let genome = sample.random(150_000);
        for haplotype in [sample.mutated(&genome, 500), genome] {
            sample.read(&haplotype, 10);
        }
        // These are the reads of a contaminant, and also those of a part of the genome that is read thinly.
        for _ in 0..6 {
            let piece = sample.random(12_000);
            sample.read(&piece, coverage);
        }
        let warnings = sample.assemble("--genome-size 222k")["warnings"].to_string();
        assert!(!warnings.contains("fits no peak") && !warnings.contains("contamination"), "{warnings}");
        let run = sample.assemble("");
        assert_size(&run, 150_000);
        let warnings = run["warnings"].to_string();
        let (_, size) = warnings.split_once("a sex chromosome, so give --genome-size ").expect(&warnings);
        let kilobases: f64 = size.split_once('k').unwrap().0.parse().unwrap();
        assert!((200.0..244.0).contains(&kilobases), "{warnings}");
    }
}

#[test]
fn a_deep_molecule_in_pieces_is_left_out_of_the_size() {
    let mut sample = Sample::new(15);
    let (genome, circle) = (sample.random(30_000), sample.random(3000));
    sample.read(&genome, 15);
    for variant in [sample.mutated(&circle, 100), circle] {
        sample.read_circle(&variant, 500);
    }
    for options in ["", "--single"] {
        assert_size(&sample.assemble(options), 30_000);
    }
}

#[test]
fn a_plasmid_that_its_own_repeat_cuts_into_pieces_is_left_out_of_a_genome_of_repeats() {
    let mut sample = Sample::new(17);
    let [repeat, own] = [900, 600].map(|len| sample.random(len));
    let genome = String::from_iter((0..40).map(|_| sample.random(2500) + &repeat));
    let plasmid = String::from_iter((0..4).map(|_| sample.random(900) + &own));
    sample.read(&genome, 25);
    sample.read_circle(&plasmid, 750);
    for options in ["", "--single"] {
        assert_size(&sample.assemble(options), genome.len());
    }
}

#[test]
fn each_copy_of_a_long_dispersed_repeat_counts_towards_the_size() {
    let mut sample = Sample::new(18);
    let repeat = sample.random(5000);
    let genome = Vec::from_iter((0..26).map(|_| sample.random(6000))).join(&repeat);
    sample.read(&genome, 25);
    for options in ["", "--single"] {
        assert_size(&sample.assemble(options), genome.len());
    }
}

#[test]
fn a_bacterium_that_is_four_times_as_deep_at_its_origin_is_one_genome() {
    let mut sample = Sample::new(19);
    let repeat = sample.random(3000);
    let genome = Vec::from_iter((0..8).map(|_| sample.random(25_000))).join(&repeat);
    for start in (0..genome.len() - 1480).step_by(1000) {
        let from_origin = start.min(genome.len() - start) as f64 / genome.len() as f64;
        sample.read(&genome[start..start + 1480], (100.0 * 4_f64.powf(-2.0 * from_origin)) as usize);
    }
    let run = sample.assemble("");
    assert_size(&run, genome.len());
    assert_eq!(run["warnings"].to_string(), "[]");
}

#[test]
fn a_contaminant_at_nearly_half_of_the_depth_of_a_diploid_is_named_and_left_out_of_the_size() {
    let mut sample = Sample::new(20);
    let [genome, contaminant] = [300_000, 150_000].map(|len| sample.random(len));
    for haplotype in [sample.mutated(&genome, 500), genome] {
        sample.read(&haplotype, 10);
    }
    sample.read(&contaminant, 9);
    let run = sample.assemble("");
    assert_size(&run, 300_000);
    assert!(run["warnings"][0].as_str().unwrap().contains("the reads show contamination"), "{}", run["warnings"]);
}

#[test]
fn a_fifth_of_the_reads_from_a_second_individual_is_named() {
    let mut sample = Sample::new(21);
    let genome = sample.random(200_000);
    let second = sample.mutated(&genome, 200);
    sample.read(&genome, 40);
    sample.read(&second, 10);
    let run = sample.assemble("");
    assert!(run["warnings"].to_string().contains("a mixture of related individuals"), "{}", run["warnings"]);
    assert_size(&run, genome.len());
}

#[test]
fn a_minor_strain_that_differs_only_in_a_few_stretches_is_named_and_written() {
    let mut sample = Sample::new(23);
    let major = Vec::from_iter((0..40).map(|_| sample.random(1000)));
    let mut minor = major.clone();
    minor.iter_mut().skip(3).step_by(10).for_each(|stretch| *stretch = sample.mutated(stretch, 10));
    let strains = [major.concat(), minor.concat()];
    sample.read_circle(&strains[0], 29);
    sample.read_circle(&strains[1], 10);
    for options in ["", "--single"] {
        let warnings = sample.assemble(options)["warnings"].to_string();
        assert!(warnings.contains("a mixture of related individuals"), "{options}: {warnings}");
        let found = super::share_found(&strains, &sample.written());
        assert!(found > 0.99, "{options}: {found}");
    }
}

#[test]
fn a_contaminant_that_is_too_thin_to_assemble_is_named_and_costs_no_completeness() {
    let mut sample = plant();
    let contaminant = sample.random(4 * SIZE);
    sample.read(&contaminant, 2);
    let run = sample.assemble("");
    assert!(run["warnings"][0].as_str().unwrap().contains("too little coverage to assemble"), "{}", run["warnings"]);
    assert_size(&run, SIZE);
    assert!(run["kmer_completeness"].as_f64().unwrap() > 0.97, "{}", run["kmer_completeness"]);
}

#[test]
fn single_reads_and_both_haplotypes_give_the_same_heterozygosity() {
    let mut sample = Sample::new(22);
    let genome = sample.random(200_000);
    for haplotype in [sample.mutated(&genome, 200), genome] {
        sample.read(&haplotype, 20);
    }
    for options in ["", "--single", "--haplotypes keep"] {
        let run = sample.assemble(options);
        assert_size(&run, 200_000);
        let found = run["estimated_heterozygosity"].as_f64().unwrap();
        assert!((0.004..0.006).contains(&found), "{options}: {found}");
    }
}

#[test]
fn tandem_arrays_count_towards_the_size() {
    let mut sample = Sample::new(16);
    let mut genome = sample.random(25_000);
    for unit in [500, 900, 1200, 1500] {
        genome += &(sample.random(unit).repeat(30) + &sample.random(25_000));
    }
    sample.read(&genome, 25);
    assert_size(&sample.assemble(""), genome.len());
}

#[test]
fn an_organelle_of_a_few_copies_is_left_out_of_the_size() {
    let mut sample = plant();
    let organelle = sample.random(15_000);
    sample.read_circle(&organelle, 240);
    let run = sample.assemble("");
    assert_eq!(run["warnings"].to_string(), "[]");
    assert_size(&run, SIZE);
}

#[test]
fn the_errors_of_a_deep_molecule_are_taken_neither_for_genome_nor_for_a_contaminant() {
    let mut sample = plant();
    let circle = sample.random(1200);
    sample.read_circle(&circle, 25_000);
    let run = sample.assemble("");
    assert_eq!(run["warnings"].to_string(), "[]");
    assert_size(&run, SIZE);
    assert!(run["kmer_completeness"].as_f64().unwrap() > 0.98, "{}", run["kmer_completeness"]);
}

#[test]
fn a_genome_is_profiled_though_a_deep_molecule_has_nine_tenths_of_the_reads() {
    let mut sample = Sample::new(9);
    let (genome, circle) = (sample.blocks_of_repeats(3).concat(), sample.random(2400));
    sample.read(&genome, 40);
    sample.read_circle(&circle, 10_000);
    let run = sample.assemble("");
    assert_eq!(run["warnings"].to_string(), "[]");
    assert_size(&run, genome.len());
    assert!((36.0..44.0).contains(&run["estimated_coverage"].as_f64().unwrap()), "{}", run["estimated_coverage"]);
    sample.assert_same_as_reference("");
    assert_complete_by_evaluation(&sample, &[genome, circle.repeat(2)]);
}

#[test]
fn a_very_deep_molecule_that_is_read_alone_is_complete_by_evaluation() {
    let mut sample = Sample::new(10);
    let circle = sample.random(1200);
    sample.read_circle(&circle, 20_000);
    let run = sample.assemble("");
    assert_eq!(run["warnings"].to_string(), "[]");
    assert_size(&run, circle.len());
    // The sample leaves out k-mers that are so deep.
    assert!(run["kmer_completeness"].is_null(), "{}", run["kmer_completeness"]);
    sample.assert_same_as_reference("");
    assert_complete_by_evaluation(&sample, &[circle.clone() + &circle[..100]]);
}

fn evaluate(sample: &Sample, truth: &[String]) -> Value {
    let records = truth.iter().enumerate().map(|(name, letters)| format!(">{name}\n{letters}\n"));
    sample.sandbox.write("truth.fa", String::from_iter(records));
    sample.sandbox.run("evaluate --nodes 3 -t 3 --force --assembly truth.fa -o judged reads_1.fa reads_2.fa");
    sample.sandbox.json("judged/run.json")
}

#[track_caller]
fn assert_complete_by_evaluation(sample: &Sample, truth: &[String]) {
    let run = evaluate(sample, truth);
    assert!(run["kmer_completeness"].as_f64().unwrap() > 0.98, "{}", run["kmer_completeness"]);
    assert_eq!(run["warnings"].to_string(), "[]");
}

#[test]
fn evaluate_does_not_skip_a_thin_genome_with_the_errors_of_a_molecule() {
    let mut sample = Sample::new(12);
    let (genome, circle) = (sample.random(28_000), sample.random(2000));
    sample.read(&genome, 15);
    sample.read_circle(&circle, 6000);
    sample.write_reads();
    let run = evaluate(&sample, &[circle.clone() + &circle[..100], genome[..13_000].to_owned()]);
    assert!(run["kmer_completeness"].as_f64().unwrap() < 0.5, "{}", run["kmer_completeness"]);
    let corrected = run["kmer_completeness_without_errors"].as_f64().unwrap();
    assert!((0.48..0.52).contains(&corrected), "{corrected}");

    let load = |name| thresh_reference::records(&sample.sandbox.path(name)).unwrap();
    let reads = Vec::from_iter(["reads_1.fa", "reads_2.fa"].into_iter().flat_map(load).map(|(_, letters)| letters));
    let twin = thresh_reference::evaluate(&reads, &[load("truth.fa")], &thresh_rules::Options::DEFAULT).comparison;
    let twin = twin.corrected().unwrap();
    assert!((corrected - twin.solid_kmers(|it| it[0] > 0) as f64 / twin.solid_kmers(|_| true) as f64).abs() < 1e-12);

    sample.sandbox.run("evaluate -t 3 --force --min-count 100 --assembly truth.fa -o judged reads_1.fa reads_2.fa");
    assert!(sample.sandbox.read("judged/run.json").contains("too rare to be solid"));
}

#[test]
fn evaluate_does_not_lower_its_threshold_to_a_trace_that_the_assembly_lacks() {
    let mut sample = Sample::new(12);
    let (trace, circle) = (sample.random(28_000), sample.random(2000));
    sample.read(&trace, 15);
    sample.read_circle(&circle, 6000);
    sample.write_reads();
    let run = evaluate(&sample, &[circle.clone() + &circle[..100]]);
    assert!(run["kmer_completeness"].as_f64().unwrap() > 0.99, "{}", run["kmer_completeness"]);
    assert!(run["warnings"].to_string().contains("taken for other DNA"), "{}", run["warnings"]);

    // The same bytes are those of a thin nucleus that the assembly lacks, which is then 7% complete.
    assert!(run["warnings"].to_string().contains("the completeness is about 6."), "{}", run["warnings"]);
    for (size, completeness) in [(30_000, 0.06..0.075), (2000, 0.99..1.01)] {
        let options = format!("--force --genome-size {size} --assembly truth.fa -o judged");
        sample.sandbox.run(&format!("evaluate -t 3 {options} reads_1.fa reads_2.fa"));
        let run = sample.sandbox.json("judged/run.json");
        let given = run["kmer_completeness_without_errors"].as_f64().or(run["kmer_completeness"].as_f64());
        assert!(completeness.contains(&given.unwrap()), "{given:?} with {size}");
    }
    let run = evaluate(&sample, &[circle.clone() + &circle[..100], trace[..1800].to_owned()]);
    assert!(run["warnings"].to_string().contains("the completeness is about 1"), "{}", run["warnings"]);
}

#[test]
fn evaluate_does_not_count_adapter_dimers_towards_the_size() {
    const DIMER: &str = "GATCGGAAGAGCACACGTCTGAACTCCAGTCACTTAGGCATCTCGTATGCCGTCTTCTGCTTG";
    let mut sample = Sample::new(14);
    let genome = sample.random(1_000_000);
    sample.read(&genome, 20);
    for _ in 0..5 * thresh_dna::STRANDED_COUNTS / 8 {
        let read = sample.misread(&format!("{DIMER:G<150}"));
        sample.mates.iter_mut().for_each(|mates| *mates += &format!(">dimer\n{read}\n"));
    }
    sample.write_reads();
    for poly_g in [0, 30] {
        sample.sandbox.write("truth.fa", format!(">c\n{genome}{}\n", "G".repeat(poly_g)));
        sample.sandbox.run("evaluate -t 3 -k 23 --force --assembly truth.fa -o judged reads_1.fa reads_2.fa");
        let size = sample.sandbox.json("judged/run.json")["estimated_genome_size"].as_u64().unwrap();
        assert!((970_000..1_030_000).contains(&size), "{size}");
    }
}

#[test]
fn evaluate_does_not_take_the_variants_of_a_young_repeat_for_errors() {
    let mut sample = Sample::new(13);
    let (genome, unit) = (sample.random(20_000), sample.random(600));
    let array = String::from_iter((0..200).map(|_| sample.mutated(&unit, 400)));
    sample.read(&genome, 40);
    sample.read(&array, 40);
    sample.write_reads();
    let run = evaluate(&sample, &[genome.clone(), unit.clone() + &unit[..100]]);
    assert!(run["kmer_completeness_without_errors"].is_null(), "{}", run["kmer_completeness_without_errors"]);
    assert!(run["estimated_kmers"]["missing"].as_u64() > Some(3000), "{}", run["estimated_kmers"]);
    assert_eq!(evaluate(&sample, &[genome, array])["warnings"].to_string(), "[]");
}

#[test]
fn evaluate_knows_the_errors_of_a_noisy_molecule_and_warns_if_they_are_as_deep_as_the_genome() {
    let mut sample = Sample { error_spacing: 100, ..Sample::new(11) };
    let (genome, circle) = (sample.random(30_000), sample.random(1200));
    sample.read_circle(&circle, 10_000);
    sample.write_reads();
    let truth = [circle.clone() + &circle[..100], genome];
    assert_complete_by_evaluation(&sample, &truth[..1]);

    sample.read(&truth[1], 40);
    sample.write_reads();
    let both =
        |run: &Value| ["kmer_completeness", "kmer_completeness_without_errors"].map(|it| run[it].as_f64().unwrap());
    let run = evaluate(&sample, &truth);
    assert!(run["warnings"].to_string().contains("are as frequent as solid k-mers"), "{}", run["warnings"]);
    assert!(matches!(both(&run), [0.0..0.5, 0.99..=1.0]), "{:?}", both(&run));
    let missing = ["estimated_kmers", "estimated_kmers_without_errors"].map(|it| run[it]["missing"].as_u64().unwrap());
    assert!(missing[0] > 3000 && missing[1] < 300, "{missing:?}");
    // What is truly missing still shows, and an assembly without the molecule is not charged with its errors.
    let run = evaluate(&sample, &[truth[1][..15_600].to_owned()]);
    assert!(matches!(both(&run), [0.0..0.3, 0.49..0.51]), "{:?}", both(&run));
}

#[test]
fn evaluate_warns_of_solid_errors_that_its_search_has_missed() {
    let mut sample = Sample { error_spacing: 1000, ..Sample::new(5) };
    sample.make_errors_uneven(2.3);
    let circles = [1000, 2000].map(|len| sample.random(len));
    sample.read_circle(&circles[0], 10_000);
    sample.read_circle(&circles[1], 2000);
    sample.write_reads();
    let run = evaluate(&sample, &circles.map(|it| it.clone() + &it[..100]));
    assert!(run["warnings"].to_string().contains("are as frequent as solid k-mers"), "{}", run["kmer_completeness"]);
}

#[test]
fn evaluate_counts_a_small_thin_nucleus_that_a_given_size_needs() {
    let mut sample = Sample::new(14);
    let (molecule, nucleus) = (sample.random(8000), sample.random(32_000));
    sample.read(&molecule, 3000);
    sample.read(&nucleus, 12);
    sample.write_reads();
    let warnings = evaluate(&sample, &[molecule])["warnings"].to_string();
    assert!(warnings.contains("the completeness is about 20."), "{warnings}");
    sample.sandbox.run("evaluate -t 3 --force --genome-size 40k --assembly truth.fa -o judged reads_1.fa reads_2.fa");
    let run = sample.sandbox.json("judged/run.json");
    let given = run["kmer_completeness_without_errors"].as_f64().or(run["kmer_completeness"].as_f64());
    assert!((0.18..0.24).contains(&given.unwrap()), "{given:?}");
    assert!(!run["warnings"].to_string().contains("fits no peak"), "{}", run["warnings"]);
}

#[test]
fn evaluate_gives_no_second_completeness_where_variants_lie_among_the_errors() {
    let mut sample = Sample { error_spacing: 100, ..Sample::new(15) };
    let (genome, unit) = (sample.random(40_000), sample.random(800));
    let array = String::from_iter((0..500).map(|_| sample.mutated(&unit, 333)));
    sample.read(&genome, 15);
    sample.read(&array, 15);
    sample.write_reads();
    let run = evaluate(&sample, &[genome.clone(), unit.clone() + &unit[..100]]);
    assert!(run["kmer_completeness_without_errors"].is_null(), "{}", run["kmer_completeness_without_errors"]);
    assert!(run["warnings"].to_string().contains("no figure without them"), "{}", run["warnings"]);
    // An assembly that has the variants leaves only errors.
    let whole = evaluate(&sample, &[genome, array])["kmer_completeness_without_errors"].as_f64();
    assert!(whole > Some(0.99), "{whole:?}");
}

#[test]
fn the_median_insert_of_a_broad_library_is_right_beside_one_contig() {
    for seed in 1..=4 {
        let mut sample = Sample::new(seed);
        let genome = sample.random(100_000);
        for _ in 0..13_000 {
            let len = (0..3).map(|_| sample.rng.usize(50..=316)).sum::<usize>();
            let start = sample.rng.usize(..genome.len() - 1000);
            sample.read_fragment(&genome[start..start + len]);
        }
        let run = sample.assemble("");
        let median = run["libraries"][0]["inserts"]["median"].as_u64().unwrap();
        assert!(run["contigs"] == 1 && median.abs_diff(549) <= 5, "{seed}: {median}");
    }
}
