//! Orders the sorted contigs into scaffolds, as [`thresh_rules::pairs::scaffolds`] describes it.

use std::collections::BTreeMap;

use thresh_rules::UnitigEnd;
use thresh_rules::format::Visit;
use thresh_rules::pairs::scaffolds::{Gap, Reach, ScaffoldRules, Span};

use super::reverse_complement;
use crate::contigs::{Contig, Sequences};

/// Gives the scaffolds in no particular order. Their visits name contigs.
pub(super) fn scaffolds(sequences: &Sequences, rules: &ScaffoldRules, pairs: &[[Reach; 2]]) -> Vec<Contig> {
    let (contigs, gaps) = (&sequences.contigs, gaps(sequences, rules, pairs));
    let (mut scaffolds, mut is_spelt) = (Vec::new(), vec![false; contigs.len()]);
    let ends = || (0..contigs.len() as u64).flat_map(UnitigEnd::both);
    // What no walk from an open end reaches is a circle.
    for first in ends().filter(|end| !gaps.contains_key(end)).chain(ends()) {
        let (mut scaffold, mut next) = (Contig::default(), Some(Gap { neighbour: first, len: 0 }));
        while let Some(Gap { neighbour: entry, len }) = next.filter(|gap| !is_spelt[gap.neighbour.unitig() as usize]) {
            let (unitig, is_reversed, start) = (entry.unitig(), entry.is_last(), scaffold.bases.len() + len);
            let bases = &contigs[unitig as usize].bases;
            scaffold.bases.resize(start, 0);
            scaffold.bases.extend(if is_reversed { reverse_complement(bases) } else { bases.clone() });
            scaffold.visits.push(Visit { start, len: bases.len(), unitig, is_reversed });
            is_spelt[unitig as usize] = true;
            next = gaps.get(&entry.opposite()).copied();
        }
        scaffolds.extend((!scaffold.visits.is_empty()).then_some(scaffold));
    }
    scaffolds
}

/// The gap after each end that is joined.
fn gaps(sequences: &Sequences, rules: &ScaffoldRules, pairs: &[[Reach; 2]]) -> BTreeMap<UnitigEnd, Gap> {
    let locations = sequences.locations();
    let in_contig = |reach: Reach| {
        let location = *locations.get(&reach.end.unitig())?;
        let contig = &sequences.contigs[location.contig as usize];
        rules.in_contig(reach, location).filter(|_| rules.is_joinable(contig.bases.len(), contig.total_count))
    };
    let spans = pairs.iter().filter_map(|&[one, other]| Some(Span::both(in_contig(one)?, in_contig(other)?)));
    let mut spans: Vec<_> = spans.flatten().collect();
    spans.sort_unstable();
    let by_end = spans.chunk_by(|a, b| a.ends[0] == b.ends[0]);
    let chosen: BTreeMap<_, _> = by_end.filter_map(|spans| Some((spans[0].ends[0], rules.judge(spans)?))).collect();
    let is_mutual = |(end, gap): &(UnitigEnd, Gap)| chosen.get(&gap.neighbour).is_some_and(|it| it.neighbour == *end);
    chosen.clone().into_iter().filter(is_mutual).collect()
}
