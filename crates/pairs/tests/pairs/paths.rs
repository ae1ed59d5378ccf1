//! `graph.gfa` is valid GFA 1, and its paths spell the contigs.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use thresh_reference::Reads;
use thresh_rules::{Haplotypes, Options};

use crate::sample::{Letters, Sequencer, options, random, reverse_complement};

/// Reads a GFA from its first line to its last, and checks it against `contigs.fa`. Gives the segments, and the steps of
/// each path.
pub fn check<'a>(fasta: &[u8], gfa: &'a [u8], k: usize) -> (BTreeMap<&'a str, &'a str>, Vec<Vec<&'a str>>) {
    let (mut segments, mut links, mut spelt, mut paths) = (BTreeMap::new(), BTreeSet::new(), BTreeMap::new(), vec![]);
    let overlap = format!("{}M", k - 1);
    let letters = |segments: &BTreeMap<&str, &str>, (name, is_reversed): (&str, bool)| {
        let forward = segments[name].as_bytes();
        if is_reversed { reverse_complement(forward) } else { forward.to_vec() }
    };
    let canonical = |from: (&'a str, bool), to: (&'a str, bool)| (from, to).min(((to.0, !to.1), (from.0, !from.1)));
    for line in str::from_utf8(gfa).unwrap().lines().skip(1) {
        match line.split('\t').collect::<Vec<_>>()[..] {
            ["S", name, sequence, len, _, _] => {
                assert!(sequence.len() >= k && len == format!("LN:i:{}", sequence.len()), "{line}");
                assert!(segments.insert(name, sequence).is_none(), "{name} is there twice");
            }
            ["L", from, from_strand, to, to_strand, cigar] => {
                assert_eq!(cigar, overlap);
                assert!(links.insert(canonical((from, from_strand == "-"), (to, to_strand == "-"))), "twice: {line}");
            }
            ["P", name, steps, cigars] => {
                let steps: Vec<_> = steps.split(',').map(|it| (&it[..it.len() - 1], it.ends_with('-'))).collect();
                let overlaps = vec![&overlap[..]; steps.len() - 1].join(",");
                assert_eq!(cigars, if steps.len() == 1 { "*" } else { &overlaps });
                let mut contig = letters(&segments, steps[0]);
                for two in steps.windows(2) {
                    assert!(links.contains(&canonical(two[0], two[1])), "path {name} has no link {two:?}");
                    contig.extend(&letters(&segments, two[1])[k - 1..]);
                }
                assert!(spelt.insert(name, contig).is_none(), "path {name} is there twice");
                paths.push(steps.iter().map(|step| step.0).collect());
            }
            _ => panic!("this is no line of GFA: {line}"),
        }
    }
    for (from, to) in links {
        assert!(letters(&segments, from).ends_with(&letters(&segments, to)[..k - 1]), "{from:?} and {to:?} differ");
    }
    assert!(spelt.keys().all(|name| !segments.contains_key(name)), "a path has the name of a segment");
    let lines: Vec<_> = str::from_utf8(fasta).unwrap().lines().collect();
    let contigs = lines.chunks(2).map(|two| (two[0][1..].split(' ').next().unwrap(), two[1].as_bytes().to_vec()));
    assert!(spelt == contigs.collect::<BTreeMap<_, Letters>>(), "the paths are not the contigs");
    (segments, paths)
}

#[test]
fn the_graph_lacks_only_the_alleles_of_merged_bubbles() {
    let (rng, k) = (&mut Rng::with_seed(1), 41);
    let first = random(rng, 9000);
    let (mut second, sites) = (first.clone(), (1000..7500).step_by(700));
    sites.clone().for_each(|at| second[at] = if first[at] == b'A' { b'C' } else { b'A' });
    second.splice(8000..8300, random(rng, 300));
    let sequencer = Sequencer { coverage: 25, ..Sequencer::USUAL };
    let reads = Reads::from_pairs([sequencer.pairs(rng, &first), sequencer.pairs(rng, &second)].concat());

    for (haplotypes, alleles_of_a_site) in [(Haplotypes::Collapse, 1), (Haplotypes::Keep, 2)] {
        let assembly = thresh_reference::assemble(&reads, &Options { haplotypes, gfa: true, ..options(k) });
        let (segments, paths) = check(&assembly.contigs, assembly.gfa.as_ref().unwrap(), k);
        assert_eq!(paths.len() == 1, haplotypes == Haplotypes::Collapse, "{paths:?}");
        let alleles_in_graph = |at: usize| {
            let unitigs = || segments.iter().filter(|(name, _)| name.starts_with('u'));
            let alleles = [&first, &second].map(|haplotype| &haplotype[at - k / 2..=at + k / 2]).into_iter();
            alleles.filter(|allele| unitigs().any(|(_, it)| crate::sample::occurs_in(allele, it.as_bytes()))).count()
        };
        assert!(sites.clone().all(|at| alleles_in_graph(at) == alleles_of_a_site));
        assert_eq!(alleles_in_graph(8150), 2, "an allele with sequence of its own is lost");
    }
}

#[test]
fn the_contigs_of_single_reads_are_paths_too() {
    let (rng, k) = (&mut Rng::with_seed(2), 31);
    let repeat = random(rng, 200);
    let genome = [random(rng, 900), repeat.clone(), random(rng, 900), repeat, random(rng, 900)].concat();
    let reads = Reads::from_letters(Sequencer::USUAL.pairs(rng, &genome).concat());
    let assembly = thresh_reference::assemble(&reads, &Options { gfa: true, ..options(k) });
    let (segments, paths) = check(&assembly.contigs, assembly.gfa.as_ref().unwrap(), k);
    assert_eq!((segments.len(), paths.len()), (4, 4));
}
