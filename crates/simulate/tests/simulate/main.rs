//! The simulator's promises, checked on the files that the command writes.

use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

use clap::Parser;
use tempfile::TempDir;
use thresh_simulate::{Args, ProbeKind, Profile, Recipe, Shard, Simulation, Truth, cover_genome, verify_contigs};
use xxhash_rust::xxh3::xxh3_64;

mod cereal;
mod chromosomes;
mod plant;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn run(options: &str) -> anyhow::Result<()> {
    thresh_simulate::run(Command::try_parse_from(["simulate"].into_iter().chain(options.split_whitespace()))?.args)
}

fn simulate(options: &str) -> TempDir {
    let dir = TempDir::new().unwrap();
    run(&format!("{options} -o {}", dir.path().display())).unwrap();
    dir
}

fn files(dir: &TempDir, named: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.file_name().unwrap().to_str().unwrap().contains(named)).collect();
    paths.sort();
    paths
}

fn text(path: impl AsRef<Path>) -> String {
    let (bytes, mut text) = (fs::read(&path).unwrap(), String::new());
    if path.as_ref().extension().unwrap() != "gz" {
        return String::from_utf8(bytes).unwrap();
    }
    flate2::read::MultiGzDecoder::new(&bytes[..]).read_to_string(&mut text).unwrap();
    text
}

/// Gives the name and the letters of each sequence of a FASTA file.
fn fasta(path: impl AsRef<Path>) -> Vec<(String, String)> {
    let record = |(name, lines): (&str, &str)| (name.to_owned(), lines.replace('\n', ""));
    text(path).split('>').filter_map(|text| text.split_once('\n')).map(record).collect()
}

fn sorted_reads<'a>(dirs: impl IntoIterator<Item = &'a TempDir>) -> Vec<String> {
    let texts: Vec<_> = dirs.into_iter().flat_map(|dir| files(dir, ".fq")).map(text).collect();
    let mut reads: Vec<_> = texts.iter().flat_map(|text| text.lines().skip(1).step_by(4)).map(String::from).collect();
    reads.sort();
    reads
}

fn truth(dir: &TempDir) -> Truth {
    serde_json::from_str(&text(&files(dir, "truth.json")[0])).unwrap()
}

fn other_strand(letters: &str) -> String {
    letters.chars().rev().map(|letter| "TGCAN".as_bytes()["ACGTN".find(letter).unwrap()] as char).collect()
}

fn chromosomes(simulation: &Simulation) -> Vec<String> {
    simulation.genome().chromosomes().into_iter().map(|letters| String::from_utf8(letters).unwrap()).collect()
}

fn count_kmers(reads: &[String], k: usize) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    for stretch in reads.iter().flat_map(|read| read.split('N')).filter(|stretch| stretch.len() >= k) {
        let (reversed, len) = (other_strand(stretch), stretch.len());
        for at in 0..=len - k {
            *counts.entry((&stretch[at..at + k]).min(&reversed[len - k - at..len - at]).to_string()).or_default() += 1;
        }
    }
    counts
}

#[test]
fn the_output_is_pinned_whatever_the_threads() {
    for threads in [1, 3] {
        let dir = simulate(&format!("--genome-size 120k --seed 5 --threads {threads}"));
        let all = [".fq", ".fa", ".bed"].into_iter().flat_map(|named| files(&dir, named)).map(text).collect::<String>();
        assert_eq!(xxh3_64(all.as_bytes()), 0xa36d547f3aab1345, "every recorded benchmark input has changed");
    }
}

#[test]
fn shards_add_up_to_the_whole_in_any_layout() {
    let options = "--genome-size 30k --probes 20";
    let whole = simulate(options);
    for (count, layout) in [(2, "--files 3"), (7, "--files 8 --file-ratio 1000 --gzip")] {
        let shards: Vec<_> = (0..count).map(|i| simulate(&format!("{options} {layout} --shard {i}/{count}"))).collect();
        assert_eq!(sorted_reads(&shards), sorted_reads([&whole]));
        let truths: Vec<_> = shards.iter().map(truth).collect();
        assert_eq!(Truth::sum(truths.clone()).unwrap(), truth(&whole));
        assert!(Truth::sum(truths[1..].to_vec()).is_err());
        assert!(Truth::sum([&truths[..], &truths[..1]].concat()).is_err());
    }
    let in_memory = Simulation::new(&truth(&whole).recipe).unwrap().reads();
    let mut in_memory: Vec<_> = in_memory.into_iter().map(|read| String::from_utf8(read).unwrap()).collect();
    in_memory.sort();
    assert_eq!(in_memory, sorted_reads([&whole]));
}

