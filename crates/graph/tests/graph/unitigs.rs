//! Tests that the distributed unitigs are those of the definition, however the work is spread.

use fastrand::Rng;
use thresh_dna::{Kmer, base_of, with_width};
use thresh_rules::sort_key;

use crate::hostile::{KS, hostile_read, random_letters, round};
use crate::naive::{self, reverse_complement};
use crate::toy::{self, Layout};

fn check<const W: usize>(reads: &[Vec<u8>], k: usize, weight: u64, layout: Layout) -> toy::Assembly {
    let counts = naive::count(reads, k, weight);
    let kmers = counts.iter().map(|(letters, &count)| (Kmer::<W>::from_letters(letters).unwrap(), count));
    let mut kmers: Vec<_> = kmers.filter(|(kmer, _)| kmer.canonical(k) == *kmer).collect();
    Rng::with_seed(layout.seed).shuffle(&mut kmers);
    let assembly = toy::assemble(&kmers, k, layout);
    for (actual, expected) in assembly.files.iter().zip(naive::files::<W>(&counts, k)) {
        assert_eq!(str::from_utf8(actual), str::from_utf8(&expected), "k = {k}, {layout:?}");
    }
    assembly
}

#[test]
fn hostile_graphs_give_the_unitigs_of_the_definition() {
    for seed in 0..450 {
        let (mut rng, k) = (Rng::with_seed(seed), KS[seed as usize % KS.len()]);
        let mut reads = Vec::new();
        for _ in 0..rng.usize(..8) {
            reads.push(hostile_read(&mut rng, k, &reads));
        }
        let partitions = [1, 2, 5, 200][rng.usize(..4)];
        let layout = Layout { partitions, nodes: [1, 3, 8][rng.usize(..3)], threads: rng.usize(1..=2), seed };
        with_width!(k, W => check::<W>(&reads, k, 1, layout));
    }
}

#[test]
fn total_counts_beyond_the_short_header_are_exact() {
    let mut rng = Rng::with_seed(1);
    let reads = [random_letters(&mut rng, 300), round(&random_letters(&mut rng, 90), 31), round(b"G", 31)];
    for weight in [1 << 33, (1 << 40) - 1, 1 << 40] {
        check::<1>(&reads, 31, weight, Layout { partitions: 3, nodes: 3, threads: 1, seed: 1 });
    }
}

#[test]
fn many_contigs_are_in_order_and_spread_evenly() {
    let mut rng = Rng::with_seed(2);
    let reads: Vec<_> = (0..60_000).map(|index| random_letters(&mut rng, 31 + index % 3)).collect();
    let assembly = check::<1>(&reads, 31, 1, Layout { partitions: 40, nodes: 3, threads: 2, seed: 2 });
    assert!(assembly.shares.iter().all(|share| share.abs_diff(20_000) < 1_000), "{:?}", assembly.shares);
}

/// Assembles a read without repeats, in so many partitions that nearly every k-mer is a fragment of its own. Returns
/// the letters of the only contig.
fn only_contig(read: &[u8], k: usize) -> Vec<u8> {
    let mut kmer = Kmer::<1>([0]);
    let kmers = read.iter().map(|&letter| {
        kmer = kmer.successor(base_of(letter).unwrap(), k);
        (kmer.canonical(k), 1)
    });
    let kmers: Vec<_> = kmers.collect();
    let assembly = toy::assemble(&kmers[k - 1..], k, Layout { partitions: 500, nodes: 3, threads: 2, seed: 3 });
    assert!(assembly.join_rounds <= 3 * read.len().ilog2(), "{} rounds", assembly.join_rounds);
    let lines: Vec<_> = assembly.files[0].split(|&byte| byte == b'\n').collect();
    assert_eq!(lines.len(), 3);
    lines[1].to_vec()
}

#[test]
fn a_contig_of_five_megabases_is_joined_in_logarithmic_rounds() {
    let genome = random_letters(&mut Rng::with_seed(3), 5_000_000);
    let contig = only_contig(&genome, 31);
    assert!(contig == genome || contig == reverse_complement(&genome));
}

#[test]
fn a_cycle_of_one_megabase_is_joined_in_logarithmic_rounds_and_cut_at_its_least_kmer() {
    let (cycle, k) = (random_letters(&mut Rng::with_seed(4), 1_000_000), 31);
    let strands = [reverse_complement(&cycle), cycle];
    let starts = strands.iter().flat_map(|strand| {
        let read = round(strand, k);
        (0..strand.len()).map(move |at| (sort_key(Kmer::<1>::from_letters(&read[at..at + k]).unwrap()), at, strand))
    });
    let (_, at, strand) = starts.min_by_key(|start| start.0).unwrap();
    assert!(only_contig(&round(&strands[1], k), k) == round(&[&strand[at..], &strand[..at]].concat(), k));
}
