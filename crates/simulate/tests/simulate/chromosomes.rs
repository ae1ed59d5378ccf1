//! Several chromosomes for each subgenome, their Hi-C reads, and a relative.

use std::collections::HashMap;

use super::*;

/// Options for six chromosomes in which every 32-mer is unique.
const UNIQUE: &str = "--profile clean --ploidy 2 --divergence 0.5 --chromosomes 3 --genome-size 1200k";
const K: usize = 32;

/// Finds k-mers in a genome.
struct Places(HashMap<String, (usize, usize, bool)>);

impl Places {
    fn new(dir: &TempDir) -> Self {
        let mut places = HashMap::new();
        for (number, (_, letters)) in fasta(dir.path().join("genome.fa")).iter().enumerate() {
            let (reversed, last) = (other_strand(letters), letters.len() - K);
            for at in 0..=last {
                places.insert(letters[at..at + K].to_owned(), (number, at, false));
                places.insert(reversed[at..at + K].to_owned(), (number, last - at, true));
            }
        }
        Self(places)
    }

    /// Gives the chromosome and the position at which some letters begin, and whether they are reversed there.
    fn of(&self, letters: &str) -> Option<(usize, usize, bool)> {
        self.0.get(letters.get(..K)?).copied()
    }
}

#[test]
fn chromosomes_are_the_subgenomes_cut_up_and_no_read_joins_two() {
    let [whole, cut] = [1, 3].map(|number| {
        simulate(&format!(
            "--profile clean --ploidy 3 --genome-size 90k --chromosomes {number} --coverage 3 --long-reads hifi --long-error-rate 0"
        ))
    });
    let (names, chromosomes): (Vec<_>, Vec<_>) = fasta(cut.path().join("genome.fa")).into_iter().unzip();
    assert_eq!(names.join(" "), "chr1A chr2A chr3A chr1B chr2B chr3B chr1D chr2D chr3D");
    assert_eq!(
        chromosomes.concat(),
        fasta(whole.path().join("genome.fa")).into_iter().map(|it| it.1).collect::<String>()
    );
    assert!(chromosomes[0].len() != chromosomes[1].len() && chromosomes[0].len() == chromosomes[3].len());
    for read in sorted_reads([&cut]) {
        assert!(chromosomes.iter().any(|it| it.contains(&read) || it.contains(&other_strand(&read))));
    }
}

#[test]
fn hic_pairs_fall_with_distance_and_read_through_their_junctions() {
    let dir = simulate(&format!("{UNIQUE} --coverage 0 --hic 5"));
    let places = Places::new(&dir);
    let [first, second] = ["hic_R1.fq", "hic_R2.fq"].map(|name| text(dir.path().join(name)));
    let pairs: Vec<_> = first.lines().zip(second.lines()).skip(1).step_by(4).collect();
    assert_eq!(pairs.len(), 20_000);
    let placed: Vec<_> = pairs.iter().filter_map(|(one, other)| places.of(one).zip(places.of(other))).collect();
    assert!(placed.len() > 16_000);
    let between = placed.iter().filter(|(one, other)| one.0 != other.0).count() as f64 / placed.len() as f64;
    assert!((0.15..0.35).contains(&between), "{between}");
    let within = |from: usize| {
        placed
            .iter()
            .filter(|(one, other)| one.0 == other.0 && (from..from + 5000).contains(&one.1.abs_diff(other.1)))
            .count()
    };
    assert!(within(5000) > 3 * within(30_000) && within(30_000) > 2 * within(100_000) && within(100_000) > 0);
    assert!(pairs.iter().filter(|(read, _)| read.contains("GATCGATC")).count() > 4000);
}

#[test]
fn a_relative_has_its_divergence_inversions_and_a_translocation() {
    let dir = simulate(&format!("{UNIQUE} --coverage 0 --relative 0.01"));
    let (places, relative) = (Places::new(&dir), fasta(dir.path().join("relative.fa")));
    let hits =
        Vec::from_iter(relative.iter().map(|(_, letters)| {
            Vec::from_iter((0..letters.len() - K).step_by(50).map(|at| places.of(&letters[at..])))
        }));
    let share = |number: usize, wanted: &dyn Fn(usize, bool) -> bool| {
        let found = hits[number].iter().flatten();
        found.clone().filter(|hit| wanted(hit.0, hit.2)).count() as f64 / found.count() as f64
    };
    let kept = hits.iter().flatten().flatten().count() as f64 / hits.iter().flatten().count() as f64;
    assert!((0.6..0.9).contains(&kept), "{kept}");
    assert!((0..6).all(|number| share(number, &|from, reversed| from == number && !reversed) > 0.6));
    assert!(share(1, &|from, reversed| from == 1 && reversed) > 0.01);
    assert!(share(0, &|from, _| from == 5) > 0.05 && share(5, &|from, _| from == 0) > 0.05);
}

