//! Corrects a read by its partners.
//!
//! A difference is *real* if a few reads have each of its alleles. A partner with the other allele of a real difference is *foreign*:
//! it comes from another copy or haplotype. The others are the read's *friends*, and outvote its errors.

use std::cmp::Reverse;
use std::ops::Range;

use super::compare::{GIVE_UP, Match};
use super::seeds::AMPLE_DEPTH;
use super::{Depth, Read, Round, Thinning, Token, deep, span};

/// The reads that make an allele real.
const REAL: u32 = 3;
/// The partners that are heard at each place. In a large family, some other copy has what is an error here.
const HEARD: u32 = 10;
/// The shared tokens that a real difference costs a partner when those are chosen.
const PENALTY: i64 = 25;
/// The real differences that it counts as if a partner leaves the read where others go on.
const LEAVING: u32 = 100;
/// A partner that differs for fewer compressed bases before it ends may just have an error there.
const TELLING_TAIL: u32 = 500;

/// A read is not used unless its friends have this percentage of its tokens. That takes under 1.5% of errors.
const LEAST_SHARED_PERCENT: u32 = 25;

/// That one partner has another allele than the read. Equal ones are neighbours in the order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Vote(u128);

impl Vote {
    fn all(matches: &[Match]) -> Vec<Self> {
        let mut votes = Vec::with_capacity(matches.iter().map(|it| it.differences.len()).sum());
        for (number, found) in (0_u128..).zip(matches) {
            votes.extend((0..).zip(&found.differences).map(|(index, it)| {
                let place = u128::from(it.own[0] << 16 | it.own[1]) << 32 | u128::from(it.allele(found.tokens));
                Self(place << 64 | number << 32 | index)
            }));
        }
        votes.sort_unstable();
        votes
    }

    fn is_alike(&self, other: &Self) -> bool {
        self.0 >> 64 == other.0 >> 64
    }

    /// The links of the read that the allele would replace. Link `n` joins token `n` to the next.
    fn links(self) -> Range<usize> {
        (self.0 >> 112) as usize..usize::from((self.0 >> 96) as u16)
    }

    /// The position of its match among all.
    fn number(self) -> usize {
        (self.0 >> 32) as u32 as usize
    }

    /// What the partner has instead.
    fn tokens<'a>(self, matches: &[Match<'a>]) -> &'a [Token] {
        let found = &matches[self.number()];
        found.differences[self.0 as u32 as usize].of_other(found.tokens)
    }
}

/// Some of a read's partners, and what they say.
struct Panel<'a> {
    matches: &'a [Match<'a>],
    /// Whether each is among them.
    members: Vec<bool>,
    votes: Vec<Vote>,
    /// For each token of the read, how many have it.
    tokens: Vec<u32>,
    /// The same for each link.
    links: Vec<u32>,
}

