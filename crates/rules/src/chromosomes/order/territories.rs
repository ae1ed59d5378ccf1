//! Groups long scaffolds into chromosomes, by all their contacts.
//!
//! Each chromosome has a territory in the nucleus. So two long stretches of one touch all over, even across an array or a gap, and
//! more often than those of two. That can only speak for a join: in some libraries, distant stretches touch no more than by chance.
//! Two of one compartment touch all over too, which their [background](super::background) shows.

use std::collections::BTreeMap;

use super::background::Background;
use super::layout::Layout;
use crate::chromosomes::decay::Decay;

/// Two groups are of one chromosome if their contacts exceed the background by this share of what they would without a gap.
const LEAST_SHARE: f64 = 0.4;
/// Those must also be so many times the background, even if they were so many standard deviations fewer.
const OVER_BACKGROUND: f64 = 2.5;
const DEVIATIONS: f64 = 3.0;
/// A stretch touches all others that are as far from their centromeres. So its background is at least the rate of the partner with this rank.
const RIVAL_RANK: usize = 4;

/// And one of the two must be longer than one part in so many of a typical scaffold, so that it has places at all such distances.
const LONG_PARTS: i64 = 2;
/// The group of each part.
pub(super) struct Territories(Vec<usize>);

impl Territories {
    /// Whether one has these two parts.
    pub fn have_both(&self, [one, other]: [u32; 2]) -> bool {
        self.0[one as usize] == self.0[other as usize]
    }
}

/// Groups of scaffolds, each of which is named by one of those.
struct Groups {
    lens: Vec<i64>,
    /// One of two must be longer than this, to be merged.
    long: i64,
    /// The contacts between two, of which the lesser comes first, and those that they would have if they were of two chromosomes.
    contacts: BTreeMap<[usize; 2], (u32, f64)>,
}

impl Groups {
    fn area(&self, [one, other]: [usize; 2]) -> f64 {
        self.lens[one] as f64 * self.lens[other] as f64
    }

    /// The rate of the contacts of each with other chromosomes, which is at least the usual one.
    fn backgrounds(&self, usual: f64) -> Vec<f64> {
        let mut highest = vec![[usual; RIVAL_RANK]; self.lens.len()];
        for (&groups, &(count, _)) in &self.contacts {
            let rate = (f64::from(count) - f64::from(count).sqrt()) / self.area(groups);
            for group in groups {
                highest[group][0] = rate.max(highest[group][0]);
                highest[group].sort_by(f64::total_cmp);
            }
        }
        highest.into_iter().map(|rates| rates[0]).collect()
    }

    /// Merges those that are each other's best partners. Gives the new name of each, if any has changed.
    fn merge(&mut self, decay: &Decay, background: f64) -> Option<Vec<usize>> {
        let backgrounds = self.backgrounds(background);
        let mut best = Vec::from_iter((0..self.lens.len()).map(|own| (LEAST_SHARE, own)));
        for (&groups @ [one, other], &(count, if_apart)) in &self.contacts {
            let by_chance = if_apart.max(backgrounds[one].min(backgrounds[other]) * self.area(groups));
            let least = f64::from(count) - DEVIATIONS * f64::from(count).sqrt();
            if least > OVER_BACKGROUND * by_chance && self.lens[one].max(self.lens[other]) > self.long {
                let excess = decay.contacts_across(groups.map(|it| self.lens[it])) - by_chance;
                let share = (least - by_chance) / excess.max(by_chance);
                for (own, partner) in [(one, other), (other, one)] {
                    best[own] = if share > best[own].0 { (share, partner) } else { best[own] };
                }
            }
        }
        let name = |own: usize| if best[best[own].1].1 == own { own.min(best[own].1) } else { own };
        let names = Vec::from_iter((0..best.len()).map(name));
        let merged = Vec::from_iter((0..names.len()).filter(|&own| names[own] != own));
        merged.iter().for_each(|&own| self.lens[names[own]] += self.lens[own]);
        for (groups, (count, if_apart)) in std::mem::take(&mut self.contacts) {
            let [one, other] = groups.map(|it| names[it]);
            if one != other {
                let sums = self.contacts.entry([one.min(other), one.max(other)]).or_default();
                *sums = (sums.0 + count, sums.1 + if_apart);
            }
        }
        (!merged.is_empty()).then_some(names)
    }
}

impl Layout<'_> {
    /// Each scaffold below the least length stays a group of its own.
    pub(super) fn territories(&self, least_len: i64, decay: &Decay, background: &Background) -> Territories {
        let (lens, mut contacts) = (Vec::from_iter(self.scaffolds.iter().map(|it| it.len())), BTreeMap::new());
        // The longest scaffolds of a region may be mere stretches, which have too few rivals there.
        let least_len = if self.has_most_of_genome() { least_len } else { i64::MAX };
        let long = (0..lens.len()).filter(|&it| lens[it] >= least_len);
        let reaches = BTreeMap::from_iter(long.map(|it| (it, background.reach(self, it, 0..lens[it]))));
        for (&own, reach) in &reaches {
            let if_apart = |other: usize| {
                background.rate(reach, &reaches[&other]).max(background.least) * lens[own] as f64 * lens[other] as f64
            };
            let others = self.contacts_within(own, 0..lens[own]).map(|it| it.1.scaffold as usize);
            let mut others = Vec::from_iter(others.filter(|&other| other > own && lens[other] >= least_len));
            others.sort_unstable();
            contacts.extend(
                others.chunk_by(usize::eq).map(|same| ([own, same[0]], (same.len() as u32, if_apart(same[0])))),
            );
        }
        let mut of_parts = Vec::from_iter(self.spots.iter().map(|it| it.scaffold as usize));
        let mut groups = Groups { lens, contacts, long: self.n50() / LONG_PARTS };
        while let Some(names) = groups.merge(decay, background.mean) {
            of_parts.iter_mut().for_each(|it| *it = names[*it]);
        }
        Territories(of_parts)
    }
}
