//! Tests that rescue, cleaning and the filter give the reference's contigs, however the work is spread.

use fastrand::Rng;
use thresh_dna::{Kmer, LETTERS, mix, with_width};
use thresh_graph::Changes;
use thresh_reference::Reads;
use thresh_rules::{Options, RoundSpec, Rules};

use crate::hostile::{KS, hostile_read, random_letters};
use crate::naive::reverse_complement;
use crate::toy::{self, Assembly, Layout};

/// Reads of uneven depth with errors, so that there are gaps to bridge and tips and bubbles to remove.
pub fn sequence(rng: &mut Rng, genome: &[Vec<u8>], k: usize) -> Vec<Vec<u8>> {
    let mut reads = Vec::new();
    for molecule in genome {
        let depth = [1, 3, 6, 12][rng.usize(..4)];
        for _ in 0..depth * molecule.len().div_ceil(k) {
            let end = rng.usize(1..molecule.len() + 2 * k);
            let mut read = molecule[end.saturating_sub(2 * k)..end.min(molecule.len())].to_vec();
            if rng.u8(..6) == 0 {
                let at = rng.usize(..read.len());
                read[at] = LETTERS[rng.usize(..4)];
                reads.extend(rng.bool().then(|| read.clone()));
            }
            reads.push(if rng.bool() { reverse_complement(&read) } else { read });
        }
    }
    reads
}

fn round<const W: usize>(
    reads: &[Vec<u8>],
    options: &Options,
    spec: RoundSpec,
    previous: &[Vec<u8>],
    layout: Layout,
) -> Assembly {
    let k = spec.k;
    let kmer = |letters| Kmer::<W>::from_letters(letters).unwrap().canonical(k);
    let (mut table, spectrum) = toy::count::<W>(reads, k);
    let carried = previous.iter().flat_map(|contig| contig.windows(k));
    carried.for_each(|letters| table.entry(kmer(letters)).or_default().1 = true);
    toy::assemble_clean(
        &table,
        &Rules::of_round(spec, &spectrum),
        (options.ks.last() == Some(&k)).then_some(options.min_contig_len),
        layout,
    )
}

/// Compares the files with those of the reference, and returns what the last round changed.
fn check(reads: &[Vec<u8>], options: &Options, layout: Layout) -> Changes {
    let (mut files, mut changes, mut carried) = (<[Vec<u8>; 3]>::default(), Changes::default(), Vec::new());
    let expected = thresh_reference::assemble(&Reads::from_letters(reads), options);
    for spec in expected.rounds.iter().map(|round| round.spec) {
        Assembly { files, changes, carried, .. } =
            with_width!(spec.k, W => round::<W>(reads, options, spec, &carried, layout));
    }
    // What an earlier round has set aside is not carried here.
    let alternates = expected.alternates.filter(|_| options.ks.len() == 1);
    for (actual, expected) in files.iter().zip([expected.contigs, expected.gfa.unwrap()].into_iter().chain(alternates))
    {
        assert_eq!(str::from_utf8(actual), str::from_utf8(&expected), "{options:?}, {layout:?}");
    }
    changes
}

pub fn options(ks: &[usize], min_count: Option<u64>, min_contig_len: usize) -> Options {
    Options {
        ks: ks.to_vec(),
        min_count,
        unitigs: false,
        min_contig_len,
        gfa: true,
        trim: false,
        single: true,
        ..Options::DEFAULT
    }
}

#[test]
fn hostile_graphs_are_cleaned_as_the_reference_cleans_them() {
    let (mut rescues, mut removals) = (0, 0);
    for seed in 0..360 {
        let (mut rng, last) = (Rng::with_seed(seed), seed as usize % KS.len());
        let ks = &KS[last.saturating_sub(rng.usize(..2))..=last];
        let mut genome = Vec::new();
        for _ in 0..rng.usize(1..6) {
            genome.push(hostile_read(&mut rng, KS[last], &genome));
        }
        let options = options(ks, [None, Some(1), Some(2), Some(3)][rng.usize(..4)], [0, 0, 100][rng.usize(..3)]);
        let partitions = [1, 2, 5, 200][rng.usize(..4)];
        let layout = Layout { partitions, nodes: [1, 3, 8][rng.usize(..3)], threads: rng.usize(1..=2), seed };
        let changes = check(&sequence(&mut rng, &genome, KS[last]), &options, layout);
        rescues += usize::from(changes.rescued.kmers > 0);
        removals += usize::from(changes.removed.kmers > 0);
    }
    assert!(rescues > 50 && removals > 50, "only {rescues} graphs had a rescue and {removals} a removal");
}

