//! Brings the anchors of each chain together on one node, and spells their contig there.
//!
//! Each unitig is read back from the finished contig, at the place where it was put. The checksum of those and of the
//! unitigs that are left out must be that of the graph. So each unitig is in at most one chain, once and letter for
//! letter, and none is lost on the way.

use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Compact, Record, RecordList, Word, all_to_all};
use thresh_graph::{ContigList, Sequence, SequenceBuf, StoredContigs, Unitig, UnitigEnd, UnitigId};
use thresh_rules::Coverage;
use thresh_rules::format::Visit;
use thresh_rules::pairs::{PairRules, Role};

use super::bucket::{Join, LayoutBucket};
use super::join::Layout;
use crate::chains::{self, Labelled};
use crate::evidence::{AnchorBucket, begins_with_tandem_repeat};
use crate::setting::Setting;

/// What became of the unitigs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// The unitigs whose ends were extended.
    pub anchors: u64,
    /// The anchors that were set aside as repeats.
    pub repeats: u64,
    /// The anchors that were set aside as the other allele.
    pub alleles: u64,
    /// The ends that were joined. There are two for each join.
    pub joined_ends: u64,
    /// The checksum of the unitigs in the graph.
    pub in_graph: u64,
    /// The checksum of the unitigs that were read back from the contigs or left out. It must equal `in_graph`.
    pub accounted_for: u64,
}

impl Add for Figures {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            anchors: self.anchors + other.anchors,
            repeats: self.repeats + other.repeats,
            alleles: self.alleles + other.alleles,
            joined_ends: self.joined_ends + other.joined_ends,
            in_graph: self.in_graph.wrapping_add(other.in_graph),
            accounted_for: self.accounted_for.wrapping_add(other.accounted_for),
        }
    }
}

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
}

impl<'a> Record<'a> for Member<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        let Self { label, unitig: Unitig { id, sequence, total_count, .. }, sides } = *self;
        Compact((label, id, total_count, sequence.len(), sides.map(|it| (it.neighbour, it.overlap, it.bases.len()))))
            .write(out);
        [sequence, sides[0].bases, sides[1].bases].iter().for_each(|bases| bases.write_bases(out));
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let Compact((label, id, total_count, len, sides)): Compact<(_, _, _, _, [_; 2])> = Record::take(words);
        let sequence = Sequence::take_bases(words, len);
        let sides =
            sides.map(|(neighbour, overlap, len)| Side { neighbour, overlap, bases: Sequence::take_bases(words, len) });
        Self { label, unitig: Unitig { id, sequence, total_count, has_alleles: false }, sides }
    }
}

impl Layout<'_> {
    /// Lists this node's alternates.
    pub fn alternates(&self, team: &Team) -> Result<Vec<StoredContigs>> {
        let Setting { graph, rules, .. } = self.evidence.setting;
        team.map(self.buckets.iter().enumerate().collect(), |(bucket, laid)| {
            let (laid, mut list) = (laid.read()?, ContigList::new(rules.k));
            let anchors = self.evidence.buckets[bucket].read()?;
            for unitig in graph.bucket(bucket)?.iter() {
                let (id, is_joined) = (unitig.id, laid.joined_ends(unitig.id) > 0);
                let role = laid.role(id).as_written(anchors.is_on_one_strand(rules, id));
                if rules.is_alternate(unitig.coverage(rules.k), role, is_joined)
                    || !is_joined
                        && rules.is_unconfirmed_variant(anchors.coverage(id), role, extensions(&anchors, id, role))
                {
                    list.push_alternate(unitig.sequence, unitig.total_count, laid.origins(unitig.id));
                }
            }
            list.store(team)
        })
    }

    fn label_chains(&self, team: &Team) -> Result<Vec<RecordList>> {
        chains::label(team, self.evidence.setting.graph.ids(), |bucket| {
            let laid = self.buckets[bucket].read()?;
            let neighbours = |id| (id, UnitigEnd::both(id).map(|end| laid.join(end).map(|join| join.neighbour)));
            Ok(laid.anchors().filter(|&id| laid.joined_ends(id) > 0).map(neighbours).collect())
        })
    }

    /// Closes the loops, and spells the chains and the unitigs that are written alone. Also gives this node's figures.
    pub fn spell(mut self, team: &Team) -> Result<(Vec<StoredContigs>, Figures)> {
        let labels = self.label_chains(team)?;
        let merged = self.close_loops(team, &labels)?;
        let Setting { graph, rules, totals, .. } = self.evidence.setting;
        // Each task frees its own buckets, which hold many small allocations.
        let tasks = self.evidence.buckets.into_iter().zip(self.buckets).zip(labels).enumerate().collect();
        let (sent, inbox) =
            all_to_all(team, graph.ids().layout(team, 16 * graph.ids().total()), tasks, |task, outbox| {
                let (bucket, ((anchors, laid), labels)) = task;
                let (anchors, laid, labels) = (anchors.into_inner()?, laid.into_inner()?, labels.read()?);
                let (mut labels, mut figures) = (Labelled::read_all(&labels).peekable(), Figures::default());
                for unitig in graph.bucket(bucket)?.iter() {
                    let (ends, is_joined) = (UnitigEnd::both(unitig.id), laid.joined_ends(unitig.id) > 0);
                    let role = laid.role(unitig.id).as_written(anchors.is_on_one_strand(rules, unitig.id));
                    figures = figures + figures_of(unitig, &laid);
                    let label = merged.of(labels.next_if(|it| it.id == unitig.id).map_or(unitig.id, |it| it.label));
                    // The extensions of a circle would only go round it again.
                    let is_circle = !is_joined && unitig.is_circle(rules.k);
                    let beyond =
                        if is_circle { Default::default() } else { ends.map(|end| bases_beyond(&anchors, &laid, end)) };
                    let len = unitig.sequence.len() + beyond.iter().map(|bases| bases.sequence().len()).sum::<usize>();
                    let is_written_alone = rules.is_written_alone(
                        anchors.coverage(unitig.id),
                        role,
                        extensions(&anchors, unitig.id, role),
                    );
                    if !(is_joined || is_written_alone && len >= rules.min_contig_len) {
                        figures.accounted_for = figures.accounted_for.wrapping_add(unitig.sequence.checksum());
                        continue;
                    }
                    let sides = ends.map(|end| {
                        let (join, bases) = (laid.join(end), beyond[end.side()].sequence());
                        Side { neighbour: join.map(|it| it.neighbour), overlap: join.map_or(0, Join::overlap), bases }
                    });
                    outbox.send_by_hash(mix(label), &Member { label, unitig, sides })?;
                }
                totals.joined_ends.went_in(figures.joined_ends as usize);
                Ok(figures)
            })?;

        let spelt = inbox.map(team, |bucket| {
            let mut members: Vec<Member> = bucket.records().collect();
            members.sort_unstable_by_key(|member| (member.label, member.unitig.id));
            let mut contigs = ContigList::new(rules.k);
            let mut joins = 0;
            let chains = members.chunk_by(|a, b| a.label == b.label);
            let accounted_for =
                chains.map(|chain| spell_chain(rules, chain, &mut contigs, &mut joins)).fold(0, u64::wrapping_add);
            totals.joined_ends.came_out(2 * joins);
            Ok((contigs.store(team)?, Figures { accounted_for, ..Figures::default() }))
        })?;
        let (lists, read_back): (Vec<_>, Vec<_>) = spelt.into_iter().unzip();
        Ok((lists, sent.into_iter().chain(read_back).fold(Figures::default(), Add::add)))
    }
}

