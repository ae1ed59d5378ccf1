//! Tests the sorting of contigs that are paths: their order, their spread over the nodes, and which are left out.

use std::collections::BTreeSet;

use fastrand::Rng;
use thresh_dna::base_of;
use thresh_exchange::Team;
use thresh_graph::{ContigList, PAGE_BASES, Sequence, SequenceBuf, Sequences, StoredContigs, Text, UnitigGraph};
use thresh_reference::Contig;
use thresh_rules::{LEAST_HELD_KMERS, Options};

use crate::hostile::{KS, random_letters};
use crate::naive::reverse_complement;

fn contig(rng: &mut Rng, letters: &[u8]) -> Contig {
    let letters = if rng.bool() { reverse_complement(letters) } else { letters.to_vec() };
    let bases = letters.iter().map(|&letter| base_of(letter).unwrap()).collect();
    Contig { bases, total_count: rng.u64(..1000), ..Contig::default() }
}

/// Deals the contigs out to two lists on each node.
fn lists(team: &Team, k: usize, contigs: &[Contig]) -> Vec<StoredContigs> {
    deal(team, k, contigs, |list, sequence, count| list.push(sequence, count, &[], false))
}

fn alternate_lists(team: &Team, k: usize, alternates: &[Contig]) -> Vec<StoredContigs> {
    deal(team, k, alternates, |list, sequence, count| list.push_alternate(sequence, count, [None; 2]))
}

fn deal(team: &Team, k: usize, contigs: &[Contig], push: fn(&mut ContigList, Sequence, u64)) -> Vec<StoredContigs> {
    let lists = [0, 1].map(|number| {
        let mut list = ContigList::new(k);
        for contig in contigs.iter().skip(2 * team.rank() + number).step_by(2 * team.size()) {
            push(&mut list, SequenceBuf::from_iter(contig.bases.iter().copied()).sequence(), contig.total_count);
        }
        list.store(team).unwrap()
    });
    lists.into()
}

fn empty_graph(team: &Team, k: usize) -> UnitigGraph {
    UnitigGraph::restore(team, k, 0, |_| unreachable!()).unwrap()
}

/// Checks that teams write what the reference writes. Gives those sequences, and the bytes of each of eight nodes.
fn check(k: usize, contigs: &[Contig]) -> (Vec<String>, Vec<usize>) {
    let expected =
        thresh_reference::Sequences { k, contigs: contigs.to_vec(), alternates: Vec::new(), scaffolds: None }.sorted();
    let (expected, mut shares) = (String::from_utf8(expected.contigs_fasta(&Options::DEFAULT)).unwrap(), Vec::new());
    for (nodes, pool_bytes) in [(1, u64::MAX), (3, 64 << 10), (8, u64::MAX)] {
        let texts = Team::run_with_pools(nodes, 2, pool_bytes, |team| {
            let sorted = Sequences::of_lists(team, &empty_graph(team, k), lists(team, k, contigs), Vec::new()).unwrap();
            assert_eq!(sorted.accounted_for, sorted.listed);
            Text::of_contigs(team, &sorted.contigs, &Options::DEFAULT).unwrap().to_vec().unwrap()
        });
        assert!(texts.concat() == expected.as_bytes(), "k = {k}, {nodes} nodes");
        shares = texts.iter().map(Vec::len).collect();
    }
    let written: Vec<_> = expected.lines().skip(1).step_by(2).map(str::to_owned).collect();
    assert!(written.is_sorted_by(|a, b| a.len() >= b.len()));
    (written, shares)
}

/// The given contigs that are part of no longer one or too short to be looked for,
/// each once and on the strand that comes first alphabetically.
fn maximal(contigs: &[Vec<u8>], k: usize) -> BTreeSet<Vec<u8>> {
    let text = |letters: &[u8]| String::from_utf8(letters.to_vec()).unwrap();
    let strands: Vec<_> = contigs.iter().flat_map(|it| [text(it), text(&reverse_complement(it))]).collect();
    let is_held = |part: &String| strands.iter().any(|other| other.len() > part.len() && other.contains(part));
    strands
        .chunks(2)
        .filter(|two| two[0].len() + 1 - k < LEAST_HELD_KMERS || !is_held(&two[0]))
        .map(|two| two.iter().min().unwrap().clone().into())
        .collect()
}

fn assert_writes_the_maximal(rng: &mut Rng, k: usize, given: &[Vec<u8>]) {
    let (written, _) = check(k, &Vec::from_iter(given.iter().map(|letters| contig(rng, letters))));
    let (written, expected) = (Vec::from_iter(written.into_iter().map(String::into_bytes)), maximal(given, k));
    assert!(written.len() == expected.len() && maximal(&written, k) == expected && expected.len() < given.len());
}

