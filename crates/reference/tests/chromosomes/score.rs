//! Compares scaffolds with the chromosomes.

use std::collections::BTreeMap;

use thresh_rules::chromosomes::order::Seat;
use thresh_rules::chromosomes::pieces::Piece;

use crate::assembly::{Assembly, Stretch};

/// Shares are percentages of the unique bases of the chromosomes that are in contigs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Score {
    /// What is in the scaffold that has most of its chromosome.
    pub right: f64,
    /// The heaviest part of that which is in the true order, and on the true strand.
    pub ordered: f64,
    /// What is in a scaffold of another chromosome.
    pub wrong: f64,
    /// The scaffolds that have over a twentieth of each of two chromosomes.
    pub chimeras: usize,
}

/// The part of a stretch that is in a piece.
struct Block {
    /// It sorts those of a scaffold.
    rank: (u64, u64),
    chromosome: usize,
    start: u64,
    len: u64,
    is_reversed: bool,
}

impl Score {
    pub fn of(assembly: &Assembly, pieces: &[(Piece, Option<Seat>)]) -> Self {
        let mut scaffolds = BTreeMap::<_, Vec<Block>>::new();
        for stretch @ Stretch { position, .. } in &assembly.stretches {
            let first = pieces.partition_point(|it| it.0.bases.end <= *position);
            for (Piece { bases, .. }, seat) in
                pieces[first..].iter().take_while(|it| it.0.bases.start < position + stretch.len())
            {
                let (start, end) = (bases.start.max(*position), bases.end.min(position + stretch.len()));
                let Seat { offset, is_reversed, .. } = seat.unwrap_or_default();
                let before = if stretch.is_reversed { position + stretch.len() - end } else { start - position };
                let start_there = stretch.bases.start + before;
                scaffolds.entry(seat.map(|it| it.scaffold).ok_or(bases.start)).or_default().push(Block {
                    rank: (offset, if is_reversed { !start } else { start }),
                    chromosome: stretch.chromosome,
                    start: start_there,
                    len: assembly.unique(stretch.chromosome, start_there..start_there + end - start),
                    is_reversed: is_reversed != stretch.is_reversed,
                });
            }
        }
        let (mut score, mut best) = (Self::default(), vec![(0, 0); assembly.lens.len() + 1]);
        for mut blocks in scaffolds.into_values() {
            let mut shares = BTreeMap::<usize, u64>::new();
            blocks.iter().for_each(|it| *shares.entry(it.chromosome).or_default() += it.len);
            let (&own, &most) = shares.iter().max_by_key(|it| it.1).unwrap();
            score.wrong += (shares.values().sum::<u64>() - most) as f64;
            let long = shares.iter().filter(|it| assembly.lens.get(*it.0).is_some_and(|len| 20 * it.1 > *len));
            score.chimeras += usize::from(long.count() > 1);
            blocks.retain(|it| it.chromosome == own);
            blocks.sort_by_key(|it| it.rank);
            best[own] = best[own].max((most, in_order(&blocks, false).max(in_order(&blocks, true))));
        }
        best.pop();
        let nuclear = assembly.stretches.iter().filter(|it| it.chromosome < assembly.lens.len());
        let percent = nuclear.map(|it| assembly.unique(it.chromosome, it.bases.clone())).sum::<u64>() as f64 / 100.0;
        score.right = best.iter().map(|it| it.0).sum::<u64>() as f64 / percent;
        score.ordered = best.iter().map(|it| it.1).sum::<u64>() as f64 / percent;
        Self { wrong: score.wrong / percent, ..score }
    }
}

/// The most bases in blocks that follow each other on one strand.
fn in_order(blocks: &[Block], is_reversed: bool) -> u64 {
    // The heaviest chain that ends at each place, of those that are heavier than all before.
    let mut chains = BTreeMap::<u64, u64>::new();
    for block in blocks.iter().filter(|it| it.is_reversed == is_reversed) {
        let place = if is_reversed { !block.start } else { block.start };
        let bases = block.len + chains.range(..place).next_back().map_or(0, |it| *it.1);
        while let Some((&later, _)) = chains.range(place..).next().filter(|it| *it.1 <= bases) {
            chains.remove(&later);
        }
        chains.insert(place, bases);
    }
    chains.into_values().next_back().unwrap_or(0)
}
