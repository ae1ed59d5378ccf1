//! Brings the anchors of each chain together on one node, and spells their contig there.
//!
//! Each unitig is read back from the finished contig, at the place where it was put. The checksum of those and of the
//! unitigs that are left out must be that of the graph. So each unitig is in at most one chain, once and letter for
//! letter, and none is lost on the way.

use std::collections::BTreeSet;
use std::ops::Add;

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{ContigList, Sequence, SequenceBuf, StoredContigs, Unitig, UnitigEnd, UnitigId};
use thresh_rules::Coverage;
use thresh_rules::alternates::Origin;
use thresh_rules::format::Visit;
use thresh_rules::pairs::{PairRules, Role};
use thresh_shuffle::{Record, RecordList, Word, all_to_all};

use super::anchors::Anchor;
use super::flanks::Flanks;
use super::join::{Join, Joins, Outcome};
use crate::chains::{self, Labelled};
use crate::end_lists::EndLists;
use crate::evidence::{begins_with_tandem_repeat, extended};
use crate::setting::Setting;
use crate::totals::Figures;

/// A unitig on its way to the node that spells its chain.
struct Member<'a> {
    label: UnitigId,
    unitig: Unitig<'a>,
    sides: [Side<'a>; 2],
}

/// What follows one end of a member.
#[derive(Clone, Copy)]
struct Side<'a> {
    /// The end by which the next member is entered, if there is one.
    neighbour: Option<UnitigEnd>,
    /// The number of bases by which the two overlap.
    overlap: usize,
    /// The bases up to the next member, or else the extension that is written.
    bases: Sequence<'a>,
    /// The fork that has refused this end.
    refusal: Option<Origin>,
}

/// A side takes a word, which has the next member or the fork above the overlap or the gap, and then its bases.
impl<'a> Record<'a> for Side<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let (kind, end, distance) = match (self.neighbour, self.refusal) {
            (Some(end), _) => (1, end.number(), self.overlap as u16),
            (_, Some(Origin { end, gap })) => (2, end.number(), gap as u16),
            _ => (0, 0, 0),
        };
        ((end << 16 | u64::from(distance)) << 3 | kind << 1 | u64::from(!self.bases.is_empty())).write(out);
        if !self.bases.is_empty() {
            self.bases.write(out);
        }
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let head = u64::take(words);
        let (kind, end, distance) = (head >> 1 & 3, UnitigEnd::from_number(head >> 19), (head >> 3) as i16);
        Self {
            neighbour: (kind == 1).then_some(end),
            overlap: if kind == 1 { distance as usize } else { 0 },
            bases: if head & 1 == 1 { Sequence::take(words) } else { Sequence::take_bases(words, 0) },
            refusal: (kind == 2).then_some(Origin { end, gap: distance.into() }),
        }
    }
}

impl<'a> Record<'a> for Member<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        let Self { label, unitig: Unitig { id, sequence, total_count, .. }, sides: [first, last] } = *self;
        ((label, id, total_count, sequence), first, last).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let ((label, id, total_count, sequence), first, last) = Record::take(words);
        Self { label, unitig: Unitig { id, sequence, total_count, has_alleles: false }, sides: [first, last] }
    }
}

