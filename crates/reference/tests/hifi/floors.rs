//! Kinds of samples that users have, and what the contigs of each must reach.

use thresh_simulate::Recipe;

use crate::sample::{Molecule, Sample, cereal};

/// No constant was chosen by this seed.
const SEEDS: &str = "903-903";

/// A cereal that the second generator reads, with lengths that scatter so much. The depth is that of all haplotypes together.
fn read_again(genome: Vec<Molecule>, depth: f64, scatter: f64, seed: u64) -> Sample {
    let mut sample = Sample::new(seed);
    sample.library.scatter = scatter;
    for molecule in genome {
        let depth = if molecule.is_circular { 6.0 * depth } else { depth / molecule.haplotypes.len() as f64 };
        sample.add(molecule, depth);
    }
    sample
}

/// A cereal whose haplotypes are mosaics of some founders, which are 0.5% apart. Each keeps to one for about 300 kb.
fn mosaic(size: u64, [haplotypes, founders]: [usize; 2], seed: u64) -> Sample {
    let (mut sample, mut genome) = (Sample::new(!seed), Sample::genome(&cereal(size, 0.0, seed)));
    for molecule in genome.iter_mut().filter(|it| !it.is_circular) {
        let ancestor = std::mem::replace(&mut molecule.haplotypes, vec![Vec::new(); haplotypes]).remove(0);
        let mut chosen = vec![0; haplotypes];
        for (number, stretch) in ancestor.chunks(50_000).enumerate() {
            let versions = Vec::from_iter((0..founders).map(|_| sample.mutated(stretch, 0.0025)));
            for (haplotype, founder) in molecule.haplotypes.iter_mut().zip(&mut chosen) {
                if number == 0 || sample.rng.u8(..6) == 0 {
                    *founder = sample.rng.usize(..founders);
                }
                haplotype.extend(&versions[*founder]);
            }
        }
    }
    read_again(genome, 18.0 * haplotypes as f64, 0.25, seed)
}

fn contaminated(mut sample: Sample, size: u64, depth: f64) -> Sample {
    let contaminant = sample.random(size as usize);
    sample.add_chromosome(&[&contaminant], depth);
    sample
}

fn sample(kind: &str, size: u64, seed: u64) -> Sample {
    let simulated = |heterozygosity, depth| Sample::simulated(&cereal(size, heterozygosity, seed), depth);
    let again = |size, heterozygosity, depth, scatter| {
        read_again(Sample::genome(&cereal(size, heterozygosity, seed)), depth, scatter, seed)
    };
    let subgenomes = |ploidy, divergence, heterozygosity| {
        Sample::simulated(&Recipe { ploidy, divergence, ..cereal(size, heterozygosity, seed) }, 30.0)
    };
    match kind {
        "inbred" => simulated(0.0, 25.0),
        "thin_inbred" => simulated(0.0, 15.0),
        "uneven_inbred" => again(size, 0.0, 20.0, 0.45),
        "deep_inbred" => again(size / 3, 0.0, 200.0, 0.25),
        "nearly_inbred" => simulated(0.00007, 25.0),
        "uneven_nearly_inbred" => again(size, 0.0001, 32.0, 0.4),
        "slightly_outbred" => simulated(0.0004, 32.0),
        "outbred" => simulated(0.005, 36.0),
        "uneven_outbred" => again(size, 0.001, 36.0, 0.4),
        "homozygous_stretches" => mosaic(size, [2, 2], seed),
        "autotetraploid" => mosaic(size / 2, [4, 3], seed),
        "two_close_subgenomes" => subgenomes(2, 0.002, 0.0001),
        "three_close_subgenomes" => subgenomes(3, 0.005, 0.0),
        "outbred_and_contaminant" => contaminated(again(size / 2, 0.002, 40.0, 0.25), size * 2 / 3, 6.0),
        "deep_inbred_and_contaminant" => contaminated(again(size / 3, 0.0, 160.0, 0.25), size / 7, 42.0),
        _ => unreachable!("{kind}"),
    }
}

/// What a kind of sample must reach besides the floors of all.
struct Floor {
    /// The percentage of the genome that the auNGA of the small sample is. It lies just below the present figure.
    aunga: f64,
    times_written: f64,
    alternate_share: f64,
    uncovered: f64,
}

/// `HIFI_SEEDS`, as in `7-9`, and `HIFI_MEGABASES` replace the one small sample of each kind.
fn check(kind: &str, floor: &Floor) {
    let number = |text: &str| text.parse::<u64>().unwrap();
    let size = std::env::var("HIFI_MEGABASES").map_or(3, |it| number(&it)) * 1_000_000;
    let seeds = std::env::var("HIFI_SEEDS").unwrap_or(SEEDS.into());
    let (first, last) = seeds.split_once('-').unwrap();
    let holds = |seed: &u64| {
        let verdict = sample(kind, size, *seed).judge();
        println!("{kind:28} {seed:4} {verdict}");
        let organelles = verdict.contigs.iter().filter(|it| it.flag == "organelle");
        let nuclear = organelles.filter(|it| !it.is_circular).map(|it| it.letters.len()).sum::<usize>();
        verdict.lost < 0.001
            && verdict.uncovered <= floor.uncovered
            && verdict.false_joins == 0
            && nuclear < verdict.genome_bases / 100
            && verdict.times_written <= floor.times_written
            && verdict.alternate_share <= floor.alternate_share
            && (seeds != SEEDS || 100.0 * verdict.aunga >= floor.aunga * verdict.genome_bases as f64)
    };
    assert_eq!(
        Vec::from_iter((number(first)..=number(last)).filter(|seed| !holds(seed))),
        [0_u64; 0],
        "these seeds fail"
    );
}

macro_rules! floors {
    ($($kind:ident: $aunga:literal, $times_written:literal, $alternate_share:literal, $uncovered:literal;)*) => {$(
        #[test]
        fn $kind() {
            let floor = Floor { aunga: $aunga, times_written: $times_written, alternate_share: $alternate_share, uncovered: $uncovered };
            check(stringify!($kind), &floor);
        }
    )*};
}

// The auNGA in percent of the genome, the times written, and the shares of the genome that are alternates and in no contig.
floors! {
    inbred: 31.0, 1.05, 0.02, 0.01;
    thin_inbred: 31.0, 1.05, 0.02, 0.01;
    uneven_inbred: 31.0, 1.05, 0.02, 0.01;
    deep_inbred: 30.0, 1.05, 0.02, 0.01;
    nearly_inbred: 30.0, 1.05, 1.2, 0.01;
    uneven_nearly_inbred: 31.0, 1.05, 1.2, 0.01;
    slightly_outbred: 13.0, 1.05, 1.2, 0.05;
    outbred: 31.0, 1.05, 1.2, 0.01;
    uneven_outbred: 31.0, 1.05, 1.2, 0.01;
    homozygous_stretches: 31.0, 1.05, 1.2, 0.01;
    autotetraploid: 45.0, 3.0, 2.0, 0.01;
    two_close_subgenomes: 46.0, 1.05, 1.2, 0.01;
    three_close_subgenomes: 31.0, 1.05, 0.02, 0.01;
    outbred_and_contaminant: 14.0, 1.05, 0.6, 0.01;
    // The scraps of its arrays are much of so small a genome.
    deep_inbred_and_contaminant: 22.0, 1.05, 0.25, 0.01;
}