impl<'a> Panel<'a> {
    fn new(len: usize, matches: &'a [Match<'a>], members: Vec<bool>, mut votes: Vec<Vote>) -> Self {
        votes.retain(|vote| members[vote.number()]);
        let (mut tokens, mut links) = (vec![0_u32; len + 1], vec![0_u32; len + 1]);
        for (found, _) in matches.iter().zip(&members).filter(|it| *it.1) {
            for [first, _, len] in found.runs().map(|run| run.map(|it| it as usize)) {
                for (steps, end) in [(&mut tokens, first + len), (&mut links, first + len - 1)] {
                    steps[first] = steps[first].wrapping_add(1);
                    steps[end] = steps[end].wrapping_sub(1);
                }
            }
        }
        for steps in [&mut tokens, &mut links] {
            (1..=len).for_each(|at| steps[at] = steps[at].wrapping_add(steps[at - 1]));
        }
        Self { matches, members, votes, tokens, links }
    }

    fn narrowed(self, members: Vec<bool>) -> Self {
        Self::new(self.tokens.len() - 1, self.matches, members, self.votes)
    }

    fn iter(&self) -> impl Iterator<Item = &Match<'a>> {
        self.matches.iter().zip(&self.members).filter(|it| *it.1).map(|it| it.0)
    }

    /// The reads that have the read's own allele where a vote has another, itself included.
    fn against(&self, vote: Vote) -> u32 {
        1 + self.links[vote.links()].iter().min().expect("an allele replaces a link")
    }

    /// For each match, the real differences at which it has the other allele.
    fn conflicts(&self, Depth(depth): Depth) -> Vec<u32> {
        let is_real = |count: u32, rival: u32| count >= REAL && (5 * count >= rival || 3 * count >= depth);
        let goes_on =
            |from: u32, to: u32| self.links[from as usize..].iter().take((to - from) as usize).any(|&n| n >= 2);
        let leaves = |it: &Match| {
            it.tails[0] > GIVE_UP && goes_on(it.own[0].saturating_sub(3), it.own[0])
                || it.tails[1] > GIVE_UP && goes_on(it.own[1], it.own[1] + 3)
        };
        let mut counts = Vec::from_iter(self.matches.iter().map(|it| LEAVING * u32::from(leaves(it))));
        for alike in self.votes.chunk_by(Vote::is_alike).filter(|alike| alike.len() >= REAL as usize) {
            let (mine, theirs) = (self.against(alike[0]), alike.len() as u32);
            if is_real(mine, theirs) && is_real(theirs, mine) {
                alike.iter().for_each(|vote| counts[vote.number()] += 1);
            }
        }
        counts
    }

    /// Those that are among the best of some place.
    fn heard(self, depth: Depth) -> Self {
        let cost = |(conflicts, found): (u32, &Match)| i64::from(conflicts) * PENALTY - i64::from(found.shared);
        let mut ranked = Vec::from_iter(self.conflicts(depth).into_iter().zip(self.matches).map(cost).zip(0_usize..));
        ranked.sort_unstable();
        let (mut heard, mut members) = (vec![0; self.tokens.len()], vec![false; self.matches.len()]);
        for (_, number) in ranked {
            let [first, last] = self.matches[number].own;
            let covered = &mut heard[first as usize..=last as usize];
            members[number] = covered.iter().min().is_some_and(|&least| least < HEARD);
            if members[number] {
                covered.iter_mut().for_each(|count| *count += 1);
            }
        }
        self.narrowed(members)
    }

    fn friends(self, depth: Depth) -> Self {
        let members = self.conflicts(depth).into_iter().zip(&self.members).map(|(count, &is_in)| is_in && count == 0);
        let members = members.collect();
        self.narrowed(members)
    }

    /// Whether they have too few of the read's tokens for it to be HiFi.
    fn finds_noise(&self) -> bool {
        let shared: u32 = self.iter().map(|it| it.shared).sum();
        100 * shared < LEAST_SHARED_PERCENT * self.iter().map(|it| it.own[1] + 1 - it.own[0]).sum::<u32>()
    }

    /// For each link, the allele that replaces it, if any outvotes the read. The best supported are taken first.
    fn edits(&self) -> Vec<Option<Vote>> {
        let winners = self.votes.chunk_by(Vote::is_alike).filter(|alike| alike.len() as u32 > self.against(alike[0]));
        let mut winners = Vec::from_iter(winners.map(|alike| (Reverse(alike.len()), alike[0])));
        winners.sort_unstable();
        let mut edits = vec![None; self.links.len()];
        for (_, vote) in winners {
            if edits[vote.links()].iter().all(Option::is_none) {
                edits[vote.links()].fill(Some(vote));
            }
        }
        edits
    }

    /// For each link, whether the read is broken there. That is where no friend has or spans a stretch, and two contradict it:
    /// at a chimera's joint. One is enough at an end.
    fn breaks(&self, edits: &[Option<Vote>]) -> Vec<bool> {
        let (last, mut doubts) = (self.links.len() - 2, vec![[0_u32; 2]; self.links.len()]);
        for found in self.iter() {
            let links = [found.own[0].wrapping_sub(1), found.own[1]].into_iter().zip(found.tails);
            links
                .filter(|it| it.1 > 0)
                .for_each(|(link, tail)| doubts[link as usize][usize::from(tail > TELLING_TAIL)] += 1);
        }
        let (mut breaks, mut at) = (vec![false; last + 1], 0);
        while at < last {
            let end = (at..last).find(|&link| self.links[link] > 0 || edits[link].is_some()).unwrap_or(last);
            let count = |kind: usize| doubts[at.saturating_sub(2)..end + 2].iter().map(|it| it[kind]).sum::<u32>();
            let is_doubted = || if at == 0 || end == last { count(0) + count(1) >= 1 } else { count(1) >= 2 };
            let is_spanned = || self.iter().any(|it| it.own[0] as usize <= at && end <= it.own[1] as usize);
            if end > at && is_doubted() && !is_spanned() {
                breaks[at..end].fill(true);
            }
            at = end + 1;
        }
        breaks
    }
}

impl Read {
    /// The read with its errors replaced. Of a read that is broken, only the longest piece is left. One that thinning
    /// removes has no weight.
    pub fn corrected(&self, matches: &[Match], round: Round, depth: Depth) -> Self {
        let own = &self.tokens;
        let everyone = Panel::new(own.len(), matches, vec![true; matches.len()], Vote::all(matches));
        let molecule_depth = deep::molecule_depth(own.len(), matches, depth);
        let friends = match molecule_depth {
            Some(_) => everyone.narrowed(
                matches
                    .iter()
                    .map(|it| depth.is_hot(it.greatest_count) && it.tails.iter().all(|&tail| tail <= GIVE_UP))
                    .collect(),
            ),
            None => everyone.heard(depth).friends(depth),
        };
        let weight = self.weight.saturating_mul(
            molecule_depth
                .filter(|_| round.thinning == Thinning::BySpanning && depth.0 < 2 * AMPLE_DEPTH)
                .map_or(1, |count| deep::thinned(self.id, count, 2 * depth.0)),
        );
        let weight = if friends.finds_noise() { 0 } else { weight };
        let edits = friends.edits();
        let breaks = friends.breaks(&edits);
        let (mut best, mut piece) = ((0, Vec::new()), Vec::with_capacity(own.len() + 4));
        let (mut first, mut at) = (0, 0);
        while at < own.len() {
            piece.push(own[at].weak_if(friends.tokens[at] == 0));
            if let Some(vote) = edits[at] {
                piece.extend(vote.tokens(matches).iter().map(|token| token.weak_if(false)));
                at = vote.links().end;
                continue;
            }
            if breaks[at] || at + 1 == own.len() {
                if piece.len() > best.1.len() {
                    best = (first, std::mem::take(&mut piece));
                }
                piece.clear();
                first = at + 1;
            }
            at += 1;
        }
        let (first, mut tokens) = best;
        tokens.truncate(super::tokens::MOST_TOKENS);
        Self { tokens, weight, skipped: self.skipped + span(&own[..first]), ..*self }
    }
}
