//! The overlaps of corrected reads, and which of them the string graph needs.

use std::cmp::Reverse;
use std::mem::replace;

use super::compare::{GIVE_UP, Match};
use super::tokens::{common_prefix, common_suffix, is_periodic};
use super::{Depth, Read, ReadId, Token, Vertex, span};

/// The least overlap, in compressed bases.
const LEAST_OVERLAP: u32 = 700;
/// A contained read remembers so many of its containers.
const MOST_CONTAINERS: usize = 6;
/// An end of a read keeps so many arcs, which bounds the size of the graph. One that has more ends a contig in any case.
pub const MOST_ARCS: usize = 8;
/// A match reaches across a cut if it has so many tokens on each side.
const REACH: u32 = 2;
/// Two ways to the same read are the same if their lengths differ by less than this.
const FUZZ: i64 = 1000;

/// Within a tandem array, an overlap needs this percentage of the shorter read. One error that both have would pass for a lesser one.
const SHORT_PERCENT: usize = 40;

/// That the end of one read overlaps the start of another. Their *joint* is a cut that both have, in the middle of the overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arc {
    /// The second read.
    pub to: Vertex,
    /// The compressed bases that the first has after the joint, and the second before it.
    pub overlap: u32,
    /// The tokens that the first has after the joint.
    pub after: u16,
    /// Those that the second has before it.
    pub before: u16,
}

impl Arc {
    /// The same overlap on the other strand, with the vertex that it then comes from.
    pub fn mirrored(self, from: Vertex) -> (Vertex, Self) {
        (self.to.flipped(), Self { to: from.flipped(), after: self.before, before: self.after, ..self })
    }
}

/// A read that contains another, on the strand of that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Container {
    /// That read and strand.
    pub vertex: Vertex,
    /// The compressed bases that it has before the other begins.
    pub offset: u32,
}

/// What a read's matches without a conflict have shown.
#[derive(Debug, Default)]
pub struct Overlaps {
    /// The longest reads that contain it, the longest first.
    pub containers: Vec<Container>,
    /// The fewest reads that agree with it across any cut but the outermost. Few do at an error that correction has left.
    pub support: u16,
    /// The copies of the rarest seed by which an end of it overlaps others, in tenths. It is of the end that has more.
    pub copy_tenths: u16,
    /// The reads that it contains.
    pub contained: Vec<ReadId>,
    /// The arcs from either of its strands, unless it is contained.
    pub arcs: Vec<(Vertex, Arc)>,
}

/// What the read and the partner have before their first shared token, and after their last.
pub(super) type Hangs<'a> = [[&'a [Token]; 2]; 2];

