//! Rates the ends of scaffolds as partners for each other.
//!
//! A join is rated by the gain of its contacts, as a share of that of a true one. A true join across an array or a gap is weak, and
//! two telomeres may have as much. But a telomere touches all others alike, whereas the end of a broken chromosome has one partner,
//! or two. And only a true join has [wings](super::wings).

use super::layout::Layout;
use super::wings::Wings;
use super::{Expected, Pass, Way};
use crate::chromosomes::decay::Decay;
use crate::chromosomes::pieces::Tip;
use crate::ends::UnitigEnd as End;

/// Two ends with fewer contacts are not joined.
const LEAST_CONTACTS: u32 = 4;
/// A join with this share of the gain of a true one is beyond any telomeres.
const SURE_RATIO: f64 = 0.7;
/// A weaker one between long scaffolds is made if it has the usual least share on top of so many times the gain by chance, and is a
/// little better than its *rival*, which is the third best partner of either end. Its wings must not be empty.
const STRONG_OVER_CHANCE: f64 = 3.0;
const STRONG_OVER_RIVAL: f64 = 1.2;
const STRONG_WINGS: f64 = 0.3;
/// It is also made if it has this share on top of so many times the gain of its rival, and fuller wings, unless
/// contacts are few.
const WEAK_RATIO: f64 = 0.05;
const WEAK_OVER_RIVAL: f64 = 1.7;
const WEAK_WINGS: f64 = 0.4;

/// The gain and the number of the contacts between each end of one scaffold and each end of another.
type Between = [(i64, u32); 4];

