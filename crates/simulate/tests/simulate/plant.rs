//! Each property that the profile `plant` promises. Those of single transposons are tested beside their code.

use std::collections::{HashMap, HashSet};

use thresh_simulate::{Alleles, PlantRecipe, Score};

use super::*;

/// Options that leave almost perfect reads, for a test to add one property to.
const PLAIN: PlantRecipe = PlantRecipe { heterozygosity: 0.0, organelles: 0.0, gc_bias: 0.0, duplicates: 0.0 };

fn simulation(plant: PlantRecipe, genome_size: u64, coverage: f64) -> Simulation {
    let recipe = Recipe { plant: Some(plant), coverage, ..Recipe::new(Profile::Plant, genome_size, 1) };
    Simulation::new(&Recipe { error_rate: 0.0002, short_inserts: 0.0, adapter_dimers: 0.0, ..recipe }).unwrap()
}

/// Gives the 40-mers on both strands of a sequence.
fn kmers(letters: &[u8]) -> HashSet<Vec<u8>> {
    let reversed = other_strand(str::from_utf8(letters).unwrap());
    letters.windows(40).chain(reversed.as_bytes().windows(40)).map(<[u8]>::to_vec).collect()
}

/// Gives the share of reads that begin with one of the 40-mers.
fn share_from(kmers: &HashSet<Vec<u8>>, reads: &[Vec<u8>]) -> f64 {
    reads.iter().filter(|read| kmers.contains(&read[..40])).count() as f64 / reads.len() as f64
}

#[test]
fn the_output_is_pinned_and_its_shards_add_up() {
    let options = "--profile plant --genome-size 240k --coverage 5 --probes 20";
    let whole = simulate(options);
    let all = [".fq", ".fa", ".bed"].into_iter().flat_map(|named| files(&whole, named)).map(text).collect::<String>();
    assert_eq!(xxh3_64(all.as_bytes()), 0x2a96559fe3a5233b, "every recorded benchmark input has changed");
    let shards: Vec<_> = (0..3).map(|i| simulate(&format!("{options} -t 1 --shard {i}/3"))).collect();
    assert_eq!(sorted_reads(&shards), sorted_reads([&whole]));
    assert_eq!(Truth::sum(shards.iter().map(truth).collect()).unwrap(), truth(&whole));
}

#[test]
fn any_stretch_is_a_slice_of_the_whole() {
    let simulation = Simulation::new(&Recipe::new(Profile::Plant, 600_000, 2)).unwrap();
    for (sequence, letters) in (0..).zip(simulation.genome().chromosomes()) {
        for start in (0..letters.len() - 700).step_by(101) {
            let end = start + start % 700;
            assert_eq!(simulation.genome().letters(sequence, start as u64..end as u64), &letters[start..end]);
        }
    }
}

#[test]
fn haplotypes_differ_by_snps_and_indels_and_both_are_read() {
    let simulation = simulation(PlantRecipe { heterozygosity: 0.005, ..PLAIN }, 600_000, 10.0);
    let genome = simulation.genome().chromosomes().concat();
    let snps = genome.iter().filter(|letter| b"KMRSWY".contains(letter)).count();
    let indels = genome.windows(2).filter(|two| two[0].is_ascii_uppercase() && two[1].is_ascii_lowercase()).count();
    assert!((2_500..2_900).contains(&snps) && (240..360).contains(&indels), "{snps} SNPs, {indels} indels");

    let [one, other] = [0, 1].map(|it| kmers(&simulation.genome().alleles(0, 0..200_000, Alleles::Haplotype(it))));
    let reads = simulation.reads();
    let shares = [share_from(&(&one - &other), &reads), share_from(&(&other - &one), &reads)];
    // A third of the reads come from this chromosome, half from each haplotype, and 18% of 40-mers have a variant.
    assert!(shares.iter().all(|share| (0.025..0.04).contains(share)), "{shares:?}");
}

