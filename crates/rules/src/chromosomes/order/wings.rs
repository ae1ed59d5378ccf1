//! Tells a weak join from the two telomeres of one chromosome.
//!
//! The arms of a chromosome lie side by side, so places touch that are equally far from its telomeres. Near the ends, that looks like a
//! true join across an array or a gap. But across a true join, places near one end also touch places far from the other. On a contact
//! map, those contacts are two *wings* beside the join.

use foldhash::HashMap;

use super::Pass;
use super::layout::Layout;
use crate::ends::UnitigEnd as End;

/// The wings reach through one part in so many of a typical scaffold, but at most so many windows far.
const SCAFFOLD_PARTS: i64 = 3;
const MOST_WINDOWS: i64 = 16;
/// They are so many times as long as they are wide.
const SLENDERNESS: i64 = 6;
/// They are judged only if those of a true join would have so many contacts.
const LEAST_EXPECTED: f64 = 30.0;

/// The wings that the ends of the scaffolds would have if they were joined.
#[derive(Default)]
pub(super) struct Wings {
    /// A wing has the contacts from within `width` of the join to between half of `reach` and all of it on the other side.
    width: i64,
    reach: i64,
    /// Their rate across a true join.
    rate: f64,
    /// Their number for two ends, of which the lesser comes first.
    contacts: HashMap<[End; 2], u32>,
}

impl Wings {
    /// The contacts in the wings of two ends as a share of those of a true join, unless their scaffolds are too short to tell.
    pub fn fullness(&self, ends: [End; 2], [one, other]: [i64; 2]) -> Option<f64> {
        let area =
            |near: i64, far: i64| near.min(self.width) as f64 * (far.min(self.reach) - self.reach / 2).max(0) as f64;
        let expected = self.rate * (area(one, other) + area(other, one));
        (expected >= LEAST_EXPECTED).then(|| self.contacts.get(&ends).map_or(0.0, |&it| f64::from(it) / expected))
    }
}

impl Layout<'_> {
    pub(super) fn wings(&self, Pass { window, decay, least_len, typical_len, .. }: Pass) -> Wings {
        let reach = (MOST_WINDOWS * window.width).min(typical_len / SCAFFOLD_PARTS);
        if reach < window.width {
            return Wings::default();
        }
        let rate = [3, 4, 5].map(|fifths| decay.at(reach * fifths / 5)).iter().sum::<f64>() / 3.0;
        let (width, mut contacts) = (reach / SLENDERNESS, HashMap::default());
        for (number, scaffold) in self.scaffolds.iter().enumerate().filter(|it| it.1.len() >= least_len) {
            let len = scaffold.len();
            for (end, zone) in End::both(number as u64).into_iter().zip([0..width, len - width..len]) {
                let outer = self.contacts_within(number, zone).filter(|it| it.1.scaffold as usize != number);
                for (_, spot, there) in outer {
                    let depths = [there, self.scaffolds[spot.scaffold as usize].len() - there];
                    let ends = End::both(spot.scaffold.into()).into_iter();
                    for other in ends.filter(|other| (reach / 2..reach).contains(&depths[other.side()])) {
                        *contacts.entry([end.min(other), end.max(other)]).or_default() += 1;
                    }
                }
            }
        }
        Wings { width, reach, rate, contacts }
    }
}
