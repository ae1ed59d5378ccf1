//! Finds the k-mer of the short reads that a part of a draft most likely is.
//!
//! A *tile* is a k-mer of the last graph, or of what that has set aside, whose middle 17 bases are a sampled *seed*. The bases
//! on either side of the seed are its *arms*. Each seed of a draft asks for the best tile with that seed. So, unlike in a walk through
//! the graph, no question depends on the answer to another.
//!
//! A repeat may have thousands of tiles with one seed. When sorted they form a trie, which is searched best first, as in sequential
//! decoding. A path costs its edits, and the logarithm of the share of the reads that it leaves behind. Costs are in eighths of a bit.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Survey;
use super::seeds::{Seed, sampled};

/// The bases of a tile's seed.
pub const SEED_BASES: usize = 17;
/// At least one k-mer in so many is a tile, and at most twice as many are.
const TILE_SPACING: usize = 12;
/// Only a tile that has a wrong base in an arm can mend it. With so many seeds in the length of an arm, chance seldom leaves none.
const SEEDS_PER_ARM: usize = 4;
/// A greater k has only the middle of each k-mer in its tile.
pub const LONGEST_ARM: usize = 52;
/// The arms of a question have so many bases, which leaves room for insertions.
const ASKED_ARM: usize = 64;
/// A question takes so many bases on each side of its seed's middle.
pub(super) const REACH: usize = SEED_BASES / 2 + ASKED_ARM;
/// Reads are noisy if they keep fewer thousandths of the anchors than this, as they do at 1.3% of errors.
const LEAST_ACCURATE_SURVIVAL: usize = 667;

/// What it costs to make a run of one base longer or shorter, at each [level](Question::levels).
const RUN_COSTS: [i32; 4] = [16, 40, 72, 110];
/// Any other edit costs so much more.
const OTHER_EDIT_COST: i32 = 24;
/// The edits of a tile may cost so much for each base of one arm.
const MOST_COST_PER_ARM_BASE: i32 = 10;
/// Without this reward, the search would try every cheap beginning before it went on past an error.
const REWARD_PER_BASE: i32 = 2;
/// A search gives up after so many paths.
const MOST_STEPS: usize = 1000;

/// Up to 64 bases that precede a seed on one of its strands, with the nearest in the highest bits.
pub type Arm = u128;

/// A k-mer of the short reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tile {
    /// The [key](Seed::key) of its seed.
    pub seed: u64,
    /// What precedes that, and what precedes its other strand.
    pub arms: [Arm; 2],
    /// The binary logarithm of its unitig's mean count.
    pub depth: u8,
}

/// A seed of a draft, with the bases around it.
#[derive(Clone, Copy, Debug)]
pub struct Question {
    /// The key of the seed.
    pub seed: u64,
    /// Its arms.
    pub arms: [Arm; 2],
    /// How sure the draft is of each of their bases, from 0 to 3.
    pub levels: [Arm; 2],
}

/// Which k-mers are tiles.
#[derive(Clone, Copy, Debug)]
pub struct Tiling {
    /// The bases in an arm.
    pub(super) arm: usize,
    /// One k-mer in so many is a tile.
    pub spacing: usize,
    /// Whether a gap has the reads of only one haplotype.
    pub(super) keeps_alleles: bool,
}

impl Tiling {
    /// Noisy reads spoil half of the seeds, so they get twice as many. The tiles of the least k are a little longer than k.
    pub fn new(k: usize, survey: &Survey) -> Self {
        let arm = (k.saturating_sub(SEED_BASES) / 2).clamp(1, LONGEST_ARM);
        let wanted = if survey.survival() < LEAST_ACCURATE_SURVIVAL { 0 } else { arm / SEEDS_PER_ARM };
        Self { arm, spacing: wanted.clamp(TILE_SPACING / 2, TILE_SPACING), keeps_alleles: survey.keeps_alleles }
    }

    /// The bases in a tile.
    pub fn bases(self) -> usize {
        SEED_BASES + 2 * self.arm
    }

