//! Tests each rule, from reads to contigs.

use std::collections::BTreeSet;

use fastrand::Rng;
use thresh_reference::{Assembly, Reads, assemble};
use thresh_rules::Options;
use thresh_simulate::{Profile, Recipe, Simulation};

use crate::letters::{canonical, contigs, count, other_strand, random};

const K: usize = 31;

fn options(ks: &[usize]) -> Options {
    Options {
        ks: ks.to_vec(),
        min_count: Some(2),
        unitigs: false,
        min_contig_len: 0,
        gfa: false,
        trim: false,
        ..Options::DEFAULT
    }
}

/// Assembles reads that each come with their number of copies, which are on the two strands in turn.
fn assemble_copies(reads: &[(&str, usize)], options: &Options) -> Assembly {
    let copies =
        |&(read, copies): &(&str, usize)| [read.to_owned(), other_strand(read)].into_iter().cycle().take(copies);
    assemble(&Reads::from_letters(reads.iter().flat_map(copies)), options)
}

fn sequences(assembly: &Assembly) -> BTreeSet<String> {
    contigs(assembly).iter().map(|(letters, _)| canonical(letters)).collect()
}

#[track_caller]
fn assert_contigs(reads: &[(&str, usize)], expected: &[&str]) {
    let expected: BTreeSet<_> = expected.iter().copied().map(canonical).collect();
    assert_eq!(sequences(&assemble_copies(reads, &options(&[K]))), expected);
}

fn genome(seed: u64) -> String {
    random(1000, &mut Rng::with_seed(seed))
}

fn substituted(letters: &str, at: usize) -> String {
    let other = ("ACGT".find(&letters[at..=at]).unwrap() + 1) % 4;
    format!("{}{}{}", &letters[..at], &"ACGT"[other..=other], &letters[at + 1..])
}

fn as_strings(sequences: Vec<Vec<u8>>) -> Vec<String> {
    sequences.into_iter().map(|letters| String::from_utf8(letters).unwrap()).collect()
}

#[test]
fn weak_tips_bubbles_and_islands_are_removed() {
    let (truth, stray) = (genome(1), genome(2));
    let wrong = substituted(&substituted(&truth, 300), 600);
    assert_contigs(&[(&truth, 20), (&wrong[200..310], 2), (&wrong[550..650], 2), (&stray[..60], 2)], &[&truth]);
}

#[test]
fn a_weak_false_connection_is_removed() {
    let (left, right) = (genome(1), genome(2));
    let chimera = format!("{}{}", &left[400..500], &right[500..600]);
    assert_contigs(&[(&left, 20), (&right, 20), (&chimera, 2)], &[&left, &right]);
}

#[test]
fn a_credible_bubble_is_never_popped_however_deep_its_other_side() {
    let (background, first) = (random(20_000, &mut Rng::with_seed(3)), genome(1));
    let second = substituted(&first, 500);
    for depth in [20, 60, 2000] {
        assert_contigs(
            &[(&background, 20), (&first, depth), (&second, 20)],
            &[&background, &first[..500], &first[470..531], &second[470..531], &first[501..]],
        );
    }
}

#[test]
fn a_faint_bubble_is_popped_and_is_deleted_only_if_errors_explain_it() {
    let (singletons, first) = (random(300_000, &mut Rng::with_seed(3)), genome(1));
    let second = substituted(&first, 500);
    let variant = &second[470..531];
    let reads = [(&singletons[..], 1), (&first, 10_000), (variant, 3)];
    for (reads, is_kept) in [(&reads[..], false), (&reads[1..], true)] {
        assert_contigs(reads, &[&first]);
        let alternates = String::from_utf8(assemble_copies(reads, &options(&[K])).alternates.unwrap()).unwrap();
        let alternates = Vec::from_iter(alternates.lines().skip(1).step_by(2).map(canonical));
        assert_eq!(alternates, Vec::from_iter(is_kept.then(|| canonical(variant))));
    }
}

#[test]
fn a_bubble_with_two_weak_sides_is_left_alone() {
    let first = genome(1);
    let second = substituted(&substituted(&first, 500), 510);
    let reads = [(&first[..500], 20), (&first[511..], 20), (&first[470..541], 3), (&second[470..541], 3)];
    assert_contigs(&reads, &reads.map(|(read, _)| read));
}

