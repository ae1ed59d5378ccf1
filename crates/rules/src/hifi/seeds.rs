//! Seeds, and the partners that a read finds by them.

use serde::{Deserialize, Serialize};
use thresh_dna::{Spectrum, mix};

use super::tokens::is_periodic;
use super::{ReadId, Round, Thinning, Token, Vertex};

/// A read uses one seed in so many tokens.
const STRIDE: u32 = 16;
/// A seed that a read has more often is of an array, and says nothing about where the read lies. Leaving it out bounds the count
/// of any seed by the number of reads.
const MOST_REPEATS: usize = 4;
/// So many seeds on each side of one, or so many tokens, show whether it lies in a repeat.
const NEAR_SEEDS: usize = 12;
const NEAR_TOKENS: usize = 28;
/// Counts stop here.
pub const GREATEST_COUNT: u32 = u16::MAX as u32;
/// No more reads than this are needed, so a read has as many partners in a deeper sample.
pub(super) const AMPLE_DEPTH: u32 = 45;
/// Solid seeds with counts up to twice that are the genome's if they are one in so many occurrences, whatever organelles there are.
const GENOME_ONE_IN: u64 = 16;

/// A run of a few tokens in a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seed {
    /// A hash that is the same on both strands.
    pub key: u64,
    /// Twice the position of its first token, plus one if the read has its other strand.
    pub at: u32,
}

/// Where a seed occurs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// The read.
    pub read: ReadId,
    /// As in [`Seed::at`].
    pub at: u32,
}

/// A seed that occurs more than once in all reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counted {
    /// The seed.
    pub seed: Seed,
    /// How often it occurs, up to [`GREATEST_COUNT`].
    pub count: u32,
}

/// What a hash is multiplied by before each token is added.
const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

impl Seed {
    /// Takes the hashes of both strands, unless they are equal.
    #[inline]
    fn new(forward: u64, backward: u64, position: usize) -> Option<Self> {
        let at = 2 * position as u32 + u32::from(forward > backward);
        (forward != backward).then(|| Self { key: mix(forward.min(backward)), at })
    }
}

/// The seed of some tokens, of which the first has this position, unless it is its own other strand.
#[inline]
pub(super) fn seed_of(run: &[Token], position: usize) -> Option<Seed> {
    let add = |sum: u64, token: Token| sum.wrapping_mul(FACTOR).wrapping_add(token.id().into());
    Seed::new(run.iter().copied().fold(1, add), super::flipped(run).fold(1, add), position)
}

/// The same for each run of `len` tokens in turn, from the hashes of the prefixes of both strands.
pub fn all_seeds(tokens: &[Token], len: usize) -> impl ExactSizeIterator<Item = Option<Seed>> + use<> {
    let (mut prefixes, shift) = (vec![[0_u64; 2]; tokens.len() + 1], FACTOR.wrapping_pow(len as u32));
    for (at, two) in tokens.iter().copied().zip(super::flipped(tokens)).map(<[_; 2]>::from).enumerate() {
        prefixes[at + 1] = [0, 1].map(|it| prefixes[at][it].wrapping_mul(FACTOR).wrapping_add(two[it].id().into()));
    }
    let count = prefixes.len().saturating_sub(len);
    let hash = move |at: usize, strand: usize| {
        prefixes[at + len][strand].wrapping_sub(prefixes[at][strand].wrapping_sub(1).wrapping_mul(shift))
    };
    (0..count).map(move |at| Seed::new(hash(at, 0), hash(count - 1 - at, 1), at))
}

/// The seeds of `len` tokens that are counted, in no particular order. They are every second one, by their keys.
pub fn seeds(tokens: &[Token], len: usize) -> Vec<Seed> {
    let (mut seeds, mut kept) = (vec![Seed { key: 0, at: 0 }; tokens.len()], 0);
    for seed in all_seeds(tokens, len).flatten() {
        seeds[kept] = seed;
        kept += usize::from(seed.key & 1 == 0);
    }
    seeds.truncate(kept);
    let mut slots = [0_u16; 256];
    seeds.iter().for_each(|seed| slots[(seed.key >> 1) as u8 as usize] += 1);
    if slots.iter().any(|&count| usize::from(count) > MOST_REPEATS) {
        seeds.sort_unstable();
        let runs = seeds.chunk_by(|a, b| a.key == b.key).filter(|run| run.len() <= MOST_REPEATS);
        return runs.flatten().copied().collect();
    }
    seeds
}

