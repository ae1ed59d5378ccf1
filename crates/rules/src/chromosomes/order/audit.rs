//! Judges the weak and the [loose](super::flanks) joins of a [draft](super::draft) once more, one at a time in each scaffold.
//!
//! Both sides of a join are then as long as they can be, so its wings and their [territories](super::territories) say most. Cutting
//! all at once leaves short stretches, of which one may touch that of another chromosome more than its neighbour across a gap.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::background::Background;
use super::draft::Draft;
use super::flanks::Touch;
use super::layout::{Layout, Scaffold};
use super::territories::Territories;
use super::wings::Wings;
use super::{Pass, Way};
use crate::chromosomes::decay::Window;

/// So many joins of each scaffold are judged, at most. A weak one has less than this share of the gain of a true one.
const MOST_AUDITS: usize = 16;
const AUDITED_RATIO: f64 = 0.8;
/// Empty wings leave this share of a score.
const LEAST_FULLNESS: f64 = 0.1;
/// A join between two territories needs this score before the deductions. Unless contacts are few, this one after them will do.
const CLEAR_SCORE: f64 = 0.35;
const LEAST_SCORE: f64 = 0.02;
/// The ends of two long scaffolds are telomeres if both touch the tips of others so many times as often as by chance.
const TELOMERE_RATIO: f64 = 1.8;
/// A way whose flanks alone speak for it keeps this share of its score. It is made if they touch strongly, and otherwise can block another
/// if it has this score before the deductions. The figures of its ends for the tips must have a smaller product than this.
const RIVAL_SHARE: f64 = 0.1;
const RIVAL_SCORE: f64 = 0.15;
const RIVAL_TIPS: f64 = 2.0;
/// One whose flanks hardly touch keeps this share, so that it is made only if nothing else fits. Between two territories, it needs
/// this score, and an end that touches tips less often than this.
const LAST_RESORT_SHARE: f64 = 0.01;
const FAINT_SCORE: f64 = 0.2;
const INNER_TIPS: f64 = 1.3;

/// What is known of the scaffolds that have just been cut.
pub(super) struct Audit {
    draft: Draft,
    background: Background,
    territories: Territories,
}

impl Audit {
    /// Gives a function that takes a way, and whether the contacts near it would allow it. That scores it anew, and says whether it
    /// may be made. Two ends that touch the tips of other chromosomes are likely telomeres, so any other way is better.
    pub fn judge<'a>(
        &'a self,
        layout: &'a Layout,
        wings: &'a Wings,
        pass: Pass<'a>,
    ) -> impl FnMut(Way, bool) -> (Way, bool) {
        let (mut to_tips, mut flanks) = (HashMap::default(), layout.flanks(&self.background, pass));
        // A region cannot measure their background.
        let trusts_flanks = layout.setting.depth.is_ample() && layout.has_most_of_genome();
        move |Way { score: plain, ends }, is_allowed| {
            let [one, other] = ends.map(|end| *to_tips.entry(end).or_insert_with(|| layout.to_tips(&self.draft, end)));
            let fullness = wings.fullness(ends, layout.lens_of(ends)).unwrap_or(1.0).clamp(LEAST_FULLNESS, 1.0);
            let score = plain * fullness / (one.max(1.0) * other.max(1.0)).powi(2);
            let parts = ends.map(|end| layout.scaffolds[end.unitig() as usize].parts[0].number);
            let is_enough = plain >= CLEAR_SCORE || score >= LEAST_SCORE && layout.setting.depth.is_ample();
            let are_long = layout.lens_of(ends).iter().all(|&len| self.draft.is_chromosome(len));
            let are_telomeres = are_long && one.min(other) > TELOMERE_RATIO;
            let (is_near, is_territory) =
                (is_allowed && is_enough && !are_telomeres, self.territories.have_both(parts));
            let may_rival = plain > 0.0 && one * other < RIVAL_TIPS;
            // The flanks of a weak join in one territory may lie across a gap, and need not touch.
            let is_gap = is_territory && plain <= CLEAR_SCORE;
            let is_asked = !is_gap && (is_near || is_territory || may_rival);
            let may_be_faint = is_near && plain > FAINT_SCORE && one.min(other) < INNER_TIPS;
            let least = || if layout.outdoes_telomeres(ends, pass.decay) { 0.0 } else { self.background.least };
            let (share, may_join) = match if is_asked { flanks.touch(ends, least()) } else { Touch::No } {
                _ if is_gap => (1.0, true),
                Touch::Clear | Touch::Strong if is_near || is_territory => (1.0, true),
                Touch::Strong if trusts_flanks => (RIVAL_SHARE, true),
                Touch::Clear | Touch::Strong if plain > RIVAL_SCORE => (RIVAL_SHARE, false),
                touch if is_territory || touch == Touch::Faint && may_be_faint => (LAST_RESORT_SHARE, true),
                _ => (0.0, false),
            };
            (Way { score: share * score, ends }, may_join && score > 0.0)
        }
    }
}

impl Layout<'_> {
    pub(super) fn audit(&mut self, window: Window) {
        let (decay, least_len, mut audited) = (&self.decay(), (window.width / 2).max(1), Vec::<(u32, u64)>::new());
        let goes_on = self.setting.goes_on;
        for round in (0..MOST_AUDITS).take_while(|_| goes_on()) {
            let draft = self.draft();
            let spots = audited.iter().map(|&(part, within)| (self.spots[part as usize], within));
            let done = BTreeSet::from_iter(spots.map(|(spot, within)| (spot.scaffold as usize, spot.at(within))));
            let (typical_len, mut runs, before) = (self.n50(), Vec::new(), audited.len());
            for (number, scaffold @ Scaffold { parts, starts }) in self.scaffolds.iter().enumerate() {
                let is_new = |&rank: &usize| {
                    let (first, end) = (starts[rank] - least_len, starts[rank] + least_len);
                    first >= 0 && end <= scaffold.len() && done.range((number, first)..(number, end)).next().is_none()
                };
                let weak = || self.weak_joins(number, window, decay, AUDITED_RATIO).find(is_new);
                let cut = self.loose_joins(number, decay).find(is_new).or_else(weak);
                // A join is remembered by a part, and the place in it that lies at the join.
                audited.extend(cut.map(|rank| {
                    let part = parts[rank].number;
                    (part, self.spots[part as usize].origin.abs_diff(starts[rank]))
                }));
                let (one, other) = parts.split_at(cut.unwrap_or(0));
                runs.extend([one.to_vec(), other.to_vec()]);
            }
            self.settle(runs);
            if round > 0 && audited.len() == before {
                return;
            }
            let background = self.background(&draft);
            let audit = Audit { territories: self.territories(least_len, decay, &background), draft, background };
            self.join_all(Pass { window, decay, least_len, typical_len, audit: Some(&audit) }, 0.0);
        }
    }
}