#[test]
fn singletons_that_bridge_a_gap_are_rescued_and_others_are_not() {
    let truth = genome(1);
    assert_contigs(&[(&truth, 1), (&truth[..500], 20), (&truth[510..900], 20)], &[&truth[..900]]);
    assert_contigs(&[(&truth, 1), (&truth[..500], 20), (&truth[600..], 20)], &[&truth[..500], &truth[600..]]);
}

#[test]
fn an_ambiguous_gap_is_not_bridged() {
    let first = genome(1);
    let second = substituted(&first, 500);
    let sides = [&first[..500], &first[501..]];
    assert_contigs(&[(&first, 1), (&second, 1), (sides[0], 20), (sides[1], 20)], &sides);
}

#[test]
fn carried_kmers_fill_a_gap_and_count_for_nothing() {
    let truth = genome(1);
    let reads = [(&truth[..520], 20), (&truth[480..], 20)];
    assert_eq!(contigs(&assemble_copies(&reads, &options(&[63]))).len(), 2);
    for unitigs in [false, true] {
        let assembly = assemble_copies(&reads, &Options { unitigs, ..options(&[K, 63]) });
        assert_eq!(sequences(&assembly), [canonical(&truth)].into());
        assert_eq!(contigs(&assembly)[0].1, 2 * 20 * (520 - 62));
        assert_eq!(assembly.spectrum.at_least(1), 1000 - 30, "the spectrum is the first round's");
    }
}

#[test]
fn only_the_last_round_is_filtered_by_length() {
    let (long, short) = (genome(1), genome(2));
    let reads = [(&long[..200], 20), (&short[..199], 20)];
    let assembly = assemble_copies(&reads, &Options { min_contig_len: 200, ..options(&[K, 63]) });
    assert_eq!(sequences(&assembly), [canonical(&long[..200])].into());
    assert_eq!(assembly.rounds.iter().map(|round| round.contigs).collect::<Vec<_>>(), [2, 1]);
}

#[test]
fn the_default_on_a_hexaploid_is_mostly_exact_and_holds_no_kmer_twice() {
    let simulation = Simulation::new(&Recipe { satellites: 0.0, ..Recipe::new(Profile::Wheat, 90_000, 1) }).unwrap();
    let defaults = Options { min_count: None, min_contig_len: 200, ..options(&[]) };
    let mut reads = simulation.reads();
    let assembly = assemble(&Reads::from_letters(&reads), &defaults);
    assert_eq!(assembly.rounds.len(), 3);

    let sequences = sequences(&assembly);
    let kmers = count(&sequences, assembly.rounds[2].k);
    assert!(kmers.values().all(|&count| count == 1));
    assert!(kmers.len() > 70_000, "only {} k-mers", kmers.len());
    let chromosomes = as_strings(simulation.genome().chromosomes());
    let strands: Vec<_> = chromosomes.iter().flat_map(|one| [one.clone(), other_strand(one)]).collect();
    let wrong = sequences.iter().filter(|contig| !strands.iter().any(|strand| strand.contains(*contig))).count();
    assert!(50 * wrong <= sequences.len(), "{wrong} of {} contigs are not in the genome", sequences.len());

    Rng::with_seed(1).shuffle(&mut reads);
    assert!(assembly == assemble(&Reads::from_letters(&reads), &defaults), "the order of reads matters");
}

#[test]
fn at_low_coverage_rescue_finds_most_true_singletons_and_few_false_ones() {
    let recipe = Recipe { coverage: 8.0, unevenness: 0.0, ..Recipe::new(Profile::Haploid, 200_000, 1) };
    let simulation = Simulation::new(&recipe).unwrap();
    let reads = as_strings(simulation.reads());
    let seen = count(reads.iter().flat_map(|read| read.split('N')), K);
    let truth = count(as_strings(simulation.genome().chromosomes()), K);
    let assembled = count(sequences(&assemble(&Reads::from_letters(&reads), &options(&[K]))), K);

    let added: Vec<_> = assembled.keys().filter(|&kmer| seen[kmer] == 1).collect();
    let found = added.iter().filter(|&&kmer| truth.contains_key(kmer)).count();
    let true_singletons = truth.keys().filter(|&kmer| seen.get(kmer) == Some(&1)).count();
    assert!(2 * found >= true_singletons, "{found} of {true_singletons} were rescued");
    assert!(10 * found >= 9 * added.len(), "{found} of the {} rescued are true", added.len());
}
