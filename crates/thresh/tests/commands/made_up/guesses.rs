//! The rounds suit the lengths of all reads, and the graph corrects a wrong guess of the depth of one copy.

use serde_json::Value;

use super::{Sample, both_strands, kmers};

impl Sample {
    /// Pieces of 3 kb between the copies of a repeat that only pairs can cross.
    fn pieces_between_repeats(&mut self) -> String {
        let repeat = self.random(250);
        Vec::from_iter((0..20).map(|_| self.random(3000))).join(&repeat)
    }

    /// Adds pairs whose mates are cut to these lengths. The `coverage` is what they would have had whole.
    fn read_with_lengths(&mut self, genome: &str, coverage: usize, lengths: [usize; 2]) {
        let before = self.mates.each_ref().map(String::len);
        self.read(genome, coverage);
        for ((mates, before), len) in self.mates.iter_mut().zip(before).zip(lengths) {
            let added = mates.split_off(before);
            mates.extend(added.lines().map(|line| format!("{}\n", &line[..len.min(line.len())])));
        }
    }

    /// Adds short fragments with the errors and duplicates of PCR. Their number in each kilobase is log-normal, with this median and σ.
    fn read_after_pcr(&mut self, genome: &str, fragments: f64, sigma: f64) {
        for start in (0..genome.len() - 2000).step_by(1000) {
            let normal = (0..12).map(|_| self.rng.f64()).sum::<f64>() - 6.0;
            for _ in 0..(fragments * (sigma * normal).exp()) as usize {
                let (at, len) = (start + self.rng.usize(..1000), self.rng.usize(160..360));
                let fragment = self.mutated(&genome[at..at + len], 3000);
                let copies = 1 + usize::from(self.rng.usize(..7) == 0);
                (0..copies).for_each(|_| self.read_fragment(&fragment));
            }
        }
    }

    /// Gives `run.json`, and whether the graph was built again.
    fn assemble_and_tell(&self, options: &str) -> (Value, bool) {
        self.write_reads();
        let command = format!("assemble --nodes 3 -t 3 --force -o out {options} reads_1.fa reads_2.fa");
        let log = String::from_utf8(self.sandbox.command(&command).output().unwrap().stderr).unwrap();
        self.assert_same_as_reference(options);
        (self.sandbox.json("out/run.json"), log.contains("the graph is built again"))
    }
}

fn last_k(run: &Value) -> u64 {
    run["rounds"].as_array().unwrap().last().unwrap()["k"].as_u64().unwrap()
}

#[track_caller]
fn assert_near(run: &Value, figure: &str, expected: usize, tolerance: f64) {
    let found = run[figure].as_f64().unwrap();
    assert!((found / expected as f64 - 1.0).abs() < tolerance, "{figure} is {found}, not {expected}");
}

#[test]
fn a_library_of_short_reads_neither_holds_k_back_nor_falsifies_a_figure() {
    let mut sample = Sample::new(1);
    let genome = sample.pieces_between_repeats();
    sample.read(&genome, 30);
    let alone = sample.assemble("");
    sample.read_with_lengths(&genome, 60, [50, 50]);
    let (run, is_redone) = sample.assemble_and_tell("");
    assert!(!is_redone && last_k(&run).abs_diff(last_k(&alone)) <= 6, "{} and {}", run["rounds"], alone["rounds"]);
    assert_eq!(run["warnings"].to_string(), "[]");
    assert_near(&run, "estimated_genome_size", genome.len(), 0.05);
    assert_near(&run, "n50", genome.len(), 0.02);
}

#[test]
fn k_leaves_room_for_the_shorter_mate_of_most_pairs() {
    // The second read is short in all pairs, in two thirds of them, or in a quarter.
    for (whole, cut, len, ks) in
        [(0, 60, 90, 79..=87), (0, 60, 50, 41..=47), (20, 40, 60, 51..=57), (45, 15, 60, 95..=127)]
    {
        let mut sample = Sample::new(2);
        let genome = sample.pieces_between_repeats();
        sample.read(&genome, whole);
        sample.read_with_lengths(&genome, cut, [150, len]);
        let (run, _) = sample.assemble_and_tell("");
        assert!(ks.contains(&last_k(&run)), "{len}: {}", run["rounds"]);
        assert_near(&run, "n50", genome.len(), 0.02);
    }
}

