//! Checks the kernel against reads whose inserts are known, and against the reference's plain trimming.

use std::iter;

use thresh_reads::{Batch, BatchBuilder};
use thresh_rules::trim::{ADAPTERS, JUNCTION_HALVES, STEM_LENGTH};

use super::kernel::Tails;

fn bases(length: usize) -> Vec<u8> {
    (0..length).map(|_| b"ACGT"[fastrand::usize(..4)]).collect()
}

/// Reads an insert from both ends. Each mate runs on into its adapter, and then into poly-G.
fn sequence(insert: &[u8], adapters: [&[u8]; 2], lengths: [usize; 2]) -> [Vec<u8>; 2] {
    let complement = |letter: &u8| b"TGCA"[b"ACGT".iter().position(|it| it == letter).unwrap()];
    let strands = [insert.to_vec(), insert.iter().rev().map(complement).collect()];
    let read = |mate: usize| strands[mate].iter().chain(adapters[mate]).chain(iter::repeat(&b'G'));
    [0, 1].map(|mate| read(mate).take(lengths[mate]).copied().collect())
}

fn kit(index: usize) -> [&'static [u8]; 2] {
    ADAPTERS[index].map(|adapter| &adapter[..])
}

/// Packs reads, each of which is given with the length of its low-quality tail.
fn with_low_quality<'a>(reads: impl IntoIterator<Item = (&'a [u8], usize)>) -> BatchBuilder {
    let mut builder = BatchBuilder::default();
    for (read, tail) in reads {
        builder.push_with_qualities(read, &[vec![b'I'; read.len() - tail], vec![b'#'; tail]].concat());
    }
    builder
}

fn trimmed(batch: &Batch) -> Batch {
    batch.without_tails(Tails::of(batch).spans.into())
}

fn lengths(batch: &Batch) -> Vec<usize> {
    trimmed(batch).packed_reads().map(|read| read.len()).collect()
}

#[test]
fn the_adapters_of_a_kit_share_their_stem() {
    assert!(ADAPTERS.iter().all(|[first, second]| first[..STEM_LENGTH] == second[..STEM_LENGTH]));
}

#[test]
fn pairs_and_single_reads_are_cut_to_their_inserts() {
    fastrand::seed(1);
    for (index, insert) in (0..3).flat_map(|index| (0..160).map(move |insert| (index, insert))) {
        let pair = sequence(&bases(insert), kit(index), [150, 150]);
        assert_eq!(lengths(&Batch::from_pairs([pair.clone()], false)), [insert.min(150); 2]);
        let alone = if insert + STEM_LENGTH <= 150 { insert } else { 150 };
        assert_eq!(lengths(&Batch::from_reads(pair, false)), [alone; 2]);
    }
}

#[test]
fn an_unknown_adapter_is_found_by_the_overlap() {
    fastrand::seed(2);
    let adapters = [&b"TGGAATTCTCGGGTGCCAAGG"[..], b"TGGAATTCTCCATCAGTTACA"];
    for insert in 16..250 {
        assert_eq!(lengths(&Batch::from_pairs([sequence(&bases(insert), adapters, [250, 250])], false)), [insert; 2]);
    }
}

#[test]
fn a_dimer_is_found_without_its_first_base() {
    let batch = Batch::from_reads(sequence(b"", kit(0).map(|adapter| &adapter[1..]), [100, 100]), false);
    assert_eq!((lengths(&batch), Tails::of(&batch).totals.dimer_reads), (vec![0, 0], 2));
}

#[test]
fn mates_that_overlap_in_a_tandem_repeat_keep_nearly_all_their_bases() {
    fastrand::seed(3);
    for period in [7, 40, 118, 178] {
        let array = bases(period).repeat(1000 / period);
        let pairs = (0..2000).map(|_| &array[fastrand::usize(..period)..][..fastrand::usize(300..500)]);
        let batch = Batch::from_pairs(pairs.map(|insert| sequence(insert, kit(0), [150, 150])), false);
        assert!(Tails::of(&batch).totals.bases() < batch.summary().bases / 100);
    }
}

#[test]
fn only_a_run_of_g_at_the_end_of_a_read_is_trimmed() {
    let (flank, run) = (&b"ACTTACATTCATCCAT"[..], &[b'G'; 30][..]);
    let reads = [[flank, run].concat(), [flank, run, b"T", &run[..9]].concat(), [flank, run, flank].concat()];
    assert_eq!(lengths(&Batch::from_reads(reads, false)), [16, 16, 62]);
    assert_eq!(lengths(&Batch::from_reads([&[flank, &run[..9]].concat(), &[b'C'; 30][..], run], false)), [25, 30, 0]);
}

