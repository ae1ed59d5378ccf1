//! The fast kernels against plain ones, and the rules that no whole job shows by itself.

use fastrand::Rng;

use super::consensus::consensus;
use super::deep::thinned_by_counts;
use super::graph::{Graph, Node};
use super::overlaps::Arc;
use super::seeds::{Counted, Seed, all_seeds, seed_of, seeds};
use super::tokens::{common_prefix, common_suffix};
use super::{Bases, Cut, Cutter, Depth, Match, Read, Token, Vertex, flipped};
use crate::Options;
use crate::long_reads::reverse_complement;

fn random(rng: &mut Rng, len: usize) -> Vec<u8> {
    (0..len).map(|_| rng.u8(..4)).collect()
}

fn cut(bases: &[u8]) -> Cut {
    Cutter::default().cut(Bases::of_bytes(bases, &mut Vec::new()))
}

/// Random bases with runs of one base and of two, an array and a hairpin.
fn awkward(rng: &mut Rng) -> Vec<u8> {
    let mut bases = Vec::new();
    for _ in 0..60 {
        let (stem, unit) = (random(rng, 400), rng.usize(1..9));
        let more = if rng.u8(..5) == 0 { reverse_complement(&stem) } else { random(rng, unit).repeat(rng.usize(..60)) };
        bases.extend([stem, more].concat());
    }
    bases
}

#[test]
fn bases_are_unpacked_as_they_were_packed() {
    let mut rng = Rng::with_seed(1);
    for len in 0..100 {
        let (bases, mut words) = (random(&mut rng, len), Vec::new());
        let (packed, start) = (Bases::of_bytes(&bases, &mut words), rng.usize(..=len));
        let (range, mut out) = (start..rng.usize(start..=len), vec![3]);
        [false, true].into_iter().for_each(|reverse| packed.unpack(range.clone(), reverse, &mut out));
        assert_eq!(out, [&[3], &bases[range.clone()], &reverse_complement(&bases[range])].concat());
    }
}

#[test]
fn both_strands_get_the_same_cuts_and_any_part_of_a_read_gets_the_reads_own() {
    for seed in 0..40 {
        let mut rng = Rng::with_seed(seed);
        let bases = awkward(&mut rng);
        let (whole, other) = (cut(&bases), cut(&reverse_complement(&bases)));
        assert!(whole.tokens.len() > 50);
        assert_eq!(Vec::from_iter(flipped(&other.tokens)), whole.tokens, "seed {seed}");
        assert_eq!(Vec::from_iter(other.cuts.iter().rev().map(|at| bases.len() as u32 - at)), whole.cuts);
        let part = cut(&bases[rng.usize(..3000)..bases.len() - rng.usize(..3000)]).tokens;
        // A part that ends within a hairpin has cuts there.
        let inner = &part[8..part.len() - 8];
        assert!(whole.tokens.windows(inner.len()).any(|it| it == inner), "seed {seed}");
    }
    (0..400)
        .for_each(|len| assert!(cut(&vec![0; len]).tokens.is_empty() && cut(&[0, 1].repeat(len)).tokens.is_empty()));
}

#[test]
fn a_miscounted_run_changes_no_token_and_a_wrong_base_changes_a_few() {
    let mut rng = Rng::with_seed(2);
    let [before, after] = [2000; 2].map(|len| random(&mut rng, len));
    let tokens = |middle: &[u8]| cut(&[&before, middle, &after].concat()).tokens;
    let right = tokens(&[0, 0, 0, 1, 2, 1, 2, 1, 2, 3]);
    assert_eq!(tokens(&[0, 0, 1, 2, 1, 2, 1, 2, 1, 2, 3]), right);
    let changed = tokens(&[0, 3, 0, 1, 2, 1, 2, 1, 2, 3]).iter().filter(|it| !right.contains(it)).count();
    assert!((1..5).contains(&changed), "{changed}");
}

#[test]
fn seeds_and_common_ends_are_those_that_single_tokens_give() {
    let mut rng = Rng::with_seed(5);
    for len in (0..400).map(|it| it / 8) {
        let (one, seed_len) = (Vec::from_iter((0..len).map(|_| Token(rng.u32(..8)))), rng.usize(1..13));
        assert!(all_seeds(&one, seed_len).eq(one.windows(seed_len).enumerate().map(|(at, run)| seed_of(run, at))));
        let other = Vec::from_iter(one.iter().map(|it| Token(it.0 ^ rng.u32(..2) << 1 ^ u32::from(rng.u8(..30) == 0))));
        let (head, tail) = other.split_at(rng.usize(..=len));
        let is_same = |two: &(&Token, &Token)| two.0.id() == two.1.id();
        assert_eq!(common_prefix(&one, head), one.iter().zip(head).take_while(is_same).count());
        assert_eq!(common_suffix(&one, tail), one.iter().rev().zip(tail.iter().rev()).take_while(is_same).count());
    }
}

#[test]
fn an_array_gives_no_seeds_however_long_it_is() {
    let unit = random(&mut Rng::with_seed(3), 340);
    let tokens = cut(&unit.repeat(60)).tokens;
    assert!(tokens.len() > 100 && seeds(&tokens, 4).is_empty());
}

