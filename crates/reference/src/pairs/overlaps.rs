//! Joins the open ends whose tips overlap, as [`thresh_rules::pairs::overlaps`] describes it.

use std::collections::BTreeMap;

use thresh_rules::UnitigEnd;
use thresh_rules::pairs::overlaps::seeds;
use thresh_rules::pairs::tips::{Overlap, TIP_CONTEXT, Tip, sole_overlap};

use super::anchors::Anchors;
use super::consensus::{Extended, Extension};
use super::joins::{Join, Layout};

pub(super) fn tip(anchors: &Anchors, ends: &[Extended], end: usize) -> Tip {
    let (&Extension { ref bases, uncontested, stop }, tail) = (&ends[end].extension, anchors.tail(end, TIP_CONTEXT));
    let (end, of_anchor) = (UnitigEnd::from_number(end as u64), tail.len());
    Tip { end, bases: [&tail[..], bases].concat(), of_anchor, uncontested, stop }
}

pub(super) fn join_overlaps(layout: &mut Layout, anchors: &Anchors, ends: &[Extended]) {
    let (rules, open) = (&anchors.rules, (0..ends.len()).filter(|&end| layout.is_free(end)));
    let tips = Vec::from_iter(open.map(|end| {
        let Extended { extension, path, .. } = &ends[end];
        (tip(anchors, ends, end), rules.seeks_overlap(anchors.coverage(end / 2), extension.stop, !path.is_empty()))
    }));
    let mut seeds = Vec::from_iter(tips.iter().flat_map(|(tip, seeks)| seeds(tip, *seeks).map(move |it| (it, tip))));
    seeds.sort_unstable_by_key(|it| it.0.word);

    let mut found = BTreeMap::<UnitigEnd, Vec<Overlap>>::new();
    for (end, overlap) in seeds.chunk_by(|a, b| a.0.word == b.0.word).flat_map(|seeds| rules.overlaps(seeds)) {
        found.entry(end).or_default().push(overlap);
    }
    join_mutual(layout, &found);
}

/// Joins the ends that offer that to each other, given the overlaps that were found for each.
pub(super) fn join_mutual(layout: &mut Layout, found: &BTreeMap<UnitigEnd, Vec<Overlap>>) {
    let offer = |end| sole_overlap(found[end].iter());
    for end in found.keys() {
        if let Some(Overlap { neighbour, gap, between, .. }) = offer(end).filter(|it| offer(&it.neighbour).is_some()) {
            let join = Join { neighbour: neighbour.number() as usize, gap: *gap, between: between.clone() };
            layout.joins[end.number() as usize] = Some(join);
        }
    }
}
