//! Orders the sorted contigs into scaffolds, as [`thresh_rules::pairs::scaffolds`] describes it.

use std::collections::BTreeMap;

use thresh_rules::UnitigEnd;
use thresh_rules::format::Visit;
use thresh_rules::pairs::mate_pairs::{MateLibrary, NoMatePairs};
use thresh_rules::pairs::scaffolds::{ContigReach, Gap, Reach, ScaffoldRules, Span, span_key};
use thresh_rules::pairs::{Inserts, PairRules};

use super::mate_pairs;
use crate::contigs::{Contig, Sequences, locations};
use crate::reads::Reads;

/// The sequences with their scaffolds, and what was measured of each library of mate pairs.
pub type Scaffolded = (Sequences, Vec<Result<MateLibrary, NoMatePairs>>);

/// Adds the scaffolds. `reaches` gives those of the ordinary pairs, which have this `library`.
pub(super) fn add(
    mut sequences: Sequences,
    rules: &PairRules,
    library: Option<&Inserts>,
    reaches: impl FnOnce(&ScaffoldRules) -> Vec<[Reach; 2]>,
    reads: &Reads,
) -> Scaffolded {
    let (libraries, mut spans) = mate_pairs::spans(&sequences.contigs, rules, reads);
    let rules = ScaffoldRules::new(rules, library, libraries.iter().map(|library| library.as_ref().ok()));
    spans.extend(ordinary_spans(&sequences, &rules, &reaches(&rules)));
    let alone = |(name, contig): (u64, &Contig)| Contig {
        bases: contig.bases.clone(),
        lower_case: contig.lower_case.clone(),
        visits: vec![Visit { start: 0, len: contig.bases.len(), unitig: name, is_reversed: false }],
        ..Contig::default()
    };
    let contigs: Vec<_> = (0..).zip(&sequences.contigs).map(alone).collect();
    let mut scaffolds = spell(&rules, &contigs, &gaps(&rules, &spans));
    for _ in 1..rules.passes() {
        sequences = sequences.with_scaffolds(scaffolds);
        let parts = sequences.scaffolds.as_ref().expect("they have just been added");
        scaffolds = spell(&rules, parts, &gaps(&rules, &in_scaffolds(&rules, parts, &spans)));
    }
    (sequences.with_scaffolds(scaffolds), libraries)
}

/// Carries the spans of the contigs on to the ends of their scaffolds.
fn in_scaffolds(rules: &ScaffoldRules, scaffolds: &[Contig], spans: &[Span]) -> Vec<Span> {
    let locations = locations(scaffolds);
    let carry = |reach: ContigReach| rules.in_scaffold(reach, locations[&reach.end.unitig()]);
    let carried = spans.iter().filter_map(|&[one, other]| Some([carry(one)?, carry(other)?]));
    carried.filter(|&span| rules.is_span(span)).collect()
}

/// Joins some parts, and gives the scaffolds in no particular order. The visits of both name contigs.
fn spell(rules: &ScaffoldRules, parts: &[Contig], gaps: &BTreeMap<UnitigEnd, Gap>) -> Vec<Contig> {
    let (mut scaffolds, mut is_spelt) = (Vec::new(), vec![false; parts.len()]);
    let ends = || (0..parts.len() as u64).flat_map(UnitigEnd::both);
    // What no walk from an open end reaches is a circle.
    for first in ends().filter(|end| !gaps.contains_key(end)).chain(ends()) {
        let (mut scaffold, mut next) = (Contig::default(), Some(Gap { neighbour: first, estimate: 0 }));
        while let Some(gap) = next.filter(|gap| !is_spelt[gap.neighbour.unitig() as usize]) {
            let part = &parts[gap.neighbour.unitig() as usize];
            let part = if gap.neighbour.is_last() { part.reversed() } else { part.clone() };
            let spacing = scaffold.visits.last().map_or(0, |last| {
                let (before, after) = (&scaffold.bases[last.start..], &part.bases[..part.visits[0].len]);
                rules.spacing(gap, before.iter().rev().copied(), after.iter().copied())
            });
            let start = scaffold.bases.len().strict_add_signed(spacing);
            scaffold.bases.resize(start, 0);
            scaffold.bases.extend(part.bases);
            scaffold.lower_case.extend(part.lower_case.iter().map(|it| start + it.start..start + it.end));
            scaffold.visits.extend(part.visits.iter().map(|&visit| Visit { start: start + visit.start, ..visit }));
            is_spelt[gap.neighbour.unitig() as usize] = true;
            next = gaps.get(&gap.neighbour.opposite()).copied();
        }
        scaffolds.extend((!scaffold.visits.is_empty()).then_some(scaffold));
    }
    scaffolds
}

fn ordinary_spans(sequences: &Sequences, rules: &ScaffoldRules, pairs: &[[Reach; 2]]) -> Vec<Span> {
    let locations = locations(&sequences.contigs);
    let in_contig = |reach: Reach| {
        let location = *locations.get(&reach.end.unitig())?;
        let contig = &sequences.contigs[location.contig as usize];
        rules.in_contig(reach, location).filter(|_| rules.is_joinable(contig.bases.len(), contig.total_count))
    };
    let spans = pairs.iter().filter_map(|&[one, other]| Some([in_contig(one)?, in_contig(other)?]));
    spans.filter(|[one, other]| one.end.unitig() != other.end.unitig()).collect()
}

/// The gap after each end that is joined.
fn gaps(rules: &ScaffoldRules, spans: &[Span]) -> BTreeMap<UnitigEnd, Gap> {
    let mut spans: Vec<_> = spans.iter().flat_map(|&[one, other]| [[one, other], [other, one]]).collect();
    spans.sort_unstable_by_key(span_key);
    let by_end = spans.chunk_by(|a, b| a[0].end == b[0].end);
    let chosen: BTreeMap<_, _> = by_end.filter_map(|it| Some((it[0][0].end, rules.judge(it)?))).collect();
    let is_mutual = |(end, gap): &(UnitigEnd, Gap)| chosen.get(&gap.neighbour).is_some_and(|it| it.neighbour == *end);
    chosen.clone().into_iter().filter(is_mutual).collect()
}
