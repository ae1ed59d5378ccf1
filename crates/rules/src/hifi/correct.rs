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

/// Errors may change so many of the tokens at an end of two copies of one molecule, and move that end by so many compressed bases.
const COPY_TOKENS: usize = 10;
const COPY_SPAN: u32 = 700;
/// So many tokens on each side show whether a read turns round.
const TURN_TOKENS: usize = 10;

/// A read is not used unless its friends have this percentage of its tokens. That takes under 1.5% of errors.
const LEAST_SHARED_PERCENT: u32 = 25;
/// Nor is it if none has this percentage of them, where several could. That is from about 0.8%, and others are then better.
const MOST_WRONG_PERCENT: usize = 55;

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
    /// For each link, how many share tokens on both sides of it.
    spanning: Vec<u32>,
}

impl<'a> Panel<'a> {
    fn new(len: usize, matches: &'a [Match<'a>], members: Vec<bool>, mut votes: Vec<Vote>) -> Self {
        votes.retain(|vote| members[vote.number()]);
        let [mut tokens, mut links, mut spanning] = [(); 3].map(|()| vec![0_u32; len + 1]);
        let add = |steps: &mut [u32], first: usize, end: usize| {
            steps[first] = steps[first].wrapping_add(1);
            steps[end] = steps[end].wrapping_sub(1);
        };
        for (found, _) in matches.iter().zip(&members).filter(|it| *it.1) {
            add(&mut spanning, found.own[0] as usize, found.own[1] as usize);
            for [first, _, len] in found.runs().map(|run| run.map(|it| it as usize)) {
                add(&mut tokens, first, first + len);
                add(&mut links, first, first + len - 1);
            }
        }
        for steps in [&mut tokens, &mut links, &mut spanning] {
            (1..=len).for_each(|at| steps[at] = steps[at].wrapping_add(steps[at - 1]));
        }
        Self { matches, members, votes, tokens, links, spanning }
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
        // Partners that only begin beyond a chimera's joint do not go on across it.
        let goes_on = |link: u32, near: Range<u32>| {
            let mut near = self.links[near.start as usize..].iter().take(near.len());
            self.spanning[link as usize] >= 2 && near.any(|&it| it >= 2)
        };
        let leaves = |&Match { own: [first, last], tails, .. }: &Match| {
            tails[0] > GIVE_UP && goes_on(first - 1, first.saturating_sub(3)..first)
                || tails[1] > GIVE_UP && goes_on(last, last..last + 3)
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
        ranked.retain(|it| self.members[it.1]);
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
        let well_spanned = || self.spanning.iter().zip(&self.tokens).filter(|it| *it.0 >= HEARD / 2);
        100 * shared < LEAST_SHARED_PERCENT * self.iter().map(|it| it.own[1] + 1 - it.own[0]).sum::<u32>()
            || 100 * well_spanned().filter(|it| *it.1 == 0).count()
                > MOST_WRONG_PERCENT * well_spanned().count().max(self.tokens.len() / 2)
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
    /// at a chimera's joint. One is enough at an end, and none is needed where the read turns round.
    fn breaks(&self, own: &[Token], edits: &[Option<Vote>]) -> Vec<bool> {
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
            if end > at && (is_doubted() || turns_between(own, at, end)) && !is_spanned() {
                breaks[at..end].fill(true);
            }
            at = end + 1;
        }
        breaks
    }
}

/// Whether each partner is a witness of its own. One that begins and ends where the read does is a copy of its molecule, from PCR,
/// and has its chimeric joint and its adapters. If most do, they are all that there is, as of an amplicon or a virus.
fn witnesses(own: &[Token], matches: &[Match]) -> Vec<bool> {
    let ends_alike = |[mine, theirs]: [&[Token]; 2]| {
        mine.len().max(theirs.len()) <= COPY_TOKENS && span(mine).abs_diff(span(theirs)) <= COPY_SPAN
    };
    let are_own = Vec::from_iter(matches.iter().map(|it| !it.hangs(own).into_iter().all(ends_alike)));
    if 2 * are_own.iter().filter(|&&it| it).count() > matches.len() { are_own } else { vec![true; matches.len()] }
}

/// Whether a read turns into its own other strand between two of its tokens, as it does where an adapter was missed.
fn turns_between(own: &[Token], before: usize, after: usize) -> bool {
    let arm = &own[before.saturating_sub(TURN_TOKENS)..=before];
    let is_mirrored = |token: &&Token| arm.iter().any(|it| it.flipped().id() == token.id());
    2 * own[after..].iter().take(TURN_TOKENS).filter(is_mirrored).count() > TURN_TOKENS.min(own.len() - after)
}

impl Read {
    /// The read with its errors replaced. Of a read that is broken, only the longest piece is left. One that thinning
    /// removes has no weight.
    pub fn corrected(&self, matches: &[Match], round: Round, depth: Depth) -> Self {
        let own = &self.tokens;
        // A short read may have none of the second round's long seeds. What the first round has found then holds.
        if matches.is_empty() && round.thinning == Thinning::ByCounts {
            return self.clone();
        }
        let molecule_depth = deep::molecule_depth(own.len(), matches, depth);
        let panel = |members: Vec<bool>| Panel::new(own.len(), matches, members, Vote::all(matches));
        let is_of_molecule = |it: &Match| depth.is_hot(it.greatest_count) && it.tails.iter().all(|&it| it <= GIVE_UP);
        let friends = match molecule_depth {
            Some(_) => panel(matches.iter().map(is_of_molecule).collect()),
            None => panel(witnesses(own, matches)).heard(depth).friends(depth),
        };
        let weight = molecule_depth
            .filter(|_| round.thinning == Thinning::BySpanning && depth.0 < 2 * AMPLE_DEPTH)
            .map_or(self.weight, |count| deep::thinned((self.id, self.weight), count, 2 * depth.0));
        let weight = if friends.finds_noise() { 0 } else { weight };
        let edits = friends.edits();
        let breaks = friends.breaks(own, &edits);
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