/// The count around which most occurrences of seeds lie. It is that of one copy of the genome, or of one haplotype.
pub fn peak(spectrum: &Spectrum) -> u32 {
    let rows = Vec::from_iter(spectrum.rows().filter(|row| row.0 < GREATEST_COUNT.into()));
    let mut before = vec![0];
    rows.iter().for_each(|(count, seeds)| before.push(before[before.len() - 1] + count * seeds));
    let below = |count: u64| before[rows.partition_point(|row| row.0 < count)];
    // The window is as wide as the counts of one depth scatter.
    let around = |count: &u64| below(count + 2 + count.isqrt() / 4) - below(count - 1 - count.isqrt() / 4);
    let usual = 2 * u64::from(AMPLE_DEPTH);
    let is_usual = GENOME_ONE_IN * (below(usual) - below(6)) >= below(u64::MAX) - below(6);
    rows.iter()
        .map(|row| row.0)
        .filter(|&count| count >= 4 && (count < usual || !is_usual))
        .rev()
        .max_by_key(around)
        .unwrap_or(4) as u32
}

/// The count of a seed of one copy, by which all other counts are judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depth(pub u32);

/// A partner, and a seed that it shares with a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hit(u64);

impl Hit {
    /// The partner.
    pub fn read(self) -> ReadId {
        (self.0 >> 32) as ReadId
    }

    /// The position of the seed among the chosen ones.
    pub(super) fn rank(self) -> usize {
        (self.0 >> 16) as u16 as usize
    }

    /// The partner on the strand on which it has the seed as the read does, and the seed's position on its first strand.
    pub(super) fn place(self) -> (Vertex, usize) {
        (Vertex::new(self.read(), self.0 & 1 == 1), usize::from(self.0 as u16 >> 1))
    }
}

impl Depth {
    /// The depth that a spectrum of seeds shows.
    pub fn of(spectrum: &Spectrum) -> Self {
        Self(peak(spectrum))
    }

    /// The depth by which the work for each read is bounded.
    pub(super) fn used(self) -> u32 {
        self.0.min(AMPLE_DEPTH)
    }

    /// Whether a seed with this count is more likely of the genome than an error.
    pub fn is_solid(self, count: u32) -> bool {
        count >= (self.0 / 4).max(3)
    }

    /// Whether a seed has too many copies to say in which of them a read lies. Two may be the haplotypes of one.
    pub(super) fn is_repeat(self, count: u32) -> bool {
        count > 3 * self.0
    }

    /// Whether a seed has too many places for all to be partners.
    pub fn is_hot(self, count: u32) -> bool {
        count > 12 * self.0 + 60
    }

    /// The number of a seed's places that are partners. They are the least, so a deep molecule is corrected by the same few reads.
    pub fn listed(self, count: u32) -> usize {
        (if self.is_hot(count) { 2 * self.used() } else { count.min(12 * self.used() + 60) }) as usize
    }

    /// Seeds of one copy are best, then those that may be errors, and then repeats by their number of copies.
    fn class(self, count: u32) -> u32 {
        if self.is_solid(count) { 3 * (2 * count / (3 * self.0 + 4) + 1).ilog2() } else { 2 }
    }

    /// Whether one of a read's seeds is thin amid a repeat. There, errors recur by chance, and would pass for a variant of one copy.
    /// Correction still uses it, since true variants are as thin before that.
    fn is_chance(self, tokens: &[Token], counted: &[Counted], at: usize, round: Round) -> bool {
        let Counted { seed, count } = counted[at];
        let is_in_repeat = || {
            let near = &counted[at.saturating_sub(NEAR_SEEDS)..counted.len().min(at + NEAR_SEEDS + 1)];
            2 * near.iter().filter(|it| self.is_repeat(it.count)).count() > near.len()
        };
        let middle = seed.at as usize / 2 + round.seed_len / 2;
        let is_in_array =
            || is_periodic(&tokens[middle.saturating_sub(NEAR_TOKENS)..tokens.len().min(middle + NEAR_TOKENS)]);
        round.thinning == Thinning::Never && 2 * count < self.0 && (is_in_repeat() || is_in_array())
    }

