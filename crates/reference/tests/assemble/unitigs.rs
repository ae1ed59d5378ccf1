//! `--unitigs` on small hostile graphs.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use thresh_dna::{Kmer, with_width};
use thresh_reference::{Reads, assemble};
use thresh_rules::{Options, sort_key};

use crate::letters::{canonical, contigs, count, kmers, other_strand, random};

fn options(k: usize, min_count: u64) -> Options {
    Options {
        ks: vec![k],
        min_count: Some(min_count),
        unitigs: true,
        min_contig_len: 200,
        gfa: true,
        trim: false,
        ..Options::DEFAULT
    }
}

/// Reads with branches, cycles, self-loops, hairpins and palindromic junctions.
fn hostile_reads(k: usize, rng: &mut Rng) -> Vec<String> {
    let shared = random(3 * k, rng);
    let mut reads = Vec::new();
    for _ in 0..12 {
        let fresh = random(rng.usize(1..2 * k), rng);
        let read = match rng.u8(..5) {
            0 => fresh.repeat(k / fresh.len() + 2),
            1 => random(rng.usize(1..4), rng).repeat(k + 3),
            2 => format!("{}{fresh}{}{}", random(rng.usize(..3), rng), other_strand(&fresh), random(2, rng)),
            3 => format!("{fresh}{}", &shared[rng.usize(..2 * k)..]),
            _ => other_strand(&format!("{}{fresh}", &shared[..rng.usize(k..3 * k)])),
        };
        reads.extend(vec![read; rng.usize(1..4)]);
    }
    reads
}

/// The k-mer by which a unitig goes on after `kmer`, by the definition in the rules.
fn continuation(kmer: &str, solid: &BTreeMap<String, u64>) -> Option<String> {
    let junction = &kmer[1..];
    let only = |candidates: [String; 4]| {
        let found: Vec<_> = candidates.into_iter().filter(|kmer| solid.contains_key(&canonical(kmer))).collect();
        <[String; 1]>::try_from(found).ok().map(|[kmer]| kmer)
    };
    only(['A', 'C', 'G', 'T'].map(|letter| format!("{letter}{junction}")))?;
    only(['A', 'C', 'G', 'T'].map(|letter| format!("{junction}{letter}")))
        .filter(|_| junction != other_strand(junction))
}

fn key_of(kmer: &str) -> u64 {
    with_width!(kmer.len(), W => sort_key(Kmer::<W>::from_letters(kmer.as_bytes()).unwrap()).0)
}

/// Checks that a contig is one whole unitig in canonical form, and tells whether it is a cycle.
fn check_unitig(letters: &str, k: usize, solid: &BTreeMap<String, u64>) -> bool {
    let reverse = other_strand(letters);
    let path: Vec<_> = kmers(letters, k).collect();
    assert!(path.windows(2).all(|pair| continuation(pair[0], solid).as_deref() == Some(pair[1])));
    let beyond = continuation(path[path.len() - 1], solid);
    if let Some(next) = &beyond {
        assert_eq!(next, path[0], "it could go on");
        assert_eq!(kmers(letters, k).chain(kmers(&reverse, k)).min_by_key(|kmer| key_of(kmer)), Some(path[0]));
    } else {
        assert_eq!(continuation(&reverse[reverse.len() - k..], solid), None, "it could start earlier");
        assert!(key_of(path[0]) < key_of(&reverse[..k]));
    }
    beyond.is_some()
}

fn check_links(gfa: &str, contigs: &[(&str, u64)], k: usize) {
    let strands = (0..).zip(contigs).flat_map(|(name, &(letters, _))| {
        [((name, false), letters.to_string()), ((name, true), other_strand(letters))]
    });
    let strands: Vec<((u64, bool), String)> = strands.collect();
    let mut expected = BTreeSet::new();
    for (from, left) in &strands {
        for (to, _) in strands.iter().filter(|(_, right)| left.ends_with(&right[..k - 1])) {
            expected.insert((*from, *to).min(((to.0, !to.1), (from.0, !from.1))));
        }
    }
    let sign = |reversed| if reversed { '-' } else { '+' };
    let expected =
        expected.iter().map(|(a, b)| format!("L\t{}\t{}\t{}\t{}\t{}M", a.0, sign(a.1), b.0, sign(b.1), k - 1));
    assert_eq!(gfa.lines().filter(|line| line.starts_with('L')).collect::<Vec<_>>(), expected.collect::<Vec<_>>());
}

#[test]
fn the_output_is_every_maximal_unitig_in_canonical_form() {
    let mut cycles = 0;
    for seed in 0..96 {
        let (k, min_count) = ([15, 31, 33, 63, 65, 95, 97, 127][seed as usize % 8], 1 + seed % 3);
        let reads = hostile_reads(k, &mut Rng::with_seed(seed));
        let assembly = assemble(&Reads::from_letters(&reads), &options(k, min_count));
        let contigs = contigs(&assembly);

        let mut solid = count(&reads, k);
        assert_eq!(assembly.spectrum.occurrences(), solid.values().sum::<u64>());
        solid.retain(|_, count| *count >= min_count);
        assert_eq!(
            count(contigs.iter().map(|contig| contig.0), k),
            solid.keys().map(|kmer| (kmer.clone(), 1)).collect()
        );
        for &(letters, total_count) in &contigs {
            cycles += u32::from(check_unitig(letters, k, &solid));
            assert_eq!(total_count, kmers(letters, k).map(|kmer| solid[&canonical(kmer)]).sum::<u64>());
        }
        assert!(contigs.is_sorted_by_key(|(letters, _)| key_of(&letters[..k])));
        check_links(str::from_utf8(assembly.gfa.as_ref().unwrap()).unwrap(), &contigs, k);
    }
    assert!(cycles > 50, "the reads made only {cycles} cycles");
}

#[test]
fn files_give_the_same_assembly_as_letters() {
    let reads = hostile_reads(31, &mut Rng::with_seed(1));
    let folder = tempfile::tempdir().unwrap();
    let input = folder.path().join("reads.fa");
    std::fs::write(&input, reads.iter().rev().map(|read| format!(">\n{}\n", read.to_lowercase())).collect::<String>())
        .unwrap();
    let assembly = assemble(
        &Reads::from_lanes(Reads::read_lanes(&[thresh_reads::Lane::Single(input)]).unwrap(), &options(31, 1), |_| {
            Default::default()
        }),
        &options(31, 1),
    );
    assert_eq!(assembly, assemble(&Reads::from_letters(&reads), &options(31, 1)));

    let out = folder.path().join("out");
    assembly.write(&out, None).unwrap();
    let names: BTreeSet<_> = out.read_dir().unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(names, ["contigs.fa", "graph.gfa", "spectrum.tsv", "thresh-assembly.json"].map(Into::into).into());
    assert_eq!(std::fs::read(out.join("contigs.fa")).unwrap(), assembly.contigs);
}
