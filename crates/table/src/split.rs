//! Finds the partition of a junction, including those whose minimizer is so frequent that the plan splits it.
//!
//! The junctions of a split minimizer are spread over all shards by the hash of their *core*, which is the junction
//! less some bases at its ends. The plan gives an odd number, the *run*, and the core starts at the minimizer's
//! position modulo that number. The core therefore stays at the same place in a read while that many consecutive
//! junctions slide over it, and these junctions travel in one record. Positions are measured from the middle of the
//! junction, and between the first and the last of equal minimizers, so that both strands choose the same core.
//!
//! A long run costs few bytes and little time. It spreads a repeat well if the core is still long enough for the copies
//! to differ in it, so runs are long only when k is.

use std::ops::Range;

use thresh_dna::{Kmer, mix, reverse_complement_word};

use crate::layout::{LANES, Layout, least_of};
use crate::plan::{Heat, Place, Plan};
use crate::record::keep_bases;
use thresh_dna::Instructions;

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
            Heat::Split { .. } => {
                let mut found = Place::default();
                Instructions::best().run(
                    #[inline(always)]
                    || {
                        locate_groups(
                            self,
                            &mut MmerHashes::default(),
                            &junction.0,
                            0,
                            1,
                            |_| junction,
                            |_, _, place| found = place,
                        )
                    },
                );
                found
            }
        }
    }

    /// Locates the junctions that start at consecutive `positions`, and visits the first position of each group that lies together.
    /// `word_at` gives the 32 bases from a position on. What it gives for bases beyond the last junction does not matter.
    #[inline(always)]
    pub fn locate_along<const W: usize>(
        &self,
        positions: Range<usize>,
        word_at: impl Fn(usize) -> u64,
        mut visit: impl FnMut(usize, Place),
    ) {
        let mut hashes = MmerHashes::default();
        Instructions::best().run(
            #[inline(always)]
            || {
                for first in positions.clone().step_by(64) {
                    locate_groups(
                        self,
                        &mut hashes,
                        &std::array::from_fn::<_, 8, _>(|at| if at < W + 2 { word_at(first + 32 * at) } else { 0 }),
                        0,
                        (positions.end - first).min(64),
                        |start| {
                            Kmer::<W>(std::array::from_fn(|at| word_at(first + start + 32 * at))).prefix(self.k() - 1)
                        },
                        #[inline(always)]
                        |group, _, place| visit(first + group.start, place),
                    );
                }
            },
        );
    }
}

/// Locates one junction after another. That is quick if a junction follows the one before, as it does in a walk, since it
/// then usually has the same minimizer.
pub struct Locator<'a, const W: usize> {
    plan: &'a Plan,
    last: Kmer<W>,
    place: Place,
    minimizer_hash: u32,
    /// The number of further junctions that hold this minimizer. It is zero if the minimizer is split.
    stays: usize,
}

impl<'a, const W: usize> Locator<'a, W> {
    /// Begins with no junction.
    pub fn new(plan: &'a Plan) -> Self {
        Self { plan, last: Kmer([0; W]), place: Place::default(), minimizer_hash: 0, stays: 0 }
    }

    /// Gives the same as [`Plan::locate_junction`].
    #[inline]
    pub fn locate(&mut self, junction: Kmer<W>) -> Place {
        let (layout, before) = (self.plan.layout, std::mem::replace(&mut self.last, junction));
        let (at, word) = (layout.window() - 1, |at| u128::from(junction.0.get(at).copied().unwrap_or(0)));
        let last_mmer = ((word(at / 32) | word(at / 32 + 1) << 64) >> (at % 32 * 2)) as u32 & layout.mmer_mask();
        let reverse = (reverse_complement_word(last_mmer.into()) >> (64 - 2 * layout.m)) as u32;
        let follows = before.suffix() == junction.prefix(layout.k - 2);
        if follows && self.stays > 0 && layout.mmer_hash(last_mmer, reverse) | 1 >= self.minimizer_hash {
            self.stays -= 1;
            return self.place;
        }
        let minimizer = Instructions::best().run(
            #[inline(always)]
            || Minimizer::of_junction(layout, junction),
        );
        let home = layout.home_of_hash(minimizer.hash);
        self.minimizer_hash = minimizer.hash;
        (self.place, self.stays) = match self.plan.heat[layout.slot_of(home)] {
            Heat::Cold | Heat::Combined => (self.plan.place_of(home), minimizer.last),
            Heat::Split { run, .. } => (place_of_core(self.plan, minimizer.core_hash(layout, junction, run)), 0),
        };
        self.place
    }
}

/// The least hash among the m-mers of a junction, and the positions of the first and the last m-mer that have it.
struct Minimizer {
    hash: u32,
    first: usize,
    last: usize,
}

impl Minimizer {
    #[inline(always)]
    fn of_junction<const W: usize>(layout: Layout, junction: Kmer<W>) -> Self {
        let (mut hashes, window) = (MmerHashes::default(), layout.window());
        for (chunk, hashes) in hashes[..window.div_ceil(LANES)].iter_mut().enumerate() {
            *hashes = layout.mmer_hashes(&junction.0, chunk * LANES);
        }
        Self::of(hashes.as_flattened(), 0, window)
    }

