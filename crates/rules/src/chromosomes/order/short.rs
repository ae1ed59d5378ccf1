//! Gives each short part to the scaffold that its few contacts favour, or to none.
//!
//! A few contacts that lie near each other, even far apart by the measure of a join, say which chromosome a part is of. And one
//! that has been moved for the sake of three may have more in another, as a collapsed repeat or a stand-in for a missing homoeologue does.

use super::layout::{Layout, Oriented};
use crate::chromosomes::decay::{BIT, Window};

/// A part is short if it has fewer ends than this, and than so many bases usually have.
const SHORT_ENDS: f64 = 128.0;
const SHORT_BASES: u64 = 20_000;
/// It goes only into a scaffold that is so many times as long as that.
const LONG_RATIO: i64 = 8;
/// Its contacts must gain so many bits there, and so many times what they do in any other.
const LEAST_BITS: i64 = 8;
const OVER_OTHERS: i64 = 3;

impl Layout<'_> {
    pub(super) fn assign_short_parts(&mut self, window: Window) {
        let short = ((SHORT_ENDS / self.setting.sampled) as i64).min(self.setting.depth.ends_in(SHORT_BASES) as i64);
        let is_long = |scaffold: u32| self.scaffolds[scaffold as usize].len() >= LONG_RATIO * short;
        let (mut arrivals, mut alone) = (vec![Vec::new(); self.scaffolds.len()], Vec::new());
        for (own, scaffold) in (0..).zip(&self.scaffolds) {
            for (&part, bounds) in scaffold.parts.iter().zip(scaffold.starts.windows(2)) {
                let (len, stay) = (bounds[1] - bounds[0], (own, (bounds[0] + bounds[1]) / 2));
                let to = match (len < short).then(|| self.favourite(part, len, window, is_long)) {
                    Some(Some(to)) if to.0 != own => Some(to),
                    Some(None) if is_long(own) => None,
                    _ => Some(stay),
                };
                match to {
                    Some((scaffold, place)) => arrivals[scaffold as usize].push((place, part)),
                    None => alone.push(vec![part]),
                }
            }
        }
        arrivals.iter_mut().for_each(|parts| parts.sort_by_key(|it| it.0));
        self.settle(arrivals.into_iter().map(|parts| parts.into_iter().map(|it| it.1).collect()).chain(alone));
    }

    /// The far end of a contact from which the others gain most, if that is enough and far more than in any other scaffold.
    fn favourite(&self, part: Oriented, len: i64, window: Window, is_long: impl Fn(u32) -> bool) -> Option<(u32, i64)> {
        let mut targets = Vec::from_iter(self.contacts_of(part).map(|(_, spot, place)| (spot.scaffold, place)));
        targets.retain(|it| is_long(it.0));
        targets.sort_unstable();
        let mut best = Vec::from_iter(targets.chunk_by(|one, next| one.0 == next.0).filter_map(|targets| {
            let gain = |place: i64| targets.iter().map(|it| window.gain((it.1 - place).abs() + len / 2)).sum::<i64>();
            targets.iter().map(|&target| (gain(target.1) - window.gain(len / 2), target)).max()
        }));
        best.sort_unstable();
        let (gain, target) = best.pop()?;
        (gain >= (LEAST_BITS * BIT).max(OVER_OTHERS * best.pop().map_or(0, |it| it.0))).then_some(target)
    }
}
