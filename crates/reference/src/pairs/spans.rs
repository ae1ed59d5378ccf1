//! Joins open ends, and undoes joins, by the pairs that lie in two anchors, as [`thresh_rules::pairs::spans`] describes it.

use std::collections::{BTreeMap, BTreeSet};

use thresh_rules::UnitigEnd;
use thresh_rules::pairs::Inserts;
use thresh_rules::pairs::spans::{Lead, Span, SpannedJoin};

use super::anchors::Anchors;
use super::consensus::Extended;
use super::joins::Layout;
use super::overlaps::{join_mutual, tip};

pub(super) fn use_spans(
    layout: &mut Layout,
    anchors: &Anchors,
    ends: &[Extended],
    inserts: &Inserts,
    all: Vec<(UnitigEnd, Span)>,
) {
    let (rules, at) = (&anchors.rules, |end: UnitigEnd| end.number() as usize);
    let has_spans = |end| rules.has_spans(anchors.coverage(at(end) / 2), layout.roles[at(end) / 2]);
    let joined_to = |end| layout.joins[at(end)].as_ref().map(|join| UnitigEnd::from_number(join.neighbour as u64));
    let mut leads = BTreeMap::new();
    let all_ends = (0..ends.len() as u64).map(UnitigEnd::from_number);
    for open in all_ends.filter(|&end| layout.is_free(at(end)) && has_spans(end)) {
        let (anchor, join) = (anchors.coverage(at(open) / 2), layout.joins[at(open.opposite())].as_ref());
        leads.insert(open, Lead { open, distance: 0 });
        leads.extend(
            joined_to(open.opposite()).zip(join.and_then(|it| rules.lead_behind(inserts, open, anchor, it.gap))),
        );
    }
    let lead = |end, span| leads.get(&end).copied().filter(|&lead| rules.takes_span(inserts, lead, span));
    let moved = |(end, span): (UnitigEnd, Span)| {
        let (own, other) = (lead(end, span)?, span.neighbour);
        let seen = span.turned(own);
        Some((own.open, seen.turned(lead(other, seen).unwrap_or(Lead { open: other, distance: 0 }))))
    };
    let all = all.into_iter().filter(|&(end, span)| has_spans(end) && has_spans(span.neighbour));
    let all = Vec::from_iter(BTreeSet::from_iter(all.filter_map(moved)));

    let (mut found, mut undone) = (BTreeMap::new(), Vec::new());
    for of_end in all.chunk_by(|a, b| a.0 == b.0) {
        let (end, spans) = (of_end[0].0, Vec::from_iter(of_end.iter().map(|it| it.1)));
        let (own, mut overlaps, mut open, mut joins) =
            (tip(anchors, ends, at(end)), Vec::new(), Vec::new(), Vec::new());
        for spans in spans.chunk_by(|a, b| a.neighbour == b.neighbour) {
            let other = tip(anchors, ends, at(spans[0].neighbour));
            if layout.is_free(at(other.end)) {
                overlaps.extend(rules.spanned_overlap(inserts, [&own, &other], spans));
                open.push(other.end);
            } else if let Some(next) = joined_to(other.end) {
                let is_short = rules.is_short(anchors.coverage(at(other.end) / 2));
                let has_hits = !ends[at(other.end)].path.is_empty();
                joins.push(SpannedJoin { ends: [other.end, next], is_short, has_hits });
            }
        }
        if overlaps.is_empty() {
            let own = (anchors.coverage(at(end) / 2), joined_to(end.opposite()));
            undone.extend(rules.undone_join(own, &spans, &open, &joins));
        }
        found.insert(end, overlaps);
    }
    join_mutual(layout, &found);
    undone.into_iter().flatten().for_each(|end| layout.joins[at(end)] = None);
}