#[test]
fn a_hexaploid_is_counted_though_its_alleles_and_a_contaminant_outnumber_its_other_kmers() {
    let mut sample = Sample::new(3);
    let ancestor = sample.random(100_000);
    for _ in 0..3 {
        let subgenome = sample.mutated(&ancestor, 62);
        for _ in 0..2 {
            let haplotype = sample.mutated(&subgenome, 250);
            sample.read(&haplotype, 15);
        }
    }
    let contaminant = sample.random(120_000);
    sample.read(&contaminant, 12);
    let (run, _) = sample.assemble_and_tell("");
    assert_near(&run, "estimated_genome_size", 300_000, 0.1);
    assert_eq!(run["pairing"]["collapsed_alleles"], true);
}

#[test]
fn a_contaminant_with_more_kmers_than_the_genome_is_found_out_by_the_graph() {
    let mut sample = Sample::new(4);
    let (genome, contaminant) = (sample.blocks_of_repeats(6).concat(), sample.random(150_000));
    sample.read(&genome, 50);
    let (alone, is_redone) = sample.assemble_and_tell("");
    assert!(!is_redone);
    sample.read(&contaminant, 17);
    let (run, is_redone) = sample.assemble_and_tell("");
    assert!(is_redone);
    assert_near(&run, "estimated_coverage", alone["estimated_coverage"].as_f64().unwrap() as usize, 0.1);
    assert!(last_k(&run) + 20 > last_k(&alone), "{} and {}", run["rounds"], alone["rounds"]);
}

#[test]
fn its_size_keeps_a_close_tetraploid_apart_beside_a_plastid_with_half_of_the_reads() {
    let mut sample = Sample::new(5);
    let (one, circle) = (sample.random(100_000), sample.random(4000));
    for subgenome in [sample.mutated(&one, 120), one] {
        sample.read(&subgenome, 25);
    }
    sample.read_circle(&circle, 1250);
    let (collapsed, is_redone) = sample.assemble_and_tell("");
    assert!(!is_redone);
    assert_near(&collapsed, "contig_bases", 104_000, 0.1);
    let (run, is_redone) = sample.assemble_and_tell("--genome-size 200k");
    assert!(is_redone && run["pairing"]["merged_bubbles"] == 0);
    assert_near(&run, "contig_bases", 204_000, 0.2);
    assert!(!sample.assemble_and_tell("--genome-size 100k").1);
}

#[test]
fn an_inbred_hexaploid_with_gc_bias_has_no_alleles_to_collapse() {
    let sandbox = Sample::new(6).sandbox;
    for (heterozygosity, is_collapsed) in [(0.0, false), (0.002, true)] {
        let recipe = format!("--profile plant --genome-size 1M --gc-bias 10 --heterozygosity {heterozygosity}");
        let reads = sandbox.simulate(&recipe).join(" ");
        sandbox.run(&format!("assemble --nodes 1 -t 3 --force -o out {reads}"));
        assert_eq!(sandbox.json("out/run.json")["pairing"]["collapsed_alleles"], is_collapsed);
        std::fs::remove_dir_all(sandbox.path("reads")).unwrap();
    }
}

