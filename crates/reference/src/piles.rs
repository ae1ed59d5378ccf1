//! Spells the thinly read stretches, as [`thresh_rules::piles`] describes it.

use std::collections::HashMap;

use rayon::prelude::*;
use thresh_rules::piles::{
    Arm, LONGEST_ARM, MARK_LENGTH, MARK_REACH, MIDDLE_LENGTH, PiledRead, Piling, bases_of, fingerprint, middle_hash,
};

use crate::reads::Reads;
use crate::unitig::{Unitig, kmers};

/// The sequences that are carried into the round.
pub fn spelt(reads: &Reads, piling: Piling) -> Vec<Unitig> {
    let mut counts = HashMap::<u64, u64>::new();
    let marks = of_each_read(reads, |marks| marks.iter().map(|it| it.0).collect());
    marks.into_iter().for_each(|mark| *counts.entry(mark).or_default() += 1);

    let piled = of_each_read(reads, |marks| {
        let level = |mark: u64| piling.level(counts[&mark]);
        let deepest = marks.iter().map(|it| level(it.0)).max().unwrap_or(0);
        let reads = marks.iter().map(|&(mark, arms)| (mark, PiledRead::new(arms, [level(mark), deepest], marks.len())));
        reads.filter(|(_, read)| piling.joins(read.levels)).collect()
    });
    let (mut piles, mut sequences) = (HashMap::<u64, Vec<PiledRead>>::new(), Vec::new());
    piled.into_iter().for_each(|(mark, read)| piles.entry(mark).or_default().push(read));
    for pile in piles.values_mut() {
        piling.spell(pile, |arms| sequences.push(Unitig { bases: bases_of(arms).collect(), ..Unitig::default() }));
    }
    sequences
}

/// Collects what `visit` makes of the marks of each read.
fn of_each_read<T: Send>(reads: &Reads, visit: impl Fn(&[(u64, [Arm; 2])]) -> Vec<T> + Sync) -> Vec<T> {
    let of_batches = reads.batches.par_iter().flat_map_iter(|batch| {
        let mut spans = Vec::new();
        let stretches = batch.stretches(&mut spans);
        let reads = stretches.spans.iter().map(|it| Vec::from_iter(it.clone().map(|at| stretches.base(at as usize))));
        Vec::from_iter(reads.flat_map(|read| visit(&marks(&read))))
    });
    of_batches.collect()
}

/// The fingerprint and the arms of each mark of a read.
pub fn marks(read: &[u8]) -> Vec<(u64, [Arm; 2])> {
    let middles = kmers::<1>(read.iter().copied(), MIDDLE_LENGTH);
    let hashes = Vec::from_iter(middles.map(|it| middle_hash(it.canonical(MIDDLE_LENGTH).0[0] as u16)));
    let is_mark = |&middle: &usize| {
        let at = middle - MIDDLE_LENGTH / 2;
        (1..=MARK_REACH).all(|step| hashes[at] < hashes[at - step].min(hashes[at + step]))
    };
    let mark = |middle: usize| {
        let arms = [arm(read[middle..].iter().copied()), arm(read[..=middle].iter().rev().map(|base| base ^ 3))];
        (fingerprint(arms.map(|it| it.of_mark())), arms)
    };
    (MARK_LENGTH / 2..read.len().saturating_sub(MARK_LENGTH / 2)).filter(is_mark).map(mark).collect()
}

fn arm(bases: impl ExactSizeIterator<Item = u8>) -> Arm {
    let mut arm = Arm { len: bases.len().min(LONGEST_ARM), ..Arm::default() };
    (0..arm.len).zip(bases).for_each(|(at, base)| arm.set(at, base));
    arm
}
