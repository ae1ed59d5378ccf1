//! Cuts contigs where too few contacts span them.
//!
//! The contacts that span a place are counted in *bands* of distance, each four times as far as the one before. They are compared with what
//! the ends on both sides lead one to expect at those distances, by the rates of the whole genome. A repeat in which no read is placed
//! leads one to expect none, so a misjoin at one shows in the first band that reaches over it. No band depends on the depth.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Position;
use super::outline::Outline;
use super::pieces::{Depth, Piece, Tip};
use super::profile::{BIN, Profile};

/// Rates are measured in classes, one for each doubling of the distance in bins. These are the classes of each band.
const BANDS: [Range<usize>; 5] = [0..4, 4..6, 6..8, 8..10, 10..12];
const CLASSES: usize = BANDS[BANDS.len() - 1].end;
/// A place is cut if a band has less than this share of the expected contacts, on top of this share of what it would have if all
/// contacts were random.
const WEAK: [f64; 2] = [0.15, 0.7];
/// The border of two compartments may have as few. So the cut is [doubted](Tip::Doubted) unless the band, alone or with the next, has less than these shares,
/// even if its contacts were so many standard deviations more.
const SURE: [f64; 2] = [0.12, 0.5];
const DEVIATIONS: f64 = 2.0;
/// That takes so many expected contacts.
const LEAST_SURE: f64 = 16.0;
/// Unless twice those deviations would do, the next band must have no more than these shares. Or the few contacts were a matter of chance.
const NEXT: [f64; 2] = [0.3, 0.7];
/// A doubted cut leaves the usual ends of so many bases on either side. A shorter piece might not find its way back.
const SHORTEST_DOUBTED_BASES: u64 = 15_000;
/// A band is judged only if so many contacts are expected. A near one needs more, since it judges more places by chance.
const LEAST_EXPECTED: [f64; BANDS.len()] = [20.0, 12.0, 6.0, 6.0, 6.0];
/// They must also be so many times those by chance.
const EXPECTED_OVER_CHANCE: f64 = 2.0;
/// A cut moves to a run of N if no more than the usual ends of so many bases lie between them.
const TO_GAP_BASES: u64 = 10_000;

/// For each class of distances within some contigs, its contacts, and its pairs of ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rates([(u64, u128); CLASSES]);

impl Rates {
    /// Adds up those of two sets of contigs.
    pub fn merge(self, other: Self) -> Self {
        Self(std::array::from_fn(|class| (self.0[class].0 + other.0[class].0, self.0[class].1 + other.0[class].1)))
    }
}

/// The contacts of one band that span a place, those that are expected, and those that it would have if all were random.
struct Spanning {
    found: f64,
    expected: f64,
    by_chance: f64,
}

impl Spanning {
    fn is_sure(&self, deviations: f64) -> bool {
        self.expected >= LEAST_SURE.max(EXPECTED_OVER_CHANCE * self.by_chance)
            && self.found + deviations * (self.found + 1.0).sqrt() < self.limit(SURE)
    }

    fn limit(&self, [share, of_chance]: [f64; 2]) -> f64 {
        share * self.expected + of_chance * self.by_chance
    }
}

/// The contacts within one contig. With its profile, it takes 28 bytes for each kilobase.
#[derive(Serialize, Deserialize)]
pub struct Spans {
    /// Its ends.
    pub profile: Profile,
    /// For each band, how many more of its contacts span the end of each bin than its start.
    changes: Vec<[i32; BANDS.len()]>,
}

impl Spans {
    /// It has no contact yet.
    pub fn new(profile: Profile) -> Self {
        Self { changes: vec![Default::default(); profile.bins()], profile }
    }

    /// Takes a contact that has one end `here` in this contig. One that has both in it must be given both ways round.
    #[inline]
    pub fn add(&mut self, [here, there]: [Position; 2], rates: &mut Rates) {
        if (here..self.profile.outline.bases.end).contains(&there)
            && let [Some(left), Some(right)] = [here, there].map(|it| self.profile.counted_bin(it))
            && let Some(class) = (right - left).checked_ilog2().map(|it| it as usize)
            && let Some(band) = BANDS.iter().position(|band| band.contains(&class))
        {
            rates.0[class].0 += 1;
            self.changes[left][band] += 1;
            self.changes[right][band] -= 1;
        }
    }

    /// Adds its pairs of ends to the rates. That is done once.
    pub fn add_pairs(&self, rates: &mut Rates) {
        for (bin, class) in (0..self.changes.len()).flat_map(|bin| (0..CLASSES).map(move |class| (bin, class))) {
            rates.0[class].1 += self.pairs(bin, class)[1];
        }
    }

    /// The pairs of ends in a class of which one is in a bin, and the other before it or after it.
    #[inline]
    fn pairs(&self, bin: usize, class: usize) -> [u128; 2] {
        let (near, far) = (1 << class, 2 << class);
        let others = [(bin + 1).saturating_sub(far)..(bin + 1).saturating_sub(near), bin + near..bin + far];
        others.map(|bins| u128::from(self.profile.ends_in(bin..bin + 1)) * u128::from(self.profile.ends_in(bins)))
    }