#[test]
fn shards_of_different_recipes_do_not_add_up() {
    let shard = |index| truth(&simulate(&format!("--genome-size 3k --seed {index} --shard {index}/2")));
    assert!(Truth::sum(vec![shard(0), shard(1)]).is_err());
}

#[test]
fn the_truth_is_what_counting_the_files_gives() {
    for k in [15, 31, 127] {
        let dir = simulate(&format!("--profile skew --genome-size 12k --error-rate 0.005 -k {k} --probes 50"));
        let (truth, reads) = (truth(&dir), sorted_reads([&dir]));
        assert!(reads.iter().any(|read| read.contains('N')));
        let counts = count_kmers(&reads, k);
        assert_eq!((truth.reads, truth.bases), (reads.len() as u64, reads.concat().len() as u64));
        assert_eq!(truth.kmers_total[&k], counts.values().sum::<u64>());
        for probe in &truth.probes {
            assert_eq!(probe.count, counts.get(&probe.kmer).copied().unwrap_or(0), "{probe:?}");
        }
        let has = |kind, count: fn(u64) -> bool| truth.probes.iter().any(|it| it.kind == kind && count(it.count));
        assert!(has(ProbeKind::Hot, |count| count > 200) && has(ProbeKind::Genomic, |count| count > 2));
        assert!(has(ProbeKind::Miscalled, |count| count == 1) && has(ProbeKind::Random, |count| count == 0));
    }
}

#[test]
fn any_stretch_is_a_slice_of_the_genome_file() {
    let dir = simulate("--profile motif --genome-size 50k --coverage 0");
    let simulation = Simulation::new(&truth(&dir).recipe).unwrap();
    for (chromosome, record) in text(dir.path().join("genome.fa")).split('>').skip(1).enumerate() {
        let letters: String = record.lines().skip(1).collect();
        assert_eq!(letters.len(), 16_666);
        for start in (0..14_000).step_by(37) {
            let end = start + start % 2_500;
            let stretch = simulation.genome().letters(chromosome as u64, start as u64..end as u64);
            assert_eq!(stretch, &letters.as_bytes()[start..end]);
        }
    }
}

#[test]
fn the_annotation_marks_exactly_the_repeats() {
    let dir = simulate(
        "--profile haploid --genome-size 300k --transposons 0.4 --transposon-age 0 --satellites 0.2 --coverage 0",
    );
    let genome = chromosomes(&Simulation::new(&truth(&dir).recipe).unwrap());
    let counts = count_kmers(&genome, 31);
    let is_repeated = |at: usize| counts[&other_strand(&genome[0][at..at + 31]).min(genome[0][at..at + 31].into())] > 1;
    let (mut unique_from, mut annotated, mut repeated) = (0, 0, 0);
    for line in text(dir.path().join("repeats.bed")).lines() {
        let [start, end] = [1, 2].map(|field| line.split('\t').nth(field).unwrap().parse::<usize>().unwrap());
        assert!(!(unique_from..start - 31).any(is_repeated), "before {line}");
        repeated += (start..end - 31).filter(|&at| is_repeated(at)).count();
        (unique_from, annotated) = (end, annotated + end - start);
    }
    assert!((160_000..200_000).contains(&annotated) && 2 * repeated > annotated, "{repeated} of {annotated}");
}

#[test]
fn chromosomes_differ_by_the_divergence() {
    let [first, second] = &chromosomes(
        &Simulation::new(&Recipe { private_repeats: 0.0, ..Recipe::new(Profile::Diploid, 2_000_000, 2) }).unwrap(),
    )[..] else {
        panic!("a diploid has two chromosomes")
    };
    let differences = first.bytes().zip(second.bytes()).filter(|(a, b)| a != b).count();
    assert!((4_700..5_300).contains(&differences), "{differences}");
}