#[test]
fn a_few_variants_of_repeats_where_a_bacterium_is_read_thinly_do_not_make_it_heterozygous() {
    let mut sample = Sample::new(8);
    let repeat = sample.random(3000);
    let thin = String::from_iter((0..4).map(|_| sample.random(15_000) + &sample.mutated(&repeat, 400)));
    let rest = sample.random(600_000);
    sample.read(&(rest.clone() + &thin), 15);
    sample.read(&rest, 15);
    let run = sample.assemble("");
    assert!(
        run["pairing"]["half_depth_substitutions"].as_u64() >= Some(8),
        "{}",
        run["pairing"]["half_depth_substitutions"]
    );
    assert_eq!(run["pairing"]["collapsed_alleles"], false);
    assert_near(&run, "contig_bases", rest.len() + thin.len(), 0.02);
}

#[test]
fn uneven_coverage_does_not_pass_for_subgenomes_whose_first_k_is_greater() {
    let first_k = |sample: &Sample| sample.assemble("")["rounds"][0]["k"].as_u64().unwrap();
    let (mut uneven, mut tetraploid) = (Sample::new(9), Sample::new(9));
    for coverage in [25, 30, 35, 40, 40, 45, 55, 70, 85] {
        let part = uneven.random(15_000);
        uneven.read(&part, coverage);
        for subgenome in [tetraploid.mutated(&part, 35), part] {
            tetraploid.read(&subgenome, 40);
        }
    }
    assert_eq!(first_k(&uneven), 25);
    assert!(first_k(&tetraploid) > 45);
}

#[test]
fn a_repeat_rich_diploid_is_collapsed_up_to_the_documented_heterozygosity() {
    for coverage in [30, 100] {
        let sandbox = Sample::new(7).sandbox;
        let recipe =
            format!("--profile plant --ploidy 1 --genome-size 500k --heterozygosity 0.011 --coverage {coverage}");
        let reads = sandbox.simulate(&recipe).join(" ");
        sandbox.run(&format!("assemble --nodes 1 -t 3 -o out {reads}"));
        assert_near(&sandbox.json("out/run.json"), "contig_bases", 500_000, 0.2);
    }
}

#[test]
fn a_much_duplicated_inbred_genome_is_not_taken_for_a_diploid() {
    for seed in 1..=3 {
        let mut sample = Sample::new(seed);
        for _ in 0..6 {
            let segment = sample.random(20_000);
            for _ in 0..2 {
                let chromosome = sample.random(13_000) + &sample.mutated(&segment, 1500) + &sample.random(13_000);
                sample.read(&chromosome, 20);
            }
        }
        let run = sample.assemble_seed(seed, "");
        assert_near(&run, "estimated_genome_size", 12 * 46_000, 0.05);
        assert_eq!(run["pairing"]["collapsed_alleles"], false);
    }
}

#[test]
fn the_thinner_half_of_a_patchy_library_is_not_taken_for_alleles() {
    for seed in 1..=4 {
        let mut sample = Sample::new(seed);
        let genome = sample.random(400_000);
        // The depth of each kilobase is log-normal, with a median of 24x and a mean of 30x.
        for start in (0..genome.len() - 2000).step_by(1000) {
            let normal = (0..12).map(|_| sample.rng.f64()).sum::<f64>() - 6.0;
            sample.read_from(&genome[start..], 1000, (24.0 * (0.7 * normal).exp()).round() as usize);
        }
        let run = sample.assemble_seed(seed, "");
        let k = last_k(&run) as f64;
        let of_one_copy =
            run["pairing"]["single_copy_depth"].as_f64().unwrap() * 150.0 / (151.0 - k) / 0.998_f64.powf(k);
        assert!((19.0..35.0).contains(&of_one_copy), "{seed}: {of_one_copy}");
    }
}

#[test]
fn errors_that_pcr_has_duplicated_seldom_get_into_the_contigs() {
    let mut wrong = 0;
    for seed in 1..=3 {
        let mut sample = Sample::new(seed);
        let genome = sample.blocks_of_repeats(20).concat();
        sample.read_after_pcr(&genome, 70.0, 0.7);
        sample.assemble_seed(seed, "");
        let (truth, contigs) = (both_strands(&[genome]), sample.sequences("out/contigs.fa"));
        wrong += kmers(&contigs).difference(&kmers(&truth)).count();
    }
    assert!(wrong < 150, "{wrong} 31-mers are wrong");
}