    /// The tiles in some bases of a unitig with this mean count.
    pub fn tiles(self, bases: &[u8], mean_count: u64) -> impl Iterator<Item = Tile> {
        let (arm, depth) = (self.arm, mean_count.max(1).ilog2() as u8);
        let middle = bases.get(arm..bases.len().saturating_sub(arm)).unwrap_or_default();
        self.seeds(middle).into_iter().map(move |seed| {
            let seed = Seed { centre: seed.centre + arm as u32, ..seed };
            Tile { seed: seed.key, arms: arms(bases, seed, arm, 3), depth }
        })
    }

    pub(super) fn seeds(self, bases: &[u8]) -> Vec<Seed> {
        sampled::<SEED_BASES>(bases, self.spacing)
    }
}

/// The best tile that a [`Question`] has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It equals the draft.
    Same,
    /// It has these arms.
    Other([Arm; 2]),
}

/// Packs so many values of two bits on each side of a seed. Those that follow it are turned by `complement`.
fn arms(values: &[u8], seed: Seed, len: usize, complement: u8) -> [Arm; 2] {
    let (start, mut sides) = (seed.centre as usize - SEED_BASES / 2, [[0; ASKED_ARM]; 2]);
    sides[0][ASKED_ARM - len..].copy_from_slice(&values[start - len..start]);
    sides[1].iter_mut().rev().zip(&values[start + SEED_BASES..][..len]).for_each(|(to, from)| *to = from ^ complement);
    let squeeze = |eight: [u8; 8]| {
        let word = u64::from_le_bytes(eight);
        let word = (word | word >> 6) & 0x000f_000f_000f_000f;
        let word = (word | word >> 12) & 0x0000_00ff_0000_00ff;
        Arm::from((word | word >> 24) as u16)
    };
    let pack =
        |side: bool| sides[usize::from(side)].as_chunks().0.iter().rfold(0, |arm, &eight| arm << 16 | squeeze(eight));
    [pack(seed.is_reversed), pack(!seed.is_reversed)]
}

/// The bases of a tile with these arms, on the strand on which a draft has its seed.
pub(super) fn spell(draft: &[u8], seed: Seed, arms: [Arm; 2], len: usize) -> Vec<u8> {
    let outwards = |side: bool| (0..len).map(move |at| base_at(arms[usize::from(side)], at));
    let own = draft[seed.centre as usize - SEED_BASES / 2..][..SEED_BASES].iter().copied();
    outwards(seed.is_reversed).rev().chain(own).chain(outwards(!seed.is_reversed).map(|base| base ^ 3)).collect()
}

fn base_at(arm: Arm, at: usize) -> u8 {
    (arm >> (126 - 2 * at)) as u8 & 3
}

impl Question {
    pub(super) fn new(bases: &[u8], levels: &[u8], seed: Seed) -> Self {
        Self { seed: seed.key, arms: arms(bases, seed, ASKED_ARM, 3), levels: arms(levels, seed, ASKED_ARM, 0) }
    }
}

/// Some tiles that begin alike, and an alignment of that beginning to the question.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Path {
    /// The least that it can cost, less a reward for its length.
    rank: i32,
    edit_costs: i32,
    tiles: [u32; 2],
    side: u8,
    in_tile: u8,
    in_question: u8,
    /// Whether its next step is an edit.
    must_edit: bool,
}

/// The tiles that have one seed.
pub struct Trie<'a> {
    tiles: &'a [Tile],
    /// The sum of the counts of those before each.
    counts: Vec<u64>,
    arm: usize,
}

impl<'a> Trie<'a> {
    /// Takes one or more sorted tiles.
    pub fn new(tiles: &'a [Tile], tiling: Tiling) -> Self {
        let mut counts = vec![0];
        tiles.iter().for_each(|tile| counts.push(counts[counts.len() - 1] + (1 << tile.depth)));
        Self { tiles, counts, arm: tiling.arm }
    }

