//! Mate pairs span long gaps and step over repeats, whichever way they face.

use fastrand::Rng;
use thresh_reference::{Assembly, Reads, assemble};

use crate::sample::{Letters, Pair, Sequencer, occurs_in, options, random, reverse_complement, sequences};
use crate::scaffolds::{check, pairs_around_gaps, with_gaps};

/// Three quarters of the pairs have inserts of 2 to 5 kb. The others are short, and face the other way.
fn library(rng: &mut Rng, genome: &[u8], faces_outwards: bool) -> Vec<Pair> {
    let long = pairs_around_gaps(rng, genome, &Sequencer { inserts: 2000..=5000, coverage: 15, ..Sequencer::USUAL });
    let short = pairs_around_gaps(rng, genome, &Sequencer { coverage: 5, ..Sequencer::USUAL });
    let turn = |pairs: Vec<Pair>, is_turned: bool| {
        pairs.into_iter().map(move |pair| if is_turned { pair.map(|read| reverse_complement(&read)) } else { pair })
    };
    turn(long, faces_outwards).chain(turn(short, !faces_outwards)).collect()
}

fn assembled(rng: &mut Rng, genome: &[u8], faces_outwards: bool) -> Assembly {
    let mut reads = Reads::from_pairs(pairs_around_gaps(rng, genome, &Sequencer::USUAL));
    reads.add_mate_pairs(Reads::from_pairs(library(rng, genome, faces_outwards)));
    assemble(&reads, &options(41))
}

/// The longest scaffold, on the strand of the genome.
fn longest(assembly: &Assembly, genome: &[u8]) -> Letters {
    let scaffold = sequences(&assembly.scaffolds.as_ref().unwrap()[0]).remove(0);
    if genome.windows(500).any(|it| it == &scaffold[..500]) { scaffold } else { reverse_complement(&scaffold) }
}

/// Among the pairs that span a gap of 3 kb, the mean insert is 800 bases above the library's.
#[test]
fn gaps_are_sized_without_bias_whichever_way_the_mates_face() {
    let mut excess = 0;
    for seed in 0..8 {
        let (rng, faces_outwards) = (&mut Rng::with_seed(seed), seed % 2 == 0);
        let genome = [random(rng, 12_000), with_gaps(rng, &[1000, 3000, 2000])].concat();
        let assembly = assembled(rng, &genome, faces_outwards);
        assert_eq!(assembly.mate_libraries[0].as_ref().unwrap().faces_outwards, faces_outwards);
        let (text, scaffold) = (String::from_utf8(genome.clone()).unwrap(), longest(&assembly, &genome));
        let runs = str::from_utf8(&scaffold).unwrap().split('N').filter(|run| !run.is_empty());
        let shifts: Vec<_> = runs.map(|run| run.as_ptr().addr() as i64 - text.find(run).unwrap() as i64).collect();
        assert!(shifts.len() == 4 && shifts.windows(2).all(|two| two[0].abs_diff(two[1]) < 500), "{shifts:?}");
        excess += shifts[3] - shifts[0];
    }
    assert!(excess.abs() < 8 * 3 * 80, "the gaps are {excess} bases too long in all");
}

#[test]
fn repeats_are_stepped_over_and_an_overlap_is_written_once() {
    for mut rng in (0..4).map(Rng::with_seed) {
        // The extensions from both sides meet in the shorter repeat, and reach no anchor.
        let (short, long, mut stretch) = (random(&mut rng, 520), random(&mut rng, 1800), || random(&mut rng, 8000));
        let genome =
            [stretch(), short.clone(), stretch(), long.clone(), stretch(), short, stretch(), long, stretch()].concat();
        let assembly = assembled(&mut rng, &genome, true);
        let scaffold = longest(&assembly, &genome);
        let runs: Vec<_> = scaffold.split(|&letter| letter == b'N').filter(|run| !run.is_empty()).collect();
        assert!(scaffold.len().abs_diff(genome.len()) < 800 && runs.len() == 3, "{} runs", runs.len());
        assert!(runs.iter().all(|run| occurs_in(run, &genome)));
        let [fasta, agp] = assembly.scaffolds.as_ref().unwrap();
        assert!(["ONON", "NONO"].contains(&&check(&assembly.contigs, fasta, agp)[..]));
    }
}

/// The first contig ends with 35 bases that it also has 3 kb before. Taken for ordinary mates, those from there would carry
/// it on with what follows that copy.
#[test]
fn mate_pairs_among_the_ordinary_pairs_extend_no_contig() {
    for mut rng in (0..4).map(Rng::with_seed) {
        let (repeat, mut stretch) = (random(&mut rng, 35), |len| random(&mut rng, len));
        let genome = [stretch(6000), repeat.clone(), stretch(3000), repeat, b"N".repeat(600), stretch(4000)].concat();
        let ordinary = pairs_around_gaps(&mut rng, &genome, &Sequencer { coverage: 200, ..Sequencer::USUAL });
        let long =
            pairs_around_gaps(&mut rng, &genome, &Sequencer { inserts: 2700..=3000, coverage: 80, ..Sequencer::USUAL });
        let outwards = long.into_iter().map(|pair| pair.map(|read| reverse_complement(&read)));
        let assembly = assemble(&Reads::from_pairs(ordinary.into_iter().chain(outwards)), &options(41));
        assert!(sequences(&assembly.contigs).iter().all(|contig| occurs_in(contig, &genome)));
        assert!(assembly.distant.is_some());
    }
}
