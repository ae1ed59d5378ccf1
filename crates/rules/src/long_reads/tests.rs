//! The consensus and the polishing of single gaps, on random sequence.

use fastrand::Rng;

use super::draft::{Draft, Flank, Source};
use super::placing::{Chain, Read, place};
use super::tiles::{Tiling, Trie};
use super::{POLISHING_ROUNDS, Survey, reverse_complement};
use crate::UnitigEnd;

/// The bases of each piece, and those around its last anchor that a read has without an error.
const PIECE: usize = 300;
const EXACT: usize = 20;

fn random(rng: &mut Rng, len: usize) -> Vec<u8> {
    (0..len).map(|_| rng.u8(..4)).collect()
}

/// One base in `spacing` is wrong, missing or followed by another.
fn with_errors(rng: &mut Rng, bases: &[u8], spacing: usize) -> Vec<u8> {
    let mut read = bases[..EXACT].to_vec();
    for &base in &bases[EXACT..bases.len() - EXACT] {
        match rng.usize(..3 * spacing) {
            0 => {}
            1 => read.push(base ^ rng.u8(1..4)),
            2 => read.extend([base, rng.u8(..4)]),
            _ => read.push(base),
        }
    }
    [&read, &bases[bases.len() - EXACT..]].concat()
}

fn gap_of(truth: &[u8]) -> &[u8] {
    &truth[PIECE - 1..=truth.len() - PIECE]
}

/// The pieces are the two ends of `truth`. The versions come from each in turn, and the first is the backbone.
fn draft(truth: &[u8], versions: Vec<Vec<u8>>) -> Draft {
    let flanks = [truth.to_vec(), reverse_complement(truth)].map(|it| Flank { bases: it[..PIECE].to_vec(), tip: 0 });
    let version = |(number, bases): (usize, Vec<u8>)| {
        let source = Source { read: Read::new(&bases, 0), side: number % 2, tip: 0, is_backbone: number == 0 };
        (source, if source.side == 1 { reverse_complement(&bases) } else { bases })
    };
    Draft::new(flanks, versions.into_iter().enumerate().map(version).collect()).0
}

#[test]
fn reads_from_both_sides_outvote_each_other_s_errors() {
    let is_right = |seed: &u64| {
        let rng = &mut Rng::with_seed(*seed);
        let truth = random(rng, 2000);
        let draft = draft(&truth, (0..7).map(|_| with_errors(rng, gap_of(&truth), 50)).collect());
        !draft.is_refuted && draft.finish().1 == &truth[PIECE..truth.len() - PIECE]
    };
    assert!((0..100).filter(is_right).count() >= 90);
}

#[test]
fn two_reads_that_leave_the_backbone_refute_it_unless_another_goes_through() {
    let rng = &mut Rng::with_seed(1);
    let chimera = random(rng, 3000);
    let (backbone, elsewhere) = (gap_of(&chimera).to_vec(), random(rng, 1000));
    let (right, left) = ([&elsewhere, &backbone[1200..]].concat(), [&backbone[..1200], &elsewhere].concat());
    assert!(!draft(&chimera, vec![backbone.clone(), right.clone()]).is_refuted);
    assert!(draft(&chimera, vec![backbone.clone(), right.clone(), left.clone()]).is_refuted);
    assert!(!draft(&chimera, vec![backbone.clone(), right, left, backbone]).is_refuted);
}

#[test]
fn tiles_mend_the_indels_of_one_read_among_many_copies_and_leave_a_hole_in_lower_case() {
    for seed in 0..20 {
        let (rng, tiling, hole) = (&mut Rng::with_seed(seed), Tiling::new(101, &Survey::default()), 1500..1700);
        let truth = random(rng, 2400);
        let mut unitigs = vec![truth[..hole.start].to_vec(), truth[hole.end..].to_vec()];
        // The copies agree on the base that the read lacks, since it could not tell which of theirs is right.
        for _ in 0..50 {
            unitigs
                .push((0..hole.start).map(|at| truth[at] ^ u8::from(rng.u8(..50) == 0 && at != PIECE + 299)).collect());
        }
        let mut tiles = Vec::from_iter(unitigs.iter().flat_map(|unitig| tiling.tiles(unitig, 10)));
        tiles.sort_unstable();
        let mut read = gap_of(&truth).to_vec();
        read.insert(800, read[800]);
        read.remove(300);
        let mut draft = draft(&truth, vec![read]);
        for _ in 0..POLISHING_ROUNDS {
            let seeds = draft.seeds(tiling);
            let answers = Vec::from_iter(seeds.iter().zip(draft.questions(&seeds)).filter_map(|(&seed, question)| {
                let alike = tiles.chunk_by(|a, b| a.seed == b.seed).find(|it| it[0].seed == seed.key)?;
                Some((seed, Trie::new(alike, tiling).answer(&question)?))
            }));
            draft.polish(tiling, &answers);
        }
        let (fill, bases) = draft.finish();
        assert!(bases == &truth[PIECE..truth.len() - PIECE], "seed {seed}");
        let [lower] = &fill.lower_case[..] else { panic!("seed {seed}: {:?}", fill.lower_case) };
        assert!(PIECE + lower.start <= hole.start && hole.end <= PIECE + lower.end && lower.len() < 300);
    }
}

#[test]
fn a_short_contig_takes_only_some_hundred_of_the_reads_of_an_enriched_locus() {
    let (rng, anchors) = (&mut Rng::with_seed(1), Vec::from_iter((0..100).map(|at| 12 * at)));
    let chain = Chain { entry: UnitigEnd::both(0)[0], hits: anchors.iter().map(|&at| [at; 2]).collect() };
    let [few, many] = [400, 20_000].map(|reads| {
        let chains = [(chain.clone(), chain.extent(1200).expected(&anchors, reads))];
        (0..reads).flat_map(|_| place(Read::new(&random(rng, 1200), 0), &chains, Survey::default().survival())).count()
    });
    assert!(few == 400 && (250..600).contains(&many), "{few} and {many}");
}