    /// The best tile, unless none is near enough.
    pub fn answer(&self, question: &Question) -> Option<Answer> {
        let (own, len) = (question.arms.map(|arm| arm & !(Arm::MAX >> (2 * self.arm))), self.arm);
        if self.tiles.binary_search_by_key(&own, |tile| tile.arms).is_ok() {
            return Some(Answer::Same);
        }
        let (tiles, most_cost) = ([0, self.tiles.len() as u32], len as i32 * MOST_COST_PER_ARM_BASE);
        let ranked = |path: Path, more: i32| {
            let count = self.counts[path.tiles[1] as usize] - self.counts[path.tiles[0] as usize];
            let bases = i32::from(path.side) * len as i32 + i32::from(path.in_tile);
            let rank = path.edit_costs + more - 8 * count.ilog2() as i32 - REWARD_PER_BASE * bases;
            (path.edit_costs + more <= most_cost).then_some(Reverse(Path { rank, ..path }))
        };
        let start = Path { rank: 0, edit_costs: 0, tiles, side: 0, in_tile: 0, in_question: 0, must_edit: false };
        let mut paths = BinaryHeap::with_capacity(32);
        paths.push(Reverse(start));
        for _ in 0..MOST_STEPS {
            let mut path = paths.pop()?.0;
            let (side, [first, last]) =
                (usize::from(path.side), [path.tiles[0], path.tiles[1] - 1].map(|it| self.tiles[it as usize].arms));
            if !path.must_edit {
                let asked = question.arms[side].unbounded_shl(2 * u32::from(path.in_question));
                let differing =
                    (first[side] ^ last[side]) << (2 * path.in_tile) | first[side] << (2 * path.in_tile) ^ asked;
                let same = (differing.leading_zeros() as u8 / 2).min(len as u8 - path.in_tile);
                (path.in_tile, path.in_question) = (path.in_tile + same, path.in_question + same);
            }
            let (in_tile, in_question) = (usize::from(path.in_tile), usize::from(path.in_question));
            if in_question >= ASKED_ARM {
                continue;
            } else if in_tile == len && side == 1 {
                return Some(Answer::Other(first));
            } else if in_tile == len {
                paths.extend(ranked(Path { side: 1, in_tile: 0, in_question: 0, ..path }, 0));
                continue;
            }
            let [asked, before] =
                [in_question, in_question.saturating_sub(1)].map(|at| base_at(question.arms[side], at));
            let cost = RUN_COSTS[usize::from(base_at(question.levels[side], in_question))];
            let step = |tiles, [in_tile, in_question]: [u8; 2], cost: i32| {
                let (in_tile, in_question) = (path.in_tile + in_tile, path.in_question + in_question);
                ranked(
                    Path { tiles, in_tile, in_question, edit_costs: path.edit_costs + cost, must_edit: false, ..path },
                    0,
                )
            };
            if let Some(tiles) = self.branch(&path, asked).filter(|_| !path.must_edit) {
                paths.extend(step(tiles, [1, 1], 0));
                paths.extend(ranked(Path { must_edit: true, ..path }, cost));
                continue;
            }
            for base in (base_at(first[side], in_tile)..=base_at(last[side], in_tile)).filter(|&base| base != asked) {
                let Some(tiles) = self.branch(&path, base) else { continue };
                // Most errors of long reads miscount a run of one base.
                let indel = |of: u8| if of == before { cost } else { cost + OTHER_EDIT_COST };
                paths.extend(step(tiles, [1, 1], cost + OTHER_EDIT_COST));
                paths.extend(step(tiles, [1, 0], indel(base)));
                paths.extend(step(tiles, [0, 1], indel(asked)));
            }
        }
        None
    }

    /// Those of a path's tiles that go on with a base.
    fn branch(&self, path: &Path, base: u8) -> Option<[u32; 2]> {
        let tiles = &self.tiles[path.tiles[0] as usize..path.tiles[1] as usize];
        let next = |tile: &Tile| base_at(tile.arms[usize::from(path.side)], path.in_tile.into());
        let [start, end] =
            [base, base + 1].map(|bound| path.tiles[0] + tiles.partition_point(|it| next(it) < bound) as u32);
        (start < end).then_some([start, end])
    }
}