/// The seeds set the limit of a crew, which so takes over at once, after some rounds of doubling, or not at all.
#[test]
fn long_rows_and_cycles_of_passages_are_joined_on_any_crew() {
    for (seed, tips) in (0..5).flat_map(|seed| [9, 40, 64, 300].map(|tips| (seed, tips))) {
        let (mut rng, k, mut reads) = (Rng::with_seed(seed), 31, Vec::new());
        let line = random_letters(&mut rng, 70 * tips);
        let cycle = crate::hostile::round(&random_letters(&mut rng, 70 * tips), k);
        for molecule in [line, cycle].iter().take(1 + usize::from(tips != 64)) {
            reads.extend(vec![molecule.clone(); 30]);
            for start in (0..molecule.len() - 70).step_by(70) {
                reads.extend(vec![[&molecule[start..start + 40], &random_letters(&mut rng, 8)].concat(); 2]);
            }
        }
        let layout = Layout { partitions: 50, nodes: 12, threads: 1, seed };
        let changes = check(&reads, &options(&[k], Some(2), 0), layout);
        assert!(changes.removed.kmers >= 5 * tips as u64, "{changes:?}");
    }
}

/// Two 62-mers with one fingerprint, whose digests choose one bucket as well. The hash can be inverted.
fn colliding_junctions() -> [Vec<u8>; 2] {
    const SEED: u64 = 0x9e37_79b9_7f4a_7c15;
    let mut rng = Rng::with_seed(1);
    let is_canonical = |junction: &Kmer<2>| junction.0[1] >> 60 == 0 && junction.canonical(62) == *junction;
    let one = std::iter::repeat_with(|| Kmer([rng.u64(..), rng.u64(..)])).find(is_canonical).unwrap();
    let with_first_word = |word: u64| Kmer([word, one.0[1] ^ mix(SEED ^ !one.0[0]) ^ mix(SEED ^ !word)]);
    let is_alike = |other: &Kmer<2>| is_canonical(other) && other.digest() >> 54 == one.digest() >> 54;
    let other = std::iter::repeat_with(|| with_first_word(rng.u64(..))).find(is_alike).unwrap();
    [one, other].map(|junction| junction.letters(62))
}

#[test]
fn junctions_with_one_fingerprint_are_told_apart() {
    let (mut rng, [one, other]) = (Rng::with_seed(2), colliding_junctions());
    let [left, before, right, tip] = [500, 500, 500, 20].map(|len| random_letters(&mut rng, len));
    let ending = [&left[..], &one].concat();
    let facing = vec![(ending.clone(), 30), ([&other[..], &right].concat(), 30)];
    let with_tip = vec![
        (ending, 30),
        ([&before[..], b"A", &other, &right].concat(), 30),
        ([&tip[..], b"C", &other, &right[..50]].concat(), 2),
    ];
    for sequences in [with_tip, facing] {
        let reads: Vec<_> = sequences.into_iter().flat_map(|(read, depth)| vec![read; depth]).collect();
        check(&reads, &options(&[63], Some(2), 0), Layout { partitions: 5, nodes: 3, threads: 1, seed: 1 });
    }
}

#[test]
fn a_variant_is_deleted_only_if_errors_in_the_deeper_branch_explain_it() {
    let mut rng = Rng::with_seed(1);
    let (repeat, singletons) = (random_letters(&mut rng, 200), random_letters(&mut rng, 10_000));
    let mut variant = repeat[70..131].to_vec();
    variant[30] = if variant[30] == b'A' { b'C' } else { b'A' };
    let both_strands = |read: Vec<u8>, times| [vec![reverse_complement(&read); times], vec![read; times]].concat();
    let mut reads = [both_strands(repeat, 500), both_strands(variant, 2)].concat();
    let (options, layout) = (options(&[31], Some(2), 0), Layout { partitions: 5, nodes: 3, threads: 1, seed: 1 });
    assert_eq!(check(&reads, &options, layout).removed.kmers, 0);
    reads.push(singletons);
    assert_eq!(check(&reads, &options, layout).removed.kmers, 31);
}

#[test]
fn a_graph_of_many_buckets_is_cleaned_as_the_reference_cleans_it() {
    let mut rng = Rng::with_seed(1);
    let genome: Vec<_> = (0..600).map(|_| random_letters(&mut rng, 1_000)).collect();
    let layout = Layout { partitions: 50, nodes: 2, threads: 2, seed: 1 };
    let changes = check(&sequence(&mut rng, &genome, 15), &options(&[15], Some(2), 0), layout);
    assert!(changes.rescued.kmers > 1_000 && changes.removed.kmers > 1_000, "{changes:?}");
}