/// Where each pair of perfect reads came from.
fn places(options: &str) -> Vec<usize> {
    let dir = simulate(&format!("--profile clean --genome-size 40k --unevenness 0.9 --coverage 8 {options}"));
    let genome = chromosomes(&Simulation::new(&truth(&dir).recipe).unwrap()).concat();
    let [firsts, seconds] = ["R1", "R2"].map(|mate| text(&files(&dir, mate)[0]));
    let place = |(first, second): (&str, &str)| {
        let (forward, reverse) = if genome.contains(first) { (first, second) } else { (second, first) };
        let (start, end) = (genome.find(forward).unwrap(), genome.find(&other_strand(reverse)).unwrap() + 150);
        assert!((300..=500).contains(&(end - start)));
        start
    };
    firsts.lines().zip(seconds.lines()).skip(1).step_by(4).map(place).collect()
}

#[test]
fn a_shard_is_drawn_from_the_whole_genome() {
    let places = places("--shard 1/4");
    assert!((0..10).all(|tenth| places.iter().any(|place| place / 4_000 == tenth)));
}

#[test]
fn sorted_reads_ascend() {
    let places = places("--sorted");
    assert!(places.windows(2).all(|pair| pair[0] < pair[1] + 150) && places[places.len() - 1] > 39_000);
}

#[test]
fn lopsided_files_differ_a_thousandfold() {
    let dir = simulate("--profile lopsided --genome-size 100k");
    let sizes: Vec<_> = files(&dir, ".fq").iter().map(|path| path.metadata().unwrap().len()).collect();
    assert_eq!(sizes.len(), 16);
    assert!((900..1100).contains(&(sizes[0] / sizes[15])), "{sizes:?}");
}

#[test]
fn verification_finds_true_contigs_and_only_those() {
    let simulation = Simulation::new(&Recipe::new(Profile::Wheat, 90_000, 1)).unwrap();
    let genome = chromosomes(&simulation);
    let changed = format!("{}{}", &genome[1][..499], other_strand(&genome[1][499..500]));
    let contigs = [
        ("across_windows", &genome[0][9_000..21_000]),
        ("reversed_end", &other_strand(&genome[2][29_800..])),
        ("too_short", "ACGTACGTTTGACCA"),
        ("wrong_base", &changed),
        ("wrong_join", &[&genome[0][29_800..], &genome[1][..200]].concat()),
    ];
    let dir = TempDir::new().unwrap();
    let path = [dir.path().join("contigs.fa")];
    fs::write(&path[0], contigs.map(|(name, letters)| format!(">{name}\n{letters}\n")).concat()).unwrap();
    let verify = |sample| verify_contigs(simulation.genome(), &path, sample, 100, 2).unwrap();

    let whole = verify(10);
    assert_eq!((whole.sampled, whole.cuts), (4, 2));
    assert_eq!(Vec::from_iter(whole.missing.keys()), ["wrong_base", "wrong_join"]);
    assert_eq!(verify(3).sampled, 3);
    let options = format!("--genome-size 90k --verify-contigs {}", path[0].display());
    assert!(run(&options).unwrap_err().to_string().contains("only 2 of 4"));
    run(&format!("{options} --min-found 0.5")).unwrap();
}

#[test]
fn verification_finds_a_misjoin_and_a_foreign_tip_in_a_long_contig() {
    let simulation = Simulation::new(&Recipe::new(Profile::Wheat, 1_500_000, 1)).unwrap();
    let (genome, dir) = (chromosomes(&simulation), TempDir::new().unwrap());
    let path = [dir.path().join("contigs.fa")];
    fs::write(&path[0], [">long\n", &genome[0][..150_000], &genome[1][..20_000], &genome[2][..500]].concat()).unwrap();
    assert_eq!(verify_contigs(simulation.genome(), &path, 1, 100, 2).unwrap().cuts, 2);
}

#[test]
fn an_impossible_recipe_is_refused_by_name() {
    let dir = TempDir::new().unwrap();
    for options in
        ["--genome-size 1k", "--ploidy 0", "--motif ACGN", "--satellites 0.5", "--error-rate 2", "--shard 4/4"]
    {
        let error = run(&format!("{options} -o {}", dir.path().display())).unwrap_err().to_string();
        assert!(error.contains(options.split(' ').next().unwrap()), "{error}");
    }
}