    /// What spans the start of each bin in a band. Nothing does in the one after the last.
    fn band(&self, band: usize, usual: &Rates, depth: Depth) -> impl Iterator<Item = Spanning> {
        let rates = usual.0.map(|(contacts, pairs)| contacts as f64 / pairs.max(1) as f64);
        let (mut found, mut pairs) = (0, [0; CLASSES]);
        self.changes.iter().enumerate().map(move |(bin, changes)| {
            let mut spanning = Spanning { found: f64::from(found), expected: 0.0, by_chance: 0.0 };
            for class in BANDS.get(band).cloned().unwrap_or_default() {
                spanning.expected += rates[class] * pairs[class] as f64;
                spanning.by_chance += pairs[class] as f64 / depth.ends as f64;
                let [ended, begun] = self.pairs(bin, class);
                pairs[class] = pairs[class] + begun - ended;
            }
            found += changes.get(band).unwrap_or(&0);
            spanning
        })
    }

    /// The bins whose starts too few contacts of a band span, from the weakest on. Each comes with whether that is sure.
    fn weak_bins(&self, band: usize, usual: &Rates, depth: Depth) -> impl Iterator<Item = (usize, bool)> {
        let bands = self.band(band, usual, depth).zip(self.band(band + 1, usual, depth));
        let mut weak = Vec::from_iter(bands.enumerate().filter_map(|(bin, (own, next))| {
            let both = Spanning {
                found: own.found + next.found,
                expected: own.expected + next.expected,
                by_chance: own.by_chance + next.by_chance,
            };
            let is_judged = own.expected >= LEAST_EXPECTED[band].max(EXPECTED_OVER_CHANCE * own.by_chance);
            let is_sure = [&own, &both].iter().any(|it| it.is_sure(DEVIATIONS));
            let is_confirmed = next.found <= next.limit(NEXT) + 1.0 || own.is_sure(2.0 * DEVIATIONS);
            // With few contacts, too few might be left to undo a doubted cut.
            let is_weak = own.found < own.limit(WEAK) && (is_sure || is_judged && depth.is_ample());
            let judged = if both.is_sure(DEVIATIONS) { both } else { own };
            (is_weak && is_confirmed).then(|| ((judged.found + 1.0) / judged.expected, bin, is_sure))
        }));
        weak.sort_unstable_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)));
        weak.into_iter().map(|it| (it.1, it.2))
    }

    /// The pieces of the contig, whose first stretched position is given. `usual` has the rates of all contigs.
    pub fn pieces(&self, first_end: u64, usual: &Rates, depth: Depth) -> Vec<Piece> {
        let (profile, mut cuts) = (&self.profile, BTreeMap::<u64, (Position, bool)>::new());
        let shortest = depth.ends_in(SHORTEST_DOUBTED_BASES);
        for (band, classes) in BANDS.iter().enumerate() {
            // The places around a misjoin are weak too, and so are all in its repeat.
            let apart = depth.ends_in((BIN << classes.end) / 4).max(1);
            for (bin, is_sure) in self.weak_bins(band, usual, depth) {
                let before = profile.ends_in(0..bin);
                let apart = if is_sure { apart } else { apart.max(shortest) };
                let near = cuts.range_mut(before.saturating_sub(apart)..before + apart);
                match near.min_by_key(|it| it.0.abs_diff(before)) {
                    Some((_, (_, was_sure))) => *was_sure |= is_sure,
                    None if !is_sure && before.min(profile.ends() - before) < shortest => {}
                    None => _ = cuts.insert(before, (profile.outline.bases.start + bin as u64 * BIN, is_sure)),
                }
            }
        }
        let Outline { bases: Range { start, end }, telomeres, .. } = profile.outline;
        let inner = cuts.into_values().map(|(cut, is_sure)| {
            let gap = self.gap_near(cut, depth).unwrap_or(cut..cut);
            (gap, if is_sure { Tip::Open } else { Tip::Doubted(cut) })
        });
        let [first, last] = telomeres.map(|is_telomere| if is_telomere { Tip::Telomere } else { Tip::Open });
        let mut bounds = Vec::from_iter([(start..start, first)].into_iter().chain(inner).chain([(end..end, last)]));
        bounds.sort_by_key(|it| it.0.start);
        bounds.dedup_by_key(|it| it.0.start);
        let piece = |[(before, first), (after, last)]: &[(Range<Position>, Tip); 2]| Piece {
            bases: before.end..after.end,
            gap: after.end - after.start,
            ends: first_end + profile.stretch(before.end)..first_end + profile.stretch(after.end),
            tips: [*first, *last],
        };
        bounds.array_windows().map(piece).collect()
    }

    /// The inner run of N that is nearest to a cut, if that is near enough.
    fn gap_near(&self, cut: Position, depth: Depth) -> Option<Range<Position>> {
        let (profile, Range { start, end }, gaps) =
            (&self.profile, self.profile.outline.bases.clone(), &self.profile.outline.gaps);
        let next = gaps.partition_point(|gap| gap.end < cut);
        let inner = gaps[next.saturating_sub(1)..].iter().take(2).filter(|gap| start < gap.start && gap.end < end);
        let (edge, gap) = inner.map(|gap| (cut.clamp(gap.start, gap.end), gap)).min_by_key(|it| it.0.abs_diff(cut))?;
        (profile.stretch(edge).abs_diff(profile.stretch(cut)) <= depth.ends_in(TO_GAP_BASES)).then(|| gap.clone())
    }
}
