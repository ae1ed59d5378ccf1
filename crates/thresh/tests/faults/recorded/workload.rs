//! Reads, and the right answers for them. K-mers are counted by the definition, with no code from thresh.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Command;

use fastrand::Rng;
use rayon::prelude::*;

use super::history::{Expected, Totals, digest, read_spectrum};
use super::{choose, rng_for, sample};

const READ_LENGTH: usize = 100;
const COVERAGE: usize = 25;
const ERRORS_PER_READ: f64 = 0.4;
/// The first k of a large job.
pub const LARGE_K: usize = 31;

/// Replaces each letter of `from` by the letter at the same place in `to`.
fn translate(letters: impl Iterator<Item = char>, from: &str, to: &str) -> String {
    letters.map(|letter| from.find(letter).map_or(letter, |at| to.as_bytes()[at] as char)).collect()
}

fn reverse_complement(letters: &str) -> String {
    translate(letters.chars().rev(), "ACGT", "TGCA")
}

pub fn canonical(kmer: &str) -> String {
    reverse_complement(kmer).min(kmer.to_owned())
}

/// Gives another read of the same length, so that a batch keeps its boundaries and changes its content.
pub fn altered(read: &str) -> String {
    translate(read.chars(), "ACGTacgt", "CGTAcgta")
}

/// All reads have the same name, so that equal reads make equal batches, which must still count twice.
pub fn fastq(reads: &[String]) -> String {
    reads.iter().map(|read| format!("@r\n{read}\n+\n{}\n", "I".repeat(read.len()))).collect()
}

/// Case is ignored, any letter but ACGT splits a sequence, and the two strands count as one.
fn count_kmers(sequences: &str, k: usize) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    for run in sequences.to_uppercase().split(|letter| !"ACGT".contains(letter)) {
        (k..=run.len()).for_each(|end| *counts.entry(canonical(&run[end - k..end])).or_default() += 1);
    }
    counts
}

/// Draws the reads of each stream from a genome that has repeats, a tandem repeat and a run of As.
pub fn simulate(seed: u64, reads: usize, streams: usize) -> Vec<Vec<String>> {
    let rng = &mut rng_for("reads", seed);
    let mut repeats = [25, 45, 70, 300].map(|length| random_letters(rng, length)).to_vec();
    repeats.extend(["A".repeat(60), "ACG".repeat(25)]);
    let segments = (reads * READ_LENGTH / COVERAGE / 1000).max(2);
    let genome: String = (0..segments).map(|_| random_letters(rng, 900) + &choose(rng, &repeats)).collect();
    let stream = |_| {
        let mut reads: Vec<_> = (0..reads / streams).map(|_| simulate_read(rng, &genome)).collect();
        // One read is repeated so often that whole batches are equal.
        let (at, copies) = (rng.usize(..reads.len()), (reads.len() / 10).min(100));
        let repeated = reads[at].clone();
        reads[at..].iter_mut().take(copies).for_each(|read| read.clone_from(&repeated));
        reads
    };
    (0..streams).map(stream).collect()
}

fn simulate_read(rng: &mut Rng, genome: &str) -> String {
    let at = rng.usize(..=genome.len() - READ_LENGTH);
    let mut read = on_either_strand(rng, &genome[at..][..READ_LENGTH]);
    if rng.f64() < ERRORS_PER_READ {
        let at = rng.usize(..READ_LENGTH);
        read.replace_range(at..=at, choose(rng, &["A", "C", "G", "T", "A", "C", "G", "T", "N"]));
    }
    if rng.f64() < 0.02 {
        read.truncate(rng.usize(10..READ_LENGTH));
    }
    if rng.f64() < 0.02 { read.to_lowercase() } else { read }
}

fn random_letters(rng: &mut Rng, length: usize) -> String {
    (0..length).map(|_| choose(rng, &['A', 'C', 'G', 'T'])).collect()
}

fn on_either_strand(rng: &mut Rng, letters: &str) -> String {
    if rng.bool() { letters.to_owned() } else { reverse_complement(letters) }
}

/// Draws k-mers to look up. If all counts are known, a tenth are random, and so almost certainly absent.
pub fn probes(rng: &mut Rng, expected: &Expected, reads: &[Vec<String>], number: usize) -> Vec<String> {
    if expected.totals.is_none() {
        let known: Vec<_> = expected.counts.keys().collect();
        let kmers: Vec<_> = (0..number).map(|_| choose(rng, &known)).collect();
        return kmers.into_iter().map(|kmer| on_either_strand(rng, kmer)).collect();
    }
    let k = expected.counts.keys().next().unwrap().len();
    let mut kmers = vec!["A".repeat(k)];
    while kmers.len() < number {
        let stream = &reads[rng.usize(..reads.len())];
        let read = if rng.f64() < 0.9 { choose(rng, stream).to_uppercase() } else { random_letters(rng, READ_LENGTH) };
        let at = rng.usize(..=READ_LENGTH - k);
        kmers.extend(read.get(at..at + k).filter(|it| !it.contains('N')).map(|it| on_either_strand(rng, it)));
    }
    kmers
}

