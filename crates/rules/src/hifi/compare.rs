//! Compares two reads token by token, outward from a token that they share.

use thresh_dna::mix;

use super::seeds::{Counted, Hit};
use super::tokens::{common_prefix, common_suffix};
use super::{Depth, ReadId, Round, Thinning, Token, Vertex};

/// Two reads have parted if they share no token for so many compressed bases.
pub(super) const GIVE_UP: u32 = 1500;
/// So many diagonals of one partner are tried.
const MOST_TRIES: usize = 4;

/// Two uncorrected reads seldom have more differences.
const USUAL_DIFFERENCES: usize = 16;

/// Between two tokens that both reads have, they differ.
#[derive(Clone, Copy, Debug)]
pub(super) struct Difference {
    /// The positions of those two in the read.
    pub own: [u32; 2],
    /// Their positions in the partner.
    pub other: [u32; 2],
}

/// How a read agrees with a partner.
#[derive(Debug)]
pub struct Match<'a> {
    /// The partner, on the strand of the read.
    pub(super) partner: Vertex,
    /// Its tokens on that strand.
    pub(super) tokens: &'a [Token],
    /// The first and the last shared token, by their positions in the read.
    pub(super) own: [u32; 2],
    /// The same in the partner.
    pub(super) other: [u32; 2],
    /// For how many compressed bases both go on before and after those.
    pub(super) tails: [u32; 2],
    pub(super) differences: Vec<Difference>,
    /// The number of shared tokens.
    pub(super) shared: u32,
    /// The least and the greatest count of the seeds by which the partner was found.
    pub(super) least_count: u32,
    pub(super) greatest_count: u32,
}

impl Difference {
    /// The tokens that the read has here.
    pub fn of_own(self, own: &[Token]) -> &[Token] {
        &own[self.own[0] as usize + 1..self.own[1] as usize]
    }

    /// Those that the partner has instead.
    pub fn of_other(self, other: &[Token]) -> &[Token] {
        &other[self.other[0] as usize + 1..self.other[1] as usize]
    }

    /// A hash of those.
    pub fn allele(self, other: &[Token]) -> u32 {
        self.of_other(other).iter().fold(1, |sum, token| mix(sum ^ u64::from(token.id())) >> 1) as u32
    }
}

impl<'a> Match<'a> {
    /// Compares from the tokens at these two positions, which must be equal.
    pub(super) fn new(own: &[Token], partner: Vertex, tokens: &'a [Token], [at, there]: [usize; 2]) -> Self {
        let (at, there) = ([at as u32; 2], [there as u32; 2]);
        let mut found = Self {
            partner,
            tokens,
            own: at,
            other: there,
            tails: [0; 2],
            differences: Vec::new(),
            shared: 1,
            least_count: 0,
            greatest_count: 0,
        };
        found.extend::<0>(own);
        found.differences.reverse();
        found.extend::<1>(own);
        found
    }

