//! Judges a join by its *flanks*: what lies on either side of it, but for the stretch next to it.
//!
//! A collapsed duplication touches the neighbours of both its copies, and can join them as firmly as a true join does. But those do not touch
//! each other. An array, on the other hand, weakens the contacts between the flanks of a true join less than those across it.

use foldhash::HashMap;

use super::Pass;
use super::background::{Background, Reach};
use super::layout::Layout;
use crate::chromosomes::decay::Decay;
use crate::ends::UnitigEnd as End;

/// A flank begins about so many bases from the join, or after one part in so many of its scaffold.
const SKIPPED_BASES: u64 = 60_000;
const SKIPPED_PARTS: i64 = 4;
/// A join is loose if its flanks have less than this share of the usual contacts, up to so many times that distance or so many ends.
const LOOSE_RATIO: f64 = 0.6;
const LOOSE_REACH: i64 = 5;
const LOOSE_REACH_ENDS: f64 = 3000.0;
/// That is tried with flanks that begin so many times as far out, since a collapsed duplication has the ends of both its copies.
const LOOSE_SCALES: [i64; 2] = [1, 3];
/// Within none of these distances do two telomeres touch so many times as often as by chance. Within the least, they do not have
/// this share of the contacts of a true join either. Contacts count as so many standard deviations fewer for that.
const CLOSE_BASES: [u64; 3] = [30_000, 90_000, 270_000];
const BEYOND_TELOMERES: f64 = 9.0;
const CLOSEST_SHARE: f64 = 0.2;
const CLOSE_DEVIATIONS: f64 = 1.5;
/// Two zones count only if a true join would give them so many times their background.
const TELLING_RATIO: f64 = 1.5;
/// Flanks touch clearly if their contacts exceed the background by this share of what a true join would add, by this share of that
/// background, and by so many standard deviations.
const LEAST_SHARE: f64 = 0.2;
const OVER_BACKGROUND: f64 = 0.6;
const DEVIATIONS: f64 = 2.0;
/// They also touch strongly if their contacts are so many times the background, even if they were that many deviations fewer. Two
/// chromosomes have reached 1.7 where both flanks are of one compartment.
const STRONG_RATIO: f64 = 1.85;
/// They touch faintly if the share of the background and the deviations are these.
const FAINTLY_OVER_BACKGROUND: f64 = 0.3;
const FAINT_DEVIATIONS: f64 = 1.3;
/// Without the first zones of either, they must not surely have less than this share.
const REFUTING_SHARE: f64 = 0.3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Touch {
    No,
    /// As across the border of two compartments, or by chance.
    Faint,
    Clear,
    /// That alone shows a join, even across an array that hardly any contact near it spans.
    Strong,
}

/// The flanks that the ends of the scaffolds would have.
pub(super) struct Flanks<'a> {
    layout: &'a Layout<'a>,
    background: &'a Background,
    decay: &'a Decay,
    /// They end so far from the join.
    farthest: i64,
    known: HashMap<End, Flank>,
}

/// It is divided into zones, each of which is twice as wide as the one before.
struct Flank {
    /// The distances from the join at which the zones begin, and that at which the last ends.
    bounds: Vec<i64>,
    reaches: Vec<Reach>,
    /// The contacts with each later scaffold, by their zone and their place there.
    contacts: HashMap<u32, Vec<(usize, i64)>>,
}

