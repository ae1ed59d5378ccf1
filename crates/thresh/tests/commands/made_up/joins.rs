//! Neither pairs nor long reads join what does not belong together, and long reads cut nothing that does.

use serde_json::Value;

use super::{Sample, both_strands};
use crate::common::{Sandbox, reverse_complement};

const SEEDS: [u64; 3] = [1, 2, 3];
const LONG: &str = "--long-reads long.fa";

impl Sample {
    /// Reads of either strand, with errors, that have this length unless their chromosome ends.
    pub(super) fn long_reads(&mut self, chromosome: &str, len: usize, coverage: usize) -> Vec<String> {
        let mut read = |_| {
            let end = self.rng.usize(1..chromosome.len() + len);
            let read = self.mutated(&chromosome[end.saturating_sub(len)..end.min(chromosome.len())], 1000);
            if self.rng.bool() { reverse_complement(&read) } else { read }
        };
        (0..(chromosome.len() + len) * coverage / len).map(&mut read).collect()
    }

    pub(super) fn write_long_reads(&self, reads: &[String]) {
        self.sandbox
            .write("long.fa", String::from_iter(reads.iter().zip(0..).map(|(it, name)| format!(">{name}\n{it}\n"))));
    }

    pub(super) fn assemble_like_reference(&self, options: &str) -> Value {
        let run = self.assemble(options);
        self.assert_same_as_reference(options);
        run
    }

    /// The reference is slow, so it is asked only about the first seed.
    pub(super) fn assemble_seed(&self, seed: u64, options: &str) -> Value {
        if seed == 1 { self.assemble_like_reference(options) } else { self.assemble(options) }
    }

    /// A chromosome with so many arrays, and the places of two probes around each.
    fn with_arrays(
        &mut self,
        count: usize,
        apart: usize,
        mut array: impl FnMut(&mut Self) -> String,
    ) -> (String, Vec<[usize; 2]>) {
        let (mut genome, mut probes) = (self.random(apart), Vec::new());
        for _ in 0..count {
            let start = genome.len();
            genome += &array(self);
            probes.push([start - 1000, genome.len() + 1000]);
            genome += &self.random(apart);
        }
        (genome, probes)
    }

    /// For each two probes that one contig has, by how many bases their distance is wrong.
    fn errors_of_distance(&self, genome: &str, probes: &[[usize; 2]]) -> Vec<usize> {
        let contigs = both_strands(&self.sequences("out/contigs.fa"));
        let error = |places: &[usize; 2], contig: &String| {
            let [left, right] = places.map(|at| contig.find(&genome[at..at + 40]));
            Some((right? + places[0]).abs_diff(left? + places[1]))
        };
        probes.iter().filter_map(|places| contigs.iter().find_map(|it| error(places, it))).collect()
    }

    /// For each contig, the number of the molecules of which it has a probe at any of these places.
    fn molecules_in_contigs(&self, molecules: &[String], places: &[usize]) -> Vec<usize> {
        let count = |contig: &String| {
            let strands = both_strands(std::slice::from_ref(contig));
            let has = |molecule: &&String| {
                places.iter().any(|&at| strands.iter().any(|it| it.contains(&molecule[at..at + 40])))
            };
            molecules.iter().filter(has).count()
        };
        self.sequences("out/contigs.fa").iter().map(count).collect()
    }
}

#[test]
fn pairs_do_not_write_a_tandem_array_as_one_copy() {
    for (seed, (unit, copies)) in SEEDS.into_iter().zip([(300, 4), (500, 4), (1000, 3)]) {
        let mut sample = Sample::new(seed);
        let (genome, probes) = sample.with_arrays(40, 6000, |it| it.random(unit).repeat(copies));
        sample.read(&genome, 25);
        sample.assemble_seed(seed, "");
        let errors = sample.errors_of_distance(&genome, &probes);
        assert!(errors.iter().all(|&it| it == 0), "{unit}: {errors:?}");
    }
}

#[test]
fn three_units_that_are_read_thinly_are_not_written_as_two() {
    for seed in SEEDS {
        let mut sample = Sample::new(seed);
        let (genome, probes) = sample.with_arrays(80, 3000, |it| it.random(400).repeat(3));
        sample.read(&genome, 20);
        sample.assemble_seed(seed, "");
        let errors = sample.errors_of_distance(&genome, &probes);
        assert!(errors.iter().all(|&it| it == 0), "{seed}: {errors:?}");
    }
}

