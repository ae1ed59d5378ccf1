//! Cuts scaffolds at their weak joins, and joins the ends that prefer each other.

use super::layout::{Layout, reverse};
use crate::chromosomes::decay::{Decay, Window};
use crate::ends::UnitigEnd as End;

/// Two ends with fewer contacts are not joined.
const LEAST_CONTACTS: u32 = 4;
/// An end is joined only to a partner that is nearly as good as its best.
const NEARLY_BEST: f64 = 0.9;
/// Joining is repeated at most so often within one window.
const MOST_PASSES: usize = 12;

/// Two ends that may be joined, and how well their contacts fit that.
struct Candidate {
    score: f64,
    ends: [End; 2],
}

/// The gain and the number of the contacts between each end of one scaffold and each end of another.
type Between = [(i64, u32); 4];

impl Layout<'_> {
    /// Cuts all doubtful joins, and joins scaffolds of at least `least` for as long as that achieves much. A true join that was cut is made again.
    pub(super) fn rejoin(&mut self, width: i64, least: i64) {
        let (decay, mut joins) = (self.decay(), 0);
        self.cut_weak_joins(self.window(width), &decay);
        // Long scaffolds go first, in narrower windows, where a weak but true join stands out from the contacts of telomeres.
        for (width, least) in [(width / 6, width / 2), (width * 2 / 5, width / 2), (width, least)] {
            for _ in 0..MOST_PASSES {
                let more = self.join(self.window(width), least, &decay);
                joins += more;
                if more * 200 <= joins {
                    break;
                }
            }
        }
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
                shorter > self.nearest() as i64
                    && (strengths[rank] as f64) < caution * self.expected(decay, sides, window).least
            };
            let mut first = 0;
            for rank in (1..scaffold.parts.len()).filter(|&rank| is_weak(rank)).chain([scaffold.parts.len()]) {
                runs.push(scaffold.parts[std::mem::replace(&mut first, rank)..rank].to_vec());
            }
        }
        self.settle(runs);
    }

    /// Gives the number of joins.
    fn join(&mut self, window: Window, least: i64, decay: &Decay) -> usize {
        let (mut candidates, best) = self.candidates(window, least, decay);
        candidates.sort_unstable_by(|one, other| other.score.total_cmp(&one.score).then(one.ends.cmp(&other.ends)));
        let all_ends = || (0..self.scaffolds.len() as u64).flat_map(End::both);
        let index = |end: End| end.number() as usize;
        // Each open end knows the other end of its chain, so that no circle is closed.
        let (mut partners, mut far_ends) = (vec![None; best.len()], Vec::from_iter(all_ends().map(End::opposite)));
        for Candidate { score, ends: ends @ [one, other] } in candidates {
            let is_free = |&end: &End| partners[index(end)].is_none() && score >= NEARLY_BEST * best[index(end)];
            if ends.iter().all(is_free) && far_ends[index(one)] != other {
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

    /// Also gives the best score of each end.
    fn candidates(&self, window: Window, least: i64, decay: &Decay) -> (Vec<Candidate>, Vec<f64>) {
        let lens = Vec::from_iter(self.scaffolds.iter().map(|it| it.len()));
        let (mut candidates, mut best) = (Vec::new(), vec![0.0_f64; 2 * lens.len()]);
        let (mut sums, mut met) = (vec![Between::default(); lens.len()], Vec::new());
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
                if between.iter().all(|it| it.1 < LEAST_CONTACTS) {
                    continue;
                }
                let expected = self.expected(decay, [lens[own], lens[other]], window);
                let ways = [0, 1, 2, 3].map(|sides| Candidate {
                    score: score(between[sides], expected.gain),
                    ends: [End::both(own as u64)[sides / 2], End::both(other as u64)[sides % 2]],
                });
                for (score, end) in ways.iter().flat_map(|way| way.ends.map(|end| (way.score, end.number() as usize))) {
                    best[end] = best[end].max(score);
                }
                let top = ways.into_iter().max_by(|one, other| one.score.total_cmp(&other.score));
                candidates.extend(top.filter(|top| top.score * expected.gain >= expected.least));
            }
        }
        (candidates, best)
    }
}

/// The gain as a share of the expected one. It is lowered if it rests on few contacts, and hardly rises beyond three.
fn score((gain, contacts): (i64, u32), expected: f64) -> f64 {
    if contacts < LEAST_CONTACTS || expected <= 0.0 {
        return 0.0;
    }
    let ratio = gain as f64 / expected;
    ratio.min(3.0 + ratio / 100.0) * (1.0 - 1.5 / f64::from(contacts).sqrt())
}