impl Layout<'_> {
    fn skipped(&self) -> i64 {
        self.setting.depth.ends_in(SKIPPED_BASES).max(1) as i64
    }

    pub(super) fn flanks<'a>(&'a self, background: &'a Background, pass: Pass<'a>) -> Flanks<'a> {
        let mut farthest = 4 * self.skipped();
        while 4 * farthest < pass.typical_len && self.stands_out(pass.decay, 2 * farthest) {
            farthest *= 2;
        }
        Flanks { layout: self, background, decay: pass.decay, farthest, known: HashMap::default() }
    }

    /// Whether what lies next to a join touches more than two telomeres can. Their contacts grow no denser towards their ends.
    pub(super) fn outdoes_telomeres(&self, ends: [End; 2], decay: &Decay) -> bool {
        let (lens, widths) = (self.lens_of(ends), CLOSE_BASES.map(|it| self.setting.depth.ends_in(it) as i64));
        let depth = |side: usize, place: i64| if ends[side].is_last() { lens[side] - place } else { place };
        widths.into_iter().any(|width| {
            let places = if ends[0].is_last() { lens[0] - width..lens[0] } else { 0..width };
            let across = self
                .contacts_within(ends[0].unitig() as usize, places)
                .filter(|it| u64::from(it.1.scaffold) == ends[1].unitig());
            let found = across.filter(|it| depth(0, it.0) + depth(1, it.2) < width).count() as f64;
            let of_join = if width == widths[0] { CLOSEST_SHARE * decay.contacts_within(width) } else { f64::MAX };
            let of_telomeres = BEYOND_TELOMERES * self.chance() * (width as f64).powi(2) / 2.0;
            found - CLOSE_DEVIATIONS * (found + 1.0).sqrt() > of_join.min(of_telomeres)
        })
    }

    /// The ranks after the loose joins of a scaffold, from the loosest on.
    pub(super) fn loose_joins(&self, number: usize, decay: &Decay) -> impl Iterator<Item = usize> + use<> {
        let rated = LOOSE_SCALES.into_iter().flat_map(|it| self.rate_flanks(number, decay, it * self.skipped()));
        let mut loose = Vec::from_iter(rated.filter(|it| it.0 < LOOSE_RATIO));
        loose.sort_by(|one, other| one.0.total_cmp(&other.0));
        loose.into_iter().map(|it| it.1)
    }

    /// The rank after each inner join, with the contacts between its flanks as a share of the usual ones.
    fn rate_flanks(&self, number: usize, decay: &Decay, skipped: i64) -> impl Iterator<Item = (f64, usize)> {
        let (starts, len) = (&self.scaffolds[number].starts, self.scaffolds[number].len());
        let farthest = (LOOSE_REACH * skipped).max((LOOSE_REACH_ENDS / self.setting.sampled) as i64);
        let mut spanning = vec![0; starts.len() + 1];
        for (here, other, there) in self.contacts_within(number, 0..len) {
            let (first, last) = ((here + skipped).max(there - farthest), (there - skipped).min(here + farthest));
            if other.scaffold as usize == number && first < last {
                spanning[starts.partition_point(|&it| it < first)] += 1;
                spanning[starts.partition_point(|&it| it < last)] -= 1;
            }
        }
        (1..spanning.len()).for_each(|rank| spanning[rank] += spanning[rank - 1]);
        (0..starts.len()).filter(move |&it| starts[it].min(len - starts[it]) > 2 * skipped).map(move |rank| {
            let [left, right] = [starts[rank], len - starts[rank]].map(|it| it.min(farthest));
            let beyond = |one| decay.contacts_across([one, right]) - decay.contacts_across([one, skipped]);
            (f64::from(spanning[rank]) / (beyond(left) - beyond(skipped)), rank)
        })
    }
}

impl Flank {
    fn new(layout: &Layout, background: &Background, end: End, farthest: i64) -> Self {
        let (number, len) = (end.unitig() as usize, layout.scaffolds[end.unitig() as usize].len());
        let (first, last) = (layout.skipped().min(len / SKIPPED_PARTS).max(1), farthest.min(len));
        let doubled = std::iter::successors(Some(first), |it| Some(2 * it));
        let bounds = Vec::from_iter(doubled.take_while(|it| 3 * it < 2 * last).chain([last]));
        let (mut reaches, mut contacts) = (Vec::new(), HashMap::<_, Vec<_>>::default());
        for (zone, two) in bounds.windows(2).enumerate() {
            let places = if end.is_last() { len - two[1]..len - two[0] } else { two[0]..two[1] };
            reaches.push(background.reach(layout, number, places.clone()));
            let outer = layout.contacts_within(number, places).filter(|it| it.1.scaffold as usize > number);
            outer.for_each(|(_, other, there)| contacts.entry(other.scaffold).or_default().push((zone, there)));
        }
        Self { bounds, reaches, contacts }
    }

