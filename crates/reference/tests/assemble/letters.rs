//! Sequences as strings, and an assembly read back from its files.

use std::collections::BTreeMap;

use fastrand::Rng;
use thresh_reference::Assembly;

pub fn random(len: usize, rng: &mut Rng) -> String {
    (0..len).map(|_| ['A', 'C', 'G', 'T'][rng.usize(..4)]).collect()
}

pub fn other_strand(letters: &str) -> String {
    letters.chars().rev().map(|letter| ['T', 'G', 'C', 'A']["ACGT".find(letter).unwrap()]).collect()
}

pub fn canonical(letters: &str) -> String {
    other_strand(letters).min(letters.into())
}

pub fn kmers(letters: &str, k: usize) -> impl Iterator<Item = &str> {
    (k..=letters.len()).map(move |end| &letters[end - k..end])
}

/// The count of each canonical k-mer of sequences that hold only ACGT.
pub fn count(sequences: impl IntoIterator<Item = impl AsRef<str>>, k: usize) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    for sequence in sequences {
        kmers(sequence.as_ref(), k).for_each(|kmer| *counts.entry(canonical(kmer)).or_default() += 1);
    }
    counts
}

/// The letters and the `KC` tag of each contig, in order.
pub fn contigs(assembly: &Assembly) -> Vec<(&str, u64)> {
    let lines: Vec<_> = str::from_utf8(&assembly.contigs).unwrap().lines().collect();
    let total_count = |header: &str| header.split(' ').find_map(|tag| tag.strip_prefix("KC:i:")?.parse().ok());
    lines.chunks(2).map(|record| (record[1], total_count(record[0]).unwrap())).collect()
}