fn run_reference(thresh: &str, options: &[String], files: &[PathBuf], out: &Path) {
    let mut reference = Command::new(thresh);
    reference
        .args(["--log", "error", "reference", "--single", "--no-trim"])
        .args(options)
        .arg("-o")
        .arg(out)
        .args(files);
    assert!(reference.status().unwrap().success(), "{reference:?} failed");
}

/// Finds the right answers for the reads of [`simulate`], assembled with these options.
pub fn answers_for_streams(thresh: &str, options: &[String], streams: &[Vec<String>]) -> Expected {
    let (scratch, reads) = (tempfile::tempdir().unwrap(), streams.concat());
    let (file, out) = (scratch.path().join("reads.fq"), scratch.path().join("out"));
    fs::write(&file, fastq(&reads)).unwrap();
    run_reference(thresh, &[options, &["-t2".to_owned()]].concat(), &[file], &out);

    // If thresh chooses the first k itself, only one k gives the reads as many k-mers as the spectrum has.
    let option = |name: &str| options.iter().skip_while(|it| *it != name).nth(1)?.split(',').next()?.parse().ok();
    let text = reads.join(" ").to_uppercase();
    let total = |k: usize| text.split(['N', ' ']).map(|run| run.len().saturating_sub(k - 1) as u64).sum::<u64>();
    let found: u64 = read_spectrum(&out).iter().map(|(count, kmers)| count * kmers).sum();
    let k = option("-k").or_else(|| (15..READ_LENGTH).step_by(2).find(|&k| total(k) == found));
    let k = k.expect("the reference's spectrum fits no k");
    let counts = count_kmers(&text, k);

    // This guards against a reference that is wrong in the same way as the cluster.
    if let Some(min_count) = option("--min-count").filter(|_| options.iter().any(|it| it == "--unitigs")) {
        let fasta = fs::read_to_string(out.join("contigs.fa")).unwrap();
        let unitigs: String = fasta.lines().map(|line| if line.starts_with('>') { " " } else { line }).collect();
        let solid = counts.iter().filter(|(_, count)| **count >= min_count as u64).map(|(kmer, _)| (kmer, &1));
        assert!(
            solid.eq(&count_kmers(&unitigs, k)),
            "promise 4: the reference's unitigs do not hold each solid k-mer once"
        );
    }

    let mut spectrum = BTreeMap::new();
    counts.values().for_each(|&count| *spectrum.entry(count).or_default() += 1);
    let totals = Some(Totals {
        reads: reads.len() as u64,
        bases: reads.iter().map(|read| read.len() as u64).sum(),
        kmers_total: counts.values().sum(),
        kmers_distinct: counts.len() as u64,
        spectrum,
    });
    let streams = streams.iter().map(Vec::len).collect();
    Expected { digest: digest(&out).unwrap(), counts, totals, streams, ..Expected::default() }
}

/// Finds the right answers for large FASTQ files, each of which may become a stream. Only a sample of k-mers is
/// counted: rare ones from the start of the first file, and the same with one base changed. The spectrum covers the
/// frequent ones.
pub fn answers_for_files(
    thresh: &str,
    options: &[String],
    files: &[PathBuf],
    known_digest: Option<String>,
) -> Expected {
    let sequences = |file| BufReader::new(File::open(file).unwrap()).lines().skip(1).step_by(4).map(Result::unwrap);
    let rng = &mut rng_for("probes", 0);
    let seen = count_kmers(&sequences(&files[0]).take(25_000).collect::<Vec<_>>().join(" "), LARGE_K);
    let rare = sample(rng, seen.into_iter().filter_map(|(kmer, count)| (count == 1).then_some(kmer)), 400);
    let changed = rare.iter().take(100).map(|it| canonical(&[&it[..9], &random_letters(rng, 1), &it[10..]].concat()));
    let mut counts: BTreeMap<_, u64> = changed.chain(rare.clone()).map(|kmer| (kmer, 0)).collect();

    let patterns = counts.keys().map(|kmer| format!("{kmer}\n{}", reverse_complement(kmer))).collect::<Vec<_>>();
    let grep = |file| Command::new("grep").env("LC_ALL", "C").args(["-Fe", &patterns.join("\n")]).arg(file).output();
    let matching_reads: String =
        files.par_iter().map(|it| String::from_utf8(grep(it).unwrap().stdout).unwrap()).collect();
    let found = count_kmers(&matching_reads, LARGE_K);
    counts.iter_mut().for_each(|(kmer, count)| *count = found.get(kmer).copied().unwrap_or(0));

    let digest = known_digest.unwrap_or_else(|| {
        let out = tempfile::tempdir().unwrap();
        run_reference(thresh, options, files, out.path());
        digest(out.path()).unwrap()
    });
    let streams = files.par_iter().map(|file| sequences(file).count()).collect();
    Expected { digest, counts, streams, ..Expected::default() }
}