impl Joins<'_> {
    fn label_chains(&self, team: &Team) -> Result<Vec<RecordList>> {
        let ids = self.evidence.setting.graph.ids();
        chains::label(team, ids, |bucket| {
            let joins = self.joins[bucket].read()?;
            let neighbour = |end| Join::of(&joins, end, Outcome::Joined).map(|join| join.neighbour);
            let all = ids.of_local_bucket(bucket).map(|id| (id, UnitigEnd::both(id).map(neighbour)));
            Ok(all.filter(|&(_, neighbours)| neighbours != [None; 2]).collect())
        })
    }

    /// Closes the loops, and spells the chains and the unitigs that are written alone. Gives the contigs, the alternates and this
    /// node's figures.
    pub fn spell(mut self, team: &Team, circles: BTreeSet<UnitigId>) -> Result<([Vec<StoredContigs>; 2], Figures)> {
        let labels = self.label_chains(team)?;
        let merged = self.close_loops(team, &labels)?;
        let Setting { graph, rules, totals, .. } = self.evidence.setting;
        let flanks = rules.keeps_alleles.then(|| Flanks::send(team, graph)).transpose()?;
        // Each task frees its own cells.
        let tasks = self.evidence.buckets.into_iter().zip(self.anchors).zip(self.joins).zip(labels).enumerate();
        let layout = graph.ids().layout(team, 16 * graph.ids().total());
        let (sent, inbox) = all_to_all(team, layout, tasks.collect(), |task, outbox| {
            let (bucket, (((extensions, anchors), joins), labels)) = task;
            let (extensions, anchors, joins, labels) =
                (extensions.into_inner()?, anchors.into_inner()?, joins.into_inner()?, labels.read()?);
            let flanks = flanks.as_ref().map(|lists| lists[bucket].read()).transpose()?;
            let flanks = Flanks::new(flanks.as_ref().map_or(&[], |records| records));
            let (mut labels, mut figures) = (Labelled::read_all(&labels).peekable(), Figures::default());
            for (unitig, anchor) in graph.bucket(bucket)?.iter().zip(anchors.0) {
                let (sides, is_written) = sides_of(rules, unitig, anchor, &circles, &extensions, &joins, &flanks);
                let (checksum, label) = (unitig.sequence.checksum(), labels.next_if(|it| it.id == unitig.id));
                let own = Figures {
                    anchors: (anchor.role() != Role::NoAnchor).into(),
                    repeats: (anchor.role() == Role::Repeat).into(),
                    alleles: 0,
                    joined_ends: sides.iter().filter(|side| side.neighbour.is_some()).count() as u64,
                    in_graph: checksum,
                    accounted_for: if is_written { 0 } else { checksum },
                };
                figures = figures + own;
                if is_written {
                    let label = merged.of(label.map_or(unitig.id, |it| it.label));
                    outbox.send_by_hash(mix(label), &Member { label, unitig, sides })?;
                }
            }
            totals.joined_ends.went_in(figures.joined_ends as usize);
            Ok(figures)
        })?;

        let spelt = inbox.map(team, |bucket| {
            let mut members: Vec<Member> = bucket.records().collect();
            members.sort_unstable_by_key(|member| (member.label, member.unitig.id));
            let (contigs, alternates) = (ContigList::new(rules.k), ContigList::new(rules.k));
            let mut spelt = Spelt { contigs, alternates, joins: 0, alleles: 0 };
            let chains = members.chunk_by(|a, b| a.label == b.label);
            let accounted_for =
                chains.map(|chain| spell_chain(rules, chain, &circles, &mut spelt)).fold(0, u64::wrapping_add);
            totals.joined_ends.came_out(2 * spelt.joins);
            let figures = Figures { accounted_for, alleles: spelt.alleles, ..Figures::default() };
            Ok((spelt.contigs.store(team)?, spelt.alternates.store(team)?, figures))
        })?;
        let (contigs, alternates, read_back): (_, _, Vec<_>) = spelt.into_iter().collect();
        Ok(([contigs, alternates], sent.into_iter().chain(read_back).fold(Figures::default(), Add::add)))
    }
}