#[test]
fn a_deep_molecule_is_thinned_without_losing_its_weight_and_a_read_with_one_seed_of_its_own_stays() {
    let counted =
        |counts: &[u32]| Vec::from_iter(counts.iter().map(|&count| Counted { seed: Seed { key: 0, at: 0 }, count }));
    let weights = |counts: &[u32]| {
        Vec::from_iter(
            (0..50_000).map(|read| thinned_by_counts((read, 1), &counted(counts), super::ROUNDS[1], Depth(25))),
        )
    };
    let deep = weights(&[5000, 2, 5100]);
    assert!((45_000..55_000).contains(&deep.iter().sum::<u32>()) && deep.iter().filter(|&&it| it > 0).count() < 600);
    assert!((0..100).all(|read| thinned_by_counts((read, 1), &counted(&[5000]), super::OVERLAPPING, Depth(500)) == 1));
    assert!(weights(&[5000, 30, 5100]).iter().all(|&it| it == 1));
}

/// Corrects a read by some partners that all begin as it does.
fn corrected(own: &[u8], partners: &[&[u8]]) -> Vec<Token> {
    let read = Read { id: 0, weight: 1, skipped: 0, tokens: cut(own).tokens };
    let partners = Vec::from_iter(partners.iter().map(|bases| cut(bases).tokens));
    let matches = partners.iter().map(|tokens| Match::new(&read.tokens, Vertex::default(), tokens, [0, 0]));
    read.corrected(&Vec::from_iter(matches), super::ROUNDS[0], Depth(10)).tokens
}

#[test]
fn an_error_is_outvoted_an_allele_is_not_and_a_chimera_is_cut() {
    let mut rng = Rng::with_seed(4);
    let right = random(&mut rng, 9000);
    let other = [&right[..3000], &[0, 1, 2, 3], &right[3000..]].concat();
    assert_eq!(corrected(&other, &[&right[..]; 6]), cut(&right).tokens);
    assert_eq!(corrected(&other, &[&[&right[..]; 6][..], &[&other[..]; 3]].concat()), cut(&other).tokens);
    let left = corrected(&[&right[..6000], &random(&mut rng, 3000)].concat(), &[&right[..]; 6]);
    assert!(left.len() > 30 && cut(&right).tokens.starts_with(&left));
}

#[test]
fn the_consensus_of_an_array_is_right_though_every_read_is_wrong() {
    for seed in 0..20 {
        let (mut rng, right) = (Rng::with_seed(seed), [2, 0, 0].repeat(700));
        let spellings = Vec::from_iter((0..15).map(|_| {
            let mut bases = right.clone();
            (0..3).for_each(|_| bases.insert(rng.usize(..bases.len()), rng.u8(..4)));
            bases
        }));
        let mut found = Vec::new();
        consensus(&Vec::from_iter(spellings.iter().map(Vec::as_slice)), &mut found);
        assert!(found == right, "seed {seed}");
    }
}

#[test]
fn a_contig_goes_through_both_copies_of_a_tandem_duplication_though_one_read_is_thin() {
    let node = |id| Node { id, span: 12_000, weight: 4, support: if id == 50 { 4 } else { 20 }, copy_tenths: 10 };
    // The reads 39 and 59 end alike, in the two copies.
    let steps = (0..99).map(|id| (id, id + 1)).chain([(39, 60), (59, 40)]);
    let arcs = steps.flat_map(|(from, to)| {
        let (from, arc) =
            (Vertex::new(from, false), Arc { to: Vertex::new(to, false), overlap: 9000, ..Arc::default() });
        [(from, arc), arc.mirrored(from)]
    });
    let drafts = Graph::new((0..100).map(node).collect(), arcs.collect()).lay_out(&Options::DEFAULT);
    assert_eq!(Vec::from_iter(drafts.iter().map(|it| it.members.len())), [100]);
}

#[test]
fn a_few_errors_between_two_alleles_do_not_make_the_consensus() {
    let [one, other, short]: [&[u8]; 3] = [&[0, 0, 1], &[0, 1, 1], &[0, 1]];
    let mut bases = Vec::new();
    consensus(&[vec![one; 7], vec![other; 6], vec![short; 2]].concat(), &mut bases);
    assert_eq!(bases, one);
}

#[test]
fn no_draft_is_too_long_for_its_places() {
    let node = |id| Node { id, span: 700_000, weight: 4, support: 20, copy_tenths: 10 };
    let arcs = (0..3999).flat_map(|id| {
        let arc = Arc { to: Vertex::new(id + 1, false), overlap: 100_000, ..Arc::default() };
        [(Vertex::new(id, false), arc), arc.mirrored(Vertex::new(id, false))]
    });
    let drafts = Graph::new((0..4000).map(node).collect(), arcs.collect()).lay_out(&Options::DEFAULT);
    assert!(drafts.iter().all(|it| it.span() <= 1 << 30));
    assert_eq!(drafts.iter().map(|it| it.members.len()).sum::<usize>(), 4000);
}