    /// The hash of the core of the junction that has this minimizer, if that is split with this run.
    #[inline(always)]
    fn core_hash<const W: usize>(&self, layout: Layout, junction: Kmer<W>, run: u8) -> u64 {
        hash_core(layout.k, junction, skipped(self.first, layout.window() - 1 - self.last, run.into()), run.into())
    }

    /// Of the `window` hashes from `start` on. At least [`LANES`] more must follow them.
    #[inline(always)]
    fn of(hashes: &[u32], start: usize, window: usize) -> Self {
        let (chunks, _) = hashes[start..][..window.next_multiple_of(LANES)].as_chunks::<LANES>();
        let hash = least_in(chunks, window, |_, hash| hash);
        let first = least_in(chunks, window, |at, other| if other == hash { at } else { u32::MAX });
        let last = !least_in(chunks, window, |at, other| if other == hash { !at } else { u32::MAX });
        Self { hash, first: start + first as usize, last: start + last as usize }
    }
}

/// The least `key(position, hash)` among the first `len` hashes, in a form that the compiler vectorises.
#[inline(always)]
fn least_in(chunks: &[[u32; LANES]], len: usize, key: impl Fn(u32, u32) -> u32) -> u32 {
    let mut least = [u32::MAX; LANES];
    for (chunk, hashes) in chunks.iter().enumerate() {
        for lane in 0..LANES {
            let at = (chunk * LANES + lane) as u32;
            least[lane] = least[lane].min(key(at, hashes[lane]) | u32::from(at < len as u32).wrapping_sub(1));
        }
    }
    least_of(least)
}

/// Room for the hashes of the m-mers of one record.
pub type MmerHashes = [[u32; LANES]; 14];

/// Locates the first `junctions` junctions of a sequence, which are at most 64. The sequence begins at base `offset` of
/// `words`, which is below [`LANES`].
///
/// It calls `visit` with groups of consecutive junctions that lie together, in order. Each group comes with its home,
/// which follows from its minimizer alone, and its actual place.
#[inline(always)]
pub fn locate_groups<const W: usize>(
    plan: &Plan,
    hashes: &mut MmerHashes,
    words: &[u64],
    offset: usize,
    junctions: usize,
    junction: impl Fn(usize) -> Kmer<W>,
    mut visit: impl FnMut(Range<usize>, u32, Place),
) {
    let (layout, window) = (plan.layout, plan.layout.window());
    for (chunk, hashes) in hashes[..(offset + junctions + window - 1).div_ceil(LANES)].iter_mut().enumerate() {
        *hashes = layout.mmer_hashes(words, chunk * LANES);
    }
    let (hashes, mut at) = (&hashes.as_flattened()[offset..], 0);
    while at < junctions {
        // The minimizer stays until it leaves the window, or until an m-mer enters that is no greater.
        let minimizer = Minimizer::of(hashes, at, window);
        let mut end = at + 1;
        while end < junctions.min(minimizer.first + 1) && hashes[end + window - 1] > minimizer.hash {
            end += 1;
        }
        let home = layout.home_of_hash(minimizer.hash);
        let Heat::Split { run, .. } = plan.heat[layout.slot_of(home)] else {
            visit(at..end, home, plan.place_of(home));
            at = end;
            continue;
        };
        let mut skipped = skipped(minimizer.first - at, at + window - 1 - minimizer.last, run.into());
        while at < end {
            let next = end.min(at + skipped + 1);
            visit(at..next, home, place_of_core(plan, hash_core(layout.k, junction(at), skipped, run.into())));
            (at, skipped) = (next, usize::from(run) - 1);
        }
    }
}

/// The number of bases before the core, if so many m-mers lie before and after the minimizer. It is `(before - after -
/// 1) / 2` in arithmetic modulo `run`.
#[inline(always)]
fn skipped(before: usize, after: usize, run: u32) -> usize {
    let (minus_one, half) = (run - 1, run.div_ceil(2));
    if run == 1 { 0 } else { ((before as u32 + minus_one * (after as u32 + 1)) * half % run) as usize }
}

#[inline(always)]
fn hash_core<const W: usize>(k: usize, junction: Kmer<W>, skipped: usize, run: usize) -> u64 {
    let reverse = junction.reverse_complement(k - 1);
    let cores = [core_of(junction, skipped, k - run), core_of(reverse, run - 1 - skipped, k - run)];
    mix(cores[0].digest().wrapping_add(cores[1].digest()))
}

/// The hash of the core that a junction would have if its minimizer were split with this run.
#[inline(always)]
pub fn core_hash<const W: usize>(layout: Layout, junction: Kmer<W>, run: u8) -> u64 {
    Minimizer::of_junction(layout, junction).core_hash(layout, junction, run)
}

