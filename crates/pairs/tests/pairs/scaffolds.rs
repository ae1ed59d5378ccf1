//! Scaffolds follow the genome, their gaps have the true sizes, and the AGP agrees with both FASTA files.

use std::collections::BTreeMap;

use fastrand::Rng;
use thresh_reads::Batch;
use thresh_reference::{Reads, assemble};

use crate::sample::{Letters, Pair, Sequencer, occurs_in, options, random, reverse_complement, sequences};

const K: usize = 41;

fn records(fasta: &[u8]) -> BTreeMap<&str, Letters> {
    let lines: Vec<_> = str::from_utf8(fasta).unwrap().lines().collect();
    lines.chunks(2).map(|two| (two[0][1..].split(' ').next().unwrap(), two[1].into())).collect()
}

/// Builds the scaffolds from the AGP and the contigs, each of which it must use once and whole. Gives the types of the gaps,
/// with `O` for two contigs that overlap.
pub fn check(contigs: &[u8], scaffolds: &[u8], agp: &[u8]) -> String {
    let (mut contigs, mut built, mut gaps) = (records(contigs), BTreeMap::<_, (Letters, usize)>::new(), String::new());
    let mut lines = str::from_utf8(agp).unwrap().lines();
    assert!(lines.next().is_none_or(|first| first == "##agp-version\t2.1"));
    for line in lines {
        let fields: Vec<_> = line.split('\t').collect();
        let (number, (letters, parts)) =
            (|at: usize| fields[at].parse::<usize>().unwrap(), built.entry(fields[0]).or_default());
        *parts += 1;
        assert!(fields.len() == 9 && number(1) == letters.len() + 1 && number(3) == *parts, "{line}");
        if fields[4] == "W" {
            let contig = contigs.remove(fields[5]).expect("each contig is used once");
            let strand = |letters: &[u8]| if fields[8] == "-" { reverse_complement(letters) } else { letters.to_vec() };
            let follows_contig = letters.last().is_some_and(|&last| last != b'N');
            letters.extend(strand(&contig[number(6) - 1..number(7)]));
            assert!(letters.ends_with(&strand(&contig)), "{line}");
            assert_eq!(follows_contig, [number(6), number(7)] != [1, contig.len()], "{line}");
            gaps.extend(follows_contig.then_some('O'));
        } else {
            assert!(letters.last().is_some_and(|&last| last != b'N'), "{line}");
            assert_eq!(fields[6..], ["scaffold", "yes", "paired-ends"]);
            assert!(fields[4] == "N" && number(5) >= 10 || fields[4] == "U" && number(5) == 100, "{line}");
            letters.extend(b"N".repeat(number(5)));
            gaps += fields[4];
        }
        assert_eq!(number(2), letters.len(), "{line}");
    }
    assert!(contigs.is_empty() && built.values().all(|(letters, _)| !letters.ends_with(b"N")));
    assert!(built.into_iter().map(|(name, (letters, _))| (name, letters)).eq(records(scaffolds)));
    gaps
}

/// Reads a genome whose letters N no read has, though fragments span them.
pub fn pairs_around_gaps(rng: &mut Rng, genome: &[u8], sequencer: &Sequencer) -> Vec<Pair> {
    let mut pairs = Sequencer { error_spacing: usize::MAX, ..sequencer.clone() }.pairs(rng, genome);
    pairs.retain(|pair| !pair.concat().contains(&b'N'));
    pairs
}

pub fn with_gaps(rng: &mut Rng, gaps: &[usize]) -> Letters {
    let mut genome = random(rng, 3000);
    gaps.iter().for_each(|&gap| genome.extend([b"N".repeat(gap), random(rng, 3000)].concat()));
    genome
}

fn scaffolds(pairs: Vec<Pair>) -> Vec<Letters> {
    let assembly = assemble(&Reads::from_pairs(pairs), &options(K));
    let [scaffolds, agp] = assembly.scaffolds.unwrap();
    check(&assembly.contigs, &scaffolds, &agp);
    sequences(&scaffolds)
}