#[test]
fn contigs_are_placed_in_blocks_among_young_repeats() {
    let simulation = Simulation::new(&Recipe { chromosomes: 2, ..Recipe::new(Profile::Cereal, 3_000_000, 5) }).unwrap();
    let (genome, dir) = (chromosomes(&simulation), TempDir::new().unwrap());
    let (path, mut paf) = (dir.path().join("contigs.fa"), Vec::new());
    let misjoined = [&genome[0][..100_000], &genome[0][103_000..200_000], &other_strand(&genome[3][50_000..150_000])];
    fs::write(&path, format!(">sound x\n{}\n>misjoined\n{}\n", other_strand(&genome[4]), misjoined.concat())).unwrap();
    thresh_simulate::place_contigs(simulation.genome(), &[path], &mut paf).unwrap();
    let expected = [
        ("sound - chr1D", [0, genome[4].len()]),
        ("misjoined + chr1A", [0, 100_000]),
        ("misjoined + chr1A", [103_000, 200_000]),
        ("misjoined - chr2B", [50_000, 150_000]),
    ];
    let paf = String::from_utf8(paf).unwrap();
    assert_eq!(paf.lines().count(), expected.len(), "{paf}");
    for (line, (names, ends)) in paf.lines().zip(expected) {
        let fields = Vec::from_iter(line.split('\t'));
        assert_eq!([fields[0], fields[4], fields[5]].join(" "), names);
        assert!((0..2).all(|end| fields[7 + end].parse::<usize>().unwrap().abs_diff(ends[end]) < 5000), "{line}");
    }
}

#[test]
fn true_pieces_are_one_block_each_though_other_copies_have_more_landmarks() {
    let mut recipe = Recipe { families_per_mb: 0.1, ..Recipe::new(Profile::Cereal, 9_000_000, 7) };
    recipe.cereal.as_mut().unwrap().young_transposons = 0.8;
    let (simulation, dir) = (Simulation::new(&recipe).unwrap(), TempDir::new().unwrap());
    let (genome, path, mut paf) = (simulation.genome(), dir.path().join("contigs.fa"), Vec::new());
    let organelles = genome.sequences().into_iter().skip(3).map(|(number, len)| genome.letters(number, 0..len));
    let pieces =
        (0..3).flat_map(|number| (0..29).map(move |at| genome.letters(number, at * 100_000..(at + 1) * 100_000)));
    let records =
        (0..).zip(pieces.chain(organelles)).map(|(name, it)| format!(">{name}\n{}\n", String::from_utf8(it).unwrap()));
    fs::write(&path, String::from_iter(records)).unwrap();
    thresh_simulate::place_contigs(genome, &[path], &mut paf).unwrap();
    let names = str::from_utf8(&paf).unwrap().lines().map(|it| it.split('\t').next().unwrap().parse().unwrap());
    assert_eq!(Vec::<usize>::from_iter(names), Vec::from_iter(0..87));
}

#[test]
fn wrong_bases_are_counted_in_a_sample_of_the_placed_contigs() {
    let mut recipe = Recipe::new(Profile::Cereal, 3_000_000, 6);
    recipe.plant.as_mut().unwrap().heterozygosity = 0.005;
    let (simulation, dir) = (Simulation::new(&recipe).unwrap(), TempDir::new().unwrap());
    let sound = simulation.genome().alleles(1, 0..1_000_000, thresh_simulate::Alleles::Haplotype(1));
    let wrong = sound.chunks(5000).map(|it| &it[1..]).collect::<Vec<_>>().concat();
    let [sound, wrong] = [sound, wrong].map(|letters| {
        let (path, mut paf) = (dir.path().join("contigs.fa"), Vec::new());
        fs::write(&path, format!(">a\n{}\n", other_strand(str::from_utf8(&letters).unwrap()))).unwrap();
        thresh_simulate::place_contigs(simulation.genome(), &[path], &mut paf).unwrap();
        let tags = |name| str::from_utf8(&paf).unwrap().split_whitespace().filter_map(move |it| it.strip_prefix(name));
        ["cb:i:", "cu:i:"].map(|name| tags(name).map(|it| it.parse::<usize>().unwrap()).sum::<usize>())
    });
    assert!(sound[0] > 50_000 && sound[1] == 0, "{sound:?}");
    assert!((wrong[0] / 6000..wrong[0] / 2000).contains(&wrong[1]), "{wrong:?}");
}
