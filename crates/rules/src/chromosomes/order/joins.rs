//! Cuts scaffolds at their weak joins, and joins the [ends](super::ends) that prefer each other.

use std::collections::BTreeMap;

use super::layout::{Layout, Scaffold, reverse};
use super::{Pass, Way};
use crate::chromosomes::decay::{Decay, Window};
use crate::chromosomes::pieces::Tip;
use crate::ends::UnitigEnd as End;

/// An end is joined only to a partner that is nearly as good as its best.
const NEARLY_BEST: f64 = 0.9;
/// Joining is repeated at most so often within one window.
const MOST_PASSES: usize = 12;
/// A join with less than this share of the gain of a true one is reviewed. A pass makes only one such join to a short scaffold, so that
/// the next judges the other by the long one that has resulted.
const FIRM_RATIO: f64 = 0.6;
/// A review first makes the joins with this score in a narrower window, which a chromosome's other arm disturbs less.
const NARROW_SCORE: f64 = 0.15;
/// It then makes those with this one. The rivals of the rest are then mostly telomeres.
const FIRST_SCORE: f64 = 0.35;

impl Layout<'_> {
    /// Cuts all doubtful joins, and joins scaffolds of at least `least_len` for as long as that achieves much. A true join that was
    /// cut is made again.
    pub(super) fn rejoin(&mut self, width: i64, least_len: i64) {
        let (decay, typical_len, mut joins) = (&self.decay(), self.n50(), 0);
        self.cut_weak_joins(self.window(width), decay);
        // Long scaffolds go first, in narrower windows, where a weak but true join stands out from the contacts of telomeres.
        for (width, least_len) in [(width / 6, width / 2), (width * 2 / 5, width / 2), (width, least_len)] {
            for _ in 0..MOST_PASSES {
                let more =
                    self.join(Pass { window: self.window(width), decay, least_len, typical_len, audit: None }, 0.0);
                joins += more;
                if more * 200 <= joins {
                    break;
                }
            }
        }
    }

    /// Cuts long scaffolds into long ones at their weakest joins, and joins only long ones again. So two chromosomes do not stay
    /// fused through a short scaffold that has touched the telomeres of both.
    pub(super) fn review(&mut self, window: Window) {
        let (decay, least_len, mut runs) = (&self.decay(), (window.width / 2).max(1), Vec::new());
        let pass = Pass { window, decay, least_len, typical_len: self.n50(), audit: None };
        for (number, scaffold @ Scaffold { parts, starts }) in self.scaffolds.iter().enumerate() {
            let mut cuts = BTreeMap::from([(0, 0), (scaffold.len(), parts.len())]);
            for rank in self.weak_joins(number, window, decay, FIRM_RATIO) {
                if cuts.range(starts[rank] - least_len + 1..starts[rank] + least_len).next().is_none() {
                    cuts.insert(starts[rank], rank);
                }
            }
            runs.extend(Vec::from_iter(cuts.into_values()).windows(2).map(|two| parts[two[0]..two[1]].to_vec()));
        }
        self.settle(runs);
        let narrow = Pass { window: self.window(window.width / 3), ..pass };
        for (pass, least_score) in [(narrow, NARROW_SCORE), (pass, FIRST_SCORE), (pass, 0.0)] {
            self.join_all(pass, least_score);
        }
    }

    /// Makes joins with a better score than the least, for as long as there are any.
    pub(super) fn join_all(&mut self, pass: Pass, least_score: f64) {
        _ = (0..MOST_PASSES).find(|_| self.join(pass, least_score) == 0);
    }

    /// The ranks after the joins of a scaffold with less than this share of the gain of a true one, from the weakest on.
    pub(super) fn weak_joins(
        &self,
        number: usize,
        window: Window,
        decay: &Decay,
        ratio: f64,
    ) -> impl Iterator<Item = usize> + use<> {
        let (scaffold @ Scaffold { parts, starts }, strengths) =
            (&self.scaffolds[number], self.strengths(number, window));
        let rated = (1..parts.len()).map(|rank| {
            let expected = self.expected(decay, [starts[rank], scaffold.len() - starts[rank]], window);
            (strengths[rank] as f64 / expected.gain.max(1.0), rank)
        });
        let mut weak = Vec::from_iter(rated.filter(|it| it.0 < ratio));
        weak.sort_by(|one, other| one.0.total_cmp(&other.0));
        weak.into_iter().map(|it| it.1)
    }

    fn cut_weak_joins(&mut self, window: Window, decay: &Decay) {
        let mut runs = Vec::new();
        for (number, scaffold) in self.scaffolds.iter().enumerate() {
            let strengths = self.strengths(number, window);
            let is_weak = |rank: usize| {
                let sides = [scaffold.starts[rank], scaffold.len() - scaffold.starts[rank]];
                let shorter = sides[0].min(sides[1]);
                // Between long sides, a join that is merely doubtful is cut too, so that it has to compete with others.
                let caution = if shorter > window.width { 2.0 } else { 0.75 };
                let tips = [self.tips_of(scaffold.parts[rank - 1])[1], self.tips_of(scaffold.parts[rank])[0]];
                tips == [Tip::Telomere; 2]
                    || shorter > self.nearest() as i64
                        && (strengths[rank] as f64) < caution * self.expected(decay, sides, window).least()
            };
            let mut first = 0;
            for rank in (1..scaffold.parts.len()).filter(|&rank| is_weak(rank)).chain([scaffold.parts.len()]) {
                runs.push(scaffold.parts[std::mem::replace(&mut first, rank)..rank].to_vec());
            }
        }
        self.settle(runs);
    }

    /// Makes joins with a better score than the least, and gives their number.
    fn join(&mut self, pass: Pass, least_score: f64) -> usize {
        let (mut candidates, best) = self.candidates(pass);
        candidates.sort_unstable_by(|one, other| other.score.total_cmp(&one.score).then(one.ends.cmp(&other.ends)));
        let all_ends = || (0..self.scaffolds.len() as u64).flat_map(End::both);
        let index = |end: End| end.number() as usize;
        // Each open end knows the other end of its chain, so that no circle is closed.
        let (mut partners, mut far_ends) = (vec![None; best.len()], Vec::from_iter(all_ends().map(End::opposite)));
        for Way { score, ends: ends @ [one, other] } in candidates.into_iter().take_while(|it| it.score > least_score) {
            let is_free = |&end: &End| partners[index(end)].is_none() && score >= NEARLY_BEST * best[index(end)];
            let is_bridge = |(end, len): (End, i64)| {
                score < FIRM_RATIO && len < 2 * pass.window.width && partners[index(end.opposite())].is_some()
            };
            if ends.iter().all(is_free)
                && !ends.into_iter().zip(self.lens_of(ends)).any(is_bridge)
                && far_ends[index(one)] != other
            {
                let [first, last] = ends.map(|end| far_ends[index(end)]);
                (partners[index(one)], partners[index(other)]) = (Some(other), Some(one));
                (far_ends[index(first)], far_ends[index(last)]) = (last, first);
            }
        }
        let firsts = Vec::from_iter(all_ends().filter(|&it| partners[index(it)].is_none() && it < far_ends[index(it)]));
        let (mut old, chains) = (std::mem::take(&mut self.scaffolds), firsts.len());
        self.settle(firsts.into_iter().map(|first| {
            let mut chain = Vec::new();
            for entry in std::iter::successors(Some(first), |entry| partners[index(entry.opposite())]) {
                let parts = &mut old[entry.unitig() as usize].parts;
                if entry.is_last() {
                    reverse(parts);
                }
                chain.append(parts);
            }
            chain
        }));
        old.len() - chains
    }
}
