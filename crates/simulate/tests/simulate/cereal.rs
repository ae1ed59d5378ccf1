//! What the profile `cereal` has that is hard for an assembler of long reads.

use std::collections::{HashMap, HashSet};

use thresh_simulate::Alleles;

use super::*;

const ADAPTER: &str = "CAACAACAACAACGGAGGAGGAGG";

fn long_reads(dir: &TempDir) -> Vec<String> {
    text(dir.path().join("long.fq")).lines().skip(1).step_by(4).map(String::from).collect()
}

/// The name, the sequence and the substitutions per thousand bases of each line of `repeats.bed`.
fn repeats(dir: &TempDir) -> Vec<(String, String, u32)> {
    let genome: HashMap<_, _> = fasta(dir.path().join("genome.fa")).into_iter().collect();
    let repeat = |line: &str| {
        let fields: Vec<_> = line.split('\t').collect();
        let letters = &genome[fields[0]][fields[1].parse().unwrap()..fields[2].parse().unwrap()];
        let letters = if fields[5] == "-" { other_strand(letters) } else { letters.to_owned() };
        (fields[3].to_owned(), letters, fields[4].parse().unwrap())
    };
    text(dir.path().join("repeats.bed")).lines().map(repeat).collect()
}

#[test]
fn the_output_is_pinned_and_its_shards_add_up() {
    let options = "--profile cereal --genome-size 600k --chromosomes 2 --heterozygosity 0.01 --coverage 1 \
                   --long-reads hifi --long-coverage 2 --hic 1 --relative 0.01";
    let whole = simulate(options);
    let all = [".fq", ".fa", ".bed"].into_iter().flat_map(|named| files(&whole, named)).map(text).collect::<String>();
    assert_eq!(xxh3_64(all.as_bytes()), 0xf392d522fb909e66, "every recorded benchmark input has changed");
    let shards: Vec<_> = (0..3).map(|i| simulate(&format!("{options} -t 1 --shard {i}/3"))).collect();
    assert_eq!(sorted_reads(&shards), sorted_reads([&whole]));
}

#[test]
fn any_stretch_is_a_slice_of_the_whole_and_haplotypes_differ_in_structure() {
    let mut recipe = Recipe { chromosomes: 2, ..Recipe::new(Profile::Cereal, 3_000_000, 2) };
    recipe.plant.as_mut().unwrap().heterozygosity = 0.01;
    let simulation = Simulation::new(&recipe).unwrap();
    let (genome, whole) = (simulation.genome(), simulation.genome().chromosomes());
    for (number, whole) in (0..).zip(&whole[..6]) {
        for start in (0..whole.len()).step_by(997) {
            let end = whole.len().min(start + 1500);
            assert_eq!(genome.letters(number, start as u64..end as u64), whole[start..end]);
        }
    }
    let indels = whole[0].split(u8::is_ascii_uppercase).map(<[u8]>::len);
    assert!(indels.clone().max().unwrap() > 1000);
    let [first, second] = [0, 1].map(|it| genome.alleles(0, 0..whole[0].len() as u64, Alleles::Haplotype(it)).len());
    assert_eq!(first + second + indels.sum::<usize>(), 2 * whole[0].len());
}

#[test]
fn the_genome_has_each_kind_of_repeat() {
    let dir = simulate("--profile cereal --genome-size 24M --chromosomes 2 --coverage 0");
    let repeats = repeats(&dir);
    let of = |kind: &'static str| repeats.iter().filter(move |(name, ..)| name.starts_with(kind));
    let share = |kind| of(kind).map(|(_, letters, _)| letters.len()).sum::<usize>() as f64 / 24e6;
    assert!((0.015..0.05).contains(&share("duplication")), "{}", share("duplication"));
    assert!((0.003..0.04).contains(&share("array")), "{}", share("array"));
    assert!(of("microsatellite").count() > 1400);
    assert_eq!(of("telomere").filter(|(_, letters, _)| letters.matches("TTTAGGG").count() > 400).count(), 12);

    let differences = |a: &str, b: &str| a.bytes().zip(b.bytes()).filter(|(a, b)| a != b).count();
    assert_eq!(of("rdna").count(), 3);
    assert!(of("rdna").all(|(_, it, _)| it.len() == 200_000 && (1..200).contains(&differences(it, &it[9000..]))));

    let genome = fasta(dir.path().join("genome.fa")).into_iter().map(|(_, letters)| letters).collect::<String>();
    let copies = |letters: &str| genome.matches(letters).count() + genome.matches(&other_strand(letters)).count();
    let young = of("duplication").filter(|(_, letters, age)| *age <= 1 && letters.len() > 5000);
    assert!(young.take(4).any(|(_, letters, _)| copies(&letters[2000..2200]) == 2));
    let new = of("transposon_0").filter(|(_, letters, age)| *age == 0 && letters.len() > 3000);
    assert!(new.take(8).any(|(_, letters, _)| copies(&letters[..3000]) > 5), "no transposon has equal copies");
}

#[test]
fn long_reads_have_organelles_adapters_and_errors_that_recur() {
    let dir = simulate(
        "--profile cereal --genome-size 1M --ploidy 1 --coverage 0 --long-reads hifi --long-coverage 40 --long-error-rate 0",
    );
    let (reads, genome) = (long_reads(&dir), fasta(dir.path().join("genome.fa")));
    assert!((3..20).contains(&reads.iter().filter(|read| read.contains(ADAPTER)).count()));
    let plastid = &genome.iter().find(|(name, _)| name == "plastid").unwrap().1;
    assert!(reads.iter().filter(|read| read.contains(&plastid[1000..1030])).count() > 30);

    let strands: Vec<_> = genome.iter().flat_map(|(_, it)| [it.repeat(2), other_strand(it).repeat(2)]).collect();
    let known: HashSet<_> = strands.iter().flat_map(|strand| strand.as_bytes().windows(31)).collect();
    let mut wrong = HashMap::<_, u32>::new();
    for kmer in reads.iter().flat_map(|read| read.as_bytes().windows(31).step_by(4)).filter(|it| !known.contains(it)) {
        *wrong.entry(kmer).or_default() += 1;
    }
    assert!(wrong.values().filter(|&&reads| reads >= 3).count() > 100);
}

#[test]
fn long_reads_are_thin_in_arrays_of_gaa() {
    let dir = simulate(
        "--profile cereal --genome-size 2M --ploidy 1 --satellites 0.05 --satellite-families 1 --organelles 0 --coverage 0 \
         --long-reads hifi --long-coverage 15",
    );
    let share = |texts: &[String]| {
        let words =
            texts.iter().map(|text| text.matches("GAAGAAGAAGAA").count() + text.matches("TTCTTCTTCTTC").count());
        words.sum::<usize>() as f64 / texts.iter().map(String::len).sum::<usize>() as f64
    };
    let genome: Vec<_> = fasta(dir.path().join("genome.fa")).into_iter().map(|(_, letters)| letters).collect();
    let depth = share(&long_reads(&dir)) / share(&genome);
    assert!((0.3..0.85).contains(&depth), "{depth}");
}