/// The inserts vary so much that the mean of those that span a gap is far above the library's.
#[test]
fn gaps_are_spanned_and_sized_without_the_bias_towards_long_inserts() {
    let (sequencer, mut excess) = (Sequencer { inserts: 250..=800, coverage: 80, ..Sequencer::USUAL }, 0);
    for mut rng in (0..8).map(Rng::with_seed) {
        let genome = with_gaps(&mut rng, &[150, 250, 350]);
        let scaffold = scaffolds(pairs_around_gaps(&mut rng, &genome, &sequencer)).remove(0);
        let text = String::from_utf8(genome).unwrap();
        let find = |letters: &[u8]| text.find(str::from_utf8(letters).unwrap());
        let scaffold = if find(&scaffold[..1000]).is_some() { scaffold } else { reverse_complement(&scaffold) };
        let (mut at, mut shifts) = (0, Vec::new());
        for run in scaffold.chunk_by(|a, b| (*a == b'N') == (*b == b'N')) {
            shifts.extend((run[0] != b'N').then(|| at as i64 - find(run).unwrap() as i64));
            at += run.len();
        }
        assert!(shifts.len() == 4 && shifts.windows(2).all(|two| two[0].abs_diff(two[1]) < 100), "{shifts:?}");
        excess += shifts[3] - shifts[0];
    }
    assert!(excess.abs() < 8 * 3 * 20, "the gaps are {excess} bases too long in all");
}

#[test]
fn an_end_with_two_neighbours_is_not_joined() {
    for mut rng in (0..8).map(Rng::with_seed) {
        let (shared, gap) = (random(&mut rng, 3000), b"N".repeat(100));
        let chromosomes = [(); 2].map(|()| [&shared[..], &gap, &random(&mut rng, 6000)].concat());
        let pairs = chromosomes.map(|it| pairs_around_gaps(&mut rng, &it, &Sequencer::USUAL));
        // The shared part is read only once, so that its depth does not give it away.
        let is_shared = |pair: &Pair| pair.iter().all(|read| occurs_in(read, &shared));
        let second = pairs[1].iter().filter(|pair| !is_shared(pair));
        assert!(scaffolds(pairs[0].clone())[0].contains(&b'N'));
        assert!(!scaffolds(pairs[0].iter().chain(second).cloned().collect()).concat().contains(&b'N'));
    }
}

#[test]
fn the_copies_of_two_fragments_make_no_join_and_nor_do_a_few_from_one_place() {
    let rng = &mut Rng::with_seed(1);
    let [left, right] = [(); 2].map(|()| random(rng, 4000));
    let pairs = [Sequencer::USUAL.pairs(rng, &left), Sequencer::USUAL.pairs(rng, &right)].concat();
    let with_chimeras = |(fragments, spacing): (usize, usize)| {
        let chimera = |at: usize| [left[3880 - at..][..100].to_vec(), reverse_complement(&right[160 - at..][..100])];
        let chimeras = (0..30).map(|copy| chimera(spacing * (copy % fragments)));
        scaffolds(pairs.iter().cloned().chain(chimeras).collect()).len()
    };
    // A few fragments must be spread over a read's length.
    assert_eq!([(2, 120), (3, 60), (9, 7), (10, 7)].map(with_chimeras), [2, 1, 2, 1]);
}

#[test]
fn any_team_gives_the_scaffolds_of_the_reference() {
    for mut rng in (0..6).map(Rng::with_seed) {
        let gaps = Vec::from_iter((0..12).map(|_| rng.usize(1..150)));
        let (linear, circle) =
            (with_gaps(&mut rng, &gaps), [with_gaps(&mut rng, &gaps[..3]), b"N".repeat(80)].concat());
        let mut pairs = pairs_around_gaps(&mut rng, &linear, &Sequencer { coverage: 80, ..Sequencer::USUAL });
        pairs.extend(pairs_around_gaps(&mut rng, &circle.repeat(8), &Sequencer { coverage: 10, ..Sequencer::USUAL }));
        let batches: Vec<_> = pairs.chunks(500).map(|pairs| Batch::from_pairs(pairs.to_vec(), false)).collect();
        let (reads, options) = (Reads::from_batches(batches.clone()), options(K));
        let (graph, _) = thresh_reference::cleaned_graph(&reads, &options, K);
        let expected = thresh_reference::join_by_pairs(&mut graph.clone(), &reads, &options).unwrap();
        for team in [(1, u64::MAX), (3, 64 << 10), (8, u64::MAX)] {
            let [contigs, .., scaffolds, agp] = crate::team::join(team, &graph, &batches, &options).unwrap();
            assert_eq!(check(&contigs, &scaffolds, &agp).len(), 12 + 3);
            assert!(Some([scaffolds, agp]) == expected.scaffold_texts(&options), "{team:?}");
        }
    }
}
