//! Joins open ends, and undoes joins, by the pairs that lie in two anchors, as [`thresh_rules::pairs::spans`] describes it.

use std::collections::BTreeMap;

use thresh_rules::UnitigEnd;
use thresh_rules::pairs::Inserts;
use thresh_rules::pairs::spans::Span;

use super::anchors::Anchors;
use super::consensus::Extended;
use super::joins::Layout;
use super::overlaps::{join_mutual, tip};

pub(super) fn use_spans(
    layout: &mut Layout,
    anchors: &Anchors,
    ends: &[Extended],
    inserts: &Inserts,
    mut all: Vec<(UnitigEnd, Span)>,
) {
    let (rules, at) = (&anchors.rules, |end: UnitigEnd| end.number() as usize);
    let has_spans = |end| rules.has_spans(anchors.coverage(at(end) / 2), layout.roles[at(end) / 2]);
    let joined_to = |end| layout.joins[at(end)].as_ref().map(|join| UnitigEnd::from_number(join.neighbour as u64));
    all.retain(|&(end, span)| layout.is_free(at(end)) && has_spans(end) && has_spans(span.neighbour));
    all.sort_unstable();
    all.dedup();

    let (mut found, mut undone) = (BTreeMap::new(), Vec::new());
    for of_end in all.chunk_by(|a, b| a.0 == b.0) {
        let (end, spans) = (of_end[0].0, Vec::from_iter(of_end.iter().map(|it| it.1)));
        let (own, mut overlaps, mut joins) = (tip(anchors, ends, at(end)), Vec::new(), Vec::new());
        for spans in spans.chunk_by(|a, b| a.neighbour == b.neighbour) {
            let other = tip(anchors, ends, at(spans[0].neighbour));
            if layout.is_free(at(other.end)) {
                overlaps.extend(rules.spanned_overlap(inserts, [&own, &other], spans));
            } else if let Some(next) = joined_to(other.end) {
                joins.push([other.end, next]);
            }
        }
        if !spans.iter().any(|span| layout.is_free(at(span.neighbour))) {
            undone.extend(rules.undone_join(anchors.coverage(at(end) / 2), joined_to(end.opposite()), &spans, &joins));
        }
        found.insert(end, overlaps);
    }
    join_mutual(layout, &found);
    undone.into_iter().flatten().for_each(|end| layout.joins[at(end)] = None);
}
