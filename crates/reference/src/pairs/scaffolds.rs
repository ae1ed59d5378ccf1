//! Orders the sorted contigs into scaffolds, as [`thresh_rules::pairs::scaffolds`] describes it.

use std::collections::BTreeMap;

use thresh_rules::UnitigEnd;
use thresh_rules::format::Visit;
use thresh_rules::pairs::mate_pairs::{MateLibrary, NoMatePairs};
use thresh_rules::pairs::scaffolds::{ContigReach, Gap, Reach, ScaffoldRules, Span, span_key};
use thresh_rules::pairs::{Library, PairRules};

use super::{mate_pairs, reverse_complement};
use crate::contigs::{Contig, Sequences, locations};
use crate::reads::Reads;

/// The sequences with their scaffolds, and what was measured of each library of mate pairs.
pub type Scaffolded = (Sequences, Vec<Result<MateLibrary, NoMatePairs>>);

/// Adds the scaffolds. `reaches` gives those of the ordinary pairs, which have this `library`.
pub(super) fn add(
    mut sequences: Sequences,
    rules: &PairRules,
    library: Option<&Library>,
    reaches: impl FnOnce(&ScaffoldRules) -> Vec<[Reach; 2]>,
    reads: &Reads,
) -> Scaffolded {
    let (libraries, mut spans) = mate_pairs::spans(&sequences.contigs, rules, reads);
    let rules = ScaffoldRules::new(rules, library, libraries.iter().map(|library| library.as_ref().ok()));
    spans.extend(ordinary_spans(&sequences, &rules, &reaches(&rules)));
    let mut scaffolds = spell(&sequences.contigs, &gaps(&rules, 0, &spans));
    for pass in 1..rules.passes() {
        sequences = sequences.with_scaffolds(scaffolds);
        let parts = sequences.scaffolds.as_ref().expect("they have just been added");
        scaffolds = spell(parts, &gaps(&rules, pass, &in_scaffolds(&rules, parts, &spans)));
        for scaffold in &mut scaffolds {
            let contigs = |&outer: &Visit| parts[outer.unitig as usize].visits.iter().map(move |it| it.within(outer));
            scaffold.visits = scaffold.visits.iter().flat_map(contigs).collect();
            scaffold.visits.sort_by_key(|visit| visit.start);
        }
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

/// Gives the scaffolds in no particular order. Their visits name the parts that were given.
fn spell(contigs: &[Contig], gaps: &BTreeMap<UnitigEnd, Gap>) -> Vec<Contig> {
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
fn gaps(rules: &ScaffoldRules, pass: usize, spans: &[Span]) -> BTreeMap<UnitigEnd, Gap> {
    let mut spans: Vec<_> = spans.iter().flat_map(|&[one, other]| [[one, other], [other, one]]).collect();
    spans.sort_unstable_by_key(span_key);
    let by_end = spans.chunk_by(|a, b| a[0].end == b[0].end);
    let chosen: BTreeMap<_, _> = by_end.filter_map(|it| Some((it[0][0].end, rules.judge(pass, it)?))).collect();
    let is_mutual = |(end, gap): &(UnitigEnd, Gap)| chosen.get(&gap.neighbour).is_some_and(|it| it.neighbour == *end);
    chosen.clone().into_iter().filter(is_mutual).collect()
}