impl<'a> Match<'a> {
    pub(super) fn hangs(&self, own: &'a [Token]) -> Hangs<'a> {
        let ([first, last], [other_first, other_last]) =
            (self.own.map(|it| it as usize), self.other.map(|it| it as usize));
        [[&own[..first], &self.tokens[..other_first]], [&own[last + 1..], &self.tokens[other_last + 1..]]]
    }

    /// Whether the two differ anywhere in tokens of which none is weak.
    pub(super) fn has_conflict(&self, own: &[Token]) -> bool {
        let is_sure = |tokens: &[Token]| !tokens.iter().any(|token| token.is_weak());
        // At an end, the two are compared as far as both go.
        let clashes = |side: usize| {
            let is_sure_near = |hang: &[Token]| {
                let outwards = (0..hang.len()).map(|at| hang[if side == 0 { hang.len() - 1 - at } else { at }]);
                let near = outwards
                    .scan(0, |passed, it| (replace(passed, *passed + it.span()) < self.tails[side]).then_some(it));
                !near.into_iter().any(Token::is_weak)
            };
            self.tails[side] > 0 && self.hangs(own)[side].into_iter().all(is_sure_near)
        };
        self.tails.iter().any(|&tail| tail > GIVE_UP)
            || self.differences.iter().any(|it| is_sure(it.of_own(own)) && is_sure(it.of_other(self.tokens)))
            || (0..2).any(clashes)
    }

    /// Whether the overlap lies in a tandem array, and would fit as well some units further on.
    fn is_blind(&self, own: &[Token], depth: Depth) -> bool {
        let shared = &own[self.own[0] as usize..=self.own[1] as usize];
        let is_short = 100 * shared.len() < SHORT_PERCENT * own.len().min(self.tokens.len());
        let recurs_in = |read: &[Token]| {
            let recurs = |token: &&Token| occurrences(read, **token) > 1;
            2 * shared.iter().filter(recurs).count() > shared.len()
        };
        depth.is_repeat(self.least_count) && is_periodic(own)
            || is_within_array(own, self.own)
            || is_within_array(self.tokens, self.other)
            || is_short && (recurs_in(own) || recurs_in(self.tokens))
    }

    /// The tokens before the joint, in the read and in the partner.
    fn joint(&self) -> [usize; 2] {
        let middle = (self.own[0] + self.own[1]).div_ceil(2);
        let [at, there, len] = self.runs().take_while(|run| run[0] <= middle).last().expect("a run begins the match");
        let within = (middle - at).min(len);
        [(at + within) as usize, (there + within) as usize]
    }
}

/// The arc from one read to another, given their tokens and how many of those lie before the joint.
fn arc([first, second]: [&[Token]; 2], [at, there]: [usize; 2], to: Vertex) -> Arc {
    let overlap = span(&first[at..]) + span(&second[..there]);
    Arc { to, overlap, after: (first.len() - at) as u16, before: there as u16 }
}

/// The fewest of some matches that reach across any part of a read with so many tokens.
pub(super) fn support(len: usize, matches: &[&Match]) -> u32 {
    let mut steps = vec![0_i32; len];
    for &[first, last] in matches.iter().map(|it| &it.own).filter(|[first, last]| last - first > 2 * REACH) {
        steps[(first + REACH) as usize] += 1;
        steps[(last - REACH) as usize] -= 1;
    }
    let across = steps.into_iter().scan(0, |sum, step| Some(*sum + step).inspect(|&next| *sum = next));
    let outermost = 3 * REACH as usize;
    across.take(len.saturating_sub(outermost)).skip(outermost).min().unwrap_or(0) as u32
}

fn occurrences(read: &[Token], token: Token) -> u32 {
    read.iter().map(|it| u32::from(it.id() == token.id())).sum()
}

/// Whether some tokens of a read, from the first to the last, lie in an array of equal units. The read need show only a unit and a half.
fn is_within_array(read: &[Token], [first, last]: [u32; 2]) -> bool {
    let (first, last) = (first as usize, last as usize);
    let is_period = |from: usize, to: usize| {
        let before = common_suffix(&read[..from], &read[..to]);
        let after = common_prefix(&read[from..], &read[to..]);
        from - before <= first && last < to + after && 2 * (before + after) >= to - from
    };
    let recurs = |at: usize| {
        (0..read.len()).any(|it| it != at && read[it].id() == read[at].id() && is_period(it.min(at), it.max(at)))
    };
    [first, last].into_iter().any(|at| occurrences(read, read[at]) > 1 && recurs(at))
}

impl Read {
    /// Finds the overlaps among its matches.
    pub fn overlaps(&self, matches: &[Match], depth: Depth) -> Overlaps {
        let (own, vertex, len) = (&self.tokens[..], Vertex::new(self.id, false), span(&self.tokens));
        let (mut found, mut containers, mut dovetails) = (Overlaps::default(), Vec::new(), Vec::new());
        let agreeing = Vec::from_iter(matches.iter().filter(|it| !it.has_conflict(own)));
        found.support = support(own.len(), &agreeing).min(u16::MAX.into()) as u16;
        for it in agreeing {
            let hangs = it.hangs(own).map(|two| two.map(span));
            let differences =
                it.differences.iter().map(|at| span(at.of_other(it.tokens)).wrapping_sub(span(at.of_own(own))));
            let other_len =
                differences.fold(len - hangs[0][0] - hangs[1][0] + hangs[0][1] + hangs[1][1], u32::wrapping_add);
            if (len - hangs[0][0] - hangs[1][0]).min(other_len - hangs[0][1] - hangs[1][1]) < LEAST_OVERLAP {
                continue;
            }
            // Only a greater read contains another, so no two contain each other.
            let is_lesser = (len, Reverse(self.id)) < (other_len, Reverse(it.partner.read()));
            match (hangs.iter().all(|[mine, theirs]| mine <= theirs), hangs.iter().all(|[mine, theirs]| mine >= theirs))
            {
                (true, _) if is_lesser => containers.push((Reverse(other_len), it.partner, hangs[0][1] - hangs[0][0])),
                (_, true) if !is_lesser => found.contained.push(it.partner.read()),
                (false, false) => dovetails.push((it, hangs[0][0] > hangs[0][1])),
                _ => {}
            }
        }
        containers.sort_unstable();
        found
            .containers
            .extend(containers.iter().take(MOST_CONTAINERS).map(|&(_, vertex, offset)| Container { vertex, offset }));
        dovetails.retain(|_| containers.is_empty());
        // A lesser overlap lies within a blind one, though it may be too short to show that.
        let (len_of, mut blind) = (|it: &Match| it.own[1] - it.own[0], [0; 2]);
        for &(it, is_first) in dovetails.iter().filter(|it| it.0.is_blind(own, depth)) {
            blind[usize::from(is_first)] = len_of(it).max(blind[usize::from(is_first)]);
        }
        dovetails.retain(|&(it, is_first)| len_of(it) > blind[usize::from(is_first)]);
        let rarest = |side: bool| dovetails.iter().filter(|it| it.1 == side).map(|it| it.0.least_count).min();
        found.copy_tenths = (10 * rarest(false).max(rarest(true)).unwrap_or(0) / depth.0).min(u16::MAX.into()) as u16;
        for (it, is_first) in dovetails {
            let [at, there] = it.joint();
            found.arcs.push(match is_first {
                true => (vertex, arc([own, it.tokens], [at, there], it.partner)),
                false => arc([it.tokens, own], [there, at], vertex).mirrored(it.partner),
            });
        }
        found
    }
}

/// Leaves the best arc of a vertex to each other, of all that either read has found. The longest overlaps come first.
pub fn distinct(arcs: &mut Vec<Arc>) {
    arcs.sort_unstable_by_key(|&arc| (arc.to, Reverse(arc.overlap), arc));
    arcs.dedup_by_key(|arc| arc.to);
    arcs.sort_unstable_by_key(|arc| (Reverse(arc.overlap), arc.to));
}

/// Those of the [`distinct`] arcs of a vertex that no two others imply. `onward` gives the span of a vertex that they lead to, and the
/// target and the overlap of each of its own arcs.
pub fn irreducible<I: Iterator<Item = (Vertex, u32)>>(arcs: &[Arc], onward: impl Fn(Vertex) -> (u32, I)) -> Vec<Arc> {
    let mut by_target = Vec::from_iter(arcs.iter().map(|arc| (arc.to, arc.overlap, false)));
    by_target.sort_unstable();
    for near in arcs {
        let (len, onward) = onward(near.to);
        for (to, overlap) in onward {
            let Ok(index) = by_target.binary_search_by_key(&to, |it| it.0) else { continue };
            let (_, far, is_implied) = &mut by_target[index];
            let expected = i64::from(near.overlap) + i64::from(overlap) - i64::from(len);
            *is_implied |= near.overlap > *far && (expected - i64::from(*far)).abs() < FUZZ;
        }
    }
    let is_needed = |arc: &&Arc| by_target.binary_search(&(arc.to, arc.overlap, false)).is_ok();
    arcs.iter().filter(is_needed).take(MOST_ARCS).copied().collect()
}
