//! The sequence of one gap: the consensus of its reads, which the tiles then polish.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::align::{Aligned, common_prefix, common_suffix};
use super::placing::Read;
use super::reverse_complement;
use super::seeds::{ANCHOR_BASES, Seed};
use super::tiles::{self, Answer, Question, REACH, SEED_BASES, Tiling};
use super::votes::{Site, lone_votes, refute, tally};

/// A gap is given so many bases of each piece before its tip, or as many as there are.
pub const FLANK_BASES: usize = 1500;
/// The confidence of a base that a tile or a piece has.
const SUPPORTED: u8 = u8::MAX;
/// That of one which a tile has, but of which the reads are not [sure](SURE_OF_BASE). In a repeat, the tile may be another copy's.
const AMBIGUOUS: u8 = SUPPORTED - 1;
const HALF_ANCHOR: usize = ANCHOR_BASES / 2;
/// The tip of a piece outvotes a noisy read, but not an accurate one.
const TIP_WEIGHT: u16 = 8;

/// The weight of a tile that equals the draft, and of one that does not.
const SAME_TILE_WEIGHT: u16 = 16;
const OTHER_TILE_WEIGHT: u16 = 8;
/// One that differs where the confidence is [`SURE`] is of another copy, and may only share the place's other bases.
const FOREIGN_TILE_WEIGHT: u16 = 4;
const SURE: u8 = 14;
/// From these confidences on, no tile changes a base, or a length. Copies of a repeat differ mostly by substitutions, while reads
/// often agree on a wrong length.
const SURE_OF_BASE: u8 = 9;
const SURE_OF_LENGTH: u8 = 30;
/// So many bases at each end of a tile are ignored.
const TILE_EDGE: usize = 2;

/// Where a version of a gap comes from. It begins with a hit in one of the two pieces, and runs into the gap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Source {
    /// Its read.
    pub read: Read,
    /// 0 if that piece has the lesser of the two ends, and otherwise 1.
    pub(super) side: usize,
    /// The bases of the piece beyond the hit.
    pub(super) tip: usize,
    pub(super) is_backbone: bool,
}

/// The end of a piece, on the strand that runs into the gap.
pub struct Flank {
    /// Its last bases.
    pub bases: Vec<u8>,
    /// How many of them the gap replaces.
    pub tip: usize,
}

/// A gap and a little of both pieces, from the lesser end to the greater.
#[derive(Clone, Debug)]
pub struct Draft {
    /// Its bases.
    pub bases: Vec<u8>,
    /// For each of them, about the binary logarithm of the odds that it is right.
    pub confidences: Vec<u8>,
    /// How many of the first and of the last are the pieces' own.
    pub margins: [usize; 2],
    /// What the pieces had in place of the others, on this strand.
    pub tips: [Vec<u8>; 2],
    /// Whether the other reads show its backbone to be a chimera. The pieces are then not joined after all.
    pub is_refuted: bool,
}

/// What lies between two joined pieces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    /// The number of its bases.
    pub len: usize,
    /// The bases that each piece loses to it.
    pub tips: [usize; 2],
    /// How many of those it has all the same.
    pub(super) agreed: [usize; 2],
    /// The stretches that no short read supports, or of which the long reads are not sure.
    pub lower_case: Vec<Range<usize>>,
}

impl Draft {
    /// Makes the consensus of some versions, in any order. The tips of the pieces vote too.
    /// Also gives the errors of the reads, and the bases among which those were counted.
    pub fn new(flanks: [Flank; 2], versions: Vec<(Source, Vec<u8>)>) -> (Self, [u64; 2]) {
        let hit = |side: usize, tip: usize| flanks[side].bases.len() - 1 - tip;
        let hits = [0, 1].map(|side| hit(side, flanks[side].tip));
        let (backbone, middle) = versions.iter().find(|it| it.0.is_backbone).expect("a gap has a backbone");
        let first = [&flanks[0].bases[..hits[0]], middle, &reverse_complement(&flanks[1].bases[..hits[1]])].concat();

        let of_reads =
            versions.iter().filter(|it| !it.0.is_backbone).map(|&(Source { read, side, tip, .. }, ref bases)| {
                let start = hit(side, tip).min(hits[side]);
                (side, start, [&flanks[side].bases[start..hit(side, tip)], bases].concat(), read.weight())
            });
        let of_tips = [0, 1].map(|side| (side, hits[side], flanks[side].bases[hits[side]..].to_vec(), TIP_WEIGHT));
        let turned = |(side, start, bases, weight): (usize, usize, Vec<u8>, u16)| match side {
            0 => ([start, 0], bases, weight),
            _ => ([first.len() - start, bases.len()], reverse_complement(&bases), weight),
        };
        let voters = Vec::from_iter(of_tips.into_iter().chain(of_reads).map(turned));
        let mut aligned =
            Vec::from_iter(voters.iter().map(|(at, bases, weight)| Aligned::through(&first, bases, *at, *weight)));
        let is_refuted = refute(first.len(), &aligned[flanks.len()..]);
        aligned.push(Aligned::same(0..first.len(), backbone.read.weight()));

        let (depths, sites) = tally(first.len(), &aligned);
        let confidence = |weight: u16| weight.min(u16::from(AMBIGUOUS) - 1) as u8;
        let tips = [flanks[0].bases[hits[0] + 1..].to_vec(), reverse_complement(&flanks[1].bases[hits[1] + 1..])];
        let confidences = depths.into_iter().map(confidence).collect();
        let mut draft = Self { bases: first, confidences, margins: hits.map(|hit| hit + 1), tips, is_refuted };
        let mut edits = Vec::new();
        for site in sites.iter().filter(|site| draft.may_edit(site)).collect::<Vec<_>>() {
            let margin = site.for_rival.abs_diff(site.for_draft.max(site.for_third));
            let around = &mut draft.confidences[site.range.start - 1..=site.range.end];
            around.iter_mut().for_each(|it| *it = confidence(margin).min(*it));
            edits.extend((site.for_rival > site.for_draft).then_some(site));
        }
        let errors = lone_votes(draft.open(), aligned.split_off(flanks.len()));
        draft.apply(&edits);
        (draft.keep_margins_of(2 * REACH), errors)
    }