#[test]
fn a_low_quality_tail_hides_neither_an_adapter_nor_poly_g() {
    fastrand::seed(5);
    let [first, second] = sequence(&bases(100), kit(0), [150, 150]);
    let before_junk = [&b"ACTACTCATCAT"[..], &[b'G'; 30], b"ACTCA"].concat();
    let batch = with_low_quality([(&first[..], 60), (&second, 20), (&before_junk, 5)]).finish(false);
    assert_eq!(lengths(&batch), [90, 100, 12]);
    let totals = Tails::of(&batch).totals;
    assert_eq!([totals.adapter_bases, totals.low_quality_bases, totals.poly_g_bases], [100, 15, 30]);
}

#[test]
fn the_kernel_agrees_with_the_reference() {
    fastrand::seed(4);
    let draw_pair = |_| {
        let insert = match fastrand::u8(..4) {
            0 => bases(fastrand::usize(1..5)).repeat(fastrand::usize(..100)),
            1 => bases(fastrand::usize(..3)),
            _ => bases(fastrand::usize(..450)),
        };
        let (unknown, missing) = (bases(20), fastrand::usize(..8) / 7);
        let adapters = if fastrand::u8(..4) == 0 { [&unknown[..]; 2] } else { kit(fastrand::usize(..3)) };
        let length = |_| if fastrand::bool() { 150 } else { fastrand::usize(..420) >> fastrand::usize(..4) };
        let mut pair = sequence(&insert, adapters.map(|adapter| &adapter[missing..]), [0, 1].map(length));
        let error_rate = [0.0, 0.01, 0.08, 0.2][fastrand::usize(..4)];
        let errors = pair.iter_mut().flatten().filter(|_| fastrand::f64() < error_rate);
        errors.for_each(|letter| *letter = b"ACGTN"[fastrand::usize(..5)]);
        pair
    };
    let pairs: Vec<_> = (0..20_000).map(draw_pair).collect();
    for pairs in pairs.chunks(50) {
        let draw_tail = |read: &Vec<u8>| fastrand::usize(..=read.len()) * usize::from(fastrand::u8(..4) == 0);
        let packed = || with_low_quality(pairs.as_flattened().iter().map(|read| (&read[..], draw_tail(read))));
        for batch in [packed().finish_pairs(false), packed().finish(false)] {
            let (found, expected) = (trimmed(&batch), thresh_reference::trim(&batch));
            assert_eq!(Vec::from_iter(found.reads()), Vec::from_iter(expected.reads()));
            assert_eq!(found.summary(), expected.summary());
            assert_eq!(stretches(&found), stretches(&expected));
            let as_mate_pairs = batch.without_tails(Tails::of_mate_pairs(&batch).spans.into());
            assert!(as_mate_pairs.reads().eq(thresh_reference::trim_mate_pairs(&batch).reads()));
        }
    }
}

#[test]
fn a_mate_pair_is_cut_at_its_junction_and_its_mate_is_left_whole() {
    fastrand::seed(5);
    let [left, right] = JUNCTION_HALVES.map(|half| half.to_vec());
    for junction in [[&left[..], &right].concat(), left, right] {
        for at in 0..=150 - STEM_LENGTH {
            let mut read = [b"CA".repeat(75)[..at].to_vec(), junction.clone(), bases(150)].concat()[..150].to_vec();
            if at < 120 {
                read[at + fastrand::usize(..19)] = b'N';
            }
            let batch = Batch::from_pairs([[read, b"CA".repeat(75)]], false);
            let found = batch.without_tails(Tails::of_mate_pairs(&batch).spans.into());
            assert_eq!(Vec::from_iter(found.packed_reads().map(|read| read.len())), [at, 150]);
            assert!(found.reads().eq(thresh_reference::trim_mate_pairs(&batch).reads()));
        }
    }
}

fn stretches(batch: &Batch) -> Vec<Vec<u8>> {
    let mut spans = Vec::new();
    let stretches = batch.stretches(&mut spans);
    stretches.spans.iter().map(|span| span.clone().map(|at| stretches.base(at as usize)).collect()).collect()
}