#[test]
fn a_small_circle_that_long_reads_join_to_a_chromosome_is_linear_in_the_reference_too() {
    let (mut sample, mut reads) = (Sample::new(1), Vec::new());
    for _ in 0..20 {
        let [first, last] = [(); 2].map(|()| {
            let repeat = sample.random(900);
            format!("{repeat}{}{repeat}", sample.random(2500))
        });
        let chromosome = first + &sample.random(12_000) + &last;
        sample.read(&chromosome, 20);
        reads.extend([(); 5].map(|()| sample.mutated(&chromosome, 500)));
    }
    sample.write_long_reads(&reads);
    sample.assemble_like_reference("--long-reads long.fa");
    assert_eq!(sample.sandbox.read("out/contigs.tsv"), sample.sandbox.read("expected/contigs.tsv"));
}

fn assert_three_short_units_lose_none(seed: u64, units: std::ops::Range<usize>, coverage: usize) {
    let mut sample = Sample::new(seed);
    let mut lengths = units.step_by(3).cycle();
    let (genome, probes) = sample.with_arrays(80, 2500, |it| it.random(lengths.next().unwrap()).repeat(3));
    sample.read(&genome, coverage);
    sample.assemble_seed(seed, "");
    let errors = sample.errors_of_distance(&genome, &probes);
    assert!(errors.iter().all(|&it| it == 0), "arrays have lost bases: {errors:?}");
}

#[test]
fn arrays_whose_units_are_too_short_for_anchors_lose_none() {
    assert_three_short_units_lose_none(1, 180..181, 80);
    assert_three_short_units_lose_none(2, 60..200, 40);
    assert_three_short_units_lose_none(3, 60..200, 20);
}

#[test]
fn arrays_lose_no_unit_though_the_inserts_are_longer_than_they_are() {
    for (seed, insert) in SEEDS.into_iter().zip([500, 550, 700]) {
        let (mut sample, mut copies) = (Sample::new(seed), [3, 4].into_iter().cycle());
        let mut lengths = (150..200).step_by(7).cycle();
        let (genome, probes) =
            sample.with_arrays(30, 2500, |it| it.random(lengths.next().unwrap()).repeat(copies.next().unwrap()));
        for _ in 0..genome.len() * 40 / 300 {
            let (at, len) = (sample.rng.usize(..genome.len() - 1000), sample.rng.usize(insert - 100..insert + 100));
            sample.read_fragment(&genome[at..at + len]);
        }
        sample.assemble_seed(seed, "");
        let errors = sample.errors_of_distance(&genome, &probes);
        assert!(errors.iter().all(|&it| it == 0), "{insert}: {errors:?}");
    }
}

#[test]
fn mates_that_skip_the_second_unit_of_an_array_are_not_taken_for_an_allele() {
    for seed in SEEDS {
        let (mut sample, mut lengths) = (Sample::new(seed), (110..350).step_by(6));
        let (genome, probes) = sample.with_arrays(40, 2500, |it| it.random(lengths.next().unwrap()).repeat(2));
        for haplotype in [sample.mutated(&genome, 250), genome.clone()] {
            sample.read(&haplotype, 25);
        }
        sample.assemble_seed(seed, "");
        let errors = sample.errors_of_distance(&genome, &probes);
        assert!(errors.len() > 10 && errors.iter().all(|&it| it == 0), "{seed}: {errors:?}");
    }
}

#[test]
fn a_plasmid_that_shares_a_repeat_with_the_chromosome_is_not_spliced_into_it() {
    for (seed, coverage) in SEEDS.into_iter().zip([39, 43, 22]) {
        let mut sample = Sample::new(seed);
        let mut molecules = Vec::new();
        for _ in 0..4 {
            let repeat = sample.random(1300);
            let (chromosome, plasmid) =
                (sample.random(40_000) + &repeat + &sample.random(40_000), sample.random(20_000) + &repeat);
            sample.read(&chromosome, 30);
            sample.read_circle(&plasmid, coverage);
            molecules.extend([chromosome, plasmid]);
        }
        sample.assemble_seed(seed, "");
        let found = sample.molecules_in_contigs(&molecules, &[10_000]);
        assert!(found.iter().sum::<usize>() == 8 && !found.contains(&2), "{coverage}: {found:?}");
    }
}