#[test]
fn a_diploid_is_written_once_beside_a_contaminant_at_half_of_its_depth() {
    for seed in 1..=2 {
        let mut sample = Sample::new(seed);
        let (genome, contaminant) = (sample.random(150_000), sample.random(70_000));
        let other = sample.mutated(&genome, 130);
        for molecule in [&genome, &other, &contaminant] {
            sample.read(molecule, 28);
        }
        let (run, is_redone) = sample.assemble_and_tell("");
        assert_near(&run, "contig_bases", genome.len() + contaminant.len(), 0.05);
        assert!(is_redone, "the contaminant of sample {seed} has not misled the guess");
    }
}

#[test]
fn a_contaminant_at_a_quarter_of_the_depth_does_not_pass_for_the_alleles_of_subgenomes() {
    let mut sample = Sample::new(1);
    let (genome, contaminant) = (sample.random(200_000), sample.random(50_000));
    let other = sample.mutated(&genome, 95);
    for (molecule, coverage) in [(&genome, 20), (&other, 20), (&contaminant, 10)] {
        sample.read(molecule, coverage);
    }
    assert_near(&sample.assemble(""), "contig_bases", genome.len() + contaminant.len(), 0.15);
}

#[test]
fn a_diploid_is_written_once_beside_a_contaminant_of_its_own_size() {
    for seed in 1..=3 {
        let mut sample = Sample::new(seed);
        let (genome, contaminant) = (sample.random(120_000), sample.random(120_000));
        let other = sample.mutated(&genome, 200);
        for molecule in [&genome, &other, &contaminant] {
            sample.read(molecule, 30);
        }
        assert_near(&sample.assemble_seed(seed, ""), "contig_bases", genome.len() + contaminant.len(), 0.05);
    }
}

#[test]
fn a_size_that_is_a_quarter_too_small_merges_no_subgenomes_beside_a_deep_contaminant() {
    for seed in 1..=3 {
        let mut sample = Sample::new(seed);
        let (ancestor, contaminant) = (sample.random(100_000), sample.random(40_000));
        let subgenomes = [(); 3].map(|()| sample.mutated(&ancestor, 35));
        subgenomes.iter().for_each(|it| sample.read(it, 30));
        sample.read(&contaminant, 60);
        let [right, small] = ["300k", "225k"].map(|size| {
            sample.assemble_seed(seed, &format!("--genome-size {size}"))["pairing"]["single_copy_depth"].clone()
        });
        assert_eq!(right, small, "{seed}");
    }
}

#[test]
fn the_long_flanks_of_duplications_are_not_taken_for_a_contaminant() {
    for (seed, coverage) in [(1, 20), (2, 30), (3, 45)] {
        let mut sample = Sample::new(seed);
        for _ in 0..2 {
            let segment = sample.random(100_000);
            for _ in 0..2 {
                let chromosome = sample.random(25_000) + &sample.mutated(&segment, 400) + &sample.random(25_000);
                sample.read(&chromosome, coverage);
            }
        }
        assert_eq!(sample.assemble_seed(seed, "")["pairing"]["collapsed_alleles"], false, "{coverage}x");
    }
}

#[test]
fn the_variants_of_repeats_in_a_patchy_library_are_not_taken_for_alleles() {
    for seed in 1..=3 {
        let mut sample = Sample::new(seed);
        let genome = sample.blocks_of_repeats(20).concat();
        sample.read_after_pcr(&genome, 70.0, 0.7);
        assert_eq!(sample.assemble_seed(seed, "")["pairing"]["collapsed_alleles"], false, "{seed}");
    }
}