#[test]
fn any_mixture_of_the_haplotypes_scores_without_a_cut() {
    let dir = simulate("--profile plant --genome-size 300k --coverage 0");
    let simulation = Simulation::new(&truth(&dir).recipe).unwrap();
    let genome = simulation.genome();
    let mosaic = |(sequence, len): (u64, u64)| {
        let block = |it: u64| genome.alleles(sequence, it * 640..len.min(it * 640 + 640), Alleles::Haplotype(it % 2));
        (0..len.div_ceil(640)).flat_map(block).collect::<Vec<u8>>()
    };
    let contigs: Vec<_> = genome.sequences().into_iter().map(mosaic).collect();
    let fasta = contigs.iter().map(|contig| format!(">contig\n{}\n", str::from_utf8(contig).unwrap()));
    let [genome_file, contigs_file] = ["genome.fa", "contigs.fa"].map(|name| dir.path().join(name));
    fs::write(&contigs_file, fasta.collect::<String>()).unwrap();
    let score = Score::of_files(&contigs_file, &genome_file).unwrap();
    assert_eq!((score.contigs, score.cuts, score.covered_bases), (5, 0, score.genome_bases));
}

#[test]
fn most_of_the_genome_is_transposons_and_many_lie_inside_others() {
    let bed = text(simulate("--profile plant --genome-size 6M --coverage 0").path().join("repeats.bed"));
    let (mut bases, mut parts) = (0, HashMap::<_, u64>::new());
    for fields in bed.lines().filter(|line| line.contains("transposon")).map(|it| it.split('\t').collect::<Vec<_>>()) {
        bases += fields[2].parse::<u64>().unwrap() - fields[1].parse::<u64>().unwrap();
        *parts.entry(fields[6]).or_default() += 1;
    }
    let split = parts.values().filter(|&&parts| parts > 1).count();
    assert!((4_600_000..5_000_000).contains(&bases) && 3 * split > parts.len(), "{bases}, {split} of {}", parts.len());
}

#[test]
fn in_a_shard_of_sixteen_gigabases_the_plastid_is_thousands_of_times_as_deep() {
    let simulation = Simulation::new(&Recipe::new(Profile::Plant, 16_000_000_000, 1)).unwrap();
    let reads = simulation.shard_reads(Shard { index: 99_999, count: 100_000 });
    let depths = simulation.genome().sequences().split_off(3).into_iter().map(|(organelle, len)| {
        share_from(&kmers(&simulation.genome().letters(organelle, 0..len)), &reads) * 16e9 / len as f64
    });
    let depths: Vec<_> = depths.collect();
    assert!((3_000.0..4_200.0).contains(&depths[0]) && (250.0..450.0).contains(&depths[1]), "{depths:?}");
}

#[test]
fn sequence_that_is_rich_or_poor_in_gc_is_read_less() {
    let shares = |gc_bias| {
        let mut shares = [0.0; 3];
        for read in simulation(PlantRecipe { gc_bias, ..PLAIN }, 3_000_000, 2.0).reads() {
            match read.iter().filter(|letter| b"GC".contains(letter)).count() {
                ..38 => shares[0] += 1.0,
                60..75 => shares[1] += 1.0,
                105.. => shares[2] += 1.0,
                _ => {}
            }
        }
        [shares[0] / shares[1], shares[2] / shares[1]]
    };
    let (even, biased) = (shares(0.0), shares(1.5));
    assert!(biased[0] < 0.7 * even[0] && biased[1] < 0.5 * even[1], "{biased:?} against {even:?}");
}

#[test]
fn duplicates_repeat_a_fragment_with_errors_of_their_own() {
    let repeated = |duplicates, len: usize| {
        let reads = simulation(PlantRecipe { duplicates, ..PLAIN }, 30_000_000, 0.3).reads();
        let distinct: HashSet<_> = reads.chunks(2).map(|pair| [&pair[0][..len], &pair[1][..len]]).collect();
        1.0 - 2.0 * distinct.len() as f64 / reads.len() as f64
    };
    let [none, same_ends, identical] = [repeated(0.0, 20), repeated(0.08, 20), repeated(0.08, 150)];
    assert!(none < 0.005 && (0.07..0.09).contains(&same_ends), "{none}, {same_ends}");
    assert!(identical < same_ends - 0.004, "{identical}, {same_ends}");
}