    /// Goes on towards the reads' starts (side 0) or their ends.
    #[inline]
    fn extend<const SIDE: usize>(&mut self, own: &[Token]) {
        let (other, step) = (self.tokens, if SIDE == 0 { usize::MAX } else { 1 });
        let (mut at, mut there) = (self.own[SIDE] as usize, self.other[SIDE] as usize);
        self.tails[SIDE] = 'parted: loop {
            let same = match SIDE {
                0 => common_suffix(&own[..at], &other[..there]),
                _ => common_prefix(&own[at + 1..], &other[there + 1..]),
            };
            (at, there) = (at.wrapping_add(step.wrapping_mul(same)), there.wrapping_add(step.wrapping_mul(same)));
            self.shared += same as u32;
            // Whichever read is behind goes on by a token, until both have the same one.
            let (mut next, mut other_next, mut passed, mut other_passed) =
                (at.wrapping_add(step), there.wrapping_add(step), 0, 0);
            loop {
                let Some(mine) = own.get(next) else { break 'parted passed };
                let Some(theirs) = other.get(other_next) else { break 'parted other_passed };
                if mine.id() == theirs.id() {
                    break;
                } else if passed.min(other_passed) > GIVE_UP {
                    break 'parted passed.min(other_passed);
                } else if passed + mine.span() <= other_passed + theirs.span() {
                    (passed, next) = (passed + mine.span(), next.wrapping_add(step));
                } else {
                    (other_passed, other_next) = (other_passed + theirs.span(), other_next.wrapping_add(step));
                }
            }
            let ordered =
                |near: usize, far: usize| if SIDE == 0 { [far, near] } else { [near, far] }.map(|it| it as u32);
            self.differences.reserve(if self.differences.is_empty() { USUAL_DIFFERENCES } else { 1 });
            self.differences.push(Difference { own: ordered(at, next), other: ordered(there, other_next) });
            (at, there, self.shared) = (next, other_next, self.shared + 1);
        };
        (self.own[SIDE], self.other[SIDE]) = (at as u32, there as u32);
    }

    /// The runs of shared tokens, each as its first position in the read, that in the partner, and its length.
    pub(super) fn runs(&self) -> impl Iterator<Item = [u32; 3]> {
        let starts = [[self.own[0], self.other[0]]].into_iter();
        let starts = starts.chain(self.differences.iter().map(|it| [it.own[1], it.other[1]]));
        let lasts = self.differences.iter().map(|it| it.own[0]).chain([self.own[1]]);
        starts.zip(lasts).map(|([at, there], last)| [at, there, last + 1 - at])
    }

    /// Whether comparing from these two positions would give the same.
    fn explains(&self, [at, there]: [usize; 2]) -> bool {
        let [at, there] = [at as u32, there as u32];
        let before = self.differences.iter().take_while(|it| it.own[1] <= at).last();
        let [own, other] = before.map_or([self.own[0], self.other[0]], |it| [it.own[1], it.other[1]]);
        (self.own[0]..=self.own[1]).contains(&at) && at + other == there + own
    }

    /// The partner, if it most likely lies at the same place in the genome.
    pub fn neighbour(&self, Depth(depth): Depth) -> Option<ReadId> {
        (2 * self.least_count <= 3 * depth && self.tails.iter().all(|&tail| tail <= GIVE_UP))
            .then(|| self.partner.read())
    }

    fn score(&self) -> i64 {
        i64::from(self.shared) - 3 * self.differences.len() as i64 - i64::from(self.tails[0] + self.tails[1]) / 50
    }
}

/// The matches of a read with the partners among the `hits` of its `chosen` seeds. A partner may match on several diagonals. Only
/// the other partners can tell which is true until the reads are corrected. From then on, just the best is given.
pub fn matches<'a>(
    own: &[Token],
    (chosen, round): (&[Counted], Round),
    hits: &[Hit],
    tokens_of: impl Fn(Vertex) -> &'a [Token],
) -> Vec<Match<'a>> {
    let (mut all, mut tried) = (Vec::with_capacity(hits.len() / 2), Vec::<Match>::new());
    for hits in hits.chunk_by(|a, b| a.read() == b.read()) {
        for hit in hits {
            let (partner, there) = hit.place();
            let known = tried.iter().find(|it| it.partner == partner);
            let tokens = known.map_or_else(|| tokens_of(partner), |it| it.tokens);
            let there = if partner.is_reversed() { tokens.len() - round.seed_len - there } else { there };
            let start = [chosen[hit.rank()].seed.at as usize / 2, there];
            if tried.len() < MOST_TRIES && !tried.iter().any(|it| it.partner == partner && it.explains(start)) {
                tried.push(Match::new(own, partner, tokens, start));
            }
        }
        let [least_count, greatest_count] = [0, hits.len() - 1].map(|at| chosen[hits[at].rank()].count);
        if round.thinning == Thinning::Never && tried.len() > 1 {
            // In a tandem array, a longer match with one real difference is on the wrong diagonal.
            tried = Vec::from_iter(tried.into_iter().max_by_key(|it| (!it.has_conflict(own), it.score())));
        }
        all.extend(tried.drain(..).map(|it| Match { least_count, greatest_count, ..it }));
    }
    all
}