#[test]
fn a_thin_genome_and_its_contaminant_are_not_taken_for_one_uneven_peak() {
    // These are the seeds at which the two make one wide peak.
    for seed in [3, 4, 6] {
        let mut sample = Sample::new(seed);
        // A growing bacterium is read most deeply at its origin.
        let (genome, contaminant) = (sample.random(600_000), sample.random(190_000));
        for (part, coverage) in [7, 9, 10, 12, 14, 17, 22].into_iter().enumerate() {
            sample.read_from(&genome[85_000 * part..], 85_000, coverage);
        }
        sample.read(&contaminant, 6);
        let run = sample.assemble_seed(seed, "");
        let depth = run["pairing"]["single_copy_depth"].as_f64().unwrap();
        assert!((7.0..11.0).contains(&depth), "{seed}: one copy has {depth} at k={}", last_k(&run));
    }
}

#[test]
fn a_second_strain_is_named_in_an_uneven_library_with_errors_of_pcr_and_only_then() {
    for (second_fragments, is_named) in [(25.0, true), (0.0, false)] {
        let mut sample = Sample::new(1);
        let genome = sample.random(200_000);
        let second = sample.mutated(&genome, 250);
        sample.read_after_pcr(&genome, 125.0 - second_fragments, 0.45);
        sample.read_after_pcr(&second, second_fragments, 0.45);
        let codes = sample.assemble("")["warning_codes"].to_string();
        assert_eq!(codes.contains("mixed-individuals"), is_named, "{codes}");
    }
}

#[test]
fn a_haploid_that_is_mostly_old_transposons_gets_no_round_at_a_small_k() {
    let sandbox = Sample::new(1).sandbox;
    let recipe = "--profile plant --ploidy 1 --heterozygosity 0 --organelles 0 --genome-size 1M --coverage 30";
    for (transposons, rounds) in [(0.85, 1), (0.1, 2)] {
        let reads = sandbox.simulate(&format!("{recipe} --transposon-age 0.1 --transposons {transposons}")).join(" ");
        sandbox.run(&format!("assemble --nodes 1 -t 3 --force -o out {reads}"));
        assert_eq!(sandbox.json("out/run.json")["rounds"].as_array().unwrap().len(), rounds, "{transposons}");
        std::fs::remove_dir_all(sandbox.path("reads")).unwrap();
    }
}

#[test]
fn a_diploid_is_written_once_beside_a_contaminant_with_repeats_at_half_of_its_depth() {
    for seed in 1..=2 {
        let mut sample = Sample::new(seed);
        let (genome, repeat) = (sample.random(120_000), sample.random(1300));
        let (other, contaminant) =
            (sample.mutated(&genome, 200), [(); 3].map(|()| sample.random(40_000)).join(&repeat));
        for molecule in [&genome, &other, &contaminant] {
            sample.read(molecule, 30);
        }
        assert_near(&sample.assemble_seed(seed, ""), "contig_bases", genome.len() + contaminant.len(), 0.05);
    }
}

#[test]
fn a_tetraploid_of_the_right_size_stays_apart_beside_a_contaminant_at_twice_its_depth() {
    for seed in 1..=2 {
        let mut sample = Sample::new(seed);
        let (ancestor, contaminant) = (sample.random(70_000), sample.random(84_000));
        for subgenome in [sample.mutated(&ancestor, 50), ancestor] {
            for haplotype in [sample.mutated(&subgenome, 330), subgenome] {
                sample.read(&haplotype, 15);
            }
        }
        sample.read(&contaminant, 60);
        assert_near(&sample.assemble_seed(seed, "--genome-size 140k"), "contig_bases", 224_000, 0.08);
    }
}

#[test]
fn a_size_that_is_too_small_does_not_double_the_depth_beside_a_deep_contaminant() {
    let mut sample = Sample::new(1);
    let (genome, contaminant) = (sample.random(300_000), sample.random(50_000));
    sample.read(&genome, 25);
    sample.read(&contaminant, 50);
    let [right, small] = ["300k", "255k"]
        .map(|size| sample.assemble(&format!("-k 71 --genome-size {size}"))["pairing"]["single_copy_depth"].clone());
    assert_eq!(right, small);
}