    /// The bases between the two anchors from which the gap was measured.
    fn open(&self) -> Range<usize> {
        self.margins[0] + HALF_ANCHOR..self.bases.len() - self.margins[1] - HALF_ANCHOR
    }

    /// Whether the anchors would stay as they are.
    fn may_edit(&self, site: &Site) -> bool {
        let (own, open) = (&self.bases[site.range.clone()], self.open());
        let (before, after) = (open.start.saturating_sub(site.range.start), site.range.end.saturating_sub(open.end));
        before + after <= own.len().min(site.rival.len())
            && common_prefix(own, site.rival) >= before
            && common_suffix(own, site.rival) >= after
    }

    fn keep_margins_of(mut self, most: usize) -> Self {
        let (Range { start, end }, margins) = (self.open(), self.margins.map(|margin| margin.min(most)));
        self.confidences[..start].fill(SUPPORTED);
        self.confidences[end..].fill(SUPPORTED);
        let kept = self.margins[0] - margins[0]..self.bases.len() - self.margins[1] + margins[1];
        Self { bases: self.bases[kept.clone()].to_vec(), confidences: self.confidences[kept].to_vec(), margins, ..self }
    }

    /// The least confidence in and beside some bases.
    fn confidence_at(&self, bases: &Range<usize>) -> u8 {
        self.confidences[bases.start.saturating_sub(1)..self.bases.len().min(bases.end + 1)]
            .iter()
            .copied()
            .fold(SUPPORTED, u8::min)
    }

    /// Puts in the rivals of some sites.
    fn apply(&mut self, edits: &[&Site]) {
        let (mut bases, mut confidences, mut done) = (Vec::new(), Vec::new(), 0);
        for site in edits {
            bases.extend_from_slice(&self.bases[done..site.range.start]);
            bases.extend_from_slice(site.rival);
            confidences.extend_from_slice(&self.confidences[done..site.range.start]);
            confidences.resize(bases.len(), self.confidence_at(&site.range));
            done = site.range.end;
        }
        self.bases.splice(..done, bases);
        self.confidences.splice(..done, confidences);
    }

    /// The stretches whose confidence is less than this.
    fn below(&self, least: u8, within: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let mut end = within.start;
        std::iter::from_fn(move || {
            let start = end + self.confidences.get(end..within.end)?.iter().position(|&it| it < least)?;
            end = start + self.confidences[start..within.end].iter().take_while(|&&it| it < least).count();
            Some(start..end)
        })
    }

    /// The seeds whose tiles would have a base that no tile has yet, in order.
    pub fn seeds(&self, tiling: Tiling) -> Vec<Seed> {
        let (half, mut done, mut seeds) = (tiling.bases() / 2, REACH, Vec::new());
        for stretch in self.below(AMBIGUOUS, 0..self.bases.len()) {
            let first = done.max(stretch.start.saturating_sub(half));
            done = first.max(self.bases.len().saturating_sub(REACH).min(stretch.end + half));
            if first < done {
                let start = first - SEED_BASES / 2;
                let found = tiling.seeds(&self.bases[start..done + SEED_BASES / 2]);
                seeds.extend(found.into_iter().map(|seed| Seed { centre: seed.centre + start as u32, ..seed }));
            }
        }
        seeds
    }

    /// Whether a tile or a piece has every base.
    pub fn is_done(&self) -> bool {
        self.confidences.iter().all(|&it| it >= AMBIGUOUS)
    }

