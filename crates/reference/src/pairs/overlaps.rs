//! Joins the open ends whose tips overlap, as [`thresh_rules::pairs::overlaps`] describes it.

use std::collections::BTreeMap;

use thresh_rules::UnitigEnd;
use thresh_rules::pairs::overlaps::{Overlap, TIP_CONTEXT, Tip, sole_overlap};

use super::anchors::Anchors;
use super::consensus::Extended;
use super::joins::{Join, Layout};

pub(super) fn join_overlaps(layout: &mut Layout, anchors: &Anchors, ends: &[Extended]) {
    let tip = |end: usize| {
        let (Extended { extension, path, .. }, tail) = (&ends[end], anchors.tail(end, TIP_CONTEXT));
        anchors.rules.has_tip(anchors.coverage(end / 2), extension.stop, !path.is_empty()).then(|| Tip {
            end: UnitigEnd::from_number(end as u64),
            of_anchor: tail.len(),
            bases: [&tail[..], &extension.bases].concat(),
        })
    };
    let tips = Vec::from_iter((0..ends.len()).filter(|&end| layout.is_free(end)).filter_map(tip));
    let rules = anchors.rules.for_overlaps(tips.len() as u64);
    let mut seeds = Vec::from_iter(tips.iter().flat_map(|tip| rules.seeds(tip).map(move |seed| (seed, tip))));
    seeds.sort_unstable_by_key(|it| it.0.word);

    let mut found = BTreeMap::<UnitigEnd, Vec<Overlap>>::new();
    for (end, overlap) in seeds.chunk_by(|a, b| a.0.word == b.0.word).flat_map(|seeds| rules.overlaps(seeds)) {
        found.entry(end).or_default().push(overlap);
    }
    let offer = |end| sole_overlap(found[end].iter());
    for end in found.keys() {
        if let Some(Overlap { neighbour, gap, between, .. }) = offer(end).filter(|it| offer(&it.neighbour).is_some()) {
            let join = Join { neighbour: neighbour.number() as usize, gap: *gap, between: between.clone() };
            layout.joins[end.number() as usize] = Some(join);
        }
    }
}
