//! Finds where long contigs lie in a simulated genome of any size, in seconds.
//!
//! *Landmarks* are k-mers of the genome, about a kilobase apart. A contig follows those of its true place one after the other, and
//! has stray ones of the other copies of its repeats. So it is cut into the *blocks* that explain most landmarks, at a cost for each cut.
//! Within a repeat, another copy may have more landmarks by chance. So a cut stays only if the bases confirm it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;
use thresh_dna::mix;

use crate::score::GenomeIndex;
use crate::verify::for_each_contig;
use crate::{Alleles, Genome};

const K: usize = 64;
/// Only one k-mer in so many can be a landmark, so that few of a contig are looked up.
const ONE_IN: u64 = 32;
const SPACING: usize = 1000;
/// A landmark is the first such k-mer in so many bases.
const WINDOW: u64 = 200;
/// A block goes on across an insertion or a deletion of up to so many bases.
const GREATEST_INDEL: i64 = 1000;
/// A cut must explain more landmarks than this. A contig needs as many to be placed.
const CUT_COST: i64 = 4;
/// No longer block is owed to chance.
const LONGEST_STRAY: usize = 1_000_000;

/// The bases of a block are compared with the genome in stretches of so many landmarks, of which one in so many is taken.
const COMPARED_LANDMARKS: usize = 20;
const COMPARED_ONE_IN: usize = 8;

/// A line along which a contig matches the genome.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Diagonal {
    chromosome: u64,
    is_reversed: bool,
    /// The position in the chromosome that the start of the contig would have.
    origin: i64,
}

impl Diagonal {
    fn moved(self, by: i64) -> Self {
        Self { origin: self.origin + by, ..self }
    }

    fn position_of(self, at: usize) -> i64 {
        self.origin + if self.is_reversed { -(at as i64) } else { at as i64 }
    }

    fn is_near(self, other: Self) -> bool {
        (self.moved(-GREATEST_INDEL)..=self.moved(GREATEST_INDEL)).contains(&other)
    }
}

/// The landmarks of a block, by their positions in the contig.
type Block = Vec<(usize, Diagonal)>;

/// A landmark in a contig, with the best path that ends in it.
struct Hit {
    at: usize,
    diagonal: Diagonal,
    score: i64,
    /// The hit before it on that path, and whether there is a cut between the two.
    previous: Option<(usize, bool)>,
}

struct Landmark {
    key: u64,
    start: u64,
    chromosome: u32,
    is_canonical: bool,
}

/// Writes a line of PAF for each block of each contig. Its tenth column counts the letters of its landmarks.
/// Contigs of organelles have none. The tag `cb` counts the bases of it that were compared with the genome, and `cu` their cuts, as [`crate::Score`] makes them.
pub fn place_contigs(genome: &Genome, files: &[PathBuf], out: &mut impl Write) -> Result<()> {
    let (landmarks, of_organelles) = (landmarks(genome), keys_of_organelles(genome));
    for_each_contig(files, |header, letters| {
        let locate = |(at, key, is_canonical)| {
            let landmark = &landmarks[landmarks.binary_search_by_key(&key, |it| it.key).ok()?];
            let is_reversed = is_canonical != landmark.is_canonical;
            let origin = landmark.start as i64 + if is_reversed { (K + at) as i64 } else { -(at as i64) };
            Some((at, Diagonal { chromosome: landmark.chromosome.into(), is_reversed, origin }))
        };
        let mut found = Vec::from_iter(candidates(letters));
        if 10 * found.iter().filter(|it| of_organelles.contains(&it.1)).count() > 9 * found.len() {
            return Ok(());
        }
        keep_unique(&mut found, |it| it.1);
        found.par_sort_unstable();
        let found = found.into_par_iter().filter_map(locate).collect();
        let (blocks, header) = (confirmed(genome, letters, blocks(found))?, String::from_utf8_lossy(header));
        let (name, len) = (header.split_whitespace().next().unwrap_or_default(), letters.len());
        for (number, block) in blocks.iter().enumerate() {
            let ([head, tail], Range { start: from, end: to }) = (diagonals(block), extent(&blocks, number, len));
            let (target, size) = (genome.karyotype.name(head.chromosome), genome.karyotype.len(head.chromosome));
            let ends = [head.position_of(from), tail.position_of(to)].map(|it| it.clamp(0, size as i64));
            let (start, end, strand) =
                (ends[0].min(ends[1]), ends[0].max(ends[1]), ["+", "-"][usize::from(head.is_reversed)]);
            let (matches, span) = (block.len() * K, to - from);
            let [compared, cuts] = compare(genome, letters, block)?;
            writeln!(
                out,
                "{name}\t{len}\t{from}\t{to}\t{strand}\t{target}\t{size}\t{start}\t{end}\t{matches}\t{span}\t255\tcb:i:{compared}\tcu:i:{cuts}"
            )?;
        }
        Ok(())
    })
}

