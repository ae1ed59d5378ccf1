//! Finds the partition of a junction, including those whose minimizer is so frequent that the plan splits it.
//!
//! The junctions of a split minimizer are spread over all shards by the hash of their *core*, which is the junction
//! less a few bases at its ends. The plan gives a small odd number, the *run*, and the core starts at the minimizer's
//! position modulo that number. The core therefore stays at the same place in a read while that many consecutive
//! junctions slide over it, and these junctions travel in one record. Positions are measured from the middle of the
//! junction, and between the first and the last of equal minimizers, so that both strands choose the same core.

use thresh_dna::{Kmer, mix};

use crate::plan::{Heat, Place, Plan};
use crate::record::keep_bases;

impl Plan {
    /// The partition that owns a k-mer, given on either strand.
    pub fn locate_kmer<const W: usize>(&self, kmer: Kmer<W>) -> Place {
        self.locate_junction(kmer.canonical(self.k()).prefix(self.k() - 1))
    }

    /// The partition that owns a junction of k-1 bases, given on either strand.
    pub fn locate_junction<const W: usize>(&self, junction: Kmer<W>) -> Place {
        let home = self.layout.home(junction);
        match self.heat[self.layout.slot_of(home)] {
            Heat::Cold | Heat::Combined => self.place_of(home),
            Heat::Split(_) => {
                let hashes: Vec<_> = self.layout.mmer_hashes(|at| junction.base(at), self.layout.window()).collect();
                locate_each(self, &hashes, |_| junction).next().expect("there is one junction").1
            }
        }
    }
}

/// The least hash among the m-mers of a junction, and the positions of the first and the last m-mer that have it.
#[derive(Clone, Copy, Default)]
struct Minimizer {
    hash: u32,
    first: usize,
    last: usize,
}

impl Minimizer {
    #[inline(always)]
    fn of(hashes: &[u32], start: usize) -> Self {
        let hash = hashes.iter().copied().fold(u32::MAX, u32::min);
        let is_least = |&other: &u32| other == hash;
        let [first, last] = [hashes.iter().position(is_least), hashes.iter().rposition(is_least)];
        Self { hash, first: start + first.expect("it is there"), last: start + last.expect("it is there") }
    }
}

/// Gives for each junction of a sequence its home, which follows from its minimizer alone, and its actual place.
/// `hashes` are those of the sequence's m-mers.
#[inline(always)]
pub fn locate_each<const W: usize>(
    plan: &Plan,
    hashes: &[u32],
    junction: impl Fn(usize) -> Kmer<W>,
) -> impl Iterator<Item = (u32, Place)> {
    let (layout, window) = (plan.layout, plan.layout.window());
    let (mut minimizer, mut heat, mut located, mut valid_before) =
        (Minimizer::default(), Heat::Cold, Default::default(), 0);
    hashes.windows(window).enumerate().map(
        #[inline(always)]
        move |(at, hashes)| {
            if at == 0 || at > minimizer.first || hashes[window - 1] <= minimizer.hash {
                (minimizer, valid_before) = (Minimizer::of(hashes, at), at);
                let home = layout.home_of_hash(minimizer.hash);
                (heat, located) = (plan.heat[layout.slot_of(home)], (home, plan.place_of(home)));
            }
            if let Heat::Split(run) = heat
                && at >= valid_before
            {
                let skipped = skipped(minimizer.first - at, at + window - 1 - minimizer.last, run.into());
                (located.1, valid_before) = (place_by_core(plan, junction(at), skipped, run.into()), at + skipped + 1);
            }
            located
        },
    )
}

/// The number of bases before the core, if so many m-mers lie before and after the minimizer. It is `(before - after -
/// 1) / 2` in arithmetic modulo `run`.
#[inline(always)]
fn skipped(before: usize, after: usize, run: u32) -> usize {
    let (minus_one, half) = (run - 1, run.div_ceil(2));
    if run == 1 { 0 } else { ((before as u32 + minus_one * (after as u32 + 1)) * half % run) as usize }
}

#[inline(always)]
fn place_by_core<const W: usize>(plan: &Plan, junction: Kmer<W>, skipped: usize, run: usize) -> Place {
    let core = |strand: Kmer<W>, skipped| {
        let mut core = (0..skipped).fold(strand, |rest, _| rest.suffix());
        keep_bases(&mut core.0, plan.k() - run);
        core
    };
    let reverse = junction.reverse_complement(plan.k() - 1);
    let hash = mix(core(junction, skipped).min(core(reverse, run - 1 - skipped)).digest());
    let partition = ((hash & 0xffff) as u32 * plan.split_partitions) >> 16;
    Place {
        shard: (hash >> (64 - plan.layout.shard_bits)) as u32,
        partition: (1 << plan.layout.partition_bits) + partition,
    }
}

#[cfg(test)]
mod tests {
    use thresh_dna::with_width;

    use super::*;
    use crate::layout::Layout;

    /// Returns the number of junctions whose place is not that of the one before.
    fn check<const W: usize>(k: usize, run: u8, letters: &[u8]) -> usize {
        let layout = Layout::new(k, 1 << 30, 64);
        let heat = vec![Heat::Split(run); layout.slots()];
        let plan = Plan { layout, heat, weights: Vec::new(), combine: true, split_partitions: 9, shard_bytes: 0 };
        let junctions: Vec<_> = letters.windows(k - 1).map(|bases| Kmer::<W>::from_letters(bases).unwrap()).collect();
        let base_at = |at| thresh_dna::base_of(letters[at]).unwrap();
        let hashes: Vec<_> = layout.mmer_hashes(base_at, letters.len() + 1 - layout.m).collect();
        let places: Vec<_> = locate_each(&plan, &hashes, |at| junctions[at]).map(|(_, place)| place).collect();
        assert_eq!(places.len(), junctions.len());
        for (junction, &place) in junctions.into_iter().zip(&places) {
            assert_eq!([junction, junction.reverse_complement(k - 1)].map(|it| plan.locate_junction(it)), [place; 2]);
        }
        places.chunk_by(|a, b| a == b).count()
    }

    #[test]
    fn a_place_depends_on_the_junction_alone_and_is_shared_by_its_neighbours() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut draw = |alphabet: &[u8], len| (0..len).map(|_| *rng.choice(alphabet).unwrap()).collect::<Vec<_>>();
        let (plain, tied) = (draw(b"ACGT", 600), [draw(b"AAAT", 300), b"ACG".repeat(60), b"AT".repeat(80)].concat());
        for k in (15..=127).step_by(2) {
            for run in [1, 3, 5] {
                with_width!(k, W => check::<W>(k, run, &tied));
                let runs = with_width!(k, W => check::<W>(k, run, &plain));
                assert!(k < 31 || runs * usize::from(run) < 3 * (plain.len() - k) / 2, "{runs} runs at k={k}");
            }
        }
    }
}
