//! A naive implementation of unitigs and their files, which follows the definitions on strings of letters.

use std::collections::{BTreeMap, BTreeSet};

use thresh_dna::{Kmer, LETTERS, base_of};
use thresh_rules::format::{GFA_HEADER, Link, Names, SequenceHeader};
use thresh_rules::sort_key;

/// Counts by k-mer, with both strands present.
pub type Counts = BTreeMap<Vec<u8>, u64>;

pub fn reverse_complement(letters: &[u8]) -> Vec<u8> {
    letters.iter().rev().map(|&letter| LETTERS[usize::from(base_of(letter).unwrap() ^ 3)]).collect()
}

pub fn count(reads: &[Vec<u8>], k: usize, weight: u64) -> Counts {
    let mut counts = Counts::new();
    for kmer in reads.iter().flat_map(|read| read.windows(k)) {
        *counts.entry(kmer.to_vec()).or_default() += weight;
        *counts.entry(reverse_complement(kmer)).or_default() += weight;
    }
    counts
}

fn successors(counts: &Counts, kmer: &[u8]) -> Vec<Vec<u8>> {
    LETTERS.iter().map(|&letter| [&kmer[1..], &[letter]].concat()).filter(|next| counts.contains_key(next)).collect()
}

/// The next k-mer of the unitig.
fn step(counts: &Counts, kmer: &[u8]) -> Option<Vec<u8>> {
    let [next] = successors(counts, kmer).try_into().ok()?;
    (successors(counts, &reverse_complement(&next)).len() == 1 && kmer[1..] != reverse_complement(&kmer[1..]))
        .then_some(next)
}

/// The unitigs in canonical form and order.
fn unitigs<const W: usize>(counts: &Counts) -> Vec<Vec<u8>> {
    let mut sorted: Vec<_> = counts.keys().collect();
    sorted.sort_by_cached_key(|kmer| sort_key(Kmer::<W>::from_letters(kmer).unwrap()));
    let (mut seen, mut found) = (BTreeSet::new(), BTreeMap::new());
    // The linear unitigs are taken first, each from the end with the lesser sort key. The k-mers that are left form
    // cycles.
    for cycles in [false, true] {
        for (place, &first) in sorted.iter().enumerate() {
            if seen.contains(first) || (!cycles && step(counts, &reverse_complement(first)).is_some()) {
                continue;
            }
            let mut letters = first[..first.len() - 1].to_vec();
            for kmer in
                std::iter::successors(Some(first.clone()), |kmer| step(counts, kmer).filter(|next| next != first))
            {
                letters.push(kmer[kmer.len() - 1]);
                seen.extend([reverse_complement(&kmer), kmer]);
            }
            found.insert(place, letters);
        }
    }
    found.into_values().collect()
}

/// `contigs.fa` and `graph.gfa`.
pub fn files<const W: usize>(counts: &Counts, k: usize) -> [Vec<u8>; 2] {
    let unitigs = unitigs::<W>(counts);
    let strands = |name: usize| [false, true].map(|reversed| (name as u64, reversed));
    let spell = |(name, reversed): (u64, bool)| {
        let letters = &unitigs[name as usize];
        if reversed { reverse_complement(letters) } else { letters.clone() }
    };
    let mut starting = BTreeMap::<_, Vec<_>>::new();
    for strand in (0..unitigs.len()).flat_map(strands) {
        starting.entry(spell(strand)[..k - 1].to_vec()).or_default().push(strand);
    }
    let (mut fasta, mut gfa) = (Vec::new(), GFA_HEADER.to_vec());
    for (name, letters) in unitigs.iter().enumerate() {
        let total_count = letters.windows(k).map(|kmer| counts[kmer]).sum();
        let label = SequenceHeader { name: name as u64, len: letters.len() as u64, total_count, k };
        label.write_fasta_header(&mut fasta, &Names::UNITIGS);
        fasta.extend(letters.iter().chain(b"\n"));
        label.write_segment(&mut gfa, letters, false);
        for from in strands(name) {
            let entered = starting.get(&spell(from)[letters.len() + 1 - k..]).into_iter().flatten();
            entered
                .map(|&to| Link { from, to })
                .filter(Link::is_written)
                .for_each(|link| link.write(&mut gfa, k, false));
        }
    }
    [fasta, gfa]
}