impl Layout<'_> {
    /// The joins that have enough contacts, and the best score of each end.
    pub(super) fn candidates(&self, pass: Pass) -> (Vec<Way>, Vec<f64>) {
        let (pairs, wings) = (self.pairs(pass), self.wings(pass));
        let are_long = |way: &Way| self.lens_of(way.ends).iter().all(|&len| len >= pass.window.width / 2);
        let (mut best, mut highest) =
            (vec![0.0_f64; 2 * self.scaffolds.len()], vec![[0.0; 3]; 2 * self.scaffolds.len()]);
        let mut best_plain = best.clone();
        for (ways, expected) in pairs.iter().filter(|(ways, _)| are_long(&ways[0])) {
            for (score, end) in ways.iter().flat_map(|way| way.ends.map(|end| (way.score, end.number() as usize))) {
                best_plain[end] = score.max(best_plain[end]);
                highest[end][2] = (score * expected.gain / expected.by_chance).max(highest[end][2]);
                highest[end].sort_by(|one, other| other.total_cmp(one));
            }
        }
        let (mut candidates, mut judge) = (Vec::new(), pass.audit.map(|audit| audit.judge(self, &wings, pass)));
        for (ways, expected) in pairs {
            let mut judged = ways.map(|way| match are_long(&way) && way.score < SURE_RATIO {
                true => {
                    let score =
                        self.weak_score(way, expected, way.ends.map(|end| highest[end.number() as usize][2]), &wings);
                    (Way { score, ..way }, score > 0.0)
                }
                false => (way, way.score > 0.0 && way.score * expected.gain >= expected.least()),
            });
            if let Some(judge) = &mut judge {
                judged = std::array::from_fn(|at| judge(ways[at], judged[at].1));
            }
            judged = std::array::from_fn(|at| self.by_tips(ways[at], judged[at], &best_plain, pass.decay));
            for (score, end) in
                judged.iter().flat_map(|(way, _)| way.ends.map(|end| (way.score, end.number() as usize)))
            {
                best[end] = best[end].max(score);
            }
            let top = judged.into_iter().max_by(|one, other| one.0.score.total_cmp(&other.0.score));
            candidates.extend(top.filter(|it| it.1).map(|it| it.0));
        }
        (candidates, best)
    }

    /// Overrules what the contacts say of a way, if the contigs know better. It takes the best score of each end, before any deduction.
    fn by_tips(&self, way: Way, judged: (Way, bool), best_plain: &[f64], decay: &Decay) -> (Way, bool) {
        let tips @ [one, other] = way.ends.map(|end| self.tip(end));
        let is_best = way.ends.iter().all(|end| way.score >= best_plain[end.number() as usize]);
        match one {
            // A contig may also end in such an array within a chromosome, but the next one does not then begin with its other strand.
            _ if tips.contains(&Tip::Telomere)
                && (one == other || judged.0.score > 0.0 && !self.outdoes_telomeres(way.ends, decay)) =>
            {
                (Way { score: 0.0, ..way }, false)
            }
            Tip::Doubted(_) if one == other && is_best && !judged.1 => (way, true),
            _ => judged,
        }
    }

    pub(super) fn lens_of(&self, ends: [End; 2]) -> [i64; 2] {
        ends.map(|end| self.scaffolds[end.unitig() as usize].len())
    }

    /// Scores a weak join between long scaffolds by its wings too, or gives 0 if it may not be made. It takes the gain of the third
    /// best partner of each end, as a multiple of that by chance.
    fn weak_score(&self, Way { score, ends }: Way, expected: Expected, [one, other]: [f64; 2], wings: &Wings) -> f64 {
        let (gain, rival) = (score * expected.gain, one.max(other) * expected.by_chance);
        let fullness = wings.fullness(ends, self.lens_of(ends)).unwrap_or(1.0);
        let least_strong = expected.least_over(STRONG_OVER_CHANCE).max(STRONG_OVER_RIVAL * rival);
        let least_weak = WEAK_RATIO * expected.gain + WEAK_OVER_RIVAL * rival;
        let is_enough = gain >= least_strong && fullness >= STRONG_WINGS
            || gain >= least_weak && fullness >= WEAK_WINGS && one.min(other) > 0.0 && self.setting.depth.is_ample();
        if is_enough { score * fullness.min(1.0) } else { 0.0 }
    }

    /// The four ways to join each two scaffolds whose ends have some contacts.
    fn pairs(&self, Pass { window, decay, least_len: least, .. }: Pass) -> Vec<([Way; 4], Expected)> {
        let lens = Vec::from_iter(self.scaffolds.iter().map(|it| it.len()));
        let least_contacts = self.least_contacts(LEAST_CONTACTS);
        let (mut pairs, mut sums, mut met) = (Vec::new(), vec![Between::default(); lens.len()], Vec::new());
        for (own, scaffold) in self.scaffolds.iter().enumerate().filter(|it| it.1.len() >= least) {
            let is_outer =
                |rank: usize| scaffold.starts[rank].min(lens[own] - scaffold.starts[rank + 1]) < window.width;
            let outer = scaffold.parts.iter().enumerate().filter(|it| is_outer(it.0));
            for (here, spot, there) in outer.flat_map(|(_, &part)| self.contacts_of(part)) {
                let other = spot.scaffold as usize;
                if other <= own || lens[other] < least {
                    continue;
                }
                let depths = [[here, lens[own] - here], [there, lens[other] - there]];
                if depths[0][0].min(depths[0][1]) + depths[1][0].min(depths[1][1]) >= window.width {
                    continue;
                }
                if sums[other] == Between::default() {
                    met.push(other);
                }
                for (sides, sum) in sums[other].iter_mut().enumerate() {
                    let distance = depths[0][sides / 2] + depths[1][sides % 2];
                    *sum = (sum.0 + window.gain(distance), sum.1 + u32::from(distance < window.width));
                }
            }
            for (other, between) in met.drain(..).map(|other| (other, std::mem::take(&mut sums[other]))) {
                if between.iter().all(|it| it.1 < least_contacts) {
                    continue;
                }
                let expected = self.expected(decay, [lens[own], lens[other]], window);
                let ways = [0, 1, 2, 3].map(|sides| Way {
                    score: score(between[sides], expected.gain, least_contacts),
                    ends: [End::both(own as u64)[sides / 2], End::both(other as u64)[sides % 2]],
                });
                pairs.push((ways, expected));
            }
        }
        pairs
    }
}

/// The gain as a share of the expected one. It is lowered if it rests on few contacts, and hardly rises beyond three.
fn score((gain, contacts): (i64, u32), expected: f64, least_contacts: u32) -> f64 {
    if contacts < least_contacts || expected <= 0.0 {
        return 0.0;
    }
    let ratio = gain as f64 / expected;
    ratio.min(3.0 + ratio / 100.0) * (1.0 - 1.5 / f64::from(contacts).sqrt())
}
