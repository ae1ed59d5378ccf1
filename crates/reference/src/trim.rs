//! Trims reads as [`thresh_rules::trim`] defines, by trying every position and comparing letter by letter.

use thresh_reads::{Batch, BatchBuilder};
use thresh_rules::trim::{
    ADAPTERS, JUNCTION_HALVES, LEAST_OVERLAP, LEAST_POLY_G_SCORE, POLY_G_WINDOW, STEM_LENGTH, is_adapter, is_overlap,
    is_same_stem, may_end_in_poly_g, poly_g_score,
};

/// Returns a new batch with the same reads or pairs, trimmed.
pub fn trim(batch: &Batch) -> Batch {
    trim_batch(batch, false)
}

/// Does the same for a batch of mate pairs.
pub fn trim_mate_pairs(batch: &Batch) -> Batch {
    trim_batch(batch, true)
}

fn trim_batch(batch: &Batch, has_mate_pairs: bool) -> Batch {
    let (reads, mut builder) = (Vec::from_iter(batch.reads()), BatchBuilder::default());
    let mut good_lengths = batch.packed_reads().map(|read| read.len() - read.low_quality_tail());
    for fragment in reads.chunks(if batch.is_paired() && !has_mate_pairs { 2 } else { 1 }) {
        let as_compared = |read: &Vec<u8>| read.iter().map(|&it| if it == b'N' { b'A' } else { it }).collect();
        let mates: Vec<Vec<u8>> = fragment.iter().map(as_compared).collect();
        let by_overlap = || if let [first, second] = &mates[..] { overlap(first, second) } else { None };
        let insert = mates.iter().filter_map(|mate| known_adapter(mate)).min().or_else(by_overlap);
        let insert = insert.into_iter().chain(has_mate_pairs.then(|| junction(&mates[0])).flatten()).min();
        for (read, mate) in fragment.iter().zip(&mates) {
            let good = good_lengths.next().expect("there is one for each read");
            let length = match insert {
                Some(insert) if insert < mate.len() => insert.min(good),
                _ => good - poly_g_tail(&mate[..good]),
            };
            builder.push(&read[..length]);
        }
    }
    if batch.is_paired() { builder.finish_pairs(batch.is_last()) } else { builder.finish(batch.is_last()) }
}

fn begins_with(rest: &[u8], adapter: &[u8]) -> bool {
    let stem_mismatches = mismatches(rest, &adapter[..STEM_LENGTH]);
    is_adapter(rest.len().min(adapter.len()), mismatches(rest, adapter), stem_mismatches)
}

fn junction(read: &[u8]) -> Option<usize> {
    (0..read.len()).find(|&at| JUNCTION_HALVES.iter().any(|&half| begins_with(&read[at..], half)))
}

fn known_adapter(read: &[u8]) -> Option<usize> {
    (0..read.len()).find(|&at| {
        let mut adapters = ADAPTERS.iter().flatten();
        adapters.any(|&adapter| begins_with(&read[at..], adapter) || at == 0 && begins_with(read, &adapter[1..]))
    })
}

fn overlap(first: &[u8], second: &[u8]) -> Option<usize> {
    let shorter = first.len().min(second.len());
    (LEAST_OVERLAP..shorter).rev().find(|&insert| {
        let stem = insert..shorter.min(insert + STEM_LENGTH);
        is_same_stem(stem.len(), mismatches(&first[stem.clone()], &second[stem]))
            && is_overlap(insert, mismatches(first, &reverse_complement(&second[..insert])))
    })
}

/// The number of bases in the poly-G tail that is trimmed.
fn poly_g_tail(read: &[u8]) -> usize {
    let Some(window) = read.last_chunk::<POLY_G_WINDOW>() else { return 0 };
    if !may_end_in_poly_g(mismatches(window, &[b'G'; POLY_G_WINDOW])) {
        return 0;
    }
    let mut scores = vec![0];
    read.iter().rev().for_each(|&letter| scores.push(scores[scores.len() - 1] + poly_g_score(letter == b'G')));
    let best = scores.iter().copied().max().filter(|&best| best >= LEAST_POLY_G_SCORE);
    scores.iter().position(|&score| Some(score) == best).unwrap_or(0)
}

/// Compares as many letters as the shorter sequence has.
fn mismatches(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).filter(|(a, b)| a != b).count()
}

pub(crate) fn reverse_complement(letters: &[u8]) -> Vec<u8> {
    let complement = |letter: &u8| match letter {
        b'A' => b'T',
        b'C' => b'G',
        b'G' => b'C',
        _ => b'A',
    };
    letters.iter().rev().map(complement).collect()
}