/// The diagonals on which a block begins and ends.
fn diagonals(block: &[(usize, Diagonal)]) -> [Diagonal; 2] {
    [block[0].1, block[block.len() - 1].1]
}

/// The bases that one of the blocks has of a contig of this length.
fn extent(blocks: &[Block], number: usize, len: usize) -> Range<usize> {
    (if number == 0 { 0 } else { blocks[number][0].0 })..blocks.get(number + 1).map_or(len, |it| it[0].0)
}

/// The cuts that a stretch of a contig needs to be found where it would lie if it began and ended on these diagonals.
fn cuts(genome: &Genome, contig: &[u8], stretch: Range<usize>, [head, tail]: [Diagonal; 2]) -> Result<usize> {
    let (ends, len) =
        ([head.position_of(stretch.start), tail.position_of(stretch.end)], genome.karyotype.len(head.chromosome));
    let start = (ends[0].min(ends[1]) - GREATEST_INDEL).clamp(0, len as i64 - 1) as u64;
    let end = (ends[0].max(ends[1]) + GREATEST_INDEL).clamp(1, len as i64) as u64;
    Ok(GenomeIndex::new(&[genome.letters(head.chromosome, start..end)])?.cuts(&contig[stretch].to_ascii_uppercase()))
}

/// Lets each block, the heaviest first, take in the neighbours whose bases fit its own continuation as well as their place.
fn confirmed(genome: &Genome, contig: &[u8], mut blocks: Vec<Block>) -> Result<Vec<Block>> {
    let mut order = Vec::from_iter(blocks.iter().map(|it| (Reverse(it.len()), it[0])));
    order.sort_unstable();
    for (_, landmark) in order {
        for side in [1, 0] {
            while let Some(own) = blocks.iter().position(|it| it.binary_search(&landmark).is_ok())
                && let Some(next) = (own + 2 * side).checked_sub(1).filter(|&it| it < blocks.len())
            {
                let (onward, other) = (diagonals(&blocks[own])[side], diagonals(&blocks[next]));
                let stretch = extent(&blocks, next, contig.len());
                if !onward.is_near(other[1 - side]) {
                    let cuts = |diagonals| cuts(genome, contig, stretch.clone(), diagonals);
                    if stretch.len() > LONGEST_STRAY || cuts([onward; 2])? > cuts(other)? {
                        break;
                    }
                    blocks[next] = vec![(blocks[next][0].0, onward)];
                }
                let later = blocks.remove(own.max(next));
                blocks[own.min(next)].extend(later);
            }
        }
    }
    Ok(blocks)
}

/// Gives the bases in a sample of a block, and their cuts. Stretches with gaps are passed over.
fn compare(genome: &Genome, contig: &[u8], block: &[(usize, Diagonal)]) -> Result<[usize; 2]> {
    let of_stretch = |landmarks: &[(usize, Diagonal)]| {
        let stretch = landmarks[0].0..landmarks[landmarks.len() - 1].0;
        if stretch.is_empty() || contig[stretch.clone()].iter().any(|it| it.eq_ignore_ascii_case(&b'N')) {
            return Ok([0; 2]);
        }
        Ok([stretch.len(), cuts(genome, contig, stretch, diagonals(landmarks))?])
    };
    let stretches = block.par_chunks(COMPARED_LANDMARKS).skip(COMPARED_ONE_IN / 2).step_by(COMPARED_ONE_IN);
    stretches.map(of_stretch).try_reduce(|| [0; 2], |one, other| Ok([one[0] + other[0], one[1] + other[1]]))
}