    /// The seeds by which a read finds its partners, the rarest first. `counted` are in the order of the read.
    ///
    /// They are the best of each stride, and the good ones nearest to its ends. Repeats serve only a read that has too few others.
    pub fn choose(self, tokens: &[Token], counted: &[Counted], round: Round) -> Vec<Counted> {
        let usable = (0..counted.len())
            .filter(|&at| !self.is_hot(counted[at].count) && !self.is_chance(tokens, counted, at, round));
        let (usable, class) = (Vec::from_iter(usable.map(|at| counted[at])), |it: &Counted| self.class(it.count));
        let strides = usable.chunk_by(|a, b| a.seed.at / 2 / STRIDE == b.seed.at / 2 / STRIDE);
        let mut best =
            Vec::from_iter(strides.flat_map(|all| all.iter().copied().min_by_key(|it| (class(it), it.seed))));
        let mut classes = Vec::from_iter(best.iter().map(class));
        classes.sort_unstable();
        let worst = classes.get(3).or(classes.last()).map_or(0, |&class| class.max(3));
        let is_good = |it: &&Counted| class(it) <= worst;
        best.retain(|it| is_good(&it));
        best.extend([usable.iter().find(is_good), usable.iter().rfind(is_good)].into_iter().flatten());
        // Only some of a hot seed's places are listed, so its overlaps would lack their rivals.
        if round.thinning != Thinning::Never {
            best.extend(hot_seeds(counted, self));
        }
        best.sort_unstable_by_key(|it| (it.count, it.seed.at));
        best.dedup();
        best
    }

    /// The hits of a read's chosen seeds, partner by partner, given the [listed](Self::listed) places of each key.
    /// If the partners are too many, those stay whose seeds are the most and the rarest, and those of hot seeds.
    pub fn hits<'a>(self, read: ReadId, chosen: &[Counted], places: impl Fn(u64) -> &'a [Place]) -> Vec<Hit> {
        let mut hits = Vec::with_capacity(chosen.iter().map(|it| self.listed(it.count)).sum());
        for (rank, Counted { seed, .. }) in (0_u64..).zip(chosen) {
            let hit = |it: &Place| Hit(u64::from(it.read) << 32 | rank << 16 | u64::from(it.at ^ seed.at & 1));
            hits.extend(places(seed.key).iter().filter(|it| it.read != read).map(hit));
        }
        hits.sort_unstable();
        let (partners, most) = (hits.chunk_by(|a, b| a.read() == b.read()), 8 * self.used() as usize);
        if partners.clone().count() <= most {
            return hits;
        }
        let worth = |hit: &Hit| u64::from((1 << 30) / chosen[hit.rank()].count.max(self.0));
        let (hot, mut partners): (Vec<_>, Vec<_>) =
            partners.partition(|hits| hits.iter().any(|it| self.is_hot(chosen[it.rank()].count)));
        partners.sort_by_cached_key(|hits| std::cmp::Reverse(hits.iter().map(worth).sum::<u64>()));
        partners.truncate(most);
        [partners, hot].concat().concat()
    }
}

/// So many of its hot seeds are tried.
const HOT_SEEDS: usize = 4;
/// A read of about 3 kb has so many seeds.
const FEW_SEEDS: usize = 12;

/// The hot seeds to try, from one end of a read to the other, if it may be of a deep molecule. A read of a tandem array is not, since
/// the differences among its units place it.
pub(super) fn hot_seeds(counted: &[Counted], depth: Depth) -> Vec<Counted> {
    let hot = Vec::from_iter(counted.iter().copied().filter(|it| depth.is_hot(it.count)));
    // One error changes most seeds of a short read.
    let least = if counted.len() <= FEW_SEEDS { 1 } else { (2 * counted.len()).div_ceil(5) };
    if hot.len() < least {
        return Vec::new();
    }
    let mut keys = Vec::from_iter(hot.iter().map(|it| (it.seed.key, it.seed.at & 1)));
    keys.sort_unstable();
    keys.dedup();
    let tried = (0..HOT_SEEDS).map(|number| hot[number * (hot.len() - 1) / (HOT_SEEDS - 1)]);
    tried.filter(|_| 10 * keys.len() > 9 * hot.len()).collect()
}