#[test]
fn a_large_plasmid_is_not_spliced_into_a_chromosome_of_its_own_depth() {
    for seed in SEEDS {
        let mut sample = Sample::new(seed);
        let repeat = sample.random(1300);
        let molecules = [sample.random(40_000) + &repeat + &sample.random(40_000), sample.random(60_000) + &repeat];
        sample.read(&molecules[0], 40);
        sample.read_circle(&molecules[1], 40);
        sample.assemble_seed(seed, "");
        let found = sample.molecules_in_contigs(&molecules, &[10_000]);
        assert!(found.iter().sum::<usize>() == 2 && !found.contains(&2), "{seed}: {found:?}");
    }
}

#[test]
fn plasmids_do_not_pass_for_a_bias_of_their_gc() {
    for seed in SEEDS {
        let (mut sample, mut molecules) = (Sample::new(seed), Vec::new());
        for _ in 0..12 {
            let repeat = sample.random(1300);
            let chromosome = sample.random(15_000) + &repeat + &sample.random(15_000);
            let mut poor_in_gc = Vec::from_iter("AAATTTGGCC".repeat(1500).chars());
            sample.rng.shuffle(&mut poor_in_gc);
            let plasmid = String::from_iter(poor_in_gc) + &repeat;
            sample.read(&chromosome, 30);
            sample.read_circle(&plasmid, 40);
            molecules.extend([chromosome, plasmid]);
        }
        sample.assemble_seed(seed, "");
        let found = sample.molecules_in_contigs(&molecules, &[10_000]);
        assert!(found.iter().sum::<usize>() == 24 && !found.contains(&2), "{seed}: {found:?}");
    }
}

#[test]
fn long_reads_keep_all_copies_of_a_tandem_duplication() {
    for seed in SEEDS {
        let mut sample = Sample::new(seed);
        let (genome, probes) = sample.with_arrays(20, 15_000, |it| {
            let gene = it.random(3000);
            (0..3).map(|_| it.mutated(&gene, 1000)).collect()
        });
        sample.read(&genome, 25);
        let reads = sample.long_reads(&genome, 15_000, 5);
        sample.write_long_reads(&reads);
        sample.assemble_seed(seed, LONG);
        let errors = sample.errors_of_distance(&genome, &probes);
        assert!(errors.len() >= 10 && errors.iter().all(|&it| it < 50), "{seed}: {errors:?}");
    }
}

#[test]
fn long_reads_do_not_join_two_chromosomes_through_a_duplication() {
    for seed in SEEDS {
        let (mut sample, mut chromosomes, mut reads) = (Sample::new(seed), Vec::new(), Vec::new());
        for _ in 0..6 {
            let segment = sample.random(30_000);
            for _ in 0..2 {
                let chromosome = sample.random(30_000) + &sample.mutated(&segment, 667) + &sample.random(30_000);
                sample.read(&chromosome, 13);
                reads.extend(sample.long_reads(&chromosome, 15_000, 5));
                chromosomes.push(chromosome);
            }
        }
        sample.write_long_reads(&reads);
        let run = sample.assemble_seed(seed, LONG);
        let found = sample.molecules_in_contigs(&chromosomes, &[20_000, 25_000, 65_000, 70_000]);
        assert!(!found.contains(&2) && run["n50"].as_u64() > Some(60_000), "{seed}: an N50 of {}", run["n50"]);
    }
}

#[test]
fn adapters_poor_tails_and_reads_that_fold_back_cut_no_contig() {
    for seed in SEEDS {
        let mut sample = Sample::new(seed);
        let (genome, adapter) = (sample.random(300_000), sample.random(130));
        sample.read(&genome, 25);
        let mut reads = sample.long_reads(&genome, 4000, 3);
        for (number, read) in reads.iter_mut().enumerate() {
            *read = match (seed, number % 5) {
                (1, _) => adapter.clone() + read,
                (2, 0) => read.clone() + &sample.random(1500),
                (3, 0) => read.clone() + &reverse_complement(&read[read.len() / 2..]),
                _ => continue,
            };
        }
        sample.write_long_reads(&reads);
        let run = sample.assemble_seed(seed, LONG);
        assert!(run["long_reads"]["used"] == true && run["long_reads"]["cuts"] == 0, "{seed}: {}", run["long_reads"]);
    }
}