/// What follows the two ends of a unitig, and whether it is part of a contig or of an alternate.
#[inline]
fn sides_of<'a>(
    rules: &PairRules,
    unitig: Unitig,
    anchor: Anchor,
    circles: &BTreeSet<UnitigId>,
    extensions: &'a EndLists,
    joins: &'a EndLists,
    flanks: &Flanks<'a>,
) -> ([Side<'a>; 2], bool) {
    let (ends, role) = (UnitigEnd::both(unitig.id), anchor.role());
    let [(first, path_before), (last, path_after)] = ends.map(|end| extended(extensions.get(end)));
    let has_hits = path_before.hits().chain(path_after.hits()).next().is_some();
    let is_joined = ends.iter().any(|&end| Join::of(joins, end, Outcome::Joined).is_some());
    // The extensions of a circle would only go round it again.
    let has_flanks = role == Role::Anchor && (is_joined || !circles.contains(&unitig.id));
    let sides =
        [(ends[0], first), (ends[1], last)].map(|(end, extension)| match Join::of(joins, end, Outcome::Joined) {
            Some(Join { neighbour, overlap, between, .. }) => {
                Side { neighbour: Some(neighbour), overlap, bases: between, refusal: None }
            }
            None => {
                let bases = extension.first_bases(if has_flanks { extension.uncontested } else { 0 });
                let bases = flanks.of(end).filter(|it| has_flanks && it.len() > bases.len()).unwrap_or(bases);
                Side {
                    neighbour: None,
                    overlap: 0,
                    bases,
                    refusal: Join::of(joins, end, Outcome::Refused).map(Join::origin),
                }
            }
        });
    let (len, refused_ends) = (unitig.sequence.len(), sides.iter().filter(|side| side.refusal.is_some()).count());
    let is_contig = || {
        len + sides[0].bases.len() + sides[1].bases.len() >= rules.min_contig_len
            && !anchor.is_on_one_strand()
            && rules.is_written_alone(anchor.coverage(), role, [first.bases.len(), last.bases.len()], has_hits)
    };
    (sides, is_joined || rules.is_other_allele(std::iter::once(anchor.coverage()), len, refused_ends) || is_contig())
}

/// What the chains of one bucket have become.
struct Spelt {
    contigs: ContigList,
    alternates: ContigList,
    /// The number of joins that have been passed.
    joins: usize,
    /// The number of anchors in the alternates.
    alleles: u64,
}

/// Adds the contig or the alternate of one chain, whose members are in the order of their ids. Gives the checksum of those members as
/// they stand in it.
fn spell_chain(
    rules: &PairRules,
    members: &[Member],
    circles: &BTreeSet<UnitigId>,
    Spelt { contigs, alternates, joins, alleles }: &mut Spelt,
) -> u64 {
    let member = |end: UnitigEnd| {
        &members[members.binary_search_by_key(&end.unitig(), |it| it.unitig.id).expect("the chain is whole")]
    };
    let side = |end: UnitigEnd| member(end).sides[end.side()];
    let mut ends = members.iter().flat_map(|member| UnitigEnd::both(member.unitig.id));
    // A circle has no open end, and begins with its least member.
    let first_entry =
        ends.find(|&end| side(end).neighbour.is_none()).unwrap_or(UnitigEnd::both(members[0].unitig.id)[0]);

    let (mut contig, mut places) = (SequenceBuf::default(), Vec::new());
    let flank = |side: Side| if side.neighbour.is_none() { side.bases.len() } else { 0 };
    let (mut flanks, mut origins) = ([flank(side(first_entry)), 0], [side(first_entry).refusal, None]);
    contig.append(side(first_entry).bases.reversed_if(true), 0..flanks[0]);
    let (mut next, mut overlap, mut visits) = (Some(first_entry), 0, Vec::new());
    while let Some(entry) = next {
        let (is_reversed, start) = (entry.is_last(), contig.sequence().len() - overlap);
        let (sequence, after) = (member(entry).unitig.towards(entry.opposite()), side(entry.opposite()));
        // Where two anchors differ in their overlap, only the first is written, so the second cannot be read back there.
        let mismatches = contig.sequence().part(start..start + overlap).sequence().mismatches(sequence);
        // The contig may differ from it in more bases than its neighbour does, if that neighbour has given way to a third.
        let agrees_with_neighbour = || {
            let facing = side(entry).neighbour.expect("only a neighbour overlaps");
            let before = member(facing).unitig.towards(facing);
            rules.may_overlap(before.part(before.len() - overlap..before.len()).sequence().mismatches(sequence))
        };
        let hidden = if mismatches > 0 && agrees_with_neighbour() { overlap } else { 0 };
        places.push((sequence.part(0..hidden), start + hidden..start + sequence.len(), is_reversed));
        contig.append(sequence, overlap..sequence.len());
        // An anchor whose first bases have given way to another's is not a step of the path.
        if mismatches == 0 {
            visits.push(Visit { start, len: sequence.len(), unitig: entry.unitig(), is_reversed });
        }
        contig.append(after.bases, 0..after.bases.len());
        (flanks[1], origins[1]) = (flank(after), after.refusal);
        *joins += usize::from(after.neighbour.is_some());
        (next, overlap) = (after.neighbour.filter(|&end| end != first_entry), after.overlap);
    }
    if side(first_entry).neighbour.is_some() {
        contig.append(member(first_entry).unitig.towards(first_entry.opposite()), rules.repeated_by_circle(overlap));
    }

    let read_back = |(mut unitig, place, is_reversed): (SequenceBuf, _, _)| {
        unitig.append(contig.sequence(), place);
        unitig.sequence().reversed_if(is_reversed).checksum()
    };
    let read_back = places.into_iter().map(read_back).fold(0, u64::wrapping_add);
    let coverage: Coverage = members.iter().map(|member| member.unitig.coverage(rules.k)).sum();
    let (inner, refused_ends) = (flanks[0]..contig.sequence().len() - flanks[1], origins.iter().flatten().count());
    let corrected = members.iter().map(|member| member.unitig.corrected(rules));
    if rules.is_other_allele(corrected, inner.len(), refused_ends) {
        let total_count = rules.total_count(coverage, inner.len());
        alternates.push_alternate(contig.sequence().part(inner).sequence(), total_count, origins);
        *alleles += members.len() as u64;
        return read_back;
    }
    let [first, last] = [0, 1].map(|end| {
        rules.doubtful_bases(flanks[end], |len| begins_with_tandem_repeat(contig.sequence().reversed_if(end == 1), len))
    });
    let written = contig.sequence().part(first..contig.sequence().len() - last);
    drop(contig);
    let written = written.sequence();
    if written.len() >= rules.min_contig_len {
        visits.iter_mut().for_each(|visit| visit.start -= first);
        let is_circular =
            side(first_entry).neighbour.is_some() || members.len() == 1 && circles.contains(&first_entry.unitig());
        contigs.push(written, rules.total_count(coverage, written.len()), &visits, is_circular);
    }
    read_back
}

#[cfg(test)]
mod tests {
    use thresh_rules::Options;
    use thresh_rules::pairs::DepthSurvey;

    use super::*;

    #[test]
    fn an_anchor_is_read_back_though_two_before_it_each_differ_from_it() {
        let rules = DepthSurvey::new(Some(300)).rules(&Options::DEFAULT, 21, |k| 100 * (121 - k as u64));
        assert!(rules.may_overlap(1) && !rules.may_overlap(2));
        // All three have the bases from 80 to 100, and the first and the last each have an error.
        let anchors = [(0..100, 90), (60..120, 0), (80..200, 110)].map(|(span, error)| {
            SequenceBuf::from_bases(&Vec::from_iter(span.map(|at| (mix(at) + u64::from(at == error)) as u8 % 4)))
        });
        let nothing = SequenceBuf::default();
        let members = Vec::from_iter((0..3).zip(&anchors).map(|(id, anchor): (UnitigId, _)| {
            let before = id.checked_sub(1).map(|id| UnitigEnd::both(id)[1]);
            let after = (id < 2).then(|| UnitigEnd::both(id + 1)[0]);
            let side = |neighbour: Option<_>| Side {
                refusal: None,
                neighbour,
                overlap: neighbour.map_or(0, |_| 40),
                bases: nothing.sequence(),
            };
            let unitig = Unitig { id, sequence: anchor.sequence(), total_count: 3000, has_alleles: false };
            Member { label: 0, unitig, sides: [before, after].map(side) }
        }));
        let expected = anchors.iter().map(|anchor| anchor.sequence().checksum()).fold(0, u64::wrapping_add);
        let [contigs, alternates] = [rules.k; 2].map(ContigList::new);
        assert_eq!(
            spell_chain(&rules, &members, &BTreeSet::new(), &mut Spelt { contigs, alternates, joins: 0, alleles: 0 }),
            expected
        );
    }
}