    /// The width, the middle and the reach of each.
    fn zones(&self) -> impl Iterator<Item = (f64, i64, &Reach)> {
        let zones = self.bounds.windows(2).zip(&self.reaches);
        zones.map(|(two, reach)| ((two[1] - two[0]) as f64, two[0].midpoint(two[1]), reach))
    }
}

impl Flanks<'_> {
    /// How much more those of two ends touch than those of two chromosomes would. The lesser end comes first. Their
    /// background is at least the given rate.
    pub fn touch(&mut self, ends: [End; 2], least: f64) -> Touch {
        for end in ends {
            self.known.entry(end).or_insert_with(|| Flank::new(self.layout, self.background, end, self.farthest));
        }
        let ([one, other], len) = (ends.map(|end| &self.known[&end]), self.layout.lens_of(ends)[1]);
        let mut counts = vec![vec![0.0; other.bounds.len() + 1]; one.reaches.len()];
        for &(zone, there) in one.contacts.get(&(ends[1].unitig() as u32)).into_iter().flatten() {
            let depth = if ends[1].is_last() { len - 1 - there } else { there };
            counts[zone][other.bounds.partition_point(|&it| it <= depth)] += 1.0;
        }
        // A true join may have a gap.
        let gap = one.bounds[0].min(other.bounds[0]);
        let mut tallies = [Tally::default(); 5];
        for (first, ((width, middle, reach), counts)) in one.zones().zip(counts).enumerate() {
            for (second, (zone, &count)) in other.zones().zip(&counts[1..]).enumerate() {
                let rates = [self.background.rate(reach, zone.2).max(least), self.decay.at(middle + gap + zone.1)];
                let counted =
                    tallies.iter_mut().zip([true, first > 0, second > 0, first > 1, second > 1]).filter(|it| it.1);
                counted.for_each(|(tally, _)| tally.add(count, rates.map(|rate| rate * width * zone.0)));
            }
        }
        // A long duplication reaches into the first two zones of one.
        let [all, outer @ ..] = tallies;
        if outer.iter().any(Tally::refutes_join) { Touch::No } else { all.touch() }
    }
}

/// The contacts between pairs of zones, each of which is weighted by how much it can tell.
#[derive(Clone, Copy, Default)]
struct Tally {
    found: f64,
    if_apart: f64,
    if_joined: f64,
    variance: f64,
}

impl Tally {
    /// Takes the contacts of a pair, and those that are expected without a join and with one.
    fn add(&mut self, found: f64, [apart, joined]: [f64; 2]) {
        if joined > TELLING_RATIO * apart {
            let weight = (joined - apart) / (joined + apart);
            self.found += weight * found;
            self.if_apart += weight * apart;
            self.if_joined += weight * joined;
            self.variance += weight * weight * (apart + LEAST_SHARE * (joined - apart));
        }
    }

    fn touch(&self) -> Touch {
        let excess = self.found - self.if_apart;
        let exceeds =
            |over: f64, deviations: f64| excess > (over * self.if_apart).max(deviations * self.variance.sqrt());
        if exceeds(OVER_BACKGROUND, DEVIATIONS) && excess > LEAST_SHARE * (self.if_joined - self.if_apart) {
            let least = self.found - DEVIATIONS * self.found.sqrt();
            if least > STRONG_RATIO * self.if_apart { Touch::Strong } else { Touch::Clear }
        } else if exceeds(FAINTLY_OVER_BACKGROUND, FAINT_DEVIATIONS) {
            Touch::Faint
        } else {
            Touch::No
        }
    }

    fn refutes_join(&self) -> bool {
        self.found - self.if_apart + DEVIATIONS * self.variance.sqrt()
            < REFUTING_SHARE * (self.if_joined - self.if_apart)
    }
}