    /// The question of each seed.
    pub fn questions(&self, seeds: &[Seed]) -> impl Iterator<Item = Question> {
        let level = |&confidence: &u8| u8::from(confidence > 3) + u8::from(confidence > 7) + u8::from(confidence > 12);
        let levels = Vec::from_iter(self.confidences.iter().map(level));
        seeds.iter().map(move |&seed| Question::new(&self.bases, &levels, seed))
    }

    /// Lets the tiles that were found vote, and marks the bases of those as supported that the draft then equals.
    pub fn polish(&mut self, tiling: Tiling, answers: &[(Seed, Answer)]) {
        let (arm, half) = (tiling.arm, tiling.bases() / 2);
        let around = |centre: usize| centre - half..centre + half + 1;
        let mut spelt = Vec::with_capacity(answers.len() * (2 * half + 1));
        for &(seed, answer) in answers {
            match answer {
                Answer::Same => spelt.extend_from_slice(&self.bases[around(seed.centre as usize)]),
                Answer::Other(arms) => spelt.extend(tiles::spell(&self.bases, seed, arms, arm)),
            }
        }
        let tiles =
            || answers.iter().zip(spelt.chunks(2 * half + 1)).map(|(it, bases)| (it.0.centre as usize, it.1, bases));
        let aligned = Vec::from_iter(tiles().map(|(centre, answer, bases)| {
            let mut tile = match answer {
                Answer::Same => Aligned::same(around(centre), SAME_TILE_WEIGHT),
                Answer::Other(_) => Aligned::through(&self.bases, bases, [centre, half], OTHER_TILE_WEIGHT),
            };
            // Near its ends, a tile cannot tell an indel from a substitution.
            tile.range = centre.min(tile.range.start + TILE_EDGE)..centre.max(tile.range.end - TILE_EDGE);
            tile.differences.retain(|it| tile.range.start < it.range.end && it.range.start < tile.range.end);
            if tile.differences.iter().any(|it| self.confidence_at(&it.range) >= SURE) {
                tile.weight = FOREIGN_TILE_WEIGHT;
            }
            tile
        }));
        let sites = tally(self.bases.len(), &aligned).1;
        let wins = |site: &&Site| {
            let (confidence, is_indel) = (self.confidence_at(&site.range), site.rival.len() != site.range.len());
            // With half of the reads, many gaps have only one. Otherwise such a base is more often true, and in a hole of the tiles.
            let sure_of_base = if tiling.keeps_alleles && site.for_draft == 0 { SURE } else { SURE_OF_BASE };
            confidence < if is_indel { SURE_OF_LENGTH } else { sure_of_base }
                && site.for_rival > site.for_draft + u16::from(confidence)
                && self.may_edit(site)
        };
        let edits = Vec::from_iter(sites.iter().filter(wins));
        for site in edits.iter().filter(|site| site.rival.len() == site.range.len()) {
            self.confidences[site.range.clone()].iter_mut().for_each(|it| *it = (SURE_OF_BASE - 1).min(*it));
        }
        self.apply(&edits);

        let (mut edits, mut shift) = (edits.iter().peekable(), 0);
        for (centre, _, bases) in tiles() {
            while let Some(site) = edits.next_if(|site| site.range.start + site.range.end <= 2 * centre) {
                shift += site.rival.len() as isize - site.range.len() as isize;
            }
            let place = around(centre.saturating_add_signed(shift).max(half));
            if self.bases.get(place.clone()) == Some(bases) {
                for it in &mut self.confidences[place.start + TILE_EDGE..place.end - TILE_EDGE] {
                    *it = if *it < SURE_OF_BASE || *it == AMBIGUOUS { AMBIGUOUS } else { SUPPORTED };
                }
            }
        }
    }

    /// Gives what is written between the two pieces, and its bases.
    pub fn finish(&self) -> (Fill, &[u8]) {
        let (start, end) = (self.margins[0], self.bases.len() - self.margins[1]);
        let agreed = [
            common_prefix(&self.tips[0], &self.bases[start..=end + HALF_ANCHOR]),
            common_suffix(&self.tips[1], &self.bases[start - HALF_ANCHOR - 1..end]),
        ];
        let unsupported = self.below(SUPPORTED, start + agreed[0]..end - agreed[1]);
        let lower_case = unsupported.map(|it| it.start - start..it.end - start).collect();
        (
            Fill { len: end - start, tips: self.tips.each_ref().map(Vec::len), agreed, lower_case },
            &self.bases[start..end],
        )
    }
}

impl Fill {
    /// The same on the other strand, if `reverse` is set.
    pub fn reversed_if(mut self, reverse: bool) -> Self {
        if reverse {
            self.lower_case = self.lower_case.iter().rev().map(|it| self.len - it.end..self.len - it.start).collect();
            self.tips.reverse();
            self.agreed.reverse();
        }
        self
    }
}