#[inline(always)]
fn place_of_core(plan: &Plan, hash: u64) -> Place {
    let partition = ((hash & 0xffff) as u32 * plan.split_partitions) >> 16;
    Place {
        shard: (hash >> (64 - plan.layout.shard_bits)) as u32,
        partition: (1 << plan.layout.partition_bits) + partition,
    }
}

/// The `len` bases that follow the first `skipped`, which are fewer than 64.
#[inline(always)]
fn core_of<const W: usize>(strand: Kmer<W>, skipped: usize, len: usize) -> Kmer<W> {
    let word = |at: usize| strand.0.get(at).copied().unwrap_or(0);
    let mut core = [0; W];
    for (at, core) in core.iter_mut().enumerate() {
        let (low, high) = if skipped < 32 { (word(at), word(at + 1)) } else { (word(at + 1), word(at + 2)) };
        *core = ((u128::from(low) | u128::from(high) << 64) >> (skipped % 32 * 2)) as u64;
    }
    keep_bases(&mut core, len);
    Kmer(core)
}

#[cfg(test)]
mod tests {
    use thresh_dna::with_width;

    use super::*;

    /// Returns the number of junctions whose place is not that of the one before.
    fn check<const W: usize>(k: usize, run: u8, letters: &[u8]) -> usize {
        let layout = Layout::new(k, 1 << 30, 64);
        let heat = vec![Heat::Split { run, combine: true }; layout.slots()];
        let plan = Plan { layout, heat, weights: Vec::new(), combine: true, split_partitions: 9, shard_bytes: 0 };
        let junctions: Vec<_> = letters.windows(k - 1).map(|bases| Kmer::<W>::from_letters(bases).unwrap()).collect();
        let mut places = Vec::new();
        for (chunk, some) in junctions.chunks(64).enumerate() {
            let words: Vec<u64> =
                letters[64 * chunk..].chunks(32).map(|it| Kmer::<1>::from_letters(it).unwrap().0[0]).collect();
            locate_groups(
                &plan,
                &mut MmerHashes::default(),
                &words,
                0,
                some.len(),
                |at| some[at],
                |group, _, place| places.extend(group.map(|_| place)),
            );
        }
        assert_eq!(places.len(), junctions.len());
        for (junction, &place) in junctions.into_iter().zip(&places) {
            assert_eq!([junction, junction.reverse_complement(k - 1)].map(|it| plan.locate_junction(it)), [place; 2]);
        }
        places.chunk_by(|a, b| a == b).count()
    }

    #[test]
    fn a_locator_agrees_with_the_plan_along_a_sequence_and_after_jumps() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut draw = |alphabet: &[u8], len| (0..len).map(|_| *rng.choice(alphabet).unwrap()).collect::<Vec<_>>();
        let letters = [draw(b"ACGT", 900), draw(b"AAAT", 300), b"ACG".repeat(60), draw(b"ACGT", 300)].concat();
        for k in thresh_dna::all_ks() {
            let layout = Layout::new(k, 1 << 30, 64);
            let heats = [Heat::Cold, Heat::Combined, Heat::Split { run: 3, combine: true }];
            let heat = heats.into_iter().cycle().take(layout.slots()).collect();
            let plan = Plan { layout, heat, weights: Vec::new(), combine: true, split_partitions: 9, shard_bytes: 0 };
            with_width!(k, W => {
                let mut locator = Locator::<W>::new(&plan);
                for (_, bases) in letters.windows(k - 1).enumerate().filter(|(at, _)| at % 200 < 190) {
                    let junction = Kmer::from_letters(bases).unwrap();
                    assert_eq!(locator.locate(junction), plan.locate_junction(junction));
                }
                let (padded, mut places) = ([&letters[..], &[b'T'; 256]].concat(), vec![None; letters.len() + 2 - k]);
                let word_at = |at: usize| Kmer::<1>::from_letters(&padded[at..][..32]).unwrap().0[0];
                plan.locate_along::<W>(3..places.len(), word_at, |first, place| places[first..].fill(Some(place)));
                for (bases, place) in letters.windows(k - 1).zip(places).skip(3) {
                    assert_eq!(place, Some(plan.locate_junction(Kmer::<W>::from_letters(bases).unwrap())));
                }
            });
        }
    }

    #[test]
    fn a_place_depends_on_the_junction_alone_and_is_shared_by_its_neighbours() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut draw = |alphabet: &[u8], len| (0..len).map(|_| *rng.choice(alphabet).unwrap()).collect::<Vec<_>>();
        let (plain, tied) = (draw(b"ACGT", 600), [draw(b"AAAT", 300), b"ACG".repeat(60), b"AT".repeat(80)].concat());
        for k in thresh_dna::all_ks() {
            for run in [1, 3, 5, (k / 3) as u8 | 1] {
                with_width!(k, W => check::<W>(k, run, &tied));
                let runs = with_width!(k, W => check::<W>(k, run, &plain));
                assert!(
                    k < 31 || run > 5 || runs * usize::from(run) < 3 * (plain.len() - k) / 2,
                    "{runs} runs at k={k}"
                );
            }
        }
    }
}
