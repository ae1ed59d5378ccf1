//! Joins chains through the repeats that they loop back to, as [`thresh_rules::pairs::loops`] describes it.

use thresh_rules::UnitigEnd;
use thresh_rules::pairs::loops::{Approach, joins_through_repeat};

use super::anchors::Anchors;
use super::bases::reverse_complement;
use super::consensus::Extended;
use super::joins::{Join, Layout};

pub(super) fn close_loops(layout: &mut Layout, anchors: &Anchors, ends: &[Extended]) {
    let approach = |open: usize| {
        let mut far_end = open ^ 1;
        while let Some(join) = &layout.joins[far_end] {
            far_end = join.neighbour ^ 1;
        }
        let (from, chain) = (UnitigEnd::from_number(open as u64), open.min(far_end) as u64);
        let as_read = anchors.graph.unitigs[open / 2].coverage(anchors.rules.k);
        anchors.rules.approach(from, [as_read, anchors.coverage(open / 2)], chain, &ends[open].path)
    };
    let mut all: Vec<_> = (0..ends.len()).filter(|&end| layout.is_free(end)).filter_map(approach).collect();
    all.sort_unstable();
    for approaches in all.chunk_by(|a, b| a.repeat.unitig() == b.repeat.unitig()) {
        let repeat = &anchors.graph.unitigs[approaches[0].repeat.unitig() as usize].bases;
        for join in joins_through_repeat(approaches, repeat.len()).into_iter().flatten() {
            let both = join.map(|at| approaches[at]);
            let [first, last] = both.map(|it| it.from.number() as usize);
            let lead = |it: Approach| &ends[it.from.number() as usize].extension.bases[..it.gap.max(0) as usize];
            let [start, cut] = both.map(|it| (-it.gap).max(0) as usize);
            let between =
                [lead(both[0]), &repeat[start..repeat.len() - cut], &reverse_complement(lead(both[1]))].concat();
            let gap = between.len() as i32;
            layout.joins[last] = Some(Join { neighbour: first, gap, between: reverse_complement(&between) });
            layout.joins[first] = Some(Join { neighbour: last, gap, between });
        }
    }
}