#[test]
fn each_circle_ends_with_its_first_bases_and_long_reads_open_a_false_one() {
    let mut sample = Sample::new(1);
    let [before, first, repeat, second, after] = [30_000, 5000, 150, 5000, 30_000].map(|len| sample.random(len));
    // The short reads show a circle that only pairs can close, and the long reads show its bases within the chromosome.
    let flanks = [before, after];
    flanks.iter().for_each(|flank| sample.read(flank, 40));
    let middle = [&first[..2500], &repeat, &second, &repeat, &first[2500..]].concat();
    sample.read_circle(&middle, 40);
    sample.assemble_like_reference("");
    let circles = |sample: &Sample| {
        let table = sample.sandbox.read("out/contigs.tsv");
        let rows = table.lines().skip(1).zip(sample.sequences("out/contigs.fa"));
        Vec::from_iter(rows.filter(|it| it.0.contains("\tyes\t")).map(|it| it.1))
    };
    let [circle] = &circles(&sample)[..] else { panic!("the pairs close one circle") };
    assert!(circle.len() > middle.len() + 30 && circle.starts_with(&circle[middle.len()..]), "{}", circle.len());

    let reads = sample.long_reads(&flanks.join(&middle), 8000, 10);
    sample.write_long_reads(&reads);
    let run = sample.assemble_like_reference(LONG);
    assert!(circles(&sample).is_empty() && run["n50"].as_u64() > Some(70_000), "{}", run["n50"]);
}

#[test]
fn a_piece_is_written_if_the_gap_that_it_lies_in_is_refuted() {
    let mut sample = Sample::new(1);
    let [left, small, right] = [20_000, 1000, 20_000].map(|len| sample.random(len));
    [&left, &small, &right].into_iter().for_each(|it| sample.read(it, 40));
    let [near, far, elsewhere, other] = [1000, 3000, 2000, 2000].map(|len| sample.random(len));
    // A chimera spans the gap and passes the small piece by. Two reads with that piece, and two from the other side, leave it.
    let mut reads = vec![[&left[12_000..], &near, &sample.random(1000), &far, &right[..8000]].concat()];
    for start in [10_000, 11_000] {
        reads.push([&left[start..], &near, &small, &elsewhere].concat());
        reads.push([&other, &far[1500..], &right[..start]].concat());
    }
    sample.write_long_reads(&[reads, vec![left, right]].concat());
    let run = sample.assemble_like_reference(LONG);
    assert!(run["long_reads"]["used"] == true && run["long_reads"]["joins"] == 0, "{}", run["long_reads"]);
    assert!(sample.molecules_in_contigs(&[small], &[480]).contains(&1));
}

#[test]
fn the_work_on_a_gap_is_bounded_in_length_and_in_depth() {
    let mut sample = Sample::new(1);
    let [left, middle, right, short, long] = [3000, 3000, 3000, 500, 150_000].map(|len| sample.random(len));
    [&left, &middle, &right].into_iter().for_each(|it| sample.read(it, 40));
    let enriched = [&left[2000..], &short, &middle[..1000]].concat();
    let mut reads = Vec::from_iter((0..3000).map(|_| sample.mutated(&enriched, 500)));
    reads.extend(vec![[middle, long, right].concat(); 3].iter().map(|it| sample.mutated(it, 500)));
    sample.write_long_reads(&reads);
    assert_eq!(sample.assemble_like_reference(LONG)["long_reads"]["joins"], 1);
    sample.write_long_reads(&reads[3000..]);
    assert_eq!(sample.assemble(LONG)["long_reads"]["joins"], 0);
}

#[test]
fn accurate_reads_join_many_short_contigs_though_each_read_misses_some() {
    for coverage in [5, 25] {
        let sandbox = Sandbox::new();
        sandbox.simulate(&format!(
            "--profile wheat --genome-size 300k --seed 4 --long-reads hifi --long-coverage {coverage}"
        ));
        // Without `--min-count`, deep HiFi reads would be assembled alone.
        let reads = "--single reads/L1_R1.fq reads/L1_R2.fq --long-reads reads/long.fq";
        sandbox.run(&format!("assemble --nodes 1 -t 3 -o out --min-count 2 {reads}"));
        let run = sandbox.json("out/run.json");
        assert!(run["long_reads"]["joins"].as_u64() > Some(0), "{coverage}x: {}", run["long_reads"]);
        let [contigs, n50] = ["contigs", "n50"].map(|it| run[it].as_u64().unwrap());
        assert!(contigs <= 30 && n50 >= 50_000, "{coverage}x: {contigs} contigs with an N50 of {n50}");
    }
}