#[test]
fn contigs_that_share_kmers_are_written_as_the_reference_writes_them() {
    for (seed, k) in (0..).zip(KS) {
        let rng = &mut Rng::with_seed(seed);
        let repeat = random_letters(rng, k + 3);
        // The middles are so short that many contigs come twice, on either strand and with different counts.
        let mut letters = |_| {
            let (len, ends) = (rng.usize(..4), [Vec::new(), repeat.clone(), reverse_complement(&repeat)]);
            [&repeat[..], &random_letters(rng, len), &ends[rng.usize(..3)]].concat()
        };
        let given = Vec::from_iter((0..300).map(&mut letters));
        assert_writes_the_maximal(rng, k, &given);
    }
}

#[test]
fn a_contig_is_left_out_only_if_a_longer_one_holds_every_letter() {
    for (seed, k) in (0..).zip(KS.repeat(3)) {
        let rng = &mut Rng::with_seed(seed);
        let (shortest, unit) = (k + [LEAST_HELD_KMERS - 2, 100, 300][rng.usize(..3)], rng.usize(1..60));
        let (repeat, tandem) = (random_letters(rng, 500), random_letters(rng, unit).repeat(600 / unit));
        let mut unique = || random_letters(rng, 1500);
        let genome =
            [unique(), repeat.clone(), unique(), tandem, unique(), reverse_complement(&repeat), repeat].concat();
        let mut letters = |_| {
            let spread = [2, 100, 1500][rng.usize(..3)];
            let len = shortest + rng.usize(..spread);
            let mut letters = genome[rng.usize(..=genome.len() - len)..][..len].to_vec();
            letters[[0, len - 1, rng.usize(..len)][rng.usize(..3)]] = b"ACGT"[rng.usize(..4)];
            letters
        };
        let given = Vec::from_iter((0..150).map(&mut letters));
        assert_writes_the_maximal(rng, k, &given);
    }
}

#[test]
fn contigs_of_several_pages_are_compared_in_every_page() {
    let rng = &mut Rng::with_seed(1);
    let (end, middle) = (random_letters(rng, PAGE_BASES + 100), random_letters(rng, 5000));
    // Both strands of each begin alike for more than a page, and so do all of them.
    let with = |middle: &[u8]| [&end[..], middle, &reverse_complement(&end)].concat();
    let mut given = vec![with(&middle), with(&middle), with(&random_letters(rng, 5000))];
    for len in [300, PAGE_BASES - 1, PAGE_BASES, PAGE_BASES + 300] {
        let mut part = given[0][PAGE_BASES - 150..][..len].to_vec();
        given.push(part.clone());
        part[len - 1] = if part[len - 1] == b'A' { b'C' } else { b'A' };
        given.push(part);
    }
    assert_writes_the_maximal(rng, 31, &given);
}

#[test]
fn an_alternate_that_a_contig_holds_is_left_out_however_short_it_is() {
    for (seed, k) in (0..).zip(KS) {
        let rng = &mut Rng::with_seed(seed);
        let genome = random_letters(rng, 3000);
        let mut parts = |count: usize, spread: usize| {
            Vec::from_iter((0..count).map(|_| {
                let len = k + rng.usize(..spread);
                let mut letters = genome[rng.usize(..=genome.len() - len)..][..len].to_vec();
                letters[[0, len - 1][rng.usize(..2)]] = b"ACGT"[rng.usize(..4)];
                contig(rng, &letters)
            }))
        };
        let (contigs, alternates) = (parts(20, 500), parts(300, 100));
        let (all, options) = (alternates.len(), &Options::DEFAULT);
        let expected = thresh_reference::Sequences {
            k,
            contigs: contigs.clone(),
            alternates: alternates.clone(),
            scaffolds: None,
        }
        .sorted();
        let left = Team::run_with_pools(3, 2, 64 << 10, |team| {
            let sorted = Sequences::of_lists(
                team,
                &empty_graph(team, k),
                lists(team, k, &contigs),
                alternate_lists(team, k, &alternates),
            )
            .unwrap();
            assert_eq!(sorted.accounted_for, sorted.listed);
            Text::of_alternates(team, &sorted.alternates.unwrap(), &sorted.contigs, options).unwrap().to_vec().unwrap()
        });
        assert!(
            left.concat() == expected.alternates_fasta(options) && 10 * expected.alternates.len() < 9 * all,
            "k = {k}"
        );
    }
}

#[test]
fn nodes_get_equal_shares_though_most_contigs_are_equally_long() {
    let rng = &mut Rng::with_seed(1);
    let mut letters = |number: usize| {
        let len = if number.is_multiple_of(20) { 201 + rng.usize(..3000) } else { 201 };
        let letters = random_letters(rng, len);
        contig(rng, &letters)
    };
    let (written, shares) = check(31, &Vec::from_iter((0..40_000).map(&mut letters)));
    let mean = shares.iter().sum::<usize>() / shares.len();
    assert!(written.len() == 40_000 && shares.iter().all(|&share| 4 * share < 5 * mean), "{shares:?}");
}
