//! The distributed code gives the reference's bytes for genomes and libraries that are made to be awkward.

use std::collections::BTreeSet;

use fastrand::Rng;
use thresh_dna::LETTERS;
use thresh_pairs::Memo;
use thresh_reads::Batch;
use thresh_reference::{Reads, gfa};
use thresh_rules::{Haplotypes, Options};

use crate::sample::{Letters, Pair, Sequencer, mutated, occurs_in, options, random, reverse_complement, sequences};
use crate::store::Passes;
use crate::team::SCALE;

/// Unique sequence between direct, inverted and diverged repeats, tandem repeats, palindromes and microsatellites.
fn chromosome(rng: &mut Rng, repeats: &[Letters]) -> Letters {
    let mut letters = Vec::new();
    for _ in 0..rng.usize(2..12) {
        let (len, repeat) = (rng.usize(1..900), &repeats[rng.usize(..repeats.len())]);
        letters.extend(random(rng, len));
        letters.extend(match rng.usize(..7) {
            0 => repeat.clone(),
            1 => reverse_complement(repeat),
            2 | 3 => mutated(rng, repeat, 150),
            4 => repeat[..rng.usize(7..30)].repeat(rng.usize(2..30)),
            5 => [&repeat[..], &reverse_complement(repeat)].concat(),
            _ => repeat[..rng.usize(1..5)].repeat(rng.usize(10..80)),
        });
    }
    letters
}

/// The other haplotype of a chromosome, with substitutions, indels and a long stretch of its own.
fn haplotype(rng: &mut Rng, chromosome: &[u8]) -> Letters {
    let mut letters = mutated(rng, chromosome, 300);
    for _ in 0..letters.len() / 1500 {
        let (at, inserted) = (rng.usize(..letters.len() - 20), rng.usize(..12));
        letters.splice(at..at + rng.usize(..12), random(rng, inserted));
    }
    let (at, inserted) = (rng.usize(..letters.len()), rng.usize(..1500));
    letters.splice(at..letters.len().min(at + rng.usize(..1000)), random(rng, inserted));
    letters
}

fn sample(rng: &mut Rng, k: usize) -> Vec<Pair> {
    let read_len = k + rng.usize(20..140) + if rng.usize(..10) == 0 { 300 } else { 0 };
    // Mates overlap, or contain each other, if the insert is short.
    let inserts = rng.usize(k..2 * read_len.min(250))..=rng.usize(500..800);
    let sequencer = Sequencer { read_len, inserts, coverage: rng.usize(10..50), error_spacing: rng.usize(150..2000) };
    let repeats: Vec<_> = [30..100, 100..300, 300..900]
        .map(|len| (rng.usize(len), rng.fork()))
        .map(|(len, mut rng)| random(&mut rng, len))
        .into();
    let (is_heterozygous, mut pairs) = (rng.bool(), Vec::new());
    for _ in 0..rng.usize(2..5) {
        let (letters, kind) = (chromosome(rng, &repeats), rng.usize(..6));
        // A circle is read as one turn and the start of the next. One chromosome in six is as deep as an organelle.
        let letters = if kind < 2 { [&letters[..], &letters[..letters.len().min(700)]].concat() } else { letters };
        let depth = if kind == 0 && letters.len() < 5000 { 12 } else { 1 };
        pairs.extend(Sequencer { coverage: depth * sequencer.coverage, ..sequencer.clone() }.pairs(rng, &letters));
        if is_heterozygous {
            let other = haplotype(rng, &letters);
            pairs.extend(sequencer.pairs(rng, &other));
        }
    }
    for _ in 0..pairs.len() / 10 {
        let [one, other] = [(); 2].map(|()| rng.usize(..pairs.len()));
        let at = rng.usize(..=pairs[one][0].len());
        match rng.usize(..5) {
            0 => pairs.push(pairs[one].clone()),
            1 => pairs[one][1] = pairs[other][1].clone(),
            2 => pairs[one][0].truncate(at),
            3 => pairs[one][0].iter_mut().skip(at).take(rng.usize(1..4)).for_each(|letter| *letter = b'N'),
            _ => pairs[one][1] = b"N".repeat(at / 2 * rng.usize(..2)),
        }
    }
    rng.shuffle(&mut pairs);
    pairs
}