#[test]
fn errors_are_as_frequent_as_their_quality_scores_say() {
    // Reads without an insert all have the same true sequence, which their commonest letters give.
    let dir = simulate("--profile plant --genome-size 200k --adapter-dimers 1");
    let fastq = [text(&files(&dir, "R1")[0]), text(&files(&dir, "R2")[0])].concat();
    let lines: Vec<_> = fastq.lines().map(str::as_bytes).collect();
    let (mut by_score, mut by_half) = (HashMap::<u8, [f64; 2]>::new(), [0.0; 2]);
    for at in 0..150 {
        let frequency = |letter: &&u8| lines.chunks(4).take(99).filter(|record| record[1][at] == **letter).count();
        let truth = *b"ACGT".iter().max_by_key(frequency).unwrap();
        for record in lines.chunks(4) {
            let (is_wrong, [wrong, all]) =
                (f64::from(record[1][at] != truth), by_score.entry(record[3][at]).or_default());
            (*wrong, *all) = (*wrong + is_wrong, *all + 1.0);
            by_half[at / 75] += is_wrong;
        }
    }
    for score in *b",:F" {
        let ([wrong, all], stated) = (by_score[&score], 10f64.powf(-f64::from(score - 33) / 10.0));
        assert!((0.9..1.1).contains(&(wrong / all / stated)), "{}: {wrong} of {all}", score as char);
    }
    let rate = (by_half[0] + by_half[1]) / (lines.len() / 4 * 150) as f64;
    assert!((0.0017..0.0019).contains(&rate) && by_half[1] > 2.0 * by_half[0], "{rate}, {by_half:?}");
}

#[test]
fn other_profiles_refuse_its_options() {
    assert!(run("--duplicates 0.1 --verify-contigs none.fa").unwrap_err().to_string().contains("--profile plant"));
}

#[test]
fn the_sampled_checks_accept_mixed_alleles_and_notice_what_is_missing() {
    let simulation = simulation(PlantRecipe { heterozygosity: 0.005, ..PLAIN }, 600_000, 1.0);
    let genome = simulation.genome();
    let mixed = |chromosome| {
        let piece = |at: u64| genome.alleles(chromosome, at * 2000..(at + 1) * 2000, Alleles::Haplotype(at % 2));
        String::from_utf8((0..100).flat_map(piece).collect()).unwrap()
    };
    let dir = TempDir::new().unwrap();
    let path = [dir.path().join("contigs.fa")];
    fs::write(&path[0], format!(">one\n{}\n>two\n{}\n", mixed(0), mixed(1))).unwrap();
    assert_eq!(verify_contigs(genome, &path, 10, 100, 2).unwrap().cuts, 0);
    // Two of three chromosomes are there, and they share some places with the third.
    let share = cover_genome(genome, &path, 2000).unwrap().share;
    assert!((0.63..0.8).contains(&share), "{share}");
}

#[test]
fn a_contig_of_a_young_transposon_is_not_compared_with_another_copy() {
    let plant = Recipe { plant: Some(PLAIN), ..Recipe::new(Profile::Plant, 9_000_000, 1) };
    let simulation = Simulation::new(&Recipe { transposon_age: 0.005, divergence: 0.002, ..plant }).unwrap();
    let contig = |at: u64| {
        let letters = simulation.genome().letters(2, at * 100_000..at * 100_000 + 600);
        format!(">{at}\n{}\n", str::from_utf8(&letters).unwrap())
    };
    let dir = TempDir::new().unwrap();
    let path = [dir.path().join("contigs.fa")];
    fs::write(&path[0], String::from_iter((0..30).map(contig))).unwrap();
    assert_eq!(verify_contigs(simulation.genome(), &path, 30, 100, 2).unwrap().found, 30);
}