fn figures_of(unitig: Unitig, laid: &LayoutBucket) -> Figures {
    let role = laid.role(unitig.id);
    Figures {
        anchors: (role != Role::NoAnchor).into(),
        repeats: (role == Role::Repeat).into(),
        alleles: (role == Role::Allele).into(),
        joined_ends: laid.joined_ends(unitig.id) as u64,
        in_graph: unitig.sequence.checksum(),
        accounted_for: 0,
    }
}

/// The whole lengths of the two extensions of a unitig.
fn extensions(anchors: &AnchorBucket, id: UnitigId, role: Role) -> [usize; 2] {
    UnitigEnd::both(id).map(|end| if role == Role::NoAnchor { 0 } else { anchors.end(end).extension.len() })
}

/// The bases that follow the first or the last end of a unitig in its contig, before any further anchor.
fn bases_beyond(anchors: &AnchorBucket, laid: &LayoutBucket, end: UnitigEnd) -> SequenceBuf {
    if laid.role(end.unitig()) != Role::Anchor {
        return SequenceBuf::default();
    }
    let extension = &anchors.end(end).extension;
    let flank = || extension.bases.sequence().part(0..extension.uncontested);
    laid.join(end).map_or_else(flank, |join| join.between.clone())
}

/// Adds the contig of one chain, whose members are in the order of their ids. Gives the checksum of those members as
/// they stand in it, and counts the `joins` that it passes.
fn spell_chain(rules: &PairRules, members: &[Member], contigs: &mut ContigList, joins: &mut usize) -> u64 {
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
    let mut flanks = [flank(side(first_entry)), 0];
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
        flanks[1] = flank(after);
        *joins += usize::from(after.neighbour.is_some());
        (next, overlap) = (after.neighbour.filter(|&end| end != first_entry), after.overlap);
    }

    let read_back = |(mut unitig, place, is_reversed): (SequenceBuf, _, _)| {
        unitig.append(contig.sequence(), place);
        unitig.sequence().reversed_if(is_reversed).checksum()
    };
    let read_back = places.into_iter().map(read_back).fold(0, u64::wrapping_add);
    let [first, last] = [0, 1].map(|end| {
        rules.doubtful_bases(flanks[end], |len| begins_with_tandem_repeat(contig.sequence().reversed_if(end == 1), len))
    });
    let written = contig.sequence().part(first..contig.sequence().len() - last);
    drop(contig);
    let written = written.sequence();
    if written.len() >= rules.min_contig_len {
        visits.iter_mut().for_each(|visit| visit.start -= first);
        let coverage: Coverage = members.iter().map(|member| member.unitig.coverage(rules.k)).sum();
        let is_circular =
            side(first_entry).neighbour.is_some() || members.len() == 1 && members[0].unitig.is_circle(rules.k);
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
        let rules = DepthSurvey::new(Some(300)).rules(&Options::DEFAULT, 21, 100, 10_000);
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
                neighbour,
                overlap: neighbour.map_or(0, |_| 40),
                bases: nothing.sequence(),
            };
            let unitig = Unitig { id, sequence: anchor.sequence(), total_count: 3000, has_alleles: false };
            Member { label: 0, unitig, sides: [before, after].map(side) }
        }));
        let expected = anchors.iter().map(|anchor| anchor.sequence().checksum()).fold(0, u64::wrapping_add);
        assert_eq!(spell_chain(&rules, &members, &mut ContigList::new(rules.k), &mut 0), expected);
    }
}