#[test]
fn long_reads_of_a_relative_that_shares_only_islands_are_not_used() {
    for seed in SEEDS {
        let mut sample = Sample::new(seed);
        let islands = [(); 12].map(|()| sample.random(8000));
        let [genome, relative] =
            [(); 2].map(|()| String::from_iter(islands.iter().map(|it| sample.random(15_000) + it)));
        sample.read(&genome, 25);
        for (source, is_used) in [(relative, false), (genome, true)] {
            let reads = sample.long_reads(&source, 15_000, 8);
            sample.write_long_reads(&reads);
            let run = sample.assemble_seed(seed, LONG);
            assert_eq!(run["long_reads"]["used"], is_used, "{seed}");
            assert_eq!(run["warnings"].to_string().contains("contradict the contigs"), !is_used, "{seed}");
        }
    }
}

#[test]
fn long_reads_that_differ_as_alleles_do_are_used_only_if_the_sample_has_alleles() {
    for seed in SEEDS {
        let mut sample = Sample::new(seed);
        let repeat = sample.random(3000);
        let genome = [(); 4].map(|()| sample.random(40_000)).join(&repeat);
        let other = sample.mutated(&genome, 200);
        let [own, foreign] = [&genome, &other].map(|it| sample.long_reads(it, 15_000, 5));
        let are_used = |sample: &Sample, reads: &[String]| {
            sample.write_long_reads(reads);
            sample.assemble_seed(seed, LONG)["long_reads"]["used"] == true
        };
        sample.read(&genome, 20);
        assert!(are_used(&sample, &own) && !are_used(&sample, &foreign), "{seed}");
        sample.read(&other, 20);
        assert!(are_used(&sample, &[own, foreign].concat()), "{seed}");
    }
}

/// Gives the figures of 25x of long reads from a genome with repeats. `spacing` says how often a read has an error, given its number
/// and that of the stretch of 20 bases.
fn noisy_long_reads(spacing: impl Fn(usize, usize) -> usize) -> Value {
    let mut sample = Sample::new(1);
    let repeat = sample.random(3000);
    let genome = [(); 6].map(|()| sample.random(30_000)).join(&repeat);
    sample.read(&genome, 30);
    let mut read = |number| {
        let first = sample.rng.usize(..genome.len() / 20 - 500);
        (first..first + 500).map(|at| sample.mutated(&genome[20 * at..][..20], spacing(number, at))).collect()
    };
    let reads: Vec<String> = (0..genome.len() / 400).map(&mut read).collect();
    sample.write_long_reads(&reads);
    sample.assemble_like_reference(LONG)["long_reads"].clone()
}

#[test]
fn noisy_long_reads_are_used_although_their_errors_recur() {
    let found = noisy_long_reads(|_, stretch| if thresh_dna::mix(stretch as u64).is_multiple_of(3) { 6 } else { 15 });
    assert!(found["used"] == true && found["joins"] == 5, "{found}");
}

#[test]
fn the_own_long_reads_of_an_inbred_sample_differ_from_it_only_by_their_errors() {
    let found = noisy_long_reads(|number, _| [8, 10, 15, 50][number % 4]);
    let [errors, differences] = ["error_rate", "difference_rate"].map(|it| found[it].as_f64().unwrap());
    assert!(errors > 0.045 && differences - errors < 0.005, "{found}");
}

#[test]
fn mates_that_leave_an_array_of_short_units_early_do_not_pass_for_an_allele() {
    let (mut sample, mut lengths) = (Sample::new(1), (40..100).cycle());
    let (genome, probes) = sample.with_arrays(180, 2100, |it| it.random(lengths.next().unwrap()).repeat(4));
    for haplotype in [sample.mutated(&genome, 250), genome.clone()] {
        sample.read(&haplotype, 25);
    }
    sample.assemble("");
    let errors = sample.errors_of_distance(&genome, &probes);
    assert!(errors.iter().all(|&it| it == 0), "{errors:?}");
}

#[test]
fn arrays_of_five_short_units_lose_none_in_a_heterozygous_sample() {
    let (mut sample, mut lengths) = (Sample::new(1), (0..).map(|number| 40 + number / 2));
    let (genome, mut probes) = sample.with_arrays(120, 2100, |it| it.random(lengths.next().unwrap()).repeat(5));
    // A contig may also end soon after an array.
    probes.extend(probes.clone().into_iter().map(|[left, right]| [left + 960, right - 1000]));
    for haplotype in [sample.mutated(&genome, 250), genome.clone()] {
        sample.read(&haplotype, 30);
    }
    sample.assemble("");
    let errors = sample.errors_of_distance(&genome, &probes);
    assert!(errors.iter().all(|&it| it == 0), "{errors:?}");
}