#[test]
fn any_team_gives_the_contigs_of_the_reference() {
    let seeds = std::env::var("THRESH_PAIR_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let [mut with_longer, mut with_joins, mut with_alternates, mut with_merges] = [0; 4];
    for seed in 0..seeds {
        let rng = &mut Rng::with_seed(seed);
        let k = [15, 21, 31, 33, 63, 65, 97, 127][rng.usize(..8)];
        let haplotypes = [Haplotypes::Auto, Haplotypes::Collapse, Haplotypes::Keep][rng.usize(..3)];
        let options = Options { haplotypes, min_contig_len: rng.usize(..400), gfa: true, ..options(k) };
        let batches: Vec<_> =
            sample(rng, k).chunks(rng.usize(100..900)).map(|pairs| Batch::from_pairs(pairs.to_vec(), false)).collect();
        let reads = Reads::from_batches(batches.clone());
        let (graph, _) = thresh_reference::cleaned_graph(&reads, &options, k);
        let mut merged = graph.clone();
        let expected = thresh_reference::join_by_pairs(&mut merged, &reads, &options).map(|it| {
            let [scaffolds, agp] = it.scaffold_texts(&options).unwrap();
            [
                it.contigs_fasta(&options),
                gfa(&merged, &it.contigs, &options),
                it.alternates_fasta(&options),
                it.table(SCALE, &options),
                scaffolds,
                agp,
            ]
        });

        for team in [(1, u64::MAX), (3, 64 << 10), (8, u64::MAX)] {
            assert!(crate::team::join(team, &graph, &batches, &options) == expected, "seed {seed}, {team:?}");
        }
        if seed % 4 == 1 {
            let ((memos, passes), pools) = (<([Memo; 3], Passes)>::default(), [u64::MAX, 48 << 10, 100 << 10]);
            let found = crate::team::join_with_memos(&memos, &passes, &pools, &graph, &batches, true, &options);
            assert!(found == expected, "seed {seed}: on nodes with unequal memory");
        }
        if seed % 4 == 3 {
            let (memos, passes) = <([Memo; 4], Passes)>::default();
            let [all, again] = [&memos[..], &memos[1..]].map(|memos| {
                let found = crate::team::join_with_memos(memos, &passes, &[u64::MAX], &graph, &batches, true, &options);
                assert!(found == expected, "seed {seed}: with a loss after the last pass");
                *passes.indexed_kmers.lock()
            });
            assert!(again <= 20 + all / 3, "seed {seed}: {again} of {all} k-mers were indexed again");
        }
        if seed % 2 == 0 {
            let (mut memos, mut passes): ([Memo; 4], Passes) = Default::default();
            passes.is_under_churn = seed % 4 == 2;
            let attempt = |memos: &[Memo], are_readable| {
                crate::team::join_with_memos(memos, &passes, &[64 << 10], &graph, &batches, are_readable, &options)
            };
            assert!(attempt(&memos, true) == expected);
            assert!(
                attempt(&memos, false) == expected,
                "seed {seed}: a team that remembers everything needed the reads"
            );
            let undisturbed = passes.contents();
            for saved in (1..=passes.count()).rev() {
                passes.truncate(saved);
                assert!(attempt(&memos[saved % 3..], true) == expected, "seed {seed}: from {saved} saved passes");
                assert!(passes.contents() == undisturbed, "seed {seed}: other passes follow {saved} saved ones");
            }
            passes.truncate(0);
            assert!(attempt(&memos[1..], true) == expected, "seed {seed}: after a node was lost");
            assert!(passes.contents() == undisturbed, "seed {seed}: the survivors make other passes");
            memos[2] = Memo::default();
            passes.truncate(0);
            assert!(attempt(&memos, true) == expected, "seed {seed}: after it came back, and another restarted");
        }
        let [fasta, gfa, alternates, _, scaffolds, agp] = expected.unwrap_or_default();
        crate::scaffolds::check(&fasta, &scaffolds, &agp);
        crate::paths::check(&fasta, &gfa, k);
        with_alternates += u64::from(!alternates.is_empty());
        let contigs = sequences(&fasta);
        let canonical: BTreeSet<_> =
            contigs.iter().map(|contig| contig.clone().min(reverse_complement(contig))).collect();
        assert_eq!(canonical.len(), contigs.len(), "seed {seed}: two contigs are equal");
        with_merges += u64::from(merged.unitigs.len() < graph.unitigs.len());
        let longest_unitig = graph.unitigs.iter().map(|unitig| unitig.bases.len()).max();
        with_longer += u64::from(contigs.first().map(Vec::len) > longest_unitig);
        let spell = |bases: &[u8]| Vec::from_iter(bases.iter().map(|&base| LETTERS[usize::from(base)]));
        let long = Vec::from_iter(merged.unitigs.iter().filter(|it| it.bases.len() > 3 * k).map(|it| spell(&it.bases)));
        with_joins +=
            u64::from(contigs.iter().any(|contig| long.iter().filter(|it| occurs_in(it, contig)).count() > 1));
    }
    assert!(20 * with_alternates > seeds, "only {with_alternates} samples had alternates");
    assert!(20 * with_merges > seeds, "only {with_merges} samples had bubbles to merge");
    assert!(2 * with_longer > seeds, "only {with_longer} samples had a contig longer than any unitig");
    assert!(2 * with_joins > seeds, "only {with_joins} samples had a contig that holds two long unitigs");
}

#[test]
fn any_team_closes_the_loops_that_the_reference_closes() {
    for seed in 0..6 {
        let (rng, mut genome, options) = (&mut Rng::with_seed(seed), Vec::new(), options(41));
        for _ in 0..6 {
            let (len, short) = (rng.usize(500..1500), random(rng, 150));
            let repeat = random(rng, len);
            // The short repeat makes the loop a chain of several anchors.
            let parts = [random(rng, 2500), repeat.clone(), random(rng, 900), short.clone(), random(rng, 900), short];
            genome.extend([parts.concat(), random(rng, 900), repeat].concat());
        }
        genome.extend(random(rng, 2500));
        let batches = [Batch::from_pairs(Sequencer::USUAL.pairs(rng, &genome), false)];
        let reads = Reads::from_batches(batches.to_vec());
        let (graph, _) = thresh_reference::cleaned_graph(&reads, &options, 41);
        let expected = thresh_reference::join_by_pairs(&mut graph.clone(), &reads, &options).unwrap();
        assert!(expected.contigs[0].bases.len() > genome.len() / 2, "seed {seed}");
        for team in [(1, u64::MAX), (3, 64 << 10), (8, u64::MAX)] {
            let [contigs, ..] = crate::team::join(team, &graph, &batches, &options).unwrap();
            assert!(contigs == expected.contigs_fasta(&options), "seed {seed}, {team:?}");
        }
    }
}