/// The start and the key of each k-mer that could be a landmark, and whether it is on the strand of that key.
fn candidates(letters: &[u8]) -> impl Iterator<Item = (usize, u64, bool)> {
    let (mut forward, mut reverse) = (0u128, 0u128);
    letters.iter().enumerate().filter_map(move |(at, letter)| {
        let base = u128::from(letter >> 1 & 3);
        (forward, reverse) = (forward << 2 | base, reverse >> 2 | (base ^ 2) << (2 * K - 2));
        let least = forward.min(reverse);
        let key = mix(mix((least >> 64) as u64) ^ least as u64);
        (key.is_multiple_of(ONE_IN) && at + 1 >= K).then(|| (at + 1 - K, key, least == forward))
    })
}

fn keys_of_organelles(genome: &Genome) -> HashSet<u64> {
    let organelles = genome.sequences().into_iter().filter(|it| it.0 >= genome.karyotype.count());
    let letters = Vec::from_iter(organelles.flat_map(|(sequence, len)| genome.letters(sequence, 0..len)));
    candidates(&letters).map(|it| it.1).collect()
}

/// Gives them by their keys.
fn landmarks(genome: &Genome) -> Vec<Landmark> {
    let mut all = Vec::new();
    for chromosome in 0..genome.karyotype.count() {
        let landmark = |first: u64| {
            let letters = genome.alleles(chromosome, first..first + WINDOW, Alleles::Haplotype(0));
            let (at, key, is_canonical) = candidates(&letters).next()?;
            Some(Landmark { key, start: first + at as u64, chromosome: chromosome as u32, is_canonical })
        };
        let windows = (0..genome.karyotype.len(chromosome).saturating_sub(WINDOW)).step_by(SPACING);
        all.par_extend(Vec::from_iter(windows).into_par_iter().filter_map(landmark));
    }
    keep_unique(&mut all, |it| it.key);
    all
}

/// Sorts k-mers by their keys, and drops those that equal another, as in an array.
fn keep_unique<T: Send>(all: &mut Vec<T>, key: impl Fn(&T) -> u64 + Sync) {
    all.par_sort_unstable_by_key(&key);
    let runs = all.chunk_by(|one, other| key(one) == key(other));
    let mut are_alone = Vec::from_iter(runs.flat_map(|run| run.iter().map(|_| run.len() == 1))).into_iter();
    all.retain(|_| are_alone.next() == Some(true));
}

/// Takes the landmarks of a contig in order, and gives those of each block.
fn blocks(found: Vec<(usize, Diagonal)>) -> Vec<Block> {
    let (mut hits, mut lasts, mut best) = (Vec::<Hit>::new(), BTreeMap::<Diagonal, usize>::new(), None::<usize>);
    for (at, diagonal) in found {
        let near = lasts.range(diagonal.moved(-GREATEST_INDEL)..=diagonal.moved(GREATEST_INDEL));
        let ways = near.map(|(_, &hit)| (hit, false)).chain(best.map(|hit| (hit, true)));
        let score_by = |(hit, is_cut): (usize, bool)| hits[hit].score - CUT_COST * i64::from(is_cut);
        let previous = ways.filter(|&way| score_by(way) > 0).max_by_key(|&way| (score_by(way), !way.1));
        let score = 1 + previous.map_or(0, score_by);
        best = best.filter(|&hit| hits[hit].score >= score).or(Some(hits.len()));
        lasts.insert(diagonal, hits.len());
        hits.push(Hit { at, diagonal, score, previous });
    }
    let last = best.filter(|&hit| hits[hit].score >= CUT_COST).map(|hit| &hits[hit]);
    let mut path = Vec::from_iter(std::iter::successors(last, |hit| Some(&hits[hit.previous?.0])));
    path.reverse();
    let blocks = path.chunk_by(|_, next| next.previous.is_some_and(|(_, is_cut)| !is_cut));
    blocks.map(|block| block.iter().map(|hit| (hit.at, hit.diagonal)).collect()).collect()
}
